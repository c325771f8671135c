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
async fn a_with_query_that_has_a_limit_and_no_order_is_run_once() {
    let node = farm().await;
    let sql = "EXPLAIN WITH q AS (SELECT ts FROM readings LIMIT 1000)
        SELECT count(*) FROM q a JOIN q b USING (ts)";
    let plans = answer(&node, sql, true).await.unwrap().concat().concat();
    assert!(plans.contains("MaterializeExec"), "each copy takes its own rows");
}

#[tokio::test]
async fn rows_that_are_left_to_chance_are_chosen_once_for_each_with_query() {
    let node = farm().await;
    let is_held = async |sql: &str| {
        answer(&node, sql, true).await.unwrap();
        let plans = answer(&node, &format!("EXPLAIN {sql}"), true).await.unwrap();
        plans.concat().concat().contains("MaterializeExec")
    };
    let twice = "SELECT count(*) FROM (SELECT * FROM q EXCEPT SELECT * FROM q) AS lost";
    let in_rounds = ", r(n) AS (SELECT 1 UNION SELECT n + 1 FROM r, q WHERE n < 3 AND ts IS NOT NULL) SELECT * FROM r";
    for query in [
        "SELECT ts FROM readings OFFSET 5",
        "SELECT ts FROM readings FETCH FIRST 5 ROWS ONLY",
        "SELECT max(ts) AS ts FROM (SELECT ts FROM readings LIMIT 5) AS few",
        "SELECT ts FROM readings WHERE sensor IN (SELECT sensor FROM readings LIMIT 1)",
        "WITH p AS (SELECT DISTINCT ts FROM readings LIMIT 5) SELECT * FROM p",
        "SELECT (SELECT any_value(ts) FROM readings WHERE field = n) AS ts FROM range(3) AS s(n)",
    ] {
        for rest in [twice, in_rounds] {
            let sql = format!("WITH RECURSIVE q AS ({query}) {rest}");
            assert!(is_held(&sql).await, "{sql}");
        }
    }
    for sql in [
        "WITH q AS (SELECT ts FROM readings LIMIT 5) SELECT * FROM q",
        "SELECT * FROM (SELECT ts FROM readings LIMIT 5) q UNION ALL SELECT * FROM (SELECT ts FROM readings LIMIT 5) q",
    ] {
        assert!(!is_held(sql).await, "{sql}");
    }
}

#[tokio::test]
async fn a_with_query_is_run_twice_only_if_that_is_known_to_give_the_same_rows() {
    let node = super::empty_farm().await;
    for (is_held, query) in [
        (true, "SELECT b.ticks FROM readings a ASOF JOIN readings b ON a.ts >= b.ts"),
        (true, "SELECT first_value(ticks) OVER (ORDER BY depth) FROM readings"),
        (true, "SELECT nth_value(ticks, 2) OVER (ORDER BY depth GROUPS 1 PRECEDING) FROM readings"),
        (true, "SELECT array_agg(ticks) OVER (PARTITION BY field) FROM readings"),
        (true, "SELECT moisture - avg(moisture) OVER (PARTITION BY field) FROM readings"),
        (true, "SELECT string_agg(sensor, ',') FROM readings"),
        (true, "SELECT array_agg(sensor ORDER BY field) FROM readings"),
        (true, "SELECT approx_percentile_cont(ticks, 0.5) FROM readings"),
        (true, "SELECT stddev(ticks) FROM readings"),
        (true, "SELECT field FROM readings GROUP BY 1 HAVING sum(moisture) > 0"),
        (true, "SELECT ticks FROM readings WHERE depth > (SELECT avg(depth) FROM readings)"),
        (false, "SELECT ticks FROM readings JOIN fields USING (field)"),
        (false, "SELECT sum(ticks) + count(*) + max(moisture) FROM readings GROUP BY field"),
        (false, "SELECT ticks - lag(ticks) OVER (ORDER BY ts) FROM readings"),
        (false, "SELECT DISTINCT ON (sensor) ticks FROM readings ORDER BY sensor, ts"),
    ] {
        let sql =
            format!("EXPLAIN WITH q (x) AS ({query}) SELECT x FROM q UNION ALL SELECT x FROM q");
        let plans = node.must(&sql).await.concat();
        assert_eq!(plans.contains("MaterializeExec"), is_held, "{query}");
    }
}

#[tokio::test]
async fn means_of_the_same_groups_are_compared_from_one_result() {
    let node = farm().await;
    for (outer, inner) in
        [("readings", "readings"), ("readings r WHERE r.ticks > 0", "readings WHERE ticks > 0")]
    {
        let sql = format!(
            "SELECT field, count(*) FROM {outer} GROUP BY 1 HAVING avg(sqrt(abs(ticks))) =
            (SELECT max(a) FROM (SELECT min(ts), avg(sqrt(abs(ticks))) AS a FROM {inner} GROUP BY field))"
        );
        assert!(
            node.must(&format!("EXPLAIN {sql}")).await.concat().contains("MaterializeExec"),
            "{sql}"
        );
        assert!(!node.must(&sql).await.is_empty(), "{sql}");
    }
}

#[tokio::test]
async fn a_random_with_query_is_drawn_once_for_all_rounds_of_a_recursion() {
    let node = farm().await;
    let in_rounds = "WITH RECURSIVE q AS (SELECT random() AS x),
        r(n, x) AS (SELECT 0, 0e0 UNION ALL SELECT n + 1, q.x FROM r, q WHERE n < 9)
        SELECT count(DISTINCT x) FROM r WHERE n > 0";
    assert_eq!(node.ask(in_rounds).await.unwrap(), ["1"]);
    let draw = "(WITH q AS (SELECT random() AS x) SELECT * FROM q)";
    let apart = format!("SELECT count(DISTINCT x) FROM ({draw} UNION ALL {draw}) AS both_draws");
    assert_eq!(node.ask(&apart).await.unwrap(), ["2"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_insert_and_a_delete_see_one_choice_of_a_with_query() {
    let node = farm().await;
    let with = "WITH q AS (SELECT DISTINCT ts, sensor FROM readings LIMIT 50)";
    let both = "SELECT * FROM q WHERE sensor <> 's1' EXCEPT SELECT * FROM q";
    for sql in [
        format!("INSERT INTO readings (ts, sensor) {with} {both}"),
        format!("DELETE FROM readings WHERE ts IN ({with} SELECT ts FROM ({both}) AS lost)"),
        format!(
            "DELETE FROM readings d WHERE EXISTS ({with} SELECT 1 FROM ({both}) l WHERE l.ts = d.ts)"
        ),
    ] {
        assert_eq!(node.ask(&sql).await.unwrap(), ["0"], "{sql}");
    }
    let for_each_row = "SELECT sum(lost) FROM range(4) AS s(n), LATERAL (
        WITH q AS (SELECT DISTINCT ts, sensor FROM readings WHERE field = n LIMIT 50)
        SELECT count(*) AS lost FROM q WHERE sensor <> 's1' AND ts NOT IN (SELECT ts FROM q)) AS z";
    assert_eq!(node.ask(for_each_row).await.unwrap(), ["0"]);
}

#[tokio::test]
async fn the_members_of_an_in_are_chosen_once_though_they_are_searched_for_nulls_too() {
    let node = farm().await;
    // Whichever is drawn, the answer is true or unknown.
    let draw = "SELECT CASE WHEN random() < 0.5 THEN 1 END";
    for sql in [
        format!(
            "WITH q AS ({draw}) SELECT count(*) FROM range(1, 2) s(k) WHERE (k IN (SELECT * FROM q)) IS FALSE"
        ),
        format!(
            "SELECT count(*) FROM (SELECT k IN ({draw}) AS is_in FROM range(1, 2) s(k)) t WHERE NOT is_in"
        ),
    ] {
        for _ in 0..30 {
            assert_eq!(node.ask(&sql).await.unwrap(), ["0"], "{sql}");
        }
    }
    let sql = "EXPLAIN SELECT field IN (SELECT depth FROM readings LIMIT 5) FROM readings";
    assert!(answer(&node, sql, true).await.unwrap().concat().concat().contains("MaterializeExec"));
}

#[tokio::test]
async fn a_with_query_that_is_run_once_keeps_its_order() {
    let node = farm().await;
    let sorted = "WITH q AS (SELECT k, (SELECT any_value(v) FROM range(3) u(v) WHERE v >= k) AS v
        FROM range(3) s(k) ORDER BY k DESC) SELECT (SELECT array_agg(k) FROM q), count(v) FROM q";
    assert_eq!(node.ask(sorted).await.unwrap(), ["[2, 1, 0] 3"]);
}
