//! More jobs than the swarm can do at once.

use std::time::Duration;

use apiary_bucket::sim::Profile;
use apiary_swarm::jobs::{AnswerSlot, Error, Kind};
use futures::future::join_all;

use crate::swarm::{Sum, Swarm, secs};

/// Asks until it is answered. Refusals do not stop the clock.
async fn insist(swarm: &Swarm, node: usize, id: &str, sum: Sum) -> Duration {
    let (jobs, started) = (swarm.node(node).jobs, swarm.env().now());
    loop {
        match jobs.submit(id, sum.spec(Kind::Query)).await {
            Ok(job) => break sum.check(&swarm.wait(&job).await.unwrap()),
            Err(Error::Busy) => swarm.env().sleep(secs(1.0)).await,
            Err(error) => panic!("{error}"),
        }
    }
    swarm.env().since(started)
}

/// Clients that each send one job of tiny tasks after another for three minutes. Sorted waits.
async fn crowd(swarm: &Swarm, clients: usize) -> Vec<Duration> {
    let started = swarm.env().now();
    let client = async |client: usize| {
        let mut waits = Vec::new();
        while swarm.env().since(started) < secs(180.0) {
            let leaves = if swarm.env().random_fraction() < 0.25 { 96 } else { 24 };
            let id = format!("{client}-{}", waits.len());
            waits.push(insist(swarm, client % 4, &id, Sum::of(leaves, 0.35)).await);
        }
        waits
    };
    let mut waits = join_all((0..clients).map(client)).await.concat();
    waits.sort();
    waits
}

fn sluggish() -> Profile {
    Profile { median: secs(0.045), p99: secs(0.4), ..Profile::default() }
}

#[tokio::test(start_paused = true)]
async fn in_a_crowd_every_job_ends_within_a_minute_though_a_node_dies() {
    let swarm = Swarm::start(1, sluggish(), 12).await;
    let kill = async {
        swarm.env().sleep(secs(60.0)).await;
        swarm.kill(11);
    };
    let (waits, ()) = tokio::join!(biased; crowd(&swarm, 36), kill);
    let (median, longest) = (waits[waits.len() / 2], waits[waits.len() - 1]);
    println!("crowd: {} jobs, median {median:.1?}, longest {longest:.1?}", waits.len());
    assert!(longest < secs(60.0));
}

#[tokio::test(start_paused = true)]
async fn a_crowd_shuts_out_neither_short_jobs_nor_upkeep() {
    let swarm = Swarm::start(1, sluggish(), 12).await;
    let others = async {
        swarm.env().sleep(secs(40.0)).await;
        let (upkeep, started) = (Sum::of(24, 2.0), swarm.env().now());
        let job = swarm.node(5).jobs.submit_unnamed(upkeep.spec(Kind::Upkeep)).await.unwrap();
        upkeep.check(&swarm.wait(&job).await.unwrap());
        let (upkeep, mut short) = (swarm.env().since(started), Vec::new());
        for round in 0..9 {
            let sum = Sum { ends_early: true, ..Sum::of(12, 0.05) };
            short.push(insist(&swarm, 6, &format!("short-{round}"), sum).await);
        }
        short.sort();
        (upkeep, short[4])
    };
    let (_, (upkeep, short)) = tokio::join!(biased; crowd(&swarm, 36), others);
    println!("in a crowd: upkeep {upkeep:.1?}, short jobs' median {short:.1?}");
    assert!(upkeep < secs(15.0) && short < secs(5.0));
}

#[tokio::test(start_paused = true)]
async fn a_swarm_that_is_behind_refuses_only_new_queries_and_only_until_it_catches_up() {
    let swarm = Swarm::start(1, Profile::near(), 2).await;
    let (jobs, sum) = (swarm.node(1).jobs, Sum::of(8, 2.0));
    let open = join_all((0..24).map(async |n| swarm.submit(0, &n.to_string(), sum).await)).await;
    swarm.env().sleep(secs(25.0)).await;

    assert_eq!(jobs.submit("new", sum.spec(Kind::Query)).await.unwrap_err(), Error::Busy);
    assert!(jobs.join("new", "sum").await.unwrap().is_none());
    jobs.submit("23", sum.spec(Kind::Query)).await.unwrap();
    jobs.submit("upkeep", sum.spec(Kind::Upkeep)).await.unwrap();

    join_all(open.iter().map(async |job| sum.check(&swarm.wait(job).await.unwrap()))).await;
    swarm.run(1, "new", sum).await;
}

#[tokio::test(start_paused = true)]
async fn jobs_that_nobody_waits_for_go_last_and_have_no_other_refused() {
    let swarm = Swarm::start(1, Profile::near(), 8).await;
    let (env, sum) = (swarm.env(), Sum::of(96, 1.0));
    let alone = swarm.run(0, "alone", sum).await;
    let impatient = async |number: usize| {
        let job = swarm.submit(number % 8, &number.to_string(), sum).await;
        env.timeout(secs(15.0), job.wait()).await;
    };
    join_all((0..64).map(impatient)).await;
    env.sleep(secs(2.0)).await;
    assert!(swarm.open_jobs() > 60);
    let beside = swarm.run(1, "patient", sum).await;
    let started = env.now();
    sum.check(&swarm.join(2, "63").await.unwrap());
    let joined = env.since(started);
    println!("alone {alone:.1?}; beside 64 forsaken jobs {beside:.1?}; one of those {joined:.1?}");
    assert!(beside.max(joined) < alone.mul_f64(1.5));
}

#[tokio::test(start_paused = true)]
async fn a_job_keeps_its_place_if_one_of_its_two_clients_goes() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    let (env, sum) = (swarm.env(), Sum::of(48, 1.0));
    let (job, started) = (swarm.submit(0, "q", sum).await, env.now());
    let patient =
        async { tokio::join!(env.timeout(secs(2.0), job.wait()), swarm.join(1, "q")).1.unwrap() };
    tokio::select! {
        biased;
        results = patient => sum.check(&results),
        _ = swarm.run(2, "long", Sum::of(2_000, 1.0)) => panic!("it went last"),
    }
    assert!(env.since(started) < secs(25.0));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_joins_waits_for_room_on_a_full_board() {
    let swarm = Swarm::start(1, Profile::near(), 2).await;
    let sum = Sum::of(1, 5.0);
    join_all((0..64).map(async |n| swarm.submit(0, &n.to_string(), sum).await)).await;
    let refused = swarm.node(0).jobs.submit("late", sum.spec(Kind::Query)).await;
    assert_eq!(refused.unwrap_err(), Error::Busy);
    sum.check(&swarm.join(1, "late").await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_job_stays_for_a_client_that_keeps_timing_out_and_goes_soon_after_it_gives_up() {
    let swarm = Swarm::start(1, Profile::near(), 8).await;
    swarm.submit(0, "q", Sum::of(500, 60.0)).await;
    for round in 0..35 {
        assert!(swarm.env().timeout(secs(20.0), swarm.join(round % 8, "q")).await.is_none());
    }
    assert!(swarm.store.contents("board/").values().all(|board| board != "{}"));
    swarm.env().sleep(secs(190.0)).await;
    assert_eq!(swarm.open_jobs(), 0);
}

#[tokio::test(start_paused = true)]
async fn on_a_slow_store_two_reads_for_jobs_are_under_way_at_a_node() {
    let (swarm, delay) = (Swarm::start(1, Profile::near(), 4).await, secs(2.5));
    let (env, sum) = (swarm.env(), Sum::of(8, 0.1));
    let client = async |client: usize| {
        let jobs = swarm.node(client % 4).jobs;
        for round in 0.. {
            let id = format!("{client}-{round}");
            // An impatient client leaves reads behind, which the store still has to answer.
            env.timeout(env.jitter(secs(20.0)), async {
                if let Ok(Some(job)) = jobs.join(&format!("{client}-0"), "sum").await {
                    job.recorded_answer::<()>(AnswerSlot::Answered).await.ok();
                }
                swarm.wait(&jobs.submit(&id, sum.spec(Kind::Query)).await?).await
            })
            .await;
            env.sleep(secs(1.0)).await;
        }
    };
    let count = async {
        env.sleep(secs(10.0)).await;
        swarm.store.set_profile(Profile { median: delay, p99: delay, ..Profile::default() });
        env.sleep(secs(40.0)).await;
        let gets = swarm.gets_by_second("jobs/");
        env.sleep(delay * 48).await;
        gets.lock().values().sum::<u64>() as f64 / 48.0 / 4.0
    };
    let under_way = tokio::select! {
        biased;
        under_way = count => under_way,
        _ = join_all((0..40).map(client)) => unreachable!(),
    };
    assert!((1.0..2.05).contains(&under_way), "P71: {under_way:.2} reads were under way at a node");
}

/// A client gives three nodes 20 s each to join a job that has ended, on a store with this `delay`.
async fn go_from_node_to_node(delay: Duration) {
    let swarm = Swarm::start(1, Profile::near(), 8).await;
    let (env, sum) = (swarm.env(), Sum { consumers: 64, ..Sum::of(64, 0.1) });
    swarm.run(0, "q", sum).await;
    swarm.store.set_profile(Profile { median: delay, p99: delay, ..Profile::default() });
    env.sleep(secs(120.0)).await;
    for node in 1..=3 {
        if let Some(results) = env.timeout(secs(20.0), swarm.join(node, "q")).await {
            return sum.check(&results.unwrap());
        }
    }
    panic!("P11: each node that was joined began from nothing");
}

/// No node can read the chains of both stages in its time.
#[tokio::test(start_paused = true)]
async fn on_a_slow_store_a_client_that_goes_from_node_to_node_gets_its_results() {
    go_from_node_to_node(secs(1.1)).await;
}

/// Nor, here, those of one.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "P11: each node that was joined began from nothing")]
async fn on_a_very_slow_store_a_client_that_goes_from_node_to_node_gets_its_results() {
    go_from_node_to_node(secs(2.0)).await;
}

/// As on a machine that is short of processors: the store is sluggish without being slow, and tasks crawl.
/// Jobs that are taken on before the first are late stay in line, and nothing sheds them.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "P11: a query of a backlog took over 60 s")]
async fn a_backlog_on_starved_nodes_is_worked_off_within_a_minute_of_a_death() {
    let starved = Profile { median: secs(0.2), p99: secs(1.0), ..Profile::default() };
    let (swarm, sum) = (Swarm::start(1, starved, 12).await, Sum::of(24, 3.0));
    let alone = swarm.run(0, "alone", sum).await;
    assert!(alone < secs(15.0), "it is too long a query by itself: {alone:?}");
    swarm.kill(11);
    let ask = async |client: usize| insist(&swarm, client % 4, &client.to_string(), sum).await;
    let longest = join_all((0..48).map(ask)).await.into_iter().max().unwrap();
    assert!(longest < secs(60.0), "P11: a query of a backlog took over 60 s: {longest:.0?}");
}
