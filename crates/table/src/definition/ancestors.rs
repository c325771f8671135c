//! The tables from whose rows a table was made, so that a batch counts once after its table has been replaced.
//!
//! An idempotency key belongs to one table, and stays in the ledger of that table's name. A later table of the name
//! that has its rows looks the key up under the earlier id too. A copy of another name only passes that knowledge on.
//! No count limits how many are recorded: one lapses when its keys have been forgotten.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Definition, Kept};
use crate::ledger::State;
use crate::{Result, TableName, Version};

/// Holds the [`Ancestor`]s of other names as JSON. Those of its own are in its [lineage](super::lineage).
const COPIED_FROM: &str = "apiary-copied-from";
/// Set once a table has inherited keys after it was made, so that a writer may not have heard of them.
const INHERITS_LATE: &str = "apiary-inherits-late";

/// A version of a table that a query has read, to fill another.
pub struct Provenance {
    /// The name of the table.
    pub name: TableName,
    /// What it was then.
    pub table: Arc<Definition>,
    /// The version that was read.
    pub version: Version,
    /// Whether the other table gets its rows, and not a summary of them.
    pub is_copied: bool,
}

/// A table whose rows another has taken.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ancestor {
    pub(crate) name: TableName,
    pub(crate) first_id: Uuid,
    /// The last that was read.
    pub(crate) version: Version,
    /// When that was, by the store's clock, and for how long its keys were then promised to be kept.
    pub(crate) promise: Option<(i64, Duration)>,
}

/// A change to the ancestors of the table with this `name`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Inheritance {
    pub(crate) name: TableName,
    pub(crate) gained: Vec<Ancestor>,
    pub(crate) lapsed: Vec<Ancestor>,
}

impl Inheritance {
    pub(crate) fn size_bytes(&self) -> usize {
        size_of_val(&self.gained[..]) + size_of_val(&self.lapsed[..])
    }
}

impl Provenance {
    /// It, and those from which it was made, for a copy that is taken at `now_ms`.
    pub(crate) fn ancestors(&self, now_ms: i64) -> Vec<Ancestor> {
        let Provenance { name, table, version, .. } = self;
        let inherited = table.inherited_retention(Kept::Keys).map(|it| it.kept_for);
        let promise =
            Some((now_ms, table.options.key_retention.max(inherited.unwrap_or_default())));
        let all = table.with_itself(name, *version).into_iter();
        all.map(|it| Ancestor { promise: it.promise.or(promise), ..it }).collect()
    }
}

/// Leaves out those of `all` that have the name of `ledger` and none of the keys that it remembers.
pub(crate) fn retain_with_keys(all: &mut Vec<Ancestor>, ledger: &State) {
    let is_named = |it: &Ancestor| it.name == ledger.table;
    let versions = BTreeSet::from_iter(all.iter().filter(|it| is_named(it)).map(|it| it.version));
    // The tables of one name follow each other, so what came before another's version is that one's.
    all.retain(|it| {
        let first = versions.range(..it.version).next_back().map_or(Version(0), |it| it.next());
        !is_named(it) || ledger.may_have_keys_of(first..=it.version)
    });
}

impl Definition {
    /// Those that this table, which is called `name`, has recorded.
    pub(crate) fn ancestors(&self, name: &TableName) -> Vec<Ancestor> {
        let stored = self.metadata.configuration.get(COPIED_FROM);
        let others = stored.and_then(|json| serde_json::from_str::<Vec<Ancestor>>(json).ok());
        let own = self.restored_from().into_iter().map(|(first_id, version)| Ancestor {
            name: name.clone(),
            first_id,
            version,
            promise: None,
        });
        own.chain(others.unwrap_or_default()).collect()
    }

    /// The ancestors of a table that takes the rows of this one's `version`.
    pub(super) fn with_itself(&self, name: &TableName, version: Version) -> Vec<Ancestor> {
        let own =
            Ancestor { name: name.clone(), first_id: self.first_id(), version, promise: None };
        [vec![own], self.ancestors(name)].concat()
    }

    pub(crate) fn has_other_ancestors_than(&self, other: &Definition) -> bool {
        self.restored_from() != other.restored_from()
            || self.metadata.configuration.get(COPIED_FROM)
                != other.metadata.configuration.get(COPIED_FROM)
    }

    /// This table with that change, before any writer has seen it.
    pub(crate) fn inheriting(&self, change: &Inheritance) -> Result<Definition> {
        let Inheritance { name, gained, lapsed } = change;
        let mut all = self.ancestors(name);
        all.retain(|it| !lapsed.contains(it));
        all.extend(gained.iter().cloned());
        self.with_ancestors(name, all)
    }

    /// The same, for a table that writers may know already.
    pub(crate) fn inheriting_late(&self, change: &Inheritance) -> Result<Definition> {
        let after = self.inheriting(change)?;
        let mut metadata = after.metadata();
        if after.restored_from() != self.restored_from() {
            metadata.configuration.insert(INHERITS_LATE.to_owned(), "true".to_owned());
        }
        Definition::try_from(metadata)
    }

    /// Whether a writer that seeks its key up to these `versions` of earlier tables has missed some that count.
    pub(crate) fn inherits_beyond(&self, versions: impl Iterator<Item = Version>) -> bool {
        self.metadata.configuration.contains_key(INHERITS_LATE)
            && versions.ne(self.restored_from().into_iter().map(|it| it.1))
    }

    pub(super) fn with_ancestors(
        &self,
        name: &TableName,
        mut all: Vec<Ancestor>,
    ) -> Result<Definition> {
        // Of each table only the latest version counts.
        all.sort_by_key(|it| Reverse(it.version));
        let mut met = BTreeSet::new();
        all.retain(|it| met.insert(it.first_id));
        let (own, others): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| it.name == *name);
        let mut metadata =
            self.metadata_restored_from(own.iter().map(|it| (it.first_id, it.version)).collect());
        metadata.configuration.remove(COPIED_FROM);
        if !others.is_empty() {
            let json = serde_json::to_string(&others).expect("it is plain data");
            metadata.configuration.insert(COPIED_FROM.to_owned(), json);
        }
        Definition::try_from(metadata)
    }
}
