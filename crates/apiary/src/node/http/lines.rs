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
use super::rows::encoding;
use super::upload::receive;
use crate::node::Node;
use crate::rows::MAX_BODY_BYTES;
use crate::rows::lines::{Clock, has_several_lines};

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
    let encoding = encoding(headers)?;
    let (mut body, mut reservation) = receive(node, Scope::Write, body, MAX_BODY_BYTES).await?;
    if let Some(encoding) = encoding {
        body = node.ingest.inflate(encoding, body, &mut reservation).await?;
    }
    // On a 400 Telegraf drops the good lines with the bad one. On a 413 it halves the batch, again
    // and again, until the bad line comes alone.
    let agent = headers.get(USER_AGENT).map(|agent| agent.as_bytes()).unwrap_or_default();
    let can_be_halved = agent.starts_with(b"Telegraf") && has_several_lines(&body);
    let written = node.ingest.write_lines(body, Clock { precision, now_micros }, reservation).await;
    written.map_err(|error| match ApiError::from(error) {
        error if can_be_halved => error.asking_for_smaller_parts(),
        error => error,
    })
}
