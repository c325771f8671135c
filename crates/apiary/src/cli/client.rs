//! A client of the swarm that outlasts any one node.
//!
//! Every statement has an id and every batch a key, so a call whose outcome is unknown is simply
//! sent again, to the next node, until some node gives an outcome.

mod forwarding;

use std::io::{BufReader, Read, Seek, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use apiary_bucket::Env;
use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use bytes::Bytes;
use reqwest::header::{
    ACCEPT, ACCEPT_ENCODING, AUTHORIZATION, CONTENT_ENCODING, CONTENT_TYPE, HeaderValue,
    RETRY_AFTER,
};
use reqwest::{Certificate, ClientBuilder, Method, RequestBuilder, Response, StatusCode, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tempfile::SpooledTempFile;

pub(crate) use self::forwarding::Uplink;
use super::split::MustGoOn;
use crate::formats::decode::{CsvOptions, Encoding, Format};
use crate::formats::encode::{self, Encoder};
use crate::load_record::{LoadRecord, Standing, Step};
use crate::media;
use crate::token::Secret;

const CONNECT_LIMIT: Duration = Duration::from_secs(5);
/// A call may rightly take any time, so what is timed is whether its node still answers at all.
const PULSE_INTERVAL: Duration = Duration::from_secs(2);
const PULSE_LIMIT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A longer answer waits in a temporary file.
const ANSWER_MEMORY_BYTES: usize = 32 << 20;

/// Which nodes to talk to.
#[derive(Debug, clap::Args)]
pub(super) struct Nodes {
    /// A node to talk to. Give several, with commas between, to carry on when one fails.
    #[arg(long, env = "APIARY_URL", default_value = "http://127.0.0.1:8470")]
    #[arg(value_delimiter = ',', value_parser = parse_url)]
    pub(super) url: Vec<Url>,

    /// How long to keep trying while nodes are overloaded or away.
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = humantime::parse_duration)]
    pub(super) patience: Duration,

    #[command(flatten)]
    pub(super) credentials: Credentials,
}

/// How a client and a node come to trust each other.
#[derive(Debug, Clone, clap::Args)]
pub(crate) struct Credentials {
    /// A token from `apiary token create`. Prefer the variable: others can see a flag.
    #[arg(long, env = "APIARY_TOKEN", hide_env_values = true)]
    pub(crate) token: Option<Secret>,

    /// A PEM file of the authority that signed the nodes' certificates, if the system lacks it.
    #[arg(long, env = "APIARY_CA_CERT", value_name = "FILE")]
    ca_cert: Option<PathBuf>,
}

impl Credentials {
    fn apply_to(&self, mut http: ClientBuilder) -> Result<ClientBuilder> {
        if let Some(token) = &self.token {
            let mut bearer = HeaderValue::try_from(format!("Bearer {}", token.reveal().trim()))
                .context("that is not a token")?;
            bearer.set_sensitive(true);
            http = http.default_headers([(AUTHORIZATION, bearer)].into_iter().collect());
        }
        if let Some(path) = &self.ca_cert {
            let pem = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
            let authorities = Certificate::from_pem_bundle(&pem)?;
            http = authorities.into_iter().fold(http, ClientBuilder::add_root_certificate);
        }
        Ok(http)
    }
}

pub(crate) fn parse_url(text: &str) -> Result<Url, String> {
    let text = if text.contains("://") { text.to_owned() } else { format!("http://{text}") };
    let url = Url::parse(&text).map_err(|error| error.to_string())?;
    match url.scheme() {
        "http" | "https" => Ok(url),
        _ => Err("expected an address such as http://127.0.0.1:8470".to_owned()),
    }
}

/// The token may not do what was asked.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Forbidden(anyhow::Error);

/// A node, and not some proxy before it, has answered with an error.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct Answered {
    status: StatusCode,
    message: String,
}

/// How one attempt went wrong.
enum Failure {
    /// Trying again would not help.
    Final(anyhow::Error),
    /// The node was busy or away. What was asked may or may not have happened.
    Passing { error: anyhow::Error, retry_after: Duration },
    /// No connection was made.
    Unreached(anyhow::Error),
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Failure {
        let (unreached, error) = (error.is_connect(), anyhow::Error::from(error));
        // The outer layers say only that there was an error.
        let error = anyhow::anyhow!("{}", error.root_cause());
        match unreached {
            true => Failure::Unreached(error),
            false => Failure::Passing { error, retry_after: RETRY_PAUSE },
        }
    }
}

/// A whole answer. Nothing is shown before it is whole, because another attempt may give its rows
/// in another order, or from a later version.
pub(super) struct Answer {
    stream: SpooledTempFile,
    is_compressed: bool,
    pub(super) rows: u64,
    /// The versions that were read, as in `t=12,u=3`.
    pub(super) versions: String,
    /// What the node has said beside it.
    pub(super) notice: Option<String>,
}

impl Answer {
    /// Reads the rows from their start.
    pub(super) fn batches(&mut self) -> Result<StreamReader<impl Read>> {
        self.stream.rewind()?;
        let stream: Box<dyn Read> = match self.is_compressed {
            true => Box::new(zstd::Decoder::new(&mut self.stream)?),
            false => Box::new(&mut self.stream),
        };
        StreamReader::try_new(MustGoOn(BufReader::new(stream)), None)
            .context("the answer is not Arrow")
    }

    /// The version that was read, of a query of one table.
    pub(super) fn version(&self) -> Option<u64> {
        self.versions.rsplit_once('=')?.1.parse().ok()
    }

    /// Fails unless the stream has its end marker. A proxy can make a cut answer end like a whole one.
    fn count_rows(&mut self) -> Result<u64> {
        self.batches()?.map(|batch| Ok(batch?.num_rows() as u64)).sum()
    }
}

/// Rows that are ready to send. They are compressed with zstd, unless they are Parquet.
#[derive(Clone)]
pub(super) struct Batch {
    format: Format,
    options: Vec<(&'static str, String)>,
    body: Bytes,
}

impl Batch {
    pub(super) fn new(format: Format, rows: &[u8]) -> Result<Batch> {
        Ok(Batch { format, options: Vec::new(), body: zstd::bulk::compress(rows, 1)?.into() })
    }

    pub(super) fn arrow(rows: &RecordBatch) -> Result<Batch> {
        let mut encoder = Encoder::new(encode::Format::Arrow, &rows.schema())?;
        Batch::new(Format::Arrow, &[encoder.encode(rows)?, encoder.finish()?].concat())
    }

    pub(super) fn with_step(mut self, step: &Step) -> Result<Batch> {
        self.options.push(("load", serde_json::to_string(step)?));
        Ok(self)
    }

    /// Has one copy of its one row deleted.
    pub(super) fn taken_back(mut self) -> Batch {
        self.options.push(("take-back", String::new()));
        self
    }

    pub(super) fn parquet(body: Bytes) -> Batch {
        Batch { format: Format::Parquet, options: Vec::new(), body }
    }

    /// The rows are in UTF-8 by now, whatever encoding `csv` names.
    pub(super) fn read_with(self, csv: CsvOptions) -> Batch {
        let options = csv.into_pairs().into_iter().filter(|(name, _)| *name != "encoding");
        Batch { options: options.collect(), ..self }
    }
}

#[derive(Deserialize)]
pub(super) struct Ack {
    pub(super) version: u64,
    pub(super) rows: u64,
}

/// How far a query has got.
#[derive(Deserialize)]
pub(super) struct Progress {
    local: bool,
    /// Between 0 and 1, if the node can tell.
    progress: Option<f64>,
    pub(super) read_bytes: Option<u64>,
    stages: Vec<Stage>,
}

#[derive(Deserialize)]
struct Stage {
    tasks: Vec<Task>,
}

#[derive(Deserialize)]
struct Task {
    state: String,
}

impl Progress {
    /// How much of it is done, between 0 and 1. For one that is spread, that is the part of its tasks.
    pub(super) fn part_done(&self) -> Option<f64> {
        if self.local || self.stages.is_empty() {
            return self.progress;
        }
        let tasks = || self.stages.iter().flat_map(|stage| &stage.tasks);
        let over = tasks().filter(|task| matches!(task.state.as_str(), "done" | "skipped"));
        Some(over.count() as f64 / tasks().count().max(1) as f64)
    }
}

#[derive(Clone)]
pub(super) struct Client {
    http: reqwest::Client,
    urls: Arc<[Url]>,
    patience: Duration,
    /// The node in use, which changes only when it fails.
    current: Arc<AtomicUsize>,
    /// How many attempts have reached a node, whatever came of them.
    reached: Arc<AtomicUsize>,
    env: Env,
}

impl Client {
    pub(super) fn new(nodes: Nodes) -> Result<Client> {
        let needs_tls = nodes.url.iter().any(|url| url.scheme() == "https");
        let http = reqwest::Client::builder()
            .connect_timeout(CONNECT_LIMIT)
            // A node that has been restarted answers its pulse, but has forgotten the connection.
            .tcp_keepalive(PULSE_LIMIT)
            .tls_built_in_root_certs(needs_tls)
            .no_proxy();
        Ok(Client {
            http: nodes.credentials.apply_to(http)?.build()?,
            urls: nodes.url.into(),
            patience: nodes.patience,
            current: Arc::default(),
            reached: Arc::default(),
            env: Env::system(),
        })
    }

    /// A client for the `nth` of several lines of work, which starts at a node of its own.
    pub(super) fn spread(&self, nth: usize) -> Client {
        Client { current: Arc::new(AtomicUsize::new(nth % self.urls.len())), ..self.clone() }
    }

    pub(super) fn node_count(&self) -> usize {
        self.urls.len()
    }

    pub(super) fn env(&self) -> &Env {
        &self.env
    }

    /// An id that has never been used.
    pub(super) fn fresh_id(&self) -> String {
        format!("{:016x}{:08x}", self.env.random_u64(), self.env.random_u64() >> 32)
    }

    pub(super) async fn sql(&self, sql: &str, query_id: &str) -> Result<Answer> {
        self.patiently(|node| async move {
            let request = self.http.post(at(node, &["v1", "sql"])).header(ACCEPT, media::ARROW);
            let request = request.header(ACCEPT_ENCODING, Encoding::Zstd.name());
            let mut response =
                send(request.json(&json!({ "sql": sql, "query_id": query_id }))).await?;
            let is_compressed = response.headers().contains_key(CONTENT_ENCODING);
            let versions = header(&response, "Apiary-Versions").unwrap_or_default().to_owned();
            let notice = header(&response, "Apiary-Notice").map(str::to_owned);
            let mut stream = SpooledTempFile::new(ANSWER_MEMORY_BYTES);
            while let Some(chunk) = response.chunk().await? {
                stream
                    .write_all(&chunk)
                    .context("cannot keep the answer")
                    .map_err(Failure::Final)?;
            }
            let mut answer = Answer { stream, is_compressed, rows: 0, versions, notice };
            answer.rows = (answer.count_rows().context("the answer broke off"))
                .map_err(|error| Failure::Passing { error, retry_after: RETRY_PAUSE })?;
            Ok(answer)
        })
        .await
    }

    pub(super) async fn write(&self, table: &str, key: &str, batch: &Batch) -> Result<Ack> {
        self.patiently(|node| async move {
            let encoding = if batch.format == Format::Parquet { "identity" } else { "zstd" };
            let request = (self.http.post(at(node, &["v1", "tables", table, "rows"])))
                .query(&batch.options)
                .header(CONTENT_TYPE, batch.format.content_type())
                .header(CONTENT_ENCODING, encoding)
                .header("Idempotency-Key", key);
            Ok(send(request.body(batch.body.clone())).await?.json().await?)
        })
        .await
    }

    /// What stands of the bookmark at a `place` of a table, which is `first` unless there was one.
    pub(super) async fn claim_bookmark(
        &self,
        place: (&str, &str),
        first: &LoadRecord,
    ) -> Result<Standing> {
        serde_json::from_value(self.send_bookmark(Method::POST, place, first).await?)
            .context("the node is older than this program; upgrade the nodes first")
    }

    pub(super) async fn replace_bookmark(
        &self,
        place: (&str, &str),
        new: &LoadRecord,
    ) -> Result<()> {
        self.send_bookmark(Method::PUT, place, new).await.map(drop)
    }

    async fn send_bookmark(
        &self,
        method: Method,
        (table, hash): (&str, &str),
        record: &LoadRecord,
    ) -> Result<serde_json::Value> {
        let method = &method;
        self.patiently(|node| async move {
            let url = at(node, &["v1", "tables", table, "loads", hash]);
            Ok(send(self.http.request(method.clone(), url).json(record)).await?.json().await?)
        })
        .await
    }

    pub(super) async fn delete<T: DeserializeOwned>(&self, path: &[&str]) -> Result<T> {
        self.patiently(|node| async move {
            Ok(send(self.http.delete(at(node, path))).await?.json().await?)
        })
        .await
    }

    pub(super) async fn get<T: DeserializeOwned>(&self, path: &[&str]) -> Result<T> {
        self.patiently(|node| async move {
            Ok(send(self.http.get(at(node, path))).await?.json().await?)
        })
        .await
    }

    /// One look at a query. `None` if the node does not know of it, or does not say in time.
    pub(super) async fn progress(&self, query_id: &str) -> Option<Progress> {
        let request = self.http.get(self.query_url(query_id)).timeout(CONNECT_LIMIT);
        send(request).await.ok()?.json().await.ok()
    }

    /// One try at cancelling a query.
    pub(super) async fn cancel(&self, query_id: &str) {
        let _ = self.http.delete(self.query_url(query_id)).timeout(CONNECT_LIMIT).send().await;
    }

    fn query_url(&self, query_id: &str) -> Url {
        at(&self.urls[self.current.load(Relaxed)], &["v1", "queries", query_id])
    }

    async fn patiently<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        attempt: impl Fn(&'a Url) -> F,
    ) -> Result<T> {
        let mut first_failure = None;
        let (mut failures, mut is_in_doubt) = (0, false);
        loop {
            let index = self.current.load(Relaxed);
            let node = &self.urls[index];
            let outcome = tokio::select! {
                biased;
                outcome = attempt(node) => outcome,
                failure = self.until_silent(node) => Err(failure),
            };
            if !matches!(outcome, Err(Failure::Unreached(_))) {
                self.reached.fetch_add(1, Relaxed);
            }
            let (error, pause) = match outcome {
                Ok(outcome) => return Ok(outcome),
                Err(Failure::Final(error)) if is_in_doubt => {
                    return Err(error.context("an earlier attempt has an unknown outcome"));
                }
                Err(Failure::Final(error)) => return Err(error),
                Err(Failure::Passing { error, retry_after }) => {
                    is_in_doubt = true;
                    (error, retry_after)
                }
                Err(Failure::Unreached(error)) => (error, RETRY_PAUSE),
            };
            self.current.store((index + 1) % self.urls.len(), Relaxed);
            failures += 1;
            if failures % self.urls.len() != 0 {
                continue; // Every node is tried before any waiting.
            }

            // If no node has ever been there, the address is more likely wrong than the swarm away.
            if self.reached.load(Relaxed) == 0 {
                return Err(error.context(format!("cannot reach a node at {node} (see --url)")));
            }
            if self.env.since(*first_failure.get_or_insert(self.env.now())) >= self.patience {
                let patience = humantime::format_duration(self.patience);
                return Err(error.context(format!("gave up after {patience}, last at {node}")));
            }
            self.env.sleep(pause + self.env.jitter(RETRY_PAUSE / 2)).await;
        }
    }

    /// Resolves if the node freezes or loses its power, neither of which ends a connection.
    async fn until_silent(&self, node: &Url) -> Failure {
        loop {
            self.env.sleep(PULSE_INTERVAL).await;
            let pulse = self.http.get(at(node, &["livez"])).timeout(PULSE_LIMIT).send().await;
            if pulse.is_err() {
                let error = anyhow::anyhow!("the node stopped answering");
                return Failure::Passing { error, retry_after: RETRY_PAUSE };
            }
        }
    }
}

fn at(node: &Url, path: &[&str]) -> Url {
    let mut url = node.clone();
    url.path_segments_mut().expect("an HTTP address has a path").pop_if_empty().extend(path);
    url
}

async fn send(request: RequestBuilder) -> Result<Response, Failure> {
    #[derive(Deserialize)]
    struct Body {
        error: Refusal,
    }
    #[derive(Deserialize)]
    struct Refusal {
        message: String,
    }
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let retry_after = header(&response, RETRY_AFTER.as_str()).and_then(|text| text.parse().ok());
    let error = match serde_json::from_slice::<Body>(&response.bytes().await?) {
        Ok(body) => Answered { status, message: body.error.message }.into(),
        Err(_) => anyhow::anyhow!("the answer was {status}"),
    };
    match status {
        StatusCode::TOO_MANY_REQUESTS
        | StatusCode::BAD_GATEWAY
        | StatusCode::SERVICE_UNAVAILABLE
        | StatusCode::GATEWAY_TIMEOUT => {
            let retry_after = retry_after.map_or(RETRY_PAUSE, Duration::from_secs);
            Err(Failure::Passing { error, retry_after })
        }
        StatusCode::FORBIDDEN => Err(Failure::Final(Forbidden(error).into())),
        _ => Err(Failure::Final(error)),
    }
}

fn header<'a>(response: &'a Response, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_counts_the_tasks_of_every_stage_that_are_over() {
        let stage = |states: [&str; 2]| json!({ "tasks": states.map(|it| json!({ "state": it })) });
        let stages = [["done", "skipped"], ["running", "done"], ["waiting", "waiting"]].map(stage);
        let shown = json!({ "local": false, "stages": stages });
        let progress: Progress = serde_json::from_value(shown).unwrap();
        assert_eq!(progress.part_done(), Some(0.5));
    }
}
