//! The standard run: many users ask at once while the sensors write, first Apiary and then DuckDB.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::check::Checked;
use super::engine::{Engine, Peer};
use super::farm::Millis;
use super::fault::Fault;
use super::questions::{Asker, Class, audit};
use super::testbed::{Setting, Testbed, TestbedArgs};
use super::turn::{Performance, Turn, timed_part, timed_part_with};
use super::users::{Crowd, Desk, Visit};
use super::writers::{Ingest, Present, Writers, acknowledged};
use std::sync::Arc;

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
    apiary.note_deaths(&testbed, args.fault);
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

async fn apiary_turn(args: &Args, testbed: &Testbed, desk: &Arc<Desk>) -> Turn {
    testbed.note("warming Apiary up");
    let warm_up = warm_up(args, desk).await;

    testbed.note("timing Apiary");
    let crowd = async |closing| args.crowd.visit(desk, closing, args.testbed.question_seed()).await;
    let mut turn =
        timed_part_with(args.fault, testbed, desk, args.lead_in, args.duration, crowd).await;
    turn.warm_up = warm_up;
    turn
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
    let desk = Desk::new(Engine::Peer(peer.into()), present.rewound_to(opening), args.crowd.limit);
    let warm_up = warm_up(args, &desk).await;

    testbed.note("timing DuckDB");
    let crowd =
        async |closing| args.crowd.visit(&desk, closing, args.testbed.question_seed()).await;
    // Its one cache is warm already, and a lead-in would hide waits that outlast the timed part.
    let mut turn = timed_part(testbed, &desk, Duration::ZERO, duration, crowd).await;
    turn.warm_up = warm_up;
    Ok(Some(turn))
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
