//! Conditions that are there to keep out the rows on which an expression would fail.
//!
//! ```sql
//! SELECT sum(10 / k) FILTER (WHERE k <> 0) FROM (VALUES (1, 0), (1, 5)) AS t(g, k) GROUP BY g
//! ----
//! 2
//! ```
//!
//! ```sql
//! SELECT max(s::INT) FILTER (WHERE s <> 'n/a') OVER () FROM (VALUES ('n/a'), ('7')) AS t(s)
//! ----
//! 7
//! 7
//! ```
//!
//! For groups and windows, DataFusion 55 evaluates the arguments of an aggregate for every row, and applies
//! its `FILTER` afterwards. So an argument that is undefined for some values goes into a `CASE` with that condition.
//!
//! ```sql
//! SELECT CASE WHEN k = 0 THEN true ELSE 10 / k > 2 END FROM (VALUES (0), (5), (NULL)) AS t(k)
//! ----
//! true
//! false
//! NULL
//! ```
//!
//! It also turns a `CASE` of truth values into `AND` and `OR`, whose operands meet every row. So if
//! some part of one is undefined for some values, it is made to choose among numbers instead. So is one
//! with a random condition, which would be drawn anew for each branch.
//!
//! ```sql
//! SELECT count(*) FROM range(9000) WHERE CASE WHEN random() < 0.5 THEN value >= 0 ELSE value > -1 END
//! ----
//! 9000
//! ```

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, SortExpr, cast, when,
};
use datafusion::optimizer::AnalyzerRule;

use crate::rewrite;

/// The functions that refuse some ordinary values.
const PARTIAL_FUNCTIONS: [&str; 12] = [
    "acos",
    "acosh",
    "asin",
    "atanh",
    "ln",
    "log",
    "log10",
    "log2",
    "power",
    "sqrt",
    "to_date",
    "to_timestamp",
];

#[derive(Debug)]
pub struct KeepGuards;

impl AnalyzerRule for KeepGuards {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let has_guard = |expr: &Expr| match expr {
            Expr::AggregateFunction(call) => call.params.filter.is_some(),
            Expr::WindowFunction(call) => call.params.filter.is_some(),
            other => matches!(other, Expr::Case(_) | Expr::InSubquery(_)),
        };
        let rewritten = plan.transform_up_deep(|node| {
            let is_condition = matches!(node, LogicalPlan::Join(_) | LogicalPlan::Filter(_));
            rewrite::expressions(node, has_guard, |expr, input| {
                expr.transform_up(|part| match part {
                    Expr::Case(_)
                        if is_condition && !part.is_volatile() && is_of_a_join(&part)? =>
                    {
                        Ok(Transformed::no(part))
                    }
                    Expr::Case(_) => keep_case(part, input),
                    Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }) => {
                        guard_sought(part, input)
                    }
                    _ => filter_first(part, input),
                })
            })
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "keep_guards"
    }
}

fn filter_first(mut call: Expr, input: &DFSchema) -> Result<Transformed<Expr>> {
    let (filter, arguments, order): (_, _, &mut [SortExpr]) = match &mut call {
        Expr::AggregateFunction(it) => {
            (&it.params.filter, &mut it.params.args, &mut it.params.order_by)
        }
        Expr::WindowFunction(it) => (&it.params.filter, &mut it.params.args, &mut []),
        _ => return Ok(Transformed::no(call)),
    };
    let mut is_changed = false;
    if let Some(filter) = filter.as_deref().filter(|it| !it.is_volatile()) {
        for operand in arguments.iter_mut().chain(order.iter_mut().map(|key| &mut key.expr)) {
            if can_fail(operand, input)? {
                let guarded = when(filter.clone(), std::mem::take(operand)).end()?;
                *operand = keep_case(guarded, input)?.data;
                is_changed = true;
            }
        }
    }
    Ok(Transformed::new_transformed(call, is_changed))
}

/// The `b` of `a OR b IN (subquery)` becomes the key of a join, which is worked out for every row.
fn guard_sought(mut either: Expr, input: &DFSchema) -> Result<Transformed<Expr>> {
    if let Expr::BinaryExpr(BinaryExpr { left, right, .. }) = &mut either
        && let Expr::InSubquery(test) = &mut **right
        && !matches!(*test.expr, Expr::Case(_))
        && can_fail(&test.expr, input)?
        && !left.is_volatile()
        && !left.exists(crate::rewrite::is_subquery)?
    {
        *test.expr = when(left.clone().is_not_true(), std::mem::take(&mut *test.expr)).end()?;
        return Ok(Transformed::yes(either));
    }
    Ok(Transformed::no(either))
}

fn keep_case(mut expr: Expr, input: &DFSchema) -> Result<Transformed<Expr>> {
    let is_at_risk = expr.get_type(input).is_ok_and(|it| it == DataType::Boolean)
        && (expr.is_volatile() || can_fail(&expr, input)?);
    let (Expr::Case(case), true) = (&mut expr, is_at_risk) else {
        return Ok(Transformed::no(expr));
    };
    for branch in case.when_then_expr.iter_mut().map(|it| &mut it.1).chain(&mut case.else_expr) {
        **branch = cast(cast(std::mem::take(branch), DataType::Boolean), DataType::Int32);
    }
    Ok(Transformed::yes(cast(expr, DataType::Boolean)))
}

/// A join works out beforehand whatever part of its condition is of one side, even inside a `CASE`.
/// There an `AND` guards better, since its first operand can become a filter below the join.
fn is_of_a_join(condition: &Expr) -> Result<bool> {
    let columns = condition.column_refs();
    let mut tables = columns.iter().map(|column| &column.relation);
    let first = tables.next();
    Ok(tables.any(|table| Some(table) != first)
        || condition.exists(|part| Ok(matches!(part, Expr::InSubquery(_))))?)
}

pub(crate) fn can_fail(expr: &Expr, input: &DFSchema) -> Result<bool> {
    expr.exists(|part| Ok(is_partial(part, input)))
}

/// Whether the outermost operation of `expr` is undefined for some rows. Overflow does not count.
pub(crate) fn is_partial(expr: &Expr, input: &DFSchema) -> bool {
    let varies = |it: &Expr| it.any_column_refs() || it.contains_outer();
    match expr {
        Expr::BinaryExpr(BinaryExpr { op: Operator::Divide | Operator::Modulo, right, .. }) => {
            varies(right) && !expr.get_type(input).is_ok_and(|it| it.is_floating())
        }
        Expr::Cast(Cast { expr: from, field }) if varies(from) => {
            let to = field.data_type();
            let narrows =
                |from: DataType| from.is_string() || from.is_floating() && !to.is_floating();
            !to.is_string() && from.get_type(input).is_ok_and(narrows)
        }
        Expr::ScalarFunction(call) => PARTIAL_FUNCTIONS.contains(&call.name()) && varies(expr),
        _ => false,
    }
}
