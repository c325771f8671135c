//! `POST /api/v2/write` and `POST /write`, as the clients of InfluxDB 2 and 1 know them.

use apiary_query::Scope;
use axum::Extension;
use axum::body::Body;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;

use super::Writing;
use super::error::{ApiError, Code};
use super::rows::{encoding, is_gathered, key, time};
use super::upload::receive;
use crate::formats::decode::lines::{Envelope, Precision};
use crate::formats::decode::{Gathering, MAX_BODY_BYTES};
use crate::media::{ARRIVED_HEADER, FIRST_SENT_HEADER, REJECTED_HEADER};
use crate::server::Node;

/// The path of InfluxDB 1.
pub(super) const V1_PATH: &str = "/write";
const UNAPPLIED_HEADER: &str = "Apiary-Unapplied-Lines";
const MOST_BUCKET_BYTES: usize = 255;

/// What InfluxDB answers to `GET /health`.
pub(super) fn health() -> axum::Json<serde_json::Value> {
    axum::Json(serde_json::json!({
        "name": "apiary",
        "message": "ready for queries and writes",
        "status": "pass",
        "checks": [],
        "version": env!("CARGO_PKG_VERSION"),
    }))
}

/// Clients also send an `org` or a `consistency`, which mean nothing here.
#[derive(Deserialize)]
pub(super) struct Parameters {
    precision: Option<String>,
    bucket: Option<String>,
    db: Option<String>,
    rp: Option<String>,
}

impl Parameters {
    /// InfluxDB 1's database and retention policy make a bucket as they do in InfluxDB 1.8.
    pub(super) fn bucket(&self) -> Result<Option<String>, ApiError> {
        let bucket = match (&self.bucket, &self.db, self.rp.as_deref()) {
            (None, Some(db), None | Some("" | "autogen")) => Some(db.clone()),
            (None, Some(db), Some(policy)) => Some(format!("{db}/{policy}")),
            (bucket, ..) => bucket.clone(),
        };
        if bucket.as_ref().is_some_and(|name| name.len() > MOST_BUCKET_BYTES) {
            let problem = format!("the name of a bucket has at most {MOST_BUCKET_BYTES} bytes");
            return Err(ApiError::new(Code::InvalidRequest, problem));
        }
        Ok(bucket.filter(|name| !name.is_empty()))
    }

    pub(super) fn precision(&self, is_v1: bool) -> Result<Precision, ApiError> {
        let refuse =
            |known| ApiError::new(Code::InvalidRequest, format!("precision must be {known}"));
        Ok(match (self.precision.as_deref().unwrap_or_default(), is_v1) {
            ("" | "ns", _) | ("n", true) => Precision::Nanosecond,
            ("us", _) | ("u", true) => Precision::Microsecond,
            ("ms", _) => Precision::Millisecond,
            ("s", _) => Precision::Second,
            ("m", true) => Precision::Minute,
            ("h", true) => Precision::Hour,
            (_, true) => return Err(refuse("n, u, ms, s, m or h")),
            (_, false) => return Err(refuse("ns, us, ms or s")),
        })
    }
}

pub(super) async fn write(
    Writing(node): Writing,
    Extension(scope): Extension<Scope>,
    parameters: Result<Query<Parameters>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let committed = commit(&node, scope, parameters, false, &headers, body).await;
    committed.unwrap_or_else(ApiError::into_influx_response)
}

pub(super) async fn write_v1(
    Writing(node): Writing,
    Extension(scope): Extension<Scope>,
    parameters: Result<Query<Parameters>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let committed = commit(&node, scope, parameters, true, &headers, body).await;
    committed.unwrap_or_else(ApiError::into_influx_v1_response)
}

async fn commit(
    node: &Node,
    scope: Scope,
    parameters: Result<Query<Parameters>, QueryRejection>,
    is_v1: bool,
    headers: &HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let Query(parameters) = parameters.map_err(|why| ApiError::new(Code::InvalidRequest, why))?;
    let mut envelope = Envelope {
        bucket: parameters.bucket()?.map(Into::into),
        precision: parameters.precision(is_v1)?,
        now_micros: node.member.bucket().store_time().timestamp_micros(),
        arrived_micros: time(headers, ARRIVED_HEADER)?.map(|it| it.timestamp_micros()),
        gathering: None,
    };
    let (encoding, key) = (encoding(headers)?, key(headers)?);
    let first_sent = time(headers, FIRST_SENT_HEADER)?;
    let (mut body, mut reservation) = receive(node, Scope::Write, body, MAX_BODY_BYTES).await?;
    if let Some(encoding) = encoding {
        body = node.ingest.inflate(encoding, body, &mut reservation).await?;
    }
    if is_gathered(headers)? {
        envelope.gathering = Some(Gathering::take_from(&mut body)?.of_lines(&body)?.into());
    }
    let (bad, unapplied) = node
        .ingest
        .write_lines(body, (envelope, is_v1), (key.as_deref(), first_sent), scope, reservation)
        .await?;
    let counts = [(REJECTED_HEADER, bad.to_string()), (UNAPPLIED_HEADER, unapplied.to_string())];
    Ok((StatusCode::NO_CONTENT, counts).into_response())
}
