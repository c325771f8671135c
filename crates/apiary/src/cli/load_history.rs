//! What a table remembers of earlier loads, and so how much of a file is still to be sent.
//!
//! Each file has a [`LoadRecord`] under the hash of its contents. A table has two more: that of the last
//! file to stop at a bad row, and one whose version is the last at which a load found the table empty.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use arrow::datatypes::SchemaRef;
use indicatif::ProgressBar;
use reqwest::Method;

use super::client::Client;
use super::load::MOST_BATCH_BYTES;
use super::split::{self, Input};
use crate::load_record::LoadRecord;

const EMPTIED: &str = "0000000000000000000000000000000000000000000000000000000000000000";
const STOPPED: &str = "0000000000000000000000000000000000000000000000000000000000000001";

pub(super) struct History {
    client: Client,
    table: String,
    /// The table holds no row that was committed by this version.
    emptied_at: u64,
    stopped: LoadRecord,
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
        let (empty, none) =
            (LoadRecord { version, ..LoadRecord::default() }, LoadRecord::default());
        let (emptied, stopped) = tokio::try_join!(
            client.record_load(method, (table, EMPTIED), &empty),
            client.record_load(Method::POST, (table, STOPPED), &none),
        )?;
        let (client, table, emptied_at) = (client.clone(), table.to_owned(), emptied.version);
        Ok(History { client, table, emptied_at, stopped, seen: BTreeSet::new() })
    }

    /// The record to follow for the file that has `hash`. `fresh` is its record if it is new to the table.
    pub(super) async fn record_of(
        &mut self,
        hash: &str,
        file: (Input, SchemaRef),
        fresh: LoadRecord,
    ) -> Result<LoadRecord> {
        let is_repeat = !self.seen.insert(hash.to_owned());
        let first = self.after_stop(file, &fresh).await?;
        let record = self.client.record_load(Method::POST, (&self.table, hash), &first).await?;
        ensure!((1..=MOST_BATCH_BYTES).contains(&record.batch_bytes), "its record is wrong");
        if is_repeat || record.key_prefix == fresh.key_prefix {
            return Ok(record);
        }
        // If the contents had another place under this id, the files have changed, and the keys will show it.
        let [then, now] = [&record, &fresh].map(|it| it.key_prefix.rsplit_once('-').map(|it| it.0));
        let has_moved = record.is_complete && (then == now || record.rows == 0);
        Ok(if has_moved || self.is_gone(&record) { fresh } else { record })
    }

    /// `fresh`, less the batches of the file that last stopped, if `file` begins with them.
    async fn after_stop(
        &self,
        (file, table): (Input, SchemaRef),
        fresh: &LoadRecord,
    ) -> Result<LoadRecord> {
        let LoadRecord { batch_bytes, batches, .. } = self.stopped;
        if self.stopped.rows == 0
            || self.is_gone(&self.stopped)
            || !(1..=MOST_BATCH_BYTES).contains(&batch_bytes)
        {
            return Ok(fresh.clone());
        }
        let hash = move || {
            let parts = split::parts(&file, &table, batch_bytes, &ProgressBar::hidden()).ok()?;
            let mut parts = parts.take(usize::try_from(batches).ok()?);
            parts.try_fold(String::new(), |hash, part| Some(chained(&hash, &part.ok()?.body)))
        };
        Ok(match tokio::task::spawn_blocking(hash).await? {
            Some(hash) if hash == self.stopped.batches_hash => {
                LoadRecord { key_prefix: fresh.key_prefix.clone(), ..self.stopped.clone() }
            }
            _ => fresh.clone(),
        })
    }

    fn is_gone(&self, record: &LoadRecord) -> bool {
        record.rows > 0 && record.version <= self.emptied_at
    }

    /// Replaces the record of the file that has `hash`. A pipe has none.
    pub(super) async fn note(&self, hash: Option<&str>, record: &LoadRecord) -> Result<()> {
        let Some(hash) = hash else { return Ok(()) };
        note(&self.client, (&self.table, hash), record).await
    }

    /// Notes that the file of `record` has stopped at a bad row.
    pub(super) async fn note_stop(&self, record: &LoadRecord) -> Result<()> {
        self.note(Some(STOPPED).filter(|_| record.rows > 0), record).await
    }
}

/// Replaces the record of a `file`, which is named by its table and its hash.
pub(super) async fn note(client: &Client, file: (&str, &str), record: &LoadRecord) -> Result<()> {
    let noted = client.record_load(Method::PUT, file, record).await;
    noted.map(drop).context("cannot record the load's progress")
}

/// The hash of some batches and one more.
pub(super) fn chained(earlier: &str, body: &[u8]) -> String {
    blake3::Hasher::new().update(earlier.as_bytes()).update(body).finalize().to_string()
}
