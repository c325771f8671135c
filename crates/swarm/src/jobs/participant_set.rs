//! The part of a large swarm that a job concerns.
//!
//! If every node read every job, a scan by 64 nodes would cost as much as one by a thousand. So the
//! nodes stand in a fixed order, a job is placed on the first so many, and its posting says how far
//! they reach. The rest go on sleeping. Small jobs thus keep going to the same nodes, which are awake
//! and have the data.
//!
//! No job reaches beyond the nodes that are [on call](crate::Member::keep_on_call), which are the first
//! in the same order.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Stage;
use crate::{Build, FEWEST_ON_CALL, Node, Roster};

/// Enough that stand-bys are seldom busy with the same job, and that no likely failure takes them all.
pub(super) const SMALLEST: usize = FEWEST_ON_CALL;
const MOST_IDS_OF_A_BOARD: usize = 3;

/// The nodes up to some place in the order. A wider participant set holds all of a narrower one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ParticipantSet(u64);

impl Default for ParticipantSet {
    fn default() -> ParticipantSet {
        ParticipantSet::EVERYBODY
    }
}

impl ParticipantSet {
    pub(super) const EVERYBODY: ParticipantSet = ParticipantSet(u64::MAX);
    /// Lies within every other.
    pub(super) const CENTRE: ParticipantSet = ParticipantSet(0);

    /// The narrowest that holds `node`.
    pub(super) fn of(node: &Node) -> ParticipantSet {
        ParticipantSet(node.place())
    }

    /// The narrowest that holds one of `worker_set` for each task of a stage, and all whom the tasks name.
    pub(super) fn for_job(stages: &[Stage], worker_set: &[Node]) -> ParticipantSet {
        let widest_stage = stages.iter().map(|stage| stage.affinities.len()).max().unwrap_or(0);
        let size = widest_stage.max(SMALLEST);
        if size >= worker_set.len() {
            return ParticipantSet::EVERYBODY;
        }
        let mut order: Vec<_> = worker_set.iter().map(ParticipantSet::of).collect();
        let large_enough = *order.select_nth_unstable(size - 1).1;
        let affinities = stages.iter().flat_map(|stage| &stage.affinities);
        let affinities: BTreeSet<_> = affinities.flatten().collect();
        let named = worker_set.iter().filter(|node| affinities.contains(&node.id.as_u64()));
        named.map(ParticipantSet::of).fold(large_enough, ParticipantSet::max)
    }

    /// The nodes of `build` that are on call.
    pub(super) fn on_call(roster: &Roster, build: Build) -> ParticipantSet {
        let count = roster.on_call();
        if roster.nodes().len() <= count {
            return ParticipantSet::EVERYBODY;
        }
        let mut order: Vec<_> = roster.alive_of(build).map(ParticipantSet::of).collect();
        // A board that has restarted may have several ids.
        order.sort_unstable();
        order.dedup();
        if order.len() <= count { ParticipantSet::EVERYBODY } else { order[count - 1] }
    }

    pub(super) fn holds(self, node: &Node) -> bool {
        ParticipantSet::of(node) <= self
    }

    /// About how many running nodes it holds. After a power cut each is in the roster twice, for many minutes. But many ids
    /// with one disk are more likely copies of a card.
    pub(super) fn size(self, roster: &Roster) -> usize {
        let places = Vec::from_iter(roster.alive().filter(|it| self.holds(it)).map(Node::place));
        BTreeSet::from_iter(&places).len().max(places.len() / MOST_IDS_OF_A_BOARD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, NodeState};

    #[test]
    fn a_board_that_has_restarted_counts_once_but_copies_of_a_card_do_not() {
        let size = |ids: u64, disks: u64| {
            let node = |id| Node {
                id: NodeId::from_u64(id),
                site: String::new(),
                state: NodeState::Alive,
                disk: Some((id % disks) as u32),
                slowness: None,
                build: Build::default(),
            };
            let mut roster = serde_json::to_value(Roster::default()).unwrap();
            roster["nodes"] = serde_json::to_value(Vec::from_iter((0..ids).map(node))).unwrap();
            ParticipantSet::EVERYBODY.size(&serde_json::from_value(roster).unwrap())
        };
        assert_eq!([size(700, 700), size(1_400, 700), size(600, 1)], [700, 700, 200]);
    }
}
