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

/// The status of the first final answer, and how many lines it counts as not applied.
pub(crate) async fn post(client: &Client, path: &str, lines: &str) -> (u16, usize) {
    eventually("a final answer", async || {
        let reply = client.request(Method::POST, path).body(lines.to_owned()).send().await.unwrap();
        let unapplied = reply.headers().get("Apiary-Unapplied-Lines");
        let unapplied = unapplied.map_or(0, |it| it.to_str().unwrap().parse().unwrap());
        Some((reply.status().as_u16(), unapplied)).filter(|it| !matches!(it.0, 429 | 503))
    })
    .await
}

#[tokio::test]
async fn a_line_that_comes_again_and_is_not_applied_is_counted_and_kept() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    let lines = "rain mm=5 1000\nrain mm=50 2000\nrain mm=6 2000\nrain mm=8 3000";
    for (lines, unapplied) in [(lines, 0), (lines, 0), ("rain mm=7 1000", 0), (lines, 1)] {
        assert_eq!(post(&client, "/api/v2/write", lines).await, (204, unapplied));
    }
    ask("UPDATE rain SET mm = NULL WHERE mm = 8").await;
    ask("DELETE FROM rain WHERE mm = 6").await;
    assert_eq!(post(&client, "/api/v2/write", lines).await, (204, 2));
    assert_eq!(ask("SELECT coalesce(mm, 0) FROM rain ORDER BY time").await, ["7.0", "6.0", "0.0"]);
    let kept = ask("SELECT DISTINCT line FROM apiary_rejected_lines ORDER BY 1").await;
    assert_eq!(kept, ["rain mm=5 1000", "rain mm=8 3000"]);
}

#[tokio::test]
async fn a_line_without_a_time_is_applied_though_its_request_has_come_before() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    ask("CREATE TABLE valve (id VARCHAR PRIMARY KEY, time TIMESTAMP, open DOUBLE)").await;
    let both = "valve,id=a open=1 1000\nvalve,id=b open=1";
    for lines in [both, "valve,id=b open=0", both] {
        assert_eq!(post(&client, "/api/v2/write", lines).await, (204, 0));
    }
    assert_eq!(ask("SELECT id, open FROM valve ORDER BY id").await, ["a,1.0", "b,1.0"]);
}

#[tokio::test]
async fn a_request_is_known_again_though_one_of_its_lines_has_become_good_or_bad() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    let lines = "rain,g=a mm=500i 200\nrain mm=0.5 200";
    send(&client, "s", "rain,g=a mm=1i 200").await;
    send(&client, "s", lines).await;
    ask("UPDATE rain SET mm = 5").await;
    ask("ALTER TABLE rain ALTER COLUMN mm TYPE DOUBLE").await;
    send(&client, "s", lines).await;
    assert_eq!(ask("SELECT mm FROM rain ORDER BY mm").await, ["0.5", "5.0"]);

    let lines = "rain,g=a mm=7 200\nrain mm=1 300";
    send(&client, "s", lines).await;
    ask("DELETE FROM rain WHERE g IS NULL").await;
    ask("UPDATE rain SET mm = 5").await;
    ask("ALTER TABLE rain ADD PRIMARY KEY (g, time)").await;
    send(&client, "s", lines).await;
    assert_eq!(ask("SELECT mm FROM rain").await, ["5.0"]);
}

#[tokio::test]
async fn lines_that_come_again_put_back_all_the_fields_of_a_deleted_point() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    for _ in 0..2 {
        for lines in ["air a=1 100", "air b=2 100", "air c=3 100"] {
            assert_eq!(post(&client, "/api/v2/write", lines).await, (204, 0));
        }
        let point = client.sql_patiently("SELECT a, b, c FROM air").await.unwrap();
        assert_eq!(point.lines(), ["1.0,2.0,3.0"]);
        client.sql_patiently("DELETE FROM air").await.unwrap();
    }
}

#[tokio::test]
async fn a_resend_fills_a_point_that_went_in_an_update_or_before_a_change_of_columns() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    for statements in [
        &["UPDATE air SET g = 'other'"][..],
        &["DELETE FROM air", "ALTER TABLE air RENAME COLUMN a TO c"],
        &[],
    ] {
        for lines in ["air,g=x a=1 100", "air,g=x b=2 100"] {
            assert_eq!(post(&client, "/api/v2/write", lines).await, (204, 0));
        }
        assert_eq!(ask("SELECT b FROM air WHERE g = 'x'").await, ["2.0"]);
        for sql in statements {
            ask(sql).await;
        }
    }
}

/// `b` of a deleted point, after `statements`, many corrections, and a resend.
async fn after_many_corrections(statements: &[&str]) -> Vec<String> {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    send(&client, "s", "air a=1,b=2 100").await;
    ask("DELETE FROM air").await;
    for sql in statements {
        ask(sql).await;
    }
    for value in 0..70 {
        send(&client, "s", &format!("air c={value} 100")).await;
    }
    send(&client, "s", "air a=1,b=2 100").await;
    ask("SELECT count(b) FROM air").await
}

#[tokio::test]
async fn many_corrections_do_not_hide_a_deletion_from_a_resend() {
    assert_eq!(after_many_corrections(&[]).await, ["1"]);
}

#[tokio::test]
async fn many_corrections_do_not_hide_a_blanking_from_a_resend() {
    let blank = ["INSERT INTO air VALUES (to_timestamp(100), 1, 2)", "UPDATE air SET b = NULL"];
    assert_eq!(after_many_corrections(&blank).await, ["0"], "the field is back");
}

#[tokio::test]
async fn a_resend_does_not_refill_a_dropped_column_of_a_point_that_was_once_deleted() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    for sql in ["DELETE FROM air", "ALTER TABLE air DROP COLUMN b"] {
        send(&client, "ns", "air a=1,b=2 100").await;
        client.sql_patiently(sql).await.unwrap();
    }
    assert_eq!(post(&client, "/api/v2/write", "air a=1,b=2 100").await, (204, 1));
}

#[tokio::test]
async fn a_resend_does_not_refill_a_dropped_column_of_a_point_that_lacked_another() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    send(&client, "ns", "air a=1,b=2,c=3 100").await;
    ask("DELETE FROM air").await;
    send(&client, "ns", "air b=2,c=3 100").await;
    ask("ALTER TABLE air DROP COLUMN b").await;
    send(&client, "ns", "air a=1 100").await;
    assert_eq!(post(&client, "/api/v2/write", "air a=1,b=2,c=3 100").await, (204, 1));
    assert_eq!(ask("SELECT count(b) FROM air").await, ["0"], "the field is back");
}

#[tokio::test]
async fn a_resend_leaves_a_null_that_a_restore_has_brought_back() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    send(&client, "ns", "air a=1,b=2 100").await;
    ask("UPDATE air SET b = NULL").await;
    let version = client.table("air").await.unwrap().version;
    ask("DELETE FROM air").await;
    ask(&format!("RESTORE TABLE air TO VERSION {version}")).await;
    assert_eq!(post(&client, "/api/v2/write", "air a=1,b=2 100").await, (204, 1));
}

#[tokio::test]
async fn a_resend_leaves_a_null_in_a_point_that_was_once_deleted() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    for statement in ["DELETE FROM air", "UPDATE air SET b = NULL"] {
        send(&client, "s", "air a=1,b=2 100").await;
        ask(statement).await;
    }
    send(&client, "s", "air a=1,b=2 100").await;
    assert_eq!(ask("SELECT count(b) FROM air").await, ["0"], "the field is back");

    // Other lines put the point back, and one of its fields is still missing.
    ask("DELETE FROM air").await;
    send(&client, "s", "air b=2 100").await;
    ask("UPDATE air SET b = NULL").await;
    send(&client, "s", "air c=3 100").await;
    send(&client, "s", "air a=1,b=2 100").await;
    assert_eq!(ask("SELECT count(b) FROM air").await, ["0"], "the field is back");
}

#[tokio::test]
async fn a_resend_fills_a_field_whose_line_was_bad_at_first() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let lines = "air a=1i 100\nair b=0.5 100";
    send(&client, "ns", "air b=1i 1").await;
    send(&client, "ns", lines).await;
    client.sql_patiently("ALTER TABLE air ALTER COLUMN b TYPE DOUBLE").await.unwrap();
    let reply = post(&client, "/api/v2/write", lines).await;
    assert_eq!(reply, (204, 0), "the mended line was not applied");
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    assert_eq!(ask("SELECT b FROM air WHERE a = 1").await, ["0.5"]);
    ask("UPDATE air SET b = NULL").await;
    assert_eq!(post(&client, "/api/v2/write", lines).await, (204, 1));
    assert_eq!(ask("SELECT count(b) FROM air").await, ["0"]);
}

#[tokio::test]
#[should_panic(expected = "another bucket's reading is gone")]
async fn a_line_leaves_a_reading_of_another_bucket_that_recorded_none() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    // Format 1 stored just this of a line for the bucket `north`.
    ask("CREATE TABLE air (time TIMESTAMP, v DOUBLE)").await;
    ask("INSERT INTO air VALUES (to_timestamp(100), 1)").await;
    for (bucket, line) in [("north", "air v=2 200"), ("south", "air v=3 100")] {
        let path = format!("/api/v2/write?precision=s&bucket={bucket}");
        assert_eq!(post(&client, &path, line).await, (204, 0));
    }
    let values = ask("SELECT v FROM air ORDER BY v").await;
    assert_eq!(values, ["1.0", "2.0", "3.0"], "another bucket's reading is gone");
}

#[tokio::test]
async fn a_body_with_more_bad_lines_than_can_be_kept_changes_no_table() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    send(&client, "s", "air v=1 1\nsoil v=1 1").await;
    let lines = |bad| format!("air v=2 2\n{}", "soil v=true 2\n".repeat(bad));
    assert_eq!(post(&client, "/api/v2/write", &lines(10_001)).await.0, 413);
    assert_eq!(client.table("air").await.unwrap().rows, 1);
    assert_eq!(post(&client, "/api/v2/write", &lines(10_000)).await.0, 204);
    assert_eq!(client.table("apiary_rejected_lines").await.unwrap().rows, 10_000);
    // The clients of InfluxDB 1 would drop the good line too.
    assert_eq!(post(&client, "/write", &format!("air v=3 3\n{}", lines(10_001))).await.0, 400);
    assert_eq!(client.table("air").await.unwrap().rows, 3);
}

#[tokio::test]
async fn a_client_that_would_drop_its_batch_may_name_more_measurements() {
    let rig = start(1, Profile::DIRECT).await;
    let lines: String = (0..130).map(|table| format!("m{table} v=1 1\n")).collect();
    assert_eq!(post(&rig.client(), "/api/v2/write", &lines).await.0, 413);
    assert_eq!(post(&rig.client(), "/write", &lines).await.0, 204);
    assert_eq!(rig.client().table("m129").await.unwrap().rows, 1);
}

#[tokio::test]
async fn a_table_that_is_replaced_by_its_own_rows_keeps_buckets_apart() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    post(&client, "/write?db=north", "rain,gauge=1 mm=1,spare=0 1000").await;
    post(&client, "/write?db=south", "rain,gauge=1 mm=50 1000").await;
    ask("CREATE OR REPLACE TABLE rain AS SELECT time, gauge, mm, _bucket FROM rain").await;
    post(&client, "/write?db=south", "rain,gauge=1 mm=5 1000").await;
    let rows = ask("SELECT coalesce(_bucket, 'north'), mm FROM rain ORDER BY 1").await;
    assert_eq!(rows, ["north,1.0", "south,5.0"]);
}

#[tokio::test]
async fn two_fields_of_a_line_that_differ_do_not_share_a_renamed_column() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    for (table, both) in [("soil", "old=4,wet=500"), ("bed", "wet=500,old=4")] {
        send(&client, "s", &format!("{table} old=1 1")).await;
        ask(&format!("ALTER TABLE {table} RENAME COLUMN old TO wet")).await;
        for (time, fields) in (2..).zip(["wet=2", "old=3,wet=3", both, "old=5", "wet=600"]) {
            let line = format!("{table} {fields} {time}000");
            assert_eq!(post(&client, "/api/v2/write", &line).await, (204, 0));
        }
        assert_eq!(
            ask(&format!("SELECT sum(wet), sum(wet_2) FROM {table}")).await,
            ["15.0,1100.0"]
        );
    }
}

#[tokio::test]
async fn a_table_that_is_replaced_by_its_own_rows_knows_their_requests() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    let (path, line) = ("/api/v2/write", "air a=1,b=2 100");
    for sql in ["DELETE FROM air", "CREATE OR REPLACE TABLE air AS SELECT time, a FROM air"] {
        post(&client, path, line).await;
        ask(sql).await;
    }
    assert_eq!(post(&client, path, line).await, (204, 1), "the field is back");
    ask("CREATE OR REPLACE TABLE air AS SELECT time, a * 2 AS a FROM air").await;
    assert_eq!(post(&client, path, line).await, (204, 1));
    assert_eq!(ask("SELECT a FROM air").await, ["2.0"]);

    let send = async || {
        let request = client.request(Method::POST, path).header("Idempotency-Key", "k");
        request.body("untimed v=1").send().await.unwrap().error_for_status().unwrap();
        ask("SELECT count(*) FROM untimed").await
    };
    for condition in ["true", "false", "true"] {
        assert_eq!(send().await, ["1"]);
        ask(&format!("CREATE OR REPLACE TABLE untimed AS SELECT * FROM untimed WHERE {condition}"))
            .await;
    }
}

#[tokio::test]
#[should_panic(expected = "the point has two rows")]
async fn a_point_with_a_text_is_still_one_after_its_table_has_been_replaced() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    send(&client, "s", "air v=1,state=\"ok\" 100").await;
    ask("CREATE OR REPLACE TABLE air AS FROM air").await;
    send(&client, "s", "air v=2 100").await;
    assert_eq!(ask("SELECT count(*) FROM air").await, ["1"], "the point has two rows");
}

#[tokio::test]
async fn a_line_beyond_the_years_of_influxdb_is_rejected() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    let lines = "far v=1 9223372036\nfar v=2 -9223372036\nfar v=4 9223372037\nfar v=8 -9223372037";
    post(&client, "/api/v2/write?precision=s", lines).await;
    assert_eq!(ask("SELECT sum(v) FROM far").await, ["3.0"]);
    assert_eq!(ask("SELECT count(*) FROM apiary_rejected_lines").await, ["2"]);
}

/// Sends a line under one key before and after `statements`.
async fn resend_around(statements: &[&str]) {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    for statements in [statements, &[]] {
        let request = client.request(Method::POST, "/api/v2/write").header("Idempotency-Key", "k");
        request.body("t v=1").send().await.unwrap().error_for_status().unwrap();
        for sql in statements {
            ask(sql).await;
        }
    }
    assert_eq!(ask("SELECT count(*) FROM t").await, ["1"], "it counts twice");
}

#[tokio::test]
async fn a_key_outlasts_a_replacement_by_way_of_a_copy() {
    let (copy, replace) = ("CREATE TABLE s AS FROM t", "CREATE OR REPLACE TABLE t AS FROM s");
    resend_around(&[copy, replace]).await;
    resend_around(&[copy, "DROP TABLE t", "CREATE TABLE u AS FROM s", "CREATE TABLE t AS FROM u"])
        .await;
    resend_around(&[
        "CREATE OR REPLACE TABLE t AS FROM t",
        copy,
        replace,
        "DROP TABLE s",
        copy,
        replace,
    ])
    .await;
}

#[tokio::test]
async fn a_key_outlasts_a_replacement_by_a_copy_that_insert_filled() {
    let create = |name| format!("CREATE TABLE {name} (time TIMESTAMP, v DOUBLE)");
    let (make_s, make_t, fill_s) =
        (&create("s"), &create("t"), "INSERT INTO s SELECT time, v FROM t");
    resend_around(&[make_s, fill_s, "CREATE OR REPLACE TABLE t AS FROM s"]).await;
    resend_around(&[make_s, fill_s, "DROP TABLE t", make_t, "INSERT INTO t SELECT * FROM s"]).await;
}

#[tokio::test]
async fn a_node_that_has_not_seen_a_table_filled_knows_just_the_keys_of_the_copied_rows() {
    let rig = start(2, Profile::DIRECT).await;
    let (admin, shed) = (rig.node(0).client(), rig.node(1).client());
    let ask = async |sql: &str| admin.sql_patiently(sql).await.unwrap().lines();
    let send = async |n: u32| {
        let request = shed.request(Method::POST, "/v1/tables/t/rows").header("Idempotency-Key", n);
        let request = request.header("Content-Type", "text/csv").body(format!("n\n{n}"));
        request.send().await.unwrap().error_for_status().unwrap();
    };
    ask("CREATE TABLE t (n INT)").await;
    ask("CREATE TABLE s (n INT)").await;
    for n in [1, 2] {
        send(n).await;
        ask(&format!("INSERT INTO s SELECT * FROM t WHERE n = {n}")).await;
    }
    send(3).await;
    ask("DROP TABLE t").await;
    ask("CREATE TABLE t (n INT)").await;
    send(4).await;
    assert_eq!(ask("INSERT INTO t SELECT * FROM s").await, ["2"]);
    for n in [1, 2, 3, 4, 3] {
        send(n).await;
    }
    assert_eq!(ask("SELECT n FROM t ORDER BY n").await, ["1", "2", "3", "4"]);
    assert_eq!(ask("SELECT count(*) FROM s$history WHERE operation = 'WRITE'").await, ["2"]);
}

#[tokio::test]
async fn a_list_of_sensors_hands_down_no_keys_of_their_readings() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.node(0).client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    let send = async || {
        let request =
            client.request(Method::POST, "/v1/tables/t/rows").header("Idempotency-Key", 1);
        let request = request.header("Content-Type", "text/csv").body("sensor,v\n1,5");
        request.send().await.unwrap().error_for_status().unwrap();
    };
    ask("CREATE TABLE t (sensor INT, v INT)").await;
    ask("CREATE TABLE filled (sensor INT)").await;
    send().await;
    ask("INSERT INTO filled SELECT DISTINCT sensor FROM t").await;
    ask("CREATE TABLE made AS SELECT DISTINCT sensor FROM t").await;
    ask("CREATE TABLE merged (sensor INT PRIMARY KEY)").await;
    ask("INSERT INTO merged SELECT sensor FROM t ON CONFLICT DO NOTHING").await;
    ask("CREATE TABLE picked (sensor INT)").await;
    for list in ["SELECT sensor FROM t LIMIT 1", "SELECT 7 EXCEPT SELECT sensor FROM t"] {
        ask(&format!("INSERT INTO picked {list}")).await;
    }
    ask("DROP TABLE t").await;
    ask("CREATE TABLE t (sensor INT, v INT)").await;
    ask("INSERT INTO t SELECT sensor, 0 FROM filled JOIN made USING (sensor)").await;
    send().await;
    assert_eq!(ask("SELECT v FROM t ORDER BY v").await, ["0", "5"]);
    let lists = ["made", "merged", "filled", "picked"].map(|it| format!("SELECT sensor FROM {it}"));
    let all = lists.join(" UNION ALL ");
    ask(&format!(
        "CREATE OR REPLACE TABLE t AS SELECT 1 AS sensor, 0 * count(*) AS v FROM ({all})"
    ))
    .await;
    send().await;
    assert_eq!(ask("SELECT v FROM t ORDER BY v").await, ["0", "5"]);
}

#[tokio::test]
async fn a_table_that_is_seeded_with_labels_takes_its_batches_again() {
    for (columns, fill) in [
        ("sensor INT", "SELECT sensor FROM t"),
        ("sensor INT", "SELECT sensor FROM t WHERE v > 3"),
        ("sensor INT, v DOUBLE, a INT, b INT, c INT", "SELECT * FROM t"),
    ] {
        let rig = start(1, Profile::DIRECT).await;
        let client = rig.client();
        let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
        let send = async || {
            let request =
                client.request(Method::POST, "/v1/tables/t/rows").header("Idempotency-Key", 1);
            let request = request.header("Content-Type", "text/csv").body("sensor,v\n1,5");
            request.send().await.unwrap().error_for_status().unwrap();
        };
        ask("CREATE TABLE t (sensor INT, v DOUBLE, a INT, b INT, c INT)").await;
        send().await;
        ask(&format!("CREATE TABLE s ({columns})")).await;
        ask(&format!("INSERT INTO s {fill}")).await;
        ask("DROP TABLE t").await;
        ask("CREATE TABLE t (sensor INT, v DOUBLE)").await;
        ask("INSERT INTO t (sensor) SELECT DISTINCT sensor FROM s").await;
        send().await;
        assert_eq!(ask("SELECT count(v) FROM t").await, ["1"], "lost after {fill}");
    }
}

#[tokio::test]
async fn a_key_outlasts_a_replacement_by_way_of_a_narrow_summary() {
    for summary in [
        "SELECT sum(v) AS v FROM t GROUP BY time",
        "SELECT DISTINCT v FROM t",
        "SELECT count(*) AS v FROM (SELECT DISTINCT * FROM t) GROUP BY time",
        "SELECT (SELECT count(*) FROM t) AS v",
    ] {
        let back = "CREATE OR REPLACE TABLE t AS SELECT now() AS time, v::DOUBLE AS v FROM s";
        resend_around(&[&format!("CREATE TABLE s AS {summary}"), back]).await;
    }
}

#[tokio::test]
async fn upserts_that_copy_a_table_at_once_are_all_applied() {
    let rig = start(2, Profile::DIRECT).await;
    let clients = [rig.node(0).client(), rig.node(1).client()];
    let ask = async |sql: &str| clients[0].sql_patiently(sql).await.unwrap().lines();
    ask("CREATE TABLE t (k INT)").await;
    ask("CREATE TABLE s (k INT PRIMARY KEY)").await;
    let request =
        clients[0].request(Method::POST, "/v1/tables/t/rows").header("Idempotency-Key", 1);
    let request = request.header("Content-Type", "text/csv").body("k\n1\n2");
    request.send().await.unwrap().error_for_status().unwrap();
    let copy = |at: usize| {
        let request = clients[at % 2].request(Method::POST, "/v1/sql");
        let body = r#"{"sql": "INSERT INTO s SELECT k FROM t ON CONFLICT DO NOTHING"}"#;
        request.header("Content-Type", "application/json").body(body).send()
    };
    for answer in futures::future::join_all((0..4).map(copy)).await {
        assert_eq!(answer.unwrap().status(), 200);
    }
    assert_eq!(ask("SELECT count(*) FROM s").await, ["2"]);
}

#[tokio::test]
async fn a_table_inherits_only_the_keys_of_the_rows_that_it_was_made_from() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    let send = async |table: &str, n: u32| {
        let request = client.request(Method::POST, "/api/v2/write").header("Idempotency-Key", n);
        let lines = format!("{table},s=a v={n}\n{table},s=b v={n} {n}");
        request.body(lines).send().await.unwrap().error_for_status().unwrap();
    };
    for (table, source) in
        [("a", "a_copy"), ("b", "b VERSION AS OF {}"), ("c", "a_copy WHERE false")]
    {
        send(table, 1).await;
        let version = ask(&format!("SELECT max(version) FROM {table}$history")).await.remove(0);
        ask(&format!("CREATE TABLE {table}_copy AS FROM {table}")).await;
        send(table, 2).await;
        let source = source.replace("{}", &version);
        ask(&format!("CREATE OR REPLACE TABLE {table} AS SELECT * FROM {source}")).await;
        for n in [1, 2, 1, 2] {
            send(table, n).await;
        }
        let rows = ask(&format!("SELECT s || CAST(v AS INT) FROM {table} ORDER BY 1")).await;
        assert_eq!(rows, ["a1", "a2", "b1", "b2"], "{source}");
    }
}

#[tokio::test]
async fn a_key_outlasts_any_number_of_replacements() {
    resend_around(&["CREATE OR REPLACE TABLE t AS FROM t"; 33]).await;
    let (copy, back) =
        ("CREATE OR REPLACE TABLE s AS FROM t", "CREATE OR REPLACE TABLE t AS FROM s");
    resend_around(&[copy, back].repeat(33)).await;
}

#[tokio::test]
async fn the_keys_of_each_of_many_tables_are_known_to_the_last() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.node(0).client();
    let ask = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines();
    let send = async |n: u32| {
        let request =
            client.request(Method::POST, "/v1/tables/t/rows").header("Idempotency-Key", n);
        let request = request.header("Content-Type", "text/csv").body(format!("n\n{n}"));
        request.send().await.unwrap().error_for_status().unwrap();
    };
    ask("CREATE TABLE t (n INT)").await;
    for n in 0..70 {
        send(n).await;
        ask("CREATE OR REPLACE TABLE t AS FROM t").await;
    }
    for n in 0..71 {
        send(n).await;
    }
    assert_eq!(ask("SELECT count(*), count(DISTINCT n) FROM t").await, ["71,71"]);
}

#[tokio::test]
async fn a_key_outlasts_a_copy_by_an_upsert_or_into_other_columns_or_among_other_rows() {
    let back = "CREATE OR REPLACE TABLE t AS SELECT time, v FROM s";
    let upsert = "INSERT INTO s SELECT time, v FROM t ON CONFLICT DO NOTHING";
    let keyed = "CREATE TABLE s (time TIMESTAMP PRIMARY KEY, v DOUBLE)";
    resend_around(&[keyed, upsert, back]).await;
    resend_around(&[
        "CREATE TABLE s (time TIMESTAMP, v DOUBLE, a INT, b INT, c INT)",
        "INSERT INTO s (time, v) SELECT DISTINCT time, v FROM t",
        "DROP TABLE t",
        "CREATE TABLE t (v DOUBLE, time TIMESTAMP)",
        "INSERT INTO t SELECT v, time FROM s",
    ])
    .await;
    resend_around(&[
        "CREATE TABLE s (reading VARCHAR)",
        "INSERT INTO s SELECT v::VARCHAR FROM t",
        "CREATE OR REPLACE TABLE t AS SELECT now() AS time, reading::DOUBLE AS v FROM s",
    ])
    .await;
    resend_around(&[
        "CREATE TABLE s AS SELECT now() AS time, -1.0::DOUBLE AS v FROM range(9)",
        "INSERT INTO s SELECT time, v FROM t",
        "CREATE OR REPLACE TABLE t AS SELECT * FROM s WHERE v > 0",
    ])
    .await;
}
