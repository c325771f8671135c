//! Moves conditions on the left input of an `ASOF JOIN` below it.
//!
//! ```text
//! Filter: r.sensor = 's1' AND w.value > 3       Filter: w.value > 3
//!   AsOfJoin: r.ts >= w.ts                        AsOfJoin: r.ts >= w.ts
//!     r                                             Filter: r.sensor = 's1'
//!     w                                               r
//!                                                   w
//! ```
//!
//! One on the right input must stay above, or an earlier row would take the place of the one that failed it.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::{AsOfJoin, is_over};

/// Wraps the rule that moves all other filters, so that one pass takes a filter all the way down.
#[derive(Debug)]
pub struct PushFiltersBelowAsOfJoins(pub Arc<dyn OptimizerRule + Send + Sync>);

impl OptimizerRule for PushFiltersBelowAsOfJoins {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        node: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let (mut below, mut conditions) = (&node, Vec::new());
        while let LogicalPlan::Filter(filter) = below {
            conditions.extend(split_conjunction(&filter.predicate).into_iter().cloned());
            below = &filter.input;
        }
        let Some(join) = AsOfJoin::of(below) else { return self.0.rewrite(node, config) };
        let (of_left, others): (Vec<_>, Vec<_>) =
            conditions.into_iter().partition(|it| is_over(it, join.left.schema()));
        if of_left.is_empty() {
            return Ok(Transformed::no(node));
        }
        let left = filtered(LogicalPlan::clone(&join.left), of_left)?;
        filtered(join.between(left, LogicalPlan::clone(&join.right))?, others).map(Transformed::yes)
    }
}

fn filtered(plan: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
    match conjunction(conditions) {
        Some(condition) => Filter::try_new(condition, Arc::new(plan)).map(LogicalPlan::Filter),
        None => Ok(plan),
    }
}
