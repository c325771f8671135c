//! A quantile in two or three passes.
//!
//! The first finds a narrow [bracket](super::bracket) around each large group's quantile. The last
//! is the aggregate as it was, but of values that have been clamped to their bracket. That moves no
//! value past the quantile, and leaves few that differ. A group without a bracket is not clamped, so
//! their number can be limited to what every task can hold. Quantiles of the same values share one histogram.
//!
//! Where tasks would still upload millions of values, a pass in between brackets the clamped values. They have
//! the true values at the ranks around the quantile, so that bracket holds for the true values too.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::common::{Column, JoinType, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, cast, lit,
};

use super::bracket::{Brackets, clamp, end_of};
use super::{call, can_join_on_keys, column, key_name, keys, named_like};

const MOST_BRACKETED_GROUPS: u64 = 100_000;
/// The most ends of brackets in all groups together. Each takes eight bytes in every task.
const MOST_ENDS: u64 = 1_000_000;

/// About one row in this many lies within the bracket that one pass finds.
const ROWS_PER_BRACKETED_ROW: u64 = 1_000;
/// Another pass is quicker than uploading more values than so many large groups have.
const MOST_UPLOADED_GROUPS: u64 = 120;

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

/// No more groups get a bracket than `expected_rows` could make large. Where that is few, the planner
/// sees that every thread can hold them all, and does not shuffle the rows to meet them.
/// `spread_rows` is how many rows tasks scan, or 0 on one node.
pub(super) fn rewrite(
    aggregate: &Aggregate,
    large_group_rows: u64,
    expected_rows: u64,
    spread_rows: u64,
) -> Result<Option<LogicalPlan>> {
    let (mut quantiles, mut results) = (Vec::new(), Vec::new());
    for (number, expr) in aggregate.aggr_expr.iter().enumerate() {
        let mut result = expr.clone().unalias();
        if let Some(call) = call(expr).filter(|it| is_one(it))
            && let Some(fraction) = fraction(call)
            && let data_type @ (DataType::Float32 | DataType::Float64) =
                call.params.args[0].get_type(aggregate.input.schema())?
        {
            let values = cast(call.params.args[0].clone(), DataType::Float64);
            let quantile =
                Quantile { number, values, filter: call.params.filter.clone(), fraction };
            result = with_values(call, cast(quantile.clamped().values, data_type));
            quantiles.push(quantile);
        }
        results.push(result.alias(format!("__result_{number}")));
    }
    if quantiles.is_empty() || !can_join_on_keys(aggregate) {
        return Ok(None);
    }
    let bracketed_rows = spread_rows / ROWS_PER_BRACKETED_ROW * quantiles.len() as u64;
    let narrows_twice = bracketed_rows / MOST_UPLOADED_GROUPS > large_group_rows;
    let passes = Passes { aggregate, large_group_rows, expected_rows, narrows_twice };
    let mut rows = passes.with_brackets(passes.rows()?, &quantiles)?;
    if narrows_twice {
        rows =
            passes.with_brackets(rows, &Vec::from_iter(quantiles.iter().map(Quantile::clamped)))?;
    }
    let keys = (0..aggregate.group_expr.len()).map(key_name).map(column);
    named_like(rows.aggregate(keys, results)?, &aggregate.schema).map(Some)
}

/// What the call with this `number` in an aggregate asks for.
struct Quantile {
    number: usize,
    values: Expr,
    filter: Option<Box<Expr>>,
    fraction: f64,
}

impl Quantile {
    /// The column of the lower `end` (0) or the upper (1) of its bracket.
    fn end_name(&self, end: usize) -> String {
        format!("{END_PREFIX}{}_{end}", self.number)
    }

    /// An equal quantile, over rows that have its bracket.
    fn clamped(&self) -> Quantile {
        let [low, high] = [0, 1].map(|end| column(self.end_name(end)));
        Quantile {
            values: clamp(self.values.clone(), low, high),
            filter: self.filter.clone(),
            ..*self
        }
    }
}

/// Plans the passes over the input of an `aggregate`.
struct Passes<'a> {
    aggregate: &'a Aggregate,
    large_group_rows: u64,
    expected_rows: u64,
    narrows_twice: bool,
}

impl Passes<'_> {
    /// The input, with a column for each key.
    fn rows(&self) -> Result<LogicalPlanBuilder> {
        let input = Arc::clone(&self.aggregate.input);
        let columns = input.schema().columns().into_iter().map(Expr::from);
        LogicalPlanBuilder::from(input).project(columns.chain(keys(self.aggregate)))
    }

    /// The [`Passes::rows`], with the ends of the brackets that a pass over `counted` finds for `quantiles`.
    fn with_brackets(
        &self,
        counted: LogicalPlanBuilder,
        quantiles: &[Quantile],
    ) -> Result<LogicalPlanBuilder> {
        let keys = 0..self.aggregate.group_expr.len();
        let (mut calls, mut ends, mut is_large) = (Vec::new(), Vec::new(), lit(false));
        let mut rest = Vec::from_iter(quantiles);
        while let Some(Quantile { number, values, filter, .. }) = rest.first().copied() {
            let alike = rest.extract_if(.., |it| it.values == *values && it.filter == *filter);
            let (name, mut fractions) = (format!("__brackets_{number}"), Vec::new());
            for (at, quantile) in alike.enumerate() {
                fractions.push(quantile.fraction);
                ends.extend([0, 1].map(|end| {
                    end_of(column(name.clone()), at, end).alias(quantile.end_name(end))
                }));
            }
            let brackets = Brackets::new(
                &fractions,
                self.large_group_rows,
                keys.is_empty(),
                self.expected_rows,
            );
            let brackets = if self.narrows_twice { brackets.coarse() } else { brackets };
            calls.push(brackets.of(values.clone(), filter.clone()).alias(&name));
            is_large = is_large.or(column(name).is_not_null());
        }

        let twin_name = |number| format!("__twin_{number}");
        let twins = keys.clone().map(|at| column(key_name(at)).alias(twin_name(at)));
        let (brackets, rows) = (counted.aggregate(twins, calls)?, self.rows()?.build()?);
        if keys.is_empty() {
            return brackets.project(ends)?.cross_join(rows);
        }
        let most = (self.expected_rows / self.large_group_rows.max(1))
            .min(MOST_BRACKETED_GROUPS)
            .min(MOST_ENDS / ends.len() as u64);
        let names = |name: &dyn Fn(usize) -> String| {
            Vec::from_iter(keys.clone().map(name).map(Column::new_unqualified))
        };
        let on = (names(&twin_name), names(&key_name));
        (brackets.filter(is_large)?.limit(0, Some(most as usize))?)
            .project(keys.map(twin_name).map(column).chain(ends))?
            .join_detailed(rows, JoinType::Right, on, None, NullEquality::NullEqualsNull)
    }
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
