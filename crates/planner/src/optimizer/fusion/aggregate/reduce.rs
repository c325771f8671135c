//! Boiling each run of a group down to a row or a few, before its accumulator sees it.
//!
//! An accumulator adds each row to its group's state in memory. When the group stays the same, each
//! addition has to wait for the one before. Here a run is summed in several registers at once.

use std::sync::Arc;

use apiary_dialect::functions::aggregate::moments_of_runs;
use apiary_exec::scan::{Runs, Vector};
use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, Float64Array, Int64Array,
    PrimitiveArray, UInt32Array, UInt64Array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::{
    ArrowNativeTypeOp, DataType, Float64Type, Int32Type, Int64Type, TimeUnit,
    TimestampMicrosecondType,
};
use datafusion::common::Result;
use datafusion::logical_expr::GroupsAccumulator;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use crate::optimizer::summaries::partials::underlying;
use crate::summary::variance::{Moments, merged_m2};

const LANES: usize = 8;

pub(super) enum Reduction {
    /// A partial state for each run.
    States(Vec<ArrayRef>),
    /// An argument for each run, which has the same effect as all of its rows.
    Value(ArrayRef),
    /// Some of the rows, their filter, and the run that each is from.
    Rows(Vec<ArrayRef>, Option<BooleanArray>, Vec<usize>),
}

impl Reduction {
    /// `None` if `function` has to see every row.
    pub(super) fn of(
        function: &AggregateFunctionExpr,
        arguments: &[&Vector],
        filter: Option<&Vector>,
        runs: &Runs,
    ) -> Result<Option<Reduction>> {
        let function = underlying(function);
        let name = function.fun().name();
        if (function.is_distinct() || matches!(name, "min" | "max" | "bool_and" | "bool_or"))
            && let Some(repeats) =
                Vector::common_runs(arguments.iter().copied().chain(filter), runs.rows())
        {
            return without_repeats(arguments, filter, runs, &repeats).map(Some);
        }
        if name == merged_m2().name() {
            let arguments = arguments.iter().map(|it| it.to_array()).collect::<Result<Vec<_>>>()?;
            let filter = filter.map(|it| BooleanArray::from(it.truths()));
            let states = Moments::of_runs(&arguments, filter.as_ref(), runs.ranges());
            return Ok(Some(Reduction::States(states)));
        }
        if !function.is_distinct()
            && let Some(states) = moments_of_runs(function.fun(), arguments, filter, runs)?
        {
            return Ok(Some(Reduction::States(states)));
        }
        let ([argument], false) = (arguments, function.is_distinct()) else { return Ok(None) };
        let counted = |nulls: Option<&NullBuffer>| {
            let kept = filter.map(|filter| NullBuffer::new(filter.truths()));
            Counted::new(NullBuffer::union(nulls, kept.as_ref()), runs)
        };
        if name == "count" {
            let counts = counted(argument.nulls().as_ref()).counts.into_iter().map(|it| it as i64);
            return Ok(Some(Reduction::States(vec![Arc::new(Int64Array::from_iter_values(
                counts,
            ))])));
        }
        let is_least = name == "min";
        let reduce: fn(&dyn Array, Counted, bool) -> _ = match (name, argument.data_type()) {
            ("sum", DataType::Float64) => {
                |values, rows, _| Some(Reduction::Value(rows.sums(values)))
            }
            ("sum", DataType::Int64) => {
                |values, rows, _| rows.whole_sums(values).map(Reduction::Value)
            }
            ("avg", DataType::Float64) => |values, rows, _| {
                let (sums, nulls) = (rows.sums(values), rows.nulls());
                Some(Reduction::States(vec![
                    Arc::new(UInt64Array::new(rows.counts.into(), nulls)),
                    sums,
                ]))
            },
            ("min" | "max", DataType::Float64) => extremes::<Float64Type>,
            ("min" | "max", DataType::Int32) => extremes::<Int32Type>,
            ("min" | "max", DataType::Int64) => extremes::<Int64Type>,
            ("min" | "max", DataType::Timestamp(TimeUnit::Microsecond, _)) => {
                extremes::<TimestampMicrosecondType>
            }
            _ => return Ok(None),
        };
        let values = argument.to_array()?;
        Ok(reduce(&values, counted(values.nulls()), is_least))
    }

    /// Gives it to `accumulator`, which has so many `groups` by now. The runs are `of_run`.
    pub(super) fn add_to(
        self,
        accumulator: &mut dyn GroupsAccumulator,
        of_run: &[usize],
        groups: usize,
    ) -> Result<()> {
        match self {
            Reduction::States(states) => accumulator.merge_batch(&states, of_run, groups),
            Reduction::Value(values) => accumulator.update_batch(&[values], of_run, None, groups),
            Reduction::Rows(arguments, filter, runs) => {
                let of_row: Vec<_> = runs.into_iter().map(|run| of_run[run]).collect();
                accumulator.update_batch(&arguments, &of_row, filter.as_ref(), groups)
            }
        }
    }
}

/// For a function to which a row that comes twice makes no difference.
fn without_repeats(
    arguments: &[&Vector],
    filter: Option<&Vector>,
    runs: &Runs,
    repeats: &Runs,
) -> Result<Reduction> {
    let firsts = UInt32Array::from(runs.split_by(repeats).starts());
    let arguments = arguments.iter().map(|it| it.at(&firsts)).collect::<Result<_>>()?;
    let filter = filter.map(|it| it.at(&firsts)).transpose()?.map(|it| it.as_boolean().clone());
    Ok(Reduction::Rows(arguments, filter, runs.containing(firsts.values()).collect()))
}

/// The rows of some runs that are neither NULL nor filtered out.
struct Counted<'a> {
    runs: &'a Runs,
    /// The other rows, if there are any.
    left_out: Option<BooleanBuffer>,
    counts: Vec<u64>,
}

impl<'a> Counted<'a> {
    fn new(kept: Option<NullBuffer>, runs: &'a Runs) -> Counted<'a> {
        let kept = kept.filter(|it| it.null_count() > 0);
        let counts = match &kept {
            Some(kept) => runs.count_set(kept.inner()).map(u64::from).collect(),
            None => runs.ranges().map(|run| run.len() as u64).collect(),
        };
        Counted { runs, counts, left_out: kept.map(|it| !it.inner()) }
    }

    /// For the runs in which no row counts.
    fn nulls(&self) -> Option<NullBuffer> {
        self.counts.contains(&0).then(|| self.counts.iter().map(|&count| count > 0).collect())
    }

    /// `values`, with one that changes nothing in place of each that does not count.
    fn padded<T: ArrowNativeTypeOp>(
        &self,
        values: &ScalarBuffer<T>,
        neutral: T,
    ) -> ScalarBuffer<T> {
        let Some(left_out) = &self.left_out else { return values.clone() };
        let mut values = values.to_vec();
        left_out.set_indices().for_each(|row| values[row] = neutral);
        values.into()
    }

    fn sums(&self, values: &dyn Array) -> ArrayRef {
        let values = self.padded(values.as_primitive::<Float64Type>().values(), 0.0);
        let sums = self.runs.ranges().map(|run| fold(&values[run], 0.0, |sum, it| sum + it));
        Arc::new(Float64Array::new(sums.collect(), self.nulls()))
    }

    /// `None` unless the values are so small that no run's sum can overflow.
    fn whole_sums(&self, values: &dyn Array) -> Option<ArrayRef> {
        let values = self.padded(values.as_primitive::<Int64Type>().values(), 0);
        let bound = values.iter().fold(0, |bits, it| bits | it.unsigned_abs());
        i64::try_from(bound.checked_mul(values.len() as u64)?).ok()?;
        let sums = self.runs.ranges().map(|run| values[run].iter().sum::<i64>());
        Some(Arc::new(Int64Array::new(sums.collect(), self.nulls())))
    }
}

/// `None` if there is a NaN, which the processor's own comparisons do not put last.
fn extremes<T: ArrowPrimitiveType<Native: Number>>(
    values: &dyn Array,
    rows: Counted,
    is_least: bool,
) -> Option<Reduction> {
    let neutral = if is_least { T::Native::GREATEST } else { T::Native::LEAST };
    let padded = rows.padded(values.as_primitive::<T>().values(), neutral);
    if padded.iter().fold(false, |has_nan, it| has_nan | it.partial_cmp(it).is_none()) {
        return None;
    }
    let extremes = rows.runs.ranges().map(|run| {
        let run = &padded[run];
        let extreme = match is_least {
            true => fold(run, neutral, |best, it| if it < best { it } else { best }),
            false => fold(run, neutral, |best, it| if it > best { it } else { best }),
        };
        // Nor do they put -0.0 before 0.0.
        let better =
            |best: T::Native, &it: &T::Native| if it.is_lt(best) == is_least { it } else { best };
        if extreme.is_zero() { run.iter().fold(extreme, better) } else { extreme }
    });
    let extremes = PrimitiveArray::<T>::new(extremes.collect(), rows.nulls());
    Some(Reduction::Value(Arc::new(extremes.with_data_type(values.data_type().clone()))))
}

trait Number: ArrowNativeTypeOp {
    const LEAST: Self = Self::MIN_TOTAL_ORDER;
    const GREATEST: Self = Self::MAX_TOTAL_ORDER;
}

impl Number for i32 {}

impl Number for i64 {}

impl Number for f64 {
    const LEAST: f64 = f64::NEG_INFINITY;
    const GREATEST: f64 = f64::INFINITY;
}

#[inline]
fn fold<T: Copy>(values: &[T], neutral: T, combine: impl Fn(T, T) -> T) -> T {
    let (chunks, rest) = values.as_chunks::<LANES>();
    let mut lanes = [neutral; LANES];
    for chunk in chunks {
        lanes = std::array::from_fn(|lane| combine(lanes[lane], chunk[lane]));
    }
    lanes.iter().chain(rest).fold(neutral, |all, &it| combine(all, it))
}
