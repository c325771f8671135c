//! The latest readings of each sensor, or the first, put as a window function.

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, Window, WindowFrameBound};

use super::ends::MOST_ROWS;
use super::latest::Case;
use super::lineage::Above;
use super::{Planner, Rewritten};
use crate::optimizer::ranked_limit::highest_allowed;

/// What a window function comes to, where that depends only on the rows at an end of its partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Meaning {
    /// It is at most *n* only for the *n* rows at that end, and those that tie with them.
    Rank,
    /// The same, but only if *n* is 1.
    DenseRank,
    /// Their time, in every row.
    Time,
    /// One of their values, in every row.
    Value,
    /// A value of the row that is so many further from that end, in the order of a row number beside it.
    Neighbour(u32),
}

/// `plan` over latest rows, if it keeps nothing of the window below it that the others bear on.
pub(super) fn rewrite(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    if !matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Aggregate(_)) {
        return Ok(None);
    }
    let above = Above::of(plan, 0);
    let LogicalPlan::Window(window) = above.base else { return Ok(None) };
    let Some(mut case) = Case::open(planner, &window.input)? else { return Ok(None) };
    case.picks_one = matches!(plan, LogicalPlan::Aggregate(_)) || numbers_rows(window);
    let Some(meanings) = meanings(&mut case, window)? else { return Ok(None) };
    let schema = window.input.schema();
    let meaning = |expr: &Expr| {
        let index = window.schema.maybe_index_of_column(expr.try_as_col()?)?;
        Some(meanings[index.checked_sub(schema.fields().len())?])
    };

    let beyond =
        meanings.iter().map(|it| if let Meaning::Neighbour(rows) = it { *rows } else { 0 });
    let beyond = beyond.max().unwrap_or(0);
    let mut needs_only_ends = false;
    match plan {
        // `row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) = 1`, or `ts = max(ts) OVER (...)`.
        LogicalPlan::Filter(filter) => {
            for condition in split_conjunction(&filter.predicate) {
                let Expr::BinaryExpr(BinaryExpr { left, op, right }) = above.inline(condition)?
                else {
                    continue;
                };
                needs_only_ends |= match (meaning(&left), op, highest_allowed(op, &right)) {
                    (Some(Meaning::Rank), _, Some(rows @ 1..=MOST_ROWS))
                    | (Some(Meaning::DenseRank), _, Some(rows @ 1)) => {
                        case.ends.rows = rows.saturating_add(beyond);
                        case.ends.rows <= MOST_ROWS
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
            needs_only_ends = distinct.aggr_expr.is_empty()
                && meanings.iter().all(|it| matches!(it, Meaning::Time | Meaning::Value));
            for group in &distinct.group_expr {
                case.steady([&above.inline(group)?], schema)?;
            }
        }
        _ => {}
    }
    case.may_search = true;
    if needs_only_ends { above.on(case.close(planner, above.base, 0)?) } else { Ok(None) }
}

fn numbers_rows(window: &Window) -> bool {
    window.window_expr.iter().all(|expr| {
        let function = expr.clone().unalias_nested().data;
        matches!(function, Expr::WindowFunction(it) if it.fun.name() == "row_number")
    })
}

/// `None` if any function of `window` would miss the rows that are left out.
fn meanings(case: &mut Case, window: &Window) -> Result<Option<Vec<Meaning>>> {
    let (schema, mut meanings) = (window.input.schema(), Vec::new());
    let functions = window.window_expr.iter().map(|it| match it.clone().unalias_nested().data {
        Expr::WindowFunction(function) => Some(*function),
        _ => None,
    });
    let Some(functions) = functions.collect::<Option<Vec<_>>>() else { return Ok(None) };
    // A rank is right only for the rows that it lets through, so nothing else may be beside it.
    let is_alone = functions.len() == 1;
    let has_only_neighbours = functions.iter().all(|it| {
        (it.fun.name() == "row_number" || rows_ahead(it).is_some())
            && it.params.partition_by == functions[0].params.partition_by
            && it.params.order_by == functions[0].params.order_by
    });
    for function @ WindowFunction { fun, params } in &functions {
        let (start, end) = (&params.window_frame.start_bound, &params.window_frame.end_bound);
        let sees_itself = start.is_unbounded() && !matches!(end, WindowFrameBound::Preceding(_));
        let sees_all = sees_itself && end.is_unbounded();
        if params.filter.is_some() || params.null_treatment == Some(NullTreatment::IgnoreNulls) {
            return Ok(None);
        }
        case.steady(&params.partition_by, schema)?;
        let mut is_by_time = |at_front| case.wants_end(&params.order_by, at_front, schema);
        meanings.push(match fun.name() {
            _ if has_only_neighbours && is_by_time(true)? => {
                rows_ahead(function).map_or(Meaning::Rank, Meaning::Neighbour)
            }
            "rank" if is_alone && is_by_time(true)? => Meaning::Rank,
            "dense_rank" if is_alone && is_by_time(true)? => Meaning::DenseRank,
            "first_value" if sees_itself && is_by_time(true)? => Meaning::Value,
            "last_value" if sees_all && is_by_time(false)? => Meaning::Value,
            name @ ("min" | "max")
                if sees_all && case.wants_time(name, &params.args[0], schema)? =>
            {
                Meaning::Time
            }
            _ => return Ok(None),
        });
    }
    Ok(Some(meanings))
}

/// How far ahead `function` looks, if it is `lead` or `lag` by a constant.
fn rows_ahead(function: &WindowFunction) -> Option<u32> {
    let offset = match function.params.args.get(1) {
        None => 1,
        Some(Expr::Literal(ScalarValue::Int64(Some(offset)), _)) => u32::try_from(*offset).ok()?,
        Some(_) => return None,
    };
    match function.fun.name() {
        "lead" => Some(offset),
        "lag" => Some(0),
        _ => None,
    }
}
