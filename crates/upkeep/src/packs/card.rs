//! A copy of a large index on the node's own disk, so that after a restart it reads only what has changed.
//!
//! The copy is never taken for the present index. It only tells what some packs are, and that is true for ever.

use std::fmt::Debug;
use std::sync::Arc;

use apiary_bucket::{Env, Task};
use apiary_table::TableName;
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use super::stored::{NEWS_BYTES, Stored};
use super::{Manifest, index_key};

/// A copy is written again once this much has been fetched since, so that one request is as a rule enough to catch up.
const MOST_LAG_BYTES: u64 = 4 * NEWS_BYTES;

/// A disk that may lose or garble anything.
#[async_trait]
pub trait Card: Debug + Send + Sync {
    /// What was last written for `key`. It gives up if the disk is stalled.
    async fn read(&self, key: &str) -> Option<Bytes>;

    /// Replaces that, however long it takes.
    async fn write(&self, key: &str, bytes: Bytes);

    /// Notes that it is still wanted.
    fn note_use(&self, key: &str);
}

/// The copy of one table's index.
#[derive(Debug)]
pub(super) struct CopyOnCard {
    card: Option<Arc<dyn Card>>,
    env: Env,
    key: String,
    /// If there is a copy, the [`Stored::fetched_bytes`] of its index, and whatever is writing it.
    last: Mutex<Option<(u64, Option<Task<()>>)>>,
}

impl CopyOnCard {
    pub(super) fn new(card: Option<Arc<dyn Card>>, env: &Env, table: &TableName) -> CopyOnCard {
        CopyOnCard { card, env: env.clone(), key: index_key(table), last: Mutex::default() }
    }

    /// The index that an earlier process left.
    pub(super) async fn read<M: Manifest>(&self) -> Option<Stored<M>> {
        let object = self.card.as_ref()?.read(&self.key).await?;
        let stored = Stored::decode(&self.env, object).await?;
        *self.last.lock() = Some((stored.fetched_bytes, None));
        Some(stored)
    }

    /// Has `stored` written in the background, if it is large and the copy is far behind it.
    pub(super) fn keep<M: Manifest>(&self, stored: &Stored<M>) {
        let Some(card) = self.card.as_ref().filter(|_| stored.is_large) else { return };
        let mut last = self.last.lock();
        let will_do = last.as_ref().is_some_and(|(fetched_bytes, writing)| {
            stored.fetched_bytes.abs_diff(*fetched_bytes) < MOST_LAG_BYTES
                || writing.as_ref().is_some_and(|it| !it.is_finished())
        });
        if will_do {
            return card.note_use(&self.key);
        }
        let (card, env, key) = (Arc::clone(card), self.env.clone(), self.key.clone());
        let index = Arc::clone(&stored.index);
        let writing = self.env.spawn(async move {
            card.write(&key, env.compute_in_background(move || index.encode()).await).await;
            card.note_use(&key);
        });
        *last = Some((stored.fetched_bytes, Some(writing)));
    }
}
