//! When the rows are that a search has found, and reading only those.
//!
//! A row group has some minutes of every series. If each of 120 fields was coldest at another time, the times
//! alone leave 120 row groups to read. With the field beside each time, one page of each is left. With the sensor,
//! that page can come from the file's copy by series, which is far cheaper to open.

use std::collections::BTreeMap;
use std::ops::Range;

use apiary_exec::scan::ranges::{in_ranges, in_ranges_of_key};
use apiary_exec::scan::{Stretches, skipping};
use apiary_table::{DataFile, Definition, Outline};
use arrow::datatypes::FieldRef;
use datafusion::catalog::TableProvider;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, ident, lit};
use serde::{Deserialize, Serialize};

use super::Report;
use super::cover::Reads;
use super::lineage::{Trace, table_column};
use super::report::{OBJECT_BYTES, ROW_BYTES, Tally};

/// More values than this are in nearly every page.
pub(super) const MOST_VALUES: usize = 8_192;
const MOST_LISTED: usize = 64;

/// Some times for each value of a series column, or for all rows alike.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct SeriesTimes {
    column: Option<String>,
    /// By the value as text. `None` is NULL, or every row if there is no `column`.
    by_value: BTreeMap<Option<String>, Stretches>,
}

impl From<Stretches> for SeriesTimes {
    fn from(times: Stretches) -> SeriesTimes {
        SeriesTimes { column: None, by_value: BTreeMap::from([(None, times)]) }
    }
}

/// The series columns among `resolved` whose values survive being text, in the order of the table's `series`.
/// Each comes with its place in `resolved`.
pub(super) fn series_among(trace: &Trace, resolved: &[Expr]) -> Vec<(String, usize)> {
    let table = trace.table.snapshot.definition();
    let found = table.options.series.iter().filter_map(|name| {
        let data_type = table.schema.field_with_name(name).ok()?.data_type();
        let place = resolved.iter().position(|it| table_column(it) == Some(name))?;
        (data_type.is_string() || data_type.is_integer()).then(|| (name.clone(), place))
    });
    found.collect()
}

impl SeriesTimes {
    pub(super) fn text(value: &ScalarValue) -> Option<String> {
        (!value.is_null()).then(|| value.to_string())
    }

    /// Each of `ranges` comes with the [text](Self::text) of its value of `column`, if there is one.
    pub(super) fn new(
        column: Option<String>,
        ranges: impl IntoIterator<Item = (Option<String>, Range<i64>)>,
    ) -> SeriesTimes {
        let mut by_value = BTreeMap::<_, Vec<_>>::new();
        for (value, range) in ranges {
            by_value.entry(value.filter(|_| column.is_some())).or_default().push(range);
        }
        let by_value = by_value.into_iter().map(|(value, it)| (value, Stretches::from_iter(it)));
        let this = SeriesTimes { column, by_value: by_value.collect() };
        if this.by_value.len() > MOST_VALUES { this.of_any_series().into() } else { this }
    }

    /// The same, with each series having all or none of each stretch that any has.
    pub(super) fn in_whole_stretches(mut self) -> SeriesTimes {
        let all = self.of_any_series();
        let around = |range: &Range<i64>| {
            all.ranges()[all.ranges().partition_point(|it| it.end < range.end)].clone()
        };
        self.by_value.values_mut().for_each(|it| *it = it.ranges().iter().map(around).collect());
        self
    }

    pub(super) fn union(self, other: SeriesTimes) -> SeriesTimes {
        let column = self.column.filter(|it| other.column.as_ref() == Some(it));
        let ranges = self.by_value.iter().chain(&other.by_value).flat_map(|(value, times)| {
            times.ranges().iter().map(|range| (value.clone(), range.clone()))
        });
        SeriesTimes::new(column, ranges)
    }

    /// The same, with what `change` makes of each range.
    pub(super) fn with_each_range(
        &self,
        change: impl Fn(&Range<i64>) -> Range<i64>,
    ) -> SeriesTimes {
        let changed = |times: &Stretches| times.ranges().iter().map(&change).collect();
        let by_value = self.by_value.iter().map(|(value, it)| (value.clone(), changed(it)));
        SeriesTimes { column: self.column.clone(), by_value: by_value.collect() }
    }

    pub(super) fn of_any_series(&self) -> Stretches {
        self.by_value.values().flat_map(Stretches::ranges).cloned().collect()
    }

    /// All of each aligned bucket of so many `micros` that it touches.
    pub(super) fn widened(&self, micros: i64) -> SeriesTimes {
        let by_value = self.by_value.iter().map(|(value, it)| (value.clone(), it.widened(micros)));
        SeriesTimes { column: self.column.clone(), by_value: by_value.collect() }
    }

    /// About how many bytes are fetched for its rows. Any search has had to read the files that have no summaries.
    pub(super) fn bytes(&self, session: &SessionState, trace: &Trace) -> Result<u64> {
        let (table, times) = (trace.table.snapshot.definition(), self.of_any_series());
        let files = trace.files(session)?.keeping(|file| {
            file.is_summarised && file.span.as_ref().is_some_and(|span| times.touches(span))
        });
        let rows = |file| match self.rows_by_series(table, file) {
            Some(by_series) => by_series.min(skipping::rows_around(table, file, &times)),
            None => skipping::rows_around(table, file, &times),
        };
        Ok(files.iter().map(|(file, _)| OBJECT_BYTES + rows(file) * ROW_BYTES).sum())
    }

    /// About how many rows are in the pages of `file` that have its series at their times, if it has series.
    fn rows_by_series(&self, table: &Definition, file: &DataFile) -> Option<u64> {
        Some(skipping::rows_by_series(table, file, self.column.as_ref()?, self.by_value.values()))
    }

    /// A condition that the rows at these times meet, given their `time` and how to name a `column`. If the keys are few
    /// there is also a test against their list, which rules out shards.
    pub(super) fn condition(
        &self,
        trace: &Trace,
        time: Expr,
        column: impl Fn(&str) -> Expr,
    ) -> Result<(Expr, Option<Expr>)> {
        let Some((column, key)) = self.column.as_ref().map(|name| (name, column(name))) else {
            return Ok((in_ranges(time, self.of_any_series()), None));
        };
        let data_type = trace.table.schema().field_with_name(column)?.data_type().clone();
        let by_key = self.by_value.iter().map(|(text, times)| {
            let value = match text {
                Some(text) => ScalarValue::try_from_string(text.clone(), &data_type),
                None => ScalarValue::try_new_null(&data_type),
            };
            Ok((value?, times.clone()))
        });
        let mut by_key = by_key.collect::<Result<Vec<_>>>()?;
        by_key.sort_by(|a, b| a.0.partial_cmp(&b.0).expect("they are of one type"));
        let Some((least, _)) = by_key.first() else { return Ok((lit(false), None)) };
        let list = (by_key.len() <= MOST_LISTED && !least.is_null()).then(|| {
            key.clone().in_list(by_key.iter().map(|it| lit(it.0.clone())).collect(), false)
        });
        Ok((in_ranges_of_key(time, key, by_key), list))
    }

    /// A plan that reads the rows at these times, perhaps others, and those that have no time, which can
    /// sort anywhere. `EXPLAIN` says `why`.
    pub(super) fn rows(
        &self,
        session: &SessionState,
        (trace, time): (&Trace, &FieldRef),
        why: &str,
    ) -> Result<(LogicalPlanBuilder, Report)> {
        let (table, files) = (trace.table.snapshot.definition(), trace.files(session)?);
        let (mut reads, mut tally) = (Reads::nothing(time), Tally::of(files.rows()));
        let lacks_times = |file: &Outline| file.rows_without_time != Some(0);
        let (times, mut rows_by_series) = (self.of_any_series(), 0);
        let touched = files.keeping(|file| {
            lacks_times(file) || file.span.as_ref().is_none_or(|span| times.touches(span))
        });
        if touched.count() < files.count() {
            tally.whole(why.into(), files.count() - touched.count(), 0);
        }
        for file in touched.in_order() {
            let span = skipping::span(table, file);
            let mut portion = span.map_or(Stretches::ALL_TIME.into(), |span| times.within(&span));
            if skipping::nulls(table, file, time.name()) != Some(0) {
                portion = portion.ranges().iter().cloned().chain([Stretches::NO_TIME]).collect();
            }
            let rows = skipping::rows_around(table, file, &portion);
            tally.whole(why.into(), 1, rows);
            rows_by_series += self.rows_by_series(table, file).unwrap_or(rows).min(rows);
            reads.add(file.into(), portion);
        }
        let (rows, mut report) = (trace.raw_rows(reads)?, tally.report(trace.name()));
        if 2 * rows_by_series >= report.read_rows() || touched.outlines().any(lacks_times) {
            return Ok((rows, report));
        }
        report.spare(report.read_rows() - rows_by_series);
        let (condition, _) = self.condition(trace, ident(time.name()), |name| ident(name))?;
        Ok((rows.filter(condition)?, report))
    }
}
