//! ```sql
//! SELECT * FROM (SELECT k FROM (VALUES (1), (2)) t(k) ORDER BY k DESC) sorted LIMIT 1
//! ----
//! 2
//! ```
//!
//! DataFusion 55 answers 1, because it drops the `ORDER BY` of a subquery. The standard allows that,
//! but Postgres and DuckDB keep the order through a list of columns, a `WHERE` and a `LIMIT`, and
//! feed it to `array_agg`, `string_agg`, `DISTINCT ON` and a window that has no order of its own. People rely on it.
//!
//! So the session tells the planner to keep every sort. This rule hands the sort's keys to the
//! functions that depend on them, and then drops the sorts that nothing can observe.

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::{
    Aggregate, Distinct, DistinctOn, Expr, LogicalPlan, LogicalPlanBuilder, Projection, SortExpr,
    Window, WindowFrameUnits,
};
use datafusion::optimizer::AnalyzerRule;

#[derive(Debug)]
pub struct KeepSubqueryOrder;

impl AnalyzerRule for KeepSubqueryOrder {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewritten = plan.transform_down_deep(|node| {
            let ordered = match &node {
                LogicalPlan::Aggregate(aggregate) => order_aggregates(aggregate)?,
                LogicalPlan::Window(window) => order_windows(window)?,
                LogicalPlan::Distinct(Distinct::On(distinct)) => order_firsts(distinct)?,
                _ => None,
            };
            match ordered {
                Some(ordered) => Ok(Transformed::yes(drop_unseen_sorts(ordered)?.data)),
                None => drop_unseen_sorts(node),
            }
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "keep_subquery_order"
    }
}

/// Whether the rows of `node` are those of its input, in the same order.
fn keeps_order(node: &LogicalPlan) -> bool {
    matches!(
        node,
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_)
    )
}

fn drop_unseen_sorts(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    use LogicalPlan::{Analyze, Explain, Limit, Unnest};
    if keeps_order(&node) || matches!(node, Limit(_) | Unnest(_) | Explain(_) | Analyze(_)) {
        return Ok(Transformed::no(node));
    }
    node.map_children(unsorted)
}

fn unsorted(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match plan {
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
            Ok(Transformed::yes(unsorted(Arc::unwrap_or_clone(sort.input))?.data))
        }
        plan if keeps_order(&plan) => plan.map_children(unsorted),
        plan => Ok(Transformed::no(plan)),
    }
}

/// If `plan` is in the order of a sort, `plan` with the keys of that as further columns.
fn with_keys(plan: &LogicalPlan) -> Result<Option<(LogicalPlan, Vec<SortExpr>)>> {
    let (plan, keys) = match plan {
        LogicalPlan::Sort(sort) => {
            let columns =
                plan.schema().iter().map(Expr::from).chain(as_columns(&sort.expr)).collect();
            let projection = Projection::try_new(columns, Arc::new(plan.clone()))?;
            (LogicalPlan::Projection(projection), sort.expr.clone())
        }
        LogicalPlan::Distinct(Distinct::On(it)) if let Some(order) = &it.sort_expr => {
            let columns = it.select_expr.iter().cloned().chain(as_columns(order)).collect();
            let (on, input) = (it.on_expr.clone(), Arc::clone(&it.input));
            let distinct = DistinctOn::try_new(on, columns, Some(order.clone()), input)?;
            (LogicalPlan::Distinct(Distinct::On(distinct)), order.clone())
        }
        _ if keeps_order(plan) || matches!(plan, LogicalPlan::Limit(_)) => {
            let Some((input, keys)) = with_keys(plan.inputs()[0])? else { return Ok(None) };
            let mut exprs = plan.expressions();
            if let LogicalPlan::Projection(_) = plan {
                exprs.extend(keys.iter().map(|key| key.expr.clone()));
            }
            (plan.with_new_exprs(exprs, vec![input])?, keys)
        }
        _ => return Ok(None),
    };
    let columns = plan.schema().iter().skip(plan.schema().fields().len() - keys.len());
    let keys = keys.iter().zip(columns).map(|(key, column)| key.with_expr(column.into())).collect();
    Ok(Some((plan, keys)))
}

fn as_columns(keys: &[SortExpr]) -> impl Iterator<Item = Expr> {
    keys.iter().enumerate().map(|(index, key)| key.expr.clone().alias(format!("order{{{index}}}")))
}

/// The empty `ORDER BY` of `call`, if its answer depends on the order of the rows.
fn missing_order(call: &mut Expr) -> Option<&mut Vec<SortExpr>> {
    let collects = |name: &str| {
        matches!(name, "array_agg" | "string_agg" | "first_value" | "last_value" | "nth_value")
    };
    let order = match call {
        Expr::Alias(named) => return missing_order(&mut named.expr),
        Expr::AggregateFunction(call) if collects(call.func.name()) && !call.params.distinct => {
            &mut call.params.order_by
        }
        Expr::WindowFunction(call) => {
            let frame = &call.params.window_frame;
            let moves = !(frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded());
            let depends = match call.fun.name() {
                "row_number" | "ntile" | "lag" | "lead" => true,
                "rank" | "dense_rank" | "percent_rank" | "cume_dist" => false,
                name => frame.units == WindowFrameUnits::Rows && (moves || collects(name)),
            };
            depends.then_some(&mut call.params.order_by)?
        }
        _ => return None,
    };
    order.is_empty().then_some(order)
}

fn lacks_order(call: &Expr) -> bool {
    missing_order(&mut call.clone()).is_some()
}

fn in_order(call: &Expr, keys: &[SortExpr]) -> Expr {
    let mut ordered = call.clone();
    let Some(order) = missing_order(&mut ordered) else { return ordered };
    order.extend_from_slice(keys);
    ordered.unalias().alias(call.schema_name().to_string())
}

fn order_aggregates(aggregate: &Aggregate) -> Result<Option<LogicalPlan>> {
    if !aggregate.aggr_expr.iter().any(lacks_order) {
        return Ok(None);
    }
    let Some((input, keys)) = with_keys(&aggregate.input)? else { return Ok(None) };
    let calls = aggregate.aggr_expr.iter().map(|call| in_order(call, &keys)).collect();
    let ordered = Aggregate::try_new(Arc::new(input), aggregate.group_expr.clone(), calls)?;
    Ok(Some(LogicalPlan::Aggregate(ordered)))
}

/// The order of the input settles whatever ties the `ORDER BY` of a `DISTINCT ON` leaves.
fn order_firsts(distinct: &DistinctOn) -> Result<Option<LogicalPlan>> {
    let Some((input, keys)) = with_keys(&distinct.input)? else { return Ok(None) };
    let DistinctOn { on_expr, select_expr, sort_expr, .. } = distinct.clone();
    let by_groups = || on_expr.iter().map(|key| key.clone().sort(true, false)).collect();
    let order = [sort_expr.unwrap_or_else(by_groups), keys].concat();
    let ordered = DistinctOn::try_new(on_expr, select_expr, Some(order), Arc::new(input))?;
    Ok(Some(LogicalPlan::Distinct(Distinct::On(ordered))))
}

fn order_windows(window: &Window) -> Result<Option<LogicalPlan>> {
    if !window.window_expr.iter().any(lacks_order) {
        return Ok(None);
    }
    let Some((mut plan, keys)) = with_keys(&window.input)? else { return Ok(None) };
    // The calls of one operator must share their order.
    let (lacking, others): (Vec<_>, _) = window.window_expr.iter().partition(|it| lacks_order(it));
    for calls in [others, lacking].into_iter().filter(|it| !it.is_empty()) {
        let calls = calls.into_iter().map(|call| in_order(call, &keys)).collect();
        plan = LogicalPlan::Window(Window::try_new(calls, Arc::new(plan))?);
    }
    LogicalPlanBuilder::from(plan).project(window.schema.iter().map(Expr::from))?.build().map(Some)
}
