//! Filters for the large side of a join, from the rows of its small side.
//!
//! They only spare work: a row that fails one would have matched nothing, and the join still tests
//! those that pass. A key becomes a list, or failing that a range. Each small row also allows a
//! [range of time](apiary_exec::scan::ranges), for its own key.

use std::cmp::Ordering::Equal;
use std::collections::BTreeMap;
use std::ops::Range;

use apiary_dialect::workarounds::as_cast;
use apiary_exec::scan::Stretches;
use apiary_exec::scan::ranges::{in_ranges, in_ranges_of_key};
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::DataType::{self, Date32, Timestamp};
use arrow::datatypes::TimeUnit::Microsecond;
use arrow::datatypes::TimestampMicrosecondType;
use datafusion::common::{Column, DFSchema, JoinType, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq};
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, Join, Operator, binary_expr, lit,
};

use super::inequality::Inequality;
use super::known;

/// A longer list of keys would rule out little, and be slow to plan with.
const MOST_KEYS: usize = 256;
/// Ranges are worth testing if they cover less than this share of the time between their ends, and
/// with their keys if each key's cover less than this share of that.
const MOST_COVERED: f64 = 0.3;
const DAY_MICROS: i64 = 86_400_000_000;

/// Whether `join` makes nothing of those rows of its other input that match none of input `side`.
pub(crate) fn drops_unmatched(join: &Join, side: usize) -> bool {
    use JoinType::{
        Full, Inner, Left, LeftAnti, LeftMark, LeftSemi, Right, RightAnti, RightMark, RightSemi,
    };
    match join.join_type {
        // One NULL in a `NOT IN` subquery decides for all rows.
        _ if join.null_aware => false,
        Inner | LeftSemi | RightSemi => true,
        Left | LeftAnti | LeftMark => side == 0,
        Right | RightAnti | RightMark => side == 1,
        Full => false,
    }
}

/// Filters for the other input of `join`, given the `rows` of its input `side`.
pub(super) fn filters(join: &Join, side: usize, rows: &RecordBatch) -> Result<Vec<Expr>> {
    if !drops_unmatched(join, side) {
        return Ok(Vec::new());
    }
    if rows.num_rows() == 0 {
        return Ok(vec![lit(false)]);
    }
    let (small, large) =
        ([&join.left, &join.right][side], [&join.right, &join.left][side].schema());
    let keys = join.on.iter().map(|(left, right)| ([right, left][side], Eq, [left, right][side]));
    let limits = Inequality::among(join, side).map(|it| (it.large, it.operator, it.small));
    let (mut filters, mut times, mut columns) = (Vec::new(), BTreeMap::new(), Vec::new());
    for (ours, operator, theirs) in keys.chain(limits) {
        let Some(values) = known::evaluate(theirs, small.schema(), rows) else { continue };
        let nulls_match = operator == Eq && join.null_equality == NullEquality::NullEqualsNull;
        if nulls_match && values.logical_null_count() > 0 {
            continue;
        }
        if let Some((time, slack)) = about_a_time(ours, large) {
            let ranges =
                times.entry(time).or_insert_with(|| vec![Stretches::ALL_TIME; rows.num_rows()]);
            narrow(ranges, operator, &values, slack)?;
        } else if cannot_fail(ours, large) {
            filters.extend(by_values(ours, operator, &values)?);
            let is_exact = values.data_type().is_integer() || values.data_type().is_string();
            if operator == Eq && is_exact && ours.try_as_col().is_some() {
                columns.push((ours, values));
            }
        }
    }
    for (time, ranges) in times {
        let by_key = columns.iter().map(|(key, values)| Ok((*key, by_key(&ranges, values)?)));
        let finest = by_key.collect::<Result<Vec<_>>>()?.into_iter().max_by_key(|it| it.1.len());
        filters.extend(within(time, ranges.into_iter().collect(), finest, large)?);
    }
    Ok(filters)
}

/// A condition that holds wherever `ours <operator> value` does for one of `values`.
fn by_values(ours: &Expr, operator: Operator, values: &ArrayRef) -> Result<Option<Expr>> {
    let data_type = values.data_type();
    let is_ordered = data_type.is_numeric() || matches!(data_type, Timestamp(..) | Date32);
    // Joins and lists need not agree on NaN, or on the sign of zero.
    if data_type.is_nested() || operator == Eq && data_type.is_floating() {
        return Ok(None);
    }
    let values = (0..values.len()).map(|row| ScalarValue::try_from_array(values, row));
    let mut values = values.collect::<Result<Vec<_>>>()?;
    values.retain(|value| !value.is_null());
    values.sort_by(|a, b| a.partial_cmp(b).unwrap_or(Equal));
    values.dedup();
    let (Some(least), Some(greatest)) = (values.first(), values.last()) else {
        return Ok(Some(lit(false)));
    };
    let compared =
        |operator, value: &ScalarValue| binary_expr(ours.clone(), operator, lit(value.clone()));
    Ok(match operator {
        Eq if values.len() <= MOST_KEYS => {
            Some(ours.clone().in_list(values.into_iter().map(lit).collect(), false))
        }
        _ if !is_ordered => None,
        Eq => Some(compared(GtEq, least).and(compared(LtEq, greatest))),
        Lt | LtEq => Some(compared(operator, greatest)),
        _ => Some(compared(operator, least)),
    })
}

/// If `expr` is a column of times, or the start of the bucket that one is in: that column, and the
/// most microseconds by which it can be later than `expr`.
fn about_a_time(expr: &Expr, schema: &DFSchema) -> Option<(Column, i64)> {
    let (time, slack) = match expr {
        Expr::Column(_) => (expr, 0),
        _ if let Some((time, Date32)) = as_cast(expr) => (time, DAY_MICROS),
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("date_of", [time]) => (time, DAY_MICROS),
            ("date_trunc", [unit, time])
            | ("time_bucket", [unit, time])
            | ("date_bin", [unit, time, ..]) => (time, longest_bucket_micros(unit.as_literal()?)?),
            _ => return None,
        },
        _ => return None,
    };
    let is_in_utc = |it: DataType| matches!(it, Timestamp(Microsecond, zone) if zone.as_deref().is_none_or(|it| it == "UTC"));
    Some((time.try_as_col()?.clone(), slack)).filter(|_| time.get_type(schema).is_ok_and(is_in_utc))
}

fn longest_bucket_micros(unit: &ScalarValue) -> Option<i64> {
    if let ScalarValue::IntervalMonthDayNano(Some(it)) = unit {
        let days = 31 * i64::from(it.months) + i64::from(it.days);
        let micros = days.checked_mul(DAY_MICROS)?.checked_add(it.nanoseconds / 1_000 + 1)?;
        return (it.months >= 0 && it.days >= 0 && it.nanoseconds >= 0).then_some(micros);
    }
    Some(match &*unit.try_as_str()??.to_lowercase() {
        "second" | "minute" => DAY_MICROS / 1_440,
        "hour" => DAY_MICROS / 24,
        "day" => DAY_MICROS,
        "week" => 7 * DAY_MICROS,
        "month" => 31 * DAY_MICROS,
        _ => return None,
    })
}

/// Cuts each row's range down to where something up to `slack` before the time can be `operator`
/// that row's value.
fn narrow(
    ranges: &mut [Range<i64>],
    operator: Operator,
    values: &ArrayRef,
    slack: i64,
) -> Result<()> {
    let are_exact = matches!(values.data_type(), Timestamp(Microsecond, _) | Date32);
    let times = if are_exact { cast(values, &Timestamp(Microsecond, None)).ok() } else { None };
    let Some(times) = times.filter(|it| it.null_count() == values.null_count()) else {
        return Ok(());
    };
    for (range, time) in ranges.iter_mut().zip(times.as_primitive::<TimestampMicrosecondType>()) {
        let Some(time) = time else {
            *range = 0..0;
            continue;
        };
        if matches!(operator, Eq | Gt | GtEq) {
            range.start = range.start.max(time.saturating_add(i64::from(operator == Gt)));
        }
        if matches!(operator, Eq | Lt | LtEq) {
            let end = time.saturating_add(slack).saturating_add(i64::from(operator != Lt));
            range.end = range.end.min(end);
        }
    }
    Ok(())
}

type ByKey = Vec<(ScalarValue, Stretches)>;

/// The `ranges` of the rows that have each of `keys`.
fn by_key(ranges: &[Range<i64>], keys: &ArrayRef) -> Result<ByKey> {
    let rows = (0..keys.len()).filter(|&row| keys.is_valid(row));
    let rows = rows.map(|row| Ok((ScalarValue::try_from_array(keys, row)?, ranges[row].clone())));
    let mut rows = rows.collect::<Result<Vec<_>>>()?;
    rows.sort_by(|a, b| a.0.partial_cmp(&b.0).unwrap_or(Equal));
    let groups = rows.chunk_by(|a, b| a.0 == b.0);
    Ok(groups
        .map(|rows| (rows[0].0.clone(), rows.iter().map(|row| row.1.clone()).collect()))
        .collect())
}

/// Conditions that hold wherever the column `time` is one of `times`, and of those of its key.
fn within(
    time: Column,
    times: Stretches,
    keyed: Option<(&Expr, ByKey)>,
    schema: &DFSchema,
) -> Result<Vec<Expr>> {
    let Some(hull) = times.hull() else { return Ok(vec![lit(false)]) };
    let (time, mut filters) = (Expr::from(time), Vec::new());
    let at = |micros: i64| ScalarValue::from(micros).cast_to(&time.get_type(schema)?).map(lit);
    if hull.start > Stretches::ALL_TIME.start {
        filters.push(time.clone().gt_eq(at(hull.start)?));
    }
    if hull.end < Stretches::ALL_TIME.end {
        filters.push(time.clone().lt(at(hull.end)?));
    }
    let is_worth_it = |(_, by_key): &(&Expr, ByKey)| {
        let micros: f64 = by_key.iter().map(|(_, times)| times.micros() as f64).sum();
        micros < MOST_COVERED * times.micros() as f64 * by_key.len() as f64
    };
    if let Some((key, by_key)) = keyed.filter(is_worth_it) {
        filters.push(in_ranges_of_key(time, key.clone(), by_key));
    } else if (times.micros() as f64) < MOST_COVERED * hull.end.abs_diff(hull.start) as f64 {
        filters.push(in_ranges(time, times));
    }
    Ok(filters)
}

/// Whether `expr` has a value for any row of `large`. As a filter it will meet rows that other
/// filters, or other keys, would have kept from the join.
pub(super) fn cannot_fail(expr: &Expr, large: &DFSchema) -> bool {
    match expr {
        _ if !expr.column_refs().iter().any(|column| large.has_column(column)) => true,
        Expr::Column(_) => true,
        Expr::Cast(Cast { expr, field }) => {
            let to = field.data_type();
            let widens = |from: DataType| {
                from.is_numeric() && *to == DataType::Float64
                    || from.is_signed_integer() && *to == DataType::Int64
                    || from.is_string() && to.is_string()
            };
            expr.get_type(large).is_ok_and(widens) && cannot_fail(expr, large)
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            matches!(
                op,
                Operator::And | Operator::Or | Eq | Operator::NotEq | Lt | LtEq | Gt | GtEq
            ) && cannot_fail(left, large)
                && cannot_fail(right, large)
        }
        _ => false,
    }
}
