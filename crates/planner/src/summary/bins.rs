//! Bins: a large histogram once more, with one entry for each stretch of values.
//!
//! A sensor has hundreds of different values in a week, and `salt > 1.6` tells apart only those that are close to 1.6. So
//! a question that only compares a reading with constants reads the entries of the bins that those *cut*, and for each other
//! bin one entry that stands for all of its own. The histogram is in order of bin, so the former are neighbours.

use serde::{Deserialize, Serialize};

use super::Part;
use super::bands::{Band, Bands};

/// A column's usual band has up to so many bins, and at least half as many.
const MOST_BINS: f64 = 24.0;
const MOST_EXPONENT: f64 = 256.0;
/// Beyond this, the ends of neighbouring bins may be one double.
const MOST_EXACT_BIN: u64 = 1 << 52;

/// The bins of a histogram. Each has its least value in the reading's own column, and the states that cannot be told from that.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bins {
    pub(crate) grid: Grid,
    #[serde(flatten)]
    pub(crate) part: Part,
}

/// Bins that begin at the multiples of two to this power. Dividing by that rounds nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Grid(i16);

impl Grid {
    /// One that suits a column with these `bands`. NaN is in no bin, so there is none if they have that.
    pub(crate) fn of(bands: &Bands) -> Option<Grid> {
        let Band(least, greatest) = bands.all().first()?;
        let exponent = ((greatest.value() - least.value()) / MOST_BINS).log2().ceil();
        (exponent.abs() <= MOST_EXPONENT && !bands.have_nan()).then_some(Grid(exponent as i16))
    }

    fn width(self) -> f64 {
        let biased = i32::from(self.0) + f64::MAX_EXP - 1;
        f64::from_bits((biased as u64) << (f64::MANTISSA_DIGITS - 1))
    }

    /// The number of the bin that has `value`. Both zeros are in one.
    pub(crate) fn bin(self, value: f64) -> i64 {
        let bin = (value / self.width()).floor() as i64;
        if value < 0.0 { bin.min(-1) } else { bin }
    }

    /// The last double before this `bin`, and the last in it. Neither is a zero, so no test with them can part the two zeros.
    pub(crate) fn ends(self, bin: i64) -> Option<[f64; 2]> {
        let is_exact = bin.unsigned_abs() < MOST_EXACT_BIN;
        is_exact.then(|| [bin, bin + 1].map(|it| (it as f64 * self.width()).next_down()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_between_the_ends_of_its_own_bin_and_of_no_other() {
        let near = |it: f64| [it.next_down(), it, it.next_up()];
        let values = [-999.0, -8.0, -0.25, -0.0, 0.0, 0.1, 0.25, 1.6, 8.0, 1e9].map(near).concat();
        for grid in [-4, -2, 0, 3].map(Grid) {
            for &value in &values {
                let has = |bin| {
                    let [before, last] = grid.ends(bin).unwrap();
                    value.total_cmp(&before).is_gt() && value.total_cmp(&last).is_le()
                };
                let bin = grid.bin(value);
                assert_eq!([bin - 1, bin, bin + 1].map(has), [false, true, false], "{value:e}");
            }
            for huge in [f64::NEG_INFINITY, -1e300, 1e17, f64::INFINITY] {
                assert_eq!(grid.ends(grid.bin(huge)), None);
            }
        }
    }
}
