//! The latest reading of each sensor, put as a window function.

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, Window, WindowFrameBound};

use super::latest::Case;
use super::lineage::Above;
use super::{Planner, Rewritten};

/// What a window function comes to, where that depends only on the latest rows of its partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Meaning {
    /// It is 1 for latest rows. For others it depends on the rest, and is more.
    Rank,
    /// Their time, in every row.
    Time,
    /// One of their values, in every row.
    Value,
}

/// `plan` over latest rows, if it keeps nothing of the window below it that the others bear on.
pub(super) fn rewrite(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    if !matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Aggregate(_)) {
        return Ok(None);
    }
    let above = Above::of(plan, 0);
    let LogicalPlan::Window(window) = above.base else { return Ok(None) };
    let Some(mut case) = Case::open(planner, &window.input)? else { return Ok(None) };
    let Some(meanings) = meanings(&mut case, window)? else { return Ok(None) };
    let schema = window.input.schema();
    let meaning = |expr: &Expr| {
        let index = window.schema.maybe_index_of_column(expr.try_as_col()?)?;
        Some(meanings[index.checked_sub(schema.fields().len())?])
    };

    let mut needs_only_latest = false;
    match plan {
        // `row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) = 1`, or `ts = max(ts) OVER (...)`.
        LogicalPlan::Filter(filter) => {
            for condition in split_conjunction(&filter.predicate) {
                let Expr::BinaryExpr(BinaryExpr { left, op, right }) = above.inline(condition)?
                else {
                    continue;
                };
                needs_only_latest |= match (meaning(&left), op, right.as_literal()) {
                    (
                        Some(Meaning::Rank),
                        Operator::Eq | Operator::LtEq,
                        Some(ScalarValue::UInt64(Some(1))),
                    )
                    | (Some(Meaning::Rank), Operator::Lt, Some(ScalarValue::UInt64(Some(2)))) => {
                        true
                    }
                    (Some(Meaning::Time), Operator::Eq, _) => case.is_time(&right, schema)?,
                    (None, Operator::Eq, _) => {
                        meaning(&right) == Some(Meaning::Time) && case.is_time(&left, schema)?
                    }
                    _ => false,
                };
            }
        }
        // `SELECT DISTINCT sensor, first_value(x) OVER (PARTITION BY sensor ORDER BY ts DESC)`.
        LogicalPlan::Aggregate(distinct) => {
            needs_only_latest = distinct.aggr_expr.is_empty() && !meanings.contains(&Meaning::Rank);
            for group in &distinct.group_expr {
                case.steady([&above.inline(group)?], schema)?;
            }
        }
        _ => {}
    }
    if needs_only_latest { above.on(case.close(planner, above.base, 0)?) } else { Ok(None) }
}

/// `None` if any function of `window` would miss the rows that are left out.
fn meanings(case: &mut Case, window: &Window) -> Result<Option<Vec<Meaning>>> {
    let (schema, mut meanings) = (window.input.schema(), Vec::new());
    for expr in &window.window_expr {
        let Expr::WindowFunction(function) = expr.clone().unalias_nested().data else {
            return Ok(None);
        };
        let WindowFunction { fun, params } = *function;
        let (start, end) = (&params.window_frame.start_bound, &params.window_frame.end_bound);
        let sees_itself = start.is_unbounded() && !matches!(end, WindowFrameBound::Preceding(_));
        let sees_all = sees_itself && end.is_unbounded();
        if params.filter.is_some() || params.null_treatment == Some(NullTreatment::IgnoreNulls) {
            return Ok(None);
        }
        case.steady(&params.partition_by, schema)?;
        let mut puts_latest = |at_front| case.favours_latest(&params.order_by, at_front, schema);
        meanings.push(match fun.name() {
            // A rank among the latest rows is not one among all, so no other may be beside it.
            "row_number" | "rank" | "dense_rank"
                if window.window_expr.len() == 1 && puts_latest(true)? =>
            {
                Meaning::Rank
            }
            "first_value" if sees_itself && puts_latest(true)? => Meaning::Value,
            "last_value" if sees_all && puts_latest(false)? => Meaning::Value,
            "max" if sees_all && case.is_time(&params.args[0], schema)? => Meaning::Time,
            _ => return Ok(None),
        });
    }
    Ok(Some(meanings))
}
