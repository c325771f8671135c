//! Defaults that DataFusion 55 refuses: `DEFAULT` among the values of an `INSERT`, and one of `lag` or
//! `lead` that is not a constant.
//!
//! ```sql
//! SELECT lag(x, 1, -k) OVER (ORDER BY k) FROM (VALUES (1, NULL), (2, 5), (3, 6)) t(k, x) ORDER BY k
//! ----
//! -1
//! NULL
//! 5
//! ```

use std::ops::ControlFlow;

use apiary_exec::error::{Error, Result};
use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, SetExpr, Statement, Value,
};

use super::rows::{MOST_BYTES_COPIED, filled};
use crate::walk::visit_expressions;

pub(super) fn of_insert(statement: &mut Statement) {
    let Statement::Insert(insert) = statement else { return };
    let Some(SetExpr::Values(values)) = insert.source.as_mut().map(|it| &mut *it.body) else {
        return;
    };
    values.rows.iter_mut().flat_map(|row| &mut row.content).for_each(default_as_null);
}

/// No column has a default of its own, so it is NULL.
pub fn default_as_null(value: &mut Expr) {
    if let Expr::Identifier(word) = value
        && word.quote_style.is_none()
        && word.value.eq_ignore_ascii_case("default")
    {
        *value = Expr::value(Value::Null);
    }
}

/// A second call over the same window tells a row that is missing from one whose value is NULL.
pub(super) fn of_shift(expr: &mut Expr) -> Result<()> {
    let Expr::Function(call @ Function { over: Some(_), .. }) = &*expr else { return Ok(()) };
    let ("lag" | "lead", FunctionArguments::List(list)) =
        (&*call.name.to_string().to_lowercase(), &call.args)
    else {
        return Ok(());
    };
    let arguments = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) => Some(it),
        _ => None,
    });
    let Some([value, offset, default]) =
        arguments.collect::<Option<Vec<_>>>().and_then(|it| <[_; 3]>::try_from(it).ok())
    else {
        return Ok(());
    };
    if is_constant(default) {
        return Ok(());
    }
    if call.to_string().len() > MOST_BYTES_COPIED {
        return Err(Error::unsupported("this window is too long for a default that varies"));
    }
    let shifted = |value: Expr| {
        let (mut call, mut list) = (call.clone(), list.clone());
        let arguments = [value, offset.clone()].map(FunctionArgExpr::Expr);
        list.args = arguments.map(FunctionArg::Unnamed).into();
        call.args = FunctionArguments::List(list);
        Expr::Function(call)
    };
    // With IGNORE NULLS the second call would count other rows, and NULL can only mean a missing one.
    let treatments = call.null_treatment.iter().map(ToString::to_string);
    let mut treatments = treatments.chain(list.clauses.iter().map(ToString::to_string));
    let probe = match treatments.any(|it| it == "IGNORE NULLS") {
        true => value.clone(),
        false => Expr::value(Value::Number("1".to_owned(), false)),
    };
    let parts = [shifted(probe), shifted(value.clone()), default.clone()];
    *expr = filled("CASE WHEN $1 IS NOT NULL THEN $2 ELSE $3 END", &parts);
    Ok(())
}

fn is_constant(expr: &Expr) -> bool {
    let varying = visit_expressions(expr, |part| match part {
        Expr::Identifier(_)
        | Expr::CompoundIdentifier(_)
        | Expr::Subquery(_)
        | Expr::Function(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    varying.is_continue()
}
