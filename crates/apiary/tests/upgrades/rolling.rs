//! A swarm is upgraded one node at a time, under load, and no request fails.
//!
//! The nodes start as `APIARY_UPGRADE_FROM`, which may be any earlier binary, or else as the example
//! `other_build`. Every request is sent once, and any error fails the test.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::proxy::Watch;
use apiary_lab::{Answer, Batch, Client, Match, NodeConfig, Profile, Rig, RigConfig, Stage, Verb};
use apiary_swarm::jobs::Progress;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use reqwest::Method;
use tokio::sync::RwLock;
use tokio::time::sleep;

use crate::{APIARY, PATIENCE, eventually};

const BUILD: &str = env!("APIARY_BUILD");
const NODES: usize = 4;
const ROWS_PER_BATCH: u64 = 50;
/// Batches whose numbers are multiples of this are deleted again.
const DOOMED: u64 = 5;
const EVERY_BATCH: &str = "SELECT batch, count(*), sum(value) FROM readings GROUP BY 1 ORDER BY 1";
const KEPT_BATCHES: &str =
    "SELECT batch, count(*), sum(value) FROM readings WHERE batch % 5 <> 0 GROUP BY 1 ORDER BY 1";

fn earlier_binary() -> Result<PathBuf> {
    if let Some(binary) = std::env::var_os("APIARY_UPGRADE_FROM") {
        return Ok(binary.into());
    }
    // `cargo test` builds the examples, unless it is told to build only this test.
    let example = Path::new(APIARY).with_file_name("examples").join("other_build");
    ensure!(
        example.exists(),
        "first run `cargo build --release --workspace --example other_build`"
    );
    Ok(example)
}

fn node_config() -> NodeConfig {
    NodeConfig::default().args(["--spread", "always", "--threads", "2"])
}

fn batch(number: u64) -> Batch {
    let row = |row| format!("2026-01-01T00:00:{row:02}Z,{number},{}\n", number + row);
    let rows: String = (0..ROWS_PER_BATCH).map(row).collect();
    Batch::csv(format!("ts,batch,value\n{rows}")).key(number.to_string())
}

fn summary_of(number: u64) -> String {
    format!("{number},{ROWS_PER_BATCH},{}", (number..number + ROWS_PER_BATCH).sum::<u64>())
}

struct Farm {
    rig: Rig,
    /// As behind a load balancer, a node is drained before it is stopped. Requests hold its lock.
    in_service: [RwLock<()>; NODES],
    /// The version of each batch.
    written: Mutex<BTreeMap<u64, u64>>,
    answers: Mutex<Vec<Answer>>,
    /// How many rounds each kind of client has finished.
    rounds: [AtomicU64; 3],
}

impl Farm {
    /// Sends one request to the node whose `turn` it is, or to the next that is in service.
    async fn send<T>(&self, turn: u64, request: impl AsyncFnOnce(Client) -> T) -> T {
        let mut nodes = (turn as usize..).map(|node| node % NODES);
        let in_service = |node: usize| Some((node, self.in_service[node].try_read().ok()?));
        let (node, _in_hand) = nodes.find_map(in_service).expect("the nodes come round for ever");
        request(self.rig.node(node).client().timeout(PATIENCE)).await
    }

    /// Sends a statement to one node, and then again under the same id to the next.
    async fn send_twice(&self, turn: u64, id: &str, sql: &str) -> Result<[Answer; 2]> {
        let send = async |turn| {
            let answer = self.send(turn, async |it| it.sql_with_id(sql, id).await).await;
            answer.with_context(|| format!("{sql}, as {id} in turn {turn}"))
        };
        Ok([send(turn).await?, send(turn + 1).await?])
    }

    async fn write_and_delete(&self, number: u64) -> Result<()> {
        let write = async |client: Client| client.write("readings", &batch(number)).await;
        let ack = self.send(number, write).await.context("a write")?;
        ensure!(self.send(number + 1, write).await.context("a resent write")? == ack);
        self.written.lock().insert(number, ack.version);
        if number.is_multiple_of(DOOMED) {
            let sql = format!("DELETE FROM readings WHERE batch = {number}");
            for answer in self.send_twice(number + 2, &format!("delete-{number}"), &sql).await? {
                ensure!(answer.lines() == [ROWS_PER_BATCH.to_string()], "{:?}", answer.lines());
            }
        }
        Ok(())
    }

    async fn remake_a_table(&self, round: u64) -> Result<()> {
        let statements = [
            "CREATE TABLE scratch (x BIGINT)",
            "INSERT INTO scratch VALUES (1), (2), (3)",
            "ALTER TABLE scratch ADD COLUMN y BIGINT",
            "INSERT INTO scratch SELECT batch, count(*) FROM readings WHERE batch = 1 GROUP BY 1",
            "DELETE FROM scratch WHERE x = 2",
            "SELECT x, y FROM scratch ORDER BY x, y",
            "DROP TABLE scratch",
        ];
        for (turn, sql) in (round..).zip(statements) {
            let answers = self.send_twice(turn, &format!("remake-{round}-{turn}"), sql).await?;
            for lines in answers.iter().filter(|_| sql.starts_with("SELECT")).map(Answer::lines) {
                ensure!(lines == ["1,50", "1,NULL", "3,NULL"], "{lines:?}");
            }
        }
        Ok(())
    }

    async fn ask(&self, round: u64) -> Result<()> {
        let newest = self.written.lock().values().max().copied();
        let named = self.send_twice(round, &format!("ask-{round}"), KEPT_BATCHES).await?;
        let unnamed = self.send(round + 2, async |it| it.sql(KEPT_BATCHES).await).await?;
        for answer in named.into_iter().chain([unnamed]) {
            ensure!(answer.versions.get("readings").copied() >= newest, "a stale answer");
            self.answers.lock().push(answer);
        }
        Ok(())
    }

    /// Keeps every kind of client going, until `upgrade` is done.
    async fn under_load(&self, upgrade: impl Future<Output = Result<()>>) -> Result<()> {
        let is_over = Mutex::new(false);
        let keep_up = async |kind: usize| {
            while !*is_over.lock() {
                let round = self.rounds[kind].load(Relaxed);
                match kind {
                    0 => self.write_and_delete(round + DOOMED).await?,
                    1 => self.remake_a_table(round).await?,
                    _ => self.ask(round).await?,
                }
                self.rounds[kind].fetch_add(1, Relaxed);
            }
            anyhow::Ok(())
        };
        let upgrade = async { upgrade.await.map(|()| *is_over.lock() = true) };
        tokio::try_join!(keep_up(0), keep_up(1), keep_up(2), upgrade).map(drop)
    }

    /// Waits until every node has had its turn at writes and questions, and a table has been remade.
    async fn let_clients_work(&self) -> Result<()> {
        let done = || self.rounds.each_ref().map(|rounds| rounds.load(Relaxed));
        let ([writes, remakes, asks], nodes) = (done(), NODES as u64);
        let wanted = [writes + nodes + DOOMED, remakes + 1, asks + nodes + 1];
        let is_done = async || Ok(done().iter().zip(&wanted).all(|(done, wanted)| done >= wanted));
        eventually("the clients have had their turns", is_done).await
    }

    async fn upgrade(&self, node: usize) -> Result<()> {
        let (_drained, node) = (self.in_service[node].write().await, self.rig.node(node));
        node.terminate();
        ensure!(node.exited().await?.success());
        node.install(APIARY);
        node.restart().await
    }

    fn check_answers(&self) -> Result<()> {
        let written = self.written.lock();
        for answer in self.answers.lock().iter() {
            let version = answer.versions["readings"];
            let kept = written.iter().filter(|&(batch, at)| batch % DOOMED != 0 && *at <= version);
            let expected: Vec<_> = kept.map(|(&batch, _)| summary_of(batch)).collect();
            ensure!(answer.lines() == expected, "a wrong answer at version {version}");
        }
        Ok(())
    }
}

/// The nodes that wrote to the task chains of each job, since this was last asked.
fn worker_sets(claims: &mut Watch) -> Vec<BTreeSet<usize>> {
    let mut worker_sets: BTreeMap<String, BTreeSet<usize>> = BTreeMap::new();
    for claim in claims.drain() {
        let job = claim.key.split("/tasks/").next().unwrap_or_default().to_owned();
        worker_sets.entry(job).or_default().extend(claim.node);
    }
    worker_sets.into_values().collect()
}

/// The build of each node that is alive, as `client` lists them. The first builds name none.
async fn builds(client: &Client) -> Result<Vec<Option<String>>> {
    let mut members = client.members().await?;
    members.retain(|member| member.state == "alive");
    members.sort_by(|a, b| a.site.cmp(&b.site));
    Ok(members.into_iter().map(|member| member.build).collect())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_request_fails_while_the_nodes_are_upgraded_one_by_one() -> Result<()> {
    let config = RigConfig::new(earlier_binary()?).node(node_config()).profile(Profile::NEAR);
    let (in_service, written, answers, rounds) = Default::default();
    let rig = Rig::start(config.nodes(NODES)).await?;
    let farm = Farm { rig, in_service, written, answers, rounds };
    // With so short a history, each build collects files while the other is reading.
    let create = "CREATE TABLE readings (ts TIMESTAMP, batch BIGINT, value BIGINT) \
        WITH (time_column = 'ts', series = 'batch', history = '10s')";
    farm.rig.client().sql(create).await?;
    for number in 1..DOOMED {
        farm.write_and_delete(number).await?;
    }

    let upgrade = async {
        farm.let_clients_work().await?;
        for node in 0..NODES {
            farm.upgrade(node).await?;
            let task_writes = Match::any().verb(Verb::Put).key("jobs/*/tasks/*");
            let mut claims = farm.rig.proxy().watch(task_writes);
            let are_listed = async || {
                let builds = builds(&farm.rig.node(node).client()).await?;
                let is_new = |build: &Option<String>| build.as_deref() == Some(BUILD);
                Ok(builds.iter().map(is_new).eq((0..NODES).map(|other| other <= node)))
            };
            eventually("the nodes are listed with their builds", are_listed).await?;
            farm.let_clients_work().await?;

            let worker_sets = worker_sets(&mut claims);
            let is_new = |worker_set: &&BTreeSet<usize>| worker_set.iter().all(|&it| it <= node);
            let is_old = |worker_set: &&BTreeSet<usize>| worker_set.iter().all(|&it| it > node);
            ensure!(
                worker_sets.iter().all(|it| is_new(&it) || is_old(&it)),
                "builds mixed: {worker_sets:?}"
            );
            let shared = || worker_sets.iter().filter(|worker_set| worker_set.len() > 1);
            let (new, old) = (shared().filter(is_new).count(), shared().filter(is_old).count());
            println!("{} upgraded: {new} jobs shared by new nodes, {old} by old ones", node + 1);
            ensure!((new > 0 || node == 0) && (old > 0 || node + 2 >= NODES), "{worker_sets:?}");
        }
        Ok(())
    };
    farm.under_load(upgrade).await?;

    farm.check_answers()?;
    let batches: Vec<_> = farm.written.lock().keys().copied().collect();
    let kept = batches.into_iter().filter(|batch| batch % DOOMED != 0).map(summary_of);
    ensure!(farm.rig.client().sql(EVERY_BATCH).await?.lines() == kept.collect::<Vec<_>>());
    println!("rounds of writes, of statements and of questions: {:?}", farm.rounds);
    crate::check_is_sound(&farm.rig)
}

/// Two nodes of each build, the new ones first, and a table of several files.
async fn mixed_swarm() -> Result<Rig> {
    let config = RigConfig::new(earlier_binary()?).node(node_config().args(["--no-upkeep"]));
    let rig = Rig::start(config.nodes(NODES)).await?;
    rig.client().sql("CREATE TABLE readings (ts TIMESTAMP, batch BIGINT, value BIGINT)").await?;
    for node in &rig.nodes()[..2] {
        node.terminate();
        node.exited().await?;
        node.install(APIARY);
        node.restart().await?;
    }
    for number in 0..8 {
        rig.client().write("readings", &batch(number)).await?;
    }
    let are_known = async || {
        let builds = builds(&rig.client()).await?;
        Ok(builds.iter().filter(|build| build.as_deref() == Some(BUILD)).count() == 2)
    };
    eventually("the new nodes know of each other", are_known).await.map(|()| rig)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_whose_whole_build_has_died_is_answered_by_the_other_build() -> Result<()> {
    let survive = async |victims: [usize; 2], survivor: usize| {
        let rig = mixed_swarm().await?;
        let claims = Match::any().verb(Verb::Put).key("jobs/*/tasks/*");
        let mut claims = rig.proxy().trap(claims, Stage::AfterStore);
        let (taker, client) = (rig.node(victims[0]).client(), rig.node(survivor).client());
        tokio::select! {
            answer = taker.sql_with_id(EVERY_BATCH, "q") => anyhow::bail!("too soon: {answer:?}"),
            _ = claims.caught() => rig.kill_together(&victims.map(|node| rig.node(node))),
        }
        drop(claims);
        if survivor < 2 {
            let progress = client.request(Method::GET, "/v1/queries/q").send().await?;
            ensure!(!progress.error_for_status()?.json::<Progress>().await?.local);
        }
        let answer = client.timeout(PATIENCE).sql_with_id(EVERY_BATCH, "q").await?;
        ensure!(answer.lines() == (0..8).map(summary_of).collect::<Vec<_>>());
        Ok(())
    };
    tokio::try_join!(survive([0, 1], 2), survive([2, 3], 0)).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_nodes_of_a_build_finish_their_queries_before_they_leave() -> Result<()> {
    let rig = mixed_swarm().await?;
    let claims = Match::any().verb(Verb::Put).key("jobs/*/tasks/*");
    let mut claims = rig.proxy().trap(claims, Stage::AfterStore);
    let stop_both = async {
        claims.caught().await;
        rig.nodes()[..2].iter().for_each(|node| node.terminate());
        while rig.client().is_healthy().await {
            sleep(Duration::from_millis(10)).await;
        }
        drop(claims);
    };
    let client = rig.client();
    let (answer, ()) = tokio::join!(client.sql(EVERY_BATCH), stop_both);
    ensure!(answer?.lines() == (0..8).map(summary_of).collect::<Vec<_>>());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_has_the_same_answer_on_another_build() -> Result<()> {
    let (rig, sql) = (mixed_swarm().await?, "SELECT sum(value + 1), now() FROM readings");
    let first = rig.node(2).client().sql_with_id(sql, "q").await?;
    rig.client().write("readings", &batch(8)).await?;
    let again = rig.client().sql_with_id(sql, "q").await?;
    ensure!((again.lines(), &again.versions) == (first.lines(), &first.versions), "{again:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_has_the_same_answer_on_another_build_that_needs_a_second_attempt() -> Result<()> {
    let (rig, sql) = (mixed_swarm().await?, "SELECT sum(x), now() FROM dense");
    // A job of its own would keep the versions for its second attempt.
    let alone =
        rig.add_node(NodeConfig::default().args(["--spread", "never", "--no-upkeep"])).await?;
    alone.terminate();
    alone.exited().await?;
    alone.install(APIARY);
    alone.restart().await?;
    let (old, new) = (rig.node(2).client(), alone.client());
    let knows_both = async || Ok(BTreeSet::from_iter(builds(&new).await?).len() > 1);
    eventually("the new node knows of the other build", knows_both).await?;
    let fill = "INSERT INTO dense SELECT to_timestamp(value), value FROM range(50000)";
    old.sql("CREATE TABLE dense (ts TIMESTAMP, x BIGINT) WITH (time_column = 'ts')").await?;
    for _ in 0..3 {
        old.sql(fill).await?;
    }
    // This writes summaries, and the first attempt will fail for want of them.
    old.sql("DELETE FROM dense WHERE x = 7").await?;
    let first = old.sql_with_id(sql, "q").await?;
    let bucket = rig.bucket();
    let summaries = bucket.list(Some(&"summaries".into())).map_ok(|it| it.location).boxed();
    ensure!(!bucket.delete_stream(summaries).try_collect::<Vec<_>>().await?.is_empty());
    old.sql(fill).await?;
    let again = new.sql_with_id(sql, "q").await?;
    ensure!((again.lines(), &again.versions) == (first.lines(), &first.versions), "{again:?}");
    Ok(())
}
