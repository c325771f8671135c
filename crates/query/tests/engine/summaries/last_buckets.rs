//! A limit on buckets of time must spare the others, and change no answer.

use super::{check, compact_into, dense, empty_farm, explain, farm, readings};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_and_last_buckets_are_the_same_with_summaries_and_without() {
    // The second has gaps, stray dates and a row without a time.
    for node in [dense::farm().await, farm().await] {
        let buckets = [
            "date_trunc('minute', ts)",
            "floor(extract(epoch FROM ts) / 120)",
            "extract(minute FROM ts)",
            "CASE WHEN ts > '2026-10-24T01:10:00' THEN date_trunc('minute', ts) END",
        ];
        let conditions = ["true", "sensor = 's3'", "ts < '2026-10-24T03:31:07' AND depth > 11.9"];
        let orders = ["DESC, 2 LIMIT 5", "DESC NULLS LAST, 2 LIMIT 3 OFFSET 4", "ASC, 2 LIMIT 4"];
        for (bucket, condition) in buckets.iter().flat_map(|it| conditions.map(|other| (it, other)))
        {
            for (order, group) in orders.iter().zip(["mode", "mode", "field"]) {
                let sql = format!(
                    "SELECT {bucket}, {group}, count(*), max(depth) FROM readings WHERE {condition}
                     GROUP BY 1, 2 ORDER BY 1 {order}"
                );
                check(&node, &sql).await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_files_of_the_last_buckets_are_read_unless_they_are_too_few() {
    let node = empty_farm().await;
    for day in 1..=4 {
        node.ask(&readings(&format!("2026-10-0{day}T00:00:00"), 3.0, 24_000)).await.unwrap();
        compact_into(&node, None).await;
    }
    node.ask("DELETE FROM readings WHERE sensor = 's3' AND ts > '2026-10-04T01:30:00'")
        .await
        .unwrap();
    let (truncated, binned) = ("date_trunc('hour', ts)", "date_bin('1 hour', ts, '2000-01-01')");
    for (bucket, condition, order, files) in [
        (truncated, "true", "DESC", "1 file:"),
        (binned, "true", "DESC", "1 file:"),
        (truncated, "true", "ASC", "1 file:"),
        (truncated, "sensor = 's3'", "DESC", "4 files:"),
    ] {
        let sql = format!(
            "SELECT {bucket}, avg(depth) FROM readings WHERE {condition}
             GROUP BY 1 ORDER BY 1 {order} LIMIT 5"
        );
        assert!(check(&node, &sql).await, "{sql}");
        let plan = explain(&node, &sql).await;
        assert!(plan.contains(files) && plan.lines().count() == 1, "{sql}\n{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_guess_that_falls_short_is_made_longer() {
    let node = empty_farm().await;
    for day in 1..=4 {
        node.must(&readings(&format!("2026-10-0{day}T00:00:00"), 3.0, 24_000)).await;
        compact_into(&node, None).await;
    }
    // A sensor reads every 36 seconds.
    for order in ["DESC", "ASC"] {
        let sql = format!(
            "SELECT DISTINCT ts, depth FROM readings WHERE sensor = 's3' ORDER BY ts {order} LIMIT 10"
        );
        check(&node, &sql).await;
        let plan = explain(&node, &sql).await;
        assert!(plan.contains("1 file:") && plan.lines().count() == 1, "{sql}\n{plan}");
    }
}
