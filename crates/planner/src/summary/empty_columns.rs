//! Columns in which a file or a pack has no value, such as those that the table has gained since.
//!
//! Such a column tells no rows apart, and reads as NULL from a summary that lacks it. So every summary has it for a
//! dimension already, and none has to be made again for a new tag or field.

use apiary_table::{DataFile, Snapshot};

use super::{Owner, Summarised};

impl Summarised<'_> {
    /// Those of the `needed` columns that one of its summaries must have for a query to tell rows apart by all of them.
    pub(crate) fn without_empty<'n>(
        &self,
        snapshot: &Snapshot,
        needed: impl IntoIterator<Item = &'n String>,
    ) -> Vec<&'n String> {
        needed.into_iter().filter(|it| !self.is_an_empty_dimension(snapshot, it)).collect()
    }

    /// The same, as a member of a pack. The others may have series columns that are empty in this one.
    #[must_use]
    pub fn with_empty_series(mut self, snapshot: &Snapshot) -> Self {
        for name in &snapshot.definition().options.series {
            if self.is_an_empty_dimension(snapshot, name) {
                self.manifest.to_mut().empty_series.push(name.clone());
            }
        }
        self
    }

    /// Whether `column` is none of its manifest's dimensions, and the ledger shows that no row has a value there.
    fn is_an_empty_dimension(&self, snapshot: &Snapshot, column: &String) -> bool {
        let is_all_null = |file: &DataFile| file.is_all_null(snapshot.definition(), column);
        !self.manifest.dimensions.contains(column)
            && match self.owner {
                Owner::File(file) => is_all_null(file),
                Owner::Pack(pack) => {
                    pack.files().all(|key| snapshot.file(key).is_some_and(|it| is_all_null(it)))
                }
            }
    }
}
