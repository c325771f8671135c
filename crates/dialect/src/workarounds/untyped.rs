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

use arrow::datatypes::DataType;
use arrow::datatypes::IntervalUnit::MonthDayNano;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::binary::type_union_coercion;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Projection, Union, cast, lit};
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, FunctionArg, FunctionArgExpr, FunctionArguments, Value,
};

use super::{coercion, literals, syntax};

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

/// Makes numbers of those columns of a `UNION` that have no type, if they meet numbers.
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

/// Casts the quoted cells in a column of `VALUES`, if the others are all written as one kind of date or
/// timestamp. The planner would refuse them before any rule could.
pub(super) fn as_times_in(values: &mut ast::Values) {
    use ast::DataType::{Date, Timestamp};
    for at in 0..values.rows.first().map_or(0, |row| row.content.len()) {
        let cells = values.rows.iter_mut().filter_map(|row| row.content.get_mut(at));
        let cells =
            cells.filter(|it| !matches!(it, ast::Expr::Value(it) if it.value == Value::Null));
        let (quoted, typed): (Vec<_>, Vec<_>) = cells.partition(|it| is_quoted(it));
        let mut types = typed.iter().map(|cell| match &**cell {
            ast::Expr::Cast { data_type, .. }
            | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => Some(data_type),
            _ => None,
        });
        if let Some(Some(to @ (Date | Timestamp(None, _)))) = types.next()
            && types.all(|it| it == Some(to))
        {
            quoted.into_iter().for_each(|it| *it = syntax::cast(it.clone(), to.clone()));
        }
    }
}

/// Makes a number of a `LIMIT` or an `OFFSET` that has no type.
pub(super) fn as_count(rows: &mut Expr) {
    if is_untyped(rows) {
        make_number(rows, &DataType::Int64);
    }
}

/// Gives text in quotes, or a parameter, the type that Postgres gives it in arithmetic with a time or an interval.
pub(super) fn beside_a_time(text: &mut Expr, op: &BinaryOperator, other: &Expr, schema: &DFSchema) {
    use BinaryOperator::{Divide, Minus, Multiply, Plus};
    use DataType::{Date32, Duration, Interval, Timestamp};
    let Some(Ok(other)) = is_untyped(text).then(|| other.get_type(schema)) else { return };
    let to = match (&other, op) {
        (Timestamp(..), Plus) | (Interval(_) | Duration(_), Plus | Minus) => Interval(MonthDayNano),
        (Timestamp(..) | Date32, Minus) => other,
        (Interval(_) | Duration(_), Multiply | Divide) => DataType::Float64,
        _ => return,
    };
    *text = cast(std::mem::take(text), to);
}

/// Takes the quotes from a number that is given where a function takes nothing else.
pub(super) fn unquote_arguments(call: &mut ast::Expr) {
    match call {
        ast::Expr::Substring { substring_from, substring_for, shorthand: true, .. } => {
            for count in substring_from.iter_mut().chain(substring_for) {
                unquote(count);
                // It would be taken for a pattern, which `substr` never has.
                if is_written_text(count) {
                    **count = syntax::cast((**count).clone(), ast::DataType::BigInt(None));
                }
            }
        }
        ast::Expr::Function(ast::Function {
            name, args: FunctionArguments::List(list), ..
        }) => {
            let numbers = match (&*name.to_string().to_lowercase(), list.args.len()) {
                ("sqrt" | "exp" | "ln" | "log" | "power" | "pow" | "width_bucket", _) => 0..4,
                ("ntile" | "percentile_cont" | "to_timestamp", 1) => 0..1,
                ("round" | "trunc" | "lag" | "lead" | "nth_value", _) => 1..2,
                ("left" | "right" | "repeat" | "lpad" | "rpad", _) => 1..2,
                ("split_part", _) => 2..3,
                _ => return,
            };
            for argument in list.args.iter_mut().take(numbers.end).skip(numbers.start) {
                if let FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) = argument {
                    unquote(argument);
                }
            }
        }
        _ => {}
    }
}

/// The planner takes the type of a `CASE` from its first result, and so would refuse the sum of one that
/// begins with a quoted number. That is put in a `coalesce` with the later results, which show it its type.
pub(super) fn show_type_of_case(case: &mut ast::Expr) {
    let ast::Expr::Case { conditions, else_result, .. } = case else { return };
    let results = conditions.iter_mut().map(|it| &mut it.result).chain(else_result.as_deref_mut());
    let mut results =
        results.filter(|it| !matches!(it, ast::Expr::Value(it) if it.value == Value::Null));
    let Some(first) = results.next().filter(|it| is_quoted(it)) else { return };
    let mut number = first.clone();
    unquote(&mut number);
    // Only these are short, and cannot fail. With any of them missing, the type could be too narrow.
    let is_plain = |it: &&mut ast::Expr| match it {
        ast::Expr::Value(it) => matches!(it.value, Value::Number(..)),
        other => matches!(other, ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_)),
    };
    let typed = Vec::from_iter(results.filter(|it| !is_quoted(it)));
    if !is_quoted(&number) && !typed.is_empty() && typed.iter().all(is_plain) {
        let all = [&*first].into_iter().chain(typed.iter().map(|it| &**it)).cloned().collect();
        *first = syntax::call("coalesce", all);
    }
}

fn is_quoted(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Value(it) if matches!(it.value, Value::SingleQuotedString(_)))
}

fn is_written_text(expr: &ast::Expr) -> bool {
    use ast::DataType::{Char, Character, CharacterVarying, Text, Varchar};
    match expr {
        ast::Expr::Nested(inner)
        | ast::Expr::Cast {
            expr: inner,
            data_type: Text | Varchar(_) | Char(_) | Character(_) | CharacterVarying(_),
            ..
        } => is_written_text(inner),
        ast::Expr::Value(it) => it.value.clone().into_string().is_some(),
        _ => false,
    }
}

fn unquote(argument: &mut ast::Expr) {
    match argument {
        ast::Expr::Nested(inner) => unquote(inner),
        ast::Expr::Value(quoted) => {
            let Value::SingleQuotedString(text) = &quoted.value else { return };
            let digits = text.strip_prefix('-').unwrap_or(text);
            if text.parse::<i64>().is_ok() || literals::is_plain_decimal(digits) {
                quoted.value = Value::Number(text.clone(), false);
            }
        }
        _ => {}
    }
}

pub(super) fn is_untyped(expr: &Expr) -> bool {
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
        other if other.is_numeric() => coercion::common_type(&[common.clone(), other.clone()])
            .or_else(|| type_union_coercion(&common, &other)),
        _ => None,
    });
    common.filter(DataType::is_numeric)
}

fn make_number(untyped: &mut Expr, to: &DataType) {
    // The decimal that it meets may have fewer digits, and must not round it.
    let text = untyped.as_literal().and_then(|it| it.try_as_str()?).unwrap_or_default().trim();
    *untyped = match (to.is_decimal(), text.parse::<i64>()) {
        (_, Ok(whole)) if to.is_integer() => lit(whole),
        (true, _) => cast(lit(text), literals::decimal_for(text).unwrap_or(DataType::Float64)),
        (false, _) => cast(lit(text), to.clone()),
    };
}
