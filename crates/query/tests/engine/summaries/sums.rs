//! Sums that do not fit and variances that are zero come out of cells as they do out of rows.

use super::{answer, check, compact_into, empty_farm, explain, farm};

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

#[tokio::test]
async fn a_sum_of_both_infinities_is_above_every_number() {
    let node = empty_farm().await;
    let rows = "INSERT INTO readings (ts, field, sensor, moisture)
        SELECT to_timestamp_seconds(1790000000 + n * 7), 1, 'probe',
          CASE n WHEN 5 THEN CAST('inf' AS DOUBLE) WHEN 30000 THEN CAST('-inf' AS DOUBLE) ELSE 20 END
        FROM generate_series(0, 39999) AS series(n)";
    node.ask(rows).await.unwrap();
    compact_into(&node, None).await;
    for total in
        ["sum(moisture)", "sum(moisture * 2)", "sum(coalesce(moisture, 0))", "avg(moisture)"]
    {
        let sql = format!("SELECT sensor FROM readings GROUP BY 1 HAVING {total} > 0");
        assert!(check(&node, &sql).await, "{sql}");
        assert_eq!(node.ask(&sql).await.unwrap(), ["probe"], "{sql}");
    }
}

/// The order in which doubles are added is up to the threads, so the plans are looked at too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn totals_that_are_compared_with_themselves_are_worked_out_once() {
    let node = farm().await;
    let with = |query: &str| {
        format!(
            "WITH q AS (SELECT sensor, sum(sqrt(depth) * price) AS x FROM readings WHERE depth >= 0 GROUP BY 1)
             {query}"
        )
    };
    let is_shared = async |sql: &str| {
        let plans = answer(&node, &format!("EXPLAIN {sql}"), true).await.unwrap();
        plans.concat().concat().contains("MaterializeExec")
    };
    for (query, rows) in [
        ("SELECT * FROM q WHERE x = (SELECT max(x) FROM q)", 1),
        ("SELECT * FROM q WHERE x > (SELECT min(x) FROM q)", 11),
        ("SELECT * FROM q WHERE abs(x) >= (SELECT max(abs(x)) FROM q)", 1),
        ("SELECT * FROM q WHERE x IN (SELECT x FROM q)", 12),
        ("SELECT * FROM q WHERE x >= ALL (SELECT x FROM q)", 1),
        ("SELECT * FROM q WHERE (sensor, x) IN (SELECT sensor, max(x) FROM q GROUP BY 1)", 12),
        ("SELECT * FROM q JOIN (SELECT max(x) AS x FROM q) m USING (x)", 1),
        ("SELECT * FROM q a WHERE NOT EXISTS (SELECT 1 FROM q b WHERE b.x > a.x)", 1),
        ("SELECT * FROM q a WHERE x = (SELECT max(x) FROM q b WHERE b.sensor = a.sensor)", 12),
        ("SELECT * FROM q a JOIN q b ON a.x < b.x", 66),
        ("SELECT * FROM q EXCEPT SELECT * FROM q WHERE sensor <> 's1'", 1),
    ] {
        let sql = with(query);
        for without_summaries in [false, true] {
            assert_eq!(answer(&node, &sql, without_summaries).await.unwrap().len(), rows, "{sql}");
        }
        assert!(is_shared(&sql).await, "{sql}");
    }
    for query in [
        "SELECT * FROM q WHERE x > (SELECT avg(x) FROM q)",
        "SELECT a.x - b.x FROM q a JOIN q b ON a.sensor < b.sensor WHERE a.x < b.x - 2",
        "SELECT x / (SELECT max(x) FROM q) FROM q",
    ] {
        assert!(is_shared(&with(query)).await, "{query}");
    }
}
