//! Statements that change a table, while others change it first.

use std::pin::pin;
use std::sync::Arc;

use apiary_bucket::Verb;
use apiary_query::{ErrorKind, Quarantine, Request, Result, Spreading};
use apiary_swarm::jobs::Fault;
use async_trait::async_trait;
use tokio::sync::Notify;

use crate::{Node, cells, store};

impl Node {
    pub(crate) async fn run(&self, statements: &[&str]) {
        for sql in statements {
            self.ask(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
        }
    }

    /// Holds this node's tickets back from now on. The future ends when there is a first.
    fn hold_tickets(&self) -> impl Future<Output = ()> + use<> {
        let struck = Arc::new(Notify::new());
        let notify = Arc::clone(&struck);
        self.link.hold_back(move |verb, key| {
            let is_ticket = verb == Verb::Put && key.starts_with("lanes/t/");
            if is_ticket {
                notify.notify_one();
            }
            is_ticket
        });
        async move { struck.notified().await }
    }

    /// Sends `sql`, whose commit reaches the ledger only after `rival` has run all of `meanwhile`.
    pub(crate) async fn ask_late(
        &self,
        sql: &str,
        rival: &Node,
        meanwhile: &[&str],
    ) -> Result<Vec<String>> {
        let held = self.hold_tickets();
        let overtake = async {
            held.await;
            rival.run(meanwhile).await;
            self.link.heal();
        };
        let mut answer = pin!(self.ask(sql));
        tokio::select! {
            biased;
            () = overtake => answer.await,
            answer = &mut answer => panic!("{sql} was answered without a commit: {answer:?}"),
        }
    }

    pub(crate) async fn ask_as(&self, id: &str, sql: &str) -> Result<Vec<Vec<String>>> {
        let request = Request { sql: sql.into(), query_id: Some(id.into()), ..Request::default() };
        cells(self.engine.execute(request).await?).await
    }

    /// Sends `sql`, and gives up on it when all but its commit is done.
    async fn abandon(&self, id: &str, sql: &str) {
        tokio::select! {
            biased;
            () = self.hold_tickets() => {}
            outcome = self.ask_as(id, sql) => panic!("it was answered: {outcome:?}"),
        }
    }

    pub(crate) fn spreading(mut self, spreading: Spreading) -> Node {
        let (engine, member) = (self.engine.clone(), self.tables.member().clone());
        self.engine = engine.in_swarm(member, spreading, Arc::new(NoQuarantine), None).0;
        self
    }
}

struct NoQuarantine;

#[async_trait]
impl Quarantine for NoQuarantine {
    async fn run(&self, _: Vec<u8>) -> std::result::Result<Vec<u8>, Fault> {
        Err(Fault::Node("no task of these tests is suspect".into()))
    }
}

fn two_nodes() -> (Node, Node) {
    let store = store();
    (Node::start(&store), Node::start(&store))
}

#[tokio::test]
async fn a_delete_that_loses_a_file_takes_what_its_condition_selects_in_the_newer_version() {
    for (condition, count, left) in [
        ("x <> (SELECT max(x) FROM t)", "2", &["3"][..]),
        ("x NOT IN (SELECT max(x) FROM t GROUP BY x % 2)", "1", &["2", "3"]),
        (
            "x NOT IN (SELECT x FROM (SELECT x, rank() OVER (ORDER BY x DESC) r FROM t) WHERE r = 1)",
            "2",
            &["3"],
        ),
        ("ts > now()", "1", &["2", "3"]),
        ("x % 2 = 1", "2", &["2"]),
    ] {
        let (slow, rival) = two_nodes();
        rival
            .run(&[
                "CREATE TABLE t (x INT, ts TIMESTAMP)",
                "INSERT INTO t VALUES (0, '2020-01-01'), (1, '2200-01-01'), (2, '2020-01-01')",
            ])
            .await;
        let meanwhile = ["INSERT INTO t VALUES (3, now())", "DELETE FROM t WHERE x = 0"];
        let sql = format!("DELETE FROM t WHERE {condition}");
        assert_eq!(slow.ask_late(&sql, &rival, &meanwhile).await.unwrap(), [count], "{sql}");
        assert_eq!(rival.ask("SELECT x FROM t ORDER BY x").await.unwrap(), left, "{sql}");
    }
}

#[tokio::test]
async fn a_delete_takes_a_condition_on_the_age_of_a_row() {
    let node = Node::start(&store());
    let rows = "INSERT INTO t VALUES ('2020-01-01'), ('2200-01-01')";
    node.run(&["CREATE TABLE t (ts TIMESTAMP)", rows]).await;
    let sql = "DELETE FROM t WHERE now() - ts > INTERVAL '30 days'";
    assert_eq!(node.ask(sql).await.unwrap(), ["1"]);
}

#[tokio::test]
async fn a_drop_without_an_id_that_lands_late_spares_the_next_table() {
    let (slow, rival) = two_nodes();
    rival.run(&["CREATE TABLE t (x INT)"]).await;
    let again = ["DROP TABLE t", "CREATE TABLE t (x INT)", "INSERT INTO t VALUES (1)"];
    let refusal = slow.ask_late("DROP TABLE t", &rival, &again).await.unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::NotFound);
    slow.ask_late("DROP TABLE IF EXISTS t", &rival, &again).await.unwrap();
    assert_eq!(rival.ask("SELECT x FROM t").await.unwrap(), ["1"]);
}

#[tokio::test]
async fn a_statement_that_is_sent_again_spares_the_table_that_has_replaced_its_own() {
    for (sql, is_refused) in [
        ("INSERT INTO t VALUES (2)", true),
        ("DELETE FROM t", true),
        ("ALTER TABLE t ADD COLUMN y INT", true),
        ("ALTER TABLE IF EXISTS t ADD COLUMN y INT", false),
        ("DROP TABLE t", true),
        ("DROP TABLE IF EXISTS t", false),
    ] {
        let (first, other) = two_nodes();
        other.run(&["CREATE TABLE t (x INT)"]).await;
        first.abandon("id", sql).await;
        other.run(&["DROP TABLE t", "CREATE TABLE t (x INT)", "INSERT INTO t VALUES (1)"]).await;
        assert_eq!(other.ask_as("id", sql).await.is_err(), is_refused, "{sql}");
        assert_eq!(other.ask("SELECT * FROM t").await.unwrap(), ["1"], "{sql}");
    }
}

#[tokio::test]
async fn an_insert_that_joins_its_job_puts_each_value_in_the_column_that_it_names() {
    let widen = ["ALTER TABLE t ADD COLUMN more INT"];
    let remake = ["DROP TABLE t", "CREATE TABLE t (high INT, low INT)"];
    for (columns, change, rows) in [
        ("(low, high)", &widen[..], &["2 3"][..]),
        ("", &widen, &["2 3"]),
        ("(low, high)", &remake, &[]),
    ] {
        let (first, other) = two_nodes();
        other.run(&["CREATE TABLE t (low INT, high INT)", "CREATE TABLE s (x INT)"]).await;
        other.run(&["INSERT INTO s VALUES (1)", "INSERT INTO s VALUES (2)"]).await;
        let (first, other) =
            (first.spreading(Spreading::Always), other.spreading(Spreading::Always));
        let sql = format!("INSERT INTO t {columns} SELECT min(x + 1), max(x + 1) FROM s");
        first.abandon("id", &sql).await;
        other.run(change).await;
        let outcome = other.ask_as("id", &sql).await;
        assert_eq!(outcome.is_err(), rows.is_empty(), "{sql}: {outcome:?}");
        assert_eq!(other.ask("SELECT low, high FROM t").await.unwrap(), rows, "{sql}");
    }
}

#[tokio::test]
async fn a_column_that_a_rival_adds_first_is_no_error_with_if_not_exists() {
    let (slow, rival) = two_nodes();
    rival.run(&["CREATE TABLE t (x INT)", "INSERT INTO t VALUES (1)"]).await;
    let both = "ALTER TABLE t ADD COLUMN IF NOT EXISTS y INT, ADD COLUMN z INT";
    slow.ask_late(both, &rival, &["ALTER TABLE t ADD COLUMN y INT"]).await.unwrap();
    assert_eq!(rival.ask("SELECT * FROM t").await.unwrap(), ["1 NULL NULL"]);
}

#[tokio::test]
async fn months_and_years_of_keeping_are_as_long_as_any_and_are_shown_as_days() {
    let node = Node::start(&store());
    for (length, shown) in [
        ("1 month", "31 days"),
        ("2months 1min", "62 days 1 minute"),
        ("1year 6 months", "552 days"),
        ("400 DAYS", "400 days"),
        ("2 weeks", "14 days"),
        ("1h 30m", "1 hour 30 minutes"),
        ("2 seconds 5 millis", "2 seconds 5 millis"),
    ] {
        let create = format!("CREATE TABLE t (x INT) WITH (retention = '{length}')");
        node.run(&["DROP TABLE IF EXISTS t", &create]).await;
        let statement = node.ask("SHOW CREATE TABLE t").await.unwrap().concat();
        assert!(statement.contains(&format!("(retention = '{shown}'")), "{statement}");
    }
}

#[tokio::test]
async fn a_unit_that_could_be_minutes_or_months_is_refused_with_both_spellings() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (x INT)"]).await;
    for (sql, advice) in [
        ("CREATE TABLE u (x INT) WITH (retention = '1m')", "'1 minutes' or '1 months'"),
        ("ALTER TABLE t SET (HISTORY = '6 M')", "'6 minutes' or '6 months'"),
        ("ALTER TABLE t SET (key_retention = '1y6m 2d')", "'1y6 minutes 2d' or '1y6 months 2d'"),
    ] {
        let refusal = node.ask(sql).await.unwrap_err().to_string();
        assert!(refusal.contains(advice), "{refusal}");
    }
}
