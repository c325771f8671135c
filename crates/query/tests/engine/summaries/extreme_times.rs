//! Rollups that keep the times of their extremes must pick the row that raw rows would, and so must
//! latest rows under a valid range.

use super::packs::pack;
use super::{check, compact_into, explain};
use crate::{Node, store};

/// Nine days of six sensors. `battery` never repeats and has an error code. `frost` has ties, both zeros at
/// its extremes, NULLs, a NaN, and a sensor with no value. No double can tell the `ticks` apart.
async fn farm() -> Node {
    let node = Node::start(&store());
    let create = "CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR,
                    battery DOUBLE, frost REAL, ticks BIGINT)
                  WITH (time_column = 'ts', series = 'field,sensor')";
    node.ask(create).await.unwrap();
    // The first days are before 1970.
    for day in -3..6 {
        let insert = format!(
            "INSERT INTO readings
             SELECT to_timestamp_seconds({day} * 86400 + n * 3), n % 2, 's' || (n % 6),
               CASE WHEN m % 4001 = 7 OR (n > 28780 AND n % 3 = 0) THEN -999 ELSE 3.5 + sin(m) / 2 END,
               CASE WHEN n % 6 = 5 OR m % 1013 = 0 THEN NULL
                    WHEN m = 100000 THEN CAST('NaN' AS DOUBLE)
                    WHEN m * 7919 % 53 < 2 THEN round(sin(m) / 4)
                    ELSE m * 7919 % 53 * (n % 2 - 0.5e0) / 16 END,
               9100000000000000000 + m * 104729 % 997
             FROM (SELECT n, n + ({day} + 3) * 28800 AS m FROM generate_series(0, 28799) AS series(n))"
        );
        node.ask(&insert).await.unwrap();
        compact_into(&node, Some(day * 24..day * 24 + 24)).await;
    }
    pack(&node).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_row_with_an_extreme_comes_from_cells_only_where_that_is_exact() {
    let node = farm().await;
    let uses_times = async |group: &str, reading: &str, filter: &str, order: &str| {
        let sql = format!(
            "SELECT DISTINCT ON ({group}) {group}, ts, 'is ' || {reading} FROM readings
             WHERE {filter} ORDER BY {group}, {reading} {order}"
        );
        check(&node, &sql).await;
        explain(&node, &sql).await.contains(&format!("the times of the extremes of {reading}"))
    };
    for reading in ["battery", "frost", "ticks"] {
        for order in ["ASC NULLS LAST, ts", "DESC NULLS LAST, ts"] {
            for (group, filter) in [
                ("sensor", "true"),
                ("field", "ts >= '1969-12-30T05:06:07' AND ts < '1970-01-05T01:02:03'"),
                ("CAST(ts AS DATE)", "sensor IN ('s0', 's2')"),
                ("sensor, CAST(ts AS DATE)", "true"),
            ] {
                assert!(
                    uses_times(group, reading, filter, order).await,
                    "{reading} {order} {filter}"
                );
            }
        }
    }
    for (reading, filter, order, expected) in [
        ("battery", "battery > 0", ", ts", true),
        ("battery", "battery < 3.2", ", ts", true),
        ("battery", "battery > 3.2", ", ts", false),
        ("battery", "battery < 3.2", "DESC, ts", false),
        ("battery", "true", "DESC NULLS FIRST, ts", true),
        ("battery", "frost > 0", ", ts", false),
        ("frost", "true", ", ts DESC", false),
        ("frost", "true", "DESC NULLS FIRST, ts", false),
        ("frost", "frost IS NOT NULL", "DESC NULLS FIRST, ts", true),
        ("frost", "frost IS NULL", ", ts", false),
        ("frost", "frost <> 0", ", ts", false),
        ("frost", "true", ", battery, ts", false),
    ] {
        let used = uses_times("sensor", reading, filter, order).await;
        assert_eq!(used, expected, "{reading} {order} where {filter}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_of_the_rows_that_join_their_groups_extreme_comes_from_cells_only_where_that_is_exact()
{
    let node = farm().await;
    for statement in [
        "CREATE TABLE fields (field INT, crop VARCHAR)",
        "INSERT INTO fields VALUES (0, 'kale'), (0, 'leek'), (1, 'leek'), (NULL, 'kale')",
        // Late rows that tie with an extreme, beat it, or have no time or no field.
        "INSERT INTO readings VALUES ('1969-12-28', 0, 's0', -999, -1.625, 0), (NULL, 1, 's1', -999, -7, 0),
           ('1970-01-02', NULL, 's9', 9, 'NaN', NULL), ('1970-01-03', 2, 's8', NULL, NULL, NULL)",
    ] {
        node.ask(statement).await.unwrap();
    }
    let uses_times = async |sql: &str| {
        check(&node, sql).await;
        explain(&node, sql).await.contains("the times of the extremes")
    };
    let range = "ts >= '1969-12-30T05:06:07' AND ts < '1970-01-05T01:02:03'";
    for reading in ["battery", "frost", "ticks"] {
        for (extreme, key, filter) in [
            ("min", "field", range),
            ("max", "field", "true"),
            ("min", "sensor", "true"),
            ("max", "sensor", range),
        ] {
            let sql = format!(
                "SELECT r.{key}, {reading}, min(ts) FROM readings r JOIN
                   (SELECT {key}, {extreme}({reading}) AS it FROM readings WHERE {filter} GROUP BY 1) m
                 ON r.{key} = m.{key} AND {reading} = it WHERE {filter} GROUP BY 1, 2"
            );
            assert!(uses_times(&sql).await, "{sql}");
        }
    }
    let (both, kale) =
        ("r.field = m.field AND frost = low", "SELECT field FROM fields WHERE crop = 'kale'");
    for (asked, theirs, on, ours, expected) in [
        ("min(ts), min(frost)", "true", both, "true", true),
        ("first_value(sensor ORDER BY ts, sensor)", "true", both, "true", true),
        ("min(ts)", "true", both, "sensor <> 's1' AND ts > '1970-01-01'", true),
        ("min(ts)", &format!("field IN ({kale})"), both, "true", true),
        ("min(ts)", "true", &format!("{both} JOIN fields f ON f.field = r.field"), "true", true),
        ("min(ts)", "frost > -1", both, "true", false),
        ("min(ts)", "sensor <> 's1'", both, "true", false),
        ("min(ts)", "ts < '1969-12-29T00:01:00'", both, "true", false),
        ("min(ts)", &format!("ticks % 900 IN ({kale})"), both, "true", false),
        ("min(ts)", "true", "r.field = 1 - m.field AND frost = low", "true", false),
        ("min(ts)", "true", "frost = low", "true", false),
        ("min(ts), count(*)", "true", both, "true", false),
        ("max(ts)", "true", both, "true", false),
    ] {
        let sql = format!(
            "SELECT r.field, low, {asked} FROM readings r JOIN
               (SELECT field, min(frost) AS low FROM readings WHERE {theirs} GROUP BY 1) m
             ON {on} WHERE {ours} GROUP BY 1, 2"
        );
        assert_eq!(uses_times(&sql).await, expected, "{sql}");
    }
    let daily = "SELECT ts::date, min(ts) FROM readings
                 WHERE (ts::date, ticks) IN (SELECT ts::date, max(ticks) FROM readings GROUP BY 1) GROUP BY 1";
    assert!(uses_times(daily).await);
    node.ask("DELETE FROM readings WHERE ts::date = '1970-01-02' AND ticks % 1000 > 990")
        .await
        .unwrap();
    check(&node, daily).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_row_in_a_valid_range_is_among_the_latest_rows() {
    let node = farm().await;
    for (filter, expected) in [
        ("battery BETWEEN 0 AND 5", true),
        ("battery <> -999 AND battery IS NOT NULL", true),
        ("battery < 0", true),
        ("battery < 0 AND ts < '1970-01-06'", true),
        ("battery > 0 AND ts < '1970-01-06'", true),
        ("battery < 3.01", false),
        ("battery > 0 AND frost IS NOT NULL", false),
        ("battery > 0 AND frost > -100", false),
        ("frost IS NULL", false),
        ("frost IS NULL OR frost < -100", false),
    ] {
        let sql = format!(
            "SELECT DISTINCT ON (sensor) * FROM readings WHERE {filter} ORDER BY sensor, ts DESC"
        );
        check(&node, &sql).await;
        assert_eq!(explain(&node, &sql).await.contains("latest rows, packed"), expected, "{sql}");
    }
    let pair = "SELECT sensor, last_value(ts ORDER BY ts) FILTER (WHERE frost IS NOT NULL)
                FROM readings WHERE battery < 0 GROUP BY 1";
    check(&node, pair).await;
    assert!(!explain(&node, pair).await.contains("latest rows"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_fields_extremes_are_not_searched_for_just_because_sparse_files_lack_their_times() {
    let node = Node::start(&store());
    let create = "CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR, battery DOUBLE)
                  WITH (time_column = 'ts', series = 'field,sensor')";
    node.ask(create).await.unwrap();
    for (first_day, days, step_s) in [(20_000, 10, 3_600), (20_010, 1, 300)] {
        let insert = format!(
            "INSERT INTO readings
             SELECT to_timestamp_seconds({first_day} * 86400 + step + 1), n % 20, 's' || n, 3.5 + sin(n + step) / 2
             FROM generate_series(0, 199) AS sensors(n), generate_series(0, {days} * 86400 - 1, {step_s}) AS steps(step)"
        );
        node.ask(&insert).await.unwrap();
        compact_into(&node, None).await;
    }
    let sql = "SELECT DISTINCT ON (sensor) sensor, ts, battery FROM readings WHERE field = 7
               ORDER BY sensor, battery, ts";
    check(&node, sql).await;
    let plan = explain(&node, sql).await;
    assert!(plan.contains("the times of the extremes") && plan.contains("1 file: raw"), "{plan}");
}
