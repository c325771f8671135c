//! Where each row of a file goes in its copy, and where the pages end.
//!
//! The rows of one series keep their order, which in a sorted file is that of time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::UInt32Array;
use arrow::compute::{partition, take_arrays};
use foldhash::fast::FixedState;
use hashbrown::HashMap;

use super::index::{PageEntry, share_of};
use super::series_hashes;
use crate::{Contents, Definition, Error, Result};

/// A scan decodes a page at a time, and a look-up fetches one of each column.
const PAGE_ROWS: usize = 8_192;
/// With shorter series than this, on average, a copy would gain nothing.
const LEAST_ROWS_PER_SERIES: u64 = 8;
/// This bounds the memory that making a copy takes.
const MOST_SERIES: usize = 400_000;
/// A larger file may have as many runs as take its own size. One of 200,000 series that are read every ten minutes has
/// a run for every three rows, which is five bytes of it.
const MOST_RUNS_OF_A_SMALL_FILE: usize = 4 << 20;

/// Some neighbouring rows of one series: the number of the series, and in the low bits how many they are.
#[derive(Clone, Copy)]
struct Run(u32);

impl Run {
    const LENGTH_BITS: u32 = 12;
    const MOST_ROWS: usize = (1 << Run::LENGTH_BITS) - 1;

    /// The runs that so many `rows` of a `series` take.
    fn all(series: u32, rows: usize) -> impl Iterator<Item = Run> {
        assert!(series.leading_zeros() >= Run::LENGTH_BITS, "a copy has few enough series");
        let lengths =
            (0..rows).step_by(Run::MOST_ROWS).map(move |it| Run::MOST_ROWS.min(rows - it));
        lengths.map(move |length| Run(series << Run::LENGTH_BITS | length as u32))
    }

    fn series_and_rows(self) -> (u32, u32) {
        (self.0 >> Run::LENGTH_BITS, self.0 & Run::MOST_ROWS as u32)
    }
}

pub(super) struct Order {
    /// The series column that has the most values, and how many those are.
    pub(super) column: (String, u32),
    /// How many rows have its commonest value.
    pub(super) most_rows: u32,
    /// In the file's order.
    runs: Vec<Run>,
    /// The first row of each series in the copy.
    first_rows: Vec<u32>,
    /// Each with the rows in it at which a series ends.
    pub(super) pages: Vec<(PageEntry, Vec<usize>)>,
}

impl Order {
    /// `None` if the file has too many series.
    pub(super) fn of(contents: &Contents, table: &Definition) -> Result<Option<Order>> {
        let names = &table.options.series;
        let columns = Vec::from_iter(names.iter().filter_map(|it| table.schema.index_of(it).ok()));
        let schema = Arc::new(table.schema.project(&columns).map_err(Error::internal)?);
        let most_series = MOST_SERIES.min((contents.file.rows / LEAST_ROWS_PER_SERIES) as usize);
        // Series are told apart by their hashes. Two that are taken for one only make shorter runs.
        let mut numbers = HashMap::<Box<[u32]>, u32, _>::with_hasher(FixedState::default());
        let (mut runs, mut rows, mut key) = (Vec::new(), Vec::<u32>::new(), Vec::new());
        for batch in contents.clone().batches(Arc::clone(&schema))? {
            let batch = batch?;
            let ranges = partition(batch.columns()).map_err(Error::internal)?.ranges();
            let firsts = UInt32Array::from_iter(ranges.iter().map(|it| it.start as u32));
            let firsts = take_arrays(batch.columns(), &firsts, None);
            let firsts = firsts.map_err(Error::internal)?;
            let hashes = Vec::from_iter(firsts.iter().map(|it| series_hashes(it)));
            for (run, range) in ranges.into_iter().enumerate() {
                key.clear();
                key.extend(hashes.iter().map(|column| column[run]));
                let series = numbers.get(key.as_slice()).copied().unwrap_or_else(|| {
                    numbers.insert(key.as_slice().into(), rows.len() as u32);
                    rows.push(0);
                    rows.len() as u32 - 1
                });
                rows[series as usize] += range.len() as u32;
                runs.extend(Run::all(series, range.len()));
            }
            let most_runs =
                MOST_RUNS_OF_A_SMALL_FILE.max(contents.file.size_bytes as usize / size_of::<Run>());
            if rows.len() > most_series || runs.len() > most_runs {
                return Ok(None);
            }
        }

        let values = (0..columns.len()).map(|column| {
            let mut hashes = Vec::from_iter(numbers.keys().map(|key| key[column]));
            hashes.sort_unstable();
            (hashes.chunk_by(u32::eq).count() as u32, column)
        });
        let Some((values, column)) = values.max() else { return Ok(None) };
        let mut series = Vec::from_iter(numbers.into_iter().map(|(key, it)| (key[column], it)));
        series.sort_unstable();
        let (mut first_rows, mut first) = (vec![0; series.len()], 0);
        for &(_, number) in &series {
            first_rows[number as usize] = first;
            first += rows[number as usize];
        }
        let pages = cut(series.iter().map(|&(hash, it)| (hash, rows[it as usize] as usize)));
        let column = (schema.field(column).name().clone(), values);
        let rows_of = |alike: &[(u32, u32)]| alike.iter().map(|it| rows[it.1 as usize]).sum();
        let most_rows = series.chunk_by(|a, b| a.0 == b.0).map(rows_of).max().unwrap_or(0);
        Ok(Some(Order { column, most_rows, runs, first_rows, pages }))
    }

    /// The rows of the copy that the file's go to, in the file's order.
    pub(super) fn destinations(&self) -> impl Iterator<Item = Range<usize>> {
        let mut next_rows = self.first_rows.clone();
        self.runs.iter().map(move |run| {
            let (series, rows) = run.series_and_rows();
            let start = next_rows[series as usize];
            next_rows[series as usize] += rows;
            start as usize..(start + rows) as usize
        })
    }
}

/// The pages for `series`, each of which is a hash and a number of rows.
fn cut(series: impl Iterator<Item = (u32, usize)>) -> Vec<(PageEntry, Vec<usize>)> {
    let (mut pages, mut last_hash) = (Vec::<(PageEntry, Vec<usize>)>::new(), None);
    for (hash, rows) in series {
        let parts = rows.div_ceil(PAGE_ROWS);
        for rows in (0..parts).map(|part| rows * (part + 1) / parts - rows * part / parts) {
            let has_room = |page: &PageEntry| {
                page.rows as usize + rows <= PAGE_ROWS
                    && share_of(page.first_hash) == share_of(hash)
            };
            if !pages.last().is_some_and(|(page, _)| has_room(page)) {
                let continues = last_hash == Some(hash);
                pages.push((PageEntry { rows: 0, first_hash: hash, continues }, Vec::new()));
            }
            let (page, ends) = pages.last_mut().expect("one has room");
            page.rows += rows as u32;
            ends.push(page.rows as usize);
            last_hash = Some(hash);
        }
    }
    pages
}
