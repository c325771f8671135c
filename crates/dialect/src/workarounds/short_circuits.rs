//! An operand of `AND` or `OR` that can fail is evaluated only for the rows that the others leave undecided.
//!
//! ```sql
//! SELECT n = 0 OR 10 / n > 1 FROM (VALUES (0), (2), (NULL)) AS t(n)
//! ----
//! true
//! true
//! NULL
//! ```
//!
//! ```sql
//! SELECT count(*) FROM (VALUES ('text', 'n/a'), ('int', '7'), ('int', '2')) AS t(kind, s)
//! WHERE kind = 'int' AND CAST(s AS INT) > 3
//! ----
//! 1
//! ```
//!
//! DataFusion 55 usually evaluates both operands for every row. Here the first example becomes
//! `n = 0 OR CASE WHEN (n = 0) IS TRUE THEN true ELSE 10 / n > 1 END`. The operands that cannot fail
//! stay as they are, so they still prune files. This runs after the last simplification, which
//! would turn the `CASE` back into `AND` and `OR`.

use apiary_exec::tree::Walk;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::split_binary_owned;
use datafusion::logical_expr::{Case, Expr, LogicalPlan, Operator, binary_expr, lit};

use super::guards::can_fail;
use crate::rewrite;

/// Guarding copies operands, so each level of nesting can double them. Larger conditions are left alone.
const MOST_NODES: usize = 20_000;

/// `node`, with guards in all its expressions.
pub(crate) fn with_guarded_operands(mut node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    // A scan's conditions are only hints, and the filter above it has the guarded ones.
    let mut has_changed = false;
    if let LogicalPlan::TableScan(scan) = &mut node
        && scan.filters.len() > 1
    {
        let schema = scan.source.schema();
        let schema = DFSchema::try_from_qualified_schema(scan.table_name.clone(), &schema)?;
        let count = scan.filters.len();
        scan.filters.retain(|it| can_fail(it, &schema).is_ok_and(|can| !can));
        has_changed = scan.filters.len() < count;
    }
    let mut node = rewrite::expressions(node, |it| connective(it).is_some(), with_short_circuits)?;
    node.transformed |= has_changed;
    Ok(node)
}

/// `expr`, which is about to be run, with guards on the operands that can fail.
pub fn with_short_circuits(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    if !can_fail(&expr, schema)? {
        return Ok(Transformed::no(expr));
    }
    expr.transform_down(|part| match connective(&part) {
        Some(op) => Ok(Transformed::new(guarded(part, op, schema)?, true, TreeNodeRecursion::Jump)),
        None => Ok(Transformed::no(part)),
    })
}

fn connective(expr: &Expr) -> Option<Operator> {
    let Expr::BinaryExpr(binary) = expr else { return None };
    matches!(binary.op, Operator::And | Operator::Or).then_some(binary.op)
}

/// `chain` is a run of operands that are joined by `op`.
fn guarded(chain: Expr, op: Operator, schema: &DFSchema) -> Result<Expr> {
    let (mut safe, mut risky, mut random) = (Vec::new(), Vec::new(), Vec::new());
    for operand in split_binary_owned(chain, op) {
        let kind = match can_fail(&operand, schema)? {
            // A copy would be drawn again.
            _ if operand.is_volatile() => &mut random,
            true => &mut risky,
            false => &mut safe,
        };
        kind.push(with_short_circuits(operand, schema)?.data);
    }
    let joined = |operands: &[Expr]| operands.iter().cloned().reduce(|a, b| binary_expr(a, op, b));
    let earlier = joined(&safe).into_iter().chain(risky.iter().rev().skip(1).rev().cloned());
    let guards = Vec::from_iter(earlier);
    if !guards.is_empty()
        && guards.iter().map(node_count).sum::<usize>() <= MOST_NODES
        && let Some(otherwise) = joined(&risky)
    {
        let decides = |guard: Expr| match op {
            Operator::Or => (guard.is_true().into(), lit(true).into()),
            _ => (guard.is_false().into(), lit(false).into()),
        };
        let branches = guards.into_iter().map(decides).collect();
        risky = vec![Expr::Case(Case::new(None, branches, Some(otherwise.into())))];
    }
    Ok(joined(&[safe, risky, random].concat()).expect("a chain has operands"))
}

fn node_count(expr: &Expr) -> usize {
    let mut count = 0;
    _ = expr.apply(|_| {
        count += 1;
        Ok(TreeNodeRecursion::Continue)
    });
    count
}
