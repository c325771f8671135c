//! A `lag` below a running total, as one that begins again each day.
//!
//! ```sql
//! SELECT sum(tips) OVER w FROM (SELECT *, rain - lag(rain) OVER w AS tips FROM readings)
//! ```
//!
//! The first pass runs the `lag` as it was written. Beside each day's total it finds the day's *entry*: what the `lag` gave
//! its first row. The second is sent those too, and so needs no row of another day. Both must have rows that tie in one
//! order, so they put them in order of all their columns.

use datafusion::common::{Column, Result, ScalarValue};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Window, ident, when};

use crate::optimizer::column_origins::expr_below;

/// A window of `lag`s by one row, and the projections above it.
pub(super) struct Neighbours<'a> {
    /// From the top down.
    layers: Vec<&'a LogicalPlan>,
    window: &'a Window,
    /// They have the same keys and order, which leaves no ties but of equal rows.
    calls: Vec<WindowFunction>,
}

impl<'a> Neighbours<'a> {
    /// Those that `rows` are made from, if that is all that is done to them.
    pub(super) fn of(mut rows: &'a LogicalPlan) -> Option<Neighbours<'a>> {
        let mut layers = Vec::new();
        while let LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) = rows {
            layers.push(rows);
            rows = rows.inputs()[0];
        }
        let LogicalPlan::Window(window) = rows else { return None };
        let is_steady = |it: &&LogicalPlan| !it.expressions().iter().any(Expr::is_volatile);
        let input = window.input.schema();
        let can_be_sorted = input.fields().iter().all(|it| !it.data_type().is_nested());
        (layers.iter().chain([&rows]).all(is_steady) && can_be_sorted).then_some(())?;
        let calls = window.window_expr.iter().map(|it| {
            let Expr::WindowFunction(mut call) = it.clone().unalias_nested().data else {
                return None;
            };
            let one = Some(&ScalarValue::Int64(Some(1)));
            let is_of_the_last_row = call.fun.name() == "lag"
                && call.params.args.len() <= 2
                && call.params.args[0].try_as_col().is_some()
                && call.params.args.get(1).is_none_or(|it| it.as_literal() == one)
                && call.params.null_treatment != Some(NullTreatment::IgnoreNulls);
            for column in input.columns().into_iter().map(Expr::from) {
                let (keys, order) = (&call.params.partition_by, &mut call.params.order_by);
                if !keys.contains(&column) && order.iter().all(|it| it.expr != column) {
                    order.push(column.sort(true, false));
                }
            }
            is_of_the_last_row.then_some(*call)
        });
        let calls = calls.collect::<Option<Vec<_>>>()?;
        let first = &calls.first()?.params;
        let is_alike = |it: &WindowFunction| {
            (&it.params.partition_by, &it.params.order_by) == (&first.partition_by, &first.order_by)
        };
        calls.iter().all(is_alike).then_some(Neighbours { layers, window, calls })
    }

    pub(super) fn input(&self) -> &'a LogicalPlan {
        &self.window.input
    }

    /// `expr`, which is over the projections, in terms of the window's columns.
    pub(super) fn inline(&self, expr: Expr) -> Result<Expr> {
        self.layers.iter().try_fold(expr, |expr, layer| expr_below(layer, &expr))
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
        let is_first = day(ident(self.name("time", 0)))?.not_eq(day(self.time())?);
        let entries = self.results().enumerate().map(|(number, result)| {
            let entry = when(is_first.clone(), result.into()).end()?;
            Ok(state.udaf("max")?.call(vec![entry]).alias(self.name("entry", number)))
        });
        let calls = self.calls.iter().zip(self.results());
        let calls = calls.map(|(call, result)| Expr::from(call.clone()).alias(result.name));
        let calls = calls.chain([self.time_before(&self.calls[0])]);
        Ok((
            LogicalPlanBuilder::from(self.input().clone()).window(calls)?,
            entries.collect::<Result<_>>()?,
        ))
    }

    /// `rows`, which are those of its input with the entries of their days, and the window's results. The `keys` end with the day.
    pub(super) fn within_days(
        &self,
        rows: LogicalPlanBuilder,
        keys: &[Expr],
    ) -> Result<LogicalPlanBuilder> {
        let mut calls = self.calls.clone();
        calls.iter_mut().for_each(|it| it.params.partition_by = keys.to_vec());
        let mut columns = Vec::from_iter(rows.schema().columns().into_iter().map(Expr::from));
        let mut windows = vec![self.time_before(&calls[0])];
        for (number, (call, result)) in calls.into_iter().zip(self.results()).enumerate() {
            let [entry, today] = ["entry", "today"].map(|it| self.name(it, number));
            windows.push(Expr::from(call).alias(&today));
            let is_first = ident(self.name("time", 0)).is_null();
            columns.push(when(is_first, ident(entry)).otherwise(ident(today))?.alias(result.name));
        }
        rows.window(windows)?.project(columns)
    }

    fn results(&self) -> impl Iterator<Item = Column> {
        self.window.schema.columns().into_iter().skip(self.input().schema().fields().len())
    }

    fn time(&self) -> Expr {
        self.calls[0].params.order_by[0].expr.clone()
    }

    /// The time of the row that `call` looks at.
    fn time_before(&self, call: &WindowFunction) -> Expr {
        let mut call = call.clone();
        call.params.args = vec![self.time()];
        Expr::from(call).alias(self.name("time", 0))
    }

    fn name(&self, what: &str, number: usize) -> String {
        format!("__neighbour_{}_{what}_{number}", self.window.schema.fields().len())
    }
}
