//! A quantile in two passes.
//!
//! The first finds a narrow [bracket](super::bracket) around each large group's quantile. The second
//! is the aggregate as it was, but of values that have been clamped to their bracket. That moves no
//! value past the quantile, and leaves few that differ. A group without a bracket is not clamped, so
//! their number can be limited to what every task can hold.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Column, JoinType, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, cast, lit,
};

use super::bracket::{Bracket, clamp};
use super::{call, column, key_name, keys, named_like};

const MOST_BRACKETED_GROUPS: usize = 100_000;

pub(super) fn is_one(call: &AggregateFunction) -> bool {
    matches!(call.func.name(), "median" | "percentile_cont" | "percentile_disc")
        && !call.params.distinct
}

pub(super) fn rewrite(aggregate: &Aggregate, large_group_rows: u64) -> Result<Option<LogicalPlan>> {
    let (keys, input) =
        (keys(aggregate), || LogicalPlanBuilder::from(Arc::clone(&aggregate.input)));
    // A join and a grouping need not agree on NaN, or on the sign of zero.
    let is_exact = |it: &DataType| !it.is_floating() && !it.is_nested() && !it.is_null();
    if !aggregate.schema.fields()[..keys.len()].iter().all(|key| is_exact(key.data_type())) {
        return Ok(None);
    }
    let (mut brackets, mut results, mut is_large) = (Vec::new(), Vec::new(), lit(false));
    for (number, expr) in aggregate.aggr_expr.iter().enumerate() {
        let mut result = expr.clone().unalias();
        if let Some(call) = call(expr).filter(|it| is_one(it))
            && let Some(fraction) = fraction(call)
            && let data_type @ (DataType::Float32 | DataType::Float64) =
                call.params.args[0].get_type(aggregate.input.schema())?
        {
            let values = cast(call.params.args[0].clone(), DataType::Float64);
            let name = format!("__bracket_{number}");
            let bracket = Bracket::new(fraction, large_group_rows, keys.is_empty());
            brackets.push(bracket.of(values.clone(), call.params.filter.clone()).alias(&name));
            is_large = is_large.or(column(name.clone()).is_not_null());
            result = with_values(call, cast(clamp(values, column(name)), data_type));
        }
        results.push(result.alias(format!("__result_{number}")));
    }
    if brackets.is_empty() {
        return Ok(None);
    }

    let twin_name = |number| format!("__twin_{number}");
    let twins = keys.iter().enumerate().map(|(at, key)| key.clone().unalias().alias(twin_name(at)));
    let brackets = input().aggregate(twins, brackets)?;
    let columns = aggregate.input.schema().columns().into_iter().map(Expr::from);
    let rows = input().project(columns.chain(keys.clone()))?;
    let joined = if keys.is_empty() {
        brackets.cross_join(rows.build()?)?
    } else {
        let names = |name: &dyn Fn(usize) -> String| {
            Vec::from_iter((0..keys.len()).map(name).map(Column::new_unqualified))
        };
        let on = (names(&twin_name), names(&key_name));
        let large = brackets.filter(is_large)?.limit(0, Some(MOST_BRACKETED_GROUPS))?;
        large.join_detailed(
            rows.build()?,
            JoinType::Right,
            on,
            None,
            NullEquality::NullEqualsNull,
        )?
    };
    let grouped = joined.aggregate((0..keys.len()).map(key_name).map(column), results)?;
    named_like(grouped, &aggregate.schema).map(Some)
}

/// How far up the values the quantile `call` lies.
fn fraction(call: &AggregateFunction) -> Option<f64> {
    let Some(fraction) = call.params.args.get(1) else { return Some(0.5) };
    let ScalarValue::Float64(Some(fraction @ 0.0..=1.0)) = fraction.as_literal()? else {
        return None;
    };
    let descends = call.params.order_by.first().is_some_and(|order| !order.asc);
    Some(if descends { 1.0 - fraction } else { *fraction })
}

fn with_values(call: &AggregateFunction, values: Expr) -> Expr {
    let mut call = call.clone();
    call.params.order_by.iter_mut().for_each(|order| order.expr = values.clone());
    call.params.args[0] = values;
    Expr::AggregateFunction(call)
}
