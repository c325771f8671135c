//! Windows at the seams between days, where series stop, start and tie, against the same rows in a plain table.

use std::sync::Arc;

use apiary_exec::scan::skipping;
use arrow::array::{ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::agreement::ask;
use super::copies::{FILE_ROWS, rig_of, sizes};
use super::full_size::{FILE_SECONDS, history};
use super::layouts::check_on;
use super::rig::Rig;
use crate::distributed::output::Kind;
use crate::distributed::sizes::Sizes;
use crate::distributed::tiles::Days;
use crate::distributed::{Joins, Output};

const SECOND: i64 = 1_000_000;
const DAY: i64 = 86_400 * SECOND;
/// Nothing is read on the fourth.
const DAYS: [i64; 4] = [0, 1, 2, 4];
const FITFUL: i64 = 90;
/// These read all the time. The last has most of the rows.
const STEADY: [i64; 4] = [100, 101, 102, 103];

/// The sensor, the time and the reading of each row.
type Row = (i64, i64, Option<i64>);

/// Around each midnight a sensor reads in a few bursts, of any length and rate. Some of its rows tie.
fn fitful_rows(rng: &mut ChaCha8Rng) -> Vec<Row> {
    let mut rows = Vec::new();
    for (sensor, midnight) in (0..FITFUL).flat_map(|it| (0..=5).map(move |day| (it, day * DAY))) {
        for _ in 0..rng.random_range(0..4) {
            let step = *[1, 10, 40, 100, 900].choose(rng).unwrap() * SECOND;
            let [back, ahead] = [(); 2].map(|()| 1 << rng.random_range(0..10));
            let steps = match rng.random_range(0..6) {
                0 => -back - ahead..-ahead,
                1 => ahead..ahead + back,
                _ => -back..ahead,
            };
            for time in steps.map(|it| midnight + it * step) {
                for _ in 0..*[1, 1, 1, 1, 1, 1, 2, 3].choose(rng).unwrap() {
                    let x = rng.random_bool(0.9).then(|| rng.random_range(0..997));
                    rows.push((sensor, time, x));
                }
            }
        }
    }
    rows
}

fn batch(rows: &[Row], first_id: i64) -> RecordBatch {
    let sensors = || rows.iter().map(|row| Some(row.0).filter(|&it| it != 1));
    let times = TimestampMicrosecondArray::from_iter_values(rows.iter().map(|row| row.1));
    let columns: [(_, ArrayRef, _); 5] = [
        ("field", Arc::new(Int64Array::from_iter(sensors().map(|it| Some(it? % 9)))), true),
        ("sensor", Arc::new(Int64Array::from_iter(sensors())), true),
        ("ts", Arc::new(times.with_timezone("UTC")), false),
        ("id", Arc::new(Int64Array::from_iter_values((first_id..).take(rows.len()))), false),
        ("x", Arc::new(Int64Array::from_iter(rows.iter().map(|row| row.2))), true),
    ];
    RecordBatch::try_from_iter_with_nullable(columns).unwrap()
}

/// A file with a copy for each day. Then one of late rows, among which are some of absurd times, and one of fresh rows.
pub(super) fn files() -> [Vec<RecordBatch>; 2] {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let mut rows = fitful_rows(rng);
    rows.shuffle(rng);
    let mut late = rows.split_off(rows.len() - 3_000);
    late.extend([(2, -100_000 * DAY, Some(1)), (2, 100_000 * DAY, None), (3, -1, Some(2))]);
    let on =
        |day: i64| Vec::from_iter(rows.iter().copied().filter(|it| it.1.div_euclid(DAY) == day));
    let sorted = DAYS.map(|day| {
        let mut rows = on(day);
        let more = FILE_ROWS - rows.len() as i64;
        let steady = |row: i64| {
            (
                STEADY[(row % 32).min(3) as usize],
                day * DAY + DAY / more * row,
                Some(row * row % 997),
            )
        };
        rows.extend((0..more).map(steady));
        batch(&rows, day * FILE_ROWS)
    });
    [sorted.into(), vec![batch(&late, 10 * FILE_ROWS), batch(&on(5), 11 * FILE_ROWS)]]
}

/// Up to three windows on top of each other.
fn query(rng: &mut ChaCha8Rng) -> String {
    let (sensor, field) = (rng.random_range(0..FITFUL), rng.random_range(0..9));
    let depth = *[1, 1, 2, 2, 3].choose(rng).unwrap();
    let mut pick = |choices: &[&str]| (*choices.choose(rng).unwrap()).to_owned();
    let series = pick(&[
        "sensor % 3 = 0 OR sensor IS NULL",
        "sensor < 45",
        "sensor BETWEEN 46 AND 100",
        "sensor < 101 AND x % 4 = 0",
        "sensor < 101 AND ts BETWEEN '1970-01-01 23:58:00' AND '1970-01-03 00:20:00'",
        &format!("sensor = {sensor}"),
        &format!("field = {field} AND sensor < 103"),
    ]);
    let keys = pick(&["sensor", "sensor", "sensor", "field, sensor", "sensor, x IS NULL"]);
    let order = format!("PARTITION BY {keys} ORDER BY ts {}", pick(&["", "", "DESC"]));
    let mut rows = format!("(SELECT * FROM TABLE WHERE {series})");
    for above in (0..depth).rev() {
        let [back, ahead] = [(); 2].map(|()| pick(&["1", "1", "2", "5", "9", "40", "70"]));
        let [early, late] = [(); 2].map(|()| pick(&["0", "10", "40", "300", "3600"]));
        let by_rows = |frame: &str| format!("OVER ({order}, id ROWS BETWEEN {frame})");
        let by_time = |frame: &str| format!("OVER ({order} RANGE BETWEEN {frame})");
        let (lag, lead) = (
            format!("lag(x, {back}) OVER ({order}, id)"),
            format!("lead(x, {ahead}, 7) OVER ({order}, id)"),
        );
        let sum = format!(
            "sum(x) {}",
            by_time(&format!("'{early} s' PRECEDING AND '{late} s' FOLLOWING"))
        );
        let calls = [
            &lag,
            &lead,
            &format!("sum(x) {}", by_rows(&format!("{back} PRECEDING AND 1 PRECEDING"))),
            &format!(
                "last_value(x) IGNORE NULLS {}",
                by_rows(&format!("{back} PRECEDING AND CURRENT ROW"))
            ),
            &format!("max(x) {}", by_time(&format!("'{early} s' PRECEDING AND CURRENT ROW"))),
            &sum,
            &sum,
            &format!("sum(x) {}", by_rows(&format!("{back} PRECEDING AND {ahead} FOLLOWING"))),
            &format!("{lag} + {lead}"),
            // One window with frames of both kinds. The first must not show the order of rows that tie.
            &format!("lag(0, {back}, 0) OVER ({order}) + {sum}"),
            &format!("{lag} + count(*) OVER ({order}, id RANGE CURRENT ROW)"),
            &format!("lag(x) IGNORE NULLS OVER ({order}, id)"),
        ];
        // The first few can have another on top.
        let call = pick(&calls.map(String::as_str)[..if above > 0 { 5 } else { calls.len() }]);
        let kept = pick(&["true", "true", "true", "x % 3 <> 0", "x % 50 = 1"]);
        rows = format!(
            "(SELECT * FROM (SELECT field, sensor, ts, id, (x + coalesce({call}, 5)) % 997 AS x
                             FROM {rows}) WHERE {kept})"
        );
    }
    let totals = format!("SELECT sensor, count(*), sum(id % 101 * x) FROM {rows} GROUP BY 1");
    let islands = format!(
        "SELECT n, count(*) FROM (SELECT count(*) AS n FROM
           (SELECT *, count(*) FILTER (WHERE x > 900) OVER (PARTITION BY sensor ORDER BY ts, id) AS run FROM {rows})
         GROUP BY sensor, run) GROUP BY 1"
    );
    pick(&[&totals, &totals, &totals, &totals, &islands])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_windows_agree_however_series_stop_and_start_at_midnight() {
    check_on(files(), query).await;
}

/// The upper window needs no margin, and so takes the rows of all of a task's tiles as one stream.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_backward_window_over_one_with_margins_gets_the_latest_tile_first() {
    let rig = rig_of(files()).await;
    let w = "PARTITION BY sensor ORDER BY ts DESC RANGE";
    let sql = format!(
        "SELECT count(*), sum(id % 101 * it) FROM
           (SELECT id, sum(x) OVER ({w} BETWEEN '0 s' PRECEDING AND '0 s' FOLLOWING) AS it FROM
             (SELECT sensor, ts, id, max(x) OVER ({w} '300 s' PRECEDING) AS x FROM t WHERE sensor < 100))"
    );
    let expected = ask(&rig.session(), &sql).await.unwrap();
    for layout in 0..4 {
        assert_eq!(rig.ask(&sql, sizes(layout)).await.unwrap(), expected);
    }
}

/// The plan of `sql`, and how many bytes of boundaries its tasks put aside.
async fn boundaries(rig: &Rig, sql: &str, sizes: Sizes) -> (String, u64) {
    let plan = rig.plan(sql, sizes).await.unwrap();
    let outputs = rig.run(&plan).await.unwrap();
    let rows = outputs[&0].iter().flat_map(|it| Output::decode(it).unwrap().rows);
    let bytes = rows.filter(|it| it.kind != Kind::Main).map(|it| it.raw_bytes).sum();
    (plan.explain(&rig.context()).await.unwrap(), bytes)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn series_that_read_steadily_leave_no_boundaries() {
    let rig = rig_of([files()[0][..3].to_vec(), Vec::new()]).await;
    let (w, steady) = ("PARTITION BY sensor ORDER BY ts", "(SELECT * FROM t WHERE sensor >= 100)");
    let steps = format!("(SELECT sensor, ts, x - lag(x) OVER ({w}) AS x FROM {steady})");
    for (call, rows) in [
        (format!("lag(x) OVER ({w})"), steady),
        (format!("lead(x, 3) OVER ({w} DESC)"), steady),
        (format!("avg(x) OVER ({w} ROWS BETWEEN 150 PRECEDING AND 1 PRECEDING)"), steady),
        (format!("sum(x) OVER ({w} RANGE '1 hour' PRECEDING)"), &steps),
        (format!("lead(ts) OVER ({w})"), &format!("{steps} WHERE x > 0")),
    ] {
        let sql = format!("SELECT max(it) FROM (SELECT {call} AS it FROM {rows})");
        let (text, bytes) = boundaries(&rig, &sql, sizes(0)).await;
        assert!(text.contains("with a halo") && bytes == 0, "{bytes} bytes of {sql}\n{text}");
    }
    // Two tasks would draw different numbers, and a day's file is not worth reading for a `lag`.
    let lags = |of: &str| format!("SELECT max(it) FROM (SELECT lag(x) OVER ({w}) AS it FROM {of})");
    for (sql, halo_file_micros) in
        [(lags(&format!("{steady} WHERE random() < 0.9")), i64::MAX), (lags(steady), DAY / 8)]
    {
        let (text, bytes) = boundaries(&rig, &sql, Sizes { halo_file_micros, ..sizes(0) }).await;
        assert!(!text.contains("with a halo") && bytes > 0, "{sql}\n{text}");
    }
}

/// In whatever order rows of one time are taken, each but a sensor's last comes before just one other. That holds
/// too if only the task on one side of a seam has sorted its rows.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn rows_that_tie_are_in_one_order_on_both_sides_of_a_halo() {
    let mut rig = rig_of(files()).await;
    let (w, rows) = ("OVER (PARTITION BY sensor ORDER BY ts)", "t WHERE sensor < 100");
    let pairs = format!("SELECT count(*) - count(DISTINCT sensor) FROM {rows}");
    let pairs = &ask(&rig.session(), &pairs).await.unwrap()[0][0];
    let sql = format!(
        "SELECT count(before), count(DISTINCT before), sum(id * before) - sum(id * after)
         FROM (SELECT id, lag(id) {w} AS before, lead(id) {w} AS after FROM {rows})"
    );
    let plan = rig.plan(&sql, sizes(0)).await.unwrap();
    assert!(plan.explain(&rig.context()).await.unwrap().contains("with a halo"));
    let mut outputs = Vec::new();
    for index in 0..plan.stages()[0].tasks {
        rig.joins = [Joins::Hashed, Joins::Merged][index % 2];
        outputs.push(rig.attempt(&plan, (0, index), &Default::default()).await.unwrap());
    }
    let outputs = rig.run_on(&plan, [(0, outputs)].into()).await.unwrap();
    assert_eq!(rig.answer(&plan, &outputs).await.unwrap(), [[pairs, pairs, "0"]]);
}

/// Each has a few rows in a halo, and thousands of them share a batch.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn many_short_series_in_a_halo_take_little_memory() {
    let mut rig = rig_of(files()).await;
    let sql = "SELECT count(it), sum(id % 101 * it) FROM
                 (SELECT id, lag(x) OVER (PARTITION BY sensor, id % 200 ORDER BY ts, id) AS it
                  FROM t WHERE sensor < 100)";
    let expected = ask(&rig.session(), sql).await.unwrap();
    let plan = rig.plan(sql, sizes(0)).await.unwrap();
    assert!(plan.explain(&rig.context()).await.unwrap().contains("with a halo"));
    rig.runtime = RuntimeEnvBuilder::new().with_memory_limit(96 << 20, 1.0).build_arc().unwrap();
    for joins in [Joins::Hashed, Joins::Merged] {
        rig.joins = joins;
        let mut outputs = Vec::new();
        for index in 0..plan.stages()[0].tasks {
            outputs.push(rig.attempt(&plan, (0, index), &Default::default()).await.unwrap());
        }
        let outputs = rig.run_on(&plan, [(0, outputs)].into()).await.unwrap();
        assert_eq!(rig.answer(&plan, &outputs).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn cards_keep_the_files_on_each_side_of_their_days() {
    let rig = history(10 * 72, FILE_SECONDS, FILE_SECONDS * 2_500, 0).await;
    let snapshot = rig.snapshot("t");
    let days = Days::of(snapshot, snapshot.files(), 1);
    let fifth = days.place(4 * DAY);
    let spans =
        snapshot.files().map(|file| (skipping::span(snapshot.definition(), file).unwrap(), file));
    let kept = spans.filter(|(span, file)| days.holding(span, file.rows).any(|day| day == fifth));
    let mut starts = Vec::from_iter(kept.map(|(span, _)| span.start / SECOND / FILE_SECONDS));
    starts.sort_unstable();
    assert_eq!(starts, Vec::from_iter(4 * 72 - 4..5 * 72 + 4));
}
