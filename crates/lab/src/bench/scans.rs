//! Scans, one at a time: from empty disks, warm beside DuckDB, and with one node very slow.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result};
use serde::Serialize;

use super::check::Checked;
use super::engine::{Engine, Peer};
use super::farm::HISTORY;
use super::fault::Fault;
use super::questions::{Asker, Class, Query, Question};
use super::stopwatch::{Lap, Laps, Stopwatch};
use super::testbed::{Setting, Testbed, TestbedArgs};
use crate::Profile;

/// What a scan for dry readings cannot do without. Statistics can stand in for most of `ts`.
const COLUMNS_NEEDED: [&str; 3] = ["field", "moisture", "temperature"];

/// Times scans from empty disks, warm beside DuckDB, and with one node ten times slower
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// How many warm runs of each shape to take the median of; 0 leaves only the first two scans
    #[arg(long, default_value_t = 3)]
    repeats: u16,
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// What a run measured.
#[derive(Debug, Serialize)]
pub struct Figures {
    setting: Setting,
    /// A scan of every row on nodes with empty disks.
    first: Lap,
    /// The same with other parameters.
    second: Lap,
    bytes_needed: u64,
    /// How long those bytes take over all the sites' links, if the profile limits them.
    transfer_s: Option<f64>,
    warm: Option<Warm>,
}

#[derive(Debug, Serialize)]
struct Warm {
    apiary: BTreeMap<&'static str, Laps>,
    peer: BTreeMap<&'static str, Laps>,
    /// Scans of every row, and then the same while one node is slow.
    healthy: Laps,
    with_a_slow_node: Laps,
}

/// Runs the benchmark. Wrong answers are in the verdict; an error means that there is none.
pub async fn run(args: &Args) -> Result<Checked<Figures>> {
    let (repeats, args) = (args.repeats, &args.testbed);
    let testbed = Testbed::start_tidy(args).await?;
    let mut stopwatch = Stopwatch::new(&testbed);
    let mut asker = Asker::new(args.question_seed());

    testbed.note("timing Apiary from empty disks");
    testbed.replace_nodes(args.nodes, args.node_config(args.cache_size)?).await?;
    let engine = Engine::apiary(&testbed.client(), 1);
    let first = stopwatch.time(&engine, asker.dry_readings_ever()).await?;
    let second = stopwatch.time(&engine, asker.dry_readings_ever()).await?;

    let mut warm = None;
    let questions =
        Vec::from_iter((0..repeats).flat_map(|_| asker.ask_all(Class::Scan, HISTORY.end)));
    let warm_up = asker.read_everything(HISTORY.end).queries;
    if repeats > 0 {
        testbed.note("timing Apiary warm");
        let apiary = time_by_shape(&mut stopwatch, &engine, &warm_up, &questions).await?;
        let scans = Vec::from_iter((0..repeats).map(|_| asker.dry_readings_ever()));
        let healthy = stopwatch.time_each(&engine, scans.clone()).await?;
        // The client's node is the first, so this one is only a worker.
        let _slowness = Fault::Slow.strike(testbed.nodes().pop().context("every node has died")?);
        let with_a_slow_node = stopwatch.time_each(&engine, scans).await?;
        warm = Some(Warm { apiary, peer: BTreeMap::new(), healthy, with_a_slow_node });
    }
    testbed.stop_nodes();

    let (threads, memory) = (args.total_threads(), args.total_memory_and_cache());
    let peer = Peer::start(&testbed, testbed.loaded.clone(), threads, memory).await?;
    let bytes_needed = peer.bytes_of(&COLUMNS_NEEDED).await?;
    if let Some(warm) = &mut warm {
        testbed.note("timing DuckDB");
        warm.peer =
            time_by_shape(&mut stopwatch, &Engine::Peer(peer), &warm_up, &questions).await?;
    }

    let sites = args.rig.sites.min(args.nodes.into()) as f64;
    let transfer_s = (args.profile.parse::<Profile>()?.bandwidth)
        .map(|link| bytes_needed as f64 * 8.0 / (sites * link.down_mbit_per_s * 1e6));
    let setting = testbed.setting.clone();
    let figures = Figures { setting, first, second, bytes_needed, transfer_s, warm };
    Checked::new(figures, args, &testbed, &[], stopwatch.exchanges.iter().collect()).await
}

async fn time_by_shape(
    stopwatch: &mut Stopwatch<'_>,
    engine: &Engine,
    warm_up: &[Query],
    questions: &[Question],
) -> Result<BTreeMap<&'static str, Laps>> {
    stopwatch.time_each(engine, warm_up.to_vec()).await?;
    let mut shapes = BTreeMap::<_, Laps>::new();
    for Question { shape, queries, .. } in questions {
        let laps = stopwatch.time_each(engine, queries.clone()).await?;
        shapes.entry(*shape).or_default().0.extend(laps.0);
    }
    Ok(shapes)
}

impl Warm {
    /// The geometric mean, over every question, of Apiary's wait over DuckDB's.
    fn ratio(&self) -> f64 {
        let waits = |shapes: &BTreeMap<_, Laps>| {
            Vec::from_iter(shapes.values().flat_map(|laps| &laps.0).map(|lap| lap.wait_s.ln()))
        };
        let (ours, theirs) = (waits(&self.apiary), waits(&self.peer));
        ((ours.iter().sum::<f64>() - theirs.iter().sum::<f64>()) / ours.len() as f64).exp()
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { setting, first, second, .. } = self;
        writeln!(formatter, "scans: {setting}")?;
        write!(formatter, "  first  {first}; {} MB needed", self.bytes_needed / 1_000_000)?;
        if let Some(transfer_s) = self.transfer_s {
            write!(formatter, ", {:.2} times their {transfer_s:.1} s", first.wait_s / transfer_s)?;
        }
        let percent = 100.0 * second.bytes_read as f64 / first.bytes_read as f64;
        writeln!(formatter, "\n  second {second}, {percent:.1}% of the first's")?;

        let Some(warm) = &self.warm else { return Ok(()) };
        for ((shape, ours), theirs) in warm.apiary.iter().zip(warm.peer.values()) {
            writeln!(formatter, "  {shape} {ours}; DuckDB {:.3} s", theirs.median_s())?;
        }
        writeln!(formatter, "  geometric mean {:.2} times DuckDB's wait", warm.ratio())?;
        let Warm { healthy, with_a_slow_node: slow, .. } = warm;
        let percent = |wait_s: f64| 100.0 * (wait_s / healthy.median_s() - 1.0);
        let usual = percent(slow.median_s());
        writeln!(formatter, "  every row {healthy}\n  with a slow node {slow}; {usual:+.0}%")?;
        // Later ones leave that node out.
        let Some(first) = slow.0.first() else { return Ok(()) };
        writeln!(formatter, "  the first of those {first}; {:+.0}%", percent(first.wait_s))
    }
}
