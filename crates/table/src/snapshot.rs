//! One version of a table.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::delta::actions::Add;
use crate::ledger::{Change, State};
use crate::{DataFile, Definition, Error, Result, TableName, Version};

/// A table as of one committed version. Cheap to clone, and untouched by later commits.
///
/// It can be sent to another node as JSON, to be read there. Write only through one that came from
/// [`Tables`](crate::Tables): the copy has the table's files, but not its writers or their keys.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(into = "Sent", try_from = "Sent")]
pub struct Snapshot {
    version: Version,
    definition: Arc<Definition>,
    state: Arc<State>,
}

impl Snapshot {
    pub(crate) fn new(state: Arc<State>) -> Result<Snapshot> {
        let Some((version, definition)) = state.next.previous().zip(state.definition.clone())
        else {
            return Err(Error::NotFound(state.table.clone()));
        };
        Ok(Snapshot { version, definition, state })
    }

    pub(crate) fn state(&self) -> &State {
        &self.state
    }

    /// The table's name.
    pub fn name(&self) -> &TableName {
        &self.state.table
    }

    /// The version.
    pub fn version(&self) -> Version {
        self.version
    }

    /// What a job that reads this version must list among its pins.
    pub fn pin_name(&self) -> String {
        crate::collect::pin::name(self.name(), self.version)
    }

    /// The columns and options.
    pub fn definition(&self) -> &Arc<Definition> {
        &self.definition
    }

    /// The files that hold the table's rows, each row in exactly one, in order of key.
    pub fn files(&self) -> impl ExactSizeIterator<Item = &Arc<DataFile>> {
        self.state.files.values()
    }

    /// The same rows, in files that seem to have no summaries. It is far smaller to send.
    pub fn without_summaries(&self) -> Snapshot {
        let bare = |(path, file): (&Arc<str>, &Arc<DataFile>)| {
            (Arc::clone(path), Arc::new(file.without_summaries()))
        };
        let mut state = State::clone(&self.state);
        state.files = self.state.files.iter().map(bare).collect();
        Snapshot { state: Arc::new(state), ..self.clone() }
    }

    pub(crate) fn has_path(&self, path: &str) -> bool {
        self.state.files.contains_key(path)
    }

    /// The file at `key`, if it is one of them.
    pub fn file(&self, key: &str) -> Option<&Arc<DataFile>> {
        self.state.files.get(key.strip_prefix(&self.name().file_key(""))?)
    }
}

/// What another process needs to make its copy of a snapshot from its copy of an earlier one.
#[derive(Debug, Serialize, Deserialize)]
pub struct SnapshotChanges {
    table: TableName,
    version: Version,
    /// `None` if it is unchanged.
    definition: Option<Arc<Definition>>,
    removed: Vec<Arc<str>>,
    added: Vec<Add>,
}

impl Snapshot {
    /// Whether the two are known at a glance to have the same version, definition and files.
    pub fn is_same_as(&self, other: &Snapshot) -> bool {
        self.version == other.version
            && Arc::ptr_eq(&self.definition, &other.definition)
            && self.state.files.ptr_eq(&other.state.files)
    }

    /// How this differs from `base`, which may be any snapshot of its table, or from nothing.
    pub fn changes_since(&self, base: Option<&Snapshot>) -> SnapshotChanges {
        let mut old = base.iter().flat_map(|base| base.state.files.iter()).peekable();
        let (mut removed, mut added) = (Vec::new(), Vec::new());
        for (path, file) in &self.state.files {
            let mut is_kept = false;
            while let Some((old_path, old_file)) = old.next_if(|(old_path, _)| *old_path <= path) {
                is_kept = Arc::ptr_eq(old_file, file);
                removed.extend((!is_kept).then(|| Arc::clone(old_path)));
            }
            added.extend((!is_kept).then(|| file.add.clone()));
        }
        removed.extend(old.map(|(path, _)| Arc::clone(path)));
        let is_defined_alike = base.is_some_and(|it| Arc::ptr_eq(&it.definition, &self.definition));
        let definition = (!is_defined_alike).then(|| Arc::clone(&self.definition));
        SnapshotChanges {
            table: self.name().clone(),
            version: self.version,
            definition,
            removed,
            added,
        }
    }
}

impl SnapshotChanges {
    /// The snapshot, given a copy of the `base` that it was compared with. It is only to be read.
    pub fn apply_to(self, base: Option<&Snapshot>) -> Result<Snapshot> {
        let mut state = base.map_or_else(|| State::empty(self.table), |it| State::clone(&it.state));
        state.next = self.version.next();
        state.definition = self.definition.or(state.definition);
        self.removed.iter().for_each(|path| drop(state.files.remove(path)));
        self.added.into_iter().try_for_each(|file| state.apply(Change::AddFile(file)))?;
        Snapshot::new(Arc::new(state))
    }
}

#[derive(Serialize, Deserialize)]
struct Sent {
    table: TableName,
    version: Version,
    definition: Definition,
    files: Vec<Add>,
}

impl From<Snapshot> for Sent {
    fn from(snapshot: Snapshot) -> Sent {
        Sent {
            table: snapshot.name().clone(),
            version: snapshot.version,
            definition: Definition::clone(&snapshot.definition),
            files: snapshot.files().map(|file| file.add.clone()).collect(),
        }
    }
}

impl TryFrom<Sent> for Snapshot {
    type Error = Error;

    fn try_from(Sent { table, version, definition, files }: Sent) -> Result<Snapshot> {
        let mut state = State::empty(table);
        (state.next, state.definition) = (version.next(), Some(Arc::new(definition)));
        files.into_iter().try_for_each(|file| state.apply(Change::AddFile(file)))?;
        Snapshot::new(Arc::new(state))
    }
}
