//! Queries as the trees of DuckDB's own parser, which it gives and takes as JSON.
//!
//! A *block* is one `SELECT`, without the subqueries of its `FROM` and its `WITH`.

use anyhow::{Result, ensure};
use arrow::array::AsArray;
use serde_json::{Value, json};

use super::{TABLES, Table};
use crate::bench::sql_server::SqlServer;

/// The parts of a block that can have expressions.
pub(super) const CLAUSES: [&str; 7] = [
    "select_list",
    "from_table",
    "where_clause",
    "group_expressions",
    "having",
    "qualify",
    "modifiers",
];

pub(super) async fn parse(duckdb: &SqlServer, sql: &str) -> Result<Value> {
    let mut parsed: Value = serde_json::from_str(&call(duckdb, "json_serialize_sql", sql).await?)?;
    ensure!(parsed["error"] == false, "DuckDB cannot parse it: {}", parsed["error_message"]);
    let mut tree = parsed["statements"][0]["node"].take();
    // The parser takes the `r.ts` of `r.ts.local_time()` for a catalog and a schema.
    edit(&mut tree, &mut |node| {
        if node["class"] == "FUNCTION" && node["schema"] == "ts" {
            let names = [text(&node["catalog"]), "ts"].into_iter().filter(|it| !it.is_empty());
            node["children"] = json!([column(&Vec::from_iter(names))]);
            (node["catalog"], node["schema"]) = (json!(""), json!(""));
        }
        true
    });
    Ok(tree)
}

pub(super) async fn print(duckdb: &SqlServer, tree: &Value) -> Result<String> {
    let whole = json!({ "error": false, "statements": [{ "node": tree }] });
    call(duckdb, "json_deserialize_sql", &whole.to_string()).await
}

async fn call(duckdb: &SqlServer, function: &str, argument: &str) -> Result<String> {
    let sql = format!("SELECT {function}('{}')::VARCHAR", argument.replace('\'', "''"));
    Ok(duckdb.run(&sql).await?.column(0).as_string::<i32>().value(0).to_owned())
}

pub(super) fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

pub(super) fn items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

pub(super) fn column(names: &[&str]) -> Value {
    json!({ "class": "COLUMN_REF", "type": "COLUMN_REF", "column_names": names })
}

/// The conjunction of `terms`.
pub(super) fn all_of<'a>(terms: impl IntoIterator<Item = &'a Value>) -> Value {
    let value = json!({ "type": { "id": "BOOLEAN" }, "is_null": false, "value": true });
    let truth = json!({ "class": "CONSTANT", "type": "VALUE_CONSTANT", "value": value });
    let terms = Vec::from_iter([truth].into_iter().chain(terms.into_iter().cloned()));
    json!({ "class": "CONJUNCTION", "type": "CONJUNCTION_AND", "children": terms })
}

/// The terms of a conjunction.
pub(super) fn terms(condition: &Value) -> Vec<&Value> {
    match condition["type"] == "CONJUNCTION_AND" {
        true => items(&condition["children"]).iter().flat_map(terms).collect(),
        false => Vec::from_iter(condition.is_object().then_some(condition)),
    }
}

/// Visits the nodes of `tree` from the top, and goes below those for which `visit` says so.
pub(super) fn walk<'a>(tree: &'a Value, visit: &mut impl FnMut(&'a Value) -> bool) {
    match tree {
        Value::Array(items) => items.iter().for_each(|it| walk(it, visit)),
        Value::Object(parts) if visit(tree) => parts.values().for_each(|it| walk(it, visit)),
        _ => {}
    }
}

/// [`walk`] for a visitor that changes the nodes.
pub(super) fn edit(tree: &mut Value, visit: &mut impl FnMut(&mut Value) -> bool) {
    if tree.is_object() && !visit(tree) {
        return;
    }
    match tree {
        Value::Array(items) => items.iter_mut().for_each(|it| edit(it, visit)),
        Value::Object(parts) => parts.values_mut().for_each(|it| edit(it, visit)),
        _ => {}
    }
}

/// The nodes of `tree`, at any depth, that pass `test`.
pub(super) fn find(tree: &Value, test: impl Fn(&Value) -> bool) -> Vec<&Value> {
    let mut found = Vec::new();
    walk(tree, &mut |node| {
        found.extend(test(node).then_some(node));
        true
    });
    found
}

pub(super) fn has(tree: &Value, test: impl Fn(&Value) -> bool) -> bool {
    !find(tree, test).is_empty()
}

/// Whether `node` is a column with one of these `names`.
pub(super) fn is_column(node: &Value, names: &[&str]) -> bool {
    let name = items(&node["column_names"]).last().map(text);
    name.is_some_and(|name| names.iter().any(|it| it.eq_ignore_ascii_case(name)))
}

/// The large table that `node` names, if it names one.
pub(super) fn large_table(node: &Value) -> Option<&'static Table> {
    TABLES.iter().find(|table| table.name.eq_ignore_ascii_case(text(&node["table_name"])))
}

/// The name by which the columns of a table in `FROM` are qualified.
pub(super) fn alias(table: &Value) -> &str {
    Some(text(&table["alias"])).filter(|it| !it.is_empty()).unwrap_or(text(&table["table_name"]))
}

/// A table in `FROM` that goes by the name of `table`, but is `other`.
pub(super) fn in_place_of(table: &Value, other: &str) -> Value {
    json!({ "type": "BASE_TABLE", "alias": alias(table), "table_name": other })
}

/// The JSON pointers of the mentions of large tables in `tree`, which is at `pointer`.
pub(super) fn mentions(tree: &Value, pointer: &str) -> Vec<String> {
    let below = |key: &dyn std::fmt::Display, part| mentions(part, &format!("{pointer}/{key}"));
    match tree {
        Value::Object(_) if large_table(tree).is_some() => vec![pointer.to_owned()],
        Value::Object(parts) => parts.iter().flat_map(|(key, it)| below(key, it)).collect(),
        Value::Array(items) => {
            items.iter().enumerate().flat_map(|(at, it)| below(&at, it)).collect()
        }
        _ => Vec::new(),
    }
}

/// The pointer of the block in whose `FROM` the `mention` is.
pub(super) fn block_of(mention: &str) -> &str {
    mention.rsplit_once("/from_table").map_or("", |(block, _)| block)
}
