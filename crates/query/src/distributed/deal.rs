//! Which task reads each unit of a scan.
//!
//! Finding that out takes a hash of every tile with every node. So the node that takes the query deals the
//! units once, and the job carries the outcome: a number for each unit. Every unit thus has exactly one task.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::common::{Result, internal_err};
use serde::{Deserialize, Serialize};

use super::homes::{self, Home, Unit};
use super::sizes::Sizes;
use super::{Stage, StagedPlan, placement};

/// What is cut into one list of units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Dealt {
    /// The scan of this number, which is shared by files.
    Files(usize),
    /// All the scans of a stage that are shared by time.
    Tiling,
}

pub(super) type Deals = BTreeMap<Dealt, Deal>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Deal {
    /// One for each unit.
    tasks: Vec<u16>,
    /// Those of each task: that no card holds, and that some do.
    rows: Vec<[u64; 2]>,
    /// All the units, as far as their holders go by them.
    runs: Vec<Run>,
}

/// Neighbouring units whose names count up from that of the first, or that no card holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Run {
    units: usize,
    /// The name of the first, and what all are [placed among](Unit::placed_among).
    placed: Option<(u64, usize)>,
}

impl Deal {
    /// Of `units`, which have these `readers`, among tasks that have these `homes`.
    pub(super) fn new(
        units: &[Unit],
        readers: &[Option<Home>],
        homes: &[Home],
        slack_rows: u64,
    ) -> Deal {
        let follows = |a: &Unit, b: &Unit| {
            a.placed_among == b.placed_among
                && (a.placed_among.is_none() || a.name.wrapping_add(1) == b.name)
        };
        let run = |units: &[Unit]| Run {
            units: units.len(),
            placed: units[0].placed_among.map(|among| (units[0].name, among)),
        };
        let tasks = homes::task_of_each(units, readers, homes, slack_rows);
        let mut rows = vec![[0; 2]; homes.len()];
        for (unit, &task) in units.iter().zip(&tasks) {
            rows[task][usize::from(unit.placed_among.is_some())] += unit.rows;
        }
        Deal {
            rows,
            tasks: tasks
                .into_iter()
                .map(|it| it.try_into().expect("a stage has a few thousand at most"))
                .collect(),
            runs: units.chunk_by(follows).map(run).collect(),
        }
    }

    /// Each unit with its task. All that it says of the unit is where that is placed.
    fn units(&self) -> impl Iterator<Item = (usize, Unit)> {
        let units = self.runs.iter().flat_map(|Run { units, placed }| {
            let (first, placed_among) = (placed.map_or(0, |it| it.0), placed.map(|it| it.1));
            (0..*units as u64).map(move |it| Unit {
                name: first.wrapping_add(it),
                rows: 0,
                placed_among,
            })
        });
        self.tasks.iter().map(|&task| task.into()).zip(units)
    }

    /// For each unit, `None` unless it falls to `task`. Otherwise the node, other than `home`, whose card has it.
    fn of_task(
        &self,
        (task, home): (usize, Option<Home>),
        sizes: &Sizes,
    ) -> impl Iterator<Item = Option<Option<u64>>> {
        self.units().map(move |(its, unit)| {
            (its == task).then(|| Some(placement::other_reader(&unit, home?, sizes)?.node))
        })
    }
}

impl Stage {
    /// The bytes of its scans that fall to `task`, going by rows: those that no card holds, and those that some do.
    pub(super) fn bytes_of(&self, task: usize) -> [u64; 2] {
        let all_rows: u64 = self.deals.values().flat_map(|it| it.rows.as_flattened()).sum();
        if all_rows == 0 {
            return [self.scan_bytes / self.scan_tasks as u64, 0];
        }
        [0, 1].map(|kind| {
            let rows: u64 = self.deals.values().map(|it| it.rows[task][kind]).sum();
            (u128::from(self.scan_bytes) * u128::from(rows) / u128::from(all_rows)) as u64
        })
    }

    /// Which of so many `units` fall to `task`, or to that `part` of it which has this [node](apiary_swarm::jobs::Part::node).
    pub(super) fn units_of(
        &self,
        (dealt, units): (Dealt, usize),
        (task, part): (usize, Option<Option<u64>>),
        sizes: &Sizes,
    ) -> Result<Vec<bool>> {
        let Some(deal) = self.deals.get(&dealt).filter(|it| it.tasks.len() == units) else {
            return internal_err!("a scan has been cut otherwise than by the node that took it");
        };
        let home = part.and(self.homes.get(task).copied());
        let is_own = |other: Option<_>| other.is_some() && (part.is_none() || other == part);
        Ok(deal.of_task((task, home), sizes).map(is_own).collect())
    }
}

impl StagedPlan {
    /// The [node](apiary_swarm::jobs::Part::node) of each part of the task `index` of `stage`, if it can be cut
    /// into parts.
    pub fn parts(&self, (stage, index): (usize, usize)) -> Vec<Option<u64>> {
        let Some(Stage { homes, deals, has_parts: true, .. }) = self.stages.get(stage) else {
            return Vec::new();
        };
        let task = (index, homes.get(index).copied());
        let nodes = deals.values().flat_map(|deal| deal.of_task(task, &self.sizes)).flatten();
        BTreeSet::from_iter(nodes).into_iter().collect()
    }

    /// About how many bytes there are in the one that has this `node`.
    pub fn part_bytes(&self, (stage, index): (usize, usize), node: Option<u64>) -> u64 {
        let holders = || self.parts((stage, index)).into_iter().flatten().count().max(1) as u64;
        let stage = self.stages.get(stage).filter(|stage| index < stage.scan_tasks);
        let [unheld, held] = stage.map_or([0; 2], |stage| stage.bytes_of(index));
        node.map_or(unheld, |_| held / holders())
    }

    /// The tasks of `stage` that have one of those parts for `node`.
    pub fn tasks_with_parts_at(&self, node: u64, stage: usize) -> Vec<usize> {
        let sizes = &self.sizes;
        let home = sizes.homes.iter().chain(&sizes.away).find(|home| home.node == node);
        let (Some(&home), Some(Stage { homes, deals, has_parts: true, .. })) =
            (home, self.stages.get(stage))
        else {
            return Vec::new();
        };
        let held = deals.values().flat_map(Deal::units).filter(|(task, unit)| {
            placement::may_hold(unit, home, sizes)
                && placement::other_reader(unit, homes[*task], sizes) == Some(home)
        });
        BTreeSet::from_iter(held.map(|(task, _)| task)).into_iter().collect()
    }
}
