//! Solving a join's conditions on the distance between two times for the time of its larger input.
//!
//! ```text
//! r.ts - i.ended < INTERVAL '1 hour'                 r.ts < i.ended + 1 hour
//! r.ts - INTERVAL '1 hour' < i.ended       become    r.ts < i.ended + 1 hour
//! abs(extract(epoch FROM r.ts - i.ended)) < 60       r.ts < i.ended + 60 s AND r.ts > i.ended - 60 s
//! ```
//!
//! Only in that form can the join search, the scan skip, or a summary stand in. Each is the same
//! condition exactly, so months, other zones and fractions of a second are left alone. A difference of two
//! epochs is rounded, so it stays beside bounds that are a second looser.

use apiary_dialect::functions::arithmetic::ONE_NAN_NAME;
use arrow::datatypes::DataType::Timestamp;
use arrow::datatypes::TimeUnit::Microsecond;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator::{Divide, Gt, GtEq, Lt, LtEq, Minus, Plus};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, Operator, binary_expr, lit,
};

use crate::catalog::PinnedTable;

const SECOND_MICROS: i64 = 1_000_000;
/// Up to here, a double tells a number of seconds from one that is a microsecond more.
const MOST_SECONDS: f64 = 1e9;

pub(super) fn rewrite(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Join(join @ Join { filter: Some(filter), .. }) = plan else { return Ok(None) };
    let conditions = split_conjunction(filter).into_iter();
    let solved: Vec<_> = conditions.clone().map(|condition| solved(condition, join)).collect();
    if solved.iter().all(Option::is_none) {
        return Ok(None);
    }
    let conditions =
        solved.into_iter().zip(conditions).map(|(new, old)| new.unwrap_or(old.clone()));
    Ok(Some(LogicalPlan::Join(Join { filter: conjunction(conditions), ..join.clone() })))
}

/// `later - earlier <operator> micros`.
struct Distance<'a> {
    later: &'a Expr,
    earlier: &'a Expr,
    operator: Operator,
    micros: i64,
    /// Whether the condition says no more than that.
    is_exact: bool,
}

fn solved(condition: &Expr, join: &Join) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Lt | LtEq | Gt | GtEq), right }) = condition
    else {
        return None;
    };
    let distances = match (left.as_literal(), right.as_literal()) {
        (None, Some(limit)) => of_difference(left, *op, limit)?,
        (Some(limit), None) => of_difference(right, op.swap()?, limit)?,
        _ => {
            let ((later, ahead), (earlier, behind)) = (shifted(left)?, shifted(right)?);
            let is_large_shifted =
                if is_of_larger(later, join)? { ahead != 0 } else { behind != 0 };
            let micros = behind.checked_sub(ahead).filter(|_| is_large_shifted)?;
            vec![Distance { later, earlier, operator: *op, micros, is_exact: true }]
        }
    };
    let kept = distances.iter().any(|it| !it.is_exact).then(|| Some(condition.clone()));
    let bounds =
        distances.into_iter().map(|Distance { later, earlier, operator, micros, .. }| {
            let (large, operator, small, micros) =
                match (is_of_larger(later, join)?, is_of_larger(earlier, join)?) {
                    (true, false) => (later, operator, earlier, micros),
                    (false, true) => (earlier, operator.swap()?, later, micros.checked_neg()?),
                    _ => return None,
                };
            let shift = ScalarValue::new_interval_mdn(0, 0, micros.checked_mul(1_000)?);
            Some(binary_expr(large.clone(), operator, small.clone() + lit(shift)))
        });
    conjunction(bounds.chain(kept).collect::<Option<Vec<_>>>()?)
}

/// What `measure <operator> limit` says, if `measure` is a difference of times in some unit.
fn of_difference<'a>(
    measure: &'a Expr,
    operator: Operator,
    limit: &ScalarValue,
) -> Option<Vec<Distance<'a>>> {
    let whole = |it: &ScalarValue| match *it {
        ScalarValue::Float64(Some(it)) if it.fract() == 0.0 && it.abs() <= MOST_SECONDS => Some(it),
        _ => None,
    };
    match measure {
        Expr::BinaryExpr(BinaryExpr { left, op: Minus, right })
            if let (Some(later), Some(earlier)) = (epoch_of(left), epoch_of(right)) =>
        {
            let slack = if matches!(operator, Lt | LtEq) { 1 } else { -1 };
            let micros = (whole(limit)? as i64 + slack) * SECOND_MICROS;
            Some(vec![Distance { later, earlier, operator, micros, is_exact: false }])
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Minus, right }) => {
            let ((later, ahead), (earlier, behind)) = (shifted(left)?, shifted(right)?);
            let micros = micros_in(limit)?.checked_sub(ahead)?.checked_add(behind)?;
            Some(vec![Distance { later, earlier, operator, micros, is_exact: true }])
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Divide, right }) => {
            let unit = whole(right.as_literal()?).filter(|it| *it > 0.0)?;
            of_difference(left, operator, &(whole(limit)? * unit).into())
        }
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("in_days" | ONE_NAN_NAME, [inner]) => of_difference(inner, operator, limit),
            ("abs", [inner]) if matches!(operator, Lt | LtEq) => {
                let above = of_difference(inner, operator.swap()?, &(-whole(limit)?).into())?;
                Some(of_difference(inner, operator, limit)?.into_iter().chain(above).collect())
            }
            _ if let Some(span @ Expr::BinaryExpr(_)) = epoch_of(measure) => {
                let nanos = whole(limit)? as i64 * SECOND_MICROS * 1_000;
                of_difference(span, operator, &ScalarValue::new_interval_mdn(0, 0, nanos))
            }
            _ => None,
        },
        _ => None,
    }
}

/// What `expr` gives in seconds.
fn epoch_of(expr: &Expr) -> Option<&Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let ("date_part", [part, value]) = (call.name(), &call.args[..]) else { return None };
    part.as_literal()?.try_as_str()??.eq_ignore_ascii_case("epoch").then_some(value)
}

/// `expr` as something else, and the constant number of microseconds that is added to it.
fn shifted(expr: &Expr) -> Option<(&Expr, i64)> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Plus | Minus), right })
            if let Some(micros) = right.as_literal().and_then(micros_in) =>
        {
            let (time, before) = shifted(left)?;
            Some((
                time,
                if *op == Plus { before.checked_add(micros) } else { before.checked_sub(micros) }?,
            ))
        }
        _ => Some((expr, 0)),
    }
}

fn micros_in(interval: &ScalarValue) -> Option<i64> {
    let ScalarValue::IntervalMonthDayNano(Some(it)) = interval else { return None };
    let is_exact = it.months == 0 && it.nanoseconds % 1_000 == 0;
    i64::from(it.days)
        .checked_mul(86_400 * SECOND_MICROS)?
        .checked_add(it.nanoseconds / 1_000)
        .filter(|_| is_exact)
}

/// Whether `time`, which must be in UTC and of one input of `join`, is of the one with the larger table.
fn is_of_larger(time: &Expr, join: &Join) -> Option<bool> {
    let is_over = |side: &&LogicalPlan| {
        time.any_column_refs() && time.column_refs().iter().all(|it| side.schema().has_column(it))
    };
    let side = [&*join.left, &*join.right].iter().position(is_over)?;
    let data_type = time.get_type([&join.left, &join.right][side].schema()).ok()?;
    let is_utc = matches!(data_type, Timestamp(Microsecond, Some(zone)) if &*zone == "UTC");
    let larger = usize::from(largest_table(&join.right) > largest_table(&join.left));
    (is_utc && !time.is_volatile()).then_some(side == larger)
}

fn largest_table(plan: &LogicalPlan) -> u64 {
    match plan {
        LogicalPlan::TableScan(scan) => PinnedTable::of(scan).map_or(0, PinnedTable::rows),
        _ => plan.inputs().into_iter().map(largest_table).max().unwrap_or(0),
    }
}
