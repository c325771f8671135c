//! Windows that look to the end of their partition, one partition at a time.
//!
//! ```text
//! SELECT cume_dist() OVER (PARTITION BY sensor ORDER BY moisture) FROM readings
//!
//! WindowAggExec: cume_dist()           =>   PartitionWindowAggExec: cume_dist()
//!   SortExec: [sensor, moisture]              SortExec: [sensor, moisture]
//! ```
//!
//! DataFusion's operator keeps all of its input, declares none of it, and finally copies it in one step
//! that nothing can interrupt. But that input is sorted, so a partition can be answered as soon as the
//! next begins. Then only the largest has to fit in memory, and it is declared first.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use apiary_exec::runtime::cancel;
use apiary_exec::runtime::meter::Meter;
use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{concat, concat_batches};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::utils::evaluate_partition_ranges;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::window::StandardWindowExpr;
use datafusion::physical_expr::{OrderingRequirements, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_plan::metrics::{
    BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet, RecordOutput,
};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::{WindowAggExec, WindowExpr};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, InputDistributionRequirements, PlanProperties,
    replace_children_if_necessary as with_children,
};
use futures::TryStreamExt;

use super::Plan;

/// The rows, and their copy in one batch.
const COPIES: usize = 2;
/// An answer of each call for each row, and its copy.
const ANSWER_BYTES: usize = 16;

/// Has the same input, needs and output as its `original`.
#[derive(Debug)]
pub struct PartitionWindowAggExec {
    pub original: Plan,
    metrics: ExecutionPlanMetricsSet,
}

impl PartitionWindowAggExec {
    /// `None` unless `operator` is DataFusion's window over whole partitions.
    pub(super) fn in_place_of(operator: &Plan) -> Option<Plan> {
        let ours = || Self { original: Arc::clone(operator), metrics: Default::default() };
        operator.is::<WindowAggExec>().then(|| Arc::new(ours()) as Plan)
    }
}

/// The rows that wait for the end of their partition.
struct Waiting {
    window: Plan,
    calls: Vec<Arc<dyn WindowExpr>>,
    keys: Vec<PhysicalSortExpr>,
    batches: Vec<RecordBatch>,
    memory: MemoryReservation,
    meter: Meter,
}

impl Waiting {
    fn new(window: &Plan, partition: usize, context: &TaskContext) -> Result<Waiting> {
        let original: &WindowAggExec = window.downcast_ref().expect("no other is replaced");
        let consumer = MemoryConsumer::new(format!("Window[{partition}]"));
        Ok(Waiting {
            window: Arc::clone(window),
            calls: original.window_expr().to_vec(),
            keys: original.partition_by_sort_keys()?,
            batches: Vec::new(),
            memory: consumer.register(context.memory_pool()),
            meter: Meter::new(partition, context),
        })
    }

    fn partitions(&self, rows: &RecordBatch) -> Result<Vec<Range<usize>>> {
        let keys = self.keys.iter().map(|key| key.evaluate_to_sort_column(rows));
        evaluate_partition_ranges(rows.num_rows(), &keys.collect::<Result<Vec<_>>>()?)
    }

    /// The row of `batch`, which has some, at which its last partition begins. `None` if that began earlier.
    fn last_beginning(&self, batch: &RecordBatch) -> Result<Option<usize>> {
        if let [_, .., last] = &self.partitions(batch)?[..] {
            return Ok(Some(last.start));
        }
        let Some(earlier) = self.batches.last() else { return Ok(None) };
        let boundary = [earlier.slice(earlier.num_rows() - 1, 1), batch.slice(0, 1)];
        Ok((self.partitions(&concat_batches(&batch.schema(), &boundary)?)?.len() > 1).then_some(0))
    }

    fn push(&mut self, rows: RecordBatch) -> Result<()> {
        if rows.num_rows() == 0 {
            return Ok(());
        }
        let mut bytes = rows.num_rows() * self.calls.len() * ANSWER_BYTES;
        for column in rows.columns() {
            bytes += COPIES * column.to_data().get_slice_memory_size()?;
        }
        self.memory.try_grow(bytes)?;
        self.batches.push(rows);
        Ok(())
    }

    /// Takes all the rows, which are whole partitions, and gives them with their answers.
    fn answer(&mut self) -> Result<RecordBatch> {
        let Some(schema) = self.batches.first().map(RecordBatch::schema) else {
            return Ok(RecordBatch::new_empty(self.window.schema()));
        };
        let rows = concat_batches(&schema, &std::mem::take(&mut self.batches))?;
        let partitions = self.partitions(&rows)?;
        let mut columns = rows.columns().to_vec();
        for call in &self.calls {
            columns.push(self.evaluate(call.as_ref(), &rows, &partitions)?);
        }
        Ok(RecordBatch::try_new(self.window.schema(), columns)?)
    }

    fn evaluate(
        &self,
        call: &dyn WindowExpr,
        rows: &RecordBatch,
        partitions: &[Range<usize>],
    ) -> Result<ArrayRef> {
        let method = Method::of(call)?;
        let most_rows = partitions.iter().map(Range::len).max().unwrap_or(0);
        let working_memory = self.memory.new_empty();
        working_memory.try_grow(most_rows * method.bytes_per_row())?;
        let answer = |partition: &Range<usize>| {
            cancel::check()?;
            let repeats = if method == Method::Once { partition.len() } else { 1 };
            let rows = rows.slice(partition.start, partition.len());
            self.meter.repeating(repeats).during(|| call.evaluate(&rows))
        };
        let answers = partitions.iter().map(answer).collect::<Result<Vec<_>>>()?;
        Ok(concat(&answers.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }

    /// Notes that the last answer has been passed on.
    fn release(&self) {
        self.memory.free();
        self.meter.reset();
    }
}

/// How DataFusion evaluates a call for a partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Method {
    /// One aggregate of all rows, repeated.
    Once,
    /// From a list of the groups of peers, at most.
    ByPeers,
    /// Into a list of one `ScalarValue` for each row.
    ByRows,
}

impl Method {
    fn of(call: &dyn WindowExpr) -> Result<Method> {
        if let Some(standard) = call.as_any().downcast_ref::<StandardWindowExpr>() {
            let evaluator = standard.get_standard_func_expr().create_evaluator()?;
            return Ok(if evaluator.uses_window_frame() {
                Method::ByRows
            } else {
                Method::ByPeers
            });
        }
        let frame = call.get_window_frame();
        let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
        Ok(if is_whole { Method::Once } else { Method::ByRows })
    }

    /// A list may have twice the room that it needs.
    fn bytes_per_row(self) -> usize {
        match self {
            Method::Once => 0,
            Method::ByPeers => 2 * size_of::<Range<usize>>(),
            Method::ByRows => 2 * size_of::<ScalarValue>(),
        }
    }
}

impl DisplayAs for PartitionWindowAggExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let calls = self.original.downcast_ref().into_iter().flat_map(WindowAggExec::window_expr);
        let names: Vec<_> = calls.map(|call| call.name()).collect();
        write!(f, "{}: [{}]", self.name(), names.join(", "))
    }
}

impl ExecutionPlan for PartitionWindowAggExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let mut waiting = Waiting::new(&self.original, partition, &context)?;
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let batch_rows = context.session_config().batch_size();
        let mut input = self.children()[0].execute(partition, context)?;
        let batches = async_stream::try_stream! {
            let mut has_ended = false;
            while !has_ended {
                let mut next_partition = None;
                match input.try_next().await? {
                    None => has_ended = true,
                    Some(batch) if batch.num_rows() == 0 => continue,
                    Some(batch) => {
                        let Some(start) = waiting.last_beginning(&batch)? else {
                            waiting.push(batch)?;
                            continue;
                        };
                        waiting.push(batch.slice(0, start))?;
                        next_partition = Some(batch.slice(start, batch.num_rows() - start));
                    }
                }
                let timer = metrics.elapsed_compute().timer();
                let answer = waiting.answer()?;
                timer.done();
                for first in (0..answer.num_rows()).step_by(2 * batch_rows) {
                    let rows = (answer.num_rows() - first).min(2 * batch_rows);
                    yield answer.slice(first, rows).record_output(&metrics);
                }
                waiting.release();
                next_partition.map_or(Ok(()), |rows| waiting.push(rows))?;
            }
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn name(&self) -> &str {
        "PartitionWindowAggExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.original.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.original.children()
    }

    fn required_input_ordering(&self) -> Vec<Option<OrderingRequirements>> {
        self.original.required_input_ordering()
    }

    fn input_distribution_requirements(&self) -> InputDistributionRequirements {
        self.original.input_distribution_requirements()
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        let original = with_children(Arc::clone(&self.original), children)?;
        Self::in_place_of(&original).ok_or_else(|| internal_datafusion_err!("a window has changed"))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.original.apply_expressions(visit)
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}
