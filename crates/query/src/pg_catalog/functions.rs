//! The functions that clients call and datafusion-pg-catalog lacks, or answers for another server.

use std::sync::Arc;

use apiary_dialect::session::CATALOG;
use arrow::array::{AsArray, StringArray};
use arrow::datatypes::DataType::{Int32, Utf8};
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use datafusion::prelude::SessionContext;
use datafusion::sql::sqlparser::keywords::RESERVED_FOR_COLUMN_ALIAS;

use super::Inspection;

/// Twice the longest name. Each call doubles the quotes in a name, and calls can be nested.
const MAX_QUOTED_BYTES: usize = 512;

/// Whether `name` is that of a function which only an inspection has.
pub(super) fn is_only_here(name: &str, is_call: bool) -> bool {
    match name {
        "current_schema" | "current_user" | "session_user" => true,
        "current_database" | "current_schemas" | "current_setting" | "format_type"
        | "parse_ident" | "quote_ident" | "to_regtype" | "version" => is_call,
        _ => is_call && name.starts_with("pg_"),
    }
}

pub(super) fn register(context: &SessionContext, Inspection { settings }: Inspection) {
    let version = format!(
        "PostgreSQL {} (Apiary {})",
        settings.get("server_version").map_or("", String::as_str),
        env!("CARGO_PKG_VERSION")
    );
    let constant = |name, arguments, text: String| {
        let answer = move |_: &[ColumnarValue]| Ok(ColumnarValue::Scalar(text.as_str().into()));
        create_udf(name, arguments, Utf8, Volatility::Stable, Arc::new(answer))
    };
    context.register_udf(constant("version", vec![], version));
    context.register_udf(constant("session_user", vec![], CATALOG.to_owned()));
    context.register_udf(constant("pg_get_userbyid", vec![Int32], CATALOG.to_owned()));
    context.register_udf(of_text("current_setting", move |name| {
        match settings.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)) {
            Some((_, value)) => Ok(Some(value.clone())),
            None => exec_err!("there is no setting {name:?}"),
        }
    }));
    // Drivers look for the types of extensions with this, and there are none.
    context.register_udf(of_text("to_regtype", |_| Ok(None)));
    context.register_udf(of_text("quote_ident", quote_ident));
}

fn quote_ident(name: &str) -> Result<Option<String>> {
    let is_plain = name.starts_with(|c: char| c.is_ascii_lowercase() || c == '_')
        && name.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '_'));
    let is_reserved =
        RESERVED_FOR_COLUMN_ALIAS.iter().any(|it| it.to_string().eq_ignore_ascii_case(name));
    match name.len() {
        MAX_QUOTED_BYTES.. => exec_err!("quote_ident takes only names"),
        _ if is_plain && !is_reserved => Ok(Some(name.to_owned())),
        _ => Ok(Some(format!("\"{}\"", name.replace('"', "\"\"")))),
    }
}

fn of_text(
    name: &str,
    function: impl Fn(&str) -> Result<Option<String>> + Send + Sync + 'static,
) -> ScalarUDF {
    let for_each = move |arguments: &[ColumnarValue]| {
        let texts = arguments[0].to_array(1)?;
        let answers = texts.as_string::<i32>().iter().map(|it| it.map_or(Ok(None), &function));
        Ok(ColumnarValue::Array(Arc::new(answers.collect::<Result<StringArray>>()?)))
    };
    create_udf(name, vec![Utf8], Utf8, Volatility::Stable, Arc::new(for_each))
}
