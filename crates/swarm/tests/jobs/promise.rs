//! A query ends within a minute of a failure, however many tasks and stages meet that failure.

use std::collections::BTreeSet;
use std::time::Duration;

use apiary_bucket::sim::Profile;
use apiary_swarm::MemberConfig;
use apiary_swarm::jobs::{Error, Input, Kind, Stage};
use futures::future::join_all;

use crate::swarm::{Sum, Swarm, Twist, secs};

const PROMISE: Duration = Duration::from_secs(60);
const FOR_GOOD: Twist = Twist::TakeLonger(Duration::from_secs(1_000_000));

/// Runs `sum` at node 0, and then so many `more` stages as wide as its last, each of which reads the one before.
async fn run_with_stages(swarm: &Swarm, sum: Sum, more: usize) -> Duration {
    ask_with_stages(swarm, 0, "q", sum, more).await
}

/// The same at any `node`. Refusals do not stop the clock.
async fn ask_with_stages(swarm: &Swarm, node: usize, id: &str, sum: Sum, more: usize) -> Duration {
    let (mut spec, started) = (sum.spec(Kind::Query), swarm.env().now());
    let own_stages = spec.stages.len();
    for _ in 0..more {
        let inputs = vec![Input::Whole(spec.stages.len() - 1)];
        spec.stages.push(Stage { affinities: vec![None; sum.consumers.max(1)], inputs });
    }
    let job = loop {
        match swarm.node(node).jobs.submit(id, spec.clone()).await {
            Err(Error::Busy) => swarm.env().sleep(secs(1.0)).await,
            job => break job.unwrap(),
        }
    };
    let mut results = swarm.wait(&job).await.unwrap();
    assert_eq!(results.split_off(&own_stages).len(), more);
    sum.check(&results);
    swarm.env().since(started)
}

/// Tries `run` on swarms of eight, near their store and far from it.
async fn assert_in_time(run: impl AsyncFn(&Swarm) -> Duration) {
    for seed in 0..10 {
        let profile = if seed % 2 == 0 { Profile::near() } else { Profile::rural() };
        let swarm = Swarm::start(seed, profile, 8).await;
        let took = run(&swarm).await;
        println!("seed {seed}: {took:.1?}");
        assert!(took < PROMISE, "seed {seed}: {took:?}, after {:?}", swarm.runs.lock());
    }
}

/// Their heartbeats go on, as when their cards have stalled.
#[tokio::test(start_paused = true)]
async fn the_first_three_nodes_to_try_a_task_are_stuck() {
    for leaves in [1, 16] {
        assert_in_time(async |swarm| {
            let (env, mut stuck) = (swarm.env().clone(), BTreeSet::new());
            let (failed, last_failure) = tokio::sync::watch::channel(env.now());
            swarm.script(move |node, task| {
                if (task.stage, task.index) == (0, 0) && stuck.len() < 3 {
                    stuck.insert(node);
                    // With one task, all three may have been stuck from the start.
                    if leaves > 1 {
                        failed.send_replace(env.now());
                    }
                }
                if stuck.contains(&node) { FOR_GOOD } else { Twist::None }
            });
            run_with_stages(swarm, Sum::of(leaves, 1.0), 0).await;
            swarm.env().since(*last_failure.borrow())
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stuck_node_has_a_task_in_each_of_ten_stages() {
    assert_in_time(async |swarm| {
        swarm.script(|node, _| if node == 0 { FOR_GOOD } else { Twist::None });
        run_with_stages(swarm, Sum::of(16, 1.0), 8).await
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn three_nodes_are_stuck_through_ten_stages() {
    assert_in_time(async |swarm| {
        swarm.script(|node, _| if node < 3 { FOR_GOOD } else { Twist::None });
        run_with_stages(swarm, Sum::of(16, 1.0), 8).await
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn half_of_the_nodes_are_lost_or_paused_in_the_first_of_ten_stages() {
    for is_lost in [false, true] {
        assert_in_time(async |swarm| {
            let fail = async {
                swarm.running(0, 0).await;
                for node in 4..8 {
                    if is_lost { swarm.kill(node) } else { swarm.node(node).link.pause() }
                }
            };
            let sum = Sum { consumers: 8, ..Sum::of(32, 1.0) };
            tokio::join!(biased; run_with_stages(swarm, sum, 8), fail).0
        })
        .await;
    }
}

/// It died idle, and beats as seldom as in a large swarm, so it is not fenced before the query ends.
#[tokio::test(start_paused = true)]
async fn a_busy_swarm_does_not_wait_for_a_dead_node_in_each_of_twenty_stages() {
    let config = MemberConfig { heartbeat: Some(secs(175.0)), ..MemberConfig::default() };
    let swarm = Swarm::start_with(config, 0, Profile::near(), 8).await;
    swarm.kill(7);
    let took = tokio::select! {
        biased;
        took = run_with_stages(&swarm, Sum { consumers: 8, ..Sum::of(8, 0.1) }, 18) => took,
        _ = swarm.run(1, "scan", Sum::of(4_000, 0.5)) => unreachable!("it keeps every node busy for longer"),
    };
    println!("{took:.1?}");
    assert!(took < PROMISE, "{took:?}");
}

/// A query without an id begins anew at each node, so three jobs that outlast a client's 20 s break the promise.
#[tokio::test(start_paused = true)]
async fn jobs_of_brief_tasks_end_within_a_third_of_the_promise_on_a_busy_rural_swarm() {
    let swarm = Swarm::start(0, Profile::rural(), 8).await;
    let (env, started) = (swarm.env(), swarm.env().now());
    swarm.script(|_, _| Twist::TakeLonger(secs(0.3)));
    let client = async |client: usize| {
        let (sum, mut waits) = (Sum { consumers: 14, ..Sum::of(14, 0.05) }, Vec::new());
        while env.since(started) < secs(72.0) {
            let id = format!("{client}-{}", waits.len());
            waits.push(ask_with_stages(&swarm, client % 3, &id, sum, client % 4).await);
            env.sleep(env.jitter(secs(1.5))).await;
        }
        waits
    };
    let pause_in_turn = async {
        for node in 5..8 {
            swarm.node(node).link.pause();
            env.sleep(secs(24.0)).await;
            swarm.node(node).link.resume();
        }
    };
    let mut waits = tokio::join!(biased; join_all((0..16).map(client)), pause_in_turn).0.concat();
    waits.sort();
    let [median, slow, longest] = [50, 95, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
    println!("{} jobs: median {median:.1?}, p95 {slow:.1?}, longest {longest:.1?}", waits.len());
    assert!(longest < PROMISE / 3);
}
