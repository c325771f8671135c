//! Deciding which packs to make, and deleting those that no longer hold, as a task of upkeep.
//!
//! Each round makes the lowest packs that are due, and higher ones too if those are only a few leftovers. A backlog is shared with the swarm.
//! It then sees to the [open packs](super::open). While a table has those, [rounds in between](open_rounds) do only that.
//! Two nodes that do this at once overwrite each other's index. The loser's packs are then garbage.

mod open_rounds;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment};
use apiary_swarm::jobs::Runner;
use apiary_table::{DataFile, Snapshot, TableName, Tables};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use self::open_rounds::{BETWEEN_OPEN_ROUNDS, Desk};
use super::aside::{Aside, Work};
use super::backlog::{Group, Hands, UpkeepRunner};
use super::closed::{Closer, Views};
use super::making::{Maker, Workshop};
use super::open::OpenPacks;
use super::renewal::{Renewer, Rests};
use super::stored::Stored;
use super::sweep::{Sweeper, Swept};
use super::{Index, Manifest, Member, Pack};
use crate::crew::Crew;
use crate::{Compactor, Merger, Round, UpkeepTask};

const RETRY: Duration = Duration::from_secs(60);
/// How many graces lie between the sweeps of a table to which nothing happens.
const GRACES_PER_IDLE_SWEEP: u32 = 12;
/// A node that works alone writes the index after this many, so that it loses little if it dies.
const PACKS_PER_ROUND: usize = 8;

/// How eagerly packs are made and deleted. No answer depends on it.
#[derive(Debug, Clone, Copy)]
pub struct Pace {
    /// How many files make a pack, and how many packs a larger one.
    pub fan_in: usize,
    /// How old each file of a pack must be. While they are being cut and merged, it would not hold for long.
    pub rest: Duration,
    /// How long a pack outlives its place in the index, and how long a listing may fail to show it.
    pub grace: Duration,
    /// A high pack is made in [pieces](super::Piece), each from about this much. That takes a board half a minute.
    pub piece_bytes: u64,
}

impl Default for Pace {
    fn default() -> Pace {
        let [rest, grace] = [5, 300].map(Duration::from_secs);
        Pace { fan_in: 8, rest, grace, piece_bytes: 48 << 20 }
    }
}

/// Merges the summaries of a table's settled files, so that long ranges take few requests.
#[derive(Debug)]
pub struct Packer<K: Maker> {
    workshop: Arc<Workshop<K>>,
    /// `None` if this node works alone, and knows nothing of compaction.
    compaction: Option<(Crew, Merger)>,
    pace: Pace,
    sweeper: Sweeper,
    closer: Closer,
    renewer: Renewer,
    /// From making open packs.
    rests: Rests<Work>,
    aside: Aside<K::Manifest>,
    large_indexes: Mutex<BTreeMap<TableName, KeptIndex<K::Manifest>>>,
    desks: Mutex<BTreeMap<TableName, DeskUntil<K::Manifest>>>,
}

/// With when the next full round is due.
type DeskUntil<M> = (Desk<M>, Moment);

#[derive(Debug, Clone)]
struct KeptIndex<M> {
    stored: Stored<M>,
    read_whole_at: Moment,
}

impl<K: Maker> UpkeepTask for Packer<K> {
    fn name(&self) -> &'static str {
        "packing summaries"
    }

    fn tend<'a>(&'a self, table: &'a TableName) -> BoxFuture<'a, apiary_table::Result<Round>> {
        Box::pin(async move {
            let snapshot = match self.workshop.tables.followed_snapshot(table).await {
                Err(apiary_table::Error::NotFound(_)) => None,
                snapshot => Some(snapshot?),
            };
            let now = self.workshop.bucket.env().now();
            self.desks.lock().retain(|_, (_, until)| now < *until);
            let desk = self.desks.lock().remove(table);
            // Thousands of tables may be waiting for their index, and should take little memory meanwhile.
            match snapshot.as_ref().zip(desk) {
                Some((snapshot, desk)) if desk.0.holds_for(snapshot) => {
                    Box::pin(self.open_round(snapshot, desk)).await
                }
                _ => self.full_round(table, snapshot).await,
            }
        })
    }
}

impl<K: Maker> Packer<K> {
    /// Has `maker` make the packs.
    pub fn new(tables: Tables, bucket: Bucket, maker: K, pace: Pace) -> Self {
        Packer {
            closer: Closer::new(bucket.clone(), maker.recent_files()),
            sweeper: Sweeper::new(bucket.clone(), pace.grace),
            workshop: Arc::new(Workshop { tables, bucket, maker }),
            compaction: None,
            pace,
            renewer: Renewer::default(),
            rests: Rests::default(),
            aside: Aside::default(),
            large_indexes: Mutex::default(),
            desks: Mutex::default(),
        }
    }

    /// The same at another `pace`.
    #[must_use]
    pub fn at(self, pace: Pace) -> Self {
        Packer { sweeper: Sweeper::new(self.workshop.bucket.clone(), pace.grace), pace, ..self }
    }

    /// What runs this node's share of all jobs of upkeep, whether they make packs or are for `merger`.
    pub fn runner(&self, merger: Merger) -> Arc<dyn Runner> {
        Arc::new(UpkeepRunner(self.workshop.clone(), merger))
    }

    /// Shares backlogs with the nodes that help `compactor`, and leaves alone the files that it will replace.
    /// The jobs of those nodes must have the [runner](Packer::runner) of their own packer.
    #[must_use]
    pub fn beside(self, compactor: &Compactor) -> Self {
        Packer { compaction: Some((compactor.crew.clone(), compactor.merger.clone())), ..self }
    }

    /// How many packs could be made of `snapshot` now, or 1 if all have to wait. Those may call for others.
    pub async fn pending(&self, snapshot: &Snapshot) -> apiary_table::Result<usize> {
        let Workshop { bucket, maker, .. } = &*self.workshop;
        let all = snapshot.files().map(|it| &**it);
        if maker.settled_files(snapshot).len() < 2 && maker.tiers(snapshot, all.collect()).len() < 2
        {
            return Ok(0);
        }
        let table = snapshot.name();
        let (stored, open) = futures::try_join!(self.index(table), OpenPacks::read(bucket, table))?;
        let Some(views) = self.closer.views(snapshot, &stored.index).await? else { return Ok(1) };
        let (snapshot, files) = (&views.folded, maker.settled_files(&views.folded));
        let missing = BTreeSet::new();
        let packs = stored.index.sound(snapshot, &missing);
        let outdated: usize = packs.iter().map(|it| it.outdated(K::EDITION).len()).sum();
        let index = Stored::new(Index(packs.clone()), 0);
        let (due, mut is_waiting) = self.due(&views, &self.lined_up(snapshot, &files, packs)).await;
        if !is_waiting {
            let desk = Desk { index, open };
            is_waiting = self.stacking(&views, &desk, &missing).run(false).await.1.is_some();
        }
        Ok(due.len().max(is_waiting.into()) + outdated)
    }

    async fn full_round(
        &self,
        table: &TableName,
        snapshot: Option<Snapshot>,
    ) -> apiary_table::Result<Round> {
        let (bucket, index) = (&self.workshop.bucket, self.index(table).await?);
        let before = Arc::clone(&index.index);
        let sweep = Box::pin(self.sweeper.sweep_if_due(table, &before, &self.closer));
        // Listing the parts of a large table takes half a minute.
        let (swept, open) = match index.is_large && self.sweeper.is_due(table) {
            true => {
                let open = OpenPacks::read(bucket, table).await?;
                let (mut desk, missing) = (Desk { index: index.clone(), open }, BTreeSet::new());
                let rounds = self.with_open_rounds((table, &mut desk), &missing, sweep);
                (Box::pin(rounds).await?.0, desk.open)
            }
            false => sweep.await?,
        };
        let mut desk = Desk { index, open: open.clone() };
        let (after, again) = match &snapshot {
            None => (Index::default(), None),
            // The open packs above one that has ceased to hold are missed by every look-up, so they come first.
            Some(snapshot) if desk.wants_open_rounds() && !desk.holds_for(snapshot) => {
                (Index(before.sound(snapshot, &swept.missing)), Some(Duration::ZERO))
            }
            Some(snapshot) => {
                let update = Box::pin(self.update(snapshot, &before, &swept));
                Box::pin(self.with_open_rounds((table, &mut desk), &swept.missing, update)).await?
            }
        };
        if !before.0.is_empty() || !after.0.is_empty() || again == Some(RETRY) {
            self.sweeper.note_use(table);
        }
        let (has_changed, is_behind) =
            (after != *before, after.all().count() > before.all().count() + 1);
        if has_changed {
            desk.index = Stored::write(bucket, table, after).await?;
        }
        // Making a plain pack may have taken long enough for the youngest files to be replaced.
        let snapshot = match snapshot {
            Some(_) if desk.open != open => {
                Some(self.workshop.tables.snapshot_for_upkeep(table).await?)
            }
            snapshot => snapshot,
        };
        let mut wait = None;
        if let Some(snapshot) = &snapshot
            && let Some(views) = self.closer.views(snapshot, &desk.index.index).await?
        {
            wait = self.restack(&views, &mut desk, &swept.missing, !is_behind).await?;
        } else {
            let bare = OpenPacks::among(&[], &desk.index);
            self.publish(table, &mut desk, bare).await?;
        }

        let Pace { rest, grace, .. } = self.pace;
        // Even a table without packs is swept now and then, since a part or an index may land late.
        let is_tidy = !swept.may_have_left_garbage && !has_changed && desk.open == open;
        let mut if_changed = again.unwrap_or(2 * rest);
        if desk.wants_open_rounds() {
            let until = bucket.env().now() + if_changed.min(2 * rest);
            self.desks.lock().insert(table.clone(), (desk, until));
            if_changed = if_changed.min(BETWEEN_OPEN_ROUNDS);
        }
        let at_latest = again.or((!is_tidy).then_some(grace)).into_iter().chain(wait).min();
        Ok(Round { if_changed, at_latest, routine: Some(grace * GRACES_PER_IDLE_SWEEP) })
    }

    /// The index of `table`. A large one is read whole only now and then, so that damage to it is noticed.
    async fn index(&self, table: &TableName) -> apiary_bucket::Result<Stored<K::Manifest>> {
        let (bucket, env) = (&self.workshop.bucket, self.workshop.bucket.env());
        let kept_for = self.pace.grace * GRACES_PER_IDLE_SWEEP;
        self.large_indexes.lock().retain(|_, it| env.since(it.read_whole_at) < kept_for);
        let kept = self.large_indexes.lock().get(table).cloned();
        let KeptIndex { stored, read_whole_at } =
            kept.unwrap_or(KeptIndex { stored: Stored::default(), read_whole_at: env.now() });
        let stored = stored.read_again(bucket, table).await?;
        let kept = KeptIndex { stored: stored.clone(), read_whole_at };
        match stored.is_large {
            true => self.large_indexes.lock().insert(table.clone(), kept),
            false => self.large_indexes.lock().remove(table),
        };
        Ok(stored)
    }

    fn age(&self, time_ms: i64) -> Duration {
        Duration::from_millis(
            self.workshop.bucket.store_time().timestamp_millis().abs_diff(time_ms),
        )
    }

    /// What becomes of `index` in this round, and when to come back.
    async fn update(
        &self,
        snapshot: &Snapshot,
        index: &Index<K::Manifest>,
        swept: &Swept,
    ) -> apiary_table::Result<(Index<K::Manifest>, Option<Duration>)> {
        let is_intact = swept.missing.is_empty() && !swept.has_lost_members;
        let (views, reopened) = match self.closer.views(snapshot, index).await? {
            Some(views) if is_intact || index.closed().next().is_none() => (views, None),
            _ => {
                let (views, index) =
                    self.closer.start_again(snapshot, index, &swept.missing).await?;
                (views, Some(index))
            }
        };
        let packs = reopened.as_ref().unwrap_or(index).sound(&views.folded, &swept.missing);
        let (index, again) = self.extend(&views, packs).await;
        // A pack that is about to get a higher one above it would be closed at the wrong height.
        let may_close = again != Some(Duration::ZERO);
        Ok((self.closer.close(views, index, may_close).await?, again))
    }

    /// Adds some of the packs that are due to `packs`, and says when to come back for the rest.
    async fn extend(
        &self,
        views: &Views,
        packs: Vec<Pack<K::Manifest>>,
    ) -> (Index<K::Manifest>, Option<Duration>) {
        let snapshot = &views.folded;
        let files = self.workshop.maker.settled_files(snapshot);
        let mut row = self.lined_up(snapshot, &files, packs);
        let (due, is_waiting) = self.due(views, &row).await;
        let crew = self.compaction.as_ref().map(|(crew, _)| crew);
        let hands = Hands { workshop: &*self.workshop, crew, piece_bytes: self.pace.piece_bytes };
        let groups = due.iter().map(|it| Group { members: &row[it.clone()], kept: None });
        let groups = Vec::from_iter(groups);
        let made = hands.make(&views.for_making, &groups, PACKS_PER_ROUND).await;
        drop(groups);
        let again = match (made.iter().any(Option::is_some), made.is_empty()) {
            (true, _) => Some(Duration::ZERO),
            (false, false) => Some(RETRY),
            (false, true) => {
                let is_new = |file: &&DataFile| self.age(file.uploaded_ms()) < self.pace.rest;
                (is_waiting || files.iter().any(is_new)).then_some(self.pace.rest)
            }
        };
        let is_idle = made.iter().all(Option::is_none);
        // From the back, so that the places of the others stay as they are.
        for (group, pack) in due.into_iter().zip(made).rev() {
            if let Some(pack) = pack {
                let members = row.drain(group.clone()).collect();
                row.insert(group.start, Member::from(Pack { members, ..pack }));
            }
        }
        let renewal = match is_idle {
            true => self.renewer.renew((&hands, &self.sweeper), &views.for_making, &mut row).await,
            false => None,
        };
        let packs = row.iter().filter_map(Member::as_pack).cloned();
        (Index(packs.collect()), again.into_iter().chain(renewal).min())
    }

    /// The stretches of `row` to pack now, and whether others wait for a file that is new or will be replaced.
    async fn due(
        &self,
        Views { whole, folded: snapshot, .. }: &Views,
        row: &[Member<K::Manifest>],
    ) -> (Vec<Range<usize>>, bool) {
        let by_height = self.groups_by_height(row);
        let is_any_due = by_height.iter().any(|groups| !groups.is_empty());
        let passing = match &self.compaction {
            Some((_, merger)) if is_any_due => merger.passing_files(whole.clone()).await,
            _ => BTreeSet::new(),
        };
        let will_stay = |key: &str| {
            let age = snapshot.file(key).map(|file| self.age(file.uploaded_ms()));
            age >= Some(self.pace.rest) && !passing.contains(key)
        };
        let mut due = Vec::<Range<usize>>::new();
        for mut groups in by_height {
            groups.retain(|group| {
                due.iter().all(|lower| lower.end <= group.start || group.end <= lower.start)
                    && row[group.clone()].iter().flat_map(Member::files).all(will_stay)
            });
            // A few that are slow or keep failing must not hold up a whole height. Among many low ones, high ones would be stragglers.
            if groups.len() < due.len() {
                break;
            }
            due.extend(groups);
        }
        due.sort_by_key(|group| group.start);
        (due, is_any_due)
    }

    /// The [`groups`] of `row` for each height, from the lowest.
    fn groups_by_height(&self, row: &[Member<K::Manifest>]) -> Vec<Vec<Range<usize>>> {
        let heights: Vec<_> = row.iter().map(Member::height).collect();
        let groups = |&height: &usize| groups(&heights, height, self.pace.fan_in);
        BTreeSet::from_iter(&heights).into_iter().map(groups).collect()
    }

    /// `packs`, and the `files` that are in none of them, in order of time. A pack that no longer
    /// suits the table, as after a change of its time column, is left out.
    fn lined_up(
        &self,
        snapshot: &Snapshot,
        files: &[&DataFile],
        packs: Vec<Pack<K::Manifest>>,
    ) -> Vec<Member<K::Manifest>> {
        let start = |member: &_| self.workshop.maker.span(snapshot, member).map(|span| span.start);
        let packs = packs.into_iter().map(Member::from).filter(|pack| start(pack).is_some());
        let packs: Vec<_> = packs.collect();
        let packed: BTreeSet<_> = packs.iter().flat_map(Member::files).collect();
        let loose = files.iter().filter(|file| !packed.contains(file.key.as_str()));
        let mut row: Vec<_> = loose.map(|file| Member::File(file.key.clone())).collect();
        row.extend(packs);
        row.sort_by_cached_key(start);
        row
    }
}

/// Which stretches of a row of members, of the given `heights`, are due to become packs that are
/// one higher than `height`. Lower members in between are taken along. A group that is not full
/// waits for more, unless something higher follows it: then it is a hole that a rewrite left.
fn groups(heights: &[usize], height: usize, fan_in: usize) -> Vec<Range<usize>> {
    let (mut groups, mut start, mut peers) = (Vec::new(), 0, 0);
    for (place, &found) in heights.iter().enumerate() {
        peers += usize::from(found == height);
        if found > height || peers == fan_in {
            groups.extend((peers > 1).then_some(start..place + usize::from(found == height)));
            (start, peers) = (place + 1, 0);
        }
    }
    groups
}

impl<M> Member<M> {
    fn height(&self) -> usize {
        match self {
            Member::File(_) => 0,
            Member::Pack(pack) => pack.height(),
        }
    }
}

impl<M> Pack<M> {
    pub(super) fn height(&self) -> usize {
        let when_open = || 1 + self.members.iter().map(Member::height).max().unwrap_or(0);
        self.closed_height.unwrap_or_else(when_open)
    }
}

impl<M: Manifest> Index<M> {
    /// The largest packs that hold for `snapshot`, and of which no part is `missing`.
    fn sound(&self, snapshot: &Snapshot, missing: &BTreeSet<String>) -> Vec<Pack<M>> {
        let is_sound = |pack: &Pack<M>| {
            pack.holds_for(snapshot) && !pack.keys().any(|key| missing.contains(&key))
        };
        self.0.iter().flat_map(|pack| pack.largest(&is_sound)).cloned().collect()
    }
}

impl<M: Manifest> Pack<M> {
    /// The keys of its own parts, in order of index. A manifest that an earlier build has written again may not count them all.
    pub(super) fn keys(&self) -> impl Iterator<Item = String> {
        (0..self.manifest.parts().max(self.checksums.len())).map(|index| self.key(index))
    }

    pub(super) fn packs(&self) -> impl Iterator<Item = &Self> {
        self.members.iter().filter_map(Member::as_pack)
    }

    pub(super) fn with_all_below(&self) -> Vec<&Self> {
        self.packs().flat_map(Pack::with_all_below).chain([self]).collect()
    }

    /// Itself, if it and all below it are `sound`, or else the largest below it that are.
    pub fn largest(&self, is_sound: &impl Fn(&Self) -> bool) -> Vec<&Self> {
        match self.with_all_below().into_iter().all(is_sound) {
            true => vec![self],
            false => self.packs().flat_map(|pack| pack.largest(is_sound)).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAN_IN: usize = 8;

    #[test]
    fn the_newest_wait_for_a_full_pack_and_holes_do_not() {
        let newest = [[1].as_slice(), &[0; FAN_IN + 3]].concat();
        assert_eq!(groups(&newest, 0, FAN_IN), Vec::from_iter(Some(1..1 + FAN_IN)));
        assert_eq!(groups(&[1, 0, 0, 0, 1, 0, 1, 0, 0, 2], 0, FAN_IN), [1..4, 7..9]);
        assert_eq!(groups(&[1, 0, 1, 2, 1, 1], 1, FAN_IN), Vec::from_iter(Some(0..3)));
    }
}
