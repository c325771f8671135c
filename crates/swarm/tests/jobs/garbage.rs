//! Jobs and boards being deleted, around those that are still in use.

use apiary_bucket::sim::Profile;
use apiary_bucket::{Task, Verb};
use apiary_swarm::jobs::{self, Error, Kind, Spec};

use crate::swarm::{Sum, Swarm, secs};

fn sweep(swarm: &Swarm, nodes: impl IntoIterator<Item = usize>) -> Vec<Task<()>> {
    let sweep = |member| async move { apiary_swarm::keep_sweeping(&member, secs(10.0)).await };
    nodes.into_iter().map(|node| swarm.env().spawn(sweep(swarm.node(node).member))).collect()
}

#[tokio::test(start_paused = true)]
async fn finished_jobs_and_old_boards_go_and_an_id_can_be_used_again() {
    let swarm = Swarm::start(0, Profile::hostile(), 4).await;
    let _sweeping = sweep(&swarm, 0..4);
    for round in 0..3 {
        for job in 0..10 {
            swarm.run(job % 4, &job.to_string(), Sum::of(8 + round, 1.0)).await;
        }
        swarm.env().sleep(secs(200.0)).await;
        assert_eq!(swarm.store.contents("jobs/").len(), 0);
        assert_eq!(swarm.store.contents("board/").len(), 1);
    }
    let newcomer = swarm.add_node();
    swarm.run(newcomer, "new", Sum::of(8, 1.0)).await;
}

/// Other nodes then begin sweeps of their own, and only one of those that overlap can raise the floors.
#[tokio::test(start_paused = true)]
async fn jobs_go_though_a_sweep_takes_several_times_its_age() {
    let swarm = Swarm::start(0, Profile::near(), 4).await;
    for job in 0..10 {
        swarm.run(job % 4, &job.to_string(), Sum::of(8, 0.1)).await;
    }
    swarm.store.set_profile(Profile { median: secs(2.0), p99: secs(3.0), ..Profile::near() });
    let _sweeping = sweep(&swarm, 0..4);
    swarm.env().sleep(secs(600.0)).await;
    assert_eq!(swarm.store.contents("jobs/").len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_slow_job_and_its_pins_outlive_its_taker_until_it_is_abandoned() {
    let swarm = Swarm::start(0, Profile::hostile(), 4).await;
    let _sweeping = sweep(&swarm, 1..4);
    let pins = async || jobs::pins(&swarm.node(1).member).await.unwrap().len();
    let sum = Sum::of(2, 300.0);
    drop(swarm.submit(0, "joined", sum).await);
    swarm.kill(0);
    swarm.env().sleep(secs(120.0)).await;
    assert_eq!(pins().await, 1);
    sum.check(&swarm.join(2, "joined").await.unwrap());

    drop(swarm.submit(1, "abandoned", Sum::of(2, 10_000.0)).await);
    swarm.env().sleep(secs(900.0)).await;
    assert_eq!((pins().await, swarm.store.contents("jobs/").len()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_sleeps_through_the_deletion_of_its_job_is_given_no_answer() {
    let swarm = Swarm::start(0, Profile::near(), 4).await;
    let _sweeping = sweep(&swarm, 1..4);
    let job = swarm.submit(0, "q", Sum::of(8, 1.0)).await;
    swarm.node(0).link.cut();
    swarm.env().sleep(secs(300.0)).await;
    assert_eq!(swarm.store.contents("jobs/").len(), 0);
    swarm.node(0).link.heal();
    assert!(matches!(swarm.wait(&job).await, Err(Error::Swept)));
    drop(job);
    swarm.run(0, "q", Sum::of(8, 1.0)).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_that_was_cancelled_before_any_task_began_does_not_run_once_it_is_swept() {
    let swarm = Swarm::start(0, Profile::near(), 4).await;
    let _sweeping = sweep(&swarm, 1..4);
    (0..4).for_each(|node| {
        swarm.node(node).link.refuse(|verb, key| verb == Verb::Put && key.contains("/tasks/"))
    });
    let job = swarm.submit(0, "q", Sum::of(8, 1.0)).await;
    swarm.node(1).jobs.cancel("q").await.unwrap().expect("the job exists");
    assert!(swarm.store.contents("jobs/").keys().any(|key| key.ends_with("/end")));
    swarm.env().sleep(secs(300.0)).await;
    assert_eq!(swarm.store.contents("jobs/").len(), 0);

    (0..4).for_each(|node| swarm.node(node).link.heal());
    assert!(matches!(swarm.wait(&job).await, Err(Error::Swept)));
    assert_eq!(swarm.store.contents("jobs/").keys().find(|key| key.ends_with("/end")), None);
}

#[tokio::test(start_paused = true)]
async fn a_client_of_a_deleted_job_stops_waiting_and_spares_the_job_that_now_has_its_id() {
    let swarm = Swarm::start(0, Profile::near(), 4).await;
    let sweeping = sweep(&swarm, 1..4);
    let deleted = swarm.submit(0, "q", Sum::of(8, 1.0)).await;
    swarm.node(0).link.cut();
    swarm.env().sleep(secs(300.0)).await;
    drop(sweeping);
    swarm.node(0).link.heal();
    let sum = Sum::of(4, 1.0);
    swarm.run(0, "q", sum).await;
    assert!(matches!(swarm.wait(&deleted).await, Err(Error::Swept)));
    sum.check(&swarm.join(1, "q").await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_finished_job_keeps_its_pins_until_it_is_swept_if_a_joiner_would_need_them() {
    let swarm = Swarm::start(0, Profile::hostile(), 4).await;
    let jobs = swarm.node(0).jobs;
    let spec = |pin: &str, answer_reads_pins| Spec {
        pins: vec![pin.into()],
        answer_reads_pins,
        ..Sum::of(4, 1.0).spec(Kind::Query)
    };
    swarm.wait(&jobs.submit("a", spec("needed", true)).await.unwrap()).await.unwrap();
    let answered = jobs.submit("b", spec("not read again", false)).await.unwrap();
    swarm.wait(&answered).await.unwrap();
    answered.last_step().succeed().await.unwrap();
    drop(answered);
    swarm.wait(&jobs.submit("c", spec("not yet answered", false)).await.unwrap()).await.unwrap();
    swarm.wait(&jobs.submit_unnamed(spec("not joinable", true)).await.unwrap()).await.unwrap();
    swarm.env().sleep(secs(300.0)).await;
    assert_eq!(swarm.open_jobs(), 0);
    let pins = async || Vec::from_iter(jobs::pins(&swarm.node(1).member).await.unwrap());
    assert_eq!(pins().await, ["needed", "not yet answered"]);

    let _sweeping = sweep(&swarm, 0..4);
    swarm.env().sleep(secs(200.0)).await;
    assert_eq!((pins().await.len(), swarm.store.contents("jobs/").len()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_job_that_is_swept_before_it_has_any_slot_is_not_revived() {
    let swarm = Swarm::start(0, Profile::near(), 4).await;
    let _sweeping = sweep(&swarm, 1..4);
    (0..4).for_each(|node| {
        swarm.node(node).link.refuse(|verb, key| verb == Verb::Put && key.contains("/tasks/"))
    });
    let job = swarm.submit(0, "q", Sum::of(8, 1.0)).await;
    assert_eq!(swarm.store.contents("jobs/").len(), 1);
    swarm.env().sleep(secs(400.0)).await;
    assert_eq!(swarm.store.contents("jobs/").len(), 0);
    assert_eq!(job.confirm().await, Err(Error::Swept));
}
