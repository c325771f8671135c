//! Finding a left row's match among right rows that are in order of keys and time.
//!
//! Keys are encoded as strings of bytes that sort as they do, once for each run of rows that share
//! them. A run of left rows looks its keys up once. The match of each is then the last right row of those
//! keys that precedes it, with time running backwards if the join looks ahead. If the keys have many rows,
//! that search goes straight to a [bucket](Buckets) of their times. Otherwise it begins at the match of the row before.

use std::ops::Range;
use std::sync::Arc;

use apiary_exec::scan::{Calculator, Computation, Mask, Runs, Vector, Vectors};
use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, RecordBatch, UInt32Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::{DataType, Int64Type, SchemaRef};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{HashMap, Result};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::{PhysicalExpr, PhysicalSortExpr};

use super::search::{Buckets, partition_point};
use crate::time_series::take_or_null;

pub(super) const LEFT: usize = 0;
pub(super) const RIGHT: usize = 1;

#[derive(Debug)]
pub(super) struct Comparison {
    /// Over the left input, and over the right.
    pub(super) operands: [Arc<dyn PhysicalExpr>; 2],
    pub(super) operator: Operator,
}

impl Comparison {
    fn looks_ahead(&self) -> bool {
        matches!(self.operator, Operator::Lt | Operator::LtEq)
    }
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
            let options = SortOptions { descending: it.looks_ahead(), nulls_first: false };
            PhysicalSortExpr::new(Arc::clone(&it.operands[side]), options)
        };
        self.comparisons().map(key).collect()
    }
}

/// The keys and times of some rows of either input, of which there is at least one.
#[derive(Debug)]
struct Operands {
    /// No key changes within one of these.
    runs: Runs,
    /// Those of each run, if there are any.
    keys: Option<Rows>,
    /// Which runs have no NULL key that rules a match out.
    may_match: Option<NullBuffer>,
    times: Times,
    has_time: Option<NullBuffer>,
}

/// Values that sort as the times do. Those of rows without a time mean nothing.
#[derive(Debug)]
enum Times {
    Whole(ScalarBuffer<i64>),
    Encoded(Rows),
}

impl Operands {
    fn key(&self, run: usize) -> &[u8] {
        self.keys.as_ref().map_or(&[], |keys| keys.row(run).data())
    }

    fn has_time(&self, row: usize) -> bool {
        self.has_time.as_ref().is_none_or(|it| it.is_valid(row))
    }

    /// Of these rows, which are in order, those that have `key` and a time.
    fn rows_with(&self, key: &[u8]) -> Range<usize> {
        let run = partition_point(self.runs.len(), 0, |run| self.key(run) < key);
        if run == self.runs.len() || self.key(run) != key {
            return 0..0;
        }
        self.rows_with_times(run)
    }

    fn rows_with_times(&self, run: usize) -> Range<usize> {
        let start = run.checked_sub(1).map_or(0, |before| self.runs.end_of(before));
        let rows = self.runs.end_of(run) - start;
        start..start + partition_point(rows, rows, |row| self.has_time(start + row))
    }
}

/// Some rows of the right input, in order.
#[derive(Debug)]
pub(super) struct Index {
    batch: RecordBatch,
    /// `None` if there are no rows.
    operands: Option<Operands>,
    /// Those of each key that has many whole times, by its first row.
    buckets: HashMap<usize, Buckets>,
}

impl Index {
    pub(super) fn bytes(&self) -> usize {
        let Some(Operands { runs, keys, times, .. }) = &self.operands else { return 0 };
        let times = match times {
            Times::Whole(times) => size_of_val(&times[..]),
            Times::Encoded(times) => times.size(),
        };
        let buckets: usize = self.buckets.values().map(Buckets::bytes).sum();
        times + buckets + keys.as_ref().map_or(0, Rows::size) + runs.len() * size_of::<u32>()
    }
}

/// A batch of the left input.
pub(super) struct Probes {
    batch: Vectors,
    operands: Operands,
}

impl Probes {
    pub(super) fn len(&self) -> usize {
        self.batch.rows
    }
}

pub(super) struct Matcher {
    matching: Arc<Matching>,
    /// For each side, its keys and then its time.
    operands: [Calculator; 2],
    of_keys: RowConverter,
    of_time: RowConverter,
    is_strict: bool,
}

impl Matcher {
    pub(super) fn new(matching: Arc<Matching>, inputs: [SchemaRef; 2]) -> Result<Matcher> {
        let field = |key: PhysicalSortExpr| {
            Ok(SortField::new_with_options(key.expr.data_type(&inputs[RIGHT])?, key.options))
        };
        let mut keys = matching.order(RIGHT).into_iter().map(field).collect::<Result<Vec<_>>>()?;
        let operands = |side: usize| {
            let outputs = matching.comparisons().map(|it| Arc::clone(&it.operands[side])).collect();
            let computation = Computation { conditions: Vec::new(), outputs, grain_of: |_| None };
            Calculator::new(&computation, &inputs[side])
        };
        Ok(Matcher {
            operands: [operands(LEFT)?, operands(RIGHT)?],
            of_time: RowConverter::new(keys.split_off(matching.keys.len()))?,
            of_keys: RowConverter::new(keys)?,
            is_strict: matches!(matching.time.operator, Operator::Gt | Operator::Lt),
            matching,
        })
    }

    fn operands(&mut self, side: usize, batch: &Vectors) -> Result<Operands> {
        let mut keys = self.operands[side].apply(batch)?;
        let times = keys.columns.pop().expect("there is the time").to_array()?;
        let runs = keys.runs()?;
        let keys = keys.first_of_each(&runs)?;
        let needed = self.matching.keys.iter().zip(&keys);
        let needed = needed.filter(|(it, _)| it.operator != Operator::IsNotDistinctFrom);
        let may_match = needed.fold(None, |all, (_, it)| {
            NullBuffer::union(all.as_ref(), it.logical_nulls().as_ref())
        });
        let keys = (!keys.is_empty()).then(|| self.of_keys.convert_columns(&keys)).transpose()?;
        let (has_time, times) = (times.logical_nulls(), self.times(times)?);
        Ok(Operands { runs, keys, may_match, times, has_time })
    }

    fn times(&self, times: ArrayRef) -> Result<Times> {
        let data_type = times.data_type();
        if !data_type.is_signed_integer() && !matches!(data_type, DataType::Timestamp(..)) {
            return Ok(Times::Encoded(self.of_time.convert_columns(&[times])?));
        }
        let whole = cast(&times, &DataType::Int64)?.as_primitive::<Int64Type>().values().clone();
        Ok(Times::Whole(match self.matching.time.looks_ahead() {
            true => whole.iter().map(|time| !time).collect(),
            false => whole,
        }))
    }

    pub(super) fn index(&mut self, batch: RecordBatch) -> Result<Index> {
        let operands = (batch.num_rows() > 0).then(|| self.operands(RIGHT, &batch.clone().into()));
        let (operands, mut buckets) = (operands.transpose()?, HashMap::new());
        if let Some(right @ Operands { times: Times::Whole(times), .. }) = &operands {
            let runs = (0..right.runs.len()).map(|run| right.rows_with_times(run));
            let long = runs.filter(|rows| rows.len() >= Buckets::LEAST_TIMES);
            buckets.extend(long.map(|rows| (rows.start, Buckets::of(&times[rows]))));
        }
        Ok(Index { batch, operands, buckets })
    }

    /// `batch` must have rows.
    pub(super) fn probes(&mut self, batch: Vectors) -> Result<Probes> {
        Ok(Probes { operands: self.operands(LEFT, &batch)?, batch })
    }

    #[inline]
    fn precedes<T: Ord>(&self, right: T, left: T) -> bool {
        if self.is_strict { right < left } else { right <= left }
    }

    /// Whether the time of the row `at` of `right` precedes that of the `row` of `left`.
    fn precedes_at(
        &self,
        (right, at): (&Operands, usize),
        (left, row): (&Operands, usize),
    ) -> bool {
        match (&right.times, &left.times) {
            (Times::Whole(right), Times::Whole(left)) => self.precedes(right[at], left[row]),
            (Times::Encoded(right), Times::Encoded(left)) => {
                self.precedes(right.row(at).data(), left.row(row).data())
            }
            _ => unreachable!("both times have one type"),
        }
    }

    /// Of some `probes` that are in order, the first from `start` on that the first row of `index` precedes.
    pub(super) fn first_reached(&self, probes: &Probes, start: usize, index: &Index) -> usize {
        let (left, right) =
            (&probes.operands, index.operands.as_ref().expect("it has a first row"));
        let is_reached = |row: usize| {
            let run = partition_point(left.runs.len(), 0, |run| left.runs.end_of(run) <= row);
            let is_later = || {
                !left.has_time(row)
                    || right.has_time(0) && self.precedes_at((right, 0), (left, row))
            };
            right.key(0) < left.key(run) || right.key(0) == left.key(run) && is_later()
        };
        partition_point(probes.len(), start, |row| !is_reached(row)).max(start)
    }

    /// The row of `right` that each of those `rows` of `left` matches.
    fn matches(
        &self,
        left: &Operands,
        rows: Range<usize>,
        (right, buckets): (&Operands, &HashMap<usize, Buckets>),
    ) -> UInt32Array {
        let mut matches = vec![0; rows.len()];
        let mut is_matched = BooleanBufferBuilder::new(rows.len());
        for (run, count) in left.runs.within(rows.clone()) {
            let may_match = left.may_match.as_ref().is_none_or(|it| it.is_valid(run));
            let candidates = if may_match { right.rows_with(left.key(run)) } else { 0..0 };
            let (done, first) = (is_matched.len(), rows.start + is_matched.len());
            is_matched.append_n(count, !candidates.is_empty());
            if candidates.is_empty() {
                continue;
            }
            let (counts, base) = (&mut matches[done..done + count], candidates.start);
            if let (Times::Whole(right), Times::Whole(left)) = (&right.times, &left.times)
                && let Some(buckets) = buckets.get(&base)
            {
                let (right, left) = (&right[candidates], &left[first..]);
                match self.is_strict {
                    true => buckets.count_preceding(right, left, counts, |a, b| a < b),
                    false => buckets.count_preceding(right, left, counts, |a, b| a <= b),
                }
            } else {
                let mut preceding = 0;
                for (count, row) in counts.iter_mut().zip(first..) {
                    let precedes = |at| self.precedes_at((right, base + at), (left, row));
                    preceding = partition_point(candidates.len(), preceding, precedes);
                    *count = preceding as u32;
                }
            }
            if counts.contains(&0) {
                let unmatched = counts.iter().enumerate().filter(|(_, count)| **count == 0);
                unmatched.for_each(|(row, _)| is_matched.set_bit(done + row, false));
            }
            counts.iter_mut().for_each(|it| *it = base as u32 + it.saturating_sub(1));
        }
        let has_time = left.has_time.as_ref().map(|it| it.slice(rows.start, rows.len()));
        let nulls = NullBuffer::union(Some(&is_matched.finish().into()), has_time.as_ref());
        UInt32Array::new(matches.into(), nulls.filter(|it| it.null_count() > 0))
    }

    /// The output for those `rows` of `probes`, whose matches are in `index` or nowhere. `None` if it has no rows.
    pub(super) fn join(
        &self,
        probes: &Probes,
        rows: Range<usize>,
        index: &Index,
    ) -> Result<Option<Vectors>> {
        let mut matches = match &index.operands {
            Some(right) => self.matches(&probes.operands, rows.clone(), (right, &index.buckets)),
            None => UInt32Array::new_null(rows.len()),
        };
        let mut output = probes.batch.slice(rows);
        if let Some(matched) = matches.nulls().filter(|_| !self.matching.is_outer) {
            let mask = Mask::new(matched.inner().clone());
            if mask.rows() == 0 {
                return Ok(None);
            }
            output = output.filter(&mask)?;
            matches = mask.select(matches.values()).into();
        }
        for column in index.batch.columns() {
            output.columns.push(Vector::Plain(take_or_null(column, &matches)?));
        }
        Ok(Some(output))
    }
}
