//! The history of a run on many machines: loading it in shares, and checking the run's answers afterwards.
//!
//! The commands share nothing but their flags, so each can run on a different machine.

mod parts;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};

use self::parts::Cutting;
use super::data::Data;
use super::oracle::{self, Budget, Totals, Transcript};
use crate::bench::dataset::Dataset;
use crate::bench::farm::{HISTORY, Millis, READINGS};
use crate::bench::testbed::{Versions, load_side_tables, note, send_parquet};
use crate::rig::Usage;
use crate::{Client, ClientError};

/// How long a node may turn a part away, and how long upkeep may take at the end.
const PATIENCE: Duration = Duration::from_secs(2 * 3_600);
const NOTE_EVERY: Duration = Duration::from_secs(30);

/// Loads the farm's history from many machines, and checks the answers of a run on it
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Creates the tables
    Create(Create),
    /// Generates and loads one share of the rows. Running it again doubles none
    Load(Load),
    /// Waits until the tables are tidy, and prints their versions
    Settle(Nodes),
    /// Counts all rows once the writers have stopped, for `check`
    Audit(Audit),
    /// Makes the totals that `check` would otherwise have to make first. It needs no nodes
    Totals(Kept),
    /// Checks the answers in transcripts. It needs no nodes
    Check(Check),
}

/// Which rows the history has.
#[derive(Clone, Debug, clap::Args)]
pub(super) struct History {
    /// The seed of the rows
    #[arg(id = "rows_seed", long = "rows-seed", value_name = "SEED", default_value_t = 0)]
    pub(super) seed: u64,
    /// Only so much of the end of the six months
    #[arg(long, default_value = "183d", value_parser = humantime::parse_duration)]
    pub(super) span: Duration,
    /// How much of its end has a reading a second, whatever --thinned-to says
    #[arg(long, default_value = "26h", value_parser = humantime::parse_duration)]
    pub(super) dense: Duration,
    /// How often the average sensor reads before that
    #[arg(long, default_value = "1s", value_parser = at_least_a_second)]
    pub(super) thinned_to: Duration,
    /// Leaves every other reading of `readings` NULL, and the questions about those unasked [default: all]
    #[arg(long, value_delimiter = ',', value_name = "COLUMNS")]
    pub(super) only_readings: Vec<String>,
}

/// The nodes that a command talks to.
#[derive(Debug, clap::Args)]
pub struct Nodes {
    /// The nodes' URLs, separated by commas
    #[arg(long, required = true, value_delimiter = ',')]
    nodes: Vec<String>,
}

/// The flags of `create`.
#[derive(Debug, clap::Args)]
pub struct Create {
    /// The tables' `history` until `settle`, such as "20 seconds" for a store with little room
    #[arg(long, default_value = "", hide_default_value = true)]
    keep_replaced: String,
    #[command(flatten)]
    nodes: Nodes,
    #[command(flatten)]
    history: History,
}

/// The flags of `load`.
#[derive(Debug, clap::Args)]
pub struct Load {
    #[command(flatten)]
    nodes: Nodes,
    /// Which share to load, from 0. Each is a stretch of time
    #[arg(long, default_value_t = 0)]
    share: u64,
    /// How many shares there are
    #[arg(long, default_value_t = 1)]
    shares: u64,
    /// How many requests are under way at once [default: one for each node]
    #[arg(long)]
    at_once: Option<NonZero<usize>>,
    /// Waits while a table's `upkeep_pending` is above this. That counts packs, which wait for the load to pause
    #[arg(long)]
    most_pending: Option<u64>,
    /// Notes the acknowledged parts in this directory, so that another try need not send them
    #[arg(long, value_name = "DIR")]
    progress: Option<PathBuf>,
    #[command(flatten)]
    cutting: Cutting,
    #[command(flatten)]
    history: History,
}

/// The flags of `audit`.
#[derive(Debug, clap::Args)]
pub struct Audit {
    #[command(flatten)]
    nodes: Nodes,
    /// The file to write
    transcript: PathBuf,
}

/// Where a history's totals are kept.
#[derive(Debug, clap::Args)]
pub struct Kept {
    /// Keeps the totals here
    #[arg(long)]
    dir: PathBuf,
    /// How many threads work [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    #[command(flatten)]
    history: History,
}

/// The flags of `check`.
#[derive(Debug, clap::Args)]
pub struct Check {
    #[command(flatten)]
    kept: Kept,
    #[command(flatten)]
    budget: Budget,
    /// Writes the full verdict here, as JSON
    #[arg(long)]
    report: Option<PathBuf>,
    /// The transcripts of every run that wrote to the tables
    #[arg(required = true)]
    transcripts: Vec<PathBuf>,
}

fn at_least_a_second(text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    ensure!(duration >= Duration::from_secs(1), "it must be at least a second");
    Ok(duration)
}

impl Command {
    /// Runs the command.
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Create(args) => {
                create(&args.nodes.client(), &*args.history.data()?, &args.keep_replaced).await?
            }
            Command::Load(args) => args.run().await?,
            Command::Settle(nodes) => {
                println!("{}", serde_json::to_string(&settle(&nodes.client()).await?)?)
            }
            Command::Audit(Audit { nodes, transcript }) => {
                let (client, transcript) =
                    (nodes.client(), Transcript::create(&transcript, usize::MAX)?);
                oracle::audit(&client, versions(&client).await?, None, &transcript).await?;
            }
            Command::Totals(kept) => drop(kept.totals(&kept.history.data()?).await?),
            Command::Check(Check { kept, budget, report, transcripts }) => {
                let data = kept.history.data()?;
                let totals = kept.totals(&data).await?;
                let verdict =
                    oracle::check(&data, totals, &transcripts, kept.threads()?, &budget).await?;
                println!("{verdict}");
                if let Some(path) = report {
                    fs::write(path, serde_json::to_vec_pretty(&verdict)?)?;
                }
                verdict.ensure_right()?;
            }
        }
        Ok(())
    }
}

impl History {
    pub(super) fn data(&self) -> Result<Arc<Data>> {
        let [span, dense, thinned_to] = [self.span, self.dense, self.thinned_to].map(millis);
        Ok(Data::thinned(self.seed, span, dense, thinned_to).with_only(&self.only_readings)?.into())
    }

    /// From when the average sensor has a reading a second.
    pub(super) fn dense_from(&self) -> Millis {
        let is_all_dense = self.thinned_to == Duration::from_secs(1);
        HISTORY.end - millis(if is_all_dense { self.span } else { self.dense.min(self.span) })
    }
}

impl Nodes {
    fn client(&self) -> Client {
        Client::new(self.nodes.clone())
    }
}

impl Kept {
    fn threads(&self) -> Result<usize> {
        Ok(self.threads.map_or_else(std::thread::available_parallelism, Ok)?.get())
    }

    async fn totals(&self, data: &Arc<Data>) -> Result<Totals> {
        let (started, totals) =
            (Instant::now(), Totals::make(data, &self.dir, self.threads()?).await?);
        note(started, &format!("the totals are ready, after {:.0} s of CPU", cpu_seconds()));
        Ok(totals)
    }
}

impl Load {
    /// All of a `history` through these `nodes`, with its end sent `as_live`.
    pub(super) fn whole(nodes: Vec<String>, history: History, as_live: Duration) -> Load {
        let cutting = Cutting { part_rows: parts::USUAL_ROWS, as_live };
        let (nodes, at_once, most_pending, progress) = (Nodes { nodes }, None, None, None);
        Load { nodes, share: 0, shares: 1, at_once, most_pending, progress, cutting, history }
    }

    pub(super) async fn run(&self) -> Result<()> {
        ensure!(self.share < self.shares, "--share counts from 0, and must be less than --shares");
        let (started, data) = (Instant::now(), &self.history.data()?);
        let client = &self.nodes.client().patience(PATIENCE);
        let mut parts = self.cutting.share(&self.history, data, self.share, self.shares);
        let mut progress = None;
        if let Some(directory) = &self.progress {
            fs::create_dir_all(directory)?;
            let path = directory.join(format!("loaded-{}-of-{}", self.share, self.shares));
            progress = Some(File::options().append(true).create(true).open(&path)?);
            let loaded = fs::read_to_string(path)?;
            let loaded = BTreeSet::from_iter(loaded.lines());
            parts.retain(|part| !loaded.contains(&*part.key()));
        }

        // Each request takes the node that has been idle for longest.
        let at_once = self.at_once.map_or(self.nodes.nodes.len(), NonZero::get);
        let turns = 0..at_once.max(self.nodes.nodes.len());
        let idle = &parking_lot::Mutex::new(std::collections::VecDeque::from_iter(turns));
        let uploads = stream::iter(&parts).map(|part| async move {
            let (data, made) = (data.clone(), part.clone());
            let body = tokio::task::spawn_blocking(move || made.body(&data)).await??;
            let Some(body) = body else { return Ok((part, 0)) };
            let node = idle.lock().pop_front().context("no node is idle")?;
            if let Some(most) = self.most_pending {
                await_upkeep(&client.at(node), part.table.name, most).await?;
            }
            let ack = send_parquet(&client.at(node), part.table.name, body, &part.key()).await?;
            idle.lock().push_back(node);
            anyhow::Ok((part, ack.rows))
        });
        let (mut acks, mut done, mut rows, mut noted) =
            (uploads.buffer_unordered(at_once), 0, 0, started);
        while let Some((part, count)) = acks.try_next().await? {
            progress
                .iter_mut()
                .try_for_each(|file| file.write_all((part.key() + "\n").as_bytes()))?;
            (done, rows) = (done + 1, rows + count);
            if noted.elapsed() > NOTE_EVERY || done == parts.len() {
                let (all, cpu) = (parts.len(), cpu_seconds());
                note(
                    started,
                    &format!("{done} of {all} parts, {rows} rows, {cpu:.0} s of CPU here"),
                );
                noted = Instant::now();
            }
        }
        Ok(())
    }
}

/// Creates whichever tables are missing, and gives the large ones this `history`.
pub(super) async fn create(client: &Client, data: &Data, history: &str) -> Result<()> {
    load_side_tables(client, data).await?;
    for (_, create) in Data::TABLES {
        client.sql_patiently(&create.replacen("TABLE", "TABLE IF NOT EXISTS", 1)).await?;
    }
    set_history(client, history).await
}

/// Waits until the large tables are tidy, has them keep the usual history, and returns the versions.
pub(super) async fn settle(client: &Client) -> Result<Versions> {
    until_tidy(client).await?;
    set_history(client, "").await?;
    versions(client).await
}

/// Returns once upkeep has nothing left to do.
pub(super) async fn until_tidy(client: &Client) -> Result<()> {
    for (table, _) in tended(client).await {
        client.until_tidy(table, PATIENCE).await.context("the table does not become tidy")?;
    }
    Ok(())
}

/// The large tables, or none if the build is from before upkeep.
pub(super) async fn tended(client: &Client) -> &'static [(&'static str, &'static str)] {
    match client.patiently(async |it| it.table(READINGS).await).await {
        Err(ClientError::Refused { .. }) => &[],
        _ => Data::TABLES,
    }
}

/// The newest version of each table.
pub(super) async fn versions(client: &Client) -> Result<Versions> {
    let tables = client.patiently(async |it| it.tables().await).await?;
    Ok(tables.into_iter().map(|(name, status)| (name, status.version)).collect())
}

/// An empty `history` is the default.
async fn set_history(client: &Client, history: &str) -> Result<()> {
    for (table, _) in tended(client).await {
        client.sql_patiently(&format!("ALTER TABLE {table} SET (history = '{history}')")).await?;
    }
    Ok(())
}

/// Returns once upkeep has no more than `most_pending` merges ahead of it.
async fn await_upkeep(client: &Client, table: &str, most_pending: u64) -> Result<()> {
    while client.patiently(async |it| it.table(table).await).await?.upkeep_pending > most_pending {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}

fn cpu_seconds() -> f64 {
    Usage::of(std::process::id()).unwrap_or_default().cpu_seconds
}

pub(super) fn millis(duration: Duration) -> Millis {
    duration.as_millis() as Millis
}
