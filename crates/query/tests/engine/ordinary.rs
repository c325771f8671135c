//! Ordinary SQL that DataFusion refuses, in ways that the verdicts cannot judge.

use crate::{Node, store};

#[tokio::test]
async fn a_column_keeps_its_name_however_often_it_is_listed() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (id INT, v INT)", "INSERT INTO t VALUES (1, 5), (2, 4)"]).await;
    for (sql, names, first_row) in [
        ("SELECT *, id FROM t ORDER BY v", "id v id", "2 4 2"),
        ("SELECT id, id FROM t ORDER BY 1", "id id", "1 1"),
        ("SELECT v AS a, id AS a, id FROM t ORDER BY id", "a a id", "5 1 1"),
        ("SELECT * FROM (SELECT *, -id AS id FROM t) twice ORDER BY v", "id v id", "2 4 -2"),
        ("SELECT id, -sum(v) FROM t GROUP BY id ORDER BY 2", "id (- sum(t.v))", "1 -5"),
    ] {
        let schema = node.execute(sql).await.unwrap().schema;
        assert_eq!(Vec::from_iter(schema.fields().iter().map(|it| &**it.name())).join(" "), names);
        assert_eq!(node.ask(sql).await.unwrap()[0], first_row, "{sql}");
    }
}

#[tokio::test]
async fn a_repeated_name_can_be_used_once_the_first_column_has_another() {
    let node = Node::start(&store());
    for sql in [
        "SELECT (SELECT g FROM (SELECT 1 AS g, 2 AS g) z(c)) FROM (VALUES (3)) t(g)",
        "WITH z(c) AS (SELECT 1 AS g, 2 AS g) SELECT (SELECT g FROM z) FROM (VALUES (3)) t(g)",
    ] {
        assert_eq!(node.ask(sql).await.unwrap(), ["2"], "{sql}");
    }
}

#[tokio::test]
async fn a_series_does_not_vanish_when_its_end_is_out_of_range() {
    let node = Node::start(&store());
    let from = "FROM (VALUES (TIMESTAMP '2025-01-01', TIMESTAMP '2425-01-01')) t(first, last)";
    let series = "generate_series(first, last, INTERVAL '200 years')";
    for sql in [format!("SELECT n {from}, {series} s(n)"), format!("SELECT {series} {from}")] {
        let refusal = node.ask(&sql).await.expect_err(&sql).to_string().to_lowercase();
        assert!(refusal.contains("overflow") || refusal.contains("range"), "{refusal}");
    }
}

#[tokio::test]
async fn an_insert_takes_defaults_and_columns_of_one_name() {
    let node = Node::start(&store());
    node.run(&[
        "CREATE TABLE t (k INT NOT NULL, v INT)",
        "INSERT INTO t VALUES (1, DEFAULT), (2, 7)",
        "INSERT INTO t SELECT k + 2 AS k, k FROM t",
    ])
    .await;
    assert!(node.ask("INSERT INTO t VALUES (DEFAULT, 1)").await.is_err());
    let rows = node.ask("SELECT * FROM t ORDER BY k").await.unwrap();
    assert_eq!(rows, ["1 NULL", "2 7", "3 1", "4 2"]);
}

#[tokio::test]
async fn the_column_of_a_series_may_still_be_called_value() {
    let node = Node::start(&store());
    for sql in [
        "SELECT value AS n FROM generate_series(1, 2) n ORDER BY n",
        "SELECT n.value AS n FROM generate_series(1, 2) n, (SELECT 1) one ORDER BY n",
    ] {
        assert_eq!(node.ask(sql).await.unwrap(), ["1", "2"], "{sql}");
    }
}
