//! Reading the description of a table's [open packs](super::open) in one process, for the [cache](super::Packs) of another.
//!
//! A query's first plan waits for it. The node's polls keep a few connections open, and its query worker would have to open one.

use std::collections::BTreeMap;

use apiary_bucket::{Bucket, Moment};
use apiary_table::TableName;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::cache::FRESH_FOR;
use super::open::open_key;

/// What was at the key of a table's open packs a moment ago.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OpenObject(pub(super) Option<Bytes>);

type Read = WeakShared<BoxFuture<'static, Option<OpenObject>>>;

/// Reads each table's as often as a cache would.
#[derive(Debug, Default)]
pub struct Courier {
    recent: Mutex<BTreeMap<TableName, (Moment, Read)>>,
}

impl Courier {
    /// That of `table`, unless it has been read lately or cannot be. Queries that come together share one read.
    pub async fn fetch(&self, bucket: &Bucket, table: &TableName) -> Option<OpenObject> {
        let read = {
            let (mut recent, now) = (self.recent.lock(), bucket.env().now());
            recent.retain(|_, (at, _)| now - *at <= FRESH_FOR);
            match recent.get(table) {
                Some((_, read)) => read.upgrade()?,
                None => {
                    let (bucket, key) = (bucket.urgent(), open_key(table));
                    let read = async move {
                        Some(OpenObject(bucket.get(&key).await.ok()?.map(|it| it.bytes)))
                    };
                    let read = read.boxed().shared();
                    recent.insert(table.clone(), (now, read.downgrade()?));
                    read
                }
            }
        };
        read.await
    }
}
