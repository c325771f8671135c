//! The [marks](super::marks) of the batches that a version added, kept for as long as its keys.
//!
//! If a table's `history` is shorter than its `key_retention`, a version's files go before its keys do. So
//! the collector copies the marks out of their footers before it raises the floor past them, if the table
//! has ever been sent a sequence, and so do a repair and a backup. The copy is the version's *fingerprints*.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use apiary_bucket::{Listed, checksum};
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::{Marks, marks};
use crate::bulk::unless_damaged;
use crate::definition::Kept;
use crate::ledger::{Change, Entry, Ledger, dates};
use crate::name::boundary;
use crate::table::Table;
use crate::{Contents, DataFile, Definition, Result, TableName, Version};

const VERSIONS_AT_ONCE: u64 = 16;
/// Of the files that are read at one time, unless a single one is larger.
pub(crate) const FILES_BYTES: u32 = 8 << 20;
const SWEEPS_PER_RETENTION: u32 = 8;
/// One can take over a megabyte.
const CONFIRMED_AT_ONCE: usize = 8;

/// The files that hold the rows which `entry` added, in the order in which those were sent.
pub(super) fn added_files(table: &TableName, entry: &Entry) -> Result<Vec<Arc<DataFile>>> {
    let added = entry.changes.iter().filter_map(|change| match change {
        Change::AddFile(add) if add.data_change => Some(DataFile::new(table, add.clone())),
        _ => None,
    });
    added.map(|file| file.map(Arc::new)).collect()
}

/// The fingerprints of `version`, which are none if they are missing or damaged.
pub(super) async fn read(ledger: &Ledger, version: Version) -> Result<Marks> {
    let key = ledger.table.fingerprints_key(version, 0);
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
        if !ledger.bucket.reading_twice().has(&name.fingerprints_wanted_key()).await? {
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

        let memory = Semaphore::new(FILES_BYTES as usize);
        for from in (first.0..versions.end.0).step_by(VERSIONS_AT_ONCE as usize) {
            let count = VERSIONS_AT_ONCE.min(versions.end.0 - from);
            let mut entries = unless_damaged(ledger.read(Version(from), count).await)?;
            if entries.as_ref().is_none_or(|it| it.len() < count as usize) {
                let careful = Ledger::new(ledger.bucket.reading_twice(), name.clone());
                entries = unless_damaged(careful.read(Version(from), count).await)?;
            }
            // Those may have been ghosts, and whoever raised the floor has done this.
            if !ledger.is_intact_from(Version(from)).await? {
                return Ok(());
            }
            let mut entries = entries.unwrap_or_default();
            entries.retain(|it| !taken.contains(&it.version));
            let takings = Vec::from_iter(entries.iter().map(|it| take(ledger, it, &memory)));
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
        // A date is one piece of evidence, so the time in the object must bear it out.
        let confirm = |key: String| async move {
            let Some(retention) = retention else { return Ok(Some(key)) };
            let object = bucket.get(&key).await?;
            let stated_ms = object.and_then(|it| marks::stated_ms(&key, &it.bytes));
            let stated = stated_ms.and_then(DateTime::from_timestamp_millis);
            let is_young =
                stated.is_some_and(|it| it <= bucket.store_time() && age(it) <= retention);
            Result::Ok((!is_young).then_some(key))
        };
        let confirmed = stream::iter(litter).map(confirm).buffered(CONFIRMED_AT_ONCE);
        let litter: Vec<_> = confirmed.try_collect().await?;
        bucket.delete(&Vec::from_iter(litter.into_iter().flatten())).await?;
        *self.fingerprints_swept.lock() = Some(now);
        Ok(())
    }
}

/// Keeps the fingerprints of those `versions` that can be read, ahead of a repair that ends their history.
pub(crate) async fn salvage(ledger: &Ledger, versions: Vec<Version>) -> Result<()> {
    let Ledger { bucket, table, .. } = ledger;
    if !bucket.has(&table.fingerprints_wanted_key()).await? {
        return Ok(());
    }
    let memory = &Semaphore::new(FILES_BYTES as usize);
    let salvage = |version| async move {
        let Some(bytes) = make_if_readable(ledger, version, memory).await? else { return Ok(()) };
        Ok(bucket.put(&table.fingerprints_key(version, 0), bytes).await?)
    };
    stream::iter(versions)
        .map(salvage)
        .buffer_unordered(VERSIONS_AT_ONCE as usize)
        .try_collect()
        .await
}

/// The fingerprints of `version`, unless it brought no batch, or it or its files are gone or damaged.
pub(crate) async fn make_if_readable(
    ledger: &Ledger,
    version: Version,
    memory: &Semaphore,
) -> Result<Option<Bytes>> {
    let Ledger { bucket, table, .. } = ledger;
    for bucket in [bucket.clone(), bucket.reading_twice()] {
        let object = bucket.get(&table.version_key(version)).await?;
        if let Some(Ok(entry)) = object.map(|it| Entry::decode(table, version, &it.bytes)) {
            return Ok(unless_damaged(make(ledger, &entry, memory).await)?.flatten());
        }
    }
    Ok(None)
}

async fn take(ledger: &Ledger, entry: &Entry, memory: &Semaphore) -> Result<()> {
    let Some(bytes) = make(ledger, entry, memory).await? else { return Ok(()) };
    Ok(ledger.bucket.put(&ledger.table.fingerprints_key(entry.version, 0), bytes).await?)
}

async fn make(ledger: &Ledger, entry: &Entry, memory: &Semaphore) -> Result<Option<Bytes>> {
    let has_batch = |change: &Change| matches!(change, Change::UseKeys(_, keys) if keys.iter().any(|it| it.rows > 2));
    if !entry.changes.iter().any(has_batch) {
        return Ok(None);
    }
    let mut marks = Marks::at(entry.stamp.at_ms);
    for file in added_files(&ledger.table, entry)? {
        let _memory = memory.acquire_many(file.size_bytes.min(FILES_BYTES.into()) as u32).await;
        let mut contents =
            unless_damaged(Contents::fetch(&ledger.bucket, file.clone()).await)?.flatten();
        // The marks would be lost for good, so one reply is not believed.
        if contents.is_none() {
            contents = Contents::fetch(&ledger.bucket.reading_twice(), file).await?;
        }
        let Some(contents) = contents else { return Ok(None) };
        marks.extend(Marks::in_file(&contents));
    }
    Ok(Some(checksum::encode(&ledger.table.fingerprints_key(entry.version, 0), &marks)))
}
