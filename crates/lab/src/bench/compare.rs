//! Whether two answers are the same: the same rows in the same order, with nothing forgiven but the
//! rounding that comes from adding floats in a different order.

use anyhow::{Result, bail, ensure};
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{CastOptions, cast, cast_with_options, concat_batches};
use arrow::datatypes::{DataType, Float64Type, TimeUnit};
use arrow::util::display::array_value_to_string;

/// How far floats may differ, relative to their size or, near zero, absolutely. Readings have two
/// decimals at most, so one that is passed through unchanged is in effect compared exactly.
const FLOAT_TOLERANCE: f64 = 1e-9;

/// Fails with the first difference.
pub(super) fn same_answer(batches: &[RecordBatch], truth: &RecordBatch) -> Result<()> {
    let schema = batches.first().unwrap_or(truth).schema();
    let answer = &concat_batches(&schema, batches)?;
    let names = |batch: &RecordBatch| -> Vec<String> {
        batch.schema().fields().iter().map(|field| field.name().clone()).collect()
    };
    let columns = names(truth);
    ensure!(names(answer) == columns, "columns {:?}, not {columns:?}", names(answer));
    let (rows, true_rows) = (answer.num_rows(), truth.num_rows());
    ensure!(rows == true_rows, "{rows} rows, not {true_rows}");

    for ((name, got), wanted) in columns.iter().zip(answer.columns()).zip(truth.columns()) {
        let (got, wanted) = (widen(got)?, widen(wanted)?);
        let (kind, true_kind) = (got.data_type(), wanted.data_type());
        ensure!(kind == true_kind, "{name} is of type {kind}, not {true_kind}");
        if let Some(row) = first_difference(&got, &wanted)? {
            bail!("{name} in row {row} is {}, not {}", show(&got, row)?, show(&wanted, row)?);
        }
    }
    Ok(())
}

/// Engines differ in the width of an integer or the layout of a string, which no user would see.
fn widen(column: &ArrayRef) -> Result<ArrayRef> {
    let widest = match column.data_type() {
        kind if kind.is_integer() => DataType::Int64,
        DataType::Decimal128(_, 0) => DataType::Int64,
        DataType::Timestamp(..) | DataType::Date32 => {
            DataType::Timestamp(TimeUnit::Microsecond, None)
        }
        DataType::Utf8View | DataType::LargeUtf8 => DataType::Utf8,
        DataType::Dictionary(_, values) => return widen(&cast(column, values)?),
        kind => kind.clone(),
    };
    Ok(cast_with_options(column, &widest, &CastOptions { safe: false, ..CastOptions::default() })?)
}

fn first_difference(got: &ArrayRef, wanted: &ArrayRef) -> Result<Option<usize>> {
    let Some(floats) = got.as_primitive_opt::<Float64Type>() else {
        return Ok(distinct(got, wanted)?.values().set_indices().next());
    };
    Ok(floats.iter().zip(wanted.as_primitive::<Float64Type>()).position(|pair| match pair {
        (Some(got), Some(wanted)) => !is_close(got, wanted),
        (got, wanted) => got.is_some() != wanted.is_some(),
    }))
}

fn is_close(got: f64, wanted: f64) -> bool {
    (got - wanted).abs() <= FLOAT_TOLERANCE * wanted.abs().max(1.0)
}

fn show(column: &ArrayRef, row: usize) -> Result<String> {
    Ok(if column.is_null(row) { "NULL".to_owned() } else { array_value_to_string(column, row)? })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int32Array, Int64Array};

    use super::*;

    fn answer(counts: &[i64], means: &[Option<f64>]) -> RecordBatch {
        let counts: ArrayRef = Arc::new(Int64Array::from(counts.to_vec()));
        let means: ArrayRef = Arc::new(Float64Array::from(means.to_vec()));
        RecordBatch::try_from_iter([("n", counts), ("mean", means)]).unwrap()
    }

    fn complaint(answer: &RecordBatch, truth: &RecordBatch) -> String {
        same_answer(std::slice::from_ref(answer), truth).unwrap_err().to_string()
    }

    #[test]
    fn the_order_of_addition_and_the_width_of_integers_are_forgiven() {
        let narrow: ArrayRef = Arc::new(Int32Array::from(vec![3]));
        let mean: ArrayRef = Arc::new(Float64Array::from(vec![0.1 + 0.2 + 0.3]));
        let got = RecordBatch::try_from_iter([("n", narrow), ("mean", mean)]).unwrap();
        same_answer(&[got], &answer(&[3], &[Some(0.3 + 0.2 + 0.1)])).unwrap();
    }

    #[test]
    fn one_row_in_forty_billion_is_not() {
        let truth = answer(&[40_000_000_000], &[None]);
        let got = answer(&[40_000_000_001], &[None]);
        assert_eq!(complaint(&got, &truth), "n in row 0 is 40000000001, not 40000000000");
    }

    #[test]
    fn nor_are_other_floats_nulls_missing_rows_or_another_order() {
        let truth = answer(&[1, 2], &[Some(25.0), Some(0.0)]);
        for (wrong, expected) in [
            (
                answer(&[1, 2], &[Some(25.000_001), Some(0.0)]),
                "mean in row 0 is 25.000001, not 25.0",
            ),
            (answer(&[1, 2], &[Some(f64::NAN), Some(0.0)]), "mean in row 0 is NaN, not 25.0"),
            (answer(&[1, 2], &[Some(25.0), None]), "mean in row 1 is NULL, not 0.0"),
            (answer(&[1], &[Some(25.0)]), "1 rows, not 2"),
            (answer(&[2, 1], &[Some(0.0), Some(25.0)]), "n in row 0 is 2, not 1"),
        ] {
            assert_eq!(complaint(&wrong, &truth), expected);
        }
    }
}
