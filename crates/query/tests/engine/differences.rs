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

#[tokio::test]
async fn a_negative_zero_keeps_its_sign_when_it_is_truncated() {
    let sql = "SELECT trunc(x) FROM (VALUES (CAST('-0' AS DOUBLE)), (1e0)) t(x)";
    assert_eq!(answer(sql).await, "-0.0 1.0");
}

#[tokio::test]
async fn a_column_of_whole_seconds_rounds_what_it_is_given() {
    let node = Node::start(&store());
    node.ask("CREATE TABLE t (ts TIMESTAMP(0))").await.unwrap();
    node.ask("INSERT INTO t VALUES ('2026-07-01 12:00:00.6')").await.unwrap();
    let found = node.ask("SELECT ts = '2026-07-01 12:00:01' FROM t").await.unwrap();
    assert_eq!(found, ["true"], "a column kept more digits than it was declared to");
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
    the_outcome_of_one_in_may_be_sought_by_another:
        "SELECT k FROM (VALUES (1)) t(k) WHERE (k IN (SELECT 1)) IN (SELECT true)",
        "does not support logical expression", ["1"];
    aggregates_may_differ_only_in_the_type_of_a_constant:
        "SELECT sum(1::int), sum(1::bigint)",
        "duplicate unqualified field name", ["1 1"];
    a_subquery_in_order_by_may_have_a_column_with_the_name_of_an_output:
        "SELECT -k AS v FROM (VALUES (1)) t(k) ORDER BY (SELECT max(v) FROM (VALUES (1)) u(v) WHERE v = t.k)",
        "from this place", ["-1"];
    grouping_sets_may_be_nested:
        "SELECT k FROM (VALUES (1)) t(k) GROUP BY GROUPING SETS (GROUPING SETS (k))",
        "found: SETS", ["1"];
    a_key_may_be_called_alias1:
        "SELECT alias1, count(DISTINCT g) FROM (VALUES (1, 2)) t(alias1, g) GROUP BY alias1",
        "would be ambiguous", ["1 1"];
    a_round_of_a_recursion_may_have_a_correlated_subquery:
        "WITH RECURSIVE w(n) AS (SELECT 1 UNION ALL
        SELECT (SELECT min(k) FROM (VALUES (1), (2)) t(k) WHERE k > w.n) FROM w WHERE n IS NOT NULL)
        SELECT count(n) FROM w",
        "Multiple recursive references", ["2"];
    a_correlated_value_may_be_sought_in_a_subquery:
        "SELECT (SELECT min(v) FROM (VALUES (1)) u(v) WHERE v = t.k) NOT IN (SELECT 2) FROM (VALUES (1)) t(k)",
        "ON cannot have a correlated subquery", ["true"];
    a_frame_may_end_before_it_starts:
        "SELECT count(*) OVER (ORDER BY k ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING) FROM (VALUES (1)) t(k)",
        "cannot be larger than end bound", ["0"];
    a_time_may_be_asked_whether_it_is_finite:
        "SELECT isfinite(TIMESTAMP '2026-03-01')",
        "cannot be called with", ["true"];
    unnested_rows_may_be_ordered_by_what_is_no_output:
        "SELECT unnest(ARRAY[-k]) AS u FROM (VALUES (2), (1)) t(k) ORDER BY k",
        "No field named", ["-1", "-2"];
    a_case_may_have_a_quoted_number_beside_a_formula:
        "SELECT sum(CASE WHEN k = 1 THEN '1' ELSE k + 1 END) FROM (VALUES (1)) t(k)",
        "cannot be called with", ["1"];
    a_limit_may_be_a_quotient:
        "SELECT k FROM (VALUES (1)) t(k) LIMIT (SELECT count(*) / 10.0 FROM generate_series(1, 10))",
        "Expected LIMIT to be an integer", ["1"];
    the_unit_of_date_part_may_be_unknown:
        "SELECT date_part(CAST(NULL AS VARCHAR), TIMESTAMP '2026-03-01')",
        "requires non-empty constant string", ["NULL"];
    a_lateral_query_may_list_all_columns_of_the_outer_one:
        "SELECT z.k FROM (VALUES (1)) t(k), LATERAL (SELECT t.*) z",
        "Invalid qualifier", ["1"];
    a_series_up_to_a_subquery_may_be_kept_by_a_join:
        "SELECT g FROM (VALUES (1)) t(k) RIGHT JOIN generate_series(1, (SELECT 1)) s(g) ON g = k",
        "LATERAL syntax is not supported", ["1"];
    a_bare_having_may_stand_beside_a_call:
        "SELECT abs(-1) FROM (VALUES (1), (2)) t(k) HAVING 1 < 2",
        "must appear in the GROUP BY", ["1"];
    a_bare_having_may_name_the_outer_query:
        "SELECT k FROM (VALUES (1)) t(k) WHERE EXISTS (SELECT 1 FROM (VALUES (2)) u(v) WHERE v = k HAVING k > 0)",
        "below grouping sets", ["1"];
    a_window_over_a_whole_partition_may_stand_beside_a_finer_one:
        "SELECT sum(h) OVER (PARTITION BY k ORDER BY i ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING),
        sum(h) OVER (PARTITION BY k, i) FROM (VALUES (1, 2, 3)) t(k, i, h)",
        "OVER cannot be used here", ["3 3"];
    a_union_may_widen_one_of_two_columns_of_one_name:
        "SELECT a.k, b.k FROM (VALUES (1::int)) a(k), (VALUES (1::int)) b(k) UNION SELECT 1::bigint, 1::int",
        "would be ambiguous", ["1 1"];
    a_union_may_widen_several_columns_of_one_name:
        "SELECT a.k, b.k, c.k FROM (VALUES (1::int)) a(k), (VALUES (1::int)) b(k), (VALUES (1::int)) c(k)
        UNION ALL SELECT DISTINCT ON (a.k) a.k, 1, 1 FROM (VALUES (1::int)) a(k)",
        "duplicate unqualified field name k", ["1 1 1", "1 1 1"];
    an_aggregate_may_be_ordered_by_a_column_and_an_idle_cast_of_it:
        "SELECT array_agg(k ORDER BY k::bigint DESC, k) FROM (SELECT 1 AS k UNION ALL SELECT 2) t",
        "must match schema types", ["[2, 1]"];
    distinct_on_may_stand_beside_unnest:
        "SELECT DISTINCT ON (k) k, unnest(ARRAY[i]) FROM (VALUES (1, 2)) t(k, i) ORDER BY k, i",
        "Unnest should be rewritten", ["1 2"];
    a_substring_may_start_at_a_smallint:
        "SELECT substr('abc', n, 2) FROM (VALUES (2::smallint)) t(n)",
        "cannot be called with", ["bc"];
    a_lateral_query_may_name_a_column_that_two_outer_queries_have:
        "SELECT (SELECT count(*) FROM (VALUES (2)) b(k), LATERAL (SELECT k AS u) c) FROM (VALUES (1)) a(k)",
        "No field named k", ["1"];
    a_lateral_total_may_stand_in_a_correlated_subquery:
        "SELECT k FROM (VALUES (1)) o(k) WHERE k IN (SELECT n FROM (VALUES (1, 2)) a(k, h),
        LATERAL (SELECT count(*) + 0 AS n FROM (VALUES (1)) b(k), (VALUES (2)) c(i) WHERE b.k = a.k AND c.i = a.h) z
        WHERE a.k = o.k)",
        "No field named", ["1"];
    a_subquery_of_a_subquery_may_name_the_key_of_its_using:
        "SELECT (SELECT count(*) FROM (VALUES (3)) b(g) JOIN (VALUES (3)) c(g) USING (g)
        WHERE EXISTS (SELECT 1 WHERE g = 3)) FROM (VALUES (1)) a(g)",
        "which side of USING", ["1"];
    a_draw_beside_unnest_may_hold_a_correlated_subquery:
        "SELECT count(*) FROM (SELECT unnest(ARRAY[1, 2]),
        random() + (SELECT count(*) FROM (VALUES (1)) u(v) WHERE v = t.k) FROM (VALUES (1)) t(k)) z",
        "No field named", ["2"];
    a_coalesce_that_draws_may_guard_what_would_fail:
        "SELECT coalesce(CASE WHEN random() < 2 THEN k END, 1 / (k - 1)) FROM generate_series(1, 1) t(k)",
        "Divide by zero", ["1"];
    a_subquery_beside_a_natural_join_may_name_an_outer_column_without_its_table:
        "SELECT (SELECT count(*) FROM (SELECT 1 AS a) u NATURAL JOIN (SELECT 1 AS a) v WHERE EXISTS (SELECT 1 WHERE k = 1)) FROM (VALUES (1)) t(k)",
        "must say which side", ["1"];
    a_correlated_total_may_have_a_formula_that_would_fail_for_no_rows:
        "SELECT (SELECT sqrt(count(*) - 1) = 0 FROM generate_series(1, 4) u(n) WHERE n = k) FROM generate_series(4, 4) t(k)",
        "square root of a negative", ["true"];
    a_key_may_cast_a_quoted_number_that_the_output_does_not:
        "SELECT x - '0.5' = 1 FROM (VALUES (1.5::float8)) t(x) GROUP BY x - '0.5'::float8",
        "must be in GROUP BY", ["true"];
    a_mask_of_bits_may_be_quoted:
        "SELECT 6 & '3'",
        "bitwise operation", ["2"];
    a_boolean_may_meet_quoted_text_in_nullif:
        "SELECT nullif(ok, 't') FROM (VALUES (false)) t(ok)",
        "cannot be called with", ["false"];
    a_time_difference_may_meet_quoted_text_in_greatest:
        "SELECT greatest(ts - ts, '1 hour') = INTERVAL '1 hour' FROM (VALUES (TIMESTAMP '2026-03-01')) t(ts)",
        "Cannot find a common type", ["true"];
    quoted_text_may_be_sought_among_dates:
        "SELECT array_position(ARRAY[DATE '2026-03-01'], '2026-03-01')",
        "cannot be called with", ["1"];
    a_boolean_may_be_quoted_below_another:
        "SELECT count(*) FROM (VALUES (true), ('t')) t(ok)",
        "Inconsistent data type", ["2"];
}

async fn changes_one_row(sql: &str) {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (k INT)", "INSERT INTO t VALUES (4)"]).await;
    assert_eq!(node.ask(sql).await.expect("ordinary SQL was refused"), ["1"]);
}

#[tokio::test]
#[should_panic(expected = "ordinary SQL was refused")]
async fn a_with_query_may_come_before_a_delete() {
    changes_one_row("WITH w AS (SELECT 4) DELETE FROM t WHERE k IN (SELECT * FROM w)").await;
}

#[tokio::test]
#[should_panic(expected = "ordinary SQL was refused")]
async fn with_queries_may_come_before_and_within_an_insert() {
    changes_one_row(
        "WITH a AS (SELECT 4) INSERT INTO t WITH b AS (SELECT * FROM a) SELECT * FROM b",
    )
    .await;
}

#[tokio::test]
async fn a_column_of_floats_keeps_its_digits_as_a_bare_numeric() {
    let sql = "SELECT x::numeric > 0 FROM (VALUES (1e-12)) AS t(x)";
    assert_eq!(Node::start(&store()).ask(sql).await.unwrap(), ["true"]);
}

#[tokio::test]
async fn a_key_that_was_added_later_answers_only_to_its_name() {
    for (key, names) in [("", &["t_pkey"][..]), ("CONSTRAINT own", &["own", "t_pkey"])] {
        let node = Node::start(&store());
        node.run(&["CREATE TABLE t (k INT)", &format!("ALTER TABLE t ADD {key} PRIMARY KEY (k)")])
            .await;
        for name in ["own", "t_pkey", "other"] {
            let sql =
                format!("INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT {name} DO NOTHING");
            assert_eq!(node.ask(&sql).await.is_ok(), names.contains(&name), "{key}: {name}");
        }
    }
}

#[tokio::test]
async fn nullif_keeps_the_sign_of_a_zero() {
    assert_eq!(answer("SELECT nullif(x, 1) FROM (VALUES (-0e0), (2e0)) t(x)").await, "-0.0 2.0");
    let pairs =
        "(VALUES (-0e0, 0e0), (0e0, -0e0), ('NaN'::DOUBLE, -'NaN'::DOUBLE), (1, NULL)) t(x, y)";
    let counts =
        format!("SELECT count(nullif(x, y)) + count(nullif(x::REAL, y::REAL)) FROM {pairs}");
    assert_eq!(answer(&counts).await, "2");
}

#[tokio::test]
async fn a_quotient_is_stored_as_its_digits_would_be() {
    let node = Node::start(&store());
    node.run(&[
        "CREATE TABLE t (k INT, n INT, d DECIMAL(9, 0))",
        "INSERT INTO t VALUES (1, 5 / 2.0, 1.15 / 2 * 100), (2, 5::DOUBLE / 2, 0), (3, 9, 0)",
        "UPDATE t SET n = n / 2.0 WHERE k = 3",
        "INSERT INTO t SELECT 4, avg(n), 0 FROM t WHERE k < 3",
    ])
    .await;
    let stored = node.ask("SELECT string_agg(n || '/' || d, ' ' ORDER BY k) FROM t").await.unwrap();
    assert_eq!(stored, ["3/58 2/0 5/0 3/0"]);
}

#[tokio::test]
async fn a_column_of_text_is_never_taken_for_intervals() {
    let (node, texts) =
        (Node::start(&store()), "(VALUES ('9.5'), ('23.41'), ('-1.5'), ('100')) AS t(w)");
    for call in [
        "avg(w)",
        "mean(DISTINCT w)",
        "avg(w) OVER ()",
        "avg('9.5')",
        "coalesce(w, INTERVAL '1 day')",
        "w IN (INTERVAL '100 seconds')",
        "CASE WHEN w > '2' THEN w ELSE INTERVAL '1 day' END",
    ] {
        let refusal = node.ask(&format!("SELECT {call} FROM {texts}")).await.expect_err(call);
        assert!(refusal.to_string().contains("CAST"), "{call}: {refusal}");
    }
    let meant = "avg(w::interval) = INTERVAL '32.8525 seconds', coalesce(min(w::interval), '1 day') < '0 seconds'";
    assert_eq!(answer(&format!("SELECT {meant} FROM {texts}")).await, "true true");
}

#[tokio::test]
async fn a_bare_numeric_of_over_38_places_is_refused_unless_it_is_rounded() {
    let node = Node::start(&store());
    for value in ["1e-40", "'1.5e-38'", "'1e-40'"] {
        for test in ["x::numeric > 0", "ceil(x::numeric)"] {
            let refusal = node.ask(&format!("SELECT {test} FROM (VALUES ({value})) AS t(x)")).await;
            assert!(
                refusal.unwrap_err().to_string().contains("38 of them places"),
                "{test} of {value}"
            );
        }
    }
    let rounded =
        "SELECT round(x::numeric, 2), trunc(x::numeric) FROM (VALUES (1e-40), (1.005e0)) AS t(x)";
    assert_eq!(answer(rounded).await, "0.00 0 1.01 1");
    assert_eq!(answer("SELECT x::numeric > 0 FROM (VALUES (1e-38)) AS t(x)").await, "true");
}

#[tokio::test]
async fn a_quotient_beside_a_decimal_in_a_recursion_is_rounded_away_from_zero() {
    let sql = "WITH RECURSIVE t(n, x) AS (SELECT 1, 3 / 2.0 UNION ALL SELECT n + 1, x + 1::NUMERIC FROM t WHERE n < 2)
        SELECT x::INT FROM t WHERE n = 2";
    assert_eq!(answer(sql).await, "3");
    let within = "WITH RECURSIVE t(n, x, y) AS (SELECT 1, 1 / 2.0, 0 UNION ALL SELECT n + 1, x + 2.0, (x + 2::NUMERIC)::INT FROM t WHERE n < 3)
        SELECT y, round(x / 100, 2) FROM t WHERE n > 1 ORDER BY n";
    assert_eq!(answer(within).await, "3 0.03 5 0.05");
    let halved = "WITH RECURSIVE t(n, x) AS (SELECT 1, 5.0 UNION ALL SELECT n + 1, x / 2 FROM t WHERE n < 2) SELECT x::INT FROM t WHERE n = 2";
    assert_eq!(answer(halved).await, "3");
    let alone = "SELECT (x + d)::INT, (f + d)::INT FROM (SELECT 3 / 2.0 AS x, 1.5::FLOAT8 AS f, 1::NUMERIC AS d) t";
    assert_eq!(answer(alone).await, "3 2");
}

#[tokio::test]
async fn a_row_in_a_column_is_null_if_all_its_values_are() {
    let sql = "SELECT r IS NULL FROM (SELECT (a, a) AS r FROM (VALUES (NULL::INT)) u(a)) t";
    assert_eq!(answer(sql).await, "true");
    let padded = "WITH t AS (SELECT k, (k, nullif(k, 1)) AS r, named_struct('x', NULL::INT) AS s FROM range(2) u(k))
        SELECT r IS NULL, r IS NOT NULL, s IS NULL FROM range(3) v(k) LEFT JOIN t USING (k) ORDER BY k";
    assert_eq!(answer(padded).await, "false true false false false false true false true");
}

#[tokio::test]
async fn a_row_within_a_row_is_not_null_whatever_it_holds() {
    let padded = "WITH t AS (SELECT k, (k, NULL::INT) AS r FROM range(2) u(k))
        SELECT (r, k) IS NOT NULL, (r, NULL) IS NULL FROM range(3) v(k) LEFT JOIN t USING (k) ORDER BY k";
    assert_eq!(answer(padded).await, "true false true false false true");
    let written_out = "SELECT ((a, a), 1) IS NOT NULL, ((a, a), a) IS NULL, (a, NULL) IS NULL, (a, 'x') IS NOT NULL
        FROM (VALUES (NULL::INT)) u(a)";
    assert_eq!(answer(written_out).await, "true false true false");
}

#[tokio::test]
async fn a_selector_takes_a_row_that_has_a_null_in_it() {
    let sql = "WITH t AS (SELECT k, (k, nullif(k, 1)) AS r FROM range(2) u(k))
        SELECT arg_max(r, k)['c0'], arg_max(k, r), last(k, r), arg_max(k, r) FILTER (WHERE r IS NOT NULL),
            last(r, k) FILTER (WHERE r IS NOT NULL) = min(r) FROM t";
    assert_eq!(answer(sql).await, "1 1 1 0 true");
}
