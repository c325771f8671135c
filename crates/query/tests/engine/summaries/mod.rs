//! Summaries must never change an answer, and must be used for the questions that they are for.

mod between;
mod bins;
mod counters;
mod dense;
mod ends;
mod exactness;
mod extreme_times;
mod gaps;
mod jobs;
mod joins;
mod last_buckets;
mod limits;
mod many_files;
mod many_series;
mod mapped_columns;
mod mixed;
mod narrow_limits;
mod new_tags;
mod offsets;
mod old_tables;
mod one_series;
mod open_packs;
mod packs;
mod partials;
mod quantiles;
mod questions;
mod restatements;
mod searches;
mod shards;
mod spellings;
mod sums;
mod ties;
mod time_series;
mod values;
mod views;
mod window_forms;
mod zones;

use std::sync::Arc;

use apiary_bucket::Env;
use apiary_query::{Request, Result};
use apiary_table::{SortedFile, TableName, check};
use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{SortColumn, concat_batches, lexsort_to_indices, take_record_batch};
use arrow::datatypes::{Int64Type, TimestampMicrosecondType};

use self::questions::Questions;
use crate::{Node, cells, store};

/// Readings from `start`, one every `step` seconds, by 12 sensors in turn. They have NULLs, a few
/// NaNs and infinities, integers that no double holds, a sensor that moves, and a `mode` that seldom
/// changes. No sensor has two readings at one time, so "the latest" has one answer.
fn readings(start: &str, step: f64, rows: u64) -> String {
    format!(
        "INSERT INTO readings (ts, field, sensor, mode, moisture, ticks, price, depth)
         SELECT to_timestamp_micros(CAST(arrow_cast('{start}', 'Timestamp(Microsecond, None)') AS BIGINT) + CAST(n * {step} * 1000000 AS BIGINT)),
           CASE WHEN n % 12 = 11 THEN NULL WHEN n % 12 = 0 AND n > {rows} / 2 THEN 2 ELSE n % 3 END,
           's' || (n % 12),
           CASE WHEN n % 12 = 5 AND n * 7 / {rows} % 2 = 1 THEN 'test' ELSE 'live' END,
           CASE WHEN n % 17 = 0 OR n % 12 = 7 THEN NULL
                WHEN n % 12 = 4 AND n % 9001 = 1 THEN CAST('NaN' AS DOUBLE)
                WHEN n % 12 = 10 AND n % 9001 = 2 THEN CAST('-inf' AS DOUBLE)
                ELSE 1000 + n * 7919 % 1000 / 8.0 END,
           CASE WHEN n % 6000 = 3 OR (n % 12 = 3 AND n >= {rows} - 12) THEN 9100000000000000 + n WHEN n % 6000 = 3003 THEN -9100000000000000 - n
                WHEN n % 12 = 3 THEN 90000000000000 - n WHEN n % 5 > 0 THEN n % 1000 END,
           CAST(n * 31 % 977 / 7.0 - 50 AS DECIMAL(9, 2)),
           CAST(n % 100 / 4.0 AS REAL)
         FROM generate_series(0, {rows} - 1) AS series(n)"
    )
}

/// Replaces the files that are not yet sorted with one that is, as compaction would.
async fn compact_into(node: &Node, hours: Option<std::ops::Range<i64>>) {
    compact_in_slices(node, hours, None).await;
}

/// Like [`compact_into`], with the rows sorted within slices of so many `minutes`.
async fn compact_in_slices(node: &Node, hours: Option<std::ops::Range<i64>>, minutes: Option<i64>) {
    let snapshot = node.tables.snapshot(&TableName::parse("readings").unwrap()).await.unwrap();
    let definition = snapshot.definition();
    let inputs = snapshot.files().filter(|file| file.sorted_layout(definition).is_none()).cloned();
    let (mut compaction, contents) =
        node.tables.compact(&snapshot, inputs.collect()).await.unwrap();
    let batches = contents.into_iter().flat_map(|file| file.batches().unwrap());
    let rows = concat_batches(
        definition.stored_schema(),
        &batches.map(|batch| batch.unwrap()).collect::<Vec<_>>(),
    )
    .unwrap();
    let slices = minutes.map(|minutes| -> ArrayRef {
        let times = rows.column(0).as_primitive::<TimestampMicrosecondType>();
        Arc::new(times.unary::<_, Int64Type>(|time| time.div_euclid(minutes * 60_000_000)))
    });
    let keys = slices.into_iter().chain([1, 2, 0].map(|key| rows.column(key).clone()));
    let keys = Vec::from_iter(keys.map(|values| SortColumn { values, options: None }));
    let mut file = SortedFile::new(definition, hours, minutes, 0).unwrap();
    file.write(&take_record_batch(&rows, &lexsort_to_indices(&keys, None).unwrap()).unwrap())
        .unwrap();
    compaction.add(file).await.unwrap();
    compaction.commit().await.unwrap();
}

async fn empty_farm() -> Node {
    let node = Node::start(&store());
    create_farm(&node).await;
    node
}

async fn create_farm(node: &Node) {
    let run =
        async |sql: &str| node.ask(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    run("CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR, mode VARCHAR,
           moisture DOUBLE, ticks BIGINT, price DECIMAL(9, 2), depth REAL)
         WITH (time_column = 'ts', series = 'field,sensor')")
    .await;
    run("CREATE TABLE fields (field INT, crop VARCHAR, area DOUBLE)").await;
    run("INSERT INTO fields VALUES (0, 'kale', 1.5), (1, 'leek', 2), (1, 'kale', 0.25), (7, 'oats', 9)").await;
}

/// A table of sparse, dense, overlapping and unsummarised files, in a month in which Europe, America
/// and Lord Howe Island all change their clocks.
async fn farm() -> Node {
    let node = empty_farm().await;
    let run =
        async |sql: &str| node.ask(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    for (start, step, rows) in [
        ("2026-10-02T00:00:00", 10.0, 30_000),
        ("2026-10-05T12:00:00.5", 67.0, 25_000),
        ("2026-10-24T22:00:00.25", 0.5, 36_000),
        ("2026-10-23T05:10:00.125", 9.0, 40_000),
        ("2026-10-31T00:00:00.75", 8.0, 25_000),
    ] {
        run(&readings(start, step, rows)).await;
        compact_into(&node, None).await;
    }
    run(&readings("2026-10-01T00:00:00.375", 1_400.0, 2_000)).await;
    run("INSERT INTO readings (ts, field, sensor, moisture)
         VALUES ('1970-01-01', 1, 's1', 5), ('2036-01-01', 2, 's2', NULL), (NULL, 0, 'lost', 7)")
    .await;
    node
}

async fn answer(node: &Node, sql: &str, without_summaries: bool) -> Result<Vec<Vec<String>>> {
    let request = Request { sql: sql.into(), without_summaries, ..Request::default() };
    cells(node.engine.execute(request).await?).await
}

/// What `EXPLAIN` says about summaries.
async fn explain(node: &Node, sql: &str) -> String {
    explain_request(node, Request { sql: sql.into(), ..Request::default() }).await
}

async fn explain_request(node: &Node, request: Request) -> String {
    let request = Request { sql: format!("EXPLAIN {}", request.sql), ..request };
    let rows = cells(node.engine.execute(request).await.unwrap()).await.unwrap();
    rows.into_iter()
        .find(|row| row[0] == "summaries")
        .map_or_else(String::new, |row| row[1].clone())
}

/// Checks the answer to `sql`, and says if it used summaries.
async fn check(node: &Node, sql: &str) -> bool {
    let plan = check_request(node, Request { sql: sql.into(), ..Request::default() }).await;
    plan.contains(": rollup") || plan.contains(": latest")
}

/// Checks the answer to `request`, and returns what `EXPLAIN` says about summaries.
async fn check_request(node: &Node, request: Request) -> String {
    let sql = &request.sql.clone();
    let asked = async { cells(node.engine.execute(request.clone()).await?).await };
    let time_zone = request.time_zone.clone();
    let raw =
        Request { sql: sql.clone(), time_zone, without_summaries: true, ..Request::default() };
    let raw = async { cells(node.engine.execute(raw).await?).await };
    let (mut with, mut without) = match tokio::join!(asked, raw) {
        (Ok(with), Ok(without)) => (with, without),
        // DataFusion refuses a few, such as two groups that differ only in a cast.
        (Err(with), Err(without)) if with.to_string() == without.to_string() => {
            return String::new();
        }
        (with, without) => panic!("{sql}\n{:?}\n{:?}", with.err(), without.err()),
    };
    with.sort();
    without.sort();
    // Only the order in which doubles are added may differ.
    let agree = |(a, b): (&String, &String)| match (a.parse::<f64>(), b.parse::<f64>()) {
        (Ok(x), Ok(y)) if a != b && a.contains(['.', 'e']) => {
            (x - y).abs() <= 1e-9 * y.abs().max(1.0)
        }
        _ => a == b,
    };
    let plan = explain_request(node, request).await;
    assert_eq!(with.len(), without.len(), "{sql}\n{plan}");
    for (with, without) in with.iter().zip(&without) {
        assert!(with.iter().zip(without).all(agree), "{sql}\n{plan}\n{with:?}\n{without:?}");
    }
    plan
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_have_the_same_answers_with_summaries_and_without() {
    let node = farm().await;
    let mut questions = Questions(Env::simulated(1));
    let mut summarised = 0;
    for asked in 1..=2_000 {
        summarised += usize::from(check(&node, &questions.next()).await);
        if asked == 1_000 {
            node.ask("ALTER TABLE readings ADD COLUMN added DOUBLE").await.unwrap();
            node.ask("DELETE FROM readings WHERE ticks = 7 AND ts < '2026-10-20'").await.unwrap();
            assert!(check(&node, "SELECT count(added), avg(added), count(*) FROM readings").await);
        }
    }
    assert!(summarised > 1_000, "only {summarised} used summaries");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn summaries_are_used_however_the_question_is_put() {
    let node = farm().await;
    let buckets = [
        "date_trunc('hour', ts)",
        "date_bin(INTERVAL '6 hours', ts, TIMESTAMP '2026-01-01T01:00:00')",
        "date_bin(INTERVAL '5 minutes', ts)",
        "time_bucket('300.000s', ts)",
        "time_bucket('1 month', ts)",
        "time_bucket('1 day', ts, 'Europe/London')",
        "time_bucket('90 minutes', ts, 'Europe/London')",
        "time_bucket('2 hours', ts, 'America/New_York')",
        "time_bucket('45 minutes', ts, 'Australia/Lord_Howe')",
        "time_bucket('1 week', ts AT TIME ZONE 'Asia/Kathmandu')",
        "floor(extract(epoch FROM ts) / 3600) * 3600",
        "to_unixtime(ts) - to_unixtime(ts) % 86400",
        "to_unixtime(ts) % 86400 / 3600",
        "extract(dow FROM ts) IN (0, 6)",
        "extract(hour FROM ts AT TIME ZONE 'Europe/London')",
        "CAST(ts AT TIME ZONE 'Asia/Kathmandu' AS DATE)",
        "date_trunc('day', ts AT TIME ZONE 'Australia/Lord_Howe')",
        "date_trunc('day', ts - INTERVAL '6 hours')",
        "to_char(ts, '%Y-%m')",
        "CAST(ts AS TIME) < TIME '06:00:00'",
        "substr(CAST(ts AS VARCHAR), 1, 13)",
        "to_char(ts AT TIME ZONE 'Europe/London', 'YYYY-MM-DD HH24')",
        "date_trunc('day', ts AT TIME ZONE 'Europe/Madrid') AT TIME ZONE 'Europe/Madrid'",
        "CAST(ts AT TIME ZONE 'Europe/Madrid' + INTERVAL '1 day' AS DATE)",
        "CAST(ts AS DATE) + INTERVAL '6 hours'",
        "left(CAST(ts AT TIME ZONE 'Europe/London' AS VARCHAR), 10)",
        "extract(isoyear FROM ts) * 100 + extract(week FROM ts)",
        "date_trunc('day', ts + INTERVAL '1 month 6 hours')",
        "TRY_CAST(ts AS DATE)",
        "floor(extract(epoch FROM ts - TIMESTAMP '2026-10-04') / 86400)",
        "extract(day FROM ts - TIMESTAMP '2026-10-04T06:00:00')",
        "TIMESTAMP '2026-11-01' - ts < INTERVAL '8 days'",
        "mode",
    ];
    for bucket in buckets {
        let sql = format!("SELECT {bucket}, avg(moisture) FROM readings GROUP BY 1 ORDER BY 1");
        assert!(check(&node, &sql).await, "{sql}\n{}", explain(&node, &sql).await);
    }
    for latest in [
        "SELECT sensor, max(ts), last_value(moisture ORDER BY ts) FROM readings GROUP BY 1",
        "SELECT DISTINCT ON (sensor) * FROM readings WHERE moisture IS NOT NULL ORDER BY sensor, ts DESC",
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) AS n FROM readings) WHERE n = 1",
        "SELECT * FROM readings QUALIFY rank() OVER (PARTITION BY sensor ORDER BY ts DESC) = 1",
        "SELECT * FROM readings WHERE sensor = 's3' ORDER BY ts DESC LIMIT 1",
        "SELECT sensor, (array_agg(ticks ORDER BY ts DESC))[1], nth_value(depth, -1 ORDER BY ts) FROM readings GROUP BY 1",
        "SELECT DISTINCT sensor, field, first_value(ticks) OVER (PARTITION BY sensor ORDER BY ts DESC) FROM readings",
        "SELECT * FROM (SELECT *, max(ts) OVER (PARTITION BY sensor) AS t FROM readings) WHERE ts = t",
        "SELECT r.*, crop FROM readings r JOIN fields USING (field) JOIN (SELECT sensor, max(ts) AS t FROM readings WHERE field = 0 AND ticks IS NOT NULL GROUP BY 1) m ON r.sensor = m.sensor AND ts = t WHERE r.field = 0 AND ticks IS NOT NULL",
        "SELECT r.* FROM readings r JOIN (SELECT sensor, max(ts) AS t FROM readings GROUP BY 1) m ON r.sensor = m.sensor AND r.ts = m.t",
        "SELECT * FROM readings r WHERE ts = (SELECT max(ts) FROM readings WHERE sensor = r.sensor)",
    ] {
        check(&node, latest).await;
        let plan = explain(&node, latest).await;
        let scans = latest.matches("readings").count();
        assert_eq!(plan.matches(": latest rows").count(), scans, "{latest}\n{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn explain_says_what_was_used_and_why_the_rest_was_not() {
    let node = farm().await;
    let hourly = "SELECT date_trunc('hour', ts), field, avg(moisture) FROM readings
                  WHERE ts >= '2026-10-23T10:20:00' AND ts < '2026-11-05'";
    assert_eq!(
        explain(&node, &format!("{hourly} GROUP BY 1, 2")).await,
        "readings, 1 file: rollup by 15m [mode, field, sensor]\n\
         readings, 2 files: rollup by 1h [mode, field, sensor]\n\
         readings, 1 of those: raw in 1 ragged bucket of 1h\n\
         readings, 1 file: raw (it has no rollup fine enough)\n\
         readings, 2 files: raw (new or small, so not summarised)"
    );
    assert_eq!(
        explain(&node, &format!("{hourly} AND moisture < depth GROUP BY 1, 2")).await,
        "readings, 4 files: raw (depth varies from row to row)\n\
         readings, 2 files: raw (new or small, so not summarised)"
    );
    assert_eq!(
        explain(&node, "SELECT array_agg(moisture) FROM readings").await,
        "readings, 7 files: raw (array_agg(readings.moisture) needs every row)"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_case_still_guards_what_would_fail() {
    let node = farm().await;
    let sql =
        "SELECT sensor, sum(CASE WHEN field <> 0 THEN 100 / field END) FROM readings GROUP BY 1";
    assert!(check(&node, sql).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_summaries_cost_time_are_reported_and_come_back() {
    let node = farm().await;
    let summaries = node.bucket.list("summaries").await.unwrap();
    for (index, summary) in summaries.iter().enumerate() {
        match index % 2 {
            0 => node.bucket.put(&summary.key, "rubbish".into()).await.unwrap(),
            _ => node.bucket.delete(std::slice::from_ref(&summary.key)).await.unwrap(),
        }
    }
    let name = TableName::parse("readings").unwrap();
    let report = check::table(&node.bucket, &name, check::Depth::Contents).await.unwrap();
    assert!(report.damage.is_empty(), "{:?}", report.damage);
    assert_eq!(report.harmless.len(), summaries.len(), "{:?}", report.harmless);

    // Each asking is right, and has the summaries of the first file that failed it written again.
    for _ in 0..100 {
        assert!(check(&node, "SELECT sensor, avg(depth) FROM readings GROUP BY 1").await);
        let report = check::table(&node.bucket, &name, check::Depth::Contents).await.unwrap();
        assert!(report.damage.is_empty(), "{:?}", report.damage);
        if report.harmless.is_empty() {
            return;
        }
        node.bucket.env().sleep(std::time::Duration::from_millis(500)).await;
    }
    panic!("the summaries were not written again");
}

/// Each once failed only with summaries. The node would now answer without them, but not unnoticed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tests_that_are_never_null_and_outer_joins_on_time_can_be_rewritten() {
    let node = farm().await;
    for test in ["(field > 0) IS TRUE", "(field > 0) IS NOT FALSE", "mode IS DISTINCT FROM 'live'"]
    {
        let sql = format!("SELECT avg(moisture) FILTER (WHERE {test}) FROM readings");
        assert!(check(&node, &sql).await, "{sql}");
    }
    node.ask("CREATE TABLE events (began TIMESTAMP)").await.unwrap();
    node.ask("INSERT INTO events VALUES ('2026-10-02T00:00:10'), (NULL)").await.unwrap();
    for test in ["extract(year FROM ts) = 2026", "ts < '2026-10-03'"] {
        let sql =
            format!("SELECT count(began) FROM readings LEFT JOIN events ON ts = began AND {test}");
        assert_eq!(node.ask(&sql).await.unwrap(), ["1"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_small_part_of_the_query_comes_to_narrows_the_rest() {
    let node = farm().await;
    node.ask("CREATE TABLE seasons (name VARCHAR, began TIMESTAMP, ended TIMESTAMP)")
        .await
        .unwrap();
    node.ask(
        "INSERT INTO seasons VALUES ('wet', '2026-10-03T04:05:00', '2026-10-26'), ('dry', NULL, NULL)",
    )
    .await
    .unwrap();
    let newest = "SELECT max(ts) AS t FROM readings WHERE ts < '2030-01-01'";
    for narrowed in [
        format!("readings WHERE ts > ({newest}) - INTERVAL '2 days'"),
        format!("readings, ({newest}) AS newest WHERE ts > t - INTERVAL '2 days'"),
        "readings JOIN seasons ON ts BETWEEN began AND ended WHERE name = 'wet'".into(),
    ] {
        let sql = format!("SELECT field, avg(moisture), count(*) FROM {narrowed} GROUP BY 1");
        check(&node, &sql).await;
        let plan = explain(&node, &sql).await;
        assert!(plan.contains(": rollup") && !plan.contains("varies"), "{sql}\n{plan}");
    }
    // The filter on the field must still come before the division.
    let sql = "SELECT count(*) FROM readings r JOIN fields f ON 18 / r.field = f.area WHERE r.field <> 0 AND crop = 'oats'";
    assert_eq!(node.ask(sql).await.unwrap(), answer(&node, sql, true).await.unwrap().concat());

    let up_to = |last| format!("(SELECT max(value) FROM generate_series(0, {last}))");
    let sql =
        format!("SELECT count(*) FROM readings WHERE ticks BETWEEN {} AND {}", up_to(5), up_to(9));
    check(&node, &sql).await;

    let by_crop =
        "SELECT median(depth) FROM readings JOIN fields USING (field) WHERE crop = 'kale'";
    let plan = node.ask(&format!("EXPLAIN {by_crop}")).await.unwrap().concat();
    assert!(plan.contains("prune=field@1 = 0 OR field@1 = 1"), "{plan}");

    let sides =
        ["WHERE crop = 'kale'", "WHERE crop = 'oats'", "WHERE crop = 'none'", "WHERE area > 0"];
    for (side, join) in sides
        .into_iter()
        .flat_map(|side| ["INNER", "LEFT", "RIGHT", "FULL"].map(|join| (side, join)))
    {
        let fields = format!("(SELECT * FROM fields {side}) AS f");
        for from in [
            format!("readings AS r {join} JOIN {fields}"),
            format!("{fields} {join} JOIN readings AS r"),
        ] {
            let sql = format!(
                "SELECT r.field, crop, count(*), sum(area) FROM {from} ON r.field = f.field GROUP BY 1, 2"
            );
            check(&node, &sql).await;
        }
        for test in ["IN", "NOT IN"] {
            let sql = format!(
                "SELECT count(*) FROM readings WHERE field {test} (SELECT field FROM fields {side})"
            );
            check(&node, &sql).await;
        }
    }
    let below_limit =
        "SELECT count(*) FROM readings JOIN fields USING (field) WHERE moisture < area";
    let plan = node.ask(&format!("EXPLAIN {below_limit}")).await.unwrap().concat();
    assert!(plan.contains("< 9"), "{plan}");
    for join in ["INNER", "LEFT", "RIGHT", "FULL"] {
        for limit in
            ["moisture < area", "area >= moisture", "moisture > area", "r.field <= f.field"]
        {
            let from = format!("readings r {join} JOIN fields f ON r.field = f.field AND {limit}");
            check(&node, &format!("SELECT crop, count(*) FROM {from} GROUP BY 1")).await;
        }
    }
    for odd in [
        "SELECT began FROM seasons WHERE name = 'dry'",
        "SELECT began FROM seasons WHERE name = 'none'",
        "SELECT began FROM seasons",
    ] {
        let sql = format!("SELECT count(*), max(ts) - ({odd}) FROM readings WHERE ts > ({odd})");
        check(&node, &sql).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn units_pivots_and_counts_of_missing_values_come_from_summaries() {
    let node = farm().await;
    let asked = |aggregate: &str| {
        ["readings", "fields LEFT JOIN readings USING (field)"].map(|from| {
            format!("SELECT sensor, date_trunc('day', ts), {aggregate} FROM {from} GROUP BY 1, 2")
        })
    };
    for aggregate in [
        "avg(moisture * 1.8), min(moisture * 1.8 + 32), max(moisture * 1.8 + 32), count(*)",
        "sum(-moisture / 4), count(moisture * 2), stddev(depth * 2.5), var_pop(price / 2.0e0)",
        "stddev(price * 0.1), avg(price / 1.8), sum(ticks * 0.25 + field), max(ticks * 0.1)",
        "sum(price / 3), sum(ticks * CAST(0.5 AS DECIMAL(2, 1)))",
        "sum(ticks * 3 - field), sum(-ticks), avg(ticks * 0.5)",
        "sum(CASE WHEN field = 1 THEN moisture ELSE 0 END), avg(CASE mode WHEN 'test' THEN depth ELSE -1 END)",
        "avg(CASE WHEN extract(hour FROM ts) < 6 THEN ticks WHEN field = 2 THEN 7 END)",
        "sum(CASE WHEN moisture IS NULL THEN 1 ELSE 0 END), avg(CASE WHEN ticks IS NULL THEN 1.0 ELSE 0.0 END)",
        "count(*) FILTER (WHERE ticks IS NULL AND field = 1), sum(field) FILTER (WHERE moisture IS NOT NULL)",
        "sum(price * 4 - field), avg(price / 1000), sum(coalesce(price, 1)), max(price * 2)",
        "avg(CASE WHEN field = 1 THEN price ELSE 0 END), max(CASE WHEN field = 1 THEN price ELSE 0 END)",
        "min(round(moisture, 1)), max(depth * 2), max(CASE WHEN field = 1 THEN ticks ELSE 0 END)",
        "max(extract(epoch FROM ts)), min(TIMESTAMP '2027-01-01' - ts), min(CAST(ts AS TIME))",
        "avg(coalesce(moisture, 500)), sum(coalesce(ticks, 1))",
        "sum(moisture * field), sum(moisture / field)",
        "avg(moisture - 1e9), avg(moisture * 1.8 + 32), sum(100 - moisture / 4), count(moisture - 1)",
    ] {
        for sql in asked(aggregate) {
            assert!(check(&node, &sql).await, "{sql}\n{}", explain(&node, &sql).await);
        }
    }
    let below =
        "SELECT field, coalesce(ticks, 5) AS filled, ticks IS NULL AS is_missing FROM readings";
    for aggregate in ["count(filled), sum(filled)", "count(*) FILTER (WHERE is_missing)"] {
        let sql = format!(
            "SELECT crop, {aggregate} FROM fields LEFT JOIN ({below}) USING (field) GROUP BY 1"
        );
        check(&node, &sql).await;
    }
    for not_affine in [
        "avg(moisture * moisture)",
        "avg(1 / moisture)",
        "min(-1 * moisture)",
        "max(ticks * 2)",
        "sum(ticks / 2)",
        "avg(moisture - depth)",
        "avg(moisture - 1e9 + 1e9)",
        "avg(moisture * 1.8 - 1900)",
        "sum(260 - moisture / 4)",
        "count(moisture - 1001)",
        "var_pop(price / 2.0e0 + 1)",
        "avg((price - 32) / 1.8)",
        "avg(moisture - field * 500)",
        "avg((moisture - 1060) / field)",
        "avg(CASE WHEN moisture > 1050 THEN 1.0 ELSE 0.0 END)",
    ] {
        let [sql, _] = asked(not_affine);
        check(&node, &sql).await;
        let plan = explain(&node, &sql).await;
        let is_of_states = |line: &str| line.contains("rollup by") && !line.contains("histogram");
        assert!(!plan.lines().any(is_of_states), "{sql}\n{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flag_that_flickers_can_be_asked_about_without_a_cell_for_each_sensor() {
    let node = empty_farm().await;
    let flickering = "CASE WHEN n % 97 = 0 THEN 'suspect' WHEN n % 13 > 0 THEN 'good' END";
    node.ask(&format!(
        "INSERT INTO readings (ts, field, sensor, mode, moisture, ticks)
         SELECT to_timestamp(1790000000 + n / 12), n % 400 / 20, 's' || (n % 400), {flickering}, n % 71, n % 1009
         FROM generate_series(0, 600000) AS series(n)"
    ))
    .await
    .unwrap();
    compact_into(&node, None).await;
    for (filter, read) in
        [("mode = 'good'", "field, mode]"), ("sensor = 's1'", "field, mode, sensor]")]
    {
        let sql = format!(
            "SELECT date_trunc('hour', ts), field, avg(moisture) FROM readings WHERE {filter} GROUP BY 1, 2"
        );
        assert!(check(&node, &sql).await);
        let plan = explain(&node, &sql).await;
        assert!(plan.ends_with(read), "{filter}: {plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn silence_status_and_periods_come_from_summaries() {
    let node = farm().await;
    for statement in [
        "CREATE TABLE sensors (sensor VARCHAR)",
        "INSERT INTO sensors VALUES ('s0'), ('s7'), ('lost'), ('never'), (NULL)",
        "CREATE TABLE stages (field INT, stage VARCHAR, began TIMESTAMP, ended TIMESTAMP)",
        "INSERT INTO stages VALUES (0, 'sown', '2026-10-02T00:00:00', '2026-10-04T07:13:20'),
           (0, 'up', '2026-10-04T07:13:20', '2026-10-25T01:00:00.25'), (2, 'up', '2026-10-24', NULL),
           (1, 'ripe', '2026-10-03', '2026-11-01'), (1, 'none', '2026-09-01', '2026-09-02')",
    ] {
        node.ask(statement).await.unwrap();
    }
    let mut questions = Vec::new();
    for recent in [
        "ts > '2026-10-24T03:04:05'",
        "ts BETWEEN '2026-10-03' AND '2026-10-26' AND moisture IS NOT NULL",
    ] {
        let heard = format!("SELECT sensor FROM readings WHERE {recent}");
        questions.extend([
            format!("SELECT * FROM sensors s WHERE NOT EXISTS ({heard} AND sensor = s.sensor)"),
            format!("SELECT * FROM sensors WHERE sensor NOT IN ({heard})"),
            format!("SELECT * FROM sensors WHERE sensor IN ({heard}) OR sensor = 'never'"),
            format!("SELECT sensor FROM sensors EXCEPT {heard}"),
            format!("SELECT s.* FROM sensors s LEFT JOIN readings r ON r.sensor = s.sensor AND {recent} WHERE r.sensor IS NULL"),
            format!("SELECT field, min(ts), last_value(ticks ORDER BY ts, sensor), count(*) FROM readings WHERE {recent} GROUP BY 1"),
        ]);
    }
    for join in ["INNER", "LEFT", "RIGHT", "FULL"] {
        for during in ["ts >= began AND ts < ended", "ts BETWEEN began AND ended", "began < ts"] {
            questions.push(format!(
                "SELECT s.field, stage, count(*), count(ts), avg(depth) FROM stages s
                 {join} JOIN readings r ON r.field = s.field AND {during} GROUP BY 1, 2"
            ));
        }
    }
    questions.extend([
        "SELECT first_value(ticks ORDER BY ts DESC NULLS LAST, sensor), avg(depth) FROM readings".into(),
        "SELECT sensor, date_trunc('day', ts), count(*) FROM readings WHERE moisture IS NULL GROUP BY 1, 2".into(),
        "SELECT crop, count(*) FROM fields LEFT JOIN readings USING (field) WHERE ticks IS NULL GROUP BY 1".into(),
        "SELECT value, avg(depth) FROM generate_series(TIMESTAMP '2026-10-01', TIMESTAMP '2026-11-01', INTERVAL '1 day')
         LEFT JOIN readings ON ts >= value AND ts < value + INTERVAL '1 day' GROUP BY 1".into(),
    ]);
    for sql in questions {
        assert!(check(&node, &sql).await, "{sql}\n{}", explain(&node, &sql).await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_test_for_null_is_free_in_files_that_have_none() {
    let node = empty_farm().await;
    for (day, depth) in [(1, "n % 100"), (2, "nullif(n % 100, 7)"), (3, "n % 100")] {
        let rows = readings(&format!("2026-10-0{day}T00:00:00"), 3.0, 24_000);
        node.ask(&rows.replace("CAST(n % 100 /", &format!("CAST({depth} /"))).await.unwrap();
        compact_into(&node, None).await;
    }
    for (sql, read) in [
        (
            "SELECT field, avg(moisture), count(*) FROM readings WHERE depth IS NOT NULL GROUP BY 1",
            "1 file: raw (depth is NULL in some rows)",
        ),
        // Latest rows would leave the same file raw, and a search by sensor reads less than that.
        (
            "SELECT DISTINCT ON (sensor) * FROM readings WHERE depth IS NOT NULL AND moisture IS NOT NULL ORDER BY sensor, ts DESC",
            "3 files: rollups find the first or last rows",
        ),
    ] {
        assert!(check(&node, sql).await, "{sql}");
        let plan = explain(&node, sql).await;
        assert!(plan.contains(read), "{sql}\n{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_range_of_time_rules_files_out_however_it_is_put() {
    let node = farm().await;
    for (range, files) in [
        ("TIMESTAMP '2026-11-02T07:00:00' - ts < INTERVAL '5 minutes'", 3),
        ("extract(epoch FROM ts) BETWEEN 1790900000 AND 1790900300", 3),
        ("date_trunc('minute', ts) = '2026-10-02T10:00:00'", 3),
        ("CAST(ts AT TIME ZONE 'Europe/London' AS DATE) = '2026-10-25'", 4),
    ] {
        let sql = format!("SELECT * FROM readings WHERE {range}");
        check(&node, &sql).await;
        let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat();
        let read: u32 = plan.split("files=").nth(1).unwrap()[..1].parse().unwrap();
        assert!(read <= files, "{sql}\n{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readings_on_the_quarter_hour_can_be_grouped_by_their_own_time() {
    let node = empty_farm().await;
    for (start, stray) in [(1_791_590_400, 0), (1_791_763_200, 1)] {
        node.ask(&format!(
            "INSERT INTO readings (ts, field, sensor, moisture)
             SELECT to_timestamp({start} + n / 500 * 900 + n / 59999 * {stray}), n % 2, 's' || (n % 500), n % 71
             FROM generate_series(0, 59999) AS series(n)"
        ))
        .await
        .unwrap();
        compact_into(&node, None).await;
    }
    let sql = "SELECT ts, field, sum(moisture) FROM readings WHERE ts > '2026-10-10T03:00:00' GROUP BY 1, 2";
    assert!(check(&node, sql).await);
    assert!(explain(&node, sql).await.ends_with("1 file: raw (it has no rollup fine enough)"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_product_of_time_that_wraps_is_not_taken_to_rise() {
    let node = farm().await;
    for factors in ["1000", "1000 * 1000 * 1000", "1000 * 1000 * 1000 * -1000"] {
        let test = format!("CAST(ts AS BIGINT) * {factors} > 0");
        check(&node, &format!("SELECT count(*) FROM readings WHERE {test}")).await;
        check(&node, &format!("SELECT {test}, count(*) FROM readings GROUP BY 1")).await;
    }
    let by_millis = "SELECT to_unixtime(ts) / 900 * 900 * 1000, count(*) FROM readings GROUP BY 1";
    assert!(check(&node, by_millis).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_changes_of_the_clocks_in_one_file_do_not_cancel_out() {
    let node = empty_farm().await;
    node.ask(&readings("2026-10-25T00:40:00", 600.0, 24_000)).await.unwrap();
    let in_the_repeated_hour = "INSERT INTO readings (ts, sensor, ticks)
        VALUES ('2026-10-25T00:45:00', 'x', 1), ('2026-10-25T01:10:00', 'x', 2)";
    node.ask(in_the_repeated_hour).await.unwrap();
    compact_into(&node, None).await;
    let sql = "SELECT sensor, last_value(ticks ORDER BY ts) FROM readings
        WHERE to_local_time(ts AT TIME ZONE 'Europe/London') >= '2026-10-25T01:30:00' GROUP BY 1";
    let rows = answer(&node, sql, false).await.unwrap();
    assert!(rows.contains(&vec!["x".into(), "1".into()]), "{rows:?}");
}
