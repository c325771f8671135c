//! The request with which a transaction commits its changes to one table. It has a version to itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::definition::Conversion;
use crate::delta::actions::Add;
use crate::ledger::{Change, OperationName, Outcome, State};
use crate::recovery::repair::given_up::RecordId;
use crate::{Definition, Version};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Transact {
    /// The id of the table that the transaction found. Nil if it found none.
    pub(crate) table: Uuid,
    pub(crate) redefinition: Redefinition,
    /// By path. Each must still be live.
    pub(crate) remove: BTreeSet<String>,
    /// Whether those must also be all the files that the table has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) removes_all: bool,
    /// If given, the table must still be defined so, since its successor was made from that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) as_read: Option<Arc<Definition>>,
    /// If given, each of these must still be live, and all other files are removed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) keep_only: Option<BTreeSet<String>>,
    /// What repairs had given up of the table that is restored. Its drop ended that record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) given_up: Option<RecordId>,
    pub(crate) add: Vec<Add>,
    /// Whether some of the added files are more than copies of removed ones with fewer rows.
    pub(crate) has_new_rows: bool,
    /// The count that is recorded with the request's key.
    pub(crate) rows: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Redefinition {
    Keep,
    /// Refused unless the table is still defined as `before`.
    Alter {
        before: Arc<Definition>,
        after: Arc<Definition>,
    },
    /// As `Alter`, and each file of the table gives way to a converted copy.
    ChangeColumns {
        before: Arc<Definition>,
        after: Arc<Definition>,
        /// For each added file, the path of the one that it is a copy of.
        originals: Vec<String>,
    },
    /// Drops the table if there is one, and creates this one if it is given.
    Replace(Option<Arc<Definition>>),
}

impl Transact {
    /// Swaps all of a table's files, the `originals`, for their `copies`.
    pub(crate) fn changing_columns(
        Conversion { before, after, .. }: &Conversion,
        originals: Vec<String>,
        copies: Vec<Add>,
    ) -> Transact {
        let (table, remove) = (before.id, originals.iter().cloned().collect());
        let (before, after) = (before.clone(), after.clone());
        let redefinition = Redefinition::ChangeColumns { before, after, originals };
        Transact {
            removes_all: true,
            add: copies,
            ..Transact::removing(table, redefinition, remove)
        }
    }

    /// The last step of an [expiry](crate::materialized), or with nothing to `remove` a new mapping of the columns.
    pub(crate) fn redefining(
        before: Arc<Definition>,
        after: Arc<Definition>,
        remove: BTreeSet<String>,
    ) -> Transact {
        Transact::removing(before.id, Redefinition::Alter { before, after }, remove)
    }

    fn removing(table: Uuid, redefinition: Redefinition, remove: BTreeSet<String>) -> Transact {
        let (removes_all, as_read, keep_only, given_up, add, has_new_rows, rows) =
            Default::default();
        Transact {
            table,
            redefinition,
            remove,
            removes_all,
            as_read,
            keep_only,
            given_up,
            add,
            has_new_rows,
            rows,
        }
    }

    /// Whether it brings new rows under the primary key that the table has now, if it has one.
    pub(super) fn needs_key_check(&self) -> bool {
        match &self.redefinition {
            Redefinition::Keep => self.has_new_rows,
            Redefinition::Alter { after, .. } => {
                self.has_new_rows && !after.options.primary_key.is_empty()
            }
            Redefinition::ChangeColumns { .. } | Redefinition::Replace(_) => false,
        }
    }

    /// What becomes of it in the version after `state`.
    pub(crate) fn judge(&self, state: &State) -> Outcome {
        let is_as_seen = match &self.redefinition {
            Redefinition::Alter { before, .. } | Redefinition::ChangeColumns { before, .. } => {
                state.definition.as_ref() == Some(before)
            }
            Redefinition::Keep => state.definition.is_some(),
            Redefinition::Replace(_) => self.as_read.is_none() || self.as_read == state.definition,
        };
        let is_live = |path: &String| state.files.contains_key(path.as_str());
        if !self.table.is_nil() && state.table_id() != self.table {
            Outcome::TableGone
        } else if state.table_id() == self.table
            && is_as_seen
            && (!self.removes_all || state.files.len() == self.remove.len())
            && self.remove.iter().chain(self.keep_only.iter().flatten()).all(is_live)
        {
            Outcome::Applied
        } else {
            Outcome::Conflicted
        }
    }

    /// The changes that apply it to `state`, whose ledger is trimmed up to `floor`.
    pub(super) fn changes(&self, state: &State, floor: Version, at_ms: i64) -> Vec<Change> {
        let remove = |path: String| Change::RemoveFile { path, at_ms, data_change: true };
        let mut changes = Vec::from_iter(self.remove.iter().cloned().map(remove));
        if let Some(kept) = &self.keep_only {
            let others = state.files.keys().filter(|path| !kept.contains(*path));
            changes = others.map(|path| remove(path.to_string())).collect();
        }
        match &self.redefinition {
            Redefinition::Keep => {}
            Redefinition::Alter { before, after } if before.id == after.id => {
                changes.insert(0, Change::Define(Some(after.clone())));
            }
            // In this order a repair does not take the removed files for ones that could stand in for the new.
            Redefinition::Alter { after, .. } | Redefinition::ChangeColumns { after, .. } => {
                changes.push(Change::Define(Some(after.clone())));
            }
            Redefinition::Replace(successor) => {
                changes = state.files.keys().map(|path| remove(path.to_string())).collect();
                let mut dropped = state.clone();
                if state.definition.is_some() {
                    for change in state.outlasting_a_drop(floor) {
                        dropped.apply(change.clone()).expect("it only records a length of time");
                        changes.push(change);
                    }
                }
                let successor = successor.as_ref().map(|it| {
                    Arc::new(
                        dropped.bequeath_to(it).with_alert_state_of(state.definition.as_deref()),
                    )
                });
                changes.push(Change::Define(successor));
            }
        }
        // A RESTORE also undoes what was committed while it was being prepared.
        for change in changes.iter_mut().filter(|_| self.keep_only.is_some()) {
            if let Change::Define(Some(table)) = change {
                let before = state.definition.as_deref();
                *table = Arc::new(Definition::clone(table).restored_in(state.next, before));
            }
        }
        changes.extend(self.add.iter().cloned().map(Change::AddFile));
        changes.extend(self.given_up.filter(|_| state.given_up.is_none()).map(Change::GiveUp));
        changes
    }

    pub(super) fn operation_name(&self) -> OperationName {
        match &self.redefinition {
            _ if self.keep_only.is_some() => OperationName::Restore,
            Redefinition::Keep if self.has_new_rows => OperationName::Update,
            Redefinition::Keep => OperationName::Delete,
            Redefinition::Alter { before, after }
                if before.expiries() != after.expiries() && !self.remove.is_empty() =>
            {
                OperationName::Expire
            }
            // It only records where its rows came from.
            Redefinition::Alter { before, after }
                if self.has_new_rows
                    && after.has_other_ancestors_than(before)
                    && (&before.schema, &before.options) == (&after.schema, &after.options) =>
            {
                if self.remove.is_empty() {
                    OperationName::Write
                } else {
                    OperationName::Update
                }
            }
            Redefinition::Alter { .. } | Redefinition::ChangeColumns { .. } => OperationName::Alter,
            Redefinition::Replace(Some(_)) => OperationName::Create,
            Redefinition::Replace(None) => OperationName::Drop,
        }
    }
}
