//! Swarms with more nodes than their tables can use. Run with `--nocapture` for the figures.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Verb;
use apiary_bucket::sim::Profile;
use apiary_swarm::jobs::Kind;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::swarm::{Sum, Swarm, secs};

/// What S3 allows one prefix in a second: GETs, and other requests.
const S3_LIMITS: [u64; 2] = [5_500, 3_500];

async fn start(nodes: usize, on_call: Option<usize>) -> Arc<Swarm> {
    let swarm = Swarm::start(1, Profile::near(), nodes).await;
    if let Some(on_call) = on_call {
        swarm.node(0).member.keep_on_call(on_call).await.unwrap();
    }
    swarm.env().sleep(secs(200.0)).await;
    swarm
}

/// The nodes, with those that are on call first.
fn in_order(swarm: &Swarm) -> Vec<usize> {
    let mut nodes = swarm.alive();
    nodes.sort_by_key(|&node| swarm.id(node));
    nodes
}

/// Runs a scan as the engine does, which says that it may need the swarm while it reads the ledger.
async fn scan(swarm: &Swarm, node: usize, sum: Sum) -> Duration {
    let (jobs, started) = (swarm.node(node).jobs, swarm.env().now());
    jobs.anticipate();
    swarm.env().sleep(secs(0.05)).await;
    jobs.worker_set().await.unwrap();
    swarm.run(node, &swarm.env().random_u64().to_string(), sum).await;
    swarm.env().since(started)
}

/// Requests by top folder, kind and second.
#[derive(Clone, Default)]
struct Rates(Arc<Mutex<BTreeMap<(String, usize), BySecond>>>);

type BySecond = BTreeMap<u64, u64>;

impl Rates {
    fn of(swarm: &Swarm) -> Rates {
        let (rates, since) = (Rates::default(), swarm.env().now());
        for node in swarm.alive() {
            let (rates, env) = (rates.clone(), swarm.env().clone());
            swarm.node(node).link.stall_before(move |verb, key| {
                let folder = key.split('/').next().unwrap().to_owned();
                let mut rates = rates.0.lock();
                let seconds = rates.entry((folder, usize::from(verb != Verb::Get))).or_default();
                *seconds.entry(env.since(since).as_secs()).or_default() += 1;
                false
            });
        }
        rates
    }

    /// Prints the busiest second of each folder since the last call, and names those that S3 would not bear.
    fn over_limits(&self, when: &str) -> BTreeSet<String> {
        let rates = std::mem::take(&mut *self.0.lock()).into_iter();
        let peaks: Vec<_> =
            rates.map(|(what, seconds)| (what, seconds.into_values().max().unwrap())).collect();
        let shown = peaks.iter().filter(|(_, peak)| *peak >= 100);
        let shown = shown.map(|((folder, kind), peak)| {
            format!("{peak} {} of {folder}", ["GETs", "PUTs"][*kind])
        });
        println!("{when}: {}", shown.collect::<Vec<_>>().join(", "));
        let over = peaks.into_iter().filter(|((_, kind), peak)| *peak >= S3_LIMITS[*kind]);
        over.map(|((folder, _), _)| folder).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_no_table_needs_cost_less_and_no_scan_waits_longer_for_it() {
    let mut figures = Vec::new();
    for on_call in [None, Some(128)] {
        let swarm = start(700, on_call).await;
        let (env, before) = (swarm.env(), swarm.store.usage());
        env.sleep(secs(300.0)).await;
        let idle = (swarm.store.usage() - before).dollars() * 30.0 * 86_400.0 / 300.0;
        let mut waits = Duration::ZERO;
        for &client in in_order(&swarm).iter().rev().take(10) {
            waits += scan(&swarm, client, Sum::of(128, 2.0)).await;
            env.sleep(secs(40.0)).await;
        }
        println!("{on_call:?} on call: ${idle:.0} a month; a scan takes {:.2?}", waits / 10);
        figures.push((idle, waits));
        swarm.alive().into_iter().for_each(|node| swarm.kill(node));
    }
    let [(all_idle, all_waits), (idle, waits)] = figures[..] else { unreachable!() };
    assert!(idle < all_idle - 200.0 && waits < all_waits.mul_f64(1.03));
}

#[tokio::test(start_paused = true)]
async fn the_largest_table_says_how_many_are_on_call_until_it_has_been_silent_for_days() {
    let swarm = start(300, Some(200)).await;
    let (node, worker_set) =
        (swarm.node(1), async || swarm.node(2).jobs.worker_set().await.unwrap().len());
    node.member.keep_on_call(64).await.unwrap();
    assert_eq!(worker_set().await, 200);
    assert!(scan(&swarm, 2, Sum::of(400, 2.0)).await < secs(8.0));
    let workers: BTreeSet<_> = swarm.runs.lock().iter().map(|&(node, _)| node).collect();
    assert!(
        in_order(&swarm)[..200].iter().all(|node| workers.contains(node)) && workers.len() <= 201
    );

    swarm.store.leap(secs(3.0 * 86_400.0));
    swarm.env().sleep(secs(10.0)).await;
    node.member.fresh_roster().await.unwrap();
    node.member.keep_on_call(64).await.unwrap();
    assert_eq!(worker_set().await, 128);
}

#[tokio::test(start_paused = true)]
async fn a_job_is_finished_within_a_minute_if_all_who_are_on_call_die_with_its_client() {
    let swarm = start(300, Some(128)).await;
    let (nodes, sum) = (in_order(&swarm), Sum::of(8, 1.0));
    let (doomed, spared) = nodes.split_at(200);
    drop(swarm.submit(doomed[0], "q", sum).await);
    doomed.iter().for_each(|&node| swarm.kill(node));
    swarm.env().sleep(secs(60.0)).await;
    assert_eq!(swarm.open_jobs(), 0);
    sum.check(&swarm.join(spared[0], "q").await.unwrap());
}

/// Three clients scan back to back, before and after the store is away for two minutes. Then a fortieth of the nodes die.
/// Returns the folders that were at any time asked more than S3 allows a prefix.
async fn folders_over_the_limits(swarm: &Swarm) -> BTreeSet<String> {
    let (env, rates) = (swarm.env(), Rates::of(swarm));
    let before = swarm.store.usage();
    env.sleep(secs(60.0)).await;
    let idle = (swarm.store.usage() - before).times(30.0 * 86_400.0 / 60.0);
    println!("idle: ${:.0} and {} GB a month", idle.dollars(), idle.bytes_read / 1_000_000_000);
    let mut over = rates.over_limits("idle");

    let (end, sum) = (env.now() + secs(200.0), Sum { ends_early: true, ..Sum::of(32, 0.3) });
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
        env.sleep(secs(20.0)).await;
        over.extend(rates.over_limits("scanning"));
        swarm.store.set_profile(Profile { throttled: 1.0, ..Profile::near() });
        env.sleep(secs(120.0)).await;
        over.extend(rates.over_limits("in the outage"));
        swarm.store.set_profile(Profile::near());
    };
    tokio::join!(join_all((0..3).map(client)), outage);
    over.extend(rates.over_limits("after it"));

    let (nodes, before) = (swarm.alive(), swarm.store.usage());
    let survivors = nodes.len() - nodes.len() / 40;
    assert_eq!(swarm.node(0).member.fresh_roster().await.unwrap().alive().count(), nodes.len());
    nodes[survivors..].iter().for_each(|&node| swarm.kill(node));
    println!("a scan at once takes {:.1?}", scan(swarm, 0, sum).await);
    env.sleep(secs(400.0)).await;
    assert_eq!(swarm.node(0).member.fresh_roster().await.unwrap().alive().count(), survivors);
    println!("burying them: {} MB read", (swarm.store.usage() - before).bytes_read / 1_000_000);
    over.extend(rates.over_limits("burying"));
    over
}

#[tokio::test(start_paused = true)]
async fn a_thousand_nodes_stay_within_the_limits_of_a_prefix_through_an_outage() {
    for on_call in [128, 1_000] {
        let swarm = start(1_000, Some(on_call)).await;
        assert_eq!(folders_over_the_limits(&swarm).await, BTreeSet::new());
        swarm.alive().into_iter().for_each(|node| swarm.kill(node));
    }
}

/// Every node of so large a swarm is then resting between its tries.
#[tokio::test(start_paused = true)]
async fn an_outage_of_any_length_buries_only_the_dead_of_a_very_large_swarm() {
    let swarm = start(1_250, Some(170)).await;
    let ids = || Vec::from_iter((0..1_250).map(|node| swarm.node(node).member.lease().node()));
    let before = ids();
    for seconds in [3.0, 12.0, 40.0, 330.0] {
        swarm.store.set_profile(Profile { throttled: 1.0, ..Profile::near() });
        swarm.env().sleep(secs(seconds)).await;
        swarm.store.set_profile(Profile::near());
        swarm.env().sleep(secs(90.0)).await;
        assert!(ids() == before, "a node was fenced after {seconds} s");
    }
    (1_200..1_250).for_each(|node| swarm.kill(node));
    swarm.env().sleep(secs(400.0)).await;
    assert_eq!(swarm.node(0).member.fresh_roster().await.unwrap().alive().count(), 1_200);
}

/// The leases of the test below, at an eighth of the size. Idle nodes beat as seldom here as there, and
/// each has as many watchers, so every request counts eight times.
#[tokio::test(start_paused = true)]
async fn the_leases_of_ten_thousand_nodes_stay_within_the_limits_of_a_prefix_through_an_outage() {
    let swarm = start(1_250, Some(170)).await;
    let (env, rates) = (swarm.env(), Rates::of(&swarm));
    swarm.store.set_profile(Profile { throttled: 1.0, ..Profile::near() });
    env.sleep(secs(120.0)).await;
    swarm.store.set_profile(Profile::near());
    env.sleep(secs(100.0)).await;
    rates.0.lock().retain(|(folder, _), _| folder == "nodes");
    rates.0.lock().values_mut().flat_map(BySecond::values_mut).for_each(|count| *count *= 8);
    let over = rates.over_limits("as ten thousand");
    assert_eq!(swarm.node(0).member.fresh_roster().await.unwrap().alive().count(), 1_250);
    assert!(over.is_empty(), "new-leases-flood-the-store: they pass the limits of a prefix");
}

#[tokio::test(start_paused = true)]
#[ignore = "takes minutes and 12 GB"]
async fn ten_thousand_nodes_stay_within_the_limits_of_a_prefix_through_an_outage() {
    let swarm = Swarm::start(1, Profile::near(), 0).await;
    let (env, started) = (swarm.env(), swarm.env().now());
    let nodes: Vec<_> = (0..10_000).map(|_| swarm.node(swarm.add_node())).collect();
    let rates = Rates::of(&swarm);
    join_all(nodes.iter().map(|node| node.member.joined())).await;
    drop(nodes);
    println!("all have joined in {:.1?}: {:?}", env.since(started), swarm.store.usage());
    rates.over_limits("joining");
    // The most that any table asks for.
    swarm.node(0).member.keep_on_call(1_365).await.unwrap();
    env.sleep(secs(300.0)).await;
    assert_eq!(folders_over_the_limits(&swarm).await, BTreeSet::new());
}
