//! An answer's columns as Postgres types, and its rows as messages.
//!
//! arrow-pg encodes the values, but is kept from those that it gets wrong. It would make zero of a
//! NULL interval and NULL of a time beyond its calendar, drop the minutes of a zone's offset and the
//! sign of a zero, and stop at 28 digits. It is also slow to write a time as text.

use std::sync::Arc;

use apiary_query::TimeZone;
use arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, StringArray, StringBuilder};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::TimeUnit::Microsecond;
use arrow::datatypes::{
    DataType, Date32Type, Field, Float32Type, Float64Type, IntervalUnit, Schema, SchemaRef,
    TimestampMicrosecondType,
};
use arrow::temporal_conversions::{date32_to_datetime, timestamp_us_to_datetime};
use arrow_pg::datatypes::field_into_pg_type;
use arrow_pg::encoder::encode_value;
use bytes::BytesMut;
use datafusion::common::utils::base_type;
use pgwire::api::Type;
use pgwire::api::results::{DataRowEncoder, FieldFormat, FieldInfo};
use pgwire::error::PgWireError;
use pgwire::messages::data::RowDescription;
use pgwire::messages::{Message, PgWireBackendMessage};
use pgwire::types::ToSqlText;

use super::error::{Error, Result, State};
use super::numeric::Numeric;
use crate::formats::encode::Cells;

/// Which of some parameters or columns are in binary: none, all alike, or each as it says.
#[derive(Clone, Default)]
pub(super) struct Formats(pub(super) Vec<i16>);

impl Formats {
    pub(super) fn check(&self, count: usize) -> Result<()> {
        match self.0.len() <= 1 || self.0.len() == count {
            true => Ok(()),
            false => {
                Err(Error::new(State::PROTOCOL_VIOLATION, format!("expected {count} formats")))
            }
        }
    }

    pub(super) fn is_binary(&self, index: usize) -> bool {
        self.0.get(index).or(self.0.first()).is_some_and(|code| *code != 0)
    }
}

#[derive(Clone)]
pub(super) struct Columns {
    /// The types in which they go to the encoder.
    carried: SchemaRef,
    fields: Arc<Vec<FieldInfo>>,
}

impl Columns {
    pub(super) fn new(schema: &Schema, formats: &Formats) -> Result<Columns> {
        formats.check(schema.fields().len())?;
        let (mut carried, mut fields) = (Vec::new(), Vec::new());
        for (index, field) in schema.fields().iter().enumerate() {
            let mut field = Field::clone(field).with_data_type(committer(field.data_type()));
            let kind = field_into_pg_type(&Arc::new(field.clone()))?;
            let is_binary = formats.is_binary(index);
            match kind {
                Type::NUMERIC => field.set_data_type(DataType::Utf8),
                Type::NUMERIC_ARRAY => {
                    field.set_data_type(DataType::new_list(DataType::Utf8, true))
                }
                Type::TIMESTAMP | Type::TIMESTAMPTZ if !is_binary => {
                    field.set_data_type(DataType::Utf8)
                }
                Type::TIMESTAMPTZ_ARRAY
                    if !is_binary && TimeZone::printer_for(&field).is_some() =>
                {
                    field.set_data_type(DataType::new_list(DataType::Utf8, true))
                }
                _ => {}
            }
            let format = if is_binary { FieldFormat::Binary } else { FieldFormat::Text };
            fields.push(FieldInfo::new(field.name().replace('\0', ""), None, None, kind, format));
            carried.push(field);
        }
        Ok(Columns { carried: Arc::new(Schema::new(carried)), fields: Arc::new(fields) })
    }

    /// Whether a client that was `told` of those columns will read these rightly. Computed columns
    /// are named after the values of their parameters, so only plain names are compared. The kind of
    /// timestamp that `AT TIME ZONE $1` gives depends on the value too, and both kinds are read alike.
    pub(super) fn are_as(&self, told: &Columns) -> bool {
        let is_plain = |field: &FieldInfo| !field.name().contains(['(', ' ']);
        let is_timestamp =
            |it: &FieldInfo| matches!(*it.datatype(), Type::TIMESTAMP | Type::TIMESTAMPTZ);
        let is_alike = |(ours, told): (&FieldInfo, &FieldInfo)| {
            (ours.datatype() == told.datatype() || is_timestamp(ours) && is_timestamp(told))
                && (ours.name() == told.name() || !is_plain(ours) || !is_plain(told))
        };
        self.fields.len() == told.fields.len()
            && self.fields.iter().zip(&*told.fields).all(is_alike)
    }

    pub(super) fn description(&self) -> PgWireBackendMessage {
        let fields = self.fields.iter().map(Into::into).collect();
        PgWireBackendMessage::RowDescription(RowDescription::new(fields))
    }

    /// A message for each row.
    pub(super) fn encode(&self, batch: &RecordBatch) -> Result<BytesMut> {
        let columns = batch.columns().iter().zip(self.carried.fields());
        let columns = columns.map(|(column, field)| match TimeZone::printer_for(field) {
            Some(print) if base_type(field.data_type()) == DataType::Utf8 => {
                in_zone(column, &print)
            }
            _ => carry(column, field.data_type()),
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let (mut encoder, mut messages) =
            (DataRowEncoder::new(self.fields.clone()), BytesMut::new());
        for row in 0..batch.num_rows() {
            for (index, column) in columns.iter().enumerate() {
                let (carried, field) = (self.carried.field(index), &self.fields[index]);
                match *field.datatype() {
                    _ if column.is_null(row) => encoder.encode_field(&None::<bool>)?,
                    Type::NUMERIC => {
                        encoder.encode_field(&Numeric(column.as_string::<i32>().value(row)))?
                    }
                    Type::NUMERIC_ARRAY => {
                        let items = column.as_list::<i32>().value(row);
                        let items = items.as_string::<i32>().iter().map(|it| it.map(Numeric));
                        encoder.encode_field(&Vec::from_iter(items))?;
                    }
                    Type::FLOAT4 | Type::FLOAT8
                        if field.format() == FieldFormat::Text && is_minus_zero(column, row) =>
                    {
                        encoder.encode_field(&"-0")?
                    }
                    Type::FLOAT4_ARRAY | Type::FLOAT8_ARRAY
                        if field.format() == FieldFormat::Text =>
                    {
                        let items = column.as_list::<i32>().value(row);
                        let texts = (0..items.len()).map(|index| float_text(&items, index, field));
                        encoder.encode_field(&texts.collect::<Result<Vec<_>>>()?)?;
                    }
                    _ => encode_value(&mut encoder, column, row, carried, field)?,
                }
            }
            encoder.take_row().encode(&mut messages)?;
        }
        Ok(messages)
    }
}

/// The type that a client is asked to send for a parameter that the planner takes as `data_type`.
pub(super) fn parameter_type(data_type: &DataType) -> Result<Type> {
    Ok(field_into_pg_type(&Arc::new(Field::new("", committer(data_type), true)))?)
}

/// What Postgres has no type for goes as text.
fn committer(data_type: &DataType) -> DataType {
    use DataType::*;
    match data_type {
        Boolean | Int16 | Int32 | Int64 | Float32 | Float64 | Date32 => data_type.clone(),
        Int8 | UInt8 => Int16,
        UInt16 => Int32,
        // Such as `row_number()`, which nobody wants as a NUMERIC.
        UInt32 | UInt64 => Int64,
        Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) | Decimal256(_, scale) => {
            Decimal128(38, (*scale).clamp(0, 38))
        }
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => Binary,
        Timestamp(_, zone) => Timestamp(Microsecond, zone.as_ref().map(|_| "+00:00".into())),
        Time32(_) | Time64(_) => Time64(Microsecond),
        Interval(_) => Interval(IntervalUnit::MonthDayNano),
        Duration(_) => Duration(Microsecond),
        Dictionary(_, values) => committer(values),
        List(item) | LargeList(item) | FixedSizeList(item, _) if !item.data_type().is_nested() => {
            DataType::new_list(committer(item.data_type()), true)
        }
        _ => Utf8,
    }
}

fn carry(column: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let column = match (column.data_type(), to) {
        (from @ DataType::Timestamp(..), DataType::Utf8) => {
            let times = cast_with_options(column, &committer(from), &strictly)?;
            return texts(&times, from_iso_8601);
        }
        (from, DataType::Utf8) if from.is_nested() => return texts(column, |_| {}),
        _ => cast_with_options(column, to, &strictly)?,
    };
    if !is_encodable(&column) {
        let message = "a time is too large to be sent as one; cast it to VARCHAR";
        return Err(Error::new(State::DATA_EXCEPTION, message));
    }
    Ok(column)
}

/// The text of instants, or of lists of them, in the session's zone.
fn in_zone(column: &ArrayRef, print: &impl Fn(i64) -> Option<String>) -> Result<ArrayRef> {
    match committer(column.data_type()) {
        instants @ DataType::Timestamp(..) => {
            let times = carry(column, &instants)?;
            let times = times.as_primitive::<TimestampMicrosecondType>().iter();
            let beyond = || Error::new(State::DATA_EXCEPTION, "a time is beyond the calendar");
            let texts = times.map(|time| time.map(|it| print(it).ok_or_else(beyond)).transpose());
            Ok(Arc::new(texts.collect::<Result<StringArray>>()?))
        }
        lists @ DataType::List(_) => {
            let (_, offsets, items, nulls) = carry(column, &lists)?.as_list().clone().into_parts();
            let item = Field::new_list_field(DataType::Utf8, true).into();
            Ok(Arc::new(ListArray::try_new(item, offsets, in_zone(&items, print)?, nulls)?))
        }
        _ => carry(column, &DataType::Utf8),
    }
}

/// Each value as HTTP would give it, and then amended.
fn texts(column: &ArrayRef, amend: fn(&mut String)) -> Result<ArrayRef> {
    let (cells, mut texts, mut text) = (Cells::new(column)?, StringBuilder::new(), String::new());
    for row in 0..column.len() {
        if cells.is_null(row) {
            texts.append_null();
        } else {
            text.clear();
            cells.write(row, &mut text)?;
            amend(&mut text);
            texts.append_value(&text);
        }
    }
    Ok(Arc::new(texts.finish()))
}

/// From `2026-07-01T12:00:00Z` to `2026-07-01 12:00:00+00`.
fn from_iso_8601(time: &mut String) {
    let at = time.find('T').expect("it has a time of day");
    time.replace_range(at..=at, " ");
    if time.ends_with('Z') {
        time.replace_range(time.len() - 1.., "+00");
    }
    if time.starts_with('+') {
        time.remove(0);
    }
}

fn is_minus_zero(floats: &ArrayRef, row: usize) -> bool {
    let float = match floats.as_primitive_opt::<Float64Type>() {
        Some(doubles) => doubles.value(row),
        None => floats.as_primitive::<Float32Type>().value(row).into(),
    };
    float == 0.0 && float.is_sign_negative()
}

fn float_text(floats: &ArrayRef, row: usize, field: &FieldInfo) -> Result<Option<String>> {
    let (kind, options, mut text) = (field.datatype(), field.format_options(), BytesMut::new());
    let written = match floats.as_primitive_opt::<Float64Type>() {
        _ if floats.is_null(row) => return Ok(None),
        _ if is_minus_zero(floats, row) => return Ok(Some("-0".to_owned())),
        Some(doubles) => doubles.value(row).to_sql_text(kind, &mut text, options),
        None => {
            floats.as_primitive::<Float32Type>().value(row).to_sql_text(kind, &mut text, options)
        }
    };
    written.map_err(PgWireError::ApiError)?;
    Ok(Some(String::from_utf8_lossy(&text).into_owned()))
}

fn is_encodable(column: &ArrayRef) -> bool {
    if let Some(times) = column.as_primitive_opt::<TimestampMicrosecondType>() {
        times.iter().flatten().all(|time| timestamp_us_to_datetime(time).is_some())
    } else if let Some(dates) = column.as_primitive_opt::<Date32Type>() {
        dates.iter().flatten().all(|date| date32_to_datetime(date).is_some())
    } else {
        column.as_list_opt::<i32>().is_none_or(|lists| is_encodable(lists.values()))
    }
}
