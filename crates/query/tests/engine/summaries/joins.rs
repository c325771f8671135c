//! The keys and ranges of a join's small side restrict its large side, and change no answer.

use super::{check, compact_into, empty_farm, explain, farm};
use crate::Node;

/// With periods that overlap, are empty, are open, or have no field.
async fn farm_with_events() -> Node {
    let node = farm().await;
    for statement in [
        "CREATE TABLE events (field INT, began TIMESTAMP, ended TIMESTAMP)",
        "INSERT INTO events VALUES (0, '2026-10-02T04:05:00', '2026-10-02T04:25:00.5'),
           (0, '2026-10-02T04:20:00', '2026-10-02T05:00:00'), (1, '2026-11-01T09:00:00', '2026-11-01T09:00:08.75'),
           (2, '2026-11-01T10:00:00', '2026-11-01T09:00:00'), (1, '2026-10-03', NULL), (NULL, '2026-10-02', '2026-10-02T00:10:00')",
    ] {
        node.ask(statement).await.unwrap();
    }
    node
}

/// How many of the table's seven files are read.
async fn files_scanned(node: &Node, sql: &str) -> usize {
    let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat();
    let counts = plan.split("ScanExec: table=readings, files=").skip(1);
    counts.map(|rest| rest.split(',').next().unwrap().parse::<usize>().unwrap()).sum()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_times_that_the_small_side_allows_are_read() {
    let node = farm_with_events().await;
    let few = "SELECT sensor, min(ts) AS t FROM readings WHERE ts > '2026-10-02' GROUP BY 1";
    for from in [
        "readings r JOIN events e ON r.field = e.field AND ts >= began - INTERVAL '5 minutes' AND ts < ended".into(),
        "events e LEFT JOIN readings r ON ts BETWEEN began AND ended".into(),
        "readings JOIN events ON ts - began BETWEEN INTERVAL '-1 minute' AND INTERVAL '9 minutes'".into(),
        "readings JOIN events ON abs(extract(epoch FROM began - ts)) / 60 <= 5".into(),
        "readings JOIN events ON ts + INTERVAL '1 minute' > began AND ts - INTERVAL '1 minute' < began".into(),
        "readings JOIN events ON date_trunc('hour', ts) = date_trunc('hour', began)".into(),
        "readings r WHERE EXISTS (SELECT 1 FROM events WHERE r.ts BETWEEN began AND ended)".into(),
        "readings JOIN (SELECT * FROM events ORDER BY began DESC LIMIT 2) ON ts > began AND ts <= began + INTERVAL '1 minute'".into(),
        format!("readings r JOIN ({few}) f ON r.sensor = f.sensor AND ts BETWEEN t AND t + INTERVAL '5 minutes'"),
        format!("readings r JOIN ({few} ORDER BY 1 LIMIT 3) f ON r.sensor = f.sensor AND ts <= t AND ts > t - INTERVAL '1 hour'"),
        "events e, LATERAL (SELECT * FROM readings r WHERE r.field = e.field AND ts <= began ORDER BY ts DESC LIMIT 2)".into(),
    ] {
        let sql = format!("SELECT count(*), sum(ticks % 1000 * depth), max(ts) FROM {from}");
        check(&node, &sql).await;
        // Two have the times in question, and two have a little of every time.
        let files = files_scanned(&node, &sql).await;
        assert!((1..=4).contains(&files), "{files} files were read for {sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_key_is_read_only_for_its_own_ranges() {
    let node = empty_farm().await;
    // Each of 40 fields has a turn of its own, so between them they cover all of time.
    for statement in [
        "INSERT INTO readings (ts, field, sensor, ticks, depth)
         SELECT to_timestamp(1790000000 + n / 40), n % 40, 's' || (n % 40), n, n % 7 FROM generate_series(0, 399999) AS series(n)",
        "CREATE TABLE turns (field INT, sensor VARCHAR, began TIMESTAMP)",
        "INSERT INTO turns SELECT n, 's' || n, to_timestamp(1790000000 + n * 250) FROM generate_series(0, 41) AS series(n)",
    ] {
        node.ask(statement).await.unwrap();
    }
    compact_into(&node, None).await;
    for key in ["field", "sensor"] {
        for turns in ["turns", "(SELECT * FROM turns WHERE field < 8 OR field > 39)"] {
            let sql = format!(
                "SELECT count(*), sum(ticks * depth) FROM readings r JOIN {turns} t
                 ON r.{key} = t.{key} AND ts >= began AND ts < began + INTERVAL '250 seconds'"
            );
            check(&node, &sql).await;
            let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat();
            assert!(
                plan.contains("in_ranges_") && plan.contains(&format!(".ts, readings.{key})")),
                "{plan}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_kind_of_join_to_periods_has_the_same_answer() {
    let node = farm_with_events().await;
    let conditions = [
        "r.field = e.field AND ts >= began AND ts < ended",
        "r.field IS NOT DISTINCT FROM e.field AND ts > began AND ts <= coalesce(ended, '2026-10-04')",
        "ts - began < INTERVAL '1 day' AND extract(epoch FROM ts - began) > -3600",
        "CAST(ts AS DATE) = CAST(began AS DATE)",
        "date_bin(INTERVAL '7 minutes', ts) >= began AND date_trunc('hour', ts) < ended",
    ];
    for on in conditions {
        for aggregate in ["count(*), avg(depth)", "sum(ticks % 1000 * depth)"] {
            for join in ["INNER", "LEFT", "RIGHT", "FULL"] {
                let from = format!("readings r {join} JOIN events e ON {on}");
                check(&node, &format!("SELECT began, {aggregate} FROM {from} GROUP BY 1")).await;
            }
            let none = format!("NOT EXISTS (SELECT 1 FROM events e WHERE {on})");
            check(&node, &format!("SELECT {aggregate} FROM readings r WHERE {none}")).await;
        }
        let none = format!("NOT EXISTS (SELECT 1 FROM readings r WHERE {on})");
        check(&node, &format!("SELECT * FROM events e WHERE {none}")).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_latest_rows_answer_lateral_subqueries_and_the_rows_that_none_follows() {
    let node = farm_with_events().await;
    node.ask("CREATE TABLE sensors (sensor VARCHAR)").await.unwrap();
    node.ask("INSERT INTO sensors VALUES ('s1'), ('s7'), ('gone'), (NULL)").await.unwrap();
    let last = "FROM readings r WHERE r.sensor = s.sensor ORDER BY ts DESC LIMIT 1";
    let check_latest = async |sql: &str, scans: usize| {
        check(&node, sql).await;
        let plan = explain(&node, sql).await;
        assert_eq!(plan.matches(": latest rows").count(), scans, "{sql}\n{plan}");
    };
    for sql in [
        format!("SELECT * FROM sensors s LEFT JOIN LATERAL (SELECT ts, ticks {last}) ON true"),
        format!("SELECT sensor, (SELECT ticks {last}) FROM sensors s"),
        "SELECT * FROM events WHERE EXISTS (SELECT 1 FROM readings WHERE field = events.field AND ts > began)".into(),
    ] {
        check_latest(&sql, 1).await;
    }
    let maxima = "SELECT sensor, max(ts) FROM readings GROUP BY 1";
    check_latest(&format!("SELECT * FROM readings WHERE (sensor, ts) IN ({maxima})"), 2).await;

    let later = "q.sensor = r.sensor AND q.ts > r.ts";
    let unfollowed = [
        format!(
            "SELECT * FROM readings r WHERE NOT EXISTS (SELECT 1 FROM readings q WHERE {later})"
        ),
        format!(
            "SELECT r.* FROM readings r LEFT JOIN readings q ON {later} WHERE q.sensor IS NULL"
        ),
    ];
    // No row follows one that has no time, however many of its sensor there are.
    let plan = explain(&node, &unfollowed[0]).await;
    assert_eq!(plan.matches(": latest rows").count(), 1, "{plan}");
    node.ask("DELETE FROM readings WHERE ts IS NULL").await.unwrap();
    // Without summaries these try a billion pairs, so they are compared with another spelling.
    let last_rows = "SELECT DISTINCT ON (sensor) * FROM readings ORDER BY sensor, ts DESC";
    for sql in unfollowed {
        let rows = node.ask(&format!("SELECT * FROM ({sql}) ORDER BY sensor")).await.unwrap();
        assert_eq!(rows, node.ask(last_rows).await.unwrap());
        assert_eq!(explain(&node, &sql).await.matches(": latest rows").count(), 2);
    }
}

/// The table is too small for its subqueries to be run ahead.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_rows_at_the_last_time_are_latest_rows_though_the_subquery_is_left_in_the_plan() {
    let node = empty_farm().await;
    let insert = "INSERT INTO readings (ts, field, sensor, ticks)";
    let rows = "SELECT to_timestamp(1790000000 + n / 8), n % 2, nullif('s' || (n % 4), 's3'), n
                FROM generate_series(0, 59999) AS series(n)";
    node.ask(&format!("{insert} {rows}")).await.unwrap();
    compact_into(&node, None).await;
    let others = "('2026-10-01', 0, 's0', -1), ('2026-01-01', 1, 's1', -2), (NULL, 1, 's1', -3)";
    node.ask(&format!("{insert} VALUES {others}")).await.unwrap();
    for (ours, theirs, latest_scans) in [
        ("true", "true", 2),
        ("sensor = 's1' AND ts <= '2027-01-01'", "sensor = 's1' AND ts <= '2027-01-01'", 2),
        ("field = 1 AND ticks % 8 > 1", "field = 1", 2),
        ("sensor IS NULL", "sensor IS NULL", 2),
        ("sensor > 's1' AND sensor < 's2'", "sensor > 's1' AND sensor < 's2'", 2),
        // The ledger shows that the file has no such sensor.
        ("sensor = 's11'", "sensor = 's11'", 0),
        ("true", "sensor = 's2'", 1),
        ("ticks % 1000 = 7", "ticks % 1000 = 7", 0),
        ("ts < to_timestamp(1790000100)", "ts < to_timestamp(1790000100)", 0),
    ] {
        let sql = format!(
            "SELECT * FROM readings WHERE {ours} AND ts = (SELECT max(ts) FROM readings WHERE {theirs})"
        );
        check(&node, &sql).await;
        let plan = explain(&node, &sql).await;
        assert_eq!(plan.matches(": latest rows").count(), latest_scans, "{sql}\n{plan}");
    }
}
