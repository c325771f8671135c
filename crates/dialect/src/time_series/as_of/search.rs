//! Searches among rows in order.

/// Cuts the span of some rising times into equal buckets, about one for each, and knows where each begins.
///
/// A search that starts from the last one's result has to wait for that, and mispredicts a branch for every
/// irregular gap. Look-ups here do not depend on each other, so the processor overlaps many.
#[derive(Debug)]
pub(super) struct Buckets {
    origin: i64,
    /// A bucket is 2 to this power wide, except that the first and the last are endless.
    shift: u32,
    /// How many times lie before each bucket, and then how many there are.
    starts: Vec<u32>,
}

impl Buckets {
    /// Fewer times than this are soon searched without.
    pub(super) const LEAST_TIMES: usize = 64;

    /// `times` must not be empty, nor fall.
    pub(super) fn of(times: &[i64]) -> Buckets {
        // A few stray dates must not make the buckets years wide.
        let strays = times.len() / 256;
        let (origin, last) = (times[strays], times[times.len() - 1 - strays]);
        let shift = (last.abs_diff(origin) / times.len() as u64).max(1).ilog2();
        let starts = vec![0; (last.abs_diff(origin) >> shift) as usize + 2];
        let mut buckets = Buckets { origin, shift, starts };
        for &time in times {
            let bucket = buckets.bucket_of(time);
            buckets.starts[bucket + 1] += 1;
        }
        (1..buckets.starts.len()).for_each(|it| buckets.starts[it] += buckets.starts[it - 1]);
        buckets
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(self) + size_of_val(&self.starts[..])
    }

    #[inline]
    fn bucket_of(&self, time: i64) -> usize {
        (time.max(self.origin).abs_diff(self.origin) >> self.shift)
            .min(self.starts.len() as u64 - 2) as usize
    }

    /// Sets each of `counts` to how many of its `times` precede that one of `sought`. `precedes` is `<` or `<=`.
    pub(super) fn count_preceding(
        &self,
        times: &[i64],
        sought: &[i64],
        counts: &mut [u32],
        precedes: impl Fn(i64, i64) -> bool,
    ) {
        // Both the bucket and its times may miss the cache. With a loop for each, more misses overlap.
        for (count, &time) in counts.iter_mut().zip(sought) {
            *count = self.starts[self.bucket_of(time)];
        }
        for (count, &time) in counts.iter_mut().zip(sought) {
            let (start, precedes) = (*count as usize, |other| precedes(other, time));
            // The times of later buckets do no harm, since none of them precedes it.
            *count += match times[start..] {
                [first, second, third, ..] if !precedes(third) => {
                    u32::from(precedes(first)) + u32::from(precedes(second))
                }
                _ => {
                    let end = self.starts[self.bucket_of(time) + 1] as usize;
                    times[start..end].partition_point(|&it| precedes(it)) as u32
                }
            };
        }
    }
}

/// How many of `0..len` pass `test`, given that those come first. It is quickest if that is `guess` or a
/// little more, as it is from one row of a series to the next.
#[inline]
pub(super) fn partition_point(len: usize, guess: usize, test: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = if guess < len && test(guess) {
        let (mut low, mut stride) = (guess + 1, 1);
        while low + stride <= len && test(low + stride - 1) {
            (low, stride) = (low + stride, 2 * stride);
        }
        (low, len.min(low + stride - 1))
    } else if guess == 0 || test(guess - 1) {
        return guess;
    } else {
        (0, guess - 1)
    };
    while low < high {
        let middle = low.midpoint(high);
        if test(middle) { low = middle + 1 } else { high = middle }
    }
    low
}

#[cfg(test)]
mod tests {
    #[test]
    fn rows_at_any_pace_and_in_any_order_are_placed_among_the_candidates() {
        let steady = (0..600).map(|at| at / 2 * 10 + at % 2 * (at % 3));
        let with_strays = [i64::MIN].into_iter().chain(steady.clone()).chain([i64::MAX]);
        let in_bursts = steady.clone().map(|time| time / 500 * 500);
        for right in [
            Vec::from_iter(steady),
            with_strays.collect(),
            in_bursts.collect(),
            vec![7; 70],
            vec![i64::MIN, i64::MAX],
        ] {
            let buckets = super::Buckets::of(&right);
            let sought = Vec::from_iter((-20..3_020).chain([i64::MIN, i64::MAX]));
            for precedes in [|a, b| a < b, |a, b| a <= b] {
                let mut counts = vec![0; sought.len()];
                buckets.count_preceding(&right, &sought, &mut counts, precedes);
                for (count, &time) in counts.into_iter().zip(&sought) {
                    assert_eq!(count as usize, right.partition_point(|&it| precedes(it, time)));
                }
            }
        }
    }

    #[test]
    fn the_search_is_right_from_any_guess() {
        for len in 0..20 {
            for (passing, guess) in (0..=len).flat_map(|it| (0..=len).map(move |guess| (it, guess)))
            {
                let test = |at: usize| (at < len).then_some(at < passing).unwrap();
                assert_eq!(super::partition_point(len, guess, test), passing);
            }
        }
    }
}
