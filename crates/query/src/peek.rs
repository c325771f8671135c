//! Running the small parts of a query first, so that the large part can be planned with their values.
//!
//! `WHERE ts > (SELECT max(ts) FROM readings) - INTERVAL '1 day'` asks for a day, and a join to
//! `fields WHERE shed = 3` for three fields. Neither says so in constants, and only constants can
//! rule files out or be tried on a summary's buckets. Every table is pinned, so a part that is not
//! volatile has the same value now as it would have had later.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::physical_plan::collect;
use futures::future::join_all;

use crate::catalog::PinnedTable;
use crate::query::Planning;
use crate::summary::Report;
use crate::{Class, session};

/// A table of more rows than this is worth sparing, and one of fewer is cheap to read twice.
const LARGE_ROWS: u64 = 100_000;
/// A longer list of keys would rule out little.
const MOST_KEYS: usize = 256;
const MOST_PEEKS: usize = 8;
const TIME_LIMIT: Duration = Duration::from_secs(10);

type Row = Vec<ScalarValue>;

/// The parts that were run, each with all its rows.
struct Known(Vec<(Arc<LogicalPlan>, Vec<Row>)>);

/// The optimised `plan`, with what its small parts come to written in.
pub(crate) async fn ahead(planning: &Planning, plan: LogicalPlan) -> Result<(LogicalPlan, Report)> {
    let mut parts = Vec::new();
    plan.apply(|node| {
        for part in small_parts(node)? {
            if !parts.contains(&part) && parts.len() < MOST_PEEKS && is_repeatable(&part)? {
                parts.push(part);
            }
        }
        let is_loop = matches!(node, LogicalPlan::RecursiveQuery(_));
        Ok(if is_loop { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    })?;
    let runs = parts.iter().map(|part| planning.env.timeout(TIME_LIMIT, rows_of(planning, part)));
    let (mut known, mut report) = (Known(Vec::new()), Report::default());
    // A part that fails is left for the query itself, which may never get to it.
    for (part, outcome) in parts.iter().zip(join_all(runs).await) {
        if let Some(Ok(Some((rows, summaries)))) = outcome {
            known.0.push((Arc::clone(part), rows));
            report.add(summaries);
        }
    }
    if known.0.is_empty() {
        return Ok((plan, report));
    }
    let plan = plan.transform_down(|node| match &node {
        LogicalPlan::RecursiveQuery(_) => {
            Ok(Transformed::new(node, false, TreeNodeRecursion::Jump))
        }
        LogicalPlan::Join(join) => {
            Ok(known.simplify(join)?.map_or(Transformed::no(node), Transformed::yes))
        }
        _ => known.fill_in(node),
    });
    let plan = plan.data()?.transform_up(|node| node.recompute_schema().map(Transformed::yes));
    Ok((session::optimize_again(&planning.state, plan.data()?)?, report))
}

/// The subqueries of `node`, or the side of a join, that may narrow a large table.
fn small_parts(node: &LogicalPlan) -> Result<Vec<Arc<LogicalPlan>>> {
    let mut parts = Vec::new();
    if let LogicalPlan::Join(join) = node {
        for (small, large) in [(&join.left, &join.right), (&join.right, &join.left)] {
            let is_selection =
                !is_large(small)? && small.exists(|it| Ok(matches!(it, LogicalPlan::Filter(_))))?;
            if (is_selection || small.max_rows() == Some(1)) && is_large(large)? {
                parts.push(Arc::clone(small));
            }
        }
        return Ok(parts);
    }
    node.apply_expressions(|expr| {
        expr.apply(|expr| {
            if let Expr::ScalarSubquery(scalar) = expr
                && scalar.outer_ref_columns.is_empty()
                && is_large(node)?
            {
                parts.push(Arc::clone(&scalar.subquery));
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(parts)
}

fn is_large(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| match node {
        LogicalPlan::TableScan(scan) => {
            Ok(PinnedTable::of(scan).is_some_and(|it| it.rows() > LARGE_ROWS))
        }
        _ => Ok(false),
    })
}

fn is_repeatable(plan: &LogicalPlan) -> Result<bool> {
    let mut is_repeatable = true;
    plan.apply_with_subqueries(|node| {
        is_repeatable &= !node.expressions().iter().any(Expr::is_volatile);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(is_repeatable)
}

/// Whether `plan` has the same rows in whichever order its tables are read.
fn ignores_order(plan: &LogicalPlan) -> Result<bool> {
    use LogicalPlan::{Filter, Join, Projection, SubqueryAlias, TableScan};
    let may_choose = plan.exists(|node| match node {
        TableScan(scan) => Ok(scan.fetch.is_some()),
        Filter(_) | Projection(_) | Join(_) | SubqueryAlias(_) => {
            node.expressions().iter().try_fold(false, |found, expr| {
                Ok(found || expr.exists(|it| Ok(matches!(it, Expr::ScalarSubquery(_))))?)
            })
        }
        _ => Ok(true),
    })?;
    Ok(!may_choose)
}

/// The rows of `part`, unless they are too many or it is heavy work.
async fn rows_of(planning: &Planning, part: &LogicalPlan) -> Result<Option<(Vec<Row>, Report)>> {
    let part = LogicalPlanBuilder::from(part.clone()).limit(0, Some(MOST_KEYS + 1))?.build()?;
    let (part, report) = Box::pin(planning.refine(part)).await?;
    let physical = planning.physical(&part).await?;
    if planning.class_of(&physical) != Class::Light {
        return Ok(None);
    }
    let mut rows = Vec::new();
    for batch in collect(physical, planning.state.task_ctx()).await? {
        rows.extend((0..batch.num_rows()).map(|row| values(&batch, row)));
    }
    let rows = rows.into_iter().collect::<Result<Vec<_>>>()?;
    Ok((rows.len() <= MOST_KEYS).then_some((rows, report)))
}

fn values(batch: &RecordBatch, row: usize) -> Result<Row> {
    batch.columns().iter().map(|column| ScalarValue::try_from_array(column, row)).collect()
}

impl Known {
    fn rows(&self, part: &Arc<LogicalPlan>) -> Option<&[Row]> {
        self.0.iter().find(|(known, _)| known == part).map(|(_, rows)| &rows[..])
    }

    /// `node` with values in place of its subqueries.
    fn fill_in(&self, node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            let expr = expr.transform_up(|expr| {
                let Expr::ScalarSubquery(scalar) = &expr else { return Ok(Transformed::no(expr)) };
                Ok(match self.rows(&scalar.subquery) {
                    Some([row]) => Transformed::yes(lit(row[0].clone())),
                    _ => Transformed::no(expr),
                })
            })?;
            Ok(expr.update_data(|expr| name.restore(expr)))
        })
    }

    fn simplify(&self, join: &Join) -> Result<Option<LogicalPlan>> {
        use JoinType::{Inner, Left, LeftSemi, Right, RightSemi};
        if join.null_equality != NullEquality::NullEqualsNothing {
            return Ok(None);
        }
        for (side, small) in [&join.left, &join.right].into_iter().enumerate() {
            let Some(rows) = self.rows(small) else { continue };
            let drops_unmatched = matches!(
                (join.join_type, side),
                (Inner | LeftSemi | RightSemi, _) | (Left, 0) | (Right, 1)
            );
            match rows {
                [row] if join.join_type == Inner => return with_one_row(join, side, row).map(Some),
                _ if drops_unmatched && ignores_order(small)? => {
                    return with_keys(join, side, rows);
                }
                _ => {}
            }
        }
        Ok(None)
    }
}

/// An inner join whose input number `side` is one `row` is a filter, and some constant columns.
fn with_one_row(join: &Join, side: usize, row: &Row) -> Result<LogicalPlan> {
    let (small, large) = ([&join.left, &join.right][side], [&join.right, &join.left][side]);
    let value =
        |column: &Column| Some(lit(row[small.schema().maybe_index_of_column(column)?].clone()));
    let equalities = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
    let condition = conjunction(equalities.chain(join.filter.clone())).unwrap_or(lit(true));
    let condition = condition.transform_up(|expr| {
        Ok(expr.try_as_col().and_then(value).map_or(Transformed::no(expr), Transformed::yes))
    });
    let columns = join.schema.columns().into_iter().map(|column| match value(&column) {
        Some(value) => value.alias_qualified(column.relation, column.name),
        None => column.into(),
    });
    LogicalPlanBuilder::from(Arc::clone(large)).filter(condition.data()?)?.project(columns)?.build()
}

/// `join`, with its other input filtered by the keys that are in the `rows` of its input `side`.
fn with_keys(join: &Join, side: usize, rows: &[Row]) -> Result<Option<LogicalPlan>> {
    let (small, large) = ([&join.left, &join.right][side], [&join.right, &join.left][side]);
    let lists = join.on.iter().filter_map(|(left, right)| {
        let (theirs, ours) = ([left, right][side], [right, left][side]);
        let index = small.schema().maybe_index_of_column(theirs.try_as_col()?)?;
        let mut keys: Vec<_> =
            rows.iter().map(|row| &row[index]).filter(|it| !it.is_null()).collect();
        keys.sort_by(|a, b| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
        keys.dedup();
        // Joins and lists need not agree on NaN, or on the sign of zero.
        let is_exact = !small.schema().field(index).data_type().is_floating();
        // Anything else might fail on rows that a filter below would have dropped.
        let is_plain = match ours {
            Expr::Cast(cast) => {
                cast.field.data_type().is_integer() && cast.expr.try_as_col().is_some()
            }
            _ => ours.try_as_col().is_some(),
        };
        (is_exact && is_plain)
            .then(|| ours.clone().in_list(keys.into_iter().cloned().map(lit).collect(), false))
    });
    let Some(condition) = conjunction(lists) else { return Ok(None) };
    let mut join = join.clone();
    *[&mut join.right, &mut join.left][side] =
        Arc::new(LogicalPlanBuilder::from(Arc::clone(large)).filter(condition)?.build()?);
    Ok(Some(LogicalPlan::Join(join)))
}
