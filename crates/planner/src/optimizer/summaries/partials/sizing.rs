//! How long a query's periods are, and whether its cells would be few enough to be worth keeping.
//!
//! Short periods leave little to be read raw at the ends of a range, and long ones make few cells. The
//! length goes by a typical file and by the query's keys, never by its range, so that the next
//! query comes to the same. All of this is guesswork, on which no answer depends.

use std::ops::Range;

use apiary_exec::scan::{Stretches, skipping};
use apiary_table::{DataFile, Snapshot};
use datafusion::common::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::super::lineage::table_column;
use super::super::probe::Prober;
use super::subject::Subject;
use crate::summary::{Granularity, Summarised};

/// Each is a whole number of the slices into which compaction cuts a file, if those are no longer.
const PERIOD_MINUTES: [u32; 10] = [5, 15, 30, 60, 120, 240, 480, 1_440, 2_880, 5_760];
/// A period is long enough when a cell stands for this many rows, and the period itself for
const ROWS_PER_CELL: f64 = 1_000.0;
/// this many: below that, reading the ends raw takes no time to speak of.
const ROWS_PER_PERIOD: f64 = 200_000.0;
const LEAST_ROWS_PER_CELL: f64 = 32.0;
/// How many values a key is taken to have that is made from a reading, and one that is a reading.
const CLASSES: f64 = 20.0;
const VALUES: f64 = 300.0;
/// A file this many times smaller than most will soon be merged into another.
const SMALL: u64 = 8;

pub(super) struct Sizing {
    pub(super) granularity: Granularity,
    /// About how many of the table's rows make one cell.
    pub(super) rows_per_cell: f64,
    /// About how many series they are of.
    pub(super) series_per_cell: f64,
    /// About what part of the table's series the query names.
    pub(super) share: f64,
    /// Files of fewer rows are left out.
    pub(super) least_rows: u64,
}

impl Sizing {
    /// For tests, whose tables are tiny.
    pub(super) fn regardless(subject: &Subject) -> Sizing {
        let snapshot = subject.snapshot();
        let span = typical_file(snapshot).and_then(|it| skipping::span(snapshot.definition(), it));
        let is_sparse = |span: Range<i64>| {
            span.end.abs_diff(span.start) >> 5 > Granularity::DAY.micros() as u64
        };
        let granularity =
            if span.is_some_and(is_sparse) { Granularity::DAY } else { Granularity::HOUR };
        Sizing {
            granularity,
            rows_per_cell: f64::INFINITY,
            series_per_cell: 1.0,
            share: 1.0,
            least_rows: 0,
        }
    }

    /// For cells by `keys`, which are in terms of the table. `None` if they would be too many.
    pub(super) fn of(
        session: &SessionState,
        subject: &Subject,
        keys: &[Expr],
    ) -> Result<Option<Sizing>> {
        let table = subject.snapshot().definition();
        let Some(file) = typical_file(subject.snapshot()) else { return Ok(None) };
        let Ok(typical) = Summarised::file(file, table) else { return Ok(None) };
        let (of_time, others): (Vec<_>, Vec<_>) =
            keys.iter().partition(|it| subject.is_of_time(it));
        let Some(own_minutes) = minutes_of_a_group(session, subject, &of_time, &typical)? else {
            return Ok(None);
        };
        let rows_per_minute = file.rows as f64 / minutes(&typical).max(1.0);
        let (of_series, of_readings) = groups(subject, &others, &typical);
        let (groups, share) = (of_series * of_readings, share(subject, &typical));
        let series = combinations(&typical, &typical.manifest.dimensions) * share;
        let rows_per_cell = |minutes: f64| rows_per_minute * minutes.min(own_minutes) / groups;

        let slice = file.sorted_layout(table).and_then(|it| it.slice_minutes).unwrap_or(1);
        let is_long_enough = |&minutes: &u32| {
            let (is_of_slices, minutes) = (i64::from(minutes) % slice == 0, f64::from(minutes));
            is_of_slices
                && rows_per_minute * minutes >= ROWS_PER_PERIOD
                && (rows_per_cell(minutes) >= ROWS_PER_CELL || minutes >= own_minutes)
        };
        let longest = PERIOD_MINUTES[PERIOD_MINUTES.len() - 1];
        let minutes = PERIOD_MINUTES.into_iter().find(is_long_enough).unwrap_or(longest);
        let sizing = Sizing {
            granularity: Granularity::of_minutes(minutes),
            rows_per_cell: rows_per_cell(minutes.into()),
            series_per_cell: (series / (of_series * share).max(1.0)).max(1.0),
            share,
            least_rows: file.rows / SMALL,
        };
        Ok((sizing.rows_per_cell >= LEAST_ROWS_PER_CELL).then_some(sizing))
    }
}

/// Half of the table's recent rows are in files at least as large.
fn typical_file(snapshot: &Snapshot) -> Option<&DataFile> {
    let mut files: Vec<_> = snapshot.recent_files().map(|file| &**file).collect();
    files.sort_by_key(|file| std::cmp::Reverse(file.rows));
    let mut left = files.iter().map(|file| file.rows).sum::<u64>() / 2;
    files.into_iter().find(|file| {
        left = left.saturating_sub(file.rows);
        left == 0
    })
}

fn minutes(file: &Summarised) -> f64 {
    file.span.end.abs_diff(file.span.start) as f64 / Granularity::MINUTE.micros() as f64
}

/// How long `keys`, which are of time alone, stay the same; `None` if not even for a minute.
fn minutes_of_a_group(
    session: &SessionState,
    subject: &Subject,
    keys: &[&Expr],
    typical: &Summarised,
) -> Result<Option<f64>> {
    if keys.is_empty() {
        return Ok(Some(f64::INFINITY));
    }
    let mut needs = subject.needs(session);
    keys.iter().try_for_each(|key| needs.steady(key))?;
    let prober = Prober::new(session, &needs)?;
    let start = typical.span.start;
    let sample = Stretches::from(start..start.saturating_add(4 * Granularity::DAY.micros()));
    // A local day cuts through every day but through no hour, and is taken to last an hour.
    let is_mostly_clean = |granularity: &Granularity| {
        let ragged = prober.ragged(*granularity, &sample);
        ragged.is_some_and(|it| 2 * it.micros() <= sample.widened(granularity.micros()).micros())
    };
    let granularity = Granularity::ALL.into_iter().rev().find(is_mostly_clean);
    Ok(granularity.map(|granularity| (granularity.micros() / Granularity::MINUTE.micros()) as f64))
}

/// About how many combinations of `keys` there are at any one time: of the series, and within each of those.
fn groups(subject: &Subject, keys: &[&Expr], typical: &Summarised) -> (f64, f64) {
    let (mut dimensions, mut groups) = (Vec::new(), 1.0);
    let is_dimension = |name: &String| typical.manifest.dimensions.contains(name);
    for key in keys {
        let (ours, joined): (Vec<_>, Vec<_>) =
            key.column_refs().into_iter().partition(|column| column.relation.is_some());
        // A column of a joined table has no more values than the keys that it is joined by.
        let terms = subject.trace.join_terms.iter().filter(|_| !joined.is_empty());
        let columns = ours.iter().copied().chain(terms.flat_map(Expr::column_refs));
        dimensions.extend(columns.map(|it| it.name.clone()).filter(is_dimension));
        if ours.iter().any(|column| !is_dimension(&column.name)) {
            groups *= if table_column(key).is_some() { VALUES } else { CLASSES };
        }
    }
    (combinations(typical, &dimensions), groups)
}

/// About how many combinations of some of its `dimensions` a file has, with those that come before them.
fn combinations(file: &Summarised, dimensions: &[String]) -> f64 {
    if dimensions.is_empty() {
        return 1.0;
    }
    let of_rollups = file.manifest.rollups_with(dimensions).map(|rollup| {
        let buckets = minutes(file) * Granularity::MINUTE.micros() as f64
            / rollup.granularity.micros() as f64;
        rollup.part.rows as f64 / buckets.round().max(1.0)
    });
    let all = file.manifest.latest.map_or(VALUES, |latest| latest.rows as f64);
    of_rollups.fold(all, f64::min).max(1.0)
}

fn share(subject: &Subject, typical: &Summarised) -> f64 {
    let shares = subject.trace.filters.iter().filter_map(|filter| {
        let (column, values) = named_values(filter)?;
        let width = typical.manifest.dimensions.iter().position(|it| it == column)?;
        Some(values as f64 / combinations(typical, &typical.manifest.dimensions[width..=width]))
    });
    shares.fold(1.0, f64::min)
}

/// The column of which `filter` lists the values that it allows, and how many those are.
fn named_values(filter: &Expr) -> Option<(&str, usize)> {
    match filter {
        Expr::InList(it) if !it.negated => Some((table_column(&it.expr)?, it.list.len())),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            right.as_literal().and(Some((table_column(left)?, 1)))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            let ((column, some), (same, more)) = (named_values(left)?, named_values(right)?);
            (column == same).then_some((column, some + more))
        }
        _ => None,
    }
}
