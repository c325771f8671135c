//! Comparing answers by their values, whichever types two engines chose to hold them in.

use std::cmp::Ordering;
use std::fmt;

use anyhow::{Result, bail, ensure};
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DataType, Decimal128Type, DurationMicrosecondType, Float64Type, IntervalMonthDayNanoType,
    IntervalUnit, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
};
use chrono::DateTime;

pub(super) const DAY_MICROS: i128 = 86_400_000_000;

/// One value of an answer, apart from the type that held it.
#[derive(Clone, Debug, PartialEq)]
pub enum Cell {
    /// NULL of any type.
    Null,
    /// An integer or a decimal: digits and scale, with no zero at the end of the fraction.
    Exact(i128, i8),
    /// A decimal with too many digits for that, as text without a zero at the end of the fraction.
    Long(String),
    /// A `REAL` or a `DOUBLE`.
    Float(f64),
    /// Microseconds since 1970. A date is its midnight, and a time without a zone is in UTC.
    Time(i64),
    /// Microseconds since midnight.
    TimeOfDay(i64),
    /// The microseconds of an interval, with a month as 30 days, which is how all three compare them.
    Interval(i128),
    /// Text, `true` or `false`, or bytes written as `\x00ff`.
    Text(String),
    /// An array.
    List(Vec<Cell>),
}

/// The rows of one answer.
#[derive(Clone, Debug)]
pub struct Rows(pub Vec<Vec<Cell>>);

impl Rows {
    /// Doubles that are added in another order differ in their last digits.
    pub const TOLERANCE: f64 = 1e-9;

    /// The rows of an answer in Arrow, [`sorted`](Rows::sorted) unless `is_ordered`.
    pub fn of(batches: &[RecordBatch], is_ordered: bool) -> Result<Rows> {
        let mut rows = Vec::new();
        for batch in batches {
            let first = rows.len();
            rows.resize(first + batch.num_rows(), Vec::new());
            for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
                let cells =
                    super::postgres_text::cells(field, column).unwrap_or_else(|| cells(column))?;
                rows[first..].iter_mut().zip(cells).for_each(|(row, cell)| row.push(cell));
            }
        }
        Ok(if is_ordered { Rows(rows) } else { Rows(rows).sorted() })
    }

    /// The same rows in a fixed order. Whatever tells rows apart exactly must come before any sum
    /// of floats, whose last digits would otherwise decide the order.
    pub fn sorted(mut self) -> Rows {
        self.0.sort_by(|left, right| order_lists(left, right));
        self
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails with the first difference.
    pub fn ensure_same_as(&self, truth: &Rows) -> Result<()> {
        self.ensure_close_to(truth, Rows::TOLERANCE)
    }

    /// Likewise, but floats may differ by this share of the truth, or of 1 if that is more.
    pub fn ensure_close_to(&self, truth: &Rows, tolerance: f64) -> Result<()> {
        let (count, true_count) = (self.0.len(), truth.0.len());
        for (number, (row, true_row)) in self.0.iter().zip(&truth.0).enumerate() {
            ensure!(
                lists_agree(row, true_row, tolerance),
                "row {number} of {count} is {}, but of {true_count} should be {}",
                Cell::List(row.clone()),
                Cell::List(true_row.clone()),
            );
        }
        ensure!(count == true_count, "{count} rows, but there should be {true_count}");
        Ok(())
    }
}

fn lists_agree(cells: &[Cell], truth: &[Cell], tolerance: f64) -> bool {
    cells.len() == truth.len()
        && cells.iter().zip(truth).all(|(it, truth)| it.is_close_to(truth, tolerance))
}

fn order_lists(left: &[Cell], right: &[Cell]) -> Ordering {
    let mut orders = left.iter().zip(right).map(|(left, right)| left.order(right));
    orders.find(|order| order.is_ne()).unwrap_or(left.len().cmp(&right.len()))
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
        DataType::Decimal32(_, scale)
        | DataType::Decimal64(_, scale)
        | DataType::Decimal128(_, scale) => exact(*scale)?,
        DataType::Decimal256(..) => {
            let texts = as_a(DataType::Utf8)?;
            texts.as_string::<i32>().iter().map(|it| it.map(Cell::decimal)).collect()
        }
        DataType::Dictionary(_, values) => return cells(&as_a(values.as_ref().clone())?),
        kind if kind.is_floating() => {
            let floats = as_a(DataType::Float64)?;
            floats.as_primitive::<Float64Type>().iter().map(|it| it.map(Cell::Float)).collect()
        }
        DataType::Timestamp(..) | DataType::Date32 | DataType::Date64 => {
            let times = as_a(DataType::Timestamp(TimeUnit::Microsecond, None))?;
            let times = times.as_primitive::<TimestampMicrosecondType>();
            times.iter().map(|it| it.map(Cell::Time)).collect()
        }
        DataType::Time32(_) | DataType::Time64(_) => {
            let times = as_a(DataType::Time64(TimeUnit::Microsecond))?;
            let times = times.as_primitive::<Time64MicrosecondType>();
            times.iter().map(|it| it.map(Cell::TimeOfDay)).collect()
        }
        DataType::Duration(_) => {
            let spans = as_a(DataType::Duration(TimeUnit::Microsecond))?;
            let spans = spans.as_primitive::<DurationMicrosecondType>().iter();
            spans.map(|it| it.map(|micros| Cell::Interval(micros.into()))).collect()
        }
        DataType::Interval(_) => {
            let spans = as_a(DataType::Interval(IntervalUnit::MonthDayNano))?;
            let spans = spans.as_primitive::<IntervalMonthDayNanoType>().iter();
            let cell = |months: i32, days: i32, nanos: i64| {
                let days = i128::from(months) * 30 + i128::from(days);
                Cell::Interval(days * DAY_MICROS + i128::from(nanos / 1_000))
            };
            spans.map(|it| it.map(|it| cell(it.months, it.days, it.nanoseconds))).collect()
        }
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView => {
            let hex = |bytes: &[u8]| bytes.iter().map(|it| format!("{it:02x}")).collect::<String>();
            let blobs = as_a(DataType::Binary)?;
            let blobs = blobs.as_binary::<i32>().iter();
            blobs.map(|it| it.map(|bytes| Cell::Text(format!("\\x{}", hex(bytes))))).collect()
        }
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            let lists = as_a(DataType::List(item.clone()))?;
            let lists = lists.as_list::<i32>().iter();
            let lists = lists.map(|it| it.map(|items| cells(&items).map(Cell::List)).transpose());
            lists.collect::<Result<_>>()?
        }
        kind if kind.is_string() || kind == &DataType::Boolean => {
            let texts = as_a(DataType::Utf8)?;
            texts.as_string::<i32>().iter().map(|it| it.map(|it| Cell::Text(it.into()))).collect()
        }
        kind => bail!("a column of type {kind} cannot be compared"),
    };
    Ok(cells.into_iter().map(|cell| cell.unwrap_or(Cell::Null)).collect())
}

impl Cell {
    pub(super) fn exact(mut digits: i128, mut scale: i8) -> Cell {
        while scale > 0 && digits % 10 == 0 {
            (digits, scale) = (digits / 10, scale - 1);
        }
        Cell::Exact(digits, scale)
    }

    fn decimal(text: &str) -> Cell {
        match super::postgres_text::number(text) {
            Ok(exact @ Cell::Exact(..)) => exact,
            _ if text.contains('.') => {
                Cell::Long(text.trim_end_matches('0').trim_end_matches('.').into())
            }
            _ => Cell::Long(text.into()),
        }
    }

    /// With one NaN and one zero.
    fn number(&self) -> Option<f64> {
        match *self {
            Cell::Exact(digits, scale) => Some(digits as f64 / 10f64.powi(scale.into())),
            Cell::Long(ref digits) => digits.parse().ok(),
            Cell::Float(float) => Some(if float.is_nan() { f64::NAN } else { float + 0.0 }),
            _ => None,
        }
    }

    /// Whether it is the same value, but for the last digits of a float.
    pub fn agrees_with(&self, truth: &Cell) -> bool {
        self.is_close_to(truth, Rows::TOLERANCE)
    }

    fn is_close_to(&self, truth: &Cell, tolerance: f64) -> bool {
        if let (Cell::List(items), Cell::List(truth)) = (self, truth) {
            return lists_agree(items, truth, tolerance);
        }
        let is_rounded = matches!((self, truth), (Cell::Float(_), _) | (_, Cell::Float(_)));
        match self.number().zip(truth.number()) {
            Some((number, truth)) if is_rounded && truth.is_finite() => {
                (number - truth).abs() <= tolerance * truth.abs().max(1.0)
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
            (Cell::TimeOfDay(left), Cell::TimeOfDay(right), _) => left.cmp(right),
            (Cell::Interval(left), Cell::Interval(right), _) => left.cmp(right),
            (Cell::List(left), Cell::List(right), _) => order_lists(left, right),
            (Cell::Text(left), Cell::Text(right), _) => left.cmp(right),
            _ => (*self != Cell::Null).cmp(&(*other != Cell::Null)),
        }
    }
}

impl fmt::Display for Rows {
    /// The first few.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} rows", self.0.len())?;
        self.0.iter().take(8).try_for_each(|row| write!(formatter, " {}", Cell::List(row.clone())))
    }
}

impl fmt::Display for Cell {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Cell::Null => write!(formatter, "NULL"),
            Cell::Exact(digits, 0) => write!(formatter, "{digits}"),
            Cell::Exact(digits, scale) => write!(formatter, "{digits}e{}", -scale),
            Cell::Long(digits) => write!(formatter, "{digits}"),
            Cell::Float(float) => write!(formatter, "{float:?}"),
            Cell::Time(micros) => match DateTime::from_timestamp_micros(*micros) {
                Some(time) => write!(formatter, "{}", time.naive_utc()),
                None => write!(formatter, "{micros} us after 1970"),
            },
            Cell::TimeOfDay(micros) => write!(formatter, "{} s o'clock", *micros as f64 / 1e6),
            Cell::Interval(micros) => write!(formatter, "{} s", *micros as f64 / 1e6),
            Cell::Text(text) => write!(formatter, "{text:?}"),
            Cell::List(items) => {
                let items: Vec<_> = items.iter().map(Cell::to_string).collect();
                write!(formatter, "[{}]", items.join(", "))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Decimal128Array, Decimal256Array, Float64Array, Int64Array};
    use arrow::datatypes::i256;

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

    #[test]
    fn every_place_of_a_wide_decimal_counts() {
        let wide = |last_digit: u8| {
            let digits = i256::from_string(&format!("215{last_digit:037}")).unwrap();
            Decimal256Array::from(vec![digits]).with_precision_and_scale(76, 38).unwrap()
        };
        let short = || Decimal128Array::from(vec![215]).with_precision_and_scale(9, 1).unwrap();
        assert!(same(wide(0), short()) && same(wide(1), wide(1)));
        assert!(!same(wide(1), short()));
        assert!(!same(wide(1), wide(2)));
    }
}
