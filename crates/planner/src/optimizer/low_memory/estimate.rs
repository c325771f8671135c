//! Where a group's quantiles are likely to be, going by the cells of its rollups.
//!
//! A cell's values are given a simple shape that has their bounds, their mean and their variance. That shape is wrong for
//! each cell by a few hundredths of its rows: too many on one side of the mean, and too few on the other. But only the cells
//! that a value lies within matter to its rank, and if it lies high in as many of those as it lies low in, their
//! errors cancel. What is left is in proportion to the *doubt*: how unevenly it lies in them, and the root of their squares.
//! `journal/quantiles-in-one-pass.md` has the errors that were found for several kinds of signal.

use super::histogram::{Place, place, value_at};

/// How unevenly a value lies in its cells is judged by so many parts of their ranges.
const PARTS_OF_A_RANGE: usize = 8;
/// The doubt about a row of which nothing is known, beside that about one in a cell.
const DOUBT_OF_AN_UNKNOWN_ROW: f64 = 4.0;
/// The error is hardly less for a cell whose values are all at its ends, than this share of another's.
const LEAST_DOUBT_OF_A_CELL: f64 = 0.1;
/// A quantile is made of the values at the ranks on each side of it, however it is rounded.
const SPARE_RANKS: f64 = 3.0;

/// Some of a cell's values are evenly spread around its mean, and the rest are at its two ends.
#[derive(Debug, Clone, Copy)]
pub(super) struct Cell {
    rows: f64,
    bounds: [Place; 2],
    mean: f64,
    /// How far the spread ones reach on each side.
    reach: f64,
    /// The share of the rest.
    at_ends: f64,
}

impl Cell {
    /// `m2` is the sum of the squared distances from the mean. `None` if its values differ, and are not all finite.
    pub(super) fn new(rows: f64, [least, greatest]: [f64; 2], total: f64, m2: f64) -> Option<Cell> {
        let bounds = [least, greatest].map(place);
        if bounds[0] == bounds[1] {
            return Some(Cell { rows, bounds, mean: least, reach: 0.0, at_ends: 0.0 });
        }
        if !(greatest - least + total + m2).is_finite() || bounds[0] > bounds[1] {
            return None;
        }
        let (mean, variance) = ((total / rows).max(least).min(greatest), m2 / rows);
        let (below, above) = (mean - least, greatest - mean);
        let reach = (3.0 * variance).sqrt().min(below).min(above);
        let of_the_spread = reach * reach / 3.0;
        let at_ends = share(variance - of_the_spread, below * above - of_the_spread);
        Some(Cell { rows, bounds, mean, reach, at_ends })
    }

    /// How far up its range `value` lies.
    fn height_of(&self, value: f64) -> f64 {
        let [least, greatest] = self.bounds.map(value_at);
        share(value - least, greatest - least)
    }

    fn rows_up_to(&self, end: Place) -> f64 {
        match self.bounds {
            [least, _] if end < least => 0.0,
            [_, greatest] if end >= greatest => self.rows,
            _ => {
                let spread = share(value_at(end) - self.mean + self.reach, 2.0 * self.reach);
                let at_least = 1.0 - self.height_of(self.mean);
                self.rows * ((1.0 - self.at_ends) * spread + self.at_ends * at_least)
            }
        }
    }
}

/// `part` over `whole`, but from 0 to 1 whatever they are.
fn share(part: f64, whole: f64) -> f64 {
    if part > 0.0 { (part / whole).abs().min(1.0) } else { 0.0 }
}

/// What is known of the values of one group.
#[derive(Debug, Default)]
pub(super) struct Group {
    pub(super) cells: Vec<Cell>,
    /// About how many more it has, of which nothing is known.
    pub(super) unknown_rows: f64,
}

impl Group {
    pub(super) fn rows(&self) -> f64 {
        self.cells.iter().map(|it| it.rows).sum()
    }

    /// The doubt, in rows, about the rank of the quantile that lies a `fraction` of the way up. `None` if that is
    /// not a finite number.
    pub(super) fn doubt(&self, fraction: f64) -> Option<f64> {
        let at = self.place_of(fraction * self.rows());
        let value = Some(value_at(at)).filter(|it| it.is_finite())?;
        let (mut parts, mut squares) = ([0.0; PARTS_OF_A_RANGE], 0.0);
        for cell in self.cells.iter().filter(|it| (it.bounds[0]..it.bounds[1]).contains(&at)) {
            let rows = cell.rows * (1.0 - (1.0 - LEAST_DOUBT_OF_A_CELL) * cell.at_ends);
            let part = (cell.height_of(value) * PARTS_OF_A_RANGE as f64) as usize;
            parts[part.min(PARTS_OF_A_RANGE - 1)] += rows;
            squares += rows * rows;
        }
        let even = parts.iter().sum::<f64>() / PARTS_OF_A_RANGE as f64;
        let unevenness: f64 = parts.iter().map(|it| (it - even).abs()).sum();
        Some(unevenness + squares.sqrt() + DOUBT_OF_AN_UNKNOWN_ROW * self.unknown_rows)
    }

    /// The places that are about so many `rows` below and above that quantile.
    pub(super) fn bracket(&self, fraction: f64, rows: f64) -> [Place; 2] {
        let (all, margin) = (self.rows(), rows + SPARE_RANKS);
        let [low, high] = [fraction * all - margin, fraction * all + margin];
        [
            if low > 0.0 { self.place_of(low) } else { place(f64::NEG_INFINITY) },
            if high < all { self.place_of(high) } else { place(f64::NAN) },
        ]
    }

    /// The lowest place up to which there are so many `rows`. Cells drop out of the search as it passes them.
    fn place_of(&self, mut rows: f64) -> Place {
        let mut cells = Vec::from_iter(&self.cells);
        let mut low = cells.iter().map(|it| it.bounds[0]).min().unwrap_or_default();
        let mut high = cells.iter().map(|it| it.bounds[1]).max().unwrap_or_default();
        while low < high {
            let middle = low.midpoint(high);
            if cells.iter().map(|it| it.rows_up_to(middle)).sum::<f64>() >= rows {
                high = middle;
                cells.retain(|it| it.bounds[0] <= high);
            } else {
                low = middle + 1;
                rows -=
                    cells.extract_if(.., |it| it.bounds[1] < low).map(|it| it.rows).sum::<f64>();
            }
        }
        low
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cell(values: &[f64]) -> Option<Cell> {
        let (rows, total) = (values.len() as f64, values.iter().sum::<f64>());
        let m2 = values.iter().map(|it| (it - total / rows).powi(2)).sum();
        let bounds = [Iterator::min, Iterator::max]
            .map(|end| value_at(end(values.iter().map(|&it| place(it))).unwrap()));
        Cell::new(rows, bounds, total, m2)
    }

    #[test]
    fn the_quantiles_of_batteries_that_run_down_are_within_a_narrow_bracket() {
        let noise = |n: u32| (f64::from(n) * 2_f64.sqrt()).fract() + (f64::from(n) * 0.618).fract();
        let (mut all, mut group) = (Vec::new(), Group::default());
        for (sensor, day) in (0..100).flat_map(|it| (0..20).map(move |day| (it, day))) {
            let volts = Vec::from_iter((0..1_000).map(|row| {
                let time = f64::from(20_000 + day) + f64::from(row) / 1_000.0;
                let age = (time / (90.3 + 2.0 * f64::from(sensor))).fract();
                4.2 - 1.1 * age + 0.01 * noise((sensor * 20 + day) * 1_000 + row)
            }));
            group.cells.extend(cell(&volts));
            all.extend(volts.into_iter().map(place));
        }
        all.sort_unstable();
        for fraction in [0.0, 0.05, 0.25, 0.5, 0.75, 0.99, 1.0] {
            let [low, high] = group.bracket(fraction, 0.03 * group.doubt(fraction).unwrap());
            let kept = all.iter().filter(|it| (low..=high).contains(it)).count();
            let truth = all[((all.len() - 1) as f64 * fraction) as usize];
            assert!((low..=high).contains(&truth) && kept < all.len() / 500, "{fraction}: {kept}");
        }
    }

    #[test]
    fn a_quantile_that_is_no_number_has_no_estimate() {
        let cells = [&[1.0, 2.0][..], &[f64::NAN; 3], &[f64::NEG_INFINITY], &[-0.0, 0.0]];
        let group = Group { cells: cells.map(|it| cell(it).unwrap()).into(), unknown_rows: 0.0 };
        assert_eq!([0.0, 0.5, 0.9].map(|it| group.doubt(it).is_some()), [false, true, false]);
        assert!(cell(&[1.0, f64::INFINITY]).is_none() && cell(&[1.0, f64::NAN]).is_none());
    }
}
