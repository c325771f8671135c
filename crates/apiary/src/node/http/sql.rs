//! `POST /v1/sql`.

use std::collections::BTreeMap;

use apiary_bucket::Task;
use apiary_query::{Answer, Compute, Request, Scope};
use arrow::error::ArrowError;
use async_stream::try_stream;
use axum::Extension;
use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::ACCEPT;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use super::Serving;
use super::error::{ApiError, Code};
use super::upload::receive;
use crate::answer::{Encoder, Format};
use crate::media;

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
}

pub(super) async fn run(
    Serving(node): Serving,
    Extension(scope): Extension<Scope>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let format = format(&headers)?;
    let (body, _reservation) = receive(&node, body, MAX_STATEMENT_BYTES).await?;
    let Statement { sql, query_id, summaries } =
        serde_json::from_slice(&body).map_err(|error| {
            let shape = r#"{"sql": "...", "query_id": "optional"}"#;
            let error = error.to_string();
            ApiError::new(Code::InvalidRequest, format!("the body must be {shape}: {error:.200}"))
        })?;
    drop(body);

    if query_id.as_ref().is_some_and(|id| id.len() > MAX_ID_BYTES) {
        let message = format!("a query_id may have at most {MAX_ID_BYTES} bytes");
        return Err(ApiError::new(Code::InvalidRequest, message));
    }
    let without_summaries = summaries == Some(false);
    let answer = node.engine.execute(Request { sql, query_id, without_summaries, scope }).await?;
    let versions = versions_header(&answer.versions);
    let mut parts = Box::pin(encode(answer, format, node.compute.clone()));
    // Up to here a failure can still have a status. Later, it breaks the connection.
    let first = parts.try_next().await?;
    let rest = parts.inspect_err(|error| tracing::warn!("an answer failed midway: {error}"));
    let body = Body::from_stream(stream::iter(first.map(Ok)).chain(rest));
    let headers = [("content-type", format.content_type()), ("apiary-versions", &versions)];
    Ok((headers, body).into_response())
}

fn format(headers: &HeaderMap) -> Result<Format, ApiError> {
    let accept: Vec<_> = headers.get_all(ACCEPT).iter().flat_map(|value| value.to_str()).collect();
    Format::negotiate(&accept.join(",")).ok_or_else(|| {
        let known = [media::JSON, media::CSV, media::ARROW].join(", ");
        ApiError::new(Code::NotAcceptable, format!("Accept must allow one of {known}"))
    })
}

fn versions_header(versions: &BTreeMap<String, u64>) -> String {
    let pairs: Vec<_> =
        versions.iter().map(|(table, version)| format!("{table}={version}")).collect();
    pairs.join(",")
}

/// The parts of the body. Each is made when the last has been sent, so a slow client slows its
/// query instead of filling the node.
fn encode(
    mut answer: Answer,
    format: Format,
    compute: Compute,
) -> impl Stream<Item = Result<Bytes, ApiError>> {
    try_stream! {
        let mut encoder = Encoder::new(format, &answer.schema).map_err(unwritable)?;
        while let Some(batch) = answer.stream.try_next().await? {
            let part;
            let encoding = compute.handle().spawn(async move { (encoder.encode(&batch), encoder) });
            (part, encoder) = Task::from(encoding).await;
            yield part.map_err(unwritable)?;
        }
        yield encoder.finish().map_err(unwritable)?;
    }
}

fn unwritable(error: ArrowError) -> ApiError {
    let message = format!("the answer cannot be written in this format, but can in Arrow: {error}");
    ApiError::new(Code::NotAcceptable, message)
}
