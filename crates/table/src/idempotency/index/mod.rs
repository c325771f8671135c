//! The index of keys: which of a table's runs may have a name, and where, in two small reads.
//!
//! Runs are cut by time, so that they expire whole, and any of them may hold any name. A node that
//! has nothing in memory would have to read from each. The index has the same keys in order of hash:
//!
//! ```text
//! runs, oldest first   | r1 | r2 | r3 | r4 | r5 | r6 | r7 | r8 | r9 |  recent keys, in the ledger
//! index                |     the large segment       | the small |
//! ```
//!
//! A [segment](segment) is immutable and says which runs it covers. Runs are immutable too, so what
//! it says is true for ever. The ledger alone says which runs count, and a [lookup](super::lookup)
//! reads for itself each of those that no segment covers. So the list of segments is a mere hint: an
//! index that is old, damaged or missing costs time, and builds that know nothing of it can go on
//! sealing, merging and expiring runs.
//!
//! Upkeep [extends](extend) the index, away from the committer's link.

mod extend;
mod segment;

use std::collections::BTreeMap;

use apiary_bucket::Bucket;
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

pub(super) use self::segment::Segment;
use super::KeySizes;
use super::runs::count_keys;
use crate::ledger::State;
use crate::{Result, TableName};

/// The list of a table's segments.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Index {
    /// The large one first.
    pub(super) segments: Vec<Segment>,
}

impl Index {
    pub(super) async fn read(bucket: &Bucket, table: &TableName) -> Result<Index> {
        let index: Option<Index> = bucket.get_hint(&table.key_index_key()).await?;
        Ok(index.filter(|it| it.segments.iter().all(Segment::is_well_formed)).unwrap_or_default())
    }

    async fn write(&self, bucket: &Bucket, table: &TableName) -> Result<()> {
        Ok(bucket.put_hint(&table.key_index_key(), self).await?)
    }

    /// The index as it is now, less a segment that could not be read. As a rule that one has just
    /// been replaced. If it is still listed it is damaged, and is struck off so that upkeep indexes
    /// its runs again.
    pub(super) async fn read_without(
        bucket: &Bucket,
        table: &TableName,
        unreadable: u64,
    ) -> Result<Index> {
        let mut index = Index::read(bucket, table).await?;
        if let Some(place) = index.segments.iter().position(|it| it.id == unreadable) {
            tracing::warn!(%table, "doing without a damaged segment of the index of keys");
            index.segments.remove(place);
            index.write(bucket, table).await?;
        }
        Ok(index)
    }
}

/// Whether `state` has enough keys to be indexed.
fn is_worthwhile(state: &State, sizes: KeySizes) -> bool {
    count_keys(state.key_runs.iter()) >= sizes.unindexed_keys
}

/// The parts of segments that are of no use to `state`, and to which nothing has been added since
/// `abandoned_before`. To delete one that is in use would cost only time.
pub(crate) async fn garbage(
    bucket: &Bucket,
    state: &State,
    sizes: KeySizes,
    abandoned_before: DateTime<Utc>,
) -> Result<Vec<String>> {
    let mut segments = BTreeMap::<_, Vec<_>>::new();
    for part in bucket.list(&state.table.key_segments_prefix()).await? {
        if let Some(segment) = TableName::key_segment_of(&part.key) {
            segments.entry(segment).or_default().push(part);
        }
    }
    segments.retain(|_, parts| parts.iter().all(|part| part.last_modified < abandoned_before));
    if !segments.is_empty() && is_worthwhile(state, sizes) {
        for listed in Index::read(bucket, &state.table).await?.segments {
            segments.remove(&listed.id);
        }
    }
    Ok(segments.into_values().flatten().map(|part| part.key).collect())
}
