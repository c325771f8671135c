//! `POST /api/v2/write`, as InfluxDB's clients know it.

use apiary_query::Scope;
use arrow::datatypes::TimeUnit;
use axum::body::Body;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::header::USER_AGENT;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;

use super::Writing;
use super::error::{ApiError, Code};
use super::rows::{encoding, key};
use super::upload::receive;
use crate::node::Node;
use crate::rows::MAX_BODY_BYTES;
use crate::rows::lines::Clock;

/// Clients also send an `org` and a `bucket`, which mean nothing here.
#[derive(Deserialize)]
pub(super) struct Parameters {
    precision: Option<String>,
}

pub(super) async fn write(
    Writing(node): Writing,
    parameters: Result<Query<Parameters>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    match commit(&node, parameters, &headers, body).await {
        Ok(()) => StatusCode::NO_CONTENT.into_response(),
        Err(error) => error.into_influx_response(),
    }
}

async fn commit(
    node: &Node,
    parameters: Result<Query<Parameters>, QueryRejection>,
    headers: &HeaderMap,
    body: Body,
) -> Result<(), ApiError> {
    let Query(parameters) = parameters.map_err(|why| ApiError::new(Code::InvalidRequest, why))?;
    let precision = match parameters.precision.as_deref() {
        None | Some("" | "ns") => TimeUnit::Nanosecond,
        Some("us") => TimeUnit::Microsecond,
        Some("ms") => TimeUnit::Millisecond,
        Some("s") => TimeUnit::Second,
        Some(_) => {
            return Err(ApiError::new(Code::InvalidRequest, "precision must be ns, us, ms or s"));
        }
    };
    let now_micros = node.member.bucket().store_time().timestamp_micros();
    let (encoding, key) = (encoding(headers)?, key(headers)?);
    let (mut body, mut reservation) = receive(node, Scope::Write, body, MAX_BODY_BYTES).await?;
    if let Some(encoding) = encoding {
        body = node.ingest.inflate(encoding, body, &mut reservation).await?;
    }
    let clock = Clock { precision, now_micros };
    let agent = headers.get(USER_AGENT).map(|agent| agent.as_bytes()).unwrap_or_default();
    let written = match agent.strip_prefix(b"Telegraf").map(version) {
        // Telegraf gives every line a time, and every request the same headers.
        Some(Some(version)) if version < HALVES_AGAIN_SINCE => {
            node.ingest.write_lines(body, clock, None, reservation).await
        }
        Some(_) => node.ingest.write_lines_or_ask_for_halves(body, clock, reservation).await,
        None => node.ingest.write_lines(body, clock, key.as_deref(), reservation).await,
    };
    Ok(written?)
}

/// An earlier Telegraf halves a batch only once. If a half gets 413 too, it sends that batch for ever.
const HALVES_AGAIN_SINCE: (u32, u32) = (1, 35);

/// The first two numbers of a text such as `/1.37.0 Go/1.25`.
fn version(text: &[u8]) -> Option<(u32, u32)> {
    let mut numbers = str::from_utf8(text).ok()?.strip_prefix('/')?.split(['.', ' ']);
    Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
}
