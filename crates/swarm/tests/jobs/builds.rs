//! Jobs in a swarm that is half-way through an upgrade.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::sim::Profile;
use apiary_swarm::Build;
use apiary_swarm::jobs::{self, Error, JobState, Kind};

use crate::swarm::{Sum, Swarm, secs};

const NEW: Build = Build(7);

/// Nodes 0 to 3 run one build, and 4 to 7 another.
async fn mixed_swarm() -> Arc<Swarm> {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    (0..4).for_each(|_| _ = swarm.add_node_of(NEW));
    swarm.env().sleep(secs(60.0)).await;
    swarm
}

fn assert_ran_on(swarm: &Swarm, nodes: Range<usize>) {
    let runners: BTreeSet<_> = swarm.runs.lock().drain(..).map(|(node, _)| node).collect();
    assert_eq!(runners, nodes.collect());
}

#[tokio::test(start_paused = true)]
async fn a_job_runs_on_every_node_of_its_build_and_on_no_other() {
    let (swarm, sum) = (mixed_swarm().await, Sum::of(16, 20.0));
    for kind in [Kind::Query, Kind::Upkeep] {
        // The same id is a new job to the other build.
        for nodes in [0..4, 4..8] {
            let jobs = swarm.node(nodes.start).jobs;
            let job = jobs.submit(&format!("{kind:?}"), sum.spec(kind)).await.unwrap();
            sum.check(&swarm.wait(&job).await.unwrap());
            assert_ran_on(&swarm, nodes);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn another_build_honours_a_jobs_pins_reports_on_it_and_can_cancel_it() {
    let swarm = mixed_swarm().await;
    let (job, other) = (swarm.submit(0, "q", Sum::of(4, 60.0)).await, swarm.node(4));
    assert!(jobs::pins(&other.member).await.unwrap().contains("pinned"));
    let progress = other.jobs.progress("q").await.unwrap().unwrap();
    assert_eq!((&*progress.id, progress.state), ("q", JobState::Running));
    other.jobs.cancel("q").await.unwrap();
    assert_eq!(swarm.wait(&job).await, Err(Error::Cancelled));
}

#[tokio::test(start_paused = true)]
async fn the_jobs_of_a_build_that_has_died_out_hold_up_no_others_and_are_taken_down() {
    let swarm = mixed_swarm().await;
    for id in 0..20 {
        drop(swarm.submit(0, &id.to_string(), Sum::of(4, 60.0)).await);
    }
    (0..4).for_each(|node| swarm.kill(node));
    swarm.env().sleep(secs(15.0)).await;
    swarm.runs.lock().clear();
    assert!(swarm.run(4, "0", Sum::of(8, 5.0)).await < secs(15.0));
    swarm.env().sleep(secs(200.0)).await;
    assert_eq!(swarm.open_jobs(), 0);
    assert_ran_on(&swarm, 4..8);
}

#[tokio::test(start_paused = true)]
async fn the_last_node_of_a_build_goes_on_with_its_clients_job_when_it_is_told_to_stop() {
    let swarm = Swarm::start(1, Profile::near(), 4).await;
    let (last, sum) = (swarm.add_node_of(NEW), Sum::of(4, 1.0));
    let job = swarm.submit(last, "q", sum).await;
    let jobs = swarm.node(last).jobs;
    let (results, ()) = tokio::join!(swarm.wait(&job), jobs.hand_back());
    sum.check(&results.unwrap());
}
