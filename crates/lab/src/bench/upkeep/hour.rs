//! Whether files and objects level off under the farm's ingest, and what that costs the writers.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use serde::Serialize;

use super::check;
use super::record::{Peaks, Record, SummaryShare};
use crate::bench::check::Verdict;
use crate::bench::farm::READINGS;
use crate::bench::testbed::{Setting, Testbed, TestbedArgs, cpu_seconds};
use crate::bench::waits::Waits;
use crate::bench::writers::{Ingest, Present, Writers, acknowledged};

const SAMPLES: u32 = 20;

/// Follows a table through an hour of the farm's ingest, with upkeep and without
#[derive(Clone, Debug, clap::Parser)]
#[command(mut_arg("rows", |rows| rows.default_value("10000")))]
pub struct Args {
    #[command(flatten)]
    ingest: Ingest,
    /// How long they write with upkeep
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long they first write to another cluster, which does none; 0s leaves that out
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    without_upkeep: Duration,
    /// The table's options, as for ALTER TABLE ... SET. Objects level off only past its history
    #[arg(long, default_value = "history = '2 minutes'")]
    options: String,
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// The outcome of a run. It displays as the summary.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The run with upkeep.
    pub with: Run,
    without: Option<Run>,
}

/// One cluster's turn.
#[derive(Debug, Serialize)]
pub struct Run {
    setting: Setting,
    samples: Vec<Sample>,
    record: Record,
    summaries: SummaryShare,
    writes: Waits,
    cpu_seconds: f64,
    peak_rss_bytes: u64,
    /// Whether the table has the rows that were acknowledged.
    pub verdict: Verdict,
}

#[derive(Debug, Serialize)]
struct Sample {
    at_s: u64,
    /// Since the last sample.
    #[serde(flatten)]
    peaks: Peaks,
    /// In the whole bucket.
    objects: usize,
}

/// Runs the benchmark.
pub async fn run(args: &Args) -> Result<Report> {
    let mut idle = args.testbed.clone();
    idle.rig.env.push(("APIARY_NO_UPKEEP".to_owned(), "true".to_owned()));
    let without = match args.without_upkeep {
        Duration::ZERO => None,
        duration => Some(turn(args, &idle, duration).await?),
    };
    let report = Report { with: turn(args, &args.testbed, args.duration).await?, without };
    args.testbed.save(&report)?;
    Ok(report)
}

async fn turn(args: &Args, cluster: &TestbedArgs, duration: Duration) -> Result<Run> {
    let testbed = Testbed::start(cluster).await?;
    let (rig, alter) = (&testbed.rig, format!("ALTER TABLE {READINGS} SET ({})", args.options));
    rig.client().sql_patiently(&alter).await?;

    testbed.note("writing");
    let (present, began) = (Present::begin(testbed.loaded.clone()), Instant::now());
    let writers = Writers::start(&testbed, &present, &args.ingest);
    let (mut record, mut samples) = (Record::default(), Vec::new());
    for sample in 1..=SAMPLES {
        while began.elapsed() < duration * sample / SAMPLES {
            tokio::time::sleep(Duration::from_millis(500)).await;
            record.catch_up(&testbed).await?;
        }
        let objects = rig.bucket().list(None).try_fold(0, async |count, _| Ok(count + 1)).await?;
        samples.push(Sample {
            at_s: began.elapsed().as_secs(),
            peaks: record.take_peaks(),
            objects,
        });
    }
    let writes = writers.stop().await?;
    let summaries = record.summary_share(&testbed).await?;

    let nodes = rig.nodes();
    ensure!(nodes.iter().all(|node| !node.has_ended()), "a node died\n{}", rig.logs());
    let cpu_seconds = cpu_seconds(&nodes);
    let peak_rss_bytes = nodes.iter().map(|node| node.usage().peak_rss_bytes).max().unwrap_or(0);
    let waits = writes.iter().map(|write| ((), write.wait_for_acknowledgement()));
    let Some(waits) = Waits::by_group(waits).remove(&()) else {
        anyhow::bail!("nothing was written")
    };
    let live = acknowledged(writes);
    let verdict = check(&testbed, present.acknowledged(), &live, Vec::new()).await?;
    let setting = testbed.setting.clone();
    Ok(Run {
        setting,
        samples,
        record,
        summaries,
        writes: waits,
        cpu_seconds,
        peak_rss_bytes,
        verdict,
    })
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{}\nseconds  live files  unsummarised rows  objects", self.with.setting)?;
        for Sample { at_s, peaks, objects } in &self.with.samples {
            let Peaks { live_files, unsummarised_rows } = peaks;
            writeln!(out, "{at_s:>7} {live_files:>11} {unsummarised_rows:>18} {objects:>8}")?;
        }
        writeln!(out, "{}\n{}", self.with.record.describe_rewrites(), self.with.summaries)?;
        for (label, run) in [("with upkeep", Some(&self.with)), ("without", self.without.as_ref())]
        {
            let Some(Run { samples, writes, record, cpu_seconds, peak_rss_bytes, verdict, .. }) =
                run
            else {
                continue;
            };
            let files = samples.iter().map(|it| it.peaks.live_files).max().unwrap_or(0);
            let mebibytes = peak_rss_bytes >> 20;
            writeln!(
                out,
                "{label}: {} rows, {files} files at most, {cpu_seconds:.0} s of CPU, largest node {mebibytes} MiB",
                record.rows_written
            )?;
            writeln!(out, "  writes {writes}\n  {verdict}")?;
        }
        Ok(())
    }
}
