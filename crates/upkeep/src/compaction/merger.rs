//! Carrying out one merge on this node, for its own planner or as a task of a job.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment};
use apiary_swarm::jobs::{Activity, Assignment, Fault, Plan, Runner};
use apiary_table::{
    Claim, Compaction, DataFile, Definition, Error, Result, Snapshot, TableName, Tables,
};
use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::cut::Cut;
use super::policy::{self, LeftOut, Merge, Sizes};
use super::rewriter::{Effort, Rewriter};
use crate::crew;

/// A merge takes up to this part of the node's memory in inputs, and about three times that in all.
const MEMORY_PER_MERGE: u64 = 15;
/// A file is uploaded in one request, and at a shed's 15 Mbit/s this takes over half a minute.
const MOST_MERGE_BYTES: u64 = 64 << 20;
/// Each thread of a merge keeps memory of its own, so a small node has fewer.
const MERGE_BYTES_PER_THREAD: u64 = 8 << 20;
/// How long a merge waits for writes to make room. It cannot wait for ever, or a node that is always
/// busy would never tidy its tables.
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(5);
const ROOM_POLL: Duration = Duration::from_millis(50);
/// They mostly wait for the store. One counts twice if its writer takes more than this part of the node.
const LIGHT_MERGES_AT_ONCE: usize = 4;
const NARROW_TABLE_PART: usize = 32;
/// Every table may have a heavy merge waiting, and the snapshot of a wide one takes megabytes. So one whose
/// writer may take this part of the node is read again when its turn has come, and not kept until then.
const WIDE_TABLE_PART: usize = 8;
/// How much of a file is left once it is sorted, until the table has a sorted file to go by.
const USUAL_SHRINKING: f64 = 0.6;

/// This node's capacity for merging: one heavy merge at a time, and a few light ones beside it.
#[derive(Debug, Clone)]
pub struct Merger(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    tables: Tables,
    bucket: Bucket,
    sizes: Sizes,
    threads: usize,
    light: Semaphore,
    heavy: Semaphore,
}

/// The plan of a job, which has a task for each merge.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Backlog {
    pub(super) table: TableName,
    pub(super) merges: Vec<Merge>,
}

/// How a merge ended, if there is no point in trying it again.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Ending {
    Committed,
    /// Somebody else replaced one of its inputs first, or has reserved it.
    Overtaken,
    /// The input at this key cannot be read.
    Damaged(String),
    /// The store will not give the input at this key, though it gives others.
    Withheld(String),
    /// The input at this key has rows that are too long for the node's memory.
    TooWide(String),
}

impl Merger {
    /// For a node that has `memory_bytes` for all its work, and `threads` to do it on.
    pub fn new(tables: Tables, bucket: Bucket, memory_bytes: u64, threads: usize) -> Merger {
        let sizes = Sizes { merge_bytes: MOST_MERGE_BYTES.min(memory_bytes / MEMORY_PER_MERGE) };
        let threads = threads.min((sizes.merge_bytes / MERGE_BYTES_PER_THREAD) as usize);
        let (light, heavy) = (Semaphore::new(LIGHT_MERGES_AT_ONCE), Semaphore::new(1));
        Merger(Arc::new(Shared { tables, bucket, sizes, threads, light, heavy }))
    }

    pub(crate) fn tables(&self) -> &Tables {
        &self.0.tables
    }

    pub(crate) fn bucket(&self) -> &Bucket {
        &self.0.bucket
    }

    pub(super) fn sizes(&self) -> Sizes {
        self.0.sizes
    }

    pub(super) fn threads(&self) -> usize {
        self.0.threads
    }

    /// The keys of the files that are likely to be replaced soon.
    pub(crate) async fn passing_files(&self, snapshot: Snapshot) -> BTreeSet<String> {
        let (sizes, now_ms) = (self.sizes(), self.bucket().store_time().timestamp_millis());
        self.bucket().env().compute(move || policy::passing_files(&snapshot, sizes, now_ms)).await
    }

    /// How many merges would begin if nothing more were written to the table.
    pub(crate) async fn pending(&self, snapshot: Snapshot) -> usize {
        let sizes = self.sizes();
        self.bucket()
            .env()
            .compute(move || policy::plan(&snapshot, sizes, i64::MAX, &LeftOut::default()).len())
            .await
    }

    /// Does `merge`, whose inputs were live in `snapshot`.
    pub(super) async fn run(&self, snapshot: &Snapshot, merge: &Merge) -> Result<Ending> {
        let narrow_bytes = self.tables().memory().limit_bytes() / NARROW_TABLE_PART;
        let is_narrow = snapshot.definition().writer_overhead_bytes() <= narrow_bytes;
        self.run_in(self.turn(merge, is_narrow), snapshot, merge).await
    }

    async fn turn(&self, merge: &Merge, is_narrow: bool) -> SemaphorePermit<'_> {
        if merge.is_heavy(self.sizes()) {
            return self.heavy_turn().await;
        }
        let turns = if is_narrow { 1 } else { 2 };
        self.0.light.acquire_many(turns).await.expect("the semaphore is never closed")
    }

    pub(super) async fn heavy_turn(&self) -> SemaphorePermit<'_> {
        self.0.heavy.acquire().await.expect("the semaphore is never closed")
    }

    async fn run_in(
        &self,
        turn: impl Future<Output = SemaphorePermit<'_>>,
        snapshot: &Snapshot,
        merge: &Merge,
    ) -> Result<Ending> {
        let Some(inputs) = merge.inputs.iter().map(|key| snapshot.file(key).cloned()).collect()
        else {
            return Ok(Ending::Overtaken);
        };
        let effort = match merge.is_heavy(self.sizes()) {
            true => Effort::Heavy { threads: self.0.threads },
            false => Effort::Light,
        };
        let rewrite = async {
            let _turn = turn.await;
            let _claim = self.make_room(merge, snapshot.definition()).await;
            self.rewrite(snapshot, inputs, merge.cut, effort).await
        };
        let (env, table, files) = (self.bucket().env(), snapshot.name(), merge.inputs.len());
        let started = env.now();
        let commit = async {
            let compaction = rewrite.await?;
            tracing::debug!(%table, files, took = ?env.since(started), "merged");
            compaction.commit().await
        };
        let outcome = commit.await;
        tracing::debug!(%table, files, took = ?env.since(started), ?outcome, "a merge has ended");
        match outcome {
            Ok(_) => Ok(Ending::Committed),
            Err(Error::Conflicted(_) | Error::NotFound(_)) => Ok(Ending::Overtaken),
            Err(Error::Bucket(apiary_bucket::Error::Damaged { key, reason }))
                if merge.inputs.contains(&key) =>
            {
                tracing::error!(%key, %reason, "cannot compact a damaged file");
                Ok(Ending::Damaged(key))
            }
            Err(Error::Withheld { key, reason }) => {
                tracing::error!(%key, %reason, "cannot compact a file that the store will not give");
                Ok(Ending::Withheld(key))
            }
            Err(ref error @ Error::TooWide { ref key, .. }) => {
                tracing::warn!(%table, %error, "leaving a file out of compaction");
                Ok(Ending::TooWide(key.clone()))
            }
            Err(error) => Err(error),
        }
    }

    /// Whether a snapshot of this table is too large to keep while a merge waits.
    pub(super) fn is_wide(&self, table: &Definition) -> bool {
        table.writer_overhead_bytes() > self.tables().memory().limit_bytes() / WIDE_TABLE_PART
    }

    /// Like [`Merger::run`], for a merge that was planned some time ago or somewhere else.
    pub(super) async fn run_afresh(&self, table: &TableName, merge: &Merge) -> Result<Ending> {
        let run = async {
            let snapshot = self.tables().snapshot_for_upkeep(table).await?;
            if !self.is_wide(snapshot.definition()) {
                return self.run(&snapshot, merge).await;
            }
            drop(snapshot);
            let turn = self.turn(merge, false).await;
            self.run_in(ready(turn), &self.tables().snapshot_for_upkeep(table).await?, merge).await
        };
        match run.await {
            Err(Error::NotFound(_)) => Ok(Ending::Overtaken),
            ending => ending,
        }
    }

    /// Claims the memory for `merge`, which holds new writes back, and lets those in hand finish.
    async fn make_room(&self, merge: &Merge, definition: &Definition) -> Claim {
        let (memory, env) = (self.tables().memory(), self.bucket().env());
        let input_bytes = merge.weight_bytes.min(self.sizes().merge_bytes) as usize;
        let bytes = 3 * input_bytes + definition.writer_overhead_bytes();
        let claim = memory.claim(bytes);
        let room = async {
            while memory.claimed_bytes() > bytes && !memory.has_room_for(bytes / 2) {
                env.sleep(ROOM_POLL).await;
            }
        };
        if merge.is_heavy(self.sizes()) {
            env.timeout(LONGEST_WAIT_FOR_ROOM, room).await;
        }
        claim
    }

    async fn rewrite(
        &self,
        snapshot: &Snapshot,
        inputs: Vec<Arc<DataFile>>,
        cut: Cut,
        effort: Effort,
    ) -> Result<Compaction> {
        let (env, sizes, definition) = (self.bucket().env(), self.sizes(), snapshot.definition());
        let rows_per_file = sizes.cell_bytes() as f64 / self.bytes_per_row(snapshot, &inputs);
        let (mut compaction, inputs) = self.tables().compact(snapshot, inputs).await?;
        let rewriter = Rewriter { env, definition, sizes, cut, rows_per_file, effort };
        rewriter.run(&mut compaction, inputs).await?;
        Ok(compaction)
    }

    /// A guess at the size of a sorted row. Small files are no guide, for they compress badly.
    fn bytes_per_row(&self, snapshot: &Snapshot, inputs: &[Arc<DataFile>]) -> f64 {
        let is_sorted = |file: &DataFile| file.sorted_layout(snapshot.definition()).is_some();
        let is_large = |file: &DataFile| {
            policy::weight_bytes(file, snapshot.definition()) >= self.sizes().substantial_bytes()
        };
        let guides: Vec<_> =
            snapshot.files().filter(|file| is_large(file) && is_sorted(file)).cloned().collect();
        let guides = if guides.is_empty() { inputs } else { &guides };
        let bytes = |file: &Arc<DataFile>| {
            file.size_bytes as f64 * if is_sorted(file) { 1.0 } else { USUAL_SHRINKING }
        };
        let rows: u64 = guides.iter().map(|file| file.rows).sum();
        (guides.iter().map(bytes).sum::<f64>() / rows as f64)
            .max(policy::least_bytes_per_row(snapshot.definition()) as f64)
    }
}

impl Runner for Merger {
    fn open(&self, plan: Bytes) -> std::result::Result<Arc<dyn Plan>, String> {
        let backlog = serde_json::from_slice(&plan).map_err(|error| error.to_string())?;
        Ok(Arc::new(Job { merger: self.clone(), backlog, opened: self.bucket().env().now() }))
    }
}

struct Job {
    merger: Merger,
    backlog: Backlog,
    opened: Moment,
}

#[async_trait]
impl Plan for Job {
    /// The task commits its own merge, so it is the ledger that picks among racing attempts.
    async fn run(&self, assignment: Assignment) -> std::result::Result<Bytes, Fault> {
        let Backlog { table, merges } = &self.backlog;
        let merge = merges.get(assignment.task.index);
        let merge = merge.ok_or_else(|| Fault::Node("the job has no such merge".into()))?;
        // One file is the least that can be merged, whatever its size.
        if merge.inputs.len() > 1 && merge.weight_bytes > 2 * self.merger.sizes().merge_bytes {
            return Err(Fault::Node("the merge is too large for this node's --memory".into()));
        }
        let ending = self.merger.run_afresh(table, merge).await.map_err(crew::fault)?;
        Ok(serde_json::to_vec(&ending).expect("an ending is plain data").into())
    }

    async fn activity(&self) -> Option<Activity> {
        Some(crew::activity(self.merger.bucket(), self.opened))
    }
}
