//! `apiary forward`: a client of the swarm that takes writes as a node does, and keeps them until a node has them.
//!
//! The queue and its promises are in [`apiary_forward`]. Here it is given a real disk, clock and network. Senders come
//! in by [the door](super::http::forward), one thread adds their batches to the spool, and another drains it.

pub(super) mod batches;
mod link;

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_bucket::Env;
use apiary_forward::{Clock, Directory, Packed, Reading, Refusal, Spool};
use clap::builder::BoolishValueParser;
use parking_lot::Mutex;
use reqwest::Url;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use self::link::Link;
use super::gate::Exposure;
use super::options::parse_name;
use super::tls::Tls;
use super::{DRAIN_LIMIT, LISTENING_ON, Stop, host, http, server};
use crate::cli::client::{Credentials, Uplink, parse_url};
use crate::{allocator, size};

/// What the process stays within, however large its backlog.
pub(super) const MEMORY_BYTES: usize = 64 << 20;
/// The part of it by which the number of connections is reckoned.
const CONNECTIONS_MEMORY_BYTES: usize = MEMORY_BYTES / 2;
const LEAST_SPOOL_BYTES: usize = 64 << 10;

/// How to run a forwarder.
#[derive(Debug, clap::Args)]
#[group(id = "forward")]
#[command(after_help = "Senders must show the forwarder's own token, if it has one.")]
pub struct Options {
    /// Where to take writes. Port 0 takes any free port, and logs it.
    #[arg(long, env = "APIARY_LISTEN", value_name = "ADDR", default_value = "127.0.0.1:8086")]
    listen: String,

    /// Where to keep them. It holds the only copy of a reading until the swarm has it.
    #[arg(long, env = "APIARY_SPOOL", value_name = "DIR")]
    spool: PathBuf,

    /// The most to keep there. Beyond it new batches are refused.
    #[arg(long, env = "APIARY_SPOOL_SIZE", value_name = "SIZE", default_value = "2GiB")]
    #[arg(value_parser = size::parse)]
    spool_size: usize,

    /// The nodes to send them to, with commas between.
    #[arg(long, env = "APIARY_TO", value_name = "URL", required = true)]
    #[arg(value_delimiter = ',', value_parser = parse_url)]
    to: Vec<Url>,

    /// How long to gather batches between one write to a table and the next.
    #[arg(long, env = "APIARY_FLUSH", value_name = "TIME", default_value = "10s")]
    #[arg(value_parser = humantime::parse_duration)]
    flush: Duration,

    /// What the console calls this forwarder. [default: its host name]
    #[arg(long, env = "APIARY_NAME", value_parser = parse_name)]
    name: Option<String>,

    // Off, because a sender should be able to tell queued from committed. See journal/the-forwarder.md.
    /// Answer 204 to lines, for clients that take nothing else. They can then not tell a reading that
    /// is on this card only from one that is committed.
    #[arg(long, env = "APIARY_ANSWER_204", value_parser = BoolishValueParser::new())]
    answer_204: bool,

    // Off, because a board without a battery starts from the date at which it was last shut down. See the same entry.
    /// Go by this board's date until a node has told the time, and never doubt a timestamp. Only for a clock that runs without power.
    #[arg(long, env = "APIARY_TRUST_CLOCK", value_parser = BoolishValueParser::new())]
    trust_clock: bool,

    /// Let anybody who can reach the forwarder write, without a token.
    #[arg(long, env = "APIARY_NO_AUTH", value_parser = BoolishValueParser::new())]
    no_auth: bool,

    #[command(flatten)]
    credentials: Credentials,

    #[command(flatten)]
    tls: Tls,
}

type Waiting = (Packed, oneshot::Sender<Result<(), Refusal>>);

/// What the door and the link share.
pub(super) struct Forwarder {
    pub(super) spool: Arc<Spool>,
    waiting: mpsc::Sender<Waiting>,
    /// The hash of the token that senders must show, if they must.
    pub(super) token: Option<blake3::Hash>,
    /// Why the swarm takes no writes with the forwarder's token, if it has said so.
    pub(super) objection: Mutex<Option<String>>,
    /// Whether a node could take writes when it was last asked.
    pub(super) is_connected: AtomicBool,
    pub(super) exposure: Exposure,
    pub(super) answers_204: bool,
    pub(super) trusts_clock: bool,
    pub(super) env: Env,
}

impl Forwarder {
    /// Ends once `batch` is on the disk, or has been refused.
    pub(super) async fn queue(&self, batch: Packed) -> Result<(), Refusal> {
        let (answer, answered) = oneshot::channel();
        let _ = self.waiting.send((batch, answer));
        answered.await.unwrap_or_else(|_| Err(Refusal::Disk("its writer has ended".to_owned())))
    }
}

/// Runs a forwarder until it is told to stop. Nothing depends on that ending.
pub fn run(options: Options) -> Result<()> {
    ensure!(options.spool_size >= LEAST_SPOOL_BYTES, "--spool-size must be at least 64KiB");
    allocator::return_memory_promptly();
    allocator::keep_within(MEMORY_BYTES, allocator::Role::Node);
    super::start_logging();
    let runtime = super::coordination_runtime()?;
    let outcome = runtime.block_on(live(options));
    runtime.shutdown_background();
    outcome
}

async fn live(options: Options) -> Result<()> {
    let (env, mut stop) = (Env::system(), Stop::new(false)?);
    let tls = options.tls.acceptor()?;
    let listener = super::listen(&options.listen).await?;
    let address = listener.local_addr()?;
    let exposure = Exposure::of([address]);
    let secret = options.credentials.token.as_ref().map(|it| it.reveal().trim());
    let token = secret.filter(|it| !it.is_empty()).map(|it| blake3::hash(it.as_bytes()));
    ensure!(
        exposure == Exposure::Loopback || token.is_some() || options.no_auth,
        "others could reach {address}, so give the forwarder a token in APIARY_TOKEN, or else --no-auth"
    );
    if exposure == Exposure::Network && tls.is_none() {
        tracing::warn!("without --tls-cert, tokens and rows cross the network in the clear");
    }

    let open = |disk| {
        let (clock, limit_bytes) = (Board::new(&env), options.spool_size as u64);
        let run = u128::from(env.random_u64()) << 64 | u128::from(env.random_u64());
        Spool::open(Box::new(disk), Box::new(clock), limit_bytes, options.trust_clock, run)
    };
    let spool = Directory::open(&options.spool).and_then(open);
    let spool = Arc::new(spool.with_context(|| format!("cannot use {:?}", options.spool))?);
    let (waiting, arrivals) = mpsc::channel();
    let forwarder = Arc::new(Forwarder {
        spool: spool.clone(),
        waiting,
        token: token.filter(|_| !options.no_auth),
        objection: Mutex::default(),
        is_connected: AtomicBool::new(false),
        exposure,
        answers_204: options.answer_204,
        trusts_clock: options.trust_clock,
        env: env.clone(),
    });
    let uplink = Uplink::new(options.to, options.credentials)?;
    let link = Arc::new(Link::new(forwarder.clone(), uplink, token));
    let adding = tokio::task::spawn_blocking(move || add_arrivals(&spool, &arrivals));
    let (drainer, flush) = (link.clone(), options.flush);
    let draining = tokio::task::spawn_blocking(move || drainer.drain(flush));
    let name = options.name.unwrap_or_else(host::host_name);

    let scheme = if tls.is_some() { "https" } else { "http" };
    tracing::info!("{LISTENING_ON}{scheme}://{address}");
    let (router, closing) = (http::forward::router(forwarder), CancellationToken::new());
    let memory_bytes = CONNECTIONS_MEMORY_BYTES;
    let server =
        env.spawn(server::serve(listener, tls, router, memory_bytes, env.clone(), closing.clone()));
    // These end only by a bug, and a forwarder that queued without draining would seem well.
    tokio::select! {
        () = stop.requested() => {}
        () = link.keep_in_touch(&name) => {}
        ended = adding => ended?,
        ended = draining => ended?,
    }
    closing.cancel();
    env.timeout(DRAIN_LIMIT, server).await;
    Ok(())
}

/// Those that came during one sync share the next.
fn add_arrivals(spool: &Spool, arrivals: &mpsc::Receiver<Waiting>) {
    let mut last_refusal = None;
    while let Ok(first) = arrivals.recv() {
        let (batches, answers): (Vec<_>, Vec<_>) =
            [first].into_iter().chain(arrivals.try_iter()).unzip();
        for (answer, outcome) in answers.into_iter().zip(spool.add(&batches)) {
            let refusal = outcome.clone().err();
            if let Some(refusal) = refusal.as_ref().filter(|_| refusal != last_refusal) {
                tracing::error!("batches are being refused: {refusal}");
            }
            last_refusal = refusal;
            let _ = answer.send(outcome);
        }
    }
}

/// This machine's clocks.
struct Board {
    boot: u64,
    env: Env,
}

impl Board {
    /// Where the kernel does not name its boots, each run counts as one.
    fn new(env: &Env) -> Board {
        let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let boot = u128::from_str_radix(&id.trim().replace('-', ""), 16);
        Board { boot: boot.map_or_else(|_| env.random_u64(), |it| it as u64), env: env.clone() }
    }
}

impl Clock for Board {
    #[expect(clippy::disallowed_methods, reason = "the date is kept, to be judged by the store's")]
    fn read(&self) -> Reading {
        let now = self.env.now();
        Reading {
            boot: self.boot,
            uptime_nanos: (now - now.earlier_by(Duration::MAX)).as_nanos() as i64,
            calendar_nanos: chrono::Utc::now().timestamp_nanos_opt().unwrap_or_default(),
        }
    }
}
