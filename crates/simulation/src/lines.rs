//! Writes that have no key and are not sent again as they were, as in line protocol.

use std::ops::Range;
use std::sync::Arc;

use apiary_table::{Append, Error, Mark, RowSet, Sequence};
use arrow::array::{Int64Array, RecordBatch};
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;

use crate::record::Attempt;
use crate::rows::{BATCH_ROWS, Batch, COLUMNS};
use crate::world::World;

/// One request, which brings the rows of some batches in order.
pub(crate) struct Lines<'a> {
    pub(crate) world: &'a World,
    pub(crate) batches: Vec<(Batch, Attempt)>,
}

impl Lines<'_> {
    /// Earlier requests brought whole batches, so the rest must begin with one.
    fn batches_from(&self, first_row: usize) -> &[(Batch, Attempt)] {
        assert!(first_row.is_multiple_of(BATCH_ROWS as usize), "no request ended at {first_row}");
        &self.batches[first_row / BATCH_ROWS as usize..]
    }

    /// The same lines give the same rows at any time, so columns that were added since are NULL.
    fn rows_from(&self, first_row: usize, table: SchemaRef) -> impl Iterator<Item = RecordBatch> {
        self.batches_from(first_row).iter().map(move |(batch, _)| {
            let mut columns = batch.rows(COLUMNS).columns().to_vec();
            let null = Arc::new(Int64Array::new_null(BATCH_ROWS as usize));
            columns.resize(table.fields().len(), null);
            RecordBatch::try_new(table.clone(), columns).expect("they are the table's columns")
        })
    }
}

#[async_trait]
impl Sequence for Lines<'_> {
    type Error = Error;

    fn rows(&self) -> usize {
        self.batches.len() * BATCH_ROWS as usize
    }

    async fn digest(&self, rows: Range<usize>) -> [u8; 32] {
        let first_id = self.batches[0].0.ids().start as usize;
        let ids = [first_id + rows.start, first_id + rows.end, 0, 0];
        *ids.map(|id| (id as u64).to_le_bytes()).as_flattened().first_chunk().expect("32 bytes")
    }

    async fn marks(&self, rows: Range<usize>) -> Vec<Mark> {
        let first_id = self.batches[0].0.ids().start as usize;
        rows.map(|row| ((first_id + row) as u64).to_le_bytes()).collect()
    }

    async fn fill(&self, mut append: Append, rows: Range<usize>) -> Result<Append, Error> {
        assert_eq!(rows.end, self.rows(), "only a repair has rows brought in pieces");
        let first = rows.start;
        let table = append.definition().clone();
        for &(_, attempt) in self.batches_from(first) {
            self.world.record.lock().ledger.aim_attempt(attempt, table.id.to_string());
        }
        for rows in self.rows_from(first, table.schema.clone()) {
            append.push(rows).await?;
        }
        Ok(append)
    }

    async fn fill_set(&self, mut set: RowSet, rows: Range<usize>) -> Result<RowSet, Error> {
        let (table, batches) = (set.definition().schema.clone(), rows.len() / BATCH_ROWS as usize);
        self.rows_from(rows.start, table).take(batches).for_each(|rows| set.push(&rows));
        Ok(set)
    }
}
