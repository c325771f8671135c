//! The indexes of packs that a node has read, and when it reads them again.
//!
//! A query asks for the [open packs](super::open) of each table, and the index is read only if those go with another. An old
//! index costs only time. So a query never waits for more than [the newest part](super::stored) of a large one that is in use.
//! After a restart it begins from the copy on the [card](super::card).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Task};
use apiary_table::{Fold, Result, Snapshot, TableName};
use futures::future::join_all;
use parking_lot::Mutex;

use super::card::{Card, CopyOnCard};
use super::closed::read_fold;
use super::open::OpenPacks;
use super::stored::{Start, Stored};
use super::{Index, Indexes, Manifest, Member, OpenObject, Pace, Pack, folder, stem_of};

pub(super) const FRESH_FOR: Duration = Duration::from_secs(10);
/// The same for open packs that have the newest files. Each second brings a few more that they lack.
const BRIEFLY_FRESH_FOR: Duration = Duration::from_secs(3);
/// A large index is read again in the background, unless it was last known to be the present one this long ago.
pub(super) const USABLE_FOR: Duration = Duration::from_secs(60 * 60);
/// Any name in a query gets an entry, even if it has no table. Beyond this many, one makes way for each that comes.
const MOST_TABLES: usize = 1024;

/// The indexes that this node has read.
#[derive(Debug)]
pub struct Packs<M> {
    bucket: Bucket,
    pace: Pace,
    card: Option<Arc<dyn Card>>,
    tables: Mutex<BTreeMap<TableName, Arc<Entry<M>>>>,
}

#[derive(Debug)]
struct Entry<M> {
    known: Arc<Mutex<Known<M>>>,
    /// Queries that come together share one reading, and leave here what goes on in the background.
    turn: tokio::sync::Mutex<Option<Task<()>>>,
    copy: Arc<CopyOnCard>,
}

#[derive(Debug)]
struct Known<M> {
    stored: Stored<M>,
    open: Option<OpenPacks<M>>,
    /// The stems of those open packs that could not be read.
    lost: BTreeSet<String>,
    /// Both together.
    index: Arc<Index<M>>,
    /// Whether that is without the open packs, since a pack has been lost.
    is_shunned: bool,
    checked_at: Option<Moment>,
    /// Whether the table had too few files for a pack, when it was last queried.
    is_needless: bool,
    /// Read once a query has needed it.
    fold: Option<Arc<Fold>>,
}

impl<M: Manifest> Known<M> {
    fn new() -> Known<M> {
        let (stored, open, lost, index, is_shunned, checked_at, is_needless, fold) =
            Default::default();
        Known { stored, open, lost, index, is_shunned, checked_at, is_needless, fold }
    }

    fn follows_writes(&self) -> bool {
        self.open.as_ref().is_some_and(OpenPacks::follow_writes)
    }

    fn put_together(&mut self) {
        self.is_shunned = false;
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

impl<M: Manifest> Packs<M> {
    /// For tables that are packed at `pace`.
    pub fn new(bucket: Bucket, pace: Pace) -> Self {
        Packs { bucket, pace, card: None, tables: Mutex::default() }
    }

    /// Keeps large indexes on `card`.
    #[must_use]
    pub fn with_card(self, card: Option<Arc<dyn Card>>) -> Self {
        Packs { card, ..self }
    }

    fn entry(&self, table: &TableName) -> Arc<Entry<M>> {
        let mut tables = self.tables.lock();
        if tables.len() >= MOST_TABLES && !tables.contains_key(table) {
            // A large index goes last, since it costs the most to read again.
            let worth = |known: &Known<M>| (known.stored.is_large, known.checked_at);
            let first = tables.iter().min_by_key(|(_, it)| worth(&it.known.lock()));
            first.map(|(name, _)| name.clone()).and_then(|name| tables.remove(&name));
        }
        let new = || Entry {
            known: Arc::new(Mutex::new(Known::new())),
            turn: None.into(),
            copy: Arc::new(CopyOnCard::new(self.card.clone(), self.bucket.env(), table)),
        };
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
            let fresh_for = if known.follows_writes() { BRIEFLY_FRESH_FOR } else { FRESH_FOR };
            if known.is_needless || age <= fresh_for {
                return Ok(());
            }
            (known.stored.clone(), known.open.is_some(), age)
        };
        let may_lag = earlier.is_large && age < USABLE_FOR;
        let read_open = OpenPacks::given_or_read(given, bucket, table);
        // Whoever writes an index writes the open packs too, unless it is of an earlier build.
        let (open, stored) = if age == Duration::MAX && !had_open && !earlier.is_large {
            let first = async {
                Ok(match entry.copy.read().await {
                    Some(kept) => (kept, false),
                    None => (Stored::read(bucket, table).await?, true),
                })
            };
            match futures::try_join!(read_open, first)? {
                (open, (stored, true)) => (open, Ok(stored)),
                (open, (kept, false)) => {
                    let stored = self.catch_up(table, &kept, open.as_ref(), false).await?;
                    (open, stored)
                }
            }
        } else {
            let open = read_open.await?;
            let stored = match open.is_none() && !had_open && earlier.index.0.is_empty() {
                true => Ok(earlier.clone()),
                false => self.catch_up(table, &earlier, open.as_ref(), may_lag).await?,
            };
            (open, stored)
        };
        let mut known = entry.known.lock();
        (known.open, known.checked_at) = (open, Some(env.now()));
        match stored {
            Ok(stored) => {
                entry.copy.keep(&stored);
                (known.stored, *in_background) = (stored, None);
            }
            Err(_) if in_background.as_ref().is_some_and(|it| !it.is_finished()) => {}
            Err(start) => {
                // No query waits for this, so it gives way to those and to writes.
                let (bucket, table) = (bucket.bulk(), table.clone());
                let (known, copy) = (entry.known.clone(), entry.copy.clone());
                *in_background = Some(env.spawn(async move {
                    if let Ok(stored) = earlier.read_on(&bucket, &table, start).await {
                        copy.keep(&stored);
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

    /// The index that follows an `earlier` one. If that `may_lag` and lacks much, only the start of the object.
    async fn catch_up(
        &self,
        table: &TableName,
        earlier: &Stored<M>,
        open: Option<&OpenPacks<M>>,
        may_lag: bool,
    ) -> apiary_bucket::Result<std::result::Result<Stored<M>, Start>> {
        let bucket = &self.bucket;
        Ok(match open {
            Some(open) if open.goes_with(earlier) => Ok(earlier.clone()),
            Some(_) if earlier.is_large => match earlier.read_news(bucket, table).await? {
                Err(start) if !may_lag => Ok(earlier.read_on(bucket, table, start).await?),
                outcome => outcome,
            },
            _ if may_lag => Err(Start::default()),
            _ => Ok(earlier.read_again(bucket, table).await?),
        })
    }

    /// The index of each of `snapshots` that is large enough to have one, with its open packs on top.
    pub async fn of(&self, snapshots: Vec<&Snapshot>) -> Indexes<M> {
        self.indexes(snapshots, false).await
    }

    /// The same for a plan that only reads ahead. Its answer would be wrong, since open packs that are newer than a
    /// snapshot are taken to hold for it.
    pub async fn guessed_for(&self, snapshots: Vec<&Snapshot>) -> Indexes<M> {
        self.indexes(snapshots, true).await
    }

    /// Whether most of the newest files of `table` were in an open pack, when that was last read.
    pub fn have_newest_files(&self, table: &TableName) -> bool {
        self.tables.lock().get(table).is_some_and(|it| it.known.lock().follows_writes())
    }

    async fn indexes(&self, snapshots: Vec<&Snapshot>, may_guess: bool) -> Indexes<M> {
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
            let Known { stored, open, lost, index, is_shunned, .. } = &*known;
            let adapted = open.as_ref().filter(|_| is_recent && !is_shunned).and_then(|open| {
                let guessed = may_guess.then(|| open.guessed_for(snapshot, stored)).flatten();
                guessed.or_else(|| open.after_merges(snapshot, stored))
            });
            let index = match adapted {
                Some(open) => Arc::new(open.on_top_of(stored, lost)),
                None => Arc::clone(if is_recent { index } else { &stored.index }),
            };
            (!is_needless).then(|| (table.clone(), index))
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
            (known.is_shunned, known.checked_at) = (true, Some(self.bucket.env().now()));
        }
        if let Err(error) = self.bucket.delete(&[key.to_owned()]).await {
            tracing::debug!(%error, "cannot delete a damaged pack");
        }
    }
}
