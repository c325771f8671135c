//! What more nodes gain a scan of every row, beside what more threads gain DuckDB.
//!
//! The lone node has as much cache as all the nodes together, and DuckDB keeps its cache when it
//! loses its threads, so that neither speed-up is that of a bigger cache.

use std::fmt;

use anyhow::Result;
use serde::Serialize;

use super::check::Checked;
use super::engine::{Engine, Peer};
use super::questions::Asker;
use super::stopwatch::{Laps, Stopwatch};
use super::testbed::{Setting, Testbed, TestbedArgs};

/// Times a scan on one node and on many, beside DuckDB on as many threads
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// How many warm runs to take the median of
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    repeats: u16,
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// What a run measured.
#[derive(Debug, Serialize)]
pub struct Figures {
    setting: Setting,
    apiary: Contender,
    peer: Contender,
}

#[derive(Debug, Serialize)]
struct Contender {
    all_threads: Laps,
    few_threads: Laps,
}

/// Runs the benchmark. Wrong answers are in the verdict; an error means that there is none.
pub async fn run(args: &Args) -> Result<Checked<Figures>> {
    let (repeats, args) = (args.repeats, &args.testbed);
    let testbed = Testbed::start_tidy(args).await?;
    let mut stopwatch = Stopwatch::new(&testbed);
    // Every engine gets the same parameters in the same order. The first scan fills its caches.
    let mut time_warm = async |engine: &Engine| {
        let mut asker = Asker::new(args.question_seed());
        stopwatch.time(engine, asker.dry_readings_ever()).await?;
        stopwatch.time_each(engine, (0..repeats).map(|_| asker.dry_readings_ever())).await
    };
    let fresh_nodes = async |nodes: u16| {
        testbed.note(&format!("timing Apiary on {nodes} of the nodes"));
        let config = args.node_config(args.cache_size * (args.nodes / nodes))?;
        testbed.replace_nodes(nodes, config).await?;
        anyhow::Ok(Engine::apiary(&testbed.client(), 1))
    };
    let apiary = Contender {
        all_threads: time_warm(&fresh_nodes(args.nodes).await?).await?,
        few_threads: time_warm(&fresh_nodes(1).await?).await?,
    };
    testbed.stop_nodes();

    testbed.note("timing DuckDB");
    let (threads, memory) = (args.total_threads(), args.total_memory_and_cache());
    let duckdb =
        Engine::Peer(Peer::start(&testbed, testbed.loaded.clone(), threads, memory).await?);
    let all_threads = time_warm(&duckdb).await?;
    let server = duckdb.server().expect("a peer has one");
    server.run(&format!("SET GLOBAL threads = {}", args.threads)).await?;
    let peer = Contender { all_threads, few_threads: time_warm(&duckdb).await? };
    drop(duckdb);

    let figures = Figures { setting: testbed.setting.clone(), apiary, peer };
    Checked::new(figures, args, &testbed, &[], stopwatch.exchanges.iter().collect()).await
}

impl Contender {
    fn speed_up(&self) -> f64 {
        self.few_threads.median_s() / self.all_threads.median_s()
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let few = self.setting.threads;
        let all = usize::from(self.setting.nodes) * few;
        writeln!(formatter, "scaling: {}", self.setting)?;
        for (name, contender) in [("Apiary", &self.apiary), ("DuckDB", &self.peer)] {
            writeln!(formatter, "  {name} {all:2} threads: {}", contender.all_threads)?;
            writeln!(formatter, "  {name} {few:2} threads: {}", contender.few_threads)?;
        }
        let (ours, theirs) = (self.apiary.speed_up(), self.peer.speed_up());
        let percent = 100.0 * ours / theirs;
        writeln!(formatter, "speed-up {ours:.2}, which is {percent:.0}% of DuckDB's {theirs:.2}")
    }
}
