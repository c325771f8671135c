//! A count and a checksum of rows that ignore their order, to show that none was lost, doubled or
//! changed on its way from some files to others.

use std::iter::Sum;
use std::ops::AddAssign;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;

use crate::data_file::row_hashes;
use crate::{Contents, DataFile, Error, Result};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Tally {
    pub(crate) rows: u64,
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

    pub(crate) fn of(batch: &RecordBatch) -> Tally {
        let hashes = row_hashes(batch);
        let rows = hashes.len() as u64;
        Tally { rows, hashes: hashes.into_iter().fold(0, u64::wrapping_add) }
    }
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
