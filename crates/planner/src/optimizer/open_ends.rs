//! A join to periods that may have no end, put as a plain comparison.
//!
//! ```text
//! ended IS NULL OR ts < ended
//! coalesce(ts < ended, true)        become    ts < CASE WHEN ended IS NULL THEN the end of time ELSE ended END
//! (ts >= ended) IS NOT TRUE
//! ts <= coalesce(ended, ts)
//! ```
//!
//! Only in that form can the join search, the scan skip, or a summary stand in. It does for any condition that sees one
//! input through a single comparison. For each row of the other input, that is true always, never, or with the comparison.

use apiary_exec::tree::Walk;
use arrow::datatypes::DataType::{Date32, Float32, Float64, Int16, Int32, Int64, Timestamp};
use arrow::datatypes::TimeUnit::Microsecond;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator::{And, Gt, GtEq, Lt, LtEq, Or};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, binary_expr, lit, when,
};

use super::pre_evaluation::Inequality;
use super::pre_evaluation::known::source_of;
use crate::catalog::PinnedTable;

pub(super) fn rewrite(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Join(join @ Join { filter: Some(filter), .. }) = plan else { return Ok(None) };
    if join.null_aware {
        return Ok(None);
    }
    let conditions = split_conjunction(filter);
    let plain = |it: &&Expr| {
        (0..2).find_map(|side| plain(it, join, side).or_else(|| up_to_itself(it, join, side)))
    };
    let plain = Vec::from_iter(conditions.iter().map(plain));
    if plain.iter().all(Option::is_none) {
        return Ok(None);
    }
    let conditions = plain.into_iter().zip(conditions).map(|(new, old)| new.unwrap_or(old.clone()));
    Ok(Some(LogicalPlan::Join(Join { filter: conjunction(conditions), ..join.clone() })))
}

/// `condition` as a comparison, if the periods are in the input number `side` of `join`.
fn plain(condition: &Expr, join: &Join, side: usize) -> Option<Expr> {
    if Inequality::of(condition, join, side).is_some() || condition.is_volatile() {
        return None;
    }
    let mut uses = Vec::new();
    find_uses(condition, Some(true), (join, side), &mut uses)?;
    let (comparison, helps) = uses.iter().find_map(|(it, helps)| Some((*it, (*helps)?)))?;
    let is_alike = |it: &(&Expr, Option<bool>)| it.0 == comparison && it.1 != Some(!helps);
    uses.iter().all(is_alike).then_some(())?;
    let Inequality { large, operator, small } = Inequality::of(comparison, join, side)?;
    let operator = if helps { operator } else { operator.negate()? };

    let rows = [&join.right, &join.left][side];
    let stored = source_of(large, rows)
        .and_then(|(it, scan)| Some((it.try_as_col()?.name.clone(), PinnedTable::of(scan)?)));
    let is_known = !large.nullable(rows.schema()).ok()?
        || Inequality::among(join, side).any(|it| it.large == large)
        || stored.as_ref().is_some_and(|(name, table)| table.snapshot.is_plainly_complete(name));
    is_known.then_some(())?;

    // With a value on the large side, the comparison is NULL just if the small side is.
    let given = |outcome: bool| {
        let outcome = when(small.clone().is_not_null(), lit(outcome)).end().ok()?;
        let replaced = condition.clone().transform_down(|part| match part == *comparison {
            true => Ok(Transformed::new(outcome.clone(), true, TreeNodeRecursion::Jump)),
            false => Ok(Transformed::no(part)),
        });
        Some(replaced.ok()?.data)
    };
    let is_upper = matches!(operator, Lt | LtEq);
    let furthest = furthest(large, rows, is_upper)?;
    let is_never_furthest = stored.is_some_and(|(name, table)| {
        table.snapshot.definition().options.time_column == Some(name)
            && !table.may_reach_an_end_of_time()
    });
    let mut bound = when(given(!helps)?, lit(furthest));
    let bound = bound.when(given(helps)?, small.clone()).end().ok()?;
    Some(match operator {
        Lt | Gt if !is_never_furthest => {
            let operator = if is_upper { LtEq } else { GtEq };
            binary_expr(large.clone(), operator, bound).and(condition.clone())
        }
        _ => binary_expr(large.clone(), operator, bound),
    })
}

/// `condition`, if it compares a value with a bound that for some periods is that same value, with the furthest for those.
fn up_to_itself(condition: &Expr, join: &Join, side: usize) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (LtEq | GtEq), right }) = condition else {
        return None;
    };
    let (value, operator, mut bound) = match (&**left, &**right) {
        (value, Expr::Case(bound)) => (value, *op, bound.clone()),
        (Expr::Case(bound), value) => (value, op.swap()?, bound.clone()),
        _ => return None,
    };
    let rows = [&join.right, &join.left][side];
    let outcomes = bound.when_then_expr.iter_mut().map(|it| &mut it.1).chain(&mut bound.else_expr);
    let itself = Vec::from_iter(outcomes.filter(|it| ***it == *value));
    (!itself.is_empty() && !condition.is_volatile()).then_some(())?;
    let furthest = furthest(value, rows, operator == LtEq)?;
    itself.into_iter().for_each(|it| **it = lit(furthest.clone()));
    let plain = binary_expr(value.clone(), operator, Expr::Case(bound));
    Inequality::of(&plain, join, side).is_some().then_some(plain)
}

/// Notes each comparison of the two inputs in `part`, and whether its being true `helps` the whole condition to be.
/// That is `None` where it is only tested for NULL. Fails if the large input is seen in any other way.
fn find_uses<'a>(
    part: &'a Expr,
    helps: Option<bool>,
    (join, side): (&Join, usize),
    uses: &mut Vec<(&'a Expr, Option<bool>)>,
) -> Option<()> {
    let periods = [&join.left, &join.right][side].schema();
    let is_comparison = |it: &Expr| Inequality::of(it, join, side).is_some();
    let mut within = |inner: &'a Expr, helps| find_uses(inner, helps, (join, side), uses);
    match part {
        _ if part.column_refs().iter().all(|it| periods.has_column(it)) => Some(()),
        _ if is_comparison(part) => {
            uses.push((part, helps));
            Some(())
        }
        Expr::BinaryExpr(BinaryExpr { left, op: And | Or, right }) => {
            within(left, helps).and(within(right, helps))
        }
        Expr::IsTrue(inner) | Expr::IsNotFalse(inner) => within(inner, helps),
        Expr::Not(inner) | Expr::IsFalse(inner) | Expr::IsNotTrue(inner) => {
            within(inner, helps.map(|it| !it))
        }
        Expr::IsNull(inner) | Expr::IsNotNull(inner) if is_comparison(inner) => within(inner, None),
        Expr::Case(case) if case.expr.is_none() => {
            for (test, outcome) in &case.when_then_expr {
                let mut of_test = Vec::new();
                find_uses(test, Some(true), (join, side), &mut of_test)?;
                of_test.iter().all(|(_, helps)| helps.is_none()).then_some(())?;
                uses.append(&mut of_test);
                find_uses(outcome, helps, (join, side), uses)?;
            }
            case.else_expr.iter().try_for_each(|it| find_uses(it, helps, (join, side), uses))
        }
        _ => None,
    }
}

/// The greatest constant of the type that `value` has over `rows`, or else the least.
fn furthest(value: &Expr, rows: &LogicalPlan, is_greatest: bool) -> Option<ScalarValue> {
    let whole = if is_greatest { i64::MAX } else { i64::MIN };
    let float = if is_greatest { f64::NAN } else { f64::NEG_INFINITY };
    Some(match value.get_type(rows.schema()).ok()? {
        Timestamp(Microsecond, zone) => ScalarValue::TimestampMicrosecond(Some(whole), zone),
        Date32 => ScalarValue::Date32(Some((whole >> 32) as i32)),
        Int64 => whole.into(),
        Int32 => ((whole >> 32) as i32).into(),
        Int16 => ((whole >> 48) as i16).into(),
        Float64 => float.into(),
        Float32 => (float as f32).into(),
        _ => return None,
    })
}
