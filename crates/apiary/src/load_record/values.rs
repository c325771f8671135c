//! A hash of rows that does not depend on how their file spells them, or is cut into batches.

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::DataType;

use super::LoadRecord;
use super::overlap::times_of;

/// The rows of a file so far. Columns go by position and a NULL counts for nothing, so the hash outlasts a column
/// that is renamed or added.
#[derive(Default)]
pub(crate) struct Values {
    hasher: blake3::Hasher,
    pub(crate) rows: u64,
    last_row: Option<RecordBatch>,
    latest_micros: Option<i64>,
}

impl Values {
    /// The hash of one of `rows`.
    pub(crate) fn of_row(rows: &RecordBatch, row: usize) -> String {
        let mut values = Values::default();
        values.add_to_hash(&rows.slice(row, 1));
        values.hash()
    }

    pub(crate) fn add(&mut self, rows: &RecordBatch) {
        self.add_to_hash(rows);
        self.rows += rows.num_rows() as u64;
        if let Some(last) = rows.num_rows().checked_sub(1) {
            self.last_row = Some(rows.slice(last, 1));
        }
        let latest = times_of(rows).ok().flatten().and_then(|it| arrow::compute::max(&it));
        self.latest_micros = self.latest_micros.max(latest);
    }

    fn add_to_hash(&mut self, rows: &RecordBatch) {
        let columns = Vec::from_iter(rows.columns().iter().map(|it| (it, it.to_data())));
        let mut bytes = Vec::new();
        for row in 0..rows.num_rows() {
            for (number, (column, data)) in (1u16..).zip(&columns) {
                if data.is_null(row) {
                    continue;
                }
                bytes.extend(number.to_le_bytes());
                if let Some(width) = data.data_type().primitive_width() {
                    bytes.extend(&data.buffers()[0][(data.offset() + row) * width..][..width]);
                    continue;
                }
                let value = match data.data_type() {
                    DataType::Boolean => &[u8::from(column.as_boolean().value(row))],
                    DataType::Utf8 => column.as_string::<i32>().value(row).as_bytes(),
                    _ => column.as_binary::<i32>().value(row),
                };
                bytes.extend((value.len() as u32).to_le_bytes());
                bytes.extend(value);
            }
            bytes.extend([0, 0]);
        }
        self.hasher.update(&bytes);
    }

    pub(crate) fn hash(&self) -> String {
        self.hasher.finalize().to_string()
    }

    /// `record`, with these for the values of its rows.
    pub(crate) fn noted_in(&self, record: LoadRecord) -> LoadRecord {
        let last_row = self.last_row.as_ref().map(|it| Values::of_row(it, 0)).unwrap_or_default();
        let latest_micros = record.latest_micros.max(self.latest_micros);
        LoadRecord { values_hash: self.hash(), last_row, latest_micros, ..record }
    }
}
