//! Making one pack on this node, for its own [`Packer`](super::Packer) or as a task of a job.
//!
//! A task only uploads parts. They are garbage until the node that posted the job lists them in the index.

use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::{Bucket, Moment};
use apiary_swarm::jobs::{Activity, Assignment, Fault, Plan, Runner};
use apiary_table::{DataFile, Error, FileChecksum, Snapshot, TableName, Tables};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::stored::{Name, Stored, frame};
use super::{Manifest, Member, Pack, Tier, folder, part_key};
use crate::Merger;

/// Knows what is in summaries, and how to merge them.
#[async_trait]
pub trait Maker: Send + Sync + 'static {
    /// Describes what it makes.
    type Manifest: Manifest;
    /// Why it could not.
    type Error: Display + From<apiary_table::Error> + Send;

    /// It rises whenever packs gain from being [made again](super::renewal).
    const EDITION: u32 = 0;

    /// The files that are worth packing. Each must have a [span](Maker::span).
    fn settled_files<'a>(&self, snapshot: &'a Snapshot) -> Vec<&'a DataFile>;

    /// The times of the rows of `member`, if its summaries suit the table as it is now.
    fn span(&self, snapshot: &Snapshot, member: &Member<Self::Manifest>) -> Option<Range<i64>>;

    /// The manifest of a pack of `members`, which all have spans. Its `parts` are uploaded as they are made.
    async fn merge(
        &self,
        snapshot: &Snapshot,
        members: &[Member<Self::Manifest>],
        parts: &mut PartUploader,
    ) -> Result<Self::Manifest, Self::Error>;

    /// The packs of a table are [closed](super::closed) only if it has more files than this.
    fn recent_files(&self) -> usize {
        usize::MAX
    }

    /// Those of the `loose` files, which are in no pack of the index, that may be in [open packs](super::open). Each must have
    /// a [span](Maker::span).
    fn tiers<'a>(&self, _: &Snapshot, _loose: Vec<&'a DataFile>) -> Vec<(Tier, &'a DataFile)> {
        Vec::new()
    }

    /// Whether a `pack` of the index may be in a cumulative one.
    fn can_accumulate(&self, _: &Snapshot, _pack: &Pack<Self::Manifest>) -> bool {
        false
    }

    /// Whether an open pack of `members` would spare queries enough to be worth making.
    fn is_worth_making(&self, _: &Snapshot, _: &[Member<Self::Manifest>], _: PackKind) -> bool {
        true
    }

    /// Like [`Maker::merge`], for an open pack of this `kind`.
    async fn merge_open(
        &self,
        snapshot: &Snapshot,
        (members, _kind): (&[Member<Self::Manifest>], PackKind),
        parts: &mut PartUploader,
    ) -> Result<Self::Manifest, Self::Error> {
        self.merge(snapshot, members, parts).await
    }
}

/// What a pack stands for. All but the plain ones are [open](super::open).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PackKind {
    /// A few neighbours.
    #[default]
    Plain,
    /// The whole history, up to and including this tier.
    Cumulative(Tier),
    /// The files of this tier.
    Rollups(Tier),
}

impl PackKind {
    pub(super) fn is_plain(&self) -> bool {
        *self == PackKind::Plain
    }
}

/// Uploads the parts of one pack. They are garbage until the index names the pack.
#[derive(Debug)]
pub struct PartUploader {
    bucket: Bucket,
    stem: String,
    checksums: Vec<Option<FileChecksum>>,
}

impl PartUploader {
    /// Uploads the next few `parts`, which are in order of index.
    pub async fn upload(&mut self, parts: Vec<Bytes>) -> apiary_table::Result<()> {
        let keys = (self.checksums.len()..).map(|index| part_key(&self.stem, index));
        self.checksums.extend(parts.iter().map(|part| FileChecksum::of(part)));
        let uploads =
            keys.zip(parts).map(async |(key, part)| self.bucket.bulk().put(&key, part).await);
        try_join_all(uploads).await?;
        Ok(())
    }
}

/// One node's means of making packs.
#[derive(Debug)]
pub(super) struct Workshop<K> {
    pub(super) tables: Tables,
    pub(super) bucket: Bucket,
    pub(super) maker: K,
}

impl<K: Maker> Workshop<K> {
    /// A pack of `members`, unless it cannot be made just now.
    pub(super) async fn pack_or_warn(
        &self,
        snapshot: &Snapshot,
        members: &[Member<K::Manifest>],
        kind: PackKind,
    ) -> Option<Pack<K::Manifest>> {
        let (table, pack) = (snapshot.name(), self.pack(snapshot, members, kind).await);
        pack.inspect_err(|error| tracing::warn!(%table, %error, "cannot pack summaries")).ok()
    }

    async fn pack(
        &self,
        snapshot: &Snapshot,
        members: &[Member<K::Manifest>],
        kind: PackKind,
    ) -> Result<Pack<K::Manifest>, K::Error> {
        let spans = members.iter().filter_map(|member| self.maker.span(snapshot, member));
        let span = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        let (bucket, env) = (&self.bucket, self.bucket.env());
        let stem = format!(
            "{}/{:016x}{:016x}",
            folder(snapshot.name()),
            env.random_u64(),
            env.random_u64()
        );
        let mut parts = PartUploader { bucket: bucket.bulk(), stem, checksums: Vec::new() };
        let manifest = match kind {
            PackKind::Plain => self.maker.merge(snapshot, members, &mut parts).await?,
            _ => self.maker.merge_open(snapshot, (members, kind), &mut parts).await?,
        };
        let tail_bytes = |checksum: &Option<FileChecksum>| match checksum {
            Some(FileChecksum::OfTail { bytes, .. }) => *bytes,
            _ => 0,
        };
        let editions = members.iter().filter_map(|member| match member {
            Member::Pack(pack) if pack.can_be_renewed() => Some(pack.edition),
            _ => None,
        });
        Ok(Pack {
            edition: editions.fold(K::EDITION, u32::min),
            stem: parts.stem,
            made_ms: bucket.store_time().timestamp_millis(),
            checksums: parts.checksums.iter().map(|it| it.and_then(FileChecksum::of_end)).collect(),
            tail_bytes: parts.checksums.iter().map(tail_bytes).collect(),
            manifest,
            span: span.expect("a pack has members"),
            kind,
            closed_height: None,
            members: members.into(),
        })
    }
}

/// The plan of a job, which has a task for each pack. A task's result is its pack without the members,
/// or `null` if it could not be made. That is a [`frame`], since every node that looks for work reads it.
#[derive(Serialize, Deserialize)]
pub(super) struct Backlog {
    table: TableName,
    packs: Vec<Vec<Name>>,
}

impl Backlog {
    pub(super) fn new<'a, M: 'a>(
        table: TableName,
        groups: impl Iterator<Item = &'a [Member<M>]>,
    ) -> Backlog {
        Backlog { table, packs: groups.map(|it| it.iter().map(Name::of).collect()).collect() }
    }
}

/// Runs the jobs of packing, and leaves those of compaction to its merger.
pub(super) struct UpkeepRunner<K>(pub(super) Arc<Workshop<K>>, pub(super) Merger);

impl<K: Maker> Runner for UpkeepRunner<K> {
    fn open(&self, plan: Bytes) -> Result<Arc<dyn Plan>, String> {
        match serde_json::from_slice(&plan) {
            Ok(backlog) => Ok(Arc::new(Job {
                workshop: self.0.clone(),
                backlog,
                opened: self.0.bucket.env().now(),
            })),
            Err(_) => self.1.open(plan),
        }
    }
}

struct Job<K> {
    workshop: Arc<Workshop<K>>,
    backlog: Backlog,
    opened: Moment,
}

impl<K: Maker> Job<K> {
    /// The members that have these `names`, if they can all still be packed.
    async fn members(
        &self,
        snapshot: &Snapshot,
        names: &[Name],
    ) -> apiary_table::Result<Option<Vec<Member<K::Manifest>>>> {
        let Workshop { bucket, maker, .. } = &*self.workshop;
        let stored = match names.iter().any(|name| matches!(name, Name::Stem(_))) {
            true => Stored::<K::Manifest>::read(bucket, snapshot.name()).await?,
            false => Stored::default(),
        };
        let packs = stored.index.by_stem();
        let member = |name: &Name| {
            let member = match name {
                Name::File(key) => Member::File(key.clone()),
                Name::Stem(stem) => Member::from(Pack::clone(packs.get(stem.as_str())?)),
            };
            let is_live = member.files().all(|key| snapshot.file(key).is_some());
            (is_live && maker.span(snapshot, &member).is_some()).then_some(member)
        };
        Ok(names.iter().map(member).collect())
    }

    async fn pack(&self, names: &[Name]) -> Result<Option<Pack<K::Manifest>>, Fault> {
        let snapshot = match self.workshop.tables.snapshot_for_upkeep(&self.backlog.table).await {
            Err(Error::NotFound(_)) => return Ok(None),
            snapshot => snapshot.map_err(crate::crew::fault)?,
        };
        let members = self.members(&snapshot, names).await.map_err(crate::crew::fault)?;
        let Some(members) = members else { return Ok(None) };
        // Failing the task would fail the job, and lose the packs that its other tasks have made.
        let pack = self.workshop.pack_or_warn(&snapshot, &members, PackKind::Plain).await;
        Ok(pack.map(|pack| pack.with_members(Vec::new())))
    }
}

#[async_trait]
impl<K: Maker> Plan for Job<K> {
    async fn run(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        let names = self.backlog.packs.get(assignment.task.index);
        let names = names.ok_or_else(|| Fault::Node("the job has no such pack".into()))?;
        let pack = self.pack(names).await?;
        Ok(frame(&pack).into())
    }

    async fn activity(&self) -> Option<Activity> {
        Some(crate::crew::activity(&self.workshop.bucket, self.opened))
    }
}
