//! A sum or a mean of differences of times keeps its days apart from its hours, as in Postgres.
//!
//! ```sql
//! SELECT to_char(sum(took), 'DD HH24'), extract(hour FROM sum(took)), CAST(avg(took) AS VARCHAR)
//! FROM (SELECT closed - TIMESTAMP '2026-07-01' AS took
//!   FROM (VALUES (TIMESTAMP '2026-07-01 20:00:00'), (TIMESTAMP '2026-07-02 06:00:00')) AS t(closed)) AS runs
//! ----
//! 01 26 26 25:00:00
//! ```
//!
//! A difference is [a plain count](crate::functions::span), and a total of those cannot tell 30 hours from a day and
//! 6. Only something that takes it apart can show that. So only in a statement that does so are intervals added up
//! instead, which is slower, and gives clients another type.

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::DataType::{self, Duration, Interval};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::utils::base_type;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast};

use crate::functions::time::unit_named;
use crate::rewrite;

/// The types of the columns of `plan` are left for [coercion](super::coercion) to work out again.
pub(super) fn keep_parts(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let sees_parts = |node: &LogicalPlan| Ok(has(node, takes_apart)? && has_totals(node)?);
    if !has_totals(&plan)? || !any_node(&plan, sees_parts)? {
        return Ok(Transformed::no(plan));
    }
    plan.transform_up_deep(|node| {
        rewrite::expressions(
            node,
            |it| added(it).is_some(),
            |expr, schema| expr.transform_up(|part| of_intervals(part, schema)),
        )
    })
}

fn any_node(plan: &LogicalPlan, test: impl Fn(&LogicalPlan) -> Result<bool>) -> Result<bool> {
    let search = plan.apply_deep(|node| {
        Ok(if test(node)? { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    Ok(search? == TreeNodeRecursion::Stop)
}

fn has(node: &LogicalPlan, test: fn(&Expr, &DFSchema) -> bool) -> Result<bool> {
    let schema = merge_schema(&node.inputs());
    rewrite::has_candidate(node, |it| test(it, &schema))
}

fn has_totals(plan: &LogicalPlan) -> Result<bool> {
    any_node(plan, |node| {
        Ok(matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_))
            && has(node, is_total)?)
    })
}

/// What `call` adds up, if it is a sum or a mean.
fn added(call: &Expr) -> Option<&Expr> {
    let (name, arguments) = match call {
        Expr::AggregateFunction(call) => (call.func.name(), &call.params.args),
        Expr::WindowFunction(call) => (call.fun.name(), &call.params.args),
        _ => return None,
    };
    arguments.first().filter(|_| matches!(name, "sum" | "avg"))
}

fn is_total(call: &Expr, schema: &DFSchema) -> bool {
    added(call).is_some_and(|it| matches!(it.get_type(schema), Ok(Duration(_))))
}

fn of_intervals(call: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let mut is_added = is_total(&call, schema);
    call.map_children(|part| match std::mem::take(&mut is_added) {
        true => Ok(Transformed::yes(cast(part, Interval(MonthDayNano)))),
        false => Ok(Transformed::no(part)),
    })
}

/// Whether `expr` tells the days of some difference from its hours.
fn takes_apart(expr: &Expr, schema: &DFSchema) -> bool {
    let type_of = |it: &Expr| it.get_type(schema).map_or(DataType::Null, |it| base_type(&it));
    let search = expr.apply_children(|operand| {
        let may_be_total =
            !matches!(operand, Expr::BinaryExpr(_)) && matches!(type_of(operand), Duration(_));
        Ok(if may_be_total { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    matches!(search, Ok(TreeNodeRecursion::Stop))
        && match (expr, type_of(expr)) {
            (Expr::ScalarFunction(call), _) if call.name() == "date_part" => {
                call.args[0].as_literal().and_then(unit_named).as_deref() != Some("epoch")
            }
            // Such as adding it to a time in a zone, whose days are of several lengths.
            (Expr::ScalarFunction(_), DataType::Timestamp(..)) | (_, Interval(_)) => true,
            (_, result) => result.is_string(),
        }
}
