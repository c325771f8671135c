//! A cluster with the farm's history loaded into it, through the front door.
//!
//! Loading and compacting a billion rows takes longer than any benchmark of them, so the bucket can
//! be kept as it then is. Each run starts new nodes, with empty disks, on a copy.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::dataset::{Dataset, Standard};
use super::history::row_count;
use crate::cli::RigArgs;
use crate::rig::Node;
use crate::{Ack, Batch, Client, NodeConfig, Profile, Rig, RigConfig};

const TIDYING_LIMIT: Duration = Duration::from_secs(30 * 60);
/// Nodes are at rest once none has uploaded more than its heartbeats might in this long.
const REST: Duration = Duration::from_secs(15);
const HEARTBEATS: ByteSize = ByteSize::kib(32);
const LEAVING_LIMIT: Duration = Duration::from_secs(60);

/// The version of each table.
pub(super) type Versions = BTreeMap<String, u64>;

/// The flags that every benchmark has.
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
    /// How the store behaves: direct, near, rural, stale, r2 or hostile. The history is loaded on `near` at worst
    #[arg(long, default_value = "near")]
    pub(super) profile: String,
    /// Keeps the generated history here, and uses it again if it is there
    #[arg(long)]
    pub(super) data_dir: Option<PathBuf>,
    /// Starts from a copy of the bucket of this name in the data directory. If there is none yet, it
    /// is loaded, left to become tidy, and kept
    #[arg(long, value_name = "NAME", requires = "data_dir")]
    pub(super) kept: Option<String>,
    /// Asks other questions of the same farm, so that repeated runs are samples of their own
    #[arg(long, default_value_t = 0)]
    round: u32,
    /// Writes the full report here, as JSON
    #[arg(long)]
    pub(super) report: Option<PathBuf>,
    /// Most benchmarks ask one question again and again in order to time a scan, which would then
    /// not be run.
    #[arg(skip)]
    keeps_partials: bool,
    #[command(flatten)]
    pub(super) rig: RigArgs,
}

impl TestbedArgs {
    pub(super) fn keeping_partials(&self) -> TestbedArgs {
        TestbedArgs { keeps_partials: true, ..self.clone() }
    }

    pub(super) fn node_config(&self, cache_size: ByteSize) -> Result<NodeConfig> {
        let config = self.rig.config()?.node.sized(self.threads, self.memory, cache_size);
        Ok(config.env("APIARY_KEEP_PARTIALS", if self.keeps_partials { "auto" } else { "never" }))
    }

    fn rig_config(&self) -> Result<RigConfig> {
        Ok(self.rig.config()?.node(self.node_config(self.cache_size)?).nodes(self.nodes.into()))
    }

    pub(super) fn question_seed(&self) -> u64 {
        self.rig.seed ^ (u64::from(self.round) << 32)
    }

    fn upkeep_is_off(&self) -> bool {
        self.rig.env.iter().any(|(name, _)| name == "APIARY_NO_UPKEEP")
            || self.rig.node_args.iter().any(|flag| flag == "--no-upkeep")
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
        fs::write(path, serde_json::to_vec_pretty(report)?)
            .with_context(|| format!("writing {}", path.display()))
    }
}

/// Loads the farm's history and keeps the bucket, for benchmarks and clusters to start from
#[derive(Clone, Debug, clap::Parser)]
#[command(mut_arg("kept", |kept| kept.required(true)))]
pub struct LoadArgs {
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// Returns what was loaded, and where it is.
pub async fn load(args: &LoadArgs) -> Result<String> {
    let (args, started) = (&args.testbed, Instant::now());
    let data_dir = args.data_dir.as_deref().context("no data directory")?;
    let data = Arc::new(Standard::prepare(args.rig.seed, args.rows, data_dir).await?);
    let name = args.kept.as_deref().context("no name")?;
    let (directory, load) = keep(name, args, &data, started).await?;
    Ok(format!("{load}\n{}", directory.display()))
}

/// How the history got into the bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Load {
    rows: u64,
    files: usize,
    load_s: f64,
    /// The versions in which the last of it was acknowledged.
    versions: Versions,
    tidied: Option<Tidied>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Tidied {
    /// From the last acknowledgement.
    after_s: f64,
    files: u64,
    bytes: u64,
    /// What the nodes had taken by then, the load included.
    #[serde(default)]
    cpu_s: f64,
}

impl fmt::Display for Load {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rows, files, load_s, .. } = self;
        write!(formatter, "{rows} rows, {files} files loaded in {load_s:.0} s")?;
        let Some(Tidied { after_s, files, bytes, cpu_s }) = self.tidied else { return Ok(()) };
        let gigabytes = bytes as f64 / 1e9;
        write!(
            formatter,
            ", tidy {after_s:.0} s later in {files} of {gigabytes:.2} GB, by {cpu_s:.0} CPU s"
        )
    }
}

/// What was measured.
#[derive(Clone, Debug, Serialize)]
pub(super) struct Setting {
    #[serde(flatten)]
    load: Load,
    pub(super) nodes: u16,
    pub(super) threads: usize,
    profile: String,
    seed: u64,
    machine_cores: usize,
}

impl fmt::Display for Setting {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { load, nodes, threads, profile, seed, machine_cores } = self;
        write!(
            formatter,
            "{load}; {nodes} nodes x {threads} threads on {machine_cores} cores; {profile}; seed {seed}"
        )
    }
}

pub(super) struct Testbed<D = Standard> {
    pub(super) data: Arc<D>,
    pub(super) rig: Rig,
    /// The versions in which the last of the history was acknowledged.
    pub(super) loaded: Versions,
    pub(super) setting: Setting,
    pub(super) started: Instant,
    /// Holds the history unless it is to be kept.
    _scratch: TempDir,
}

impl Testbed {
    /// Returns as soon as the history is in the table.
    pub(super) async fn start(args: &TestbedArgs) -> Result<Self> {
        Self::start_by(args, Rig::start).await
    }

    /// The same, for a caller that wants to see the rig come up.
    pub(super) async fn start_by(
        args: &TestbedArgs,
        start_rig: impl AsyncFnOnce(RigConfig) -> Result<Rig>,
    ) -> Result<Self> {
        let prepare =
            async |parent: &Path| Standard::prepare(args.rig.seed, args.rows, parent).await;
        Self::start_with(args, prepare, start_rig).await
    }

    /// Returns once the table is tidy too, as six months that came in day by day would be by now.
    pub(super) async fn start_tidy(args: &TestbedArgs) -> Result<Self> {
        Self::start(args).await?.tidied(args).await
    }
}

impl<D: Dataset> Testbed<D> {
    /// Starts with the data that `prepare` makes, given the folder for what is to be kept.
    pub(super) async fn start_with(
        args: &TestbedArgs,
        prepare: impl AsyncFnOnce(&Path) -> Result<D>,
        start_rig: impl AsyncFnOnce(RigConfig) -> Result<Rig>,
    ) -> Result<Self> {
        let (started, scratch) = (Instant::now(), TempDir::new()?);
        let profile: Profile = args.profile.parse()?;
        let data_dir = args.data_dir.as_deref().unwrap_or(scratch.path());
        note(started, "generating the history");
        let data = Arc::new(prepare(data_dir).await?);

        let config = args.rig_config()?.profile(loading_profile(args));
        let (rig, load) = if let Some(name) = &args.kept {
            let (directory, load) = keep(name, args, &data, started).await?;
            (start_rig(RigConfig { store_from: Some(directory), ..config }).await?, load)
        } else {
            let rig = start_rig(config).await?;
            let load = Load::send(&rig, args, &data, started).await?;
            (rig, load)
        };
        rig.proxy().set_profile(profile).await?;

        let loaded = load.versions.clone();
        let setting = Setting {
            load,
            nodes: args.nodes,
            threads: args.threads,
            profile: args.profile.clone(),
            seed: args.rig.seed,
            machine_cores: std::thread::available_parallelism()?.get(),
        };
        Ok(Self { data, rig, loaded, setting, started, _scratch: scratch })
    }

    pub(super) async fn tidied(mut self, args: &TestbedArgs) -> Result<Self> {
        self.setting.load.await_upkeep::<D>(&self.rig, args, self.started).await?;
        Ok(self)
    }

    /// Says what the benchmark turns to next.
    pub(super) fn note(&self, step: &str) {
        note(self.started, step);
    }

    /// The nodes whose processes have not ended.
    pub(super) fn nodes(&self) -> Vec<Arc<Node>> {
        self.rig.nodes().into_iter().filter(|node| !node.has_ended()).collect()
    }

    /// A client of those.
    pub(super) fn client(&self) -> Client {
        Client::new(self.nodes().iter().map(|node| node.url()))
    }

    /// Ends every node and frees its disk.
    pub(super) fn stop_nodes(&self) {
        for node in self.rig.nodes() {
            node.kill();
            // A node need not have made the directory.
            let _ = fs::remove_dir_all(node.cache_dir());
        }
    }
}

impl Load {
    async fn send<D: Dataset>(
        rig: &Rig,
        args: &TestbedArgs,
        data: &Arc<D>,
        started: Instant,
    ) -> Result<Self> {
        note(started, "loading");
        let began = Instant::now();
        let mut versions = load_side_tables(&rig.client(), &**data).await?;
        let rows = load_history(&rig.client(), data, args.total_threads(), &mut versions).await?;
        let (files, load_s) = (data.parts(), began.elapsed().as_secs_f64());
        Ok(Self { rows, files, load_s, versions, tidied: None })
    }

    async fn await_upkeep<D: Dataset>(
        &mut self,
        rig: &Rig,
        args: &TestbedArgs,
        started: Instant,
    ) -> Result<()> {
        if args.upkeep_is_off() {
            return Ok(());
        }
        note(started, "waiting for upkeep");
        let began = Instant::now();
        let (mut files, mut bytes) = (0, 0);
        for (name, _) in D::TABLES {
            let table = rig.client().until_tidy(name, TIDYING_LIMIT).await;
            let table = table.context("not tidy; a build with no upkeep needs APIARY_NO_UPKEEP")?;
            (files, bytes) = (files + table.files, bytes + table.bytes);
        }
        let (after_s, cpu_s) = (began.elapsed().as_secs_f64(), cpu_seconds(&rig.nodes()));
        self.tidied.get_or_insert(Tidied { after_s, files, bytes, cpu_s });
        Ok(())
    }
}

/// Returns the store's directory that is kept beside the history as `name`, having filled it if
/// need be. The record of the load is written last, and so marks it as whole.
pub(super) async fn keep<D: Dataset>(
    name: &str,
    args: &TestbedArgs,
    data: &Arc<D>,
    started: Instant,
) -> Result<(PathBuf, Load)> {
    let directory = data.directory().join(format!("bucket-{name}"));
    let record = directory.join("load.json");
    let lock = File::create(data.directory().join(format!("bucket-{name}.lock")))?;
    lock.lock()?;
    if !record.exists() {
        if directory.exists() {
            fs::remove_dir_all(&directory)?;
        }
        let config = RigConfig { store_dir: Some(directory.clone()), ..args.rig_config()? };
        let rig = Rig::start(config.profile(loading_profile(args))).await?;
        let mut load = Load::send(&rig, args, data, started).await?;
        load.await_upkeep::<D>(&rig, args, started).await?;
        await_rest(&rig).await;
        retire_nodes(&rig).await?;
        fs::write(&record, serde_json::to_vec_pretty(&load)?)?;
    }
    Ok((directory, serde_json::from_slice(&fs::read(record)?)?))
}

/// Six months would take hours to climb a shed's uplink, as indeed they took six months.
fn loading_profile(args: &TestbedArgs) -> Profile {
    if args.profile == "direct" { Profile::DIRECT } else { Profile::NEAR }
}

/// Nodes may have more to add to a table that is tidy, such as packs of its summaries.
async fn await_rest(rig: &Rig) {
    let began = Instant::now();
    while began.elapsed() < 10 * REST {
        let before = rig.proxy().counts();
        tokio::time::sleep(REST).await;
        let by_node = rig.proxy().counts().since(&before).by(|label| label.node);
        if by_node.values().all(|count| count.bytes_up <= HEARTBEATS.as_u64()) {
            return;
        }
    }
}

/// Has every node leave the swarm in good order.
pub(super) async fn retire_nodes(rig: &Rig) -> Result<()> {
    let nodes = rig.nodes();
    nodes.iter().for_each(|node| node.terminate());
    let exits = futures::future::try_join_all(nodes.iter().map(|node| node.exited()));
    tokio::time::timeout(LEAVING_LIMIT, exits).await.context("a node would not leave")??;
    Ok(())
}

pub(super) fn cpu_seconds(nodes: &[Arc<Node>]) -> f64 {
    nodes.iter().map(|node| node.usage().cpu_seconds).sum()
}

pub(super) fn note(started: Instant, step: &str) {
    eprintln!("[{:4} s] {step}", started.elapsed().as_secs());
}

pub(super) async fn load_side_tables(client: &Client, data: &impl Dataset) -> Result<Versions> {
    let mut versions = Versions::new();
    for table in data.side_tables() {
        let create = format!("CREATE TABLE IF NOT EXISTS {} ({})", table.name, table.columns);
        client.sql_patiently(&create).await?;
        let ack = client.write_patiently(table.name, &Batch::csv(table.csv).key("all")).await?;
        versions.insert(table.name.to_owned(), ack.version);
    }
    Ok(versions)
}

/// Returns the number of rows, and notes the last version of each table in `versions`.
async fn load_history<D: Dataset>(
    client: &Client,
    data: &Arc<D>,
    threads: usize,
    versions: &mut Versions,
) -> Result<u64> {
    for (_, create) in D::TABLES {
        client.sql_patiently(create).await?;
    }
    let uploads = (0..data.parts()).map(|index| async move {
        let data = data.clone();
        let (table, body) = tokio::task::spawn_blocking(move || data.part(index)).await??;
        let ack = send_parquet(&client.at(index), table, body, &format!("history-{index}")).await?;
        anyhow::Ok((table, ack))
    });
    // Twice as many as there are threads, so that some are encoded while others wait to commit.
    let mut acks = stream::iter(uploads).buffer_unordered((2 * threads).min(256));
    let mut rows = 0;
    while let Some((table, ack)) = acks.try_next().await? {
        note_version(versions, table, ack.version);
        rows += ack.rows;
    }
    Ok(rows)
}

/// Writes the rows of a Parquet file under `key`, and fails unless all are acknowledged.
pub(super) async fn send_parquet(
    client: &Client,
    table: &str,
    body: Bytes,
    key: &str,
) -> Result<Ack> {
    let rows = row_count(&body)?;
    let batch = Batch { content_type: "application/vnd.apache.parquet", body, key: None };
    let ack = client.write_patiently(table, &batch.key(key)).await?;
    ensure!(ack.rows == rows, "{key} has {rows} rows, not {}", ack.rows);
    Ok(ack)
}

/// Acknowledgements come in any order.
pub(super) fn note_version(versions: &mut Versions, table: &str, version: u64) {
    let newest = versions.entry(table.to_owned()).or_default();
    *newest = version.max(*newest);
}
