//! Searches among rows in order, which are quickest when each answer lies a little after the last.

/// So many candidates around a guess are compared with no branch between them.
const NEIGHBOURS: usize = 4;

/// Sets each of `counts` to how many of so many `candidates` precede the row with its number.
///
/// Two steady series keep the same number of candidates from one row to the next, give or take one for
/// jitter. A search would mispredict a branch on that one.
#[inline]
pub(super) fn count_preceding(
    counts: &mut [u32],
    candidates: usize,
    precedes: impl Fn(usize, usize) -> bool,
) {
    let (mut preceding, mut stride) = (0_usize, 1);
    for (row, count) in counts.iter_mut().enumerate() {
        let first = (preceding + stride).saturating_sub(NEIGHBOURS / 2);
        let near = match first + NEIGHBOURS <= candidates {
            true => (0..NEIGHBOURS).map(|at| usize::from(precedes(first + at, row))).sum(),
            false => 0,
        };
        if (1..NEIGHBOURS).contains(&near) {
            preceding = first + near;
        } else {
            let found = partition_point(candidates, preceding, |at| precedes(at, row));
            (preceding, stride) = (found, found.saturating_sub(preceding));
        }
        *count = preceding as u32;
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
        let right = Vec::from_iter((0..300).map(|at| at / 2 * 10 + at % 2 * (at % 3)));
        for pace in [0, 1, 5, 23, 700] {
            let left = Vec::from_iter((0..200).map(|row| (row * pace + row * row % 7) % 1_600));
            let mut counts = vec![0; left.len()];
            super::count_preceding(&mut counts, right.len(), |at, row| right[at] < left[row]);
            let expected = left.iter().map(|time| right.partition_point(|it| it < time) as u32);
            assert_eq!(counts, Vec::from_iter(expected));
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
