//! Jobs with a wide stage, whose tasks the job itself claims, and which nobody but the driver looks after.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use apiary_bucket::Verb;
use apiary_bucket::sim::Profile;
use apiary_swarm::jobs::{AttemptState, Failure, Fault, JobState, Kind, TaskId, TaskStatus};
use apiary_swarm::{Build, NodeState};

use crate::swarm::{Sum, Swarm, Twist, secs};

const NODES: usize = 40;
const LEAF: TaskId = TaskId { stage: 0, index: 20 };
const RELAY: TaskId = TaskId { stage: 1, index: 1 };

async fn swarm(seed: u64) -> Arc<Swarm> {
    let profile = if seed.is_multiple_of(2) { Profile::near() } else { Profile::rural() };
    Swarm::start(seed, profile, NODES).await
}

fn wide(leaf_seconds: f64) -> Sum {
    Sum::of(NODES, leaf_seconds)
}

#[tokio::test(start_paused = true)]
async fn a_task_is_shown_with_its_node_while_it_runs_and_takes_one_write() {
    let swarm = swarm(0).await;
    let job = swarm.submit(0, "q", wide(2.0)).await;
    let (node, task) = swarm.running(0, 0).await;
    let stages = swarm.progress("q").await.stages;
    let (leaf, relay) = (&stages[0].tasks[task.index], &stages[1].tasks[0]);
    assert_eq!((leaf.state, leaf.attempts[0].node), (TaskStatus::Running, swarm.id(node)));
    assert_eq!((relay.state, relay.attempts.len()), (TaskStatus::Waiting, 0));

    wide(2.0).check(&swarm.wait(&job).await.unwrap());
    let entries = swarm.store.contents("jobs/").into_keys().filter(|it| it.contains("/tasks/0."));
    assert_eq!(entries.count(), NODES);
}

#[tokio::test(start_paused = true)]
async fn a_job_is_finished_without_a_client_if_its_driver_dies_with_half_of_the_nodes() {
    for seed in 0..10 {
        let swarm = swarm(seed).await;
        drop(swarm.submit(0, "q", wide(3.0)).await);
        swarm.env().sleep(secs(seed as f64 / 2.0)).await;
        (0..NODES / 2).for_each(|node| swarm.kill(node));
        let began = swarm.env().now();
        while swarm.open_jobs() > 0 {
            assert!(swarm.env().since(began) < secs(60.0), "seed {seed}");
            swarm.env().sleep(secs(0.5)).await;
        }
        println!("seed {seed}: {:.1?}", swarm.env().since(began));
        assert_eq!(swarm.progress("q").await.state, JobState::Succeeded);
        wide(3.0).check(&swarm.join(NODES - 1, "q").await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_outlives_every_node_that_knew_of_it() {
    let swarm = swarm(0).await;
    drop(swarm.submit(0, "q", wide(2.0)).await);
    swarm.env().sleep(secs(3.0)).await;
    (0..NODES).for_each(|node| swarm.kill(node));
    let (killed, newcomers) = (swarm.env().now(), [(); 4].map(|()| swarm.add_node()));
    wide(2.0).check(&swarm.join(newcomers[0], "q").await.unwrap());
    assert!(swarm.env().since(killed) < secs(60.0), "{:?}", swarm.env().since(killed));
}

#[tokio::test(start_paused = true)]
async fn a_task_that_kills_its_nodes_kills_three() {
    for (seed, poison) in (0..6).flat_map(|seed| [(seed, LEAF), (seed, RELAY)]) {
        let swarm = swarm(seed).await;
        let twist = if seed % 4 < 2 { Twist::KillNode } else { Twist::KillNodeAtOnce };
        swarm.script(move |_, task| if task == poison { twist.clone() } else { Twist::None });
        drop(swarm.submit(0, "q", wide(1.0)).await);
        swarm.env().sleep(secs(60.0)).await;
        let outcome = (swarm.alive().len(), swarm.open_jobs());
        assert_eq!(outcome, (NODES - 3, 0), "seed {seed}, {poison}");
        assert_eq!(swarm.join(swarm.alive()[0], "q").await, Err(Failure::Lethal(3).into()));
    }
}

#[tokio::test(start_paused = true)]
async fn it_kills_no_more_if_they_restart_with_their_disks() {
    for seed in 0..8 {
        let profile = if seed % 2 == 0 { Profile::near() } else { Profile::rural() };
        let swarm = Swarm::start(seed, profile, 0).await;
        let boot = |disk| swarm.add_node_with(Build::default(), Some(disk));
        let mut nodes = Vec::from_iter((0..NODES as u32).map(|disk| (boot(disk), disk)));
        swarm.env().sleep(secs(60.0)).await;
        let twist = if seed % 4 < 2 { Twist::KillNode } else { Twist::KillNodeAtOnce };
        swarm.script(move |_, task| if task == LEAF { twist.clone() } else { Twist::None });
        drop(swarm.submit(0, "q", wide(1.0)).await);
        let mut deaths = 0;
        for _ in 0..60 {
            swarm.env().sleep(secs(1.0)).await;
            for (node, disk) in nodes.iter_mut().filter(|it| !swarm.alive().contains(&it.0)) {
                (*node, deaths) = (boot(*disk), deaths + 1);
            }
        }
        assert_eq!((deaths, swarm.open_jobs()), (3, 0), "seed {seed}");
        assert_eq!(swarm.join(swarm.alive()[0], "q").await, Err(Failure::Lethal(3).into()));
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_three_nodes_to_try_a_task_are_stuck() {
    for (seed, cursed) in (0..6).flat_map(|seed| [(seed, LEAF), (seed, RELAY)]) {
        let (swarm, mut stuck) = (swarm(seed).await, 0..3);
        swarm.script(move |_, task| match task == cursed && stuck.next().is_some() {
            true => Twist::TakeLonger(secs(1e6)),
            false => Twist::None,
        });
        let took = swarm.run(0, "q", wide(1.0)).await;
        println!("seed {seed}, {cursed}: {took:.1?}");
        assert!(took < secs(60.0), "seed {seed}, {cursed}: {took:?}");
    }
}

/// The publish is the first thing that the node writes to the chain, and lands only when the node has long been fenced.
#[tokio::test(start_paused = true)]
async fn the_store_refuses_the_output_of_a_node_whose_lease_has_expired() {
    let swarm = swarm(0).await;
    let job = swarm.submit(0, "q", wide(1.0)).await;
    let (node, task) = swarm.running(0, 0).await;
    let (zombie, id, chain) = (swarm.node(node), swarm.id(node), format!("/tasks/{task}/"));
    swarm
        .script(move |_, it| if it == task { Twist::TakeLonger(secs(200.0)) } else { Twist::None });
    zombie.link.stall_before(move |verb, key| verb == Verb::Put && key.contains(&chain));
    zombie.link.stalled().await;
    swarm.env().sleep(secs(45.0)).await;
    assert_eq!(swarm.node(0).member.watch(id).await, NodeState::Expired);
    zombie.link.heal();

    wide(1.0).check(&swarm.wait(&job).await.unwrap());
    assert_eq!(zombie.jobs.counts().outputs_refused, 1);
    let attempts = swarm.attempts("q", task).await;
    assert_eq!((attempts[0].node, attempts[0].state), (id, AttemptState::HandedBack));
}

#[tokio::test(start_paused = true)]
async fn errors_fail_the_job_as_soon_as_in_any_other() {
    let swarm = swarm(0).await;
    let (code, message) = ("invalid".to_owned(), "divide by zero".to_owned());
    let fault = Fault::Job { code: code.clone(), message: message.clone() };
    swarm
        .script(move |_, task| if task == LEAF { Twist::Fail(fault.clone()) } else { Twist::None });
    let job = swarm.submit(0, "q", wide(1.0)).await;
    let expected = Err(Failure::Refused { code, message }.into());
    assert_eq!(swarm.env().timeout(secs(5.0), job.wait()).await, Some(expected));

    swarm.script(|_, _| Twist::Fail(Fault::Node("the disk is full".into())));
    let job = swarm.submit(0, "all", wide(1.0)).await;
    let expected = Err(Failure::Faulty("the disk is full".into()).into());
    assert_eq!(swarm.env().timeout(secs(30.0), job.wait()).await, Some(expected));
}

#[tokio::test(start_paused = true)]
async fn rounds_and_tallies_that_nobody_can_read_cost_only_time() {
    for (kind, is_lost) in
        ["/rounds/", "/tallies/", "/driver"].iter().flat_map(|&it| [(it, false), (it, true)])
    {
        let swarm = swarm(0).await;
        for node in swarm.alive() {
            swarm.node(node).link.garble_reads(move |key, object| match object {
                _ if !key.contains(kind) => {}
                Some(object) if !is_lost => object.bytes = "rubbish".into(),
                _ => *object = None,
            });
        }
        (1..5).for_each(|node| swarm.kill(node));
        let took = swarm.run(0, "q", wide(1.0)).await;
        println!("{kind}, {is_lost}: {took:.1?}");
        assert!(took < secs(60.0), "{kind}, {is_lost}: {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_swarm_that_is_given_notice_wakes_while_the_query_is_planned() {
    let swarm = Swarm::start(1, Profile::rural(), 300).await;
    let (sum, mut waits) = (Sum::of(300, 0.01), [secs(0.0); 2]);
    for (number, nodes) in [0, 300].into_iter().cycle().take(6).enumerate() {
        swarm.env().sleep(secs(60.0)).await;
        let mut notice = swarm.node(0).jobs.notice(Some(&number.to_string()));
        notice.give(nodes);
        swarm.env().sleep(secs(1.5)).await;
        let posted = swarm.env().now();
        let job = notice.submit(sum.spec(Kind::Query)).await.unwrap();
        sum.check(&job.wait().await.unwrap());
        waits[number % 2] += swarm.env().since(posted) / 3;
    }
    println!("{waits:.1?}");
    assert!(waits[1] + secs(0.5) < waits[0], "{waits:?}");
}

#[tokio::test(start_paused = true)]
async fn a_notice_that_comes_to_nothing_is_taken_down_unless_another_node_has_made_the_job() {
    let swarm = swarm(0).await;
    let give = |id| {
        let mut notice = swarm.node(1).jobs.notice(Some(id));
        notice.give(1_000);
        notice
    };
    let (in_vain, second) = (give("nothing"), give("q"));
    let job = swarm.submit(0, "q", wide(5.0)).await;
    swarm.env().sleep(secs(1.0)).await;
    assert_eq!(swarm.open_jobs(), 2);
    drop((in_vain, second));
    swarm.env().sleep(secs(1.0)).await;
    assert_eq!(swarm.open_jobs(), 1);
    wide(5.0).check(&swarm.wait(&job).await.unwrap());
    assert_eq!(swarm.attempts("q", LEAF).await.len(), 1);
}

/// A query gives notice before it waits for its turn at its node, which may take a minute.
#[tokio::test(start_paused = true)]
async fn queries_that_wait_at_one_node_do_not_have_those_of_others_refused() {
    let swarm = swarm(0).await;
    let notice = || swarm.node(1).jobs.notice(None);
    let mut waiting = Vec::from_iter(std::iter::repeat_with(notice).take(20));
    for notice in &mut waiting {
        notice.give(1_000);
    }
    swarm.env().sleep(secs(15.0)).await;
    swarm.run(0, "another's", wide(0.1)).await;

    let job = waiting.swap_remove(0).submit(wide(0.1).spec(Kind::Query)).await.unwrap();
    wide(0.1).check(&swarm.wait(&job).await.unwrap());
    assert!(notice().give(1_000), "a notice that has become a job leaves room for another");
}

#[tokio::test(start_paused = true)]
async fn a_large_swarm_polls_a_quarter_as_often_once_nobody_asks_and_any_question_ends_that() {
    let swarm = Swarm::start(1, Profile::rural(), 140).await;
    let (env, sum, polls) = (swarm.env(), Sum::of(140, 0.01), Arc::new(AtomicU32::new(0)));
    for node in swarm.alive() {
        let polls = polls.clone();
        swarm.node(node).link.stall_before(move |_, key| {
            polls.fetch_add(key.starts_with("board/").into(), Relaxed);
            false
        });
    }
    let polls_a_minute_after = async |seconds| {
        env.sleep(secs(seconds)).await;
        polls.store(0, Relaxed);
        env.sleep(secs(60.0)).await;
        polls.load(Relaxed) / 140
    };
    let usual = swarm.run(3, "after a lull", sum).await;
    assert!(polls_a_minute_after(1_200.0).await <= 7);
    swarm.node(0).jobs.note_question();
    env.sleep(secs(0.5)).await;
    let first = swarm.run(0, "the first", sum).await;
    assert_eq!(swarm.node(1).jobs.worker_set().await.unwrap().len(), 140);
    assert!(polls_a_minute_after(840.0).await >= 23);
    assert!(polls_a_minute_after(300.0).await <= 7);

    swarm.node(2).jobs.note_question();
    env.sleep(secs(12.0)).await;
    let second = swarm.run(3, "after a light one", sum).await;
    println!("{usual:.1?} after a lull, {first:.1?} if dormant, {second:.1?} once woken");
    assert!(first < usual + secs(10.0) && second < usual + secs(1.5));
}
