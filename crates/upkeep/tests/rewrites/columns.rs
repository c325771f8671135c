//! Changing columns while writers and compaction go on.

use std::cell::Cell;

use apiary_bucket::sim::Profile;
use apiary_table::{Alteration, Append, ColumnChange, Error, ErrorKind, IdempotencyKey};
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::farm::{Node, SENSOR_DATA, farm, readings, rows, seconds};

const BATCH_ROWS: i64 = 50;

/// Sends one batch as a client would, until it is told that it has been committed. It is never refused.
async fn write(node: &Node, batch: i64) {
    let key = IdempotencyKey::for_rows(&batch.to_string(), &[]);
    let fill = |mut append: Append| async move {
        append.push(rows(batch * BATCH_ROWS..(batch + 1) * BATCH_ROWS)).await.map(|()| append)
    };
    while let Err(error) = node.tables.ingest::<Error, _>(&readings(), Some(key), fill).await {
        assert!(matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::Overloaded), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn writers_that_never_pause_do_not_starve_a_rename_and_each_batch_counts_once() {
    for (seed, profile) in (0..).zip([Profile::near(), Profile::rural(), Profile::rural()]) {
        let (_store, mut nodes) = farm(seed, profile, 6, SENSOR_DATA).await;
        nodes.iter_mut().for_each(Node::begin_upkeep);
        let (batches, is_done) = (Cell::new(0), Cell::new(false));
        let writers = nodes.iter().map(async |node| {
            while !is_done.get() {
                write(node, batches.replace(batches.get() + 1)).await;
            }
        });
        let rename = async {
            for (node, (old, new)) in
                nodes.iter().zip([("value", "v"), ("sensor", "s"), ("ts", "t")])
            {
                sleep(seconds(12)).await;
                let (table, nothing_else) = (node.snapshot().await, Alteration::default());
                let changes = [ColumnChange::Rename(old.into(), new.into())];
                let change =
                    node.tables.change_columns(&table, &changes, &nothing_else, None, None);
                timeout(seconds(30), change).await.expect("it ends").expect("it succeeds");
            }
            is_done.set(true);
        };
        futures::join!(join_all(writers), rename);
        join_all((0..batches.get()).step_by(10).map(|batch| write(&nodes[4], batch))).await;
        nodes[0].until_tidy(seconds(600)).await;

        let table = nodes[5].snapshot().await;
        let options = &table.definition().options;
        assert_eq!((options.time_column.as_deref(), &*options.series[0]), (Some("t"), "s"));
        let (_, files) =
            nodes[5].tables.compact(&table, table.files().cloned().collect()).await.unwrap();
        let mut ids = Vec::new();
        for found in files.into_iter().flat_map(|file| file.batches().unwrap().map(Result::unwrap))
        {
            for (row, &id) in found["id"].as_primitive::<Int64Type>().values().iter().enumerate() {
                assert_eq!(found.slice(row, 1).columns(), rows(id..id + 1).columns());
                ids.push(id);
            }
        }
        ids.sort_unstable();
        assert!(ids.into_iter().eq(0..batches.get() * BATCH_ROWS));
    }
}
