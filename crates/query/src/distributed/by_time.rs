//! Sharing a scan in series order among tasks by time.
//!
//! Tasks that have whole series must download them. Tasks that have [tiles](super::tiles) each
//! read what they would in any other scan, and find that on their cards. That suits operators
//! that look only at rows of one instant or one bucket of time. A window with a frame of time is given the
//! rows of a margin too, and those are then left out. If a window reaches only a few rows, its tasks put
//! aside the [`Boundaries`] of their stretches, and one more stage runs the same operators on those:
//!
//! ```text
//! UnionExec
//!   Shuffle of stage 0                        Shuffle of stage 1
//!     AggregateExec: Partial                    AggregateExec: Partial
//!       All but the boundaries                         FilterExec: is unfinished
//!         SeriesWindowExec: lag(x)                  SortedWindowExec: lag(x)
//!           Some stretches of time to each task       SortExec
//!             ScanExec                                  Boundaries of stage 0
//! ```

use std::sync::Arc;

use apiary_exec::scan::{Stretches, Vectors};
use apiary_planner::optimizer::fusion::{VectorSourceExec, vectors_of};
use apiary_planner::optimizer::series_order::{Boundaries, boundaries_of};
use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::{DataType, TimestampMicrosecondType};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ExecutionPlanProperties, replace_children_if_necessary as with_children,
};
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::Plan;
use super::input::InputExec;
use super::mark::{Mark, Sharing, stage_operators};

/// Whether the rows of `operator`, which is marked, come from a scan that is shared by time.
pub(super) fn is_shared_by_time(operator: &Plan) -> bool {
    let mut marks = stage_operators(operator).into_iter().filter_map(Mark::of);
    marks.any(|(mark, _)| matches!(mark, Mark::Scan { sharing: Sharing::ByTime { .. }, .. }))
}

/// Those of `rows` whose column `time` is among `times`.
pub(super) fn only_at(times: Stretches, time: usize, rows: Plan) -> Result<Plan> {
    let is_among = move |arguments: &[ColumnarValue]| {
        let (instants, mut contains) =
            (&ColumnarValue::values_to_arrays(arguments)?[0], times.tester());
        let verdicts = BooleanArray::from_unary(
            instants.as_primitive::<TimestampMicrosecondType>(),
            &mut contains,
        );
        Ok(ColumnarValue::Array(Arc::new(verdicts)))
    };
    let (schema, immutable) = (rows.schema(), Volatility::Immutable);
    let types = vec![schema.field(time).data_type().clone()];
    let function =
        create_udf("is_own_time", types, DataType::Boolean, immutable, Arc::new(is_among));
    let arguments = vec![Arc::new(Column::new(schema.field(time).name(), time)) as _];
    let test = ScalarFunctionExpr::try_new(function.into(), arguments, &schema, Arc::default())?;
    Ok(Arc::new(FilterExec::try_new(Arc::new(test), rows)?))
}

/// The operators of `stage`, which end at `top`, run on its boundaries. `None` if it has none.
pub(super) fn mending(top: &Plan, stage: usize) -> Result<Option<Plan>> {
    match Mark::of(top) {
        Some((Mark::AllButBoundaries, window)) => {
            let (boundaries, partitions) =
                (boundaries(window)?, top.output_partitioning().partition_count());
            let none = Arc::new(EmptyExec::new(boundaries.schema()).with_partitions(partitions));
            boundaries.mend(Mark::Boundaries { stage }.on(none)).map(Some)
        }
        Some(_) => Ok(None),
        None => {
            let mut inputs: Vec<_> = top.children().into_iter().cloned().collect();
            for index in 0..inputs.len() {
                if let Some(mending) = mending(&inputs[index], stage)? {
                    inputs[index] = mending;
                    return with_children(Arc::clone(top), inputs).map(Some);
                }
            }
            Ok(None)
        }
    }
}

fn boundaries(window: &Plan) -> Result<Boundaries> {
    boundaries_of(window).ok_or_else(|| internal_datafusion_err!("a mark has lost its window"))
}

type Senders = Mutex<Vec<Option<mpsc::Sender<Vectors>>>>;

/// One task's part of a window, which has two outputs. It is the boundaries that are pulled, and they push
/// the finished rows. So the boundaries are whole even if what reads those has had enough.
pub(super) struct Fork {
    pub(super) boundaries: Boundaries,
    /// To be given to [`Fork::boundaries_of`], once it is ready to run.
    pub(super) window: Plan,
    finished: Senders,
    may_start: CancellationToken,
}

impl Fork {
    /// `window` over `input`, and the plan that yields its finished rows.
    pub(super) fn new(window: &Plan, input: Plan, starts: Vec<i64>) -> Result<(Fork, Plan)> {
        let partitions = window.output_partitioning().partition_count();
        let channels = (0..partitions).map(|_| mpsc::channel(1)).map(|(a, b)| (Some(a), Some(b)));
        let (senders, receivers): (Vec<_>, Vec<_>) = channels.unzip();
        // The input may refer to scalar subqueries, which the operators above work out first.
        let may_start = CancellationToken::new();
        let (start, receivers) = (may_start.clone().drop_guard(), Mutex::new(receivers));
        let finished = VectorSourceExec::like(window, move |partition| {
            start.token().cancel();
            let mut receiver = take_once(&receivers, partition)?;
            let batches = futures::stream::poll_fn(move |context| {
                receiver.poll_recv(context).map(|batch| batch.map(Ok))
            });
            Ok(Box::pin(batches))
        });
        let boundaries = boundaries(window)?;
        let window = boundaries.by_stretches(input, starts)?;
        Ok((Fork { boundaries, window, finished: Mutex::new(senders), may_start }, finished))
    }

    /// The plan that yields the boundaries. It must be run beside the other, and if it fails, that one's
    /// rows are not all there.
    pub(super) fn boundaries_of(self, window: Plan, context: Arc<TaskContext>) -> Plan {
        let Fork { boundaries, finished, may_start, .. } = self;
        let partitions = window.output_partitioning().partition_count();
        let like: Plan = Arc::new(EmptyExec::new(boundaries.schema()));
        InputExec::like(&like, partitions, move |partition, _| {
            let (finished, may_start) = (take_once(&finished, partition)?, may_start.clone());
            let (window, context, boundaries) =
                (window.clone(), context.clone(), boundaries.clone());
            let schema = boundaries.schema();
            let batches = async_stream::try_stream! {
                may_start.cancelled().await;
                let mut batches = vectors_of(&window, partition, context)?;
                while let Some(batch) = batches.try_next().await? {
                    let (done, boundaries) = boundaries.split(&batch)?;
                    if let Some(done) = done {
                        finished.send(done).await.ok();
                    }
                    if let Some(boundaries) = boundaries {
                        yield boundaries;
                    }
                }
                drop(finished);
            };
            let batches = RecordBatchStreamAdapter::new(schema, batches);
            Ok(Box::pin(batches) as SendableRecordBatchStream)
        })
    }
}

fn take_once<T>(ends: &Mutex<Vec<Option<T>>>, partition: usize) -> Result<T> {
    let end = ends.lock().get_mut(partition).and_then(Option::take);
    end.ok_or_else(|| internal_datafusion_err!("a window with seams can be read only once"))
}
