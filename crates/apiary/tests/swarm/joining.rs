//! A client that hangs up, and sends its id to another node, joins the work and does not begin it again.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use apiary_lab::{Match, NodeConfig, Profile, Rig, Stage, Trap, Verb};
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use crate::farm::node_config;
use crate::ids::{PATIENCE, rig};

const SUM: &str = "SELECT sum(x + 1) FROM t";

async fn nodes_with_a_table(nodes: usize) -> Result<Rig> {
    let rig = rig(nodes, node_config()).await?;
    let client = rig.node(0).client();
    client.sql_patiently("CREATE TABLE t (x BIGINT, y INT)").await?;
    for half in ["range(100)", "range(100, 200)"] {
        client.sql_patiently(&format!("INSERT INTO t SELECT value, 0 FROM {half}")).await?;
    }
    Ok(rig)
}

fn reads_of_data(node: usize) -> Match {
    Match::any().node(node).verb(Verb::Get).key("tables/*/data/*")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_last_step_is_finished_without_its_client_though_the_store_is_well() -> Result<()> {
    let rig = nodes_with_a_table(2).await?;
    let client = rig.node(0).client().timeout(PATIENCE);
    let outputs = Match::any().node(0).verb(Verb::Get).key("jobs/*/out/*");
    let mut outputs = rig.proxy().trap(outputs, Stage::BeforeStore);
    let mut answers = rig.proxy().watch(Match::any().verb(Verb::Put).key("jobs/*/answered"));
    tokio::select! {
        answer = client.sql_with_id(SUM, "q") => bail!("it was not held: {answer:?}"),
        _ = outputs.caught() => {}
    }
    sleep(Duration::from_secs(2)).await;
    drop(outputs);
    let answered = timeout(PATIENCE / 4, answers.next_success()).await;
    answered.context("the last step was lost with its client")?;
    ensure!(
        rig.node(1).client().timeout(PATIENCE).sql_with_id(SUM, "q").await?.lines() == ["20100"]
    );
    Ok(())
}

/// If a file kills whoever reads it, only the deaths of those that hold its task are counted.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_joins_a_job_opens_no_file_to_plan_its_query() -> Result<()> {
    let rig = nodes_with_a_table(2).await?;
    rig.client().sql_patiently("CREATE TABLE u AS SELECT 0 AS z").await?;
    let sql = "SELECT sum(1000 / (x - 150)) FROM t JOIN u ON y = z";
    let is_refused = async |node| {
        let outcome = rig.node(node).client().timeout(PATIENCE).sql_with_id(sql, "q").await;
        outcome.is_err_and(|error| error.status() == Some(400))
    };
    ensure!(is_refused(0).await);
    rig.proxy().set_profile(Profile::RURAL).await?;
    let joiner = rig.add_node(NodeConfig::default().args(["--no-upkeep"])).await?;
    for table in ["t", "u"] {
        joiner.client().sql_patiently(&format!("SELECT * FROM {table} WHERE false")).await?;
    }
    sleep(Duration::from_secs(3)).await;
    let mut reads = rig.proxy().watch(reads_of_data(2));
    let looks = Match::any().node(2).verb(Verb::Get).key("jobs/*/job");
    let mut look = rig.proxy().trap(looks, Stage::BeforeStore);
    let find_the_job_late = async move {
        look.caught().await;
        sleep(Duration::from_secs(5)).await;
    };
    ensure!(tokio::join!(is_refused(2), find_the_job_late).0);
    ensure!(reads.drain().is_empty(), "it has read a file outside any task");
    Ok(())
}

/// Sends a query that is not spread to one node after another, and kills the first three as they read its file.
/// Returns whether the fourth reads it too, and what that node answers.
async fn after_three_readers_have_died() -> Result<(bool, Vec<String>)> {
    let rig = rig(5, NodeConfig::default().args(["--no-upkeep"])).await?;
    rig.node(4).client().sql_patiently("CREATE TABLE t AS SELECT value AS x FROM range(9)").await?;
    for node in 0..3 {
        let mut read = rig.proxy().trap(reads_of_data(node), Stage::BeforeStore);
        let client = rig.node(node).client().timeout(PATIENCE);
        tokio::select! {
            answer = client.sql_with_id(SUM, "q") => bail!("it was not held: {answer:?}"),
            _ = read.caught() => rig.node(node).kill(),
        }
    }
    let mut reads = rig.proxy().watch(reads_of_data(3));
    let answer = rig.node(3).client().timeout(PATIENCE).sql_with_id(SUM, "q").await;
    Ok((!reads.drain().is_empty(), answer.map(|it| it.lines()).unwrap_or_default()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_that_is_not_spread_outlives_three_deaths_by_chance() -> Result<()> {
    ensure!(after_three_readers_have_died().await?.1 == ["45"]);
    Ok(())
}

/// The fourth node sees just what it sees in the test above, so only one of the two can pass.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "P68: a fourth node has read the file")]
async fn the_file_of_a_query_that_is_not_spread_kills_only_three_nodes() {
    let (has_read, _) = after_three_readers_have_died().await.expect("three nodes are killed");
    assert!(!has_read, "P68: a fourth node has read the file");
}

/// Such a query runs in the query worker from the first, which is as much as quarantine does for a task.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_that_kills_the_process_that_reads_it_kills_no_node_outside_a_job() -> Result<()> {
    let rig = rig(2, NodeConfig::default().args(["--no-upkeep"])).await?;
    rig.node(1).client().sql_patiently("CREATE TABLE t AS SELECT value AS x FROM range(9)").await?;
    let (node, mut deaths) = (rig.node(0), 0);
    let (pid, client) = (node.pid(), node.client().timeout(PATIENCE));
    let mut reads = rig.proxy().trap(reads_of_data(0), Stage::BeforeStore);
    let poison = async {
        loop {
            reads.caught().await;
            deaths += usize::from(node.signal_query_worker(Signal::KILL));
        }
    };
    let outcome = tokio::select! {
        outcome = client.sql_with_id(SUM, "q") => outcome,
        () = poison => unreachable!(),
    };
    ensure!(outcome.is_err_and(|error| error.status() == Some(429)));
    ensure!(deaths > 0 && node.pid() == pid);
    ensure!(client.sql_patiently("SELECT 1").await?.lines() == ["1"]);
    Ok(())
}

/// Nodes 1 and 2 spread nothing. Node 1 is sent `sql`, and its client hangs up after some seconds. Its read of the
/// table is held until the trap is dropped.
async fn hang_up_on_a_loner(sql: &str) -> Result<(Rig, Trap)> {
    let rig = nodes_with_a_table(1).await?;
    let loner = NodeConfig::default().args(["--spread", "never", "--no-upkeep"]);
    let first = rig.add_node(loner.clone()).await?.client().timeout(PATIENCE);
    rig.add_node(loner).await?;
    let mut read = rig.proxy().trap(reads_of_data(1), Stage::BeforeStore);
    let mut said = rig.proxy().watch(Match::any().node(1).verb(Verb::Put).key("jobs/*/working"));
    let has_lasted = async {
        read.caught().await;
        said.next_success().await;
        sleep(Duration::from_secs(2)).await;
    };
    tokio::select! {
        answer = first.sql_with_id(sql, "q") => bail!("it was not held: {answer:?}"),
        () = has_lasted => {}
    }
    sleep(Duration::from_secs(2)).await;
    Ok((rig, read))
}

/// The id is free again once it has been answered, so this gives the sum with one more row.
async fn ask_afresh(rig: &Rig) -> Result<()> {
    rig.node(0).client().sql_patiently("INSERT INTO t VALUES (0, 0)").await?;
    for node in [2, 1] {
        let again = rig.node(node).client().timeout(PATIENCE).sql_with_id(SUM, "q").await?;
        ensure!(again.lines() == ["20101"], "it was given an old answer a second time");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_that_stays_on_one_node_is_joined() -> Result<()> {
    let (rig, read) = hang_up_on_a_loner(SUM).await?;
    let mut answered = rig.proxy().watch(Match::any().node(1).verb(Verb::Put).key("jobs/*/out/*"));
    drop(read);
    timeout(PATIENCE / 4, answered.next_success()).await.context("it was lost with its client")?;
    let mut reads = rig.proxy().watch(reads_of_data(2));
    let second = rig.node(2).client().timeout(PATIENCE);
    ensure!(second.sql_with_id(SUM, "q").await?.lines() == ["20100"]);
    ensure!(reads.drain().is_empty(), "R40: a query that is not spread was begun again");
    ask_afresh(&rig).await
}

/// The second node never gets its own rows.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_answer_of_such_a_query_comes_to_the_node_at_which_its_client_waits() -> Result<()> {
    let sql = "SELECT x * 1000 + value FROM t, range(1000) ORDER BY 1";
    let (rig, read) = hang_up_on_a_loner(sql).await?;
    let _never = rig.proxy().trap(reads_of_data(2), Stage::BeforeStore);
    let second = rig.node(2).client().timeout(PATIENCE);
    let release = async move {
        sleep(Duration::from_secs(5)).await;
        drop(read);
    };
    let lines = tokio::join!(second.sql_with_id(sql, "q"), release).0?.lines();
    ensure!(lines.into_iter().eq((0..200_000).map(|number| number.to_string())));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn such_a_query_does_not_wait_for_a_first_node_that_is_stuck() -> Result<()> {
    let (rig, read) = hang_up_on_a_loner(SUM).await?;
    let second = rig.node(2).client().timeout(Duration::from_secs(10));
    ensure!(second.sql_with_id(SUM, "q").await?.lines() == ["20100"]);
    drop(read);
    sleep(Duration::from_secs(3)).await;
    ask_afresh(&rig).await
}

/// The client has hung up on the second node too, whose attempt is the only one that the id's note names.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cancel_reaches_the_first_node_of_such_a_query() -> Result<()> {
    let (rig, read) = hang_up_on_a_loner(SUM).await?;
    let held = rig.proxy().trap(reads_of_data(2), Stage::BeforeStore);
    let mut notes = rig.proxy().watch(Match::any().node(2).verb(Verb::Put).key("jobs/*/note"));
    let second = rig.node(2).client().timeout(PATIENCE);
    tokio::select! {
        answer = second.sql_with_id(SUM, "q") => bail!("it was not held: {answer:?}"),
        _ = notes.next_success() => {}
    }
    let cancel = rig.node(0).client().request(reqwest::Method::DELETE, "/v1/queries/q");
    cancel.send().await?.error_for_status()?;
    drop((read, held));
    sleep(Duration::from_secs(3)).await;
    ask_afresh(&rig).await
}

/// One cancel comes while node 2 still leaves the query to node 1, and the other once it runs the query too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cancel_at_the_first_node_of_such_a_query_reaches_the_second() -> Result<()> {
    let cancel = async |has_begun: bool| {
        let (rig, _read) = hang_up_on_a_loner(SUM).await?;
        let _held = rig.proxy().trap(reads_of_data(2), Stage::BeforeStore);
        let looks = Match::any().node(2).verb(Verb::Get).key("jobs/*/working");
        let notes = |verb| Match::any().node(2).verb(verb).key("jobs/*/note");
        let mut notes = rig.proxy().watch(notes(if has_begun { Verb::Put } else { Verb::Get }));
        let cancel = async {
            // Node 2 is kept from ending its wait until the cancel has landed.
            notes.next().await;
            let _looks = (!has_begun).then(|| rig.proxy().trap(looks, Stage::BeforeStore));
            let cancel = rig.node(1).client().request(reqwest::Method::DELETE, "/v1/queries/q");
            cancel.send().await?.error_for_status().map_err(anyhow::Error::from)
        };
        let second = rig.node(2).client().timeout(PATIENCE / 8);
        let (answer, cancelled) = tokio::join!(second.sql_with_id(SUM, "q"), cancel);
        cancelled?;
        let status = answer.err().and_then(|error| error.status());
        ensure!(status == Some(409), "it got {status:?}, where has_begun is {has_begun}");
        Ok(())
    };
    tokio::try_join!(cancel(false), cancel(true)).map(drop)
}

/// Node 1's hint lands too late, or it lands and node 1 then falls silent for so long that node 2 takes the lead.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_that_has_been_answered_gets_no_older_answer_from_a_node_that_was_cut_off()
-> Result<()> {
    let cut_off = async |is_heard: bool| {
        let rig = nodes_with_a_table(1).await?;
        let loner = NodeConfig::default().args(["--spread", "never", "--no-upkeep"]);
        let first = rig.add_node(loner.clone()).await?.client().timeout(PATIENCE);
        let second = rig.add_node(loner).await?.client().timeout(PATIENCE);
        let hold = |requests| rig.proxy().trap(requests, Stage::BeforeStore);
        let hints = || Match::any().node(1).verb(Verb::Put).key("jobs/*/working");
        let (read, mut said) = (hold(reads_of_data(1)), rig.proxy().watch(hints()));
        let silence = async {
            if is_heard {
                said.next_success().await;
            }
            let mut held = hold(hints());
            held.caught().await;
            sleep(Duration::from_secs(1)).await;
            held
        };
        let held = tokio::select! {
            answer = first.sql_with_id(SUM, "q") => bail!("it was not held: {answer:?}"),
            held = silence => held,
        };
        rig.node(0).client().sql_patiently("INSERT INTO t VALUES (0, 0)").await?;
        let slow = hold(reads_of_data(2));
        let release = async move {
            sleep(Duration::from_secs(if is_heard { 12 } else { 0 })).await;
            drop(slow);
        };
        ensure!(tokio::join!(second.sql_with_id(SUM, "q"), release).0?.lines() == ["20101"]);
        drop((held, read));
        sleep(Duration::from_secs(4)).await;
        let again = second.sql_with_id(SUM, "q").await?.lines();
        ensure!(again == ["20101"], "it went back to {again:?}, where is_heard is {is_heard}");
        Ok(())
    };
    tokio::try_join!(cut_off(false), cut_off(true)).map(drop)
}

/// Sends `write` to node 0, and hangs up once that has been at it for some seconds. It can then go on.
async fn hang_up_on(rig: &Rig, write: &str) -> Result<()> {
    let client = rig.node(0).client().timeout(PATIENCE);
    let uploads = Match::any().node(0).verb(Verb::Put).key("tables/t/data/*");
    let mut upload = rig.proxy().trap(uploads, Stage::BeforeStore);
    tokio::select! {
        answer = client.sql_with_id(write, "w") => bail!("it was not held: {answer:?}"),
        () = async { upload.caught().await; sleep(Duration::from_secs(9)).await } => {}
    }
    sleep(Duration::from_secs(2)).await;
    Ok(())
}

async fn is_joined(write: &str, sum_after: &str) -> Result<()> {
    let rig = nodes_with_a_table(3).await?;
    let version = async || anyhow::Ok(rig.node(2).client().sql_patiently(SUM).await?.versions["t"]);
    let before = version().await?;
    hang_up_on(&rig, write).await?;
    sleep(Duration::from_secs(3)).await;
    ensure!(version().await? == before, "{write} was committed while nobody waited for it");

    let mut commits = rig.proxy().watch(Match::any().node(0).verb(Verb::Put).key("lanes/t/*"));
    let _held = rig.proxy().trap(reads_of_data(1), Stage::BeforeStore);
    let joined = rig.node(1).client().timeout(PATIENCE).sql_with_id(write, "w").await;
    let joined = joined.with_context(|| format!("{write} was begun again"))?;
    ensure!(!commits.drain().is_empty());
    ensure!(write.starts_with("ALTER") || joined.lines() == ["100"], "{:?}", joined.lines());
    ensure!(rig.node(2).client().sql_patiently(SUM).await?.lines() == [sum_after]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_write_is_joined_and_is_not_committed_while_nobody_waits() -> Result<()> {
    tokio::try_join!(
        is_joined("DELETE FROM t WHERE x % 2 = 0", "10100"),
        is_joined("UPDATE t SET x = x + 1 WHERE x % 2 = 0", "20200"),
        is_joined("ALTER TABLE t RENAME COLUMN y TO z", "20100"),
    )
    .map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unattended_write_is_committed_though_nobody_waits() -> Result<()> {
    let (rig, write) = (nodes_with_a_table(1).await?, "DELETE FROM t WHERE x % 2 = 0");
    let client = rig.node(0).client().timeout(PATIENCE);
    let uploads = Match::any().verb(Verb::Put).key("tables/t/data/*");
    let mut upload = rig.proxy().trap(uploads, Stage::BeforeStore);
    let body = serde_json::json!({ "sql": write, "query_id": "w", "unattended": true });
    tokio::select! {
        answer = client.request(reqwest::Method::POST, "/v1/sql").json(&body).send() => bail!("it was not held: {answer:?}"),
        _ = upload.caught() => {}
    }
    sleep(Duration::from_secs(1)).await;
    drop(upload);
    for _ in 0..100 {
        if client.sql_patiently(SUM).await?.lines() == ["10100"] {
            ensure!(client.sql_with_id(write, "w").await?.lines() == ["100"]);
            return Ok(());
        }
        sleep(Duration::from_millis(300)).await;
    }
    bail!("it was not committed")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_write_is_applied_once_if_it_returns_to_its_node_or_that_has_died() -> Result<()> {
    let resend_to = async |node| {
        let (rig, write) = (nodes_with_a_table(2).await?, "UPDATE t SET x = x + 1 WHERE x % 2 < 2");
        hang_up_on(&rig, write).await?;
        if node != 0 {
            rig.node(0).kill();
        }
        let client = rig.node(node).client().timeout(PATIENCE);
        ensure!(client.sql_with_id(write, "w").await?.lines() == ["200"]);
        ensure!(client.sql_patiently(SUM).await?.lines() == ["20300"]);
        anyhow::Ok(())
    };
    tokio::try_join!(resend_to(0), resend_to(1)).map(drop)
}
