//! Tables that change while rows are on their way.

use std::sync::Arc;

use apiary_bucket::sim::Profile;
use apiary_table::{Alteration, ErrorKind, IdempotencyKey, Result};
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Int64Type};

use crate::audit::Audit;
use crate::farm::{Node, SECOND, SENSOR_DATA, SPRING, farm, rows, rows_at, seconds};

fn add_copy() -> Result<Alteration> {
    Alteration::default().add_column(&Field::new("copy", DataType::Int64, true))
}

#[tokio::test(start_paused = true)]
async fn rows_written_for_the_old_columns_and_for_the_new_share_files_and_keep_their_values()
-> Result<()> {
    let (store, mut nodes) = farm(0, Profile::near(), 3, SENSOR_DATA).await;
    nodes[1].write(&rows(0..10)).await;
    nodes[2].write(&rows(10..20)).await;
    let before = nodes[0].snapshot().await;
    let (mut small, mut large) =
        (nodes[1].tables.append(&before).await?, nodes[1].tables.append(&before).await?);
    small.push(rows(20..30)).await?;
    large.push(rows(30..10_000)).await?;

    nodes[0].tables.alter(&before, add_copy()?, None).await?;
    let (schema, narrow) =
        (nodes[0].snapshot().await.definition().schema.clone(), rows(10_000..10_010));
    let columns = narrow.columns().iter().chain([&narrow["id"]]).map(Arc::clone).collect();
    let wide = RecordBatch::try_new(schema, columns).expect("it has the new column");
    // This node has not heard of the column when it is given rows that have it.
    let (small, large, _) =
        tokio::join!(small.commit(None), large.commit(None), nodes[2].write(&wide));
    small.and(large)?;
    nodes[0].delete("d", |id| id % 2 == 1).await?;
    nodes.iter_mut().for_each(Node::begin_upkeep);
    nodes[0].until_tidy(seconds(60)).await;

    let audit = Audit::of(&store);
    audit.assert_holds((0..10_010).step_by(2));
    for rows in audit.files.values() {
        let [ids, copies] = ["id", "copy"].map(|name| rows[name].as_primitive::<Int64Type>());
        assert!(ids.iter().zip(copies).all(|(id, copy)| copy == id.filter(|id| *id >= 10_000)));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_column_is_added_once_however_many_ask() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 2, &[]).await;
    let (before, key) =
        (nodes[0].snapshot().await, |id| Some(IdempotencyKey::for_statement(id, "")));
    let (one, other) = tokio::join!(
        nodes[0].tables.alter(&before, add_copy()?, key("one")),
        nodes[1].tables.alter(&before, add_copy()?, key("other"))
    );
    let (winner, version, lost) = match (one, other) {
        (Ok(version), Err(lost)) => ("one", version, lost),
        (Err(lost), Ok(version)) => ("other", version, lost),
        outcomes => panic!("{outcomes:?}"),
    };
    assert_eq!(lost.kind(), ErrorKind::Invalid);
    let after = nodes[0].snapshot().await;
    assert_eq!(nodes[1].tables.alter(&after, add_copy()?, key(winner)).await?, version);
    assert_eq!(after.definition().schema.fields().len(), 5);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_table_is_sorted_again_when_its_series_changes() -> Result<()> {
    let (store, mut nodes) = farm(0, Profile::near(), 1, &[]).await;
    nodes[0].begin_upkeep();
    nodes[0].write(&rows(0..10_000)).await;
    nodes[0].until_tidy(seconds(60)).await;
    let by_sensor = Alteration::default().set_option("series", Some("sensor"));
    nodes[0].tables.alter(&nodes[0].snapshot().await, by_sensor, None).await?;
    nodes[0].until_tidy(seconds(60)).await;
    let audit = Audit::of(&store);
    audit.assert_holds(0..10_000);
    assert!(audit.files.values().all(|rows| rows["sensor"].as_string::<i32>().iter().is_sorted()));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_column_that_is_null_in_a_file_joins_and_leaves_the_series_without_a_rewrite()
-> Result<()> {
    // Large enough for a copy by series, which a table without a series does not have.
    const ROWS: i64 = 300_000;
    for series in ["", "sensor"] {
        let options = [("time_column", "ts"), ("series", series)];
        let (store, nodes) = farm(0, Profile::near(), 1, &options).await;
        let mut node = Node::with_memory(&store, None, 640 << 20);
        nodes[0].write(&rows_at(0..ROWS, |id| Some(SPRING + id * SECOND / 100))).await;
        node.begin_upkeep();
        node.until_tidy(seconds(3_600)).await;
        let files = store.contents("tables/readings/data/");

        let set = |to: &str| Alteration::default().set_option("series", Some(to));
        let tag = Field::new("tag", DataType::Utf8, true);
        let add = set(&format!("{series},tag")).add_column(&tag)?;
        for alteration in [add, set(&format!("tag,{series}")), set(series)] {
            node.tables.alter(&node.snapshot().await, alteration, None).await?;
            assert_eq!(node.status().await.upkeep_pending, 0);
            tokio::time::sleep(seconds(60)).await;
        }
        assert!(store.contents("tables/readings/data/") == files);
    }
    Ok(())
}
