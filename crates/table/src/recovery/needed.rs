//! The objects that a version of a table consists of besides its ledger, and how to tell that one
//! is intact. Backups, checks and repairs all work from this list.

use std::cmp::Reverse;
use std::sync::Arc;

use apiary_bucket::Bucket;
use bytes::Bytes;

use crate::data_file::summaries;
use crate::idempotency::runs::Run;
use crate::ledger::State;
use crate::series_copy::SeriesCopy;
use crate::{Contents, DataFile, Error, Result};

/// An object that some state names.
#[derive(Debug, Clone)]
pub(crate) struct Needed {
    pub(crate) key: String,
    pub(crate) role: Role,
}

#[derive(Debug, Clone)]
pub(crate) enum Role {
    Keys(Run),
    Rows(Arc<DataFile>),
    /// A file that a prepared part of a joint commit would add.
    Prepared(Arc<DataFile>),
    /// The summary of that file with this index.
    Summary(Arc<DataFile>, usize),
    /// The copy of that file by series.
    Copy(Arc<DataFile>, SeriesCopy),
}

impl Needed {
    /// All that `state` names, beginning with what is likely to be deleted first: runs of keys,
    /// which go a second after they are merged, and then the newest files.
    pub(crate) fn by(state: &State) -> Vec<Needed> {
        let mut files: Vec<_> = state.files.values().collect();
        files.sort_by_key(|file| Reverse(&file.key));
        let files = files
            .into_iter()
            .flat_map(|file| [Needed::rows(file)].into_iter().chain(Needed::summaries(file)));
        let prepared = state.prepared_files().filter_map(|add| {
            let file = Arc::new(DataFile::new(&state.table, add.clone()).ok()?);
            Some(Needed { key: file.key.clone(), role: Role::Prepared(file) })
        });
        let files = prepared.chain(files);
        state.key_runs.iter().rev().map(|run| Needed::keys(state, run)).chain(files).collect()
    }

    pub(crate) fn keys(state: &State, run: &Run) -> Needed {
        Needed { key: state.table.key_run_key(&run.id), role: Role::Keys(run.clone()) }
    }

    pub(crate) fn rows(file: &Arc<DataFile>) -> Needed {
        Needed { key: file.key.clone(), role: Role::Rows(file.clone()) }
    }

    /// All that is computed from `file`, and so also its copy.
    pub(crate) fn summaries(file: &Arc<DataFile>) -> impl Iterator<Item = Needed> {
        let summaries = (0..summaries::checksums(file).count()).map(|index| Needed {
            key: file.summary_key(index),
            role: Role::Summary(file.clone(), index),
        });
        summaries.chain(SeriesCopy::of(file).map(|copy| Needed {
            key: SeriesCopy::key(&file.key),
            role: Role::Copy(file.clone(), copy),
        }))
    }

    /// Whether `state` names it too.
    pub(crate) fn is_in(&self, state: &State) -> bool {
        match &self.role {
            Role::Keys(run) => state.key_runs.contains(run),
            Role::Prepared(file) => {
                state.has_prepared_file(file.path()) || state.files.contains_key(file.path())
            }
            Role::Rows(file) | Role::Summary(file, _) | Role::Copy(file, _) => {
                state.files.contains_key(file.path())
            }
        }
    }

    pub(crate) fn is_summary(&self) -> bool {
        matches!(self.role, Role::Summary(..) | Role::Copy(..))
    }

    /// About how much memory reading it takes.
    pub(crate) fn size_bytes(&self) -> u64 {
        match &self.role {
            Role::Keys(run) => run.size_bytes(),
            Role::Rows(file) | Role::Prepared(file) => file.size_bytes,
            Role::Summary(file, _) => file.size_bytes / 8,
            Role::Copy(_, copy) => copy.size_bytes,
        }
    }

    /// Fails unless `bytes` are what was written.
    pub(crate) fn verify(&self, bytes: &Bytes) -> Result<()> {
        match &self.role {
            Role::Keys(run) => run.decode(&self.key, bytes).map(drop),
            Role::Rows(file) | Role::Prepared(file) => {
                Contents::check(file.clone(), bytes.clone()).map(drop)
            }
            Role::Summary(file, index) if summaries::matches(file, *index, bytes) => Ok(()),
            Role::Copy(_, copy) if copy.matches(bytes) => Ok(()),
            Role::Summary(..) | Role::Copy(..) => {
                Err(Error::damaged(&self.key, "its checksum is wrong"))
            }
        }
    }

    /// Reads it from `key` in `bucket`. The inner error says that it is missing or damaged there.
    pub(crate) async fn read(&self, bucket: &Bucket, key: &str) -> Result<Result<Bytes>> {
        Ok(match bucket.get(key).await? {
            Some(object) => self.verify(&object.bytes).map(|()| object.bytes),
            None => Err(Error::damaged(key, "it is missing")),
        })
    }
}
