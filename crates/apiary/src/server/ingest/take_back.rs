//! Deleting one row by its values, however many equal ones the table has, which no statement can.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use apiary_table::{Ack, Bound, Condition, DataFile, IdempotencyKey, Snapshot, TableName};
use arrow::array::{Array, AsArray, BooleanArray, RecordBatch, Scalar};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::not_distinct;
use arrow::datatypes::TimestampMicrosecondType;

use super::{Error, Ingest};
use crate::formats::decode::Source;

/// Matches the first row that equals `row`.
struct OneCopy {
    row: RecordBatch,
    /// The places that are compared. A dropped column may still be stored, with values that `row` cannot have.
    shown: Vec<usize>,
    is_found: AtomicBool,
}

impl Ingest {
    /// Deletes one copy of the one row of `source`, if the table has any.
    pub(super) async fn take_back(
        &self,
        table: &TableName,
        source: &Source,
        key: Option<IdempotencyKey>,
    ) -> Result<Ack, Error> {
        let plan = || async {
            let snapshot = self.tables.snapshot(table).await?;
            let rows = self.decode_in_one_go(source.clone(), snapshot.definition().clone()).await?;
            let row = match rows.as_deref() {
                Some([row]) if row.num_rows() == 1 => row.clone(),
                _ => Err(apiary_table::Error::InvalidRows("expected one short row".into()))?,
            };
            let table = snapshot.definition();
            let shown = 0..table.shown().schema.fields().len();
            let shown = shown.map(|it| table.stored_place(it)).collect();
            let condition = Arc::new(OneCopy { row, shown, is_found: AtomicBool::new(false) });
            Ok::<_, Error>((snapshot, condition as Arc<dyn Condition>))
        };
        let memory_bytes = self.tables.memory().writer_bytes();
        Box::pin(self.tables.delete_as_planned(plan().await?, None, plan, key, memory_bytes)).await
    }
}

impl Condition for OneCopy {
    fn candidates(&self, table: &Snapshot) -> Vec<Arc<DataFile>> {
        let times = self.row.columns().iter().enumerate().filter_map(|(column, values)| {
            let times = values.as_primitive_opt::<TimestampMicrosecondType>()?;
            times.is_valid(0).then(|| (column, times.value(0)))
        });
        let may_match = |file: &&Arc<DataFile>| {
            times.clone().all(|(column, time)| {
                let stats = file.column_stats(&table.definition().schema, column);
                match (&stats.min, &stats.max) {
                    (Some(Bound::Int(min)), Some(Bound::Int(max))) => (*min..=*max).contains(&time),
                    _ => true,
                }
            })
        };
        table.files().filter(may_match).cloned().collect()
    }

    fn test(&self, rows: &RecordBatch) -> apiary_table::Result<BooleanArray> {
        let mut is_equal = BooleanBuffer::new_set(rows.num_rows());
        let pairs = rows.columns().iter().zip(self.row.columns()).enumerate();
        for (_, (theirs, ours)) in pairs.filter(|(place, _)| self.shown.contains(place)) {
            let same = not_distinct(theirs, &Scalar::new(ours));
            let same = same.map_err(|error| apiary_table::Error::Internal(error.to_string()))?;
            is_equal = &is_equal & same.values();
        }
        let first = is_equal.set_indices().next().filter(|_| !self.is_found.swap(true, Relaxed));
        Ok(BooleanBuffer::collect_bool(rows.num_rows(), |row| Some(row) == first).into())
    }
}
