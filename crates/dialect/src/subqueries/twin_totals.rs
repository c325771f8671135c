//! Makes one aggregate of those that have the same groups of the same rows, so that it can be [shared](super::shared_totals).
//!
//! ```text
//! SELECT field, count(*) FROM readings r GROUP BY 1
//! HAVING avg(moisture) = (SELECT max(mean) FROM (SELECT avg(moisture) AS mean FROM readings GROUP BY field))
//! ```

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::functions_aggregate::count::count_all;
use datafusion::logical_expr::{Aggregate, Expr, Filter, LogicalPlan, Projection};

use crate::rewrite::is_subquery;

/// What twins have in common: `total` with a count in place of its calls.
pub(super) fn groups_of(total: &LogicalPlan) -> Result<LogicalPlan> {
    match without_alias(total)? {
        Some(it) => Aggregate::try_new(it.input, it.group_expr, vec![count_all()])
            .map(LogicalPlan::Aggregate),
        None => Ok(total.clone()),
    }
}

/// `plan`, in which all aggregates of these `groups` are equal.
pub(super) fn unite(plan: LogicalPlan, groups: &LogicalPlan) -> Result<LogicalPlan> {
    let as_twin = |node: &LogicalPlan| match (without_alias(node)?, groups) {
        (Some(it), LogicalPlan::Aggregate(groups))
            if it.input == groups.input && it.group_expr == groups.group_expr =>
        {
            Ok(Some(it))
        }
        _ => Result::<_>::Ok(None),
    };
    let mut calls = Vec::new();
    plan.apply_deep(|node| {
        for call in as_twin(node)?.into_iter().flat_map(|it| it.aggr_expr).map(Expr::unalias) {
            if !calls.contains(&call) {
                calls.push(call);
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let (LogicalPlan::Aggregate(Aggregate { input, group_expr: keys, .. }), [_, ..]) =
        (groups, &calls[..])
    else {
        return Ok(plan);
    };
    let named =
        calls.iter().enumerate().map(|(at, call)| call.clone().alias(format!("total {at}")));
    let united = Aggregate::try_new(Arc::clone(input), keys.clone(), named.collect())?;
    let (columns, united) = (united.schema.columns(), LogicalPlan::Aggregate(united));
    let (keys, totals) = columns.split_at(columns.len() - calls.len());
    let replace = |node: LogicalPlan| {
        let Some(twin) = as_twin(&node)? else { return Ok(Transformed::no(node)) };
        let own = twin.aggr_expr.into_iter().map(Expr::unalias);
        let own = own.filter_map(|call| totals.get(calls.iter().position(|it| *it == call)?));
        let outputs =
            keys.iter().chain(own).zip(node.schema().iter()).map(|(column, (table, field))| {
                Expr::from(column.clone()).alias_qualified(table.cloned(), field.name())
            });
        let outputs = Projection::try_new(outputs.collect(), Arc::new(united.clone()))?;
        Ok(Transformed::yes(LogicalPlan::Projection(outputs)))
    };
    plan.transform_up_deep(replace).data()
}

/// `total` in terms of its table's own name, unless it is no aggregate or has grouping sets.
fn without_alias(total: &LogicalPlan) -> Result<Option<Aggregate>> {
    let LogicalPlan::Aggregate(total) = total else { return Ok(None) };
    if total.group_expr.iter().any(|it| matches!(it, Expr::GroupingSet(_))) {
        return Ok(None);
    }
    let mut total = total.clone();
    let parts = [&total.group_expr[..], &total.aggr_expr].concat();
    let (input, mut keys) = in_terms_of_table(&total.input, parts)?;
    total.aggr_expr = keys.split_off(total.group_expr.len());
    (total.input, total.group_expr) = (input, keys);
    Ok(Some(total))
}

/// `rows` without the alias that is below their filters, and some `values` of theirs to match.
fn in_terms_of_table(
    rows: &Arc<LogicalPlan>,
    values: Vec<Expr>,
) -> Result<(Arc<LogicalPlan>, Vec<Expr>)> {
    let plain = match &**rows {
        _ if values.iter().any(|it| it.exists(is_subquery).unwrap_or(true)) => Arc::clone(rows),
        LogicalPlan::SubqueryAlias(named) => Arc::clone(&named.input),
        LogicalPlan::Filter(filter) => {
            let (input, mut condition) =
                in_terms_of_table(&filter.input, vec![filter.predicate.clone()])?;
            Arc::new(LogicalPlan::Filter(Filter::try_new(condition.remove(0), input)?))
        }
        _ => Arc::clone(rows),
    };
    let rename = |part: Expr| match part
        .try_as_col()
        .and_then(|it| rows.schema().maybe_index_of_column(it))
    {
        Some(at) => Ok(Transformed::yes(Column::from(plain.schema().qualified_field(at)).into())),
        None => Ok(Transformed::no(part)),
    };
    let values =
        values.into_iter().map(|it| it.transform_up(rename).data()).collect::<Result<_>>()?;
    Ok((plain, values))
}
