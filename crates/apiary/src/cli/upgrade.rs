//! `apiary upgrade`.

use anyhow::{Context, Result, ensure};
use apiary_bucket::{FORMAT, Slot};
use apiary_swarm::{Observer, OlderNodes};

use super::{count, open_existing};
use crate::settings::{SettingsChain, Stage};
use crate::upgrade::{self, Outcome};

/// Which bucket to upgrade.
#[derive(Debug, clap::Args)]
#[command(after_help = "Install this program on every machine first, and leave the older nodes \
    running. They exit, are fenced, and cannot start on this bucket again. If it is interrupted, run \
    it again. There is no way back, so take a backup with the older program beforehand.")]
pub struct Options {
    /// s3://BUCKET/PREFIX, or a directory.
    #[arg(long, env = "APIARY_BUCKET", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    bucket: String,

    /// Only say what would be done.
    #[arg(long)]
    dry_run: bool,
}

/// Raises the bucket to this program's format, or finishes an earlier run.
pub async fn run(options: Options) -> Result<()> {
    let bucket = open_existing(&options.bucket)?;
    let (settings, address) = (SettingsChain::new(&bucket), bucket.address());
    let mut reading = settings.read().await?;
    ensure!(reading.next > Slot::FIRST, "no node has ever run on {address}");
    settings.check_against_floor().await?;
    settings.identify_bucket().await?;
    match reading.settings.stage() {
        Stage::Current => {
            println!("{address} has format {FORMAT} already.");
            return Ok(());
        }
        Stage::Upgrading => println!("An upgrade of {address} to format {FORMAT} is unfinished."),
        Stage::Older(format) => {
            let OlderNodes { alive, .. } = Observer::new(&bucket).older_nodes().await?;
            let nodes = count(alive as u64, "node");
            println!("{address} has format {format}. Format {FORMAT} stops its {nodes}.");
        }
    }
    if options.dry_run {
        return Ok(());
    }

    bucket.probe().await?;
    while reading.settings.stage() != Stage::Current && !settings.claim_upgrade(&reading).await? {
        reading = settings.read().await?;
    }
    eprintln!("The format is raised. Waiting up to a minute for the older nodes to stop.");
    let outcome = upgrade::finish(&bucket, &settings).await;
    let Outcome { fenced, damaged } =
        outcome.context("the upgrade is not finished; run it again")?;
    match fenced {
        Some(fenced) => println!("Fenced {}.", count(fenced as u64, "older node")),
        None => {
            eprintln!("warning: some older leases are still open; the new nodes will close them")
        }
    }
    for (table, error) in damaged {
        eprintln!("warning: table {table} needs `apiary repair`, because {error}");
    }
    println!("The bucket has format {FORMAT}, and nodes of this program can serve it.");
    Ok(())
}
