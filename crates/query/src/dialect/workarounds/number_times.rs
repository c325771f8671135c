//! A number is never taken for a time unless a cast says so.
//!
//! ```sql
//! SELECT DATE '2025-01-01' > 2026-07-01
//! ----
//! error
//! ```
//!
//! That date has lost its quotes. DataFusion works out 2018, and counts so many days from 1970. It
//! does the same in `IN`, `CASE`, `UNION` and every other place where two types meet, so this looks
//! at what its coercion has done instead of at each of those.

use std::sync::Arc;

use arrow::datatypes::DataType::{self, Date32, Date64, List, Time32, Time64, Timestamp};
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::optimizer::AnalyzerRule;

use crate::error::Error;

/// DataFusion's coercion, which may add no cast from a number to a time.
#[derive(Debug)]
pub(crate) struct NumbersAreNoTimes(pub(crate) Arc<dyn AnalyzerRule + Send + Sync>);

impl AnalyzerRule for NumbersAreNoTimes {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn analyze(&self, plan: LogicalPlan, options: &ConfigOptions) -> Result<LogicalPlan> {
        let written = casts_to_times(&plan)?;
        let plan = self.0.analyze(plan, options)?;
        if casts_to_times(&plan)? > written {
            return Err(Error::invalid(
                "a number is used where a date or a time is expected; write that in quotes, as \
                 '2026-07-01', or use to_timestamp(seconds)",
            )
            .into());
        }
        Ok(plan)
    }
}

/// How many casts of numbers to times there are.
fn casts_to_times(plan: &LogicalPlan) -> Result<usize> {
    let is_time =
        |it: &DataType| matches!(it, Date32 | Date64 | Time32(_) | Time64(_) | Timestamp(..));
    let mut count = 0;
    plan.apply_with_subqueries(|node| {
        let mut schema = None;
        node.apply_expressions(|expr| {
            expr.apply(|expr| {
                if let Expr::Cast(cast) = expr
                    && is_time(item_of(cast.field.data_type()))
                {
                    let schema = schema.get_or_insert_with(|| merge_schema(&node.inputs()));
                    let from = cast.expr.get_type(schema);
                    count += usize::from(from.is_ok_and(|from| item_of(&from).is_numeric()));
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(count)
}

fn item_of(data_type: &DataType) -> &DataType {
    match data_type {
        List(item) => item_of(item.data_type()),
        single => single,
    }
}
