//! Following columns down to the one large table that a plan reads, for rewrites that read its rows twice.
//!
//! ```sql
//! SELECT sensor, crop, moisture FROM readings JOIN fields USING (field) WHERE soil = 'clay'
//! ```
//!
//! Here `sensor` is a column of `readings`, and `crop` is one of a small table. The way may lead through filters,
//! projections and joins to small tables, all of which give the same rows each time.

use apiary_exec::scan::estimate;
use apiary_exec::tree::Walk;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, JoinType, Result};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder, TableScan, ident};

use super::pre_evaluation::{are_known_rows, is_large_table};
use super::repeatable::{any_node, has_subquery, is_repeatable};
use crate::catalog::PinnedTable;

/// Where the values of a column come from.
pub(super) enum Origin {
    /// The large table's column of this name.
    Table(String),
    SmallTable,
}

impl Origin {
    pub(super) fn in_large_table(&self) -> Option<&str> {
        match self {
            Origin::Table(name) => Some(name),
            Origin::SmallTable => None,
        }
    }
}

/// The scan of the large table.
pub(super) struct Source<'a> {
    pub(super) table: &'a PinnedTable,
    scan: &'a TableScan,
}

impl Source<'_> {
    /// About how many values the series column `name` has.
    pub(super) fn series_values(&self, name: &str) -> Option<u64> {
        let files = self.table.files_around(self.scan).in_order();
        estimate::series_values(&self.table.snapshot, &files, name)
    }

    /// About how many buckets of `micros` the time column `name` fills.
    pub(super) fn buckets(&self, name: &str, micros: u64) -> Option<u64> {
        let files = self.table.files_around(self.scan).in_order();
        estimate::buckets(&self.table.snapshot, files, name, micros)
    }

    /// Whether every row that it reads is known to have a time.
    pub(super) fn has_all_times(&self) -> bool {
        self.table.files_around(self.scan).outlines().all(|it| it.rows_without_time == Some(0))
    }

    pub(super) fn time_column(&self) -> Option<&String> {
        self.table.snapshot.definition().options.time_column.as_ref()
    }

    /// The series column by which the copies are in order.
    pub(super) fn stored_by(&self) -> Option<String> {
        estimate::stored_by(&self.table.snapshot)
    }
}

/// The table that `plan` reads and its names for `keys`, if they are columns of it and `plan` gives the same rows each time.
pub(super) fn table_columns(
    plan: &LogicalPlan,
    keys: Vec<Column>,
) -> Result<Option<(Source<'_>, Vec<String>)>> {
    let Some((source, origins)) = origins(plan, keys)? else { return Ok(None) };
    let names = origins.iter().map(|origin| origin.in_large_table().map(String::from));
    Ok(names.collect::<Option<_>>().map(|names| (source, names)))
}

/// The table that `plan` reads and the origin of each of `keys`, if none is computed from that table's columns and
/// `plan` gives the same rows each time.
pub(super) fn origins(
    plan: &LogicalPlan,
    keys: Vec<Column>,
) -> Result<Option<(Source<'_>, Vec<Origin>)>> {
    if !is_repeatable(plan)? || has_subquery(plan)? {
        return Ok(None);
    }
    // A key becomes `None` once it is known to be of a small table.
    let (mut plan, mut keys) = (plan, Vec::from_iter(keys.into_iter().map(Some)));
    loop {
        let input = match plan {
            LogicalPlan::TableScan(scan) => {
                let origin = |key: Option<Column>| {
                    key.map_or(Origin::SmallTable, |it| Origin::Table(it.name))
                };
                let origins = keys.into_iter().map(origin).collect();
                return Ok(PinnedTable::of(scan).map(|table| (Source { table, scan }, origins)));
            }
            LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Projection(_) => {
                plan.inputs()[0]
            }
            LogicalPlan::Join(join) if let Some(large) = large_side(join)? => large,
            _ => return Ok(None),
        };
        for key in &mut keys {
            let Some(column) = key.take() else { continue };
            *key = column_below(plan, input, column);
            if key.is_none() && !matches!(plan, LogicalPlan::Join(_)) {
                return Ok(None);
            }
        }
        plan = input;
    }
}

/// `plan` with one more column of this `name`, which has the time of its large table.
pub(super) fn with_time(plan: &LogicalPlan, name: &str) -> Result<Option<LogicalPlan>> {
    with_column(plan, name, &|node| {
        let LogicalPlan::TableScan(scan) = node else { return Ok(None) };
        let table = PinnedTable::of(scan).map(|table| Source { table, scan });
        let Some(time) = table.as_ref().and_then(Source::time_column) else { return Ok(None) };
        let (table, source) = (scan.table_name.clone(), scan.source.clone());
        let all = LogicalPlanBuilder::scan_with_filters(table, source, None, scan.filters.clone())?;
        let columns = node.schema().columns().into_iter().map(Expr::from);
        all.project(columns.chain([ident(time).alias(name)]))?.build().map(Some)
    })
}

/// `plan` with one more column of this `name`. It comes from the first operator on the way down for which `widen` has one
/// with that column.
pub(super) fn with_column(
    plan: &LogicalPlan,
    name: &str,
    widen: &dyn Fn(&LogicalPlan) -> Result<Option<LogicalPlan>>,
) -> Result<Option<LogicalPlan>> {
    use LogicalPlan::{Filter, Projection, SubqueryAlias, Window};
    if let Some(wider) = widen(plan)? {
        return Ok(Some(wider));
    }
    let input = match plan {
        Filter(_) | SubqueryAlias(_) | Projection(_) | Window(_) => plan.inputs()[0],
        LogicalPlan::Join(join) if let Some(large) = large_side(join)? => large,
        _ => return Ok(None),
    };
    let Some(wider) = with_column(input, name, widen)? else { return Ok(None) };
    if let Projection(projection) = plan {
        let columns = projection.expr.iter().cloned().chain([ident(name)]);
        return LogicalPlanBuilder::from(wider).project(columns)?.build().map(Some);
    }
    let inputs = plan.inputs().into_iter();
    let inputs = inputs.map(|it| if std::ptr::eq(it, input) { &wider } else { it }.clone());
    plan.with_new_exprs(plan.expressions(), inputs.collect()).map(Some)
}

/// The column of `input` whose values this `column` of `plan` has.
pub(super) fn column_below(
    plan: &LogicalPlan,
    input: &LogicalPlan,
    column: Column,
) -> Option<Column> {
    let position = plan.schema().maybe_index_of_column(&column)?;
    match plan {
        LogicalPlan::SubqueryAlias(_) => Some(input.schema().qualified_field(position).into()),
        LogicalPlan::Projection(projection) => {
            projection.expr[position].clone().unalias().try_as_col().cloned()
        }
        _ if input.schema().has_column(&column) => Some(column),
        LogicalPlan::Join(Join { join_type: JoinType::Inner, on, .. }) => {
            let mut pairs = on.iter().flat_map(|(left, right)| [(left, right), (right, left)]);
            let (_, equal) = pairs.find(|(key, _)| key.try_as_col() == Some(&column))?;
            equal.try_as_col().cloned()
        }
        _ => None,
    }
}

/// `expr`, which is over `rows`, in terms of their only input.
pub(super) fn expr_below(rows: &LogicalPlan, expr: &Expr) -> Result<Expr> {
    let inlined = expr.clone().transform_up(|expr| {
        let index = expr.try_as_col().and_then(|it| rows.schema().maybe_index_of_column(it));
        Ok(match (index, rows) {
            (Some(index), LogicalPlan::Projection(it)) => {
                Transformed::yes(it.expr[index].clone().unalias_nested().data)
            }
            (Some(index), LogicalPlan::SubqueryAlias(it)) => {
                Transformed::yes(it.input.schema().qualified_field(index).into())
            }
            _ => Transformed::no(expr),
        })
    });
    Ok(inlined?.data)
}

/// The input of `join` that reads the larger table, if the other reads only small ones and the join makes up no rows
/// of NULLs for it.
fn large_side(join: &Join) -> Result<Option<&LogicalPlan>> {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right, RightAnti, RightSemi};
    let (large, small) = match (most_rows(&join.left) >= most_rows(&join.right), join.join_type) {
        (true, Inner | Left | LeftSemi | LeftAnti) => (&*join.left, &join.right),
        (false, Inner | Right | RightSemi | RightAnti) => (&*join.right, &join.left),
        _ => return Ok(None),
    };
    let may_be_large = |node: &LogicalPlan| match node {
        LogicalPlan::TableScan(scan) if PinnedTable::of(scan).is_some() => is_large_table(scan),
        LogicalPlan::TableScan(scan) => !are_known_rows(scan),
        _ => false,
    };
    Ok((!any_node(small, may_be_large)?).then_some(large))
}

/// The rows of the largest stored table that `plan` reads.
fn most_rows(plan: &LogicalPlan) -> u64 {
    match plan {
        LogicalPlan::TableScan(scan) => PinnedTable::of(scan).map_or(0, PinnedTable::rows),
        _ => plan.inputs().into_iter().map(most_rows).max().unwrap_or(0),
    }
}
