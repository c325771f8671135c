//! One task's part of an operator that has two outputs: its finished rows, and its [boundaries](super::by_time).
//!
//! It is the boundaries that are pulled, and they push the finished rows. So the boundaries are whole even if
//! what reads those has had enough.

use std::sync::Arc;

use apiary_exec::scan::{VectorStream, Vectors, coalesced};
use apiary_planner::optimizer::fusion::{VectorSourceExec, vectors_of};
use apiary_planner::optimizer::series_order::{Splits, Stretch};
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
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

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
    finished: Vec<mpsc::Sender<Vectors>>,
    may_start: CancellationToken,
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
        let (senders, receivers): (Vec<_>, Vec<_>) =
            (0..partitions).map(|_| mpsc::channel(1)).unzip();
        // The input may refer to scalar subqueries, which the operators above work out first.
        let may_start = CancellationToken::new();
        let (start, receivers) = (may_start.clone().drop_guard(), OneEach::of(receivers));
        let finished = VectorSourceExec::like(like, move |partition| {
            start.token().cancel();
            let mut receiver = receivers.take(partition)?;
            let batches = futures::stream::poll_fn(move |context| {
                receiver.poll_recv(context).map(|batch| batch.map(Ok))
            });
            Ok(Box::pin(batches))
        });
        Ok((Fork { keys, schema, source, finished: senders, may_start }, finished))
    }

    /// The plan that yields the boundaries. It must be run beside the other, and if it fails, that one's
    /// rows are not all there.
    pub(super) fn boundaries(self, joins: Joins, context: Arc<TaskContext>) -> Plan {
        let Fork { schema, source, finished, may_start, .. } = self;
        // It is made ready only when its turn comes, and is let go of by the last partition to end.
        let of_task = Arc::clone(&context);
        let ready = async move {
            may_start.cancelled().await;
            let (input, split) = source(joins)?;
            Result::<_>::Ok((
                ready_to_run(input, joins, &of_task).await?,
                Arc::<Split>::from(split),
            ))
        };
        let (ready, partitions) =
            (ready.map(|it| it.map_err(Arc::new)).boxed().shared(), finished.len());
        let ends = OneEach::of(finished.into_iter().map(|it| (it, ready.clone())));
        let like: Plan = Arc::new(EmptyExec::new(Arc::clone(&schema)));
        InputExec::like(&like, partitions, move |partition, _| {
            let ((finished, ready), context) = (ends.take(partition)?, Arc::clone(&context));
            let batches = async_stream::try_stream! {
                let (input, split) = ready.await.map_err(DataFusionError::Shared)?;
                // A sort without keys to deal by has one partition.
                if partition < input.output_partitioning().partition_count() {
                    let rows = vectors_of(&input, partition, Arc::clone(&context))?;
                    let mut splits = split((rows, partition), &context)?;
                    while let Some((done, boundaries)) = splits.try_next().await? {
                        if let Some(done) = done.filter(|it| it.rows > 0) {
                            finished.send(done).await.ok();
                        }
                        if let Some(boundaries) = boundaries {
                            yield boundaries;
                        }
                    }
                }
                drop((finished, input));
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
    fn of(all: impl IntoIterator<Item = T>) -> Self {
        OneEach(Mutex::new(all.into_iter().map(Some).collect()))
    }

    fn take(&self, partition: usize) -> Result<T> {
        let own = self.0.lock().get_mut(partition).and_then(Option::take);
        own.ok_or_else(|| internal_datafusion_err!("a window with seams can be read only once"))
    }
}
