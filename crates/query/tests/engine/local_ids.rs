//! A query with an id that runs on its own node, on a distant store.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Verb;
use apiary_bucket::sim::Profile;
use apiary_query::Spreading;
use futures::future::try_join_all;
use parking_lot::Mutex;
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

/// A store that is slow must not be asked more for that.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn its_id_is_looked_for_under_two_keys_and_its_job_only_once_the_rows_are_read() {
    let (_spreader, loner) = spreader_and_loner(Duration::from_millis(600)).await;
    let reads = Arc::<Mutex<Vec<String>>>::default();
    let noted = Arc::clone(&reads);
    loner.link.hold_back(move |verb, key| {
        let is_of_id = key.starts_with("jobs/") || key.starts_with("statements/");
        if verb == Verb::Get && (is_of_id || key.contains("/data/")) {
            noted.lock().push(key.to_owned());
        }
        false
    });
    assert_eq!(loner.ask_as("q", SQL).await.unwrap(), [["5"]]);
    let mut reads = reads.lock().clone();
    // Work that lasts listens for a cancel.
    reads.retain(|key| !key.ends_with("/note") && !key.ends_with("/end"));
    let last_rows = reads.iter().rposition(|key| key.contains("/data/"));
    assert!(reads.iter().position(|key| key.ends_with("/job")) > last_rows, "{reads:?}");
    reads.retain(|key| !key.contains("/data/"));
    assert!(BTreeSet::from_iter(&reads).len() <= 2, "{reads:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_gives_the_answer_of_a_job_that_came_while_it_read_its_rows() {
    let (spreader, loner) = spreader_and_loner(Duration::from_millis(100)).await;
    let reading = Arc::new(Notify::new());
    let notify = Arc::clone(&reading);
    loner.link.hold_back(move |_, key| {
        let is_of_rows = key.contains("/data/");
        if is_of_rows {
            notify.notify_one();
        }
        is_of_rows
    });
    let spread = async {
        reading.notified().await;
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn its_job_is_looked_for_beside_the_last_check_of_the_ledger_and_its_rows_wait_for_both() {
    let (_spreader, loner) = spreader_and_loner(Duration::from_millis(100)).await;
    let looking = Arc::new(Notify::new());
    let notify = Arc::clone(&looking);
    loner.link.hold_back(move |_, key| {
        if key.ends_with("/job") {
            notify.notify_one();
        }
        key.starts_with("floors/t/")
    });
    let mut answer = std::pin::pin!(loner.ask_as("q", SQL));
    let looked = async {
        looking.notified().await;
        loner.bucket.env().sleep(Duration::from_millis(500)).await;
    };
    tokio::select! {
        answer = &mut answer => panic!("it did not look, or did not wait for the floor: {answer:?}"),
        () = looked => loner.link.heal(),
    }
    assert_eq!(answer.await.unwrap(), [["5"]]);
}
