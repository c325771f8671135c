//! Scans of copies by series, which tasks share by tiles.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_exec::scan::{Share, skipping};
use apiary_swarm::jobs::Part;
use apiary_table::series_copy::SeriesCopy;
use arrow::array::{ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray};
use parking_lot::Mutex;

use super::rig::{Rig, TWO_PASSES, forced, speeds};
use super::series::plans_that_agree;
use crate::distributed::sizes::Sizes;
use crate::distributed::tiles::Days;
use crate::distributed::{Home, Homes, Output, Outputs, placement};

pub(super) const FILE_ROWS: i64 = 1 << 18;
const HOUR_MICROS: i64 = 3_600_000_000;
const BY_TILES: &str = "Some days of some series to each task";
const BY_TIME: &str = "Some stretches of time to each task";
const BY_SERIES: &str = "Some series to each task";
const BY_FILES: &str = "Some files to each task";

/// So many `rows` of 257 sensors over some `hours`. One sensor has no name, and a few rows have one time.
fn readings(number: i64, hours: std::ops::Range<i64>, rows: i64) -> RecordBatch {
    let step = (hours.end - hours.start) * HOUR_MICROS / rows;
    let twinned = || (0..rows).map(|row| row - i64::from(row % 1_000 == 1));
    let times = twinned().map(|row| hours.start * HOUR_MICROS + row * step + number);
    let sensors = || twinned().map(|row| Some(row % 257).filter(|&it| it != 1));
    let noise = (0..rows).map(|row| (row + number) * row % 1_000_003 % 997);
    let columns: [(_, ArrayRef, _); 5] = [
        ("field", Arc::new(Int64Array::from_iter(sensors().map(|it| Some(it? % 9)))), true),
        ("sensor", Arc::new(Int64Array::from_iter(sensors())), true),
        (
            "ts",
            Arc::new(TimestampMicrosecondArray::from_iter_values(times).with_timezone("UTC")),
            false,
        ),
        (
            "id",
            Arc::new(Int64Array::from_iter_values((0..rows).map(|row| number * FILE_ROWS + row))),
            false,
        ),
        ("x", Arc::new(Int64Array::from_iter_values(noise)), false),
    ];
    RecordBatch::try_from_iter_with_nullable(columns).unwrap()
}

/// Three files with copies, of which one runs past midnight, then late rows of both days, and fresh rows.
pub(super) fn files() -> [Vec<RecordBatch>; 2] {
    let sorted = vec![
        readings(0, 3..12, FILE_ROWS),
        readings(1, 12..26, FILE_ROWS),
        readings(2, 25..40, FILE_ROWS),
    ];
    [sorted, vec![readings(3, 1..30, 3_000), readings(4, 41..43, 3_000)]]
}

pub(super) async fn rig() -> Rig {
    rig_of(files()).await
}

pub(super) async fn rig_of([sorted, fresh]: [Vec<RecordBatch>; 2]) -> Rig {
    let mut rig = Rig::new();
    rig.options = [("time_column", "ts"), ("series", "field,sensor")]
        .map(|(k, v)| (k.into(), v.into()))
        .into();
    rig.add_with_copies("t", &sorted, &fresh).await;
    rig
}

/// Six nodes in three sites, of which the first `away` are.
pub(super) fn sizes(away: usize) -> Sizes {
    let home = |number| Home { site: number as u32 / 2, ..Home::numbered(number) };
    let mut away_homes = Vec::from_iter((0..6).map(home));
    let homes = Homes { present: away_homes.split_off(away), away: away_homes };
    Sizes { share_rows: 1 << 15, piece_rows: 1 << 16, broadcast_bytes: 0, ..forced() }.among(homes)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn windows_and_joins_by_series_send_only_totals() {
    let mut rig = rig().await;
    let window = |call: &str, keys: &str, order: &str| {
        format!(
            "SELECT count(*), sum(id % 101 * it) FROM
                 (SELECT id, {call} OVER (PARTITION BY {keys} ORDER BY {order}) AS it FROM t)"
        )
    };
    let join = |how: &str| format!("SELECT count(*), sum(a.x * b.x) FROM t a {how}");
    let islands = "SELECT sensor, max(n) FROM (SELECT sensor, count(*) AS n FROM (
                     SELECT sensor, sum(CASE WHEN x > before + 900 THEN 1 END) OVER (PARTITION BY sensor ORDER BY ts, id) AS run
                     FROM (SELECT *, lag(x) OVER (PARTITION BY sensor ORDER BY ts, id) AS before FROM t))
                   GROUP BY sensor, run) GROUP BY 1";
    for (number, (sql, sharing, shuffles)) in [
        ("SELECT sensor, sum(x) FROM t GROUP BY 1".to_owned(), BY_FILES, 1),
        ("SELECT sensor, ts FROM t GROUP BY 1, 2 HAVING count(*) > 1".into(), BY_TILES, 0),
        (window("lag(x)", "sensor", "ts, id"), BY_TILES, 0),
        (window("lead(x, 2)", "field, sensor", "ts DESC, id"), BY_TILES, 0),
        (window("row_number()", "sensor, ts", "id"), BY_TILES, 0),
        (window("sum(x)", "sensor", "ts RANGE INTERVAL '10 minutes' PRECEDING"), BY_TILES, 0),
        (window("sum(x)", "sensor, ts::date", "ts DESC"), BY_TILES, 0),
        (window("lag(x)", "field", "ts, id"), BY_TIME, 0),
        (window("sum(x)", "sensor", "ts"), BY_SERIES, 0),
        (window("ntile(7)", "sensor", "x, id"), BY_SERIES, 0),
        (islands.into(), BY_TILES, 2),
        (islands.replace("THEN 1", "THEN -1"), BY_SERIES, 0),
        (join("JOIN t b USING (sensor, ts)"), BY_TILES, 0),
        (
            join("ASOF JOIN (SELECT * FROM t WHERE id % 2 <> 1) b ON a.sensor = b.sensor AND a.ts > b.ts"),
            BY_SERIES,
            0,
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let text = &plans_that_agree(&mut rig, &sql, &[sizes(number % 4)]).await[0];
        assert!(text.contains(sharing) && text.contains("series_copies=3"), "{sql}\n{text}");
        assert_eq!(text.matches("Shuffle of").count(), shuffles, "{sql}\n{text}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn tasks_go_to_the_cards_that_hold_their_tiles_and_read_each_byte_about_once() {
    let rig = rig().await;
    let (snapshot, sizes) = (rig.snapshot("t"), Sizes { slots: Share::STORED, ..sizes(2) });
    let (homes, mut holders) = ([&sizes.homes[..], &sizes.away].concat(), BTreeSet::new());
    for file in snapshot.files().filter(|file| SeriesCopy::of(file).is_some()) {
        let start = skipping::span(snapshot.definition(), file).unwrap().start;
        let tile = Days::of(snapshot, snapshot.files(), u64::MAX).place(start).tile(0);
        holders.extend(placement::holders(tile, &homes).map(|at| Some(homes[at].node)));
    }
    let plan = rig
        .plan("SELECT sum(x) FROM t", Sizes { share_rows: u64::MAX, ..sizes.clone() })
        .await
        .unwrap();
    assert!(plan.affinities(0).iter().all(|node| holders.contains(node) && *node >= Some(2)));

    let bytes_read = async |sql: &str| {
        let plan = rig.plan(sql, sizes.clone()).await.unwrap();
        let outputs = rig.run(&plan).await.unwrap();
        let outputs = Vec::from_iter(outputs[&0].iter().map(|it| Output::decode(it).unwrap()));
        (outputs.len(), outputs.iter().map(|it| it.fetched_bytes).sum::<u64>())
    };
    let (_, plain) = bytes_read("SELECT max(ts), sum(x * sensor) FROM t").await;
    let (tasks, by_series) = bytes_read(
        "SELECT sum(x * it) FROM (SELECT x, ntile(4) OVER (PARTITION BY sensor ORDER BY x, ts) AS it FROM t)",
    ).await;
    let small = snapshot.files().filter(|it| SeriesCopy::of(it).is_none()).map(|it| it.size_bytes);
    assert_eq!(tasks, Share::STORED);
    assert!(
        by_series < plain * 3 / 2 + tasks as u64 * small.sum::<u64>(),
        "{by_series} and {plain} bytes"
    );
}

#[tokio::test]
async fn a_task_asks_for_the_fresh_files_of_its_last_tile_while_it_reads_its_first() {
    let [sorted, _] = files();
    let mut rig = rig_of([sorted, vec![readings(3, 30..43, 3_000)]]).await;
    let asked = Arc::new(Mutex::new(Vec::new()));
    let ((bucket, link), noted) = (rig.store.connect(), Arc::clone(&asked));
    link.refuse(move |_, key| {
        noted.lock().push(key.to_owned());
        false
    });
    (rig.bucket, rig.cache_bytes) = (bucket, 64 << 20);
    let snapshot = rig.snapshot("t");
    let mut files = Vec::from_iter(snapshot.files());
    files.sort_by_key(|it| skipping::span(snapshot.definition(), it).unwrap().start);
    let [first, _, last, fresh] = files[..] else { panic!("there are four files") };
    let keys = [SeriesCopy::key(&first.key), fresh.key.clone(), SeriesCopy::key(&last.key)];

    let sql =
        "SELECT max(it) FROM (SELECT lag(x) OVER (PARTITION BY sensor ORDER BY ts) AS it FROM t)";
    let plan = rig.plan(sql, Sizes { halo_file_micros: 0, ..sizes(0) }).await.unwrap();
    let mut with_both_ends = 0;
    for index in 0..plan.stages()[0].tasks {
        asked.lock().clear();
        rig.attempt(&plan, (0, index), &Outputs::new()).await.unwrap();
        let place = |key: &String| asked.lock().iter().position(|it| it == key);
        if let [Some(_), Some(fresh), Some(last)] = keys.each_ref().map(place) {
            assert!(fresh < last, "{:?}", asked.lock());
            with_both_ends += 1;
        }
    }
    assert!(with_both_ends > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_task_is_the_sum_of_its_parts_and_one_that_is_missing_or_doubled_is_found_out() {
    let (rig, none) = (rig().await, Outputs::new());
    let plan = rig.plan("SELECT sum(x * id) FROM t", sizes(0)).await.unwrap();
    let mut outputs = rig.run(&plan).await.unwrap();
    let (expected, mut cut) = (rig.answer(&plan, &outputs).await.unwrap(), 0);
    for (index, owner) in plan.affinities(0).into_iter().flatten().enumerate() {
        let nodes = plan.parts((0, index));
        assert!(
            nodes.iter().flatten().all(|node| node / 2 != owner / 2),
            "they are at other sites"
        );
        let mut parts = Vec::new();
        for (number, node) in nodes.into_iter().enumerate() {
            let part = Some(Part { number, node });
            parts.push(rig.attempt_part(&plan, (0, index), part, &none).await.unwrap());
        }
        let mut answer_with = async |parts: &[_]| {
            outputs.get_mut(&0).unwrap()[index] = Output::of_parts("out", parts).unwrap().encode();
            rig.answer(&plan, &outputs).await.map_err(|error| error.to_string())
        };
        if parts.len() > 1 {
            for wrong in [parts[1..].to_vec(), [&parts[..], &parts[1..]].concat()] {
                assert!(answer_with(&wrong).await.unwrap_err().contains("exactly once"));
            }
            assert_eq!(answer_with(&parts).await.unwrap(), expected);
            cut += 1;
        }
    }
    assert!(cut >= 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_node_knows_the_tasks_that_it_holds_parts_of_and_each_task_has_its_own_size() {
    let (rig, mut sizes) = (rig().await, sizes(0));
    sizes.homes[0].is_eased = true;
    let plan = rig.plan("SELECT sum(x * id) FROM t", sizes.clone()).await.unwrap();
    let (tasks, mut held) = (0..plan.stages()[0].tasks, 0);
    for Home { node, .. } in sizes.homes {
        let expected = tasks.clone().filter(|&it| plan.parts((0, it)).contains(&Some(node)));
        assert_eq!(plan.tasks_with_parts_at(node, 0), Vec::from_iter(expected));
        held += plan.tasks_with_parts_at(node, 0).len();
    }
    let bytes = Vec::from_iter(tasks.clone().map(|it| plan.cached_bytes(0, it)));
    assert!(held > tasks.len() && bytes.iter().min() < bytes.iter().max(), "{held}, {bytes:?}");
    assert!(plan.stages()[0].scan_bytes - bytes.iter().sum::<u64>() < 2 * tasks.len() as u64);
    for (task, bytes) in tasks.zip(bytes) {
        let parts = plan.parts((0, task)).into_iter().map(|it| plan.part_bytes((0, task), it));
        assert!(parts.sum::<u64>().abs_diff(bytes) < 16, "task {task}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn totals_are_sent_to_the_tiles_that_need_them() {
    let mut rig = rig().await;
    let sizes = [Sizes { approach: TWO_PASSES, broadcast_bytes: 1 << 15, ..sizes(0) }];
    let rows = "(SELECT * FROM t WHERE id % 3 = 0)";
    let window = |calls: [&str; 2], order: &str| {
        let w = format!("OVER (PARTITION BY sensor ORDER BY {order})");
        let [a, b] = calls.map(|call| format!("{call} {w}"));
        format!(
            "SELECT count(a), count(b), sum(id % 101 * a), sum(id % 7 * b) FROM (SELECT id, {a} AS a, {b} AS b FROM {rows})"
        )
    };
    let local_day = "(ts AT TIME ZONE 'Asia/Kolkata')::date";
    let within = |keys: &str| {
        format!(
            "SELECT sum(id % 101 * it) FROM (SELECT id, sum(x) OVER (PARTITION BY {keys}) AS it FROM {rows})"
        )
    };
    let rare = "CASE WHEN x = 5 THEN id END";
    let above_mean = |keys: &str, how: &str| {
        let rows = "(SELECT *, ts::date AS day FROM t)";
        format!(
            "SELECT count(*) FROM {rows} a {how} JOIN
               (SELECT {keys}, avg(x) AS mean FROM {rows} GROUP BY {keys}) b USING ({keys}) WHERE x > coalesce(mean, 0)"
        )
    };
    for sql in [
        window(["sum(x)", &format!("count({rare})")], "ts"),
        window([&format!("sum({rare})"), "sum(x::double)"], "ts DESC"),
        window(["row_number()", &format!("last_value({rare}) IGNORE NULLS")], "ts, id"),
        window([&format!("max({rare} % 50)"), "min(x::double)"], "ts"),
        window(["lag(sensor)", "sum(x)"], "ts"),
        window([&format!("(64 * avg({rare}::double)"), "(64 * avg(x::double)"], "ts")
            .replace("ts) AS", "ts))::bigint AS"),
        above_mean("sensor", "LEFT"),
        within(&format!("sensor, {local_day} ORDER BY ts")),
        within("sensor, date_trunc('week', ts) ORDER BY ts"),
        within(&format!("sensor, {local_day}")),
        within("field, date_trunc('hour', ts)"),
        above_mean("field, day", "INNER"),
    ] {
        let text = &plans_that_agree(&mut rig, &sql, &sizes).await[0];
        assert!(text.contains("In every task") && !text.contains(BY_SERIES), "{sql}\n{text}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn totals_are_sent_to_the_tiles_of_rows_that_a_small_table_chooses() {
    let mut rig = rig().await;
    let small = readings(9, 0..1, 40).project(&[1, 3]).unwrap();
    rig.options.clear();
    rig.add("small", small.schema(), [small]).await;
    let sizes = [Sizes { approach: TWO_PASSES, broadcast_bytes: 1 << 15, ..sizes(0) }];
    let chosen = "t WHERE sensor IN (SELECT sensor FROM small WHERE id < 30)";
    let joined = "small JOIN t USING (sensor)";
    for (over, rows) in [
        ("sensor", chosen),
        ("sensor ORDER BY ts", chosen),
        ("sensor ORDER BY ts", joined),
        ("field, date_trunc('hour', ts)", joined),
    ] {
        let sql = format!(
            "SELECT count(*), sum(id % 101 * it) FROM (SELECT t.id, sum(x) OVER (PARTITION BY {over}) AS it FROM {rows})"
        );
        for is_refined in [false, true] {
            rig.is_refined = is_refined;
            let text = &plans_that_agree(&mut rig, &sql, &sizes).await[0];
            assert_eq!(text.matches("series_copies=3").count(), 2, "{sql}\n{text}");
            assert!(
                !text.contains("mode=Partitioned") && !text.contains(BY_SERIES),
                "{sql}\n{text}"
            );
        }
    }
    let sql = format!(
        "SELECT count(*), sum(a.id % 101 * b.id) FROM t a ASOF JOIN (SELECT * FROM {chosen} AND id % 2 = 0) b
         ON a.sensor = b.sensor AND a.ts > b.ts"
    );
    plans_that_agree(&mut rig, &sql, &sizes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn more_kinds_of_scan_shuffle_no_rows() {
    let mut rig = rig().await;
    let small = readings(9, 0..1, 100).project(&[1, 4]).unwrap();
    rig.options.clear();
    rig.add("small", small.schema(), [small]).await;
    let sizes = [Sizes {
        approach: TWO_PASSES,
        broadcast_bytes: 1 << 15,
        speeds: speeds(0, false),
        ..sizes(1)
    }];
    let (w, rows) = ("PARTITION BY sensor ORDER BY ts", "(SELECT * FROM t WHERE id % 5 < 2)");
    let hours = format!(
        "(SELECT sensor, date_trunc('hour', ts) AS ts, sum(x) AS x FROM {rows} GROUP BY 1, 2)"
    );
    let thirds = |origin| format!("date_bin('20 minutes', ts, TIMESTAMP '2000-01-01 {origin}:00')");
    let straddling =
        format!("SELECT * FROM {}", hours.replace("date_trunc('hour', ts)", &thirds("00:07")));
    assert!(plans_that_agree(&mut rig, &straddling, &sizes).await[0].contains("Shuffle of"));
    let fields = "(SELECT * FROM t WHERE field IN (2, 3, 4))";
    for (rows, sharing) in [
        (hours.clone(), BY_TILES),
        (hours.replace("date_trunc('hour', ts)", &thirds("00:40")), BY_TILES),
        (format!("(SELECT x * lag(x) OVER ({w}) AS x FROM {hours})"), BY_TILES),
        (
            format!("(SELECT x * sum(x) OVER ({w} RANGE '2 hours' PRECEDING) AS x FROM {hours})"),
            BY_TILES,
        ),
        (
            format!(
                "(SELECT lag(sensor) OVER ({w}) * sum(x) OVER ({w} RANGE '9 minutes' PRECEDING) AS x FROM {rows})"
            ),
            BY_TILES,
        ),
        (
            format!(
                "(SELECT a.x * b.x + s.x AS x FROM {rows} a JOIN small s ON s.sensor = a.sensor
                   JOIN t b ON b.sensor = s.sensor AND b.ts = a.ts)"
            ),
            BY_TILES,
        ),
        (
            format!(
                "(SELECT id * rank() OVER (PARTITION BY sensor ORDER BY x * id) AS x FROM {fields})"
            ),
            BY_SERIES,
        ),
    ] {
        let sql = format!("SELECT count(x), sum(x % 1009) FROM {rows}");
        let text = &plans_that_agree(&mut rig, &sql, &sizes).await[0];
        assert!(text.contains(sharing) && !text.contains("Shuffle of"), "{sql}\n{text}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_as_of_join_finds_its_match_on_the_tile_or_among_the_ends_of_other_days() {
    let mut rig = rig().await;
    let sizes = [Sizes { approach: TWO_PASSES, ..sizes(1) }];
    // The first is so sparse that many matches are on another day.
    let rights = ["x = 7 AND id % 2 = 0", "id % 2 = 0"];
    for (number, (kind, operator)) in
        [("", ">="), ("LEFT", ">"), ("LEFT", "<="), ("", "<"), ("", ">")].into_iter().enumerate()
    {
        let range = ["true", "ts BETWEEN '1970-01-01 14:10' AND '1970-01-02 09:30'"][number / 3];
        let sql = format!(
            "SELECT count(*), count(b.id), sum(a.id % 101 * b.id), max(b.ts)
             FROM (SELECT * FROM t WHERE id % 3 = 0 AND {range}) a ASOF {kind} JOIN
               (SELECT * FROM t WHERE {}) b ON a.sensor = b.sensor AND a.ts {operator} b.ts",
            rights[number / 4]
        );
        for is_refined in [false, true] {
            rig.is_refined = is_refined;
            let text = &plans_that_agree(&mut rig, &sql, &sizes).await[0];
            assert_eq!(text.matches(BY_TILES).count(), 2, "{sql}\n{text}");
        }
    }
}
