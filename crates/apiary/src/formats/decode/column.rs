//! Builds a table's columns from values written as text.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryBuilder, BooleanBuilder, PrimitiveBuilder, RecordBatch, StringBuilder,
};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Field, Float32Type, Float64Type,
    Int8Type, Int16Type, Int32Type, Int64Type, SchemaRef, TimeUnit, TimestampMicrosecondType,
};

use super::{BATCH_BYTES, BATCH_ROWS, Flaw, excerpt, scalar};

/// The values of one column so far.
pub(super) trait Column: Send {
    /// Adds a value, or returns `None` if the column cannot hold it.
    fn push(&mut self, text: &str) -> Option<()>;
    fn push_null(&mut self);
    /// Takes the values, and leaves the column empty.
    fn finish(&mut self) -> ArrayRef;
}

/// An empty column for a field of a table.
pub(super) fn for_field(field: &Field) -> Box<dyn Column> {
    match *field.data_type() {
        DataType::Boolean => booleans(scalar::boolean),
        DataType::Utf8 => Box::new((StringBuilder::with_capacity(0, 0), scalar::text)),
        DataType::Binary => binaries(scalar::binary),
        DataType::Int8 => primitive::<Int8Type>(field, scalar::integer),
        DataType::Int16 => primitive::<Int16Type>(field, scalar::integer),
        DataType::Int32 => primitive::<Int32Type>(field, scalar::integer),
        DataType::Int64 => primitive::<Int64Type>(field, scalar::integer),
        DataType::Float32 => primitive::<Float32Type>(field, scalar::float),
        DataType::Float64 => primitive::<Float64Type>(field, scalar::float),
        DataType::Decimal128(precision, scale) => {
            primitive::<Decimal128Type>(field, move |text| scalar::decimal(text, precision, scale))
        }
        DataType::Date32 => primitive::<Date32Type>(field, scalar::date),
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            primitive::<TimestampMicrosecondType>(field, scalar::timestamp)
        }
        ref other => unreachable!("no table has a column of type {other}"),
    }
}

/// Says that `field` cannot hold the value `written`, and what it can hold.
pub(super) fn unfit(field: &Field, written: &str) -> Flaw {
    let expected = match field.data_type() {
        DataType::Boolean => "true or false".to_owned(),
        DataType::Utf8 => "text".to_owned(),
        DataType::Binary => "bytes, which are hexadecimal in text".to_owned(),
        DataType::Float32 => "a number that fits a 32-bit float".to_owned(),
        DataType::Float64 => "a number that fits a 64-bit float".to_owned(),
        DataType::Decimal128(precision, scale) => {
            format!("a number that fits DECIMAL({precision}, {scale})")
        }
        DataType::Date32 => "a date such as 2026-07-01".to_owned(),
        DataType::Timestamp(..) => "a timestamp such as 2026-07-01T12:00:00Z".to_owned(),
        integer => {
            let bits = 8 * integer.primitive_width().unwrap_or_default();
            format!("a whole number that fits {bits} bits")
        }
    };
    Flaw::new(format!("expected {expected}, but found {}", excerpt(written)))
        .in_column(field.name())
}

struct Primitive<T: ArrowPrimitiveType, P> {
    values: PrimitiveBuilder<T>,
    parse: P,
}

pub(super) fn primitive<T: ArrowPrimitiveType>(
    field: &Field,
    parse: impl Fn(&str) -> Option<T::Native> + Send + 'static,
) -> Box<dyn Column> {
    let values = PrimitiveBuilder::<T>::with_capacity(0).with_data_type(field.data_type().clone());
    Box::new(Primitive { values, parse })
}

impl<T: ArrowPrimitiveType, P: Fn(&str) -> Option<T::Native> + Send> Column for Primitive<T, P> {
    fn push(&mut self, text: &str) -> Option<()> {
        (self.parse)(text).map(|value| self.values.append_value(value))
    }

    fn push_null(&mut self) {
        self.values.append_null();
    }

    fn finish(&mut self) -> ArrayRef {
        Arc::new(self.values.finish())
    }
}

pub(super) fn booleans(parse: fn(&str) -> Option<bool>) -> Box<dyn Column> {
    Box::new((BooleanBuilder::new(), parse))
}

pub(super) fn binaries(parse: fn(&str) -> Option<Vec<u8>>) -> Box<dyn Column> {
    Box::new((BinaryBuilder::with_capacity(0, 0), parse))
}

macro_rules! impl_column {
    ($builder:ty, $value:ty) => {
        impl<P: Fn(&str) -> Option<$value> + Send> Column for ($builder, P) {
            fn push(&mut self, text: &str) -> Option<()> {
                (self.1)(text).map(|value| self.0.append_value(value))
            }

            fn push_null(&mut self) {
                self.0.append_null();
            }

            fn finish(&mut self) -> ArrayRef {
                Arc::new(self.0.finish())
            }
        }
    };
}

impl_column!(BooleanBuilder, bool);
impl_column!(StringBuilder, &str);
impl_column!(BinaryBuilder, Vec<u8>);

/// The rows of one batch so far. Values may come in any order within a row.
pub(super) struct Rows {
    table: SchemaRef,
    columns: Vec<Box<dyn Column>>,
    /// Which columns the row in hand has given.
    given: Vec<bool>,
    rows: usize,
    bytes: usize,
}

impl Rows {
    pub(super) fn new(table: SchemaRef) -> Rows {
        Rows::of_columns(table, for_field)
    }

    /// Rows whose values are read by the columns that `column` makes.
    pub(super) fn of_columns(table: SchemaRef, column: impl Fn(&Field) -> Box<dyn Column>) -> Rows {
        let columns: Vec<_> = table.fields().iter().map(|field| column(field)).collect();
        Rows { given: vec![false; columns.len()], columns, table, rows: 0, bytes: 0 }
    }

    /// Has a column of timestamps take counts of microseconds.
    pub(super) fn with_micros_in(mut self, column: usize) -> Rows {
        let field = self.table.field(column);
        self.columns[column] = primitive::<TimestampMicrosecondType>(field, scalar::integer);
        self
    }

    pub(super) fn table(&self) -> &SchemaRef {
        &self.table
    }

    /// Whether the row in hand has a value for this column.
    pub(super) fn is_given(&self, column: usize) -> bool {
        self.given[column]
    }

    /// Gives the row in hand a value, or NULL, for one column.
    pub(super) fn set(&mut self, column: usize, text: Option<&str>) -> Result<(), Flaw> {
        let field = self.table.field(column);
        if std::mem::replace(&mut self.given[column], true) {
            return Err(Flaw::repeated_column(field.name()));
        }
        // NULLs take room too: a wide table makes much of a row that says nothing.
        self.bytes += size_of::<u64>() + text.map_or(0, str::len);
        match text {
            Some(text) => self.columns[column]
                .push(text)
                .ok_or_else(|| unfit(field, &format!("'{}'", excerpt(text)))),
            None if field.is_nullable() => {
                self.columns[column].push_null();
                Ok(())
            }
            None => Err(Flaw::missing_value(field)),
        }
    }

    /// Ends the row in hand. The columns that it did not give are NULL.
    pub(super) fn end_row(&mut self) -> Result<(), Flaw> {
        for column in 0..self.columns.len() {
            if !self.given[column] {
                self.set(column, None)?;
            }
        }
        self.given.fill(false);
        self.rows += 1;
        Ok(())
    }

    pub(super) fn is_full(&self) -> bool {
        self.rows >= BATCH_ROWS || self.bytes >= BATCH_BYTES
    }

    /// Takes the rows, if there are any.
    pub(super) fn finish(&mut self) -> Option<RecordBatch> {
        if self.rows == 0 {
            return None;
        }
        (self.rows, self.bytes) = (0, 0);
        let columns = self.columns.iter_mut().map(|column| column.finish()).collect();
        let batch = RecordBatch::try_new(self.table.clone(), columns);
        Some(batch.expect("each row gave each column one value of its type"))
    }
}
