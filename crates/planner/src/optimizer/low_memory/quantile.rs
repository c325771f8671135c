//! A quantile in two passes.
//!
//! The first finds a narrow [bracket](super::bracket) around each large group's quantile. The second
//! is the aggregate as it was, but of values that have been clamped to their bracket. That moves no
//! value past the quantile, and leaves few that differ. A group without a bracket is not clamped, so
//! their number can be limited to what every task can hold. Quantiles of the same values share one histogram.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::common::{Column, JoinType, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, cast,
};

use super::bracket::{Brackets, clamp, end_of};
use super::{call, can_join_on_keys, column, key_name, keys, named_like};

const MOST_BRACKETED_GROUPS: u64 = 100_000;
/// The most ends of brackets in all groups together. Each takes eight bytes in every task.
const MOST_ENDS: u64 = 1_000_000;

/// The columns that hold the ends of brackets have names that begin with this.
const END_PREFIX: &str = "__bracket_end_";

/// Whether rows of this `schema` are the outcome of a first pass. However much that reads, they are few,
/// and no two have the same key.
pub fn are_brackets(schema: &Schema) -> bool {
    schema.fields().iter().any(|field| field.name().starts_with(END_PREFIX))
}

pub(super) fn is_one(call: &AggregateFunction) -> bool {
    matches!(call.func.name(), "median" | "percentile_cont" | "percentile_disc")
        && !call.params.distinct
}

pub(super) fn is_of_a_column(call: &AggregateFunction) -> bool {
    is_one(call) && matches!(call.params.args[0], Expr::Column(_))
}

/// Some values of which quantiles are wanted.
struct Input {
    values: Expr,
    filter: Option<Box<Expr>>,
    fractions: Vec<f64>,
}

fn brackets_name(input: usize) -> String {
    format!("__brackets_{input}")
}

/// No more groups get a bracket than `expected_rows` could make large. Where that is few, the planner
/// sees that every thread can hold them all, and does not shuffle the rows to meet them.
pub(super) fn rewrite(
    aggregate: &Aggregate,
    large_group_rows: u64,
    expected_rows: u64,
) -> Result<Option<LogicalPlan>> {
    let (keys, input) =
        (keys(aggregate), || LogicalPlanBuilder::from(Arc::clone(&aggregate.input)));
    if !can_join_on_keys(aggregate) {
        return Ok(None);
    }
    let (mut inputs, mut results, mut ends) = (Vec::<Input>::new(), Vec::new(), Vec::new());
    for (number, expr) in aggregate.aggr_expr.iter().enumerate() {
        let mut result = expr.clone().unalias();
        if let Some(call) = call(expr).filter(|it| is_one(it))
            && let Some(fraction) = fraction(call)
            && let data_type @ (DataType::Float32 | DataType::Float64) =
                call.params.args[0].get_type(aggregate.input.schema())?
        {
            let values = cast(call.params.args[0].clone(), DataType::Float64);
            let filter = &call.params.filter;
            let known = inputs.iter().position(|it| it.values == values && it.filter == *filter);
            let input = known.unwrap_or_else(|| {
                inputs.push(Input {
                    values: values.clone(),
                    filter: filter.clone(),
                    fractions: Vec::new(),
                });
                inputs.len() - 1
            });
            let fractions = &mut inputs[input].fractions;
            fractions.push(fraction);
            let [low, high] = [0, 1].map(|end| {
                let end_name = format!("{END_PREFIX}{number}_{end}");
                ends.push(
                    end_of(column(brackets_name(input)), fractions.len() - 1, end).alias(&end_name),
                );
                column(end_name)
            });
            result = with_values(call, cast(clamp(values, low, high), data_type));
        }
        results.push(result.alias(format!("__result_{number}")));
    }
    let are_large = (0..inputs.len()).map(|input| column(brackets_name(input)).is_not_null());
    let Some(is_large) = are_large.reduce(Expr::or) else { return Ok(None) };
    let brackets = inputs.into_iter().enumerate().map(|(number, input)| {
        Brackets::new(&input.fractions, large_group_rows, keys.is_empty(), expected_rows)
            .of(input.values, input.filter)
            .alias(brackets_name(number))
    });

    let twin_name = |number| format!("__twin_{number}");
    let twins = keys.iter().enumerate().map(|(at, key)| key.clone().unalias().alias(twin_name(at)));
    let mut brackets = input().aggregate(twins, brackets)?;
    if !keys.is_empty() {
        let most = (expected_rows / large_group_rows.max(1))
            .min(MOST_BRACKETED_GROUPS)
            .min(MOST_ENDS / ends.len() as u64);
        brackets = brackets.filter(is_large)?.limit(0, Some(most as usize))?;
    }
    let brackets = brackets.project((0..keys.len()).map(twin_name).map(column).chain(ends))?;
    let columns = aggregate.input.schema().columns().into_iter().map(Expr::from);
    let rows = input().project(columns.chain(keys.clone()))?;
    let joined = if keys.is_empty() {
        brackets.cross_join(rows.build()?)?
    } else {
        let names = |name: &dyn Fn(usize) -> String| {
            Vec::from_iter((0..keys.len()).map(name).map(Column::new_unqualified))
        };
        let on = (names(&twin_name), names(&key_name));
        brackets.join_detailed(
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
