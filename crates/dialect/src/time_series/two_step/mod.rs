//! TimescaleDB's `time_weight`, `counter_agg` and `gauge_agg`, from whose result [`accessors`] take an
//! average, an integral, an increase or a rate; and `rollup`, which joins such results end to end.
//!
//! Each is a sum over pairs of neighbouring points. So a window hands every point the one before it,
//! and after that the order of the rows no longer matters, and no group has to keep its points.
//!
//! ```text
//! SELECT sensor, delta(counter_agg(ts, tips)) FROM readings GROUP BY sensor
//!
//! Aggregate: by sensor, counter_points(ts, tips, previous_ts, previous_tips)
//!   Window: lag(ts), lag(tips) OVER (PARTITION BY sensor, tips IS NULL ORDER BY ts, tips)
//! ```
//!
//! Points at one time are taken in order of value, so that the answer does not depend on how they
//! are stored, and a counter does not seem to have been reset between them.

mod accessors;
mod aggregate;
mod points;

use std::sync::Arc;

use apiary_exec::tree::PlanWalk;
use arrow::datatypes::DataType::Float64;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result, not_impl_err, plan_datafusion_err};
use datafusion::functions_window::lead_lag::lag_udwf;
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprFunctionExt, ExprSchemable, LogicalPlan, LogicalPlanBuilder, WindowFrame,
    ident, when,
};
use datafusion::optimizer::AnalyzerRule;

use self::accessors::{FIRST_TIME, FIRST_VAL, LAST_TIME, LAST_VAL};
pub(super) use self::accessors::{accessors, is_accessor};
pub(super) use self::aggregate::aggregates;
use self::aggregate::{Written, linked};
use self::points::Kind;
use super::check_copyable;
use crate::functions::time::instant;

/// Must come before the rules that amend windows.
#[derive(Debug)]
pub struct LinkPoints;

impl AnalyzerRule for LinkPoints {
    fn name(&self) -> &str {
        "link_points"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewritten = plan.transform_up_deep(|node| match node {
            LogicalPlan::Aggregate(it) if it.aggr_expr.iter().any(|it| written(it).is_some()) => {
                link(it).map(Transformed::yes)
            }
            other => Ok(Transformed::no(other)),
        });
        rewritten.data()
    }
}

fn written(expr: &Expr) -> Option<&AggregateFunction> {
    match expr {
        Expr::Alias(named) => written(&named.expr),
        Expr::AggregateFunction(call) => call.func.inner().is::<Written>().then_some(call),
        _ => None,
    }
}

fn link(Aggregate { input, group_expr, mut aggr_expr, .. }: Aggregate) -> Result<LogicalPlan> {
    let mut plan = LogicalPlanBuilder::from(input);
    for (number, expr) in aggr_expr.iter_mut().enumerate() {
        let Some(AggregateFunction { func, params }) = written(expr) else { continue };
        if group_expr.iter().any(|it| matches!(it, Expr::GroupingSet(_)) || it.is_volatile()) {
            return not_impl_err!("{} is not supported by grouping sets or at random", func.name());
        }
        check_copyable(group_expr.iter().chain(&params.args), func.name())?;
        let columns = Arc::clone(plan.schema());
        let (kind, time, value) = match (func.name(), &params.args[..]) {
            ("rollup", [points]) => (None, None, points.clone()),
            (name, [method @ .., time, value]) => (
                Some(kind(name, method)?),
                Some(time.clone().cast_to(&instant(), &columns)?),
                value.clone().cast_to(&Float64, &columns)?,
            ),
            (name, _) => return not_impl_err!("{name} is not supported with these arguments"),
        };
        let value = match params.filter.as_deref() {
            Some(filter) => when(filter.clone(), value).end()?,
            None => value,
        };
        let name = |part: &str| format!("{part}{{{number}}}");
        let all = columns.columns().into_iter().map(Expr::from);
        plan = plan.project(all.chain([value.alias(name("point"))]))?;

        let value = ident(name("point"));
        let (mut arguments, order, passed_on) = match time {
            Some(time) => {
                let point = [time, value.clone()];
                (point.to_vec(), point.clone(), point)
            }
            None => {
                let ends = [[FIRST_TIME, FIRST_VAL], [LAST_TIME, LAST_VAL]];
                let [first, last] = ends.map(|end| end.map(|it| it.call(vec![value.clone()])));
                (vec![value.clone()], first, last)
            }
        };
        // Rows without a value are a partition apart, and those without a time come last.
        let keys = group_expr.iter().map(|key| key.clone().unalias()).chain([value.is_null()]);
        let previous = |(part, of): (&str, Expr)| {
            let previous = Expr::from(WindowFunction::new(lag_udwf(), vec![of]))
                .partition_by(keys.clone().collect())
                .order_by(order.iter().map(|key| key.clone().sort(true, false)).collect())
                .window_frame(WindowFrame::new(Some(true)));
            arguments.push(ident(name(part)));
            Ok(previous.build()?.alias(name(part)))
        };
        let parts = ["previous_time", "previous_value"].into_iter().zip(passed_on);
        plan = plan.window(parts.map(previous).collect::<Result<Vec<_>>>()?)?;
        let name = expr.schema_name().to_string();
        *expr = linked(kind).call(arguments).alias(name);
    }
    Aggregate::try_new(Arc::new(plan.build()?), group_expr, aggr_expr).map(LogicalPlan::Aggregate)
}

fn kind(function: &str, method: &[Expr]) -> Result<Kind> {
    let method = method.first().and_then(|it| it.as_literal()?.try_as_str()?);
    match (function, method.map(|it| it.trim().to_lowercase()).as_deref()) {
        ("counter_agg", _) => Ok(Kind::Counter),
        ("gauge_agg", _) => Ok(Kind::Gauge),
        (_, Some("locf")) => Ok(Kind::Locf),
        (_, Some("linear" | "trapezoidal")) => Ok(Kind::Linear),
        _ => Err(plan_datafusion_err!("the method of time_weight is 'LOCF' or 'Linear'")),
    }
}
