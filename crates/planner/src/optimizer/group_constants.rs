//! Leaving out of an aggregate's order what is the same throughout a group.
//!
//! ```text
//! SELECT DISTINCT ON (sensor) sensor, moisture FROM readings ORDER BY sensor, ts DESC
//!
//! first_value(moisture ORDER BY sensor, ts DESC) GROUP BY sensor
//!   becomes
//! first_value(moisture ORDER BY ts DESC) GROUP BY sensor
//! ```
//!
//! An order by one time is kept as an integer, and compared many times as fast.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, SortExpr};

pub(super) fn rewrite(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Aggregate(aggregate) = plan else { return Ok(None) };
    let Aggregate { input, group_expr: groups, aggr_expr, schema, .. } = aggregate;
    let varies = |key: &SortExpr| {
        key.expr.is_volatile() || groups.iter().all(|group| group.clone().unalias() != key.expr)
    };
    let shortened = |original: &Expr| {
        let Expr::AggregateFunction(mut call) = original.clone().unalias() else { return None };
        let keys = call.params.order_by.len();
        call.params.order_by.retain(varies);
        let is_shorter = (1..keys).contains(&call.params.order_by.len()) && !call.params.distinct;
        is_shorter
            .then(|| NamePreserver::new(plan).save(original).restore(Expr::AggregateFunction(call)))
    };
    let calls: Vec<_> =
        aggr_expr.iter().map(|call| shortened(call).unwrap_or(call.clone())).collect();
    if calls == *aggr_expr {
        return Ok(None);
    }
    let (input, schema) = (Arc::clone(input), Arc::clone(schema));
    Aggregate::try_new_with_schema(input, groups.clone(), calls, schema)
        .map(|it| Some(LogicalPlan::Aggregate(it)))
}
