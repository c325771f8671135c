//! Deaths, cuts and outages, at every stage of a query.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::{Cut, Match, NodeConfig, Outage, Profile, Scope, Stage, Verb};
use apiary_swarm::jobs::{AttemptState, JobState};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::farm::{
    Farm, PROMISE, QUESTION, STAGES, claim_by, eventually, node_config, with_upkeep,
};

const NODES: usize = 6;
const TAKER: usize = 0;

#[derive(Debug, Clone, Copy)]
enum Fault {
    KillWorker,
    KillTaker,
    KillHalf,
    CutOffWorker,
    CutOffTaker,
}

#[derive(Debug, Clone, Copy)]
enum Moment {
    /// The job is on the board, and the node that took it does not know yet.
    Posted,
    /// The victim has claimed a task of this stage, and cannot have finished it.
    InStage(usize),
    /// Every task is done, and the node that took the query is reading the answer.
    Answering,
}

async fn survive(fault: Fault, moment: Moment) -> Result<()> {
    let farm = Farm::start(NODES).await?;
    let (rig, from_taker) = (&farm.rig, Match::any().node(TAKER));
    let mut trap = match moment {
        Moment::Posted => {
            rig.proxy().trap(from_taker.verb(Verb::Put).key("board/*"), Stage::AfterStore)
        }
        Moment::InStage(stage) => farm.freeze(stage),
        Moment::Answering => {
            let last_outputs = format!("jobs/*/out/{}.*", STAGES - 1);
            rig.proxy().trap(from_taker.verb(Verb::Get).key(&last_outputs), Stage::BeforeStore)
        }
    };
    let asked = farm.ask(TAKER, "q");
    let hits_taker = matches!(fault, Fault::KillTaker | Fault::CutOffTaker);
    let (victim, claim) = match moment {
        Moment::InStage(_) => {
            let (node, claim) = claim_by(&mut trap, |node| (node == TAKER) == hits_taker).await?;
            (node, Some(claim))
        }
        _ => {
            timeout(PROMISE, trap.caught()).await.context("the moment never came")?;
            (if hits_taker { TAKER } else { 1 }, None)
        }
    };

    let failed_at = Instant::now();
    let count = if matches!(fault, Fault::KillHalf) { NODES / 2 } else { 1 };
    let victims: Vec<_> = (victim..victim + count).map(|node| node % NODES).collect();
    for &node in &victims {
        match fault {
            Fault::CutOffWorker | Fault::CutOffTaker => {
                rig.proxy().cut(Scope::Node(node), Cut::Both)
            }
            _ => rig.node(node).kill(),
        }
    }
    drop(trap);
    let answer = timeout(PROMISE, asked).await.context("no answer in time")???;
    println!("{fault:?} {moment:?}: answered {:.1?} after the failure", failed_at.elapsed());
    farm.check(&answer).await?;

    let witness = (victim + count) % NODES;
    let progress = farm.progress(witness, "q").await?;
    ensure!(
        (progress.state, progress.stages.len()) == (JobState::Succeeded, STAGES),
        "{progress:?}"
    );
    if let Some(claim) = claim {
        let attempts = farm.attempts(witness, "q", &claim).await?;
        let winner = attempts.iter().position(|attempt| attempt.state == AttemptState::Won);
        ensure!(winner > Some(0), "the victim's task was not redone: {attempts:?}");
    }
    Ok(())
}

async fn survive_at_every_stage(fault: Fault) -> Result<()> {
    let moments =
        [Moment::Posted, Moment::Answering].into_iter().chain((0..STAGES).map(Moment::InStage));
    let runs =
        moments.map(async |moment| survive(fault, moment).await.context(format!("{moment:?}")));
    try_join_all(runs).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_query_survives_the_death_of_a_worker() -> Result<()> {
    survive_at_every_stage(Fault::KillWorker).await
}

/// Claims of upkeep look like those of the query, so the victim is found in the query's progress.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_survives_the_death_of_a_worker_while_upkeep_goes_on() -> Result<()> {
    let farm = Farm::with(NODES, with_upkeep(), Profile::NEAR).await?;
    let ids = try_join_all((0..NODES).map(|node| farm.id_of(node))).await?;
    // A compacted table has few tasks, and the taker must not have them all.
    let takers_claims = Match::any().node(TAKER).verb(Verb::Put).key("jobs/*/tasks/*");
    let traps = (farm.rig.proxy().trap(takers_claims, Stage::BeforeStore), farm.freeze(0));
    let asked = farm.ask(TAKER, "q");
    let first_claim = async || {
        let scan = farm.progress(TAKER, "q").await.ok().filter(|it| !it.local)?.stages.remove(0);
        let mut tasks = scan.tasks.iter().enumerate();
        tasks.find_map(|(task, it)| Some((task, it.attempts.first()?.node)))
    };
    eventually("a task is claimed", PROMISE, async || Ok(first_claim().await.is_some())).await?;
    let (task, id) = first_claim().await.context("the claim has gone")?;
    let victim = ids.iter().position(|it| *it == id.to_string()).context("a stranger claimed")?;
    farm.rig.node(victim).kill();
    drop(traps);

    farm.check(&timeout(PROMISE, asked).await.context("no answer in time")???).await?;
    let attempts = &farm.progress(TAKER, "q").await?.stages[0].tasks[task].attempts;
    let winner = attempts.iter().position(|attempt| attempt.state == AttemptState::Won);
    ensure!(winner > Some(0), "the victim's task was not redone: {attempts:?}");
    let client = farm.rig.node(TAKER).client();
    let is_compacted = async || {
        let files = client.table("readings").await?.files;
        Ok((files as usize) < farm.batches_written().await / 2)
    };
    eventually("the table is compacted", PROMISE, is_compacted).await?;
    farm.check(&farm.ask(TAKER, "after").await??).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_query_survives_the_death_of_the_node_that_took_it() -> Result<()> {
    survive_at_every_stage(Fault::KillTaker).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_query_survives_the_death_of_half_the_nodes() -> Result<()> {
    survive_at_every_stage(Fault::KillHalf).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_query_survives_a_worker_being_cut_off() -> Result<()> {
    survive_at_every_stage(Fault::CutOffWorker).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_query_survives_the_node_that_took_it_being_cut_off() -> Result<()> {
    survive_at_every_stage(Fault::CutOffTaker).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn others_finish_a_query_that_nobody_is_waiting_for() -> Result<()> {
    let farm = Farm::start(4).await?;
    let mut trap = farm.freeze(0);
    let asked = farm.ask(TAKER, "q");
    claim_by(&mut trap, |node| node == TAKER).await?;
    drop(asked);
    farm.rig.node(TAKER).kill();
    drop(trap);
    let is_done = async || Ok(farm.progress(1, "q").await?.state == JobState::Succeeded);
    eventually("the query is done", PROMISE, is_done).await?;
    farm.check(&farm.ask(2, "q").await??).await
}

async fn outlast(outage: Outage) -> Result<()> {
    let farm = Farm::start(4).await?;
    let members = farm.rig.client().members().await?;
    let mut trap = farm.freeze(1);
    // It is sent once, so it is the nodes that resume and not the client.
    let client = farm.rig.node(TAKER).client().timeout(Duration::from_secs(300));
    let asked = tokio::spawn(async move { client.sql_with_id(QUESTION, "q").await });
    claim_by(&mut trap, |_| true).await?;
    farm.rig.proxy().set_outage(Some(outage));
    drop(trap);

    let during = farm.rig.node(1).client();
    let (refusal, ()) = tokio::join!(during.sql(QUESTION), sleep(Duration::from_secs(120)));
    ensure!(refusal.as_ref().is_err_and(|error| error.status() == Some(503)), "{refusal:?}");
    farm.rig.proxy().set_outage(None);
    let store_back = Instant::now();
    let resumed = async {
        farm.check(&asked.await??).await?;
        let written = farm.batches_written().await;
        eventually("ingest goes on", PROMISE, async || Ok(farm.batches_written().await > written))
            .await?;
        farm.check(&farm.ask(2, "after").await??).await
    };
    timeout(PROMISE, resumed).await.context("the swarm did not resume")??;
    println!("{outage:?}: resumed {:.1?} after the store", store_back.elapsed());

    let after = farm.rig.client().members().await?;
    ensure!(format!("{after:?}") == format!("{members:?}"), "{members:?} became {after:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queries_and_writes_resume_after_two_minutes_without_the_store() -> Result<()> {
    tokio::try_join!(outlast(Outage::Unavailable), outlast(Outage::Silent)).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_need_no_connection_but_to_the_store() -> Result<()> {
    let farm = Farm::with(4, NodeConfig { caged: true, ..node_config() }, Profile::NEAR).await?;
    let mut trap = farm.freeze(0);
    let asked = farm.ask(TAKER, "q");
    claim_by(&mut trap, |node| node != TAKER).await?;
    drop(trap);
    farm.check(&asked.await??).await?;
    let tasks = farm.progress(1, "q").await?.stages.into_iter().flat_map(|stage| stage.tasks);
    let attempts = tasks.flat_map(|task| task.attempts);
    let winners = attempts.filter(|attempt| attempt.state == AttemptState::Won);
    ensure!(winners.map(|attempt| attempt.node).collect::<BTreeSet<_>>().len() > 1);
    for node in farm.rig.nodes() {
        let (to_store, elsewhere) = node.cage()?.connections()?;
        ensure!(to_store > 0 && elsewhere == 0, "{to_store} to the store, {elsewhere} elsewhere");
    }
    Ok(())
}

/// No SQL is known to kill a node, so the test kills whichever process reads one particular file.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_task_that_kills_its_workers_fails_its_query_and_spares_the_swarm() -> Result<()> {
    let farm = Farm::start(NODES).await?;
    let rig = &farm.rig;
    rig.client().sql("CREATE TABLE poisoned (x BIGINT)").await?;
    for x in 0..8 {
        rig.client().sql(&format!("INSERT INTO poisoned VALUES ({x})")).await?;
    }
    let reads = |key: &str| Match::any().verb(Verb::Get).key(key);
    let mut writes =
        rig.proxy().watch(Match::any().verb(Verb::Put).key("tables/poisoned/*.parquet"));
    rig.client().sql("INSERT INTO poisoned VALUES (13)").await?;
    let mut trap = rig.proxy().trap(reads(&writes.next_success().await.key), Stage::BeforeStore);
    let poison = async {
        // A second copy of a read may be caught when its sender is already dead.
        let mut victims = BTreeSet::new();
        loop {
            let reader = trap.caught().await.node;
            if let Some(node) = reader.filter(|&node| victims.insert(node)) {
                rig.node(node).kill_worker();
            }
        }
    };
    let verdict = async {
        let (client, sql) = (rig.client(), "SELECT x % 2, sum(x) FROM poisoned GROUP BY 1");
        for node in (0..).take(100) {
            match client.at(node).sql_with_id(sql, "poison").await {
                Err(error) if error.status().is_none() => {}
                outcome => return Ok(outcome),
            }
        }
        anyhow::bail!("every node is dead")
    };
    let outcome = tokio::select! {
        outcome = timeout(PROMISE * 2, verdict) => outcome??,
        never = poison => never,
    };
    let error = outcome.err().context("the query succeeded")?;
    ensure!(error.to_string().contains("nodes in turn died"), "{error}");
    let alive: Vec<_> = rig.nodes().into_iter().filter(|node| node.pid().is_some()).collect();
    ensure!(alive.len() == NODES - 3, "{} nodes are left", alive.len());
    ensure!(farm.progress(alive[0].index(), "poison").await?.state == JobState::Failed);
    farm.check(&farm.ask(0, "innocent").await??).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queries_are_right_on_a_hostile_store() -> Result<()> {
    keep_asking_a_hostile_store(node_config()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queries_are_right_on_a_hostile_store_while_files_are_compacted() -> Result<()> {
    keep_asking_a_hostile_store(with_upkeep()).await
}

async fn keep_asking_a_hostile_store(node: NodeConfig) -> Result<()> {
    let farm = Farm::with(4, node, Profile::HOSTILE).await?;
    let ask_in_turn = async |node| {
        for round in 0..10 {
            let asked = timeout(PROMISE, farm.ask(node, &format!("{node}-{round}")));
            farm.check(&asked.await???).await?;
        }
        Ok(())
    };
    try_join_all((0..4).map(ask_in_turn)).await.map(drop)
}
