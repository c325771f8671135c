//! Which rows of a file its table may have had, when no record says.
//!
//! Two sensors can have equal rows, and a file can be saved again with other values. Without a primary key nothing proves
//! which has happened, so none of this weighs evidence: one row that may be a repeat puts its file in doubt.

use anyhow::Result;
use arrow::array::{Array, AsArray, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, TimeUnit};

use super::stored::{Found, Seen, Stored};
use super::{LoadRecord, Values};

/// Why a file, or its row at this position, may be a repeat, though the table has no row that is equal.
#[derive(Clone, Copy)]
pub(crate) enum Seam {
    /// It was the last row of an earlier file of the same name, as in a log that has rolled over.
    LastRow(u64),
    /// The table has a row of its time and series, as it does if the file has been saved with other values.
    Rival(u64),
    /// A file of its name has been loaded, and it has no times by which to tell a new one from that with other values.
    Untimed,
}

#[derive(Default)]
pub(crate) struct Overlap {
    /// For each group of rows, whether the table has each, and the version that was read.
    groups: Vec<(Vec<bool>, u64)>,
    pub(crate) rows: u64,
    /// How many of them the table has, and the position of the first.
    pub(crate) stored: u64,
    pub(crate) first: u64,
    /// How many of those are not [common](Found::Common).
    telling: u64,
    is_timed: bool,
    pub(crate) seam: Option<Seam>,
}

impl Seam {
    /// That of the `groups` of a file. `namesake` is the record of the last file of its name.
    ///
    /// Unless the file says which series a row is of, any other sensor may have its time. Such a row is in doubt only if
    /// a file of this name has been as late.
    pub(crate) fn find(
        groups: impl Iterator<Item = Result<RecordBatch>>,
        namesake: &LoadRecord,
        table: &mut Stored,
    ) -> Result<Option<Seam>> {
        let series = table.facts.series.clone();
        if series.is_empty() && !namesake.has_begun() {
            return Ok(None);
        }
        let latest = namesake.has_begun().then(|| namesake.latest_micros.unwrap_or(i64::MAX));
        let (mut passed, mut rival, mut is_timed) = (0, None, false);
        for rows in groups {
            let rows = rows?;
            let mut sought = 0..rows.num_rows().min(namesake.rows.saturating_sub(passed) as usize);
            if !namesake.last_row.is_empty()
                && let Some(row) = sought.find(|it| Values::of_row(&rows, *it) == namesake.last_row)
            {
                return Ok(Some(Seam::LastRow(passed + row as u64)));
            }
            if let (None, Some(at), Some(times)) = (rival, time_column(&rows), times_of(&rows)?) {
                let names = Vec::from_iter(series.iter().filter_map(|it| rows.column_by_name(it)));
                let is_sought = |row: usize| {
                    times.is_valid(row)
                        && (Some(times.value(row)) <= latest
                            || names.iter().any(|it| it.is_valid(row)))
                };
                if (0..rows.num_rows()).any(is_sought) {
                    let time = rows.schema_ref().field(at);
                    let are_alike =
                        table.has_like(&rows, |it| it == time || series.contains(it.name()))?;
                    let row = (0..rows.num_rows()).find(|it| are_alike[*it] && is_sought(*it));
                    rival = row.map(|row| passed + row as u64);
                }
            }
            passed += rows.num_rows() as u64;
            is_timed |= time_column(&rows).is_some();
        }
        let is_untimed = !is_timed && passed > 0 && namesake.rows > 0;
        Ok(rival.map(Seam::Rival).or(is_untimed.then_some(Seam::Untimed)))
    }
}

impl Overlap {
    /// That of a file whose rows come in these `groups`. Its `known` first rows only use up the table's equal ones, and count for nothing.
    pub(crate) fn of(
        groups: impl Iterator<Item = Result<RecordBatch>>,
        (known, seam): (u64, Option<Seam>),
        table: &mut Stored,
    ) -> Result<Overlap> {
        let (mut overlap, mut seen) = (Overlap { seam, ..Overlap::default() }, Seen::new());
        for rows in groups {
            let rows = rows?;
            let found = match table.count_within(&rows)? {
                0 => vec![Found::No; rows.num_rows()],
                _ => table.find(&rows, &mut seen)?,
            };
            overlap.groups.push((found.iter().map(|it| *it != Found::No).collect(), table.version));
            overlap.is_timed |= time_column(&rows).is_some();
            for (position, found) in (overlap.rows..).zip(found) {
                if position >= known && found != Found::No {
                    overlap.first = if overlap.stored == 0 { position } else { overlap.first };
                    overlap.stored += 1;
                    overlap.telling += u64::from(found == Found::Yes);
                }
            }
            overlap.rows += rows.num_rows() as u64;
        }
        Ok(overlap)
    }

    /// Whether the table has any of what follows the `known` first rows of a file, more often than those have it.
    /// Rows that say their time and series go by those, since their other values may have been corrected.
    pub(crate) fn is_any_after<Groups: Iterator<Item = Result<RecordBatch>>>(
        groups: impl Fn() -> Result<Groups>,
        known: u64,
        table: &mut Stored,
    ) -> Result<bool> {
        for rest in split_at(groups()?, known) {
            let (_, rest) = rest?;
            let columns = time_and_series(&rest, &table.facts.series)
                .unwrap_or_else(|| Vec::from_iter(0..rest.num_columns()));
            if rest.num_rows() > 0 && table.count_within(&rest.project(&columns)?)? > 0 {
                let own = split_at(groups()?, known).map(|it| Ok(it?.0));
                let own = own.take_while(|it| !it.as_ref().is_ok_and(|it| it.num_rows() == 0));
                if table.has_more_of(&rest, own, &columns)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether the table may have had any of its rows.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.stored > 0 || self.seam.is_some()
    }

    /// Whether the table has each row, the known ones among them.
    pub(crate) fn are_stored(&self) -> impl Iterator<Item = bool> {
        self.groups.iter().flat_map(|(are_stored, _)| are_stored.iter().copied())
    }

    /// How many rows each group has, and the version with which it was compared.
    pub(crate) fn groups(&self) -> impl Iterator<Item = (usize, u64)> {
        self.groups.iter().map(|(rows, version)| (rows.len(), *version))
    }

    /// Whether it bears out a record by which the file's first `rows` have been loaded.
    pub(crate) fn vouches_for(&self, rows: u64) -> bool {
        self.are_stored().take_while(|it| *it).count() as u64 >= rows
            && (self.is_timed || 2 * self.telling > self.stored)
    }
}

/// Each of `groups` as its rows among the `first` of all, and its others.
pub(crate) fn split_at(
    groups: impl Iterator<Item = Result<RecordBatch>>,
    mut first: u64,
) -> impl Iterator<Item = Result<(RecordBatch, RecordBatch)>> {
    groups.map(move |rows| {
        let rows = rows?;
        let count = first.min(rows.num_rows() as u64) as usize;
        first -= count as u64;
        Ok((rows.slice(0, count), rows.slice(count, rows.num_rows() - count)))
    })
}

/// The columns that have those, if each of `rows` has a time and a value of the `series`.
fn time_and_series(rows: &RecordBatch, series: &[String]) -> Option<Vec<usize>> {
    let time = time_column(rows).filter(|&at| rows.column(at).null_count() == 0)?;
    let names = Vec::from_iter(series.iter().filter_map(|it| rows.schema_ref().index_of(it).ok()));
    let is_named = |row| names.iter().any(|&at| rows.column(at).is_valid(row));
    (0..rows.num_rows()).all(is_named).then(|| [vec![time], names.clone()].concat())
}

/// The first column of times that has any.
fn time_column(rows: &RecordBatch) -> Option<usize> {
    rows.columns().iter().position(|it| it.data_type().is_temporal() && it.null_count() < it.len())
}

/// The values of that column, in microseconds.
pub(crate) fn times_of(rows: &RecordBatch) -> Result<Option<Int64Array>> {
    let Some(mut times) = time_column(rows).map(|at| rows.column(at).clone()) else {
        return Ok(None);
    };
    if *times.data_type() == DataType::Date32 {
        times = cast(&times, &DataType::Timestamp(TimeUnit::Microsecond, None))?;
    }
    Ok(Some(cast(&times, &DataType::Int64)?.as_primitive::<Int64Type>().clone()))
}
