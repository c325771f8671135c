//! What a table remembers of the definitions from which it was made.
//!
//! A table gets a new id when its columns are [changed](super::column_changes), so that the ledger turns down
//! whatever was prepared for the old ones. It is still the same table to its writers, whose idempotency keys go
//! by its first id, and to its views, which know each column by a number that no rename changes.

use std::collections::{BTreeMap, BTreeSet};

use apiary_bucket::Env;
use arrow::datatypes::FieldRef;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Definition, new_id, retain_with_keys};
use crate::delta::actions::Metadata;
use crate::ledger::State;
use crate::{Result, Version};

/// Holds a [`Lineage`] as JSON. A table that has had only one id lacks it.
const LINEAGE: &str = "apiary-lineage";
const MOST_EARLIER_IDS: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Lineage {
    /// The id that `CREATE` gave. It outlasts a drop that is undone.
    origin: Uuid,
    /// The ids that the table has had since it last came to exist: the first, and the most recent.
    earlier_ids: Vec<Uuid>,
    /// The first id of each dropped table whose rows a `RESTORE` or a query has handed down to it, and their version.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    restored_from: Vec<(Uuid, Version)>,
    /// Columns are numbered in order from 0, leaving out these.
    pub(super) dropped_columns: BTreeSet<u32>,
    #[serde(default, skip_serializing_if = "Branches::is_empty")]
    branches: Branches,
}

impl Lineage {
    pub(super) fn record_in(&self, metadata: &mut Metadata) {
        let json = serde_json::to_string(self).expect("it is plain data");
        metadata.configuration.insert(LINEAGE.to_owned(), json);
    }
}

/// Tells apart columns that have had one number, as they can once a table has gone back to fewer columns without
/// knowing how many it has had. Each entry marks the numbers from its own to the next entry's.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Branches(BTreeMap<u32, Uuid>);

impl Branches {
    pub(crate) fn of(&self, number: u32) -> Option<Uuid> {
        self.0.range(..=number).next_back().map(|(_, mark)| *mark)
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Definition {
    fn lineage(&self) -> Lineage {
        let stored = self.metadata.configuration.get(LINEAGE);
        let stored = stored.and_then(|json| serde_json::from_str(json).ok());
        stored.unwrap_or_else(|| Lineage { origin: self.id, ..Lineage::default() })
    }

    /// The lineage of the same table under its next id.
    pub(super) fn next_lineage(&self) -> Lineage {
        let mut lineage = self.lineage();
        if lineage.earlier_ids.len() == MOST_EARLIER_IDS {
            lineage.earlier_ids.remove(1);
        }
        lineage.earlier_ids.push(self.id);
        lineage
    }

    pub(crate) fn origin(&self) -> Uuid {
        self.lineage().origin
    }

    /// The id that the table had before any of its columns was renamed, dropped or given another type.
    /// Two definitions are of the same table exactly if this is the same.
    pub fn first_id(&self) -> Uuid {
        self.lineage().earlier_ids.first().copied().unwrap_or(self.id)
    }

    /// Whether this is the table that had `id`, and has not been dropped since.
    pub(crate) fn has_had_id(&self, id: Uuid) -> bool {
        self.id == id || self.lineage().earlier_ids.contains(&id)
    }

    /// Whether each position that both have is that of the same column. One that a transaction adds moves if
    /// somebody else adds one first.
    pub(crate) fn has_order_of(&self, other: &Definition) -> bool {
        let mut pairs = self.schema.fields().iter().zip(other.schema.fields());
        self.id == other.id && pairs.all(|(ours, theirs)| ours.name() == theirs.name())
    }

    pub(crate) fn numbered_columns(&self) -> impl Iterator<Item = (u32, &FieldRef)> {
        let mut dropped = self.lineage().dropped_columns;
        for still_stored in self.mapping.iter().flat_map(|it| &it.numbers) {
            dropped.remove(still_stored);
        }
        (0..).filter(move |number| !dropped.contains(number)).zip(self.schema.fields())
    }

    /// For each column of a `later` definition, where this has the same column, or else one of its name.
    pub fn places_of(&self, later: &Definition) -> Vec<Option<usize>> {
        let is_same_table = self.first_id() == later.first_id();
        let numbers = Vec::from_iter(self.numbered_columns().map(|it| it.0));
        let place = |(at, (number, _)): (usize, (u32, &FieldRef))| {
            let same = numbers.binary_search(&number).ok().filter(|_| is_same_table);
            let namesake = || self.shown().schema.index_of(later.shown_name(at)?).ok();
            same.or_else(|| Some(self.stored_place(namesake()?)))
        };
        later.numbered_columns().enumerate().map(place).collect()
    }

    pub(crate) fn branches(&self) -> Branches {
        self.lineage().branches
    }

    pub(crate) fn next_column_number(&self) -> u32 {
        (self.shown().schema.fields().len() + self.lineage().dropped_columns.len()) as u32
    }

    /// The tables whose idempotency keys it has inherited with their rows, by first id, and up to which version.
    pub(crate) fn restored_from(&self) -> Vec<(Uuid, Version)> {
        self.lineage().restored_from
    }

    pub(super) fn metadata_restored_from(&self, restored_from: Vec<(Uuid, Version)>) -> Metadata {
        let mut metadata = self.metadata();
        Lineage { restored_from, ..self.lineage() }.record_in(&mut metadata);
        metadata
    }

    /// Another table that is defined alike, for the rows that this one had in `version`. It is to follow `latest`.
    pub(crate) fn anew(&self, version: Version, latest: &State, env: &Env) -> Result<Definition> {
        let mut metadata = Metadata { id: new_id(env), ..self.metadata() };
        let mut lineage = Lineage { earlier_ids: Vec::new(), ..self.lineage() };
        lineage.branches.0.insert(self.next_column_number(), metadata.id);
        lineage.record_in(&mut metadata);
        let mut ancestors = self.with_itself(&latest.table, version);
        retain_with_keys(&mut ancestors, latest);
        Definition::try_from(metadata)?.with_ancestors(&latest.table, ancestors)
    }

    /// The same table, which has lost the record of any columns that were added since the `next` version. Those that
    /// are added from now on are marked, so that no view takes one for a lost one.
    pub(crate) fn unsure_of_later_columns(&self, next: Version) -> Result<Definition> {
        let mark = Uuid::from_u64_pair(self.id.as_u64_pair().0, next.0);
        let (mut metadata, mut lineage) = (self.metadata(), self.lineage());
        if self.view().is_none() {
            lineage.branches.0.insert(self.next_column_number(), mark);
            lineage.record_in(&mut metadata);
        }
        Definition::try_from(metadata)
    }

    /// The same table with the columns and options that it had in the `earlier` definition.
    pub(crate) fn taken_back_to(&self, earlier: &Definition, env: &Env) -> Result<Definition> {
        let mut dropped_columns = earlier.lineage().dropped_columns;
        dropped_columns.extend(earlier.next_column_number()..self.next_column_number());
        let mut metadata = Metadata { id: new_id(env), ..earlier.metadata() };
        Lineage { dropped_columns, ..self.next_lineage() }.record_in(&mut metadata);
        Definition::try_from(metadata)
    }
}
