//! Which nodes evaluate an alert.

use std::collections::{BTreeMap, BTreeSet};

use apiary_swarm::{Member, Node, NodeId, Roster};
use apiary_table::TableName;

const EVALUATORS: usize = 3;

/// For each node that has come into question, whether it evaluates alerts. `None` if it has not said, and is
/// passed over for now: an evaluator too many does no harm.
#[derive(Default)]
pub(super) struct Candidates(BTreeMap<NodeId, Option<bool>>);

impl Candidates {
    /// Forgets the nodes that have gone, and those that had not said.
    pub(super) fn follow(&mut self, roster: &Roster) {
        self.0.retain(|&node, evaluates| evaluates.is_some() && roster.node(node).is_some());
    }

    /// Where this node stands among the evaluators of the alert in `view`, if it is one.
    pub(super) async fn own_place(
        &mut self,
        view: &TableName,
        member: &Member,
        roster: &Roster,
    ) -> Option<usize> {
        let this_node = member.lease().node();
        loop {
            let may_evaluate = |it: &&Node| self.0.get(&it.id).is_none_or(|&it| it == Some(true));
            let chosen = choose(view, roster.alive().filter(may_evaluate).collect());
            let Some(&unasked) =
                chosen.iter().find(|&&it| it != this_node && !self.0.contains_key(&it))
            else {
                return chosen.iter().position(|&it| it == this_node);
            };
            self.0.insert(unasked, member.host_of(unasked).await.map(|host| !host.skips_upkeep));
        }
    }
}

/// By rendezvous hashing. No site has two before each has one.
fn choose(view: &TableName, mut nodes: Vec<&Node>) -> Vec<NodeId> {
    nodes.sort_by_cached_key(|node| {
        *blake3::hash(format!("{}{view}", node.id).as_bytes()).as_bytes()
    });
    let mut sites = BTreeSet::new();
    let (firsts, others): (Vec<_>, Vec<_>) =
        nodes.into_iter().partition(|node| sites.insert(&node.site));
    firsts.into_iter().chain(others).take(EVALUATORS).map(|node| node.id).collect()
}
