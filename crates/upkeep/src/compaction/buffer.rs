//! The rows that a sort holds at once. They are [packed](PackedColumn), so as a rule they are all of a merge's.
//!
//! No two rows are compared. Each series is numbered when it is first met, and only the series are sorted.
//! Rows are dealt into their slices of time, and those of a slice into their series, where they are mostly
//! in order of time already. Each value is then read once, from where it was first put.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use apiary_table::{Definition, Error, PackedColumn, Result};
use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Int64Type, Schema};
use arrow::row::{RowConverter, Rows, SortField};
use foldhash::fast::RandomState;
use hashbrown::HashTable;

use super::order::Order;

const BLOCK_ROWS: usize = PackedColumn::BLOCK_ROWS;
/// The numbers of the rows are listed for about this part of them at a time.
const PASSES: usize = 4;
/// What that takes for each row, and the most if all the rows lie in one slice.
const SORTING_BYTES_PER_ROW: usize = 2;
const MOST_SORTING_BYTES_PER_ROW: usize = 8;
/// Beside the bytes of its values: its place in a hash table, its rank and its count.
const BYTES_PER_SERIES: usize = 24;
/// Times are unpacked this many at a time.
const TIMES_AT_ONCE: usize = 8 << 10;

pub(super) struct Buffer {
    definition: Arc<Definition>,
    /// `None` for the series columns, which are held once for each series.
    columns: Vec<Option<PackedColumn>>,
    series: Series,
    series_of_row: PackedColumn,
    rows: usize,
}

/// The different series among some rows, numbered as they are met.
pub(super) struct Series {
    columns: Vec<usize>,
    converter: RowConverter,
    /// The values of each, as bytes that compare as they should.
    keys: Rows,
    key_bytes: usize,
    longest_key_bytes: usize,
    numbers: HashTable<u32>,
    hasher: RandomState,
}

impl Series {
    /// For rows of the table `definition` that have the columns in `schema`.
    pub(super) fn new(definition: &Definition, schema: &Schema) -> Result<Series> {
        let columns = definition.options.series.iter().map(|name| schema.index_of(name));
        let columns = columns.collect::<arrow::error::Result<Vec<_>>>().map_err(Error::internal)?;
        let fields = columns.iter().map(|&it| SortField::new(schema.field(it).data_type().clone()));
        let converter = RowConverter::new(fields.collect()).map_err(Error::internal)?;
        Ok(Series {
            columns,
            keys: converter.empty_rows(0, 0),
            converter,
            key_bytes: 0,
            longest_key_bytes: 0,
            numbers: HashTable::new(),
            hasher: RandomState::default(),
        })
    }

    pub(super) fn count(&self) -> u64 {
        self.keys.num_rows() as u64
    }

    /// The memory that it holds, and that sorting will need.
    pub(super) fn size_bytes(&self) -> usize {
        self.key_bytes + self.keys.num_rows() * BYTES_PER_SERIES
    }

    pub(super) fn number(&mut self, batch: &RecordBatch) -> Result<Int64Array> {
        if self.columns.is_empty() {
            return Ok(Int64Array::from_value(0, batch.num_rows()));
        }
        let columns = Vec::from_iter(self.columns.iter().map(|&it| batch.column(it).clone()));
        let theirs = self.converter.convert_columns(&columns).map_err(Error::internal)?;
        let Series { keys, numbers, hasher, key_bytes, longest_key_bytes, .. } = self;
        Ok(Int64Array::from_iter_values(theirs.iter().map(|key| {
            let hash = hasher.hash_one(key.data());
            if let Some(&known) = numbers.find(hash, |&it| keys.row(it as usize) == key) {
                return i64::from(known);
            }
            let number = keys.num_rows() as u32;
            keys.push(key);
            *key_bytes += key.data().len();
            *longest_key_bytes = key.data().len().max(*longest_key_bytes);
            numbers
                .insert_unique(hash, number, |&it| hasher.hash_one(keys.row(it as usize).data()));
            i64::from(number)
        })))
    }

    /// The place of each in their order.
    fn ranks(&self) -> Vec<u32> {
        let mut sorted = Vec::from_iter(0..self.keys.num_rows() as u32);
        sorted.sort_by_key(|&number| self.keys.row(number as usize));
        let mut ranks = vec![0; sorted.len().max(1)];
        sorted.into_iter().zip(0..).for_each(|(number, rank)| ranks[number as usize] = rank);
        ranks
    }

    /// The series columns of rows that have these `numbers`, which come in runs.
    fn columns_of(&self, numbers: &[i64]) -> arrow::error::Result<Vec<ArrayRef>> {
        if self.columns.is_empty() {
            return Ok(Vec::new());
        }
        let (mut keys, mut run_of_row) = (Vec::new(), Vec::with_capacity(numbers.len()));
        for run in numbers.chunk_by(i64::eq) {
            run_of_row.resize(run_of_row.len() + run.len(), keys.len() as i64);
            keys.push(self.keys.row(run[0] as usize));
        }
        let (of_runs, run_of_row) =
            (self.converter.convert_rows(keys)?, Int64Array::from(run_of_row));
        of_runs.iter().map(|column| take(column, &run_of_row, None)).collect()
    }
}

impl Buffer {
    pub(super) fn new(definition: &Arc<Definition>) -> Result<Buffer> {
        let (schema, time) = (definition.stored_schema(), super::time_column(definition));
        let series = Series::new(definition, schema)?;
        let columns = schema.fields().iter().enumerate().map(|(index, field)| {
            let is_held = !series.columns.contains(&index) || time == Some(index);
            is_held.then(|| PackedColumn::new(field.data_type()))
        });
        Ok(Buffer {
            definition: definition.clone(),
            columns: columns.collect(),
            series,
            series_of_row: PackedColumn::new(&DataType::Int64),
            rows: 0,
        })
    }

    /// Adds `batch`, which must have the table's stored columns.
    pub(super) fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        self.series_of_row.push(&self.series.number(batch)?);
        for (column, values) in self.columns.iter_mut().zip(batch.columns()) {
            column.iter_mut().for_each(|column| column.push(values));
        }
        self.rows += batch.num_rows();
        Ok(())
    }

    pub(super) fn rows(&self) -> usize {
        self.rows
    }

    pub(super) fn series(&self) -> u64 {
        self.series.count()
    }

    /// What the values of its rows take.
    pub(super) fn packed_bytes(&self) -> usize {
        self.columns.iter().flatten().chain([&self.series_of_row]).map(|it| it.size_bytes()).sum()
    }

    /// The memory that it holds, and that sorting will need.
    pub(super) fn size_bytes(&self) -> usize {
        (self.packed_bytes() + self.series.size_bytes() + self.rows * SORTING_BYTES_PER_ROW)
            .max(self.rows * MOST_SORTING_BYTES_PER_ROW)
    }

    /// Takes no more rows, and returns their times in batches of that one column.
    pub(super) fn seal(&mut self) -> impl Iterator<Item = RecordBatch> {
        self.columns.iter_mut().flatten().chain([&mut self.series_of_row]).for_each(|it| it.seal());
        let (this, time) = (&*self, super::time_column(&self.definition));
        (0..this.rows).step_by(TIMES_AT_ONCE).map_while(move |start| {
            let rows = Vec::from_iter(start as u32..this.rows.min(start + TIMES_AT_ONCE) as u32);
            let name = this.definition.schema.field(time?).name();
            RecordBatch::try_from_iter([(name, this.columns[time?].as_ref()?.take(&rows))]).ok()
        })
    }

    /// Its rows in `order`, in batches whose values, and whose strings, take about `batch_bytes`.
    /// Equal rows keep their order.
    pub(super) fn sorted(mut self, order: &Order, batch_bytes: (usize, usize)) -> Sorted {
        let (mut place_of_row, mut counts) = (PackedColumn::new(&DataType::Int64), vec![0]);
        for times in self.seal() {
            let places = order.places(&times);
            for alike in places.values().chunk_by(u32::eq) {
                counts.resize(counts.len().max(alike[0] as usize + 1), 0);
                counts[alike[0] as usize] += alike.len();
            }
            place_of_row.push(&places.unary::<_, Int64Type>(i64::from));
        }
        place_of_row.seal();
        let has_times = super::time_column(&self.definition).is_some();
        let blocks = (0..self.rows).step_by(BLOCK_ROWS);
        Sorted {
            ranks: self.series.ranks(),
            place_of_row: has_times.then_some(place_of_row),
            counts: if has_times { counts } else { vec![self.rows] },
            next_place: 0,
            places: VecDeque::new(),
            place: Vec::new(),
            taken: 0,
            unread: blocks.map(|start| BLOCK_ROWS.min(self.rows - start) as u16).collect(),
            batch_bytes,
            buffer: self,
        }
    }
}

/// The rows of a [`Buffer`] in order. Its memory is given back as they are read.
pub(super) struct Sorted {
    buffer: Buffer,
    ranks: Vec<u32>,
    /// `None` if all rows have the first [place](super::cut::Outputs::places).
    place_of_row: Option<PackedColumn>,
    /// How many rows each place has.
    counts: Vec<usize>,
    /// The first place whose rows have not been listed.
    next_place: usize,
    /// The rows of the places before that, as they were pushed.
    places: VecDeque<Vec<u32>>,
    /// The rows of the place in hand, in order, and how many have been read.
    place: Vec<u32>,
    taken: usize,
    /// How many rows of each block have not.
    unread: Vec<u16>,
    batch_bytes: (usize, usize),
}

fn integers(column: &PackedColumn, rows: &[u32]) -> Int64Array {
    let values = cast(&column.take(rows), &DataType::Int64).expect("times are integers");
    values.as_primitive().clone()
}

impl Sorted {
    /// Lists the rows of the next few places.
    fn list_places(&mut self) {
        let (first, all, mut rows) = (self.next_place, self.buffer.rows as u32, 0);
        let fitting = self.counts[first..].iter().take_while(|&&count| {
            let before = rows;
            rows += count;
            before <= all as usize / PASSES
        });
        let mut places = Vec::from_iter(fitting.map(|&count| Vec::with_capacity(count)));
        self.next_place += places.len();
        for start in (0..all).step_by(TIMES_AT_ONCE) {
            let rows = Vec::from_iter(start..all.min(start + TIMES_AT_ONCE as u32));
            let Some(place_of_row) = &self.place_of_row else {
                places[0].extend(rows);
                continue;
            };
            for (&place, &row) in integers(place_of_row, &rows).values().iter().zip(&rows) {
                if let Some(place) = places.get_mut((place as usize).wrapping_sub(first)) {
                    place.push(row);
                }
            }
        }
        self.places = places.into_iter().filter(|rows| !rows.is_empty()).collect();
    }

    /// Shows `each` of `rows` with the rank of its series.
    fn for_each_rank(&self, rows: &[u32], mut each: impl FnMut(usize, u32)) {
        for rows in rows.chunks(TIMES_AT_ONCE) {
            let series = integers(&self.buffer.series_of_row, rows);
            for (&series, &row) in series.values().iter().zip(rows) {
                each(self.ranks[series as usize] as usize, row);
            }
        }
    }

    /// `rows` in order of series, and where each series ends.
    fn by_series(&self, rows: Vec<u32>) -> (Vec<u32>, Vec<u32>) {
        // Counting takes a step for every series, which a few late rows are not worth.
        if rows.len() < self.ranks.len() / 16 {
            let mut ranked = Vec::with_capacity(rows.len());
            self.for_each_rank(&rows, |rank, row| ranked.push((rank, row)));
            ranked.sort_unstable();
            let ends = ranked.chunk_by(|a, b| a.0 == b.0).scan(0, |end, series| {
                *end += series.len() as u32;
                Some(*end)
            });
            return (ranked.iter().map(|it| it.1).collect(), ends.collect());
        }
        let (mut next, mut sorted, mut start) = (vec![0; self.ranks.len()], vec![0; rows.len()], 0);
        self.for_each_rank(&rows, |rank, _| next[rank] += 1);
        next.iter_mut().for_each(|count| start += std::mem::replace(count, start));
        self.for_each_rank(&rows, |rank, row| {
            sorted[next[rank] as usize] = row;
            next[rank] += 1;
        });
        (sorted, next)
    }

    fn in_order(&self, rows: Vec<u32>) -> Vec<u32> {
        let (mut rows, ends) = self.by_series(rows);
        let time = super::time_column(&self.buffer.definition);
        let Some(column) = time.and_then(|it| self.buffer.columns[it].as_ref()) else {
            return rows;
        };
        let (mut ends, mut start) = (&ends[..], 0);
        while !ends.is_empty() {
            let series = ends.partition_point(|&end| end as usize <= start + TIMES_AT_ONCE).max(1);
            let (first, some) = (start, ends.split_off(..series).expect("there are as many"));
            let times = integers(column, &rows[first..some[series - 1] as usize]);
            for end in some.iter().map(|&end| end as usize) {
                let own = std::mem::replace(&mut start, end) - first..end - first;
                if times.null_count() > 0 || !times.values()[own.clone()].is_sorted() {
                    let time =
                        |&at: &u32| times.is_valid(at as usize).then(|| times.value(at as usize));
                    let mut sorted = Vec::from_iter(own.start as u32..own.end as u32);
                    sorted.sort_by_key(time);
                    sorted.iter_mut().for_each(|at| *at = rows[first + *at as usize]);
                    rows[first..][own].copy_from_slice(&sorted);
                }
            }
        }
        rows
    }

    /// The first of `rows`, as many as make a batch.
    fn fitting<'a>(&self, rows: &'a [u32]) -> &'a [u32] {
        let Buffer { columns, series, series_of_row, .. } = &self.buffer;
        let fixed_bytes = columns.len() * size_of::<u64>();
        let rows = &rows[..(self.batch_bytes.0 / fixed_bytes).clamp(1, rows.len())];
        let texts = || columns.iter().flatten().filter(|it| it.longest_string_bytes() > 0);
        let longest_bytes: usize = texts().map(|it| it.longest_string_bytes()).sum();
        if (longest_bytes + series.longest_key_bytes) * rows.len() <= 2 * self.batch_bytes.1 {
            return rows;
        }
        let (texts, mut bytes) = (Vec::from_iter(texts()), 0);
        let numbers = rows.chunks(256).flat_map(|it| integers(series_of_row, it).values().to_vec());
        let fitting = rows.iter().zip(numbers).take_while(|&(&row, number)| {
            bytes += texts.iter().map(|column| column.string_bytes(row)).sum::<usize>();
            if !series.columns.is_empty() {
                bytes += series.keys.row(number as usize).data().len();
            }
            bytes <= self.batch_bytes.1
        });
        &rows[..fitting.count().max(1)]
    }

    fn batch_of(&self, rows: &[u32]) -> arrow::error::Result<RecordBatch> {
        let Buffer { definition, columns, series, series_of_row, .. } = &self.buffer;
        let mut all = Vec::from_iter(columns.iter().map(|it| it.as_ref().map(|it| it.take(rows))));
        let of_series = series.columns_of(integers(series_of_row, rows).values())?;
        series.columns.iter().zip(of_series).for_each(|(&index, it)| all[index] = Some(it));
        RecordBatch::try_new(
            definition.stored_schema().clone(),
            all.into_iter().flatten().collect(),
        )
    }
}

impl Iterator for Sorted {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Result<RecordBatch>> {
        while self.taken == self.place.len() {
            (self.place, self.taken) = (Vec::new(), 0);
            match self.places.pop_front() {
                Some(rows) => self.place = self.in_order(rows),
                None if self.next_place < self.counts.len() => self.list_places(),
                None => return None,
            }
        }
        let rows = self.fitting(&self.place[self.taken..]);
        let batch = self.batch_of(rows).map_err(Error::internal);
        for block in rows.iter().map(|&row| row as usize / BLOCK_ROWS) {
            self.unread[block] -= 1;
            if self.unread[block] == 0 {
                let columns = self.buffer.columns.iter_mut().flatten();
                columns.chain([&mut self.buffer.series_of_row]).for_each(|it| it.free(block));
            }
        }
        self.taken += rows.len();
        Some(batch)
    }
}
