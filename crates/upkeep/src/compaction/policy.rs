//! Which files to merge. No I/O, and no memory: it is a function of one snapshot and the time, and
//! the time only says whether to wait for more.
//!
//! A file's *level* is the most compactions that any of its rows has been through. Files are merged
//! [`FAN_IN`] at a time with others of their level, and one at [`LAST_LEVEL`] is left for good.
//! Each file is on a *compaction group*:
//!
//! - The **level 0** has the files as they were written. Its trickle of tiny files and its bulk loads
//!   are merged apart, so that the one never waits for the other.
//! - An **era** has sorted files that are too small to be cut by time, and stray rows.
//! - A **cell** has the pieces that merges have [cut](super::cut) for it. Once the writers have
//!   moved on, they become one file that covers the whole cell.
//!
//! A load is not written again for the sake of a few rows. Its large pieces stay as they are, and the late rows
//! of neighbouring cells are merged with each other, into cells as wide as their own density calls for.
//!
//! At four files a second, levels 1 to 3 are reached after 4 seconds, a minute and 17 minutes. With thousands of rows
//! a second, the last two come [sooner](EARLY_FAN_IN).
//!
//! When nothing large is due, [outdated](DataFile::is_outdated) files are written again as they are,
//! whatever their level, and so gain the summaries, copies and checksums of this build. So are those that lack the
//! age by which a retention goes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use apiary_table::series_copy::SeriesCopy;
use apiary_table::{Bound, DataFile, Definition, Snapshot};
use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

use super::cut::Cut;
use super::span::{self, Span};

pub(super) const FAN_IN: usize = 16;
const LAST_LEVEL: u8 = 5;
/// From this level on, rows span enough time for their density to be known.
const FIRST_CUT_LEVEL: u8 = 3;
const MOST_INPUTS: usize = 1_024;
/// A light merge takes about as long for this many tiny files as for a few, since it mostly waits for the store.
const MOST_LIGHT_INPUTS: usize = 4 * FAN_IN;
/// Few, because the merging of new rows waits for them.
const OUTDATED_AT_ONCE: usize = 8;

/// Once nothing has arrived for this long, the first two levels stop waiting for a full fan-in.
/// The others do not, or a slow trickle would use up its levels on a few rows.
const QUIET_MS: i64 = 5_000;
const FAN_IN_WHEN_QUIET: [usize; 2] = [2, 4];
/// Every look-up reads the files of level 1 whole, since they are too small for summaries by series. So this many are
/// merged as soon as they have this many rows between them.
const EARLY_FAN_IN: usize = 4;
const ROWS_WORTH_SUMMARISING: u64 = 64_000;
/// Each merge of a load leaves a few stray rows, which are best gathered once.
const FAN_IN_WHILE_LOADING: usize = 4 * FAN_IN;
/// The pieces that a bulk load leaves in a cell are of no higher level than this.
const LAST_LOADING_LEVEL: u8 = 2;
/// A bulk file waits this long for others to fill its merge.
const BULK_WAIT_MS: i64 = 30_000;
/// A cell waits for bulk files to be cut, since they may have more rows for it, unless they arrived
/// this long after its own.
const CELL_WAIT_MS: i64 = 600_000;
/// A load whose writes are sorted on their way in is taken to go on for this long after the last.
const SORTED_LOAD_WAIT_MS: i64 = 15_000;
/// Late rows do not have a settled cell written again if it is this many times their size. A cell is settled
/// if its other pieces stay, or if it has one file, which is older than them by this much.
const MOST_REWRITING_FOR_LATE_ROWS: u64 = 16;
const BACKFILL_MS: i64 = 24 * 3_600_000;
/// The late rows of two cells are merged unless more than this many cells lie between.
const MOST_CELLS_BETWEEN_LATE_ROWS: i64 = 16;
/// The writers have moved on from a cell once another has rows that are newer by this much.
const MOVED_ON_MS: i64 = 60_000;
/// Rows share a file only if they were committed within this part of the table's retention.
const RETENTION_WINDOWS: i64 = 8;
/// Merges that judge a density differently leave cells of neighbouring widths, which share a compaction group.
const MOST_NESTING: i64 = 4;

/// Fetching a file is as much trouble as merging this many bytes.
const BYTES_PER_FETCH: u64 = 16 << 10;
/// A page, and what it takes to decompress one.
const READER_BYTES_PER_COLUMN: u64 = 64 << 10;

/// The sizes that follow from the largest merge that a node can hold in memory.
#[derive(Debug, Clone, Copy)]
pub(super) struct Sizes {
    pub(super) merge_bytes: u64,
}

impl Sizes {
    /// What a cell is expected to hold, which leaves room for a wrong guess.
    pub(super) fn cell_bytes(self) -> u64 {
        self.merge_bytes / 5 * 4
    }

    /// A file this large gains nothing by being merged with its like.
    fn full_bytes(self) -> u64 {
        self.merge_bytes / 2
    }

    /// A piece of a load that is this large is not worth writing again.
    pub(super) fn staying_bytes(self) -> u64 {
        self.merge_bytes / 3
    }

    /// What the rows that are sorted at once may take.
    pub(super) fn buffer_bytes(self) -> usize {
        2 * self.merge_bytes as usize
    }

    /// Less than this is merged in passing, by the node that tends the table, whose tail of tiny
    /// files waits meanwhile. So it is no more than about a second's work.
    pub(super) fn heavy_bytes(self) -> u64 {
        self.merge_bytes / 16
    }

    /// This much keeps a shed's uplink busy for several seconds.
    pub(super) fn link_filling_bytes(self) -> u64 {
        self.merge_bytes / 4
    }

    /// Less than this does not deserve a cell of its own.
    pub(super) fn substantial_bytes(self) -> u64 {
        self.merge_bytes / 16
    }

    /// A sorted file this large is merged as it is, and not sorted again.
    pub(super) fn run_bytes(self) -> u64 {
        self.merge_bytes / 32
    }

    /// How many files of the table a merge can afford to be reading at once.
    pub(super) fn open_files(self, definition: &Definition) -> usize {
        let columns = definition.schema.fields().len() as u64;
        (self.merge_bytes / (columns * READER_BYTES_PER_COLUMN)).max(1) as usize
    }

    /// An unsorted file this large is a bulk load.
    fn bulk_bytes(self) -> u64 {
        self.merge_bytes / 64
    }
}

/// Some files to be swapped for sorted ones.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Merge {
    /// Keys, oldest first.
    pub(super) inputs: Vec<String>,
    pub(super) cut: Cut,
    pub(super) weight_bytes: u64,
    /// Whether its inputs are of the trickle in level 0.
    #[serde(skip)]
    pub(super) is_of_tail: bool,
}

impl Merge {
    pub(super) fn is_heavy(&self, sizes: Sizes) -> bool {
        let fetches = self.inputs.len().saturating_sub(MOST_LIGHT_INPUTS) as u64;
        self.weight_bytes + fetches * BYTES_PER_FETCH >= sizes.heavy_bytes()
    }
}

#[derive(Clone, Copy)]
struct Item<'a> {
    file: &'a DataFile,
    weight_bytes: u64,
    level: u8,
    arrived_ms: i64,
    compaction_group: CompactionGroup,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CompactionGroup {
    /// `None` for rows that have no time, or no era of their own.
    span: Option<Span>,
    retention_window: i64,
}

impl CompactionGroup {
    fn cell(self) -> Option<Span> {
        self.span.filter(|span| !span.is_era())
    }
}

struct Planner<'a> {
    snapshot: &'a Snapshot,
    sizes: Sizes,
    now_ms: i64,
    is_quiet: bool,
    /// When the oldest bulk file arrived, of those that have yet to be cut.
    loading_since_ms: Option<i64>,
    /// Whether writes that were sorted on their way in are still arriving.
    is_loading_sorted: bool,
    merges: Vec<Merge>,
}

/// The keys of files that cannot be merged just now.
#[derive(Debug, Default)]
pub(super) struct LeftOut {
    /// The inputs of the heavy merges that are under way.
    pub(super) taken: BTreeSet<String>,
    /// Those of the light ones, and of those of the tail. Neither has most of any cell.
    pub(super) merging: BTreeSet<String>,
    /// New files whose rows may yet be corrected.
    pub(super) young: BTreeSet<String>,
    pub(super) damaged: BTreeSet<String>,
    /// Those that a slow statement is rewriting.
    pub(super) reserved: BTreeSet<String>,
}

/// The keys of the files that are due to be merged, and of those that a load under way may add neighbours to.
pub(super) fn passing_files(snapshot: &Snapshot, sizes: Sizes, now_ms: i64) -> BTreeSet<String> {
    let items = Vec::from_iter(snapshot.files().map(|file| Item::of(file, snapshot)));
    let is_loading = items.iter().any(|it| it.is_bulk(sizes) || it.is_of_sorted_load_at(now_ms));
    let recent = items.iter().filter(|it| is_loading && !it.has_rested(now_ms, CELL_WAIT_MS));
    let merges = plan(snapshot, sizes, i64::MAX, &LeftOut::default());
    let merged = merges.into_iter().flat_map(|merge| merge.inputs);
    recent.map(|item| item.file.key.clone()).chain(merged).collect()
}

/// The merges that are due at `now_ms`. No two share a file.
pub(super) fn plan(
    snapshot: &Snapshot,
    sizes: Sizes,
    now_ms: i64,
    left_out: &LeftOut,
) -> Vec<Merge> {
    let mut items: Vec<_> = snapshot.files().map(|file| Item::of(file, snapshot)).collect();
    items.sort_by_key(|item| (item.arrived_ms, item.file.uploaded_ms()));
    let mut planner = Planner {
        snapshot,
        sizes,
        now_ms,
        is_quiet: false,
        loading_since_ms: None,
        is_loading_sorted: items.iter().any(|item| item.is_of_sorted_load_at(now_ms)),
        merges: Vec::new(),
    };
    planner.is_quiet = planner.has_rested(&items, QUIET_MS);
    let newest_in_a_cell = items.iter().rfind(|item| item.compaction_group.cell().is_some());
    let moved_on_ms = newest_in_a_cell.map_or(i64::MIN, |item| item.arrived_ms - MOVED_ON_MS);

    items.retain(|item| !left_out.damaged.contains(&item.file.key));
    items.retain(|item| !left_out.reserved.contains(&item.file.key));
    items.retain(|item| !left_out.merging.contains(&item.file.key));
    let has_retention = snapshot.definition().options.retention.is_some();
    let hiding_nan = snapshot.files_that_may_hide_nan();
    let is_outdated = |it: &Item| {
        it.file.is_outdated()
            || hiding_nan.contains(it.file.key.as_str())
            || SeriesCopy::is_due(it.file, snapshot.definition())
            || has_retention && it.was_written_sorted()
    };
    let outdated = Vec::from_iter(items.iter().copied().filter(is_outdated));
    items.retain(|item| item.level < LAST_LEVEL);
    let is_bulk = |item: &Item| item.is_bulk(sizes);
    planner.loading_since_ms = items.iter().find(|item| is_bulk(item)).map(|item| item.arrived_ms);
    items.retain(|item| !left_out.taken.contains(&item.file.key));
    items.retain(|item| !left_out.young.contains(&item.file.key));
    let (level_zero, sorted_layout): (Vec<_>, Vec<_>) =
        items.into_iter().partition(|item| item.level == 0);
    let (aged, level_zero): (Vec<_>, Vec<_>) = level_zero.into_iter().partition(|item| {
        has_retention && item.file.committed_by_ms().is_some()
            || hiding_nan.contains(item.file.key.as_str())
    });
    let (bulk, trickle): (Vec<_>, Vec<_>) = level_zero.into_iter().partition(is_bulk);
    planner.trickle(&trickle);
    // Questions are slow until these have summaries, so in a backlog they go first.
    planner.bulk(bulk);
    planner.sort_again(&aged);

    let (mut eras, cells): (BTreeMap<_, _>, BTreeMap<_, _>) = compaction_groups(sorted_layout)
        .into_iter()
        .partition(|(compaction_group, _)| compaction_group.cell().is_none());
    let is_substantial = |items: &[Item]| weight(items) >= sizes.substantial_bytes();
    let last_full = cells.iter().rfind(|(_, items)| is_substantial(items)).map(|(group, _)| *group);
    let mut strays = Vec::new();
    // A merge that is under way may have most of any cell's rows, which would leave the rest
    // looking like strays.
    for (compaction_group, items) in cells.into_iter().filter(|_| left_out.taken.is_empty()) {
        let is_closed =
            planner.is_whole(&items) && items.iter().all(|it| it.arrived_ms < moved_on_ms);
        let is_passed = planner.is_loaded(&items) && Some(compaction_group) < last_full;
        if (is_closed || is_passed) && !is_substantial(&items) {
            strays.extend(items);
        } else if let Some(cell) = compaction_group.cell() {
            strays.extend(planner.cell(cell, items, is_closed));
        }
    }
    for item in planner.late_rows(strays) {
        let span = item.compaction_group.span.map(Span::era);
        eras.entry(CompactionGroup { span, ..item.compaction_group }).or_default().push(item);
    }
    for (compaction_group, mut items) in eras {
        items.sort_by_key(|item| item.arrived_ms);
        planner.era(compaction_group.span, items);
    }
    if left_out.taken.is_empty() && !planner.merges.iter().any(|merge| merge.is_heavy(sizes)) {
        planner.summarise_again(outdated);
    }
    planner.merges
}

impl<'a> Item<'a> {
    fn of(file: &'a DataFile, snapshot: &Snapshot) -> Item<'a> {
        let sorted_layout = file.sorted_layout(snapshot.definition());
        let arrived_ms = file.committed_by_ms().unwrap_or(file.uploaded_ms());
        let retention_ms = snapshot
            .definition()
            .options
            .retention
            .and_then(|age| i64::try_from(age.as_millis()).ok());
        let compaction_group = CompactionGroup {
            span: sorted_layout
                .as_ref()
                .and_then(|sorted_layout| Span::from_hours(sorted_layout.hours.as_ref()?)),
            retention_window: retention_ms
                .map_or(0, |age| arrived_ms / (age / RETENTION_WINDOWS).max(1)),
        };
        let level = sorted_layout.map_or(0, |sorted_layout| sorted_layout.level);
        Item {
            file,
            weight_bytes: weight_bytes(file, snapshot.definition()),
            level,
            arrived_ms,
            compaction_group,
        }
    }

    /// A time in the future is somebody's mistake, and is not waited for.
    fn has_rested(&self, now_ms: i64, for_ms: i64) -> bool {
        now_ms.abs_diff(self.arrived_ms) >= for_ms as u64
    }

    fn is_bulk(&self, sizes: Sizes) -> bool {
        self.level == 0 && self.weight_bytes >= sizes.bulk_bytes()
    }

    fn is_of_tail(&self, sizes: Sizes) -> bool {
        self.level == 0 && !self.is_bulk(sizes) && self.file.committed_by_ms().is_none()
    }

    /// Whether a [large write](super::load) made it, and no compaction.
    fn was_written_sorted(&self) -> bool {
        self.level > 0 && self.file.committed_by_ms().is_none()
    }

    fn is_of_sorted_load_at(&self, now_ms: i64) -> bool {
        !self.has_rested(now_ms, SORTED_LOAD_WAIT_MS) && self.was_written_sorted()
    }
}

/// Values that compress to nearly nothing still take time and memory to merge, and to scan.
pub(super) fn least_bytes_per_row(definition: &Definition) -> u64 {
    (definition.schema.fields().len() as u64 / 2).max(3)
}

pub(super) fn weight_bytes(file: &DataFile, definition: &Definition) -> u64 {
    file.weight_bytes().max(file.rows * least_bytes_per_row(definition))
}

fn weight(items: &[Item]) -> u64 {
    items.iter().map(|item| item.weight_bytes).sum()
}

/// Groups `items` by compaction group, keeping their order.
fn compaction_groups(items: Vec<Item>) -> BTreeMap<CompactionGroup, Vec<Item>> {
    let in_use: BTreeSet<_> = items.iter().map(|item| item.compaction_group).collect();
    let mut compaction_groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for item in items {
        let wider = item.compaction_group.cell().into_iter().flat_map(|cell| {
            cell.wider()
                .filter(move |it| !it.is_era() && it.width_hours <= cell.width_hours * MOST_NESTING)
        });
        let wider = wider.map(|span| CompactionGroup { span: Some(span), ..item.compaction_group });
        let compaction_group = wider
            .filter(|compaction_group| in_use.contains(compaction_group))
            .last()
            .unwrap_or(item.compaction_group);
        compaction_groups.entry(compaction_group).or_default().push(item);
    }
    compaction_groups
}

impl Planner<'_> {
    fn has_rested(&self, items: &[Item], for_ms: i64) -> bool {
        items.iter().all(|item| item.has_rested(self.now_ms, for_ms))
    }

    /// Whether no load is likely to have more rows for the compaction group that holds `items`.
    fn is_whole(&self, items: &[Item]) -> bool {
        let is_older =
            |since_ms: i64| items.iter().all(|it| since_ms - it.arrived_ms >= CELL_WAIT_MS);
        self.loading_since_ms.is_none_or(is_older)
            && (!self.is_loading_sorted || self.has_rested(items, CELL_WAIT_MS))
    }

    fn is_loaded(&self, items: &[Item]) -> bool {
        self.is_whole(items) && self.has_rested(items, QUIET_MS)
    }

    fn trickle(&mut self, items: &[Item]) {
        // Only a file that has been compacted has an age, or statistics that can be relied on.
        let cannot_stay = |item: &Item| {
            let eras =
                self.hours(item).map(|hours| [hours.start, hours.end - 1].map(Span::era_around));
            self.snapshot.definition().options.retention.is_some()
                || eras.is_some_and(|[first, last]| first != last)
        };
        let is_due = match self.is_quiet {
            true => items.len() >= FAN_IN_WHEN_QUIET[0] || items.iter().any(cannot_stay),
            false => items.len() >= FAN_IN,
        };
        if !is_due {
            return;
        }
        // A merge that loses one input loses all its work, and the next would be larger and slower still.
        // So while the table is busy, a tail that has grown is merged in parts that succeed separately. They are
        // as few as can all be light.
        let light_parts = (weight(items) as usize)
            .div_ceil(self.sizes.heavy_bytes() as usize * 3 / 4)
            .max(items.len().div_ceil(MOST_LIGHT_INPUTS));
        let parts = match self.is_quiet || items.len() > MOST_INPUTS {
            true => 1,
            false => light_parts.min(items.len() / FAN_IN),
        };
        for part in items.chunks(items.len().div_ceil(parts)) {
            self.pack(part).into_iter().for_each(|group| self.merge(group, None));
        }
    }

    /// Files that were sorted for another `series` keep their age, so they are merged only with
    /// others of about that age. `items` are in order of age.
    fn sort_again(&mut self, items: &[Item]) {
        for peers in items.chunk_by(|a, b| {
            a.compaction_group.retention_window == b.compaction_group.retention_window
        }) {
            self.pack(peers).into_iter().for_each(|group| self.merge(group, None));
        }
    }

    /// The newest go first, since they are asked about most.
    fn summarise_again(&mut self, mut items: Vec<Item>) {
        let merged: BTreeSet<_> = self.merges.iter().flat_map(|merge| &merge.inputs).collect();
        // Files that are not sorted as the table asks are merged anyway.
        items.retain(|item| item.level > 0 && !merged.contains(&item.file.key));
        items.retain(|item| item.weight_bytes <= 2 * self.sizes.merge_bytes);
        items.sort_by_key(|item| item.compaction_group.cell().map(|cell| cell.hours().start));
        for item in items.into_iter().rev().take(OUTDATED_AT_ONCE) {
            self.merge(&[item], Some(item.compaction_group.cell().map_or(Cut::Eras, Cut::Keep)));
        }
    }

    /// Files that were sent side by side arrive shuffled, so they are grouped by their rows' time.
    fn bulk(&mut self, mut items: Vec<Item>) {
        let mut ends: Vec<_> =
            items.iter().filter_map(|item| Some(self.hours(item)?.end)).collect();
        ends.sort_unstable();
        let usual_era = ends.get(ends.len() / 2).map(|&hour| Span::era_around(hour));
        // Late rows spoil most files' least time, and absurd ones a few files' greatest.
        let hour = |hours: Range<i64>| {
            let is_absurd =
                usual_era.is_some_and(|era| hours.end > era.hours().end + era.width_hours);
            if is_absurd { hours.start } else { hours.end }
        };
        items.sort_by_cached_key(|item| self.hours(item).map(hour));
        for group in self.pack(&items) {
            let is_full = weight(group) >= self.sizes.full_bytes();
            let has_waited = group.chunks(1).any(|item| self.has_rested(item, BULK_WAIT_MS));
            if is_full || self.is_quiet || has_waited {
                self.merge(group, None);
            }
        }
    }

    fn era(&mut self, era: Option<Span>, items: Vec<Item>) {
        let items = if era.is_some() { self.unless_overfull(items) } else { items };
        let newest_rows: u64 = items.iter().filter(|it| it.level == 1).map(|it| it.file.rows).sum();
        let first_fan_in = match self.loading_since_ms {
            Some(_) => FAN_IN_WHILE_LOADING,
            None if self.is_loading_sorted => FAN_IN_WHILE_LOADING,
            None if self.is_quiet => FAN_IN_WHEN_QUIET[1],
            None if era.is_some() && newest_rows >= ROWS_WORTH_SUMMARISING => EARLY_FAN_IN,
            None => FAN_IN,
        };
        self.levels(&items, first_fan_in, None);
    }

    /// Returns the pieces that are too small to have the rest written again.
    fn cell<'i>(&mut self, cell: Span, items: Vec<Item<'i>>, is_closed: bool) -> Vec<Item<'i>> {
        let (mut items, sizes) = (self.unless_overfull(items), self.sizes);
        let (is_loaded, cell_bytes) = (self.is_loaded(&items), weight(&items));
        let stays = |item: &Item| {
            let is_large = item.level == 1 && item.weight_bytes >= sizes.staying_bytes();
            is_large && (cell_bytes > sizes.merge_bytes || item.was_written_sorted())
        };
        items.retain(|item| !stays(item));
        let is_late = |it: &Item| it.level == 1 && it.weight_bytes < sizes.substantial_bytes();
        let (late, rest): (Vec<Item>, Vec<Item>) = items.iter().partition(|item| is_late(item));
        let is_settled = match rest[..] {
            [] => true,
            [only] => late.iter().all(|it| it.arrived_ms - only.arrived_ms >= BACKFILL_MS),
            _ => false,
        };
        if is_settled && weight(&late) * MOST_REWRITING_FOR_LATE_ROWS <= cell_bytes {
            return if is_loaded { late } else { Vec::new() };
        }
        let is_due = |item: &Item| is_closed || is_loaded && item.level <= LAST_LOADING_LEVEL;
        let (due, mut others): (Vec<_>, Vec<_>) = items.iter().partition(|item| is_due(item));
        // Small pieces wait for a full fan-in, or they would climb a level with every pause.
        if weight(&due) >= self.sizes.substantial_bytes() {
            self.merge_together(&due, Some(Cut::Keep(cell)));
        } else {
            others = items;
        }
        self.levels(&others, FAN_IN, Some(Cut::Keep(cell)));
        Vec::new()
    }

    /// Merges those of `strays` that loads have left in neighbouring cells, and returns the others.
    fn late_rows<'i>(&mut self, strays: Vec<Item<'i>>) -> Vec<Item<'i>> {
        let (mut late, mut others): (Vec<_>, Vec<_>) =
            strays.into_iter().partition(|item| item.level == 1);
        late.sort_by_key(|it| (it.compaction_group.retention_window, it.compaction_group.span));
        let are_neighbours = |a: &Item, b: &Item| {
            let (a, b) = (a.compaction_group, b.compaction_group);
            a.retention_window == b.retention_window
                && a.span.zip(b.span).is_some_and(|(a, b)| {
                    let (narrower, wider) =
                        (a.width_hours.min(b.width_hours), a.width_hours.max(b.width_hours));
                    wider <= narrower * MOST_NESTING
                        && b.hours().start - a.hours().end
                            <= MOST_CELLS_BETWEEN_LATE_ROWS * narrower
                })
        };
        let is_loading = self.is_loading_sorted || self.loading_since_ms.is_some();
        for neighbours in late.chunk_by(are_neighbours) {
            for group in self.pack(neighbours) {
                // While a load goes on, cells are finished one by one, and their late rows wait for each other.
                if is_loading
                    && weight(group) < self.sizes.staying_bytes()
                    && group.len() < MOST_INPUTS / 4
                {
                    continue;
                }
                match group.len() > 1 && weight(group) >= self.sizes.substantial_bytes() {
                    true => self.merge(group, None),
                    false => others.extend(group),
                }
            }
        }
        others
    }

    fn levels(&mut self, items: &[Item], first_fan_in: usize, cut: Option<Cut>) {
        for level in 1..LAST_LEVEL {
            let is_peer =
                |item: &&Item| item.level == level && item.weight_bytes < self.sizes.full_bytes();
            let peers: Vec<_> = items.iter().filter(is_peer).copied().collect();
            if peers.len() >= if level == 1 { first_fan_in } else { FAN_IN } {
                self.merge_together(&peers, cut);
            }
        }
    }

    /// A load that is not in order of time shows each merge only a part of its density, so their
    /// cells are too wide. This cuts such pieces again, and returns the other items.
    fn unless_overfull<'i>(&mut self, items: Vec<Item<'i>>) -> Vec<Item<'i>> {
        let pieces: Vec<_> = items.iter().filter(|item| item.level == 1).copied().collect();
        // The node that took a large write may have had more memory than this one.
        let slack = if pieces.iter().all(Item::was_written_sorted) { 2 } else { 1 };
        if weight(&pieces) <= slack * self.sizes.merge_bytes {
            return items;
        }
        let hours = pieces.iter().filter_map(|piece| self.hours(piece));
        let Some(hours) = hours.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) else {
            return items;
        };
        let share = self.sizes.cell_bytes() as f64 / weight(&pieces) as f64;
        let widest = Span::width_within((hours.end - hours.start) as f64 * share);
        let is_too_wide = |item: &Item| {
            item.level == 1 && item.compaction_group.span.is_some_and(|it| it.width_hours > widest)
        };
        let (too_wide, others): (Vec<_>, Vec<_>) = items.iter().partition(|item| is_too_wide(item));
        if too_wide.is_empty() {
            return others;
        }
        if self.is_whole(&pieces) {
            let cut = Some(Cut::Cells { widest_hours: Some(widest) });
            self.pack(&too_wide).into_iter().for_each(|group| self.merge(group, cut));
        }
        // They wait for the pieces that they will share narrower cells with.
        Vec::new()
    }

    /// The hours that a file's rows lie in, by its statistics.
    fn hours(&self, item: &Item) -> Option<Range<i64>> {
        let definition = self.snapshot.definition();
        let column = super::time_column(definition)?;
        let stats = item.file.column_stats(&definition.schema, column);
        let hour =
            |bound: &Option<Bound>| match (bound, definition.schema.field(column).data_type()) {
                (Some(Bound::Int(day)), DataType::Date32) => Some(day * 24),
                (Some(Bound::Int(micros)), _) => span::hour(*micros),
                _ => None,
            };
        Some(hour(&stats.min)?..hour(&stats.max)? + 1)
    }

    /// Splits `items` into runs that each fit in one merge.
    fn pack<'s, 'i>(&self, mut items: &'s [Item<'i>]) -> Vec<&'s [Item<'i>]> {
        let mut groups = Vec::new();
        while !items.is_empty() {
            let mut bytes = 0;
            let fitting = items.iter().take(MOST_INPUTS).take_while(|item| {
                bytes += item.weight_bytes;
                bytes <= self.sizes.merge_bytes
            });
            let (group, rest) = items.split_at(fitting.count().max(1));
            groups.push(group);
            items = rest;
        }
        groups
    }

    fn merge_together(&mut self, items: &[Item], cut: Option<Cut>) {
        for group in self.pack(items).into_iter().filter(|group| group.len() > 1) {
            self.merge(group, cut);
        }
    }

    fn merge(&mut self, items: &[Item], cut: Option<Cut>) {
        let weight_bytes = weight(items);
        let shows_density = weight_bytes >= self.sizes.substantial_bytes()
            || items.iter().any(|item| item.level + 1 >= FIRST_CUT_LEVEL);
        let cut = cut.unwrap_or(if shows_density {
            Cut::Cells { widest_hours: None }
        } else {
            Cut::Eras
        });
        let inputs = items.iter().map(|item| item.file.key.clone()).collect();
        let is_of_tail = items.iter().all(|it| it.is_of_tail(self.sizes));
        self.merges.push(Merge { inputs, cut, weight_bytes, is_of_tail });
    }
}
