//! Windows, `DISTINCT` and counts in roundabout forms have the answers of raw rows, and come from summaries.

use apiary_query::Request;

use super::{check_request, compact_into, empty_farm, readings, values};
use crate::Node;

/// Six days, on one of which the clocks change. Some rows came late, and some twice.
async fn farm() -> Node {
    let mut node = empty_farm().await;
    for day in 21..27 {
        node.must(&readings(&format!("2026-10-{day}T00:00:00"), 2.0, 43_000)).await;
        node.must(&format!(
            "INSERT INTO readings SELECT * FROM readings WHERE ts >= '2026-10-{day}' AND ticks % 7 = 0"
        ))
        .await;
        compact_into(&node, None).await;
    }
    node.must(&readings("2026-10-21T00:00:00.5", 2_000.0, 200)).await;
    node.must("INSERT INTO readings (ts, sensor, moisture) VALUES ('2026-10-22', 'once', 3)").await;
    node.engine = node.engine.clone().searching_above(0);
    node
}

/// Checks the answer, and says whether no summarised file is read whole.
async fn is_light(node: &Node, sql: &str) -> bool {
    let plan = check_request(node, Request { sql: sql.into(), ..Request::default() }).await;
    assert!(!plan.is_empty(), "{sql}");
    !plan.lines().any(|it| it.contains(": raw (") && !it.contains("new or small"))
}

/// Checks each of `questions` about rows that are chosen and grouped in several ways, and whether it is light.
async fn check_all(questions: &[(&str, bool)]) {
    let node = farm().await;
    let ways = [
        ("readings", "sensor"),
        ("(SELECT * FROM readings WHERE field = 1 AND ts < '2026-10-25T07:13:01')", "sensor"),
        (
            "(SELECT *, sensor || (ts AT TIME ZONE 'Europe/London')::date AS day FROM readings)",
            "day",
        ),
    ];
    let asked =
        |sql: &str, (rows, key): (&str, &str)| sql.replace("$rows", rows).replace("$key", key);
    let mut wrong = Vec::new();
    for &(sql, is_meant_to_be) in questions {
        if is_light(&node, &asked(sql, ways[0])).await != is_meant_to_be {
            wrong.push(sql);
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    for (sql, _) in questions {
        is_light(&node, &asked(sql, ways[1])).await;
    }
    node.must("INSERT INTO readings (field, sensor, moisture) VALUES (1, 's1', 7)").await;
    for (sql, _) in questions {
        is_light(&node, &asked(sql, ways[0])).await;
        is_light(&node, &asked(sql, ways[2])).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn windows_that_leave_a_row_for_each_partition_are_aggregates() {
    let numbered = "(SELECT *, row_number() OVER (PARTITION BY $key ORDER BY ts) AS a,
        row_number() OVER (PARTITION BY $key ORDER BY moisture DESC NULLS LAST, ts) AS z FROM $rows)";
    let picks = "max(CASE WHEN a = 1 THEN depth END), min(ts) FILTER (WHERE z = 1)";
    // A sensor without moisture would have its first row first in both, and of two such twins each window may take either.
    let apart = numbered.replace("NULLS LAST, ts)", "NULLS LAST, ts DESC)");
    check_all(&[
        (
            "SELECT DISTINCT $key, first_value(depth) OVER (PARTITION BY $key ORDER BY ts),
               first_value(depth) OVER (PARTITION BY $key ORDER BY ts DESC), count(*) OVER (PARTITION BY $key) FROM $rows",
            true,
        ),
        (
            "SELECT DISTINCT last_value(ts) OVER (PARTITION BY $key ORDER BY moisture, ts DESC
               ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM $rows WHERE moisture IS NOT NULL",
            true,
        ),
        ("SELECT DISTINCT ts::date, max(depth) OVER (PARTITION BY $key, ts::date) FROM $rows", true),
        ("SELECT DISTINCT $key, last_value(depth) OVER (PARTITION BY $key ORDER BY ts) FROM $rows", false),
        ("SELECT DISTINCT price, first_value(ts) OVER (PARTITION BY $key ORDER BY depth, ts) FROM $rows", false),
        (&format!("SELECT $key, {picks}, count(*) FROM {numbered} GROUP BY 1"), true),
        (&format!("SELECT $key, {picks} FROM {numbered} WHERE a = 1 OR z = 1 GROUP BY 1"), true),
        (&format!("SELECT $key, {picks} FROM {apart} WHERE a = 1 OR z = 9 GROUP BY 1"), false),
        (&format!("SELECT $key, {picks}, max(ts) FROM {numbered} WHERE a = 1 OR z = 1 GROUP BY 1"), false),
        (&format!("SELECT mode, {picks} FROM {numbered} GROUP BY 1"), false),
        ("SELECT $key, (array_agg(ts ORDER BY moisture NULLS LAST, ts))[1], min(moisture) FROM $rows GROUP BY 1", true),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_limit_on_a_window_is_seen_however_it_is_put() {
    let number = "row_number() OVER (PARTITION BY $key ORDER BY ts DESC)";
    let (lag, lead) =
        ["lag", "lead"].map(|it| format!("{it}(ts) OVER (PARTITION BY $key ORDER BY ts)")).into();
    let ranked = "SELECT ts, sensor, moisture, rank() OVER (ORDER BY moisture) AS r FROM $rows";
    check_all(&[
        (&format!("SELECT sensor, ts, depth FROM $rows QUALIFY {number} IN (1, 2)"), true),
        (&format!("SELECT sensor, ts, depth FROM $rows QUALIFY {number} IN (2, 3, 5, 8)"), true),
        (&format!("SELECT sensor, ts FROM $rows QUALIFY {number} = 1 OR depth > 24.7 AND {number} < 900"), false),
        (&format!("SELECT sensor, ts, depth FROM $rows QUALIFY {lead} IS NULL"), true),
        (&format!("SELECT sensor, ts, depth FROM $rows QUALIFY {lag} IS NULL"), true),
        ("SELECT count(*) FROM (SELECT 1 FROM $rows QUALIFY lead(moisture) OVER (PARTITION BY $key ORDER BY ts) IS NULL)", false),
        (&format!("SELECT sensor, ts, {lag} <= ts FROM $rows QUALIFY {number} <= 2"), true),
        (&format!("{ranked} ORDER BY r, ts, sensor LIMIT 9"), true),
        (&format!("{ranked} ORDER BY moisture, ts, sensor LIMIT 9 OFFSET 2"), true),
        (&format!("{ranked} ORDER BY r DESC, ts, sensor LIMIT 9"), false),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_reading_knows_the_one_before() {
    let node = super::farm().await;
    let sql = "SELECT sensor, ts, ts - lag(ts) OVER w, lag(depth, 3, -1) OVER w, lead(ticks) OVER w FROM readings
               WINDOW w AS (PARTITION BY sensor ORDER BY ts)
               QUALIFY row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) <= 2";
    assert!(is_light(&node, sql).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_rows_are_left_in_only_where_they_change_nothing() {
    let clean = "(SELECT DISTINCT * FROM $rows)";
    let top = "ORDER BY moisture NULLS LAST, ts";
    check_all(&[
        (&format!("SELECT $key, min(moisture), max(ts), count(DISTINCT mode) FROM {clean} GROUP BY 1"), true),
        (&format!("SELECT crop, max(depth) FROM {clean} r JOIN fields USING (field) GROUP BY 1"), true),
        (&format!("SELECT $key, max(ts), count(*) FROM {clean} GROUP BY 1"), false),
        (&format!("SELECT DISTINCT ON ($key) ts, depth FROM {clean} ORDER BY $key, ts DESC"), true),
        (&format!("SELECT ts, depth FROM {clean} QUALIFY row_number() OVER (PARTITION BY $key ORDER BY ts) = 1"), true),
        (&format!("SELECT ts, depth FROM {clean} QUALIFY row_number() OVER (PARTITION BY $key ORDER BY ts) < 4"), false),
        (&format!("SELECT DISTINCT ts, sensor, moisture FROM $rows {top}, sensor LIMIT 5"), true),
        (&format!("SELECT DISTINCT ts, moisture FROM $rows {top} LIMIT 3"), true),
        (&format!("SELECT DISTINCT moisture, ts, sensor, crop FROM $rows r JOIN fields USING (field) WHERE area < 1 {top}, sensor LIMIT 4"), true),
        (&format!("SELECT ts, sensor, moisture FROM {clean} QUALIFY row_number() OVER ({top}, sensor) <= 4"), true),
        (&format!("SELECT ts, sensor FROM {clean} QUALIFY rank() OVER (PARTITION BY $key {top}) <= 2 AND sensor = 's1'"), true),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whether_a_count_is_zero_is_told_by_an_extreme() {
    let node = values::farm().await;
    let counts = [
        "count(*) FILTER (WHERE moisture > 6.2)",
        "count(CASE WHEN moisture <= -0e0 THEN 1 END)",
        "sum(CASE WHEN depth < 10.1 THEN 1 ELSE 0 END)",
        "count(*) FILTER (WHERE ts > '2026-10-25T23:59:50')",
        "count(ts)",
        "count(*)",
    ];
    for count in counts {
        for (test, is_enough) in [("= 0", true), ("> 0", true), (">= 1", true), ("> 1", false)] {
            let grouped = format!("SELECT sensor FROM readings GROUP BY 1 HAVING {count} {test}");
            let plan = format!("{:?}", node.ask(&format!("EXPLAIN {grouped}")).await.unwrap());
            assert_eq!(!plan.contains("rows{}"), is_enough, "{grouped}\n{plan}");
            let whole = |rows| {
                format!("SELECT min(ticks) FROM readings WHERE {rows} HAVING {count} {test}")
            };
            for sql in [grouped, whole("sensor = 's7'"), whole("sensor = 'none'")] {
                is_light(&node, &sql).await;
            }
        }
    }
    let sql = "SELECT sensor, max((moisture > 6.2)::int), min((depth < 12)::int) FROM readings GROUP BY 1";
    is_light(&node, sql).await;
    let sql = "SELECT sensor, max((moisture < -2.1)::int) FROM readings GROUP BY 1".into();
    let plan =
        check_request(&node, Request { sql, without_histograms: true, ..Request::default() }).await;
    assert!(!plan.contains("varies"), "{plan}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_value_that_is_no_error_code_is_among_the_latest_rows() {
    let node = values::farm().await;
    for clean in [
        "nullif(moisture, -999)",
        "CASE WHEN moisture < -100 THEN NULL ELSE moisture END",
        "CASE WHEN moisture BETWEEN -100 AND 100 THEN moisture END",
    ] {
        for sql in [
            format!("SELECT sensor, max(ts), max_by({clean}, ts) FROM readings GROUP BY 1"),
            format!(
                "SELECT DISTINCT ON (sensor) * FROM readings WHERE {clean} IS NOT NULL ORDER BY sensor, ts DESC"
            ),
        ] {
            let plan =
                check_request(&node, Request { sql: sql.clone(), ..Request::default() }).await;
            assert!(plan.contains("latest rows"), "{sql}\n{plan}");
        }
        is_light(
            &node,
            &format!("SELECT sensor, count({clean}), min({clean}) FROM readings GROUP BY 1"),
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn differences_of_dates_and_numbered_steps_are_buckets() {
    let node = farm().await;
    for bucket in [
        "date_diff('day', TIMESTAMP '2026-10-23 07:00', ts)",
        "date_diff('hour', ts, TIMESTAMP '2026-10-23 07:00')",
        "epoch_ms(ts) / 3600000",
        "width_bucket(extract(epoch FROM ts), 1792540800, 1792886400, 8)",
    ] {
        let sql = format!("SELECT {bucket}, count(*), max(depth) FROM readings GROUP BY 1");
        assert!(is_light(&node, &sql).await, "{sql}");
        let time_zone = apiary_query::TimeZone::parse("Europe/London").unwrap();
        check_request(&node, Request { sql, time_zone, ..Request::default() }).await;
    }
}
