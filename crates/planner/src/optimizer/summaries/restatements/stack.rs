//! The windows below an operator, seen as one. DataFusion gives each order an operator of its own.

use std::sync::Arc;

use apiary_exec::tree::Walk;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Projection};

use crate::optimizer::repeatable::{has_subquery, is_repeatable};
use crate::optimizer::summaries::lineage::{Trace, inline_through};

/// Windows that all divide the same `rows` of a table in the same way, and the projections and filters above them.
pub(super) struct Stack<'a> {
    /// From the top down to the lowest window.
    layers: Vec<&'a LogicalPlan>,
    pub(super) rows: &'a Arc<LogicalPlan>,
    pub(super) trace: Trace,
    /// These and the `conditions` of the filters are [inlined](Stack::inline).
    pub(super) calls: Vec<WindowFunction>,
    pub(super) conditions: Vec<Expr>,
}

impl<'a> Stack<'a> {
    /// The one whose highest operator is `top`.
    pub(super) fn of(top: &'a LogicalPlan) -> Result<Option<Stack<'a>>> {
        use LogicalPlan::{Filter, Projection, SubqueryAlias, Window};
        let (mut layers, mut lowest, mut node) = (Vec::new(), None, top);
        loop {
            match node {
                Window(window) => lowest = Some((layers.len(), window)),
                Filter(_) if lowest.is_none() => {}
                Projection(_) | SubqueryAlias(_) => {}
                _ => break,
            }
            layers.push(node);
            node = node.inputs()[0];
        }
        let Some((place, window)) = lowest else { return Ok(None) };
        layers.truncate(place + 1);
        let Some(trace) = Trace::of(&window.input)? else { return Ok(None) };
        let (mut calls, mut conditions) = (Vec::new(), Vec::new());
        for (place, layer) in layers.iter().enumerate() {
            for expr in layer.expressions() {
                if expr.is_volatile() {
                    return Ok(None);
                }
                match (layer, inline(&layers[place + 1..], &expr.unalias_nested().data)?) {
                    (Filter(_), test) => conditions.extend(split_conjunction_owned(test)),
                    (Window(_), Expr::WindowFunction(call)) if !has_a_call_within(&call)? => {
                        calls.push(*call)
                    }
                    (Window(_), _) => return Ok(None),
                    _ => {}
                }
            }
        }
        let is_one =
            calls.windows(2).all(|it| it[0].params.partition_by == it[1].params.partition_by)
                && !calls.is_empty()
                && is_repeatable(&window.input)?
                && !has_subquery(top)?;
        Ok(is_one.then_some(Stack { layers, rows: &window.input, trace, calls, conditions }))
    }

    pub(super) fn partition(&self) -> &[Expr] {
        &self.calls[0].params.partition_by
    }

    /// `expr`, which is over the top, in terms of the `rows` and of the calls themselves.
    pub(super) fn inline(&self, expr: &Expr) -> Result<Expr> {
        inline(&self.layers, &expr.clone().unalias_nested().data)
    }
}

fn inline(layers: &[&LogicalPlan], expr: &Expr) -> Result<Expr> {
    layers.iter().try_fold(expr.clone(), |expr, layer| inline_through(layer, expr))
}

pub(super) fn has_a_call(expr: &Expr) -> Result<bool> {
    expr.exists(|it| Ok(matches!(it, Expr::WindowFunction(_))))
}

fn has_a_call_within(call: &WindowFunction) -> Result<bool> {
    let whole = Expr::from(call.clone());
    whole.exists(|it| Ok(matches!(it, Expr::WindowFunction(_)) && *it != whole))
}

/// `expr`, with the second of some `pairs` in place of each largest part that is the first.
pub(super) fn replaced(expr: Expr, pairs: &[(Expr, Expr)]) -> Result<Expr> {
    let replaced = expr.transform_down(|part| {
        Ok(match pairs.iter().find(|(old, _)| *old == part) {
            Some((_, new)) => Transformed::new(new.clone(), true, TreeNodeRecursion::Jump),
            None => Transformed::no(part),
        })
    });
    replaced.data()
}

/// These `outputs` of `plan`, with the names and types that `schema` has.
pub(super) fn shaped_as(
    schema: &DFSchema,
    outputs: Vec<Expr>,
    plan: LogicalPlan,
) -> Result<LogicalPlan> {
    let named = outputs.into_iter().zip(schema.iter()).map(|(output, (table, field))| {
        let output = output.cast_to(field.data_type(), plan.schema())?;
        Ok(output.alias_qualified(table.cloned(), field.name()))
    });
    Projection::try_new(named.collect::<Result<_>>()?, Arc::new(plan)).map(LogicalPlan::Projection)
}
