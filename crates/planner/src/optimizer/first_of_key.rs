//! The first value of a key in its own order, which is its minimum or its maximum.
//!
//! ```text
//! SELECT DISTINCT ON (field) field, ts FROM readings WHERE soil_temp > 9 ORDER BY field, ts
//!
//! Aggregate: field; first_value(field ORDER BY ts), first_value(ts ORDER BY ts)
//!   becomes
//! Projection: field, field, min(ts)
//!   Aggregate: field; min(ts)
//! ```
//!
//! Summaries know extremes, where a first value may need the whole row.

use std::sync::Arc;

use apiary_dialect::functions::aggregate::amend;
use datafusion::common::{DFSchema, Result};
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Projection};

pub(super) fn rewrite(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Aggregate(Aggregate { input, group_expr: groups, aggr_expr, schema, .. }) =
        plan
    else {
        return Ok(None);
    };
    if groups.iter().any(|it| matches!(it, Expr::GroupingSet(_)) || it.is_volatile()) {
        return Ok(None);
    }
    let group_of = |expr: &Expr| groups.iter().position(|it| it.clone().unalias() == *expr);
    let (mut extremes, mut sources) = (Vec::new(), Vec::from_iter(0..groups.len()));
    for call in aggr_expr {
        let Expr::AggregateFunction(AggregateFunction { func, params }) = call.clone().unalias()
        else {
            return Ok(None);
        };
        let ("first_value", [value], None) = (func.name(), &params.args[..], &params.filter) else {
            return Ok(None);
        };
        // Floats that are equal can differ, in the sign of zero.
        let data_type = value.get_type(input.schema())?;
        if !(data_type.is_integer() || data_type.is_temporal() || data_type.is_string()) {
            return Ok(None);
        }
        if let Some(group) = group_of(value) {
            sources.push(group);
            continue;
        }
        let may_be_null = value.nullable(input.schema())?;
        let key = params.order_by.iter().find(|key| group_of(&key.expr).is_none());
        let Some(key) = key.filter(|key| {
            key.expr == *value && !(key.nulls_first && may_be_null) && !value.is_volatile()
        }) else {
            return Ok(None);
        };
        let extreme = amend(if key.asc { min_udaf() } else { max_udaf() }).call(params.args);
        sources.push(groups.len() + extremes.len());
        extremes.push(extreme.alias(format!("extreme{{{}}}", extremes.len())));
    }
    if extremes.is_empty() {
        return Ok(None);
    }
    let aggregate = Aggregate::try_new(Arc::clone(input), groups.clone(), extremes)?;
    let columns = aggregate.schema.columns();
    let outputs = sources.into_iter().map(|source| Expr::Column(columns[source].clone()));
    named_as(schema, outputs, aggregate).map(Some)
}

/// These `outputs` of `aggregate`, under the names that `schema` has.
pub(super) fn named_as(
    schema: &DFSchema,
    outputs: impl Iterator<Item = Expr>,
    aggregate: Aggregate,
) -> Result<LogicalPlan> {
    let named = outputs.zip(schema.columns()).map(|(output, name)| match output.try_as_col() {
        Some(column) if *column == name => output,
        _ => output.alias_qualified(name.relation, name.name),
    });
    let aggregate = Arc::new(LogicalPlan::Aggregate(aggregate));
    Projection::try_new(named.collect(), aggregate).map(LogicalPlan::Projection)
}
