//! The boards of one machine, with their cards, their cores and their sheds' links.
//!
//! That is all the boards of a slice, or one shed of the whole farm. The users' side gives them
//! [`Order`]s, none of which names a program, a flag or a path.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::cost::{Trips, Waiting};
use super::downloads::Download;
use crate::bench::fleet::traffic::kind_of;
use crate::proxy::{Count, Label, Latency, Record, Trip};
use crate::rig::Node;
use crate::{Counts, NodeConfig, Outage, Profile, Rig};

/// An SD card's speed. One card in ten has half of it.
pub(super) const CARD_BYTES_PER_S: f64 = 40e6;
/// The boards of a full shed.
pub(super) const TRUE_BOARDS_PER_SHED: f64 = 17.5;
/// The speed of a slow board's cores and of its card.
const SLOW: f64 = 0.25;
/// Sampling takes processor time from the boards.
pub(super) const MEMORY_POLL: Duration = Duration::from_millis(100);
const NAME: &str = "APIARY_NAME";
const SLOW_STORE: Latency =
    Latency::LogNormal { median: Duration::from_secs(1), p99: Duration::from_secs(2) };

/// What a board is made of.
#[derive(Clone, Debug, clap::Args)]
pub(super) struct Hardware {
    /// Threads of each board
    #[arg(long, default_value_t = 4)]
    pub(super) threads: usize,
    /// How many cores a board may use, with its query worker. A slow board has a quarter of that
    #[arg(long, default_value_t = 1.0)]
    pub(super) cores: f64,
    /// Memory of each board
    #[arg(long, default_value = "640MiB")]
    pub(super) memory: ByteSize,
    /// Cache of each board
    #[arg(long, default_value = "8GiB")]
    pub(super) cache_size: ByteSize,
    /// How each shed's link behaves during the acts
    #[arg(long, default_value = "rural-queued")]
    pub(super) profile: Profile,
}

/// What the users' side can ask of a machine. Boards are named by their numbers there.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Order {
    /// Is answered with a [`Status`].
    Status,
    /// Is answered with the time on the clock of the trips.
    Clock,
    Limit(Limits),
    /// These boards are the slow ones from now on.
    Slow(Vec<usize>),
    Outage(bool),
    /// Has the store take a second over each request, or its usual time.
    SlowStore(bool),
    /// Stalls these boards' cards, and no others.
    StallCards(Vec<usize>),
    /// Deletes what these boards have cached, and ends their query workers, which have more in memory.
    EmptyCards(Vec<usize>),
    Kill(Vec<usize>),
    /// Starts the boards that are not running.
    Revive,
    /// Begins to record trips, and sets aside those so far for the orders below.
    TakeTrips,
    /// Is answered with [`Download`]s.
    LargestDownloads,
    /// Is answered with counts whose classes are kinds of key.
    CountsByKind,
    /// Is answered with the cost of each.
    OwnCosts(Vec<Waiting>),
    /// Is answered, for each, with a line for each request of its board.
    Trace(Vec<Waiting>),
    /// Is answered with this machine's help to each of the `jobs` among the `waits`.
    HelpersCosts {
        waits: Vec<Waiting>,
        jobs: Vec<usize>,
    },
}

/// Which of the farm's limits hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Limits {
    /// For loading the history.
    #[default]
    None,
    /// For what takes the farm days. The latency stays, since boards go by what they have seen of it.
    Latency,
    /// The links, the cards' speeds and the boards' cores.
    All,
}

/// What a machine has done since it started.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Status {
    pub(super) boards: Vec<Board>,
    pub(super) cores: usize,
    /// Why the boards' cores cannot be limited, if they cannot.
    pub(super) refusal: Option<String>,
    /// The usual one to the store, under all limits.
    pub(super) round_trip: Duration,
    pub(super) counts: Vec<(Label, Count)>,
}

/// One board in a [`Status`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Board {
    pub(super) name: String,
    pub(super) site: String,
    /// What it has under all limits.
    pub(super) speed: Speed,
    pub(super) cpu_s: f64,
    pub(super) peak_rss_bytes: u64,
    pub(super) card_bytes: u64,
    /// How often it found that it had been declared dead while it ran.
    pub(super) fenced: usize,
    /// How often its query worker has ended, for any reason.
    pub(super) worker_restarts: usize,
    /// The end of its log, if it is not running.
    pub(super) last_words: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Speed {
    pub(super) is_slow: bool,
    pub(super) cores: f64,
    pub(super) card_bytes_per_s: f64,
}

pub(super) struct Boards {
    pub(super) rig: Rig,
    hardware: Hardware,
    /// The number of the first of them on the whole farm.
    first: usize,
    cores: Vec<usize>,
    /// Whether each board is also held to one of those, which needs no control group.
    pins: bool,
    state: Mutex<State>,
    record: Mutex<Record>,
}

#[derive(Default)]
struct State {
    limits: Limits,
    slow: Vec<usize>,
    store_is_slow: bool,
    refusal: Option<String>,
}

impl Hardware {
    /// How to start the board of `shed` that is its `number`-th.
    pub(super) fn board(&self, node: &NodeConfig, shed: usize, number: usize) -> NodeConfig {
        let node = node.clone().sized(self.threads, self.memory, self.cache_size);
        let node = node.site(&format!("shed-{shed}"));
        let tls = self.profile.connections.is_some();
        NodeConfig { caged: true, tls, ..node.env(NAME, &name(shed, number)) }
    }
}

impl Boards {
    /// Takes over the nodes that have been launched in `rig`, and returns once they serve.
    pub(super) async fn of(rig: Rig, hardware: Hardware, first: usize, pins: bool) -> Result<Self> {
        let (state, record) = Default::default();
        let boards = Boards { rig, hardware, first, cores: own_cores()?, pins, state, record };
        boards.until_ready().await?;
        Ok(boards)
    }

    async fn until_ready(&self) -> Result<()> {
        try_join_all(self.rig.nodes().iter().map(|node| node.ready())).await?;
        self.change(|_| ()).await
    }

    pub(super) async fn obey(&self, order: Order) -> Result<Value> {
        let (proxy, nodes) = (self.rig.proxy(), self.rig.nodes());
        let chosen = |boards: Vec<usize>| {
            Vec::from_iter(nodes.iter().filter(|it| boards.contains(&it.index())).cloned())
        };
        match order {
            Order::Status => return Ok(json!(self.status()?)),
            Order::Clock => return Ok(json!(proxy.now())),
            Order::Limit(limits) => self.change(|it| it.limits = limits).await?,
            Order::Slow(boards) => self.change(|it| it.slow = boards).await?,
            Order::SlowStore(is_slow) => self.change(|it| it.store_is_slow = is_slow).await?,
            Order::Outage(is_away) => proxy.set_outage(is_away.then_some(Outage::Unavailable)),
            Order::StallCards(boards) => {
                for node in &nodes {
                    node.cage()?.stall_disk(boards.contains(&node.index()))?;
                }
            }
            Order::EmptyCards(boards) => chosen(boards).iter().try_for_each(empty_card)?,
            Order::Kill(boards) => self.rig.kill_together(&chosen(boards)),
            Order::Revive => {
                nodes.iter().filter(|node| node.has_ended()).try_for_each(|node| node.launch())?;
                self.until_ready().await?;
            }
            Order::TakeTrips => *self.record.lock() = proxy.take_record(),
            Order::LargestDownloads => {
                return Ok(json!(Download::largest_among(&self.record.lock().trips)));
            }
            Order::CountsByKind => {
                let counts = Counts::from_iter(self.record.lock().trips.iter().map(count_by_kind));
                return Ok(json!(listed(&counts)));
            }
            Order::Trace(waits) => {
                let record = self.record.lock();
                let trips = Trips::of(&record.trips);
                return Ok(waits.iter().map(|wait| json!(trips.trace(wait))).collect());
            }
            Order::OwnCosts(waits) => {
                let record = self.record.lock();
                let trips = Trips::of(&record.trips);
                let cost = |wait| trips.own_cost(wait).with_connections(&record.openings, wait);
                return Ok(waits.iter().map(|wait| json!(cost(wait))).collect());
            }
            Order::HelpersCosts { waits, jobs } => {
                return Ok(json!(
                    Trips::of(&self.record.lock().trips).helpers_costs(&waits, &jobs)
                ));
            }
        }
        Ok(Value::Null)
    }

    /// Changes the state, and has every board and link follow it.
    async fn change(&self, change: impl FnOnce(&mut State)) -> Result<()> {
        let link = {
            let mut state = self.state.lock();
            change(&mut state);
            self.rig.nodes().iter().try_for_each(|node| self.limit(node, &mut state))?;
            let link = self.hardware.profile;
            match state.limits {
                Limits::None => Profile::DIRECT,
                Limits::Latency => Profile { latency: link.latency, ..Profile::DIRECT },
                Limits::All if state.store_is_slow => Profile { latency: SLOW_STORE, ..link },
                Limits::All => link,
            }
        };
        self.rig.proxy().set_profile(link).await
    }

    fn limit(&self, node: &Node, state: &mut State) -> Result<()> {
        let speed = (state.limits == Limits::All).then(|| self.speed(node, state));
        // A card keeps a limit that it never meets, so that its bytes are still counted.
        let card = speed.map_or(1_000.0 * CARD_BYTES_PER_S, |it| it.card_bytes_per_s);
        node.cage()?.slow_disk(card as u64)?;
        if let Err(refusal) = node.limit_cores(speed.map(|it| it.cores)) {
            state.refusal = Some(format!("{refusal:#}"));
        }
        let own = [self.cores[node.index() % self.cores.len()]];
        if self.pins {
            node.pin_to(if speed.is_some() { &own } else { &self.cores })?;
        }
        Ok(())
    }

    fn speed(&self, node: &Node, state: &State) -> Speed {
        let is_slow = state.slow.contains(&node.index());
        let card = if (self.first + node.index()) % 10 == 9 { 0.5 } else { 1.0 };
        let [cores, card] = if is_slow { [SLOW; 2] } else { [1.0, card] };
        Speed {
            is_slow,
            cores: cores * self.hardware.cores,
            card_bytes_per_s: card * CARD_BYTES_PER_S,
        }
    }

    fn status(&self) -> Result<Status> {
        let state = self.state.lock();
        let board = |node: &Arc<Node>| {
            let (usage, logged) = (node.usage(), |phrase| node.log_lines_with(&[phrase]).len());
            let name = node.config().env.iter().rfind(|(variable, _)| variable == NAME);
            Ok(Board {
                name: name.context("a board has a name")?.1.clone(),
                site: node.site().to_owned(),
                speed: self.speed(node, &state),
                cpu_s: usage.cpu_seconds,
                peak_rss_bytes: usage.peak_rss_bytes,
                card_bytes: node.cage()?.slowed_bytes()?,
                fenced: logged("fenced; rejoining"),
                worker_restarts: logged("the query worker has ended"),
                last_words: node.has_ended().then(|| node.log_tail(3)),
            })
        };
        Ok(Status {
            boards: self.rig.nodes().iter().map(board).collect::<Result<_>>()?,
            cores: self.cores.len(),
            refusal: state.refusal.clone(),
            round_trip: match self.hardware.profile.latency {
                Latency::Uniform { least, most } => (least + most) / 2,
                Latency::LogNormal { median, .. } => median,
            },
            counts: listed(&self.rig.proxy().counts()),
        })
    }
}

/// That of the board of `shed` that is its `number`-th.
pub(super) fn name(shed: usize, number: usize) -> String {
    format!("shed-{shed}-{number}")
}

fn empty_card(node: &Arc<Node>) -> Result<()> {
    let data = node.cache_dir().join("data");
    node.signal_query_worker(Signal::STOP);
    if data.exists() {
        std::fs::remove_dir_all(data)?;
    }
    node.signal_query_worker(Signal::KILL);
    Ok(())
}

fn count_by_kind(trip: &Trip) -> (Label, Count) {
    let Trip { node, verb, bytes_up, bytes_down, .. } = *trip;
    (Label { node, verb, class: kind_of(&trip.key) }, Count { requests: 1, bytes_up, bytes_down })
}

fn listed(counts: &Counts) -> Vec<(Label, Count)> {
    counts.by(Label::clone).into_iter().collect()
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
