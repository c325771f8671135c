//! Respells the syntax that DataFusion would plan wrongly, and for which its planner has no hook.
//!
//! ```sql
//! SELECT INTERVAL '1 day 02:03:04' = INTERVAL '93784 seconds'
//! ----
//! true
//! ```
//!
//! ```sql
//! SELECT 1234567890123456789012345678901234567890 + 1
//! ----
//! error
//! ```
//!
//! ```sql
//! SELECT value FROM generate_series(3, CAST(2.75 AS BIGINT))
//! ----
//! 3
//! ```
//!
//! ```sql
//! SELECT -INTERVAL '1 day 1 hour' = INTERVAL '-25 hours', -INTERVAL '1 day 1 hour' < INTERVAL '-1 day'
//! ----
//! true true
//! ```
//!
//! Most of it becomes a call of one of our [functions](crate::functions).

use std::ops::ControlFlow;

use apiary_exec::error::{Error, Result};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, DateTimeField, Expr, Function, FunctionArg,
    FunctionArgExpr, FunctionArgumentList, FunctionArguments, Ident, Interval, ObjectName,
    TableFactor, TypedString, UnaryOperator, Value, VisitorMut,
};

use super::query_syntax::arrays;
use super::{literals, untyped};
use crate::text::parse;
use crate::time_series;
use crate::walk::VisitMut;

/// To be applied once to each statement, before it is planned.
pub fn respell(tree: &mut Tree) -> Result<()> {
    match tree {
        Tree::Explain(explain) => respell(&mut explain.statement),
        Tree::Statement(statement) => {
            statement.visit(&mut Respell::default()).break_value().map_or(Ok(()), Err)?;
            arrays::as_calls(statement);
            Ok(())
        }
        _ => Ok(()),
    }
}

pub(super) fn respell_expression(expr: &mut Expr) -> Result<()> {
    expr.visit(&mut Respell::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Respell {
    /// How many table functions enclose the place being visited.
    table_functions: usize,
}

impl VisitorMut for Respell {
    type Break = Error;

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.table_functions += usize::from(is_call(factor));
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.table_functions -= usize::from(is_call(factor));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        untyped::unquote_arguments(expr);
        untyped::show_type_of_case(expr);
        amend_literals(expr);
        check_digits(expr)
            .and_then(|()| time_series::respell(expr))
            .map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let written = std::mem::replace(expr, Expr::value(Value::Null));
        match self.respelled(written) {
            Ok(respelled) => *expr = respelled,
            Err(error) => return ControlFlow::Break(error),
        }
        ControlFlow::Continue(())
    }
}

fn is_call(factor: &TableFactor) -> bool {
    matches!(factor, TableFactor::Table { args: Some(_), .. } | TableFactor::Function { .. })
}

impl Respell {
    fn respelled(&self, expr: Expr) -> Result<Expr> {
        Ok(match expr {
            Expr::AtTimeZone { timestamp, time_zone } => {
                call("timezone", vec![*time_zone, *timestamp])
            }
            Expr::SimilarTo { escape_char: Some(_), .. } => {
                return Err(Error::unsupported("SIMILAR TO takes no ESCAPE; use a backslash"));
            }
            Expr::SimilarTo { negated, expr: left, pattern, .. } => {
                let op = if negated {
                    BinaryOperator::PGRegexNotMatch
                } else {
                    BinaryOperator::PGRegexMatch
                };
                Expr::BinaryOp {
                    left,
                    op,
                    right: Box::new(call("similar_to_escape", vec![*pattern])),
                }
            }
            Expr::AnyOp { left, compare_op, right, .. } if is_array(&right) => {
                any(left, &compare_op, *right)
            }
            Expr::AllOp { left, compare_op, right } if is_array(&right) => {
                let fails = any(left, &opposite(&compare_op)?, *right);
                Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(fails) }
            }
            Expr::BinaryOp { left, op: BinaryOperator::HashArrow, right } => {
                call("json_extract_path", with_path(*left, *right)?)
            }
            Expr::BinaryOp { left, op: BinaryOperator::HashLongArrow, right } => {
                call("json_extract_path_text", with_path(*left, *right)?)
            }
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type: DataType::JSON | DataType::JSONB,
                ..
            } => call("json_extract_path", vec![*expr]),
            Expr::Interval(interval) => Expr::Interval(in_plain_words(interval)?),
            Expr::Cast { ref data_type, .. }
            | Expr::TypedString(TypedString { ref data_type, .. }) => {
                let data_type = data_type.clone();
                let specimen = || cast(Expr::value(Value::Null), data_type.clone());
                let cast_like = |value| call("cast_like", vec![value, specimen()]);
                let converted = match expr {
                    // These are evaluated while they are planned, before any rule could amend a cast.
                    Expr::Cast {
                        kind: CastKind::Cast | CastKind::DoubleColon,
                        expr,
                        format: None,
                        array: false,
                        ..
                    } if self.table_functions > 0 => cast_like(*expr),
                    Expr::TypedString(typed) if self.table_functions > 0 => {
                        cast_like(Expr::Value(typed.value))
                    }
                    expr => expr,
                };
                match data_type {
                    DataType::Timestamp(Some(digits @ ..6), _) => call(
                        "round_time",
                        vec![converted, Expr::value(Value::Number(digits.to_string(), false))],
                    ),
                    _ => converted,
                }
            }
            other => other,
        })
    }
}

/// `document`, and each step of a path into it that is written as `'{a,0}'` or `ARRAY['a', '0']`.
fn with_path(document: Expr, path: Expr) -> Result<Vec<Expr>> {
    let step = |it: Option<String>| it.map_or(Expr::value(Value::Null), text);
    let steps = match path {
        Expr::Array(array) => Some(array.elem),
        Expr::Value(it) => {
            it.into_string().and_then(|it| Some(parse::list(&it)?.into_iter().map(step).collect()))
        }
        _ => None,
    };
    let unwritten =
        || Error::unsupported("#> and #>> take a path that is written out, such as '{rx,0}'");
    Ok([document].into_iter().chain(steps.ok_or_else(unwritten)?).collect())
}

/// What a literal means can depend on how it was written, which its value no longer shows.
fn amend_literals(expr: &mut Expr) {
    match expr {
        Expr::Cast { expr, data_type: DataType::Bytea, .. } => {
            if let Expr::Value(value) = &mut **expr
                && let Value::SingleQuotedString(text) = &value.value
                && let Some(hex) = text.strip_prefix("\\x")
            {
                value.value = Value::HexStringLiteral(hex.to_owned());
            }
        }
        // DataFusion would put the sign into the text, where it belongs only to the first part.
        Expr::UnaryOp { op: UnaryOperator::Minus, expr: span }
            if matches!(**span, Expr::Interval(_)) =>
        {
            **span = Expr::Nested(span.clone());
        }
        // This one is a BIGINT only with its sign.
        Expr::UnaryOp { op: UnaryOperator::Minus, expr: unsigned }
            if number(unsigned) == Some("9223372036854775808") =>
        {
            *expr = Expr::value(Value::Number(i64::MIN.to_string(), false));
        }
        _ => {}
    }
}

/// Arithmetic on whole numbers is exact, which that on the nearest `DOUBLE` would not be.
fn check_digits(expr: &Expr) -> Result<()> {
    use BinaryOperator::{Minus, Modulo, Multiply, Plus};
    let Expr::BinaryOp { left, op: Plus | Minus | Multiply | Modulo, right } = expr else {
        return Ok(());
    };
    for mut operand in [left, right] {
        while let Expr::UnaryOp { expr, .. } | Expr::Nested(expr) = &**operand {
            operand = expr;
        }
        if number(operand).is_some_and(literals::is_beyond_a_decimal) {
            return Err(Error::unsupported(format!(
                "{operand} has too many digits to be exact; for a DOUBLE, end it in e0"
            )));
        }
    }
    Ok(())
}

fn number(expr: &Expr) -> Option<&str> {
    let Expr::Value(value) = expr else { return None };
    let Value::Number(digits, _) = &value.value else { return None };
    Some(digits)
}

/// Arrow's parser reads no more than numbers with units, and keeps a fraction that the peers drop.
fn in_plain_words(mut interval: Interval) -> Result<Interval> {
    let Expr::Value(value) = &mut *interval.value else { return Ok(interval) };
    let (Value::SingleQuotedString(written) | Value::Number(written, _)) = &value.value else {
        return Ok(interval);
    };
    match &interval.leading_field {
        Some(DateTimeField::Second | DateTimeField::Seconds) => {}
        Some(unit) if written.contains('.') => {
            return Err(Error::invalid(format!(
                "for a fraction, write INTERVAL '{written} {unit}'"
            )));
        }
        Some(_) => {}
        None => {
            if let Some(it) = parse::interval(written) {
                let parts = [
                    (it.months.into(), "months"),
                    (it.days.into(), "days"),
                    (it.nanoseconds, "nanoseconds"),
                ];
                let parts = parts.iter().filter(|(amount, _)| *amount != 0);
                let words: Vec<_> =
                    parts.map(|(amount, unit)| format!("{amount} {unit}")).collect();
                let words = if words.is_empty() { "0 days".to_owned() } else { words.join(" ") };
                value.value = Value::SingleQuotedString(words);
            }
        }
    }
    Ok(interval)
}

/// A placeholder is left for DataFusion to find its type.
fn is_array(expr: &Expr) -> bool {
    let is_placeholder =
        matches!(expr, Expr::Value(it) if matches!(it.value, Value::Placeholder(_)));
    !is_placeholder && !matches!(expr, Expr::Subquery(_))
}

fn any(value: Box<Expr>, comparison: &BinaryOperator, array: Expr) -> Expr {
    match (comparison, array) {
        // By a list, files can be pruned.
        (BinaryOperator::Eq, Expr::Array(array)) if arrays::is_as_a_list(&array.elem) => {
            Expr::InList { expr: value, list: array.elem, negated: false }
        }
        (_, array) => call(
            "compare_any",
            vec![*value, text(comparison.to_string().replace("<>", "!=")), array],
        ),
    }
}

pub(super) fn opposite(comparison: &BinaryOperator) -> Result<BinaryOperator> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let pairs = [(Eq, NotEq), (NotEq, Eq), (Lt, GtEq), (GtEq, Lt), (Gt, LtEq), (LtEq, Gt)];
    let pair = pairs.into_iter().find(|(it, _)| it == comparison);
    Ok(pair.ok_or_else(|| Error::unsupported(format!("{comparison} ALL is not supported")))?.1)
}

fn text(text: String) -> Expr {
    Expr::value(Value::SingleQuotedString(text))
}

pub fn cast(expr: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(expr), data_type, array: false, format: None }
}

pub(super) fn call(name: &str, arguments: Vec<Expr>) -> Expr {
    let args =
        arguments.into_iter().map(|it| FunctionArg::Unnamed(FunctionArgExpr::Expr(it))).collect();
    Expr::Function(Function {
        name: ObjectName::from(vec![Ident::new(name)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args,
            clauses: Vec::new(),
        }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}
