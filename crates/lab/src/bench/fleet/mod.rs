//! A swarm of the farm's size: how it starts, what it costs, and what faults at peak do to it.
//!
//! One swarm plays a list of [acts](Act), and each prints its findings when it ends. The nodes are
//! seen only from outside: [`traffic`] is what the proxy saw them ask of the store, and a
//! [`census`] is what they say of themselves. Answers are checked after the last act.

pub(super) mod bill;
pub(super) mod census;
mod peak;
pub(super) mod timeline;
pub(crate) mod traffic;

use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde_json::Value;

use self::peak::Blow;
use super::check::Verdict;
use super::engine::{Engine, Exchange};
use super::oracle::Oracle;
use super::questions::{Asker, Query, audit};
use super::testbed::{Setting, Testbed, TestbedArgs};
use super::users::{Crowd, Desk};
use super::writers::{Ingest, Present, Write, Writers, acknowledged};
use crate::Rig;

const CHECKED_AT_A_TIME: usize = 32;
const WARM_SCANS: usize = 9;

/// Runs a swarm of the farm's size through a start, a month's bill, a peak and its faults
#[derive(Clone, Debug, clap::Parser)]
#[command(mut_arg("nodes", |nodes| nodes.default_value("1000")))]
#[command(mut_arg("rows", |rows| rows.default_value("100000000")))]
#[command(mut_arg("threads", |threads| threads.default_value("1")))]
#[command(mut_arg("cache_size", |size| size.default_value("64MiB")))]
#[command(mut_arg("limit", |limit| limit.default_value("5m")))]
pub struct Args {
    /// What to do, in order, after the start and the load
    #[arg(long, value_delimiter = ',', default_value = "idle,bill,peak,outage,site,half")]
    acts: Vec<Act>,
    /// How many boards write
    #[arg(long, default_value_t = 300)]
    writers: usize,
    /// How long an act's steady part lasts
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long the swarm is left to calm down before it counts as idle
    #[arg(long, default_value = "40s", value_parser = humantime::parse_duration)]
    lull: Duration,
    /// How long the store stays away
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    outage: Duration,
    /// Checks answers, in a random order, for only this long [default: until all are checked]
    #[arg(long, value_parser = humantime::parse_duration)]
    check_for: Option<Duration>,
    #[command(flatten)]
    crowd: Crowd,
    #[command(flatten)]
    testbed: TestbedArgs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
enum Act {
    /// What an idle node costs, and how soon a scan has the swarm working
    Idle,
    /// A month of the farm's writes, routine queries and scans
    Bill,
    /// Warm scans of every row, one at a time
    Scans,
    /// All the writers and users at once
    Peak,
    /// The same, and the store goes away
    Outage,
    /// The same, and one site is killed
    Site,
    /// The same, and every other site is killed
    Half,
}

/// The outcome of a run.
#[derive(Debug, Serialize)]
pub struct Report {
    setting: Setting,
    /// The name of each act, and its figures.
    pub findings: Vec<(&'static str, Value)>,
    /// How many answers came. The verdict is on fewer if the time for checking ran out.
    pub answers: usize,
    /// Whether they were right.
    pub verdict: Verdict,
}

/// The swarm, and the record of all that it was asked.
struct Fleet<'a> {
    args: &'a Args,
    testbed: &'a Testbed,
    desk: Arc<Desk>,
    asker: Asker,
    exchanges: Vec<Exchange>,
    writes: Vec<Write>,
}

/// Runs the acts. Wrong answers are in the report; an error means that there is no report.
pub async fn run(args: &Args) -> Result<Report> {
    let mut findings = Vec::new();
    let start = async |config| {
        let launched = Instant::now();
        let rig = Rig::start(config).await?;
        findings.push(announce("start", census::Start::await_rosters(&rig, launched).await)?);
        Ok(rig)
    };
    let testbed = Testbed::start_by(&args.testbed, start).await?.tidied(&args.testbed).await?;
    println!("{}", testbed.setting);
    let present = Present::begin(testbed.loaded.clone());
    let engine = Engine::apiary(&testbed.client(), args.testbed.nodes.into());
    let mut fleet = Fleet {
        args,
        testbed: &testbed,
        desk: Desk::new(engine, present, args.crowd.limit),
        asker: Asker::new(args.testbed.question_seed()),
        exchanges: Vec::new(),
        writes: Vec::new(),
    };
    let everything = fleet.asker.read_everything(fleet.desk.present.now());
    fleet.exchanges.extend(fleet.desk.ask(everything, 0).await.exchanges);

    for &act in &args.acts {
        testbed.note(&format!("{act:?}"));
        findings.push(match act {
            Act::Idle => announce("idle", fleet.idle().await?),
            Act::Bill => announce("bill", fleet.bill().await?),
            Act::Scans => announce("scans", fleet.warm_scans().await?),
            Act::Peak => announce("peak", fleet.peak(None).await?),
            Act::Outage => announce("outage", fleet.peak(Some(Blow::Outage)).await?),
            Act::Site => announce("site", fleet.peak(Some(Blow::Site)).await?),
            Act::Half => announce("half", fleet.peak(Some(Blow::Half)).await?),
        }?);
    }

    testbed.note("counting every row, and checking the answers");
    fleet.ask(audit(), 0).await?;
    testbed.stop_nodes();
    let (answers, verdict) = fleet.check().await?;
    println!("{answers} answers came");
    let report = Report { setting: testbed.setting.clone(), findings, answers, verdict };
    args.testbed.save(&report)?;
    Ok(report)
}

pub(super) fn announce<Name: Display>(
    act: Name,
    finding: impl Display + Serialize,
) -> Result<(Name, Value)> {
    println!("== {act}\n{finding}");
    Ok((act, serde_json::to_value(finding)?))
}

/// Seconds, in the order in which the scans were sent.
#[derive(Serialize)]
struct WarmScans(Vec<f64>);

impl Display for WarmScans {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut sorted = self.0.clone();
        sorted.sort_by(f64::total_cmp);
        write!(formatter, "median {:.3} s of {:.3?}", sorted[sorted.len() / 2], self.0)
    }
}

impl Fleet<'_> {
    fn rig(&self) -> &Rig {
        &self.testbed.rig
    }

    fn start_writers(&self, flush: Duration) -> Writers {
        let ingest = Ingest { writers: self.args.writers, flush };
        Writers::start(self.testbed, &self.desk.present, &ingest)
    }

    /// Sends `query` to node `seat`, and returns the wait.
    async fn ask(&mut self, query: Query, seat: usize) -> Result<Duration> {
        let (versions, limit) = (self.desk.present.acknowledged(), self.args.crowd.limit);
        let exchange = self.desk.engine.ask(query, versions, seat, limit).await;
        let (wait, error) = (exchange.wait, exchange.answer.as_ref().err());
        anyhow::ensure!(error.is_none(), "{error:?} from {}", exchange.query.sql);
        self.exchanges.push(exchange);
        Ok(wait)
    }

    /// The first scan is left out, since it finds the swarm asleep.
    async fn warm_scans(&mut self) -> Result<WarmScans> {
        let mut seconds = Vec::new();
        for _ in 0..=WARM_SCANS {
            let scan = self.asker.dry_readings_ever();
            seconds.push(self.ask(scan, 0).await?.as_secs_f64());
        }
        Ok(WarmScans(seconds.split_off(1)))
    }

    /// How many answers there are, and the verdict. The last, which counts every row, goes first.
    async fn check(mut self) -> Result<(usize, Verdict)> {
        let live = acknowledged(self.writes);
        let oracle =
            Oracle::new(&self.testbed.data.farm, &self.testbed.data.history, &live).await?;
        let last_count = self.exchanges.pop().context("nothing was asked")?;
        let mut verdict = Verdict::on(&oracle, vec![&last_count]).await?;

        self.exchanges.retain(|exchange| exchange.answer.is_ok());
        self.exchanges.shuffle(&mut ChaCha8Rng::seed_from_u64(self.args.testbed.rig.seed));
        let started = Instant::now();
        for some in self.exchanges.chunks(CHECKED_AT_A_TIME) {
            if self.args.check_for.is_some_and(|limit| started.elapsed() > limit) {
                break;
            }
            let Verdict { checked, wrong, .. } =
                Verdict::on(&oracle, some.iter().collect()).await?;
            verdict.checked += checked;
            verdict.wrong.extend(wrong);
        }
        Ok((self.exchanges.len() + 1, verdict))
    }
}
