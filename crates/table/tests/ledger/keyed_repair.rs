//! Repairs of a table whose rows have a key.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::backup::Archive;
use apiary_table::repair::Options;
use apiary_table::{Condition, DataFile, Result, Snapshot};
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use futures::future::try_join_all;

use crate::backup::{restored, take};
use crate::farm::{Node, readings, seconds};
use crate::repair::{repair_with, version_key};
use crate::upserts::{Row, farm, row};

#[tokio::test(start_paused = true)]
async fn a_repair_adopts_a_lost_row_but_not_an_earlier_version_of_one() -> Result<()> {
    let options = [("time_column", "ts"), ("primary_key", "sensor,ts")];
    let (store, nodes) = farm(Profile::near(), 1, &options).await;
    let mut lost = Vec::new();
    for row in [row("a", 1, 50), row("a", 1, 40), row("b", 1, 7)] {
        let version = nodes[0].put(&[row]).await?.version.0;
        lost.push(format!("tables/readings/_delta_log/{version:020}.json"));
    }
    nodes[0].put(&[row("c", 1, 5)]).await?;
    let (bucket, _) = store.connect();
    bucket.delete(&lost).await?;

    repair_with(&bucket, Options { adopts_files: true, ..Options::default() }).await?;
    assert_eq!(nodes[0].rows().await?, [row("a", 1, 40), row("b", 1, 7), row("c", 1, 5)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repair_leaves_out_the_whole_of_a_correction_whose_input_was_lost() -> Result<()> {
    let options = [("time_column", "ts"), ("primary_key", "sensor,ts")];
    let (store, nodes) = farm(Profile::near(), 1, &options).await;
    nodes[0].put(&[row("a", 1, 1), row("b", 1, 1)]).await?;
    let lost = nodes[0].put(&[row("a", 1, 2), row("b", 1, 2)]).await?.version.0;
    // This adds two files: a copy of the last without its row, and one with the new row.
    nodes[0].put(&[row("a", 1, 3)]).await?;
    let (bucket, _) = store.connect();
    bucket.delete(&[format!("tables/readings/_delta_log/{lost:020}.json")]).await?;

    repair_with(&bucket, Options::default()).await?;
    assert_eq!(nodes[0].rows().await?, [row("a", 1, 1), row("b", 1, 1)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_row_whose_deletion_was_lost_gives_way_to_the_later_row_with_its_key() -> Result<()> {
    let options = [("time_column", "ts"), ("primary_key", "sensor,ts")];
    let (store, nodes) = farm(Profile::near(), 1, &options).await;
    nodes[0].put(&[row("a", 1, 1), row("b", 1, 1)]).await?;
    let snapshot = nodes[0].tables.snapshot(&readings()).await?;
    let lost =
        nodes[0].tables.delete(snapshot, Arc::new(Everything), None, 1 << 20).await?.version.0;
    nodes[0].put(&[row("a", 1, 2)]).await?;
    let (bucket, _) = store.connect();
    bucket.delete(&[format!("tables/readings/_delta_log/{lost:020}.json")]).await?;

    let report = repair_with(&bucket, Options::default()).await?;
    assert_eq!((report.rows, report.superseded_rows), (2, 1));
    assert_eq!(nodes[0].rows().await?, [row("a", 1, 2), row("b", 1, 1)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repair_reads_each_of_many_small_files_only_a_few_times() -> Result<()> {
    const FILES: usize = 60;
    let (store, nodes) = farm(Profile::near(), 1, &[("primary_key", "sensor")]).await;
    let mut versions = Vec::new();
    for sensor in 0..FILES {
        versions.push(nodes[0].put(&[row(sensor, 1, 1)]).await?.version.0);
    }
    let ((bucket, link), reads) = (store.connect(), Arc::new(AtomicUsize::new(0)));
    let lost = format!("tables/readings/_delta_log/{:020}.json", versions[FILES - 2]);
    bucket.delete(&[lost]).await?;
    let counter = reads.clone();
    link.garble_reads(move |key, _| {
        counter.fetch_add(usize::from(key.contains("/data/")), Ordering::Relaxed);
    });

    assert_eq!(repair_with(&bucket, Options::default()).await?.rows, FILES as u64 - 1);
    assert!(reads.load(Ordering::Relaxed) < 20 * FILES, "{reads:?} reads");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_restored_table_still_has_its_key() -> Result<()> {
    let options = [("time_column", "ts"), ("primary_key", "sensor,ts")];
    let (_, nodes) = farm(Profile::near(), 1, &options).await;
    nodes[0].put(&[row("a", 1, 1), row("b", 1, 1)]).await?;
    let archive = Archive::new(SimStore::new(2, Profile::near()).connect().0);
    let taken = take(&archive, nodes[0].bucket(), Default::default()).await?;
    let restored = restored(&archive, &taken.backup).await?;
    restored.put(&[row("a", 1, 2)]).await?;
    assert_eq!(restored.rows().await?, [row("a", 1, 2), row("b", 1, 1)]);
    Ok(())
}

fn points(count: i64) -> Vec<Row> {
    (0..count).map(|number| row("a", number, number)).collect()
}

async fn send_points(node: &Node, count: i64) -> Result<()> {
    node.lines(&points(count), &vec![Some(0); count as usize]).await.map(drop)
}

/// Sends the first so many points for each of `lengths`, loses the version of the sending at `lost`,
/// and repairs the table.
async fn after_losing(lengths: &[i64], lost: usize) -> Result<Node> {
    let (store, nodes) = farm(Profile::near(), 1, &[("time_column", "ts")]).await;
    nodes[0].add_tags(&["sensor"]).await?;
    let mut versions = Vec::new();
    for &length in lengths {
        send_points(&nodes[0], length).await?;
        versions.push(store.contents("tables/readings/_delta_log/0").pop_last().expect("a log").0);
    }
    nodes[0].member.leave().await;
    store.damage(&versions[lost], None);
    repair_with(&store.connect().0, Options::default()).await?;
    let node = Node::start(&store);
    assert!(node.rows().await?.len() < lengths[lengths.len() - 1] as usize, "nothing was lost");
    Ok(node)
}

#[tokio::test(start_paused = true)]
async fn points_whose_first_sending_a_repair_gave_up_can_be_sent_again() -> Result<()> {
    for lost in 0..2 {
        for again in [[8, 8], [2, 8], [3, 12], [12, 5], [7, 4]] {
            let node = after_losing(&[2, 5, 8], lost).await?;
            for length in again {
                send_points(&node, length).await?;
            }
            let all = points(8.max(again[0]).max(again[1]));
            assert_eq!(node.rows().await?, all, "{again:?} after the loss of sending {lost}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn sendings_that_race_after_a_repair_count_each_point_once() -> Result<()> {
    let node = after_losing(&[5_000, 5_003], 0).await?;
    try_join_all([5_010, 3, 5_001, 5_003, 4_999].map(|length| send_points(&node, length))).await?;
    assert_eq!(node.rows().await?, points(5_010));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_point_whose_deletion_was_lost_gives_way_to_the_later_one() -> Result<()> {
    let (store, nodes) = farm(Profile::near(), 1, &[("time_column", "ts")]).await;
    nodes[0].add_tags(&["sensor"]).await?;
    // The second is another point, and the third is none.
    let rows = [row("a", 1, 1), row("a", 1, 2), row("b", 1, 3)];
    nodes[0].lines(&rows, &[Some(0), Some(1), None]).await?;
    let snapshot = nodes[0].tables.snapshot(&readings()).await?;
    let lost = nodes[0].tables.delete(snapshot, Arc::new(Everything), None, 1 << 20).await?;
    nodes[0].lines(&[row("a", 1, 5), row("b", 1, 6)], &[Some(0), None]).await?;
    store.damage(&version_key(lost.version.0), None);

    repair_with(&store.connect().0, Options::default()).await?;
    let right = [row("a", 1, 2), row("a", 1, 5), row("b", 1, 3), row("b", 1, 6)];
    assert_eq!(nodes[0].rows().await?, right);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_the_floors_checkpoint_costs_no_later_correction() -> Result<()> {
    let keyed = [("time_column", "ts"), ("primary_key", "sensor,ts"), ("history", "1 hour")];
    let (store, nodes) = farm(Profile::default(), 1, &keyed).await;
    nodes[0].put(&[row("a", 0, 0), row("b", 0, 0)]).await?;
    for _ in 0..3 {
        tokio::time::sleep(seconds(4_000)).await;
        nodes[0].tables.collect(&readings()).await?;
    }
    for ts in 1..4 {
        nodes[0].put(&[row("a", ts - 1, ts), row("a", ts, ts)]).await?;
    }
    let rows = nodes[0].rows().await?;
    let log = store.contents("tables/readings/_delta_log/0").into_keys();
    log.filter(|key| key.ends_with(".parquet")).for_each(|key| store.damage(&key, None));

    assert!(repair_with(&store.connect().0, Options::default()).await?.is_rebuilt_from_files);
    assert_eq!(Node::start(&store).rows().await?, rows);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backup_makes_up_for_a_ledger_of_which_nothing_else_tells() -> Result<()> {
    for lost in ["tables/readings/_delta_log/", "tables/readings/"] {
        let (store, nodes) = farm(Profile::default(), 1, &[]).await;
        nodes[0].put(&points(3)).await?;
        nodes[0].member.leave().await;
        let archive = Archive::new(SimStore::new(2, Profile::near()).connect().0);
        let taken = take(&archive, nodes[0].bucket(), Default::default()).await?;
        let keys = [lost, "hints/readings/"].into_iter().flat_map(|it| store.contents(it));
        keys.for_each(|(key, _)| store.damage(&key, None));

        let backup = Some((archive, Arc::new(taken.manifest)));
        repair_with(&store.connect().0, Options { backup, ..Options::default() }).await?;
        assert_eq!(Node::start(&store).rows().await?, points(3));
    }
    Ok(())
}

struct Everything;

impl Condition for Everything {
    fn candidates(&self, snapshot: &Snapshot) -> Vec<Arc<DataFile>> {
        snapshot.files().cloned().collect()
    }

    fn test(&self, rows: &RecordBatch) -> Result<BooleanArray> {
        Ok(vec![true; rows.num_rows()].into())
    }
}

struct OfSensor(&'static str);

impl Condition for OfSensor {
    fn candidates(&self, snapshot: &Snapshot) -> Vec<Arc<DataFile>> {
        snapshot.files().cloned().collect()
    }

    fn test(&self, rows: &RecordBatch) -> Result<BooleanArray> {
        let sensors = rows.column_by_name("sensor").expect("it has one").as_string::<i32>();
        Ok(BooleanArray::from_unary(sensors, |it| it == self.0))
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_that_returns_leaves_a_row_that_was_deleted_and_written_again() -> Result<()> {
    let mut wrong = Vec::new();
    // The row is the one that was updated or its neighbour. It is written again before the first repair, or after it.
    for case in 0..16 {
        let [is_updated, has_key, is_late, is_merged] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let again = if is_updated { "c" } else { "a" };
        let options = [("time_column", "ts"), ("primary_key", "sensor,ts")];
        let (store, nodes) = farm(Profile::near(), 1, &options[..1 + usize::from(has_key)]).await;
        if !has_key {
            nodes[0].add_tags(&["sensor"]).await?;
        }
        let put = async |node: &Node, rows: &[Row]| match has_key {
            true => node.put(rows).await,
            false => node.lines(rows, &vec![Some(0); rows.len()]).await,
        };
        let write_again = async |node: &Node| {
            let snapshot = node.tables.snapshot(&readings()).await?;
            node.tables.delete(snapshot, Arc::new(OfSensor(again)), None, 1 << 20).await?;
            put(node, &[row(again, 1, 1)]).await
        };
        let repair = async |node: &Node| {
            node.member.leave().await;
            repair_with(&store.connect().0, Options::default()).await.map(|_| Node::start(&store))
        };
        let mut right = ["a", "b", "c", "d"].map(|sensor| row(sensor, 1, 1));
        put(&nodes[0], &right[..3]).await?;
        let lost = version_key(put(&nodes[0], &[row("c", 1, 2)]).await?.version.0);
        put(&nodes[0], &right[3..]).await?;
        if !is_late {
            write_again(&nodes[0]).await?;
        }
        let hidden = store.contents(&lost).pop_first().expect("it is there").1;
        store.damage(&lost, None);
        let node = repair(&nodes[0]).await?;
        if is_late {
            write_again(&node).await?;
        }
        if is_merged {
            node.merge_all().await?;
        }
        store.damage(&lost, Some(hidden));
        let rows = repair(&node).await?.rows().await?;
        right[2] = row("c", 1, if is_updated { 1 } else { 2 });
        wrong.extend((rows != right).then(|| format!("case {case:04b}: {rows:?}")));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_row_vanishes_with_the_version_that_dropped_the_primary_key() -> Result<()> {
    let (a, b) = (|value| row("a", 1, value), |value| row("b", 1, value));
    for (later, is_evident) in [
        (vec![vec![a(2), b(1), b(2)]], true),
        (vec![vec![a(2), b(1)], vec![b(2)]], true),
        (vec![vec![a(2)]], false),
    ] {
        let options = [("time_column", "ts"), ("primary_key", "sensor,ts")];
        let (store, nodes) = farm(Profile::near(), 1, &options).await;
        nodes[0].put(&[a(1)]).await?;
        let snapshot = nodes[0].tables.snapshot(&readings()).await?;
        let drop_key = apiary_table::Alteration::default().set_option("primary_key", None);
        let lost = nodes[0].tables.alter(&snapshot, drop_key, None).await?;
        for rows in later {
            nodes[0].put(&rows).await?;
        }
        nodes[0].link.pause();
        let (bucket, _) = store.connect();
        bucket.delete(&[version_key(lost.0), "hints/readings/outline".into()]).await?;

        let plan =
            apiary_table::repair::Repair::plan(&bucket, &readings(), Options::default()).await?;
        let (planned, report) = (plan.report().rows, plan.apply().await?);
        let right = if is_evident { vec![a(1), a(2), b(1), b(2)] } else { vec![a(2)] };
        assert_eq!(Node::start(&store).rows().await?, right);
        assert_eq!([planned, report.rows], [right.len() as u64; 2]);
        let kept = store.contents("repairs/").into_keys().filter(|it| it.ends_with(".parquet"));
        assert_eq!(kept.count(), usize::from(!is_evident));
    }
    Ok(())
}
