//! The peer: delta-rs, with its default settings, appending to one table through the same proxy.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout};

use super::report::Report;
use super::{Scenario, TABLE, WritesArgs, version_writes};
use crate::ingest::Ledger;
use crate::rig::{Rig, RigConfig, s3_env};

const SCRIPT: &str = include_str!("peer.py");

/// A process for each writer would need some 30 GB. delta-rs lets go of Python's lock as it writes.
const WRITERS_PER_PROCESS: usize = 20;

#[derive(Deserialize)]
struct Outcome {
    writer: usize,
    wait_s: f64,
    error: Option<String>,
}

struct Writers {
    process: Child,
    output: Lines<BufReader<ChildStdout>>,
}

pub(super) async fn measure(config: RigConfig, args: &WritesArgs) -> Result<Report> {
    let rig = Rig::start(config).await?;
    let created =
        rig.python()?.args(["-c", SCRIPT, "create", &rig.table_url(TABLE)]).status().await?;
    ensure!(created.success(), "delta-rs could not create the table");
    let firsts = (0..args.writers.into()).step_by(WRITERS_PER_PROCESS);
    let processes = try_join_all(firsts.map(|first| Writers::start(&rig, first, args))).await?;

    let mut versions = rig.proxy().watch(version_writes());
    let mut report = Report::begin(Scenario::DeltaRs, args.writers.into(), &rig);
    let outcomes = try_join_all(processes.into_iter().map(Writers::run)).await?;
    report.end(&rig);
    report.add_version_attempts(&versions.drain());
    for Outcome { writer, wait_s, error } in outcomes.into_iter().flatten() {
        report.add_outcome(writer, error.is_none().then(|| Duration::from_secs_f64(wait_s)));
        if let Some(error) = error {
            report.add_error(None, &error);
        }
    }
    let ledger = Ledger::read(rig.bucket(), TABLE).await?;
    (report.versions, report.orphans) = (ledger.versions, ledger.orphans.len());
    Ok(report)
}

impl Writers {
    async fn start(rig: &Rig, first: usize, args: &WritesArgs) -> Result<Writers> {
        let count = WRITERS_PER_PROCESS.min(usize::from(args.writers) - first);
        let mut process = (rig.python()?)
            .args(["-c", SCRIPT, "write", &rig.table_url(TABLE)])
            .args([first, count, args.rows].map(|number| number.to_string()))
            .arg(args.duration.as_secs_f64().to_string())
            .envs(s3_env(&rig.proxy().open_port(None, &format!("peer-{first}"))?))
            .env("RUST_LOG", "off")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let mut output = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        output.next_line().await?.context("delta-rs could not open the table")?;
        Ok(Writers { process, output })
    }

    async fn run(mut self) -> Result<Vec<Outcome>> {
        drop(self.process.stdin.take());
        let mut outcomes = Vec::new();
        while let Some(line) = self.output.next_line().await? {
            outcomes.push(serde_json::from_str(&line)?);
        }
        ensure!(self.process.wait().await?.success(), "the peer's writers failed");
        Ok(outcomes)
    }
}
