//! One node, from its start to its leaving.
//!
//! A node listens at once, and until it can serve it answers 503 and says why. It reads the
//! bucket's settings and probes the store, for as long as that is merely away; joins the swarm; and
//! serves until it is told to stop. Then it hands back its tasks, finishes the requests in hand and
//! leaves. Nothing depends on that ending: a node that is killed instead is fenced by the others,
//! which only takes longer.
//!
//! Heartbeats, commits and sockets run on a small runtime that is given no heavy work. Decoding and encoding
//! run on the threads of [`Compute`], and queries in a [`worker`] process, so they cannot cost a node its lease.

mod acknowledged;
mod alerts;
pub mod doctor;
pub(crate) mod expected;
pub mod forward;
pub(crate) mod gate;
mod host;
mod http;
mod ingest;
mod loaded;
mod manifests;
mod memory;
mod metrics;
mod mount;
mod options;
mod postgres;
pub mod quarantine;
#[expect(clippy::module_inception, reason = "it is the part of the server that listens")]
mod server;
mod spill;
mod tls;
mod two_winners;
mod upgrade;
pub mod worker;

use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_bucket::{Bucket, Env};
use apiary_query::distributed::scanning_nodes;
use apiary_query::{Compute, Engine, Packer};
use apiary_swarm::jobs::Jobs;
use apiary_swarm::{Build, Member, MemberConfig};
use apiary_table::Tables;
use apiary_upkeep::{
    Collector, Compactor, KeyIndexer, Merger, OnCall, Retention, Upkeep, UpkeepTask,
};
use futures::future::OptionFuture;
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpListener;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::EnvFilter;

use self::gate::{Exposure, Gate};
use self::ingest::Ingest;
use self::memory::Memory;
use self::mount::BucketDir;
pub use self::options::Options;
use self::spill::SpillDir;
use crate::allocator::{self, Role};
use crate::settings::{self, SettingsChain};

/// What a node logs before the address that it serves on.
pub(crate) const LISTENING_ON: &str = "listening on ";
/// What it logs once it serves.
pub(crate) const SERVING: &str = "ready to serve";

/// Two, so that one long poll (a TLS handshake, a large ledger entry) holds nothing else up.
const COORDINATION_THREADS: usize = 2;
/// For a directory bucket's files and for writing Parquet. They are started on demand and end when
/// idle, so that a thousand nodes fit on one machine.
const MOST_BLOCKING_THREADS: usize = 16;
/// The allocator keeps megabytes for each thread that has written Parquet, until the thread ends.
/// Idle threads take work in turn, so with a longer limit even a trickle keeps them all alive.
const BLOCKING_IDLE_LIMIT: Duration = Duration::from_millis(10);
/// Statements and plans are also dropped here, which recurses as deep as they are nested. Only the
/// pages that are touched cost memory.
const STACK_BYTES: usize = 64 << 20;

const FIRST_PROBE_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PROBE_PAUSE: Duration = Duration::from_secs(8);
/// A node that calls itself healthy should be in the roster, which takes a crowd as long as listings
/// are stale. It can serve without, so it does not wait for ever.
const JOIN_LIMIT: Duration = Duration::from_secs(30);
/// Together less than the 30 s after which service managers tend to kill.
const DRAIN_LIMIT: Duration = Duration::from_secs(10);
const LEAVE_LIMIT: Duration = Duration::from_secs(10);
/// How much longer a node that has closed its lease tries to tell the roster, as hundreds may be doing.
const ROSTER_LIMIT: Duration = Duration::from_secs(5);

/// The parts of a node that serves.
struct Node {
    member: Member,
    gate: Gate,
    tables: Tables,
    engine: Engine,
    jobs: Jobs,
    compute: Compute,
    memory: Arc<Memory>,
    ingest: Ingest,
    merger: Merger,
    packer: Arc<Packer>,
    upkeep: Mutex<Option<Upkeep>>,
}

/// Ends the worker when it is dropped, so that the worker does not take its node for killed.
struct StopWorker(Arc<worker::Launcher>);

impl Drop for StopWorker {
    fn drop(&mut self) {
        self.0.stop();
    }
}

impl Node {
    fn env(&self) -> &Env {
        self.member.bucket().env()
    }
}

/// The node if it serves, or else why it does not.
type Readiness = RwLock<Result<Arc<Node>, String>>;

/// Runs a node until it is told to stop, or finds that it can never serve.
pub fn run(options: Options, build: Build) -> Result<()> {
    options.check_memory()?;
    crate::last_words::in_node();
    allocator::return_memory_promptly();
    allocator::keep_within(options.memory.max(options::LEAST_MEMORY_BYTES), Role::Node);
    start_logging();
    let runtime = coordination_runtime()?;
    let outcome = runtime.block_on(live(&options, build));
    // A thread that is stuck on a stalled disk is not waited for.
    runtime.shutdown_background();
    match outcome? {
        Ending::Stopped => Ok(()),
        Ending::StartAgain => {
            let mut again = std::process::Command::new(std::env::current_exe()?);
            Err(again.args(std::env::args_os().skip(1)).exec()).context("cannot start again")
        }
    }
}

fn start_logging() {
    let asked = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into());
    // These quote statements, which may have the address of a webhook.
    let silenced = ["sqlparser::parser=off", "sqlparser::dialect=off"];
    let silenced = silenced.map(|it| it.parse().expect("directives are constants"));
    tracing_subscriber::fmt()
        .with_env_filter(silenced.into_iter().fold(asked, EnvFilter::add_directive))
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .with_target(false)
        .log_internal_errors(false) // A full disk or a closed pipe must not end the node.
        .init();
}

fn coordination_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(COORDINATION_THREADS)
        .max_blocking_threads(MOST_BLOCKING_THREADS)
        .thread_keep_alive(BLOCKING_IDLE_LIMIT)
        .thread_name("coordination")
        .thread_stack_size(STACK_BYTES)
        .on_thread_park(allocator::collect_thread)
        .enable_all()
        .build()
}

/// What is to happen after a node's life.
enum Ending {
    Stopped,
    /// The process is replaced by a fresh one, since nothing in its memory can be trusted.
    StartAgain,
}

async fn live(options: &Options, build: Build) -> Result<Ending> {
    let env = Env::system();
    let mut stop = Stop::new(options.leave_with_stdin)?;
    let directory = BucketDir::of(options.bucket.parse()?, options.cache_dir.as_deref());
    let tls = options.tls.acceptor()?;
    let listener = listen(&options.listen).await?;
    let scheme = if tls.is_some() { "https" } else { "http" };
    let address = listener.local_addr()?;
    tracing::info!("{LISTENING_ON}{scheme}://{address}");
    let pg_listener = OptionFuture::from(options.pg_listen.as_deref().map(listen));
    let pg_listener = pg_listener.await.transpose()?;
    let pg_address = pg_listener.as_ref().map(TcpListener::local_addr).transpose()?;
    if let Some(address) = pg_address {
        tracing::info!("Postgres clients can connect to postgresql://{address}/apiary");
    }
    let exposure = Exposure::of(pg_address.into_iter().chain([listener.local_addr()?]));
    if exposure == Exposure::Network && tls.is_none() {
        tracing::warn!("without --tls-cert, tokens and rows cross the network in the clear");
    }

    let readiness = Arc::new(Readiness::new(Err("the node is checking its store".to_owned())));
    let draining = CancellationToken::new();
    let router =
        http::router(readiness.clone(), Exposure::of([listener.local_addr()?]), env.clone());
    let server = env.spawn(server::serve(
        listener,
        tls.clone(),
        router,
        options.memory,
        env.clone(),
        draining.clone(),
    ));
    let pg_server = OptionFuture::from(pg_listener.map(|listener| {
        env.spawn(postgres::serve(listener, tls, readiness.clone(), env.clone(), draining.clone()))
    }));

    let needs_tokens = exposure == Exposure::Network && !options.no_auth;
    let open = async {
        let bucket = wait_for_store(&env, &readiness, || async {
            if let Some(expected) = &options.bucket_id {
                return expected.open(&options.bucket, &env).await;
            }
            if let Some(directory) = &directory {
                directory.check_is_mounted(&env).await?;
            }
            Ok(Bucket::open(&options.bucket, env.clone())?)
        });
        let bucket = bucket.await?;
        tracing::info!("the data is in {}", bucket.address());
        let settings = check_bucket(&bucket, needs_tokens, &readiness).await?;
        if let Some(directory) = &directory {
            directory.remember(&env).await;
        }
        anyhow::Ok((bucket, settings))
    };
    let (bucket, settings) = tokio::select! {
        biased;
        () = stop.requested() => return Ok(Ending::Stopped),
        opened = open => opened?,
    };
    let spill_dir = match &options.cache_dir {
        Some(cache_dir) => SpillDir::claim(cache_dir, &env).await,
        None => None,
    };
    let (node, worker) = assemble(bucket, settings, options, build, spill_dir.as_ref())?;
    let node = Arc::new(node);
    // It is dropped before the node, or the worker would see its connection close and report a crash.
    let _worker = worker;
    let _renumbering = spill_dir.as_ref().map(|dir| dir.follow_renumbering(&node.member));
    let _describing = host::describe(&node.member, options, scheme, address);
    let alerts =
        (!options.no_upkeep).then(|| alerts::start(node.tables.clone(), node.engine.clone()));
    *readiness.write() = Err("the node is joining the swarm".to_owned());
    let notes = (options.cache_dir.as_ref().zip(spill_dir.as_ref()))
        .map(|(dir, spill)| acknowledged::Notes::new(dir, spill.cache_id, node.tables.clone()));
    let mut verifying = notes.clone().map(|notes| env.spawn(notes.verify()));
    let _keeping_manifests = (options.cache_dir.as_ref().zip(spill_dir.as_ref()))
        .map(|(dir, spill)| manifests::keep(dir, spill.cache_id, node.tables.clone()));
    let _noting = notes.map(acknowledged::Notes::keep);
    let is_ready =
        async { tokio::join!(node.member.joined(), OptionFuture::from(verifying.as_mut())) };
    tokio::select! {
        biased;
        () = stop.requested() => {}
        _ = env.timeout(JOIN_LIMIT, is_ready) => {
            *readiness.write() = Ok(node.clone());
            tracing::info!(node = %node.member.lease().node(), site = options.site, %build, "{SERVING}");
            tokio::select! {
                biased;
                () = stop.requested() => {}
                // Without leaving, which would write to a bucket that this node does not understand.
                too_old = node.gate.follow_settings() => return Err(too_old.into()),
                () = two_winners::watch(&node) => {
                    tracing::warn!("writing may go on, so starting again");
                    node.env().timeout(LEAVE_LIMIT, node.member.leave()).await;
                    return Ok(Ending::StartAgain);
                }
                () = node.member.bucket().until_away_and_back() => {
                    tracing::warn!("the bucket is back, so starting again");
                    return Ok(Ending::StartAgain);
                }
            }
        }
    }

    tracing::info!("leaving");
    *readiness.write() = Err("the node is leaving".to_owned());
    draining.cancel();
    drop(alerts);
    let leave = async {
        node.upkeep.lock().take();
        let drain = async { tokio::join!(server, pg_server, node.jobs.hand_back()) };
        if env.timeout(DRAIN_LIMIT, drain).await.is_none() {
            tracing::warn!("cut off the requests that were still running");
        }
        let mut leave = std::pin::pin!(node.member.leave());
        let mut left = env.timeout(LEAVE_LIMIT, &mut leave).await;
        if left.is_none() && node.member.lease().is_lost() {
            left = env.timeout(ROSTER_LIMIT, leave).await;
        }
        match left {
            Some(()) => tracing::info!("left"),
            None if node.member.lease().is_lost() => {
                tracing::info!("left, and other nodes will enter that in the roster");
            }
            None => tracing::warn!("the store is away, so other nodes will have to fence this one"),
        }
    };
    tokio::select! {
        biased;
        () = leave => {}
        () = stop.signalled() => tracing::warn!("told again to stop, so stopping at once"),
    }
    Ok(Ending::Stopped)
}

async fn listen(address: &str) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

/// Makes sure that this node can run on `bucket`, and writes nothing there until it knows the format.
async fn check_bucket(
    bucket: &Bucket,
    needs_tokens: bool,
    readiness: &Readiness,
) -> Result<SettingsChain> {
    let settings = SettingsChain::new(bucket);
    let found = wait_for_store(bucket.env(), readiness, || settings.read()).await?;
    ensure!(
        found.settings.requires_tokens() || !needs_tokens,
        "other machines could reach this node, and the bucket has no tokens: make one with \
         `apiary token create`, or give --no-auth to let anybody do anything"
    );
    upgrade::wait_for_format(bucket, &settings, readiness).await?;
    wait_for_store(bucket.env(), readiness, || async {
        bucket.probe().await?;
        settings.check_against_floor().await?;
        settings.record_format().await?;
        // Nothing that this node stores may pass for something from before time was measured.
        Ok(bucket.record_measured_time().await?)
    })
    .await?;
    Ok(settings)
}

/// Repeats `attempt` until the store answers. Fails on an answer that waiting will not change.
async fn wait_for_store<T, F: Future<Output = settings::Result<T>>>(
    env: &Env,
    readiness: &Readiness,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let mut pause = FIRST_PROBE_PAUSE;
    loop {
        match attempt().await {
            Err(settings::Error::Store(error)) if error.is_transient() => {
                tracing::warn!("waiting, because {error} (if this lasts, run `apiary doctor`)");
                *readiness.write() = Err(format!("the node is waiting, because {error}"));
            }
            outcome => return Ok(outcome?),
        }
        env.sleep(env.jitter(pause)).await;
        pause = (pause * 2).min(LONGEST_PROBE_PAUSE);
    }
}

fn assemble(
    bucket: Bucket,
    settings: SettingsChain,
    options: &Options,
    build: Build,
    spill_dir: Option<&SpillDir>,
) -> Result<(Node, StopWorker)> {
    let compute = Compute::for_formats(options.threads(), allocator::collect_thread)?;
    let identity = MemberConfig { site: options.site.clone(), heartbeat: options.heartbeat };
    let member =
        Member::join_with(bucket.clone(), identity, build, spill_dir.map(|dir| dir.cache_id));
    let tables = Tables::new(member.clone());
    let budget = Arc::new(apiary_table::Memory::new(options.memory));
    let for_worker = worker::Settings {
        memory_bytes: options.memory,
        threads: options.threads(),
        bucket: options.bucket.clone(),
        cache_bytes: options.cache_size as u64,
        spill_dir: spill_dir.map(|dir| dir.path.join("worker")),
        cache_dir: spill_dir.map(|dir| dir.cache_path.clone()),
    };
    let launcher = Arc::new(worker::Launcher::new(for_worker, Arc::clone(&budget)));
    let engine = Engine::start(tables.clone(), bucket.clone(), budget, launcher.clone())
        .keeping(options.keep_partials)
        .sharing_rewrites_above(options.share_rewrites_above);
    let merging_bytes = memory::for_merges(tables.memory()) as u64;
    let merger = Merger::new(tables.clone(), bucket.clone(), merging_bytes, options.threads());
    let packer = engine.packer();
    let runner = (!options.no_upkeep).then(|| packer.runner(merger.clone()));
    let quarantine = Arc::new(quarantine::Child {
        memory_bytes: options.memory,
        threads: options.threads(),
        bucket: options.bucket.clone(),
        spill_dir: spill_dir.map(|dir| dir.path.join("quarantine")),
    });
    let (engine, jobs) = engine.in_swarm(member.clone(), options.spread, quarantine, runner);
    let memory = Arc::new(Memory::new(tables.memory().clone()));
    let ingest = Ingest::new(
        tables.clone(),
        engine.clone(),
        merger.clone(),
        bucket.env().clone(),
        compute.clone(),
        memory.clone(),
        options.threads(),
    );

    let compactor = Compactor::new(member.clone(), merger.clone(), jobs.clone());
    let packer = Arc::new(packer.beside(&compactor));
    let upkeep_tasks: Vec<Arc<dyn UpkeepTask>> = vec![
        Arc::new(compactor),
        Arc::new(Retention::new(tables.clone(), bucket).aggregating_with(Arc::new(engine.clone()))),
        Arc::new(Collector(tables.clone())),
        Arc::new(KeyIndexer(tables.clone())),
        Arc::new(OnCall::new(member.clone(), tables.clone(), scanning_nodes)),
        packer.clone(),
        Arc::new(engine.partials().expiry(tables.clone())),
    ];
    let upkeep = (!options.no_upkeep).then(|| {
        Upkeep::start(member.clone(), tables.clone(), upkeep_tasks)
            .sweeping(member.clone(), options.sweep)
    });
    let node = Node {
        gate: Gate::new(settings, member.clone(), options.no_auth),
        member,
        tables,
        engine,
        compute,
        memory,
        ingest,
        merger,
        packer,
        jobs,
        upkeep: Mutex::new(upkeep),
    };
    Ok((node, StopWorker(launcher)))
}

/// The ways in which a node is told to stop.
struct Stop {
    terminate: Signal,
    interrupt: Signal,
    stdin_closed: CancellationToken,
}

impl Stop {
    fn new(with_stdin: bool) -> Result<Stop> {
        let stdin_closed = CancellationToken::new();
        if with_stdin {
            let closed = stdin_closed.clone();
            std::thread::spawn(move || {
                let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
                closed.cancel();
            });
        }
        let terminate = signal(SignalKind::terminate())?;
        Ok(Stop { terminate, interrupt: signal(SignalKind::interrupt())?, stdin_closed })
    }

    async fn requested(&mut self) {
        self.stdin_closed.clone().run_until_cancelled(self.signalled()).await;
    }

    async fn signalled(&mut self) {
        tokio::select! {
            biased;
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}
