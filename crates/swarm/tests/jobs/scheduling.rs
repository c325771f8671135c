//! Jobs on a swarm in good health.

use std::collections::BTreeSet;

use apiary_bucket::sim::Profile;
use apiary_swarm::jobs::{AttemptState, Error, JobState, Kind, Spec, TaskStatus};
use futures::future::join_all;

use crate::swarm::{Sum, Swarm, Twist, secs};

#[tokio::test(start_paused = true)]
async fn one_node_does_everything() {
    let swarm = Swarm::start(1, Profile::near(), 1).await;
    swarm.run(0, "q", Sum::of(40, 0.1)).await;
    assert_eq!(swarm.runs.lock().len(), 40 + 2 + 1);
}

#[tokio::test(start_paused = true)]
async fn an_idle_swarm_is_at_work_within_three_seconds() {
    let swarm = Swarm::start(1, Profile::near(), 40).await;
    let submit = swarm.submit(0, "q", Sum::of(80, 10.0));
    let (_job, ()) = tokio::join!(submit, swarm.env().sleep(secs(3.0)));
    let at_work: BTreeSet<_> = swarm.runs.lock().iter().map(|(node, _)| *node).collect();
    assert_eq!(at_work.len(), 40);
}

#[tokio::test(start_paused = true)]
async fn a_small_job_does_not_wait_for_an_idle_swarm_to_wake() {
    let mut waits = Vec::new();
    for seed in 0..9 {
        let swarm = Swarm::start(seed, Profile::near(), 8).await;
        waits.push(swarm.run(0, "q", Sum { ends_early: true, ..Sum::of(16, 0.1) }).await);
    }
    waits.sort();
    println!("sent to an idle swarm: median {:?}", waits[4]);
    assert!(waits[4] < secs(2.0));
}

#[tokio::test(start_paused = true)]
async fn a_warm_swarm_adds_few_round_trips() {
    let swarm = Swarm::start(1, Profile::near(), 8).await;
    swarm.run(0, "wake", Sum::of(16, 3.0)).await;
    let mut waits = Vec::new();
    for round in 0..20 {
        let sum = Sum { ends_early: true, ..Sum::of(16, 0.0) };
        waits.push(swarm.run(round % 8, &round.to_string(), sum).await);
        swarm.env().sleep(secs(0.2)).await;
    }
    waits.sort();
    println!("median {:?}, longest {:?}", waits[10], waits[19]);
    assert!(waits[10] < Profile::near().median * 10, "{waits:?}");
}

#[tokio::test(start_paused = true)]
async fn a_job_that_is_answered_early_skips_its_later_stages() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    swarm.run(0, "q", Sum { ends_early: true, ..Sum::of(8, 1.0) }).await;
    let progress = swarm.progress("q").await;
    assert_eq!(progress.state, JobState::Succeeded);
    assert_eq!(progress.stages[1].tasks[0].state, TaskStatus::Skipped);
    assert!(swarm.runs.lock().iter().all(|(_, task)| task.stage == 0));
}

#[tokio::test(start_paused = true)]
async fn tasks_return_to_the_node_that_had_their_data_even_if_it_was_asleep() {
    let swarm = Swarm::start(1, Profile::near(), 40).await;
    let mut leaves = Vec::new();
    for id in ["first", "second"] {
        let took = swarm.run(0, id, Sum::of(160, 0.3)).await;
        let tasks = swarm.progress(id).await.stages.remove(0).tasks.into_iter();
        let winners =
            tasks.flat_map(|task| task.attempts).filter(|it| it.state == AttemptState::Won);
        leaves.push(winners.map(|winner| winner.node).collect::<Vec<_>>());
        println!("{took:.1?}, {} claims lost", swarm.count(|counts| counts.claims_lost));
        swarm.env().sleep(secs(60.0)).await;
    }
    let stayed = leaves[0].iter().zip(&leaves[1]).filter(|(first, second)| first == second).count();
    println!("{stayed} of 160 tasks ran on the same nodes");
    assert!(stayed >= 144);
}

#[tokio::test(start_paused = true)]
async fn idle_nodes_seldom_race_tasks_of_ordinary_length() {
    let swarm = Swarm::start(1, Profile::near(), 100).await;
    swarm.run(0, "wake", Sum::of(100, 3.0)).await;
    swarm.runs.lock().clear();
    swarm.run(0, "q", Sum::of(100, 10.0)).await;
    let runs = swarm.runs.lock().iter().filter(|(_, task)| task.stage == 0).count();
    println!("{runs} runs of 100 tasks on 100 nodes");
    assert!(runs <= 110);
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_is_relieved_of_its_tasks() {
    const SEEDS: u32 = 20;
    let (mut even, mut uneven, mut extra_runs) = (secs(0.0), secs(0.0), 0);
    for seed in 0..SEEDS {
        let swarm = Swarm::start(seed.into(), Profile::near(), 8).await;
        let sum = Sum { ends_early: true, ..Sum::of(128, 1.0) };
        swarm.run(0, "wake", Sum::of(16, 3.0)).await;
        swarm.runs.lock().clear();
        even += swarm.run(0, "even", sum).await / SEEDS;
        extra_runs += swarm.runs.lock().iter().filter(|(_, task)| task.stage == 0).count() - 128;
        swarm.script(|node, _| if node == 5 { Twist::TakeLonger(secs(9.0)) } else { Twist::None });
        uneven += swarm.run(0, "uneven", sum).await / SEEDS;
    }
    println!("even nodes: {even:.2?}, {extra_runs} extra runs; one ten times slower: {uneven:.2?}");
    assert!(uneven < even.mul_f64(1.3));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_held_up_a_job_rests_for_longer_each_time_until_it_keeps_up() {
    let swarm = Swarm::start(1, Profile::near(), 8).await;
    let sum = Sum { ends_early: true, ..Sum::of(16, 0.4) };
    swarm.run(0, "wake", Sum::of(16, 3.0)).await;
    let is_resting_after = async |seconds| {
        swarm.env().sleep(secs(seconds)).await;
        let worker_set = swarm.node(1).jobs.worker_set().await.unwrap();
        assert!(worker_set.len() >= 7);
        worker_set.iter().all(|node| node.id != swarm.id(5))
    };
    swarm.script(|node, _| if node == 5 { Twist::TakeLonger(secs(30.0)) } else { Twist::None });
    swarm.run(0, "first", sum).await;
    assert!(is_resting_after(1.0).await);
    swarm.runs.lock().clear();
    swarm.run(1, "meanwhile", sum).await;
    assert!(swarm.runs.lock().iter().all(|(node, _)| *node != 5));
    assert!(!is_resting_after(65.0).await);

    swarm.run(1, "second", Sum::of(16, 3.0)).await;
    assert!(is_resting_after(65.0).await && !is_resting_after(65.0).await);
    swarm.script(|_, _| Twist::None);
    swarm.run(1, "third", Sum::of(16, 3.0)).await;
    assert!(!is_resting_after(1.0).await);
}

#[tokio::test(start_paused = true)]
async fn short_jobs_do_not_wait_for_long_ones() {
    let swarm = Swarm::start(1, Profile::near(), 8).await;
    let long = (0..6).map(async |node| swarm.run(node, &node.to_string(), Sum::of(200, 2.0)).await);
    let short = async {
        let mut waits = Vec::new();
        for round in 0..9 {
            swarm.env().sleep(secs(3.0)).await;
            let sum = Sum { ends_early: true, ..Sum::of(16, 0.05) };
            waits.push(swarm.run(7, &format!("short-{round}"), sum).await);
        }
        waits.sort();
        waits
    };
    let (long, short) = tokio::join!(join_all(long), short);
    println!("short jobs: median {:.1?}, longest {:.1?}; long: {long:.0?}", short[4], short[8]);
    // None waits for a task permit, and the long jobs outlast them all.
    assert!(short[8] < secs(1.0) && long.iter().all(|&long| long > secs(9.0 * 4.0)));
}

#[tokio::test(start_paused = true)]
async fn thirty_nodes_can_post_at_once() {
    let swarm = Swarm::start(1, Profile::near(), 30).await;
    let started = swarm.env().now();
    join_all(
        (0..30).map(async |node| swarm.submit(node, &node.to_string(), Sum::of(1, 60.0)).await),
    )
    .await;
    println!("30 postings took {:.1?}", swarm.env().since(started));
    assert!(swarm.open_jobs() == 30 && swarm.env().since(started) < secs(5.0));
}

#[tokio::test(start_paused = true)]
async fn upkeep_gives_way_to_queries() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    let upkeep = Sum::of(100, 1.0);
    let job = swarm.node(1).jobs.submit("upkeep", upkeep.spec(Kind::Upkeep)).await.unwrap();
    swarm.env().sleep(secs(5.0)).await;
    let beside_upkeep = swarm.run(0, "first", Sum::of(80, 1.0)).await;
    upkeep.check(&swarm.wait(&job).await.unwrap());
    let alone = swarm.run(0, "second", Sum::of(80, 1.0)).await;
    assert!(beside_upkeep < alone + secs(2.5), "{beside_upkeep:?} against {alone:?}");
}

#[tokio::test(start_paused = true)]
async fn the_same_id_is_one_job_whoever_submits_it() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    let sum = Sum::of(8, 1.0);
    join_all((0..4).map(|node| swarm.run(node, "q", sum))).await;
    sum.check(&swarm.join(2, "q").await.unwrap());
    swarm.env().sleep(secs(10.0)).await;
    swarm.run(3, "q", sum).await;
    assert_eq!(swarm.count(|counts| counts.outputs), 8 + 1);

    let jobs = swarm.node(1).jobs;
    let other = Spec { statement: "product".into(), ..sum.spec(Kind::Query) };
    assert_eq!(jobs.submit("q", other).await.unwrap_err(), Error::IdInUse);
    assert_eq!(jobs.join("q", "product").await.unwrap_err(), Error::IdInUse);
    assert!(jobs.join("another", "sum").await.unwrap().is_none());
    swarm.env().sleep(secs(10.0)).await;
    assert_eq!(swarm.open_jobs(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_job_is_cancelled_from_any_node_and_stays_so() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    let job = swarm.submit(0, "q", Sum::of(100, 2.0)).await;
    swarm.env().sleep(secs(5.0)).await;
    let progress = swarm.node(2).jobs.cancel("q").await.unwrap().unwrap();
    assert_eq!(progress.state, JobState::Cancelled);
    assert_eq!(swarm.wait(&job).await, Err(Error::Cancelled));
    swarm.env().sleep(secs(1.0)).await;
    let runs = swarm.runs.lock().len();
    assert_eq!(swarm.join(3, "q").await, Err(Error::Cancelled));
    swarm.env().sleep(secs(60.0)).await;
    assert_eq!(swarm.runs.lock().len(), runs);

    let again = swarm.submit(1, "q", Sum::of(100, 2.0)).await;
    assert_eq!(swarm.wait(&again).await, Err(Error::Cancelled));
}

#[tokio::test(start_paused = true)]
async fn a_cancel_that_crosses_the_answer_counts_for_everybody_or_for_nobody() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..60 {
        let swarm = Swarm::start(seed, Profile::rural(), 3).await;
        let job = swarm.submit(0, "q", Sum::of(1, 1.0)).await;
        let answer = async {
            let step = job.last_step();
            job.wait().await?;
            step.succeed().await
        };
        let cancel = async {
            swarm.env().sleep(secs(seed as f64 / 30.0)).await;
            swarm.node(1).jobs.cancel("q").await.unwrap().unwrap().state == JobState::Cancelled
        };
        let (answer, is_cancelled) = tokio::join!(answer, cancel);
        let second = swarm.join(2, "q").await;
        assert_eq!([answer.is_err(), second.is_err()], [is_cancelled; 2], "seed {seed}");
        outcomes.insert(is_cancelled);
    }
    assert_eq!(outcomes.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_cancel_just_after_a_refusal_counts_if_another_client_still_waits() {
    for (still_waits, state) in [(false, JobState::Failed), (true, JobState::Cancelled)] {
        let swarm = Swarm::start(1, Profile::near(), 3).await;
        let job = swarm.submit(0, "q", Sum::of(2, 0.1)).await;
        swarm.wait(&job).await.unwrap();
        let step = job.last_step();
        swarm.env().sleep(secs(0.3)).await;
        let step = still_waits.then_some(step);
        swarm.node(1).jobs.note_refusal("q", "too little memory".into()).await;
        assert_eq!(swarm.node(2).jobs.cancel("q").await.unwrap().unwrap().state, state);
        if let Some(step) = step {
            assert_eq!(step.succeed().await, Err(Error::Cancelled));
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a refusal hides the client that still waits")]
async fn a_job_is_not_shown_as_failed_while_another_client_still_waits() {
    let swarm = Swarm::start(1, Profile::near(), 3).await;
    let job = swarm.submit(0, "q", Sum::of(2, 0.1)).await;
    swarm.wait(&job).await.unwrap();
    let _step = job.last_step();
    swarm.env().sleep(secs(0.3)).await;
    swarm.node(1).jobs.note_refusal("q", "too little memory".into()).await;
    let state = swarm.node(2).jobs.progress("q").await.unwrap().unwrap().state;
    assert_eq!(state, JobState::Running, "a refusal hides the client that still waits");
}

#[tokio::test(start_paused = true)]
async fn a_job_without_an_id_ends_when_its_client_goes() {
    let swarm = Swarm::start(1, Profile::near(), 2).await;
    let job = swarm.node(0).jobs.submit_unnamed(Sum::of(100, 5.0).spec(Kind::Query)).await;
    assert_eq!(swarm.open_jobs(), 1);
    drop(job);
    swarm.env().sleep(secs(1.0)).await;
    assert_eq!(swarm.open_jobs(), 0);
}

#[tokio::test(start_paused = true)]
async fn local_work_costs_nothing_if_brief_and_is_cancelled_from_afar_if_not() {
    let swarm = Swarm::start(1, Profile::near(), 2).await;
    let (here, there) = (swarm.node(0).jobs, swarm.node(1).jobs);
    here.start_local("brief", "sum").succeed();
    swarm.env().sleep(secs(1.0)).await;
    assert!(swarm.store.contents("jobs/").is_empty());
    assert_eq!(swarm.progress("brief").await.state, JobState::Succeeded);

    let long = here.start_local("long", "sum");
    swarm.env().sleep(secs(1.0)).await;
    let progress = there.progress("long").await.unwrap().unwrap();
    assert_eq!((progress.state, progress.node), (JobState::Running, swarm.id(0)));
    assert_eq!(there.cancel("long").await.unwrap().unwrap().state, JobState::Cancelled);
    assert!(swarm.env().timeout(secs(2.0), long.cancelled()).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_cancel_at_any_node_reaches_all_local_work_with_its_id_and_none_that_comes_later() {
    let swarm = Swarm::start(1, Profile::near(), 3).await;
    let (env, jobs) = (swarm.env(), |node| swarm.node(node).jobs);
    for (canceller, first_has_gone) in (0..3).flat_map(|node| [(node, false), (node, true)]) {
        let (id, mut attempts) = (format!("{canceller} {first_has_gone}"), Vec::new());
        for node in [0, 1, 1] {
            attempts.push(jobs(node).start_local(&id, "sum"));
            env.sleep(secs(3.0)).await;
        }
        attempts.drain(..usize::from(first_has_gone));
        let state = jobs(canceller).progress(&id).await.unwrap().unwrap().state;
        assert_eq!(state, JobState::Running, "{id}");
        assert_eq!(jobs(canceller).cancel(&id).await.unwrap().unwrap().state, JobState::Cancelled);
        let all_cancelled = join_all(attempts.iter().map(|attempt| attempt.cancelled()));
        assert!(env.timeout(secs(2.0), all_cancelled).await.is_some(), "{id}");

        let afresh = jobs(2).start_local(&id, "sum");
        assert!(env.timeout(secs(5.0), afresh.cancelled()).await.is_none(), "{id}");
        afresh.succeed();
        env.sleep(secs(1.0)).await;
        assert_eq!(jobs(0).progress(&id).await.unwrap().unwrap().state, JobState::Succeeded);
    }
}

/// What the `observer` says of an id that node 0 has answered, after a later client has hung up on node 1.
async fn state_after_a_hang_up(observer: usize) -> JobState {
    let swarm = Swarm::start(1, Profile::near(), 3).await;
    let first = swarm.node(0).jobs.start_local("q", "sum");
    swarm.env().sleep(secs(3.0)).await;
    let second = swarm.node(1).jobs.start_local("q", "sum");
    swarm.env().sleep(secs(1.0)).await;
    drop(second);
    first.succeed();
    swarm.env().sleep(secs(3.0)).await;
    swarm.node(observer).jobs.progress("q").await.unwrap().unwrap().state
}

#[tokio::test(start_paused = true)]
async fn a_second_clients_hang_up_hides_no_answer_at_the_node_that_gave_it() {
    assert_eq!(state_after_a_hang_up(0).await, JobState::Succeeded);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the note names only the latest attempt")]
async fn a_second_clients_hang_up_hides_no_answer_at_other_nodes() {
    let state = state_after_a_hang_up(2).await;
    assert_eq!(state, JobState::Succeeded, "the note names only the latest attempt");
}

#[tokio::test(start_paused = true)]
async fn cancelling_a_finished_job_changes_nothing() {
    let swarm = Swarm::start(1, Profile::near(), 2).await;
    swarm.run(0, "q", Sum::of(4, 1.0)).await;
    let progress = swarm.node(1).jobs.cancel("q").await.unwrap().unwrap();
    assert_eq!(progress.state, JobState::Succeeded);
}

#[tokio::test(start_paused = true)]
async fn a_job_stays_while_a_client_waits_and_is_put_aside_when_none_does() {
    let swarm = Swarm::start(1, Profile::near(), 3).await;
    let sum = Sum::of(180, 60.0);
    let job = swarm.submit(0, "q", sum).await;
    assert!(swarm.env().timeout(secs(700.0), job.wait()).await.is_none());
    let boards = swarm.store.contents("board/");
    assert!(boards.values().all(|board| board != "{}"));

    swarm.env().sleep(secs(620.0)).await;
    assert_eq!(swarm.open_jobs(), 0);
    let (gets, _) = swarm.requests(swarm.env().sleep(secs(100.0))).await;
    assert!(gets < 3 * 100, "{gets} GETs");

    sum.check(&swarm.join(1, "q").await.unwrap());
    assert_eq!(swarm.count(|counts| counts.outputs), 180 + 6 + 1);
}

#[tokio::test(start_paused = true)]
async fn a_full_board_refuses_jobs() {
    let swarm = Swarm::start(1, Profile::near(), 2).await;
    let jobs = swarm.node(0).jobs;
    let spec = || Sum::of(1, 100.0).spec(Kind::Query);
    let submitted =
        join_all((0..70).map(async |n| jobs.submit(&n.to_string(), spec()).await)).await;
    assert_eq!(submitted.iter().filter(|job| matches!(job, Err(Error::Busy))).count(), 6);
}
