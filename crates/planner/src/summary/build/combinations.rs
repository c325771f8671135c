//! Numbering a file's combinations of dimensions, in the order in which they are met.

use std::hash::BuildHasher;
use std::ops::Range;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::take;
use arrow::datatypes::Schema;
use arrow::row::{Row, RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::common::hash_utils::RandomState;
use hashbrown::HashTable;

use super::shape::run_starts;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(in crate::summary) struct Combination(u32);

impl Combination {
    pub(in crate::summary) fn index(self) -> usize {
        self.0 as usize
    }
}

/// Neighbouring rows of a batch that have the same dimensions.
#[derive(Clone)]
pub(in crate::summary) struct Run {
    pub(in crate::summary) combination: Combination,
    pub(in crate::summary) rows: Range<usize>,
}

/// A tree, with a level for each dimension.
pub(in crate::summary) struct Combinations {
    pub(super) columns: Vec<usize>,
    levels: Vec<Level>,
    count: u32,
    /// That of the last run.
    last: Combination,
    /// For each combination, the one that last came after it.
    following: Vec<u32>,
}

struct Level {
    converter: RowConverter,
    /// This dimension's value in each combination.
    values: Rows,
    /// The prefixes that end at this level, each with the one that is a dimension shorter. They are found by
    /// that and their value. A prefix is named by the first combination that had it.
    longer: HashTable<(Combination, Combination)>,
    /// For each combination, its prefix up to this level.
    prefixes: Vec<Combination>,
}

impl Combinations {
    pub(in crate::summary) fn new(schema: &Schema, columns: &[usize]) -> Result<Combinations> {
        let level = |&column: &usize| {
            let field = SortField::new(schema.field(column).data_type().clone());
            let converter = RowConverter::new(vec![field])?;
            let values = converter.empty_rows(0, 0);
            Ok(Level { converter, values, longer: HashTable::new(), prefixes: Vec::new() })
        };
        let levels = columns.iter().map(level).collect::<Result<_>>()?;
        Ok(Combinations {
            columns: columns.to_vec(),
            levels,
            count: 0,
            last: Combination(0),
            following: Vec::new(),
        })
    }

    pub(in crate::summary) fn count(&self) -> usize {
        self.count as usize
    }

    /// Cuts `batch` into runs. A sorted file has long ones, so few rows are looked up.
    pub(in crate::summary) fn runs(&mut self, batch: &RecordBatch) -> Result<Vec<Run>> {
        let starts = run_starts(batch, &self.columns)?;
        let mut values = Vec::new();
        for (level, &column) in self.levels.iter().zip(&self.columns) {
            let firsts = take(batch.column(column), &starts, None)?;
            values.push(level.converter.convert_columns(&[firsts])?);
        }
        let starts = starts.values().iter().map(|&start| start as usize);
        let ends = starts.clone().skip(1).chain([batch.num_rows()]);
        let runs = starts.zip(ends).enumerate().map(|(run, (start, end))| Run {
            combination: self.next(&values, run),
            rows: start..end,
        });
        Ok(runs.collect())
    }

    /// The combination that has, for each dimension, the value at `row` of `values`.
    fn next(&mut self, values: &[Rows], row: usize) -> Combination {
        // Each slice of a sorted file has the series in the same order, and a guess misses no cache.
        let is_it = |guess: &u32| {
            let mut levels = self.levels.iter().zip(values);
            levels.all(|(level, theirs)| level.values.row(*guess as usize) == theirs.row(row))
        };
        let guess = self.following.get(self.last.index()).copied().filter(is_it);
        let found = guess.map_or_else(|| self.find_or_add(values, row), Combination);
        self.following.resize(self.count(), 0);
        self.following[std::mem::replace(&mut self.last, found).index()] = found.0;
        found
    }

    fn find_or_add(&mut self, values: &[Rows], row: usize) -> Combination {
        let new = Combination(self.count);
        let hasher = RandomState::default();
        let hash = |shorter: Combination, value: Row| hasher.hash_one((shorter, value.data()));
        // From the empty prefix to the whole.
        let mut path = vec![Combination(0)];
        for (level, values) in self.levels.iter().zip(values) {
            let (shorter, value) = (path[path.len() - 1], values.row(row));
            let found = level.longer.find(hash(shorter, value), |&(prefix, theirs)| {
                theirs == shorter && level.values.row(prefix.index()) == value
            });
            path.push(found.map_or(new, |&(prefix, _)| prefix));
        }
        let whole = path[path.len() - 1];
        if whole == new {
            self.count += 1;
            for ((level, theirs), pair) in self.levels.iter_mut().zip(values).zip(path.windows(2)) {
                let Level { values, longer, prefixes, .. } = level;
                values.push(theirs.row(row));
                prefixes.push(pair[1]);
                if pair[1] == new {
                    let hash = |it: &(Combination, _)| hash(it.1, values.row(it.0.index()));
                    longer.insert_unique(hash(&(new, pair[0])), (new, pair[0]), hash);
                }
            }
        }
        whole
    }

    /// The first combination that agrees with `combination` in its first `dimensions`.
    pub(super) fn prefix(&self, combination: Combination, dimensions: usize) -> Combination {
        let level = self.levels[..dimensions].last();
        level.map_or(Combination(0), |level| level.prefixes[combination.index()])
    }

    /// A column for each of the first `dimensions`, with a row for each of `combinations`.
    pub(super) fn columns(
        &self,
        combinations: impl Iterator<Item = Combination> + Clone,
        dimensions: usize,
    ) -> Result<Vec<ArrayRef>> {
        let mut columns = Vec::new();
        for Level { converter, values, .. } in &self.levels[..dimensions] {
            let rows = combinations.clone().map(|combination| values.row(combination.index()));
            columns.extend(converter.convert_rows(rows)?);
        }
        Ok(columns)
    }
}
