//! Applying versions to a state that is no longer what nodes had, as if their requests were being decided anew.
//!
//! Appends always succeed. A rewrite succeeds only if all of its inputs are live, which is the ledger's own
//! conflict rule. So if a lost version had compacted A and B into C, and a later one rewrites C into
//! D, the table keeps A and B and never gets D. No row can be in it twice.
//!
//! A version that accounts for every file of the table makes up for all that was lost before it. That is one
//! that creates or drops the table, changes its columns, or restores it.
//!
//! The lost versions may also have redefined the table. The next definition shows whether they did, and so
//! whether the files from before the [`Gap`] have other columns, or are of another table.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::effect::{Kind, Rewrite, RowChange, definition_in, gives_a_new_id, is_bookkeeping};
use super::replay::{Aids, Replay};
use crate::ledger::{Change, Entry};
use crate::name::leading_version;
use crate::{DataFile, Definition, Version};

/// The stretch from a lost version to the next that is known to define the table.
#[derive(Debug)]
pub(crate) struct Gap {
    pub(crate) since: Version,
    /// The paths of the files that its readable versions added.
    pub(crate) added: BTreeSet<String>,
}

impl Replay {
    pub(super) fn apply_anew(&mut self, entry: &Entry, rewrites: &[Rewrite], aids: &Aids) {
        let kind = Kind::of(entry);
        if let Some(definition) = definition_in(entry) {
            // The files of the gap were not written for columns that only this version gives the table.
            self.gap.iter_mut().filter(|_| gives_a_new_id(entry)).for_each(|gap| gap.added.clear());
            let has_files = !rewrites.is_empty();
            self.define(definition.clone(), has_files);
        }
        for change in entry.changes.iter().filter(|it| is_bookkeeping(it)) {
            // Write queues and keys may have moved in the lost versions, so a refusal means nothing.
            self.state.apply(change.clone()).ok();
        }
        match kind {
            Kind::Append | Kind::Expiry | Kind::Deletion | Kind::Update => {
                for rewrite in rewrites {
                    let is_admitted = rewrite.inputs.is_empty()
                        || rewrite.outputs.is_empty()
                        || self.has_inputs_of(rewrite) && !aids.rules_out(rewrite);
                    self.decide(rewrite, is_admitted);
                }
            }
            Kind::ColumnChange | Kind::Replacement => {
                self.begin_afresh(entry.version, &BTreeSet::new(), rewrites)
            }
            Kind::Restore => {
                let kept = entry.kept.clone().or(gives_a_new_id(entry).then(BTreeSet::new));
                match kept.filter(|it| it.iter().all(|path| !aids.unwanted.contains(&**path))) {
                    Some(kept) => self.begin_afresh(entry.version, &kept, rewrites),
                    None => rewrites.iter().for_each(|it| self.restore_over_live_files(it)),
                }
            }
        }
    }

    fn is_live(&self, path: &str) -> bool {
        self.state.files.contains_key(path)
            || self.vouched_for.contains(path)
            || self.lacks_only_its_base && !self.never_added.contains_key(path)
    }

    fn has_inputs_of(&self, rewrite: &Rewrite) -> bool {
        rewrite.inputs.iter().all(|path| self.is_live(path))
    }

    fn decide(&mut self, rewrite: &Rewrite, is_admitted: bool) {
        let mut left_out = RowChange::of(rewrite);
        // The rows of an input that is not live may still be in the table, in files that it was to replace.
        left_out.inputs.retain(|path| !is_admitted || !self.is_live(path));
        if is_admitted {
            self.deleted_unseen.extend(left_out.inputs.iter().cloned());
            self.carry_out(rewrite);
        } else {
            let inputs = Arc::<[String]>::from(left_out.inputs.clone());
            for &add in &rewrite.outputs {
                self.note_columns_of(&add.path);
                self.made_from.insert(add.path.clone(), inputs.clone());
                self.never_added.insert(add.path.clone(), add.clone());
            }
        }
        if rewrite.changes_rows && !(is_admitted && left_out.inputs.is_empty()) {
            if left_out.has_new_rows {
                self.undone_writes.insert(rewrite.version);
            } else if left_out.is_delete {
                self.undone_deletes.insert(rewrite.version);
            }
            self.left_out.push(left_out);
        }
    }

    fn carry_out(&mut self, rewrite: &Rewrite) {
        for &path in &rewrite.inputs {
            self.state.files.remove(path);
            self.vouched_for.remove(path);
        }
        for &add in &rewrite.outputs {
            self.state.apply(Change::AddFile(add.clone())).ok();
        }
        self.track(rewrite);
    }

    /// Leaves the table just the `kept` files and the outputs of `rewrites`.
    fn begin_afresh(&mut self, version: Version, kept: &BTreeSet<String>, rewrites: &[Rewrite]) {
        self.take_files(|path| !kept.contains(path));
        self.forget_what_was_left_out();
        for path in kept {
            if let Some(add) = self.never_added.remove(path)
                && let Ok(file) = DataFile::new(&self.state.table, add).map(Arc::new)
            {
                self.state.files.insert(file.clone());
                self.name(file, Arc::default(), None);
            } else if !self.state.files.contains_key(path) {
                self.vouched_for.insert(path.clone());
            }
            self.note_columns_of(path);
        }
        self.deleted_unseen.extend(std::mem::take(&mut self.never_added).into_keys());
        for rewrite in rewrites {
            self.deleted_unseen.extend(rewrite.inputs.iter().map(|&path| path.to_owned()));
            self.carry_out(rewrite);
        }
        self.whole_since = version;
    }

    /// A `RESTORE` that does not say which files it kept, as those of earlier releases do not, or that kept one
    /// which is damaged. Each copy takes the place of its original, and of whatever has been made from that.
    fn restore_over_live_files(&mut self, restore: &Rewrite) {
        let is_admitted = self.has_inputs_of(restore) && self.left_out.is_empty();
        self.decide(restore, is_admitted);
        if !is_admitted {
            self.doubts_figures = true;
            return;
        }
        let copies = restore.outputs.iter().filter_map(|add| self.named.get(add.path.as_str()));
        let mut replaced = BTreeSet::from_iter(copies.filter_map(|it| it.original.clone()));
        // A file's name sorts after those of its inputs.
        for (path, named) in &self.named {
            if named.inputs.iter().any(|input| replaced.contains(input)) {
                replaced.insert(path.to_string());
            }
        }
        self.take_files(|path| replaced.contains(path));
    }

    fn take_files(&mut self, is_taken: impl Fn(&str) -> bool) -> Vec<Arc<DataFile>> {
        let paths = self.state.files.keys().filter(|path| is_taken(path)).map(str::to_owned);
        Vec::from_iter(paths).iter().filter_map(|path| self.state.files.remove(path)).collect()
    }

    /// Takes out, and returns, the files from before the gap, in which the table was made anew.
    pub(crate) fn let_go_of_earlier_files(&mut self) -> Vec<Arc<DataFile>> {
        let added = self.gap.as_ref().map(|gap| gap.added.clone()).unwrap_or_default();
        let earlier = self.take_files(|path| !added.contains(path));
        self.vouched_for.clear();
        self.is_anew = true;
        self.let_go.extend(earlier.iter().map(|file| file.path().to_owned()));
        earlier
    }

    /// Gives the table the definition that it is known to have by now, which ends any gap. `has_files` says
    /// that it comes with a version that adds or removes some.
    pub(crate) fn define(&mut self, definition: Option<Arc<Definition>>, has_files: bool) {
        let mut before = self.state.definition.clone();
        if let Some((old, new)) = before.as_ref().zip(definition.as_ref())
            && old.first_id() != new.first_id()
        {
            self.let_go_of_earlier_files();
            before = None;
        }
        self.state.apply(Change::Define(definition.clone())).ok();
        self.columns.learn(&definition);
        let Some((gap, after)) = self.gap.take().zip(definition) else { return };
        gap.added.iter().for_each(|path| self.columns.note(path));

        // Each step of an expiry has a version to itself, and only its last in each ledger has files.
        let (was, is) = (before.map_or(0, |it| it.last_expiry()), after.last_expiry());
        let is_this_versions = has_files
            && match after.materialized() {
                Some(_) => is == was + 1,
                None => self.lost.last() == Some(&(gap.since..=gap.since)),
            };
        self.doubts_figures |= was != is && !is_this_versions;
    }

    /// Whether the file at `path` is of a readable rewrite that has been left out.
    pub(crate) fn has_left_out(&self, path: &str) -> bool {
        self.never_added.contains_key(path)
    }

    /// The paths of the files from which the changes that were left out may have removed rows, not counting lost merges.
    pub(crate) fn reach_of_left_out(&self) -> BTreeSet<String> {
        let mut open = Vec::from_iter(self.left_out.iter().flat_map(|it| &it.inputs));
        let mut reach = BTreeSet::new();
        while let Some(path) = open.pop() {
            if reach.insert(path.clone()) {
                open.extend(self.made_from.get(path).into_iter().flat_map(|it| it.iter()));
            }
        }
        reach
    }

    /// Whether one of the files at `keys` may have rows that a readable version expired in another file.
    pub(crate) fn may_have_expired<'a>(&self, mut keys: impl Iterator<Item = &'a str>) -> bool {
        let expiries = self.left_out.iter().filter(|it| it.kind == Some(Kind::Expiry));
        let latest = expiries.flat_map(|it| &it.inputs).filter_map(|it| leading_version(it)).max();
        keys.any(|key| leading_version(key) <= latest)
    }
}
