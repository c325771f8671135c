//! Verifying a bucket from end to end, without writing to it or joining its swarm.
//!
//! Every version that is kept is replayed under the ledger's own rules, every checkpoint is compared
//! with that replay, and every file that those versions name is looked for. The swarm may go on
//! working meanwhile: what is missing counts as damage only if the table still needs it afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::{Bucket, Listed};
use futures::{StreamExt, stream};

use crate::catalog::Catalog;
use crate::data_file::summaries;
use crate::ledger::{Change, Ledger, State};
use crate::name::leading_version;
use crate::{Contents, DataFile, Error, Result, TableName, Version};

const CONCURRENT_FILES: usize = 4;
const READ_AHEAD: u64 = 64;

/// How closely the live files are looked at.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// They must be there, and of the right size.
    Sizes,
    /// They must also match their checksums, and decode to the right number of rows.
    Contents,
}

/// What was found under one table name.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Report {
    /// The oldest and newest versions that could be read.
    pub versions: Option<(Version, Version)>,
    /// Whether the newest is of a table, rather than of its having been dropped.
    pub exists: bool,
    /// Live files.
    pub files: usize,
    /// The rows in them.
    pub rows: u64,
    /// What is wrong, by key.
    pub damage: BTreeMap<String, String>,
    /// Files that no kept version names: uploads under way, and what awaits collection. Harmless.
    /// If the ledger cannot be read to its end, there is no telling, and this is empty.
    pub orphans: Vec<Listed>,
}

/// Every name that a table has had in `bucket`.
pub async fn names(bucket: &Bucket) -> Result<Vec<TableName>> {
    Ok(Catalog::new(bucket.clone()).names().await?.iter().cloned().collect())
}

/// Checks one table. Damage goes in the report; an error means that the check could not be made.
pub async fn table(bucket: &Bucket, name: &TableName, depth: Depth) -> Result<Report> {
    let ledger = Ledger::new(bucket.clone(), name.clone());
    // Listed first, so that whatever is committed meanwhile is not taken for an orphan.
    let mut stored = bucket.list(&name.data_prefix()).await?;
    stored.extend(bucket.list(&name.summaries_prefix()).await?);
    let log = bucket.list(&name.log_prefix()).await?.into_iter().map(|line| line.key).collect();
    let (mut check, is_replayed) = loop {
        let floor = ledger.read_floor().await?;
        let mut check = Check::new(&ledger);
        let replayed = check.replay(&log).await;
        // A trim may have overtaken the replay, which then ends early or meets a ghost.
        if ledger.is_intact_from(check.head.next.previous().unwrap_or_default().max(floor)).await?
            && (replayed.is_ok() && check.report.damage.is_empty()
                || ledger.is_intact_from(floor).await?)
        {
            let is_replayed = replayed.is_ok();
            check.note(replayed)?;
            break (check, is_replayed);
        }
    };
    check.files(&stored, depth).await?;
    check.key_runs().await?;

    let Check { mut report, head, named, .. } = check;
    let is_named =
        |key: &str| TableName::file_path_of(key).is_some_and(|it| named.contains_key(&*it));
    if is_replayed {
        report.orphans = stored.into_iter().filter(|line| !is_named(&line.key)).collect();
    }
    report.exists = head.definition.is_some();
    report.files = head.files.len();
    report.rows = head.files.values().map(|file| file.rows).sum();
    Ok(report)
}

struct Check<'a> {
    ledger: &'a Ledger,
    /// As far as the replay got.
    head: Arc<State>,
    /// Every file of those versions, by path, with the version that removed it.
    named: BTreeMap<Arc<str>, (Arc<DataFile>, Option<Version>)>,
    report: Report,
}

impl<'a> Check<'a> {
    fn new(ledger: &'a Ledger) -> Check<'a> {
        let head = Arc::new(State::empty(ledger.table.clone()));
        Check { ledger, head, named: BTreeMap::new(), report: Report::default() }
    }

    /// Records damage, and passes on any other error.
    fn note(&mut self, outcome: Result<()>) -> Result<()> {
        match outcome {
            Err(Error::Bucket(apiary_bucket::Error::Damaged { key, reason })) => {
                self.report.damage.insert(key, reason);
                Ok(())
            }
            other => other,
        }
    }

    /// Replays from the floor until the head, or the first version that is damaged.
    async fn replay(&mut self, log: &BTreeSet<String>) -> Result<()> {
        let (ledger, table) = (self.ledger, &self.ledger.table);
        self.head = ledger.state_at_floor().await?;
        let oldest = self.head.next.previous().unwrap_or_default();
        self.report.versions = self.head.next.previous().map(|floor| (floor, floor));
        let live = self.head.files.iter().map(|(path, file)| (path.clone(), (file.clone(), None)));
        self.named.extend(live);
        // The floor's own entry is what stops a sleeper from building on a ghost.
        if self.head.next > Version(0) && ledger.read(oldest, 1).await?.is_empty() {
            self.report.damage.insert(table.version_key(oldest), "it is missing".into());
        }
        loop {
            let entries = ledger.read(self.head.next, READ_AHEAD).await?;
            for entry in &entries {
                self.head = Arc::new(self.head.after(entry)?);
                self.report.versions = Some((oldest, entry.version));
                entry.changes.iter().for_each(|change| self.track(change, entry.version));
                if log.contains(&table.checkpoint_key(entry.version)) {
                    let compared = self.compare_checkpoint(entry.version).await;
                    self.note(compared)?;
                }
            }
            if (entries.len() as u64) < READ_AHEAD {
                break;
            }
        }
        if log.iter().any(|key| leading_version(key) >= Some(self.head.next)) {
            let why = "it is missing, though later versions are there";
            return Err(Error::damaged(table.version_key(self.head.next), why));
        }
        Ok(())
    }

    fn track(&mut self, change: &Change, version: Version) {
        match change {
            Change::AddFile(add) => {
                if let Some((path, file)) = self.head.files.get_key_value(add.path.as_str()) {
                    self.named.insert(path.clone(), (file.clone(), None));
                }
            }
            Change::RemoveFile { path, .. } => {
                if let Some((_, removed_in)) = self.named.get_mut(path.as_str()) {
                    *removed_in = Some(version);
                }
            }
            _ => {}
        }
    }

    async fn compare_checkpoint(&self, version: Version) -> Result<()> {
        match self.ledger.checkpoint(version).await? {
            Some(state) if !state.changes().eq(self.head.changes()) => {
                let key = self.ledger.table.checkpoint_key(version);
                Err(Error::damaged(key, "it is not what the versions add up to"))
            }
            _ => Ok(()),
        }
    }

    async fn files(&mut self, stored: &[Listed], depth: Depth) -> Result<()> {
        let sizes: BTreeMap<_, _> = stored.iter().map(|it| (&it.key, it.size_bytes)).collect();
        let (ledger, head) = (self.ledger, self.head.clone());
        let checks = self.named.values().map(|(file, removed_in)| {
            let is_read = depth == Depth::Contents && removed_in.is_none();
            let is_listed = sizes.get(&file.key) == Some(&file.size_bytes);
            let head = &head;
            async move {
                let is_there = match (is_read, is_listed) {
                    (true, _) => verify_contents(&ledger.bucket, head, file).await?,
                    (false, true) => true,
                    (false, false) => verify_size(&ledger.bucket, file).await?,
                };
                if is_there
                    && is_read
                    && let Err(error) = summaries::verify(&ledger.bucket, file).await
                    && is_needed(ledger, file, None).await?
                {
                    return Err(error);
                }
                if is_there || !is_needed(ledger, file, *removed_in).await? {
                    return Ok(());
                }
                Err(Error::damaged(&file.key, "it is missing"))
            }
        });
        let checks: Vec<_> = checks.collect();
        let outcomes: Vec<_> = stream::iter(checks).buffered(CONCURRENT_FILES).collect().await;
        outcomes.into_iter().try_for_each(|outcome| self.note(outcome))
    }

    async fn key_runs(&mut self) -> Result<()> {
        let head = self.head.clone();
        for run in head.key_runs.iter() {
            let outcome = run.verify(&self.ledger.bucket, &head).await;
            // A run is deleted as soon as another takes its place.
            if outcome.is_err()
                && self.ledger.latest().await.is_ok_and(|now| !now.key_runs.contains(run))
            {
                continue;
            }
            self.note(outcome)?;
        }
        Ok(())
    }
}

/// Whether a version that is still kept names `file`.
async fn is_needed(ledger: &Ledger, file: &DataFile, removed_in: Option<Version>) -> Result<bool> {
    let floor = ledger.read_floor().await?;
    if let Some(removed_in) = removed_in {
        return Ok(floor < removed_in);
    }
    // It was live when we looked, and may have been replaced since.
    let is_live = |state: Arc<State>| state.files.contains_key(file.add.path.as_str());
    Ok(ledger.latest().await.map_or(true, is_live))
}

/// Whether `file` is there. Fails if it is there and wrong.
async fn verify_size(bucket: &Bucket, file: &DataFile) -> Result<bool> {
    match bucket.get_range(&file.key, 0..0).await? {
        Some(object) if object.size_bytes != file.size_bytes => {
            let why = format!("it has {} bytes instead of {}", object.size_bytes, file.size_bytes);
            Err(Error::damaged(&file.key, why))
        }
        found => Ok(found.is_some()),
    }
}

/// Whether `file` is there. Fails if it is there and wrong.
async fn verify_contents(bucket: &Bucket, head: &State, file: &Arc<DataFile>) -> Result<bool> {
    let Some(contents) = Contents::fetch(bucket, file.clone()).await? else { return Ok(false) };
    let Some(schema) = head.definition.as_ref().map(|table| table.schema.clone()) else {
        return Err(Error::damaged(&file.key, "it is live in a table that was dropped"));
    };
    let count = || contents.batches(schema)?.map(|batch| Ok(batch?.num_rows() as u64)).sum();
    let rows: Result<u64> = bucket.env().compute(count).await;
    match rows? {
        rows if rows == file.rows => Ok(true),
        rows => {
            Err(Error::damaged(&file.key, format!("it has {rows} rows instead of {}", file.rows)))
        }
    }
}
