//! Work is addressed to disks, whichever id has each just now.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_bucket::sim::Profile;
use apiary_swarm::jobs::AttemptState;
use apiary_swarm::{Build, MemberConfig};

use crate::swarm::{Sum, Swarm, Twist, secs};

async fn swarm_with(disks: impl IntoIterator<Item = u32>, heartbeat_s: Option<f64>) -> Arc<Swarm> {
    let config = MemberConfig { heartbeat: heartbeat_s.map(secs), ..MemberConfig::default() };
    let swarm = Swarm::start_with(config, 1, Profile::near(), 0).await;
    for disk in disks {
        swarm.add_node_with(Build::default(), Some(disk));
    }
    swarm.env().sleep(secs(10.0)).await;
    swarm
}

#[tokio::test(start_paused = true)]
async fn boards_that_keep_restarting_are_each_given_one_share_and_keep_their_disks() {
    let swarm = swarm_with(0..4, Some(175.0)).await;
    for node in 0..12 {
        swarm.kill(node);
        swarm.add_node_with(Build::default(), Some(node as u32 % 4));
        swarm.env().sleep(secs(1.0)).await;
    }
    assert_eq!(swarm.node(12).jobs.worker_set().await.unwrap().len(), 4);
    assert_eq!(swarm.node(12).member.roster().alive().count(), 16);
    swarm.run(12, "q", Sum { ends_early: true, cached_bytes: 1 << 30, ..Sum::of(4, 1.0) }).await;
    let ran_on = Vec::from_iter(swarm.runs.lock().iter().map(|(node, _)| *node));
    assert_eq!((ran_on.len(), BTreeSet::from_iter(ran_on)), (4, (12..16).collect()));

    swarm.env().sleep(secs(1_000.0)).await;
    assert!((12..16).all(|node| swarm.node(node).member.disk() == Some(node as u32 % 4)));
}

/// The new node may be a copy, so it says nothing of the old one's death.
#[tokio::test(start_paused = true)]
async fn a_node_that_comes_with_the_disk_of_one_at_work_does_not_end_its_attempt() {
    let swarm = swarm_with([1], None).await;
    let sum = Sum::of(1, 4.0);
    let job = swarm.submit(0, "q", sum).await;
    let (_, task) = swarm.running(0, 1).await;
    swarm.script(|_, _| Twist::TakeLonger(secs(100.0)));
    swarm.add_node_with(Build::default(), Some(1));
    sum.check(&swarm.wait(&job).await.unwrap());
    let attempts = swarm.attempts("q", task).await;
    assert_eq!((attempts[0].node, attempts[0].state), (swarm.id(0), AttemptState::Won));
}

#[tokio::test(start_paused = true)]
async fn nodes_whose_cards_are_copies_of_one_run_each_task_once_and_come_to_count_as_many() {
    let swarm = swarm_with([7; 6], None).await;
    swarm.run(0, "q", Sum { ends_early: true, ..Sum::of(8, 0.2) }).await;
    assert_eq!(swarm.count(|counts| counts.outputs), 8);

    swarm.env().sleep(secs(300.0)).await;
    let disks = BTreeSet::from_iter((0..6).map(|node| swarm.node(node).member.disk()));
    assert!(disks.len() == 6 && disks.contains(&Some(7)));
    let worker_set = swarm.node(0).jobs.worker_set().await.unwrap();
    assert_eq!(
        BTreeSet::from_iter(worker_set.iter().map(|node| node.id)),
        (0..6).map(|node| swarm.id(node)).collect()
    );
}

#[tokio::test(start_paused = true)]
async fn a_node_that_starts_with_a_copy_of_a_card_gives_way_whichever_id_is_greater() {
    const PAIRS: usize = 8;
    let swarm = swarm_with(0..PAIRS as u32, None).await;
    for disk in 0..PAIRS as u32 {
        swarm.add_node_with(Build::default(), Some(disk));
    }
    let ids = Vec::from_iter((0..2 * PAIRS).map(|node| swarm.id(node)));
    assert_eq!(BTreeSet::from_iter((0..PAIRS).map(|it| ids[it] < ids[it + PAIRS])).len(), 2);

    swarm.env().sleep(secs(600.0)).await;
    for (original, id) in ids.into_iter().enumerate().take(PAIRS) {
        let disk = Some(original as u32);
        assert_eq!((swarm.id(original), swarm.node(original).member.disk()), (id, disk));
        assert_ne!(swarm.node(original + PAIRS).member.disk(), disk);
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_that_is_joined_after_a_power_cut_does_not_wait_for_the_old_ids_to_expire() {
    let swarm = swarm_with(0..5, None).await;
    let sum = Sum { ends_early: true, cached_bytes: 1 << 20, ..Sum::of(5, 3.0) };
    drop(swarm.submit(0, "q", sum).await);
    while swarm.runs.lock().len() < 5 {
        swarm.env().sleep(secs(0.1)).await;
    }
    for node in 0..5 {
        swarm.kill(node);
        swarm.add_node_with(Build::default(), Some(node as u32));
    }
    let began = swarm.env().now();
    sum.check(&swarm.join(7, "q").await.unwrap());
    let took = swarm.env().since(began);
    println!("{took:.1?}");
    assert!(took < secs(9.0), "{took:?}");
}
