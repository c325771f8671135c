//! Planning over the stand-ins of a very large table's [closed packs](apiary_upkeep::packs), and not over their files.
//!
//! The rewrites take a stand-in for a file that is in a pack and has no summaries of its own. If the pack answers for it,
//! the plan never mentions it. If not, the plan would read its rows. That scan fails, and takes note of the stand-in. Its
//! pack is then opened, and the query is planned again with those files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_table::{Fold, Snapshot, TableName, Version};
use datafusion::logical_expr::LogicalPlan;
use futures::future::try_join_all;

use super::packs::{Indexes, Pack, Packs};
use crate::catalog::{Missed, PinnedTable, scans_of, with_other_tables};

/// A query that has rows in no more closed packs than this has them opened at once.
const FEW_PACKS: usize = 2;
/// The descriptions of more would take too much memory.
const MOST_OPENED_PACKS: usize = 64;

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
            let closed = table.packs_reached_by(&scan, index.closed().collect(), |pack| {
                (&pack.manifest.time_column, &pack.span)
            });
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
        let tables = self.tables.iter().map(|(id, table)| {
            (
                id.clone(),
                PinnedTable::noting_stand_ins(view(table).clone(), Arc::clone(&self.missed)),
            )
        });
        with_other_tables(plan, tables, id_of)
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
