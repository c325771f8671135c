//! The commands for people. `docs/cli.md` is their manual.

pub mod backup;
pub mod bucket_id;
pub mod check;
pub(crate) mod client;
pub mod demo;
pub mod gaps;
pub mod load;
mod load_bulk;
mod load_gaps;
mod load_half_line;
mod load_history;
mod load_lost;
mod load_only_new;
mod load_overlap;
mod load_snapshot;
mod load_table;
mod load_unsent;
mod output;
pub mod repair;
pub mod restore;
pub mod resume;
mod shell;
mod split;
pub mod sql;
pub mod status;
mod survey;
mod table;
pub mod token;
pub mod upgrade;

use std::io;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_bucket::{Bucket, Env, Location};
use apiary_table::backup::{Archive, Backup, BackupNumber};
use indicatif::{ProgressBar, ProgressStyle};

/// Runs a command to its end.
pub fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let outcome = runtime.block_on(command);
    // A thread may be waiting on standard input.
    runtime.shutdown_background();
    outcome
}

/// Unlike [`Bucket::open`], it does not make a directory whose name was misspelt.
fn open_existing(location: &str) -> Result<Bucket> {
    require_existing(location)?;
    Ok(Bucket::open(location, Env::system())?)
}

/// Opens the place where backups are kept, which may be on another store than the bucket.
fn open_archive(location: &str) -> Result<Bucket> {
    Ok(Bucket::open_with_variables(location, "APIARY_BACKUP_", Env::system())?)
}

/// The backup with this `number` in the archive at `location`, or else the newest.
async fn open_backup(location: &str, number: Option<u64>) -> Result<(Archive, Backup)> {
    require_existing(location)?;
    let archive = Archive::new(open_archive(location)?);
    let newest = archive.newest().await?;
    let newest = newest.with_context(|| format!("there is no finished backup in {location}"))?;
    let number = number.map_or(newest, BackupNumber);
    ensure!(number <= newest, "there is no backup {number}: the newest is {newest}");
    if let Ok(Backup { oldest_kept, .. }) = archive.backup(newest).await {
        ensure!(number >= oldest_kept, "backup {number} is gone: the oldest is {oldest_kept}");
    }
    let backup = archive.backup(number).await?;
    Ok((archive, backup))
}

fn require_existing(location: &str) -> Result<()> {
    if let Location::Directory(path) = location.parse()? {
        ensure!(path.is_dir(), "there is no directory {location}");
    }
    Ok(())
}

/// A reader such as `head` that has seen enough is no failure.
fn unless_pipe_closed(outcome: Result<()>) -> Result<()> {
    let is_closed = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    match outcome {
        Err(error) if error.chain().filter_map(|cause| cause.downcast_ref()).any(is_closed) => {
            Ok(())
        }
        outcome => outcome,
    }
}

/// A bar on standard error, if that is a terminal. It clears itself when dropped.
fn progress_bar(template: &str) -> ProgressBar {
    let bar = ProgressBar::no_length().with_style(progress_style(template));
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}

fn progress_style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("templates are constants").progress_chars("=> ")
}

/// A count with its noun: `1 row`, `12,345 rows`.
pub(crate) fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", indicatif::HumanCount(number), if number == 1 { "" } else { "s" })
}
