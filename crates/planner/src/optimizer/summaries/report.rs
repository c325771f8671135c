//! What became of a query's chances to use summaries, for `EXPLAIN` and for choosing where it runs.

use std::collections::BTreeMap;

use apiary_exec::scan::Stretches;
use apiary_table::TableName;
use serde::{Deserialize, Serialize};

use crate::summary::Granularity;

/// How many times fewer rows must be read for that to count as much less.
pub(super) const SAVING: u64 = 4;
/// And how many for it not to be worth looking for a better way.
pub(super) const AMPLE_SAVING: u64 = 32;

/// About what is fetched of a cell or a row, and of an object beside those: its tail, and the rest of their pages.
pub(super) const ROW_BYTES: u64 = 6;
pub(super) const OBJECT_BYTES: u64 = 48 << 10;

/// A scan of all of a table.
pub struct RawScan {
    pub table: String,
    pub files: usize,
    /// What the operators above it suggest.
    pub why: &'static str,
}

impl RawScan {
    /// As a rule the planner of summaries has given a better reason for these.
    pub(crate) const AGGREGATED: &str = "no summary has what the query needs of it";
}

/// How each scan that was considered is read.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Report(Vec<Reading>);

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Reading {
    table: String,
    /// The rows of its files, and about how many will be read in their place.
    raw_rows: u64,
    read_rows: u64,
    /// About how many of those are cells in the pages of series that the query does not name.
    skipped_cells: u64,
    /// How many summaries are read, and how many files in part.
    objects: u64,
    /// What was used, and why the rest was not.
    notes: Vec<String>,
    /// Why most of the files that it reads whole and raw are, if any are.
    why_raw: Option<String>,
    /// About how many raw rows it reads in ragged buckets.
    ragged_rows: u64,
    is_all_raw: bool,
    /// How many of the last notes are of files that are read whole and raw, and the rows of those.
    raw_files: (usize, u64),
}

impl Report {
    /// Of a scan of so many `files` of `table`, that no summary could stand in for.
    pub(super) fn all_raw(table: &str, files: usize, why: String) -> Report {
        let notes = vec![format!("{table}, {}: raw ({why})", some(files, "file"))];
        let (table, why_raw) = (table.to_owned(), Some(why));
        Report(vec![Reading { table, notes, why_raw, is_all_raw: true, ..Reading::default() }])
    }

    /// Whether summaries leave several times fewer rows to read.
    pub fn beat_a_swarm(&self) -> bool {
        self.saving() >= SAVING
    }

    /// How many times fewer rows are read.
    pub(super) fn saving(&self) -> u64 {
        self.raw_rows() / self.read_rows().max(1)
    }

    /// The rows of the files that the scans stand for.
    pub(super) fn raw_rows(&self) -> u64 {
        self.0.iter().map(|it| it.raw_rows).sum()
    }

    /// About how many rows and cells are read.
    pub(super) fn read_rows(&self) -> u64 {
        self.0.iter().map(|it| it.read_rows).sum()
    }

    /// About how many cells are read.
    pub(super) fn cells(&self) -> u64 {
        let raw: u64 = self.0.iter().map(|it| it.ragged_rows + it.raw_files.1).sum();
        self.read_rows().saturating_sub(raw)
    }

    /// The rows of the files that are read whole and raw.
    pub(super) fn unsummarised_rows(&self) -> u64 {
        self.0.iter().map(|it| it.raw_files.1).sum()
    }

    /// About how many of those cells are in pages that will be fetched.
    pub(super) fn fetched_cells(&self) -> u64 {
        self.cells().saturating_sub(self.0.iter().map(|it| it.skipped_cells).sum())
    }

    /// About how many bytes are fetched.
    pub(super) fn bytes(&self) -> u64 {
        let objects: u64 = self.0.iter().map(|it| it.objects).sum();
        (self.fetched_cells() + self.read_rows() - self.cells()) * ROW_BYTES
            + objects * OBJECT_BYTES
    }

    /// Whether some scan reads no summary at all.
    pub(super) fn has_a_raw_scan(&self) -> bool {
        self.0.iter().any(|it| it.is_all_raw)
    }

    /// Whether raw rows are read in some ragged bucket.
    pub(super) fn is_ragged(&self) -> bool {
        self.0.iter().any(|it| it.ragged_rows > 0)
    }

    /// Notes that so many of the rows that it was to read will not be fetched after all.
    pub(super) fn spare(&mut self, rows: u64) {
        if let Some(reading) = self.0.last_mut() {
            reading.read_rows = reading.read_rows.saturating_sub(rows);
        }
    }

    pub fn add(&mut self, other: Report) {
        self.0.extend(other.0);
    }

    /// Adds `other`, whose scans together with these take the place of only one.
    pub(super) fn add_of_same_rows(&mut self, mut other: Report) {
        other.0.iter_mut().filter(|_| !self.0.is_empty()).for_each(|it| it.raw_rows = 0);
        self.add(other);
    }

    /// Adds `other`, whose scans were to be raw.
    pub(super) fn add_in_place_of_raw(&mut self, other: Report) {
        for Reading { table, .. } in &other.0 {
            let raw = self.0.iter().position(|it| it.is_all_raw && it.table == *table);
            raw.map(|index| self.0.remove(index));
        }
        self.add(other);
    }

    /// Forgets the files that a scan of `table` was to read raw, which were all or else some of
    /// them, and says why they were.
    pub(super) fn retract_raw(&mut self, table: &TableName, were_all: bool) -> String {
        let is_it = |it: &Reading| {
            it.table == table.as_str() && it.why_raw.is_some() && it.is_all_raw == were_all
        };
        let why = self.0.iter().position(is_it).and_then(|index| {
            if were_all {
                return self.0.remove(index).why_raw;
            }
            let reading = &mut self.0[index];
            let (notes, rows) = std::mem::take(&mut reading.raw_files);
            reading.notes.truncate(reading.notes.len() - notes);
            reading.raw_rows = reading.raw_rows.saturating_sub(rows);
            reading.read_rows = reading.read_rows.saturating_sub(rows);
            reading.why_raw.take()
        });
        why.unwrap_or("no summary has what it needs".to_owned())
    }

    /// Adds those of a plan's `scans` that no rule has considered. As a rule, those that are
    /// aggregated have been.
    pub fn complete(&mut self, mut scans: Vec<RawScan>) {
        scans.sort_by_key(|scan| scan.why != RawScan::AGGREGATED);
        for reading in self.0.iter().filter(|reading| reading.is_all_raw) {
            if let Some(index) = scans.iter().position(|scan| scan.table == reading.table) {
                scans.remove(index);
            }
        }
        for RawScan { table, files, why } in scans {
            self.add(Report::all_raw(&table, files, why.to_owned()));
        }
    }

    /// One for each way of reading, if there is anything to say.
    pub fn lines(&self) -> Option<String> {
        let notes: Vec<_> = self.0.iter().flat_map(|it| it.notes.clone()).collect();
        (!notes.is_empty()).then(|| notes.join("\n"))
    }

    /// Why raw rows of `table` are read.
    pub(crate) fn chief_reason(&self, table: &str) -> Option<&str> {
        let readings = self.0.iter().filter(|it| it.table == table);
        let chief = readings.max_by_key(|it| (it.is_all_raw, it.raw_files.1 + it.ragged_rows))?;
        match chief.ragged_rows > chief.raw_files.1 {
            true => Some("its conditions on time cut through the buckets of the summaries"),
            false => chief.why_raw.as_deref(),
        }
    }
}

/// The report of one scan, while its files are being covered. Each map counts files.
#[derive(Default)]
pub(super) struct Tally {
    report: Reading,
    whole: BTreeMap<String, usize>,
    /// With the ragged buckets.
    parts: BTreeMap<(Granularity, String), (usize, Stretches)>,
    /// With their rows.
    raw: BTreeMap<String, (usize, u64)>,
}

impl Tally {
    /// For a scan whose files have so many `raw_rows`.
    pub(super) fn of(raw_rows: u64) -> Tally {
        Tally { report: Reading { raw_rows, ..Reading::default() }, ..Tally::default() }
    }

    /// A `summary` of so many `rows` is the first choice for some `files`.
    pub(super) fn whole(&mut self, summary: String, files: usize, rows: u64) {
        *self.whole.entry(summary).or_default() += files;
        self.report.read_rows += rows;
        self.report.objects += u64::from(rows > 0);
    }

    pub(super) fn skip(&mut self, cells: u64) {
        self.report.skipped_cells += cells;
    }

    /// Something is `read` for the buckets that a rollup of `granularity` left `ragged`.
    pub(super) fn part(
        &mut self,
        read: String,
        files: usize,
        rows: u64,
        granularity: Granularity,
        ragged: &Stretches,
    ) {
        let (count, all) = self.parts.entry((granularity, read)).or_default();
        *count += files;
        *all = all.ranges().iter().chain(ragged.ranges()).cloned().collect();
        self.report.read_rows += rows;
        self.report.objects += 1;
    }

    /// So many raw `rows` of one file are read for the buckets that a rollup left `ragged`.
    pub(super) fn raw_part(&mut self, rows: u64, granularity: Granularity, ragged: &Stretches) {
        self.part("raw".into(), 1, rows, granularity, ragged);
        self.report.ragged_rows += rows;
    }

    /// So many `files` of so many `rows` are read whole and raw.
    pub(super) fn raw(&mut self, why: &str, files: usize, rows: u64) {
        if files > 0 {
            let (all_files, all_rows) = self.raw.entry(why.to_owned()).or_default();
            (*all_files, *all_rows) = (*all_files + files, *all_rows + rows);
        }
        self.report.read_rows += rows;
    }

    pub(super) fn report(self, table: &TableName) -> Report {
        let why_raw =
            self.raw.iter().max_by_key(|(_, (_, rows))| *rows).map(|(why, _)| why.clone());
        let is_all_raw = why_raw.is_some() && self.whole.is_empty() && self.parts.is_empty();
        let raw_files = (self.raw.len(), self.raw.values().map(|(_, rows)| rows).sum());
        let raw = self.raw.into_iter().map(|(why, (files, _))| (format!("raw ({why})"), files));
        let of_files = |(read, files)| format!("{}: {read}", some(files, "file"));
        let parts = self.parts.into_iter().rev().map(|((granularity, read), (files, ragged))| {
            let buckets =
                some((ragged.micros() / granularity.micros() as u64) as usize, "ragged bucket");
            format!("{files} of those: {read} in {buckets} of {granularity}")
        });
        let notes = self.whole.into_iter().map(of_files).chain(parts).chain(raw.map(of_files));
        let notes = notes.map(|note| format!("{table}, {note}")).collect();
        Report(vec![Reading {
            table: table.to_string(),
            notes,
            why_raw,
            is_all_raw,
            raw_files,
            ..self.report
        }])
    }
}

fn some(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
