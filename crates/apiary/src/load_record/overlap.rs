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
/// Among many rivals, chance makes short stretches too.
const LONG_STRETCH: usize = 16;
const STORED_PER_RIVAL: u64 = 8;

/// Where a file has the last row of an earlier one, as a log does that has rolled over.
#[derive(Clone, Copy)]
pub(crate) struct Seam {
    /// How many rows it has up to that one.
    pub(crate) rows: u64,
}

#[derive(Default)]
pub(crate) struct Overlap {
    /// For each group of rows, whether the table has each, and the version that was read.
    groups: Vec<(Vec<bool>, u64)>,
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
    pub(crate) seam: Option<Seam>,
}

impl Seam {
    /// That of the `batches` of a file, if they have the last row of `earlier` among as many as that has, with a time.
    pub(crate) fn find(
        batches: impl Iterator<Item = RecordBatch>,
        earlier: &LoadRecord,
    ) -> Result<Option<Seam>> {
        let mut seam = Seam { rows: 0 };
        for rows in batches.take_while(|_| !earlier.last_row.is_empty()) {
            let Some(times) = times_of(&rows)? else { break };
            for (row, time) in times.iter().enumerate() {
                if seam.rows == earlier.rows {
                    return Ok(None);
                }
                seam.rows += 1;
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
            overlap.count_rivals(&rows, &found, table)?;
            overlap.groups.push((found.iter().map(|it| *it != Found::No).collect(), version));
            overlap.add(&rows, &found)?;
        }
        Ok(overlap)
    }

    fn count_rivals(
        &mut self,
        rows: &RecordBatch,
        found: &[Found],
        table: &mut Stored,
    ) -> Result<()> {
        let is_new = BooleanArray::from_iter(found.iter().map(|it| Some(*it == Found::No)));
        let times = times_of(rows)?.filter(|_| is_new.has_true() && is_new.has_false());
        let Some(times) = times else { return Ok(()) };
        // A text that varies though no time comes twice is a reading, and no sensor's name.
        let (mut seen, series) = (BTreeSet::new(), table.facts.series.clone());
        let repeats_times = !times.iter().all(|it| seen.insert(it));
        let says_when_and_where = |it: &Field| {
            let texts = rows.column_by_name(it.name()).and_then(|it| it.as_string_opt::<i32>());
            let is_name = texts.is_some_and(|texts| {
                repeats_times || texts.iter().all(|it| Some(it) == texts.iter().next())
            });
            it.data_type().is_temporal() || is_name || series.contains(it.name())
        };
        let rivals = table.has_like(&filter_record_batch(rows, &is_new)?, says_when_and_where)?;
        self.rivals += rivals.iter().filter(|it| **it).count() as u64;
        Ok(())
    }

    fn add(&mut self, rows: &RecordBatch, found: &[Found]) -> Result<()> {
        let is_time = |at: &usize| rows.column(*at).data_type().is_temporal();
        let (times, others): (Vec<_>, Vec<_>) = (0..rows.num_columns()).partition(is_time);
        self.is_timed |= times.iter().any(|at| rows.column(*at).null_count() < rows.num_rows());
        let readings = rows.project(&others)?;
        let last = found.iter().rposition(|it| *it != Found::No);
        for (row, found) in found.iter().enumerate() {
            let (position, is_sought) = (self.rows + row as u64, self.stretch.len() < LONG_STRETCH);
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
        self.stretch.len() >= LONG_STRETCH
            || is_varied && (self.stored > STORED_PER_RIVAL * self.rivals || 2 * self.stored > last + 1 - first)
            || self.telling > 0 && self.rivals == 0
            // The record knows rows that have since been changed, or have expired.
            || self.lacks_its_seam()
    }

    fn are_stored(&self) -> impl Iterator<Item = bool> {
        self.groups.iter().flat_map(|(are_stored, _)| are_stored.iter().copied())
    }

    /// Whether the table has had the row at the [`Seam`], and no longer has it as it was.
    pub(crate) fn lacks_its_seam(&self) -> bool {
        self.seam.is_some_and(|it| self.are_stored().nth(it.rows as usize - 1) == Some(false))
    }

    /// How many rows up to the [`Seam`] the table lacks, after the `known` first ones. It may have had them.
    pub(crate) fn doubtful_rows(&self, known: u64) -> u64 {
        let rows = self.are_stored().take(self.seam.map_or(0, |it| it.rows as usize));
        rows.skip(known as usize).filter(|it| !it).count() as u64
    }

    /// For each group, which of its rows the table lacks after the `known` first ones, and the version that was read.
    pub(crate) fn new_rows(&self, known: u64) -> Vec<(BooleanArray, u64)> {
        let mut positions = 0..;
        let mut is_new = |is_stored: &bool| positions.next() >= Some(known) && !is_stored;
        let groups = self.groups.iter();
        groups
            .map(|(rows, version)| (Vec::from_iter(rows.iter().map(&mut is_new)).into(), *version))
            .collect()
    }

    /// Whether it bears out a record by which the file's first `rows` have been loaded.
    pub(crate) fn vouches_for(&self, rows: u64) -> bool {
        self.are_stored().take_while(|it| *it).count() as u64 >= rows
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
