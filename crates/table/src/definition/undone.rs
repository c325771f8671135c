//! Which of the batches that were [loaded](crate::Loads) a table still has: those of which table, and of which versions.

use uuid::Uuid;

use super::Definition;
use crate::Version;

/// Holds pairs of versions as JSON, between which all are undone.
const UNDONE: &str = "apiary-undone";
const MOST_PAIRS: usize = 1024;
/// Holds the id under which its loads are recorded, if it has taken over another table's rows.
const LOADS_OF: &str = "apiary-loads-of";

impl Definition {
    /// The same table, once the version `at` has given it the rows of the version `to`, in which it was as `then`.
    pub(crate) fn restored(self, (to, then): (Version, &Definition), at: Version) -> Definition {
        self.with_loads_of(then).with_undone(&[then.undone(), vec![(to.0, at.0)]].concat())
    }

    /// The same [restored](Definition::restored) table, once it is known that the `RESTORE` takes the version `at`
    /// and follows the table `before`. That of an older node adds no pair.
    pub(crate) fn restored_in(self, at: Version, before: Option<&Definition>) -> Definition {
        let (mut undone, known) =
            (self.undone(), before.map(Definition::undone).unwrap_or_default());
        let Some((_, end)) = undone.last_mut().filter(|it| !known.contains(it)) else {
            return self;
        };
        *end = at.0;
        self.with_undone(&undone)
    }

    /// The same table, which remembers the files that `old` has loaded.
    pub(crate) fn with_loads_of(mut self, old: &Definition) -> Definition {
        if self.loads_id() != old.loads_id() {
            self.set_property(LOADS_OF, old.loads_id().to_string());
        }
        self.with_undone(&old.undone())
    }

    fn with_undone(mut self, undone: &[(u64, u64)]) -> Definition {
        if !undone.is_empty() {
            let kept = &undone[undone.len().saturating_sub(MOST_PAIRS)..];
            let json = serde_json::to_string(kept).expect("it is plain data");
            self.set_property(UNDONE, json);
        }
        self
    }

    pub(crate) fn loads_id(&self) -> Uuid {
        let stored = self.metadata.configuration.get(LOADS_OF);
        stored.and_then(|id| id.parse().ok()).unwrap_or_else(|| self.first_id())
    }

    /// Pairs of versions. The table has lost the changes of all versions between the two.
    pub fn undone(&self) -> Vec<(u64, u64)> {
        let stored = self.metadata.configuration.get(UNDONE);
        stored.and_then(|json| serde_json::from_str(json).ok()).unwrap_or_default()
    }

    /// Whether a `RESTORE` has taken away what `version` did.
    pub fn has_undone(&self, Version(version): Version) -> bool {
        self.undone().iter().any(|&(after, before)| after < version && version < before)
    }
}
