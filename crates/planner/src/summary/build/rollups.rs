//! Rolling a file up. Rows go only into those rollups that no other is finer than. Each of the rest
//! is merged from the cells of a finer one, which are far fewer.
//!
//! A rollup that is too large for memory is built in several *passes*. Each slice of a sorted file has
//! every series in order, so the first tenth of each has about the first tenth of the series. A pass reads
//! such a share, and writes its cells. Two passes may have a cell for the same bucket, which does no harm.
//! Rollups that lack the first series column would have each cell in every pass, so they take no part.

use std::cmp::Reverse;
use std::ops::Range;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use parquet::arrow::arrow_reader::{RowSelection, RowSelector};

use super::cells::Cells;
use super::combinations::{Combinations, Run};
use super::measure::Values;
use super::range_detection::{Banding, Outliers};
use super::shape::Shape;
use super::{PartWriter, Source};

/// How much of a rollup is gathered before it is written.
const ROW_GROUP_CELLS: usize = 256 << 10;
const ROW_GROUP_BYTES: usize = 16 << 20;
/// If the states of all rollups take more than this, the largest is written early.
const MOST_STATE_BYTES: usize = 24 << 20;
/// Each pass decodes the pages at the ends of its share, which the next decodes again.
const MOST_PASSES: usize = 16;

/// The rollups of one file, while they are being built.
pub(super) struct Rollups<'a> {
    source: &'a Source,
    measures: &'a [usize],
    /// Whether any of them has the times of extremes.
    keeps_times: bool,
    /// Each comes after all that are finer.
    rollups: Vec<Rollup>,
}

struct Rollup {
    /// Its position in the shape.
    position: usize,
    /// The rollup that it is merged from, unless it is made from rows.
    finer: Option<usize>,
    cells: Cells,
    part: PartWriter,
}

impl<'a> Rollups<'a> {
    /// Those of the shape's rollups that have one of these numbers of dimensions.
    pub(super) fn new(
        source: &'a Source,
        (shape, banding): (&Shape, &Banding),
        measures: &'a [usize],
        widths: Range<usize>,
    ) -> Result<Self> {
        let field = |column: usize| source.schema().field(column).clone();
        let keeps_times = !shape.with_extreme_times.is_empty();
        let has_bands = |column: usize| banding.bands.iter().any(|(it, _)| *it == column);
        let fields =
            Vec::from_iter(measures.iter().map(|&it| (field(it), keeps_times && has_bands(it))));

        let mut wanted: Vec<_> = shape.rollups.iter().copied().enumerate().collect();
        wanted.retain(|(_, (_, dimensions))| widths.contains(dimensions));
        wanted.sort_by_key(|&(_, (granularity, dimensions))| (Reverse(dimensions), granularity));
        let mut rollups: Vec<Rollup> = Vec::new();
        for (position, (granularity, dimensions)) in wanted {
            let keys = shape.dimensions[..dimensions].iter().chain([&source.time]);
            let keys = keys.map(|&column| field(column).with_nullable(true)).collect();
            let has_times = shape.with_extreme_times.contains(&(granularity, dimensions));
            rollups.push(Rollup {
                position,
                finer: rollups.iter().rposition(|finer| finer.cells.granularity <= granularity),
                cells: Cells::new(granularity, keys, &fields, has_times)?,
                part: PartWriter::new(0..dimensions),
            });
        }
        Ok(Rollups { source, measures, keeps_times, rollups })
    }

    /// The rows that each pass reads, if the largest rollup will have about so many `cells`.
    pub(super) fn passes(&self, cells: u64) -> Vec<RowSelection> {
        let room = self.rollups.iter().map(Rollup::most_cells).min().unwrap_or(usize::MAX);
        // Outliers add cells, and the shares are not quite equal.
        let passes = (cells as usize * 5 / 4).div_ceil(room).clamp(1, MOST_PASSES);
        let slices = self.source.slices();
        let share = |pass: usize| {
            let selectors = slices.iter().flat_map(|&rows| {
                let (start, end) = (rows * pass / passes, rows * (pass + 1) / passes);
                [
                    RowSelector::skip(start),
                    RowSelector::select(end - start),
                    RowSelector::skip(rows - end),
                ]
            });
            selectors.collect()
        };
        (0..passes).map(share).collect()
    }

    /// Writes the large rollups, whose cells the next pass will add little to.
    pub(super) fn end_pass(&mut self, combinations: &Combinations) -> Result<()> {
        self.write(|rollup| rollup.cells.count() > rollup.most_cells() / 4, combinations)
    }

    /// Adds `batch`, which `combinations` has cut into `runs`, and whose rows have these `outliers`.
    pub(super) fn add(
        &mut self,
        batch: &RecordBatch,
        (runs, outliers): (&[Run], &[Outliers]),
        combinations: &Combinations,
    ) -> Result<()> {
        let mut from_rows = Vec::new();
        for rollup in self.rollups.iter_mut().filter(|rollup| rollup.finer.is_none()) {
            let stretches =
                rollup.cells.place(self.source.times(batch), (runs, outliers), combinations)?;
            from_rows.push((rollup, stretches));
        }
        for (index, &column) in self.measures.iter().enumerate() {
            let times = self.keeps_times.then(|| self.source.times(batch));
            let values = Values::of(batch.column(column), times)?;
            for (rollup, stretches) in &mut from_rows {
                rollup.cells.measures[index].add(&values, stretches);
            }
        }
        self.write(Rollup::is_full, combinations)?;
        loop {
            let sizes = || self.rollups.iter().map(|rollup| rollup.cells.state_bytes());
            let is_too_much = sizes().sum::<usize>() > MOST_STATE_BYTES;
            let Some(most_bytes) = sizes().max().filter(|_| is_too_much) else { return Ok(()) };
            self.write(|rollup| rollup.cells.state_bytes() >= most_bytes, combinations)?;
        }
    }

    /// Each rollup, with its position in the shape.
    pub(super) fn finish(
        mut self,
        combinations: &Combinations,
    ) -> Result<Vec<(usize, PartWriter)>> {
        self.write(|rollup| rollup.cells.count() > 0, combinations)?;
        Ok(self.rollups.into_iter().map(|rollup| (rollup.position, rollup.part)).collect())
    }

    /// Writes the cells of the rollups that are due, and hands them on to the coarser ones.
    fn write(
        &mut self,
        is_due: impl Fn(&Rollup) -> bool,
        combinations: &Combinations,
    ) -> Result<()> {
        for index in 0..self.rollups.len() {
            let (rollup, later) = self.rollups[index..].split_first_mut().expect("it is in range");
            if is_due(rollup) {
                for coarser in later.iter_mut().filter(|coarser| coarser.finer == Some(index)) {
                    coarser.cells.absorb(&rollup.cells, combinations)?;
                }
                rollup.part.write(&rollup.cells.take(combinations)?)?;
            }
        }
        Ok(())
    }
}

impl Rollup {
    fn most_cells(&self) -> usize {
        (ROW_GROUP_BYTES / 8 / self.cells.schema().fields().len()).clamp(1, ROW_GROUP_CELLS)
    }

    fn is_full(&self) -> bool {
        self.cells.count() >= self.most_cells()
    }
}
