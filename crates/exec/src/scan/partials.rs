//! How a query opens a [kept partial result](apiary_upkeep::partials), and how it comes to write one.
//!
//! [`Keep`] is an operator that passes cells on and holds a copy. Once all of its input has ended,
//! and not before, the copy is written in the background. No query waits for that, or fails by it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use apiary_table::TableName;
use apiary_upkeep::partials::{Extent, Found, Name, Partials, Shape, Sources};
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use async_trait::async_trait;
use datafusion::catalog::Session;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchemaRef, Result};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{
    Expr, Extension, LogicalPlan, UserDefinedLogicalNode, UserDefinedLogicalNodeCore,
};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, PlanProperties,
};
use datafusion::physical_planner::{ExtensionPlanner, PhysicalPlanner};
use futures::TryStreamExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Reader, ScanFile};
use crate::runtime::batches::{conform, without_views};

/// Cells that take more memory than this are not kept.
pub const MOST_BYTES: usize = 32 << 20;

/// The file that `found` is, and the rows that it stands for; or `None` if it cannot be read.
pub async fn open(reader: &Reader, found: &Found) -> Option<(ScanFile, Extent)> {
    let key = found.name.to_string().into();
    let file = ScanFile::unchecked(key, found.size_bytes, found.name.cells);
    let footer = reader.footer(&file).await?;
    let sources = Sources::in_footer(&file.key, footer.metadata())?;
    Some((file, sources.extent))
}

/// A partial result that is to be written.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Hash, Serialize, Deserialize)]
pub struct Intent {
    pub table: TableName,
    pub shape: Shape,
    pub sources: Sources,
    /// About how many rows it spares a query.
    pub source_rows: u64,
    /// What all the partials of the table may take.
    pub room_bytes: u64,
}

/// Yields its input, which must be exactly the cells of its intent.
#[derive(Debug, PartialEq, Eq, PartialOrd, Hash)]
pub struct Keep {
    input: LogicalPlan,
    intent: Option<Arc<Intent>>,
}

impl Keep {
    pub fn plan(input: LogicalPlan, intent: Intent) -> LogicalPlan {
        let node = Arc::new(Keep { input, intent: Some(Arc::new(intent)) });
        LogicalPlan::Extension(Extension { node })
    }
}

impl UserDefinedLogicalNodeCore for Keep {
    fn name(&self) -> &str {
        "Keep"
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
        f.write_str("Keep")
    }

    /// DataFusion pushes a condition that names no column, such as `(SELECT ...) > 0`, through any
    /// operator. What passes it is not all of the cells.
    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        let input = inputs.swap_remove(0);
        let intent = self.intent.clone().filter(|_| !matches!(input, LogicalPlan::Filter(_)));
        Ok(Keep { input, intent })
    }
}

/// Makes a [`Keep`] into an operator.
pub struct PlanKeep;

#[async_trait]
impl ExtensionPlanner for PlanKeep {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        inputs: &[Arc<dyn ExecutionPlan>],
        _: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        Ok(node.as_any().downcast_ref().map(|Keep { intent, .. }| match intent {
            Some(intent) => KeepExec::on(Arc::clone(&inputs[0]), Arc::clone(intent)),
            None => Arc::clone(&inputs[0]),
        }))
    }
}

/// It has to see all of its input, so it must never be among the operators that tasks can share.
#[derive(Debug)]
struct KeepExec {
    input: Arc<dyn ExecutionPlan>,
    intent: Arc<Intent>,
    /// Of each partition that has ended. An operator that is short of memory may read one again.
    ended: Arc<Mutex<BTreeMap<usize, Held>>>,
    /// The bytes of all the cells that have passed.
    seen_bytes: Arc<AtomicUsize>,
}

/// Copies of cells, and the memory that they are charged.
#[derive(Debug)]
struct Held {
    batches: Vec<RecordBatch>,
    reservation: MemoryReservation,
}

impl Held {
    /// `None` if there is no room for `batch` too.
    fn with(mut self, batch: &RecordBatch, seen_bytes: &AtomicUsize) -> Option<Held> {
        let batch = conform(batch.clone(), &without_views(&batch.schema())).ok()?;
        let columns = batch.columns().iter().map(|it| it.to_data().get_slice_memory_size().ok());
        let bytes = columns.sum::<Option<usize>>()?;
        (seen_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes <= MOST_BYTES).then_some(())?;
        // They are copied once more, to be sorted.
        self.reservation.try_grow(2 * bytes).ok()?;
        self.batches.push(batch);
        Some(self)
    }
}

impl KeepExec {
    fn on(input: Arc<dyn ExecutionPlan>, intent: Arc<Intent>) -> Arc<dyn ExecutionPlan> {
        Arc::new(KeepExec { input, intent, ended: Arc::default(), seen_bytes: Arc::default() })
    }
}

impl DisplayAs for KeepExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "KeepExec: table={}", self.intent.table)
    }
}

impl ExecutionPlan for KeepExec {
    fn name(&self) -> &str {
        "KeepExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(KeepExec::on(children.swap_remove(0), Arc::clone(&self.intent)))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let mut batches = self.input.execute(partition, Arc::clone(&context))?;
        let Some(partials) = context.session_config().get_extension::<Partials>() else {
            return Ok(batches);
        };
        let partitions = self.input.output_partitioning().partition_count();
        let (intent, ended) = (Arc::clone(&self.intent), Arc::clone(&self.ended));
        let seen_bytes = Arc::clone(&self.seen_bytes);
        let none = RecordBatch::new_empty(without_views(&self.schema()));
        let reservation = MemoryConsumer::new("Keep").register(context.memory_pool());
        let batches = async_stream::try_stream! {
            let mut held = Some(Held { batches: vec![none], reservation });
            while let Some(batch) = batches.try_next().await? {
                held = held.and_then(|held| held.with(&batch, &seen_bytes));
                yield batch;
            }
            let mut ended = ended.lock();
            ended.extend(held.map(|held| (partition, held)));
            if ended.len() == partitions {
                write(&partials, intent, std::mem::take(&mut *ended).into_values().collect());
            }
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

fn write(partials: &Partials, intent: Arc<Intent>, held: Vec<Held>) {
    let periods = intent.sources.extent.periods();
    let Some((&first, &last)) = periods.first().zip(periods.last()) else { return };
    let name = Name {
        table: intent.table.clone(),
        shape: intent.shape,
        periods: first..=last,
        cells: held.iter().flat_map(|it| &it.batches).map(|it| it.num_rows() as u64).sum(),
        source_rows: intent.source_rows,
        nonce: partials.nonce(),
    };
    let key = name.to_string();
    partials.keep_later(name, intent.room_bytes, move || {
        let encoded = encode(held, key, &intent.sources);
        encoded.inspect_err(|error| tracing::warn!(%error, "cannot encode cells")).ok()
    });
}

fn encode(mut held: Vec<Held>, key: String, sources: &Sources) -> Result<bytes::Bytes> {
    let batches: Vec<_> = held.iter_mut().flat_map(|it| std::mem::take(&mut it.batches)).collect();
    let cells = concat_batches(&batches[0].schema(), &batches)?;
    drop(batches);
    Ok(sources.encode(key, &cells)?)
}
