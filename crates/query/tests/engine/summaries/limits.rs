//! A question about the values beyond a limit should fetch little of the other entries of a histogram.

use super::{check, compact_into, explain};
use crate::{Node, store};

/// Adds a day of 1,800 sensors, each of which has 100 values around a level of its own. `rare` is among them.
async fn add_day(node: &Node, day: i64, rare: &str) {
    let insert = format!(
        "INSERT INTO readings
         SELECT to_timestamp_seconds({day} * 86400 + step * 90), n % 40, 's' || n,
           CASE WHEN n % 100 = 3 AND step = n % 900 THEN {rare}
                WHEN step % 313 > 0 THEN (n * 7919 % 1200 + floor(abs(sin(n * 960 + step) * 1e6) % 100)) / 1e2 END
         FROM generate_series(0, 1799) AS sensors(n), generate_series(0, 959) AS steps(step)"
    );
    node.ask(&insert).await.unwrap();
    compact_into(node, None).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_limit_skips_most_of_a_histogram_unless_that_has_a_nan() {
    let farm = Node::start(&store());
    let create = "CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR, salt DOUBLE)
                  WITH (time_column = 'ts', series = 'field,sensor')";
    farm.ask(create).await.unwrap();
    add_day(&farm, 20_000, "-999").await;
    let bytes_fetched_for = async |filter: &str| {
        let sql = format!(
            "SELECT sensor, count(*), median(salt), max(salt) FROM readings WHERE {filter} GROUP BY 1"
        );
        check(&farm, &sql).await;
        let plan = explain(&farm, &sql).await;
        assert!(plan.contains("histogram of salt") && !plan.contains("raw"), "{plan}");
        let cold = Node::start(&farm.store);
        cold.ask("SELECT count(*) FROM readings WHERE ts < '2000-01-01'").await.unwrap();
        let before = cold.bucket.usage().bytes_read;
        cold.ask(&sql).await.unwrap();
        cold.bucket.usage().bytes_read - before
    };
    let for_all = bytes_fetched_for("salt <> 5").await;
    for few in ["salt > 12.4", "salt < 0.4", "salt = -999", "salt BETWEEN 12.5 AND 100"] {
        let for_few = bytes_fetched_for(few).await;
        assert!(for_few < for_all / 2, "{few} fetched {for_few} bytes of {for_all}");
    }
    for others in
        ["salt >= 6", "salt IS NULL", "salt < 3 OR salt > 9", "sensor = 's3'", "field = 7"]
    {
        bytes_fetched_for(others).await;
    }

    // Parquet leaves NaN out of a page's bounds, and SQL has it above every number.
    add_day(&farm, 20_001, "CAST('NaN' AS DOUBLE)").await;
    for filter in ["salt > 100", "salt > 12.4", "salt < 0.4"] {
        bytes_fetched_for(filter).await;
    }
    let above_all =
        farm.ask("SELECT count(DISTINCT sensor), median(salt) FROM readings WHERE salt > 100");
    assert!(above_all.await.unwrap()[0].starts_with("18 "));
}
