//! Stopping all writing if the store lets two writers win one slot.
//!
//! The node that sees it records that in the settings, which every node reads within a heartbeat and
//! before it starts. Nodes go on answering queries until `apiary resume` removes the record.

use std::time::Duration;

use apiary_bucket::{Bucket, TwoWinners};
use futures::FutureExt;

use super::Node;
use crate::settings::{Settings, SettingsChain};

const RETRY: Duration = Duration::from_secs(1);

/// Looks for such evidence, and acts on it. Ends once writing has been stopped and then resumed, after
/// which the node must start again: it may remember versions that another has overwritten.
pub(super) async fn watch(node: &Node) {
    let (bucket, settings) = (node.member.bucket(), node.gate.settings());
    tokio::select! {
        biased;
        found = bucket.until_two_winners() => bucket.stop_writing(&found.evidence),
        _ = bucket.until_writing_stops() => {}
        () = apiary_swarm::keep_racing(&node.member) => {}
    }
    node.upkeep.lock().take();
    tracing::error!("{}", bucket.until_writing_stops().await);
    if settings.known().settings.two_winners.is_none()
        && let Some(found) = bucket.until_two_winners().now_or_never()
    {
        record(settings, &found, bucket).await;
    }
    while settings.known().settings.two_winners.is_some() {
        node.env().sleep(RETRY).await;
    }
}

/// Two nodes may both win the entry, and then either's evidence will do.
async fn record(chain: &SettingsChain, found: &TwoWinners, bucket: &Bucket) {
    let add = |settings: &mut Settings| {
        let is_old = settings.resumed_at_ms.is_some_and(|it| found.is_from_before(it, bucket));
        if settings.two_winners.is_some() || is_old {
            return Err(());
        }
        settings.two_winners = Some(found.evidence.clone());
        Ok(())
    };
    while let Err(error) = async {
        chain.change(add).await?.ok();
        chain.read().await
    }
    .await
    {
        tracing::warn!(%error, "cannot tell the other nodes to stop writing");
        chain.env().sleep(chain.env().jitter(RETRY)).await;
    }
}
