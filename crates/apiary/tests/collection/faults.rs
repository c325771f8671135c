//! Collectors and writers that die, or sleep and wake.

use apiary_lab::Stage;

use crate::*;

/// Runs `story` while rows come in and files are replaced, and then checks what is left.
async fn under_load(rig: &Rig, ingest: &Ingest, story: impl Future<Output = ()>) {
    let client = rig.client().timeout(Duration::from_secs(10)).patience(PATIENCE);
    let is_over = std::cell::Cell::new(false);
    let write = async {
        for turn in (0..).take_while(|_| !is_over.get()) {
            let rows = if turn % 4 == 0 { 3_000 } else { 10 };
            ingest.write(&client.at(turn % 3), 0, rows).await.expect("it is acknowledged");
            sleep(Duration::from_millis(300)).await;
        }
    };
    tokio::join!(write, async {
        story.await;
        is_over.set(true);
    });
    assert_nothing_lost_or_doubled(rig, ingest).await;
    until_spotless(rig).await;
}

/// Whoever makes the request `step` is paused just before it. Then whoever makes it is killed just
/// after. Each time the others carry on, and only then does the first request land, or its sender wake.
async fn stop_at(step: Match) {
    let (rig, ingest) = start(3, node_config(), "5 seconds").await;
    under_load(&rig, &ingest, async {
        for stage in [Stage::BeforeStore, Stage::AfterStore] {
            let mut traps: Vec<_> =
                (0..3).map(|node| rig.proxy().trap(step.clone().node(node), stage)).collect();
            let catches = traps.iter_mut().map(|trap| Box::pin(trap.caught()));
            let (_, victim, _) = in_time("the step", futures::future::select_all(catches)).await;
            let (node, trap) = (rig.node(victim), traps.remove(victim));
            if stage == Stage::BeforeStore {
                node.pause()
            } else {
                node.kill()
            }
            futures::future::join_all(traps.into_iter().map(|other| other.release())).await;

            let mut repeats = rig.proxy().watch(step.clone());
            for _ in 0..3 {
                in_time("another node to take the step", repeats.next_success()).await;
            }
            trap.release().await;
            if stage == Stage::BeforeStore { node.resume() } else { node.restart().await.unwrap() }
        }
    })
    .await;
}

#[tokio::test]
async fn a_collector_can_stop_at_writing_a_checkpoint() {
    stop_at(Match::any().verb(Verb::Put).key("tables/t/_delta_log/*.checkpoint.parquet")).await;
}

#[tokio::test]
async fn a_collector_can_stop_at_raising_the_floor() {
    stop_at(floor_raises()).await;
}

#[tokio::test]
async fn a_collector_can_stop_at_deleting_files() {
    stop_at(Match::any().verb(Verb::Delete).key("tables/t/data/*")).await;
}

#[tokio::test]
async fn a_collector_can_stop_at_deleting_versions() {
    stop_at(Match::any().verb(Verb::Delete).key("tables/t/_delta_log/*")).await;
}

#[tokio::test]
async fn a_sweeper_can_stop_at_raising_the_floors() {
    stop_at(Match::any().verb(Verb::Put).key("floors/_swarm/0*")).await;
}

#[tokio::test]
async fn a_committer_that_sleeps_through_a_trim_wins_a_stale_write_that_nobody_believes() {
    let (rig, ingest) = start(3, node_config(), "5 seconds").await;
    let versions = Match::any().node(0).verb(Verb::Put).key("tables/t/_delta_log/*.json");
    // With the others stopped, node 0 is the committer.
    let mut trap = rig.proxy().trap(versions, Stage::BeforeStore);
    rig.node(1).pause();
    rig.node(2).pause();
    under_load(&rig, &ingest, async {
        let slot = in_time("node 0 to carry", trap.caught()).await.key;
        rig.node(0).pause();
        rig.node(1).resume();
        rig.node(2).resume();
        eventually("the version to be won by another, and trimmed", async || {
            keys(&rig, "tables/t/_delta_log").await.first().is_some_and(|oldest| *oldest > slot)
        })
        .await;
        let mut stale_writes = rig.proxy().watch(Match::any().node(0).verb(Verb::Put).key(&slot));
        let landed = trap.release().await.iter().any(|held| held.succeeded());
        rig.node(0).resume();
        if !landed {
            // The store threw the held request away, so the sleeper sends it again.
            in_time("the stale write", stale_writes.next_success()).await;
        }
    })
    .await;
}

#[tokio::test]
async fn orphans_fall_to_zero_after_writers_are_killed_mid_upload_and_the_bucket_levels_off() {
    let (rig, ingest) = start(3, node_config(), "5 seconds").await;
    let mut orphans = BTreeSet::new();
    under_load(&rig, &ingest, async {
        for round in 0..9 {
            let node = rig.node(round % 3);
            let uploads = Match::any().node(node.index()).verb(Verb::Put).key("tables/t/data/*");
            // Some uploads land before their writer dies, and some after it has come back.
            let stage = if round % 2 == 0 { Stage::AfterStore } else { Stage::BeforeStore };
            let mut trap = rig.proxy().trap(uploads, stage);
            let client = node.client();
            tokio::select! {
                _ = in_time("an upload", trap.caught()) => node.kill(),
                _ = ingest.write(&client, 1, 3_000) => panic!("a write ended without its file"),
            }
            node.restart().await.unwrap();
            let held = trap.release().await.into_iter();
            orphans.extend(held.filter(|held| held.succeeded()).map(|held| held.key));
        }
    })
    .await;
    assert!(orphans.len() >= 5, "{orphans:?}");
    assert!(keys(&rig, "tables/t/data").await.is_disjoint(&orphans));

    // Of the thirteen or more leases, only those of the living are left, and only their latest beats.
    eventually("the swarm's garbage to go", async || {
        let beats = keys(&rig, "nodes").await;
        let leases: BTreeSet<_> = beats.iter().map(|key| key.split('/').nth(1)).collect();
        let others =
            [keys(&rig, "jobs").await, keys(&rig, "probes").await, keys(&rig, "notices").await];
        leases.len() == 4
            && beats.len() < 4 * 30
            && keys(&rig, "roster").await.len() == 1
            && others.iter().all(BTreeSet::is_empty)
    })
    .await;
}
