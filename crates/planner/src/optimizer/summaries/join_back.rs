//! Recognising a join that keeps only the rows at each group's lowest or highest value.
//!
//! ```sql
//! SELECT r.field, low, min(ts) FROM readings r
//! JOIN (SELECT field, min(air_temp) AS low FROM readings GROUP BY 1) m ON r.field = m.field AND air_temp = low
//! GROUP BY 1, 2
//! ```
//!
//! Of the rows that such a join keeps, the first in some order is also the first of its group by the reading and
//! then by that order. So an operator above it that picks one row can [pick among records](super::extremes), just as
//! `ORDER BY air_temp, ts` would. If every row that ties is wanted, they are [searched for](super::equality).

use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, SortExpr};

use super::lineage::{Above, Trace, table_column};

pub(super) struct JoinBack<'a> {
    /// The table's reading, in the direction that puts the kept rows first.
    pub(super) order: SortExpr,
    /// The place of that reading among the trace's join terms.
    pub(super) term: usize,
    /// The aggregate that finds the extremes.
    pub(super) extremes: &'a LogicalPlan,
}

impl<'a> JoinBack<'a> {
    /// The topmost such join that the rows of `trace` pass on their way to the top of `plan`.
    pub(super) fn on_the_way(trace: &Trace, plan: &'a LogicalPlan) -> Result<Option<JoinBack<'a>>> {
        trace.steps(plan).find_map(|(node, side)| JoinBack::of(node, side).transpose()).transpose()
    }

    /// `side` is the number of the input of `plan` that has the rows.
    fn of(plan: &'a LogicalPlan, side: usize) -> Result<Option<JoinBack<'a>>> {
        use JoinType::{Inner, LeftSemi, RightSemi};
        let LogicalPlan::Join(join) = plan else { return Ok(None) };
        let (rows, above) = (plan.inputs()[side], Above::through_filters(plan, 1 - side));
        let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, schema, .. }) =
            above.base
        else {
            return Ok(None);
        };
        let (Some(ours), Some(theirs)) = (Trace::of(rows)?, Trace::of(input)?) else {
            return Ok(None);
        };
        if !matches!((join.join_type, side), (Inner, _) | (LeftSemi, 0) | (RightSemi, 1))
            || join.null_equality != NullEquality::NullEqualsNothing
            || matches!(group_expr[..], [Expr::GroupingSet(_)])
        {
            return Ok(None);
        }

        // For each key of the join, the number of the aggregate's output, and what that must equal.
        let mut keys = Vec::new();
        for (left, right) in &join.on {
            let output = above.inline([right, left][side])?;
            let output = output.try_as_col().and_then(|it| schema.maybe_index_of_column(it));
            keys.push((output, ours.resolve([left, right][side], rows.schema())?));
        }
        let key_for = |output: usize, expr: &Expr| {
            keys.iter().position(|(theirs, ours)| *theirs == Some(output) && ours == expr)
        };
        let groups = group_expr.iter().map(|it| theirs.resolve(it, input.schema()));
        let groups = groups.collect::<Result<Vec<_>>>()?;
        // Joins and groups need not agree on NaN, or on the sign of zero.
        let has_all_keys = groups.iter().enumerate().all(|(output, group)| {
            key_for(output, group).is_some()
                && is_of_the_row_alone(group)
                && !schema.field(output).data_type().is_floating()
        });
        if !has_all_keys || !has_seen_all(&theirs, &groups, &ours) {
            return Ok(None);
        }
        for (output, call) in (groups.len()..).zip(aggr_expr) {
            if let Expr::AggregateFunction(AggregateFunction { func, params }) =
                call.clone().unalias_nested().data
                && let (name @ ("min" | "max"), [argument], None) =
                    (func.name(), &params.args[..], &params.filter)
                && let reading = theirs.resolve(argument, input.schema())?
                && table_column(&reading).is_some()
                && schema.field(output).data_type().is_numeric()
                && let Some(key) = key_for(output, &reading)
            {
                let (order, term) =
                    (reading.sort(name == "min", false), ours.join_terms.len() + key);
                return Ok(Some(JoinBack { order, term, extremes: above.base }));
            }
        }
        Ok(None)
    }
}

/// Whether each of the `groups` that has any of the rows of `theirs` has all the rows of `ours` with its keys.
fn has_seen_all(theirs: &Trace, groups: &[Expr], ours: &Trace) -> bool {
    let keeps_groups_whole = |test: &Expr| {
        let mut columns = test.column_refs().into_iter().filter(|it| it.relation.is_some());
        columns.all(|it| groups.contains(&it.clone().into())) && !test.is_volatile()
    };
    let is_shared = |filter: &Expr| is_of_the_row_alone(filter) && ours.filters.contains(filter);
    ours.has_table_of(theirs)
        && !ours.is_padded
        && !theirs.is_padded
        && theirs.join_terms.iter().all(keeps_groups_whole)
        && theirs.filters.iter().all(|it| is_shared(it) || keeps_groups_whole(it))
}

/// Whether the resolved `expr` has the same value for a row in any trace of its table.
fn is_of_the_row_alone(expr: &Expr) -> bool {
    expr.column_refs().iter().all(|it| it.relation.is_some()) && !expr.is_volatile()
}
