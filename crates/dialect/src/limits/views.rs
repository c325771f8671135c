//! Plain strings for DataFusion's windows, and for [wide keys](with_plain_keys).
//!
//! Such a window appends each batch to the rows that it still needs, and joining arrays of string
//! views keeps the pages of both, so it would end up holding every string that it ever saw. It is
//! given plain strings instead, and its output is turned back.
//!
//! Our own window needs no such help, and the casts would cost a quarter of its time. Only the
//! physical plan shows which of the two will run, so a query that needs them is planned twice.

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::DataType;
use async_trait::async_trait;
use datafusion::catalog::Session;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::execution::context::QueryPlanner;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, Projection, Window, cast, lit,
};
use datafusion::physical_plan::windows::BoundedWindowAggExec;

use super::{PartitionWindowAggExec, Plan};

/// The planner that it holds, with that done.
#[derive(Debug)]
pub struct NoViewsInWindows<P>(pub P);

#[async_trait]
impl<P: QueryPlanner + Send + Sync> QueryPlanner for NoViewsInWindows<P> {
    async fn create_physical_plan(
        &self,
        plan: &LogicalPlan,
        session: &dyn Session,
    ) -> Result<Plan> {
        let query = match plan {
            LogicalPlan::Explain(explain) if has_windows(&explain.plan)? => &explain.plan,
            _ => plan,
        };
        let physical = self.0.create_physical_plan(query, session).await?;
        if physical.exists(|operator| Ok(would_keep_views(operator)))? {
            let plain = plan.clone().transform_up_deep(with_plain_strings)?;
            return self.0.create_physical_plan(&plain.data, session).await;
        }
        match std::ptr::eq(query, plan) {
            true => Ok(physical),
            false => self.0.create_physical_plan(plan, session).await,
        }
    }
}

fn has_windows(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| Ok(matches!(node, LogicalPlan::Window(_))))
}

fn would_keep_views(operator: &Plan) -> bool {
    (operator.is::<BoundedWindowAggExec>() || operator.is::<PartitionWindowAggExec>())
        && operator.schema().fields().iter().any(|it| *it.data_type() == DataType::Utf8View)
}

fn with_plain_strings(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&node);
    let LogicalPlan::Window(Window { input, window_expr, schema }) = node else {
        return Ok(Transformed::no(node));
    };
    let calls = window_expr.into_iter().map(|call| {
        let name = names.save(&call);
        Ok(name.restore(over_plain_strings(call, input.schema())?))
    });
    let calls = calls.collect::<Result<_>>()?;
    let plain = input.schema().fields().iter().map(|field| match field.data_type() {
        DataType::Utf8View => &DataType::Utf8,
        other => other,
    });
    let window = Window::try_new(calls, recast(LogicalPlan::clone(&input), plain)?.into())?;
    let as_before = schema.fields().iter().map(|field| field.data_type());
    recast(LogicalPlan::Window(window), as_before).map(Transformed::yes)
}

/// `plan` with no views among the keys of its groups. DataFusion gathers each such key in blocks of 2 MiB, and
/// keeps a whole one even while it merges groups that it has spilled, when it can spill no more.
pub(super) fn with_plain_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plain = plan.transform_up_deep(|node| {
        let LogicalPlan::Aggregate(groups) = &node else { return Ok(Transformed::no(node)) };
        let Aggregate { input, group_expr, aggr_expr, schema, .. } = groups;
        let is_view = |at: usize| *schema.field(at).data_type() == DataType::Utf8View;
        if matches!(group_expr[..], [Expr::GroupingSet(_)]) || !(0..group_expr.len()).any(is_view) {
            return Ok(Transformed::no(node));
        }
        let keys = group_expr.iter().cloned().enumerate().map(|(at, key)| {
            let (table, field) = schema.qualified_field(at);
            match is_view(at) {
                true => cast(key.unalias(), DataType::Utf8)
                    .alias_qualified(table.cloned(), field.name()),
                false => key,
            }
        });
        let plain = Aggregate::try_new(Arc::clone(input), keys.collect(), aggr_expr.clone())?;
        let as_before = schema.fields().iter().map(|field| field.data_type());
        recast(LogicalPlan::Aggregate(plain), as_before).map(Transformed::yes)
    });
    plain.data()
}

/// `call`, which is over `schema`, for an input in which its views have become plain strings.
fn over_plain_strings(call: Expr, schema: &DFSchema) -> Result<Expr> {
    let is_view = |expr: &Expr| expr.get_type(schema).is_ok_and(|it| it == DataType::Utf8View);
    let as_view_again = |expr: Expr| match expr {
        Expr::Column(_) if is_view(&expr) => Ok(Transformed::yes(cast(expr, DataType::Utf8View))),
        other => Ok(Transformed::no(other)),
    };
    let operand = |expr: Expr| {
        Ok(Transformed::yes(match expr {
            Expr::Column(_) => expr,
            Expr::Literal(ref text, _) if is_view(&expr) => lit(text.cast_to(&DataType::Utf8)?),
            // A formula has been coerced, and so must be given the types that it had.
            _ if is_view(&expr) => cast(expr.transform_up(as_view_again)?.data, DataType::Utf8),
            _ => expr.transform_up(as_view_again)?.data,
        }))
    };
    let rewritten = call.transform_up(|expr| match expr {
        Expr::WindowFunction(_) => expr.map_children(operand),
        other => Ok(Transformed::no(other)),
    });
    rewritten.data()
}

/// `plan` with the same columns in other `types`.
fn recast<'a>(plan: LogicalPlan, types: impl Iterator<Item = &'a DataType>) -> Result<LogicalPlan> {
    let columns = plan.schema().iter().zip(types).map(|((table, field), data_type)| {
        let column = Expr::from((table, field));
        match field.data_type() == data_type {
            true => column,
            false => cast(column, data_type.clone()).alias_qualified(table.cloned(), field.name()),
        }
    });
    Projection::try_new(columns.collect(), Arc::new(plan)).map(LogicalPlan::Projection)
}
