//! Cutting scans by series and by time.
//!
//! A *tile* is one share of the series for one stretch of time. Files that have a copy by series are cut
//! into tiles of a day, which are [placed](super::placement) on cards before anyone asks. A file without
//! one can be cut only by time, so its stretches have all series, and only one task downloads each.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use apiary_exec::scan::{Piece, ScanExec, ScanFile, Share, Stretches, effort_rows, skipping};
use apiary_planner::optimizer::series_order::Reach;
use apiary_table::{DataFile, Snapshot};

use super::halos::{KEPT_HALO_MICROS, LONGEST_HALO_FILE_MICROS};
use super::homes::{self, Unit};
use super::proof::{self, Checksum};
use super::sizes::{Sizes, most_holders};

pub(super) const DAY_MICROS: i64 = 86_400_000_000;
/// A day that is doubled this often is longer than any table.
const MOST_DOUBLINGS: u32 = 16;

/// A piece begins a stretch if it has at least one row for this many of the largest piece's.
const LARGE_ONE_IN: u64 = 4;

/// All uplinks together carry no more rows in a second than so many tasks get through.
const TASKS_AS_QUICK_AS_A_SHUFFLE: u64 = 8;

/// A file is kept for no more days than this after its first.
const MOST_LATER_DAYS: usize = 15;

/// A smaller share of a file would take longer to find on a card than to read.
pub(super) const LEAST_SHARE_ROWS: u64 = 48 * 1024;

/// How the files with copies that begin on one day are placed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Placed {
    day: i64,
    pub shares: usize,
    /// The [`most_holders`] of their table.
    nodes: usize,
}

pub(super) struct Days {
    /// Those on which some file of a table begins.
    days: BTreeMap<i64, Day>,
    share_rows: u64,
    nodes: usize,
}

/// The files that begin on one day.
struct Day {
    most_rows: u64,
    all_rows: u64,
    start: i64,
}

impl Days {
    pub(super) fn of<'a>(
        snapshot: &Snapshot,
        files: impl Iterator<Item = &'a Arc<DataFile>>,
        share_rows: u64,
    ) -> Days {
        let mut days = BTreeMap::new();
        for file in files {
            let start = skipping::span(snapshot.definition(), file).map_or(i64::MIN, |it| it.start);
            let none = Day { most_rows: 0, all_rows: 0, start };
            let day = days.entry(start.div_euclid(DAY_MICROS)).or_insert(none);
            (day.most_rows, day.all_rows) =
                (day.most_rows.max(file.rows), day.all_rows + file.rows);
            day.start = day.start.min(start);
        }
        Days { days, share_rows, nodes: most_holders(snapshot.rows()) }
    }

    /// How each file of `scan` is placed, if it is read from its copy.
    fn placing<'a>(
        scan: &'a ScanExec,
        sizes: &Sizes,
    ) -> impl Fn(&ScanFile) -> Option<Placed> + use<'a> {
        let days = scan.snapshot().map(|snapshot| {
            let own_files = scan.files().iter().filter_map(|file| snapshot.file(&file.key));
            // The entries of old files would have to be fetched, and matter only at the ends of the scan.
            match snapshot.has_old_files() {
                true => Days::of(snapshot, own_files, sizes.share_rows),
                false => Days::of(snapshot, snapshot.files(), sizes.share_rows),
            }
        });
        move |file| Some(file.copy.as_ref().and(days.as_ref())?.place(*scan.span_of(file).start()))
    }

    /// For a file whose times begin at `start`. All of a day's files are cut alike, as suits the largest, since a
    /// window needs the same series of each.
    pub(super) fn place(&self, start: i64) -> Placed {
        self.on(start.div_euclid(DAY_MICROS))
    }

    fn on(&self, day: i64) -> Placed {
        let shares = self.days.get(&day).map_or(1, |it| it.most_rows / self.share_rows);
        Placed {
            day,
            shares: 1 << shares.clamp(1, Share::STORED as u64).ilog2(),
            nodes: self.nodes,
        }
    }

    /// Every day whose holders keep a file of so many `rows` at these `times`. A file of late rows spans several,
    /// and is needed by a window over any of them. One that is near the day before or after is in its [halo](super::halos).
    pub(super) fn holding(&self, times: &Range<i64>, rows: u64) -> impl Iterator<Item = Placed> {
        let is_short = times.end.saturating_sub(times.start) <= LONGEST_HALO_FILE_MICROS;
        let halo_micros = if is_short { KEPT_HALO_MICROS } else { 0 };
        let first = self.place(times.start);
        let last = (times.end - 1).saturating_add(halo_micros).div_euclid(DAY_MICROS);
        let is_early = |day: &Day| times.start < day.start.saturating_add(halo_micros);
        let earlier = self.days.get(&first.day).is_some_and(is_early).then_some(first.day - 1);
        let later = self.days.range(first.day + 1..).take_while(move |(day, _)| **day <= last);
        let later = later.filter(move |(_, day)| is_short || rows * LARGE_ONE_IN <= day.all_rows);
        let others = (earlier.filter(|day| self.days.contains_key(day)).into_iter())
            .chain(later.take(MOST_LATER_DAYS).map(|(&day, _)| day));
        [first].into_iter().chain(others.map(|day| self.on(day)))
    }
}

impl Placed {
    /// The name of the tile that has this `share`. It is the same in every table, so that the rows which a join
    /// on series and time brings together are on one card.
    pub(super) fn tile(self, share: usize) -> u64 {
        (self.day * Share::STORED as i64 + (share * Share::STORED / self.shares) as i64) as u64
    }

    /// All tiles of its day, and all of the next.
    pub(super) fn and_the_next_day(self) -> [Placed; 2] {
        [self.day, self.day + 1].map(|day| Placed { day, shares: Share::STORED, ..self })
    }

    /// The share of each tile that a scan reads, and the shares that go with it. Those are the neighbours that
    /// have none of the `named` hashes: they need no reading, but some task must account for them.
    fn tiles(self, named: Option<&[u32]>) -> Vec<(usize, Range<usize>)> {
        let is_read =
            |&it: &usize| named.is_none_or(|all| Share::nth(it, self.shares).has_any(all));
        let mut tiles = Vec::new();
        for share in (0..self.shares).filter(is_read) {
            let start = tiles.last().map_or(0, |&(before, _)| before + 1);
            tiles.push((share, start..share + 1));
        }
        let (last, others) = tiles.pop().unwrap_or_default();
        tiles.push((last, others.start..self.shares));
        tiles
    }

    fn units(self, rows: u64, named: Option<&[u32]>) -> impl Iterator<Item = Unit> + use<> {
        let rows = rows.div_ceil(self.shares as u64);
        let unit =
            move |(share, _)| Unit { name: self.tile(share), rows, placed_among: Some(self.nodes) };
        self.tiles(named).into_iter().map(unit)
    }
}

/// The column of `scan` by which its copies are ordered, if sharing by it keeps any series order whole.
pub(super) fn stored_column(scan: &ScanExec) -> Option<usize> {
    let column = scan.columns().index_of(scan.shared_by()?).ok()?;
    scan.series_order_keys().is_none_or(|keys| keys.contains(&column)).then_some(column)
}

/// Whether `scan` names one value of that column, so that one tile of each day has all of its rows.
pub(super) fn is_in_one_share(scan: &ScanExec) -> bool {
    scan.named_hashes().is_some_and(|named| named.len() == 1)
}

/// Whether `column` is the time of `scan`, and its files follow one another well enough to keep tasks busy.
pub(super) fn can_be_cut_by_time(
    scan: &ScanExec,
    column: usize,
    reach: Reach,
    sizes: &Sizes,
) -> bool {
    scan.is_time_of_every_row(column) && scan.overlaps_little(scan.shared_by().is_some()) && {
        let (tiling, rows) = (Tiling::new(scan, true, &[reach], sizes), effort_rows(scan.files()));
        let even_rows = (rows / sizes.tasks_for_rows(rows) as u64).max(sizes.piece_rows);
        let most_rows = (LARGE_ONE_IN * even_rows).max(rows / TASKS_AS_QUICK_AS_A_SHUFFLE);
        tiling.units.iter().all(|unit| unit.rows <= most_rows)
    }
}

/// Whether `scan` reads its time, and can be cut by that into tiles.
pub(super) fn suit(scan: &ScanExec, reach: Reach, sizes: &Sizes) -> bool {
    let mut columns = 0..scan.columns().fields().len();
    columns.any(|column| can_be_cut_by_time(scan, column, reach, sizes))
}

/// Whether stretches that suit a window's `reach` would keep as many tasks busy as whole series would.
pub(super) fn are_enough(scan: &ScanExec, reach: Reach, sizes: &Sizes) -> bool {
    let (rows, by_series) = (effort_rows(scan.files()), stored_column(scan).is_some());
    reach == Reach::INSTANT
        || scan.is_of_few_series()
        || Tiling::new(scan, by_series, &[reach], sizes).units.len()
            >= sizes.tasks_for_series(rows, by_series).min(Share::STORED)
}

/// What the start of every stretch must be a multiple of, to hold whole buckets and to be long beside its margins.
fn granularity_micros(reaches: &[Reach]) -> i64 {
    let minutes = [1, 5, 20, 60, 240].map(|minutes| minutes * 60_000_000);
    let days = (0..=MOST_DOUBLINGS).map(|doublings| DAY_MICROS << doublings);
    let suits = |micros: &i64| {
        reaches.iter().all(|it| micros % it.bucket_micros == 0 && *micros >= it.margin_micros())
    };
    [1].into_iter().chain(minutes).chain(days).find(suits).unwrap_or(DAY_MICROS << MOST_DOUBLINGS)
}

/// The files of a scan whose tasks may have any rows, in units that each go to one task.
pub(super) struct Files {
    pub units: Vec<Unit>,
    /// Those that have copies, which make up the first units.
    placed: BTreeMap<Placed, Vec<ScanFile>>,
    /// One for each of the other units.
    pieces: Vec<Piece>,
    named: Option<Vec<u32>>,
}

impl Files {
    pub(super) fn new(scan: &ScanExec, sizes: &Sizes) -> Files {
        let (mut placed, mut others) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let placing = Days::placing(scan, sizes);
        for file in scan.files() {
            let place = placing(file);
            place.map_or(&mut others, |it| placed.entry(it).or_default()).push(file.clone());
        }
        let (pieces, named) = (homes::pieces(&others, sizes.piece_rows), scan.named_hashes());
        let tiles =
            placed.iter().flat_map(|(it, files)| it.units(effort_rows(files), named.as_deref()));
        Files { units: tiles.chain(pieces.iter().map(Unit::of)).collect(), placed, pieces, named }
    }

    /// The pieces of those units that are a task's `own`.
    pub(super) fn part(self, own: &[bool]) -> Vec<Piece> {
        let (mut own, mut pieces) = (own.iter(), Vec::new());
        for (place, files) in &self.placed {
            let tiles = place.tiles(self.named.as_deref()).into_iter();
            for share in tiles.filter(|_| own.next() == Some(&true)).flat_map(|(_, all)| all) {
                let piece = |file| Piece::parts_of(file, place.shares).nth(share);
                pieces.extend(files.iter().filter_map(piece));
            }
        }
        // The shares of one file are read together, while it is open.
        pieces.sort_by(|a, b| a.file.key.cmp(&b.file.key));
        pieces.extend(self.pieces.into_iter().filter(|_| own.next() == Some(&true)));
        pieces
    }
}

/// All series and all of time, cut into tiles that suit the files of one scan. Small files, such as those of
/// late rows, are read in part by each task whose time they touch.
pub(super) struct Tiling {
    /// One for each tile: those of the first stretch by share, then those of the second, and so on.
    pub units: Vec<Unit>,
    /// In order. The first begins at the earliest instant that there is.
    stretches: Vec<Stretch>,
    named: Option<Vec<u32>>,
}

struct Stretch {
    /// The times of the files that it was made for. It lasts until the next begins.
    times: Range<i64>,
    /// `None` if it has all series.
    place: Option<Placed>,
    unit: Unit,
    /// Where each of its pieces begins, in order, and the rows of that piece.
    pieces: Vec<(i64, u64)>,
}

/// Tiles of one task that have the same series, or parts of such tiles.
#[derive(Clone)]
pub(super) struct Group {
    pub series: Share,
    pub times: Stretches,
    /// Its [share](proof::share) of all series and all time.
    pub part: Checksum,
    /// Whether it is its task's first.
    pub is_first: bool,
}

impl Stretch {
    /// One for the `times` just after the last copy. Fresh files have a few late rows, so they begin no stretch.
    /// Without this one, each holder of the last day would download all of their rows.
    fn of_fresh_rows(scan: &ScanExec, times: Range<i64>) -> Option<Stretch> {
        let reaches =
            |file: &&ScanFile| !times.is_empty() && scan.span_of(file).contains(&times.start);
        let rows = scan.files().iter().filter(reaches).map(|file| file.rows).sum();
        let unit = Unit { name: times.start as u64, rows, placed_among: None };
        (rows > 0).then(|| Stretch { pieces: vec![(times.start, rows)], times, place: None, unit })
    }

    fn shares(&self) -> usize {
        self.place.map_or(1, |it| it.shares)
    }
}

impl Tiling {
    /// Unless it may be cut `by_series`, each tile has all of them.
    pub(super) fn new(
        scan: &ScanExec,
        by_series: bool,
        reaches: &[Reach],
        sizes: &Sizes,
    ) -> Tiling {
        let (mut pieces, granularity) = (Vec::new(), granularity_micros(reaches));
        let (placing, is_placed) = (Days::placing(scan, sizes), by_series || is_in_one_share(scan));
        for file in scan.files() {
            let place = placing(file).filter(|_| is_placed);
            let piece_rows = if file.copy.is_some() { u64::MAX } else { sizes.piece_rows };
            for piece in homes::pieces(std::slice::from_ref(file), piece_rows) {
                let (start, unit) = (scan.start_of(&piece), Unit::of(&piece));
                let start = start.saturating_sub(start.rem_euclid(granularity));
                let times = start..*scan.span_of(file).end();
                pieces.push(Stretch { times, place, unit, pieces: vec![(start, unit.rows)] });
            }
        }
        pieces.sort_by_key(|it| (it.times.start, it.place.is_none(), Reverse(it.unit.rows)));
        let unplaced = pieces.iter().filter(|it| it.place.is_none());
        let largest = unplaced.map(|it| it.unit.rows).max().unwrap_or(0);
        let has_copies = pieces.iter().any(|it| it.place.is_some());
        let largest = if has_copies { largest.max(sizes.piece_rows) } else { largest };

        let mut stretches: Vec<Stretch> = Vec::new();
        for piece in pieces {
            let is_large = piece.unit.rows * LARGE_ONE_IN >= largest;
            let goes_on = |last: &&mut Stretch| match (last.place, piece.place) {
                _ if piece.times.start == last.times.start => true,
                (last, Some(place)) => last.is_some_and(|it| it.day == place.day),
                (Some(_), None) => !is_large && piece.times.start < last.times.end,
                (None, None) => !is_large && last.unit.rows < 2 * largest,
            };
            let Some(last) = stretches.last_mut().filter(goes_on) else {
                stretches.push(piece);
                continue;
            };
            last.unit.rows += piece.unit.rows;
            last.pieces.extend(piece.pieces);
            if piece.place.is_some() {
                last.place = last.place.max(piece.place);
                last.times.end = last.times.end.max(piece.times.end);
            }
        }
        if let Some(last) = stretches.iter().rposition(|it| it.place.is_some()) {
            let start = stretches[last].times.end.saturating_add(granularity);
            let end = stretches.get(last + 1).map_or(i64::MAX, |next| next.times.start);
            let fresh = Stretch::of_fresh_rows(scan, start - start.rem_euclid(granularity)..end);
            stretches.splice(last + 1..last + 1, fresh);
        }
        stretches.iter_mut().take(1).for_each(|first| first.times.start = i64::MIN);
        let named = scan.named_hashes();
        let units = stretches.iter().flat_map(|stretch| match stretch.place {
            Some(place) => place.units(stretch.unit.rows, named.as_deref()).collect(),
            None => vec![stretch.unit],
        });
        Tiling { units: units.collect(), stretches, named }
    }

    /// The tiles that are a task's `own`, in at least one group. A group that has `most_rows` ends where the
    /// next piece begins. If the groups are read in turn, every series comes in order of time.
    pub(super) fn groups(&self, own: &[bool], most_rows: u64) -> Vec<Group> {
        let (mut by_share, mut own) = (BTreeMap::<_, Vec<_>>::new(), own.iter());
        // Shares of different widths overlap, so only neighbouring stretches that are cut alike are grouped.
        let (mut run, mut last_shares) = (0, 0);
        for (number, stretch) in self.stretches.iter().enumerate() {
            let shares = stretch.shares();
            let tiles = stretch.place.map_or(vec![(0, 0..1)], |it| it.tiles(self.named.as_deref()));
            for (_, all) in tiles.into_iter().filter(|_| own.next() == Some(&true)) {
                run += usize::from(std::mem::replace(&mut last_shares, shares) != shares);
                by_share
                    .entry((run, all.start, all.end, shares))
                    .or_default()
                    .extend(self.slices(number));
            }
        }
        let mut groups = Vec::new();
        for ((_, start, end, shares), slices) in by_share {
            let mut rows = 0;
            let is_last = |(_, more): &(_, u64)| {
                rows = if rows >= most_rows { *more } else { rows + more };
                rows >= most_rows
            };
            for slices in slices.split_inclusive(is_last) {
                let times = Stretches::from_iter(slices.iter().map(|(times, _)| times.clone()));
                let of_time: Checksum = times.ranges().iter().map(proof::share_of_time).sum();
                let part = of_time * proof::share(start..end, shares);
                groups.push(Group {
                    series: Share::among(start..end, shares),
                    times,
                    part,
                    is_first: groups.is_empty(),
                });
            }
        }
        if groups.is_empty() {
            let (times, part) = Default::default();
            groups.push(Group { series: Share::ALL, times, part, is_first: true });
        }
        groups
    }

    /// All the time of the stretch `number`, cut where its pieces begin, with about so many rows in each part.
    fn slices(&self, number: usize) -> impl Iterator<Item = (Range<i64>, u64)> {
        let stretch = &self.stretches[number];
        let end = self.stretches.get(number + 1).map_or(i64::MAX, |next| next.times.start);
        let cuts = || stretch.pieces[1..].iter().map(|&(start, _)| start);
        let times = [stretch.times.start].into_iter().chain(cuts()).zip(cuts().chain([end]));
        let rows = stretch.pieces.iter().map(|(_, rows)| rows / stretch.shares() as u64);
        times.map(|(start, end)| start..end).zip(rows)
    }

    /// The number of the stretch of each unit.
    pub(super) fn stretch_numbers(&self) -> impl Iterator<Item = usize> {
        self.stretches.iter().enumerate().flat_map(|(number, stretch)| {
            let tiles = stretch.place.map_or(1, |it| it.tiles(self.named.as_deref()).len());
            std::iter::repeat_n(number, tiles)
        })
    }

    /// Whether the stretch `number` is one of files with copies, which are on cards.
    pub(super) fn is_placed(&self, number: usize) -> bool {
        self.stretches[number].place.is_some()
    }

    pub(super) fn starts(&self) -> Vec<i64> {
        self.stretches.iter().map(|stretch| stretch.times.start).collect()
    }
}
