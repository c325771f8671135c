//! The columns that a view was made with, and where those are in its tables now.
//!
//! A view sees each table as it was on that day: the same columns, under the same names, in the same order. It
//! finds each by its number, which no rename changes, and failing that by its name. In a table that has replaced
//! that one it goes by the mark which each column has inherited from the one of its name.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;
use uuid::Uuid;

use crate::definition::{Branches, FirstColumns};
use crate::{Definition, View};

/// The columns that a table or a view had when a view of it was made.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ColumnNames {
    pub(crate) origin: Uuid,
    by_number: BTreeMap<u32, String>,
    #[serde(default)]
    branches: Branches,
    #[serde(default)]
    inherited: Marks,
}

/// By the number of a column, what stands for it in its table and in those that replace it.
pub(crate) type Marks = BTreeMap<u32, u64>;

/// One column of a table, as a view sees it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BoundColumn {
    /// What the view calls it.
    pub then: String,
    /// What the table calls it, unless it has gone.
    pub now: Option<String>,
}

fn names_by_number(table: &Definition) -> BTreeMap<u32, String> {
    match table.view() {
        Some(view) => (0..).zip(view.columns.iter().map(|(name, _)| name.clone())).collect(),
        None => table
            .shown()
            .numbered_columns()
            .map(|(number, it)| (number, it.name().clone()))
            .collect(),
    }
}

impl ColumnNames {
    /// The present columns of `table`.
    pub fn of(table: &Definition) -> ColumnNames {
        let (origin, branches) = (table.origin(), table.branches());
        let inherited = table.inherited_marks();
        ColumnNames { origin, branches, by_number: names_by_number(table), inherited }
    }

    fn mark(&self, number: u32) -> u64 {
        self.inherited.get(&number).copied().unwrap_or_else(|| {
            let branch = self.branches.of(number).unwrap_or_default();
            XxHash64::oneshot(
                number.into(),
                &[*self.origin.as_bytes(), *branch.as_bytes()].concat(),
            )
        })
    }

    /// What the columns of a `successor` inherit from these.
    pub(crate) fn marks_for(&self, successor: &Definition) -> Marks {
        let marks = self.by_number.iter().map(|(&number, name)| (name, self.mark(number)));
        let marks = BTreeMap::from_iter(marks);
        let columns = successor.shown().numbered_columns();
        columns.filter_map(|(number, it)| Some((number, *marks.get(it.name())?))).collect()
    }

    /// For each of these that has an heir in a `table` of another origin, its number here and there.
    fn heirs_in(&self, table: &ColumnNames) -> BTreeMap<u32, u32> {
        let theirs = table.by_number.keys().filter(|_| self.origin != table.origin);
        let theirs = BTreeMap::from_iter(theirs.map(|&number| (table.mark(number), number)));
        self.by_number.keys().filter_map(|&it| Some((it, *theirs.get(&self.mark(it))?))).collect()
    }

    /// The numbers of the columns of `table` that mean what they did then.
    pub(crate) fn kept_by(&self, table: &ColumnNames) -> BTreeSet<u32> {
        let is_kept = |number: &u32| {
            self.origin == table.origin && table.branches.of(*number) == self.branches.of(*number)
        };
        table.by_number.keys().copied().filter(is_kept).collect()
    }
}

impl View {
    /// The columns of `table`, which is called `name`, as this sees them. `None` if that is just as they are.
    pub fn columns_of(&self, name: &str, table: &Definition) -> Option<Vec<BoundColumn>> {
        let (bound, present) = (self.column_names.get(name)?, ColumnNames::of(table));
        let columns = if self.time_zone.is_some() {
            self.find(bound, &present, None)
        } else if let Some((replaced, first)) = table.first_predecessor()
            && bound.origin != present.origin
        {
            let names = self.find(bound, &replaced, Some(first)).into_iter().map(|it| it.then);
            let whole = ColumnNames { by_number: (0..).zip(names).collect(), ..bound.clone() };
            self.find(&whole, &present, None)
        } else {
            self.find(bound, &present, Some(table.first_columns()))
        };
        let as_they_are = present.by_number.values().map(|it| (it, Some(it)));
        columns.iter().map(|it| (&it.then, it.now.as_ref())).ne(as_they_are).then_some(columns)
    }

    /// Where the `bound` columns are among those of a `table`. If they are only some, its `first` ones supply the rest.
    fn find(
        &self,
        bound: &ColumnNames,
        table: &ColumnNames,
        first: Option<FirstColumns>,
    ) -> Vec<BoundColumn> {
        let (mut kept, present) = (bound.kept_by(table), &table.by_number);
        kept.retain(|number| bound.by_number.contains_key(number));
        // An older view's numbers may not be those of its table.
        let mut found = self.time_zone.as_ref().map(|_| bound.heirs_in(table)).unwrap_or_default();
        found.extend(kept.iter().map(|&number| (number, number)));
        let taken = BTreeSet::from_iter(found.values());
        let others = present.iter().filter(|(number, _)| !taken.contains(number));
        let mut others = BTreeMap::from_iter(others.map(|(&number, name)| (name, number)));
        // Each with its number then and now.
        let mut columns = Vec::from_iter(bound.by_number.iter().map(|(&number, then)| {
            (number, found.get(&number).copied().or_else(|| others.remove(then)), then.clone())
        }));
        if let Some(first) = first {
            // It lists only the columns that it may name, and a `*` may stand for any of the others.
            let (last_kept, is_same_table) = (kept.last().copied(), bound.origin == table.origin);
            if is_same_table {
                for (number, name) in first.dropped {
                    if !bound.by_number.contains_key(&number) && !self.may_name(&name) {
                        columns.push((number, others.remove(&name), name));
                    }
                }
                others.retain(|_, number| *number < first.below || Some(*number) < last_kept);
            }
            for (name, number) in others {
                if !self.may_name(name) {
                    columns.push((number, Some(number), name.clone()));
                } else if Some(number) < last_kept {
                    columns.push((number, Some(number), format!("{name} (another column)")));
                }
            }
            columns.sort_by_key(|it| if is_same_table { it.0 } else { it.1.unwrap_or(u32::MAX) });
        }
        let column = |(_, now, then): (_, Option<u32>, _)| BoundColumn {
            then,
            now: now.map(|it| present[&it].clone()),
        };
        columns.into_iter().map(column).collect()
    }

    /// Whether a column with this `name` could be meant by anything in the query but a `*`.
    fn may_name(&self, name: &str) -> bool {
        let text = self.query.to_lowercase().replace("\"\"", "\"");
        let is_in_word = |it: char| it.is_alphanumeric() || it == '_';
        let has_word = |word: &str| {
            text.match_indices(word).any(|(at, _)| {
                !text[..at].ends_with(is_in_word)
                    && !text[at + word.len()..].starts_with(is_in_word)
            })
        };
        has_word(&name.to_lowercase())
            || has_word("natural")
            || self.columns.iter().any(|(it, _)| it == name)
    }
}
