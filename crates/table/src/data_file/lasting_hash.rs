//! Hashes of rows that stay the same when columns are added, renamed or given another type. They are stored, so they
//! must never change.

use std::collections::BTreeSet;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int8Type, Int16Type, Int32Type,
    Int64Type, TimestampMicrosecondType,
};
use twox_hash::XxHash64;

use crate::Definition;

const MICROS_PER_DAY: i128 = 86_400_000_000;

/// One for each of `rows`, from those columns of `table` that are `chosen`. A NULL adds nothing.
///
/// A number that a `REAL` could hold counts as what that prints as, unless its column's number is among the `exact`.
pub(crate) fn lasting_hashes(
    rows: &RecordBatch,
    table: &Definition,
    chosen: impl Fn(&String) -> bool,
    exact: &BTreeSet<u32>,
) -> Vec<u64> {
    let mut hashes = vec![0_u64; rows.num_rows()];
    for (number, field) in table.numbered_columns().filter(|it| chosen(it.1.name())) {
        let Some(column) = rows.column_by_name(field.name()) else { continue };
        let is_exact = exact.contains(&number);
        for (row, hash) in hashes.iter_mut().enumerate().filter(|it| column.is_valid(it.0)) {
            let seed = u64::from(number) << 2;
            *hash = hash.wrapping_add(match value_of(column, row) {
                Value::Decimal(digits, scale) => {
                    XxHash64::oneshot(seed | u64::from(scale) << 40, &digits.to_le_bytes())
                }
                Value::Float(it) => {
                    let it = if is_exact { it } else { as_a_real_prints(it) };
                    XxHash64::oneshot(seed | 1, &it.to_le_bytes())
                }
                Value::Bytes(it) => XxHash64::oneshot(seed | 2, it),
            });
        }
    }
    hashes
}

/// A value in the one form that it has under every type to which its column can be converted.
enum Value<'a> {
    /// A whole number, or a fraction that no double prints as.
    Decimal(i128, u8),
    Float(f64),
    Bytes(&'a [u8]),
}

fn whole<'a>(number: impl Into<i128>) -> Value<'a> {
    Value::Decimal(number.into(), 0)
}

fn value_of(column: &dyn Array, row: usize) -> Value<'_> {
    match *column.data_type() {
        DataType::Boolean => whole(column.as_boolean().value(row)),
        DataType::Int8 => whole(column.as_primitive::<Int8Type>().value(row)),
        DataType::Int16 => whole(column.as_primitive::<Int16Type>().value(row)),
        DataType::Int32 => whole(column.as_primitive::<Int32Type>().value(row)),
        DataType::Int64 => whole(column.as_primitive::<Int64Type>().value(row)),
        DataType::Float32 => float(column.as_primitive::<Float32Type>().value(row).into()),
        DataType::Float64 => float(column.as_primitive::<Float64Type>().value(row)),
        DataType::Decimal128(_, scale) => {
            decimal(column.as_primitive::<Decimal128Type>().value(row), scale.unsigned_abs())
        }
        DataType::Date32 => {
            whole(i128::from(column.as_primitive::<Date32Type>().value(row)) * MICROS_PER_DAY)
        }
        DataType::Timestamp(..) => {
            whole(column.as_primitive::<TimestampMicrosecondType>().value(row))
        }
        DataType::Utf8 => {
            let text = column.as_string::<i32>().value(row);
            let number = text.parse::<i64>().ok().filter(|it| it.to_string() == text);
            number.map_or(Value::Bytes(text.as_bytes()), whole)
        }
        DataType::Binary => Value::Bytes(column.as_binary::<i32>().value(row)),
        ref other => unreachable!("no column of a table is {other}"),
    }
}

fn float<'a>(number: f64) -> Value<'a> {
    if number.fract() == 0.0 && number.abs() < 1e38 {
        whole(number as i128)
    } else {
        Value::Float(if number.is_nan() { f64::NAN } else { number })
    }
}

/// A `REAL` becomes the double of its value, but the decimal that it prints as.
fn as_a_real_prints(number: f64) -> f64 {
    match f64::from(number as f32) == number {
        true => format!("{:e}", number as f32).parse().expect("it is a number"),
        false => number,
    }
}

fn decimal<'a>(mut digits: i128, mut scale: u8) -> Value<'a> {
    while scale > 0 && digits % 10 == 0 {
        (digits, scale) = (digits / 10, scale - 1);
    }
    if scale > 0 {
        let double: f64 = format!("{digits}e-{scale}").parse().expect("it is a number");
        if format!("{double:e}").replace('.', "").starts_with(&format!("{digits}e")) {
            return float(double);
        }
    }
    Value::Decimal(digits, scale)
}
