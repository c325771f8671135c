//! A short form of the files of a very large table, for questions about all of its history.
//!
//! A [`Fold`] puts most of the old files in *groups*, and has a *stand-in* for each: an entry like that of a file, with the
//! size and the statistics of the whole group. No object lies behind a stand-in. It also has the entries of the old
//! files that are in no group. A snapshot that is folded by it therefore needs none of its old manifests.
//!
//! A fold is a hint, and may have been made of any version. It is applied only if the rows, the bytes and the hashes
//! of the paths of all that it leaves add up to those of the snapshot. Each file is then there exactly once, by itself
//! or in one group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Snapshot;
use crate::delta::actions::Add;
use crate::ledger::{Files, Totals};
use crate::{DataFile, Result, TableName};

/// Stands for the old files of a table. Paths are in the order in which files were written.
#[derive(Debug, Clone, Default)]
pub struct Fold {
    /// A file is old if its path is before this.
    recent_from: String,
    /// By key, the stand-in of each group and the totals of its files.
    groups: BTreeMap<String, (Arc<DataFile>, Totals)>,
    /// By path, the old files that are in no group.
    ungrouped: BTreeMap<String, Arc<DataFile>>,
    /// The paths of the files that are in a group although they are not old.
    grouped_recent: BTreeSet<String>,
}

/// A [`Fold`] as plain data.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredFold {
    recent_from: String,
    groups: Vec<(Add, Totals)>,
    ungrouped: Vec<Add>,
    grouped_recent: BTreeSet<String>,
}

impl StoredFold {
    /// The fold, unless one of its entries cannot be read.
    pub fn open(self, table: &TableName) -> Option<Fold> {
        let file = |add| DataFile::new(table, add).ok().map(Arc::new);
        let group = |(add, totals)| file(add).map(|it| (it.key.clone(), (it, totals)));
        let by_path = |add| file(add).map(|it| (it.path().to_owned(), it));
        Some(Fold {
            recent_from: self.recent_from,
            groups: self.groups.into_iter().map(group).collect::<Option<_>>()?,
            ungrouped: self.ungrouped.into_iter().map(by_path).collect::<Option<_>>()?,
            grouped_recent: self.grouped_recent,
        })
    }
}

impl Fold {
    /// It as plain data.
    pub fn stored(&self) -> StoredFold {
        StoredFold {
            recent_from: self.recent_from.clone(),
            groups: self.groups.values().map(|(file, totals)| (file.add(), *totals)).collect(),
            ungrouped: self.ungrouped.values().map(|file| file.add()).collect(),
            grouped_recent: self.grouped_recent.clone(),
        }
    }

    /// Whether the two have the same groups and entries.
    pub fn is_same_as(&self, other: &Fold) -> bool {
        let mut entries = self.ungrouped.values().zip(other.ungrouped.values());
        self.recent_from == other.recent_from
            && self.stand_ins().eq(other.stand_ins())
            && self.ungrouped.len() == other.ungrouped.len()
            && entries.all(|(ours, theirs)| ours.has_same_entry(theirs))
    }

    /// The keys of its stand-ins, in order.
    pub fn stand_ins(&self) -> impl Iterator<Item = &str> {
        self.groups.keys().map(String::as_str)
    }

    /// The keys of the old files that are in no group.
    pub fn ungrouped(&self) -> impl ExactSizeIterator<Item = &str> {
        self.ungrouped.values().map(|file| file.key.as_str())
    }

    /// Whether the file at `key` counts as old.
    pub fn is_old(&self, key: &str) -> bool {
        TableName::file_path(key) < self.recent_from.as_str()
    }

    /// Takes the entries of the ungrouped files from `snapshot`, and drops those of the files that it lacks.
    pub fn update_entries(&mut self, snapshot: &Snapshot) {
        self.ungrouped
            .retain(|_, file| snapshot.file(&file.key).map(|it| *file = it.clone()).is_some());
    }

    /// Has more files of `snapshot` count as old, if so many are recent that [readers](crate::ledger::old_manifests)
    /// who have the manifests of `recent_files` would soon lack some. The fold must apply to `snapshot`.
    pub fn age(&mut self, snapshot: &Snapshot, recent_files: usize) {
        if snapshot.files().len() <= recent_files {
            return;
        }
        let recent = snapshot.files_among(|all| self.recent_among(all));
        let recent = Vec::from_iter(recent.filter(|file| !self.is_old(&file.key)));
        if recent.len() <= recent_files / 8 * 7 {
            return;
        }
        let (old, staying) = recent.split_at(recent.len() - (recent_files / 4 * 3).max(1));
        self.recent_from = staying[0].path().to_owned();
        for &file in old {
            if !self.grouped_recent.remove(file.path()) {
                self.ungrouped.insert(file.path().to_owned(), file.clone());
            }
        }
    }

    fn recent_among<'a>(&self, mut all: Vec<&'a crate::Manifest>) -> Vec<&'a crate::Manifest> {
        all.retain(|manifest| manifest.last_path() >= self.recent_from.as_str());
        all
    }

    /// Makes a group of `files` of `snapshot`, which are in none yet, and returns the key of its stand-in. No other
    /// set of files may ever have this `name`.
    pub fn group(&mut self, snapshot: &Snapshot, name: &str, files: &[&DataFile]) -> String {
        let stand_in = DataFile::standing_for(snapshot.name(), snapshot.definition(), name, files);
        let totals = files.iter().map(|it| Totals::of(it)).fold(Totals::default(), Totals::plus);
        for file in files {
            match self.is_old(&file.key) {
                true => drop(self.ungrouped.remove(file.path())),
                false => drop(self.grouped_recent.insert(file.path().to_owned())),
            }
        }
        let key = stand_in.key.clone();
        self.groups.insert(key.clone(), (Arc::new(stand_in), totals));
        key
    }

    /// Puts the files with these `keys` in place of their `stand_in`. Their manifests are [fetched](Snapshot::fetch_files) first.
    pub fn ungroup<'a>(
        &mut self,
        snapshot: &Snapshot,
        stand_in: &str,
        keys: impl Iterator<Item = &'a str>,
    ) {
        self.groups.remove(stand_in);
        for file in keys.filter_map(|key| snapshot.file(key)) {
            if !self.grouped_recent.remove(file.path()) {
                self.ungrouped.insert(file.path().to_owned(), file.clone());
            }
        }
    }
}

impl Snapshot {
    /// This version with stand-ins in place of the groups of `fold`, if that applies to it. It is only to be read.
    pub async fn folded(&self, fold: &Fold) -> Result<Option<Snapshot>> {
        self.fetch_among(|all| fold.recent_among(all)).await?;
        let mut files = self.state.files.starting_at(&fold.recent_from);
        fold.grouped_recent.iter().for_each(|path| drop(files.remove(path)));
        fold.ungrouped.values().for_each(|file| drop(files.insert(file.clone())));
        let totals = fold.groups.values().map(|it| it.1).fold(files.totals(), Totals::plus);
        Ok((totals == self.state.files.totals()).then(|| self.with_stand_ins_among(files, fold)))
    }

    /// This version and the stand-ins of `fold` as well, for looking entries up by their keys.
    #[must_use]
    pub fn with_stand_ins(&self, fold: &Fold) -> Snapshot {
        self.with_stand_ins_among(self.state.files.clone(), fold)
    }

    fn with_stand_ins_among(&self, mut files: Files, fold: &Fold) -> Snapshot {
        fold.groups.values().for_each(|(stand_in, _)| drop(files.insert(stand_in.clone())));
        self.with_files(files)
    }
}
