//! Indexing idempotency keys as a duty: see [`Tables::index_keys`].

use std::time::Duration;

use apiary_table::{Result, TableName, Tables};
use async_trait::async_trait;

use crate::{Duty, Round};

/// A round of work gathers in seven minutes at 300 keys a second, and in ten seconds at 13,000.
const IF_CHANGED: Duration = Duration::from_secs(10);

/// Keeps the index of each table's keys up to date, so that a new carrier has little to read.
#[derive(Debug)]
pub struct KeyIndexer(pub Tables);

#[async_trait]
impl Duty for KeyIndexer {
    fn name(&self) -> &'static str {
        "indexing keys"
    }

    async fn tend(&self, table: &TableName) -> Result<Round> {
        let has_more = self.0.index_keys(table).await?;
        let at_latest = has_more.then_some(Duration::ZERO);
        Ok(Round { if_changed: IF_CHANGED, at_latest, routine: None })
    }
}
