//! Sending again the rows of a file that a repair has lost with a data file.
//!
//! No record says which those are, so the file's rows of the lost times are looked for in the table. Any that is missing
//! may also have been deleted or changed on purpose. So they are sent unasked only if they have the very number of a lost
//! file's rows, and its least and greatest value in each column.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow};
use apiary_table::{Bound, LostRows};
use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, Float64Type, Int64Type, TimeUnit, TimestampMicrosecondType};

use super::count;
use super::load_history::{History, Known};
use super::load_unsent::{File, groups_of};
use crate::load_record::stored::{Found, Seen, Stored};
use crate::load_record::{LoadRecord, Values, places};

/// What becomes of missing rows that a repair may have lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Choice {
    Send,
    Leave,
}

/// The loaded rows of a file that are of the lost times, and that the table lacks.
#[derive(Default)]
struct Missing {
    /// For each group of the file's rows, which they are, and the version that was read.
    by_group: Vec<(BooleanArray, u64)>,
    /// The losses that they could be of, by index.
    losses: BTreeMap<usize, Likeness>,
    /// All the loaded rows that could be read.
    values: Values,
}

/// How the missing rows compare with the [extremes](LostRows::extremes) of one lost file.
#[derive(Default)]
struct Likeness {
    /// How many lie within all of them.
    rows: u64,
    /// Each that one of those has, by the place of its column and whether it is the greatest.
    reached: BTreeSet<(usize, bool)>,
}

impl History {
    /// Sends those of the rows of `earlier` that are lost, or else leaves a fault in `known`.
    pub(super) async fn make_good(
        &self,
        earlier: &LoadRecord,
        file: &File,
        known: &mut Known,
    ) -> Result<()> {
        if self.losses.is_empty() || earlier.is_bulk && !earlier.is_complete {
            return Ok(());
        }
        let (place, standing) = self.claim(place_of(earlier), &settled(earlier, 0)).await?;
        let mut losses = self.losses.clone();
        let is_new = |it: &LostRows| it.repaired_in.0 > standing.marked.version;
        // A later repair may have lost a version in which rows were sent again.
        let LoadRecord { resent_after, version: settled_in, .. } = standing.marked;
        let mut given_up = self.given_up.iter();
        let is_reopened =
            given_up.any(|it| (resent_after + 1).max(*it.start()) <= settled_in.min(*it.end()));
        losses.retain(|it| is_new(it) || is_reopened);
        if losses.is_empty() {
            return Ok(());
        }
        let mut version = self.version;
        if self.repeats.lost_rows != Some(Choice::Leave) {
            let (table, rows, sought) = (self.stored(&file.schema), earlier.rows, losses.clone());
            let Missing { by_group, losses: matched, values } =
                file.run(move |file| Missing::of(file, rows, &sought, table)).await?;
            let missing: u64 = by_group.iter().map(|(it, _)| it.true_count() as u64).sum();
            let lost: u64 = matched.keys().map(|at| losses[*at].rows).sum();
            let alike = matched
                .iter()
                .filter(|(at, it)| is_new(&losses[**at]) && it.is_that_of(&losses[**at]));
            let surely_lost: u64 = alike.map(|(_, it)| it.rows).sum();
            let is_read_alike =
                earlier.values_hash.is_empty() || earlier.values_hash == values.hash();
            if values.rows < earlier.rows {
                known.faults.push(anyhow!(
                    "a repair may have lost some of its rows, and it no longer fits the table. \
                     Give --lost-rows leave to do without them"
                ));
                return Ok(());
            } else if missing > 0
                && self.repeats.lost_rows.is_none()
                && !(missing == surely_lost && is_read_alike)
            {
                known.faults.push(anyhow!(
                    "{} lacks {} that it had from this file, of times for which a repair has lost {}. Give \
                     --lost-rows send to add them, or --lost-rows leave if they were deleted or changed on purpose",
                    self.table,
                    count(missing, "row"),
                    count(lost, "row"),
                ));
                return Ok(());
            }
            if missing > 0 {
                let acks = self.send_rows(file, by_group, &place).await?;
                version = acks.iter().map(|it| it.version).fold(version, u64::max);
                known.refilled.extend(acks);
            }
        }
        self.note(&[place], &LoadRecord { version, ..settled(earlier, self.version) }).await
    }

    /// Notes that no earlier repair has lost any row of the `new` file.
    pub(super) async fn note_sound(&self, new: &LoadRecord) -> Result<()> {
        match self.losses.is_empty() {
            true => Ok(()),
            false => self.note(&[place_of(new)], &settled(new, self.version)).await,
        }
    }
}

fn place_of(record: &LoadRecord) -> String {
    places::of_losses(&record.key_prefix)
}

/// The bookmark by which the repairs up to `version` leave nothing to be done for the trail of `record`.
/// It counts a row, so that it falls with that version.
fn settled(record: &LoadRecord, version: u64) -> LoadRecord {
    let (key_prefix, batch_bytes) = (place_of(record), record.batch_bytes);
    LoadRecord {
        key_prefix,
        batch_bytes,
        rows: 1,
        version,
        resent_after: version,
        ..LoadRecord::default()
    }
}

impl Missing {
    fn of(
        file: &File,
        loaded_rows: u64,
        losses: &[LostRows],
        mut table: Stored,
    ) -> Result<Missing> {
        let (mut missing, mut seen) = (Missing::default(), Seen::new());
        for rows in groups_of(file.parts(), &file.schema) {
            let (rows, left) = (rows?, loaded_rows - missing.values.rows);
            if left == 0 {
                break;
            }
            let rows = rows.slice(0, left.min(rows.num_rows() as u64) as usize);
            missing.values.add(&rows);
            let (rows, mut is_missing) = (table.rounded(&rows)?, vec![false; rows.num_rows()]);
            for loss in losses {
                mark_within(loss, &rows, &mut is_missing)?;
            }
            let is_suspect = BooleanArray::from(is_missing.clone());
            if is_suspect.has_true() {
                let suspects = filter_record_batch(&rows, &is_suspect)?;
                // A row that has been corrected under its key is not lost.
                let are_stored = match table.facts.primary_key.clone() {
                    key if !key.is_empty() => {
                        table.has_like(&suspects, |it| key.contains(it.name()))?
                    }
                    _ => table
                        .find(&suspects, &mut seen)?
                        .iter()
                        .map(|it| *it != Found::No)
                        .collect(),
                };
                let suspects = is_missing.iter_mut().filter(|it| **it);
                suspects.zip(are_stored).for_each(|(it, is_stored)| *it = !is_stored);
            }
            let is_missing = BooleanArray::from(is_missing);
            let rows = filter_record_batch(&rows, &is_missing)?;
            for (at, loss) in losses.iter().enumerate() {
                let mut is_within = vec![false; rows.num_rows()];
                mark_within(loss, &rows, &mut is_within)?;
                if is_within.contains(&true) {
                    missing.losses.entry(at).or_default().add(&rows, loss)?;
                }
            }
            missing.by_group.push((is_missing, table.version));
        }
        Ok(missing)
    }
}

impl Likeness {
    fn add(&mut self, rows: &RecordBatch, lost: &LostRows) -> Result<()> {
        let mut columns = Vec::new();
        for (name, span) in &lost.extremes {
            let Some(column) = rows.column_by_name(name) else { return Ok(()) };
            columns.push((as_bounds(column)?, span));
        }
        for row in 0..rows.num_rows() {
            let values = columns.iter().enumerate();
            let values =
                values.filter_map(|(at, (values, span))| Some((at, values[row].as_ref()?, *span)));
            if values.clone().all(|(_, value, span)| span.contains(value)) {
                self.rows += 1;
                for (at, value, span) in values {
                    self.reached.extend((value == span.start()).then_some((at, false)));
                    self.reached.extend((value == span.end()).then_some((at, true)));
                }
            }
        }
        Ok(())
    }

    fn is_that_of(&self, lost: &LostRows) -> bool {
        let extremes = 2 * lost.extremes.len();
        self.rows == lost.rows && extremes > 0 && self.reached.len() == extremes
    }
}

fn as_bounds(column: &ArrayRef) -> Result<Vec<Option<Bound>>> {
    Ok(if let Some(texts) = column.as_string_opt::<i32>() {
        texts.iter().map(|it| it.map(|it| Bound::Text(it.into()))).collect()
    } else if column.data_type().is_floating() {
        let floats = cast(column, &DataType::Float64)?;
        floats.as_primitive::<Float64Type>().iter().map(|it| it.map(Bound::Float)).collect()
    } else {
        let integers = cast(column, &DataType::Int64)?;
        integers.as_primitive::<Int64Type>().iter().map(|it| it.map(Bound::Int)).collect()
    })
}

/// Sets the `marks` of those `rows` that could have been among the `lost`.
fn mark_within(lost: &LostRows, rows: &RecordBatch, marks: &mut [bool]) -> Result<()> {
    let times = lost.times.as_ref().and_then(|(name, it)| Some((rows.column_by_name(name)?, it)));
    let Some((times, span)) = times.filter(|(it, _)| it.data_type().is_temporal()) else {
        marks.fill(true);
        return Ok(());
    };
    let times = cast(times, &DataType::Timestamp(TimeUnit::Microsecond, None))?;
    for (mark, time) in marks.iter_mut().zip(times.as_primitive::<TimestampMicrosecondType>()) {
        *mark |= time.is_none_or(|it| span.contains(&it));
    }
    Ok(())
}
