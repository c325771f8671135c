//! The four things that Apiary needs from a store. Each call is one attempt: retries, hedges and
//! time limits belong to [`Bucket`](crate::Bucket).

mod addresses;
mod dialer;
mod directory;
mod exchange;
mod mounts;
mod replies;
mod s3;
mod signing;
mod tls;

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::StreamExt;
use futures::stream::BoxStream;

pub(crate) use self::directory::Directory;
pub(crate) use self::s3::S3;
use crate::Result;
use crate::connections::{Line, Pool};
use crate::pacing::Upload;

/// The most keys in one page of a listing, or in one deletion.
pub(crate) const PAGE_KEYS: usize = 1_000;

/// An object, or part of one, as read from the store.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Object {
    /// The bytes asked for.
    pub bytes: Bytes,
    /// The size of the whole object.
    pub size_bytes: u64,
    /// When it was written, by the store's clock.
    pub last_modified: DateTime<Utc>,
}

/// A line of a listing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Listed {
    /// The object's key, relative to the bucket's prefix.
    pub key: String,
    /// Its size.
    pub size_bytes: u64,
    /// When it was written, by the store's clock.
    pub last_modified: DateTime<Utc>,
}

/// Which keys to list.
#[derive(Debug, Clone)]
pub(crate) struct Span {
    pub(crate) folder: String,
    pub(crate) after: Option<String>,
    pub(crate) before: Option<String>,
    /// What the previous page gave for asking for this one.
    pub(crate) token: Option<String>,
}

impl Span {
    /// What the keys in the folder begin with.
    pub(crate) fn prefix(&self) -> String {
        if self.folder.is_empty() { String::new() } else { format!("{}/", self.folder) }
    }

    /// Whether `key`, which is in the folder, lies between the bounds.
    pub(crate) fn has(&self, key: &str) -> bool {
        self.after.as_deref().is_none_or(|after| key > after)
            && self.before.as_deref().is_none_or(|before| key < before)
    }
}

/// Some keys of a [`Span`], in any order. It may also have keys that lie outside the bounds.
pub(crate) struct Page {
    pub(crate) lines: Vec<Listed>,
    /// `None` on the last page.
    pub(crate) next_token: Option<String>,
}

/// The start of the answer to a GET. Waiting for it is latency; waiting for the body is bandwidth.
pub(crate) struct Download {
    pub(crate) size_bytes: u64,
    pub(crate) last_modified: DateTime<Utc>,
    pub(crate) body: BoxStream<'static, Result<Bytes>>,
}

impl From<Object> for Download {
    fn from(Object { bytes, size_bytes, last_modified }: Object) -> Download {
        Download { size_bytes, last_modified, body: futures::stream::iter([Ok(bytes)]).boxed() }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Condition {
    Always,
    IfAbsent,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Written {
    Yes,
    /// The store said "already exists". That may be a rival's write, an earlier attempt of our
    /// own, or a conflict with a request that in the end left nothing there.
    Refused,
    /// Nothing was written, because the key has just been. R2 takes one write a second to a key.
    KeyBusy,
    /// Something said that it was written, and it may not have been the store.
    Unproven,
}

/// A request may be given a `line` from its backend's [`connections`](Backend::connections).
#[async_trait]
pub(crate) trait Backend: Debug + Send + Sync + 'static {
    /// See [`Bucket::address`](crate::Bucket::address).
    fn address(&self) -> String;

    /// Reads `key`, or as much of `range` as lies inside it.
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        line: Option<Line>,
    ) -> Result<Option<Download>>;

    /// Writes all of `upload` or nothing, durably.
    async fn put(
        &self,
        key: &str,
        upload: Upload,
        condition: Condition,
        line: Option<Line>,
    ) -> Result<Written>;

    /// As much of `span` as one request yields.
    async fn list(&self, span: &Span, line: Option<Line>) -> Result<Page>;

    /// Deletes up to [`PAGE_KEYS`] keys, whether or not they exist.
    async fn delete(&self, keys: &[String]) -> Result<()>;

    /// See [`Bucket::tidy`](crate::Bucket::tidy). Only a directory has anything to do.
    async fn tidy(&self, _folder: &str, _age: Duration) -> Result<()> {
        Ok(())
    }

    /// `None` if it has no use for them.
    fn connections(&self) -> Option<&Arc<Pool>> {
        None
    }

    /// See [`Bucket::keep_connections`](crate::Bucket::keep_connections).
    fn keep_connections(&self, count: usize) {
        self.connections().inspect(|pool| pool.keep(count));
    }
}

/// The part of `range` that lies inside an object of `size_bytes`.
pub(crate) fn clamp(range: Option<Range<u64>>, size_bytes: u64) -> Range<u64> {
    let range = range.unwrap_or(0..size_bytes);
    range.start.min(size_bytes)..range.end.max(range.start).min(size_bytes)
}
