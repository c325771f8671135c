//! Who is in line for each task: rendezvous hashing with bounded load.
//!
//! The submitter works this out once and writes it into the job. Nodes therefore agree on it even
//! when their rosters differ, which is why claims seldom collide, and none of them has to hash every
//! task against every node.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::{Stage, TaskId};
use crate::{Node, NodeId};

/// A task's own node, and those that stand by for it.
pub(super) const NAMED: usize = 3;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Placement {
    #[serde(rename = "crew")]
    worker_set: Vec<NodeId>,
    /// By stage and task: positions in `worker_set`, the task's own node first.
    lines: Vec<Vec<Vec<usize>>>,
}

impl Placement {
    pub(super) fn new(stages: &[Stage], nodes: &[Node], taker: NodeId, nonce: u64) -> Placement {
        let worker_set = Vec::from_iter(nodes.iter().map(|node| node.id));
        let first_of_site = |node: &Node| nodes.iter().position(|it| it.site == node.site);
        let sites = Vec::from_iter(nodes.iter().map(first_of_site));
        let place = |(number, stage): (usize, &Stage)| {
            let share = stage.affinities.len().div_ceil(worker_set.len());
            let mut load = vec![0; worker_set.len()];
            // Who stands by for each node. Those who relieve one should all be different.
            let mut pairings = vec![Vec::new(); worker_set.len()];
            let line = |(index, affinity): (usize, &Option<u64>)| {
                let key = affinity.unwrap_or_else(|| hash(nonce, TaskId { stage: number, index }));
                let score = |&member: &usize| Reverse(mix(key ^ worker_set[member].as_u64()));
                // A lone task that no cache can help is best done where its result is wanted.
                let is_lone = stage.affinities.len() == 1 && affinity.is_none();
                let is_chosen = |node: &NodeId| node.as_u64() == key || is_lone && *node == taker;
                // With no cache to stay near, nobody gets a second task while another has none.
                let fewest = load.iter().min().map_or(0, |&tasks| tasks);
                let limit = if affinity.is_some() { share } else { fewest + 1 };
                let first = worker_set.iter().position(is_chosen).or_else(|| {
                    (0..worker_set.len()).filter(|&member| load[member] < limit).min_by_key(score)
                });
                let mut line = vec![first.expect("the shares add up to all the tasks")];
                load[line[0]] += 1;
                for _ in 1..NAMED {
                    let others = (0..worker_set.len()).filter(|member| !line.contains(member));
                    let paired =
                        |other| pairings[line[0]].iter().filter(|it| **it == other).count();
                    // A site's nodes fail together, and a stand-by has rows to fetch over its link.
                    let is_near = |&other: &usize| line.iter().all(|&it| sites[it] == sites[other]);
                    line.extend(others.min_by_key(|it| (is_near(it), paired(*it), score(it))));
                }
                if let [owner, next, ..] = line[..] {
                    pairings[owner].push(next);
                }
                line
            };
            stage.affinities.iter().enumerate().map(line).collect()
        };
        let lines = stages.iter().enumerate().map(place).collect();
        Placement { worker_set, lines }
    }

    /// How many nodes the job was placed among.
    pub(super) fn nodes(&self) -> usize {
        self.worker_set.len()
    }

    pub(super) fn names(&self, node: NodeId) -> bool {
        self.worker_set.contains(&node)
    }

    pub(super) fn stages(&self) -> usize {
        self.lines.len()
    }

    pub(super) fn tasks(&self, stage: usize) -> usize {
        self.lines[stage].len()
    }

    /// The node that is first in line for `task`.
    pub(super) fn owner(&self, task: TaskId) -> Option<NodeId> {
        self.worker_set.get(*self.lines[task.stage][task.index].first()?).copied()
    }

    /// The tasks of its stage that have the same owner as `task`, in the order in which that starts them.
    pub(super) fn siblings(&self, task: TaskId) -> impl Iterator<Item = TaskId> {
        let all = (0..self.tasks(task.stage)).map(move |index| TaskId { index, ..task });
        all.filter(move |&other| self.owner(other) == self.owner(task))
    }

    /// How many nodes come before `node` for this task, if it is named for it at all.
    pub(super) fn rank(&self, task: TaskId, node: NodeId) -> Option<usize> {
        let line = &self.lines[task.stage][task.index];
        line.iter().position(|&member| self.worker_set.get(member) == Some(&node))
    }
}

/// A number that is uniform over tasks and over seeds.
pub(super) fn hash(seed: u64, task: TaskId) -> u64 {
    mix(mix(seed ^ task.stage as u64) ^ task.index as u64)
}

/// SplitMix64. Spelled out since it must never change: where data is cached depends on it.
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use apiary_bucket::Env;

    use super::*;

    /// The nodes are at two sites by turns, if they are `spread`.
    fn place(stages: &[Stage], ids: &[NodeId], spread: bool, nonce: u64) -> Placement {
        let node = |(number, &id): (usize, &NodeId)| Node {
            id,
            site: (spread && number % 2 == 1).to_string(),
            state: crate::NodeState::Alive,
            disk: None,
            slowness: None,
            build: Default::default(),
        };
        Placement::new(stages, &Vec::from_iter(ids.iter().enumerate().map(node)), ids[0], nonce)
    }

    #[test]
    fn the_first_stand_by_is_at_another_site() {
        let stage = Stage { affinities: vec![None; 30], inputs: vec![] };
        let placement = place(&[stage], &worker_set(10), true, 0);
        assert!(placement.lines[0].iter().all(|line| line[0] % 2 != line[1] % 2));
    }

    fn owners(worker_set: &[NodeId], tasks: u64, nonce: u64) -> Vec<NodeId> {
        let stage =
            Stage { affinities: (0..tasks).map(|n| Some(mix(n))).collect(), inputs: vec![] };
        let placement = place(&[stage], worker_set, false, nonce);
        placement.lines[0].iter().map(|line| worker_set[line[0]]).collect()
    }

    fn worker_set(size: usize) -> Vec<NodeId> {
        let env = Env::simulated(1);
        (0..size).map(|_| NodeId::random(&env)).collect()
    }

    #[test]
    fn tasks_that_no_cache_can_help_leave_no_node_idle() {
        let (worker_set, stage) =
            (worker_set(4), [Stage { affinities: vec![None; 5], inputs: vec![] }]);
        for nonce in 0..50 {
            let placement = place(&stage, &worker_set, false, nonce);
            assert!((0..4).all(|member| placement.lines[0].iter().any(|line| line[0] == member)));
        }
    }

    #[test]
    fn no_node_gets_more_than_its_share() {
        let worker_set = worker_set(50);
        let owners = owners(&worker_set, 200, 0);
        assert!(
            worker_set.iter().all(|node| owners.iter().filter(|owner| *owner == node).count() == 4)
        );
    }

    #[test]
    fn a_task_goes_to_the_node_that_it_names() {
        let worker_set = worker_set(8);
        let affinities = worker_set.iter().rev().map(|node| Some(node.as_u64())).collect();
        let placement = place(&[Stage { affinities, inputs: vec![] }], &worker_set, false, 0);
        assert!(placement.lines[0].iter().map(|line| line[0]).eq((0..8).rev()));
    }

    #[test]
    fn each_task_of_a_node_has_another_stand_by() {
        let worker_set = worker_set(8);
        let stage = Stage { affinities: vec![Some(worker_set[3].as_u64()); 7], inputs: vec![] };
        let placement = place(&[stage], &worker_set, false, 0);
        let mut stand_bys: Vec<_> = placement.lines[0].iter().map(|line| line[1]).collect();
        stand_bys.sort_unstable();
        assert_eq!(stand_bys, [0, 1, 2, 4, 5, 6, 7]);
    }

    #[test]
    fn most_data_stays_put_from_job_to_job_when_a_node_goes() {
        let worker_set = worker_set(50);
        let before = owners(&worker_set, 200, 1);
        assert_eq!(before, owners(&worker_set, 200, 2));
        let after = owners(&worker_set[1..], 200, 3);
        let moved = before.iter().zip(&after).filter(|(before, after)| before != after).count();
        assert!(moved < 50, "{moved} of 200 tasks moved");
    }
}
