//! Aggregating and sorting an answer of some hundred thousand rows in one go.
//!
//! DataFusion's final aggregate and its sort are made to take any amount, a batch at a time. Half a
//! million groups then pass through hash tables that outgrow the processor's cache, and reach the
//! sort as slices that are each charged for all the others, so that it spills. When the input fits
//! in memory, it is quicker and smaller to have all of it first: to [aggregate](hash_partitions) it in small
//! hash partitions, and to [sort](keys) it by integers or by [runs]. If each key has few values, both go by their [ranks].
//!
//! [`BulkExec`] takes the place of such an operator. An aggregate's input that does not fit is first
//! [split into files](spill) that do. An input that is small, or a sort's that does not fit, is handed
//! to the operator after all.

mod hash_partitions;
mod keys;
mod ranks;
pub(super) mod runs;
mod spill;

use std::fmt;
use std::sync::Arc;

use apiary_exec::tree::Walk;
use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, SortField};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coop::make_cooperative;
use datafusion::physical_plan::metrics::{
    BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet, RecordOutput,
};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, InputOrderMode, PlanProperties,
    replace_children_if_necessary as with_children,
};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;

pub(super) use self::ranks::can_be_ranked;

type Plan = Arc<dyn ExecutionPlan>;
type Batches = BoxStream<'static, Result<RecordBatch>>;

/// A row, by the number of its batch and its number within that.
type Position = (u32, u32);

/// DataFusion does as well with fewer.
const LEAST_ROWS: usize = 16_384;

/// What still does not fit after it has been split so often has a few very large groups.
const MOST_SPILLS: u64 = 2;

/// `plan`, which is about to run on this node, with its final aggregates and its sorts in bulk, if it
/// has any.
pub fn wherever_it_suits(plan: Plan) -> Result<Option<Plan>> {
    let plan = plan.transform_up(|operator| {
        let suits = operator.downcast_ref().is_some_and(suits_hash_partitions)
            || operator.downcast_ref().is_some_and(suits_keys);
        Ok(if suits { Transformed::yes(BulkExec::of(operator)) } else { Transformed::no(operator) })
    })?;
    Ok(plan.transformed.then_some(plan.data))
}

pub(super) fn suits_hash_partitions(aggregate: &AggregateExec) -> bool {
    matches!(aggregate.mode(), AggregateMode::Final | AggregateMode::FinalPartitioned)
        && !aggregate.group_expr().is_empty()
        && *aggregate.input_order_mode() == InputOrderMode::Linear
        && aggregate.limit_options().is_none()
}

fn suits_keys(sort: &SortExec) -> bool {
    let schema = sort.input().schema();
    let fields = sort.expr().iter().map(|key| key.expr.data_type(&schema).map(SortField::new));
    sort.fetch().is_none()
        && fields.collect::<Result<Vec<_>>>().is_ok_and(|it| RowConverter::supports_fields(&it))
}

/// Has the same input, partitions and output as its `operator`.
#[derive(Debug)]
struct BulkExec {
    operator: Plan,
    metrics: ExecutionPlanMetricsSet,
}

impl BulkExec {
    fn of(operator: Plan) -> Plan {
        Arc::new(BulkExec { operator, metrics: ExecutionPlanMetricsSet::new() })
    }
}

/// The input of one partition so far, and the memory that it takes.
struct Gathered {
    batches: Vec<RecordBatch>,
    rows: usize,
    memory: MemoryReservation,
    context: Arc<TaskContext>,
}

impl Gathered {
    /// None of this can spill, so it must leave the query within its fair share.
    fn reserve(&self, bytes: usize) -> bool {
        self.is_fair(bytes) && self.memory.try_grow(bytes).is_ok()
    }

    fn is_fair(&self, more_bytes: usize) -> bool {
        let pool = self.context.memory_pool();
        match pool.memory_limit() {
            MemoryLimit::Finite(fair_bytes) => pool.reserved() + more_bytes <= fair_bytes,
            MemoryLimit::Infinite | MemoryLimit::Unknown => true,
        }
    }

    /// Adds `batch`, and says whether there was room for it.
    fn add(&mut self, batch: RecordBatch) -> Result<bool> {
        let batch = unsliced(batch)?;
        let bytes = batch.get_array_memory_size();
        self.rows += batch.num_rows();
        self.batches.push(batch);
        Ok(self.reserve(bytes))
    }

    fn rows_at(&self, positions: impl Iterator<Item = Position>) -> Result<RecordBatch> {
        let positions: Vec<_> =
            positions.map(|(batch, row)| (batch as usize, row as usize)).collect();
        Ok(arrow::compute::interleave_record_batch(&Vec::from_iter(&self.batches), &positions)?)
    }

    /// Gives the batches up one by one, and their memory with them.
    fn into_stream(self) -> Batches {
        let memory = self.memory;
        let batches = self.batches.into_iter().map(move |batch| {
            memory.shrink(batch.get_array_memory_size().min(memory.size()));
            Ok(batch)
        });
        stream::iter(batches).boxed()
    }
}

/// `batch`, copied if it is a small part of its buffers, since it would be charged for all of them.
fn unsliced(batch: RecordBatch) -> Result<RecordBatch> {
    let used = batch.columns().iter().map(|column| column.to_data().get_slice_memory_size());
    if batch.get_array_memory_size() <= 2 * used.sum::<Result<usize, _>>()? {
        return Ok(batch);
    }
    Ok(take_record_batch(&batch, &UInt32Array::from_iter_values(0..batch.num_rows() as u32))?)
}

/// Runs `operator` on `batches`, in place of its own input.
fn run_on(
    operator: &Plan,
    batches: Batches,
    context: &Arc<TaskContext>,
) -> Result<SendableRecordBatchStream> {
    let schema = operator.children()[0].schema();
    let feed = Arc::new(Feed { schema: Arc::clone(&schema), batches: Mutex::new(Some(batches)) });
    let input = StreamingTableExec::try_new(schema, vec![feed], None, [], false, None)?;
    with_children(Arc::clone(operator), vec![Arc::new(input)])?.execute(0, Arc::clone(context))
}

/// The same in bulk. `operator` must [suit](suits_hash_partitions) that.
pub(super) fn run_in_bulk(
    operator: Plan,
    batches: Batches,
    context: &Arc<TaskContext>,
) -> Result<SendableRecordBatchStream> {
    run_on(&BulkExec::of(operator), batches, context)
}

struct Feed {
    schema: SchemaRef,
    batches: Mutex<Option<Batches>>,
}

impl fmt::Debug for Feed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Feed")
    }
}

impl PartitionStream for Feed {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let spent =
            || stream::iter([Err(internal_datafusion_err!("a feed was read twice"))]).boxed();
        let batches = self.batches.lock().take().unwrap_or_else(spent);
        Box::pin(RecordBatchStreamAdapter::new(Arc::clone(&self.schema), batches))
    }
}

/// The work of one partition, or of one of the files that its input has been split into.
#[derive(Clone)]
struct Job {
    operator: Plan,
    partition: usize,
    context: Arc<TaskContext>,
    metrics: ExecutionPlanMetricsSet,
    /// How often its rows have been split.
    spills: u64,
}

impl Job {
    fn input_schema(&self) -> SchemaRef {
        self.operator.children()[0].schema()
    }

    fn gather(&self) -> Gathered {
        let memory = MemoryConsumer::new(format!("Bulk[{}]", self.partition));
        let memory = memory.register(self.context.memory_pool());
        Gathered { batches: Vec::new(), rows: 0, memory, context: Arc::clone(&self.context) }
    }

    fn output(self, mut input: Batches) -> BoxFuture<'static, Result<Batches>> {
        let output = async move {
            let (mut gathered, mut fits) = (self.gather(), true);
            while fits && let Some(batch) = input.try_next().await? {
                fits = gathered.add(batch)?;
            }
            let sort = self.operator.downcast_ref::<SortExec>();
            let is_small = fits && gathered.rows < LEAST_ROWS;
            if fits && !is_small {
                if let Some(sort) = sort {
                    if let Some(order) = keys::order(sort.expr(), &gathered)? {
                        return Ok(keys::in_order(gathered, order));
                    }
                } else if let Some(aggregate) = self.operator.downcast_ref()
                    && let Some(groups) = ranks::aggregate(aggregate, &gathered)?
                {
                    return Ok(ranks::in_batches(groups, gathered));
                } else if let Some(hash_partitions) = hash_partitions::deal(&self, &gathered)? {
                    return Ok(hash_partitions::aggregate(
                        self.operator,
                        gathered,
                        hash_partitions,
                    ));
                }
            }
            let rest = stream::iter((!fits).then_some(input)).flatten().map(|it| unsliced(it?));
            let all = gathered.into_stream().chain(rest).boxed();
            if sort.is_none() && !is_small && self.spills < MOST_SPILLS {
                return spill::aggregate(self, all).await;
            }
            Ok(run_on(&self.operator, all, &self.context)?.boxed())
        };
        output.boxed()
    }
}

impl DisplayAs for BulkExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        self.operator.fmt_as(format, f)
    }
}

impl ExecutionPlan for BulkExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let input = self.children()[0].execute(partition, Arc::clone(&context))?;
        let (operator, metrics) = (Arc::clone(&self.operator), self.metrics.clone());
        let job = Job { operator, partition, context, metrics, spills: 0 };
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let batches = stream::once(job.output(input.boxed())).try_flatten();
        let batches = batches.map_ok(move |batch| batch.record_output(&metrics));
        Ok(make_cooperative(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches))))
    }

    fn name(&self) -> &str {
        self.operator.name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.operator.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.operator.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        with_children(Arc::clone(&self.operator), children).map(BulkExec::of)
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.operator.apply_expressions(visit)
    }
}
