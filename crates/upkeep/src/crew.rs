//! Handing a backlog of upkeep to the swarm, as a job that gives way to queries.

use std::time::Duration;

use apiary_bucket::{Bucket, Moment};
use apiary_swarm::Member;
use apiary_swarm::jobs::{Activity, Fault, Handle, Jobs, Kind, Spec, Stage};
use apiary_table::{Error, ErrorKind, Result};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// More tasks than this are worth waking the swarm for.
const MOST_TASKS_HERE: usize = 2;
/// A job ends with its slowest task, so each node is given several.
const TASKS_PER_NODE: usize = 8;
const MOST_TASKS: usize = 1_024;

/// The nodes that can help this one.
#[derive(Debug, Clone)]
pub(crate) struct Crew {
    pub(crate) member: Member,
    pub(crate) jobs: Jobs,
}

impl Crew {
    fn size(&self) -> usize {
        self.member.roster().alive_of(self.member.build()).count().max(1)
    }

    /// How many tasks one job should have at most.
    pub(crate) fn capacity(&self) -> usize {
        MOST_TASKS.min(TASKS_PER_NODE * self.size())
    }

    /// Whether so many `tasks` are better shared than done on this node.
    pub(crate) fn is_worth_waking_for(&self, tasks: usize) -> bool {
        self.has_others() && tasks > MOST_TASKS_HERE
    }

    pub(crate) fn has_others(&self) -> bool {
        self.size() > 1
    }

    /// Runs so many `tasks` of `plan`, and returns the result of each. Both travel as JSON.
    pub(crate) async fn share<T: DeserializeOwned>(
        &self,
        statement: String,
        plan: &impl Serialize,
        tasks: usize,
    ) -> Result<Vec<T>> {
        let job = self.post(statement, plan, tasks).await?;
        let results = job.wait().await.map_err(Error::internal)?.into_values().flatten();
        results.map(|result| serde_json::from_slice(&result).map_err(Error::internal)).collect()
    }

    /// The same for results in any form, which are of no use until they are returned. So once the job has had its `patience`,
    /// stragglers are cancelled, and have none.
    pub(crate) async fn share_most(
        &self,
        statement: String,
        plan: &impl Serialize,
        tasks: usize,
        patience: Duration,
    ) -> Result<Vec<Option<Bytes>>> {
        let job = self.post(statement, plan, tasks).await?;
        let results = tokio::select! {
            biased;
            all = job.wait(), if !patience.is_zero() => {
                all.map(|all| all.into_values().flatten().map(Some).collect())
            }
            most = async {
                self.member.bucket().env().sleep(patience).await;
                job.wait_for_most().await
            } => most,
        };
        results.map_err(Error::internal)
    }

    async fn post(&self, statement: String, plan: &impl Serialize, tasks: usize) -> Result<Handle> {
        let spec = Spec {
            answer_reads_pins: false,
            kind: Kind::Upkeep,
            // A task whose files have been replaced has nothing to do.
            pins: Vec::new(),
            statement,
            plan: serde_json::to_vec(plan).map_err(Error::internal)?.into(),
            stages: vec![Stage { affinities: vec![None; tasks], inputs: Vec::new() }],
        };
        self.jobs.submit_unnamed(spec).await.map_err(Error::internal)
    }
}

/// What `error` means for the task that met it.
pub(crate) fn fault(error: Error) -> Fault {
    match error.kind() {
        ErrorKind::Unavailable => Fault::Transient(error.to_string()),
        _ => Fault::Node(error.to_string()),
    }
}

/// What a node has done for a job of upkeep that it `opened` then. The bulk transfers of its own process are
/// those of its upkeep. Between them a task computes, at a low priority, so all its time counts as work.
/// It is still raced once it has taken three times as long as is usual.
pub fn activity(bucket: &Bucket, opened: Moment) -> Activity {
    let (cpu, transferred_bytes) = (bucket.env().since(opened), bucket.bulk_bytes());
    Activity { cpu, transferred_bytes, ..Activity::default() }
}
