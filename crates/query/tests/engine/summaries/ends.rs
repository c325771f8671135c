//! The first or last few rows of each group are found by rollups, and are the same rows.

use super::{check, compact_into, empty_farm, explain, farm};
use crate::Node;

async fn check_found(node: &Node, sql: &str) {
    check(node, sql).await;
    let plan = explain(node, sql).await;
    assert!(plan.contains("rollups find the first or last rows"), "{sql}\n{plan}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_rows_and_the_last_of_each_day_are_found_by_rollups() {
    let node = farm().await;
    for sql in [
        "SELECT sensor, first_value(ticks ORDER BY ts) FROM readings GROUP BY 1",
        "SELECT sensor, last_value(price ORDER BY ts) - first_value(price ORDER BY ts), count(*) FROM readings
         WHERE ts >= '2026-10-03T04:05:06' AND ts < '2026-11-01T01:02:03' GROUP BY 1",
        "SELECT sensor, CAST(ts AS DATE), last_value(moisture ORDER BY ts) FROM readings GROUP BY 1, 2",
        "SELECT sensor, first_value(moisture ORDER BY ts) FROM readings WHERE moisture IS NOT NULL GROUP BY 1",
        "SELECT * FROM readings WHERE ticks IS NOT NULL
         QUALIFY row_number() OVER (PARTITION BY sensor, CAST(ts AS DATE) ORDER BY ts DESC) <= 2",
        "SELECT DISTINCT ON (sensor) * FROM readings ORDER BY sensor, ts NULLS FIRST",
        "SELECT * FROM readings r WHERE ts = (SELECT min(ts) FROM readings WHERE sensor = r.sensor)",
        "SELECT * FROM readings QUALIFY row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) <= 3",
        "SELECT * FROM readings WHERE sensor = 's3' ORDER BY ts DESC LIMIT 100",
        "SELECT * FROM readings WHERE field = 1 QUALIFY row_number() OVER (ORDER BY ts, sensor) < 9",
        "SELECT ts, sensor, crop FROM fields LEFT JOIN readings USING (field)
         QUALIFY rank() OVER (PARTITION BY crop ORDER BY ts) < 500",
    ] {
        check_found(&node, sql).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_row_that_meets_any_condition_is_found_by_looking_further_and_further_back() {
    let node = farm().await;
    let last = |condition: &str| {
        format!(
            "SELECT DISTINCT ON (sensor) * FROM readings WHERE {condition} ORDER BY sensor, ts DESC"
        )
    };
    let conditions =
        ["price < depth", "ticks * depth < 30", "moisture - depth > 1100 AND ticks IS NOT NULL"];
    for condition in conditions {
        check_found(&node, &last(condition)).await;
        let ends = "arg_max(price, ts), arg_min(price, ts)";
        let sql = format!(
            "SELECT sensor, {ends} FROM readings WHERE price > -49 AND {condition} GROUP BY 1"
        );
        check(&node, &sql).await;
    }
    let never = explain(&node, &last("moisture > depth")).await;
    assert!(never.contains("for the few series"), "{never}");
    check(&node, &last("moisture > depth")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_few_rows_are_found_when_they_are_far_apart() {
    let node = empty_farm().await;
    // Each sensor is busy all morning. After that `s0` sends one row, and `s1` two at one time.
    for statement in [
        "INSERT INTO readings (ts, sensor, ticks)
         SELECT to_timestamp(1791590400 + n / 3), 's' || (n % 3), n FROM generate_series(0, 90000) AS series(n)",
        "INSERT INTO readings (ts, sensor, ticks) VALUES
         ('2026-10-10T20:00:00', 's0', 1), ('2026-10-12T23:00:00', 's1', 2), ('2026-10-12T23:00:00', 's1', 3)",
    ] {
        node.ask(statement).await.unwrap();
    }
    compact_into(&node, None).await;
    for rows in [2, 3, 50] {
        let rank = "rank() OVER (PARTITION BY sensor ORDER BY ts DESC)";
        check_found(&node, &format!("SELECT *, {rank} AS n FROM readings QUALIFY n <= {rows}"))
            .await;
    }
}
