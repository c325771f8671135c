//! ```sql
//! SELECT array_agg(k) OVER (ORDER BY k), count(*) OVER (ORDER BY k DESC)
//! FROM (VALUES (1), (2)) t(k) ORDER BY k
//! ----
//! [1] 2
//! [1, 2] 1
//! ```
//!
//! DataFusion 55 answers `[2, 1]`. To save a sort it may compute an aggregate backwards, which
//! reverses an `array_agg` or a `string_agg` that is a window or has `DISTINCT`. It also answers
//! `count(DISTINCT c)` from statistics, in which a constant has one value even if it is NULL or there
//! are no rows. These calls are given a function that allows neither shortcut.
//!
//! ```sql
//! SELECT array_agg(DISTINCT s ORDER BY s), string_agg(s, '' ORDER BY s DESC),
//!     array_agg(DISTINCT s ORDER BY s DESC)
//! FROM (VALUES ('a'), ('b')) t(s)
//! ----
//! [a, b] ba [b, a]
//! ```
//!
//! ```sql
//! SELECT count(DISTINCT c), count(*) FROM (SELECT CAST(NULL AS INT) AS c FROM (VALUES (1)) t(k)) nulls
//! ----
//! 0 1
//! ```

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{AggregateUDF, Expr, LogicalPlan, WindowFunctionDefinition};
use datafusion::optimizer::AnalyzerRule;

use super::aggregate_orders::with_one_order;
use crate::functions::aggregate::{has_small_state, without_shortcuts};

#[derive(Debug)]
pub struct ForbidShortcuts;

impl AnalyzerRule for ForbidShortcuts {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let forbid = |mut call: Expr| {
            // DataFusion takes this for a call with one argument, and fails on finding two.
            if let Expr::AggregateFunction(it) = &call
                && it.params.distinct
                && matches!(&it.params.args[..], [a, b] if a == b)
            {
                return not_impl_err!("DISTINCT is not supported with the same argument twice");
            }
            let Some(function) = endangered(&mut call) else { return Ok(Transformed::no(call)) };
            *function = without_shortcuts(Arc::clone(function));
            Ok(Transformed::yes(call))
        };
        let rewritten = plan.transform_up_deep(|node| match node {
            LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => {
                let node = node.map_exprs(|expr| expr.transform_up(forbid))?;
                node.transform_data(with_one_order)
            }
            other => Ok(Transformed::no(other)),
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "forbid_shortcuts"
    }
}

fn endangered(call: &mut Expr) -> Option<&mut Arc<AggregateUDF>> {
    let collects = |it: &AggregateUDF| matches!(it.name(), "array_agg" | "string_agg");
    match call {
        Expr::AggregateFunction(call) if call.params.distinct => {
            (collects(&call.func) || call.func.name() == "count").then_some(&mut call.func)
        }
        // Whatever keeps its rows is metered too, which lets a costly window be cancelled.
        Expr::WindowFunction(call) => match &mut call.fun {
            WindowFunctionDefinition::AggregateUDF(it) if !has_small_state(it) => Some(it),
            _ => None,
        },
        _ => None,
    }
}
