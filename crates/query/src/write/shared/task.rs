//! Making the pieces of some files, as a task of upkeep: at a low priority, and at the pace that the link can spare.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::Moment;
use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::{Account, Class};
use apiary_planner::catalog::ReadSnapshot;
use apiary_swarm::jobs::{Activity, Assignment, Fault, Plan, Runner};
use apiary_table::Remaking;
use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::answers::planned_otherwise;
use super::{Order, What};
use crate::engine::Engine;
use crate::request::Request;
use crate::worker::{BlockingCalls, Client};

/// Tells these plans from those of other upkeep.
const MARK: &[u8] = b"rewrite\n";
const ZSTD_LEVEL: i32 = 3;

/// The plan of a job.
#[derive(Serialize, Deserialize)]
pub(super) struct Wave {
    pub(super) order: Order,
    /// For each task, the keys of its files.
    pub(super) tasks: Vec<Vec<String>>,
}

impl Wave {
    pub(super) fn encode(&self) -> Bytes {
        let plain = serde_json::to_vec(self).expect("a plan is plain data");
        let compressed = zstd::bulk::compress(&plain, ZSTD_LEVEL).expect("anything compresses");
        [MARK, &compressed].concat().into()
    }
}

impl Engine {
    /// What runs the jobs of rewrites, and leaves those of the rest of `upkeep` to that.
    pub(crate) fn runner_of_rewrites_and(
        &self,
        upkeep: Option<Arc<dyn Runner>>,
    ) -> Arc<dyn Runner> {
        Arc::new(RewriteRunner { engine: self.clone(), upkeep })
    }
}

struct RewriteRunner {
    engine: Engine,
    upkeep: Option<Arc<dyn Runner>>,
}

impl Runner for RewriteRunner {
    fn open(&self, plan: Bytes) -> std::result::Result<Arc<dyn Plan>, String> {
        let Some(compressed) = plan.strip_prefix(MARK) else {
            return self.upkeep.as_ref().ok_or("this node does no upkeep")?.open(plan);
        };
        let plain = zstd::decode_all(compressed).map_err(|error| error.to_string())?;
        let wave = serde_json::from_slice(&plain).map_err(|error| error.to_string())?;
        let (engine, opened) = (self.engine.clone(), self.engine.bucket.env().now());
        Ok(Arc::new(Job { engine, wave, opened }))
    }
}

struct Job {
    engine: Engine,
    wave: Wave,
    opened: Moment,
}

impl Job {
    async fn make_pieces(&self, keys: &[String]) -> Result<()> {
        let (engine, Order { table, snapshots, what, receipts }) = (&self.engine, &self.wave.order);
        let mut read = ReadSnapshot { snapshots: BTreeMap::new(), start_time: None };
        for (name, reference) in snapshots {
            read.snapshots.insert(name.clone(), engine.tables.resolve(reference).await?);
        }
        let snapshot = read.snapshots.get(table.as_str()).ok_or_else(planned_otherwise)?;
        snapshot.fetch_files(&Vec::from_iter(keys.iter().map(String::as_str))).await?;
        let make = |remaking| engine.tables.make_pieces(snapshot, keys, remaking, receipts);
        match what {
            What::Columns(changes, alteration) => {
                Ok(make(Remaking::Columns(changes.clone(), alteration.clone())).await?)
            }
            What::Rows { sql, time_zone, recipe, .. } => {
                let (sql, time_zone) = (sql.clone(), time_zone.clone());
                let request = Request { sql, time_zone, ..Request::default() };
                let client = Client::new(engine.worker.clone(), Account::default());
                let permit = client.admit(Class::Light).await?;
                let change = engine.plan_change_again(&request, &permit, Some((&read, recipe)));
                // The statement has been planned once, so this is no fault of its own.
                let change = change.await.map_err(|error| match error.kind() {
                    ErrorKind::Invalid => Error::new(ErrorKind::Internal, error.to_string()),
                    _ => error,
                })?;
                // No query must wait for an upload.
                drop(permit);
                let calls = BlockingCalls::with_a_permit_each(client);
                calls.during(make(change.into_remaking(&calls))).await
            }
        }
    }
}

#[async_trait]
impl Plan for Job {
    /// What it has made is told by receipts, which outlast the job.
    async fn run(&self, assignment: Assignment) -> std::result::Result<Bytes, Fault> {
        let keys = self.wave.tasks.get(assignment.task.index);
        let keys = keys.ok_or_else(|| Fault::Node("the job has no such task".into()))?;
        if let Err(error) = Box::pin(self.make_pieces(keys)).await {
            match error.kind() {
                ErrorKind::Invalid => {
                    return Err(Fault::Job { code: error.code(), message: error.to_string() });
                }
                ErrorKind::Unavailable => return Err(Fault::Transient(error.to_string())),
                // Failing the job would lose the work of its other tasks. The files come again in a later one.
                _ => {
                    tracing::warn!(table = %self.wave.order.table, %error, "cannot rewrite a file")
                }
            }
        }
        Ok(Bytes::new())
    }

    async fn activity(&self) -> Option<Activity> {
        Some(apiary_upkeep::activity(&self.engine.bucket, self.opened))
    }
}
