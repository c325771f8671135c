//! The binary format of `COPY`. Each value has the type by which a query's answer describes its column.

use std::fmt::Write;
use std::sync::Arc;

use apiary_query::parse::{self, Excess};
use apiary_table::{Definition, MAX_ROW_BYTES};
use arrow::array::{
    Array, ArrayRef, BinaryArray, BinaryBuilder, BooleanArray, PrimitiveArray, RecordBatch,
    StringArray, new_null_array,
};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int8Type,
    Int16Type, Int32Type, Int64Type, SchemaRef, TimestampMicrosecondType,
};
use bytes::Buf;

use super::Reader;
use crate::formats::decode::column::unfit;
use crate::formats::decode::{BATCH_BYTES, BATCH_ROWS, Flaw, Position};

/// What the data begins with. Four bytes of flags follow, and the length of an extension.
pub const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";
/// Postgres counts time from the year 2000.
const EPOCH_DAYS: i32 = 10_957;
const EPOCH_MICROS: i64 = EPOCH_DAYS as i64 * 86_400_000_000;

pub(super) struct Binary {
    table: SchemaRef,
    /// The table's column for each field, and the values of this batch as they were sent.
    fields: Vec<(usize, BinaryBuilder)>,
    /// For each of the table's columns.
    excesses: Vec<Excess>,
    expects: Part,
    rows_done: u64,
    rows: usize,
    bytes: usize,
}

enum Part {
    Header,
    Row,
    Nothing,
}

impl Binary {
    pub(super) fn new(table: &Definition, columns: Vec<usize>) -> Binary {
        let fields =
            columns.into_iter().map(|it| (it, BinaryBuilder::with_capacity(0, 0))).collect();
        let excesses =
            table.schema.fields().iter().map(|it| super::excess(table, it.name())).collect();
        let table = table.schema.clone();
        Binary { table, fields, excesses, expects: Part::Header, rows_done: 0, rows: 0, bytes: 0 }
    }

    fn position(&self, row: usize) -> Position {
        Position::Row(self.rows_done + row as u64 + 1)
    }

    /// Moves `rest` past one part, or returns `None` if it is not all there.
    fn take(&mut self, rest: &mut &[u8]) -> Option<Result<(), Flaw>> {
        let position = self.position(self.rows);
        let wrong = |problem: &str| Some(Err(Flaw::new(problem).at(position)));
        match self.expects {
            Part::Nothing => return wrong("there is more data after its end"),
            Part::Header => {
                let signature = rest.split_off(..BINARY_SIGNATURE.len())?;
                if signature != BINARY_SIGNATURE || rest.try_get_u32().ok()? >> 16 != 0 {
                    return wrong("the data is not in the binary format of COPY");
                }
                value(rest)?;
                self.expects = Part::Row;
            }
            Part::Row => match rest.try_get_i16().ok()? {
                -1 => self.expects = Part::Nothing,
                count if count as usize != self.fields.len() => {
                    return wrong(&format!("expected {} fields, not {count}", self.fields.len()));
                }
                count => {
                    let mut after = *rest;
                    (0..count).try_for_each(|_| value(&mut after).map(drop))?;
                    let bytes = rest.len() - after.len();
                    if bytes > MAX_ROW_BYTES {
                        return Some(Err(Flaw::long_row().at(position)));
                    }
                    for (_, values) in &mut self.fields {
                        values.append_option(value(rest)?);
                    }
                    self.rows += 1;
                    self.bytes += bytes + size_of::<u64>() * self.table.fields().len();
                }
            },
        }
        Some(Ok(()))
    }
}

/// Takes a length and so many bytes. A negative length is NULL.
fn value<'a>(rest: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match usize::try_from(rest.try_get_i32().ok()?) {
        Ok(bytes) => rest.split_off(..bytes).map(Some),
        Err(_) => Some(None),
    }
}

impl Reader for Binary {
    fn read(&mut self, data: &[u8], _: bool) -> Result<Option<usize>, Flaw> {
        let mut rest = data;
        Ok(self.take(&mut rest).transpose()?.map(|()| data.len() - rest.len()))
    }

    fn is_full(&self) -> bool {
        self.rows >= BATCH_ROWS || self.bytes >= BATCH_BYTES
    }

    fn finish(&mut self) -> Result<Option<RecordBatch>, Flaw> {
        if self.rows == 0 {
            return Ok(None);
        }
        let mut sent = vec![None; self.table.fields().len()];
        self.fields.iter_mut().for_each(|(column, values)| sent[*column] = Some(values.finish()));
        let columns = self.table.fields().iter().zip(sent).zip(&self.excesses);
        let columns = columns.map(|((field, sent), excess)| {
            let Some(sent) = sent else { return Ok(new_null_array(field.data_type(), self.rows)) };
            if !field.is_nullable() && sent.null_count() > 0 {
                let row = sent.iter().take_while(Option::is_some).count();
                return Err(Flaw::missing_value(field).at(self.position(row)));
            }
            convert(&sent, field.data_type(), *excess).map(apiary_query::one_nan).map_err(|row| {
                let number = numeric_as_text(&mut sent.value(row))
                    .filter(|_| field.data_type().is_decimal());
                let found = number.unwrap_or_else(|| {
                    format!("another value, of {} bytes", sent.value(row).len())
                });
                unfit(field, &found).at(self.position(row))
            })
        });
        let batch = RecordBatch::try_new(self.table.clone(), columns.collect::<Result<_, _>>()?);
        self.rows_done += self.rows as u64;
        (self.rows, self.bytes) = (0, 0);
        Ok(Some(batch.expect("each column was converted to its field")))
    }
}

/// The error is the first row whose value does not fit.
fn convert(sent: &BinaryArray, to: &DataType, excess: Excess) -> Result<ArrayRef, usize> {
    macro_rules! number {
        ($native:ty, $bytes:expr) => {
            $bytes.try_into().ok().map(<$native>::from_be_bytes)
        };
    }
    match *to {
        DataType::Binary => Ok(Arc::new(sent.clone())),
        DataType::Utf8 => Ok(Arc::new(each::<StringArray, _>(sent, |it| str::from_utf8(it).ok())?)),
        DataType::Boolean => {
            Ok(Arc::new(each::<BooleanArray, _>(sent, |it| Some(number!(u8, it)? != 0))?))
        }
        DataType::Int8 => primitive::<Int8Type>(sent, to, |it| number!(i16, it)?.try_into().ok()),
        DataType::Int16 => primitive::<Int16Type>(sent, to, |it| number!(i16, it)),
        DataType::Int32 => primitive::<Int32Type>(sent, to, |it| number!(i32, it)),
        DataType::Int64 => primitive::<Int64Type>(sent, to, |it| number!(i64, it)),
        DataType::Float32 => primitive::<Float32Type>(sent, to, |it| number!(f32, it)),
        DataType::Float64 => primitive::<Float64Type>(sent, to, |it| number!(f64, it)),
        DataType::Decimal128(precision, scale) => {
            primitive::<Decimal128Type>(sent, to, |mut it| {
                let text = numeric_as_text(&mut it).filter(|_| it.is_empty())?;
                parse::decimal(&text, precision, scale, excess)
            })
        }
        // The least and the greatest number stand for infinities, which no table holds.
        DataType::Date32 => primitive::<Date32Type>(sent, to, |it| {
            number!(i32, it).filter(|it| *it != i32::MIN)?.checked_add(EPOCH_DAYS)
        }),
        DataType::Timestamp(..) => primitive::<TimestampMicrosecondType>(sent, to, |it| {
            number!(i64, it).filter(|it| *it != i64::MIN)?.checked_add(EPOCH_MICROS)
        }),
        ref other => unreachable!("no table has a column of type {other}"),
    }
}

fn primitive<T: ArrowPrimitiveType>(
    sent: &BinaryArray,
    to: &DataType,
    read: impl Fn(&[u8]) -> Option<T::Native>,
) -> Result<ArrayRef, usize> {
    let values = sent.iter().enumerate();
    let values = values.map(|(row, it)| it.map_or(Some(T::default_value()), &read).ok_or(row));
    let values = values.collect::<Result<Vec<_>, _>>()?.into();
    Ok(Arc::new(PrimitiveArray::<T>::new(values, sent.nulls().cloned()).with_data_type(to.clone())))
}

fn each<'a, A: FromIterator<Option<T>>, T>(
    sent: &'a BinaryArray,
    read: impl Fn(&'a [u8]) -> Option<T>,
) -> Result<A, usize> {
    sent.iter().enumerate().map(|(row, it)| it.map(|it| read(it).ok_or(row)).transpose()).collect()
}

/// Takes a `numeric` from `sent`. Its digits are in base 10,000, and its weight is the power of the first.
pub fn numeric_as_text(sent: &mut &[u8]) -> Option<String> {
    let mut next = || sent.try_get_i16().ok().map(i32::from);
    let (count, weight, sign, scale) = (next()?, next()?, next()?, next()?);
    let sign = match sign as u16 {
        0 => "",
        0x4000 => "-",
        0xC000 => return Some("NaN".to_owned()),
        0xD000 => return Some("Infinity".to_owned()),
        0xF000 => return Some("-Infinity".to_owned()),
        _ => return None,
    };
    let mut digits = "0".to_owned();
    for _ in 0..count {
        write!(digits, "{:04}", next().filter(|digit| (0..10_000).contains(digit))?).ok()?;
    }
    // The last group is padded with zeros, which are not part of the scale.
    let mut exponent = if count == 0 { -scale } else { 4 * (weight + 1 - count) };
    while exponent < -scale && digits.len() > 1 && digits.ends_with('0') {
        digits.pop();
        exponent += 1;
    }
    Some(format!("{sign}{digits}e{exponent}"))
}
