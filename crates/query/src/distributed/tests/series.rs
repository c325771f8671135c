//! Scans in series order, which tasks share by time or by series.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray};
use chrono::DateTime;
use datafusion::physical_plan::displayable;
use serde_json::json;

use super::agreement::ask;
use super::rig::{Rig, forced, speeds};
use crate::distributed::Joins;
use crate::distributed::sizes::Sizes;

const FILE_ROWS: i64 = 900;
const FILE_SECONDS: i64 = 250;
const BY_TIME: &str = "Some stretches of time to each task";
const BY_SERIES: &str = "Some series to each task";
const BY_FILES: &str = "Some files to each task";

/// Seven files that overlap in time, of readings by 23 sensors, of which one has no name, and by
/// some that read only once or twice. A sensor often has several rows of one time.
pub(super) async fn rig() -> Rig {
    let file = |number: i64| {
        let ids = || (0..FILE_ROWS).map(move |row| number * FILE_ROWS + row);
        let times = ids().map(|id| (number * 100 + id * 7919 % FILE_SECONDS) * 1_000_000);
        let sensors = ids().map(|id| match id % 211 {
            0 => Some(100 + id % 13),
            _ => Some(id * id % 47 % 23).filter(|&it| it != 1),
        });
        let columns: [(_, ArrayRef, _); 3] = [
            ("ts", Arc::new(TimestampMicrosecondArray::from_iter_values(times)), false),
            ("sensor", Arc::new(Int64Array::from_iter(sensors)), true),
            ("id", Arc::new(Int64Array::from_iter_values(ids())), false),
        ];
        RecordBatch::try_from_iter_with_nullable(columns).unwrap()
    };
    let mut rig = Rig::new();
    rig.add("small", file(0).schema(), [file(0).slice(0, 12)]).await;
    rig.options =
        [("time_column", "ts"), ("series", "sensor")].map(|(k, v)| (k.into(), v.into())).into();
    rig.add("t", file(0).schema(), (0..7).map(file)).await;
    rig.edit_files("t", |files| {
        let time = |seconds| DateTime::from_timestamp(seconds, 0).unwrap().to_rfc3339();
        for (first, file) in (0..).step_by(100).zip(files) {
            let (least, greatest) = (time(first), time(first + FILE_SECONDS));
            let stats = json!({
                "numRecords": FILE_ROWS, "minValues": {"ts": least}, "maxValues": {"ts": greatest},
                "nullCount": {},
            });
            file["stats"] = stats.to_string().into();
        }
    });
    rig
}

/// With the boundaries mended by tasks, by the node that answers, and beside relays.
pub(super) fn all_sizes() -> [Sizes; 3] {
    let sizes = || Sizes { piece_rows: 300, ..forced() };
    [
        sizes(),
        Sizes { speeds: speeds(1 << 30, true), ..sizes() },
        Sizes { direct_tasks: 2, ..sizes() },
    ]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tasks_share_by_time_if_frames_are_short_and_can_fall_back_on_sorts() {
    let mut rig = rig().await;
    let order = "PARTITION BY t.sensor ORDER BY t.ts, t.id";
    let w = format!("OVER ({order})");
    let backwards = "OVER (PARTITION BY sensor ORDER BY ts DESC, id)";
    let framed = |frame| format!("SELECT id, sum(id) OVER ({order} ROWS BETWEEN {frame}) FROM t");
    let lags = format!("(SELECT sensor, ts, id, lag(id) {w} AS before FROM t)");
    let small = "(SELECT sensor, min(id) AS least FROM small GROUP BY 1)";
    let around = |order: &str, before: u32, after: u32| {
        format!("OVER (PARTITION BY sensor ORDER BY {order}
             RANGE BETWEEN INTERVAL '{before} seconds' PRECEDING AND INTERVAL '{after} seconds' FOLLOWING)")
    };
    let minutes = "OVER (PARTITION BY sensor, date_trunc('minute', ts) ORDER BY ts, id)";
    let sums = format!("(SELECT sensor, ts, id, sum(id) {minutes} AS so_far FROM t)");
    for (sql, sharing) in [
        (format!("SELECT id, lag(id) {w} FROM t"), BY_TIME),
        (format!("SELECT id, lead(id, 3, -1) {w} FROM t"), BY_TIME),
        (format!("SELECT id, lag(id, 2) {backwards}, lead(ts) {backwards} FROM t"), BY_TIME),
        (format!("SELECT id, lag(id, 40) {w} FROM t"), BY_TIME),
        (framed("2 PRECEDING AND 3 FOLLOWING"), BY_TIME),
        (framed("4 PRECEDING AND 2 PRECEDING"), BY_TIME),
        (framed("1 FOLLOWING AND 2 FOLLOWING"), BY_TIME),
        (framed("CURRENT ROW AND CURRENT ROW"), BY_TIME),
        (format!("SELECT id, lag(id) {w} FROM t WHERE sensor = 2"), BY_TIME),
        ("SELECT id, lag(id) OVER (ORDER BY ts, id) FROM t WHERE sensor = 2".into(), BY_TIME),
        (format!("SELECT id, lag(id) {w} FROM t ORDER BY id"), BY_TIME),
        (format!("SELECT id, lag(id) {w} FROM t WHERE id % 97 = 0"), BY_TIME),
        (format!("SELECT id, lag(id) {w} FROM t WHERE id > (SELECT avg(id) FROM t)"), BY_TIME),
        (
            format!("SELECT t.id, least, lead(t.ts) {w} FROM t JOIN {small} s USING (sensor)"),
            BY_TIME,
        ),
        (
            format!(
                "SELECT least, sum(before) FROM {small} s JOIN {lags} l USING (sensor) GROUP BY 1"
            ),
            BY_TIME,
        ),
        (
            format!(
                "SELECT count(before) FROM (SELECT * FROM {small} WHERE least < 0) s JOIN {lags} l USING (sensor)"
            ),
            BY_TIME,
        ),
        (format!("SELECT sensor, sum(id * before) FROM {lags} GROUP BY 1"), BY_TIME),
        (
            format!("SELECT * FROM (SELECT before FROM {lags} ORDER BY id * before LIMIT 9)"),
            BY_TIME,
        ),
        ("SELECT sum(id), sensor, ts FROM t GROUP BY 2, 3".into(), BY_TIME),
        (format!("SELECT id, sum(id) {} FROM t", around("ts", 20, 7)), BY_TIME),
        (format!("SELECT id, max(id) {} FROM t", around("ts DESC", 31, 2)), BY_TIME),
        (format!("SELECT id, sum(least) {} FROM t JOIN {small} s USING (sensor)", around("ts", 9, 0)), BY_TIME),
        (format!("SELECT id, sum(id) {minutes}, lag(id) {minutes} FROM t"), BY_TIME),
        (format!("SELECT id, lag(so_far) {w} FROM {sums} t"), BY_TIME),
        ("SELECT id, count(*) OVER (PARTITION BY sensor, time_bucket(INTERVAL '20 seconds', ts) ORDER BY ts) FROM t".into(), BY_TIME),
        (format!("SELECT id, sum(so_far) {} FROM {sums}", around("ts", 20, 7)), BY_SERIES),
        (format!("SELECT id, sum(id) {} FROM t", around("ts", 900, 0)), BY_SERIES),
        (format!("SELECT id, lag(id) {w}, sum(id) {w} FROM t"), BY_SERIES),
        (format!("SELECT id, row_number() {w} FROM t ORDER BY id"), BY_SERIES),
        (format!("SELECT id, lag(before) {w} FROM {lags} t"), BY_TIME),
        (format!("SELECT id, lead(before, 2) {w} FROM {lags} t WHERE before % 3 > 0"), BY_TIME),
        (format!("SELECT id, lag(before) {w} FROM {lags} t WHERE sensor = 2"), BY_TIME),
        (format!("SELECT id, lag(before) OVER (PARTITION BY sensor ORDER BY ts, id DESC) FROM {lags}"), BY_SERIES),
        (format!("SELECT id, lag(it) {w} FROM (SELECT *, lag(id) {w} + lead(id) {w} AS it FROM t) t"), BY_SERIES),
        (format!("SELECT id, before FROM {lags} UNION ALL SELECT -id - 1, 0 FROM t"), BY_SERIES),
        (format!("SELECT id, sum(id) {w} FROM t WHERE sensor = 2 ORDER BY id"), BY_FILES),
        ("SELECT id, lag(id) OVER (ORDER BY ts, id) FROM t".into(), BY_FILES),
    ] {
        for text in plans_that_agree(&mut rig, &sql, &all_sizes()).await {
            assert!(text.contains(sharing), "{sql}\n{text}");
        }
    }
}

/// The marked plans of `sql` for each of `sizes`, which must give one node's rows however tasks join.
pub(super) async fn plans_that_agree(rig: &mut Rig, sql: &str, sizes: &[Sizes]) -> Vec<String> {
    let mut expected = rig.on_one_node(sql).await;
    let (is_ordered, mut texts) = (sql.ends_with("ORDER BY id"), Vec::new());
    if !is_ordered {
        expected.sort();
    }
    for sizes in sizes {
        let plan = rig.plan(sql, sizes.clone()).await.unwrap();
        let (marked, _) = plan.marked(&rig.context()).await.unwrap();
        let text = displayable(&*marked).indent(true).to_string();
        for joins in [Joins::Hashed, Joins::Merged] {
            rig.joins = joins;
            let mut rows = rig.answer(&plan, &rig.run(&plan).await.unwrap()).await.unwrap();
            if !is_ordered {
                rows.sort();
            }
            assert!(rows == expected, "{sql}, {joins:?}\n{text}");
        }
        texts.push(text);
    }
    texts
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_that_the_scans_are_shared_by_need_no_shuffle() {
    let mut rig = rig().await;
    let w = "OVER (PARTITION BY sensor ORDER BY ts, id)";
    // A label that falls is not carried from stretch to stretch, so it needs whole series.
    let runs = format!(
        "(SELECT sensor, id, sum(CASE WHEN id % 7 = 0 THEN -1 ELSE 0 END) {w} AS run FROM t)"
    );
    let islands = format!("(SELECT sensor, run, count(*) AS n FROM {runs} GROUP BY 1, 2)");
    let odd = "(SELECT * FROM t WHERE id % 7 < 2)";
    let join =
        |kind: &str| format!("t a {kind} JOIN {odd} b ON a.ts = b.ts AND a.sensor = b.sensor");
    let totals = |from: String| format!("SELECT count(*), sum(a.id), sum(b.id) FROM {from}");
    let lags = format!("(SELECT ts, lag(id) {w} AS id FROM t)");
    for (sql, shuffles) in [
        (format!("SELECT sensor, max(n) FROM {islands} GROUP BY 1"), 0),
        (format!("SELECT n, count(*) FROM {islands} GROUP BY 1"), 1),
        (totals(format!("{runs} a JOIN {runs} b USING (sensor, run)")), 0),
        (totals(format!("{runs} a JOIN t b USING (sensor, id)")), 2),
        (
            format!(
                "SELECT sum(n * id) FROM {islands} a JOIN t ON a.sensor = t.sensor AND run = id"
            ),
            2,
        ),
        (totals(join("")), 0),
        (totals(join("LEFT")), 0),
        (totals(join("FULL")), 0),
        (format!("SELECT a.ts, count(b.id) FROM {} GROUP BY 1", join("LEFT")), 0),
        // Every task has rows in which these are NULL.
        (format!("SELECT b.ts, count(*) FROM {} GROUP BY 1", join("LEFT")), 1),
        (format!("SELECT b.ts, count(*) FROM {} GROUP BY 1", join("FULL")), 1),
        (format!("SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM {odd} b WHERE b.ts = t.ts)"), 0),
        (totals("t a JOIN t b ON a.ts = b.ts + INTERVAL '1 second'".into()), 2),
        (format!("SELECT ts, sum(id) FROM {lags} GROUP BY 1"), 2),
        ("SELECT id, row_number() OVER (PARTITION BY sensor, ts ORDER BY id) FROM t".into(), 0),
        ("SELECT id, ntile(3) OVER (PARTITION BY ts ORDER BY id) FROM t".into(), 0),
        ("SELECT ts, sensor, count(*) FROM t GROUP BY ROLLUP (ts, sensor)".into(), 1),
    ] {
        let sizes = all_sizes().map(|it| Sizes { broadcast_bytes: 0, ..it });
        let text = &plans_that_agree(&mut rig, &sql, &sizes).await[0];
        assert_eq!(text.matches("Shuffle of").count(), shuffles, "{sql}\n{text}");
    }
}

/// In whatever order rows of one time are taken, each but a sensor's last comes before just one other.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_that_tie_are_in_one_order_on_both_sides_of_a_boundary() {
    let rig = rig().await;
    let w = "OVER (PARTITION BY sensor ORDER BY ts)";
    let sql = format!(
        "SELECT count(before), count(DISTINCT before), sum(id * before) - sum(id * after)
         FROM (SELECT id, lag(id) {w} AS before, lead(id) {w} AS after FROM t)"
    );
    let sensors = "SELECT count(*) FROM (SELECT DISTINCT sensor FROM t)";
    let sensors: i64 = ask(&rig.session(), sensors).await.unwrap()[0][0].parse().unwrap();
    let pairs = (7 * FILE_ROWS - sensors).to_string();
    for sizes in all_sizes() {
        assert_eq!(rig.ask(&sql, sizes).await.unwrap(), [[&pairs, &pairs, "0"]]);
    }
}

/// The lower window numbers the rows in its order, so the upper must find each row's own predecessor before it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_that_tie_are_in_one_order_in_stacked_windows() {
    let rig = rig().await;
    let w = "OVER (PARTITION BY sensor ORDER BY ts)";
    for function in ["lag", "lead"] {
        let sql = format!(
            "SELECT count(*) FILTER (WHERE lower IS DISTINCT FROM upper) FROM
               (SELECT lower, {function}(it) {w} AS upper FROM
                 (SELECT *, {function}(id) {w} AS lower, id + 0 * coalesce({function}(id) {w}, 0) AS it FROM t))"
        );
        for sizes in all_sizes() {
            let plan = rig.plan(&sql, sizes.clone()).await.unwrap();
            let text = plan.explain(&rig.context()).await.unwrap();
            assert_eq!(text.matches("All but the boundaries").count(), 2, "{text}");
            assert_eq!(rig.ask(&sql, sizes).await.unwrap(), [["0"]]);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_task_that_falls_back_on_a_sort_no_longer_holds_the_files_that_overlap() {
    let (rig, sql) = (rig().await, "SELECT lag(id) OVER (PARTITION BY sensor ORDER BY ts) FROM t");
    let (plan, _) = rig.plan(sql, forced()).await.unwrap().marked(&rig.context()).await.unwrap();
    for (joins, merges_files) in [(Joins::Hashed, true), (Joins::Merged, false)] {
        let plan = joins.apply_to(Arc::clone(&plan), &Default::default()).unwrap();
        let text = displayable(&*plan).indent(true).to_string();
        assert_eq!(text.contains("series_order="), merges_files, "{text}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_task_that_shares_by_time_reads_only_the_files_of_its_stretches() {
    let rig = rig().await;
    let sql = "SELECT sum(step) FROM
        (SELECT id - lag(id) OVER (PARTITION BY sensor ORDER BY ts, id) AS step FROM t)";
    let plan = rig.plan(sql, Sizes { slots: 7, ..forced() }).await.unwrap();
    assert_eq!(plan.stages()[0].tasks, 7, "{}", plan.explain(&rig.context()).await.unwrap());
    let mut bytes_read = 0;
    for index in 0..7 {
        let output = rig.attempt(&plan, (0, index), &Default::default()).await.unwrap();
        bytes_read += crate::distributed::Output::decode(&output).unwrap().fetched_bytes;
    }
    // Three files overlap at any instant. By series, all seven tasks would read each.
    let table_bytes = plan.stages()[0].scan_bytes;
    assert!((table_bytes..=3 * table_bytes).contains(&bytes_read), "{bytes_read} bytes");
}
