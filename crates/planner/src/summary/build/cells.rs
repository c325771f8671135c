//! The cells of one rollup while it is being built, whether from rows or from other cells.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, RecordBatch, TimestampMicrosecondArray as Times,
};
use arrow::compute::{SortColumn, lexsort_to_indices, take};
use arrow::datatypes::{Field, Int64Type, Schema, SchemaRef};
use datafusion::common::{HashMap, Result, exec_datafusion_err};

use super::combinations::{Combination, Combinations, Run};
use super::measure::{Measure, Stretch};
use super::range_detection::Outliers;
use crate::summary::Granularity;
use crate::summary::extreme_time::ExtremeTime;
use crate::summary::state::State;

pub(in crate::summary) struct Cells {
    pub(super) granularity: Granularity,
    pub(in crate::summary) dimensions: usize,
    schema: SchemaRef,
    states: Vec<State>,
    cells: Vec<Cell>,
    numbers: HashMap<Key, u32>,
    pub(super) measures: Vec<Measure>,
    /// Whether it stores the times of extremes that its measures keep. If not, they are for coarser rollups.
    has_extreme_times: bool,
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

impl Cells {
    /// `keys` are its dimensions and the time. Each of `measures` says whether to keep the times of its extremes.
    pub(in crate::summary) fn new(
        granularity: Granularity,
        keys: Vec<Field>,
        measures: &[(Field, bool)],
        has_extreme_times: bool,
    ) -> Result<Cells> {
        let (dimensions, mut fields) = (keys.len() - 1, keys);
        // Each state's type is worked out from its column alone, for the sake of wide tables.
        let alone = |column: &Field| Schema::new(vec![column.clone()]);
        let (time, name) = (alone(&fields[dimensions]), fields[dimensions].name().clone());
        let mut states = vec![State::Rows, State::Min(name.clone()), State::Max(name)];
        for state in &states {
            fields.push(state.field(&time)?);
        }
        for (measure, keeps_times) in measures {
            for state in State::all_of(measure) {
                fields.push(state.field(&alone(measure))?);
                states.push(state);
            }
            if *keeps_times && has_extreme_times {
                fields.extend(ExtremeTime::both(measure.name()).map(|it| it.field()));
            }
        }
        Ok(Cells {
            granularity,
            dimensions,
            schema: Arc::new(Schema::new(fields)),
            states,
            cells: Vec::new(),
            numbers: HashMap::new(),
            measures: measures
                .iter()
                .map(|(it, keeps_times)| Measure::new(it, *keeps_times))
                .collect(),
            has_extreme_times,
        })
    }

    /// The columns that it is stored as.
    pub(in crate::summary) fn schema(&self) -> &Schema {
        &self.schema
    }

    /// Those that it stores after its keys, in order.
    pub(in crate::summary) fn states(&self) -> &[State] {
        &self.states
    }

    pub(in crate::summary) fn count(&self) -> usize {
        self.cells.len()
    }

    pub(super) fn state_bytes(&self) -> usize {
        self.measures.iter().map(Measure::memory_bytes).sum()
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
    pub(super) fn place(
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

    pub(super) fn absorb(&mut self, finer: &Cells, all: &Combinations) -> Result<()> {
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

    /// Adds a `batch` of stored cells, which has its [schema](Cells::schema).
    pub(in crate::summary) fn add_stored(
        &mut self,
        batch: &RecordBatch,
        (runs, outliers): (&[Run], &[Outliers]),
        all: &Combinations,
    ) -> Result<()> {
        let column = |index: usize| batch.column(self.dimensions + index);
        let [buckets, firsts, lasts]: [&Times; 3] = [0, 2, 3].map(|it| column(it).as_primitive());
        let (counts, mut numbers) = (column(1).as_primitive::<Int64Type>(), Vec::new());
        for Run { combination, rows } in runs {
            let prefix = all.prefix(*combination, self.dimensions);
            for row in rows.clone() {
                let bucket = buckets.is_valid(row).then(|| buckets.value(row));
                let number = self.cell(prefix, bucket, outliers[row])?;
                let cell = &mut self.cells[number as usize];
                cell.include(counts.value(row), firsts.value(row), lasts.value(row));
                numbers.push(number);
            }
        }
        let mut states = &batch.columns()[self.dimensions + 4..];
        self.measures.iter_mut().try_for_each(|measure| measure.add_stored(&mut states, &numbers))
    }

    /// Takes its cells out, in order of dimensions and time. A cell's time is the start of its bucket,
    /// or that of the first row of them all if that is later.
    pub(in crate::summary) fn take(&mut self, all: &Combinations) -> Result<RecordBatch> {
        let cells = std::mem::take(&mut self.cells);
        self.numbers = HashMap::new();
        let time_type = self.schema.field(self.dimensions).data_type();
        let times = |get: fn(&Cell) -> Option<i64>| {
            Arc::new(Times::from_iter(cells.iter().map(get)).with_data_type(time_type.clone()))
        };
        let mut columns = all.columns(cells.iter().map(|cell| cell.key.prefix), self.dimensions)?;
        columns.push(times(|cell| cell.key.bucket));
        let keys = columns.iter().map(|key| SortColumn { values: key.clone(), options: None });
        let order = lexsort_to_indices(&Vec::from_iter(keys), None)?;

        let earliest = cells.iter().filter_map(|it| it.key.bucket.and(Some(it.first_time))).min();
        let starts = cells.iter().map(|it| it.key.bucket.and(it.key.bucket.max(earliest)));
        columns[self.dimensions] =
            Arc::new(Times::from_iter(starts).with_data_type(time_type.clone()));
        let first_times = times(|cell| cell.key.bucket.and(Some(cell.first_time)));
        columns.extend([
            Arc::new(Int64Array::from_iter_values(cells.iter().map(|cell| cell.rows))) as ArrayRef,
            first_times.clone(),
            times(|cell| cell.key.bucket.and(Some(cell.last_time))),
        ]);
        for measure in &mut self.measures {
            let first_times = self.has_extreme_times.then_some(&*first_times);
            columns.extend(measure.take(
                cells.len(),
                &self.schema.fields()[columns.len()..],
                first_times,
            )?);
        }
        let columns = columns.into_iter().map(|column| take(&column, &order, None));
        Ok(RecordBatch::try_new(self.schema.clone(), columns.collect::<Result<_, _>>()?)?)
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
