//! A writer learns what became of its commit requests by reading each new version of the ledger,
//! for as long as any of them is unanswered. This is where a write is acknowledged.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Slot};
use apiary_swarm::{Hold, LeaseLost, NodeId};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot};

use super::bundle::sender::Bundle;
use super::bundle::timetable::Timetable;
use super::commit_request::CommitRequest;
use super::congestion::Congestion;
use super::draft::QueuedRequest;
use super::forecast::Forecast;
use super::head_hint::HeadHint;
use super::inline_limit::InlineLimit;
use super::polling_rate::{PollingRate, is_near, list_every};
use super::takeover_timer::{Advice, TakeoverTimer};
use super::writer::Context;
use crate::ledger::{Care, Damage, Entry, Outcome, Position};
use crate::{Definition, Error, Result, Version};

/// After this long away from the ledger, the head hint is likely to be ahead of us.
const SKIP_AFTER: Duration = Duration::from_secs(1);
const MOST_READ_AHEAD: u64 = 16;
/// After this many versions in a row, loading the table's state is likely to be quicker than reading on.
const LONG_STREAK: u64 = 32;
/// A steady writer among many reads this many versions one or two at a time before it starts to read further ahead.
const READ_SPARINGLY: u64 = 6;
/// A forecast that has let it read this many in a row is too slow.
const TRUST_FORECAST: u64 = 12;
/// A write that has waited this long is at risk of taking two seconds.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// Where versions are further apart than this, no scan is filling the links, and writes are late only later.
const USUAL_GAP: Duration = Duration::from_millis(500);
const PRESS_FOR: Duration = Duration::from_secs(1);
/// A writer leaves room in each compact header for half as many commit results again as the fullest recent version
/// had, and at least for this many. That estimate falls by a quarter for each version that it reads.
const LEAST_EXPECTED_RESULTS: usize = 32;
const RETRY: Duration = Duration::from_millis(500);

/// What the ledger said to a request.
#[derive(Debug, Clone)]
pub(crate) struct Decision {
    pub(crate) version: Version,
    pub(crate) outcome: Outcome,
    /// The table at the head of the ledger, when we first got there after sending the request.
    pub(crate) table_when_sent: Option<Arc<Definition>>,
}

/// A client that waits for one request.
#[derive(Debug)]
pub(crate) struct Waiter {
    pub(crate) reply: oneshot::Sender<Result<Decision>>,
    pub(crate) _memory: OwnedSemaphorePermit,
    pub(crate) _under_way: super::abandoned::UnderWay,
}

/// One of our commit requests that the ledger has not answered.
#[derive(Debug)]
pub(crate) struct Outstanding {
    pub(crate) slot: Slot,
    pub(crate) commit_request: Arc<CommitRequest>,
    pub(crate) waiters: Vec<Waiter>,
    pub(crate) polling_rate: PollingRate,
    pub(crate) sent_at: Moment,
    /// Only a commit request that is known to be in the bucket may be committed from memory.
    pub(crate) landed_at: Option<Moment>,
    /// The bundle in which it has landed, if any, and a channel that closes when it is answered.
    pub(crate) bundled: Option<(Arc<Bundle>, oneshot::Sender<()>)>,
    /// When it is likely to be listed, if it is meant for a bundle.
    pub(crate) timetable: Option<Timetable>,
    pub(crate) table_when_sent: Option<Option<Arc<Definition>>>,
    /// The first commit request of a write queue has a pin, which keeps the watermark from passing
    /// its base version.
    pub(crate) _pin: Option<Hold>,
}

/// Our unanswered commit requests, oldest first. A commit request is entered before it is written, since its
/// commit result can be read before the reply to its PUT.
#[derive(Debug, Default)]
pub(crate) struct Unanswered {
    pub(crate) commit_requests: Mutex<VecDeque<Outstanding>>,
    congestion: Mutex<Congestion>,
    inline_limit: Mutex<InlineLimit>,
    /// Wakes the follower.
    pub(crate) news: Notify,
}

/// When a commit result is expected.
#[derive(Clone, Copy)]
struct Due {
    /// A head hint that is asked for by this time is unlikely to be past the commit result, so the
    /// follower can still skip to it.
    earliest_head_hint: Moment,
    /// `None` if the store is far away, since its round trips then vary too much to tell.
    latest: Option<Moment>,
    /// If the time of its version is known, no reading before then would find that.
    first_read: Option<Moment>,
    /// From then on its reads are [pressing](Bucket::pressing).
    late: Moment,
}

struct Follower<'a> {
    context: &'a Context,
    head_hint: HeadHint,
    /// The versions read from this position on have yet to be checked against the floor. Until then
    /// they may be stale writes, and no client is answered from them.
    unchecked_from: Position,
    /// How many versions have been read since one was last found missing.
    streak: u64,
    /// How many commit results it leaves room for in a compact header.
    expected_results: usize,
    forecast: Forecast,
    takeover_timer: Option<(Slot, TakeoverTimer)>,
}

/// Answers this node's waiters, until it finds that the node has been fenced.
pub(crate) async fn follow(context: &Context, head_hint: HeadHint) -> LeaseLost {
    let env = context.ledger.bucket.env();
    let mut follower = Follower {
        context,
        unchecked_from: head_hint.position(),
        head_hint,
        streak: 0,
        expected_results: LEAST_EXPECTED_RESULTS,
        forecast: Forecast::default(),
        takeover_timer: None,
    };
    let mut last_step = env.now();
    loop {
        if context.unanswered.oldest().is_none() {
            context.unanswered.news.notified().await;
            follower.streak = 0;
            continue;
        }
        let is_behind = env.since(last_step) > SKIP_AFTER || follower.streak >= MOST_READ_AHEAD;
        let began = env.now();
        let stepped = match follower.step(is_behind).await {
            // The damage may be below the floor, or a checkpoint may lead past it.
            Err(error) if error.is_damage() => follower.start_afresh().await,
            stepped => stepped,
        };
        match stepped {
            Ok(()) => {}
            Err(Error::LeaseLost(lost)) => return lost,
            Err(error) => {
                context.report("cannot follow the ledger", began, error);
                env.sleep(env.jitter(RETRY)).await;
            }
        }
        last_step = env.now();
    }
}

impl Follower<'_> {
    async fn step(&mut self, is_behind: bool) -> Result<()> {
        let Context { ledger, lease, unanswered, .. } = self.context;
        let env = ledger.bucket.env();
        if is_behind {
            // A later head hint leaves fewer versions to read, so the follower waits before asking
            // for one. It waits no longer, because a hint that is past our commit result cannot be
            // used.
            if let Some(due) = self.commit_result_due() {
                env.sleep_until(due.earliest_head_hint).await;
            }
            self.skip_ahead().await?;
        }
        let read_ahead = self.until_worth_reading(is_behind).await;
        let (asked_at, asked_ms) = (env.now(), ledger.bucket.agreed_time_ms());
        let entries = self.read(read_ahead).await?;
        let count = entries.len() as u64;

        let has_news = entries.iter().any(|entry| entry.concerns(lease.node()));
        if has_news {
            if !ledger.is_intact_through(&self.bucket(), self.unchecked_from).await? {
                return self.start_afresh().await;
            }
            let (next, stamp) =
                (Version(self.head_hint.next.0 + count), entries.last().map(|it| it.stamp));
            self.unchecked_from = Position { next, stamp };
            ledger.note_reach(next);
        }
        for entry in &entries {
            self.head_hint.advance(entry);
            self.forecast.reach(self.head_hint.position());
            self.forecast.note_found(entry.version, entry.stamp, asked_ms);
            self.answer(entry)?;
        }

        self.streak = if count == read_ahead { self.streak + count } else { 0 };
        if self.streak == 0 && !has_news {
            self.forecast.note_missing(self.head_hint.next, asked_ms);
            unanswered.note_head(asked_at, &self.head_hint);
            let pause = self.watch_for_takeover().await?;
            env.timeout(pause, unanswered.news.notified()).await;
        }
        Ok(())
    }

    /// Waits until the next version is likely to be there, and says how many to ask for.
    async fn until_worth_reading(&self, is_behind: bool) -> u64 {
        let Context { ledger, unanswered, .. } = self.context;
        let (env, due) = (ledger.bucket.env(), self.commit_result_due());
        let forecast = self.forecast.next_read(ledger.bucket.agreed_time_ms());
        let first_read = due.and_then(|due| due.first_read);
        let expected = match (due.map(|due| due.latest), forecast) {
            _ if first_read.is_some() && self.streak < READ_SPARINGLY => {
                if let Some(at) = first_read.filter(|_| !self.context.is_committer()) {
                    env.sleep_until(at).await;
                }
                self.streak.min(2)
            }
            (Some(None), Some((wait, count))) if self.streak < TRUST_FORECAST => {
                if !self.context.is_committer() {
                    env.sleep(wait).await;
                }
                count
            }
            // A far store gains a version in a few round trips, so reading singly would hardly catch up with it.
            (Some(None), _) if self.streak < READ_SPARINGLY => self.streak.min(2),
            (Some(Some(latest)), _) => {
                // The commit result is equally likely to appear at any moment until it is due. Sleeping for
                // half of the time that is left takes few polls, and adds least to the longest waits.
                if is_behind || self.streak == 0 {
                    env.sleep((latest - env.now()) / 2).await;
                }
                if self.streak < READ_SPARINGLY { 0 } else { self.streak }
            }
            _ => self.streak,
        };
        // One new version is no sign that there are more, unless we are waiting for several.
        expected
            .clamp(1, MOST_READ_AHEAD)
            .max(unanswered.commit_requests.lock().len().min(2) as u64)
    }

    /// The handle with which to read just now. Copies would be of no help to a write that waits for a takeover.
    fn bucket(&self) -> Bucket {
        let bucket = &self.context.ledger.bucket;
        let lateness = self.commit_result_due().map(|due| bucket.env().since(due.late));
        match lateness.is_some_and(|it| !it.is_zero() && it < PRESS_FOR) {
            true => bucket.pressing(),
            false => bucket.clone(),
        }
    }

    /// Reads up to `most` versions. On a table with many write queues it reads only their compact
    /// headers, which say what concerns this node.
    async fn read(&mut self, most: u64) -> Result<Vec<Arc<Entry>>> {
        let Context { ledger, lease, unanswered, .. } = self.context;
        let (bucket, reads_on) = (self.bucket(), unanswered.commit_requests.lock().len() > 1);
        let (from, expected) = (self.head_hint.next, &mut self.expected_results);
        if !self.head_hint.has_many_write_queues() {
            return ledger.read(from, most).await;
        }
        let entries = ledger
            .read_compact_headers(&bucket, (from, most), lease.node(), *expected, reads_on)
            .await?;
        for (_, results) in &entries {
            *expected = (*expected * 3 / 4).max(results + results / 2).max(LEAST_EXPECTED_RESULTS);
            unanswered.inline_limit.lock().note_version(*results);
        }
        Ok(entries.into_iter().map(|(entry, _)| entry).collect())
    }

    /// When our oldest commit request should have its commit result. `None` unless it is from a steady
    /// writer among many, whose commit requests wait for each other.
    fn commit_result_due(&self) -> Option<Due> {
        let Context { ledger, unanswered, .. } = self.context;
        let (bucket, commit_requests) = (&ledger.bucket, unanswered.commit_requests.lock());
        let commit_request = commit_requests.front().filter(|it| {
            self.head_hint.has_many_write_queues() && it.polling_rate == PollingRate::Steady
        })?;
        let after = |round_trips| commit_request.sent_at + bucket.round_trip() * round_trips;
        let (round_trip, timetable) = (bucket.round_trip(), commit_request.timetable);
        let slower_pace = self.forecast.gap().unwrap_or_default().saturating_sub(USUAL_GAP);
        let waits_for = timetable.map_or(slower_pace, |it| it.period(bucket));
        let late = after(5).max(commit_request.sent_at + LATE_AFTER) + waits_for;
        let due = Due { earliest_head_hint: after(3), first_read: None, latest: None, late };
        Some(match timetable {
            _ if is_near(bucket) => Due {
                earliest_head_hint: after(5),
                latest: Some(after(5) + list_every(bucket)),
                ..due
            },
            None => due,
            Some(timetable) => {
                // The listing, the bundles, the file and the version are a round trip or more each.
                let listing = timetable.first_listing(bucket, commit_request.sent_at);
                let first_read = Some(listing + round_trip * 11 / 2);
                Due { earliest_head_hint: listing + round_trip * 3, first_read, ..due }
            }
        })
    }

    /// Jumps to the head hint in the bucket, unless that would pass a commit result that we wait for. If it
    /// is of no use and we are far behind, jumps to one that is made from the ledger.
    async fn skip_ahead(&mut self) -> Result<()> {
        let Context { ledger, lease, unanswered, .. } = self.context;
        let oldest = unanswered.oldest().unwrap_or_default();
        let hint = self.head_hint.read_later_hint(ledger, lease.node(), oldest).await?;
        let mut target = hint.filter(|hint| self.may_skip_to(hint));
        if target.is_none() && self.streak >= LONG_STREAK {
            // If this finds nothing, it is not tried again until after another long streak.
            self.streak = MOST_READ_AHEAD;
            target = self.head_hint_before_commit_result().await?;
        }
        if let Some(target) = target {
            if unanswered.has_noted_head()
                && !ledger.is_intact_from(self.unchecked_from.next).await?
            {
                unanswered.forget_head();
            }
            (self.unchecked_from, self.head_hint, self.streak) = (target.position(), target, 2);
            self.forecast.reach(self.unchecked_from);
        }
        Ok(())
    }

    fn may_skip_to(&self, target: &HeadHint) -> bool {
        let Context { lease, unanswered, .. } = self.context;
        target.next > self.head_hint.next
            && unanswered.oldest().is_some_and(|slot| target.has_yet_to_answer(lease.node(), slot))
    }

    /// A head hint that we may skip to, from the head of the ledger or a little before it. The head
    /// may have our commit result already, but the commit request is recent, so the commit result is not far back.
    async fn head_hint_before_commit_result(&self) -> Result<Option<HeadHint>> {
        let ledger = &self.context.ledger;
        let (mut state, mut stride) = (ledger.partial_latest(Care::Usual).await?, MOST_READ_AHEAD);
        while !self.may_skip_to(&HeadHint::of(&state, None)) {
            let earlier = Version(state.next.0.saturating_sub(stride));
            if earlier.0 < self.head_hint.next.0 + LONG_STREAK {
                return Ok(None);
            }
            let Some(kept) = ledger.state_at(earlier).await? else { return Ok(None) };
            (state, stride) = (kept, stride * 4);
        }
        HeadHint::at(ledger, &state).await.map(Some)
    }

    fn answer(&mut self, entry: &Entry) -> Result<()> {
        let Context { ledger, lease, unanswered, .. } = self.context;
        for commit_result in
            entry.commit_results.iter().filter(|commit_result| commit_result.node == lease.node())
        {
            let answered = {
                let mut commit_requests = unanswered.commit_requests.lock();
                // An earlier commit request that is still waiting was answered in a version that
                // has since been deleted. Dropping it tells its clients that their outcome is
                // unknown.
                commit_requests.retain(|commit_request| commit_request.slot >= commit_result.slot);
                commit_requests.pop_front_if(|oldest| oldest.slot == commit_result.slot)
            };
            let Some(Outstanding {
                waiters,
                table_when_sent,
                sent_at,
                landed_at,
                polling_rate,
                timetable,
                ..
            }) = answered
            else {
                continue;
            };
            let now = ledger.bucket.env().now();
            // A bundle takes only small parts, and every committer fetches all of it.
            let is_paced = polling_rate == PollingRate::Steady && timetable.is_none();
            unanswered
                .inline_limit
                .lock()
                .note_answer(now - sent_at, self.forecast.gap().filter(|_| is_paced));
            // On a slow store all requests wait, and sending them again would not help.
            let landed_at = landed_at.filter(|_| ledger.bucket.slowness().is_none());
            unanswered.congestion.lock().note_answer(now, now - landed_at.unwrap_or(now));
            self.context.common.acknowledgements.note(&ledger.table, entry);
            let table_when_sent =
                table_when_sent.unwrap_or_else(|| self.head_hint.definition.clone());
            self.context.table_seen(self.head_hint.definition.clone());
            let refusal = || match commit_result.damage.clone() {
                Some(Damage { key, reason }) => Error::damaged(key, reason),
                None => Error::damaged(
                    ledger.table.commit_request_key(commit_result.node, commit_result.slot),
                    "it cannot be read",
                ),
            };
            for (index, waiter) in waiters.into_iter().enumerate() {
                let decision = commit_result.outcomes.get(index).map(|&outcome| Decision {
                    version: entry.version,
                    outcome,
                    table_when_sent: table_when_sent.clone(),
                });
                waiter.reply.send(decision.ok_or_else(refusal)).ok();
            }
        }
        if entry.fences(lease.node()) {
            return Err(LeaseLost(lease.node()).into());
        }
        Ok(())
    }

    /// Wakes the committer or takes over from it, if the oldest commit request has waited long
    /// enough for either. Returns how long to pause before polling the ledger again.
    async fn watch_for_takeover(&mut self) -> Result<Duration> {
        let Context { ledger, lease, unanswered, .. } = self.context;
        let oldest = (unanswered.commit_requests.lock().front())
            .filter(|oldest| oldest.landed_at.is_some())
            .map(|oldest| {
                (oldest.slot, oldest.polling_rate, oldest.bundled.as_ref().map(|it| it.0.place))
            });
        let Some((slot, polling_rate, place)) = oldest else { return Ok(RETRY) };
        self.takeover_timer.take_if(|(waited_for, _)| *waited_for != slot);
        let (_, takeover_timer) = self.takeover_timer.get_or_insert_with(|| {
            (slot, TakeoverTimer::new(ledger.bucket.clone(), polling_rate).at_place(place))
        });
        let pause = takeover_timer.poll_interval();
        match takeover_timer.advise(lease.node(), &self.head_hint) {
            Advice::Wait => {}
            Advice::Wake => self.context.wake_again(lease.node()),
            Advice::StepIn if self.context.is_committer() => {}
            Advice::StepIn => {
                self.context.step_in();
                // The ledger may only seem to stand still, because the version that we are polling
                // for was written and has since been deleted.
                if !ledger.is_intact_after(self.unchecked_from).await? {
                    self.start_afresh().await?;
                }
            }
        }
        Ok(pause)
    }

    /// Goes to the head of the ledger, after the floor has passed this follower or damage has
    /// stopped it. A commit request that was answered in the meantime gets its commit result if
    /// that is in one of the next few versions that are still kept. Otherwise its outcome is
    /// unknown, and its client finds out by sending it again with the same idempotency key.
    async fn start_afresh(&mut self) -> Result<()> {
        let Context { ledger, lease, unanswered, .. } = self.context;
        let state = ledger.partial_latest(Care::Usual).await?;
        let from = self.head_hint.next.max(Version(ledger.floor.mark().lowest_kept().0));
        let missed = state.next.0.saturating_sub(from.0).min(MOST_READ_AHEAD);
        let in_hand = match ledger.read(from, missed).await {
            Err(error) if error.is_damage() => Vec::new(),
            in_hand => in_hand?,
        };
        let floor = ledger.read_floor().await?;
        (self.head_hint, self.unchecked_from) = (HeadHint::of(&state, None), state.position());
        unanswered.forget_head();
        for entry in in_hand.iter().filter(|entry| entry.version >= floor) {
            self.answer(entry)?;
        }
        // If the ledger expects an earlier slot than our oldest unanswered one, the store has lost
        // versions. The commit requests that they answered are gone, so this write queue cannot
        // advance.
        let is_set_back = unanswered.oldest() > Some(state.write_queue(lease.node()).next);
        if state.is_fenced(lease.node()) || is_set_back {
            return Err(LeaseLost(lease.node()).into());
        }
        unanswered
            .commit_requests
            .lock()
            .retain(|commit_request| commit_request.slot >= state.write_queue(lease.node()).next);
        Ok(())
    }
}

impl Unanswered {
    /// Whether new writes are to be [refused](super::congestion).
    pub(crate) fn is_backed_up(&self, now: Moment) -> bool {
        let landed_at = self.commit_requests.lock().front().and_then(|oldest| oldest.landed_at);
        landed_at.is_some_and(|at| self.congestion.lock().refuses_after(now - at))
    }

    /// How many bytes of rows the next write may put in its commit request.
    pub(crate) fn inline_limit_bytes(&self) -> usize {
        self.inline_limit.lock().bytes()
    }

    fn oldest(&self) -> Option<Slot> {
        self.commit_requests.lock().front().map(|commit_request| commit_request.slot)
    }

    /// A read that began at `asked_at` found no version beyond `head`.
    fn note_head(&self, asked_at: Moment, head: &HeadHint) {
        for commit_request in self
            .commit_requests
            .lock()
            .iter_mut()
            .filter(|commit_request| commit_request.sent_at <= asked_at)
        {
            commit_request.table_when_sent.get_or_insert_with(|| head.definition.clone());
        }
    }

    fn has_noted_head(&self) -> bool {
        self.commit_requests
            .lock()
            .iter()
            .any(|commit_request| commit_request.table_when_sent.is_some())
    }

    /// Forgets which table was at the head when each commit request was sent. The empty slot that
    /// was taken for the end of the ledger may have been a deleted version.
    fn forget_head(&self) {
        self.commit_requests
            .lock()
            .iter_mut()
            .for_each(|commit_request| commit_request.table_when_sent = None);
    }

    /// The commit requests that a committer on this node can take from memory.
    pub(crate) fn landed(&self, node: NodeId) -> Vec<QueuedRequest> {
        let commit_requests = self.commit_requests.lock();
        let landed = commit_requests.iter().filter(|it| it.landed_at.is_some());
        landed
            .map(|own| QueuedRequest {
                node,
                slot: own.slot,
                commit_request: own.commit_request.clone(),
            })
            .collect()
    }
}
