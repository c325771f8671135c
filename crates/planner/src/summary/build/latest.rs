//! A file's latest rows: for each combination of dimensions, every row that has its greatest time,
//! and for each column, every row that has the greatest time of those in which that column is not NULL.
//! A column that has [bands](crate::summary::bands) has those for each, so the last valid reading is among them.
//!
//! One pass notes those times and about where they are. Only those places are then read again.

use std::ops::Range;

use arrow::array::{Array, BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::compute::{
    SortColumn, concat_batches, filter_record_batch, lexsort_to_indices, take_record_batch,
};
use datafusion::common::Result;
use parquet::arrow::arrow_reader::RowSelection;

use super::combinations::{Combinations, Run};
use super::shape::Shape;
use super::{BandOfColumn, Banding, Outliers, PartWriter, Source};

/// The latest rows are kept only if they are at most one in this many.
const ROWS_PER_LATEST: usize = 16;
/// A bound on memory.
const MOST_PEAKS: usize = 2 << 20;

pub(super) struct Latest<'a> {
    source: &'a Source,
    rows: usize,
    bands: Vec<BandOfColumn>,
    /// By combination, and within that by band.
    peaks: Vec<Option<Peak>>,
    is_abandoned: bool,
}

/// The greatest time at which a column has a value in a band, and rows of the file that include all those.
#[derive(Clone)]
struct Peak {
    time: i64,
    rows: Range<u32>,
}

impl<'a> Latest<'a> {
    pub(super) fn new(source: &'a Source, shape: &Shape, banding: &Banding) -> Latest<'a> {
        let banding =
            if Latest::is_by_band(source, shape, banding) { banding } else { &Banding::default() };
        let bands = banding.bands_of_columns(source.schema().fields().len());
        Latest { source, rows: 0, bands, peaks: Vec::new(), is_abandoned: false }
    }

    /// Whether there is memory enough to tell bands apart.
    pub(super) fn is_by_band(source: &Source, shape: &Shape, banding: &Banding) -> bool {
        let bands = banding.bands_of_columns(source.schema().fields().len());
        shape.combinations as usize * bands.len() <= MOST_PEAKS
    }

    /// Notes the file's next `batch`, which has been cut into `runs`, and whose rows have these `outliers`.
    pub(super) fn add(&mut self, batch: &RecordBatch, (runs, outliers): (&[Run], &[Outliers])) {
        let (times, bands, offset) = (self.source.times(batch), self.bands.len(), self.rows);
        self.rows += batch.num_rows();
        let last = runs.iter().map(|run| run.combination.index()).max().unwrap_or(0);
        let peaks = self.peaks.len().max((last + 1) * bands);
        // A row that has no time can sort anywhere.
        self.is_abandoned |=
            times.null_count() > 0 || peaks > MOST_PEAKS || u32::try_from(self.rows).is_err();
        if self.is_abandoned {
            return;
        }
        self.peaks.resize(peaks, None);
        for Run { combination, rows } in runs {
            let times = &times.values()[rows.clone()];
            let is_sorted = times.is_sorted();
            let any_outliers = outliers[rows.clone()].iter().fold(0, |any, it| any | it);
            let in_file = (offset + rows.start) as u32..(offset + rows.end) as u32;
            let peaks = self.peaks[combination.index() * bands..].iter_mut().zip(&self.bands);
            for (peak, band) in peaks.filter(|(_, band)| any_outliers != 0 || band.has(0)) {
                let nulls = batch.column(band.column).nulls();
                let in_band = rows.clone().zip(times).filter(|&(row, _)| {
                    nulls.is_none_or(|nulls| nulls.is_valid(row)) && band.has(outliers[row])
                });
                let mut in_band = in_band.map(|(_, &time)| time);
                let time = if is_sorted { in_band.next_back() } else { in_band.max() };
                match (time, peak) {
                    (Some(time), Some(peak)) if time == peak.time => peak.rows.end = in_file.end,
                    (Some(time), peak) if peak.as_ref().is_none_or(|peak| time > peak.time) => {
                        *peak = Some(Peak { time, rows: in_file.clone() });
                    }
                    _ => {}
                }
            }
        }
    }

    /// The rows, unless they cannot be told or would be too many.
    pub(super) fn finish(self, combinations: &mut Combinations) -> Result<Option<PartWriter>> {
        if self.is_abandoned {
            return Ok(None);
        }
        let (mut latest, mut room) = (Vec::new(), self.rows / ROWS_PER_LATEST);
        for batch in self.source.reader().with_row_selection(self.places()).build()? {
            let batch = batch?;
            let (times, bands) = (self.source.times(&batch).values(), self.bands.len());
            let mut keep = BooleanBufferBuilder::new(batch.num_rows());
            for Run { combination, rows } in combinations.runs(&batch)? {
                let peaks = &self.peaks[combination.index() * bands..][..bands];
                let mut peaks: Vec<_> = peaks.iter().flatten().map(|peak| peak.time).collect();
                peaks.sort_unstable();
                rows.for_each(|row| keep.append(peaks.binary_search(&times[row]).is_ok()));
            }
            let kept = filter_record_batch(&batch, &BooleanArray::from(keep.finish()))?;
            let Some(left) = room.checked_sub(kept.num_rows()) else { return Ok(None) };
            room = left;
            latest.extend((kept.num_rows() > 0).then_some(kept));
        }
        // In order of dimensions, so that a question about one series fetches one page.
        let rows = concat_batches(self.source.metadata.schema(), &latest)?;
        drop(latest);
        let keys = combinations.columns.iter().chain([&self.source.time]);
        let keys = keys.map(|&key| SortColumn { values: rows.column(key).clone(), options: None });
        let mut part = PartWriter::new(combinations.columns.iter().copied());
        part.write(&take_record_batch(&rows, &lexsort_to_indices(&Vec::from_iter(keys), None)?)?)?;
        Ok(Some(part))
    }

    /// All the rows that some peak names.
    fn places(&self) -> RowSelection {
        let mut places: Vec<_> = self.peaks.iter().flatten().map(|it| it.rows.clone()).collect();
        places.sort_unstable_by_key(|rows| rows.start);
        let mut covered = 0;
        let apart = places.into_iter().map(|rows| {
            let start = rows.start.max(covered);
            covered = rows.end.max(covered);
            start as usize..covered as usize
        });
        RowSelection::from_consecutive_ranges(apart, self.rows)
    }
}
