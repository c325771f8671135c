//! Planning over the stand-ins of a very large table's [closed packs](apiary_upkeep::packs), and not over their files.
//!
//! The rewrites take a stand-in for a file that is in a pack and has no summaries of its own. If the pack answers for it,
//! the plan never mentions it. If not, the plan would read its rows. That scan fails, and takes note of the stand-in. Its
//! pack is then opened, and the query is planned again with those files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_exec::scan::ScanFile;
use apiary_table::{Bound, ColumnStats, DataFile, Fold, Snapshot, TableName, Version};
use arrow::datatypes::Schema;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::old_files::scans_of;
use super::{PinnedTable, pruning};
use crate::summary::packs::{Indexes, Pack, Packs};

/// A query that has rows in no more closed packs than this has them opened at once.
const FEW_PACKS: usize = 2;
/// The descriptions of more would take too much memory.
const MOST_OPENED_PACKS: usize = 64;

/// The keys of the stand-ins whose rows some plan would have read.
pub(super) type Missed = Arc<Mutex<BTreeSet<String>>>;

/// The tables of one query that have closed packs at the times which it asks about.
pub struct FoldedTables {
    tables: BTreeMap<(TableName, Version), Table>,
    /// With the packs that have been opened.
    indexes: Indexes,
    opened: usize,
    missed: Missed,
}

struct Table {
    /// Its old manifests are freed with the query.
    whole: Snapshot,
    /// `None` if the fold in the bucket does not apply to it.
    folded: Option<(Arc<Fold>, Snapshot)>,
}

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

impl FoldedTables {
    /// Those of the optimised `plan`, if it has any.
    pub async fn of(plan: &LogicalPlan, indexes: &Indexes, packs: &Packs) -> Result<Option<Self>> {
        if indexes.values().all(|index| index.closed().next().is_none()) {
            return Ok(None);
        }
        let (mut tables, mut reached) = (BTreeMap::new(), BTreeSet::new());
        for scan in scans_of(plan)? {
            let Some(table) = PinnedTable::of(&scan) else { continue };
            let Some(index) = indexes.get(table.snapshot.name()) else { continue };
            let closed = table.packs_reached_by(&scan, index.closed().collect());
            reached.extend(closed.iter().filter_map(|it| it.stand_in()).map(String::from));
            if !closed.is_empty() && !tables.contains_key(&id_of(&table.snapshot)) {
                let whole = table.snapshot.with_own_old_manifests();
                let folded = packs.fold(&whole, index).await?;
                tables.insert(id_of(&whole), Table { whole, folded });
            }
        }
        if tables.is_empty() {
            return Ok(None);
        }
        let missed = Missed::default();
        let mut this = FoldedTables { tables, indexes: indexes.clone(), opened: 0, missed };
        if reached.len() <= FEW_PACKS || !this.are_folded() {
            this.open(&reached, packs).await?;
        }
        Ok(Some(this))
    }

    /// Whether there is a fold for each.
    pub fn are_folded(&self) -> bool {
        self.tables.values().all(|table| table.folded.is_some())
    }

    /// The indexes to plan with.
    pub fn indexes(&self) -> Indexes {
        self.indexes.clone()
    }

    /// `plan` over the stand-ins of the packs that are still closed.
    pub fn with_stand_ins(&self, plan: &LogicalPlan) -> Result<LogicalPlan> {
        self.reading(plan, |table| table.folded.as_ref().map_or(&table.whole, |(_, folded)| folded))
    }

    /// `plan` over every file.
    pub fn with_all_files(&self, plan: &LogicalPlan) -> Result<LogicalPlan> {
        self.reading(plan, |table| &table.whole)
    }

    fn reading(&self, plan: &LogicalPlan, view: fn(&Table) -> &Snapshot) -> Result<LogicalPlan> {
        let sources = self.tables.iter().map(|(id, table)| {
            let missed = Arc::clone(&self.missed);
            (
                id,
                provider_as_source(Arc::new(PinnedTable {
                    missed,
                    ..PinnedTable::new(view(table).clone())
                })),
            )
        });
        let sources = BTreeMap::from_iter(sources);
        let replace = |node| match node {
            LogicalPlan::TableScan(scan)
                if let Some(table) = PinnedTable::of(&scan)
                    && let Some(source) = sources.get(&id_of(&table.snapshot)) =>
            {
                let source = Arc::clone(source);
                Ok(Transformed::yes(LogicalPlan::TableScan(TableScan { source, ..scan })))
            }
            other => Ok(Transformed::no(other)),
        };
        Ok(plan.clone().transform_up_with_subqueries(replace).data()?)
    }

    /// The stand-ins that plans would have read since the last call. Any such plan is of no use.
    pub fn take_missed(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.missed.lock())
    }

    /// Opens the packs of these `stand_ins`, and says whether the tables are then folded without them.
    pub async fn open(&mut self, stand_ins: &BTreeSet<String>, packs: &Packs) -> Result<bool> {
        self.opened += stand_ins.len();
        if self.opened > MOST_OPENED_PACKS {
            return Ok(false);
        }
        let mut opened = 0;
        for (name, index) in &mut self.indexes {
            let closed = index.closed().filter_map(|pack| Some((pack.stand_in()?, pack)));
            let (keys, closed): (Vec<_>, Vec<_>) =
                closed.filter(|it| stand_ins.contains(it.0)).unzip();
            if closed.is_empty() {
                continue;
            }
            let open =
                try_join_all(Vec::from_iter(closed.into_iter().map(|it| packs.open(it)))).await?;
            let Some(open) = open.into_iter().collect::<Option<Vec<_>>>() else { return Ok(false) };
            for table in self.tables.values_mut().filter(|table| table.whole.name() == name) {
                table.ungroup(&keys, &open).await?;
            }
            opened += open.len();
            *index = Arc::new(index.replacing(&open));
        }
        Ok(opened == stand_ins.len() && self.are_folded())
    }
}

impl Table {
    /// Puts the files of each of the `open` packs in place of its stand-in.
    async fn ungroup(&mut self, stand_ins: &[&str], open: &[Pack]) -> Result<()> {
        let Some((mut fold, _)) = self.folded.take() else { return Ok(()) };
        let keys = Vec::from_iter(open.iter().flat_map(Pack::files));
        self.whole.fetch_files(&keys).await?;
        for (stand_in, pack) in stand_ins.iter().zip(open) {
            Arc::make_mut(&mut fold).ungroup(&self.whole, stand_in, pack.files());
        }
        self.folded = self.whole.folded(&fold).await?.map(|folded| (fold, folded));
        Ok(())
    }
}

fn id_of(snapshot: &Snapshot) -> (TableName, Version) {
    (snapshot.name().clone(), snapshot.version())
}

impl PinnedTable {
    /// Those of `packs` whose times the filters of `scan` do not rule out.
    fn packs_reached_by<'a>(&self, scan: &TableScan, mut packs: Vec<&'a Pack>) -> Vec<&'a Pack> {
        let periods = Vec::from_iter(packs.iter().map(|pack| {
            let [min, max] = [pack.span.start, pack.span.end].map(|it| Some(Bound::Int(it)));
            let times = ColumnStats { min, max, null_count: Some(0) };
            Period { time_column: &pack.manifest.time_column, times }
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
