//! Choosing the parts of a query that are worth running ahead of it.
//!
//! A part's work is not wasted if its rows are few, since they take its place. What it costs is that
//! the rest waits for it, and is optimised again. So it must be cheap beside what it may spare.

use std::sync::Arc;

use apiary_exec::scan;
use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Subquery, TableScan};

use super::inequality::Inequality;
use super::keys::drops_unmatched;
use super::known::{self, MOST_ROWS};
use crate::catalog::PinnedTable;
use crate::optimizer::Planning;
use crate::optimizer::summaries::step_rows;
use crate::summary::file_set;

/// A table of more rows than this is worth sparing, and one of fewer is cheap to read.
const LARGE_ROWS: u64 = 100_000;
/// A table that is joined whole has every key as a rule, unless it is as short as a list of favourites.
const SHORT_LIST_ROWS: u64 = 64;
/// A side that itself reads a large table must read this many times fewer rows than the other, which
/// bounds what is lost if it turns out to have too many.
const LEAST_SAVING: u64 = 3;
/// A scan of more files is heavy work however little of each it reads, and is taken to read all.
const MOST_FILES_WEIGHED: usize = 2_048;

/// When parts are run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Those that are sure to be small, since their values help to choose summaries.
    BeforeSummaries,
    /// Those that summaries have made much cheaper than the other side of their join.
    AfterSummaries,
}

/// Parts of `plan`, none within another, and none that has `failed`.
pub(super) async fn worth_running(
    planning: &Planning,
    plan: &LogicalPlan,
    phase: Phase,
    failed: &[Arc<LogicalPlan>],
) -> Result<Vec<Arc<LogicalPlan>>> {
    let (mut parts, mut nodes) = (Vec::new(), vec![plan]);
    while let Some(node) = nodes.pop().filter(|_| parts.len() < super::MOST_PARTS) {
        if unless_a_loop(node) == TreeNodeRecursion::Jump || !is_large(node)? {
            continue;
        }
        let LogicalPlan::Join(join) = node else {
            for subquery in scalar_subqueries(node)? {
                let is_new = !parts.contains(&subquery) && !failed.contains(&subquery);
                if phase == Phase::BeforeSummaries && is_new && is_one_of_a_kind(&subquery, plan)? {
                    parts.push(subquery);
                }
            }
            nodes.extend(node.inputs());
            continue;
        };
        let sides = [&join.left, &join.right];
        let side = match phase {
            Phase::BeforeSummaries => small_side(join)?,
            Phase::AfterSummaries => cheap_side(planning, join).await?,
        };
        match side.filter(|&side| !failed.contains(sides[side])) {
            Some(side) => {
                parts.push(Arc::clone(sides[side]));
                nodes.push(sides[1 - side]);
            }
            None => nodes.extend(node.inputs()),
        }
    }
    Ok(parts)
}

pub(super) fn unless_a_loop(node: &LogicalPlan) -> TreeNodeRecursion {
    let is_loop = matches!(node, LogicalPlan::RecursiveQuery(_));
    if is_loop { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue }
}

/// An input of `join` that has few rows, and may narrow the other.
fn small_side(join: &Join) -> Result<Option<usize>> {
    for (side, [small, large]) in
        [[&join.left, &join.right], [&join.right, &join.left]].iter().enumerate()
    {
        let is_few = !is_large(small)? || small.max_rows().is_some_and(|it| it <= MOST_ROWS);
        if !is_few || !is_large(large)? || known::is_only_rows(small) {
            continue;
        }
        let is_of_large_table = |key: &Expr| {
            let source = known::source_of(key, large);
            source.is_none_or(|(_, scan)| is_large_table(scan))
        };
        let has_keys = drops_unmatched(join, side)
            && join
                .on
                .iter()
                .any(|(left, right)| is_of_large_table([right, left][side]) || is_selective(small));
        let has_limits = Inequality::among(join, side).next().is_some();
        if has_keys && (is_selective(small) || is_short(small))
            || has_limits
            || small.max_rows() == Some(1)
        {
            return Ok(Some(side));
        }
    }
    Ok(None)
}

/// An input of `join` that reads a large table, but far less than the other does. If that has summaries, it is read at
/// the same time, unless it takes longer than the wait for one more step would.
async fn cheap_side(planning: &Planning, join: &Join) -> Result<Option<usize>> {
    if !is_large(&join.left)? || !is_large(&join.right)? {
        return Ok(None);
    }
    let (left, right) =
        (rows_read(planning, &join.left).await?, rows_read(planning, &join.right).await?);
    let side = usize::from(right < left);
    let can_narrow = drops_unmatched(join, side)
        && (!join.on.is_empty() || Inequality::among(join, side).next().is_some());
    let is_summarised =
        scans_in([&join.right, &join.left][side]).into_iter().any(file_set::is_read_by);
    let least_rows = if is_summarised { step_rows(planning) } else { 0 }.max(LARGE_ROWS);
    let is_worth_it = left.max(right) > (LEAST_SAVING * left.min(right)).max(least_rows);
    Ok((can_narrow && is_worth_it).then_some(side))
}

/// The work that the scans of `plan` are expected to do.
async fn rows_read(planning: &Planning, plan: &LogicalPlan) -> Result<u64> {
    let mut rows = 0;
    for scan in scans_in(plan) {
        let filters = unnormalize_cols(scan.filters.iter().cloned());
        if let Some(table) = PinnedTable::of(scan).filter(|_| scan.fetch.is_none())
            && let filter = scan::predicate(&planning.state, scan.source.schema(), &filters)?
            && let files = table.files_for(filter.as_ref())
            && files.count() > MOST_FILES_WEIGHED
        {
            rows += files.rows();
            continue;
        }
        let (table, columns) = (source_as_provider(&scan.source)?, scan.projection.as_ref());
        rows +=
            scan::expected_rows(&table.scan(&planning.state, columns, &filters, scan.fetch).await?);
    }
    Ok(rows)
}

fn scans_in(plan: &LogicalPlan) -> Vec<&TableScan> {
    match plan {
        LogicalPlan::TableScan(scan) => vec![scan],
        _ => plan.inputs().into_iter().flat_map(scans_in).collect(),
    }
}

/// Whether `plan` is more than some whole tables.
fn is_selective(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::TableScan(scan) => PinnedTable::of(scan).is_none(),
        LogicalPlan::Projection(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Aggregate(_) => plan.inputs().into_iter().any(is_selective),
        _ => true,
    }
}

fn is_short(plan: &LogicalPlan) -> bool {
    scans_in(plan).into_iter().filter_map(PinnedTable::of).any(|it| it.rows() <= SHORT_LIST_ROWS)
}

pub(crate) fn is_large_table(scan: &TableScan) -> bool {
    PinnedTable::of(scan).is_some_and(|it| it.rows() > LARGE_ROWS) || file_set::is_read_by(scan)
}

fn is_large(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| Ok(matches!(node, LogicalPlan::TableScan(scan) if is_large_table(scan))))
}

fn scalar_subqueries(node: &LogicalPlan) -> Result<Vec<Arc<LogicalPlan>>> {
    let mut subqueries = Vec::new();
    node.apply_exprs(|expr| {
        expr.apply(|expr| {
            if let Expr::ScalarSubquery(Subquery { subquery, outer_ref_columns, .. }) = expr {
                subqueries.extend(outer_ref_columns.is_empty().then(|| Arc::clone(subquery)));
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(subqueries)
}

/// Whether every subquery of `whole` that is equal to `part` as a plan has its value. Two calls of a
/// table function are equal whatever their arguments.
fn is_one_of_a_kind(part: &LogicalPlan, whole: &LogicalPlan) -> Result<bool> {
    let count = |plan: &LogicalPlan, is_odd: fn(&LogicalPlan) -> bool| -> Result<usize> {
        let mut count = 0;
        plan.apply_deep(|node| {
            count += usize::from(is_odd(node));
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(count)
    };
    let is_volatile = |node: &LogicalPlan| node.expressions().iter().any(Expr::is_volatile);
    let is_call = |node: &LogicalPlan| matches!(node, LogicalPlan::TableScan(scan) if PinnedTable::of(scan).is_none());
    Ok(count(part, is_volatile)? == 0
        && (count(part, is_call)? == 0 || count(whole, is_call)? == 1))
}
