//! An expired row is known by the key that its table had then, since only a hash of that is kept.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

use crate::Definition;
use crate::upsert::key::RowKey;
use crate::upsert::ranges::Times;

/// A run of expiries under one key. Columns go by their numbers.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Era {
    /// It lasts from this expiry to the first of the next era.
    pub(super) first: u64,
    pub(super) series: BTreeSet<u32>,
    /// Those of `series` whose fractions are finer than a `REAL`'s, and are hashed exactly.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) exact: BTreeSet<u32>,
    pub(super) time: Option<u32>,
    pub(super) is_primary: bool,
    /// Its rows are NULL in the columns from this one on.
    pub(super) columns: u32,
    /// Covers the times of its rows, in microseconds.
    pub(super) times: Times,
}

fn number_of(table: &Definition, name: &String) -> Option<u32> {
    table.numbered_columns().find(|it| it.1.name() == name).map(|it| it.0)
}

fn name_of(table: &Definition, number: u32) -> Option<String> {
    let place = table.numbered_columns().position(|it| it.0 == number)?;
    table.shown_name(place).map(|_| table.schema.field(place).name().clone())
}

fn numbers_of(table: &Definition, has_type: impl Fn(&DataType) -> bool) -> BTreeSet<u32> {
    table.numbered_columns().filter(|it| has_type(it.1.data_type())).map(|it| it.0).collect()
}

impl Era {
    /// The era of the expiry `number` from a `table` with this `key`. If that is the last of `eras`, it is taken out.
    pub(super) fn next(eras: &mut Vec<Era>, table: &Definition, key: &RowKey, number: u64) -> Era {
        let new = Era::of(table, key, number);
        let goes_on = |old: &mut Era| {
            (old.series_beside(&new), old.time, old.is_primary)
                == (new.series.clone(), new.time, new.is_primary)
                && old.exact.iter().eq(new.exact.range(..old.columns))
        };
        match eras.pop_if(goes_on) {
            Some(Era { first, times, .. }) => Era { first, times, ..new },
            None => new,
        }
    }

    fn of(table: &Definition, key: &RowKey, first: u64) -> Era {
        let series = BTreeSet::from_iter(key.series.iter().filter_map(|it| number_of(table, it)));
        let is_fine = |it: &DataType| matches!(it, DataType::Float64 | DataType::Decimal128(..));
        Era {
            first,
            exact: &series & &numbers_of(table, is_fine),
            series,
            time: key.time.as_ref().and_then(|name| number_of(table, name)),
            is_primary: key.is_primary,
            columns: table.next_column_number(),
            times: Times::default(),
        }
    }

    /// If an exact column has become a `REAL` in `table`, its value may have been what that prints as. This era finds it.
    pub(super) fn for_narrowed(&self, table: &Definition) -> Option<Era> {
        let exact = &self.exact - &numbers_of(table, |it| *it == DataType::Float32);
        (exact != self.exact).then(|| Era { exact, ..self.clone() })
    }

    /// A NULL adds nothing to a hash, so newer columns of a `later` key can count as part of this one.
    fn series_beside(&self, later: &Era) -> BTreeSet<u32> {
        self.series.iter().chain(later.series.range(self.columns..)).copied().collect()
    }

    /// Whether it may have a row that is now at one of these `times` of the `key` of `table`.
    pub(super) fn may_have(&self, table: &Definition, key: &RowKey, times: &Times) -> bool {
        self.time != key.time.as_ref().and_then(|name| number_of(table, name))
            || self.times.meets(times, table.unit_of(key))
    }

    /// Its key in the columns that `table` still has, and whether those are all. `None` if its time has gone.
    pub(super) fn key_in(&self, table: &Definition, present: &RowKey) -> Option<(RowKey, bool)> {
        let numbers = self.series_beside(&Era::of(table, present, 0));
        let series = Vec::from_iter(numbers.iter().filter_map(|&it| name_of(table, it)));
        let time = match self.time {
            Some(number) => Some(name_of(table, number)?),
            None => None,
        };
        let is_whole = series.len() == numbers.len();
        Some((RowKey { series, time, ..present.clone() }, is_whole))
    }
}
