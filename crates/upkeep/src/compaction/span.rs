//! Aligned stretches of time. Each width divides the next, so two spans are nested or apart, and
//! nodes that have never heard of each other cut time in the same places.

use std::ops::Range;

use apiary_table::{DataFile, Definition};
use serde::{Deserialize, Serialize};

pub(super) const MICROS_PER_MINUTE: i64 = 60_000_000;
pub(super) const MICROS_PER_HOUR: i64 = 60 * MICROS_PER_MINUTE;

/// The widest span, 512 days. Rows of different eras never share a file if it can be helped, so a
/// reading from 1970 spoils no other's statistics.
const ERA_HOURS: i64 = apiary_table::SortedLayout::ERA_HOURS;

const WIDTHS_HOURS: [i64; 14] = [
    1,
    2,
    4,
    8,
    24,
    2 * 24,
    4 * 24,
    8 * 24,
    16 * 24,
    32 * 24,
    64 * 24,
    128 * 24,
    256 * 24,
    ERA_HOURS,
];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Span {
    /// Since 1970, in UTC.
    start_hour: i64,
    pub(super) width_hours: i64,
}

/// Whether `file` has been cut for a stretch of time of its own, and so will seldom be merged again.
pub fn is_in_a_cell(file: &DataFile, table: &Definition) -> bool {
    let span =
        file.sorted_layout(table).and_then(|sorted_layout| Span::from_hours(&sorted_layout.hours?));
    span.is_some_and(|span| !span.is_era())
}

impl Span {
    /// The widest width that is no more than `hours`, or else the narrowest.
    pub(super) fn width_within(hours: f64) -> i64 {
        WIDTHS_HOURS.into_iter().rfind(|&width| width as f64 <= hours).unwrap_or(WIDTHS_HOURS[0])
    }

    pub(super) fn around(hour: i64, width_hours: i64) -> Span {
        Span { start_hour: hour - hour.rem_euclid(width_hours), width_hours }
    }

    pub(super) fn era_around(hour: i64) -> Span {
        Span::around(hour, ERA_HOURS)
    }

    pub(super) fn from_hours(hours: &Range<i64>) -> Option<Span> {
        let width = hours.end.checked_sub(hours.start).filter(|it| WIDTHS_HOURS.contains(it))?;
        Some(Span::around(hours.start, width)).filter(|span| span.hours() == *hours)
    }

    pub(super) fn hours(self) -> Range<i64> {
        self.start_hour..self.start_hour + self.width_hours
    }

    pub(super) fn era(self) -> Span {
        Span::era_around(self.start_hour)
    }

    pub(super) fn is_era(self) -> bool {
        self.width_hours == ERA_HOURS
    }

    /// Its files are sorted by series within slices this long, so that the ragged end of a range of
    /// time costs a query one row group and not the whole file. There are from 12 to 24 of them, unless
    /// its rows are [dense](super::cut::Census::outputs).
    pub(super) fn usual_slice_minutes(self) -> i64 {
        match self.width_hours {
            1 | 2 => 5,
            4 => 15,
            8 => 30,
            hours @ ..=192 => hours / 24 * 60,
            hours => hours / 16 * 60,
        }
    }

    /// How many of its minutes have passed at `micros`.
    pub(super) fn minute_of(self, micros: i64) -> i64 {
        micros.div_euclid(MICROS_PER_MINUTE) - self.start_hour * 60
    }

    /// The spans that contain this one, narrowest first.
    pub(super) fn wider(self) -> impl Iterator<Item = Span> {
        let widths = WIDTHS_HOURS.into_iter().filter(move |&width| width > self.width_hours);
        widths.map(move |width| Span::around(self.start_hour, width))
    }
}

/// The hour that `micros` is in, unless it stands for a time that is out of range.
pub(super) fn hour(micros: i64) -> Option<i64> {
    (micros != i64::MIN && micros != i64::MAX).then(|| micros.div_euclid(MICROS_PER_HOUR))
}
