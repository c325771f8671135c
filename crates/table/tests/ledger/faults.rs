//! Writers that die, stall and wake up.

use std::cell::RefCell;
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_bucket::{Floor, Slot, Verb};
use apiary_swarm::NodeState;
use apiary_table::{Ack, ErrorKind, Result};
use futures::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use crate::farm::{Audit, Node, farm, readings, rows_in, seconds};

/// Writes batch 2 from a node that stalls just before its PUT under `prefix`, and wakes once it has
/// been fenced. Returns the store afterwards.
async fn write_as_zombie(prefix: &'static str) -> Result<SimStore> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    let (zombie, id) = (&nodes[0], nodes[0].id());
    zombie.write(1).await?;
    zombie.link.stall_before(move |verb, key| verb == Verb::Put && key.starts_with(prefix));
    let wake_when_fenced = async {
        zombie.link.stalled().await;
        assert_eq!(nodes[1].member.watch(id).await, NodeState::Expired);
        let before = (store.contents("tables/readings/_delta_log"), store.contents("lanes/"));
        zombie.link.heal();
        sleep(seconds(60)).await;
        assert_eq!(store.contents("tables/readings/_delta_log"), before.0);
        assert!(
            store
                .contents("lanes/")
                .iter()
                .all(|(key, commit_request)| before.1.get(key) == Some(commit_request))
        );
    };
    let (written, ()) = tokio::join!(zombie.write(2), wake_when_fenced);
    match written {
        Ok(ack) => Audit::of(&store).assert_holds(&[(2, ack)]),
        Err(error) => assert_eq!(error.kind(), ErrorKind::Unavailable),
    }
    assert_ne!(zombie.id(), id);
    zombie.write(3).await?;
    Ok(store)
}

#[tokio::test(start_paused = true)]
async fn a_commit_request_written_after_the_fence_is_refused() -> Result<()> {
    let audit = Audit::of(&write_as_zombie("lanes/").await?);
    assert_eq!(audit.batches.into_keys().collect::<Vec<_>>(), [1, 3]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_version_written_after_the_fence_is_refused_and_the_commit_request_before_it_counts()
-> Result<()> {
    let audit = Audit::of(&write_as_zombie("tables/readings/_delta_log").await?);
    assert_ne!(audit.committers[audit.batches[&2].0 as usize], audit.committers[0]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_zombie_cannot_create_a_table_that_nobody_else_has_heard_of() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let (zombie, other) = (Node::start(&store), Node::start(&store));
    let id = zombie.id();
    zombie.link.stall_before(|verb, key| verb == Verb::Put && key.starts_with("lanes/"));
    let wake_when_fenced = async {
        zombie.link.stalled().await;
        other.member.watch(id).await;
        zombie.link.heal();
    };
    let (created, ()) = tokio::join!(zombie.create(&[]), wake_when_fenced);
    assert_eq!(created.unwrap_err().kind(), ErrorKind::Unavailable);
    sleep(seconds(60)).await;
    assert!(other.tables.all().await?.is_empty());
    other.create(&[]).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_committer_that_leaves_makes_nobody_wait() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 2).await;
    nodes[1].write(1).await?;
    timeout(seconds(1), nodes[0].member.leave()).await.expect("it leaves promptly");
    timeout(seconds(1), nodes[1].write(2)).await.expect("the other steps in at once").map(drop)
}

#[tokio::test(start_paused = true)]
async fn hundreds_of_writers_that_are_stopped_together_all_leave_in_time() -> Result<()> {
    for (size, stopping_takes) in [(10, seconds(0)), (300, seconds(5))] {
        let store = SimStore::new(size.into(), Profile::rural());
        let nodes = Vec::from_iter((0..size).map(|_| Node::with_heartbeat(&store, None)));
        join_all(nodes.iter().map(|node| node.member.joined())).await;
        nodes[0].create(&[]).await?;
        let acks =
            try_join_all(nodes.iter().zip(0..).map(|(node, at)| node.write(at * 10))).await?;
        let leave = async |(node, place): (&Node, u32)| {
            sleep(stopping_takes * place / size).await;
            // The limits of a node that is told to stop.
            let lease = node.member.lease();
            let (closed, left) = tokio::join!(
                timeout(seconds(10), lease.lost()),
                timeout(seconds(15), node.member.leave())
            );
            node.link.cut();
            closed.is_ok() && left.is_ok()
        };
        let have_left = join_all(nodes.iter().zip(0..).map(leave)).await;
        let late = have_left.iter().filter(|has_left| !**has_left).count();
        assert_eq!(late, 0, "of {size} that were stopped within {stopping_takes:?}");
        Audit::of(&store).assert_holds(&Vec::from_iter((0..).step_by(10).zip(acks)));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_committer_that_sleeps_through_a_trim_is_not_fooled_by_its_own_stale_write() -> Result<()>
{
    let (store, nodes) = farm(0, Profile::near(), 3).await;
    let (sleeper, awake) = (&nodes[0], &nodes[1]);
    nodes[2].tables.snapshot(&readings()).await?;
    sleeper.link.hold_back(|_, key| key.contains("_delta_log"));
    let trim = async {
        for batch in 1..=110 {
            awake.write(batch).await?;
        }
        sleep(seconds(2)).await;
        let version = Audit::of(&store).batches[&0];
        Floor::new(awake.bucket().clone(), "floors/readings").raise(Slot(100)).await?;
        let old = (0..100).map(|version| format!("tables/readings/_delta_log/{version:020}.json"));
        awake.bucket().delete(&old.collect::<Vec<_>>()).await?;
        sleeper.link.heal();
        sleep(seconds(1)).await;
        let stale_write = format!("tables/readings/_delta_log/{:020}.json", 1);
        assert_eq!(store.contents(&stale_write).len(), 1, "the sleeper has won a deleted version");
        Result::Ok(version)
    };
    let (written, version) = tokio::join!(sleeper.write(0), trim);
    assert_eq!(written.unwrap_err().kind(), ErrorKind::Unavailable);
    assert_eq!(sleeper.write(0).await?.version, version?);
    let expected = (0..=110).map(|batch| (batch, rows_in(batch))).collect();
    assert_eq!(nodes[2].read().await?, expected);
    Ok(())
}

/// Clients that retry by key on any node, while nodes are killed, stalled and cut off.
async fn storm(seed: u64) -> Result<()> {
    let worse = Profile { reply_lost: 0.03, held_back: 0.01, ..Profile::hostile() };
    let (store, nodes) = farm(seed, worse, 16).await;
    let (env, nodes) = (store.env(), RefCell::new(nodes));
    let any_index = || env.random_u64() as usize % 16;
    let calm_at = env.now() + seconds(120);

    let client = async |client: i64| {
        let mut acknowledged: Vec<(i64, Ack)> = Vec::new();
        while env.now() < calm_at {
            let batch = client * 10_000 + acknowledged.len() as i64;
            let node = nodes.borrow()[any_index()].clone();
            match timeout(seconds(10), node.write(batch)).await {
                Ok(Ok(ack)) => acknowledged.push((batch, ack)),
                Ok(Err(error)) => assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}"),
                Err(_gave_up) => {}
            }
            drop(node);
            sleep(env.jitter(Duration::from_millis(300))).await;
        }
        acknowledged
    };
    let fault = async || {
        while env.now() < calm_at {
            let committer = Audit::of(&store).committers.pop();
            let is_committer = |node: &Node| Some(node.id().to_string()) == committer;
            let committer = nodes.borrow().iter().position(is_committer);
            let victim =
                committer.filter(|_| env.random_fraction() < 0.5).unwrap_or_else(any_index);
            let link = nodes.borrow()[victim].link.clone();
            match env.random_u64() % 3 {
                0 => {
                    link.cut();
                    nodes.borrow_mut()[victim] = Node::start(&store);
                    sleep(env.jitter(seconds(15))).await;
                    continue;
                }
                1 => link.cut(),
                _ => link.stall_before(|verb, _| verb == Verb::Put),
            }
            sleep(if env.random_fraction() < 0.5 { seconds(45) } else { env.jitter(seconds(4)) })
                .await;
            link.heal();
        }
    };
    let (acknowledged, _) =
        tokio::join!(join_all((0..12).map(client)), join_all((0..4).map(|_| fault())));

    sleep(seconds(70)).await;
    let mut acknowledged = acknowledged.concat();
    assert!(acknowledged.len() > 300, "only {} writes with seed {seed}", acknowledged.len());
    let nodes = nodes.into_inner();
    for (batch, node) in (1_000_000..).zip(&nodes) {
        acknowledged.push((batch, node.write(batch).await?));
    }
    let audit = Audit::of(&store);
    audit.assert_holds(&acknowledged);
    assert!(Node::start(&store).read().await?.keys().eq(audit.batches.keys()));
    Ok(())
}

#[test]
fn every_acknowledged_batch_is_there_once_at_its_version_whatever_fails() {
    std::thread::scope(|threads| {
        for first in 0..8 {
            threads.spawn(move || {
                for seed in (first..32).step_by(8) {
                    let mut runtime = tokio::runtime::Builder::new_current_thread();
                    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
                    runtime.block_on(storm(seed)).unwrap_or_else(|e| panic!("seed {seed}: {e}"));
                }
            });
        }
    });
}
