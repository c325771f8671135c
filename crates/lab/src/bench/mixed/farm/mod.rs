//! The farm: uneven boards in sheds behind thin links, asked by many people while all the sensors write.
//!
//! [`run`] plays it on a slice that fits on one machine, and [`whole`] on a machine for each shed. Both use
//! only the nodes' public interface, and they share all but how the boards are started:
//!
//! - `boards` are those of one machine, with their limits and faults. `sheds` is all machines together.
//! - `play` plays the acts of the `script`. `users`, `deck` and `probes` choose their questions.
//! - `times` says where each act's time went, `cost` and `samples` what each question took of the store,
//!   and `report` sums up. `steady` and `bill` count the requests of a month.
//! - The answers go into a transcript, which the [oracle](super::oracle) checks afterwards.
//!
//! A slice also has `sizes`, a bucket that `load` keeps, with any `padding`, and `dimensions` in which it is true or not.

mod bill;
mod boards;
mod cost;
mod deck;
mod dimensions;
mod downloads;
mod load;
mod padding;
mod play;
mod probes;
mod report;
mod samples;
mod script;
mod sheds;
mod sizes;
mod steady;
mod times;
mod users;
pub mod whole;

use std::fs;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::Value;

use self::boards::{Boards, Hardware, MEMORY_POLL, TRUE_BOARDS_PER_SHED};
use self::dimensions::Dimensions;
use self::play::Farm;
use self::script::Script;
use self::sheds::{Machine, Sheds};
use self::sizes::Size;
use super::history::{History, until_tidy};
pub use super::oracle::Verdict;
use super::oracle::{self, Budget, Totals, Transcript};
use crate::bench::farm::{HISTORY, READINGS};
use crate::bench::testbed::note;
use crate::cli::RigArgs;
use crate::{NodeConfig, Rig, RigConfig};

/// Runs the main job on a slice of the farm, shows where its time goes, and checks the answers
#[derive(Clone, Debug, clap::Parser)]
#[command(mut_arg("sites", |sites| sites.hide(true)), mut_args(sizes::with_defaults))]
pub struct Args {
    /// Keeps the loaded buckets and the oracle's totals here, and the boards' cards during a run
    #[arg(long)]
    data_dir: PathBuf,
    /// Sets the defaults of the other flags. Those shown are for `main`
    #[arg(long, default_value = "main")]
    size: Size,
    /// The bucket's name. A build that stores its data in another way needs its own
    #[arg(long, value_name = "NAME", default_value = "usual")]
    kept: String,
    /// Pads `readings` to this many files, with rows of the far future. Questions that name no end of time are then left out
    #[arg(long, default_value_t = 0)]
    files: u64,
    /// Only loads the bucket and makes the totals, if they are not there
    #[arg(long)]
    only_load: bool,
    /// How many nodes load the history [default: three for every four cores]
    #[arg(long)]
    loaders: Option<NonZero<usize>>,
    #[command(flatten)]
    history: History,

    /// How many sheds there are
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(1..=40))]
    sheds: u16,
    /// How many boards each of them has
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(2..))]
    boards: u16,
    #[command(flatten)]
    hardware: Hardware,
    /// Narrows every link to the share that `--boards` boards have of a full shed's
    #[arg(long)]
    scaled_links: bool,
    /// Asks by the Postgres protocol in place of HTTP
    #[arg(long)]
    postgres: bool,
    #[command(flatten)]
    script: Script,

    #[command(flatten)]
    budget: Budget,
    /// Threads of the oracle [default: one for each core]
    #[arg(long)]
    oracle_threads: Option<NonZero<usize>>,
    /// Writes the full report here, as JSON
    #[arg(long)]
    report: Option<PathBuf>,
    /// Keeps the answers and writes here, for `history check`
    #[arg(long, value_name = "FILE")]
    transcript: Option<PathBuf>,
    #[command(flatten)]
    rig: RigArgs,
}

/// What a run on a slice found.
#[derive(Serialize)]
pub struct Report {
    /// The name and the figures of each act.
    pub acts: Vec<(String, Value)>,
    dimensions: Dimensions,
    /// What the check of the answers found.
    pub verdict: Verdict,
}

/// Prints each act as it ends, and a summary last. Wrong answers are in the verdict. With
/// `--only-load` there is no report.
pub async fn run(args: &Args) -> Result<Option<Report>> {
    let (started, data, threads) = (Instant::now(), args.history.data()?, args.oracle_threads()?);
    let kept = std::path::absolute(&args.data_dir)?.join(format!("farm-{}", data.fingerprint()?));
    fs::create_dir_all(&kept)?;
    let (bucket, totals) = tokio::try_join!(
        load::bucket(args, &data, &kept, started),
        Totals::make(&data, &kept, threads)
    )?;
    if args.only_load {
        note(started, &format!("the bucket is {}", bucket.display()));
        return Ok(None);
    }

    let scratch = tempfile::tempdir()?;
    let path = args.transcript.clone().unwrap_or(scratch.path().join("transcript"));
    let transcript = Transcript::create(&path, usize::MAX)?;
    note(started, &format!("starting the boards on a copy of {}", bucket.display()));
    let sheds = Sheds::on(vec![Machine::Here(args.start_boards(&bucket).await?)]).await?;
    // Another build may have summaries of its own to make.
    until_tidy(&sheds.client()).await?;
    let table = sheds.client().tables().await?.remove(READINGS).context("the table is gone")?;

    let time = || Ok(HISTORY.end);
    let script = Script { is_padded: args.files > 0, ..args.script.clone() };
    let farm = Farm::prepare(&script, &args.history, sheds, transcript, time, started).await?;
    let save = |findings: &play::Findings| args.save(&serde_json::json!({ "acts": findings.acts }));
    let findings = farm.play_all(save).await?;
    let dimensions = Dimensions::of(args, &table, &farm.sheds.survey().await?)?;
    drop(farm);
    println!("{dimensions}");

    note(started, "checking the answers");
    let verdict = oracle::check(&data, totals, &[path], threads, &args.budget).await?;
    let ((right, all), faults) = (verdict.right_of_all(), verdict.faults());
    let (summary, seconds) = (findings.summary.join(" "), started.elapsed().as_secs());
    println!("{verdict}\n{summary} right={right}/{all} wrong={faults} seconds={seconds}");
    let report = Report { acts: findings.acts, dimensions, verdict };
    args.save(&report)?;
    Ok(Some(report))
}

impl Args {
    async fn start_boards(&self, bucket: &Path) -> Result<Arc<Boards>> {
        let (mut config, mut hardware) = (self.rig.config()?, self.hardware.clone());
        if let Some(bandwidth) = hardware.profile.bandwidth.as_mut().filter(|_| self.scaled_links) {
            let part = f64::from(self.boards) / TRUE_BOARDS_PER_SHED;
            bandwidth.down_mbit_per_s *= part;
            bandwidth.up_mbit_per_s *= part;
        }
        let mut node = NodeConfig { postgres: self.postgres, ..std::mem::take(&mut config.node) };
        // A Postgres client cannot turn kept partials off for its scans alone.
        if self.postgres {
            node = node.env("APIARY_KEEP_PARTIALS", "never");
        }
        let (store_from, scratch) = (Some(bucket.into()), std::path::absolute(&self.data_dir)?);
        let rig = Rig::start(RigConfig { store_from, scratch, memory_poll: MEMORY_POLL, ..config })
            .await?;
        let sheds = usize::from(self.sheds);
        for board in 0..sheds * usize::from(self.boards) {
            rig.launch_node(hardware.board(&node, board % sheds, board / sheds))?;
        }
        Ok(Arc::new(Boards::of(rig, hardware, 0, false).await?))
    }

    fn oracle_threads(&self) -> Result<usize> {
        Ok(self.oracle_threads.map_or_else(std::thread::available_parallelism, Ok)?.get())
    }

    fn save(&self, report: &impl Serialize) -> Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        fs::write(path, serde_json::to_vec_pretty(report)?)
            .with_context(|| format!("writing {}", path.display()))
    }
}
