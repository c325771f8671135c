//! A task whose nodes die one after another: of bad luck, or of the task.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::proxy::Trap;
use apiary_lab::rig::Node;
use apiary_lab::{Answer, ClientError, Match, NodeConfig, Rig, RigConfig, Stage, Verb};
use apiary_swarm::jobs::{JobState, Progress};
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use reqwest::Method;
use serde_json::Value;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::farm::{PROMISE, eventually, node_config};

const NODES: usize = 7;
const SQL: &str = "SELECT x % 2, sum(x) FROM t GROUP BY 1 ORDER BY 1";

/// A query that has been asked, one of whose tasks cannot get past reading its file.
struct Stuck {
    rig: Rig,
    reads: Trap,
    readers: BTreeSet<usize>,
    asked: AbortOnDropHandle<Result<Answer, ClientError>>,
}

impl Stuck {
    async fn start() -> Result<Stuck> {
        Stuck::with(NODES, node_config()).await
    }

    async fn with(nodes: usize, node: NodeConfig) -> Result<Stuck> {
        let config = RigConfig::new(env!("CARGO_BIN_EXE_apiary"));
        let rig = Rig::start(config.nodes(nodes).node(node)).await?;
        let client = rig.client().timeout(PROMISE * 5);
        client.sql("CREATE TABLE t (x BIGINT)").await?;
        for x in 0..8 {
            client.sql(&format!("INSERT INTO t VALUES ({x})")).await?;
        }
        let mut writes = rig.proxy().watch(Match::any().verb(Verb::Put).key("tables/t/*.parquet"));
        client.sql("INSERT INTO t VALUES (13)").await?;
        let reads = Match::any().verb(Verb::Get).key(&writes.next_success().await.key);
        let reads = rig.proxy().trap(reads, Stage::BeforeStore);
        let ask = async move {
            let mut node = 0;
            loop {
                match client.at(node).sql_with_id(SQL, "q").await {
                    Err(error) if error.status().is_none() && node < nodes => node += 1,
                    outcome => return outcome,
                }
            }
        };
        let asked = AbortOnDropHandle::new(tokio::spawn(ask));
        Ok(Stuck { rig, reads, readers: BTreeSet::new(), asked })
    }

    /// The next node to run the task.
    async fn next_holder(&mut self) -> Result<Arc<Node>> {
        loop {
            let read = timeout(PROMISE, self.reads.caught()).await.context("nobody took over")?;
            if let Some(node) = read.node.filter(|&node| self.readers.insert(node)) {
                return Ok(self.rig.node(node));
            }
        }
    }

    async fn kill_three_holders(&mut self) -> Result<()> {
        for _ in 0..3 {
            ensure!(self.next_holder().await?.kill_worker(), "the task was in quarantine too soon");
        }
        Ok(())
    }

    async fn expect_the_right_answer(self) -> Result<()> {
        let failed_at = Instant::now();
        drop(self.reads);
        let answer = timeout(PROMISE, self.asked).await.context("no answer in time")???;
        println!("answered {:.1?} after the last death", failed_at.elapsed());
        ensure!(answer.lines() == ["0,12", "1,29"], "{:?}", answer.lines());
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_survives_the_deaths_of_three_holders_of_one_task() -> Result<()> {
    let mut stuck = Stuck::start().await?;
    stuck.kill_three_holders().await?;
    stuck.expect_the_right_answer().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_quarantine_dies_with_its_node_and_another_follows() -> Result<()> {
    let mut stuck = Stuck::start().await?;
    stuck.kill_three_holders().await?;
    let fourth = stuck.next_holder().await?;
    let child = fourth.quarantine().context("the task is not in quarantine")?;
    let about_child = |file| std::fs::read_to_string(format!("/proc/{child}/{file}"));
    ensure!(about_child("oom_score_adj")?.trim() == "1000");
    fourth.kill();
    // A process that has ended has no command line, even before it is reaped.
    let has_ended = async || Ok(about_child("cmdline").unwrap_or_default().is_empty());
    eventually("the child has ended", Duration::from_secs(5), has_ended).await?;
    stuck.expect_the_right_answer().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_survives_the_deaths_of_six_holders_of_one_task() -> Result<()> {
    let mut stuck = Stuck::start().await?;
    for _ in 0..6 {
        stuck.next_holder().await?.kill();
    }
    stuck.expect_the_right_answer().await
}

/// The victims' leases have minutes to run, since no heartbeat that would shorten them ever lands.
async fn survive_deaths_before_heartbeats(deaths: usize) -> Result<()> {
    let config = RigConfig::new(env!("CARGO_BIN_EXE_apiary")).nodes(deaths + 2);
    let rig = Rig::start(config.node(node_config().args(["--heartbeat", "175s"]))).await?;
    let client = rig.client();
    client.sql("CREATE TABLE t (x BIGINT)").await?;
    for x in (0..8).chain([13]) {
        client.sql(&format!("INSERT INTO t VALUES ({x})")).await?;
    }
    let puts = || Match::any().verb(Verb::Put);
    let heartbeats_of =
        |node| rig.proxy().trap(puts().node(node).key("nodes/*"), Stage::BeforeStore);
    let mut heartbeats: BTreeMap<_, _> =
        (0..deaths + 2).map(|it| (it, heartbeats_of(it))).collect();
    let mut writes = rig.proxy().watch(puts().key("jobs/*/tasks/0.0/*"));
    let asked = AbortOnDropHandle::new(tokio::spawn(async move {
        client.patiently(|at| async move { at.sql_with_id(SQL, "q").await }).await
    }));

    // Without a heartbeat nobody can publish, so each claimant is still a holder when it is killed.
    let mut never_landed = Vec::new();
    while never_landed.len() < deaths {
        let write = timeout(PROMISE, writes.next_success()).await.context("nobody took over")?;
        let key = write.key.as_str().into();
        let entry: Value = serde_json::from_slice(&rig.bucket().get(&key).await?.bytes().await?)?;
        let attempts = entry["attempts"].as_array().context("an entry lists the attempts")?;
        if let Some(node) = write.node.filter(|_| attempts.len() > never_landed.len()) {
            rig.node(node).kill();
            never_landed.push(heartbeats.remove(&node).context("a dead node claimed the task")?);
        }
    }
    let failed_at = Instant::now();
    drop(heartbeats);
    let answer = timeout(PROMISE, asked).await.context("no answer in time")???;
    println!("answered {:.1?} after the last of {deaths} deaths", failed_at.elapsed());
    ensure!(answer.lines() == ["0,12", "1,29"], "{:?}", answer.lines());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_survives_claimants_that_die_before_their_heartbeats_land() -> Result<()> {
    try_join_all([3, 8].map(survive_deaths_before_heartbeats)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_task_that_kills_whole_nodes_even_from_quarantine_kills_sixteen() -> Result<()> {
    // Short leases, since each death is waited for.
    let mut stuck = Stuck::with(17, node_config().args(["--heartbeat", "500ms"])).await?;
    for _ in 0..16 {
        stuck.next_holder().await?.kill();
    }
    let outcome = timeout(PROMISE, stuck.asked).await.context("no verdict in time")??;
    let error = outcome.err().context("the query succeeded")?;
    ensure!(error.to_string().contains("16 nodes in turn died"), "{error}");
    let mut alive = stuck.rig.nodes();
    alive.retain(|node| node.pid().is_some());
    ensure!(alive.len() == 1, "{} nodes are left", alive.len());
    let progress = alive[0].client().request(Method::GET, "/v1/queries/q").send().await?;
    ensure!(progress.json::<Progress>().await?.state == JobState::Failed);
    ensure!(alive[0].client().sql("SELECT count(*) FROM t WHERE x < 8").await?.lines() == ["8"]);
    Ok(())
}
