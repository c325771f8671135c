//! A correlated subquery does not fail for an outer row that has no use for its answer.
//!
//! ```sql
//! SELECT n FROM (VALUES (0), (2), (3)) t(n)
//! WHERE n = 0 OR EXISTS (SELECT 1 FROM (VALUES (5)) u(v) WHERE v = 10 / n) ORDER BY n
//! ----
//! 0
//! 2
//! ```
//!
//! ```sql
//! SELECT CASE WHEN n = 0 THEN -1 ELSE (SELECT sum(v / n) FROM (VALUES (4), (6)) u(v)) END
//! FROM (VALUES (0), (2)) t(n) ORDER BY n
//! ----
//! -1
//! 5
//! ```
//!
//! ```sql
//! SELECT s <> 'n/a' AND 7 IN (SELECT v + CAST(s AS INT) FROM (VALUES (4)) u(v))
//! FROM (VALUES ('3'), ('4'), ('n/a')) t(s) ORDER BY s
//! ----
//! true
//! false
//! false
//! ```
//!
//! As a join, the subquery is worked out for every outer row. So the conditions round it are copied into it:
//! the `10 / n` of the first example becomes `CASE WHEN (n = 0) IS NOT TRUE THEN 10 / n END`. That changes
//! its answer only for the rows that ignore it.

use apiary_exec::tree::Walk;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::{conjunction, split_binary};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, LogicalPlan, Operator, when};

use super::references::{as_outer, set_subquery, subquery_in};
use super::{has_correlation, is_correlated};
use crate::rewrite;
use crate::workarounds::{can_fail, is_partial};

/// Each is copied to every part that can fail, so the rest are left out.
const MOST_GUARDS: usize = 16;

/// `node`, with guards in its correlated subqueries.
pub(super) fn copy_inwards(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let is_candidate = |it: &Expr| subquery_in(it).is_some_and(is_correlated);
    rewrite::expressions(node, is_candidate, |expr, outer| Guards { outer, all: vec![] }.on(expr))
}

/// Conditions that hold for every outer row for which an expression matters.
#[derive(Clone)]
struct Guards<'a> {
    outer: &'a DFSchema,
    all: Vec<Expr>,
}

impl Guards<'_> {
    /// Passes over a condition that could fail itself, or whose copy could have another value.
    fn add(&mut self, condition: Expr) -> Result<()> {
        if self.all.len() < MOST_GUARDS
            && condition.any_column_refs()
            && !condition.contains_outer()
            && !condition.is_volatile()
            && !condition.exists(rewrite::is_subquery)?
            && !can_fail(&condition, self.outer)?
        {
            self.all.push(condition);
        }
        Ok(())
    }

    fn on(&self, mut expr: Expr) -> Result<Transformed<Expr>> {
        if !has_correlation(&expr) {
            return Ok(Transformed::no(expr));
        }
        let mut is_changed = false;
        let mut descend = |guards: &Guards, part: &mut Expr| {
            let guarded = guards.on(std::mem::take(part))?;
            (*part, is_changed) = (guarded.data, is_changed || guarded.transformed);
            Result::<()>::Ok(())
        };
        match &mut expr {
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Operator::And | Operator::Or),
                right,
            }) => {
                descend(&self.beside(right, *op)?, left)?;
                descend(&self.beside(left, *op)?, right)?;
            }
            Expr::Case(Case { expr: None, when_then_expr, else_expr }) => {
                let mut undecided = self.clone();
                for (test, result) in when_then_expr {
                    let is_chosen = Expr::clone(test);
                    let mut chosen = undecided.clone();
                    chosen.add(is_chosen.clone().is_true())?;
                    descend(&undecided, test)?;
                    descend(&chosen, result)?;
                    undecided.add(is_chosen.is_not_true())?;
                }
                else_expr.iter_mut().try_for_each(|result| descend(&undecided, result))?;
            }
            _ => {
                let expr = expr.map_children(|part| self.on(part))?;
                return expr.transform_data(|it| self.in_subquery(it));
            }
        }
        Ok(Transformed::new_transformed(expr, is_changed))
    }

    /// The guards of an operand of `op`, whose other operand is `other`.
    fn beside(&self, other: &Expr, op: Operator) -> Result<Self> {
        let mut guards = self.clone();
        for operand in split_binary(other, op).into_iter().cloned() {
            guards.add(match op {
                Operator::Or => operand.is_not_true(),
                _ => operand.is_not_false(),
            })?;
        }
        Ok(guards)
    }

    /// A subquery within the subquery is left alone, since a name there could be of another query.
    fn in_subquery(&self, mut expr: Expr) -> Result<Transformed<Expr>> {
        let (Some(subquery), Some(guard)) = (subquery_in(&expr), conjunction(self.all.clone()))
        else {
            return Ok(Transformed::no(expr));
        };
        let guard = as_outer(guard, self.outer)?;
        let guarded = |part: Expr, input: &DFSchema| match part.contains_outer()
            && is_partial(&part, input)
        {
            true => when(guard.clone(), part).end().map(Transformed::yes),
            false => Ok(Transformed::no(part)),
        };
        let plan = LogicalPlan::clone(&subquery.subquery).transform_up(|node| {
            let is_outer = |it: &Expr| matches!(it, Expr::OuterReferenceColumn(..));
            rewrite::expressions(node, is_outer, |expr, input| {
                expr.transform_up(|it| guarded(it, input))
            })
        });
        if !plan.as_ref().is_ok_and(|it| it.transformed) {
            return plan.map(|_| Transformed::no(expr));
        }
        let plan = plan.data()?.transform_up(|it| it.recompute_schema().map(Transformed::yes));
        set_subquery(&mut expr, plan.data()?);
        Ok(Transformed::yes(expr))
    }
}
