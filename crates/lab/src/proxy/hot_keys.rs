//! Lets reads of a hot key share one request to its shard.
//!
//! Sharding cannot spread one key, and a small shard serves fewer reads a second than S3 allows a
//! prefix. A read shares only a request that was sent after the read arrived, so it still sees every
//! write that had been acknowledged. The boards' links and counts lie before this, and are unchanged.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Instant;

use anyhow::Result;
use axum::body::{Body, to_bytes};
use bytes::Bytes;
use hyper::header::{HeaderValue, RANGE};
use hyper::{Method, Request, Response, Uri};

/// What reads must have in common to get the same reply.
type Read = (Method, Uri, Option<HeaderValue>);
/// The last reply that was kept, and when its request was sent. It is locked while a request is under way.
type Latest = tokio::sync::Mutex<Option<(Instant, Response<Bytes>)>>;

#[derive(Debug, Default)]
pub(super) struct HotKeys(parking_lot::Mutex<HashMap<Read, Weak<Latest>>>);

impl HotKeys {
    /// Answers `request` by `send`, or by the reply to the same read.
    pub(super) async fn share<F: Future<Output = Result<Response<Body>>>>(
        &self,
        request: Request<Bytes>,
        send: impl FnOnce(Request<Bytes>) -> F,
    ) -> Result<Response<Body>> {
        let is_conditional = request.headers().keys().any(|name| name.as_str().starts_with("if-"));
        if is_conditional || !request.method().is_safe() {
            return send(request).await;
        }
        let (arrived, queue) = (Instant::now(), self.queue_of(&request));
        let mut latest = queue.lock().await;
        if let Some((_, reply)) = latest.as_ref().filter(|(sent, _)| *sent > arrived) {
            return Ok(reply.clone().map(Body::from));
        }
        let (sent, is_alone) = (Instant::now(), Arc::strong_count(&queue) == 1);
        let reply = send(request).await?;
        if is_alone {
            return Ok(reply);
        }
        let (head, body) = reply.into_parts();
        let reply = Response::from_parts(head, to_bytes(body, usize::MAX).await?);
        *latest = Some((sent, reply.clone()));
        Ok(reply.map(Body::from))
    }

    fn queue_of(&self, request: &Request<Bytes>) -> Arc<Latest> {
        let range = request.headers().get(RANGE).cloned();
        let mut queues = self.0.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        let known = queues.entry((request.method().clone(), request.uri().clone(), range));
        let known = known.or_default();
        let queue = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&queue);
        queue
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering};
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn reads_share_only_a_request_that_is_sent_after_they_arrive() {
        let (hot_keys, requests) = (HotKeys::default(), AtomicU8::new(0));
        let ask = async |(method, key)| {
            let request = Request::builder().method(method).uri(key).body(Bytes::new()).unwrap();
            let reply = hot_keys.share(request, async |_| {
                let number = requests.fetch_add(1, Ordering::Relaxed);
                tokio::time::sleep(Duration::from_millis(200)).await;
                Ok(Response::new(vec![number].into()))
            });
            to_bytes(reply.await.unwrap().into_body(), 1).await.unwrap()[0]
        };
        tokio::time::pause();
        let asked = [("GET", "/a"), ("PUT", "/a"), ("GET", "/b"), ("GET", "/a"), ("GET", "/a")];
        assert_eq!(join_all(asked.map(ask)).await, [0, 1, 2, 3, 3]);
    }
}
