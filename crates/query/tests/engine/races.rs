//! Statements whose table is changed while they are under way.

use std::time::Duration;

use apiary_exec::error::Retry;
use apiary_query::{ErrorKind, Request, Result};
use apiary_table::TableName;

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

#[tokio::test]
async fn a_write_that_outlasts_the_history_of_what_it_reads_starts_again() {
    for sql in [
        "UPDATE t SET n = (SELECT sum(n) FROM u)",
        "DELETE FROM t WHERE n IN (SELECT n FROM u)",
        "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = (SELECT sum(n) FROM u)",
    ] {
        let (store, u) = (store(), TableName::parse("u").unwrap());
        let (node, rival) = (Node::start(&store), Node::start(&store));
        rival
            .run(&[
                "CREATE TABLE t (id INT PRIMARY KEY, n INT)",
                "CREATE TABLE u (n INT) WITH (history = '5 seconds')",
                "INSERT INTO u VALUES (1), (2)",
            ])
            .await;
        let stale = rival.tables.snapshot(&u).await.unwrap();
        let file = stale.files().next().unwrap().key.clone();
        for round in (0..).take_while(|_| !store.contents(&file).is_empty()) {
            assert!(round < 200, "the file was not collected");
            rival.run(&["UPDATE u SET n = n + 1"]).await;
            store.pass(Duration::from_secs(5));
            rival.tables.collect(&u).await.unwrap();
        }
        // Each attempt is given the old version, as if its node had been paused after reading the ledger.
        let request = Request { sql: sql.into(), snapshots: vec![stale], ..Request::default() };
        let error = node.engine.execute(request).await.map(drop).unwrap_err();
        assert_eq!(error.retry(), Some(&Retry::Outlasted), "{sql}: {error}");
    }
}
