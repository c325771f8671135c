//! The files that a query would read, arranged by the packs that have them.
//!
//! The tree is opened only where somebody asks for a pack's members. So a question about six months that a few packs
//! answer never comes to the files below those.

use std::cell::OnceCell;
use std::ops::Range;

use apiary_exec::scan::Stretches;
use apiary_table::{DataFile, Outline};
use apiary_upkeep::packs::PackKind;
use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;

use crate::catalog::{Candidates, PinnedTable};
use crate::summary::packs::{Branch, Member, Pack, Places};
use crate::summary::{Owner, Summarised};

/// Fewer files with summaries than this are all asked.
const LEAST_SAMPLED_FROM: usize = 128;
const SAMPLED: usize = 16;

/// A file that the query would read, or a pack that has some. Whether that holds is checked only if it is chosen.
pub(super) enum Unit<'a> {
    File(&'a DataFile, &'a Outline),
    Pack(Box<Summarised<'a>>, &'a Branch),
}

pub(super) type Sampled<'a> = (&'a DataFile, &'a Outline);

pub(super) struct Units<'a> {
    table: &'a PinnedTable,
    packs: &'a [Pack],
    places: &'a Places,
    /// No pack outside this range is considered.
    asked: Range<i64>,
    /// The query's files, by their places.
    packed: Vec<Option<(&'a DataFile, &'a Outline)>>,
    is_wanted: BooleanBuffer,
    /// Those that are in no pack, in order of key.
    loose: Vec<(&'a DataFile, &'a Outline)>,
    /// Which places have a file of the snapshot.
    is_live: OnceCell<BooleanBuffer>,
}

impl<'a> Units<'a> {
    pub(super) fn new(
        (table, files): (&'a PinnedTable, &Candidates<'a>),
        (packs, places): (&'a [Pack], &'a Places),
        asked: Range<i64>,
    ) -> Units<'a> {
        let (mut packed, mut loose) = (vec![None; places.count()], Vec::new());
        for (file, place) in files.iter().zip(places_of(files, places)) {
            match place {
                Some(place) => packed[place] = Some(file),
                None => loose.push(file),
            }
        }
        loose.sort_by_key(|(file, _)| &file.key);
        let is_wanted = BooleanBuffer::collect_bool(packed.len(), |it| packed[it].is_some());
        Units { table, packs, places, asked, packed, is_wanted, loose, is_live: OnceCell::new() }
    }

    /// A few of those `files` that have summaries, if they are many. A file is likelier to be drawn the more rows it has,
    /// so those that are unlike all of the sample are seldom much of the work. Every node draws the same.
    pub(super) fn sample(files: &Candidates<'a>) -> Vec<Sampled<'a>> {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let lots = files.iter().filter(|(_, it)| it.is_summarised).map(|(file, outline)| {
            let seed = outline.span.as_ref().map_or(0, |it| it.start as u64) ^ outline.rows;
            let mixed = seed.wrapping_mul(GOLDEN_RATIO);
            ((mixed ^ mixed >> 32).wrapping_mul(GOLDEN_RATIO) / outline.rows.max(1), file, outline)
        });
        let mut lots = Vec::from_iter(lots);
        if lots.len() < LEAST_SAMPLED_FROM {
            return Vec::new();
        }
        let (drawn, ..) =
            lots.select_nth_unstable_by_key(SAMPLED, |&(lot, file, _)| (lot, &file.key));
        drawn.sort_by_key(|&(lot, file, _)| (lot, &file.key));
        drawn.iter().map(|&(_, file, outline)| (file, outline)).collect()
    }

    /// Those that are part of no other. Each of the query's files is in exactly one.
    pub(super) fn tops(&self) -> Vec<Unit<'a>> {
        let mut units = Vec::new();
        for (pack, branch) in self.packs.iter().zip(&self.places.tops) {
            self.add(pack, branch, &mut units);
        }
        units.extend(self.loose.iter().map(|&(file, outline)| Unit::File(file, outline)));
        units
    }

    pub(super) fn members(&self, unit: &Unit<'a>) -> Vec<Unit<'a>> {
        let mut units = Vec::new();
        if let Unit::Pack(source, branch) = unit
            && let Owner::Pack(pack) = source.owner
        {
            self.add_members(pack, branch, &mut units);
        }
        units
    }

    /// Adds `pack` if it is worth considering, and otherwise its members. Any others of its files than the query's
    /// have no row that passes the query's filters, so it does no harm that their cells are read.
    fn add(&self, pack: &'a Pack, branch: &'a Branch, units: &mut Vec<Unit<'a>>) {
        let (snapshot, files) = (&self.table.snapshot, count(&self.is_wanted, branch));
        if files == 0 {
            return;
        }
        // Showing that a cumulative pack holds takes the entries of all its files, and a query of recent times has
        // not fetched the old ones.
        let has_enough = match matches!(pack.kind, PackKind::Cumulative(_)) {
            true if snapshot.has_old_files() => 2 * files > branch.places.len(),
            true => files > 1,
            false => true,
        };
        let is_asked = pack.span.end >= self.asked.start && pack.span.start <= self.asked.end;
        match Summarised::pack(pack, snapshot.definition()).filter(|_| has_enough && is_asked) {
            Some(source) => units.push(Unit::Pack(Box::new(source), branch)),
            None => self.add_members(pack, branch, units),
        }
    }

    fn add_members(&self, pack: &'a Pack, branch: &'a Branch, units: &mut Vec<Unit<'a>>) {
        let (mut place, mut below) = (branch.places.start, branch.below.iter());
        for member in pack.members.iter() {
            match member {
                Member::File(_) => {
                    units.extend(self.packed[place].map(|(file, it)| Unit::File(file, it)));
                    place += 1;
                }
                Member::Pack(pack) => {
                    let branch = below.next().expect("each pack has a branch");
                    self.add(pack, branch, units);
                    place = branch.places.end;
                }
            }
        }
    }

    /// How many of the query's files `unit` has.
    pub(super) fn files(&self, unit: &Unit) -> usize {
        match unit {
            Unit::File(..) => 1,
            Unit::Pack(_, branch) => count(&self.is_wanted, branch),
        }
    }

    /// Adds the spans of those of the query's files in `unit` that have any of `times`.
    pub(super) fn add_spans(&self, unit: &Unit, times: &Stretches, spans: &mut Vec<Range<i64>>) {
        let span = |file: &Outline| file.span.clone().filter(|span| times.touches(span));
        match unit {
            Unit::File(_, file) => spans.extend(span(file)),
            Unit::Pack(pack, _) if !times.touches(&pack.span) => {}
            Unit::Pack(_, branch) => {
                let files = self.packed[branch.places.clone()].iter().flatten();
                spans.extend(files.filter_map(|(_, file)| span(file)));
            }
        }
    }

    /// Whether all the files that `unit` stands for are in the snapshot.
    pub(super) fn holds(&self, unit: &Unit) -> bool {
        let Unit::Pack(source, branch) = unit else { return true };
        let (snapshot, all) = (&self.table.snapshot, branch.places.len());
        match source.owner {
            _ if self.files(unit) == all => true,
            // Only the manifests that have its files are fetched.
            Owner::Pack(pack) if snapshot.has_old_files() => pack.holds_for(snapshot),
            _ => count(self.is_live.get_or_init(|| self.live_places()), branch) == all,
        }
    }

    fn live_places(&self) -> BooleanBuffer {
        let mut is_live = BooleanBufferBuilder::new(self.packed.len());
        is_live.append_n(self.packed.len(), false);
        let files = self.table.all_files();
        places_of(&files, self.places).flatten().for_each(|place| is_live.set_bit(place, true));
        is_live.finish()
    }
}

impl Unit<'_> {
    pub(super) fn packed(&self) -> &'static str {
        if matches!(self, Unit::Pack(..)) { ", packed" } else { "" }
    }
}

/// The place of each of `files`, in the order of [`Candidates::iter`].
fn places_of(files: &Candidates, places: &Places) -> impl Iterator<Item = Option<usize>> {
    files.by_section().flat_map(|(section, marks)| {
        let places = places.of_files(section);
        marks.set_indices().map(move |at| places[at].map(|place| place as usize))
    })
}

fn count(marks: &BooleanBuffer, branch: &Branch) -> usize {
    marks.slice(branch.places.start, branch.places.len()).count_set_bits()
}
