//! What is in a cumulative pack, and when one is worth making.
//!
//! A cumulative pack has the latest rows, and rollups with one bucket for its whole span. Both have about a row for
//! each series, however long the history is.

use apiary_table::Snapshot;

use super::candidates::Candidate;
use crate::summary::{Granularity, Manifest, Summarised};

/// A pack is made once it would spare a question about every series all but one row in this many.
const SAVING: u64 = 3;
/// Fewer rows than this are read in a moment. Each new pack changes the index, which every node then reads again.
const LEAST_SAVED_ROWS: u64 = 250_000;

/// Whether the latest rows of `members` are many times those of the table.
pub(super) fn would_save_rows(snapshot: &Snapshot, members: &[Summarised]) -> bool {
    let series = &snapshot.definition().options.series;
    let latest_rows = |member: &Summarised| {
        member.manifest.latest.filter(|_| member.manifest.has_latest_by(series)).map(|it| it.rows)
    };
    // Until some member has latest rows, nothing shows that series repeat.
    let Some(of_table) = members.iter().filter_map(latest_rows).max() else { return false };
    let read: u64 = members.iter().filter_map(|it| latest_rows(it).or(it.file_rows())).sum();
    read >= (SAVING * of_table).max(of_table + LEAST_SAVED_ROWS)
}

impl Candidate {
    /// Those for a cumulative `pack` of `members`. There are none unless it can have latest rows by series.
    pub(super) fn cumulative(
        members: &[Summarised],
        pack: &Manifest,
        snapshot: &Snapshot,
    ) -> Vec<Candidate> {
        let series = &snapshot.definition().options.series;
        let of_latest = pack.dimensions_of_latest.unwrap_or(pack.dimensions.len());
        let latest = Candidate::latest(snapshot, members, &pack.dimensions[..of_latest]);
        let Some(latest) = latest.filter(|_| pack.has_latest_by(series)) else { return Vec::new() };
        let rollups = (0..=of_latest).rev().filter_map(|width| {
            let shape = (Granularity::SPAN, &pack.dimensions[..width]);
            Candidate::rollup(members, shape)
                .or_else(|| Candidate::rollup_from_rows(members, shape, series))
        });
        rollups.chain([latest]).collect()
    }
}
