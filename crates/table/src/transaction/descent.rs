//! Following the rows of some files through the versions that have replaced those files.
//!
//! A row stays the same row in two ways only: compaction moves it, or it is kept in the copy that another
//! writer makes of its file. Whatever else a version adds is new, however equal its values are.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::ledger::{Change, Entry, Ledger, MOST_READ_AHEAD, State};
use crate::{DataFile, Error, Result, TableName, Version};

/// What has become of the rows of some files.
pub(super) struct Descent {
    /// By path, the files that may have them now, each after the first file of which it is a copy, or itself.
    heirs: BTreeMap<String, (Arc<DataFile>, Arc<DataFile>)>,
    /// Earlier heirs that have lost rows, each with the last copy of it, if any row was left.
    cut: Vec<Cut>,
}

/// A file, and what is left of it.
pub(super) type Cut = (Arc<DataFile>, Option<Arc<DataFile>>);

impl Descent {
    /// Follows `files`, which were live before the version `next`, as far as `latest`.
    pub(super) async fn trace(
        ledger: &Ledger,
        files: Vec<Arc<DataFile>>,
        mut next: Version,
        latest: &State,
    ) -> Result<Descent> {
        let mut descent = Descent { heirs: BTreeMap::new(), cut: Vec::new() };
        files.into_iter().for_each(|file| descent.add_heir(file.clone(), file));
        while !descent.heirs.keys().all(|path| latest.files.contains_key(path.as_str())) {
            let count = MOST_READ_AHEAD.min(latest.next.0.saturating_sub(next.0));
            let entries = ledger.read(next, count).await?;
            // A repair has begun the ledger anew, or it was trimmed before the transaction's pin arrived.
            if entries.is_empty() {
                return Err(Error::RowsChanged(ledger.table.clone()));
            }
            for entry in entries {
                descent.follow(&ledger.table, &entry)?;
                next = next.next();
            }
        }
        Ok(descent)
    }

    /// The live files that have whichever of the rows are left, among others.
    pub(super) fn heirs(&self) -> Vec<Arc<DataFile>> {
        self.heirs.values().map(|(_, file)| file.clone()).collect()
    }

    /// The files from which others have taken rows, which may have been among ours.
    pub(super) fn cuts(&self) -> Vec<Cut> {
        self.cut.iter().cloned().chain(self.heirs.values().filter_map(cut_of)).collect()
    }

    fn add_heir(&mut self, first: Arc<DataFile>, file: Arc<DataFile>) {
        self.heirs.insert(file.path().to_owned(), (first, file));
    }

    fn follow(&mut self, table: &TableName, entry: &Entry) -> Result<()> {
        // Each rewrite of a version lists the files that it removes, and then those that it adds.
        let is_one_rewrite = |a: &Change, b: &Change| {
            !matches!((a, b), (Change::AddFile(_), Change::RemoveFile { .. }))
        };
        for rewrite in entry.changes.chunk_by(is_one_rewrite) {
            let (mut is_merged, mut changed) = (false, BTreeMap::new());
            for change in rewrite {
                match change {
                    Change::RemoveFile { path, data_change, .. } => match self.heirs.remove(path) {
                        Some((first, _)) if *data_change => drop(changed.insert(&**path, first)),
                        Some(heir) => {
                            self.cut.extend(cut_of(&heir));
                            is_merged = true;
                        }
                        None => {}
                    },
                    Change::AddFile(add) if is_merged || !changed.is_empty() => {
                        let file = Arc::new(DataFile::new(table, add.clone())?);
                        if is_merged && !add.data_change {
                            self.add_heir(file.clone(), file);
                        } else if let Some(first) = file.copy_of().and_then(|it| changed.remove(it))
                        {
                            self.add_heir(first, file);
                        }
                    }
                    _ => {}
                }
            }
            self.cut.extend(changed.into_values().map(|first| (first, None)));
        }
        Ok(())
    }
}

fn cut_of((first, file): &(Arc<DataFile>, Arc<DataFile>)) -> Option<Cut> {
    (first.key != file.key).then(|| (first.clone(), Some(file.clone())))
}
