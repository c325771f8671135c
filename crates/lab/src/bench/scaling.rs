//! One query at a time: what more nodes gain, beside what more threads gain DuckDB, and the
//! headline question from cold and from warm.
//!
//! The lone node has as much cache as all the nodes together, and DuckDB has the same memory both
//! times, so that neither speed-up is that of a bigger cache.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail};
use serde::Serialize;

use super::check::Verdict;
use super::engine::{Engine, Exchange, Peer};
use super::oracle::Oracle;
use super::questions::{Asker, Query};
use super::testbed::{Setting, Testbed, TestbedArgs, cpu_seconds};
use crate::Client;
use crate::rig::Usage;

const LIMIT: Duration = Duration::from_secs(600);

/// Times a scan on one node and on many, beside DuckDB on as many threads
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// How many warm runs of each query to take the median of
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    repeats: u16,
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// The outcome of a run. It displays as the summary.
#[derive(Debug, Serialize)]
pub struct Report {
    setting: Setting,
    apiary: Contender,
    peer: Contender,
    /// Apiary's speed-up over DuckDB's.
    share_of_speed_up: f64,
    /// Whether the answers were right.
    pub verdict: Verdict,
}

#[derive(Debug, Serialize)]
struct Contender {
    headline: Timing,
    scan_on_few_threads: Timing,
    scan_on_all_threads: Timing,
    speed_up: f64,
}

/// One shape, asked several times with fresh parameters.
#[derive(Debug, Serialize)]
struct Timing {
    /// The first time, which fills whatever caches there are.
    first_s: f64,
    warm_s: Vec<f64>,
    warm_median_s: f64,
    warm_cores_busy: f64,
    warm_bytes_read: u64,
}

/// Runs the benchmark. Wrong answers are in the report; an error means that there is no report.
pub async fn run(args: &Args) -> Result<Report> {
    let testbed = Testbed::start(&args.testbed).await?;
    testbed.await_upkeep(&args.testbed).await;
    let mut race = Race { args, testbed: &testbed, exchanges: Vec::new() };
    let apiary = race.contender(Race::fresh_apiary).await?;
    testbed.stop_nodes();
    let peer = race.contender(Race::fresh_peer).await?;

    testbed.note("checking the answers");
    let oracle = Oracle::new(&testbed.farm, &testbed.history, &[]).await?;
    let verdict = Verdict::on(&oracle, race.exchanges.iter().collect()).await?;
    testbed.note("done");

    let share_of_speed_up = apiary.speed_up / peer.speed_up;
    let report =
        Report { setting: testbed.setting.clone(), apiary, peer, share_of_speed_up, verdict };
    args.testbed.save(&report)?;
    Ok(report)
}

struct Race<'a> {
    args: &'a Args,
    testbed: &'a Testbed,
    exchanges: Vec<Exchange>,
}

impl Race<'_> {
    /// `fresh` starts the engine with empty caches, and the threads of so many nodes.
    async fn contender(
        &mut self,
        fresh: impl AsyncFn(&Self, u16) -> Result<Engine>,
    ) -> Result<Contender> {
        let engine = fresh(self, self.args.testbed.nodes).await?;
        let headline = self.time(&engine, Asker::hourly_moisture_by_field).await?;
        let scan_on_all_threads = self.time(&engine, Asker::dry_readings_ever).await?;
        drop(engine);

        let engine = fresh(self, 1).await?;
        let scan_on_few_threads = self.time(&engine, Asker::dry_readings_ever).await?;
        let speed_up = scan_on_few_threads.warm_median_s / scan_on_all_threads.warm_median_s;
        Ok(Contender { headline, scan_on_few_threads, scan_on_all_threads, speed_up })
    }

    async fn fresh_apiary(&self, nodes: u16) -> Result<Engine> {
        self.testbed.note(&format!("timing Apiary on {nodes} of the nodes"));
        let args = &self.args.testbed;
        // The nodes before leave rather than die, so that the new ones do not wait on them.
        self.testbed.retire_nodes().await?;
        let config = args.node_config(args.cache_size * (args.nodes / nodes))?;
        let nodes = self.testbed.rig.add_nodes(nodes.into(), config).await?;
        Ok(Engine::Apiary(Client::new(nodes.iter().map(|node| node.url()))))
    }

    async fn fresh_peer(&self, nodes: u16) -> Result<Engine> {
        let args = &self.args.testbed;
        let threads = usize::from(nodes) * args.threads;
        self.testbed.note(&format!("timing DuckDB on {threads} threads"));
        let versions = self.testbed.loaded.clone();
        Ok(Engine::Peer(
            Peer::start(self.testbed, versions, threads, args.total_memory_and_cache()).await?,
        ))
    }

    /// Every engine gets the same parameters in the same order.
    async fn time(&mut self, engine: &Engine, shape: fn(&mut Asker) -> Query) -> Result<Timing> {
        let mut asker = Asker::new(self.args.testbed.rig.seed);
        let first_s = self.ask(engine, shape(&mut asker)).await?;

        let (cpu_before, counts_before) =
            (self.cpu_seconds(engine), self.testbed.rig.proxy().counts());
        let mut warm_s = Vec::new();
        for _ in 0..self.args.repeats {
            warm_s.push(self.ask(engine, shape(&mut asker)).await?);
        }
        let bytes_read = self.testbed.rig.proxy().counts().since(&counts_before).total().bytes_down;
        warm_s.sort_by(f64::total_cmp);
        Ok(Timing {
            first_s,
            warm_median_s: warm_s[warm_s.len() / 2],
            warm_cores_busy: (self.cpu_seconds(engine) - cpu_before) / warm_s.iter().sum::<f64>(),
            warm_bytes_read: bytes_read / u64::from(self.args.repeats),
            warm_s,
        })
    }

    async fn ask(&mut self, engine: &Engine, query: Query) -> Result<f64> {
        let exchange = engine.ask(query, self.testbed.loaded.clone(), 0, LIMIT).await;
        if let Err(error) = &exchange.answer {
            bail!("{} failed: {error:#}\n{}", exchange.engine, exchange.query.sql);
        }
        let seconds = exchange.wait.as_secs_f64();
        self.exchanges.push(exchange);
        Ok(seconds)
    }

    fn cpu_seconds(&self, engine: &Engine) -> f64 {
        match engine {
            Engine::Apiary(_) => cpu_seconds(&self.testbed.rig.nodes()),
            Engine::Peer(peer) => {
                peer.duckdb.pid().and_then(Usage::of).unwrap_or_default().cpu_seconds
            }
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Setting { nodes, threads, .. } = self.setting;
        let all = usize::from(nodes) * threads;
        writeln!(formatter, "scaling: {}", self.setting)?;
        for (name, contender) in [("Apiary", &self.apiary), ("DuckDB", &self.peer)] {
            writeln!(formatter, "{name}")?;
            writeln!(formatter, "  headline, {all:3} threads: {}", contender.headline)?;
            writeln!(formatter, "  scan,     {all:3} threads: {}", contender.scan_on_all_threads)?;
            writeln!(
                formatter,
                "  scan,     {threads:3} threads: {}",
                contender.scan_on_few_threads
            )?;
            writeln!(formatter, "  speed-up {:.2}", contender.speed_up)?;
        }
        let (ours, theirs) = (&self.apiary.headline, &self.peer.headline);
        writeln!(
            formatter,
            "headline: {:.2} times DuckDB's speed cold, {:.2} warm",
            theirs.first_s / ours.first_s,
            theirs.warm_median_s / ours.warm_median_s
        )?;
        writeln!(formatter, "share of DuckDB's speed-up {:.0}%", 100.0 * self.share_of_speed_up)?;
        write!(formatter, "{}", self.verdict)
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_s, warm_median_s, warm_cores_busy, .. } = self;
        write!(
            formatter,
            "first {first_s:6.2} s, warm {warm_median_s:6.2} s ({warm_cores_busy:.1} cores busy, {:.2} GB read)",
            self.warm_bytes_read as f64 / 1e9
        )
    }
}
