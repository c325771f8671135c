//! The plans and estimates of an agronomist's scans, over the entries of the farm's tables for six months.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, Float64Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use chrono::DateTime;

use super::copies::FILE_ROWS;
use super::full_size::{FILE_SECONDS, FILES, farm, repeat_entries};
use super::rig::Rig;
use crate::distributed::sizes::Sizes;
use crate::distributed::{Home, Homes, Spread, StagedPlan};

const SCANS: &str = include_str!("farm_scans.sql");

/// The farm's busiest sensor has five boards' shares.
const USUAL_BUSIEST: i64 = 140;

fn names(stem: &str, of: i64, rows: i64) -> ArrayRef {
    Arc::new(StringArray::from_iter_values((0..rows).map(|row| format!("{stem}-{:02}", row % of))))
}

fn numbers(of: i64, rows: i64) -> ArrayRef {
    Arc::new(Int32Array::from_iter_values((0..rows).map(|row| (row % of) as i32)))
}

fn seconds_in(plan: &str) -> f64 {
    plan.split_once("Estimate: ").unwrap().1.split(' ').next().unwrap().parse().unwrap()
}

fn batch(columns: Vec<(&str, ArrayRef)>) -> RecordBatch {
    let columns = columns.into_iter().map(|(name, values)| (name, values, name != "ts"));
    RecordBatch::try_from_iter_with_nullable(columns).unwrap()
}

/// Only one file of each large table has rows. A row of a copy takes about 0.7 bytes a column.
/// The busiest series has one row in `busiest_one_in`.
async fn tables(busiest_one_in: i64) -> Rig {
    let (mut rig, rows) = (Rig::new(), FILE_ROWS);
    rig.is_refined = true;
    let times = |first: i64| {
        let micros = (0..2_600).map(|it| (first + it * 6_000) * 1_000_000);
        Arc::new(TimestampMicrosecondArray::from_iter_values(micros).with_timezone("UTC"))
            as ArrayRef
    };
    for small in [
        (
            "irrigations",
            vec![("field", numbers(100, 2_600)), ("started", times(0)), ("ended", times(7_200))],
        ),
        (
            "fields",
            vec![
                ("field", numbers(100, 100)),
                ("shed", numbers(40, 100)),
                ("crop", names("crop", 8, 100)),
                ("soil", names("soil", 4, 100)),
            ],
        ),
        (
            "sensors",
            vec![
                ("sensor", names("sensor", 2_500, 2_500)),
                ("depth_cm", numbers(3, 2_500)),
                ("model", names("probe", 5, 2_500)),
            ],
        ),
        ("devices", vec![("device", names("weather", 200, 200)), ("shed", numbers(40, 200))]),
    ] {
        let rows = batch(small.1);
        rig.add(small.0, rows.schema(), [rows]).await;
    }
    let ts = Arc::new(TimestampMicrosecondArray::from_iter_values(0..rows).with_timezone("UTC"));
    let floats = Arc::new(Float64Array::from_iter_values((0..rows).map(|row| (row % 7) as f64)));
    let mut readings = vec![
        ("field", numbers(100, rows)),
        ("sensor", names("sensor", 2_500, rows)),
        ("ts", ts.clone()),
        ("rain_tips", Arc::new(Int64Array::from_iter_values(0..rows))),
        ("rssi", numbers(60, rows)),
        ("status", names("status", 4, rows)),
    ];
    let measures = ["moisture", "soil_temp", "air_temp", "humidity", "conductivity", "battery"];
    readings.extend(measures.map(|name| (name, floats.clone() as ArrayRef)));
    let metrics = vec![
        ("device", names("weather", 200, rows)),
        (
            "metric",
            Arc::new(StringArray::from_iter_values(
                ["flow_lpm", "wind_ms"].iter().cycle().take(rows as usize),
            )),
        ),
        ("ts", ts),
        ("value", floats),
    ];
    for (name, series, columns, a_second) in
        [("readings", "field,sensor", readings, 2_500), ("metrics", "device,metric", metrics, 600)]
    {
        rig.options =
            [("time_column", "ts"), ("series", series)].map(|(k, v)| (k.into(), v.into())).into();
        let (rows, bytes) =
            (FILE_SECONDS * a_second, columns.len() as i64 * 7 * FILE_SECONDS * a_second / 10);
        rig.add_with_copies(name, &[batch(columns)], &[]).await;
        repeat_entries(&mut rig, name, (FILES, FILE_SECONDS, rows), 1, |file, copy| {
            file["size"] = (bytes * 5 / 2).into();
            if !copy.is_null() {
                (copy["size"], copy["most"]) = (bytes.into(), (rows / busiest_one_in).into());
            }
        });
    }
    rig
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_scan_has_the_estimate_that_is_pinned() {
    let rig = tables(USUAL_BUSIEST).await;
    let repeating = [("moisture", 500), ("soil_temp", 300), ("air_temp", 400)];
    let sizes = Sizes {
        repeating: repeating.map(|(name, values)| (name.into(), values)).into(),
        ..farm(1)
    };
    let mut changed = Vec::new();
    for scan in SCANS.split("-- question: ").skip(1) {
        let [name, days, seconds, _, sql] = Vec::from_iter(scan.trim().lines())[..] else {
            panic!("{scan}")
        };
        let [days, pinned] =
            [days, seconds].map(|it| it.rsplit(' ').next().unwrap().parse::<i64>().unwrap());
        let ago = |days| {
            DateTime::from_timestamp(FILES * FILE_SECONDS - days * 86_400, 0).unwrap().naive_utc()
        };
        let sql =
            sql.replace("{from}", &ago(days).to_string()).replace("{to}", &ago(0).to_string());
        let plan = rig.plan(&sql, sizes.clone()).await.unwrap();
        let text = plan.explain(&rig.context()).await.unwrap();
        let seconds = seconds_in(&text);
        if (seconds - pinned as f64).abs() > 1.0 + seconds / 10.0 {
            changed.push(format!("{name}: {seconds} s, and not {pinned}\n{text}"));
        }
    }
    assert!(changed.is_empty(), "{}", changed.join("\n"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_series_goes_whole_to_each_task_of_an_as_of_join_while_even_the_busiest_would_fit() {
    let rig = tables(USUAL_BUSIEST).await;
    for (end, fits) in [("1970-01-01 09:00", true), ("1970-01-08", false)] {
        let sql = format!(
            "SELECT field, avg(r.soil_temp - w.soil_temp) FROM (SELECT * FROM readings WHERE ts < '{end}') r ASOF JOIN
               (SELECT ts, soil_temp FROM readings WHERE sensor = 'sensor-07' AND ts < '{end}') w ON r.ts >= w.ts GROUP BY 1"
        );
        let plan = rig.plan(&sql, farm(1)).await.unwrap();
        let text = plan.explain(&rig.context()).await.unwrap();
        let is_cut = ["AsOfJoinExec: mode=Partitioned", "__end_of_day", "Parcels of"];
        assert_eq!(is_cut.iter().any(|it| text.contains(it)), !fits, "{text}");
    }
}

/// One site uploads the totals of a day far more slowly than one board downloads their rows.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_that_are_read_twice_stay_on_one_node_if_that_is_far_quicker() {
    let rig = tables(USUAL_BUSIEST).await;
    let sql =
        "WITH m AS (SELECT field, date_bin('2 seconds', ts) AS t, avg(moisture) AS x FROM readings
                          WHERE ts < '1970-01-02' GROUP BY 1, 2)
               SELECT count(*) FROM m a JOIN m b USING (t) WHERE a.field = 1 AND b.field = 2";
    for (nodes, is_spread) in [(3, false), (700, true)] {
        let home = |number| Home { site: number as u32 / 18, ..Home::numbered(number) };
        let homes = Homes { present: (0..nodes as u64).map(home).collect(), away: Vec::new() };
        let spread = Spread { nodes, threads: 4, force: false };
        let plan = StagedPlan::new(&rig.planning(), sql, &spread, homes, false, 0).await;
        assert_eq!(plan.unwrap().is_some(), is_spread, "{nodes} nodes");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ranking_is_not_left_to_one_board_if_one_sensor_has_half_of_the_rows() {
    let rig = tables(2).await;
    let sql = "SELECT sensor, avg(air_temp) FROM (SELECT *, percent_rank() OVER (PARTITION BY sensor ORDER BY moisture) AS p
               FROM readings) WHERE p < 0.1 GROUP BY 1";
    let sizes = Sizes { repeating: [("moisture".into(), 500)].into(), ..farm(1) };
    let text = rig.plan(sql, sizes).await.unwrap().explain(&rig.context()).await.unwrap();
    assert!(!text.contains("Some series to each task") && seconds_in(&text) < 60.0, "{text}");
}
