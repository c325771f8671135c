//! One shed of the whole farm, on a machine of its own: its boards, their cards and their link.
//!
//! The boards reach the store through a fault proxy, which is the link, and then a [`Router`].

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use axum::Json;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::serve::ListenerExt;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;

use super::super::boards::{Boards, Hardware, MEMORY_POLL, TRUE_BOARDS_PER_SHED, name};
use crate::bench::testbed::retire_nodes;
use crate::cli::RigArgs;
use crate::proxy::Router;
use crate::rig::claim_address;
use crate::{NodeConfig, Rig, RigConfig};

pub(in super::super) const ORDERS_PORT: u16 = 8_400;
/// The whole bucket, free of limits and uncounted.
pub(in super::super) const STORE_PORT: u16 = 8_401;
pub(in super::super) const FIRST_BOARD_PORT: u16 = 8_470;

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
    #[command(flatten)]
    hardware: Hardware,
    #[command(flatten)]
    rig: RigArgs,
}

/// A running shed. Dropping it kills its boards.
pub struct Shed {
    ip: IpAddr,
    boards: Arc<Boards>,
    servers: JoinSet<Result<()>>,
    _claim_to_the_address: std::net::TcpListener,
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
        let boards = Arc::new(start_boards(args, ip, router).await?);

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

async fn start_boards(args: &Args, ip: IpAddr, router: Arc<Router>) -> Result<Boards> {
    let per_shed = args.boards.map_or(TRUE_BOARDS_PER_SHED, f64::from);
    let [first, end] = [0, 1].map(|next| ((args.number + next) as f64 * per_shed) as usize);
    let config = RigConfig {
        router: Some((router, SocketAddr::new(ip, STORE_PORT))),
        memory_poll: MEMORY_POLL,
        seed: args.rig.seed ^ args.number as u64,
        ..args.rig.config()?
    };
    let node = config.node.clone().env("APIARY_NO_AUTH", "true");
    let rig = Rig::start(config).await?;
    for (board, cards) in (0..end - first).zip(args.cards.iter().cycle()) {
        rig.launch_node(NodeConfig {
            listen: Some(SocketAddr::new(ip, FIRST_BOARD_PORT + board as u16)),
            dir: Some(std::path::absolute(cards)?.join(name(args.number, board))),
            ..args.hardware.board(&node, args.number, board)
        })?;
    }
    Boards::of(rig, args.hardware.clone(), first, args.hardware.cores <= 1.0).await
}
