//! A bound on how large the optimiser can make a plan's expressions.
//!
//! It writes a column's definition in place of each mention, and writes out `coalesce` and `BETWEEN`
//! with their operand twice. Forty levels of either fit in a few lines and expand to a trillion
//! terms, in one call that nothing can interrupt.

use std::collections::BTreeMap;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion::Continue};
use datafusion::logical_expr::{Cast, Expr, GroupingSet, LogicalPlan, TryCast};

use crate::error::Error;

const MAX_TERMS: u64 = 200_000;

/// Each key doubles the groupings.
const MAX_CUBE_KEYS: usize = 10;

/// The terms that each column of a plan expands to. Columns of one name are not told apart.
type Terms = BTreeMap<String, u64>;

pub(crate) fn check_expansion(plan: &LogicalPlan) -> Result<()> {
    columns(plan).map(drop)
}

fn columns(plan: &LogicalPlan) -> Result<Terms> {
    let mut inputs = Terms::new();
    for input in plan.inputs() {
        columns(input)?.into_iter().for_each(|(name, terms)| record(&mut inputs, name, terms));
    }
    plan.apply_subqueries(|subquery| check_expansion(subquery).map(|()| Continue))?;
    let LogicalPlan::Projection(projection) = plan else {
        plan.apply_expressions(|expr| terms(expr, &inputs).map(|_| Continue))?;
        return Ok(inputs);
    };
    let mut outputs = Terms::new();
    for (field, expr) in projection.schema.fields().iter().zip(&projection.expr) {
        record(&mut outputs, field.name().clone(), terms(expr, &inputs)?);
    }
    Ok(outputs)
}

/// Even a NULL of such a type takes its full size, which may be gigabytes.
fn makes_fixed_size(expr: &Expr) -> bool {
    let named_type = match expr {
        Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. })
            if field.data_type().is_nested() =>
        {
            Some(field.data_type().to_string())
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "arrow_cast" | "arrow_try_cast") => {
            call.args.last().map(Expr::to_string)
        }
        _ => None,
    };
    named_type.is_some_and(|name| name.contains("FixedSize"))
}

fn record(columns: &mut Terms, name: String, terms: u64) {
    let most = columns.entry(name).or_default();
    *most = terms.max(*most);
}

fn terms(expr: &Expr, columns: &Terms) -> Result<u64> {
    let copies = match expr {
        Expr::Column(column) => return Ok(columns.get(column.name()).copied().unwrap_or(1)),
        Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "nvl") => 2,
        Expr::Between(_) => 2,
        Expr::GroupingSet(GroupingSet::Cube(keys)) if keys.len() > MAX_CUBE_KEYS => {
            return Err(Error::invalid(format!("CUBE takes up to {MAX_CUBE_KEYS} keys")).into());
        }
        _ if makes_fixed_size(expr) => {
            return Err(
                Error::unsupported("lists and binaries of a fixed size are not supported").into()
            );
        }
        _ => 1,
    };
    let mut total = 1;
    expr.apply_children(|child| {
        total += copies * terms(child, columns)?;
        Ok(Continue)
    })?;
    if total > MAX_TERMS {
        let why = "the statement's expressions are too large once they are written out in full";
        return Err(Error::invalid(why).into());
    }
    Ok(total)
}
