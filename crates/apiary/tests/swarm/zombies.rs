//! A worker that stalls for 45 seconds, and then carries on as if it had not.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::rig::Node;
use apiary_lab::{Client, Exchange, Match, NodeConfig, Profile, Stage, Verb};
use apiary_swarm::jobs::{Attempt, AttemptState};
use reqwest::Method;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::farm::{Farm, PROMISE, claim_by, eventually, node_config};

const STALL: Duration = Duration::from_secs(45);

fn is_refused(put: &Exchange) -> bool {
    put.store.is_some_and(|visit| visit.status == 412)
}

/// The zombie stalls with its publish already sent, past every check that it could make itself.
/// With `alone`, nobody else may touch the task until it wakes: only the fence can then stop it.
async fn stall_while_publishing(alone: bool) -> Result<()> {
    const ZOMBIE: usize = 1;
    let farm = Farm::start(if alone { 2 } else { 4 }).await?;
    let (rig, puts) = (&farm.rig, Match::any().verb(Verb::Put));
    let publishes = puts.clone().node(ZOMBIE).key(&format!("jobs/*/tasks/0.*/{:020}", 1));
    let mut publishes = rig.proxy().trap(publishes, Stage::BeforeStore);
    let mut claims = farm.freeze(0);
    let asked = farm.ask(0, "q");
    claim_by(&mut claims, |node| node == ZOMBIE).await?;
    let others_output = puts.node(0).key("jobs/*/out/*");
    let others_output = alone.then(|| rig.proxy().trap(others_output, Stage::BeforeStore));
    drop(claims);
    let publish = timeout(PROMISE, publishes.caught()).await?;
    rig.node(ZOMBIE).pause();
    let wakes_at = Instant::now() + STALL;
    let id = farm.attempts(0, "q", &publish).await?[0].node;

    sleep_until(wakes_at).await;
    ensure!(asked.is_finished() != alone, "the query's end did not wait for the right thing");
    let is_expired = async || Ok(farm.state_of(0, id).await? == "expired");
    eventually("the zombie has expired", PROMISE, is_expired).await?;
    rig.node(ZOMBIE).resume();
    let landed = publishes.release().await;
    ensure!(!landed.is_empty() && landed.iter().all(is_refused), "{landed:?}");
    drop(others_output);

    farm.check(&timeout(PROMISE, asked).await???).await?;
    let attempts = farm.attempts(0, "q", &publish).await?;
    let winner = attempts.iter().find(|attempt| attempt.state == AttemptState::Won);
    ensure!(winner.is_some_and(|winner| winner.node != id), "{attempts:?}");
    // It rejoins under a new id, and is as good as new.
    farm.check(&rig.node(ZOMBIE).client().sql(crate::farm::QUESTION).await?).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_store_refuses_a_zombie_whose_task_was_redone() -> Result<()> {
    stall_while_publishing(false).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_store_refuses_a_zombie_even_before_its_task_is_redone() -> Result<()> {
    stall_while_publishing(true).await
}

const WIDE_ROWS: u64 = 6_000_000;
const WIDE_QUESTION: &str =
    "SELECT count(*), sum(last) FROM (SELECT text, max(n) AS last FROM wide GROUP BY text)";

/// A farm, and a node that has too little memory for its share of the question, so needs its disk.
async fn farm_with_a_small_node() -> Result<(Farm, Arc<Node>)> {
    let farm = Farm::with(3, node_config(), Profile::NEAR).await?;
    let small =
        NodeConfig { caged: true, ..node_config().args(["--memory", "192MiB", "--undersized"]) };
    let small = farm.rig.add_node(small).await?;
    farm.rig.client().sql("CREATE TABLE wide (n BIGINT, text VARCHAR)").await?;
    for part in 0..6 {
        let rows = format!("range({}, {})", part * WIDE_ROWS / 6, (part + 1) * WIDE_ROWS / 6);
        let insert =
            format!("INSERT INTO wide SELECT value, lpad(value::VARCHAR, 90, 'x') FROM {rows}");
        farm.rig.client().sql(&insert).await?;
    }
    Ok((farm, small))
}

async fn ask_wide(client: Client) -> Result<()> {
    let lines = client.sql_with_id(WIDE_QUESTION, "q").await?.lines();
    ensure!(lines == [format!("{WIDE_ROWS},{}", WIDE_ROWS * (WIDE_ROWS - 1) / 2)], "{lines:?}");
    Ok(())
}

/// Whether `node` was the first to claim the task, and another won it.
fn was_taken_from(node: &str, attempts: &[Attempt]) -> bool {
    let is_its = |attempt: &Attempt| attempt.node.to_string() == node;
    attempts.first().is_some_and(is_its)
        && attempts.iter().any(|attempt| attempt.state == AttemptState::Won && !is_its(attempt))
}

async fn metric(client: &Client, name: &str) -> Result<u64> {
    let page = client.request(Method::GET, "/metrics").send().await?.text().await?;
    let value = page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    value.context("no such metric")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stalled_disk_under_a_live_heartbeat_does_not_hold_a_task() -> Result<()> {
    let (farm, zombie) = farm_with_a_small_node().await?;
    let (rig, id) = (&farm.rig, farm.id_of(zombie.index()).await?);
    zombie.cage()?.stall_disk(true)?;

    let asked = tokio::spawn(ask_wide(rig.node(0).client()));
    eventually("the disk is needed", PROMISE, async || Ok(zombie.cage()?.stalled_calls()? > 0))
        .await?;
    let wakes_at = Instant::now() + STALL;
    timeout(STALL, asked).await.context("the stalled disk held the query up")???;
    let before = farm.progress(0, "q").await?;
    let mut tasks = before.stages.iter().flat_map(|stage| &stage.tasks);
    ensure!(tasks.any(|task| was_taken_from(&id, &task.attempts)), "{id}: {before:?}");

    sleep_until(wakes_at).await;
    ensure!(farm.id_of(zombie.index()).await? == id, "a stalled disk cost the node its lease");
    let members = rig.node(0).client().members().await?;
    ensure!(members.iter().any(|it| it.id == id && it.state == "alive"), "{members:?}");
    // A task that waits for the disk can be stopped, so it has its memory taken back during the stall.
    let held_bytes = async || metric(&zombie.client(), "apiary_query_memory_bytes").await;
    let mut late = rig.proxy().watch(Match::any().verb(Verb::Put).key("jobs/*/tasks/*"));
    eventually("its task has stopped", PROMISE, async || Ok(held_bytes().await? == 0)).await?;
    zombie.cage()?.stall_disk(false)?;
    sleep(Duration::from_secs(5)).await;
    ensure!(!late.drain().iter().any(|put| put.succeeded()), "the zombie wrote to a task");
    ensure!(farm.progress(0, "q").await? == before);
    ask_wide(zombie.client()).await
}

/// A zombie that hears that it was beaten gives up. This one hears nothing, so it has to be refused.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_store_refuses_a_zombie_that_wakes_from_a_stalled_disk_and_publishes() -> Result<()> {
    let (farm, zombie) = farm_with_a_small_node().await?;
    let (rig, id) = (&farm.rig, farm.id_of(zombie.index()).await?);
    let hold = |node: usize, verb, key: &str| {
        rig.proxy().trap(Match::any().node(node).verb(verb).key(key), Stage::BeforeStore)
    };
    // The second stage is the one that spills. Nobody may take the zombie's share of it away.
    let second_stage = "jobs/*/tasks/1.*";
    let rivals: Vec<_> =
        (0..zombie.index()).map(|node| hold(node, Verb::Put, second_stage)).collect();
    let news_of_tasks = hold(zombie.index(), Verb::Get, second_stage);
    let mut claims = farm.freeze(1);
    let asked = tokio::spawn(ask_wide(rig.node(0).client()));
    claim_by(&mut claims, |node| node == zombie.index()).await?;
    let news_of_jobs = hold(zombie.index(), Verb::Get, "board/*");
    zombie.cage()?.stall_disk(true)?;
    drop((claims, rivals));

    eventually("the disk is needed", PROMISE, async || Ok(zombie.cage()?.stalled_calls()? > 0))
        .await?;
    let wakes_at = Instant::now() + STALL;
    timeout(STALL, asked).await.context("the stalled disk held the query up")???;
    sleep_until(wakes_at).await;
    let before = farm.progress(0, "q").await?;

    let mut publishes = hold(zombie.index(), Verb::Put, &format!("{second_stage}/{:020}", 1));
    zombie.cage()?.stall_disk(false)?;
    let publish = timeout(PROMISE, publishes.caught()).await.context("it never published")?;
    let attempts = farm.attempts(0, "q", &publish).await?;
    ensure!(was_taken_from(&id, &attempts), "{id}: {attempts:?}");
    let landed = publishes.release().await;
    ensure!(!landed.is_empty() && landed.iter().all(is_refused), "{landed:?}");

    drop((news_of_tasks, news_of_jobs));
    let refused = async || metric(&zombie.client(), "apiary_task_outputs_refused_total").await;
    eventually("it knows of the refusal", PROMISE, async || Ok(refused().await? > 0)).await?;
    ensure!(farm.id_of(zombie.index()).await? == id, "a stalled disk cost the node its lease");
    ensure!(farm.progress(0, "q").await? == before);
    ask_wide(zombie.client()).await
}
