//! One version of a table.

use std::sync::Arc;

use crate::ledger::State;
use crate::{DataFile, Definition, Error, Result, TableName, Version};

/// A table as of one committed version. Cheap to clone, and untouched by later commits.
#[derive(Debug, Clone)]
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

    /// The file at `key`, if it is one of them.
    pub fn file(&self, key: &str) -> Option<&Arc<DataFile>> {
        self.state.files.get(key.strip_prefix(&self.name().file_key(""))?)
    }
}
