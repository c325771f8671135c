//! Which task reads which file, so that a file is read where it is cached.
//!
//! Each file has its own order of preference among the nodes, by rendezvous hashing, and goes to the
//! first that does not have its fair share of the scan yet. That hardly depends on what else is
//! scanned, so a file stays put when the range of time changes, or the table grows, or a node goes.
//! A node's files are then split among the tasks that are sent to it.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::sizes::Seat;
use crate::scan::{ScanFile, effort_rows};

/// How much of a fair share a node may be given. With more, fewer files have to go to their second
/// choice, and every scan waits longer for its fullest node.
const FULL_PERCENT: u64 = 105;

/// A node that may have files cached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Home {
    /// What files are drawn to. It outlives a restart if the cache does.
    pub cache: u64,
    /// The node that has the cache now.
    pub node: u64,
}

impl Home {
    fn appeal(self, file: &ScanFile) -> u64 {
        XxHash64::oneshot(self.cache, file.key.as_bytes())
    }
}

fn effort(file: &ScanFile) -> u64 {
    effort_rows(std::slice::from_ref(file))
}

/// The home of each of `tasks`. If they do not go round, those that most of `files` prefer.
pub(super) fn of_tasks(homes: &[Home], files: &[ScanFile], tasks: usize) -> Vec<Home> {
    let mut wanted: Vec<(u64, Home)> = homes.iter().map(|&home| (0, home)).collect();
    for file in files {
        if let Some((rows, _)) = wanted.iter_mut().max_by_key(|(_, home)| home.appeal(file)) {
            *rows += effort(file);
        }
    }
    wanted.sort_by_key(|&it| Reverse(it));
    let mut in_turn = wanted.iter().map(|&(_, home)| home).cycle();
    (0..tasks).map(|_| in_turn.next().unwrap_or_default()).collect()
}

/// The files of task `index`, given the home of every task. Each file is in exactly one task's.
pub(super) fn files_of_task(files: &[ScanFile], tasks: &[Home], index: usize) -> Vec<ScanFile> {
    let Some(&home) = tasks.get(index) else { return Vec::new() };
    let mut homes = tasks.to_vec();
    homes.sort_unstable();
    homes.dedup();
    let settled = files.iter().zip(settle(files, &homes));
    let own: Vec<_> = settled.filter(|(_, at)| *at == home).map(|(file, _)| file.clone()).collect();
    let count = |tasks: &[Home]| tasks.iter().filter(|&&other| other == home).count();
    let seat = Seat { index: count(&tasks[..index]), of: count(tasks) };
    own[seat.take(&own.iter().map(effort).collect::<Vec<_>>())].to_vec()
}

/// The home of each of `files`.
fn settle(files: &[ScanFile], homes: &[Home]) -> Vec<Home> {
    let full = effort_rows(files) / homes.len() as u64 * FULL_PERCENT / 100;
    // Small files choose last and fill the gaps. Among the rest it is always the same ones that come
    // late, so that only they are cached twice.
    let mut order: Vec<usize> = (0..files.len()).collect();
    order.sort_by_cached_key(|&number| {
        let file = &files[number];
        (Reverse(effort(file).ilog(4)), Home::default().appeal(file))
    });
    let (mut loads, mut settled) = (vec![0; homes.len()], vec![Home::default(); files.len()]);
    for number in order {
        let file = &files[number];
        let excess = |load: u64| (load + effort(file) / 2).saturating_sub(full);
        let (home, load) = (homes.iter().zip(&mut loads))
            .min_by_key(|(home, load)| (excess(**load), Reverse(home.appeal(file))))
            .expect("the task that asks has a home");
        *load += effort(file);
        settled[number] = *home;
    }
    settled
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::ops::Range;

    use super::*;

    fn files(numbers: Range<u64>, rows: u64) -> Vec<ScanFile> {
        numbers.map(|n| ScanFile { key: format!("t/{n}").into(), size_bytes: 0, rows }).collect()
    }

    fn homes(caches: Range<u64>, boot: u64) -> Vec<Home> {
        caches.map(|cache| Home { cache, node: cache + 1_000 * boot }).collect()
    }

    /// The cache through which each file is read.
    fn scan(files: &[ScanFile], homes: &[Home], tasks: usize) -> BTreeMap<ScanFile, u64> {
        let (tasks, mut read) = (of_tasks(homes, files, tasks), BTreeMap::new());
        for index in 0..tasks.len() + 2 {
            for file in files_of_task(files, &tasks, index) {
                assert_eq!(read.insert(file, tasks[index].cache), None, "read twice");
            }
        }
        assert_eq!(read.len(), files.len());
        read
    }

    #[test]
    fn every_file_is_read_once_and_no_node_has_much_more_than_its_share() {
        let table = [files(0..96, 10_000_000), files(100..600, 500)].concat();
        for (nodes, tasks) in [(0, 3), (1, 1), (8, 3), (8, 8), (8, 11), (8, 32), (48, 64)] {
            let mut rows = BTreeMap::new();
            for (file, cache) in scan(&table, &homes(1..1 + nodes, 0), tasks) {
                *rows.entry(cache).or_insert(0) += effort(&file);
            }
            let share = effort_rows(&table) / nodes.clamp(1, tasks as u64);
            assert!(rows.values().all(|&rows| rows < share * 11 / 10), "{nodes}, {tasks}");
        }
    }

    #[test]
    fn files_stay_put_through_ingest_other_ranges_restarts_and_losses() {
        let table = files(0..200, 10_000_000);
        let first = scan(&table, &homes(1..9, 0), 32);
        let moved = |then: BTreeMap<ScanFile, u64>| {
            then.iter().filter(|(file, at)| first.get(file).is_some_and(|was| was != *at)).count()
        };
        let grown = [table.clone(), files(200..900, 500)].concat();
        assert_eq!(moved(scan(&grown, &homes(1..9, 0), 32)), 0);
        assert_eq!(moved(scan(&table, &homes(1..9, 1), 32)), 0);
        assert!(moved(scan(&table[37..170], &homes(1..9, 0), 16)) < 20);
        assert!(moved(scan(&table, &homes(2..9, 0), 28)) < 200 / 8 + 20);
    }
}
