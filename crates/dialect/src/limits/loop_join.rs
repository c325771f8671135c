//! A join without equal keys, whose left side may be larger than memory.
//!
//! DataFusion 55 has a way to spill such a join, which gives wrong rows: each thread decides by itself
//! which left rows had no match, the last right rows without one can be lost, and the left input is run a
//! second time. It cannot be switched off, so this operator runs in its place.
//!
//! The left side is read once, into memory or into a file. Each partition tries each of its right batches
//! against all of that, and so knows at once which of those rows have no match. The left rows that match
//! are flagged in one list for all partitions, and the last to finish yields what depends on it.

use std::fmt;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use apiary_exec::runtime::cancel;
use arrow::array::{
    Array, ArrayRef, BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array, new_null_array,
};
use arrow::compute::{concat_batches, take};
use arrow::datatypes::SchemaRef;
use datafusion::common::cast::as_boolean_array;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{DataFusionError, JoinSide, JoinType, Result, internal_datafusion_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, SpillFile, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter, build_join_schema};
use datafusion::physical_plan::metrics::{
    BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet, RecordOutput, SpillMetrics,
};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties,
    InputDistributionRequirements, PlanProperties, SpillManager,
    replace_children_if_necessary as with_children,
};
use futures::future::{BoxFuture, Shared};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};

use super::Plan;

type Batches = BoxStream<'static, Result<RecordBatch>>;
type Reading = Shared<BoxFuture<'static, Result<Arc<LeftSide>, Arc<DataFusionError>>>>;

/// Small batches are put together until they take this much, or have the rows of a full one.
const GATHERED_BYTES: usize = 1 << 20;

/// Yields the rows of `join`, and is that join to every rule that looks at it.
pub(super) struct LoopJoinExec {
    join: Plan,
    left: OnceLock<Reading>,
    metrics: ExecutionPlanMetricsSet,
}

impl LoopJoinExec {
    pub(super) fn in_place_of(join: Plan) -> Plan {
        if !join.is::<NestedLoopJoinExec>() {
            return join;
        }
        Arc::new(Self { join, left: OnceLock::new(), metrics: ExecutionPlanMetricsSet::new() })
    }
}

struct LeftSide {
    /// Its rows are these batches, or else in the file.
    batches: Vec<RecordBatch>,
    file: Option<Arc<dyn SpillFile>>,
    disk: SpillManager,
    /// A bit for each row, which is set once it has a match.
    matched: Vec<AtomicU64>,
    /// How many partitions have yet to finish.
    probers: AtomicUsize,
    _memory: MemoryReservation,
}

impl LeftSide {
    async fn read(
        input: Plan,
        probers: usize,
        metrics: SpillMetrics,
        context: Arc<TaskContext>,
    ) -> Result<LeftSide> {
        let disk = SpillManager::new(context.runtime_env(), metrics, input.schema());
        let memory = MemoryConsumer::new("LoopJoin").with_can_spill(true);
        let memory = memory.register(context.memory_pool());
        let batch_rows = context.session_config().batch_size();
        let mut input = gathered(input.execute(0, context)?, batch_rows);
        let (mut batches, mut file, mut rows) = (Vec::new(), None, 0);
        while let Some(batch) = input.try_next().await? {
            rows += batch.num_rows();
            if file.is_none() && memory.try_grow(get_record_batch_memory_size(&batch)).is_err() {
                file = Some(disk.create_in_progress_file("a join")?);
            }
            batches.push(batch);
            if let Some(file) = &mut file {
                batches.drain(..).try_for_each(|batch| file.append_batch(&batch).map(drop))?;
                memory.free();
            }
        }
        memory.grow(rows / 8);
        Ok(LeftSide {
            batches,
            file: file.map(|mut file| file.finish()).transpose()?.flatten(),
            disk,
            matched: (0..rows.div_ceil(64)).map(|_| AtomicU64::new(0)).collect(),
            probers: AtomicUsize::new(probers),
            _memory: memory,
        })
    }

    /// Each batch, after the number of its first row.
    fn scan(&self) -> Result<impl Stream<Item = Result<(usize, RecordBatch)>> + use<>> {
        let batches: Batches = match &self.file {
            Some(file) => {
                self.disk.read_spill_as_stream_unbuffered(Arc::clone(file), None)?.boxed()
            }
            None => stream::iter(self.batches.clone()).map(Ok).boxed(),
        };
        let mut next = 0;
        Ok(batches.map_ok(move |batch| {
            next += batch.num_rows();
            (next - batch.num_rows(), batch)
        }))
    }

    fn is_matched(&self, row: usize) -> bool {
        self.matched[row / 64].load(Relaxed) & (1 << (row % 64)) != 0
    }

    fn note_matched(&self, row: usize) {
        // Writing every time would pass the flags to and fro between processors.
        if !self.is_matched(row) {
            self.matched[row / 64].fetch_or(1 << (row % 64), Relaxed);
        }
    }
}

/// The rows of `input`, in batches that are not needlessly small and never empty.
fn gathered(mut input: SendableRecordBatchStream, batch_rows: usize) -> Batches {
    let batches = async_stream::try_stream! {
        let (mut held, mut rows, mut bytes) = (Vec::new(), 0, 0);
        while let Some(batch) = input.try_next().await? {
            (rows, bytes) = (rows + batch.num_rows(), bytes + batch.get_array_memory_size());
            held.push(batch);
            if rows > 0 && (2 * rows >= batch_rows || bytes >= GATHERED_BYTES) {
                (rows, bytes) = (0, 0);
                yield concat_batches(&input.schema(), &std::mem::take(&mut held))?;
            }
        }
        if rows > 0 {
            yield concat_batches(&input.schema(), &held)?;
        }
    };
    batches.boxed()
}

/// What a join does with its rows.
struct Shape {
    kind: JoinType,
    filter: Option<JoinFilter>,
    schema: SchemaRef,
    columns: Vec<ColumnIndex>,
    batch_rows: usize,
}

impl Shape {
    fn join(
        self,
        left: Arc<LeftSide>,
        right: SendableRecordBatchStream,
    ) -> impl Stream<Item = Result<RecordBatch>> {
        use JoinType::{Full, Inner, Left, Right};
        let yields_pairs = matches!(self.kind, Inner | Left | Right | Full);
        // The file is read once for each batch.
        let mut right =
            if left.file.is_some() { gathered(right, self.batch_rows) } else { right.boxed() };
        async_stream::try_stream! {
            while let Some(right) = right.try_next().await? {
                if right.num_rows() == 0 {
                    continue;
                }
                let mut matched = vec![false; right.num_rows()];
                let step = (self.batch_rows / right.num_rows()).max(1);
                for await batch in left.scan()? {
                    let (first, batch) = batch?;
                    let (mut lefts, mut rights) = (Vec::new(), Vec::new());
                    for start in (0..batch.num_rows()).step_by(step) {
                        cancel::check()?;
                        tokio::task::consume_budget().await;
                        let end = batch.num_rows().min(start + step);
                        self.for_each_match(&batch.slice(start, end - start), &right, |ours, theirs| {
                            left.note_matched(first + start + ours);
                            matched[theirs] = true;
                            if yields_pairs {
                                lefts.push((start + ours) as u32);
                                rights.push(theirs as u32);
                            }
                        })?;
                        if !lefts.is_empty() && (end == batch.num_rows() || 2 * lefts.len() >= self.batch_rows) {
                            let [lefts, rights] = [&mut lefts, &mut rights].map(|it| UInt32Array::from(std::mem::take(it)));
                            yield pairs(&self.schema, &self.columns, (&batch, &lefts), (&right, &rights))?;
                        }
                    }
                }
                if let Some(rows) = self.singles(JoinSide::Right, &right, matched)? {
                    yield rows;
                }
            }
            if self.keeps(JoinSide::Left) != [false; 2] && left.probers.fetch_sub(1, AcqRel) == 1 {
                for await batch in left.scan()? {
                    let (first, batch) = batch?;
                    let matched = (first..first + batch.num_rows()).map(|row| left.is_matched(row));
                    if let Some(rows) = self.singles(JoinSide::Left, &batch, matched.collect())? {
                        yield rows;
                    }
                }
            }
        }
    }

    /// Calls `note` with the numbers of each two rows that meet the condition.
    fn for_each_match(
        &self,
        left: &RecordBatch,
        right: &RecordBatch,
        mut note: impl FnMut(usize, usize),
    ) -> Result<()> {
        let (height, width) = (left.num_rows(), right.num_rows());
        let Some(filter) = &self.filter else {
            (0..height * width).for_each(|pair| note(pair / width, pair % width));
            return Ok(());
        };
        let (mut lefts, mut rights) = (Vec::new(), Vec::new());
        for row in 0..height as u32 {
            lefts.resize(lefts.len() + width, row);
            rights.extend(0..width as u32);
        }
        let (lefts, rights) = (UInt32Array::from(lefts), UInt32Array::from(rights));
        let column = |column: &ColumnIndex| match column.side {
            JoinSide::Left => take(left.column(column.index), &lefts, None),
            _ if height == 1 => Ok(Arc::clone(right.column(column.index))),
            _ => take(right.column(column.index), &rights, None),
        };
        let columns = filter.column_indices().iter().map(column).collect::<Result<_, _>>()?;
        let all = batch_of(filter.schema(), columns, lefts.len())?;
        let passes = filter.expression().evaluate(&all)?.into_array(all.num_rows())?;
        if passes.logical_null_count() < passes.len() {
            let passes = as_boolean_array(&passes)?;
            for pair in passes.values().set_indices().filter(|&pair| passes.is_valid(pair)) {
                note(lefts.value(pair) as usize, rights.value(pair) as usize);
            }
        }
        Ok(())
    }

    /// Whether a row of `side` is yielded by itself if it has no match, and whether if it has one.
    fn keeps(&self, side: JoinSide) -> [bool; 2] {
        use JoinType::*;
        match (side, self.kind) {
            (JoinSide::Left, Left | LeftAnti | Full) => [true, false],
            (JoinSide::Right, Right | RightAnti | Full) => [true, false],
            (JoinSide::Left, LeftSemi) | (JoinSide::Right, RightSemi) => [false, true],
            (JoinSide::Left, LeftMark) | (JoinSide::Right, RightMark) => [true, true],
            _ => [false, false],
        }
    }

    /// Those `rows` of `side` that are yielded by themselves, if any are.
    fn singles(
        &self,
        side: JoinSide,
        rows: &RecordBatch,
        matched: Vec<bool>,
    ) -> Result<Option<RecordBatch>> {
        let keeps = self.keeps(side);
        let kept = (0..matched.len()).filter(|&row| keeps[usize::from(matched[row])]);
        let kept = UInt32Array::from_iter_values(kept.map(|row| row as u32));
        if kept.is_empty() {
            return Ok(None);
        }
        let marks = BooleanArray::from(matched);
        let columns = self.columns.iter().zip(self.schema.fields()).map(|(column, field)| {
            match column.side {
                JoinSide::None => take(&marks, &kept, None),
                _ if column.side == side => take(rows.column(column.index), &kept, None),
                _ => Ok(new_null_array(field.data_type(), kept.len())),
            }
        });
        batch_of(&self.schema, columns.collect::<Result<_, _>>()?, kept.len()).map(Some)
    }
}

/// The `columns` of the chosen rows of two batches, side by side.
fn pairs(
    schema: &SchemaRef,
    columns: &[ColumnIndex],
    left: (&RecordBatch, &UInt32Array),
    right: (&RecordBatch, &UInt32Array),
) -> Result<RecordBatch> {
    let columns = columns.iter().map(|column| {
        let (batch, rows) = if column.side == JoinSide::Left { left } else { right };
        take(batch.column(column.index), rows, None)
    });
    batch_of(schema, columns.collect::<Result<_, _>>()?, left.1.len())
}

fn batch_of(schema: &SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(Arc::clone(schema), columns, &options)?)
}

impl fmt::Debug for LoopJoinExec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}

impl DisplayAs for LoopJoinExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        self.join.fmt_as(format, f)
    }
}

impl ExecutionPlan for LoopJoinExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let join = (self.join.downcast_ref::<NestedLoopJoinExec>())
            .filter(|join| join.left().output_partitioning().partition_count() == 1)
            .ok_or_else(|| internal_datafusion_err!("the left side of a loop join is not whole"))?;
        let left = self.left.get_or_init(|| {
            let probers = join.right().output_partitioning().partition_count();
            let metrics = SpillMetrics::new(&self.metrics, partition);
            let read = LeftSide::read(Arc::clone(join.left()), probers, metrics, context.clone());
            read.map_ok(Arc::new).map_err(Arc::new).boxed().shared()
        });
        let kind = *join.join_type();
        let (_, mut columns) =
            build_join_schema(&join.left().schema(), &join.right().schema(), &kind);
        if let Some(chosen) = join.projection() {
            columns = chosen.iter().map(|&index| columns[index].clone()).collect();
        }
        let (filter, batch_rows) = (join.filter().cloned(), context.session_config().batch_size());
        let shape = Shape { kind, filter, schema: self.schema(), columns, batch_rows };
        let right = join.right().execute(partition, context)?;
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let joined = (left.clone().map_err(DataFusionError::Shared))
            .map_ok(move |left| shape.join(left, right))
            .try_flatten_stream();
        let joined = Box::pin(RecordBatchStreamAdapter::new(self.schema(), joined));
        let joined = gathered(joined, batch_rows).map_ok(move |it| it.record_output(&metrics));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), joined)))
    }

    fn name(&self) -> &str {
        self.join.name()
    }

    fn downcast_delegate(&self) -> Option<&dyn ExecutionPlan> {
        Some(&*self.join)
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.join.properties()
    }

    fn input_distribution_requirements(&self) -> InputDistributionRequirements {
        self.join.input_distribution_requirements()
    }

    fn children(&self) -> Vec<&Plan> {
        self.join.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        with_children(Arc::clone(&self.join), children).map(Self::in_place_of)
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.join.apply_expressions(visit)
    }
}
