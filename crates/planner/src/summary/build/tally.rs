//! One histogram while it is being built, whether from rows or from finer histograms.
//!
//! The first and last time of every value would take three times the bytes of all the rest. But
//! "when was it first above 1.5?" is always the time of a *record*: a value that was higher than
//! all before it in its cell and band. So only records keep their times: highs and lows, going
//! forwards for first times and backwards for last ones. Any record of merged cells is a record of
//! the one that it came from, so nothing that a pack needs is lost.
//!
//! Questions ask for some series, or for the values beyond a limit. So the entries of a row group are divided into
//! *zones* by their values, and are in order of series within each. Either question then skips most pages.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, Int64Array, RecordBatch, TimestampMicrosecondArray as Times, UInt32Array,
};
use arrow::compute::{SortColumn, cast, lexsort_to_indices, take};
use arrow::datatypes::{DataType, Decimal128Type, Field, Float64Type, Int64Type, Schema};
use datafusion::common::{HashMap, HashSet, Result};

use super::combinations::{Combination, Combinations};
use super::{PAGE_ROWS, PartWriter, ROW_GROUP_ROWS};
use crate::summary::Granularity;
use crate::summary::bands::{Bands, Rank};
use crate::summary::state::State;

/// A bound on memory: an entry takes about 60 bytes here.
pub(in crate::summary) const MOST_ENTRIES: usize = 600_000;
/// A decimal with more digits may not fit in a code.
const MOST_DIGITS: u8 = 18;
/// Where the zones of a row group meet, in sixteenths of its pages. Limits are most often near the ends.
const ZONE_EDGES: [usize; 4] = [1, 5, 11, 15];
/// A smaller row group takes so few bytes that it is not worth dividing.
const LEAST_ZONED_PAGES: usize = 8;

/// Whether a column of this type can have a histogram.
pub(super) fn can_tally(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Decimal128(..=MOST_DIGITS, _))
        || data_type.is_floating()
        || data_type.is_signed_integer()
}

/// For each value, an integer that has its order and loses nothing, not even the sign of zero.
pub(in crate::summary) fn encode(values: &ArrayRef) -> Result<Int64Array> {
    Ok(match values.data_type() {
        DataType::Decimal128(..) => values.as_primitive::<Decimal128Type>().unary(|it| it as i64),
        float if float.is_floating() => cast(values, &DataType::Float64)?
            .as_primitive::<Float64Type>()
            .unary(|it| Rank::mirror(it.to_bits() as i64)),
        _ => cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().clone(),
    })
}

fn decode(codes: Int64Array, data_type: &DataType) -> Result<ArrayRef> {
    Ok(match data_type {
        DataType::Decimal128(..) => {
            Arc::new(codes.unary::<_, Decimal128Type>(i128::from).with_data_type(data_type.clone()))
        }
        float if float.is_floating() => {
            cast(&codes.unary::<_, Float64Type>(|it| Rank(it).value()), float)?
        }
        _ => cast(&codes, data_type)?,
    })
}

/// The rows of one cell that have one value.
#[derive(Clone, Copy)]
pub(in crate::summary) struct Entry {
    pub(in crate::summary) rows: i64,
    pub(in crate::summary) first_time: i64,
    pub(in crate::summary) last_time: i64,
}

impl Entry {
    /// Its times are those of an entry that is no record.
    pub(in crate::summary) const EMPTY: Entry =
        Entry { rows: 0, first_time: i64::MAX, last_time: i64::MIN };
}

struct Cell {
    prefix: Combination,
    /// Where the bucket starts, or `None` for rows that have no time.
    bucket: Option<i64>,
    /// By the [code](encode) of their value.
    entries: HashMap<i64, Entry>,
    nulls: Entry,
}

impl Cell {
    fn len(&self) -> usize {
        self.entries.len() + usize::from(self.nulls.rows > 0)
    }

    fn iter(&self) -> impl Iterator<Item = (Option<i64>, Entry)> {
        let nulls = (self.nulls.rows > 0).then_some((None, self.nulls));
        nulls.into_iter().chain(self.entries.iter().map(|(&code, &entry)| (Some(code), entry)))
    }
}

/// How many rows have each value of a column, in each cell.
pub(in crate::summary) struct Tally {
    pub(super) granularity: Granularity,
    pub(super) dimensions: usize,
    cells: Vec<Cell>,
    numbers: HashMap<(Combination, Option<i64>), usize>,
    entries: usize,
}

impl Tally {
    pub(in crate::summary) fn new(granularity: Granularity, dimensions: usize) -> Tally {
        Tally { granularity, dimensions, cells: Vec::new(), numbers: HashMap::new(), entries: 0 }
    }

    pub(in crate::summary) fn entries(&self) -> usize {
        self.entries
    }

    /// Adds `entries` that all have this `combination`, and the bucket of this `time`.
    pub(in crate::summary) fn add(
        &mut self,
        (all, combination): (&Combinations, Combination),
        time: Option<i64>,
        entries: impl Iterator<Item = (Option<i64>, Entry)>,
    ) {
        let prefix = all.prefix(combination, self.dimensions);
        let bucket = time.map(|it| self.granularity.start_of(it));
        let number = *self.numbers.entry((prefix, bucket)).or_insert_with(|| {
            self.cells.push(Cell { prefix, bucket, entries: HashMap::new(), nulls: Entry::EMPTY });
            self.cells.len() - 1
        });
        let cell = &mut self.cells[number];
        self.entries -= cell.len();
        for (code, Entry { rows, first_time, last_time }) in entries {
            let entry = match code {
                Some(code) => cell.entries.entry(code).or_insert(Entry::EMPTY),
                None => &mut cell.nulls,
            };
            entry.rows += rows;
            entry.first_time = entry.first_time.min(first_time);
            entry.last_time = entry.last_time.max(last_time);
        }
        self.entries += cell.len();
    }

    /// For each cell: its combination, its entries and its rows.
    pub(super) fn cells(&self) -> impl Iterator<Item = (Combination, u64, u64)> + Clone {
        let rows = |cell: &Cell| cell.iter().map(|(_, entry)| entry.rows as u64).sum();
        self.cells.iter().map(move |cell| (cell.prefix, cell.len() as u64, rows(cell)))
    }

    /// Drops the cells of some `combinations`.
    pub(super) fn remove(&mut self, combinations: &HashSet<Combination>) {
        self.cells.retain(|cell| !combinations.contains(&cell.prefix));
        self.numbers = self.cells.iter().map(|it| (it.prefix, it.bucket)).zip(0..).collect();
        self.entries = self.cells.iter().map(Cell::len).sum();
    }

    /// Adds all of a `finer` one.
    pub(super) fn absorb(&mut self, finer: &Tally, all: &Combinations) {
        finer.cells.iter().for_each(|it| self.add((all, it.prefix), it.bucket, it.iter()));
    }

    /// Writes it in order of dimensions, time and value, but for its zones. `keys` are its dimensions and the time.
    pub(in crate::summary) fn write(
        &self,
        all: &Combinations,
        keys: &[Field],
        (value, bands): (&Field, Option<&Bands>),
    ) -> Result<PartWriter> {
        let time = keys.last().expect("time is a key");
        let times = |times: Times| Arc::new(times.with_data_type(time.data_type().clone())) as _;
        let mut of_cells = all.columns(self.cells.iter().map(|it| it.prefix), self.dimensions)?;
        let timed = self.cells.iter().filter(|it| it.bucket.is_some()).flat_map(Cell::iter);
        // The first row of all is a record, so some entry has its time.
        let earliest = timed.map(|(_, entry)| entry.first_time).min();
        of_cells.push(times(
            self.cells.iter().map(|it| it.bucket.and(it.bucket.max(earliest))).collect(),
        ));
        let order = of_cells.iter().map(|it| SortColumn { values: it.clone(), options: None });
        let order = lexsort_to_indices(&Vec::from_iter(order), None)?;

        let ends = [State::Min, State::Max].map(|end| end(time.name().clone()).name());
        let ends = ends.into_iter().map(|it| time.clone().with_name(it));
        let rows = Field::new(State::Rows.name(), DataType::Int64, true);
        let fields = keys.iter().cloned().chain([rows, value.clone()]).chain(ends);
        let schema = Arc::new(Schema::new(Vec::from_iter(fields.map(|it| it.with_nullable(true)))));

        let band_of = |code: Option<i64>| {
            let rank = |code| {
                if value.data_type().is_floating() {
                    Rank::of(Rank(code).value())
                } else {
                    Rank::of(code as f64)
                }
            };
            code.map(|code| {
                let band = |it: &Bands| it.all().iter().position(|it| it.contains(rank(code)));
                // A NaN with its sign bit set is lowest to a comparison and highest to a sort.
                (bands.and_then(band), rank(code).value().is_nan())
            })
        };
        let (mut part, mut pending) = (PartWriter::new(0..self.dimensions), Vec::new());
        for (done, &number) in (1..).zip(order.values()) {
            let start = pending.len();
            pending.extend(self.cells[number as usize].iter().map(|(code, it)| (number, code, it)));
            pending[start..].sort_unstable_by_key(|(_, code, _)| *code);
            for band in pending[start..].chunk_by_mut(|a, b| band_of(a.1) == band_of(b.1)) {
                keep_times_of_records(&mut Vec::from_iter(band.iter_mut().map(|it| &mut it.2)));
            }
            while pending.len() >= ROW_GROUP_ROWS || done == order.len() && !pending.is_empty() {
                let mut entries =
                    Vec::from_iter(pending.drain(..pending.len().min(ROW_GROUP_ROWS)));
                if self.dimensions > 0 {
                    entries = in_zones(entries, |(_, code, _)| *code);
                }
                let numbers = UInt32Array::from_iter_values(entries.iter().map(|it| it.0));
                let columns = of_cells.iter().map(|key| take(key, &numbers, None));
                let mut columns = columns.collect::<Result<Vec<_>, _>>()?;
                let end = |get: fn(&Entry) -> i64| {
                    let known = entries.iter().map(|(number, _, entry)| {
                        let bucket = self.cells[*number as usize].bucket;
                        bucket.map(|_| get(entry)).filter(|&it| it != get(&Entry::EMPTY))
                    });
                    times(known.collect())
                };
                columns.extend([
                    Arc::new(Int64Array::from_iter_values(entries.iter().map(|it| it.2.rows))),
                    decode(entries.iter().map(|it| it.1).collect(), value.data_type())?,
                    end(|it| it.first_time),
                    end(|it| it.last_time),
                ]);
                part.write(&RecordBatch::try_new(Arc::clone(&schema), columns)?)?;
            }
        }
        Ok(part)
    }
}

/// The `entries` of a row group, zone by zone, and otherwise in the order that they had.
fn in_zones<T: Copy>(entries: Vec<T>, code: impl Fn(&T) -> Option<i64>) -> Vec<T> {
    let pages = entries.len() / PAGE_ROWS;
    if pages < LEAST_ZONED_PAGES {
        return entries;
    }
    let mut ranked = Vec::from_iter(entries.iter().map(code).zip(0..entries.len()));
    let mut start = 0;
    let edges = ZONE_EDGES.map(|edge| (pages * edge / 16).max(1) * PAGE_ROWS);
    for end in edges.into_iter().chain([entries.len()]) {
        if end < entries.len() {
            ranked[start..].select_nth_unstable(end - start);
        }
        ranked[start..end].sort_unstable_by_key(|&(_, place)| place);
        start = end;
    }
    ranked.into_iter().map(|(_, place)| entries[place]).collect()
}

/// `entries` are those of one cell and band, in order of value.
fn keep_times_of_records(entries: &mut [&mut Entry]) {
    let mut kept = vec![Entry::EMPTY; entries.len()];
    let mut sweep = |places: &mut dyn Iterator<Item = usize>| {
        let mut so_far = Entry::EMPTY;
        for place in places {
            let Entry { first_time, last_time, .. } = *entries[place];
            if first_time < so_far.first_time {
                (so_far.first_time, kept[place].first_time) = (first_time, first_time);
            }
            if last_time > so_far.last_time {
                (so_far.last_time, kept[place].last_time) = (last_time, last_time);
            }
        }
    };
    sweep(&mut (0..entries.len()));
    sweep(&mut (0..entries.len()).rev());
    for (entry, kept) in entries.iter_mut().zip(kept) {
        **entry = Entry { rows: entry.rows, ..kept };
    }
}
