//! Moves conditions on the keys of a `DISTINCT ON` below it.
//!
//! ```text
//! Filter: first_value(sensor) = 's1'                  Aggregate: sensor, ts; first_value(sensor), ...
//!   Aggregate: sensor, ts; first_value(sensor), ...     Filter: sensor = 's1'
//! ```
//!
//! DataFusion makes an aggregate of it, in which even a key is the first value of itself. A condition on any other
//! column must stay above, or another row would take the place of the one that failed it.

use std::sync::Arc;

use apiary_exec::tree::Walk;
use arrow::datatypes::DataType::{Boolean, Date32, Timestamp};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, Filter, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// Wraps the rule that moves all other filters, so that one pass takes a filter all the way down.
#[derive(Debug)]
pub(super) struct PushFiltersOnKeys(pub(super) Arc<dyn OptimizerRule + Send + Sync>);

impl OptimizerRule for PushFiltersOnKeys {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        node: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        // The other rule takes a filter through one operator, and then each that it has made has its turn.
        let moved = moved(&node)?.map_or(Transformed::no(node), Transformed::yes);
        moved.transform_data(|node| self.0.rewrite(node, config))
    }
}

fn moved(node: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Filter(Filter { predicate, input, .. }) = node else { return Ok(None) };
    let LogicalPlan::Aggregate(aggregate) = &**input else { return Ok(None) };
    let (mut below, mut above) = (Vec::new(), Vec::new());
    for condition in split_conjunction(predicate) {
        match of_keys(condition, aggregate) {
            Some(condition) => below.push(condition),
            None => above.push(condition.clone()),
        }
    }
    let Some(below) = conjunction(below) else { return Ok(None) };
    let rows = LogicalPlan::Filter(Filter::try_new(below, Arc::clone(&aggregate.input))?);
    let mut aggregate = aggregate.clone();
    aggregate.input = Arc::new(rows);
    let groups = LogicalPlan::Aggregate(aggregate);
    Ok(Some(match conjunction(above) {
        Some(above) => LogicalPlan::Filter(Filter::try_new(above, Arc::new(groups))?),
        None => groups,
    }))
}

/// `condition` over the input of `aggregate`, if it looks only at values that are picked from keys.
fn of_keys(condition: &Expr, aggregate: &Aggregate) -> Option<Expr> {
    let mut is_movable = condition.any_column_refs() && !condition.is_volatile();
    let inlined = condition.clone().transform_up(|part| {
        let key = part.try_as_col().map(|column| picked_key(column, aggregate));
        is_movable &= match &part {
            Expr::ScalarSubquery(it) => it.outer_ref_columns.is_empty(),
            Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_) => false,
            _ => key != Some(None),
        };
        Ok(key.flatten().map_or(Transformed::no(part), Transformed::yes))
    });
    Some(inlined.ok()?.data).filter(|_| is_movable)
}

fn picked_key(column: &Column, aggregate: &Aggregate) -> Option<Expr> {
    let Aggregate { input, group_expr: keys, aggr_expr: calls, schema, .. } = aggregate;
    keys.iter().all(|it| !matches!(it, Expr::GroupingSet(_)) && !it.is_volatile()).then_some(())?;
    let call = calls.get(schema.maybe_index_of_column(column)?.checked_sub(keys.len())?)?;
    let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return None };
    let ("first_value" | "last_value" | "any_value" | "min" | "max", [value], None) =
        (call.func.name(), &call.params.args[..], &call.params.filter)
    else {
        return None;
    };
    // Floats and intervals that are one key can differ.
    let it = value.get_type(input.schema()).ok()?;
    let is_exact = matches!(it, Boolean | Date32 | Timestamp(..))
        || it.is_integer()
        || it.is_decimal()
        || it.is_string();
    let is_key = keys.iter().any(|key| key.clone().unalias_nested().data == *value);
    (is_exact && is_key).then(|| value.clone())
}
