//! The SQL for time series that users of TimescaleDB, InfluxDB 3 and DuckDB arrive with.
//!
//! As much as possible is planned as something that the engine knows already, and so gains from
//! summaries, the stored order and the swarm with no rule of its own: [`selectors`] as `first_value`,
//! and the [`two_step`] aggregates as `lag` under an aggregate. [`gap_fill`] puts one operator above an
//! ordinary aggregate, and [`as_of`] is a join of its own. `docs/time-series.md` has examples of each.

pub mod as_of;
mod gap_fill;
pub mod known;
mod selectors;
mod spellings;
pub mod synonyms;
mod two_step;

use std::sync::Arc;

use apiary_exec::tree::Walk;
use arrow::array::{Array, ArrayRef, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::take;
use datafusion::catalog::Session;
use datafusion::common::{DFSchema, Result, not_impl_err};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{
    AggregateUDF, Expr, LogicalPlan, ScalarUDF, UserDefinedLogicalNode,
};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_planner::{ExtensionPlanner, PhysicalPlanner};
use futures::future::BoxFuture;

pub use self::as_of::{AsOfJoin, AsOfJoinExec, PushFiltersBelowAsOfJoins};
use self::gap_fill::GapFill;
pub use self::gap_fill::{FillGaps, GapFillExec};
pub use self::selectors::PlanSelectors;
pub(crate) use self::selectors::tests_of_selector;
pub use self::spellings::respell;
pub use self::two_step::LinkPoints;

type Plan = Arc<dyn ExecutionPlan>;

pub fn aggregates() -> impl Iterator<Item = Arc<AggregateUDF>> {
    selectors::all().chain(two_step::aggregates())
}

pub fn functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    gap_fill::functions().chain(two_step::accessors())
}

/// Gives the logical operators of this folder their physical ones.
pub struct PlanOperators;

impl ExtensionPlanner for PlanOperators {
    // Written out, since under `async_trait` the compiler takes seconds to prove that a plan is `Sync`.
    fn plan_extension<'a, 'b, 'c, 'd, 'e, 'f, 'g, 'h, 'future>(
        &'a self,
        planner: &'b dyn PhysicalPlanner,
        node: &'c dyn UserDefinedLogicalNode,
        _: &'d [&'e LogicalPlan],
        inputs: &'f [Plan],
        session: &'g dyn Session,
        context: &'h PhysicalPlanningContext,
    ) -> BoxFuture<'future, Result<Option<Plan>>>
    where
        'a: 'future,
        'b: 'future,
        'c: 'future,
        'd: 'future,
        'e: 'future,
        'f: 'future,
        'g: 'future,
        'h: 'future,
        Self: 'future,
    {
        Box::pin(std::future::ready(self.operator_for(planner, node, inputs, session, context)))
    }
}

impl PlanOperators {
    fn operator_for(
        &self,
        planner: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        inputs: &[Plan],
        session: &dyn Session,
        context: &PhysicalPlanningContext,
    ) -> Result<Option<Plan>> {
        let compile = |expr: &Expr, schema: &DFSchema| {
            planner.create_physical_expr(expr, schema, session, context)
        };
        if let Some(join) = node.as_any().downcast_ref::<AsOfJoin>() {
            return join.physical(inputs, &compile, session.config_options()).map(Some);
        }
        let gap_fill = node.as_any().downcast_ref::<GapFill>();
        gap_fill.map(|it| it.physical(&inputs[0], &compile)).transpose()
    }
}

/// Makes a physical expression over some columns.
type Compile<'a> = dyn Fn(&Expr, &DFSchema) -> Result<Arc<dyn PhysicalExpr>> + 'a;

/// Refuses what cannot be written out several times. Calls that did so could be nested to make billions.
fn check_copyable<'a>(exprs: impl IntoIterator<Item = &'a Expr>, place: &str) -> Result<()> {
    use Expr::{AggregateFunction, Exists, InSubquery, ScalarSubquery, SetComparison};
    let is_heavy = |it: &Expr| {
        Ok(matches!(
            it,
            AggregateFunction(_) | Exists(_) | InSubquery(_) | ScalarSubquery(_) | SetComparison(_)
        ))
    };
    for expr in exprs {
        if expr.exists(is_heavy)? {
            return not_impl_err!("an aggregate or a subquery is not supported in {place}");
        }
    }
    Ok(())
}

/// Those `rows` of `column`, which may be empty if they are all NULL.
fn take_or_null(column: &ArrayRef, rows: &UInt32Array) -> Result<ArrayRef> {
    if rows.null_count() == rows.len() {
        return Ok(new_null_array(column.data_type(), rows.len()));
    }
    Ok(take(column, rows, None)?)
}

/// The memory that `batch` would take by itself. It may be a slice of a much larger one.
fn bytes_of(batch: &RecordBatch) -> Result<usize> {
    let sizes = batch.columns().iter().map(|it| it.to_data().get_slice_memory_size());
    Ok(sizes.sum::<std::result::Result<usize, _>>()?)
}
