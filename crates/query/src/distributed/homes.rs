//! Which task reads which part of which file, so that it is read where it is cached.
//!
//! A large file is cut into a few [`Piece`]s, or a month's files would not go round. Each piece has
//! its own order of preference among the nodes, by rendezvous hashing, and goes to the first that does
//! not have its fair share of the scan yet. That hardly depends on what else is scanned, so a piece
//! stays put when the range of time changes, or the table grows, or a node goes. A node's pieces are
//! then dealt among the tasks that are sent to it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use apiary_exec::scan::{Piece, SLOWNESS_WITHOUT_A_DISK, ScanFile};
use apiary_swarm::{Node, NodeId, Roster};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::sizes;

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
    /// A hash of the name of its site.
    pub site: u32,
    /// Its share of the tiles is one in this many of a full one.
    pub slowness: u8,
    /// Whether it has been slow of late, and so leaves most of its tiles to their other holders.
    pub is_eased: bool,
}

/// An eased node reads at most one in this many of its usual share.
const EASED_ONE_IN: u64 = 6;
/// It is slow to hear of a job and to plan it too, which counts as so many rows. So it has no part in a short scan.
const EASED_BEGINNING_ROWS: u64 = 10_000_000;

/// A card that is only this slow keeps its tiles, and leaves more of them to their other holders. It is found slow
/// in the midst of scans, which would have to download every tile that moved.
pub(super) const SLOWNESS_THAT_MOVES_NOTHING: u8 = 2;

impl Home {
    /// Of several homes, the one with the least distance from `name` is preferred. Every node must
    /// agree on that, so no floats are used.
    pub(super) fn distance(self, name: u64) -> u64 {
        (XxHash64::oneshot(self.cache, &name.to_le_bytes()) >> 8) * u64::from(self.holds_one_in())
    }

    /// It holds one in this many of a full share of the tiles.
    pub(super) fn holds_one_in(self) -> u8 {
        if self.slowness <= SLOWNESS_THAT_MOVES_NOTHING { 1 } else { self.slowness }
    }

    /// How many rows a sound node would scan while this one scans so many.
    pub(super) fn time_for(self, rows: u64) -> u64 {
        let rows = match self.is_eased && rows > 0 {
            true => (rows + EASED_BEGINNING_ROWS) * EASED_ONE_IN,
            false => rows,
        };
        rows * u64::from(self.slowness)
    }

    #[cfg(test)]
    pub(super) fn numbered(number: u64) -> Home {
        Home { cache: number, node: number, site: 0, slowness: 1, is_eased: false }
    }
}

impl From<&Node> for Home {
    fn from(node: &Node) -> Home {
        Home {
            cache: node.disk.map_or(node.id.as_u64(), u64::from),
            node: node.id.as_u64(),
            site: XxHash64::oneshot(0, node.site.as_bytes()) as u32,
            slowness: node
                .disk
                .map_or(SLOWNESS_WITHOUT_A_DISK, |_| node.slowness.unwrap_or(1).max(1)),
            is_eased: false,
        }
    }
}

/// The nodes that share the scans of a table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Homes {
    /// Those that can be given tasks.
    pub present: Vec<Home>,
    /// Those that are resting, or have lately gone and may come back with their disks.
    pub away: Vec<Home>,
}

impl Homes {
    /// For a table of so many rows. If not all nodes are needed, it is always the same ones that scan.
    pub(super) fn new(workers: &[Node], roster: &Roster, table_rows: u64) -> Homes {
        let disks = roster.nodes().iter().filter(|node| node.disk.is_some());
        let mut by_cache = BTreeMap::<_, Homes>::new();
        for home in workers.iter().map(Home::from) {
            by_cache.entry(home.cache).or_default().present.push(home);
        }
        for home in disks.map(Home::from) {
            by_cache.entry(home.cache).or_insert(Homes { present: Vec::new(), away: vec![home] });
        }
        let (mut homes, wanted) = (Homes::default(), sizes::holders(table_rows, roster.on_call()));
        for Homes { present, away } in by_cache.into_values() {
            if homes.present.len() < wanted {
                homes.present.extend(present);
                homes.away.extend(away);
            }
        }
        homes
    }

    /// The same, with these nodes eased. That moves no tile to another card.
    pub(super) fn easing(mut self, eased: &BTreeSet<NodeId>) -> Homes {
        let eased = BTreeSet::from_iter(eased.iter().map(|node| node.as_u64()));
        self.present.iter_mut().for_each(|home| home.is_eased = eased.contains(&home.node));
        self
    }

    pub(super) fn all(&self) -> Vec<Home> {
        [&self.present[..], &self.away].concat()
    }
}

/// A part of a scan that goes to one task.
#[derive(Clone, Copy, Debug)]
pub(super) struct Unit {
    /// The same in every scan that has this part.
    pub name: u64,
    /// The work of scanning it.
    pub rows: u64,
    /// If it is put on [cards](super::placement) before anyone asks, the [most holders](sizes::most_holders) of its table.
    pub placed_among: Option<usize>,
}

impl Unit {
    pub(super) fn of(piece: &Piece) -> Unit {
        let name = XxHash64::oneshot(piece.part as u64, piece.file.key.as_bytes());
        Unit { name, rows: piece.effort_rows(), placed_among: None }
    }
}

/// `files` in pieces of at least `piece_rows`. How a file is cut depends on that file alone.
pub(super) fn pieces(files: &[ScanFile], piece_rows: u64) -> Vec<Piece> {
    let parts = |file: &ScanFile| (file.rows / piece_rows).clamp(1, MOST_PIECES_OF_A_FILE);
    files.iter().flat_map(|file| Piece::parts_of(file, 1 << parts(file).ilog2())).collect()
}

/// Those of `homes` that are not eased, if they are `enough`.
fn without_the_eased(homes: &[Home], enough: usize) -> Vec<Home> {
    let sound = Vec::from_iter(homes.iter().copied().filter(|home| !home.is_eased));
    if sound.len() >= enough.max(1) { sound } else { homes.to_vec() }
}

/// The home of each of `tasks`. If they do not go round, those that most of `units` prefer.
pub(super) fn of_tasks(homes: &[Home], units: &[Unit], tasks: usize) -> Vec<Home> {
    let homes = without_the_eased(homes, tasks);
    let mut wanted: Vec<(u64, Home)> = homes.iter().map(|&home| (0, home)).collect();
    for unit in units.iter().filter(|_| (1..homes.len()).contains(&tasks)) {
        if let Some((rows, _)) = wanted.iter_mut().min_by_key(|(_, home)| home.distance(unit.name))
        {
            *rows += unit.rows;
        }
    }
    wanted.sort_by_key(|&it| Reverse(it));
    let mut in_turn = site_by_site(wanted.iter().map(|&(_, home)| home)).into_iter().cycle();
    (0..tasks).map(|_| in_turn.next().unwrap_or_default()).collect()
}

/// The first of `homes` at each site, then the second at each, and so on. A site has one link, so tasks that
/// take their nodes in this order use all the links alike.
pub(super) fn site_by_site(homes: impl IntoIterator<Item = Home>) -> Vec<Home> {
    let mut counts = BTreeMap::new();
    let numbered =
        |home: Home| (*counts.entry(home.site).and_modify(|it| *it += 1).or_insert(0), home);
    let mut homes = Vec::from_iter(homes.into_iter().map(numbered));
    homes.sort_by_key(|&(number, _)| number);
    homes.into_iter().map(|(_, home)| home).collect()
}

/// The task that each of `units` falls to, given the home of every task, and the node that
/// [reads](super::placement::readers) each unit that is on a card.
pub(super) fn task_of_each(
    units: &[Unit],
    readers: &[Option<Home>],
    tasks: &[Home],
    slack_rows: u64,
) -> Vec<usize> {
    let mut loads = BTreeMap::<Home, Vec<(u64, usize)>>::new();
    for (task, &home) in tasks.iter().enumerate() {
        loads.entry(home).or_default().push((0, task));
    }
    let readers = Vec::from_iter(readers.iter().map(|it| it.filter(|it| loads.contains_key(it))));
    // Beside tiles there are few other rows. Without any, all of an eased node's share would have to be fetched again.
    let enough = if readers.iter().any(Option::is_some) { 1 } else { loads.len() };
    let homes = without_the_eased(&Vec::from_iter(loads.keys().copied()), enough);
    let units = units.iter().zip(readers);
    let unheld = units.clone().filter(|(_, reader)| reader.is_none()).map(|(unit, _)| *unit);
    let mut settled = settle(&Vec::from_iter(unheld), &homes, slack_rows).into_iter();
    // In turn rather than in runs, so that a filter which rules out a season leaves the tasks even.
    let task_of = |(unit, reader): (&Unit, Option<Home>)| {
        let tasks = reader.or_else(|| settled.next()).and_then(|home| loads.get_mut(&home));
        let (rows, task) = tasks.and_then(|it| it.iter_mut().min()).expect("its home has a task");
        *rows += unit.rows;
        *task
    };
    units.map(task_of).collect()
}

/// The home of each of `pieces`. A small share may be exceeded by up to `slack_rows`, or with few
/// pieces to a node every range of time would send many of them somewhere new.
fn settle(pieces: &[Unit], homes: &[Home], slack_rows: u64) -> Vec<Home> {
    // Pieces choose in classes of size, as if there were no smaller ones: those come and go with
    // ingest, and only fill the gaps. Within a class it is always the same ones that come late, so
    // that only they are cached twice.
    let mut order: Vec<_> = (pieces.iter().enumerate())
        .map(|(number, piece)| (Reverse(piece.rows.ilog(4)), piece.name, number))
        .collect();
    order.sort_unstable();
    let (mut loads, mut settled) = (vec![0; homes.len()], vec![Home::default(); pieces.len()]);
    let mut all_rows = 0;
    for class in order.chunk_by(|a, b| a.0 == b.0) {
        all_rows += class.iter().map(|&(.., number)| pieces[number].rows).sum::<u64>();
        let share = all_rows / homes.len() as u64;
        let full = (share * FULL_PERCENT / 100).max(share + slack_rows.min(share));
        for &(_, name, number) in class {
            let rows = pieces[number].rows;
            let excess = |load: u64| (load + rows / 2).saturating_sub(full);
            let (home, load) = (homes.iter().zip(&mut loads))
                .min_by_key(|(home, load)| (excess(**load), home.distance(name)))
                .expect("units are dealt among some tasks");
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
        numbers.map(|n| ScanFile::unchecked(format!("t/{n}").into(), 0, rows)).collect()
    }

    fn homes(caches: Range<u64>, boot: u64) -> Vec<Home> {
        caches.map(|cache| Home { node: cache + 1_000 * boot, ..Home::numbered(cache) }).collect()
    }

    fn scan(files: &[ScanFile], homes: &[Home], tasks: usize) -> Reads {
        scan_with_slack(files, homes, tasks, 0)
    }

    fn scan_with_slack(files: &[ScanFile], homes: &[Home], tasks: usize, slack_rows: u64) -> Reads {
        let pieces = pieces(files, 1 << 20);
        let (units, readers) =
            (Vec::from_iter(pieces.iter().map(Unit::of)), vec![None; pieces.len()]);
        let (tasks, mut read) = (of_tasks(homes, &units, tasks), Reads::new());
        for (piece, task) in
            pieces.iter().cloned().zip(task_of_each(&units, &readers, &tasks, slack_rows))
        {
            let how = (tasks[task].cache, piece.effort_rows());
            assert_eq!(read.insert((piece.file, piece.part), how), None, "read twice");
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
