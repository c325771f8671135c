//! Making plain packs with the help of the swarm.
//!
//! Each task makes one pack, or one [`Piece`] of a pack that would take one board too long. It only uploads parts, and leaves
//! a [receipt](super::receipts). The node that posted the job puts the pieces together and lists the packs.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Moment;
use apiary_swarm::jobs::{Activity, Assignment, Fault, Plan, Runner};
use apiary_table::{DataFile, Error, Result, Snapshot, TableName};
use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::making::{Maker, PackKind, Piece, Workshop};
use super::stored::{Name, frame, read_frame};
use super::{Manifest, Member, Pack, folder, receipts};
use crate::Merger;
use crate::crew::{self, Crew};

/// More packs than this keep every site's uplink busy as they are.
const MOST_PACKS_IN_PIECES: usize = 64;
/// Pieces differ in size, so the last few to end are no stragglers until they have had this long.
const TIME_FOR_A_PIECE: Duration = Duration::from_secs(300);
const CONCURRENT_REQUESTS: usize = 32;

/// What one pack is to be made of.
pub(super) struct Group<'a, M> {
    pub(super) members: &'a [Member<M>],
    /// What it keeps of the one that it replaces.
    pub(super) kept: Option<Pack<M>>,
}

impl<M> Group<'_, M> {
    fn piece(&self, index: usize, of: usize) -> Piece {
        Piece { index, of, is_supplement: self.kept.is_some() }
    }
}

/// One node, and any others that would help it.
pub(super) struct Hands<'a, K> {
    pub(super) workshop: &'a Workshop<K>,
    pub(super) crew: Option<&'a Crew>,
    pub(super) piece_bytes: u64,
}

impl<K: Maker> Hands<'_, K> {
    /// Tries to pack the first few `groups`, and no more than `most_alone` without help. The packs may lack their members.
    pub(super) async fn make(
        &self,
        snapshot: &Snapshot,
        groups: &[Group<'_, K::Manifest>],
        most_alone: usize,
    ) -> Vec<Option<Pack<K::Manifest>>> {
        let Hands { workshop, crew, piece_bytes } = *self;
        // The nodes of a job know nothing of stand-ins.
        let has_stand_ins = (groups.iter().flat_map(|it| it.members))
            .any(|member| member.files().any(DataFile::is_key_of_a_stand_in));
        if let Some(crew) = crew.filter(|_| !has_stand_ins)
            && let order = Order::new((workshop, crew), snapshot, groups, piece_bytes)
            && crew.is_worth_waking_for(order.tasks())
        {
            return order.carry_out(crew).await.unwrap_or_else(|error| {
                tracing::warn!(table = %snapshot.name(), %error, "packs left unmade");
                vec![None]
            });
        }
        let mut made = Vec::new();
        for group in &groups[..most_alone.min(groups.len())] {
            let what = (PackKind::Plain, group.piece(0, 1));
            let piece = workshop.piece_or_warn(snapshot, group.members, what).await;
            let pieces = piece.map(|it| [it].into_iter().chain(group.kept.clone()).collect());
            made.push(pieces.and_then(|it| workshop.join(snapshot.name(), it)));
        }
        made
    }
}

/// The plan of a job. A task's result is the key of its receipt, or empty if it could make nothing.
#[derive(Serialize, Deserialize)]
struct Backlog {
    table: TableName,
    /// The members of each pack.
    packs: Vec<Vec<Name>>,
    /// Which of those each is for.
    tasks: Vec<(usize, Piece)>,
}

fn hash_of(what: &impl Serialize) -> String {
    blake3::hash(&serde_json::to_vec(what).expect("it is plain data")).to_hex()[..32].to_owned()
}

impl Backlog {
    /// What the same task is called in any backlog.
    fn name_of<K: Maker>(&self, (pack, piece): (usize, Piece)) -> String {
        hash_of(&(K::EDITION, &self.packs[pack], piece))
    }

    /// Does the `task` for a pack of `members`, and returns the key of its receipt. Failing would stop the job's other tasks.
    async fn make<K: Maker>(
        &self,
        workshop: &Workshop<K>,
        snapshot: &Snapshot,
        members: &[Member<K::Manifest>],
        task @ (_, piece): (usize, Piece),
    ) -> Result<Option<String>> {
        let made = workshop.piece_or_warn(snapshot, members, (PackKind::Plain, piece)).await;
        let (Some(made), name) = (made, self.name_of::<K>(task)) else { return Ok(None) };
        Ok(Some(receipts::leave(&workshop.bucket, (&self.table, &name), &made).await?))
    }

    /// Where the members of a `pack` are described, if any is a pack. That spares each task the whole index.
    fn members_key(&self, pack: usize) -> Option<String> {
        let names = &self.packs[pack];
        let has_packs = names.iter().any(|name| name.file().is_none());
        has_packs.then(|| format!("{}/{}.members", folder(&self.table), hash_of(names)))
    }
}

/// Some packs that are due, each with the number of its pieces.
struct Order<'a, K: Maker> {
    workshop: &'a Workshop<K>,
    snapshot: &'a Snapshot,
    packs: Vec<(&'a Group<'a, K::Manifest>, usize)>,
}

impl<'a, K: Maker> Order<'a, K> {
    /// For as many of the first `groups` as one job of `crew` can take.
    fn new(
        (workshop, crew): (&'a Workshop<K>, &Crew),
        snapshot: &'a Snapshot,
        groups: &'a [Group<'a, K::Manifest>],
        piece_bytes: u64,
    ) -> Self {
        let may_divide = crew.has_others() && groups.len() <= MOST_PACKS_IN_PIECES;
        let (mut packs, mut tasks) = (Vec::new(), 0);
        for group in groups {
            let is_high = may_divide && group.members.iter().any(|it| it.as_pack().is_some());
            let whole = (group.members, group.piece(0, 1));
            let pieces =
                if is_high { workshop.maker.pieces(snapshot, whole, piece_bytes) } else { 1 };
            tasks += pieces;
            if tasks > crew.capacity() && !packs.is_empty() {
                break;
            }
            packs.push((group, pieces));
        }
        Order { workshop, snapshot, packs }
    }

    fn tasks(&self) -> usize {
        self.packs.iter().map(|(_, pieces)| pieces).sum()
    }

    /// Each of the packs without its members, unless some of its work is still to be done.
    async fn carry_out(&self, crew: &Crew) -> Result<Vec<Option<Pack<K::Manifest>>>> {
        let (bucket, table) = (&self.workshop.bucket, self.snapshot.name());
        let names = self.packs.iter().map(|(it, _)| it.members.iter().map(Name::of).collect());
        let tasks = self.packs.iter().enumerate().flat_map(|(pack, &(group, of))| {
            (0..of).map(move |index| (pack, group.piece(index, of)))
        });
        let tasks = Vec::from_iter(tasks);
        let mut backlog =
            Backlog { table: table.clone(), packs: names.collect(), tasks: Vec::new() };

        let mut listed = receipts::list(bucket, table).await?;
        let keys =
            tasks.iter().map(|&it| listed.remove(&backlog.name_of::<K>(it)).unwrap_or_default());
        let mut keys = Vec::from_iter(keys);
        let undone = Vec::from_iter((0..tasks.len()).filter(|&task| keys[task].is_empty()));
        backlog.tasks = undone.iter().map(|&task| tasks[task]).collect();
        let mut results = Vec::new();
        if crew.is_worth_waking_for(undone.len()) {
            results = self.share(&backlog, crew).await?;
        } else {
            for &task in &backlog.tasks {
                let members = self.packs[task.0].0.members;
                results.push(backlog.make(self.workshop, self.snapshot, members, task).await?);
            }
        }
        undone.into_iter().zip(results).for_each(|(task, key)| keys[task].extend(key));

        let (mut left, mut takings) = (&keys[..], Vec::new());
        for &(group, pieces) in &self.packs {
            let receipts = left.split_off(..pieces).expect("each task has its keys");
            takings.push(self.take(receipts, group.kept.as_ref()));
        }
        stream::iter(takings).buffered(CONCURRENT_REQUESTS).try_collect().await
    }

    /// The key of the receipt of each task of `backlog`, unless it has failed or straggled.
    async fn share(&self, backlog: &Backlog, crew: &Crew) -> Result<Vec<Option<String>>> {
        let Backlog { table, tasks, .. } = backlog;
        let describe = |pack: usize| async move {
            let Some(key) = backlog.members_key(pack) else { return Ok(()) };
            let members = Vec::from_iter(self.packs[pack].0.members.iter().map(Member::flattened));
            self.workshop.bucket.bulk().put(&key, frame(&members).into()).await
        };
        let descriptions = tasks.chunk_by(|a, b| a.0 == b.0).map(|tasks| describe(tasks[0].0));
        let descriptions = stream::iter(Vec::from_iter(descriptions));
        descriptions.buffer_unordered(CONCURRENT_REQUESTS).try_collect::<()>().await?;

        let has_pieces = tasks.iter().any(|(_, piece)| piece.of > 1);
        let patience = if has_pieces { TIME_FOR_A_PIECE } else { Duration::ZERO };
        let results =
            crew.share_most(format!("packing of {table}"), backlog, tasks.len(), patience);
        let key = |result: Option<Bytes>| {
            let key = String::from_utf8(result?.into()).ok()?;
            receipts::task_and_stem(table, &key).is_some().then_some(key)
        };
        Ok(results.await?.into_iter().map(key).collect())
    }

    /// The pack whose pieces have these `receipts`, if each has one. They are used up, even if they are of no use.
    async fn take(
        &self,
        receipts: &[Vec<String>],
        kept: Option<&Pack<K::Manifest>>,
    ) -> Result<Option<Pack<K::Manifest>>> {
        let bucket = &self.workshop.bucket;
        let Some(keys) = receipts.iter().map(|it| it.last()).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        let reads = Vec::from_iter(keys.into_iter().map(|key| read_frame(bucket, key)));
        let pieces: Option<Vec<_>> =
            futures::future::try_join_all(reads).await?.into_iter().collect();
        bucket.delete(&receipts.concat()).await?;
        let pieces = pieces.map(|it| it.into_iter().chain(kept.cloned()).collect());
        Ok(pieces.and_then(|pieces| self.workshop.join(self.snapshot.name(), pieces)))
    }
}

impl<M: Manifest> Member<M> {
    /// The same, without the packs below it.
    fn flattened(&self) -> Member<M> {
        let files = || self.files().map(|key| Member::File(key.to_owned())).collect();
        self.as_pack().map_or_else(|| self.clone(), |pack| Member::from(pack.with_members(files())))
    }
}

/// Runs the jobs of packing, and leaves those of compaction to its merger.
pub(super) struct UpkeepRunner<K>(pub(super) Arc<Workshop<K>>, pub(super) Merger);

impl<K: Maker> Runner for UpkeepRunner<K> {
    fn open(&self, plan: Bytes) -> std::result::Result<Arc<dyn Plan>, String> {
        let (workshop, opened) = (self.0.clone(), self.0.bucket.env().now());
        match serde_json::from_slice(&plan) {
            Ok(backlog) => Ok(Arc::new(Job { workshop, backlog, opened })),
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
    /// The members of a `pack`, if they can all still be packed.
    async fn members(
        &self,
        snapshot: &Snapshot,
        pack: usize,
    ) -> Result<Option<Vec<Member<K::Manifest>>>> {
        let (Workshop { bucket, maker, .. }, names) = (&*self.workshop, &self.backlog.packs[pack]);
        let members: Option<Vec<_>> = match self.backlog.members_key(pack) {
            Some(key) => read_frame(bucket, &key).await?,
            None => names.iter().map(|name| Some(Member::File(name.file()?.to_owned()))).collect(),
        };
        let can_be_packed = |member: &Member<_>| {
            member.files().all(|key| snapshot.file(key).is_some())
                && maker.span(snapshot, member).is_some()
        };
        let are_named = |members: &[_]| members.iter().map(Name::of).eq(names.iter().cloned());
        Ok(members.filter(|it| are_named(it) && it.iter().all(can_be_packed)))
    }

    async fn make(&self, task @ (pack, _): (usize, Piece)) -> Result<Option<String>> {
        let (workshop, table) = (&self.workshop, &self.backlog.table);
        let snapshot = match workshop.tables.snapshot_for_upkeep(table).await {
            Err(Error::NotFound(_)) => return Ok(None),
            snapshot => snapshot?,
        };
        let Some(members) = self.members(&snapshot, pack).await? else { return Ok(None) };
        self.backlog.make(workshop, &snapshot, &members, task).await
    }
}

#[async_trait]
impl<K: Maker> Plan for Job<K> {
    async fn run(&self, assignment: Assignment) -> std::result::Result<Bytes, Fault> {
        let Backlog { packs, tasks, .. } = &self.backlog;
        let task = tasks.get(assignment.task.index).filter(|(pack, _)| *pack < packs.len());
        let task = task.ok_or_else(|| Fault::Node("the job has no such pack".into()))?;
        Ok(self.make(*task).await.map_err(crew::fault)?.unwrap_or_default().into())
    }

    async fn activity(&self) -> Option<Activity> {
        Some(crew::activity(&self.workshop.bucket, self.opened))
    }
}
