//! Answers that still differ from those of Postgres and DuckDB. Each test is expected to fail, and
//! so reports when its difference has gone.

use crate::{Node, store};

async fn answer(sql: &str) -> String {
    Node::start(&store()).ask(sql).await.unwrap().join(" ")
}

#[tokio::test]
#[should_panic(expected = "new-elements-of-two-ordered-arrays")]
async fn elements_of_two_arrays_in_different_orders_are_found() {
    let sql = "SELECT (array_agg(a ORDER BY a))[2], (array_agg(b ORDER BY b))[2]
        FROM (VALUES (1, 4), (2, 3)) t(a, b)";
    let rows = Node::start(&store()).ask(sql).await;
    assert_eq!(rows.expect("new-elements-of-two-ordered-arrays"), ["2 4"]);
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
#[should_panic(expected = "B46: a number beyond a double")]
async fn a_number_beyond_a_double_can_be_rounded_away() {
    let is_zero = answer("SELECT round(4.5e131071, -131072) = 0").await;
    assert_eq!(is_zero, "true", "B46: a number beyond a double was not rounded to zero");
}

#[tokio::test]
#[should_panic(expected = "a recursion from a union of two types was refused")]
async fn a_recursion_may_start_from_a_union_of_two_types() {
    let sql = "WITH RECURSIVE t AS (SELECT * FROM (SELECT 1 AS k UNION ALL SELECT 1.5e0) u
        UNION ALL SELECT k + 1 FROM t WHERE k < 2) SELECT count(*) FROM t";
    let rows = Node::start(&store()).ask(sql).await;
    assert_eq!(rows.expect("a recursion from a union of two types was refused"), ["4"]);
}

/// Each test names a statement, the words with which it is refused, and the answer that it should get.
macro_rules! refused {
    ($($name:ident: $sql:literal, $refusal:literal, $rows:expr;)*) => {$(
        #[tokio::test]
        #[should_panic(expected = "ordinary SQL was refused")]
        async fn $name() {
            let node = Node::start(&store());
            node.ask("CREATE TABLE readings (k BIGINT, v BIGINT)").await.unwrap();
            match node.ask($sql).await {
                Err(error) if error.to_string().contains($refusal) => {
                    panic!("ordinary SQL was refused: {error}")
                }
                rows => assert_eq!(rows.unwrap(), $rows),
            }
        }
    )*};
}

refused! {
    a_list_after_in_may_begin_with_a_subquery:
        "SELECT x FROM (VALUES (1), (3)) t(x) WHERE x IN ((SELECT 1), 2)",
        "Expected: ), found: ,", ["1"];
    a_number_has_a_sign:
        "SELECT sign(x) = -1 FROM (VALUES (-2)) t(x)",
        "Invalid function 'sign'", ["true"];
    the_default_of_lag_may_be_a_column:
        "SELECT lag(x, 1, x) OVER (ORDER BY x) FROM (VALUES (1), (2)) t(x)",
        "only support Literal types", ["1", "1"];
    a_series_may_start_from_an_int:
        "SELECT * FROM generate_series(1::int, 3)",
        "got Int32", ["1", "2", "3"];
    an_inserted_value_may_be_the_default:
        "INSERT INTO readings VALUES (1, DEFAULT)",
        "No field named default", ["1"];
    a_grouped_column_keeps_its_name_beside_unnest:
        "SELECT unnest(ARRAY[1, 2]) AS n, v + 1 AS v FROM (VALUES (5)) t(v) GROUP BY t.v",
        "would be ambiguous", ["1 6", "2 6"];
}
