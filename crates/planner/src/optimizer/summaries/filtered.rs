//! Reading only the series that an aggregate's `FILTER`s name.
//!
//! ```sql
//! SELECT device, median(value) FILTER (WHERE metric = 'cpu') FROM metrics GROUP BY 1
//! ```
//!
//! ```text
//! Left Join: on device
//!   Aggregate: groupBy=[device]                        from rollups
//!   Aggregate: groupBy=[device], median(value)         from histograms
//!     Filter: metric = 'cpu'
//! ```
//!
//! A histogram may [omit](crate::summary::Omitted) the series whose values do not repeat, and then serves only a
//! query that drops their rows. Under a `FILTER` those rows still make groups, so the groups are found apart.

use std::sync::Arc;

use apiary_dialect::session;
use apiary_exec::tree::Walk;
use datafusion::common::{DFSchema, JoinType, Result};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Filter, LogicalPlan, Projection, ident, lit,
};

use super::aggregates::{as_filtered, is_variance};
use super::lineage::{Trace, table_column};
use super::needs::Needs;
use super::split::{join, readings_looked_at};
use super::{Planner, Report, Rewritten, readings};
use crate::optimizer::low_memory::can_join_on_keys;
use crate::optimizer::repeatable::is_repeatable;
use crate::summary::weighted::keeps_a_tally;

/// `aggregate`, whose input has this `trace`, over summaries of the series that its calls want.
pub(super) fn rewrite(
    planner: &Planner,
    aggregate: &Aggregate,
    (trace, needs): (&Trace, &Needs),
) -> Rewritten {
    let Aggregate { input, group_expr: groups, aggr_expr, schema, .. } = aggregate;
    let (mut conditions, mut counts, mut looks_at_values) = (Vec::new(), Vec::new(), false);
    for (column, expr) in (groups.len()..).zip(aggr_expr) {
        let Expr::AggregateFunction(call) = expr.clone().unalias_nested().data else {
            return Ok(None);
        };
        let Some(condition) = series_wanted(&call, input.schema(), (trace, needs))? else {
            return Ok(None);
        };
        if !conditions.contains(&condition) {
            conditions.push(condition);
        }
        counts.extend((call.func.name() == "count").then_some(column));
        if let Expr::AggregateFunction(resolved) = trace.resolve(expr, input.schema())? {
            looks_at_values |= !readings_looked_at(&resolved, trace, needs).is_empty();
        }
    }
    let Some(condition) = disjunction(conditions) else { return Ok(None) };
    let is_unfit = |it: &Expr| matches!(it, Expr::GroupingSet(_)) || it.is_volatile();
    if !looks_at_values
        || planner.is_filtering.get()
        || groups.iter().any(is_unfit)
        || !can_join_on_keys(aggregate)
        || !is_repeatable(input)?
    {
        return Ok(None);
    }

    let mut report = Report::default();
    let mut from_summaries = |input, calls: &[Expr], name: fn(usize) -> String| {
        let columns = groups.iter().chain(calls).enumerate();
        let mut keys = Vec::from_iter(columns.map(|(at, it)| it.clone().unalias().alias(name(at))));
        let calls = keys.split_off(groups.len());
        let plan = LogicalPlan::Aggregate(Aggregate::try_new(input, keys, calls)?);
        let (plan, mut read) = (session::optimize_again(planner.session, plan)?, Report::default());
        planner.is_filtering.set(true);
        let plan = planner.rewrite_all(plan, &mut read);
        planner.is_filtering.set(false);
        let is_summarised = read.saving() > 0 && !read.has_a_raw_scan();
        report.add_of_same_rows(read);
        plan.map(|it| is_summarised.then_some(it.data))
    };
    let wanted = LogicalPlan::Filter(Filter::try_new(condition, Arc::clone(input))?);
    let Some(mut plan) = from_summaries(Arc::new(wanted), aggr_expr, filtered_name)? else {
        return Ok(None);
    };
    if !groups.is_empty() {
        let Some(all) = from_summaries(Arc::clone(input), &[], group_name)? else {
            return Ok(None);
        };
        let keys = (0..groups.len()).map(|at| (ident(group_name(at)), ident(filtered_name(at))));
        plan = join(JoinType::Left, all, plan, keys.collect())?;
    }

    let columns = schema.iter().enumerate().map(|(at, (qualifier, field))| {
        let column = match ident(filtered_name(at)) {
            _ if at < groups.len() => ident(group_name(at)),
            count if counts.contains(&at) => coalesce(vec![count, lit(0i64)]),
            other => other,
        };
        column.alias_qualified(qualifier.cloned(), field.name())
    });
    let projection = Projection::try_new(columns.collect(), Arc::new(plan))?;
    Ok(Some((LogicalPlan::Projection(projection), report)))
}

fn filtered_name(column: usize) -> String {
    format!("filtered{{{column}}}")
}

fn group_name(column: usize) -> String {
    format!("group{{{column}}}")
}

/// A condition on series columns that a row of `input` must meet to count for `call`. There is none unless
/// `call` is a count, or is known to be NULL for no rows.
fn series_wanted(
    call: &AggregateFunction,
    input: &DFSchema,
    (trace, needs): (&Trace, &Needs),
) -> Result<Option<Expr>> {
    let (name, Some(argument)) = (call.func.name(), call.params.args.first()) else {
        return Ok(None);
    };
    let is_plain = matches!(name, "count" | "sum" | "avg" | "min" | "max") || is_variance(name);
    if !is_plain && !keeps_a_tally(call, &argument.get_type(input)?) {
        return Ok(None);
    }
    // The condition will be tried on rows that other conditions would have dropped, so it must not be able to fail.
    let is_safe = |part: &Expr| match part {
        Expr::Column(_) => table_column(part).is_some_and(|it| trace.is_series(it)),
        Expr::BinaryExpr(it) => it.op.is_logic_operator() || it.op.negate().is_some(),
        Expr::Cast(_) => readings::widened(part, &needs.schema).is_some(),
        Expr::Like(it) => it.pattern.as_literal().is_some(),
        Expr::Literal(..)
        | Expr::InList(_)
        | Expr::Not(_)
        | Expr::IsNull(_)
        | Expr::IsNotNull(_) => true,
        _ => false,
    };
    let of_argument = as_filtered(argument, input).map(|(_, condition)| condition);
    let mut conditions = Vec::new();
    for condition in
        call.params.filter.as_deref().into_iter().chain(&of_argument).flat_map(split_conjunction)
    {
        if !trace.resolve(condition, input)?.exists(|part| Ok(!is_safe(part)))? {
            conditions.push(condition.clone());
        }
    }
    Ok(conjunction(conditions))
}
