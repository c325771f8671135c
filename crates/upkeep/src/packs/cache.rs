//! The indexes of packs that a node has read, and when it reads them again.
//!
//! An old index costs only time, and little of that: it lacks the newest few packs. So a query
//! seldom waits for a large one, although [only its newest part](super::stored) is read again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Task};
use apiary_table::{Fold, Result, Snapshot, TableName};
use futures::future::join_all;
use parking_lot::Mutex;

use super::closed::read_fold;
use super::stored::Stored;
use super::{Index, Indexes, Manifest, Pace, Pack, folder};

const FRESH_FOR: Duration = Duration::from_secs(10);
/// A large index is read again in the background, unless that was last done this long ago.
pub(super) const USABLE_FOR: Duration = Duration::from_secs(60 * 60);
/// Any name in a query gets an entry, even if it has no table. Beyond this many, one makes way for each that comes.
const MOST_TABLES: usize = 1024;

/// The indexes that this node has read.
#[derive(Debug)]
pub struct Packs<M> {
    shared: Arc<Shared<M>>,
    fan_in: usize,
    in_background: Mutex<BTreeMap<TableName, Task<()>>>,
}

#[derive(Debug)]
struct Shared<M> {
    bucket: Bucket,
    known: Mutex<BTreeMap<TableName, Known<M>>>,
}

#[derive(Debug)]
struct Known<M> {
    stored: Stored<M>,
    checked_at: Moment,
    /// Whether the table had too few files for a pack, when it was last queried.
    is_needless: bool,
    /// Read once a query has needed it.
    fold: Option<Arc<Fold>>,
}

impl<M: Manifest + 'static> Packs<M> {
    /// For tables that are packed at `pace`.
    pub fn new(bucket: Bucket, pace: Pace) -> Self {
        let shared = Arc::new(Shared { bucket, known: Mutex::default() });
        Packs { shared, fan_in: pace.fan_in, in_background: Mutex::default() }
    }

    /// Reads those that are unknown or stale. A query does this while it waits for the ledger.
    pub async fn refresh(&self, tables: impl Iterator<Item = &TableName>) {
        join_all(tables.map(|table| self.refresh_one(table))).await;
    }

    async fn refresh_one(&self, table: &TableName) {
        let env = self.shared.bucket.env();
        let (stored, age) = match self.shared.known.lock().get_mut(table) {
            Some(known) if known.is_needless || env.since(known.checked_at) <= FRESH_FOR => return,
            Some(known) => (
                known.stored.clone(),
                env.since(std::mem::replace(&mut known.checked_at, env.now())),
            ),
            None => (Stored::default(), Duration::MAX),
        };
        let may_lag = stored.is_large && age < USABLE_FOR;
        let (shared, name) = (Arc::clone(&self.shared), table.clone());
        let read = async move { drop(shared.read(&name, stored).await) };
        match may_lag {
            true => drop(self.in_background.lock().insert(table.clone(), env.spawn(read))),
            false => read.await,
        }
    }

    /// The index of each of `snapshots` that is large enough to have one.
    pub async fn of(&self, snapshots: Vec<&Snapshot>) -> Indexes<M> {
        let indexes = snapshots.into_iter().map(|snapshot| async move {
            let (table, is_needless) = (snapshot.name(), snapshot.files().len() < self.fan_in);
            // One that was needless has not been kept fresh.
            let known = self.shared.known.lock().get_mut(table).and_then(|known| {
                let was_needless = std::mem::replace(&mut known.is_needless, is_needless);
                (!was_needless).then(|| Arc::clone(&known.stored.index))
            });
            match known {
                _ if is_needless => None,
                Some(index) => Some((table.clone(), index)),
                None => Some((table.clone(), self.shared.read(table, Stored::default()).await)),
            }
        });
        join_all(indexes).await.into_iter().flatten().collect()
    }

    /// A fold for the closed packs of `index` and what it makes of `snapshot`, if the table has one that applies to that.
    pub async fn fold(
        &self,
        snapshot: &Snapshot,
        index: &Index<M>,
    ) -> Result<Option<(Arc<Fold>, Snapshot)>> {
        let (Shared { bucket, known }, table) = (&*self.shared, snapshot.name());
        let kept = known.lock().get(table).and_then(|known| known.fold.clone());
        if let Some(fold) = kept.filter(|fold| index.agrees_with(fold))
            && let Some(folded) = snapshot.folded(&fold).await?
        {
            return Ok(Some((fold, folded)));
        }
        let Some(fold) = read_fold(bucket, table).await?.map(Arc::new) else { return Ok(None) };
        if let Some(known) = known.lock().get_mut(table) {
            known.fold = Some(Arc::clone(&fold));
        }
        Ok(snapshot.folded(&fold).await?.map(|folded| (fold, folded)))
    }

    /// The `closed` pack with all that is below it, unless that is lost or damaged.
    pub async fn open(&self, closed: &Pack<M>) -> Result<Option<Pack<M>>> {
        closed.open(&self.shared.bucket).await
    }

    /// Does without the pack whose part `key` could not be read, and has it made again.
    pub async fn discard(&self, key: &str) {
        let Shared { bucket, known } = &*self.shared;
        for (table, known) in known.lock().iter_mut() {
            if key.strip_prefix(&folder(table)).is_some_and(|rest| rest.starts_with('/')) {
                (known.stored, known.checked_at) = (Stored::default(), bucket.env().now());
            }
        }
        if let Err(error) = bucket.delete(&[key.to_owned()]).await {
            tracing::debug!(%error, "cannot delete a damaged pack");
        }
    }
}

impl<M: Manifest> Shared<M> {
    async fn read(&self, table: &TableName, earlier: Stored<M>) -> Arc<Index<M>> {
        let Ok(stored) = earlier.read_again(&self.bucket, table).await else {
            return Arc::default();
        };
        let (index, checked_at) = (Arc::clone(&stored.index), self.bucket.env().now());
        let mut tables = self.known.lock();
        let fold = tables.get(table).and_then(|known| known.fold.clone());
        let known = Known { stored, checked_at, is_needless: false, fold };
        if tables.len() >= MOST_TABLES && !tables.contains_key(table) {
            // A large index goes last, since it costs the most to read again.
            let first = tables.iter().min_by_key(|(_, it)| (it.stored.is_large, it.checked_at));
            first.map(|(name, _)| name.clone()).and_then(|name| tables.remove(&name));
        }
        tables.insert(table.clone(), known);
        index
    }
}
