//! Who is listed as alive, and how a node leaves.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::{Match, Profile, Stage, Verb};
use apiary_swarm::jobs::AttemptState;
use tokio::time::{Instant, timeout};

use crate::farm::{Farm, PROMISE, claim_by, eventually, node_config};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_told_to_stop_hands_its_task_back_and_leaves() -> Result<()> {
    const LEAVER: usize = 1;
    let farm = Farm::start(3).await?;
    // No task can finish, so none shows what is usual, and none is raced for many seconds.
    let outputs = Match::any().verb(Verb::Put).key("jobs/*/out/*");
    let outputs = farm.rig.proxy().trap(outputs, Stage::BeforeStore);
    let mut claims = farm.freeze(0);
    let asked = farm.ask(0, "q");
    let (_, claim) = claim_by(&mut claims, |node| node == LEAVER).await?;
    drop(claims);
    farm.rig.node(LEAVER).terminate();
    ensure!(timeout(PROMISE, farm.rig.node(LEAVER).exited()).await??.success());

    let first = farm.attempts(0, "q", &claim).await?.remove(0);
    ensure!(first.state == AttemptState::HandedBack, "{first:?}");
    ensure!(farm.state_of(2, first.node).await? == "left");
    drop(outputs);
    farm.check(&timeout(PROMISE, asked).await???).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stale_and_hanging_listings_bury_nobody_and_the_dead_are_still_found() -> Result<()> {
    const NODES: usize = 8;
    let farm =
        Farm::with(NODES, node_config().args(["--heartbeat", "1s"]), Profile::HOSTILE).await?;
    let rig = &farm.rig;
    let count = async |node: usize, state: &str| -> Result<usize> {
        let members = rig.node(node).client().members().await?;
        Ok(members.iter().filter(|member| member.state == state).count())
    };
    let keep_asking = async |phase: &str| {
        let started = Instant::now();
        for round in (0..).take_while(|_| started.elapsed() < Duration::from_secs(20)) {
            let node = round % NODES;
            farm.check(&farm.ask(node, &format!("{phase}-{round}")).await??).await?;
            ensure!((count(node, "alive").await?, count(node, "expired").await?) == (NODES, 0));
        }
        Ok(())
    };
    keep_asking("stale").await.context("with listings 10 s old")?;
    let _listings = rig.proxy().trap(Match::any().verb(Verb::List), Stage::BeforeStore);
    keep_asking("hanging").await.context("with listings that never return")?;

    rig.node(NODES - 1).kill();
    eventually("the dead node is listed", PROMISE, async || Ok(count(0, "expired").await? == 1))
        .await?;
    ensure!(count(0, "alive").await? == NODES - 1);
    Ok(())
}
