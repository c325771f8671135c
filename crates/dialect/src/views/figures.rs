//! Giving a materialized view the figures of its expired rows.
//!
//! The view's own query is planned as it was written, so all that depends on types, names and zones is decided as
//! for a plain view, within it and in whatever reads it. Only then are its groups taken from elsewhere:
//!
//! ```text
//! FROM (the view's query) CROSS JOIN (its keys and aggregates) AS LIVE CROSS JOIN (those of all rows) AS MERGED
//! ```
//!
//! becomes the first of the three, with the third in the place of its `Aggregate`. The second is never run. It has
//! the columns of the third, and shows which expression of the query each is.

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Projection, cast, lit};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;

use super::{any_node, name_of};

/// The alias of the second.
pub const LIVE: &str = "{live}";

/// Must follow every pass that gives `plan` its meaning.
pub(crate) fn merge(plan: LogicalPlan, options: &ConfigOptions) -> Result<LogicalPlan> {
    if !any_node(&plan, |it| parts_of(it).is_some())? {
        return Ok(plan);
    }
    let merged = plan.transform_up_deep(|node| match parts_of(&node) {
        Some([query, live, merged]) => {
            let columns = merged.schema().columns().into_iter().enumerate();
            let figures = columns.filter_map(|(at, column)| Some((source_of(live, at)?, column)));
            let figures = Figures { merged, columns: figures.collect(), options };
            figures.put_into(query.clone()).map(Transformed::yes)
        }
        None => Ok(Transformed::no(node)),
    });
    merged.data()
}

fn parts_of(node: &LogicalPlan) -> Option<[&LogicalPlan; 3]> {
    let LogicalPlan::Join(outer) = node else { return None };
    let LogicalPlan::Join(inner) = &*outer.left else { return None };
    (name_of(&inner.right)? == LIVE).then_some([&inner.left, &inner.right, &outer.right])
}

/// The key or the aggregate that the column `at` of `plan` is.
fn source_of(plan: &LogicalPlan, at: usize) -> Option<Expr> {
    match plan {
        LogicalPlan::SubqueryAlias(named) => source_of(&named.input, at),
        LogicalPlan::Projection(select) => {
            let column = select.expr.get(at)?.clone().unalias_nested().data;
            let at = select.input.schema().maybe_index_of_column(column.try_as_col()?)?;
            source_of(&select.input, at)
        }
        LogicalPlan::Aggregate(groups) => outputs_of(groups).nth(at),
        _ => None,
    }
}

fn outputs_of(groups: &Aggregate) -> impl Iterator<Item = Expr> {
    // A key that is listed twice is one column.
    let keys = grouping_set_to_exprlist(&groups.group_expr).unwrap_or_default();
    keys.into_iter().chain(&groups.aggr_expr).map(|it| it.clone().unalias_nested().data)
}

struct Figures<'a> {
    merged: &'a LogicalPlan,
    /// Those of `merged`, each after the expression that it is.
    columns: Vec<(Expr, Column)>,
    options: &'a ConfigOptions,
}

impl Figures<'_> {
    fn put_into(&self, query: LogicalPlan) -> Result<LogicalPlan> {
        let LogicalPlan::Aggregate(groups) = &query else {
            if query.inputs().len() != 1 {
                return not_impl_err!(
                    "a materialized view cannot have rows that are not aggregated"
                );
            }
            return query.map_children(|it| self.put_into(it).map(Transformed::yes)).data();
        };
        let typed = TypeCoercion::new().analyze(query.clone(), self.options)?;
        let outputs = outputs_of(groups).zip(groups.schema.iter()).zip(typed.schema().fields());
        let outputs = outputs.map(|((output, (table, named)), typed)| {
            let value = match typed.data_type() {
                DataType::Null => lit(ScalarValue::Null),
                data_type => cast(self.value_of(output)?, data_type.clone()),
            };
            Ok(value.alias_qualified(table.cloned(), named.name()))
        });
        let outputs = outputs.collect::<Result<_>>()?;
        Projection::try_new(outputs, Arc::new(self.merged.clone())).map(LogicalPlan::Projection)
    }

    /// `output` in terms of the merged columns. It is one of them, unless it is a constant.
    fn value_of(&self, output: Expr) -> Result<Expr> {
        let value = output.transform_down(|part| {
            match (self.columns.iter().find(|(it, _)| *it == part), &part) {
                (Some((_, column)), _) => {
                    Ok(Transformed::new(column.clone().into(), true, TreeNodeRecursion::Jump))
                }
                (None, Expr::Column(_) | Expr::AggregateFunction(_)) => {
                    not_impl_err!("a materialized view cannot keep the figures for {part}")
                }
                _ => Ok(Transformed::no(part)),
            }
        });
        value.data()
    }
}
