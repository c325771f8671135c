//! One task's part of an operator that has two outputs: its finished rows, and its [boundaries](super::by_time).
//!
//! Whatever reads the finished rows runs the operator, so that it has them while they are in the processor's cache.
//! The boundaries go through a channel. If that reader has had enough, or never begins, the reader of the
//! boundaries runs the rest. So they are always whole.

use std::sync::Arc;

use apiary_exec::scan::{VectorStream, Vectors, coalesced};
use apiary_planner::optimizer::fusion::{VectorSourceExec, vectors_of};
use apiary_planner::optimizer::series_order::{Splits, Stretch};
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ExecutionPlanProperties, replace_children_if_necessary as with_children,
};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::by_time::{self, Keys};
use super::input::InputExec;
use super::islands::{COUNT, Islands, OPEN_GROUPS, labels_in};
use super::task::ready_to_run;
use super::{Joins, Plan};

const BATCH_ROWS: usize = 2_048;

/// Splits the rows of one partition.
type Split = dyn Fn((VectorStream, usize), &Arc<TaskContext>) -> Result<Splits> + Send + Sync;

/// Gives the rows to be split, and how, in a task that joins so.
type Source = dyn FnOnce(Joins) -> Result<(Plan, Box<Split>)> + Send + Sync;

pub(super) struct Fork {
    pub(super) keys: Keys,
    schema: SchemaRef,
    source: Box<Source>,
    partitions: usize,
    /// Shared with the plan that yields the finished rows, and then left to that.
    lanes: Arc<OneEach<Lane>>,
}

/// One partition of the operator, in the hands of the reader of its finished rows.
struct Lane {
    /// It has not begun until it is polled.
    splits: Splits,
    aside: mpsc::Sender<Result<RecordBatch>>,
    rest: Option<oneshot::Sender<Splits>>,
}

impl Lane {
    fn finished(mut self) -> VectorStream {
        let batches = async_stream::try_stream! {
            loop {
                // With room for them first, no boundaries are held here when this is dropped.
                let room = self.aside.clone().reserve_owned().await.ok();
                let (finished, aside) = match self.splits.next().await {
                    None => break,
                    Some(Ok((finished, aside))) => (Ok(finished), aside.map(Ok)),
                    Some(Err(error)) => {
                        let error = Arc::new(error);
                        let shared = || DataFusionError::Shared(Arc::clone(&error));
                        (Err(shared()), Some(Err(shared())))
                    }
                };
                if let Some((room, aside)) = room.zip(aside) {
                    room.send(aside);
                }
                if let Some(finished) = finished?.filter(|it| it.rows > 0) {
                    yield finished;
                }
            }
            drop(self);
        };
        batches.boxed()
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        let splits = std::mem::replace(&mut self.splits, stream::empty().boxed());
        self.rest.take().map(|rest| rest.send(splits));
    }
}

impl Fork {
    /// `window` over the `rows` of one `stretch`, which has this `number`, and the plan that yields its finished rows.
    pub(super) fn of_window(
        (window, set): (&Plan, usize),
        rows: Plan,
        (stretch, number): (Stretch, usize),
    ) -> Result<(Fork, Plan)> {
        let boundaries = by_time::boundaries(window)?;
        let label = move |mut rows: Vectors| {
            if let Some(counts) = rows.columns.last_mut().filter(|_| set == COUNT) {
                *counts = labels_in(number, counts)?;
            }
            Result::<_>::Ok(rows)
        };
        let source = move |joins| {
            // One that is stacked is given the order of the window below, as both sides of a seam must be.
            let is_sorted = joins == Joins::Merged;
            let rows =
                if is_sorted && !stretch.is_stacked { boundaries.sorted(rows)? } else { rows };
            let split = move |rows: (VectorStream, usize), context: &Arc<TaskContext>| {
                let splits =
                    boundaries.on_a_stretch(rows, Stretch { is_sorted, ..stretch }, context)?;
                let labelled = splits.map(move |split| {
                    let (finished, aside) = split?;
                    Ok((finished.map(label).transpose()?, aside))
                });
                Ok(labelled.boxed())
            };
            Ok((rows, Box::new(split) as Box<Split>))
        };
        Fork::new((window, set), Box::new(source), window)
    }

    /// The same for the `partial` aggregate of [islands](super::islands), over all of a task's `rows`.
    pub(super) fn of_open_groups(partial: &Plan, rows: Plan) -> Result<(Fork, Plan)> {
        let groups = with_children(Arc::clone(partial), vec![rows])?;
        let groups: Plan = Arc::new(CoalescePartitionsExec::new(groups));
        let (open, columns) = (Islands::of(partial)?.open_groups(), groups.schema());
        let split = move |(batches, _): (VectorStream, usize), context: &Arc<TaskContext>| {
            let memory = MemoryConsumer::new("OpenGroups").register(context.memory_pool());
            open.clone().split(batches, Arc::clone(&columns), memory)
        };
        let source = (Arc::clone(&groups), Box::new(split) as Box<Split>);
        Fork::new((partial, OPEN_GROUPS), Box::new(|_| Ok(source)), &groups)
    }

    /// The finished rows will have the columns and the partitions of `like`.
    fn new(
        (operator, set): (&Plan, usize),
        source: Box<Source>,
        like: &Plan,
    ) -> Result<(Fork, Plan)> {
        let (schema, keys) = by_time::schema_and_keys(operator, set)?;
        let partitions = like.output_partitioning().partition_count();
        let lanes = Arc::new(OneEach::<Lane>(Mutex::default()));
        let own = Arc::clone(&lanes);
        let finished = VectorSourceExec::like(like, move |it| own.take(it).map(Lane::finished));
        Ok((Fork { keys, schema, source, partitions, lanes }, finished))
    }

    /// The plan that yields the boundaries. It must be made before the other is run, and be run beside it.
    pub(super) fn boundaries(self, joins: Joins, context: Arc<TaskContext>) -> Plan {
        let Fork { schema, source, partitions, lanes, .. } = self;
        // The input is made ready only when its turn comes, after any scalar subqueries that it refers to.
        let of_task = Arc::clone(&context);
        let ready = async move {
            let (input, split) = source(joins)?;
            let input = ready_to_run(input, joins, &of_task).await?;
            Result::<_>::Ok((input, Arc::<Split>::from(split)))
        };
        let ready = ready.map(|it| it.map_err(Arc::new)).boxed().shared();
        let lane = |partition| {
            let (ready, context) = (ready.clone(), Arc::clone(&context));
            let splits = async_stream::try_stream! {
                let (input, split) = ready.await.map_err(DataFusionError::Shared)?;
                // A sort without keys to deal by has one partition.
                if partition < input.output_partitioning().partition_count() {
                    let rows = vectors_of(&input, partition, Arc::clone(&context))?;
                    for await split in split((rows, partition), &context)? {
                        yield split?;
                    }
                }
            };
            let ((aside, arriving), (rest, left)) = (mpsc::channel(1), oneshot::channel());
            let lane = Lane { splits: splits.fuse().boxed(), aside, rest: Some(rest) };
            (Some(lane), Some((arriving, left)))
        };
        let (all, ends): (Vec<_>, Vec<_>) = (0..partitions).map(lane).unzip();
        *lanes.0.lock() = all;
        let ends = OneEach(Mutex::new(ends));
        let like: Plan = Arc::new(EmptyExec::new(Arc::clone(&schema)));
        InputExec::like(&like, partitions, move |partition, _| {
            let (mut arriving, left) = ends.take(partition)?;
            let batches = async_stream::try_stream! {
                while let Some(boundaries) = arriving.recv().await {
                    yield boundaries?;
                }
                let rest = left.await.map_err(|_| internal_datafusion_err!("a window was lost"))?;
                for await split in rest {
                    if let (_, Some(boundaries)) = split? {
                        yield boundaries;
                    }
                }
            };
            // Most batches have a row or two, and each would become a frame.
            let batches = coalesced(batches, Arc::clone(&schema), BATCH_ROWS);
            let batches = RecordBatchStreamAdapter::new(Arc::clone(&schema), batches);
            Ok(Box::pin(batches) as SendableRecordBatchStream)
        })
    }
}

/// Something for each partition to take.
struct OneEach<T>(Mutex<Vec<Option<T>>>);

impl<T> OneEach<T> {
    fn take(&self, partition: usize) -> Result<T> {
        let own = self.0.lock().get_mut(partition).and_then(Option::take);
        own.ok_or_else(|| internal_datafusion_err!("a window with seams can be read only once"))
    }
}
