//! What became of a query's chances to use summaries, for `EXPLAIN` and for choosing where it runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_table::{DataFile, TableName};
use arrow::array::{ArrayRef, RecordBatch, StringArray};
use datafusion::common::Result;

use crate::scan::Stretches;
use crate::summary::Grain;

/// How many times fewer rows must be read for that to count as much less.
pub(super) const SAVING: u64 = 4;

#[derive(Debug, Default)]
pub(crate) struct Report {
    /// The rows of the files that were considered, and about how many will be read in their place.
    raw_rows: u64,
    read_rows: u64,
    /// What was used, and why the rest was not.
    notes: Vec<String>,
}

impl Report {
    pub(crate) fn of_note(note: String) -> Report {
        Report { notes: vec![note], ..Report::default() }
    }

    /// Tasks read raw rows. One node that reads several times fewer, from summaries, answers sooner
    /// than a swarm that must be woken, and leaves it free.
    pub(crate) fn beat_a_swarm(&self) -> bool {
        self.raw_rows / self.read_rows.max(1) >= SAVING
    }

    pub(crate) fn add(&mut self, other: Report) {
        self.raw_rows += other.raw_rows;
        self.read_rows += other.read_rows;
        self.notes.extend(other.notes);
    }

    /// A row for `EXPLAIN`, if there is anything to say.
    pub(crate) fn explained(&self) -> Result<Option<RecordBatch>> {
        let text = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        let row = [("plan_type", text("summaries")), ("plan", text(&self.notes.join("\n")))];
        Ok((!self.notes.is_empty()).then(|| RecordBatch::try_from_iter(row)).transpose()?)
    }
}

/// The report of one scan, while its files are being covered. Each map counts files.
#[derive(Default)]
pub(super) struct Tally {
    report: Report,
    whole: BTreeMap<String, usize>,
    /// With the ragged buckets.
    parts: BTreeMap<(Grain, String), (usize, Stretches)>,
    raw: BTreeMap<String, usize>,
}

impl Tally {
    pub(super) fn of(files: &[&DataFile]) -> Tally {
        let raw_rows = files.iter().map(|file| file.rows).sum();
        Tally { report: Report { raw_rows, ..Report::default() }, ..Tally::default() }
    }

    /// A `summary` of so many `rows` is the first choice for some `files`.
    pub(super) fn whole(&mut self, summary: String, files: usize, rows: u64) {
        *self.whole.entry(summary).or_default() += files;
        self.report.read_rows += rows;
    }

    /// Something is `read` for the buckets that a rollup of `grain` left `ragged`.
    pub(super) fn part(
        &mut self,
        read: String,
        files: usize,
        rows: u64,
        grain: Grain,
        ragged: &Stretches,
    ) {
        let (count, all) = self.parts.entry((grain, read)).or_default();
        *count += files;
        *all = all.ranges().iter().chain(ragged.ranges()).cloned().collect();
        self.report.read_rows += rows;
    }

    pub(super) fn raw(&mut self, why: &str, rows: u64) {
        *self.raw.entry(format!("raw ({why})")).or_default() += 1;
        self.report.read_rows += rows;
    }

    pub(super) fn report(self, table: &TableName) -> Report {
        let some = |count, noun| format!("{count} {noun}{}", if count == 1 { "" } else { "s" });
        let of_files = |(read, files)| format!("{}: {read}", some(files, "file"));
        let parts = self.parts.into_iter().rev().map(|((grain, read), (files, ragged))| {
            let buckets = some((ragged.micros() / grain.micros() as u64) as usize, "ragged bucket");
            format!("{files} of those: {read} in {buckets} of {grain}")
        });
        let notes = self
            .whole
            .into_iter()
            .map(of_files)
            .chain(parts)
            .chain(self.raw.into_iter().map(of_files));
        Report { notes: notes.map(|note| format!("{table}, {note}")).collect(), ..self.report }
    }
}
