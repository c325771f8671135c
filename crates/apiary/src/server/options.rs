//! The flags of `apiary node`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use apiary_query::{Keeping, Spreading};
use clap::builder::{BoolishValueParser, PossibleValuesParser, TypedValueParser};

use super::expected::ExpectedBucket;
use super::tls::Tls;
use crate::size;

/// The program's own pages take up to half of this, and writes beside a merge most of the rest.
pub(super) const LEAST_MEMORY_BYTES: usize = 256 << 20;
/// The budgets of an undersized node mean nothing below this.
const LEAST_UNDERSIZED_BYTES: usize = 64 << 20;
const SHORTEST_HEARTBEAT: Duration = Duration::from_millis(10);

/// How to run a node.
#[derive(Debug, clap::Args)]
#[command(after_help = "An S3 store is configured by AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, \
    AWS_REGION, AWS_ENDPOINT_URL and AWS_ALLOW_HTTP. RUST_LOG sets what is logged.")]
pub struct Options {
    /// What the swarm shares: s3://BUCKET/PREFIX, or a directory.
    #[arg(long, env = "APIARY_BUCKET", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub(super) bucket: String,

    /// Serve only the bucket with this id, which `apiary bucket-id` prints, and wait until it is there.
    /// `any` takes whichever exists. [default: begin a bucket if there is none]
    #[arg(long, env = "APIARY_BUCKET_ID", value_name = "ID")]
    pub(super) bucket_id: Option<ExpectedBucket>,

    /// Where to serve HTTP. Port 0 takes any free port, and logs it.
    #[arg(long, env = "APIARY_LISTEN", value_name = "ADDR", default_value = "127.0.0.1:8470")]
    pub(super) listen: String,

    /// Where to serve the Postgres protocol, such as 127.0.0.1:5432. [default: nowhere]
    #[arg(long, env = "APIARY_PG_LISTEN", value_name = "ADDR")]
    pub(super) pg_listen: Option<String>,

    /// Let anybody who can reach this node do anything, whether or not the bucket has tokens.
    #[arg(long, env = "APIARY_NO_AUTH", value_parser = BoolishValueParser::new())]
    pub(super) no_auth: bool,

    #[command(flatten)]
    pub(super) tls: Tls,

    /// Where data is cached and queries spill to. Nothing in it is needed. [default: no cache on
    /// disk, and spills in a temporary directory]
    #[arg(long, env = "APIARY_CACHE_DIR", value_name = "DIR")]
    pub(super) cache_dir: Option<PathBuf>,

    /// The most to cache in that directory.
    #[arg(long, env = "APIARY_CACHE_SIZE", value_name = "SIZE", default_value = "8GiB")]
    #[arg(value_parser = size::parse)]
    pub(super) cache_size: usize,

    /// The most memory that the node may use, from 256MiB up.
    #[arg(long, env = "APIARY_MEMORY", value_name = "SIZE", default_value = "1GiB")]
    #[arg(value_parser = size::parse)]
    pub(super) memory: usize,

    /// Take a `--memory` that the node cannot stay within. For tests, which want small merges and budgets.
    #[arg(long, env = "APIARY_UNDERSIZED", hide = true, value_parser = BoolishValueParser::new())]
    undersized: bool,

    /// How many threads run queries. [default: one for each core]
    #[arg(long, env = "APIARY_THREADS", value_name = "N")]
    threads: Option<NonZeroUsize>,

    /// What people call this board. It is the same board whenever it has this name. [default: its host name]
    #[arg(long, env = "APIARY_NAME", value_parser = parse_name)]
    name: Option<String>,

    /// The name of the shed, or whatever else fails together.
    #[arg(long, env = "APIARY_SITE", value_name = "NAME", default_value = "default")]
    #[arg(value_parser = parse_name)]
    pub(super) site: String,

    /// Heartbeat this often even when idle, such as 5s. [default: only as often as needed]
    #[arg(long, env = "APIARY_HEARTBEAT", value_name = "INTERVAL", value_parser = parse_heartbeat)]
    pub(super) heartbeat: Option<Duration>,

    /// Which queries to hand to the swarm. `always` is for tests, and makes small queries slow.
    #[arg(long, env = "APIARY_SPREAD", value_name = "WHEN", default_value = "auto")]
    #[arg(value_parser = spreading())]
    pub(super) spread: Spreading,

    /// Hand the swarm any rewrite of more than this, such as 0, in place of the usual limit. For tests.
    #[arg(long, env = "APIARY_SHARE_REWRITES_ABOVE", value_name = "BYTES", hide = true)]
    pub(super) share_rewrites_above: Option<u64>,

    /// Which partial results of queries to keep in the bucket for later ones. `always` is for tests.
    #[arg(long, env = "APIARY_KEEP_PARTIALS", value_name = "WHEN", default_value = "auto")]
    #[arg(value_parser = keeping())]
    pub(super) keep_partials: Keeping,

    /// Do no upkeep, not even when other nodes ask for help with theirs. For measuring what upkeep costs.
    #[arg(long, env = "APIARY_NO_UPKEEP", value_parser = BoolishValueParser::new())]
    pub(super) no_upkeep: bool,

    /// Delete heartbeats and finished queries once they are this old, about that often.
    #[arg(long, env = "APIARY_SWEEP", value_name = "AGE", default_value = "20m")]
    #[arg(value_parser = parse_sweep)]
    pub(super) sweep: Duration,

    /// Leave when standard input closes, so as not to outlive the program that started this node.
    #[arg(long, hide = true)]
    pub(super) leave_with_stdin: bool,
}

impl Options {
    pub(super) fn check_memory(&self) -> anyhow::Result<()> {
        let least_bytes = if self.undersized { LEAST_UNDERSIZED_BYTES } else { LEAST_MEMORY_BYTES };
        anyhow::ensure!(
            self.memory >= least_bytes,
            "a node needs at least {}MiB of --memory, and could not stay within less",
            least_bytes >> 20
        );
        Ok(())
    }

    pub(super) fn name(&self) -> String {
        self.name.clone().unwrap_or_else(super::host::host_name)
    }

    pub(super) fn threads(&self) -> usize {
        self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }
}

fn spreading() -> impl TypedValueParser<Value = Spreading> {
    PossibleValuesParser::new(["auto", "always", "never"]).map(|name| match name.as_str() {
        "always" => Spreading::Always,
        "never" => Spreading::Never,
        _ => Spreading::Auto,
    })
}

fn keeping() -> impl TypedValueParser<Value = Keeping> {
    PossibleValuesParser::new(["auto", "always", "never"]).map(|name| match name.as_str() {
        "always" => Keeping::Always,
        "never" => Keeping::Never,
        _ => Keeping::Auto,
    })
}

/// Every node reads the roster, which holds the site of every other.
pub(super) fn parse_name(text: &str) -> Result<String, String> {
    if text.is_empty() || text.len() > 64 || text.contains(char::is_control) {
        return Err("expected a name of 1 to 64 bytes, without control characters".to_owned());
    }
    Ok(text.to_owned())
}

fn parse_heartbeat(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text).map_err(|error| error.to_string())? {
        interval if interval >= SHORTEST_HEARTBEAT => Ok(interval),
        _ => Err(format!("expected at least {SHORTEST_HEARTBEAT:?}")),
    }
}

fn parse_sweep(text: &str) -> Result<Duration, String> {
    let age = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let is_sane = (Duration::from_secs(1)..=Duration::from_secs(366 * 24 * 60 * 60)).contains(&age);
    is_sane.then_some(age).ok_or_else(|| "expected from 1s to a year".to_owned())
}
