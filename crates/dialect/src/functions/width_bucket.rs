//! `width_bucket(x, low, high, count)` and `width_bucket(x, thresholds)`: the bin of a histogram that a
//! number falls in, counted from 1, with 0 below the first. The arithmetic is Postgres's, in doubles.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int32Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType::{self, Float64, Int32, List};
use arrow::datatypes::{Float64Type, Int32Type};
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::ColumnarValue;

use super::own::{Call, Own, Types};

pub(super) const WIDTH_BUCKET: Own = Own::new(
    "width_bucket",
    "a number, two bounds and a count; or a number and an array of thresholds",
    types,
    |call| if call.original.args.len() == 2 { by_thresholds(call) } else { evenly(call) },
);

fn types(given: &[DataType]) -> Option<Types> {
    let is_number = |it: &DataType| it.is_numeric() || it.is_null();
    match given {
        [x, List(item)] if is_number(x) && is_number(item.data_type()) => {
            Some((vec![Float64, DataType::new_list(Float64, true)], Int32))
        }
        [_, _, _, count] if given.iter().all(is_number) && !count.is_floating() => {
            Some((vec![Float64, Float64, Float64, Int32], Int32))
        }
        _ => None,
    }
}

fn evenly(call: &Call) -> Result<ArrayRef> {
    let columns = [call.array(0)?, call.array(1)?, call.array(2)?, call.array(3)?];
    let known =
        columns.iter().fold(None, |known, it| NullBuffer::union(known.as_ref(), it.nulls()));
    let [values, lows, highs] =
        [0, 1, 2].map(|it| columns[it].as_primitive::<Float64Type>().values());
    let counts = columns[3].as_primitive::<Int32Type>().values();
    let mut bins = vec![0; call.rows];
    for (row, bin) in bins.iter_mut().enumerate() {
        if known.as_ref().is_none_or(|it| it.is_valid(row)) {
            *bin = even_bin(values[row], lows[row], highs[row], counts[row])?;
        }
    }
    Ok(Arc::new(Int32Array::new(bins.into(), known)))
}

#[inline]
fn even_bin(x: f64, low: f64, high: f64, count: i32) -> Result<i32> {
    if x.is_nan()
        || !low.is_finite()
        || !high.is_finite()
        || low == high
        || !(1..i32::MAX).contains(&count)
    {
        return exec_err!(
            "width_bucket takes no NaN, two finite bounds that differ, and a positive count"
        );
    }
    let (x, low, high) = if low < high { (x, low, high) } else { (-x, -low, -high) };
    let share = match high - low {
        _ if x < low => return Ok(0),
        _ if x >= high => return Ok(count + 1),
        width if width.is_finite() => (x - low) / width,
        _ => (x / 2.0 - low / 2.0) / (high / 2.0 - low / 2.0),
    };
    Ok(((f64::from(count) * share) as i32).min(count - 1) + 1)
}

/// The thresholds are in order, and NaN is the greatest number.
fn by_thresholds(call: &Call) -> Result<ArrayRef> {
    let (values, lists) = (call.array(0)?, call.value(1).to_array(1)?);
    let (is_constant, lists) =
        (matches!(call.value(1), ColumnarValue::Scalar(_)), lists.as_list::<i32>());
    let items = lists.values().as_primitive::<Float64Type>();
    let bin = |(row, x): (usize, Option<f64>)| {
        let row = if is_constant { 0 } else { row };
        let Some(x) = x.filter(|_| lists.is_valid(row)) else { return Ok(None) };
        let within = lists.offsets()[row] as usize..lists.offsets()[row + 1] as usize;
        if items.null_count() > 0 && within.clone().any(|it| items.is_null(it)) {
            return exec_err!("no threshold of width_bucket may be NULL");
        }
        Ok(Some(items.values()[within].partition_point(|it| *it <= x || x.is_nan()) as i32))
    };
    let bins = values.as_primitive::<Float64Type>().iter().enumerate().map(bin);
    Ok(Arc::new(bins.collect::<Result<Int32Array>>()?))
}
