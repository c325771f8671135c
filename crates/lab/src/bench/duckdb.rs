//! DuckDB in a process of its own, and how the farm's questions are put to it. It plays two parts,
//! in two processes: the oracle that knows the right answers, and the peer that Apiary is timed beside.

use std::ops::Range;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::ipc::reader::StreamReader;
use bytes::Bytes;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use super::farm::{Farm, Millis};
use super::questions::Period;

/// For statements that are not being timed.
const PATIENCE: Duration = Duration::from_secs(3_600);

pub(super) struct DuckDb {
    /// Killed when dropped, and exits by itself if we die first.
    process: Child,
    url: String,
    http: reqwest::Client,
    scratch: TempDir,
}

impl DuckDb {
    /// Starts an empty database but for the farm's side tables.
    pub(super) async fn start(farm: &Farm) -> Result<Self> {
        let python = xtask::python()?;
        let mut process = Command::new(&python)
            .args(["-c", include_str!("duckdb_server.py")])
            .env_remove("http_proxy")
            .env_remove("HTTP_PROXY")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("starting {python:?}"))?;
        let stdout = process.stdout.take().expect("it is piped");
        let port =
            BufReader::new(stdout).lines().next_line().await?.context("DuckDB did not start")?;
        let duckdb = Self {
            process,
            url: format!("http://127.0.0.1:{port}"),
            http: reqwest::Client::builder().no_proxy().build()?,
            scratch: TempDir::new()?,
        };

        duckdb
            .run(&format!("SET temp_directory = {}", quote(&duckdb.scratch().join("spill"))))
            .await?;
        for table in farm.side_tables() {
            let path = duckdb.scratch().join(format!("{}.csv", table.name));
            tokio::fs::write(&path, &table.csv).await?;
            let (name, columns, path) = (table.name, table.columns, quote(&path));
            duckdb
                .run(&format!("CREATE TABLE {name} ({columns}); COPY {name} FROM {path} (HEADER)"))
                .await?;
        }
        Ok(duckdb)
    }

    /// The last statement's rows as an Arrow stream. The work is interrupted after `limit`.
    pub(super) async fn ask(&self, sql: &str, limit: Duration) -> Result<Bytes> {
        let request =
            self.http.post(&self.url).header("Limit-Seconds", limit.as_secs_f64().to_string());
        let response = request.body(sql.to_owned()).send().await?;
        if !response.status().is_success() {
            bail!("DuckDB: {}", response.text().await?);
        }
        Ok(response.bytes().await?)
    }

    pub(super) async fn run(&self, sql: &str) -> Result<RecordBatch> {
        decode(&self.ask(sql, PATIENCE).await?)
    }

    pub(super) fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    pub(super) fn pid(&self) -> Option<u32> {
        self.process.id()
    }
}

/// All the rows of an Arrow stream.
pub(super) fn decode(stream: &[u8]) -> Result<RecordBatch> {
    let reader = StreamReader::try_new(stream, None)?;
    let schema = reader.schema();
    Ok(concat_batches(&schema, &reader.collect::<Result<Vec<_>, _>>()?)?)
}

pub(super) fn quote(path: &Path) -> String {
    format!("'{}'", path.to_string_lossy().replace('\'', "''"))
}

/// Selects the readings of `source` within `span`.
///
/// Parquet's UTC times are DuckDB's `TIMESTAMPTZ`, on which it does calendar arithmetic many times
/// slower than on a plain `TIMESTAMP`. So they are converted, by the cheapest route, and the span is
/// applied first, where it can still skip files and row groups.
pub(super) fn readings_within(source: &str, span: &Range<Millis>) -> String {
    let within = Period(span.clone()).to_string().replace("TIMESTAMP", "TIMESTAMPTZ");
    format!(
        "SELECT * REPLACE (make_timestamp(epoch_us(ts)) AS ts) FROM (FROM {source} WHERE {within})"
    )
}

/// `sql` in DuckDB's dialect, reading the rows that `readings` selects.
pub(super) fn translate(sql: &str, readings: &str) -> String {
    let sql = sql
        .replace("date_bin(", "time_bucket(")
        .replace("ts AT TIME ZONE", "ts AT TIME ZONE 'UTC' AT TIME ZONE")
        .replace("last_value(moisture ORDER BY ts)", "arg_max_null(moisture, ts)");
    format!("WITH readings AS NOT MATERIALIZED ({readings}) {sql}")
}
