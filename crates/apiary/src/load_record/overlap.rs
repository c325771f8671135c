//! Which rows of a file its table has, when no record says.
//!
//! Two parts of one log agree wherever both have rows. Two sensors may have equal rows too, but they part ways: the table
//! then has *rivals* of the file's rows, which are other readings of the same time and sensor.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use arrow::array::{Array, AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type};

use super::sensors::Sensors;
use super::stored::{Found, Seen, Stored};
use super::{LoadRecord, Values};

/// Sensors agree while they are idle, but hardly through so many different readings.
const BEYOND_CHANCE: usize = 4;
/// Among many rivals, chance makes short stretches too.
const LONG_STRETCH: usize = 16;
const STORED_PER_RIVAL: u64 = 8;

/// Where a file meets an earlier one of its name.
#[derive(Clone, Copy)]
pub(crate) enum Seam {
    /// It has the last row of that at this position, as a log does that has rolled over.
    LastRow(u64),
    /// The table has a row of the same time and named sensor, as it does if the file has been saved with other values.
    Rival(u64),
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
    /// Whether any sensor has both rivals and stored rows, and whether one has no rival but varied readings stored.
    has_parted: bool,
    has_sound_sensor: bool,
    /// See [`Sensors::are_named`].
    are_sensors_named: bool,
    pub(crate) is_timed: bool,
    pub(crate) seam: Option<Seam>,
}

impl Seam {
    /// That of the `groups` of a file, within as many rows as `earlier` has. Only rows with a time count.
    pub(crate) fn find(
        groups: impl Iterator<Item = Result<RecordBatch>>,
        earlier: &LoadRecord,
        table: &mut Stored,
    ) -> Result<Option<Seam>> {
        let (mut groups, mut passed, mut rival) = (groups, 0, None);
        while passed < earlier.rows
            && !earlier.is_bulk
            && let Some(rows) = groups.next().transpose()?
            && let Some(times) = times_of(&rows)?
        {
            let mut sought = 0..rows.num_rows().min((earlier.rows - passed) as usize);
            let is_last =
                |row| times.is_valid(row) && Values::of_row(&rows, row) == earlier.last_row;
            if let Some(row) = sought.find(|row| is_last(*row)) {
                return Ok(Some(Seam::LastRow(passed + row as u64)));
            } else if rival.is_none() && Sensors::of(&rows, &table.facts.series)?.are_named {
                let rivals = has_rivals(&rows, &vec![true; rows.num_rows()].into(), table)?;
                rival = rivals.iter().position(|it| *it).map(|row| passed + row as u64);
            }
            passed += rows.num_rows() as u64;
        }
        Ok(rival.map(Seam::Rival))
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
            let passed = found.len().min(known.saturating_sub(overlap.rows) as usize);
            let (rows, found) = (rows.slice(passed, found.len() - passed), &found[passed..]);
            overlap.rows += passed as u64;
            overlap.count_rivals(&rows, found, table)?;
            overlap.add(&rows, found)?;
        }
        Ok(overlap)
    }

    /// Whether the table plainly has some of what follows the `known` first rows of a file, which was loaded under its
    /// own name if it `has_grown`.
    pub(crate) fn is_plain_after<Groups: Iterator<Item = Result<RecordBatch>>>(
        groups: impl Fn() -> Result<Groups>,
        (known, has_grown): (u64, bool),
        table: &mut Stored,
    ) -> Result<bool> {
        // The table mostly has none of the rest, and its known rows are then not fetched.
        let (mut left, mut last_known) = (known, None);
        let rest = groups()?.map(|rows| {
            let rows = rows?;
            let passed = left.min(rows.num_rows() as u64) as usize;
            left -= passed as u64;
            last_known = (passed > 0).then(|| rows.slice(0, passed)).or(last_known.take());
            // Without times, the lines of one log are no evidence against those of another.
            let is_compared = !has_grown || times_of(&rows)?.is_some();
            Ok(rows.slice(passed, if is_compared { rows.num_rows() - passed } else { 0 }))
        });
        let rest = rest.filter(|it| !it.as_ref().is_ok_and(|it| it.num_rows() == 0));
        let rest = Overlap::of(rest, (0, None), table)?;
        // Two logs of events may have a few equal lines, unless a series would tell them apart.
        let may_be_chance =
            has_grown && rest.readings.len() < BEYOND_CHANCE && table.facts.series.is_empty();
        if may_be_chance || !rest.is_plain() {
            return Ok(false);
        }
        // A log that has run beside another, from which no column tells it, goes on doing so.
        if let Some(rows) = last_known.filter(|_| has_grown)
            && table.has_more_like(&rows, &Sensors::of(&rows, &table.facts.series)?.columns())?
        {
            return Ok(false);
        }
        Ok(Overlap::of(groups()?, (known, None), table)?.is_plain())
    }

    fn count_rivals(
        &mut self,
        rows: &RecordBatch,
        found: &[Found],
        table: &mut Stored,
    ) -> Result<()> {
        let are_new = BooleanArray::from_iter(found.iter().map(|it| Some(*it == Found::No)));
        if !are_new.has_true() || !are_new.has_false() || times_of(rows)?.is_none() {
            return Ok(());
        }
        let sensors = Sensors::of(rows, &table.facts.series)?.maybe_idle(rows, &table.facts.series);
        self.are_sensors_named |= sensors.are_named;
        let (rivals, names) = (rivals_of(rows, &are_new, &sensors, table)?, sensors.of_each(rows)?);
        self.rivals += rivals.iter().filter(|it| **it).count() as u64;
        let (readings, mut each) = (readings_of(rows)?, HashMap::<_, (bool, BTreeSet<_>)>::new());
        for (row, name) in names.iter().enumerate() {
            if rivals[row] || found[row] == Found::Yes {
                let (has_rival, stored) = each.entry(name).or_default();
                *has_rival |= rivals[row];
                if !rivals[row] && stored.len() < BEYOND_CHANCE {
                    stored.insert(Values::of_row(&readings, row));
                }
            }
        }
        for (has_rival, stored) in each.into_values() {
            self.has_parted |= has_rival && !(sensors.is_key && stored.is_empty());
            self.has_sound_sensor |= !has_rival && stored.len() == BEYOND_CHANCE;
        }
        Ok(())
    }

    fn add(&mut self, rows: &RecordBatch, found: &[Found]) -> Result<()> {
        self.is_timed |= times_of(rows)?.is_some();
        let readings = readings_of(rows)?;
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
        // Two folders' gauges may both end in a dry hour.
        let is_seam_telling = |seam| match seam {
            Seam::LastRow(at) => {
                self.are_sensors_named || self.are_stored().nth(at as usize) == Some(false)
            }
            Seam::Rival(_) => true,
        };
        self.seam.is_some_and(is_seam_telling)
            || self.telling > 0 && self.rivals == 0
            || self.stretch.len() >= LONG_STRETCH
            || self.has_sound_sensor
            || is_varied
                && (!self.has_parted
                    || self.stored > STORED_PER_RIVAL * self.rivals
                    || 2 * self.stored > last + 1 - first)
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

/// The first column of times that has any.
pub(crate) fn times_of(rows: &RecordBatch) -> Result<Option<Int64Array>> {
    let mut columns = rows.columns().iter();
    let times = columns.find(|it| it.data_type().is_temporal() && it.null_count() < it.len());
    let times = times.map(|it| cast(it, &DataType::Int64)).transpose()?;
    Ok(times.map(|it| it.as_primitive::<Int64Type>().clone()))
}

fn readings_of(rows: &RecordBatch) -> Result<RecordBatch> {
    let columns = (0..rows.num_columns()).filter(|at| !rows.column(*at).data_type().is_temporal());
    Ok(rows.project(&Vec::from_iter(columns))?)
}

/// For each of `rows`, whether it is among those that `are_new` and has a rival. None has in a log of events, where a
/// sensor has several rows of one time.
pub(crate) fn has_rivals(
    rows: &RecordBatch,
    are_new: &BooleanArray,
    table: &mut Stored,
) -> Result<Vec<bool>> {
    if are_new.has_true() && times_of(rows)?.is_some() {
        let sensors = Sensors::of(rows, &table.facts.series)?;
        if sensors.is_key {
            return rivals_of(rows, are_new, &sensors, table);
        }
    }
    Ok(vec![false; rows.num_rows()])
}

fn rivals_of(
    rows: &RecordBatch,
    are_new: &BooleanArray,
    sensors: &Sensors,
    table: &mut Stored,
) -> Result<Vec<bool>> {
    let key = rows.schema_ref().project(&sensors.columns())?;
    let new = filter_record_batch(rows, are_new)?;
    let mut rivals = table.has_like(&new, |it| key.index_of(it.name()).is_ok())?.into_iter();
    Ok(are_new.values().iter().map(|it| it && rivals.next() == Some(true)).collect())
}
