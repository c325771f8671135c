//! Keeps DataFusion 55 from sparing a sort on the strength of what it believes about the rows.
//!
//! It works out which columns are sorted, constant, equal or unique, and leaves out, moves or shortens
//! whichever sorts that seems to allow. It is often mistaken. Here it takes `n` to be unique, because
//! that stands where the key of the groups stood:
//!
//! ```sql
//! SELECT n, k FROM (SELECT count(*) AS n, value AS k FROM range(4) GROUP BY value ORDER BY n LIMIT 9) t
//! ORDER BY n, k DESC
//! ----
//! 1 3
//! 1 2
//! 1 1
//! 1 0
//! ```
//!
//! Where the sort below a window can serve for a later one, it applies the later one's `LIMIT` there:
//!
//! ```sql
//! SELECT k, count(*) OVER (PARTITION BY k), count(*) OVER ()
//! FROM (SELECT value % 3 AS k FROM range(30) WHERE value % 10 > 0) t ORDER BY k LIMIT 1
//! ----
//! 0 9 27
//! ```
//!
//! ```sql
//! SELECT count(t.id) OVER (PARTITION BY t.id, t.v ORDER BY t.id) AS x, sum(t.v) OVER (PARTITION BY t.id ORDER BY t.id) AS y, t.id AS z
//! FROM (SELECT count(*) AS id, k AS v FROM (VALUES (1), (2), (3)) u(k) GROUP BY k) t ORDER BY 3, 1, 2 LIMIT 1
//! ----
//! 1 6 1
//! ```
//!
//! It forgets the rows that an `OFFSET` skips:
//!
//! ```sql
//! SELECT * FROM (SELECT k FROM (VALUES (1), (2), (3)) t(k) ORDER BY k LIMIT 2 OFFSET 1) page ORDER BY k
//! ----
//! 2
//! 3
//! ```
//!
//! It drops a key as constant or equal to another, forgets why, and refuses its own plan:
//!
//! ```sql
//! SELECT rank() OVER (ORDER BY k), v
//! FROM (SELECT * FROM (VALUES (1, 1), (2, 3)) a(k, v) UNION ALL SELECT * FROM (VALUES (4, 4), (5, 6)) b(k, v)) t
//! WHERE v = k
//! ----
//! 1 1
//! 2 4
//! ```
//!
//! And a `DISTINCT` that finds its rows in order takes its `LIMIT` for that of a top-k, and fails:
//!
//! ```sql
//! SELECT DISTINCT k FROM (SELECT k, rank() OVER (ORDER BY k) AS n FROM (VALUES (1), (1), (2)) t(k)) WHERE n = 1 LIMIT 5
//! ----
//! 1
//! ```
//!
//! So whatever needs an order, or would make use of one, is told nothing about its input. Each sort then
//! has all its keys and stays where it is. The main job loses little, since its windows and groups take
//! their order from the scan, by rules of our own that have run by then. One order is beyond doubt, and is
//! not hidden: that of the numbers of `range` or `generate_series`, which may be too many to sort.

use std::sync::Arc;

use apiary_exec::tree::Walk;
use arrow::compute::SortOptions;
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExpr, PhysicalSortRequirement};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::output_requirements::OutputRequirementExec;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::memory::LazyMemoryExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};

use super::ForgetExec;

type Plan = Arc<dyn ExecutionPlan>;

/// Must run just before the rule that places sorts.
#[derive(Debug)]
pub struct SortAfresh;

impl PhysicalOptimizerRule for SortAfresh {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let guard = |operator: Plan| match relies_on_beliefs(&operator)?
            && !goes_by_series(&operator)
        {
            true => operator.map_children(|input| Ok(Transformed::yes(ForgetExec::above(input)))),
            false => Ok(Transformed::no(operator)),
        };
        plan.transform_up(guard).data()
    }

    fn name(&self) -> &str {
        "sort_afresh"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn relies_on_beliefs(operator: &Plan) -> Result<bool> {
    let Some(aggregate) = operator.downcast_ref::<AggregateExec>() else {
        return Ok(sorts(operator));
    };
    // The second half of an aggregate knows only what the first half tells it.
    if aggregate.mode().input_mode() == AggregateInputMode::Partial {
        return Ok(false);
    }
    // It gives up a group as soon as a key that seems sorted has moved on. A constant seems sorted.
    let input = aggregate.input();
    Ok(sorts(operator)
        || !aggregate.group_expr().is_empty()
            && !input.equivalence_properties().constants().is_empty()
        || input.exists(|it| Ok(sorts(it) || it.output_ordering().is_some()))?)
}

/// Whether `operator` groups by the numbers of a series, or wants them in the order that they have.
/// No two are equal, so nothing that is believed of its other keys can matter.
fn goes_by_series(operator: &Plan) -> bool {
    let [input] = operator.children()[..] else { return false };
    let order_of = |key: &Arc<dyn PhysicalExpr>| order_of_series(key.downcast_ref()?, input);
    if let Some(aggregate) = operator.downcast_ref::<AggregateExec>() {
        let keys = aggregate.group_expr();
        return keys.is_single() && keys.input_exprs().iter().any(|key| order_of(key).is_some());
    }
    let first = match operator.downcast_ref::<SortExec>() {
        Some(sort) => Some(sort.expr().first().clone().into()),
        None => operator.required_input_ordering().pop().flatten().map(|it| it.first()[0].clone()),
    };
    first.is_some_and(|PhysicalSortRequirement { expr, options }| {
        order_of(&expr)
            .is_some_and(|it| options.is_none_or(|ours| ours.descending == it.descending))
    })
}

/// The order of `column` of `plan`, if it is that of a series whose rows have at most been filtered.
fn order_of_series(column: &Column, plan: &Plan) -> Option<SortOptions> {
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        let source = projection.expr()[column.index()].expr.downcast_ref()?;
        return order_of_series(source, projection.input());
    }
    if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        let at = filter.projection().as_ref().map_or(column.index(), |it| it[column.index()]);
        return order_of_series(&Column::new(column.name(), at), filter.input());
    }
    // It has no other column.
    plan.is::<LazyMemoryExec>().then_some(())?;
    Some(plan.equivalence_properties().output_ordering()?.first().options)
}

/// Whether `operator` is a sort, or is going to be given one.
fn sorts(operator: &Plan) -> bool {
    // That one stands directly above the query's own sort, and only keeps it from being dropped.
    let needs_order = !operator.is::<OutputRequirementExec>()
        && operator.required_input_ordering().iter().any(Option::is_some);
    needs_order || operator.is::<SortExec>()
}

/// Two rules have a sort below a window keep only as many rows as a `LIMIT` above it seems to need.
/// A stricter rule of our own does that instead.
pub fn leave_limits_above_windows(options: &mut ConfigOptions) {
    options.optimizer.enable_window_limits = false;
    options.optimizer.enable_topk_repartition = false;
}
