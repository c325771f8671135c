//! `apiary restore`.

use std::io;

use anyhow::{Context, Result, bail, ensure};
use apiary_bucket::{Bucket, Env, is_probe_key};
use apiary_table::Alert;
use apiary_table::backup::{Archive, Backup, BackupNumber};
use indicatif::HumanBytes;

use super::backup::print_tables;
use super::table::Layout;
use super::{count, open_backup, progress_bar, unless_pipe_closed};
use crate::settings::{Reservation, Settings, SettingsChain};

/// What to restore, and where to.
#[derive(Debug, clap::Args)]
#[command(
    after_help = "The bucket must be empty, and nodes refuse to run on it until the restore \
    has finished. If it is interrupted, run it again. For an archive on another store, set \
    APIARY_BACKUP_AWS_ENDPOINT_URL, APIARY_BACKUP_AWS_ACCESS_KEY_ID and so on."
)]
pub struct Options {
    /// Where the backups are kept.
    #[arg(long, value_name = "ARCHIVE")]
    from: String,

    /// The new bucket: an empty s3://BUCKET/PREFIX, or directory.
    #[arg(long, env = "APIARY_BUCKET", required_unless_present_any = ["list", "dry_run"])]
    bucket: Option<String>,

    /// Which backup to restore. [default: the newest]
    #[arg(long, value_name = "N")]
    backup: Option<u64>,

    /// Only list the backups.
    #[arg(long, conflicts_with = "dry_run")]
    list: bool,

    /// Only read the whole backup, to see that it could be restored.
    #[arg(long)]
    dry_run: bool,

    /// Finish without the objects that are damaged in the archive, for `apiary repair` to mend, and with older copies of
    /// the tables that were damaged at the backup.
    #[arg(long)]
    skip_damaged: bool,

    /// Go on with the backup's tokens, including any that were revoked since. [default: revoke them all]
    #[arg(long)]
    keep_tokens: bool,

    /// Let the backup's alerts post to their webhooks. [default: each is muted until it is replaced]
    #[arg(long)]
    post_alerts: bool,
}

/// Restores one backup, unless it is only asked to look.
pub async fn run(options: Options) -> Result<()> {
    let (archive, backup) = open_backup(&options.from, options.backup).await?;
    if options.list {
        return unless_pipe_closed(list(&archive, &backup).await);
    }
    let manifest = archive.manifest(&backup).await?;
    let settings = Settings::from_backup(&manifest.settings, options.keep_tokens)?;
    let bar = progress_bar("{bar:40} {bytes} of {total_bytes}");
    bar.set_length(backup.size_bytes);
    let progress = |bytes| bar.inc(bytes);
    let check_has_every_table = || {
        let number = backup.number;
        let lacking = manifest.damaged_tables.iter().find(|(_, table)| table.copied_at.is_none());
        match (lacking, manifest.tables_behind_others().next()) {
            _ if options.skip_damaged => Ok(()),
            (Some((name, _)), _) => bail!(
                "backup {number} lacks {name}, which was damaged: restore another, or give --skip-damaged"
            ),
            (_, Some(name)) => bail!(
                "backup {number} has an older copy of {name}, which was damaged, so a COMMIT since may be in only \
                 some of its tables: restore one that --list shows to be undamaged, or give --skip-damaged"
            ),
            (None, None) => Ok(()),
        }
    };
    if options.dry_run {
        let damage = archive.verify(&manifest, &progress).await?;
        bar.finish_and_clear();
        damage.iter().for_each(|damage| eprintln!("{damage}"));
        ensure!(damage.is_empty(), "{} damaged or missing", count(damage.len() as u64, "object"));
        print_tables(&manifest);
        check_has_every_table()?;
        println!("Backup {} is intact.", backup.number);
        return Ok(());
    }
    check_has_every_table()?;

    let bucket = Bucket::open(&options.bucket.context("give --bucket")?, Env::system())?;
    eprintln!("Restoring backup {} of {} to {}", backup.number, backup.source, bucket.address());
    let chain = SettingsChain::new(&bucket);
    // Every run of one restore must write the same.
    let id = backup.id() + if options.post_alerts { "-posting" } else { "" };
    match reserve(&bucket, &chain, &id).await? {
        Reservation::Held => {}
        Reservation::Finished => {
            println!("An earlier run finished this restore, so nothing was done.");
            return Ok(());
        }
        Reservation::Taken => {
            bail!(
                "{} is not empty: it holds a swarm, or part of another backup; to finish an \
                 interrupted restore, give the same flags, and --backup with the number that it had",
                bucket.address()
            )
        }
    }
    let age = (chain.restore_began_at().await? - backup.began_at).to_std().unwrap_or_default();
    let damage = archive.restore(&manifest, &bucket, age, options.post_alerts, &progress).await;
    bar.finish_and_clear();
    let damage = damage.context("the restore is not finished; run it again")?;
    damage.iter().for_each(|damage| eprintln!("{damage}"));
    ensure!(
        damage.is_empty() || options.skip_damaged,
        "the backup is damaged: restore another to an empty bucket, or give --skip-damaged"
    );
    bucket.begin_measuring_at(backup.began_at, manifest.measured.clone()).await?;
    apiary_table::delete_obsolete_objects(&bucket).await?;
    chain.finish_restore(&settings).await?;
    chain.identify_bucket().await?;

    print_tables(&manifest);
    println!(
        "Restored all that was acknowledged before {}{}.",
        backup.began_at.format("%F %T UTC"),
        if backup.damaged_tables == 0 { "" } else { ", except in the tables that were damaged" }
    );
    if let Some(id) = bucket.id() {
        println!("The bucket's id is now {id}. Give it to the nodes that have a --bucket-id.");
    }
    if settings.requires_tokens() && options.keep_tokens {
        println!("The tokens are those of that time, including any that were revoked since.");
    } else if settings.requires_tokens() {
        println!("Every token is revoked. Make new ones with `apiary token create`.");
    }
    let has_alerts =
        manifest.tables().any(|(name, it)| Alert::name_in(name).is_some() && it.rows.is_some());
    if has_alerts && !options.post_alerts {
        println!(
            "Every alert is muted, and posts nothing until CREATE OR REPLACE ALERT makes it anew."
        );
    }
    if !damage.is_empty() {
        println!("But the objects named above are missing, so run `apiary repair` next.");
    }
    Ok(())
}

/// Keeps nodes off `bucket`, which must be empty unless an earlier run had begun the restore with this `id`.
async fn reserve(bucket: &Bucket, settings: &SettingsChain, id: &str) -> Result<Reservation> {
    if !SettingsChain::is_in(bucket).await? {
        if let Some(line) = bucket.list("").await?.iter().find(|it| !is_probe_key(&it.key)) {
            bail!("{} is not empty: it has {}", bucket.address(), line.key);
        }
        bucket.probe().await?;
    }
    Ok(settings.begin_restore(id).await?)
}

async fn list(archive: &Archive, newest: &Backup) -> Result<()> {
    let mut rows = Vec::new();
    for number in (newest.oldest_kept.0..=newest.number.0).map(BackupNumber) {
        match archive.backup(number).await {
            Ok(backup) => rows.push(vec![
                number.to_string(),
                backup.began_at.format("%F %T UTC").to_string(),
                match backup.damaged_tables {
                    0 => backup.tables.to_string(),
                    damaged => format!("{} ({damaged} damaged)", backup.tables),
                },
                backup.rows.to_string(),
                HumanBytes(backup.size_bytes).to_string(),
                backup.source,
            ]),
            Err(error) if error.is_damage() => eprintln!("warning: {error}"),
            Err(error) => return Err(error.into()),
        }
    }
    let numbers = [("tables", true), ("rows", true), ("size", true)];
    let columns = [("backup", true), ("began", false)].into_iter().chain(numbers);
    Ok(Layout::new(columns.chain([("of", false)])).print(&rows, &mut io::stdout())?)
}
