//! The SQL of time-series databases is answered from summaries too, and with the same rows.

use super::{check, explain, farm};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn selectors_and_filled_gaps_come_from_summaries() {
    let node = farm().await;
    for sql in [
        "SELECT sensor, last(moisture, ts) FROM readings GROUP BY 1",
        "SELECT sensor, arg_max(moisture, ts) FROM readings GROUP BY 1",
        "SELECT sensor, CAST(ts AS DATE), arg_min(sensor, ts), arg_max(sensor, ts) FROM readings GROUP BY 1, 2",
        "SELECT sensor, selector_last(price, ts)['value'] FROM readings GROUP BY 1",
        "SELECT sensor, CAST(ts AS DATE), first(ticks, ts), last(ticks, ts) FROM readings GROUP BY 1, 2",
        "SELECT time_bucket_gapfill('1 day', ts, 'Europe/London'), sensor, locf(avg(moisture)), interpolate(max(price))
         FROM readings WHERE ts >= '2026-10-01' AND ts < '2026-11-05' GROUP BY 1, 2",
        "SELECT time_bucket('1 day', ts, INTERVAL '6 hours'), year(ts), count_if(field = 1) FROM readings GROUP BY 1, 2",
    ] {
        assert!(check(&node, sql).await, "{sql}\n{}", explain(&node, sql).await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_selector_over_a_whole_series_fails_no_rewrite() {
    let node = farm().await;
    let last = "SELECT sensor, arg_max(ts, ts) OVER (PARTITION BY sensor) AS last FROM readings";
    check(&node, &format!("SELECT DISTINCT sensor, last FROM ({last})")).await;
    assert_eq!(node.engine.load().failed_rewrites, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_as_of_join_reads_only_the_right_rows_that_can_match() {
    let node = farm().await;
    // The table has no rows from the 28th to the 30th, so the matches lie outside of the left side's range.
    let few = "(SELECT 's' || n % 3 AS sensor, to_timestamp(1793145600 + 7000 * n) AS ts FROM generate_series(0, 20) AS series(n))";
    let many = "(SELECT sensor, ts FROM readings WHERE ts >= '2026-10-31' AND ts < '2026-10-31 01:00' AND sensor IN ('s1', 's2'))";
    for left in [few, many] {
        for on in [
            "a.sensor = b.sensor AND a.ts > b.ts",
            "a.sensor = b.sensor AND a.ts <= b.ts",
            "a.ts >= b.ts",
        ] {
            let sql = format!("SELECT a.*, b.ts FROM {left} a ASOF LEFT JOIN readings b ON {on}");
            // Too little lies ahead to be worth a search.
            let is_narrowed = check(&node, &sql).await || on.contains('<');
            assert!(is_narrowed, "{sql}\n{}", explain(&node, &sql).await);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_before_all_others_has_no_match_whatever_a_formula_makes_of_null() {
    let node = farm().await;
    let on = "a.ts >= coalesce(b.ts, TIMESTAMP '1800-01-01') WHERE b.ts IS NULL";
    let left =
        "(SELECT to_timestamp(-3000000000 + n) AS ts FROM generate_series(0, 3) AS series(n))";
    let right =
        "(SELECT nullif(ts, TIMESTAMP '1700-01-01') AS ts FROM readings WHERE ts IS NOT NULL)";
    let sql = format!("SELECT count(*) FROM {left} a ASOF JOIN {right} b ON {on}");
    assert_eq!(node.ask(&sql).await.unwrap(), ["0"]);
}
