//! Running the small parts of a query first, so that the large part can be planned with their values.
//!
//! ```text
//! SELECT ... FROM readings r JOIN irrigations i
//! ON r.field = i.field AND r.ts BETWEEN i.ended AND i.ended + INTERVAL '2 hours' WHERE i.mm > 30
//!
//! Join                                Join
//!   readings               becomes      Filter: field IN (3, 8) AND in_ranges(ts), readings
//!   Filter: mm > 30, irrigations        its 20 rows
//! ```
//!
//! Likewise `ts > (SELECT max(ts) FROM readings) - INTERVAL '1 day'` asks for a day. Neither says so
//! in constants, and only constants can rule files out, be tried on a summary's buckets, or show
//! that a query is light. A [part](parts) that has been run is replaced by [its rows](known), so it
//! may be any SQL, and its work is not done twice. Its [keys and ranges](keys) become a filter on
//! the other side of the join, which the optimiser then pushes as far down as it can.

mod inequality;
mod keys;
pub(super) mod known;
mod parts;
pub(super) mod periods;

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, JoinType, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder, lit};
use futures::future::try_join_all;

pub(crate) use self::inequality::Inequality;
pub(crate) use self::keys::drops_unmatched;
pub(crate) use self::known::{are_known_rows, bounds_of};
pub(crate) use self::parts::{Phase, is_large_table};
use apiary_dialect::session;

use self::parts::unless_a_loop;
use crate::optimizer::planning::TIME_LIMIT;
use crate::optimizer::summaries::Report;
use crate::optimizer::{Planning, Refined};

/// The keys of one join can narrow the small side of the next, so many times over.
const MOST_ROUNDS: usize = 3;
const MOST_PARTS: usize = 8;

/// The optimised `plan` with the rows of its small parts written in, if it has any.
pub(crate) async fn rewrite(
    planning: &Planning,
    plan: &LogicalPlan,
    phase: Phase,
) -> Result<Option<Refined>> {
    let (mut plan, mut summaries) = (plan.clone(), Report::default());
    let (mut failed, mut has_changed) = (Vec::new(), false);
    for round in 0..MOST_ROUNDS {
        let mut parts = parts::worth_running(planning, &plan, phase, &failed).await?;
        parts.truncate(MOST_PARTS);
        if parts.is_empty() {
            break;
        }
        let runs = parts.iter().enumerate().map(|(number, part)| async move {
            let key = format!("{phase:?} {round} {number} {}", part.display_indent());
            let run = planning.env.timeout(TIME_LIMIT, known::run(planning, part, phase));
            planning.learn(&key, async { run.await.unwrap_or(Ok(None)) }).await
        });
        let (outcomes, mut results) = (try_join_all(runs).await?, Results(Vec::new()));
        for (part, outcome) in parts.into_iter().zip(outcomes) {
            match outcome {
                Some((rows, report)) => {
                    summaries.add(report);
                    results.0.push((Arc::clone(&part), known::decode(&rows, part.schema())?));
                }
                None => failed.push(part),
            }
        }
        if !results.0.is_empty() {
            plan = session::optimize_again(&planning.state, results.write_into(plan)?)?;
            has_changed = true;
        }
    }
    Ok(has_changed.then_some(Refined { plan, summaries }))
}

/// The parts that were run, each with all its rows.
struct Results(Vec<(Arc<LogicalPlan>, RecordBatch)>);

impl Results {
    fn write_into(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let plan = plan.transform_down(|node| {
            let onwards = unless_a_loop(&node);
            let written = match node {
                LogicalPlan::Join(join) => self.simplify(join)?,
                node => self.fill_in(node)?,
            };
            Ok(Transformed { tnr: onwards, ..written })
        });
        plan.data()?.transform_up(|node| node.recompute_schema().map(Transformed::yes)).data()
    }

    /// `node` with values in place of its subqueries.
    fn fill_in(&self, node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let names = NamePreserver::new(&node);
        node.map_exprs(|expr| {
            let name = names.save(&expr);
            let expr = expr.transform_up(|expr| {
                let Expr::ScalarSubquery(scalar) = &expr else { return Ok(Transformed::no(expr)) };
                Ok(match self.0.iter().find(|(part, _)| *part == scalar.subquery) {
                    Some((_, rows)) if rows.num_rows() <= 1 => Transformed::yes(value(rows, 0)?),
                    _ => Transformed::no(expr),
                })
            })?;
            Ok(expr.update_data(|expr| name.restore(expr)))
        })
    }

    fn simplify(&self, mut join: Join) -> Result<Transformed<LogicalPlan>> {
        // Two plans can be equal and yet read different files, so a part is known by its place.
        let rows_of = |side| self.0.iter().find(|(part, _)| Arc::ptr_eq(part, side));
        let found = [&join.left, &join.right].map(rows_of);
        let Some((side, (part, rows))) = (0..2).find_map(|side| Some((side, found[side]?))) else {
            return Ok(Transformed::no(LogicalPlan::Join(join)));
        };
        if rows.num_rows() == 1 && found[1 - side].is_none() && is_a_filter(&join, 1 - side) {
            return with_one_row(&join, side, rows).map(Transformed::yes);
        }
        let filter = conjunction(keys::filters(&join, side, rows)?);
        let (small, large) = match side {
            0 => (&mut join.left, &mut join.right),
            _ => (&mut join.right, &mut join.left),
        };
        *small = Arc::new(known::plan(part.schema(), rows.clone())?);
        if let Some(filter) = filter {
            *large = Arc::new(LogicalPlanBuilder::from(Arc::clone(large)).filter(filter)?.build()?);
        }
        Ok(Transformed::yes(LogicalPlan::Join(join)))
    }
}

/// The value in a `column` of the only one of `rows`, or NULL if there is none.
fn value(rows: &RecordBatch, column: usize) -> Result<Expr> {
    let column = rows.column(column);
    match column.is_empty() {
        true => ScalarValue::try_new_null(column.data_type()).map(lit),
        false => ScalarValue::try_from_array(column, 0).map(lit),
    }
}

/// Whether `join` could be a filter on its input number `large`, if the other had one row.
fn is_a_filter(join: &Join, large: usize) -> bool {
    let schema = [&join.left, &join.right][large].schema();
    let mut terms = join.on.iter().flat_map(|(left, right)| [left, right]).chain(&join.filter);
    join.join_type == JoinType::Inner
        && join.null_equality == NullEquality::NullEqualsNothing
        && terms.all(|term| keys::cannot_fail(term, schema))
}

/// An inner join whose input number `side` is one `row` is a filter, and some constant columns.
fn with_one_row(join: &Join, side: usize, row: &RecordBatch) -> Result<LogicalPlan> {
    let (small, large) = ([&join.left, &join.right][side], [&join.right, &join.left][side]);
    let values = (0..row.num_columns()).map(|column| value(row, column));
    let values = values.collect::<Result<Vec<_>>>()?;
    let value =
        |column: &Column| Some(values[small.schema().maybe_index_of_column(column)?].clone());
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
