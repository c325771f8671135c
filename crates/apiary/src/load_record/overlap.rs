//! Which rows of a file its table has, when no record says.
//!
//! Two parts of one log agree wherever both have rows. Two sensors may have equal rows too, but they part ways: the table
//! then has *rivals* of the file's rows, which are other readings of the same time and sensor.

use std::collections::BTreeSet;

use anyhow::Result;
use arrow::array::{Array, AsArray, BooleanArray, Int64Array, RecordBatch, UInt64Array};
use arrow::compute::{cast, filter_record_batch, take_record_batch};
use arrow::datatypes::{DataType, Field, Int64Type};

use super::stored::{Found, Seen, Stored};
use super::{LoadRecord, Values};

/// If the table has more than so many rows within the ranges of a group, they are fetched only if it has one of
/// [`PROBED_ROWS`]. Otherwise each group of a large file in no order would fetch all of the table.
const CROWD_ROWS: u64 = 4 << 20;
const PROBED_ROWS: u64 = 31;
/// Sensors agree while they are idle, but hardly through so many different readings.
const BEYOND_CHANCE: usize = 4;

/// Where a file has the last row of an earlier one, as a log does that has rolled over.
#[derive(Clone, Copy)]
pub(crate) struct Seam {
    /// How many rows it has up to that one.
    rows: u64,
    time: i64,
    /// Whether those are in order of time.
    is_in_order: bool,
}

/// What the table has of one row.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trace {
    Nothing,
    Row,
    /// It is at the [`Seam`], or is before it and has a rival. So the table has had it.
    Changed,
    /// It is before the [`Seam`], and may have expired or been deleted.
    Place,
}

#[derive(Default)]
pub(crate) struct Overlap {
    /// For each group of rows, their traces and the version that was read.
    groups: Vec<(Vec<Trace>, u64)>,
    pub(crate) rows: u64,
    pub(crate) stored: u64,
    /// The position and the hash of the first that is stored, and of the last.
    pub(crate) first: (u64, String),
    pub(crate) last: (u64, String),
    /// How many of those that are stored are not [common](Found::Common).
    pub(crate) telling: u64,
    /// The hashes of some of those without their times, and the same for the last unbroken stretch.
    readings: BTreeSet<String>,
    stretch: BTreeSet<String>,
    /// How many rows have rivals, in the groups of which any is stored.
    rivals: u64,
    pub(crate) is_timed: bool,
    seam: Option<Seam>,
}

impl Seam {
    /// That of the `batches` of a file, if they have the last row of `earlier` among as many as that has, with a time.
    pub(crate) fn find(
        batches: impl Iterator<Item = RecordBatch>,
        earlier: &LoadRecord,
    ) -> Result<Option<Seam>> {
        let mut seam = Seam { rows: 0, time: i64::MIN, is_in_order: true };
        for rows in batches.take_while(|_| !earlier.last_row.is_empty()) {
            let Some(times) = times_of(&rows)? else { break };
            for (row, time) in times.iter().enumerate() {
                if seam.rows == earlier.rows {
                    return Ok(None);
                }
                seam.is_in_order &= time.is_none_or(|it| it >= seam.time);
                (seam.rows, seam.time) = (seam.rows + 1, time.unwrap_or(seam.time));
                if time.is_some() && Values::of_row(&rows, row) == earlier.last_row {
                    return Ok(Some(seam));
                }
            }
        }
        Ok(None)
    }
}

impl Overlap {
    /// That of a file whose rows come in these `groups`.
    pub(crate) fn of(
        groups: impl Iterator<Item = Result<RecordBatch>>,
        seam: Option<Seam>,
        table: &mut Stored,
    ) -> Result<Overlap> {
        let (mut overlap, mut seen) = (Overlap { seam, ..Overlap::default() }, Seen::new());
        for rows in groups {
            let rows = rows?;
            let found = match table.count_within(&rows)? {
                0 => vec![Found::No; rows.num_rows()],
                CROWD_ROWS.. if !has_any(&rows, table)? => vec![Found::No; rows.num_rows()],
                _ => table.find(&rows, &mut seen)?,
            };
            let version = table.version;
            let traces = overlap.traces(&rows, &found, table)?;
            overlap.groups.push((traces, version));
            overlap.add(&rows, &found)?;
        }
        Ok(overlap)
    }

    fn traces(
        &mut self,
        rows: &RecordBatch,
        found: &[Found],
        table: &mut Stored,
    ) -> Result<Vec<Trace>> {
        let is_new = BooleanArray::from_iter(found.iter().map(|it| Some(*it == Found::No)));
        let (times, seam) = (times_of(rows)?, self.seam.filter(|it| it.rows > self.rows));
        let mut rivals = Vec::new();
        if times.is_some() && is_new.has_true() && (is_new.has_false() || seam.is_some()) {
            let series = table.facts.series.clone();
            // A text that varies though no time comes twice is a reading, and no sensor's name. But a rival before
            // the seam has its row left out, and must be alike in every text.
            let mut seen = BTreeSet::new();
            let may_name_sensors =
                seam.is_some() || !times.iter().flatten().all(|it| seen.insert(it));
            let says_when_and_where = |it: &Field| {
                let texts = rows.column_by_name(it.name()).and_then(|it| it.as_string_opt::<i32>());
                let is_name = texts.is_some_and(|texts| {
                    may_name_sensors || texts.iter().all(|it| Some(it) == texts.iter().next())
                });
                it.data_type().is_temporal() || is_name || series.contains(it.name())
            };
            rivals = table.has_like(&filter_record_batch(rows, &is_new)?, says_when_and_where)?;
        }
        self.rivals += rivals.iter().filter(|it| **it).count() as u64;
        let mut rivals = rivals.into_iter();
        let trace = |(row, found): (usize, &Found)| {
            if *found != Found::No {
                return Trace::Row;
            }
            let has_rival = rivals.next().unwrap_or(false);
            let time = times.as_ref().filter(|it| it.is_valid(row)).map(|it| it.value(row));
            match seam.filter(|it| self.rows + (row as u64) < it.rows && time <= Some(it.time)) {
                Some(_) if has_rival && time.is_some() => Trace::Changed,
                Some(seam) if self.rows + row as u64 + 1 == seam.rows => Trace::Changed,
                Some(seam) if seam.is_in_order => Trace::Place,
                _ => Trace::Nothing,
            }
        };
        Ok(found.iter().enumerate().map(trace).collect())
    }

    fn add(&mut self, rows: &RecordBatch, found: &[Found]) -> Result<()> {
        let is_time = |at: &usize| rows.column(*at).data_type().is_temporal();
        let (times, others): (Vec<_>, Vec<_>) = (0..rows.num_columns()).partition(is_time);
        self.is_timed |= times.iter().any(|at| rows.column(*at).null_count() < rows.num_rows());
        let readings = rows.project(&others)?;
        let last = found.iter().rposition(|it| *it != Found::No);
        for (row, found) in found.iter().enumerate() {
            let (position, is_sought) =
                (self.rows + row as u64, self.stretch.len() < BEYOND_CHANCE);
            if *found == Found::No {
                self.stretch.retain(|_| !is_sought);
                continue;
            } else if self.stored == 0 {
                self.first = (position, Values::of_row(rows, row));
            }
            if Some(row) == last {
                self.last = (position, Values::of_row(rows, row));
            }
            if *found == Found::Yes && is_sought {
                let reading = Values::of_row(&readings, row);
                self.stretch.insert(reading.clone());
                self.readings.extend((self.readings.len() < BEYOND_CHANCE).then_some(reading));
            }
            self.stored += 1;
            self.telling += u64::from(*found == Found::Yes);
        }
        self.rows += rows.num_rows() as u64;
        Ok(())
    }

    /// Whether no row between the first that is stored and the last is new.
    pub(crate) fn is_unbroken(&self) -> bool {
        self.stored == self.last.0 + 1 - self.first.0
    }

    /// Whether the table has too much of the file for that to be chance.
    pub(crate) fn is_plain(&self) -> bool {
        let is_varied = self.readings.len() >= BEYOND_CHANCE;
        let (last, first) = (self.last.0, self.first.0);
        if !self.is_timed {
            return is_varied && self.is_unbroken();
        }
        self.stretch.len() >= BEYOND_CHANCE
            || is_varied && (self.stored > self.rivals || 2 * self.stored > last + 1 - first)
            || self.telling > 0 && self.rivals == 0
            // The record knows rows that have since been changed, or have expired.
            || self.seam.is_some_and(|it| self.stored == 0 || last + 1 < it.rows)
    }

    /// For each group, which of its rows the table has never had, and the version that was read. It has had the
    /// `known` first rows.
    pub(crate) fn new_rows(&self, known: u64) -> Vec<(BooleanArray, u64)> {
        let mut positions = 0..;
        let mut is_new = |trace: &Trace| {
            let position = positions.next().expect("they have no end");
            let is_among_stored =
                self.stored > 0 && (self.first.0..self.last.0).contains(&position);
            // A sensor that the earlier file lacked has its rows among those of the others.
            position >= known
                && (*trace == Trace::Nothing || *trace == Trace::Place && is_among_stored)
        };
        let groups = self.groups.iter();
        groups
            .map(|(traces, version)| {
                (Vec::from_iter(traces.iter().map(&mut is_new)).into(), *version)
            })
            .collect()
    }

    /// Whether it bears out a record by which the file's first `rows` have been loaded.
    pub(crate) fn vouches_for(&self, rows: u64) -> bool {
        let traces = self.groups.iter().flat_map(|(traces, _)| traces);
        traces.take_while(|it| **it == Trace::Row).count() as u64 >= rows
            && (self.is_timed || 2 * self.telling > self.stored)
    }
}

/// The first column of times that has any.
fn times_of(rows: &RecordBatch) -> Result<Option<Int64Array>> {
    let mut columns = rows.columns().iter();
    let times = columns.find(|it| it.data_type().is_temporal() && it.null_count() < it.len());
    let times = times.map(|it| cast(it, &DataType::Int64)).transpose()?;
    Ok(times.map(|it| it.as_primitive::<Int64Type>().clone()))
}

/// Whether the table has any of a few of `rows`, the first and the last among them.
fn has_any(rows: &RecordBatch, table: &mut Stored) -> Result<bool> {
    let last = rows.num_rows() as u64 - 1;
    let few = UInt64Array::from_iter_values((0..=PROBED_ROWS).map(|nth| last * nth / PROBED_ROWS));
    let found = table.find(&take_record_batch(rows, &few)?, &mut Seen::new())?;
    Ok(found.iter().any(|it| *it != Found::No))
}
