//! The names that columns had before they were renamed, under which sensors may go on sending them.
//!
//! [`LineNames`](crate::LineNames) follows a rename only for the keys that lines have brought since format 2.

use std::collections::BTreeMap;

use super::{Definition, MOST_COLUMNS};
use crate::Result;

/// Holds, as JSON, the [number](super::lineage) of the column that first had each name.
const FORMER_NAMES: &str = "apiary-former-names";

impl Definition {
    /// Each name that one of its columns has lost, with the index of that column.
    pub fn former_names(&self) -> Vec<(String, usize)> {
        let Some(json) = self.metadata.configuration.get(FORMER_NAMES) else { return Vec::new() };
        let numbers: BTreeMap<String, u32> = serde_json::from_str(json).unwrap_or_default();
        let places = BTreeMap::from_iter(self.numbered_columns().map(|it| it.0).zip(0..));
        numbers.into_iter().filter_map(|(name, it)| Some((name, *places.get(&it)?))).collect()
    }

    /// The same table, once it has been told that `column` is about to be renamed.
    pub(super) fn remembering(&self, column: &str) -> Result<Definition> {
        let numbers = Vec::from_iter(self.numbered_columns().map(|it| it.0));
        let newest = self.schema.index_of(column).ok().map(|place| (column.to_owned(), place));
        let names = newest.into_iter().chain(self.former_names()).take(MOST_COLUMNS);
        let names = BTreeMap::from_iter(names.map(|(name, place)| (name, numbers[place])));
        self.with_property(FORMER_NAMES, &names)
    }
}
