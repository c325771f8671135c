//! Islands that cross from one stretch of time into the next.

use super::series::{all_sizes, plans_that_agree, rig};

const CARRIED: &str = "CarryExec";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counts_are_carried_forward_where_they_only_label_groups() {
    let mut rig = rig().await;
    let (by_time, w) =
        ("OVER (PARTITION BY sensor ORDER BY ts)", "OVER (PARTITION BY sensor ORDER BY ts, id)");
    let states = "(SELECT *, id / 40 % 3 AS state FROM t)";
    let lags = &format!("(SELECT *, lag(id) {w} AS before FROM {states})");
    let groups = |label: &str, rows: &str, rest: &str| {
        format!(
            "SELECT count(*), sum(id), min(ts) FROM (SELECT *, {label} AS run FROM {rows}) {rest}"
        )
    };
    let islands = |label: &str, rows: &str| groups(label, rows, "GROUP BY sensor, run");
    let rare = |one_in: u32| format!("CASE WHEN id % {one_in} = 0 THEN 1 ELSE 0 END");
    let kept =
        format!("(SELECT * FROM (SELECT *, row_number() {w} AS n FROM t) WHERE id % 50 > 0)");
    for (sql, is_carried) in [
        (islands(&format!("sum({}) {w}", rare(7)), "t"), true),
        (islands(&format!("sum({}) {by_time}", rare(401)), "t"), true),
        (islands(&format!("dense_rank() {by_time}"), "t"), true),
        (islands(&format!("sum(CASE id % 300 WHEN 0 THEN 2 WHEN 1 THEN 0 END) {w}"), "t"), true),
        (
            groups(
                &format!("count(*) FILTER (WHERE id % 3 > 0) {by_time}"),
                "t",
                "WHERE id % 90 = 0 GROUP BY run, sensor",
            ),
            true,
        ),
        (groups(&format!("sum({}) {w}", rare(31)), states, "GROUP BY sensor, state, run"), true),
        (
            groups(
                &format!("sum({}) OVER (ORDER BY ts)", rare(31)),
                "t WHERE sensor = 2",
                "GROUP BY run",
            ),
            true,
        ),
        (islands(&format!("sum({}) {w}", rare(31)), "t WHERE sensor IN (2, 4)"), true),
        (
            groups(
                &format!("sum({}) {w}", rare(9)),
                "t",
                "GROUP BY sensor, run HAVING count(*) > 9",
            ),
            true,
        ),
        (islands(&format!("sum((id > before + 1500)::int) {w}"), lags), true),
        // Many first rows of a stretch tie with the next.
        (islands(&format!("sum(CASE WHEN id = before THEN 0 ELSE 1 END) {by_time}"), lags), true),
        (
            islands(
                &format!("count(nullif(before % 2, 0)) {by_time}"),
                &format!("{lags} WHERE id % 3 > 0"),
            ),
            true,
        ),
        (islands(&format!("n - row_number() {w}"), &kept), true),
        (islands(&format!("row_number() {w} - n"), &kept), false),
        (islands(&format!("sum(CASE WHEN id % 2 = 0 THEN 1 ELSE -1 END) {w}"), "t"), false),
        (
            islands(
                "sum((id > before)::int) OVER (PARTITION BY sensor ORDER BY ts, id DESC)",
                lags,
            ),
            false,
        ),
        (islands(&format!("sum((id > before)::int) {w}"), &lags.replace("lag", "lead")), false),
        (groups(&format!("sum({}) {w}", rare(7)), "t", "GROUP BY run"), false),
        (
            groups(&format!("sum({}) {w}", rare(7)), "t", "WHERE run > 3 GROUP BY sensor, run"),
            false,
        ),
        (islands(&format!("sum({}) {w}", rare(7)), "t").replacen("min(ts)", "run", 1), false),
        (islands(&format!("sum({}) {w}", rare(7)), "t").replacen("min(ts)", "max(run)", 1), false),
    ] {
        for text in plans_that_agree(&mut rig, &sql, &all_sizes()).await {
            assert_eq!(text.contains(CARRIED), is_carried, "{sql}\n{text}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_parts_no_group_need_not_be_among_those_of_the_groups() {
    let mut rig = rig().await;
    let state = "nullif(id / 40 % 4, 3) < 1";
    let spells = |(number, order): (&str, &str),
                  [all, fewer]: [&str; 2],
                  rows: &str,
                  rest: &str| {
        format!(
            "SELECT count(*), sum(id), min(ts) FROM (SELECT *, {number} OVER ({all} ORDER BY {order})
               - {number} OVER (PARTITION BY {fewer} ORDER BY {order}) AS run FROM {rows}) {rest}"
        )
    };
    let (by_sensor, both) = ("PARTITION BY sensor", &format!("sensor, {state}"));
    let (one, states) = ("t WHERE sensor = 2", &format!("(SELECT *, {state} AS state FROM t)"));
    for number in [("dense_rank()", "ts"), ("row_number()", "ts, id")] {
        for (keys, rows, rest, is_carried) in [
            (["", state], one, format!("WHERE {state} GROUP BY run"), true),
            (["", state], one, format!("WHERE NOT {state} GROUP BY run"), true),
            ([by_sensor, both], one, format!("WHERE {state} GROUP BY run"), true),
            ([by_sensor, both], "t", format!("WHERE {state} GROUP BY sensor, run"), true),
            ([by_sensor, both], "t", format!("GROUP BY sensor, {state}, run"), true),
            ([by_sensor, "sensor, state"], states, "WHERE state GROUP BY sensor, run".into(), true),
            // Spells of different states may have one label, and are then one group.
            ([by_sensor, both], "t", "GROUP BY sensor, run".into(), false),
            (
                [by_sensor, both],
                "t",
                format!("WHERE {state} OR id % 2 = 0 GROUP BY sensor, run"),
                false,
            ),
        ] {
            let sql = spells(number, keys, rows, &rest);
            for text in plans_that_agree(&mut rig, &sql, &all_sizes()).await {
                assert_eq!(text.contains(CARRIED), is_carried, "{sql}\n{text}");
            }
        }
    }
}
