//! `POST /v1/sql`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Env, Task};
use apiary_query::{Account, Answer, Compute, Engine, Error, ErrorKind, Request, Scope, User};
use arrow::error::ArrowError;
use async_stream::{stream, try_stream};
use axum::Extension;
use axum::body::Body;
use axum::extract::{ConnectInfo, State};
use axum::http::header::{ACCEPT, ACCEPT_ENCODING, CONTENT_ENCODING};
use axum::http::{HeaderMap, HeaderName};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::Either;
use futures::stream::FuturesOrdered;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use super::error::{ApiError, Code};
use super::rows::key;
use super::unsent::{Outbox, Room};
use super::upload::receive;
use super::{Front, Serving};
use crate::formats::decode::Encoding;
use crate::formats::encode::compress::{self, Compressed, Joiner};
use crate::formats::encode::{
    Encoder, Format, Part, bytes_to_write, in_pieces, is_one_long_row, text_bytes,
};
use crate::media;
use crate::server::gate::Pass;

/// CSV has no end marker, and a proxy may hide a reset. So an answer that fails ends within a quote.
const BROKEN_CSV: &[u8] = b"\n\"ERROR: the answer breaks off here";
const LAST_WORDS: Duration = Duration::from_millis(500);
const MAX_STATEMENT_BYTES: usize = 8 << 20;
/// Nodes remember the ids of their latest queries.
const MAX_ID_BYTES: usize = 1 << 10;

/// A misspelt `query_id` would make a retry apply its statement twice, so no field is ignored.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Statement {
    sql: String,
    query_id: Option<String>,
    summaries: Option<bool>,
    histograms: Option<bool>,
    partials: Option<bool>,
    #[serde(default)]
    unattended: bool,
}

pub(super) async fn run(
    State(front): State<Arc<Front>>,
    Serving(node): Serving,
    Extension(pass): Extension<Pass>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let (format, scope) = (format(&headers)?, pass.scope);
    let is_near = peer.ip().to_canonical().is_loopback();
    let encoding = compress::negotiate(&list(&headers, ACCEPT_ENCODING), is_near);
    let (body, _reservation) = receive(&node, scope, body, MAX_STATEMENT_BYTES).await?;
    let Statement { sql, query_id, summaries, histograms, partials, unattended } =
        serde_json::from_slice(&body).map_err(|error| {
            let shape = r#"{"sql": "...", "query_id": "optional"}"#;
            let error = error.to_string();
            ApiError::new(Code::InvalidRequest, format!("the body must be {shape}: {error:.200}"))
        })?;
    drop(body);
    let query_id = if query_id.is_some() { query_id } else { key(&headers)? };

    // An empty id is most likely a script's unset variable, which every statement would then share.
    if query_id.as_ref().is_some_and(|id| id.is_empty() || id.len() > MAX_ID_BYTES) {
        let message = format!("a query_id must have at least 1 and at most {MAX_ID_BYTES} bytes");
        return Err(ApiError::new(Code::InvalidRequest, message));
    }
    let query_id = query_id.map(|id| super::queries::id_in_swarm(&id, scope));
    let account = Account::of(User::named(peer.ip()));
    let request = Request {
        snapshots: Vec::new(),
        stands_for: Vec::new(),
        sql,
        time_zone: Default::default(),
        query_id,
        transaction: None,
        start_time: None,
        without_summaries: summaries == Some(false),
        without_histograms: histograms == Some(false),
        without_partials: partials == Some(false),
        scope,
        sender: Some(pass.sender("http", None)),
        account: account.clone(),
    };
    let answer = match unattended {
        true => execute_unattended(node.engine.clone(), request, &front.env).await?,
        false => node.engine.execute_joinably(request).await?,
    };
    let timing = account.profile().to_string();
    let versions = versions_header(&answer.versions);
    let notice = answer.notice().map(|it| [("apiary-notice", it.to_owned())]);
    let outbox = front.unsent.outbox(node.tables.memory().limit_bytes(), front.env.clone());
    let (compute, engine) = (node.compute.clone(), node.engine.clone());
    let mut parts = Box::pin(encode(answer, format, encoding, compute, engine, outbox));
    // Up to here a failure can still have a status. Later, it breaks the connection.
    let first = parts.try_next().await?;
    let rest = parts.inspect_err(|error| tracing::warn!("an answer failed midway: {error}"));
    let is_plain_csv = matches!((format, encoding), (Format::Csv, None));
    let rest = stream! {
        for await part in rest {
            if part.is_err() && is_plain_csv {
                yield Ok(Bytes::from_static(BROKEN_CSV));
                // The reset would overtake it.
                node.env().sleep(LAST_WORDS).await;
            }
            yield part;
        }
    };
    let body = Body::from_stream(stream::iter(first.map(Ok)).chain(rest));
    let headers = [
        ("content-type", format.content_type()),
        ("apiary-versions", &versions),
        ("server-timing", &timing),
    ];
    let compressed = encoding.map(|encoding| [(CONTENT_ENCODING, encoding.name())]);
    Ok((headers, compressed, notice, body).into_response())
}

/// Runs `request` to its end even if its client hangs up.
async fn execute_unattended(
    engine: Engine,
    request: Request,
    env: &Env,
) -> Result<Answer, ApiError> {
    request.scope.require(Scope::Admin)?;
    if request.query_id.is_none() {
        let message = "an unattended statement needs a query_id, by which to learn its outcome";
        return Err(ApiError::new(Code::InvalidRequest, message));
    }
    let (reply, answer) = oneshot::channel();
    env.spawn(async move { drop(reply.send(engine.execute(request).await)) }).detach();
    let ended = |_| Error::new(ErrorKind::Unavailable, "the statement was interrupted");
    Ok(answer.await.map_err(ended)??)
}

/// All the values of a header that may be given more than once.
fn list(headers: &HeaderMap, name: HeaderName) -> String {
    headers.get_all(name).iter().flat_map(|value| value.to_str()).collect::<Vec<_>>().join(",")
}

fn format(headers: &HeaderMap) -> Result<Format, ApiError> {
    Format::negotiate(&list(headers, ACCEPT)).ok_or_else(|| {
        let known = [media::JSON, media::CSV, media::ARROW].join(", ");
        ApiError::new(Code::NotAcceptable, format!("Accept must allow one of {known}"))
    })
}

fn versions_header(versions: &BTreeMap<String, u64>) -> String {
    let pairs: Vec<_> =
        versions.iter().map(|(table, version)| format!("{table}={version}")).collect();
    pairs.join(",")
}

/// The parts of the body. Each thread makes one if the `outbox` allows it, and no more are made until those have been sent,
/// so a slow client slows its query instead of filling the node.
fn encode(
    answer: Answer,
    format: Format,
    encoding: Option<Encoding>,
    compute: Compute,
    engine: Engine,
    mut outbox: Outbox,
) -> impl Stream<Item = Result<Bytes, ApiError>> {
    try_stream! {
        let mut encoder = Encoder::new(format, &answer.schema).map_err(unwritable)?;
        let mut joiner = Joiner::new(encoding);
        let mut batches = in_pieces(answer.stream).fuse();
        let mut parts = FuturesOrdered::<Task<(Result<Compressed, ApiError>, Room)>>::new();
        let mut most_parts = compute.threads();
        loop {
            let may_write = parts.is_empty() || parts.len() < most_parts && outbox.may_write_ahead();
            let has_room = may_write && !batches.is_done();
            let next = tokio::select! {
                biased;
                Some(part) = parts.next() => Either::Left(part),
                Some(batch) = batches.next(), if has_room => Either::Right(batch),
                else => break,
            };
            match next {
                Either::Left((part, room)) => {
                    let text = joiner.next(part?);
                    yield room.fill(text);
                }
                Either::Right(batch) => {
                    let batch = batch?;
                    most_parts = if is_one_long_row(&batch) { 1 } else { compute.threads() };
                    let room = outbox.room_for(text_bytes(&batch)).await.ok_or_else(crowded)?;
                    let buffer = engine.buffer(bytes_to_write(&batch)).await?;
                    let part = encoder.defer(batch).map_err(unwritable)?;
                    let work = async move { ((finish(part, encoding), drop(buffer)).0, room) };
                    parts.push_back(Task::from(compute.handle().spawn(work)));
                }
            }
        }
        let last = encoder.finish().and_then(|last| Ok(Compressed::new(last, encoding)?));
        yield joiner.last(last.map_err(unwritable)?);
    }
}

fn finish(part: Part, encoding: Option<Encoding>) -> Result<Compressed, ApiError> {
    part().and_then(|text| Ok(Compressed::new(text.into(), encoding)?)).map_err(unwritable)
}

fn crowded() -> Error {
    Error::new(
        ErrorKind::Overloaded,
        "the node is full of answers that their clients have yet to read",
    )
}

fn unwritable(error: ArrowError) -> ApiError {
    let message = format!("the answer cannot be written in this format, but can in Arrow: {error}");
    ApiError::new(Code::NotAcceptable, message)
}
