//! A small swarm with a live table, a question of several stages, and its answer at any version.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::proxy::Trap;
use apiary_lab::{
    Answer, Batch, Client, Exchange, Match, NodeConfig, Profile, Rig, RigConfig, Stage, Verb,
};
use apiary_swarm::NodeId;
use apiary_swarm::jobs::{Attempt, Progress};
use reqwest::Method;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

/// The scan, and two shuffles.
pub(crate) const STAGES: usize = 3;
pub(crate) const QUESTION: &str = "SELECT readings, count(*), sum(total) FROM \
    (SELECT sensor, count(*) AS readings, sum(value) AS total FROM readings GROUP BY sensor) \
    GROUP BY readings ORDER BY readings";

/// From a failure to the answer.
pub(crate) const PROMISE: Duration = Duration::from_secs(60);

const FIRST_BATCHES: u64 = 16;
const ROWS_PER_BATCH: u64 = 500;

pub(crate) struct Farm {
    pub(crate) rig: Rig,
    /// The version of each batch, in order. Locked for as long as a write's outcome is unknown.
    versions: Arc<Mutex<Vec<u64>>>,
    _ingest: AbortOnDropHandle<()>,
}

/// The sensor and the value of each row. A few sensors are far busier than the rest.
fn rows(batch: u64) -> impl Iterator<Item = (u64, u64)> {
    let ids = batch * ROWS_PER_BATCH..(batch + 1) * ROWS_PER_BATCH;
    ids.map(|id| ((id * 7_919 % 1_009).pow(2) / 3_000, id))
}

async fn write_next(client: &Client, versions: &Mutex<Vec<u64>>) {
    let mut versions = versions.lock().await;
    let number = versions.len();
    let lines = rows(number as u64).map(|(sensor, value)| format!("{sensor},{value}\n"));
    let batch = Batch::csv(format!("sensor,value\n{}", lines.collect::<String>()));
    let ack = client.write_patiently("readings", &batch.key(number.to_string())).await;
    versions.push(ack.expect("a patient write succeeds").version);
}

/// Compaction would make one file of so small a table, and leave no stages to fail in.
pub(crate) fn node_config() -> NodeConfig {
    with_upkeep().args(["--no-upkeep"])
}

pub(crate) fn with_upkeep() -> NodeConfig {
    NodeConfig::default().args(["--spread", "always", "--threads", "2"])
}

impl Farm {
    pub(crate) async fn start(nodes: usize) -> Result<Farm> {
        Farm::with(nodes, node_config(), Profile::NEAR).await
    }

    pub(crate) async fn with(nodes: usize, node: NodeConfig, profile: Profile) -> Result<Farm> {
        let config = RigConfig::new(env!("CARGO_BIN_EXE_apiary"));
        let rig = Rig::start(config.nodes(nodes).node(node).profile(profile)).await?;
        let client = rig.client().timeout(Duration::from_secs(20));
        client.sql_patiently("CREATE TABLE readings (sensor BIGINT, value BIGINT)").await?;
        let versions = Arc::new(Mutex::new(Vec::new()));
        for _ in 0..FIRST_BATCHES {
            write_next(&client, &versions).await;
        }
        let written = versions.clone();
        let ingest = tokio::spawn(async move {
            for turn in 0.. {
                sleep(Duration::from_secs(1)).await;
                write_next(&client.at(turn), &written).await;
            }
        });
        Ok(Farm { rig, versions, _ingest: AbortOnDropHandle::new(ingest) })
    }

    /// Asks `node`, and then the next and the next, under the same id, as a real client would.
    pub(crate) fn ask(&self, node: usize, id: &str) -> AbortOnDropHandle<Result<Answer>> {
        let client = self.rig.client().at(node).timeout(Duration::from_secs(20));
        let id = id.to_owned();
        AbortOnDropHandle::new(tokio::spawn(async move {
            let id = &id;
            Ok(client.patiently(|at| async move { at.sql_with_id(QUESTION, id).await }).await?)
        }))
    }

    /// Checks `answer` against the batches acknowledged at or before the version that it names.
    pub(crate) async fn check(&self, answer: &Answer) -> Result<()> {
        let version = *answer.versions.get("readings").context("the answer names no version")?;
        let versions = self.versions.lock().await;
        let batches = (0..).zip(versions.iter()).filter(|(_, written)| **written <= version);
        let (mut sensors, mut groups) = (BTreeMap::new(), BTreeMap::new());
        for (sensor, value) in batches.flat_map(|(batch, _)| rows(batch)) {
            let (readings, total) = sensors.entry(sensor).or_insert((0, 0));
            (*readings, *total) = (*readings + 1, *total + value);
        }
        for (readings, total) in sensors.into_values() {
            let (sensors, sum) = groups.entry(readings).or_insert((0, 0));
            (*sensors, *sum) = (*sensors + 1, *sum + total);
        }
        let lines = groups.iter().map(|(n, (sensors, sum))| format!("{n},{sensors},{sum}"));
        ensure!(version >= versions[FIRST_BATCHES as usize - 1], "version {version} is stale");
        ensure!(answer.lines() == lines.collect::<Vec<_>>(), "wrong answer at version {version}");
        Ok(())
    }

    pub(crate) async fn batches_written(&self) -> usize {
        self.versions.lock().await.len()
    }

    /// Holds back the replies to claims in `stage`, so that its tasks are claimed and none can end.
    pub(crate) fn freeze(&self, stage: usize) -> Trap {
        let claims = format!("jobs/*/tasks/{stage}.*/{:020}", 0);
        self.rig.proxy().trap(Match::any().verb(Verb::Put).key(&claims), Stage::AfterStore)
    }

    pub(crate) async fn progress(&self, node: usize, id: &str) -> Result<Progress> {
        self.call(node, Method::GET, id).await
    }

    pub(crate) async fn call(&self, node: usize, method: Method, id: &str) -> Result<Progress> {
        let request = self.rig.node(node).client().request(method, &format!("/v1/queries/{id}"));
        Ok(request.send().await?.error_for_status()?.json().await?)
    }

    /// The attempts at the task that `claim` was for.
    pub(crate) async fn attempts(
        &self,
        node: usize,
        id: &str,
        claim: &Exchange,
    ) -> Result<Vec<Attempt>> {
        let (stage, index) = task_of(claim)?;
        Ok(self.progress(node, id).await?.stages[stage].tasks[index].attempts.clone())
    }

    /// The id under which `node` is alive. Each node has a site of its own.
    pub(crate) async fn id_of(&self, node: usize) -> Result<String> {
        let node = self.rig.node(node);
        let mut members = node.client().members().await?.into_iter();
        let member = members.find(|member| member.site == node.site() && member.state == "alive");
        Ok(member.context("the node is not listed")?.id)
    }

    /// What `observer` lists as the state of the node with this id.
    pub(crate) async fn state_of(&self, observer: usize, id: NodeId) -> Result<String> {
        let members = self.rig.node(observer).client().members().await?;
        let member = members.into_iter().find(|member| member.id == id.to_string());
        Ok(member.context("the node is not listed")?.state)
    }
}

pub(crate) fn task_of(claim: &Exchange) -> Result<(usize, usize)> {
    let task = claim.key.rsplit('/').nth(1).and_then(|task| task.split_once('.'));
    let (stage, index) = task.context("not a task's key")?;
    Ok((stage.parse()?, index.parse()?))
}

/// Waits for a claim that was won by a node for which `is_wanted` holds, and names the node.
pub(crate) async fn claim_by(
    trap: &mut Trap,
    is_wanted: impl Fn(usize) -> bool,
) -> Result<(usize, Exchange)> {
    let caught = async {
        loop {
            let claim = trap.caught().await;
            if let Some(node) = claim.node.filter(|&node| claim.succeeded() && is_wanted(node)) {
                return (node, claim);
            }
        }
    };
    timeout(PROMISE, caught).await.context("no such node claimed a task")
}

/// Polls until `condition` holds.
pub(crate) async fn eventually(
    what: &str,
    limit: Duration,
    condition: impl AsyncFn() -> Result<bool>,
) -> Result<()> {
    let started = Instant::now();
    while !condition().await? {
        ensure!(started.elapsed() < limit, "after {limit:?}, still not so: {what}");
        sleep(Duration::from_millis(250)).await;
    }
    Ok(())
}
