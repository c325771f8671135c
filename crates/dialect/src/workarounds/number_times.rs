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

use apiary_exec::error::Error;
use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::DataType::{self, Date32, Date64, List, Time32, Time64, Timestamp};
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::optimizer::AnalyzerRule;

/// DataFusion's coercion, which may add no cast from a number to a time. Nor may it round a float to
/// a decimal, in some place that [ours](super::coercion) has not reached.
#[derive(Debug)]
pub struct NumbersAreNoTimes(pub Arc<dyn AnalyzerRule + Send + Sync>);

impl AnalyzerRule for NumbersAreNoTimes {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn analyze(&self, plan: LogicalPlan, options: &ConfigOptions) -> Result<LogicalPlan> {
        let (times, decimals) = (casts(&plan, makes_a_time)?, casts(&plan, makes_a_decimal)?);
        let plan = self.0.analyze(plan, options)?;
        if casts(&plan, makes_a_decimal)? > decimals {
            let why = "a float meets a decimal here; cast the decimal to DOUBLE";
            return Err(Error::unsupported(why).into());
        }
        if casts(&plan, makes_a_time)? > times {
            return Err(Error::invalid(
                "a number is used where a date or a time is expected; write that in quotes, as \
                 '2026-07-01', or use to_timestamp(seconds)",
            )
            .into());
        }
        Ok(plan)
    }
}

/// The type of what is cast is found only if it is asked for.
type Test = fn(&mut dyn FnMut() -> Result<DataType>, &DataType) -> bool;

fn makes_a_time(from: &mut dyn FnMut() -> Result<DataType>, to: &DataType) -> bool {
    matches!(item_of(to), Date32 | Date64 | Time32(_) | Time64(_) | Timestamp(..))
        && from().is_ok_and(|from| item_of(&from).is_numeric())
}

fn makes_a_decimal(from: &mut dyn FnMut() -> Result<DataType>, to: &DataType) -> bool {
    fn count(data_type: &DataType, test: fn(&DataType) -> bool) -> usize {
        match item_of(data_type) {
            DataType::Struct(fields) => fields.iter().map(|it| count(it.data_type(), test)).sum(),
            single => usize::from(test(single)),
        }
    }
    count(to, DataType::is_decimal) > 0
        && from().is_ok_and(|from| {
            count(&from, DataType::is_floating) > count(to, DataType::is_floating)
        })
}

/// How many casts pass `test`.
fn casts(plan: &LogicalPlan, test: Test) -> Result<usize> {
    let mut count = 0;
    plan.apply_deep(|node| {
        let mut schema = None;
        node.apply_exprs(|expr| {
            expr.apply(|expr| {
                if let Expr::Cast(cast) = expr {
                    let columns = || merge_schema(&node.inputs());
                    let mut from = || cast.expr.get_type(schema.get_or_insert_with(columns));
                    count += usize::from(test(&mut from, cast.field.data_type()));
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
