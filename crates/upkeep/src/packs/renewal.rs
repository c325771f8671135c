//! Making the packs of an earlier [edition](Maker::EDITION) again, so that an old table gains what a new one has.
//!
//! One node does it, one pack at a time: the newest first, and each after those that it is made of. It rests for most of
//! the time, since its shed's writers share its uplink. No data file is touched, and a pack serves until the index has
//! the new one in its place.

use std::collections::BTreeMap;
use std::time::Duration;

use apiary_bucket::{Env, Moment};
use apiary_table::{Snapshot, TableName};
use parking_lot::Mutex;

use super::cache::USABLE_FOR;
use super::making::{Maker, PackKind, Workshop};
use super::sweep::Sweeper;
use super::{Manifest, Member, Pack};

/// A rest is this many times as long as the work before it.
const REST_PER_WORK: u32 = 4;
const REST_AFTER_FAILURE: Duration = Duration::from_secs(60);
/// An open pack that is read whole takes little of the uplink, however long a busy board was over it, and look-ups miss it meanwhile.
const SHORT_REST: Duration = Duration::from_secs(1);

/// When a node may go on with each kind of work that can wait.
#[derive(Debug)]
pub(super) struct Rests<W>(Mutex<BTreeMap<W, Moment>>);

impl<W> Default for Rests<W> {
    fn default() -> Self {
        Rests(Mutex::default())
    }
}

impl<W: Ord> Rests<W> {
    /// What is left of the rest from `work`, if one is under way.
    pub(super) fn left(&self, env: &Env, work: &W) -> Option<Duration> {
        let (mut until, now) = (self.0.lock(), env.now());
        until.retain(|_, until| *until > now);
        until.get(work).map(|&until| until - now)
    }

    /// Begins the rest from `work` that `began` then and has `made` a pack or failed, and says how long it is.
    pub(super) fn begin<M>(
        &self,
        env: &Env,
        (work, began): (W, Moment),
        made: Option<&Pack<M>>,
    ) -> Duration {
        let usual = env.since(began) * REST_PER_WORK;
        let rest = match made {
            None => usual.max(REST_AFTER_FAILURE),
            Some(pack) if pack.is_open() && pack.tail_bytes == [0] => usual.min(SHORT_REST),
            Some(_) => usual,
        };
        self.0.lock().insert(work, env.now() + rest);
        rest
    }
}

#[derive(Debug, Default)]
pub(super) struct Renewer {
    rests: Rests<TableName>,
}

impl Renewer {
    /// Makes the next outdated pack of `row` again, unless it is resting. Says when to come back, if there was any.
    pub(super) async fn renew<K: Maker>(
        &self,
        (workshop, sweeper): (&Workshop<K>, &Sweeper),
        snapshot: &Snapshot,
        row: &mut [Member<K::Manifest>],
    ) -> Option<Duration> {
        let (env, table) = (workshop.bucket.env(), snapshot.name());
        let (top, old) = row.iter_mut().rev().find_map(|member| {
            let Member::Pack(top) = member else { return None };
            let old = top.outdated(K::EDITION).last().copied()?.clone();
            Some((top, old))
        })?;
        if let Some(left) = self.rests.left(env, table) {
            return Some(left);
        }
        let began = env.now();
        let new = workshop.pack_or_warn(snapshot, &old.members, PackKind::Plain).await;
        if let Some(new) = &new {
            **top = top.replacing(&BTreeMap::from([(old.stem.as_str(), new)]));
            // It still holds, so a node whose index is old may yet read it.
            old.stems().for_each(|stem| sweeper.spare(stem, USABLE_FOR));
        }
        Some(self.rests.begin(env, (table.clone(), began), new.as_ref()))
    }
}

impl<M: Manifest> Pack<M> {
    /// What is below a closed pack is not at hand, and an open one is soon replaced anyway.
    pub(super) fn can_be_renewed(&self) -> bool {
        self.closed_height.is_none() && !self.is_open()
    }

    /// The packs at or below this one that are from before `edition`. Each comes before its members, which are in order of time.
    pub(super) fn outdated(&self, edition: u32) -> Vec<&Pack<M>> {
        let own = (self.can_be_renewed() && self.edition < edition).then_some(self);
        own.into_iter().chain(self.packs().flat_map(|it| it.outdated(edition))).collect()
    }
}
