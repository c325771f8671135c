//! A guard against bugs in DataFusion 55 that take -0.0 for another number than 0.0.
//!
//! ```sql
//! SELECT count(DISTINCT x), count(*) FROM (VALUES (0e0), (round(-4e-2))) AS t(x)
//! ----
//! 1 2
//! ```
//!
//! ```sql
//! SELECT x IN (0, 7, 8, 9) FROM (VALUES (round(-4e-2))) AS t(x)
//! ----
//! true
//! ```
//!
//! ```sql
//! SELECT id FROM (VALUES (1, 0e0), (2, round(-4e-2))) AS t(id, x) ORDER BY x, id
//! ----
//! 1
//! 2
//! ```
//!
//! A sensor that rounds -0.04 reports -0.0. That equals 0.0 in a comparison, a join and a `GROUP BY`,
//! but a `DISTINCT` aggregate, a sort, a window's keys, `IN` and `CASE x WHEN` go by their
//! bits. Adding zero changes no float but that one.
//!
//! The last key of an `ORDER BY` is left alone, because rows that tie on it may come in any order.

use std::sync::Arc;

use apiary_exec::tree::Walk;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, Operator, Projection, Sort, SortExpr, ident, lit,
};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use crate::rewrite;

/// How the names begin of the keys that [`by_columns`] has computed.
const COMPUTED_KEY: &str = "one_zero$";

/// Must be the last rule. By then constants are folded, and a lone `DISTINCT` aggregate has become a
/// grouping, which can spill; DataFusion does not do that to one that has been amended.
#[derive(Debug)]
pub struct OneZero;

impl OptimizerRule for OneZero {
    fn name(&self) -> &str {
        "one_zero"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        mut node: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let has_changed = match &mut node {
            LogicalPlan::Sort(sort) => {
                let has_changed = add_zero(leading_keys(&mut sort.expr), sort.input.schema())?;
                if has_changed && has_union(&sort.input) {
                    return by_columns(sort.clone()).map(Transformed::yes);
                }
                has_changed
            }
            _ => false,
        };
        Transformed::new_transformed(node, has_changed)
            .transform_data(|node| rewrite::expressions(node, may_go_by_bits, with_one_zero))
    }
}

/// Spares most operators the cost of looking up types and names.
fn may_go_by_bits(expr: &Expr) -> bool {
    match expr {
        Expr::AggregateFunction(call) => call.params.distinct || call.params.order_by.len() > 1,
        Expr::Case(case) => case.expr.is_some(),
        Expr::InList(test) => test.list.iter().any(|it| !is_nonzero_constant(it)),
        Expr::WindowFunction(_) => true,
        _ => false,
    }
}

/// `expr`, which has been coerced, with zero added wherever its sign would matter.
pub fn with_one_zero(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    expr.transform_up(|mut expr| {
        if !may_go_by_bits(&expr) {
            return Ok(Transformed::no(expr));
        }
        let has_changed = add_zero(compared(&mut expr), schema)?;
        Ok(Transformed::new_transformed(expr, has_changed))
    })
}

/// Adds zero to those of `operands` that may be -0.0, and says whether there were any.
pub(super) fn add_zero(operands: Vec<&mut Expr>, schema: &DFSchema) -> Result<bool> {
    let mut has_changed = false;
    for operand in operands {
        if let Ok(float) = operand.get_type(schema)
            && float.is_floating()
            && !has_one_zero(operand)
        {
            *operand = std::mem::take(operand) + lit(ScalarValue::new_zero(&float)?);
            has_changed = true;
        }
    }
    Ok(has_changed)
}

/// `sort`, with its leading keys computed beneath it. DataFusion refuses its own plan for sorting a
/// union by a formula that is constant in one branch.
fn by_columns(mut sort: Sort) -> Result<LogicalPlan> {
    let columns = Vec::from_iter(sort.input.schema().columns().into_iter().map(Expr::Column));
    let mut wider = columns.clone();
    for key in leading_keys(&mut sort.expr).into_iter().filter(|key| key.try_as_col().is_none()) {
        let name = format!("{COMPUTED_KEY}{}", wider.len());
        wider.push(std::mem::replace(key, ident(&name)).alias(name));
    }
    sort.input = Arc::new(LogicalPlan::Projection(Projection::try_new(wider, sort.input)?));
    Projection::try_new(columns, Arc::new(LogicalPlan::Sort(sort))).map(LogicalPlan::Projection)
}

fn has_union(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Union(_)) || plan.inputs().into_iter().any(has_union)
}

/// The keys whose ties a later key must break.
fn leading_keys(order: &mut [SortExpr]) -> Vec<&mut Expr> {
    order.iter_mut().rev().skip(1).map(|key| &mut key.expr).collect()
}

/// The operands that `expr` tells apart.
fn compared(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::AggregateFunction(call) => {
            if !call.params.distinct {
                return leading_keys(&mut call.params.order_by);
            }
            // With `ORDER BY`, the argument must stay the same as the key.
            let order = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            call.params.args.iter_mut().take(1).chain(order).collect()
        }
        Expr::WindowFunction(call) => {
            let params = &mut call.params;
            let counted = params.args.iter_mut().take(usize::from(params.distinct));
            let order = params.order_by.iter_mut().map(|key| &mut key.expr);
            counted.chain(&mut params.partition_by).chain(order).collect()
        }
        Expr::InList(test) => test.list.iter_mut().chain([&mut *test.expr]).collect(),
        Expr::Case(case) => {
            let whens = case.when_then_expr.iter_mut().map(|(when, _)| &mut **when);
            whens.chain(case.expr.as_deref_mut()).collect()
        }
        _ => Vec::new(),
    }
}

/// Whether it is plain that `float` is never -0.0. The optimiser makes several passes.
pub(super) fn has_one_zero(float: &Expr) -> bool {
    let is_fit = |constant: &Expr| {
        constant.as_literal().is_some()
            && float_in(constant).is_none_or(|it| it != 0.0 || it.is_sign_positive())
    };
    match float {
        Expr::BinaryExpr(sum) => sum.op == Operator::Plus && is_fit(&sum.right),
        Expr::Column(column) => column.name.starts_with(COMPUTED_KEY),
        other => is_fit(other),
    }
}

fn is_nonzero_constant(expr: &Expr) -> bool {
    expr.as_literal().is_some() && float_in(expr) != Some(0.0)
}

fn float_in(constant: &Expr) -> Option<f64> {
    match constant.as_literal()? {
        ScalarValue::Float32(float) => float.map(f64::from),
        ScalarValue::Float64(float) => *float,
        _ => None,
    }
}
