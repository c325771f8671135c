//! Which table, and which of its columns, a line goes to.

use reqwest::Method;

use crate::*;

pub(crate) async fn send(client: &Client, precision: &str, lines: &str) {
    let path = format!("/api/v2/write?precision={precision}");
    eventually("the lines to be taken", async || {
        let request = client.request(Method::POST, &path).body(lines.to_owned());
        let status = request.send().await.unwrap().status().as_u16();
        assert!(matches!(status, 204 | 429 | 503), "{lines}: {status}");
        (status == 204).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_line_goes_to_the_time_column_that_another_node_has_just_chosen() {
    let rig = start(2, Profile::DIRECT).await;
    let (writer, admin) = (rig.node(0).client(), rig.node(1).client());
    let create = "CREATE TABLE t (a TIMESTAMP, v DOUBLE) WITH (time_column = 'a')";
    admin.sql_patiently(create).await.unwrap();
    send(&writer, "s", "t v=1 100").await;
    let alter = "ALTER TABLE t ADD COLUMN b TIMESTAMP, SET (time_column = 'b')";
    admin.sql_patiently(alter).await.unwrap();
    send(&writer, "s", "t v=2 200").await;
    let placed = "SELECT count(*) FROM t WHERE v = 2 AND a IS NULL AND b IS NOT NULL";
    assert_eq!(admin.sql_patiently(placed).await.unwrap().lines(), ["1"]);
}

#[tokio::test]
async fn lines_go_to_the_table_that_was_declared_under_their_name() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let create = "CREATE TABLE Soil (ts TIMESTAMP, v DOUBLE) WITH (time_column = 'ts')";
    client.sql_patiently(create).await.unwrap();
    for lines in ["Soil v=1 100", "Soil v=2,w=2 200", "air v=1 100", "Air v=1 100"] {
        send(&client, "s", lines).await;
    }
    for (table, rows) in [("Soil", "2"), ("air", "1"), ("\"Air\"", "1")] {
        let count = format!("SELECT count(*) FROM {table}");
        assert_eq!(client.sql_patiently(&count).await.unwrap().lines(), [rows], "{table}");
    }
}

#[tokio::test]
async fn a_line_that_is_named_like_a_view_is_rejected_and_holds_up_no_other() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    send(&client, "s", "soil v=1 100").await;
    ask("CREATE VIEW rain AS SELECT * FROM soil").await;
    ask("CREATE MATERIALIZED VIEW hourly AS SELECT count(*) FROM soil").await;
    send(&client, "s", "rain v=1 100\nsoil v=2 200\nhourly v=1 100\nRain v=1 100").await;
    assert_eq!(ask("SELECT count(*) FROM soil").await, ["2"]);
    assert_eq!(ask("SELECT count(*) FROM \"Rain\"").await, ["1"]);
    let kept =
        "SELECT line FROM apiary_rejected_lines WHERE reason LIKE '%view, not a table' ORDER BY 1";
    assert_eq!(ask(kept).await, ["hourly v=1 100", "rain v=1 100"]);
}
