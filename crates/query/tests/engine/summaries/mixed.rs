//! A pack has one cell for each series and hour, for the questions that mind neither flags nor error codes.

use super::packs::pack;
use super::{check, compact_into, explain};
use crate::{Node, store};

/// Eight files of two hours, with 200 sensors. A flag flickers, and moisture has NULLs and an error code.
async fn flagged_farm() -> Node {
    let node = Node::start(&store());
    let create = "CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR, quality INT, moisture DOUBLE)
                  WITH (time_column = 'ts', series = 'field,sensor')";
    node.ask(create).await.unwrap();
    for hour in (480_000..480_016).step_by(2) {
        let insert = format!(
            "INSERT INTO readings
             SELECT to_timestamp_seconds({hour} * 3600 + step * 30 + 1), nullif(s % 10, 9), 's' || s,
               CASE WHEN n % 7 = 0 THEN 3 WHEN n % 11 > 0 THEN 1 END,
               CASE WHEN n % 211 = 0 THEN -999 WHEN n % 199 > 0 THEN 30 + sin(n) END
             FROM (SELECT s, step, s * 240 + step + {hour} AS n
                   FROM generate_series(0, 199) AS sensors(s), generate_series(0, 239) AS steps(step))"
        );
        node.ask(&insert).await.unwrap();
        compact_into(&node, Some(hour..hour + 2)).await;
    }
    pack(&node).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flags_and_error_codes_are_mixed_only_for_questions_that_cannot_tell() {
    let node = flagged_farm().await;
    let by_hour = |asked: &str| format!("SELECT date_trunc('hour', ts), {asked} GROUP BY ALL");
    for (asked, dimensions) in [
        (
            "sensor, count(*), avg(moisture), stddev(moisture), min(moisture) FROM readings",
            "field, sensor",
        ),
        ("count(DISTINCT sensor), count(moisture), max(ts) FROM readings", "field, sensor"),
        ("sensor, avg(quality), max(quality) FROM readings WHERE field IS NULL", "field, sensor"),
        ("sensor, count(*) FROM readings WHERE quality = 3", "field, quality, sensor"),
        ("sensor, count(*) FROM readings WHERE quality IS NULL", "field, quality, sensor"),
        ("sensor, quality, avg(moisture) FROM readings", "field, quality, sensor"),
        ("sensor, count(DISTINCT quality) FROM readings", "field, quality, sensor"),
        ("sensor, avg(moisture) FROM readings WHERE moisture > 0", "field, quality, sensor"),
    ] {
        let sql = by_hour(asked);
        check(&node, &sql).await;
        let expected = format!("readings, 8 files: rollup by 1h [{dimensions}], packed");
        assert_eq!(explain(&node, &sql).await, expected, "{sql}");
    }
    check(&node, &by_hour("sensor, sum(quality * moisture) FROM readings")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whether_a_limit_was_ever_passed_is_asked_of_mixed_cells() {
    let node = flagged_farm().await;
    let tests = [
        ("moisture > 30.9999", true),
        ("moisture < 29.0001", true),
        ("moisture < -100", true),
        ("moisture > 0", true),
        ("moisture >= 30.9999 AND moisture < 100", true),
        ("moisture < 29.0001 AND moisture > 0", false),
        ("moisture > 30.9999 AND moisture <> -999", false),
        ("moisture = -999", false),
    ];
    for (test, may_mix) in tests {
        let ask = async |shown: &str, condition: &str| {
            let sql = format!(
                "SELECT date_trunc('hour', ts), {shown} FROM readings WHERE {condition} GROUP BY ALL"
            );
            check(&node, &sql).await;
            explain(&node, &sql).await
        };
        let plan = ask("count(DISTINCT sensor)", test).await;
        assert_eq!(plan.ends_with("1h [field, sensor], packed"), may_mix, "{test}\n{plan}");
        for other in ["count(*)", "min(moisture)", "max(moisture)", "max(ts)", "max(quality)"] {
            ask(&format!("sensor, {other}"), test).await;
        }
        for any in ["bool_or(?)", "bool_and(?)", "max(CASE WHEN ? THEN 1 ELSE 0 END)"] {
            ask(&format!("sensor, {}", any.replace('?', test)), "true").await;
        }
        ask(&format!("count(DISTINCT sensor) FILTER (WHERE {test})"), "true").await;
        ask("count(DISTINCT sensor)", &format!("{test} OR moisture IS NULL")).await;
    }
}
