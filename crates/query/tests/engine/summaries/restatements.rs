//! Spellings that are put in other words, for which there are summaries.

use super::{answer, check, farm};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whether_a_group_has_one_value_is_told_by_its_extremes() {
    let node = farm().await;
    node.ask(
        "INSERT INTO readings (ts, sensor, moisture) VALUES
           ('2026-10-03', 'zeros', 0), ('2026-10-03', 'zeros', -0e0), ('2026-10-03', 'zeros', NULL),
           ('2026-10-03', 'nans', 'NaN'), ('2026-10-03', 'nans', '-NaN'), ('2026-10-03', 'none', NULL),
           ('2026-10-03', 'both', 'NaN'), ('2026-10-03', 'both', 1)",
    )
    .await
    .unwrap();
    let is_restated = async |sql: &str| {
        check(&node, sql).await;
        format!("{:?}", node.ask(&format!("EXPLAIN {sql}")).await.unwrap()).contains("min(")
    };
    for (test, is_enough) in [
        ("= 1", true),
        ("= 0", true),
        ("<> 1", true),
        ("> 1", true),
        ("<= 1", true),
        ("< 2", true),
        (">= 2", true),
        ("= 2", false),
        ("> 2", false),
        ("% 2 = 1", false),
    ] {
        for (keys, more) in [("sensor", ""), ("upper(sensor), field", "AND count(*) > 1")] {
            let sql = format!(
                "SELECT {keys} FROM readings GROUP BY {keys}
                 HAVING count(DISTINCT moisture) {test} {more}"
            );
            assert_eq!(is_restated(&sql).await, is_enough, "{sql}");
        }
    }
    let shown = "SELECT count(DISTINCT ticks) FROM readings GROUP BY field HAVING count(DISTINCT ticks) > 1";
    assert!(!is_restated(shown).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_of_a_key_in_its_own_order_is_an_extreme_unless_nulls_come_first() {
    let node = farm().await;
    for (columns, order, is_extreme) in [
        ("field, ts", "ts", true),
        ("ts, field", "ts DESC NULLS LAST, sensor", true),
        ("ticks", "ticks", true),
        ("field, ts", "ts DESC", false),
        ("field, ticks", "ts, ticks", false),
    ] {
        let sql =
            format!("SELECT DISTINCT ON (field) {columns} FROM readings ORDER BY field, {order}");
        check(&node, &sql).await;
        let plan = format!("{:?}", node.ask(&format!("EXPLAIN {sql}")).await.unwrap());
        assert_eq!(plan.contains("min(") || plan.contains("max("), is_extreme, "{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_with_query_that_is_named_twice_chooses_the_same_rows() {
    let node = farm().await;
    for query in [
        "SELECT ts, sensor FROM readings ORDER BY mode LIMIT 1000",
        "SELECT * FROM (SELECT ts, sensor FROM readings ORDER BY field) sorted LIMIT 1000 OFFSET 5",
        "SELECT date_trunc('hour', ts) AS ts, sensor FROM readings GROUP BY 1, 2 ORDER BY max(field) DESC LIMIT 50",
        "SELECT date_trunc('day', ts) AS ts, sensor FROM readings GROUP BY 1, 2 ORDER BY avg(sqrt(abs(price) * 0 + 3)) LIMIT 50",
        "SELECT DISTINCT ON (depth) ts, sensor FROM readings ORDER BY depth, mode",
        "SELECT DISTINCT ON (depth) ts, sensor FROM readings",
        "SELECT last_value(ts ORDER BY field) AS ts, last_value(sensor ORDER BY field) AS sensor FROM readings GROUP BY depth",
        "SELECT any_value(ts) AS ts, sensor FROM readings GROUP BY sensor, depth",
        "SELECT ts, sensor, row_number() OVER () AS n FROM readings WHERE price > 80",
        "SELECT ts, sensor, ntile(9) OVER (ORDER BY field) AS n, rank() OVER (ORDER BY field) AS r FROM readings WHERE price > 80",
        "SELECT ts, sensor, lag(price) OVER (PARTITION BY mode ORDER BY field) AS n FROM readings WHERE price > 80",
    ] {
        // The condition gives one copy another plan.
        let sql = format!(
            "WITH q AS ({query}) SELECT count(*) FROM
               (SELECT * FROM q WHERE sensor <> 's1' EXCEPT SELECT * FROM q) AS lost"
        );
        for without_summaries in [false, true] {
            let lost = answer(&node, &sql, without_summaries).await.unwrap();
            assert_eq!(lost, [["0"]], "{sql}");
        }
    }
}

/// journal/bugs/new-a-with-query-differs-from-itself.md. Which rows each run takes is up to the
/// threads, so this looks at the plan.
#[tokio::test]
#[should_panic(expected = "each copy takes its own rows")]
async fn a_with_query_that_has_a_limit_and_no_order_is_run_once() {
    let node = farm().await;
    let sql = "EXPLAIN WITH q AS (SELECT ts FROM readings LIMIT 1000)
        SELECT count(*) FROM q a JOIN q b USING (ts)";
    let plans = answer(&node, sql, true).await.unwrap().concat().concat();
    assert!(plans.contains("MaterializeExec"), "each copy takes its own rows");
}
