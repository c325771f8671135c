//! What a node does before it serves a bucket of an older format.

use std::time::Duration;

use anyhow::Result;
use apiary_bucket::{Bucket, FORMAT};

use super::Readiness;
use crate::settings::{self, SettingsChain, Stage};
use crate::upgrade::{self, Advice, Waiter};

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// Returns once the bucket has this program's format. `settings` must have been read.
pub(super) async fn wait_for_format(
    bucket: &Bucket,
    settings: &SettingsChain,
    readiness: &Readiness,
) -> Result<()> {
    let (env, mut waiter) = (bucket.env(), Waiter::new(bucket, settings));
    let (mut pause, mut last_reason) = (FIRST_PAUSE, String::new());
    while settings.known().settings.stage() != Stage::Current {
        let advice = async {
            settings.identify_bucket().await?;
            waiter.advise(&settings.read().await?).await
        };
        let reason = match advice.await {
            Ok(Advice::Serve) => break,
            Ok(Advice::Wait(reason)) => reason,
            Ok(Advice::Upgrade) => {
                tracing::info!("upgrading the bucket to format {FORMAT}");
                *readiness.write() = Err("the node is upgrading the bucket".to_owned());
                match upgrade::finish(bucket, settings).await {
                    Ok(outcome) => {
                        for (table, error) in outcome.damaged {
                            tracing::warn!(%table, %error, "a table needs `apiary repair`");
                        }
                        continue;
                    }
                    Err(error) => format!("the upgrade is not finished: {error:#}"),
                }
            }
            Err(settings::Error::Store(error)) if error.is_transient() => error.to_string(),
            Err(error) => return Err(error.into()),
        };
        if reason != last_reason {
            tracing::warn!("waiting, because {reason}");
        }
        *readiness.write() = Err(format!("the node is waiting, because {reason}"));
        last_reason = reason;
        env.sleep(env.jitter(pause)).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
    Ok(())
}
