//! `POST` and `DELETE /v1/unsettled/{hash}/{id}`: the ids of the console's changes whose outcomes nobody has been shown.
//!
//! A browser keeps each node's storage apart. So these are in the bucket, where any node's page finds them.

use apiary_bucket::is_hex;
use axum::Json;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use axum::http::StatusCode;
use chrono::TimeDelta;
use serde::{Deserialize, Serialize};

use super::Writing;
use super::error::{ApiError, Code};

const FOLDER: &str = "hints/_swarm/unsettled";
const HASH_DIGITS: usize = 64;
const MOST_ID_BYTES: usize = 64;
/// For as long as an id is sure to have its statement applied only once.
const KEPT_FOR: TimeDelta = TimeDelta::days(1);

type Names = Result<Path<(String, String)>, PathRejection>;

#[derive(Serialize, Deserialize)]
pub(super) struct Change {
    id: String,
    /// When it was first sent.
    at_ms: i64,
}

/// Answers with the unsettled change that has this hash, which is this one unless there was another.
pub(super) async fn begin(Writing(node): Writing, names: Names) -> Result<Json<Change>, ApiError> {
    let ((key, id), bucket) = (read(names)?, node.member.bucket());
    let (earlier, listed) = tokio::try_join!(bucket.get_hint(&key), bucket.list(FOLDER))?;
    if let Some(earlier) = earlier {
        return Ok(Json(earlier));
    }
    let now = bucket.store_time();
    let is_ours = |key: &str| key.rsplit('/').next().is_some_and(|it| is_hex(it, HASH_DIGITS));
    let old = listed.into_iter().filter(|it| is_ours(&it.key) && it.last_modified < now - KEPT_FOR);
    bucket.delete(&Vec::from_iter(old.map(|it| it.key))).await?;
    let change = Change { id, at_ms: now.timestamp_millis() };
    bucket.put_hint(&key, &change).await?;
    Ok(Json(change))
}

/// Forgets the change, unless another with its hash has begun since.
pub(super) async fn settle(Writing(node): Writing, names: Names) -> Result<StatusCode, ApiError> {
    let ((key, id), bucket) = (read(names)?, node.member.bucket());
    if bucket.get_hint::<Change>(&key).await?.is_some_and(|it| it.id == id) {
        bucket.delete(&[key]).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// The key of the change in the bucket, and its id.
fn read(names: Names) -> Result<(String, String), ApiError> {
    let Path((hash, id)) = names.map_err(|problem| ApiError::new(Code::InvalidRequest, problem))?;
    if !is_hex(&hash, HASH_DIGITS) || id.len() > MOST_ID_BYTES {
        let rule = format!(
            "the hash must be {HASH_DIGITS} lower-case hex digits, and the id have up to {MOST_ID_BYTES} bytes"
        );
        return Err(ApiError::new(Code::InvalidRequest, rule));
    }
    Ok((format!("{FOLDER}/{hash}"), id))
}
