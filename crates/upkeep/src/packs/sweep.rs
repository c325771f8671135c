//! Deleting the parts of packs that nothing names, and noticing those that are named and gone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use apiary_bucket::{Bucket, Moment};
use apiary_table::{Result, TableName};
use parking_lot::Mutex;

use super::closed::{self, Closer};
use super::open::{OpenPacks, open_key};
use super::{Index, Manifest, folder, is_pack_key, receipts, stem_of};

#[derive(Debug)]
pub(super) struct Sweeper {
    bucket: Bucket,
    grace: Duration,
    last: Mutex<BTreeMap<TableName, LastSweep>>,
    /// The stems of packs that have been replaced, and until when some node may yet read each.
    spared: Mutex<BTreeMap<String, Moment>>,
}

#[derive(Debug, Clone, Copy)]
struct LastSweep {
    at: Moment,
    /// Whether the table had no object of a pack then, and has had no pack made or tried since.
    is_still_bare: bool,
}

/// What a sweep has found.
pub(super) struct Swept {
    /// Parts that are named, and gone.
    pub(super) missing: BTreeSet<String>,
    /// Whether a closed pack cannot be opened.
    pub(super) has_lost_members: bool,
    pub(super) may_have_left_garbage: bool,
}

impl Sweeper {
    pub(super) fn new(bucket: Bucket, grace: Duration) -> Sweeper {
        Sweeper { bucket, grace, last: Mutex::default(), spared: Mutex::default() }
    }

    /// Notes that `table` may have objects of packs.
    pub(super) fn note_use(&self, table: &TableName) {
        if let Some(last) = self.last.lock().get_mut(table) {
            last.is_still_bare = false;
        }
    }

    /// Keeps the pack with this `stem`, which nothing names any more, for as long as a node may go by what it `has_read`.
    pub(super) fn spare(&self, stem: &str, has_read: Duration) {
        self.spared.lock().insert(stem.to_owned(), self.bucket.env().now() + has_read + self.grace);
    }

    pub(super) fn is_due(&self, table: &TableName) -> bool {
        self.recent(table).is_none()
    }

    fn recent(&self, table: &TableName) -> Option<LastSweep> {
        let last = self.last.lock().get(table).copied();
        last.filter(|last| self.bucket.env().since(last.at) < self.grace)
    }

    /// Reads the open packs of `table`. If that is due, deletes what neither they nor its `index` name. A query that was
    /// about to read it starts again.
    pub(super) async fn sweep_if_due<M: Manifest>(
        &self,
        table: &TableName,
        index: &Index<M>,
        closer: &Closer,
    ) -> Result<(Swept, Option<OpenPacks<M>>)> {
        let (bucket, env, mut missing) = (&self.bucket, self.bucket.env(), BTreeSet::new());
        let open_unless = async |is_bare: bool| match is_bare && index.0.is_empty() {
            true => Ok(None),
            false => OpenPacks::<M>::read(bucket, table).await,
        };
        if let Some(last) = self.recent(table) {
            let (open, may_have_left_garbage) =
                (open_unless(last.is_still_bare).await?, !last.is_still_bare);
            return Ok((Swept { missing, has_lost_members: false, may_have_left_garbage }, open));
        }
        let listed = bucket.list(&folder(table)).await?.into_iter();
        let listed = listed.map(|it| (it.key, it.last_modified.timestamp_millis()));
        let mut listed = BTreeMap::from_iter(listed.filter(|(key, _)| {
            is_pack_key(key)
                || closed::is_own_key(table, key)
                || *key == open_key(table)
                || receipts::task_and_stem(table, key).is_some()
        }));
        let is_still_bare = listed.is_empty();
        let open = open_unless(is_still_bare).await?;
        let now_ms = bucket.store_time().timestamp_millis();
        let is_old = |time_ms: i64| Duration::from_millis(now_ms.abs_diff(time_ms)) > self.grace;
        let mut keep = |key: String, made_ms: i64| {
            if listed.remove(&key).is_none() && is_old(made_ms) {
                missing.insert(key);
            }
        };
        for pack in index.all().chain(open.iter().flat_map(OpenPacks::packs)) {
            pack.keys().for_each(|key| keep(key, pack.made_ms));
        }
        open.iter().for_each(|_| keep(open_key(table), now_ms));
        let has_lost_members = !closer.for_each_key(table, index, keep).await?;
        let awaited = listed.iter().filter_map(|(key, written_ms)| {
            let age = Duration::from_millis(now_ms.abs_diff(*written_ms));
            let (_, stem) = receipts::task_and_stem(table, key)?;
            (age < self.grace * receipts::GRACES_KEPT).then(|| [key.clone(), stem])
        });
        let awaited = BTreeSet::from_iter(awaited.flatten());
        let garbage = {
            let mut spared = self.spared.lock();
            spared.retain(|_, until| env.now() < *until);
            let old = listed.extract_if(.., |key, written_ms| {
                let is_spared = |stem| spared.contains_key(stem) || awaited.contains(stem);
                is_old(*written_ms)
                    && !awaited.contains(key)
                    && !stem_of(key).is_some_and(is_spared)
            });
            Vec::from_iter(old.map(|(key, _)| key))
        };
        if !garbage.is_empty() {
            bucket.delete(&garbage).await?;
        }
        let mut last = self.last.lock();
        last.retain(|_, last| env.since(last.at) < self.grace);
        last.insert(table.clone(), LastSweep { at: env.now(), is_still_bare });
        Ok((Swept { missing, has_lost_members, may_have_left_garbage: !listed.is_empty() }, open))
    }
}
