//! Windows of which only one row is left for each partition, as an aggregate.
//!
//! ```text
//! SELECT DISTINCT field, first_value(ts) OVER (PARTITION BY field ORDER BY x), avg(x) OVER (PARTITION BY field)
//! SELECT field, max(ts) FILTER (WHERE n = 1), avg(x) FROM (SELECT *, row_number() OVER (PARTITION BY field ORDER BY x) AS n
//!
//! both become    Aggregate: field; first_value(ts ORDER BY x), avg(x)
//! ```

use std::sync::Arc;

use datafusion::common::{DFSchema, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment, WindowFunction};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprFunctionExt, ExprSchemable, LogicalPlan, LogicalPlanBuilder,
    Operator, SortExpr, WindowFrameBound, ident, lit,
};

use super::stack::{Stack, has_a_call, replaced, shaped_as};
use crate::optimizer::ranked_limit::highest_allowed;
use crate::optimizer::summaries::aggregates::as_filtered;
use crate::optimizer::summaries::lineage::Trace;
use crate::optimizer::window_totals::as_aggregate;

pub(super) fn rewrite(session: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, schema, .. }) = plan
    else {
        return Ok(None);
    };
    let Some(stack) = Stack::of(input)? else { return Ok(None) };
    let (keys, columns) = (stack.partition(), stack.rows.schema());
    let inlined = |all: &[Expr]| all.iter().map(|it| stack.inline(it)).collect::<Result<Vec<_>>>();
    let (groups, calls) = (inlined(group_expr)?, inlined(aggr_expr)?);
    // Without keys an aggregate has a row even if there are none, and floats that are equal can differ.
    if keys.is_empty()
        || keys.iter().any(|it| it.get_type(columns).is_ok_and(|it| it.is_floating()))
        || groups.iter().chain(&calls).any(|it| it.is_volatile())
        || matches!(groups[..], [Expr::GroupingSet(_)])
    {
        return Ok(None);
    }

    // What there is of each partition, as it was written and as an aggregate.
    let (written, totals): (Vec<_>, Vec<_>) = match calls.is_empty() {
        true if !stack.conditions.is_empty() => return Ok(None),
        true => stack.calls.iter().map(|it| (it.clone().into(), of_partition(session, it))).unzip(),
        false if !is_same_set(&groups, keys) => return Ok(None),
        false => calls.iter().map(|it| (it.clone(), of_group(session, &stack, it))).unzip(),
    };
    let Some(totals) = totals.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };
    let name = |place: usize| format!("of_partition{{{place}}}");
    let pairs = keys.iter().cloned().chain(written).enumerate();
    let pairs = Vec::from_iter(pairs.map(|(place, it)| (it, ident(name(place)))));
    let named = keys.iter().cloned().chain(totals).enumerate();
    let mut named = Vec::from_iter(named.map(|(place, it)| it.alias(name(place))));
    let totals = named.split_off(keys.len());
    let partitions = Aggregate::try_new(Arc::clone(stack.rows), named, totals)?;

    let outputs = groups.into_iter().chain(calls).map(|it| replaced(it, &pairs));
    let outputs = outputs.collect::<Result<Vec<_>>>()?;
    if !outputs.iter().flat_map(Expr::column_refs).all(|it| partitions.schema.has_column(it)) {
        return Ok(None);
    }
    let plan = shaped_as(schema, outputs, LogicalPlan::Aggregate(partitions))?;
    if !aggr_expr.is_empty() {
        return Ok(Some(plan));
    }
    let distinct = plan.schema().columns().into_iter().map(Expr::from);
    LogicalPlanBuilder::from(plan).aggregate(distinct, Vec::<Expr>::new())?.build().map(Some)
}

fn is_same_set(some: &[Expr], others: &[Expr]) -> bool {
    some.iter().all(|it| others.contains(it)) && others.iter().all(|it| some.contains(it))
}

/// The aggregate that `call` is in every row of a partition, if it is the same in all.
fn of_partition(session: &SessionState, call: &WindowFunction) -> Option<Expr> {
    let (params, frame) = (&call.params, &call.params.window_frame);
    let sees_the_first = frame.start_bound.is_unbounded()
        && !matches!(frame.end_bound, WindowFrameBound::Preceding(_));
    let order = match call.fun.name() {
        "first_value" if sees_the_first => params.order_by.clone(),
        "last_value" if sees_the_first && frame.end_bound.is_unbounded() => {
            params.order_by.iter().map(SortExpr::reverse).collect()
        }
        _ => return as_aggregate(call),
    };
    let is_plain =
        params.filter.is_none() && params.null_treatment != Some(NullTreatment::IgnoreNulls);
    first(session, params.args.first().filter(|_| is_plain)?, order)
}

/// An aggregate over the rows of `stack` that is equal to `call`, which is over its top.
fn of_group(session: &SessionState, stack: &Stack, call: &Expr) -> Option<Expr> {
    if !has_a_call(call).ok()? {
        return stack.conditions.is_empty().then(|| call.clone());
    }
    let Expr::AggregateFunction(AggregateFunction { func, params }) = call else { return None };
    let ("min" | "max", [argument]) = (func.name(), &params.args[..]) else { return None };
    let (value, test) = match &params.filter {
        Some(test) => (argument.clone(), Expr::clone(test)),
        None => as_filtered(argument, stack.rows.schema())?,
    };
    let window = is_first_of(&test)?;
    let lets_it_pass = |condition: &Expr| {
        split_binary(condition, Operator::Or).into_iter().any(|it| is_first_of(it) == Some(window))
    };
    // A formula might fail on a row that the conditions would have dropped.
    let is_safe = value.try_as_col().is_some() || stack.conditions.is_empty();
    (is_safe && !has_a_call(&value).ok()? && stack.conditions.iter().all(lets_it_pass))
        .then_some(())?;
    first(session, &value, window.params.order_by.clone())
}

/// The `row_number` of which only the first row passes `test`.
fn is_first_of(test: &Expr) -> Option<&WindowFunction> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = test else { return None };
    let Expr::WindowFunction(call) = &**left else { return None };
    (call.fun.name() == "row_number" && highest_allowed(*op, right) == Some(1)).then_some(call)
}

fn first(session: &SessionState, value: &Expr, order: Vec<SortExpr>) -> Option<Expr> {
    (!order.is_empty()).then_some(())?;
    session.aggregate_functions()["first_value"]
        .call(vec![value.clone()])
        .order_by(order)
        .build()
        .ok()
}

/// `plan` with `first_value` in place of `(array_agg(x ORDER BY y))[1]`, which has become an `nth_value`.
pub(super) fn first_elements(
    session: &SessionState,
    plan: &LogicalPlan,
) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, schema, .. }) = plan
    else {
        return Ok(None);
    };
    let restated = |call: &Expr| {
        let Expr::AggregateFunction(mut call) = call.clone().unalias_nested().data else {
            return None;
        };
        let is_first = call.func.name() == "nth_value"
            && call.params.args.get(1) == Some(&lit(1i64))
            && !(call.params.distinct || call.params.order_by.is_empty())
            && call.params.null_treatment.is_none();
        call.func = Arc::clone(is_first.then(|| &session.aggregate_functions()["first_value"])?);
        call.params.args.truncate(1);
        Some(Expr::AggregateFunction(call))
    };
    if aggr_expr.iter().all(|it| restated(it).is_none()) || Trace::of(input)?.is_none() {
        return Ok(None);
    }
    let names = names_of_last(schema, aggr_expr.len());
    let calls = aggr_expr.iter().zip(names);
    let calls = calls.map(|(call, name)| restated(call).map_or(call.clone(), |it| it.alias(name)));
    let aggregate = Aggregate::try_new(Arc::clone(input), group_expr.clone(), calls.collect())?;
    Ok(Some(LogicalPlan::Aggregate(aggregate)))
}

fn names_of_last(schema: &DFSchema, columns: usize) -> impl Iterator<Item = &String> {
    schema.fields()[schema.fields().len() - columns..].iter().map(|it| it.name())
}
