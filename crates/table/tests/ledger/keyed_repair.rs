//! Repairs of a table whose rows have a key.

use apiary_bucket::sim::Profile;
use apiary_table::Result;
use apiary_table::repair::Options;

use crate::repair::repair_with;
use crate::upserts::{farm, row};

#[tokio::test(start_paused = true)]
async fn a_repair_adopts_a_lost_row_but_not_an_earlier_version_of_one() -> Result<()> {
    let options = [("time_column", "ts"), ("primary_key", "sensor,ts")];
    let (store, nodes) = farm(Profile::near(), 1, &options).await;
    let mut lost = Vec::new();
    for row in [row("a", 1, 50), row("a", 1, 40), row("b", 1, 7)] {
        let version = nodes[0].put(&[row]).await?.version.0;
        lost.push(format!("tables/readings/_delta_log/{version:020}.json"));
    }
    nodes[0].put(&[row("c", 1, 5)]).await?;
    let (bucket, _) = store.connect();
    bucket.delete(&lost).await?;

    repair_with(&bucket, Options { adopts_files: true, ..Options::default() }).await?;
    assert_eq!(nodes[0].rows().await?, [row("a", 1, 40), row("b", 1, 7), row("c", 1, 5)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repair_leaves_out_the_whole_of_a_correction_whose_input_was_lost() -> Result<()> {
    let options = [("time_column", "ts"), ("primary_key", "sensor,ts")];
    let (store, nodes) = farm(Profile::near(), 1, &options).await;
    nodes[0].put(&[row("a", 1, 1), row("b", 1, 1)]).await?;
    let lost = nodes[0].put(&[row("a", 1, 2), row("b", 1, 2)]).await?.version.0;
    // This adds two files: a copy of the last without its row, and one with the new row.
    nodes[0].put(&[row("a", 1, 3)]).await?;
    let (bucket, _) = store.connect();
    bucket.delete(&[format!("tables/readings/_delta_log/{lost:020}.json")]).await?;

    repair_with(&bucket, Options::default()).await?;
    assert_eq!(nodes[0].rows().await?, [row("a", 1, 1), row("b", 1, 1)]);
    Ok(())
}
