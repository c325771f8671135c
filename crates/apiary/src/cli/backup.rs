//! `apiary backup`.

use std::num::NonZeroU64;

use anyhow::{Context, Result, ensure};
use apiary_bucket::Slot;
use apiary_table::backup::{self, Archive, Manifest, Taken};
use indicatif::HumanBytes;

use super::{count, open_archive, open_existing, progress_bar};
use crate::settings::SettingsChain;

/// What to back up, and where to.
#[derive(Debug, clap::Args)]
#[command(after_help = "The swarm may go on working, and the bucket is only read. Only what the \
    previous backup lacks is copied. If it is interrupted, run it again. For an archive on another \
    store, set APIARY_BACKUP_AWS_ENDPOINT_URL, APIARY_BACKUP_AWS_ACCESS_KEY_ID and so on.")]
pub struct Options {
    /// s3://BUCKET/PREFIX, or a directory.
    #[arg(long, env = "APIARY_BUCKET")]
    bucket: String,

    /// Where the backups are kept: another s3://BUCKET/PREFIX, or a directory.
    #[arg(long, value_name = "ARCHIVE")]
    to: String,

    /// Afterwards, delete all but the newest N backups. [default: delete none]
    #[arg(long, value_name = "N")]
    keep: Option<NonZeroU64>,

    /// Read back what earlier backups copied, and copy again whatever has been damaged.
    #[arg(long)]
    verify: bool,
}

/// Takes one backup, and prints what is in it.
pub async fn run(options: Options) -> Result<()> {
    let Options { bucket, to, keep, verify } = options;
    let bucket = open_existing(&bucket)?;
    let chain = SettingsChain::new(&bucket);
    let reading = chain.read().await?;
    // Or a misspelt prefix would make an empty backup, for which --keep would give up a good one.
    ensure!(reading.next > Slot::FIRST, "no node has ever run on {}", bucket.address());
    chain.identify_bucket().await?;
    let destination = open_archive(&to)?;
    ensure!(
        !SettingsChain::is_in(&destination).await?,
        "{} is a swarm's bucket, and backups need a place of their own",
        destination.address()
    );
    eprintln!("Backing up {} to {}", bucket.address(), destination.address());
    destination.probe().await?;

    let (archive, settings) = (Archive::new(destination), reading.settings.for_backup());
    let bar = progress_bar("{spinner} copied {bytes}");
    let (options, progress) = (backup::Options { keep, verify }, |bytes| bar.inc(bytes));
    let taken = archive.take(&bucket, settings, options, &progress).await;
    drop(bar);
    let Taken { backup, manifest, copied_bytes, damaged, irreplaceable } =
        taken.context("no backup was made, and the earlier ones are as they were")?;
    for key in damaged {
        eprintln!("warning: {key} is damaged in the archive; only earlier backups need it");
    }
    if let Some(number) = irreplaceable {
        eprintln!(
            "warning: backup {number} is of another bucket, or of this one before it lost writes \
             or was emptied or restored, so --keep gives up neither it nor any later one; start a \
             new archive"
        );
    }
    print_tables(&manifest);
    println!(
        "Backup {} {}: {}, of which {} had to be copied.",
        backup.number,
        if backup.damaged_tables == 0 { "is complete" } else { "has the sound tables" },
        HumanBytes(backup.size_bytes),
        HumanBytes(copied_bytes)
    );
    match archive.prune(&backup).await {
        Ok(0) => {}
        Ok(bytes) => println!("Deleted {} that no kept backup needs.", HumanBytes(bytes)),
        Err(error) => eprintln!("warning: nothing was deleted from the archive, because {error}"),
    }
    ensure!(
        backup.damaged_tables == 0,
        "{} could not be copied, so no earlier backup was given up; run `apiary repair --from {to}`{}",
        count(backup.damaged_tables, "table"),
        String::from_iter(manifest.damaged_tables.values().map(|it| format!("\n{}", it.why)))
    );
    Ok(())
}

pub(super) fn print_tables(manifest: &Manifest) {
    for (name, table) in manifest.tables() {
        let rows = table.rows.map_or("dropped".to_owned(), |rows| count(rows, "row"));
        println!("{name}: version {}, {rows}", table.version);
    }
    for (name, table) in &manifest.damaged_tables {
        match table.copied_at.map(|at| at.format("%F %T UTC")) {
            Some(at) => println!("{name} was damaged, so this backup has its copy of {at}."),
            None => println!("{name} was damaged, and this backup has no copy of it."),
        }
    }
    for name in manifest.tables_behind_others() {
        println!("A COMMIT that changed {name} and another table may be only in the other.");
    }
}
