//! `apiary gaps`.

use std::io::{self, Write};

use anyhow::{Context, Result};
use apiary_bucket::Slot;
use chrono::{DateTime, SecondsFormat, Utc};

use super::open_existing;
use crate::settings::SettingsChain;

/// Which gap to confirm, if any.
#[derive(Debug, clap::Args)]
#[command(
    after_help = "A gap is a stretch of the store's time that no node has measured: all nodes \
    were off, or a clock was set forward. It does not count towards retention, history or \
    idempotency keys until you confirm it."
)]
pub struct Options {
    /// s3://BUCKET/PREFIX, or a directory.
    #[arg(long, env = "APIARY_BUCKET", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    bucket: String,

    /// Confirm that the gap which begins at this time really passed. Whatever is then old enough is
    /// deleted.
    #[arg(long, value_name = "START")]
    confirm: Option<DateTime<Utc>>,
}

/// Lists the gaps, or confirms one.
pub async fn run(options: Options) -> Result<()> {
    let bucket = open_existing(&options.bucket)?;
    let settings = SettingsChain::new(&bucket);
    anyhow::ensure!(
        settings.read().await?.next > Slot::FIRST,
        "no node has run on {}",
        bucket.address()
    );
    settings.identify_bucket().await?;
    let (gaps, out) = (bucket.gaps().await?, &mut io::stdout());
    let time = |time: DateTime<Utc>| time.to_rfc3339_opts(SecondsFormat::Secs, true);
    let Some(start) = options.confirm else {
        for gap in &gaps {
            let days = (gap.end - gap.start).as_seconds_f64() / 86_400.0;
            writeln!(out, "{} to {}: {days:.1} days", time(gap.start), time(gap.end))?;
        }
        if gaps.is_empty() {
            writeln!(out, "There are no gaps.")?;
        }
        return Ok(());
    };
    let gap = gaps.into_iter().find(|gap| gap.start.timestamp() == start.timestamp());
    let gap =
        gap.with_context(|| format!("no gap begins at {}; `apiary gaps` lists them", time(start)))?;
    bucket.confirm_gap(gap.clone()).await?;
    Ok(writeln!(out, "The time from {} to {} now counts.", time(gap.start), time(gap.end))?)
}
