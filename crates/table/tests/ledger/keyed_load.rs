//! Keyed writes of many series, which travel as files. `--nocapture` prints the figures.

use std::time::Duration;

use apiary_bucket::sim::Profile;
use apiary_table::Result;
use futures::future::try_join_all;

use crate::farm::{readings, seconds};
use crate::upserts::{KEYED, farm, row};

const WRITERS: i64 = 40;
const SENSORS_EACH: i64 = 6_250;

/// Every writer sends one batch at the same moment, with readings of its sensors at these `times`. Returns how many
/// versions they took, and how long.
async fn flush_together(times: &[i64]) -> Result<(u64, Duration)> {
    let (store, nodes) = farm(Profile::rural(), WRITERS as usize, KEYED).await;
    let flush = |times: Vec<i64>, sensors_each: i64| {
        try_join_all((0..).zip(&nodes).map(move |(writer, node): (i64, _)| {
            let sensors = writer * SENSORS_EACH..writer * SENSORS_EACH + sensors_each;
            let rows = times.iter().flat_map(|&ts| sensors.clone().map(move |it| row(it, ts, 1)));
            let rows = Vec::from_iter(rows);
            async move { node.put(&rows).await }
        }))
    };
    flush(vec![-1], 1).await?;
    let (before, began) = (nodes[0].tables.snapshot(&readings()).await?, store.env().now());
    flush(times.to_vec(), SENSORS_EACH).await?;
    let (took, after) = (store.env().since(began), nodes[0].tables.snapshot(&readings()).await?);
    assert_eq!(after.rows() - before.rows(), (WRITERS * SENSORS_EACH) as u64 * times.len() as u64);
    let versions = after.version().0 - before.version().0;
    println!("{times:?}: {versions} versions in {took:.2?}");
    Ok((versions, took))
}

#[tokio::test(start_paused = true)]
async fn writes_share_versions_however_many_spans_their_keys_take() -> Result<()> {
    for times in [[0, 1, 2, 3, 4], [0, 10, 100, 1_000, 10_000]] {
        let (versions, took) = flush_together(&times).await?;
        assert!(versions <= 10 && took < seconds(5));
    }
    Ok(())
}

/// It prints the processor time, which the simulated clock leaves out.
#[tokio::test(start_paused = true)]
#[ignore = "a benchmark"]
#[expect(clippy::disallowed_methods, reason = "it measures the real time")]
async fn the_time_to_commit_a_backlog_of_keyed_files() -> Result<()> {
    for writers in [40, 160, 320] {
        let (_store, nodes) = farm(Profile::rural(), writers, KEYED).await;
        let began = std::time::Instant::now();
        for ts in 0..3 {
            let put = async |(writer, node): (i64, &crate::farm::Node)| {
                let sensors = writer * 3_000..(writer + 1) * 3_000;
                node.put(&Vec::from_iter(sensors.map(|it| row(it, ts, 1)))).await
            };
            try_join_all((0..).zip(&nodes).map(put)).await?;
        }
        assert_eq!(nodes[0].tables.snapshot(&readings()).await?.rows(), writers as u64 * 9_000);
        println!("{writers} writers: {:.1?} a file", began.elapsed() / (3 * writers as u32));
    }
    Ok(())
}
