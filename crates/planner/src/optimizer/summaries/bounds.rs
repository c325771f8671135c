//! Finding the range of time that a condition comes to, however it is put.
//!
//! Statistics can rule a file out for `ts > '10:00'`, but not for `now() - ts < INTERVAL '5 minutes'`
//! or for a local date. Nothing is solved for `ts` here. The condition is [tried](super::probe) on
//! the days that the table has rows in, then on the hours and minutes of those that were ragged, and
//! a plain range around all that may pass is added to it.

use std::ops::Range;

use apiary_exec::scan::Stretches;
use apiary_exec::scan::ranges::InRanges;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, Operator, binary_expr, lit};

use super::Planner;
use super::lineage::Trace;
use super::needs::Needs;
use super::probe::Prober;
use crate::summary::Granularity;

/// `plan`, if it is a scan, with plain bounds on its time that drop no row that was wanted.
pub(super) fn add(planner: &Planner, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !matches!(&plan, LogicalPlan::TableScan(scan) if !scan.filters.is_empty()) {
        return Ok(Transformed::no(plan));
    }
    let Some((trace, mut needs)) = planner.trace(&plan)? else { return Ok(Transformed::no(plan)) };
    // A condition that cannot be tried is left to the query.
    let tests = trace.scan_filters()?.into_iter().filter(|filter| is_roundabout(filter, &needs));
    let passing = conjunction(tests).map(|test| passing(planner, &trace, &mut needs, test));
    let Some(Ok(Some((all, passing)))) = passing else { return Ok(Transformed::no(plan)) };

    let mut scan = trace.scan;
    let time = Expr::from(Column::new(Some(scan.table_name.clone()), &needs.time));
    let start = if passing.start > all.start { passing.start } else { i64::MIN };
    let end = if passing.end < all.end { passing.end } else { i64::MAX };
    let bounds = within((time, needs.time_field().data_type()), &(start..end))?;
    let is_read = scan.projected_schema.has_column_with_unqualified_name(&needs.time);
    let Some(filter) = conjunction(bounds.clone()).filter(|_| is_read) else {
        return Ok(Transformed::no(plan));
    };
    scan.filters.extend(bounds);
    let filter = Filter::try_new(filter, LogicalPlan::TableScan(scan).into())?;
    Ok(Transformed::yes(LogicalPlan::Filter(filter)))
}

/// The plain bounds that keep a `time` of this type within `range`. There is none for an end of all time.
pub(crate) fn within(
    (time, data_type): (Expr, &DataType),
    range: &Range<i64>,
) -> Result<Vec<Expr>> {
    let ends = [(range.start, i64::MIN, Operator::GtEq), (range.end, i64::MAX, Operator::Lt)];
    let bound = |(micros, _, operator): (i64, i64, Operator)| {
        Ok(binary_expr(time.clone(), operator, lit(ScalarValue::from(micros).cast_to(data_type)?)))
    };
    ends.into_iter().filter(|(micros, open, _)| micros != open).map(bound).collect()
}

/// Exactly the times that pass `filter`, if it is a plain bound on what `is_time` which some times fail.
pub(super) fn plain_range(filter: &Expr, is_time: impl Fn(&Expr) -> bool) -> Option<Range<i64>> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = filter else { return None };
    let &ScalarValue::TimestampMicrosecond(Some(time), _) = right.as_literal()? else {
        return None;
    };
    let range = match op {
        Operator::Gt => time.checked_add(1)?..i64::MAX,
        Operator::GtEq => time..i64::MAX,
        Operator::Lt => i64::MIN..time,
        Operator::LtEq => i64::MIN..time.checked_add(1)?,
        _ => return None,
    };
    (is_time(left) && range != Stretches::ALL_TIME).then_some(range)
}

/// The range that the scan would read, and the range in which a `test` of time alone may hold.
pub(super) fn passing(
    planner: &Planner,
    trace: &Trace,
    needs: &mut Needs,
    test: Expr,
) -> Result<Option<(Range<i64>, Range<i64>)>> {
    let (filters, test) = (trace.scan_filters()?, as_inequalities(test));
    needs.steady(&test)?;
    let (None, Some(times)) = (&needs.obstacle, times_of(planner, trace)?) else {
        return Ok(None);
    };
    let times = times.within(&needs.range_allowed_by(&filters));
    let Some(all) = times.hull() else { return Ok(None) };

    let prober = Prober::new(planner.session, needs)?;
    let test = prober.compile(planner.session, &test)?;
    if prober.may_pass_without_a_time(&*test) && trace.rows_near_nulls(&needs.time) > 0 {
        return Ok(None);
    }
    let (mut passing, mut unsure) = (times.widened(Granularity::DAY.micros()), times);
    for granularity in [Granularity::DAY, Granularity::HOUR, Granularity::MINUTE] {
        let Some(ragged) = prober.ragged(granularity, &unsure) else { break };
        let clean = unsure.widened(granularity.micros()).without(&ragged);
        passing = passing.without(&prober.failing(&*test, granularity, &clean));
        unsure = ragged;
    }
    Ok(Some((all.clone(), passing.hull().unwrap_or(all.end..all.end))))
}

/// Whether `filter` is about time alone, and not in a form that statistics can decide.
fn is_roundabout(filter: &Expr, needs: &Needs) -> bool {
    let is_plain = match filter {
        Expr::BinaryExpr(BinaryExpr { left, right, .. }) => {
            needs.is_time(left) && right.as_literal().is_some()
        }
        Expr::IsNull(tested) | Expr::IsNotNull(tested) => needs.is_time(tested),
        Expr::ScalarFunction(call) => InRanges::of(&call.func).is_some(),
        _ => false,
    };
    !is_plain && Vec::from_iter(filter.column_refs().iter().map(|it| &it.name)) == [&needs.time]
}

/// `date_trunc('minute', ts) = x` is ragged in every day, but `<=` and `>=` in only one.
fn as_inequalities(test: Expr) -> Expr {
    match test {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            left.clone().gt_eq(*right.clone()).and(left.lt_eq(*right))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
            binary_expr(as_inequalities(*left), op, as_inequalities(*right))
        }
        other => other,
    }
}

/// All the times in the files that the scan would read, if the ledger knows them.
fn times_of(planner: &Planner, trace: &Trace) -> Result<Option<Stretches>> {
    let files = trace.files(planner.session)?;
    let timed = files.outlines().filter(|file| file.rows_without_time != Some(file.rows));
    Ok(timed.map(|file| file.span.clone()).collect())
}
