//! The standard run: many users ask at once while the sensors write, first Apiary and then DuckDB.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::check::Checked;
use super::engine::{Engine, Exchange, Peer};
use super::farm::Millis;
use super::fault::Fault;
use super::questions::{Asker, Class, audit};
use super::testbed::{Setting, Testbed, TestbedArgs, cpu_seconds};
use super::users::{Crowd, Desk, Visit};
use super::waits::Waits;
use super::writers::{Ingest, Present, Write, Writers, acknowledged};
use crate::Verb;
use crate::rig::Usage;

/// For the queries before and after the timed part.
const UNTIMED_LIMIT: Duration = Duration::from_secs(300);

/// How many of the shapes that are not scans the summary names.
const SLOWEST_SHOWN: usize = 8;

/// Times users' questions on a live table, beside DuckDB, and checks every answer
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    #[command(flatten)]
    crowd: Crowd,
    #[command(flatten)]
    ingest: Ingest,
    /// How long the users ask Apiary before their waits count, since each node has caches of its own
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    lead_in: Duration,
    /// How long they then keep asking Apiary
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long they keep asking DuckDB; 0s leaves it out [default: as long]
    #[arg(long, value_parser = humantime::parse_duration)]
    peer_duration: Option<Duration>,
    /// What befalls one node, from half-way through to the end
    #[arg(long)]
    fault: Option<Fault>,
    /// Asks a question of every shape before the timed part, and checks those too
    #[arg(long)]
    rehearse: bool,
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// What a run measured.
#[derive(Debug, Serialize)]
pub struct Figures {
    setting: Setting,
    users: usize,
    overload: bool,
    writers: usize,
    fault: Option<Fault>,
    /// How Apiary did.
    pub apiary: Performance,
    /// How DuckDB did.
    pub peer: Option<Performance>,
}

/// How one engine did in the timed part.
#[derive(Debug, Serialize)]
pub struct Performance {
    classes: BTreeMap<Class, Waits>,
    shapes: BTreeMap<Class, BTreeMap<&'static str, Waits>>,
    /// The waits of what had ended by the time of the fault, and of the rest.
    around_the_fault: Option<[BTreeMap<Class, Waits>; 2]>,
    /// How often each error was met, in the timed part or before it.
    pub failures: BTreeMap<String, usize>,
    /// How often each error made a user try another node.
    setbacks: BTreeMap<String, usize>,
    cost: Cost,
    /// Every wait, so that runs can be pooled.
    samples: Vec<Sample>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Sample {
    class: Class,
    /// From the start of the timed part.
    sent_s: f64,
    took_s: f64,
    answered: bool,
}

/// What the lead-in and the timed part took, up to the last answer.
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
    visits: Vec<Visit>,
    opened: Millis,
    /// What was sent during these times counts.
    timed: Range<Millis>,
    struck: Option<Millis>,
    cost: Cost,
}

/// Runs the benchmark. Wrong answers are in the verdict; an error means that there is none.
pub async fn run(args: &Args) -> Result<Checked<Figures>> {
    ensure!(args.fault.is_none() || args.testbed.nodes > 1, "a fault needs a node to spare");
    let testbed = Testbed::start_tidy(&args.testbed).await?;

    let present = Present::begin(testbed.loaded.clone());
    let writers = Writers::start(&testbed, &present, &args.ingest);
    let engine = Engine::apiary(&testbed.client(), args.crowd.users);
    let desk = Desk::new(engine, present.clone(), args.crowd.limit);
    let ours = apiary_turn(args, &testbed, &desk).await;
    let writes = writers.stop().await?;

    testbed.note("counting every row");
    let last_count = desk.engine.ask(audit(), present.acknowledged(), 0, UNTIMED_LIMIT).await;
    let mut apiary = Performance::of(&ours, &writes);
    if let Err(error) = &last_count.answer {
        apiary.failures.insert(format!("the last count: {error:#}"), 1);
    }
    let spared = usize::from(args.testbed.nodes) - usize::from(args.fault == Some(Fault::Kill));
    for node in testbed.rig.nodes()[..spared].iter().filter(|node| node.has_ended()) {
        apiary.failures.insert(format!("node {} died: {}", node.index(), node.log_tail(3)), 1);
    }
    testbed.stop_nodes();

    let theirs = peer_turn(args, &testbed, &present, ours.opened).await?;
    let figures = Figures {
        setting: testbed.setting.clone(),
        users: args.crowd.users,
        overload: args.crowd.overload,
        writers: args.ingest.writers,
        fault: args.fault,
        apiary,
        peer: theirs.as_ref().map(|turn| Performance::of(turn, &[])),
    };
    let exchanges = ours.exchanges().chain(theirs.iter().flat_map(Turn::exchanges));
    let exchanges = exchanges.chain([&last_count]).collect();
    Checked::new(figures, &args.testbed, &testbed, &acknowledged(writes), exchanges).await
}

/// Sums up the waits of several standard runs together, which may give enough for a p99
#[derive(Clone, Debug, clap::Parser)]
pub struct PoolArgs {
    /// What the runs wrote with --report
    #[arg(required = true)]
    reports: Vec<PathBuf>,
}

/// Returns the summary.
pub fn pool(args: &PoolArgs) -> Result<String> {
    let mut pools = [("apiary", Vec::new()), ("peer", Vec::new())];
    for path in &args.reports {
        let report = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        let report: serde_json::Value = serde_json::from_slice(&report)?;
        for (engine, pool) in &mut pools {
            let samples = Option::<Vec<Sample>>::deserialize(&report[*engine]["samples"])?;
            pool.extend(samples.unwrap_or_default());
        }
    }
    let lines = pools.iter().flat_map(|(engine, pool)| {
        by_class(pool)
            .into_iter()
            .map(move |(class, waits)| format!("{engine:6} {class:9} {waits}\n"))
    });
    Ok(lines.collect())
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
    let strike = async {
        let (fault, victim) = args.fault.zip(nodes.last())?;
        tokio::time::sleep(args.lead_in + args.duration / 2).await;
        Some((desk.present.now(), fault.strike(victim.clone())))
    };
    let (turn, strike) =
        tokio::join!(timed_part(args, testbed, desk, args.lead_in, args.duration, usage), strike);
    Turn { warm_up, struck: strike.map(|(time, _affliction)| time), ..turn }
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
    // Its one cache is warm already, and a lead-in would hide waits that outlast the timed part.
    let turn = timed_part(args, testbed, &desk, Duration::ZERO, duration, usage).await;
    Ok(Some(Turn { warm_up, ..turn }))
}

async fn warm_up(args: &Args, desk: &Desk) -> Vec<Visit> {
    let mut asker = Asker::new(!args.testbed.question_seed());
    let everything = asker.read_everything(desk.present.now());
    let mut visits = vec![desk.ask_within(UNTIMED_LIMIT, everything, 0).await];
    if args.rehearse {
        for class in Class::QUESTIONS {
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
    lead_in: Duration,
    duration: Duration,
    usage: impl Fn() -> Usage,
) -> Turn {
    let (opened, counts_before, usage_before) =
        (desk.present.now(), testbed.rig.proxy().counts(), usage());
    let after = |time: Duration| opened + time.as_millis() as Millis;
    let timed = after(lead_in)..after(lead_in + duration);
    let visits = args.crowd.visit(desk, timed.end, args.testbed.question_seed()).await;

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
    Turn { warm_up: Vec::new(), visits, opened, timed, struck: None, cost }
}

impl Turn {
    fn exchanges(&self) -> impl Iterator<Item = &Exchange> {
        self.warm_up.iter().chain(&self.visits).flat_map(|visit| &visit.exchanges)
    }
}

impl Performance {
    fn of(turn: &Turn, writes: &[Write]) -> Self {
        let seconds = |time: Millis| (time - turn.timed.start) as f64 / 1e3;
        let sample = |class, sent, took: Duration, answered| Sample {
            class,
            sent_s: seconds(sent),
            took_s: took.as_secs_f64(),
            answered,
        };
        let visits = || turn.visits.iter().filter(|visit| turn.timed.contains(&visit.sent));
        let samples: Vec<_> =
            visits()
                .map(|visit| sample(visit.class, visit.sent, visit.took(), visit.wait().is_some()))
                .chain(writes.iter().filter(|write| turn.timed.contains(&write.sent)).map(
                    |write| sample(Class::Write, write.sent, write.wait, write.outcome.is_ok()),
                ))
                .collect();
        let around_the_fault = turn.struck.map(|struck| {
            let ended_before = |sample: &&Sample| sample.sent_s + sample.took_s < seconds(struck);
            <[Vec<_>; 2]>::from(samples.iter().partition(ended_before)).map(by_class)
        });
        let shapes = Class::QUESTIONS.map(|class| {
            let visits = visits().filter(|visit| visit.class == class);
            (class, Waits::by_group(visits.map(|visit| (visit.shape, visit.wait()))))
        });

        let query_errors = turn
            .exchanges()
            .filter_map(|exchange| Some(format!("{:#}", exchange.answer.as_ref().err()?)));
        let write_errors =
            writes.iter().filter_map(|write| Some(write.outcome.as_ref().err()?.to_string()));
        Self {
            classes: by_class(&samples),
            shapes: shapes.into(),
            around_the_fault,
            failures: tally(query_errors.chain(write_errors)),
            setbacks: tally(turn.exchanges().flat_map(|exchange| exchange.setbacks.clone())),
            cost: turn.cost.clone(),
            samples,
        }
    }

    /// The median and the longest wait of the `most` slowest shapes of `classes`.
    fn slowest(&self, classes: &[Class], most: usize) -> String {
        let mut shapes = Vec::from_iter(classes.iter().flat_map(|class| &self.shapes[class]));
        shapes.sort_by(|(_, one), (_, other)| other.max_s.total_cmp(&one.max_s));
        let shown = shapes.iter().take(most);
        shown
            .map(|(shape, waits)| format!(" {shape} {:.2}/{:.2}", waits.p50_s, waits.max_s))
            .collect()
    }
}

fn by_class<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> BTreeMap<Class, Waits> {
    Waits::by_group(samples.into_iter().map(|sample| {
        (sample.class, sample.answered.then(|| Duration::from_secs_f64(sample.took_s)))
    }))
}

fn tally(errors: impl Iterator<Item = String>) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    errors.for_each(|error| *counts.entry(error).or_default() += 1);
    counts
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { setting, users, writers, apiary, .. } = self;
        let variant = if self.overload { "overload" } else { "standard" };
        writeln!(formatter, "{variant} run: {setting}; {users} users, {writers} writers")?;
        write!(formatter, "Apiary, waits in seconds\n{apiary}")?;
        let quick = [Class::LookUp, Class::Routine, Class::Dashboard];
        writeln!(formatter, "  slowest, p50/max:{}", apiary.slowest(&quick, SLOWEST_SHOWN))?;
        writeln!(formatter, "  scans:{}", apiary.slowest(&[Class::Scan], usize::MAX))?;
        if let Some(peer) = &self.peer {
            write!(formatter, "DuckDB, on a table that stands still\n{peer}")?;
        }
        Ok(())
    }
}

impl fmt::Display for Performance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (class, waits) in &self.classes {
            writeln!(formatter, "  {class:9} {waits}")?;
        }
        for (when, classes) in
            ["before", "after"].iter().zip(self.around_the_fault.iter().flatten())
        {
            let longest =
                classes.iter().map(|(class, waits)| format!(" {class} {:.1}", waits.max_s));
            writeln!(formatter, "  longest {when} the fault:{}", String::from_iter(longest))?;
        }
        for (what, errors) in [("failures", &self.failures), ("tries again", &self.setbacks)] {
            if let Some((error, _)) = errors.iter().max_by_key(|(_, count)| **count) {
                let (count, error) = (errors.values().sum::<usize>(), error.replace('\n', " "));
                writeln!(formatter, "  {count} {what}, most often: {error:.90}")?;
            }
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
