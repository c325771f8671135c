//! ```sql
//! SELECT corr(v, 1774000000 + 10 * v) FROM (VALUES (1, 1), (1, 2), (1, 3)) t(g, v) GROUP BY g
//! ----
//! 1.0
//! ```
//!
//! DataFusion 55 answers NULL for this straight line. With `GROUP BY` it keeps sums of squares, in
//! which the spread of large numbers such as times is rounded away. It also gives NULL for the
//! `regr_r2` of a level line.
//!
//! Variance, covariance, correlation and regression all use the states here. They are updated by
//! Welford's method, or in two passes over a run of rows, and merged by that of Chan, Golub and LeVeque.
//! Values are measured from the first one seen, so a large offset costs no digits, and equal values have a variance of exactly zero.
//!
//! ```sql
//! SELECT regr_r2(5, x) FROM (VALUES (1), (2)) t(x)
//! ----
//! 1.0
//! ```

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::Result;

use super::fold::{Accumulators, Fold, Run, folding_to_double as of};

/// The aggregate `name` of an `argument`, if it is one of these.
pub(super) fn named(name: &str, argument: &DataType) -> Option<Box<dyn Accumulators>> {
    if let Some(answer) = spread(name) {
        return Some(match argument {
            DataType::Int64 => of(move |it: &Whole| answer(&it.distances)),
            _ => of(answer),
        });
    }
    Some(match name {
        "covar_samp" => of(|it: &Pairs| it.x.of_sample(it.products())),
        "covar_pop" => of(|it: &Pairs| it.x.of_population(it.products())),
        "corr" => of(Pairs::correlation),
        "regr_slope" => of(Pairs::slope),
        "regr_intercept" => of(|it: &Pairs| Some(it.y.mean() - it.slope()? * it.x.mean())),
        "regr_r2" => of(Pairs::determination),
        "regr_sxx" => of(|it: &Pairs| (it.x.count > 0).then_some(it.x.squares)),
        "regr_syy" => of(|it: &Pairs| (it.x.count > 0).then_some(it.y.squares)),
        "regr_sxy" => of(|it: &Pairs| (it.x.count > 0).then_some(it.products())),
        _ => return None,
    })
}

/// The answer of the variance or deviation `name`.
pub(super) fn spread(name: &str) -> Option<fn(&Moments) -> Option<f64>> {
    Some(match name {
        "var" => |it| it.of_sample(it.squares),
        "var_pop" => |it| it.of_population(it.squares),
        "stddev" => |it| it.of_sample(it.squares).map(f64::sqrt),
        "stddev_pop" => |it| it.of_population(it.squares).map(f64::sqrt),
        _ => return None,
    })
}

/// So many sums are kept at once, since each addition has to wait for the last one to the same sum.
const LANES: usize = 8;

/// The sum of `term` over the pairs of `left` and `right`, which are equally many.
#[inline]
fn sum_of(left: &[f64], right: &[f64], term: impl Fn(f64, f64) -> f64) -> f64 {
    let ((left, left_rest), (right, right_rest)) =
        (left.as_chunks::<LANES>(), right.as_chunks::<LANES>());
    let mut sums = [0.0; LANES];
    for (left, right) in left.iter().zip(right) {
        sums = std::array::from_fn(|lane| sums[lane] + term(left[lane], right[lane]));
    }
    let rest = left_rest.iter().zip(right_rest).map(|(&left, &right)| term(left, right));
    sums.into_iter().chain(rest).sum()
}

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Moments {
    count: u64,
    /// The first value.
    origin: f64,
    /// The mean, less the origin.
    offset: f64,
    /// The sum of squared distances from the mean. An infinity among the values makes it NaN.
    squares: f64,
}

impl Moments {
    fn mean(&self) -> f64 {
        self.origin + self.offset
    }

    fn of_sample(&self, sum: f64) -> Option<f64> {
        (self.count > 1).then(|| sum / (self.count - 1) as f64)
    }

    fn of_population(&self, sum: f64) -> Option<f64> {
        (self.count > 0).then(|| sum / self.count as f64)
    }

    /// Adds `value`, and returns its distance from the mean before and after.
    #[inline]
    fn step(&mut self, value: f64) -> (f64, f64) {
        if self.count == 0 {
            self.origin = value;
        }
        self.count += 1;
        let value = value - self.origin;
        let before = value - self.offset;
        // The reciprocal does not wait for the last row's result, as a division would.
        self.offset += before * (self.count as f64).recip();
        let after = value - self.offset;
        self.squares += before * after;
        (before, after)
    }

    /// Those of `values`, by one pass for their mean and one for their distances from it. `None` if there
    /// are no values, or a sum is not finite: it may have overflowed where steps would not.
    fn of_all(values: &[f64]) -> Option<Moments> {
        let (count, origin) = (values.len() as u64, *values.first()?);
        let offset = sum_of(values, values, |value, _| value - origin) / count as f64;
        let mean = Moments { count, origin, offset, squares: 0.0 };
        let squares = sum_of(values, values, |it, _| mean.deviation(it) * mean.deviation(it));
        squares.is_finite().then_some(Moments { squares, ..mean })
    }

    #[inline]
    fn deviation(&self, value: f64) -> f64 {
        (value - self.origin) - self.offset
    }

    /// How far the mean of `other` is above this one.
    fn distance(&self, other: &Moments) -> f64 {
        (other.origin - self.origin) + (other.offset - self.offset)
    }

    /// How much the distance between two means counts for when they are merged.
    fn weight(&self, other: &Moments) -> f64 {
        self.count as f64 * other.count as f64 / (self.count + other.count) as f64
    }
}

impl Fold for Moments {
    type Row = f64;
    type Words = [u64; 4];

    fn reader(arguments: &[ArrayRef]) -> Result<impl Fn(usize) -> f64> {
        let values = &arguments[0].as_primitive::<Float64Type>().values()[..];
        Ok(|row: usize| values[row])
    }

    #[inline]
    fn add(&mut self, value: f64) {
        self.step(value);
    }

    fn add_run(&mut self, _: impl Fn(usize) -> f64, rows: Run) {
        let values = rows.doubles(0);
        match Moments::of_all(&values) {
            Some(moments) => self.merge(&moments),
            None => values.iter().for_each(|&value| self.add(value)),
        }
    }

    fn merge(&mut self, other: &Moments) {
        if self.count == 0 {
            *self = *other;
        } else if other.count > 0 {
            let distance = self.distance(other);
            self.squares += other.squares + distance * distance * self.weight(other);
            self.count += other.count;
            self.offset += distance * (other.count as f64 / self.count as f64);
        }
    }

    fn to_words(&self) -> [u64; 4] {
        [self.count, self.origin.to_bits(), self.offset.to_bits(), self.squares.to_bits()]
    }

    fn from_words([count, floats @ ..]: [u64; 4]) -> Moments {
        let [origin, offset, squares] = floats.map(f64::from_bits);
        Moments { count, origin, offset, squares }
    }
}

/// The moments of `BIGINT`s, which a double may not hold. It is given their distances from the first.
#[derive(Debug, Clone, Copy, Default)]
struct Whole {
    first: i64,
    distances: Moments,
}

impl Whole {
    fn distance(&mut self, value: i64) -> f64 {
        if self.distances.count == 0 {
            self.first = value;
        }
        match value.checked_sub(self.first) {
            Some(distance) => distance as f64,
            None => value as f64 - self.first as f64,
        }
    }
}

impl Fold for Whole {
    type Row = i64;
    type Words = [u64; 5];

    fn reader(arguments: &[ArrayRef]) -> Result<impl Fn(usize) -> i64> {
        let values = &arguments[0].as_primitive::<Int64Type>().values()[..];
        Ok(|row: usize| values[row])
    }

    #[inline]
    fn add(&mut self, value: i64) {
        let distance = self.distance(value);
        self.distances.add(distance);
    }

    fn merge(&mut self, other: &Whole) {
        let origin = other.distances.origin + self.distance(other.first);
        self.distances.merge(&Moments { origin, ..other.distances });
    }

    fn to_words(&self) -> [u64; 5] {
        let [count, origin, offset, squares] = self.distances.to_words();
        [self.first as u64, count, origin, offset, squares]
    }

    fn from_words([first, distances @ ..]: [u64; 5]) -> Whole {
        Whole { first: first as i64, distances: Moments::from_words(distances) }
    }
}

/// SQL puts the dependent variable first: `regr_slope(y, x)`.
#[derive(Debug, Clone, Copy, Default)]
struct Pairs {
    y: Moments,
    x: Moments,
    /// The sum of the products of the two distances from the means.
    products: f64,
}

impl Pairs {
    /// NaN if there was an infinity, whichever row it was in.
    fn products(&self) -> f64 {
        if (self.x.squares + self.y.squares).is_nan() { f64::NAN } else { self.products }
    }

    fn slope(&self) -> Option<f64> {
        (self.x.squares != 0.0).then(|| self.products / self.x.squares)
    }

    fn correlation(&self) -> Option<f64> {
        let (x, y) = (self.x.squares, self.y.squares);
        // One root is exact for a straight line more often than two, but the product may not fit.
        let scale = if (x * y).is_normal() { (x * y).sqrt() } else { x.sqrt() * y.sqrt() };
        (x != 0.0 && y != 0.0).then(|| (self.products / scale).clamp(-1.0, 1.0))
    }

    /// A level line fits values that do not vary perfectly.
    fn determination(&self) -> Option<f64> {
        (self.x.squares != 0.0).then(|| self.correlation().map_or(1.0, |it| it * it))
    }
}

impl Fold for Pairs {
    type Row = (f64, f64);
    type Words = [u64; 8];

    fn reader(arguments: &[ArrayRef]) -> Result<impl Fn(usize) -> (f64, f64)> {
        let (y, x) = (Moments::reader(arguments)?, Moments::reader(&arguments[1..])?);
        Ok(move |row| (y(row), x(row)))
    }

    #[inline]
    fn add(&mut self, (y, x): (f64, f64)) {
        let ((_, y_after), (x_before, _)) = (self.y.step(y), self.x.step(x));
        self.products += x_before * y_after;
    }

    fn add_run(&mut self, _: impl Fn(usize) -> (f64, f64), rows: Run) {
        let (ys, xs) = (rows.doubles(0), rows.doubles(1));
        match Moments::of_all(&ys).zip(Moments::of_all(&xs)) {
            Some((y, x)) => {
                let products = sum_of(&ys, &xs, |of_y, of_x| x.deviation(of_x) * y.deviation(of_y));
                self.merge(&Pairs { y, x, products });
            }
            None => ys.iter().zip(&*xs).for_each(|(&y, &x)| self.add((y, x))),
        }
    }

    fn merge(&mut self, other: &Pairs) {
        if self.x.count == 0 {
            self.products = other.products;
        } else if other.x.count > 0 {
            // This rounds just as the sum of squares does, so a column's slope on itself is exactly 1.
            let distances = self.x.distance(&other.x) * self.y.distance(&other.y);
            self.products += other.products + distances * self.x.weight(&other.x);
        }
        self.y.merge(&other.y);
        self.x.merge(&other.x);
    }

    fn to_words(&self) -> [u64; 8] {
        let ([count, y0, y1, y2], [_, x0, x1, x2]) = (self.y.to_words(), self.x.to_words());
        [count, y0, y1, y2, x0, x1, x2, self.products.to_bits()]
    }

    fn from_words([count, y0, y1, y2, x0, x1, x2, products]: [u64; 8]) -> Pairs {
        Pairs {
            y: Moments::from_words([count, y0, y1, y2]),
            x: Moments::from_words([count, x0, x1, x2]),
            products: f64::from_bits(products),
        }
    }
}
