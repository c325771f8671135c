//! ```sql
//! count(*) FILTER (WHERE flow = 0) OVER w   =>   count(CASE WHEN flow = 0 THEN 1 END) OVER w
//! ```
//!
//! The physical form of a window function does not show its `FILTER`. For an aggregate that passes
//! over NULLs, the condition can go into an argument instead.

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, when};
use datafusion::optimizer::AnalyzerRule;

/// Must run after coercion, so that the `CASE` has the type that the function takes.
#[derive(Debug)]
pub struct FilterWindowArguments;

impl AnalyzerRule for FilterWindowArguments {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewritten = plan.transform_up_deep(|node| {
            if !matches!(node, LogicalPlan::Window(_)) {
                return Ok(Transformed::no(node));
            }
            let names = NamePreserver::new(&node);
            node.map_exprs(|expr| {
                let name = names.save(&expr);
                Ok(expr.transform_up(move_filter)?.update_data(|expr| name.restore(expr)))
            })
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "filter_window_arguments"
    }
}

fn move_filter(mut expr: Expr) -> Result<Transformed<Expr>> {
    if let Expr::WindowFunction(call) = &mut expr
        && matches!(call.fun.name(), "count" | "sum" | "avg" | "min" | "max" | "stddev" | "var")
        && let Some(argument) = call.params.args.first_mut()
        && let Some(condition) = call.params.filter.take()
    {
        *argument = when(*condition, std::mem::take(argument)).end()?;
        return Ok(Transformed::yes(expr));
    }
    Ok(Transformed::no(expr))
}
