//! What is in the open packs of a table, and when one is worth making again.
//!
//! A cumulative pack has the latest rows. Those of the lasting tiers also have rollups with one bucket for their whole span.
//! Both have about a row for each series, however long the history is. A pack of one tier's rollups has what a plain pack
//! would, but only what is small enough to be uploaded again and again.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use apiary_exec::scan::skipping;
use apiary_table::{DataFile, Definition, Snapshot};
use apiary_upkeep::is_in_a_cell;
use apiary_upkeep::packs::{PackKind, Tier};

use super::candidates::{Candidate, Kind};
use super::{MergePlan, Pack};
use crate::summary::{Granularity, Manifest, Owner, Summarised};

/// A file this many times smaller than its neighbours has too few rollups to share a pack with them.
pub const SMALL: u64 = 8;
/// A file that is not settled has been left behind if it is this much older than the newest, or this large.
const STRAY_AFTER_MS: i64 = 3_600_000;
const MOST_YOUNG_BYTES: u64 = 4 << 20;
/// With larger files than this as they are written, the node that tends the table could not keep up.
const MOST_NEWEST_BYTES: u64 = 256 << 10;
/// Only so many of the newest files are in a tier. There are more only while compaction or packing is behind.
const MOST_FILES_OF_A_TIER: usize = 128;
/// Asking for one more object is as much trouble as fetching this many bytes.
const BYTES_PER_OBJECT: u64 = 32 << 10;
/// A cumulative pack is made once it would spare a look-up this much, and half of what that would still read.
const LEAST_SPARED_BYTES: u64 = 128 << 10;
/// A pack of rollups is made of no fewer, so it is made again for every second file.
const LEAST_MEMBERS: usize = 3;
/// None of its summaries is made from more than this. Merging hardly shrinks those that are finer than hours.
const MOST_SOURCE_BYTES: u64 = 8 << 20;
const MOST_FINE_SOURCE_BYTES: u64 = 4 << 20;

/// Those of the `loose` files that may be in open packs at `now`, and the tier of each. Those that have yet to be merged are
/// left out unless they come steadily, and the store `is_distant`.
pub fn tiers<'a>(
    snapshot: &Snapshot,
    mut loose: Vec<&'a DataFile>,
    (now, is_distant): (i64, bool),
) -> Vec<(Tier, &'a DataFile)> {
    let (table, with_newest) =
        (snapshot.definition(), is_distant && snapshot.is_steadily_written());
    let is_newly_written =
        |file: &DataFile| file.summaries().is_none() && file.size_bytes <= MOST_NEWEST_BYTES;
    loose.retain(|file| {
        skipping::span(table, file).is_some_and(|span| !is_ahead(&span, now))
            && (file.sorted_layout(table).is_some() || with_newest && is_newly_written(file))
    });
    let is_settled = |file: &DataFile| is_in_a_cell(file, table) && file.summaries().is_some();
    let most_rows = loose.iter().filter(|it| is_settled(it)).map(|it| it.rows).max();
    let newest_ms = loose.iter().map(|it| it.uploaded_ms()).max().unwrap_or(0);
    loose.sort_by_key(|file| Reverse(file.uploaded_ms()));
    let mut rooms = BTreeMap::new();
    let tiers = loose.into_iter().filter_map(|file| {
        let tier = match file.summaries() {
            None if file.sorted_layout(table).is_none() => Tier::Newest,
            None => Tier::Raw,
            _ if is_settled(file) && Some(file.rows * SMALL) >= most_rows => Tier::Settled,
            _ if is_settled(file) || newest_ms - file.uploaded_ms() > STRAY_AFTER_MS => Tier::Stray,
            _ if file.size_bytes > MOST_YOUNG_BYTES => Tier::Stray,
            _ => Tier::Young,
        };
        rooms.entry(tier).or_insert(0..MOST_FILES_OF_A_TIER).next()?;
        // A row that has no time can sort anywhere, so no merge of latest rows could drop it.
        let it = Summarised::any_file(file, table)?;
        it.is_complete(snapshot, &it.manifest.time_column).then_some((tier, file))
    });
    Vec::from_iter(tiers).into_iter().rev().collect()
}

/// Whether a plain `pack` may be in a cumulative one at `now`.
pub fn can_accumulate(snapshot: &Snapshot, pack: &Pack, now: i64) -> bool {
    let pack =
        Summarised::pack(pack, snapshot.definition()).map(|it| it.with_empty_series(snapshot));
    pack.is_some_and(|it| it.has_latest_by_series(snapshot) && !is_ahead(&it.span, now))
}

/// Whether `span` has times from a clock that is wrong by more than any time zone. No question "until now" could use a pack of those.
fn is_ahead(span: &Range<i64>, now: i64) -> bool {
    span.end > now.saturating_add(Granularity::DAY.micros())
}

/// Whether a pack of this `kind` is made so often that it has nothing else. Making it needs no names of its members' files.
pub fn has_only_latest_rows(kind: PackKind) -> bool {
    matches!(kind, PackKind::Cumulative(tier) if tier > Tier::Settled)
}

/// About what it takes to read the latest rows of `member`.
pub fn bytes_to_accumulate(member: &Summarised) -> u64 {
    let of_rows = if let Owner::File(file) = member.owner { file.size_bytes } else { 0 };
    BYTES_PER_OBJECT + member.manifest.latest.map_or(of_rows, |it| it.bytes)
}

/// Whether an open pack of `members` can be made, and would spare queries enough.
pub fn is_worth_making(snapshot: &Snapshot, members: &[Summarised], kind: PackKind) -> bool {
    let spares_enough = match kind {
        PackKind::Cumulative(_) => {
            // Until some member has latest rows, nothing shows that series repeat.
            let with_latest = members.iter().filter(|it| it.has_latest_by_series(snapshot));
            with_latest.map(bytes_to_accumulate).max().is_some_and(|left| {
                let read: u64 = members.iter().map(bytes_to_accumulate).sum();
                read - left >= LEAST_SPARED_BYTES.max(left / 2)
            })
        }
        _ => members.len() >= LEAST_MEMBERS,
    };
    spares_enough && !MergePlan::new(snapshot, members, kind).is_empty()
}

impl<'a> Summarised<'a> {
    /// The summaries of `file`, which may be none at all.
    pub fn any_file(file: &'a DataFile, table: &Definition) -> Option<Self> {
        Summarised::file(file, table).ok().or_else(|| {
            let time_column = table.options.time_column.clone()?;
            let manifest = Cow::Owned(Manifest::empty(time_column, Vec::new(), Vec::new(), None));
            let span = skipping::span(table, file)?;
            Some(Summarised { manifest, span, owner: Owner::File(file) })
        })
    }

    fn has_latest_by_series(&self, snapshot: &Snapshot) -> bool {
        self.manifest.latest.is_some()
            && self.manifest.has_latest_by(&snapshot.definition().options.series)
    }
}

impl Candidate {
    /// Those for a cumulative `pack` of `members`. There are none unless it can have latest rows by series.
    pub(super) fn cumulative(
        members: &[Summarised],
        pack: &Manifest,
        snapshot: &Snapshot,
        kind: PackKind,
    ) -> Vec<Candidate> {
        let series = &snapshot.definition().options.series;
        let of_latest = pack.dimensions_of_latest.unwrap_or(pack.dimensions.len());
        let latest = Candidate::latest(snapshot, members, &pack.dimensions[..of_latest]);
        let Some(latest) = latest.filter(|_| pack.has_latest_by(series)) else { return Vec::new() };
        let widths = (0..=of_latest).rev().filter(|_| !has_only_latest_rows(kind));
        let rollups = widths.filter_map(|width| {
            let shape = (Granularity::SPAN, &pack.dimensions[..width]);
            Candidate::rollup(members, shape)
                .or_else(|| Candidate::rollup_from_rows(members, shape, series))
        });
        rollups.chain([latest]).collect()
    }

    /// Those for a `pack` of the rollups of `members`.
    pub(super) fn of_a_tier(
        members: &[Summarised],
        pack: &Manifest,
        snapshot: &Snapshot,
    ) -> Vec<Candidate> {
        let mut all = Candidate::all(members, pack, snapshot, false);
        all.retain(|it| {
            let is_fine = it.granularity < Granularity::HOUR;
            let bytes = it.source_bytes() + it.files.iter().map(|it| it.size_bytes).sum::<u64>();
            !matches!(it.kind, Kind::Latest)
                && bytes <= if is_fine { MOST_FINE_SOURCE_BYTES } else { MOST_SOURCE_BYTES }
        });
        all
    }
}
