//! Deciding which [open packs](super::open) a table should have, and making them.
//!
//! The tiers are gone through from the inside. A pack that still holds is kept, and a new one is made from that and from what
//! has come since. So the work follows what is new, and not the table's age.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::aside::{Aside, Work};
use super::closed::Views;
use super::making::{Maker, PackKind, Workshop};
use super::open::{OpenPacks, Tier};
use super::renewal::Rests;
use super::stored::Stored;
use super::{Member, Pack};
use crate::Merger;

/// A file may cease to be about to be replaced without any new version, as when a load has ended.
const WHILE_PASSING: Duration = Duration::from_secs(5);
const WHILE_MAKING: Duration = Duration::from_secs(1);

/// One round of the open packs of one table.
pub(super) struct Stacking<'a, K: Maker> {
    pub(super) workshop: &'a Arc<Workshop<K>>,
    /// Knows which files are about to be replaced.
    pub(super) merger: Option<&'a Merger>,
    pub(super) rests: &'a Rests<Work>,
    pub(super) aside: &'a Aside<K::Manifest>,
    pub(super) views: &'a Views,
    pub(super) index: &'a Stored<K::Manifest>,
    pub(super) before: Option<OpenPacks<K::Manifest>>,
    /// Parts that are gone.
    pub(super) missing: &'a BTreeSet<String>,
}

/// How far a [`Stacking`] has come.
#[derive(Default)]
struct Progress {
    may_make: bool,
    has_made: bool,
    /// Whether the table has files of the newest tier.
    is_busy: bool,
    /// The files of the youngest tiers. They are always about to be replaced, and cheap to pack.
    young: BTreeSet<String>,
    passing: Option<BTreeSet<String>>,
    wait: Option<Duration>,
}

impl Progress {
    fn wait_for(&mut self, wait: Duration) {
        self.wait = self.wait.into_iter().chain([wait]).min();
    }
}

impl<K: Maker> Stacking<'_, K> {
    /// The open packs that hold and, if it `may_make` any, those that are due. Says when to come back for any that have had to wait.
    pub(super) async fn run(
        &self,
        may_make: bool,
    ) -> (Option<OpenPacks<K::Manifest>>, Option<Duration>) {
        let (mut stack, mut progress) = (Vec::new(), Progress { may_make, ..Progress::default() });
        let mut to_come = self.members_by_tier();
        progress.is_busy = to_come.iter().any(|it| it.0 == Tier::Newest);
        for tier in Tier::ALL {
            let added = Vec::from_iter(to_come.extract_if(.., |it| it.0 == tier).map(|it| it.1));
            let files = added.iter().filter(|it| it.as_pack().is_none()).flat_map(Member::files);
            let files = BTreeSet::from_iter(files.map(String::from));
            if tier >= Tier::Young {
                progress.young.extend(files.iter().cloned());
            }
            stack.extend(added);
            let kind = PackKind::Cumulative(tier);
            stack = self.pack_some(kind, stack, Vec::new(), &mut progress).await;
            if tier >= Tier::Raw {
                continue;
            }
            // The files of the tier are within its cumulative pack, if it has one.
            let own = stack.first().and_then(Member::as_pack).filter(|it| it.kind == kind).cloned();
            let beside = own.as_ref().map_or_else(|| stack.clone(), |it| it.members.to_vec());
            let is_of_tier = |it: &_| matches!(it, Member::File(key) if files.contains(key));
            let (of_tier, others) = beside.into_iter().partition(is_of_tier);
            let members =
                self.pack_some(PackKind::Rollups(tier), of_tier, others, &mut progress).await;
            match own {
                Some(own) => stack[0] = Member::from(own.with_members(members)),
                None => stack = members,
            }
        }
        (OpenPacks::among(&stack, self.index), progress.wait)
    }

    /// All that an open pack may stand for.
    fn members_by_tier(&self) -> Vec<(Tier, Member<K::Manifest>)> {
        let (maker, snapshot) = (&self.workshop.maker, &self.views.folded);
        let packs = self.index.index.0.iter().filter(|it| maker.can_accumulate(snapshot, it));
        let loose = snapshot.files().filter(|it| !self.index.has_file(&it.key)).map(|it| &**it);
        let files = maker.tiers(snapshot, loose.collect()).into_iter();
        let mut all = Vec::from_iter(packs.map(|it| (Tier::Packed, Member::from(it.clone()))));
        all.last_mut().into_iter().for_each(|(tier, _)| *tier = Tier::Settled);
        all.extend(files.map(|(tier, file)| (tier, Member::File(file.key.clone()))));
        // The oldest is the next to expire.
        if snapshot.definition().options.retention.is_some() {
            let lasting = all.iter().enumerate().filter(|(_, it)| it.0 <= Tier::Settled);
            let start = |member| maker.span(snapshot, member).map(|span| span.start);
            if let Some((place, _)) = lasting.min_by_key(|(_, (_, member))| start(member)) {
                all.remove(place);
            }
        }
        all
    }

    /// The `others`, and then `members` with as many as can be in one pack of this `kind`. That is the first of them.
    async fn pack_some(
        &self,
        kind: PackKind,
        members: Vec<Member<K::Manifest>>,
        mut others: Vec<Member<K::Manifest>>,
        progress: &mut Progress,
    ) -> Vec<Member<K::Manifest>> {
        let made = self.made_aside(kind, progress).await;
        let mut members = self.with_present_pack(kind, members, made);
        let (maker, snapshot) = (&self.workshop.maker, &self.views.for_making);
        let is_worth_making = |members: &[_]| {
            members.len() > 1 && maker.is_worth_making(snapshot, &sources(members, kind), kind)
        };
        if is_worth_making(&members) {
            let passing = self.take_passing(&mut members, progress).await;
            if is_worth_making(&members)
                && let Some(pack) = self.make(kind, &members, progress).await
            {
                members = vec![Member::from(pack)];
            }
            if !passing.is_empty() {
                progress.wait_for(WHILE_PASSING);
            }
            members.extend(passing);
        }
        others.extend(members);
        others
    }

    /// The pack of this `kind` that has been made since the last round, and the open ones below it.
    async fn made_aside(
        &self,
        kind: PackKind,
        progress: &Progress,
    ) -> Option<OpenPacks<K::Manifest>> {
        let (snapshot, env) = (&self.views.whole, self.workshop.bucket.env());
        let work = progress.may_make.then(|| (snapshot.name().clone(), kind))?;
        let (began, pack) = self.aside.take(&work).await?;
        self.rests.begin(env, (work, began), pack.as_ref());
        let made = OpenPacks::among(&[Member::from(pack?)], self.index)?;
        Some(made.after_merges(snapshot, self.index).unwrap_or(made))
    }

    /// `members`, of which some are now within the pack of this `kind` that has just been `made` or else within the table's,
    /// if that stands for just their files.
    fn with_present_pack(
        &self,
        kind: PackKind,
        members: Vec<Member<K::Manifest>>,
        made: Option<OpenPacks<K::Manifest>>,
    ) -> Vec<Member<K::Manifest>> {
        let is_sound = |pack: &&Pack<K::Manifest>| {
            let bare = Member::from(Pack::clone(pack));
            self.workshop.maker.span(&self.views.folded, &bare).is_some()
                && !pack.keys().any(|key| self.missing.contains(&key))
        };
        let present = made.iter().chain(&self.before).find_map(|open| {
            let pack = open.packs().find(|it| it.kind == kind).filter(is_sound)?;
            let leaves = open.leaves_of(&pack.stem)?;
            let found = Vec::from_iter(members.iter().filter_map(|it| it.leaves_among(&leaves)));
            (found.len() > 1 && found.iter().sum::<usize>() == leaves.len())
                .then_some((pack, leaves))
        });
        let Some((pack, leaves)) = present else { return members };
        let (inside, outside): (Vec<_>, Vec<_>) =
            members.into_iter().partition(|it| it.leaves_among(&leaves).is_some());
        [Member::from(pack.with_members(inside))].into_iter().chain(outside).collect()
    }

    /// Takes out of `members` the large files that are likely to be replaced before a pack of them has paid.
    async fn take_passing(
        &self,
        members: &mut Vec<Member<K::Manifest>>,
        Progress { young, passing, .. }: &mut Progress,
    ) -> Vec<Member<K::Manifest>> {
        let may_pass = |it: &Member<_>| matches!(it, Member::File(key) if !young.contains(key));
        let Some(merger) = self.merger.filter(|_| members.iter().any(may_pass)) else {
            return Vec::new();
        };
        let passing = match passing {
            Some(passing) => passing,
            None => passing.insert(merger.passing_files(self.views.whole.clone()).await),
        };
        let is_passing =
            |it: &mut Member<_>| may_pass(it) && it.files().all(|it| passing.contains(it));
        members.extract_if(.., is_passing).collect()
    }

    /// A new pack of this `kind` in place of `members`, unless it has to wait.
    async fn make(
        &self,
        kind: PackKind,
        members: &[Member<K::Manifest>],
        progress: &mut Progress,
    ) -> Option<Pack<K::Manifest>> {
        let (env, snapshot) = (self.workshop.bucket.env(), &self.views.for_making);
        let (work, began) = ((snapshot.name().clone(), kind), env.now());
        // Rollups take longer, and look-ups should not wait that long to hear of a new cumulative pack.
        let gives_way = progress.has_made && matches!(kind, PackKind::Rollups(_));
        let must_wait = (!progress.may_make || gives_way).then_some(Duration::ZERO);
        let under_way = self.aside.has(env, &work).then_some(WHILE_MAKING);
        if let Some(wait) = self.rests.left(env, &work).or(under_way).or(must_wait) {
            progress.wait_for(wait);
            return None;
        }
        let (workshop, snapshot) = (Arc::clone(self.workshop), snapshot.clone());
        let (sources, members) = (sources(members, kind), unpacking(members, |it| it == kind));
        let making = async move {
            Some(workshop.pack_or_warn(&snapshot, &sources, kind).await?.with_members(members))
        };
        if progress.is_busy && kind != PackKind::Cumulative(Tier::Newest) {
            self.aside.begin(env, work, self.workshop.bucket.spawn(making));
            progress.wait_for(WHILE_MAKING);
            return None;
        }
        let pack = making.await;
        let rest = self.rests.begin(env, (work, began), pack.as_ref());
        match pack {
            Some(_) => progress.has_made = true,
            None => progress.wait_for(rest),
        }
        pack
    }
}

/// What a pack of this `kind` is made from, if it is to stand for `members`. A pack of rollups has nothing for a cumulative one.
fn sources<M: Clone>(members: &[Member<M>], kind: PackKind) -> Vec<Member<M>> {
    unpacking(members, |it| it != kind && matches!(it, PackKind::Rollups(_)))
}

/// `members`, with each pack whose kind `is_unwanted` replaced by what it was made of.
fn unpacking<M: Clone>(
    members: &[Member<M>],
    is_unwanted: impl Fn(PackKind) -> bool,
) -> Vec<Member<M>> {
    let unpacked = members.iter().flat_map(|member| match member {
        Member::Pack(pack) if is_unwanted(pack.kind) => &pack.members[..],
        _ => std::slice::from_ref(member),
    });
    unpacked.cloned().collect()
}

impl<M> Member<M> {
    /// How many of these `leaves` it consists of, unless it has a file that is in none of them.
    fn leaves_among(&self, leaves: &BTreeSet<&str>) -> Option<usize> {
        match self {
            Member::File(key) => leaves.contains(key.as_str()).then_some(1),
            Member::Pack(pack) if leaves.contains(pack.stem.as_str()) => Some(1),
            Member::Pack(pack) => pack.members.iter().map(|it| it.leaves_among(leaves)).sum(),
        }
    }
}
