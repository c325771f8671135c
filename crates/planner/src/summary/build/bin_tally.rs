//! The [bins](crate::summary::bins) of one histogram, while they are being built from its entries.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use arrow::compute::{SortColumn, lexsort_to_indices, take_record_batch};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{HashMap, Result};

use super::PartWriter;
use super::combinations::{Combination, Combinations};
use super::tally::{Entry, decode, keys_of_cells, known_times, value_of};
use crate::summary::Granularity;
use crate::summary::bins::Grid;
use crate::summary::state::State;

/// The entries of one cell whose values are in one bin, or are NULL.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key {
    prefix: Combination,
    bucket: Option<i64>,
    bin: Option<i64>,
}

struct Bin {
    key: Key,
    all: Entry,
    /// As codes.
    least: i64,
    greatest: i64,
    total: f64,
}

pub(in crate::summary) struct BinTally {
    granularity: Granularity,
    dimensions: usize,
    grid: Grid,
    value: Field,
    bins: Vec<Bin>,
    numbers: HashMap<Key, usize>,
}

impl BinTally {
    pub(in crate::summary) fn new(
        (granularity, dimensions): (Granularity, usize),
        (value, grid): (Field, Grid),
    ) -> BinTally {
        BinTally { granularity, dimensions, grid, value, bins: Vec::new(), numbers: HashMap::new() }
    }

    pub(in crate::summary) fn entries(&self) -> usize {
        self.bins.len()
    }

    /// Adds `entries` that all have this `combination`, and the bucket of this `time`.
    pub(in crate::summary) fn add(
        &mut self,
        (all, combination): (&Combinations, Combination),
        time: Option<i64>,
        entries: impl Iterator<Item = (Option<i64>, Entry)>,
    ) {
        let prefix = all.prefix(combination, self.dimensions);
        let (bucket, mut last) = (time.map(|it| self.granularity.start_of(it)), None::<usize>);
        for (code, entry) in entries {
            let value = code.map(|it| value_of(it, &self.value));
            let key = Key { prefix, bucket, bin: value.map(|it| self.grid.bin(it)) };
            let number = last.filter(|&it| self.bins[it].key == key).unwrap_or_else(|| {
                *self.numbers.entry(key).or_insert_with(|| {
                    let (all, least, greatest) = (Entry::EMPTY, i64::MAX, i64::MIN);
                    self.bins.push(Bin { key, all, least, greatest, total: -0.0 });
                    self.bins.len() - 1
                })
            });
            let bin = &mut self.bins[*last.insert(number)];
            bin.all.add(entry);
            if let Some((code, value)) = code.zip(value) {
                (bin.least, bin.greatest) = (bin.least.min(code), bin.greatest.max(code));
                bin.total += value * entry.rows as f64;
            }
        }
    }

    /// Writes them in order of bin, dimensions and time. `keys` are its dimensions and the time.
    pub(in crate::summary) fn write(
        self,
        all: &Combinations,
        keys: &[Field],
    ) -> Result<PartWriter> {
        let BinTally { value, bins, .. } = self;
        let time = keys.last().expect("time is a key");
        let timed = || bins.iter().map(|it| it.key.bucket.map(|_| it.all));
        let earliest = timed().flatten().map(|it| it.first_time).min();
        let cells = bins.iter().map(|it| (it.key.prefix, it.key.bucket));
        let mut columns = keys_of_cells(all, keys, cells, earliest)?;

        let numbers = Arc::new(Int64Array::from_iter(bins.iter().map(|it| it.key.bin))) as ArrayRef;
        let order = [&numbers].into_iter().chain(&columns);
        let order = order.map(|it| SortColumn { values: it.clone(), options: None });
        let order = lexsort_to_indices(&Vec::from_iter(order), None)?;

        let values = |code: fn(&Bin) -> i64| {
            decode(bins.iter().map(|it| it.key.bin.map(|_| code(it))).collect(), value.data_type())
        };
        let totals = Float64Array::from_iter(bins.iter().map(|it| it.key.bin.map(|_| it.total)));
        columns.extend([
            Arc::new(Int64Array::from_iter_values(bins.iter().map(|it| it.all.rows))) as ArrayRef,
            values(|it| it.least)?,
            values(|it| it.greatest)?,
            known_times(time, timed(), |it| it.first_time),
            Arc::new(totals),
            known_times(time, timed(), |it| it.last_time),
        ]);
        let fields = keys.iter().cloned().chain([
            Field::new(State::Rows.name(), DataType::Int64, true),
            value.clone(),
            value.clone().with_name(State::Max(value.name().clone()).name()),
            time.clone().with_name(State::Min(time.name().clone()).name()),
            Field::new(State::Total(value.name().clone()).name(), DataType::Float64, true),
            time.clone().with_name(State::Max(time.name().clone()).name()),
        ]);
        let schema = Schema::new(Vec::from_iter(fields.map(|it| it.with_nullable(true))));
        // Every series is in most pages, so filters of those would rule nothing out.
        let mut part = PartWriter::new([]);
        part.write(&take_record_batch(&RecordBatch::try_new(Arc::new(schema), columns)?, &order)?)?;
        Ok(part)
    }
}
