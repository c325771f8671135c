//! A quotient of integers drops its fraction only where Postgres would drop it. DuckDB never does.
//!
//! ```sql
//! SELECT extract(minute FROM TIME '06:30') / 60, total / readings, 7 / 2
//! FROM (SELECT sum(n) AS total, count(*) AS readings FROM (VALUES (CAST(1 AS BIGINT)), (2)) AS t(n)) AS u
//! ----
//! 0.5 1.5 3
//! ```
//!
//! To Postgres a part of a time, a rounded number and a sum of `BIGINT`s are no integers. Here they keep
//! their integer types, which are quick and which clients expect, and are divided as doubles. A number in quotes,
//! or a parameter without a type, may have a fraction beside them.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::utils::base_type;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, TryCast, cast, lit,
};

use super::by_digits::{BEFORE_ROUNDING, before_cast};
use super::{bare_numeric, literals, operators};
use crate::number_kinds::{Inputs, Kind, outer_kinds};
use crate::rewrite;

/// Must be given the plan as it was written, with no casts but its own. The types of its columns are
/// left for [coercion](super::coercion) to work out again.
pub(super) fn keep_fractions(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let is_candidate = |it: &Expr| is_rounding(it) || quoted_fraction(it).is_some();
    let plan = amend_each(plan, is_candidate, |expr, inputs, schema| {
        let Transformed { data, transformed, .. } = unquoted(expr, inputs, schema);
        let rounded = rounded_by_digits(data, inputs, schema);
        Transformed::new_transformed(rounded.data, transformed || rounded.transformed)
    })?;
    // This comes last, since its casts make a quotient look like a double to Postgres too.
    plan.transform_data(|plan| amend_each(plan, is_quotient, in_doubles))
}

fn amend_each(
    plan: LogicalPlan,
    is_candidate: fn(&Expr) -> bool,
    amend: fn(Expr, &Inputs, &DFSchema) -> Transformed<Expr>,
) -> Result<Transformed<LogicalPlan>> {
    let outer = outer_kinds(&plan, is_candidate)?;
    plan.transform_up_with_subqueries(|node| {
        if !rewrite::has_candidate(&node, is_candidate)? {
            return Ok(Transformed::no(node));
        }
        let inputs = Inputs::of(&node, &outer);
        rewrite::expressions(node, is_candidate, |expr, schema| {
            expr.transform_up(|it| Ok(amend(it, &inputs, schema)))
        })
    })
}

fn is_quotient(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryExpr(BinaryExpr { op: Operator::Divide, .. }))
}

/// Without places, a quotient by itself needs no help, since a double holds a whole or a half exactly.
fn is_rounding(expr: &Expr) -> bool {
    let call = match expr {
        Expr::ScalarFunction(call) => call,
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
            let to = base_type(field.data_type());
            let is_to_places = to.is_decimal() && field.name() != bare_numeric::UNCHOSEN;
            return (to.is_integer() || is_to_places) && expr.as_literal().is_none();
        }
        _ => return false,
    };
    match (call.name(), &call.args[..]) {
        ("round" | "trunc", [_, places]) => rewrite::is_constant(places),
        ("round" | "trunc" | "floor" | "ceil", [Expr::BinaryExpr(it)]) => {
            it.op == Operator::Multiply
        }
        _ => false,
    }
}

/// `expr`, made exact if it rounds a double that in Postgres is a `numeric`.
fn rounded_by_digits(mut expr: Expr, inputs: &Inputs, schema: &DFSchema) -> Transformed<Expr> {
    if !is_rounding(&expr) {
        return Transformed::no(expr);
    }
    let item_type = |it: &Expr| it.get_type(schema).map_or(DataType::Null, |it| base_type(&it));
    // Until types are chosen, a double beside a decimal passes for a decimal.
    let may_be_a_double = |it: &Expr| {
        item_type(it).is_integer()
            || inputs.has_recursion()
            || it.exists(|part| Ok(item_type(part).is_floating())).unwrap_or(false)
    };
    match &mut expr {
        Expr::ScalarFunction(call)
            if matches!(inputs.kind(&call.args[0]), Kind::Exponent | Kind::Numeric)
                && may_be_a_double(&call.args[0]) =>
        {
            let places = call.args.get(1).cloned().unwrap_or(lit(0i64));
            call.args[0] = BEFORE_ROUNDING.call(vec![std::mem::take(&mut call.args[0]), places]);
        }
        Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })
            if inputs.kind(value) == Kind::Numeric && may_be_a_double(value) =>
        {
            **value = before_cast(std::mem::take(value), field.data_type());
        }
        _ => return Transformed::no(expr),
    }
    Transformed::yes(expr)
}

/// The digits of `value` and a decimal that holds them, if it is a number with a point in quotes.
fn quoted_fraction(value: &Expr) -> Option<(&str, DataType)> {
    let text = operators::without_guesses(value).as_literal()?.try_as_str()??.trim();
    text.parse::<f64>().ok().filter(|_| text.contains('.'))?;
    Some((text, literals::decimal_for(text).unwrap_or(DataType::Float64)))
}

/// Makes numbers of the quoted fractions among the operands of `expr`, if they would else take too narrow a type.
fn unquoted(mut expr: Expr, inputs: &Inputs, schema: &DFSchema) -> Transformed<Expr> {
    let operands: Vec<&mut Expr> = match &mut expr {
        Expr::BinaryExpr(it) if it.op != Operator::StringConcat => {
            vec![&mut it.left, &mut it.right]
        }
        Expr::Between(it) => vec![&mut it.expr, &mut it.low, &mut it.high],
        Expr::InList(it) => [&mut *it.expr].into_iter().chain(&mut it.list).collect(),
        Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "greatest" | "least") => {
            call.args.iter_mut().collect()
        }
        _ => Vec::new(),
    };
    let (quoted, others): (Vec<_>, Vec<_>) =
        operands.into_iter().partition(|it| quoted_fraction(it).is_some());
    let is_wider_in_postgres = |it: &&mut Expr| match it.get_type(schema) {
        Ok(DataType::Float32) => inputs.kind(it) == Kind::Double,
        here => {
            here.is_ok_and(|it| it.is_integer())
                && matches!(inputs.kind(it), Kind::Exponent | Kind::Numeric | Kind::Double)
        }
    };
    if quoted.is_empty() || !others.iter().any(is_wider_in_postgres) {
        return Transformed::no(expr);
    }
    for value in quoted {
        let (digits, to) = quoted_fraction(value).expect("it was found to be one");
        *value = cast(lit(digits), to);
    }
    Transformed::yes(expr)
}

fn in_doubles(mut expr: Expr, inputs: &Inputs, schema: &DFSchema) -> Transformed<Expr> {
    // A column of a `UNION` that begins with a NULL has no type yet.
    let is_whole = |it: &Expr| match it.get_type(schema) {
        Ok(DataType::Null) => inputs.kind(it) > Kind::Whole,
        other => other.is_ok_and(|it| it.is_integer()),
    };
    if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) = &mut expr
        && is_whole(left)
        && is_whole(right)
        && inputs.widest([&**left, &**right]) >= Kind::Exponent
    {
        for operand in [left, right] {
            **operand = cast(std::mem::take(operand), DataType::Float64);
        }
        return Transformed::yes(expr);
    }
    Transformed::no(expr)
}
