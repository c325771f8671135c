//! When a reading was first and last beyond its limits comes from histograms, also among other metrics.

use apiary_query::Request;

use super::packs::pack;
use super::{check_request, compact_into, empty_farm};
use crate::Node;

/// `mode` names a metric: an acidity with an error code and a NaN, a flow that is often off, and a door.
async fn farm() -> Node {
    let node = empty_farm().await;
    node.must("DROP TABLE readings").await;
    node.must(
        "CREATE TABLE readings (ts TIMESTAMP, sensor VARCHAR, mode VARCHAR, value DOUBLE, damp DOUBLE)
         WITH (time_column = 'ts', series = 'sensor,mode')",
    )
    .await;
    let rows = |from: i64, step: f64, rows: u64| {
        format!(
            "INSERT INTO readings SELECT to_timestamp(t), 's' || n % 2, (ARRAY['ph', 'flow', 'door'])[n % 3 + 1],
               CASE WHEN n % 41 = 0 THEN NULL WHEN n % 303 = 0 THEN -999 WHEN n % 6006 = 3 THEN 'NaN'::DOUBLE
                    WHEN n % 3 = 0 THEN round(6.8 + sin(t / 7e3) / 3 + sin(n) / 5, 1)
                    WHEN n % 3 = 1 THEN greatest(round(9 * sin(t / 5e3) + sin(n)), -0e0)
                    ELSE (n % 19 = 0)::INT END,
               50 + n % 7
             FROM (SELECT n, {from} + n * {step}e0 AS t FROM range({rows}) AS numbers(n))"
        )
    };
    for hour in (0..9).map(|file| file * 8) {
        node.must(&rows(hour * 3_600, 1.2, 24_000)).await;
        compact_into(&node, Some(hour..hour + 8)).await;
    }
    node.must(&rows(7, 401.0, 600)).await;
    let mut node = pack(&node).await;
    node.engine = node.engine.clone().searching_above(1_000);
    node
}

async fn reads_rows(node: &Node, sql: String) -> bool {
    let plan = check_request(node, Request { sql, ..Request::default() }).await;
    plan.contains("varies from row to row")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_times_of_excursions_come_from_histograms_unless_a_cell_has_values_on_both_sides() {
    let node = farm().await;
    let conditions = [
        ("mode = 'ph' AND value NOT BETWEEN 6.5 AND 7.1", false),
        ("mode = 'ph' AND (value IS NULL OR value <= 6.4 OR value > 7.2)", false),
        ("mode = 'flow' AND value <> 0", false),
        ("(mode = 'ph' AND value > 7.1 OR mode = 'flow' AND value < 2)", false),
        ("mode = 'ph' AND value BETWEEN 1 AND 6.5", false),
        ("mode = 'ph' AND value > 1 AND (value < 6.5 OR value > 7.1)", false),
        ("mode = 'door' AND value = 1", false),
        ("mode = 'flow' AND value BETWEEN 2 AND 5", true),
        ("mode = 'ph' AND value BETWEEN 6.5 AND 6.9", true),
        ("mode = 'ph' AND value <> 6.8 AND value <> 6.9", true),
        ("mode = 'ph' AND value > 6.4 AND (value < 6.6 OR value > 7.1)", true),
        ("mode = 'ph' AND (value > 7.1 OR value > 6.4 AND value < 6.6)", true),
    ];
    let question = |condition: &str, range: &str| {
        format!(
            "SELECT sensor, (ts AT TIME ZONE 'Asia/Tokyo')::date, count(*), min(ts), max(ts), max(value)
             FROM readings WHERE {condition} AND {range} GROUP BY 1, 2"
        )
    };
    for (condition, is_raw) in conditions {
        assert_eq!(reads_rows(&node, question(condition, "true")).await, is_raw, "{condition}");
    }
    // These lie between a limit and the values that it was beyond.
    node.must(
        "INSERT INTO readings VALUES ('1970-01-02 03:00', 's0', 'ph', 0.5, 1), (NULL, 's1', 'ph', -3, NULL),
           ('1970-01-02 04:00', 's0', 'door', 2, 1), ('1970-01-04', 's0', 'ph', '-inf', 1)",
    )
    .await;
    for (condition, _) in conditions {
        for range in ["true", "ts > '1970-01-02 02:59:59'", "ts < '1970-01-01 23:07'"] {
            reads_rows(&node, question(condition, range)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_valid_range_that_every_row_is_in_does_not_keep_another_reading_from_its_histogram() {
    let node = farm().await;
    let sql = "SELECT mode, median(value), count(*) FROM readings WHERE damp BETWEEN 0 AND 100 GROUP BY 1";
    assert!(!reads_rows(&node, sql.into()).await);
    for damp in ["101", "NULL"] {
        node.must(&format!("INSERT INTO readings VALUES ('1970-01-02', 's0', 'new', 1, {damp})"))
            .await;
        reads_rows(&node, sql.into()).await;
        node.must("DELETE FROM readings WHERE mode = 'new'").await;
    }
}
