//! Stages that many tasks read whole. Run with `--nocapture` for the figures.

use apiary_bucket::sim::Profile;
use apiary_swarm::jobs::Kind;
use futures::future::join_all;

use crate::swarm::{Sum, Swarm, Twist, secs};

/// What S3 allows one prefix in a second.
const MOST_GETS: u64 = 5_500;

fn shuffle(producers: usize, consumers: usize) -> Sum {
    Sum { consumers, ..Sum::of(producers, 1.0) }
}

#[tokio::test(start_paused = true)]
async fn a_shuffles_requests_grow_more_slowly_than_producers_times_consumers() {
    let mut gets_per_pair = Vec::new();
    for (producers, consumers) in [(16, 16), (32, 32), (64, 64), (256, 64)] {
        let swarm = Swarm::start(1, Profile::near(), 256).await;
        swarm.run(0, "wake", shuffle(producers, consumers)).await;
        let by_second = swarm.gets_by_second("jobs/");
        let took = swarm.run(0, "q", shuffle(producers, consumers)).await;
        let by_second = by_second.lock();
        let (gets, busiest) = (by_second.values().sum::<u64>(), by_second.values().max().unwrap());
        println!("{producers} x {consumers}: {took:.2?}, {gets} GETs, {busiest} in one second");
        gets_per_pair.push((gets as f64 / (producers * consumers) as f64, *busiest));
    }
    assert!(gets_per_pair.iter().all(|&(_, busiest)| busiest < MOST_GETS));
    assert!(gets_per_pair.is_sorted_by(|(fewer, _), (more, _)| more < fewer));
}

#[tokio::test(start_paused = true)]
async fn a_late_task_does_not_set_everybody_reading_its_stage() {
    let swarm = Swarm::start(1, Profile::near(), 256).await;
    let sum = Sum { ends_early: true, is_unexpected: true, ..shuffle(64, 64) };
    swarm.run(0, "wake", sum).await;
    swarm.script(|_, task| match task.index {
        7 => Twist::TakeLonger(secs(2.0)),
        _ => Twist::None,
    });
    let by_second = swarm.gets_by_second("jobs/");
    let ids = ["a", "b", "c"].into_iter().enumerate();
    let waits = join_all(ids.map(|(node, id)| swarm.run(node, id, sum))).await;
    let by_second = by_second.lock();
    println!("three scans took {waits:.2?}; GETs in each second: {:?}", by_second.values());
    assert!(by_second.values().all(|&gets| gets < MOST_GETS));
    assert!(!swarm.store.contents("jobs/").keys().any(|key| key.contains("/manifests/")));
}

#[tokio::test(start_paused = true)]
async fn a_shuffle_goes_on_when_the_node_that_would_write_its_manifest_dies() {
    let (swarm, sum) = (Swarm::start(1, Profile::near(), 40).await, shuffle(40, 40));
    let job = swarm.submit(0, "q", sum).await;
    swarm.kill(0);
    drop(job);
    swarm.env().timeout(secs(30.0), swarm.running(1, 0)).await.expect("a consumer begins");
    swarm.env().sleep(secs(10.0)).await;
    assert!(swarm.runs.lock().iter().filter(|(_, task)| task.stage == 1).count() >= 40);
    sum.check(&swarm.join(1, "q").await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_makes_no_sense_is_ignored() {
    let (swarm, sum) = (Swarm::start(1, Profile::near(), 40).await, shuffle(40, 40));
    let spoil = async {
        swarm.running(0, 0).await;
        let keys = swarm.store.contents("jobs/").into_keys();
        let folder = keys.filter_map(|key| Some(key.split_once("/tasks/")?.0.to_owned())).next();
        let key = format!("{}/manifests/0", folder.unwrap());
        swarm.store.connect().0.put(&key, r#"[[2,{"attempts":[]}]]"#.into()).await.unwrap();
    };
    let (took, ()) = tokio::join!(swarm.run(0, "q", sum), spoil);
    assert!(took < secs(10.0), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn shuffles_are_answered_on_a_hostile_store_while_their_clients_nodes_die() {
    for seed in 0..20 {
        let (swarm, sum) = (Swarm::start(seed, Profile::hostile(), 30).await, shuffle(70, 30));
        let env = swarm.env();
        for node in 0..3 {
            let jobs = swarm.node(node).jobs;
            let answer = async { jobs.submit("q", sum.spec(Kind::Query)).await?.wait().await };
            if let Some(Ok(results)) = env.timeout(env.jitter(secs(3.0)), answer).await {
                sum.check(&results);
            }
            swarm.kill(node);
        }
        assert!(swarm.run(3, "q", sum).await < secs(60.0), "seed {seed}");
    }
}
