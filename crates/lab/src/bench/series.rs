//! A network that is slower and wider than the farm: a narrow table of very many series, each read every ten minutes.
//!
//! DuckDB makes the rows as Parquet files. Those are the requests' bodies, and afterwards the truth that every
//! answer is checked against. Some devices' rows are held back until the table is tidy, as if they came on cards.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::compare::same_answer;
use super::duckdb::{self, quote};
use super::sql_server::SqlServer;
use super::testbed::{cpu_seconds, note, retire_nodes, send_parquet};
use crate::cli::RigArgs;
use crate::{Profile, Rig};

const TABLE: &str = "metrics";
const CREATE: &str = "CREATE TABLE metrics (ts TIMESTAMP NOT NULL, device VARCHAR, metric VARCHAR, \
    value DOUBLE) WITH (time_column = 'ts', series = 'device,metric')";
const START: &str = "TIMESTAMP '2026-01-01 00:00:00'";
const METRICS: u64 = 5;
const PERIOD_SECONDS: u64 = 600;
const READINGS_PER_HOUR: u64 = 3_600 / PERIOD_SECONDS;
const MOST_ROWS_PER_REQUEST: u64 = 10_000_000;
const TIDYING_LIMIT: Duration = Duration::from_secs(3_600);

/// The class, the name and the SQL of each. `$device`, `$metric` and `$since` are drawn afresh for each asking.
const QUESTIONS: [(&str, &str, &str); 9] = [
    (
        "look-up",
        "latest-of-a-device",
        "SELECT DISTINCT ON (metric) metric, ts, value FROM metrics WHERE device = $device
         ORDER BY metric, ts DESC",
    ),
    (
        "look-up",
        "latest-of-a-metric",
        "SELECT DISTINCT ON (device) device, ts, value FROM metrics WHERE metric = $metric
         ORDER BY device, ts DESC",
    ),
    (
        "look-up",
        "silent-devices",
        "SELECT device, max(ts) AS heard FROM metrics GROUP BY device HAVING max(ts) < $since
         ORDER BY device",
    ),
    (
        "look-up",
        "an-hour-of-a-device",
        "SELECT ts, metric, value FROM metrics
         WHERE device = $device AND ts >= $since AND ts < $since + INTERVAL '1 hour' ORDER BY ts, metric",
    ),
    (
        "routine",
        "metrics-by-hour",
        "SELECT date_trunc('hour', ts) AS began, metric, avg(value) AS mean, count(*) AS n
         FROM metrics GROUP BY 1, 2 ORDER BY 1, 2",
    ),
    (
        "routine",
        "a-device-by-hour",
        "SELECT date_trunc('hour', ts) AS began, avg(value) AS mean FROM metrics
         WHERE device = $device AND metric = $metric AND ts >= $since GROUP BY 1 ORDER BY 1",
    ),
    (
        "routine",
        "a-device-by-day",
        "SELECT date_trunc('day', ts) AS began, metric, min(value) AS low, max(value) AS high
         FROM metrics WHERE device = $device GROUP BY 1, 2 ORDER BY 1, 2",
    ),
    (
        "routine",
        "each-device",
        "SELECT device, avg(value) AS mean FROM metrics WHERE metric = $metric GROUP BY 1 ORDER BY 1",
    ),
    (
        "routine",
        "each-device-since",
        "SELECT device, avg(value) AS mean FROM metrics WHERE metric = $metric AND ts >= $since
         GROUP BY 1 ORDER BY 1",
    ),
];

/// Loads a narrow table of very many series and a late backfill, and times checked questions about it
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// How many series there are, five to a device
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(500..=1_500_000))]
    series: u64,
    /// The length of the history
    #[arg(long, default_value_t = 96, value_parser = clap::value_parser!(u64).range(2..))]
    hours: u64,
    /// How many nodes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// Memory of each node
    #[arg(long, default_value = "640MiB")]
    memory: String,
    /// How the store behaves while questions are asked
    #[arg(long, default_value = "rural")]
    profile: Profile,
    /// How often each question is asked
    #[arg(long, default_value_t = 3)]
    askings: u64,
    /// Keeps the generated rows here, and uses them again if they are there
    #[arg(long)]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    rig: RigArgs,
}

/// The outcome of a run in which every answer was right. It displays as the summary.
#[derive(Debug, Serialize)]
pub struct Report {
    history: Loaded,
    backfill: Loaded,
    askings: Vec<[Asking; QUESTIONS.len()]>,
}

/// What it took to load some rows and tidy the table.
#[derive(Debug, Serialize)]
struct Loaded {
    rows: u64,
    cpu_seconds: f64,
    /// Of data files, of their summaries and copies, and of packs.
    uploaded_bytes: [u64; 3],
    /// The table afterwards.
    files: u64,
    bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
struct Asking {
    wait_s: f64,
    requests: u64,
    fetched_bytes: u64,
}

/// Runs the benchmark. A wrong answer is an error.
pub async fn run(args: &Args) -> Result<Report> {
    let (started, duckdb) = (Instant::now(), duckdb::empty().await?);
    let parent = args.data_dir.as_deref().unwrap_or(duckdb.scratch());
    let directory = parent.join(format!("series-{}-{}-{}", args.series, args.hours, args.rig.seed));
    let (history, backfill) = generate(args, &duckdb, &directory).await?;

    let config = args.rig.config()?;
    let node = (config.node.clone())
        .env("APIARY_MEMORY", &args.memory)
        .env("APIARY_THREADS", "4")
        .env("APIARY_CACHE_SIZE", "512MiB");
    let rig = Rig::start(config.node(node.clone()).nodes(args.nodes.into())).await?;
    rig.client().sql_patiently(CREATE).await?;
    note(started, "loading the history");
    let history = load(&rig, &history).await?;
    note(started, "loading the backfill");
    let backfill = load(&rig, &backfill).await?;

    note(started, "asking a new node");
    retire_nodes(&rig).await?;
    let asked = rig.add_nodes(args.nodes.into(), node).await?.remove(0).client();
    rig.proxy().set_profile(args.profile).await?;
    asked.sql_patiently("SELECT count(*) FROM metrics").await?;
    let rows = quote(&directory.join("*.parquet"));
    duckdb.run(&format!("CREATE VIEW metrics AS FROM read_parquet({rows})")).await?;
    let mut askings = vec![[Asking::default(); QUESTIONS.len()]; args.askings as usize];
    for (round, askings) in (1..).zip(&mut askings) {
        for ((number, (_, name, sql)), asking) in (0..).zip(QUESTIONS).zip(askings) {
            let sql = with_parameters(sql, args, round, number);
            let (before, began) = (rig.proxy().counts(), Instant::now());
            let answer = asked.sql(&sql).await.context(name)?;
            let wait_s = began.elapsed().as_secs_f64();
            let cost = rig.proxy().counts().since(&before).total();
            *asking = Asking { wait_s, requests: cost.requests, fetched_bytes: cost.bytes_down };
            same_answer(&answer.batches, &duckdb.run(&sql).await?).context(sql)?;
        }
    }
    Ok(Report { history, backfill, askings })
}

fn with_parameters(sql: &str, args: &Args, round: u64, question: u64) -> String {
    let dice = super::farm::scramble(args.rig.seed, round << 8 | question);
    let minutes = dice % (args.hours * 60);
    sql.replace("$device", &format!("'device-{:06}'", (dice >> 24) % (args.series / METRICS)))
        .replace("$metric", &format!("'metric-{}'", (round + question) % METRICS))
        .replace("$since", &format!("({START} + INTERVAL '{minutes} minutes')"))
}

/// Writes whichever bodies are not in `directory` yet, and returns those of the history and of the backfill.
async fn generate(
    args: &Args,
    duckdb: &SqlServer,
    directory: &Path,
) -> Result<(Vec<PathBuf>, Vec<PathBuf>)> {
    std::fs::create_dir_all(directory)?;
    let (devices, all, seed) =
        (args.series / METRICS, args.hours * READINGS_PER_HOUR, args.rig.seed);
    let hours = [24, 8, 4, 2]
        .into_iter()
        .find(|it| it * READINGS_PER_HOUR * args.series <= MOST_ROWS_PER_REQUEST);
    let per_request = hours.unwrap_or(1) * READINGS_PER_HOUR;
    // One device in fifty was cut off for the first half of the time. One in a hundred falls silent for good.
    let is_late = format!("(d % 50 = 7 AND n < {})", all / 2);
    let write = async |name: &str, condition: &str, end: u64, step: u64| {
        let mut paths = Vec::new();
        for first in (0..end).step_by(step as usize) {
            let (path, last) =
                (directory.join(format!("{name}-{first:06}.parquet")), end.min(first + step));
            let partial = path.with_extension("partial");
            let sql = format!(
                "COPY (SELECT {START} + to_seconds(n * {PERIOD_SECONDS} + (hash(d, {seed}) % {PERIOD_SECONDS})::INT) AS ts,
                         'device-' || lpad(d::VARCHAR, 6, '0') AS device, 'metric-' || m AS metric,
                         (hash(d * {METRICS} + m + {seed}) % 400 + hash(i + {seed}) % 20 + round(40 * sin(n / 23))) / 10 AS value
                       FROM (SELECT i, i // {series} AS n, i // {METRICS} % {devices} AS d, i % {METRICS} AS m
                             FROM range({first} * {series}::BIGINT, {last} * {series}::BIGINT) AS numbers(i))
                       WHERE {condition} AND (d % 100 <> 3 OR n < hash(d) % {all}))
                 TO {} (FORMAT parquet, ROW_GROUP_SIZE 500000)",
                quote(&partial),
                series = devices * METRICS,
            );
            if !path.exists() {
                duckdb.run(&sql).await?;
                std::fs::rename(partial, &path)?;
            }
            paths.push(path);
        }
        anyhow::Ok(paths)
    };
    let history = write("history", &format!("NOT {is_late}"), all, per_request).await?;
    Ok((history, write("backfill", &is_late, all / 2, 8 * per_request).await?))
}

async fn load(rig: &Rig, bodies: &[PathBuf]) -> Result<Loaded> {
    let (nodes, client) =
        (rig.nodes(), &rig.client().timeout(TIDYING_LIMIT).patience(TIDYING_LIMIT));
    let (cpu_before, before) = (cpu_seconds(&nodes), rig.proxy().counts());
    let send = |(index, path): (usize, &PathBuf)| {
        let path = path.clone();
        async move {
            let (body, key) = (tokio::fs::read(&path).await?, path.display().to_string());
            send_parquet(&client.at(index), TABLE, body.into(), &key).await
        }
    };
    let acks = stream::iter(bodies.iter().enumerate().map(send)).buffer_unordered(nodes.len());
    let rows = acks.try_fold(0, async |rows, ack| Ok(rows + ack.rows)).await?;
    ensure!(rows > 0, "there are no rows to load");
    let table = client.until_tidy(TABLE, TIDYING_LIMIT).await.context("the table is not tidy")?;
    let traffic = rig.proxy().counts().since(&before);
    let uploaded = |class| traffic.only(|label| label.class == class).total().bytes_up;
    Ok(Loaded {
        rows,
        cpu_seconds: cpu_seconds(&nodes) - cpu_before,
        uploaded_bytes: ["data", "summaries", "packs"].map(uploaded),
        files: table.files,
        bytes: table.bytes,
    })
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let megabytes = |bytes: u64| bytes as f64 / 1e6;
        for (name, loaded) in [("history", &self.history), ("backfill", &self.backfill)] {
            let Loaded { rows, cpu_seconds, uploaded_bytes, files, bytes } = loaded;
            let ([data, derived, packs], table) =
                (uploaded_bytes.map(megabytes), megabytes(*bytes));
            writeln!(
                out,
                "{name}: {rows} rows in {cpu_seconds:.0} s of CPU; uploaded {data:.0} MB of data, {derived:.0} of \
                 summaries and copies, {packs:.0} of packs; the table has {files} files of {table:.0} MB"
            )?;
        }
        for (index, (class, name, _)) in QUESTIONS.into_iter().enumerate() {
            write!(out, "{class:8} {name:20}")?;
            for Asking { wait_s, requests, fetched_bytes } in
                self.askings.iter().map(|it| it[index])
            {
                write!(
                    out,
                    " | {wait_s:5.2} s {:6.1} MB {requests:4} requests",
                    megabytes(fetched_bytes)
                )?;
            }
            writeln!(out)?;
        }
        write!(
            out,
            "all {} answers were checked, and were right",
            self.askings.len() * QUESTIONS.len()
        )
    }
}
