//! Reads only those right rows of an `ASOF JOIN` that can be some left row's match.
//!
//! ```text
//! SELECT ... FROM a ASOF JOIN b ON a.k = b.k AND a.ts >= b.ts WHERE a.k = 7 AND a.ts BETWEEN 'x' AND 'y'
//!
//! AsOfJoin                       AsOfJoin
//!   a, filtered                    a, filtered
//!   b                              Union
//!                                    b WHERE k = 7 AND ts BETWEEN 'x' AND 'y'
//!                                    the latest row of each k in b WHERE k = 7 AND ts < 'x'
//! ```
//!
//! The match of the first left row may be any distance back, so the lower bound cannot simply be copied.
//! But "the latest row of each key" is a question for summaries.
//!
//! If the left side is much the cheaper to read, it is asked for its first and last time. If it then has
//! few rows, they cut time into stretches, and only the last right row of each can be a match. Those are
//! found by a join the other way round, under an aggregate, so the large side is never sorted.

use apiary_dialect::session;
use apiary_dialect::time_series::AsOfJoin;
use apiary_dialect::time_series::as_of::Sides;
use apiary_dialect::time_series::known::{self, Known};
use apiary_exec::scan::expected_rows;
use apiary_exec::tree::{PlanWalk, Walk};
use arrow::array::AsArray;
use arrow::datatypes::DataType::Timestamp;
use arrow::datatypes::TimeUnit::Microsecond;
use arrow::datatypes::{Int64Type, TimestampMicrosecondType};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, JoinType, Result, ScalarValue};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprFunctionExt, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator,
    binary_expr, ident, lit,
};
use serde::{Deserialize, Serialize};

use super::Planning;
use super::planning::TIME_LIMIT;
use super::repeatable::{any_node, is_repeatable};
use crate::catalog::PinnedTable;

/// A right side that reads fewer rows than this is not worth sparing.
const LARGE_ROWS: u64 = 20_000;
/// A left side of few rows is read this many times, and so must be that much cheaper than the right.
const READINGS: u64 = 5;
const FEW_ROWS: usize = 250_000;
const MOST_JOINS: usize = 8;

/// What the left side of a join turned out to hold.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Span {
    first: i64,
    last: i64,
    rows: usize,
}

/// The optimised `plan`, with less on the right of its joins; `None` if nothing could be changed.
pub(crate) async fn rewrite(
    planning: &Planning,
    plan: &LogicalPlan,
) -> Result<Option<LogicalPlan>> {
    let mut joins = Vec::new();
    plan.apply_deep(|node| {
        if let Some(join) = AsOfJoin::of(node).filter(|it| !joins.contains(*it))
            && is_worth_narrowing(join)?
        {
            joins.push(join.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut narrowed = Vec::new();
    for (number, join) in joins.iter().take(MOST_JOINS).enumerate() {
        let ask = planning.env.timeout(TIME_LIMIT, span_of(planning, join));
        let key = format!("as of {number} {}", join.left.display_indent());
        let span = planning.learn(&key, async { ask.await.unwrap_or(Ok(None)) }).await?;
        narrowed.extend(fewer_rows(&planning.state, join, span)?.map(|right| (join, right)));
    }
    if narrowed.is_empty() {
        return Ok(None);
    }
    let plan = plan.clone().transform_down_deep(|node| {
        Ok(match narrowed.iter().find(|(join, _)| AsOfJoin::of(&node) == Some(join)) {
            Some((join, right)) => {
                Transformed::yes(join.between(LogicalPlan::clone(&join.left), right.clone())?)
            }
            None => Transformed::no(node),
        })
    });
    let refresh = |node: LogicalPlan| node.recompute_schema().map(Transformed::yes);
    let plan = plan.data()?.transform_up_deep(refresh).data()?;
    session::optimize_again(&planning.state, plan).map(Some)
}

fn is_worth_narrowing(join: &AsOfJoin) -> Result<bool> {
    let (keys, time) = join.sides()?;
    // Joins, lists and groups need not agree on NaN, or on the sign of zero.
    let is_exact =
        |it: &Sides| it.left.get_type(join.left.schema()).is_ok_and(|it| !it.is_floating());
    let is_large = |node: &LogicalPlan| matches!(node, LogicalPlan::TableScan(scan) if PinnedTable::of(scan).is_some_and(|it| it.rows() > LARGE_ROWS));
    Ok(keys.iter().chain([&time]).all(is_exact)
        && any_node(&join.right, is_large)?
        && is_repeatable(&join.right)?)
}

/// `None` if it cannot be had cheaply. A left side that fails is left for the query itself.
async fn span_of(planning: &Planning, join: &AsOfJoin) -> Result<Option<Span>> {
    let (state, time) = (&planning.state, join.sides()?.1.left);
    if !matches!(time.get_type(join.left.schema())?, Timestamp(Microsecond, _))
        || !is_repeatable(&join.left)?
    {
        return Ok(None);
    }
    let right_rows = expected_rows(&planning.physical(&join.right).await?);
    let left_rows = expected_rows(&planning.physical(&join.left).await?);
    if right_rows < LARGE_ROWS || left_rows.saturating_mul(READINGS) > right_rows {
        return Ok(None);
    }
    let ends = [("min", time.clone()), ("max", time.clone()), ("count", lit(1))];
    let ends = ends.into_iter().map(|(name, of)| Ok(state.udaf(name)?.call(vec![of])));
    let ends = ends.collect::<Result<Vec<_>>>()?;
    let ends = LogicalPlanBuilder::from(LogicalPlan::clone(&join.left))
        .aggregate([] as [Expr; 0], ends)?;
    let ends = planning.rows_if_light(session::optimize_again(state, ends.build()?)?, 1).await?;
    Ok(ends.filter(|it| it.num_rows() == 1).map(|ends| {
        // If there are no times, any will do.
        let [first, last] =
            [0, 1].map(|it| ends.column(it).as_primitive::<TimestampMicrosecondType>());
        let [first, last] = [first, last].map(|it| it.iter().flatten().next().unwrap_or(0));
        Span { first, last, rows: ends.column(2).as_primitive::<Int64Type>().value(0) as usize }
    }))
}

/// A right input for `join` that has all its matches, if there is one with fewer rows.
fn fewer_rows(
    state: &SessionState,
    join: &AsOfJoin,
    span: Option<Span>,
) -> Result<Option<LogicalPlan>> {
    let (left, right, (keys, time)) = (&*join.left, &*join.right, join.sides()?);
    let mut filters = Vec::new();
    for key in keys.iter().filter(|it| it.operator == Operator::Eq) {
        filters
            .extend(known::about(key.left, left)?.iter().filter_map(|it| restated(it, key.right)));
    }
    let [first, last] = match (span, time.left.get_type(left.schema())?) {
        (Some(Span { first, last, .. }), Timestamp(_, zone)) => [first, last]
            .map(|it| Some(lit(ScalarValue::TimestampMicrosecond(Some(it), zone.clone())))),
        _ => {
            let known = known::about(time.left, left)?;
            [Operator::GtEq, Operator::LtEq].map(|operator| bound(&known, operator))
        }
    };
    // Rows beyond the far end match nothing, and of those short of the near end, one of each key.
    let ((within, near), (short, far)) = match time.looks_back() {
        true => ((Operator::GtEq, first), (Operator::LtEq, last)),
        false => ((Operator::LtEq, last), (Operator::GtEq, first)),
    };
    filters.extend(far.map(|far| binary_expr(time.right.clone(), short, far)));
    let is_filtered = !filters.is_empty();
    let mut rows = LogicalPlanBuilder::from(right.clone())
        .filter(conjunction(filters).unwrap_or(lit(true)))?;
    // With no keys, the latest of no rows is a row of NULLs, to which a formula could give a time.
    let near = near.filter(|_| !keys.is_empty() || time.right.try_as_col().is_some());
    let Some(near) = near else { return is_filtered.then(|| rows.build()).transpose() };

    // The left side's keys and time, and how each compares with the right's.
    let operands =
        || keys.iter().chain([&time]).enumerate().map(|(at, it)| (format!("point{{{at}}}"), it));
    let points = LogicalPlanBuilder::from(left.clone())
        .project(operands().map(|(name, it)| it.left.clone().alias(name)))?;
    // The limit drops no row. It tells the planner how few there are.
    let few = span.map(|it| it.rows).filter(|rows| *rows <= FEW_ROWS);
    let points = few.map(|rows| points.limit(0, Some(rows))?.build()).transpose()?;
    let conditions =
        || operands().map(|(name, it)| binary_expr(ident(name), it.operator, it.right.clone()));
    if let Some(points) = &points
        && !keys.is_empty()
        && keys.iter().all(|it| it.operator == Operator::Eq)
    {
        // Pre-evaluation makes a list of keys of this, which can rule files out. If it does not, the
        // join would visit every pair of rows that have the same key.
        let key_columns = operands().take(keys.len()).map(|(name, _)| ident(name));
        let different =
            LogicalPlanBuilder::from(points.clone()).aggregate(key_columns, [] as [Expr; 0])?;
        rows =
            rows.join_on(different.build()?, JoinType::LeftSemi, conditions().take(keys.len()))?;
    }

    let columns = || numbered(right.schema());
    let nearest = |rows, groups| nearest(state, (rows, right.schema()), &time, groups);
    let [inside, outside] = [within, within.negate().unwrap_or(short)]
        .map(|it| binary_expr(time.right.clone(), it, near.clone()));
    let outside =
        nearest(rows.clone().filter(outside)?, keys.iter().map(|it| it.right.clone()).collect())?;
    let inside = match (rows.filter(inside)?, points) {
        (rows, Some(points)) => {
            let on = conjunction(conditions()).expect("there is the time");
            let placed = AsOfJoin::plan(rows.build()?, points, on, false)?;
            nearest(placed.into(), operands().map(|(name, _)| ident(name)).collect())?
        }
        (rows, None) => rows.project(columns().map(|(name, it)| Expr::from(it).alias(name)))?,
    };
    let as_before = columns().map(|(name, it)| ident(name).alias_qualified(it.relation, it.name));
    inside.union(outside.build()?)?.project(as_before)?.build().map(Some)
}

/// For each of some `groups` of `rows`, the columns of `right` in the one that is the nearest to the left rows that
/// lie beyond them all in `time`.
pub(super) fn nearest(
    state: &SessionState,
    (rows, right): (LogicalPlanBuilder, &DFSchema),
    time: &Sides,
    groups: Vec<Expr>,
) -> Result<LogicalPlanBuilder> {
    let (first, order) =
        (state.udaf("first_value")?, time.right.clone().sort(!time.looks_back(), false));
    let values = numbered(right).map(|(name, it)| {
        Ok(first.call(vec![it.into()]).order_by(vec![order.clone()]).build()?.alias(name))
    });
    let groups = groups.into_iter().enumerate().map(|(at, it)| it.alias(format!("key{{{at}}}")));
    rows.aggregate(groups, values.collect::<Result<Vec<_>>>()?)?
        .project(numbered(right).map(|(name, _)| ident(name)))
}

/// Each column of a right side, with the name that it has while that is narrowed.
fn numbered(right: &DFSchema) -> impl Iterator<Item = (String, Column)> + use<> {
    right.columns().into_iter().enumerate().map(|(at, it)| (format!("right{{{at}}}"), it))
}

/// Whether a union of this `schema` is a right side that has been narrowed.
pub(super) fn is_narrowed(schema: &DFSchema) -> bool {
    schema.fields().iter().all(|field| field.name().starts_with("right{"))
}

/// What is `known`, said of `other`, if it is that a value is one of some constants.
fn restated(known: &Known, other: &Expr) -> Option<Expr> {
    let mut is_plain = true;
    let restated = known.condition.clone().transform_down(|expr| {
        if expr == known.value {
            return Ok(Transformed::new(other.clone(), true, TreeNodeRecursion::Jump));
        }
        is_plain &= match &expr {
            Expr::BinaryExpr(it) => matches!(it.op, Operator::Eq | Operator::Or),
            other => matches!(other, Expr::InList(_) | Expr::Literal(..)),
        };
        Ok(Transformed::no(expr))
    });
    restated.ok().filter(|it| it.transformed && is_plain).map(|it| it.data)
}

/// A constant with which the value is `known` to compare as `operator`, which is `>=` or `<=`.
fn bound(known: &[Known], operator: Operator) -> Option<Expr> {
    known.iter().find_map(|Known { condition, value, .. }| {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
        let implies = match operator {
            Operator::GtEq => matches!(op, Operator::Gt | Operator::GtEq | Operator::Eq),
            _ => matches!(op, Operator::Lt | Operator::LtEq | Operator::Eq),
        };
        (implies && **left == *value && right.as_literal().is_some()).then(|| Expr::clone(right))
    })
}
