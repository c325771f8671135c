//! A table's ledger: the Delta log as a chain of versions, and this node's view of it.
//!
//! The newest state is found without a listing: start from the state last seen, or from a
//! checkpoint, and GET versions until one is missing. That GET was sent after the question was
//! asked, so the answer has every write acknowledged before it, on any node.
//!
//! Old versions may be deleted under a [`Floor`], which always stands on a checkpoint. Entries are
//! handed out as they were read; whoever acts on one calls [`Ledger::is_intact_from`] afterwards.
//! How the end is told from a version that the store has lost is in [`losses`].

pub(crate) mod acknowledged;
mod change;
mod checkpoints;
pub(crate) mod dates;
mod entry;
mod history;
mod losses;
pub(crate) mod rebase;
mod rivals;
mod state;
mod tombstones;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Claim, Floor, Moment, Task};
use apiary_swarm::NodeId;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use self::change::Change;
pub(crate) use self::entry::{CommitResult, Damage, Entry, OperationName, Outcome, Stamp};
pub use self::history::{AsOf, Commit, history};
pub(crate) use self::losses::{Care, Position};
use self::losses::{End, Reading, Witnesses};
pub(crate) use self::state::State;
use crate::{Error, Result, TableName};

const CACHED_ENTRIES: usize = 16;
const MOST_READ_AHEAD: u64 = 64;
/// About the time between versions of a busy table, for guessing how many we have missed.
const USUAL_PACE: Duration = Duration::from_millis(200);
/// A table that has gone this long without a checkpoint worth loading is no longer busy.
const CHECKPOINTED_WITHIN: Duration = Duration::from_secs(60);
/// A state older than this may be a long way behind, so callers take turns to bring it up to date.
const WARM_FOR: Duration = Duration::from_secs(10);

/// A position in a table's history.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version(pub u64);

impl Version {
    pub(crate) fn next(self) -> Version {
        Version(self.0 + 1)
    }

    pub(crate) fn previous(self) -> Option<Version> {
        self.0.checked_sub(1).map(Version)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Debug)]
pub(crate) struct Ledger {
    pub(crate) bucket: Bucket,
    pub(crate) table: TableName,
    pub(crate) floor: Floor,
    recent_entries: Mutex<BTreeMap<Version, Arc<Entry>>>,
    known: Mutex<Option<Known>>,
    /// The furthest that the ledger has been seen to reach, by any means, and when it last was.
    reach: Mutex<Option<(Version, Moment)>>,
    witnesses: Mutex<Witnesses>,
    cold_start: tokio::sync::Mutex<()>,
    /// False for checks and backups, which only read.
    reports_losses: bool,
}

/// The chance that a snapshot was read from below the floor or up to a lost version, and so is stale
/// or never was. Nothing that comes of the snapshot may be shown or written until this has been
/// settled.
#[must_use]
#[derive(Debug)]
pub struct Doubt(Option<Task<Result<bool>>>);

impl Doubt {
    /// Whether the snapshot is the real thing.
    pub async fn is_unfounded(self) -> Result<bool> {
        match self.0 {
            Some(check) => check.await,
            None => Ok(true),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum FloorCheck {
    Now,
    Later,
}

/// The check that a state has yet to pass: where its reader set out, and where it stopped.
type Unchecked = (Position, End);

/// A state that passed the floor's check.
#[derive(Debug, Clone)]
struct Known {
    state: Arc<State>,
    at: Moment,
    last_moved: Option<Moment>,
}

impl Ledger {
    pub(crate) fn new(bucket: Bucket, table: TableName) -> Ledger {
        Ledger {
            floor: Floor::new(bucket.clone(), table.floor_prefix()),
            bucket,
            table,
            recent_entries: Mutex::default(),
            known: Mutex::default(),
            reach: Mutex::default(),
            witnesses: Mutex::default(),
            cold_start: Default::default(),
            reports_losses: false,
        }
    }

    /// The table as it was last read, if it is in memory.
    pub(crate) fn known_definition(&self) -> Option<Arc<crate::Definition>> {
        self.known.lock().as_ref()?.state.definition.clone()
    }

    /// A state with every version that was committed before the call.
    pub(crate) async fn latest(&self) -> Result<Arc<State>> {
        Ok(self.read_to_end(FloorCheck::Now, Care::Usual).await?.0)
    }

    /// The same, with a [thorough](Care::Thorough) look for lost versions.
    pub(crate) async fn surely_latest(&self) -> Result<Arc<State>> {
        Ok(self.read_to_end(FloorCheck::Now, Care::Thorough).await?.0)
    }

    /// The error for a `file` that is not in the bucket: a conflict if it has been replaced, or else damage.
    pub(crate) async fn why_missing(&self, file: &crate::DataFile) -> Error {
        match self.latest().await {
            Ok(state) if state.definition.is_none() => Error::NotFound(self.table.clone()),
            Ok(state) if state.files.contains_key(file.add.path.as_str()) => {
                Error::damaged(&file.key, "it is missing")
            }
            Ok(_) => Error::Conflicted(self.table.clone()),
            Err(error) => error,
        }
    }

    /// The same one round trip sooner, with the floor's check under way.
    pub(crate) async fn likely_latest(self: &Arc<Self>) -> Result<(Arc<State>, Doubt)> {
        let (state, unchecked) = self.read_to_end(FloorCheck::Later, Care::Thorough).await?;
        let check = unchecked.map(|(start, end)| {
            let (this, state) = (self.clone(), state.clone());
            self.bucket.spawn(async move {
                let is_intact = match this.judge(start, end, Care::Thorough).await {
                    // The reader tries again, and there may be a way round the damage.
                    Err(error) if error.is_damage() => false,
                    reading => reading? == Reading::Whole,
                };
                Ok(is_intact.then(|| this.publish(state)).is_some())
            })
        });
        Ok((state, Doubt(check)))
    }

    async fn read_to_end(
        &self,
        check: FloorCheck,
        care: Care,
    ) -> Result<(Arc<State>, Option<Unchecked>)> {
        let env = self.bucket.env();
        let warm = || self.known.lock().clone().filter(|known| env.since(known.at) < WARM_FOR);
        if warm().is_none() {
            let _turn = self.cold_start.lock().await;
            if warm().is_none() {
                return self.catch_up(FloorCheck::Now, care).await;
            }
        }
        self.catch_up(check, care).await
    }

    async fn catch_up(
        &self,
        check: FloorCheck,
        care: Care,
    ) -> Result<(Arc<State>, Option<Unchecked>)> {
        let env = self.bucket.env();
        let known = self.known.lock().clone();
        let empty = || Arc::new(State::empty(self.table.clone()));
        let mut base = known.as_ref().map_or_else(empty, |known| known.state.clone());
        let mut window = match &known {
            Some(Known { at, last_moved: Some(moved), .. }) if *at - *moved < USUAL_PACE * 5 => {
                2 + env.since(*at).div_duration_f64(USUAL_PACE) as u64
            }
            Some(_) => 1,
            None => MOST_READ_AHEAD,
        };
        let mut state = base.clone();
        let mut may_skip = true;
        let is_long_ago = known.is_some_and(|known| env.since(known.at) > CHECKPOINTED_WITHIN);
        loop {
            window = window.min(MOST_READ_AHEAD);
            if window == MOST_READ_AHEAD && std::mem::take(&mut may_skip) {
                match self.checkpoint_well_after(&state).await? {
                    Some(checkpoint) => (base, state) = (checkpoint.clone(), checkpoint),
                    None if state.next == Version(0) || is_long_ago => window = 4,
                    None => {}
                }
            }
            let reading = match self.read_on(&mut state, window).await {
                Ok(None) => {
                    window *= 4;
                    continue;
                }
                Ok(Some(end)) if check == FloorCheck::Later && state.definition.is_some() => {
                    return Ok((state, Some((base.position(), end))));
                }
                Ok(Some(end)) => self.judge(base.position(), end, care).await,
                // What lies below the floor need not make sense.
                Err(error) if error.is_damage() => {
                    match self.is_intact_after(base.position()).await {
                        Ok(false) => Ok(Reading::BelowFloor),
                        intact => intact.and(Err(error)),
                    }
                }
                Err(error) => Err(error),
            };
            base = match reading {
                Ok(Reading::Whole) => return Ok((self.publish(state), None)),
                Ok(Reading::CutShort) => state,
                Ok(Reading::BelowFloor) => self.checkpoint_to_start_afresh().await?,
                Err(error) if error.is_damage() => self.checkpoint_past(&state, error).await?,
                Err(error) => return Err(error),
            };
            (state, window, may_skip) = (base.clone(), 4, false);
        }
    }

    /// Applies up to `most` versions to `state`, asked for all at once, and says where the ledger
    /// ends if it does before that.
    async fn read_on(&self, state: &mut Arc<State>, most: u64) -> Result<Option<End>> {
        let reach_before = self.reach().unwrap_or_default();
        // One more is asked for, as the successor of the last.
        let versions = (state.next.0..=state.next.0 + most).map(Version);
        let mut reads =
            Vec::from_iter(versions.map(|it| self.bucket.spawn(self.fetch(it)))).into_iter();
        for _ in 0..most {
            let Some(entry) = reads.next().expect("that many were asked for").await? else {
                let successor = reads.next().expect("one more was asked for");
                return Ok(Some(End { version: state.next, reach_before, successor }));
            };
            self.compare_stamps(state.position(), entry.follows).await;
            *state = Arc::new(state.after(&self.remember(entry))?);
        }
        Ok(None)
    }

    fn publish(&self, state: Arc<State>) -> Arc<State> {
        self.note_reach(state.next);
        let now = self.bucket.env().now();
        let mut known = self.known.lock();
        let (state, last_moved) = match known.take() {
            Some(old) if old.state.next >= state.next => (old.state, old.last_moved),
            old => (state, old.map(|_| now)),
        };
        *known = Some(Known { state: state.clone(), at: now, last_moved });
        state
    }

    /// Frees what it holds in memory, for a table that is closed while its post-commit work go on.
    pub(crate) fn forget_all(&self) {
        self.forget_entries();
        self.forget_state();
    }

    fn forget_entries(&self) {
        self.recent_entries.lock().clear();
    }

    /// Has the next reader start from what is in the bucket. How far the ledger reached is kept.
    fn forget_state(&self) {
        *self.known.lock() = None;
    }

    /// Takes note that every version before `next` exists, and that few if any more do.
    pub(crate) fn note_reach(&self, next: Version) {
        let mut reach = self.reach.lock();
        let furthest = reach.map_or(next, |(known, _)| known.max(next));
        *reach = Some((furthest, self.bucket.env().now()));
    }

    /// The furthest that the ledger is known to reach.
    pub(crate) fn reach(&self) -> Option<Version> {
        self.reach.lock().map(|(next, _)| next)
    }

    /// The furthest that the ledger is known to reach, if there was news of it within `age`.
    pub(crate) fn reach_within(&self, age: Duration) -> Option<Version> {
        let (next, at) = (*self.reach.lock())?;
        (self.bucket.env().since(at) <= age).then_some(next)
    }

    /// The oldest version that is kept.
    pub(crate) async fn read_floor(&self) -> Result<Version> {
        Ok(Version(self.floor.read().await?.0))
    }

    /// A version that the floor had reached when it was last read.
    pub(crate) fn known_floor(&self) -> Version {
        Version(self.floor.mark().lowest_kept().0)
    }

    /// Whether what was read or won from `version` onwards, before this call, was the real thing.
    pub(crate) async fn is_intact_from(&self, version: Version) -> Result<bool> {
        Ok(self.read_floor().await? <= version)
    }

    /// Up to `most` consecutive entries from `from`, asked for all at once. If there are fewer, the
    /// next version did not exist at some time during the call.
    pub(crate) async fn read(&self, from: Version, most: u64) -> Result<Vec<Arc<Entry>>> {
        let versions = (from.0..from.0 + most).map(Version);
        let mut reads: FuturesOrdered<_> = versions.map(|version| self.fetch(version)).collect();
        let mut entries = Vec::new();
        while let Some(entry) = reads.next().await.transpose()?.flatten() {
            entries.push(self.remember(entry));
        }
        Ok(entries)
    }

    /// The same from the [compact headers](crate::compact_header) of those versions, with only what concerns the writer on
    /// `node`. `None` if one of them has no compact header.
    pub(crate) async fn read_compact_headers(
        &self,
        from: Version,
        most: u64,
        node: NodeId,
    ) -> Result<Option<Vec<Arc<Entry>>>> {
        let read = |version| async move {
            let recent = self.recent_entries.lock().get(&version).cloned();
            if recent.is_some() {
                return Result::Ok(Some(recent));
            }
            let key = self.table.version_key(version);
            let opening =
                self.bucket.get_range(&key, 0..Entry::COMPACT_HEADER_WITHIN_BYTES).await?;
            Ok(opening
                .map(|it| Entry::from_compact_header(&key, version, &it.bytes, node).map(Arc::new)))
        };
        let mut reads: FuturesOrdered<_> = (from.0..from.0 + most).map(Version).map(read).collect();
        let mut entries = Vec::new();
        while let Some(entry) = reads.next().await.transpose()?.flatten() {
            entries.push(entry);
        }
        Ok(entries.into_iter().collect())
    }

    /// The entry of `version`, from memory if it is recent.
    fn fetch(&self, version: Version) -> impl Future<Output = Result<Option<Arc<Entry>>>> + use<> {
        let recent = self.recent_entries.lock().get(&version).cloned();
        let (bucket, table) = (self.bucket.clone(), self.table.clone());
        async move {
            if recent.is_some() {
                return Ok(recent);
            }
            let Some(object) = bucket.get(&table.version_key(version)).await? else {
                return Ok(None);
            };
            Ok(Some(Arc::new(Entry::decode(&table, version, &object.bytes)?)))
        }
    }

    fn remember(&self, entry: Arc<Entry>) -> Arc<Entry> {
        let mut recent = self.recent_entries.lock();
        recent.insert(entry.version, entry.clone());
        if recent.len() > CACHED_ENTRIES {
            recent.pop_first();
        }
        entry
    }

    /// Races for `entry`'s version, and says whether it won.
    pub(crate) async fn claim(&self, entry: &Arc<Entry>) -> Result<bool> {
        let key = self.table.version_key(entry.version);
        match self.bucket.claim(&key, entry.encode(&self.table)).await? {
            Claim::Won => drop(self.remember(entry.clone())),
            // The loser discards its files. Whatever does not read as another committer's version
            // may be our own, damaged in the store or on its way here.
            Claim::Lost(theirs) => {
                return match Entry::decode(&self.table, entry.version, &theirs.bytes)? {
                    theirs if theirs.stamp != entry.stamp => Ok(false),
                    _ => Err(Error::damaged(key, "it is not as it was written")),
                };
            }
        }
        Ok(true)
    }
}
