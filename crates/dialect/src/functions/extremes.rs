//! `greatest` and `least`, where DataFusion is wrong or slow. It compares intervals part by part, and doubles
//! by a call for each row.

use std::sync::Arc;

use arrow::array::{Array, AsArray, Float64Array, IntervalMonthDayNanoArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType::{Float64, Interval};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::{Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::ColumnarValue;

use super::span::length;

pub(super) fn greatest(args: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    Ok(of_doubles(args, |it, best| it.total_cmp(&best).is_gt())?
        .or(first_by(args, |it| -length(it))?))
}

pub(super) fn least(args: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    Ok(of_doubles(args, |it, best| it.total_cmp(&best).is_lt())?.or(first_by(args, length)?))
}

/// The double of each row that no other `beats`, leaving NULLs out. `None` for other types, and for constants.
fn of_doubles(
    args: &[ColumnarValue],
    beats: impl Fn(f64, f64) -> bool,
) -> Result<Option<ColumnarValue>> {
    if args.iter().any(|it| it.data_type() != Float64)
        || args.iter().all(|it| matches!(it, ColumnarValue::Scalar(_)))
    {
        return Ok(None);
    }
    let better = |first: Float64Array, second: Float64Array| {
        let pairs = first.values().iter().zip(second.values());
        let mut best =
            Vec::from_iter(pairs.map(|(&one, &other)| if beats(other, one) { other } else { one }));
        for (absent, other) in [(&first, &second), (&second, &first)] {
            if let Some(nulls) = absent.nulls() {
                (!nulls.inner()).set_indices().for_each(|row| best[row] = other.value(row));
            }
        }
        let nulls = first.nulls().zip(second.nulls());
        Float64Array::new(
            best.into(),
            nulls.map(|(one, other)| NullBuffer::new(one.inner() | other.inner())),
        )
    };
    let columns = ColumnarValue::values_to_arrays(args)?;
    let best = columns.iter().map(|it| it.as_primitive::<Float64Type>().clone()).reduce(better);
    Ok(best.map(|it| ColumnarValue::Array(Arc::new(it))))
}

/// The interval of each row that has the least `key`, as it was given. `None` for other types.
fn first_by(
    args: &[ColumnarValue],
    key: fn(IntervalMonthDayNano) -> i128,
) -> Result<Option<ColumnarValue>> {
    if args.iter().any(|it| it.data_type() != Interval(MonthDayNano)) {
        return Ok(None);
    }
    let columns = ColumnarValue::values_to_arrays(args)?;
    let spans =
        Vec::from_iter(columns.iter().map(|it| it.as_primitive::<IntervalMonthDayNanoType>()));
    let first = |row| {
        spans.iter().filter(|it| it.is_valid(row)).map(|it| it.value(row)).min_by_key(|it| key(*it))
    };
    Ok(Some(match args.iter().all(|it| matches!(it, ColumnarValue::Scalar(_))) {
        true => ScalarValue::IntervalMonthDayNano(first(0)).into(),
        false => ColumnarValue::Array(Arc::new(IntervalMonthDayNanoArray::from_iter(
            (0..columns[0].len()).map(first),
        ))),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nan_is_the_greatest_double_and_null_is_left_out() {
        let column = |values: [Option<f64>; 4]| Float64Array::from_iter(values);
        let first = column([Some(1.0), None, Some(-4.0), None]);
        let second = column([Some(f64::NAN), Some(3.0), None, None]);
        let args = [first, second].map(|it| ColumnarValue::Array(Arc::new(it)));
        for (found, of_both) in [(greatest(&args), f64::NAN), (least(&args), 1.0)] {
            let found = found.unwrap().unwrap().into_array(4).unwrap();
            let expected = column([Some(of_both), Some(3.0), Some(-4.0), None]);
            assert_eq!(found.to_data(), expected.to_data());
        }
    }
}
