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
