//! Joins that ask only whether a row exists: "which sensors have gone silent?"
//!
//! How often a key occurs makes no difference to them, so that input may as well be its distinct
//! keys, which rollups can give; or if it must have all the table's columns, its latest rows.

use datafusion::common::{JoinType, NullEquality};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Aggregate, Expr, Filter, Join, LogicalPlan};

use super::latest::Case;
use super::lineage::{Above, with_input};
use super::{Planner, Rewritten, aggregates};

pub(super) fn rewrite(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    use JoinType::{LeftAnti, LeftMark, LeftSemi, RightAnti, RightMark, RightSemi};
    match plan {
        LogicalPlan::Join(join) => match join.join_type {
            LeftSemi | LeftAnti | LeftMark => thin_out(planner, plan, join, 1),
            RightSemi | RightAnti | RightMark => thin_out(planner, plan, join, 0),
            _ => Ok(None),
        },
        LogicalPlan::Filter(filter) => of_unmatched(planner, plan, filter),
        _ => Ok(None),
    }
}

/// `LEFT JOIN readings r ON ... WHERE r.sensor IS NULL`.
fn of_unmatched(planner: &Planner, plan: &LogicalPlan, filter: &Filter) -> Rewritten {
    let above = Above::of(plan, 0);
    let LogicalPlan::Join(join) = above.base else { return Ok(None) };
    let side = match join.join_type {
        JoinType::Left => 1,
        JoinType::Right => 0,
        _ => return Ok(None),
    };
    let is_null_only_if_unmatched = |tested: &Expr| {
        let schema = [&join.left, &join.right][side].schema();
        let field = tested
            .try_as_col()
            .and_then(|it| schema.maybe_index_of_column(it))
            .map(|index| schema.field(index));
        let is_key = join.on.iter().any(|(left, right)| [left, right][side] == tested)
            && join.null_equality == NullEquality::NullEqualsNothing;
        field.is_some_and(|field| is_key || !field.is_nullable())
    };
    for condition in split_conjunction(&filter.predicate) {
        if let Expr::IsNull(tested) = above.inline(condition)?
            && is_null_only_if_unmatched(&tested)
        {
            return above.on(thin_out(planner, above.base, join, side)?);
        }
    }
    Ok(None)
}

/// `plan`, which is `join`, with fewer rows but the same keys in its input number `side`.
fn thin_out(planner: &Planner, plan: &LogicalPlan, join: &Join, side: usize) -> Rewritten {
    let input = [&join.left, &join.right][side];
    let Some((trace, needs)) = planner.trace(input)? else { return Ok(None) };
    let columns: Vec<_> = input.schema().columns().into_iter().map(Expr::from).collect();
    if !columns.is_empty()
        && let distinct = Aggregate::try_new(input.clone(), columns, Vec::new())?
        && let (Some(keys), report) = aggregates::rewrite(planner, &distinct, &trace, needs)?
    {
        return Ok(Some((with_input(plan, side, keys)?, report)));
    }
    let Some(mut case) = Case::open(planner, input)? else { return Ok(None) };
    let keys = join.on.iter().map(|(left, right)| [left, right][side]);
    case.steady(keys.chain(&join.filter), input.schema())?;
    case.close(planner, plan, side)
}
