//! What a question reads of a table with very many series must not grow with its packs, its files or its shards.

use super::packs::pack;
use super::{check, compact_in_slices, compact_into, explain};
use crate::{Node, store};

const LATEST: &str =
    "SELECT DISTINCT ON (device) device, ts, value FROM readings ORDER BY device, ts DESC, metric";

async fn narrow_table(more_columns: &str) -> Node {
    let node = Node::start(&store());
    let create = format!(
        "CREATE TABLE readings (ts TIMESTAMP, device VARCHAR, metric INT, value DOUBLE{more_columns})
         WITH (time_column = 'ts', series = 'device,metric')"
    );
    node.ask(&create).await.unwrap();
    node
}

/// A file with so many `rows` in one `hour`, of 12,000 series. A few of those fall silent in each hour.
async fn add_file(node: &Node, hour: i64, rows: i64, is_settled: bool) {
    add_rows(node, hour, rows).await;
    compact_into(node, is_settled.then_some(hour..hour + 1)).await;
}

async fn add_rows(node: &Node, hour: i64, rows: i64) {
    let insert = format!(
        "INSERT INTO readings (ts, device, metric, value)
         SELECT to_timestamp_millis({hour} * 3600000 + n * 20), 'device-' || n % 12000 / 2, n % 2,
           CASE WHEN n % 1009 = 0 THEN -999 WHEN n % 11 > 0 THEN (n + {hour}) % 997 / 8.0 END
         FROM generate_series(0, {rows} - 1) AS numbers(n) WHERE n % 12000 >= {hour} * 10"
    );
    node.ask(&insert).await.unwrap();
}

/// How many objects the scan of `summaries` in the plan of `sql` opens.
async fn objects_read(node: &Node, sql: &str, summaries: &str) -> usize {
    let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat();
    let (_, files) = plan.split_once(&format!("({summaries}), files=")).expect(&plan);
    files.split_once(',').unwrap().0.parse().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_latest_rows_of_every_series_are_read_from_one_cumulative_pack() {
    let node = narrow_table("").await;
    let is_one_pack_of = async |files: usize| {
        let reader = pack(&node).await;
        let expected = format!("readings, {files} files: latest rows, packed");
        assert_eq!(explain(&reader, LATEST).await, expected);
        assert_eq!(objects_read(&reader, LATEST, "latest rows").await, 1);
        for sql in [
            LATEST,
            &LATEST.replace("ORDER", "WHERE value > -500 ORDER"),
            "SELECT device, max(ts) FROM readings WHERE ts > '1970-01-01T05:30:00' GROUP BY 1",
            "SELECT device, metric, count(*), avg(value), min(ts), stddev(value) FROM readings GROUP BY 1, 2",
            "SELECT metric, count(value), sum(value) FROM readings WHERE value > -500 GROUP BY 1",
        ] {
            assert!(check(&reader, sql).await, "{sql}");
        }
        reader
    };
    for hour in 0..10 {
        add_file(&node, hour, if hour < 8 { 30_000 } else { 140_000 }, true).await;
    }
    is_one_pack_of(10).await;
    for hour in 10..12 {
        add_file(&node, hour, 140_000, false).await;
    }
    let reader = is_one_pack_of(12).await;

    // The outer pack ceases to hold, and the inner one still does.
    node.ask("DELETE FROM readings WHERE ts >= '1970-01-01T11:40:00'").await.unwrap();
    assert!(check(&reader, LATEST).await);
    assert!(explain(&reader, LATEST).await.contains("10 files: latest rows, packed"));
    is_one_pack_of(12).await;

    // The first pack and the files after it are packed anew below the cumulative one.
    for hour in 12..20 {
        add_file(&node, hour, 40_000, true).await;
    }
    is_one_pack_of(20).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_series_opens_one_shard_though_each_has_thousands() {
    // Many empty columns make a cell so wide that a shard holds few.
    let spare: String = (0..150).map(|number| format!(", spare{number} DOUBLE")).collect();
    let node = narrow_table(&spare).await;
    for hour in 0..8 {
        add_file(&node, hour, 24_000, true).await;
    }
    let reader = pack(&node).await;
    let shards_for = async |filter: &str| {
        let sql =
            format!("SELECT device, metric, avg(value) FROM readings WHERE {filter} GROUP BY 1, 2");
        assert!(check(&reader, &sql).await, "{sql}");
        objects_read(&reader, &sql, "rollups").await
    };
    assert!(shards_for("true").await >= 3);
    for device in ["device-0", "device-3000", "device-5999", "device-999"] {
        assert_eq!(shards_for(&format!("device = '{device}'")).await, 1, "{device}");
    }
    assert_eq!(shards_for("device IN ('device-0', 'device-999')").await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_with_one_row_of_a_series_in_each_slice_has_a_copy_by_series() {
    let node = narrow_table("").await;
    add_rows(&node, 0, 480_000).await;
    compact_in_slices(&node, Some(0..4), Some(2)).await;
    let sql = "SELECT ts, value FROM readings WHERE device = 'device-77' AND metric = 1";
    let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat();
    assert!(plan.contains("series_copies=1"), "{plan}");
    let (from_copy, from_file) =
        (format!("{sql} ORDER BY ts"), sql.replace("device =", "device || '' ="));
    let rows = node.ask(&from_copy).await.unwrap();
    assert_eq!(
        (rows.len(), rows),
        (40, node.ask(&format!("{from_file} ORDER BY ts")).await.unwrap())
    );
}
