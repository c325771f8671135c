//! Running a window on one stretch of time.
//!
//! Its input passes the [`halo`](super::halo)s, which find for each series whether a seam is closed. The window
//! is then the same as on one node, and the [`ends`](super::ends) sort out what it yields. All of that is work
//! for each run of a series, and none for each row.

use std::sync::Arc;

use apiary_exec::scan::{Direction, VectorStream, Vectors};
use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::metrics::ExecutionPlanMetricsSet;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};

use super::buffer::Buffer;
use super::ends::Ends;
use super::halo::Halos;
use super::{Boundaries, Evaluation, Step};
use crate::optimizer::fusion::calculator;

/// Where one stretch of time ends and the next begins.
#[derive(Clone, Copy, Debug)]
pub struct Seam {
    /// The first instant of the later one.
    pub at: i64,
    /// The windows on both sides are given the rows that are this near. It is zero if there is no halo.
    pub halo_micros: i64,
    /// Of those they pass on the rows that are this near, as the halo of a window above.
    pub passed_micros: i64,
}

/// What a window is run on.
#[derive(Clone, Copy, Debug)]
pub struct Stretch {
    /// At its start and at its end, unless time itself begins or ends there.
    pub seams: [Option<Seam>; 2],
    /// Whether its rows come from a window that has put those of the halos in one order for both sides.
    pub is_stacked: bool,
    /// Whether the rows of each series come together, so that it need hold only one at a time.
    pub is_sorted: bool,
}

/// The batches of one partition, each split into its finished rows and its boundaries.
pub type Splits = BoxStream<'static, Result<(Option<Vectors>, Option<RecordBatch>)>>;

struct OnAStretch {
    halos: Halos,
    buffer: Buffer,
    ends: Ends,
}

impl Evaluation for OnAStretch {
    fn push(&mut self, Step { rows, is_last }: Step) -> Result<()> {
        if let Some(rows) = rows {
            let (runs, instants) = self.buffer.runs_of(rows)?;
            for (series, run) in runs {
                let instants = &instants[run.rows.clone()];
                self.halos.admit(series, (run, instants), &mut self.buffer)?;
            }
            self.buffer.weigh()?;
        }
        if is_last {
            self.halos.finish(&mut self.buffer)?;
            self.buffer.close();
        }
        Ok(())
    }

    fn answer_some(&mut self) -> Result<Option<(Vectors, Option<RecordBatch>)>> {
        match self.buffer.answer_series()? {
            Some(answers) => self.ends.split(answers, &self.halos, &self.buffer).map(Some),
            None if self.buffer.has_ended() => {
                Ok(self.ends.leftovers(&self.halos)?.map(|it| (Vectors::default(), Some(it))))
            }
            None => Ok(None),
        }
    }
}

impl Boundaries {
    /// One `partition` of the window's finished rows and of its boundaries, given the `rows` of a `stretch` and its halos.
    pub fn on_a_stretch(
        &self,
        (rows, partition): (VectorStream, usize),
        stretch: Stretch,
        context: &Arc<TaskContext>,
    ) -> Result<Splits> {
        let [start, end] = stretch.seams;
        let mirrored = |seam: Option<Seam>| seam.map(|it| Seam { at: -it.at, ..it });
        let seams = match self.window.direction {
            Direction::Forwards => [start, end],
            Direction::Backwards => [mirrored(end), mirrored(start)],
        };
        let steps = match stretch.is_sorted {
            true => self.series_by_series(rows)?,
            false => Step::of(rows),
        };
        let (this, of_task) = (self.clone(), Arc::clone(context));
        let begin = move || {
            Ok(OnAStretch {
                halos: Halos::new(&this, seams, stretch.is_stacked),
                buffer: Buffer::new(&this.window, this.input_schema(), partition, &of_task)?,
                ends: Ends::new(&this, seams, of_task.session_config().batch_size()),
            })
        };
        Ok(super::evaluate(steps, begin, partition, context, &ExecutionPlanMetricsSet::new()))
    }

    /// `rows`, which are sorted by series, in steps that end all series before the one that a batch ends with.
    /// So the window's rows are sorted by series too, which one that is stacked on it relies on.
    fn series_by_series(&self, mut rows: VectorStream) -> Result<BoxStream<'static, Result<Step>>> {
        let mut keys = calculator(&self.window.series, &self.input_schema())?;
        let steps = async_stream::try_stream! {
            let mut unended = None;
            while let Some(batch) = rows.try_next().await? {
                let keys = keys.apply(&batch)?;
                let last = keys.runs()?.ranges().last().unwrap_or(0..batch.rows);
                let key = keys.slice(last.start..last.start + 1).to_arrays()?;
                if unended.replace(key.clone()).is_some_and(|it| it != key) || last.start > 0 {
                    let rows = (last.start > 0).then(|| batch.slice(0..last.start));
                    yield Step { rows, is_last: true };
                }
                yield Step { rows: Some(batch.slice(last)), is_last: false };
            }
            yield Step { rows: None, is_last: true };
        };
        Ok(steps.boxed())
    }
}
