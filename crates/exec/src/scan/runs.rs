//! Runs of equal values. A sorted file has one for each series, and one for each bucket within that.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrowNativeTypeOp;
use arrow::buffer::BooleanBuffer;

/// Shorter runs than this, on average, cost more to keep track of than they save.
pub(super) const LEAST_MEAN_ROWS: usize = 4;

/// So many runs are put up with before their mean length is judged.
const TRIAL_RUNS: usize = 32;

/// This many values are compared at once, which the compiler turns into vector instructions.
const LANES: usize = 16;

/// A division of some rows into runs, none of which is empty. It holds where each ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Runs(Arc<[u32]>);

impl Runs {
    /// `ends` must rise.
    pub(crate) fn ending_at(ends: Vec<u32>) -> Runs {
        Runs(ends.into())
    }

    pub fn one(rows: usize) -> Runs {
        Runs([rows as u32].into())
    }

    /// The runs of equal `values`, unless they are short.
    pub fn of<T: ArrowNativeTypeOp>(values: &[T]) -> Option<Runs> {
        Runs::by(values, T::is_eq)
    }

    /// The runs of rows that an accumulator is to add to one group, unless they are short.
    pub fn of_groups(groups: &[usize]) -> Option<Runs> {
        Runs::by(groups, |one, other| one == other)
    }

    fn by<T: Copy>(values: &[T], are_equal: impl Fn(T, T) -> bool) -> Option<Runs> {
        let (mut ends, mut end) = (Vec::new(), 0);
        while let Some(&first) = values.get(end) {
            if Runs::are_short(&ends) {
                return None;
            }
            end += count_leading(&values[end..], |value| are_equal(value, first));
            ends.push(end as u32);
        }
        Some(Runs::ending_at(ends))
    }

    /// Whether the runs that have these `ends` so far are too short to go on with.
    #[inline]
    pub(super) fn are_short(ends: &[u32]) -> bool {
        ends.last().is_some_and(|&end| ends.len() > TRIAL_RUNS + end as usize / LEAST_MEAN_ROWS)
    }

    /// The longest runs that cross the end of no run of `self` or of `other`.
    pub fn split_by(&self, other: &Runs) -> Runs {
        if other.len() == 1 || self == other {
            return self.clone();
        }
        let mut ends = Vec::with_capacity(self.len() + other.len());
        let (mut ours, mut theirs) = (0, 0);
        while let (Some(&our), Some(&their)) = (self.0.get(ours), other.0.get(theirs)) {
            ends.push(our.min(their));
            ours += usize::from(our <= their);
            theirs += usize::from(their <= our);
        }
        Runs::ending_at(ends)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn rows(&self) -> usize {
        self.0.last().map_or(0, |&end| end as usize)
    }

    pub fn are_long(&self) -> bool {
        self.len() * LEAST_MEAN_ROWS <= self.rows()
    }

    pub fn ranges(&self) -> impl ExactSizeIterator<Item = Range<usize>> {
        let mut start = 0;
        self.0.iter().map(move |&end| std::mem::replace(&mut start, end as usize)..end as usize)
    }

    /// The number of each run that has some of `rows`, and how many of them it has.
    pub fn within(&self, rows: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
        let first = self.0.partition_point(|&end| end as usize <= rows.start);
        let mut start = rows.start;
        (first..self.len()).map_while(move |run| {
            let end = rows.end.min(self.0[run] as usize);
            (start < end).then(|| (run, end - std::mem::replace(&mut start, end)))
        })
    }

    /// The row after the last of the run with this number.
    pub fn end_of(&self, run: usize) -> usize {
        self.0[run] as usize
    }

    /// The first row of each.
    pub fn starts(&self) -> Vec<u32> {
        self.ranges().map(|run| run.start as u32).collect()
    }

    /// The number of the run that each of `rows` is in. They must not fall.
    pub fn containing(&self, rows: &[u32]) -> impl Iterator<Item = usize> {
        let mut run = 0;
        rows.iter().map(move |&row| {
            while self.0[run] <= row {
                run += 1;
            }
            run
        })
    }

    /// How many of `bits`, of which there is one for each row, are set in each run.
    pub fn count_set(&self, bits: &BooleanBuffer) -> impl Iterator<Item = u32> {
        let chunks = bits.bit_chunks();
        let mut words = chunks.iter().chain([chunks.remainder_bits()]);
        let (mut word, mut word_start) = (words.next().unwrap_or(0), 0);
        let (mut before_word, mut before_run) = (0, 0);
        self.0.iter().map(move |&end| {
            while end >= word_start + u64::BITS {
                before_word += word.count_ones();
                (word, word_start) = (words.next().unwrap_or(0), word_start + u64::BITS);
            }
            let before_end = before_word + (word & !(!0 << (end - word_start))).count_ones();
            before_end - std::mem::replace(&mut before_run, before_end)
        })
    }

    /// A value for each row, given one for each run.
    pub fn expand<T: Copy>(&self, values: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut expanded = Vec::with_capacity(self.rows());
        self.0.iter().zip(values).for_each(|(&end, value)| expanded.resize(end as usize, value));
        expanded
    }
}

/// How many of the first `values` pass `test`.
#[inline]
pub(super) fn count_leading<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> usize {
    let all_pass = |lanes: &&[T; LANES]| lanes.iter().fold(true, |all, &value| all & test(value));
    let passed = LANES * values.as_chunks().0.iter().take_while(all_pass).count();
    passed + values[passed..].iter().take_while(|&&value| test(value)).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_are_found_split_and_expanded() {
        let series = Runs::of(&[[7; 40], [7; 40], [3; 40]].concat()).unwrap();
        assert_eq!(series, Runs::ending_at(vec![80, 120]));
        let both = series.split_by(&Runs::ending_at(vec![1, 80, 119, 120]));
        assert_eq!(both.starts(), [0, 1, 80, 119]);
        assert!(series.containing(&both.starts()).eq([0, 0, 1, 1]));
        assert_eq!(Runs::ending_at(vec![2, 3]).expand(['a', 'b']), ['a', 'a', 'b']);
        let thirds = BooleanBuffer::collect_bool(125, |row| row % 3 == 2).slice(5, 120);
        assert!(both.count_set(&thirds).eq([1, 26, 13, 0]));
        assert_eq!(Runs::of(&Vec::from_iter(0..1000)), None);
    }
}
