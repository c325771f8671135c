//! A short scan that is the first to meet a slow node.
//!
//! Unlike those of the other tests, these tasks share their node's processor, and have their data
//! cached at their own node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_bucket::{Bucket, Moment};
use apiary_swarm::jobs::{Assignment, Fault, Jobs, Kind, Plan, Runner, Spec, Stage, TaskId};
use apiary_swarm::{Member, MemberConfig};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;

use crate::swarm::secs;

const NODES: usize = 8;
const TASKS_PER_NODE: usize = 6;
/// Each node has 1.2 s of work.
const SLICES_PER_TASK: usize = 240 / TASKS_PER_NODE;
const SLICE: Duration = Duration::from_millis(5);
/// For the footers, and then the first column chunks.
const COLD_ROUND_TRIPS: usize = 3;

#[derive(Clone)]
struct Scanner {
    number: usize,
    bucket: Bucket,
    processor: Arc<tokio::sync::Mutex<()>>,
    slowness: Arc<AtomicU32>,
    /// Whether it says that other queries have most of its processor.
    is_busy: bool,
    started: Moment,
}

impl Runner for Scanner {
    fn open(&self, _: Bytes) -> Result<Arc<dyn Plan>, String> {
        Ok(Arc::new(self.clone()))
    }
}

#[async_trait]
impl Plan for Scanner {
    async fn run(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        let is_cold = assignment.task.index % NODES != self.number;
        for _ in (0..COLD_ROUND_TRIPS).filter(|_| is_cold) {
            self.bucket.get("data").await.unwrap();
        }
        for _ in 0..SLICES_PER_TASK {
            let _turn = self.processor.lock().await;
            self.bucket.env().sleep(SLICE * self.slowness.load(Relaxed)).await;
        }
        Ok(Bytes::new())
    }

    fn cached_bytes(&self, _: TaskId) -> u64 {
        40 << 20
    }

    fn time_for_others(&self) -> Duration {
        self.bucket.env().since(self.started) * u32::from(self.is_busy) * 9 / 10
    }
}

/// The waits for a scan while all is well, and for the next, when one node is ten times slower; and how
/// many nodes rest after that.
async fn scan_twice(seed: u64, is_swarm_busy: bool) -> ([Duration; 2], usize) {
    let store = SimStore::new(seed, Profile::near());
    let start = |number| {
        let (bucket, processor) = (store.connect().0, Arc::default());
        let member = Member::join(bucket.clone(), MemberConfig::default());
        let (slowness, is_busy) = (Arc::new(1.into()), is_swarm_busy);
        let scanner =
            Scanner { number, started: bucket.env().now(), bucket, processor, slowness, is_busy };
        let runners = BTreeMap::from([(Kind::Query, Arc::new(scanner.clone()) as _)]);
        (Jobs::start(member.clone(), 2, runners), member, scanner)
    };
    let (nodes, env) = (Vec::from_iter((0..NODES).map(start)), store.env());
    join_all(nodes.iter().map(|(_, member, _)| member.joined())).await;
    env.sleep(secs(60.0)).await;

    let scan = async || {
        let owners = nodes.iter().map(|(_, member, _)| Some(member.lease().node().as_u64()));
        let affinities = owners.cycle().take(NODES * TASKS_PER_NODE).collect();
        let (stages, plan, pins) =
            (vec![Stage { affinities, inputs: vec![] }], Bytes::new(), vec![]);
        let spec = Spec {
            kind: Kind::Query,
            statement: "scan".into(),
            plan,
            stages,
            pins,
            answer_reads_pins: false,
        };
        let started = env.now();
        nodes[0].0.submit_unnamed(spec).await.unwrap().wait().await.unwrap();
        env.since(started)
    };
    // This one wakes the swarm.
    scan().await;
    let even = scan().await;
    nodes[5].2.slowness.store(10, Relaxed);
    let uneven = scan().await;
    env.sleep(secs(1.0)).await;
    ([even, uneven], NODES - nodes[1].0.worker_set().await.unwrap().len())
}

#[tokio::test(start_paused = true)]
async fn the_first_scan_to_meet_a_slow_node_takes_less_than_a_third_longer() {
    const SEEDS: u32 = 20;
    let (mut even, mut uneven) = (Duration::ZERO, Duration::ZERO);
    for seed in 0..SEEDS {
        let (waits, _) = scan_twice(seed.into(), false).await;
        (even, uneven) = (even + waits[0] / SEEDS, uneven + waits[1] / SEEDS);
    }
    println!("a short scan: {even:.2?}; with one node ten times slower: {uneven:.2?}");
    assert!(uneven < even.mul_f64(1.3));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_lags_is_rested_unless_other_queries_may_be_the_cause() {
    assert_eq!(scan_twice(1, false).await.1, 1);
    assert_eq!(scan_twice(1, true).await.1, 0);
}
