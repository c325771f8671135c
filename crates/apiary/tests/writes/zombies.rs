//! A node that stalls with a write in its hand, and wakes after it has been fenced.

use std::sync::Arc;

use apiary_lab::ingest::Audit;
use apiary_lab::proxy::Trap;
use apiary_lab::{Match, Profile, Rig, Stage, Verb};
use tokio_util::task::AbortOnDropHandle;

use crate::*;

const ZOMBIE: usize = 0;
const WITNESS: usize = 1;

fn keep_writing(rig: &Rig, ingest: &Arc<Ingest>, node: usize) -> AbortOnDropHandle<()> {
    let (client, ingest) = (rig.node(node).client(), ingest.clone());
    AbortOnDropHandle::new(tokio::spawn(async move {
        while ingest.write(&client, node, 10).await.is_some() {}
    }))
}

/// Pauses the zombie at the trapped write, lets that write arrive once the zombie has been fenced,
/// and returns how many versions there were by then.
async fn deliver_after_the_fence(rig: &Rig, id: &str, mut trap: Trap) -> usize {
    in_time("the zombie's write", trap.caught()).await;
    rig.node(ZOMBIE).pause();
    until_expired(&rig.node(WITNESS).client(), id).await;
    let versions = commit_infos(rig).await.len();

    let held = trap.release().await;
    assert!(!held.is_empty());
    for write in held {
        assert_eq!(write.store.unwrap().status, 412, "the fence did not stop {write:?}");
    }
    versions
}

/// Wakes the zombie, and checks that it writes again, but nothing under the id that was fenced.
async fn wake(rig: &Rig, ingest: &Ingest, id: &str, versions_at_fence: usize) {
    let mut commit_requests =
        rig.proxy().watch(Match::any().node(ZOMBIE).verb(Verb::Put).key("lanes/*"));
    let zombie = rig.node(ZOMBIE);
    zombie.resume();
    assert!(
        in_time("the zombie to rejoin", ingest.write(&zombie.client(), ZOMBIE, 10)).await.is_some()
    );
    eventually("a new id", async || (id_of(&zombie).await != id).then_some(())).await;

    assert!(
        !commit_requests
            .drain()
            .iter()
            .any(|commit_request| commit_request.succeeded() && commit_request.key.contains(id))
    );
    let infos = commit_infos(rig).await;
    assert!(infos[versions_at_fence..].iter().all(|info| info["apiary"]["carrier"] != id));
}

#[tokio::test]
async fn a_commit_request_that_arrives_after_the_fence_commits_nothing() {
    let rig = start(3, Profile::NEAR).await;
    let ingest = Arc::new(create_readings(&rig).await);
    let id = id_of(&rig.node(ZOMBIE)).await;
    let witness_writes = keep_writing(&rig, &ingest, WITNESS);
    ingest.write(&rig.node(ZOMBIE).client(), ZOMBIE, 10).await.unwrap();

    let commit_requests = Match::any().node(ZOMBIE).verb(Verb::Put).key(&format!("lanes/t/{id}-*"));
    let trap = rig.proxy().trap(commit_requests, Stage::BeforeStore);
    let zombie_writes = keep_writing(&rig, &ingest, ZOMBIE);
    let versions_at_fence = deliver_after_the_fence(&rig, &id, trap).await;

    // Versions go on being won, and none of them takes the stalled batch.
    let stalled = ingest.writes().into_iter().rfind(|write| write.writer == ZOMBIE).unwrap();
    drop(witness_writes);
    for _ in 0..10 {
        ingest.write(&rig.node(WITNESS).client(), WITNESS, 10).await.unwrap();
    }
    let audit = Audit::read(rig.bucket(), "t").await.unwrap();
    assert!(stalled.ack.is_none() && !audit.additions.contains_key(&stalled.batch));

    wake(&rig, &ingest, &id, versions_at_fence).await;
    drop(zombie_writes);
    assert_promises_kept(&rig, &ingest).await;
}

/// Nobody else is writing, so nothing but the fence can have taken the version's slot.
#[tokio::test]
async fn a_version_that_arrives_after_the_fence_commits_nothing() {
    let rig = start(3, Profile::NEAR).await;
    let ingest = Arc::new(create_readings(&rig).await);
    let id = id_of(&rig.node(ZOMBIE)).await;
    ingest.write(&rig.node(ZOMBIE).client(), ZOMBIE, 10).await.unwrap();
    assert_eq!(commit_infos(&rig).await.last().unwrap()["apiary"]["carrier"], id);

    let trap = rig.proxy().trap(version_writes().node(ZOMBIE), Stage::BeforeStore);
    let zombie_writes = keep_writing(&rig, &ingest, ZOMBIE);
    let versions_at_fence = deliver_after_the_fence(&rig, &id, trap).await;

    wake(&rig, &ingest, &id, versions_at_fence).await;
    drop(zombie_writes);
    assert_promises_kept(&rig, &ingest).await;
}
