//! Computing a task in another process, in case it is what killed the nodes that ran it before.
//!
//! This is what the two processes say to each other. Starting one is up to the program.

use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_exec::error::{Error, ErrorKind};
use apiary_exec::runtime::{Account, Compute, Config, Runner};
use apiary_exec::scan::Reader;
use apiary_planner::resources::Resources;
use apiary_swarm::jobs::{Assignment, Fault};
use async_trait::async_trait;
use bytes::Bytes;

use super::tasks::{Effort, run_task};
use crate::distributed::StagedPlan;
use crate::distributed::query_spec::Snapshots;

/// One task reads each file once, so a cache has only to hold what is being read.
const CACHE_BYTES: u64 = 16 << 20;

/// A place where a task can kill its process without killing the node.
#[async_trait]
pub trait Quarantine: Send + Sync + 'static {
    /// What [`run_quarantined`] makes of `worker_request` in a process of its own, or [`Fault::Lethal`] if
    /// that process dies. Dropping the future ends the process.
    async fn run(&self, worker_request: Vec<u8>) -> Result<Vec<u8>, Fault>;
}

/// The node's side.
pub(super) async fn send(
    quarantine: &dyn Quarantine,
    staged: &StagedPlan,
    snapshots: &Snapshots,
    assignment: &Assignment,
) -> Result<Bytes, Fault> {
    let snapshots = serde_json::to_vec(snapshots).expect("snapshots are plain data");
    let worker_request = postcard::to_stdvec(&(staged, snapshots, assignment))
        .expect("a worker request is plain data");
    let report = quarantine.run(worker_request).await?;
    postcard::from_bytes(&report).map_err(|error| Fault::Node(format!("not a report: {error}")))?
}

/// The other process's side. It reads the task's inputs and writes its rows, as any run does. They
/// count only if the node publishes the result that is in the report.
pub async fn run_quarantined(
    worker_request: &[u8],
    bucket: Bucket,
    compute: Compute,
    config: Config,
) -> Result<Vec<u8>, Error> {
    let unreadable = |error: &dyn std::fmt::Display| {
        Error::new(ErrorKind::Internal, format!("not a worker request: {error}"))
    };
    let (staged, snapshots, assignment): (StagedPlan, &[u8], Assignment) =
        postcard::from_bytes(worker_request).map_err(|it| unreadable(&it))?;
    let snapshots = serde_json::from_slice(snapshots).map_err(|it| unreadable(&it))?;
    staged.query_spec.set_snapshots(snapshots);
    let runner = Arc::new(Runner::new(bucket.env().clone(), compute, config)?);
    let reader = Arc::new(Reader::new(bucket.object_store(), CACHE_BYTES));
    let resources = Resources::new(bucket, reader, runner);
    let outcome =
        run_task(&resources, &Arc::new(staged), &assignment, &Account::default(), Effort::FIRST)
            .await;
    Ok(postcard::to_stdvec(&outcome).expect("an outcome is plain data"))
}
