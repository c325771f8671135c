//! The write benchmarks: many nodes, each with one writer, and one table.
//!
//! Every scenario gets a fresh cluster and counts its first writes like the rest. A writer that is
//! not acknowledged sends the same key to the next node, and its wait runs on. Afterwards the
//! ledger is audited against what the writers were told.

mod keys;
mod peer;
mod report;
mod rush;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use self::report::Report;
use crate::cli::RigArgs;
use crate::client::Client;
use crate::ingest::{Audit, Format, Ingest, Readings, create_table_sql};
use crate::proxy::{Match, Profile, Verb};
use crate::rig::{Rig, RigConfig};

const TIDYING_LIMIT: Duration = Duration::from_secs(90);
const TABLE: &str = "t";
const BACKLOG_BATCH_ROWS: usize = 1_000;
const BACKLOG_CONNECTIONS: usize = 8;

/// Hundreds of nodes share one machine. `--env` and node flags override these.
const NODE_DEFAULTS: [(&str, &str); 2] = [("APIARY_THREADS", "2"), ("APIARY_CACHE_SIZE", "64MiB")];

/// What to measure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// Each writer sends its next batch as soon as the last is acknowledged, on `near`
    Closed,
    /// The same with delta-rs writing the table, and no nodes
    DeltaRs,
    /// Each writer sends a batch every `--interval`, on `near`
    Near,
    /// The same on `rural`
    Rural,
    /// The same on `hostile`
    Hostile,
    /// As `near`, while whichever node is winning versions is killed every `--kill-every`
    Kill,
    /// As `closed`, with the same kills
    KillClosed,
    /// Each writer sends its share of `--backlog-rows` as one batch, on `rural`
    Backlog,
    /// The same as batches of 1,000 rows, eight at a time
    BacklogSplit,
    /// New, repeated, corrected and late rows on `rural`, without a primary key and with one
    Keys,
    /// One node's memory for a million series, without a primary key and with one
    KeysSeries,
    /// The writers send `--rate` keyed rows a second between them, on `rural-queued`
    Rush,
}

/// The flags of `apiary-lab writes`.
#[derive(Clone, Debug, clap::Args)]
pub struct WritesArgs {
    /// The scenarios to run, separated by commas [default: all]
    #[arg(long, value_delimiter = ',')]
    scenarios: Vec<Scenario>,
    /// How many nodes there are, each with one writer
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(1..))]
    writers: u16,
    /// In `keys` and `rush`, how many nodes there are [default: one for each writer]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// The rows in a batch
    #[arg(long, default_value_t = 100)]
    rows: usize,
    /// How long each scenario starts new writes for
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The time between a paced writer's batches
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// In `rush`, the rows a second of all writers together
    #[arg(long, default_value_t = 50_000)]
    rate: usize,
    /// In `rush`, how many tables the rows are spread over. Several are written as line protocol
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    tables: u16,
    /// In `rush`, how long the writers write before they are timed
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// The time between kills
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    kill_every: Duration,
    /// The rows in the backlog of all writers together
    #[arg(long, default_value_t = 9_000_000)]
    backlog_rows: usize,
    /// How long a writer keeps sending a batch before it counts as failed
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    patience: Duration,
    /// The format of the batches
    #[arg(long, default_value = "ndjson")]
    format: Format,
    /// Runs every scenario on this profile, and not on its own
    #[arg(long)]
    profile: Option<Profile>,
    /// Writes each scenario's record of store requests, and the nodes' logs, to this directory
    #[arg(long)]
    record: Option<std::path::PathBuf>,
    #[command(flatten)]
    rig: RigArgs,
}

impl Scenario {
    fn name(self) -> String {
        self.to_possible_value().expect("no scenario is hidden").get_name().to_owned()
    }

    fn kills(self) -> bool {
        matches!(self, Scenario::Kill | Scenario::KillClosed)
    }

    fn profile(self) -> Profile {
        match self {
            Scenario::Rural | Scenario::Backlog | Scenario::BacklogSplit | Scenario::Keys => {
                Profile::RURAL
            }
            Scenario::Rush => Profile::RURAL_QUEUED,
            Scenario::Hostile => Profile::HOSTILE,
            _ => Profile::NEAR,
        }
    }
}

/// Prints the details of each scenario as it ends, and a table of all of them last. Fails if a
/// promise was broken; a missed target is only reported.
pub async fn run(args: WritesArgs) -> Result<()> {
    let scenarios = match args.scenarios.as_slice() {
        [] => Scenario::value_variants(),
        chosen => chosen,
    };
    let mut reports = Vec::new();
    for &scenario in scenarios {
        let mut config = args.rig.config()?.profile(args.profile.unwrap_or(scenario.profile()));
        config.node.env.splice(..0, NODE_DEFAULTS.map(|(name, value)| (name.into(), value.into())));
        let report = match scenario {
            Scenario::DeltaRs => peer::measure(config, &args).await?,
            Scenario::Keys => {
                keys::beside_writers(&config, &args).await?;
                continue;
            }
            Scenario::KeysSeries => {
                keys::of_many_series(&config).await?;
                continue;
            }
            Scenario::Rush => {
                rush::measure(config, &args).await?;
                continue;
            }
            _ => measure(scenario, config, &args).await?,
        };
        println!("{}", report.details());
        reports.push(report);
    }
    if !reports.is_empty() {
        println!("{}", report::summary(&reports));
    }
    ensure!(reports.iter().all(|report| report.violations.is_empty()), "a promise was broken");
    Ok(())
}

async fn measure(scenario: Scenario, config: RigConfig, args: &WritesArgs) -> Result<Report> {
    let rig = Rig::start(config.nodes(args.writers.into())).await?;
    let client = rig.client().timeout(args.patience).patience(args.patience);
    client.sql_patiently(&create_table_sql(TABLE)).await?;
    let ingest = Arc::new(Ingest::new(TABLE, args.format, args.rig.seed));
    let load = Load { ingest: ingest.clone(), client: client.clone(), args };
    let backlog = load.make_backlog(scenario).await;

    let record = args.record.as_ref().map(|dir| (dir, rig.proxy().watch(Match::any())));
    let mut versions = rig.proxy().watch(version_writes());
    let mut report = Report::begin(scenario, args.writers.into(), &rig);
    let writers = match scenario {
        Scenario::Closed | Scenario::KillClosed => load.closed_loop(),
        Scenario::Backlog | Scenario::BacklogSplit => load.all_at_once(backlog),
        _ => load.paced(),
    };
    tokio::select! {
        _ = writers.join_all() => {}
        () = kill_winners(&rig, args, &mut report.kills), if scenario.kills() => {}
    }
    let writes = ingest.writes();
    report.end(&rig);
    report.add_writes(&writes);
    report.add_version_attempts(&versions.drain());
    if let Some((dir, mut requests)) = record {
        report::save(&dir.join(scenario.name()), &requests.drain(), &rig)?;
    }

    rig.proxy().set_profile(Profile::DIRECT).await?;
    // A merge that is under way would count as an orphan.
    client.until_tidy(TABLE, TIDYING_LIMIT).await;
    let count = client.sql_patiently(&format!("SELECT count(*) FROM {TABLE}")).await?;
    let audit = Audit::read(rig.bucket(), TABLE).await?;
    (report.versions, report.orphans) = (audit.versions, audit.orphans.len());
    report.violations = audit.violations(&writes);
    let rows = audit.rows_at(count.versions.get(TABLE).copied().unwrap_or_default());
    if count.lines() != [rows.to_string()] {
        report.violations.push(format!("SQL counts {:?} rows, the ledger {rows}", count.lines()));
    }
    Ok(report)
}

fn version_writes() -> Match {
    Match::any().verb(Verb::Put).key(&format!("tables/{TABLE}/_delta_log/*.json"))
}

/// Kills the winner of the latest version again and again, and never returns. The dead stay dead,
/// so that nothing but the others can take over.
async fn kill_winners(rig: &Rig, args: &WritesArgs, kills: &mut usize) {
    let end = Instant::now() + args.duration;
    // Writes must go on after the last kill, for its cost to show.
    while Instant::now() + args.kill_every.mul_f64(1.5) < end {
        sleep(args.kill_every).await;
        let won = rig.proxy().watch(version_writes()).next_success().await;
        if let Some(winner) = won.node {
            rig.node(winner).kill();
            *kills += 1;
        }
    }
    std::future::pending().await
}

/// The ways in which writers send. Writer `n` starts at node `n`.
struct Load<'a> {
    ingest: Arc<Ingest>,
    client: Client,
    args: &'a WritesArgs,
}

impl Load<'_> {
    fn closed_loop(&self) -> JoinSet<()> {
        let (end, rows) = (Instant::now() + self.args.duration, self.args.rows);
        let write_until_the_end = |writer| {
            let (ingest, client) = (self.ingest.clone(), self.client.at(writer));
            async move {
                while Instant::now() < end {
                    ingest.write(&client, writer, rows).await;
                }
            }
        };
        (0..self.args.writers.into()).map(write_until_the_end).collect()
    }

    /// Each batch is sent when it is due, even if the one before is still waiting.
    fn paced(&self) -> JoinSet<()> {
        let (start, rows) = (Instant::now(), self.args.rows);
        let mut phases = ChaCha8Rng::seed_from_u64(self.args.rig.seed);
        let mut writes = JoinSet::new();
        for writer in 0..self.args.writers.into() {
            let mut due = start + self.args.interval.mul_f64(phases.random());
            while due < start + self.args.duration {
                let (ingest, client) = (self.ingest.clone(), self.client.at(writer));
                writes.spawn(async move {
                    sleep_until(due.into()).await;
                    ingest.send(&client, &ingest.readings(writer, rows), due).await;
                });
                due += self.args.interval;
            }
        }
        writes
    }

    /// Made beforehand, so that making it is not timed.
    async fn make_backlog(&self, scenario: Scenario) -> Vec<Readings> {
        let share = self.args.backlog_rows.div_ceil(self.args.writers.into());
        let batch_rows = match scenario {
            Scenario::Backlog => share,
            Scenario::BacklogSplit => BACKLOG_BATCH_ROWS,
            _ => return Vec::new(),
        };
        let mut batches = JoinSet::new();
        for first_row in (0..share).step_by(batch_rows) {
            for writer in 0..self.args.writers.into() {
                let (ingest, rows) = (self.ingest.clone(), batch_rows.min(share - first_row));
                batches.spawn(async move { ingest.readings(writer, rows) });
            }
        }
        batches.join_all().await
    }

    fn all_at_once(&self, backlog: Vec<Readings>) -> JoinSet<()> {
        let due = Instant::now();
        let at_once = |_| Arc::new(Semaphore::new(BACKLOG_CONNECTIONS));
        let connections: Vec<_> = (0..self.args.writers).map(at_once).collect();
        let send = |readings: Readings| {
            let (ingest, client) = (self.ingest.clone(), self.client.at(readings.writer));
            let connections = connections[readings.writer].clone();
            async move {
                let _connection = connections.acquire().await;
                ingest.send(&client, &readings, due).await;
            }
        };
        backlog.into_iter().map(send).collect()
    }
}
