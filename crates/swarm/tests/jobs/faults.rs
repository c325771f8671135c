//! Jobs while nodes and the store fail.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Verb;
use apiary_bucket::sim::Profile;
use apiary_swarm::jobs::{AttemptState, Error, Failure, Fault, JobState, Jobs, Kind, Spec, TaskId};
use apiary_swarm::{MemberConfig, NodeState};
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use crate::swarm::{Sum, Swarm, Twist, secs};

const FIRST_LEAF: TaskId = TaskId { stage: 0, index: 0 };

#[tokio::test(start_paused = true)]
async fn a_dead_node_adds_less_than_twenty_seconds_at_any_stage() {
    let sum = Sum::of(128, 4.0);
    for seed in 0..6 {
        let undisturbed = Swarm::start(seed, Profile::near(), 8).await.run(0, "q", sum).await;
        let swarm = Swarm::start(seed, Profile::near(), 8).await;
        let kill = async { swarm.kill(swarm.running(seed as usize % 2, 0).await.0) };
        let (took, ()) = tokio::join!(swarm.run(0, "q", sum), kill);
        println!("{undisturbed:?} undisturbed, {took:?} with a death");
        assert!(took < undisturbed + secs(20.0), "seed {seed}: {took:?} against {undisturbed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_outlives_the_node_that_took_it() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    let sum = Sum::of(16, 2.0);
    drop(swarm.submit(0, "q", sum).await);
    swarm.kill(0);
    swarm.env().sleep(secs(30.0)).await;
    assert_eq!((swarm.progress("q").await.state, swarm.open_jobs()), (JobState::Succeeded, 0));
    sum.check(&swarm.join(2, "q").await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_job_outlives_every_node_that_knew_of_it() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    let sum = Sum::of(16, 2.0);
    drop(swarm.submit(0, "q", sum).await);
    swarm.env().sleep(secs(3.0)).await;
    (0..4).for_each(|node| swarm.kill(node));
    let (killed, newcomer) = (swarm.env().now(), swarm.add_node());
    sum.check(&swarm.join(newcomer, "q").await.unwrap());
    assert!(swarm.env().since(killed) < secs(60.0));
}

#[tokio::test(start_paused = true)]
async fn a_posting_without_its_job_is_taken_down() {
    let swarm = Swarm::start(1, Profile::near(), 3).await;
    let (bucket, _link) = swarm.store.connect();
    let board = Bytes::from(format!(r#"{{"{}":0}}"#, "ab".repeat(16)));
    bucket.put(&format!("board/{:020}", 0), board).await.unwrap();
    swarm.env().sleep(secs(620.0)).await;
    assert_eq!(swarm.open_jobs(), 0);
}

#[tokio::test(start_paused = true)]
async fn joining_a_finished_job_whose_tasks_are_gone_fails_rather_than_hangs() {
    let swarm = Swarm::start(1, Profile::near(), 2).await;
    swarm.run(0, "q", Sum::of(4, 1.0)).await;
    swarm.env().sleep(secs(10.0)).await;
    let mut keys: Vec<_> = swarm.store.contents("jobs/").into_keys().collect();
    keys.retain(|key| key.contains("/tasks/"));
    swarm.store.connect().0.delete(&keys).await.unwrap();
    assert_eq!(swarm.join(1, "q").await, Err(Error::Swept));
}

#[tokio::test(start_paused = true)]
async fn a_job_whose_tasks_finish_after_it_was_cancelled_gives_no_answer_to_those_who_join_it() {
    let swarm = Swarm::start(1, Profile::near(), 2).await;
    drop(swarm.submit(0, "q", Sum::of(1, 1.0)).await);
    // The node that runs the task hears nothing more of the board, so it finishes.
    let runner = swarm.node(0).link;
    runner.hold_back(|verb, key| verb == Verb::Get && key.starts_with("board/"));
    swarm.env().sleep(secs(0.2)).await;
    swarm.node(1).jobs.cancel("q").await.unwrap();
    swarm.env().sleep(secs(3.0)).await;
    assert_eq!(swarm.attempts("q", FIRST_LEAF).await[0].state, AttemptState::Won);
    for node in 0..2 {
        assert_eq!(swarm.join(node, "q").await, Err(Error::Cancelled));
    }
}

/// The publish has left the node, and lands only when the node has long been fenced. No other
/// attempt has finished by then, so nothing but the fence stands in its way.
#[tokio::test(start_paused = true)]
async fn the_store_refuses_the_output_of_a_node_whose_lease_has_expired() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    let sum = Sum::of(4, 60.0);
    let job = swarm.submit(0, "q", sum).await;
    let (node, task) = swarm.running(0, 0).await;
    let (zombie, id) = (swarm.node(node), swarm.id(node));
    swarm.script(|_, _| Twist::TakeLonger(secs(200.0)));
    // Its first write after the claim; racers' claims may have moved that up the chain.
    swarm.env().sleep(secs(1.0)).await;
    let chain = format!("/tasks/{task}/");
    zombie.link.stall_before(move |verb, key| verb == Verb::Put && key.contains(&chain));
    zombie.link.stalled().await;
    swarm.env().sleep(secs(45.0)).await;
    assert_eq!(swarm.node(0).member.watch(id).await, NodeState::Expired);
    zombie.link.heal();

    sum.check(&swarm.wait(&job).await.unwrap());
    assert_eq!(zombie.jobs.counts().outputs_refused, 1);
    let attempts = swarm.attempts("q", task).await;
    assert_eq!((attempts[0].node, attempts[0].state), (id, AttemptState::HandedBack));
    assert_ne!(swarm.id(node), id);
}

#[tokio::test(start_paused = true)]
async fn a_stuck_task_under_a_live_heartbeat_is_redone() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    swarm.script(|node, _| if node == 2 { Twist::TakeLonger(secs(1e6)) } else { Twist::None });
    let id = swarm.id(2);
    assert!(swarm.run(0, "q", Sum::of(16, 1.0)).await < secs(15.0));
    // With nothing to compare it to, and on the node that the client waits at.
    assert!(swarm.run(2, "lone", Sum::of(1, 1.0)).await < secs(20.0));
    assert_eq!(swarm.id(2), id);
}

#[tokio::test(start_paused = true)]
async fn a_task_that_kills_its_nodes_fails_its_job_and_no_other() {
    let twists = [Twist::KillNode, Twist::KillNodeAtOnce];
    for (seed, twist) in (0..10).flat_map(|seed| twists.clone().map(|twist| (seed, twist))) {
        let swarm = Swarm::start(seed, Profile::near(), 8).await;
        let poison = TaskId { stage: 0, index: 20 };
        swarm.script(move |_, task| if task == poison { twist.clone() } else { Twist::None });
        let innocent = Sum::of(16, 8.0);
        drop(swarm.submit(0, "poison", Sum::of(24, 1.0)).await);
        drop(swarm.submit(1, "innocent", innocent).await);
        swarm.env().sleep(secs(60.0)).await;

        assert_eq!((swarm.alive().len(), swarm.open_jobs()), (5, 0), "seed {seed}");
        let survivor = swarm.alive()[0];
        assert_eq!(swarm.join(survivor, "poison").await, Err(Failure::Lethal(3).into()));
        innocent.check(&swarm.join(survivor, "innocent").await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_that_is_only_slow_is_not_taken_for_poison() {
    let swarm = Swarm::start(1, Profile::near(), 6).await;
    // The fourth run is in quarantine, and fails there as a merge of upkeep does.
    let mut twists = std::iter::repeat_n(Twist::TakeLonger(secs(200.0)), 3);
    swarm.script(move |_, _| twists.next().unwrap_or(Twist::KillNode));
    let is_raced = async {
        swarm.env().sleep(secs(140.0)).await;
        assert!(swarm.runs.lock().len() > 3, "nobody raced the three slow nodes");
    };
    tokio::join!(swarm.run(0, "q", Sum::of(1, 1.0)), is_raced);
    assert_eq!(swarm.alive().len(), 6);
}

/// Nodes that die before they can shorten their leases are fenced only after minutes.
#[tokio::test(start_paused = true)]
async fn poison_kills_three_even_if_the_dead_are_slow_to_be_fenced() {
    for seed in 0..10 {
        let config = MemberConfig { heartbeat: Some(secs(300.0)), ..MemberConfig::default() };
        let swarm = Swarm::start_with(config, seed, Profile::near(), 8).await;
        swarm
            .script(|_, task| if task == FIRST_LEAF { Twist::KillNodeAtOnce } else { Twist::None });
        let links = || swarm.alive().into_iter().map(|node| swarm.node(node).link);
        links().for_each(|it| {
            it.hold_back(|verb, key| verb == Verb::Put && key.starts_with("nodes/"))
        });
        drop(swarm.submit(0, "q", Sum::of(1, 1.0)).await);
        swarm.env().sleep(secs(150.0)).await;
        assert_eq!(swarm.alive().len(), 5, "seed {seed}");
        links().for_each(|it| it.heal());
        let outcome = swarm.join(swarm.add_node(), "q").await;
        assert_eq!(outcome, Err(Failure::Lethal(3).into()), "seed {seed}");
        assert_eq!(swarm.alive().len(), 6, "seed {seed}");
    }
}

/// A swarm of so many `nodes`, in which one task of a job meets `twists`, one in each run. The job
/// must end within a minute of the last death, and another that runs beside it must be right.
async fn after_twists(
    seed: u64,
    nodes: usize,
    twists: impl IntoIterator<Item = Twist, IntoIter: Send + 'static>,
) -> (Result<(), Error>, usize) {
    const CURSED: TaskId = TaskId { stage: 0, index: 3 };
    let swarm = Swarm::start(seed, Profile::near(), nodes).await;
    let (sum, mut twists) = (Sum::of(4, 2.0), twists.into_iter());
    swarm.script(move |_, task| match task {
        CURSED => twists.next().unwrap_or(Twist::None),
        _ => Twist::None,
    });
    let innocent = Sum::of(3, 8.0);
    drop(swarm.submit(0, "q", sum).await);
    drop(swarm.submit(1, "innocent", innocent).await);
    let mut alive = usize::MAX;
    let (began, mut last_death) = (swarm.env().now(), swarm.env().now());
    while swarm.open_jobs() > 0 {
        if std::mem::replace(&mut alive, swarm.alive().len()) != swarm.alive().len() {
            last_death = swarm.env().now();
        }
        assert!(swarm.env().since(last_death) < secs(60.0), "seed {seed}");
        swarm.env().sleep(secs(0.5)).await;
        // A job that nobody asks after for long is put aside.
        if swarm.env().since(began) > secs(120.0) {
            swarm.env().timeout(secs(1.0), swarm.join(swarm.alive()[0], "q")).await;
        }
    }
    let newcomer = swarm.add_node();
    innocent.check(&swarm.join(newcomer, "innocent").await.unwrap());
    let outcome = swarm.join(newcomer, "q").await;
    (outcome.map(|results| sum.check(&results)), nodes + 1 - swarm.alive().len())
}

#[tokio::test(start_paused = true)]
async fn quarantine_tells_bad_luck_from_poison() {
    use std::iter::{repeat, repeat_n};
    for seed in 0..10 {
        for deaths in 3..16 {
            let nodes = if deaths < 6 { 10 } else { 20 };
            let unlucky = after_twists(seed, nodes, repeat_n(Twist::KillMachine, deaths)).await;
            assert_eq!(unlucky, (Ok(()), deaths), "seed {seed}");
        }
        let poison = after_twists(seed, 10, repeat(Twist::KillNode)).await;
        assert_eq!(poison, (Err(Failure::Lethal(3).into()), 3), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_that_no_quarantine_holds_kills_sixteen() {
    for seed in 0..10 {
        let outcome = after_twists(seed, 20, std::iter::repeat(Twist::KillMachine)).await;
        assert_eq!(outcome, (Err(Failure::Lethal(16).into()), 16), "seed {seed}");
    }
}

/// No node can tell this from the test above, until the seventeenth has lived.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "B58: sixteen deaths by chance fail a query")]
async fn a_query_survives_any_number_of_deaths_by_chance() {
    let (outcome, _) = after_twists(1, 20, std::iter::repeat_n(Twist::KillMachine, 16)).await;
    assert_eq!(outcome, Ok(()), "B58: sixteen deaths by chance fail a query");
}

/// Kills the first so many claimants of a task, each as it is about to send the heartbeat that names
/// the task. A new node takes the place of each. Says how long after the last the answer came.
async fn after_early_deaths(seed: u64, heartbeat: Option<Duration>, deaths: usize) -> Duration {
    let config = MemberConfig { heartbeat, ..MemberConfig::default() };
    let swarm = Swarm::start_with(config, seed, Profile::near(), 8).await;
    let (env, sum, died_at) = (swarm.env(), Sum::of(1, 1.0), Arc::new(Mutex::new(Vec::new())));
    let doom = |node: usize| {
        let (link, env, died_at) = (swarm.node(node).link, env.clone(), died_at.clone());
        let (mut named_by, mut beat_done_by) = (env.now(), env.now());
        link.pause_before(move |verb, key| {
            // The heartbeat follows the claim at once, unless it must wait for one that is under way.
            if verb == Verb::Put && key.contains("/tasks/") {
                named_by = env.now().max(beat_done_by) + secs(0.005);
            } else if verb == Verb::Put && key.starts_with("nodes/") {
                beat_done_by = env.now() + secs(0.07);
            }
            let follows_claim = env.now() < named_by;
            let mut died_at = died_at.lock();
            let is_beat = verb == Verb::Put && key.starts_with("nodes/");
            let dies = follows_claim && is_beat && died_at.len() < deaths;
            died_at.extend(dies.then(|| env.now()));
            dies
        });
        async move { link.paused().await }.map(move |()| node)
    };
    let mut doomed: FuturesUnordered<_> = (0..8).map(doom).collect();
    loop {
        let jobs = swarm.node(swarm.alive()[0]).jobs;
        let answer = async { swarm.wait(&jobs.submit("q", sum.spec(Kind::Query)).await?).await };
        tokio::select! {
            biased;
            Some(node) = doomed.next() => {
                swarm.kill(node);
                doomed.push(doom(swarm.add_node()));
            }
            results = answer => break sum.check(&results.unwrap()),
        }
    }
    let died_at = died_at.lock();
    assert_eq!(died_at.len(), deaths, "seed {seed}");
    env.since(died_at[deaths - 1])
}

#[tokio::test(start_paused = true)]
async fn any_number_of_claimants_that_die_before_their_heartbeats_add_less_than_twenty_seconds() {
    for deaths in [1, 2, 3, 4, 6, 8, 17, 40] {
        for heartbeat in [None, Some(secs(5.0)), Some(secs(175.0)), Some(secs(3_600.0))] {
            let mut longest = Duration::ZERO;
            for seed in 0..5 {
                longest = longest.max(after_early_deaths(seed, heartbeat, deaths).await);
            }
            println!("{deaths} deaths, heartbeat {heartbeat:?}: {longest:.1?}");
            assert!(longest < secs(20.0));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_error_in_the_job_itself_fails_it_at_once() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    let (code, message) = ("invalid".to_owned(), "divide by zero".to_owned());
    let fault = Fault::Job { code: code.clone(), message: message.clone() };
    swarm.script(
        move |_, task| if task == FIRST_LEAF { Twist::Fail(fault.clone()) } else { Twist::None },
    );
    let job = swarm.submit(0, "q", Sum::of(400, 1.0)).await;
    let expected = Err(Failure::Refused { code, message }.into());
    assert_eq!(swarm.env().timeout(secs(5.0), job.wait()).await, Some(expected));
    assert_eq!(swarm.attempts("q", FIRST_LEAF).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_fault_of_one_node_is_worked_around_and_one_of_all_nodes_is_reported() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    swarm.script(|node, _| if node == 0 { Twist::Panic } else { Twist::None });
    swarm.run(0, "some", Sum::of(16, 1.0)).await;

    swarm.script(|_, _| Twist::Fail(Fault::Node("the disk is full".into())));
    let job = swarm.submit(0, "all", Sum::of(16, 1.0)).await;
    assert_eq!(swarm.wait(&job).await, Err(Failure::Faulty("the disk is full".into()).into()));
}

#[tokio::test(start_paused = true)]
async fn damage_to_a_task_fails_the_job_and_names_the_object() {
    let swarm = Swarm::start(1, Profile::near(), 2).await;
    let job = swarm.submit(0, "q", Sum::of(4, 5.0)).await;
    swarm.env().sleep(secs(1.0)).await;
    let claim = swarm.store.contents("jobs/").into_keys().find(|key| key.contains("/tasks/"));
    let next = format!("{}1", claim.unwrap().strip_suffix('0').unwrap());
    swarm.store.connect().0.put(&next, "rubbish".into()).await.unwrap();
    let error = swarm.wait(&job).await.unwrap_err();
    assert!(
        matches!(&error, Error::Failed(Failure::Damaged(why)) if why.contains(&next)),
        "{error}"
    );
}

#[tokio::test(start_paused = true)]
async fn outages_use_up_no_attempts_and_bury_nobody() {
    let swarm = Swarm::start(1, Profile::near(), 8).await;
    let ids: Vec<_> = (0..8).map(|node| swarm.id(node)).collect();
    let sum = Sum::of(16, 20.0);
    let job = swarm.submit(0, "q", sum).await;
    let outages = async {
        for _ in 0..6 {
            swarm.env().sleep(secs(8.0)).await;
            swarm.store.set_profile(Profile { throttled: 1.0, ..Profile::near() });
            swarm.env().sleep(secs(120.0)).await;
            swarm.store.set_profile(Profile::near());
        }
        swarm.env().now()
    };
    let (results, store_back) = tokio::join!(swarm.wait(&job), outages);
    sum.check(&results.unwrap());
    assert!(swarm.env().since(store_back) < secs(60.0));
    assert_eq!((0..8).map(|node| swarm.id(node)).collect::<Vec<_>>(), ids);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_leaves_hands_its_tasks_back() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    let sum = Sum::of(4, 30.0);
    let job = swarm.submit(0, "q", sum).await;
    let (node, task) = swarm.running(0, 0).await;
    let leaver = swarm.node(node);
    leaver.jobs.hand_back().await;
    leaver.member.leave().await;
    swarm.env().sleep(secs(5.0)).await;
    let states: Vec<_> =
        swarm.attempts("q", task).await.iter().map(|attempt| attempt.state).collect();
    assert_eq!(states, [AttemptState::HandedBack, AttemptState::Running]);
    sum.check(&swarm.wait(&job).await.unwrap());
}

/// Clients that fail over among nodes, on a hostile store, while nodes are killed, paused and cut.
async fn storm(seed: u64, is_wide: bool) -> Arc<Swarm> {
    let swarm = Swarm::start(seed, Profile::hostile(), if is_wide { 24 } else { 8 }).await;
    let env = swarm.env();
    let any_node = || {
        let alive = swarm.alive();
        alive[env.random_u64() as usize % alive.len()]
    };
    let ask = async |id: String| {
        env.sleep(env.jitter(secs(20.0))).await;
        let leaves = 1 + env.random_u64() as usize % 70;
        // Long tasks are still open when a zombie wakes, so only its fence can stop it.
        let sum = if is_wide {
            Sum::of(33 + leaves / 10, if leaves.is_multiple_of(2) { 2.0 } else { 40.0 })
        } else if leaves.is_multiple_of(2) {
            Sum::of(leaves, 2.0)
        } else {
            Sum::of(1 + leaves / 10, 40.0)
        };
        loop {
            let jobs = swarm.node(any_node()).jobs;
            let answer = async { jobs.submit(&id, sum.spec(Kind::Query)).await?.wait().await };
            match env.timeout(secs(10.0), answer).await {
                Some(Ok(results)) => return sum.check(&results),
                Some(Err(Error::Bucket(_))) | None => {}
                Some(Err(error)) => panic!("seed {seed}: {error}"),
            }
        }
    };
    let fault = async |turn: u32| {
        env.sleep(secs(10.0) + env.jitter(secs(5.0)) * turn).await;
        let node = any_node();
        let link = swarm.node(node).link;
        match env.random_u64() % 4 {
            0 => return (swarm.kill(node), swarm.add_node()).0,
            1 => link.stall(),
            2 => link.cut(),
            _ => {
                let is_past_claim =
                    move |key: &str| key.contains("/tasks/") && (is_wide || !key.ends_with('0'));
                link.stall_before(move |verb, key| verb == Verb::Put && is_past_claim(key));
                env.timeout(secs(60.0), link.stalled()).await;
            }
        }
        env.sleep(env.jitter(secs(30.0))).await;
        if swarm.alive().contains(&node) {
            link.heal();
        }
    };
    let clients = env.timeout(secs(400.0), join_all((0..4).map(|n| ask(n.to_string()))));
    let (answered, _) = tokio::join!(biased; clients, join_all((0..6).map(fault)));
    assert!(answered.is_some(), "seed {seed}: a job hangs");
    env.sleep(secs(90.0)).await;
    swarm
}

/// Reads the bucket as an outsider would, and checks the two promises of a task's chain.
async fn audit(swarm: &Swarm, seed: u64) {
    swarm.store.set_profile(Profile::default());
    let (contents, listed) = (swarm.store.contents(""), swarm.store.connect().0.list("").await);
    let entries = listed.unwrap().into_iter().filter_map(|object| {
        let entry = serde_json::from_slice::<serde_json::Value>(contents.get(&object.key)?).ok()?;
        Some((object.key, entry, object.last_modified))
    });
    let (mut won_at, mut expired_at) = (BTreeMap::new(), BTreeMap::new());
    for (key, entry, at) in entries {
        let chain = key.rsplit_once('/').unwrap().0.to_owned();
        assert!(!won_at.contains_key(&chain), "seed {seed}: {key} follows an output");
        let mut attempts = entry["attempts"].as_array().into_iter().flatten();
        if let Some(winner) = attempts.find(|attempt| attempt["state"] == "won") {
            won_at.insert(chain, (format!("nodes/{}", winner["node"].as_str().unwrap()), at));
        } else if entry["closed"] == "expired" {
            expired_at.insert(chain, at);
        }
    }
    assert!(!won_at.is_empty());
    for (task, (lease, at)) in won_at {
        let in_time = expired_at.get(&lease).is_none_or(|expired| at < *expired);
        assert!(in_time, "seed {seed}: {task} was won after {lease} had expired");
    }
}

fn simulate(seed: u64, is_wide: bool) -> BTreeMap<String, Bytes> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
        let swarm = storm(seed, is_wide).await;
        audit(&swarm, seed).await;
        assert_eq!(swarm.open_jobs(), 0, "seed {seed}");
        swarm.store.contents("")
    })
}

#[test]
fn storms_of_faults_cost_time_but_never_an_answer() {
    let seeds = std::env::var("APIARY_SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(|seed| drop(simulate(seed, false)));
}

#[test]
fn the_same_goes_for_jobs_with_a_wide_stage() {
    let seeds = std::env::var("APIARY_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(|seed| drop(simulate(seed, true)));
}

#[test]
fn a_seed_replays_its_run() {
    assert!((0..5).all(|seed| simulate(seed, false) == simulate(seed, false)));
    assert!(simulate(0, true) == simulate(0, true));
}

#[tokio::test(start_paused = true)]
async fn two_stuck_nodes_do_not_pass_a_task_back_and_forth() {
    for seed in 0..8 {
        let swarm = Swarm::start(seed, Profile::near(), 6).await;
        // The first two to try a task each give up after as long as a request to the store may take.
        let mut stuck = Vec::new();
        swarm.script(move |node, _| {
            if node != 0 && stuck.len() < 2 && !stuck.contains(&node) {
                stuck.push(node);
            }
            if stuck.contains(&node) { Twist::GiveUpAfter(secs(15.0)) } else { Twist::None }
        });
        drop(swarm.submit(0, "q", Sum::of(1, 0.1)).await);
        swarm.env().sleep(secs(45.0)).await;
        assert_eq!(swarm.progress("q").await.state, JobState::Succeeded, "seed {seed}");
    }
}

/// The first holder is stuck and the second dies. That death is noticed while the third node waits.
#[tokio::test(start_paused = true)]
async fn the_wait_for_a_third_attempt_does_not_begin_again_when_a_death_is_noticed() {
    const CURSED: TaskId = TaskId { stage: 0, index: 3 };
    for seed in 0..10 {
        let swarm = Swarm::start(seed, Profile::near(), 8).await;
        let mut twists = [Twist::TakeLonger(secs(600.0)), Twist::KillNode].into_iter();
        swarm.script(move |_, task| match task {
            CURSED => twists.next().unwrap_or(Twist::None),
            _ => Twist::None,
        });
        drop(swarm.submit(0, "q", Sum::of(8, 0.4)).await);
        let start_of = async |run: usize| {
            while swarm.runs.lock().iter().filter(|(_, task)| *task == CURSED).count() < run {
                swarm.env().sleep(secs(0.1)).await;
            }
            swarm.env().now()
        };
        let second = start_of(2).await;
        let waited = start_of(3).await - second;
        assert!((secs(15.0)..secs(19.0)).contains(&waited), "seed {seed}: {waited:?}");
    }
}

/// The node dies after the tasks have been dealt, and has been fenced by the time of the second stage.
#[tokio::test(start_paused = true)]
async fn a_busy_swarm_does_not_wait_to_be_idle_before_it_takes_the_tasks_of_a_fenced_node() {
    let first_stage = secs(40.0);
    for seed in 0..10 {
        let swarm = Swarm::start(seed, Profile::near(), 6).await;
        swarm.script(move |_, _| Twist::TakeLonger(first_stage));
        let job = swarm.submit(0, "q", Sum { consumers: 6, ..Sum::of(1, 0.1) }).await;
        let (first, _) = swarm.running(0, usize::MAX).await;
        let started = swarm.env().now();
        swarm.kill(if first == 5 { 4 } else { 5 });
        let scan = async {
            swarm.env().sleep(first_stage - secs(5.0)).await;
            swarm.script(|_, _| Twist::None);
            swarm.run(1, "scan", Sum::of(1_000, 0.2)).await
        };
        tokio::select! {
            biased;
            results = swarm.wait(&job) => drop(results.unwrap()),
            _ = scan => unreachable!("it keeps every task permit taken for longer"),
        }
        let second_stage = swarm.env().since(started) - first_stage;
        assert!(second_stage < secs(2.0), "seed {seed}: {second_stage:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_broken_node_does_not_fail_a_job_while_the_others_are_busy() {
    let too_large = Fault::TooLarge { code: "422".into(), message: "too large".into(), nodes: 2 };
    for fault in [Fault::Node("the disk is broken".into()), too_large] {
        let swarm = Swarm::start(1, Profile::near(), 3).await;
        swarm.script(move |node, task| match (node, task.stage) {
            (2, _) => Twist::Fail(fault.clone()),
            (_, 0) => Twist::TakeLonger(secs(20.0)),
            _ => Twist::None,
        });
        swarm.run(0, "q", Sum::of(12, 0.1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_that_is_too_large_for_every_node_is_soon_refused() {
    for nodes in [1, 5] {
        let swarm = Swarm::start(1, Profile::near(), nodes).await;
        let (code, message) = ("422".to_owned(), "too large".to_owned());
        let fault = Fault::TooLarge { code: code.clone(), message: message.clone(), nodes: 2 };
        swarm.script(move |_, _| Twist::Fail(fault.clone()));
        let job = swarm.submit(0, "q", Sum::of(1, 1.0)).await;
        let expected = Err(Failure::Refused { code, message }.into());
        assert_eq!(swarm.env().timeout(secs(10.0), job.wait()).await, Some(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_node_that_would_hold_up_the_next_scan_rests_though_the_swarm_was_asleep() {
    for (seed, cached_bytes) in (0..10).flat_map(|seed| [500_000, 800_000].map(|it| (seed, it))) {
        let config = MemberConfig { heartbeat: Some(secs(175.0)), ..MemberConfig::default() };
        let swarm = Swarm::start_with(config, seed, Profile::near(), 6).await;
        swarm.kill(5);
        swarm.run(0, "first", Sum { cached_bytes, ends_early: true, ..Sum::of(12, 0.05) }).await;
        swarm.env().sleep(secs(1.0)).await;
        let worker_set = swarm.node(1).jobs.worker_set().await.unwrap();
        let is_of_worker_set = |node| worker_set.iter().any(|it| it.id == swarm.id(node));
        assert!(
            worker_set.len() == 5 && (0..5).all(is_of_worker_set),
            "seed {seed}: {worker_set:?}"
        );
    }
}

/// A scan of very little is over before the sleepers have woken, so nothing tells the dead node from them.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "B83: a dead node is dealt tasks of a second scan")]
async fn a_dead_node_rests_after_a_scan_that_found_the_swarm_asleep() {
    let config = MemberConfig { heartbeat: Some(secs(175.0)), ..MemberConfig::default() };
    let swarm = Swarm::start_with(config, 1, Profile::near(), 6).await;
    let dead = swarm.id(5);
    swarm.kill(5);
    swarm.run(0, "first", Sum::of(6, 0.05)).await;
    swarm.env().sleep(secs(1.0)).await;
    let worker_set = swarm.node(0).jobs.worker_set().await.unwrap();
    assert!(
        worker_set.iter().all(|it| it.id != dead),
        "B83: a dead node is dealt tasks of a second scan"
    );
}

/// One node could not make the answer out of the first job's results, and another still can.
#[tokio::test(start_paused = true)]
async fn an_id_whose_second_job_was_cancelled_is_not_answered_from_its_first() {
    let swarm = Swarm::start(1, Profile::near(), 3).await;
    let first = Spec { answer_reads_pins: true, ..Sum::of(2, 0.1).spec(Kind::Query) };
    swarm.wait(&swarm.node(0).jobs.submit("q", first).await.unwrap()).await.unwrap();
    let _second = swarm.submit(1, &Jobs::successor_of("q"), Sum::of(2, 100.0)).await;
    let cancelled = swarm.node(2).jobs.cancel("q").await.unwrap().unwrap();
    assert_eq!(cancelled.state, JobState::Cancelled);
    assert_eq!(swarm.join(0, "q").await, Err(Error::Cancelled));
}
