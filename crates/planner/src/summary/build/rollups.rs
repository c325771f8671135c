//! Rolling a file up. Rows go only into those rollups that no other is finer than. Each of the rest
//! is merged from the cells of a finer one, which are far fewer.
//!
//! A large rollup is written a row group at a time, each in order of dimensions and time. Two may
//! then have a cell for the same bucket, which does no harm.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray as Times};
use arrow::compute::{SortColumn, lexsort_to_indices, take_record_batch};
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::{HashMap, Result, exec_datafusion_err};

use super::combinations::{Combination, Combinations, Run};
use super::measure::{Measure, Stretch, Values};
use super::range_detection::Outliers;
use super::shape::Shape;
use super::{PartWriter, Source};
use crate::summary::Granularity;
use crate::summary::state::State;

/// How much of a rollup is gathered before it is written.
const ROW_GROUP_CELLS: usize = 256 << 10;
const ROW_GROUP_BYTES: usize = 16 << 20;
/// If the states of all rollups take more than this, the largest is written early.
const MOST_STATE_BYTES: usize = 24 << 20;

/// The rollups of one file, while they are being built.
pub(super) struct Rollups<'a> {
    source: &'a Source,
    measures: &'a [usize],
    /// Each comes after all that are finer.
    rollups: Vec<Rollup>,
}

struct Rollup {
    /// Its position in the shape.
    position: usize,
    granularity: Granularity,
    dimensions: usize,
    /// The rollup that it is merged from, unless it is made from rows.
    finer: Option<usize>,
    schema: SchemaRef,
    cells: Vec<Cell>,
    numbers: HashMap<Key, u32>,
    measures: Vec<Measure>,
    part: PartWriter,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key {
    prefix: Combination,
    /// Where the bucket starts, or `None` for rows that have no time.
    bucket: Option<i64>,
    outliers: Outliers,
}

#[derive(Clone, Copy)]
struct Cell {
    key: Key,
    rows: i64,
    first_time: i64,
    last_time: i64,
}

impl<'a> Rollups<'a> {
    pub(super) fn new(source: &'a Source, shape: &Shape, measures: &'a [usize]) -> Result<Self> {
        let field = |column: usize| source.schema().field(column);
        let time = source.name(source.time);
        let states = [State::Rows, State::Min(time.clone()), State::Max(time)].into_iter();
        let states = states.chain(measures.iter().flat_map(|&it| State::all_of(field(it))));
        // Each state's type is worked out from its column alone, for the sake of wide tables.
        let state_field = |state: State| {
            let column = state.source().map(|name| source.schema().field_with_name(name).cloned());
            state.field(&Schema::new(Vec::from_iter(column.transpose()?)))
        };
        let states = states.map(state_field).collect::<Result<Vec<Field>>>()?;

        let mut wanted: Vec<_> = shape.rollups.iter().copied().enumerate().collect();
        wanted.sort_by_key(|&(_, (granularity, dimensions))| (Reverse(dimensions), granularity));
        let mut rollups: Vec<Rollup> = Vec::new();
        for (position, (granularity, dimensions)) in wanted {
            let keys = shape.dimensions[..dimensions].iter().chain([&source.time]);
            let keys = keys.map(|&column| field(column).clone().with_nullable(true));
            rollups.push(Rollup {
                position,
                granularity,
                dimensions,
                finer: rollups.iter().rposition(|finer| finer.granularity <= granularity),
                schema: Arc::new(Schema::new(Vec::from_iter(keys.chain(states.clone())))),
                cells: Vec::new(),
                numbers: HashMap::new(),
                measures: measures.iter().map(|&it| Measure::new(field(it).data_type())).collect(),
                part: PartWriter::default(),
            });
        }
        Ok(Rollups { source, measures, rollups })
    }

    /// Adds `batch`, which `combinations` has cut into `runs`, and whose rows have these `outliers`.
    pub(super) fn add(
        &mut self,
        batch: &RecordBatch,
        (runs, outliers): (&[Run], &[Outliers]),
        combinations: &Combinations,
    ) -> Result<()> {
        let mut from_rows = Vec::new();
        for rollup in self.rollups.iter_mut().filter(|rollup| rollup.finer.is_none()) {
            let stretches =
                rollup.place(self.source.times(batch), (runs, outliers), combinations)?;
            from_rows.push((rollup, stretches));
        }
        for (index, &column) in self.measures.iter().enumerate() {
            let values = Values::of(batch.column(column))?;
            for (rollup, stretches) in &mut from_rows {
                rollup.measures[index].add(&values, stretches);
            }
        }
        self.write(Rollup::is_full, combinations)?;
        loop {
            let sizes = || self.rollups.iter().map(Rollup::state_bytes);
            let is_too_much = sizes().sum::<usize>() > MOST_STATE_BYTES;
            let Some(most_bytes) = sizes().max().filter(|_| is_too_much) else { return Ok(()) };
            self.write(|rollup| rollup.state_bytes() >= most_bytes, combinations)?;
        }
    }

    /// Each of the shape's rollups, in its order.
    pub(super) fn finish(mut self, combinations: &Combinations) -> Result<Vec<PartWriter>> {
        self.write(|rollup| !rollup.cells.is_empty(), combinations)?;
        self.rollups.sort_by_key(|rollup| rollup.position);
        Ok(self.rollups.into_iter().map(|rollup| rollup.part).collect())
    }

    /// Writes the cells of the rollups that are due, and hands them on to the coarser ones.
    fn write(
        &mut self,
        is_due: impl Fn(&Rollup) -> bool,
        combinations: &Combinations,
    ) -> Result<()> {
        for index in 0..self.rollups.len() {
            let (rollup, later) = self.rollups[index..].split_first_mut().expect("it is in range");
            if is_due(rollup) {
                for coarser in later.iter_mut().filter(|coarser| coarser.finer == Some(index)) {
                    coarser.absorb(rollup, combinations)?;
                }
                let mut cells = rollup.take(self.source, self.measures, combinations)?;
                cells = sorted(&cells, rollup.dimensions + 1)?;
                rollup.part.write(&cells)?;
            }
        }
        Ok(())
    }
}

impl Rollup {
    fn state_bytes(&self) -> usize {
        self.measures.iter().map(Measure::memory_bytes).sum()
    }

    fn is_full(&self) -> bool {
        let cells = self.cells.len();
        cells >= ROW_GROUP_CELLS || cells * self.schema.fields().len() * 8 >= ROW_GROUP_BYTES
    }

    /// Finds or makes the cell for `time`, and returns its number.
    fn cell(&mut self, prefix: Combination, time: Option<i64>, outliers: Outliers) -> Result<u32> {
        let start = |time: i64| {
            let start = time.checked_sub(time.rem_euclid(self.granularity.micros()));
            start.ok_or_else(|| exec_datafusion_err!("a bucket begins before the earliest time"))
        };
        let key = Key { prefix, bucket: time.map(start).transpose()?, outliers };
        Ok(*self.numbers.entry(key).or_insert_with(|| {
            self.cells.push(Cell { key, rows: 0, first_time: i64::MAX, last_time: i64::MIN });
            self.cells.len() as u32 - 1
        }))
    }

    /// Counts each row in its cell, and says which those are.
    fn place(
        &mut self,
        times: &Times,
        (runs, outliers): (&[Run], &[Outliers]),
        all: &Combinations,
    ) -> Result<Vec<Stretch>> {
        let (mut stretches, width) = (Vec::new(), self.granularity.micros());
        for Run { combination, rows } in runs {
            let (prefix, mut start) = (all.prefix(*combination, self.dimensions), rows.start);
            while start < rows.end {
                let time = times.is_valid(start).then(|| times.value(start));
                let number = self.cell(prefix, time, outliers[start])?;
                let cell = &mut self.cells[number as usize];
                let is_alike = |row: usize| outliers[row] == outliers[start];
                let end = end_of_bucket(times, start..rows.end, (cell.key.bucket, width), is_alike);
                let ends = |(first, last): (i64, i64), &it: &i64| (first.min(it), last.max(it));
                let (first, last) =
                    times.values()[start..end].iter().fold((i64::MAX, i64::MIN), ends);
                cell.include((end - start) as i64, first, last);
                stretches.push(Stretch { cell: number, rows: start as u32..end as u32 });
                start = end;
            }
        }
        Ok(stretches)
    }

    fn absorb(&mut self, finer: &Rollup, all: &Combinations) -> Result<()> {
        let mut cell_of_finer = Vec::with_capacity(finer.cells.len());
        for &Cell { key, rows, first_time, last_time } in &finer.cells {
            let number =
                self.cell(all.prefix(key.prefix, self.dimensions), key.bucket, key.outliers)?;
            self.cells[number as usize].include(rows, first_time, last_time);
            cell_of_finer.push(number);
        }
        for (measure, finer) in self.measures.iter_mut().zip(&finer.measures) {
            measure.absorb(finer, &cell_of_finer);
        }
        Ok(())
    }

    /// Takes its cells out, in no order. A cell's time is the start of its bucket.
    fn take(
        &mut self,
        source: &Source,
        measures: &[usize],
        all: &Combinations,
    ) -> Result<RecordBatch> {
        let cells = std::mem::take(&mut self.cells);
        self.numbers.clear();
        let time_type = source.schema().field(source.time).data_type();
        let times = |get: fn(&Cell) -> Option<i64>| -> ArrayRef {
            Arc::new(Times::from_iter(cells.iter().map(get)).with_data_type(time_type.clone()))
        };
        let mut columns = all.columns(cells.iter().map(|cell| cell.key.prefix), self.dimensions)?;
        columns.extend([
            times(|cell| cell.key.bucket),
            Arc::new(Int64Array::from_iter_values(cells.iter().map(|cell| cell.rows))),
            times(|cell| cell.key.bucket.and(Some(cell.first_time))),
            times(|cell| cell.key.bucket.and(Some(cell.last_time))),
        ]);
        for (measure, &column) in self.measures.iter_mut().zip(measures) {
            let measure = measure.take(cells.len());
            for state in State::all_of(source.schema().field(column)) {
                columns.push(measure.column(&state, self.schema.field(columns.len()).data_type())?);
            }
        }
        Ok(RecordBatch::try_new(self.schema.clone(), columns)?)
    }
}

impl Cell {
    fn include(&mut self, rows: i64, first_time: i64, last_time: i64) {
        self.rows += rows;
        self.first_time = self.first_time.min(first_time);
        self.last_time = self.last_time.max(last_time);
    }
}

/// The first of `rows` that fails `test`, or is not in the bucket of this start and width, or else
/// their end. The bucket that has no start is that of the rows that have no time.
pub(super) fn end_of_bucket(
    times: &Times,
    mut rows: Range<usize>,
    (start, width): (Option<i64>, i64),
    test: impl Fn(usize) -> bool,
) -> usize {
    let (end, values) = (rows.end, &times.values()[..rows.end]);
    let found = match (start.map(|it| (it, it.saturating_add(width - 1))), times.nulls()) {
        (Some((first, last)), None) => {
            rows.find(|&row| values[row] < first || values[row] > last || !test(row))
        }
        (bucket, _) => rows.find(|&row| {
            let belongs = match bucket {
                Some((first, last)) => times.is_valid(row) && (first..=last).contains(&values[row]),
                None => times.is_null(row),
            };
            !(belongs && test(row))
        }),
    };
    found.unwrap_or(end)
}

/// `cells` in order of their first `keys` columns.
pub(in crate::summary) fn sorted(cells: &RecordBatch, keys: usize) -> Result<RecordBatch> {
    let keys =
        cells.columns()[..keys].iter().map(|key| SortColumn { values: key.clone(), options: None });
    Ok(take_record_batch(cells, &lexsort_to_indices(&keys.collect::<Vec<_>>(), None)?)?)
}
