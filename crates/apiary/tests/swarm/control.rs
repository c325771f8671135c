//! Joining, following and cancelling a query from another node.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::{Match, NodeConfig, Profile, Rig, RigConfig, Verb};
use apiary_swarm::jobs::{JobState, TaskStatus};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use reqwest::Method;
use tokio::time::{sleep, timeout};

use crate::farm::{Farm, PROMISE, QUESTION, claim_by, eventually, node_config, with_upkeep};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_is_joined_by_its_id_at_the_version_that_it_read() -> Result<()> {
    let farm = Farm::start(3).await?;
    let first = farm.ask(0, "a query/with ünusual id").await??;
    farm.check(&first).await?;
    let written = farm.batches_written().await;
    eventually("the table grows", PROMISE, async || Ok(farm.batches_written().await > written))
        .await?;

    let joined = farm.ask(1, "a query/with ünusual id").await??;
    ensure!((&joined.versions, joined.lines()) == (&first.versions, first.lines()));
    ensure!(farm.ask(1, "another").await??.versions != first.versions);
    let other_sql = farm.rig.node(2).client().sql_with_id("SELECT 1", "another").await;
    ensure!(other_sql.as_ref().is_err_and(|error| error.status() == Some(409)), "{other_sql:?}");
    Ok(())
}

/// The last step of the job reads a kept partial result, on whichever node is asked.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_joined_query_that_must_start_again_keeps_its_version_and_its_time() -> Result<()> {
    let node = node_config().args(["--keep-partials", "always"]);
    let rig = Rig::start(RigConfig::new(env!("CARGO_BIN_EXE_apiary"))).await?;
    let client = rig.add_node(node.clone()).await?.client();
    let columns = "ts TIMESTAMP NOT NULL, field INT, x DOUBLE, y DOUBLE";
    let options = "time_column = 'ts', series = 'field'";
    client.sql(&format!("CREATE TABLE t ({columns}) WITH ({options})")).await?;
    let add = async |start: u64, rows: u64| {
        let row = format!("to_timestamp({start} + value), value % 4, value % 7, value % 11");
        client.sql_patiently(&format!("INSERT INTO t SELECT {row} FROM range({rows})")).await
    };
    add(1_600_000_000, 100_000).await?;
    let tending = rig.add_node(with_upkeep()).await?;
    tending.client().until_tidy("t", PROMISE).await.context("it is not tidied")?;
    tending.terminate();
    tending.exited().await?;

    let sql = "SELECT count(*), sum(x * y), now() FROM t";
    let uses_partials = async || {
        client.sql(sql).await?;
        let plan = client.sql(&format!("EXPLAIN {sql}")).await?.lines().concat();
        Ok(plan.contains("kept from earlier queries"))
    };
    eventually("a partial result is kept", PROMISE, uses_partials).await?;
    add(1_650_000_000, 5_000).await?;
    add(1_550_000_000, 5_000).await?;
    let first = client.sql_with_id(sql, "q").await?;

    add(1_750_000_000, 1).await?;
    let kept: Vec<_> = rig.bucket().list(Some(&"partials".into())).try_collect().await?;
    ensure!(!kept.is_empty());
    for object in kept {
        rig.bucket().delete(&object.location).await?;
    }
    // Or the joiner would be given the rows in that slot, and run nothing.
    let of_jobs: Vec<_> = rig.bucket().list(Some(&"jobs".into())).try_collect().await?;
    for object in of_jobs.iter().filter(|it| it.location.as_ref().contains("/answered")) {
        rig.bucket().delete(&object.location).await?;
    }
    let mut reads = rig.proxy().watch(Match::any().verb(Verb::Get).key("partials/*.parquet"));
    let joined = rig.add_node(node).await?.client().sql_with_id(sql, "q").await?;
    ensure!(!reads.drain().is_empty(), "the loss was not noticed");
    ensure!((&joined.versions, joined.lines()) == (&first.versions, first.lines()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_is_followed_and_cancelled_from_another_node() -> Result<()> {
    let farm = Farm::start(3).await?;
    let unknown = farm.rig.client().request(Method::GET, "/v1/queries/q").send().await?;
    ensure!(unknown.status() == 404);
    let mut trap = farm.freeze(1);
    let client = farm.rig.node(0).client();
    let asked = tokio::spawn(async move { client.sql_with_id(QUESTION, "q").await });
    claim_by(&mut trap, |_| true).await?;

    let progress = farm.progress(1, "q").await?;
    let states = |stage: usize| progress.stages[stage].tasks.iter().map(|task| task.state);
    ensure!(progress.state == JobState::Running && progress.statement == QUESTION);
    ensure!(states(0).all(|state| state == TaskStatus::Done), "{progress:?}");
    ensure!(states(1).any(|state| state == TaskStatus::Running), "{progress:?}");
    ensure!(states(2).all(|state| state == TaskStatus::Waiting), "{progress:?}");

    ensure!(farm.call(2, Method::DELETE, "q").await?.state == JobState::Cancelled);
    let error = timeout(PROMISE, asked).await??.err().context("a cancelled query was answered")?;
    ensure!(error.status() == Some(409) && error.to_string().contains("cancelled"), "{error}");
    sleep(Duration::from_secs(5)).await;
    drop(trap);
    sleep(Duration::from_secs(5)).await;
    let mut requests = farm.rig.proxy().watch(Match::any().key("jobs/*"));
    sleep(Duration::from_secs(5)).await;
    ensure!(requests.drain().is_empty(), "a cancelled query still costs requests");
    ensure!(farm.ask(1, "q").await?.is_err(), "a cancelled query came back to life");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_small_query_stays_on_its_node_and_a_slow_one_can_still_be_cancelled() -> Result<()> {
    let farm = Farm::with(2, NodeConfig::default().args(["--threads", "2"]), Profile::NEAR).await?;
    let mut postings = farm.rig.proxy().watch(Match::any().verb(Verb::Put).key("board/*"));
    farm.check(&farm.ask(0, "small").await??).await?;
    let progress = farm.progress(0, "small").await?;
    ensure!(progress.local && progress.state == JobState::Succeeded, "{progress:?}");

    let client = farm.rig.node(0).client();
    let endless = "SELECT max(value % 7) FROM range(1000000000000000)";
    let asked = tokio::spawn(async move { client.sql_with_id(endless, "slow").await });
    eventually("it is seen", PROMISE, async || Ok(farm.progress(1, "slow").await.is_ok())).await?;
    ensure!(farm.call(1, Method::DELETE, "slow").await?.state == JobState::Cancelled);
    let error = timeout(PROMISE, asked).await??.err().context("a cancelled query was answered")?;
    ensure!(error.to_string().contains("cancelled"), "{error}");
    ensure!(postings.drain().is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_error_in_a_task_is_the_error_that_one_node_would_give() -> Result<()> {
    let farm = Farm::start(3).await?;
    let sql = "SELECT sensor, sum(1 / (value - 4000)) FROM readings GROUP BY sensor";
    let error = farm.rig.client().sql_with_id(sql, "q").await.err().context("it succeeded")?;
    ensure!(error.status() == Some(400) && error.to_string().contains("ivide by zero"), "{error}");
    let progress = farm.progress(1, "q").await?;
    ensure!(!progress.local && progress.state == JobState::Failed, "{progress:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_node_does_everything_and_an_insert_through_the_swarm_is_applied_once() -> Result<()> {
    let farm = Farm::start(1).await?;
    let client = farm.rig.client();
    farm.check(&client.sql(QUESTION).await?).await?;
    let explained = client.sql(&format!("EXPLAIN {QUESTION}")).await?.lines().join("\n");
    ensure!(explained.contains("Stage 2"), "{explained}");

    client.sql("CREATE TABLE parities (parity BIGINT, rows BIGINT)").await?;
    let insert = "INSERT INTO parities SELECT value % 2, count(*) FROM readings WHERE value < 8000 GROUP BY 1";
    let first = client.sql_with_id(insert, "insert").await?;
    ensure!(client.sql_with_id(insert, "insert").await?.versions == first.versions);
    ensure!(!farm.progress(0, "insert").await?.local);
    let stored = client.sql("SELECT * FROM parities ORDER BY parity").await?.lines();
    ensure!(stored == ["0,4000", "1,4000"], "{stored:?}");
    Ok(())
}
