//! Choosing and building the histograms of a file, a column at a time.
//!
//! Whether a histogram pays is found by trying: it is given up as soon as it has too many entries.
//! Only the finest that pay are made from rows, and the rest from those. So at a reading a second a
//! column is read once and gets hours of each sensor; at a reading a minute it may get days of each
//! sensor and hours of each field; and a column that never repeats gets nothing.
//!
//! In a narrow table one column holds both kinds. So before a histogram is given up, the series
//! with the fewest repeats are [left out](Omitted) of it, if a few names tell which they are.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::{Array, AsArray, Int64Array, TimestampMicrosecondArray as Times};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, TimestampMicrosecondType};
use bytes::Bytes;
use datafusion::common::{HashSet, Result};
use parquet::arrow::ProjectionMask;

use super::Source;
use super::cells::end_of_bucket;
use super::combinations::{Combination, Combinations, Run};
use super::tally::{Entry, MOST_ENTRIES, Tally, encode};
use crate::summary::bands::Bands;
use crate::summary::{Granularity, Histogram, Omitted, Rollup};

/// How many rows an entry must stand for. It is about as large as one value of one row.
pub(in crate::summary) const ROWS_PER_ENTRY: u64 = 8;
/// With fewer rows than this in a cell, a histogram is not even tried.
const ROWS_PER_CELL: u64 = 8 * ROWS_PER_ENTRY;
/// A series whose entries stand for fewer rows than this may be left out, by up to so many names.
const ROWS_PER_ENTRY_OF_A_SERIES: u64 = 3;
pub(in crate::summary) const MOST_OMITTED: usize = 32;
/// A bound on memory. A file with more stretches than this is too sparse for any of this to pay.
const MOST_STRETCHES: usize = 1 << 20;

/// Neighbouring rows that have one combination and one hour.
#[derive(Clone, Copy)]
struct Stretch {
    combination: Combination,
    rows: u32,
    hour: Option<i64>,
}

/// Which cell each row of a file is in, so that its dimensions are read only once.
#[derive(Default)]
pub(super) struct Layout(Vec<Stretch>);

impl Layout {
    /// Adds the next batch, which has these `times` and `runs`.
    pub(super) fn add(&mut self, times: &Times, runs: &[Run]) {
        let hour = Granularity::HOUR.micros();
        for Run { combination, rows: Range { mut start, end } } in runs.iter().cloned() {
            while start < end && self.0.len() < MOST_STRETCHES {
                let time = times.is_valid(start).then(|| times.value(start));
                let first = time.map(|it| it.saturating_sub(it.rem_euclid(hour)));
                let rows = end_of_bucket(times, start..end, (first, hour), |_| true) - start;
                self.0.push(Stretch { combination, rows: rows as u32, hour: first });
                start += rows;
            }
        }
    }

    fn cells(&self, all: &Combinations, granularity: Granularity, dimensions: usize) -> u64 {
        let cell = |it: &Stretch| {
            (
                all.prefix(it.combination, dimensions),
                it.hour.map(|it| it.div_euclid(granularity.micros())),
            )
        };
        HashSet::<_>::from_iter(self.0.iter().map(cell)).len() as u64
    }
}

pub(super) struct Histograms<'a> {
    source: &'a Source,
    layout: Layout,
    combinations: &'a Combinations,
    /// The columns of the dimensions, and those of the series.
    dimensions: &'a [usize],
    series: &'a [usize],
    /// The granularities and numbers of dimensions that are worth trying, each after all that are finer.
    candidates: Vec<(Granularity, usize)>,
}

impl<'a> Histograms<'a> {
    pub(super) fn new(
        source: &'a Source,
        layout: Layout,
        combinations: &'a Combinations,
        (dimensions, series): (&'a [usize], &'a [usize]),
    ) -> Self {
        let widths = (0..=dimensions.len()).rev().filter(|_| layout.0.len() < MOST_STRETCHES);
        let mut candidates = Vec::new();
        let mut cells_before = Vec::new();
        for (granularity, width) in
            widths.flat_map(|it| Granularity::OF_HISTOGRAMS.map(|granularity| (granularity, it)))
        {
            // One with nearly the cells of a finer one would have nearly its entries too.
            let cells = layout.cells(combinations, granularity, width);
            let is_alike =
                |&(finer, theirs): &(Granularity, u64)| finer <= granularity && theirs < 2 * cells;
            if cells * ROWS_PER_CELL <= source.rows() && !cells_before.iter().any(is_alike) {
                candidates.push((granularity, width));
                cells_before.push((granularity, cells));
            }
        }
        Histograms { source, layout, combinations, dimensions, series, candidates }
    }

    /// Those of `column` that pay, finest first. They are added to `parts`.
    pub(super) fn of(
        &self,
        column: usize,
        bands: Option<&Bands>,
        parts: &mut Vec<Bytes>,
    ) -> Result<Vec<Histogram>> {
        let mut kept: Vec<(Tally, Omitted)> = Vec::new();
        if !self.repeats(column)? {
            return Ok(Vec::new());
        }
        for &(granularity, dimensions) in &self.candidates {
            let mut tally = Tally::new(granularity, dimensions);
            let finer = kept
                .iter()
                .filter(|(it, omitted)| it.granularity <= granularity && omitted.is_empty());
            let omitted = match finer.min_by_key(|(it, _)| it.entries()) {
                Some((finer, _)) => {
                    tally.absorb(finer, self.combinations);
                    Omitted::default()
                }
                None if let Some(omitted) = self.fill(&mut tally, column)? => omitted,
                None => continue,
            };
            let is_as_good = |(other, theirs): &(Tally, Omitted)| {
                theirs.is_within(&omitted)
                    && other.granularity.does_for(
                        other.entries() as u64,
                        granularity,
                        tally.entries() as u64,
                    )
            };
            if !kept.iter().any(is_as_good) {
                kept.push((tally, omitted));
            }
        }
        let field = |column: usize| Field::clone(self.source.schema().field(column));
        let write = |(tally, omitted): (Tally, Omitted)| {
            let Tally { granularity, dimensions, .. } = tally;
            let keys = self.dimensions[..dimensions].iter().chain([&self.source.time]);
            let keys = Vec::from_iter(keys.map(|&it| field(it)));
            let part = tally
                .write(self.combinations, &keys, (&field(column), bands), None)?
                .finish(parts)?;
            Ok(Histogram::new(Rollup::plain(granularity, dimensions, part), omitted))
        };
        kept.into_iter().map(write).collect()
    }

    /// The codes of `column` and the times, a batch at a time.
    fn read(&self, column: usize) -> Result<impl Iterator<Item = Result<(Int64Array, Times)>>> {
        let (reader, time) = (self.source.reader(), self.source.time);
        let mask = ProjectionMask::roots(reader.parquet_schema(), [column, time]);
        Ok(reader.with_projection(mask).build()?.map(move |batch| {
            let batch = batch?;
            let times = batch.column(usize::from(time > column));
            let codes = encode(batch.column(usize::from(column > time)))?;
            Ok((codes, times.as_primitive::<TimestampMicrosecondType>().clone()))
        }))
    }

    /// Whether the first rows show enough repeats for `column` to be tried at all.
    fn repeats(&self, column: usize) -> Result<bool> {
        let Some((codes, _)) = self.read(column)?.next().transpose()? else { return Ok(false) };
        Ok(HashSet::<_>::from_iter(&codes).len() * 8 < codes.len() * 7)
    }

    /// Adds the rows to `tally`, and says which it left out; `None` if it turns out not to pay.
    fn fill(&self, tally: &mut Tally, column: usize) -> Result<Option<Omitted>> {
        let (mut omitted, mut skipped) = (Omitted::default(), HashSet::new());
        let most_entries = MOST_ENTRIES.min((self.source.rows() / ROWS_PER_ENTRY) as usize);
        let mut stretches = self.layout.0.iter();
        let mut rest_of_stretch = None;
        for batch in self.read(column)? {
            let ((codes, times), mut start) = (batch?, 0);
            while start < codes.len() {
                let stretch = rest_of_stretch.take().or_else(|| stretches.next().copied());
                let stretch: Stretch = stretch.expect("every row is in a stretch");
                let end = codes.len().min(start + stretch.rows as usize);
                let entries = (start..end).map(|row| {
                    let time = times.values()[row];
                    let code = codes.is_valid(row).then(|| codes.values()[row]);
                    (code, Entry { rows: 1, first_time: time, last_time: time })
                });
                if !skipped
                    .contains(&self.combinations.prefix(stretch.combination, tally.dimensions))
                {
                    tally.add((self.combinations, stretch.combination), stretch.hour, entries);
                }
                let rows = stretch.rows - (end - start) as u32;
                (rest_of_stretch, start) = ((rows > 0).then_some(Stretch { rows, ..stretch }), end);
            }
            if tally.entries() > most_entries {
                skipped.extend(self.omit(tally, &mut omitted)?);
                tally.remove(&skipped);
                if tally.entries() > most_entries / 4 * 3 {
                    return Ok(None);
                }
            }
        }
        Ok((tally.entries() > 0).then_some(omitted))
    }

    /// Adds to `omitted` the values of one dimension under which readings hardly repeat, and returns
    /// the combinations that have those. The dimension is that which spares most entries for each row.
    fn omit(&self, tally: &Tally, omitted: &mut Omitted) -> Result<Vec<Combination>> {
        let cells = Vec::from_iter(tally.cells());
        let all_rows: u64 = cells.iter().map(|(.., rows)| rows).sum();
        let columns = self.combinations.columns(cells.iter().map(|it| it.0), tally.dimensions)?;
        let mut best = (0, Omitted::default(), Vec::new());
        for (column, values) in self.dimensions.iter().zip(columns) {
            let is_a_name = values.data_type().is_string() || values.data_type().is_integer();
            if !is_a_name || !self.series.contains(column) {
                continue;
            }
            let values = cast(&values, &DataType::Utf8)?;
            let named = || values.as_string::<i32>().iter().zip(&cells);
            let mut totals = BTreeMap::<&str, (u64, u64)>::new();
            for (value, (_, entries, rows)) in named().filter_map(|(it, cell)| Some((it?, cell))) {
                let total = totals.entry(value).or_default();
                *total = (total.0 + entries, total.1 + rows);
            }
            totals.retain(|_, (entries, rows)| *entries * ROWS_PER_ENTRY_OF_A_SERIES > *rows);
            let (entries, rows) =
                totals.values().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            let spared = entries.saturating_sub(rows / ROWS_PER_ENTRY);
            let mut more = omitted.clone();
            totals.keys().for_each(|value| more.add(&self.source.name(*column), value));
            if spared > best.0 && more.iter().count() <= MOST_OMITTED && rows * 4 <= all_rows * 3 {
                let left_out =
                    named().filter(|(it, _)| it.is_some_and(|it| totals.contains_key(it)));
                best = (spared, more, left_out.map(|(_, cell)| cell.0).collect());
            }
        }
        if best.0 > 0 {
            *omitted = best.1;
        }
        Ok(best.2)
    }
}
