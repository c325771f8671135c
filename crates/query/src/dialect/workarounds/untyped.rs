//! Text in quotes that meets a number is a number. So is a parameter that was sent without a type.
//!
//! ```sql
//! SELECT max(CASE WHEN v > 0 THEN v ELSE '0' END) FROM (VALUES (9), (10), (100)) AS t(v)
//! ----
//! 100
//! ```
//!
//! ```sql
//! SELECT max(v) FROM (SELECT 100 AS v UNION ALL SELECT '20')
//! ----
//! 100
//! ```
//!
//! To Postgres and DuckDB such text has no type until it meets something. DataFusion makes text of
//! the numbers instead, and 9 is then the greatest.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::binary::type_union_coercion;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Projection, Union, cast, lit};

use super::literals;

/// Makes numbers of those `operands` that have no type, if the others are numbers.
pub(super) fn as_numbers(operands: &mut [&mut Expr], schema: &DFSchema) -> bool {
    if !operands.iter().any(|it| is_untyped(it)) {
        return false;
    }
    let typed = operands.iter().filter(|it| !is_untyped(it));
    let Some(to) = common_number(typed.map(|it| it.get_type(schema).ok())) else { return false };
    operands.iter_mut().filter(|it| is_untyped(it)).for_each(|it| make_number(it, &to));
    true
}

/// The same for each column of a `UNION`.
pub(super) fn as_numbers_in(union: &mut Union) -> Result<bool> {
    let mut has_changed = false;
    for at in 0..union.schema.fields().len() {
        let is_open = |input: &LogicalPlan| matches!(input, LogicalPlan::Projection(select) if select.expr.get(at).is_some_and(is_untyped));
        let typed = union.inputs.iter().filter(|it| !is_open(it));
        let types = typed.map(|it| Some(it.schema().fields().get(at)?.data_type().clone()));
        let Some(to) = common_number(types) else { continue };
        for input in union.inputs.iter_mut().filter(|it| is_open(it)) {
            let LogicalPlan::Projection(select) = &**input else { continue };
            let mut values = select.expr.clone();
            let mut number = values[at].clone().unalias_nested().data;
            make_number(&mut number, &to);
            values[at] = number.alias(select.schema.field(at).name());
            let select = Projection::try_new(values, Arc::clone(&select.input))?;
            (*input, has_changed) = (Arc::new(LogicalPlan::Projection(select)), true);
        }
    }
    Ok(has_changed)
}

/// The same for a `LIMIT` or an `OFFSET`.
pub(super) fn as_count(rows: &mut Expr) {
    if is_untyped(rows) {
        make_number(rows, &DataType::Int64);
    }
}

fn is_untyped(expr: &Expr) -> bool {
    match expr {
        Expr::Literal(ScalarValue::Utf8(Some(_)), _) => true,
        Expr::Placeholder(open) => open.field.as_ref().is_none_or(|it| it.data_type().is_null()),
        Expr::Alias(alias) => is_untyped(&alias.expr),
        _ => false,
    }
}

fn common_number(mut types: impl Iterator<Item = Option<DataType>>) -> Option<DataType> {
    let common = types.try_fold(DataType::Null, |common, other| match other? {
        DataType::Null => Some(common),
        other if other.is_numeric() => type_union_coercion(&common, &other),
        _ => None,
    });
    common.filter(DataType::is_numeric)
}

fn make_number(untyped: &mut Expr, to: &DataType) {
    if let Expr::Placeholder(open) = untyped {
        open.field = Some(Field::new("", to.clone(), true).into());
        return;
    }
    // The decimal that it meets may have fewer digits, and must not round it.
    let text = untyped.as_literal().and_then(|it| it.try_as_str()?).unwrap_or_default().trim();
    *untyped = match (to.is_decimal(), text.parse::<i64>()) {
        (_, Ok(whole)) if to.is_integer() => lit(whole),
        (true, _) => cast(lit(text), literals::decimal_for(text).unwrap_or(DataType::Float64)),
        (false, _) => cast(lit(text), to.clone()),
    };
}
