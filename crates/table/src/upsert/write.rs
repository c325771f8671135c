//! Getting a write into the ledger: first on the hope that its rows are new, and if that fails, by
//! matching them against one snapshot after another until none has been overtaken.
//!
//! Corrections of one table take turns on each node, since two would often rewrite the same file. A write
//! that keeps losing claims the [right of way](crate::rewrite::Party) as a DELETE does. Compaction then
//! holds back, and if it loses again, so do the corrections and DELETEs that have not begun.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use tokio::sync::OwnedMutexGuard;

use super::OnMatch;
use super::check::{KeyCheck, PlainRule};
use super::key::RowKey;
use super::plan::Plan;
use crate::commit::commit_request::{BatchKey, Operation, Reason, Request, TimeColumn};
use crate::commit::{Decision, Writer};
use crate::idempotency::Key;
use crate::ledger::Outcome;
use crate::rewrite::{Condition, Deletion, Party, Upload, rewriting_bytes};
use crate::table::Table;
use crate::{DataFile, Definition, Error, Inheritance, Result, Snapshot, Version};

const MOST_REMEMBERED_BYTES: usize = 32 << 10;
const QUIET_ATTEMPTS: usize = 4;
const CHEAP_REWRITE_BYTES: u64 = 256 << 10;
/// After so many more the client is told to try again later.
const MOST_LOSSES: usize = 40;
/// A correction waits no longer for others, which leaves it time to finish within an agent's minute.
const MOST_GIVING_WAY: Duration = Duration::from_secs(15);

/// All the rows of an [`Append`](crate::Append), ready to be committed.
pub(crate) struct Write {
    pub(crate) table: Arc<Table>,
    pub(crate) writer: Arc<Writer>,
    /// The table as it was when the rows were checked.
    pub(crate) definition: Arc<Definition>,
    pub(crate) time_column: Option<TimeColumn>,
    pub(crate) rule: OnMatch,
    /// Whether it fails rather than change a stored value.
    pub(crate) keeps_values: bool,
    /// The same for the values of its own earlier rows.
    pub(crate) keeps_own_values: bool,
    pub(crate) proposed: Proposed,
    /// The files that hold the rows, if they are too many for a commit request.
    pub(crate) files: Vec<Upload>,
    /// The write's keys, if no two of its rows have the same one.
    pub(crate) distinct_keys: Option<KeyCheck>,
    pub(crate) rows_sent: u64,
    /// What is left of those after the rule has been applied among them.
    pub(crate) rows_distinct: u64,
}

/// Where the rows of a write can be read again.
pub(crate) enum Proposed {
    Rows(RecordBatch),
    Files,
}

/// The idempotency keys of a write and of its rows, as the ledger knows them.
pub(crate) struct Identity {
    pub(crate) key: Option<Key>,
    pub(crate) former_key: Option<Key>,
    pub(crate) inherited_keys: Vec<(Key, Version)>,
    pub(crate) batch_keys: Vec<BatchKey>,
    pub(crate) inheritance: Option<Arc<Inheritance>>,
    pub(crate) follows: Option<Version>,
    pub(crate) is_statement: bool,
}

/// By path, which rows a file loses and the copy that lacks them, unless none are left. A copy is kept
/// from one attempt to the next, since it may have taken most of a minute to upload.
pub(crate) type Copies = BTreeMap<String, (BooleanBuffer, Option<Upload>)>;

/// What a write keeps between its attempts.
#[derive(Default)]
struct Progress {
    copies: Copies,
    turn: Option<OwnedMutexGuard<()>>,
    /// The size of the files that its last attempt had to copy.
    rewritten_bytes: u64,
}

impl Proposed {
    pub(super) fn rows(&self) -> Option<&RecordBatch> {
        match self {
            Proposed::Rows(rows) => Some(rows),
            Proposed::Files => None,
        }
    }
}

impl Write {
    pub(super) fn is_distinct_by(&self, key: &RowKey) -> bool {
        self.distinct_keys.as_ref().is_some_and(|check| check.key == *key)
    }

    /// Whether its rows are what they would be if they had been sent to `table`. Those that it has merged with
    /// each other cannot be told apart again if a primary key has been dropped or added.
    fn fits(&self, table: &Definition) -> bool {
        let has_same_key = table.options.primary_key == self.definition.options.primary_key;
        table.id == self.definition.id && (has_same_key || self.rows_distinct == self.rows_sent)
    }

    /// What the ledger said in the end, and how many rows that counts as.
    pub(crate) async fn commit(mut self, identity: &Identity) -> Result<(Decision, u64)> {
        let is_keyed = self.definition.row_key_for(&self.rule).is_some();
        // The committer matches rows that come in a commit request, if their rule allows it.
        let is_plain =
            self.files.is_empty() && !self.keeps_values && identity.batch_keys.is_empty();
        let rule = PlainRule::of(&self.rule).filter(|_| is_plain);
        if is_keyed && rule.is_none() && !self.may_be_new() {
            return self.persist(identity).await;
        }
        let mut plan =
            self.plan_unexamined(self.distinct_keys.clone().map(|check| check.with_rule(rule)));
        let first = self.submit(&mut plan, &mut Copies::new(), identity).await?;
        if first.outcome != Outcome::Overlaps {
            return Ok((first, plan.rows));
        }
        let (last, rows) = self.persist(identity).await?;
        Ok((Decision { table_when_sent: first.table_when_sent, ..last }, rows))
    }

    /// Whether it is worth submitting without a look at the table. An agent that sends a row again
    /// mostly sends it to the same node, so a write that overlaps this node's last is not.
    fn may_be_new(&self) -> bool {
        let Some(KeyCheck { ranges, .. }) = &self.distinct_keys else { return false };
        let remembered = Some(ranges.clone()).filter(|it| it.size_bytes() <= MOST_REMEMBERED_BYTES);
        let last = std::mem::replace(&mut *self.table.last_keys.lock(), remembered);
        // The very same keys are most likely a retry, which the ledger answers by its idempotency key.
        let is_overlap = last.is_some_and(|last| last != *ranges && last.overlaps(ranges));
        !is_overlap && !matches!(self.rule, OnMatch::KeepPoints)
    }

    async fn persist(&mut self, identity: &Identity) -> Result<(Decision, u64)> {
        let (table, mut progress) = (self.table.clone(), Progress::default());
        // A write that has little to redo, and seldom loses for long, does not hold others up at once.
        for _ in 0..QUIET_ATTEMPTS {
            if let Some(decided) = self.attempt(&mut progress, identity).await? {
                return Ok(decided);
            }
            if progress.rewritten_bytes > CHEAP_REWRITE_BYTES {
                break;
            }
        }
        let losses = AtomicUsize::new(1);
        let persist = async {
            while losses.load(Relaxed) < MOST_LOSSES {
                match self.attempt(&mut progress, identity).await? {
                    Some(decided) => return Ok(decided),
                    None => losses.fetch_add(1, Relaxed),
                };
            }
            Err(Error::Conflicted(table.ledger.table.clone()))
        };
        let decided = tokio::select! {
            biased;
            decided = persist => decided,
            never = table.claim_right_of_way(Party::Delete, || losses.load(Relaxed) > 1) => never,
        };
        table.release_right_of_way(Party::Delete).await;
        decided
    }

    /// `None` if another change got in first.
    async fn attempt(
        &mut self,
        progress: &mut Progress,
        identity: &Identity,
    ) -> Result<Option<(Decision, u64)>> {
        let state = self.table.partial_latest().await?;
        let (version, table_when_sent) =
            (state.next.previous().unwrap_or_default(), state.definition.clone());
        let unsent = |outcome| Decision { version, outcome, table_when_sent };
        if !state.definition.as_ref().is_some_and(|table| self.fits(table)) {
            return Ok(Some((unsent(Outcome::TableGone), 0)));
        }
        let snapshot = Snapshot::new(state)?;
        let time_column = &snapshot.definition().options.time_column;
        if self.time_column.as_ref().is_some_and(|it| it.name != *time_column) {
            return Ok(Some((unsent(Outcome::Conflicted), 0)));
        }
        let _pin = crate::Pin::soon(&self.table.member, snapshot.name(), version);
        let Some(mut plan) = unless_overtaken(self.plan(&snapshot).await)? else { return Ok(None) };
        if progress.turn.is_none() && plan.dropped.keys().any(|it| snapshot.has_path(it)) {
            let is_stale;
            (progress.turn, is_stale) = self.wait_for_turn().await;
            if is_stale {
                drop(plan);
                return Box::pin(self.attempt(progress, identity)).await;
            }
        }
        progress.rewritten_bytes = plan.dropped.values().map(|(file, _)| file.size_bytes).sum();
        let writes_nothing = plan.inline.is_none() && plan.files.is_empty() && !plan.adds_own_files;
        // With a key even this must be recorded, or a second copy could undo a later correction.
        // And only the ledger can say whether a prepared part is about to remove the rows.
        let has_key = identity.key.is_some()
            || !identity.batch_keys.is_empty()
            || identity.inheritance.is_some();
        if writes_nothing && !has_key && snapshot.state().parts.is_empty() {
            return Ok(Some((unsent(Outcome::Applied), plan.rows)));
        }
        if unless_overtaken(self.copy(&snapshot, &mut plan, &mut progress.copies).await)?.is_none()
        {
            return Ok(None);
        }
        let decision = self.submit(&mut plan, &mut progress.copies, identity).await?;
        let is_overtaken = matches!(decision.outcome, Outcome::Overlaps | Outcome::Conflicted);
        Ok((!is_overtaken).then_some((decision, plan.rows)))
    }

    /// Also says whether it had to wait, so that the table has probably changed.
    async fn wait_for_turn(&self) -> (Option<OwnedMutexGuard<()>>, bool) {
        let (table, env) = (&self.table, self.table.ledger.bucket.env());
        let (turn, has_queued) = match table.correcting.clone().try_lock_owned() {
            Ok(turn) => (turn, false),
            Err(_) => (table.correcting.clone().lock_owned().await, true),
        };
        let has_given_way = env.timeout(MOST_GIVING_WAY, table.give_way_before_rewriting()).await;
        (Some(turn), has_queued || has_given_way != Some(false))
    }

    /// Brings `copies` up to `plan`. The plan's own files that lose rows are replaced in it.
    pub(crate) async fn copy(
        &self,
        snapshot: &Snapshot,
        plan: &mut Plan,
        copies: &mut Copies,
    ) -> Result<()> {
        copies.retain(|path, (rows, _)| plan.dropped.get(path).is_some_and(|it| it.1 == *rows));
        let lacking = plan.dropped.iter().filter(|(path, _)| !copies.contains_key(*path));
        let lacking = Vec::from_iter(
            lacking.map(|(_, (file, rows))| (file.clone(), Marked::condition(rows.clone()))),
        );
        if lacking.is_empty() {
            return Ok(());
        }
        let _room = self.table.common.key_ranges().room_to_match(snapshot.definition()).await;
        let needed_bytes = lacking.iter().map(|it| rewriting_bytes(&it.0, snapshot.definition()));
        let deletion =
            Deletion::within(self.table.clone(), self.writer.clone(), needed_bytes.sum())
                .for_a_write();
        for (file, copy) in deletion.copies(snapshot.definition(), lacking).await? {
            let path = &file.path().to_owned();
            if snapshot.has_path(path) {
                copies.insert(path.clone(), (plan.dropped[path].1.clone(), copy));
            } else {
                plan.files.retain(|own| own.path() != Some(path));
                plan.files.extend(copy);
            }
        }
        Ok(())
    }

    async fn submit(
        &mut self,
        plan: &mut Plan,
        copies: &mut Copies,
        identity: &Identity,
    ) -> Result<Decision> {
        let (table, remove) = (self.definition.id, BTreeSet::from_iter(copies.keys().cloned()));
        let own = self.files.iter_mut().filter(|_| plan.adds_own_files);
        let copies = copies.values_mut().filter_map(|(_, copy)| copy.as_mut());
        let uploads = own.chain(&mut plan.files).chain(copies).collect();
        let (inline, time_column) = (plan.inline.take(), self.time_column.clone());
        let request = |files| {
            let operation = match remove.is_empty() {
                true => {
                    let is_inline = inline.is_some();
                    Operation::Append {
                        table,
                        rows: plan.rows,
                        files,
                        is_inline,
                        inline,
                        time_column,
                    }
                }
                false => {
                    let (reason, rows_removed) = (Reason::Correction, plan.rows);
                    Operation::Rewrite { table, reason, remove, add: files, rows_removed }
                }
            };
            let (key_check, is_statement) =
                (plan.check.take().map(Arc::new), identity.is_statement);
            Ok(Request {
                key_check,
                is_statement,
                former_key: identity.former_key,
                follows: identity.follows,
                inherited_keys: identity.inherited_keys.clone(),
                batch_keys: identity.batch_keys.clone(),
                inheritance: identity.inheritance.clone(),
                ..Request::new(identity.key, operation)
            })
        };
        Upload::offer(uploads, &self.writer, request).await
    }
}

/// `None` if a file of the snapshot has been replaced and is gone.
fn unless_overtaken<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Error::Conflicted(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Matches the marked rows of one file, which are tested once each and in order.
pub(crate) struct Marked {
    rows: BooleanBuffer,
    tested: AtomicUsize,
}

impl Marked {
    pub(crate) fn condition(rows: BooleanBuffer) -> Arc<dyn Condition> {
        Arc::new(Marked { rows, tested: AtomicUsize::new(0) })
    }
}

impl Condition for Marked {
    fn candidates(&self, _: &Snapshot) -> Vec<Arc<DataFile>> {
        Vec::new()
    }

    fn test(&self, rows: &RecordBatch) -> Result<BooleanArray> {
        let start = self.tested.fetch_add(rows.num_rows(), Relaxed);
        if start + rows.num_rows() > self.rows.len() {
            return Err(Error::internal("a file has more rows than the ledger says"));
        }
        Ok(self.rows.slice(start, rows.num_rows()).into())
    }
}
