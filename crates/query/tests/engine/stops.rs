//! What stopping one sending of a statement does to others under the same id.

use std::time::Duration;

use apiary_query::{ErrorKind, Limits, Request, Result, Sender, Spreading};
use apiary_swarm::running::{READERS_PREFIX, Viewer};

use crate::{Node, cells, store};

const SOON: Option<Duration> = Some(Duration::from_millis(200));

impl Node {
    async fn ask_with_token(
        &self,
        (token, longest): (&str, Option<Duration>),
        id: &str,
        sql: &str,
    ) -> Result<Vec<Vec<String>>> {
        let sender = Some(Sender {
            viewer: Viewer { token: Some(token.into()), is_admin: false },
            limits: Limits { longest, most_bytes: None },
            door: "http",
            pid: None,
        });
        let request =
            Request { sql: sql.into(), query_id: Some(id.into()), sender, ..Request::default() };
        cells(self.engine.execute(request).await?).await
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_is_stopped_before_it_has_claimed_its_id_is_applied_by_no_other_attempt() {
    let store = store();
    let (slow, other) = (Node::start(&store), Node::start(&store));
    other.run(&["CREATE TABLE t (x BIGINT)"]).await;
    slow.link.hold_back(|_, key| key.contains("/t/"));
    let insert = "INSERT INTO t VALUES (1)";
    let stopped = slow.ask_with_token(("anna", SOON), "w", insert).await;
    assert_eq!(stopped.unwrap_err().kind(), ErrorKind::OverLimit);
    let late = other.ask_with_token(("anna", None), "w", insert).await;
    assert_eq!(late.unwrap_err().kind(), ErrorKind::Cancelled);
    assert_eq!(other.ask("SELECT count(*) FROM t").await.unwrap(), ["0"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_limit_of_one_token_does_not_stop_what_another_has_sent_under_the_same_id() {
    let readers_id = format!("{READERS_PREFIX}q");
    for (id, sql, told, answer) in [
        (&*readers_id, "SELECT sum(x + 1) FROM t", ErrorKind::OverLimit, "5"),
        ("w", "INSERT INTO t SELECT x + 1 FROM t", ErrorKind::Unavailable, "2"),
    ] {
        let store = store();
        let node = Node::start(&store).spreading(Spreading::Never);
        let rows = ["CREATE TABLE t (x BIGINT)", "INSERT INTO t VALUES (1), (2)"];
        Node::start(&store).run(&rows).await;
        node.link.hold_back(|_, key| key.contains("/data/"));
        let hasty = async {
            let pause = || node.bucket.env().sleep(Duration::from_millis(500));
            pause().await;
            let stopped = node.ask_with_token(("ben", SOON), id, sql).await;
            // A cancel of the id would follow the answer.
            pause().await;
            node.link.heal();
            stopped
        };
        let (patient, hasty) = tokio::join!(node.ask_with_token(("anna", None), id, sql), hasty);
        assert_eq!(patient.unwrap(), [[answer]]);
        assert_eq!(hasty.unwrap_err().kind(), told);
    }
}
