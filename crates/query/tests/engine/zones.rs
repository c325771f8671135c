//! Which times follow a session's zone, in the places where no peer can be asked.

use apiary_query::{Request, TimeZone};

use crate::{Node, cells, store};

async fn in_zone(node: &Node, zone: &str, sql: &str) -> Vec<String> {
    let time_zone = TimeZone::parse(zone).unwrap();
    let answer = node.engine.execute(Request { sql: sql.into(), time_zone, ..Request::default() });
    cells(answer.await.expect(sql)).await.unwrap().concat()
}

#[tokio::test]
async fn each_field_of_a_selector_follows_the_zone_as_its_column_does() {
    let node = Node::start(&store());
    node.must("CREATE TABLE t (ts TIMESTAMP, at TIMESTAMPTZ)").await;
    node.must("INSERT INTO t VALUES ('2026-07-01 06:00', '2026-07-01 06:00Z')").await;
    let sql = "SELECT hour(point['value']), hour(point['time']), hour(other['value']), hour(other['time'])
        FROM (SELECT selector_first(ts, at) AS point, selector_max(at, ts) AS other FROM t) AS s";
    assert_eq!(in_zone(&node, "Europe/Madrid", sql).await, ["6", "8", "8", "6"]);
}

#[tokio::test]
async fn a_time_in_a_tables_past_is_read_in_the_sessions_zone() {
    let node = Node::start(&store());
    node.must("CREATE TABLE t AS SELECT 7 AS n").await;
    // In UTC these digits would be hours before the table was made.
    let zone = "America/Denver";
    let soon = in_zone(&node, zone, "SELECT (now() + INTERVAL '1 minute')::timestamp::text").await;
    let soon = &soon[0];
    for past in
        [format!("TIMESTAMP AS OF '{soon}'"), format!("FOR TIMESTAMP AS OF TIMESTAMP '{soon}'")]
    {
        in_zone(&node, zone, &format!("CREATE OR REPLACE VIEW v AS SELECT 'é', n FROM t {past}"))
            .await;
        assert_eq!(node.must("SELECT n FROM v").await, ["7"]);
    }
    assert_eq!(in_zone(&node, zone, &format!("RESTORE t TO TIMESTAMP '{soon}'")).await, ["1"]);
}

#[tokio::test]
async fn a_type_with_an_unknown_zone_is_refused() {
    let sql = r#"SELECT [arrow_cast(1, 'Timestamp(Microsecond, Some("nowhere"))')]"#;
    Node::start(&store()).refuses(sql, "there is no time zone").await;
}

#[tokio::test]
async fn a_day_in_a_range_frame_is_as_long_as_in_the_sessions_zone() {
    let sql = "SELECT max(n) FROM (SELECT count(*) OVER (ORDER BY at RANGE INTERVAL '1 day' PRECEDING) AS n
        FROM (VALUES (TIMESTAMPTZ '2026-10-24 12:00'), (TIMESTAMPTZ '2026-10-25 12:00')) AS t (at)) AS w";
    assert_eq!(in_zone(&Node::start(&store()), "Europe/Madrid", sql).await, ["2"]);
}
