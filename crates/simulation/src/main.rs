//! Runs a range of seeds, and fails if any breaks a promise.

use std::ops::{ControlFlow, Range};
use std::process::ExitCode;
use std::time::Duration;

use apiary_simulation::{Mode, Outcome};
use clap::Parser;
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Deterministic simulation of Apiary's coordination. To follow one seed, set RUST_LOG to `info`
/// for faults and answers, `debug` for every write, or `trace` for every request.
#[derive(Parser)]
struct Options {
    /// One seed, or a range such as 0..100000.
    #[arg(value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// What kind of run to make.
    #[arg(long, value_enum, default_value = "shed")]
    mode: Mode,
    /// How many seeds to run at once. One for each core, unless given.
    #[arg(long)]
    threads: Option<usize>,
    /// Do not stop at the first seed that fails.
    #[arg(long)]
    keep_going: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, std::num::ParseIntError> {
    match text.split_once("..") {
        Some((start, end)) => Ok(start.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed + 1),
    }
}

fn main() -> ExitCode {
    let Options { seeds, mode, threads, keep_going } = Options::parse();
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    let threads =
        threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, Into::into));

    let mut outcomes = Vec::new();
    apiary_simulation::run_all(seeds, mode, threads, |outcome| {
        let violation = outcome.violation.clone();
        violation.iter().for_each(|violation| println!("seed {}: {violation}", outcome.seed));
        outcomes.push(outcome);
        if mode == Mode::Thousand || outcomes.len().is_multiple_of(1_000) {
            eprintln!("{} seeds done", outcomes.len());
        }
        if violation.is_none() || keep_going {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    });
    let (passed, failed): (Vec<_>, Vec<_>) = outcomes.iter().partition(|it| it.violation.is_none());
    println!("{} seeds passed, {} failed", passed.len(), failed.len());
    let summarise = |what: &str, count: fn(&Outcome) -> u64| {
        let counts = || passed.iter().map(|outcome| count(outcome));
        if let Some((least, most)) = counts().min().zip(counts().max()) {
            println!("{what:>9}: {least} to {most} a seed, {} in all", counts().sum::<u64>());
        }
    };
    summarise("nodes", |it| it.nodes as u64);
    summarise("requests", |it| it.requests);
    summarise("faults", |it| it.faults);
    summarise("versions", |it| it.versions);
    summarise("ghosts", |it| it.stale_writes);
    summarise("packs", |it| it.packs_read);
    summarise("partials", |it| it.partials_read);
    summarise("table manifests", |it| it.table_manifest_reads);
    summarise("key index", |it| it.key_index_reads);
    summarise("histograms", |it| it.histograms_read);
    summarise("corrections", |it| it.corrections);
    summarise("outputs", |it| it.outputs);
    summarise("manifests", |it| it.manifests);
    let slowest = passed.iter().map(|it| (it.recovery, it.seed)).max();
    let (recovery, seed) = slowest.unwrap_or((Duration::ZERO, 0));
    println!("the last client was done {recovery:.0?} after the healing, in seed {seed}");
    summarise("claimants", |it| it.bad_luck.map_or(0, |it| it.deaths));
    let mut delays: Vec<_> = passed.iter().filter_map(|it| Some(it.bad_luck?.delay)).collect();
    delays.sort();
    if let Some((median, longest)) = delays.get(delays.len() / 2).zip(delays.last()) {
        println!("after the last claimant's death: median {median:.1?}, longest {longest:.1?}");
    }
    let traces = outcomes.iter().fold(0, |all, outcome| all ^ outcome.trace);
    println!("two builds that made the same runs agree on {traces:016x}");
    if failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
