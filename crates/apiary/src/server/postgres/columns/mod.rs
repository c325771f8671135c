//! An answer's columns as Postgres types, and its rows as messages.
//!
//! arrow-pg encodes the values, but is kept from those that it gets wrong. It would make zero of a
//! NULL interval and NULL of a time beyond its calendar, drop the minutes of a zone's offset and the
//! sign of a zero, and stop at 28 digits. Its [`texts`] of times and of infinity are not Postgres's.

mod texts;

use std::sync::Arc;

use apiary_query::TimeZone;
use arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::TimeUnit::Microsecond;
use arrow::datatypes::{
    DataType, Date32Type, DurationMicrosecondType, Field, IntervalMonthDayNano,
    IntervalMonthDayNanoType, IntervalUnit, Schema, SchemaRef, TimestampMicrosecondType,
};
use arrow::temporal_conversions::{date32_to_datetime, timestamp_us_to_datetime};
use arrow_pg::datatypes::field_into_pg_type;
use arrow_pg::encoder::encode_value;
use bytes::BytesMut;
use datafusion::common::utils::base_type;
use pgwire::api::Type;
use pgwire::api::results::{DataRowEncoder, FieldFormat, FieldInfo};
use pgwire::messages::data::RowDescription;
use pgwire::messages::{Message, PgWireBackendMessage};

use super::error::{Error, Result, State};
use super::numeric::Numeric;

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

/// What a client that has been told of some columns reads them by: the oid of each, and a hash of its name if that is plain.
#[derive(Clone)]
pub(super) struct Shape(Arc<[(u32, Option<[u8; 7]>)]>);

impl Shape {
    /// Whether a client that was `told` of those columns will read these rightly.
    pub(super) fn is_as(&self, told: &Shape) -> bool {
        self.0.len() == told.0.len()
            && self.0.iter().zip(&*told.0).all(|(ours, told)| {
                ours.0 == told.0 && ours.1.zip(told.1).is_none_or(|(ours, told)| ours == told)
            })
    }

    pub(super) fn size_bytes(&self) -> usize {
        size_of_val(&*self.0)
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
            if TimeZone::is_left_out_of(&field)
                && matches!(base_type(field.data_type()), DataType::Timestamp(..))
            {
                field.set_data_type(with_items(
                    field.data_type(),
                    DataType::Timestamp(Microsecond, None),
                ));
            }
            let kind = field_into_pg_type(&Arc::new(field.clone()))?;
            let is_binary = formats.is_binary(index);
            let item = base_type(field.data_type());
            let is_time =
                matches!(item, DataType::Date32 | DataType::Timestamp(..) | DataType::Interval(_));
            if item.is_decimal() || is_time && !is_binary {
                field.set_data_type(with_items(field.data_type(), DataType::Utf8));
            }
            let format = if is_binary { FieldFormat::Binary } else { FieldFormat::Text };
            fields.push(FieldInfo::new(field.name().replace('\0', ""), None, None, kind, format));
            carried.push(field);
        }
        Ok(Columns { carried: Arc::new(Schema::new(carried)), fields: Arc::new(fields) })
    }

    pub(super) fn shape(&self) -> Shape {
        let column = |field: &FieldInfo| {
            // The kind of timestamp that `AT TIME ZONE $1` gives depends on the value, and both are read alike.
            let kind = match field.datatype() {
                &Type::TIMESTAMP => &Type::TIMESTAMPTZ,
                other => other,
            };
            // Computed columns are named after the values of their parameters.
            let name = Some(field.name()).filter(|it| !it.contains(['(', ' ']));
            (
                kind.oid(),
                name.and_then(|it| blake3::hash(it.as_bytes()).as_bytes().first_chunk().copied()),
            )
        };
        Shape(self.fields.iter().map(column).collect())
    }

    pub(super) fn description(&self) -> PgWireBackendMessage {
        let fields = self.fields.iter().map(Into::into).collect();
        PgWireBackendMessage::RowDescription(RowDescription::new(fields))
    }

    /// A message for each row.
    pub(super) fn encode(&self, batch: &RecordBatch) -> Result<BytesMut> {
        let columns = batch.columns().iter().zip(self.carried.fields());
        let columns = columns.map(|(column, field)| match base_type(field.data_type()) {
            DataType::Utf8 => texts::of(column, field),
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
                        if field.format() == FieldFormat::Text
                            && let Some(text) = texts::of_odd_float(column, row) =>
                    {
                        encoder.encode_field(&text)?
                    }
                    Type::FLOAT4_ARRAY | Type::FLOAT8_ARRAY
                        if field.format() == FieldFormat::Text =>
                    {
                        let items = column.as_list::<i32>().value(row);
                        let texts =
                            (0..items.len()).map(|index| texts::of_float(&items, index, field));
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
        Interval(_) | Duration(_) => Interval(IntervalUnit::MonthDayNano),
        Dictionary(_, values) => committer(values),
        List(item) | LargeList(item) | FixedSizeList(item, _) if !item.data_type().is_nested() => {
            DataType::new_list(committer(item.data_type()), true)
        }
        _ => Utf8,
    }
}

fn carry(column: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let column = match (column.data_type(), to) {
        (DataType::Duration(_), DataType::Interval(_)) => {
            let lengths = cast_strictly(column, &DataType::Duration(Microsecond))?;
            let lengths = lengths.as_primitive::<DurationMicrosecondType>();
            Arc::new(lengths.unary::<_, IntervalMonthDayNanoType>(in_days))
        }
        (_, DataType::List(item)) => map_items(column, |items| carry(items, item.data_type()))?,
        _ => cast_strictly(column, to)?,
    };
    if !is_encodable(&column) {
        let message = "a time is too large to be sent as one; cast it to VARCHAR";
        return Err(Error::new(State::DATA_EXCEPTION, message));
    }
    Ok(column)
}

fn cast_strictly(column: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(column, to, &CastOptions { safe: false, ..CastOptions::default() })?)
}

/// As in Postgres, a difference of times is whole days and a remainder.
fn in_days(micros: i64) -> IntervalMonthDayNano {
    const DAY_MICROS: i64 = 86_400_000_000;
    IntervalMonthDayNano::new(0, (micros / DAY_MICROS) as i32, micros % DAY_MICROS * 1000)
}

/// `item`, or a list of that if `like` is a list.
fn with_items(like: &DataType, item: DataType) -> DataType {
    if like.is_nested() { DataType::new_list(item, true) } else { item }
}

fn map_items(
    lists: &ArrayRef,
    map: impl FnOnce(&ArrayRef) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let lists = cast_strictly(lists, &DataType::new_list(base_type(lists.data_type()), true))?;
    let (_, offsets, items, nulls) = lists.as_list().clone().into_parts();
    let items = map(&items)?;
    let item = Field::new_list_field(items.data_type().clone(), true);
    Ok(Arc::new(ListArray::try_new(item.into(), offsets, items, nulls)?))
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
