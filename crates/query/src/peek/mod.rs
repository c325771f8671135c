//! Running the small parts of a query first, so that the large part can be planned with their values.
//!
//! `WHERE ts > (SELECT max(ts) FROM readings) - INTERVAL '1 day'` asks for a day, and a join to
//! `fields WHERE shed = 3` for three fields. Neither says so in constants, and only constants can
//! rule files out or be tried on a summary's buckets. Every table is pinned, so a part that is not
//! volatile has the same value now as it would have had later.

mod inequality;
mod periods;

use std::cmp::Ordering::Equal;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::DataType;
use arrow::datatypes::DataType::{Date32, Timestamp};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{
    Column, DFSchema, DataFusionError, JoinType, NullEquality, Result, ScalarValue,
};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, Operator,
    Subquery, binary_expr, lit,
};
use datafusion::physical_plan::collect;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use self::inequality::Inequality;
use self::periods::Periods;
use crate::catalog::PinnedTable;
use crate::query::{Planning, Refined, conform, without_views};
use crate::summary::Report;
use crate::{Class, session};

/// A table of more rows than this is worth sparing, and one of fewer is cheap to read twice.
const LARGE_ROWS: u64 = 100_000;
/// A longer list of keys would rule out little.
const MOST_KEYS: usize = 256;
const MOST_ROWS: usize = 2_048;
const MOST_BYTES: usize = 64 << 10;
const MOST_PEEKS: usize = 8;
pub(crate) const TIME_LIMIT: Duration = Duration::from_secs(10);

type Row = Vec<ScalarValue>;

/// The parts that were run, by their text, each with all its rows as an Arrow stream. It goes with
/// the query to the swarm, where the same parts are found by planning the same SQL.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Peeked(BTreeMap<String, Vec<u8>>);

/// Runs the small parts of an optimised `plan`. One that fails is left for the query itself, which
/// may never get to it.
pub(crate) async fn ahead(planning: &Planning, plan: &LogicalPlan) -> Result<(Peeked, Report)> {
    let (mut all, mut chosen) = (Vec::new(), Vec::new());
    plan.apply(|node| {
        for (part, may_narrow) in parts_of(node)? {
            if may_narrow && !chosen.contains(&part) && is_repeatable(&part, plan)? {
                chosen.push(Arc::clone(&part));
            }
            all.push(part);
        }
        Ok(unless_a_loop(node))
    })?;
    chosen.truncate(MOST_PEEKS);
    chosen.retain(|part| all.iter().all(|other| other == part || text(other) != text(part)));

    let runs = chosen.iter().map(|part| planning.env.timeout(TIME_LIMIT, rows_of(planning, part)));
    let (mut peeked, mut report) = (Peeked::default(), Report::default());
    for (part, outcome) in chosen.iter().zip(join_all(runs).await) {
        if let Some(Ok(Some((rows, summaries)))) = outcome {
            peeked.0.insert(text(part), rows);
            report.add(summaries);
        }
    }
    Ok((peeked, report))
}

fn text(part: &LogicalPlan) -> String {
    part.display_indent().to_string()
}

fn unless_a_loop(node: &LogicalPlan) -> TreeNodeRecursion {
    let is_loop = matches!(node, LogicalPlan::RecursiveQuery(_));
    if is_loop { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue }
}

/// The sides of a join, or else the subqueries of `node`; and whether each may narrow a large table.
fn parts_of(node: &LogicalPlan) -> Result<Vec<(Arc<LogicalPlan>, bool)>> {
    let mut parts = Vec::new();
    if let LogicalPlan::Join(join) = node {
        let are_large = [is_large(&join.left)?, is_large(&join.right)?];
        for (number, side) in [&join.left, &join.right].into_iter().enumerate() {
            let (is_small, is_worth_it) = (!are_large[number], are_large[1 - number]);
            let narrows = is_filtered(side)? || limits(join, number).next().is_some();
            let is_few = is_small && narrows || side.max_rows() == Some(1);
            parts.push((Arc::clone(side), is_few && is_worth_it));
            if is_small && let Some(periods) = Periods::of(join, number) {
                parts.push((Arc::new(periods.values()?), is_worth_it));
            }
        }
        return Ok(parts);
    }
    node.apply_expressions(|expr| {
        expr.apply(|expr| {
            if let Expr::ScalarSubquery(Subquery { subquery, outer_ref_columns, .. }) = expr {
                parts.push((Arc::clone(subquery), outer_ref_columns.is_empty() && is_large(node)?));
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(parts)
}

fn is_filtered(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|it| Ok(matches!(it, LogicalPlan::Filter(_))))
}

/// The inequalities of `join` with a plain column of its small input `side`, and that column's number.
fn limits(join: &Join, side: usize) -> impl Iterator<Item = (Inequality<'_>, usize)> {
    let small = [&join.left, &join.right][side].schema();
    Inequality::among(join, side).filter_map(|(_, limit)| {
        let index = small.maybe_index_of_column(limit.as_ref()?.value.try_as_col()?)?;
        Some((limit?, index))
    })
}

fn is_large(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| match node {
        LogicalPlan::TableScan(scan) => {
            Ok(PinnedTable::of(scan).is_some_and(|it| it.rows() > LARGE_ROWS))
        }
        _ => Ok(false),
    })
}

/// Two calls of a table function are equal as plans whatever their arguments, so a `part` may have
/// one only if the `whole` query has no other.
fn is_repeatable(part: &LogicalPlan, whole: &LogicalPlan) -> Result<bool> {
    let count = |plan: &LogicalPlan, is_odd: fn(&LogicalPlan) -> bool| -> Result<usize> {
        let mut count = 0;
        plan.apply_with_subqueries(|node| {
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

/// Whether `plan` has the same rows in whichever order its tables are read.
fn ignores_order(plan: &LogicalPlan) -> Result<bool> {
    use LogicalPlan::{
        EmptyRelation, Filter, Join, Projection, SubqueryAlias, TableScan, Union, Unnest, Values,
    };
    let may_choose = plan.exists(|node| match node {
        TableScan(scan) => Ok(scan.fetch.is_some()),
        EmptyRelation(_) | Filter(_) | Join(_) | Projection(_) | SubqueryAlias(_) | Union(_)
        | Unnest(_) | Values(_) => node.expressions().iter().try_fold(false, |found, expr| {
            Ok(found || expr.exists(|it| Ok(matches!(it, Expr::ScalarSubquery(_))))?)
        }),
        _ => Ok(true),
    })?;
    Ok(!may_choose)
}

/// The rows of `part`, unless they are too many or it is heavy work.
async fn rows_of(planning: &Planning, part: &LogicalPlan) -> Result<Option<(Vec<u8>, Report)>> {
    let part = LogicalPlanBuilder::from(part.clone()).limit(0, Some(MOST_ROWS + 1))?.build()?;
    let Refined { plan, summaries, .. } = Box::pin(planning.refine(part)).await?;
    let physical = planning.physical(&plan).await?;
    if planning.class_of(&physical) != Class::Light {
        return Ok(None);
    }
    let answer = without_views(&physical.schema());
    let (mut stream, mut rows) = (StreamWriter::try_new(Vec::new(), &answer)?, 0);
    for batch in collect(physical, planning.state.task_ctx()).await? {
        rows += batch.num_rows();
        stream
            .write(&conform(batch, &answer).map_err(|it| DataFusionError::External(it.into()))?)?;
    }
    let stream = stream.into_inner()?;
    Ok((rows <= MOST_ROWS && stream.len() <= MOST_BYTES).then_some((stream, summaries)))
}

impl Peeked {
    /// The optimised `plan`, with what its parts came to written in.
    pub(crate) fn write_into(
        &self,
        state: &SessionState,
        plan: LogicalPlan,
    ) -> Result<LogicalPlan> {
        if self.0.is_empty() {
            return Ok(plan);
        }
        let plan = plan.transform_down(|node| match &node {
            LogicalPlan::Join(join) => {
                Ok(self.simplify(join)?.map_or(Transformed::no(node), Transformed::yes))
            }
            _ => {
                let onwards = unless_a_loop(&node);
                Ok(Transformed { tnr: onwards, ..self.fill_in(node)? })
            }
        });
        let plan = plan.data()?.transform_up(|node| node.recompute_schema().map(Transformed::yes));
        session::optimize_again(state, plan.data()?)
    }

    fn rows(&self, part: &LogicalPlan) -> Result<Option<Vec<Row>>> {
        let Some(stream) = self.0.get(&text(part)) else { return Ok(None) };
        let mut rows = Vec::new();
        for batch in StreamReader::try_new(stream.as_slice(), None)? {
            let batch = batch?;
            for row in 0..batch.num_rows() {
                let columns = batch.columns().iter().zip(part.schema().fields());
                let values = columns.map(|(column, field)| {
                    ScalarValue::try_from_array(column, row)?.cast_to(field.data_type())
                });
                rows.push(values.collect::<Result<_>>()?);
            }
        }
        Ok(Some(rows))
    }

    /// `node` with values in place of its subqueries.
    fn fill_in(&self, node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            let expr = expr.transform_up(|expr| {
                let Expr::ScalarSubquery(scalar) = &expr else { return Ok(Transformed::no(expr)) };
                Ok(match self.rows(&scalar.subquery)?.as_deref() {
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
            let rows = self.rows(small)?;
            let large = [&join.right, &join.left][side].schema();
            if let (Some([row]), Inner) = (rows.as_deref(), join.join_type)
                && join
                    .on
                    .iter()
                    .flat_map(|(left, right)| [left, right])
                    .chain(&join.filter)
                    .all(|it| cannot_fail(it, large))
            {
                return with_one_row(join, side, row).map(Some);
            }
            // The join will read this side again, and must find the same rows.
            if !ignores_order(small)? {
                continue;
            }
            let mut simpler = join.clone();
            let filters = rows.map_or(Ok(Vec::new()), |rows| filters_from(join, side, &rows))?;
            if let Some(periods) = Periods::of(join, side)
                && let Some(values) = self.rows(&periods.values()?)?
                && let Some(conditions) = periods.snapped(&values)
            {
                simpler.filter = Some(conditions);
            }
            let drops_unmatched = matches!(
                (join.join_type, side),
                (Inner | LeftSemi | RightSemi, _) | (Left, 0) | (Right, 1)
            );
            if let Some(filter) = conjunction(filters).filter(|_| drops_unmatched) {
                let large = if side == 0 { &mut simpler.right } else { &mut simpler.left };
                *large =
                    Arc::new(LogicalPlanBuilder::from(Arc::clone(large)).filter(filter)?.build()?);
            }
            if simpler != *join {
                return Ok(Some(LogicalPlan::Join(simpler)));
            }
        }
        Ok(None)
    }
}

/// Whether `expr` has a value for any row of `large`. As a filter it will meet rows that other
/// filters, or other keys, would have kept from the join.
fn cannot_fail(expr: &Expr, large: &DFSchema) -> bool {
    match expr {
        _ if !expr.column_refs().iter().any(|column| large.has_column(column)) => true,
        Expr::Column(_) => true,
        Expr::Cast(Cast { expr, field }) => {
            let to = field.data_type();
            let widens = |from: DataType| {
                from.is_numeric() && *to == DataType::Float64
                    || from.is_signed_integer() && *to == DataType::Int64
                    || from.is_string() && to.is_string()
            };
            expr.get_type(large).is_ok_and(widens) && cannot_fail(expr, large)
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            use Operator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
            matches!(op, And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq)
                && cannot_fail(left, large)
                && cannot_fail(right, large)
        }
        _ => false,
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

/// Filters for the other input of `join`, by the keys and limits in the `rows` of its input `side`.
fn filters_from(join: &Join, side: usize, rows: &[Row]) -> Result<Vec<Expr>> {
    let small = [&join.left, &join.right][side];
    // A table that is not filtered has every key, as a rule.
    let has_few_keys = is_filtered(small)? || rows.len() <= 1;
    let lists = join.on.iter().filter(|_| has_few_keys).filter_map(|(left, right)| {
        let (theirs, ours) = ([left, right][side], [right, left][side]);
        let index = small.schema().maybe_index_of_column(theirs.try_as_col()?)?;
        let mut keys: Vec<_> =
            rows.iter().map(|row| &row[index]).filter(|it| !it.is_null()).collect();
        keys.sort_by(|a, b| a.partial_cmp(b).unwrap_or(Equal));
        keys.dedup();
        // Joins and lists need not agree on NaN, or on the sign of zero.
        let is_exact = !small.schema().field(index).data_type().is_floating();
        (is_exact
            && cannot_fail(ours, [&join.right, &join.left][side].schema())
            && keys.len() <= MOST_KEYS)
            .then(|| ours.clone().in_list(keys.into_iter().cloned().map(lit).collect(), false))
    });
    let limits = limits(join, side).filter_map(|(Inequality { column, operator, .. }, index)| {
        let values = rows.iter().map(|row| &row[index]).filter(|it| !it.is_null());
        let in_order = |a: &&ScalarValue, b: &&ScalarValue| a.partial_cmp(b).unwrap_or(Equal);
        let loosest = match operator {
            Operator::Lt | Operator::LtEq => values.max_by(in_order),
            _ => values.min_by(in_order),
        };
        let data_type = small.schema().field(index).data_type();
        let is_ordered = data_type.is_numeric() || matches!(data_type, Timestamp(..) | Date32);
        Some(binary_expr(column.clone(), operator, lit(loosest.filter(|_| is_ordered)?.clone())))
    });
    Ok(lists.chain(limits).collect())
}
