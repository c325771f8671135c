//! The range of time whose buckets are wanted: from the call's own arguments, or else from the
//! conditions that the aggregate's rows have met.

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::{
    Between, BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, Subquery, cast,
};

use super::GapFill;
use super::functions::Bucketing;
use crate::time_series::known;

/// That a time compares thus with a constant.
pub(super) type Bound = (Operator, Expr);

pub(super) fn of(bucketing: &Bucketing, input: &LogicalPlan) -> Result<Vec<Bound>> {
    let is_lower = |(operator, _): &Bound| matches!(operator, Operator::Gt | Operator::GtEq);
    let known = known::about(&bucketing.time, input)?;
    let known = known.iter().flat_map(|it| set_by(it.condition, &it.value, it.schema));
    let (mut lower, mut upper): (Vec<_>, Vec<_>) = known.partition(is_lower);
    if let Some(start) = &bucketing.start {
        lower = vec![(Operator::GtEq, start.clone())];
    }
    if let Some(finish) = &bucketing.finish {
        upper = vec![(Operator::Lt, finish.clone())];
    }
    if lower.is_empty() || upper.is_empty() {
        return plan_err!(
            "to fill gaps, give the time both bounds in WHERE, as in ts >= '2026-06-01' AND ts < now()"
        );
    }
    let typed = |(operator, constant)| (operator, cast(constant, bucketing.data_type.clone()));
    Ok(lower.into_iter().chain(upper).map(typed).collect())
}

/// It may have subqueries, though none that fills gaps itself: each level would double the plan.
pub(super) fn is_constant(expr: &Expr) -> bool {
    let is_unfit = |it: &Expr| {
        let Expr::ScalarSubquery(Subquery { subquery, outer_ref_columns, .. }) = it else {
            return Ok(matches!(
                it,
                Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_)
            ));
        };
        let search = subquery
            .apply_deep(|node| Ok(if GapFill::of(node).is_some() { Stop } else { Continue }));
        Ok(search? == Stop || !outer_ref_columns.is_empty())
    };
    let varies = expr.any_column_refs() || expr.contains_outer() || expr.is_volatile();
    !varies && !expr.exists(is_unfit).unwrap_or(true)
}

fn set_by(condition: &Expr, time: &Expr, schema: &DFSchema) -> Vec<Bound> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let compared = match condition {
        Expr::Between(Between { expr, negated: false, low, high }) => {
            vec![(expr, Some(GtEq), low), (expr, Some(LtEq), high)]
        }
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Gt | GtEq | Lt | LtEq), right }) => {
            vec![(left, Some(*op), right), (right, op.swap(), left)]
        }
        _ => Vec::new(),
    };
    let bounds = compared.into_iter().filter(|(_, _, limit)| is_constant(limit));
    bounds
        .filter_map(|(tested, operator, limit)| {
            Some((operator?, at_limit(time, tested, limit, schema)?))
        })
        .collect()
}

/// What `time` is when `tested` is `limit`, if it is that or its local time.
fn at_limit(time: &Expr, tested: &Expr, limit: &Expr, schema: &DFSchema) -> Option<Expr> {
    match (time, tested) {
        _ if time == tested => Some(limit.clone()),
        // Coercion has cast a time without a zone, to compare it with one that has.
        (_, Expr::Cast(it))
            if *it.expr == *time && matches!(it.field.data_type(), DataType::Timestamp(..)) =>
        {
            Some(limit.clone())
        }
        // So has a session that is not in UTC.
        (_, Expr::ScalarFunction(call))
            if call.name() == "timezone" && is_constant(&call.args[0]) && call.args[1] == *time =>
        {
            let limit = cast(limit.clone(), tested.get_type(schema).ok()?);
            Some(call.func.call(vec![call.args[0].clone(), limit]))
        }
        (Expr::ScalarFunction(call), _)
            if call.name() == "timezone" && is_constant(&call.args[0]) =>
        {
            let limit = at_limit(&call.args[1], tested, limit, schema)?;
            let limit = cast(limit, call.args[1].get_type(schema).ok()?);
            Some(call.func.call(vec![call.args[0].clone(), limit]))
        }
        _ => None,
    }
}
