//! A guard against bugs in DataFusion 55 that take -0.0 for another number than 0.0.
//!
//! A sensor that rounds -0.04 reports -0.0. That equals 0.0 in a comparison, a join and a `GROUP BY`,
//! but a `DISTINCT` aggregate, a window's keys, `IN`, `nullif` and `CASE x WHEN` go by their bits.
//! Adding zero changes no float but that one.
//!
//! `ORDER BY` is left to put -0.0 first, because only a bare column lets a scan stop early.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, lit};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// Must be the last rule. By then constants are folded, and a lone `DISTINCT` aggregate has become a
/// grouping, which can spill; DataFusion does not do that to one that has been amended.
#[derive(Debug)]
pub(crate) struct OneZero;

impl OptimizerRule for OneZero {
    fn name(&self) -> &str {
        "one_zero"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        node: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let mut has_candidate = false;
        node.apply_expressions(|expr| {
            has_candidate |= expr.exists(|it| Ok(may_go_by_bits(it)))?;
            Ok(TreeNodeRecursion::Continue)
        })?;
        if !has_candidate {
            return Ok(Transformed::no(node));
        }
        let schema = match &node {
            LogicalPlan::TableScan(scan) => {
                DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?
            }
            node => merge_schema(&node.inputs()),
        };
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(with_one_zero(expr, &schema)?.update_data(|expr| name.restore(expr)))
        })
    }
}

/// Spares most operators the cost of looking up types and names.
fn may_go_by_bits(expr: &Expr) -> bool {
    match expr {
        Expr::AggregateFunction(call) => call.params.distinct,
        Expr::ScalarFunction(call) => call.name() == "nullif",
        Expr::Case(case) => case.expr.is_some(),
        Expr::InList(test) => test.list.iter().any(|it| !is_nonzero_constant(it)),
        Expr::WindowFunction(_) => true,
        _ => false,
    }
}

/// `expr`, which has been coerced, with zero added wherever its sign would matter.
pub(crate) fn with_one_zero(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    expr.transform_up(|mut expr| {
        if !may_go_by_bits(&expr) {
            return Ok(Transformed::no(expr));
        }
        let mut has_changed = false;
        for operand in compared(&mut expr) {
            if let Ok(float) = operand.get_type(schema)
                && float.is_floating()
                && !has_one_zero(operand)
            {
                *operand = std::mem::take(operand) + lit(ScalarValue::new_zero(&float)?);
                has_changed = true;
            }
        }
        Ok(Transformed::new_transformed(expr, has_changed))
    })
}

/// The operands that `expr` tells apart.
fn compared(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        // With `ORDER BY`, the argument must stay the same as the key.
        Expr::AggregateFunction(call) if call.params.order_by.is_empty() => {
            call.params.args.iter_mut().take(1).collect()
        }
        Expr::WindowFunction(call) => {
            let params = &mut call.params;
            let counted = params.args.iter_mut().take(usize::from(params.distinct));
            let order = params.order_by.iter_mut().map(|key| &mut key.expr);
            counted.chain(&mut params.partition_by).chain(order).collect()
        }
        Expr::ScalarFunction(call) => call.args.iter_mut().collect(),
        Expr::InList(test) => test.list.iter_mut().chain([&mut *test.expr]).collect(),
        Expr::Case(case) => {
            let whens = case.when_then_expr.iter_mut().map(|(when, _)| &mut **when);
            whens.chain(case.expr.as_deref_mut()).collect()
        }
        _ => Vec::new(),
    }
}

/// Whether it is plain that `float` is never -0.0. The optimiser makes several passes.
fn has_one_zero(float: &Expr) -> bool {
    let is_fit = |constant: &Expr| {
        constant.as_literal().is_some()
            && float_in(constant).is_none_or(|it| it != 0.0 || it.is_sign_positive())
    };
    match float {
        Expr::BinaryExpr(sum) => sum.op == Operator::Plus && is_fit(&sum.right),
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
