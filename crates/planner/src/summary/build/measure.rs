//! The [states](State) of one numeric column in each cell of a rollup, while it is being built.
//!
//! These are the definitions of [`State`] over again, as plain loops. Through the query engine, with
//! an accumulator for each state, summarising a file took several times as long as sorting it.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Float64Array, Int64Array,
    TimestampMicrosecondArray as Times,
};
use arrow::buffer::ScalarBuffer;
use arrow::compute::{cast, filter};
use arrow::datatypes::{DataType, Decimal128Type, Field, FieldRef, Float64Type, Int64Type};
use datafusion::common::Result;

use crate::summary::bands::Rank;
use crate::summary::extreme_time::ExtremeTime;
use crate::summary::state::State;
use crate::summary::variance::Moments;

/// Fewer values than this are added to their cell one by one.
const MANY_VALUES: usize = 8;

/// Neighbouring rows of a batch that are in one cell.
pub(super) struct Stretch {
    pub(super) cell: u32,
    pub(super) rows: Range<u32>,
}

/// The values of a column in one batch, without its NULLs. They are shared by all rollups.
pub(super) struct Values {
    /// For each row, and then for the end, how many values come before it; `None` if no row is NULL.
    before: Option<Vec<u32>>,
    doubles: ScalarBuffer<f64>,
    /// Empty for a float, and unscaled for a decimal.
    whole: ScalarBuffer<i128>,
    /// The time of each, if those of extremes are kept.
    times: ScalarBuffer<i64>,
}

impl Values {
    pub(super) fn of(column: &ArrayRef, times: Option<&Times>) -> Result<Values> {
        let times = match (times, column.nulls()) {
            (None, _) => ScalarBuffer::default(),
            (Some(times), None) => times.values().clone(),
            (Some(times), Some(nulls)) => {
                nulls.valid_indices().map(|it| times.values()[it]).collect()
            }
        };
        let (column, before) = match column.nulls().filter(|it| it.null_count() > 0) {
            None => (Arc::clone(column), None),
            Some(nulls) => {
                let mut count = 0;
                let before = nulls.iter().chain([false]).map(|is_valid| {
                    count += u32::from(is_valid);
                    count - u32::from(is_valid)
                });
                (filter(column, &nulls.inner().clone().into())?, Some(before.collect()))
            }
        };
        Ok(Values { before, doubles: doubles(&column)?, whole: whole(&column)?, times })
    }

    /// Where those of some `rows` are.
    fn of_rows(&self, rows: &Range<u32>) -> Range<usize> {
        let place = |row: u32| self.before.as_ref().map_or(row, |it| it[row as usize]) as usize;
        place(rows.start)..place(rows.end)
    }
}

fn doubles(column: &ArrayRef) -> Result<ScalarBuffer<f64>> {
    Ok(cast(column, &DataType::Float64)?.as_primitive::<Float64Type>().values().clone())
}

fn whole(column: &ArrayRef) -> Result<ScalarBuffer<i128>> {
    Ok(match column.data_type() {
        DataType::Float32 | DataType::Float64 => ScalarBuffer::default(),
        DataType::Decimal128(..) => column.as_primitive::<Decimal128Type>().values().clone(),
        _ => {
            let integers = cast(column, &DataType::Int64)?;
            integers.as_primitive::<Int64Type>().values().iter().map(|&it| it.into()).collect()
        }
    })
}

/// One column's states, by cell. They end with the last cell that has a value, so an empty column takes no memory.
pub(super) struct Measure {
    field: Field,
    doubles: Vec<Doubles>,
    /// `None` for a float.
    whole: Option<Vec<Whole>>,
    /// `None` unless they are kept.
    extremes: Option<Vec<Extremes>>,
}

/// The first row with the lowest value, and the first with the highest. Each is a key that is less for a
/// more extreme value, and then an [encoded](ExtremeTime::encode) time.
#[derive(Clone, Copy)]
struct Extremes([(i64, i64); 2]);

impl Extremes {
    const EMPTY: Extremes = Extremes([(i64::MAX, i64::MAX); 2]);

    /// Each of the two is a [key](Extremes::key) and an encoded time.
    fn new(lowest: (i64, i64), (highest, time): (i64, i64)) -> Extremes {
        Extremes([lowest, (!highest, time)])
    }

    /// An integer in SQL's order for the value at `place`: from `whole`, which is empty for a float.
    fn key(doubles: &[f64], whole: &[i128], place: usize) -> i64 {
        whole.get(place).map_or_else(|| Rank::of(doubles[place] + 0.0).0, |&it| it as i64)
    }

    fn absorb(&mut self, other: Extremes) {
        self.0 = [self.0[0].min(other.0[0]), self.0[1].min(other.0[1])];
    }

    /// `cell` has been given the same values, and none that lies between its ends can be an extreme.
    fn add_all(&mut self, values: &Values, places: Range<usize>, cell: &Doubles) {
        let (least, greatest) = (cell.least.value(), cell.greatest.value());
        let doubles = places.clone().zip(&values.doubles[places]);
        for (place, _) in doubles.filter(|&(_, &value)| !(value > least && value < greatest)) {
            let key = Extremes::key(&values.doubles, &values.whole, place);
            if key <= self.0[0].0 || !key <= self.0[1].0 {
                let row = (key, ExtremeTime::encode(values.times[place], values.doubles[place]));
                self.absorb(Extremes::new(row, row));
            }
        }
    }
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

impl Doubles {
    const EMPTY: Doubles =
        Doubles { moments: Moments::NONE, least: Rank(i64::MAX), greatest: Rank(i64::MIN) };

    fn add(&mut self, value: f64) {
        self.moments.add(value);
        self.least = self.least.min(Rank::of(value));
        self.greatest = self.greatest.max(Rank::of(value));
    }

    fn add_all(&mut self, values: &[f64]) {
        match (values.len() >= MANY_VALUES).then(|| Doubles::of_finite(values)).flatten() {
            Some(all) => self.absorb(all),
            None => values.iter().for_each(|&value| self.add(value)),
        }
    }

    /// Those of some `values`, with one division in all, unless they or their sums are not finite.
    fn of_finite(values: &[f64]) -> Option<Doubles> {
        let (count, first) = (values.len(), values[0]);
        // Reckoned from the first, the mean of equal values is exact, and so they have no spread.
        let mean = first + sum(values, |it| it - first) / count as f64;
        let (total, m2) = (sum(values, |it| it), sum(values, |it| (it - mean) * (it - mean)));
        if !(total.is_finite() && m2.is_finite()) {
            return None;
        }
        let lower = |least: f64, it: f64| if it < least { it } else { least };
        let higher = |greatest: f64, it: f64| if it > greatest { it } else { greatest };
        let least = fold(values, first, lower).into_iter().fold(first, lower);
        let greatest = fold(values, first, higher).into_iter().fold(first, higher);
        // Only ranks tell the two zeros apart.
        let ranks = || values.iter().map(|&it| Rank::of(it));
        Some(Doubles {
            moments: Moments { count: count as i64, total, m2 },
            least: if least == 0.0 { ranks().min()? } else { Rank::of(least) },
            greatest: if greatest == 0.0 { ranks().max()? } else { Rank::of(greatest) },
        })
    }

    fn absorb(&mut self, other: Doubles) {
        self.moments.absorb(other.moments);
        self.least = self.least.min(other.least);
        self.greatest = self.greatest.max(other.greatest);
    }
}

/// Folds `values` in four lanes, so that no step waits for the one before.
#[inline(always)]
fn fold(values: &[f64], start: f64, step: impl Fn(f64, f64) -> f64) -> [f64; 4] {
    let (mut lanes, (groups, rest)) = ([start; 4], values.as_chunks::<4>());
    for group in groups {
        lanes = std::array::from_fn(|lane| step(lanes[lane], group[lane]));
    }
    lanes[0] = rest.iter().copied().fold(lanes[0], step);
    lanes
}

fn sum(values: &[f64], term: impl Fn(f64) -> f64) -> f64 {
    fold(values, 0.0, |sum, it| sum + term(it)).into_iter().sum()
}

impl Whole {
    const EMPTY: Whole = Whole { sum: 0, least: i128::MAX, greatest: i128::MIN };

    /// A sum wraps, which [`overflow`](crate::summary::overflow) notices when it is read.
    fn absorb(&mut self, other: Whole) {
        self.sum = self.sum.wrapping_add(other.sum);
        self.least = self.least.min(other.least);
        self.greatest = self.greatest.max(other.greatest);
    }
}

impl Measure {
    /// It cannot keep the times of the extremes of a decimal.
    pub(super) fn new(field: &Field, keeps_times: bool) -> Measure {
        Measure {
            field: field.clone(),
            doubles: Vec::new(),
            whole: (!field.data_type().is_floating()).then(Vec::new),
            extremes: keeps_times.then(Vec::new),
        }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of_val(&self.doubles[..])
            + self.whole.as_deref().map_or(0, size_of_val)
            + self.extremes.as_deref().map_or(0, size_of_val)
    }

    /// Adds empty cells, up to the last of `cells`.
    fn make_room(&mut self, cells: impl Iterator<Item = usize>) {
        let length = cells.fold(self.doubles.len(), |length, cell| length.max(cell + 1));
        self.doubles.resize(length, Doubles::EMPTY);
        self.whole.iter_mut().for_each(|whole| whole.resize(length, Whole::EMPTY));
        self.extremes.iter_mut().for_each(|extremes| extremes.resize(length, Extremes::EMPTY));
    }

    /// Adds the values of each stretch to its cell.
    pub(super) fn add(&mut self, values: &Values, stretches: &[Stretch]) {
        let stretches = stretches.iter().map(|it| (it.cell as usize, values.of_rows(&it.rows)));
        let stretches = stretches.filter(|(_, places)| !places.is_empty());
        self.make_room(stretches.clone().map(|(cell, _)| cell));
        for (cell, places) in stretches.clone() {
            self.doubles[cell].add_all(&values.doubles[places]);
        }
        if let Some(extremes) = &mut self.extremes {
            stretches.clone().for_each(|(cell, places)| {
                extremes[cell].add_all(values, places, &self.doubles[cell])
            });
        }
        if let Some(whole) = &mut self.whole {
            for (cell, places) in stretches {
                let mut all = whole[cell];
                for &value in &values.whole[places] {
                    all.absorb(Whole { sum: value, least: value, greatest: value });
                }
                whole[cell] = all;
            }
        }
    }

    /// Merges each cell of `finer` into the one that it is a part of.
    pub(super) fn absorb(&mut self, finer: &Measure, cell_of_finer: &[u32]) {
        self.make_room(cell_of_finer[..finer.doubles.len()].iter().map(|&cell| cell as usize));
        for (&cell, &part) in cell_of_finer.iter().zip(&finer.doubles) {
            self.doubles[cell as usize].absorb(part);
        }
        if let Some((whole, finer)) = self.whole.as_mut().zip(finer.whole.as_ref()) {
            for (&cell, &part) in cell_of_finer.iter().zip(finer) {
                whole[cell as usize].absorb(part);
            }
        }
        if let Some((extremes, finer)) = self.extremes.as_mut().zip(finer.extremes.as_ref()) {
            for (&cell, &part) in cell_of_finer.iter().zip(finer) {
                extremes[cell as usize].absorb(part);
            }
        }
    }

    /// Merges stored cells into those that they are parts of. It consumes as many of `columns` as
    /// [`Measure::take`] makes. They are all NULL if the cells are from before the column was added.
    pub(super) fn add_stored(
        &mut self,
        columns: &mut &[ArrayRef],
        cell_of_row: &[u32],
    ) -> Result<()> {
        self.make_room(cell_of_row.iter().map(|&cell| cell as usize));
        let mut next = || columns.split_off_first().expect("a rollup has every state");
        let [counts, totals, least, greatest, m2s] = std::array::from_fn(|_| next());
        let counts = counts.as_primitive::<Int64Type>();
        let rows = (0..counts.len()).filter(|&row| counts.is_valid(row) && counts.value(row) > 0);
        let rows = rows.map(|row| (row, cell_of_row[row] as usize));
        let (totals, m2s) = (doubles(totals)?, doubles(m2s)?);
        let (least, greatest) =
            ((doubles(least)?, whole(least)?), (doubles(greatest)?, whole(greatest)?));
        for (row, cell) in rows.clone() {
            self.doubles[cell].absorb(Doubles {
                moments: Moments { count: counts.value(row), total: totals[row], m2: m2s[row] },
                least: Rank::of(least.0[row]),
                greatest: Rank::of(greatest.0[row]),
            });
        }
        if let Some(cells) = &mut self.whole {
            let sums = whole(next())?;
            for (row, cell) in rows.clone() {
                cells[cell].absorb(Whole {
                    sum: sums[row],
                    least: least.1[row],
                    greatest: greatest.1[row],
                });
            }
        }
        if let Some(cells) = &mut self.extremes {
            let ends = [least, greatest].map(|values| (values, next().as_primitive::<Int64Type>()));
            for (row, cell) in rows {
                let [lowest, highest] = (ends.each_ref()).map(|((doubles, whole), times)| {
                    (Extremes::key(doubles, whole, row), times.value(row))
                });
                cells[cell].absorb(Extremes::new(lowest, highest));
            }
        }
        Ok(())
    }

    /// Takes out the states of so many `cells`, as the first few of `fields`, and keeps no memory. The
    /// times of extremes follow, if it has kept them and is given the cells' `first_times`.
    pub(super) fn take(
        &mut self,
        cells: usize,
        fields: &[FieldRef],
        first_times: Option<&Times>,
    ) -> Result<Vec<ArrayRef>> {
        self.make_room(cells.checked_sub(1).into_iter());
        let taken = std::mem::replace(self, Measure::new(&self.field, self.extremes.is_some()));
        let states = State::all_of(&taken.field).zip(fields);
        let states = states.map(|(state, field)| taken.column(&state, field.data_type()));
        let mut columns = states.collect::<Result<Vec<_>>>()?;
        if let Some((extremes, first_times)) = taken.extremes.as_ref().zip(first_times) {
            columns.extend([0, 1].map(|end| -> ArrayRef {
                let time = |(cell, first_time): (usize, Option<i64>)| {
                    first_time.map(|first_time| match taken.doubles[cell].moments.count {
                        0 => ExtremeTime::encode(first_time, 0.0),
                        _ => extremes[cell].0[end].1,
                    })
                };
                Arc::new(Int64Array::from_iter(first_times.iter().enumerate().map(time)))
            }));
        }
        Ok(columns)
    }

    /// `state` in each cell, as `data_type`. But for the count, it is NULL where there is no value.
    fn column(&self, state: &State, data_type: &DataType) -> Result<ArrayRef> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_have_the_same_states_at_once_as_one_by_one() {
        let odd = [0.0, -0.0, 0.1, -999.0, 1e9, f64::MAX, f64::INFINITY, f64::NAN];
        for (usual, other) in odd.into_iter().flat_map(|it| odd.map(|other| (it, other))) {
            for place in [0, 6, 21] {
                let mut values = [usual; 22];
                values[place] = other;
                let (mut at_once, mut singly) = (Doubles::EMPTY, Doubles::EMPTY);
                at_once.add_all(&values);
                values.iter().for_each(|&value| singly.add(value));
                let exact = |it: Doubles| (it.moments.count, it.least, it.greatest);
                assert_eq!(exact(at_once), exact(singly), "{values:?}");
                let sums = |it: Doubles| [it.moments.total, it.moments.m2];
                for (a, b) in sums(at_once).into_iter().zip(sums(singly)) {
                    let is_close = (a - b).abs() <= 1e-12 * (1.0 + b.abs());
                    assert!(is_close || Rank::of(a) == Rank::of(b), "{a} and {b} of {values:?}");
                }
            }
        }
    }
}
