//! Bands: the stretches in which a column's values lie.
//!
//! Moisture is between 12 and 48, but for a driver's error code of -999. One such row in a cell
//! would leave its minimum and maximum unable to decide `moisture > 0`. So a column's values are
//! divided where there is a wide gap among them, and no cell of a rollup has values from two bands.
//! A condition whose constants all lie in the gaps is then true of all of a cell's values or of none.

use serde::{Deserialize, Serialize};

/// More than this many on one side of the usual band are no longer a few error codes.
const MOST_OUTLYING: usize = 4;
/// Values that are fewer [`Rank::step`]s apart than this are in one band.
const LEAST_GAP: usize = 3;

/// A double, as an integer that compares as SQL's `min` and `max` do: every NaN is greatest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rank(pub(super) i64);

impl Rank {
    /// How many different [`Rank::step`]s there are.
    pub(super) const STEPS: usize = 2 * Rank::STEPS_A_SIDE + 2 + LEAST_GAP;
    /// Eight for each doubling, up to 2^64.
    const STEPS_A_SIDE: usize = 8 * 64;

    pub(super) fn of(value: f64) -> Rank {
        Rank(Rank::mirror(if value.is_nan() { f64::NAN } else { value }.to_bits() as i64))
    }

    pub(crate) fn value(self) -> f64 {
        f64::from_bits(Rank::mirror(self.0) as u64)
    }

    /// The bits of negative doubles run the wrong way.
    pub(super) fn mirror(bits: i64) -> i64 {
        bits ^ ((bits >> 63) & i64::MAX)
    }

    /// The place of `value` on a scale that is linear near zero and logarithmic beyond. A gap is
    /// thus judged by the size of the values around it, and -999 is far from 0 even in a column
    /// that also holds counters in the millions.
    pub(super) fn step(value: f64) -> usize {
        let steps = ((value.abs() + 1.0).to_bits() - 1f64.to_bits()) >> (f64::MANTISSA_DIGITS - 4);
        match Rank::STEPS_A_SIDE.min(steps as usize) {
            _ if value.is_nan() => Rank::STEPS - 1,
            steps if value < 0.0 => Rank::STEPS_A_SIDE - steps,
            steps => Rank::STEPS_A_SIDE + steps,
        }
    }
}

/// Its least value and its greatest. Integers are taken as doubles, which keeps their order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Band(pub Rank, pub Rank);

impl Band {
    pub(super) fn hull(self, other: Band) -> Band {
        Band(self.0.min(other.0), self.1.max(other.1))
    }

    pub(super) fn contains(self, value: Rank) -> bool {
        self.0 <= value && value <= self.1
    }

    /// Whether there is no wide gap between the two.
    pub(super) fn is_near(self, other: Band) -> bool {
        let step = |rank: Rank| Rank::step(rank.value());
        step(self.0.max(other.0)) < step(self.1.min(other.1)) + LEAST_GAP
    }
}

/// Every value of one column of a file or a pack is in one of these, and no two overlap. The first
/// is the *usual* one, whose cells may have NULLs too, unless [those are apart](super::Manifest::nulls_apart). There are none if all its values are NULL.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bands(Vec<Band>);

impl Bands {
    /// Bands of which one contains `usual`, and one each of `others`.
    pub(super) fn around(usual: Band, others: impl IntoIterator<Item = Band>) -> Bands {
        let mut all = Vec::from_iter(others.into_iter().chain([usual]));
        all.sort_unstable();
        all.dedup_by(|next, kept| {
            let is_near = kept.is_near(*next);
            *kept = if is_near { kept.hull(*next) } else { *kept };
            is_near
        });
        let place = all.iter().position(|it| it.contains(usual.0)).expect("it is among them");
        let (below, above) = (&all[..place], &all[place + 1..]);
        let few = |side: &[Band]| match side {
            [first, .., last] if side.len() > MOST_OUTLYING => vec![first.hull(*last)],
            _ => side.to_vec(),
        };
        Bands([vec![all[place]], few(below), few(above)].concat())
    }

    /// The bands of a pack, which must each contain those of its `members` that they overlap.
    pub(super) fn union(members: &[&Bands]) -> Bands {
        let usual = members.iter().filter_map(|it| it.0.first().copied()).reduce(Band::hull);
        let others = members.iter().flat_map(|it| it.outlying()).copied();
        usual.map(|usual| Bands::around(usual, others)).unwrap_or_default()
    }

    /// One band that has all its values.
    pub(crate) fn as_one(&self) -> Bands {
        Bands(Vec::from_iter(self.0.iter().copied().reduce(Band::hull)))
    }

    pub(crate) fn all(&self) -> &[Band] {
        &self.0
    }

    pub(crate) fn have_nan(&self) -> bool {
        self.0.iter().any(|Band(_, greatest)| greatest.value().is_nan())
    }

    /// All but the usual one.
    pub(crate) fn outlying(&self) -> &[Band] {
        self.0.get(1..).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn band(least: f64, greatest: f64) -> Band {
        Band(Rank::of(least), Rank::of(greatest))
    }

    #[test]
    fn steps_keep_the_order_of_values_and_both_zeros_together() {
        let values = [
            f64::NEG_INFINITY,
            -1e300,
            -999.0,
            -1.0,
            -0.0,
            0.0,
            0.5,
            85.0,
            f64::INFINITY,
            f64::NAN,
        ];
        assert!(values.map(Rank::step).is_sorted());
        assert_eq!(Rank::step(-0.0), Rank::step(0.0));
        assert!(!band(0.0, f64::INFINITY).is_near(band(f64::NAN, f64::NAN)));
    }

    #[test]
    fn a_pack_keeps_apart_only_what_all_its_members_do() {
        let (fault, too_soon) = (band(-127.0, -127.0), band(85.0, 85.0));
        let winter = Bands::around(band(-3.0, 9.0), [too_soon, fault]);
        let kiln = Bands::around(band(60.0, 90.0), [fault]);
        assert_eq!(winter.all(), [band(-3.0, 9.0), fault, too_soon]);
        assert_eq!(
            Bands::union(&[&winter, &Bands::default(), &kiln]).all(),
            [band(-3.0, 90.0), fault]
        );
    }
}
