//! Among rows that tie, the columns of an answer all come from one.

use std::collections::BTreeSet;

use super::{answer, compact_into, empty_farm};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn columns_that_are_picked_by_one_order_are_of_one_row() {
    let node = empty_farm().await;
    for first in [0, 20_000] {
        node.must(&format!(
            "INSERT INTO readings (ts, field, sensor, moisture, depth)
             SELECT to_timestamp(1780272000 + n / 40 * 900), n % 4, 's' || n % 40, n * 7919 % 17, n * 31 % 13
             FROM range({first}, {first} + 20000) AS series(n)"
        ))
        .await;
        compact_into(&node, None).await;
    }
    for columns in [
        &["ts", "sensor", "moisture", "depth"][..],
        &["sensor", "CAST(sensor AS BYTEA)", "[moisture]", "depth"],
    ] {
        let each = |call: &str| {
            let calls =
                columns.iter().zip(1..).map(|(it, n)| format!("{} AS c{n}", call.replace('$', it)));
            Vec::from_iter(calls).join(", ")
        };
        let all = each("$");
        let stored = answer(&node, &format!("SELECT {all} FROM readings"), true).await.unwrap();
        let stored = BTreeSet::from_iter(stored);
        let mut queries = Vec::new();
        for rows in [
            "readings",
            "readings WHERE ts < '2026-06-08'",
            "(FROM readings ORDER BY ts LIMIT 400) AS r",
        ] {
            for order in
                ["", "ORDER BY field, ts", "ORDER BY field, ts DESC", "ORDER BY field, moisture"]
            {
                queries.push(format!("SELECT DISTINCT ON (field) {all} FROM {rows} {order}"));
            }
            for pick in [
                "first($, ts)",
                "last($, ts)",
                "arg_max($, depth)",
                "last_value($ ORDER BY ts, field)",
            ] {
                queries.push(format!("SELECT {} FROM {rows} GROUP BY field, ts::date", each(pick)));
                queries.push(format!("SELECT {} FROM {rows}", each(pick)));
            }
        }
        for sql in queries {
            for row in answer(&node, &sql, false).await.expect(&sql) {
                assert!(stored.contains(&row), "{sql}: there is no row {row:?}");
            }
        }
    }
}
