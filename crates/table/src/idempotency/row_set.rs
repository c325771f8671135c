//! Finding out whether some rows have been committed, by reading the files that would hold them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{max, min};

use crate::data_file::row_hashes;
use crate::ledger::{Change, Ledger};
use crate::{Bound, Contents, DataFile, Definition, Error, Result, Snapshot, Version};

/// Rows to be looked for, of which only hashes are kept. A row that is pushed twice must be found
/// twice.
#[derive(Debug, Clone)]
pub struct RowSet {
    definition: Arc<Definition>,
    hashes: Vec<u64>,
    /// The least and the greatest time among them, in microseconds.
    times: Option<RangeInclusive<i64>>,
}

impl RowSet {
    /// The memory that each row takes while it is looked for.
    pub const BYTES_PER_ROW: usize = size_of::<u64>() + size_of::<u32>();

    pub(super) fn new(definition: Arc<Definition>, rows: usize) -> RowSet {
        RowSet { definition, hashes: Vec::with_capacity(rows), times: None }
    }

    /// The table whose columns the rows must have.
    pub fn definition(&self) -> &Arc<Definition> {
        &self.definition
    }

    /// Adds rows.
    pub fn push(&mut self, batch: &RecordBatch) {
        self.hashes.extend(row_hashes(batch));
        let times = self.definition.times_micros(batch);
        if let Some((least, most)) = times.and_then(|times| min(&times).zip(max(&times))) {
            let so_far = self.times.take().unwrap_or(least..=most);
            self.times = Some(least.min(*so_far.start())..=most.max(*so_far.end()));
        }
    }

    /// Whether they have times, and all of those are later than `micros`.
    pub(super) fn is_later_than(&self, micros: i64) -> bool {
        self.times.as_ref().is_some_and(|times| *times.start() > micros)
    }

    /// Whether `version` added all of these rows. Once that version has left the table's history,
    /// the rows are looked for among those of `snapshot` instead.
    pub(super) async fn was_committed(
        mut self,
        ledger: &Ledger,
        snapshot: &Snapshot,
        version: Version,
    ) -> Result<bool> {
        let entry = ledger.read(version, 1).await?.pop();
        let files = if ledger.is_intact_from(version).await? {
            let missing = || Error::damaged(ledger.table.version_key(version), "it is missing");
            let entry = entry.ok_or_else(missing)?;
            let added = entry.changes.iter().filter_map(|change| match change {
                Change::AddFile(add) => Some(DataFile::new(&ledger.table, add.clone())),
                _ => None,
            });
            added.map(|file| file.map(Arc::new)).collect::<Result<Vec<_>>>()?
        } else {
            snapshot.files().cloned().collect()
        };
        let files: Vec<_> = files.into_iter().filter(|file| self.may_be_in(file)).collect();

        let env = ledger.bucket.env();
        let (schema, hashes) = (self.definition.schema.clone(), std::mem::take(&mut self.hashes));
        let mut missing = env.compute(|| Missing::new(hashes)).await;
        for file in files {
            // The file may have been collected just now. The next attempt will look elsewhere.
            let contents = Contents::fetch(&ledger.bucket, file).await?;
            let contents = contents.ok_or_else(|| Error::Conflicted(ledger.table.clone()))?;
            let schema = schema.clone();
            let search = move || {
                for batch in contents.batches(schema)? {
                    row_hashes(&batch?).into_iter().for_each(|hash| missing.found(hash));
                }
                Ok::<_, Error>(missing)
            };
            missing = env.compute_meekly(search).await?;
            if missing.rows == 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn may_be_in(&self, file: &DataFile) -> bool {
        let column = self.definition.timestamp_column();
        let Some((column, times)) = column.zip(self.times.as_ref()) else { return true };
        let stats = file.column_stats(&self.definition.schema, column);
        let is_later = matches!(stats.min, Some(Bound::Int(least)) if least > *times.end());
        let is_earlier = matches!(stats.max, Some(Bound::Int(most)) if most < *times.start());
        !is_later && !is_earlier
    }
}

/// The rows that have not been found so far.
struct Missing {
    /// In order.
    hashes: Vec<u64>,
    /// At the position of the first copy of each hash, how many copies have been found.
    found: Vec<u32>,
    rows: usize,
}

impl Missing {
    fn new(mut hashes: Vec<u64>) -> Missing {
        hashes.sort_unstable();
        Missing { found: vec![0; hashes.len()], rows: hashes.len(), hashes }
    }

    fn found(&mut self, hash: u64) {
        let first = self.hashes.partition_point(|&other| other < hash);
        if let Some(found) = self.found.get_mut(first)
            && self.hashes.get(first + *found as usize) == Some(&hash)
        {
            *found += 1;
            self.rows -= 1;
        }
    }
}
