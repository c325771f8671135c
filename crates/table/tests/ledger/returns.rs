//! A store says for a while that objects are missing. A repair gives them up, and a later one takes them back.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::repair::Options;
use apiary_table::{Alteration, Append, Error, Result};
use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field};
use bytes::Bytes;
use tokio::time::sleep;

use crate::collection::{batches, farm};
use crate::farm::{Node, readings, rows_in, seconds};
use crate::repair::{
    IsBatch, assert_resending_mends, damage, repair, table_with_a_past, version_key,
};

type Objects = BTreeMap<String, Bytes>;

fn hide(store: &SimStore, prefixes: impl IntoIterator<Item = String>) -> Objects {
    let hidden = Objects::from_iter(prefixes.into_iter().flat_map(|it| store.contents(&it)));
    hidden.keys().for_each(|key| store.damage(key, None));
    hidden
}

/// Puts `hidden` back, and gives the collector every chance to delete it.
async fn bring_back(store: &SimStore, hidden: Objects, node: &Node) -> Result<()> {
    hidden.into_iter().for_each(|(key, bytes)| store.damage(&key, Some(bytes)));
    collect(store, node).await
}

async fn collect(store: &SimStore, node: &Node) -> Result<()> {
    for _ in 0..3 {
        store.pass(seconds(2 * 3_600));
        sleep(seconds(30)).await;
        node.tables.collect(&readings()).await?;
    }
    Ok(())
}

/// Batch n is in version n + 1, in a file whose name begins with that number.
async fn ten_batches() -> Result<(SimStore, Node)> {
    let (store, mut nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    for batch in 0..10 {
        nodes[0].write(batch).await?;
    }
    sleep(seconds(5)).await;
    Ok((store, nodes.remove(0)))
}

fn file_of(version: u64) -> String {
    format!("tables/readings/data/{version:020}")
}

#[tokio::test(start_paused = true)]
async fn rows_and_keys_are_taken_back_whichever_objects_were_missing() -> Result<()> {
    let head_hint = || "hints/readings/outline".to_owned();
    let cases = [
        (vec![file_of(3)], vec![2]),
        (vec![version_key(3), version_key(4)], vec![2, 3]),
        (vec![version_key(3), file_of(3), file_of(6)], vec![2, 5]),
        // Nothing shows that the last two versions ever existed.
        (
            vec![file_of(3), version_key(9), file_of(9), version_key(10), file_of(10), head_hint()],
            vec![2, 8, 9],
        ),
    ];
    for (prefixes, lost) in cases {
        let (store, old) = ten_batches().await?;
        old.link.pause();
        let mut hidden = hide(&store, prefixes);
        hidden.remove(&head_hint());
        assert!(repair(&store, Options::default()).await?.has_losses());
        let node = Node::start(&store);
        node.write_patiently(10).await;
        assert_eq!(node.read().await?, batches((0..=10).filter(|it| !lost.contains(it))));
        node.merge_files().await?;
        collect(&store, &node).await?;

        bring_back(&store, hidden, &node).await?;
        assert!(!damage(&store).await?.is_empty());
        let report = repair(&store, Options::default()).await?;
        assert!(!report.has_losses(), "{report:#?}");
        let rows = lost.iter().copied().map(rows_in).sum::<u64>();
        assert_eq!(report.taken_back.iter().map(|it| it.rows).sum::<u64>(), rows);
        assert_eq!(Node::start(&store).read().await?, batches(0..=10));
        assert_resending_mends(&node, 11).await?;

        // Nothing is kept for its sake any more.
        collect(&store, &node).await?;
        let live = node.tables.snapshot(&readings()).await?.files().len();
        assert_eq!(store.contents("tables/readings/data/").len(), live);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn rows_that_were_sent_again_meanwhile_are_not_doubled() -> Result<()> {
    let (store, node) = ten_batches().await?;
    let hidden = hide(&store, [version_key(3), version_key(4), file_of(6), file_of(7)]);
    repair(&store, Options::default()).await?;
    node.write_patiently(2).await;
    node.write_as("a new key", 5).await?;
    node.merge_files().await?;
    bring_back(&store, hidden, &node).await?;
    let report = repair(&store, Options::default()).await?;
    assert_eq!((report.rows_sent_again, report.taken_back.len()), (200, 2));
    assert_resending_mends(&node, 10).await
}

/// Batches 2 and 5 are given up. The first is sent again, and is then deleted or turned into batch 10.
async fn sent_again_and_changed(is_update: bool) -> Result<(SimStore, Node, Objects)> {
    let (store, node) = ten_batches().await?;
    let hidden = hide(&store, [version_key(3), file_of(6)]);
    repair(&store, Options::default()).await?;
    node.write_patiently(2).await;
    node.merge_files().await?;
    let (snapshot, change) = (node.tables.snapshot(&readings()).await?, node.tables.transaction());
    change.delete(&snapshot, Arc::new(IsBatch(2)), 1 << 20, None).await?;
    if is_update {
        let mut new_rows = change.append(&snapshot).await?;
        new_rows.push(crate::farm::rows(10)).await?;
        change.insert(&snapshot, new_rows).await?;
    }
    change.commit_with_key(&readings(), None).await?;
    node.merge_files().await?;
    Ok((store, node, hidden))
}

#[tokio::test(start_paused = true)]
async fn rows_that_were_sent_again_and_then_changed_do_not_come_back() -> Result<()> {
    for is_update in [false, true] {
        let (store, _node, hidden) = sent_again_and_changed(is_update).await?;
        hidden.into_iter().for_each(|(key, bytes)| store.damage(&key, Some(bytes)));
        let report = repair(&store, Options::default()).await?;
        assert_eq!((report.rows_sent_again, report.taken_back.len()), (rows_in(2), 1));
        let right = (0..10).filter(|&it| it != 2).chain(is_update.then_some(10));
        assert_eq!(Node::start(&store).read().await?, batches(right));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn rows_that_were_sent_again_and_changed_before_the_history_do_not_come_back() -> Result<()> {
    for (is_update, is_repaired_between) in [(false, false), (true, false), (true, true)] {
        let (store, node, hidden) = sent_again_and_changed(is_update).await?;
        add_depth(&node, DataType::Int64).await?;
        if is_repaired_between {
            // Only the history needs it, and a repair gives that up.
            hide(&store, [file_of(1)]);
            assert!(repair(&store, Options::default()).await?.begins_anew);
        }
        bring_back(&store, hidden, &Node::start(&store)).await?;
        let report = repair(&store, Options::default()).await?;
        let right = (0..10).filter(|&it| it != 2).chain(is_update.then_some(10));
        assert_eq!(Node::start(&store).read().await?, batches(right));
        assert!(!report.has_losses(), "{report:#?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repair_says_so_if_it_cannot_know_which_rows_were_changed() -> Result<()> {
    let (store, node, hidden) = sent_again_and_changed(true).await?;
    bring_back(&store, hidden, &node).await?;
    hide(&store, store.contents("given-up/").into_keys().filter(|it| it.ends_with(".removed")));
    let report = repair(&store, Options::default()).await?;
    assert!(report.has_losses() && report.taken_back.len() == 2, "{report:#?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn objects_that_come_back_one_by_one_are_each_taken_back_once() -> Result<()> {
    let (store, node) = ten_batches().await?;
    let hidden = hide(&store, [version_key(3), file_of(3), version_key(5), file_of(8)]);
    repair(&store, Options::default()).await?;
    for (key, bytes) in hidden {
        bring_back(&store, Objects::from([(key, bytes)]), &node).await?;
        repair(&store, Options::default()).await?;
    }
    assert_eq!(Node::start(&store).read().await?, batches(0..10));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_delete_holds_for_rows_that_come_back_and_so_does_one_that_comes_back() -> Result<()> {
    // The first is the version of a batch that was deleted, and the second that of the DELETE.
    for lost in [3, 11] {
        let (store, node) = ten_batches().await?;
        let snapshot = node.tables.snapshot(&readings()).await?;
        node.tables.delete(snapshot, Arc::new(IsBatch(2)), None, 1 << 20).await?;
        node.write(10).await?;
        let hidden = hide(&store, [version_key(lost)]);
        repair(&store, Options::default()).await?;
        bring_back(&store, hidden, &node).await?;
        assert!(!repair(&store, Options::default()).await?.has_losses());
        assert_eq!(Node::start(&store).read().await?, batches((0..=10).filter(|&it| it != 2)));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nothing_is_taken_back_into_the_next_table_of_that_name() -> Result<()> {
    let (store, node) = ten_batches().await?;
    let hidden = hide(&store, [version_key(3), file_of(6)]);
    repair(&store, Options::default()).await?;
    node.write_patiently(10).await;
    node.tables.drop_table(&readings(), None).await?;
    node.create(&[]).await?;
    bring_back(&store, hidden, &node).await?;
    assert!(!repair(&store, Options::default()).await?.has_work());
    assert_eq!(node.read().await?, batches([]));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_file_is_taken_back_though_the_list_of_files_was_missing_too() -> Result<()> {
    let (store, node) = table_with_a_past().await?;
    let checkpoints = store.contents("tables/readings/_delta_log/0").into_keys();
    let checkpoints = checkpoints.filter(|key| key.ends_with(".parquet"));
    let inputs = (0..52).map(file_of);
    let merged = node
        .tables
        .snapshot(&readings())
        .await?
        .files()
        .max_by_key(|it| it.rows)
        .map(|it| it.key.clone());
    let hidden = hide(&store, checkpoints.chain(inputs).chain(merged));
    assert!(repair(&store, Options::default()).await?.is_rebuilt_from_files);
    assert!(!Node::start(&store).read().await?.contains_key(&0));
    bring_back(&store, hidden, &node).await?;
    repair(&store, Options::default()).await?;
    assert_eq!(Node::start(&store).read().await?, batches(0..130));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_key_comes_back_once_with_its_latest_value() -> Result<()> {
    use crate::upserts::{farm, row};
    let keyed = [("time_column", "ts"), ("primary_key", "sensor,ts"), ("history", "1 hour")];
    let (store, nodes) = farm(Profile::default(), 1, &keyed).await;
    nodes[0].put(&[row("a", 1, 1), row("b", 1, 1)]).await?;
    nodes[0].put(&[row("c", 1, 1)]).await?;
    nodes[0].put(&[row("a", 1, 2)]).await?;
    let hidden = hide(&store, [version_key(1), version_key(2)]);
    repair(&store, Options::default()).await?;
    let node = Node::start(&store);
    node.put(&[row("c", 1, 9)]).await?;
    bring_back(&store, hidden, &node).await?;
    assert_eq!(repair(&store, Options::default()).await?.rows_sent_again, 1);
    assert_eq!(node.rows().await?, [row("a", 1, 2), row("b", 1, 1), row("c", 1, 9)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_upsert_that_is_given_up_is_reported_and_comes_back_whole() -> Result<()> {
    use crate::upserts::{farm, row};
    let keyed = [("time_column", "ts"), ("primary_key", "sensor,ts"), ("history", "1 hour")];
    // The upsert is version 2, and writes a file of new rows and a copy of the rows that stay.
    for case in ["both files", "first file", "last file", "version", "version, then files"] {
        for is_rewritten_meanwhile in [false, true] {
            let (store, nodes) = farm(Profile::default(), 1, &keyed).await;
            nodes[0].put(&[row("a", 1, 0), row("b", 1, 0), row("e", 1, 0)]).await?;
            nodes[0].put(&[row("a", 1, 9), row("c", 1, 9)]).await?;
            nodes[0].put(&[row("d", 1, 0)]).await?;
            let files = Vec::from_iter(store.contents(&file_of(2)).into_keys());
            assert_eq!(files.len(), 2);
            let steps = match case {
                "both files" => vec![files],
                "first file" => vec![files[..1].to_vec()],
                "last file" => vec![files[1..].to_vec()],
                "version" => vec![vec![version_key(2)]],
                _ => vec![vec![version_key(2)], files],
            };
            let hidden = Vec::from_iter(steps.into_iter().map(|keys| hide(&store, keys)));
            let report = repair(&store, Options::default()).await?;
            let lost = report.undone_writes.len() + report.lost_versions.len();
            assert_eq!((lost, report.undone_deletes.len()), (1, 0), "{case}: {report:#?}");

            let node = Node::start(&store);
            let mut b = row("b", 1, 0);
            if is_rewritten_meanwhile {
                b = row("b", 1, 5);
                node.put(std::slice::from_ref(&b)).await?;
                node.merge_all().await?;
            }
            // Until a version returns, nothing says which files it replaced, so those stay only for the history.
            let is_known = !case.starts_with("version");
            let mut report = report;
            for (step, objects) in hidden.into_iter().enumerate() {
                objects.into_iter().for_each(|(key, bytes)| store.damage(&key, Some(bytes)));
                if is_known || step > 0 {
                    collect(&store, &node).await?;
                }
                assert!(!damage(&store).await?.is_empty(), "{case}");
                report = repair(&store, Options::default()).await?;
            }
            assert!(!report.has_losses(), "{case}: {report:#?}");
            assert_eq!((report.rows, report.rows_sent_again), (5, 0), "{case}: {report:#?}");
            let right = [row("a", 1, 9), b, row("c", 1, 9), row("d", 1, 0), row("e", 1, 0)];
            assert_eq!(Node::start(&store).rows().await?, right, "{case}");

            collect(&store, &node).await?;
            let live = node.tables.snapshot(&readings()).await?.files().len();
            assert_eq!(store.contents("tables/readings/data/").len(), live, "{case}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_delete_whose_file_was_missing_holds_again_once_that_is_back() -> Result<()> {
    let (store, node) = ten_batches().await?;
    node.merge_files().await?;
    let snapshot = node.tables.snapshot(&readings()).await?;
    let ack = node.tables.delete(snapshot, Arc::new(IsBatch(2)), None, 1 << 20).await?;
    let hidden = hide(&store, [file_of(ack.version.0)]);
    assert_eq!(repair(&store, Options::default()).await?.undone_deletes, [ack.version]);
    bring_back(&store, hidden, &node).await?;
    assert!(!repair(&store, Options::default()).await?.has_losses());
    assert_eq!(Node::start(&store).read().await?, batches((0..10).filter(|&it| it != 2)));
    Ok(())
}

async fn add_depth(node: &Node, data_type: DataType) -> Result<()> {
    let alteration = Alteration::default().add_column(&Field::new("depth", data_type, true))?;
    node.tables.alter(&node.tables.snapshot(&readings()).await?, alteration, None).await.map(drop)
}

/// Version 11 adds a column, and version 12 one row of batch 10 that has it.
async fn with_a_new_column() -> Result<SimStore> {
    let (store, node) = ten_batches().await?;
    add_depth(&node, DataType::Int64).await?;
    let column = || Arc::new(Int64Array::from(vec![10])) as ArrayRef;
    let columns = [("batch", column(), false), ("depth", column(), true)];
    let rows = &RecordBatch::try_from_iter_with_nullable(columns).expect("two columns");
    let fill = |mut append: Append| async move {
        append.push(rows.clone()).await?;
        Ok::<_, Error>(append)
    };
    node.tables.ingest(&readings(), None, fill).await?;
    node.link.pause();
    hide(&store, ["hints/readings/outline".to_owned()]);
    Ok(store)
}

#[tokio::test(start_paused = true)]
async fn a_column_that_later_files_have_outlives_the_version_that_added_it() -> Result<()> {
    let store = with_a_new_column().await?;
    let hidden = hide(&store, [version_key(11)]);
    repair(&store, Options::default()).await?;
    let node = Node::start(&store);
    let table = node.tables.snapshot(&readings()).await?;
    assert_eq!(table.definition().schema.field(1), &Field::new("depth", DataType::Int64, true));
    assert!(add_depth(&node, DataType::Utf8).await.is_err());
    bring_back(&store, hidden, &node).await?;
    assert_eq!(repair(&store, Options::default()).await?.rows, 10_901);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_returning_file_whose_column_now_has_another_type_is_set_aside() -> Result<()> {
    let store = with_a_new_column().await?;
    let hidden = hide(&store, [version_key(11), file_of(12), file_of(3)]);
    repair(&store, Options::default()).await?;
    let node = Node::start(&store);
    add_depth(&node, DataType::Utf8).await?;
    bring_back(&store, hidden, &node).await?;
    let set_aside = repair(&store, Options::default()).await?.set_aside;
    assert!(matches!(&set_aside[..], [it] if it.file.key.starts_with(&file_of(12))));
    assert_eq!(Node::start(&store).read().await?, batches(0..10));
    Ok(())
}
