//! Open packs for another version of the table than they were made for.
//!
//! The newest files are merged every few seconds, so a pack of those would hardly ever hold. But a pack stands for rows, and
//! a merge [shows](DataFile::heirs_of) that its outputs have the rows of its inputs. A pack that has all the inputs therefore
//! goes on with the outputs in their place.

use std::collections::{BTreeMap, BTreeSet};

use apiary_table::{DataFile, Snapshot};

use super::open::OpenPacks;
use super::stored::{Name, Stored};
use super::{Manifest, PackKind};

impl<M: Manifest> OpenPacks<M> {
    fn files(&self) -> impl Iterator<Item = &str> {
        self.records.iter().flat_map(|(_, names)| names).filter_map(Name::file)
    }

    /// The newest files of `snapshot` that are in no pack, here or in `index`.
    fn loose_files<'a>(&self, snapshot: &'a Snapshot, index: &Stored<M>) -> Vec<&'a DataFile> {
        let named = BTreeSet::from_iter(self.files());
        let is_loose = |it: &&DataFile| !named.contains(&*it.key) && !index.has_file(&it.key);
        snapshot.newest_files().map(|it| &**it).filter(is_loose).collect()
    }

    /// These, which are on top of `index`, after the merges of their files in `snapshot`. A pack that has only some of the
    /// merged files is left out. `None` if there were no such merges, or if a file has gone in any other way.
    pub(super) fn after_merges(&self, snapshot: &Snapshot, index: &Stored<M>) -> Option<Self> {
        let gone = Vec::from_iter(self.files().filter(|key| snapshot.plainly_lacks(key)));
        let loose = (!gone.is_empty()).then(|| self.loose_files(snapshot, index))?;
        let heirs = DataFile::heirs_of(&gone, loose.into_iter(), snapshot.definition())?;

        let is_gone = |name: &Name| name.file().is_some_and(|key| gone.contains(&key));
        let (mut left_out, mut records) = (BTreeMap::new(), Vec::new());
        for (pack, names) in &self.records {
            let names = names.iter().flat_map(|name| match name {
                Name::Stem(stem) if let Some(members) = left_out.remove(stem) => members,
                _ => vec![name.clone()],
            });
            let mut names = Vec::from_iter(names);
            match names.iter().filter(|it| is_gone(it)).count() {
                0 => {}
                all if all == gone.len() => {
                    names.retain(|it| !is_gone(it));
                    names.extend(heirs.iter().map(|it| Name::File(it.key.clone())));
                }
                _ => {
                    left_out.insert(&pack.stem, names);
                    continue;
                }
            }
            records.push((pack.clone(), names));
        }
        Some(OpenPacks { records, ..self.clone() })
    }

    /// If these are newer than `snapshot`, packs that claim to stand for its files. **They do not.** They only lead a plan
    /// that reads ahead to the objects which the plan for a later version will read.
    pub(super) fn guessed_for(&self, snapshot: &Snapshot, index: &Stored<M>) -> Option<Self> {
        let is_known = |key: &str| !snapshot.plainly_lacks(key);
        let mut open = (snapshot.version().0 < self.version).then(|| self.clone())?;
        for (_, names) in &mut open.records {
            names.retain(|name| name.file().is_none_or(is_known));
        }
        let is_cumulative = |kind| matches!(kind, PackKind::Cumulative(_));
        let (_, outermost) = open.records.iter_mut().rfind(|it| is_cumulative(it.0.kind))?;
        // Most of those have since been merged into files that it has.
        let loose = self.loose_files(snapshot, index);
        outermost.extend(loose.iter().map(|it| Name::File(it.key.clone())));
        Some(open)
    }
}
