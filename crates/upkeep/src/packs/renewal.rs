//! Making the packs of an earlier [edition](Maker::EDITION) again, so that an old table gains what a new one has.
//!
//! The newest come first, and each after those that it is made of. Only what has changed is made, and the other parts are
//! kept. A node that is alone makes one pack at a time and rests for most of the time, since its shed's writers share its
//! uplink. A swarm makes one height at a time. No data file is touched, and a pack serves until the index has the new one in its place.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use apiary_bucket::{Env, Moment};
use apiary_table::{Snapshot, TableName};
use parking_lot::Mutex;

use super::backlog::{Group, Hands};
use super::cache::USABLE_FOR;
use super::making::Maker;
use super::sweep::Sweeper;
use super::{Manifest, Member, Pack};

/// A rest is this many times as long as the work before it.
const REST_PER_WORK: u32 = 4;
/// The work of a swarm is spread over all its sites, and gives way to queries. It is this many times as long as its rest.
const SHARED_WORK_PER_REST: u32 = 3;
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
        self.take(env, work, rest)
    }

    fn take(&self, env: &Env, work: W, rest: Duration) -> Duration {
        self.0.lock().insert(work, env.now() + rest);
        rest
    }
}

#[derive(Debug, Default)]
pub(super) struct Renewer {
    rests: Rests<TableName>,
}

impl Renewer {
    /// Makes the next outdated packs of `row` again, unless it is resting. Says when to come back, if there were any.
    pub(super) async fn renew<K: Maker>(
        &self,
        (hands, sweeper): (&Hands<'_, K>, &Sweeper),
        snapshot: &Snapshot,
        row: &mut [Member<K::Manifest>],
    ) -> Option<Duration> {
        let (env, table) = (hands.workshop.bucket.env(), snapshot.name());
        let outdated =
            row.iter().filter_map(Member::as_pack).flat_map(|it| it.outdated(K::EDITION));
        let mut due = Vec::from_iter(outdated);
        due.retain(|pack| !pack.packs().any(|it| it.is_outdated(K::EDITION)));
        due.reverse();
        due.first()?;
        if let Some(left) = self.rests.left(env, table) {
            return Some(left);
        }
        match hands.crew.filter(|it| it.has_others()) {
            Some(crew) => {
                // Among many low packs, high ones would be stragglers.
                let mut counts = BTreeMap::<_, usize>::new();
                due.iter().for_each(|it| *counts.entry(it.height()).or_default() += 1);
                let (height, _) = counts.into_iter().rev().max_by_key(|it| it.1)?;
                due.retain(|it| it.height() <= height);
                due.truncate(crew.capacity());
            }
            None => due.truncate(1),
        }
        let groups = Vec::from_iter(due.iter().map(|old| {
            let kept = hands.workshop.maker.kept_of(snapshot, old);
            let kept = kept.map(|manifest| Pack { manifest, ..old.with_members(Vec::new()) });
            Group { members: &old.members[..], kept }
        }));
        let began = env.now();
        let made = hands.make(snapshot, &groups, 1).await;
        drop(groups);

        let mut renewed = Vec::new();
        for (old, new) in due.into_iter().zip(made) {
            let Some(new) = new else { continue };
            // It still holds, so a node whose index is old may yet read it.
            BTreeSet::from_iter(old.stems())
                .into_iter()
                .for_each(|it| sweeper.spare(it, USABLE_FOR));
            renewed.push((old.stem.clone(), Pack { members: old.members.clone(), ..new }));
        }
        let by_old_stem = BTreeMap::from_iter(renewed.iter().map(|it| (it.0.as_str(), &it.1)));
        for member in row {
            if let Member::Pack(top) = member {
                **top = top.replacing(&by_old_stem);
            }
        }
        Some(match renewed.len() {
            0 | 1 => self.rests.begin(env, (table.clone(), began), renewed.first().map(|it| &it.1)),
            _ => self.rests.take(env, table.clone(), env.since(began) / SHARED_WORK_PER_REST),
        })
    }
}

impl<M: Manifest> Pack<M> {
    /// What is below a closed pack is not at hand, and an open one is soon replaced anyway.
    pub(super) fn can_be_renewed(&self) -> bool {
        self.closed_height.is_none() && !self.is_open()
    }

    fn is_outdated(&self, edition: u32) -> bool {
        self.can_be_renewed() && self.edition() < edition
    }

    /// The packs at or below this one that are from before `edition`. Each comes before its members, which are in order of time.
    pub(super) fn outdated(&self, edition: u32) -> Vec<&Pack<M>> {
        let own = self.is_outdated(edition).then_some(self);
        own.into_iter().chain(self.packs().flat_map(|it| it.outdated(edition))).collect()
    }
}
