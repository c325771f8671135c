//! A body that fills a file is written in its final layout at once.

use std::sync::Arc;

use apiary_lab::{Batch, Rig};
use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, TimestampMicrosecondArray};
use parquet::arrow::ArrowWriter;

use crate::{PATIENCE, node_config, rig_config};

const ROWS: i64 = 1_200_000;

/// A hundred sensors' readings, of which the last has this sensor.
fn body(last_sensor: Option<i64>) -> Batch {
    let times = TimestampMicrosecondArray::from_iter_values((0..ROWS).map(|row| row * 3_000));
    let sensors = (0..ROWS - 1).map(|row| Some(row % 100)).chain([last_sensor]);
    let values = Float64Array::from_iter_values((0..ROWS).map(|row| (row as f64).sqrt()));
    let columns: [(_, ArrayRef); 3] = [
        ("ts", Arc::new(times)),
        ("sensor", Arc::new(Int64Array::from_iter(sensors))),
        ("value", Arc::new(values)),
    ];
    let rows = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
    writer.write(&rows).unwrap();
    let body = writer.into_inner().unwrap().into();
    Batch { content_type: "application/vnd.apache.parquet", body, key: None }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_body_has_summaries_when_it_commits_and_still_counts_once_or_not_at_all() {
    let node = node_config().args(["--memory", "640MiB", "--no-upkeep"]);
    let rig = Rig::start(rig_config().node(node).nodes(1)).await.unwrap();
    let client = rig.client().timeout(PATIENCE).patience(PATIENCE);
    let create = "CREATE TABLE t (ts TIMESTAMP, sensor BIGINT NOT NULL, value DOUBLE) \
                  WITH (time_column = 'ts', series = 'sensor')";
    client.sql_patiently(create).await.unwrap();

    let refused = client.write_patiently("t", &body(None).key("bad")).await.unwrap_err();
    assert_eq!(refused.status(), Some(400), "{refused}");
    let batch = body(Some(99)).key("good");
    let ack = client.write_patiently("t", &batch).await.unwrap();
    assert_eq!(client.write_patiently("t", &batch).await.unwrap(), ack);

    let sql = "SELECT sensor, count(*), CAST(round(max(value) * max(value)) AS BIGINT) \
               FROM t GROUP BY 1 ORDER BY 1";
    let expected =
        (0..100).map(|sensor| format!("{sensor},{},{}", ROWS / 100, ROWS - 100 + sensor));
    assert_eq!(client.sql_patiently(sql).await.unwrap().lines(), Vec::from_iter(expected));
    let plan = client.sql_patiently(&format!("EXPLAIN {sql}")).await.unwrap().lines().concat();
    assert!(plan.contains("t, 1 file: rollup by"), "{plan}");
}
