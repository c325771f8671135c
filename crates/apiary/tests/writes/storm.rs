//! Many faults at once, under load.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use apiary_lab::{Client, Exchange, Match, Profile, Rig};
use futures::future::join_all;
use tokio::time::sleep;

use crate::*;

const NODES: usize = 6;
const STORM: Duration = Duration::from_secs(65);
const PAUSE: Duration = Duration::from_secs(45);
const BETWEEN_KILLS: Duration = Duration::from_secs(9);
const ATTEMPT_LIMIT: Duration = Duration::from_secs(4);

/// Worse than `hostile`, so that a few nodes meet each fault many times, and soon enough for the
/// late writes to land while others are still writing.
const PROFILE: Profile = Profile {
    lost_reply_share: 0.03,
    late_write_share: 0.01,
    late_write_delay: Duration::from_secs(20),
    ..Profile::HOSTILE
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledged_batches_survive_kills_pauses_lost_replies_and_late_writes_exactly_once() {
    let rig = start(NODES, PROFILE).await;
    let ingest = create_readings(&rig).await;
    let mut record = rig.proxy().watch(Match::any());
    let end = Instant::now() + STORM;
    let client = rig.client().timeout(ATTEMPT_LIMIT).patience(PATIENCE);
    let newest_acknowledged = Cell::new(0);

    let write = async |client: Client, writer: usize| {
        let mut all_acknowledged = true;
        for round in (0..).take_while(|_| Instant::now() < end) {
            // Now and then a batch is too large to travel inside its commit request.
            let rows = if round % 16 == writer { 30_000 } else { 1 + round % 100 };
            match ingest.write(&client, writer, rows).await {
                Some(ack) => newest_acknowledged.update(|newest| newest.max(ack.version)),
                None => all_acknowledged = false,
            }
            sleep(Duration::from_millis(100)).await;
        }
        all_acknowledged
    };
    let patient = (0..NODES).map(|n| write(client.at(n), n));
    let impatient = (0..NODES).map(|n| write(client.at(n).patience(Duration::ZERO), NODES + n));
    let read = async |node| {
        let mut answers = Vec::new();
        while Instant::now() < end {
            let floor = newest_acknowledged.get();
            if let Ok(answer) = client.at(node).sql(ROWS_BY_BATCH).await {
                assert!(answer.versions["t"] >= floor, "a query missed an acknowledged write");
                answers.push(answer);
            }
            sleep(Duration::from_secs(1)).await;
        }
        answers
    };
    let nemesis = Nemesis { rig: &rig, victims: RefCell::default() };
    let (patient, impatient, answers, ..) = tokio::join!(
        join_all(patient),
        join_all(impatient),
        join_all((0..NODES).map(read)),
        nemesis.pause_the_winner(Duration::from_secs(3)),
        nemesis.pause_the_winner(Duration::from_secs(12)),
        nemesis.kill_winners_until(end),
    );

    rig.proxy().set_profile(Profile::NEAR).await.unwrap();
    sleep(PROFILE.late_write_delay).await;
    for node in 0..NODES {
        assert!(ingest.write(&rig.node(node).client(), node, 1).await.is_some());
    }
    let audit = assert_promises_kept(&rig, &ingest).await;
    assert_eq!(patient, [true; NODES], "a writer that kept trying was never acknowledged");
    for answer in answers.iter().flatten() {
        assert_eq!(answer.lines(), audit.rows_by_batch(answer.versions["t"]));
    }

    // The test means something only if all of this happened.
    let record = record.drain();
    let is_late = |e: &Exchange| e.store.is_some_and(|at| at.sent - e.received > ATTEMPT_LIMIT);
    assert!(record.iter().any(is_late));
    assert!(record.iter().any(|e| e.succeeded() && e.replied.is_none()));
    assert!(record.iter().any(|e| e.succeeded() && e.replied == Some(500)));
    assert!(impatient.contains(&false));
    assert!(answers.iter().flatten().count() > 10 && audit.additions.len() > 100);
}

/// Goes for whichever node has just won a version, since that one carries the others' writes.
struct Nemesis<'a> {
    rig: &'a Rig,
    victims: RefCell<BTreeSet<usize>>,
}

impl Nemesis<'_> {
    async fn pause_the_winner(&self, after: Duration) {
        sleep(after).await;
        let node = self.take_next_winner().await;
        self.rig.node(node).pause();
        sleep(PAUSE).await;
        self.rig.node(node).resume();
        self.victims.borrow_mut().remove(&node);
    }

    async fn kill_winners_until(&self, end: Instant) {
        while Instant::now() + BETWEEN_KILLS * 2 < end {
            sleep(BETWEEN_KILLS).await;
            let node = self.take_next_winner().await;
            self.rig.node(node).restart().await.unwrap();
            self.victims.borrow_mut().remove(&node);
        }
    }

    /// A late write can win for a node that is already a victim of another fault.
    async fn take_next_winner(&self) -> usize {
        let mut versions = self.rig.proxy().watch(version_writes());
        loop {
            let winner = in_time("a version", versions.next_success()).await.node.unwrap();
            if self.victims.borrow_mut().insert(winner) {
                return winner;
            }
        }
    }
}
