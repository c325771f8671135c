//! Other systems' ways of writing a call: arguments by name, `aggregate -> accessor()`, and `a // b`.

use apiary_exec::error::{Error, Result};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, TimezoneInfo, Value,
};

use super::{synonyms, two_step};

/// The parameters of each function that has optional ones. Those that a call leaves out are NULL, or 0.
const PARAMETERS: [(&str, &[&str]); 4] = [
    ("make_interval", &["years", "months", "weeks", "days", "hours", "mins", "secs"]),
    ("time_bucket", &["bucket_width", "ts", "timezone", "origin", "offset"]),
    ("time_bucket_gapfill", &["bucket_width", "ts", "timezone", "start", "finish"]),
    ("locf", &["value", "prev", "treat_null_as_missing"]),
];

/// Makes `expr` a plain call, if it is written in one of those ways or is a [synonym](synonyms).
pub fn respell(expr: &mut Expr) -> Result<()> {
    if let Expr::BinaryOp { left, op: BinaryOperator::Arrow, right } = expr
        && let Expr::Function(accessor) = &mut **right
        && two_step::is_accessor(&name_of(accessor))
        && let FunctionArguments::List(list) = &mut accessor.args
    {
        let aggregate = std::mem::replace(&mut **left, Expr::value(Value::Null));
        list.args.insert(0, FunctionArg::Unnamed(FunctionArgExpr::Expr(aggregate)));
        *expr = std::mem::replace(&mut **right, Expr::value(Value::Null));
    }
    match expr {
        Expr::Function(call) => put_in_order(call)?,
        // Here too a quotient of integers is an integer.
        Expr::BinaryOp { op: op @ BinaryOperator::DuckIntegerDivide, .. } => {
            *op = BinaryOperator::Divide
        }
        _ => {}
    }
    if let Some(meaning) = synonyms::meaning(expr)? {
        *expr = meaning;
    }
    Ok(())
}

fn name_of(call: &Function) -> String {
    call.name.to_string().to_lowercase()
}

fn put_in_order(call: &mut Function) -> Result<()> {
    let function = name_of(call);
    let Some((_, parameters)) = PARAMETERS.iter().find(|(name, _)| *name == function) else {
        return Ok(());
    };
    let FunctionArguments::List(list) = &mut call.args else { return Ok(()) };
    let is_named = |it: &FunctionArg| matches!(it, FunctionArg::Named { .. });
    let (unnamed, default) = match (list.args.iter().position(is_named), &*function) {
        (unnamed, "make_interval") => {
            (unnamed.unwrap_or(list.args.len()), Value::Number("0".to_owned(), false))
        }
        (Some(unnamed), _) => (unnamed, Value::Null),
        (None, _) => return Ok(()),
    };
    let mut ordered: Vec<_> = list.args.drain(..unnamed).map(Some).collect();
    ordered.resize(parameters.len().max(unnamed), None);
    for argument in list.args.drain(..) {
        let FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. } = argument else {
            return Err(Error::invalid(format!("{function} takes its named arguments last")));
        };
        let place = parameters.iter().position(|it| name.value.eq_ignore_ascii_case(it));
        let Some(place) = place.filter(|&place| ordered[place].is_none()) else {
            let all = parameters.join(", ");
            return Err(
                Error::invalid(format!("{function} takes {all}, each once")).at(name.span.start)
            );
        };
        // `time_bucket` tells its arguments apart by their types.
        let typed = |data_type| Expr::Cast {
            kind: CastKind::Cast,
            expr: Box::new(value.clone()),
            data_type,
            array: false,
            format: None,
        };
        let value = match (parameters[place], &value) {
            ("origin", Expr::Value(_)) => typed(DataType::Timestamp(None, TimezoneInfo::None)),
            ("offset", Expr::Value(_)) => {
                typed(DataType::Interval { fields: None, precision: None })
            }
            _ => value,
        };
        ordered[place] = Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(value)));
    }
    let default = FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::value(default)));
    list.args = match &*function {
        "time_bucket" => ordered.into_iter().flatten().collect(),
        _ => ordered.into_iter().map(|it| it.unwrap_or_else(|| default.clone())).collect(),
    };
    Ok(())
}
