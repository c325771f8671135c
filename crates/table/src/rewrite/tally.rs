//! A count and a checksum of rows that ignore their order, to show that none was lost, doubled or
//! changed on its way from some files to others.

use std::iter::Sum;
use std::ops::AddAssign;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use twox_hash::XxHash64;

use crate::{Contents, DataFile, Error, Result};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Tally {
    pub(super) rows: u64,
    /// The sum of a hash of each row. Unlike exclusive or, a sum notices a pair of extra copies.
    hashes: u64,
}

impl Tally {
    pub(super) fn of_file(contents: Contents, schema: SchemaRef) -> Result<Tally> {
        let file = contents.file.clone();
        let batches = contents.batches(schema)?;
        batches.map(|batch| Ok(Tally::of(&batch?))).sum::<Result<Tally>>()?.of_whole(&file)
    }

    /// Itself, if it has as many rows as `file` should.
    pub(super) fn of_whole(self, file: &DataFile) -> Result<Tally> {
        if self.rows != file.rows {
            let why = format!("it holds {} rows, and the ledger says {}", self.rows, file.rows);
            return Err(Error::damaged(&file.key, why));
        }
        Ok(self)
    }

    pub(super) fn of(batch: &RecordBatch) -> Tally {
        let mut hashes = vec![0; batch.num_rows()];
        for column in batch.columns() {
            fold_column(column, &mut hashes);
        }
        let rows = hashes.len() as u64;
        Tally { rows, hashes: hashes.into_iter().fold(0, u64::wrapping_add) }
    }
}

/// Each value's hash is seeded with that of the row so far, so values cannot change rows unseen.
fn fold_column(column: &dyn Array, hashes: &mut [u64]) {
    fn fold<'a>(hashes: &mut [u64], values: impl Iterator<Item = Option<&'a [u8]>>) {
        for (hash, value) in hashes.iter_mut().zip(values) {
            *hash = match value {
                Some(bytes) => XxHash64::oneshot(*hash, bytes),
                None => null(*hash),
            };
        }
    }
    match column.data_type() {
        DataType::Utf8 => {
            fold(hashes, column.as_string::<i32>().iter().map(|text| text.map(str::as_bytes)));
        }
        DataType::Binary => fold(hashes, column.as_binary::<i32>().iter()),
        DataType::Boolean => {
            let byte = |flag| -> &[u8] { if flag { &[1] } else { &[0] } };
            fold(hashes, column.as_boolean().iter().map(|flag| flag.map(byte)));
        }
        other => match other.primitive_width().expect("a table's other types have a fixed width") {
            1 => fold_fixed::<1>(column, hashes),
            2 => fold_fixed::<2>(column, hashes),
            4 => fold_fixed::<4>(column, hashes),
            8 => fold_fixed::<8>(column, hashes),
            16 => fold_fixed::<16>(column, hashes),
            width => unreachable!("no column of a table is {width} bytes wide"),
        },
    }
}

fn fold_fixed<const WIDTH: usize>(column: &dyn Array, hashes: &mut [u64]) {
    let (data, nulls) = (column.to_data(), column.nulls());
    let (values, _) = data.buffers()[0][data.offset() * WIDTH..].as_chunks::<WIDTH>();
    for (row, (hash, value)) in hashes.iter_mut().zip(values).enumerate() {
        let mut words = [[0; 8]; 2];
        words.as_flattened_mut()[..WIDTH].copy_from_slice(value);
        let words = words.into_iter().take(WIDTH.div_ceil(8)).map(u64::from_le_bytes);
        let of_value = words.fold(*hash, |hash, word| mix(hash ^ word));
        *hash = if nulls.is_none_or(|nulls| nulls.is_valid(row)) { of_value } else { null(*hash) };
    }
}

fn null(hash: u64) -> u64 {
    mix(mix(hash))
}

/// SplitMix64. No two inputs give the same output, so one changed value always changes its row's hash.
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.rows += other.rows;
        self.hashes = self.hashes.wrapping_add(other.hashes);
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Tally>>(tallies: I) -> Tally {
        let mut sum = Tally::default();
        tallies.for_each(|tally| sum += tally);
        sum
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Float64Array, StringArray};

    use super::*;

    fn batch(rows: &[(Option<&str>, Option<f64>)]) -> RecordBatch {
        let names: ArrayRef = Arc::new(StringArray::from_iter(rows.iter().map(|row| row.0)));
        let values: ArrayRef = Arc::new(Float64Array::from_iter(rows.iter().map(|row| row.1)));
        RecordBatch::try_from_iter([("name", names), ("value", values)]).unwrap()
    }

    #[test]
    fn a_tally_ignores_order_and_batching_and_nothing_else() {
        let (a, b, c) = ((Some("a"), Some(0.0)), (Some("b"), Some(1.0)), (None, None));
        let whole = Tally::of(&batch(&[a, b, c]));
        let shuffled = batch(&[c, a, b]);
        assert_eq!(whole, (0..3).map(|row| Tally::of(&shuffled.slice(row, 1))).sum());
        for other in [
            [a, b, b],
            [(a.0, b.1), (b.0, a.1), c],
            [(a.0, Some(-0.0)), b, c],
            [a, b, (Some(""), None)],
            [a, b, (None, Some(0.0))],
        ] {
            assert_ne!(whole, Tally::of(&batch(&other)), "{other:?}");
        }
    }
}
