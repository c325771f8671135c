//! What the ledger says of one file of a scan.
//!
//! Planning goes through all the files of a scan many times, and so does every task. So each file carries
//! the few facts that are asked of it, and is never looked up by its key.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use apiary_table::series_copy::SeriesCopy;
use apiary_table::{ColumnStats, DataFile, Definition};

use super::{ScanFile, Stretches};

/// A sorted file is taken to have this many row groups, each a slice of its span of time, and each
/// of those this many pages in order of series.
pub(super) const SLICES: usize = 16;
pub(super) const PAGES: usize = 8;
/// However large a row group is, one series is taken to be in pages of no more rows than this.
const ROWS_AROUND_A_SERIES: u64 = 16 << 10;
const ROWS_IN_A_PAGE_OF_A_COPY: u64 = 8 << 10;

const MINUTE_MICROS: i64 = 60_000_000;

/// By default nothing is known, as of a summary.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    /// Its first time, and the instant after its last.
    times: Option<(i64, i64)>,
    pub(super) has_all_times: bool,
    pub(super) is_sorted: bool,
    /// The length of the aligned slices of time that its rows are in order of.
    pub(super) slice_micros: Option<i64>,
    /// Its copy by series, whether or not that is to be read.
    pub(super) copy: Option<Arc<SeriesCopy>>,
}

/// What the ledger says of the time column of `file`.
pub(super) fn time_stats<'a>(table: &Definition, file: &'a DataFile) -> Option<&'a ColumnStats> {
    let time = table.schema.index_of(table.options.time_column.as_ref()?).ok()?;
    Some(file.column_stats(&table.schema, time))
}

impl Entry {
    pub(super) fn of(table: &Definition, file: &DataFile) -> Entry {
        let (stats, tags) = (time_stats(table, file), file.parsed_tags());
        let is_sorted = file.is_sorted_as(table);
        let slice_minutes = tags.slice_minutes.filter(|_| is_sorted);
        Entry {
            times: stats.and_then(ColumnStats::span).map(|span| (span.start, span.end)),
            has_all_times: stats.is_some_and(|it| it.null_count == Some(0)),
            is_sorted,
            slice_micros: slice_minutes.map(|it| it.saturating_mul(MINUTE_MICROS).max(1)),
            copy: tags.copy.clone(),
        }
    }

    /// All the times in the file.
    pub(super) fn span(&self) -> Option<Range<i64>> {
        self.times.map(|(start, end)| start..end)
    }

    /// The first and the last of them, or of all time.
    pub(super) fn bounds(&self) -> RangeInclusive<i64> {
        self.times.map_or(i64::MIN..=i64::MAX, |(start, end)| start..=end - 1)
    }

    /// About how many of the file's `rows` are in the row groups that `times` touches.
    pub(super) fn rows_around(&self, rows: u64, times: &Stretches) -> u64 {
        let Some(span) = self.span() else { return rows };
        rows_in(rows, &span, times.within(&span).widened(self.slice(&span)).within(&span).micros())
    }

    /// About how many are in the row group that has its first time.
    pub(super) fn rows_of_first_slice(&self, rows: u64) -> u64 {
        let Some(span) = self.span() else { return rows };
        let slice = self.slice(&span);
        let micros = (slice - span.start.rem_euclid(slice)) as u64;
        rows_in(rows, &span, micros.min(span.end.abs_diff(span.start)))
    }

    /// About how many are in the pages that have some series, each at its own `times`.
    pub(super) fn rows_by_series<'a>(
        &self,
        rows: u64,
        times: impl Iterator<Item = &'a Stretches>,
    ) -> u64 {
        let Some(span) = self.span().filter(|_| self.is_sorted) else { return rows };
        let slice = self.slice(&span);
        let slices = times.map(|it| it.within(&span).widened(slice).micros() / slice as u64);
        let of_one = rows_in(rows, &span, slice as u64).div_ceil(PAGES as u64);
        slices.sum::<u64>() * of_one.min(ROWS_AROUND_A_SERIES)
    }

    /// Likewise for the pages of its copy, if that is in order of the `column` that names those series.
    pub(super) fn rows_of_copy<'a>(
        &self,
        rows: u64,
        column: &str,
        times: impl Iterator<Item = &'a Stretches>,
    ) -> Option<u64> {
        let (copy, span) = (self.copy.as_ref().filter(|it| it.column == column)?, self.span()?);
        let of_one = (rows / u64::from(copy.values).max(1)).max(ROWS_IN_A_PAGE_OF_A_COPY);
        Some(rows.min(times.filter(|it| it.touches(&span)).count() as u64 * of_one))
    }

    /// The fewer of those two.
    pub(super) fn fewest_rows_by_series<'a>(
        &self,
        rows: u64,
        column: &str,
        times: impl Iterator<Item = &'a Stretches> + Clone,
    ) -> u64 {
        let of_copy = self.rows_of_copy(rows, column, times.clone());
        self.rows_by_series(rows, times).min(of_copy.unwrap_or(u64::MAX))
    }

    fn slice(&self, span: &Range<i64>) -> i64 {
        self.slice_micros.unwrap_or_else(|| (span.end - span.start) / SLICES as i64).max(1)
    }
}

/// Of so many `rows` that are spread evenly over `span`, those in so many `micros`.
fn rows_in(rows: u64, span: &Range<i64>, micros: u64) -> u64 {
    (rows as f64 * micros as f64 / (span.end - span.start) as f64).ceil() as u64
}

impl ScanFile {
    /// A data `file` of `table`, with its entry. A scan reads it from its copy where that is cheaper.
    pub fn of_table(table: &Definition, file: &DataFile) -> ScanFile {
        ScanFile { entry: Entry::of(table, file), ..file.into() }
    }
}
