//! Which rows a partial result is of, and which of several can be used together.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// Some rows of a table: for each data file, those in certain periods of time. Periods are numbered
/// from 1970, and how long they are is part of a result's [shape](super::Shape).
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Hash, Serialize, Deserialize)]
pub struct Extent(BTreeMap<String, BTreeSet<i64>>);

impl Extent {
    /// Adds the rows of the file `key` that are in `periods`.
    pub fn add(&mut self, key: &str, periods: impl IntoIterator<Item = i64>) {
        let mut periods = periods.into_iter().peekable();
        if periods.peek().is_some() {
            self.0.entry(key.to_owned()).or_default().extend(periods);
        }
    }

    /// Adds all the rows of `other`.
    pub fn add_all(&mut self, other: &Extent) {
        other.files().for_each(|(key, periods)| self.add(key, periods.iter().copied()));
    }

    /// Whether it has no period of any file.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each file's key, and its periods.
    pub fn files(&self) -> impl Iterator<Item = (&str, &BTreeSet<i64>)> {
        self.0.iter().map(|(key, periods)| (key.as_str(), periods))
    }

    /// The periods of the file `key`.
    pub fn periods_of(&self, key: &str) -> impl Iterator<Item = i64> {
        self.0.get(key).into_iter().flatten().copied()
    }

    /// The periods of any of its files.
    pub fn periods(&self) -> BTreeSet<i64> {
        self.0.values().flatten().copied().collect()
    }

    /// The part of it in those periods that pass `test`.
    pub fn in_periods(&self, test: impl Fn(i64) -> bool) -> Extent {
        let mut part = Extent::default();
        for (key, periods) in self.files() {
            part.add(key, periods.iter().copied().filter(|&period| test(period)));
        }
        part
    }

    /// Takes out of these wanted rows all that the results of `candidates` can stand for. Returns
    /// the number of each candidate that is to be read, and for which of its rows.
    ///
    /// Each row is taken once at most, since what one candidate has taken is no longer wanted.
    pub fn take_from(&mut self, candidates: &[Extent]) -> Vec<(usize, Extent)> {
        let mut taken = Vec::new();
        // The one that spares most goes first, so that few are read. Of equals, the earlier.
        while let Some((number, part)) = (candidates.iter().enumerate())
            .map(|(number, candidate)| (number, self.wanted_of(candidate)))
            .filter(|(_, part)| !part.is_empty())
            .min_by_key(|(_, part)| std::cmp::Reverse(part.size()))
        {
            self.0.retain(|key, periods| {
                part.periods_of(key).for_each(|period| _ = periods.remove(&period));
                !periods.is_empty()
            });
            taken.push((number, part));
        }
        taken
    }

    /// A result has merged the files of each period. So one file that is not wanted, perhaps since
    /// it has been replaced, spoils that period, though no other.
    fn wanted_of(&self, candidate: &Extent) -> Extent {
        let mut spoiled = BTreeSet::<i64>::new();
        for (key, periods) in candidate.files() {
            let wanted = self.0.get(key);
            spoiled.extend(periods.iter().filter(|it| wanted.is_none_or(|all| !all.contains(it))));
        }
        candidate.in_periods(|period| !spoiled.contains(&period))
    }

    fn size(&self) -> usize {
        self.0.values().map(BTreeSet::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn extent<const N: usize>(files: [(&str, Range<i64>); N]) -> Extent {
        let mut extent = Extent::default();
        files.into_iter().for_each(|(key, periods)| extent.add(key, periods));
        extent
    }

    #[test]
    fn overlapping_results_are_each_read_for_their_own_periods() {
        let mut wanted = extent([("a", 2..10)]);
        let taken = wanted.take_from(&[extent([("a", 0..5)]), extent([("a", 3..9)])]);
        assert_eq!(taken, [(1, extent([("a", 3..9)])), (0, extent([("a", 2..3)]))]);
        assert_eq!(wanted, extent([("a", 9..10)]));
    }

    #[test]
    fn a_replaced_file_spoils_only_its_periods_and_a_late_one_spoils_none() {
        let mut wanted = extent([("a", 0..4), ("new", 3..6), ("late", 1..2)]);
        let taken = wanted.take_from(&[extent([("a", 0..4), ("old", 3..6)])]);
        assert_eq!(taken, [(0, extent([("a", 0..3)]))]);
        assert_eq!(wanted, extent([("a", 3..4), ("new", 3..6), ("late", 1..2)]));
    }
}
