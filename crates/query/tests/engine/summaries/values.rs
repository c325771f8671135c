//! Questions about the values of readings: conditions, percentiles and functions of them.

use std::sync::Arc;

use apiary_bucket::Env;
use apiary_query::Request;
use apiary_table::TableName;
use arrow::array::{
    ArrayRef, Float64Array, RecordBatch, TimestampMicrosecondArray as Times, new_null_array,
};

use super::packs::pack;
use super::questions::Questions;
use super::{answer, check, check_request, compact_into, empty_farm, explain};
use crate::Node;

/// 10 October 2026.
const START: i64 = 1_791_590_400;

/// Readings as sensors make them: they drift, repeat, and are now and then NULL, NaN or an error
/// code. Moisture passes through zero, and so through -0.0. `ticks` is never NULL.
pub(super) fn repeating(start: i64, step: f64, rows: u64) -> String {
    format!(
        "INSERT INTO readings (ts, field, sensor, mode, moisture, ticks, price, depth)
         SELECT to_timestamp_micros(CAST(t * 1000000 AS BIGINT)),
           CASE WHEN n % 12 < 11 THEN n % 3 END, 's' || (n % 12), 'live',
           CASE WHEN n % 17 = 0 OR n % 12 = 7 THEN NULL WHEN n % 401 = 0 THEN -999
                WHEN n % 12 = 4 AND n % 1009 = 1 THEN CAST('NaN' AS DOUBLE)
                ELSE round((n % 12 + 3 * sin(t / 9e4) + sin(n) - 4) * 4) / 4 END,
           CASE WHEN n % 997 = 0 THEN 65535 ELSE 100 + n % 12 + n * 7919 % 11 END,
           CASE WHEN n % 29 > 0 THEN CAST(n * 31 % 13 / 4.0 - 1 AS DECIMAL(9, 2)) END,
           CASE WHEN n % 613 = 0 THEN 85 WHEN n % 23 > 0 THEN CAST(10 + n * 13 % 19 / 8.0 AS REAL) END
         FROM (SELECT n, {start} + n * {step}e0 AS t FROM generate_series(0, {rows} - 1) AS series(n))"
    )
}

/// A pack of eight dense files and one more, a sparse file of late rows, and some that are new.
pub(super) async fn farm() -> Node {
    let node = empty_farm().await;
    for start in (0..9).map(|file| START + 13 * 86_400 + file * 8 * 3_600) {
        node.ask(&repeating(start, 1.2, 24_000)).await.unwrap();
        compact_into(&node, Some(start / 3_600..start / 3_600 + 8)).await;
    }
    node.ask(&repeating(START, 61.7, 26_000)).await.unwrap();
    node.ask("INSERT INTO readings (field, sensor, moisture, ticks) VALUES (0, 'lost', 2.5, 100)")
        .await
        .unwrap();
    compact_into(&node, None).await;
    node.ask(&repeating(START, 3_001.0, 700)).await.unwrap();
    pack(&node).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_about_values_have_the_same_answers_with_summaries_and_without() {
    let mut node = farm().await;
    let questions = Questions(Env::simulated(3));
    let (mut from_histograms, mut packed, mut from_rollups_alone) = (0, 0, 0);
    for asked in 1..=1_200 {
        // The files are so small that a histogram may be chosen where a rollup would do.
        let (sql, without_histograms) = (questions.about_values(), asked % 3 == 0);
        let request = Request { sql, without_histograms, ..Request::default() };
        let plan = check_request(&node, request).await;
        from_histograms += usize::from(plan.contains("histogram"));
        packed +=
            usize::from(plan.lines().any(|it| it.contains("histogram") && it.contains("packed")));
        from_rollups_alone += usize::from(plan.contains(": rollup") && !plan.contains("histogram"));
        if asked == 400 {
            node.ask("ALTER TABLE readings ADD COLUMN added DOUBLE").await.unwrap();
            node.ask("DELETE FROM readings WHERE moisture = 3 AND CAST(ts AS DATE) = '2026-10-24'")
                .await
                .unwrap();
            for condition in ["added > 0", "added IS NULL"] {
                let sql = format!("SELECT count(*), median(added) FROM readings WHERE {condition}");
                check(&node, &sql).await;
            }
        } else if asked == 800 {
            compact_into(&node, None).await;
            node = pack(&node).await;
        }
    }
    let counts = (from_histograms, packed, from_rollups_alone);
    assert!(counts.0 > 250 && counts.1 > 100 && counts.2 > 100, "{counts:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_about_extremes_have_the_same_answers_with_summaries_and_without() {
    let (node, questions) = (farm().await, Questions(Env::simulated(4)));
    let mut found = 0;
    for asked in 0..400 {
        let (sql, without_histograms) = (questions.about_extremes(), asked % 2 == 0);
        let request = Request { sql, without_histograms, ..Request::default() };
        let plan = check_request(&node, request).await;
        found += usize::from(plan.contains("highest or lowest"));
    }
    assert!(found > 100, "rollups found the rows for only {found}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_about_several_readings_or_equal_values_have_the_same_answers() {
    let (node, questions) = (farm().await, Questions(Env::simulated(7)));
    let mut in_parts = 0;
    for asked in 0..300 {
        let sql = match asked % 4 {
            0 => questions.about_equal_values(),
            _ => questions.about_several_readings(),
        };
        let request = Request { sql, without_histograms: asked % 3 == 0, ..Request::default() };
        let scans = check_request(&node, request).await.matches("new or small").count();
        in_parts += usize::from(asked % 4 > 0 && scans > 1);
    }
    assert!(in_parts > 10, "only {in_parts} were worked out in parts");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_for_one_row_have_the_same_answers_from_records() {
    // Two dense days, so that an entry stands for many rows, and some rows that are new.
    let (node, questions) = (empty_farm().await, Questions(Env::simulated(5)));
    for start in (0..8).map(|file| START + 13 * 86_400 + file * 6 * 3_600) {
        node.ask(&repeating(start, 0.36, 60_000)).await.unwrap();
        compact_into(&node, Some(start / 3_600..start / 3_600 + 6)).await;
    }
    node.ask(&repeating(START + 1, 3_001.001, 700)).await.unwrap();
    let node = pack(&node).await;
    let mut from_records = 0;
    for _ in 0..300 {
        let request = Request { sql: questions.about_records(), ..Request::default() };
        from_records += usize::from(check_request(&node, request).await.contains("histogram"));
    }
    assert!(from_records > 30, "histograms had the rows for only {from_records}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_counter_that_seldom_ticks_is_the_last_dimension() {
    let node = empty_farm().await;
    node.ask(&format!(
        "INSERT INTO readings (ts, field, sensor, ticks)
         SELECT to_timestamp({START} + n), n % 2, 's' || (n % 20), n / 20000 + n % 10
         FROM generate_series(0, 59999) AS series(n)"
    ))
    .await
    .unwrap();
    compact_into(&node, None).await;
    let plan = explain(&node, "SELECT ticks, count(*) FROM readings GROUP BY 1").await;
    assert!(plan.contains("sensor, ticks]"), "{plan}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_range_that_ends_after_a_files_last_row_leaves_none_of_it_ragged() {
    let node = empty_farm().await;
    // The last row is at 08:19:59.
    node.ask(&repeating(START, 1.0, 30_000)).await.unwrap();
    compact_into(&node, None).await;
    for (end, is_ragged) in [("08:19:59.000001", false), ("08:19:59", true)] {
        let sql = format!(
            "SELECT sensor, count(*) FROM readings WHERE ts < '2026-10-10T{end}' GROUP BY 1"
        );
        check(&node, &sql).await;
        assert_eq!(explain(&node, &sql).await.contains("ragged"), is_ragged, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_nan_with_its_sign_bit_set_hides_no_record() {
    let node = empty_farm().await;
    node.ask("DROP TABLE readings").await.unwrap();
    node.ask(
        "CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR, moisture DOUBLE)
         WITH (time_column = 'ts', series = 'field,sensor')",
    )
    .await
    .unwrap();
    // No SQL makes one. It is too common to be set apart, and comes first in each hour.
    let snapshot = node.tables.snapshot(&TableName::parse("readings").unwrap()).await.unwrap();
    let (schema, rows) = (snapshot.definition().schema.clone(), 40_000);
    let times = Times::from_iter_values((0..rows as i64).map(|it| (START + it) * 1_000_000));
    let value =
        |row: usize| if row.is_multiple_of(2) { -f64::NAN } else { (9 - row / 2 % 9) as f64 };
    let columns: Vec<ArrayRef> = vec![
        Arc::new(times.with_data_type(schema.field(0).data_type().clone())),
        new_null_array(schema.field(1).data_type(), rows),
        new_null_array(schema.field(2).data_type(), rows),
        Arc::new(Float64Array::from_iter_values((0..rows).map(value))),
    ];
    let mut append = node.tables.append(&snapshot).await.unwrap();
    append.push(RecordBatch::try_new(schema, columns).unwrap()).await.unwrap();
    append.commit(None).await.unwrap();
    compact_into(&node, None).await;
    for sql in [
        "SELECT min(ts) FROM readings WHERE moisture < 4",
        "SELECT DISTINCT ON (sensor) sensor, ts, moisture FROM readings ORDER BY sensor, moisture, ts",
        "SELECT ts, moisture FROM readings ORDER BY moisture, ts LIMIT 1",
    ] {
        assert!(
            check(&node, sql).await && explain(&node, sql).await.contains("histogram"),
            "{sql}"
        );
    }
}

/// Checks that the pack answers `sql`, and says whether it takes a histogram to do so.
async fn needs_histograms(node: &Node, sql: &str) -> bool {
    let is_packed = async |without_histograms| {
        let request = Request { sql: sql.into(), without_histograms, ..Request::default() };
        let plan = check_request(node, request).await;
        // The cumulative pack has one file more than the plain one.
        plan.contains("8 files: rollup") || plan.contains("9 files: rollup by whole span")
    };
    assert!(is_packed(false).await, "{sql}\n{}", explain(node, sql).await);
    !is_packed(true).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn error_codes_are_left_out_by_the_ordinary_rollups() {
    let node = farm().await;
    for asked in [
        "avg(moisture), min(moisture), count(*) FROM readings WHERE moisture BETWEEN -50 AND 100",
        "stddev(moisture * 1.8) FROM readings WHERE moisture NOT IN (-999, 85)",
        "avg(nullif(moisture, -999)), avg(CASE WHEN depth < 60 THEN depth END), count(*) FROM readings",
        "max(nullif(depth, 85)) FROM readings",
        "count(*) FROM readings WHERE moisture = -999 OR ticks IN (0, 65535)",
        "sum(CASE WHEN moisture < -100 THEN 1 ELSE 0 END) FROM readings",
        "avg(depth), max(ts) FROM readings WHERE ticks < 1000",
    ] {
        let sql = format!("SELECT sensor, {asked} GROUP BY 1");
        assert!(!needs_histograms(&node, &sql).await, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cells_extreme_tells_whether_any_row_passes_a_limit_and_no_more() {
    let node = farm().await;
    let hours = "count(DISTINCT date_trunc('hour', ts))";
    for (aggregate, condition, is_enough) in [
        (hours, "moisture > -100 AND moisture < area", true),
        ("max(moisture)", "moisture > 4.1", true),
        ("min(moisture)", "moisture > 4.1", false),
        ("count(*)", "moisture > 4.1", false),
        ("min(ts), max(ts)", "moisture > 4.1", false),
        ("min(ts), max(ts)", "depth > 11.5 AND depth < 50", false),
        ("min(ts), max(ts)", "moisture <> -999 AND moisture < area", false),
        (hours, "moisture BETWEEN 1 AND 1.2", false),
    ] {
        let sql = format!(
            "SELECT crop, {aggregate} FROM readings JOIN fields USING (field) WHERE {condition} GROUP BY 1"
        );
        assert_eq!(needs_histograms(&node, &sql).await, !is_enough, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn histograms_give_percentiles_and_zeros_to_the_last_bit() {
    let node = farm().await;
    for aggregate in [
        "median(moisture), percentile_cont(0.123456) WITHIN GROUP (ORDER BY moisture DESC)",
        "percentile_cont(depth, 0.9) FILTER (WHERE depth < 12)",
        "percentile_disc(0.3) WITHIN GROUP (ORDER BY ticks DESC), mode() WITHIN GROUP (ORDER BY ticks)",
        "median(price), count(DISTINCT price), sum(price)",
        "count(*) FILTER (WHERE CAST(moisture AS VARCHAR) = '-0.0'), count(*) FILTER (WHERE moisture = 0)",
    ] {
        let sql = format!("SELECT sensor, {aggregate} FROM readings GROUP BY 1 ORDER BY 1");
        assert!(needs_histograms(&node, &sql).await, "{sql}");
        assert_eq!(answer(&node, &sql, false).await, answer(&node, &sql, true).await, "{sql}");
    }
    let negative_zeros =
        "SELECT count(*) > 0 FROM readings WHERE CAST(moisture AS VARCHAR) = '-0.0'";
    assert_eq!(node.ask(negative_zeros).await.unwrap(), ["true"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_percentile_written_with_ranks_and_an_extreme_written_with_distinct_on_use_summaries() {
    let node = farm().await;
    for rank in ["cume_dist", "percent_rank", "rank"] {
        let sql = format!(
            "SELECT sensor, min(ticks), max(place) FROM (SELECT sensor, ticks,
               {rank}() OVER (PARTITION BY sensor ORDER BY ticks) AS place FROM readings)
             WHERE place >= 0.3 GROUP BY 1"
        );
        assert!(needs_histograms(&node, &sql).await, "{sql}");
    }
    // NaN is the highest moisture, which DataFusion's own `max` does not know.
    let sql = "SELECT DISTINCT ON (sensor) sensor, ts, moisture FROM readings WHERE field = 1
               ORDER BY sensor, moisture DESC NULLS LAST, ts DESC";
    assert!(check(&node, sql).await);
    let request = Request { sql: sql.into(), without_histograms: true, ..Request::default() };
    assert!(check_request(&node, request).await.contains("highest or lowest"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_time_at_which_a_limit_was_first_passed_is_found_without_a_histogram() {
    let node = farm().await;
    let sql = "SELECT sensor, min(ts), max(ts) FROM readings WHERE depth > 12.1 AND depth < 50 GROUP BY 1";
    let request = Request { sql: sql.into(), without_histograms: true, ..Request::default() };
    let plan = check_request(&node, request).await;
    assert!(plan.contains("highest or lowest"), "{plan}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_counter_among_the_series_of_a_column_does_not_cost_the_others_their_histograms() {
    let node = empty_farm().await;
    for start in (0..8).map(|file| START + file * 8 * 3_600) {
        node.ask(&format!(
            "INSERT INTO readings (ts, field, sensor, moisture)
             SELECT to_timestamp({start} + n), n % 4, 's' || (n % 20), CASE WHEN n % 4 = 3 THEN n ELSE n % 7 END
             FROM generate_series(0, 23999) AS series(n)"
        ))
        .await
        .unwrap();
        compact_into(&node, Some(start / 3_600..start / 3_600 + 8)).await;
    }
    for node in [&node, &pack(&node).await] {
        for (condition, is_repeating) in [
            ("field = 1", true),
            ("field <> 3 AND sensor > 's12'", true),
            ("field IN (1, 3)", false),
            ("field = 1 OR sensor = 's3'", false),
            ("true", false),
        ] {
            let sql = format!("SELECT median(moisture), count(*) FROM readings WHERE {condition}");
            assert_eq!(check(node, &sql).await, is_repeating, "{sql}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_filter_that_leaves_a_counter_out_reads_histograms_and_keeps_the_counters_groups() {
    let node = empty_farm().await;
    let insert = |start: i64, step: i64, rows: i64| {
        format!(
            "INSERT INTO readings (ts, field, sensor, moisture)
             SELECT to_timestamp({start} + n * {step}), nullif(n % 4, 2), nullif('s' || (n % 20), 's5'),
               CASE WHEN n % 4 = 3 THEN n WHEN n % 401 = 0 THEN CAST('NaN' AS DOUBLE)
                    WHEN n % 13 > 0 AND n % 20 <> 9 THEN n % 7 + n % 20 END
             FROM generate_series(0, {rows} - 1) AS series(n)"
        )
    };
    for start in (0..4).map(|file| START + file * 8 * 3_600) {
        node.ask(&insert(start, 1, 24_000)).await.unwrap();
        compact_into(&node, Some(start / 3_600..start / 3_600 + 8)).await;
    }
    node.ask(&insert(START, 500, 300)).await.unwrap();
    node.ask(
        "INSERT INTO readings (field, sensor, moisture) VALUES (3, 'new', 1), (1, 'newer', 2)",
    )
    .await
    .unwrap();
    let deletion = "DELETE FROM readings WHERE moisture = 4 AND ts < '2026-10-10T03:00:00'";
    for change in ["SELECT 1", deletion] {
        node.ask(change).await.unwrap();
        for (calls, has_histograms) in [
            (
                "percentile_cont(0.95) WITHIN GROUP (ORDER BY moisture) FILTER (WHERE field = 1)",
                true,
            ),
            (
                "percentile_disc(ARRAY[0.1, 1]) WITHIN GROUP (ORDER BY moisture) FILTER (WHERE field <> 3)",
                true,
            ),
            ("median(CASE WHEN field = 1 THEN moisture END)", true),
            ("count(*) FILTER (WHERE field IS NULL AND moisture > 8.5)", true),
            (
                "median(moisture) FILTER (WHERE field = 0), count(DISTINCT moisture) FILTER (WHERE field = 1)",
                true,
            ),
            (
                "median(moisture) FILTER (WHERE field = 1), max(moisture) FILTER (WHERE field = 3), count(*)",
                true,
            ),
            ("median(moisture) FILTER (WHERE field IN (1, 3))", false),
            ("median(moisture) FILTER (WHERE field = 1 OR moisture > 100)", false),
            ("median(CASE WHEN field = 1 THEN moisture ELSE 0 END)", false),
        ] {
            for sql in [
                format!("SELECT {calls} FROM readings"),
                format!("SELECT sensor, {calls} FROM readings GROUP BY 1"),
                format!(
                    "SELECT field, ts::date, {calls} FROM readings WHERE ts > '2026-10-10T00:20:01' GROUP BY 1, 2"
                ),
                format!(
                    "SELECT crop, {calls} FROM readings LEFT JOIN fields USING (field) GROUP BY 1"
                ),
            ] {
                let plan =
                    check_request(&node, Request { sql: sql.clone(), ..Request::default() }).await;
                assert_eq!(plan.contains("histogram"), has_histograms, "{sql}\n{plan}");
            }
            check(
                &node,
                &format!("SELECT sensor, {calls} FROM readings WHERE sensor = 'none' GROUP BY 1"),
            )
            .await;
            check(
                &node,
                &format!("SELECT sensor, {calls} FROM readings WHERE field = 3 GROUP BY 1"),
            )
            .await;
            check(&node, &format!("SELECT sensor, {calls} FROM readings GROUP BY ROLLUP (sensor)"))
                .await;
            check(&node, &format!("SELECT crop, {calls} FROM (SELECT field AS id, crop FROM fields) LEFT JOIN readings ON id = field GROUP BY 1")).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_summary_that_only_a_search_finds_lost_is_written_again() {
    let node = empty_farm().await;
    node.ask(&repeating(START, 1.2, 60_000)).await.unwrap();
    compact_into(&node, None).await;
    let keys = async || {
        Vec::from_iter(node.bucket.list("summaries").await.unwrap().into_iter().map(|it| it.key))
    };
    let all = keys().await;
    node.bucket.delete(&all).await.unwrap();
    let reader = Node::start(&node.store);
    answer(&reader, "SELECT * FROM readings ORDER BY depth, ts LIMIT 1", false).await.unwrap();
    for _ in 0..3_000 {
        if keys().await == all {
            return;
        }
        node.bucket.env().sleep(std::time::Duration::from_millis(100)).await;
    }
    panic!("the summaries were not written again");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_histograms_cost_only_time() {
    let node = farm().await;
    let median = "SELECT field, median(moisture) FROM readings GROUP BY 1";
    for folder in ["packs", "summaries"] {
        let parts = node.bucket.list(folder).await.unwrap();
        for (index, part) in parts.iter().filter(|it| it.key.ends_with(".parquet")).enumerate() {
            match index % 2 {
                0 => node.bucket.put(&part.key, "rubbish".into()).await.unwrap(),
                _ => node.bucket.delete(std::slice::from_ref(&part.key)).await.unwrap(),
            }
        }
        let reader = Node::start(&node.store);
        assert!(explain(&reader, median).await.contains("histogram"));
        check(&reader, median).await;
    }
}
