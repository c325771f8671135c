//! Column types, between Arrow and Delta's `schemaString`.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Error, Result};

/// Stands in where Delta needs a schema and there is no table.
pub(crate) const PLACEHOLDER: &str = r#"{"type":"struct","fields":[{"name":"dropped","type":"boolean","nullable":true,"metadata":{}}]}"#;

/// Delta has one type for `TIMESTAMP` and `TIMESTAMPTZ`. The metadata of a column of the second has this key.
const WITH_TIME_ZONE: &str = "apiary.withTimeZone";

/// The metadata of a decimal column has this key if nobody chose its scale.
const WITHOUT_SCALE: &str = "apiary.withoutScale";

/// In the metadata of a `TIMESTAMP(n)` column, with that `n`.
const SECOND_DIGITS: &str = "apiary.secondDigits";

/// Marks [the time of lines](crate::Definition::is_time_of_lines), where nothing else shows it.
const OF_LINES: &str = "apiary.ofLines";

/// `column`, a timestamp, marked as keeping only so many `digits` of a second's fraction.
pub fn declared_with_second_digits(mut column: Field, digits: u64) -> Field {
    column.metadata_mut().insert(SECOND_DIGITS.to_owned(), digits.to_string());
    column
}

pub(crate) fn second_digits(column: &Field) -> Option<u8> {
    column.metadata().get(SECOND_DIGITS)?.parse().ok().filter(|it| *it < 6)
}

/// `column`, a timestamp, marked as holding the times of lines.
pub fn declared_for_lines(mut column: Field) -> Field {
    column.metadata_mut().insert(OF_LINES.to_owned(), "true".to_owned());
    column
}

pub(crate) fn is_of_lines(column: &Field) -> bool {
    column.metadata().contains_key(OF_LINES)
}

/// `column`, marked as a bare `NUMERIC`. Postgres would keep every digit there, so nothing may be rounded to fit it.
pub fn declared_without_scale(column: Field) -> Field {
    column.with_metadata([(WITHOUT_SCALE.to_owned(), "true".to_owned())].into())
}

/// Whether `column` has been [so marked](declared_without_scale).
pub fn lacks_scale(column: &Field) -> bool {
    column.metadata().contains_key(WITHOUT_SCALE)
}

/// `column`, a timestamp, marked as declared `TIMESTAMPTZ`, or with `false` as `TIMESTAMP`.
/// Both are stored alike, and an unmarked timestamp is a `TIMESTAMP`.
pub fn declared_with_time_zone(column: Field, has_time_zone: bool) -> Field {
    let mark = has_time_zone.then(|| (WITH_TIME_ZONE.to_owned(), "true".to_owned()));
    column.with_metadata(mark.into_iter().collect())
}

pub(crate) fn has_time_zone(column: &Field) -> bool {
    matches!(column.data_type(), DataType::Timestamp(..))
        && column.metadata().contains_key(WITH_TIME_ZONE)
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename = "struct")]
struct Struct<Mark = String> {
    fields: Vec<Column<Mark>>,
}

#[derive(Serialize, Deserialize)]
struct Column<Mark = String> {
    name: String,
    r#type: String,
    nullable: bool,
    metadata: BTreeMap<String, Mark>,
}

/// `schema_string` after a `change` to the metadata of each of its columns in turn. `None` if it is no schema.
pub(super) fn with_metadata(
    schema_string: &str,
    change: impl FnMut(&mut BTreeMap<String, Value>),
) -> Option<String> {
    let mut parsed: Struct<Value> = serde_json::from_str(schema_string).ok()?;
    parsed.fields.iter_mut().map(|it| &mut it.metadata).for_each(change);
    serde_json::to_string(&parsed).ok()
}

/// Describes `schema` to Delta. Arrow's many kinds of string and timestamp each become one, so
/// reading the result back gives the types in which the table is stored.
pub(crate) fn to_delta(schema: &Schema) -> Result<String> {
    let column = |field: &Field| {
        let (name, data_type) = (field.name().clone(), field.data_type());
        let Some(r#type) = type_name(data_type) else {
            return Err(Error::InvalidDefinition(format!(
                "column {name}: {data_type} cannot be stored; use BOOLEAN, TINYINT, SMALLINT, INT, \
                 BIGINT, REAL, DOUBLE, DECIMAL (up to 38 digits), VARCHAR, BYTEA, DATE or TIMESTAMP"
            )));
        };
        let marks = [WITH_TIME_ZONE, WITHOUT_SCALE, SECOND_DIGITS, OF_LINES].into_iter();
        let metadata = marks
            .filter_map(|it| Some((it.to_owned(), field.metadata().get(it)?.clone())))
            .collect();
        Ok(Column { name, r#type, nullable: field.is_nullable(), metadata })
    };
    let fields: Vec<Column> =
        schema.fields().iter().map(|field| column(field)).collect::<Result<_>>()?;
    serde_json::to_string(&Struct { fields }).map_err(Error::internal)
}

pub(crate) fn from_delta(schema_string: &str) -> Result<Schema> {
    let invalid = Error::InvalidDefinition;
    let parsed: Struct = serde_json::from_str(schema_string).map_err(|e| invalid(e.to_string()))?;
    let field = |Column { name, r#type, nullable, metadata }| match data_type(&r#type) {
        Some(data_type) => {
            Ok(Field::new(name, data_type, nullable).with_metadata(metadata.into_iter().collect()))
        }
        None => Err(invalid(format!("column {name}: unknown type {type}"))),
    };
    Ok(Schema::new(parsed.fields.into_iter().map(field).collect::<Result<Vec<_>>>()?))
}

pub(crate) fn type_name(data_type: &DataType) -> Option<String> {
    let name = match data_type {
        DataType::Boolean => "boolean",
        DataType::Int8 => "byte",
        DataType::Int16 => "short",
        DataType::Int32 => "integer",
        DataType::Int64 => "long",
        DataType::Float32 => "float",
        DataType::Float64 => "double",
        DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View => "string",
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView => "binary",
        DataType::Date32 => "date",
        DataType::Timestamp(..) => "timestamp",
        DataType::Decimal128(precision, scale @ 0..) => {
            return Some(format!("decimal({precision},{scale})"));
        }
        _ => return None,
    };
    Some(name.to_owned())
}

pub(crate) fn data_type(name: &str) -> Option<DataType> {
    Some(match name {
        "boolean" => DataType::Boolean,
        "byte" => DataType::Int8,
        "short" => DataType::Int16,
        "integer" => DataType::Int32,
        "long" => DataType::Int64,
        "float" => DataType::Float32,
        "double" => DataType::Float64,
        "string" => DataType::Utf8,
        "binary" => DataType::Binary,
        "date" => DataType::Date32,
        "timestamp" => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        _ => {
            let (precision, scale) =
                name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
            DataType::Decimal128(precision.parse().ok()?, scale.parse().ok()?)
        }
    })
}
