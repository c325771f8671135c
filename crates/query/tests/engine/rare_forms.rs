//! Forms for which DataFusion gives a wrong answer or fails, and which no peer can judge.

use apiary_query::ErrorKind;

use crate::{Node, store};

#[tokio::test]
async fn rare_forms_are_answered() {
    let node = Node::start(&store());
    for (sql, rows) in [
        (
            "SELECT array_slice([1, 2, 3], 2, 3, 2147483647), array_slice([1, 2, 3], 3, 1, -9223372036854775807)",
            "[2] [3]",
        ),
        ("SELECT approx_percentile_cont(value, 0.5, 100000) = 1 FROM range(3)", "true"),
        ("SELECT cardinality([x, x]) FROM (VALUES (NULL), (NULL)) t(x)", "2, 2"),
        (
            "SELECT count(*) OVER (ORDER BY a) FROM (VALUES ([[1, NULL]]), ([[1, NULL]])) t(a)",
            "2, 2",
        ),
        (
            "SELECT arrow_cast(x, 'Timestamp(Second, None)') < TIMESTAMP '2026-01-01 00:00:01.5'
            FROM (VALUES (TIMESTAMP '2026-01-01 00:00:01.7'), (NULL)) t(x)",
            "NULL, true",
        ),
    ] {
        assert_eq!(node.must(sql).await.join(", "), rows, "{sql}");
    }
}

#[tokio::test]
async fn rare_forms_are_refused_for_a_reason() {
    let node = Node::start(&store());
    for (value, reason) in [
        ("approx_distinct(named_struct('a', x))", "count(DISTINCT"),
        ("map_extract(MAP {[x]: 1}, [1e0])", "cannot be looked up"),
        ("MAP {[x]: 1}[[1e0]]", "cannot be looked up"),
        ("arrow_cast(x, 'Dictionary(Int32, Float64)') = 0", "dictionary of floats"),
        ("arrow_cast(x, 'Float16') = 0", "16-bit"),
        (
            r#"min(arrow_cast(x, 'RunEndEncoded("run_ends": non-null Int32, "values": Float64)'))"#,
            "run-end",
        ),
        ("unnest(named_struct('a', x)) IS NULL", "unnest on struct"),
    ] {
        let refusal = node
            .ask(&format!("SELECT {value} FROM (VALUES (-0e0), (1e0)) t(x)"))
            .await
            .unwrap_err();
        assert!(
            refusal.kind() != ErrorKind::Internal && refusal.to_string().contains(reason),
            "{value}: {refusal}"
        );
    }
}
