//! Planning for a table so large that the manifests of its older files are fetched only when they are needed.

use std::sync::Arc;

use apiary_exec::error::Result;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::context::ExecutionProps;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use datafusion::physical_expr::{PhysicalExpr, conjunction_opt, create_physical_expr};
use futures::FutureExt;
use futures::future::try_join_all;

use super::{Candidates, PinnedTable, pruning};

/// Fetches the manifests that the scans of the optimised `plan` cannot pass over, so that no thread is blocked
/// while they arrive.
pub async fn fetch_manifests_for(plan: &LogicalPlan) -> Result<()> {
    let (scans, mut fetches) = (scans_of(plan)?, Vec::new());
    for scan in &scans {
        let Some(table) = PinnedTable::of(scan) else { continue };
        let pruner = || table.filter_of(scan).and_then(|it| table.pruner(&it));
        fetches.push(
            table
                .snapshot
                .fetch_among(move |all| pruning::keep(table, pruner().as_ref(), all))
                .boxed(),
        );
    }
    try_join_all(fetches).await?;
    Ok(())
}

pub(crate) fn scans_of(plan: &LogicalPlan) -> Result<Vec<TableScan>> {
    let mut scans = Vec::new();
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            scans.push(scan.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(scans)
}

impl PinnedTable {
    /// Files that have all the rows which `scan` gives, to judge those rows by. They are all of the table's, unless
    /// it has old files.
    pub(crate) fn files_around(&self, scan: &TableScan) -> Candidates<'_> {
        match self.snapshot.has_old_files() {
            true => self.files_for(self.filter_of(scan).as_ref()),
            false => self.all_files(),
        }
    }

    /// Those of the filters of `scan` that can be worked out from a row alone.
    pub(super) fn filter_of(&self, scan: &TableScan) -> Option<Arc<dyn PhysicalExpr>> {
        let schema = DFSchema::try_from(Arc::clone(&self.schema)).ok()?;
        let filters =
            scan.filters.iter().filter(|it| !it.is_volatile()).cloned().map(unnormalize_col);
        conjunction_opt(filters.filter_map(|it| {
            create_physical_expr(&it, &schema, &ExecutionProps::new(), &Default::default()).ok()
        }))
    }
}
