//! Cumulative packs, each of which stands for a table's whole history up to some file.
//!
//! "The latest reading of each series" has to consult every pack that is part of no other, and every file that is in
//! none. Those are some thirty, and with a million series each has a million rows. A cumulative pack has them all as
//! its members, and keeps only what does not grow with time.
//!
//! There are at most two. The inner one has the packs and the settled files, and seldom ceases to hold. The outer one
//! adds the files that compaction will yet replace, and is then made again from the inner one.

use std::collections::BTreeSet;

use apiary_table::Snapshot;

use super::{Maker, Manifest, Member, Pack};

/// The packs of an index that are not cumulative, and those that are, with the outermost first.
pub(super) fn set_apart<M: Manifest>(packs: Vec<Pack<M>>) -> (Vec<Pack<M>>, Vec<Pack<M>>) {
    let (mut plain, mut cumulative) = (Vec::new(), Vec::new());
    for pack in packs {
        if !pack.is_cumulative {
            plain.push(pack);
            continue;
        }
        let (plain_below, cumulative_below) = set_apart(pack.packs().cloned().collect());
        plain.extend(plain_below);
        cumulative.extend([pack].into_iter().chain(cumulative_below));
    }
    (plain, cumulative)
}

/// The members of an index while its cumulative packs are put on top of them, one tier at a time.
pub(super) struct Tiers<M> {
    /// Those that stay outside.
    outside: Vec<Member<M>>,
    /// What a new pack for this tier would be made of.
    members: Vec<Member<M>>,
    /// Whether the first of those is this tier's present pack.
    has_pack: bool,
    /// What each further tier adds, the outermost first.
    to_come: Vec<Vec<Member<M>>>,
    /// The cumulative packs that hold, and have no place yet.
    unplaced: Vec<Pack<M>>,
}

impl<M: Manifest> Tiers<M> {
    /// `row` has the plain packs and the settled files, in order of time.
    pub(super) fn new(
        maker: &impl Maker<Manifest = M>,
        snapshot: &Snapshot,
        mut row: Vec<Member<M>>,
        mut cumulative: Vec<Pack<M>>,
    ) -> Tiers<M> {
        let in_row = BTreeSet::from_iter(row.iter().flat_map(Member::files));
        let unsettled = snapshot.files().filter(|file| {
            !in_row.contains(file.key.as_str()) && maker.can_accumulate(snapshot, file)
        });
        let unsettled = Vec::from_iter(unsettled.map(|file| Member::File(file.key.clone())));
        cumulative.retain(|pack| maker.span(snapshot, &Member::Pack(pack.clone())).is_some());
        // The oldest member is the next to expire.
        let expiring = usize::from(snapshot.definition().options.retention.is_some());
        Tiers {
            outside: row.drain(..expiring.min(row.len())).collect(),
            members: Vec::new(),
            has_pack: false,
            to_come: vec![unsettled, row],
            unplaced: cumulative,
        }
    }

    /// Goes on to the next tier, and returns what a new pack for it would be made of.
    pub(super) fn next(&mut self) -> Option<&[Member<M>]> {
        self.members.extend(self.to_come.pop()?);
        let fitting = self.unplaced.iter().position(|pack| is_made_of_some(pack, &self.members));
        self.has_pack = fitting.is_some();
        if let Some(pack) = fitting.map(|place| self.unplaced.remove(place)) {
            let files = BTreeSet::from_iter(pack.files());
            let is_inside = |member: &mut Member<M>| member.files().all(|it| files.contains(it));
            let members = self.members.extract_if(.., is_inside).collect();
            self.members.insert(0, Member::Pack(Pack { members, ..pack }));
        }
        Some(&self.members)
    }

    /// Puts `pack`, which was made of this tier's members, in place of the tier's present pack.
    pub(super) fn replace(&mut self, pack: Pack<M>) {
        let mut members = std::mem::take(&mut self.members);
        if self.has_pack
            && let Member::Pack(present) = members.remove(0)
        {
            members.splice(..0, present.members);
        }
        self.members = vec![Member::Pack(Pack { members, ..pack })];
    }

    /// The members that are part of no other, once all tiers have been gone through.
    pub(super) fn into_members(self) -> impl Iterator<Item = Member<M>> {
        self.outside.into_iter().chain(self.members)
    }
}

/// Whether the files of `pack` are exactly those of some of `members`, of which no two share a file.
fn is_made_of_some<M>(pack: &Pack<M>, members: &[Member<M>]) -> bool {
    let files = BTreeSet::from_iter(pack.files());
    let inside = members.iter().filter(|member| member.files().all(|it| files.contains(it)));
    inside.flat_map(Member::files).count() == files.len()
}
