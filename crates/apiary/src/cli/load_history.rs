//! What a table remembers of earlier loads, and so how much of a file is still to be sent.
//!
//! Each file has a [`LoadRecord`] under the hash of its contents. The record is also kept under the hash of the
//! file's *opening*, which is its header and first row, and under that of its opening and its name. A file that has
//! grown or been mended finds it there: by the first if it has been renamed, and by the second if another file opens alike.
//! Under its name alone it tells of a file that has been saved anew or rolled over, whose rows are then
//! [looked for in the table](super::load_overlap).
//! A table has one more record, whose version is the last at which a load found the table empty.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::AsArray;
use arrow::datatypes::{DataType, SchemaRef};
use arrow::ipc::reader::StreamReader;
use arrow::util::display::array_value_to_string;
use futures::future::try_join_all;
use indicatif::ProgressBar;
use reqwest::Method;
use tokio::sync::OnceCell;

use super::client::Client;
use super::load::MOST_BATCH_BYTES;
use super::load_overlap::{Keys, Overlap, Suspicion, Verdict};
use super::load_stored::Stored;
use super::load_unsent::{Unsent, end_of_rows, half_row};
use super::split::{self, Input, Part};
use crate::formats::decode::Format;
use crate::load_record::{EMPTIED, Gone, LoadRecord, hash_of_name};

pub(super) struct History {
    client: Client,
    table: String,
    pub(super) gone: Gone,
    /// The hash of each file of this load so far.
    seen: BTreeSet<String>,
    was_empty: bool,
    has_primary_key: OnceCell<bool>,
    /// Whether `--id` was given.
    pub(super) has_chosen_id: bool,
}

/// What the records say of one file.
pub(super) struct Known {
    pub(super) record: LoadRecord,
    /// The hashes under which to note its progress. A pipe has none.
    pub(super) places: Vec<String>,
    pub(super) suspicion: Suspicion,
    pub(super) keys: Keys,
}

impl History {
    pub(super) async fn read(client: &Client, table: &str, has_chosen_id: bool) -> Result<History> {
        let any_row = format!("SELECT 1 FROM \"{table}\" LIMIT 1");
        let answer = client.sql(&any_row, &client.fresh_id()).await?;
        let (method, version) = match answer.version() {
            Some(version) if answer.rows == 0 => (Method::PUT, version),
            _ => (Method::POST, 0),
        };
        let empty = LoadRecord { version, ..LoadRecord::default() };
        let emptied = client.record_load(method, (table, EMPTIED), &empty).await?;
        let (client, table, gone) =
            (client.clone(), table.to_owned(), Gone::new(emptied.record.version, emptied.undone));
        Ok(History {
            client,
            table,
            gone,
            seen: BTreeSet::new(),
            was_empty: answer.rows == 0,
            has_chosen_id,
            has_primary_key: OnceCell::new(),
        })
    }

    /// The record to follow for the file that has `hash`.
    /// `fresh` is the record if the file is new to the table, or is to be added `again`.
    pub(super) async fn record_of(
        &mut self,
        hash: Option<&str>,
        file: (Input, SchemaRef),
        fresh: LoadRecord,
        again: bool,
    ) -> Result<Known> {
        let unsuspected = |record, places| Known {
            record,
            places,
            suspicion: Suspicion::None,
            keys: Keys::Unused,
        };
        let Some(hash) = hash else { return Ok(unsuspected(fresh, Vec::new())) };
        let opened = file.clone();
        let opening =
            tokio::task::spawn_blocking(move || opening_hash(&opened.0, &opened.1)).await?;
        let named = opening.as_deref().map(|opening| hash_with_name(opening, &fresh.file));
        let name = hash_of_name(&fresh.file);
        let places = Vec::from_iter(
            [hash.to_owned()]
                .into_iter()
                .chain(opening.clone())
                .chain(named.clone())
                .chain([name.clone()]),
        );
        if again {
            return self.note(&places, &fresh).await.map(|()| unsuspected(fresh, places));
        }
        let (alike, namesake, last_of_name) = tokio::try_join!(
            self.earlier(opening.as_deref(), &fresh),
            self.earlier(named.as_deref(), &fresh),
            self.earlier(Some(&name), &fresh),
        )?;
        let was_loaded = self.gone.has_rows_of(&namesake);
        let [alike, namesake, last_of_name] = [alike, namesake, last_of_name]
            .map(|it| if self.gone.has_rows_of(&it) { fresh.clone() } else { it });
        let mut continued = continuing(&namesake, file.clone(), &fresh, self.has_chosen_id).await?;
        let differs = continued.is_none() && namesake.has_begun();
        let progress = |it: &LoadRecord| (it.sent_bytes, !it.is_complete);
        if !differs && progress(&alike) > progress(&namesake) {
            continued =
                continuing(&alike, file.clone(), &fresh, self.has_chosen_id).await?.or(continued);
        }
        let is_under_this_id = namesake.key_prefix == fresh.key_prefix;
        let must_be_known = differs && (is_under_this_id || !self.has_primary_key().await?);
        let start = match continued {
            Some(continued) => continued,
            // A refused file keeps the record that it claims, so that must name keys which no other file uses.
            None if must_be_known => {
                LoadRecord { key_prefix: self.client.fresh_id(), ..fresh.clone() }
            }
            None => fresh.clone(),
        };
        let record = self.record_of_contents(hash, start, &fresh).await?;
        if must_be_known && !record.is_complete && !is_one_load(&record, &namesake) {
            ensure!(
                !is_under_this_id,
                "this --id was already used for other contents of it, so nothing was sent. If it has \
                 only grown, load it without --id"
            );
            if let Some(record) = self.resaved(&namesake, &file).await? {
                self.note(&places, &record).await?;
                return Ok(Known {
                    record,
                    places,
                    suspicion: Suspicion::Grown,
                    keys: Keys::Unused,
                });
            }
            bail!(
                "it has been edited since {} of it went into {}, so nothing was sent. Delete those and give \
                 --again, or give the table a primary key",
                super::count(namesake.rows, "row"),
                self.table
            );
        }
        if record.rows > 0 && record.batches == 0 {
            // The file may grow again before its next batch is noted, and must then find that batch's key.
            self.note(&places, &record).await?;
        } else if record.rows > namesake.rows {
            // The copy of a loaded file sends nothing, but may grow later.
            self.note(named.as_slice(), &record).await?;
        }
        let suspicion = match last_of_name.rows {
            _ if record.rows > 0 => Suspicion::Grown,
            _ if was_loaded => Suspicion::Undone,
            0 => Suspicion::None,
            rows => Suspicion::Namesake(rows),
        };
        let is_inherited = record.key_prefix != fresh.key_prefix && !namesake.is_complete;
        let keys = match (record.was_refused, is_inherited, self.has_chosen_id) {
            (false, true, _) => Keys::BrokenOff,
            (false, false, true) => Keys::Chosen,
            _ => Keys::Unused,
        };
        Ok(Known { record, places, suspicion, keys })
    }

    /// The record that goes on from `earlier`, if `file` still begins with those rows, though not with those bytes.
    /// If the last was made of half a line, it is deleted, where its time makes sure that it is no other's.
    async fn resaved(
        &self,
        earlier: &LoadRecord,
        (file, schema): &(Input, SchemaRef),
    ) -> Result<Option<LoadRecord>> {
        if !matches!(file.format, Format::Csv | Format::Ndjson) {
            return Ok(None);
        }
        let (earlier, file, mut table) = (earlier.clone(), file.clone(), self.stored(schema));
        let compare = move || {
            let file = split::settled(&file, &table.schema, earlier.has_used_point)?;
            let mut rows = earlier.rows;
            let start =
                LoadRecord { rows: 0, sent_bytes: 0, is_complete: false, ..earlier.clone() };
            let is_same = match half_row(&earlier, &file, &table.schema) {
                Some(half) => {
                    rows -= 1;
                    let mut filled = half.columns().iter().filter(|it| it.is_valid(0));
                    filled.any(|it| matches!(it.data_type(), DataType::Timestamp(..) | DataType::Date32))
                        && table.take_back(&half).context("half of a line was loaded as it was being written, and its row cannot be deleted")?
                }
                None => overlap(&start, &file, &mut table)?.leading >= rows,
            };
            if !is_same || rows == 0 {
                return Ok(is_same.then_some(start));
            }
            let end = end_of_rows(rows, &start, &file, &table.schema)?;
            Ok(end.map(|(sent_bytes, sent_hash)| LoadRecord {
                rows,
                sent_bytes,
                sent_hash,
                ..start
            }))
        };
        tokio::task::spawn_blocking(compare).await?
    }

    /// `record`, moved past those of the next rows of `file` that the table turns out to have. A refusal is noted under `places`.
    pub(super) async fn caught_up(
        &self,
        record: &LoadRecord,
        (file, schema): (&Input, &SchemaRef),
        (suspicion, keys): (Suspicion, Keys),
        places: &[String],
    ) -> Result<LoadRecord> {
        // Under a primary key no row is doubled, and an equal one may be there to undo a correction.
        let has_key =
            async || anyhow::Ok(suspicion != Suspicion::Refused && self.has_primary_key().await?);
        let is_first = self.was_empty
            && (record.is_bulk || self.seen.len() == 1 && suspicion == Suspicion::None);
        if is_first || record.is_bulk && record.has_begun() || has_key().await? {
            return Ok(record.clone());
        }
        let refused = LoadRecord { was_refused: true, ..record.clone() };
        let (mut record, file, mut table) = (record.clone(), file.clone(), self.stored(schema));
        let compare = move || {
            let found = overlap(&record, &file, &mut table)?;
            match found.verdict(suspicion, keys) {
                Verdict::AllNew => return Ok(Ok(record)),
                Verdict::GoesOn if record.is_bulk && found.leading == found.rows => {
                    record.is_complete = true
                }
                Verdict::GoesOn
                    if !record.is_bulk
                        && let Some(end) =
                            end_of_rows(found.leading, &record, &file, &table.schema)? =>
                {
                    (record.sent_bytes, record.sent_hash) = end
                }
                _ => return Ok(Err(in_doubt(found, &table))),
            }
            (record.rows, record.version) =
                (record.rows + found.leading, record.version.max(table.version));
            anyhow::Ok(Ok(record))
        };
        let outcome = tokio::task::spawn_blocking(compare).await??;
        if outcome.is_err()
            && let [own @ .., _name] = places
        {
            self.note(own, &refused).await?;
        }
        outcome
    }

    /// Fails if the table seems to have had the pipe that begins with `part`.
    pub(super) async fn check_pipe(&self, part: Part, schema: &SchemaRef) -> Result<()> {
        if self.was_empty || self.has_primary_key().await? {
            return Ok(());
        }
        let mut table = self.stored(schema);
        let compare = move || match Overlap::of([Ok(part)].into_iter(), 0, &mut table)? {
            found if found.verdict(Suspicion::None, Keys::Unused) == Verdict::AllNew => Ok(()),
            found => Err(in_doubt(found, &table)),
        };
        tokio::task::spawn_blocking(compare).await?
    }

    fn stored(&self, schema: &SchemaRef) -> Stored {
        Stored {
            client: self.client.clone(),
            table: self.table.clone(),
            schema: schema.clone(),
            version: 0,
        }
    }

    /// The record under `place` or else `fresh`.
    async fn earlier(&self, place: Option<&str>, fresh: &LoadRecord) -> Result<LoadRecord> {
        let Some(place) = place else { return Ok(fresh.clone()) };
        self.claim(place, fresh).await
    }

    /// The record of the contents that have `hash`, which is `start` unless an earlier one still counts.
    async fn record_of_contents(
        &mut self,
        hash: &str,
        start: LoadRecord,
        fresh: &LoadRecord,
    ) -> Result<LoadRecord> {
        let is_repeat = !self.seen.insert(hash.to_owned());
        let record = self.claim(hash, &start).await?;
        if !record.is_complete && record.sent_bytes < start.sent_bytes {
            // These contents were refused or broke off, and the table has more of them than their record says.
            // New keys are made from that record, so that two loads at once agree on them.
            let key_prefix = if start.batches > 0 || start.key_prefix != fresh.key_prefix {
                start.key_prefix
            } else if record.has_begun() {
                format!("{}-from{}", record.key_prefix, start.sent_bytes)
            } else {
                // Its first batch may have been committed, which that batch's key will show.
                record.key_prefix
            };
            return Ok(LoadRecord { key_prefix, ..start });
        }
        if self.gone.has_rows_of(&record) {
            return Ok(start);
        }
        if is_repeat || record.key_prefix == fresh.key_prefix {
            return Ok(record);
        }
        // If the contents had another place under this id, the files have changed, and the keys will show it.
        let has_moved = record.is_complete && (has_one_id(&record, fresh) || record.rows == 0);
        Ok(if has_moved { fresh.clone() } else { record })
    }

    /// The record under `hash`, which is `first` unless there was one.
    async fn claim(&self, hash: &str, first: &LoadRecord) -> Result<LoadRecord> {
        let record =
            self.client.record_load(Method::POST, (&self.table, hash), first).await?.record;
        ensure!((1..=MOST_BATCH_BYTES).contains(&record.batch_bytes), "its record is wrong");
        Ok(record)
    }

    async fn has_primary_key(&self) -> Result<bool> {
        self.has_primary_key.get_or_try_init(|| self.ask_for_primary_key()).await.copied()
    }

    async fn ask_for_primary_key(&self) -> Result<bool> {
        let show = format!("SHOW CREATE TABLE \"{}\"", self.table);
        let mut answer = self.client.sql(&show, &self.client.fresh_id()).await?;
        let shown = answer.batches()?.next().context("the table is not shown")??;
        let mut texts = shown.columns().iter().filter_map(|it| it.as_string_opt::<i32>());
        Ok(texts.any(|it| it.iter().flatten().any(|it| it.contains("PRIMARY KEY ("))))
    }

    /// Replaces the record under each of `places`.
    pub(super) async fn note(&self, places: &[String], record: &LoadRecord) -> Result<()> {
        note(&self.client, (&self.table, places), record).await
    }
}

/// Which of the rows of `file` after those of `record` the table has.
fn overlap(record: &LoadRecord, file: &Input, table: &mut Stored) -> Result<Overlap> {
    let mut after = |start: &LoadRecord| {
        // What cannot be read is left for the load to report.
        let mut parts =
            Unsent::after(start, file, &table.schema, &ProgressBar::hidden()).ok().flatten();
        let parts = std::iter::from_fn(|| parts.as_mut()?.next().transpose());
        Overlap::of(parts, (record.rows - start.rows) as usize, table)
    };
    let found = match after(record) {
        // A new row may equal one that the file had before.
        Ok(found) if found.leading > 0 && record.rows > 0 => {
            after(&LoadRecord { rows: 0, sent_bytes: 0, ..record.clone() })
        }
        found => found,
    };
    found.context(
        "cannot tell whether the table has its rows already (--again adds them regardless)",
    )
}

fn in_doubt(found: Overlap, table: &Stored) -> anyhow::Error {
    anyhow::anyhow!(
        "{} has {} of it already, or equal ones, so no more were sent. Give --again to add all its rows, \
         or give the table a primary key to add only the new ones",
        table.table,
        super::count(found.stored, "row")
    )
}

fn has_one_id(one: &LoadRecord, other: &LoadRecord) -> bool {
    let [one, other] = [one, other].map(|it| it.key_prefix.rsplit_once('-').map(|it| it.0));
    one == other
}

/// Whether two records are notes of one load of the same contents. Batch 0 of a load in bulk names its contents.
fn is_one_load(one: &LoadRecord, other: &LoadRecord) -> bool {
    one.key_prefix == other.key_prefix
        && if one.is_bulk {
            other.is_bulk
        } else {
            one.has_begun() && one.sent_hash == other.sent_hash
        }
}

fn hash_with_name(opening: &str, name: &str) -> String {
    let mut hasher = blake3::Hasher::new_derive_key("the opening and the name of a file");
    hasher.update(opening.as_bytes()).update(name.as_bytes()).finalize().to_string()
}

/// `None` if the file has no row, or cannot be read, which its load will report.
fn opening_hash(file: &Input, table: &SchemaRef) -> Option<String> {
    let mut parts = split::parts(file, table, 1, &ProgressBar::hidden()).ok()?;
    // The first part of a CSV is then its header, which the second repeats.
    let opening = parts.nth(usize::from(file.format == Format::Csv))?.ok()?;
    let mut hasher = blake3::Hasher::new_derive_key("the opening of a file");
    if opening.format == Format::Arrow {
        // Even the smallest part of a columnar file has many rows.
        let rows = StreamReader::try_new(&opening.body[..], None).ok()?.next()?.ok()?;
        for (field, column) in rows.schema().fields().iter().zip(rows.columns()) {
            let value = array_value_to_string(column, 0).unwrap_or_default();
            hasher.update(format!("{:?}", (field.name(), value)).as_bytes());
        }
    } else {
        hasher.update(opening.body.trim_ascii_end());
    }
    Some(hasher.finalize().to_string())
}

/// The record that goes on from `earlier`, if `file` begins with what that has sent.
async fn continuing(
    earlier: &LoadRecord,
    (file, table): (Input, SchemaRef),
    fresh: &LoadRecord,
    has_chosen_id: bool,
) -> Result<Option<LoadRecord>> {
    // A finished file may not grow under its id, since the new rows could be those of that load's next file.
    let is_finished_under_this_id = earlier.is_complete && earlier.key_prefix == fresh.key_prefix;
    let is_another_file = earlier.rows == 0 && earlier.file != fresh.file;
    // What was sent in bulk is not the beginning of its file.
    if is_finished_under_this_id || is_another_file || earlier.is_bulk {
        return Ok(None);
    }
    // A load that was cut short may have committed one more batch than it noted, which only its key can show.
    // Loads that go on from one record at once also share its keys, so that only one of them commits each batch.
    // But a chosen id counts its batches from 0, so that no other file can take this one's place under it unnoticed.
    let LoadRecord { key_prefix, batches, .. } =
        if earlier.is_complete && has_chosen_id { fresh } else { earlier }.clone();
    let record = LoadRecord { key_prefix, batches, is_complete: false, ..earlier.clone() };
    let check = move || {
        let unsent = Unsent::after(&record, &file, &table, &ProgressBar::hidden());
        unsent.is_ok_and(|it| it.is_some()).then_some(record)
    };
    Ok(tokio::task::spawn_blocking(check).await?)
}

/// Replaces the record of a file of `table` under each of `places`.
pub(super) async fn note(
    client: &Client,
    (table, places): (&str, &[String]),
    record: &LoadRecord,
) -> Result<()> {
    let notes = places.iter().map(|hash| client.record_load(Method::PUT, (table, hash), record));
    let noted = try_join_all(notes).await;
    noted.map(drop).context("cannot record the load's progress")
}
