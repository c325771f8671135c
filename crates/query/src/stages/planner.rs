//! From a logical plan to a staged one, and whether to bother.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, StringViewArray};
use datafusion::DATAFUSION_VERSION;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DataFusionError, Result, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SessionState, SessionStateBuilder, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_optimizer::sanity_checker::SanityCheckPlan;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::displayable;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::sql::parser::Statement;

use super::cut::{Cutter, can_broadcast, is_shared, stage_inputs};
use super::exchange::hash_keys;
use super::proof::hash;
use super::recipe::Recipe;
use super::sizes::{Sizes, Spread};
use super::{Home, Plan, StagedPlan};
use crate::peek::Peeked;
use crate::scan::expected_rows;
use crate::{corrections, frugal, statement};

/// What one thread scans in the half second that handing a query to the swarm and getting it back
/// takes.
const LOCAL_ROWS_PER_THREAD: u64 = 5_000_000;

/// Whether the swarm would answer sooner than this node would by running `plan` itself.
pub fn is_worth_spreading(plan: &Plan, spread: &Spread) -> bool {
    spread.force
        || (spread.nodes > 1
            && rows_to_digest(plan) > LOCAL_ROWS_PER_THREAD * spread.threads as u64)
}

/// The rows that `plan` scans, less those that it merely passes on to the client: other nodes
/// could only copy these from one part of the bucket to another.
fn rows_to_digest(plan: &Plan) -> u64 {
    let passes_on = plan.children().is_empty()
        || plan.is::<ProjectionExec>()
        || plan.is::<UnionExec>()
        || plan.is::<CoalescePartitionsExec>()
        || plan.is::<LocalLimitExec>()
        || plan.is::<GlobalLimitExec>();
    plan.children().into_iter().map(if passes_on { rows_to_digest } else { expected_rows }).sum()
}

/// This node cannot take part in a query, but others may.
#[derive(Debug, thiserror::Error)]
#[error(
    "this node plans the query differently from the one that took it: are they the same build?"
)]
pub struct PlannedDifferently;

impl StagedPlan {
    /// Plans the query `sql`, or the source of that `INSERT`, over the tables of `state`, with
    /// `now()` fixed at its start time. `id` must be random. `None` means that it is to run on this
    /// node, because it has no stages or reads something that only this node has.
    pub async fn new(
        state: &SessionState,
        sql: &str,
        spread: &Spread,
        homes: Vec<Home>,
        is_frugal: bool,
        id: u64,
    ) -> Option<Self> {
        let frugal_group_rows = is_frugal.then_some(frugal::LARGE_GROUP_ROWS);
        let sizes = Sizes { frugal_group_rows, ..Sizes::of(spread).among(homes) };
        let staged = Self::with_sizes(state, sql, sizes, id).await;
        let staged = staged.inspect_err(|error| tracing::info!(%error, "a query cannot be spread"));
        staged.ok().filter(|staged| !staged.stages.is_empty())
    }

    pub(super) async fn with_sizes(
        state: &SessionState,
        sql: &str,
        sizes: Sizes,
        id: u64,
    ) -> Result<Self> {
        let (recipe, plan) = Recipe::record(state, sql, &sizes).await?;
        let mut cutter = Cutter::new(id, &sizes);
        let marked = SanityCheckPlan::new().optimize(cutter.cut(&plan)?, state.config_options())?;
        Ok(Self {
            id,
            recipe,
            fingerprint: fingerprint(&marked)?,
            tables: cutter.tables,
            stages: cutter.stages,
            answer_inputs: stage_inputs(&marked),
            sizes,
        })
    }

    /// The marked plan and the context to run it in. Operators keep state, so each task makes its
    /// own.
    pub(super) async fn marked(&self, node: &TaskContext) -> Result<(Plan, Arc<TaskContext>)> {
        let (plan, context) = self.recipe.replay(node, &self.sizes).await?;
        let marked = Cutter::new(self.id, &self.sizes).cut(&plan)?;
        if fingerprint(&marked)? != self.fingerprint {
            return Err(DataFusionError::External(Box::new(PlannedDifferently)));
        }
        Ok((marked, context))
    }
}

/// Differs between nodes that have different operators, or would send a key to different buckets.
/// The latter would split a group in two, and no checksum of rows could tell.
fn fingerprint(marked: &Plan) -> Result<u64> {
    let keys: [ArrayRef; 3] = [
        Arc::new(Int64Array::from(vec![-7])),
        Arc::new(Float64Array::from(vec![0.1])),
        Arc::new(StringViewArray::from(vec!["longer than fits in a view"])),
    ];
    let operators = displayable(marked.as_ref()).set_show_schema(true).indent(true);
    let text = format!("{} {DATAFUSION_VERSION} {operators}", env!("CARGO_PKG_VERSION"));
    Ok(hash(hash_keys(&keys, 1)?[0], text.as_bytes()))
}

pub(super) fn parse(sql: &str) -> Result<Statement> {
    use statement::Statement::{Insert, Query};
    match statement::parse(sql).map_err(|error| DataFusionError::External(Box::new(error)))? {
        Query(source) | Insert { source, .. } => Ok(source.tree),
        _ => not_impl_err!("only a query can be cut into stages"),
    }
}

/// DataFusion's plan of `statement` for the threads of one task.
pub(super) async fn plan_for_tasks(
    state: SessionState,
    statement: Statement,
    peeked: &Peeked,
    sizes: &Sizes,
) -> Result<Plan> {
    let query = match corrections::statement_to_plan(&state, statement).await? {
        LogicalPlan::Dml(insert) => Arc::unwrap_or_clone(insert.input),
        LogicalPlan::Explain(explain) => Arc::unwrap_or_clone(explain.plan),
        query => query,
    };
    let mut config = state.config().clone().with_target_partitions(sizes.partitions);
    let optimizer = &mut config.options_mut().optimizer;
    optimizer.hash_join_single_partition_threshold = sizes.broadcast_bytes;
    optimizer.hash_join_single_partition_threshold_rows = sizes.broadcast_bytes / 16;
    // These are memory shared between operators, which a cut may put on different nodes.
    optimizer.enable_dynamic_filter_pushdown = false;
    optimizer.enable_join_dynamic_filter_pushdown = false;
    optimizer.enable_topk_dynamic_filter_pushdown = false;
    optimizer.enable_aggregate_dynamic_filter_pushdown = false;

    let mut rules = Vec::new();
    for rule in state.physical_optimizers() {
        rules.push(Arc::clone(rule));
        if rule.name() == JoinSelection::new().name() {
            rules.push(Arc::new(PartitionUnbroadcastableJoins(sizes.clone())));
        }
    }
    let builder = SessionStateBuilder::new_from_existing(state);
    let state = builder.with_config(config).with_physical_optimizer_rules(rules).build();
    let mut query = peeked.write_into(&state, state.optimize(&query)?)?;
    if let Some(rows) = sizes.frugal_group_rows {
        query = frugal::rewrite(&state, &query, rows)?.unwrap_or(query);
    }
    state.query_planner().create_physical_plan(&query, &state).await
}

/// Threads can share the small side of any join, and tasks only of some. The rest would have to
/// run in one task, so both of their sides are shuffled instead.
#[derive(Debug)]
struct PartitionUnbroadcastableJoins(Sizes);

impl PhysicalOptimizerRule for PartitionUnbroadcastableJoins {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let partition = |operator: Plan| match operator.downcast_ref::<HashJoinExec>() {
            Some(join)
                if !can_broadcast(*join.join_type())
                    && !join.null_aware
                    && join.right().exists(|it| Ok(is_shared(it, &self.0)))? =>
            {
                let join = join.builder().with_partition_mode(PartitionMode::Partitioned);
                Ok(Transformed::yes(join.build_exec()?))
            }
            _ => Ok(Transformed::no(operator)),
        };
        plan.transform_up(partition).data()
    }

    fn name(&self) -> &str {
        "partition_unbroadcastable_joins"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
