//! The cache on disk spares the store, and whatever befalls it costs only time.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::rig::Node;
use apiary_lab::{NodeConfig, Profile, Rig, RigConfig};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use tokio::time::{sleep, timeout};

use crate::farm::{PROMISE, eventually, node_config};

const FILES: u64 = 48;
const ROWS_PER_FILE: u64 = 20_000;
const ROWS: u64 = FILES * ROWS_PER_FILE;

/// After this long without a job, nodes look for the next as seldom as they ever do.
const LULL: Duration = Duration::from_secs(30);

const MISSED_BYTES: &str = "missed_bytes_total";

/// Adds the rows from `first` on. `x` hardly compresses, so that files are not fetched whole.
async fn insert(rig: &Rig, first: u64, files: u64, rows_per_file: u64) -> Result<()> {
    let file = async |number| {
        let (start, end) = (first + number * rows_per_file, first + (number + 1) * rows_per_file);
        let rows = format!("SELECT value, md5(value::VARCHAR) FROM range({start}, {end})");
        rig.client().sql_patiently(&format!("INSERT INTO t {rows}")).await.map(drop)
    };
    Ok(stream::iter(0..files).map(file).buffer_unordered(16).try_collect().await?)
}

async fn swarm(nodes: usize, node: NodeConfig, profile: Profile) -> Result<Rig> {
    let config = RigConfig::new(env!("CARGO_BIN_EXE_apiary")).nodes(nodes).node(node);
    let rig = Rig::start(config.profile(profile)).await?;
    rig.client().sql("CREATE TABLE t (n BIGINT, x VARCHAR)").await?;
    insert(&rig, 0, FILES, ROWS_PER_FILE).await?;
    Ok(rig)
}

/// Reads every byte of the table's `rows`, and checks that each is as it was written.
async fn scan(rig: &Rig, rows: u64) -> Result<()> {
    let (client, sql) = (rig.client(), "SELECT count(*), sum(n) FROM t WHERE x = md5(n::VARCHAR)");
    let answer = timeout(PROMISE, client.sql(sql)).await.context("the scan was held up")??;
    let expected = format!("{rows},{}", (0..rows).sum::<u64>());
    ensure!(answer.lines() == [expected], "{:?}", answer.lines());
    Ok(())
}

pub(crate) async fn metric(node: &Node, name: &str) -> Result<u64> {
    let page = node.client().request(Method::GET, "/metrics").send().await?.text().await?;
    let value = page.lines().find_map(|line| line.strip_prefix(&format!("apiary_cache_{name} ")));
    Ok(value.context("no such metric")?.parse()?)
}

pub(crate) async fn total(rig: &Rig, name: &str) -> Result<u64> {
    let mut sum = 0;
    for node in rig.nodes() {
        sum += metric(&node, name).await?;
    }
    Ok(sum)
}

/// Waits until all that the nodes have fetched is on their disks.
async fn written(rig: &Rig) -> Result<()> {
    let is_written = async || {
        Ok(total(rig, "disk_written_bytes_total").await? >= total(rig, MISSED_BYTES).await?)
    };
    eventually("the cache is written", PROMISE, is_written).await
}

async fn alive(rig: &Rig) -> Result<Vec<String>> {
    let members = rig.client().members().await?.into_iter();
    Ok(members.filter(|member| member.state == "alive").map(|member| member.id).collect())
}

/// A node may serve before the roster shows it, and is sent no tasks until then.
async fn joined(rig: &Rig, in_place_of: &[String]) -> Result<()> {
    let is_settled = async || {
        let alive = alive(rig).await?;
        Ok(alive.len() == rig.nodes().len() && !alive.iter().any(|id| in_place_of.contains(id)))
    };
    eventually("the roster shows every node", PROMISE, is_settled).await
}

async fn restart(rig: &Rig) -> Result<()> {
    let each = rig.nodes().into_iter().map(async |node| {
        node.terminate();
        node.exited().await?;
        node.restart().await
    });
    try_join_all(each).await?;
    let is_listed = async || Ok(total(rig, "disk_bytes").await? > 0);
    eventually("the cache is found", PROMISE, is_listed).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tasks_return_to_their_files_after_ingest_and_a_restart() -> Result<()> {
    let rig = swarm(3, node_config(), Profile::NEAR).await?;
    joined(&rig, &[]).await?;
    scan(&rig, ROWS).await?;
    let first = total(&rig, MISSED_BYTES).await?;
    written(&rig).await?;
    insert(&rig, ROWS, 10, 100).await?;
    let before = alive(&rig).await?;
    restart(&rig).await?;
    joined(&rig, &before).await?;

    sleep(LULL).await;
    scan(&rig, ROWS + 1_000).await?;
    let second = total(&rig, MISSED_BYTES).await?;
    println!("the first scan fetched {first} bytes, and the second {second}");
    ensure!(second < first / 10);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_corrupt_or_stalled_cache_costs_only_time() -> Result<()> {
    let alone = NodeConfig::default().args(["--threads", "2", "--no-upkeep"]);
    let rig = swarm(1, NodeConfig { caged: true, ..alone }, Profile::DIRECT).await?;
    let node = rig.node(0);
    scan(&rig, ROWS).await?;
    let first = total(&rig, MISSED_BYTES).await?;
    written(&rig).await?;

    let mut damaged = 0;
    for entry in fs::read_dir(node.cache_dir().join("data/0"))? {
        let path = entry?.path();
        let mut bytes = fs::read(&path)?;
        // Each block of a file has a checksum of its own, and those that are sound may be used.
        bytes.chunks_mut(4096).for_each(|sector| sector[sector.len() / 2] ^= 1);
        bytes.last_mut().into_iter().for_each(|byte| *byte ^= 2);
        fs::write(&path, bytes)?;
        damaged += u64::from(!path.ends_with("id"));
    }
    restart(&rig).await?;
    scan(&rig, ROWS).await?;
    ensure!(total(&rig, MISSED_BYTES).await? == first, "damaged bytes were used");
    ensure!((1..=damaged).contains(&total(&rig, "disk_faults_total").await?));

    restart(&rig).await?;
    node.cage()?.stall_disk(true)?;
    scan(&rig, ROWS).await?;
    insert(&rig, ROWS, 1, ROWS_PER_FILE).await?;
    scan(&rig, ROWS + ROWS_PER_FILE).await?;
    ensure!(
        node.cage()?.stalled_calls()? > 0 && total(&rig, "disk_reads_given_up_total").await? > 0
    );

    // A node that starts on a stalled disk does without it.
    node.restart().await?;
    scan(&rig, ROWS + ROWS_PER_FILE).await?;

    node.cage()?.stall_disk(false)?;
    restart(&rig).await?;
    scan(&rig, ROWS + ROWS_PER_FILE).await?;
    println!(
        "after all that, a scan fetched {} of {first} bytes",
        total(&rig, MISSED_BYTES).await?
    );
    ensure!(total(&rig, "disk_hits_total").await? > 0);
    Ok(())
}
