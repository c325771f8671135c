//! Taking a backup.
//!
//! It holds no lease and no pin, so it needs only leave to read the bucket. The price is that an
//! object of the versions that it is copying may be collected first. It then moves on to a newer
//! [cut](super::cut) and copies what that has in addition. Each such pass has only as much to do as was
//! rewritten during the one before, so the passes get shorter until one finds all that it needs.
//!
//! A damaged table does not keep the others from being copied. The [previous](super::previous) backup's
//! copy stands in for it, and no backup is given up meanwhile.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;

use apiary_bucket::{Bucket, Object};
use apiary_swarm::{REPLIES_ENDING, STATEMENTS, is_statement_key};
use bytes::Bytes;
use chrono::TimeDelta;
use uuid::Uuid;

use super::archive::{MANIFESTS, STATES, Stored, object_key};
use super::cut::Cut;
use super::previous::{Previous, TableCopy};
use super::{Archive, Backup, BackupNumber, Manifest, Progress, TableSummary, loads};
use crate::idempotency::{notes, statement};
use crate::ledger::State;
use crate::recovery::bulk::{map_within_memory, unless_damaged};
use crate::recovery::needed::Needed;
use crate::{Error, LOADS, Result, TableName, Version};

const MOST_PASSES: usize = 100;
/// A manifest is held in memory, so it has only the newest pages of transactions' replies, up to this.
const MOST_REPLIES_BYTES: u64 = 32 << 20;
/// How far the date of an object may lag behind our estimate of the store's time.
pub(super) const DATES_WITHIN: TimeDelta = TimeDelta::seconds(4);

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
    /// A backup that was due to be given up, but has what the bucket never had or has lost. It and all after
    /// it are kept.
    pub irreplaceable: Option<BackupNumber>,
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
        };
        // Buckets of the first release have no ids, and are told apart by their addresses.
        let is_of_this_bucket = |old: &Backup| {
            old.bucket_id == bucket.id()
                && (old.bucket_id.is_some() || old.source == bucket.address())
        };
        let (mut oldest_kept, mut previous) = (BackupNumber(0), Previous::default());
        if let Some(newest) = newest {
            let read = async {
                let backup = self.backup(newest).await?;
                oldest_kept = backup.oldest_kept;
                Ok((self.manifest(&backup).await?, backup))
            };
            match read.await {
                Ok((manifest, backup)) => {
                    copier.inherited = manifest.contents().collect();
                    if is_of_this_bucket(&backup) {
                        previous = Previous { manifest, began_at: backup.began_at };
                    }
                }
                Err(Error::Bucket(apiary_bucket::Error::Damaged { key, .. })) => {
                    copier.damaged.get_mut().push(key);
                }
                Err(error) => return Err(error),
            }
        }
        let compare = async |name: &TableName| previous.is_overwritten(&copier.careful, name).await;
        let follows_a_loss = map_within_memory(previous.manifest.tables.keys(), |_| 0, compare)
            .await?
            .contains(&true);

        // These are read before the tables, so that none tells of rows which the backup lacks.
        let mut loads = loads::read(&copier.careful, &previous, &BTreeMap::new()).await?;
        let measured = copier.careful.measurements().await?;
        let mut manifest = Manifest { settings, measured, ..Manifest::default() };
        let mut copied_tables = BTreeMap::new();
        for (name, place) in copier.secure_a_cut(&previous).await?.tables {
            let copy = match place.state {
                Ok(state) => copier.table(state).await?,
                Err(damage) => {
                    let (copy, record) = previous.stand_in(self, &name, &damage).await?;
                    manifest.damaged_tables.insert(name.clone(), record);
                    copy
                }
            };
            manifest.tables.insert(name.clone(), copy.as_ref().map(|it| it.summary.clone()));
            if let Some(TableCopy { state, objects, .. }) = copy {
                manifest.objects.extend(objects);
                copied_tables.insert(name, (state.table_id(), state.next));
            }
        }
        manifest.statements = statements(&copier.careful, &previous, &copied_tables).await?;
        loads.extend(loads::read_late(&copier.careful, &previous, &loads, &copied_tables).await?);
        // The copy that stands in for a damaged table is older than its records.
        for name in manifest.damaged_tables.keys() {
            loads.retain(|key, _| !key.starts_with(&format!("{LOADS}/{name}/")));
        }
        manifest.statements.extend(loads);

        let keep = options.keep.filter(|_| manifest.damaged_tables.is_empty());
        let wanted_from = keep.map_or(0, |keep| (number.0 + 1).saturating_sub(keep.get()));
        // A bucket that has been emptied, or has lost writes, must not push out the backups of what it held.
        while oldest_kept.0 < wanted_from {
            let next = BackupNumber(oldest_kept.0 + 1);
            let precedes_a_loss = match next == number {
                true => follows_a_loss,
                false => {
                    unless_damaged(self.backup(next).await)?.is_some_and(|it| it.follows_a_loss)
                }
            };
            let old = unless_damaged(self.backup(oldest_kept).await)?;
            if precedes_a_loss || old.is_some_and(|it| !is_of_this_bucket(&it)) {
                break;
            }
            oldest_kept = next;
        }
        let irreplaceable = (oldest_kept.0 < wanted_from).then_some(oldest_kept);

        let json = serde_json::to_vec(&manifest).map_err(Error::internal)?;
        let compressed = zstd::bulk::compress(&json, 3).map_err(Error::internal)?;
        let rows: Vec<_> = manifest.tables().filter_map(|(_, table)| table.rows).collect();
        let backup = Backup {
            format: manifest.format(),
            number,
            began_at,
            source: bucket.address(),
            bucket_id: bucket.id(),
            tables: rows.len() as u64,
            rows: rows.iter().sum(),
            size_bytes: manifest.contents().map(|(_, stored)| stored.size_bytes).sum(),
            oldest_kept,
            follows_a_loss,
            damaged_tables: manifest.damaged_tables.len() as u64,
            manifest: copier.store_by_checksum(MANIFESTS, compressed.into()).await?,
        };
        self.commit(&backup).await?;
        let (copied_bytes, damaged) = (copier.copied_bytes.get(), copier.damaged.into_inner());
        Ok(Taken { backup, manifest, copied_bytes, damaged, irreplaceable })
    }
}

/// The slots of statements' ids. Only a listing can find most of them, so it is made as late as can be. An
/// id whose slot it misses is still known to the ledger of the table that it was for, or has a note.
///
/// A slot may thus be for a table that was made too late to be among the `tables`, which have the id of each and
/// the first version that its copy lacks. That one is left out:
/// the table will have another id once it has been made again, and the statement would be refused.
async fn statements(
    bucket: &Bucket,
    previous: &Previous,
    tables: &BTreeMap<TableName, (Uuid, Version)>,
) -> Result<BTreeMap<String, String>> {
    let read = async |(key, is_old): (String, bool)| {
        if let Some(text) = previous.manifest.statements.get(&key).filter(|_| is_old) {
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
    let (mut listed, mut replies_bytes) = (bucket.list(STATEMENTS).await?, 0);
    listed.sort_by_key(|it| std::cmp::Reverse(it.last_modified));
    let listed = listed.into_iter().filter(|it| is_statement_key(&it.key)).filter(move |it| {
        !it.key.ends_with(REPLIES_ENDING) || {
            replies_bytes += it.size_bytes;
            replies_bytes <= MOST_REPLIES_BYTES
        }
    });
    // One that was written since the previous backup may be for a new use of an id that had expired.
    let known_before = previous.began_at - DATES_WITHIN;
    let listed = listed.map(|line| (line.key, line.last_modified < known_before));
    let slots = map_within_memory(listed.chain(noted.map(|key| (key, false))), |_| 0, read).await?;
    Ok(slots.into_iter().flatten().collect())
}

/// An object that could not be copied.
struct Failure {
    table: TableName,
    object: Needed,
    damage: Error,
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
}

impl Copier<'_> {
    /// Finds a cut, and copies the objects of its sound tables.
    async fn secure_a_cut(&self, previous: &Previous) -> Result<Cut> {
        let known = previous.manifest.tables.keys().cloned().collect();
        let mut cut = Cut::new(&self.careful, known).await?;
        let mut failures = Vec::<Failure>::new();
        for _ in 0..MOST_PASSES {
            cut.advance().await?;
            for (name, place) in &mut cut.tables {
                let Ok(state) = &place.state else { continue };
                // Only what the table has since let go of can have been collected.
                let lasting =
                    failures.iter().find(|it| it.table == *name && it.object.is_in(state));
                let lasting = lasting.map(|it| it.damage.clone());
                if let Some(damage) = lasting.or(previous.check_is_not_ahead_of(state).err()) {
                    place.state = Err(damage);
                }
            }
            failures = self.secure_all(&cut).await?;
            if failures.is_empty() {
                return Ok(cut);
            }
        }
        Err(Error::Recovery(format!(
            "the files of table {} are replaced faster than they can be copied; give it a longer \
             history",
            failures[0].table
        )))
    }

    async fn secure_all(&self, cut: &Cut) -> Result<Vec<Failure>> {
        let mut needed = Vec::new();
        for state in cut.tables.values().flat_map(|place| &place.state) {
            needed.extend(Needed::by(state).into_iter().enumerate().map(|it| (&state.table, it)));
        }
        // The tables take turns, since each begins with what is likely to be deleted first.
        needed.sort_by_key(|(_, (rank, _))| *rank);
        let copy = async |(table, (_, object)): (&TableName, (usize, Needed))| {
            // A summary can be done without, since its file can be read instead.
            let damage = self.secure(&object).await?.err().filter(|_| !object.is_summary());
            Ok(damage.map(|damage| Failure { table: table.clone(), object, damage }))
        };
        let outcomes = map_within_memory(needed, |(_, (_, it))| it.size_bytes(), copy).await?;
        Ok(outcomes.into_iter().flatten().collect())
    }

    /// Stores `state`, whose objects have been secured, unless its name has no ledger.
    async fn table(&self, state: Arc<State>) -> Result<Option<TableCopy>> {
        let Some(version) = state.next.previous() else { return Ok(None) };
        let rows = state.definition.as_ref().map(|_| state.files.values().map(|it| it.rows).sum());
        let encoded = state.clone();
        let (checkpoint, _) = self.bucket.env().compute(move || encoded.to_checkpoint()).await?;
        let stored = self.store_by_checksum(STATES, checkpoint).await?;
        let summary = TableSummary { version, rows, state: stored, stamp: state.stamp };
        Ok(Some(TableCopy::new(state, summary, &self.secured.borrow())))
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
