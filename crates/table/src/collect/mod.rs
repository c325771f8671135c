//! Trimming a table's ledger, and deleting what no version needs.
//!
//! Two numbers only ever rise. The *floor* is the oldest version that can be read, and stands on a
//! checkpoint. The *watermark* is part of the ledger's state. Whatever is uploaded in the hope of being
//! committed carries a *base version*, the next version as its writer then knew it, and the ledger admits
//! nothing whose base version is below the watermark. One rule follows:
//!
//! > If a file's base version is below the watermark of some state, and the file is neither live nor
//! > [prepared](crate::commit::joint) in that state, then it is live in no later one.
//!
//! So orphans and replaced files need not be told apart, and no record of either is kept. A round
//!
//! 1. raises the floor to the last version that is older than the table's history;
//! 2. reads the [pins](pin), *after* that, and takes the last checkpoint that none of them is before;
//! 3. deletes the ledger before that checkpoint, and the files that the rule gives up for its state;
//! 4. deletes the commit requests, the manifests, the runs of keys and the parts of their index that the newest state has no use for;
//! 5. raises the watermark past what has lain uncommitted for long enough, for a later round to delete. It stays
//!    below what an unfinished statement [holds](crate::rewrite::Receipts).
//!
//! Each deletion rests on a fact that stays true for ever. A round can therefore stop anywhere, run
//! beside any number of others, or have its requests land a day late. Listings only propose what to
//! delete, and clocks only choose how far the two numbers go. `docs/internals/collection.md` has the argument
//! for each kind of object.

pub(crate) mod pin;

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Listed, MeasuredTime, Slot};
use apiary_swarm::NodeId;
use chrono::{DateTime, TimeDelta, Utc};
use tokio::sync::OnceCell;

use self::pin::Pinned;
use crate::commit::HeadHint;
use crate::commit::commit_request::{CommitRequest, Operation, Request};
use crate::idempotency::index;
use crate::ledger::{Ledger, State, dates};
use crate::name::{boundary, leading_version};
use crate::recovery::repair::{given_up, removed};
use crate::rewrite::{Party, claim_of};
use crate::table::Table;
use crate::{Error, Result, TableName, Tables, Version};

/// Objects outlast the history by about two rounds.
const ROUNDS_PER_HISTORY: u32 = 8;
const SHORTEST_INTERVAL: Duration = Duration::from_secs(1);
const LONGEST_INTERVAL: Duration = Duration::from_secs(3 * 60 * 60);
/// A history is never taken to be shorter than this, which gives pins and first commit requests time to land.
const SHORTEST_HISTORY: Duration = Duration::from_secs(5);
/// What is not pinned may take this long to reach the ledger, or the history if that is shorter.
const LONGEST_GRACE: Duration = Duration::from_secs(60 * 60);
/// Whoever writes a segment of the index of keys adds a part every few seconds, or has given up.
const ABANDONED_AFTER: Duration = Duration::from_secs(10 * 60);
const LOOK_AT_PARTS_EVERY: Duration = Duration::from_secs(20);
/// Last-Modified is in whole seconds.
const CLOCK_GRAIN: Duration = Duration::from_secs(1);

/// What a round of collection has left to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Collected {
    /// How soon the next round is due.
    pub due_in: Duration,
    /// Whether that is expected to find nothing, unless the table changes: its history has run out,
    /// and no garbage is waiting for the watermark or for a pin.
    pub is_finished: bool,
}

impl Tables {
    /// Trims the ledger called `name` and deletes its garbage, unless some node has done so of late.
    pub async fn collect(&self, name: &TableName) -> Result<Collected> {
        let table = self.table(name);
        let head = table.ledger.latest().await?;
        let has_parts = !head.parts.is_empty();
        if has_parts && let Err(error) = Box::pin(self.collect_parts(&head)).await {
            tracing::warn!(table = %name, %error, "cannot finish a commit of several tables");
        }
        let Collected { due_in, is_finished } = self.collect_garbage(&table, head).await?;
        let due_in = if has_parts { due_in.min(LOOK_AT_PARTS_EVERY) } else { due_in };
        Ok(Collected { due_in, is_finished: is_finished && !has_parts })
    }

    async fn collect_garbage(&self, table: &Table, head: Arc<State>) -> Result<Collected> {
        let Ledger { bucket, table: name, .. } = &*table.ledger;
        let key = name.collected_key();
        if let Err(error) = Box::pin(table.ledger.checkpoint_if_passed(&head)).await {
            tracing::warn!(table = %name, %error, "cannot write a checkpoint");
        }
        let history = head.history(table.ledger.known_floor());
        let interval = (history / ROUNDS_PER_HISTORY).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL);
        if let Some(last) = bucket.get_range(&key, 0..0).await?
            && let Ok(lull) = (bucket.store_time() - last.last_modified).to_std()
            && lull < interval
        {
            return Ok(Collected { due_in: interval - lull, is_finished: false });
        }
        let now = bucket.witness_time(&key).await?;
        // The history that counts is the one in force after that time was read.
        let head = table.ledger.latest().await?;
        let (ledger, pinned) = (&table.ledger, OnceCell::new());
        let history = head.history(ledger.known_floor()).max(SHORTEST_HISTORY);
        let is_finished = match head.next.previous() {
            Some(newest) => {
                Round { table, ledger, head, newest, history, now, pinned }.run().await?
            }
            None => true,
        };
        Ok(Collected { due_in: interval, is_finished })
    }
}

struct Round<'a> {
    table: &'a Table,
    ledger: &'a Ledger,
    /// The state after `newest`.
    head: Arc<State>,
    newest: Version,
    history: Duration,
    /// A time that the store's clock has reached.
    now: DateTime<Utc>,
    /// Read only if there is something to hold back, since that takes a look at every lease.
    pinned: OnceCell<Pinned>,
}

impl Round<'_> {
    /// Returns whether it [is finished](Collected::is_finished).
    async fn run(&self) -> Result<bool> {
        let at_floor = self.raise_floor().await?;
        let has_history = at_floor.next.previous().unwrap_or_default() < self.newest;
        self.delete_before(at_floor).await?;
        self.delete_commit_requests_and_runs().await?;
        let cutoff = self.time_before(self.grace());
        let has_old_manifests =
            !Box::pin(self.ledger.collect_manifests(&self.head, cutoff)).await?;
        let has_garbage = self.raise_watermark().await? || has_old_manifests;
        let is_pinned = self.pinned.get().is_some_and(|it| it.oldest_version.is_some());
        Ok(!has_history && !has_garbage && !is_pinned)
    }

    fn grace(&self) -> Duration {
        self.history.min(LONGEST_GRACE)
    }

    /// What the store wrote by this time is certainly older than `age`.
    fn time_before(&self, age: Duration) -> DateTime<Utc> {
        let age = TimeDelta::from_std(age.saturating_add(CLOCK_GRAIN)).ok();
        age.and_then(|age| self.now.checked_sub_signed(age)).unwrap_or(DateTime::<Utc>::MIN_UTC)
    }

    async fn pinned(&self) -> Result<Pinned> {
        let read = || Pinned::read(&self.table.member, &self.head);
        self.pinned.get_or_try_init(read).await.copied()
    }

    /// Returns the state at the floor, as read back from its checkpoint.
    async fn raise_floor(&self) -> Result<Arc<State>> {
        let ledger = self.ledger;
        let measured = ledger.bucket.measured_time().await?;
        let cutoff = measured.before(self.now, self.history.saturating_add(CLOCK_GRAIN));
        if let Some(oldest_kept) = ledger.version_at(cutoff, self.newest).await?
            && oldest_kept > ledger.read_floor().await?
            && self.is_surely_old(oldest_kept, &measured).await?
            && !self.is_being_repaired().await
            && let Some(state) = ledger.state_at(oldest_kept).await?
        {
            Box::pin(removed::note_up_to(ledger, &self.head, oldest_kept)).await?;
            ledger.write_checkpoint(state).await?;
            // The versions that say the same are about to go, so it had better be readable.
            if let Some(read_back) = ledger.checkpoint(oldest_kept).await? {
                self.update_head_hint().await?;
                ledger.floor.raise(Slot(oldest_kept.0)).await?;
                // A repair may have got there first, and starts from the last floor in the chain.
                if ledger.floor.mark().lowest_kept() == Slot(oldest_kept.0) {
                    return Ok(read_back);
                }
            }
        }
        ledger.state_at_floor().await
    }

    /// A claim that is dated after this round's time may be from before the store's clock was set back.
    async fn is_being_repaired(&self) -> bool {
        let claim = claim_of(self.ledger, Party::Repair).await;
        claim.is_some_and(|it| it.last_modified < self.now + LONGEST_GRACE)
    }

    /// Whether other [dates] bear out the two by which `version` is older than the history.
    async fn is_surely_old(&self, version: Version, measured: &MeasuredTime) -> Result<bool> {
        let Ledger { bucket, table, .. } = self.ledger;
        let (earlier, written) = match self.ledger.dates_up_to(version).await {
            Err(Error::Conflicted(_)) => return Ok(false),
            dates => dates?,
        };
        let now = self.now.min(bucket.witness_time(&table.collected_key()).await?);
        let now_ms = now.timestamp_millis();
        let written_ms = self.ledger.written_by_ms(version, (earlier, written), now).await?;
        let written_ms = written_ms.filter(|&it| !dates::is_leap(it, now_ms, self.history));
        if written_ms != Some(written.timestamp_millis()) {
            tracing::warn!(%table, %version, %written, %now, "keeping history: the store's dates are in doubt");
        }
        Ok(written_ms.is_some_and(|it| measured.between(it, now_ms) > self.history))
    }

    /// Writers that have been idle start from the head hint, which must not be left behind.
    async fn update_head_hint(&self) -> Result<()> {
        if HeadHint::read_hint(self.ledger).await?.is_some_and(|hint| hint.next >= self.head.next) {
            return Ok(());
        }
        HeadHint::at(self.ledger, &self.head).await?.write_hint(self.ledger).await
    }

    /// Deletes what only versions before the floor need, as far as the pins allow.
    async fn delete_before(&self, at_floor: Arc<State>) -> Result<()> {
        let Ledger { bucket, table, .. } = self.ledger;
        let Some(floor) = at_floor.next.previous() else { return Ok(()) };
        // A repair may have ended since the head was read. And a `RESTORE` would undo a drop, with the record.
        let is_by_floor = at_floor.next > self.head.next || self.head.given_up.is_none();
        let newest = if is_by_floor { &at_floor } else { &self.head };
        let mut log = self.list(&table.log_prefix(), Version(0), floor).await?;
        let mut files = self.files_given_up_by(&at_floor).await?;
        given_up::spare(bucket, newest, &mut log).await?;
        given_up::spare(bucket, newest, &mut files).await?;
        if log.is_empty() && files.is_empty() {
            return Ok(());
        }
        if let Some(pinned) = self.pinned().await?.oldest_version.filter(|&pinned| pinned < floor) {
            let is_checkpoint = |key: &&String| {
                leading_version(key)
                    .is_some_and(|it| it <= pinned && **key == table.checkpoint_key(it))
            };
            let Some(kept) = log.iter().rfind(is_checkpoint).and_then(|key| leading_version(key))
            else {
                return Ok(());
            };
            let Some(state) = self.ledger.checkpoint(kept).await? else { return Ok(()) };
            log.retain(|key| leading_version(key) < Some(kept));
            files = self.files_given_up_by(&state).await?;
            given_up::spare(bucket, newest, &mut files).await?;
        }
        tracing::debug!(%table, %floor, log = log.len(), files = files.len(), "collecting");
        bucket.delete(&files).await?;
        Ok(bucket.delete(&log).await?)
    }

    /// The data files and summaries that are in neither `state` nor any later one.
    async fn files_given_up_by(&self, state: &State) -> Result<Vec<String>> {
        let mut keys = self.list_files(Version(0), state.watermark).await?;
        keys.retain(|key| state.is_below_watermark(key) && !has_file(state, key));
        if let Some(live) = keys.iter().find(|key| has_file(&self.head, key))
            && state.next <= self.head.next
        {
            return Err(Error::damaged(live, "it is live, yet a checkpoint gives it up"));
        }
        Ok(keys)
    }

    /// Only the newest state has a use for these, and no reader pins them.
    async fn delete_commit_requests_and_runs(&self) -> Result<()> {
        let Ledger { bucket, table, .. } = self.ledger;
        let mut garbage =
            self.list(&table.key_runs_prefix(), Version(0), self.head.watermark).await?;
        garbage.retain(|key| self.head.is_below_watermark(key) && !has_run(&self.head, key));
        if !garbage.is_empty() && !self.lists_every_run().await? {
            // The runs that were merged into a lost one may be all that is left of its keys.
            garbage.clear();
        }
        let (sizes, abandoned_before) =
            (self.table.common.key_sizes(), self.time_before(ABANDONED_AFTER));
        garbage.extend(index::garbage(bucket, &self.head, sizes, abandoned_before).await?);
        for line in bucket.list(&table.write_queues_prefix()).await? {
            if self.is_dead_commit_request(&line).await? {
                garbage.push(line.key);
            }
        }
        Ok(bucket.delete(&garbage).await?)
    }

    async fn lists_every_run(&self) -> Result<bool> {
        let (folder, end) = (self.ledger.table.key_runs_prefix(), self.head.next.next());
        let keys = self.list(&folder, Version(0), end).await?;
        let listed = keys.iter().filter(|key| has_run(&self.head, key));
        Ok(listed.count() == self.head.key_runs.len())
    }

    async fn is_dead_commit_request(&self, line: &Listed) -> Result<bool> {
        let Some((node, slot)) = TableName::parse_commit_request_key(&line.key) else {
            return Ok(false);
        };
        Ok(match is_spent(&self.head, node, slot) {
            Some(is_spent) => is_spent,
            None if line.last_modified > self.time_before(self.grace()) => false,
            None => (self.ledger.bucket.get(&line.key).await?).is_some_and(|object| {
                CommitRequest::decode(&line.key, &object.bytes).is_stray(self.head.watermark)
            }),
        })
    }

    /// Commits a version only if that gets rid of something, so a tidy table's ledger stands still.
    /// Returns false if it knows that there is nothing to get rid of.
    async fn raise_watermark(&self) -> Result<bool> {
        let (head, table) = (&self.head, &self.ledger.table);
        let cutoff = self.time_before(self.grace());
        let Some(aged) = self.ledger.version_at(cutoff, self.newest).await? else {
            return Ok(true);
        };
        // What was begun after the newest version can be passed only once there has been another.
        let end = if aged == self.newest { head.next.next() } else { aged.next() };
        let files = self.list_files(head.watermark, end).await?;
        let runs = self.list(&table.key_runs_prefix(), head.watermark, end).await?;
        if files.iter().all(|key| has_file(head, key))
            && runs.iter().all(|key| has_run(head, key))
            && head
                .write_queues
                .values()
                .all(|write_queue| write_queue.fenced_in.is_none_or(|version| version > aged))
        {
            return Ok(false);
        }
        let Pinned { oldest_version, lowest_base_version } = self.pinned().await?;
        let watermark = oldest_version.map_or(aged, |pinned| pinned.min(aged)).next();
        let held = Box::pin(self.table.collect_receipts(self.now)).await?;
        let watermark = lowest_base_version.into_iter().chain(held).fold(watermark, Version::min);
        if watermark > head.watermark || watermark == head.next {
            self.update_head_hint().await?;
            let request = Request::new(None, Operation::Condemn(watermark));
            self.table.writer().await?.submit(request).await?;
        }
        Ok(true)
    }

    async fn list_files(&self, from: Version, end: Version) -> Result<Vec<String>> {
        let table = &self.ledger.table;
        let files = self.list(&table.data_prefix(), from, end).await?;
        Ok([files, self.list(&table.summaries_prefix(), from, end).await?].concat())
    }

    /// The keys in `folder` that begin with a version in `from..end`. Names sort by that version, so
    /// the bulk of the history, which is newer, is never listed.
    async fn list(&self, folder: &str, from: Version, end: Version) -> Result<Vec<String>> {
        if from >= end {
            return Ok(Vec::new());
        }
        let (after, before) = (boundary(folder, from), boundary(folder, end));
        let lines = self.ledger.bucket.list_between(folder, Some(after), Some(before)).await?;
        let keys = lines.into_iter().map(|line| line.key);
        Ok(keys.filter(|key| leading_version(key).is_some_and(|it| it < end)).collect())
    }
}

/// Whether no version after `state` can take the commit request in `slot`. `None` if the write queue has been
/// forgotten, or is slow to begin.
pub(crate) fn is_spent(state: &State, node: NodeId, slot: Slot) -> Option<bool> {
    let write_queue = state.write_queues.get(&node)?;
    Some(if write_queue.fenced_in.is_some() {
        slot != write_queue.next
    } else {
        slot < write_queue.next
    })
}

/// Whether `key` is a live or prepared file of `state`, or a summary of one.
fn has_file(state: &State, key: &str) -> bool {
    TableName::file_path_of(key).is_some_and(|path| {
        state.files.contains_key(path.as_str()) || state.has_prepared_file(&path)
    })
}

fn has_run(state: &State, key: &str) -> bool {
    state.key_runs.iter().any(|run| state.table.key_run_key(&run.id) == key)
}
