//! Fits Arrow batches of any size and any reasonable types to a table's schema.
//!
//! The sender's types need not be the table's, since pandas makes floats of integers and
//! nanoseconds of everything. A value is converted if it is still the same value afterwards.

use std::sync::Arc;

use apiary_table::{NANOS_COLUMN, digits};
use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, RecordBatch, StringArray, UInt32Array,
    downcast_dictionary_array, new_null_array,
};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{cast, take};
use arrow::datatypes::{
    ArrowNativeType, DataType, Date32Type, Decimal32Type, Decimal64Type, Decimal128Type,
    Decimal256Type, DecimalType, Field, FieldRef, Float64Type, Int64Type, Schema, SchemaRef,
    TimeUnit, TimestampMicrosecondType,
};
use arrow::error::ArrowError;
use arrow::util::display::array_value_to_string;

use super::{
    BATCH_BYTES, BATCH_ROWS, Error, Flaw, MAX_ROW_BYTES, Position, column, match_columns, scalar,
};

pub(super) struct Conformer {
    table: SchemaRef,
    /// For each of the table's columns, the sender's column that fills it.
    sources: Vec<Option<usize>>,
    /// For each of the sender's columns, whether it is text that comes [unchecked](with_unchecked_views).
    is_text_view: Vec<bool>,
    /// What is left of the sender's batch.
    pending: Option<RecordBatch>,
    rows_done: u64,
    /// The lengths of all the values so far. A time may be a long text, and is then no size as a column.
    pub(super) value_bytes: usize,
}

impl Conformer {
    pub(super) fn new(sent: &Schema, table: SchemaRef) -> Result<Conformer, Flaw> {
        let mut names = Vec::from_iter(sent.fields().iter().map(|field| field.name().as_str()));
        // The files of a table of lines, which a repair may have set aside, end with this hidden column.
        names.pop_if(|name| *name == NANOS_COLUMN);
        let sources = match_columns(names, &table)?;
        for (field, source) in table.fields().iter().zip(&sources) {
            let to = field.data_type();
            let Some(from) = source.map(|source| sent.field(source).data_type()) else { continue };
            if !may_convert(value_type(from), to) {
                let problem = format!("expected values of type {to}, but found {from}");
                return Err(Flaw::new(problem).in_column(field.name()));
            }
        }
        let types = sent.fields().iter().map(|field| value_type(field.data_type()));
        let is_text_view = types.map(|it| *it == DataType::Utf8View).collect();
        Ok(Conformer { table, sources, is_text_view, pending: None, rows_done: 0, value_bytes: 0 })
    }

    /// Takes the sender's next batch, once [`Self::next_batch`] has used up the last.
    pub(super) fn start(&mut self, batch: RecordBatch) {
        self.pending = Some(batch);
    }

    pub(super) fn next_batch(&mut self) -> Result<Option<RecordBatch>, Error> {
        let Some(pending) = self.pending.take().filter(|batch| batch.num_rows() > 0) else {
            return Ok(None);
        };
        let rows = self.rows_that_fit(&pending)?;
        let mut columns = Vec::with_capacity(self.sources.len());
        for (field, source) in self.table.fields().iter().zip(&self.sources) {
            let column = match source {
                Some(at) => {
                    convert(&pending.column(*at).slice(0, rows), self.is_text_view[*at], field)
                }
                None => Ok(new_null_array(field.data_type(), rows)),
            };
            columns.push(column.map_err(|misfit| self.explain(misfit, field))?);
        }
        self.pending = Some(pending.slice(rows, pending.num_rows() - rows));
        self.rows_done += rows as u64;
        let batch = RecordBatch::try_new(self.table.clone(), columns);
        Ok(Some(batch.expect("each column was converted to its field")))
    }

    /// Dictionaries and views let every row repeat one huge value at no cost to the sender, so
    /// rows are measured before they are spelled out.
    fn rows_that_fit(&mut self, batch: &RecordBatch) -> Result<usize, Flaw> {
        let fixed_bytes = size_of::<u64>() * self.sources.len();
        let most = batch.num_rows().min(BATCH_ROWS).min(BATCH_BYTES.div_ceil(fixed_bytes));
        let lengths: Vec<_> = batch.columns().iter().filter_map(|c| value_lengths(c)).collect();
        let mut bytes = 0;
        for row in 0..most {
            let row_bytes = fixed_bytes + lengths.iter().map(|len| len(row)).sum::<usize>();
            if row_bytes > MAX_ROW_BYTES {
                return Err(Flaw::long_row().at(self.position(row)));
            }
            bytes += row_bytes;
            self.value_bytes += row_bytes - fixed_bytes;
            if bytes >= BATCH_BYTES {
                return Ok(row + 1);
            }
        }
        Ok(most)
    }

    fn position(&self, row: usize) -> Position {
        Position::Row(self.rows_done + row as u64 + 1)
    }

    fn explain(&self, misfit: Misfit, field: &Field) -> Flaw {
        match misfit {
            Misfit::Value(row, written) => column::unfit(field, &written).at(self.position(row)),
            Misfit::Null(row) => Flaw::missing_value(field).at(self.position(row)),
            Misfit::Arrow(error) => Flaw::new(error.to_string()).in_column(field.name()),
        }
    }
}

/// The schema by which to read batches for a [`Conformer`]. Arrow checks each view of a text for itself,
/// though millions may be of the same megabytes. So they are read as bytes, and checked as they are spelled out.
pub(super) fn with_unchecked_views(sent: &Schema) -> Schema {
    let unchecked = |field: &FieldRef| {
        let data_type = match field.data_type() {
            DataType::Utf8View => DataType::BinaryView,
            DataType::Dictionary(keys, values) if **values == DataType::Utf8View => {
                DataType::Dictionary(keys.clone(), DataType::BinaryView.into())
            }
            other => other.clone(),
        };
        Field::clone(field).with_data_type(data_type)
    };
    Schema::new(Vec::from_iter(sent.fields().iter().map(unchecked)))
}

fn value_type(data_type: &DataType) -> &DataType {
    match data_type {
        DataType::Dictionary(_, values) => values,
        plain => plain,
    }
}

fn may_convert(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match from {
        Null => true,
        Boolean => *to == Boolean,
        Utf8 | LargeUtf8 | Utf8View => matches!(to, Utf8 | Timestamp(..) | Date32),
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => *to == Binary,
        Timestamp(..) | Date32 | Date64 => matches!(to, Timestamp(..) | Date32),
        _ => from.is_numeric() && to.is_numeric(),
    }
}

/// The length of the value in each row, for the types whose values may be long.
fn value_lengths<'a>(array: &'a dyn Array) -> Option<Box<dyn Fn(usize) -> usize + 'a>> {
    macro_rules! lengths_of {
        ($typed:expr) => {{
            let typed = $typed;
            Some(Box::new(move |row| typed.value(row).len()))
        }};
    }
    match array.data_type() {
        DataType::Utf8 => lengths_of!(array.as_string::<i32>()),
        DataType::LargeUtf8 => lengths_of!(array.as_string::<i64>()),
        DataType::Binary => lengths_of!(array.as_binary::<i32>()),
        DataType::LargeBinary => lengths_of!(array.as_binary::<i64>()),
        DataType::BinaryView => lengths_of!(array.as_binary_view()),
        DataType::FixedSizeBinary(_) => lengths_of!(array.as_fixed_size_binary()),
        _ => downcast_dictionary_array! {
            array => {
                let len = value_lengths(array.values())?;
                // Once it is spelled out, a NULL of a fixed width takes as much room as a value.
                let null_len = match array.values().data_type() {
                    DataType::FixedSizeBinary(width) => width.unsigned_abs() as usize,
                    _ => 0,
                };
                Some(Box::new(move |row| match array.is_valid(row) {
                    true => len(array.keys().value(row).as_usize()),
                    false => null_len,
                }))
            }
            _ => None,
        },
    }
}

/// Why an array cannot become a column.
enum Misfit {
    /// The value in this row, as written here, does not fit.
    Value(usize, String),
    /// This row is NULL, and may not be.
    Null(usize),
    Arrow(ArrowError),
}

impl From<ArrowError> for Misfit {
    fn from(error: ArrowError) -> Misfit {
        Misfit::Arrow(error)
    }
}

impl Misfit {
    fn at(row: usize, array: &dyn Array) -> Misfit {
        array_value_to_string(array, row).map_or_else(Misfit::Arrow, |v| Misfit::Value(row, v))
    }
}

fn convert(sent: &dyn Array, is_text_view: bool, field: &Field) -> Result<ArrayRef, Misfit> {
    let mut sent = spell_out(sent)?;
    // A cast would set aside room for what the views of NULLs point at, which has not been measured.
    if let Some(views) = sent.as_binary_view_opt() {
        let bytes = BinaryArray::from_iter(views);
        sent = match is_text_view {
            true => Arc::new(StringArray::try_from_binary(bytes)?),
            false => Arc::new(bytes),
        };
    }
    check_digits(&sent)?;
    let (from, to) = (sent.data_type(), field.data_type());
    let is_plain_number = |number: &DataType| number.is_integer() || number.is_floating();
    let column = if from == to {
        sent
    } else if from.is_temporal() {
        convert_times(&sent, to)?
    } else if is_plain_number(from) && is_plain_number(to) {
        convert_numbers(&sent, to)?
    } else if from.is_numeric() {
        digits::convert_exactly(&sent, to).map_err(|row| Misfit::at(row, &sent))?
    } else if from.is_null() || matches!(to, DataType::Utf8 | DataType::Binary) {
        cast(&sent, to)?
    } else {
        convert_through_text(&sent, field)?
    };
    if !field.is_nullable()
        && let Some(row) = column.nulls().and_then(|nulls| nulls.iter().position(|valid| !valid))
    {
        return Err(Misfit::Null(row));
    }
    // A query would take a NaN whose sign bit is set for less than every number.
    Ok(apiary_query::one_nan(column))
}

/// A copy without a dictionary. A slice would keep the sender's whole batch in memory.
fn spell_out(array: &dyn Array) -> Result<ArrayRef, ArrowError> {
    match array.as_any_dictionary_opt() {
        Some(dictionary) => take(dictionary.values(), dictionary.keys(), None),
        None => take(array, &UInt32Array::from_iter_values(0..array.len() as u32), None),
    }
}

/// Arrow lets a decimal have more digits than its type says, and Parquet or text would cut them off.
fn check_digits(sent: &dyn Array) -> Result<(), Misfit> {
    fn first_too_long<T: DecimalType>(sent: &dyn Array) -> Option<usize> {
        let decimals = sent.as_primitive::<T>();
        let is_too_long = |value| !T::is_valid_decimal_precision(value, decimals.precision());
        decimals.iter().position(|value| value.is_some_and(is_too_long))
    }
    let row = match sent.data_type() {
        DataType::Decimal32(..) => first_too_long::<Decimal32Type>(sent),
        DataType::Decimal64(..) => first_too_long::<Decimal64Type>(sent),
        DataType::Decimal128(..) => first_too_long::<Decimal128Type>(sent),
        DataType::Decimal256(..) => first_too_long::<Decimal256Type>(sent),
        _ => None,
    };
    let Some(row) = row else { return Ok(()) };
    Err(Misfit::Value(row, format!("more digits than its own {} holds", sent.data_type())))
}

/// Casts there and back again, and looks at the rows that did not survive the trip.
fn convert_numbers(sent: &ArrayRef, to: &DataType) -> Result<ArrayRef, Misfit> {
    let column = cast(sent, to)?;
    let changed: BooleanArray = distinct(sent, &cast(&column, sent.data_type())?)?;
    if changed.true_count() == 0 {
        return Ok(column);
    }
    let floats = cast(sent, &DataType::Float64)?;
    for row in changed.values().set_indices() {
        // The 0.1 of a double and of a float differ in their bits but are meant alike, as are two
        // NaNs, and -0.0 and 0.
        let meant = floats.as_primitive::<Float64Type>().value(row);
        let kept = array_value_to_string(&column, row)?.parse::<f64>();
        let alike = kept.is_ok_and(|kept| kept == meant || kept.is_nan() && meant.is_nan());
        if !(sent.data_type().is_floating() && alike) {
            return Err(Misfit::at(row, sent));
        }
    }
    Ok(column)
}

/// A time with no zone is UTC, and one finer than a microsecond is rounded down.
fn convert_times(sent: &ArrayRef, to: &DataType) -> Result<ArrayRef, Misfit> {
    let (multiplier, divisor) = match sent.data_type() {
        DataType::Date32 => (86_400_000_000, 1),
        DataType::Timestamp(TimeUnit::Second, _) => (1_000_000, 1),
        DataType::Timestamp(TimeUnit::Millisecond, _) | DataType::Date64 => (1_000, 1),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => (1, 1_000),
        _ => (1, 1),
    };
    let micros = |ticks: i64| Some(ticks.checked_mul(multiplier)?.div_euclid(divisor));
    let ticks = cast(sent, &DataType::Int64)?;
    let ticks = ticks.as_primitive::<Int64Type>();
    let column: ArrayRef = if *to == DataType::Date32 {
        Arc::new(ticks.unary_opt::<_, Date32Type>(|ticks| scalar::day_starting_at(micros(ticks)?)))
    } else {
        Arc::new(ticks.unary_opt::<_, TimestampMicrosecondType>(micros).with_data_type(to.clone()))
    };
    if column.null_count() > sent.null_count()
        && let Some(row) = (0..sent.len()).find(|&row| column.is_null(row) && sent.is_valid(row))
    {
        return Err(Misfit::at(row, sent));
    }
    Ok(column)
}

/// For times in strings.
fn convert_through_text(sent: &ArrayRef, field: &Field) -> Result<ArrayRef, Misfit> {
    let mut column = column::for_field(field);
    for (row, text) in cast(sent, &DataType::Utf8)?.as_string::<i32>().iter().enumerate() {
        match text {
            Some(text) => column.push(text).ok_or_else(|| Misfit::at(row, sent))?,
            None => column.push_null(),
        }
    }
    Ok(column.finish())
}
