//! Takes out of the `ON` of a join the subqueries that cannot be worked out there.
//!
//! ```sql
//! SELECT g, v FROM (VALUES (1), (2)) t(g) LEFT JOIN (VALUES (1, 5), (1, 6)) u(k, v)
//! ON k = g AND v = (SELECT max(w) FROM (VALUES (1, 5), (1, 6)) z(n, w) WHERE n = g) ORDER BY g
//! ----
//! 1 6
//! 2 NULL
//! ```
//!
//! Those of an inner join go to a filter above it. In an outer join, one that names only one side
//! becomes a column of that side, and one that names both is refused.

use std::sync::Arc;

use apiary_exec::tree::Walk;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, Result, not_impl_err};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder};

use super::lift::Names;
use super::references::{free_in, has_lateral, subqueries_of, subquery_in};
use super::{columns, filtered, has_correlation, is_correlated};

pub(super) fn of_join(node: LogicalPlan, names: &mut Names) -> Result<Transformed<LogicalPlan>> {
    let has_work = subqueries_of(&node).iter().any(depends_on_row);
    match node {
        LogicalPlan::Join(join) if has_work && !has_lateral(&join.right) => match join.join_type {
            JoinType::Inner => with_filter(join),
            JoinType::Left | JoinType::Right | JoinType::Full => with_columns(join, names),
            _ => Ok(Transformed::no(LogicalPlan::Join(join))),
        },
        node => Ok(Transformed::no(node)),
    }
}

/// Whether `expr` is a subquery, or a test of one, other than a plain value.
fn depends_on_row(expr: &Expr) -> bool {
    subquery_in(expr)
        .is_some_and(|it| is_correlated(it) || !matches!(expr, Expr::ScalarSubquery(_)))
}

fn with_filter(mut join: Join) -> Result<Transformed<LogicalPlan>> {
    let conditions = join.filter.take().into_iter().flat_map(split_conjunction_owned);
    let (above, within): (Vec<_>, Vec<_>) = conditions.partition(has_correlation);
    join.filter = conjunction(within);
    filtered(LogicalPlan::Join(join), above).map(Transformed::yes)
}

/// A row of that side which fails a condition of its own is of no use, and a filter is the better plan.
fn filter_padded_side(join: &mut Join) -> Result<()> {
    let (kept, padded) = match join.join_type {
        JoinType::Left => (&join.left, &mut join.right),
        JoinType::Right => (&join.right, &mut join.left),
        _ => return Ok(()),
    };
    let (mut own, mut others) = (Vec::new(), Vec::new());
    for condition in join.filter.take().into_iter().flat_map(split_conjunction_owned) {
        let is_own = condition.exists(|it| Ok(depends_on_row(it)))?
            && !condition.is_volatile()
            && !named_in(&condition)?.iter().any(|it| kept.schema().has_column(it));
        if is_own { &mut own } else { &mut others }.push(condition);
    }
    *padded = Arc::new(filtered(LogicalPlan::clone(padded), own)?);
    join.filter = conjunction(others);
    Ok(())
}

fn with_columns(mut join: Join, names: &mut Names) -> Result<Transformed<LogicalPlan>> {
    filter_padded_side(&mut join)?;
    let (mut added, schema) = ([Vec::new(), Vec::new()], Arc::clone(&join.schema));
    let replace = |expr: Expr| {
        if !depends_on_row(&expr) {
            return Ok(Transformed::no(expr));
        }
        let named = named_in(&expr)?;
        let [of_left, of_right] = [&join.left, &join.right]
            .map(|side| named.iter().any(|it| side.schema().has_column(it)));
        if of_left && of_right {
            return not_impl_err!(
                "a subquery in the ON of an outer join cannot refer to both sides"
            );
        }
        let name = names.fresh("test");
        added[usize::from(of_right)].push(expr.alias(&name));
        Ok(Transformed::yes(Column::new_unqualified(name).into()))
    };
    let filter = join.filter.clone().map(|it| it.transform_down(replace)).transpose()?;
    join.filter = filter.map(|it| it.data);
    for (side, added) in [&mut join.left, &mut join.right].into_iter().zip(added) {
        if !added.is_empty() {
            let outputs = columns(side.schema()).chain(added);
            *side = LogicalPlanBuilder::from(Arc::clone(side)).project(outputs)?.build()?.into();
        }
    }
    let join = LogicalPlanBuilder::from(LogicalPlan::Join(join).recompute_schema()?);
    join.project(columns(&schema))?.build().map(Transformed::yes)
}

/// The columns that `expr` names, in its subqueries too.
pub(super) fn named_in(expr: &Expr) -> Result<Vec<Column>> {
    let mut named = Vec::from_iter(expr.column_refs().into_iter().cloned());
    expr.apply(|part| {
        named.extend(subquery_in(part).into_iter().flat_map(|it| free_in(&it.subquery)));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(named)
}
