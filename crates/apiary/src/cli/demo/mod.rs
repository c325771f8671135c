//! `apiary demo`: a real swarm on this machine, fed and questioned through its public interface.

mod farm;
mod swarm;

use std::io::{self, BufWriter};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_bucket::{Env, Location};
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Url;
use tokio::signal::unix::{SignalKind, signal};

use self::farm::{CREATE_READINGS, DAY_SECONDS, Farm, SENSOR_PREFIX};
use self::swarm::Swarm;
use super::client::{Batch, Client, Credentials, Nodes};
use super::{count, output, progress_bar};

const HISTORY_DAYS: i64 = 183;
const HISTORY_STEP_SECONDS: i64 = 300;
const HISTORY_BATCH_ROWS: usize = 400_000;
/// Live sensors read every second, and their shed sends what it has gathered this often.
const FLUSH_SECONDS: i64 = 5;
const ROWS_SHOWN: usize = 10;
const PATIENCE: Duration = Duration::from_secs(120);

const QUESTION: &str = "\
SELECT date_trunc('hour', ts) AS hour, field, round(avg(moisture), 4) AS moisture,
       count(*) AS readings
FROM readings
GROUP BY hour, field
ORDER BY hour DESC, field";

/// How to run the demo.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// End after the answer, instead of staying up for your own questions.
    #[arg(long)]
    exit: bool,

    /// s3://BUCKET/PREFIX or a directory, where the data stays. [default: a temporary directory]
    #[arg(long)]
    bucket: Option<String>,

    /// How many node processes to start.
    #[arg(long, value_name = "N", default_value = "4")]
    nodes: NonZeroUsize,

    /// How many sensors the farm has.
    #[arg(long, value_name = "N", default_value_t = 200)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=10_000))]
    sensors: u32,

    /// Where the first node listens, if that is free.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8470")]
    listen: String,

    #[command(flatten)]
    credentials: Credentials,
}

/// Runs the demo until its end or a signal, and leaves nothing behind.
pub async fn run(options: Options) -> Result<()> {
    let signals = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    let mut signals = signals.map(signal).into_iter().collect::<io::Result<Vec<_>>>()?;
    let signalled = futures::future::select_all(signals.iter_mut().map(|s| Box::pin(s.recv())));

    let scratch = tempfile::Builder::new().prefix("apiary-demo-").tempdir()?;
    let mut swarm = Swarm::default();
    let outcome = tokio::select! {
        biased;
        _ = signalled => Ok(()),
        outcome = perform(&options, &mut swarm, scratch.path()) => outcome,
    };
    swarm.stop(&Env::system()).await;
    outcome
}

async fn perform(options: &Options, swarm: &mut Swarm, scratch: &Path) -> Result<()> {
    let own_bucket = || scratch.join("bucket").display().to_string();
    let bucket = options.bucket.clone().unwrap_or_else(own_bucket);
    bucket.parse::<Location>()?;
    let nodes = options.nodes.get();
    println!("Starting {}, which share nothing but {bucket}", count(nodes as u64, "node"));
    let urls = swarm.start(nodes, &bucket, &options.listen, scratch).await?;
    for (url, id) in urls.iter().zip(swarm.process_ids()) {
        println!("  {url} is process {id}");
    }
    let all_urls = urls.iter().map(|url| url.authority()).collect::<Vec<_>>().join(",");
    let console = urls[0].clone();
    let credentials = options.credentials.clone();
    let client = Client::new(Nodes { url: urls, patience: PATIENCE, credentials })?;

    let farm = Farm::new(options.sensors);
    let now = now();
    let start = match last_reading(&client).await? {
        Some(last) => (last + 1).max(now - HISTORY_DAYS * DAY_SECONDS),
        None => now - HISTORY_DAYS * DAY_SECONDS,
    };
    load_history(&client, &farm, start..now).await?;

    println!("\nThe sensors now go on, each with a reading a second. Hourly moisture by field:\n");
    let question = async {
        ask(&client).await?;
        if !options.exit {
            invite(&console, &all_urls)?;
            std::future::pending::<()>().await;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        outcome = keep_ingesting(&client, &farm, now.max(start)) => outcome,
        outcome = question => outcome,
    }
}

#[expect(clippy::disallowed_methods, reason = "made-up sensors stamp their own readings")]
fn now() -> i64 {
    chrono::Utc::now().timestamp()
}

/// Makes the table if need be, and returns the time at which an earlier demo left off.
async fn last_reading(client: &Client) -> Result<Option<i64>> {
    const NOT_OURS: &str = "the bucket has a table `readings` that is not the demo's";
    client.sql(CREATE_READINGS, &client.fresh_id()).await?;
    let survey = format!(
        "SELECT count(*) - count(*) FILTER (WHERE starts_with(sensor, '{SENSOR_PREFIX}')), \
         max(to_unixtime(ts)) FROM readings"
    );
    let mut answer = client.sql(&survey, &client.fresh_id()).await.context(NOT_OURS)?;
    let row = answer.batches()?.next().context("an aggregate has one row")??;
    let value = |column| row.column(column).as_primitive_opt::<Int64Type>()?.iter().next()?;
    ensure!(value(0) == Some(0), NOT_OURS);
    Ok(value(1))
}

async fn load_history(client: &Client, farm: &Farm, span: Range<i64>) -> Result<()> {
    let sensors = count(farm.sensors() as u64, "sensor");
    println!("\nLoading six months of readings from {sensors}, one every five minutes from each");
    let batch_seconds = (HISTORY_BATCH_ROWS / farm.sensors()) as i64 * HISTORY_STEP_SECONDS;
    let starts: Vec<i64> = span.clone().step_by(batch_seconds as usize).collect();
    let bar = progress_bar("[{bar:40}] {percent}%");
    bar.set_length(starts.len() as u64);

    let started = client.env().now();
    let rows = stream::iter(starts.into_iter().enumerate())
        .map(|(nth, start)| {
            let part = start..span.end.min(start + batch_seconds);
            write(client.spread(nth), farm.clone(), part, HISTORY_STEP_SECONDS)
        })
        .buffer_unordered(2 * client.node_count())
        .inspect(|_| bar.inc(1))
        .try_fold(0, async |sum, rows| Ok(sum + rows))
        .await?;
    bar.finish_and_clear();
    println!("  {} in {:.1} s", count(rows, "row"), client.env().since(started).as_secs_f64());
    Ok(())
}

/// Sends live readings to each node in turn. Ends only if no node will take them.
async fn keep_ingesting(client: &Client, farm: &Farm, mut sent_until: i64) -> Result<()> {
    for nth in 0.. {
        // A machine that slept, or whose clock jumped, does not make up for it all at once.
        let until = now() + 1;
        let span = sent_until.max(until - 12 * FLUSH_SECONDS)..until;
        if !span.is_empty() {
            write(client.spread(nth), farm.clone(), span, 1).await?;
            sent_until = until;
        }
        client.env().sleep(Duration::from_secs(FLUSH_SECONDS as u64)).await;
    }
    Ok(())
}

async fn write(client: Client, farm: Farm, span: Range<i64>, step_seconds: i64) -> Result<u64> {
    let make = move || Batch::arrow(&farm.readings(span, step_seconds));
    let batch = client.env().compute(make).await?;
    Ok(client.write("readings", &client.fresh_id(), &batch).await?.rows)
}

async fn ask(client: &Client) -> Result<()> {
    println!("{QUESTION};\n");
    let started = client.env().now();
    let mut answer = client.sql(QUESTION, &client.fresh_id()).await?;
    let seconds = client.env().since(started).as_secs_f64();
    let out = BufWriter::new(io::stdout());
    let rows = output::write(&mut answer, output::Format::Table, ROWS_SHOWN, out)?;
    println!("({} in {seconds:.2} s, at {})", count(rows, "row"), answer.versions);
    Ok(())
}

fn invite(console: &Url, urls: &str) -> Result<()> {
    let program = std::env::current_exe()?;
    let program = program.display();
    println!(
        "\nThe console is at {console}\n\n\
         The swarm stays up until Ctrl-C. In another terminal, try:\n\n  \
         export APIARY_URL={urls}\n  \
         {program} sql \"SELECT field, max(ts) AS latest FROM readings GROUP BY field\"\n  \
         {program} sql\n  \
         {program} status\n\n\
         Then kill any node's process, and ask again."
    );
    Ok(())
}
