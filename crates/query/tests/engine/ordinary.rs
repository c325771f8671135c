//! Ordinary SQL that DataFusion refuses, in ways that the verdicts cannot judge.

use apiary_query::Inspector;
use arrow::datatypes::DataType;

use crate::{Node, store};

#[tokio::test]
async fn a_column_keeps_its_name_however_often_it_is_listed() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (id INT, v INT)", "INSERT INTO t VALUES (1, 5), (2, 4)"]).await;
    for (sql, names, first_row) in [
        ("SELECT *, id FROM t ORDER BY v", "id v id", "2 4 2"),
        ("SELECT id, id FROM t ORDER BY 1", "id id", "1 1"),
        ("SELECT v AS a, id AS a, id FROM t ORDER BY id", "a a id", "5 1 1"),
        ("SELECT * FROM (SELECT *, -id AS id FROM t) twice ORDER BY v", "id v id", "2 4 -2"),
        ("SELECT id, -sum(v) FROM t GROUP BY id ORDER BY 2", "id (- sum(t.v))", "1 -5"),
    ] {
        let schema = node.execute(sql).await.unwrap().schema;
        assert_eq!(Vec::from_iter(schema.fields().iter().map(|it| &**it.name())).join(" "), names);
        assert_eq!(node.ask(sql).await.unwrap()[0], first_row, "{sql}");
    }
}

#[tokio::test]
async fn a_repeated_name_can_be_used_once_the_first_column_has_another() {
    let node = Node::start(&store());
    for sql in [
        "SELECT (SELECT g FROM (SELECT 1 AS g, 2 AS g) z(c)) FROM (VALUES (3)) t(g)",
        "WITH z(c) AS (SELECT 1 AS g, 2 AS g) SELECT (SELECT g FROM z) FROM (VALUES (3)) t(g)",
    ] {
        assert_eq!(node.ask(sql).await.unwrap(), ["2"], "{sql}");
    }
}

#[tokio::test]
async fn a_series_does_not_vanish_when_its_end_is_out_of_range() {
    let node = Node::start(&store());
    let from = "FROM (VALUES (TIMESTAMP '2025-01-01', TIMESTAMP '2425-01-01')) t(first, last)";
    let series = "generate_series(first, last, INTERVAL '200 years')";
    for sql in [format!("SELECT n {from}, {series} s(n)"), format!("SELECT {series} {from}")] {
        let refusal = node.ask(&sql).await.expect_err(&sql).to_string().to_lowercase();
        assert!(refusal.contains("overflow") || refusal.contains("range"), "{refusal}");
    }
}

#[tokio::test]
async fn an_insert_takes_defaults_and_columns_of_one_name() {
    let node = Node::start(&store());
    node.run(&[
        "CREATE TABLE t (k INT NOT NULL, v INT)",
        "INSERT INTO t VALUES (1, DEFAULT), (2, 7)",
        "INSERT INTO t SELECT k + 2 AS k, k FROM t",
    ])
    .await;
    assert!(node.ask("INSERT INTO t VALUES (DEFAULT, 1)").await.is_err());
    let rows = node.ask("SELECT * FROM t ORDER BY k").await.unwrap();
    assert_eq!(rows, ["1 NULL", "2 7", "3 1", "4 2"]);
}

#[tokio::test]
async fn the_column_of_a_series_may_still_be_called_value() {
    let node = Node::start(&store());
    for sql in [
        "SELECT value AS n FROM generate_series(1, 2) n ORDER BY n",
        "SELECT n.value AS n FROM generate_series(1, 2) n, (SELECT 1) one ORDER BY n",
    ] {
        assert_eq!(node.ask(sql).await.unwrap(), ["1", "2"], "{sql}");
    }
}

#[tokio::test]
async fn a_with_query_may_come_before_an_insert() {
    let node = Node::start(&store());
    node.ask("CREATE TABLE t (k INT)").await.unwrap();
    for sql in [
        "WITH w AS (SELECT 4) INSERT INTO t SELECT * FROM w",
        "WITH t AS (SELECT k + 1 AS k FROM t) INSERT INTO t (k) SELECT k FROM t",
        "WITH w AS (SELECT max(k) + 1 FROM t) INSERT INTO t VALUES ((SELECT * FROM w))",
    ] {
        assert_eq!(node.ask(sql).await.unwrap(), ["1"], "{sql}");
    }
    assert_eq!(node.ask("SELECT k FROM t ORDER BY k").await.unwrap(), ["4", "5", "6"]);
}

#[tokio::test]
async fn a_fraction_has_no_bits() {
    let node = Node::start(&store());
    for formula in ["~x", "~1.5", "k & x", "m | k", "x # 1", "k << x", "m >> 1", "-x & 1"] {
        let sql = format!("SELECT {formula} FROM (VALUES (1, 2.5e0, 2.5)) t(k, x, m)");
        let refusal = node.ask(&sql).await.expect_err(&sql);
        assert!(refusal.to_string().contains("only whole numbers"), "{sql}: {refusal}");
    }
}

/// Each test names a statement and its answer.
macro_rules! answered {
    ($($name:ident: $sql:literal, $rows:expr;)*) => {$(
        #[tokio::test]
        async fn $name() {
            assert_eq!(Node::start(&store()).ask($sql).await.unwrap(), $rows);
        }
    )*};
}

answered! {
    a_text_with_an_exponent_may_be_cast_to_a_decimal:
        "SELECT '1e2'::numeric(8, 1)", ["100.0"];
    an_array_may_be_made_of_a_subquery:
        "SELECT ARRAY(SELECT 1)",
        ["[1]"];
    an_inner_with_query_may_hide_an_outer_one:
        "WITH t AS (SELECT 1) SELECT * FROM (WITH t AS (SELECT 2) SELECT * FROM t) u",
        ["2"];
    having_needs_no_aggregate:
        "SELECT 1 HAVING 1 < 2",
        ["1"];
    an_outer_table_may_have_the_name_of_an_inner_column:
        "SELECT k FROM (VALUES (1)) s(k) WHERE EXISTS (SELECT 1 FROM (VALUES (1)) u(s) WHERE u.s = s.k)",
        ["1"];
    a_lateral_column_keeps_the_name_of_the_outer_one:
        "SELECT z.k FROM (VALUES (1)) t(k), LATERAL (SELECT t.k) z",
        ["1"];
    a_lateral_query_may_hold_a_correlated_one:
        "SELECT m FROM (VALUES (1)) t(k), LATERAL (SELECT (SELECT max(v) FROM (VALUES (1)) u(v) WHERE v = k) AS m) z",
        ["1"];
    an_array_may_list_an_outer_column:
        "SELECT (SELECT ARRAY[t.k]) FROM (VALUES (1)) t(k)",
        ["[1]"];
    a_series_may_end_at_a_correlated_subquery:
        "SELECT n FROM (VALUES (1)) t(k), generate_series(1, (SELECT t.k)) s(n)",
        ["1"];
    a_sorted_branch_may_be_between_two_unions:
        "SELECT k FROM (VALUES (1::int)) t(k) UNION ALL (SELECT v FROM (VALUES (1::int)) u(v) ORDER BY v LIMIT 1) UNION SELECT 1::bigint",
        ["1"];
    a_window_in_order_by_may_name_a_hidden_input:
        "SELECT -k AS k FROM (VALUES (1)) t(k) ORDER BY sum(k) OVER ()",
        ["-1"];
    a_subquery_in_order_by_may_name_a_hidden_input:
        "SELECT -k AS k FROM (VALUES (1)) t(k) ORDER BY (SELECT max(v) FROM (VALUES (1)) u(v) WHERE v = t.k)",
        ["-1"];
    a_date_plus_a_time_of_day_can_be_sorted_by:
        "SELECT rank() OVER (ORDER BY DATE '2024-02-29' + CAST(ts AS TIME))
        FROM (VALUES (TIMESTAMP '2025-01-01 06:00:00')) t(ts)",
        ["1"];
    elements_of_two_arrays_in_different_orders_are_found:
        "SELECT (array_agg(a ORDER BY a))[2], (array_agg(b ORDER BY b))[2]
        FROM (VALUES (1, 4), (2, 3)) t(a, b)",
        ["2 4"];
    two_sums_of_a_column_and_a_number_may_stand_beside_its_count:
        "SELECT sum(n + 1), sum(n + 2), count(n) FROM (VALUES (0::int), (NULL)) t(n)",
        ["1 2 1"];
    the_offset_of_a_frame_may_be_a_formula:
        "SELECT count(*) OVER (ORDER BY k ROWS 1 + 1 PRECEDING) FROM (VALUES (1)) t(k)",
        ["1"];
    a_time_difference_may_have_a_quoted_fallback:
        "SELECT coalesce(b - a, '1 hour') = INTERVAL '1 hour'
        FROM (VALUES (TIMESTAMP '2026-03-01', NULL::timestamp)) t(a, b)",
        ["true"];
    the_range_of_a_frame_may_be_a_formula_of_intervals:
        "SELECT count(*) OVER (ORDER BY ts RANGE 3 * INTERVAL '1 day' PRECEDING)
        FROM (VALUES (TIMESTAMP '2026-03-01')) t(ts)",
        ["1"];
    arrays_have_an_operator_for_overlap:
        "SELECT ARRAY[k] && ARRAY[1] FROM (VALUES (1)) t(k)",
        ["true"];
    texts_have_an_operator_for_a_prefix:
        "SELECT s ^@ 'a' FROM (VALUES ('ab')) t(s)",
        ["true"];
    the_bits_of_a_number_may_be_inverted:
        "SELECT ~k FROM (VALUES (1)) t(k)",
        ["-2"];
    a_substring_may_be_chosen_by_a_pattern:
        "SELECT substring('a12' FROM '[0-9]+')",
        ["12"];
    every_is_an_aggregate:
        "SELECT every(k = 1) FROM (VALUES (1)) t(k)",
        ["true"];
    a_text_may_be_like_any_of_an_array:
        "SELECT 'ab' LIKE ANY (ARRAY['a%', 'b%'])",
        ["true"];
    a_case_may_have_a_quoted_number_beside_a_plain_one:
        "SELECT sum(CASE WHEN k = 1 THEN '1' ELSE 0 END) FROM (VALUES (1)) t(k)",
        ["1"];
    an_array_may_have_a_quoted_date_beside_a_date:
        "SELECT cardinality(ARRAY[d, '2026-01-01']) FROM (VALUES (DATE '2026-03-01')) t(d)",
        ["2"];
    joins_may_be_nested_without_brackets:
        "SELECT a.k FROM (SELECT 1 AS k) a LEFT JOIN (SELECT 2) b JOIN (SELECT 3) c ON true ON true",
        ["1"];
    a_correlated_total_may_be_a_share_of_another:
        "SELECT (SELECT 100 * count(*) / (SELECT count(*) FROM generate_series(1, 4)) FROM generate_series(1, 4) u(n) WHERE n = k)
            FROM generate_series(4, 5) t(k) ORDER BY k",
        ["25", "0"];
    a_correlated_total_may_have_a_subquery_in_its_having:
        "SELECT coalesce((SELECT max(n) FROM generate_series(1, 4) u(n) WHERE n = k HAVING count(*) >= (SELECT 1)), 0)
            FROM generate_series(4, 5) t(k) ORDER BY k",
        ["4", "0"];
    a_correlated_total_may_divide_by_its_count_in_its_having:
        "SELECT (SELECT count(*) * 2 FROM generate_series(1, 4) u(n) WHERE n = k HAVING 10 / count(*) > 1)
            FROM generate_series(4, 4) t(k)",
        ["2"];
    a_correlated_total_may_guard_a_division_by_its_count_in_its_having:
        "SELECT coalesce((SELECT max(n) FROM generate_series(1, 4) u(n) WHERE n = k HAVING count(*) > 0 AND 10 / count(*) > 1), 0),
            (SELECT count(*) FROM generate_series(1, 4) u(n) WHERE n = k HAVING count(*) = 0 OR 10 / count(*) > 1)
            FROM generate_series(4, 5) t(k) ORDER BY k",
        ["4 1", "0 0"];
    quoted_text_in_arithmetic_takes_the_type_that_a_case_has_in_the_end:
        "SELECT CASE WHEN x < 0 THEN r ELSE x END - '0.1' = 0 FROM (VALUES (1::real, 0.1e0)) t(r, x)",
        ["true"];
    quoted_text_beside_a_decimal_or_a_real_is_a_real:
        "SELECT coalesce(m, r) - '0.1' = 0, '1e-1' - coalesce(m, r) = 0, coalesce(m, r) / '0.1' = 1
            FROM (VALUES (0.1::decimal(6, 2), 1::real)) t(m, r)",
        ["true true true"];
    a_column_may_be_called_interval:
        "SELECT interval - 1, interval + k, INTERVAL -1 DAY = INTERVAL '-1 day' FROM (SELECT 10 AS \"interval\", 2 AS k) t",
        ["9 12 true"];
    quoted_text_that_is_taken_from_a_date_or_a_time_keeps_its_hour:
        "SELECT CAST(v - '2026-01-01 10:00' AS INTERVAL) = INTERVAL '14 hours'
            FROM (SELECT DATE '2026-01-02' AS v UNION ALL SELECT TIMESTAMP '2026-01-02 00:00:00') t",
        ["true", "true"];
}

/// Each test names a statement, and the type that a Postgres client should be told for its `$1`.
macro_rules! typed {
    ($($name:ident: $sql:literal, $kind:pat,)*) => {$(
        #[tokio::test]
        async fn $name() {
            let node = Node::start(&store());
            let mut inspector = Inspector::new(node.engine.clone(), node.tables.clone());
            let sql = format!("SELECT {} FROM (SELECT 1 AS k, 0.5e0 AS x, now() AS ts) t", $sql);
            let found = inspector.parameters(sql, None, &Default::default()).await.map(|mut it| it.remove("$1"));
            assert!(matches!(found, Ok(Some($kind))), "a parameter did not get its type: {found:?}");
        }
    )*};
}

typed! {
    a_parameter_added_to_a_time_is_an_interval: "ts + $1", DataType::Interval(_),
    a_parameter_times_an_interval_is_a_double: "$1 * INTERVAL '1 hour'", DataType::Float64,
    a_parameter_may_be_the_width_of_a_bucket: "time_bucket($1, ts)", DataType::Interval(_),
    a_parameter_may_be_the_fallback_of_a_time: "coalesce(ts, $1)", DataType::Timestamp(..),
    a_parameter_may_be_a_number_of_digits: "round(x, $1)", DataType::Int32 | DataType::Int64,
    a_parameter_may_be_a_number_of_letters: "left('ab', $1)", DataType::Int32 | DataType::Int64,
    a_parameter_may_be_a_number_of_tiles:
        "ntile($1) OVER (ORDER BY k)", DataType::Int32 | DataType::Int64,
    a_parameter_may_be_the_distance_of_a_lag:
        "lag(x, $1) OVER (ORDER BY k)", DataType::Int32 | DataType::Int64,
    a_parameter_may_be_the_offset_of_a_frame:
        "count(*) OVER (ORDER BY k ROWS $1 PRECEDING)", DataType::Int64,
    a_parameter_may_be_a_percentile:
        "percentile_cont($1) WITHIN GROUP (ORDER BY x)", DataType::Float64,
    a_parameter_that_meets_an_integer_keeps_its_digits: "CAST(k AS BIGINT) = $1 AND sqrt($1) > 0", DataType::Int64,
    a_parameter_may_be_an_array_of_numbers: "k = ANY($1)", DataType::List(_),
    a_parameter_may_be_an_array_that_a_time_is_not_in: "ts <> ALL($1)", DataType::List(_),
    a_parameter_may_be_the_range_of_a_frame_of_times:
        "count(*) OVER (ORDER BY ts::date RANGE $1 PRECEDING)", DataType::Interval(_),
    a_parameter_may_be_the_range_of_a_frame_of_numbers:
        "count(*) OVER (ORDER BY CAST(x AS DOUBLE) RANGE BETWEEN $1 PRECEDING AND $1 FOLLOWING)", DataType::Float64,
    a_parameter_may_be_in_the_formula_of_an_offset:
        "count(*) OVER (ORDER BY k ROWS $1 - 1 PRECEDING)", DataType::Int32,
    a_parameter_may_be_a_result_of_a_case: "CASE WHEN k = 1 THEN $1 ELSE k > 2 END", DataType::Boolean,
    a_parameter_may_be_the_end_of_a_series:
        "(SELECT count(*) FROM generate_series(1, $1))", DataType::Int64,
    a_parameter_may_be_cast_in_a_series:
        "(SELECT count(*) FROM generate_series($1::timestamptz, now(), INTERVAL '1 day'))",
        DataType::Timestamp(..),
    a_parameter_may_be_the_end_of_a_series_of_times:
        "(SELECT count(*) FROM generate_series($2::timestamptz, $1, '1 hour'))",
        DataType::Timestamp(_, Some(_)),
    a_parameter_may_be_the_start_of_a_series_without_a_zone:
        "(SELECT count(*) FROM generate_series($1, TIMESTAMP '2026-03-01', INTERVAL '1 hour'))",
        DataType::Timestamp(_, None),
    parameters_may_be_both_bounds_of_a_series_of_times:
        "(SELECT count(*) FROM generate_series($1, $2, INTERVAL '1 hour'))",
        DataType::Timestamp(_, Some(_)),
    a_parameter_may_be_the_step_of_a_series_of_times:
        "(SELECT count(*) FROM generate_series(now(), now(), $1))", DataType::Interval(_),
}

#[tokio::test]
async fn results_that_datafusion_corrected_after_release_55_are_right() {
    let node = Node::start(&store());
    for (sql, rows) in [
        ("SELECT extract(year FROM to_timestamp_nanos(value)) < 9999 FROM range(1)", "true"),
        ("SELECT lag(k, 0, 7) IGNORE NULLS OVER () FROM (VALUES (1), (NULL)) t(k)", "1, NULL"),
        ("SELECT trunc(x, 9223372036854775807) FROM (VALUES (42.5e0)) t(x)", "42.5"),
        ("SELECT arrow_cast(x, 'Decimal32(9, 2)') > 5 FROM (VALUES (5.25)) t(x)", "true"),
        ("SELECT unnest(nullif(s, s)) FROM (VALUES (named_struct('a', 1))) t(s)", "NULL"),
    ] {
        assert_eq!(node.ask(sql).await.unwrap().join(", "), rows, "{sql}");
    }
    let huge = "SELECT sum(value) OVER (ROWS BETWEEN CURRENT ROW AND 18446744073709551615 FOLLOWING) FROM range(2)";
    assert!(node.ask(huge).await.unwrap_err().to_string().contains("range of a BIGINT"));
}

#[tokio::test]
async fn a_random_output_has_one_value_wherever_it_is_named() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (k BIGINT)", "INSERT INTO t SELECT * FROM range(2000)"]).await;
    let half = "max(r) < 0.5 AND count(*) BETWEEN 800 AND 1200";
    for (holds, rows) in [
        (half, "random() AS r FROM t GROUP BY k HAVING r < 0.5"),
        (
            half,
            "count(*) * random() AS R, count(*) OVER () FROM t GROUP BY k HAVING r < 0.5 ORDER BY k",
        ),
        (
            half,
            "DISTINCT ON (k) random() AS r FROM t GROUP BY k HAVING r BETWEEN 0 AND 0.5 ORDER BY k, r",
        ),
        (half, "random() AS r, count(*) FROM t GROUP BY r HAVING r < 0.5"),
        (half, "random() AS r, count(*) FROM t GROUP BY ROLLUP (k) HAVING r < 0.5"),
        (half, "random() AS r FROM t QUALIFY r < 0.5 AND rank() OVER (ORDER BY k) > 1"),
        (
            "bool_and(r < s) AND count(*) > 800",
            "random() AS r, random() AS s FROM t GROUP BY k HAVING r < s",
        ),
        ("max(r) > 0.5 AND count(*) > 800", "random() AS r FROM t GROUP BY k HAVING r < random()"),
        ("max(id) < '8'", "uuid() AS id FROM t GROUP BY k HAVING id < '8'"),
        (
            "max(r) < 0.2 AND count(*) = 10",
            "random() AS r, sum(k) OVER () FROM t QUALIFY row_number() OVER (PARTITION BY k % 10 ORDER BY r) = 1",
        ),
        ("count(*) = 7", "random() AS k FROM t GROUP BY k HAVING k < 7"),
    ] {
        let answer = node.ask(&format!("SELECT {holds} FROM (SELECT {rows}) drawn")).await;
        assert_eq!(answer.unwrap_or_else(|error| panic!("{rows}: {error}")), ["true"], "{rows}");
    }
}

#[tokio::test]
async fn a_path_into_json_needs_no_space_before_its_operator() {
    let sql = r#"SELECT j#>>'{a,1}', j::jsonb#>'{a,0}', n#>2 FROM (SELECT '{"a":[1,"b"]}' AS j, 3 AS n#) t"#;
    assert_eq!(Node::start(&store()).ask(sql).await.unwrap(), ["b 1 true"]);
}

#[tokio::test]
async fn distinct_rows_of_several_columns_are_counted_in_little_memory() {
    let node = Node::start(&store());
    let rows = "SELECT 'sensor ' || value AS s, value / 7e0 AS x FROM range(100000)";
    node.run(&["CREATE TABLE t (s VARCHAR, x DOUBLE)", &format!("INSERT INTO t {rows}")]).await;
    node.run(&["INSERT INTO t VALUES ('sensor 0', -0e0), (NULL, 1)"]).await;
    let counts = node.ask("SELECT count(DISTINCT (s, x)), count(DISTINCT s, x) FROM t").await;
    assert_eq!(counts.unwrap(), ["100001 100000"]);
}

#[tokio::test]
async fn a_delete_sees_times_through_ifnull() {
    let node = Node::start(&store());
    node.run(&[
        "CREATE TABLE t (n INT, a TIMESTAMP, b TIMESTAMP)",
        "INSERT INTO t VALUES (1, NULL, '2026-06-01 05:00'), (0, '2026-06-01 07:00', NULL), \
         (2, NULL, '2026-06-01 23:00'), (20, NULL, NULL)",
        "DELETE FROM t WHERE ifnull(a, b) < '2026-06-01T06:00:00Z'",
    ])
    .await;
    assert_eq!(node.ask("SELECT n FROM t ORDER BY n").await.unwrap(), ["0", "2", "20"]);
}

#[tokio::test]
async fn on_constraint_takes_only_a_name_of_the_key() {
    let node = Node::start(&store());
    node.must("CREATE TABLE t (k INT CONSTRAINT Own PRIMARY KEY)").await;
    let insert =
        |name| format!("INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT {name} DO NOTHING");
    node.refuses(&insert("other"), "must name the primary key").await;
    assert_eq!(
        [node.must(&insert("own")).await, node.must(&insert("t_pkey")).await],
        [["1"], ["0"]]
    );
}
