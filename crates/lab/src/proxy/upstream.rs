//! The real store behind the proxy, and the proxy's catalogue of what is in it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use axum::body::{Body, to_bytes};
use bytes::Bytes;
use chrono::Utc;
use futures::future::ok;
use futures::{StreamExt, TryStreamExt};
use hyper::body::Body as _;
use hyper::header::{CONNECTION, CONTENT_LENGTH, ETAG, TRANSFER_ENCODING};
use hyper::{HeaderMap, Method, Request, Response};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::RwLock;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::listing::{Catalogue, Listed};
use super::profile::Profile;
use super::request::{Operation, Verb};
use super::router::Router;

/// Requests wait out their latency without a connection to the store, so a few serve all nodes.
const STORE_CONNECTIONS: usize = 256;

/// An object of this size is passed on as it comes, and not gathered first.
const STREAMED_BYTES: u64 = 256 * 1024;

/// Where the real store is.
pub struct Target {
    /// Its address.
    pub address: SocketAddr,
    /// The router that serves there, if it is in this process. Calling it saves a connection's work.
    pub router: Option<Arc<Router>>,
    /// The bucket whose listings can be made stale.
    pub bucket: String,
    /// The cluster's prefix within the bucket, which is left off the keys that the proxy reports.
    pub prefix: String,
    /// A client of the whole bucket that does not go through the proxy.
    pub store: Arc<dyn ObjectStore>,
}

pub(super) struct Upstream {
    pub(super) target: Target,
    relay: Relay,
    connections: Semaphore,
    catalogue: RwLock<Catalogue>,
    has_listed_all: AtomicBool,
    started: Instant,
}

impl Upstream {
    pub(super) fn new(target: Target) -> Upstream {
        Upstream {
            relay: Relay::to(target.address.to_string()),
            target,
            connections: Semaphore::new(STORE_CONNECTIONS),
            catalogue: RwLock::default(),
            has_listed_all: AtomicBool::default(),
            started: Instant::now(),
        }
    }

    pub(super) fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// Enters the objects that were written without the proxy, for stale listings to show. Jobs are listed only the
    /// first time: a long run has millions of their objects, and only nodes write them.
    pub(super) async fn adopt_existing_objects(&self) -> Result<()> {
        let Target { store, prefix, .. } = &self.target;
        let mut objects = store.list(None);
        if self.has_listed_all.load(Relaxed) {
            let (jobs, past_jobs) = (format!("{prefix}/jobs/"), format!("{prefix}/jobs0").into());
            let before = objects.try_take_while(move |it| ok(it.location.as_ref() < jobs.as_str()));
            objects = before.chain(store.list_with_offset(None, &past_jobs)).boxed();
        }
        while let Some(object) = objects.try_next().await? {
            self.catalogue.write().adopt(object.location.to_string(), listed(object));
        }
        self.has_listed_all.store(true, Relaxed);
        Ok(())
    }

    pub(super) async fn exchange(
        &self,
        request: Request<Bytes>,
        operation: &Operation,
        profile: &Profile,
    ) -> Result<Response<Body>> {
        let is_whole_object = request.method() == Method::PUT
            && !request.headers().contains_key("x-amz-copy-source")
            && !request.headers().contains_key("x-amz-decoded-content-length");
        let size_bytes = request.body().len() as u64;
        let is_last_step = request.method() == Method::POST;

        // Behind a slow link a streamed reply would keep a connection to the store for long.
        let may_stream = operation.verb == Verb::Get && profile.bandwidth.is_none();
        let mut reply = self.forward(request, may_stream).await?;
        if !reply.status().is_success() || operation.bucket != self.target.bucket {
            return Ok(reply);
        }
        let has = |parameter| operation.query.contains_key(parameter);
        let key = &operation.keys[0];
        match operation.verb {
            Verb::List if has("list-type") && !profile.listing_lag.is_zero() => {
                let then = self.now().saturating_sub(profile.listing_lag);
                let page = self.catalogue.read().page(&operation.query, then);
                reply.headers_mut().insert(CONTENT_LENGTH, page.len().into());
                *reply.body_mut() = page.into();
            }
            // The steps of a multipart upload show in no listing, except for the last.
            _ if has("uploads") || (has("uploadId") && !is_last_step) => {}
            Verb::Put if is_whole_object => {
                let etag = reply.headers().get(ETAG).and_then(|etag| etag.to_str().ok());
                let etag = etag.unwrap_or_default().to_owned();
                self.record(key, Some(Listed { size_bytes, etag, modified: Utc::now() }));
            }
            Verb::Put => {
                let object = self.target.store.head(&Path::parse(key)?).await;
                self.record(key, object.ok().map(listed));
            }
            Verb::Delete => operation.keys.iter().for_each(|key| self.record(key, None)),
            Verb::Get | Verb::Head | Verb::List => {}
        }
        Ok(reply)
    }

    /// Answers a put-if-absent as a store that ignores the condition would.
    pub(super) async fn overwrite(&self, key: &str, body: Bytes) -> Result<Response<Body>> {
        let written = self.target.store.put(&Path::parse(key)?, body.into()).await?;
        Ok(Response::builder()
            .header(ETAG, written.e_tag.unwrap_or_default())
            .body(Body::empty())?)
    }

    fn record(&self, key: &str, state: Option<Listed>) {
        self.catalogue.write().record(key, self.now(), state);
    }

    async fn forward(&self, request: Request<Bytes>, may_stream: bool) -> Result<Response<Body>> {
        let _connection = self.connections.acquire().await?;
        let (head, body) = match &self.target.router {
            Some(router) => router.send(request).await?.into_parts(),
            None => self.relay.send(request).await?.into_parts(),
        };
        let body = match may_stream && body.size_hint().lower() >= STREAMED_BYTES {
            true => body,
            false => to_bytes(body, usize::MAX).await?.into(),
        };
        Ok(Response::from_parts(head, body))
    }
}

/// Passes requests on to one store.
#[derive(Debug)]
pub(super) struct Relay {
    address: String,
    client: Client<HttpConnector, Body>,
}

impl Relay {
    pub(super) fn to(address: String) -> Relay {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Relay { address, client: Client::builder(TokioExecutor::new()).build(connector) }
    }

    /// The path and the headers, `Host` above all, go as they came, so the signature still holds.
    pub(super) async fn send(&self, mut request: Request<Bytes>) -> Result<Response<Body>> {
        let path = request.uri().path_and_query().map_or("/", |path| path.as_str());
        *request.uri_mut() = format!("http://{}{path}", self.address).parse()?;
        remove_hop_headers(request.headers_mut());
        let mut reply = self.client.request(request.map(Body::from)).await?;
        remove_hop_headers(reply.headers_mut());
        Ok(reply.map(Body::new))
    }
}

fn remove_hop_headers(headers: &mut HeaderMap) {
    headers.remove(CONNECTION);
    headers.remove(TRANSFER_ENCODING);
}

pub(super) fn listed(object: ObjectMeta) -> Listed {
    Listed {
        size_bytes: object.size,
        etag: object.e_tag.unwrap_or_default(),
        modified: object.last_modified,
    }
}
