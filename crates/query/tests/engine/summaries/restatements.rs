//! Spellings that are put in other words, for which there are summaries.

use super::{check, farm};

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
