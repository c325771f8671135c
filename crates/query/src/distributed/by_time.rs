//! Sharing a scan in series order among tasks by time.
//!
//! Tasks that share it by series must each read every file, since a row group holds all series. By
//! time, each reads what it would in any other scan, and finds that in its cache. That suits operators
//! that look only at rows of one instant, and a window that reaches only a few rows. Its tasks put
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

use std::cmp::Reverse;
use std::num::Wrapping;
use std::sync::Arc;

use apiary_exec::scan::{Piece, ScanExec, Stretches};
use apiary_planner::optimizer::series_order::{Boundaries, boundaries_of};
use arrow::array::RecordBatch;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::empty::EmptyExec;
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
use super::proof::{self, Checksum};

/// A piece begins a stretch if it has at least one row for this many of the largest piece's.
const LARGE_ONE_IN: u64 = 4;

/// All of time, cut where the large pieces of a scan begin. A stretch goes to the task that has its
/// piece. Small files, such as those of late rows, are read in part by each task whose time they touch.
pub(super) struct Timeline {
    /// In order. The first is the earliest instant that there is.
    starts: Vec<i64>,
    pieces: Vec<Piece>,
}

impl Timeline {
    pub(super) fn new(scan: &ScanExec, pieces: &[Piece]) -> Timeline {
        let mut in_order = Vec::from_iter(pieces.iter().map(|it| (scan.start_of(it), it)));
        in_order.sort_by_key(|&(start, piece)| (start, Reverse(piece.effort_rows())));
        let largest = pieces.iter().map(Piece::effort_rows).max().unwrap_or(0);
        let (mut timeline, mut rows) = (Timeline { starts: Vec::new(), pieces: Vec::new() }, 0);
        for (start, piece) in in_order {
            let is_large = piece.effort_rows() * LARGE_ONE_IN >= largest;
            let begins = |last: &i64| start > *last && (is_large || rows >= 2 * largest);
            if timeline.starts.last().is_none_or(begins) {
                timeline.starts.push(if timeline.starts.is_empty() { i64::MIN } else { start });
                timeline.pieces.push(piece.clone());
                rows = 0;
            }
            rows += piece.effort_rows();
        }
        timeline
    }

    /// The times of the task that has the pieces `own`, and its [share](proof::share) of the scan.
    pub(super) fn part(&self, own: &[Piece]) -> (Stretches, Checksum) {
        let (mut times, mut share, all) = (Vec::new(), Wrapping(0), self.starts.len());
        for number in (0..all).filter(|&number| own.contains(&self.pieces[number])) {
            times.push(self.starts[number]..*self.starts.get(number + 1).unwrap_or(&i64::MAX));
            share += proof::share(number..number + 1, all);
        }
        (times.into_iter().collect(), share)
    }

    pub(super) fn into_starts(self) -> Vec<i64> {
        self.starts
    }
}

/// Whether the rows of `operator`, which is marked, come from a scan that is shared by time.
pub(super) fn is_shared_by_time(operator: &Plan) -> bool {
    let mut marks = stage_operators(operator).into_iter().filter_map(Mark::of);
    marks.any(|(mark, _)| matches!(mark, Mark::Scan { sharing: Sharing::ByTime, .. }))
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

type Senders = Mutex<Vec<Option<mpsc::Sender<RecordBatch>>>>;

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
        let (schema, partitions) =
            (window.schema(), window.output_partitioning().partition_count());
        let channels = (0..partitions).map(|_| mpsc::channel(1)).map(|(a, b)| (Some(a), Some(b)));
        let (senders, receivers): (Vec<_>, Vec<_>) = channels.unzip();
        // The input may refer to scalar subqueries, which the operators above work out first.
        let may_start = CancellationToken::new();
        let (start, receivers) = (may_start.clone().drop_guard(), Mutex::new(receivers));
        let finished = InputExec::like(window, partitions, move |partition, _| {
            start.token().cancel();
            let mut receiver = take_once(&receivers, partition)?;
            let batches = futures::stream::poll_fn(move |context| {
                receiver.poll_recv(context).map(|batch| batch.map(Ok))
            });
            Ok(Box::pin(RecordBatchStreamAdapter::new(Arc::clone(&schema), batches)))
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
                let mut batches = window.execute(partition, context)?;
                while let Some(batch) = batches.try_next().await? {
                    let (done, boundaries) = boundaries.split(&batch)?;
                    if done.num_rows() > 0 {
                        finished.send(done).await.ok();
                    }
                    yield boundaries;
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
