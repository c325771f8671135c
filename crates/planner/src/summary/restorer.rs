//! Having the summaries that a query found missing or damaged written again, while it goes on
//! without them. Otherwise one lost object would send every later question to the raw rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_bucket::{Env, Task};
use apiary_table::Tables;
use tokio::sync::mpsc;

/// Losses beyond these are dropped. The next query that needs one of them reports it again.
const MOST_WAITING: usize = 64;
const MOST_GIVEN_UP: usize = 4_096;

/// Restores summaries, one file at a time, for as long as it is kept.
#[derive(Debug)]
pub struct Restorer {
    lost: mpsc::Sender<Arc<str>>,
    _task: Task<()>,
}

impl Restorer {
    pub fn start(tables: Tables, env: &Env) -> Restorer {
        let (lost, reported) = mpsc::channel(MOST_WAITING);
        Restorer { lost, _task: env.spawn(restore_each(tables, reported)) }
    }

    /// Notes that the summary at `key` could not be read.
    pub fn report(&self, key: &Arc<str>) {
        self.lost.try_send(Arc::clone(key)).ok();
    }
}

async fn restore_each(tables: Tables, mut reported: mpsc::Receiver<Arc<str>>) {
    // Each try reads a whole data file, so one that cannot succeed is not repeated.
    let mut given_up = BTreeSet::new();
    let mut waiting = BTreeSet::new();
    loop {
        if waiting.is_empty() {
            waiting.extend(reported.recv().await);
        }
        let Some(key) = waiting.pop_first() else { return };
        if given_up.contains(&key) {
            continue;
        }
        match tables.restore_summaries(&key).await {
            Ok(true) => tracing::info!(%key, "a lost summary is back"),
            Ok(false) => {
                tracing::warn!(%key, "cannot compute a lost summary again");
                if given_up.len() == MOST_GIVEN_UP {
                    given_up.clear();
                }
                given_up.insert(Arc::clone(&key));
            }
            Err(error) => tracing::warn!(%key, %error, "cannot restore a summary just now"),
        }
        // Every scan that met the loss meanwhile has reported it too.
        let others = std::iter::from_fn(|| reported.try_recv().ok()).filter(|other| *other != key);
        waiting.extend(others.take(MOST_WAITING.saturating_sub(waiting.len())));
    }
}
