//! Reading JSON that is held in text, with the operators and functions of Postgres's `json`.
//!
//! ```sql
//! SELECT doc -> 'rx' -> -1, doc::json ->> 'name', (doc #>> '{rx,0,rssi}')::int
//! FROM (SELECT '{"name": "north", "rx": [{"rssi": -36}, 7]}' AS doc)
//! ----
//! 7 north -36
//! ```
//!
//! ```sql
//! SELECT doc ->> '1', doc -> '0', doc ->> 1, doc #>> '{1}' FROM (VALUES ('[7, 8]'), ('{"1": 5}')) AS t(doc)
//! ----
//! NULL NULL 8 8
//! 5 NULL NULL 5
//! ```
//!
//! ```sql
//! SELECT max(doc ->> '1') AS a, max(doc #>> '{1}') AS b FROM (VALUES ('[7, 8]')) AS t(doc)
//! ----
//! NULL 8
//! ```
//!
//! There is no type for JSON: a part of a document is its text as it was written.

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringArray};
use arrow::datatypes::DataType::{self, Int64, Utf8};
use arrow::datatypes::Int64Type;
use datafusion::common::{Result, exec_datafusion_err};
use serde::de::{Deserializer as _, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::Deserializer;
use serde_json::value::RawValue;

use super::own::{Call, Own, Types, is_text};

const OF_A_PATH: &str = "JSON in text, and then keys or positions";

/// `doc #> path` is planned as a call of this, and `doc #>> path` of the next.
pub(super) const EXTRACT_PATH: Own = Own::new("json_extract_path", OF_A_PATH, path_types, |call| {
    texts(call, Text::KeyOrPosition, as_written)
})
.with_aliases(&["jsonb_extract_path"])
.nullable();

pub(super) const EXTRACT_PATH_TEXT: Own =
    Own::new("json_extract_path_text", OF_A_PATH, path_types, |call| {
        texts(call, Text::KeyOrPosition, as_text)
    })
    .with_aliases(&["jsonb_extract_path_text"])
    .nullable();

/// `doc -> step`.
pub(crate) const CHILD: Own =
    Own::new("json_child", OF_A_PATH, path_types, |call| texts(call, Text::Key, as_written))
        .with_column_name(|parts| format!("json_extract_path({})", parts.join(",")))
        .nullable();

/// `doc ->> step`.
pub(crate) const CHILD_TEXT: Own =
    Own::new("json_child_text", OF_A_PATH, path_types, |call| texts(call, Text::Key, as_text))
        .with_column_name(|parts| format!("json_extract_path_text({})", parts.join(",")))
        .nullable();

pub(super) const TYPEOF: Own = Own::new(
    "json_typeof",
    "JSON in text",
    |given| path_types(given).filter(|_| given.len() == 1),
    |call| texts(call, Text::Key, |it| Ok(Some(kind_of(it).into()))),
)
.with_aliases(&["jsonb_typeof"]);

pub(super) const ARRAY_LENGTH: Own = Own::new(
    "json_array_length",
    "JSON in text",
    |given| matches!(given, [it] if is_text(it)).then(|| (vec![Utf8], Int64)),
    |call| {
        let arguments = arguments(call)?;
        let lengths = each(&arguments, Text::Key, |it| length(it).map(Some));
        Ok(Arc::new(lengths.collect::<Result<Int64Array>>()?))
    },
)
.with_aliases(&["jsonb_array_length"]);

/// What a step that is text can be.
#[derive(Clone, Copy, PartialEq)]
enum Text {
    Key,
    KeyOrPosition,
}

type Read<T> = serde_json::Result<Option<T>>;

fn path_types(given: &[DataType]) -> Option<Types> {
    let step =
        |it: &DataType| if it.is_integer() { Some(Int64) } else { is_text(it).then_some(Utf8) };
    given.first().filter(|it| is_text(it))?;
    Some((given.iter().map(step).collect::<Option<_>>()?, Utf8))
}

fn arguments(call: &Call) -> Result<Vec<ArrayRef>> {
    (0..call.original.args.len()).map(|at| call.array(at)).collect()
}

fn texts(call: &Call, text: Text, read: fn(&str) -> Read<Cow<'_, str>>) -> Result<ArrayRef> {
    Ok(Arc::new(each(&arguments(call)?, text, read).collect::<Result<StringArray>>()?))
}

/// What `read` makes of the part of each document to which its path leads.
fn each<'a, T>(
    arguments: &'a [ArrayRef],
    text: Text,
    read: impl Fn(&'a str) -> Read<T>,
) -> impl Iterator<Item = Result<Option<T>>> {
    let (documents, path) = (arguments[0].as_string::<i32>(), &arguments[1..]);
    let of_row = move |row: usize| {
        if arguments.iter().any(|it| it.is_null(row)) {
            return Ok(None);
        }
        let mut part = serde_json::from_str::<&RawValue>(documents.value(row))?.get();
        for step in path {
            let (key, position) = match step.as_string_opt::<i32>().map(|it| it.value(row)) {
                Some(key) => (Some(key), key.parse().ok().filter(|_| text == Text::KeyOrPosition)),
                None => (None, Some(step.as_primitive::<Int64Type>().value(row))),
            };
            let Some(inner) = child(part, key, position)? else { return Ok(None) };
            part = inner;
        }
        read(part)
    };
    (0..documents.len()).map(move |row| {
        let text = || documents.value(row);
        of_row(row)
            .map_err(|why| exec_datafusion_err!("cannot read the JSON '{:.60}': {why}", text()))
    })
}

/// A negative position counts from the end.
fn child<'a>(part: &'a str, key: Option<&str>, position: Option<i64>) -> Read<&'a str> {
    let mut reader = Deserializer::from_str(part);
    match (kind_of(part), key, position) {
        ("object", Some(key), _) => reader.deserialize_map(Child { key, position: 0 }),
        ("array", _, Some(position)) => {
            let position = if position < 0 { position + length(part)? } else { position };
            reader.deserialize_seq(Child { key: "", position })
        }
        _ => Ok(None),
    }
}

/// Finds one value and keeps none of the others. Of two with one key, the last counts.
struct Child<'a> {
    key: &'a str,
    position: i64,
}

impl<'de> Visitor<'de> for Child<'_> {
    type Value = Option<&'de str>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object or an array")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut found = None;
        while let Some((key, value)) = entries.next_entry::<String, &RawValue>()? {
            found = (key == self.key).then(|| value.get()).or(found);
        }
        Ok(found)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        let (mut found, mut position) = (None, 0);
        while let Some(item) = items.next_element::<&RawValue>()? {
            found = (position == self.position).then(|| item.get()).or(found);
            position += 1;
        }
        Ok(found)
    }
}

fn length(array: &str) -> serde_json::Result<i64> {
    serde_json::from_str::<Vec<IgnoredAny>>(array).map(|items| items.len() as i64)
}

fn as_written(part: &str) -> Read<Cow<'_, str>> {
    Ok(Some(part.into()))
}

fn as_text(part: &str) -> Read<Cow<'_, str>> {
    Ok(match kind_of(part) {
        "null" => None,
        "string" => Some(serde_json::from_str::<String>(part)?.into()),
        _ => Some(part.into()),
    })
}

fn kind_of(part: &str) -> &'static str {
    match part.as_bytes().first() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}
