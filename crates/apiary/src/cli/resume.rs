//! `apiary resume`.

use anyhow::Result;

use super::open_existing;
use crate::settings::{Settings, SettingsChain};

/// Which bucket to write to again.
#[derive(Debug, clap::Args)]
#[command(
    after_help = "Nodes stop all writing if the store tells two of them that they have won the \
    same put-if-absent. Mend the store first, then run `apiary check`, and `apiary repair` if need be."
)]
pub struct Options {
    /// s3://BUCKET/PREFIX, or a directory.
    #[arg(long, env = "APIARY_BUCKET", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    bucket: String,
}

/// Removes the record of two winners from the settings.
pub async fn run(options: Options) -> Result<()> {
    let bucket = open_existing(&options.bucket)?;
    let remove = |settings: &mut Settings| {
        settings.resumed_at_ms = Some(bucket.store_time().timestamp_millis());
        settings.two_winners.take().map(drop).ok_or(())
    };
    match SettingsChain::new(&bucket).change(remove).await? {
        Ok(()) => {
            println!("Within a heartbeat each node will start again, and test the store anew.")
        }
        Err(()) => println!("Writing has not been stopped."),
    }
    Ok(())
}
