//! Quantiles of a reading that never repeats take one pass, and are exact even if their estimates are wrong.

use apiary_query::Spreading;

use super::packs::pack;
use super::{answer, compact_into};
use crate::{Node, store};

const CHECK: &str = "are_within_brackets";

/// Nine days of 40 sensors, of which four are busy and one has no field. `volts` has NULLs, an error code, NaN and both
/// infinities. Nearly all of `spiky` is in two narrow clumps, of which its bounds and its variance give no hint.
async fn farm() -> Node {
    let node = Node::start(&store());
    node.run(&[
        "CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR, volts DOUBLE, amps REAL, spiky DOUBLE)
         WITH (time_column = 'ts', series = 'field,sensor')",
        "CREATE TABLE sensors AS SELECT 's' || n AS sensor, 'm' || n % 3 AS model FROM range(38) AS numbers(n)",
    ])
    .await;
    for day in 0..9 {
        node.must(&format!(
            "INSERT INTO readings
             SELECT to_timestamp(1780272000 + {day} * 86400 + n * 0.6), nullif(s % 5, 4), 's' || s,
               CASE WHEN n % 101 = 0 OR s = 7 THEN NULL WHEN n % 2003 = 0 THEN -999
                    WHEN n = 5 THEN (ARRAY['NaN', 'inf', '-inf'])[{day} % 3 + 1]::DOUBLE
                    ELSE 4.2 - s / 40e0 - ({day} + n / 144e3) / 150 + sin(n + {day} / 9e0) / 100 END,
               s + sin(n + {day} / 9e0), CASE WHEN n % 10 < 6 THEN 0.3 WHEN n % 10 < 9 THEN 0.7 ELSE n % 997 / 997e0 END + sin(n) / 1e6
             FROM (SELECT n, CASE WHEN n % 97 < 80 THEN n % 97 % 40 ELSE n % 4 END AS s FROM range(144000) AS numbers(n))"
        ))
        .await;
        let hour = 1_780_272_000 / 3_600 + day * 24;
        compact_into(&node, Some(hour..hour + 24)).await;
    }
    node.must(
        "INSERT INTO readings VALUES ('2026-06-02', 1, 's1', 3.5, 1, 0), (NULL, 9, 'lost', -0.0, NULL, NULL)",
    )
    .await;
    pack(&node).await
}

/// Checks the answer to `sql`, and says whether its first plan has estimates.
async fn is_estimated(node: &Node, sql: &str) -> bool {
    let (asked, plain) = tokio::join!(answer(node, sql, false), answer(node, sql, true));
    assert_eq!(asked.expect(sql), plain.unwrap(), "{sql}");
    node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat().contains(CHECK)
}

fn jobs(node: &Node) -> usize {
    node.store.contents("jobs/").into_keys().filter(|key| key.ends_with("/job")).count()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn estimated_brackets_change_no_answer() {
    let here = farm().await;
    let spread = Node::start(&here.store).spreading(Spreading::Always);
    let quartiles = "percentile_cont(ARRAY[0.25, 0.5, 0.75]) WITHIN GROUP (ORDER BY volts)";
    for has_deleted in [false, true] {
        for (sql, expected) in [
            (format!("SELECT {quartiles} FROM readings"), true),
            (format!("SELECT model, {quartiles} FROM readings JOIN sensors USING (sensor) GROUP BY 1 ORDER BY 1"), true),
            ("SELECT field, median(volts), median(amps), count(*), max(ts) FROM readings GROUP BY 1 ORDER BY 1".into(), true),
            ("SELECT sensor, median(volts) FROM readings GROUP BY 1 HAVING median(volts) < 4 ORDER BY 1".into(), true),
            (
                "SELECT ts::date, percentile_disc(0.05) WITHIN GROUP (ORDER BY volts DESC) FROM readings
                 WHERE ts >= '2026-06-01T05:06:07' AND volts > 0 GROUP BY 1 ORDER BY 1".into(),
                true,
            ),
            (
                "SELECT ts::date, percentile_disc(0.05) WITHIN GROUP (ORDER BY amps DESC) FROM readings
                 WHERE ts >= '2026-06-01T05:06:07' GROUP BY 1 ORDER BY 1".into(),
                true,
            ),
            ("SELECT percentile_cont(amps, 0.0), percentile_cont(amps, 1.0) FROM readings".into(), true),
            ("SELECT percentile_cont(volts, 1.0) FROM readings".into(), false),
            ("SELECT median(volts) FROM readings WHERE sensor = 'nobody'".into(), false),
            ("SELECT median(volts) FROM readings WHERE amps > 5".into(), false),
            ("SELECT median(volts * amps) FROM readings".into(), false),
            ("SELECT median(volts) FROM readings UNION ALL SELECT 1 ORDER BY 1".into(), false),
        ] {
            for node in [&here, &spread] {
                let is_estimated = is_estimated(node, &sql).await;
                assert!(is_estimated == expected || has_deleted, "{sql}");
            }
        }
        here.must("DELETE FROM readings WHERE ts::date = '2026-06-04' AND volts < 3.7").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bracket_that_holds_takes_one_pass_and_one_that_misses_takes_another_job() {
    let here = farm().await;
    let spread = Node::start(&here.store).spreading(Spreading::Always);
    let explained = spread.ask("EXPLAIN SELECT median(volts) FROM readings").await.unwrap();
    assert_eq!(explained.last().unwrap().matches("table=readings").count(), 1, "{explained:?}");
    for (id, reading, more_jobs) in [("hit", "volts", 1), ("miss", "spiky", 2)] {
        // A condition on the result must not hide a miss.
        let sql = format!(
            "SELECT field, median({reading}) FROM readings GROUP BY 1 HAVING median({reading}) BETWEEN 0 AND 5 ORDER BY 1"
        );
        assert!(is_estimated(&here, &sql).await, "{sql}");
        let explained = spread.ask(&format!("EXPLAIN {sql}")).await.unwrap().pop().unwrap();
        assert_eq!(explained.matches("table=readings").count(), 1, "{explained}");

        let (right, before) = (answer(&here, &sql, true).await.unwrap(), jobs(&here));
        let other = Node::start(&here.store).spreading(Spreading::Always);
        for node in [&spread, &other] {
            assert_eq!(node.ask_as(id, &sql).await.unwrap(), right);
        }
        assert_eq!(jobs(&here) - before, more_jobs, "{sql}");

        spread.must(&format!("CREATE TABLE {id} (field INT, median DOUBLE)")).await;
        for node in [&here, &spread] {
            node.must(&format!("INSERT INTO {id} {sql}")).await;
        }
        let stored = answer(&here, &format!("SELECT * FROM {id} ORDER BY 1"), true).await.unwrap();
        assert_eq!(stored, Vec::from_iter(right.iter().flat_map(|row| [row.clone(), row.clone()])));
    }
}
