//! Times and numbers as unsigned integers in the same order, so that one loop can compare any of them.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, Int64Array};
use arrow::buffer::NullBuffer;
use arrow::compute::cast;
use arrow::datatypes::DataType::{self, Date32, Duration, Float64, Int32, Int64, Timestamp};
use arrow::datatypes::{Float64Type, Int64Type};
use datafusion::common::Result;

const SIGN: u64 = 1 << 63;

pub(super) fn exists_for(data_type: &DataType) -> bool {
    data_type.is_signed_integer()
        || matches!(data_type, DataType::Float32 | Float64 | Date32 | Timestamp(..) | Duration(_))
}

/// The two zeros have one ordinal, and so has every NaN, which is greatest. That of a NULL is arbitrary.
pub(super) fn of(values: &ArrayRef) -> Result<Vec<u64>> {
    if !values.data_type().is_floating() {
        let wholes = cast(values, &Int64)?;
        let wholes = wholes.as_primitive::<Int64Type>().values().iter();
        return Ok(wholes.map(|it| it.cast_unsigned() ^ SIGN).collect());
    }
    let ordinal = |float: &f64| {
        let bits = if float.is_nan() { f64::NAN } else { float + 0.0 }.to_bits();
        if bits & SIGN == 0 { bits | SIGN } else { !bits }
    };
    Ok(cast(values, &Float64)?.as_primitive::<Float64Type>().values().iter().map(ordinal).collect())
}

/// The values of `data_type` that have these ordinals.
pub(super) fn values(ordinals: &[Option<u64>], data_type: &DataType) -> Result<ArrayRef> {
    let float = |it: u64| f64::from_bits(if it & SIGN == 0 { !it } else { it ^ SIGN });
    let whole = |it: u64| (it ^ SIGN).cast_signed();
    let wide: ArrayRef = match data_type.is_floating() {
        true => Arc::new(Float64Array::from_iter(ordinals.iter().map(|it| it.map(float)))),
        false => Arc::new(Int64Array::from_iter(ordinals.iter().map(|it| it.map(whole)))),
    };
    let narrow = if *data_type == Date32 { cast(&wide, &Int32)? } else { wide };
    Ok(cast(&narrow, data_type)?)
}

/// The rows for which an aggregate's `FILTER` is true.
pub(super) fn passing(filter: Option<&BooleanArray>) -> Option<NullBuffer> {
    filter.and_then(|it| NullBuffer::union(Some(&NullBuffer::new(it.values().clone())), it.nulls()))
}
