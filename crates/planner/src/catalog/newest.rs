//! What a query wants of a table's newest files, as far as its filters tell before it is planned.

use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_table::{Bound, ColumnStats, DataFile, Snapshot};
use datafusion::logical_expr::{LogicalPlan, TableScan};

use super::candidates::Inventory;
use super::{PinnedTable, pruning, scans_of};

/// A table with more new files than this is behind with its compaction.
const MOST_FILES: usize = 64;
/// The files that come next are taken to be like so many of the last.
const LIKE_THE_NEXT: usize = 6;

/// What one scan wants of them.
pub struct Newest {
    pub snapshot: Snapshot,
    /// Those that it may read, from the newest.
    pub files: Vec<Arc<DataFile>>,
    /// Whether it is likely to read most of the files that come next.
    pub wants_the_next: bool,
    /// Whether it rules out the times of most rows that are yet to come.
    pub excludes_the_present: bool,
}

impl Newest {
    /// Of each scan in the optimised `plan`.
    pub fn in_plan(plan: &LogicalPlan) -> Result<Vec<Newest>> {
        let scans = scans_of(plan)?;
        Ok(scans.iter().filter_map(|scan| Some(Newest::of(PinnedTable::of(scan)?, scan))).collect())
    }

    /// Whether it keeps to rows that have settled, so that a later version is likely to have the same files for it.
    pub fn is_of_the_past(&self) -> bool {
        self.files.is_empty() && self.excludes_the_present
    }

    fn of(table: &PinnedTable, scan: &TableScan) -> Newest {
        let (snapshot, filter) = (&table.snapshot, table.filter_of(scan));
        let is_new = |file: &&Arc<DataFile>| {
            file.summaries().is_none() || file.presence(snapshot.definition()).is_some()
        };
        let all = Vec::from_iter(snapshot.newest_files().take(MOST_FILES).filter(is_new).cloned());
        let inventory = Inventory::of(snapshot.section_of(all.clone()));
        let wanted = table.files_among(&inventory, filter.as_ref(), None).in_order();
        let is_wanted = |file: &&Arc<DataFile>| wanted.iter().any(|it| std::ptr::eq(*it, &***file));
        let files = Vec::from_iter(all.iter().filter(is_wanted).cloned());

        let last = &all[..all.len().min(LIKE_THE_NEXT)];
        let present = inventory.outlines().take(last.len()).filter_map(|it| it.span.clone());
        let from_now_on = present
            .map(|span| ColumnStats { min: Some(Bound::Int(span.end)), ..ColumnStats::default() });
        let excludes_the_present = (filter.and_then(|it| table.pruner(&it)))
            .and_then(|pruner| pruning::judge_times(table, &pruner, from_now_on.collect()))
            .is_some_and(|verdicts| !verdicts.contains(&true));
        Newest {
            snapshot: snapshot.clone(),
            wants_the_next: last.iter().filter(is_wanted).count() * 2 > last.len(),
            excludes_the_present,
            files,
        }
    }
}
