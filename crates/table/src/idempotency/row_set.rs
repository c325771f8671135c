//! Finding out whether some rows have been committed, by reading the files that would hold them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{max, min};

use super::{Marks, fingerprints};
use crate::data_file::row_hashes;
use crate::ledger::Ledger;
use crate::{Bound, Contents, DataFile, Definition, Error, Result, Snapshot, Version};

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

    /// Whether `version` added a batch of `length` rows that begins with these, which have `marks`. If
    /// neither its files nor its [fingerprints] are kept, the rows are looked for among those of `snapshot` instead.
    pub(super) async fn was_committed(
        mut self,
        ledger: &Ledger,
        snapshot: &Snapshot,
        (version, length): (Version, usize),
        marks: Marks,
    ) -> Result<bool> {
        let (env, hashes) = (ledger.bucket.env(), std::mem::take(&mut self.hashes));
        let mut in_order = env.compute(move || InOrder::new(hashes, length)).await;
        let entry = ledger.read(version, 1).await?.pop();
        if ledger.is_intact_from(version).await? {
            let missing = || Error::damaged(ledger.table.version_key(version), "it is missing");
            let files = fingerprints::added_files(&ledger.table, &*entry.ok_or_else(missing)?)?;
            return self.search(ledger, files, in_order, marks).await;
        }
        if fingerprints::read(ledger, version, &self.definition, |it| in_order.see(it)).await? {
            return Ok(in_order.is_complete()
                && !marks.contradict(&fingerprints::marks(ledger, version).await?));
        }
        let anywhere = env.compute(|| Anywhere::new(in_order.hashes)).await;
        let files = snapshot.files().filter(|file| self.may_be_in(file)).cloned().collect();
        self.search(ledger, files, anywhere, marks).await
    }

    async fn search(
        &self,
        ledger: &Ledger,
        files: Vec<Arc<DataFile>>,
        mut wanted: impl Wanted,
        marks: Marks,
    ) -> Result<bool> {
        for file in files {
            // The file may have been collected just now. The next attempt will look elsewhere.
            let contents = Contents::fetch(&ledger.bucket, file).await?;
            let contents = contents.ok_or_else(|| Error::Conflicted(ledger.table.clone()))?;
            let (schema, marks) = (self.definition.schema.clone(), marks.clone());
            let search = move || {
                if marks.contradict(&Marks::in_file(&contents)) {
                    return Ok(None);
                }
                for batch in contents.batches(schema)? {
                    row_hashes(&batch?).into_iter().for_each(|hash| wanted.see(hash));
                }
                Ok::<_, Error>(Some(wanted))
            };
            let Some(so_far) = ledger.bucket.env().compute_meekly(search).await? else { break };
            wanted = so_far;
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
