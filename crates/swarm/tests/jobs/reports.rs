//! Scans in two sheds behind thin links, whose tasks show their progress or do not.
//!
//! A task reads its input from its node's card if that is its own node and the scan is warm, and else from
//! the store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_bucket::sim::{Profile, SimStore, Site};
use apiary_swarm::jobs::{
    Activity, Assignment, Fault, Jobs, Kind, Plan, Runner, Spec, Stage, TaskId,
};
use apiary_swarm::{Member, MemberConfig};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::swarm::{Sum, Swarm, secs};

const NODES: usize = 34;
const MB: u64 = 1_000_000;

#[derive(Clone, Copy)]
struct Scan {
    shows_progress: bool,
    tasks_per_node: usize,
    task_mb: u64,
    /// How long each node's card takes for a megabyte, if it has the data.
    card_ms: fn(usize) -> Option<u64>,
    /// Whether node 5 dies, 3 s into the scan.
    has_death: bool,
    /// How many nodes, from the first on, have a link to themselves.
    own_links: usize,
}

const WARM: Scan = Scan {
    shows_progress: true,
    tasks_per_node: 6,
    task_mb: 20,
    card_ms: |node| Some(if node % 10 == 9 { 50 } else { 25 }),
    has_death: false,
    own_links: 0,
};

const COLD: Scan = Scan { tasks_per_node: 4, task_mb: 15, card_ms: |_| None, ..WARM };

#[derive(Clone)]
struct Scanner {
    number: usize,
    scan: Scan,
    bulk: Bucket,
    card: Arc<tokio::sync::Mutex<()>>,
    read_bytes: Arc<Mutex<u64>>,
    runs: Arc<Mutex<usize>>,
}

impl Runner for Scanner {
    fn open(&self, _: Bytes) -> Result<Arc<dyn Plan>, String> {
        Ok(Arc::new(self.clone()))
    }
}

#[async_trait]
impl Plan for Scanner {
    async fn run(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        *self.runs.lock() += 1;
        let is_own = assignment.task.index % NODES == self.number;
        let read = |_| async move {
            if let Some(ms) = (self.scan.card_ms)(self.number).filter(|_| is_own) {
                let _turn = self.card.lock().await;
                self.bulk.env().sleep(Duration::from_millis(ms)).await;
            } else if let Err(error) = self.bulk.get_range("data", 0..MB).await {
                return Err(Fault::Transient(error.to_string()));
            }
            *self.read_bytes.lock() += MB;
            Ok(())
        };
        stream::iter(0..self.scan.task_mb).map(read).buffered(4).try_collect::<()>().await?;
        Ok(Bytes::new())
    }

    fn cached_bytes(&self, _: TaskId) -> u64 {
        self.scan.task_mb * MB
    }

    async fn activity(&self) -> Option<Activity> {
        let (read_bytes, transferred_bytes) = (*self.read_bytes.lock(), self.bulk.bulk_bytes());
        self.scan.shows_progress.then_some(Activity {
            cpu: Duration::ZERO,
            read_bytes,
            transferred_bytes,
        })
    }
}

#[derive(Debug)]
struct Outcome {
    wait: Duration,
    runs: usize,
    fetched_mb: u64,
}

async fn run(name: &str, scan: Scan) -> Outcome {
    run_with_seed(name, scan, 1).await
}

async fn run_with_seed(name: &str, scan: Scan, seed: u64) -> Outcome {
    let store = SimStore::new(seed, Profile::rural());
    store.connect().0.put("data", vec![0; MB as usize].into()).await.unwrap();
    let site = || Site::new(100.0, 15.0, secs(0.25));
    let (sheds, runs) = ([site(), site()], Arc::default());
    let start = |number: usize| {
        let (bucket, link) = store.connect();
        link.join(&if number < scan.own_links { site() } else { sheds[number % 2].clone() });
        let member = Member::join(bucket.clone(), MemberConfig::default());
        let (card, read_bytes) = Default::default();
        let scanner = Scanner {
            number,
            scan,
            bulk: bucket.bulk(),
            card,
            read_bytes,
            runs: Arc::clone(&runs),
        };
        let runners = BTreeMap::from([(Kind::Query, Arc::new(scanner) as _)]);
        (Jobs::start(member.clone(), 2, runners), member, link)
    };
    let (nodes, env) = (Vec::from_iter((0..NODES).map(start)), store.env());
    join_all(nodes.iter().map(|(_, member, _)| member.joined())).await;
    env.sleep(secs(200.0)).await;

    let owners = nodes.iter().map(|(_, member, _)| Some(member.lease().node().as_u64()));
    let affinities = owners.cycle().take(NODES * scan.tasks_per_node).collect();
    let stages = vec![Stage { affinities, inputs: vec![] }];
    let (spec, started) = (Spec { stages, ..Sum::of(1, 0.0).spec(Kind::Query) }, env.now());
    let victim = nodes[5].2.clone();
    let clock = env.clone();
    let _death = scan.has_death.then(|| {
        env.spawn(async move {
            clock.sleep(secs(3.0)).await;
            victim.pause();
        })
    });
    nodes[0].0.submit_unnamed(spec).await.unwrap().wait().await.unwrap();
    let fetched_mb =
        nodes.iter().map(|(_, member, _)| member.bucket().bulk_bytes()).sum::<u64>() / MB;
    let outcome = Outcome { wait: env.since(started), runs: *runs.lock(), fetched_mb };
    println!("{name}, showing progress {}: {outcome:.1?}", scan.shows_progress);
    outcome
}

async fn with_and_without_reports(name: &str, scan: Scan) -> (Outcome, Outcome) {
    (run(name, scan).await, run(name, Scan { shows_progress: false, ..scan }).await)
}

#[tokio::test(start_paused = true)]
async fn a_warm_scan_on_uneven_cards_fetches_nothing() {
    let (with, without) = with_and_without_reports("warm", Scan { task_mb: 40, ..WARM }).await;
    assert_eq!((with.runs, with.fetched_mb), (NODES * WARM.tasks_per_node, 0));
    assert!(without.fetched_mb > 0 && with.wait <= without.wait);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_have_their_data_do_not_race_those_that_are_fetching_it() {
    let card_ms = |node| (node % 3 == 0).then_some(25);
    let scan = Scan { tasks_per_node: 1, task_mb: 60, card_ms, ..WARM };
    let (with, without) = with_and_without_reports("partly cold", scan).await;
    assert_eq!(with.runs, NODES);
    assert!(without.runs > NODES && with.wait < without.wait);
}

#[tokio::test(start_paused = true)]
async fn a_cold_scan_fetches_little_twice_and_nodes_with_links_of_their_own_take_more_of_it() {
    let even = run("cold", COLD).await;
    let mut uneven_wait = Duration::ZERO;
    for seed in 1..=3 {
        let scan = Scan { own_links: 4, ..COLD };
        uneven_wait += run_with_seed("cold, with four more links", scan, seed).await.wait / 3;
    }
    assert!(even.fetched_mb < NODES as u64 * 60 * 110 / 100);
    let on_two_links = secs((NODES * 60) as f64 / 25.0);
    assert!(even.wait < on_two_links.mul_f64(1.35));
    assert!(uneven_wait < on_two_links.mul_f64(0.86));
}

#[tokio::test(start_paused = true)]
async fn a_cold_scan_fetches_under_a_twentieth_twice() {
    assert!(run("cold", COLD).await.fetched_mb < NODES as u64 * 63);
}

#[tokio::test(start_paused = true)]
async fn four_more_links_save_over_a_third_of_a_cold_scan() {
    let even = run("cold", COLD).await;
    let uneven = run("cold, with four more links", Scan { own_links: 4, ..COLD }).await;
    assert!(uneven.wait < even.wait.mul_f64(0.65));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_dead_stuck_or_far_slower_than_the_link_costs_under_twenty_seconds() {
    let usual = run("warm", WARM).await.wait;
    for (name, scan) in [
        ("dead", Scan { has_death: true, ..WARM }),
        ("stuck", Scan { card_ms: |node| Some(if node == 5 { 1_000_000 } else { 25 }), ..WARM }),
        ("crawling", Scan { card_ms: |node| Some(if node == 5 { 1_000 } else { 25 }), ..WARM }),
    ] {
        assert!(run(name, scan).await.wait < usual + secs(20.0), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_sleeping_swarm_is_at_work_after_half_its_interval_on_average() {
    const JOBS: u32 = 40;
    let swarm = Swarm::start(1, Profile::near(), 8).await;
    let sum = Sum { cached_bytes: 40 * MB, ..Sum::of(16, 0.1) };
    let (mut asleep, mut awake) = (Duration::ZERO, Duration::ZERO);
    for job in 0..JOBS {
        swarm.env().sleep(swarm.env().jitter(secs(80.0))).await;
        asleep += swarm.run(0, &format!("first {job}"), sum).await / JOBS;
        awake += swarm.run(0, &format!("second {job}"), sum).await / JOBS;
    }
    println!("after a lull {asleep:.2?}, and straight after that {awake:.2?}");
    assert!(asleep < awake + secs(1.5));
}
