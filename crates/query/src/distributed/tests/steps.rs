//! Windows that are given only the days on which rollups allow a step.

use std::sync::Arc;

use apiary_lab::queries::random;
use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, TimestampMicrosecondArray};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::copies::{FILE_ROWS, sizes};
use super::rig::Rig;
use super::series::plans_that_agree;

const HOUR_MICROS: i64 = 3_600_000_000;
const SENSORS: i64 = 211;

/// Each sensor drifts, and a few have a story. Sensor 0 has a third of the rows.
fn volts(sensor: i64, micros: i64, id: i64) -> Option<f64> {
    let (hour, drift) = (micros / HOUR_MICROS, 3.0 + (micros / 1_000_003 % 97) as f64 / 1e3);
    let step = match sensor {
        0 if hour >= 80 => 1.0,
        1 if hour >= 30 => 1.0,
        // At midnight, after days of silence, and down at the next midnight.
        2 if hour >= 48 => 1.0,
        3 if hour >= 60 => 1.0,
        4 if (24..48).contains(&hour) => 1.0,
        // Far apart, with too slow a climb between them for any step.
        5 => hour as f64 / 80.0 + f64::from(hour >= 10) + f64::from(hour >= 130),
        6 if (24..48).contains(&hour) => return None,
        6 if hour >= 48 => 1.0,
        7 if hour == 50 && id % 5 == 0 => f64::NAN,
        8 if hour == 100 => f64::NEG_INFINITY,
        // Only late rows, and one of two rows that tie.
        9 if id >= 3 * FILE_ROWS && hour == 70 => 1.0,
        10 if hour == 71 && id % 100 == 1 => -1.0,
        11 if hour >= 100 => 1.0,
        _ => 0.0,
    };
    Some(drift + step)
}

fn readings(number: i64, hours: std::ops::Range<i64>, rows: i64) -> RecordBatch {
    let step = (hours.end - hours.start) * HOUR_MICROS / rows;
    let all = (0..rows).map(|row| {
        let twin = row - i64::from(row % 100 == 1);
        let sensor = match twin % 3 {
            _ if number >= 3 => twin % 12,
            0 => 0,
            _ => twin % SENSORS,
        };
        (sensor, hours.start * HOUR_MICROS + twin * step, number * FILE_ROWS + row)
    });
    let is_silent = |it: &(i64, i64, i64)| it.0 == 3 && (20..100).contains(&(it.1 / HOUR_MICROS));
    let all = Vec::from_iter(all.filter(|it| !is_silent(it)));
    // Sensor 11 moves to another field, and sensor 1 has no name.
    let fields = all.iter().map(|it| it.0 % 9 + i64::from(it.0 == 11 && it.1 > 110 * HOUR_MICROS));
    let sensors = all.iter().map(|it| Some(it.0).filter(|&it| it != 1));
    let times = TimestampMicrosecondArray::from_iter_values(all.iter().map(|it| it.1));
    let columns: [(_, ArrayRef, _); 5] = [
        ("field", Arc::new(Int64Array::from_iter_values(fields)), true),
        ("sensor", Arc::new(Int64Array::from_iter(sensors)), true),
        ("ts", Arc::new(times.with_timezone("UTC")), false),
        ("id", Arc::new(Int64Array::from_iter_values(all.iter().map(|it| it.2))), false),
        (
            "x",
            Arc::new(Float64Array::from_iter(all.iter().map(|it| volts(it.0, it.1, it.2)))),
            true,
        ),
    ];
    RecordBatch::try_from_iter_with_nullable(columns).unwrap()
}

async fn rig() -> Rig {
    let sorted = [2..50, 50..96, 96..144].into_iter().zip(0..);
    let sorted = sorted.map(|(hours, number)| readings(number, hours, FILE_ROWS + 4_000));
    let mut rig = Rig::new();
    (rig.is_refined, rig.searches) = (true, true);
    rig.options = [("time_column", "ts"), ("series", "field,sensor")]
        .map(|(k, v)| (k.into(), v.into()))
        .into();
    rig.add_with_copies("t", &Vec::from_iter(sorted), &[readings(4, 1..146, 3_000)]).await;
    rig
}

async fn is_narrowed(rig: &mut Rig, sql: &str) -> bool {
    plans_that_agree(rig, sql, &[sizes(0)]).await[0].contains("in_ranges")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_steps_are_all_found_on_the_days_that_rollups_allow() {
    let mut rig = rig().await;
    for seed in random::seeds(0..24) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut pick = |choices: &[&'static str]| *choices.choose(rng).unwrap();
        let (call, keys) = (pick(&["lag", "lead"]), pick(&["sensor", "sensor", "field, sensor"]));
        let w = format!("OVER (PARTITION BY {keys} ORDER BY ts {}, id)", pick(&["", "DESC"]));
        let times = pick(&[
            "true",
            "ts >= '1970-01-02 05:59:59' AND ts < '1970-01-06 09:00'",
            "ts > '1970-01-03 00:00:10'",
        ]);
        let step = pick(&[
            "x - other > 0.5",
            "other - x >= 0.5 AND id % 7 > 0",
            "abs(x - other) > 0.5",
            "x < other - 0.5 OR x > 1.2 * other",
            "x > 3.8 AND other < 3.2",
            "(x - other) / 2 < -0.25",
        ]);
        let sql = format!(
            "SELECT id, other, its_id FROM (SELECT id, x, {call}(x) {w} AS other,
               {call}(id, 1, -1) {w} AS its_id FROM t WHERE {times}) WHERE {step}"
        );
        assert!(is_narrowed(&mut rig, &sql).await, "seed {seed}: {sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_window_keeps_all_its_rows_unless_only_rare_steps_are_wanted() {
    let mut rig = rig().await;
    let w = "OVER (PARTITION BY sensor ORDER BY ts, id)";
    for (also, condition, narrowed) in [
        ("0".to_owned(), format!("x - lag(x) {w} > 0.5"), true),
        ("0".to_owned(), format!("x - lag(x) {w} > 0.05"), false),
        ("0".to_owned(), format!("x - lag(x, 2) {w} > 0.5"), false),
        ("0".to_owned(), format!("x - lag(x, 1, 0) {w} > 0.5"), false),
        ("0".to_owned(), format!("x - lag(x) IGNORE NULLS {w} > 0.5"), false),
        ("0".to_owned(), format!("x - lag(x) {w} > 0.5 OR lag(x) {w} IS NULL"), false),
        (format!("lead(id) {w}"), format!("x - lag(x) {w} > 0.5"), false),
        (format!("row_number() {w}"), format!("x - lag(x) {w} > 0.5"), false),
    ] {
        let sql = format!(
            "SELECT count(*), sum(id), sum(it) FROM (SELECT id, {also} AS it FROM t QUALIFY {condition})"
        );
        assert_eq!(is_narrowed(&mut rig, &sql).await, narrowed, "{sql}");
    }
}
