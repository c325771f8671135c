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
//! A large histogram of a pack is in order of [bin](crate::summary::bins) throughout. A file's must keep its very bytes, so
//! that a lost one can be made again.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, RecordBatch, TimestampMicrosecondArray as Times,
    UInt32Array,
};
use arrow::compute::{SortColumn, cast, lexsort_to_indices, take};
use arrow::datatypes::{DataType, Decimal128Type, Field, Float64Type, Int64Type, Schema};
use datafusion::common::{HashMap, HashSet, Result};

use super::combinations::{Combination, Combinations};
use super::{PAGE_ROWS, PartWriter, ROW_GROUP_ROWS, ROW_GROUP_ROWS_BY_BIN};
use crate::summary::Granularity;
use crate::summary::bands::{Bands, Rank};
use crate::summary::bins::Grid;
use crate::summary::state::State;

/// A bound on memory: an entry takes about 60 bytes here.
pub(in crate::summary) const MOST_ENTRIES: usize = 600_000;
/// A decimal with more digits may not fit in a code.
const MOST_DIGITS: u8 = 18;
/// Where the zones of a row group meet, in sixteenths of its pages. Limits are most often near the ends.
const ZONE_EDGES: [usize; 4] = [1, 5, 11, 15];
/// A smaller row group takes so few bytes that it is not worth dividing.
const LEAST_ZONED_PAGES: usize = 8;
/// Bins are of use only in a histogram of this many entries, and only if a cell has so many of them in each of its bins.
pub(in crate::summary) const LEAST_BINNED_ENTRIES: u64 = 16 << 10;
pub(in crate::summary) const ENTRIES_PER_BIN: u64 = 4;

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

/// The double that a `code` of the column `value` stands for, unless that is a decimal.
pub(super) fn value_of(code: i64, value: &Field) -> f64 {
    if value.data_type().is_floating() { Rank(code).value() } else { code as f64 }
}

pub(super) fn decode(codes: Int64Array, data_type: &DataType) -> Result<ArrayRef> {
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

    pub(super) fn add(&mut self, other: Entry) {
        self.rows += other.rows;
        self.first_time = self.first_time.min(other.first_time);
        self.last_time = self.last_time.max(other.last_time);
    }
}

/// A column for each of the `keys`, of which the last is the time, with a row for each of some `cells`. None of those is
/// before the `earliest` row.
pub(super) fn keys_of_cells(
    all: &Combinations,
    keys: &[Field],
    cells: impl Iterator<Item = (Combination, Option<i64>)> + Clone,
    earliest: Option<i64>,
) -> Result<Vec<ArrayRef>> {
    let (time, dimensions) = keys.split_last().expect("time is a key");
    let mut columns = all.columns(cells.clone().map(|it| it.0), dimensions.len())?;
    let times = Times::from_iter(cells.map(|(_, bucket)| bucket.and(bucket.max(earliest))));
    columns.push(Arc::new(times.with_data_type(time.data_type().clone())));
    Ok(columns)
}

/// One `end` of each of some `entries`, if it has kept that. Those of rows that have no time are `None`.
pub(super) fn known_times(
    time: &Field,
    entries: impl Iterator<Item = Option<Entry>>,
    end: fn(&Entry) -> i64,
) -> ArrayRef {
    let known = entries.map(|it| it.as_ref().map(end).filter(|&it| it != end(&Entry::EMPTY)));
    Arc::new(Times::from_iter(known).with_data_type(time.data_type().clone()))
}

/// An entry that is about to be written, with the number of its cell and its code.
type Placed = (u32, Option<i64>, Entry);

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
        for (code, more) in entries {
            let entry = match code {
                Some(code) => cell.entries.entry(code).or_insert(Entry::EMPTY),
                None => &mut cell.nulls,
            };
            entry.add(more);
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

    /// Writes it in order of dimensions, time and value, but for its zones, or for its bins on any `grid` if those are worth it.
    /// `keys` are its dimensions and the time.
    pub(in crate::summary) fn write(
        mut self,
        all: &Combinations,
        keys: &[Field],
        (value, bands): (&Field, Option<&Bands>),
        grid: Option<Grid>,
    ) -> Result<PartWriter> {
        let time = keys.last().expect("time is a key");
        let timed = self.cells.iter().filter(|it| it.bucket.is_some()).flat_map(Cell::iter);
        // The first row of all is a record, so some entry has its time.
        let earliest = timed.map(|(_, entry)| entry.first_time).min();
        let cells = self.cells.iter().map(|it| (it.prefix, it.bucket));
        let of_cells = keys_of_cells(all, keys, cells, earliest)?;
        let order = of_cells.iter().map(|it| SortColumn { values: it.clone(), options: None });
        let order = lexsort_to_indices(&Vec::from_iter(order), None)?;

        let ends = [State::Min, State::Max].map(|end| end(time.name().clone()).name());
        let ends = ends.into_iter().map(|it| time.clone().with_name(it));
        let rows = Field::new(State::Rows.name(), DataType::Int64, true);
        let fields = keys.iter().cloned().chain([rows, value.clone()]).chain(ends);
        let schema = Arc::new(Schema::new(Vec::from_iter(fields.map(|it| it.with_nullable(true)))));

        let zones = grid.zip(bands).and_then(|(grid, bands)| Zones::of(value, grid, bands));
        let zones = zones.filter(|it| self.is_worth_dividing_into(it));
        let mut part = PartWriter::new(0..self.dimensions);
        part.by_bin = zones.as_ref().map(|_| [time.name().clone(), value.name().clone()]);
        let mut write = |entries: Vec<Placed>| -> Result<()> {
            let numbers = UInt32Array::from_iter_values(entries.iter().map(|it| it.0));
            let columns = of_cells.iter().map(|key| take(key, &numbers, None));
            let mut columns = columns.collect::<Result<Vec<_>, _>>()?;
            let buckets = &of_cells[keys.len() - 1];
            let timed = || entries.iter().map(|it| buckets.is_valid(it.0 as usize).then_some(it.2));
            columns.extend([
                Arc::new(Int64Array::from_iter_values(entries.iter().map(|it| it.2.rows))),
                decode(entries.iter().map(|it| it.1).collect(), value.data_type())?,
                known_times(time, timed(), |it| it.first_time),
                known_times(time, timed(), |it| it.last_time),
            ]);
            part.write(&RecordBatch::try_new(Arc::clone(&schema), columns)?)
        };

        let band_of = |code: Option<i64>| {
            code.map(|code| {
                let rank = Rank::of(value_of(code, value));
                let band = |it: &Bands| it.all().iter().position(|it| it.contains(rank));
                // A NaN with its sign bit set is lowest to a comparison and highest to a sort.
                (bands.and_then(band), rank.value().is_nan())
            })
        };
        let (mut pending, mut by_zone) = (Vec::<Placed>::new(), BTreeMap::<_, Vec<_>>::new());
        for (done, &number) in (1..).zip(order.values()) {
            let (start, cell) = (pending.len(), &mut self.cells[number as usize]);
            pending.extend(cell.iter().map(|(code, it)| (number, code, it)));
            cell.entries = HashMap::new();
            pending[start..].sort_unstable_by_key(|(_, code, _)| *code);
            for band in pending[start..].chunk_by_mut(|a, b| band_of(a.1) == band_of(b.1)) {
                keep_times_of_records(&mut Vec::from_iter(band.iter_mut().map(|it| &mut it.2)));
            }
            if let Some(zones) = &zones {
                pending
                    .drain(..)
                    .for_each(|it| by_zone.entry(zones.zone(it.1)).or_default().push(it));
            }
            while pending.len() >= ROW_GROUP_ROWS || done == order.len() && !pending.is_empty() {
                let entries = Vec::from_iter(pending.drain(..pending.len().min(ROW_GROUP_ROWS)));
                write(if self.dimensions > 0 { in_zones(entries, |it| it.1) } else { entries })?;
            }
        }
        let mut entries = by_zone.into_values().flatten().peekable();
        while entries.peek().is_some() {
            write(entries.by_ref().take(ROW_GROUP_ROWS_BY_BIN).collect())?;
        }
        Ok(part)
    }

    /// Otherwise the names of its series would take more bytes than the `zones` spare.
    fn is_worth_dividing_into(&self, zones: &Zones) -> bool {
        let bits = |cell: &Cell| cell.iter().fold(0u64, |all, it| all | 1 << zones.zone(it.0));
        let runs: u64 = self.cells.iter().map(|it| u64::from(bits(it).count_ones())).sum();
        self.entries as u64 >= LEAST_BINNED_ENTRIES.max(runs * ENTRIES_PER_BIN)
    }
}

/// A zone for NULLs, one for each bin of the usual band, and one on each side of those.
struct Zones<'a> {
    value: &'a Field,
    grid: Grid,
    first: i64,
    last: i64,
}

impl<'a> Zones<'a> {
    fn of(value: &'a Field, grid: Grid, bands: &Bands) -> Option<Self> {
        let usual = bands.all().first()?;
        let first = grid.bin(usual.0.value()).checked_sub(1)?;
        let last = grid.bin(usual.1.value()).checked_add(1)?;
        (last.checked_sub(first)? < i64::from(u64::BITS - 1)).then_some(Zones {
            value,
            grid,
            first,
            last,
        })
    }

    /// It is less than 64.
    fn zone(&self, code: Option<i64>) -> u8 {
        let bin = |code| self.grid.bin(value_of(code, self.value)).clamp(self.first, self.last);
        code.map_or(0, |code| 1 + (bin(code) - self.first) as u8)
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
