//! Guards against two bugs in DataFusion 55 that lose a NULL.
//!
//! ```sql
//! SELECT a IN (1, 2, 3, 4) AND a IN (5, 6, 7, 8) FROM (VALUES (1), (NULL)) AS t(a)
//! ----
//! false
//! NULL
//! ```
//!
//! ```sql
//! SELECT a FROM (SELECT a, a AS b FROM (VALUES (1), (NULL)) AS t(a)) u WHERE a NOT IN (1, 2, 3, 4) OR b NOT IN (5, 6, 7, 8)
//! ----
//! 1
//! ```
//!
//! ```sql
//! SELECT (SELECT max(x) FROM (VALUES (1, 6), (1, 7)) AS i(k, x) WHERE i.k = o.k HAVING count(*) < 2)
//! FROM (VALUES (1)) AS o(k)
//! ----
//! NULL
//! ```
//!
//! - It merges two lists of one value, as in `x IN (1, 2) AND x NOT IN (1, 2)`, as if they were sets
//!   of constants and `x` were never NULL. So we keep the second list out of its sight.
//! - It turns `(SELECT max(x) ... HAVING count(*) < 3)` into a join if that refers to the outer row,
//!   and then gives the maximum of some groups that failed the test. So the test becomes a `CASE`.

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions::expr_fn::nullif;
use datafusion::logical_expr::Operator::{And, Eq, NotEq, Or};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, Projection, lit, when};
use datafusion::optimizer::{AnalyzerRule, ApplyOrder, OptimizerConfig, OptimizerRule};

use crate::rewrite;

/// Must run before coercion.
#[derive(Debug)]
pub struct KeepUnknowns;

impl AnalyzerRule for KeepUnknowns {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewritten = plan.transform_up_deep(|node| {
            let names = NamePreserver::new(&node);
            node.map_exprs(|expr| {
                let is_at_risk =
                    |it: &Expr| has_two_lists(it) || is_no_set(it) || having(it).is_some();
                if !expr.exists(|it| Ok(is_at_risk(it)))? {
                    return Ok(Transformed::no(expr));
                }
                let name = names.save(&expr);
                Ok(keep_unknowns(expr)?.update_data(|expr| name.restore(expr)))
            })
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "keep_unknowns"
    }
}

/// Two lists can come to be of one value only as the plan is optimised, so each pass begins with this.
#[derive(Debug)]
pub struct KeepListsApart;

impl OptimizerRule for KeepListsApart {
    fn name(&self) -> &str {
        "keep_lists_apart"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        node: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        use LogicalPlan::{Filter, Join, TableScan};
        let is_condition = matches!(node, Filter(_) | Join(_) | TableScan(_));
        rewrite::expressions(node, has_two_lists, |expr, _| {
            expr.transform_down(|part| match part {
                // There NULL counts as false, and a scan has a use for both lists.
                Expr::BinaryExpr(BinaryExpr { op: And, .. }) if is_condition => {
                    Ok(Transformed::no(part))
                }
                _ => Ok(Transformed {
                    tnr: TreeNodeRecursion::Jump,
                    ..part.transform_up(set_apart)?
                }),
            })
        })
    }
}

fn set_apart(expr: Expr) -> Result<Transformed<Expr>> {
    let has_two_lists = has_two_lists(&expr);
    Ok(match expr {
        Expr::BinaryExpr(mut both) if has_two_lists => {
            *both.right = out_of_sight(*both.right);
            Transformed::yes(Expr::BinaryExpr(both))
        }
        other => Transformed::no(other),
    })
}

pub fn keep_unknowns(expr: Expr) -> Result<Transformed<Expr>> {
    expr.transform_up(|expr| {
        let without_having = having(&expr).transpose()?;
        Ok(match (expr, without_having) {
            (Expr::ScalarSubquery(subquery), Some(plan)) => {
                Transformed::yes(Expr::ScalarSubquery(subquery.with_plan(Arc::new(plan))))
            }
            (list, _) if is_no_set(&list) => Transformed::yes(out_of_sight(list)),
            (other, _) => set_apart(other)?,
        })
    })
}

fn out_of_sight(test: Expr) -> Expr {
    nullif(test, lit(ScalarValue::Boolean(None)))
}

/// Whether `expr` is a list that is wrongly merged even with one that is far off, in another filter.
fn is_no_set(expr: &Expr) -> bool {
    let Expr::InList(test) = expr else { return false };
    let is_null = |item: &Expr| item.as_literal().is_some_and(ScalarValue::is_null);
    test.list.len() > 1 && test.list.iter().any(Expr::any_column_refs)
        || test.negated && test.list.iter().any(is_null)
}

/// A test that DataFusion may come to see as `value IN (...)`, or as its negation.
#[derive(Clone, Copy)]
struct List<'a> {
    value: &'a Expr,
    is_negated: bool,
    /// A lone `=` or `<>` can join a list, but is not taken for one.
    is_lone: bool,
}

impl List<'_> {
    fn of(test: &Expr) -> Option<List<'_>> {
        let both = match test {
            Expr::InList(it) => {
                return Some(List { value: &it.expr, is_negated: it.negated, is_lone: false });
            }
            Expr::Not(test) => {
                return List::of(test).map(|it| List { is_negated: !it.is_negated, ..it });
            }
            Expr::BinaryExpr(both) => both,
            _ => return None,
        };
        match (both.op, &*both.left, &*both.right) {
            (Eq | NotEq, value @ Expr::Column(_), _) | (Eq | NotEq, _, value @ Expr::Column(_)) => {
                Some(List { value, is_negated: both.op == NotEq, is_lone: true })
            }
            // Such as the `1 = 1` that programs write.
            (And | Or, test, constant) | (And | Or, constant, test)
                if !constant.any_column_refs() =>
            {
                List::of(test)
            }
            (And | Or, left, right) => {
                let right = List::of(right)?;
                let left = List::of(left)?;
                left.joins(both.op, right).then_some(List { is_lone: false, ..left })
            }
            _ => None,
        }
    }

    /// Whether the two make one longer list, which DataFusion gets right.
    fn joins(self, by: Operator, other: Self) -> bool {
        self.value == other.value && [self, other].iter().all(|it| it.is_negated == (by == And))
    }
}

fn has_two_lists(expr: &Expr) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (And | Or), right }) = expr else {
        return false;
    };
    // The right side first, since a long chain leans to the left.
    let list = |test| List::of(test).filter(|it| !it.is_lone);
    let Some(right) = list(right) else { return false };
    list(left).is_some_and(|left| left.value == right.value && !left.joins(*op, right))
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
