//! The functions that clients call and datafusion-pg-catalog lacks, or answers for another server.

use std::sync::Arc;

use apiary_dialect::session::{CATALOG, SCHEMA};
use arrow::array::{ArrayRef, AsArray, Int32Array, Int64Array, StringArray};
use arrow::compute::cast;
use arrow::datatypes::DataType::{Boolean, Int32, Int64, Utf8};
use arrow::datatypes::{Int32Type, Int64Type};
use datafusion::common::{Result, TableReference, exec_err, not_impl_err};
use datafusion::logical_expr::{
    ColumnarValue, ScalarUDF, Signature, SimpleScalarUDF, Volatility, create_udf,
};
use datafusion::prelude::SessionContext;
use datafusion::sql::sqlparser::keywords::RESERVED_FOR_COLUMN_ALIAS;

use super::activity::CANCEL;
use super::tables::{Database, Key, Relation};

/// Twice the longest name. Each call doubles the quotes in a name, and calls can be nested.
const MAX_QUOTED_BYTES: usize = 512;
/// Telegraf takes this lock to make a table or a column. Without it, one of two that race fails and tries again.
pub(super) const LOCK_OF_TELEGRAF: i64 = 5_705_450_890_675_909_945;
pub(super) const LOCK_FUNCTION: &str = "pg_advisory_xact_lock";
/// Each gives the bytes of a table's files, since there are no indexes.
const SIZES: [&str; 3] = ["pg_relation_size", "pg_table_size", "pg_total_relation_size"];

/// Whether `name` is that of a function which only an inspection has.
pub(super) fn is_only_here(name: &str, is_call: bool) -> bool {
    match name {
        "current_catalog" | "current_schema" | "current_user" | "session_user" => true,
        "current_database" | "current_schemas" | "current_setting" | "format_type"
        | "parse_ident" | "quote_ident" | "to_regclass" | "to_regtype" | "version" => is_call,
        _ => is_call && name.starts_with("pg_"),
    }
}

/// Whether `sql` may call one of the [functions](register_definitions) that need the tables, even if it reads no catalog.
pub(super) fn may_look_up_a_table(sql: &str) -> bool {
    let sql = sql.to_lowercase();
    ["regclass", "pg_get_"].iter().chain(&SIZES).any(|it| sql.contains(it))
}

pub(super) fn register(context: &SessionContext, database: Arc<Database>) {
    register_definitions(context, &database);
    let (settings, pid) = (database.connection.settings.clone(), database.connection.pid);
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
    let no_schema = |_: &[ColumnarValue]| Ok(ColumnarValue::Scalar(0.into()));
    context.register_udf(create_udf(
        "pg_my_temp_schema",
        vec![],
        Int32,
        Volatility::Stable,
        Arc::new(no_schema),
    ));
    let pid = Arc::new(move |_: &[ColumnarValue]| Ok(ColumnarValue::Scalar(pid.into())));
    context.register_udf(create_udf("pg_backend_pid", vec![], Int32, Volatility::Stable, pid));
    for name in [CANCEL, "pg_terminate_backend"] {
        let refuse = move |_: &[ColumnarValue]| {
            not_impl_err!(
                "to stop statements, make {CANCEL}(pid) a whole column of the outermost SELECT"
            )
        };
        let (any, refuse) = (Signature::variadic_any(Volatility::Volatile), Arc::new(refuse));
        context
            .register_udf(SimpleScalarUDF::new_with_signature(name, any, Boolean, refuse).into());
    }
    // Clients ask this of users' functions, and there are none.
    for name in ["pg_get_function_arguments", "pg_get_function_result"] {
        context.register_udf(constant(name, vec![Int32], String::new()));
    }
    let lock = |keys: &[ColumnarValue]| match keys[0]
        .to_array(1)?
        .as_primitive::<Int64Type>()
        .values()[..]
    {
        [LOCK_OF_TELEGRAF] => Ok(ColumnarValue::Scalar("".into())),
        _ => not_impl_err!("advisory locks are not supported"),
    };
    context.register_udf(create_udf(
        LOCK_FUNCTION,
        vec![Int64],
        Utf8,
        Volatility::Volatile,
        Arc::new(lock),
    ));
}

/// The functions that look a table or its key up.
fn register_definitions(context: &SessionContext, database: &Arc<Database>) {
    let known = Arc::clone(database);
    let to_regclass = move |arguments: &[ColumnarValue]| {
        let oid = |name: &str| name.parse().ok().or_else(|| Some(relation(&known, name)?.oid));
        let names = arguments[0].to_array(1)?;
        let oids = Int32Array::from_iter(names.as_string::<i32>().iter().map(|it| oid(it?)));
        Ok(ColumnarValue::Array(Arc::new(oids)))
    };
    context.register_udf(create_udf(
        "to_regclass",
        vec![Utf8],
        Int32,
        Volatility::Stable,
        Arc::new(to_regclass),
    ));
    let known = Arc::clone(database);
    context.register_udf(of_text("regclassout", move |oid| {
        let name = relation(&known, oid).map(Relation::name);
        Ok(Some(name.or(key(&known, oid).map(|it| &*it.name)).map_or(oid.to_owned(), quoted)))
    }));
    for name in SIZES {
        let known = Arc::clone(database);
        let size = move |arguments: &[ColumnarValue]| {
            let tables = cast(&arguments[0].to_array(1)?, &Utf8)?;
            let size = |name| match relation(&known, name) {
                Some(found) => i64::try_from(found.table.size_bytes).ok(),
                None => key(&known, name).map(|_| 0),
            };
            let sizes = tables.as_string::<i32>().iter().map(|it| size(it?));
            Ok(ColumnarValue::Array(Arc::new(Int64Array::from_iter(sizes))))
        };
        let signature = Signature::any(1, Volatility::Stable);
        let function = SimpleScalarUDF::new_with_signature(name, signature, Int64, Arc::new(size));
        context.register_udf(function.into());
    }
    context.register_udf(of_key("pg_get_constraintdef", database, |table, _| {
        Some(format!("PRIMARY KEY ({})", table.key_columns().join(", ")))
    }));
    context.register_udf(of_key("pg_get_indexdef", database, |table, column| {
        let (name, columns) = (table.name(), table.key_columns());
        match usize::try_from(column).ok()?.checked_sub(1) {
            Some(at) => columns.get(at).cloned(),
            None => Some(format!(
                "CREATE UNIQUE INDEX {name}_pkey ON {SCHEMA}.{name} USING btree ({})",
                columns.join(", ")
            )),
        }
    }));
}

/// The one with this name, or with this oid in digits.
fn relation<'a>(database: &'a Database, name: &str) -> Option<&'a Relation> {
    let (table, oid) = (TableReference::from(name).resolve(CATALOG, SCHEMA), name.parse().ok());
    let is_named = |it: &Relation| *table.schema == *SCHEMA && *it.name() == *table.table;
    database.relations.iter().find(|it| Some(it.oid) == oid || is_named(it))
}

/// The one with this oid in digits.
fn key<'a>(database: &'a Database, oid: &str) -> Option<&'a Key> {
    let oid = oid.parse().ok();
    database.relations.iter().filter_map(|it| it.key.as_ref()).find(|it| Some(it.oid) == oid)
}

/// A function of a key's oid, and of a number that is 0 unless it is given.
fn of_key(
    name: &str,
    database: &Arc<Database>,
    describe: fn(&Relation, i32) -> Option<String>,
) -> ScalarUDF {
    let database = Arc::clone(database);
    let for_each = move |arguments: &[ColumnarValue]| {
        let arguments = ColumnarValue::values_to_arrays(arguments)?;
        let numbers =
            |it: &ArrayRef| cast(it, &Int32).map(|it| it.as_primitive::<Int32Type>().clone());
        let (oids, second) = (numbers(&arguments[0])?, arguments.get(1).map(numbers).transpose()?);
        let of_row = |(row, oid): (usize, Option<i32>)| {
            let has_it = |it: &&Relation| it.key.as_ref().is_some_and(|key| Some(key.oid) == oid);
            describe(
                database.relations.iter().find(has_it)?,
                second.as_ref().map_or(0, |it| it.value(row)),
            )
        };
        Ok(ColumnarValue::Array(Arc::new(StringArray::from_iter(
            oids.iter().enumerate().map(of_row),
        ))))
    };
    let signature = Signature::variadic_any(Volatility::Stable);
    SimpleScalarUDF::new_with_signature(name, signature, Utf8, Arc::new(for_each)).into()
}

fn quote_ident(name: &str) -> Result<Option<String>> {
    match name.len() {
        MAX_QUOTED_BYTES.. => exec_err!("quote_ident takes only names"),
        _ => Ok(Some(quoted(name))),
    }
}

/// `name`, in quotes if it needs them.
pub(super) fn quoted(name: &str) -> String {
    let is_plain = name.starts_with(|c: char| c.is_ascii_lowercase() || c == '_')
        && name.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '_'));
    let is_reserved =
        RESERVED_FOR_COLUMN_ALIAS.iter().any(|it| it.to_string().eq_ignore_ascii_case(name));
    match is_plain && !is_reserved {
        true => name.to_owned(),
        false => format!("\"{}\"", name.replace('"', "\"\"")),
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
