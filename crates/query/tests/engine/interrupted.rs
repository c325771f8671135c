//! Commits of several tables that stop midway, and are sent again under their id.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_bucket::Verb;
use apiary_bucket::sim::SimStore;
use apiary_query::Result;
use apiary_table::Transaction;
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use crate::{Node, store};

const MOVE: [&str; 2] = ["INSERT INTO a SELECT * FROM b", "DELETE FROM b"];
/// How many requests of a commit of two tables prepare both, and how many decide it.
const PREPARED: usize = 2;
const DECIDED: usize = 3;

impl Node {
    async fn with_two_tables(store: &SimStore) -> Node {
        let node = Node::start(store);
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
        Ok(self.attempt(statements).await?.commit().await?)
    }

    /// Begins a commit, of which only so many `requests` reach the bucket until the link is healed.
    async fn send_up_to(
        &self,
        statements: &[&str],
        requests: usize,
    ) -> JoinHandle<apiary_table::Result<()>> {
        let (transaction, stopped) =
            (self.attempt(statements).await.unwrap(), Arc::new(Notify::new()));
        let (mut sent, stop) = (BTreeSet::new(), stopped.clone());
        self.link.hold_back(move |verb, key| {
            let is_request = verb == Verb::Put && key.starts_with("lanes/");
            if is_request && sent.len() < requests {
                sent.insert(key.to_owned());
            }
            (is_request && !sent.contains(key)).then(|| stop.notify_one()).is_some()
        });
        let commit = tokio::spawn(async move { transaction.commit().await });
        stopped.notified().await;
        commit
    }

    async fn both(&self) -> [String; 2] {
        let of = async |table| self.ask(&format!("SELECT x FROM {table} ORDER BY x")).await;
        [of("a").await.unwrap().join(" "), of("b").await.unwrap().join(" ")]
    }
}

async fn two_nodes() -> (Node, Node) {
    let store = store();
    (Node::with_two_tables(&store).await, Node::start(&store))
}

#[tokio::test]
async fn a_second_attempt_does_not_read_its_rows_beside_those_of_the_first() {
    let statements = ["INSERT INTO a VALUES (10), (20)", "INSERT INTO b SELECT sum(x) FROM a"];
    let (first, node) = two_nodes().await;
    let early = node.attempt(&statements[..1]).await.unwrap();
    let _commit = first.send_up_to(&statements, DECIDED).await;
    node.ask_in(&early, statements[1]).await.unwrap();
    early.commit().await.unwrap();
    assert_eq!(node.both().await, ["10 20", "30"]);
    node.send(&statements).await.unwrap();
    assert_eq!(node.both().await, ["10 20", "30"]);
}

#[tokio::test]
async fn a_second_attempt_does_not_delete_more_rows_than_the_first_has_copied() {
    let (first, node) = two_nodes().await;
    node.run(&["INSERT INTO b VALUES (1)"]).await;
    let _commit = first.send_up_to(&MOVE, DECIDED).await;
    node.run(&["INSERT INTO b VALUES (2)"]).await;
    node.send(&MOVE).await.unwrap();
    assert_eq!(node.both().await, ["1", "2"]);
}

#[tokio::test]
async fn a_later_table_that_refuses_its_writes_keeps_them_from_the_first_too() {
    let statements = ["INSERT INTO a VALUES (1)", "INSERT INTO b VALUES (1)"];
    let node = Node::with_two_tables(&store()).await;
    let first = node.attempt(&statements).await.unwrap();
    node.run(&["INSERT INTO b VALUES (1)"]).await;
    assert!(matches!(first.commit().await, Err(apiary_table::Error::DuplicateKey(_))));
    node.run(&["DELETE FROM b"]).await;
    assert!(node.send(&statements).await.unwrap_err().to_string().contains("was refused"));
    assert_eq!(node.both().await, ["", ""]);
}

#[tokio::test]
async fn tables_are_made_altered_and_dropped_together() {
    let statements = [
        "DROP TABLE IF EXISTS a0",
        "CREATE TABLE z (x BIGINT)",
        "INSERT INTO z VALUES (7)",
        "CREATE VIEW c AS SELECT x FROM z",
        "ALTER TABLE a ADD PRIMARY KEY (x)",
        "DROP TABLE b",
    ];
    let (first, node) = two_nodes().await;
    let _commit = first.send_up_to(&statements, 6).await;
    assert_eq!(node.ask("SELECT x FROM c").await.unwrap(), ["7"]);
    assert!(node.ask("SELECT x FROM b").await.is_err());
    assert!(node.ask("INSERT INTO a VALUES (1), (1)").await.is_err());
    node.send(&statements).await.unwrap();
    assert_eq!(node.ask("SELECT x FROM c").await.unwrap(), ["7"]);
}

#[tokio::test]
async fn an_outage_that_the_first_attempt_got_over_does_not_fail_the_second() {
    let (undone, kept) = ("DELETE FROM b WHERE x = 1", "INSERT INTO b VALUES (3)");
    let node = Node::with_two_tables(&store()).await;
    node.run(&["INSERT INTO b VALUES (1), (2)"]).await;
    for has_outage in [true, false] {
        let transaction = node.attempt(&[kept]).await.unwrap();
        let savepoint = transaction.savepoint();
        node.link.refuse(move |_, key| has_outage && key.ends_with(".parquet"));
        assert_eq!(node.ask_in(&transaction, undone).await.is_err(), has_outage);
        node.link.refuse(|_, _| false);
        transaction.roll_back_to(savepoint);
        transaction.commit().await.unwrap();
    }
    assert_eq!(node.both().await, ["", "1 2 3"]);
}

#[tokio::test]
async fn each_attempt_has_its_scratch_table_and_its_returned_rows() {
    let fill = ["CREATE TABLE s (x BIGINT)", "INSERT INTO s SELECT value FROM range(40000)"];
    let copy = "INSERT INTO a SELECT x FROM s RETURNING x";
    let end = ["INSERT INTO b SELECT max(x) FROM s", "DROP TABLE s"];
    for requests in [0, 1, DECIDED] {
        let (first, node) = two_nodes().await;
        let _commit = first.send_up_to(&[&fill[..], &[copy], &end].concat(), requests).await;
        for _attempt in 0..2 {
            let transaction = node.attempt(&fill).await.unwrap();
            let ask = async |sql| node.ask_in(&transaction, sql).await.unwrap();
            assert_eq!(ask("SELECT count(*) FROM s").await, ["40000"]);
            assert_eq!(ask(copy).await.len(), 40_000);
            for sql in end {
                ask(sql).await;
            }
            transaction.commit().await.unwrap();
        }
        assert_eq!(node.ask("SELECT count(*) FROM a").await.unwrap(), ["40000"]);
        assert_eq!(node.ask("SELECT x FROM b").await.unwrap(), ["39999"]);
    }
}

#[tokio::test]
async fn a_commit_of_two_tables_ends_in_both_or_in_neither() {
    let statements = ["INSERT INTO a VALUES (1)", "INSERT INTO b VALUES (1), (2)"];
    for requests in [1, PREPARED, DECIDED] {
        let (first, node) = two_nodes().await;
        let commit = first.send_up_to(&statements, requests).await;
        let rival = node.ask("INSERT INTO b VALUES (2)").await;
        first.link.heal();
        let outcome = commit.await.unwrap();
        assert_eq!(node.send(&statements).await.is_ok(), outcome.is_ok());
        let [a, b] = node.both().await;
        assert_eq!(a.contains('1'), b.contains('1'), "the transaction stays half applied");
        assert_eq!([a.contains('1'), outcome.is_ok(), rival.is_err()], [requests == DECIDED; 3]);
    }
}

const TAKE: &str = "DELETE FROM b RETURNING x";

#[tokio::test]
async fn a_resend_is_told_the_rows_of_the_attempt_that_committed() {
    for others in [&[][..], &["INSERT INTO a VALUES (0)"]] {
        let (first, node) = two_nodes().await;
        node.run(&["INSERT INTO b VALUES (1)"]).await;
        let _commit = first.send_up_to(&[others, &[TAKE]].concat(), 0).await;
        node.run(&["UPDATE b SET x = 2"]).await;
        for _ in 0..2 {
            let attempt = node.attempt(others).await.unwrap();
            assert_eq!(node.ask_in(&attempt, TAKE).await.unwrap(), ["2"]);
            attempt.commit().await.unwrap();
        }
    }
}

#[tokio::test]
async fn an_overtaken_attempt_is_not_confirmed_in_rows_that_it_never_took() {
    let node = Node::with_two_tables(&store()).await;
    node.run(&["INSERT INTO b VALUES (1)"]).await;
    let first = node.attempt(&[TAKE]).await.unwrap();
    node.run(&["INSERT INTO b VALUES (2)"]).await;
    let second = node.attempt(&[TAKE]).await.unwrap();
    first.commit().await.unwrap();
    assert!(matches!(second.commit().await, Err(apiary_table::Error::Overtaken)));
    let third = node.attempt(&[]).await.unwrap();
    assert_eq!(node.ask_in(&third, TAKE).await.unwrap(), ["1"]);
    third.commit().await.unwrap();
    assert_eq!(node.both().await, ["", "2"]);
}

#[tokio::test]
async fn counts_are_kept_beside_many_returned_rows() {
    let node = Node::with_two_tables(&store()).await;
    for _ in 0..2 {
        let fill = "INSERT INTO a SELECT value FROM range(40000) RETURNING x";
        let attempt = node.attempt(&[fill]).await.unwrap();
        assert_eq!(node.ask_in(&attempt, "INSERT INTO b VALUES (1)").await.unwrap(), ["1"]);
        attempt.commit().await.unwrap();
    }
}

#[tokio::test]
async fn a_resend_is_told_returned_rows_of_any_size() {
    let node = Node::with_two_tables(&store()).await;
    node.run(&["INSERT INTO b SELECT value FROM range(40000)"]).await;
    for _ in 0..2 {
        let attempt = node.attempt(&[]).await.unwrap();
        let rows = node.ask_in(&attempt, TAKE).await.unwrap();
        assert_eq!(rows.len(), 40_000, "the resend is told other rows");
        attempt.commit().await.unwrap();
    }
}

#[tokio::test]
async fn a_resend_finds_each_reply_in_its_page_or_is_told_that_it_is_lost() {
    let store = store();
    let node = Node::with_two_tables(&store).await;
    node.run(&["INSERT INTO b SELECT value FROM range(90000)"]).await;
    let take = |below| format!("DELETE FROM b WHERE x < {below} RETURNING x");
    let mut told = Vec::new();
    for _ in 0..2 {
        let (attempt, mut replies) = (node.attempt(&[]).await.unwrap(), Vec::new());
        for below in [3, 40_000, 40_001, 80_000, 80_000, 80_002] {
            let savepoint = attempt.savepoint();
            replies.push(node.ask_in(&attempt, &take(90_000)).await.unwrap());
            attempt.roll_back_to(savepoint);
            replies.push(node.ask_in(&attempt, &take(below)).await.unwrap());
        }
        attempt.commit().await.unwrap();
        told.push(replies);
    }
    assert!(told[0] == told[1], "the resend is told other rows");
    let pages = store.contents("statements/").into_keys().filter(|it| it.ends_with(".replies"));
    pages.for_each(|key| store.damage(&key, None));
    let error = node.attempt(&[&take(90_000)]).await.unwrap_err();
    assert!(error.to_string().contains("has been committed"), "{error}");
}

#[tokio::test]
async fn a_row_is_not_taken_for_stored_while_a_decided_commit_deletes_it() {
    let (first, node) = two_nodes().await;
    node.run(&["INSERT INTO b VALUES (1)"]).await;
    let commit = first.send_up_to(&MOVE, DECIDED).await;
    let fill = |mut append: apiary_table::Append| async move {
        let column = Arc::new(arrow::array::Int64Array::from(vec![1]));
        let rows =
            arrow::array::RecordBatch::try_new(append.definition().schema.clone(), vec![column]);
        append.on_match(apiary_table::OnMatch::Replace);
        append.push(rows.unwrap()).await.map(|()| append)
    };
    let b = apiary_table::TableName::parse("b").unwrap();
    node.tables.ingest(&b, None, fill).await.unwrap();
    first.link.heal();
    commit.await.unwrap().unwrap();
    assert_eq!(node.both().await, ["1", "1"]);
}
