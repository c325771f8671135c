//! A query with an id that runs on its own node, on a distant store.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use apiary_bucket::Verb;
use apiary_bucket::sim::Profile;
use apiary_query::Spreading;
use futures::future::try_join_all;
use tokio::sync::Notify;

use crate::{Node, store};

const SQL: &str = "SELECT sum(x + 1) FROM t";

/// A node that makes a job of every query, and one that makes none and has found the store to be distant.
async fn spreader_and_loner(round_trip: Duration) -> (Node, Node) {
    let store = store();
    let spreader = Node::start(&store).spreading(Spreading::Always);
    let loner = Node::start(&store).spreading(Spreading::Never);
    let rows = ["INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)"];
    spreader.run(&["CREATE TABLE t (x BIGINT)", rows[0], rows[1]]).await;
    loner.run(&["SELECT count(*) FROM t"]).await;
    store.set_profile(Profile { median: round_trip, p99: round_trip, ..Profile::default() });
    try_join_all((0..64).map(|_| loner.bucket.get("nothing"))).await.unwrap();
    (spreader, loner)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn its_rows_do_not_wait_for_a_request_that_is_sent_once_they_are_ready() {
    let (_spreader, loner) = spreader_and_loner(Duration::from_millis(400)).await;
    // The whole look, which asks for the job's copy too, is answered only when the query arrives.
    let has_read_floor = AtomicBool::new(false);
    loner.link.hold_back(move |_, key| {
        has_read_floor.fetch_or(key.starts_with("floors/t/"), SeqCst);
        has_read_floor.load(SeqCst) && key.starts_with("jobs/") && !key.ends_with("/job")
    });
    assert_eq!(loner.ask_as("q", SQL).await.unwrap(), [["5"]]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_gives_the_answer_of_a_job_that_came_after_its_early_looks() {
    let (spreader, loner) = spreader_and_loner(Duration::from_millis(100)).await;
    let (looked, mut looks) = (Arc::new(Notify::new()), 0);
    let notify = Arc::clone(&looked);
    loner.link.hold_back(move |verb, key| {
        looks += usize::from(verb == Verb::Get && key.ends_with("/job"));
        if looks == 8 {
            notify.notify_one();
        }
        key.contains("/data/")
    });
    let spread = async {
        looked.notified().await;
        loner.store.set_profile(Profile::default());
        spreader.run(&["INSERT INTO t VALUES (3)"]).await;
        let answer = spreader.ask_as("q", SQL).await;
        loner.link.heal();
        answer
    };
    let (local, spread) = tokio::try_join!(loner.ask_as("q", SQL), spread).unwrap();
    assert_eq!(spread, [["9"]]);
    assert_eq!(local, spread);
}
