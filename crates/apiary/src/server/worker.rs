//! The process that plans and runs a node's statements: starting it, its life, and learning why it ended.
//!
//! What the two say to each other is in [`apiary_query::worker`]. They say it over a socket, which is the worker's
//! standard input. The worker ends when that is closed, so it never outlives its node.

use std::io::{self, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;

use anyhow::Result;
use apiary_bucket::{Bucket, Env};
use apiary_query::worker::{self, Death, Process, Retirement};
use apiary_query::{Compute, Config, DiskCache};
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, Signal, setrlimit};
use tokio::sync::oneshot;

use crate::allocator::{self, Role};
use crate::formats::decode::child::own_program;
use crate::last_words;

/// The hidden subcommand that runs [`main`].
pub const SUBCOMMAND: &str = "query-worker";

/// Enough for a whole piece of an answer, where the system allows it.
const SOCKET_BUFFER_BYTES: usize = 1 << 20;

const NODE_NEEDED_ROOM: &str = "the node needed its memory to stay within --memory";

/// What the worker is told of its node. The store's settings are in the environment.
#[derive(Debug, clap::Args)]
pub struct Settings {
    pub(super) memory_bytes: usize,
    pub(super) threads: usize,
    pub(super) bucket: String,
    pub(super) cache_bytes: u64,
    /// The worker's own. Neither directory is given if the node has no disk.
    pub(super) spill_dir: Option<PathBuf>,
    pub(super) cache_dir: Option<PathBuf>,
}

/// Starts a node's workers, one after another.
pub(super) struct Launcher {
    settings: Settings,
    memory: Arc<apiary_table::Memory>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    child: Option<Child>,
    /// Set if the node has killed that child.
    why_killed: Option<String>,
    is_stopped: bool,
}

impl Launcher {
    pub(super) fn new(settings: Settings, memory: Arc<apiary_table::Memory>) -> Launcher {
        Launcher { settings, memory, state: Arc::default() }
    }

    /// Ends the worker, and starts no other.
    pub(super) fn stop(&self) {
        let mut state = self.state.lock();
        state.is_stopped = true;
        if let Some(mut child) = state.child.take() {
            allocator::forget_worker();
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}

impl worker::Launcher for Launcher {
    fn launch(&self) -> io::Result<Option<Process>> {
        let mut state = self.state.lock();
        if state.is_stopped {
            return Ok(None);
        }
        let Settings { memory_bytes, threads, bucket, cache_bytes, spill_dir, cache_dir } =
            &self.settings;
        let (ours, theirs) = UnixStream::pair()?;
        let (replies, calls) = for_tokio(ours)?.into_split();
        let mut child = Command::new(own_program()?)
            .arg0("apiary")
            .args([SUBCOMMAND, "--", &memory_bytes.to_string(), &threads.to_string()])
            .args([bucket, &cache_bytes.to_string()])
            .args(spill_dir.iter().chain(cache_dir))
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::piped())
            .spawn()?;
        self.memory.share_with_process(child.id());
        allocator::share_with_process(child.id());
        let mut output = child.stdout.take().expect("it is piped");
        state.child = Some(child);

        let state = Arc::clone(&self.state);
        let kill = Box::new(move |why| {
            let mut state = state.lock();
            state.why_killed =
                state.child.as_mut().and_then(|child| child.kill().ok()).map(|()| why);
        });
        let (state, (died, death)) = (Arc::clone(&self.state), oneshot::channel());
        std::thread::Builder::new().name("worker-watch".into()).spawn(move || {
            let mut words = Vec::new();
            output.read_to_end(&mut words).ok();
            let (child, why_killed) = {
                let mut state = state.lock();
                let for_room = allocator::forget_worker().then(|| NODE_NEEDED_ROOM.to_owned());
                (state.child.take(), state.why_killed.take().or(for_room))
            };
            if let Some(Ok(status)) = child.map(|mut child| child.wait()) {
                died.send(explain(status, &words, why_killed)).ok();
            }
        })?;
        let stopped = |_| Death { cause: "the node is stopping".into(), culprit: None };
        let death = death.map(move |death| death.unwrap_or_else(stopped)).boxed();
        Ok(Some(Process { replies: Box::new(replies), calls: Box::new(calls), death, kill }))
    }
}

fn for_tokio(socket: UnixStream) -> io::Result<tokio::net::UnixStream> {
    socket2::SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES).ok();
    socket.set_nonblocking(true)?;
    tokio::net::UnixStream::from_std(socket)
}

/// Also logs it.
fn explain(status: ExitStatus, words: &[u8], why_killed: Option<String>) -> Death {
    let known = last_words::parse(words).or(why_killed.map(|why| (why, None)));
    let (cause, culprit) = known.unwrap_or_else(|| match status.signal() {
        Some(signal) if signal == Signal::KILL.as_raw() => {
            ("it was killed, most likely by the kernel for want of memory".into(), None)
        }
        _ => (format!("it ended with {status}"), None),
    });
    tracing::warn!(?culprit, "the query worker has ended, and another is starting: {cause}");
    Death { cause, culprit }
}

/// The worker's whole life.
pub fn main(settings: Settings) -> Result<()> {
    let Settings { memory_bytes, threads, bucket, cache_bytes, spill_dir, cache_dir } = settings;
    let node = std::os::unix::process::parent_id();
    last_words::in_worker();
    allocator::return_memory_promptly();
    allocator::share_with_process(node);
    allocator::keep_within(memory_bytes.max(super::options::LEAST_MEMORY_BYTES), Role::Worker);
    // If the machine runs out of memory, Linux is to kill this process and not the node.
    std::fs::write("/proc/self/oom_score_adj", "1000").ok();
    std::fs::write("/proc/self/comm", "apiary-worker").ok();
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).ok();
    super::start_logging();
    // With `RUST_BACKTRACE` set, the usual report takes a third of a small node for good.
    std::panic::set_hook(Box::new(|panic| tracing::error!("a query thread {panic}")));

    // What a worker that died has left behind. The disk may be stalled, and files that are in use come to no harm.
    if let Some(dir) = spill_dir.clone() {
        std::thread::spawn(|| std::fs::remove_dir_all(dir));
    }
    let disk_cache = cache_dir.map(|dir| DiskCache { dir, size_bytes: cache_bytes });
    let config = Config {
        memory_bytes: memory_bytes as u64,
        spill_dir,
        disk_cache,
        trim_heap: allocator::trim,
    };
    let runtime = super::coordination_runtime()?;
    let retirement = runtime.block_on(async {
        let socket = for_tokio(io::stdin().as_fd().try_clone_to_owned()?.into())?;
        let bucket = Bucket::open(&bucket, Env::system())?.urgent();
        let compute = Compute::for_queries(threads, allocator::collect_thread)?;
        let in_use = allocator::in_use::bytes;
        anyhow::Ok(
            apiary_query::serve_as_worker(socket, node, bucket, compute, config, in_use).await?,
        )
    });
    match retirement {
        Ok(retirement) => {
            if retirement == Retirement::NodeHasGone {
                tracing::error!("the query worker is ending, because {retirement}");
            }
            last_words::exit(format_args!("{retirement}"), None, 0)
        }
        Err(error) => last_words::exit(format_args!("{error:#}"), None, 1),
    }
}
