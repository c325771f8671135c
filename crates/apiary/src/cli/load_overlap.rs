//! Whether a file that no record accounts for overlaps what its table has, as a log does that has rolled over.
//!
//! Two sensors may also have equal rows, and those must both count. Nothing can prove which it is, so no row is left
//! out on this evidence: a file that seems to overlap is refused until `--again` or `--only-new` settles it.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use arrow::array::{RecordBatch, UInt64Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{Field, SchemaRef};

use super::load_history::History;
use super::load_stored::{Found, Seen, Stored};
use super::load_unsent::{File, in_groups};
use super::split::Part;
use crate::load_record::{LoadRecord, Values, places};

/// Unless the table has one of so many rows of the first group, no more are looked for.
const PROBED_ROWS: u64 = 16;
/// Sensors agree while they are idle, but hardly through so many different readings.
const BEYOND_CHANCE: usize = 4;

/// Which rows of a file the table has.
#[derive(Debug, Default)]
pub(super) struct Overlap {
    /// How many were looked for.
    rows: u64,
    stored: u64,
    /// How many of the first are stored.
    leading: u64,
    /// The position and the hash of the first that is stored, and of the last.
    first: (u64, String),
    last: (u64, String),
    /// How many of those that are stored are not [common](Found::Common).
    telling: u64,
    /// The hashes of some of those, without their times.
    readings: BTreeSet<String>,
    is_timed: bool,
    /// The row before the first that is stored, and the one after the last.
    neighbours: [Option<RecordBatch>; 2],
    /// For each of those, whether the table has another reading of its time and sensor.
    parts_ways: [bool; 2],
    /// The version of the table.
    version: u64,
}

impl History {
    /// The record from which a `new` file goes on, if it may. `alike` is that of a file with the same first row, and
    /// `namesake` that of one with the same name.
    pub(super) async fn past_overlap(
        &self,
        new: LoadRecord,
        file: &File,
        [alike, namesake]: [&LoadRecord; 2],
    ) -> Result<LoadRecord> {
        let mut table = self.stored(&file.schema);
        let found = file.run(move |file| Overlap::of(file.parts(), &mut table)).await;
        let found = found.context(CANNOT_TELL)?;
        let is_alike = |it: &LoadRecord| it.rows > 0 && it.values_hash == alike.values_hash;
        // The records know rows that have since been changed, or have expired.
        let rolled = file.rows_up_to_last_of(namesake).await?;
        let (stored, leading) = if let Some(rows) =
            rolled.filter(|rows| found.stored == 0 || found.last.0 + 1 < *rows)
        {
            (rows, rows)
        } else if self.is_in_doubt(&found, &new).await? {
            (found.stored, found.leading)
        } else if file.first_rows(alike.rows, &new).await?.as_ref().is_some_and(is_alike) {
            (alike.rows, alike.rows)
        } else {
            return Ok(new);
        };
        let start = LoadRecord { version: found.version, ..new.blank() };
        match self.repeats.only_new && leading == stored {
            true if new.is_bulk => None,
            true => file.first_rows(leading, &start).await?,
            false => None,
        }
        .ok_or_else(|| self.refusal(stored, leading == stored && file.is_text()))
    }

    /// Fails if the table seems to have had the pipe that begins with `part`, and has the record `new`.
    pub(super) async fn check_pipe(
        &self,
        part: Part,
        schema: &SchemaRef,
        new: &LoadRecord,
    ) -> Result<()> {
        if self.repeats.again || self.was_empty || self.has_primary_key() {
            return Ok(());
        }
        let mut table = self.stored(schema);
        let compare = move || Overlap::of([Ok(part)].into_iter(), &mut table);
        let found = tokio::task::spawn_blocking(compare).await?.context(CANNOT_TELL)?;
        match self.is_in_doubt(&found, new).await? {
            true => Err(self.refusal(found.stored, false)),
            false => Ok(()),
        }
    }

    /// Two parts of one log agree wherever both have rows, so what they share ends only where one of them ends. Two
    /// sensors part ways.
    async fn is_in_doubt(&self, found: &Overlap, new: &LoadRecord) -> Result<bool> {
        let &Overlap { rows, stored, telling, is_timed, .. } = found;
        let ((first, first_row), (last, last_row)) = (&found.first, &found.last);
        let is_run = stored == last + 1 - first;
        // No record says where rows end that came by another door, or in a copy that has been edited.
        let is_dense = is_run || is_timed && 2 * stored > last + 1 - first;
        if found.readings.len() >= BEYOND_CHANCE && is_dense {
            return Ok(true);
        } else if telling == 0 || !is_run {
            return Ok(false);
        }
        // Where rows have times, the table itself shows whether its own end there.
        if is_timed && found.parts_ways == [false; 2] {
            return Ok(true);
        }
        let unused = LoadRecord { key_prefix: self.client.fresh_id(), ..new.blank() };
        let ending = self.claim(places::of_ending(last_row), &unused).await?.1;
        let ends_a_file = ending.marked.rows > 0 && ending.last.rows == ending.marked.rows;
        let is_telling = is_timed || telling > 1 || ends_a_file && ending.last.file == new.file;
        Ok(is_telling
            && (last + 1 == rows || ends_a_file)
            && (*first == 0 || self.claim(first_row.clone(), &unused).await?.1.last.has_begun()))
    }

    fn refusal(&self, stored: u64, can_go_on: bool) -> anyhow::Error {
        let advice = if can_go_on { "--only-new" } else { "the table a primary key" };
        anyhow::anyhow!(
            "{} has {} of it already, or equal ones, so nothing was sent. Give --again to add all its rows, \
             or give {advice} to add only the others",
            self.table,
            super::count(stored, "row")
        )
    }
}

const CANNOT_TELL: &str =
    "cannot tell whether the table has its rows already (--again adds them regardless)";

impl Overlap {
    /// That of the rows of `parts`, as far as they can be read.
    pub(super) fn of(
        parts: impl Iterator<Item = Result<Part>>,
        table: &mut Stored,
    ) -> Result<Overlap> {
        let schema = table.schema.clone();
        let (mut overlap, mut seen) = (Overlap::default(), Seen::new());
        for rows in in_groups(parts, &schema) {
            let rows = rows?;
            if overlap.rows == 0 && !has_any(&rows, table)? {
                break;
            }
            overlap.add(&rows, &table.find(&rows, &mut seen)?)?;
        }
        if overlap.is_timed && overlap.telling > 0 {
            let series = table.facts.series.clone();
            let says_when_and_where = |it: &Field| {
                it.data_type().is_temporal()
                    || it.data_type().is_string()
                    || series.contains(it.name())
            };
            for (row, is_parted) in overlap.neighbours.iter().zip(&mut overlap.parts_ways) {
                if let Some(row) = row {
                    *is_parted = table.has_like(row, says_when_and_where)?[0];
                }
            }
        }
        Ok(Overlap { version: table.version, ..overlap })
    }

    fn add(&mut self, rows: &RecordBatch, found: &[Found]) -> Result<()> {
        let is_time = |at: &usize| rows.column(*at).data_type().is_temporal();
        let (times, others): (Vec<_>, Vec<_>) = (0..rows.num_columns()).partition(is_time);
        self.is_timed |= times.iter().any(|at| rows.column(*at).null_count() < rows.num_rows());
        let readings = rows.project(&others)?;
        let last = found.iter().rposition(|it| *it != Found::No);
        let one = |row: usize| (row < rows.num_rows()).then(|| rows.slice(row, 1));
        if self.stored == 0 {
            let first = found.iter().position(|it| *it != Found::No).unwrap_or(found.len());
            self.neighbours[0] = first.checked_sub(1).and_then(one).or(self.neighbours[0].take());
        }
        match last {
            Some(last) => self.neighbours[1] = one(last + 1),
            None => self.neighbours[1] = self.neighbours[1].take().or_else(|| one(0)),
        }
        for (row, found) in found.iter().enumerate().filter(|(_, it)| **it != Found::No) {
            let position = self.rows + row as u64;
            if self.stored == 0 {
                self.first = (position, Values::of_row(rows, row));
            }
            if Some(row) == last {
                self.last = (position, Values::of_row(rows, row));
            }
            if *found == Found::Yes && self.readings.len() < BEYOND_CHANCE {
                self.readings.insert(Values::of_row(&readings, row));
            }
            self.leading += u64::from(self.leading == position);
            self.stored += 1;
            self.telling += u64::from(*found == Found::Yes);
        }
        self.rows += rows.num_rows() as u64;
        Ok(())
    }

    /// Whether it bears out a record by which the file's first `rows` have been loaded.
    pub(super) fn vouches_for(&self, rows: u64) -> bool {
        self.leading >= rows && (self.is_timed || 2 * self.telling > self.stored)
    }
}

/// Whether the table has any of a few of `rows`, the first and the last among them.
fn has_any(rows: &RecordBatch, table: &mut Stored) -> Result<bool> {
    let last = rows.num_rows() as u64 - 1;
    let few = UInt64Array::from_iter_values((0..=PROBED_ROWS).map(|nth| last * nth / PROBED_ROWS));
    let found = table.find(&take_record_batch(rows, &few)?, &mut Seen::new())?;
    Ok(found.iter().any(|it| *it != Found::No))
}
