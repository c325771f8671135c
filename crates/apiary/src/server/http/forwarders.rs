//! What a node does for [forwarders](crate::server::forward): it tells them the time, and keeps what they say of their backlogs.

use apiary_forward::Backlog;
use apiary_query::Scope;
use axum::Json;
use axum::body::Body;
use chrono::{DateTime, TimeDelta, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::error::{ApiError, Code};
use super::upload::receive;
use super::{Serving, Writing};
use crate::server::options::parse_name;

const FOLDER: &str = "hints/_swarm/forwarders";
const MOST_REPORT_BYTES: usize = 1 << 20;
const MOST_LISTED: usize = 1_000;
const READS_AT_ONCE: usize = 32;
/// As long as a board that is down stays listed.
const KEPT_FOR: TimeDelta = TimeDelta::days(30);

#[derive(Serialize, Deserialize)]
struct Report {
    name: String,
    backlog: Backlog,
    #[serde(default)]
    last_heard: DateTime<Utc>,
}

/// `GET /v1/time`. It takes no token, so that a node which is cut off from the store can still answer.
pub(super) async fn time(Serving(node): Serving) -> Json<Value> {
    Json(json!({ "time": node.member.bucket().store_time() }))
}

/// `POST /v1/forwarders`.
pub(super) async fn report(Writing(node): Writing, body: Body) -> Result<Json<Value>, ApiError> {
    let (body, _reservation) = receive(&node, Scope::Write, body, MOST_REPORT_BYTES).await?;
    let invalid = |problem: String| ApiError::new(Code::InvalidRequest, problem);
    let report: Report = serde_json::from_slice(&body).map_err(|it| invalid(it.to_string()))?;
    parse_name(&report.name).map_err(invalid)?;
    let bucket = node.member.bucket();
    let key = format!("{FOLDER}/{}", &blake3::hash(report.name.as_bytes()).to_hex()[..32]);
    bucket.put_hint(&key, &Report { last_heard: bucket.store_time(), ..report }).await?;
    Ok(Json(json!({})))
}

/// `GET /v1/forwarders`.
pub(super) async fn list(Serving(node): Serving) -> Result<Json<Value>, ApiError> {
    let bucket = node.member.bucket();
    let mut listed = bucket.list(FOLDER).await?;
    listed.sort_by_key(|it| std::cmp::Reverse(it.last_modified));
    let oldest = bucket.store_time() - KEPT_FOR;
    let kept = listed.partition_point(|it| it.last_modified >= oldest).min(MOST_LISTED);
    bucket.delete(&Vec::from_iter(listed.drain(kept..).map(|it| it.key))).await?;
    let reads = stream::iter(listed).map(|it| async move { bucket.get_hint(&it.key).await });
    let reports: Vec<Option<Report>> = reads.buffered(READS_AT_ONCE).try_collect().await?;
    Ok(Json(json!({ "forwarders": Vec::from_iter(reports.into_iter().flatten()) })))
}
