//! Functions of one column that change only at known values.
//!
//! `ts >= '2026-03-01'` changes once, and `date_trunc('hour', ts)` at most on the hour. Between a
//! row group's least and greatest value there are few such steps, so the function is tabulated. If
//! the table has one entry, it holds for every row, and the column need not be fetched for it.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, UInt32Array, new_null_array};
use arrow::compute::{cast, concat, partition, take};
use arrow::datatypes::TimestampMicrosecondType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
use datafusion::physical_expr::expressions::{
    BinaryExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, Literal,
};

use super::Expr;
use crate::scan::row_groups::Bounds;
use crate::scan::runs::{Runs, count_leading};
use crate::scan::vector::{Dictionary, Vector};

/// A row group that spans more steps than this has a stray date in it, or few rows to a step.
const MOST_STEPS: u64 = 4096;

/// A function of a time in UTC changes only at multiples of `micros`, at least from the time `since` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grain {
    pub micros: i64,
    pub since: i64,
}

impl Grain {
    /// The coarsest that has the steps of both.
    pub fn and(self, other: Grain) -> Grain {
        let (mut micros, mut rest) = (self.micros, other.micros);
        while rest != 0 {
            (micros, rest) = (rest, micros.rem_euclid(rest));
        }
        Grain { micros, since: self.since.max(other.since) }
    }
}

/// Gives the grain of a call that puts the time column in buckets.
pub(crate) type GrainOf = fn(&Expr) -> Option<Grain>;

/// Where a function may change.
#[derive(Debug, Default)]
pub(super) struct Steps {
    /// The constants that the column is compared with.
    constants: Vec<ScalarValue>,
    grain: Option<Grain>,
}

impl Steps {
    /// `None` if `function`, which is of one column, may change anywhere.
    pub(super) fn of(function: &Expr, grain_of: GrainOf) -> Option<Steps> {
        let mut steps = Steps::default();
        steps.add(function, grain_of).map(|()| steps)
    }

    fn add(&mut self, expr: &Expr, grain_of: GrainOf) -> Option<()> {
        if let Some(grain) = grain_of(expr) {
            self.grain = Some(self.grain.map_or(grain, |other| other.and(grain)));
            return Some(());
        }
        let compares = |it: &BinaryExpr| matches!(it.op(), Eq | NotEq | Lt | LtEq | Gt | GtEq);
        let is_test = expr.downcast_ref().is_some_and(compares)
            || expr.is::<InListExpr>()
            || expr.is::<IsNullExpr>()
            || expr.is::<IsNotNullExpr>();
        match &expr.children()[..] {
            [] => (!expr.is::<Column>()).then_some(()),
            [tested, others @ ..] if is_test && tested.is::<Column>() => {
                others.iter().try_for_each(|other| {
                    self.constants.push(other.downcast_ref::<Literal>()?.value().clone());
                    Some(())
                })
            }
            operands => operands.iter().try_for_each(|operand| self.add(operand, grain_of)),
        }
    }

    /// The values of `function` in a row group, if they are few and it fails for none.
    pub(super) fn tabulate(
        &self,
        Bounds { least, greatest, nulls }: &Bounds,
        function: impl Fn(ArrayRef) -> Result<ArrayRef>,
    ) -> Option<Table> {
        let (starts, mut points) = match whole(least).zip(whole(greatest)) {
            Some((first, last)) => {
                let starts = self.starts(first, last, least)?;
                let points = cast(&Int64Array::from(starts.clone()), &least.data_type());
                (starts, points.ok()?)
            }
            None => {
                let compare_alike = |constant| {
                    let order = least.partial_cmp(constant);
                    order.is_some() && order == greatest.partial_cmp(constant)
                };
                (self.grain.is_none() && self.constants.iter().all(compare_alike)).then_some(())?;
                (vec![i64::MIN], least.to_array().ok()?)
            }
        };
        if *nulls > 0 {
            points = concat(&[&points, &new_null_array(points.data_type(), 1)]).ok()?;
        }
        let values = function(points).ok()?;
        let steps = partition(std::slice::from_ref(&values)).ok()?.ranges();
        let firsts = UInt32Array::from_iter_values(steps.iter().map(|step| step.start as u32));
        Some(Table {
            starts: steps.iter().filter_map(|step| starts.get(step.start).copied()).collect(),
            values: Dictionary::new(take(&values, &firsts, None).ok()?).ok()?,
        })
    }

    /// Each number from `first` to `last` at which a step may begin. They are of the type of `like`.
    fn starts(&self, first: i64, last: i64, like: &ScalarValue) -> Option<Vec<i64>> {
        let mut starts = vec![first];
        for constant in &self.constants {
            let constant = whole(constant).filter(|_| constant.data_type() == like.data_type())?;
            starts.extend([constant, constant.saturating_add(1)]);
        }
        if let Some(Grain { micros, since }) = self.grain {
            let ScalarValue::TimestampMicrosecond(_, zone) = like else { return None };
            zone.as_deref().is_none_or(|zone| zone == "UTC").then_some(())?;
            (first >= since && last.abs_diff(first) / micros as u64 <= MOST_STEPS).then_some(())?;
            let multiples = first.div_euclid(micros) + 1..=last.div_euclid(micros);
            starts.extend(multiples.map(|multiple| multiple * micros));
        }
        starts.retain(|start| (first..=last).contains(start));
        starts.sort_unstable();
        starts.dedup();
        Some(starts)
    }
}

fn whole(value: &ScalarValue) -> Option<i64> {
    match *value {
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => value.map(i64::from),
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => value,
        _ => None,
    }
}

/// All the values of a function in one row group.
#[derive(Clone)]
pub(super) struct Table {
    starts: Vec<i64>,
    /// One for each of `starts`, and then one for NULL if that is another.
    values: Arc<Dictionary>,
}

impl Table {
    /// The function's value, if it is the same for every row.
    pub(super) fn constant(&self) -> Option<&Arc<Dictionary>> {
        (self.values.values().len() == 1).then_some(&self.values)
    }

    /// The function of `column`, if that is times. They rise within each series, so they stay in
    /// one step for many rows, unless those are the cells of a rollup.
    pub(super) fn look_up(&self, column: &Vector) -> Option<Vector> {
        let Vector::Plain(times) = column else { return None };
        let times = times.as_primitive_opt::<TimestampMicrosecondType>()?;
        let times = (times.null_count() == 0).then(|| times.values())?;
        let (mut keys, mut ends, mut end) = (Vec::new(), Vec::new(), 0);
        while let Some(&time) = times.get(end) {
            if Runs::are_short(&ends) {
                return self.look_up_each(times);
            }
            let next = self.starts.partition_point(|&start| start <= time);
            let first = self.starts[next.checked_sub(1)?];
            let last = self.starts.get(next).map_or(i64::MAX, |start| start - 1);
            let width = last.abs_diff(first);
            end += count_leading(&times[end..], |time| time.wrapping_sub(first) as u64 <= width);
            keys.push(next as u32 - 1);
            ends.push(end as u32);
        }
        Some(Vector::Runs(Arc::clone(&self.values), keys.into(), Runs::ending_at(ends)))
    }

    /// A cell is in the step of the one before it as a rule, or else in the next.
    fn look_up_each(&self, times: &[i64]) -> Option<Vector> {
        let (starts, mut step, mut keys) = (&self.starts[..], 0, Vec::with_capacity(times.len()));
        let has_begun = |step: usize, time: i64| starts.get(step).is_some_and(|&it| it <= time);
        for &time in times {
            step += usize::from(has_begun(step + 1, time));
            if !has_begun(step, time) || has_begun(step + 1, time) {
                step = starts.partition_point(|&start| start <= time).checked_sub(1)?;
            }
            keys.push(step as u32);
        }
        Some(Vector::of_keys(&self.values, keys.into()))
    }
}
