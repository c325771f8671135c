//! Joins that ask only whether a row exists: "which sensors have gone silent?"
//!
//! How often a key occurs makes no difference to them, so that input may as well be its distinct
//! keys, which rollups can give; or if it must have all the table's columns, its latest rows.
//!
//! Whether some row is later than a given time depends only on the last. So "the readings that no
//! later one of their sensor follows" needs only latest rows, on both sides.

use datafusion::common::{JoinType, NullEquality};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Aggregate, BinaryExpr, Expr, Filter, Join, LogicalPlan, Operator};

use super::latest::Case;
use super::lineage::{Above, with_input};
use super::{Planner, Rewritten, aggregates};

pub(super) fn rewrite(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    use JoinType::{LeftAnti, LeftMark, LeftSemi, RightAnti, RightMark, RightSemi};
    match plan {
        LogicalPlan::Join(join) => match join.join_type {
            LeftSemi | LeftMark => thin_out(planner, plan, join, 1),
            RightSemi | RightMark => thin_out(planner, plan, join, 0),
            LeftAnti => thin_out_both(planner, plan, join, 1),
            RightAnti => thin_out_both(planner, plan, join, 0),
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
            return above.on(thin_out_both(planner, above.base, join, side)?);
        }
    }
    Ok(None)
}

/// `plan`, which is `join`, with fewer rows but the same keys in its input number `side`.
fn thin_out(planner: &Planner, plan: &LogicalPlan, join: &Join, side: usize) -> Rewritten {
    // Each copy of a key is then another chance to match.
    if join.filter.as_ref().is_some_and(Expr::is_volatile) {
        return Ok(None);
    }
    let input = [&join.left, &join.right][side];
    let Some((trace, needs)) = planner.trace(input)? else { return Ok(None) };
    let columns: Vec<_> = input.schema().columns().into_iter().map(Expr::from).collect();
    let mut by_rollups = None;
    if !columns.is_empty()
        && let distinct = Aggregate::try_new(input.clone(), columns, Vec::new())?
        && let (Some(keys), report) = aggregates::rewrite(planner, &distinct, &trace, needs)?
    {
        by_rollups = Some((with_input(plan, side, keys)?, report));
    }
    if by_rollups.as_ref().is_some_and(|(_, report)| !report.is_ragged()) {
        return Ok(by_rollups);
    }
    let ways = by_rollups.into_iter().chain(by_last_rows(planner, plan, join, side)?);
    Ok(ways.min_by_key(|(_, report)| report.read_rows()))
}

/// [`thin_out`] by keeping only the rows at one end of each key.
fn by_last_rows(planner: &Planner, plan: &LogicalPlan, join: &Join, side: usize) -> Rewritten {
    let input = [&join.left, &join.right][side];
    let Some(mut case) = Case::open(planner, input)? else { return Ok(None) };
    let keys = join.on.iter().map(|(left, right)| [left, right][side]);
    let mut terms: Vec<_> = keys.chain(join.filter.iter().flat_map(split_conjunction)).collect();
    for index in join.on.len()..terms.len() {
        if let Some(Comparison { time, end, .. }) = Comparison::of(terms[index], input)
            && case.wants_time(end, time, input.schema())?
        {
            terms.remove(index);
            case.may_search = true;
            break;
        }
    }
    case.steady(terms, input.schema())?;
    case.close(planner, plan, side)
}

/// [`thin_out`] for a join of which only the rows that match nothing in input `side` are kept.
fn thin_out_both(planner: &Planner, plan: &LogicalPlan, join: &Join, side: usize) -> Rewritten {
    let Some((plan, mut report)) = of_unfollowed(planner, plan, join, side)? else {
        return thin_out(planner, plan, join, side);
    };
    let LogicalPlan::Join(join) = &plan else { unreachable!("only an input has changed") };
    let Some((plan, more)) = thin_out(planner, &plan, join, side)? else {
        return Ok(Some((plan, report)));
    };
    report.add(more);
    Ok(Some((plan, report)))
}

/// `plan` with only the last rows of its other input, if each of the rest is sure to match a later
/// row of the same table in input `side`; or likewise the first.
fn of_unfollowed(planner: &Planner, plan: &LogicalPlan, join: &Join, side: usize) -> Rewritten {
    let (inner, outer) = ([&join.left, &join.right][side], [&join.right, &join.left][side]);
    let comparison = join.filter.as_ref().and_then(|it| Comparison::of(it, inner));
    let Some(Comparison { time, other, end, is_strict: true }) = comparison else {
        return Ok(None);
    };
    let (Some(mut case), Some(all)) = (Case::open(planner, outer)?, Case::open(planner, inner)?)
    else {
        return Ok(None);
    };
    let keys = join.on.iter().map(|(left, right)| ([right, left][side], [left, right][side]));
    let same_column = |(ours, theirs)| {
        case.column(ours, outer.schema())
            .filter(|it| all.column(theirs, inner.schema()).as_ref() == Some(it))
    };
    let columns: Option<Vec<_>> = keys.clone().chain([(other, time)]).map(same_column).collect();
    let is_followed = columns
        .is_some_and(|it| case.is_within(&all, &Vec::from_iter(it.iter().map(String::as_str))));
    if !is_followed || !case.wants_time(end, other, outer.schema())? {
        return Ok(None);
    }
    case.steady(keys.map(|(ours, _)| ours), outer.schema())?;
    case.may_search = true;
    case.close(planner, plan, 1 - side)
}

/// A condition that puts a column of one input of a join after something of the other, or before it.
struct Comparison<'a> {
    time: &'a Expr,
    other: &'a Expr,
    /// `max` or `min`: if any value passes, that one does.
    end: &'static str,
    is_strict: bool,
}

impl<'a> Comparison<'a> {
    fn of(condition: &'a Expr, input: &LogicalPlan) -> Option<Comparison<'a>> {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Lt | LtEq | Gt | GtEq), right }) =
            condition
        else {
            return None;
        };
        let is_ours =
            |expr: &Expr| expr.column_refs().iter().any(|it| input.schema().has_column(it));
        let (time, op, other) =
            if is_ours(left) { (left, *op, right) } else { (right, op.swap()?, left) };
        let end = if matches!(op, Gt | GtEq) { "max" } else { "min" };
        let is_strict = matches!(op, Gt | Lt);
        (!is_ours(other) && !other.is_volatile()).then_some(Comparison {
            time,
            other,
            end,
            is_strict,
        })
    }
}
