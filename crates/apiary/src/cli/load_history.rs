//! What a table remembers of earlier loads, and so how much of a file is still to be sent.
//!
//! Each file has a [`LoadRecord`] under the hash of its contents. The record is also kept under the hash of the
//! file's *opening*, which is its header and first row. A file that has grown or been mended finds it there.
//! A table has one more record, whose version is the last at which a load found the table empty.

use std::collections::BTreeSet;
use std::iter::Fuse;

use anyhow::{Context, Result, ensure};
use arrow::array::AsArray;
use arrow::datatypes::SchemaRef;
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
        let mut places = Vec::from_iter([hash.to_owned()].into_iter().chain(opening.clone()));
        if again {
            return self.note(&places, &fresh).await.map(|()| (fresh, places));
        }
        let is_repeat = !self.seen.insert(hash.to_owned());
        let earlier = match &opening {
            Some(opening) => Some(self.claim(opening, &fresh).await?),
            None => None,
        };
        let earlier = earlier.filter(|it| !self.is_gone(it)).unwrap_or_else(|| fresh.clone());
        let continued = continuing(&earlier, file, &fresh).await?;
        let mut record = self.claim(hash, continued.as_ref().unwrap_or(&fresh)).await?;
        if !is_repeat && record.key_prefix != fresh.key_prefix {
            // If the contents had another place under this id, the files have changed, and the keys will show it.
            let has_moved = record.is_complete && (has_one_id(&record, &fresh) || record.rows == 0);
            if has_moved || self.is_gone(&record) {
                record = fresh.clone();
            }
        }
        // Under the earlier load's id, the keys show what has changed.
        let differs = continued.is_none() && earlier.rows > 0;
        if differs && earlier.key_prefix == fresh.key_prefix {
            places.truncate(1);
            return Ok((record, places));
        }
        ensure!(
            !differs
                || earlier.file != fresh.file
                || record.batches > 0
                || self.has_primary_key().await?,
            "it has been edited since {} of it went into {}, so nothing was sent. Delete those and give \
             --again, or give the table a primary key",
            super::count(earlier.rows, "row"),
            self.table
        );
        Ok((record, places))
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
        let notes = places.iter().map(|hash| note(&self.client, (&self.table, hash), record));
        try_join_all(notes).await.map(drop)
    }
}

fn has_one_id(one: &LoadRecord, other: &LoadRecord) -> bool {
    let [one, other] = [one, other].map(|it| it.key_prefix.rsplit_once('-').map(|it| it.0));
    one == other
}

/// `None` if the file has no row, or cannot be read, which its load will report.
fn opening_hash(file: &Input, table: &SchemaRef) -> Option<String> {
    let mut parts = split::parts(file, table, 1, &ProgressBar::hidden()).ok()?;
    // The first part of a CSV is then its header, which the second repeats.
    let opening = parts.nth(usize::from(file.format == Format::Csv))?.ok()?.body;
    let mut hasher = blake3::Hasher::new_derive_key("the opening of a file");
    Some(hasher.update(opening.trim_ascii_end()).finalize().to_string())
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
    let key_prefix = if earlier.is_complete { fresh } else { earlier }.key_prefix.clone();
    let record = LoadRecord { key_prefix, is_complete: false, ..earlier.clone() };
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

/// Replaces the record of a `file`, which is named by its table and its hash.
pub(super) async fn note(client: &Client, file: (&str, &str), record: &LoadRecord) -> Result<()> {
    let noted = client.record_load(Method::PUT, file, record).await;
    noted.map(drop).context("cannot record the load's progress")
}
