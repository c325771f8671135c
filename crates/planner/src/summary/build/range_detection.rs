//! Finding the [bands](crate::summary::bands) of a file's columns, and the rows that lie outside the
//! usual ones.

use arrow::array::{ArrayRef, AsArray, Float64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;

use crate::summary::bands::{Band, Bands, Rank};

/// Outlying values may add this many cells to a rollup for each that it would have had.
const MOST_EXTRA_CELLS: u64 = 2;
/// Values that come and go more often than once in this many rows are no outliers.
const ROWS_PER_VISIT: u64 = 32;

/// Where the values of one column lie, roughly.
pub(super) struct RangeDetection {
    column: usize,
    /// By [`Rank::step`].
    steps: Vec<Share>,
    last_step: usize,
    /// How many runs of NULLs it has.
    gaps: u64,
}

#[derive(Clone, Copy)]
struct Share {
    band: Band,
    rows: u64,
    /// How often the values came here from elsewhere. A sensor that is stuck divides few cells.
    visits: u64,
}

/// The bands of some columns of a file.
#[derive(Default)]
pub(in crate::summary) struct Banding {
    pub(in crate::summary) bands: Vec<(usize, Bands)>,
    /// The columns whose NULLs are set apart as if they were a band.
    pub(in crate::summary) nulls_apart: Vec<usize>,
}

/// The outlying bands that a row has values in, as a bit for each. After those comes a bit for each
/// column whose NULLs are set apart.
pub(in crate::summary) type Outliers = u32;

/// The rows that have a value of one column, in one of its bands if it has any.
#[derive(Clone, Copy)]
pub(in crate::summary) struct BandOfColumn {
    pub(in crate::summary) column: usize,
    /// The bits of all the column's outlying bands, and that of this band unless it is the usual one.
    mask: Outliers,
    bit: Outliers,
}

impl BandOfColumn {
    /// Whether it has a row that has these `outliers`, given that the row has a value.
    pub(in crate::summary) fn has(self, outliers: Outliers) -> bool {
        outliers & self.mask == self.bit
    }
}

fn doubles(column: &ArrayRef) -> Result<Float64Array> {
    Ok(cast(column, &DataType::Float64)?.as_primitive::<Float64Type>().clone())
}

impl RangeDetection {
    pub(super) fn new(column: usize) -> RangeDetection {
        let empty = Share { band: Band(Rank(i64::MAX), Rank(i64::MIN)), rows: 0, visits: 0 };
        RangeDetection { column, steps: vec![empty; Rank::STEPS], last_step: Rank::STEPS, gaps: 0 }
    }

    pub(super) fn count(&mut self, batch: &RecordBatch) -> Result<()> {
        let nulls = batch.column(self.column).nulls().map(|it| !it.inner());
        self.gaps += nulls.map_or(0, |it| it.set_slices().count() as u64);
        for value in doubles(batch.column(self.column))?.iter().flatten() {
            let (step, rank) = (Rank::step(value), Rank::of(value));
            let share = &mut self.steps[step];
            share.band = share.band.hull(Band(rank, rank));
            share.rows += 1;
            share.visits += u64::from(step != self.last_step);
            self.last_step = step;
        }
        Ok(())
    }

    /// The stretches of values between wide gaps, the one with most rows last.
    fn clusters(&self) -> Vec<Share> {
        let mut clusters = Vec::from_iter(self.steps.iter().copied().filter(|it| it.rows > 0));
        clusters.dedup_by(|next, kept| {
            let is_near = kept.band.is_near(next.band);
            if is_near {
                kept.band = kept.band.hull(next.band);
                kept.rows += next.rows;
                kept.visits += next.visits;
            }
            is_near
        });
        clusters.sort_by_key(|it| it.rows);
        clusters
    }
}

impl Banding {
    /// Sets apart as many clusters as a rollup of so many `cells` and `rows` can afford, the cheapest first.
    pub(super) fn choose(censuses: &[RangeDetection], rows: u64, cells: u64) -> Banding {
        let mut clusters = Vec::from_iter(censuses.iter().map(RangeDetection::clusters));
        let mut usual = Vec::from_iter(clusters.iter_mut().map(|it| Some(it.pop()?.band)));
        let others = clusters.into_iter().enumerate().flat_map(|(index, clusters)| {
            clusters.into_iter().map(move |it| (it.visits, index, it.band))
        });
        let mut others = Vec::from_iter(others);
        others.sort_unstable();
        let (mut outlying, mut spent) = (vec![Vec::new(); censuses.len()], 0);
        for (count, (visits, index, band)) in (1..).zip(others) {
            spent += visits.min(cells);
            let is_rare = visits * ROWS_PER_VISIT <= rows;
            if is_rare && count <= Outliers::BITS && spent <= MOST_EXTRA_CELLS * cells {
                outlying[index].push(band);
            } else {
                usual[index] = usual[index].map(|usual| usual.hull(band));
            }
        }
        let bands = usual.into_iter().zip(outlying).map(|(usual, outlying)| {
            usual.map(|usual| Bands::around(usual, outlying)).unwrap_or_default()
        });
        let bands = Vec::from_iter(censuses.iter().map(|it| it.column).zip(bands));
        // A valid range drops NULLs as well as error codes, so a column that has both needs both set apart.
        let with_codes = censuses.iter().zip(&bands).filter(|(_, it)| !it.1.outlying().is_empty());
        let affordable = with_codes.map(|(census, _)| census).filter(|census| {
            spent += census.gaps.min(cells);
            (1..=rows / ROWS_PER_VISIT).contains(&census.gaps) && spent <= MOST_EXTRA_CELLS * cells
        });
        let bits: usize = bands.iter().map(|(_, it)| it.outlying().len()).sum();
        let nulls_apart =
            affordable.map(|it| it.column).take(Outliers::BITS as usize - bits).collect();
        Banding { bands, nulls_apart }
    }

    /// Each band of each of so many `columns`. One that has no bands counts as having one.
    pub(in crate::summary) fn bands_of_columns(&self, columns: usize) -> Vec<BandOfColumn> {
        let mut all =
            Vec::from_iter((0..columns).map(|column| BandOfColumn { column, mask: 0, bit: 0 }));
        for (column, bands) in &self.bands {
            let bits = (all.len() - columns..).take(bands.outlying().len()).map(|bit| 1 << bit);
            all[*column].mask = bits.clone().sum();
            let usual = all[*column];
            all.extend(bits.map(|bit| BandOfColumn { bit, ..usual }));
        }
        all
    }

    /// Those of each row of `batch`. Rows share a cell only if these are equal.
    pub(in crate::summary) fn outliers(&self, batch: &RecordBatch) -> Result<Vec<Outliers>> {
        let (mut outliers, mut bit) = (vec![0; batch.num_rows()], 0);
        for (column, bands) in self.bands.iter().filter(|(_, it)| !it.outlying().is_empty()) {
            let (values, usual) = (doubles(batch.column(*column))?, bands.all()[0]);
            for (outliers, value) in outliers.iter_mut().zip(&values) {
                if let Some(rank) = value.map(Rank::of).filter(|&it| !usual.contains(it)) {
                    let place = bands.outlying().iter().position(|it| it.contains(rank));
                    *outliers |= 1 << (bit + place.expect("the range detection saw every value"));
                }
            }
            bit += bands.outlying().len();
        }
        for (bit, &column) in (bit..).zip(&self.nulls_apart) {
            if let Some(nulls) = batch.column(column).nulls() {
                (!nulls.inner()).set_indices().for_each(|row| outliers[row] |= 1 << bit);
            }
        }
        Ok(outliers)
    }
}
