//! Which task reads which part of which file, so that it is read where it is cached.
//!
//! A large file is cut into a few [`Piece`]s, or a month's files would not go round. Each piece has
//! its own order of preference among the nodes, by rendezvous hashing, and goes to the first that does
//! not have its fair share of the scan yet. That hardly depends on what else is scanned, so a piece
//! stays put when the range of time changes, or the table grows, or a node goes. A node's pieces are
//! then dealt among the tasks that are sent to it.

use std::cmp::Reverse;

use apiary_exec::scan::{Piece, ScanFile};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

/// How much of a fair share a node may be given. With more, fewer pieces have to go to their second
/// choice, and every scan waits longer for its fullest node.
const FULL_PERCENT: u64 = 103;

/// A sorted file has 12, 16 or 24 row groups as a rule, which this divides.
const MOST_PIECES_OF_A_FILE: u64 = 4;

/// A node that may have files cached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Home {
    /// What files are drawn to. It outlives a restart if the cache does.
    pub cache: u64,
    /// The node that has the cache now.
    pub node: u64,
}

impl Home {
    fn appeal(self, piece_name: u64) -> u64 {
        XxHash64::oneshot(self.cache, &piece_name.to_le_bytes())
    }
}

fn name(piece: &Piece) -> u64 {
    XxHash64::oneshot(piece.part as u64, piece.file.key.as_bytes())
}

/// `files` in pieces of at least `piece_rows`. How a file is cut depends on that file alone.
pub(super) fn pieces(files: &[ScanFile], piece_rows: u64) -> Vec<Piece> {
    let parts = |file: &ScanFile| (file.rows / piece_rows).clamp(1, MOST_PIECES_OF_A_FILE);
    files.iter().flat_map(|file| Piece::parts_of(file, 1 << parts(file).ilog2())).collect()
}

/// The home of each of `tasks`. If they do not go round, those that most of `pieces` prefer.
pub(super) fn of_tasks(homes: &[Home], pieces: &[Piece], tasks: usize) -> Vec<Home> {
    let mut wanted: Vec<(u64, Home)> = homes.iter().map(|&home| (0, home)).collect();
    for piece in pieces.iter().filter(|_| tasks < homes.len()) {
        let name = name(piece);
        if let Some((rows, _)) = wanted.iter_mut().max_by_key(|(_, home)| home.appeal(name)) {
            *rows += piece.effort_rows();
        }
    }
    wanted.sort_by_key(|&it| Reverse(it));
    let mut in_turn = wanted.iter().map(|&(_, home)| home).cycle();
    (0..tasks).map(|_| in_turn.next().unwrap_or_default()).collect()
}

/// The pieces of task `index`, given the home of every task. Each piece is in exactly one task's.
pub(super) fn pieces_of_task(
    pieces: Vec<Piece>,
    tasks: &[Home],
    index: usize,
    slack_rows: u64,
) -> Vec<Piece> {
    let Some(&home) = tasks.get(index) else { return Vec::new() };
    let mut homes = tasks.to_vec();
    homes.sort_unstable();
    homes.dedup();
    let settled = settle(&pieces, &homes, slack_rows);
    let own = pieces.into_iter().zip(settled).filter(|(_, at)| *at == home).map(|(piece, _)| piece);
    // In turn rather than in runs, so that a filter which rules out a season leaves the tasks even.
    let count = |tasks: &[Home]| tasks.iter().filter(|&&other| other == home).count();
    let (turn, mut loads) = (count(&tasks[..index]), vec![0; count(tasks)]);
    let is_ours = |piece: &Piece| {
        let least = (0..loads.len()).min_by_key(|&task| loads[task]).expect("this task is one");
        loads[least] += piece.effort_rows();
        least == turn
    };
    own.filter(is_ours).collect()
}

/// The home of each of `pieces`. A small share may be exceeded by up to `slack_rows`, or with few
/// pieces to a node every range of time would send many of them somewhere new.
fn settle(pieces: &[Piece], homes: &[Home], slack_rows: u64) -> Vec<Home> {
    // Pieces choose in classes of size, as if there were no smaller ones: those come and go with
    // ingest, and only fill the gaps. Within a class it is always the same ones that come late, so
    // that only they are cached twice.
    let mut order: Vec<_> = (pieces.iter().enumerate())
        .map(|(number, piece)| (Reverse(piece.effort_rows().ilog(4)), name(piece), number))
        .collect();
    order.sort_unstable();
    let (mut loads, mut settled) = (vec![0; homes.len()], vec![Home::default(); pieces.len()]);
    let mut all_rows = 0;
    for class in order.chunk_by(|a, b| a.0 == b.0) {
        all_rows += class.iter().map(|&(.., number)| pieces[number].effort_rows()).sum::<u64>();
        let share = all_rows / homes.len() as u64;
        let full = (share * FULL_PERCENT / 100).max(share + slack_rows.min(share));
        for &(_, name, number) in class {
            let rows = pieces[number].effort_rows();
            let excess = |load: u64| (load + rows / 2).saturating_sub(full);
            let (home, load) = (homes.iter().zip(&mut loads))
                .min_by_key(|(home, load)| (excess(**load), Reverse(home.appeal(name))))
                .expect("the task that asks has a home");
            *load += rows;
            settled[number] = *home;
        }
    }
    settled
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};
    use std::ops::Range;

    use super::*;

    /// The cache through which each part of each file is read.
    type Reads = BTreeMap<(ScanFile, usize), (u64, u64)>;

    fn files(numbers: Range<u64>, rows: u64) -> Vec<ScanFile> {
        numbers
            .map(|n| ScanFile {
                key: format!("t/{n}").into(),
                size_bytes: 0,
                rows,
                checksum: None,
                copy: None,
            })
            .collect()
    }

    fn homes(caches: Range<u64>, boot: u64) -> Vec<Home> {
        caches.map(|cache| Home { cache, node: cache + 1_000 * boot }).collect()
    }

    fn scan(files: &[ScanFile], homes: &[Home], tasks: usize) -> Reads {
        scan_with_slack(files, homes, tasks, 0)
    }

    fn scan_with_slack(files: &[ScanFile], homes: &[Home], tasks: usize, slack_rows: u64) -> Reads {
        let pieces = pieces(files, 1 << 20);
        let (tasks, mut read) = (of_tasks(homes, &pieces, tasks), Reads::new());
        for index in 0..tasks.len() + 2 {
            for piece in pieces_of_task(pieces.clone(), &tasks, index, slack_rows) {
                let how = (tasks[index].cache, piece.effort_rows());
                assert_eq!(read.insert((piece.file, piece.part), how), None, "read twice");
            }
        }
        assert_eq!(read.len(), pieces.len());
        read
    }

    #[test]
    fn every_piece_is_read_once_and_no_node_has_much_more_than_its_share() {
        let table = [files(0..96, 10_000_000), files(100..600, 500)].concat();
        for (nodes, tasks) in [(0, 3), (1, 1), (8, 3), (8, 8), (8, 11), (8, 32), (48, 64)] {
            let mut loads = BTreeMap::new();
            for (cache, rows) in scan(&table, &homes(1..1 + nodes, 0), tasks).into_values() {
                *loads.entry(cache).or_insert(0) += rows;
            }
            let share = loads.values().sum::<u64>() / nodes.clamp(1, tasks as u64);
            assert!(loads.values().all(|&rows| rows < share * 11 / 10), "{nodes}, {tasks}");
        }
    }

    #[test]
    fn in_a_large_swarm_slack_keeps_many_ranges_from_copying_a_piece_to_many_caches() {
        let table = files(0..90, 11_000_000);
        let copies = |slack_rows| {
            let ranges = (0..60).step_by(5).flat_map(|first| [first..first + 30, first..90]);
            let scan = |range: Range<usize>| {
                scan_with_slack(&table[range], &homes(1..65, 0), 64, slack_rows)
            };
            BTreeSet::from_iter(ranges.flat_map(scan)).len() as f64 / (4 * table.len()) as f64
        };
        let (without, with) = (copies(0), copies(6_000_000));
        println!("{without:.2} copies of each piece without slack, and {with:.2} with it");
        assert!(with < 1.5 && with < without);
    }

    #[test]
    fn pieces_stay_put_through_ingest_other_ranges_restarts_and_losses() {
        let table = files(0..90, 10_000_000);
        let first = scan(&table, &homes(1..9, 0), 32);
        let percent_moved = |then: Reads| {
            let moved = then.iter().filter(|(it, at)| first.get(it).is_some_and(|was| was != *at));
            100 * moved.count() / first.len()
        };
        let grown = [table.clone(), files(200..900, 500)].concat();
        assert_eq!(percent_moved(scan(&grown, &homes(1..9, 0), 32)), 0);
        assert_eq!(percent_moved(scan(&table, &homes(1..9, 1), 32)), 0);
        for range in [0..30, 17..77, 55..90] {
            assert!(percent_moved(scan(&table[range], &homes(1..9, 0), 16)) < 10);
        }
        assert!(percent_moved(scan(&table, &homes(2..9, 0), 28)) < 100 / 8 + 10);
    }
}
