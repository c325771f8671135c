//! Rows that are sent again after they have expired.

use crate::{Node, store};

/// Sensor 1 at 0, 2 and 4 s has expired, and `v` has its count and sum.
async fn with_expired_rows() -> Node {
    let node = Node::start(&store());
    node.must("CREATE TABLE r (ts TIMESTAMP, sensor INT, x INT, PRIMARY KEY (sensor, ts))").await;
    node.must("CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(x) FROM r").await;
    node.must(&insert("0, 5, 2", 10, "")).await;
    node.expire_all().await;
    node
}

fn insert(seconds: &str, x: u32, on_conflict: &str) -> String {
    format!(
        "INSERT INTO r SELECT to_timestamp_seconds(value), 1, {x} FROM range({seconds}) WHERE true {on_conflict}"
    )
}

const IGNORE: &str = "ON CONFLICT DO NOTHING";
const REPLACE: &str = "ON CONFLICT (sensor, ts) DO UPDATE SET x = excluded.x";

#[tokio::test]
async fn a_key_that_is_sent_again_after_it_has_expired_counts_once() {
    let node = Node::start(&store());
    node.must("CREATE TABLE r (ts TIMESTAMP, PRIMARY KEY (ts)) WITH (retention = '1ms')").await;
    node.must("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM r").await;
    let write = "INSERT INTO r VALUES ('2026-07-01') ON CONFLICT DO NOTHING";
    node.must(write).await;
    node.expire_all().await;
    node.must(write).await;
    assert_eq!(node.must("SELECT * FROM v").await, ["1"]);
    assert_eq!(node.must("SHOW TABLES").await.len(), 2);
}

#[tokio::test]
async fn a_backlog_of_any_size_adds_just_its_new_readings() {
    for (seconds, on_conflict) in [(5, IGNORE), (5, REPLACE), (200_000, IGNORE)] {
        let node = with_expired_rows().await;
        for _ in 0..2 {
            node.must(&insert(&seconds.to_string(), 10, on_conflict)).await;
            assert_eq!(node.must("FROM v").await, [format!("{seconds} {seconds}0")]);
            if node.must("SELECT count(*) FROM r").await != ["0"] {
                node.expire_all().await;
            }
        }
    }
}

#[tokio::test]
async fn a_write_that_would_change_or_double_an_expired_row_is_refused() {
    let node = with_expired_rows().await;
    node.must(&insert("1, 2", 10, "")).await;
    for sql in [
        &insert("2, 4", 10, ""),
        &insert("2, 4", 11, REPLACE),
        &insert("2, 4", 10, "ON CONFLICT (sensor, ts) DO UPDATE SET x = r.x + 1"),
        "UPDATE r SET ts = ts + INTERVAL '1 second'",
    ] {
        node.refuses(sql, "has expired").await;
    }
    assert_eq!(node.must("FROM v").await, ["4 40"]);
}

#[tokio::test]
async fn an_expired_key_is_known_after_a_change_of_columns() {
    let node = with_expired_rows().await;
    for change in ["ALTER sensor TYPE DOUBLE", "RENAME sensor TO probe, RENAME ts TO taken"] {
        node.must(&format!("ALTER TABLE r {change}")).await;
        node.must(&insert("0, 5, 2", 10, IGNORE)).await;
        assert_eq!(node.must("FROM v").await, ["3 30"], "{change}");
    }
}

#[tokio::test]
async fn a_key_is_free_again_once_no_view_counts_its_row() {
    let node = with_expired_rows().await;
    node.must("DROP MATERIALIZED VIEW v").await;
    node.must("CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(x) FROM r").await;
    node.must(&insert("0, 5, 2", 7, "")).await;
    assert_eq!(node.must("FROM v").await, ["3 21"]);

    let before = node.version_of("r").await;
    node.expire_all().await;
    node.must(&format!("RESTORE TABLE r TO VERSION {before}")).await;
    node.must("DELETE FROM r WHERE ts > '1970-01-01'").await;
    node.expire_all().await;
    node.must(&insert("0, 5, 2", 7, IGNORE)).await;
    assert_eq!(node.must("FROM v").await, ["3 21"]);
}

#[tokio::test]
async fn keys_are_kept_for_as_long_as_figures() {
    let node = with_expired_rows().await;
    let names = node.tables.names().await.unwrap();
    let name = names.iter().find(|it| it.is_of_expired_keys()).unwrap();
    let retention_after = async |sql| {
        node.must(sql).await;
        let keys = node.tables.snapshot(name).await.unwrap();
        node.tables.keep_keys_as_long_as_figures(&keys).await.unwrap();
        let keys = node.tables.snapshot(name).await.unwrap();
        keys.definition().options.retention.map(|it| it.as_secs())
    };
    assert_eq!(
        retention_after("ALTER MATERIALIZED VIEW v SET (retention = '1 hour')").await,
        Some(3_600)
    );
    // It can still be restored.
    assert_eq!(retention_after("DROP MATERIALIZED VIEW v").await, None);
}
