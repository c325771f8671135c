//! How many rows each series has in each minute.
//!
//! A rollup by series and minute would be a quarter as large as the rows, at a reading a second. Its
//! counts alone take about a byte each, and tell who was heard from in each minute, and how often.

use arrow::array::RecordBatch;
use datafusion::common::Result;

use super::cells::Cells;
use super::combinations::{Combinations, Run};
use super::{PartWriter, ROW_GROUP_ROWS, Source};
use crate::summary::Granularity;

pub(super) struct Counts {
    cells: Cells,
    part: PartWriter,
}

impl Counts {
    /// For these columns of `source`.
    pub(super) fn new(source: &Source, dimensions: &[usize]) -> Result<Counts> {
        let keys = dimensions.iter().chain([&source.time]);
        let keys = keys.map(|&it| source.schema().field(it).clone().with_nullable(true));
        Ok(Counts {
            cells: Cells::new(Granularity::MINUTE, keys.collect(), &[], false)?,
            part: PartWriter::new(0..dimensions.len()),
        })
    }

    /// Adds a `batch` of `source`, which `combinations` has cut into `runs`.
    pub(super) fn add(
        &mut self,
        source: &Source,
        (batch, runs): (&RecordBatch, &[Run]),
        combinations: &Combinations,
    ) -> Result<()> {
        let no_outliers = vec![0; batch.num_rows()];
        self.cells.place(source.times(batch), (runs, &no_outliers), combinations)?;
        // One more batch then still fits in a row group.
        if self.cells.count() + batch.num_rows() > ROW_GROUP_ROWS {
            self.write(combinations)?;
        }
        Ok(())
    }

    pub(super) fn finish(mut self, combinations: &Combinations) -> Result<PartWriter> {
        if self.cells.count() > 0 {
            self.write(combinations)?;
        }
        Ok(self.part)
    }

    fn write(&mut self, combinations: &Combinations) -> Result<()> {
        let keys_and_count = Vec::from_iter(0..self.cells.dimensions + 2);
        self.part.write(&self.cells.take(combinations)?.project(&keys_and_count)?)
    }
}
