//! Which tables a statement copies as it fills another, so that the idempotency keys of their rows go along.
//!
//! Rows that pass one by one are copies, whatever becomes of their columns. So are rows that are merged into a table
//! with most of their columns. The rest is a summary: a list of sensors must not stand for the readings that it was
//! drawn from, or those could not be sent again to a table that is made anew and seeded from it.

use std::collections::{BTreeMap, BTreeSet};

use apiary_dialect::passes::plan_with_meanings;
use apiary_exec::error::Result;
use apiary_exec::wire::Held;
use apiary_planner::catalog::{Catalog, PinnedTable};
use apiary_planner::sql::{self, Source};
use apiary_table::{Provenance, TableName, Version};
use arrow::datatypes::Schema;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::Statement as Tree;
use serde::{Deserialize, Serialize};

use crate::request::Request;
use crate::worker::{Call, Context, Permit, Session};

/// The tables that a statement reads, each with whether that is as it is now.
#[derive(Default)]
pub(super) struct Sources(Vec<(Provenance, bool)>);

impl Sources {
    /// Those in `catalog`, for a table with these `columns`. The rows of the `unmerged` ones pass one by one.
    pub(super) fn new(
        catalog: &Catalog,
        columns: &Schema,
        unmerged: &BTreeSet<TableName>,
    ) -> Sources {
        let each = catalog.named.iter().map(|(written, (it, _))| {
            let (name, table) = (it.name().clone(), it.definition().clone());
            let is_copied = unmerged.contains(&name) || has_most_columns(columns, &table.schema);
            let is_current = written == name.as_str();
            (Provenance { name, table, version: it.version(), is_copied }, is_current)
        });
        Sources(each.collect())
    }

    /// The query may have read later `versions` than it was planned for, or have joined a job with its own.
    pub(super) fn as_read(self, versions: &BTreeMap<String, u64>) -> Vec<Provenance> {
        let as_read = |(source, is_current): (Provenance, bool)| {
            let read = versions.get(source.name.as_str()).filter(|_| is_current);
            Provenance { version: read.map_or(source.version, |it| Version(*it)), ..source }
        };
        self.0.into_iter().map(as_read).collect()
    }
}

/// By their names, or else by the types of them all.
fn has_most_columns(table: &Schema, of: &Schema) -> bool {
    let (ours, theirs) = (table.fields(), of.fields());
    2 * theirs.iter().filter(|it| ours.find(it.name()).is_some()).count() > theirs.len()
        || ours.iter().map(|it| it.data_type()).eq(theirs.iter().map(|it| it.data_type()))
}

/// The tables of `catalog` whose rows reach the output of `source` without being grouped or made distinct.
pub(super) async fn unmerged_tables(
    request: &Request,
    (source, catalog): (&Source, &Catalog),
    permit: &Permit,
) -> Result<BTreeSet<TableName>> {
    let session = Session::with(catalog, request.time_zone.clone(), permit.client()).await?;
    permit.call(FindUnmerged { session, tree: source.tree.clone() }).await
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FindUnmerged {
    session: Session,
    tree: Held<Tree>,
}

impl Call for FindUnmerged {
    type Reply = BTreeSet<TableName>;

    async fn run(self, cx: Context) -> Result<Self::Reply> {
        let state = self.session.open(&cx)?;
        let find = async move {
            let (plan, _) = plan_with_meanings(&state, Tree::clone(&*self.tree.get()?)).await?;
            sql::check_expansion(&plan)?;
            let (mut nodes, mut names) = (vec![&plan], BTreeSet::new());
            while let Some(node) = nodes.pop() {
                match node {
                    LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_) => {}
                    LogicalPlan::TableScan(scan) => {
                        names.extend(PinnedTable::of(scan).map(|it| it.snapshot.name().clone()));
                    }
                    other => nodes.extend(other.inputs()),
                }
            }
            Ok(names)
        };
        cx.run(find).await
    }
}
