//! A table's part in planning over the stand-ins of [closed packs](apiary_upkeep::packs).

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use apiary_exec::scan::ScanFile;
use apiary_table::{Bound, ColumnStats, DataFile, Snapshot};
use arrow::datatypes::Schema;
use datafusion::logical_expr::TableScan;
use parking_lot::Mutex;

use super::{PinnedTable, pruning};

/// The keys of the stand-ins whose rows some plan would have read.
pub(crate) type Missed = Arc<Mutex<BTreeSet<String>>>;

/// The times of a closed pack, by which a filter may pass over it.
struct Period<'a> {
    time_column: &'a str,
    times: ColumnStats,
}

impl pruning::Container for Period<'_> {
    fn rows(&self) -> u64 {
        u64::MAX
    }

    fn column_stats(&self, schema: &Schema, index: usize) -> &ColumnStats {
        let is_time = schema.field(index).name() == self.time_column;
        if is_time { &self.times } else { &ColumnStats { min: None, max: None, null_count: None } }
    }
}

impl PinnedTable {
    /// A table whose scans note in `missed` the stand-ins that they would have read.
    pub(crate) fn noting_stand_ins(snapshot: Snapshot, missed: Missed) -> Self {
        PinnedTable { missed, ..PinnedTable::new(snapshot) }
    }

    /// Those of `packs` whose times the filters of `scan` do not rule out. `period_of` gives a pack's time column and span.
    pub(crate) fn packs_reached_by<'a, P>(
        &self,
        scan: &TableScan,
        mut packs: Vec<&'a P>,
        period_of: fn(&P) -> (&str, &Range<i64>),
    ) -> Vec<&'a P> {
        let periods = Vec::from_iter(packs.iter().map(|pack| {
            let (time_column, span) = period_of(pack);
            let [min, max] = [span.start, span.end].map(|it| Some(Bound::Int(it)));
            let times = ColumnStats { min, max, null_count: Some(0) };
            Period { time_column, times }
        }));
        let pruner = self.filter_of(scan).and_then(|filter| self.pruner(&filter));
        let verdicts = pruner.and_then(|it| pruning::judge(self, &it, &Vec::from_iter(&periods)));
        let mut verdicts = verdicts.into_iter().flatten();
        packs.retain(|_| verdicts.next().unwrap_or(true));
        packs
    }

    /// Fails if any of the `files` that a scan is to read is a stand-in.
    pub(super) fn refuse_stand_ins(&self, files: &[ScanFile]) -> datafusion::common::Result<()> {
        let stand_ins = Vec::from_iter(
            files
                .iter()
                .filter(|it| DataFile::is_key_of_a_stand_in(&it.key))
                .map(|it| it.key.to_string()),
        );
        if stand_ins.is_empty() {
            return Ok(());
        }
        self.missed.lock().extend(stand_ins);
        datafusion::common::internal_err!(
            "a scan of {} needs the files of a closed pack",
            self.snapshot.name()
        )
    }
}
