//! `apiary bucket-id`.

use anyhow::{Result, ensure};
use apiary_bucket::{Bucket, Env, Slot};

use super::open_existing;
use crate::server::expected::ExpectedBucket;
use crate::settings::SettingsChain;

/// Which bucket to name.
#[derive(Debug, clap::Args)]
#[command(after_help = "A node that is given this id as --bucket-id serves no other bucket, and \
    never begins one. A restored bucket has a new id.")]
pub struct Options {
    /// s3://BUCKET/PREFIX, or a directory.
    #[arg(long, env = "APIARY_BUCKET", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    bucket: String,

    /// Begin a bucket there if there is none.
    #[arg(long)]
    create: bool,
}

/// Only the id goes to standard output.
pub async fn run(options: Options) -> Result<()> {
    let bucket = match options.create {
        true => Bucket::open(&options.bucket, Env::system())?,
        false => open_existing(&options.bucket)?,
    };
    let settings = SettingsChain::new(&bucket);
    if settings.read().await?.next == Slot::FIRST {
        let address = bucket.address();
        ensure!(options.create, "there is no bucket in {address}; give --create to begin one");
        bucket.probe().await?;
        settings.check_against_floor().await?;
    }
    settings.record_format().await?;
    println!("{}", bucket.id().map_or(ExpectedBucket::Any, ExpectedBucket::Id));
    Ok(())
}
