//! Another database in a process of its own, which answers over HTTP with Arrow as a node does.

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

/// For statements that are not being timed.
pub(super) const PATIENCE: Duration = Duration::from_secs(3_600);

pub(crate) struct SqlServer {
    /// Killed when dropped, and exits by itself if we die first.
    process: Child,
    url: String,
    http: reqwest::Client,
    scratch: TempDir,
}

impl SqlServer {
    /// `database` is the script that `sql_server.py` is to follow.
    pub(super) async fn start(python: &Path, database: &str) -> Result<Self> {
        let scratch = TempDir::new()?;
        let mut process = Command::new(python)
            .args(["-c", &[database, include_str!("sql_server.py")].concat()])
            .current_dir(&scratch)
            .env_remove("http_proxy")
            .env_remove("HTTP_PROXY")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("starting {python:?}"))?;
        let mut lines = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        let port = lines.next_line().await?.context("the database did not start")?;
        let http = reqwest::Client::builder().no_proxy().build()?;
        Ok(Self { process, url: format!("http://127.0.0.1:{port}"), http, scratch })
    }

    /// The last statement's rows as an Arrow stream. DuckDB's work is interrupted after `limit`.
    pub(super) async fn ask(&self, sql: &str, limit: Duration) -> Result<Bytes> {
        let request =
            self.http.post(&self.url).header("Limit-Seconds", limit.as_secs_f64().to_string());
        let response = request.body(sql.to_owned()).send().await?;
        if !response.status().is_success() {
            bail!("{}", response.text().await?);
        }
        Ok(response.bytes().await?)
    }

    pub(crate) async fn run(&self, sql: &str) -> Result<RecordBatch> {
        let stream = self.ask(sql, PATIENCE).await?;
        let reader = StreamReader::try_new(&stream[..], None)?;
        let schema = reader.schema();
        Ok(concat_batches(&schema, &reader.collect::<Result<Vec<_>, _>>()?)?)
    }

    /// The rows of a timed query, decoded with no more work than a node's are.
    pub(crate) async fn answer(&self, sql: &str, limit: Duration) -> Result<Vec<RecordBatch>> {
        let stream = tokio::time::timeout(limit, self.ask(sql, limit)).await;
        let stream = stream.ok().context("timed out")??;
        Ok(StreamReader::try_new(&stream[..], None)?.collect::<Result<_, _>>()?)
    }

    pub(crate) fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    pub(super) fn pid(&self) -> Option<u32> {
        self.process.id()
    }
}
