//! A cluster with the farm's history loaded into it, through the front door.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tempfile::TempDir;

use super::farm::{CREATE_READINGS, Farm, READINGS};
use super::history::{History, row_count};
use crate::cli::RigArgs;
use crate::rig::Node;
use crate::{Batch, Client, NodeConfig, Profile, Rig};

const TIDYING_LIMIT: Duration = Duration::from_secs(20 * 60);
const LEAVING_LIMIT: Duration = Duration::from_secs(60);

/// The version of each table.
pub(super) type Versions = BTreeMap<String, u64>;

/// The flags that both benchmarks have.
#[derive(Clone, Debug, clap::Args)]
pub(super) struct TestbedArgs {
    /// Rows in the six months of history
    #[arg(long, default_value_t = 1_000_000_000, value_parser = clap::value_parser!(u64).range(10_000..))]
    pub(super) rows: u64,
    /// How many nodes
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub(super) nodes: u16,
    /// Threads of each node
    #[arg(long, default_value_t = 4)]
    pub(super) threads: usize,
    /// Memory of each node
    #[arg(long, default_value = "1GiB")]
    pub(super) memory: ByteSize,
    /// Cache of each node
    #[arg(long, default_value = "2GiB")]
    pub(super) cache_size: ByteSize,
    /// How the store behaves: direct, near, rural or hostile. The history is loaded on `near` at worst
    #[arg(long, default_value = "near")]
    pub(super) profile: String,
    /// Keeps the generated history here, and uses it again if it is there
    #[arg(long)]
    pub(super) data_dir: Option<PathBuf>,
    /// Writes the full report here, as JSON
    #[arg(long)]
    pub(super) report: Option<PathBuf>,
    #[command(flatten)]
    pub(super) rig: RigArgs,
}

impl TestbedArgs {
    pub(super) fn node_config(&self, cache_size: ByteSize) -> Result<NodeConfig> {
        // In the environment, so that flags given for the nodes override them.
        let mebibytes = |size: ByteSize| format!("{}MiB", size.as_u64() >> 20);
        Ok((self.rig.config()?.node)
            .env("APIARY_THREADS", &self.threads.to_string())
            .env("APIARY_MEMORY", &mebibytes(self.memory))
            .env("APIARY_CACHE_SIZE", &mebibytes(cache_size)))
    }

    pub(super) fn total_threads(&self) -> usize {
        usize::from(self.nodes) * self.threads
    }

    /// What the nodes have between them, for the peer to divide as it likes.
    pub(super) fn total_memory_and_cache(&self) -> ByteSize {
        (self.memory + self.cache_size) * self.nodes
    }

    pub(super) fn save(&self, report: &impl Serialize) -> Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        std::fs::write(path, serde_json::to_vec_pretty(report)?)
            .with_context(|| format!("writing {}", path.display()))
    }
}

/// What was measured, and how long it took to load.
#[derive(Clone, Debug, Serialize)]
pub(super) struct Setting {
    pub(super) rows: u64,
    pub(super) files: usize,
    pub(super) load_s: f64,
    pub(super) nodes: u16,
    pub(super) threads: usize,
    pub(super) profile: String,
    pub(super) seed: u64,
    pub(super) machine_cores: usize,
}

impl std::fmt::Display for Setting {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { rows, files, load_s, nodes, threads, profile, seed, machine_cores } = self;
        write!(
            formatter,
            "{rows} rows, {files} files, loaded in {load_s:.0} s; {nodes} nodes x {threads} threads \
             on {machine_cores} cores; {profile}; seed {seed}"
        )
    }
}

pub(super) struct Testbed {
    pub(super) farm: Arc<Farm>,
    pub(super) history: History,
    pub(super) rig: Rig,
    /// The versions in which the last of the history was acknowledged.
    pub(super) loaded: Versions,
    pub(super) setting: Setting,
    pub(super) started: Instant,
    /// Holds the history unless it is to be kept.
    _scratch: TempDir,
}

impl Testbed {
    pub(super) async fn start(args: &TestbedArgs) -> Result<Self> {
        let started = Instant::now();
        let profile: Profile = args.profile.parse().map_err(anyhow::Error::msg)?;
        let config = args.rig.config()?.node(args.node_config(args.cache_size)?);

        note(started, "generating the history");
        let scratch = TempDir::new()?;
        let farm = Arc::new(Farm::new(args.rig.seed, args.rows));
        let data_dir = args.data_dir.as_deref().unwrap_or(scratch.path());
        let history = History::prepare(&farm, args.rows, data_dir).await?;

        // Six months would take hours to climb a shed's uplink, as indeed they took six months.
        note(started, "loading it");
        let for_loading = if args.profile == "direct" { Profile::DIRECT } else { Profile::NEAR };
        let rig = Rig::start(config.nodes(args.nodes.into()).profile(for_loading)).await?;
        let load_started = Instant::now();
        let mut loaded = load_side_tables(&rig.client(), &farm).await?;
        let (version, rows) = load_history(&rig.client(), &history, args.total_threads()).await?;
        loaded.insert(READINGS.to_owned(), version);
        let setting = Setting {
            rows,
            files: history.files.len(),
            load_s: load_started.elapsed().as_secs_f64(),
            nodes: args.nodes,
            threads: args.threads,
            profile: args.profile.clone(),
            seed: args.rig.seed,
            machine_cores: std::thread::available_parallelism()?.get(),
        };
        rig.proxy().set_profile(profile).await?;
        Ok(Self { farm, history, rig, loaded, setting, started, _scratch: scratch })
    }

    /// Six months that came in day by day would have been compacted by now.
    pub(super) async fn await_upkeep(&self, args: &TestbedArgs) {
        let is_off = args.rig.env.iter().any(|(name, _)| name == "APIARY_NO_UPKEEP")
            || args.rig.node_args.iter().any(|flag| flag == "--no-upkeep");
        if !is_off {
            self.note("waiting for upkeep");
            if self.rig.client().until_tidy(READINGS, TIDYING_LIMIT).await.is_none() {
                self.note("going on with a table that may not be tidy");
            }
        }
    }

    /// Says what the benchmark turns to next.
    pub(super) fn note(&self, step: &str) {
        note(self.started, step);
    }

    /// Has every node leave the swarm in good order.
    pub(super) async fn retire_nodes(&self) -> Result<()> {
        let nodes = self.rig.nodes();
        nodes.iter().for_each(|node| node.terminate());
        let exits = futures::future::try_join_all(nodes.iter().map(|node| node.exited()));
        tokio::time::timeout(LEAVING_LIMIT, exits).await.context("a node would not leave")??;
        self.stop_nodes();
        Ok(())
    }

    /// Ends every node and frees its disk.
    pub(super) fn stop_nodes(&self) {
        for node in self.rig.nodes() {
            node.kill();
            // A node need not have made the directory.
            let _ = std::fs::remove_dir_all(node.cache_dir());
        }
    }
}

pub(super) fn cpu_seconds(nodes: &[Arc<Node>]) -> f64 {
    nodes.iter().map(|node| node.usage().cpu_seconds).sum()
}

fn note(started: Instant, step: &str) {
    eprintln!("[{:4} s] {step}", started.elapsed().as_secs());
}

async fn load_side_tables(client: &Client, farm: &Farm) -> Result<Versions> {
    let mut versions = Versions::new();
    for table in farm.side_tables() {
        client.sql_patiently(&format!("CREATE TABLE {} ({})", table.name, table.columns)).await?;
        let ack = client.write_patiently(table.name, &Batch::csv(table.csv).key("all")).await?;
        versions.insert(table.name.to_owned(), ack.version);
    }
    Ok(versions)
}

/// Returns the last version, and the number of rows.
async fn load_history(client: &Client, history: &History, threads: usize) -> Result<(u64, u64)> {
    client.sql_patiently(CREATE_READINGS).await?;
    let uploads = history.files.iter().enumerate().map(|(index, path)| async move {
        let body = tokio::fs::read(path).await?.into();
        let rows = row_count(&body)?;
        let batch = Batch { content_type: "application/vnd.apache.parquet", body, key: None };
        let batch = batch.key(format!("history-{index}"));
        let ack = client.at(index).write_patiently(READINGS, &batch).await?;
        ensure!(ack.rows == rows, "{} has {rows} rows, not {}", path.display(), ack.rows);
        Ok(ack)
    });
    // Twice as many as there are threads, so that some are encoded while others wait to commit.
    let acks = stream::iter(uploads).buffer_unordered((2 * threads).min(256));
    acks.try_fold((0, 0), async |(version, rows), ack| {
        Ok((ack.version.max(version), rows + ack.rows))
    })
    .await
}
