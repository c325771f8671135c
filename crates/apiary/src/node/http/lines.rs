//! `POST /api/v2/write`, as InfluxDB's clients know it.

use apiary_query::Scope;
use arrow::datatypes::TimeUnit;
use axum::body::Body;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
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
    Ok(node.ingest.write_lines(body, clock, key.as_deref(), reservation).await?)
}
