//! `apiary check`.

use std::io::{self, Write};

use anyhow::{Result, ensure};
use apiary_bucket::Findings;
use apiary_table::TableName;
use apiary_table::check::{self, Depth, Report};
use indicatif::HumanBytes;

use super::survey::{BucketSurvey, print_findings};
use super::{count, open_existing, unless_pipe_closed};

/// What to check.
#[derive(Debug, clap::Args)]
#[command(after_help = "It needs no node, and only leave to read and list. It fails if it finds \
    damage. Orphans are harmless, and the swarm deletes them by itself.")]
pub struct Options {
    /// s3://BUCKET/PREFIX, or a directory.
    #[arg(long, env = "APIARY_BUCKET", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    bucket: String,

    /// The tables to check. [default: all]
    tables: Vec<TableName>,

    /// Check only the sizes of the data files, instead of reading them, and skip jobs and statements.
    #[arg(long)]
    quick: bool,

    /// Name the orphans, instead of counting them.
    #[arg(long)]
    orphans: bool,
}

/// Prints a few lines for each table.
pub async fn run(options: Options) -> Result<()> {
    let Options { bucket: location, tables, quick, orphans } = options;
    let bucket = open_existing(&location)?;
    let depth = if quick { Depth::Sizes } else { Depth::Contents };
    let survey = BucketSurvey::make(&bucket, depth).await?;
    let (tables, findings) = (survey.choose(&tables)?, survey.findings());
    let mut damaged = findings.damage.len() as u64;
    unless_pipe_closed(print_swarm(&findings, &mut io::stdout()).map_err(Into::into))?;

    for name in tables {
        let report = check::table(&bucket, &name, depth).await?;
        damaged += report.damage.len() as u64;
        unless_pipe_closed(print(&name, &report, orphans, &mut io::stdout()).map_err(Into::into))?;
    }
    let objects = count(damaged, "object");
    ensure!(damaged == 0, "{objects} damaged or missing; see `apiary repair --dry-run`");
    Ok(())
}

fn print_swarm(findings: &Findings, out: &mut impl Write) -> io::Result<()> {
    if !findings.is_empty() {
        let verdict = if findings.damage.is_empty() { "sound" } else { "DAMAGED" };
        writeln!(out, "the swarm's own objects: {verdict}")?;
    }
    print_findings(out, findings)
}

fn print(name: &TableName, report: &Report, orphans: bool, out: &mut impl Write) -> io::Result<()> {
    write!(out, "{name}: {}", if report.damage.is_empty() { "sound" } else { "DAMAGED" })?;
    if let Some((oldest, newest)) = report.versions {
        write!(out, ", versions {oldest} to {newest}, ")?;
        match report.exists {
            true => write!(
                out,
                "{} in {}",
                count(report.rows, "row"),
                count(report.files as u64, "file")
            )?,
            false => write!(out, "dropped")?,
        }
    }
    write!(out, ", {}", count(report.orphans.len() as u64, "orphan"))?;
    match report.orphans.iter().map(|orphan| orphan.size_bytes).sum() {
        0 => writeln!(out)?,
        bytes => writeln!(out, " ({})", HumanBytes(bytes))?,
    }
    let (damage, harmless) = (report.damage.clone(), report.harmless.clone());
    print_findings(out, &Findings { damage, harmless })?;
    for orphan in report.orphans.iter().filter(|_| orphans) {
        writeln!(out, "  {}: an orphan, written {}", orphan.key, orphan.last_modified)?;
    }
    Ok(())
}
