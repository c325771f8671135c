//! The question that the whole system is for: hourly moisture by field over six months.
//!
//! Each time it has a fresh range. Cold, it is the first thing that new nodes with empty disks are
//! asked. Warm, the sensors are writing meanwhile, which the peers are spared.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use super::check::Checked;
use super::clickhouse::Rollup;
use super::engine::{Engine, Peer};
use super::questions::{Asker, Query};
use super::stopwatch::{Laps, Stopwatch};
use super::testbed::{Setting, Testbed, TestbedArgs};
use super::writers::{Ingest, Present, Writers, acknowledged};

/// Between warm questions, so that each finds the table changed.
const PAUSE: Duration = Duration::from_millis(500);

/// Times hourly moisture by field over six months, cold and warm, beside DuckDB and ClickHouse
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// How many times each engine is started afresh and asked
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    cold: u16,
    /// How many times it is then asked again
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u16).range(1..))]
    warm: u16,
    /// Whom to time beside Apiary; with no value, nobody. ClickHouse is installed on first use
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "duckdb,clickhouse")]
    peers: Vec<PeerName>,
    #[command(flatten)]
    ingest: Ingest,
    #[command(flatten)]
    testbed: TestbedArgs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum PeerName {
    /// On the bucket, with all the nodes' threads
    Duckdb,
    /// On a hand-made rollup, with one node's threads
    Clickhouse,
}

/// What a run measured.
#[derive(Debug, Serialize)]
pub struct Figures {
    setting: Setting,
    apiary: Timing,
    duckdb: Option<Timing>,
    clickhouse: Option<Laps>,
}

#[derive(Debug, Default, Serialize)]
struct Timing {
    cold: Laps,
    warm: Laps,
}

/// Runs the benchmark. Wrong answers are in the verdict; an error means that there is none.
pub async fn run(args: &Args) -> Result<Checked<Figures>> {
    let cluster = &args.testbed;
    let testbed = Testbed::start_tidy(cluster).await?;
    let mut stopwatch = Stopwatch::new(&testbed);
    let mut asker = Asker::new(cluster.question_seed());

    testbed.note("timing Apiary");
    let mut apiary = Timing::default();
    let cold = Vec::from_iter((0..args.cold).map(|_| asker.hourly_moisture_by_field()));
    for query in &cold {
        testbed.replace_nodes(cluster.nodes, cluster.node_config(cluster.cache_size)?).await?;
        let engine = Engine::apiary(&testbed.client(), 1);
        apiary.cold.0.push(stopwatch.time(&engine, query.clone()).await?);
    }

    let present = Present::begin(testbed.loaded.clone());
    let writers = Writers::start(&testbed, &present, &args.ingest);
    let (engine, mut warm) = (Engine::apiary(&testbed.client(), 1), Vec::new());
    tokio::time::sleep(2 * args.ingest.flush).await;
    for _ in 0..args.warm {
        tokio::time::sleep(PAUSE).await;
        let query = asker.at(present.now()).hourly_moisture_by_field();
        stopwatch.acknowledged = present.acknowledged();
        apiary.warm.0.push(stopwatch.time(&engine, query.clone()).await?);
        warm.push(query);
    }
    let live = acknowledged(writers.stop().await?);
    stopwatch.acknowledged = present.acknowledged();
    testbed.stop_nodes();

    let mut figures =
        Figures { setting: testbed.setting.clone(), apiary, duckdb: None, clickhouse: None };
    if args.peers.contains(&PeerName::Duckdb) {
        figures.duckdb = Some(time_duckdb(cluster, &testbed, &mut stopwatch, &cold, &warm).await?);
    }
    if args.peers.contains(&PeerName::Clickhouse) {
        testbed.note("timing ClickHouse");
        let engine = Engine::Rollup(Rollup::start(&testbed, cluster.threads).await?);
        stopwatch.acknowledged = testbed.loaded.clone();
        stopwatch.time(&engine, Rollup::nearest_to(&cold[0])).await?;
        figures.clickhouse =
            Some(stopwatch.time_each(&engine, warm.iter().map(Rollup::nearest_to)).await?);
    }
    Checked::new(figures, cluster, &testbed, &live, stopwatch.exchanges.iter().collect()).await
}

async fn time_duckdb(
    args: &TestbedArgs,
    testbed: &Testbed,
    stopwatch: &mut Stopwatch<'_>,
    cold: &[Query],
    warm: &[Query],
) -> Result<Timing> {
    testbed.note("timing DuckDB");
    let (threads, memory) = (args.total_threads(), args.total_memory_and_cache());
    let mut timing = Timing::default();
    for (index, query) in cold.iter().enumerate() {
        let peer = Peer::start(testbed, stopwatch.acknowledged.clone(), threads, memory).await?;
        let engine = Engine::Peer(peer);
        timing.cold.0.push(stopwatch.time(&engine, query.clone()).await?);
        if index + 1 == cold.len() {
            timing.warm = stopwatch.time_each(&engine, warm.iter().cloned()).await?;
        }
    }
    Ok(timing)
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Timing { cold, warm } = &self.apiary;
        writeln!(formatter, "headline: {}", self.setting)?;
        writeln!(formatter, "  Apiary cold {cold}\n  Apiary warm {warm}")?;
        let mut compare = |name: &str, theirs: &Laps, ours: &Laps| {
            let ratio = theirs.median_s() / ours.median_s();
            writeln!(formatter, "  {name} {theirs}; {ratio:.2} times our wait")
        };
        if let Some(duckdb) = &self.duckdb {
            compare("DuckDB cold", &duckdb.cold, cold)?;
            compare("DuckDB warm", &duckdb.warm, warm)?;
        }
        self.clickhouse.iter().try_for_each(|laps| compare("ClickHouse ", laps, warm))
    }
}
