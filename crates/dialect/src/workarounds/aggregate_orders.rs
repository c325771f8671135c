//! ```sql
//! SELECT string_agg(a, '' ORDER BY a), string_agg(a, '' ORDER BY b), (array_agg(a ORDER BY -b))[1]
//! FROM (VALUES ('x', 2), ('y', 1)) t(a, b)
//! ----
//! xy yx x
//! ```
//!
//! DataFusion 55 turns an element of an `array_agg` into the aggregate `nth_value`. That and `string_agg` ask
//! for their input sorted, and it can be in only one order, or its reverse. Where they differ, each keeps its values and sorts
//! them for itself. `nth_value` also takes no notice of `DISTINCT`.
//!
//! ```sql
//! SELECT (array_agg(DISTINCT k ORDER BY k))[2] FROM (VALUES (1), (1), (2)) t(k)
//! ----
//! 2
//! ```

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::functions_aggregate::array_agg::array_agg_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Projection, SortExpr};

use crate::functions::aggregate::without_shortcuts;
use crate::functions::named;

/// `node`, which if it is an aggregate asks for no more than one order.
pub(super) fn with_one_order(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Aggregate(groups) = &node else { return Ok(Transformed::no(node)) };
    let demanding = Vec::from_iter(groups.aggr_expr.iter().filter_map(as_demanding));
    let orders = || demanding.iter().map(|it| &it.params.order_by[..]);
    let longest = orders().max_by_key(|it| it.len()).unwrap_or_default();
    let reversed = Vec::from_iter(longest.iter().map(SortExpr::reverse));
    let can_share = orders().all(|it| longest.starts_with(it) || it == reversed);
    if can_share && !demanding.iter().any(|it| it.params.distinct) {
        return Ok(Transformed::no(node));
    }
    let (mut calls, columns) = (groups.aggr_expr.clone(), groups.schema.columns());
    let mut outputs = Vec::from_iter(columns.iter().cloned().map(Expr::from));
    for (at, written) in (columns.len() - calls.len()..).zip(&mut calls) {
        let Some(mut call) = as_demanding(written).cloned() else { continue };
        let name = &columns[at].name;
        if call.func.name() == "nth_value" {
            let position = call.params.args.split_off(1);
            let arguments = [outputs[at].clone()].into_iter().chain(position);
            outputs[at] = named("array_element").call(arguments.collect()).alias(name);
            call.func = array_agg_udaf();
        }
        call.func = without_shortcuts(call.func);
        *written = Expr::AggregateFunction(call).alias(name);
    }
    let groups = Aggregate::try_new(Arc::clone(&groups.input), groups.group_expr.clone(), calls)?;
    let outputs = Projection::try_new(outputs, Arc::new(LogicalPlan::Aggregate(groups)))?;
    Ok(Transformed::yes(LogicalPlan::Projection(outputs)))
}

/// `call`, if it is of a function that insists on its order.
fn as_demanding(call: &Expr) -> Option<&AggregateFunction> {
    match call {
        Expr::Alias(named) => as_demanding(&named.expr),
        Expr::AggregateFunction(call) => match call.func.name() {
            "nth_value" => Some(call),
            "string_agg" if !call.params.distinct => Some(call),
            _ => None,
        },
        _ => None,
    }
}
