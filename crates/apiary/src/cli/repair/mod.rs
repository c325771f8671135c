//! `apiary repair`.

mod account;

use std::io::{self, IsTerminal, Write};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use apiary_bucket::Bucket;
use apiary_table::TableName;
use apiary_table::check::Depth;
use apiary_table::repair::{self, Repair, Report};
use serde_json::json;

use super::survey::BucketSurvey;
use super::{open_backup, open_existing};
use crate::settings::{LostTokens, SettingsChain, Stage};

/// What to repair, and with what.
#[derive(Debug, clap::Args)]
#[command(after_help = "It shows its plan and asks before it writes. Nodes may keep running: a \
    table whose ledger must begin anew refuses requests until that is done. If it is interrupted, \
    run it again. Give --from if there is a backup, since what is given up now comes back only if the store finds it again.")]
pub struct Options {
    /// s3://BUCKET/PREFIX, or a directory.
    #[arg(long, env = "APIARY_BUCKET")]
    bucket: String,

    /// The tables to repair. The swarm's own objects always are. [default: all]
    tables: Vec<TableName>,

    /// Only show the plan.
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,

    /// Do not ask.
    #[arg(long, short)]
    yes: bool,

    /// Where backups of this bucket are kept, to take lost objects from.
    #[arg(long, value_name = "ARCHIVE")]
    from: Option<String>,

    /// Which backup to take them from. [default: the newest]
    #[arg(long, value_name = "N", requires = "from")]
    backup: Option<u64>,

    /// Put the files that lost versions may have added back into their tables. Their idempotency
    /// keys may be lost, so clients must not send those batches again.
    #[arg(long)]
    adopt_files: bool,

    /// If the last change to the tokens is lost, go on with those from before it, although it may
    /// have revoked one. [default: revoke them all]
    #[arg(long)]
    keep_tokens: bool,

    /// Print only the outcome, or with --dry-run the plan, as JSON.
    #[arg(long)]
    json: bool,
}

/// Plans, asks, repairs, and says what was lost.
pub async fn run(options: Options) -> Result<()> {
    let bucket = open_existing(&options.bucket)?;
    eprintln!("Checking {}", bucket.address());
    let careful = bucket.reading_twice();
    let survey = BucketSurvey::make(&careful, Depth::Contents).await?;
    let sources = sources(&options, &careful).await?;
    let mut repairs = Vec::new();
    for name in survey.choose(&options.tables)? {
        repairs.push(Repair::plan(&bucket, &name, sources.clone()).await?);
    }
    repairs.retain(|repair| repair.report().has_work());
    // A repair writes ledgers in this program's format. The swarm's own objects are the same in both,
    // and the upgrade may need them mended.
    if survey.settings.stage() != Stage::Current && !repairs.is_empty() {
        let why = "tables can be repaired only after `apiary upgrade`, or by the older program";
        ensure!(survey.needs_mending(), "{why}");
        eprintln!("warning: {why}");
        repairs.clear();
    }
    let lost_tokens = survey.settings.lost_tokens(options.keep_tokens);
    let plans: Vec<_> = repairs.iter().map(|repair| repair.report().clone()).collect();
    let has_work = survey.needs_mending() || !repairs.is_empty();

    // Standard output is for one account: the plan of a dry run, or else the outcome.
    if options.dry_run || !has_work {
        return print(&options, &survey, &lost_tokens, &plans, has_work);
    }
    account::write(&mut io::stderr(), &survey, &lost_tokens, &plans)?;
    ensure!(options.yes || is_confirmed()?, "nothing was changed; give --yes to carry this out");

    let unfinished = "the repair is not finished; run it again";
    bucket.probe().await?;
    survey.mend(options.keep_tokens).await.context(unfinished)?;
    let mut outcomes = Vec::new();
    let mut failure = Ok(());
    for repair in repairs {
        // One table that cannot be repaired is no reason to leave the others, or not to report them.
        let table = repair.report().table.clone();
        match repair.apply().await {
            Ok(outcome) => outcomes.push(outcome),
            Err(error) => failure = Err(error).with_context(|| format!("{table}: {unfinished}")),
        }
    }
    eprintln!("\nThis is what it came to:");
    print(&options, &survey, &lost_tokens, &outcomes, true)?;
    failure
}

async fn sources(options: &Options, bucket: &Bucket) -> Result<repair::Options> {
    let (mut backup, mut is_backup_foreign) = (None, false);
    if let Some(location) = &options.from {
        let (archive, chosen) = open_backup(location, options.backup).await?;
        let began_at = chosen.began_at.format("%F %T UTC");
        eprintln!("Drawing on backup {} of {}, from {began_at}", chosen.number, chosen.source);
        SettingsChain::new(bucket).identify_bucket().await?;
        is_backup_foreign = !chosen.is_of(bucket);
        if is_backup_foreign {
            eprintln!(
                "warning: it is of another bucket, or of this one before it was emptied or restored, \
                 so it can make up for no version"
            );
        }
        let manifest = Arc::new(archive.manifest(&chosen).await?);
        backup = Some((archive, manifest));
    }
    let summariser = Some(apiary_query::summariser());
    Ok(repair::Options { backup, is_backup_foreign, summariser, adopts_files: options.adopt_files })
}

fn print(
    options: &Options,
    survey: &BucketSurvey,
    lost_tokens: &Option<LostTokens>,
    tables: &[Report],
    has_work: bool,
) -> Result<()> {
    let out = &mut io::stdout();
    if options.json {
        let findings = survey.findings();
        let swarm = findings.harmless.into_iter().chain(findings.damage);
        let swarm: serde_json::Map<_, _> = swarm.map(|(key, why)| (key, why.into())).collect();
        let account = json!({ "swarm": swarm, "lost_tokens": lost_tokens, "tables": tables });
        return Ok(writeln!(out, "{account:#}")?);
    }
    if !has_work {
        return Ok(writeln!(out, "There is nothing to repair.")?);
    }
    Ok(account::write(out, survey, lost_tokens, tables)?)
}

fn is_confirmed() -> io::Result<bool> {
    if !io::stdin().is_terminal() {
        return Ok(false);
    }
    eprint!("\nCarry this out? [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}
