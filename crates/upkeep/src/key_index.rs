//! Indexing idempotency keys as an upkeep task: see [`Tables::index_keys`].

use std::time::Duration;

use apiary_table::{Result, TableName, Tables};
use futures::future::BoxFuture;

use crate::{Round, UpkeepTask};

/// A round of work gathers in seven minutes at 300 keys a second, and in ten seconds at 13,000.
const IF_CHANGED: Duration = Duration::from_secs(10);
/// Trying to make a run again reads many versions, so it is not soon repeated if it fails.
const IF_A_RUN_IS_LOST: Duration = Duration::from_secs(300);

/// Keeps the index of each table's keys up to date, so that a new committer has little to read, and
/// [puts back](Tables::remake_keys) the runs of keys that are lost.
#[derive(Debug)]
pub struct KeyIndexer(pub Tables);

impl UpkeepTask for KeyIndexer {
    fn name(&self) -> &'static str {
        "indexing keys"
    }

    fn tend<'a>(&'a self, table: &'a TableName) -> BoxFuture<'a, Result<Round>> {
        Box::pin(async move {
            let if_changed =
                if self.0.remake_keys(table).await? { IF_CHANGED } else { IF_A_RUN_IS_LOST };
            let has_more = self.0.index_keys(table).await?;
            let at_latest = has_more.then_some(Duration::ZERO);
            Ok(Round { if_changed, at_latest, routine: None })
        })
    }
}
