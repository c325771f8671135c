//! The two ways to run an `ASOF JOIN`.
//!
//! - **Broadcast.** A small right input is sorted and held in memory, once. The left is neither sorted
//!   nor shuffled: each of its rows looks its match up.
//! - **Partitioned.** Both inputs are shuffled by their keys, and the right is sorted. Estimates of
//!   filtered rows are often a hundred times too large, so each partition first tries to hold its share
//!   of the right, and to go on as above. Failing that it sorts the left too, on disk if need be, and
//!   merges the two, which takes two batches however many rows a key has.

use std::fmt;
use std::sync::Arc;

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
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties,
    InputDistributionRequirements, PlanProperties, apply_expression_roots,
};
use futures::future::{BoxFuture, Shared, ready};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::index::{Index, LEFT, Matcher, Matching, RIGHT};
use crate::time_series::{Plan, bytes_of};

/// How much of the right input all the partitions of a node may hold in order to spare the left a sort.
const MOST_HELD_BYTES: usize = 48 << 20;

type Held = Arc<(Index, MemoryReservation)>;
type Holding = Shared<BoxFuture<'static, SharedResult<Held>>>;

pub struct AsOfJoinExec {
    inputs: [Plan; 2],
    matching: Arc<Matching>,
    broadcasts: bool,
    properties: Arc<PlanProperties>,
    /// The right input of a broadcast, which all partitions share.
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
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(schema),
            inputs[LEFT].output_partitioning().clone(),
            EmissionType::Incremental,
            Boundedness::Bounded,
        ));
        AsOfJoinExec { inputs, matching, broadcasts, properties, right: Mutex::default() }
    }

    pub fn broadcasts(&self) -> bool {
        self.broadcasts
    }

    pub fn has_keys(&self) -> bool {
        !self.matching.keys.is_empty()
    }

    fn matcher(&self) -> Result<Matcher> {
        Matcher::new(Arc::clone(&self.matching), &self.inputs[RIGHT].schema(), self.schema())
    }

    fn hold_right(&self, context: &Arc<TaskContext>) -> Result<Holding> {
        let mut holding = self.right.lock();
        if let Some(holding) = &*holding {
            return Ok(holding.clone());
        }
        let (matcher, mut right) =
            (self.matcher()?, self.inputs[RIGHT].execute(0, Arc::clone(context))?);
        let memory = MemoryConsumer::new("AsOfJoin").register(context.memory_pool());
        let hold = async move {
            let mut batches = Vec::new();
            while let Some(batch) = right.try_next().await? {
                // For the batch, and for its copy.
                memory.try_grow(2 * bytes_of(&batch)?)?;
                batches.push(batch);
            }
            hold_all(&matcher, batches, &right.schema(), memory)
        };
        Ok(holding
            .insert(hold.map(|held: Result<Held>| held.map_err(Arc::new)).boxed().shared())
            .clone())
    }
}

/// `memory` must have room for the `batches` twice.
fn hold_all(
    matcher: &Matcher,
    batches: Vec<RecordBatch>,
    schema: &SchemaRef,
    memory: MemoryReservation,
) -> Result<Held> {
    let all = concat_batches(schema, &batches)?;
    drop(batches);
    let bytes = all.get_array_memory_size();
    let index = matcher.index(all)?;
    memory.try_resize(bytes + index.bytes())?;
    Ok(Arc::new((index, memory)))
}

fn look_up(
    matcher: Matcher,
    left: SendableRecordBatchStream,
    right: Holding,
) -> impl Stream<Item = Result<RecordBatch>> {
    async_stream::try_stream! {
        let right = right.await.map_err(DataFusionError::Shared)?;
        for await batch in left {
            let probes = matcher.probes(batch?)?;
            yield matcher.join(&probes, 0..probes.len(), &right.0)?;
        }
    }
}

fn merge(
    matcher: Matcher,
    left: SendableRecordBatchStream,
    mut right: SendableRecordBatchStream,
    mut output: BatchCoalescer,
) -> impl Stream<Item = Result<RecordBatch>> {
    async_stream::try_stream! {
        // A left row that the next batch does not precede has its match in this one, if anywhere.
        let mut current = matcher.index(RecordBatch::new_empty(right.schema()))?;
        let mut next = next_index(&matcher, &mut right).await?;
        for await batch in left {
            let (probes, mut start) = (matcher.probes(batch?)?, 0);
            while start < probes.len() {
                let end = next.as_ref().map_or(probes.len(), |it| matcher.first_reached(&probes, start, it));
                if start < end {
                    output.push_batch(matcher.join(&probes, start..end, &current)?)?;
                }
                if let Some(reached) = next.take_if(|_| end < probes.len()) {
                    (current, next) = (reached, next_index(&matcher, &mut right).await?);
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
    matcher: &Matcher,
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
        let (matcher, left) = (self.matcher()?, Arc::clone(&self.inputs[LEFT]));
        if self.broadcasts {
            let right = self.hold_right(&context)?;
            let rows = look_up(matcher, left.execute(partition, context)?, right);
            return Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows)));
        }
        let order = LexOrdering::new(self.matching.order(LEFT)).expect("there is the time");
        let output = BatchCoalescer::new(self.schema(), context.session_config().batch_size());
        let most_bytes =
            match context.session_config().options().optimizer.hash_join_single_partition_threshold
            {
                0 => 0,
                _ => MOST_HELD_BYTES / self.properties.partitioning.partition_count(),
            };
        let mut right = self.inputs[RIGHT].execute(partition, Arc::clone(&context))?;
        let memory =
            MemoryConsumer::new(format!("AsOfJoin[{partition}]")).register(context.memory_pool());
        let choose = async move {
            let (schema, mut batches, mut bytes) = (right.schema(), Vec::new(), 0);
            while let Some(batch) = right.try_next().await? {
                bytes += bytes_of(&batch)?;
                batches.push(batch);
                // For the batches, their copy, and their index.
                if bytes > most_bytes || memory.try_resize(4 * bytes).is_err() {
                    memory.shrink(memory.size().saturating_sub(bytes));
                    let left = SortExec::new(order, left).with_preserve_partitioning(true);
                    let held = stream::iter(batches).map(move |batch| {
                        memory.shrink(memory.size().min(bytes_of(&batch)?));
                        Ok(batch)
                    });
                    let right = Box::pin(RecordBatchStreamAdapter::new(schema, held.chain(right)));
                    return Ok(
                        merge(matcher, left.execute(partition, context)?, right, output).boxed()
                    );
                }
            }
            let right = ready(Ok(hold_all(&matcher, batches, &schema, memory)?)).boxed().shared();
            Result::<_>::Ok(look_up(matcher, left.execute(partition, context)?, right).boxed())
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(
            self.schema(),
            stream::once(choose).try_flatten(),
        )))
    }

    fn input_distribution_requirements(&self) -> InputDistributionRequirements {
        use Distribution::{KeyPartitioned, SinglePartition, UnspecifiedDistribution};
        let by_keys = |side: usize| {
            KeyPartitioned(
                self.matching.keys.iter().map(|it| Arc::clone(&it.operands[side])).collect(),
            )
        };
        if self.broadcasts {
            InputDistributionRequirements::new(vec![UnspecifiedDistribution, SinglePartition])
        } else if self.has_keys() {
            InputDistributionRequirements::co_partitioned(vec![by_keys(LEFT), by_keys(RIGHT)])
        } else {
            InputDistributionRequirements::new(vec![SinglePartition, SinglePartition])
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
