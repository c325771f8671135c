//! Which rows `--only-new` adds.
//!
//! A row that the table lacks may be new, or it may have been corrected, deleted or have expired. The table's history
//! tells which, as far as it reaches. Beyond that nothing does, so such a row is in doubt if it lies among those that the
//! table has had. So is one for whose time and sensor the table has other values. `--lost-rows` settles those.

use anyhow::{Context, Result, bail};
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};

use super::count;
use super::load_history::History;
use super::load_lost::Choice;
use super::load_overlap::CANNOT_TELL;
use super::load_unsent::{File, groups_of};
use crate::load_record::overlap::{Overlap, Seam, times_of};
use crate::load_record::sensors::has_rivals;
use crate::load_record::stored::{Found, Seen, Stored};

/// How far the history is read, and with how many of its versions a file is compared.
const MOST_VERSIONS: usize = 1000;
const MOST_CHANGES: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    New,
    /// The table has the row, or has had it and it was corrected.
    Had,
    InDoubt,
}

impl History {
    /// For each group of `file`, which of its rows after the `known` first ones are to be added, and the version that
    /// lacked them.
    pub(super) async fn new_rows(
        &self,
        found: Overlap,
        known: u64,
        file: &File,
    ) -> Result<Vec<(BooleanArray, u64)>> {
        let (mut table, emptied_in) = (self.stored(&file.schema), self.emptied_in);
        let judge = move |file: &File| {
            let is_had = found.are_stored().zip(0..).map(|(it, row)| it || row < known);
            let mut fates = Vec::from_iter(is_had.map(|it| if it { Fate::Had } else { Fate::New }));
            let before = fates.clone();
            let had = fates.iter().filter(|it| **it == Fate::Had).count();
            if let Some(Seam::LastRow(at)) = found.seam {
                let fate = &mut fates[at as usize];
                *fate = if *fate == Fate::New { Fate::InDoubt } else { Fate::Had };
            }
            if let Some(Seam::Untimed) = found.seam {
                fates.iter_mut().filter(|it| **it == Fate::New).for_each(|it| *it = Fate::InDoubt);
            }
            // If the history cannot be read, it has not told.
            if had < fates.len()
                && !look_back(file, &mut table, emptied_in, &mut fates).unwrap_or(false)
            {
                doubt_older_rows(file, &mut fates)?;
            }
            table.as_of = None;
            // The file may then be another sensor's, and be like the rows of the history by chance.
            if doubt_rivalled_rows(file, &mut table, &mut fates)? {
                let changed = fates.iter_mut().zip(before).filter(|(now, before)| **now != *before);
                changed.for_each(|(fate, _)| *fate = Fate::InDoubt);
            }
            Ok((found, had, fates))
        };
        let (found, had, fates) = file.run(judge).await.context(CANNOT_TELL)?;
        let doubtful = (1u64..).zip(&fates).filter(|it| *it.1 == Fate::InDoubt).map(|it| it.0);
        if let Some(first) = doubtful.clone().next().filter(|_| self.repeats.lost_rows.is_none()) {
            bail!(
                "{} lacks {} of it that it may have had, from row {first} to row {}, so nothing was sent. Give \
                 --lost-rows leave if they have expired or been changed or deleted, or --lost-rows send if they are new",
                self.table,
                count(doubtful.clone().count() as u64, "row"),
                doubtful.clone().last().unwrap_or(first),
            );
        }
        let sends_doubtful = self.repeats.lost_rows == Some(Choice::Send);
        let is_new = |it: &Fate| *it == Fate::New || *it == Fate::InDoubt && sends_doubtful;
        if let left @ 1.. = fates.iter().filter(|it| !is_new(it)).count() - had {
            let (name, rows) = (file.name(), count(left as u64, "row"));
            eprintln!("{name}: leaving out {rows} that {} no longer has as they were.", self.table);
        }
        let mut are_new = fates.iter().map(|it| Some(is_new(it)));
        Ok(found.groups().map(|(rows, it)| (are_new.by_ref().take(rows).collect(), it)).collect())
    }
}

/// Marks the rows that the table had just before any change in its history. Gives whether that is all of its changes,
/// since it was made or a load found it empty, as last in `emptied_in`.
fn look_back(
    file: &File,
    table: &mut Stored,
    mut emptied_in: u64,
    fates: &mut [Fate],
) -> Result<bool> {
    let (mut fate, mut changes) = (Fate::Had, 0);
    for (version, operation, has_removed) in history_of(table)? {
        match &*operation {
            _ if version <= emptied_in => return Ok(true),
            "HOUSEKEEPING" | "OPTIMIZE" | "WRITE" => continue,
            "ALTER TABLE" if !has_removed => continue,
            "CREATE TABLE" if !has_removed => return Ok(true),
            "UPDATE" => {}
            // Whoever removed rows may want them back, in whatever form they had before.
            "DELETE" | "EXPIRE" => fate = Fate::InDoubt,
            "RESTORE" => {
                (fate, emptied_in) = (Fate::InDoubt, 0);
                continue;
            }
            _ => break,
        }
        changes += 1;
        if changes > MOST_CHANGES {
            break;
        }
        table.go_back_to(version - 1)?;
        let mut seen = Seen::new();
        for_each_group(file, fates, |rows, fates| {
            if fates.iter().any(|it| *it != Fate::Had) && table.count_within(rows)? > 0 {
                for (found, old) in table.find(rows, &mut seen)?.into_iter().zip(fates) {
                    *old = if found == Found::No || *old == Fate::Had { *old } else { fate };
                }
            }
            Ok(())
        })?;
    }
    Ok(false)
}

/// The table's last versions, newest first, each with its operation and whether that removed files.
fn history_of(table: &Stored) -> Result<Vec<(u64, String, bool)>> {
    let sql = format!(
        "SELECT version, operation, files_removed FROM \"{}$history\" ORDER BY version DESC LIMIT {MOST_VERSIONS}",
        table.table
    );
    let mut history = Vec::new();
    (table.ask)(&sql, &mut |rows| {
        let numbers = |at| cast(rows.column(at), &DataType::Int64);
        let (versions, removed) = (numbers(0)?, numbers(2)?);
        let operations = cast(rows.column(1), &DataType::Utf8)?;
        history.extend((0..rows.num_rows()).map(|row| {
            let [version, removed] =
                [&versions, &removed].map(|it| it.as_primitive::<Int64Type>().value(row));
            (version as u64, operations.as_string::<i32>().value(row).to_owned(), removed > 0)
        }));
        Ok(())
    })?;
    Ok(history)
}

/// Puts in doubt each new row of whose time and sensor the table has a row, and gives whether there is one.
fn doubt_rivalled_rows(file: &File, table: &mut Stored, fates: &mut [Fate]) -> Result<bool> {
    let mut has_any = false;
    for_each_group(file, fates, |rows, fates| {
        let are_new = BooleanArray::from_iter(fates.iter().map(|it| Some(*it == Fate::New)));
        for (fate, has_rival) in fates.iter_mut().zip(has_rivals(rows, &are_new, table)?) {
            *fate = if has_rival { Fate::InDoubt } else { *fate };
            has_any |= has_rival;
        }
        Ok(())
    })?;
    Ok(has_any)
}

/// Puts in doubt each new row that is no later than one that is not new. A row without a time goes by its place.
fn doubt_older_rows(file: &File, fates: &mut [Fate]) -> Result<()> {
    let (last, mut latest) = (fates.iter().rposition(|it| *it != Fate::New), None);
    for_each_group(file, fates, |rows, fates| {
        let times = times_of(rows)?;
        let old = times.iter().flatten().zip(&*fates).filter(|it| *it.1 != Fate::New);
        latest = old.map(|it| it.0).fold(latest, Option::max);
        Ok(())
    })?;
    let mut positions = 0..;
    for_each_group(file, fates, |rows, fates| {
        let times = times_of(rows)?;
        let mut times = times.iter().flatten();
        for (fate, position) in fates.iter_mut().zip(&mut positions) {
            let is_old = match times.next().flatten() {
                None => Some(position) < last,
                time => time <= latest,
            };
            *fate = if is_old && *fate == Fate::New { Fate::InDoubt } else { *fate };
        }
        Ok(())
    })
}

/// Shows `work` each group of the rows of `file`, with their `fates`.
fn for_each_group(
    file: &File,
    mut fates: &mut [Fate],
    mut work: impl FnMut(&RecordBatch, &mut [Fate]) -> Result<()>,
) -> Result<()> {
    for rows in groups_of(file.parts(), &file.schema) {
        let rows = rows?;
        let theirs = fates.split_off_mut(..rows.num_rows()).context("it has just changed")?;
        work(&rows, theirs)?;
    }
    Ok(())
}
