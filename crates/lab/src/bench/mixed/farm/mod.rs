//! A slice of the whole farm that fits on one machine: a few sheds of boards behind their thin links,
//! each of which is seldom asked anything, while all the farm's sensors write.
//!
//! - `load` fills a bucket through the binary's own writers, and `padding` brings it to the farm's
//!   number of files. Nothing here reads or writes Apiary's own formats.
//! - `sheds` starts the nodes and puts questions to them. `probes`, `deck` and `scans` choose the questions.
//! - `cost` works out each question's rounds of requests and bytes from the proxy's record, and `steady`
//!   those of the time between questions.
//! - `oracle` checks the answers, and `report` sums up and says which dimensions were true.
//! - [`whole`] is the whole farm, on separate machines.

mod cost;
mod deck;
mod load;
mod oracle;
mod padding;
mod probes;
mod report;
mod scans;
mod sheds;
mod steady;
pub mod whole;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;

use self::load::Loaded;
use self::oracle::Oracle;
use self::probes::{PLACED_SCAN, WARM_SCAN};
pub use self::report::Figures;
use self::sheds::Sheds;
use super::Twin;
use super::corpus::CorpusArgs;
use super::data::Data;
use crate::NodeConfig;
use crate::bench::check::Checked;
use crate::bench::farm::Millis;
use crate::bench::testbed::note;
use crate::bench::writers::Ingest;
use crate::cli::RigArgs;

/// Times questions to seldom-asked boards behind the farm's thin links, and checks the answers
#[derive(Clone, Debug, clap::Parser)]
#[command(mut_arg("sites", |sites| sites.hide(true)))]
pub struct Args {
    /// Keeps each binary's loaded bucket here, and uses it again
    #[arg(long)]
    data_dir: PathBuf,
    /// The bucket's name, for builds that store data alike to share [default: a hash of the binary]
    #[arg(long, value_name = "NAME")]
    kept: Option<String>,
    /// How much of the history's end has a reading a second
    #[arg(long, default_value = "26h", value_parser = humantime::parse_duration)]
    dense: Duration,
    /// How often the average sensor reads in the months before that
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    thinned_to: Duration,
    /// Leaves every other reading of `readings` NULL, and the questions about those unasked [default: all]
    #[arg(long, value_delimiter = ',', value_name = "COLUMNS")]
    only_readings: Vec<String>,
    /// Pads `readings` to this many files. With 0, questions that name no end of time are asked too
    #[arg(long, default_value_t = report::TRUE_FILES)]
    files: u64,
    /// How many nodes load the history
    #[arg(long, default_value_t = 3)]
    loaders: usize,

    /// What to measure
    #[arg(long, value_delimiter = ',', default_value = "probes,corpus,scan")]
    acts: Vec<Act>,
    /// Asks corpus/farm-held-out.sql in place of the usual questions. Keep it for a last run
    #[arg(long)]
    held_out: bool,
    #[command(flatten)]
    corpus: CorpusArgs,
    /// Asks by the Postgres protocol in place of HTTP
    #[arg(long)]
    postgres: bool,
    /// How often each question of the corpus is asked
    #[arg(long, default_value_t = 1)]
    passes: usize,
    /// The mean time between one board's questions
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    asked_every: Duration,
    /// Asks with other parameters, on other boards
    #[arg(long, default_value_t = 0)]
    round: u32,
    /// A query that takes longer is cancelled, and counts as an endless wait. A scan has four times as long
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    limit: Duration,
    /// How long `steady` waits before it counts. A node that has just started looks at everything more often
    #[arg(long, default_value = "8m", value_parser = humantime::parse_duration)]
    settle_for: Duration,
    /// How long `steady` counts
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    count_for: Duration,
    #[command(flatten)]
    ingest: Ingest,

    /// How many of the farm's 40 sheds have their boards
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=40))]
    sheds: u16,
    /// How many boards each of them has
    #[arg(long, default_value_t = 17, value_parser = clap::value_parser!(u16).range(2..))]
    boards: u16,
    /// How many nodes, each on a link of its own, take the writes of the other sheds
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    gateways: u16,
    /// Threads of each node
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Memory of each node
    #[arg(long, default_value = "640MiB")]
    memory: ByteSize,
    /// Cache of each node
    #[arg(long, default_value = "256MiB")]
    cache_size: ByteSize,
    /// How the store behaves once the nodes have started
    #[arg(long, default_value = "rural-queued")]
    profile: String,
    /// Narrows every link to the share that `--boards` boards have of a full shed's
    #[arg(long)]
    scaled_links: bool,

    /// Checks answers for this long, the probes' first, and counts the rest
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    check_for: Duration,
    /// Also writes the answers and writes here, for `history check`
    #[arg(long, conflicts_with_all = ["postgres", "only_readings"])]
    transcript: Option<PathBuf>,
    /// Threads of DuckDB
    #[arg(long, default_value_t = 8)]
    oracle_threads: usize,
    /// Writes the full report here, as JSON
    #[arg(long)]
    report: Option<PathBuf>,
    /// Writes each question here, with every request that its node made meanwhile
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    #[command(flatten)]
    rig: RigArgs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Act {
    /// No questions: counts what the nodes ask of the store by themselves
    Steady,
    /// Eight named questions, with a shed's link to themselves
    Probes,
    /// The corpus, each question on a board that is drawn at random
    Corpus,
    /// A scan of every row, cold and then warm, with other questions beside it
    Scan,
    /// Once the cards have their share: a scan of every row by itself, then the corpus's scans, three at once
    Scans,
    /// Empties every card, and scans every row with other questions beside it
    EmptyDisks,
    /// Once the cards have their share: a scan of every row before, while and after the last shed is killed
    LostShed,
}

/// Runs the benchmark. Wrong answers are in the verdict; an error means that there is none.
pub async fn run(args: &Args) -> Result<Checked<Figures>> {
    let started = Instant::now();
    let before_last = args.acts.split_last().map_or(&[][..], |(_, before)| before);
    ensure!(!before_last.contains(&Act::LostShed), "lost-shed must be the last act");
    ensure!(args.sheds > 1 || !args.acts.contains(&Act::LostShed), "lost-shed needs two sheds");
    let deck = deck::read(args)?;
    let (dense, thinned_to) = (millis(args.dense), millis(args.thinned_to));
    let data = Arc::new(Data::with_dense_end(
        args.rig.seed,
        dense,
        thinned_to,
        &args.only_readings,
        &args.data_dir,
    )?);
    let loaded = Loaded::get(args, &data, started).await?;
    note(started, &format!("starting the nodes on a copy of {}", loaded.directory.display()));
    let (sheds, writers) = Sheds::start(args, &data, &loaded).await?;

    note(started, "ingest begins, and the boards are left idle");
    let quiet = probes::lead_in(&sheds).await?;
    let mut steady = None;
    for act in &args.acts {
        note(started, act.to_possible_value().context("every act has a name")?.get_name());
        match act {
            Act::Steady => steady = Some(steady::wait(&sheds).await),
            Act::Probes => probes::ask(&sheds).await?,
            Act::Corpus => deck::ask(&sheds, &deck).await?,
            Act::Scan => {
                probes::cold_scan(&sheds).await?;
                probes::scan_alone(&sheds, WARM_SCAN, 0).await?;
            }
            Act::Scans => {
                sheds.until_cards_are_filled().await?;
                probes::scan_alone(&sheds, PLACED_SCAN, 0).await?;
                scans::ask(&sheds, &deck).await?;
            }
            Act::EmptyDisks => {
                sheds.empty_cards()?;
                probes::cold_scan(&sheds).await?;
            }
            Act::LostShed => {
                sheds.until_cards_are_filled().await?;
                probes::lose_a_shed(&sheds).await?;
            }
        }
    }
    let record = sheds.stop(writers, quiet, steady).await?;

    // The figures come first, so that a run that is cut short in the check was not in vain.
    let figures = Figures::of(args, &loaded, &deck, &record)?;
    print!("{figures}");
    args.save(&figures)?;
    if let Some(path) = &args.trace {
        std::fs::write(path, cost::trace(&record.askings, &record.trips))
            .with_context(|| format!("writing {}", path.display()))?;
    }
    if let Some(path) = &args.transcript {
        oracle::transcribe(&record, args.ingest.writers, path)?;
    }
    note(started, "checking the answers");
    let twin = Twin::on_files(&data, |table| loaded.files_of(table), &record.writes).await?;
    let oracle = Oracle::new(twin, args.oracle_threads).await?;
    let checked = Checked { figures, verdict: oracle.check(&record, args.check_for).await? };
    note(started, "done");
    args.save(&checked)?;
    Ok(checked)
}

impl Args {
    fn node_config(&self, memory: ByteSize, cache_size: ByteSize) -> Result<NodeConfig> {
        Ok(self.rig.config()?.node.sized(self.threads, memory, cache_size))
    }

    fn all_boards(&self) -> usize {
        usize::from(self.sheds) * usize::from(self.boards)
    }

    fn save(&self, report: &impl serde::Serialize) -> Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        std::fs::write(path, serde_json::to_vec_pretty(report)?)
            .with_context(|| format!("writing {}", path.display()))
    }
}

fn millis(duration: Duration) -> Millis {
    duration.as_millis() as Millis
}
