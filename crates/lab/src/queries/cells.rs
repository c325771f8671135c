//! Comparing answers by their values, whichever types two engines chose to hold them in.

use std::cmp::Ordering;

use anyhow::{Result, bail, ensure};
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, TimeUnit, TimestampMicrosecondType};

/// Doubles that are added in another order differ in their last digits.
const TOLERANCE: f64 = 1e-9;

#[derive(Clone, Debug, PartialEq)]
enum Cell {
    Null,
    /// Digits and scale, with no zero at the end of the fraction.
    Exact(i128, i8),
    Float(f64),
    /// Microseconds since 1970. A date is its midnight.
    Time(i64),
    Text(String),
}

/// The rows of one answer.
pub(super) struct Rows(Vec<Vec<Cell>>);

impl Rows {
    /// Unless `is_ordered`, they are sorted, so whatever tells rows apart exactly must come before
    /// any sum of floats.
    pub(super) fn of(batches: &[RecordBatch], is_ordered: bool) -> Result<Rows> {
        let mut rows = Vec::new();
        for batch in batches {
            let first = rows.len();
            rows.resize(first + batch.num_rows(), Vec::new());
            for column in batch.columns() {
                rows[first..].iter_mut().zip(cells(column)?).for_each(|(row, cell)| row.push(cell));
            }
        }
        if !is_ordered {
            rows.sort_by(|left, right| {
                let mut orders = left.iter().zip(right).map(|(left, right)| left.order(right));
                orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
            });
        }
        Ok(Rows(rows))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails with the first difference.
    pub(super) fn ensure_same_as(&self, truth: &Rows) -> Result<()> {
        let (count, true_count) = (self.0.len(), truth.0.len());
        for (number, (row, true_row)) in self.0.iter().zip(&truth.0).enumerate() {
            let agrees = row.iter().zip(true_row).all(|(cell, truth)| cell.agrees_with(truth));
            ensure!(
                agrees && row.len() == true_row.len(),
                "row {number} of {count} is {row:?}, but of DuckDB's {true_count} is {true_row:?}"
            );
        }
        ensure!(count == true_count, "{count} rows, but DuckDB has {true_count}");
        Ok(())
    }
}

fn cells(column: &ArrayRef) -> Result<Vec<Cell>> {
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let as_a = |kind| cast_with_options(column, &kind, &strictly);
    let exact = |scale| -> Result<Vec<_>> {
        let digits = as_a(DataType::Decimal128(38, scale))?;
        let digits = digits.as_primitive::<Decimal128Type>().iter();
        Ok(digits.map(|it| it.map(|digits| Cell::exact(digits, scale))).collect())
    };
    let cells: Vec<_> = match column.data_type() {
        DataType::Null => vec![None; column.len()],
        kind if kind.is_integer() => exact(0)?,
        DataType::Decimal128(_, scale) => exact(*scale)?,
        kind if kind.is_floating() => {
            let floats = as_a(DataType::Float64)?;
            floats.as_primitive::<Float64Type>().iter().map(|it| it.map(Cell::Float)).collect()
        }
        DataType::Timestamp(..) | DataType::Date32 => {
            let times = as_a(DataType::Timestamp(TimeUnit::Microsecond, None))?;
            let times = times.as_primitive::<TimestampMicrosecondType>();
            times.iter().map(|it| it.map(Cell::Time)).collect()
        }
        kind if kind.is_string()
            || matches!(kind, DataType::Boolean | DataType::Dictionary(..)) =>
        {
            let texts = as_a(DataType::Utf8)?;
            texts.as_string::<i32>().iter().map(|it| it.map(|it| Cell::Text(it.into()))).collect()
        }
        kind => bail!("a column of type {kind} cannot be compared"),
    };
    Ok(cells.into_iter().map(|cell| cell.unwrap_or(Cell::Null)).collect())
}

impl Cell {
    fn exact(mut digits: i128, mut scale: i8) -> Cell {
        while scale > 0 && digits % 10 == 0 {
            (digits, scale) = (digits / 10, scale - 1);
        }
        Cell::Exact(digits, scale)
    }

    /// With one NaN and one zero.
    fn number(&self) -> Option<f64> {
        match *self {
            Cell::Exact(digits, scale) => Some(digits as f64 / 10f64.powi(scale.into())),
            Cell::Float(float) => Some(if float.is_nan() { f64::NAN } else { float + 0.0 }),
            _ => None,
        }
    }

    fn agrees_with(&self, truth: &Cell) -> bool {
        let is_rounded = matches!((self, truth), (Cell::Float(_), _) | (_, Cell::Float(_)));
        match self.number().zip(truth.number()) {
            Some((number, truth)) if is_rounded && truth.is_finite() => {
                (number - truth).abs() <= TOLERANCE * truth.abs().max(1.0)
            }
            Some((number, truth)) if is_rounded => number.total_cmp(&truth).is_eq(),
            _ => self == truth,
        }
    }

    fn order(&self, other: &Cell) -> Ordering {
        match (self, other, self.number().zip(other.number())) {
            (Cell::Exact(left, ours), Cell::Exact(right, theirs), Some((a, b))) => {
                a.total_cmp(&b).then((ours, left).cmp(&(theirs, right)))
            }
            (.., Some((left, right))) => left.total_cmp(&right),
            (Cell::Time(left), Cell::Time(right), _) => left.cmp(right),
            (Cell::Text(left), Cell::Text(right), _) => left.cmp(right),
            _ => (*self != Cell::Null).cmp(&(*other != Cell::Null)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Decimal128Array, Float64Array, Int64Array};

    use super::*;

    fn same(ours: impl Array + 'static, theirs: impl Array + 'static) -> bool {
        let rows = |column: ArrayRef| {
            Rows::of(&[RecordBatch::try_from_iter([("c", column)]).unwrap()], false).unwrap()
        };
        rows(Arc::new(ours)).ensure_same_as(&rows(Arc::new(theirs))).is_ok()
    }

    #[test]
    fn only_types_and_the_last_digits_of_floats_are_forgiven() {
        let (floats, integers) = (Float64Array::from_iter_values::<[f64; 1]>, Int64Array::from);
        let hundredths = Decimal128Array::from(vec![700]).with_precision_and_scale(9, 2).unwrap();
        assert!(same(integers(vec![7]), hundredths));
        assert!(same(integers(vec![1, 2]), integers(vec![2, 1])));
        assert!(same(floats([0.1 + 0.2]), floats([0.3])));
        assert!(same(floats([f64::NAN]), floats([-f64::NAN])));

        assert!(!same(integers(vec![i64::MAX]), integers(vec![i64::MAX - 1])));
        assert!(!same(integers(vec![1, 1]), integers(vec![1])));
        assert!(!same(floats([25.000_001]), floats([25.0])));
        assert!(!same(floats([f64::NAN]), floats([0.0])));
        assert!(!same(floats([f64::MAX]), floats([f64::INFINITY])));
        assert!(!same(floats([0.0]), Float64Array::new_null(1)));
    }
}
