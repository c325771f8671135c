//! Sorting a window's rows into those that are finished, the [boundaries](super::boundaries), and those of halos.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use apiary_exec::scan::{Gather, Vector, Vectors};
use arrow::array::{BooleanArray, Int64Array, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_err};

use super::boundaries::Extent;
use super::buffer::{Answers, Buffer, Run};
use super::halo::Halos;
use super::rows::count_before;
use super::{Boundaries, Seam};

pub(super) struct Ends {
    of: Boundaries,
    schema: SchemaRef,
    /// The first and the last, in the window's order.
    seams: [Option<Seam>; 2],
    batch_rows: usize,
    series: Vec<Trail>,
    /// So many series have given up their [leftovers](Ends::leftovers).
    swept: usize,
}

/// What is remembered of the answered rows of one series.
#[derive(Default)]
struct Trail {
    rows: usize,
    first_instant: i64,
    /// How many of the first are unfinished, and the instant of the last of those.
    unfinished: (usize, i64),
    is_past_first_boundary: bool,
    /// The latest, which are boundaries if the series ends with them.
    latest: VecDeque<Latest>,
}

struct Latest {
    run: Run,
    /// That of its first row in the series, and the instant of its last.
    number: usize,
    last_instant: i64,
}

/// A batch of boundaries in the making.
#[derive(Default)]
struct Aside<'a> {
    rows: Gather<'a>,
    numbers: Vec<i64>,
    are_unfinished: Vec<bool>,
}

impl<'a> Aside<'a> {
    /// Notes the `numbers` in their series of the rows that have just been gathered, and which of those are `finished`.
    fn number(&mut self, numbers: Range<usize>, finished: Range<usize>) {
        self.numbers.extend(numbers.clone().map(|it| it as i64 + 1));
        self.are_unfinished.extend(numbers.map(|it| !finished.contains(&it)));
    }

    fn push_latest(&mut self, latest: &'a Latest) {
        latest.run.push_to(&mut self.rows);
        self.number(latest.number..latest.number + latest.run.rows.len(), 0..usize::MAX);
    }
}

impl Trail {
    /// How many of the next rows, at these `instants`, are unfinished for want of earlier ones, and how many are boundaries.
    fn first_rows(&mut self, instants: &[i64], lacked: Extent, reached: Extent) -> [usize; 2] {
        if self.is_past_first_boundary {
            return [0, 0];
        }
        if self.rows == 0 {
            self.first_instant = instants[0];
        }
        let up_to = |rows: usize, instant: Option<i64>| {
            let by_time = instant.map_or(0, |last| instants.partition_point(|&it| it <= last));
            rows.saturating_sub(self.rows).clamp(by_time, instants.len())
        };
        let after = |instant: i64, of: Extent, way: usize| {
            of.micros.map(|micros| instant.saturating_add(micros[way]))
        };
        let unfinished = up_to(lacked.rows[0], after(self.first_instant, lacked, 0));
        if let Some(&last) = instants[..unfinished].last() {
            self.unfinished = (self.rows + unfinished, last);
        }
        let (rows, last) = self.unfinished;
        let boundaries = up_to(rows + reached.rows[1], after(last, reached, 1));
        self.is_past_first_boundary = boundaries < instants.len();
        [unfinished, boundaries]
    }

    /// Adds `latest`, and forgets what the frames of later rows cannot reach.
    fn remember(&mut self, latest: Latest, reached: Extent) {
        let earliest = reached.micros.map(|[before, _]| latest.last_instant.saturating_sub(before));
        let is_out_of_reach = |it: &mut Latest| {
            it.number + it.run.rows.len() + reached.rows[0] <= self.rows
                && earliest.is_none_or(|earliest| it.last_instant < earliest)
        };
        while self.latest.pop_front_if(is_out_of_reach).is_some() {}
        self.latest.push_back(latest);
    }
}

/// The first of the rows at these `instants` that is within the extent `of`, one `way` round, of the row `from` or the end.
fn reach_back(instants: &[i64], from: usize, of: Extent, way: usize) -> usize {
    let instant = instants[from.min(instants.len() - 1)];
    let by_time = of.micros.map_or(from, |micros| {
        instants.partition_point(|&it| it < instant.saturating_sub(micros[way]))
    });
    from.saturating_sub(of.rows[way]).min(by_time)
}

impl Ends {
    pub(super) fn new(of: &Boundaries, seams: [Option<Seam>; 2], batch_rows: usize) -> Ends {
        Ends {
            of: of.clone(),
            schema: of.schema(),
            seams,
            batch_rows,
            series: Vec::new(),
            swept: 0,
        }
    }

    fn are_open(&self, series: usize, halos: &Halos) -> [bool; 2] {
        halos.are_open(series).map(|is_open| is_open || self.of.is_running_count)
    }

    /// Those of `instants` that are the stretch's own, or no further from it than `margin` says.
    fn within(&self, instants: &[i64], margin: fn(Seam) -> i64) -> Range<usize> {
        let before = |instant| count_before(instants, instant);
        self.seams[0].map_or(0, |it| before(it.at.saturating_sub(margin(it))))
            ..self.seams[1].map_or(instants.len(), |it| before(it.at.saturating_add(margin(it))))
    }

    /// The finished rows among `answers`, and the boundaries. Once `buffer` has ended, they are the last of their series.
    pub(super) fn split(
        &mut self,
        Answers { batch, series: runs }: Answers,
        halos: &Halos,
        buffer: &Buffer,
    ) -> Result<(Vectors, Option<RecordBatch>)> {
        if batch.rows == 0 {
            return Ok((batch, None));
        }
        let reached = self.of.extent;
        let lacked = if self.of.is_running_count { Extent::default() } else { reached };
        let may_end_open = self.seams[1].is_some() || self.of.is_running_count;
        let all_instants = self.of.window.instants_of(&batch)?;
        let columns = batch.columns[..self.of.carried_columns()].to_vec();
        let carried = Vectors { columns, rows: batch.rows };

        let (mut finished, mut kept) = (Gather::default(), Gather::default());
        let (mut aside, mut ended, mut to_remember) = (Aside::default(), Vec::new(), Vec::new());
        for (series, rows) in runs {
            self.series.resize_with(self.series.len().max(series + 1), Trail::default);
            let (instants, [begins_open, ends_open]) =
                (&all_instants[rows.clone()], self.are_open(series, halos));
            let (own, passed) =
                (self.within(instants, |_| 0), self.within(instants, |it| it.passed_micros));
            let (trail, all) = (&mut self.series[series], instants.len());
            let in_batch = |it: Range<usize>| rows.start + it.start..rows.start + it.end;
            let answered = trail.rows;
            let in_series = |it: Range<usize>| answered + it.start..answered + it.end;

            let [start, first_boundaries] =
                if begins_open { trail.first_rows(instants, lacked, reached) } else { [0, 0] };
            let (mut end, mut last_boundaries) = (all, all);
            trail.rows += all;
            if buffer.has_ended() {
                let latest = std::mem::take(&mut trail.latest);
                if ends_open {
                    end = reach_back(instants, all, lacked, 1);
                    last_boundaries = reach_back(instants, end, reached, 0);
                    ended.extend(latest.into_iter().filter(|_| last_boundaries == 0));
                }
            } else if may_end_open {
                let first =
                    reach_back(instants, all, reached, 0).max(first_boundaries.max(own.start));
                let (place, number) = (kept.rows(), answered + first);
                kept.push(&carried, in_batch(first..all));
                to_remember.push((series, place..kept.rows(), number, instants[all - 1]));
            }
            finished.push(&batch, in_batch(start.max(passed.start)..end.min(passed.end)));
            for rows in [0..first_boundaries, last_boundaries.max(first_boundaries)..all] {
                if !rows.is_empty() && (rows.start < own.start || rows.end > own.end) {
                    return internal_err!("a window's boundaries reach into its halo");
                }
                aside.rows.push(&carried, in_batch(rows.clone()));
                aside.number(in_series(rows), in_series(start..end));
            }
        }
        ended.iter().for_each(|latest| aside.push_latest(latest));

        // A copy of their own, or a series that has gone silent would hold on to a whole batch.
        let kept = buffer.hold(kept.finish()?.compacted()?, to_remember.len())?;
        for (series, rows, number, last_instant) in to_remember {
            if let Some(run) = kept.run(rows) {
                self.series[series].remember(Latest { run, number, last_instant }, reached);
            }
        }
        Ok((finished.finish()?, self.batch_of(aside)?))
    }

    /// More boundaries, of series whose rows had all been answered before the input ended. `None` once there are no more.
    pub(super) fn leftovers(&mut self, halos: &Halos) -> Result<Option<RecordBatch>> {
        let (mut aside, mut series) = (Aside::default(), self.swept);
        while aside.rows.rows() < self.batch_rows && series < self.series.len() {
            if self.are_open(series, halos)[1] {
                self.series[series].latest.iter().for_each(|latest| aside.push_latest(latest));
            }
            series += 1;
        }
        let batch = self.batch_of(aside);
        self.swept = series;
        batch
    }

    fn batch_of(&self, aside: Aside) -> Result<Option<RecordBatch>> {
        let mut rows = aside.rows.finish()?;
        if rows.rows == 0 {
            return Ok(None);
        }
        if !self.of.is_running_count {
            rows.columns.push(Vector::Plain(Arc::new(Int64Array::from(aside.numbers))));
            rows.columns.push(Vector::Plain(Arc::new(BooleanArray::from(aside.are_unfinished))));
        }
        rows.to_batch(&self.schema).map(Some)
    }
}
