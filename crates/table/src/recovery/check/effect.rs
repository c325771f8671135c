//! What a version did to its table's rows. A check and a repair learn that only here, so a new kind of version
//! or of change does not compile until it has been given a meaning for both.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::data_file::COPY_OF;
use crate::delta::actions::Add;
use crate::ledger::{Change, Entry, OperationName};
use crate::{Definition, Version};

/// The most that a version did to the rows that were there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    /// It left them as they were, though it may have compacted them or added others.
    Append,
    Expiry,
    Deletion,
    /// It replaced some, as an upsert or a transaction may.
    Update,
    /// It kept some files, added copies of earlier ones, and removed all others.
    Restore,
    /// It replaced each file with a converted copy.
    ColumnChange,
    /// It created, dropped or replaced the table.
    Replacement,
}

impl Kind {
    pub(crate) fn of(entry: &Entry) -> Kind {
        match entry.operation_name {
            OperationName::Housekeeping | OperationName::Optimize | OperationName::Write => {
                Kind::Append
            }
            OperationName::Expire => Kind::Expiry,
            OperationName::Delete => Kind::Deletion,
            OperationName::Alter if gives_a_new_id(entry) => Kind::ColumnChange,
            OperationName::Update | OperationName::Alter => Kind::Update,
            OperationName::Restore => Kind::Restore,
            OperationName::Create | OperationName::Drop => Kind::Replacement,
        }
    }

    /// How many files one of its requests may add in place of so many `inputs`, unless it is a compaction.
    fn most_outputs(self, inputs: usize) -> usize {
        match self {
            Kind::Append | Kind::Expiry | Kind::Replacement => 0,
            Kind::Deletion => inputs,
            Kind::Update | Kind::Restore | Kind::ColumnChange => usize::MAX,
        }
    }
}

/// Only such a version defines the table after its removals, which leave no file.
pub(super) fn gives_a_new_id(entry: &Entry) -> bool {
    entry.changes.windows(2).any(|it| matches!(it, [Change::RemoveFile { .. }, Change::Define(_)]))
}

/// How `entry` defines the table, if it does. The inner `None` drops it.
pub(crate) fn definition_in(entry: &Entry) -> Option<&Option<Arc<Definition>>> {
    entry.changes.iter().rev().find_map(|change| match change {
        Change::Define(definition) => Some(definition),
        _ => None,
    })
}

/// Whether `change` has no bearing on the table's rows or columns.
pub(super) fn is_bookkeeping(change: &Change) -> bool {
    match change {
        Change::Define(_) | Change::AddFile(_) | Change::RemoveFile { .. } => false,
        Change::SetProtocol { .. }
        | Change::RaiseFormat(_)
        | Change::AdvanceWriteQueue { .. }
        | Change::Fence { .. }
        | Change::UseKeys(..)
        | Change::SealKeys(_)
        | Change::SetKeyRuns(_)
        | Change::RaiseWatermark(_)
        | Change::GiveUp(_)
        | Change::SetPart(..)
        | Change::KeepHistory(_)
        | Change::KeepKeys(_) => true,
    }
}

/// A [`Rewrite`] that is no compaction, apart from its version.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct RowChange {
    pub(crate) version: Version,
    /// Earlier releases did not record it.
    #[serde(default)]
    pub(crate) kind: Option<Kind>,
    /// Whether a client asked for its inputs' rows to go.
    pub(crate) is_delete: bool,
    /// Whether its outputs may have rows that its inputs lack, as those of an update or an upsert do.
    #[serde(default)]
    pub(crate) has_new_rows: bool,
    /// Whether it is a `RESTORE` that left the table no file but its outputs.
    #[serde(default)]
    pub(crate) restores_all: bool,
    pub(crate) inputs: Vec<String>,
    pub(crate) outputs: Vec<Add>,
}

impl RowChange {
    pub(crate) fn all_in(entry: &Entry) -> Vec<RowChange> {
        let rewrites = Rewrite::all_in(entry).into_iter().filter(|it| it.changes_rows);
        rewrites.map(|it| RowChange::of(&it)).collect()
    }

    /// The inputs whose rows `output` may have copies of.
    pub(crate) fn sources_of<'a>(&'a self, output: &'a Add) -> &'a [String] {
        // The copies of a change of columns are listed in the order of their originals.
        let is_in_order =
            self.kind == Some(Kind::ColumnChange) && self.inputs.len() == self.outputs.len();
        let mut pairs = self.inputs.iter().zip(&self.outputs).filter(|_| is_in_order);
        let original = pairs.find(|it| it.1 == output).map(|it| it.0);
        let original = original.or(output.tags.get(COPY_OF).filter(|it| self.inputs.contains(it)));
        original.map_or(&self.inputs, std::slice::from_ref)
    }

    /// One change that has the effects of both, or of neither.
    pub(crate) fn together_with(mut self, other: RowChange) -> RowChange {
        self.inputs.extend(other.inputs);
        self.outputs.extend(other.outputs);
        RowChange { has_new_rows: !self.outputs.is_empty(), ..self }
    }

    pub(super) fn of(rewrite: &Rewrite) -> RowChange {
        let (is_delete, has_new_rows) = match rewrite.kind {
            Kind::Append | Kind::Expiry => (false, false),
            Kind::Deletion | Kind::Replacement => (true, false),
            Kind::Update | Kind::Restore | Kind::ColumnChange => (true, true),
        };
        RowChange {
            version: rewrite.version,
            kind: Some(rewrite.kind),
            is_delete,
            has_new_rows: has_new_rows && !rewrite.outputs.is_empty(),
            restores_all: rewrite.restores_all,
            inputs: rewrite.inputs.iter().map(|&path| path.to_owned()).collect(),
            outputs: rewrite.outputs.iter().map(|&add| add.clone()).collect(),
        }
    }
}

/// The paths of the inputs and of the outputs of each compaction in `entry`.
pub(crate) fn compactions_in(entry: &Entry) -> Vec<(Vec<&str>, Vec<&str>)> {
    let compactions = Rewrite::all_in(entry).into_iter().filter(|it| !it.changes_rows);
    compactions.map(|it| (it.inputs, it.outputs.iter().map(|add| &*add.path).collect())).collect()
}

/// The changes to files that one request made. An append has no inputs.
pub(super) struct Rewrite<'a> {
    pub(super) version: Version,
    /// Of the whole version.
    pub(super) kind: Kind,
    pub(super) inputs: Vec<&'a str>,
    pub(super) outputs: Vec<&'a Add>,
    /// False for a compaction.
    pub(super) changes_rows: bool,
    restores_all: bool,
}

impl<'a> Rewrite<'a> {
    /// A version lists each request's removals and then its additions, with nothing between two
    /// requests. They are told apart by that order, by `dataChange`, and by who wrote the files.
    pub(super) fn all_in(entry: &'a Entry) -> Vec<Rewrite<'a>> {
        let (version, kind) = (entry.version, Kind::of(entry));
        let is_one_request = matches!(kind, Kind::Restore | Kind::ColumnChange);
        let keeps_none = entry.kept.as_ref().map_or(gives_a_new_id(entry), |it| it.is_empty());
        let restores_all = kind == Kind::Restore && keeps_none;
        let begin = |changes_rows| Rewrite {
            version,
            kind,
            inputs: Vec::new(),
            outputs: Vec::new(),
            changes_rows,
            restores_all,
        };
        let (mut all, mut open) = (Vec::new(), is_one_request.then(|| begin(true)));
        for change in &entry.changes {
            all.extend(open.take_if(|open| !is_one_request && !open.goes_on_with(change)));
            match change {
                Change::RemoveFile { path, data_change, .. } => {
                    open.get_or_insert_with(|| begin(*data_change)).inputs.push(path)
                }
                Change::AddFile(add) => {
                    open.get_or_insert_with(|| begin(add.data_change)).outputs.push(add)
                }
                _ => {}
            }
        }
        all.extend(open);
        all
    }

    fn goes_on_with(&self, change: &'a Change) -> bool {
        let writer = |add: &'a Add| add.path.split('-').nth(1);
        match change {
            Change::RemoveFile { data_change, .. } => {
                *data_change == self.changes_rows && self.outputs.is_empty()
            }
            Change::AddFile(add) => {
                add.data_change == self.changes_rows
                    && self.outputs.iter().all(|&it| writer(it) == writer(add))
                    && (!self.changes_rows
                        || self.outputs.len() < self.kind.most_outputs(self.inputs.len()))
            }
            _ => false,
        }
    }
}
