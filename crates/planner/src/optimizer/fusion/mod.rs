//! Folding the operators above a scan into it, where columns are still dictionaries and runs.
//!
//! ```sql
//! SELECT f.crop, date_trunc('day', r.ts), avg(r.moisture)
//! FROM readings r JOIN fields f USING (field) WHERE r.moisture > 0 GROUP BY 1, 2
//! ```
//!
//! ```text
//! AggregateExec: mode=Partial, gby=[crop, date_trunc(day, ts)], aggr=[avg(moisture)]
//!   HashJoinExec: on=[(field, field)]
//!     ScanExec: table=fields
//!     FilterExec: moisture > 0
//!       ScanExec: table=readings, columns=[ts, field, moisture]
//! ```
//!
//! becomes
//!
//! ```text
//! RunAggregateExec: mode=Partial, gby=[crop, date_trunc(day, ts)], aggr=[avg(moisture)]
//!   ScanExec: table=readings, columns=[ts, field, moisture], keep=[moisture > 0, found(field)],
//!             yield=[crop(field), date_trunc(day, ts), moisture]
//! ```
//!
//! Filters and projections are folded in here. A join to a small table becomes a [look-up](lookup),
//! a partial [aggregate] works a run at a time, and a sort with a limit tells the scan [when to stop](top_k).
//! All but the last also reach into a [union] of scans. Above a window or an as-of join, they are
//! [computed](compute) in the same way from what that yields, and [islands] are finished as they end. The [distinct]
//! buckets of each series are kept as bits.
//!
//! This is done last of all, just before a plan or a task runs. So no other rule has to know of
//! it, and only `EXPLAIN ANALYZE` shows it.

mod aggregate;
mod compute;
mod distinct;
pub mod grain;
mod in_turn;
mod lookup;
mod source;
mod top_k;
mod union;

use std::sync::Arc;

use apiary_dialect::limits::GuardExec;
use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_exec::scan::{Calculator, Computation, ScanExec};
use apiary_exec::tree::Walk;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{Column, DynamicFilterPhysicalExpr, LambdaExpr};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::analyze::AnalyzeExec;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::{
    ExecutionPlan, PlanProperties, replace_children_if_necessary as with_children,
};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};

pub(super) use self::aggregate::groups::Groups;
use self::aggregate::islands;
pub use self::compute::vectors_of;
use self::compute::{ComputeExec, yields_vectors};
pub use self::in_turn::in_turn;
pub use self::source::VectorSourceExec;

type Plan = Arc<dyn ExecutionPlan>;
type Expr = Arc<dyn PhysicalExpr>;

/// Folding one projection into another copies an expression for each use of it, which can double
/// the size with each. So it stops at this many operators.
const MOST_OPERATORS: usize = 256;

/// `plan`, which is about to run in `context`. The small sides of its joins are run here.
pub async fn fuse(plan: Plan, context: &Arc<TaskContext>) -> Result<Plan> {
    let fused = async {
        let fused = fuse_all(Arc::clone(&plan), true, context).await?;
        Ok::<_, datafusion::error::DataFusionError>((!Arc::ptr_eq(&fused, &plan)).then_some(fused))
    };
    let rewrites = Rewrites::of(context.session_config().options());
    Ok(rewrites.apply_async(Rewrite::Fusion, fused).await?.unwrap_or(plan))
}

/// `plan` with its filters and projections folded in, which shows what its scans will fetch. Nothing
/// is run, so `plan` can still be.
pub fn with_filters_folded(plan: Plan) -> Result<Plan> {
    let folded = plan.transform_up(|operator| {
        let filter = operator.downcast_ref().and_then(fuse_filter);
        let folded = filter.or_else(|| operator.downcast_ref().and_then(fuse_projection));
        Ok(folded.map_or(Transformed::no(operator), Transformed::yes))
    });
    Ok(folded?.data)
}

/// All the rows of `plan`.
pub async fn collect(plan: Plan, context: Arc<TaskContext>) -> Result<Vec<RecordBatch>> {
    datafusion::physical_plan::collect(fuse(plan, &context).await?, context).await
}

/// If it `may_move_rows`, the rows of `operator` [may be in other partitions](takes_any_partitions) than planned.
fn fuse_all(
    operator: Plan,
    may_move_rows: bool,
    context: &Arc<TaskContext>,
) -> BoxFuture<'_, Result<Plan>> {
    let fused = async move {
        let below = takes_any_partitions(&operator, may_move_rows);
        let inputs =
            operator.children().into_iter().map(|it| fuse_all(Arc::clone(it), below, context));
        let inputs = try_join_all(Vec::from_iter(inputs)).await?;
        let operator = with_children(operator, inputs)?;
        let fused = if let Some(sort) = operator.downcast_ref() {
            top_k::input_for(sort)
                .map(|it| with_children(Arc::clone(&operator), vec![it]))
                .transpose()?
        } else if let Some(islands) =
            operator.downcast_ref().filter(|_| may_move_rows).and_then(islands::in_place_of)
        {
            Some(islands)
        } else {
            let copies = union::for_each_branch(&operator)?;
            let fused = match operator.is::<HashJoinExec>() {
                true => lookup::fuse(&copies, context).await?,
                false => copies.iter().map(fuse_one).collect::<Result<_>>()?,
            };
            fused.map(|it| union::in_place_of(&operator, it)).transpose()?
        };
        let fused = fused.unwrap_or(operator);
        Ok(distinct::in_place_of(&fused).unwrap_or(fused))
    };
    fused.boxed()
}

/// Whether all that `operator` needs of its inputs' partitions is that equal keys are in the same one. A join also
/// needs them in the one that their hash names, and a merge needs to read one while it leaves another unread.
/// `is_so_above` says this of the operators that take its own rows.
pub fn takes_any_partitions(operator: &Plan, is_so_above: bool) -> bool {
    if let Some(repartition) = operator.downcast_ref::<RepartitionExec>() {
        return !repartition.preserve_order();
    }
    if let Some(merge) = operator.downcast_ref::<SortPreservingMergeExec>() {
        return merge.input().is::<SortExec>();
    }
    let keeps_partitions = operator.is::<FilterExec>()
        || operator.is::<ProjectionExec>()
        || operator.is::<AggregateExec>()
        || operator.is::<SortExec>()
        || operator.is::<ForgetExec>()
        || operator.is::<GuardExec>();
    operator.is::<CoalescePartitionsExec>()
        || operator.is::<AnalyzeExec>()
        || keeps_partitions && is_so_above
}

fn fuse_one(operator: &Plan) -> Result<Option<Plan>> {
    Ok(if let Some(aggregate) = operator.downcast_ref() {
        aggregate::fuse(aggregate)?
    } else if let Some(filter) = operator.downcast_ref() {
        fuse_filter(filter)
    } else if let Some(projection) = operator.downcast_ref() {
        fuse_projection(projection)
    } else if operator.is::<ForgetExec>() {
        Pipeline::of(operator.children()[0]).map(|it| it.in_place_of(&**operator))
    } else {
        // What it was there to interrupt has become part of a computation, whose input yields by itself.
        let guard = operator.downcast_ref::<GuardExec>().filter(|it| it.only_yields());
        let computes = |input: &Plan| input.is::<ScanExec>() || input.is::<ComputeExec>();
        guard.map(|it| Arc::clone(it.children()[0])).filter(computes)
    })
}

fn fuse_filter(filter: &FilterExec) -> Option<Plan> {
    let mut pipeline = Pipeline::of(filter.input()).filter(|_| filter.fetch().is_none())?;
    pipeline.keep(filter.predicate())?;
    // A scan in series order must yield its columns as they are, but it can leave rows out before it merges them.
    let filtered: Plan;
    if let Some(scan) = filter.input().downcast_ref::<ScanExec>()
        && scan.is_in_series_order()
        && scan.computation().conditions.is_empty()
    {
        filtered = Arc::new(scan.computing(pipeline.computation, scan.properties()));
        pipeline = Pipeline::of(&filtered)?;
    }
    pipeline.choose(filter.projection().as_deref());
    Some(pipeline.in_place_of(filter))
}

fn fuse_projection(projection: &ProjectionExec) -> Option<Plan> {
    let mut pipeline = Pipeline::of(projection.input())?;
    pipeline.project(projection.expr().iter().map(|it| &it.expr))?;
    Some(pipeline.in_place_of(projection))
}

/// The formula by which `operator` computes its `column`, if it has been folded in.
pub(super) fn formula_of(operator: &Plan, column: usize) -> Option<&Expr> {
    operator.downcast_ref::<ComputeExec>()?.computation.outputs.get(column)
}

/// What works out these `outputs` of vectors that have the schema `input`.
pub(super) fn calculator(outputs: &[Expr], input: &SchemaRef) -> Result<Calculator> {
    let (conditions, outputs) = (Vec::new(), outputs.to_vec());
    Calculator::new(&Computation { conditions, outputs, grain_of: grain::grain_of }, input)
}

/// An operator that yields vectors, and what has been folded into it so far.
struct Pipeline<'a> {
    source: Source<'a>,
    computation: Computation,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    /// A scan that computes as it decodes.
    Scan(&'a ScanExec),
    Operator(&'a Plan),
}

impl<'a> Pipeline<'a> {
    fn of(input: &'a Plan) -> Option<Pipeline<'a>> {
        let scan = input.downcast_ref::<ScanExec>().filter(|it| it.can_compute());
        let (source, so_far) = match (scan, input.downcast_ref::<ComputeExec>()) {
            (Some(scan), _) => (Source::Scan(scan), scan.computation().clone()),
            (_, Some(compute)) => (Source::Operator(&compute.input), compute.computation.clone()),
            _ if yields_vectors(input) => {
                (Source::Operator(input), Computation::identity(&input.schema()))
            }
            _ => return None,
        };
        Some(Pipeline { source, computation: Computation { grain_of: grain::grain_of, ..so_far } })
    }

    /// The columns that the computation is over.
    fn columns(&self) -> SchemaRef {
        match self.source {
            Source::Scan(scan) => Arc::clone(scan.columns()),
            Source::Operator(input) => input.schema(),
        }
    }

    /// `expr`, which is over the outputs so far, over the columns of the source. `None` if
    /// it has to be evaluated once for each row, or would grow too large.
    fn over_columns(&self, expr: &Expr) -> Option<Expr> {
        let is_unfit = |it: &Expr| {
            Ok(it.is_volatile_node()
                || it.is::<LambdaExpr>()
                || it.is::<DynamicFilterPhysicalExpr>())
        };
        (!expr.exists(is_unfit).ok()?).then_some(())?;
        let inlined = Arc::clone(expr).transform_up(|expr| {
            Ok(match expr.downcast_ref::<Column>() {
                Some(it) => Transformed::yes(Arc::clone(&self.computation.outputs[it.index()])),
                None => Transformed::no(expr),
            })
        });
        let (inlined, mut operators) = (inlined.ok()?.data, 0);
        let is_too_large = inlined.exists(|expr| {
            operators += usize::from(!expr.children().is_empty());
            Ok(operators > MOST_OPERATORS)
        });
        (!is_too_large.ok()?).then_some(inlined)
    }

    fn keep(&mut self, condition: &Expr) -> Option<()> {
        self.over_columns(condition).map(|it| self.computation.conditions.push(it))
    }

    fn project<'e>(&mut self, outputs: impl Iterator<Item = &'e Expr>) -> Option<()> {
        self.computation.outputs =
            outputs.map(|it| self.over_columns(it)).collect::<Option<_>>()?;
        Some(())
    }

    fn choose(&mut self, columns: Option<&[usize]>) {
        if let Some(columns) = columns {
            let outputs = &mut self.computation.outputs;
            *outputs = columns.iter().map(|&column| Arc::clone(&outputs[column])).collect();
        }
    }

    fn in_place_of(self, operator: &dyn ExecutionPlan) -> Plan {
        self.into_plan(operator.properties())
    }

    fn into_plan(self, properties: &Arc<PlanProperties>) -> Plan {
        match self.source {
            Source::Scan(scan) => Arc::new(scan.computing(self.computation, properties)),
            Source::Operator(input) => {
                ComputeExec::above(Arc::clone(input), self.computation, properties)
            }
        }
    }
}

#[cfg(test)]
mod tests;
