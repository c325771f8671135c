//! Sums that do not fit and variances that are zero come out of cells as they do out of rows.

use super::{answer, check, compact_into, empty_farm, explain};

#[tokio::test]
async fn a_sum_that_overflows_is_refused_and_a_stuck_sensor_has_no_variance() {
    let node = empty_farm().await;
    // The ticks of `up` overflow within each cell, and those of `down` bring the whole back to zero.
    let rows = "INSERT INTO readings (ts, field, sensor, moisture, ticks)
        SELECT to_timestamp_seconds(1790000000 + n / 2 * 7), 1, CASE n % 2 WHEN 0 THEN 'up' ELSE 'down' END,
          21.37, 9000000000000000000 * (1 - n % 2 * 2)
        FROM generate_series(0, 39999) AS series(n)";
    node.ask(rows).await.unwrap();
    compact_into(&node, None).await;

    for (sql, expected) in [
        ("SELECT sum(ticks) FROM readings", "0"),
        ("SELECT stddev(moisture) FROM readings WHERE sensor = 'up'", "0.0"),
    ] {
        assert!(check(&node, sql).await, "{sql}");
        assert_eq!(node.ask(sql).await.unwrap(), [expected]);
    }
    // These are decimals, which have room for it.
    let halves = "SELECT sensor, sum(ticks * 0.5) FROM readings GROUP BY 1 ORDER BY 1";
    assert!(check(&node, halves).await);
    assert_eq!(node.ask(halves).await.unwrap()[1], "up 90000000000000000000000.0");
    for summed in ["ticks", "ticks + 1"] {
        let sql = format!("SELECT sensor, sum({summed}) FROM readings GROUP BY 1");
        assert!(explain(&node, &sql).await.contains(": rollup"), "{sql}");
        for without_summaries in [false, true] {
            let error = answer(&node, &sql, without_summaries).await.unwrap_err();
            assert!(error.to_string().contains("a sum is out of range"), "{sql}: {error}");
        }
    }
}

#[tokio::test]
async fn a_latest_value_that_is_null_equals_nothing() {
    let node = empty_farm().await;
    let rows = "INSERT INTO readings (ts, field, sensor, moisture)
        SELECT to_timestamp_seconds(1790000000 + n / 2 * 7), 1, CASE n % 2 WHEN 0 THEN 'up' ELSE 'mute' END,
          CASE n % 2 WHEN 0 THEN n END
        FROM generate_series(0, 39999) AS series(n)";
    node.ask(rows).await.unwrap();
    compact_into(&node, None).await;
    let sql = "SELECT sensor FROM readings GROUP BY sensor
        HAVING last_value(moisture ORDER BY ts) = max(moisture)";
    assert!(check(&node, sql).await);
    assert_eq!(node.ask(sql).await.unwrap(), ["up"]);
}
