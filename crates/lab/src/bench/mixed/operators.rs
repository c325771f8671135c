//! Rows a CPU second of six kinds of raw scan, beside ClickHouse and DuckDB.
//!
//! The rows are the mixed run's at the real density, with its NULLs, repeats and late arrivals. Each
//! peer has them in a table of its own, in order of sensor and time. Every answer of every engine is
//! held to DuckDB's first.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::data::{Data, Density};
use super::twin::PLAIN_TIMES;
use crate::Rig;
use crate::bench::compare::same_answer;
use crate::bench::dataset::Dataset;
use crate::bench::duckdb::{self, quote};
use crate::bench::farm::READINGS;
use crate::bench::history::row_count;
use crate::bench::sql_server::{PATIENCE, SqlServer};
use crate::bench::testbed::{Setting, Testbed, TestbedArgs, cpu_seconds};
use crate::rig::Usage;

const PEER_MEMORY: ByteSize = ByteSize::gib(16);

/// A process's CPU time comes in hundredths of a second, so a query is repeated until it has had this much.
const LEAST_CPU_SECONDS: f64 = 1.0;

const QUESTIONS: [(&str, &str); 6] = [
    (
        "filter",
        "SELECT field, count(*) AS n, avg(moisture) AS v FROM readings
         WHERE moisture < 30 AND soil_temp > 11.5 GROUP BY field ORDER BY field",
    ),
    (
        "corr",
        "SELECT field, corr(moisture, conductivity) AS v FROM readings
         GROUP BY field ORDER BY field",
    ),
    (
        "lag",
        "SELECT sensor, count(*) AS n FROM (
             SELECT sensor, moisture - lag(moisture) OVER (PARTITION BY sensor ORDER BY ts) AS step
             FROM readings) AS steps
         WHERE abs(step) > 0.75 GROUP BY sensor ORDER BY sensor",
    ),
    (
        "islands",
        "WITH a AS (
             SELECT sensor, ts, moisture, CASE WHEN moisture < 25
                 AND lag(moisture, 1, 99.0) OVER (PARTITION BY sensor ORDER BY ts) >= 25
                 THEN 1 ELSE 0 END AS began FROM readings),
         b AS (
             SELECT sensor, ts, moisture,
                 sum(began) OVER (PARTITION BY sensor ORDER BY ts) AS spell FROM a)
         SELECT sensor, count(*) AS n FROM (
             SELECT sensor, spell FROM b WHERE moisture < 25 GROUP BY sensor, spell
             HAVING max(ts) >= min(ts) + INTERVAL '60 seconds') AS spells
         GROUP BY sensor ORDER BY sensor",
    ),
    (
        "percentile",
        "SELECT field, percentile_cont(0.95) WITHIN GROUP (ORDER BY battery) AS v FROM readings
         GROUP BY field ORDER BY field",
    ),
    (
        "as-of",
        "SELECT r.field AS field, avg(r.soil_temp - w.soil_temp) AS v
         FROM (SELECT ts, field, soil_temp FROM readings) AS r
         ASOF JOIN (SELECT ts, soil_temp FROM readings WHERE sensor = 'sensor-0000') AS w ON r.ts >= w.ts
         GROUP BY r.field ORDER BY field",
    ),
];

/// ClickHouse's own spellings. Its as-of join must have a key.
const FOR_CLICKHOUSE: [(&str, &str); 3] = [
    (
        "percentile_cont(0.95) WITHIN GROUP (ORDER BY battery)",
        "quantileExactInclusive(0.95)(battery)",
    ),
    ("(SELECT ts,", "(SELECT materialize(1) AS one, ts,"),
    ("ON r.ts", "ON r.one = w.one AND r.ts"),
];

/// The codecs are those with which it stores these rows in the fewest bytes.
const CLICKHOUSE_TABLE: &str = "CREATE TABLE readings (
        ts DateTime64(3, 'UTC') CODEC(Delta, T64, ZSTD), field Nullable(Int32), sensor LowCardinality(String),
        moisture Nullable(Float64) CODEC(ALP), soil_temp Float64 CODEC(ALP),
        conductivity Nullable(Float64) CODEC(ALP), battery Float64 CODEC(ALP)
    ) ENGINE = MergeTree ORDER BY (sensor, ts)";
const COLUMNS: &str = "ts, field, sensor, moisture, soil_temp, conductivity, battery";

/// Measures rows a CPU second of raw scans on one node, beside ClickHouse and DuckDB
#[derive(Clone, Debug, clap::Parser)]
#[command(
    mut_arg("rows", |it| it.default_value("50000000")),
    mut_arg("nodes", |it| it.default_value("1")),
    mut_arg("profile", |it| it.default_value("direct"))
)]
pub struct Args {
    /// How many times the engines take turns at each question. The best turn of each counts
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    repeats: u16,
    /// Asks only these questions
    #[arg(long, value_parser = QUESTIONS.map(|(name, _)| name))]
    only: Vec<String>,
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// What a run measured.
#[derive(Debug, Serialize)]
pub struct Figures {
    setting: Setting,
    /// Of the table that is scanned.
    rows: u64,
    questions: Vec<Timed>,
}

#[derive(Debug, Serialize)]
struct Timed {
    name: &'static str,
    /// Of one query, in each turn.
    cpu_seconds: BTreeMap<Engine, Vec<f64>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
enum Engine {
    Apiary,
    ClickHouse,
    DuckDb,
}

const ENGINES: [Engine; 3] = [Engine::Apiary, Engine::ClickHouse, Engine::DuckDb];

struct Engines {
    testbed: Testbed<Data>,
    clickhouse: SqlServer,
    duckdb: SqlServer,
    rows: u64,
}

/// Runs the benchmark. A wrong answer is an error.
pub async fn run(args: &Args) -> Result<Figures> {
    let engines = Engines::start(&args.testbed).await?;
    let mut questions = Vec::new();
    for (name, sql) in QUESTIONS {
        if !args.only.is_empty() && !args.only.iter().any(|it| it == name) {
            continue;
        }
        engines.testbed.note(&format!("timing {name}"));
        let truth = engines.duckdb.run(sql).await?;
        let mut cpu_seconds = BTreeMap::<_, Vec<_>>::new();
        for engine in ENGINES.repeat(args.repeats.into()) {
            let seconds = engines.time(engine, sql, &truth).await;
            let seconds = seconds.with_context(|| format!("{engine:?}'s answer to {name}"))?;
            cpu_seconds.entry(engine).or_default().push(seconds);
        }
        questions.push(Timed { name, cpu_seconds });
    }
    let figures =
        Figures { setting: engines.testbed.setting.clone(), rows: engines.rows, questions };
    args.testbed.save(&figures)?;
    Ok(figures)
}

impl Engines {
    async fn start(args: &TestbedArgs) -> Result<Engines> {
        let span = Density::Real.span(args.rows);
        let data = async |parent: &Path| Data::new(args.rig.seed, args.rows, span, parent);
        let testbed = Testbed::start_with(args, data, Rig::start).await?.tidied(args).await?;

        testbed.note("loading the peers");
        let parts = tempfile::tempdir()?;
        let rows = save_readings(&testbed.data, parts.path(), args.threads).await?;
        let files = quote(&parts.path().join("*.parquet"));
        let duckdb = duckdb::empty().await?;
        let load = format!(
            "ATTACH 'own.duckdb' AS own;
             CREATE TABLE own.readings AS
             SELECT {COLUMNS} FROM (SELECT {PLAIN_TIMES} FROM {files}) ORDER BY sensor, ts;
             CHECKPOINT own; CREATE VIEW readings AS FROM own.readings"
        );
        duckdb.run(&load).await?;
        duckdb::limit(&duckdb, args.total_threads(), PEER_MEMORY).await?;
        let python = xtask::python_with_clickhouse()?;
        let clickhouse = SqlServer::start(&python, include_str!("../clickhouse.py")).await?;
        for statement in [
            "SET enable_alp_codec = 1, allow_suspicious_codecs = 1",
            CLICKHOUSE_TABLE,
            &format!("INSERT INTO readings SELECT {COLUMNS} FROM file({files}, Parquet)"),
            "OPTIMIZE TABLE readings FINAL",
            // Its default, a pool of threads, costs more processor time on files that are in memory.
            "SET local_filesystem_read_method = 'pread'",
            &format!("SET max_threads = {}, use_query_condition_cache = 0", args.total_threads()),
        ] {
            clickhouse.ask(statement, PATIENCE).await?;
        }
        Ok(Engines { testbed, clickhouse, duckdb, rows })
    }

    /// The CPU seconds that `engine` takes for `sql`.
    async fn time(&self, engine: Engine, sql: &str, truth: &RecordBatch) -> Result<f64> {
        let (before, mut queries) = (self.cpu_seconds(engine)?, 0.0);
        loop {
            same_answer(&self.ask(engine, sql).await?, truth)?;
            queries += 1.0;
            let seconds = self.cpu_seconds(engine)? - before;
            if seconds >= LEAST_CPU_SECONDS {
                return Ok(seconds / queries);
            }
        }
    }

    async fn ask(&self, engine: Engine, sql: &str) -> Result<Vec<RecordBatch>> {
        match engine {
            Engine::Apiary => Ok(self.testbed.client().sql_without_summaries(sql).await?.batches),
            Engine::ClickHouse => {
                let respelt = |sql: String, (ours, theirs)| sql.replace(ours, theirs);
                let sql = FOR_CLICKHOUSE.into_iter().fold(sql.to_owned(), respelt);
                self.clickhouse.answer(&sql, PATIENCE).await
            }
            Engine::DuckDb => self.duckdb.answer(sql, PATIENCE).await,
        }
    }

    fn cpu_seconds(&self, engine: Engine) -> Result<f64> {
        let peer = match engine {
            Engine::Apiary => return Ok(cpu_seconds(&self.testbed.nodes())),
            Engine::ClickHouse => &self.clickhouse,
            Engine::DuckDb => &self.duckdb,
        };
        Ok(peer.pid().and_then(Usage::of).context("a peer has ended")?.cpu_seconds)
    }
}

/// Writes the readings of `data` to Parquet files in `directory`, and returns how many they are.
async fn save_readings(data: &Arc<Data>, directory: &Path, threads: usize) -> Result<u64> {
    let saves = (0..data.parts()).map(|index| {
        let (data, path) = (Arc::clone(data), directory.join(format!("{index}.parquet")));
        let save = move || match data.part(index)? {
            (READINGS, bytes) => std::fs::write(path, &bytes).map(|()| row_count(&bytes))?,
            _ => Ok(0),
        };
        async move { tokio::task::spawn_blocking(save).await? }
    });
    let rows: Vec<u64> = stream::iter(saves).buffer_unordered(threads).try_collect().await?;
    Ok(rows.iter().sum())
}

impl Timed {
    fn best_seconds(&self, engine: Engine) -> f64 {
        self.cpu_seconds[&engine].iter().copied().fold(f64::INFINITY, f64::min)
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "operators: {}", self.setting)?;
        writeln!(f, "  million rows a CPU second, of {} readings; every answer agreed", self.rows)?;
        writeln!(f, "  {:10} {:>10} {:>10} {:>10}", "", "Apiary", "ClickHouse", "DuckDB")?;
        for question in &self.questions {
            let [ours, clickhouse, duckdb] =
                ENGINES.map(|engine| self.rows as f64 / 1e6 / question.best_seconds(engine));
            writeln!(f, "  {:10} {ours:10.1} {clickhouse:10.1} {duckdb:10.1}", question.name)?;
        }
        let [_, clickhouse, duckdb] = ENGINES.map(|peer| {
            let ratio = |it: &Timed| it.best_seconds(peer) / it.best_seconds(Engine::Apiary);
            let logarithms = self.questions.iter().map(|it| ratio(it).ln());
            (logarithms.sum::<f64>() / self.questions.len() as f64).exp()
        });
        write!(f, "  geometric mean {clickhouse:.2} times ClickHouse's, {duckdb:.2} times DuckDB's")
    }
}
