//! The users' side of the whole farm. Any number of runs may follow one another on one bucket.

use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::Value;

use super::super::play::{Farm, Findings};
use super::super::script::Script;
use super::super::sheds::{Machine, Sheds};
use crate::bench::farm::{HISTORY, Millis};
use crate::bench::mixed::history::History;
use crate::bench::mixed::oracle::Transcript;

const TRANSCRIPT_BYTES_PER_SPELLING: usize = 32 << 20;

/// Has the farm's writers and users work on sheds that are running and loaded, and makes faults
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// The sheds' machines
    #[arg(long, required = true, value_name = "HOST,...", value_delimiter = ',')]
    sheds: Vec<String>,
    /// Where every run on this bucket keeps its transcript and its report, and the farm's clock
    #[arg(long)]
    dir: PathBuf,
    /// The name of this run's files there
    #[arg(long)]
    name: String,
    #[command(flatten)]
    history: History,
    #[command(flatten)]
    script: Script,
}

/// Plays the acts, and returns the name and the figures of each. The answers are only recorded.
pub async fn run(args: &Args) -> Result<Vec<(String, Value)>> {
    let started = Instant::now();
    let sheds = Sheds::on(args.sheds.iter().map(|host| Machine::at(host)).collect()).await?;
    fs::create_dir_all(&args.dir)?;
    let path = args.file("transcript");
    // A transcript is the only record of the rows that its run wrote.
    let is_new = !fs::metadata(&path).is_ok_and(|it| it.len() > 0);
    ensure!(is_new, "there has been a run called {:?} already", args.name);
    let transcript = Transcript::create(&path, TRANSCRIPT_BYTES_PER_SPELLING)?;

    let time = || args.farm_time();
    let farm = Farm::prepare(&args.script, &args.history, sheds, transcript, time, started).await?;
    let save = |it: &Findings| Ok(fs::write(args.file("json"), serde_json::to_vec(&it.acts)?)?);
    let findings = farm.play_all(save).await?;
    println!("{}", findings.summary.join(" "));
    Ok(findings.acts)
}

impl Args {
    fn file(&self, extension: &str) -> PathBuf {
        self.dir.join(format!("{}.{extension}", self.name))
    }

    /// The farm's time, which has run on from the end of its history since the first run began.
    fn farm_time(&self) -> Result<Millis> {
        let (file, now) = (self.dir.join("clock"), chrono::Utc::now().timestamp_millis());
        if !file.exists() {
            fs::write(&file, now.to_string())?;
        }
        Ok(HISTORY.end + now - fs::read_to_string(file)?.parse::<Millis>()?)
    }
}
