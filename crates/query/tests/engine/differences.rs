//! Answers that still differ from those of Postgres and DuckDB. Each test is expected to fail, and
//! so reports when its difference has gone.

use crate::{Node, store};

async fn answer(sql: &str) -> String {
    Node::start(&store()).ask(sql).await.unwrap().join(" ")
}

#[tokio::test]
#[should_panic(expected = "new-some-formulas-cannot-be-sorted-by")]
async fn a_date_plus_a_time_of_day_can_be_sorted_by() {
    let sql = "SELECT rank() OVER (ORDER BY DATE '2024-02-29' + CAST(ts AS TIME))
        FROM (VALUES (TIMESTAMP '2025-01-01 06:00:00')) t(ts)";
    let rows = Node::start(&store()).ask(sql).await;
    assert_eq!(rows.expect("new-some-formulas-cannot-be-sorted-by"), ["1"]);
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
    an_array_may_be_made_of_a_subquery:
        "SELECT ARRAY(SELECT 1)",
        "Invalid function 'array'", ["[1]"];
    an_inner_with_query_may_hide_an_outer_one:
        "WITH t AS (SELECT 1) SELECT * FROM (WITH t AS (SELECT 2) SELECT * FROM t) u",
        "specified more than once", ["2"];
    a_subquery_may_hold_an_aggregate_of_the_outer_query:
        "SELECT k FROM (VALUES (1)) t(k) GROUP BY k HAVING EXISTS (SELECT 1 WHERE max(t.k) = 1)",
        "not allowed in the WHERE clause", ["1"];
    joins_may_be_nested_without_brackets:
        "SELECT a.k FROM (SELECT 1 AS k) a LEFT JOIN (SELECT 2) b JOIN (SELECT 3) c ON true ON true",
        "found: ON", ["1"];
    having_needs_no_aggregate:
        "SELECT 1 HAVING 1 < 2",
        "must appear in the GROUP BY clause", ["1"];
    an_outer_table_may_have_the_name_of_an_inner_column:
        "SELECT k FROM (VALUES (1)) s(k) WHERE EXISTS (SELECT 1 FROM (VALUES (1)) u(s) WHERE u.s = s.k)",
        "Cannot access field", ["1"];
    a_lateral_column_keeps_the_name_of_the_outer_one:
        "SELECT z.k FROM (VALUES (1)) t(k), LATERAL (SELECT t.k) z",
        "No field named z.k", ["1"];
    a_lateral_query_may_hold_a_correlated_one:
        "SELECT m FROM (VALUES (1)) t(k), LATERAL (SELECT (SELECT max(v) FROM (VALUES (1)) u(v) WHERE v = k) AS m) z",
        "No field named", ["1"];
    an_array_may_list_an_outer_column:
        "SELECT (SELECT ARRAY[t.k]) FROM (VALUES (1)) t(k)",
        "No field named t.k", ["[1]"];
    a_series_may_end_at_a_correlated_subquery:
        "SELECT n FROM (VALUES (1)) t(k), generate_series(1, (SELECT t.k)) s(n)",
        "No field named t.k", ["1"];
    the_outcome_of_one_in_may_be_sought_by_another:
        "SELECT k FROM (VALUES (1)) t(k) WHERE (k IN (SELECT 1)) IN (SELECT true)",
        "does not support logical expression", ["1"];
    a_sorted_branch_may_be_between_two_unions:
        "SELECT k FROM (VALUES (1::int)) t(k) UNION ALL (SELECT v FROM (VALUES (1::int)) u(v) ORDER BY v LIMIT 1) UNION SELECT 1::bigint",
        "No field named", ["1"];
    aggregates_may_differ_only_in_the_type_of_a_constant:
        "SELECT sum(1::int), sum(1::bigint)",
        "duplicate unqualified field name", ["1 1"];
    a_window_in_order_by_may_name_a_hidden_input:
        "SELECT -k AS k FROM (VALUES (1)) t(k) ORDER BY sum(k) OVER ()",
        "No field named", ["-1"];
    a_subquery_in_order_by_may_name_a_hidden_input:
        "SELECT -k AS k FROM (VALUES (1)) t(k) ORDER BY (SELECT max(v) FROM (VALUES (1)) u(v) WHERE v = t.k)",
        "from this place", ["-1"];
    grouping_sets_may_be_nested:
        "SELECT k FROM (VALUES (1)) t(k) GROUP BY GROUPING SETS (GROUPING SETS (k))",
        "found: SETS", ["1"];
    a_key_may_be_called_alias1:
        "SELECT alias1, count(DISTINCT g) FROM (VALUES (1, 2)) t(alias1, g) GROUP BY alias1",
        "would be ambiguous", ["1 1"];
}
