//! The standard run: many users ask at once while the sensors write, first Apiary and then DuckDB.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::check::Verdict;
use super::engine::{Engine, Exchange, Peer};
use super::farm::Millis;
use super::oracle::Oracle;
use super::questions::{Asker, Class, audit};
use super::testbed::{Setting, Testbed, TestbedArgs, cpu_seconds};
use super::users::{Crowd, Desk, Visit};
use super::waits::Waits;
use super::writers::{Present, Write, Writers};
use crate::Verb;
use crate::rig::Usage;

/// For the queries before and after the timed part.
const UNTIMED_LIMIT: Duration = Duration::from_secs(300);

/// Times users' questions on a live table, beside DuckDB, and checks every answer
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    #[command(flatten)]
    crowd: Crowd,
    /// How many boards write
    #[arg(long, default_value_t = 300)]
    writers: usize,
    /// How often each of them flushes
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    flush: Duration,
    /// How long the users keep asking Apiary
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long they keep asking DuckDB; 0s leaves it out [default: as long]
    #[arg(long, value_parser = humantime::parse_duration)]
    peer_duration: Option<Duration>,
    /// Kills a node half-way through
    #[arg(long)]
    kill_node: bool,
    /// Asks a question of every shape before the timed part, and checks those too
    #[arg(long)]
    rehearse: bool,
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// The outcome of a run. It displays as the summary.
#[derive(Debug, Serialize)]
pub struct Report {
    setting: Setting,
    users: usize,
    overload: bool,
    writers: usize,
    /// How Apiary did.
    pub apiary: Performance,
    /// How DuckDB did.
    pub peer: Option<Performance>,
    /// Whether their answers were right.
    pub verdict: Verdict,
}

/// How one engine did in the timed part.
#[derive(Debug, Serialize)]
pub struct Performance {
    classes: BTreeMap<Class, Waits>,
    shapes: BTreeMap<&'static str, Waits>,
    /// The waits of what was under way when a node was killed.
    across_the_kill: BTreeMap<Class, Waits>,
    /// How often each error was met, in the timed part or before it.
    pub failures: BTreeMap<String, usize>,
    cost: Cost,
}

/// What the timed part took, up to its last answer.
#[derive(Clone, Debug, Serialize)]
struct Cost {
    seconds: f64,
    puts_and_lists: u64,
    gets_and_heads: u64,
    bytes_read: u64,
    bytes_written: u64,
    dollars: f64,
    cpu_seconds: f64,
    /// Of the largest process, since it started.
    peak_rss_bytes: u64,
}

/// One engine's turn, before its answers are checked.
struct Turn {
    warm_up: Vec<Visit>,
    timed: Vec<Visit>,
    opened: Millis,
    killed: Option<Millis>,
    cost: Cost,
}

/// Runs the benchmark. Wrong answers are in the report; an error means that there is no report.
pub async fn run(args: &Args) -> Result<Report> {
    ensure!(!args.kill_node || args.testbed.nodes > 1, "killing the only node leaves none");
    let testbed = Testbed::start(&args.testbed).await?;
    testbed.await_upkeep(&args.testbed).await;

    let present = Present::begin(testbed.loaded.clone());
    let writers = Writers::start(&testbed, &present, args.writers, args.flush);
    let desk = Desk::new(Engine::Apiary(testbed.rig.client()), present.clone(), args.crowd.limit);
    let ours = apiary_turn(args, &testbed, &desk).await;
    let writes = writers.stop().await?;

    testbed.note("counting every row");
    let last_count = desk.engine.ask(audit(), present.acknowledged(), 0, UNTIMED_LIMIT).await;
    let mut apiary = Performance::of(&ours, &writes, args.duration);
    if let Err(error) = &last_count.answer {
        apiary.failures.insert(format!("the last count: {error:#}"), 1);
    }
    let spared = usize::from(args.testbed.nodes) - usize::from(args.kill_node);
    for node in testbed.rig.nodes()[..spared].iter().filter(|node| node.pid().is_none()) {
        apiary.failures.insert(format!("node {} died: {}", node.index(), node.log_tail(3)), 1);
    }
    testbed.stop_nodes();

    let theirs = peer_turn(args, &testbed, &present, ours.opened).await?;

    testbed.note("checking the answers");
    let live: Vec<_> = writes.into_iter().filter_map(|write| write.outcome.ok()).collect();
    let oracle = Oracle::new(&testbed.farm, &testbed.history, &live).await?;
    let exchanges = ours.exchanges().chain(theirs.iter().flat_map(Turn::exchanges));
    let verdict = Verdict::on(&oracle, exchanges.chain([&last_count]).collect()).await?;
    if last_count.answer.is_ok() && verdict.wrong.is_empty() && oracle.forget_a_row().await? {
        let control = Verdict::on(&oracle, vec![&last_count]).await?;
        ensure!(
            !control.wrong.is_empty(),
            "the check is blind: it missed a row that was taken away"
        );
    }
    testbed.note("done");

    let report = Report {
        setting: testbed.setting.clone(),
        users: args.crowd.users,
        overload: args.crowd.overload,
        writers: args.writers,
        apiary,
        peer: theirs.map(|turn| Performance::of(&turn, &[], Duration::ZERO)),
        verdict,
    };
    args.testbed.save(&report)?;
    Ok(report)
}

async fn apiary_turn(args: &Args, testbed: &Testbed, desk: &Arc<Desk>) -> Turn {
    testbed.note("warming Apiary up");
    let warm_up = warm_up(args, desk).await;

    testbed.note("timing Apiary");
    let nodes = testbed.rig.nodes();
    let usage = || Usage {
        peak_rss_bytes: nodes.iter().map(|node| node.usage().peak_rss_bytes).max().unwrap_or(0),
        cpu_seconds: cpu_seconds(&nodes),
    };
    let kill = async {
        let victim = nodes.last().filter(|_| args.kill_node)?;
        tokio::time::sleep(args.duration / 2).await;
        victim.kill();
        Some(desk.present.now())
    };
    let (turn, killed) = tokio::join!(timed_part(args, testbed, desk, args.duration, usage), kill);
    Turn { warm_up, killed, ..turn }
}

/// The peer has the machine to itself, and its users' clock is put back so that they ask
/// about the times that Apiary's did.
async fn peer_turn(
    args: &Args,
    testbed: &Testbed,
    present: &Present,
    opening: Millis,
) -> Result<Option<Turn>> {
    let duration = args.peer_duration.unwrap_or(args.duration);
    if duration.is_zero() {
        return Ok(None);
    }
    testbed.note("warming DuckDB up");
    let (threads, memory) = (args.testbed.total_threads(), args.testbed.total_memory_and_cache());
    let peer = Peer::start(testbed, present.acknowledged(), threads, memory).await?;
    let pid = peer.duckdb.pid();
    let desk = Desk::new(Engine::Peer(peer), present.rewound_to(opening), args.crowd.limit);
    let warm_up = warm_up(args, &desk).await;

    testbed.note("timing DuckDB");
    let usage = || pid.and_then(Usage::of).unwrap_or_default();
    Ok(Some(Turn { warm_up, ..timed_part(args, testbed, &desk, duration, usage).await }))
}

async fn warm_up(args: &Args, desk: &Desk) -> Vec<Visit> {
    let mut asker = Asker::new(!args.testbed.rig.seed);
    let mut visits = vec![desk.ask(asker.read_everything(desk.present.now()), 0).await];
    if args.rehearse {
        for class in [Class::LookUp, Class::Routine, Class::Dashboard, Class::Scan] {
            for question in asker.ask_all(class, desk.present.now()) {
                visits.push(desk.ask(question, visits.len()).await);
            }
        }
    }
    visits
}

async fn timed_part(
    args: &Args,
    testbed: &Testbed,
    desk: &Arc<Desk>,
    duration: Duration,
    usage: impl Fn() -> Usage,
) -> Turn {
    let (opened, counts_before, usage_before) =
        (desk.present.now(), testbed.rig.proxy().counts(), usage());
    let closing = opened + duration.as_millis() as Millis;
    let timed = args.crowd.visit(desk, closing, args.testbed.rig.seed).await;

    let counts = testbed.rig.proxy().counts().since(&counts_before);
    let requests = |verbs: [Verb; 2]| verbs.iter().map(|&verb| counts.of(verb).requests).sum();
    let usage = usage();
    let cost = Cost {
        seconds: (desk.present.now() - opened) as f64 / 1e3,
        puts_and_lists: requests([Verb::Put, Verb::List]),
        gets_and_heads: requests([Verb::Get, Verb::Head]),
        bytes_read: counts.total().bytes_down,
        bytes_written: counts.total().bytes_up,
        dollars: counts.dollars(),
        cpu_seconds: usage.cpu_seconds - usage_before.cpu_seconds,
        peak_rss_bytes: usage.peak_rss_bytes,
    };
    Turn { warm_up: Vec::new(), timed, opened, killed: None, cost }
}

impl Turn {
    fn exchanges(&self) -> impl Iterator<Item = &Exchange> {
        self.warm_up.iter().chain(&self.timed).flat_map(|visit| &visit.exchanges)
    }
}

impl Performance {
    fn of(turn: &Turn, writes: &[Write], duration: Duration) -> Self {
        let timed = turn.opened..turn.opened + duration.as_millis() as Millis;
        let timed_writes = writes.iter().filter(|write| timed.contains(&write.sent));
        let samples: Vec<_> = (turn
            .timed
            .iter()
            .map(|visit| (visit.class, visit.sent, visit.took(), visit.wait())))
        .chain(timed_writes.map(|write| {
            (Class::Write, write.sent, write.wait, write.outcome.is_ok().then_some(write.wait))
        }))
        .collect();
        let across_the_kill = samples.iter().filter(|&&(_, sent, took, _)| {
            turn.killed
                .is_some_and(|killed| (sent..=sent + took.as_millis() as Millis).contains(&killed))
        });
        let fresh = turn.timed.iter().filter(|visit| visit.class != Class::Repeat);

        let mut failures = BTreeMap::new();
        let query_errors = turn
            .exchanges()
            .filter_map(|exchange| Some(format!("{:#}", exchange.answer.as_ref().err()?)));
        let write_errors =
            writes.iter().filter_map(|write| Some(write.outcome.as_ref().err()?.to_string()));
        for error in query_errors.chain(write_errors) {
            *failures.entry(error).or_default() += 1;
        }
        Self {
            classes: Waits::by_group(samples.iter().map(|&(class, _, _, wait)| (class, wait))),
            shapes: Waits::by_group(fresh.map(|visit| (visit.shape, visit.wait()))),
            across_the_kill: Waits::by_group(
                across_the_kill.map(|&(class, _, _, wait)| (class, wait)),
            ),
            failures,
            cost: turn.cost.clone(),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let variant = if self.overload { "overload" } else { "standard" };
        writeln!(
            formatter,
            "{variant} run: {}; {} users, {} writers",
            self.setting, self.users, self.writers
        )?;
        write!(formatter, "Apiary, waits in seconds\n{}", self.apiary)?;
        if let Some(peer) = &self.peer {
            write!(formatter, "DuckDB, on a table that stands still\n{peer}")?;
        }
        write!(formatter, "{}", self.verdict)
    }
}

impl fmt::Display for Performance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (class, waits) in &self.classes {
            writeln!(formatter, "  {class:9} {waits}")?;
        }
        if !self.across_the_kill.is_empty() {
            let worst = self
                .across_the_kill
                .iter()
                .map(|(class, waits)| format!("{class} {:.1}", waits.max_s));
            writeln!(
                formatter,
                "  longest across the kill: {}",
                worst.collect::<Vec<_>>().join(", ")
            )?;
        }
        if let Some((error, _)) = self.failures.iter().max_by_key(|(_, count)| **count) {
            let (count, error) = (self.failures.values().sum::<usize>(), error.replace('\n', " "));
            writeln!(formatter, "  {count} failures, such as: {error:.90}")?;
        }
        let Cost { seconds, puts_and_lists, gets_and_heads, dollars, .. } = self.cost;
        writeln!(
            formatter,
            "  in {seconds:.0} s: {puts_and_lists} PUT+LIST, {gets_and_heads} GET+HEAD, ${dollars:.3}; \
             {:.2} GB read, {:.2} written; {:.1} cores busy; peak {} MiB",
            self.cost.bytes_read as f64 / 1e9,
            self.cost.bytes_written as f64 / 1e9,
            self.cost.cpu_seconds / seconds,
            self.cost.peak_rss_bytes >> 20,
        )
    }
}
