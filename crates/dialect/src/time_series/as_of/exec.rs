//! The two ways to run an `ASOF JOIN`.
//!
//! - **Broadcast.** A small right input is sorted and held in memory, once. The left is neither sorted
//!   nor shuffled: each of its rows looks its match up.
//! - **Partitioned.** Both inputs are shuffled by their keys, and the right is sorted. Estimates of
//!   filtered rows are often a hundred times too large, so each partition first tries to hold its share
//!   of the right, and to go on as above. Failing that it sorts the left too, on disk if need be, and
//!   merges the two, which takes two batches however many rows a key has.
//!   Without keys nothing can be shuffled, so the partitions try to hold one right input between them.
//!   Failing that, the first of them merges all rows.

use std::fmt;
use std::sync::Arc;

use apiary_exec::scan::{VectorStream, Vectors, as_batches};
use arrow::array::RecordBatch;
use arrow::compute::{BatchCoalescer, concat_batches};
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result, SharedResult};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{
    Distribution, EquivalenceProperties, LexOrdering, OrderingRequirements, PhysicalExpr,
};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties,
    InputDistributionRequirements, Partitioning, PlanProperties, apply_expression_roots,
};
use futures::future::{BoxFuture, Shared, ready};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::index::{Index, LEFT, Matcher, Matching, RIGHT};
use crate::time_series::{Plan, bytes_of};

/// How much of the right input all the partitions of a node may hold in order to spare the left a sort.
const MOST_HELD_BYTES: usize = 48 << 20;

/// Runs one partition of a plan.
type Execute = fn(&Plan, usize, Arc<TaskContext>) -> Result<VectorStream>;

/// What has become of a partition of the right input.
enum Right {
    Held {
        index: Box<Index>,
        _memory: MemoryReservation,
    },
    /// All of its rows, for one partition to take.
    TooLarge(Mutex<Option<SendableRecordBatchStream>>),
}

type Holding = Shared<BoxFuture<'static, SharedResult<Arc<Right>>>>;

pub struct AsOfJoinExec {
    inputs: [Plan; 2],
    matching: Arc<Matching>,
    broadcasts: bool,
    properties: Arc<PlanProperties>,
    /// The right input, if all partitions share it.
    right: Mutex<Option<Holding>>,
}

impl AsOfJoinExec {
    pub(super) fn new(
        inputs: [Plan; 2],
        matching: Arc<Matching>,
        broadcasts: bool,
        schema: SchemaRef,
    ) -> AsOfJoinExec {
        // The left input's columns come first, so its partitioning names the same ones here.
        let mut partitioning = inputs[LEFT].output_partitioning().clone();
        if !broadcasts && matching.keys.is_empty() {
            partitioning = Partitioning::UnknownPartitioning(partitioning.partition_count());
        }
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(schema),
            partitioning,
            EmissionType::Incremental,
            Boundedness::Bounded,
        ));
        AsOfJoinExec { inputs, matching, broadcasts, properties, right: Mutex::default() }
    }

    pub fn broadcasts(&self) -> bool {
        self.broadcasts
    }

    /// The same join, for a right input that is known to be small.
    pub fn broadcasting(&self) -> AsOfJoinExec {
        AsOfJoinExec::new(self.inputs.clone(), Arc::clone(&self.matching), true, self.schema())
    }

    /// The operands of each equality: over the left input, and over the right.
    pub fn keys(&self) -> impl Iterator<Item = &[Arc<dyn PhysicalExpr>; 2]> {
        self.matching.keys.iter().map(|it| &it.operands)
    }

    pub fn has_keys(&self) -> bool {
        !self.matching.keys.is_empty()
    }

    /// Runs one partition, whose left rows stay in the form in which `execute` yields them.
    pub fn execute_as_vectors(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
        execute: Execute,
    ) -> Result<VectorStream> {
        let schemas = self.inputs.each_ref().map(|input| input.schema());
        let mut matcher = Matcher::new(Arc::clone(&self.matching), schemas)?;
        let is_shared = self.broadcasts || !self.has_keys();
        let right = match &mut *self.right.lock() {
            Some(shared) => shared.clone(),
            shared if is_shared => shared.insert(self.hold_right(0, &context)?).clone(),
            _ => self.hold_right(partition, &context)?,
        };
        let order = LexOrdering::new(self.matching.order(LEFT)).expect("there is the time");
        let (mut left, schema) = (Arc::clone(&self.inputs[LEFT]), self.schema());
        Ok(Box::pin(async_stream::try_stream! {
            match &*right.await.map_err(DataFusionError::Shared)? {
                Right::Held { index, .. } => {
                    for await batch in execute(&left, partition, context)? {
                        let probes = matcher.probes(batch?)?;
                        if let Some(output) = matcher.join(&probes, 0..probes.len(), index)? {
                            yield output;
                        }
                    }
                }
                Right::TooLarge(_) if is_shared && partition > 0 => {}
                Right::TooLarge(right) => {
                    if is_shared {
                        left = Arc::new(CoalescePartitionsExec::new(left));
                    }
                    let right = right.lock().take().expect("one partition takes it");
                    let output = BatchCoalescer::new(schema, context.session_config().batch_size());
                    let left = SortExec::new(order, left).with_preserve_partitioning(true);
                    for await batch in merge(matcher, left.execute(partition, context)?, right, output) {
                        yield Vectors::from(batch?);
                    }
                }
            }
        }))
    }

    fn hold_right(&self, partition: usize, context: &Arc<TaskContext>) -> Result<Holding> {
        let (input, broadcasts) = (&self.inputs[RIGHT], self.broadcasts);
        let schemas = self.inputs.each_ref().map(|input| input.schema());
        let mut matcher = Matcher::new(Arc::clone(&self.matching), schemas)?;
        let options = &context.session_config().options().optimizer;
        let most_bytes = match options.hash_join_single_partition_threshold {
            0 => 0,
            _ => MOST_HELD_BYTES / input.output_partitioning().partition_count(),
        };
        let mut right = input.execute(partition, Arc::clone(context))?;
        let memory =
            MemoryConsumer::new(format!("AsOfJoin[{partition}]")).register(context.memory_pool());
        let hold = async move {
            let (schema, mut batches, mut bytes) = (right.schema(), Vec::new(), 0);
            while let Some(batch) = right.try_next().await? {
                bytes += bytes_of(&batch)?;
                batches.push(batch);
                // Memory is for the batches and their copy, and if there is a choice, for their index too.
                if broadcasts {
                    memory.try_resize(2 * bytes)?;
                } else if bytes > most_bytes || memory.try_resize(4 * bytes).is_err() {
                    memory.shrink(memory.size().saturating_sub(bytes));
                    let held = stream::iter(batches).map(move |batch| {
                        memory.shrink(memory.size().min(bytes_of(&batch)?));
                        Ok(batch)
                    });
                    let right = Box::pin(RecordBatchStreamAdapter::new(schema, held.chain(right)));
                    return Ok(Right::TooLarge(Mutex::new(Some(right))));
                }
            }
            hold_all(&mut matcher, batches, &schema, memory)
        };
        Ok(hold.map(|right| right.map(Arc::new).map_err(Arc::new)).boxed().shared())
    }
}

/// `memory` must have room for the `batches` twice.
fn hold_all(
    matcher: &mut Matcher,
    batches: Vec<RecordBatch>,
    schema: &SchemaRef,
    memory: MemoryReservation,
) -> Result<Right> {
    let all = concat_batches(schema, &batches)?;
    drop(batches);
    let bytes = all.get_array_memory_size();
    let index = matcher.index(all)?;
    memory.try_resize(bytes + index.bytes())?;
    Ok(Right::Held { index: Box::new(index), _memory: memory })
}

fn merge(
    mut matcher: Matcher,
    left: SendableRecordBatchStream,
    mut right: SendableRecordBatchStream,
    mut output: BatchCoalescer,
) -> impl Stream<Item = Result<RecordBatch>> {
    async_stream::try_stream! {
        // A left row that the next batch does not precede has its match in this one, if anywhere.
        let mut current = matcher.index(RecordBatch::new_empty(right.schema()))?;
        let mut next = next_index(&mut matcher, &mut right).await?;
        for await batch in left.try_filter(|batch| ready(batch.num_rows() > 0)) {
            let (probes, mut start) = (matcher.probes(batch?.into())?, 0);
            while start < probes.len() {
                let end = next.as_ref().map_or(probes.len(), |it| matcher.first_reached(&probes, start, it));
                let joined = (start < end).then(|| matcher.join(&probes, start..end, &current));
                if let Some(joined) = joined.transpose()?.flatten() {
                    output.push_batch(joined.to_batch(&output.schema())?)?;
                }
                if let Some(reached) = next.take_if(|_| end < probes.len()) {
                    (current, next) = (reached, next_index(&mut matcher, &mut right).await?);
                }
                start = end;
            }
            while let Some(batch) = output.next_completed_batch() {
                yield batch;
            }
        }
        output.finish_buffered_batch()?;
        if let Some(batch) = output.next_completed_batch() {
            yield batch;
        }
    }
}

async fn next_index(
    matcher: &mut Matcher,
    right: &mut SendableRecordBatchStream,
) -> Result<Option<Index>> {
    while let Some(batch) = right.try_next().await? {
        if batch.num_rows() > 0 {
            return matcher.index(batch).map(Some);
        }
    }
    Ok(None)
}

impl ExecutionPlan for AsOfJoinExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let as_arrays: Execute = |plan, partition, context| {
            let batches = plan.execute(partition, context)?;
            Ok(batches.try_filter(|it| ready(it.num_rows() > 0)).map_ok(Vectors::from).boxed())
        };
        Ok(as_batches(self.execute_as_vectors(partition, context, as_arrays)?, self.schema()))
    }

    fn input_distribution_requirements(&self) -> InputDistributionRequirements {
        use Distribution::{KeyPartitioned, SinglePartition, UnspecifiedDistribution};
        let by_keys = |side: usize| {
            KeyPartitioned(
                self.matching.keys.iter().map(|it| Arc::clone(&it.operands[side])).collect(),
            )
        };
        if self.broadcasts || !self.has_keys() {
            InputDistributionRequirements::new(vec![UnspecifiedDistribution, SinglePartition])
        } else {
            InputDistributionRequirements::co_partitioned(vec![by_keys(LEFT), by_keys(RIGHT)])
        }
    }

    fn required_input_ordering(&self) -> Vec<Option<OrderingRequirements>> {
        vec![None, LexOrdering::new(self.matching.order(RIGHT)).map(OrderingRequirements::from)]
    }

    fn name(&self) -> &str {
        "AsOfJoinExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        self.inputs.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        let inputs = children.try_into().expect("a join has two inputs");
        Ok(Arc::new(Self::new(inputs, Arc::clone(&self.matching), self.broadcasts, self.schema())))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        apply_expression_roots(self.matching.comparisons().flat_map(|it| &it.operands), visit)
    }
}

impl DisplayAs for AsOfJoinExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let on = self.matching.comparisons();
        let on: Vec<_> = on
            .map(|it| format!("{} {} {}", it.operands[LEFT], it.operator, it.operands[RIGHT]))
            .collect();
        let mode = if self.broadcasts { "Broadcast" } else { "Partitioned" };
        let kind = if self.matching.is_outer { "Left" } else { "Inner" };
        write!(f, "AsOfJoinExec: mode={mode}, join_type={kind}, on=[{}]", on.join(", "))
    }
}

impl fmt::Debug for AsOfJoinExec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}
