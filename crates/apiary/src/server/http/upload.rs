//! Reads a request's body into memory that was set aside for it first.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Env;
use apiary_query::Scope;
use axum::body::{Body, HttpBody};
use axum::http::HeaderMap;
use bytes::Bytes;
use futures::StreamExt;

use super::error::{ApiError, Code};
use crate::media::BROKE_OFF;
use crate::server::Node;
use crate::server::memory::{Memory, Reservation};

/// What a request costs apart from its body, roughly.
const OVERHEAD_BYTES: usize = 16 << 10;
/// An upload holds its memory from its first byte, so it may neither stop nor trickle for long.
const SILENCE_LIMIT: Duration = Duration::from_secs(20);
const SLOWEST_BYTES_PER_SECOND: u32 = 4 << 10;

/// The whole body, if it is at most `most_bytes`.
pub(super) async fn receive(
    node: &Node,
    scope: Scope,
    body: Body,
    most_bytes: usize,
) -> Result<(Bytes, Reservation), ApiError> {
    receive_into(&node.memory, node.env(), scope, body, most_bytes).await
}

/// [`receive`], where there is no node.
pub(super) async fn receive_into(
    memory: &Arc<Memory>,
    env: &Env,
    scope: Scope,
    body: Body,
    most_bytes: usize,
) -> Result<(Bytes, Reservation), ApiError> {
    let too_large = || {
        let message = format!("the body is larger than {} MiB", most_bytes >> 20);
        ApiError::new(Code::TooLarge, message)
    };
    let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    if declared_bytes > most_bytes {
        return Err(too_large());
    }
    let mut reservation = memory.admit(scope, OVERHEAD_BYTES + declared_bytes)?;
    let mut received = Vec::with_capacity(declared_bytes);

    let mut chunks = body.into_data_stream();
    let started = env.now();
    loop {
        let earned = Duration::from_secs(received.len() as u64) / SLOWEST_BYTES_PER_SECOND;
        let patience = SILENCE_LIMIT.min(started + SILENCE_LIMIT + earned - env.now());
        let Some(next) = env.timeout(patience, chunks.next()).await else {
            return Err(ApiError::new(Code::UploadTooSlow, "the body came too slowly"));
        };
        let Some(chunk) = next else {
            return Ok((received.into(), reservation));
        };
        let chunk = chunk.map_err(|error| {
            ApiError::new(Code::InvalidRequest, format!("{BROKE_OFF}: {error}"))
        })?;

        // Only a body that was sent in chunks, with no length declared, can outgrow its buffer.
        let needed_bytes = received.len() + chunk.len();
        if needed_bytes > most_bytes {
            return Err(too_large());
        } else if needed_bytes > received.capacity() {
            let capacity = needed_bytes.next_power_of_two().min(most_bytes);
            reservation.resize(OVERHEAD_BYTES + capacity)?;
            received.reserve_exact(capacity - received.len());
        }
        received.extend_from_slice(&chunk);
    }
}

/// The value of a header that may be given once.
pub(super) fn header<'a>(headers: &'a HeaderMap, name: &str) -> Result<Option<&'a str>, ApiError> {
    let mut values = headers.get_all(name).iter().map(|value| str::from_utf8(value.as_bytes()));
    match (values.next().transpose(), values.next()) {
        (Ok(value), None) => Ok(value),
        _ => Err(ApiError::new(Code::InvalidRequest, format!("give {name} once, in UTF-8"))),
    }
}
