//! Answers that still differ from those of Postgres and DuckDB. Each test is expected to fail, and
//! so reports when its difference has gone.

use crate::{Node, store};

async fn answer(sql: &str) -> String {
    Node::start(&store()).ask(sql).await.unwrap().join(" ")
}

#[tokio::test]
#[should_panic(expected = "B41: numbers with a point")]
async fn numbers_with_a_point_stay_exact_through_a_subquery() {
    let sum = answer("SELECT a + b = 0.3 FROM (SELECT 0.1 AS a, 0.2 AS b) t").await;
    assert_eq!(sum, "true", "B41: numbers with a point became doubles");
}

#[tokio::test]
#[should_panic(expected = "B41: arrays")]
async fn arrays_compare_intervals_by_length() {
    let is_equal = answer("SELECT ARRAY[INTERVAL '24 hours'] = ARRAY[INTERVAL '1 day']").await;
    assert_eq!(is_equal, "true", "B41: arrays tell 24 hours from 1 day");
}

#[tokio::test]
#[should_panic(expected = "columns of one name")]
async fn a_column_can_be_listed_beside_a_star() {
    let both = Node::start(&store()).ask("SELECT *, k FROM (VALUES (1)) t(k)").await;
    assert!(both.is_ok(), "columns of one name are refused: {both:?}");
}

#[tokio::test]
#[should_panic(expected = "a recursion from a union of two types was refused")]
async fn a_recursion_may_start_from_a_union_of_two_types() {
    let sql = "WITH RECURSIVE t AS (SELECT * FROM (SELECT 1 AS k UNION ALL SELECT 1.5e0) u
        UNION ALL SELECT k + 1 FROM t WHERE k < 2) SELECT count(*) FROM t";
    let rows = Node::start(&store()).ask(sql).await;
    assert_eq!(rows.expect("a recursion from a union of two types was refused"), ["4"]);
}
