//! Statements that fill a table from others that have idempotency keys.

use futures::future::join_all;
use reqwest::Method;

use crate::*;

/// Sends `rows` to `table`, always under the same key.
async fn send(client: &Client, table: &str, rows: &str) {
    let request = client.request(Method::POST, &format!("/v1/tables/{table}/rows"));
    let request = request.header("Idempotency-Key", "k").header("Content-Type", "text/csv");
    request.body(format!("sensor,v\n{rows}")).send().await.unwrap().error_for_status().unwrap();
}

async fn ask(client: &Client, sql: &str) -> Vec<String> {
    client.sql_patiently(sql).await.unwrap().lines()
}

/// A node whose table `t` has been sent `rows`.
async fn start_with(rows: &str) -> (Rig, Client) {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    ask(&client, "CREATE TABLE t (sensor INT, v INT)").await;
    send(&client, "t", rows).await;
    (rig, client)
}

#[tokio::test]
async fn copies_share_versions_and_each_hands_down_its_keys() {
    let rig = start(1, Profile::NEAR).await;
    let client = &rig.client();
    let copy_at_once = async |all: &str, key: &str, rule: &str| {
        ask(client, &format!("CREATE TABLE {all} (sensor INT {key}, v INT)")).await;
        let each = || (0..8).map(|n| (n, format!("{all}_{n}"), format!("{n},1")));
        join_all(each().map(async |(_, source, rows)| {
            ask(client, &format!("CREATE TABLE {source} (sensor INT, v INT)")).await;
            send(client, &source, &rows).await;
        }))
        .await;
        join_all(each().map(async |(_, source, _)| {
            ask(client, &format!("INSERT INTO {all} SELECT * FROM {source} {rule}")).await
        }))
        .await;
        let writes =
            format!("SELECT version FROM {all}$history WHERE operation IN ('WRITE', 'UPDATE')");
        let versions = ask(client, &writes).await.len();
        assert!((1..8).contains(&versions), "8 copies into {all} took {versions} versions");
        join_all(each().map(async |(n, source, rows)| {
            let back = format!(
                "CREATE OR REPLACE TABLE {source} AS SELECT * FROM {all} WHERE sensor = {n}"
            );
            ask(client, &back).await;
            send(client, &source, &rows).await;
            assert_eq!(ask(client, &format!("SELECT count(*) FROM {source}")).await, ["1"]);
        }))
        .await;
    };
    copy_at_once("plain", "", "").await;
    copy_at_once("merged", "PRIMARY KEY", "ON CONFLICT DO NOTHING").await;
}

#[tokio::test]
async fn a_copy_hands_down_keys_unless_it_fails_even_if_it_changes_no_row() {
    let (_rig, client) = start_with("1,5").await;
    ask(&client, "CREATE TABLE s (sensor INT PRIMARY KEY, v INT)").await;
    ask(&client, "INSERT INTO s VALUES (1, 0)").await;
    let refusal = client.sql_patiently("INSERT INTO s SELECT * FROM t").await;
    assert!(refusal.is_err(), "the sensor has another value");
    ask(&client, "CREATE OR REPLACE TABLE t AS FROM s").await;
    send(&client, "t", "1,5").await;
    assert_eq!(ask(&client, "SELECT v FROM t ORDER BY v").await, ["0", "5"]);

    let copy = "INSERT INTO s SELECT * FROM t WHERE v = 5 ON CONFLICT DO NOTHING";
    assert_eq!(ask(&client, copy).await, ["0"]);
    ask(&client, "CREATE OR REPLACE TABLE t AS FROM s").await;
    send(&client, "t", "1,5").await;
    assert_eq!(ask(&client, "SELECT v FROM t").await, ["0"]);
}

#[tokio::test]
#[should_panic(expected = "the replay has added nothing")]
async fn a_replay_fills_a_table_that_was_remade_from_a_partial_copy() {
    let (_rig, client) = start_with("1,5\n2,6").await;
    ask(&client, "CREATE TABLE s (sensor INT, v INT)").await;
    ask(&client, "INSERT INTO s SELECT * FROM t WHERE sensor = 1").await;
    ask(&client, "CREATE OR REPLACE TABLE t AS FROM s").await;
    send(&client, "t", "1,5\n2,6").await;
    let left_out = ask(&client, "SELECT v FROM t WHERE sensor = 2").await;
    assert_eq!(left_out, ["6"], "the replay has added nothing");
}

#[tokio::test]
#[should_panic(expected = "it counts twice")]
async fn a_key_outlasts_a_replacement_by_way_of_distinct_whole_readings() {
    let (_rig, client) = start_with("1,5").await;
    ask(&client, "CREATE TABLE s AS SELECT DISTINCT v FROM t").await;
    ask(&client, "CREATE OR REPLACE TABLE t AS SELECT 1 AS sensor, v FROM s").await;
    send(&client, "t", "1,5").await;
    assert_eq!(ask(&client, "SELECT count(*) FROM t").await, ["1"], "it counts twice");
}
