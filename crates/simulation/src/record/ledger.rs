//! The true history of the table, row by row, beside what clients have asked of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use apiary_bucket::Env;
use apiary_table::{Ack, Snapshot};
use bytes::Bytes;
use serde_json::Value;

use super::swarm::Swarm;
use super::{list, number, text};
use crate::histograms::PARTS;
use crate::rows::{Batch, Digest, RowId, TABLE, ids_in};
use crate::scenario::Dice;
use crate::verdict::{Checked, broken, require};

const STILL_LIVE: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct Ledger {
    pub(crate) floor: u64,
    versions: Vec<Version>,
    /// Every file that was ever live, by key.
    files: BTreeMap<String, File>,
    rows: BTreeSet<RowId>,
    /// The next slot of each write queue, or `None` once it is fenced.
    write_queues: BTreeMap<String, Option<u64>>,
    /// The commit requests that first landed after their node's lease had ended.
    posthumous: BTreeSet<(String, u64)>,
    key_runs: String,
    batches: Vec<Fate>,
}

struct Version {
    /// The id of the table, if there is one.
    table: Option<String>,
    defines: bool,
    digest: Digest,
}

struct File {
    rows: Vec<RowId>,
    live_in: Range<u64>,
}

/// What was asked for one batch, and what became of it.
#[derive(Default)]
struct Fate {
    /// For each attempt, the tables that it was checked against. None, once it has been refused.
    attempts: Vec<Vec<String>>,
    /// At most one version for each table of this name.
    added_in: Vec<u64>,
    /// How many of those there were when a DELETE was asked for.
    doomed_after: Option<usize>,
    deleted_in: Vec<u64>,
}

/// One sending of a batch.
#[derive(Clone, Copy)]
pub(crate) struct Attempt(Batch, usize);

/// What the store did.
impl Ledger {
    pub(super) fn committed(
        &mut self,
        version: u64,
        lines: &Bytes,
        stored: &BTreeMap<String, Bytes>,
        swarm: &Swarm,
    ) -> Checked {
        require!(W1, version == self.next(), "version {version} follows a gap");
        let actions = serde_json::Deserializer::from_slice(lines).into_iter::<Value>();
        let (mut table, mut defines) =
            (self.versions.last().and_then(|it| it.table.clone()), false);
        let (mut removed, mut added) = (BTreeSet::new(), Vec::new());
        for action in actions.map(|action| action.expect("a version is lines of JSON")) {
            let key = |file: &Value| format!("tables/{TABLE}/{}", text(&file["path"]));
            if let Some(info) = action.get("commitInfo") {
                self.carried(&info["apiary"], swarm)?;
            } else if let Some(metadata) = action.get("metaData") {
                let exists = metadata["configuration"].get("apiary.dropped").is_none();
                let defined = exists.then(|| text(&metadata["id"]).to_owned());
                let is_replaced = table.is_some() && exists && defined != table;
                require!(W7, !is_replaced, "version {version} creates a table that exists");
                (table, defines) = (defined, true);
            } else if let Some(key) = action.get("remove").map(key) {
                require!(W1, self.is_live(&key), "version {version} removes {key}, not live");
                let file = self.files.get_mut(&key).expect("it is live");
                file.live_in.end = version;
                removed.extend(&file.rows);
            } else if let Some(key) = action.get("add").map(key) {
                require!(W4, !self.files.contains_key(&key), "version {version} adds {key} again");
                for key in summaries_of(&action["add"]).chain([key.clone()]) {
                    require!(
                        W2,
                        stored.contains_key(&key),
                        "version {version} adds {key}, missing"
                    );
                }
                let rows = ids_in(stored[&key].clone());
                added.extend(&rows);
                self.files.insert(key, File { rows, live_in: version..STILL_LIVE });
            } else if let Some(node) = action["txn"]["appId"].as_str() {
                if let Some(node) = node.strip_prefix("apiary.fence.") {
                    self.write_queues.insert(node.to_owned(), None);
                }
            } else if action["domainMetadata"]["domain"] == "apiary.key-runs" {
                self.key_runs = text(&action["domainMetadata"]["configuration"]).to_owned();
            }
        }
        // What is both removed and added has only moved.
        added.retain(|row| !removed.remove(row));
        added.sort_unstable();
        self.rows.retain(|row| !removed.contains(row));
        self.rows.extend(&added);
        let is_dropped = table.is_none();
        self.versions.push(Version { table, defines, digest: Digest::of(&self.rows) });
        if is_dropped {
            require!(W7, self.rows.is_empty(), "version {version} has rows and no table");
            return Ok(());
        }
        let same_batch = |a: &RowId, b: &RowId| Batch::of(*a) == Batch::of(*b);
        added.chunk_by(same_batch).try_for_each(|rows| self.rows_added(version, rows))?;
        Vec::from_iter(removed).chunk_by(same_batch).try_for_each(|it| self.rows_gone(version, it))
    }

    fn carried(&mut self, note: &Value, swarm: &Swarm) -> Checked {
        let (version, committer) = (self.next(), text(&note["carrier"]));
        require!(
            L1,
            !swarm.is_closed(committer),
            "{committer} wrote version {version} posthumously"
        );
        for commit_result in list(&note["receipts"]) {
            let commit_request =
                (text(&commit_result["node"]).to_owned(), number(&commit_result["slot"]));
            require!(
                L1,
                !self.posthumous.contains(&commit_request),
                "{commit_request:?} was posted posthumously"
            );
            let next = self
                .write_queues
                .insert(commit_request.0.clone(), Some(commit_request.1 + 1))
                .unwrap_or(Some(0));
            require!(
                L1,
                next.is_some(),
                "version {version} takes {commit_request:?} after its fence"
            );
            require!(
                W4,
                next == Some(commit_request.1),
                "version {version} takes {commit_request:?} out of turn"
            );
        }
        Ok(())
    }

    fn rows_added(&mut self, version: u64, rows: &[RowId]) -> Checked {
        let batch = Batch::of(rows[0]);
        let Fate { attempts, added_in, .. } = self.fate(batch);
        let is_new = added_in.iter().all(|&earlier| self.table(earlier) != self.table(version));
        let is_once = rows.is_sorted_by(|a, b| a < b);
        require!(W5, is_new && is_once, "version {version} adds {batch:?} a second time");
        require!(
            W3,
            batch.ids().eq(rows.iter().copied()),
            "version {version} has part of {batch:?}"
        );
        let tables: Vec<_> = attempts.iter().flatten().map(Some).collect();
        require!(W6, !tables.is_empty(), "version {version} adds {batch:?}, which was refused");
        require!(W7, tables.contains(&self.table(version)), "{batch:?} is in the wrong table");
        self.fate_mut(batch).added_in.push(version);
        Ok(())
    }

    fn rows_gone(&mut self, version: u64, rows: &[RowId]) -> Checked {
        let batch = Batch::of(rows[0]);
        let Fate { doomed_after, deleted_in, .. } = self.fate_mut(batch);
        let is_asked_for = doomed_after.is_some() && batch.odd_ids().eq(rows.iter().copied());
        require!(W2, is_asked_for, "version {version} loses the rows {rows:?}");
        require!(W5, deleted_in.is_empty(), "version {version} repeats the DELETE of {batch:?}");
        deleted_in.push(version);
        Ok(())
    }

    pub(super) fn commit_request_posted(&mut self, node: &str, slot: u64, swarm: &Swarm) {
        if swarm.is_closed(node) {
            self.posthumous.insert((node.to_owned(), slot));
        }
    }

    /// `key` is the data file `file`, or one of its summaries.
    pub(super) fn file_deleted(&self, file: &str, key: &str, swarm: &Swarm) -> Checked {
        // If a version goes on to add it, that is noticed then.
        let Some(File { live_in, .. }) = self.files.get(file) else { return Ok(()) };
        require!(C1, live_in.end <= self.floor, "{key} was deleted, though the history has it");
        match swarm.pins().find(|(_, version)| live_in.contains(version)) {
            Some((owner, version)) => broken!(C3, "{key} was deleted, and {owner} pins {version}"),
            None => Ok(()),
        }
    }

    /// Whether an open write queue has yet to pass `slot`.
    pub(super) fn awaits(&self, node: &str, slot: u64) -> bool {
        self.write_queues.get(node).copied().flatten().is_some_and(|next| next <= slot)
    }

    pub(super) fn has_run(&self, id: &str) -> bool {
        self.key_runs.contains(id)
    }
}

/// The keys of the summaries that an added file's tags promise.
fn summaries_of(add: &Value) -> impl Iterator<Item = String> {
    let tags = add["tags"].as_object().into_iter().flat_map(|tags| tags.values());
    let parts = tags.filter_map(|tag| text(tag).strip_prefix(PARTS)?.parse::<usize>().ok()).sum();
    let stem = text(&add["path"]).trim_start_matches("data/").trim_end_matches(".parquet");
    (0..parts).map(move |part| format!("summaries/{TABLE}/{stem}.{part}.parquet"))
}

/// What clients ask, and are told.
impl Ledger {
    pub(crate) fn new_batch(&mut self) -> Batch {
        self.batches.push(Fate::default());
        Batch(self.batches.len() as i64 - 1)
    }

    pub(crate) fn any_committed_batch(&self, dice: &Env) -> Option<Batch> {
        let batch = Batch(dice.roll(0..=self.batches.len().checked_sub(1)? as u64) as i64);
        (!self.fate(batch).added_in.is_empty()).then_some(batch)
    }

    /// Notes that a DELETE of `batch` is asked for, unless one has been.
    pub(crate) fn doom(&mut self, batch: Batch) -> bool {
        let Fate { doomed_after, added_in, .. } = self.fate_mut(batch);
        let is_first = doomed_after.is_none();
        doomed_after.get_or_insert(added_in.len());
        is_first
    }

    pub(crate) fn begin_attempt(&mut self, batch: Batch) -> Attempt {
        let attempts = &mut self.fate_mut(batch).attempts;
        attempts.push(Vec::new());
        Attempt(batch, attempts.len() - 1)
    }

    pub(crate) fn aim_attempt(&mut self, Attempt(batch, index): Attempt, table: String) {
        self.fate_mut(batch).attempts[index].push(table);
    }

    pub(crate) fn check_refused(&mut self, Attempt(batch, index): Attempt) -> Checked {
        self.fate_mut(batch).attempts[index].clear();
        let Fate { attempts, added_in, .. } = self.fate(batch);
        for &version in added_in {
            let is_due_to_another =
                attempts.iter().flatten().any(|it| Some(it) == self.table(version));
            require!(W6, is_due_to_another, "{batch:?} was refused, and is in version {version}");
        }
        Ok(())
    }

    pub(crate) fn check_written(&self, batch: Batch, ack: Ack) -> Checked {
        let added_in = &self.fate(batch).added_in;
        let is_true = added_in.contains(&ack.version.0) && ack.rows == batch.ids().count() as u64;
        require!(W2, is_true, "{batch:?} got {ack:?}, and is in the versions {added_in:?}");
        Ok(())
    }

    pub(crate) fn check_deleted(&self, batch: Batch, ack: Ack) -> Checked {
        let (Fate { added_in, doomed_after, deleted_in, .. }, version) =
            (self.fate(batch), ack.version.0);
        require!(W2, version < self.next(), "a DELETE got {ack:?}, which is not committed");
        let is_true = match deleted_in[..] {
            [truth] => truth == version && ack.rows == batch.odd_ids().count() as u64,
            // It need not see what was written after it was asked for.
            _ => {
                let seen = &added_in[..doomed_after.unwrap_or_default()];
                ack.rows == 0 && seen.iter().all(|&added| self.table(added) != self.table(version))
            }
        };
        require!(W2, is_true, "the DELETE of {batch:?} got {ack:?}, and is in {deleted_in:?}");
        Ok(())
    }

    pub(crate) fn defines(&self, version: Option<u64>) -> bool {
        version.and_then(|it| self.versions.get(it as usize)).is_some_and(|it| it.defines)
    }

    /// A statement had nothing to do, because the table `existed` or because it did not.
    pub(crate) fn check_idle(&self, version: Option<u64>, existed: bool) -> Checked {
        require!(W2, version.is_none_or(|it| it < self.next()), "{version:?} is not committed");
        let mut so_far = version.into_iter().flat_map(|version| 0..=version);
        let is_true = !existed || so_far.any(|version| self.table(version).is_some());
        require!(W2, is_true, "a CREATE was skipped by {version:?}, before there was a table");
        Ok(())
    }

    /// A fence that begins the ledger must carry a definition, but it is that of no table.
    pub(crate) fn changes_of_definition(&self) -> impl Iterator<Item = u64> {
        (0..self.next()).filter(|&it| self.defines(Some(it)) && (it > 0 || self.table(0).is_some()))
    }

    pub(crate) fn check_snapshot(&self, snapshot: &Snapshot, oldest: u64) -> Checked {
        let version = snapshot.version().0;
        let wanted = oldest..self.next();
        require!(R1, wanted.contains(&version), "a snapshot is of {version}, outside {wanted:?}");
        let files = self.files.iter().filter(|(_, file)| file.live_in.contains(&version));
        let is_true = files.map(|(key, _)| key).eq(snapshot.files().map(|file| &file.key))
            && self.table(version) == Some(&snapshot.definition().id.to_string());
        require!(W1, is_true, "a snapshot of {version} is of another history");
        Ok(())
    }

    /// A reader that came when `next` was the next version was told that there is no table.
    pub(crate) fn check_absent(&self, next: u64) -> Checked {
        let was_absent = next == 0 || (next - 1..self.next()).any(|it| self.table(it).is_none());
        require!(R1, was_absent, "a reader finds no table, from version {next} on");
        Ok(())
    }

    /// A reader of `version` found `file` missing.
    pub(crate) fn check_let_go(&self, version: u64, file: &str) -> Checked {
        require!(C1, version < self.floor, "{file} of version {version} is missing");
        Ok(())
    }

    pub(crate) fn next(&self) -> u64 {
        self.versions.len() as u64
    }

    pub(crate) fn digest(&self, version: u64) -> Digest {
        self.versions[version as usize].digest
    }

    pub(crate) fn live_rows(&self) -> u64 {
        self.rows.len() as u64
    }

    pub(crate) fn is_live(&self, key: &str) -> bool {
        self.files.get(key).is_some_and(|file| file.live_in.end == STILL_LIVE)
    }

    fn table(&self, version: u64) -> Option<&String> {
        self.versions[version as usize].table.as_ref()
    }

    fn fate(&self, batch: Batch) -> &Fate {
        &self.batches[batch.0 as usize]
    }

    fn fate_mut(&mut self, batch: Batch) -> &mut Fate {
        &mut self.batches[batch.0 as usize]
    }
}
