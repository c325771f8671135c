//! The [states](State) of one numeric column in each cell of a rollup, while it is being built.
//!
//! These are the definitions of [`State`] over again, as plain loops. Through the query engine, with
//! an accumulator for each state, summarising a file took several times as long as sorting it.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Float64Array, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use datafusion::common::Result;

use crate::summary::state::State;
use crate::summary::variance::Moments;

/// The values of a column in one batch, without its NULLs. They are shared by all rollups.
pub(super) struct Values {
    rows: Vec<u32>,
    doubles: Vec<f64>,
    /// Empty for a float, and unscaled for a decimal.
    whole: Vec<i128>,
}

impl Values {
    pub(super) fn of(column: &ArrayRef) -> Result<Values> {
        let rows: Vec<u32> = match column.nulls() {
            Some(nulls) => nulls.inner().set_indices_u32().collect(),
            None => (0..column.len() as u32).collect(),
        };
        fn pick<T: Copy, U: From<T>>(values: &[T], rows: &[u32]) -> Vec<U> {
            rows.iter().map(|&row| values[row as usize].into()).collect()
        }
        let doubles = cast(column, &DataType::Float64)?;
        let doubles = pick(doubles.as_primitive::<Float64Type>().values(), &rows);
        let whole = match column.data_type() {
            DataType::Float32 | DataType::Float64 => Vec::new(),
            DataType::Decimal128(..) => {
                pick(column.as_primitive::<Decimal128Type>().values(), &rows)
            }
            _ => pick(cast(column, &DataType::Int64)?.as_primitive::<Int64Type>().values(), &rows),
        };
        Ok(Values { rows, doubles, whole })
    }
}

/// One column's states, by cell.
pub(super) struct Measure {
    doubles: Vec<Doubles>,
    /// `None` for a float.
    whole: Option<Vec<Whole>>,
}

#[derive(Clone, Copy)]
struct Doubles {
    moments: Moments,
    least: Rank,
    greatest: Rank,
}

/// What a double cannot hold exactly of an integer or a decimal.
#[derive(Clone, Copy)]
struct Whole {
    sum: i128,
    least: i128,
    greatest: i128,
}

/// A double, as an integer that compares as SQL's `min` and `max` do: every NaN is greatest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank(i64);

impl Rank {
    fn of(value: f64) -> Rank {
        Rank(Rank::mirror(if value.is_nan() { f64::NAN } else { value }.to_bits() as i64))
    }

    fn value(self) -> f64 {
        f64::from_bits(Rank::mirror(self.0) as u64)
    }

    /// The bits of negative doubles run the wrong way.
    fn mirror(bits: i64) -> i64 {
        bits ^ ((bits >> 63) & i64::MAX)
    }
}

impl Doubles {
    const EMPTY: Doubles =
        Doubles { moments: Moments::NONE, least: Rank(i64::MAX), greatest: Rank(i64::MIN) };

    fn add(&mut self, value: f64) {
        self.moments.add(value);
        self.least = self.least.min(Rank::of(value));
        self.greatest = self.greatest.max(Rank::of(value));
    }

    fn absorb(&mut self, other: Doubles) {
        self.moments.absorb(other.moments);
        self.least = self.least.min(other.least);
        self.greatest = self.greatest.max(other.greatest);
    }
}

impl Whole {
    const EMPTY: Whole = Whole { sum: 0, least: i128::MAX, greatest: i128::MIN };

    /// A sum wraps, as SQL's does.
    fn absorb(&mut self, other: Whole) {
        self.sum = self.sum.wrapping_add(other.sum);
        self.least = self.least.min(other.least);
        self.greatest = self.greatest.max(other.greatest);
    }
}

impl Measure {
    pub(super) fn new(data_type: &DataType) -> Measure {
        Measure { doubles: Vec::new(), whole: (!data_type.is_floating()).then(Vec::new) }
    }

    /// Adds empty cells, or drops the last ones.
    pub(super) fn resize(&mut self, cells: usize) {
        self.doubles.resize(cells, Doubles::EMPTY);
        self.whole.iter_mut().for_each(|whole| whole.resize(cells, Whole::EMPTY));
    }

    /// Adds each value to its row's cell.
    pub(super) fn add(&mut self, values: &Values, cell_of_row: &[u32]) {
        let cells = values.rows.iter().map(|&row| cell_of_row[row as usize] as usize);
        for (cell, &value) in cells.clone().zip(&values.doubles) {
            self.doubles[cell].add(value);
        }
        if let Some(whole) = &mut self.whole {
            for (cell, &value) in cells.zip(&values.whole) {
                whole[cell].absorb(Whole { sum: value, least: value, greatest: value });
            }
        }
    }

    /// Merges each cell of `finer` into the one that it is a part of.
    pub(super) fn absorb(&mut self, finer: &Measure, cell_of_finer: &[u32]) {
        for (&cell, &part) in cell_of_finer.iter().zip(&finer.doubles) {
            self.doubles[cell as usize].absorb(part);
        }
        if let Some((whole, finer)) = self.whole.as_mut().zip(finer.whole.as_ref()) {
            for (&cell, &part) in cell_of_finer.iter().zip(finer) {
                whole[cell as usize].absorb(part);
            }
        }
    }

    /// `state` in each cell, as `data_type`. But for the count, it is NULL where there is no value.
    pub(super) fn column(&self, state: &State, data_type: &DataType) -> Result<ArrayRef> {
        let cells = || self.doubles.iter().map(|cell| (cell.moments.count > 0).then_some(cell));
        let doubles = |get: fn(&Doubles) -> f64| -> ArrayRef {
            Arc::new(Float64Array::from_iter(cells().map(|cell| cell.map(get))))
        };
        let whole = |get: fn(&Whole) -> i128| -> ArrayRef {
            let values = cells().zip(self.whole.iter().flatten());
            let values = values.map(|(cell, whole)| cell.map(|_| get(whole)));
            match data_type {
                DataType::Decimal128(..) => {
                    Arc::new(Decimal128Array::from_iter(values).with_data_type(data_type.clone()))
                }
                _ => Arc::new(Int64Array::from_iter(values.map(|it| it.map(|it| it as i64)))),
            }
        };
        let column = match state {
            State::Rows => unreachable!("rows are counted for a cell, not for a column"),
            State::Count(_) => {
                let counts = self.doubles.iter().map(|cell| cell.moments.count);
                Arc::new(Int64Array::from_iter_values(counts))
            }
            State::Total(_) => doubles(|cell| cell.moments.total),
            State::M2(_) => doubles(|cell| cell.moments.m2),
            State::Sum(_) => whole(|cell| cell.sum),
            State::Min(_) if self.whole.is_some() => whole(|cell| cell.least),
            State::Max(_) if self.whole.is_some() => whole(|cell| cell.greatest),
            State::Min(_) => doubles(|cell| cell.least.value()),
            State::Max(_) => doubles(|cell| cell.greatest.value()),
        };
        Ok(cast(&column, data_type)?)
    }
}
