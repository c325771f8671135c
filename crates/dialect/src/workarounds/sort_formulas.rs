//! ```sql
//! SELECT rank() OVER (ORDER BY -power(n, 2)) FROM (VALUES (1)) t(n)
//! ----
//! 1
//! ```
//!
//! To see whether rows are in order of a formula, DataFusion 55 first works out the range of its values. If
//! it cannot for the types at hand, it takes the order to be unknown even directly above a sort by that
//! formula, and refuses its own plan. Such a key is made a column of the input.
//!
//! ```sql
//! SELECT max(n), max(value) FROM (SELECT value, rank() OVER (ORDER BY floor(random() * 2)) > 6000 AS n FROM range(9000)) t
//! ----
//! false 8999
//! ```
//!
//! So is a random key of a sort or a window, which it would draw anew each time that it compares rows.

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::catalog::Session;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, ident};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalSortExpr};

/// `node`, with such keys computed beneath it. This is for a plan that will not be optimised again.
pub(crate) fn with_plain_keys(
    node: LogicalPlan,
    session: &dyn Session,
) -> Result<Transformed<LogicalPlan>> {
    use LogicalPlan::{Aggregate, Sort, Window};
    let (Sort(_) | Window(_) | Aggregate(_), &[input]) = (&node, &node.inputs()[..]) else {
        return Ok(Transformed::no(node));
    };
    let (input, schema) = (Arc::new(input.clone()), Arc::clone(node.schema()));
    let (is_sort, names) = (matches!(node, Sort(_)), NamePreserver::new(&node));
    // Two aggregates that are each in a random order must not share a draw.
    let draws_once = !matches!(node, Aggregate(_));
    let needs_column =
        |key: &Expr| draws_once && key.is_volatile() || is_opaque(key, input.schema(), session);
    let mut computed: Vec<Expr> = Vec::new();
    let node = node.map_exprs(|mut expr| {
        let keys = if is_sort { vec![&mut expr] } else { keys_of(&mut expr) };
        if !keys.into_iter().any(|key| needs_column(key)) {
            return Ok(Transformed::no(expr));
        }
        let name = names.save(&expr);
        for key in if is_sort { vec![&mut expr] } else { keys_of(&mut expr) } {
            if needs_column(key) {
                // The calls of one window must go on sharing their keys.
                let at = computed.iter().position(|it| it == key).unwrap_or(computed.len());
                computed.extend((at == computed.len()).then(|| key.clone()));
                *key = ident(name_of(at));
            }
        }
        Ok(Transformed::yes(if is_sort { expr } else { name.restore(expr) }))
    })?;
    if !node.transformed {
        return Ok(node);
    }
    let computed = computed.into_iter().enumerate().map(|(at, key)| key.alias(name_of(at)));
    let columns = input.schema().columns().into_iter().map(Expr::from).chain(computed);
    let wider = LogicalPlan::Projection(Projection::try_new(columns.collect(), input)?);
    let node = node.data.map_children(|_| Ok(Transformed::yes(wider.clone())))?.data;
    let as_before = Projection::new_from_schema(Arc::new(node.recompute_schema()?), schema);
    Ok(Transformed::yes(LogicalPlan::Projection(as_before)))
}

fn name_of(at: usize) -> String {
    format!("formula${at}")
}

/// What the input of `call` is to be sorted by.
fn keys_of(call: &mut Expr) -> Vec<&mut Expr> {
    match call {
        Expr::Alias(named) => keys_of(&mut named.expr),
        // With `DISTINCT`, the key must stay the same as the argument.
        Expr::AggregateFunction(call) if !call.params.distinct => {
            call.params.order_by.iter_mut().map(|key| &mut key.expr).collect()
        }
        Expr::WindowFunction(call) => {
            let order = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            call.params.partition_by.iter_mut().chain(order).collect()
        }
        _ => Vec::new(),
    }
}

/// Whether DataFusion would not see that rows which are sorted by `key` are in its order.
fn is_opaque(key: &Expr, schema: &DFSchema, session: &dyn Session) -> bool {
    let is_seen = || {
        let order =
            [PhysicalSortExpr::new_default(session.create_physical_expr(key.clone(), schema)?)];
        let known =
            EquivalenceProperties::new_with_orderings(schema.inner().clone(), [order.clone()]);
        known.ordering_satisfy(order)
    };
    key.try_as_col().is_none() && !is_seen().unwrap_or(false)
}
