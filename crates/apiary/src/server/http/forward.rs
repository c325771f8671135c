//! The door of a [forwarder](crate::server::forward). It takes the writes that a node does, and answers 202.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use apiary_forward::{Batch, Packed, Refusal};
use apiary_query::Scope;
use apiary_table::TableName;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{ConnectInfo, MatchedPath, Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use serde_json::json;
use tokio::sync::Semaphore;

use super::access::{password, refuse_web_pages, secret};
use super::error::{ApiError, Code};
use super::lines::{self, Parameters, V1_PATH};
use super::rows::{csv_options, encoding, format, key, purpose};
use super::upload::{header, receive_into};
use crate::formats::decode;
use crate::formats::decode::lines::Envelope;
use crate::media::{ARRIVED_HEADER, FIRST_SENT_HEADER, GATHERED_HEADER};
use crate::server::forward::{Forwarder, MEMORY_BYTES, batches};
use crate::server::ingest::Purpose;
use crate::server::memory::Memory;
use crate::server::metrics::Metrics;
use crate::server::server::Standing;

/// As sent, and once inflated. With twice this, a flood of them during a drain takes the process past its memory.
const MOST_BODY_BYTES: usize = 2 << 20;

struct Door {
    forwarder: Arc<Forwarder>,
    memory: Arc<Memory>,
    /// Bodies are taken apart one at a time, so that only their text needs to be reckoned with.
    turn: Arc<Semaphore>,
    metrics: Metrics,
}

pub(in crate::server) fn router(forwarder: Arc<Forwarder>) -> Router {
    let memory = Arc::new(Memory::new(Arc::new(apiary_table::Memory::new(MEMORY_BYTES))));
    let turn = Arc::new(Semaphore::new(1));
    let door = Arc::new(Door { forwarder, memory, turn, metrics: Metrics::new() });
    Router::new()
        .route("/v1/tables/{name}/rows", post(rows))
        .route("/api/v2/write", post(write))
        .route(V1_PATH, post(write))
        .route("/metrics", get(metrics))
        .route_layer(middleware::from_fn_with_state(door.clone(), guard))
        .route("/healthz", get(|| async { "ok\n" }))
        .route("/livez", get(|| async { "ok\n" }))
        .route("/ping", get(|| async { StatusCode::NO_CONTENT }))
        .route("/health", get(|| async { lines::health() }))
        .fallback(|uri: Uri| async move {
            let message = format!("this is a forwarder, which has nothing at {:.200}", uri.path());
            ApiError::new(Code::NotFound, message)
        })
        .with_state(door)
}

/// Lets in those who have the forwarder's own token. That needs no node, and lets nobody do more through the
/// forwarder than they could without it. It also counts their requests.
async fn guard(
    State(door): State<Arc<Door>>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let (forwarder, headers) = (&door.forwarder, request.headers());
    let started = forwarder.env.now();
    let admitted = (|| {
        let Some(token) = forwarder.token else {
            let (host, origin) = (header(headers, "Host")?, header(headers, "Origin")?);
            return refuse_web_pages(forwarder.exposure, host, origin);
        };
        let password = (route.as_str() == V1_PATH).then(|| password(&request)).flatten();
        match header(headers, "Authorization")?.and_then(secret).or(password.as_deref()) {
            Some(secret) if blake3::hash(secret.as_bytes()) == token => Ok(()),
            _ => Err(ApiError::new(Code::Unauthenticated, "a forwarder takes only its own token")),
        }
    })();
    let standing = request.extensions().get::<Standing>().expect("each connection has one");
    standing.set(admitted.is_ok().then_some(Scope::Write));
    let response = match admitted {
        Ok(()) => next.run(request).await,
        Err(denial) => denial.into_response(),
    };
    door.metrics.record(route.as_str(), response.status(), forwarder.env.since(started));
    response
}

async fn rows(
    State(door): State<Arc<Door>>,
    name: Result<Path<String>, PathRejection>,
    parameters: Result<Query<Vec<(String, String)>>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let Path(name) = name.map_err(|problem| ApiError::new(Code::InvalidRequest, problem))?;
    let (table, format) = (TableName::parse(&name)?, format(&headers)?);
    let Query(mut query) = parameters.map_err(|it| ApiError::new(Code::InvalidRequest, it))?;
    if !matches!(purpose(&mut query, Scope::Write)?, Purpose::Rows) {
        return Err(ApiError::new(Code::Unsupported, "load files through a node"));
    }
    csv_options(format, query.clone())?;
    let batch = move |key, body| Ok(Some(batches::of_rows(&table, (format, query), key, body)));
    door.queue(&headers, body, batch).await?;
    Ok((StatusCode::ACCEPTED, Json(json!({ "queued": true }))).into_response())
}

async fn write(
    State(door): State<Arc<Door>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    route: MatchedPath,
    parameters: Result<Query<Parameters>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let is_v1 = route.as_str() == V1_PATH;
    let is_local = peer.ip().to_canonical().is_loopback() && !door.forwarder.trusts_clock;
    let queue = async {
        let Query(parameters) = parameters.map_err(|it| ApiError::new(Code::InvalidRequest, it))?;
        let (bucket, precision) =
            (parameters.bucket()?.map(Into::into), parameters.precision(is_v1)?);
        let envelope =
            Envelope { bucket, precision, now_micros: 0, arrived_micros: None, gathering: None };
        let batch = move |key, body| batches::of_lines((envelope, is_v1), key, body, is_local);
        door.queue(&headers, body, batch).await
    };
    match queue.await {
        Ok(()) if door.forwarder.answers_204 => StatusCode::NO_CONTENT.into_response(),
        Ok(()) => StatusCode::ACCEPTED.into_response(),
        Err(error) if is_v1 => error.into_influx_v1_response(),
        Err(error) => error.into_influx_response(),
    }
}

impl Door {
    /// Ends once the `batch` that is made of the sender's key and inflated body is on the disk.
    async fn queue(
        &self,
        headers: &HeaderMap,
        body: Body,
        batch: impl FnOnce(Option<String>, Bytes) -> Result<Option<Batch>, decode::Error>
        + Send
        + 'static,
    ) -> Result<(), ApiError> {
        let (forwarder, encoding, key) = (&self.forwarder, encoding(headers)?, key(headers)?);
        if let Some(why) = forwarder.objection.lock().clone() {
            let message = format!("the swarm refuses the forwarder's token: {why}");
            return Err(ApiError::new(Code::Unauthenticated, message));
        }
        if let Some(name) = [ARRIVED_HEADER, FIRST_SENT_HEADER, GATHERED_HEADER]
            .iter()
            .find(|it| headers.contains_key(**it))
        {
            return Err(ApiError::new(Code::Unsupported, format!("only a node takes {name}")));
        }
        let received =
            receive_into(&self.memory, &forwarder.env, Scope::Write, body, MOST_BODY_BYTES);
        let (mut body, mut reservation) = received.await?;
        let turn = self.turn.clone().acquire_owned().await.expect("it is never closed");
        let pack = move || {
            let _turn = turn;
            if let Some(encoding) = encoding {
                let inflated_bytes = encoding.inflated_len(&body)?;
                if inflated_bytes > MOST_BODY_BYTES {
                    let most_mib = MOST_BODY_BYTES >> 20;
                    let message = format!("the body inflates to more than {most_mib} MiB");
                    return Err(ApiError::new(Code::TooLarge, message));
                }
                body = encoding.inflate(&body, inflated_bytes)?;
            }
            let packed = batch(key, body)?.as_ref().map(Packed::new).transpose();
            packed.map_err(|error| ApiError::new(Code::Internal, error))
        };
        let Some(packed) = forwarder.env.compute(pack).await? else { return Ok(()) };
        reservation.grow_to(packed.bytes())?;
        let refuse = |refusal: Refusal| ApiError::new(Code::Unavailable, refusal);
        forwarder.queue(packed).await.map_err(refuse)
    }
}

async fn metrics(State(door): State<Arc<Door>>) -> impl IntoResponse {
    let (forwarder, spool) = (&door.forwarder, door.forwarder.spool.clone());
    let backlog = forwarder.env.compute(move || spool.backlog()).await;
    let is_connected = forwarder.is_connected.load(Relaxed) && forwarder.objection.lock().is_none();
    let text = door.metrics.render_with(|page| {
        for (name, help, value) in [
            ("backlog_bytes", "Disk that queued batches take.", backlog.bytes),
            ("backlog_age_seconds", "The age of the oldest.", backlog.age_seconds),
            ("set_aside", "Batches and damaged records that need a person.", backlog.set_aside),
            ("set_aside_bytes", "Disk that those take.", backlog.set_aside_bytes),
            ("limit_bytes", "The most that the spool may take.", backlog.limit_bytes),
            ("connected", "1 if a node could take writes when last asked.", is_connected.into()),
        ] {
            page.gauge(&format!("apiary_forward_{name}"), help, value);
        }
    });
    ([("content-type", prometheus::TEXT_FORMAT)], text)
}
