//! What jobs cost as the swarm grows. Run with `--nocapture` for the figures.

use std::collections::BTreeSet;

use apiary_bucket::sim::Profile;
use apiary_swarm::jobs::Kind;
use futures::future::join_all;

use crate::swarm::{Sum, Swarm, secs};

const SECONDS_A_MONTH: f64 = 30.0 * 86_400.0;

fn dollars((gets, puts): (u64, u64)) -> f64 {
    (gets as f64 * 0.4 + puts as f64 * 5.0) / 1e6
}

/// For each node: dollars a month when idle, and requests for one scan sent to the idle swarm.
async fn measure(nodes: usize) -> (f64, f64) {
    let swarm = Swarm::start(1, Profile::near(), nodes).await;
    let (env, each) = (swarm.env(), |count: u64| count as f64 / nodes as f64);
    env.sleep(secs(60.0)).await;
    let idle = dollars(swarm.requests(env.sleep(secs(200.0))).await) / nodes as f64;
    let idle = idle * SECONDS_A_MONTH / 200.0;

    let gets_by_folder = swarm.tally_gets();
    let mut took = secs(0.0);
    let scan = async {
        let run = swarm.run(0, "q", Sum::of(nodes * 4, 3.0));
        (took, ()) = tokio::join!(run, env.sleep(secs(45.0)));
    };
    let (gets, puts) = swarm.requests(scan).await;
    let (claims, lost) = (swarm.count(|c| c.claims), swarm.count(|c| c.claims_lost));
    println!(
        "{nodes} nodes: idle ${idle:.2} a month; scan {took:.1?}, {:.0} GETs and {:.1} PUTs a node, \
         {lost} of {claims} claims lost",
        each(gets),
        each(puts)
    );
    for (folder, gets) in gets_by_folder.lock().iter() {
        println!("    {:.0} GETs a node in {folder}", each(*gets));
    }
    assert!(lost * 5 < claims && took < secs(20.0));
    swarm.alive().into_iter().for_each(|node| swarm.kill(node));
    (idle, each(gets + puts))
}

#[tokio::test(start_paused = true)]
async fn requests_per_node_stay_flat_from_ten_nodes_to_a_thousand() {
    let (small_idle, small_scan) = measure(10).await;
    for nodes in [100, 1_000] {
        let (idle, scan) = measure(nodes).await;
        assert!(idle < 1.0 && idle < small_idle * 1.5 && scan < small_scan * 1.5);
    }
}

async fn wait_added_by_killing(nodes: usize, doomed: usize) -> f64 {
    let swarm = Swarm::start(1, Profile::near(), nodes).await;
    let sum = Sum::of(nodes * 4, 3.0);
    let undisturbed = swarm.run(0, "first", sum).await;
    swarm.env().sleep(secs(60.0)).await;
    let kill = async {
        swarm.env().sleep(secs(3.0)).await;
        (1..=doomed).for_each(|node| swarm.kill(node));
    };
    let (took, ()) = tokio::join!(swarm.run(0, "second", sum), kill);
    println!("{doomed} of {nodes} nodes killed: {took:.1?}, against {undisturbed:.1?}");
    took.saturating_sub(undisturbed).as_secs_f64()
}

#[tokio::test(start_paused = true)]
async fn losing_a_shed_of_forty_adds_less_than_twenty_seconds() {
    assert!(wait_added_by_killing(1_000, 25).await < 20.0);
}

#[tokio::test(start_paused = true)]
async fn losing_half_the_swarm_adds_less_than_a_minute() {
    assert!(wait_added_by_killing(1_000, 500).await < 60.0);
}

#[tokio::test(start_paused = true)]
async fn small_jobs_back_to_back_leave_most_of_a_large_swarm_asleep() {
    let swarm = Swarm::start(1, Profile::near(), 1_000).await;
    let (env, gets_by_folder) = (swarm.env(), swarm.tally_gets());
    let end = env.now() + secs(30.0);
    let client = async |node: usize| {
        let mut waits = Vec::new();
        while env.now() < end {
            waits.push(swarm.run(node, &format!("{node}-{}", waits.len()), Sum::of(32, 0.3)).await);
        }
        waits
    };
    let mut waits = join_all((0..3).map(client)).await.concat();
    waits.sort();
    let per_second = |folder: &str| gets_by_folder.lock()[folder] / 30;
    let (median, board, jobs) = (waits[waits.len() / 2], per_second("board"), per_second("jobs"));
    println!(
        "{} jobs, median {median:.2?}; GETs a second: {board} board, {jobs} jobs",
        waits.len()
    );
    assert!(median < secs(1.5) && board < 5_500 && jobs < 5_500);
    assert!(swarm.runs.lock().iter().map(|(node, _)| node).collect::<BTreeSet<_>>().len() < 135);
}

#[tokio::test(start_paused = true)]
async fn a_sudden_run_of_jobs_does_not_set_the_sleepers_searching_the_board() {
    for seed in 1..=3 {
        start_a_run_of_jobs(seed).await;
    }
}

async fn start_a_run_of_jobs(seed: u64) {
    let swarm = Swarm::start(seed, Profile::near(), 1_000).await;
    let (env, sum) = (swarm.env(), Sum { ends_early: true, ..Sum::of(8, 0.05) });
    let (by_second, end) = (swarm.gets_by_second("board/"), env.now() + secs(10.0));
    let client = async |node: usize| {
        while env.now() < end {
            swarm.run(node, &env.random_u64().to_string(), sum).await;
        }
    };
    join_all((0..4).map(client)).await;
    let by_second = by_second.lock();
    println!("GETs of the board in each second: {:?}", by_second.values());
    assert!(by_second.values().all(|&gets| gets < 5_500));
}

#[tokio::test(start_paused = true)]
async fn nodes_that_an_outage_drew_to_a_job_go_back_to_sleep() {
    let swarm = Swarm::start(1, Profile::near(), 1_000).await;
    let (env, sum) = (swarm.env(), Sum { ends_early: true, ..Sum::of(32, 0.3) });
    let end = env.now() + secs(110.0);
    let client = async |node: usize| {
        let (jobs, mut answered_at) = (swarm.node(node).jobs, env.now());
        while env.now() < end {
            if let Ok(job) = jobs.submit_unnamed(sum.spec(Kind::Query)).await {
                sum.check(&swarm.wait(&job).await.unwrap());
                answered_at = env.now();
            }
        }
        assert!(answered_at + secs(20.0) > end, "work did not resume");
    };
    let outage = async {
        env.sleep(secs(10.0)).await;
        swarm.store.set_profile(Profile { throttled: 1.0, ..Profile::near() });
        env.sleep(secs(70.0)).await;
        swarm.store.set_profile(Profile::near());
        swarm.gets_by_second("board/")
    };
    let (_, by_second) = tokio::join!(join_all((0..3).map(client)), outage);
    let by_second = by_second.lock();
    println!("GETs of the board in each second after the outage: {:?}", by_second.values());
    assert!(by_second.values().all(|&gets| gets < 5_500));
}

#[tokio::test(start_paused = true)]
async fn a_job_is_finished_by_others_if_all_whom_it_concerned_have_died() {
    let swarm = Swarm::start(1, Profile::near(), 300).await;
    let mut in_order = swarm.alive();
    in_order.sort_by_key(|&node| swarm.id(node));
    let (doomed, spared) = in_order.split_at(200);
    let sum = Sum::of(8, 1.0);
    drop(swarm.submit(doomed[0], "q", sum).await);
    doomed.iter().for_each(|&node| swarm.kill(node));
    swarm.env().sleep(secs(60.0)).await;
    assert_eq!(swarm.open_jobs(), 0);
    sum.check(&swarm.join(spared[0], "q").await.unwrap());
}
