//! A small client of a node's public HTTP interface.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use bytes::Bytes;
use reqwest::header::{ACCEPT, CONTENT_TYPE, RETRY_AFTER};
use reqwest::{RequestBuilder, Response, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;

const ARROW_STREAM: &str = "application/vnd.apache.arrow.stream";
const HEALTH_TIMEOUT: Duration = Duration::from_secs(5);
const FIRST_MACHINE: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 1);
/// How long a call may go unanswered before its node is asked whether it is still there.
const QUIET_SPELL: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Why a call did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// A 4xx other than 429: nothing was applied.
    #[error("refused with {status} {code}: {message}")]
    #[allow(missing_docs)]
    Refused { status: u16, code: String, message: String },
    /// A 429 or a 5xx: it may have been applied.
    #[error("failed with {status} {code}: {message}")]
    #[allow(missing_docs)]
    Failed { status: u16, code: String, message: String, retry_after: Option<Duration> },
    /// No whole answer came: it may have been applied.
    #[error("no answer")]
    NoAnswer(#[from] reqwest::Error),
    /// The node answered 200 with something that is not Arrow.
    #[error("a malformed answer")]
    Malformed(#[from] ArrowError),
}

impl ClientError {
    /// Whether the outcome is unknown, so that the call should be sent again with the same key.
    pub fn is_retryable(&self) -> bool {
        matches!(self, ClientError::Failed { .. } | ClientError::NoAnswer(_))
    }

    /// The HTTP status, if there was one.
    pub fn status(&self) -> Option<u16> {
        match self {
            ClientError::Refused { status, .. } | ClientError::Failed { status, .. } => {
                Some(*status)
            }
            ClientError::NoAnswer(_) | ClientError::Malformed(_) => None,
        }
    }

    /// How long to wait before sending the call again.
    pub fn retry_after(&self) -> Duration {
        match self {
            ClientError::Failed { retry_after: Some(wait), .. } => *wait,
            _ => RETRY_PAUSE,
        }
    }
}

/// The body of a write.
#[derive(Clone, Debug)]
pub struct Batch {
    /// Its format.
    pub content_type: &'static str,
    /// Its bytes.
    pub body: Bytes,
    /// Its idempotency key.
    pub key: Option<String>,
}

impl Batch {
    /// Rows as CSV with a header.
    pub fn csv(text: impl Into<String>) -> Batch {
        Batch { content_type: "text/csv", body: text.into().into(), key: None }
    }

    /// Rows as one JSON object a line.
    pub fn ndjson(text: impl Into<String>) -> Batch {
        Batch { content_type: "application/x-ndjson", body: text.into().into(), key: None }
    }

    /// Rows as an Arrow stream.
    pub fn arrow(rows: &RecordBatch) -> Result<Batch, ArrowError> {
        let mut writer = StreamWriter::try_new(Vec::new(), &rows.schema())?;
        writer.write(rows)?;
        Ok(Batch { content_type: ARROW_STREAM, body: writer.into_inner()?.into(), key: None })
    }

    /// Sets the idempotency key.
    pub fn key(self, key: impl Into<String>) -> Batch {
        Batch { key: Some(key.into()), ..self }
    }
}

/// A committed write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Ack {
    /// The version in which it first became visible.
    pub version: u64,
    /// How many rows it had.
    pub rows: u64,
}

/// The answer to a statement.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    /// The version that was read of each table.
    pub versions: BTreeMap<String, u64>,
    /// The versions that may have been read instead, if the answer did not name its own.
    pub later_versions: BTreeMap<String, BTreeSet<u64>>,
    /// The rows.
    pub batches: Vec<RecordBatch>,
    /// Where the node says that the time went.
    pub timing: String,
    /// The id under which it was asked, if any.
    pub query_id: Option<String>,
}

impl Answer {
    /// Each row as its values joined by commas, with `NULL` spelled out.
    pub fn lines(&self) -> Vec<String> {
        self.rows().iter().map(|row| row.join(",")).collect()
    }

    /// The values of each row as text, with `NULL` spelled out.
    pub fn rows(&self) -> Vec<Vec<String>> {
        let options = FormatOptions::new().with_null("NULL");
        let rows_of = |batch: &RecordBatch| -> Vec<Vec<String>> {
            let columns: Vec<_> = (batch.columns().iter())
                .map(|column| ArrayFormatter::try_new(column, &options).expect("a printable type"))
                .collect();
            let row = |row| columns.iter().map(|column| column.value(row).to_string()).collect();
            (0..batch.num_rows()).map(row).collect()
        };
        self.batches.iter().flat_map(rows_of).collect()
    }
}

/// A table at its newest version.
#[derive(Clone, Copy, Debug, Deserialize, serde::Serialize)]
#[allow(missing_docs)]
pub struct TableStatus {
    pub version: u64,
    pub files: u64,
    pub rows: u64,
    pub bytes: u64,
    #[serde(default)]
    pub upkeep_pending: u64,
}

/// One entry of a node's list of members.
#[derive(Clone, Debug, Deserialize)]
pub struct Member {
    /// The id of one incarnation of a node.
    pub id: String,
    /// Its site.
    pub site: String,
    /// `alive`, `expired` or `left`.
    pub state: String,
    /// The program that it runs, if it says.
    pub build: Option<String>,
}

/// A client of some nodes. Plain calls go once to the first; patient ones go round them all.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    urls: Arc<[String]>,
    first: usize,
    timeout: Duration,
    patience: Duration,
    token: Option<Arc<str>>,
    without: Vec<String>,
}

impl Client {
    /// A client of the nodes at these base URLs, with connections of its own.
    pub fn new(urls: impl IntoIterator<Item = String>) -> Client {
        Client {
            http: connections_from(None),
            urls: urls.into_iter().collect(),
            first: 0,
            timeout: Duration::from_secs(120),
            patience: Duration::from_secs(300),
            token: std::env::var("APIARY_TOKEN").ok().map(Arc::from),
            without: Vec::new(),
        }
    }

    /// A client that starts at each of its nodes.
    pub fn at_each_node(&self) -> Vec<Client> {
        (0..self.urls.len()).map(|node| self.at(node)).collect()
    }

    /// The same client, starting at another of its nodes.
    pub fn at(&self, node: usize) -> Client {
        Client { first: node % self.urls.len(), ..self.clone() }
    }

    /// The same client on the `machine`-th of many: it has connections of its own, and a loopback
    /// address too if the nodes are on this machine, and the machines' first nodes are dealt out in turn.
    pub fn on_machine(&self, machine: usize) -> Client {
        let address = Ipv4Addr::from_bits(FIRST_MACHINE.to_bits() + machine as u32);
        let is_local = self.urls.iter().all(|url| url.starts_with("http://127."));
        Client { http: connections_from(is_local.then_some(address.into())), ..self.at(machine) }
    }

    /// Has its statements do without all `summaries`, or without `histograms` or `partials`.
    pub fn without(mut self, kind: &str) -> Client {
        self.without.push(kind.to_owned());
        self
    }

    /// The same, unless the nodes refuse it, as builds from before that `kind` do.
    pub async fn without_any(&self, kind: &str) -> Client {
        let without = self.clone().without(kind);
        match without.sql_patiently("SELECT 1").await {
            Err(ClientError::Refused { .. }) => self.clone(),
            _ => without,
        }
    }

    /// Sets how long one attempt may take. The default is two minutes.
    pub fn timeout(self, timeout: Duration) -> Client {
        Client { timeout, ..self }
    }

    /// Sets how long a patient call keeps trying. The default is five minutes.
    pub fn patience(self, patience: Duration) -> Client {
        Client { patience, ..self }
    }

    /// Sets the token that it sends. The default is `APIARY_TOKEN`, if that is set.
    pub fn token(self, token: &str) -> Client {
        Client { token: Some(token.into()), ..self }
    }

    /// Any request, for what this client has no method for.
    pub fn request(&self, method: reqwest::Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.urls[self.first]));
        self.token.iter().fold(request, RequestBuilder::bearer_auth).timeout(self.timeout)
    }

    /// Whether the node says that it can serve.
    pub async fn is_healthy(&self) -> bool {
        send(self.request(reqwest::Method::GET, "/healthz").timeout(HEALTH_TIMEOUT)).await.is_ok()
    }

    /// Waits until upkeep has nothing left to do for a table. `None` if that takes longer than
    /// `limit`, or the node cannot say, as builds from before upkeep cannot.
    pub async fn until_tidy(&self, name: &str, limit: Duration) -> Option<TableStatus> {
        let tidy = async {
            loop {
                let status = self.patiently(async |client| client.table(name).await).await.ok()?;
                if status.upkeep_pending == 0 {
                    return Some(status);
                }
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
        };
        tokio::time::timeout(limit, tidy).await.ok().flatten()
    }

    /// How large a table is, and how tidy.
    pub async fn table(&self, name: &str) -> Result<TableStatus, ClientError> {
        self.get(&format!("/v1/tables/{name}")).await
    }

    /// Every table by its name, without its `upkeep_pending`.
    pub async fn tables(&self) -> Result<BTreeMap<String, TableStatus>, ClientError> {
        #[derive(Deserialize)]
        struct Tables {
            tables: Vec<Named>,
        }
        #[derive(Deserialize)]
        struct Named {
            name: String,
            #[serde(flatten)]
            status: TableStatus,
        }
        let Tables { tables } = self.get("/v1/tables").await?;
        Ok(tables.into_iter().map(|it| (it.name, it.status)).collect())
    }

    /// The JSON at `path`.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        Ok(send(self.request(reqwest::Method::GET, path)).await?.json().await?)
    }

    /// The node's metrics, by name and labels.
    pub async fn metrics(&self) -> Option<BTreeMap<String, f64>> {
        let page = self.request(reqwest::Method::GET, "/metrics").send().await.ok()?;
        let page = page.text().await.ok()?;
        let samples = page.lines().filter_map(|line| line.rsplit_once(' '));
        let sample = |(name, value): (&str, &str)| Some((name.to_owned(), value.parse().ok()?));
        Some(samples.filter_map(sample).collect())
    }

    /// The members that the node knows of.
    pub async fn members(&self) -> Result<Vec<Member>, ClientError> {
        #[derive(Deserialize)]
        struct Members {
            nodes: Vec<Member>,
        }
        Ok(self.get::<Members>("/v1/nodes").await?.nodes)
    }

    /// Runs a statement.
    pub async fn sql(&self, sql: &str) -> Result<Answer, ClientError> {
        self.statement(json!({ "sql": sql })).await
    }

    /// Runs a query on raw rows, even where summaries would do.
    pub async fn sql_without_summaries(&self, sql: &str) -> Result<Answer, ClientError> {
        self.statement(json!({ "sql": sql, "summaries": false })).await
    }

    /// Runs a statement under an id, which makes it safe to send again.
    pub async fn sql_with_id(&self, sql: &str, query_id: &str) -> Result<Answer, ClientError> {
        let answer = self.statement(json!({ "sql": sql, "query_id": query_id })).await?;
        Ok(Answer { query_id: Some(query_id.to_owned()), ..answer })
    }

    /// Runs a statement under a fresh id, on one node after another until its outcome is known.
    pub async fn sql_patiently(&self, sql: &str) -> Result<Answer, ClientError> {
        let id = &format!("{:032x}", rand::random::<u128>());
        self.patiently(|client| async move { client.sql_with_id(sql, id).await }).await
    }

    /// Writes a batch.
    pub async fn write(&self, table: &str, batch: &Batch) -> Result<Ack, ClientError> {
        let mut request = self.request(reqwest::Method::POST, &format!("/v1/tables/{table}/rows"));
        if let Some(key) = &batch.key {
            request = request.header("Idempotency-Key", key);
        }
        let request = request.header(CONTENT_TYPE, batch.content_type).body(batch.body.clone());
        Ok(send(request).await?.json().await?)
    }

    /// Writes line protocol whose times are in seconds.
    pub async fn write_lines(&self, lines: Bytes) -> Result<(), ClientError> {
        let request = self.request(reqwest::Method::POST, "/api/v2/write?precision=s");
        send(request.body(lines)).await.map(drop)
    }

    /// Writes a batch that has a key, on one node after another until its outcome is known.
    pub async fn write_patiently(&self, table: &str, batch: &Batch) -> Result<Ack, ClientError> {
        assert!(batch.key.is_some(), "only a batch with a key can be sent twice");
        self.patiently(|client| async move { client.write(table, batch).await }).await
    }

    /// Makes a call on one node after another until its outcome is known or patience runs out.
    pub async fn patiently<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        mut call: impl FnMut(Client) -> F,
    ) -> Result<T, ClientError> {
        let started = Instant::now();
        let mut client = self.clone();
        loop {
            match call(client.clone()).await {
                Err(error) if error.is_retryable() && started.elapsed() < self.patience => {
                    tokio::time::sleep(error.retry_after()).await;
                    client = client.at(client.first + 1);
                }
                outcome => return outcome,
            }
        }
    }

    /// Waits for a `call` to this client's node, unless the node turns out to be frozen. Its
    /// connections would stay open, so a slow answer is told from none by asking whether it is alive.
    pub async fn unless_frozen<T>(
        &self,
        call: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let frozen = async {
            loop {
                tokio::time::sleep(QUIET_SPELL).await;
                let probe = self.request(reqwest::Method::GET, "/livez").timeout(HEALTH_TIMEOUT);
                if let Some(silence) = probe.send().await.err().filter(reqwest::Error::is_timeout) {
                    return silence;
                }
            }
        };
        tokio::select! {
            outcome = call => outcome,
            silence = frozen => Err(silence.into()),
        }
    }

    async fn statement(&self, mut body: serde_json::Value) -> Result<Answer, ClientError> {
        self.without.iter().for_each(|kind| body[kind] = false.into());
        let request = self.request(reqwest::Method::POST, "/v1/sql");
        let response = send(request.header(ACCEPT, ARROW_STREAM).json(&body)).await?;
        let versions = header(&response, "Apiary-Versions").unwrap_or("").split(',');
        let versions = versions
            .filter_map(|pair| pair.split_once('='))
            .filter_map(|(table, version)| Some((table.trim().to_owned(), version.parse().ok()?)))
            .collect();
        let timing = header(&response, "Server-Timing").unwrap_or("").to_owned();
        let body = response.bytes().await?;
        let batches = StreamReader::try_new(&body[..], None)?.collect::<Result<_, _>>()?;
        Ok(Answer { versions, batches, timing, ..Answer::default() })
    }
}

fn connections_from(address: Option<IpAddr>) -> reqwest::Client {
    let builder = reqwest::Client::builder().no_proxy().tls_built_in_root_certs(false);
    builder.local_address(address).build().expect("a plain HTTP client can be built")
}

async fn send(request: RequestBuilder) -> Result<Response, ClientError> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let retry_after_s = header(&response, RETRY_AFTER.as_str()).and_then(|s| s.parse().ok());
    let text = response.text().await?;
    let body: serde_json::Value = serde_json::from_str(&text).unwrap_or_default();
    let code = body["error"]["code"].as_str().unwrap_or_default().to_owned();
    let message = body["error"]["message"].as_str().unwrap_or(&text).to_owned();
    if status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS {
        return Err(ClientError::Refused { status: status.as_u16(), code, message });
    }
    let retry_after = retry_after_s.map(Duration::from_secs);
    Err(ClientError::Failed { status: status.as_u16(), code, message, retry_after })
}

fn header<'a>(response: &'a Response, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}
