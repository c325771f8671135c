//! Sums of a reading and an offset come from rollups only where the two cannot cancel.

use apiary_query::Request;

use super::{check_request, compact_into, empty_farm};
use crate::Node;

/// Moisture is between 20 and 30 and never repeats, but for NULLs, an error code, and `s0`, which is stuck at 20.1.
async fn farm() -> Node {
    let node = empty_farm().await;
    let rows = |first: u64, count: u64| {
        format!(
            "INSERT INTO readings (ts, field, sensor, moisture, depth)
             SELECT to_timestamp_seconds(1790000000 + n / 8), n % 2, 's' || (n % 8),
               CASE WHEN n % 8 = 0 THEN 20.1 WHEN n % 211 = 0 THEN NULL WHEN n % 401 = 0 THEN -999
                    ELSE 25 + 5 * sin(n) END, cos(n)
             FROM generate_series({first}, {first} + {count} - 1) AS series(n)"
        )
    };
    node.ask(&rows(0, 120_000)).await.unwrap();
    compact_into(&node, None).await;
    for statement in [
        &rows(120_000, 500),
        "CREATE TABLE probes (sensor VARCHAR, cm INT, bias DOUBLE, target DOUBLE, wild DOUBLE)",
        "INSERT INTO probes VALUES ('s0', 10, -1, 20.1, 1), ('s1', 10, 0.25, 3, 'NaN'), ('s2', 30, NULL, 99, 0),
           ('s3', 30, 1, NULL, 'inf'), ('s3', 10, 0, 0, 0), ('s9', 60, 0.5, 0, 0)",
    ] {
        node.ask(statement).await.unwrap();
    }
    node
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_offset_uses_rollups_exactly_where_it_is_clear_of_the_readings() {
    let node = farm().await;
    for (aggregates, uses_rollups) in [
        ("avg(moisture + bias), count(moisture + bias), count(*)", true),
        ("avg(CASE WHEN cm = 10 THEN moisture + bias END), avg(depth)", true),
        (
            "avg(moisture + bias) FILTER (WHERE cm = 10), sum(moisture + bias) FILTER (WHERE cm = 30)",
            true,
        ),
        ("sum(bias - moisture / 4), sum((moisture - 3) * cm)", true),
        ("avg(moisture * 1.8 + 32), avg(moisture + cm), sum(moisture + field)", true),
        (
            "sum(CASE cm WHEN 10 THEN moisture * bias END), max(CASE cm WHEN 30 THEN depth END)",
            true,
        ),
        ("sum(CASE WHEN cm = 10 THEN moisture + bias ELSE 2 END)", true),
        ("sum(moisture + 25)", true),
        ("sum(moisture - 25)", false),
        ("sum(25 - moisture)", false),
        ("sum(moisture * 2 - 50)", false),
        ("sum(moisture - 19.9)", false),
        ("sum(moisture + 999)", false),
        ("sum(moisture - target)", false),
        ("sum(moisture + wild)", false),
        ("sum(moisture + 1e15 - 1e15)", false),
        ("sum(moisture + depth)", false),
    ] {
        for condition in ["true", "cm < 60 AND moisture > 0"] {
            let sql = format!(
                "SELECT sensor, date_trunc('hour', ts), {aggregates} FROM readings JOIN probes USING (sensor)
                 WHERE {condition} GROUP BY 1, 2"
            );
            let plan =
                check_request(&node, Request { sql: sql.clone(), ..Request::default() }).await;
            let is_of_states =
                |line: &str| line.contains("rollup by") && !line.contains("histogram");
            assert_eq!(plan.lines().any(is_of_states), uses_rollups, "{sql}\n{plan}");
        }
    }
    for pivot in ["WHEN cm = 10 THEN moisture + bias", "cm WHEN 10 THEN moisture"] {
        let sql = format!(
            "EXPLAIN SELECT avg(CASE {pivot} END) FROM readings JOIN probes USING (sensor)"
        );
        let plan = format!("{:?}", node.ask(&sql).await.unwrap());
        assert!(plan.contains("FILTER (WHERE") && !plan.contains("rows{}"), "{plan}");
    }
    let at_its_target = "SELECT sensor FROM readings JOIN probes USING (sensor)
        GROUP BY 1 HAVING sum(moisture - target) = 0";
    assert_eq!(node.ask(at_its_target).await.unwrap(), ["s0"]);
}
