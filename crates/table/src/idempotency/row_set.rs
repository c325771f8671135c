//! Finding out whether some rows have been committed, by reading the files that would hold them.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::min;

use super::marks;
use crate::data_file::row_hashes;
use crate::ledger::Ledger;
use crate::{DataFile, Definition, Error, Result};

/// Rows to be looked for, of which only hashes are kept.
#[derive(Debug, Clone)]
pub struct RowSet {
    definition: Arc<Definition>,
    hashes: Vec<u64>,
    /// The earliest time among them.
    earliest_micros: Option<i64>,
}

impl RowSet {
    /// The memory that each row takes while it is looked for.
    pub const BYTES_PER_ROW: usize = size_of::<u64>() + size_of::<u32>();

    pub(super) fn new(definition: Arc<Definition>, rows: usize) -> RowSet {
        RowSet { definition, hashes: Vec::with_capacity(rows), earliest_micros: None }
    }

    /// The table whose columns the rows must have.
    pub fn definition(&self) -> &Arc<Definition> {
        &self.definition
    }

    /// Adds rows.
    pub fn push(&mut self, batch: &RecordBatch) {
        self.hashes.extend(row_hashes(batch));
        let earliest = self.definition.times_micros(batch).and_then(|times| min(&times));
        self.earliest_micros = self.earliest_micros.into_iter().chain(earliest).min();
    }

    /// Whether they have times, and all of those are later than `micros`.
    pub(super) fn is_later_than(&self, micros: i64) -> bool {
        self.earliest_micros.is_some_and(|earliest| earliest > micros)
    }

    /// Whether `files` have a batch of `length` rows that begins with these.
    pub(super) async fn begin_a_batch_in(
        self,
        ledger: &Ledger,
        files: Vec<Arc<DataFile>>,
        length: usize,
    ) -> Result<bool> {
        let (env, RowSet { definition, hashes, .. }) = (ledger.bucket.env(), self);
        let mut wanted = env.compute(move || InOrder::new(hashes, length)).await;
        for file in files {
            let (contents, schema) = (marks::fetch(ledger, file).await?, definition.schema.clone());
            let search = move || {
                for batch in contents.batches(schema)? {
                    row_hashes(&batch?).into_iter().for_each(|hash| wanted.see(hash));
                }
                Ok::<_, Error>(wanted)
            };
            wanted = env.compute_meekly(search).await?;
            if wanted.is_complete() {
                return Ok(true);
            }
        }
        Ok(false)
    }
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
