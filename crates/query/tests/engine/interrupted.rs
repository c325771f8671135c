//! Commits of several tables that stop after the first, and are sent again under their id.

use apiary_query::Result;
use apiary_table::Transaction;

use crate::{Node, store};

const MOVE: [&str; 2] = ["INSERT INTO a SELECT * FROM b", "DELETE FROM b"];

impl Node {
    async fn with_two_tables() -> Node {
        let node = Node::start(&store());
        node.run(&["CREATE TABLE a (x BIGINT)", "CREATE TABLE b (x BIGINT PRIMARY KEY)"]).await;
        node
    }

    async fn attempt(&self, statements: &[&str]) -> Result<Transaction> {
        let transaction = self.tables.transaction();
        transaction.set_id(Some("id"));
        for sql in statements {
            self.ask_in(&transaction, sql).await?;
        }
        Ok(transaction)
    }

    async fn send(&self, statements: &[&str]) -> Result<()> {
        commit(&self.attempt(statements).await?, usize::MAX).await
    }

    async fn both(&self) -> [String; 2] {
        let of = async |table| self.ask(&format!("SELECT x FROM {table} ORDER BY x")).await;
        [of("a").await.unwrap().join(" "), of("b").await.unwrap().join(" ")]
    }
}

/// Commits so many of its `tables`.
async fn commit(transaction: &Transaction, tables: usize) -> Result<()> {
    for table in transaction.written().iter().take(tables) {
        transaction.commit(table).await?;
    }
    Ok(())
}

fn is_partly_committed(outcome: Result<()>) -> bool {
    outcome.is_err_and(|error| error.to_string().contains("partly committed"))
}

#[tokio::test]
async fn a_second_attempt_does_not_read_its_rows_beside_those_of_the_first() {
    let statements = ["INSERT INTO a VALUES (10), (20)", "INSERT INTO b SELECT sum(x) FROM a"];
    let node = Node::with_two_tables().await;
    let first = node.attempt(&statements).await.unwrap();
    let early = node.attempt(&statements[..1]).await.unwrap();
    commit(&first, 1).await.unwrap();
    node.ask_in(&early, statements[1]).await.unwrap();
    assert!(is_partly_committed(commit(&early, 2).await));
    node.send(&statements).await.unwrap();
    assert_eq!(node.both().await, ["10 20", "30"]);
}

#[tokio::test]
async fn a_second_attempt_does_not_delete_more_rows_than_the_first_has_copied() {
    let node = Node::with_two_tables().await;
    node.run(&["INSERT INTO b VALUES (1)"]).await;
    commit(&node.attempt(&MOVE).await.unwrap(), 1).await.unwrap();
    node.run(&["INSERT INTO b VALUES (2)"]).await;
    assert!(is_partly_committed(node.send(&MOVE).await));
    assert_eq!(node.both().await, ["1", "1 2"]);
    node.run(&["DELETE FROM b WHERE x = 2"]).await;
    node.send(&MOVE).await.unwrap();
    assert_eq!(node.both().await, ["1", ""]);
}

#[tokio::test]
async fn a_later_table_that_has_refused_its_writes_can_take_them_from_a_second_attempt() {
    let statements = ["INSERT INTO a VALUES (1)", "INSERT INTO b VALUES (1)"];
    let node = Node::with_two_tables().await;
    let first = node.attempt(&statements).await.unwrap();
    node.run(&["INSERT INTO b VALUES (1)"]).await;
    assert!(is_partly_committed(commit(&first, 2).await));
    assert!(is_partly_committed(node.send(&statements).await));
    node.run(&["DELETE FROM b"]).await;
    node.send(&statements).await.unwrap();
    assert_eq!(node.both().await, ["1", "1"]);
}

#[tokio::test]
async fn an_outage_that_the_first_attempt_got_over_does_not_fail_the_second() {
    let (undone, kept) = ("DELETE FROM b WHERE x = 1", "INSERT INTO b VALUES (3)");
    let node = Node::with_two_tables().await;
    node.run(&["INSERT INTO b VALUES (1), (2)"]).await;
    for has_outage in [true, false] {
        let transaction = node.attempt(&[kept]).await.unwrap();
        let savepoint = transaction.savepoint();
        node.link.refuse(move |_, key| has_outage && key.ends_with(".parquet"));
        assert_eq!(node.ask_in(&transaction, undone).await.is_err(), has_outage);
        node.link.refuse(|_, _| false);
        transaction.roll_back_to(savepoint);
        commit(&transaction, 1).await.unwrap();
    }
    assert_eq!(node.both().await, ["", "1 2 3"]);
}

#[tokio::test]
async fn each_attempt_has_its_scratch_table_and_more_returned_rows_than_are_kept() {
    let node = Node::with_two_tables().await;
    for tables in [1, 2, 2] {
        let fill = ["CREATE TABLE s (x BIGINT)", "INSERT INTO s SELECT value FROM range(40000)"];
        let transaction = node.attempt(&fill).await.unwrap();
        let ask = async |sql| node.ask_in(&transaction, sql).await.unwrap();
        assert_eq!(ask("SELECT count(*) FROM s").await, ["40000"]);
        assert_eq!(ask("INSERT INTO a SELECT x FROM s RETURNING x").await.len(), 40_000);
        ask("DROP TABLE s").await;
        commit(&transaction, tables).await.unwrap();
    }
    assert_eq!(node.ask("SELECT count(*) FROM a").await.unwrap(), ["40000"]);
}

#[tokio::test]
#[should_panic(expected = "half applied")]
async fn a_commit_of_two_tables_ends_in_both_or_in_neither() {
    let statements = ["INSERT INTO a VALUES (1)", "INSERT INTO b VALUES (1), (2)"];
    let node = Node::with_two_tables().await;
    let first = node.attempt(&statements).await.unwrap();
    for table in first.written() {
        first.prepare(&table).await.unwrap();
    }
    node.ask("INSERT INTO b VALUES (2)").await.ok();
    commit(&first, 2).await.ok();
    node.send(&statements).await.ok();
    let [a, b] = node.both().await;
    assert_eq!(a.contains('1'), b.contains('1'), "the transaction stays half applied");
}
