//! Those who read while versions are trimmed: slow queries, other engines, and `apiary check`.

use std::time::Instant;

use apiary_lab::{Batch, Stage};
use arrow::compute::concat_batches;
use chrono::{TimeDelta, Utc};
use object_store::ObjectStoreExt;
use serde_json::json;

use crate::*;

/// Writes four batches of a hundred rows.
async fn fill(rig: &Rig) {
    for day in 1..=4 {
        let row = format!("2025-0{day}-01T00:00:00Z,{day}\n");
        let batch = Batch::csv(format!("ts,batch\n{}", row.repeat(100))).key(day.to_string());
        rig.client().write_patiently("t", &batch).await.unwrap();
    }
}

/// Empties the table, and waits until the collector has had every chance to delete its files.
async fn empty_and_trim(rig: &Rig, node: usize) {
    let client = rig.node(node).client();
    let emptied = client.sql_patiently("DELETE FROM t").await.unwrap().versions["t"];
    let before = format!("SELECT count(*) FROM t VERSION AS OF {}", emptied - 1);
    let is_refused = async || client.sql(&before).await.is_err_and(|it| it.status() == Some(404));
    eventually("the version to leave the history", is_refused).await;
    // The watermark must be raised, and then the floor pass it, seen through stale listings.
    let mut rounds = rig.proxy().watch(Match::any().verb(Verb::Put).key("hints/t/collected"));
    let trimmed = Instant::now();
    while trimmed.elapsed() < Duration::from_secs(25) {
        in_time("a round", rounds.next_success()).await;
    }
}

#[tokio::test]
async fn a_slow_query_keeps_the_files_of_its_version_until_it_ends() {
    let (rig, _) = start(2, node_config().args(["--spread", "never"]), "5 seconds").await;
    fill(&rig).await;
    until_spotless(&rig).await;
    let files = keys(&rig, "tables/t/data").await;
    // Far more than the sockets hold, so the query lasts for as long as the client dawdles.
    let sql = "SELECT batch, repeat('x', 100) FROM t CROSS JOIN generate_series(1, 5000)";
    let client = rig.node(0).client().timeout(PATIENCE);
    let request = client.request(reqwest::Method::POST, "/v1/sql").header("Accept", "text/csv");
    let mut answer = request.json(&json!({ "sql": sql })).send().await.unwrap();
    assert_eq!(answer.status(), 200);

    let mut lines = 0;
    let mut read = async |pause: Duration| {
        while let Some(chunk) = answer.chunk().await.unwrap() {
            lines += chunk.iter().filter(|&&byte| byte == b'\n').count();
            sleep(pause.mul_f64(chunk.len() as f64 / 1e6)).await;
        }
    };
    tokio::select! {
        () = read(Duration::from_secs(2)) => panic!("the query was not slow"),
        () = empty_and_trim(&rig, 1) => {}
    }
    assert!(keys(&rig, "tables/t/data").await.is_superset(&files));
    read(Duration::ZERO).await;
    assert_eq!(lines, 1 + 400 * 5_000);
    eventually("the files to go", async || keys(&rig, "tables/t/data").await.is_empty()).await;
}

#[tokio::test]
async fn a_swarm_query_keeps_its_files_although_the_node_that_took_it_has_died() {
    // Upkeep comes later, since it would make one file, and a query of one file is not handed out.
    let first_nodes = node_config().args(["--spread", "always", "--no-upkeep"]);
    let (rig, _) = start(2, first_nodes, "5 seconds").await;
    fill(&rig).await;
    let files = keys(&rig, "tables/t/data").await;
    let mut trap = rig.proxy().trap(Match::any().key("jobs/*/tasks/*"), Stage::BeforeStore);
    let mut posting = rig.proxy().watch(Match::any().node(0).verb(Verb::Put).key("board/*"));
    let taker = rig.node(0).client();
    tokio::select! {
        answer = taker.sql_with_id(ROWS_BY_BATCH, "slow") => panic!("it was not held: {answer:?}"),
        _ = in_time("the job", async { (posting.next_success().await, trap.caught().await) }) => {}
    }
    rig.nodes().iter().for_each(|node| node.kill());
    rig.add_nodes(2, node_config()).await.unwrap();

    empty_and_trim(&rig, 3).await;
    assert!(keys(&rig, "tables/t/data").await.is_superset(&files));
    trap.release().await;
    let join =
        |client: apiary_lab::Client| async move { client.sql_with_id(ROWS_BY_BATCH, "slow").await };
    let answer = rig.node(2).client().patiently(join).await.unwrap();
    assert_eq!(answer.lines(), ["1,100", "2,100", "3,100", "4,100"]);
    eventually("the files to go", async || keys(&rig, "tables/t/data").await.is_empty()).await;
}

#[tokio::test]
async fn a_clock_twenty_years_ahead_trims_nothing_early() {
    let ahead = node_config().clock(Utc::now() + TimeDelta::days(20 * 365));
    let (rig, ingest) = start(1, ahead, "30 seconds").await;
    let mut raises = rig.proxy().watch(floor_raises());
    let replaced = Instant::now();
    ingest.write(&rig.client(), 0, 10).await.unwrap();
    in_time("a trim", raises.next()).await;
    assert!(replaced.elapsed() > Duration::from_secs(30));
    until_spotless(&rig).await;
    assert_nothing_lost_or_doubled(&rig, &ingest).await;
}

#[tokio::test]
async fn other_engines_read_the_same_rows_after_trims_and_the_check_names_what_is_then_damaged() {
    let (rig, _) = start(2, node_config(), "5 seconds").await;
    let client = rig.client();
    client.sql_patiently("ALTER TABLE t ADD COLUMN id BIGINT").await.unwrap();
    for round in 0..2 {
        for id in round * 10..round * 10 + 10 {
            let insert =
                format!("INSERT INTO t (ts, batch, id) VALUES ('2026-06-01', {round}, {id})");
            client.sql_patiently(&insert).await.unwrap();
        }
        client.sql_patiently("DELETE FROM t WHERE id % 3 = 0").await.unwrap();
        until_spotless(&rig).await;
    }
    client.sql_patiently("ALTER TABLE t SET (history = '1 hour')").await.unwrap();
    client
        .sql_patiently("INSERT INTO t (ts, batch, id) VALUES ('1970-01-01', 2, 99)")
        .await
        .unwrap();

    let batches = client.sql_patiently("SELECT * FROM t").await.unwrap().batches;
    let rows = concat_batches(batches[0].schema_ref(), &batches).unwrap();
    assert_eq!(rows.num_rows(), 14);
    let ours = rig.dir().join("answer.arrows");
    std::fs::write(&ours, Batch::arrow(&rows).unwrap().body).unwrap();
    let mut python = rig.python().unwrap();
    python.args(["-c", include_str!("../writes/readers.py"), &rig.table_url("t"), "true"]);
    let output = python.arg(ours).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    rig.nodes().iter().for_each(|node| node.kill());
    let oldest = keys(&rig, "tables/t/data").await.pop_first().unwrap();
    rig.bucket().put(&oldest.as_str().into(), "PAR1".into()).await.unwrap();
    let (is_sound, report) = check(&rig).await;
    assert!(!is_sound && report.contains(&oldest), "{report}");
}
