//! Trimming and collection as an upkeep task. What may be deleted is the ledger's business: see
//! [`Tables::collect`].

use std::time::Duration;

use apiary_table::{Collected, Result, TableName, Tables};
use futures::future::BoxFuture;

use crate::{Round, UpkeepTask};

/// A table's history may have been shortened, which brings the next round forward.
const LOOK_AGAIN: Duration = Duration::from_secs(20);

/// Deletes what has left a table's history, and what was never in it.
#[derive(Debug)]
pub struct Collector(pub Tables);

impl UpkeepTask for Collector {
    fn name(&self) -> &'static str {
        "collection"
    }

    fn tend<'a>(&'a self, table: &'a TableName) -> BoxFuture<'a, Result<Round>> {
        Box::pin(async move {
            let Collected { due_in, is_finished } = self.0.collect(table).await?;
            // An idle table needs rounds too: its history runs out, and after that late uploads land.
            let at_latest = (!is_finished).then_some(due_in);
            Ok(Round { if_changed: due_in.min(LOOK_AGAIN), at_latest, routine: Some(due_in) })
        })
    }
}
