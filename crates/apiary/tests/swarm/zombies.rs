//! A worker that stalls for 45 seconds, and then carries on as if it had not.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::{Match, NodeConfig, Profile, Stage, Verb};
use apiary_swarm::jobs::AttemptState;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::farm::{Farm, PROMISE, claim_by, eventually, node_config};

const STALL: Duration = Duration::from_secs(45);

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
    let is_refused = |put: &apiary_lab::Exchange| put.store.is_some_and(|it| it.status == 412);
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stalled_disk_under_a_live_heartbeat_does_not_hold_a_task() -> Result<()> {
    const ROWS: u64 = 6_000_000;
    let farm = Farm::with(3, node_config(), Profile::NEAR).await?;
    let rig = &farm.rig;
    // It has too little memory for its share of the query, so it needs its disk.
    let small = NodeConfig { caged: true, ..node_config().args(["--memory", "192MiB"]) };
    let zombie = rig.add_node(small).await?;
    rig.client().sql("CREATE TABLE wide (n BIGINT, text VARCHAR)").await?;
    for part in 0..6 {
        let rows = format!("range({}, {})", part * ROWS / 6, (part + 1) * ROWS / 6);
        let insert =
            format!("INSERT INTO wide SELECT value, lpad(value::VARCHAR, 90, 'x') FROM {rows}");
        rig.client().sql(&insert).await?;
    }
    zombie.cage()?.stall_disk(true)?;

    let sql =
        "SELECT count(*), sum(last) FROM (SELECT text, max(n) AS last FROM wide GROUP BY text)";
    let client = rig.node(0).client();
    let asked = tokio::spawn(async move { client.sql_with_id(sql, "q").await });
    eventually("the disk is needed", PROMISE, async || Ok(zombie.cage()?.stalled_calls()? > 0))
        .await?;
    let wakes_at = Instant::now() + STALL;
    let answer = timeout(STALL, asked).await.context("the stalled disk held the query up")???;
    let expected = [format!("{ROWS},{}", ROWS * (ROWS - 1) / 2)];
    ensure!(answer.lines() == expected, "{:?}", answer.lines());
    let before = farm.progress(0, "q").await?;
    let mut tasks = before.stages.iter().flat_map(|stage| &stage.tasks);
    let redone =
        tasks.find(|task| task.attempts.len() > 1 && task.attempts[0].state != AttemptState::Won);
    let id = redone.context("no task was redone")?.attempts[0].node;

    sleep_until(wakes_at).await;
    ensure!(farm.state_of(0, id).await? == "alive", "a stalled disk stopped the heartbeat");
    let mut late = rig.proxy().watch(Match::any().verb(Verb::Put).key("jobs/*/tasks/*"));
    zombie.cage()?.stall_disk(false)?;
    sleep(Duration::from_secs(5)).await;
    ensure!(!late.drain().iter().any(|put| put.succeeded()), "the zombie wrote to a task");
    ensure!(farm.progress(0, "q").await? == before);
    ensure!(zombie.client().sql_with_id(sql, "q").await?.lines() == expected);
    Ok(())
}
