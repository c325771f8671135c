//! The parameters that are whole columns of a query, as in `SELECT $1 UNION SELECT * FROM (VALUES ($2)) v`.

use datafusion::common::Column;
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};

use crate::workarounds::is_set_operation;

/// The parameters whose values come out unchanged in the column `at` of `plan`.
pub(crate) fn in_column(plan: &LogicalPlan, at: usize) -> Vec<&Placeholder> {
    let by_position = || plan.inputs().into_iter().flat_map(|it| in_column(it, at)).collect();
    let values = match plan {
        _ if at >= plan.schema().fields().len() => Vec::new(),
        LogicalPlan::Projection(select) => vec![&select.expr[at]],
        LogicalPlan::Distinct(Distinct::On(on)) => vec![&on.select_expr[at]],
        LogicalPlan::Aggregate(groups) => Vec::from_iter(groups.group_expr.get(at)),
        LogicalPlan::Values(rows) => rows.values.iter().map(|row| &row[at]).collect(),
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => return by_position(),
        LogicalPlan::Join(join) if is_set_operation(join) => return by_position(),
        _ => return in_input(plan, &plan.schema().qualified_field(at).into()),
    };
    values.into_iter().flat_map(|it| in_value(it, plan)).collect()
}

fn in_value<'a>(value: &'a Expr, of: &'a LogicalPlan) -> Vec<&'a Placeholder> {
    match value {
        Expr::Alias(alias) => in_value(&alias.expr, of),
        Expr::Placeholder(parameter) => vec![parameter],
        Expr::Column(column) => in_input(of, column),
        _ => Vec::new(),
    }
}

fn in_input<'a>(of: &'a LogicalPlan, column: &Column) -> Vec<&'a Placeholder> {
    let found =
        |it: &'a LogicalPlan| Some(in_column(it, it.schema().maybe_index_of_column(column)?));
    of.inputs().into_iter().find_map(found).unwrap_or_default()
}
