//! Rows that are worked out once, however often a plan reads them.
//!
//! The domain of a subquery is a second reading of its outer query. But a `LIMIT` may choose other
//! rows the second time, and a sum of floats may end in other digits. An outer row would then find
//! no key of its own, and get a wrong answer. So both readings of such a query are of one result,
//! which is held in memory as far as it is small, and beyond that on disk. In a query that is spread it is a stage.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::array::RecordBatch;
use async_trait::async_trait;
use datafusion::catalog::Session;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{DFSchemaRef, DataFusionError, Result};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, SpillFile, TaskContext};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{
    Distinct, Expr, Extension, LogicalPlan, UserDefinedLogicalNode, UserDefinedLogicalNodeCore,
};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties, SpillManager,
    execute_stream,
};
use datafusion::physical_planner::{ExtensionPlanner, PhysicalPlanner};
use futures::TryStreamExt;
use futures::future::ready;
use tokio::sync::OnceCell;

type Plan = Arc<dyn ExecutionPlan>;

/// A query of more operators than this is held too, since running it twice would be a waste.
const MOST_REPEATED_OPERATORS: usize = 24;

/// Rows in memory stay there until the query ends, so they get only this part of what it may use.
const PART_OF_MEMORY: usize = 16;

/// `plan`, made to have the same rows wherever it is copied to.
pub(super) fn repeatable(plan: LogicalPlan, name: String) -> Result<LogicalPlan> {
    let (mut may_vary, mut operators) = (false, 0);
    plan.apply_deep(|node| {
        may_vary |= is_arbitrary(node)?;
        operators += 1;
        Ok(if is_held(node) { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    })?;
    if !may_vary && operators <= MOST_REPEATED_OPERATORS {
        return Ok(plan);
    }
    Ok(held(plan, name))
}

/// `plan`, which is worked out once for all the copies of what is returned.
pub(super) fn held(plan: LogicalPlan, name: String) -> LogicalPlan {
    let node = Materialize { result: Slot { name, rows: Arc::default() }, input: plan };
    LogicalPlan::Extension(Extension { node: Arc::new(node) })
}

/// Whether the output of `node` depends on chance, or on the order of its input.
fn is_arbitrary(node: &LogicalPlan) -> Result<bool> {
    let is_exact = |call: &Expr| {
        matches!(call.clone().unalias(), Expr::AggregateFunction(call)
            if matches!(call.func.name(), "count" | "min" | "max"))
    };
    let chooses = match node {
        LogicalPlan::Aggregate(aggregate) => !aggregate.aggr_expr.iter().all(is_exact),
        LogicalPlan::Limit(_) | LogicalPlan::Window(_) | LogicalPlan::Distinct(Distinct::On(_)) => {
            true
        }
        LogicalPlan::Extension(_) => !is_held(node),
        _ => false,
    };
    let mut exprs = node.expressions().into_iter();
    exprs.try_fold(chooses, |found, it| Ok(found || it.exists(|it| Ok(it.is_volatile_node()))?))
}

/// Where one result is kept. Its name identifies it within a statement.
#[derive(Clone)]
struct Slot {
    name: String,
    rows: Arc<OnceCell<Arc<Held>>>,
}

/// Its input's rows. Of all its copies, only the first to run reads that input, so no rule may move
/// anything into it from above.
#[derive(Debug, PartialEq, Eq, PartialOrd, Hash)]
struct Materialize {
    result: Slot,
    input: LogicalPlan,
}

/// Whether `node` is what [`held`] returns.
pub(super) fn is_held(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::Extension(it) if it.node.as_any().is::<Materialize>())
}

impl UserDefinedLogicalNodeCore for Materialize {
    fn name(&self) -> &str {
        "Materialize"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.input.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Materialize: {}", self.result.name)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        Ok(Materialize { result: self.result.clone(), input: inputs.swap_remove(0) })
    }
}

pub struct PlanMaterialize;

#[async_trait]
impl ExtensionPlanner for PlanMaterialize {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        inputs: &[Plan],
        _: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Plan>> {
        let node = node.as_any().downcast_ref::<Materialize>();
        Ok(node.map(|node| MaterializeExec::of(node.result.clone(), Arc::clone(&inputs[0]), 1)))
    }
}

#[derive(Debug)]
pub struct MaterializeExec {
    result: Slot,
    input: Plan,
    properties: Arc<PlanProperties>,
}

impl MaterializeExec {
    /// The rows of `input` in so many `partitions`, which are worked out once for all who share what is returned.
    pub fn named(name: &str, input: Plan, partitions: usize) -> Plan {
        MaterializeExec::of(Slot { name: name.to_owned(), rows: Arc::default() }, input, partitions)
    }

    /// The same in all of its copies, and in nothing else of the statement.
    pub fn result_name(&self) -> &str {
        &self.result.name
    }

    /// The same result, with its batches dealt among so many `partitions`.
    pub fn in_partitions(&self, partitions: usize) -> Plan {
        MaterializeExec::of(self.result.clone(), Arc::clone(&self.input), partitions)
    }

    fn of(result: Slot, input: Plan, partitions: usize) -> Plan {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(input.schema()),
            Partitioning::UnknownPartitioning(partitions),
            EmissionType::Final,
            Boundedness::Bounded,
        );
        Arc::new(MaterializeExec { result, input, properties: Arc::new(properties) })
    }
}

struct Held {
    /// The first rows. The rest are in the file.
    batches: Vec<RecordBatch>,
    file: Option<Arc<dyn SpillFile>>,
    disk: SpillManager,
    _memory: MemoryReservation,
}

async fn hold(input: Plan, context: Arc<TaskContext>) -> Result<Arc<Held>> {
    let metrics = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0);
    let disk = SpillManager::new(context.runtime_env(), metrics, input.schema());
    let memory = MemoryConsumer::new("Materialize").register(context.memory_pool());
    let most_bytes = match context.memory_pool().memory_limit() {
        MemoryLimit::Finite(bytes) => bytes / PART_OF_MEMORY,
        _ => usize::MAX,
    };
    let (mut rows, mut batches, mut file) = (execute_stream(input, context)?, Vec::new(), None);
    while let Some(batch) = rows.try_next().await? {
        let bytes = get_record_batch_memory_size(&batch);
        if file.is_none() && (memory.size() + bytes > most_bytes || memory.try_grow(bytes).is_err())
        {
            file = Some(disk.create_in_progress_file("rows that are read twice")?);
        }
        match &mut file {
            Some(file) => _ = file.append_batch(&batch)?,
            None => batches.push(batch),
        }
    }
    let file = file.map(|mut file| file.finish()).transpose()?.flatten();
    Ok(Arc::new(Held { batches, file, disk, _memory: memory }))
}

impl ExecutionPlan for MaterializeExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (rows, input) = (Arc::clone(&self.result.rows), Arc::clone(&self.input));
        // In a task of its own, since other copies wait for it even if this one is no longer polled.
        let fill = SpawnedTask::spawn(async move {
            rows.get_or_try_init(|| hold(input, context)).await.cloned()
        });
        let batches = async_stream::try_stream! {
            let held = fill.join_unwind().await;
            let held = held.map_err(|error| DataFusionError::ExecutionJoin(error.into()))??;
            for batch in &held.batches {
                yield batch.clone();
            }
            if let Some(file) = &held.file {
                let mut rest = held.disk.read_spill_as_stream_unbuffered(Arc::clone(file), None)?;
                while let Some(batch) = rest.try_next().await? {
                    yield batch;
                }
            }
        };
        let mut turns = (0..self.properties.partitioning.partition_count()).cycle();
        let batches = batches.try_filter(move |_| ready(turns.next() == Some(partition)));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn name(&self) -> &str {
        "MaterializeExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        let partitions = self.properties.partitioning.partition_count();
        Ok(MaterializeExec::of(self.result.clone(), children.swap_remove(0), partitions))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }
}

impl DisplayAs for MaterializeExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "MaterializeExec: {}", self.result.name)
    }
}

impl fmt::Debug for Slot {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.name)
    }
}

impl PartialEq for Slot {
    fn eq(&self, other: &Slot) -> bool {
        self.name == other.name
    }
}

impl Eq for Slot {}

impl PartialOrd for Slot {
    fn partial_cmp(&self, other: &Slot) -> Option<Ordering> {
        self.name.partial_cmp(&other.name)
    }
}

impl Hash for Slot {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}
