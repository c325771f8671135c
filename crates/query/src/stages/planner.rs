//! From a logical plan to a staged one, and whether to bother.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_optimizer::sanity_checker::SanityCheckPlan;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::union::UnionExec;

use super::codec::Tree;
use super::cut::{Cutter, can_broadcast, files_of, is_shared, stage_inputs};
use super::sizes::{Sizes, Spread};
use super::task::build_fingerprint;
use super::{Plan, StagedPlan};
use crate::scan::effort_rows;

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
    fn rows_scanned(plan: &Plan) -> u64 {
        effort_rows(files_of(plan)) + plan.children().into_iter().map(rows_scanned).sum::<u64>()
    }
    let passes_on = plan.children().is_empty()
        || plan.is::<ProjectionExec>()
        || plan.is::<UnionExec>()
        || plan.is::<CoalescePartitionsExec>()
        || plan.is::<LocalLimitExec>()
        || plan.is::<GlobalLimitExec>();
    plan.children().into_iter().map(if passes_on { rows_to_digest } else { rows_scanned }).sum()
}

impl StagedPlan {
    /// Plans `query` for the swarm, with `now()` and the like fixed at the start time in `state`.
    /// `id` must be random. `None` means that it is to run on this node, as it has no stages or
    /// cannot be sent to others.
    pub async fn new(
        state: &SessionState,
        query: &LogicalPlan,
        spread: &Spread,
        id: u64,
    ) -> Result<Option<Self>> {
        let sizes = Sizes::of(spread);
        let plan = plan_for_tasks(state, query, &sizes).await?;
        match Self::cut(&plan, state, sizes, id) {
            Ok(staged) => Ok(Some(staged).filter(|staged| !staged.stages.is_empty())),
            Err(error) => {
                tracing::info!(%error, "a query runs on one node because it cannot be cut");
                Ok(None)
            }
        }
    }

    pub(super) fn cut(plan: &Plan, state: &SessionState, sizes: Sizes, id: u64) -> Result<Self> {
        let mut cutter = Cutter::new(id, &sizes);
        let marked = cutter.cut(plan)?;
        let marked = SanityCheckPlan::new().optimize(marked, state.config_options())?;
        Ok(Self {
            id,
            build: build_fingerprint(),
            tables: cutter.tables,
            stages: cutter.stages,
            answer_inputs: stage_inputs(&marked),
            tree: Tree::encode(&marked, &state.task_ctx())?,
            sizes,
        })
    }
}

/// DataFusion's plan of `query` for the threads of one task.
pub(super) async fn plan_for_tasks(
    state: &SessionState,
    query: &LogicalPlan,
    sizes: &Sizes,
) -> Result<Plan> {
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
    let builder = SessionStateBuilder::new_from_existing(state.clone());
    let state = builder.with_config(config).with_physical_optimizer_rules(rules).build();
    state.create_physical_plan(query).await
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
