//! Questions that a shortcut once answered otherwise than the rows do.

use std::sync::Arc;

use apiary_bucket::checksum;
use apiary_table::TableName;
use arrow::array::{ArrayRef, Float64Array, RecordBatch, new_null_array};

use super::{answer, check, compact_into, empty_farm, explain};
use crate::Node;

/// So many `rows` of 20 sensors, summarised. `s0` is stuck at 20.1 and has no `mode`, and the `depth`
/// of every tenth row is -0.0, which is the least.
async fn farm(rows: u64) -> Node {
    let node = empty_farm().await;
    let rows = format!(
        "INSERT INTO readings (ts, field, sensor, mode, moisture, depth)
         SELECT to_timestamp_seconds(1790000000 + n / 20 * 7), n % 2, 's' || (n % 20),
           CASE WHEN n % 20 > 0 THEN 'live' END, CASE n % 20 WHEN 0 THEN 20.1 ELSE n % 37 END,
           CASE n % 10 WHEN 0 THEN CAST('-0.0' AS REAL) ELSE 1 END
         FROM generate_series(0, {rows} - 1) AS series(n)"
    );
    node.ask(&rows).await.unwrap();
    compact_into(&node, None).await;
    node
}

#[tokio::test]
async fn a_sensor_that_is_stuck_at_its_target_is_exactly_nothing_from_it() {
    let node = farm(40_000).await;
    for sql in [
        "SELECT sensor FROM readings GROUP BY 1 HAVING avg(moisture - 20.1) = 0",
        "SELECT sensor FROM readings JOIN (VALUES (0, 20.1e0), (1, 99e0)) AS wanted(field, target) USING (field)
         GROUP BY 1 HAVING sum(moisture - target) = 0",
    ] {
        assert_eq!(node.ask(sql).await.unwrap(), ["s0"], "{sql}");
    }
}

#[tokio::test]
async fn a_latest_value_and_a_count_are_of_the_same_random_sample() {
    let node = farm(40_000).await;
    let sql = |order| {
        format!(
            "SELECT sensor, last_value(moisture ORDER BY ts), count(*) FROM readings WHERE sensor IN
               (SELECT 's' || n FROM generate_series(0, 19) AS series(n) {order}) GROUP BY 1"
        )
    };
    assert!(check(&node, &sql("")).await);
    // Two samples are the same once in 184,756 times.
    assert_eq!(node.ask(&sql("ORDER BY random() LIMIT 10")).await.unwrap().len(), 10);
}

/// Each of 100 rows has 20,000 draws, and lacks a match once in 10^87 times. With one draw, 99 do.
#[tokio::test]
async fn a_random_condition_of_a_join_is_drawn_for_each_row_and_not_for_each_key() {
    let node = farm(40_000).await;
    let sql = "SELECT count(*) FROM (SELECT CAST(value % 2 AS INT) AS field FROM range(100)) f
        LEFT JOIN readings r ON r.field = f.field AND random() < 0.01 WHERE r.field IS NULL";
    assert_eq!(node.ask(sql).await.unwrap(), ["0"]);
}

/// The table is large enough for its subqueries to be run first, and to become constants.
#[tokio::test]
async fn the_value_of_a_subquery_means_the_same_as_a_constant() {
    let node = farm(110_000).await;
    let least = "(SELECT min(depth) FROM readings)";
    let anything = "(SELECT '.*' FROM fields WHERE field = 0)";
    for (condition, rows) in [
        (format!("depth >= 0 AND depth > {least}"), "99000"),
        (format!("depth = 0 AND depth = {least}"), "11000"),
        (format!("depth <> 0 AND depth = {least}"), "0"),
        (format!("(mode ~ {anything}) IS FALSE"), "0"),
        (format!("regexp_like(mode, {anything}) IS FALSE"), "0"),
    ] {
        let sql = format!("SELECT count(*) FROM readings WHERE {condition}");
        assert_eq!(node.ask(&sql).await.unwrap(), [rows], "{sql}");
        if rows == "0" {
            let sql = format!("DELETE FROM readings WHERE {condition}");
            assert_eq!(node.ask(&sql).await.unwrap(), ["0"], "{sql}");
        }
    }
    let listed = "array_has((SELECT [1, NULL] FROM fields WHERE field = 0), field)";
    let sql = format!("SELECT count(*) FROM readings WHERE NOT {listed}");
    assert_eq!(node.ask(&sql).await.unwrap(), ["55000"]);
}

#[tokio::test]
async fn a_nan_that_an_older_version_stored_with_its_sign_is_above_every_number() {
    let node = empty_farm().await;
    let snapshot = node.tables.snapshot(&TableName::parse("readings").unwrap()).await.unwrap();
    let schema = snapshot.definition().schema.clone();
    let columns = schema.fields().iter().map(|field| match field.name().as_str() {
        "moisture" => Arc::new(Float64Array::from(vec![-f64::NAN, -1.0, 1.0])) as ArrayRef,
        _ => new_null_array(field.data_type(), 3),
    });
    let rows = RecordBatch::try_new(schema.clone(), columns.collect()).unwrap();
    let mut append = node.tables.append(&snapshot).await.unwrap();
    append.push(rows).await.unwrap();
    append.commit(None).await.unwrap();

    let sorted = "SELECT moisture FROM readings ORDER BY 1";
    assert_eq!(node.ask(sorted).await.unwrap(), ["-1.0", "1.0", "NaN"]);
    assert_eq!(node.ask("SELECT count(*) FROM readings WHERE moisture < 0").await.unwrap(), ["1"]);
    assert_eq!(node.ask("DELETE FROM readings WHERE moisture < 0").await.unwrap(), ["1"]);
    assert_eq!(node.ask(sorted).await.unwrap(), ["1.0", "NaN"]);
}

#[tokio::test]
async fn integers_that_no_double_holds_keep_their_variance_and_their_average() {
    let node = empty_farm().await;
    let rows = |ticks: &str| {
        format!(
            "INSERT INTO readings (ts, field, sensor, ticks)
             SELECT to_timestamp_seconds(1790000000 + n), n % 2, 's' || (n % 2), {ticks}
             FROM generate_series(0, 39999) AS series(n)"
        )
    };
    let questions = [
        "SELECT round(var_pop(ticks), 6) FROM readings WHERE field = 0",
        "SELECT avg(CASE WHEN field = 0 THEN ticks ELSE -ticks END) FROM readings",
    ];
    node.ask(&rows("n % 4")).await.unwrap();
    compact_into(&node, None).await;
    for sql in questions {
        assert!(check(&node, sql).await, "small integers still use summaries: {sql}");
    }
    node.ask("DELETE FROM readings").await.unwrap();
    node.ask(&rows("9007199254740993 + n % 4")).await.unwrap();
    compact_into(&node, None).await;
    for (sql, answer) in questions.into_iter().zip(["1.0", "-0.5"]) {
        assert_eq!(node.ask(sql).await.unwrap(), [answer], "{sql}");
    }
}

/// A node that has cached nothing, of a table of so many `rows` whose objects in `folder` hold the bytes
/// of another's. They differ only in `moisture`, which is 2 in this one and 4 in the other.
async fn with_anothers_bytes(folder: &str, rows: u64) -> Node {
    let mut twins = Vec::new();
    for moisture in [2, 4] {
        let node = empty_farm().await;
        let insert = format!(
            "INSERT INTO readings (ts, field, sensor, moisture, depth)
             SELECT to_timestamp_seconds(1790000000 + n), 0, 's', {moisture}, sin(n)
             FROM generate_series(0, {rows} - 1) AS series(n)"
        );
        node.ask(&insert).await.unwrap();
        compact_into(&node, None).await;
        let snapshot = node.tables.snapshot(&TableName::parse("readings").unwrap()).await.unwrap();
        let file = snapshot.files().next().unwrap();
        let keys = match folder {
            "tables" => vec![file.key.clone()],
            _ => node.bucket.list(folder).await.unwrap().into_iter().map(|it| it.key).collect(),
        };
        twins.push((node, keys));
    }
    let [(ours, our_keys), (theirs, their_keys)] = &twins[..] else { unreachable!() };
    let mut replaced = 0;
    for (to, from) in our_keys.iter().zip(their_keys) {
        let old = ours.bucket.get(to).await.unwrap().unwrap().bytes;
        let new = theirs.bucket.get(from).await.unwrap().unwrap().bytes;
        // Any other would be noticed by its size.
        if old.len() == new.len() {
            ours.bucket.put(to, new).await.unwrap();
            replaced += 1;
        }
    }
    assert!(replaced > 0, "no two objects have one size");
    Node::start(&ours.store)
}

async fn names_a_data_file(node: &Node) {
    let answer = answer(node, "SELECT max(moisture) FROM readings", true).await;
    let error = answer.expect_err("another file's bytes were believed");
    assert!(error.to_string().contains("tables/readings/"), "{error}");
}

#[tokio::test]
async fn a_small_file_that_holds_anothers_bytes_is_named() {
    names_a_data_file(&with_anothers_bytes("tables", 3).await).await;
}

#[tokio::test]
async fn a_large_file_that_holds_anothers_bytes_is_named() {
    names_a_data_file(&with_anothers_bytes("tables", 100_000).await).await;
}

/// The first release did not write the checksums of files' ends.
fn forget_checksums_of_ends(node: &Node) {
    for (key, version) in node.store.contents("tables/readings/_delta_log/0") {
        let actions = str::from_utf8(&version[checksum::BYTES..]).unwrap();
        let actions = actions.replace("apiary.xxh64.tails", "unknown");
        node.store.damage(&key, Some(checksum::prepend(&key, actions.as_bytes())));
    }
}

#[tokio::test]
async fn a_large_file_of_an_earlier_release_that_holds_anothers_bytes_is_named() {
    let node = with_anothers_bytes("tables", 100_000).await;
    forget_checksums_of_ends(&node);
    names_a_data_file(&node).await;
}

#[tokio::test]
async fn the_search_for_keys_names_such_a_file_too() {
    let writer = with_anothers_bytes("tables", 200_000).await;
    forget_checksums_of_ends(&writer);
    let add_key = "ALTER TABLE readings ADD PRIMARY KEY (sensor, ts)";
    Node::start(&writer.store).refuses(add_key, "tables/readings/data/").await;
}

#[tokio::test]
async fn a_sound_large_file_of_an_earlier_release_is_read_and_is_due_to_be_written_again() {
    let writer = empty_farm().await;
    let insert = "INSERT INTO readings (ts, field, sensor, moisture, depth)
        SELECT to_timestamp_seconds(1790000000 + n), 0, 's', 2, sin(n) FROM generate_series(1, 100000) AS series(n)";
    writer.ask(insert).await.unwrap();
    compact_into(&writer, None).await;
    forget_checksums_of_ends(&writer);
    let node = Node::start(&writer.store);
    let snapshot = node.tables.snapshot(&TableName::parse("readings").unwrap()).await.unwrap();
    assert!(snapshot.files().any(|file| file.is_outdated()));
    let sql = "SELECT count(*) FROM readings WHERE depth + moisture > 0";
    assert_eq!(node.ask(sql).await.unwrap(), ["100000"]);
}

#[tokio::test]
async fn a_summary_that_holds_anothers_bytes_costs_only_time() {
    let node = with_anothers_bytes("summaries", 40_000).await;
    let sql = "SELECT max(moisture) FROM readings";
    assert!(explain(&node, sql).await.contains(": rollup"));
    assert_eq!(node.ask(sql).await.unwrap(), ["2.0"]);
}
