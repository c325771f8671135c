//! What a table remembers of earlier loads, and so how much of a file is still to be sent.
//!
//! Each file has a [`LoadRecord`] under the hash of its contents. The record is also kept under the hash of the
//! file's *opening*, which is its header and first row, and under that of its opening and its name. A file that has
//! grown or been mended finds it there: by the first if it has been renamed, and by the second if another file opens alike.
//! A table has one more record, whose version is the last at which a load found the table empty.

use std::collections::BTreeSet;
use std::iter::Fuse;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::AsArray;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamReader;
use arrow::util::display::array_value_to_string;
use futures::future::try_join_all;
use indicatif::ProgressBar;
use reqwest::Method;

use super::client::Client;
use super::load::MOST_BATCH_BYTES;
use super::split::{self, Input, Part, Parts};
use crate::formats::decode::Format;
use crate::load_record::LoadRecord;

const EMPTIED: &str = "0000000000000000000000000000000000000000000000000000000000000000";

pub(super) struct History {
    client: Client,
    table: String,
    /// The table holds no row that was committed by this version.
    emptied_at: u64,
    /// The hash of each file of this load so far.
    seen: BTreeSet<String>,
}

impl History {
    pub(super) async fn read(client: &Client, table: &str) -> Result<History> {
        let any_row = format!("SELECT 1 FROM \"{table}\" LIMIT 1");
        let answer = client.sql(&any_row, &client.fresh_id()).await?;
        let (method, version) = match answer.versions.rsplit_once('=') {
            Some((_, version)) if answer.rows == 0 => (Method::PUT, version.parse()?),
            _ => (Method::POST, 0),
        };
        let empty = LoadRecord { version, ..LoadRecord::default() };
        let emptied = client.record_load(method, (table, EMPTIED), &empty).await?;
        let (client, table, emptied_at) = (client.clone(), table.to_owned(), emptied.version);
        Ok(History { client, table, emptied_at, seen: BTreeSet::new() })
    }

    /// The record to follow for the file that has `hash`, and the hashes under which to note its progress. A pipe
    /// has none. `fresh` is the record if the file is new to the table, or is to be added `again`.
    pub(super) async fn record_of(
        &mut self,
        hash: Option<&str>,
        file: (Input, SchemaRef),
        fresh: LoadRecord,
        again: bool,
    ) -> Result<(LoadRecord, Vec<String>)> {
        let Some(hash) = hash else { return Ok((fresh, Vec::new())) };
        let opened = file.clone();
        let opening =
            tokio::task::spawn_blocking(move || opening_hash(&opened.0, &opened.1)).await?;
        let named = opening.as_deref().map(|opening| hash_with_name(opening, &fresh.file));
        let places = Vec::from_iter(
            [hash.to_owned()].into_iter().chain(opening.clone()).chain(named.clone()),
        );
        if again {
            return self.note(&places, &fresh).await.map(|()| (fresh, places));
        }
        let (alike, namesake) = tokio::try_join!(
            self.earlier(opening.as_deref(), &fresh),
            self.earlier(named.as_deref(), &fresh),
        )?;
        let mut continued = continuing(&namesake, file.clone(), &fresh).await?;
        let differs = continued.is_none() && namesake.has_begun();
        let progress = |it: &LoadRecord| (it.sent_bytes, !it.is_complete);
        if !differs && progress(&alike) > progress(&namesake) {
            continued = continuing(&alike, file, &fresh).await?.or(continued);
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
        Ok((record, places))
    }

    /// The record under `place` if the table still has its rows, or else `fresh`.
    async fn earlier(&self, place: Option<&str>, fresh: &LoadRecord) -> Result<LoadRecord> {
        let Some(place) = place else { return Ok(fresh.clone()) };
        let record = self.claim(place, fresh).await?;
        Ok(if self.is_gone(&record) { fresh.clone() } else { record })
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
        if is_repeat || record.key_prefix == fresh.key_prefix {
            return Ok(record);
        }
        if self.is_gone(&record) {
            return Ok(start);
        }
        // If the contents had another place under this id, the files have changed, and the keys will show it.
        let has_moved = record.is_complete && (has_one_id(&record, fresh) || record.rows == 0);
        Ok(if has_moved { fresh.clone() } else { record })
    }

    /// The record under `hash`, which is `first` unless there was one.
    async fn claim(&self, hash: &str, first: &LoadRecord) -> Result<LoadRecord> {
        let record = self.client.record_load(Method::POST, (&self.table, hash), first).await?;
        ensure!((1..=MOST_BATCH_BYTES).contains(&record.batch_bytes), "its record is wrong");
        Ok(record)
    }

    fn is_gone(&self, record: &LoadRecord) -> bool {
        record.rows > 0 && record.version <= self.emptied_at
    }

    async fn has_primary_key(&self) -> Result<bool> {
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
) -> Result<Option<LoadRecord>> {
    // A finished file may not grow under its id, since the new rows could be those of that load's next file.
    let is_finished_under_this_id = earlier.is_complete && earlier.key_prefix == fresh.key_prefix;
    let is_another_file = earlier.rows == 0 && earlier.file != fresh.file;
    // What was sent in bulk is not the beginning of its file.
    if is_finished_under_this_id || is_another_file || earlier.is_bulk {
        return Ok(None);
    }
    // A load that was cut short may have committed one more batch than it noted, which only its key can show.
    // A new id counts its batches from 0, so that no other file can take this one's place under it unnoticed.
    let LoadRecord { key_prefix, batches, .. } =
        if earlier.is_complete { fresh } else { earlier }.clone();
    let record = LoadRecord { key_prefix, batches, is_complete: false, ..earlier.clone() };
    let check = move || {
        let unsent = Unsent::after(&record, &file, &table, &ProgressBar::hidden());
        unsent.is_ok_and(|it| it.is_some()).then_some(record)
    };
    Ok(tokio::task::spawn_blocking(check).await?)
}

/// The parts of a file that are still to be sent.
pub(super) struct Unsent {
    parts: Fuse<Parts>,
    passed: blake3::Hasher,
}

impl Unsent {
    /// `None` unless `file` begins with the very rows that `record` counts as sent.
    pub(super) fn after(
        record: &LoadRecord,
        file: &Input,
        table: &SchemaRef,
        bar: &ProgressBar,
    ) -> Result<Option<Unsent>> {
        let LoadRecord { sent_bytes, sent_hash, batch_bytes, .. } = record;
        let mut parts = split::parts_cut_at(*sent_bytes, file, table, *batch_bytes, bar)?.fuse();
        let mut passed = blake3::Hasher::new();
        while passed.count() < *sent_bytes {
            let Some(part) = parts.next().transpose()? else { return Ok(None) };
            let (bytes, missing) = (part.own_bytes(), sent_bytes - passed.count());
            let (sent, more) = bytes.split_at((bytes.len() as u64).min(missing) as usize);
            let is_last = passed.update(sent).count() == *sent_bytes;
            // The last row that was sent may have lacked the end of its line, but nothing else.
            let is_same = passed.finalize().to_string() == *sent_hash
                && more.iter().all(|it| b"\r\n".contains(it));
            if is_last && !is_same {
                return Ok(None);
            }
            passed.update(more);
        }
        Ok(Some(Unsent { parts, passed }))
    }

    pub(super) fn next(&mut self) -> Result<Option<Part>> {
        let part = self.parts.next().transpose()?;
        self.passed.update(part.as_ref().map_or(&[], Part::own_bytes));
        Ok(part)
    }

    /// The size and the hash of the file, up to the end of the last part.
    pub(super) fn passed(&self) -> (u64, String) {
        (self.passed.count(), self.passed.finalize().to_string())
    }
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
