//! Guards against two bugs in DataFusion 55 that lose a NULL.
//!
//! - It merges two lists of one value, as in `x IN (1, 2) AND x NOT IN (1, 2)`, as if they were sets
//!   of constants and `x` were never NULL. So we keep the second list out of its sight.
//! - It turns `(SELECT max(x) ... HAVING count(*) < 3)` into a join if that refers to the outer row,
//!   and then gives the maximum of some groups that failed the test. So the test becomes a `CASE`.

use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions::expr_fn::nullif;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, Projection, lit, when};
use datafusion::optimizer::AnalyzerRule;

/// Must run before coercion.
#[derive(Debug)]
pub(crate) struct KeepUnknowns;

impl AnalyzerRule for KeepUnknowns {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewritten = plan.transform_up_with_subqueries(|node| {
            let names = NamePreserver::new(&node);
            node.map_expressions(|expr| {
                if !expr.exists(|it| Ok(has_two_lists(it) || having(it).is_some()))? {
                    return Ok(Transformed::no(expr));
                }
                let name = names.save(&expr);
                Ok(expr.transform_up(amend)?.update_data(|expr| name.restore(expr)))
            })
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "keep_unknowns"
    }
}

fn amend(expr: Expr) -> Result<Transformed<Expr>> {
    let (has_two_lists, without_having) = (has_two_lists(&expr), having(&expr).transpose()?);
    Ok(match (expr, without_having) {
        (Expr::BinaryExpr(mut both), _) if has_two_lists => {
            *both.right = nullif(*both.right, lit(ScalarValue::Boolean(None)));
            Transformed::yes(Expr::BinaryExpr(both))
        }
        (Expr::ScalarSubquery(subquery), Some(plan)) => {
            Transformed::yes(Expr::ScalarSubquery(subquery.with_plan(Arc::new(plan))))
        }
        (other, _) => Transformed::no(other),
    })
}

fn has_two_lists(expr: &Expr) -> bool {
    let Expr::BinaryExpr(both) = expr else { return false };
    let (Expr::InList(left), Expr::InList(right)) = (&*both.left, &*both.right) else {
        return false;
    };
    // Merely joining the two lists is right.
    let only_joins = match both.op {
        Operator::And => left.negated && right.negated,
        Operator::Or => !left.negated || !right.negated,
        _ => true,
    };
    left.expr == right.expr && !only_joins
}

/// If `expr` is a correlated total with a `HAVING`, the same with a `CASE`.
fn having(expr: &Expr) -> Option<Result<LogicalPlan>> {
    let Expr::ScalarSubquery(subquery) = expr else { return None };
    let LogicalPlan::Projection(value) = &*subquery.subquery else { return None };
    let LogicalPlan::Filter(having) = &*value.input else { return None };
    let is_total = matches!(&*having.input, LogicalPlan::Aggregate(it) if it.group_expr.is_empty());
    (is_total && !subquery.outer_ref_columns.is_empty()).then(|| {
        let (table, field) = value.schema.qualified_field(0);
        let case = when(having.predicate.clone(), value.expr[0].clone().unalias()).end()?;
        let case = case.alias_qualified(table.cloned(), field.name());
        Projection::try_new(vec![case], Arc::clone(&having.input)).map(LogicalPlan::Projection)
    })
}
