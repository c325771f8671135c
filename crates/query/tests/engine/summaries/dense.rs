//! Questions to a table that has several files an hour, as the farm has. They must be exact, and read little.

use apiary_bucket::Env;
use apiary_query::Request;

use super::packs::pack;
use super::questions::Questions;
use super::{check, check_request, compact_in_slices, empty_farm, explain};
use crate::Node;

/// 01:00 on 24 October 2026.
const START: i64 = 1_792_803_600;
const SENSORS: u64 = 96;

/// Nine files of 20 minutes, of which eight are packed, and a few new rows. Each sensor reads every
/// 4 s, and all but `s3` until the end. One field is NULL. Moisture has NULLs and an error code, and `ticks`
/// is a counter that seldom moves. No row lacks a time.
pub(super) async fn farm() -> Node {
    let node = empty_farm().await;
    let insert = |first: u64, steps: u64| {
        format!(
            "INSERT INTO readings (ts, field, sensor, mode, moisture, ticks, price, depth)
             SELECT to_timestamp_micros(({START} + step * 4) * 1000000 + s), nullif(s % 6, 5), 's' || s, 'live',
               CASE WHEN n % 211 = 0 THEN NULL WHEN n % 401 = 0 THEN -999
                    ELSE round((2 * sin(step / 300e0 + s) + sin(n) / 2) * 4) / 4 END,
               100 + s + step / 700, CAST(n * 31 % 13 / 4.0 - 1 AS DECIMAL(9, 2)),
               CASE WHEN n % 23 > 0 THEN CAST(11 + sin(step / 500e0 + s) + sin(n) / 8 AS REAL) END
             FROM (SELECT s, step, s + step * {SENSORS} AS n FROM generate_series(0, {SENSORS} - 1) AS sensors(s),
               generate_series({first}, {first} + {steps} - 1) AS steps(step))
             WHERE s <> 3 OR step < 1000"
        )
    };
    for file in 0..9 {
        node.ask(&insert(file * 300, 300)).await.unwrap();
        let hour = START / 3_600 + file as i64 / 3;
        compact_in_slices(&node, Some(hour..hour + 1), Some(5)).await;
    }
    node.ask(&insert(2_700, 3)).await.unwrap();
    pack(&node).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_have_the_same_answers_where_files_begin_within_buckets() {
    let (node, mut questions) = (farm().await, Questions(Env::simulated(6)));
    let ways = [
        "histogram",
        "highest or lowest",
        "rows with a value",
        "first or last rows",
        "latest rows",
    ];
    let mut counts = ways.map(|_| 0);
    for asked in 0..360 {
        let sql = match asked % 6 {
            0 => questions.next(),
            1 => questions.about_extremes(),
            2 => questions.about_equal_values(),
            3 => questions.about_last_rows(),
            _ => questions.about_several_readings(),
        };
        // The generator's times lie days apart, so these ranges are added.
        let (minutes, seconds) = (asked * 7 % 36 * 5, asked % 5 * 13);
        let edge = format!(
            "TIMESTAMP '2026-10-24T01:00:00' + INTERVAL '{minutes} minutes {seconds} seconds'"
        );
        let range = ["true".into(), format!("ts >= {edge}"), format!("ts < {edge}")];
        let sql = sql.replace("WHERE true", &format!("WHERE {}", range[asked / 6 % 3]));
        let plan = check_request(&node, Request { sql, ..Request::default() }).await;
        counts
            .iter_mut()
            .zip(ways)
            .for_each(|(count, way)| *count += usize::from(plan.contains(way)));
    }
    assert!(counts.iter().all(|&count| count >= 5), "{ways:?} were used {counts:?} times");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_whole_file_is_read_for_these_spellings() {
    let node = farm().await;
    let by_field = |asked: &str| format!("SELECT field, {asked} GROUP BY 1");
    for (sql, read) in [
        (by_field("median(moisture), median(price), avg(depth) FROM readings"), "histogram of price"),
        (by_field("median(moisture), max(ts) FROM readings"), "histogram of moisture"),
        (by_field("first_value(ts ORDER BY price, ts), avg(depth) FROM readings"), "histogram of price"),
        (by_field("avg(depth), max(ts) FROM readings WHERE moisture > -100"), "packed"),
        (by_field("bool_or(depth < 10.1), bool_and(depth > 10.2) FROM readings"), "packed"),
        (by_field("count(DISTINCT sensor) FILTER (WHERE depth < 10) FROM readings"), "packed"),
        (
            by_field("arg_max(moisture, ts) FILTER (WHERE moisture > -100), arg_max(depth, ts) FROM readings"),
            "latest rows, packed",
        ),
        ("SELECT DISTINCT sensor FROM readings WHERE ts > '2026-10-24T02:06:37'".into(), "latest rows, packed"),
        ("SELECT * FROM readings WHERE depth = (SELECT max(depth) FROM readings WHERE field = 1)".into(), "rows with a value"),
        (
            "SELECT * FROM readings WHERE (field, depth) IN (SELECT field, min(depth) FROM readings GROUP BY 1)".into(),
            "rows with a value",
        ),
    ] {
        let plan = check_request(&node, Request { sql: sql.clone(), ..Request::default() }).await;
        let reads_a_file = |line: &str| line.contains("raw (") && !line.contains("new or small");
        assert!(plan.contains(read) && !plan.lines().any(reads_a_file), "{sql}\n{plan}");
    }

    // The files from 01:20 and 01:40 lie wholly in the range, although their hour does not.
    let sql = by_field("median(moisture) FROM readings WHERE ts >= '2026-10-24T01:17:03'");
    check(&node, &sql).await;
    let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat();
    assert!(plan.contains("table=readings, files=2,"), "{plan}");

    // A pack has the latest row of each sensor, and not of each value of its counter.
    let by_counter =
        "SELECT DISTINCT ON (sensor, ticks) * FROM readings ORDER BY sensor, ticks, ts DESC";
    assert!(check(&node, by_counter).await);
    let plan = explain(&node, by_counter).await;
    assert!(!plan.contains("latest rows, packed"), "{plan}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn who_was_heard_from_in_each_minute_comes_from_counts() {
    let node = farm().await;
    let by_minute = |asked: &str| format!("SELECT date_trunc('minute', ts), {asked} GROUP BY ALL");
    for (asked, has_counts) in [
        ("count(*), count(DISTINCT sensor) FROM readings", true),
        ("sensor, count(*) FROM readings WHERE field IS NULL OR field = 3", true),
        ("field, count(DISTINCT sensor) FROM readings WHERE ts > '2026-10-24T01:27:31'", true),
        ("sensor, count(moisture) FROM readings", false),
        ("sensor, max(ts) FROM readings", false),
        ("count(DISTINCT sensor) FROM readings WHERE moisture > -100", false),
        ("count(DISTINCT sensor) FROM readings WHERE depth IS NULL", false),
        ("count(DISTINCT ticks) FROM readings", false),
    ] {
        let request = Request { sql: by_minute(asked), ..Request::default() };
        let plan = check_request(&node, request).await;
        let counts = plan.lines().filter(|it| it.contains("by 1m [") && it.contains("sensor]"));
        let are_packed = Vec::from_iter(counts.map(|it| it.ends_with("packed")));
        assert_eq!(are_packed.contains(&true), has_counts, "{asked}\n{plan}");
        assert_eq!(are_packed.contains(&false), has_counts, "{asked}\n{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ragged_end_of_few_cells_is_read_from_one_rollup_and_not_from_one_of_each_granularity() {
    let node = farm().await;
    for (range, granularity) in [
        ("ts >= '2026-10-24T01:22:31' AND ts < '2026-10-24T03:37:31'", "1m"),
        ("ts >= '2026-10-24T01:00:00' AND ts < '2026-10-24T03:00:00'", "5m"),
    ] {
        let sql = format!("SELECT field, avg(moisture) FROM readings WHERE {range} GROUP BY 1");
        let plan = check_request(&node, Request { sql, ..Request::default() }).await;
        let rollups = Vec::from_iter(plan.lines().filter(|it| it.contains("rollup by")));
        let is_expected =
            |it: &str| it.contains(&format!("by {granularity} ")) && it.contains("packed");
        assert!(matches!(rollups[..], [only] if is_expected(only)), "{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fine_buckets_come_from_packs_whatever_becomes_of_the_rows() {
    let questions = [
        "date_trunc('minute', ts), sensor, count(*) FROM readings",
        "date_trunc('minute', ts), count(DISTINCT sensor) FROM readings WHERE ts >= '2026-10-24T01:00:31'",
        "date_bin(INTERVAL '5 minutes', ts), field, avg(moisture), min(depth) FROM readings",
        "date_bin(INTERVAL '15 minutes', ts), sensor, avg(moisture), max(ts) FROM readings WHERE field = 2",
        "date_bin(INTERVAL '15 minutes', ts), field, avg(moisture) FROM readings WHERE moisture > -100",
    ]
    .map(|it| format!("SELECT {it} GROUP BY ALL"));
    let are_exact = async |node: &Node, must_be_packed: bool| {
        for sql in questions.iter().cloned() {
            let plan = check_request(node, Request { sql, ..Request::default() }).await;
            assert!(!must_be_packed || plan.contains("packed"), "{plan}");
        }
    };
    let mut node = farm().await;
    are_exact(&node, true).await;
    for change in [
        "INSERT INTO readings (ts, field, sensor, moisture) VALUES ('2026-10-24T01:30:01', 2, 'late', 7)",
        "DELETE FROM readings WHERE sensor = 's2' AND ts BETWEEN '2026-10-24T01:21:00' AND '2026-10-24T01:23:30'",
        "UPDATE readings SET moisture = 50 WHERE sensor = 's8' AND ts < '2026-10-24T01:02:00'",
        "ALTER TABLE readings ADD COLUMN added DOUBLE",
    ] {
        node.ask(change).await.unwrap();
        are_exact(&node, false).await;
        node = pack(&node).await;
        are_exact(&node, true).await;
    }
    for key in node.store.contents("packs/").keys().filter(|key| key.ends_with(".parquet")) {
        node.bucket.put(key, "rubbish".into()).await.unwrap();
    }
    are_exact(&Node::start(&node.store), false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_rows_before_the_latest_are_found_for_lead() {
    let node = farm().await;
    for (beside, is_found) in [
        ("lead(depth) OVER w AS a", true),
        ("lead(depth, 400, 0) OVER w AS a, lag(ts, 2) OVER w AS b", true),
        ("lag(depth, -400) OVER w AS a", false),
        ("lead(depth) IGNORE NULLS OVER w AS a", false),
        ("lead(depth) OVER (ORDER BY sensor, ts DESC) AS a", false),
    ] {
        for (order, kept) in [("DESC", "n = 1"), ("ASC", "n <= 3")] {
            let sql = format!(
                "SELECT sensor, ts, {beside}, row_number() OVER w AS n FROM readings
                 WINDOW w AS (PARTITION BY sensor ORDER BY ts {order}) QUALIFY {kept}"
            );
            let plan = check_request(&node, Request { sql, ..Request::default() }).await;
            assert_eq!(plan.contains("first or last rows"), is_found, "{beside}\n{plan}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_that_each_series_has_at_another_time_are_read_by_series() {
    let node = farm().await;
    for sql in [
        "SELECT DISTINCT ON (field) * FROM readings ORDER BY field, depth, ts",
        "SELECT * FROM readings QUALIFY rank() OVER (PARTITION BY field ORDER BY depth DESC NULLS LAST) <= 2",
        "SELECT * FROM readings ORDER BY depth, ts LIMIT 5",
        "SELECT * FROM readings WHERE sensor IN ('s3', 's4')
         QUALIFY row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) <= 9",
    ] {
        assert!(check(&node, sql).await, "{sql}");
        let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat();
        assert!(plan.contains("in_ranges_"), "{sql}\n{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_rows_are_right_where_the_newest_files_are_too_short_to_have_latest_rows() {
    let (node, hour) = (farm().await, START / 3_600 + 3);
    for file in 0..9 {
        let rows = format!(
            "INSERT INTO readings (ts, field, sensor, mode, moisture)
             SELECT to_timestamp({START} + (2703 + {file} * 10 + step) * 4), nullif(s % 6, 5), 's' || s, 'live', s % 9
             FROM range(2100) AS sensors(s), range(10) AS steps(step) WHERE s <> 3"
        );
        node.ask(&rows).await.unwrap();
        compact_in_slices(&node, Some(hour..hour + 1), Some(5)).await;
    }
    for sensor in ["s4", "s3", "none"] {
        let sql =
            format!("SELECT * FROM readings WHERE sensor = '{sensor}' ORDER BY ts DESC LIMIT 20");
        check(&node, &sql).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_rows_of_a_live_sensor_need_no_summary_and_those_of_a_silent_one_are_found() {
    let node = farm().await;
    let last = |sensor: &str| {
        format!("SELECT * FROM readings WHERE sensor = '{sensor}' ORDER BY ts DESC LIMIT 20")
    };
    for sensor in ["s4", "s3", "none"] {
        check(&node, &last(sensor)).await;
    }
    // A query that met one of these would delete it.
    let mut parts = node.store.contents("packs/");
    parts.retain(|key, _| key.ends_with(".parquet"));
    for key in parts.keys() {
        node.bucket.put(key, "rubbish".into()).await.unwrap();
    }
    for (sensor, needs_a_pack) in [("s4", false), ("s3", true)] {
        assert_eq!(Node::start(&node.store).ask(&last(sensor)).await.unwrap().len(), 20);
        assert_eq!(node.store.contents("packs/").len() <= parts.len(), needs_a_pack, "{sensor}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn when_a_limit_was_first_passed_is_searched_for_where_the_histograms_are_large() {
    let node = empty_farm().await;
    // Moisture rises by one an hour, and a sensor has 300 values in each.
    for file in 0..8 {
        let (first, hour) = (file * 57_600, START / 3_600 + 2 * file);
        let rows = format!(
            "INSERT INTO readings (ts, field, sensor, moisture)
             SELECT to_timestamp_micros({START} * 1000000 + n * 125000), nullif(n % 2, 1), 's' || (n % 8),
               CASE WHEN n % 211 = 0 THEN NULL WHEN n % 401 = 0 THEN -999
                    ELSE n / 28800 + n / 8 * 7919 % 300 / 100e0 END
             FROM range({first}, {first} + 57600) AS numbers(n)"
        );
        node.ask(&rows).await.unwrap();
        compact_in_slices(&node, Some(hour..hour + 2), Some(5)).await;
    }
    let mut node = pack(&node).await;
    let mut questions = Vec::new();
    for rows in [
        "readings WHERE moisture >= 5.98",
        "readings WHERE moisture < 12.02 AND moisture <> -999 AND ts > '2026-10-24T01:17:03'",
        "readings WHERE moisture > 4.9 AND sensor IN (SELECT 's' || value FROM range(0, 8, 3))",
    ] {
        questions.extend([
            format!("SELECT field, min(ts) FROM {rows} GROUP BY 1"),
            format!("SELECT sensor, min(ts), max(ts) FROM {rows} GROUP BY 1"),
            format!("SELECT DISTINCT ON (field) field, sensor, ts FROM {rows} ORDER BY field, ts"),
            format!("SELECT sensor, ts, moisture FROM {rows} ORDER BY ts DESC LIMIT 1"),
            format!(
                "SELECT sensor, ts, moisture FROM {rows}
                 QUALIFY row_number() OVER (PARTITION BY field ORDER BY ts DESC) = 1"
            ),
        ]);
    }
    let searches = async |node: &Node| {
        let mut searched = Vec::new();
        for sql in &questions {
            let plan =
                check_request(node, Request { sql: sql.clone(), ..Request::default() }).await;
            searched.extend(plan.contains("highest or lowest").then(|| sql.clone()));
        }
        searched
    };
    let usual = searches(&node).await;
    node.engine = node.engine.clone().searching_above(0);
    let mut further = searches(&node).await;
    further.retain(|sql| !usual.contains(sql));
    for form in ["min(ts)", "DISTINCT ON", "LIMIT 1", "QUALIFY"] {
        assert!(further.iter().any(|sql| sql.contains(form)), "{form}: {usual:#?} {further:#?}");
    }
}
