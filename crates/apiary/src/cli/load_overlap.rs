//! What becomes of a file that no record accounts for, if it [overlaps](Overlap) what its table has.
//!
//! Two sensors may also have equal rows, and those must both count. Nothing can prove which it is, so no row is left
//! out on this evidence: a file with a row in doubt is refused until `--keep-equal` or `--only-new` settles it.

use anyhow::{Context, Result, ensure};
use arrow::array::BooleanArray;
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use tokio::runtime::Handle;

use super::client::{Ack, Batch};
use super::load_history::{History, Known};
use super::load_unsent::{File, groups_of};
use super::split::Part;
use crate::load_record::overlap::{Overlap, Seam, split_at};
use crate::load_record::sensors::{has_neighbour, has_rivals};
use crate::load_record::{LoadRecord, Values, places};

impl History {
    /// How many of the first rows of `file` are those of `alike`, a file with the same first row, if it begins with that.
    pub(super) async fn rows_alike(&self, alike: &LoadRecord, file: &File) -> Result<u64> {
        let is_alike = |it: &LoadRecord| it.rows > 0 && it.values_hash == alike.values_hash;
        let begins_alike = file.first_rows(alike.rows, alike).await?.as_ref().is_some_and(is_alike)
            || self.is_torn(alike, file).await?;
        Ok(if begins_alike { alike.rows } else { 0 })
    }

    /// The record from which a `new` file goes on, if it may. The table has had its first `known_rows`, and `namesake`
    /// is the record of a file with the same name.
    pub(super) async fn past_overlap(
        &self,
        new: LoadRecord,
        file: &File,
        (known_rows, namesake): (u64, &LoadRecord),
        known: &mut Known,
    ) -> Result<LoadRecord> {
        let (mut table, namesake) = (self.stored(&file.schema), namesake.clone());
        let compare = move |file: &File| {
            let seam = Seam::find(groups_of(file.parts(), &file.schema), &namesake, &mut table)?;
            Overlap::of(groups_of(file.parts(), &file.schema), (known_rows, seam), &mut table)
        };
        let found = file.run(compare).await.context(CANNOT_TELL)?;
        if !self.repeats.only_new {
            return match known_rows > 0 || found.is_in_doubt() {
                true => Err(self.refusal(&found, known_rows, "--only-new")),
                false => Ok(new),
            };
        }
        let (rows, uncut) =
            (found.rows, self.refusal(&found, known_rows, "the table a primary key"));
        let new_rows = self.new_rows(found, known_rows, file).await?;
        let had: u64 = new_rows.iter().map(|(it, _)| it.false_count() as u64).sum();
        if had == 0 {
            return Ok(new);
        }
        let version = new_rows.iter().map(|(_, version)| *version).max().unwrap_or(0);
        let start = LoadRecord { version, is_bulk: false, ..new.blank() };
        let leading = new_rows.iter().flat_map(|(it, _)| it.values()).take_while(|it| !it).count();
        if leading as u64 == had && file.is_text() {
            return file.first_rows(had, &start).await?.context(CANNOT_TELL);
        }
        // If this is cut short there is no record, and the next load finds fewer new rows.
        let whole = file.first_rows(rows, &start).await?.ok_or(uncut)?;
        let acks = self.send_rows(file, new_rows, &new.key_prefix).await?;
        let version = acks.iter().map(|it| it.version).fold(version, u64::max);
        known.added.extend(acks);
        Ok(LoadRecord { version, ..whole })
    }

    /// Whether the table has some of what follows the rows of `earlier` in `file`, whose record is `fresh`.
    /// With `--only-new` it is taken to, unless the file has grown under its own name.
    /// A quarter's file begins with January's, and may have February's too.
    pub(super) async fn has_some_after(
        &self,
        earlier: &LoadRecord,
        (file, fresh): (&File, &LoadRecord),
    ) -> Result<bool> {
        let has_grown = earlier.file == fresh.file;
        // A load that is only being finished has been through this.
        if earlier.is_complete || earlier.contents == fresh.contents || !self.compares() {
            return Ok(false);
        } else if self.repeats.only_new && !has_grown {
            return Ok(true);
        }
        let (mut table, known) = (self.stored(&file.schema), earlier.rows);
        let only_new = self.repeats.only_new;
        let compare = move |file: &File| {
            let groups = || groups_of(file.parts(), &file.schema);
            let has_some = Overlap::is_any_after(|| Ok(groups()), known, &mut table)?;
            let mut is_rivalled = false;
            for rest in split_at(groups(), known).take_while(|_| only_new && !has_some) {
                let (_, rest) = rest?;
                let all = BooleanArray::from(vec![true; rest.num_rows()]);
                is_rivalled = is_rivalled || has_rivals(&rest, &all, &mut table)?.contains(&true);
            }
            let own = split_at(groups(), known).map_while(|it| Some(it.ok()?.0));
            let own = own.take_while(|it| it.num_rows() > 0);
            let last = (has_some && only_new || is_rivalled).then(|| own.last()).flatten();
            let has_neighbour = last.map_or(Ok(false), |it| has_neighbour(&it, &mut table))?;
            // Other values for its times are a neighbour's, if it has had one all along.
            Ok((has_some || is_rivalled && !has_neighbour, has_some && has_neighbour))
        };
        let (has_some, has_neighbour) = file.run(compare).await.context(CANNOT_TELL)?;
        ensure!(
            !has_neighbour,
            "{} has rows that equal some of its new ones, but it has had another sensor's for the same times before. So \
             nothing was sent. Give --keep-equal in place of --only-new. If they are the same rows, load it under another name",
            self.table
        );
        Ok(has_some)
    }

    /// Whether new rows are looked for in the table.
    pub(super) fn compares(&self) -> bool {
        !self.repeats.again && !self.repeats.keep_equal && !self.has_primary_key()
    }

    /// Sends some rows of each group of `file`, which the table lacked in the version beside them. Loads at once that
    /// have the same `trail` send them once.
    pub(super) async fn send_rows(
        &self,
        file: &File,
        chosen: Vec<(BooleanArray, u64)>,
        trail: &str,
    ) -> Result<Vec<Ack>> {
        let (client, table, trail) = (self.client.clone(), self.table.clone(), trail.to_owned());
        let send = move |file: &File| {
            let mut acks = Vec::new();
            let groups = chosen.into_iter().zip(groups_of(file.parts(), &file.schema)).enumerate();
            for (number, ((is_chosen, lacked_in), rows)) in
                groups.filter(|(_, ((it, _), _))| it.has_true())
            {
                let (rows, mut values) = (rows?.slice(0, is_chosen.len()), Values::default());
                let rows = filter_record_batch(&rows, &is_chosen)?;
                values.add(&rows);
                let (batch, mut key) =
                    (Batch::arrow(&rows)?, format!("{trail}-{number}-{}", values.hash()));
                let mut older = None;
                acks.push(loop {
                    key = places::named(&key, "");
                    let ack = Handle::current().block_on(client.write(&table, &key, &batch))?;
                    // An older answer is for rows that have since left the table, unless a new key gets it too.
                    if ack.version > lacked_in || older.replace(ack.version) == Some(ack.version) {
                        break ack;
                    }
                });
            }
            Ok(acks)
        };
        file.run(send).await
    }

    /// Whether `file` has the whole of a line of which the file of `earlier` had half, after the same rows.
    pub(super) async fn is_torn(&self, earlier: &LoadRecord, file: &File) -> Result<bool> {
        let earlier = earlier.clone();
        file.run(move |file| Ok(earlier.rows > 1 && file.half_line(&earlier).is_some())).await
    }

    /// Fails if the table may have had any of the first `part` of a pipe.
    pub(super) async fn check_pipe(&self, part: Part, schema: &SchemaRef) -> Result<()> {
        if self.was_empty || !self.compares() {
            return Ok(());
        }
        let (mut table, schema) = (self.stored(schema), schema.clone());
        let compare =
            move || Overlap::of(groups_of([Ok(part)].into_iter(), &schema), (0, None), &mut table);
        let found = tokio::task::spawn_blocking(compare).await?.context(CANNOT_TELL)?;
        match found.is_in_doubt() {
            true => Err(self.refusal(&found, 0, "the table a primary key")),
            false => Ok(()),
        }
    }

    fn refusal(&self, found: &Overlap, known_rows: u64, advice: &str) -> anyhow::Error {
        let (rows, first) = (super::count(known_rows + found.stored, "row"), found.first + 1);
        let what = match (known_rows, found.stored, found.seam) {
            (0, 0, Some(Seam::Untimed)) => {
                return anyhow::anyhow!(
                    "{} has had a file of this name, and without a column of times nothing tells whether this is that \
                     one with other values. So nothing was sent. Give --keep-equal if its rows are new ones",
                    self.table
                );
            }
            (0, 0, Some(Seam::LastRow(at))) => format!(
                "may have had some of it already, since row {} ended an earlier file of its name",
                at + 1
            ),
            (0, 0, Some(Seam::Rival(at))) => format!(
                "may have had some of it already, since it has other values for the time {}of row {}",
                if self.facts.series.is_empty() { "" } else { "and series " },
                at + 1
            ),
            (_, 0, _) => format!("has {rows} of it already, or equal ones, from row 1"),
            (0, ..) => format!("has {rows} of it already, or equal ones, from row {first}"),
            _ => format!(
                "has {rows} of it already, or equal ones: the first {known_rows}, and more from row {first}"
            ),
        };
        anyhow::anyhow!(
            "{} {what}. So nothing was sent. Give --keep-equal if they are another sensor's readings. If they are the \
             same ones, give {advice} to add only the others. --again adds all its rows",
            self.table
        )
    }
}

pub(super) const CANNOT_TELL: &str =
    "cannot tell whether the table has its rows already (--keep-equal adds them regardless)";
