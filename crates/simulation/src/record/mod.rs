//! The store's own account of a run, against which every promise is checked.
//!
//! The record sees each write and deletion at the instant at which it takes effect, and forgets
//! nothing. So it can tell what no node can: the first write to a slot is the true one, and any later
//! one is a *stale write* in a slot that had been deleted. It reads the formats for itself, so that a
//! mistake in the product's own reading of them is not made twice.

mod joint;
mod keyed;
mod ledger;
pub(crate) mod statements;
mod swarm;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};

use apiary_bucket::sim::Event;
use apiary_bucket::{Env, Moment};
use bytes::Bytes;
use serde_json::Value;
use twox_hash::XxHash64;

use self::joint::Joint;
use self::keyed::Keyed;
pub(crate) use self::ledger::Ledger;
use self::statements::Statements;
use self::swarm::Swarm;
use crate::joint::JOINT_TABLES;
use crate::keyed::KEYED_TABLE;
use crate::rows::TABLE;
use crate::verdict::{Checked, require};

pub(crate) struct Record {
    env: Env,
    started: Moment,
    trace: XxHash64,
    /// What is in the bucket now.
    pub(crate) stored: BTreeMap<String, Bytes>,
    /// A hash of the first bytes under every key that was ever written.
    first_written: BTreeMap<String, u64>,
    pub(crate) stale_writes: u64,
    pub(crate) packs_read: u64,
    pub(crate) partials_read: u64,
    pub(crate) key_index_reads: u64,
    pub(crate) table_manifest_reads: u64,
    pub(crate) histograms_read: u64,
    pub(crate) outputs: u64,
    pub(crate) manifests: u64,
    pub(crate) ledger: Ledger,
    pub(crate) keyed: Keyed,
    pub(crate) joint: Joint,
    pub(crate) statements: Statements,
    pub(crate) swarm: Swarm,
    /// Leases, rosters and jobs keep their own rules only on a store that keeps its objects.
    judges_swarm: bool,
    /// Every key that the vandal has harmed.
    pub(crate) harmed: BTreeSet<String>,
}

/// What a key is, as the documents list them.
#[derive(Clone, Copy)]
enum Key<'a> {
    Version(u64),
    KeyedVersion(u64),
    KeyedFile,
    KeyedFloor,
    JointVersion { table: &'a str },
    JointFile,
    Checkpoint(u64),
    DataFile,
    Summary { stem: &'a str },
    Run(&'a str),
    CommitRequest { node: &'a str, slot: u64 },
    TableFloor,
    SwarmFloors,
    Lease { node: &'a str, slot: u64 },
    Roster(u64),
    Board(u64),
    Job(&'a str),
    Task { nonce: &'a str, task: &'a str },
    Output { nonce: &'a str },
    Manifest { nonce: &'a str },
    Pack,
    Other,
}

impl<'a> Key<'a> {
    fn parse(key: &'a str) -> Option<Key<'a>> {
        let number = |text: &str| text.get(..20)?.parse().ok();
        Some(match key.split('/').collect::<Vec<_>>()[..] {
            ["tables", KEYED_TABLE, "_delta_log", it] if it.ends_with(".json") => {
                Key::KeyedVersion(number(it)?)
            }
            ["tables", KEYED_TABLE, "data", _] => Key::KeyedFile,
            ["floors", KEYED_TABLE, slot] if slot != "hint" => Key::KeyedFloor,
            [_, KEYED_TABLE, ..] => Key::Other,
            [_, table, ref rest @ ..] if JOINT_TABLES.contains(&table) => match rest {
                ["_delta_log", it] if it.ends_with(".json") => Key::JointVersion { table },
                ["data", _] => Key::JointFile,
                _ => Key::Other,
            },
            ["tables", _, "_delta_log", it] if it.ends_with(".json") => Key::Version(number(it)?),
            ["tables", _, "_delta_log", name] => Key::Checkpoint(number(name)?),
            ["tables", _, "data", _] => Key::DataFile,
            ["summaries", _, name] => Key::Summary { stem: name.split('.').next()? },
            ["keys", _, id] => Key::Run(id),
            ["lanes", _, name] => {
                Key::CommitRequest { node: &name[..16], slot: number(&name[17..])? }
            }
            ["floors", _, "hint"] => Key::Other,
            ["floors", TABLE, _] => Key::TableFloor,
            ["floors", "_swarm", _] => Key::SwarmFloors,
            ["nodes", node, slot] => Key::Lease { node, slot: number(slot)? },
            ["roster", slot] => Key::Roster(number(slot)?),
            ["board", slot] => Key::Board(number(slot)?),
            ["jobs", job, "job"] => Key::Job(job),
            ["jobs", _, nonce, "tasks", task, _] => Key::Task { nonce, task },
            ["jobs", _, nonce, "out", ..] => Key::Output { nonce },
            ["jobs", _, nonce, "manifests", _] => Key::Manifest { nonce },
            ["packs" | "partials", _, name] if name.ends_with(".parquet") => Key::Pack,
            _ => Key::Other,
        })
    }
}

impl Record {
    pub(crate) fn new(env: Env, judges_swarm: bool) -> Record {
        Record {
            started: env.now(),
            env,
            trace: XxHash64::default(),
            stored: BTreeMap::new(),
            first_written: BTreeMap::new(),
            stale_writes: 0,
            packs_read: 0,
            partials_read: 0,
            key_index_reads: 0,
            table_manifest_reads: 0,
            histograms_read: 0,
            outputs: 0,
            manifests: 0,
            ledger: Ledger::default(),
            keyed: Keyed::default(),
            joint: Joint::default(),
            statements: Statements::default(),
            swarm: Swarm::default(),
            judges_swarm,
            harmed: BTreeSet::new(),
        }
    }

    /// The folder of the job that a client gave this id, if it is in the bucket.
    pub(crate) fn job_folder(&self, id: &str) -> Option<&str> {
        let mut jobs = self.stored.range("jobs/".to_owned().."jobs0".to_owned());
        jobs.find_map(|(key, bytes)| {
            let folder = key.strip_suffix("job")?;
            let mut start_of_header = bytes.windows(id.len()).take(128);
            start_of_header.any(|part| part == id.as_bytes()).then_some(folder)
        })
    }

    pub(crate) fn trace(&self) -> u64 {
        self.trace.finish()
    }

    pub(crate) fn enter(&mut self, event: Event) -> Checked {
        let at = self.env.since(self.started);
        (at, event).hash(&mut self.trace);
        match event {
            Event::Looked(key) => {
                tracing::trace!("{at:.3?} LOOK {key}");
                self.table_manifest_reads +=
                    u64::from(key.starts_with("manifests/") && !key.ends_with('/'));
                self.key_index_reads +=
                    u64::from(key.starts_with("key-index/") && !key.ends_with('/'));
                Ok(())
            }
            Event::Wrote(key, bytes) => {
                tracing::debug!("{at:.3?} PUT {key} {}", str::from_utf8(bytes).unwrap_or(""));
                self.stored.insert(key.to_owned(), bytes.clone());
                self.wrote(key, bytes)
            }
            Event::Deleted(key) => {
                tracing::debug!("{at:.3?} DELETE {key}");
                self.stored.remove(key);
                self.deleted(key)
            }
        }
    }

    fn kind_of<'a>(&self, key: &'a str) -> Key<'a> {
        let is_of_swarm = ["nodes/", "roster/", "board/", "jobs/", "floors/_swarm/"]
            .iter()
            .any(|it| key.starts_with(it));
        Key::parse(key).filter(|_| self.judges_swarm || !is_of_swarm).unwrap_or(Key::Other)
    }

    fn wrote(&mut self, key: &str, bytes: &Bytes) -> Checked {
        let kind = self.kind_of(key);
        let Record { ledger, swarm, stored, .. } = self;
        let (is_first, hash) = (!self.first_written.contains_key(key), XxHash64::oneshot(0, bytes));
        let is_unchanged = *self.first_written.entry(key.to_owned()).or_insert(hash) == hash;
        match kind {
            Key::Job(job) => swarm.job_written(job, &json(bytes), ledger.floor),
            Key::Checkpoint(_) | Key::DataFile | Key::Summary { .. } | Key::Run(_) | Key::Other => {
            }
            Key::KeyedFile | Key::JointFile => {}
            Key::Output { .. } => {
                self.outputs += u64::from(is_first);
                require!(J1, is_unchanged, "two attempts wrote {key}");
            }
            Key::Manifest { nonce } => {
                self.manifests += u64::from(is_first);
                require!(
                    J1,
                    is_unchanged || swarm.is_swept(nonce),
                    "{key} has two sets of endings"
                );
            }
            Key::Pack => require!(P1, is_unchanged, "{key} was used for two packs"),
            Key::Version(version) if !is_first && version >= ledger.floor => {
                require!(
                    D2,
                    is_unchanged,
                    "{key} was written a second time, which forks the ledger"
                );
            }
            _ if !is_first => self.stale_writes += 1,
            Key::Version(version) => ledger.committed(version, bytes, stored, swarm)?,
            Key::JointVersion { table } => self.joint.committed(table, bytes, stored)?,
            Key::KeyedFloor => self.keyed.floor = number(&json(bytes)),
            Key::KeyedVersion(version) => self.keyed.committed(version, bytes, stored)?,
            Key::CommitRequest { node, slot } => ledger.commit_request_posted(node, slot, swarm),
            Key::TableFloor => {
                ledger.floor = number(&json(bytes));
                let checkpoint =
                    format!("tables/{TABLE}/_delta_log/{:020}.checkpoint.parquet", ledger.floor);
                require!(C2, stored.contains_key(&checkpoint), "the floor has no {checkpoint}");
            }
            Key::SwarmFloors => swarm.floors_raised(&json(bytes)),
            Key::Lease { node, .. } => swarm.lease_written(node, &json(bytes), ledger.floor),
            Key::Roster(_) => swarm.roster_written(&json(bytes))?,
            Key::Board(_) => swarm.board_written(&json(bytes), ledger.floor),
            Key::Task { nonce, task } => swarm.task_written(nonce, task, &json(bytes))?,
        }
        Ok(())
    }

    fn deleted(&mut self, key: &str) -> Checked {
        let kind = self.kind_of(key);
        let Record { ledger, swarm, .. } = self;
        match kind {
            Key::Version(version) | Key::Checkpoint(version) => {
                require!(C2, version < ledger.floor, "{key} was deleted above the floor");
            }
            Key::DataFile => ledger.file_deleted(key, key, swarm)?,
            Key::Summary { stem } => {
                ledger.file_deleted(&format!("tables/{TABLE}/data/{stem}.parquet"), key, swarm)?;
            }
            Key::Run(id) => require!(C6, !ledger.has_run(id), "{key} was deleted in use"),
            Key::CommitRequest { node, slot } => {
                require!(C4, !ledger.awaits(node, slot), "{key} was deleted unanswered");
            }
            Key::TableFloor | Key::KeyedFloor | Key::SwarmFloors => {
                require!(C2, false, "{key} was deleted")
            }
            Key::Lease { node, slot } => swarm.lease_deleted(node, slot)?,
            Key::Roster(slot) => require!(C9, slot < swarm.roster_floor, "{key} was deleted"),
            Key::Board(slot) => require!(C9, slot < swarm.board_floor, "{key} was deleted"),
            Key::Job(job) => swarm.job_deleted(job),
            Key::Task { nonce, .. } | Key::Output { nonce } | Key::Manifest { nonce } => {
                require!(C10, swarm.is_swept(nonce), "{key} was deleted")
            }
            Key::KeyedVersion(version) => {
                require!(C2, version < self.keyed.floor, "{key} was deleted above the floor");
            }
            Key::KeyedFile => self.keyed.file_deleted(key)?,
            Key::JointFile => require!(C1, !self.joint.is_live(key), "{key} was deleted in use"),
            Key::JointVersion { .. } | Key::Pack | Key::Other => {}
        }
        Ok(())
    }

    /// A client was told of damage in these words.
    pub(crate) fn check_damage(&self, message: &str) -> Checked {
        require!(S1, !self.harmed.is_empty(), "{message}");
        let is_named = self.harmed.iter().any(|key| message.contains(key));
        require!(D1, is_named, "an error names no damaged object: {message}");
        Ok(())
    }

    /// A query of `version` found `key` missing, which is a data file or a task's output.
    pub(crate) fn check_missing(&self, version: u64, key: &str) -> Checked {
        let Some(Key::Output { nonce }) = Key::parse(key) else {
            return self.ledger.check_let_go(version, key);
        };
        let is_swept = self.swarm.is_swept(nonce) || !self.judges_swarm;
        require!(C10, is_swept, "{key} is missing, and its job was not swept");
        Ok(())
    }
}

/// The JSON with which `bytes` begin.
fn json(bytes: &[u8]) -> Value {
    let first = serde_json::Deserializer::from_slice(bytes).into_iter().next();
    first.and_then(Result::ok).expect("the object begins with JSON")
}

fn number(value: &Value) -> u64 {
    value.as_u64().expect("the format has a number here")
}

pub(crate) fn text(value: &Value) -> &str {
    value.as_str().expect("the format has text here")
}

pub(crate) fn list(value: &Value) -> &[Value] {
    value.as_array().expect("the format has a list here")
}
