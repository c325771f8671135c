//! The one table of a run. Each row has an id that says which batch brought it.

use std::ops::Range;
use std::sync::Arc;

use apiary_table::{Append, Condition, DataFile, IdempotencyKey, Snapshot, TableName};
use arrow::array::{
    ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

pub(crate) const TABLE: &str = "readings";
/// Those that the table is created with. Any that are added later hold numbers.
pub(crate) const COLUMNS: usize = 3;
pub(crate) const BATCH_ROWS: i64 = 4;
/// Makes a batch too large for a commit request, so that its writer uploads a file.
const LONG_NOTE_BYTES: usize = 66 << 10;

pub(crate) fn table() -> TableName {
    TableName::parse(TABLE).expect("it is a name")
}

pub(crate) type RowId = i64;

/// The rows of one write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Batch(pub(crate) i64);

impl Batch {
    pub(crate) fn of(row: RowId) -> Batch {
        Batch(row / BATCH_ROWS)
    }

    pub(crate) fn ids(self) -> Range<RowId> {
        self.0 * BATCH_ROWS..(self.0 + 1) * BATCH_ROWS
    }

    pub(crate) fn key(self) -> IdempotencyKey {
        IdempotencyKey::for_rows(&self.0.to_string(), &[])
    }

    pub(crate) async fn fill(self, mut append: Append) -> apiary_table::Result<Append> {
        let columns = append.definition().schema.fields().len();
        append.push(self.rows(columns)).await.map(|()| append)
    }

    /// What a DELETE of this batch matches. It leaves the rest, so a file must be rewritten.
    pub(crate) fn odd_ids(self) -> impl Iterator<Item = RowId> {
        self.ids().skip(1).step_by(2)
    }

    pub(crate) fn rows(self, columns: usize) -> RecordBatch {
        let times = TimestampMicrosecondArray::from_iter_values(self.ids().map(|id| id << 26));
        let notes = self.ids().map(|id| "x".repeat(if id % 41 == 0 { LONG_NOTE_BYTES } else { 1 }));
        let first: [(_, ArrayRef); COLUMNS] = [
            ("id", Arc::new(Int64Array::from_iter_values(self.ids()))),
            ("ts", Arc::new(times.with_timezone("UTC"))),
            ("note", Arc::new(StringArray::from_iter_values(notes))),
        ];
        let added = std::iter::repeat(first[0].clone());
        RecordBatch::try_from_iter(first.into_iter().chain(added).take(columns))
            .expect("the columns are of one length")
    }
}

impl Condition for Batch {
    fn candidates(&self, snapshot: &Snapshot) -> Vec<Arc<DataFile>> {
        snapshot.files().cloned().collect()
    }

    fn test(&self, rows: &RecordBatch) -> apiary_table::Result<BooleanArray> {
        let matches = |id| self.odd_ids().any(|odd| odd == id);
        Ok(BooleanArray::from_unary(rows["id"].as_primitive::<Int64Type>(), matches))
    }
}

/// The first column of a data file, which has the ids.
pub(crate) fn ids_in(file: Bytes) -> Vec<RowId> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file).expect("a data file is Parquet");
    let first_column = ProjectionMask::roots(reader.parquet_schema(), [0]);
    let mut ids = Vec::new();
    for rows in reader.with_projection(first_column).build().expect("it has ids") {
        ids.extend(rows.expect("it can be read").column(0).as_primitive::<Int64Type>().values());
    }
    ids
}

/// Stands for a set of rows in any order. It changes if one is lost or counted twice.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest {
    rows: u64,
    sum_of_hashes: u64,
}

impl Digest {
    pub(crate) fn encode(self) -> Bytes {
        serde_json::to_vec(&self).expect("a digest is plain data").into()
    }

    /// What the vandal has damaged is taken for no rows.
    pub(crate) fn decode(bytes: &[u8]) -> Digest {
        serde_json::from_slice(bytes).unwrap_or_default()
    }

    pub(crate) fn of<'a>(ids: impl IntoIterator<Item = &'a RowId>) -> Digest {
        let hashes = ids.into_iter().map(|id| XxHash64::oneshot(0, &id.to_le_bytes()));
        hashes.map(|sum_of_hashes| Digest { rows: 1, sum_of_hashes }).sum()
    }
}

impl std::iter::Sum for Digest {
    fn sum<I: Iterator<Item = Digest>>(parts: I) -> Digest {
        parts.fold(Digest::default(), |all, part| Digest {
            rows: all.rows.wrapping_add(part.rows),
            sum_of_hashes: all.sum_of_hashes.wrapping_add(part.sum_of_hashes),
        })
    }
}
