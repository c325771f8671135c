//! One node: a place in the rig that outlives the processes started in it.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use chrono::{DateTime, Utc};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

use super::cage::Cage;
use super::cgroup::Cgroup;
use super::clock::Clock;
use super::store::s3_env;
use super::usage::{PeakWatch, Usage, worker_of};
use super::yard::{Yard, tail};
use super::{BUCKET, PREFIX, RigConfig};
use crate::client::Client;
use crate::proxy::Proxy;

const FIRST_PORT: u16 = 18_000;
const FIRST_POSTGRES_PORT: u16 = FIRST_PORT - MOST_NODES as u16;
const MOST_NODES: usize = 14_000;
const POLL: Duration = Duration::from_millis(50);
/// Generous, since a thousand nodes may be starting on a busy machine.
const START_LIMIT: Duration = Duration::from_secs(180);

/// How to start a node.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// Its site. Without one, nodes are dealt out over the rig's sites in turn.
    pub site: Option<String>,
    /// Further flags for `apiary node`. They override the rig's, `--bucket` included.
    pub args: Vec<String>,
    /// Further environment, which also overrides the rig's.
    pub env: Vec<(String, String)>,
    /// What its wall clock shows when it is added, if not the truth.
    pub clock: Option<DateTime<Utc>>,
    /// Whether to run it in a [`Cage`].
    pub caged: bool,
    /// Whether it also serves the Postgres protocol, at [`Node::postgres_address`].
    pub postgres: bool,
    /// Whether it reaches the store by TLS. It also does if the rig's first profile charges for connections.
    pub tls: bool,
    /// Where it serves HTTP, if not on the rig's loopback address.
    #[serde(skip)]
    pub listen: Option<SocketAddr>,
    /// Where its cache and its log go, if they are to outlive the rig.
    #[serde(skip)]
    pub dir: Option<PathBuf>,
}

impl NodeConfig {
    /// Adds flags: `NodeConfig::default().args(["--threads", "2"])`.
    pub fn args(mut self, args: impl IntoIterator<Item = impl Into<String>>) -> NodeConfig {
        self.args.extend(args.into_iter().map(Into::into));
        self
    }

    /// Adds an environment variable.
    pub fn env(mut self, name: &str, value: &str) -> NodeConfig {
        self.env.push((name.to_owned(), value.to_owned()));
        self
    }

    /// Sets its resources in the environment, so that flags given for it override them.
    pub fn sized(self, threads: usize, memory: ByteSize, cache_size: ByteSize) -> NodeConfig {
        let mebibytes = |size: ByteSize| format!("{}MiB", size.as_u64() >> 20);
        self.env("APIARY_THREADS", &threads.to_string())
            .env("APIARY_MEMORY", &mebibytes(memory))
            .env("APIARY_CACHE_SIZE", &mebibytes(cache_size))
    }

    /// Sets the site.
    pub fn site(self, site: &str) -> NodeConfig {
        NodeConfig { site: Some(site.to_owned()), ..self }
    }

    /// Sets the wall clock.
    pub fn clock(self, time: DateTime<Utc>) -> NodeConfig {
        NodeConfig { clock: Some(time), ..self }
    }
}

/// A node of the rig. Its number, address, site and disk stay the same across restarts.
pub struct Node {
    index: usize,
    site: String,
    address: String,
    store_endpoint: String,
    /// None if it runs elsewhere. It then has no process here, and signals do nothing.
    binary: Mutex<Option<PathBuf>>,
    config: NodeConfig,
    dir: PathBuf,
    clock: Option<Clock>,
    cage: Option<Cage>,
    life: Mutex<Life>,
    /// The group of its processes, once its cores have been limited.
    cores: Mutex<Option<Cgroup>>,
    memory_poll: Duration,
    failed_rewrites_taken: Mutex<usize>,
    yard: Arc<Yard>,
}

#[derive(Default)]
struct Life {
    /// The latest process, which may have ended.
    process: Option<Child>,
    /// Its usage when last seen running.
    usage: Usage,
    earlier_usage: Usage,
    peak: Option<PeakWatch>,
}

impl Life {
    /// A child is reaped only here, so its id cannot pass to a stranger while the lock is held.
    fn running_pid(&mut self) -> Option<u32> {
        let process = self.process.as_mut()?;
        if let Some(usage) = Usage::of(process.id()).filter(|_| is_running(process)) {
            // A process that has only just been started can still show the peak of the one that started it,
            // so an earlier reading of that does not count.
            self.usage =
                Usage { cpu_seconds: usage.cpu_seconds.max(self.usage.cpu_seconds), ..usage };
        }
        let watched_bytes = self.peak.as_ref().map_or(0, PeakWatch::bytes);
        self.usage.peak_rss_bytes = self.usage.peak_rss_bytes.max(watched_bytes);
        is_running(process).then(|| process.id())
    }
}

fn is_running(process: &mut Child) -> bool {
    matches!(process.try_wait(), Ok(None))
}

impl Node {
    pub(super) fn new(
        index: usize,
        mut config: NodeConfig,
        rig: &RigConfig,
        yard: Arc<Yard>,
        proxy: &Proxy,
    ) -> Result<Node> {
        ensure!(index < MOST_NODES, "a rig has at most {MOST_NODES} nodes");
        let dir = config.dir.clone().unwrap_or_else(|| yard.dir().join(format!("node-{index}")));
        fs::create_dir_all(&dir)?;
        let (site, address, way_in) = match &rig.elsewhere {
            Some(there) => {
                (there.host(index).into(), there.address(index), there.proxy_port(index))
            }
            None => (
                config.site.clone().unwrap_or_else(|| format!("shed-{}", index % rig.sites.max(1))),
                config.listen.unwrap_or(yard.address(FIRST_PORT + index as u16)).to_string(),
                yard.address(0),
            ),
        };
        let store_endpoint = if config.tls || rig.profile.connections.is_some() {
            let (endpoint, certificate) = proxy.open_tls_port_at(way_in, Some(index), &site)?;
            let trusted = dir.join("store.pem");
            fs::write(&trusted, certificate)?;
            config = config.env("SSL_CERT_FILE", &trusted.to_string_lossy());
            endpoint
        } else {
            proxy.open_port_at(way_in, Some(index), &site)?
        };
        Ok(Node {
            index,
            address,
            cage: config.caged.then(|| Cage::new(&dir, &store_endpoint)).transpose()?,
            store_endpoint,
            clock: config.clock.map(|time| Clock::new(&dir, time)).transpose()?,
            life: Mutex::default(),
            cores: Mutex::default(),
            memory_poll: rig.memory_poll,
            failed_rewrites_taken: Mutex::default(),
            site,
            binary: Mutex::new(rig.elsewhere.is_none().then(|| rig.binary.clone())),
            config,
            dir,
            yard,
        })
    }

    /// Its number, by which the proxy knows it too.
    pub fn index(&self) -> usize {
        self.index
    }

    /// How it is started.
    pub fn config(&self) -> &NodeConfig {
        &self.config
    }

    /// Its site.
    pub fn site(&self) -> &str {
        &self.site
    }

    /// The base URL of its HTTP interface.
    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Its `--pg-listen`, if it was started with [`NodeConfig::postgres`].
    pub fn postgres_address(&self) -> Option<SocketAddr> {
        self.config.postgres.then(|| self.yard.address(FIRST_POSTGRES_PORT + self.index as u16))
    }

    /// A client that talks to this node alone.
    pub fn client(&self) -> Client {
        Client::new([self.url()])
    }

    /// Its `--cache-dir`, for a test to empty or corrupt.
    pub fn cache_dir(&self) -> PathBuf {
        self.dir.join("cache")
    }

    /// The last lines that its processes have printed.
    pub fn log_tail(&self, lines: usize) -> String {
        tail(&self.log_path(), lines)
    }

    /// What its processes have logged of optional rewrites that failed, since this was last called.
    /// The log is read, and not the metric, so that a process that was killed counts too.
    pub fn take_failed_rewrites(&self) -> Vec<String> {
        let (log, mut taken) =
            (fs::read(self.log_path()).unwrap_or_default(), self.failed_rewrites_taken.lock());
        let log = String::from_utf8_lossy(&log);
        let lines = log.lines().filter(|line| line.contains("an optional rewrite failed"));
        let lines: Vec<_> = lines.skip(*taken).map(str::to_owned).collect();
        *taken += lines.len();
        lines
    }

    fn log_path(&self) -> PathBuf {
        self.dir.join("log")
    }

    /// The id of its process, if one is running or paused.
    pub fn pid(&self) -> Option<u32> {
        self.life.lock().running_pid()
    }

    /// Whether its process is known to have ended.
    pub fn has_ended(&self) -> bool {
        self.binary.lock().is_some() && self.pid().is_none()
    }

    /// What all its processes have used.
    pub fn usage(&self) -> Usage {
        let mut life = self.life.lock();
        life.running_pid();
        life.earlier_usage.followed_by(life.usage)
    }

    /// Replaces its program, as an upgrade does. A process that is running is not affected.
    pub fn install(&self, binary: impl Into<PathBuf>) {
        *self.binary.lock() = Some(binary.into());
    }

    /// Starts a process, without waiting for it to serve.
    pub fn launch(&self) -> Result<()> {
        let Some(binary) = self.binary.lock().clone() else { return Ok(()) };
        let mut life = self.life.lock();
        ensure!(life.running_pid().is_none(), "node {} is already running", self.index);
        // The rig's settings go in the environment, where a flag of the same name overrides them.
        let mut command = Command::new(binary);
        command
            .arg("node")
            .args(&self.config.args)
            .env("APIARY_BUCKET", format!("s3://{BUCKET}/{PREFIX}"))
            .env("APIARY_LISTEN", &self.address)
            .env("APIARY_SITE", &self.site)
            .env("APIARY_CACHE_DIR", self.cache_dir())
            .envs(self.postgres_address().map(|address| ("APIARY_PG_LISTEN", address.to_string())))
            .envs(s3_env(&self.store_endpoint))
            .envs(self.config.env.iter().cloned());
        if let Some(clock) = &self.clock {
            clock.apply_to(&mut command);
        }
        if let Some(cage) = &self.cage {
            cage.apply_to(&mut command);
            let libraries = self.clock.iter().map(|clock| &clock.library).chain([&cage.library]);
            command.env("LD_PRELOAD", std::env::join_paths(libraries)?);
        }
        let process = self.yard.spawn(&mut command, &self.log_path())?;
        let pid = process.id();
        *life = Life {
            peak: Some(PeakWatch::start(
                process.id(),
                self.memory_poll * (1 + self.index as u32 / 4),
            )),
            process: Some(process),
            usage: Usage::default(),
            earlier_usage: life.earlier_usage.followed_by(life.usage),
        };
        self.cores.lock().iter().try_for_each(|group| group.admit(pid))
    }

    /// Waits until it serves. Fails, quoting its log, if it ends first or takes too long.
    pub async fn ready(&self) -> Result<()> {
        let (started, client) = (Instant::now(), self.client());
        while !self.has_ended() && started.elapsed() < START_LIMIT {
            if client.is_healthy().await {
                let clock = self.clock.as_ref().zip(self.pid());
                return clock.map_or(Ok(()), |(clock, pid)| clock.check_in_use_by(pid));
            }
            tokio::time::sleep(POLL.max(started.elapsed() / 20)).await;
        }
        bail!("node {} did not start:\n{}", self.index, self.log_tail(20))
    }

    /// Kills it if it is running, starts it again and waits until it serves.
    pub async fn restart(&self) -> Result<()> {
        self.kill();
        self.launch()?;
        self.ready().await
    }

    /// Sends SIGKILL, and returns once the process is gone.
    pub fn kill(&self) {
        // A worker that is paused could not see its node die.
        let worker = self.query_worker().and_then(|pid| Pid::from_raw(pid as i32));
        self.signal(Signal::KILL);
        worker.map(|worker| kill_process(worker, Signal::KILL));
        if let Some(process) = &mut self.life.lock().process {
            let _ = process.wait();
        }
    }

    /// The id of the process that runs its statements, if one is running.
    pub fn query_worker(&self) -> Option<u32> {
        worker_of(self.pid()?)
    }

    /// The lines of its log that tell of a worker that has crashed, or that the kernel has killed.
    pub fn worker_crashes(&self) -> Vec<String> {
        self.log_lines_with(&["it has crashed with", "it was killed", "it ended with"])
    }

    /// The lines of its log that have any of these `phrases`.
    pub fn log_lines_with(&self, phrases: &[&str]) -> Vec<String> {
        let log = fs::read(self.log_path()).unwrap_or_default();
        let has_one = |line: &&str| phrases.iter().any(|it| line.contains(it));
        String::from_utf8_lossy(&log).lines().filter(has_one).map(str::to_owned).collect()
    }

    /// Gives it and its query worker so many `cores` between them, also after a restart. None lifts the
    /// limit. It fails on a machine that allows no [`Cgroup`].
    pub fn limit_cores(&self, cores: Option<f64>) -> Result<()> {
        let (pid, mut group) = (self.pid(), self.cores.lock());
        if group.is_none() && cores.is_some() {
            let new = Cgroup::create("cpu", &format!("{}-{}", std::process::id(), self.address))?;
            new.set_cores(cores)?;
            pid.iter().try_for_each(|&pid| new.admit(pid))?;
            *group = Some(new);
        }
        group.iter().try_for_each(|group| group.set_cores(cores))
    }

    /// Holds its process, its query worker and any that they start to these `cores`.
    pub fn pin_to(&self, cores: &[usize]) -> Result<()> {
        let cores = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
        for pid in self.pid().into_iter().chain(self.query_worker()) {
            let mut taskset = Command::new("taskset");
            taskset.args(["--all-tasks", "--cpu-list", "--pid", &cores, &pid.to_string()]);
            // `taskset` gives up at a thread that ends meanwhile.
            let is_pinned = (0..10).any(|_| taskset.output().is_ok_and(|it| it.status.success()));
            ensure!(is_pinned || Usage::of(pid).is_none(), "{taskset:?} fails");
        }
        Ok(())
    }

    /// Sends a signal to that process alone. Says whether there was one.
    pub fn signal_query_worker(&self, signal: Signal) -> bool {
        let worker = self.query_worker().and_then(|pid| Pid::from_raw(pid as i32));
        worker.is_some_and(|worker| kill_process(worker, signal).is_ok())
    }

    /// The process in which it is running a task in quarantine, if there is one.
    pub fn quarantine(&self) -> Option<u32> {
        let parent = format!("\nPPid:\t{}\n", self.pid()?);
        let read =
            |pid, file| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
        let entries = fs::read_dir("/proc").ok()?.flatten();
        let mut pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        pids.find(|&pid| {
            read(pid, "status").contains(&parent) && read(pid, "cmdline").contains("run-task")
        })
    }

    /// Sends SIGKILL to the process that runs its tasks, as a task that crashes would: its
    /// quarantine if it has one, or else the node itself. Says whether it was the node.
    pub fn kill_worker(&self) -> bool {
        let quarantine = self.quarantine().and_then(|pid| Pid::from_raw(pid as i32));
        match quarantine {
            Some(pid) => drop(kill_process(pid, Signal::KILL)),
            None => self.kill(),
        }
        quarantine.is_none()
    }

    /// Sends SIGTERM. [`Node::exited`] tells how it ended.
    pub fn terminate(&self) {
        self.signal(Signal::TERM);
    }

    /// Freezes the node and its query worker with SIGSTOP. Its connections stay open and its clocks run on.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
        self.signal_query_worker(Signal::STOP);
    }

    /// Wakes a paused process.
    pub fn resume(&self) {
        self.signal_query_worker(Signal::CONT);
        self.signal(Signal::CONT);
    }

    /// Waits for its process to end.
    pub async fn exited(&self) -> Result<ExitStatus> {
        while self.pid().is_some() {
            tokio::time::sleep(POLL).await;
        }
        Ok(self.life.lock().process.as_mut().context("the node was never launched")?.wait()?)
    }

    /// Makes its wall clock jump. The node must have been given a [`NodeConfig::clock`].
    pub fn set_clock(&self, time: DateTime<Utc>) -> Result<()> {
        self.clock.as_ref().context("the node was started on the true clock")?.set(time)
    }

    /// Its cage. The node must have been started [`NodeConfig::caged`].
    pub fn cage(&self) -> Result<&Cage> {
        self.cage.as_ref().context("the node was started without a cage")
    }

    pub(super) fn signal(&self, signal: Signal) {
        let mut life = self.life.lock();
        if let Some(pid) = life.running_pid().and_then(|pid| Pid::from_raw(pid as i32)) {
            let _ = kill_process(pid, signal);
        }
    }
}
