//! The counters of a narrow table must not keep its other metrics from having histograms by the day.

use super::packs::pack;
use super::{check, compact_into, explain};
use crate::{Node, store};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pack_has_days_of_the_metrics_that_repeat_and_answers_for_the_counters_too() {
    let node = Node::start(&store());
    node.must(
        "CREATE TABLE readings (ts TIMESTAMP, device VARCHAR, metric VARCHAR, value DOUBLE)
         WITH (time_column = 'ts', series = 'device,metric')",
    )
    .await;
    // Each of 20 devices has eleven metrics with five values, and a counter. One more metric has no name.
    for first_hour in (0..8).map(|file| 498_000 + 4 * file) {
        node.must(&format!(
            "INSERT INTO readings
             SELECT to_timestamp({first_hour} * 3600 + step * 10), 'd' || s % 20, nullif('m' || s / 20, 'm12'),
               CASE WHEN s < 20 THEN {first_hour} * 3600 + step * 10 WHEN step % 97 = 0 THEN NULL
                    WHEN step = s THEN 'NaN'::DOUBLE ELSE (step * 7 + s) % 5 / 2e0 - 1 END
             FROM range(260) AS series(s), range(1440) AS steps(step)"
        ))
        .await;
        compact_into(&node, Some(first_hour..first_hour + 4)).await;
    }
    let node = pack(&node).await;
    for (rows, is_lean) in [
        ("metric = 'm3' AND value > 0.6", true),
        ("metric <> 'm0' AND ts >= '2026-10-24T00:00' AND ts < '2026-10-25T03:21:07'", true),
        ("metric IS NULL", true),
        ("metric = 'm0'", false),
        ("device = 'd1'", false),
    ] {
        let sql = format!(
            "SELECT device, ts::date, count(*), median(value), max(value) FROM readings WHERE {rows} GROUP BY 1, 2"
        );
        check(&node, &sql).await;
        let plan = explain(&node, &sql).await;
        let by_day = plan
            .lines()
            .any(|it| it.contains("by 1day") && it.ends_with("histogram of value, packed"));
        assert_eq!(by_day, is_lean, "{rows}\n{plan}");
    }
}
