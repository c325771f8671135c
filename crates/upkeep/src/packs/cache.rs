//! The indexes of packs that a node has read, and when it reads them again.
//!
//! A query asks for the [open packs](super::open) of each table, and the index is read only if those go with another. An old
//! index costs only time. So a query never waits for more than [the newest part](super::stored) of a large one that is in use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Task};
use apiary_table::{Fold, Result, Snapshot, TableName};
use futures::future::join_all;
use parking_lot::Mutex;

use super::closed::read_fold;
use super::open::OpenPacks;
use super::stored::{NEWS_BYTES, Stored};
use super::{Index, Indexes, Manifest, Member, OpenObject, Pace, Pack, folder, stem_of};

pub(super) const FRESH_FOR: Duration = Duration::from_secs(10);
/// A large index is read again in the background, unless it was last known to be the present one this long ago.
pub(super) const USABLE_FOR: Duration = Duration::from_secs(60 * 60);
/// Any name in a query gets an entry, even if it has no table. Beyond this many, one makes way for each that comes.
const MOST_TABLES: usize = 1024;

/// The indexes that this node has read.
#[derive(Debug)]
pub struct Packs<M> {
    bucket: Bucket,
    pace: Pace,
    tables: Mutex<BTreeMap<TableName, Arc<Entry<M>>>>,
}

#[derive(Debug)]
struct Entry<M> {
    known: Arc<Mutex<Known<M>>>,
    /// Queries that come together share one reading, and leave here what goes on in the background.
    turn: tokio::sync::Mutex<Option<Task<()>>>,
}

#[derive(Debug)]
struct Known<M> {
    stored: Stored<M>,
    open: Option<OpenPacks<M>>,
    /// The stems of those open packs that could not be read.
    lost: BTreeSet<String>,
    /// Both together.
    index: Arc<Index<M>>,
    checked_at: Option<Moment>,
    /// Whether the table had too few files for a pack, when it was last queried.
    is_needless: bool,
    /// Read once a query has needed it.
    fold: Option<Arc<Fold>>,
}

impl<M: Manifest> Known<M> {
    fn new() -> Known<M> {
        let (stored, open, lost, index, checked_at, is_needless, fold) = Default::default();
        Known { stored, open, lost, index, checked_at, is_needless, fold }
    }

    fn put_together(&mut self) {
        let open = self.open.as_ref();
        self.lost.retain(|stem| open.is_some_and(|it| it.has(stem)));
        let index = match open.filter(|it| it.packs().next().is_some()) {
            Some(open) => Arc::new(open.on_top_of(&self.stored, &self.lost)),
            None => Arc::clone(&self.stored.index),
        };
        // What has been worked out from an index goes by its address.
        if !index.is_same_as(&self.index) {
            self.index = index;
        }
    }
}

impl<M> Index<M> {
    /// Whether it has the same open packs as `other`, and shares all the rest with it.
    fn is_same_as(&self, other: &Index<M>) -> bool {
        fn are_same<M>(a: &Pack<M>, b: &Pack<M>) -> bool {
            let have_same_members = || {
                a.members.len() == b.members.len()
                    && a.members.iter().zip(&*b.members).all(|pair| match pair {
                        (Member::File(a), Member::File(b)) => a == b,
                        (Member::Pack(a), Member::Pack(b)) => are_same(a, b),
                        _ => false,
                    })
            };
            a.stem == b.stem && (Arc::ptr_eq(&a.members, &b.members) || have_same_members())
        }
        self.0.len() == other.0.len() && self.0.iter().zip(&other.0).all(|(a, b)| are_same(a, b))
    }
}

impl<M: Manifest + 'static> Packs<M> {
    /// For tables that are packed at `pace`.
    pub fn new(bucket: Bucket, pace: Pace) -> Self {
        Packs { bucket, pace, tables: Mutex::default() }
    }

    fn entry(&self, table: &TableName) -> Arc<Entry<M>> {
        let mut tables = self.tables.lock();
        if tables.len() >= MOST_TABLES && !tables.contains_key(table) {
            // A large index goes last, since it costs the most to read again.
            let worth = |known: &Known<M>| (known.stored.is_large, known.checked_at);
            let first = tables.iter().min_by_key(|(_, it)| worth(&it.known.lock()));
            first.map(|(name, _)| name.clone()).and_then(|name| tables.remove(&name));
        }
        let new = || Entry { known: Arc::new(Mutex::new(Known::new())), turn: None.into() };
        Arc::clone(tables.entry(table.clone()).or_insert_with(|| Arc::new(new())))
    }

    /// Reads those that are unknown or stale. A query does this while it waits for the ledger.
    pub async fn refresh(&self, tables: impl Iterator<Item = &TableName>) {
        join_all(tables.map(|table| self.refresh_with(table, None))).await;
    }

    /// The same for one table, whose open packs a [courier](super::Courier) may have `given`.
    pub async fn refresh_with(&self, table: &TableName, given: Option<OpenObject>) {
        self.refresh_one(table, &self.entry(table), given).await.ok();
    }

    async fn refresh_one(
        &self,
        table: &TableName,
        entry: &Entry<M>,
        given: Option<OpenObject>,
    ) -> apiary_bucket::Result<()> {
        let (bucket, env) = (&self.bucket, self.bucket.env());
        let mut in_background = entry.turn.lock().await;
        let (earlier, had_open, age) = {
            let known = entry.known.lock();
            let age = known.checked_at.map_or(Duration::MAX, |at| env.since(at));
            if known.is_needless || age <= FRESH_FOR {
                return Ok(());
            }
            (known.stored.clone(), known.open.is_some(), age)
        };
        let may_lag = earlier.is_large && age < USABLE_FOR;
        let read_open = OpenPacks::given_or_read(given, bucket, table);
        // Whoever writes an index writes the open packs too, unless it is of an earlier build.
        let (open, stored) = if age == Duration::MAX && !had_open {
            let (open, stored) = futures::try_join!(read_open, earlier.read_again(bucket, table))?;
            (open, Some(stored))
        } else {
            let open = read_open.await?;
            let stored = match &open {
                Some(open) if open.goes_with(&earlier) => Some(earlier.clone()),
                None if !had_open && earlier.index.0.is_empty() => Some(earlier.clone()),
                Some(_)
                    if earlier.is_large
                        && let Ok(stored) =
                            earlier.read_start(bucket, table, NEWS_BYTES).await? =>
                {
                    Some(stored)
                }
                _ if may_lag => None,
                _ => Some(earlier.read_again(bucket, table).await?),
            };
            (open, stored)
        };
        let mut known = entry.known.lock();
        (known.open, known.checked_at) = (open, Some(env.now()));
        match stored {
            Some(stored) => (known.stored, *in_background) = (stored, None),
            None if in_background.as_ref().is_some_and(|it| !it.is_finished()) => {}
            None => {
                let (bucket, table, known) = (bucket.clone(), table.clone(), entry.known.clone());
                *in_background = Some(env.spawn(async move {
                    if let Ok(stored) = earlier.read_again(&bucket, &table).await {
                        let mut known = known.lock();
                        known.stored = stored;
                        known.put_together();
                    }
                }));
            }
        }
        known.put_together();
        Ok(())
    }

    /// The index of each of `snapshots` that is large enough to have one, with its open packs on top.
    pub async fn of(&self, snapshots: Vec<&Snapshot>) -> Indexes<M> {
        let indexes = snapshots.into_iter().map(|snapshot| async move {
            let (table, is_needless) = (snapshot.name(), snapshot.files().len() < self.pace.fan_in);
            let entry = self.entry(table);
            let is_unknown = {
                let mut known = entry.known.lock();
                // One that was needless has not been kept fresh.
                if std::mem::replace(&mut known.is_needless, is_needless) {
                    known.checked_at = None;
                }
                known.checked_at.is_none()
            };
            if is_unknown {
                self.refresh_one(table, &entry, None).await.ok();
            }
            // The open packs that were read long ago may have been deleted since.
            let (known, env) = (entry.known.lock(), self.bucket.env());
            let is_recent = known.checked_at.is_some_and(|at| env.since(at) <= self.pace.grace);
            let index = if is_recent { &known.index } else { &known.stored.index };
            (!is_needless).then(|| (table.clone(), Arc::clone(index)))
        });
        join_all(indexes).await.into_iter().flatten().collect()
    }

    /// A fold for the closed packs of `index` and what it makes of `snapshot`, if the table has one that applies to that.
    pub async fn fold(
        &self,
        snapshot: &Snapshot,
        index: &Index<M>,
    ) -> Result<Option<(Arc<Fold>, Snapshot)>> {
        let (bucket, table) = (&self.bucket, snapshot.name());
        let entry = self.entry(table);
        let kept = entry.known.lock().fold.clone();
        if let Some(fold) = kept.filter(|fold| index.agrees_with(fold))
            && let Some(folded) = snapshot.folded(&fold).await?
        {
            return Ok(Some((fold, folded)));
        }
        let Some(fold) = read_fold(bucket, table).await?.map(Arc::new) else { return Ok(None) };
        entry.known.lock().fold = Some(Arc::clone(&fold));
        Ok(snapshot.folded(&fold).await?.map(|folded| (fold, folded)))
    }

    /// The `closed` pack with all that is below it, unless that is lost or damaged.
    pub async fn open(&self, closed: &Pack<M>) -> Result<Option<Pack<M>>> {
        closed.open(&self.bucket).await
    }

    /// Does without the pack whose part `key` could not be read, and has it made again.
    pub async fn discard(&self, key: &str) {
        for (table, entry) in self.tables.lock().iter() {
            if !key.strip_prefix(&folder(table)).is_some_and(|rest| rest.starts_with('/')) {
                continue;
            }
            let (mut known, stem) = (entry.known.lock(), stem_of(key).unwrap_or_default());
            // Its neighbours may well have shared its fate, so the query that has failed does without them too.
            if known.open.as_ref().is_some_and(|it| it.has(stem)) {
                known.lost.insert(stem.to_owned());
                known.index = Arc::clone(&known.stored.index);
            } else {
                known.index = Arc::default();
            }
            known.checked_at = Some(self.bucket.env().now());
        }
        if let Err(error) = self.bucket.delete(&[key.to_owned()]).await {
            tracing::debug!(%error, "cannot delete a damaged pack");
        }
    }
}
