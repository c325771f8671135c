//! Which tables a statement copies as it fills another, so that the idempotency keys of their rows go along.
//!
//! A table with most of another's columns is a copy of it. For a narrower one that depends on how the rows pass to it:
//! a list of sensors must not stand for the readings that it was drawn from, or those could not be sent again to a
//! table that is made anew and seeded from it.

use std::collections::{BTreeMap, BTreeSet};

use apiary_dialect::passes::plan_with_meanings;
use apiary_exec::error::Result;
use apiary_exec::wire::Held;
use apiary_planner::catalog::{Catalog, PinnedTable};
use apiary_planner::sql::{self, Source};
use apiary_table::{Provenance, TableName, Version};
use arrow::datatypes::{DataType, Schema};
use datafusion::logical_expr::{Distinct, JoinType, LogicalPlan};
use datafusion::sql::parser::Statement as Tree;
use serde::{Deserialize, Serialize};

use crate::request::Request;
use crate::worker::{Call, Context, Permit, Session};

/// The tables that a statement reads, each with whether that is as it is now.
#[derive(Default)]
pub(super) struct Sources(Vec<(Provenance, bool)>);

/// How a table's rows reach the output of a query. Of several steps on their way, the first in this order decides.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Passage {
    /// Into figures, such as sums.
    Counted,
    /// As their distinct values.
    Listed,
    /// One by one, but perhaps not all.
    Picked,
    Whole,
}

pub(super) type Passages = BTreeMap<TableName, BTreeSet<Passage>>;

impl Sources {
    /// For `CREATE TABLE ... AS`, which makes a copy of all that it reads, unless it only lists labels.
    pub(super) async fn of_creation(
        request: &Request,
        query: (&Source, &Catalog),
        columns: &Schema,
        permit: &Permit,
    ) -> Result<Sources> {
        let passages = match has_only_labels(columns) {
            true => find_passages(request, query, columns, permit).await?,
            false => Passages::new(),
        };
        let is_listed = |all: &BTreeSet<_>| all.iter().all(|it| *it == Passage::Listed);
        Ok(Sources::new(query.1, columns, |name| Some(!passages.get(name).is_some_and(is_listed))))
    }

    /// For `INSERT`, which also feeds rollups and lists that last: a narrow table is a copy only if it takes rows one by one.
    pub(super) fn of_insert(catalog: &Catalog, columns: &Schema, passages: &Passages) -> Sources {
        Sources::new(catalog, columns, |name| {
            let all = passages.get(name)?;
            let is_copied = all.contains(&Passage::Whole)
                || all.contains(&Passage::Picked) && !has_only_labels(columns);
            (is_copied || all.contains(&Passage::Counted)).then_some(is_copied)
        })
    }

    /// `judge` says whether a table is copied although `columns` lack most of its own, and nothing if it is left out.
    fn new(
        catalog: &Catalog,
        columns: &Schema,
        judge: impl Fn(&TableName) -> Option<bool>,
    ) -> Sources {
        let each = catalog.named.iter().filter_map(|(written, (it, _))| {
            let (name, table) = (it.name().clone(), it.definition().clone());
            let is_copied = has_most_columns(columns, &table.shown().schema) || judge(&name)?;
            let is_current = written == name.as_str();
            Some((Provenance { name, table, version: it.version(), is_copied }, is_current))
        });
        Sources(each.collect())
    }

    /// The query may have read later `versions` than it was planned for, or have joined a job with its own.
    pub(super) fn at_versions(self, versions: &BTreeMap<String, u64>) -> Vec<Provenance> {
        let as_read = |(source, is_current): (Provenance, bool)| {
            let read = versions.get(source.name.as_str()).filter(|_| is_current);
            Provenance { version: read.map_or(source.version, |it| Version(*it)), ..source }
        };
        self.0.into_iter().map(as_read).collect()
    }
}

/// By their names, or else by the types of them all. Labels that are spread into a much wider table only seed it.
fn has_most_columns(table: &Schema, of: &Schema) -> bool {
    let (ours, theirs) = (table.fields(), of.fields());
    let all = if has_only_labels(of) { ours.len().max(theirs.len()) } else { theirs.len() };
    2 * theirs.iter().filter(|it| ours.find(it.name()).is_some()).count() > all
        || ours.iter().map(|it| it.data_type()).eq(theirs.iter().map(|it| it.data_type()))
}

/// Whether it has no column for a time or a fraction.
fn has_only_labels(table: &Schema) -> bool {
    let is_label = |it: &DataType| !it.is_temporal() && (it.is_integer() || !it.is_numeric());
    table.fields().iter().all(|it| is_label(it.data_type()))
}

/// Those of the tables that `source` reads. It is not planned for that if `columns` have most of those of each.
pub(super) async fn find_passages(
    request: &Request,
    (source, catalog): (&Source, &Catalog),
    columns: &Schema,
    permit: &Permit,
) -> Result<Passages> {
    if catalog
        .named
        .iter()
        .all(|(_, (it, _))| has_most_columns(columns, &it.definition().shown().schema))
    {
        return Ok(Passages::new());
    }
    let session = Session::with(catalog, request.time_zone.clone(), permit.client()).await?;
    permit.call(FindPassages { session, tree: source.tree.clone() }).await
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FindPassages {
    session: Session,
    tree: Held<Tree>,
}

impl Call for FindPassages {
    type Reply = Passages;

    async fn run(self, cx: Context) -> Result<Self::Reply> {
        let state = self.session.open(&cx)?;
        let find = async move {
            let (plan, _) = plan_with_meanings(&state, Tree::clone(&*self.tree.get()?)).await?;
            sql::check_expansion(&plan)?;
            Ok(passages_in(&plan))
        };
        cx.run(find).await
    }
}

fn passages_in(plan: &LogicalPlan) -> Passages {
    let (mut nodes, mut passages) = (vec![(plan, Passage::Whole)], Passages::new());
    while let Some((node, above)) = nodes.pop() {
        let mut inputs = node.inputs();
        let step = match node {
            LogicalPlan::TableScan(scan) => {
                if let Some(table) = PinnedTable::of(scan) {
                    passages.entry(table.snapshot.name().clone()).or_default().insert(above);
                }
                continue;
            }
            LogicalPlan::Aggregate(it) if it.aggr_expr.is_empty() => Passage::Listed,
            LogicalPlan::Distinct(Distinct::All(_)) => Passage::Listed,
            LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_) => Passage::Counted,
            LogicalPlan::Join(join) => {
                // The other side of these only decides which rows pass.
                match join.join_type {
                    JoinType::LeftSemi | JoinType::LeftAnti => inputs = vec![&*join.left],
                    JoinType::RightSemi | JoinType::RightAnti => inputs = vec![&*join.right],
                    _ => {}
                }
                Passage::Picked
            }
            LogicalPlan::Filter(_) | LogicalPlan::Limit(_) => Passage::Picked,
            _ => Passage::Whole,
        };
        nodes.extend(inputs.into_iter().map(|it| (it, above.min(step))));
    }
    passages
}
