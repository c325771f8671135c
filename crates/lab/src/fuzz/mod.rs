//! Seeded mutation fuzzing of everything that a stranger can send to a real node.
//!
//! A *case* is a number, from which a [`Target`] makes something well formed and then [damages](mutate)
//! it. Whatever the node is sent, it must answer in time, without a 500, and stay alive within its
//! memory; each target adds what it knows of right answers. Objects in the bucket are fuzzed by
//! `apiary-simulation --mode vandal`.

mod cache;
mod http;
mod lines;
mod mutate;
mod postgres;
mod rows;
mod sql;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use futures::future::try_join_all;

use crate::cli::RigArgs;
use crate::dice::Dice;
use crate::rig::Node;
use crate::{Client, NodeConfig, Rig, RigConfig};

const MEMORY_BYTES: u64 = 512 << 20;

/// Sends damaged requests to nodes, and fails if one crashes, hangs, swells or half applies any
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// What to fuzz, each on a node of its own [default: everything]
    #[arg(long, value_enum, value_delimiter = ',')]
    target: Vec<Target>,
    /// How long to go on
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The most cases for each target, numbered from `--seed`. To replay one, give its number and 1
    #[arg(long, default_value_t = u32::MAX.into(), hide_default_value = true)]
    cases: u64,
    #[command(flatten)]
    rig: RigArgs,
}

/// A way into a node.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Target {
    /// Bodies of rows, in every format and encoding
    Rows,
    /// Bodies of line protocol
    Lines,
    /// Methods, paths, parameters, headers and framing
    Http,
    /// Messages of the Postgres protocol
    Postgres,
    /// Statements, and calls of every function
    Sql,
    /// The files of the cache on disk
    Cache,
}

/// What came of one target's cases.
#[derive(Debug)]
pub struct Report {
    target: Target,
    /// How many were taken as well formed. The rest were refused.
    pub accepted: u64,
    /// How many were tried.
    pub tried: u64,
    /// What went wrong.
    pub findings: Vec<String>,
}

/// Fuzzes the targets that `args` names, side by side.
pub async fn run(args: &Args) -> Result<Vec<Report>> {
    let (config, first) = (args.rig.config()?, args.rig.seed);
    let targets = if args.target.is_empty() { Target::value_variants() } else { &args.target };
    let each = |&target| fuzz(config.clone(), target, first..first + args.cases, args.duration);
    try_join_all(targets.iter().map(each)).await
}

/// Tries `cases` on a node of its own, until they or the time run out.
pub async fn fuzz(
    config: RigConfig,
    target: Target,
    cases: Range<u64>,
    limit: Duration,
) -> Result<Report> {
    let victim = &Victim::start(config).await?;
    let report = Report { target, accepted: 0, tried: 0, findings: Vec::new() };
    match target {
        Target::Rows => report.of(rows::Rows::on(victim).await?, victim, cases, limit).await,
        Target::Lines => report.of(lines::Lines::on(victim).await?, victim, cases, limit).await,
        Target::Http => report.of(http::Http::on(victim).await?, victim, cases, limit).await,
        Target::Postgres => {
            report.of(postgres::Postgres::on(victim).await?, victim, cases, limit).await
        }
        Target::Sql => report.of(sql::Sql::on(victim).await?, victim, cases, limit).await,
        Target::Cache => report.of(cache::Cache::on(victim).await?, victim, cases, limit).await,
    }
}

trait Attack {
    /// What is sent, which a finding quotes.
    type Case: fmt::Debug;

    fn make(&self, dice: &Dice) -> Self::Case;

    /// Whether the node accepted `case`. An error is a finding.
    async fn send(&mut self, case: &Self::Case, victim: &Victim) -> Result<bool>;
}

impl Report {
    async fn of(
        mut self,
        mut attack: impl Attack,
        victim: &Victim,
        cases: Range<u64>,
        limit: Duration,
    ) -> Result<Report> {
        let started = Instant::now();
        for number in cases.take_while(|_| started.elapsed() < limit) {
            let case = attack.make(&Dice::new(number));
            let outcome = attack.send(&case, victim).await;
            self.tried += 1;
            match victim.ensure_well().await.and(outcome) {
                Ok(is_accepted) => self.accepted += u64::from(is_accepted),
                Err(fault) => {
                    let (fault, case) = (format!("{fault:#}"), format!("{case:?}"));
                    self.findings.push(format!("case {number}: {fault:.600}\n    {case:.1500}"));
                }
            }
        }
        Ok(self)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { target, accepted, tried, findings } = self;
        findings.iter().try_for_each(|finding| writeln!(formatter, "{target:?} {finding}"))?;
        let found = findings.len();
        write!(formatter, "{target:?}: {tried} cases, {accepted} accepted, {found} findings")
    }
}

struct Victim {
    node: Arc<Node>,
    client: Client,
    _rig: Rig,
}

impl Victim {
    async fn start(config: RigConfig) -> Result<Victim> {
        let flags = ["--memory", &MEMORY_BYTES.to_string(), "--threads", "2"];
        let node = NodeConfig { postgres: true, ..config.node.clone() }.args(flags);
        let rig = Rig::start(config).await?;
        let node = rig.add_node(node).await?;
        Ok(Victim { client: node.client(), node, _rig: rig })
    }

    /// Fails if the node has died or outgrown its memory, and then starts it afresh.
    async fn ensure_well(&self) -> Result<()> {
        let usage = self.node.pid().and_then(crate::rig::Usage::of);
        let fault = match usage.map(|usage| usage.peak_rss_bytes) {
            Some(..=MEMORY_BYTES) => return Ok(()),
            Some(bytes) => format!("the node grew to {} MiB", bytes >> 20),
            None => format!("the node died: {}", self.node.log_tail(3)),
        };
        self.node.restart().await?;
        bail!(fault)
    }

    /// After a client has hung up, the node must stop working for it.
    async fn ensure_falls_idle(&self) -> Result<()> {
        let mut before = self.node.usage().cpu_seconds;
        for _ in 0..30 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let now = self.node.usage().cpu_seconds;
            if now - before < 0.05 {
                return Ok(());
            }
            before = now;
        }
        self.node.restart().await?;
        bail!("the node was still at work half a minute after its client had gone")
    }
}

/// Whether `status` is success. It is an error if it blames the node for what a client sent.
fn is_success(status: u16, body: &[u8]) -> Result<bool> {
    ensure!(status != 500, "500: {}", String::from_utf8_lossy(body));
    Ok((200..300).contains(&status))
}
