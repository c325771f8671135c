//! The running slice: its nodes, where its writers go, and the record of what was asked.
//!
//! Nodes are numbered shed by shed, and the gateways come after them. Writer *i* belongs to shed
//! *i* mod 40, as on the farm. If that shed is not in the slice, it writes through a gateway.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;

use super::load::Loaded;
use super::oracle::LATEST;
use super::padding::FIRST_CLUMP;
use super::{Act, Args, millis};
use crate::bench::dataset::Dataset;
use crate::bench::engine::{Engine, Exchange};
use crate::bench::farm::{HISTORY, Millis, SHEDS};
use crate::bench::mixed::corpus::{Entry, Parameters, Spelling};
use crate::bench::mixed::data::Data;
use crate::bench::mixed::{UNTIMED_LIMIT, text};
use crate::bench::questions::{Class, Query, Question};
use crate::bench::users::{Desk, Visit};
use crate::bench::writers::{Present, Write, Writers};
use crate::proxy::Trip;
use crate::rig::Node;
use crate::{Client, Counts, NodeConfig, Profile, Rig, RigConfig};

/// An SD card's speed. One card in ten has half of it.
pub(super) const CARD_BYTES_PER_S: u64 = 40_000_000;
const OPENING_AT_ONCE: usize = 16;
/// The boards of a full shed.
pub(super) const TRUE_BOARDS_PER_SHED: f64 = 17.5;
/// The cards have their share once, for this long, less than so much has been written to the average one.
const FILLED_AFTER: Duration = Duration::from_secs(30);
const FILLED_BELOW_BYTES: u64 = 1 << 20;
/// So many people ask, each from an address of their own.
const USERS: usize = 30;

pub(super) struct Sheds<'a> {
    pub(super) args: &'a Args,
    pub(super) present: Present,
    rig: Rig,
    /// When ingest began, on the proxy's clock, and what the nodes had used by then.
    began: Duration,
    counts_before: Counts,
    cpu_before_s: f64,
    /// When each node was last asked, if since then.
    last_asked: Mutex<BTreeMap<usize, Duration>>,
    askings: Mutex<Vec<Asking>>,
    /// The boards that were killed on purpose.
    killed: Mutex<Range<usize>>,
}

/// Which table of the report a question belongs in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Purpose {
    Probe,
    Corpus,
    /// It only brings a node into use.
    Preparation,
}

/// One question to one node. Times are on the proxy's clock.
pub(super) struct Asking {
    pub(super) purpose: Purpose,
    pub(super) node: usize,
    pub(super) idle_for: Duration,
    pub(super) during: Range<Duration>,
    pub(super) visit: Visit,
}

/// All that happened between the start of ingest and the last answer.
pub(super) struct Record {
    pub(super) askings: Vec<Asking>,
    /// A count of each table's rows at the end.
    pub(super) audits: Vec<Exchange>,
    pub(super) writes: Vec<Write>,
    pub(super) trips: Vec<Trip>,
    pub(super) counts: Counts,
    /// The time before the acts, in which most boards did nothing.
    pub(super) quiet: Range<Duration>,
    /// The time that [`Act::Steady`] counted.
    pub(super) steady: Option<Range<Duration>>,
    pub(super) took: Duration,
    pub(super) cpu_s: f64,
    pub(super) peak_rss_bytes: u64,
    pub(super) card_bytes: u64,
    /// The last words of each node that died.
    pub(super) deaths: Vec<String>,
}

impl Args {
    /// The node that a writer sends to, if it is a board of the slice.
    pub(super) fn board_of_writer(&self, writer: usize) -> Option<usize> {
        let (shed, boards) = (writer % SHEDS as usize, usize::from(self.boards));
        // Each shed keeps a board that does not write.
        (shed < self.sheds.into()).then(|| shed * boards + writer / SHEDS as usize % (boards - 1))
    }

    pub(super) fn writing_boards(&self) -> BTreeSet<usize> {
        (0..self.ingest.writers).filter_map(|writer| self.board_of_writer(writer)).collect()
    }

    /// The boards of `shed` that take no writes.
    pub(super) fn reading_boards(&self, shed: usize) -> impl Iterator<Item = usize> + use<> {
        let (boards, writing) = (usize::from(self.boards), self.writing_boards());
        (shed * boards..(shed + 1) * boards).filter(move |board| !writing.contains(board))
    }

    pub(super) fn dense_from(&self) -> Millis {
        HISTORY.end - millis(self.dense)
    }

    fn config_at(&self, site: &str) -> Result<NodeConfig> {
        let mut config = self.node_config(self.memory, self.cache_size)?.site(site);
        // A Postgres client cannot turn kept partials off for its scans alone.
        if self.postgres
            && self.acts.iter().any(|act| !matches!(act, Act::Steady | Act::Probes | Act::Corpus))
        {
            config = config.env("APIARY_KEEP_PARTIALS", "never");
        }
        Ok(NodeConfig { caged: true, postgres: self.postgres, ..config })
    }

    pub(super) fn links(&self) -> Result<Profile> {
        let mut profile: Profile = self.profile.parse()?;
        if let Some(bandwidth) = profile.bandwidth.as_mut().filter(|_| self.scaled_links) {
            let part = f64::from(self.boards) / TRUE_BOARDS_PER_SHED;
            bandwidth.down_mbit_per_s *= part;
            bandwidth.up_mbit_per_s *= part;
        }
        Ok(profile)
    }

    /// For what takes the farm days. The latency stays, since nodes go by what they have seen of it.
    fn wide_links(&self) -> Result<Profile> {
        Ok(Profile { latency: self.links()?.latency, ..Profile::DIRECT })
    }
}

impl<'a> Sheds<'a> {
    /// Returns once every node has opened the tables, the links have been slowed, and ingest has begun.
    pub(super) async fn start(
        args: &'a Args,
        data: &Arc<Data>,
        loaded: &Loaded,
    ) -> Result<(Sheds<'a>, Writers)> {
        let store_from = Some(loaded.directory.clone());
        let rig =
            Rig::start(RigConfig { store_from, ..args.rig.config()? }.profile(args.wide_links()?))
                .await?;
        let sheds = (0..args.all_boards()).map(|it| format!("shed-{}", it / args.boards as usize));
        for site in sheds.chain((0..args.gateways).map(|gateway| format!("gateway-{gateway}"))) {
            rig.launch_node(args.config_at(&site)?)?;
        }
        let nodes = rig.nodes();
        try_join_all(nodes.iter().map(|node| node.ready())).await?;
        let opening = stream::iter(&nodes).map(|node| open_tables(node.client()));
        opening.buffer_unordered(OPENING_AT_ONCE).try_collect::<()>().await?;
        nodes.iter().try_for_each(|node| slow_card(node))?;
        rig.proxy().set_profile(args.links()?).await?;
        rig.proxy().take_trips();

        let present = Present::begin(loaded.versions.clone());
        let gateway = |writer| args.all_boards() + writer % usize::from(args.gateways);
        let node_of = |writer| args.board_of_writer(writer).unwrap_or(gateway(writer));
        let (client, ingest) = (rig.client(), &args.ingest);
        let writers =
            Writers::start_through(data, &client, node_of, &present, ingest, |it| Ok(it.clone()));
        let sheds = Sheds {
            args,
            present,
            began: rig.proxy().now(),
            counts_before: rig.proxy().counts(),
            cpu_before_s: usage(&rig).0,
            rig,
            last_asked: Mutex::default(),
            askings: Mutex::default(),
            killed: Mutex::default(),
        };
        Ok((sheds, writers))
    }

    /// Random numbers for one `purpose`, the same in every run of a round.
    pub(super) fn rng(&self, purpose: &str, index: usize) -> ChaCha8Rng {
        let seed = format!("{} {} {purpose} {index}", self.args.rig.seed, self.args.round);
        ChaCha8Rng::from_seed(blake3::hash(seed.as_bytes()).into())
    }

    /// The time on the proxy's clock.
    pub(super) fn clock(&self) -> Duration {
        self.rig.proxy().now()
    }

    /// Starts one more board in `shed`, with an empty disk, and returns its number.
    pub(super) async fn add_board(&self, shed: usize) -> Result<usize> {
        let node = self.rig.add_node(self.args.config_at(&format!("shed-{shed}"))?).await?;
        slow_card(&node)?;
        Ok(node.index())
    }

    /// Lifts the limits on links and cards until the boards have fetched what is placed on them.
    pub(super) async fn until_cards_are_filled(&self) -> Result<()> {
        let nodes = self.rig.nodes();
        self.rig.proxy().set_profile(self.args.wide_links()?).await?;
        nodes.iter().try_for_each(|node| fast_card(node))?;
        let still_for = FILLED_AFTER.min(self.args.asked_every);
        until_cards_stand_still(still_for, nodes.len(), async || card_bytes(&nodes)).await?;
        nodes.iter().try_for_each(|node| slow_card(node))?;
        self.rig.proxy().set_profile(self.args.links()?).await
    }

    /// Deletes what every node has cached, and ends its query worker, which has more in memory.
    pub(super) fn empty_cards(&self) -> Result<()> {
        for node in self.rig.nodes() {
            node.signal_query_worker(Signal::STOP);
            std::fs::remove_dir_all(node.cache_dir().join("data"))?;
            node.signal_query_worker(Signal::KILL);
        }
        Ok(())
    }

    pub(super) fn kill_last_shed(&self) {
        let boards = self.args.all_boards() - usize::from(self.args.boards)..self.args.all_boards();
        boards.clone().for_each(|board| self.rig.node(board).kill());
        *self.killed.lock() = boards;
    }

    /// The board of `shed` that has been left alone the longest, of those that take no writes.
    pub(super) fn idlest_board(&self, shed: usize) -> usize {
        let last_asked = self.last_asked.lock();
        let boards = self.args.reading_boards(shed);
        boards.min_by_key(|board| last_asked.get(board)).expect("a board of each shed only reads")
    }

    /// A spelling with fresh parameters that end by `now`. A short period lies in the dense hours.
    pub(super) fn fill(
        &self,
        entry: &Entry,
        spelling: &Spelling,
        now: Millis,
        rng: &mut ChaCha8Rng,
    ) -> Result<Query> {
        let parameters =
            Parameters::draw_recent(entry, HISTORY.start, self.args.dense_from(), now, rng);
        let query = spelling.query(&parameters)?;
        let is_latest = entry.class == Class::LookUp && spelling.is_about_now();
        let span = if is_latest { Some(LATEST) } else { spelling.span(&parameters) };
        Ok(Query { span: span.unwrap_or(query.span), ..query })
    }

    /// Puts `question` to `node`, waits for the whole answer, and records it.
    pub(super) async fn ask(&self, purpose: Purpose, question: Question, node: usize) {
        let user = self.askings.lock().len() % USERS;
        let (mut client, mut limit) =
            (self.rig.client().on_machine(user).at(node), self.args.limit);
        if question.class == Class::Scan {
            // A kept partial result would spare the second scan its work.
            (client, limit) = (client.without("partials"), 4 * limit);
        }
        let by_postgres = self.rig.node(node).postgres_address().map(Engine::ApiaryByPostgres);
        let desk = Desk::new(
            by_postgres.unwrap_or(Engine::Apiary(vec![client])),
            self.present.clone(),
            limit,
        );
        let sent = self.clock();
        let idle_for =
            sent.saturating_sub(self.last_asked.lock().insert(node, sent).unwrap_or(self.began));
        let visit = desk.ask(question, 0).await;
        let asking = Asking { purpose, node, idle_for, during: sent..self.clock(), visit };
        self.askings.lock().push(asking);
    }

    /// Stops ingest, counts the rows, and ends the nodes.
    pub(super) async fn stop(
        self,
        writers: Writers,
        quiet: Range<Duration>,
        steady: Option<Range<Duration>>,
    ) -> Result<Record> {
        let (proxy, nodes) = (self.rig.proxy(), self.rig.nodes());
        let (took, counts) = (self.clock() - self.began, proxy.counts().since(&self.counts_before));
        let (cpu_s, peak_rss_bytes) = usage(&self.rig);
        let writes = writers.stop().await?;
        let trips = proxy.take_trips();

        proxy.set_profile(Profile::DIRECT).await?;
        let (engine, mut audits) = (Engine::Apiary(vec![self.rig.client()]), Vec::new());
        for (table, _) in Data::TABLES {
            let sql = format!("SELECT count(*) FROM {table} WHERE ts < '{}'", text(FIRST_CLUMP));
            let acknowledged = self.present.acknowledged();
            audits.push(engine.ask(Query::plain(sql), acknowledged, 0, UNTIMED_LIMIT).await);
        }
        let dead = nodes
            .iter()
            .filter(|node| node.has_ended() && !self.killed.lock().contains(&node.index()));
        let last_words = |node: &Arc<Node>| format!("node {}: {}", node.index(), node.log_tail(3));
        let mut askings = self.askings.into_inner();
        askings.sort_by_key(|asking| asking.during.start);
        if self.args.postgres {
            askings.iter_mut().for_each(|asking| note_later_versions(&mut asking.visit, &writes));
        }
        Ok(Record {
            askings,
            audits,
            writes,
            trips,
            counts,
            quiet,
            steady,
            took,
            cpu_s: cpu_s - self.cpu_before_s,
            peak_rss_bytes,
            card_bytes: card_bytes(&nodes)?,
            deaths: dead.map(last_words).collect(),
        })
    }
}

/// A board of the farm has been asked something before, so it has the tables open.
pub(super) async fn open_tables(node: Client) -> Result<()> {
    for (table, series) in [("readings", "sensor"), ("metrics", "device, metric")] {
        let latest = format!(
            "SELECT DISTINCT ON ({series}) * FROM {table} WHERE ts <= '{}' ORDER BY {series}, ts DESC",
            text(HISTORY.end)
        );
        node.sql_patiently(&latest).await?;
    }
    Ok(())
}

/// An answer by Postgres names no version, and may have seen any write that was sent before it ended.
fn note_later_versions(visit: &mut Visit, writes: &[Write]) {
    let ended = visit.sent + millis(visit.took());
    for answer in visit.exchanges.iter_mut().flat_map(|exchange| &mut exchange.answer) {
        for write in writes.iter().filter(|write| write.sent <= ended) {
            let version = write.outcome.as_ref().ok().map(|it| it.version);
            let later = version.filter(|it| Some(it) > answer.versions.get(write.table));
            answer.later_versions.entry(write.table.to_owned()).or_default().extend(later);
        }
    }
}

/// What has been read from the cards and written to them, since they were slowed.
pub(super) fn card_bytes(nodes: &[Arc<Node>]) -> Result<u64> {
    nodes.iter().map(|node| node.cage()?.slowed_bytes()).sum()
}

/// Returns once the `bytes` of so many `cards` have hardly grown for a `time`.
pub(super) async fn until_cards_stand_still(
    time: Duration,
    cards: usize,
    bytes: impl AsyncFn() -> Result<u64>,
) -> Result<()> {
    loop {
        let before = bytes().await?;
        tokio::time::sleep(time).await;
        if bytes().await? - before < FILLED_BELOW_BYTES * cards as u64 {
            return Ok(());
        }
    }
}

/// The card keeps a limit that it never meets, so that its bytes are still counted.
pub(super) fn fast_card(node: &Node) -> Result<()> {
    node.cage()?.slow_disk(1_000 * CARD_BYTES_PER_S)
}

fn slow_card(node: &Node) -> Result<()> {
    node.cage()?.slow_disk(card_bytes_per_s(node.index()))
}

/// The speed of the card of the farm's `board`-th board.
pub(super) fn card_bytes_per_s(board: usize) -> u64 {
    CARD_BYTES_PER_S / if board % 10 == 9 { 2 } else { 1 }
}

/// The processor time of all nodes and their child processes, and the largest node's peak memory.
pub(super) fn usage(rig: &Rig) -> (f64, u64) {
    let nodes = rig.nodes();
    let cpu_s = |node: &Arc<Node>| node.usage().cpu_seconds;
    let peak = nodes.iter().map(|node| node.usage().peak_rss_bytes).max();
    (nodes.iter().map(cpu_s).sum(), peak.unwrap_or(0))
}
