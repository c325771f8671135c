//! Reading a ledger that may have holes in it.
//!
//! A node takes the first empty slot for the end of the ledger. A check first collects *witnesses*:
//! objects that can only have been written once some version existed. An empty slot before the
//! furthest witness is a lost version, whether it lies in the middle of the ledger or at its end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use apiary_bucket::{Listed, Slot, Survey};
use bytes::Bytes;
use futures::future::try_join_all;

use crate::commit::HeadHint;
use crate::ledger::rebase::is_rebased_at;
use crate::ledger::{Entry, Ledger, Position, State};
use crate::name::leading_version;
use crate::{Error, Result, Version};

/// What is stored under a table's name, as far as listings and hints tell.
#[derive(Debug)]
pub(crate) struct Log {
    pub(crate) ledger: Ledger,
    /// Data files and summaries.
    pub(crate) files: Vec<Listed>,
    pub(crate) key_runs: Vec<Listed>,
    pub(crate) versions: BTreeSet<Version>,
    pub(crate) checkpoints: BTreeSet<Version>,
    pub(crate) head_hint: Option<HeadHint>,
    /// Where a node that found versions gone has said that the ledger once stood.
    pub(crate) reported: Option<Position>,
    pub(crate) floors: Survey<Slot>,
    /// The oldest version that should be readable.
    pub(crate) floor: Version,
    /// The highest floor that a repair has raised and not yet put a checkpoint on.
    pub(crate) unfinished_repair: Option<Version>,
    /// Where the last restore or repair began the ledger anew, or 0.
    pub(crate) rebased_at: Version,
    /// Every version before this one has existed, as the object with that key shows.
    pub(crate) witness: (Version, String),
    /// Bytes to be read in place of those in the bucket, for trying out a repair.
    pub(crate) corrections: BTreeMap<String, Bytes>,
}

/// A stretch of the ledger.
pub(crate) enum Step {
    Read(Entry),
    /// These versions existed and cannot be read. The error names the first.
    Lost(RangeInclusive<Version>, Error),
}

impl Log {
    /// Looks at everything but the versions themselves, which are to be read afterwards.
    pub(crate) async fn survey(ledger: Ledger) -> Result<Log> {
        let (bucket, table) = (&ledger.bucket, &ledger.table);
        let mut files = bucket.list(&table.data_prefix()).await?;
        files.extend(bucket.list(&table.summaries_prefix()).await?);
        let mut key_runs = bucket.list(&table.key_runs_prefix()).await?;
        let log = bucket.list(&table.log_prefix()).await?;
        let in_log = |key_of: &dyn Fn(Version) -> String| -> BTreeSet<Version> {
            let version = |it: &Listed| leading_version(&it.key).filter(|&v| it.key == key_of(v));
            log.iter().filter_map(version).collect()
        };
        let versions = in_log(&|version| table.version_key(version));
        let mut checkpoints = in_log(&|version| table.checkpoint_key(version));
        let (head_hint, reported, listed) = futures::try_join!(
            HeadHint::read_hint(&ledger),
            ledger.reported_loss(),
            ledger.reach_of_list()
        )?;

        let mut values = BTreeSet::new();
        let floors = ledger.floor.survey(|floor| values.extend([Version(floor.0)])).await?;
        let bases = files.iter().chain(&key_runs).filter_map(|line| leading_version(&line.key));
        let traces = bases.chain(values.iter().chain(&versions).chain(&checkpoints).copied());
        let traces: BTreeSet<_> = traces.collect();
        let is_rebase = |version: &Version| is_rebased_at(*version, &traces);
        let has_writes_since = |rebase: Version| {
            versions.range(rebase..).any(|version| !is_rebase(version))
                || head_hint.as_ref().is_some_and(|head_hint| head_hint.next > rebase)
        };

        let mut unfinished = BTreeSet::new();
        let mut floor = Version(0);
        while let Some(value) = values.pop_last() {
            if bucket.has(&table.checkpoint_key(value)).await? {
                checkpoints.insert(value);
            } else if is_rebase(&value) && !has_writes_since(value) {
                unfinished.insert(value);
                continue;
            }
            floor = value;
            break;
        }
        // A floor that has been lost is made up for by the checkpoint that it stood on.
        let rebases = values.iter().chain([&floor]).chain(&checkpoints).copied();
        let rebased_at = rebases.filter(is_rebase).max().unwrap_or_default();

        // What any of the unfinished repairs wrote says nothing about the ledger that they found.
        let end = unfinished.first().copied().unwrap_or(Version(u64::MAX));
        let is_of_ledger = |line: &Listed| leading_version(&line.key).is_none_or(|it| it < end);
        files.retain(is_of_ledger);
        key_runs.retain(is_of_ledger);
        let last = |all: &BTreeSet<Version>| all.range(..end).next_back().copied();

        // The name of a file or a run begins with the next version as its writer knew it.
        let named = files.iter().chain(&key_runs).map(|line| &line.key);
        let witnesses = (named.filter_map(|key| Some((leading_version(key)?, key.clone()))))
            .chain(last(&versions).map(|it| (it.next(), table.version_key(it))))
            .chain(last(&checkpoints).map(|it| (it.next(), table.checkpoint_key(it))))
            .chain(head_hint.as_ref().map(|head_hint| (head_hint.next, table.head_hint_key())))
            .chain(listed.map(|next| (next, table.manifest_list_key())))
            .chain(reported.map(|position| (position.next, table.lost_key())))
            .chain((floor > Version(0)).then(|| (floor.next(), table.floor_prefix())));
        let witness = witnesses.max().unwrap_or_default();
        Ok(Log {
            ledger,
            files,
            key_runs,
            versions,
            checkpoints,
            head_hint,
            reported,
            floors,
            floor,
            unfinished_repair: unfinished.last().copied(),
            rebased_at,
            witness,
            corrections: BTreeMap::new(),
        })
    }

    /// Takes a backup of this bucket for one more witness.
    pub(crate) fn hear_backup(&mut self, backup: &State) {
        if backup.next > self.witness.0 {
            self.witness = (backup.next, "the backup".to_owned());
        }
    }

    /// What is left of this survey once the floor has risen to `floor`.
    pub(super) fn trimmed_to(&self, floor: Version) -> Log {
        let ledger = Ledger::new(self.ledger.bucket.clone(), self.ledger.table.clone());
        ledger.floor.learn(self.ledger.floor.mark());
        Log {
            files: self.files.clone(),
            key_runs: self.key_runs.clone(),
            versions: self.versions.range(floor..).copied().collect(),
            checkpoints: self.checkpoints.range(floor..).copied().collect(),
            head_hint: self.head_hint.clone(),
            floors: self.floors.clone(),
            floor,
            witness: self.witness.clone().max((floor.next(), ledger.table.floor_prefix())),
            corrections: self.corrections.clone(),
            ledger,
            ..*self
        }
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>> {
        match self.corrections.get(key) {
            Some(corrected) => Ok(Some(corrected.clone())),
            None => Ok(self.ledger.bucket.get(key).await?.map(|object| object.bytes)),
        }
    }

    /// The state after `version`. The inner error says that its checkpoint is missing or damaged.
    pub(crate) async fn checkpoint(&self, version: Version) -> Result<Result<Arc<State>>> {
        let (key, table) = (self.ledger.table.checkpoint_key(version), self.ledger.table.clone());
        let Some(file) = self.get(&key).await? else {
            return Ok(Err(Error::damaged(key, "it is missing")));
        };
        let decode = move || State::from_checkpoint(table, version, file).map(Arc::new);
        Ok(self.ledger.bucket.env().compute(decode).await)
    }

    /// The steps in the `most` slots from `from` on, and none at the end of the ledger.
    pub(crate) async fn read(&self, from: Version, most: u64) -> Result<Vec<Step>> {
        let table = &self.ledger.table;
        let versions = (from.0..from.0 + most).map(Version);
        let keys: Vec<_> = versions.clone().map(|version| table.version_key(version)).collect();
        let objects = try_join_all(keys.iter().map(|key| self.get(key))).await?;
        let last_found =
            objects.iter().rposition(Option::is_some).map(|it| Version(from.0 + it as u64));
        let (end, witness) = &self.witness;
        let mut steps = Vec::new();
        for ((version, key), object) in versions.zip(keys).zip(objects) {
            let missing =
                || Error::damaged(&key, format!("it is missing, though {witness} is later"));
            match object.map(|bytes| Entry::decode(table, version, &bytes)) {
                Some(Ok(entry)) => steps.push(Step::Read(entry)),
                Some(Err(error)) => steps.push(Step::Lost(version..=version, error)),
                None if version >= *end => {
                    // Listings and hints may be behind. But a writer may have added both just now.
                    if let Some(later) = last_found.filter(|&it| it > version)
                        && self.get(&key).await?.is_none()
                    {
                        let why = format!("it is missing, though version {later} is later");
                        steps.push(Step::Lost(version..=version, Error::damaged(&key, why)));
                    }
                    break;
                }
                None if last_found.is_none() => {
                    let resumes = self.versions.range(version.next()..).next().unwrap_or(end);
                    let last = Version(resumes.min(end).0 - 1);
                    return Ok(vec![Step::Lost(version..=last, missing())]);
                }
                None => steps.push(Step::Lost(version..=version, missing())),
            }
        }
        Ok(steps)
    }
}
