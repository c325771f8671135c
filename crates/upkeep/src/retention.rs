//! The upkeep task of dropping rows that have outlived the table's `retention`. This only chooses when to
//! ask: [`Tables::expire`] decides by the store's own record, whatever this node's clock says.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_table::{Aggregator, DataFile, Error, Result, TableName, Tables};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::{Round, UpkeepTask};

const SHORTEST_WAIT: Duration = Duration::from_secs(2);
/// A long wait is timed by this node, and the store's clock may run ahead of that.
const CHECK_CLOCK_EVERY: Duration = Duration::from_secs(60 * 60);
/// How soon a change of the option is noticed.
const IF_CHANGED: Duration = Duration::from_secs(5);
const IF_OVERDUE: Duration = Duration::from_secs(1);

/// Applies each table's `retention`.
#[derive(Debug)]
pub struct Retention {
    tables: Tables,
    bucket: Bucket,
    aggregator: Option<Arc<dyn Aggregator>>,
    /// The tables whose doubtful dates this node has logged.
    warned: Mutex<BTreeSet<TableName>>,
}

impl Retention {
    /// For the `tables` in `bucket`.
    pub fn new(tables: Tables, bucket: Bucket) -> Retention {
        Retention { tables, bucket, aggregator: None, warned: Mutex::default() }
    }

    /// Without an `aggregator`, the rows of a table that has a materialized view are kept.
    #[must_use]
    pub fn aggregating_with(self, aggregator: Arc<dyn Aggregator>) -> Retention {
        Retention { aggregator: Some(aggregator), ..self }
    }
}

impl UpkeepTask for Retention {
    fn name(&self) -> &'static str {
        "retention"
    }

    fn tend<'a>(&'a self, table: &'a TableName) -> BoxFuture<'a, Result<Round>> {
        Box::pin(async move {
            let snapshot = match self.tables.followed_snapshot(table).await {
                Err(Error::NotFound(_)) => {
                    return Ok(Round { if_changed: IF_CHANGED, at_latest: None, routine: None });
                }
                snapshot => snapshot?,
            };
            if self.tables.keep_keys_as_long_as_figures(&snapshot).await? {
                return Ok(Round {
                    if_changed: IF_CHANGED,
                    at_latest: Some(SHORTEST_WAIT),
                    routine: None,
                });
            }
            let follows_views = table.is_of_expired_keys() && snapshot.rows() > 0;
            let ageing = self.tables.ageing(&snapshot).await?;
            let now_ms = self.bucket.store_time().timestamp_millis();
            let first_ms =
                snapshot.expiries_ms(now_ms, &ageing).map(|(_, expiry_ms)| expiry_ms).min();
            let doubtful = snapshot.files_of_doubtful_age(now_ms, &ageing);
            if doubtful > 0 && self.warned.lock().insert(table.clone()) {
                tracing::warn!(
                    %table,
                    files = doubtful,
                    "keeping files past their retention: the store's clock seems to have leapt by \
                     over a year since it dated them; use DELETE if their rows are to go"
                );
            }
            if first_ms.is_some_and(|first_ms| first_ms <= now_ms) {
                match self.tables.expire_with(&snapshot, self.aggregator.as_deref()).await {
                    Ok(_) | Err(Error::Conflicted(_) | Error::NotFound(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            let wait =
                first_ms.map(|first_ms| Duration::from_millis((first_ms - now_ms).max(0) as u64));
            let at_latest = wait.map(|wait| wait.max(SHORTEST_WAIT));
            // A file that has waited too long for its first merge is due as soon as that gives it an age.
            let is_overdue = |file: &Arc<DataFile>| {
                let age =
                    Duration::from_millis(now_ms.saturating_sub(file.uploaded_ms()).max(0) as u64);
                let retention = snapshot.definition().options.retention;
                file.committed_by_ms().is_none() && retention.is_some_and(|it| age > it)
            };
            Ok(Round {
                if_changed: if snapshot.files().any(is_overdue) { IF_OVERDUE } else { IF_CHANGED },
                at_latest,
                routine: (at_latest.is_some() || doubtful > 0 || follows_views)
                    .then_some(CHECK_CLOCK_EVERY),
            })
        })
    }
}
