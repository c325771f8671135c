//! Writes that replace rows of large files.

use apiary_bucket::sim::Profile;
use apiary_table::series_copy::SeriesCopy;

use crate::farm::{Node, SECOND, SENSOR_DATA, SPRING, farm, rows_at, seconds};

#[tokio::test(start_paused = true)]
async fn a_correction_leaves_the_copy_by_series_to_upkeep() {
    const ROWS: i64 = 300_000;
    let options = [SENSOR_DATA, &[("primary_key", "sensor,ts")]].concat();
    let (store, nodes) = farm(1, Profile::near(), 1, &options).await;
    let (writer, time) = (&nodes[0], |id| Some(SPRING + id % ROWS * SECOND / 100));
    let tidy = async || {
        let mut node = Node::with_memory(&store, None, 640 << 20);
        node.begin_upkeep();
        node.until_tidy(seconds(3_600)).await.rows
    };
    let rows_with_a_copy = async || {
        let snapshot = writer.snapshot().await;
        snapshot.files().filter(|it| SeriesCopy::of(it).is_some()).map(|it| it.rows).sum::<u64>()
    };
    writer.write(&rows_at(0..ROWS, time)).await;
    assert_eq!([tidy().await, rows_with_a_copy().await], [ROWS as u64; 2]);

    writer.write(&rows_at(ROWS..ROWS + 1, time)).await;
    assert_eq!([writer.status().await.rows, rows_with_a_copy().await], [ROWS as u64, 0]);
    assert_eq!(tidy().await, ROWS as u64);
    assert!(rows_with_a_copy().await >= ROWS as u64 - 1);
}
