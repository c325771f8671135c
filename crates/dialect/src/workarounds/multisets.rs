//! A guard against a bug in DataFusion 55 that miscounts `INTERSECT ALL` and `EXCEPT ALL`.
//!
//! ```sql
//! VALUES (1), (1), (1) EXCEPT ALL VALUES (1)
//! ----
//! 1
//! 1
//! ```
//!
//! It plans them as joins that ask only whether a row occurs on the right, not how often. So we
//! number the copies of each row on both sides, and the third copy matches only a third copy.

use apiary_exec::tree::PlanWalk;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    Distinct, Expr, ExprFunctionExt, Join, LogicalPlan, LogicalPlanBuilder, col,
};
use datafusion::optimizer::AnalyzerRule;

const LEFT_COPY: &str = "__left_copy";
const RIGHT_COPY: &str = "__right_copy";

/// Must run after coercion, so that rows are copies of each other in the types that are compared.
#[derive(Debug)]
pub struct MatchCopies;

impl AnalyzerRule for MatchCopies {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let plan = plan.transform_up_deep(|node| match node {
            LogicalPlan::Join(join) if must_count(&join) => {
                match_copies(join).map(Transformed::yes)
            }
            other => Ok(Transformed::no(other)),
        })?;
        Ok(plan.data)
    }

    fn name(&self) -> &str {
        "match_copies"
    }
}

/// Until the optimiser has run, only the joins of `INTERSECT` and `EXCEPT` take NULLs to be equal.
pub fn is_set_operation(join: &Join) -> bool {
    matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti)
        && join.null_equality == NullEquality::NullEqualsNull
}

fn must_count(join: &Join) -> bool {
    is_set_operation(join)
        && !matches!(*join.left, LogicalPlan::Distinct(Distinct::All(_)))
        // The subqueries of a `DELETE` are analysed twice.
        && !join.schema.has_column_with_unqualified_name(LEFT_COPY)
}

fn match_copies(join: Join) -> Result<LogicalPlan> {
    let (left_keys, right_keys) = join.on.iter().cloned().unzip();
    let left = number_copies(&join.left, left_keys, LEFT_COPY)?;
    let right = number_copies(&join.right, right_keys, RIGHT_COPY)?;
    let mut on = join.on;
    on.push((col(LEFT_COPY), col(RIGHT_COPY)));
    let matched = Join::try_new(
        left.into(),
        right.into(),
        on,
        join.filter,
        join.join_type,
        join.join_constraint,
        join.null_equality,
        join.null_aware,
    )?;
    let columns = join.schema.iter().map(Expr::from);
    LogicalPlanBuilder::from(LogicalPlan::Join(matched)).project(columns)?.build()
}

fn number_copies(rows: &LogicalPlan, keys: Vec<Expr>, name: &str) -> Result<LogicalPlan> {
    let number = row_number().partition_by(keys).build()?.alias(name);
    LogicalPlanBuilder::from(rows.clone()).window([number])?.build()
}
