//! A question about one series should fetch little of the others' cells, and miss none of its own.

use super::{check, compact_into};
use crate::{Node, store};

/// A day of 3,000 sensors. Neither their names nor their numbers say which field they are in, and
/// sensor 7 moves at noon from the first field to the last.
async fn crowded_farm() -> Node {
    let node = Node::start(&store());
    let create = "CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR,
                    small SMALLINT, large BIGINT, moisture DOUBLE)
                  WITH (time_column = 'ts', series = 'field,sensor,small,large')";
    let insert = "INSERT INTO readings
                  SELECT to_timestamp_seconds(1790812800 + step * 120),
                    CASE WHEN n <> 7 THEN n % 100 WHEN step < 360 THEN 0 ELSE 99 END,
                    's' || n, n - 1500, n * 10000000000, sqrt(n * 720 + step)
                  FROM generate_series(0, 2999) AS sensors(n), generate_series(0, 719) AS steps(step)";
    node.ask(create).await.unwrap();
    node.ask(insert).await.unwrap();
    compact_into(&node, None).await;
    node
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_sensor_is_found_in_any_field_without_fetching_the_rest() {
    let farm = crowded_farm().await;
    let bytes_fetched_for = async |filter: &str| {
        let sql = format!(
            "SELECT date_trunc('hour', ts), count(*), stddev(moisture), min(moisture)
             FROM readings WHERE {filter} GROUP BY 1"
        );
        assert!(check(&farm, &sql).await, "{sql}");
        let cold = Node::start(&farm.store);
        assert_eq!(cold.ask(&sql).await.unwrap().len(), 24, "{sql}");
        cold.bucket.usage().bytes_read
    };
    let for_all = bytes_fetched_for("sensor <> 's1234'").await;
    for few in ["sensor = 's1234'", "small = -266", "large IN (12340000000000, 5)"] {
        let for_few = bytes_fetched_for(few).await;
        assert!(for_few < for_all / 2, "{few} fetched {for_few} bytes of {for_all}");
    }
    for others in [
        "sensor = 's7'",
        "sensor IN ('s1', 's50', 's99', 's2999', 'none')",
        "sensor NOT IN ('s1', 's50', 's99', 's2999')",
        "sensor = 's1' OR small = 1499",
        "sensor LIKE 's12%'",
        "CAST(small AS BIGINT) = 5",
    ] {
        bytes_fetched_for(others).await;
    }
}
