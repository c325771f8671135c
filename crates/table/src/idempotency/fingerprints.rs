//! The hashes of the rows that a version added, kept for as long as its keys.
//!
//! A [sequence](super::sequence) that comes again shorter is compared with the rows that the longer one
//! brought. If a table's `history` is shorter than its `key_retention`, that version's files go before its
//! key does, and by then the rows may have been sorted, deleted or expired. So the collector takes their
//! fingerprints before it raises the floor past them, if the table has ever been sent a sequence.
//!
//! A version's fingerprints are in parts, of which the last is not full. The first is written last.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use apiary_bucket::{Listed, checksum};
use chrono::{DateTime, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::Marks;
use crate::bulk::unless_damaged;
use crate::data_file::{row_hashes, with_null_columns};
use crate::definition::Kept;
use crate::ledger::{Change, Entry, Ledger, dates};
use crate::name::boundary;
use crate::table::Table;
use crate::{Contents, DataFile, Definition, Error, Result, TableName, Version};

const PART_ROWS: usize = 1 << 15;
/// The part that has the [`Marks`] of the version's files, if they had any.
const MARKS_PART: u64 = u64::MAX;
const VERSIONS_AT_ONCE: u64 = 16;
/// Of the files that are read at one time, unless a single one is larger.
const FILES_BYTES: u32 = 8 << 20;
const SWEEPS_PER_RETENTION: u32 = 8;

/// The files that hold the rows which `entry` added, in the order in which those were sent.
pub(super) fn added_files(table: &TableName, entry: &Entry) -> Result<Vec<Arc<DataFile>>> {
    let added = entry.changes.iter().filter_map(|change| match change {
        Change::AddFile(add) if add.data_change => Some(DataFile::new(table, add.clone())),
        _ => None,
    });
    added.map(|file| file.map(Arc::new)).collect()
}

/// Shows `visit` the fingerprints of `version`, as they would be with the columns of `table`. Returns
/// false if some are missing or damaged.
pub(super) async fn read(
    ledger: &Ledger,
    version: Version,
    table: &Definition,
    mut visit: impl FnMut(u64),
) -> Result<bool> {
    for part in 0.. {
        let key = ledger.table.fingerprints_key(version, part);
        let Some(object) = ledger.bucket.get(&key).await? else { break };
        let is_sound =
            checksum::is_present(&object.bytes) && checksum::verify(&key, &object.bytes).is_ok();
        let words = object.bytes.get(checksum::BYTES..).unwrap_or_default().as_chunks().0;
        let Some((columns, hashes)) = words.split_first().filter(|_| is_sound) else {
            tracing::warn!(key, "doing without fingerprints that are damaged");
            break;
        };
        // The collector may have seen a later definition than we have.
        let added = table.schema.fields().len().checked_sub(u64::from_le_bytes(*columns) as usize);
        let added = added.ok_or_else(|| Error::Conflicted(ledger.table.clone()))?;
        hashes.iter().for_each(|hash| visit(with_null_columns(u64::from_le_bytes(*hash), added)));
        if hashes.len() < PART_ROWS {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The marks that were kept with the fingerprints of `version`, unless they are damaged.
pub(super) async fn marks(ledger: &Ledger, version: Version) -> Result<Marks> {
    let key = ledger.table.fingerprints_key(version, MARKS_PART);
    let object = ledger.bucket.get(&key).await?;
    Ok(object.and_then(|it| checksum::decode(&key, &it.bytes).ok()).unwrap_or_default())
}

impl Table {
    /// Tells collectors that this table is sent sequences.
    pub(super) async fn ask_for_fingerprints(&self) -> Result<()> {
        if !self.has_asked_for_fingerprints.load(Relaxed) {
            let key = self.ledger.table.fingerprints_wanted_key();
            self.ledger.bucket.put(&key, "wanted".into()).await?;
            self.has_asked_for_fingerprints.store(true, Relaxed);
        }
        Ok(())
    }

    /// Keeps the fingerprints of those `versions` of `table` that may have brought a sequence.
    pub(crate) async fn take_fingerprints(
        &self,
        table: &Definition,
        versions: Range<Version>,
    ) -> Result<()> {
        let (ledger, name) = (&self.ledger, &self.ledger.table);
        if !ledger.bucket.has(&name.fingerprints_wanted_key()).await? {
            return Ok(());
        }
        let created = table.bequest(Kept::History).map(|earlier| earlier.last.next());
        let (first, folder) =
            (versions.start.max(created.unwrap_or_default()), name.fingerprints_prefix());
        // A round that was cut short need not begin again.
        let listed =
            ledger.bucket.list_between(&folder, Some(boundary(&folder, first)), None).await?;
        let parts = listed.iter().filter_map(|line| TableName::parse_fingerprints_key(&line.key));
        let taken: BTreeSet<_> = parts.filter(|it| it.1 == 0).map(|it| it.0).collect();

        let has_batch = |change: &Change| matches!(change, Change::UseKeys(_, keys) if keys.iter().any(|it| it.rows > 1));
        let memory = Semaphore::new(FILES_BYTES as usize);
        for from in (first.0..versions.end.0).step_by(VERSIONS_AT_ONCE as usize) {
            let count = VERSIONS_AT_ONCE.min(versions.end.0 - from);
            let entries = unless_damaged(ledger.read(Version(from), count).await)?;
            // Those may have been ghosts, and whoever raised the floor has done this.
            if !ledger.is_intact_from(Version(from)).await? {
                return Ok(());
            }
            let mut entries = entries.unwrap_or_default();
            entries.retain(|it| !taken.contains(&it.version) && it.changes.iter().any(has_batch));
            let takings = Vec::from_iter(entries.iter().map(|it| take(ledger, table, it, &memory)));
            let takings = stream::iter(takings).buffer_unordered(VERSIONS_AT_ONCE as usize);
            takings.map(unless_damaged).try_collect::<Vec<_>>().await?;
        }
        Ok(())
    }

    /// Deletes the fingerprints that have outlived their keys, or all of them if there is no `table`.
    pub(crate) async fn sweep_fingerprints(
        &self,
        table: Option<&Definition>,
        (newest, now): (Version, DateTime<Utc>),
    ) -> Result<()> {
        let Ledger { bucket, table: name, .. } = &*self.ledger;
        let retention = table.map(|table| table.options.key_retention);
        let age = |since: DateTime<Utc>| (now - since).to_std().unwrap_or_default();
        let swept = *self.fingerprints_swept.lock();
        if swept.zip(retention).is_some_and(|(at, it)| age(at) < it / SWEEPS_PER_RETENTION) {
            return Ok(());
        }
        let measured = bucket.measured_time().await?;
        let is_expired = |written: DateTime<Utc>, retention| {
            measured.between(written.timestamp_millis(), now.timestamp_millis()) > retention
                && !dates::is_leap(written.timestamp_millis(), now.timestamp_millis(), retention)
        };
        let is_litter = |line: &Listed| {
            TableName::parse_fingerprints_key(&line.key).is_some_and(|(it, _)| it <= newest)
                && retention.is_none_or(|retention| is_expired(line.last_modified, retention))
        };
        // A busy table has hundreds of thousands, so only these are held.
        let mut litter = Vec::new();
        let note =
            |page: Vec<_>| litter.extend(page.into_iter().filter(is_litter).map(|it| it.key));
        bucket.list_pages(&name.fingerprints_prefix(), None, None, note).await?;
        bucket.delete(&litter).await?;
        *self.fingerprints_swept.lock() = Some(now);
        Ok(())
    }
}

async fn take(
    ledger: &Ledger,
    table: &Definition,
    entry: &Entry,
    memory: &Semaphore,
) -> Result<()> {
    let (bucket, env) = (&ledger.bucket, ledger.bucket.env());
    let put = async |part, hashes: Vec<u64>| {
        let key = ledger.table.fingerprints_key(entry.version, part);
        let words = [table.schema.fields().len() as u64].into_iter().chain(hashes);
        let body = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        bucket.put(&key, checksum::prepend(&key, &body)).await
    };
    let (mut first_part, mut part, mut hashes) = (None, 0, Vec::new());
    let mut marks = Marks::default();
    for file in added_files(&ledger.table, entry)? {
        let _memory = memory.acquire_many(file.size_bytes.min(FILES_BYTES.into()) as u32).await;
        let Some(contents) = Contents::fetch(bucket, file).await? else { return Ok(()) };
        marks.extend(Marks::in_file(&contents));
        let mut batches = contents.batches(table.schema.clone())?;
        loop {
            let next = move || (batches.next().map(|it| it.map(|it| row_hashes(&it))), batches);
            let (more, rest) = env.compute_meekly(next).await;
            let Some(more) = more.transpose()? else { break };
            batches = rest;
            hashes.extend(more);
            while hashes.len() >= PART_ROWS {
                let full = hashes.drain(..PART_ROWS).collect();
                match part {
                    0 => first_part = Some(full),
                    _ => put(part, full).await?,
                }
                part += 1;
            }
        }
    }
    if !marks.is_empty() {
        let key = ledger.table.fingerprints_key(entry.version, MARKS_PART);
        bucket.put(&key, checksum::encode(&key, &marks)).await?;
    }
    put(part, hashes).await?;
    if let Some(hashes) = first_part {
        put(0, hashes).await?;
    }
    Ok(())
}
