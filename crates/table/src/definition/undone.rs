//! The versions that `RESTORE` has undone. What is remembered outside the ledger, as `apiary load` remembers
//! files, names a version and so follows its rows.

use super::Definition;
use crate::Version;

/// Holds pairs of versions as JSON, between which all are undone.
const UNDONE: &str = "apiary-undone";
const MOST_PAIRS: usize = 32;

impl Definition {
    /// The same table, once the version `at` has given it the rows of the version `to`, in which it was as `then`.
    pub(crate) fn restored(
        mut self,
        (to, then): (Version, &Definition),
        at: Version,
    ) -> Definition {
        let mut undone = then.undone();
        undone.push((to.0, at.0));
        let kept = &undone[undone.len().saturating_sub(MOST_PAIRS)..];
        let json = serde_json::to_string(kept).expect("it is plain data");
        self.metadata.configuration.insert(UNDONE.to_owned(), json);
        self
    }

    /// Pairs of versions. The table has lost the changes of all versions between the two.
    pub fn undone(&self) -> Vec<(u64, u64)> {
        let stored = self.metadata.configuration.get(UNDONE);
        stored.and_then(|json| serde_json::from_str(json).ok()).unwrap_or_default()
    }
}
