//! Bounds on a statement's text, checked before it is parsed.
//!
//! The parser limits its own recursion, but builds `1 + 1 + 1 + ...` and a chain of `UNION`s in a
//! loop. The tree is as deep as the chain is long, and merely dropping it can overflow the stack,
//! which ends the process.

use apiary_exec::error::{Error, Result};
use arrow::array::timezone::Tz;
use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

/// Planning takes some hundred times the memory of the text.
pub(super) const MAX_TEXT_BYTES: usize = 512 * 1024;

/// Enough for a thousand comparisons joined by `OR`.
const MAX_CHAIN_TOKENS: usize = 4096;

const MAX_ROW_VALUES: usize = 4096;

const MAX_SET_OPERATIONS: usize = 256;

const MAX_TYPE_BRACKETS: usize = 256;

pub(super) fn check_length(sql: &str) -> Result<()> {
    if sql.len() > MAX_TEXT_BYTES {
        return Err(Error::invalid(format!(
            "the statement is longer than {} KiB; send many rows to /v1/tables/NAME/rows instead",
            MAX_TEXT_BYTES / 1024
        )));
    }
    Ok(())
}

/// `arrow_cast` takes the name of a type as text, and recurses for each bracket in that. The text must be
/// written out, since in the arguments of a table function DataFusion would compute one of any length.
pub(super) fn check_named_type(expr: &Expr) -> Result<()> {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else {
        return Ok(());
    };
    let name = name.to_string().to_lowercase();
    let is_cast = name.contains("arrow_cast") || name.contains("arrow_try_cast");
    for argument in list.args.iter().skip(1).filter(|_| is_cast) {
        let text = match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) => written_text(it),
            _ => None,
        };
        let text = text.ok_or_else(|| {
            Error::invalid(format!("{name} requires its second argument to be a constant string"))
        })?;
        if text.matches('(').count() > MAX_TYPE_BRACKETS {
            return Err(Error::invalid("the type is nested too deeply"));
        }
        text.parse().map_or(Ok(()), |it| check_zones(&it))?;
    }
    Ok(())
}

/// DataFusion panics when it shows a value whose zone it does not know.
fn check_zones(data_type: &DataType) -> Result<()> {
    use DataType::{FixedSizeList, LargeList, LargeListView, List, ListView, Map, RunEndEncoded};
    match data_type {
        DataType::Timestamp(_, Some(zone)) if zone.parse::<Tz>().is_err() => {
            Err(Error::invalid(format!("there is no time zone {zone:?}")))
        }
        List(it)
        | LargeList(it)
        | ListView(it)
        | LargeListView(it)
        | FixedSizeList(it, _)
        | Map(it, _)
        | RunEndEncoded(_, it) => check_zones(it.data_type()),
        DataType::Dictionary(_, values) => check_zones(values),
        DataType::Struct(fields) => fields.iter().try_for_each(|it| check_zones(it.data_type())),
        DataType::Union(fields, _) => {
            fields.iter().try_for_each(|it| check_zones(it.1.data_type()))
        }
        _ => Ok(()),
    }
}

/// A row that is compared becomes a chain of as many conditions as it has values.
pub(super) fn check_row(expr: &Expr) -> Result<()> {
    let values = match expr {
        Expr::Tuple(values) => values.len(),
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
            if name.to_string().eq_ignore_ascii_case("row") =>
        {
            list.args.len()
        }
        _ => 0,
    };
    if values > MAX_ROW_VALUES {
        return Err(Error::invalid(format!("a row may have {MAX_ROW_VALUES} values")));
    }
    Ok(())
}

fn written_text(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(inner) => written_text(inner),
        Expr::Value(value) => value.clone().into_string(),
        _ => None,
    }
}

/// A comma-separated list within one pair of brackets.
#[derive(Default)]
struct List {
    /// The tokens of the current item, not counting those in inner brackets.
    tokens: usize,
    /// The depth of the current item's deepest inner brackets.
    inner: usize,
    /// The depth of the deepest item so far.
    deepest: usize,
    /// Whether it names a type such as `STRUCT<a INT, b INT>`, whose commas end no item.
    has_angles: bool,
}

/// An item of a list can be no deeper than its tokens and its deepest brackets together.
pub(super) fn check_depth(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut list, mut outer) = (List::default(), Vec::new());
    let mut set_operations = 0;
    let mut after_type = false;
    for TokenWithSpan { token, span } in tokens {
        match token {
            Token::LParen | Token::LBracket | Token::LBrace => {
                outer.push(std::mem::take(&mut list));
            }
            Token::RParen | Token::RBracket | Token::RBrace => {
                let closed = std::mem::replace(&mut list, outer.pop().unwrap_or_default());
                list.inner = list.inner.max(closed.deepest);
                list.tokens += 1;
            }
            Token::Comma if !list.has_angles => list = List { tokens: 0, inner: 0, ..list },
            // Each puts a step on top of the plan, and may have commas.
            Token::VerticalBarRightAngleBracket => {
                set_operations += 1;
                list.tokens += 1;
            }
            Token::Word(word) => {
                use Keyword::{EXCEPT, INTERSECT, MINUS, UNION};
                set_operations +=
                    usize::from(matches!(word.keyword, UNION | INTERSECT | EXCEPT | MINUS));
                list.tokens += 1;
            }
            _ => list.tokens += 1,
        }
        list.deepest = list.deepest.max(list.tokens + list.inner);
        list.has_angles |= after_type && *token == Token::Lt;
        after_type = matches!(token, Token::Word(word)
            if matches!(word.keyword, Keyword::STRUCT | Keyword::MAP));
        if list.deepest + outer.len() > MAX_CHAIN_TOKENS || set_operations > MAX_SET_OPERATIONS {
            return Err(Error::invalid("the statement is nested too deeply").at(span.start));
        }
    }
    Ok(())
}
