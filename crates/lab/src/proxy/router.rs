//! One S3 endpoint for a bucket that is sharded by key over several real stores.
//!
//! A request for one key goes untouched to that key's shard, so the real store still checks its
//! signature and decides its condition; only reads of [`HotKeys`] may share a request. A listing or
//! a batch delete concerns many shards. The router makes those requests itself, with the lab's keys,
//! and puts the answers together.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::body::{Body, to_bytes};
use axum::serve::ListenerExt;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use hyper::header::CONTENT_TYPE;
use hyper::{Method, Request, Response, StatusCode};
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ObjectStore, RetryConfig};
use quick_xml::escape::escape;
use tokio::net::TcpListener;

use super::hot_keys::HotKeys;
use super::journey::s3_error;
use super::listing::{Entry, PageQuery};
use super::request::{Operation, Verb};
use super::upstream::{Relay, listed};
use crate::rig::s3_client;

/// A shard is asked for twice its even share of a page and so many keys more, which seldom falls short.
const SPARE_KEYS: usize = 16;

/// The shards of one bucket. Every router of that bucket must be given them in the same order.
#[derive(Debug)]
pub struct Router {
    shards: Vec<(Relay, AmazonS3)>,
    hot_keys: HotKeys,
}

impl Router {
    /// Each of `addresses` is the `HOST:PORT` of a store that has the lab's bucket and keys.
    pub fn new(addresses: &[String]) -> Result<Router> {
        ensure!(!addresses.is_empty(), "a bucket needs at least one shard");
        let shard = |address: &String| {
            let once = RetryConfig { max_retries: 0, ..RetryConfig::default() };
            let client = s3_client(&format!("http://{address}")).with_retry(once).build()?;
            Ok((Relay::to(address.clone()), client))
        };
        let shards = addresses.iter().map(shard).collect::<Result<_>>()?;
        Ok(Router { shards, hot_keys: HotKeys::default() })
    }

    /// Serves until it is dropped.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) -> Result<()> {
        let answer = async move |request: Request<Body>| {
            let (head, body) = request.into_parts();
            let send = async {
                self.send(Request::from_parts(head, to_bytes(body, usize::MAX).await?)).await
            };
            send.await.unwrap_or_else(|error| {
                eprintln!("a shard failed: {error:#}");
                s3_error(StatusCode::BAD_GATEWAY, "InternalError")
            })
        };
        let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
        Ok(axum::serve(listener, axum::Router::new().fallback(answer)).await?)
    }

    pub(super) async fn send(&self, request: Request<Bytes>) -> Result<Response<Body>> {
        let (head, body) = request.into_parts();
        let operation = Operation::decode(&head, &body);
        let xml = match operation.verb {
            Verb::List => self.list(&PageQuery::of(&operation.query)).await?,
            Verb::Delete if head.method == Method::POST => self.delete(&operation.keys).await?,
            // The source of a copy may be on another shard. No node copies.
            _ if head.headers.contains_key("x-amz-copy-source") => {
                return Ok(s3_error(StatusCode::NOT_IMPLEMENTED, "NotImplemented"));
            }
            _ => {
                let (relay, _) = &self.shards[self.shard_of(&operation.keys[0])];
                let request = Request::from_parts(head, body);
                return self.hot_keys.share(request, |it| relay.send(it)).await;
            }
        };
        Ok(Response::builder().header(CONTENT_TYPE, "application/xml").body(xml.into())?)
    }

    fn shard_of(&self, key: &str) -> usize {
        let [a, b, c, d, ..] = *blake3::hash(key.as_bytes()).as_bytes();
        u32::from_le_bytes([a, b, c, d]) as usize % self.shards.len()
    }

    async fn list(&self, query: &PageQuery<'_>) -> Result<String> {
        let given = |text: &str| (!text.is_empty()).then(|| text.to_owned());
        let options = PaginatedListOptions {
            offset: given(query.after),
            delimiter: given(query.delimiter).map(Into::into),
            max_keys: Some(2 * query.limit / self.shards.len() + SPARE_KEYS),
            ..PaginatedListOptions::default()
        };
        let prefix = given(query.prefix);
        let shards = self.shards.iter();
        let pages =
            shards.map(|(_, shard)| shard.list_paginated(prefix.as_deref(), options.clone()));

        // A shard that has more to list has told nothing of the names after its last.
        let (mut names, mut last_told) = (BTreeMap::new(), Vec::new());
        for page in try_join_all(pages).await? {
            let directories = page.result.common_prefixes.iter();
            let directories = directories.map(|it| (format!("{it}{}", query.delimiter), None));
            let objects = page.result.objects.into_iter();
            let objects = objects.map(|it| (it.location.to_string(), Some(listed(it))));
            let told = BTreeMap::from_iter(directories.chain(objects));
            last_told.extend(page.page_token.and(told.keys().next_back().cloned()));
            names.extend(told);
        }
        let whole_to = last_told.into_iter().min();
        let is_known = |name: &String| whole_to.as_ref().is_none_or(|last| name <= last);
        let known = names.iter().filter(|(name, _)| name.as_str() > query.after && is_known(name));
        let entries = known.map(|(name, object)| match object {
            Some(object) => Entry::Object(name, object),
            None => Entry::Directory(name),
        });
        Ok(query.answer(entries, whole_to.is_some()))
    }

    async fn delete(&self, keys: &[String]) -> Result<String> {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for key in keys {
            by_shard.entry(self.shard_of(key)).or_default().push(Ok(Path::parse(key)?));
        }
        let deletes = by_shard.into_iter().map(|(shard, paths)| {
            self.shards[shard].1.delete_stream(stream::iter(paths).boxed()).try_collect::<Vec<_>>()
        });
        try_join_all(deletes).await?;
        let deleted =
            keys.iter().map(|key| format!("<Deleted><Key>{}</Key></Deleted>", escape(key)));
        Ok(format!("<DeleteResult>{}</DeleteResult>", String::from_iter(deleted)))
    }
}
