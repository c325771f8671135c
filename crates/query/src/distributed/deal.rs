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
        let tasks = homes::task_of_each(units, readers, homes, slack_rows).into_iter();
        Deal {
            tasks: tasks
                .map(|it| it.try_into().expect("a stage has a few thousand at most"))
                .collect(),
            runs: units.chunk_by(follows).map(run).collect(),
        }
    }

    /// For each unit, `None` unless it falls to `task`. Otherwise the node, other than `home`, whose card has it.
    fn of_task(
        &self,
        (task, home): (usize, Option<Home>),
        sizes: &Sizes,
    ) -> impl Iterator<Item = Option<Option<u64>>> {
        let units =
            self.runs.iter().flat_map(|run| (0..run.units as u64).map(|it| (run.placed, it)));
        self.tasks.iter().zip(units).map(move |(&its, (placed, number))| {
            (usize::from(its) == task).then(|| {
                let (first, among) = placed?;
                let unit =
                    Unit { name: first.wrapping_add(number), rows: 0, placed_among: Some(among) };
                Some(placement::other_reader(&unit, home?, sizes)?.node)
            })
        })
    }
}

impl Stage {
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
}
