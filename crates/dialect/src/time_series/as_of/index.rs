//! Finding a left row's match among right rows that are in order of keys and time.
//!
//! Keys and time are encoded as one string of bytes that sorts as they do, with time running backwards
//! if the join looks ahead. The match is then the last right row that precedes the left one, provided
//! that the two begin with the same keys.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::{SortOptions, filter_record_batch, is_not_null};
use arrow::datatypes::{Schema, SchemaRef};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::{PhysicalExpr, PhysicalSortExpr};

use crate::time_series::take_or_null;

pub(super) const LEFT: usize = 0;
pub(super) const RIGHT: usize = 1;

#[derive(Debug)]
pub(super) struct Comparison {
    /// Over the left input, and over the right.
    pub(super) operands: [Arc<dyn PhysicalExpr>; 2],
    pub(super) operator: Operator,
}

#[derive(Debug)]
pub(super) struct Matching {
    pub(super) keys: Vec<Comparison>,
    pub(super) time: Comparison,
    pub(super) is_outer: bool,
}

impl Matching {
    pub(super) fn comparisons(&self) -> impl Iterator<Item = &Comparison> {
        self.keys.iter().chain([&self.time])
    }

    /// NULLs are last, so a right row without a time precedes no left row that has one.
    pub(super) fn order(&self, side: usize) -> Vec<PhysicalSortExpr> {
        let key = |it: &Comparison| {
            let descending = matches!(it.operator, Operator::Lt | Operator::LtEq);
            let options = SortOptions { descending, nulls_first: false };
            PhysicalSortExpr::new(Arc::clone(&it.operands[side]), options)
        };
        self.comparisons().map(key).collect()
    }

    fn operands(&self, side: usize, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let evaluate =
            |it: &Comparison| it.operands[side].evaluate(batch)?.into_array(batch.num_rows());
        self.comparisons().map(evaluate).collect()
    }
}

/// Some rows of the right input, in order.
#[derive(Debug)]
pub(super) struct Index {
    batch: RecordBatch,
    encoded: Rows,
    /// How many bytes of each row are its keys.
    key_lengths: Vec<u32>,
}

impl Index {
    pub(super) fn bytes(&self) -> usize {
        self.encoded.size() + self.key_lengths.capacity() * size_of::<u32>()
    }
}

/// A batch of the left input.
pub(super) struct Probes {
    batch: RecordBatch,
    encoded: Rows,
    /// Which rows have no NULL that rules a match out.
    may_match: Option<NullBuffer>,
}

impl Probes {
    pub(super) fn len(&self) -> usize {
        self.batch.num_rows()
    }
}

pub(super) struct Matcher {
    matching: Arc<Matching>,
    output: SchemaRef,
    of_all: RowConverter,
    of_time: RowConverter,
    is_strict: bool,
}

impl Matcher {
    pub(super) fn new(
        matching: Arc<Matching>,
        right: &Schema,
        output: SchemaRef,
    ) -> Result<Matcher> {
        let field = |key: PhysicalSortExpr| {
            Ok(SortField::new_with_options(key.expr.data_type(right)?, key.options))
        };
        let fields = matching.order(RIGHT).into_iter().map(field).collect::<Result<Vec<_>>>()?;
        Ok(Matcher {
            of_time: RowConverter::new(fields[matching.keys.len()..].to_vec())?,
            of_all: RowConverter::new(fields)?,
            is_strict: matches!(matching.time.operator, Operator::Gt | Operator::Lt),
            matching,
            output,
        })
    }

    pub(super) fn index(&self, batch: RecordBatch) -> Result<Index> {
        let operands = self.matching.operands(RIGHT, &batch)?;
        let encoded = self.of_all.convert_columns(&operands)?;
        let times = self.of_time.convert_columns(&operands[self.matching.keys.len()..])?;
        let lengths =
            encoded.iter().zip(&times).map(|(all, time)| all.data().len() - time.data().len());
        Ok(Index { key_lengths: lengths.map(|it| it as u32).collect(), batch, encoded })
    }

    pub(super) fn probes(&self, batch: RecordBatch) -> Result<Probes> {
        let operands = self.matching.operands(LEFT, &batch)?;
        let needed = self.matching.comparisons().zip(&operands);
        let needed = needed.filter(|(it, _)| it.operator != Operator::IsNotDistinctFrom);
        let may_match = needed.fold(None, |all, (_, it)| {
            NullBuffer::union(all.as_ref(), it.logical_nulls().as_ref())
        });
        Ok(Probes { encoded: self.of_all.convert_columns(&operands)?, batch, may_match })
    }

    #[inline]
    fn precedes(&self, right: &[u8], left: &[u8]) -> bool {
        if self.is_strict { right < left } else { right <= left }
    }

    /// Of some `probes` that are in order, the first from `start` on that the first row of `index` precedes.
    pub(super) fn first_reached(&self, probes: &Probes, start: usize, index: &Index) -> usize {
        let first = index.encoded.row(0).data();
        partition_point(probes.len(), start, |row| {
            !self.precedes(first, probes.encoded.row(row).data())
        })
        .max(start)
    }

    /// The output for those `rows` of `probes`, whose matches are in `index` or nowhere.
    pub(super) fn join(
        &self,
        probes: &Probes,
        rows: std::ops::Range<usize>,
        index: &Index,
    ) -> Result<RecordBatch> {
        let mut preceding = 0;
        let find = |row: usize| {
            probes.may_match.as_ref().is_none_or(|it| it.is_valid(row)).then_some(())?;
            let (left, right) = (probes.encoded.row(row).data(), |at| index.encoded.row(at).data());
            preceding = partition_point(index.batch.num_rows(), preceding, |at| {
                self.precedes(right(at), left)
            });
            let last = preceding.checked_sub(1)?;
            left.starts_with(&right(last)[..index.key_lengths[last] as usize])
                .then_some(last as u32)
        };
        let mut matches: UInt32Array = rows.clone().map(find).collect();
        let mut left = probes.batch.slice(rows.start, rows.len());
        if !self.matching.is_outer && matches.null_count() > 0 {
            left = filter_record_batch(&left, &is_not_null(&matches)?)?;
            matches = UInt32Array::from_iter_values(matches.iter().flatten());
        }
        let right = index.batch.columns().iter().map(|column| take_or_null(column, &matches));
        let columns = left.columns().iter().cloned().map(Ok).chain(right).collect::<Result<_>>()?;
        let rows = RecordBatchOptions::new().with_row_count(Some(matches.len()));
        Ok(RecordBatch::try_new_with_options(Arc::clone(&self.output), columns, &rows)?)
    }
}

/// How many of `0..len` pass `test`, given that those come first. It is quickest if that is `guess` or a
/// little more, as it is from one row of a series to the next.
#[inline]
fn partition_point(len: usize, guess: usize, test: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = if guess < len && test(guess) {
        let (mut low, mut stride) = (guess + 1, 1);
        while low + stride <= len && test(low + stride - 1) {
            (low, stride) = (low + stride, 2 * stride);
        }
        (low, len.min(low + stride - 1))
    } else if guess == 0 || test(guess - 1) {
        return guess;
    } else {
        (0, guess - 1)
    };
    while low < high {
        let middle = low.midpoint(high);
        if test(middle) { low = middle + 1 } else { high = middle }
    }
    low
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_search_is_right_from_any_guess() {
        for len in 0..20 {
            for (passing, guess) in (0..=len).flat_map(|it| (0..=len).map(move |guess| (it, guess)))
            {
                let test = |at: usize| (at < len).then_some(at < passing).unwrap();
                assert_eq!(super::partition_point(len, guess, test), passing);
            }
        }
    }
}
