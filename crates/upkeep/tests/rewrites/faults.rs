//! Compactions that race, go wrong, meet damage, and stop at every step.

use std::sync::Arc;

use apiary_bucket::Verb;
use apiary_bucket::sim::Profile;
use apiary_table::{Compaction, DataFile, Error, ErrorKind, Result, Snapshot, SortedFile};
use arrow::array::RecordBatch;
use tokio::time::{sleep, timeout};

use crate::audit::Audit;
use crate::farm::{Node, SENSOR_DATA, farm, rows, seconds};

/// A compaction that is ready to commit, in which each batch has been through `mangle`.
async fn prepare(
    node: &Node,
    snapshot: &Snapshot,
    inputs: &[Arc<DataFile>],
    mangle: fn(RecordBatch) -> RecordBatch,
) -> Result<Compaction> {
    let (mut compaction, contents) = node.tables.compact(snapshot, inputs.to_vec()).await?;
    let mut file = SortedFile::new(snapshot.definition(), None, None, 0)?;
    for input in contents {
        for batch in input.batches()? {
            file.write(&mangle(batch?))?;
        }
    }
    compaction.add(file).await?;
    Ok(compaction)
}

async fn write_files(node: &Node, count: i64) -> (Snapshot, Vec<Arc<DataFile>>) {
    for file in 0..count {
        node.write(&rows(file * 100..(file + 1) * 100)).await;
    }
    let snapshot = node.snapshot().await;
    let files = snapshot.files().cloned().collect();
    (snapshot, files)
}

#[tokio::test(start_paused = true)]
async fn of_compactions_that_share_an_input_only_one_commits() -> Result<()> {
    for seed in 0..40 {
        let (store, nodes) = farm(seed, Profile::hostile(), 3, &[]).await;
        let (snapshot, files) = write_files(&nodes[0], 3).await;
        // Two are on one node, so that they often travel to the same version.
        let first = prepare(&nodes[1], &snapshot, &files[..2], |it| it).await?;
        let second = prepare(&nodes[2], &snapshot, &files[1..], |it| it).await?;
        let third = prepare(&nodes[2], &snapshot, &files[1..2], |it| it).await?;
        let outcomes: [_; 3] = tokio::join!(first.commit(), second.commit(), third.commit()).into();
        let conflicts = outcomes.iter().filter(|it| matches!(it, Err(Error::Conflicted(_))));
        assert_eq!(conflicts.count(), 2, "seed {seed}: {outcomes:?}");
        Audit::of(&store).assert_holds(0..300);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_compaction_that_loses_or_changes_a_row_commits_nothing() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, &[]).await;
    let (snapshot, files) = write_files(&nodes[0], 2).await;
    let loses = |batch: RecordBatch| batch.slice(0, 99);
    let changes = |batch: RecordBatch| batch.project(&[0, 1, 2]).expect("it has those columns");
    for mangle in [loses, changes] {
        let error =
            prepare(&nodes[0], &snapshot, &files, mangle).await?.commit().await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Internal);
    }
    sleep(seconds(1)).await;
    assert_eq!(nodes[0].snapshot().await.version(), snapshot.version());
    assert!(Audit::of(&store).orphans.is_empty());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_compaction_cannot_reach_into_a_later_table_of_the_same_name() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1, &[]).await;
    let (tables, (snapshot, files)) = (&nodes[0].tables, write_files(&nodes[0], 2).await);
    let compaction = prepare(&nodes[0], &snapshot, &files, |it| it).await?;
    tables.drop_table(snapshot.name(), None).await?;
    tables.create(snapshot.name(), &snapshot.definition().schema, &[].into(), None).await?;
    assert_eq!(compaction.commit().await.unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(nodes[0].status().await.rows, 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn damaged_files_are_named_and_left_out_until_they_are_mended() -> Result<()> {
    let (store, mut nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let (_, files) = write_files(&nodes[0], 20).await;
    let (bucket, originals) = (nodes[0].member.bucket().clone(), store.contents("tables/"));
    let (corrupt, missing) = (&files[3].key, &files[11].key);
    let mut flipped = originals[corrupt].to_vec();
    flipped[100] ^= 1;
    bucket.put(corrupt, flipped.into()).await?;
    bucket.delete(std::slice::from_ref(missing)).await?;

    let error = nodes[0].delete("d", |id| id % 2 == 0).await.unwrap_err().to_string();
    assert!(error.contains(corrupt) || error.contains(missing), "{error}");
    nodes[0].begin_upkeep();
    sleep(seconds(60)).await;
    let (snapshot, status) = (nodes[0].snapshot().await, nodes[0].status().await);
    assert!(snapshot.file(corrupt).is_some() && snapshot.file(missing).is_some());
    assert!(status.files <= 5 && status.rows == 2_000 && status.upkeep_pending > 0, "{status:?}");

    for key in [corrupt, missing] {
        bucket.put(key, originals[key].clone()).await?;
    }
    nodes[0].until_tidy(seconds(700)).await;
    Audit::of(&store).assert_holds(0..2_000);
    Ok(())
}

/// Stalls `node` just before its request number `step` to the table, if it makes that many.
pub(crate) fn stall_at(node: &Node, step: usize) {
    let mut seen = 0;
    node.link.stall_before(move |verb, key| {
        let counts = key.contains("/data/") || verb == Verb::Put && key.contains("readings");
        seen += usize::from(counts);
        counts && seen > step
    });
}

#[tokio::test(start_paused = true)]
async fn a_compactor_that_dies_or_sleeps_at_any_step_loses_and_doubles_nothing() {
    let mut stalls = 0;
    for (step, wakes) in (0..20).flat_map(|step| [(step, false), (step, true)]) {
        let (store, mut nodes) = farm(step as u64, Profile::hostile(), 1, SENSOR_DATA).await;
        write_files(&nodes[0], 6).await;
        let mut victim = nodes.remove(0);
        stall_at(&victim, step);
        victim.begin_upkeep();
        stalls += usize::from(timeout(seconds(60), victim.link.stalled()).await.is_ok());

        let mut heir = Node::start(&store);
        heir.begin_upkeep();
        heir.write(&rows(600..700)).await;
        heir.delete("d", |id| id % 3 == 0).await.expect("the DELETE is applied");
        heir.until_tidy(seconds(200)).await;
        sleep(seconds(60)).await;
        if wakes {
            victim.link.heal();
            sleep(seconds(120)).await;
        }
        Audit::of(&store).assert_holds((0..700).filter(|id| id % 3 != 0));
    }
    assert!((20..40).contains(&stalls), "{stalls} runs stalled, so the steps were not all covered");
}

#[tokio::test(start_paused = true)]
async fn a_backlog_is_cleared_although_nodes_die_and_sleep_under_it() {
    for seed in 0..4 {
        let (store, mut nodes) = farm(seed, Profile::hostile(), 5, SENSOR_DATA).await;
        for file in 0..30 {
            nodes[4].write(&rows(file * 10_000..(file + 1) * 10_000)).await;
        }
        for (index, node) in nodes[..3].iter().enumerate() {
            stall_at(node, index * 3 + seed as usize);
        }
        nodes.iter_mut().for_each(Node::begin_upkeep);
        sleep(seconds(45)).await;
        nodes[0].link.heal();
        nodes[4].until_tidy(seconds(300)).await;
        nodes[1].link.heal();
        sleep(seconds(120)).await;
        Audit::of(&store).assert_holds(0..300_000);
    }
}
