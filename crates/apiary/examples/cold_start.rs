//! How long a node with an empty disk takes to answer its first look-up from a long ledger.
//!
//!     cargo build --release && cargo run --release --example cold_start
//!
//! The ledger is written by the real commit code on the simulated store, one file to a version, and
//! copied to a real one. It stops one version short of a checkpoint, which is the worst place.

#![allow(clippy::disallowed_methods, reason = "it times real processes")]

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use apiary_bucket::sim::{self, SimStore};
use apiary_lab::{NodeConfig, Profile, Rig, RigConfig};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{TableName, Tables};
use arrow::array::{
    ArrayRef, Float64Array, Int32Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use tokio::runtime::Builder;

const START_S: i64 = 1_780_272_000;
const SENSORS: i32 = 20;

#[derive(Parser)]
struct Options {
    /// How many versions, and so how many files.
    #[arg(long, default_value_t = 100_799)]
    versions: i64,
    /// The node's program.
    #[arg(long, default_value = "target/release/apiary")]
    binary: PathBuf,
}

/// A reading from each sensor, for the `minute`th minute.
fn readings(minute: i64) -> Result<RecordBatch> {
    let at = TimestampMicrosecondArray::from_value(
        (START_S + minute * 60) * 1_000_000,
        SENSORS as usize,
    );
    let moisture =
        (0..SENSORS).map(|sensor| ((minute * 7 + i64::from(sensor)) % 997) as f64 / 10.0);
    let columns: [(_, ArrayRef); 4] = [
        ("ts", Arc::new(at.with_timezone("UTC"))),
        ("field", Arc::new(Int32Array::from_iter_values((0..SENSORS).map(|sensor| sensor / 4)))),
        (
            "sensor",
            Arc::new(StringArray::from_iter_values((0..SENSORS).map(|it| format!("s-{it}")))),
        ),
        ("moisture", Arc::new(Float64Array::from_iter_values(moisture))),
    ];
    Ok(RecordBatch::try_from_iter(columns)?)
}

async fn write_ledger(versions: i64) -> Result<BTreeMap<String, Bytes>> {
    let store = SimStore::new(0, sim::Profile::near());
    let tables = Tables::new(Member::join(store.connect().0, MemberConfig::default()));
    let name = TableName::parse("t")?;
    let options = [("time_column", "ts"), ("series", "field,sensor")];
    let options = options.map(|(option, value)| (option.to_owned(), value.to_owned()));
    tables.create(&name, &readings(0)?.schema(), &options.into(), None).await?;
    let snapshot = tables.snapshot(&name).await?;
    for minute in 0..versions {
        let mut append = tables.append(&snapshot).await?;
        append.push(readings(minute)?).await?;
        append.commit(None).await?;
    }
    Ok(["tables/", "catalog/"].into_iter().flat_map(|folder| store.contents(folder)).collect())
}

async fn measure(options: &Options, objects: BTreeMap<String, Bytes>) -> Result<()> {
    let rig = Rig::start(RigConfig::new(&options.binary).profile(Profile::NEAR)).await?;
    let checkpoints = objects.iter().filter(|(key, _)| key.ends_with(".checkpoint.parquet"));
    let sizes: Vec<_> = checkpoints.map(|(_, bytes)| bytes.len()).collect();
    let (all, last) = (sizes.iter().sum::<usize>(), sizes.last().unwrap_or(&0));
    println!("{} checkpoints of {all} bytes in all, the last of {last}", sizes.len());
    let bucket = rig.bucket();
    let puts = stream::iter(objects)
        .map(|(key, bytes)| async move { bucket.put(&key.into(), bytes.into()).await.map(drop) });
    puts.buffer_unordered(64).try_collect::<()>().await?;

    println!("upkeep  start s  look-up s  again s  peak MiB");
    // Upkeep comes last, because it begins at once to make the table easier.
    for (run, has_upkeep) in (1..).zip([false, false, false, false, true]) {
        let config = NodeConfig::default().args(["--threads", "4", "--memory", "1GiB"]);
        let launched = Instant::now();
        let node = rig.add_node(config.args((!has_upkeep).then_some("--no-upkeep"))).await?;
        let start = launched.elapsed().as_secs_f64();
        let mut waits = Vec::new();
        for minute in [options.versions * run / 7, options.versions * run / 11] {
            let from = START_S + minute * 60;
            let sql = format!(
                "SELECT moisture FROM t WHERE sensor = 's-0' AND ts BETWEEN \
                 to_timestamp_seconds({from}) AND to_timestamp_seconds({from} + 240) ORDER BY ts"
            );
            let sent = Instant::now();
            let lines = node.client().sql(&sql).await?.lines();
            waits.push(sent.elapsed().as_secs_f64());
            let expected = (minute..minute + 5).map(|it| Ok((it * 7 % 997) as f64 / 10.0));
            ensure!(lines.iter().map(|line| line.parse()).eq(expected), "wrong answer {lines:?}");
        }
        let peak = node.usage().peak_rss_bytes >> 20;
        println!("{has_upkeep:6}  {start:7.2}  {:9.2}  {:7.2}  {peak:8}", waits[0], waits[1]);
        node.kill();
    }
    Ok(())
}

fn main() -> Result<()> {
    let options = Options::parse();
    let simulation = Builder::new_current_thread().enable_time().start_paused(true).build()?;
    let objects = simulation.block_on(write_ledger(options.versions))?;
    drop(simulation);
    Builder::new_multi_thread().enable_all().build()?.block_on(measure(&options, objects))
}
