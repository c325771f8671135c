//! Large writes that are sorted on their way in.

use std::collections::BTreeSet;
use std::ops::Range;

use apiary_bucket::sim::Profile;
use apiary_table::{Alteration, Result};
use arrow::array::RecordBatch;
use futures::future::join_all;
use tokio::time::sleep;

use crate::audit::Audit;
use crate::farm::{HOUR, Node, SENSOR_DATA, SPRING, dice, farm, rows_at, seconds};
use crate::layout::check_tags;

/// Enough to fill a file, and a quarter of an hour's.
const ROWS: i64 = 50_000;

/// One row in a hundred is three hours late, and a few are from 1970.
fn dense(ids: Range<i64>) -> RecordBatch {
    let start = |id| match dice(id) % 100_000 {
        0 => 0,
        1..1_000 => SPRING - 3 * HOUR,
        _ => SPRING,
    };
    rows_at(ids, |id| Some(start(id) + id * HOUR / 4 / ROWS))
}

/// Writes the rows `ids` in one append, and says whether that sorted them.
async fn load(node: &Node, ids: Range<i64>) -> Result<bool> {
    let mut append = node.tables.append(&node.snapshot().await).await?;
    let Some(mut load) = node.merger.load(&mut append, 1 << 20).await else { return Ok(false) };
    for start in ids.clone().step_by(5_000) {
        load.push(dense(start..ids.end.min(start + 5_000))).await?;
    }
    load.finish().await?;
    assert_eq!(append.commit(None).await?.rows, ids.count() as u64);
    Ok(true)
}

async fn keys(node: &Node) -> BTreeSet<String> {
    node.snapshot().await.files().map(|file| file.key.clone()).collect()
}

#[tokio::test(start_paused = true)]
async fn only_the_late_rows_of_a_load_are_written_again() -> Result<()> {
    let (store, mut nodes) = farm(1, Profile::near(), 3, SENSOR_DATA).await;
    nodes.iter_mut().for_each(Node::begin_upkeep);
    let send = async |(node, first): (&Node, i64)| {
        for part in 8 * first..8 * (first + 1) {
            assert!(load(node, part * ROWS..(part + 1) * ROWS).await.unwrap());
            sleep(seconds(7)).await;
        }
    };
    join_all(nodes.iter().zip(0..).map(send)).await;
    nodes[0].until_tidy(seconds(120)).await;

    let (snapshot, audit) = (nodes[0].snapshot().await, Audit::of(&store));
    audit.assert_holds(0..24 * ROWS);
    let files = check_tags(&snapshot, &audit);
    assert!(files.len() == audit.files.len() && files.len() <= 24 + 8, "{files:?}");
    let rewritten = files.iter().filter(|(layout, _)| layout.committed_by_ms.is_some());
    assert!(rewritten.map(|(_, rows)| rows).sum::<u64>() < snapshot.rows() / 50, "{files:?}");

    // Once the writers have moved on, nothing that was tidy is merged after all.
    let tidy = keys(&nodes[0]).await;
    sleep(seconds(900)).await;
    nodes[1].write(&rows_at(-2 * ROWS..0, |id| Some(SPRING + 100 * HOUR + id))).await;
    nodes[0].until_tidy(seconds(120)).await;
    assert!(keys(&nodes[0]).await.is_superset(&tidy));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_too_large_to_sort_at_once_is_still_one_commit() -> Result<()> {
    let (store, nodes) = farm(2, Profile::near(), 1, SENSOR_DATA).await;
    assert!(load(&nodes[0], 0..8 * ROWS).await?);
    let audit = Audit::of(&store);
    audit.assert_holds(0..8 * ROWS);
    assert_eq!(BTreeSet::from_iter(audit.written.values()).len(), 1);
    let files = check_tags(&nodes[0].snapshot().await, &audit);
    assert!(files.iter().all(|&(_, rows)| rows < 3 * ROWS as u64), "{files:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_load_that_is_not_finished_cannot_be_committed_and_leaves_no_file() -> Result<()> {
    let (store, nodes) = farm(3, Profile::near(), 1, SENSOR_DATA).await;
    let mut append = nodes[0].tables.append(&nodes[0].snapshot().await).await?;
    let mut load = nodes[0].merger.load(&mut append, 1 << 20).await.unwrap();
    load.push(dense(0..4 * ROWS)).await?;
    load.push(dense(-10..0)).await?;
    assert!(!Audit::of(&store).orphans.is_empty());
    drop(load);
    assert!(append.commit(None).await.is_err());
    sleep(seconds(5)).await;
    let audit = Audit::of(&store);
    assert!(audit.files.is_empty() && audit.orphans.is_empty());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn loaded_rows_expire_once_the_table_has_a_retention() -> Result<()> {
    let (_store, mut nodes) = farm(4, Profile::near(), 1, SENSOR_DATA).await;
    nodes[0].begin_upkeep();
    assert!(load(&nodes[0], 0..ROWS).await?);
    let retention = Alteration::default().set_option("retention", Some("10 minutes"));
    nodes[0].tables.alter(&nodes[0].snapshot().await, retention, None).await?;
    assert!(!load(&nodes[0], ROWS..2 * ROWS).await?);
    sleep(seconds(590)).await;
    assert_eq!(nodes[0].snapshot().await.rows(), ROWS as u64);
    sleep(seconds(300)).await;
    assert_eq!(nodes[0].snapshot().await.rows(), 0);
    Ok(())
}
