//! Faults that a script aims at the requests which match a pattern, and what each does to one.
//!
//! A profile says how the store treats everybody. An [`Injection`] is narrower and harsher: it
//! can pick one request by its body, lose it, land it twice, or answer it with a web page.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use axum::body::{Body, to_bytes};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, DATE, ETAG, HeaderName, HeaderValue};
use hyper::{HeaderMap, Request, Response, StatusCode, Uri};
use parking_lot::Mutex;
use regex::Regex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

/// Every port serves a web page here, for an injected redirect to lead to.
pub(super) const PORTAL: &str = "/portal";

/// The time that a truncated body is given to leave, before its connection is closed.
const FLUSH_TIME: Duration = Duration::from_millis(10);

/// What is done to a request. "After a while" is the injection's `secs`.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
enum Action {
    /// It is only counted.
    Count,
    /// It never lands, and its connection is closed after a while.
    Drop,
    /// It never lands, and is answered with `status`.
    Refuse,
    /// It lands after a while. Its sender gets `status` at once, or else hears nothing.
    Late,
    /// It lands now, and once more after a while.
    Replay,
    /// It lands after a while, unless its sender has gone by then.
    Linger,
    /// It lands after half a while to one and a half.
    Slow,
    /// It lands. Its sender gets `status`, or else has its connection closed after a while.
    LoseReply,
    /// Its reply comes after a while.
    SlowReply,
    /// It gets the reply that the same request got up to a while ago.
    Stale,
    /// A put-if-absent that lost is told that it won.
    AllWin,
    /// One bit of its reply's body is flipped.
    Flip,
    /// Its reply breaks off in the body.
    Truncate,
    /// Its reply is given the injection's `headers`.
    Headers,
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// An action, and the requests that it strikes. `docs/internals/lab.md` has its form in JSON.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Injection {
    action: Action,
    /// The name under which its strikes are counted, if not the action's.
    label: Option<String>,
    /// Found in `METHOD /bucket/key?query`.
    #[serde(rename = "match", deserialize_with = "pattern")]
    pattern: Regex,
    /// Whose requests. With none, everybody's.
    #[serde(default)]
    nodes: Vec<usize>,
    /// Found in the request's body.
    #[serde(default)]
    contains: String,
    /// The share of matching requests that are struck. By default all are.
    chance: Option<f64>,
    /// Whether it strikes only one request.
    #[serde(default)]
    once: bool,
    /// Whether it is tried before those that are injected later. Otherwise the newest goes first.
    #[serde(default)]
    first: bool,
    #[serde(default)]
    secs: f64,
    /// Of a refusal. Zero stands for no reply.
    #[serde(default)]
    status: u16,
    /// Of a refusal, in place of an S3 error.
    body: Option<String>,
    /// Set on a refusal too. An empty value removes the header.
    #[serde(default)]
    headers: BTreeMap<String, String>,
}

fn pattern<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Regex, D::Error> {
    Regex::new(&String::deserialize(from)?).map_err(serde::de::Error::custom)
}

/// The request that an injection with `once` struck.
#[derive(Clone, Debug, Serialize)]
pub struct Struck {
    /// Its sender, or none for a guest.
    pub node: Option<usize>,
    /// Its method, path and query.
    pub line: String,
}

/// The injections that are in force, and what they have done.
#[derive(Default)]
pub(super) struct Injections {
    /// In the order in which they are tried.
    active: Mutex<Vec<(String, Injection)>>,
    struck: Mutex<BTreeMap<String, Struck>>,
    counts: Mutex<BTreeMap<String, u64>>,
    /// The replies that [`Action::Stale`] gives again, by request.
    old_replies: Mutex<HashMap<Uri, (Instant, HeaderMap, Bytes)>>,
}

impl Injections {
    pub(super) fn add(&self, name: String, injection: Injection) {
        let mut active = self.active.lock();
        active.insert(0, (name, injection));
        active.sort_by_key(|(_, injection)| !injection.first);
    }

    pub(super) fn remove(&self, name: &str) {
        self.active.lock().retain(|(other, _)| other != name);
    }

    pub(super) fn struck_by(&self, name: &str) -> Option<Struck> {
        self.struck.lock().get(name).cloned()
    }

    pub(super) fn counts(&self) -> BTreeMap<String, u64> {
        self.counts.lock().clone()
    }

    /// The first injection that strikes this request.
    pub(super) fn pick(&self, node: Option<usize>, request: &Request<Bytes>) -> Option<Injection> {
        let mut active = self.active.lock();
        if active.is_empty() {
            return None;
        }
        let line = format!("{} {}", request.method(), request.uri());
        let at = active.iter().position(|(_, it)| it.strikes(node, &line, request.body()))?;
        let injection = active[at].1.clone();
        if injection.once {
            self.struck.lock().insert(active.remove(at).0, Struck { node, line });
        }
        let label = injection.label.clone().unwrap_or_else(|| injection.action.to_string());
        *self.counts.lock().entry(label).or_default() += 1;
        Some(injection)
    }

    /// Carries out `injection`. `deliver(delay)` sends the request to the store after that delay,
    /// whether or not its result is awaited. What does not wait for the store waits for `latency`
    /// instead. An error closes the sender's connection.
    pub(super) async fn strike<F: Future<Output = Result<Response<Body>>>>(
        &self,
        injection: &Injection,
        uri: &Uri,
        latency: Duration,
        deliver: impl Fn(Duration) -> F,
    ) -> Result<Response<Body>> {
        let (now, a_while) = (Duration::ZERO, Duration::try_from_secs_f64(injection.secs)?);
        match injection.action {
            Action::Count => deliver(now).await,
            Action::Drop => hang_up_after(latency + a_while).await,
            Action::Refuse => {
                sleep(latency).await;
                injection.refusal()
            }
            Action::Late => {
                drop(deliver(a_while));
                sleep(latency).await;
                injection.refuse_or_hang_up(a_while).await
            }
            Action::Replay => {
                drop(deliver(a_while));
                deliver(now).await
            }
            Action::Linger => {
                sleep(a_while).await;
                deliver(now).await
            }
            Action::Slow => deliver(a_while.mul_f64(0.5 + rand::random::<f64>())).await,
            Action::LoseReply => {
                deliver(now).await?;
                injection.refuse_or_hang_up(a_while).await
            }
            Action::SlowReply => {
                let reply = gather(deliver(now).await?).await?;
                sleep(a_while).await;
                Ok(reply.map(Body::from))
            }
            Action::Stale => Ok(self.stale(uri, gather(deliver(now).await?).await?, a_while)),
            Action::AllWin => match deliver(now).await? {
                reply if reply.status() != StatusCode::PRECONDITION_FAILED => Ok(reply),
                _ => Ok(Response::builder().header(ETAG, "\"0\"").body(Body::empty())?),
            },
            Action::Flip => Ok(flip_a_bit(gather(deliver(now).await?).await?)),
            Action::Truncate => Ok(truncate(gather(deliver(now).await?).await?)),
            Action::Headers => injection.with_headers(deliver(now).await?),
        }
    }

    fn stale(&self, uri: &Uri, fresh: Response<Bytes>, age: Duration) -> Response<Body> {
        let (mut head, mut body) = fresh.into_parts();
        if head.status == StatusCode::OK {
            let mut old_replies = self.old_replies.lock();
            match old_replies.get(uri).filter(|(at, ..)| at.elapsed() < age) {
                Some((_, old_headers, old_body)) => {
                    let date = head.headers.remove(DATE);
                    (head.headers, body) = (old_headers.clone(), old_body.clone());
                    date.map(|date| head.headers.insert(DATE, date));
                }
                None => {
                    old_replies.retain(|_, (at, ..)| at.elapsed() < age);
                    old_replies
                        .insert(uri.clone(), (Instant::now(), head.headers.clone(), body.clone()));
                }
            }
        }
        Response::from_parts(head, body.into())
    }
}

impl Injection {
    fn strikes(&self, node: Option<usize>, line: &str, body: &[u8]) -> bool {
        let wanted = self.contains.as_bytes();
        (self.nodes.is_empty() || node.is_some_and(|node| self.nodes.contains(&node)))
            && self.pattern.is_match(line)
            && (wanted.is_empty() || body.windows(wanted.len()).any(|part| part == wanted))
            && self.chance.is_none_or(|chance| rand::random::<f64>() < chance)
    }

    async fn refuse_or_hang_up(&self, silence: Duration) -> Result<Response<Body>> {
        if self.status == 0 { hang_up_after(silence).await } else { self.refusal() }
    }

    fn refusal(&self) -> Result<Response<Body>> {
        let code = match self.status {
            403 => "AccessDenied",
            404 => "NoSuchBucket",
            409 => "ConditionalRequestConflict",
            500 => "InternalError",
            503 => "SlowDown",
            _ => "",
        };
        let error = format!("<Error><Code>{code}</Code><Message>injected</Message></Error>");
        let body = self.body.clone().unwrap_or(error);
        let kind = if body.starts_with("<html") { "text/html" } else { "text/plain" };
        let reply = Response::builder().status(self.status).header(CONTENT_TYPE, kind);
        self.with_headers(reply.body(body.into())?)
    }

    fn with_headers(&self, mut reply: Response<Body>) -> Result<Response<Body>> {
        for (name, value) in &self.headers {
            let name = HeaderName::try_from(name)?;
            match value.is_empty() {
                true => reply.headers_mut().remove(name),
                false => reply.headers_mut().insert(name, HeaderValue::try_from(value)?),
            };
        }
        Ok(reply)
    }
}

/// The page at [`PORTAL`].
pub(super) fn portal() -> Result<Response<Body>> {
    let page = "<html><body>Your data allowance has run out.</body></html>";
    let reply = Response::builder().header(ETAG, "\"65f1a2b3-39\"");
    Ok(reply.header(CONTENT_TYPE, "text/html").body(page.into())?)
}

async fn hang_up_after(silence: Duration) -> Result<Response<Body>> {
    sleep(silence).await;
    bail!("the request or its reply was dropped")
}

async fn gather(reply: Response<Body>) -> Result<Response<Bytes>> {
    let (head, body) = reply.into_parts();
    Ok(Response::from_parts(head, to_bytes(body, usize::MAX).await?))
}

fn flip_a_bit(reply: Response<Bytes>) -> Response<Body> {
    let is_success = reply.status().is_success();
    reply.map(|body| {
        let mut bytes = body.to_vec();
        if is_success && !bytes.is_empty() {
            bytes[rand::random_range(0..body.len())] ^= 1 << rand::random_range(0..8);
        }
        bytes.into()
    })
}

fn truncate(reply: Response<Bytes>) -> Response<Body> {
    let (mut head, body) = reply.into_parts();
    if body.is_empty() {
        return Response::from_parts(head, Body::empty());
    }
    head.headers.insert(CONTENT_LENGTH, body.len().into());
    let start = stream::iter([Ok(body.slice(..rand::random_range(0..body.len())))]);
    let end = stream::once(async {
        sleep(FLUSH_TIME).await;
        Err(anyhow!("the reply was truncated"))
    });
    Response::from_parts(head, Body::from_stream(start.chain(end)))
}
