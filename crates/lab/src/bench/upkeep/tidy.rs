//! How long a bulk load takes to become tidy, and what queries then have to fetch.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;

use super::record::{Record, SummaryShare};
use super::{UNTIMED_LIMIT, check};
use crate::bench::check::Verdict;
use crate::bench::engine::{Engine, Exchange};
use crate::bench::farm::{HISTORY, READINGS};
use crate::bench::questions::{Asker, Class};
use crate::bench::testbed::{Setting, Testbed, TestbedArgs, cpu_seconds};
use crate::{Match, TableStatus, Verb};

/// Times how long the farm's history takes to become tidy once it is loaded
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// Gives up after this long
    #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
    limit: Duration,
    /// Then asks these shapes of question, each of a node that has just started
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "raw_minutes_of_a_sensor,\
        newest_rows_of_a_sensor,latest_in_a_field,minutes_of_a_field,hourly_moisture_by_field"
    )]
    shapes: Vec<String>,
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// The outcome of a run. It displays as the summary.
#[derive(Debug, Serialize)]
pub struct Report {
    setting: Setting,
    /// From the last acknowledgement. Compaction begins during the load.
    tidy_after_s: f64,
    /// The table then.
    pub tidy: TableStatus,
    record: Record,
    summaries: SummaryShare,
    /// Of all nodes, the load included.
    cpu_seconds: f64,
    peak_rss_bytes: u64,
    probes: Vec<Probe>,
    /// Whether the table still has the rows that were sent.
    pub verdict: Verdict,
}

/// One query on a node that has read the ledger and no data.
#[derive(Debug, Serialize)]
struct Probe {
    shape: &'static str,
    requests: usize,
    bytes: u64,
    cold_s: f64,
    warm_s: f64,
}

/// Runs the benchmark.
pub async fn run(args: &Args) -> Result<Report> {
    let testbed = Testbed::start(&args.testbed).await?;
    testbed.note("waiting for upkeep");
    let (client, loaded) = (testbed.rig.client(), Instant::now());
    let Some(tidy) = client.until_tidy(READINGS, args.limit).await else {
        anyhow::bail!("not tidy: {:?}\n{}", client.table(READINGS).await, testbed.rig.logs());
    };
    let tidy_after_s = loaded.elapsed().as_secs_f64();
    let nodes = testbed.rig.nodes();
    ensure!(nodes.iter().all(|node| !node.has_ended()), "a node died\n{}", testbed.rig.logs());
    let cpu_seconds = cpu_seconds(&nodes);
    let peak_rss_bytes = nodes.iter().map(|node| node.usage().peak_rss_bytes).max().unwrap_or(0);
    let mut record = Record::default();
    record.catch_up(&testbed).await?;
    let summaries = record.summary_share(&testbed).await?;

    let (probes, exchanges) = probe(args, &testbed).await?;
    let verdict = check(&testbed, testbed.loaded.clone(), &[], exchanges).await?;
    let setting = testbed.setting.clone();
    let report = Report {
        setting,
        tidy_after_s,
        tidy,
        record,
        summaries,
        cpu_seconds,
        peak_rss_bytes,
        probes,
        verdict,
    };
    args.testbed.save(&report)?;
    Ok(report)
}

async fn probe(args: &Args, testbed: &Testbed) -> Result<(Vec<Probe>, Vec<Exchange>)> {
    let mut asker = Asker::new(args.testbed.rig.seed);
    let classes = [Class::LookUp, Class::Routine, Class::Scan];
    let questions = classes.into_iter().flat_map(|class| asker.ask_all(class, HISTORY.end));
    let (mut probes, mut exchanges) = (Vec::new(), Vec::new());
    let (node, rig) = (testbed.rig.node(0), &testbed.rig);
    for question in
        Vec::from_iter(questions.filter(|it| args.shapes.iter().any(|shape| shape == it.shape)))
    {
        node.terminate();
        node.exited().await?;
        node.restart().await?;
        node.client().table(READINGS).await?;
        let mut reads = rig.proxy().watch(Match::any().verb(Verb::Get).key("tables/*/data/*"));
        let engine = Engine::apiary(&node.client(), 1);
        let ask =
            || engine.ask(question.queries[0].clone(), testbed.loaded.clone(), 0, UNTIMED_LIMIT);
        let (cold, reads, warm) = (ask().await, reads.drain(), ask().await);
        probes.push(Probe {
            shape: question.shape,
            requests: reads.len(),
            bytes: reads.iter().map(|read| read.bytes_down).sum(),
            cold_s: cold.wait.as_secs_f64(),
            warm_s: warm.wait.as_secs_f64(),
        });
        exchanges.push(cold);
    }
    Ok((probes, exchanges))
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { setting, tidy_after_s, tidy, record, cpu_seconds, peak_rss_bytes, .. } = self;
        let per_row = |bytes: u64| bytes as f64 / tidy.rows as f64;
        writeln!(out, "{setting}")?;
        writeln!(out, "tidy {tidy_after_s:.0} s after the load, in {} files", tidy.files)?;
        writeln!(
            out,
            "{:.2} bytes a row, from {:.2} as loaded",
            per_row(tidy.bytes),
            per_row(record.bytes_written)
        )?;
        writeln!(out, "{}\n{}", record.describe_rewrites(), self.summaries)?;
        writeln!(
            out,
            "{cpu_seconds:.0} s of CPU with the load; largest node {} MiB",
            peak_rss_bytes >> 20
        )?;
        for Probe { shape, requests, bytes, cold_s, warm_s } in &self.probes {
            let megabytes = *bytes as f64 / 1e6;
            writeln!(
                out,
                "{shape:<28} {requests:>5} GETs {megabytes:>8.2} MB   cold {cold_s:.3} s   warm {warm_s:.3} s"
            )?;
        }
        write!(out, "{}", self.verdict)
    }
}
