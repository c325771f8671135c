//! A quantile of values that have been confined to a bracket.
//!
//! Whatever lies outside a group's bracket becomes the infinity on its side. That moves no value past the quantile, and
//! leaves few that differ, so the aggregate stays as it was. A group without a bracket keeps its values, and so their
//! number can be limited to what every task can hold.
//!
//! Brackets are [estimated](super::one_pass) where that can be done. Otherwise a first pass
//! [finds](super::bracket) one for each large group, and quantiles of the same values share one histogram.
//! Where tasks would still upload millions of values, a pass in between brackets the confined values. They have
//! the true values at the ranks around the quantile, so that bracket holds for the true values too.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::common::{Column, JoinType, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, cast, lit,
};

use super::bracket::{Brackets, end_of};
use super::confine::confine;
use super::{call, can_join_on_keys, column, key_name, keys, named_like};
use crate::optimizer::repeatable::any_node;

const MOST_BRACKETED_GROUPS: u64 = 100_000;
/// The most ends of brackets in all groups together. Each takes eight bytes in every task.
const MOST_ENDS: u64 = 1_000_000;

/// About one row in this many lies within the bracket that one pass finds.
const ROWS_PER_BRACKETED_ROW: u64 = 1_000;
/// Another pass is quicker than uploading more values than so many large groups have.
const MOST_UPLOADED_GROUPS: u64 = 120;

/// The columns that hold the ends of brackets have names that begin with this.
const END_PREFIX: &str = "__bracket_end_";

/// Whether rows of this `schema` are brackets. However much was read to find them, they are few,
/// and no two have the same key.
pub fn are_brackets(schema: &Schema) -> bool {
    schema.fields().iter().any(|field| field.name().starts_with(END_PREFIX))
}

/// Whether the aggregate of this `name` is one. Their states are alike: a list of values, and one of their counts.
pub(in crate::optimizer) fn is_quantile(name: &str) -> bool {
    matches!(name, "median" | "percentile_cont" | "percentile_disc")
}

pub(super) fn is_one(call: &AggregateFunction) -> bool {
    is_quantile(call.func.name()) && !call.params.distinct
}

pub(super) fn is_of_a_column(call: &AggregateFunction) -> bool {
    is_one(call) && matches!(call.params.args[0], Expr::Column(_))
}

/// `aggregate` with passes that find its brackets. See [`Quantiles::in_passes`].
pub(super) fn rewrite(
    aggregate: &Aggregate,
    pass: Pass,
    spread_rows: u64,
) -> Result<Option<LogicalPlan>> {
    Quantiles::of(aggregate)?.map(|it| it.in_passes(pass, spread_rows)).transpose()
}

/// What the call with this `number` in an aggregate asks for.
pub(super) struct Quantile {
    number: usize,
    pub(super) values: Expr,
    pub(super) filter: Option<Box<Expr>>,
    pub(super) fraction: f64,
}

impl Quantile {
    /// The column of the lower `end` (0) or the upper (1) of its bracket.
    pub(super) fn end_name(&self, end: usize) -> String {
        format!("{END_PREFIX}{}_{end}", self.number)
    }

    /// Its column among the [results](Quantiles::results).
    pub(super) fn result(&self) -> Expr {
        column(result_name(self.number))
    }

    /// An equal quantile, over rows that have its bracket.
    fn confined(&self) -> Quantile {
        let [low, high] = [0, 1].map(|end| column(self.end_name(end)));
        Quantile {
            values: confine(self.values.clone(), low, high),
            filter: self.filter.clone(),
            ..*self
        }
    }
}

/// An aggregate that has quantiles of floats, and no brackets as yet.
pub(super) struct Quantiles<'a> {
    pub(super) aggregate: &'a Aggregate,
    pub(super) all: Vec<Quantile>,
    /// Each of its calls, over rows that have the brackets.
    calls: Vec<Expr>,
}

impl<'a> Quantiles<'a> {
    pub(super) fn of(aggregate: &'a Aggregate) -> Result<Option<Quantiles<'a>>> {
        let (mut all, mut calls) = (Vec::new(), Vec::new());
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
                result = with_values(call, cast(quantile.confined().values, data_type));
                all.push(quantile);
            }
            calls.push(result.alias(result_name(number)));
        }
        let suits = !all.is_empty()
            && can_join_on_keys(aggregate)
            && !any_node(&aggregate.input, |it| are_brackets(it.schema().as_arrow()))?;
        Ok(suits.then_some(Quantiles { aggregate, all, calls }))
    }

    /// `spread_rows` is how many rows tasks scan, or 0 if there are to be two passes in any case.
    fn in_passes(self, pass: Pass, spread_rows: u64) -> Result<LogicalPlan> {
        let bracketed_rows = spread_rows / ROWS_PER_BRACKETED_ROW * self.all.len() as u64;
        let narrows_twice = bracketed_rows / MOST_UPLOADED_GROUPS > pass.large_group_rows;
        let pass = Pass { is_coarse: narrows_twice, ..pass };
        let keys = self.aggregate.group_expr.len();
        let mut rows =
            self.joined(pass.brackets((self.rows()?, keys), &self.all)?, self.rows()?)?;
        if narrows_twice {
            let confined = Vec::from_iter(self.all.iter().map(Quantile::confined));
            rows = self.joined(pass.brackets((rows, keys), &confined)?, self.rows()?)?;
        }
        named_like(self.results(rows)?, &self.aggregate.schema)
    }

    /// The input, with a column for each key.
    pub(super) fn rows(&self) -> Result<LogicalPlanBuilder> {
        let input = Arc::clone(&self.aggregate.input);
        let columns = input.schema().columns().into_iter().map(Expr::from);
        LogicalPlanBuilder::from(input).project(columns.chain(keys(self.aggregate)))
    }

    /// Some [`Quantiles::rows`], each with the ends that its group has among `brackets`. Those have the
    /// group's keys first.
    pub(super) fn joined(
        &self,
        brackets: LogicalPlanBuilder,
        rows: LogicalPlanBuilder,
    ) -> Result<LogicalPlanBuilder> {
        let keys = self.aggregate.group_expr.len();
        if keys == 0 {
            return brackets.cross_join(rows.build()?);
        }
        let theirs = brackets.schema().columns()[..keys].to_vec();
        let ours = Vec::from_iter((0..keys).map(key_name).map(Column::new_unqualified));
        let (on, nulls) = ((theirs, ours), NullEquality::NullEqualsNull);
        brackets.join_detailed(rows.build()?, JoinType::Right, on, None, nulls)
    }

    /// The aggregate, of `rows` that have been [joined](Quantiles::joined) to all their brackets.
    pub(super) fn results(&self, rows: LogicalPlanBuilder) -> Result<LogicalPlanBuilder> {
        let keys = (0..self.aggregate.group_expr.len()).map(key_name).map(column);
        rows.aggregate(keys, self.calls.clone())
    }
}

/// A pass that finds brackets.
pub(super) struct Pass {
    pub(super) large_group_rows: u64,
    /// No more groups get a bracket than so many rows could make large. Where that is few, the planner
    /// sees that every thread can hold them all, and does not shuffle the rows to meet them.
    pub(super) expected_rows: u64,
    /// Whether each thread sees a few rows of many groups, for which the smallest histograms are fine enough.
    pub(super) is_crowded: bool,
    pub(super) is_coarse: bool,
}

impl Pass {
    /// Those of `quantiles` among some `rows`, which have so many `keys`.
    fn brackets(
        &self,
        (rows, keys): (LogicalPlanBuilder, usize),
        quantiles: &[Quantile],
    ) -> Result<LogicalPlanBuilder> {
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
            let rows = if self.is_crowded { 1 } else { self.expected_rows };
            let brackets = Brackets::new(&fractions, self.large_group_rows, keys == 0, rows);
            let brackets = if self.is_coarse { brackets.coarse() } else { brackets };
            calls.push(brackets.of(values.clone(), filter.clone()).alias(&name));
            is_large = is_large.or(column(name).is_not_null());
        }

        let twin_name = |number| format!("__twin_{number}");
        let twins = (0..keys).map(|at| column(key_name(at)).alias(twin_name(at)));
        let brackets = rows.aggregate(twins, calls)?;
        if keys == 0 {
            return brackets.project(ends);
        }
        let most = (self.expected_rows / self.large_group_rows.max(1))
            .min(MOST_BRACKETED_GROUPS)
            .min(MOST_ENDS / ends.len() as u64);
        (brackets.filter(is_large)?.limit(0, Some(most as usize))?)
            .project((0..keys).map(twin_name).map(column).chain(ends))
    }
}

fn result_name(number: usize) -> String {
    format!("__result_{number}")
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
