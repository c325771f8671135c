//! Rows that are sent again after they have expired.

use apiary_bucket::sim::Event;
use apiary_query::Request;
use apiary_table::TableName;
use apiary_table::repair::{Repair, Report};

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

async fn companion(node: &Node) -> TableName {
    let names = node.tables.names().await.unwrap();
    names.iter().find(|it| it.is_of_expired_keys()).unwrap().clone()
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
    let name = &companion(&node).await;
    let retention_after = async |sql| {
        node.must(sql).await;
        let keys = node.tables.snapshot(name).await.unwrap();
        node.tables.keep_keys_as_long_as_figures(&keys).await.unwrap();
        let keys = node.tables.snapshot(name).await.unwrap();
        keys.definition().options.retention.map(|it| it.as_secs())
    };
    assert_eq!(
        retention_after("ALTER MATERIALIZED VIEW v SET (retention = '1 hour')").await,
        Some(4_500)
    );
    // It can still be restored.
    assert_eq!(retention_after("DROP MATERIALIZED VIEW v").await, None);
}

#[tokio::test]
async fn an_expired_row_keeps_the_key_that_it_had() {
    let rekeyed = |key| format!("DROP PRIMARY KEY; ADD PRIMARY KEY ({key})");
    for changes in [
        rekeyed("sensor, ts"),
        rekeyed("sensor, depth, ts, x"),
        rekeyed("sensor, depth, sent"),
        "SET (time_column = 'sent')".into(),
        "ALTER depth TYPE NUMERIC".into(),
        "ALTER depth TYPE DOUBLE; ALTER depth TYPE DECIMAL(38, 20)".into(),
    ] {
        let node = Node::start(&store());
        node.must(
            "CREATE TABLE r (ts TIMESTAMP, sent TIMESTAMP, sensor INT, depth REAL, x INT, \
             PRIMARY KEY (sensor, depth, ts, sent))",
        )
        .await;
        node.must("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM r").await;
        let depth = if changes.contains("DOUBLE") { "0.1::real::double" } else { "0.1" };
        let send = |days: u32| {
            format!(
                "INSERT INTO r SELECT to_timestamp_seconds(value * 86400), \
                 to_timestamp_seconds(value * 86400 + 9000), 1, {depth}, 7 FROM range({days}) WHERE true {IGNORE}"
            )
        };
        node.must(&send(2)).await;
        node.expire_all().await;
        for change in changes.split(';') {
            node.must(&format!("ALTER TABLE r {change}")).await;
        }
        for days in [3, 4] {
            node.must(&send(days)).await;
            assert_eq!(node.must("FROM v").await, [days.to_string()], "{changes}");
            node.expire_all().await;
        }
    }
}

#[tokio::test]
async fn keys_that_only_a_real_would_confuse_stay_apart_once_expired() {
    let (depths, fine) = (["0.1", "0.10000000149011612"], "DECIMAL(38, 20)");
    for (kind, later) in [("DOUBLE", fine), (fine, "DOUBLE"), ("DOUBLE", "REAL")] {
        for expired in depths {
            let node = Node::start(&store());
            node.must(&format!("CREATE TABLE r (ts TIMESTAMP, d {kind}, PRIMARY KEY (d, ts))"))
                .await;
            node.must("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM r").await;
            let send = |depth| format!("INSERT INTO r VALUES ('1970-01-01', {depth}) {IGNORE}");
            node.must(&send(expired)).await;
            node.expire_all().await;
            for depth in depths {
                node.must(&send(depth)).await;
            }
            assert_eq!(node.must("FROM v").await, ["2"], "{expired} as {kind}");
            node.must("DELETE FROM r").await;
            node.must(&format!("ALTER TABLE r ALTER d TYPE {later}")).await;
            node.must(&send(expired)).await;
            assert_eq!(node.must("FROM v").await, ["1"], "{expired} from {kind} to {later}");
        }
    }
}

#[tokio::test]
async fn a_row_that_may_be_new_only_by_a_wider_key_is_refused_and_not_left_out() {
    let node = with_expired_rows().await;
    node.must("ALTER TABLE r DROP PRIMARY KEY").await;
    node.must("ALTER TABLE r ADD PRIMARY KEY (sensor, x, ts)").await;
    node.refuses(&insert("1", 11, IGNORE), "may have expired").await;
}

#[tokio::test]
#[should_panic(expected = "has expired")]
async fn a_repeat_is_known_after_a_column_has_been_dropped() {
    let node = Node::start(&store());
    node.must("CREATE TABLE r (ts TIMESTAMP, sensor INT, x INT, y INT, PRIMARY KEY (sensor, ts))")
        .await;
    node.must("CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(x) FROM r").await;
    node.must("INSERT INTO r VALUES ('1970-01-01', 1, 10, 5)").await;
    node.expire_all().await;
    node.must("ALTER TABLE r DROP y").await;
    node.must(&insert("1", 10, REPLACE)).await;
}

#[tokio::test]
async fn a_restored_view_refuses_if_an_expired_row_has_come_again_meanwhile() {
    for is_resent in [false, true] {
        let node = with_expired_rows().await;
        let version = node.version_of("v").await;
        node.must("DROP MATERIALIZED VIEW v").await;
        node.must(&insert(if is_resent { "1" } else { "1, 2" }, 5, "")).await;
        node.must(&format!("RESTORE TABLE v TO VERSION {version}")).await;
        if is_resent {
            node.refuses("FROM v", "missing_rows").await;
            // The row that the table has is the one that a write meets.
            node.must(&insert("1", 10, REPLACE)).await;
            assert_eq!(node.must("SELECT x FROM r").await, ["10"]);
        } else {
            assert_eq!(node.must("FROM v").await, ["4 35"]);
        }
    }
}

#[tokio::test]
async fn a_view_that_is_restored_with_its_table_has_its_keys() {
    for has_namesake in [false, true] {
        let node = with_expired_rows().await;
        node.must(&insert("9, 10", 10, "")).await;
        let (table, view) = (node.version_of("r").await, node.version_of("v").await);
        node.must("DROP MATERIALIZED VIEW v").await;
        if has_namesake {
            node.must("CREATE OR REPLACE TABLE r AS SELECT 1 AS other").await;
        } else {
            node.expire_all().await;
        }
        let keys = node.tables.snapshot(&companion(&node).await).await.unwrap();
        assert!(!node.tables.keep_keys_as_long_as_figures(&keys).await.unwrap());
        node.must(&format!("RESTORE TABLE r TO VERSION {table}")).await;
        node.must(&format!("RESTORE TABLE v TO VERSION {view}")).await;
        node.must(&insert("0, 5, 2", 10, IGNORE)).await;
        assert_eq!(node.must("FROM v").await, ["4 40"]);
    }
}

#[tokio::test]
async fn no_statement_changes_the_expired_keys() {
    let node = with_expired_rows().await;
    let keys = companion(&node).await;
    for sql in [
        format!("DELETE FROM {keys}"),
        format!("TRUNCATE {keys}"),
        format!("UPDATE {keys} SET series = 1"),
        format!("RESTORE TABLE {keys} TO VERSION 0"),
        format!("ALTER TABLE {keys} SET (retention = '1ms')"),
        format!("DROP TABLE {keys}"),
    ] {
        node.refuses(&sql, "cannot be changed").await;
    }
}

#[tokio::test]
async fn no_reading_counts_twice_for_the_loss_of_an_object_of_the_expired_keys() {
    for folder in ["data/", "_delta_log/0"] {
        let node = with_expired_rows().await;
        let (keys, store) = (companion(&node).await, node.store.clone());
        node.tables.member().leave().await;
        let objects = store.contents(&format!("tables/{keys}/{folder}")).into_iter();
        let has_keys = |it: &[u8]| folder == "data/" || it.windows(5).any(|it| it == b"\"add\"");
        let (key, bytes) = objects.filter(|it| has_keys(&it.1)).last().unwrap();
        let repair = async || -> Report {
            let plan = Repair::plan(&store.connect().0, &keys, Default::default()).await;
            plan.unwrap().apply().await.unwrap()
        };
        store.damage(&key, Some(Default::default()));
        repair().await;
        let node = Node::start(&store);
        match folder {
            "data/" => node.refuses(&insert("5", 10, IGNORE), "may have expired").await,
            _ => drop(node.must(&insert("0, 5, 2", 10, IGNORE)).await),
        }
        node.must(&insert("9, 10", 10, "")).await;
        assert_eq!(node.must("FROM v").await, ["4 40"]);
        node.tables.member().leave().await;

        store.connect().0.put(&key, bytes).await.unwrap();
        repair().await;
        let node = Node::start(&store);
        node.must(&insert("5", 10, IGNORE)).await;
        assert_eq!(node.must("FROM v").await, ["6 60"]);
    }
}

/// As when a backup's older copy of them stands in, or their folder is lost.
#[tokio::test]
async fn no_reading_counts_twice_if_the_expired_keys_are_older_than_their_table_or_gone() {
    for is_gone in [false, true] {
        let node = with_expired_rows().await;
        let (keys, store) = (companion(&node).await, node.store.clone());
        let objects = || {
            let all = store.contents("").into_iter();
            Vec::from_iter(all.filter(|(key, _)| key.contains(keys.as_str())))
        };
        let older = if is_gone { Vec::new() } else { objects() };
        node.must(&insert("100, 101", 10, "")).await;
        node.expire_all().await;
        node.tables.member().leave().await;
        objects().into_iter().for_each(|(key, _)| store.damage(&key, None));
        older.into_iter().for_each(|(key, bytes)| store.damage(&key, Some(bytes)));

        let node = Node::start(&store);
        node.refuses(&insert("100, 101", 10, IGNORE), "may have expired").await;
        node.must(&insert("200, 201", 10, "")).await;
        node.expire_all().await;
        node.refuses(&insert("100, 101", 10, IGNORE), "may have expired").await;
        node.must(&insert("200, 201", 10, IGNORE)).await;
        assert_eq!(node.must("FROM v").await, ["5 50"]);
    }
}

#[tokio::test]
async fn an_upsert_is_not_redone_over_a_rivals_row_that_has_expired() {
    let node = with_expired_rows().await;
    let transaction = node.tables.transaction();
    let sql = insert("9, 10", 1, "ON CONFLICT (sensor, ts) DO UPDATE SET x = r.x + 1");
    let request = Request { sql, transaction: Some(transaction.clone()), ..Request::default() };
    node.engine.execute(request).await.unwrap();
    node.must(&insert("9, 10", 1, "")).await;
    node.expire_all().await;
    assert!(matches!(transaction.commit().await, Err(apiary_table::Error::RowsChanged(_))));
}

#[tokio::test]
async fn a_transaction_does_not_see_its_row_beside_a_rivals_that_has_expired() {
    let node = with_expired_rows().await;
    let transaction = Some(node.tables.transaction());
    let ask = async |sql| {
        let request = Request { sql, transaction: transaction.clone(), ..Request::default() };
        node.engine.execute(request).await.map(drop)
    };
    ask(insert("1, 2", 1, "")).await.unwrap();
    ask("FROM v".into()).await.unwrap();
    node.must(&insert("1, 2", 1, "")).await;
    node.expire_all().await;
    assert!(ask("FROM v".into()).await.is_err());
}

#[tokio::test]
async fn a_transactions_rows_are_looked_for_among_the_expired_keys_only_once() {
    let first = with_expired_rows().await;
    let keys = companion(&first).await;
    // A node that has written those keys reads their ledger now and then, whatever is asked.
    first.tables.member().leave().await;
    first.link.cut();
    let node = Node::start(&first.store);
    let (sender, looks) = std::sync::mpsc::channel();
    node.store.set_witness(move |event| {
        if matches!(event, Event::Looked(key) if key.contains(keys.as_str())) {
            sender.send(()).ok();
        }
    });
    let transaction = Some(node.tables.transaction());
    let looks_during = async |sql| {
        looks.try_iter().for_each(drop);
        let request = Request { sql, transaction: transaction.clone(), ..Request::default() };
        node.engine.execute(request).await.unwrap();
        looks.try_iter().count()
    };
    for seconds in ["1, 4, 2", "-1, 6, 6"] {
        looks_during(insert(seconds, 1, "")).await;
        assert_ne!(looks_during("FROM r".into()).await, 0, "new rows are looked for");
        // What that read has asked for ahead may still be on its way.
        let mut fewest = usize::MAX;
        for _ in 0..20 {
            fewest = fewest.min(looks_during("FROM r".into()).await);
        }
        assert_eq!(fewest, 0);
    }
}

#[tokio::test]
async fn an_upsert_that_repeats_an_expired_row_is_redone_after_a_race() {
    let node = with_expired_rows().await;
    let (sql, transaction) = (insert("2", 10, REPLACE), node.tables.transaction());
    let request = Request { sql, transaction: Some(transaction.clone()), ..Request::default() };
    node.engine.execute(request).await.unwrap();
    node.must(&insert("1, 2", 1, "")).await;
    transaction.commit().await.unwrap();
    assert_eq!(node.must("FROM v").await, ["4 40"]);
}
