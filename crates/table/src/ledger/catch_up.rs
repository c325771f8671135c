//! Finding the head of the ledger, at a cost that does not depend on how long the node was idle.
//!
//! 1. The reader starts from the state that it last saw. If it has likely missed many versions, it takes the
//!    state in the [manifest list](super::manifest_list) instead, or failing that a checkpoint. If that
//!    guess is from long ago, a query's reader asks for the list beside step 2. It also takes that step beside
//!    the reads of any manifests that it lacks.
//! 2. It asks at once for the versions that it expects, for a few more, and for the [witnesses](super::losses).
//!    The first empty slot is the end. That GET was sent after the question was asked, so the state has every
//!    write that was acknowledged before it, on any node.
//! 3. It reads the floor. That must come after the empty slot, which might otherwise have been deleted in
//!    between, so a query runs meanwhile and holds its rows back until the [`SnapshotCheck`] is settled.
//!
//! The guesses of how many versions were missed decide only what is asked for, and never where the end is.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Moment, Task};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared, WeakShared, try_join_all};

use super::losses::{Asked, Care, End, LONGEST_PROBED_HOLE, Reading};
use super::manifest_list::LISTED_EVERY_VERSIONS;
use super::old_manifests::fetch_all;
use super::{Entry, Ledger, MOST_READ_AHEAD, Position, State};
use crate::recovery::bulk::unless_damaged;
use crate::{Result, Version};

/// Asking for more versions than this takes longer than a round trip for the manifest list.
const MOST_WORTH_READING: u64 = 16;
/// About how long the manifest list takes to follow the version that it is due for.
const LIST_DELAY: Duration = Duration::from_secs(1);
/// A table is taken to be no longer written once its last version is older than this, and than
/// several of its usual gaps between versions. The margin allows for a version being dated before
/// its rows are uploaded.
const STOPPED_AFTER: Duration = Duration::from_secs(5);
/// A table that has gone this long without a manifest list worth loading is no longer busy.
const LISTED_WITHIN: Duration = Duration::from_secs(60);
/// A state older than this may be a long way behind, so callers take turns to bring it up to date.
const WARM_FOR: Duration = Duration::from_secs(10);
/// How many versions are expected where there is nothing to go by.
const FEW: u64 = 3;
/// At most this many readings of the ledger for queries begin in one round trip, so that a burst of
/// queries shares two readings.
const READINGS_PER_ROUND_TRIP: u32 = 8;

/// A check of a snapshot that may still be under way. The snapshot may have been read from below
/// the floor, or only up to a version that the store has lost, and so be stale or never have been
/// the table's state. Nothing that is computed from it may be shown or written until the check has
/// passed.
#[must_use]
#[derive(Debug, Clone)]
pub struct SnapshotCheck(Option<Shared<BoxFuture<'static, Result<bool>>>>);

impl SnapshotCheck {
    /// Waits for the check, and returns true if the snapshot is valid.
    pub async fn passes(self) -> Result<bool> {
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

/// A state that has passed its checks, and so is known to be part of the table's history.
#[derive(Debug, Clone)]
pub(super) struct Known {
    pub(super) state: Arc<State>,
    /// When it was last taken to be the head.
    pub(super) at: Moment,
    /// About when its last version was written.
    written_at: Moment,
}

impl Known {
    fn start(&self, now: Moment) -> Start {
        let (pace, idle) = (self.state.pace, now - self.at);
        let had_stopped = self.at - self.written_at > STOPPED_AFTER.max(pace * 5);
        let expected = if had_stopped { 0 } else { idle.div_duration_f64(pace) as u64 };
        let (may_skip, is_old) = (idle > LIST_DELAY * 2, idle > STOPPED_AFTER);
        Start { state: self.state.clone(), expected, may_skip, is_old, begun: None }
    }
}

/// Where a reading sets out.
struct Start {
    state: Arc<State>,
    /// How many versions are likely to follow.
    expected: u64,
    /// Whether the manifest list may be further on.
    may_skip: bool,
    /// Whether `expected` rests on what the table did so long ago that it may be far too few.
    is_old: bool,
    /// What was asked while the state was being loaded.
    begun: Option<(Round, Asked)>,
}

/// Versions that have been asked for all at once.
struct Round {
    first: Version,
    asked_at: Moment,
    /// The ledger was known to reach this far before then.
    reach_before: Version,
    /// The last is only the successor of the one before it.
    reads: Vec<Task<Result<Option<Arc<Entry>>>>>,
}

/// How far a manifest list is likely to be behind a ledger of this `pace`.
fn lag_of_list(pace: Duration) -> Duration {
    LIST_DELAY + pace * LISTED_EVERY_VERSIONS as u32 / 2
}

impl Start {
    /// Whether a busy table was last seen long ago, during a pause in its writes.
    fn may_have_resumed(&self) -> bool {
        let was_busy = self.state.is_worth_listing() && self.state.pace < STOPPED_AFTER;
        was_busy && self.is_old && self.expected == 0
    }

    /// From a `state` that no manifest list is known to be ahead of.
    fn without_list(state: Arc<State>, expected: u64) -> Start {
        Start { state, expected, may_skip: false, is_old: false, begun: None }
    }
}

/// The readings that queries share.
#[derive(Debug, Default)]
pub(super) struct SharedReadings {
    /// A reading that has yet to ask for any version. A query that arrives now can share it, and
    /// still see every write that was acknowledged before it arrived.
    upcoming: Option<WeakShared<BoxFuture<'static, Result<Likely>>>>,
    /// When the last reading began, if it is still under way.
    began_at: Option<Moment>,
}

type Likely = (Arc<State>, SnapshotCheck);

impl Ledger {
    /// A state with every version that was committed before the call.
    pub(crate) async fn latest(&self) -> Result<Arc<State>> {
        self.read_to_end(Care::Usual).await
    }

    /// Like `latest`, with a [thorough](Care::Thorough) look for lost versions.
    pub(crate) async fn latest_checked_thoroughly(&self) -> Result<Arc<State>> {
        self.read_to_end(Care::Thorough).await
    }

    async fn read_to_end(&self, care: Care) -> Result<Arc<State>> {
        let state = self.partial_latest(care).await?;
        if fetch_all(state.files.manifests()).await? {
            return Ok(state);
        }
        // A manifest could not be fetched. The manifest list may name newer ones by now, so the
        // reader starts again from the bucket.
        self.forget_state();
        let state = Box::pin(self.partial_latest(care)).await?;
        state.fetch(state.files.manifests()).await.map(|()| state)
    }

    /// [`Ledger::latest`] without fetching any [old manifests](super::old_manifests).
    pub(crate) async fn partial_latest(&self, care: Care) -> Result<Arc<State>> {
        let env = self.bucket.env();
        let is_cold = || self.known.lock().as_ref().is_none_or(|it| env.since(it.at) >= WARM_FOR);
        let turn = OptionFuture::from(is_cold().then(|| self.cold_start.lock())).await;
        let _turn = turn.filter(|_| is_cold());
        Ok(self.catch_up(self.start(FloorCheck::Now).await?, FloorCheck::Now, care).await?.0)
    }

    /// [`Ledger::partial_latest`] one round trip sooner, with the floor's check under way.
    pub(crate) async fn latest_with_pending_check(self: &Arc<Self>) -> Result<Likely> {
        let reading = {
            let mut shared = self.shared_readings.lock();
            let reading =
                shared.upcoming.as_ref().and_then(WeakShared::upgrade).unwrap_or_else(|| {
                    self.bucket.spawn(self.clone().read_for_queries()).boxed().shared()
                });
            shared.upcoming = reading.downgrade();
            reading
        };
        reading.await
    }

    async fn read_for_queries(self: Arc<Self>) -> Result<Likely> {
        let (env, last_began_at) = (self.bucket.env(), self.shared_readings.lock().began_at);
        if let Some(at) = last_began_at {
            env.sleep_until(at + self.bucket.round_trip() / READINGS_PER_ROUND_TRIP).await;
        }
        let start = self.start(FloorCheck::Later).await;
        self.stop_sharing();
        let start = start?;
        let read_from = |start| self.catch_up(start, FloorCheck::Later, Care::Thorough);
        // A table that was quiet may have become busy, which the first round would only reveal. So the list is
        // asked for beside that round, and the reading begins anew from there if that is beyond the round's versions.
        let doubted = start.is_old.then(|| start.state.clone()).filter(|it| it.is_worth_listing());
        let (began, expected) = (env.now(), start.expected);
        let far_ahead = async {
            if let Some(state) = doubted
                && let Ok(Some(listed)) = self.start_from_list(&state).await
                && listed.state.next.0 > state.next.0 + expected + expected / 2 + FEW
            {
                return listed;
            }
            std::future::pending().await
        };
        let read = tokio::select! {
            biased;
            listed = far_ahead => {
                self.dismiss_listing_since(began);
                Box::pin(read_from(listed)).await
            }
            read = read_from(start) => read,
        };
        self.shared_readings.lock().began_at = None;
        let (state, unchecked) = read?;
        let check = unchecked.map(|(start, end)| {
            let (this, state, at) = (self.clone(), state.clone(), end.asked_at);
            let check = self.bucket.spawn(async move {
                let is_intact = match this.judge(start, end, Care::Thorough).await {
                    // The reader tries again, and there may be a way round the damage.
                    Err(error) if error.is_damage() => false,
                    reading => reading? == Reading::Whole,
                };
                Ok(is_intact.then(|| this.learn(state, at)).is_some())
            });
            check.boxed().shared()
        });
        Ok((state, SnapshotCheck(check)))
    }

    /// No more queries may share the upcoming reading: one that arrives from now on may follow a write that its GETs miss.
    fn stop_sharing(&self) {
        let began_at = Some(self.bucket.env().now());
        *self.shared_readings.lock() = SharedReadings { upcoming: None, began_at };
    }

    /// Waits until some reader has a state that is only a few versions behind the head, and guesses how many.
    /// It makes no request.
    pub(crate) async fn until_recent(&self) -> (Arc<State>, u64) {
        let recent = |_: &()| self.nearby_start().filter(|it| !it.may_have_resumed());
        let Start { state, expected, .. } = self.learnt.until(recent).await;
        (state, expected)
    }

    fn nearby_start(&self) -> Option<Start> {
        let start = self.known.lock().as_ref()?.start(self.bucket.env().now());
        (start.expected <= MOST_WORTH_READING || !start.may_skip).then_some(start)
    }

    async fn start(&self, check: FloorCheck) -> Result<Start> {
        let env = self.bucket.env();
        if let Some(start) = self.nearby_start() {
            return Ok(start);
        }
        let _turn = self.skipping.lock().await;
        if let Some(start) = self.nearby_start() {
            return Ok(start);
        }
        let known = self.known.lock().clone();
        let Some(Known { state, at, .. }) = known else { return self.first_start().await };
        let expected = if env.since(at) > LISTED_WITHIN { FEW } else { MOST_WORTH_READING };
        let listed = match check {
            FloorCheck::Now => self.start_from_list(&state).await?,
            FloorCheck::Later => Box::pin(self.start_from_list_beside_versions(&state)).await?,
        };
        Ok(listed.unwrap_or(Start::without_list(state, expected)))
    }

    /// [`Ledger::start_from_list`] for the upcoming reading of queries. If the list names manifests that have to be
    /// fetched, the versions after it are asked for meanwhile.
    async fn start_from_list_beside_versions(&self, state: &State) -> Result<Option<Start>> {
        let Some(list) = self.read_list().await? else { return Ok(None) };
        let (first, expected) =
            (list.position.next, lag_of_list(list.pace).div_duration_f64(list.pace));
        let mut listed = std::pin::pin!(self.state_in(list, state));
        if let Some(listed) = listed.as_mut().now_or_never() {
            return Ok(listed?.map(|it| self.start_from_listed(it)));
        }
        self.stop_sharing();
        let witnesses = self.ask_witnesses(first);
        let round = self.ask_for(first, expected as u64, Care::Thorough);
        let start = listed.await.map(|listed| listed.map(|it| self.start_from_listed(it)));
        match start {
            Ok(Some(start)) if start.state.next == first => {
                Ok(Some(Start { begun: Some((round, witnesses)), ..start }))
            }
            other => {
                self.dismiss_witnesses(&witnesses);
                other
            }
        }
    }

    async fn first_start(&self) -> Result<Start> {
        let empty = Arc::new(State::empty(self.table.clone()));
        let (listed, last) =
            futures::try_join!(self.start_from_list(&empty), self.last_checkpoint())?;
        if let Some(start) = listed {
            return Ok(start);
        }
        // A ledger this short has a checkpoint once it has been trimmed, as a small table's soon is.
        if let Some(version) = last.filter(|&it| it == self.known_floor() && it.0 < MOST_READ_AHEAD)
            && let Some(state) = Box::pin(self.checkpoint_if_sound(version)).await?
        {
            return Ok(Start::without_list(state, FEW));
        }
        Ok(match self.checkpoint_well_after(&empty, last).await? {
            Some(state) => Start::without_list(state, MOST_READ_AHEAD),
            None => Start::without_list(empty, FEW),
        })
    }

    /// The state in the manifest list, if that is further on than `state`. Other readers may use it at once.
    async fn start_from_list(&self, state: &State) -> Result<Option<Start>> {
        let is_first = self.is_of_node && self.known.lock().is_none();
        let listed = match is_first {
            true => Box::pin(self.checked_listed_state_after(state)).await?,
            false => Box::pin(self.listed_state_after(state)).await?,
        };
        Ok(listed.map(|it| self.start_from_listed(it)))
    }

    fn start_from_listed(&self, listed: Arc<State>) -> Start {
        let (now, lag) = (self.bucket.env().now(), lag_of_list(listed.pace));
        let Start { state, expected, .. } = self.learn(listed, now.earlier_by(lag)).start(now);
        Start::without_list(state, expected)
    }

    /// The listed state for a node that opens the table. A power cut harms the newest objects, so that node also
    /// reads the floor's last entry and the last versions that the list stands for. If one of those versions is
    /// unsound it does without the list, and so meets the damage.
    async fn checked_listed_state_after(&self, state: &State) -> Result<Option<Arc<State>>> {
        let listed = async {
            let Some(list) = self.read_list().await? else { return Ok((None, None)) };
            let end = list.position.next;
            self.note_reach(end);
            let if_unsound = |version| async move {
                let entry = unless_damaged(self.fetch(version, Care::Thorough).await)?;
                Result::Ok(entry.flatten().is_none().then_some(version))
            };
            let last = (end.0.saturating_sub(MOST_WORTH_READING)..end.0).map(Version);
            let (listed, unsound) =
                futures::try_join!(self.state_in(list, state), try_join_all(last.map(if_unsound)))?;
            Result::Ok((listed, unsound.into_iter().flatten().max()))
        };
        let floor = async { Ok(Version(Box::pin(self.floor.read_first()).await?.0)) };
        let ((listed, last_unsound), floor) = futures::try_join!(listed, floor)?;
        Ok(listed.filter(|listed| last_unsound < Some(floor) && listed.next >= floor))
    }

    async fn catch_up(
        &self,
        Start { state: mut base, mut expected, mut may_skip, begun, .. }: Start,
        check: FloorCheck,
        care: Care,
    ) -> Result<(Arc<State>, Option<Unchecked>)> {
        let (mut state, mut may_load_checkpoint) = (base.clone(), true);
        let mut least_expected = FEW + 1;
        let is_near_end = care == Care::Thorough && state.stamp.is_some();
        let (mut begun, asked) = begun.unzip();
        let mut asked = asked.or_else(|| is_near_end.then(|| self.ask_witnesses(state.next)));
        loop {
            let round = begun.take().unwrap_or_else(|| self.ask_for(state.next, expected, care));
            let reading = match self.read_on(&mut state, round).await {
                Ok(None) => {
                    asked.take().inspect(|asked| self.dismiss_witnesses(asked));
                    // The last version's age says how many follow it, unless that has proved too few.
                    let by_age = self.age_of(&state).div_duration_f64(state.pace) as u64;
                    expected =
                        by_age.clamp(least_expected, MOST_READ_AHEAD.min(least_expected * 4));
                    least_expected = MOST_READ_AHEAD.min(least_expected * 4);
                    let is_behind = by_age > MOST_WORTH_READING && std::mem::take(&mut may_skip);
                    let is_far =
                        expected == MOST_READ_AHEAD && std::mem::take(&mut may_load_checkpoint);
                    if (is_behind || is_far)
                        && let Some(start) = self.start_from_list(&state).await?
                    {
                        (base, state, expected) =
                            (start.state.clone(), start.state, start.expected);
                    } else if is_far
                        && let last = self.last_checkpoint().await?
                        && let Some(checkpoint) = self.checkpoint_well_after(&state, last).await?
                    {
                        (base, state) = (checkpoint.clone(), checkpoint);
                    }
                    continue;
                }
                Ok(Some(end)) => {
                    let end = End { asked: asked.take(), ..end };
                    if check == FloorCheck::Later && state.definition.is_some() {
                        return Ok((state, Some((base.position(), end))));
                    }
                    self.judge(base.position(), end, care).await
                }
                // Damage counts only at or above the floor. Below it a slot may hold a stale write,
                // which need not fit the versions before it.
                Err(error) if error.is_damage() => {
                    match self.is_intact_after(base.position()).await {
                        Ok(false) => Ok(Reading::BelowFloor),
                        intact => intact.and(Err(error)),
                    }
                }
                Err(error) => Err(error),
            };
            base = match reading {
                Ok(Reading::Whole) => {
                    return Ok((self.learn(state, self.bucket.env().now()).state, None));
                }
                Ok(Reading::CutShort) => state,
                Ok(Reading::BelowFloor) => match self.start_from_list(&base).await? {
                    Some(start) => start.state,
                    None => self.checkpoint_to_start_afresh().await?,
                },
                Err(error) if error.is_damage() => self.checkpoint_past(&state, error).await?,
                Err(error) => return Err(error),
            };
            (state, expected, may_skip, may_load_checkpoint) = (base.clone(), FEW, false, false);
        }
    }

    /// Asks for the `expected` versions from `first` on, and a few more.
    fn ask_for(&self, first: Version, expected: u64, care: Care) -> Round {
        let reach_before = self.reach().unwrap_or_default();
        let asked_at = self.bucket.env().now();
        let beyond = if care == Care::Thorough { LONGEST_PROBED_HOLE } else { 1 };
        let likely = expected.saturating_add(expected / 2);
        let most = MOST_READ_AHEAD.min(likely.saturating_add(beyond));
        let read = |version: u64| {
            // Those beyond the likely end are witnesses, which are not needed until the floor has been read.
            let is_witness = care == Care::Thorough && version - first.0 > likely;
            let bucket = if is_witness { self.bucket.soon() } else { self.bucket_for(care) };
            self.bucket.spawn(self.fetch_from(bucket, Version(version)))
        };
        Round {
            first,
            asked_at,
            reach_before,
            reads: (first.0..=first.0 + most).map(read).collect(),
        }
    }

    /// Applies to `state` the versions of `round`, and says where the ledger ends if it does among them.
    async fn read_on(&self, state: &mut Arc<State>, round: Round) -> Result<Option<End>> {
        let Round { first, asked_at, reach_before, reads } = round;
        assert_eq!(first, state.next, "a round begins where the state ends");
        let mut reads = reads.into_iter();
        while reads.len() > 1 {
            let Some(entry) = reads.next().expect("that many were asked for").await? else {
                let (version, following) = (state.next, reads.collect());
                return Ok(Some(End { version, asked_at, reach_before, following, asked: None }));
            };
            self.compare_stamps(state.position(), entry.follows).await;
            if let Some(listed) = self.fetch_or_skip(state, &entry).await? {
                *state = listed;
                break;
            }
            *state = Arc::new(state.after(&self.remember(entry))?);
        }
        Ok(None)
    }

    /// About how long ago the last version of `state` was written, if that is known.
    fn age_of(&self, state: &State) -> Duration {
        let now_ms = self.bucket.store_time().timestamp_millis();
        let age_ms = state.stamp.map_or(0, |stamp| now_ms.saturating_sub(stamp.at_ms).max(0));
        Duration::from_millis(age_ms as u64)
    }

    /// Records a valid `state` that was the head at the moment `at`, and returns the newest state
    /// that is known.
    fn learn(&self, state: Arc<State>, at: Moment) -> Known {
        self.note_reach(state.next);
        let written_at = self.bucket.env().now().earlier_by(self.age_of(&state));
        let mut known = self.known.lock();
        let newest = match known.take() {
            Some(old) if old.state.next >= state.next => Known { at: at.max(old.at), ..old },
            _ => Known { state, at, written_at },
        };
        *known = Some(newest.clone());
        drop(known);
        self.learnt.change(|()| ());
        newest
    }
}
