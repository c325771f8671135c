//! Finding out whether some rows have been committed, by reading the files that would hold them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{max, min};

use super::marks;
use crate::data_file::row_hashes;
use crate::ledger::Ledger;
use crate::{Bound, Contents, DataFile, Definition, Error, Result, Snapshot};

/// Rows to be looked for, of which only hashes are kept.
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

    /// Whether `files` have a batch of `length` rows that begins with these.
    pub(super) async fn begin_a_batch_in(
        mut self,
        ledger: &Ledger,
        files: Vec<Arc<DataFile>>,
        length: usize,
    ) -> Result<bool> {
        let hashes = std::mem::take(&mut self.hashes);
        let in_order = ledger.bucket.env().compute(move || InOrder::new(hashes, length)).await;
        self.search(ledger, files, in_order, |_| false).await
    }

    /// Whether `snapshot` has each of these, and none of its files `contradicts` that they were one batch.
    pub(super) async fn are_live(
        mut self,
        ledger: &Ledger,
        snapshot: &Snapshot,
        contradicts: impl Fn(&Contents) -> bool,
    ) -> Result<bool> {
        let hashes = std::mem::take(&mut self.hashes);
        let anywhere = ledger.bucket.env().compute(|| Anywhere::new(hashes)).await;
        let files = snapshot.files().filter(|file| self.may_be_in(file)).cloned().collect();
        self.search(ledger, files, anywhere, contradicts).await
    }

    async fn search(
        &self,
        ledger: &Ledger,
        files: Vec<Arc<DataFile>>,
        mut wanted: impl Wanted,
        contradicts: impl Fn(&Contents) -> bool,
    ) -> Result<bool> {
        for file in files {
            let (contents, schema) =
                (marks::fetch(ledger, file).await?, self.definition.schema.clone());
            if contradicts(&contents) {
                break;
            }
            let search = move || {
                for batch in contents.batches(schema)? {
                    row_hashes(&batch?).into_iter().for_each(|hash| wanted.see(hash));
                }
                Ok::<_, Error>(wanted)
            };
            wanted = ledger.bucket.env().compute_meekly(search).await?;
            if wanted.is_complete() {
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

/// How far a search has got that is shown one row after another.
trait Wanted: Send + 'static {
    fn see(&mut self, hash: u64);

    fn is_complete(&self) -> bool;
}

/// A search for rows that follow each other, by the method of Knuth, Morris and Pratt.
struct InOrder {
    hashes: Vec<u64>,
    /// For each number of rows that have matched, how many still do after a false start.
    fall_back: Vec<u32>,
    matched: usize,
    /// How many more rows of any kind must follow them.
    to_follow: usize,
}

impl InOrder {
    fn new(hashes: Vec<u64>, length: usize) -> InOrder {
        let to_follow = length - hashes.len();
        let mut search =
            InOrder { fall_back: vec![0; hashes.len()], hashes, matched: 0, to_follow };
        for row in 1..search.hashes.len() {
            search.fall_back[row] = search.matched as u32;
            search.see(search.hashes[row]);
        }
        InOrder { matched: 0, ..search }
    }
}

impl Wanted for InOrder {
    fn see(&mut self, hash: u64) {
        if self.matched == self.hashes.len() {
            self.to_follow = self.to_follow.saturating_sub(1);
        } else {
            while self.matched > 0 && self.hashes[self.matched] != hash {
                self.matched = self.fall_back[self.matched] as usize;
            }
            self.matched += usize::from(self.hashes[self.matched] == hash);
        }
    }

    fn is_complete(&self) -> bool {
        self.matched == self.hashes.len() && self.to_follow == 0
    }
}

/// A search for rows in any order. One that is wanted twice must be found twice.
struct Anywhere {
    /// In order.
    hashes: Vec<u64>,
    /// At the position of the first copy of each hash, how many copies have been found.
    found: Vec<u32>,
    missing: usize,
}

impl Anywhere {
    fn new(mut hashes: Vec<u64>) -> Anywhere {
        hashes.sort_unstable();
        Anywhere { found: vec![0; hashes.len()], missing: hashes.len(), hashes }
    }
}

impl Wanted for Anywhere {
    fn see(&mut self, hash: u64) {
        let first = self.hashes.partition_point(|&other| other < hash);
        if let Some(found) = self.found.get_mut(first)
            && self.hashes.get(first + *found as usize) == Some(&hash)
        {
            *found += 1;
            self.missing -= 1;
        }
    }

    fn is_complete(&self) -> bool {
        self.missing == 0
    }
}
