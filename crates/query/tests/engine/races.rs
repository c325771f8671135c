//! Statements whose table is changed while they are under way.

use std::time::Duration;

use apiary_bucket::Env;
use apiary_bucket::sim::SimStore;
use apiary_exec::error::Retry;
use apiary_query::{ErrorKind, Request, Result};
use apiary_table::{Snapshot, TableName};

use crate::{Node, store};

const CHANGES: [&str; 3] = [
    "ALTER TABLE t RENAME COLUMN other TO another",
    "ALTER TABLE t ALTER COLUMN other TYPE BIGINT",
    "ALTER TABLE t DROP COLUMN other",
];

/// Sends `sql`, and has another node make `change` when that first asks for a key that begins with `moment`.
/// It is sent a second time if its client is told to.
async fn overtaken(
    sql: &str,
    id: Option<&str>,
    moment: &'static str,
    change: &str,
) -> (Result<()>, Node) {
    let store = store();
    let (node, rival) = (Node::start(&store), Node::start(&store));
    rival.run(&["CREATE TABLE t (id INT, other INT)", "INSERT INTO t VALUES (1, 0)"]).await;
    let send = async || {
        let request =
            Request { sql: sql.into(), query_id: id.map(Into::into), ..Request::default() };
        node.engine.execute(request).await.map(drop)
    };
    let mut is_armed = true;
    node.link.pause_before(move |_, key| key.starts_with(moment) && std::mem::take(&mut is_armed));
    let overtake = async {
        node.link.paused().await;
        rival.run(&[change]).await;
        node.link.resume();
    };
    match tokio::join!(send(), overtake).0 {
        Err(error) if error.kind() == ErrorKind::Overloaded => (send().await, rival),
        outcome => (outcome, rival),
    }
}

#[tokio::test]
async fn a_change_of_columns_does_not_pass_for_a_drop() {
    let definition = "SHOW CREATE TABLE t";
    for (sql, question, effect) in [
        ("INSERT INTO t (id) VALUES (2)", "SELECT sum(id) FROM t", "3"),
        ("UPDATE t SET id = 7", "SELECT id FROM t", "7"),
        ("DELETE FROM t", "SELECT count(*) FROM t", "0"),
        ("DROP TABLE IF EXISTS t", definition, "does not exist"),
        ("ALTER TABLE IF EXISTS t ADD COLUMN battery INT", definition, "battery"),
        ("ALTER TABLE IF EXISTS t ADD PRIMARY KEY (id)", definition, "PRIMARY KEY"),
        ("ALTER TABLE IF EXISTS t RENAME COLUMN id TO sensor", definition, "sensor"),
    ] {
        let moments = [(Some("id"), "statements/"), (Some("id"), "lanes/t/"), (None, "lanes/t/")];
        for ((id, moment), change) in moments.into_iter().zip(CHANGES) {
            let (outcome, node) = overtaken(sql, id, moment, change).await;
            assert_eq!(outcome, Ok(()), "{sql} at {moment}");
            let seen = node.ask(question).await.map_or_else(|it| it.to_string(), |it| it.concat());
            assert!(seen.contains(effect), "{sql} at {moment}: {seen}");
        }
    }
}

#[tokio::test]
async fn if_exists_does_not_excuse_a_statement_whose_table_is_replaced() {
    let (drop, replace) =
        ("DROP TABLE IF EXISTS t", "CREATE OR REPLACE TABLE t AS SELECT * FROM t");
    let (outcome, node) = overtaken(drop, None, "lanes/t/", replace).await;
    assert_eq!(outcome, Ok(()));
    assert_eq!(node.ask("SELECT * FROM t").await.unwrap_err().kind(), ErrorKind::NotFound);
    let (outcome, _) = overtaken(drop, Some("id"), "statements/", replace).await;
    assert_eq!(outcome.unwrap_err().kind(), ErrorKind::Conflict);
}

const WRITES_THAT_READ_U: [&str; 3] = [
    "UPDATE t SET n = (SELECT sum(n) FROM u)",
    "DELETE FROM t WHERE n IN (SELECT n FROM u)",
    "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = (SELECT sum(n) FROM u)",
];

/// Makes `t` and `u`, and returns `u` with the key of its one file.
async fn with_short_history(node: &Node) -> (Snapshot, String) {
    node.run(&[
        "CREATE TABLE t (id INT PRIMARY KEY, n INT)",
        "CREATE TABLE u (n INT) WITH (history = '5 seconds')",
        "INSERT INTO u VALUES (1), (2)",
    ])
    .await;
    let u = node.tables.snapshot(&TableName::parse("u").unwrap()).await.unwrap();
    let file = u.files().next().unwrap().key.clone();
    (u, file)
}

async fn until_collected(store: &SimStore, node: &Node, file: &str) {
    for round in (0..).take_while(|_| !store.contents(file).is_empty()) {
        assert!(round < 200, "the file was not collected");
        node.run(&["UPDATE u SET n = n + 1"]).await;
        store.pass(Duration::from_secs(5));
        node.tables.collect(&TableName::parse("u").unwrap()).await.unwrap();
    }
}

#[tokio::test]
async fn a_write_that_outlasts_the_history_of_what_it_reads_starts_again() {
    for sql in WRITES_THAT_READ_U {
        let store = store();
        let (node, rival) = (Node::start(&store), Node::start(&store));
        let (stale, file) = with_short_history(&rival).await;
        until_collected(&store, &rival, &file).await;
        // Each attempt is given the old version, as if its node had been paused after reading the ledger.
        let request = Request { sql: sql.into(), snapshots: vec![stale], ..Request::default() };
        let error = node.engine.execute(request).await.map(drop).unwrap_err();
        assert_eq!(error.retry(), Some(&Retry::Outlasted), "{sql}: {error}");
    }
}

#[tokio::test]
async fn a_write_that_is_paused_beyond_the_history_of_what_it_reads_succeeds() {
    for sql in WRITES_THAT_READ_U {
        let (store, env) = (store(), Env::system());
        let (node, rival) = (Node::start(&store), Node::start(&store));
        let (_, file) = with_short_history(&rival).await;
        let mut awaited = Some(file.clone());
        node.link.pause_before(move |_, key| awaited.take_if(|it| it == key).is_some());
        let collect = async {
            node.link.paused().await;
            until_collected(&store, &rival, &file).await;
            node.link.resume();
        };
        let began = env.now();
        if let (Err(error), ()) = tokio::join!(node.ask(sql), collect) {
            // On a starved machine the pause passes the time after which a request rightly fails.
            let has_timed_out = env.since(began) >= Duration::from_secs(15);
            assert!(has_timed_out && error.kind() == ErrorKind::Unavailable, "{sql}: {error}");
            assert_ne!(error.retry(), Some(&Retry::Outlasted), "{sql}: {error}");
        }
    }
}
