//! How backups are stored.
//!
//! ```text
//! backups/<n>                    a slot: backup n exists once this does
//! objects/<n>/manifests/<hash>   the settings, the tables, and every object that backup n needs
//! objects/<n>/states/<hash>      the state of one table, as a Delta checkpoint
//! objects/<n>/<key>              a file, summary or run of keys that backup n was first to copy
//! ```
//!
//! No object is ever replaced by other bytes, and the slot is claimed last. So a backup that is
//! interrupted changes no earlier one, and of two that run at once only one counts.
//!
//! Backup n refers only to objects of backup n - 1 and to those under `objects/<n>`. An object that
//! backup n could have used and did not is therefore never used again, which is what makes it safe
//! to delete, however late the DELETE lands.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use apiary_bucket::{Bucket, Chain, Claim, Measurements, Slot};
use bytes::Bytes;
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use crate::commit::joint::{Fate, JointId};
use crate::ledger::{Stamp, State};
use crate::recovery::bulk::unless_damaged;
use crate::{Error, Result, TableName, Version};

const BACKUPS: &str = "backups";
const OBJECTS: &str = "objects";
/// Raise it with any change to the manifest that an older program would misread.
const FORMAT: u64 = 2;

/// The position of a backup in its archive, from 0.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BackupNumber(pub u64);

impl fmt::Display for BackupNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A finished backup.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    pub(super) format: u64,
    /// Which one it is.
    pub number: BackupNumber,
    /// It has every write that was acknowledged before this, by the clock of the bucket's store.
    pub began_at: DateTime<Utc>,
    /// The bucket that it was taken of.
    pub source: String,
    /// The id of that bucket. One that was emptied, or restored, has a new id.
    #[serde(default)]
    pub(super) bucket_id: Option<String>,
    /// How many tables it has.
    pub tables: u64,
    /// The rows in them.
    pub rows: u64,
    /// The size of all that restoring it copies.
    pub size_bytes: u64,
    /// The backups before this one were given up when this one was made.
    pub oldest_kept: BackupNumber,
    /// Whether the bucket had lost writes that the backup before this one has, and had gone on without them.
    #[serde(default)]
    pub(super) follows_a_loss: bool,
    /// How many tables were [damaged](Manifest::damaged_tables).
    #[serde(default)]
    pub damaged_tables: u64,
    pub(super) manifest: Stored,
}

impl Backup {
    /// Tells this backup from any other, in any archive.
    pub fn id(&self) -> String {
        format!("{}-{:016x}", self.number, self.manifest.xxh64)
    }

    /// Whether it was taken of `bucket`, since that was last emptied or restored. One that has no id is known
    /// by its address.
    pub fn is_of(&self, bucket: &Bucket) -> bool {
        match bucket.id() {
            None => self.source == bucket.address(),
            id => self.bucket_id == id,
        }
    }
}

/// What a backup consists of.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The bucket's settings. What is in them is the caller's business.
    pub settings: serde_json::Value,
    /// Every name in the catalog, with the state of its ledger if it has one.
    pub(super) tables: BTreeMap<TableName, Option<TableSummary>>,
    /// By their keys in the bucket.
    pub(super) objects: BTreeMap<String, Stored>,
    /// The slots of SQL statements' ids and the records of loads, which are too many and too small to be objects here.
    pub(super) statements: BTreeMap<String, String>,
    /// The tables that could not be copied. It has the previous backup's copy of each, if there was one.
    #[serde(default)]
    pub damaged_tables: BTreeMap<TableName, DamagedTable>,
    /// Which of the time between its dates had really passed.
    #[serde(default)]
    pub measured: Option<Measurements>,
}

/// A table that was damaged in the bucket when a backup was taken.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DamagedTable {
    /// The damage.
    pub why: String,
    /// When the backup began whose copy stands in for it, if any does.
    pub copied_at: Option<DateTime<Utc>>,
    /// The joint commits that are prepared in that copy, and had committed by then. Their leads may have forgotten them.
    #[serde(default)]
    pub(super) committed: BTreeSet<JointId>,
}

/// One table of a backup.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSummary {
    /// The version that was copied.
    pub version: Version,
    /// The rows in it, or `None` if the table had been dropped.
    pub rows: Option<u64>,
    pub(super) state: Stored,
    /// Tells the version from another that has taken its number.
    #[serde(default)]
    pub(super) stamp: Option<Stamp>,
}

impl Manifest {
    /// The oldest format that can say all that it does.
    pub(super) fn format(&self) -> u64 {
        if self.damaged_tables.is_empty() { 1 } else { FORMAT }
    }

    /// The tables that may lack their part of a `COMMIT` which another table has, since older copies stand in for them.
    /// Whether they do cannot be known: a ledger keeps no lasting trace of such a commit.
    pub fn tables_behind_others(&self) -> impl Iterator<Item = &TableName> {
        self.damaged_tables.keys().filter(|name| self.tables().any(|(other, _)| other != *name))
    }

    /// The tables that have a ledger.
    pub fn tables(&self) -> impl Iterator<Item = (&TableName, &TableSummary)> {
        self.tables.iter().filter_map(|(name, table)| Some((name, table.as_ref()?)))
    }

    /// Everything in the archive that it refers to, by the name that it is stored under.
    pub(super) fn contents(&self) -> impl Iterator<Item = (String, Stored)> {
        let states = self.tables().map(|(_, table)| (table.state.name(STATES), table.state));
        self.objects.iter().map(|(key, stored)| (key.clone(), *stored)).chain(states)
    }
}

/// The folders of objects that have no key in the bucket, and are named by their checksums.
pub(super) const STATES: &str = "states";
pub(super) const MANIFESTS: &str = "manifests";

/// Where an object is in the archive, and how to tell that it is intact.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stored {
    pub(super) copied_by: BackupNumber,
    pub(super) size_bytes: u64,
    xxh64: u64,
}

impl Stored {
    pub(super) fn of(bytes: &[u8], copied_by: BackupNumber) -> Stored {
        Stored { copied_by, size_bytes: bytes.len() as u64, xxh64: XxHash64::oneshot(0, bytes) }
    }

    pub(super) fn name(&self, folder: &str) -> String {
        format!("{folder}/{:016x}", self.xxh64)
    }

    pub(super) fn key(&self, name: &str) -> String {
        object_key(self.copied_by, name)
    }
}

pub(super) fn object_key(copied_by: BackupNumber, name: &str) -> String {
    format!("{OBJECTS}/{:020}/{name}", copied_by.0)
}

/// A bucket or a directory that holds backups. Nodes cannot run on it.
#[derive(Debug, Clone)]
pub struct Archive {
    pub(super) bucket: Bucket,
    chain: Chain<Backup>,
}

impl Archive {
    /// The archive in `bucket`, which may be empty.
    pub fn new(bucket: Bucket) -> Archive {
        Archive { chain: Chain::new(bucket.reading_twice(), BACKUPS), bucket }
    }

    /// The number of the last backup. It is found even if an earlier slot has been lost.
    pub async fn newest(&self) -> Result<Option<BackupNumber>> {
        let lines = self.bucket.list(BACKUPS).await?;
        let listed = lines.iter().filter_map(|line| Slot::of_key(BACKUPS, &line.key));
        let last = self.chain.last_filled(listed.max().unwrap_or_default()).await?;
        Ok(last.map(|slot| BackupNumber(slot.0)))
    }

    /// The backup with this number, which must have been made.
    pub async fn backup(&self, number: BackupNumber) -> Result<Backup> {
        match self.chain.read(Slot(number.0)).await? {
            Some(backup) if backup.format <= FORMAT => Ok(backup),
            Some(Backup { format, .. }) => Err(Error::Recovery(format!(
                "backup {number} has format {format}, which needs a newer program"
            ))),
            None => Err(Error::damaged(self.chain.key(Slot(number.0)), "it is missing")),
        }
    }

    /// What `backup` consists of.
    pub async fn manifest(&self, backup: &Backup) -> Result<Manifest> {
        let name = backup.manifest.name(MANIFESTS);
        let bytes = self.fetch(&name, backup.manifest).await?;
        let json = zstd::Decoder::with_buffer(&bytes[..]).map_err(Error::internal)?;
        let mut manifest: Manifest = serde_json::from_reader(std::io::BufReader::new(json))
            .map_err(|error| Error::damaged(backup.manifest.key(&name), error))?;
        // Format 2, the first with ids, measured time but kept none of it in backups. Its dates may hide a leap.
        manifest.measured =
            manifest.measured.or(backup.bucket_id.as_ref().map(|_| Measurements::NONE));
        Ok(manifest)
    }

    /// The state that `manifest` has of `table`.
    pub(crate) async fn state(
        &self,
        manifest: &Manifest,
        table: &TableName,
    ) -> Result<Option<Arc<State>>> {
        let Some(Some(summary)) = manifest.tables.get(table) else { return Ok(None) };
        let bytes = self.fetch(&summary.state.name(STATES), summary.state).await?;
        let (table, version) = (table.clone(), summary.version);
        let decode = move || State::from_checkpoint(table, version, bytes);
        Ok(Some(Arc::new(self.bucket.env().compute(decode).await?)))
    }

    /// Those of the parts of `copy`, a table of `manifest`, whose leads had committed.
    pub(super) async fn committed_parts(
        &self,
        manifest: &Manifest,
        copy: &State,
    ) -> Result<BTreeSet<JointId>> {
        let earlier = manifest.damaged_tables.get(&copy.table);
        let mut committed = earlier.map(|it| it.committed.clone()).unwrap_or_default();
        for (&id, part) in copy.parts.iter().filter(|(_, it)| it.joint.lead != copy.table) {
            let lead = unless_damaged(self.state(manifest, &part.joint.lead).await)?.flatten();
            committed.extend(lead.filter(|it| it.fate_of(id) == Fate::Committed).map(|_| id));
        }
        Ok(committed)
    }

    /// The copy that `manifest` has of the object at `key` in the bucket.
    pub(crate) async fn object(&self, manifest: &Manifest, key: &str) -> Result<Option<Bytes>> {
        let Some(&stored) = manifest.objects.get(key) else { return Ok(None) };
        self.fetch(key, stored).await.map(Some)
    }

    pub(super) async fn fetch(&self, name: &str, stored: Stored) -> Result<Bytes> {
        let mut why = "";
        for bucket in [self.bucket.clone(), self.bucket.reading_twice()] {
            why = match bucket.get(&stored.key(name)).await? {
                Some(found) if Stored::of(&found.bytes, stored.copied_by) == stored => {
                    return Ok(found.bytes);
                }
                Some(_) => "it does not match its checksum in the backup",
                None => "it is missing from the backup",
            };
        }
        Err(Error::damaged(stored.key(name), why))
    }

    /// The size of each object, by its key in the archive. A hint.
    pub(super) async fn listing(&self) -> Result<BTreeMap<String, u64>> {
        let lines = self.bucket.list(OBJECTS).await?;
        Ok(lines.into_iter().map(|line| (line.key, line.size_bytes)).collect())
    }

    /// Makes `backup` count. Everything that it refers to must be in the archive.
    pub(super) async fn commit(&self, backup: &Backup) -> Result<()> {
        match self.chain.claim(Slot(backup.number.0), backup).await? {
            Claim::Won => Ok(()),
            Claim::Lost(_) => Err(Error::Recovery(format!(
                "another run finished backup {} first, so this one was given up",
                backup.number
            ))),
        }
    }

    /// Deletes what neither `newest` nor a backup that it keeps has a use for, and says how many
    /// bytes that was.
    pub async fn prune(&self, newest: &Backup) -> Result<u64> {
        let mut needed = BTreeSet::new();
        for number in newest.oldest_kept.0..=newest.number.0 {
            let backup = self.backup(BackupNumber(number)).await?;
            needed.insert(backup.manifest.key(&backup.manifest.name(MANIFESTS)));
            let manifest = self.manifest(&backup).await?;
            needed.extend(manifest.contents().map(|(name, stored)| stored.key(&name)));
        }
        // Anything else is of a later backup, or is not Apiary's.
        let is_of_a_finished_backup = |key: &str| {
            let copied_by = key.split('/').nth(1).and_then(Slot::parse);
            copied_by.is_some_and(|number| number.0 <= newest.number.0)
        };
        let mut garbage = self.listing().await?;
        garbage.retain(|key, _| is_of_a_finished_backup(key) && !needed.contains(key));
        let size_bytes = garbage.values().sum();
        self.bucket.delete(&garbage.into_keys().collect::<Vec<_>>()).await?;
        self.bucket.tidy(OBJECTS, std::time::Duration::from_secs(60 * 60)).await?;
        Ok(size_bytes)
    }
}
