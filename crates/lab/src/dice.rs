//! A seeded stream that can be drawn from in the middle of an expression.

use std::ops::RangeInclusive;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) struct Dice(Mutex<ChaCha8Rng>);

impl Dice {
    pub(crate) fn new(seed: u64) -> Dice {
        Dice(Mutex::new(ChaCha8Rng::seed_from_u64(seed)))
    }

    pub(crate) fn roll(&self, range: RangeInclusive<i64>) -> i64 {
        self.0.lock().random_range(range)
    }

    /// An index, which may be `most` itself.
    pub(crate) fn up_to(&self, most: usize) -> usize {
        self.roll(0..=most as i64) as usize
    }

    pub(crate) fn one_in(&self, odds: i64) -> bool {
        self.roll(1..=odds) == 1
    }

    pub(crate) fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.up_to(choices.len() - 1)].clone()
    }

    /// So many things that `make` makes, less any that come twice.
    pub(crate) fn some(
        &self,
        count: RangeInclusive<i64>,
        make: impl Fn() -> String,
    ) -> Vec<String> {
        let mut made = Vec::new();
        for thing in (0..self.roll(count)).map(|_| make()) {
            if !made.contains(&thing) {
                made.push(thing);
            }
        }
        made
    }
}
