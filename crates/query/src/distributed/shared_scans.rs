//! The scans that the tasks of one stage share: how many tasks that takes, and on which nodes.

use std::collections::BTreeSet;

use apiary_exec::scan::{ScanExec, effort_rows};

use super::homes::{self, Home, Unit};
use super::mark::{Mark, Sharing, stage_operators};
use super::sizes::Sizes;
use super::tiles::{self, Files, Tiling};
use super::{Plan, placement};

pub(super) struct SharedScans<'a>(Vec<(Sharing, &'a ScanExec)>);

impl<'a> SharedScans<'a> {
    /// Those of the stage that ends at `top`.
    pub(super) fn of(top: &'a Plan) -> Self {
        let marks = stage_operators(top).into_iter().filter_map(Mark::of);
        let scans = marks.filter_map(|(mark, input)| match mark {
            Mark::Scan { sharing: Sharing::None, .. } => None,
            Mark::Scan { sharing, .. } => Some((sharing, input.downcast_ref()?)),
            _ => None,
        });
        SharedScans(scans.collect())
    }

    pub(super) fn expected_bytes(&self) -> u64 {
        self.0.iter().map(|(_, scan)| scan.expected_bytes()).sum()
    }

    /// Whether tasks have tiles that are placed on cards, and nothing but whole units besides.
    pub(super) fn are_on_cards(&self) -> bool {
        let is_placed = |(sharing, scan): &(Sharing, &ScanExec)| match sharing {
            Sharing::ByTime { column: None, .. } => tiles::is_in_one_share(scan),
            _ => scan.shared_by().is_some(),
        };
        self.0.iter().any(is_placed)
            && !self.0.iter().any(|(sharing, _)| matches!(sharing, Sharing::BySeries { .. }))
    }

    /// The units of each that is shared by files, and those of the [tiling](Self::tiling).
    pub(super) fn units(&self, sizes: &Sizes) -> impl Iterator<Item = Vec<Unit>> {
        let by_files = self.0.iter().filter(|(sharing, _)| *sharing == Sharing::ByFiles);
        let units = by_files.map(|(_, scan)| Files::new(scan, sizes).units);
        units.chain(self.tiling(sizes).map(|tiling| tiling.units))
    }

    /// The tiles of those that are shared by time. All have the same, so that a join finds its matches.
    pub(super) fn tiling(&self, sizes: &Sizes) -> Option<Tiling> {
        let by_time = self.0.iter().filter_map(|&(sharing, scan)| match sharing {
            Sharing::ByTime { column, reach } => Some((column, reach, scan)),
            _ => None,
        });
        let by_series = by_time.clone().all(|(column, ..)| column.is_some());
        let reaches = Vec::from_iter(by_time.clone().map(|(_, reach, _)| reach));
        let (.., largest) = by_time.max_by_key(|(.., scan)| effort_rows(scan.files()))?;
        Some(Tiling::new(largest, by_series, &reaches, sizes))
    }

    /// The node for each task that they call for.
    pub(super) fn homes(&self, sizes: &Sizes) -> Vec<Home> {
        let rows = self.0.iter().map(|(_, scan)| effort_rows(scan.files())).sum();
        let by_series = self.0.iter().filter_map(|&(sharing, scan)| match sharing {
            Sharing::BySeries { column } => {
                let is_stored_so = column.is_some() && column == tiles::stored_column(scan);
                Some(sizes.tasks_for_series(rows, is_stored_so))
            }
            _ => None,
        });
        if let Some(tasks) = by_series.min() {
            return placement::of_shares(&sizes.homes, tasks);
        }
        let rows_of = |units: &Vec<Unit>| units.iter().map(|unit| unit.rows).sum::<u64>();
        let mut others = Vec::from_iter(self.units(sizes));
        others.sort_by_cached_key(rows_of);
        let units = others.pop().unwrap_or_default();
        let tasks = sizes.tasks_for_rows(rows).min(units.len());

        let readers = placement::readers(&units, &sizes.homes, &sizes.away);
        let mut nodes = BTreeSet::from_iter(readers.iter().flatten().copied());
        // The tiles of the other scans would be downloaded if their readers had no task.
        for other in others.iter().filter(|it| rows_of(it) > sizes.downloaded_rows) {
            nodes
                .extend(placement::readers(other, &sizes.homes, &sizes.away).into_iter().flatten());
        }
        if nodes.is_empty() {
            return homes::of_tasks(&sizes.homes, &units, tasks);
        }
        let unheld = units.iter().zip(readers).filter(|(_, reader)| reader.is_none());
        let unheld = Vec::from_iter(unheld.map(|(unit, _)| *unit));
        let helpers = (tasks as u64 * rows_of(&unheld) / rows_of(&units)) as usize;
        nodes.extend(homes::of_tasks(&sizes.homes, &unheld, helpers));
        nodes.iter().copied().cycle().take((tasks / nodes.len()).max(1) * nodes.len()).collect()
    }
}
