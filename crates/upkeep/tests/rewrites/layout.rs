//! What compaction makes of a table.

use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{DataFile, Snapshot, SortedLayout};
use arrow::array::{AsArray, Float64Array, RecordBatch};
use arrow::datatypes::TimestampMicrosecondType;
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaDataReader};
use tokio::time::sleep;

use crate::audit::Audit;
use crate::farm::{
    HOUR, Node, SECOND, SENSOR_DATA, SPRING, dice, farm, rows, rows_at, seconds, trickle,
};

/// Checks that each file is as its tags say, and returns those tags with the number of its rows.
pub(crate) fn check_tags(snapshot: &Snapshot, audit: &Audit) -> Vec<(SortedLayout, u64)> {
    let check = |file: &Arc<DataFile>| {
        let (sorted_layout, rows) =
            (file.sorted_layout(snapshot.definition())?, &audit.files[&file.key]);
        let times = rows["ts"].as_primitive::<TimestampMicrosecondType>();
        if let Some(hours) = &sorted_layout.hours {
            assert!(
                times
                    .iter()
                    .all(|time| time.is_some_and(|it| hours.contains(&it.div_euclid(HOUR))))
            );
        }
        let slice =
            |time: Option<i64>| Some(time?.div_euclid(sorted_layout.slice_minutes? * 60 * SECOND));
        let keys = times.iter().zip(rows["sensor"].as_string::<i32>());
        assert!(
            keys.map(|(time, sensor)| (slice(time), sensor, time)).is_sorted(),
            "{sorted_layout:?}"
        );
        Some((sorted_layout, file.rows))
    };
    snapshot.files().filter_map(check).collect()
}

/// The spans of the files that have more than a few rows, in order.
fn large_spans(files: &[(SortedLayout, u64)]) -> Vec<Range<i64>> {
    let large = files.iter().filter(|(_, rows)| *rows > 5_000);
    let mut spans: Vec<_> =
        large.filter_map(|(sorted_layout, _)| sorted_layout.hours.clone()).collect();
    spans.sort_by_key(|hours| hours.start);
    spans
}

/// Loads `count` files of 10,000 rows, and then lets upkeep begin.
async fn load_and_tidy(
    options: &[(&str, &str)],
    count: i64,
    rows: impl Fn(Range<i64>) -> RecordBatch,
) -> (SimStore, Vec<Node>, Audit) {
    let (store, mut nodes) = farm(1, Profile::near(), 4, options).await;
    for file in 0..count {
        nodes[0].write(&rows(file * 10_000..(file + 1) * 10_000)).await;
    }
    assert!(nodes[0].status().await.upkeep_pending > 0);
    nodes.iter_mut().for_each(Node::begin_upkeep);
    let tidy = nodes[0].until_tidy(seconds(120)).await;
    sleep(seconds(900)).await;
    assert_eq!(nodes[1].status().await, tidy, "a tidy table is left alone");
    let audit = Audit::of(&store);
    audit.assert_holds(0..count * 10_000);
    assert!(audit.orphans.is_empty());
    (store, nodes, audit)
}

#[tokio::test(start_paused = true)]
async fn a_bulk_load_becomes_one_sorted_file_for_each_aligned_span() {
    let (_store, nodes, audit) = load_and_tidy(SENSOR_DATA, 60, rows).await;
    let files = check_tags(&nodes[0].snapshot().await, &audit);
    let spans = large_spans(&files);
    assert!(spans.len() >= 4 && spans.is_sorted_by(|a, b| a.end == b.start), "{spans:?}");
    assert!(files.len() == audit.files.len() && files.len() <= spans.len() + 14, "{files:?}");
    assert!(audit.most_rewrites <= 3);
    assert!(nodes.iter().all(|node| node.jobs.counts().outputs > 0), "every node has helped");
}

#[tokio::test(start_paused = true)]
async fn a_load_in_no_order_is_cut_by_time_all_the_same() {
    let shuffled = |ids| rows_at(ids, |id| Some(SPRING + dice(id) % (40 * 24 * 3_600) * SECOND));
    let (_store, nodes, audit) = load_and_tidy(SENSOR_DATA, 60, shuffled).await;
    let spans = large_spans(&check_tags(&nodes[0].snapshot().await, &audit));
    assert!(spans.len() >= 10 && spans.is_sorted_by(|a, b| a.end == b.start), "{spans:?}");
    assert!(audit.most_rewrites <= 3);
}

#[tokio::test(start_paused = true)]
async fn slices_are_minutes_where_those_have_many_rows_of_each_series() {
    const ROWS: i64 = 420_000;
    for (rows_a_minute, series, minutes) in
        [(70_000, "sensor", 1), (60_000, "sensor", 5), (70_000, "id", 5)]
    {
        let options = [("time_column", "ts"), ("series", series)];
        let (store, _) = farm(1, Profile::near(), 1, &options).await;
        let mut node = Node::with_memory(&store, Some(seconds(5)), 15 * (6 << 20));
        node.begin_upkeep();
        // The second half joins the first, which is in order already.
        for half in [0..ROWS / 2, ROWS / 2..ROWS] {
            node.write(&rows_at(half, |id| Some(SPRING + id * 60 * SECOND / rows_a_minute))).await;
            node.until_tidy(seconds(120)).await;
        }
        let (snapshot, audit) = (node.snapshot().await, Audit::of(&store));
        audit.assert_holds(0..ROWS);
        let [file] = &Vec::from_iter(snapshot.files())[..] else { panic!("several files") };
        assert_eq!(file.sorted_layout(snapshot.definition()).unwrap().slice_minutes, Some(minutes));
        let bytes = &store.contents(&file.key)[&file.key];
        let footer = ParquetMetaDataReader::new().parse_and_finish(bytes).unwrap();
        assert_eq!(footer.num_row_groups(), if minutes == 1 { 6 } else { 2 });
        assert!(series == "id" || check_tags(&snapshot, &audit).len() == 1);
    }
}

#[tokio::test(start_paused = true)]
async fn times_that_are_missing_or_all_over_the_place_make_few_files() {
    let garbage = |ids| {
        rows_at(ids, |id| match id % 1_000 {
            0 => None,
            1 => Some(i64::MIN),
            2 => Some(i64::MAX),
            3..10 => Some(dice(id).wrapping_mul(2)),
            _ => Some(SPRING + id * SECOND),
        })
    };
    let (_store, nodes, audit) = load_and_tidy(SENSOR_DATA, 20, garbage).await;
    let files = check_tags(&nodes[0].snapshot().await, &audit);
    assert!(files.len() < 30 && audit.most_rewrites <= 3, "{files:?}");
}

#[tokio::test(start_paused = true)]
async fn a_table_needs_no_time_column_and_no_series_that_repeats() {
    for options in [
        &[][..],
        &[("series", "id")],
        &[("time_column", "ts")],
        &[("time_column", "ts"), ("series", "id")],
    ] {
        let (_store, _nodes, audit) = load_and_tidy(options, 40, rows).await;
        assert!(
            audit.files.len() < 30 && audit.most_rewrites <= 3,
            "{options:?}: {}",
            audit.files.len()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn under_constant_ingest_files_level_off_and_no_row_is_rewritten_more_than_five_times() {
    let (store, mut nodes) = farm(2, Profile::near(), 3, SENSOR_DATA).await;
    nodes.iter_mut().for_each(Node::begin_upkeep);
    let (batches, size) = (4 * 3_600 * 2, 10);
    trickle(&nodes[0], 0..batches, size).await;
    nodes[0].until_tidy(seconds(30)).await;

    let audit = Audit::of(&store);
    audit.assert_holds(0..batches * size);
    check_tags(&nodes[0].snapshot().await, &audit);
    assert!(audit.most_files < 120, "{} files", audit.most_files);
    assert!((4..=5).contains(&audit.most_rewrites), "{} rewrites", audit.most_rewrites);
    assert!(store.contents("jobs/").is_empty(), "the swarm was not woken");
}

#[tokio::test(start_paused = true)]
async fn a_merge_of_new_files_has_small_pages_and_a_dictionary_only_of_rounded_readings() {
    for divisor in [100.0, 7_919.0] {
        let (store, _) = farm(3, Profile::near(), 1, SENSOR_DATA).await;
        let mut node = Node::with_memory(&store, Some(seconds(5)), 640 << 20);
        for ids in (0..16).map(|file| file * 1_000..(file + 1) * 1_000) {
            let values = ids.clone().map(|id| (dice(id) % 1_000_000) as f64 / divisor);
            let batch = rows_at(ids, |id| Some(SPRING + id));
            let mut columns = batch.columns().to_vec();
            columns[3] = Arc::new(Float64Array::from_iter_values(values));
            node.write(&RecordBatch::try_new(batch.schema(), columns).expect("alike")).await;
        }
        node.begin_upkeep();
        node.until_tidy(seconds(120)).await;

        let snapshot = node.snapshot().await;
        let [file] = Vec::from_iter(snapshot.files())[..] else { panic!("they are not merged") };
        let reader =
            ParquetMetaDataReader::new().with_offset_index_policy(PageIndexPolicy::Required);
        let footer = reader.parse_and_finish(&store.contents(&file.key)[&file.key]).expect("sound");
        let has_dictionary = footer.row_group(0).column(3).dictionary_page_offset().is_some();
        let pages = footer.offset_index().expect("it was asked for")[0][3].page_locations().len();
        assert_eq!((has_dictionary, pages), (divisor == 100.0, 4));
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_trickle_does_not_use_up_its_levels() {
    let (store, mut nodes) = farm(3, Profile::near(), 1, SENSOR_DATA).await;
    nodes[0].begin_upkeep();
    for id in 0..600 {
        nodes[0].write(&rows(id..id + 1)).await;
        sleep(seconds(20)).await;
    }
    let audit = Audit::of(&store);
    audit.assert_holds(0..600);
    assert!(audit.most_files < 40 && audit.most_rewrites == 3, "{} files", audit.most_files);
}

#[tokio::test(start_paused = true)]
async fn the_late_rows_of_a_load_join_their_cells() {
    let (store, mut nodes) = farm(4, Profile::near(), 1, SENSOR_DATA).await;
    let time = |id| Some(SPRING + id * SECOND - if dice(id) % 100 == 0 { 72 * HOUR } else { 0 });
    for file in 0..150 {
        nodes[0].write(&rows_at(file * 10_000..(file + 1) * 10_000, time)).await;
    }
    nodes[0].begin_upkeep();
    while nodes[0].status().await.upkeep_pending > 0 {
        sleep(seconds(1)).await;
        store.leap(seconds(15 * 60));
    }
    let (snapshot, audit) = (nodes[0].snapshot().await, Audit::of(&store));
    let is_wide = |file: &&Arc<DataFile>| {
        let hours =
            file.sorted_layout(snapshot.definition()).and_then(|sorted_layout| sorted_layout.hours);
        hours.is_none_or(|hours| hours.end - hours.start > 4 * 24)
    };
    let times = snapshot.files().filter(is_wide).flat_map(|file| {
        audit.files[&file.key]["ts"].as_primitive::<TimestampMicrosecondType>().values().to_vec()
    });
    let strays = times.filter(|time| (SPRING..SPRING + 1_500_000 * SECOND).contains(time)).count();
    assert!(
        strays < 1_500,
        "{strays} of some 12,000 late rows: {:?}",
        check_tags(&snapshot, &audit)
    );
}

#[tokio::test(start_paused = true)]
async fn a_file_with_a_nan_is_written_again_once_unless_it_is_known_to_show_that() {
    for (count, is_older) in [(1, false), (1, true), (50_000, true)] {
        let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
        let (schema, mut columns, _) = rows_at(0..count, |_| Some(SPRING)).into_parts();
        columns[3] = Arc::new(Float64Array::from_value(f64::NAN, count as usize));
        nodes[0].write(&RecordBatch::try_new(schema, columns).unwrap()).await;
        nodes[0].member.leave().await;
        let tidy_files = async || {
            let mut node = Node::start(&store);
            node.begin_upkeep();
            node.until_tidy(seconds(600)).await;
            let keys = Vec::from_iter(node.snapshot().await.files().map(|it| it.key.clone()));
            node.member.leave().await;
            keys
        };
        let before = tidy_files().await;
        for (key, version) in
            store.contents("tables/readings/_delta_log/0").iter().filter(|_| is_older)
        {
            let actions = str::from_utf8(&version[apiary_bucket::checksum::BYTES..]).unwrap();
            let actions = actions.replace("apiary.showsNan", "apiary.whatever");
            store.damage(key, Some(apiary_bucket::checksum::prepend(key, actions.as_bytes())));
            store.damage("hints/readings/manifest-list", None);
        }
        assert_eq!(tidy_files().await != before, is_older, "{count} rows");
    }
}
