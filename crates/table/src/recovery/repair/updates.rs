//! Choosing between the old and the new values of rows that lost versions updated.
//!
//! A [stray](super::strays) with new values has a [mark](Replacing), which names the files that had the old ones.
//! If the table may have any of those rows, or is going to, the update is *refused*. It is then undone as a whole:
//! the named files count as they were, and whatever was made from them or from the new values is *barred* from the
//! table. That may refuse other updates in turn. Those that remain outdate the files that they name.
//!
//! A readable rewrite that the replay has left out is refused too, so that a later repair can still apply it.

use std::collections::{BTreeMap, BTreeSet};

use super::files::Inspector;
use super::given_up::path_hash;
use super::search::Search;
use super::strays::{Stray, describe, is_restored, may_have_been_appended, narrowed_copies};
use super::{LostFile, Overlap};
use crate::data_file::Replacing;
use crate::ledger::State;
use crate::name::leading_version;
use crate::recovery::check::log::Log;
use crate::recovery::check::replay::Replay;
use crate::{DataFile, Result, TableName};

/// The strays that must stay out of the table, each by its index.
#[derive(Default)]
pub(super) struct Barred {
    /// By the hash of its path, each file in the bucket, with its index if it is a stray.
    files: BTreeMap<u64, Option<usize>>,
    barred: BTreeSet<usize>,
    /// The strays that refused updates have written or named.
    undone: BTreeSet<usize>,
    /// Whether a lost version is known to have made the table anew.
    is_anew: bool,
}

/// Takes the mark off each stray that follows a `DELETE` of rows of other times, since it corrects none of those.
pub(super) fn unmark_unrelated(strays: &mut [Stray], state: &State) {
    let live = state.files.values().map(|it| LostFile::of(it, state.definition.as_deref()));
    let files = live.chain(strays.iter().map(|it| it.description.clone()));
    let files = BTreeMap::from_iter(files.map(|it| (path_hash(TableName::file_path(&it.key)), it)));
    for Stray { mark, description, .. } in strays {
        let is_apart = |path| files.get(&path).is_some_and(|it| !it.may_overlap(description));
        mark.take_if(|it| {
            matches!(it, Replacing::Inserted { .. })
                && it.paths().iter().all(|path| is_apart(*path))
        });
    }
}

/// `sought` has looked in the files of `state`, and in no others.
pub(super) async fn barred(
    inspector: &Inspector,
    log: &Log,
    state: &State,
    replay: Option<&Replay>,
    strays: &[Stray],
    sought: &Search,
) -> Result<Barred> {
    let Some(table) = &state.definition else { return Ok(Barred::default()) };
    let hash = |key: &String| TableName::file_path_of(key).map(|path| path_hash(&path));
    let listed = log.files.iter().map(|line| (&line.key, None));
    let unnamed = strays.iter().enumerate().map(|(index, it)| (&it.description.key, Some(index)));
    let files = listed.chain(unnamed).filter_map(|(key, index)| Some((hash(key)?, index)));
    let is_anew = replay.is_some_and(|it| it.is_anew);
    let mut all = Barred { files: files.collect(), is_anew, ..Barred::default() };

    // Without the list of files, one that is not in the bucket was most likely replaced and collected long ago.
    let has_base = replay.is_some_and(|it| !it.has_lost_its_base(log));
    let oldest_live = state.files.keys().filter_map(leading_version);
    let oldest_live = oldest_live.chain(replay.and_then(|it| it.oldest_converted)).min();
    let readable = strays.iter().filter(|it| it.file.is_some());
    let oldest_stray = readable.filter_map(Stray::base_version).min().filter(|_| has_base);
    let mut copies = narrowed_copies(strays, &table.schema);
    // One that a `RESTORE` wrote for earlier columns may have been converted since.
    for (index, stray) in strays.iter().enumerate().filter(|it| it.1.file.is_none()) {
        if let Some(replay) = replay.filter(|it| it.columns.have_changed())
            && let Some(file) = describe(log, &replay.columns, stray.path()).await?
            && is_restored(&file, replay)
        {
            copies.insert(index);
        }
    }
    let is_refused = |all: &Barred, index: usize| {
        let stray = &strays[index];
        if replay.is_some_and(|it| has_base && it.has_left_out(stray.path())) {
            return true;
        }
        let is_unwanted = replay.zip(stray.file.as_ref()).is_some_and(|(replay, file)| {
            // One that is old enough is then a copy of rows that the table has in another form.
            let is_old_enough = stray.base_version() <= replay.last_unknown_adder();
            (is_old_enough || stray.mark.is_some()) && !may_have_been_appended(file, replay)
        });
        if is_unwanted || copies.contains(&index) {
            return true;
        }
        let Some(paths) = stray.mark.as_ref().map(Replacing::paths) else { return false };
        // Rows that cannot be compared may be those of any older file.
        let follows_live = oldest_live.is_some() && oldest_live <= stray.base_version();
        let follows_any = follows_live
            || !is_anew && oldest_stray.is_some() && oldest_stray < stray.base_version();
        let has_old_rows = |path| match all.files.get(path) {
            Some(&Some(old)) if strays[old].file.is_some() => {
                all.barred.contains(&old)
                    || all.undone.contains(&old)
                    || (has_base || follows_live) && sought.overlap(old) != Overlap::None
            }
            Some(Some(_)) => follows_any,
            Some(None) => follows_live || !is_anew,
            None => has_base && follows_any,
        };
        all.has(index) || paths.is_empty() && follows_any || paths.iter().any(has_old_rows)
    };

    // Nothing can be compared with the new rows of a readable update if their file is gone.
    let left_out = replay.iter().filter(|_| has_base).flat_map(|it| &it.left_out);
    for add in left_out.filter(|it| it.has_new_rows).flat_map(|it| &it.outputs) {
        let stray = all.files.get(&path_hash(&add.path)).copied().flatten();
        if stray.is_none_or(|it| strays[it].file.is_none()) {
            let gone = LostFile::of(&DataFile::new(&state.table, add.clone())?, Some(table));
            all.barred.extend((0..strays.len()).filter(|&it| {
                strays[it].base_version() > leading_version(&gone.key)
                    && strays[it].description.may_overlap(&gone)
            }));
        }
    }

    let mut open = Vec::from_iter(0..strays.len());
    loop {
        let refused = Vec::from_iter(open.extract_if(.., |it| is_refused(&all, *it)));
        if refused.is_empty() {
            return Ok(all);
        }
        for update in refused {
            all.barred.insert(update);
            for source in Vec::from_iter(all.named_by(&strays[update]).chain([update])) {
                if !all.undone.insert(source) {
                    continue;
                }
                let rows = strays[source].contents(inspector, log, table, replay).await?;
                let Some(rows) = rows else { continue };
                let sharers = sought.sharers(rows, &table.schema)?;
                let is_newer =
                    |&it: &usize| strays[it].base_version() > strays[source].base_version();
                all.barred.extend(sharers.into_iter().filter(is_newer));
            }
        }
    }
}

impl Barred {
    pub(super) fn has(&self, stray: usize) -> bool {
        self.barred.contains(&stray)
    }

    /// The strays of whose rows those that are not barred have new values.
    pub(super) fn replaced_by_the_others(&self, strays: &[Stray]) -> BTreeSet<usize> {
        let others = || (0..strays.len()).filter(|&it| !self.has(it)).map(|it| &strays[it]);
        let replaces_all = |it: &&Stray| it.mark.as_ref().is_some_and(|it| it.paths().is_empty());
        let anew_in = others().filter(replaces_all).filter_map(Stray::base_version).max();
        let earlier =
            (0..strays.len()).filter(|&it| self.is_anew && strays[it].base_version() < anew_in);
        others().flat_map(|it| self.named_by(it)).chain(earlier).collect()
    }

    fn named_by(&self, stray: &Stray) -> impl Iterator<Item = usize> {
        stray.mark.iter().flat_map(Replacing::paths).filter_map(|path| *self.files.get(path)?)
    }
}
