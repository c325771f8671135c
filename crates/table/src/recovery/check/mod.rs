//! Verifying a table from end to end, without writing to the bucket or joining its swarm.
//!
//! Every version that is kept is [replayed](replay), every checkpoint is compared with that replay,
//! and every object that those versions name is looked for. The swarm may go on working meanwhile:
//! what is missing counts as damage only if the table still needs it afterwards.

mod catalog;
pub(crate) mod effect;
pub(crate) mod log;
mod past_a_loss;
pub(crate) mod replay;
mod statements;

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::{Bucket, Findings, Listed, checksum};

pub use self::catalog::CatalogSurvey;
use self::log::Log;
use self::replay::{Aids, Named, Replay};
pub use self::statements::StatementSurvey;
use crate::commit::commit_request::CommitRequest;
use crate::ledger::{Ledger, State};
use crate::recovery::bulk::{map_within_memory, unless_damaged};
use crate::recovery::needed::{Needed, Role};
use crate::recovery::repair::given_up;
use crate::{Contents, DataFile, Error, Result, TableName, Version};

/// How closely the data files are looked at.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// They must be there, and of the right size.
    Sizes,
    /// They must also match their checksums, and the live ones decode to the right number of rows.
    Contents,
}

/// What was found under one table name.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Report {
    /// The oldest version that is kept, and the newest.
    pub versions: Option<(Version, Version)>,
    /// Whether the newest is of a table, rather than of its having been dropped.
    pub exists: bool,
    /// Live files.
    pub files: usize,
    /// The rows in them.
    pub rows: u64,
    /// What is wrong, by key.
    pub damage: BTreeMap<String, String>,
    /// What is damaged too, but can cost only time.
    pub harmless: BTreeMap<String, String>,
    /// Files that no kept version names: uploads under way, and what awaits collection. Harmless.
    /// If the ledger cannot be read to its end, there is no telling, and this is empty.
    pub orphans: Vec<Listed>,
}

/// Checks one table. Damage goes in the report; an error means that the check could not be made.
pub async fn table(bucket: &Bucket, name: &TableName, depth: Depth) -> Result<Report> {
    let Check { log, replay, findings, .. } = Check::make(bucket, name, depth).await?;
    let Replay { state, named, is_broken, .. } = replay;
    let is_named = |key: &str| {
        TableName::file_path_of(key)
            .is_some_and(|it| named.contains_key(&*it) || state.has_prepared_file(&it))
    };
    Ok(Report {
        versions: state.next.previous().map(|newest| (log.floor, newest)),
        exists: state.definition.is_some(),
        files: state.files.len(),
        rows: state.files.values().map(|file| file.rows).sum(),
        damage: findings.damage,
        harmless: findings.harmless,
        orphans: log.files.into_iter().filter(|it| !is_broken && !is_named(&it.key)).collect(),
    })
}

/// A check that has been made.
pub(crate) struct Check {
    pub(crate) log: Log,
    pub(crate) replay: Replay,
    pub(crate) findings: Findings,
    /// The keys of the objects that were read whole and found sound.
    pub(crate) sound: Vec<String>,
}

impl Check {
    pub(crate) async fn make(bucket: &Bucket, name: &TableName, depth: Depth) -> Result<Check> {
        // What seems damaged is read again, since a reply may have been garbled on its way.
        let mut check = Check::of_ledger(bucket, name).await?;
        if !check.findings.is_empty() {
            check = Check::of_ledger(&bucket.reading_twice(), name).await?;
        }
        if let Some(version) = check.log.unfinished_repair {
            let why = "it is missing: a repair is under way, or was interrupted";
            check.findings.damage.insert(name.checkpoint_key(version), why.into());
        }
        check.objects(bucket, depth).await?;
        check.commit_requests().await?;
        check.hints().await?;
        check.returns().await?;
        Ok(check)
    }

    async fn of_ledger(bucket: &Bucket, name: &TableName) -> Result<Check> {
        loop {
            let mut log = Log::survey(Ledger::new(bucket.clone(), name.clone())).await?;
            if let Some(replay) = Replay::beside_trims(&mut log, &Aids::default()).await? {
                let mut findings = replay.findings.clone();
                findings.extend(log.floors.findings());
                return Ok(Check { log, replay, findings, sound: Vec::new() });
            }
        }
    }

    /// Verifies what the newest version names, and the files of the older ones.
    async fn objects(&mut self, bucket: &Bucket, depth: Depth) -> Result<()> {
        let Check { log, replay, findings, sound } = self;
        let (careful, state) = (bucket.reading_twice(), &replay.state);
        let sizes: BTreeMap<_, _> = log.files.iter().map(|it| (&it.key, it.size_bytes)).collect();
        let replaced = (replay.named.values())
            .filter(|named| named.removed_in > Some(log.floor))
            .map(|Named { file, removed_in, .. }| (Needed::rows(file), *removed_in));
        let objects = Needed::by(state).into_iter().map(|it| (it, None)).chain(replaced);
        let is_read = depth == Depth::Contents;
        let verify_in = async |bucket: &Bucket, object: &Needed, is_live: bool| {
            Result::Ok(match &object.role {
                Role::Rows(file) | Role::Prepared(file) if !is_read => match sizes.get(&file.key) {
                    Some(&listed) if listed == file.size_bytes => Ok(()),
                    _ => verify_size(bucket, file).await?,
                },
                Role::Rows(file) if is_live => verify_rows(bucket, state, file).await?,
                Role::Summary(..) | Role::Copy(..) if !is_read => Ok(()),
                _ => object.read(bucket, &object.key).await?.map(drop),
            })
        };
        let verify = async |(object, removed_in): (Needed, Option<Version>)| {
            let mut verdict = verify_in(bucket, &object, removed_in.is_none()).await?;
            if verdict.is_err() {
                verdict = verify_in(&careful, &object, removed_in.is_none()).await?;
            }
            Ok((object, removed_in, verdict))
        };
        let memory = |(object, _): &(Needed, _)| if is_read { object.size_bytes() } else { 0 };
        let mut failures = Vec::new();
        for (object, removed_in, verdict) in map_within_memory(objects, memory, verify).await? {
            match verdict {
                Ok(()) if is_read => sound.push(object.key),
                Ok(()) => {}
                Err(error) => failures.push((object, removed_in, error)),
            }
        }
        if failures.is_empty() {
            return Ok(());
        }

        // Whatever the table has let go of since may have been collected.
        let (floor, now) = (floor_now(log).await?, state_now(log).await?);
        for (object, removed_in, error) in failures {
            let is_needed = match removed_in {
                Some(removed_in) => floor < removed_in,
                None => now.as_ref().is_none_or(|now| object.is_in(now)),
            };
            match error {
                _ if !is_needed => {}
                Error::Bucket(error) if object.is_summary() => findings.note_harmless(&error),
                Error::Bucket(error) => findings.note_damage(&error),
                error => return Err(error),
            }
        }
        Ok(())
    }

    /// Looks at the requests that still wait in their write queues.
    async fn commit_requests(&mut self) -> Result<()> {
        let Ledger { bucket, table, .. } = &self.log.ledger;
        let is_waiting = |key: &str, state: &State| {
            TableName::parse_commit_request_key(key).is_some_and(|(node, slot)| {
                !state.is_fenced(node) && slot >= state.write_queue(node).next
            })
        };
        let mut lines = bucket.list(&table.write_queues_prefix()).await?;
        lines.retain(|line| is_waiting(&line.key, &self.replay.state));
        let read = async |line: Listed| {
            let Some(object) = bucket.reading_twice().get(&line.key).await? else {
                return Ok(None);
            };
            let commit_request = CommitRequest::decode(&line.key, &object.bytes);
            for file in commit_request.requests().iter().flat_map(|request| request.files()) {
                let key = table.file_key(&file.path);
                if !self.replay.state.is_below_watermark(&key) && !bucket.has(&key).await? {
                    return Ok(Some((line.key, Some(key))));
                }
            }
            Ok(matches!(commit_request, CommitRequest::Unreadable).then_some((line.key, None)))
        };
        let faults = map_within_memory(lines, |line| line.size_bytes, read).await?;
        let faults = Vec::from_iter(faults.into_iter().flatten());
        let lacks_files = faults.iter().any(|(_, file)| file.is_some());
        let now = if lacks_files { state_now(&self.log).await? } else { None };
        for (key, missing_file) in faults {
            let Some(file) = missing_file else {
                self.findings.harmless.insert(key, "it cannot be read, and will be refused".into());
                continue;
            };
            // A writer deletes the files of a request that the ledger has refused.
            if now.as_ref().is_some_and(|now| is_waiting(&key, now)) {
                self.findings.damage.insert(key, format!("it would add {file}, which is missing"));
            }
        }
        Ok(())
    }

    /// Looks for what earlier repairs gave up.
    async fn returns(&mut self) -> Result<()> {
        let Ledger { bucket, table, .. } = &self.log.ledger;
        let losses = match given_up::read(bucket, &self.replay.state).await {
            Err(Error::Bucket(error)) if error.is_damage() => {
                self.findings.note_harmless(&error);
                return Ok(());
            }
            losses => losses?,
        };
        for loss in losses {
            let returned = loss.returned(&self.log).await?;
            let why = "a repair gave it up, and it has come back";
            let keys = returned.keys(table);
            if self.replay.state.definition.is_some() || returned.has_a_definition() {
                self.findings.damage.extend(keys.map(|key| (key, why.into())));
            } else {
                let why = format!("{why}, but the version that made its table has not");
                self.findings.harmless.extend(keys.map(|key| (key, why.clone())));
            }
        }
        Ok(())
    }

    async fn hints(&mut self) -> Result<()> {
        let Ledger { bucket, table, .. } = &self.log.ledger;
        for key in [table.head_hint_key(), table.last_checkpoint_key()] {
            if let Some(hint) = bucket.reading_twice().get(&key).await?
                && let Err(error) = checksum::decode::<serde::de::IgnoredAny>(&key, &hint.bytes)
            {
                self.findings.note_harmless(&error);
            }
        }
        Ok(())
    }
}

/// The floor, read afresh. One that a repair holds up, or that is damaged, cannot have been raised.
pub(crate) async fn floor_now(log: &Log) -> Result<Version> {
    let floor = unless_damaged(log.ledger.read_floor().await)?;
    let is_raised = |&floor: &Version| Some(floor) != log.unfinished_repair;
    Ok(floor.filter(is_raised).filter(|_| !log.floors.has_lost_its_head()).unwrap_or(log.floor))
}

/// The newest state, unless the ledger is too damaged for nodes to read it.
pub(crate) async fn state_now(log: &Log) -> Result<Option<Arc<State>>> {
    // A node's way of reading begins again whenever the floor rises, which may be too often for our link.
    let floor = floor_now(log).await?;
    if floor > log.floor
        && let Some(replay) =
            Replay::beside_trims(&mut log.trimmed_to(floor), &Aids::default()).await?
        && !replay.is_broken
        && replay.findings.damage.is_empty()
    {
        return Ok(Some(Arc::new(replay.state)));
    }
    unless_damaged(log.ledger.latest().await)
}

/// The inner error says that `file` is missing or has the wrong size.
async fn verify_size(bucket: &Bucket, file: &DataFile) -> Result<Result<()>> {
    let why = match bucket.get_range(&file.key, 0..0).await? {
        Some(object) if object.size_bytes == file.size_bytes => return Ok(Ok(())),
        Some(object) => {
            format!("it has {} bytes instead of {}", object.size_bytes, file.size_bytes)
        }
        None => "it is missing".to_owned(),
    };
    Ok(Err(Error::damaged(&file.key, why)))
}

/// The inner error says that `file` is missing or damaged.
async fn verify_rows(bucket: &Bucket, state: &State, file: &Arc<DataFile>) -> Result<Result<()>> {
    let Some(object) = bucket.get(&file.key).await? else {
        return Ok(Err(Error::damaged(&file.key, "it is missing")));
    };
    let (file, definition) = (file.clone(), state.definition.clone());
    let verify = move || {
        let contents = Contents::check(file.clone(), object.bytes)?;
        let Some(definition) = definition else { return Ok(()) };
        let batches = contents.batches(definition.stored_schema().clone())?;
        match batches.map(|batch| Ok(batch?.num_rows() as u64)).sum::<Result<u64>>()? {
            rows if rows == file.rows => Ok(()),
            rows => {
                let why = format!("it has {rows} rows instead of {}", file.rows);
                Err(Error::damaged(&file.key, why))
            }
        }
    };
    Ok(bucket.env().compute(verify).await)
}
