//! The beta distribution, which has a shape for any bounds, mean and variance: even, a bell, a sine wave's, skewed, or all at its two ends.

use std::f64::consts::TAU;

const MOST_TERMS: u32 = 40;
const PRECISION: f64 = 1e-7;

/// The share of the distribution with the parameters `a` and `b` that lies below `x`, which is from 0 to 1.
pub(super) fn share_below(x: f64, [a, b]: [f64; 2]) -> f64 {
    // The continued fraction converges quickly only on the near side.
    let is_near = x < (a + 1.0) / (a + b + 2.0);
    let (x, a, b) = if is_near { (x, a, b) } else { (1.0 - x, b, a) };
    let scale = a * x.ln() + b * (1.0 - x).ln() + ln_gamma(a + b) - ln_gamma(a) - ln_gamma(b);
    let share = (scale.exp() / a / continued_fraction(x, a, b)).clamp(0.0, 1.0);
    if is_near { share } else { 1.0 - share }
}

/// `1 + d1 / (1 + d2 / (1 + ...))` of DLMF 8.17.22, by Lentz's method.
fn continued_fraction(x: f64, a: f64, b: f64) -> f64 {
    let (mut value, mut above, mut below) = (1.0, 1.0, 0.0);
    for m in (0..MOST_TERMS).map(f64::from) {
        let (before, base) = (value, a + 2.0 * m + 1.0);
        let odd = -(a + m) * (a + b + m) * x / ((base - 1.0) * base);
        let even = (m + 1.0) * (b - m - 1.0) * x / (base * (base + 1.0));
        for term in [odd, even] {
            (above, below) = (1.0 + term / above, 1.0 / (1.0 + term * below));
            value *= above * below;
        }
        if (value - before).abs() < PRECISION * value {
            break;
        }
    }
    value
}

/// By Stirling's series, four steps further on.
fn ln_gamma(x: f64) -> f64 {
    let (z, steps) = (x + 4.0, x * (x + 1.0) * (x + 2.0) * (x + 3.0));
    let series = (1.0 - 1.0 / (30.0 * z * z)) / (12.0 * z);
    (z - 0.5) * z.ln() - z + (TAU.sqrt() / steps).ln() + series
}

#[test]
fn shapes_that_have_a_formula_agree_with_it() {
    for x in (0..=20).map(|it| f64::from(it) / 20.0) {
        for (shape, expected) in [
            ([1.0, 1.0], x),
            ([0.5, 0.5], x.sqrt().asin() * 4.0 / TAU),
            ([2.0, 2.0], x * x * (3.0 - 2.0 * x)),
            ([0.01, 1.0], x.powf(0.01)),
            ([1.0, 60.0], 1.0 - (1.0 - x).powi(60)),
        ] {
            assert!((share_below(x, shape) - expected).abs() < 1e-5, "{shape:?} at {x}");
        }
    }
}
