//! The columns that a table had before the first change to them that is on record.
//!
//! A view of format 2 may list only the columns that it names. It was made before any such record, and so it is
//! bound to these for those that it reaches by a `*` or by position. A table that replaces another keeps the record
//! of the first of its predecessors, and the marks of the last one's columns.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Definition;
use crate::ColumnNames;
use crate::column_names::Marks;
use crate::delta::actions::Metadata;

/// Holds [`FirstColumns`] as JSON.
const FIRST_COLUMNS: &str = "apiary-first-columns";
/// Holds what [`Definition::first_predecessor`] returns, as JSON.
const FIRST_PREDECESSOR: &str = "apiary-first-predecessor";
/// Holds [`Marks`] as JSON.
const INHERITED_MARKS: &str = "apiary-inherited-marks";

#[derive(Serialize, Deserialize)]
pub(crate) struct FirstColumns {
    /// All had a lower [number](super::lineage) than this.
    pub(crate) below: u32,
    /// Those that have been dropped, by number.
    pub(crate) dropped: BTreeMap<u32, String>,
}

impl Definition {
    pub(crate) fn first_columns(&self) -> FirstColumns {
        let stored = self.metadata.configuration.get(FIRST_COLUMNS);
        let stored = stored.and_then(|json| serde_json::from_str(json).ok());
        stored.unwrap_or_else(|| FirstColumns {
            below: self.next_column_number(),
            dropped: BTreeMap::new(),
        })
    }

    /// The last and the first columns of the earliest table that this is on record to have replaced.
    pub(crate) fn first_predecessor(&self) -> Option<(ColumnNames, FirstColumns)> {
        serde_json::from_str(self.metadata.configuration.get(FIRST_PREDECESSOR)?).ok()
    }

    pub(crate) fn inherited_marks(&self) -> Marks {
        let stored = self.metadata.configuration.get(INHERITED_MARKS);
        stored.and_then(|json| serde_json::from_str(json).ok()).unwrap_or_default()
    }

    /// This table, which replaces the `old` one.
    pub(crate) fn succeeding(mut self, old: &Definition) -> Definition {
        let first = old.first_predecessor();
        let first = first.unwrap_or_else(|| (ColumnNames::of(old), old.first_columns()));
        let json = serde_json::to_string(&first).expect("it is plain data");
        self.set_property(FIRST_PREDECESSOR, json);
        if self.view().is_none() {
            let marks = ColumnNames::of(old).marks_for(&self);
            let json = serde_json::to_string(&marks).expect("it is plain data");
            self.set_property(INHERITED_MARKS, json);
        }
        self
    }

    /// Records the first columns in the table's `next` metadata, in which it has more columns, or has `dropped` one.
    pub(super) fn record_first_columns(&self, next: &mut Metadata, dropped: Option<&String>) {
        let mut first = self.first_columns();
        let gone = self
            .numbered_columns()
            .find(|(number, it)| *number < first.below && Some(it.name()) == dropped);
        first.dropped.extend(gone.map(|(number, it)| (number, it.name().clone())));
        let json = serde_json::to_string(&first).expect("it is plain data");
        next.configuration.insert(FIRST_COLUMNS.to_owned(), json);
    }
}
