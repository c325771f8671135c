//! `--bucket-id`: a node that is told which bucket is its own never begins one, and serves no other.
//!
//! An empty directory or prefix may be a disk that is not mounted yet, or a misspelt name. Nothing in
//! the store can tell those from a first start, so only the node's own settings can.

use std::fmt;
use std::str::FromStr;

use apiary_bucket::{Bucket, Env, Error, Location, Slot, is_hex};

use crate::settings::{self, SettingsChain};

/// The bucket that a node must find.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum ExpectedBucket {
    /// Whichever is there already.
    Any,
    Id(String),
}

impl FromStr for ExpectedBucket {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<ExpectedBucket, Self::Err> {
        match text {
            "any" => Ok(ExpectedBucket::Any),
            id if is_hex(id, 16) => Ok(ExpectedBucket::Id(id.to_owned())),
            _ => Err("expected the 16 digits that `apiary bucket-id` prints, or `any`"),
        }
    }
}

impl fmt::Display for ExpectedBucket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            ExpectedBucket::Any => "any",
            ExpectedBucket::Id(id) => id,
        })
    }
}

impl ExpectedBucket {
    /// Opens the bucket at `location`. If it is not there, this makes nothing and fails like a store
    /// that is away, since its disk may yet be mounted.
    pub(super) async fn open(&self, location: &str, env: &Env) -> settings::Result<Bucket> {
        let absent = |place: &str| {
            Error::Unavailable(format!(
                "there is no bucket in {place}, and a node that has a --bucket-id never begins one; \
                 mount its disk or correct --bucket, or begin one with `apiary bucket-id --create`"
            ))
        };
        if let Location::Directory(path) = location.parse()? {
            let chain = path.join(settings::CHAIN);
            if !env.compute(move || chain.try_exists().unwrap_or(true)).await {
                return Err(absent(&path.to_string_lossy()).into());
            }
        }
        let bucket = Bucket::open(location, env.clone())?;
        let chain = SettingsChain::new(&bucket);
        if chain.read().await?.next == Slot::FIRST {
            return Err(absent(&bucket.address()).into());
        }
        chain.identify_bucket().await?;
        // A bucket's id is unknown if its first entry is damaged, or is from before there were ids.
        match (self, bucket.id()) {
            (ExpectedBucket::Id(ours), Some(theirs)) if *ours != theirs => {
                Err(Error::Unavailable(format!(
                    "the bucket in {} has the id {theirs}, and --bucket-id is {ours}; correct \
                     --bucket, or give the new id if the bucket has been restored",
                    bucket.address()
                )))?
            }
            _ => Ok(bucket),
        }
    }
}
