//! The frame of each row, and how far ahead of a row one must see to know it.

use std::ops::Range;

use arrow::datatypes::IntervalMonthDayNano;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};

use super::rows::{NO_TIME, Partition, Rows};

const DAY_MICROS: i64 = 86_400_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Frame {
    pub(super) start: Bound,
    pub(super) end: Bound,
}

/// The first or last row of a frame. Offsets are negative for `PRECEDING`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Bound {
    Unbounded,
    Rows(i64),
    Micros(i64),
    /// The first or last of the rows that tie with the current one.
    Peers,
}

impl Frame {
    /// `None` if it is not supported. `is_by_time` is about the first key of `ORDER BY`, if any.
    pub(super) fn of(frame: &WindowFrame, is_by_time: Option<bool>) -> Option<Frame> {
        use WindowFrameUnits::{Range, Rows};
        let offset = |size: &ScalarValue, sign: i64| match (frame.units, size) {
            _ if size.is_null() => Some(Bound::Unbounded),
            (Rows, &ScalarValue::UInt64(Some(rows))) => {
                Some(Bound::Rows(sign * i64::from(u32::try_from(rows).ok()?)))
            }
            (Range, &ScalarValue::IntervalMonthDayNano(Some(span))) if is_by_time? => {
                Some(Bound::Micros(sign * micros(span)?))
            }
            _ => None,
        };
        let bound = |bound: &WindowFrameBound| match bound {
            WindowFrameBound::Preceding(size) => offset(size, -1),
            WindowFrameBound::Following(size) => offset(size, 1),
            WindowFrameBound::CurrentRow if frame.units == Rows => Some(Bound::Rows(0)),
            WindowFrameBound::CurrentRow if is_by_time.is_none() => Some(Bound::Unbounded),
            WindowFrameBound::CurrentRow => Some(Bound::Peers),
        };
        Some(Frame { start: bound(&frame.start_bound)?, end: bound(&frame.end_bound)? })
    }

    /// Whether a row's frame can be known only once all rows of its time have come.
    pub(super) fn needs_peers(&self) -> bool {
        matches!(self.end, Bound::Micros(_) | Bound::Peers)
    }

    /// The first row of an open partition whose frame may yet grow, if its rows up to `seen` are
    /// all that there are before the instant `complete_before`.
    pub(super) fn first_unknown(
        &self,
        rows: &Rows,
        seen: Range<usize>,
        complete_before: i64,
    ) -> usize {
        match self.end {
            Bound::Unbounded => seen.start,
            Bound::Rows(ahead) => seen.end.saturating_sub(ahead.max(0) as usize),
            Bound::Peers => seen.end,
            Bound::Micros(ahead) => {
                let is_known = |instant: &i64| shifted(*instant, ahead) < complete_before;
                seen.start + rows.instants[seen].partition_point(is_known)
            }
        }
    }

    /// Appends the frame of each of the rows `of`, which are in `partition`.
    pub(super) fn extend(
        &self,
        frames: &mut Vec<Range<usize>>,
        rows: &Rows,
        partition: &Partition,
        of: Range<usize>,
    ) {
        let (before, all) = (frames.len(), partition.rows.clone());
        // The commonest frames take one pass, with no branch that a row could not predict.
        let moved = |row: usize, by: i64| {
            (row as i64 + by).max(all.start as i64).min(all.end as i64) as usize
        };
        match (self.start, self.end) {
            (Bound::Rows(first), Bound::Rows(last)) => {
                let first = first.min(last + 1);
                return frames.extend(of.map(|row| moved(row, first)..moved(row, last + 1)));
            }
            (Bound::Unbounded, Bound::Rows(last)) => {
                return frames.extend(of.map(|row| all.start..moved(row, last + 1)));
            }
            _ => {}
        }
        frames.resize(before + of.len(), all.clone());
        let frames = &mut frames[before..];
        self.end.place::<true>(frames.iter_mut().map(|it| &mut it.end), rows, &all, of.clone());
        if self.start == Bound::Unbounded {
            return;
        }
        self.start.place::<false>(frames.iter_mut().map(|it| &mut it.start), rows, &all, of);
        frames.iter_mut().for_each(|frame| frame.start = frame.start.min(frame.end));
    }
}

impl Bound {
    /// Sets the `edges` of the frames of the rows `of`, within the rows `all`. An end is exclusive.
    fn place<'a, const IS_END: bool>(
        self,
        edges: impl DoubleEndedIterator<Item = &'a mut usize>,
        rows: &Rows,
        all: &Range<usize>,
        of: Range<usize>,
    ) {
        // A window whose frames only count rows has no instants.
        let (mut edge, instants) = (all.start, rows.instants.get(..all.end).unwrap_or_default());
        match self {
            Bound::Unbounded => {}
            Bound::Rows(offset) => edges.zip(of).for_each(|(edge, row)| {
                let shifted = row.saturating_add_signed(offset as isize + isize::from(IS_END));
                *edge = shifted.max(all.start).min(all.end);
            }),
            Bound::Micros(offset) => edges.zip(of).for_each(|(place, row)| {
                let target = shifted(instants[row], offset);
                while instants.get(edge).is_some_and(|&it| it < target || IS_END && it == target) {
                    edge += 1;
                }
                *place = edge;
            }),
            Bound::Peers if IS_END => {
                let ties = rows.ties();
                edge = (of.end..all.end).find(|&row| !ties(row)).unwrap_or(all.end);
                edges.rev().zip(of.rev()).for_each(|(place, row)| {
                    *place = edge;
                    edge = if row > all.start && ties(row) { edge } else { row };
                });
            }
            Bound::Peers => {
                let ties = rows.ties();
                let is_first = |row: &usize| *row == all.start || !ties(*row);
                edge = (all.start..=of.start).rfind(is_first).unwrap_or(edge);
                edges.zip(of).for_each(|(place, row)| {
                    edge = if is_first(&row) { row } else { edge };
                    *place = edge;
                });
            }
        }
    }
}

/// No offset moves a NULL, or moves any other time as far as one.
fn shifted(instant: i64, micros: i64) -> i64 {
    match NO_TIME.contains(&instant) {
        true => instant,
        false => instant.saturating_add(micros).clamp(NO_TIME[0] + 1, NO_TIME[1] - 1),
    }
}

/// Times are in UTC, where all days are equally long. Months are not.
fn micros(span: IntervalMonthDayNano) -> Option<i64> {
    let IntervalMonthDayNano { months: 0, days, nanoseconds } = span else { return None };
    let micros = i64::from(days).checked_mul(DAY_MICROS)?.checked_add(nanoseconds / 1_000)?;
    (nanoseconds % 1_000 == 0 && micros >= 0).then_some(micros)
}
