//! The correlated subqueries that DataFusion turns into joins rightly.
//!
//! In those, the outer query is named only by conditions that can be moved to the top: past
//! operators that treat each row by itself, and, if they are equalities, past one grand total. Such
//! a join needs no list of the outer query's values, which makes it the better plan.

use apiary_exec::tree::Walk;
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, JoinType, Result};
use datafusion::logical_expr::utils::{split_binary, split_conjunction};
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, Join, LogicalPlan, Operator};

use super::references::{free_in, has_lateral, named_by, named_within, subqueries_of, subquery_in};

pub(super) fn has_only_simple(node: &LogicalPlan) -> Result<bool> {
    subqueries_of(node).iter().try_fold(true, |all, expr| Ok(all && is_simple(expr, node)?))
}

/// Whether `expr`, which is a part of `node`, can be left as it is.
pub(super) fn is_simple(expr: &Expr, node: &LogicalPlan) -> Result<bool> {
    let Some(plan) = subquery_in(expr).map(|it| &*it.subquery) else { return Ok(true) };
    if free_in(plan).is_empty() {
        let is_condition = matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_));
        return Ok(is_condition || matches!(expr, Expr::ScalarSubquery(_)));
    }
    if has_namesakes(plan) {
        return Ok(false);
    }
    match (expr, node) {
        (Expr::ScalarSubquery(_), LogicalPlan::Filter(_) | LogicalPlan::Projection(_)) => {
            let LogicalPlan::Projection(value) = plan else { return Ok(false) };
            // Another rule turns a `HAVING` into a `CASE`, which is a part of that value.
            let is_having = |it: &LogicalPlan| {
                matches!(it, LogicalPlan::Filter(_)) && std::ptr::eq(it, &*value.input)
            };
            let total = below(&value.input, |it| only_renames(it) || is_having(it) && is_plain(it));
            Ok(is_plain(plan) && is_total_by_equality(total)?)
        }
        (Expr::ScalarSubquery(_), _) => Ok(false),
        (_, LogicalPlan::Filter(_) | LogicalPlan::Join(_)) => {
            let changes_no_answer = |it: &LogicalPlan| match it {
                LogicalPlan::Limit(limit) => {
                    matches!(expr, Expr::Exists(_)) && limit.skip.is_none()
                }
                _ => is_projection(it) || matches!(it, LogicalPlan::Distinct(Distinct::All(_))),
            };
            is_row_by_row(below(plan, changes_no_answer), |_, _| true)
        }
        _ => Ok(false),
    }
}

pub(super) fn is_simple_join(join: &Join) -> Result<bool> {
    if !has_only_simple(&LogicalPlan::Join(join.clone()))? {
        return Ok(false);
    }
    let is_of_left = |column| join.left.schema().has_column(column);
    if !has_lateral(&join.right) || !free_in(&join.right).iter().any(is_of_left) {
        return Ok(true);
    }
    let unaliased = below(&join.right, |it| matches!(it, LogicalPlan::SubqueryAlias(_)));
    let (LogicalPlan::Subquery(lateral), JoinType::Inner | JoinType::Left) =
        (unaliased, join.join_type)
    else {
        return Ok(false);
    };
    // DataFusion drops the keys that `USING` and `NATURAL` give to a lateral join.
    Ok(join.on.is_empty()
        && !has_namesakes(&lateral.subquery)
        && is_total_by_equality(below(&lateral.subquery, only_renames))?)
}

/// Whether a column that `plan` compares with the outer query's has the name of another such, or of an output.
/// DataFusion gives them all one table, and then finds the first for each.
fn has_namesakes(plan: &LogicalPlan) -> bool {
    let (mut compared, mut nodes) = (Vec::new(), vec![plan]);
    while let Some(node) = nodes.pop() {
        if let LogicalPlan::Filter(filter) = node {
            let conditions = split_conjunction(&filter.predicate).into_iter();
            compared
                .extend(conditions.filter(|it| it.contains_outer()).flat_map(Expr::column_refs));
        }
        // A lateral join further down has an outer query of its own, and keeps it however `plan` is rewritten.
        nodes.extend(node.inputs().into_iter().filter(|it| !free_in(it).is_empty()));
    }
    let outputs = plan.schema().columns();
    let mut all = compared.iter().copied().chain(&outputs);
    all.any(|one| {
        compared.iter().any(|other| one.name == other.name && one.relation != other.relation)
    })
}

/// Not an alias, through which DataFusion loses columns, or takes one for another of the same name.
fn is_projection(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::Projection(_))
}

/// Whether `node` is a projection without formulas. Where no row matches, DataFusion may pad those with NULL.
fn only_renames(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::Projection(it)
        if it.expr.iter().all(|it| it.clone().unalias_nested().data.try_as_col().is_some()))
}

/// Whether DataFusion can work the formulas of `node`, which has one input, out for no rows, as it does while it
/// plans. It fails at a subquery, and at a division by a count that is not guarded.
fn is_plain(node: &LogicalPlan) -> bool {
    let fails = |part: &Expr| {
        Ok(subquery_in(part).is_some()
            || matches!(part, Expr::BinaryExpr(it)
                if matches!(it.op, Operator::Divide | Operator::Modulo)
                    && it.right.any_column_refs()
                    && !guards(node, &it.right)
                    && it.right.nullable(node.inputs()[0].schema()).is_ok_and(|it| !it)))
    };
    is_by_itself(node) && !node.expressions().iter().any(|it| it.exists(fails).is_ok_and(|it| it))
}

/// Whether `node` is a `HAVING` like `count(*) > 0 AND ...` or `count(*) = 0 OR ...`, of the count in `divisor`.
/// For no rows DataFusion drops the rest of it, where a filter would work all of it out.
fn guards(node: &LogicalPlan, divisor: &Expr) -> bool {
    use Operator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    let LogicalPlan::Filter(having) = node else { return false };
    [(And, [Gt, GtEq, NotEq]), (Or, [Eq, Lt, LtEq])].into_iter().any(|(joint, tests)| {
        split_binary(&having.predicate, joint).into_iter().any(|part| {
            matches!(part, Expr::BinaryExpr(it) if tests.contains(&it.op)
                && it.left.clone().unalias().try_as_col().is_some()
                && it.left.column_refs() == divisor.column_refs()
                && it.right.as_literal().is_some())
        })
    })
}

/// The first operator from `plan` down that is not `passed`, or that has to do with other queries.
fn below(mut plan: &LogicalPlan, passed: impl Fn(&LogicalPlan) -> bool) -> &LogicalPlan {
    while passed(plan) && is_by_itself(plan) {
        plan = plan.inputs()[0];
    }
    plan
}

fn is_by_itself(node: &LogicalPlan) -> bool {
    let is_correlated = |it: &Expr| subquery_in(it).is_some_and(super::is_correlated);
    named_by(node).is_empty() && !subqueries_of(node).iter().any(is_correlated)
}

fn is_total_by_equality(plan: &LogicalPlan) -> Result<bool> {
    // The rows are grouped by the inner column, so no two of its values may equal the same outer one.
    let equates = |inner: &Expr, outer: &Expr, schema: &DFSchema| {
        let stays_apart = |(ours, theirs): (DataType, DataType)| {
            (ours.is_floating() || !theirs.is_floating())
                && (theirs.is_string() || !ours.is_string())
        };
        inner.try_as_col().is_some()
            && !outer.any_column_refs()
            && inner.get_type(schema).ok().zip(outer.get_type(schema).ok()).is_some_and(stays_apart)
    };
    let is_equality = |condition: &Expr, schema: &DFSchema| {
        matches!(condition, Expr::BinaryExpr(it) if it.op == Operator::Eq
            && (equates(&it.left, &it.right, schema) || equates(&it.right, &it.left, schema)))
    };
    match plan {
        LogicalPlan::Aggregate(total) if total.group_expr.is_empty() && is_by_itself(plan) => {
            is_row_by_row(&total.input, is_equality)
        }
        _ => Ok(false),
    }
}

/// Whether `plan` names the outer query only in conditions that are `allowed`, and that could as
/// well be applied to its output.
fn is_row_by_row(
    plan: &LogicalPlan,
    allowed: impl Fn(&Expr, &DFSchema) -> bool + Copy,
) -> Result<bool> {
    if free_in(plan).is_empty() {
        return Ok(true);
    }
    let can_be_passed = match plan {
        LogicalPlan::Filter(filter) => {
            let conditions = split_conjunction(&filter.predicate).into_iter();
            conditions.filter(|it| it.contains_outer()).all(|it| allowed(it, filter.input.schema()))
                // That would be left behind, and drawn only once for all outer rows.
                && !filter.predicate.is_volatile()
                && named_within(plan).is_empty()
                && has_only_simple(plan)?
        }
        LogicalPlan::Join(join) => {
            let keeps_left =
                matches!(join.join_type, JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti);
            (join.join_type == JoinType::Inner || keeps_left && free_in(&join.right).is_empty())
                && !has_lateral(&join.right)
                && is_by_itself(plan)
        }
        _ => is_projection(plan) && is_by_itself(plan),
    };
    let mut inputs = plan.inputs().into_iter();
    inputs.try_fold(can_be_passed, |all, input| Ok(all && is_row_by_row(input, allowed)?))
}
