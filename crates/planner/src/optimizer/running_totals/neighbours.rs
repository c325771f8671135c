//! A `lag` or a `lead` below a running total, as one that begins again each day.
//!
//! ```sql
//! SELECT sum(tips) OVER w FROM (SELECT *, rain - lag(rain) OVER w AS tips FROM readings)
//! ```
//!
//! The first pass runs the `lag` as it was written. Beside each day's total it finds the day's *entry*: what the `lag` gave
//! its first row, or a `lead` its last. The second is sent those too, and so needs no row of another day. Both must have
//! rows that tie in one order, so they put them in order of all their columns.
//!
//! A filter may lie between the two windows. The rows that fail it still give entries, and add nothing to the totals.

use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, Operator, Window, binary_expr, ident, when,
};

use super::with_calls;
use crate::optimizer::column_origins::expr_below;
use crate::optimizer::repeatable::has_subquery;

/// A window of `lag`s and `lead`s by one row, and the projections and filters above it.
pub(in crate::optimizer) struct Neighbours<'a> {
    /// From the top down.
    layers: Vec<&'a LogicalPlan>,
    window: &'a Window,
    /// They have the same keys and order, which leaves no ties but of equal rows.
    calls: Vec<WindowFunction>,
}

impl<'a> Neighbours<'a> {
    /// Those that `rows` are made from, if that is all that is done to them.
    pub(in crate::optimizer) fn of(mut rows: &'a LogicalPlan) -> Option<Neighbours<'a>> {
        use LogicalPlan::{Filter, Projection, SubqueryAlias};
        let mut layers = Vec::new();
        while let Projection(_) | SubqueryAlias(_) | Filter(_) = rows {
            layers.push(rows);
            rows = rows.inputs()[0];
        }
        let LogicalPlan::Window(window) = rows else { return None };
        let is_steady = |it: &&LogicalPlan| {
            !it.expressions().iter().any(Expr::is_volatile)
                && has_subquery(it).is_ok_and(|has| !has)
        };
        let input = window.input.schema();
        let can_be_sorted = window.schema.fields().iter().all(|it| !it.data_type().is_nested());
        (layers.iter().chain([&rows]).all(is_steady) && can_be_sorted).then_some(())?;
        let calls = window.window_expr.iter().map(|it| {
            let Expr::WindowFunction(mut call) = it.clone().unalias_nested().data else {
                return None;
            };
            let one = Some(&ScalarValue::Int64(Some(1)));
            let is_of_a_neighbour = matches!(call.fun.name(), "lag" | "lead")
                && call.params.args.get(1).is_none_or(|it| it.as_literal() == one)
                && call.params.null_treatment != Some(NullTreatment::IgnoreNulls);
            for column in input.columns().into_iter().map(Expr::from) {
                let (keys, order) = (&call.params.partition_by, &mut call.params.order_by);
                if !keys.contains(&column) && order.iter().all(|it| it.expr != column) {
                    order.push(column.sort(true, false));
                }
            }
            is_of_a_neighbour.then_some(*call)
        });
        let calls = calls.collect::<Option<Vec<_>>>()?;
        let first = &calls.first()?.params;
        let is_alike = |it: &WindowFunction| {
            (&it.params.partition_by, &it.params.order_by) == (&first.partition_by, &first.order_by)
        };
        calls.iter().all(is_alike).then_some(Neighbours { layers, window, calls })
    }

    pub(in crate::optimizer) fn input(&self) -> &'a LogicalPlan {
        &self.window.input
    }

    /// That of the window's rows.
    pub(super) fn schema(&self) -> &DFSchema {
        &self.window.schema
    }

    /// `expr`, which is over the projections, in terms of the window's columns.
    pub(in crate::optimizer) fn inline(&self, expr: Expr) -> Result<Expr> {
        self.layers.iter().try_fold(expr, |expr, layer| expr_below(layer, &expr))
    }

    /// Those of the filters, from the bottom up and in terms of the window's columns.
    fn conditions(&self) -> Result<Vec<Expr>> {
        let filters = self.layers.iter().enumerate().rev().filter_map(|(at, layer)| {
            let LogicalPlan::Filter(filter) = layer else { return None };
            let mut below = self.layers[at..].iter();
            Some(below.try_fold(filter.predicate.clone(), |it, layer| expr_below(layer, &it)))
        });
        filters.collect()
    }

    /// `value`, which is over the window's columns, or NULL in the rows that the filters leave out.
    pub(super) fn if_kept(&self, value: Expr) -> Result<Expr> {
        self.conditions()?.into_iter().try_rfold(value, |value, test| when(test, value).end())
    }

    /// Whether it goes through the same series, and the same way in time, as a `call` over its columns.
    pub(super) fn goes_with(&self, call: &WindowFunction) -> bool {
        let (own, theirs) = (&self.calls[0].params, &call.params);
        own.partition_by == theirs.partition_by && own.order_by.first() == theirs.order_by.first()
    }

    /// The window's rows, and the aggregates of those that give the entries. `day` makes the day of a time.
    pub(super) fn with_entries(
        &self,
        state: &SessionState,
        day: impl Fn(Expr) -> Result<Expr>,
    ) -> Result<(LogicalPlanBuilder, Vec<Expr>)> {
        let entries = self.results().enumerate().map(|(number, result)| {
            let its_day = day(ident(self.time_name(&self.calls[number])))?;
            let is_outermost = binary_expr(its_day, Operator::IsDistinctFrom, day(self.time())?);
            let entry = when(is_outermost, result.into()).end()?;
            Ok(state.udaf("max")?.call(vec![entry]).alias(self.name("entry", number)))
        });
        let calls = self.named_calls().chain(self.their_times(&self.calls));
        Ok((with_calls(self.input().clone().into(), calls)?, entries.collect::<Result<_>>()?))
    }

    /// The rows that it was found below, as they are whenever they are worked out.
    pub(in crate::optimizer) fn in_one_order(&self) -> Result<LogicalPlan> {
        let rows = with_calls(self.input().clone().into(), self.named_calls())?.build()?;
        let over =
            |rows, layer: &&LogicalPlan| layer.with_new_exprs(layer.expressions(), vec![rows]);
        self.layers.iter().try_rfold(rows, over)
    }

    fn named_calls(&self) -> impl Iterator<Item = Expr> {
        let calls = self.calls.iter().zip(self.results());
        calls.map(|(call, result)| Expr::from(call.clone()).alias(result.name))
    }

    /// `rows`, which are those of its input with the entries of their days, with the window's results and as far as
    /// they pass the filters. The `keys` end with the day.
    pub(super) fn within_days(
        &self,
        rows: LogicalPlanBuilder,
        keys: &[Expr],
    ) -> Result<LogicalPlanBuilder> {
        let mut calls = self.calls.clone();
        calls.iter_mut().for_each(|it| it.params.partition_by = keys.to_vec());
        let mut columns = Vec::from_iter(rows.schema().columns().into_iter().map(Expr::from));
        let mut windows = self.their_times(&calls);
        for (number, (call, result)) in calls.into_iter().zip(self.results()).enumerate() {
            let [entry, today] = ["entry", "today"].map(|it| self.name(it, number));
            let is_outermost = ident(self.time_name(&call)).is_null();
            windows.push(Expr::from(call).alias(&today));
            columns
                .push(when(is_outermost, ident(entry)).otherwise(ident(today))?.alias(result.name));
        }
        let rows = with_calls(rows, windows)?.project(columns)?;
        self.conditions()?.into_iter().try_fold(rows, LogicalPlanBuilder::filter)
    }

    fn results(&self) -> impl Iterator<Item = Column> {
        self.window.schema.columns().into_iter().skip(self.input().schema().fields().len())
    }

    fn time(&self) -> Expr {
        self.calls[0].params.order_by[0].expr.clone()
    }

    /// The times of the rows that `calls` look at, once for each side.
    fn their_times(&self, calls: &[WindowFunction]) -> Vec<Expr> {
        let sides = ["lag", "lead"].map(|name| calls.iter().find(|it| it.fun.name() == name));
        let time = |mut call: WindowFunction| {
            let name = self.time_name(&call);
            call.params.args = vec![self.time()];
            Expr::from(call).alias(name)
        };
        sides.into_iter().flatten().cloned().map(time).collect()
    }

    fn time_name(&self, call: &WindowFunction) -> String {
        self.name(call.fun.name(), 0)
    }

    fn name(&self, what: &str, number: usize) -> String {
        format!("__neighbour_{}_{what}_{number}", self.window.schema.fields().len())
    }
}
