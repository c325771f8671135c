//! Where a group's quantiles are likely to be, going by the cells of its rollups.
//!
//! A cell's values are taken to have the [beta distribution](super::beta) with their bounds, mean and variance. That is wrong
//! for each cell by about a hundredth of its rows, but only the cells that a value lies within matter to its rank. The *doubt*
//! about that rank has a part for each way in which they can err:
//!
//! - alike, as when their noise has another skew or other tails. That cancels if the value lies high in as many as it lies low in;
//! - each by itself, which adds up as the root of their squares;
//! - one by far more than the rest, as when a busy sensor is stuck for some hours.
//!
//! `journal/quantiles-on-the-farm.md` has the errors from which the weights of those parts were chosen.

use super::beta;
use super::histogram::{Place, place, value_at};

/// The shares of a cell's rows by which it may err in each of those ways.
const SHARED_ERROR: f64 = 0.02;
const OWN_ERROR: f64 = 0.03;
const WORST_ERROR: f64 = 0.14;
/// The same for the rows of which nothing is known.
const ERROR_OF_UNKNOWN_ROWS: f64 = 0.12;
/// Small cells also err by chance, and by up to so many standard deviations in all.
const CHANCE_DEVIATIONS: f64 = 3.0;
/// The error is hardly less for a cell whose values are all at its ends, than this share of another's.
const LEAST_DOUBT_OF_A_CELL: f64 = 0.1;
/// A quantile is made of the values at the ranks on each side of it, however it is rounded.
const SPARE_RANKS: f64 = 3.0;

/// A bound that is further from the mean than so many standard deviations is a stray value, and says nothing of the rest.
const MOST_DEVIATIONS: f64 = 8.0;

/// The doubt is judged this near to the quantile, as a share of all rows, and nearer outside the quartiles. An end of its bracket may be off by a share of the margin.
const SLACK_OF_THE_MIDDLE: f64 = 1e-4;
const SLACK_OF_AN_END: f64 = 0.05;

/// How many more times the shape of a cell may be worked out.
pub(super) struct Effort(usize);

impl Effort {
    /// About two seconds of a processor.
    pub(super) const MOST: Effort = Effort(8_000_000);
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Cell {
    rows: f64,
    bounds: [Place; 2],
    mean: f64,
    deviation: f64,
}

impl Cell {
    /// `m2` is the sum of the squared distances from the mean. `None` if its values differ, and are not all finite.
    pub(super) fn new(rows: f64, [least, greatest]: [f64; 2], total: f64, m2: f64) -> Option<Cell> {
        let bounds = [least, greatest].map(place);
        if bounds[0] == bounds[1] {
            return Some(Cell { rows, bounds, mean: least, deviation: 0.0 });
        }
        if !(greatest - least + total + m2).is_finite() || bounds[0] > bounds[1] {
            return None;
        }
        let (mean, deviation) =
            ((total / rows).max(least).min(greatest), (m2 / rows).max(0.0).sqrt());
        let reach = MOST_DEVIATIONS * deviation;
        let bounds = match reach > 0.0 {
            true => [least.max(mean - reach), greatest.min(mean + reach)].map(place),
            false => [place(mean); 2],
        };
        Some(Cell { rows, bounds, mean, deviation })
    }

    fn spans(&self, at: Place) -> bool {
        (self.bounds[0]..self.bounds[1]).contains(&at)
    }

    /// The parameters of its distribution.
    fn shape(&self) -> [f64; 2] {
        let [least, greatest] = self.bounds.map(value_at);
        let [below, above] = [self.mean - least, greatest - self.mean];
        let sum = ((below / self.deviation) * (above / self.deviation) - 1.0).max(1e-3);
        [below, above].map(|side| (sum * (side / (greatest - least))).max(1e-6))
    }

    fn share_up_to(&self, end: Place) -> f64 {
        if !self.spans(end) {
            return f64::from(end >= self.bounds[1]);
        }
        let [least, greatest] = self.bounds.map(value_at);
        let share = beta::share_below((value_at(end) - least) / (greatest - least), self.shape());
        if share.is_nan() { 0.5 } else { share }
    }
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

    /// By how many rows the rank may be out, of the quantile that lies a `fraction` of the way up. `None` if that is
    /// not a finite number, or takes too much `effort` to find.
    pub(super) fn doubt(&self, fraction: f64, effort: &mut Effort) -> Option<f64> {
        let all = self.rows();
        let slack = SLACK_OF_THE_MIDDLE * all * (4.0 * fraction.min(1.0 - fraction)).min(1.0);
        let mut at = self.place_of(fraction * all, slack, effort)?;
        // A gap between cells has no doubt, but the quantile may be in the tail of one beside it.
        if !self.cells.iter().any(|it| it.spans(at)) {
            at = self.place_of(fraction * all, 0.0, effort)?;
        }
        let value = Some(value_at(at)).filter(|it| it.is_finite())?;
        let (mut skew, mut tails, mut squares, mut worst, mut chance) = (0.0, 0.0, 0.0, 0.0, 0.0);
        for cell in self.cells.iter().filter(|it| it.spans(at)) {
            let ([a, b], share) = (cell.shape(), cell.share_up_to(at));
            let rows = cell.rows * (LEAST_DOUBT_OF_A_CELL + a + b).min(1.0);
            // These are the first terms of Edgeworth's series.
            let z = (value - cell.mean) / cell.deviation;
            let near = rows * (-z * z / 2.0).exp();
            skew += near * (z * z - 1.0);
            tails += near * (z * z - 3.0) * z;
            let own = 2.0 * rows * (share * (1.0 - share)).sqrt();
            squares += own * own;
            worst = rows.max(worst);
            chance += rows * share * (1.0 - share);
        }
        let doubt = SHARED_ERROR * (f64::abs(skew) + f64::abs(tails))
            + OWN_ERROR * f64::sqrt(squares)
            + WORST_ERROR * worst
            + CHANCE_DEVIATIONS * f64::sqrt(chance)
            + ERROR_OF_UNKNOWN_ROWS * self.unknown_rows;
        Some(doubt).filter(|it| it.is_finite())
    }

    /// The places that are about so many `rows` below and above that quantile.
    pub(super) fn bracket(
        &self,
        fraction: f64,
        rows: f64,
        effort: &mut Effort,
    ) -> Option<[Place; 2]> {
        let (all, margin) = (self.rows(), rows + SPARE_RANKS);
        let [low, high] = [fraction * all - margin, fraction * all + margin];
        let mut end = |rows| self.place_of(rows, SLACK_OF_AN_END * margin, effort);
        Some([
            if low > 0.0 { end(low)? } else { place(f64::NEG_INFINITY) },
            if high < all { end(high)? } else { place(f64::NAN) },
        ])
    }

    /// A place up to which there are so many `rows`, give or take some `slack`; or else the lowest that has more. The
    /// search interpolates and halves by turns, and cells drop out of it as it passes them.
    fn place_of(&self, rows: f64, slack: f64, effort: &mut Effort) -> Option<Place> {
        let mut cells = Vec::from_iter(&self.cells);
        let mut low = cells.iter().map(|it| it.bounds[0]).min().unwrap_or_default();
        let mut high = cells.iter().map(|it| it.bounds[1]).max().unwrap_or_default();
        let (mut lacking, mut excess, mut passed) = (rows, self.rows() - rows, 0.0);
        let mut interpolates = false;
        while low < high {
            interpolates = !interpolates;
            let [first, last] = [low, high].map(value_at);
            let guess = first + (last - first) * (lacking / (lacking + excess));
            let middle = match interpolates && guess.is_finite() {
                true => place(guess).clamp(low, high - 1),
                false => low.midpoint(high),
            };
            effort.0 = effort.0.checked_sub(cells.iter().filter(|it| it.spans(middle)).count())?;
            let over = passed
                + cells.iter().map(|it| it.rows * it.share_up_to(middle)).sum::<f64>()
                - rows;
            if over.abs() <= slack {
                return Some(middle);
            } else if over > 0.0 {
                (high, excess) = (middle, over);
                cells.retain(|it| it.bounds[0] <= high);
            } else {
                (low, lacking) = (middle + 1, -over);
                passed +=
                    cells.extract_if(.., |it| it.bounds[1] < low).map(|it| it.rows).sum::<f64>();
            }
        }
        Some(low)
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

    fn bracket(group: &Group, fraction: f64) -> [Place; 2] {
        let mut effort = Effort::MOST;
        group.bracket(fraction, group.doubt(fraction, &mut effort).unwrap(), &mut effort).unwrap()
    }

    /// Cells of a noisy level, and of a daily wave, have other shapes than an even spread. All are alike, so none cancels another.
    #[test]
    fn the_rank_of_a_value_is_known_to_a_hundredth_in_cells_of_common_shapes() {
        let even = |n: u32, step: f64| (f64::from(n) * step).fract();
        let shapes: [&dyn Fn(u32) -> f64; 3] =
            [&|n| even(n, 2_f64.sqrt()) + even(n, 3_f64.sqrt()), &|n| f64::from(n).sin(), &|n| {
                even(n, 2_f64.sqrt()).powi(2)
            }];
        for (number, shape) in shapes.into_iter().enumerate() {
            let values = Vec::from_iter((0..20_000).map(shape));
            let group = Group { cells: vec![cell(&values).unwrap(); 100], unknown_rows: 0.0 };
            for fraction in [0.1, 0.25, 0.5, 0.9] {
                let at = group.place_of(fraction * group.rows(), 1.0, &mut { Effort::MOST });
                let share =
                    |end| values.iter().filter(|&&it| place(it) <= end).count() as f64 / 2e4;
                let [low, high] = bracket(&group, fraction).map(share);
                assert!((share(at.unwrap()) - fraction).abs() < 0.015, "{number} at {fraction}");
                assert!((low..high).contains(&fraction), "{number} at {fraction}");
            }
            assert!(group.doubt(0.25, &mut Effort(99)).is_none());
        }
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
            let [low, high] = bracket(&group, fraction);
            let kept = all.iter().filter(|it| (low..=high).contains(it)).count();
            let truth = all[((all.len() - 1) as f64 * fraction) as usize];
            assert!((low..=high).contains(&truth) && kept < all.len() / 500, "{fraction}: {kept}");
        }
    }

    #[test]
    fn a_quantile_just_beside_a_gap_between_two_sensors_is_within_its_bracket() {
        let noise = |n: u32| (f64::from(n) * 2_f64.sqrt()).fract() + (f64::from(n) * 0.618).fract();
        for more in [10, 20, 30] {
            let low = Vec::from_iter((0..100_000).map(|n| 1.0 + noise(n)));
            let high = Vec::from_iter((0..100_000 + more).map(|n| 9.0 + noise(n)));
            let cells = vec![cell(&low).unwrap(), cell(&high).unwrap()];
            let ends = bracket(&Group { cells, unknown_rows: 0.0 }, 0.5);
            let mut all = Vec::from_iter(low.into_iter().chain(high).map(place));
            all.sort_unstable();
            let (below, above) = (all[all.len() / 2 - 1], all[all.len() / 2]);
            assert!(ends[0] <= below && above <= ends[1], "{more}");
        }
    }

    #[test]
    fn a_quantile_that_is_no_number_has_no_estimate() {
        let cells = [&[1.0, 2.0][..], &[f64::NAN; 3], &[f64::NEG_INFINITY], &[-0.0, 0.0]];
        let group = Group { cells: cells.map(|it| cell(it).unwrap()).into(), unknown_rows: 0.0 };
        assert_eq!(
            [0.0, 0.5, 0.9].map(|it| group.doubt(it, &mut { Effort::MOST }).is_some()),
            [false, true, false]
        );
        assert!(cell(&[1.0, f64::INFINITY]).is_none() && cell(&[1.0, f64::NAN]).is_none());
    }
}
