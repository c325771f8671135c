//! Taking a backup.
//!
//! It holds no lease and no pin, so it needs only leave to read the bucket. The price is that an
//! object of the version that it is copying may be collected first. It then moves on to the newest
//! version and copies what that has in addition. Each such pass has only as much to do as was
//! rewritten during the one before, so the passes get shorter until one finds all that it needs.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::sync::Arc;

use apiary_bucket::{Bucket, Object};
use apiary_swarm::{STATEMENTS, is_statement_key};
use bytes::Bytes;
use chrono::{DateTime, TimeDelta, Utc};
use uuid::Uuid;

use super::archive::{FORMAT, MANIFESTS, STATES, Stored, object_key};
use super::{Archive, Backup, BackupNumber, Manifest, Progress, TableSummary};
use crate::catalog::Catalog;
use crate::idempotency::{notes, statement};
use crate::ledger::{Ledger, State};
use crate::recovery::bulk::{map_within_memory, unless_damaged};
use crate::recovery::needed::Needed;
use crate::{Error, Result, TableName, Version};

const MOST_PASSES: usize = 100;
/// How far the date of an object may lag behind our estimate of the store's time.
const DATES_WITHIN: TimeDelta = TimeDelta::seconds(4);

/// How to take a backup.
#[derive(Debug, Clone, Copy, Default)]
pub struct Options {
    /// How many backups to keep, counting this one. `None` gives up no more of them.
    pub keep: Option<NonZeroU64>,
    /// Whether to read back what earlier backups copied, instead of only looking at its size.
    pub verify: bool,
}

/// A backup that has just been made, and the work that it took.
#[derive(Debug, Clone)]
pub struct Taken {
    /// The backup.
    pub backup: Backup,
    /// What is in it.
    pub manifest: Manifest,
    /// The bytes that were written to the archive.
    pub copied_bytes: u64,
    /// The keys in the archive that were found damaged or missing. This backup does without them.
    pub damaged: Vec<String>,
    /// A backup that was due to be given up, but is of another bucket. It and all after it are kept.
    pub of_another_bucket: Option<BackupNumber>,
}

impl Archive {
    /// Backs up the tables in `bucket`, together with its `settings`.
    pub async fn take(
        &self,
        bucket: &Bucket,
        settings: serde_json::Value,
        options: Options,
        progress: Progress<'_>,
    ) -> Result<Taken> {
        let (began_at, newest) = (bucket.store_time(), self.newest().await?);
        let number = newest.map_or(BackupNumber(0), |newest| BackupNumber(newest.0 + 1));
        let mut copier = Copier {
            archive: self,
            bucket,
            careful: bucket.reading_twice(),
            number,
            verify: options.verify,
            progress,
            listing: self.listing().await?,
            inherited: BTreeMap::new(),
            secured: RefCell::default(),
            damaged: RefCell::default(),
            copied_bytes: Cell::new(0),
            copied_tables: RefCell::default(),
        };
        // Buckets of the first release have no ids, and are told apart by their addresses.
        let is_of_this_bucket = |old: Backup| {
            old.bucket_id == bucket.id()
                && (old.bucket_id.is_some() || old.source == bucket.address())
        };
        let (mut oldest_kept, mut known) = (BackupNumber(0), KnownSlots::default());
        if let Some(newest) = newest {
            let previous = async {
                let backup = self.backup(newest).await?;
                oldest_kept = backup.oldest_kept;
                Ok((self.manifest(&backup).await?, backup))
            };
            match previous.await {
                Ok((manifest, backup)) => {
                    copier.inherited = manifest.contents().collect();
                    known.before = backup.began_at - DATES_WITHIN;
                    // Ids have the same keys in every bucket.
                    if is_of_this_bucket(backup) {
                        known.texts = manifest.statements;
                    }
                }
                Err(Error::Bucket(apiary_bucket::Error::Damaged { key, .. })) => {
                    copier.damaged.get_mut().push(key);
                }
                Err(error) => return Err(error),
            }
        }
        let wanted_from = options.keep.map_or(0, |keep| (number.0 + 1).saturating_sub(keep.get()));
        // A bucket that has been emptied must not push out the backups of what it held.
        while oldest_kept.0 < wanted_from
            && unless_damaged(self.backup(oldest_kept).await)?.is_none_or(is_of_this_bucket)
        {
            oldest_kept.0 += 1;
        }
        let of_another_bucket = (oldest_kept.0 < wanted_from).then_some(oldest_kept);

        let mut manifest = Manifest { settings, ..Manifest::default() };
        let names = Catalog::new(copier.careful.clone()).names().await?;
        // A materialized view must be no older than the copy of its table, or it would lack figures.
        let mut waiting = VecDeque::from_iter(names.iter().map(|name| (name, true)));
        while let Some((name, may_wait)) = waiting.pop_front() {
            let ledger = Ledger::new(copier.careful.clone(), name.clone());
            let state = ledger.latest_checked_thoroughly().await?;
            if may_wait && state.definition.as_ref().is_some_and(|it| it.materialized().is_some()) {
                waiting.push_back((name, false));
                continue;
            }
            let table = copier.table(&ledger, state, &mut manifest.objects).await?;
            manifest.tables.insert(name.clone(), table);
        }
        manifest.statements =
            statements(&copier.careful, &known, &copier.copied_tables.take()).await?;
        let json = serde_json::to_vec(&manifest).map_err(Error::internal)?;
        let compressed = zstd::bulk::compress(&json, 3).map_err(Error::internal)?;
        let rows: Vec<_> = manifest.tables().filter_map(|(_, table)| table.rows).collect();
        let backup = Backup {
            format: FORMAT,
            number,
            began_at,
            source: bucket.address(),
            bucket_id: bucket.id(),
            tables: rows.len() as u64,
            rows: rows.iter().sum(),
            size_bytes: manifest.contents().map(|(_, stored)| stored.size_bytes).sum(),
            oldest_kept,
            manifest: copier.store_by_checksum(MANIFESTS, compressed.into()).await?,
        };
        self.commit(&backup).await?;
        let (copied_bytes, damaged) = (copier.copied_bytes.get(), copier.damaged.into_inner());
        Ok(Taken { backup, manifest, copied_bytes, damaged, of_another_bucket })
    }
}

/// The slots of statements' ids that the previous backup has.
#[derive(Default)]
struct KnownSlots {
    texts: BTreeMap<String, String>,
    /// One that was written since may be for a new use of an id that had expired.
    before: DateTime<Utc>,
}

/// The slots of statements' ids. Only a listing can find most of them, so it is made as late as can be. An
/// id whose slot it misses is still known to the ledger of the table that it was for, or has a note.
///
/// A slot may thus be for a table that was made too late to be among the `tables`. That one is left out:
/// the table will have another id once it has been made again, and the statement would be refused.
async fn statements(
    bucket: &Bucket,
    known: &KnownSlots,
    tables: &BTreeMap<TableName, (Uuid, Version)>,
) -> Result<BTreeMap<String, String>> {
    let read = async |(key, is_old): (String, bool)| {
        if let Some(text) = known.texts.get(&key).filter(|_| is_old) {
            return Ok(Some((key, text.clone())));
        }
        let is_too_new = |slot: &Object| {
            statement::table_in_slot(&key, &slot.bytes).is_some_and(|(name, id, version)| {
                tables.get(&name).is_none_or(|&(copied, next)| id != copied && version >= next)
            })
        };
        let object = bucket.get(&key).await?.filter(|slot| !is_too_new(slot));
        // A damaged one makes its id fail, and must go on doing so.
        Ok(object.map(|it| (key, String::from_utf8_lossy(&it.bytes).into_owned())))
    };
    let noted = notes::noted_keys(bucket).await?.into_iter();
    let listed = bucket.list(STATEMENTS).await?.into_iter().filter(|it| is_statement_key(&it.key));
    let listed = listed.map(|line| (line.key, line.last_modified < known.before));
    let slots = map_within_memory(listed.chain(noted.map(|key| (key, false))), |_| 0, read).await?;
    Ok(slots.into_iter().flatten().collect())
}

struct Copier<'a> {
    archive: &'a Archive,
    bucket: &'a Bucket,
    /// For all that is small. A wrong reply about it would leave the backup short, without failing it.
    careful: Bucket,
    number: BackupNumber,
    verify: bool,
    progress: Progress<'a>,
    /// The sizes of what was in the archive at the start.
    listing: BTreeMap<String, u64>,
    /// What the previous backup refers to.
    inherited: BTreeMap<String, Stored>,
    /// What this run has copied, or found to be there.
    secured: RefCell<BTreeMap<String, Stored>>,
    damaged: RefCell<Vec<String>>,
    copied_bytes: Cell<u64>,
    /// The id of each table that has been copied, and the first version that the copy lacks.
    copied_tables: RefCell<BTreeMap<TableName, (Uuid, Version)>>,
}

impl Copier<'_> {
    /// Copies one version of a table, `state` or a later one, and adds its objects to `objects`.
    async fn table(
        &self,
        ledger: &Ledger,
        mut state: Arc<State>,
        objects: &mut BTreeMap<String, Stored>,
    ) -> Result<Option<TableSummary>> {
        let name = &ledger.table;
        for _ in 0..MOST_PASSES {
            let needed = Needed::by(&state);
            let copy = async |object: &Needed| self.secure(object).await;
            let outcomes = map_within_memory(&needed, |it| it.size_bytes(), copy).await?;
            // A summary can be done without, since its file can be read instead.
            let failures: Vec<_> = (needed.iter().zip(outcomes))
                .filter(|(object, _)| !object.is_summary())
                .filter_map(|(object, outcome)| Some((object, outcome.err()?)))
                .collect();
            if failures.is_empty() {
                let secured = self.secured.borrow().clone();
                let copied = needed.into_iter().filter_map(|it| {
                    let stored = *secured.get(&it.key)?;
                    Some((it.key, stored))
                });
                objects.extend(copied);
                self.copied_tables
                    .borrow_mut()
                    .insert(name.clone(), (state.table_id(), state.next));
                return self.state(state).await;
            }
            // Only what the table has since let go of can have been collected.
            state = ledger.latest().await?;
            if let Some((_, damage)) = failures.into_iter().find(|(it, _)| it.is_in(&state)) {
                return Err(damage);
            }
        }
        Err(Error::Recovery(format!(
            "the files of table {name} are replaced faster than they can be copied; give it a \
             longer history"
        )))
    }

    async fn state(&self, state: Arc<State>) -> Result<Option<TableSummary>> {
        let Some(version) = state.next.previous() else { return Ok(None) };
        let rows = state.definition.as_ref().map(|_| state.files.values().map(|it| it.rows).sum());
        let (checkpoint, _) = self.bucket.env().compute(move || state.to_checkpoint()).await?;
        let state = self.store_by_checksum(STATES, checkpoint).await?;
        Ok(Some(TableSummary { version, rows, state }))
    }

    /// Makes sure that the archive has `object`. The inner error is damage to it in the bucket.
    async fn secure(&self, object: &Needed) -> Result<Result<()>> {
        let key = &object.key;
        if self.secured.borrow().contains_key(key) {
            return Ok(Ok(()));
        }
        let stored = if let Some(stored) = self.inherit(key).await? {
            stored
        } else if let Some(stored) = self.resume(object).await? {
            stored
        } else {
            let mut read = object.read(self.bucket, key).await?;
            if read.is_err() {
                read = object.read(&self.careful, key).await?;
            }
            match read {
                Ok(bytes) => self.store(key, bytes).await?,
                Err(damage) => return Ok(Err(damage)),
            }
        };
        self.secured.borrow_mut().insert(key.clone(), stored);
        Ok(Ok(()))
    }

    /// The previous backup's copy, if it is still there.
    async fn inherit(&self, name: &str) -> Result<Option<Stored>> {
        let Some(&stored) = self.inherited.get(name) else { return Ok(None) };
        let key = stored.key(name);
        let is_sound = match self.listing.get(&key) {
            _ if self.verify => unless_damaged(self.archive.fetch(name, stored).await)?.is_some(),
            Some(&size_bytes) => size_bytes == stored.size_bytes,
            None => self.archive.bucket.has(&key).await?,
        };
        if !is_sound {
            self.damaged.borrow_mut().push(key);
        }
        Ok(is_sound.then_some(stored))
    }

    /// The copy that an interrupted run left, if it is sound.
    async fn resume(&self, object: &Needed) -> Result<Option<Stored>> {
        let key = object_key(self.number, &object.key);
        if !self.listing.contains_key(&key) {
            return Ok(None);
        }
        let bytes = object.read(&self.archive.bucket, &key).await?;
        Ok(bytes.ok().map(|bytes| Stored::of(&bytes, self.number)))
    }

    async fn store_by_checksum(&self, folder: &str, bytes: Bytes) -> Result<Stored> {
        let name = Stored::of(&bytes, self.number).name(folder);
        match self.inherit(&name).await? {
            Some(stored) => Ok(stored),
            None => self.store(&name, bytes).await,
        }
    }

    async fn store(&self, name: &str, bytes: Bytes) -> Result<Stored> {
        let stored = Stored::of(&bytes, self.number);
        self.archive.bucket.put(&stored.key(name), bytes).await?;
        self.copied_bytes.set(self.copied_bytes.get() + stored.size_bytes);
        (self.progress)(stored.size_bytes);
        Ok(stored)
    }
}
