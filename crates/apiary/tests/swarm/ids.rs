//! What an id stands for once a statement's tasks are done: one answer, which can be read to its end,
//! and for an `INSERT` what the ledger says. And that work stops when nobody wants it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use apiary_lab::proxy::Latency;
use apiary_lab::{Match, NodeConfig, Profile, Rig, RigConfig, Stage, Verb};
use apiary_swarm::jobs::{JobState, Progress};
use object_store::ObjectStoreExt;
use reqwest::Method;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::farm::{eventually, node_config, with_upkeep};

/// For what must happen in the end, however busy the machine is.
pub(crate) const PATIENCE: Duration = Duration::from_secs(240);

pub(crate) async fn rig(nodes: usize, node: NodeConfig) -> Result<Rig> {
    Rig::start(RigConfig::new(env!("CARGO_BIN_EXE_apiary")).nodes(nodes).node(node)).await
}

/// What is directly in this `folder` of the bucket.
pub(crate) fn entries(rig: &Rig, folder: &str) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(rig.bucket_dir().join(folder)).into_iter().flatten();
    entries.flatten().map(|entry| entry.path()).collect()
}

pub(crate) async fn stop_all(rig: &Rig) -> Result<()> {
    for node in rig.nodes().iter().filter(|node| node.pid().is_some()) {
        node.terminate();
        node.exited().await?;
    }
    Ok(())
}

fn reads_of_outputs(node: usize) -> Match {
    Match::any().node(node).verb(Verb::Get).key("jobs/*/out/*")
}

async fn state(rig: &Rig, node: usize, method: Method, id: &str) -> Result<JobState> {
    Ok(progress(rig, node, method, id).await?.state)
}

async fn progress(rig: &Rig, node: usize, method: Method, id: &str) -> Result<Progress> {
    let reply =
        rig.node(node).client().request(method, &format!("/v1/queries/{id}")).send().await?;
    Ok(reply.error_for_status()?.json().await?)
}

/// The last step of each job reads a kept partial result, and must go back to the table without it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_has_one_answer_after_its_version_has_left_the_history() -> Result<()> {
    let node = node_config().args(["--keep-partials", "always"]);
    let rig = rig(1, node.clone()).await?;
    let client = rig.node(0).client();
    let columns = "ts TIMESTAMP NOT NULL, field INT, x DOUBLE, y DOUBLE";
    let options = "time_column = 'ts', series = 'field', history = '5 seconds'";
    let add = async |table: &str, start: u64, rows: u64| {
        let row = format!("to_timestamp({start} + value), value % 4, value % 7, value % 11");
        client.sql_patiently(&format!("INSERT INTO {table} SELECT {row} FROM range({rows})")).await
    };
    for table in ["t", "witness"] {
        client.sql_patiently(&format!("CREATE TABLE {table} ({columns}) WITH ({options})")).await?;
        add(table, 1_600_000_000, 100_000).await?;
    }
    let tending = rig.add_node(with_upkeep()).await?;
    tending.client().until_tidy("t", PATIENCE).await.context("it is not tidied")?;
    tending.terminate();
    tending.exited().await?;

    let sql = "SELECT count(*), sum(x * y) FROM t";
    let uses_partials = async || {
        client.sql_patiently(sql).await?;
        let plan = client.sql_patiently(&format!("EXPLAIN {sql}")).await?.lines().concat();
        Ok(plan.contains("kept from earlier queries"))
    };
    eventually("a partial result is kept", PATIENCE, uses_partials).await?;
    add("t", 1_650_000_000, 5_000).await?;
    add("t", 1_550_000_000, 5_000).await?;
    let answer_and_job = async |id: &str| {
        let before = entries(&rig, "jobs");
        let answer = client.sql_with_id(sql, id).await?;
        let job = entries(&rig, "jobs").into_iter().find(|job| !before.contains(job));
        anyhow::Ok((answer, job.context("it is not a job")?))
    };
    let (first, pinned) = answer_and_job("pinned").await?;
    let (second, unpinned) = answer_and_job("unpinned").await?;
    let (third, spoilt) = answer_and_job("spoilt").await?;
    let files = entries(&rig, "tables/t/data");

    // The witness's files go at about the time when those of `t` would.
    let witnesses = entries(&rig, "tables/witness/data");
    client.sql_patiently("DELETE FROM t WHERE x = 3").await?;
    client.sql_patiently("DELETE FROM witness").await?;
    stop_all(&rig).await?;
    rig.add_node(with_upkeep()).await?;
    let are_gone = async || Ok(witnesses.iter().all(|file| !file.exists()));
    eventually("replaced files are collected", PATIENCE, are_gone).await?;
    sleep(Duration::from_secs(3)).await;

    let join_cold = async |id: &str| {
        stop_all(&rig).await?;
        entries(&rig, "partials/t").iter().try_for_each(std::fs::remove_file)?;
        anyhow::Ok(rig.add_node(node.clone()).await?.client().sql_with_id(sql, id).await)
    };
    // Without the rows that it was answered with, only its files can give them again.
    for run in std::fs::read_dir(pinned)?.flatten().filter(|entry| entry.path().is_dir()) {
        std::fs::remove_file(run.path().join("answered"))?;
        std::fs::remove_file(run.path().join("answered.copy"))?;
    }
    let joined = join_cold("pinned").await??;
    ensure!((&joined.versions, joined.lines()) == (&first.versions, first.lines()));

    for job in [spoilt, unpinned] {
        for run in std::fs::read_dir(job)?.flatten().filter(|entry| entry.path().is_dir()) {
            std::fs::remove_dir_all(run.path().join("tasks"))?;
        }
    }
    let joined = join_cold("spoilt").await??;
    ensure!((&joined.versions, joined.lines()) == (&third.versions, third.lines()));

    // As if the job's pins had come too late.
    files.iter().for_each(|file| drop(std::fs::remove_file(file)));
    let joined = join_cold("unpinned").await??;
    ensure!((&joined.versions, joined.lines()) == (&second.versions, second.lines()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_job_is_not_swept_while_its_answer_is_read() -> Result<()> {
    const FILES: usize = 4;
    const ROWS: usize = 600_000;
    let rig = rig(1, node_config()).await?;
    let client = rig.node(0).client().timeout(PATIENCE * 2);
    client.sql_patiently("CREATE TABLE t (x BIGINT)").await?;
    for file in 0..FILES {
        let rows = format!("range({}, {})", file * ROWS, (file + 1) * ROWS);
        client.sql_patiently(&format!("INSERT INTO t SELECT value FROM {rows}")).await?;
    }
    let sql = "SELECT md5(x::text), md5((-x)::text) AS other FROM t WHERE x % 10 < 9";
    let request = client.request(Method::POST, "/v1/sql").header("Accept", "text/csv");
    let request = request.json(&json!({ "sql": sql, "query_id": "export" }));
    let mut answer = request.send().await?.error_for_status()?;
    let export = entries(&rig, "jobs");
    let mut pins = rig.proxy().watch(Match::any().node(0).verb(Verb::Put).key("nodes/*"));

    let mut lines = 0;
    let mut read = async |pause: Duration| {
        while let Some(chunk) = answer.chunk().await? {
            lines += chunk.iter().filter(|&&byte| byte == b'\n').count();
            sleep(pause.mul_f64(chunk.len() as f64 / 1e6)).await;
        }
        anyhow::Ok(())
    };
    let sweep_a_later_job = async {
        timeout(PATIENCE, pins.next_success()).await?;
        client.sql_with_id("SELECT sum(x + 1) FROM t", "later").await?;
        let mut later = entries(&rig, "jobs");
        later.retain(|job| !export.contains(job) && job.join("job").exists());
        ensure!(!later.is_empty());
        // Only the first node in line makes a bucket's first sweep, and that may be the one without upkeep.
        rig.bucket().put(&"hints/_swarm/swept".into(), "".into()).await?;
        rig.add_node(with_upkeep().args(["--sweep", "5s"])).await?;
        let is_swept = async || Ok(later.iter().all(|job| !job.join("job").exists()));
        eventually("a later job is swept", PATIENCE, is_swept).await
    };
    tokio::select! {
        read = read(Duration::from_secs(2)) => read.and(Err(anyhow::anyhow!("it was not slow")))?,
        swept = sweep_a_later_job => swept?,
    }
    read(Duration::ZERO).await?;
    ensure!(lines == 1 + FILES * ROWS / 10 * 9, "{lines} lines");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_insert_is_shown_and_cancelled_by_its_commit() -> Result<()> {
    let rig = rig(2, node_config()).await?;
    let client = rig.node(0).client();
    for statement in [
        "CREATE TABLE t (x BIGINT)",
        "INSERT INTO t SELECT value FROM range(100000)",
        "INSERT INTO t SELECT value FROM range(100000)",
        "CREATE TABLE copy (x BIGINT NOT NULL)",
    ] {
        client.sql_patiently(statement).await?;
    }
    let refused =
        client.sql_with_id("INSERT INTO copy SELECT nullif(x, 5) FROM t", "refused").await;
    ensure!(refused.is_err_and(|error| error.status() == Some(400)));
    ensure!(state(&rig, 1, Method::GET, "refused").await? == JobState::Failed);

    // Its rows have all been computed by the time that they are uploaded.
    let insert = "INSERT INTO copy SELECT x FROM t WHERE x % 10 < 9";
    let uploads = Match::any().verb(Verb::Put).key("tables/copy/data/*");
    let mut upload = rig.proxy().trap(uploads, Stage::BeforeStore);
    let cancel = async {
        timeout(PATIENCE, upload.caught()).await?;
        let before = state(&rig, 1, Method::GET, "cancelled").await?;
        let after = state(&rig, 1, Method::DELETE, "cancelled").await?;
        upload.release().await;
        anyhow::Ok([before, after])
    };
    let (outcome, states) = tokio::join!(client.sql_with_id(insert, "cancelled"), cancel);
    ensure!(states? == [JobState::Running, JobState::Cancelled]);
    for outcome in [outcome, rig.node(1).client().sql_with_id(insert, "cancelled").await] {
        let error = outcome.err().context("it was applied")?;
        ensure!(error.status() == Some(409) && error.to_string().contains("cancelled"), "{error}");
    }
    for method in [Method::GET, Method::DELETE] {
        ensure!(state(&rig, 0, method, "cancelled").await? == JobState::Cancelled);
    }
    ensure!(client.sql_patiently("SELECT count(*) FROM copy").await?.lines() == ["0"]);

    client.sql_with_id(insert, "applied").await?;
    ensure!(state(&rig, 1, Method::DELETE, "applied").await? == JobState::Succeeded);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_small_insert_that_waits_for_its_commit_is_known_on_another_node() -> Result<()> {
    let rig = two_nodes_and_a_table(2).await?;
    let client = rig.node(0).client();
    for (id, method, said, rows) in [
        ("cancelled", Method::DELETE, JobState::Cancelled, "2"),
        ("followed", Method::GET, JobState::Running, "3"),
    ] {
        let commit_requests = Match::any().node(0).verb(Verb::Put).key("lanes/t/*");
        let mut commit_request = rig.proxy().trap(commit_requests, Stage::BeforeStore);
        let ask = async {
            timeout(PATIENCE, commit_request.caught()).await?;
            let is_known = async || Ok(state(&rig, 1, Method::GET, id).await.is_ok());
            eventually("another node sees it", PATIENCE, is_known).await?;
            let state = state(&rig, 1, method, id).await;
            commit_request.release().await;
            state
        };
        let (outcome, state) =
            tokio::join!(client.sql_with_id("INSERT INTO t VALUES (2)", id), ask);
        ensure!(state? == said && outcome.is_ok() == (said == JobState::Running), "{id}");
        ensure!(client.sql_patiently("SELECT count(*) FROM t").await?.lines() == [rows]);
    }
    ensure!(state(&rig, 1, Method::GET, "followed").await? == JobState::Succeeded);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_delete_can_be_followed_and_cancelled_on_another_node() -> Result<()> {
    let rig = rig(2, node_config()).await?;
    let client = rig.node(0).client();
    client.sql_patiently("CREATE TABLE t (x BIGINT)").await?;
    client.sql_patiently("INSERT INTO t SELECT value FROM range(1000)").await?;

    let delete = "DELETE FROM t WHERE x % 2 = 0";
    let uploads = Match::any().verb(Verb::Put).key("tables/t/data/*");
    let mut upload = rig.proxy().trap(uploads, Stage::BeforeStore);
    let cancel = async {
        timeout(PATIENCE, upload.caught()).await?;
        let is_running = async || {
            Ok(matches!(state(&rig, 1, Method::GET, "wrong").await, Ok(JobState::Running)))
        };
        eventually("another node sees it", PATIENCE, is_running).await?;
        let after = state(&rig, 1, Method::DELETE, "wrong").await?;
        upload.release().await;
        anyhow::Ok(after)
    };
    let (outcome, after) = tokio::join!(client.sql_with_id(delete, "wrong"), cancel);
    ensure!(after? == JobState::Cancelled);
    for outcome in [outcome, rig.node(1).client().sql_with_id(delete, "wrong").await] {
        let error = outcome.err().context("it was applied")?;
        ensure!(error.status() == Some(409) && error.to_string().contains("cancelled"), "{error}");
    }
    ensure!(client.sql_patiently("SELECT count(*) FROM t").await?.lines() == ["1000"]);

    client.sql_with_id(delete, "applied").await?;
    ensure!(state(&rig, 0, Method::DELETE, "applied").await? == JobState::Succeeded);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_id_of_a_query_is_refused_for_a_write() {
    let outcome = async {
        let rig = rig(2, node_config()).await?;
        let client = rig.node(0).client();
        client.sql_patiently("CREATE TABLE t (x BIGINT)").await?;
        client.sql_patiently("INSERT INTO t SELECT value FROM range(1000)").await?;
        client.sql_with_id("SELECT sum(x + 1) FROM t", "taken").await?;
        anyhow::Ok(client.sql_with_id("DELETE FROM t WHERE x < 0", "taken").await.map(drop))
    };
    let outcome = outcome.await.expect("the query is answered");
    let is_refused = outcome.is_err_and(|error| error.status() == Some(409));
    assert!(is_refused, "one id serves a query and a write");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_stays_with_the_query_or_the_write_that_had_it_first() -> Result<()> {
    let rig = two_nodes_and_a_table(200).await?;
    let (client, other) = (rig.node(0).client(), rig.node(1).client());
    let (sum, insert) = ("SELECT sum(x + 1) FROM t", "INSERT INTO t SELECT value FROM range(1000)");
    let is_refused = async |sql, id| {
        other.sql_with_id(sql, id).await.is_err_and(|error| error.status() == Some(409))
    };
    client.sql_with_id(insert, "write").await?;
    for query in [sum, "SELECT 1"] {
        ensure!(is_refused(query, "write").await, "{query} took the id of a write");
    }
    ensure!(other.sql_with_id(insert, "write").await?.lines() == ["1000"]);

    client.sql_with_id(sum, "query").await?;
    for write in [insert, "DROP TABLE t", "CREATE TABLE u (x INT)", "DROP TABLE IF EXISTS v"] {
        ensure!(is_refused(write, "query").await, "{write} took the id of a query");
    }
    ensure!(other.sql_with_id(sum, "query").await?.lines() == ["520600"]);
    ensure!(state(&rig, 1, Method::GET, "query").await? == JobState::Succeeded);

    // The query has found its id to be free, and a write takes it before the job is posted.
    let slots = Match::any().node(1).verb(Verb::Put).key("statements/*");
    let mut claim = rig.proxy().trap(slots, Stage::BeforeStore);
    let overtake = async {
        timeout(PATIENCE, claim.caught()).await?;
        client.sql_with_id("CREATE TABLE u (x INT)", "both").await?;
        claim.release().await;
        anyhow::Ok(())
    };
    let (is_refused, overtaken) = tokio::join!(is_refused(sum, "both"), overtake);
    overtaken?;
    ensure!(is_refused, "a query and a write that raced both had the id");
    Ok(())
}

/// The cancel finds no statement of that id, and by the time that it hears so the DELETE has sent its commit request.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_delete_that_overtakes_its_cancel_is_not_called_cancelled() -> Result<()> {
    let rig = rig(2, node_config()).await?;
    let (client, other) = (rig.node(0).client(), rig.node(1).client());
    other.sql_patiently("CREATE TABLE t (x BIGINT)").await?;
    other.sql_patiently("INSERT INTO t VALUES (1)").await?;

    let trap = |verb, key, stage| rig.proxy().trap(Match::any().node(0).verb(verb).key(key), stage);
    let mut look = trap(Verb::Get, "statements/*", Stage::AfterStore);
    let mut commit_request = trap(Verb::Put, "lanes/t/*", Stage::BeforeStore);
    let overtake = async {
        timeout(PATIENCE, look.caught()).await?;
        let release = async {
            timeout(PATIENCE, commit_request.caught()).await?;
            look.release().await;
            commit_request.release().await;
            anyhow::Ok(())
        };
        let (outcome, released) = tokio::join!(client.sql_with_id("DELETE FROM t", "q"), release);
        released.map(|()| outcome)
    };
    let (said, outcome) = tokio::join!(state(&rig, 0, Method::DELETE, "q"), overtake);
    let said = said?;
    ensure!(said == JobState::Succeeded, "the cancel was answered with {said:?}");
    outcome??;
    ensure!(client.sql_patiently("SELECT count(*) FROM t").await?.lines() == ["0"]);
    Ok(())
}

/// Each of these would take many minutes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn costly_windows_and_calls_stop_when_their_client_hangs_up() -> Result<()> {
    let rig = rig(1, NodeConfig::default().args(["--threads", "2", "--no-upkeep"])).await?;
    let node = rig.node(0);
    let rest = "OVER (ORDER BY value ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)";
    let so_far = "OVER (ORDER BY value)";
    let window = |call: &str, frame: &str| {
        format!("SELECT count(m) FROM (SELECT {call} {frame} AS m FROM range(2000000))")
    };
    let long_text = "repeat('ab', 10000 + value::int % 2)";
    let statements = [
        window("median(value * 7919 % 100003)", rest),
        window("mode(value * 7919 % 1000003)", so_far),
        format!("SELECT sum(levenshtein({long_text}, reverse({long_text}))) FROM range(1000)"),
    ];
    for (sql, summaries) in statements.iter().flat_map(|sql| [(sql, true), (sql, false)]) {
        let request = node.client().request(Method::POST, "/v1/sql");
        let request = request.json(&json!({ "sql": sql, "summaries": summaries })).send();
        if let Ok(reply) = timeout(Duration::from_secs(2), request).await {
            let reply = reply?;
            ensure!(reply.status() == 200, "{sql}: {}", reply.text().await?);
        }
        let is_idle = async || {
            let before = node.usage().cpu_seconds;
            sleep(Duration::from_secs(1)).await;
            Ok(node.usage().cpu_seconds - before < 0.05)
        };
        eventually(sql, Duration::from_secs(60), is_idle).await?;
    }
    Ok(())
}

/// Two nodes, and a table `t` of the numbers below `rows`, in two files.
async fn two_nodes_and_a_table(rows: u64) -> Result<Rig> {
    let rig = rig(2, node_config()).await?;
    let client = rig.client();
    client.sql_patiently("CREATE TABLE t (x BIGINT)").await?;
    for start in [0, rows / 2] {
        let half = format!("range({start}, {})", start + rows / 2);
        client.sql_patiently(&format!("INSERT INTO t SELECT value FROM {half}")).await?;
    }
    Ok(rig)
}

/// The top of the plan is run again by each node that is joined.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_has_one_answer_though_its_last_step_draws_random_numbers() -> Result<()> {
    let rig = two_nodes_and_a_table(2_000).await?;
    for sql in [
        "SELECT sum(x + 1), random() FROM t",
        "SELECT x % 500, sum(x + 1), uuid(), [random()] FROM t GROUP BY 1 LIMIT 300",
        "SELECT x FROM (SELECT x FROM t GROUP BY x) WHERE x * random() < 0",
    ] {
        let id = format!("q{}", sql.len());
        let ask = async |node| rig.node(node).client().sql_with_id(sql, &id).await;
        let (first, racing) = tokio::try_join!(ask(0), ask(1))?;
        ensure!(first.lines() == racing.lines() && first.lines() == ask(1).await?.lines(), "{sql}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_has_one_long_answer_though_its_last_step_draws_random_numbers() -> Result<()> {
    let rig = two_nodes_and_a_table(200).await?;
    for sql in [
        "SELECT repeat(random()::text, 100000), sum(x + 1) FROM t",
        "SELECT value, random(), [uuid()], n FROM range(99999), (SELECT sum(x + 1) AS n FROM t)",
    ] {
        let id = format!("q{}", sql.len());
        let ask = async |node| rig.node(node).client().sql_with_id(sql, &id).await;
        let first = ask(0).await?.lines();
        ensure!(entries(&rig, "jobs").iter().any(|job| job.join("job").exists()), "it is no job");
        ensure!(first.len() == if sql.contains("range") { 99_999 } else { 1 });
        ensure!(first == ask(1).await?.lines(), "B33: one id gave two long answers to {sql}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_has_one_answer_though_its_slot_is_lost() -> Result<()> {
    let rig = two_nodes_and_a_table(200).await?;
    for (lost, repeats) in
        [("kept", 100_000), ("kept.copy", 100_000), ("answered", 1), ("answered.copy", 1)]
    {
        let sql = format!("SELECT repeat(random()::text, {repeats}), sum(x + 1) FROM t");
        let ask = async |node| rig.node(node).client().sql_with_id(&sql, lost).await;
        let before = entries(&rig, "jobs");
        let first = ask(0).await?.lines();
        let jobs = entries(&rig, "jobs").into_iter().filter(|job| !before.contains(job));
        let runs = jobs.flat_map(|job| job.read_dir().into_iter().flatten().flatten());
        ensure!(
            runs.filter(|run| std::fs::remove_file(run.path().join(lost)).is_ok()).count() == 1
        );
        for node in [1, 0] {
            ensure!(ask(node).await?.lines() == first, "a lost {lost} gave a second answer");
        }
    }
    Ok(())
}

/// The node that fills the copy again has rows of its own.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_has_one_answer_though_its_copy_is_lost_and_later_its_slot() -> Result<()> {
    let rig = two_nodes_and_a_table(200).await?;
    let sql = "SELECT random(), sum(x + 1) FROM t";
    let ask = async || rig.node(0).client().sql_with_id(sql, "q").await.map(|it| it.lines());
    let first = ask().await?;
    for lost in ["answered.copy", "answered"] {
        let jobs = entries(&rig, "jobs").into_iter();
        let runs = jobs.flat_map(|job| job.read_dir().into_iter().flatten().flatten());
        ensure!(
            runs.filter(|run| std::fs::remove_file(run.path().join(lost)).is_ok()).count() == 1
        );
        ensure!(ask().await? == first, "a lost {lost} gave a second answer");
    }
    Ok(())
}

/// Only the job says which folder has its answer, even to a node that would run the query by itself.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_has_one_answer_though_its_job_is_lost() -> Result<()> {
    let rig = two_nodes_and_a_table(200).await?;
    let sql = "SELECT random(), sum(x + 1) FROM t";
    let before = entries(&rig, "jobs");
    let first = rig.node(0).client().sql_with_id(sql, "q").await?.lines();
    for (lost, spread) in [("job", "always"), ("job.copy", "always"), ("job", "never")] {
        stop_all(&rig).await?;
        let jobs = entries(&rig, "jobs").into_iter().filter(|job| !before.contains(job));
        ensure!(jobs.filter(|job| std::fs::remove_file(job.join(lost)).is_ok()).count() == 1);
        let node = NodeConfig::default().args(["--spread", spread, "--no-upkeep"]);
        let client = rig.add_node(node).await?.client().timeout(PATIENCE);
        let second = client.sql_with_id(sql, "q").await?.lines();
        ensure!(second == first, "an id whose {lost} was lost gave a second answer");
    }
    Ok(())
}

/// It is cut into parts, each of which once carried all the strings of its batch.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_answer_of_lists_or_dictionaries_is_no_larger_for_being_kept() -> Result<()> {
    let rig = two_nodes_and_a_table(200).await?;
    let text = "repeat(md5(value::text), 25)";
    for (id, column) in [
        ("lists", format!("[arrow_cast({text}, 'Utf8View')]")),
        ("dictionary", format!("arrow_cast({text}, 'Dictionary(Int32, Utf8)')")),
    ] {
        let sql = format!("SELECT {column}, n FROM range(8000), (SELECT sum(x + 1) AS n FROM t)");
        let ask = async |id: Option<&str>, format: &str| {
            let client = rig.node(0).client().timeout(PATIENCE);
            let request = client.request(Method::POST, "/v1/sql").header("Accept", format);
            let request = request.json(&json!({ "sql": sql, "query_id": id }));
            anyhow::Ok(request.send().await?.error_for_status()?.bytes().await?)
        };
        let arrow = "application/vnd.apache.arrow.stream";
        let (plain, kept) = (ask(None, arrow).await?.len(), ask(Some(id), arrow).await?.len());
        ensure!(kept < 2 * plain, "{id}: {plain} bytes became {kept}");
        let (plain, kept) = (ask(None, "text/csv").await?, ask(Some(id), "text/csv").await?);
        let lines = |csv| str::from_utf8(csv).map(|csv| BTreeSet::from_iter(csv.lines()));
        ensure!(plain.len() == kept.len() && lines(&plain)? == lines(&kept)?, "{id}");
    }
    Ok(())
}

/// The first node is held up for so long that it begins to send its own rows, and the second overtakes it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_two_long_answers_that_race_only_one_is_sent_to_its_end() -> Result<()> {
    let rig = two_nodes_and_a_table(200).await?;
    let sql = "SELECT random(), n FROM range(200000), (SELECT sum(x + 1) AS n FROM t)";
    let ask = async |node: usize| {
        let client = rig.node(node).client().timeout(PATIENCE);
        let request = client.request(Method::POST, "/v1/sql").header("Accept", "text/csv");
        let request = request.json(&json!({ "sql": sql, "query_id": "q" }));
        anyhow::Ok(request.send().await?.error_for_status()?)
    };
    let claims = Match::any().node(0).verb(Verb::Put).key("jobs/*/kept*");
    let claim = rig.proxy().trap(claims, Stage::BeforeStore);
    let overtaken = ask(0).await;
    let winner = ask(1).await?.text().await?;
    claim.release().await;
    let overtaken = async { anyhow::Ok(overtaken?.text().await?) }.await;
    ensure!(overtaken.is_err(), "B33: one id gave two long answers");
    ensure!(winner.lines().count() == 200_001 && ask(0).await?.text().await? == winner);
    Ok(())
}

/// A client has given up on one node, whose job lands while another runs the query by itself.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_began_before_the_job_landed_gives_the_answer_of_the_job() -> Result<()> {
    let rig = two_nodes_and_a_table(200_000).await?;
    let loner = NodeConfig::default().args(["--spread", "never", "--no-upkeep"]);
    let loner = rig.add_node(loner).await?.client().timeout(PATIENCE);
    let spreader = rig.node(0).client().timeout(PATIENCE);
    let sql = "SELECT sum(x % 7) FROM t";
    let jobs = Match::any().node(0).verb(Verb::Put).key("jobs/*/job");
    let mut job = rig.proxy().trap(jobs, Stage::BeforeStore);
    let reads = Match::any().node(2).verb(Verb::Get).key("tables/t/data/*");
    let mut read = rig.proxy().trap(reads, Stage::AfterStore);

    let (spread, local) = (spreader.sql_with_id(sql, "q"), loner.sql_with_id(sql, "q"));
    let (mut spread, mut local) = (pin!(spread), pin!(local));
    tokio::select! {
        _ = &mut spread => bail!("it was answered without its job"),
        _ = job.caught() => {}
    }
    rig.node(1).client().sql_patiently("INSERT INTO t VALUES (1)").await?;
    tokio::select! {
        _ = &mut local => bail!("it was answered without its files"),
        _ = read.caught() => {}
    }
    job.release().await;
    let spread = spread.await?;
    read.release().await;
    let local = local.await?;
    ensure!((&local.versions, local.lines()) == (&spread.versions, spread.lines()));
    Ok(())
}

/// Its tasks end at once, and its last step never does.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_spread_query_can_be_cancelled_during_its_last_step() -> Result<()> {
    let rig = two_nodes_and_a_table(2_000).await?;
    let sql = "WITH RECURSIVE r AS (SELECT max(x % 7777) AS v FROM t UNION ALL SELECT v FROM r) \
               SELECT count(*) FROM r";
    let ask = async |node| {
        let error = rig.node(node).client().timeout(PATIENCE).sql_with_id(sql, "q").await.err();
        let error = error.context("it never ends")?;
        ensure!(error.status() == Some(409) && error.to_string().contains("cancelled"), "{error}");
        anyhow::Ok(())
    };
    let mut outputs = rig.proxy().watch(reads_of_outputs(0));
    let mut renewals = rig.proxy().watch(Match::any().verb(Verb::Put).key("jobs/*/attended"));
    let cancel = async {
        // The job has one stage, so only its last step reads outputs.
        timeout(PATIENCE, outputs.next_success()).await.context("the last step never began")?;
        // They are a second apart, or more.
        for _ in 0..30 {
            renewals.drain();
            timeout(PATIENCE, renewals.next_success()).await.context("it is not attended")?;
            let Progress { state, stages, .. } = progress(&rig, 1, Method::GET, "q").await?;
            ensure!(stages.len() == 1 && stages[0].tasks.iter().all(|it| it.took_ms.is_some()));
            ensure!(state == JobState::Running, "its last step is said to have {state:?}");
        }
        let said = state(&rig, 1, Method::DELETE, "q").await?;
        ensure!(said == JobState::Cancelled, "the one cancel was answered with {said:?}");
        anyhow::Ok(())
    };
    tokio::try_join!(ask(0), cancel)?;
    ask(1).await?;
    ensure!(state(&rig, 0, Method::GET, "q").await? == JobState::Cancelled);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_spread_query_that_fails_in_its_last_step_has_failed() -> Result<()> {
    let rig = two_nodes_and_a_table(200).await?;
    let sql = "SELECT CAST('no ' || sum(x + 1) AS INT) FROM t";
    let refused = rig.node(0).client().sql_with_id(sql, "q").await;
    ensure!(refused.is_err_and(|error| error.status() == Some(400)));
    let has_failed = async || Ok(state(&rig, 1, Method::GET, "q").await? == JobState::Failed);
    eventually("another node says that it has failed", PATIENCE / 2, has_failed).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_spread_query_whose_last_step_is_refused_has_failed_until_it_is_answered() -> Result<()> {
    let rig = two_nodes_and_a_table(200).await?;
    let small = rig.add_node(node_config().args(["--memory", "256MiB"])).await?.client();
    let large = rig.add_node(node_config().args(["--memory", "4GiB"])).await?.client();
    let sql = "SELECT cardinality(array_agg(repeat('x', 10000) || value || n)) \
               FROM range(20000), (SELECT sum(x + 1) AS n FROM t)";
    let refused = small.timeout(PATIENCE).sql_with_id(sql, "q").await;
    ensure!(refused.as_ref().is_err_and(|error| error.status() == Some(422)), "{refused:?}");
    let is_over = async || Ok(state(&rig, 1, Method::GET, "q").await? != JobState::Running);
    eventually("it is said to be over", PATIENCE, is_over).await?;
    for method in [Method::GET, Method::DELETE] {
        let Progress { state, failure, stages, .. } = progress(&rig, 1, method, "q").await?;
        ensure!(stages.iter().flat_map(|it| &it.tasks).all(|task| task.took_ms.is_some()));
        ensure!(state == JobState::Failed, "a refused query is said to have {state:?}");
        ensure!(failure.is_some_and(|why| why.contains("memory")));
    }
    ensure!(large.timeout(PATIENCE).sql_with_id(sql, "q").await?.lines() == ["20000"]);
    ensure!(state(&rig, 1, Method::GET, "q").await? == JobState::Succeeded);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_that_has_its_answer_is_joined_without_its_tables_and_tasks() -> Result<()> {
    let rig = two_nodes_and_a_table(200).await?;
    let sql = "SELECT random(), sum(x + 1) FROM t";
    let first = rig.node(0).client().sql_with_id(sql, "q").await?;
    let joiner = rig.add_node(node_config()).await?.client().timeout(PATIENCE / 2);
    let hold = |key| rig.proxy().trap(Match::any().node(2).key(key), Stage::BeforeStore);
    let _held = ["tables/*", "jobs/*/tasks/*", "jobs/*/out/*"].map(hold);
    let joined = joiner.sql_with_id(sql, "q").await.context("the joiner began from nothing")?;
    ensure!((&joined.versions, joined.lines()) == (&first.versions, first.lines()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_a_slow_store_a_last_step_is_finished_though_its_client_has_gone() -> Result<()> {
    let rig = two_nodes_and_a_table(200).await?;
    let (client, sql) = (rig.node(0).client().timeout(PATIENCE), "SELECT sum(x + 1) FROM t");
    let mut outputs = rig.proxy().trap(reads_of_outputs(0), Stage::BeforeStore);
    let mut answers = rig.proxy().watch(Match::any().verb(Verb::Put).key("jobs/*/answered"));
    let delay = Duration::from_millis(600);
    let latency = Latency::Uniform { least: delay, most: delay };
    rig.proxy().set_profile(Profile { latency, ..Profile::DIRECT }).await?;
    tokio::select! {
        answer = client.sql_with_id(sql, "q") => bail!("it was not held: {answer:?}"),
        _ = outputs.caught() => {}
    }
    sleep(Duration::from_secs(2)).await;
    drop(outputs);
    let answered = timeout(PATIENCE / 2, answers.next_success()).await;
    answered.context("the last step was lost with its client")?;
    ensure!(
        rig.node(1).client().timeout(PATIENCE).sql_with_id(sql, "q").await?.lines() == ["20100"]
    );
    Ok(())
}
