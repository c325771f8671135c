//! The record of what repairs have given up, in case it comes back.
//!
//! A store can say for a while that objects are missing, as MinIO does with drives away. So a repair that loses
//! versions or files writes down which, and the table's state names that record. The collector then leaves alone
//! whatever the repair did not see, a check reports it once it is back, and a later repair
//! [takes it back](super::take_back).

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use apiary_bucket::{Bucket, Listed, checksum};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::duplicates::Superseded;
use crate::delta::actions::Add;
use crate::ledger::{Entry, Ledger, State};
use crate::name::leading_version;
use crate::recovery::bulk::map_within_memory;
use crate::recovery::check::effect::{RowChange, compactions_in, definition_in};
use crate::recovery::check::log::Log;
use crate::recovery::columns::Columns;
use crate::{Contents, DataFile, Definition, Error, Result, TableName, Version};

/// Names a record. Each is written once, before the state that names it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordId {
    /// Where the repair that wrote it began the ledger anew.
    pub(crate) version: Version,
    pub(crate) nonce: u64,
}

/// What one repair gave up, and has not been taken back.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Loss {
    /// Where that repair began the ledger anew.
    pub(super) repaired_in: Version,
    /// The store's time when it began.
    pub(super) began_at_ms: i64,
    /// The versions that it knew to be lost.
    pub(super) versions: Vec<RangeInclusive<Version>>,
    /// Where the ledger seemed to end. Later versions may have been missing too, without a trace.
    pub(super) end: Version,
    /// The versions that have been taken back since.
    pub(super) taken_back: BTreeSet<Version>,
    /// The files whose rows the table lacks.
    pub(super) files: Vec<Add>,
    /// What readable versions did to rows that the table lacked, and was therefore left out.
    pub(super) left_out: Vec<RowChange>,
    /// The expiries that are back and were not applied. A later `RESTORE` may add their rows again.
    #[serde(default)]
    pub(super) unexpired: Vec<RowChange>,
    /// The missing files without which some of that cannot be applied.
    #[serde(default)]
    pub(super) outputs: Vec<Add>,
    /// The paths of the missing files that it replaced, whose rows are to be taken out of the table.
    #[serde(default)]
    pub(super) inputs: BTreeSet<String>,
    /// A hash of the path of each file that is accounted for.
    pub(super) seen: BTreeSet<u64>,
    /// Whether files were adopted, so that the table may have some of the lost rows after all.
    pub(super) has_adopted: bool,
    /// A hash of the path of each, and of those that it is known to be merged from. Earlier releases did not record them.
    #[serde(default)]
    pub(super) adopted: BTreeSet<u64>,
    /// The greatest base version of an adopted file.
    #[serde(default)]
    pub(super) adopted_up_to: Version,
    /// The inputs and outputs of the compactions that are back, by hash, if files were adopted. Oldest first.
    #[serde(default)]
    pub(super) merges: Vec<(Version, Vec<u64>, Vec<u64>)>,
    /// The paths of the missing files that lost versions added and a `RESTORE` kept.
    #[serde(default)]
    pub(super) vouched_for: BTreeSet<String>,
    /// A hash of the path of each file whose rows were adopted with later values.
    #[serde(default)]
    pub(super) outdated: BTreeSet<u64>,
    /// The files that are back and do not fit the table. They may once other versions are back too.
    #[serde(default)]
    pub(super) unfit: Vec<Add>,
    /// Whether the repair knew that one of them had made the table anew.
    #[serde(default)]
    pub(super) is_anew: bool,
    /// If so, the paths of its files from before the last lost version, which may be from before that.
    #[serde(default)]
    pub(super) in_between: BTreeSet<String>,
    /// The version with the change of columns that it had inferred, once that is back.
    #[serde(default)]
    pub(super) converted_in: Version,
    /// The last version that is back and made the table anew. All before it are of another table.
    #[serde(default)]
    pub(super) anew_in: Version,
    /// If the list of files was lost too, the last version that may have added a file that nothing names.
    pub(super) unnamed_up_to: Option<Version>,
    /// What its files were written for. Earlier releases did not record that.
    #[serde(default)]
    pub(super) columns: Columns,
    /// A hash of the path of each file that left the table because a lost version had removed it.
    #[serde(default)]
    pub(super) let_go: BTreeSet<u64>,
    /// The table before this loss put figures in doubt, as long as nothing else has.
    #[serde(default)]
    pub(super) undoubted: Option<Arc<Definition>>,
    /// The first lost version that no known definition of the table came after.
    #[serde(default)]
    pub(super) undefined_since: Option<Version>,
    /// The definition that has stood in for any of those versions'.
    #[serde(default)]
    pub(super) stand_in: Option<Arc<Definition>>,
    /// The rows that have given way to later ones with their keys, in that repair or since.
    #[serde(default)]
    pub(super) superseded: Superseded,
}

/// What has come back of one [`Loss`].
#[derive(Debug, Default)]
pub(crate) struct Returned {
    pub(super) versions: Vec<Entry>,
    pub(super) files: Vec<Add>,
    pub(super) outputs: Vec<Add>,
    pub(super) unnamed: Vec<Listed>,
    /// The keys of those of its [`Loss::inputs`].
    inputs: Vec<String>,
}

impl Returned {
    pub(crate) fn has_a_definition(&self) -> bool {
        self.versions.iter().any(|entry| definition_in(entry).is_some_and(Option::is_some))
    }

    pub(crate) fn keys(&self, table: &TableName) -> impl Iterator<Item = String> {
        let versions = self.versions.iter().map(|entry| table.version_key(entry.version));
        let files = self.files.iter().chain(&self.outputs).map(|file| table.file_key(&file.path));
        let others = self.unnamed.iter().map(|line| &line.key).chain(&self.inputs);
        versions.chain(files).chain(others.cloned())
    }
}

pub(crate) fn path_hash(path: &str) -> u64 {
    XxHash64::oneshot(0, path.as_bytes())
}

/// The losses that `state` has a record of. It is damage if that record cannot be read.
pub(crate) async fn read(bucket: &Bucket, state: &State) -> Result<Vec<Loss>> {
    let Some(key) = state.given_up.map(|id| state.table.given_up_key(id)) else {
        return Ok(Vec::new());
    };
    let object = bucket.get(&key).await?.ok_or_else(|| Error::damaged(&key, "it is missing"))?;
    Ok(checksum::decode(&key, &object.bytes)?)
}

/// Takes out of `keys`, which the collector is about to delete, whatever a later repair may want.
pub(crate) async fn spare(bucket: &Bucket, state: &State, keys: &mut Vec<String>) -> Result<()> {
    let is_from_before = |key: &String| leading_version(key) < state.given_up.map(|id| id.version);
    if !keys.iter().any(is_from_before) {
        return Ok(());
    }
    match read(bucket, state).await {
        Ok(losses) => keys.retain(|key| !losses.iter().any(|loss| loss.awaits(&state.table, key))),
        Err(error) if error.is_damage() => keys.retain(|key| !is_from_before(key)),
        Err(error) => return Err(error),
    }
    Ok(())
}

impl Loss {
    /// The versions that it has lost, and those that may have been missing after the ledger's end.
    pub(crate) fn versions_in_doubt(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        let lost = self.versions.iter().map(|it| it.start().0..=it.end().0);
        lost.chain([self.end.0 + 1..=self.repaired_in.0.saturating_sub(1)])
    }

    /// Whether the version, data file or summary at `key` may be needed to take something back.
    pub(super) fn awaits(&self, table: &TableName, key: &str) -> bool {
        let Some(version) = leading_version(key).filter(|&it| it < self.repaired_in) else {
            return false;
        };
        if key.starts_with(&table.log_prefix()) {
            return *key == table.version_key(version) && self.awaits_version(version);
        }
        TableName::file_path_of(key).is_some_and(|path| {
            // The inputs of a DELETE have the deleted rows, and are not kept.
            let needs_it = |change: &RowChange| {
                change.outputs.iter().any(|it| it.path == path)
                    || change.has_new_rows && change.inputs.contains(&path)
            };
            !self.seen.contains(&path_hash(&path))
                || self.files.iter().any(|it| it.path == path)
                || self.inputs.contains(&path)
                || self.left_out.iter().any(needs_it)
        })
    }

    pub(super) fn has_adopted_file(&self, path: &str) -> bool {
        self.adopted.contains(&path_hash(path))
    }

    /// Learns of the compactions in `entries`. The table has had the rows of whatever an adopted file was merged from.
    pub(super) fn follow_merges(&mut self, entries: &[Entry]) {
        let hashes = |paths: Vec<&str>| Vec::from_iter(paths.into_iter().map(path_hash));
        for entry in entries.iter().filter(|_| self.has_adopted) {
            let merges = compactions_in(entry).into_iter();
            self.merges.extend(merges.map(|it| (entry.version, hashes(it.0), hashes(it.1))));
        }
        self.merges.sort();
        for (_, inputs, outputs) in self.merges.iter().rev() {
            if !outputs.is_empty() && outputs.iter().all(|it| self.adopted.contains(it)) {
                self.adopted.extend(inputs);
            }
        }
    }

    fn awaits_version(&self, version: Version) -> bool {
        (version >= self.end || self.knew_of(version)) && !self.taken_back.contains(&version)
    }

    fn knew_of(&self, version: Version) -> bool {
        self.versions.iter().any(|lost| lost.contains(&version))
    }

    /// Whether a version before `version` is known to be lost, and is not among those that have `returned`.
    pub(super) fn lacks_any_before(&self, version: Version, returned: &Returned) -> bool {
        self.lacks_any_in(0..version.0, returned)
    }

    fn lacks_any_in(&self, range: Range<u64>, returned: &Returned) -> bool {
        let is_back = |it: Version| {
            self.taken_back.contains(&it)
                || returned.versions.iter().any(|entry| entry.version == it)
        };
        let within = |lost: &RangeInclusive<Version>| {
            range.start.max(lost.start().0)..range.end.min(lost.end().0 + 1)
        };
        !self.versions.iter().flat_map(within).map(Version).all(is_back)
    }

    /// Whether `version` may be of an earlier table, for all that those which have `returned` show. Nor do they show
    /// of which table an adopted file is.
    pub(super) fn may_be_of_another_table(&self, version: Version, returned: &Returned) -> bool {
        self.is_anew
            && (self.anew_in == Version(0) || self.has_adopted)
            && self.lacks_any_in(version.0..u64::MAX, returned)
    }

    /// Whether a table that was made anew may have been given rows of the versions from there up to `version`.
    pub(super) fn has_taken_back_rows_before(&self, version: Version) -> bool {
        self.anew_in > Version(0)
            && self.taken_back.iter().any(|it| (self.anew_in..version).contains(it))
    }

    /// Whether all that was known to be lost has been taken back.
    pub(super) fn is_made_good(&self) -> bool {
        let is_back = |lost: &RangeInclusive<Version>| {
            self.taken_back.range(lost.clone()).count() as u64 > lost.end().0 - lost.start().0
        };
        self.files.is_empty()
            && self.outputs.is_empty()
            && self.inputs.is_empty()
            && self.vouched_for.iter().all(|path| self.seen.contains(&path_hash(path)))
            && self.unnamed_up_to.is_none()
            && self.versions.iter().all(is_back)
    }

    /// The entry of `version`, if it is awaited and is back.
    pub(super) async fn returned_version(
        &self,
        ledger: &Ledger,
        version: Version,
    ) -> Result<Option<Entry>> {
        if version >= self.repaired_in || !self.awaits_version(version) {
            return Ok(None);
        }
        let object = ledger.bucket.get(&ledger.table.version_key(version)).await?;
        let entry = object.and_then(|it| Entry::decode(&ledger.table, version, &it.bytes).ok());
        // Writers go on past the end until they learn of the repair, and acknowledge none of that.
        let is_from_before = |entry: &Entry| {
            entry.stamp.at_ms < self.began_at_ms && !RowChange::all_in(entry).is_empty()
        };
        Ok(entry.filter(|entry| self.knew_of(version) || is_from_before(entry)))
    }

    /// What `log` lists of all that is awaited, and can be read.
    pub(crate) async fn returned(&self, log: &Log) -> Result<Returned> {
        let table = &log.ledger.table;
        let read = async |&version| self.returned_version(&log.ledger, version).await;
        let versions =
            map_within_memory(log.versions.range(..self.repaired_in), |_| 0, read).await?;

        let listed = BTreeSet::from_iter(log.files.iter().map(|line| &line.key));
        let is_listed = |add: &&Add| listed.contains(&table.file_key(&add.path));
        let read =
            async |add: &Add| Ok(self.contents(&log.ledger, add).await?.map(|_| add.clone()));
        let size = |add: &&Add| add.size;
        let files = map_within_memory(self.files.iter().filter(is_listed), size, &read).await?;
        let outputs = map_within_memory(self.outputs.iter().filter(is_listed), size, &read).await?;

        let is_unnamed = |line: &&Listed| {
            let is_old = leading_version(&line.key)
                .is_some_and(|base_version| Some(base_version) <= self.unnamed_up_to);
            let is_unseen = |path: String| {
                (is_old || self.vouched_for.contains(&path))
                    && !self.seen.contains(&path_hash(&path))
            };
            line.key.starts_with(&table.data_prefix())
                && TableName::file_path_of(&line.key).is_some_and(is_unseen)
        };
        let inputs = self.inputs.iter().map(|path| table.file_key(path));
        Ok(Returned {
            inputs: inputs.filter(|key| listed.contains(key)).collect(),
            versions: versions.into_iter().flatten().collect(),
            files: files.into_iter().flatten().collect(),
            outputs: outputs.into_iter().flatten().collect(),
            unnamed: log.files.iter().filter(is_unnamed).cloned().collect(),
        })
    }

    /// The file `add`, from its own key or from where the repair set it aside. `None` if neither is sound.
    pub(super) async fn contents(&self, ledger: &Ledger, add: &Add) -> Result<Option<Contents>> {
        let file = Arc::new(DataFile::new(&ledger.table, add.clone())?);
        for key in [file.key.clone(), ledger.table.evidence_key(self.repaired_in, &file.key)] {
            let object = ledger.bucket.reading_twice().get(&key).await?;
            if let Some(Ok(contents)) = object.map(|it| Contents::check(file.clone(), it.bytes)) {
                return Ok(Some(contents));
            }
        }
        Ok(None)
    }
}
