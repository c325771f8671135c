//! One shed of the whole farm, on a machine of its own: its boards, their cards and their link.
//!
//! The boards reach the store through a fault proxy, which is the link, and then a [`Router`]. The
//! users' side sends the shed [`Order`]s, none of which names a program, a flag or a path.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Json;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::serve::ListenerExt;
use bytesize::ByteSize;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;

use super::super::cost::{Trips, Waiting};
use super::super::sheds::{TRUE_BOARDS_PER_SHED, card_bytes, card_bytes_per_s, fast_card, usage};
use super::downloads::Download;
use crate::bench::testbed::retire_nodes;
use crate::cli::RigArgs;
use crate::proxy::{Count, Label, Router, Trip};
use crate::rig::{Node, claim_address};
use crate::{NodeConfig, Outage, Profile, Rig, RigConfig};

pub(super) const ORDERS_PORT: u16 = 8_400;
/// The whole bucket, free of limits and uncounted.
pub(super) const STORE_PORT: u16 = 8_401;
pub(super) const FIRST_BOARD_PORT: u16 = 8_470;
/// Sampling takes processor time from the boards.
const MEMORY_POLL: Duration = Duration::from_millis(100);

/// Runs one shed's boards behind its link, until it gets SIGTERM. Nothing is limited until a run begins
#[derive(Clone, Debug, clap::Parser)]
#[command(mut_arg("sites", |sites| sites.hide(true)))]
pub struct Args {
    /// Which shed this is, from 0
    #[arg(long)]
    number: usize,
    /// How many boards it has [default: 17 and 18 in turn]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..=100))]
    boards: Option<u16>,
    /// The shards of the store, in the same order for every shed
    #[arg(long, required = true, value_name = "HOST:PORT,...", value_delimiter = ',')]
    shards: Vec<String>,
    /// Where it listens, with no authentication [default: a loopback address of its own]
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// The boards' cards and logs are dealt out over these directories, and are kept
    #[arg(long, required = true, value_name = "DIR,...", value_delimiter = ',')]
    cards: Vec<PathBuf>,
    /// Threads of each board
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Memory of each board
    #[arg(long, default_value = "640MiB")]
    memory: ByteSize,
    /// Cache of each board
    #[arg(long, default_value = "8GiB")]
    cache_size: ByteSize,
    /// How the link behaves during a run
    #[arg(long, default_value = "rural-queued")]
    profile: Profile,
    #[command(flatten)]
    rig: RigArgs,
}

/// What the users' side can ask of a shed.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Order {
    /// Is answered with a [`Status`].
    Status,
    /// Is answered with the time on the clock of the trips.
    Clock,
    Limit(Limits),
    Outage(bool),
    /// Stalls the card of one board in so many, or of none.
    StallCards(Option<usize>),
    Kill,
    /// Starts the boards that are not running.
    Revive,
    /// Begins to record trips, and sets aside those so far for the orders below.
    TakeTrips,
    /// Is answered with [`Download`]s.
    LargestDownloads,
    /// Is answered with the cost of each.
    OwnCosts(Vec<Waiting>),
    /// Is answered with this shed's help to each of the `jobs` among the `waits`.
    HelpersCosts {
        waits: Vec<Waiting>,
        jobs: Vec<usize>,
    },
}

/// Which of the farm's limits hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Limits {
    /// For loading the history.
    None,
    /// For what takes the farm days. The latency stays, since boards go by what they have seen of it.
    Latency,
    /// The link, the cards' speed, and one core for each board.
    All,
}

/// What a shed has done since it started.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Status {
    pub(super) boards: usize,
    pub(super) cores: usize,
    pub(super) counts: Vec<(Label, Count)>,
    pub(super) cpu_s: f64,
    pub(super) peak_rss_bytes: u64,
    pub(super) card_bytes: u64,
    /// How often a running board found that it had been declared dead.
    pub(super) fenced: usize,
    /// How often a query worker has ended, for any reason.
    pub(super) worker_restarts: usize,
    /// The last words of each board that is not running.
    pub(super) deaths: Vec<String>,
}

/// A running shed. Dropping it kills its boards.
pub struct Shed {
    ip: IpAddr,
    boards: Arc<Boards>,
    servers: JoinSet<Result<()>>,
    _claim_to_the_address: std::net::TcpListener,
}

struct Boards {
    rig: Rig,
    link: Profile,
    /// The number of the first of them on the whole farm.
    first: usize,
    cores: Vec<usize>,
    limits: Mutex<Limits>,
    trips: Mutex<Vec<Trip>>,
}

/// Runs the shed, and has its boards leave in good order on SIGTERM.
pub(super) async fn run(args: &Args) -> Result<()> {
    let mut terminated = signal(SignalKind::terminate())?;
    let mut shed = Shed::start(args).await?;
    println!("shed {} serves at {}", args.number, shed.ip);
    tokio::select! {
        _ = terminated.recv() => retire_nodes(&shed.boards.rig).await,
        Some(failure) = shed.servers.join_next() => failure?,
    }
}

impl Shed {
    /// Returns once every board serves.
    pub async fn start(args: &Args) -> Result<Shed> {
        let (own_ip, claim) = claim_address()?;
        let (ip, mut servers) = (args.listen.unwrap_or(own_ip.into()), JoinSet::new());
        let router = Arc::new(Router::new(&args.shards)?);
        servers.spawn(router.clone().serve(TcpListener::bind((ip, STORE_PORT)).await?));
        let boards = Arc::new(Boards::start(args, ip, router).await?);

        let obeying = boards.clone();
        let obey = async move |Json(order)| match obeying.obey(order).await {
            Ok(answer) => Ok(Json(answer)),
            Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}"))),
        };
        let routes = axum::Router::new().route("/", axum::routing::post(obey));
        let routes = routes.layer(DefaultBodyLimit::max(64 << 20));
        let listener = TcpListener::bind((ip, ORDERS_PORT)).await?;
        let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
        servers.spawn(async { Ok(axum::serve(listener, routes).await?) });
        Ok(Shed { ip, boards, servers, _claim_to_the_address: claim })
    }

    /// Where it listens.
    pub fn ip(&self) -> IpAddr {
        self.ip
    }
}

impl Drop for Shed {
    fn drop(&mut self) {
        self.boards.rig.kill_together(&self.boards.rig.nodes());
    }
}

impl Boards {
    async fn start(args: &Args, ip: IpAddr, router: Arc<Router>) -> Result<Boards> {
        let per_shed = args.boards.map_or(TRUE_BOARDS_PER_SHED, f64::from);
        let [first, end] = [0, 1].map(|next| ((args.number + next) as f64 * per_shed) as usize);
        let config = RigConfig {
            router: Some((router, SocketAddr::new(ip, STORE_PORT))),
            memory_poll: MEMORY_POLL,
            seed: args.rig.seed ^ args.number as u64,
            ..args.rig.config()?
        };
        let site = format!("shed-{}", args.number);
        let node = config.node.clone().sized(args.threads, args.memory, args.cache_size);
        let node = node.site(&site).env("APIARY_NO_AUTH", "true");
        let rig = Rig::start(config).await?;
        for (board, cards) in (0..end - first).zip(args.cards.iter().cycle()) {
            let name = format!("{site}-{board}");
            rig.launch_node(NodeConfig {
                caged: true,
                listen: Some(SocketAddr::new(ip, FIRST_BOARD_PORT + board as u16)),
                dir: Some(std::path::absolute(cards)?.join(&name)),
                ..node.clone().env("APIARY_NAME", &name)
            })?;
        }
        let (limits, trips) = (Mutex::new(Limits::None), Mutex::default());
        let boards = Boards { rig, link: args.profile, first, cores: own_cores()?, limits, trips };
        boards.until_ready().await?;
        Ok(boards)
    }

    async fn until_ready(&self) -> Result<()> {
        try_join_all(self.rig.nodes().iter().map(|node| node.ready())).await?;
        let limits = *self.limits.lock();
        self.limit(limits).await
    }

    async fn obey(&self, order: Order) -> Result<Value> {
        let (proxy, nodes) = (self.rig.proxy(), self.rig.nodes());
        match order {
            Order::Status => return Ok(json!(self.status()?)),
            Order::Clock => return Ok(json!(proxy.now())),
            Order::Limit(limits) => self.limit(limits).await?,
            Order::Outage(is_away) => proxy.set_outage(is_away.then_some(Outage::Unavailable)),
            Order::StallCards(one_in) => {
                for (board, node) in (self.first..).zip(&nodes) {
                    node.cage()?.stall_disk(one_in.is_some_and(|it| board.is_multiple_of(it)))?;
                }
            }
            Order::Kill => self.rig.kill_together(&nodes),
            Order::Revive => {
                nodes.iter().filter(|node| node.has_ended()).try_for_each(|node| node.launch())?;
                self.until_ready().await?;
            }
            Order::TakeTrips => *self.trips.lock() = proxy.take_trips(),
            Order::LargestDownloads => {
                return Ok(json!(Download::largest_among(&self.trips.lock())));
            }
            Order::OwnCosts(waits) => {
                let trips = self.trips.lock();
                let trips = Trips::of(&trips);
                return Ok(waits.iter().map(|wait| json!(trips.own_cost(wait))).collect());
            }
            Order::HelpersCosts { waits, jobs } => {
                return Ok(json!(Trips::of(&self.trips.lock()).helpers_costs(&waits, &jobs)));
            }
        }
        Ok(Value::Null)
    }

    async fn limit(&self, limits: Limits) -> Result<()> {
        *self.limits.lock() = limits;
        for (node, &core) in self.rig.nodes().iter().zip(self.cores.iter().cycle()) {
            if limits == Limits::All {
                node.cage()?.slow_disk(card_bytes_per_s(self.first + node.index()))?;
                node.pin_to(&[core])?;
            } else {
                fast_card(node)?;
                node.pin_to(&self.cores)?;
            }
        }
        let link = match limits {
            Limits::None => Profile::DIRECT,
            Limits::Latency => Profile { latency: self.link.latency, ..Profile::DIRECT },
            Limits::All => self.link,
        };
        self.rig.proxy().set_profile(link).await
    }

    fn status(&self) -> Result<Status> {
        let (nodes, (cpu_s, peak_rss_bytes)) = (self.rig.nodes(), usage(&self.rig));
        let last_words =
            |node: &Arc<Node>| format!("{}-{}: {}", node.site(), node.index(), node.log_tail(3));
        let logged = |phrase| nodes.iter().map(|it| it.log_lines_with(&[phrase]).len()).sum();
        Ok(Status {
            boards: nodes.len(),
            cores: self.cores.len(),
            counts: self.rig.proxy().counts().by(Label::clone).into_iter().collect(),
            cpu_s,
            peak_rss_bytes,
            card_bytes: card_bytes(&nodes)?,
            fenced: logged("fenced; rejoining"),
            worker_restarts: logged("the query worker has ended"),
            deaths: nodes.iter().filter(|node| node.has_ended()).map(last_words).collect(),
        })
    }
}

/// The cores on which this process may run.
fn own_cores() -> Result<Vec<usize>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let mut cores = Vec::new();
    for range in list.context("the kernel does not say which cores are ours")?.trim().split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        cores.extend(first.parse::<usize>()?..=last.parse()?);
    }
    Ok(cores)
}
