//! A farm at work on a store that has limits. Run with `--nocapture` for the figures.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use apiary_bucket::sim::{Capacity, Profile, SimStore};
use apiary_bucket::{Bucket, Task};
use apiary_swarm::jobs::{Assignment, Fault, Jobs, Kind, Plan, Runner, Spec, Stage};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{Ack, Tables};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::farm::{Audit, Node, readings, seconds};

const FLUSH_EVERY: Duration = seconds(5);
const TASKS: u64 = 64;

/// Has about twice the room that a thousand nodes need at their peak.
const SMALL_STORE: Capacity = Capacity { requests: 15_000.0, bytes: 130e6 };

fn limited_to(capacity: Capacity) -> Profile {
    Profile { capacity: Some(capacity), ..Profile::near() }
}

/// A job whose tasks each take about half a second.
#[derive(Clone)]
struct Scan(Bucket);

impl Runner for Scan {
    fn open(&self, _: Bytes) -> Result<Arc<dyn Plan>, String> {
        Ok(Arc::new(self.clone()))
    }
}

#[async_trait]
impl Plan for Scan {
    async fn run(&self, _: Assignment) -> Result<Bytes, Fault> {
        self.0.env().sleep(self.0.env().jitter(seconds(1) / 2)).await;
        Ok(Bytes::new())
    }
}

#[derive(Default)]
struct Record {
    batches: AtomicI64,
    acknowledged: Mutex<Vec<(i64, Ack)>>,
    writes: Mutex<Vec<Duration>>,
    queries: Mutex<Vec<Duration>>,
}

/// A node, and the clients that die with it.
struct Board {
    node: Node,
    jobs: Jobs,
    clients: Vec<Task<()>>,
}

struct Farm {
    store: SimStore,
    boards: Vec<Board>,
    record: Arc<Record>,
}

impl Farm {
    /// Three nodes in ten write, and the last few are asked one scan after another.
    async fn at_work(nodes: usize, users: usize) -> Farm {
        let store = SimStore::new(1, limited_to(SMALL_STORE));
        let mut farm = Farm { store, boards: Vec::new(), record: Arc::default() };
        farm.boards = (0..nodes).map(|number| farm.boot(number)).collect();
        join_all(farm.boards.iter().map(|board| board.node.member.joined())).await;
        farm.boards[0].node.create(&[]).await.expect("the table is created");
        sleep(seconds(30)).await;
        (0..nodes).for_each(|number| farm.start_writer(number));
        for board in &mut farm.boards[nodes - users..] {
            let user = ask(board.node.clone(), board.jobs.clone(), farm.record.clone());
            board.clients.push(farm.store.env().spawn(user));
        }
        sleep(seconds(15)).await;
        farm.watch("at first", 10).await;
        farm
    }

    fn boot(&self, number: usize) -> Board {
        let (bucket, link) = self.store.connect();
        let config =
            MemberConfig { site: format!("shed-{}", number / 25), heartbeat: Some(seconds(5)) };
        let disk = (number as u32).wrapping_mul(0x9e37_79b9);
        let member = Member::join_with(bucket.clone(), config, Default::default(), Some(disk));
        let runner: Arc<dyn Runner> = Arc::new(Scan(bucket));
        let jobs = Jobs::start(member.clone(), 2, BTreeMap::from([(Kind::Query, runner)]));
        let node = Node { tables: Tables::new(member.clone()), member, link };
        Board { node, jobs, clients: Vec::new() }
    }

    fn start_writer(&mut self, number: usize) {
        if number % 10 < 3 {
            let writer = flush(self.boards[number].node.clone(), self.record.clone());
            self.boards[number].clients.push(self.store.env().spawn(writer));
        }
    }

    fn kill(&mut self, number: usize) {
        self.boards[number].node.link.pause();
        self.boards[number].clients.clear();
    }

    fn restart(&mut self, number: usize) {
        self.boards[number] = self.boot(number);
        self.start_writer(number);
    }

    /// The longest write and the longest query that end in the next `count` seconds.
    async fn watch(&self, title: &str, count: u64) -> (Duration, Duration) {
        let Record { writes, queries, .. } = &*self.record;
        let take = || [writes, queries].map(|waits| std::mem::take(&mut *waits.lock()));
        let (_, before) = (take(), self.store.usage());
        sleep(seconds(count)).await;
        let (used, waits) = (self.store.usage() - before, take());
        let [write, query] = waits.each_ref().map(|it| *it.iter().max().unwrap_or(&Duration::MAX));
        println!(
            "{title}: {} writes, longest {write:.1?}; {} queries, longest {query:.1?}; \
             {} requests and {} MB a second; {} commit requests",
            waits[0].len(),
            waits[1].len(),
            (used.gets + used.puts + used.lists) / count,
            (used.bytes_read + used.bytes_written) / count / 1_000_000,
            self.store.contents("lanes/").len(),
        );
        (write, query)
    }

    async fn assert_recovered(&self) {
        let (write, query) = self.watch("in the end", 10).await;
        assert!(write < seconds(3) && query < seconds(5));
        let roster = self.boards[0].node.member.fresh_roster().await.expect("a roster");
        assert_eq!(roster.alive().count(), self.boards.len());
        Audit::of(&self.store).assert_holds(&self.record.acknowledged.lock());
    }
}

/// Writes on a timer, whether or not the last write has been answered.
async fn flush(node: Node, record: Arc<Record>) {
    let (env, mut writes) = (node.bucket().env().clone(), Vec::new());
    env.sleep(FLUSH_EVERY.mul_f64(env.random_fraction())).await;
    loop {
        let (node, record) = (node.clone(), record.clone());
        writes.push(env.spawn(async move {
            let (env, batch) =
                (node.bucket().env(), record.batches.fetch_add(10, Ordering::Relaxed));
            let sent = env.now();
            let ack = loop {
                match node.write(batch).await {
                    Ok(ack) => break ack,
                    Err(_) => env.sleep(seconds(1)).await,
                }
            };
            record.acknowledged.lock().push((batch, ack));
            record.writes.lock().push(env.since(sent));
        }));
        env.sleep(FLUSH_EVERY).await;
    }
}

async fn ask(node: Node, jobs: Jobs, record: Arc<Record>) {
    let env = node.bucket().env();
    let scan = async || {
        node.tables.snapshot(&readings()).await.ok()?;
        jobs.worker_set().await.ok()?;
        let stages = vec![Stage { affinities: (0..TASKS).map(Some).collect(), inputs: vec![] }];
        let (statement, plan, pins) = Default::default();
        let spec =
            Spec { kind: Kind::Query, statement, plan, stages, pins, answer_reads_pins: false };
        jobs.submit_unnamed(spec).await.ok()?.wait().await.ok()
    };
    loop {
        let sent = env.now();
        while scan().await.is_none() {
            env.sleep(seconds(1)).await;
        }
        record.queries.lock().push(env.since(sent));
    }
}

/// The longest write and query while `lost` of a thousand nodes die and come back, on a store that is
/// left with `capacity`.
async fn lose_and_restart(lost: usize, capacity: Capacity) -> (Duration, Duration) {
    let mut farm = Farm::at_work(1_000, 3).await;
    farm.store.set_profile(limited_to(capacity));
    (0..lost).for_each(|number| farm.kill(number));
    let without = farm.watch("without them", 50).await;
    (0..lost).for_each(|number| farm.restart(number));
    let returning = farm.watch("as they return", 40).await;
    farm.assert_recovered().await;
    (without.0.max(returning.0), without.1.max(returning.1))
}

#[tokio::test(start_paused = true)]
async fn a_thousand_nodes_on_a_saturated_store_get_over_the_loss_of_half() {
    let half = Capacity { requests: SMALL_STORE.requests / 2.0, bytes: SMALL_STORE.bytes / 2.0 };
    let (write, query) = lose_and_restart(500, half).await;
    assert!(write < seconds(20) && query < seconds(60));
}

#[tokio::test(start_paused = true)]
async fn a_thousand_nodes_on_a_small_store_get_over_the_loss_of_a_shed() {
    let (write, query) = lose_and_restart(25, SMALL_STORE).await;
    assert!(write < seconds(10) && query < seconds(20));
}

#[tokio::test(start_paused = true)]
async fn writes_and_heartbeats_get_through_a_store_that_queries_would_swamp() {
    let farm = Farm::at_work(100, 12).await;
    farm.store.set_profile(limited_to(Capacity { requests: 600.0, ..SMALL_STORE }));
    farm.watch("as the store slows", 60).await;
    let (write, query) = farm.watch("on the slow store", 120).await;
    farm.store.set_profile(limited_to(SMALL_STORE));
    farm.watch("as it recovers", 20).await;
    assert!(write < seconds(20) && query < seconds(90));
    farm.assert_recovered().await;
    let roster = farm.boards[0].node.member.fresh_roster().await.unwrap();
    assert_eq!(roster.nodes().len(), 100, "nobody was fenced");
}

/// An outage looks like a very slow store, and nodes must not go on sparing it afterwards.
#[tokio::test(start_paused = true)]
async fn what_an_outage_held_up_is_soon_done_though_nodes_died_in_it() {
    for (outage, hangs) in [(20, false), (50, true), (120, false)] {
        let mut farm = Farm::at_work(40, 6).await;
        match hangs {
            true => farm.boards.iter().for_each(|board| board.node.link.stall()),
            false => farm.store.set_profile(Profile { throttled: 1.0, ..Profile::near() }),
        }
        (0..4).for_each(|number| farm.kill(number));
        sleep(seconds(outage)).await;
        farm.boards.iter().for_each(|board| board.node.link.heal());
        farm.store.set_profile(Profile::near());
        let (write, query) = farm.watch("after the outage", 60).await;
        assert!(write.max(query) < seconds(outage + 20));
    }
}
