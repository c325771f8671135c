//! A batch that is ready for the functions: series after series, each in the window's order.

use std::ops::Range;

use apiary_exec::scan::{Calculator, Runs, Vectors};
use arrow::array::{Array, ArrayRef};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{LexicographicalComparator, SortColumn};
use datafusion::common::Result;

use super::{Input, Window};
use crate::optimizer::fusion::calculator;

/// The instant of a row whose time is NULL, if those come first, and if they come last.
pub(super) const NO_TIME: [i64; 2] = [i64::MIN, i64::MAX];

/// The rows that one series has in the batch.
pub(super) struct Series {
    pub(super) number: usize,
    pub(super) rows: Range<usize>,
    /// Those before this one have been answered, and are here only for the frames of the others.
    pub(super) first_unanswered: usize,
    /// How many such rows it and the series before it have.
    pub(super) answered_rows: usize,
}

impl Series {
    /// Where its unanswered rows are in a batch that has no others.
    pub(super) fn unanswered(&self) -> Range<usize> {
        self.first_unanswered - self.answered_rows..self.rows.end - self.answered_rows
    }
}

/// The rows that one partition of the window has in the batch.
pub(super) struct Partition {
    pub(super) series: usize,
    /// Of those that are answered already, some that no frame can need are missing.
    pub(super) rows: Range<usize>,
    /// Those that are to be answered now.
    pub(super) due: Range<usize>,
    /// Whether more rows may come.
    pub(super) is_open: bool,
    /// As for its [`Series`].
    answered_rows: usize,
}

impl Partition {
    /// Where those of its `rows`, which are unanswered, are in a batch that has no others.
    pub(super) fn among_unanswered(&self, rows: Range<usize>) -> Range<usize> {
        rows.start - self.answered_rows..rows.end - self.answered_rows
    }

    /// The row that was answered last is always kept.
    pub(super) fn is_new(&self) -> bool {
        self.due.start == self.rows.start
    }
}

/// What works out the keys of a window, other than its series and its time, from its operands.
pub(super) struct Keys {
    periods: Calculator,
    tie_breaks: Calculator,
}

pub(super) struct Rows {
    pub(super) batch: Vectors,
    /// No period changes within one of these, which may go on from one series to the next.
    periods: Runs,
    /// Empty if no function looks at them.
    pub(super) instants: ScalarBuffer<i64>,
    /// For each row but the first, whether a tie-break differs from that of the row before.
    tie_breaks_differ: Option<BooleanBuffer>,
}

impl Rows {
    /// `batch` must have rows.
    pub(super) fn new(window: &Window, keys: &mut Keys, batch: Vectors) -> Result<Rows> {
        let times = &batch.columns[window.time].to_array()?;
        let mut instants = match times.data_type().is_null() {
            true => Vec::new().into(),
            false => window.direction.instants(times),
        };
        if let (Input::Sorted { nulls_first }, Some(nulls)) = (window.input, times.nulls()) {
            let no_time = NO_TIME[usize::from(!nulls_first)];
            let or_none = |(&instant, is_valid)| if is_valid { instant } else { no_time };
            instants = instants.iter().zip(nulls).map(or_none).collect();
        }
        let tie_breaks_differ = changes(&keys.tie_breaks.apply(&batch)?.to_arrays()?)?;
        let periods = keys.periods.apply(&batch)?.runs()?;
        Ok(Rows { batch, periods, instants, tie_breaks_differ })
    }

    /// Says whether a row, which is not the first of its partition, is a peer of the one before.
    #[inline]
    pub(super) fn ties(&self) -> impl Fn(usize) -> bool {
        let (instants, differ) = (&self.instants[..], self.tie_breaks_differ.as_ref());
        move |row| instants[row] == instants[row - 1] && differ.is_none_or(|it| !it.value(row - 1))
    }

    /// The partitions of `series`, in order. Each series ends with one that is open, unless the
    /// input `has_ended`.
    pub(super) fn partitions(
        &self,
        window: &Window,
        series: &[Series],
        has_ended: bool,
    ) -> Result<Vec<Partition>> {
        let mut changes = self.periods.ranges().map(|period| period.end).peekable();
        let mut partitions = Vec::with_capacity(series.len());
        for Series { number, rows, first_unanswered, answered_rows } in series {
            let ends = std::iter::from_fn(|| changes.next_if(|&end| end < rows.end));
            let ends = ends.filter(|&end| end > rows.start);
            let mut start = rows.start;
            for end in ends.chain([rows.end]) {
                let (due, is_open) =
                    (start.max(*first_unanswered)..end, end == rows.end && !has_ended);
                let mut partition = Partition {
                    series: *number,
                    rows: start..end,
                    due,
                    is_open,
                    answered_rows: *answered_rows,
                };
                if is_open {
                    partition.due.end = self.first_to_wait(window, &partition);
                }
                partitions.push(partition);
                start = end;
            }
        }
        Ok(partitions)
    }

    /// The first row of an open partition whose answer depends on rows that have not come.
    fn first_to_wait(&self, window: &Window, partition: &Partition) -> usize {
        let (frames, mut seen) = (window.calls.iter().map(|it| it.frame), partition.due.clone());
        let latest = self.instants.get(partition.rows.end - 1).copied().unwrap_or_default();
        if window.breaks_ties() || frames.clone().any(|frame| frame.needs_peers()) {
            seen.end = seen.start + self.instants[seen.clone()].partition_point(|&it| it < latest);
        }
        let unknown = frames.map(|frame| frame.first_unknown(self, seen.clone(), latest));
        unknown.fold(seen.end, usize::min).max(seen.start)
    }
}

impl Keys {
    pub(super) fn new(window: &Window) -> Result<Keys> {
        let tie_breaks = Vec::from_iter(window.tie_breaks.iter().map(|key| key.expr.clone()));
        Ok(Keys {
            periods: calculator(&window.periods, &window.operands)?,
            tie_breaks: calculator(&tie_breaks, &window.operands)?,
        })
    }

    /// `batch`, which has the unanswered rows of `series`, with those of equal time put in order.
    pub(super) fn break_ties(
        &mut self,
        window: &Window,
        batch: Vectors,
        series: &[Series],
    ) -> Result<Vectors> {
        if !window.breaks_ties() {
            return Ok(batch);
        }
        let instants = window.instants_of(&batch)?;
        let keys = self.tie_breaks.apply(&window.operands_of(&batch))?.to_arrays()?;
        let keys = (keys.into_iter().zip(&window.tie_breaks))
            .map(|(values, key)| SortColumn { values, options: Some(key.options) });
        let unanswered = series.iter().map(Series::unanswered);
        with_ties_sorted(batch, &instants, &Vec::from_iter(keys), unanswered)
    }
}

/// How many of `instants`, which do not fall, are before `instant`. Most runs lie on one side of it, and need no search.
pub(super) fn count_before(instants: &[i64], instant: i64) -> usize {
    match instants {
        [first, ..] if *first >= instant => 0,
        [.., last] if *last < instant => instants.len(),
        _ => instants.partition_point(|&it| it < instant),
    }
}

/// `batch`, in each of whose `series` the rows of equal `instants` are put in order of `keys`.
pub(super) fn with_ties_sorted(
    batch: Vectors,
    instants: &[i64],
    keys: &[SortColumn],
    series: impl Iterator<Item = Range<usize>>,
) -> Result<Vectors> {
    let keys = LexicographicalComparator::try_new(keys)?;
    let mut order = Vec::from_iter(0..batch.rows as u32);
    for rows in series {
        let are_tied = |&a: &u32, &b: &u32| instants[a as usize] == instants[b as usize];
        for tied in order[rows].chunk_by_mut(are_tied) {
            tied.sort_by(|&a, &b| keys.compare(a as usize, b as usize));
        }
    }
    if order.is_sorted() { Ok(batch) } else { batch.take(&order.into()) }
}

/// For each row but the first, whether any of `columns` differs from the row before.
fn changes(columns: &[ArrayRef]) -> Result<Option<BooleanBuffer>> {
    let mut changes: Option<BooleanBuffer> = None;
    for column in columns {
        let pairs = column.len() - 1;
        let differs = distinct(&column.slice(0, pairs), &column.slice(1, pairs))?.into_parts().0;
        changes = Some(changes.map_or(differs.clone(), |changes| &changes | &differs));
    }
    Ok(changes)
}
