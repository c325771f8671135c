//! `ORDER BY ALL` sorts by every column of the output, whatever it is called.
//!
//! ```sql
//! SELECT *, 0 FROM (VALUES (2), (1)) AS t("mW") ORDER BY ALL
//! ----
//! 1 0
//! 2 0
//! ```
//!
//! DataFusion 55 takes only plain columns, and looks each up by its name in lower case. A `*` hides how
//! many there are, so the query is planned with a constant as its key, which is then replaced.

use apiary_exec::tree::PlanWalk;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::{self, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, OrderByExpr, OrderByKind, Query, SelectItem, Value,
};

const EVERY_COLUMN: &str = "(every column)";

pub(super) fn write_out(query: &mut Query) {
    let (Some(order), Some(select)) = (&mut query.order_by, query.body.as_select()) else { return };
    let OrderByKind::All(options) = order.kind else { return };
    let is_one =
        |it: &_| matches!(it, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. });
    let keys = if !select.projection.is_empty() && select.projection.iter().all(is_one) {
        (1..=select.projection.len()).map(|at| Value::Number(at.to_string(), false)).collect()
    } else if matches!(select.distinct, Some(Distinct::On(_))) {
        return;
    } else {
        vec![Value::SingleQuotedString(EVERY_COLUMN.to_owned())]
    };
    let key = |value: Value| OrderByExpr { expr: Expr::value(value), options, with_fill: None };
    order.kind = OrderByKind::Expressions(keys.into_iter().map(key).collect());
}

/// `plan`, with the columns in the place of each such constant.
pub(crate) fn with_every_column(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_marked = |key: &logical_expr::SortExpr| {
        key.expr.as_literal().and_then(|it| it.try_as_str()?) == Some(EVERY_COLUMN)
    };
    let replace = |node| match node {
        LogicalPlan::Sort(mut sort) if matches!(&sort.expr[..], [key] if is_marked(key)) => {
            let columns = sort.input.schema().iter().map(logical_expr::Expr::from);
            sort.expr = columns.map(|column| sort.expr[0].with_expr(column)).collect();
            Ok(Transformed::yes(LogicalPlan::Sort(sort)))
        }
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up_deep(replace).data()
}
