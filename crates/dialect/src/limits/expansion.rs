//! A bound on how large the optimiser can make a plan's expressions, and on the size of their types.
//!
//! It writes a column's definition in place of each mention, and writes out `coalesce` and `BETWEEN`
//! with their operand twice. Forty levels of either fit in a few lines and expand to a trillion
//! terms, in one call that nothing can interrupt.

use std::collections::BTreeMap;

use apiary_exec::error::Error;
use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion::Continue;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Case, Cast, Expr, ExprSchemable, GroupingSet, LogicalPlan, TryCast,
};

const MAX_TERMS: u64 = 200_000;

/// Each key doubles the groupings.
const MAX_CUBE_KEYS: usize = 10;

/// Arrow cannot read back a stream whose types are nested much deeper.
const MAX_TYPE_DEPTH: usize = 32;
const MAX_TYPE_PARTS: usize = 2048;

/// The terms that each column of a plan expands to. Columns of one name are not told apart.
type Terms = BTreeMap<String, u64>;

pub fn check_expansion(plan: &LogicalPlan) -> Result<()> {
    columns(plan).map(drop)
}

/// The same, for an expression that is evaluated while its statement is planned.
pub(crate) fn check_constant(expr: &Expr) -> Result<()> {
    terms(expr, &Terms::new(), &DFSchema::empty()).map(drop)
}

pub(crate) fn check_types(schema: &DFSchema) -> Result<()> {
    schema.fields().iter().try_for_each(|field| check_type(field.data_type()))
}

fn check_type(data_type: &DataType) -> Result<()> {
    let (mut level, mut parts) = (vec![data_type], 0);
    for _ in 0..=MAX_TYPE_DEPTH {
        level = level.into_iter().flat_map(parts_of).take(MAX_TYPE_PARTS + 1).collect();
        parts += level.len();
        if parts > MAX_TYPE_PARTS {
            break;
        } else if level.is_empty() {
            return Ok(());
        }
    }
    let why = format!("a type may have {MAX_TYPE_PARTS} parts, nested {MAX_TYPE_DEPTH} deep");
    Err(Error::invalid(why).into())
}

fn parts_of(data_type: &DataType) -> Vec<&DataType> {
    use DataType::*;
    match data_type {
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) => {
            vec![item.data_type()]
        }
        FixedSizeList(item, _) | Map(item, _) | RunEndEncoded(_, item) => vec![item.data_type()],
        Struct(fields) => fields.iter().map(|field| field.data_type()).collect(),
        Union(fields, _) => fields.iter().map(|(_, field)| field.data_type()).collect(),
        Dictionary(_, values) => vec![values],
        _ => Vec::new(),
    }
}

fn columns(plan: &LogicalPlan) -> Result<Terms> {
    check_types(plan.schema())?;
    let mut inputs = Terms::new();
    for input in plan.inputs() {
        columns(input)?.into_iter().for_each(|(name, terms)| record(&mut inputs, name, terms));
    }
    plan.apply_subplans(|subquery| check_expansion(subquery).map(|()| Continue))?;
    let schema = merge_schema(&plan.inputs());
    let LogicalPlan::Projection(projection) = plan else {
        plan.apply_exprs(|expr| terms(expr, &inputs, &schema).map(|_| Continue))?;
        return Ok(inputs);
    };
    let mut outputs = Terms::new();
    for (field, expr) in projection.schema.fields().iter().zip(&projection.expr) {
        record(&mut outputs, field.name().clone(), terms(expr, &inputs, &schema)?);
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

/// How often the optimiser writes out each `WHEN` of a `CASE`. One that gives a boolean may become
/// `a AND x OR b AND NOT a AND y OR NOT (a OR b) AND z`.
fn copies_of_conditions(case: &Case, schema: &DFSchema) -> u64 {
    let mut results = case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr);
    let is_boolean = results.any(|it| matches!(it.get_type(schema), Ok(DataType::Boolean)));
    if is_boolean { case.when_then_expr.len().min(2) as u64 + 1 } else { 1 }
}

fn terms(expr: &Expr, columns: &Terms, schema: &DFSchema) -> Result<u64> {
    if let Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }) = expr {
        check_type(field.data_type())?;
    }
    let copies = match expr {
        Expr::Column(column) => return Ok(columns.get(column.name()).copied().unwrap_or(1)),
        Expr::ScalarFunction(call) if call.name() == "coalesce" => 2,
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
    let (branches, repeats) = match expr {
        Expr::Case(case) => (&case.when_then_expr[..], copies_of_conditions(case, schema)),
        _ => (&[][..], 1),
    };
    let mut conditions = branches.iter().map(|(when, _)| &**when).peekable();
    let mut total = 1;
    expr.apply_children(|child| {
        let is_condition = conditions.next_if(|it| std::ptr::eq(*it, child)).is_some();
        total += terms(child, columns, schema)? * if is_condition { repeats } else { copies };
        Ok(Continue)
    })?;
    if total > MAX_TERMS {
        let why = "the statement's expressions are too large once they are written out in full";
        return Err(Error::invalid(why).into());
    }
    Ok(total)
}
