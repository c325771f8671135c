//! The duty of dropping rows that have outlived the table's `retention`. This only chooses when to
//! ask: [`Tables::expire`] decides by the store's own record, whatever this node's clock says.

use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_table::{Error, Result, TableName, Tables};
use async_trait::async_trait;

use crate::{Duty, Round};

const SHORTEST_WAIT: Duration = Duration::from_secs(2);
/// A long wait is timed by this node, and the store's clock may run ahead of that.
const CHECK_CLOCK_EVERY: Duration = Duration::from_secs(60 * 60);
/// How soon a change of the option is noticed.
const IF_CHANGED: Duration = Duration::from_secs(5);

/// Applies each table's `retention`.
#[derive(Debug)]
pub struct Retention {
    tables: Tables,
    bucket: Bucket,
}

impl Retention {
    /// For the `tables` in `bucket`.
    pub fn new(tables: Tables, bucket: Bucket) -> Retention {
        Retention { tables, bucket }
    }
}

#[async_trait]
impl Duty for Retention {
    fn name(&self) -> &'static str {
        "retention"
    }

    async fn tend(&self, table: &TableName) -> Result<Round> {
        let snapshot = match self.tables.snapshot(table).await {
            Err(Error::NotFound(_)) => {
                return Ok(Round { if_changed: IF_CHANGED, at_latest: None, routine: None });
            }
            snapshot => snapshot?,
        };
        let first_ms = snapshot.expiries_ms().map(|(_, expiry_ms)| expiry_ms).min();
        let now_ms = self.bucket.store_time().timestamp_millis();
        if first_ms.is_some_and(|first_ms| first_ms <= now_ms) {
            match self.tables.expire(&snapshot).await {
                Ok(_) | Err(Error::Conflicted(_) | Error::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let wait =
            first_ms.map(|first_ms| Duration::from_millis((first_ms - now_ms).max(0) as u64));
        let at_latest = wait.map(|wait| wait.max(SHORTEST_WAIT));
        Ok(Round {
            if_changed: IF_CHANGED,
            at_latest,
            routine: at_latest.and(Some(CHECK_CLOCK_EVERY)),
        })
    }
}
