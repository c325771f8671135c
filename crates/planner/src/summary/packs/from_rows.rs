//! The summaries by series of a pack whose files lack them.
//!
//! A file of a million series has a handful of rows of each, so a summary by series would be as large as
//! the file. Eight such files are worth one. It is made from their rows, and higher packs merge it as usual.

use apiary_exec::scan::{ScanFile, WantedValues};
use apiary_table::Snapshot;

use super::candidates::{Candidate, Kind};
use crate::summary::build::can_be_a_dimension;
use crate::summary::{Granularity, Owner, Part, Summarised};

/// A summary is made from rows only if each of its own stands for about this many.
pub(super) const ROWS_PER_CELL: u64 = 8;

/// Adds to the `dimensions` that all `members` share the series columns that only files lack.
pub(super) fn add_series(
    dimensions: &mut Vec<String>,
    snapshot: &Snapshot,
    members: &[Summarised],
) {
    let table = snapshot.definition();
    for name in &table.options.series {
        let can_give = |it: &Summarised| it.is_a_file() || it.manifest.width_for([name]).is_ok();
        if !dimensions.contains(name)
            && members.iter().all(can_give)
            && table.schema.field_with_name(name).is_ok_and(|it| can_be_a_dimension(it.data_type()))
        {
            dimensions.push(name.clone());
        }
    }
}

impl Summarised<'_> {
    pub(super) fn is_a_file(&self) -> bool {
        self.file_rows().is_some()
    }

    /// How many rows it has, if it is a file.
    pub(super) fn file_rows(&self) -> Option<u64> {
        if let Owner::File(file) = self.owner { Some(file.rows) } else { None }
    }
}

impl Candidate {
    /// A rollup that some `members` lack, if its `dimensions` end with the last of the `series`. Hours are worth
    /// it only if most members have them.
    pub(super) fn rollup_from_rows(
        members: &[Summarised],
        (granularity, dimensions): (Granularity, &[String]),
        series: &[String],
    ) -> Option<Candidate> {
        let is_by_series = series.iter().all(|it| dimensions.contains(it))
            && dimensions.last().is_some_and(|it| series.contains(it));
        (is_by_series && granularity >= Granularity::HOUR).then_some(())?;
        let (sources, files) = inputs(members, |member| {
            let rollups = member.manifest.rollups_with(dimensions);
            let adequate = rollups.filter(|it| it.granularity <= granularity && !it.mixes_bands);
            adequate.map(|it| it.part).min_by_key(|part| part.rows)
        })?;
        (granularity > Granularity::HOUR || 2 * files.len() < members.len()).then_some(())?;
        let kind = Kind::Rollup { has_extreme_times: false };
        Some(Candidate { kind, granularity, dimensions: dimensions.len(), sources, files })
    }

    /// The latest rows by these `dimensions`.
    pub(super) fn latest(
        snapshot: &Snapshot,
        members: &[Summarised],
        dimensions: &[String],
    ) -> Option<Candidate> {
        let own =
            |it: &Summarised| it.manifest.latest.filter(|_| it.manifest.has_latest_by(dimensions));
        // A row that has no time can sort anywhere.
        let has_times = |it: &Summarised| it.is_complete(snapshot, &it.manifest.time_column);
        members.iter().all(|it| own(it).is_some() || has_times(it)).then_some(())?;
        let (sources, files) = inputs(members, own)?;
        let (kind, granularity) = (Kind::Latest, Granularity::SPAN);
        Some(Candidate { kind, granularity, dimensions: dimensions.len(), sources, files })
    }
}

/// The objects of each member's `own` summary, and the files that have none. `None` if a pack has none.
fn inputs(
    members: &[Summarised],
    own: impl Fn(&Summarised) -> Option<Part>,
) -> Option<(Vec<ScanFile>, Vec<ScanFile>)> {
    let (mut summaries, mut files) = (Vec::new(), Vec::new());
    for member in members {
        match (own(member), &member.owner) {
            (Some(part), _) => summaries.extend(member.scan(part, &WantedValues::default())),
            // Nobody would make a lost copy again for the sake of a pack.
            (None, Owner::File(file)) => {
                files.push(ScanFile { copy: None, ..ScanFile::from(*file) })
            }
            (None, Owner::Pack(_)) => return None,
        }
    }
    Some((summaries, files))
}
