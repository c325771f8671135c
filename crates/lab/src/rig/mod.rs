//! The rig: versitygw, the fault proxy and any number of node processes, on loopback.
//!
//! ```no_run
//! # use apiary_lab::{Cut, Profile, Rig, RigConfig, Scope};
//! # async fn example() -> anyhow::Result<()> {
//! let rig = Rig::start(RigConfig::new("target/release/apiary").nodes(3).profile(Profile::NEAR)).await?;
//! rig.node(0).client().sql("CREATE TABLE t (x INT)").await?;
//! rig.node(1).kill();
//! rig.proxy().cut(Scope::Node(2), Cut::Both);
//! # Ok(())
//! # }
//! ```
//!
//! Dropping the rig ends its processes and removes its files, and so does the death of the process
//! that owns it. It needs Linux. The store and the nodes can also be [`Elsewhere`].

mod cage;
mod cgroup;
mod clock;
mod elsewhere;
mod node;
mod store;
mod usage;
mod yard;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use object_store::ObjectStore;
use object_store::prefix::PrefixStore;
use parking_lot::Mutex;
use rustix::process::Signal;

pub use self::cage::Cage;
pub use self::cgroup::Cgroup;
pub use self::elsewhere::Elsewhere;
pub use self::node::{Node, NodeConfig};
use self::store::Store;
pub use self::store::{StoreKind, s3_client, s3_env};
pub use self::usage::Usage;
use self::yard::Yard;
pub(crate) use self::yard::claim_address;
use crate::client::Client;
use crate::proxy::{Profile, Proxy, Router, Target};

/// The name of the rig's bucket.
pub const BUCKET: &str = "lab";
/// The cluster's prefix within the bucket.
pub const PREFIX: &str = "farm";
/// The store's region.
pub const REGION: &str = "us-east-1";
/// The store's access key.
pub const ACCESS_KEY: &str = "apiary-lab";
/// The store's secret key.
pub const SECRET_KEY: &str = "apiary-lab-secret";

/// When a test fails, this many lines are shown from the logs of all nodes together.
const LOG_LINES_SHOWN: usize = 300;

/// What to start.
#[derive(Clone, Debug)]
pub struct RigConfig {
    /// The `apiary` program. In that crate's tests it is `env!("CARGO_BIN_EXE_apiary")`.
    pub binary: PathBuf,
    /// How many nodes to start at first.
    pub nodes: usize,
    /// How to start them.
    pub node: NodeConfig,
    /// How many sites to deal the nodes out over: `shed-0`, `shed-1` and so on.
    pub sites: usize,
    /// Which program the store is.
    pub store: StoreKind,
    /// How the store behaves.
    pub profile: Profile,
    /// The seed of the proxy's luck.
    pub seed: u64,
    /// Where the store keeps its objects, if they are to outlive the rig.
    pub store_dir: Option<PathBuf>,
    /// An earlier rig's `store_dir`, of which the store starts as a copy.
    pub store_from: Option<PathBuf>,
    /// Where the rig makes its directory. On the file system of `store_from`, the copy takes no room.
    pub scratch: PathBuf,
    /// The router of a sharded store and where it serves, if the rig is to start only the nodes.
    pub router: Option<(Arc<Router>, SocketAddr)>,
    /// How often the first nodes' memory is sampled. The later ones are looked at less often.
    pub memory_poll: Duration,
    /// Where the store and the nodes are, if the rig is to start neither.
    pub elsewhere: Option<Elsewhere>,
}

impl RigConfig {
    /// No nodes yet, 40 sites and the `direct` profile.
    pub fn new(binary: impl Into<PathBuf>) -> RigConfig {
        RigConfig {
            binary: binary.into(),
            nodes: 0,
            node: NodeConfig::default(),
            sites: 40,
            store: StoreKind::default(),
            profile: Profile::DIRECT,
            seed: 0,
            store_dir: None,
            store_from: None,
            scratch: std::env::temp_dir(),
            router: None,
            memory_poll: Duration::from_millis(5),
            elsewhere: None,
        }
    }

    /// Sets the number of nodes.
    pub fn nodes(self, nodes: usize) -> RigConfig {
        RigConfig { nodes, ..self }
    }

    /// Sets how they are started.
    pub fn node(self, node: NodeConfig) -> RigConfig {
        RigConfig { node, ..self }
    }

    /// Sets the profile.
    pub fn profile(self, profile: Profile) -> RigConfig {
        RigConfig { profile, ..self }
    }
}

/// A running cluster. Every method takes `&self`, so clients and faults can share it.
pub struct Rig {
    config: RigConfig,
    nodes: Mutex<Vec<Arc<Node>>>,
    bucket: Arc<dyn ObjectStore>,
    proxy: Proxy,
    store: Store,
    yard: Arc<Yard>,
}

impl Rig {
    /// Starts everything, installing the store if need be, and returns once every node serves.
    pub async fn start(config: RigConfig) -> Result<Rig> {
        let yard = Arc::new(Yard::new(&config.scratch)?);
        let (router, router_at) = config.router.clone().unzip();
        let store = match config.elsewhere.as_ref().map(|it| it.store_at).or(router_at) {
            Some(address) => Store::at(address),
            None => Store::start(&yard, &config).await?,
        };
        let client = store.client()?;
        let target = Target {
            address: store.address,
            router,
            bucket: BUCKET.to_owned(),
            prefix: PREFIX.to_owned(),
            store: client.clone(),
        };
        let rig = Rig {
            proxy: Proxy::start(target, config.profile, config.seed).await?,
            bucket: Arc::new(PrefixStore::new(client, PREFIX)),
            nodes: Mutex::default(),
            config,
            store,
            yard,
        };
        rig.add_nodes(rig.config.nodes, rig.config.node.clone()).await?;
        Ok(rig)
    }

    /// Starts more nodes, all at once, and returns them once they serve.
    pub async fn add_nodes(&self, count: usize, config: NodeConfig) -> Result<Vec<Arc<Node>>> {
        let launches = (0..count).map(|_| self.launch_node(config.clone()));
        let nodes = launches.collect::<Result<Vec<_>>>()?;
        try_join_all(nodes.iter().map(|node| node.ready())).await?;
        Ok(nodes)
    }

    /// Starts one more node, and returns it once it serves.
    pub async fn add_node(&self, config: NodeConfig) -> Result<Arc<Node>> {
        let node = self.launch_node(config)?;
        node.ready().await?;
        Ok(node)
    }

    /// Starts one more node without waiting for it, as when it is expected to refuse.
    pub fn launch_node(&self, config: NodeConfig) -> Result<Arc<Node>> {
        let mut nodes = self.nodes.lock();
        let index = nodes.len();
        let node =
            Arc::new(Node::new(index, config, &self.config, self.yard.clone(), &self.proxy)?);
        node.launch()?;
        nodes.push(node.clone());
        Ok(node)
    }

    /// A node by its number. They count from 0, in the order in which they were added.
    pub fn node(&self, index: usize) -> Arc<Node> {
        self.nodes.lock()[index].clone()
    }

    /// Every node, running or not.
    pub fn nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().clone()
    }

    /// Kills `nodes`. All are signalled before any is waited for, so that they die side by side.
    pub fn kill_together(&self, nodes: &[Arc<Node>]) {
        nodes.iter().for_each(|node| node.signal(Signal::KILL));
        nodes.iter().for_each(|node| node.kill());
    }

    /// A client that starts at node 0 and can fail over to the others there are now.
    pub fn client(&self) -> Client {
        Client::new(self.nodes.lock().iter().map(|node| node.url()))
    }

    /// The fault proxy.
    pub fn proxy(&self) -> &Proxy {
        &self.proxy
    }

    /// The cluster's prefix of the bucket, free of faults and uncounted.
    pub fn bucket(&self) -> &Arc<dyn ObjectStore> {
        &self.bucket
    }

    /// The directory in which the store keeps that prefix, one file for each object.
    pub fn bucket_dir(&self) -> PathBuf {
        self.store.dir.join(BUCKET).join(PREFIX)
    }

    /// The store's own endpoint, for [`s3_env`]. [`Proxy::open_port`] gives one that has faults.
    pub fn store_endpoint(&self) -> String {
        self.store.endpoint()
    }

    /// What the store's process has used.
    pub fn store_usage(&self) -> Usage {
        self.store.pid().and_then(Usage::of).unwrap_or_default()
    }

    /// Sends the store SIGKILL. The proxy answers 502 until it is started again.
    pub fn kill_store(&self) {
        self.store.kill();
    }

    /// Starts the store again, at its address and with its objects.
    pub async fn start_store(&self) -> Result<()> {
        self.store.launch(&self.yard).await
    }

    /// Where other Delta readers find a table.
    pub fn table_url(&self, table: &str) -> String {
        format!("s3://{BUCKET}/{PREFIX}/tables/{table}")
    }

    /// The rig's scratch directory, which holds each node's log and cache.
    pub fn dir(&self) -> &Path {
        self.yard.dir()
    }

    /// The pinned Python, with deltalake, duckdb and pyarrow, pointed at the store itself. It ends
    /// with the rig at the latest.
    pub fn python(&self) -> Result<tokio::process::Command> {
        let mut command = Command::new(xtask::python()?);
        command.envs(s3_env(&self.store_endpoint()));
        self.yard.adopt(&mut command)?;
        Ok(command.into())
    }

    /// The pinned Python that has psql and the clients of Postgres and InfluxDB. It too ends with
    /// the rig.
    pub fn clients(&self) -> Result<tokio::process::Command> {
        let mut command = Command::new(xtask::clients()?);
        self.yard.adopt(&mut command)?;
        Ok(command.into())
    }

    /// The pinned Python that has Playwright, with a browser for it in `CHROMIUM`. It too ends with
    /// the rig.
    pub fn browser(&self) -> Result<tokio::process::Command> {
        let mut command = Command::new(xtask::playwright()?);
        command.env("CHROMIUM", xtask::chromium()?);
        self.yard.adopt(&mut command)?;
        Ok(command.into())
    }

    /// The optional rewrites that have failed on any node. Dropping the rig panics over any that
    /// have not been taken.
    pub fn take_failed_rewrites(&self) -> Vec<String> {
        self.nodes().iter().flat_map(|node| node.take_failed_rewrites()).collect()
    }

    /// The end of each node's log. It is printed unasked if the rig is dropped by a panic.
    pub fn logs(&self) -> String {
        let nodes = self.nodes();
        let lines = (LOG_LINES_SHOWN / nodes.len().max(1)).max(1);
        let log =
            |node: &Arc<Node>| format!("--- node {}\n{}\n", node.index(), node.log_tail(lines));
        nodes.iter().take(LOG_LINES_SHOWN).map(log).collect()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprint!("{}", self.logs());
        }
        self.kill_together(&self.nodes());
        // A node hides such a failure from its users, but no test may overlook one.
        let failed = self.take_failed_rewrites();
        assert!(failed.is_empty() || std::thread::panicking(), "{}", failed.join("\n"));
    }
}
