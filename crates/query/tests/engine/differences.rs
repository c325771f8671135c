//! Answers that still differ from those of Postgres and DuckDB. Each test is expected to fail, and
//! so reports when its difference has gone.

use crate::{Node, store};

async fn answer(sql: &str) -> String {
    Node::start(&store()).ask(sql).await.unwrap().join(" ")
}

#[tokio::test]
async fn numbers_with_a_point_stay_exact_through_a_subquery() {
    let sum = answer("SELECT a + b = 0.3 FROM (SELECT 0.1 AS a, 0.2 AS b) t").await;
    assert_eq!(sum, "true", "B41: numbers with a point became doubles");
}

#[tokio::test]
async fn arrays_compare_intervals_by_length() {
    let is_equal = answer("SELECT ARRAY[INTERVAL '24 hours'] = ARRAY[INTERVAL '1 day']").await;
    assert_eq!(is_equal, "true", "B41: arrays tell 24 hours from 1 day");
}

#[tokio::test]
async fn a_number_beyond_a_double_is_refused_by_name() {
    let rounded = Node::start(&store()).ask("SELECT round(4.5e131071, -131072) = 0").await;
    let refusal = rounded.expect_err("B46: a number beyond a double was taken for infinity");
    assert!(refusal.to_string().contains("4.5e131071 is too large"), "{refusal}");
}

#[tokio::test]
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
            match Node::start(&store()).ask($sql).await {
                Err(error) if error.to_string().contains($refusal) => {
                    panic!("ordinary SQL was refused: {error}")
                }
                rows => assert_eq!(rows.unwrap(), $rows),
            }
        }
    )*};
}

refused! {
    a_subquery_may_hold_an_aggregate_of_the_outer_query:
        "SELECT k FROM (VALUES (1)) t(k) GROUP BY k HAVING EXISTS (SELECT 1 WHERE max(t.k) = 1)",
        "not allowed in the WHERE clause", ["1"];
    joins_may_be_nested_without_brackets:
        "SELECT a.k FROM (SELECT 1 AS k) a LEFT JOIN (SELECT 2) b JOIN (SELECT 3) c ON true ON true",
        "found: ON", ["1"];
    the_outcome_of_one_in_may_be_sought_by_another:
        "SELECT k FROM (VALUES (1)) t(k) WHERE (k IN (SELECT 1)) IN (SELECT true)",
        "does not support logical expression", ["1"];
    aggregates_may_differ_only_in_the_type_of_a_constant:
        "SELECT sum(1::int), sum(1::bigint)",
        "duplicate unqualified field name", ["1 1"];
    two_sums_of_a_column_and_a_number_may_stand_beside_its_count:
        "SELECT sum(n + 1), sum(n + 2), count(n) FROM (VALUES (0::int), (NULL)) t(n)",
        "duplicate unqualified field name", ["1 2 1"];
    the_offset_of_a_frame_may_be_a_formula:
        "SELECT count(*) OVER (ORDER BY k ROWS 1 + 1 PRECEDING) FROM (VALUES (1)) t(k)",
        "frame offsets", ["1"];
    a_subquery_in_order_by_may_have_a_column_with_the_name_of_an_output:
        "SELECT -k AS v FROM (VALUES (1)) t(k) ORDER BY (SELECT max(v) FROM (VALUES (1)) u(v) WHERE v = t.k)",
        "from this place", ["-1"];
    grouping_sets_may_be_nested:
        "SELECT k FROM (VALUES (1)) t(k) GROUP BY GROUPING SETS (GROUPING SETS (k))",
        "found: SETS", ["1"];
    a_key_may_be_called_alias1:
        "SELECT alias1, count(DISTINCT g) FROM (VALUES (1, 2)) t(alias1, g) GROUP BY alias1",
        "would be ambiguous", ["1 1"];
}
