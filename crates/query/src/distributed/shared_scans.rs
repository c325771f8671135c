//! The scans that the tasks of one stage share: how many tasks that takes, and on which nodes.

use std::collections::BTreeSet;

use apiary_exec::scan::{ScanExec, effort_rows};

use super::deal::{Deal, Deals, Dealt};
use super::homes::{self, Home, Unit};
use super::mark::{Mark, Sharing, stage_operators};
use super::sizes::Sizes;
use super::tiles::{self, Files, Tiling};
use super::{Plan, placement};

/// The scans, and the number of each.
pub(super) struct SharedScans<'a>(Vec<(Sharing, &'a ScanExec)>, Vec<usize>);

/// Some units, and the node that [reads](placement::readers) each from its card.
struct List {
    dealt: Dealt,
    units: Vec<Unit>,
    readers: Vec<Option<Home>>,
}

fn rows_of(units: &[Unit]) -> u64 {
    units.iter().map(|unit| unit.rows).sum()
}

impl<'a> SharedScans<'a> {
    /// Those of the stage that ends at `top`.
    pub(super) fn of(top: &'a Plan) -> Self {
        let marks = stage_operators(top).into_iter().filter_map(Mark::of);
        let scans = marks.filter_map(|(mark, input)| match mark {
            Mark::Scan { sharing: Sharing::None, .. } => None,
            Mark::Scan { sharing, number } => Some(((sharing, input.downcast_ref()?), number)),
            _ => None,
        });
        let (scans, numbers) = scans.unzip();
        SharedScans(scans, numbers)
    }

    pub(super) fn expected_bytes(&self) -> u64 {
        self.0.iter().map(|(_, scan)| scan.expected_bytes()).sum()
    }

    /// Whether tasks have tiles that are placed on cards, and nothing but whole units besides.
    pub(super) fn are_on_cards(&self) -> bool {
        let is_placed = |(sharing, scan): &(Sharing, &ScanExec)| match sharing {
            Sharing::ByTime { by_series: false, .. } => tiles::is_in_one_share(scan),
            _ => scan.shared_by().is_some(),
        };
        self.0.iter().any(is_placed)
            && !self.0.iter().any(|(sharing, _)| matches!(sharing, Sharing::BySeries { .. }))
    }

    /// The units of each that is shared by files, and those of their `tiling`.
    fn units(
        &self,
        tiling: Option<Tiling>,
        sizes: &Sizes,
    ) -> impl Iterator<Item = (Dealt, Vec<Unit>)> {
        let by_files = self.0.iter().zip(&self.1).filter(|((it, _), _)| *it == Sharing::ByFiles);
        let units =
            by_files.map(|((_, scan), &it)| (Dealt::Files(it), Files::new(scan, sizes).units));
        units.chain(tiling.map(|tiling| (Dealt::Tiling, tiling.units)))
    }

    /// The tiles of those that are shared by time. All have the same, so that a join finds its matches.
    pub(super) fn tiling(&self, sizes: &Sizes) -> Option<Tiling> {
        let by_time = self.0.iter().filter_map(|&(sharing, scan)| match sharing {
            Sharing::ByTime { by_series, reach, shift_micros } => {
                Some((by_series, reach, shift_micros == 0, scan))
            }
            _ => None,
        });
        let by_series = by_time.clone().all(|(by_series, ..)| by_series);
        let reaches = Vec::from_iter(by_time.clone().map(|(_, reach, ..)| reach));
        let (.., largest) = by_time
            .max_by_key(|&(.., is_in_place, scan)| (is_in_place, effort_rows(scan.files())))?;
        Some(Tiling::new(largest, by_series, &reaches, sizes))
    }

    /// The node for each task that they call for, and what each task reads.
    pub(super) fn deal(&self, tiling: Option<Tiling>, sizes: &Sizes) -> (Vec<Home>, Deals) {
        let mut lists = Vec::from_iter(self.units(tiling, sizes).map(|(dealt, units)| {
            let readers = placement::readers(&units, &sizes.homes, &sizes.away);
            List { dealt, units, readers }
        }));
        lists.sort_by_cached_key(|it| rows_of(&it.units));
        let homes = self.homes(&lists, sizes);
        let deals = lists.iter().map(|List { dealt, units, readers }| {
            // A row costs a window more than it costs to fetch, so even shares go before the cache.
            let slack_rows = if *dealt == Dealt::Tiling { 0 } else { sizes.slack_rows };
            (*dealt, Deal::new(units, readers, &homes, slack_rows))
        });
        let deals = deals.collect();
        (homes, deals)
    }

    /// The largest of `lists` comes last.
    fn homes(&self, lists: &[List], sizes: &Sizes) -> Vec<Home> {
        let rows: u64 = self.0.iter().map(|(_, scan)| effort_rows(scan.files())).sum();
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
        let Some((List { units, readers, .. }, others)) = lists.split_last() else {
            return Vec::new();
        };
        let tasks = sizes.tasks_for_rows(rows).min(units.len());
        let mut nodes = BTreeSet::from_iter(readers.iter().flatten().copied());
        // The tiles of the other scans would be downloaded if their readers had no task.
        let row_seconds = self.expected_bytes() as f64 / rows as f64 / sizes.speeds.down_bytes;
        let seconds = |list: &List| rows_of(&list.units) as f64 * row_seconds;
        for other in others.iter().filter(|it| seconds(it) > sizes.speeds.stage_seconds) {
            nodes.extend(other.readers.iter().flatten());
        }
        if nodes.is_empty() {
            return homes::of_tasks(&sizes.homes, units, tasks);
        }
        let unheld = units.iter().zip(readers).filter(|(_, reader)| reader.is_none());
        let unheld = Vec::from_iter(unheld.map(|(unit, _)| *unit));
        let helpers = (tasks as u64 * rows_of(&unheld) / rows_of(units)) as usize;
        nodes.extend(homes::of_tasks(&sizes.homes, &unheld, helpers));
        nodes.iter().copied().cycle().take((tasks / nodes.len()).max(1) * nodes.len()).collect()
    }
}
