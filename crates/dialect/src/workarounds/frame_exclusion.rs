//! `EXCLUDE` in a window's frame, which neither the parser nor DataFusion has.
//!
//! ```sql
//! SELECT sum(x) OVER (ORDER BY x ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW)
//! FROM (VALUES (1), (2), (4)) t(x) ORDER BY x
//! ----
//! 2
//! 5
//! 2
//! ```
//!
//! What is left of the frame is a part before the row and a part after it, and for `TIES` the row itself. Each is a
//! frame of its own, and their results are combined. Nothing is subtracted, so the row that is left out can be NaN.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::WindowFrameBound::{CurrentRow, Following, Preceding};
use datafusion::sql::sqlparser::ast::WindowFrameUnits::{Groups, Range, Rows};
use datafusion::sql::sqlparser::ast::{
    DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName,
    Value, WindowFrame, WindowFrameBound, WindowSpec, WindowType,
};
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::syntax::cast;
use crate::time_series::synonyms::written_out;
use crate::walk::visit_expressions;

/// The clause is [moved](super::tokens) behind the window's bracket as one of these words, which no text can spell.
pub(super) const CURRENT_ROW: &str = "EXCLUDE CURRENT ROW";
pub(super) const GROUP: &str = "EXCLUDE GROUP";
pub(super) const TIES: &str = "EXCLUDE TIES";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Excluded {
    CurrentRow,
    Group,
    Ties,
}

/// What is left out, if `token` is one of those words.
pub(super) fn excluded_by(token: &Token) -> Option<Excluded> {
    let Token::Word(word) = token else { return None };
    match (word.quote_style, &*word.value) {
        (None, CURRENT_ROW) => Some(Excluded::CurrentRow),
        (None, GROUP) => Some(Excluded::Group),
        (None, TIES) => Some(Excluded::Ties),
        _ => None,
    }
}

/// `call` over its frame without what is `excluded`.
pub(super) fn without(call: &Expr, excluded: Excluded) -> Result<Expr, ParserError> {
    let supported = "EXCLUDE CURRENT ROW takes a frame of ROWS, and EXCLUDE GROUP or TIES one of GROUPS, with plain \
        numbers as bounds; if the frame is left in several parts, the function is count, sum, avg, min or max";
    combined(call, excluded).ok_or_else(|| ParserError::ParserError(supported.to_owned()))
}

fn combined(call: &Expr, excluded: Excluded) -> Option<Expr> {
    let Expr::Function(call @ Function { over: Some(WindowType::WindowSpec(window)), .. }) = call
    else {
        return None;
    };
    let over = |call: &Function, frame: &WindowFrame| {
        let window = WindowSpec { window_frame: Some(frame.clone()), ..window.clone() };
        Expr::Function(Function { over: Some(WindowType::WindowSpec(window)), ..call.clone() })
    };
    let frames = parts(window.window_frame.as_ref()?, excluded)?;
    if frames.len() < 2 {
        return Some(over(call, frames.first()?));
    }
    // The call is copied, so one within it would be copied again at each level.
    let mut windows = 0;
    let _ = visit_expressions(&Expr::Function(call.clone()), |it| {
        windows += usize::from(matches!(it, Expr::Function(Function { over: Some(_), .. })));
        ControlFlow::<()>::Continue(())
    });
    let is_plain =
        matches!(&call.args, FunctionArguments::List(it) if it.duplicate_treatment.is_none());
    let all = |call: &Function, name: &str, how: &str| {
        let call = Function { name: ObjectName::from(vec![Ident::new(name)]), ..call.clone() };
        let mut results = frames.iter().map(|it| over(&call, it));
        let first = results.next()?;
        results.try_fold(first, |so_far, next| written_out(how, &[&so_far, &next]).ok())
    };
    let sum = |call| all(call, "sum", "coalesce($1 + $2, $1, $2)");
    let count = || all(call, "count", "($1 + $2)");
    match &*call.name.to_string().to_lowercase() {
        _ if windows > 1 || !is_plain => None,
        "count" => count(),
        "sum" => sum(call),
        "min" => all(call, "min", "least($1, $2)"),
        "max" => all(call, "max", "greatest($1, $2)"),
        "avg" => written_out("($1 / $2)", &[&sum(&of_doubles(call)?)?, &count()?]).ok(),
        _ => None,
    }
}

fn of_doubles(call: &Function) -> Option<Function> {
    let mut call = call.clone();
    let FunctionArguments::List(list) = &mut call.args else { return None };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(value))] = &mut list.args[..] else {
        return None;
    };
    *value = cast(value.clone(), DataType::DoublePrecision);
    Some(call)
}

/// The parts of `frame` that are left.
fn parts(frame: &WindowFrame, excluded: Excluded) -> Option<Vec<WindowFrame>> {
    let units = if excluded == Excluded::CurrentRow { Rows } else { Groups };
    let offset = |bound: &WindowFrameBound| {
        let (Preceding(count) | Following(count)) = bound else { return Some(0) };
        let count = match count.as_deref() {
            None => i64::MAX,
            Some(Expr::Value(it)) if let Value::Number(digits, _) = &it.value => {
                digits.parse().ok()?
            }
            Some(_) => return None,
        };
        Some(if matches!(bound, Preceding(_)) { -count } else { count })
    };
    let bound = |offset: i64| {
        let count = Box::new(Expr::value(Value::Number(offset.abs().to_string(), false)));
        (if offset < 0 { Preceding } else { Following })((offset.abs() < i64::MAX).then_some(count))
    };
    let part = |start, end| {
        (start <= end).then(|| WindowFrame {
            units,
            start_bound: bound(start),
            end_bound: Some(bound(end)),
        })
    };
    let (start, end) =
        (offset(&frame.start_bound)?, offset(frame.end_bound.as_ref().unwrap_or(&CurrentRow))?);
    let is_whole = (start, end) == (-i64::MAX, i64::MAX);
    // Without an offset, a range is made of whole groups.
    let is_of_groups = (frame.units, units) == (Range, Groups)
        && [start, end].iter().all(|it| [0, i64::MAX].contains(&it.abs()));
    let own_row = WindowFrame { units: Rows, start_bound: CurrentRow, end_bound: Some(CurrentRow) };
    let own_row = (excluded == Excluded::Ties && (start..=end).contains(&0)).then_some(own_row);
    let parts = [part(start, end.min(-1)), own_row, part(start.max(1), end)];
    (frame.units == units || is_whole || is_of_groups)
        .then(|| parts.into_iter().flatten().collect())
}
