//! The board: which jobs are open. It is a chain in which each entry is the whole list.
//!
//! Every node [polls](super::polling) for its next entry. Hundreds would pay for each change with a search for the last. So
//! whoever writes an entry also overwrites a hint with a copy, and while the board keeps changing they poll that.
//!
//! The board decides nothing. A job that is taken down too soon is posted again by whoever waits for
//! it, and one that is left up too long is taken down by whoever sees that it has ended. So its floor
//! is not checked at each step: a node that strays below it finds out with its next heartbeat.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Chain, Claim, Env, Moment, Result, Slot, Watched};
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use serde::{Deserialize, Serialize};

use super::Error;
use super::dormancy::{self, Dormancy};
use super::keys::{self, JobKey};
use super::participant_set::{self, ParticipantSet};
use super::polling::{self, Changes};
use super::task_permits::CROWD;
use super::worker::back_off;
use crate::{Member, Roster};

/// More jobs than this are refused, which bounds what a node keeps in mind.
pub(super) const MOST_POSTINGS: usize = 64;
/// The swarm is behind if it has this many jobs open, and half as many open for [`LATE_AFTER`].
const BACKLOG: usize = 16;
const LATE_AFTER: Duration = Duration::from_secs(10);

/// A search through this many new entries takes more GETs than going by the hint.
const WORTH_A_HINT: f64 = 3.0;
/// A board that was quiet, and has changed in this long, may have changed any number of times.
const LONG_UNSEEN: Duration = Duration::from_secs(1);

/// Polls that succeed further apart than this had an outage between them.
const LONGEST_GAP: Duration = Duration::from_secs(15);
const MOST_CHANGES_BETWEEN_POLLS: u64 = 200;

/// The hint may have missed a change, so the chain is polled after so many polls in a row have found none.
const MOST_FRUITLESS_POLLS: u32 = 2;

/// How many entries the loser of a race reads at once.
const READ_AHEAD: u64 = 4;

/// The open jobs.
pub(super) type Postings = BTreeMap<JobKey, Posting>;

/// A recent entry, and its slot.
type Hint = (Slot, Arc<Postings>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Spelling", into = "Spelling")]
pub(super) struct Posting {
    /// The slot at which somebody last said that the job was wanted. `None` if its last client has stopped waiting.
    renewed: Option<Slot>,
    pub(super) participant_set: ParticipantSet,
    /// How many [rounds](super::rounds) have been dealt.
    pub(super) rounds: u64,
}

/// In the bucket the rounds and the slot share a number, of which the slot has so many bits. All of them are set if there is none.
const SLOT_BITS: u32 = 44;
const NO_SLOT: u64 = (1 << SLOT_BITS) - 1;

impl Posting {
    /// Whether nobody waits for the job, which then goes after all others, and keeps none off the board.
    pub(super) fn is_forsaken(&self) -> bool {
        self.renewed.is_none()
    }
}

/// A posting in the bucket, which every build must be able to read. One for everybody is only its number.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Spelling {
    ForEverybody(u64),
    ForSome(u64, ParticipantSet),
}

impl From<Spelling> for Posting {
    fn from(spelling: Spelling) -> Posting {
        let (number, participant_set) = match spelling {
            Spelling::ForEverybody(number) => (number, ParticipantSet::EVERYBODY),
            Spelling::ForSome(number, participant_set) => (number, participant_set),
        };
        let renewed = Some(number & NO_SLOT).filter(|&slot| slot != NO_SLOT).map(Slot);
        Posting { renewed, participant_set, rounds: number >> SLOT_BITS }
    }
}

impl From<Posting> for Spelling {
    fn from(Posting { renewed, participant_set, rounds }: Posting) -> Spelling {
        let number = rounds << SLOT_BITS | renewed.map_or(NO_SLOT, |slot| slot.0 & NO_SLOT);
        match participant_set {
            ParticipantSet::EVERYBODY => Spelling::ForEverybody(number),
            _ => Spelling::ForSome(number, participant_set),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Edit {
    Post(JobKey, ParticipantSet),
    Renew(JobKey),
    /// Whoever still waits for the job renews it on seeing this.
    Forsake(JobKey),
    /// Says that the job has had so many rounds.
    Count(JobKey, u64),
    TakeDown(JobKey),
}

/// A damaged entry is read as an empty board, on which those who wait post their jobs again.
pub(super) fn chain(bucket: &Bucket) -> Chain<Arc<Postings>> {
    Chain::new(bucket.clone(), crate::keys::BOARD).substituting(Arc::default)
}

pub(super) struct Board {
    member: Member,
    chain: Chain<Arc<Postings>>,
    known: Watched<Known>,
    dormancy: Dormancy,
    /// Edits that no entry has carried yet. Whoever holds `writing` carries them all.
    pending: parking_lot::Mutex<Vec<Edit>>,
    writing: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Known {
    next: Slot,
    postings: Arc<Postings>,
    sightings: BTreeMap<JobKey, Sighting>,
    changes: Changes,
    /// A node that posts or renews a job has a client, and follows every job keenly for a while.
    posted_at: Option<Moment>,
    /// When this node last had a query or a job in hand, which keeps it awake even if it is not on call.
    roused_at: Option<Moment>,
    /// When this node last began a task of a query.
    queried_at: Option<Moment>,
    crowded_until: Option<Moment>,
    /// When this was last known to be the head.
    current_at: Option<Moment>,
    /// Since when there has been no long gap between such moments.
    followed_since: Option<Moment>,
}

/// When this node saw a posting appear, and when it last saw it renewed.
struct Sighting {
    posted_at: Moment,
    renewed_at: Moment,
    /// The jobs of other builds take nothing from the nodes that this node's jobs run on.
    is_in_backlog: bool,
}

impl Board {
    pub(super) fn new(member: Member) -> Board {
        Board {
            chain: chain(member.bucket()),
            dormancy: Dormancy::new(member.bucket().clone()),
            member,
            known: Watched::default(),
            pending: Default::default(),
            writing: Default::default(),
        }
    }

    fn env(&self) -> &Env {
        self.member.bucket().env()
    }

    pub(super) fn postings(&self) -> Arc<Postings> {
        self.known.read(|known| known.postings.clone())
    }

    pub(super) async fn until(&self, condition: impl Fn(&Postings) -> bool) {
        self.known.until(|known| condition(&known.postings).then_some(())).await;
    }

    /// Whether a new query would be long in coming, and only add to the wait of those before it.
    pub(super) fn is_behind(&self) -> bool {
        let is_late = |seen: &&Sighting| self.env().since(seen.posted_at) > LATE_AFTER;
        self.known.read(|Known { sightings, postings, .. }| {
            let wanted = || sightings.iter().filter(|(job, _)| !postings[job].is_forsaken());
            let backlog = || wanted().map(|(_, seen)| seen).filter(|seen| seen.is_in_backlog);
            backlog().count() >= BACKLOG && backlog().filter(is_late).count() >= BACKLOG / 2
        })
    }

    /// Whether a crowd of jobs is open that somebody waits for, or has been `within` so long.
    pub(super) fn was_crowded(&self, within: Duration) -> bool {
        self.known.read(|known| {
            is_crowd(&known.postings)
                || known.crowded_until.is_some_and(|at| self.env().since(at) < within)
        })
    }

    pub(super) fn leave_out_of_backlog(&self, job: JobKey) {
        self.known.change(|known| {
            known.sightings.entry(job).and_modify(|seen| seen.is_in_backlog = false);
        });
    }

    /// How long ago anybody last said that `job` was wanted, if it is on the board.
    pub(super) fn since_renewal(&self, job: JobKey) -> Option<Duration> {
        self.known.read(|known| Some(self.env().since(known.sightings.get(&job)?.renewed_at)))
    }

    /// Roughly the longest that any node in `participant_set` now waits between polls.
    fn poll_interval(&self, participant_set: ParticipantSet) -> Duration {
        let roster = self.member.roster();
        self.known.read(|Known { changes, postings, .. }| {
            changes.interval(participant_set, &roster, !postings.is_empty(), self.env().now())
        })
    }

    /// How long all of `participant_set` may take to see a change.
    pub(super) fn waking(&self, participant_set: ParticipantSet) -> Duration {
        let if_dormant = self.is_hinted().then(|| self.dormancy.time_to_wake());
        self.poll_interval(participant_set).max(if_dormant.unwrap_or_default())
    }

    /// Whether a question would call for [`Board::keep_swarm_awake`].
    pub(super) fn may_fall_dormant(&self) -> bool {
        self.dormancy.is_due() && self.is_hinted()
    }

    /// Keeps the swarm from being [dormant](dormancy). The sign to wake is an entry that changes nothing.
    pub(super) async fn keep_swarm_awake(&self) -> Result<()> {
        if self.dormancy.renew().await? { self.stir().await } else { Ok(()) }
    }

    /// Makes sure that the board gains an entry, which need change nothing.
    pub(super) async fn stir(&self) -> Result<()> {
        let _writing = self.writing.lock().await;
        self.refresh().await?;
        let (next, postings) = self.known.read(|known| (known.next, known.postings.clone()));
        match self.chain.claim(next, &postings).await? {
            Claim::Won => self.learn(next, postings),
            Claim::Lost(theirs) => self.learn(next, theirs),
        }
        Ok(())
    }

    /// The narrowest participant set whose jobs concern this node.
    pub(super) fn own_participant_set(&self) -> ParticipantSet {
        let roster = self.member.roster();
        roster.node(self.member.lease().node()).map_or(ParticipantSet::CENTRE, ParticipantSet::of)
    }

    fn own_interval(&self) -> Duration {
        let (posted_at, queried_at) = self.known.read(|known| (known.posted_at, known.queried_at));
        let is_keen = posted_at.is_some_and(|at| self.env().since(at) < polling::ASLEEP_AFTER);
        let usual = self.poll_interval(if is_keen {
            ParticipantSet::CENTRE
        } else {
            self.own_participant_set()
        });
        let alert =
            |at| polling::interval_after_a_query(self.env().since(at), &self.member.roster());
        queried_at.map_or(usual, |at| usual.min(alert(at)))
    }

    pub(super) fn note_task_of_a_query(&self) {
        self.known.change(|known| known.queried_at = Some(self.env().now()));
    }

    /// Has this node follow the board for a while, even if it is not on call.
    pub(super) fn rouse(&self) {
        self.known.change(|known| known.roused_at = Some(self.env().now()));
    }

    fn is_roused(&self, known: &Known) -> bool {
        let last = known.roused_at.max(known.posted_at);
        last.is_some_and(|at| self.env().since(at) < polling::ASLEEP_AFTER)
    }

    /// If this node is off call, or the swarm is dormant, waits until it is needed or one of its rare looks finds that the
    /// board has changed.
    async fn sleep_deeply(&self, started: Moment) {
        let env = self.env();
        let is_off_call = |roster: &Roster| roster.is_off_call(self.member.lease().node());
        let seen = self.known.read(|known| known.next);
        let is_dormant = env.since(started) > dormancy::AWAKE_FOR
            && !is_off_call(&self.member.roster())
            && self.is_one_of_many_asleep()
            && self.dormancy.holds(seen).await == Ok(true);
        let changed = async {
            loop {
                let pause = match is_dormant {
                    true => dormancy::INTERVAL.mul_f64(0.9 + env.random_fraction() / 20.0),
                    false => env.jitter(polling::off_call(&self.member.roster())),
                };
                env.sleep(pause).await;
                // One GET, where a refresh after so long takes two.
                let next = self.known.read(|known| known.next);
                let floors = self.member.floors().recent().await;
                let has_changed = match floors.map(|it| it.board <= next) {
                    Ok(true) => self.member.bucket().has(&self.chain.key(next)).await,
                    is_kept => is_kept.map(|_| true),
                };
                // An outage is no news, or thousands would be reading the board as it ended.
                if has_changed.unwrap_or_else(|error| !error.is_transient()) {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            () = self.member.until_roster(|roster| !is_off_call(roster)), if !is_dormant => {}
            () = self.known.until(|known| self.is_roused(known).then_some(())) => {}
            // This node may be the one that wakes the others.
            () = self.known.until(|known| (known.next != seen).then_some(())), if is_dormant => {}
            () = changed => {}
        }
    }

    /// Polls for ever.
    pub(super) async fn follow(&self) {
        let env = self.env();
        // Nodes that start together, as after a power cut, would otherwise poll at the same instants for ever.
        let (place, started) = (env.random_fraction(), env.now());
        let (mut share, unhurried) = (place, chain(&self.member.bucket().unhurried()));
        let (mut fruitless, mut gained) = (0, 0);
        loop {
            let (mut sent, before) = (env.now(), self.known.read(|known| known.next));
            let is_by_hint = fruitless < MOST_FRUITLESS_POLLS && self.is_one_of_many_awake();
            let chain = if self.is_one_of_many_asleep() { &unhurried } else { &self.chain };
            let polled = match is_by_hint {
                true => self.refresh_by_hint().await,
                false if self.sleeps_beside_a_run(gained) => self.glance_at_hint(before).await,
                false => self.refresh_by(chain).await,
            };
            if let Err(error) = polled {
                tracing::debug!(%error, "cannot read the board");
                back_off(env).await;
            }
            let seen = self.known.read(|known| known.next);
            gained = seen.0 - before.0;
            fruitless = if seen == before { fruitless.saturating_add(1) } else { 0 };
            // Making sure that a new entry is the last was as good as a poll.
            if seen != before && self.is_hinted() && !is_by_hint {
                sent = sent.max(env.now().earlier_by(self.member.bucket().round_trip()));
            }
            let mut interval = self.own_interval().mul_f64(share);
            share = 0.95 + env.random_fraction() / 10.0;
            // A node that has just started cannot tell yet how large the swarm is.
            let is_small = !self.is_hinted() && sent - started > polling::ASLEEP_AFTER;
            if is_small && self.own_interval() == polling::SLOWEST {
                let (bucket, roster) = (self.member.bucket(), self.member.roster());
                interval = polling::next_slow_poll(bucket, &roster, place, sent) - sent;
            }
            let interval = interval.max(self.member.bucket().slow_poll().min(polling::SLOWEST));
            tokio::select! {
                biased;
                () = self.known.until(|known| (known.next != seen).then_some(())) => {}
                () = env.sleep_until(sent + interval) => {}
            }
            self.sleep_deeply(started).await;
        }
    }

    /// The polls of such nodes are most of a large swarm's idle bill. See `journal/an-idle-boards-bill.md`.
    fn is_one_of_many_asleep(&self) -> bool {
        self.postings().is_empty() && self.own_interval() == polling::SLOWEST && self.is_hinted()
    }

    fn is_one_of_many_awake(&self) -> bool {
        let (roster, now) = (self.member.roster(), self.env().now());
        self.known.read(|known| known.changes.awake(&roster, now)) > polling::MANY
            && self.own_interval() < polling::SLOWEST
            && self.is_nearly_current()
    }

    /// Whether the board is busy with jobs that do not concern this node, whose last poll `gained` so many entries.
    /// Hundreds of such nodes would each search for its head at every poll.
    fn sleeps_beside_a_run(&self, gained: u64) -> bool {
        gained as f64 >= WORTH_A_HINT
            && self.own_interval() == polling::SLOWEST
            && self.is_hinted()
            && self.is_nearly_current()
    }

    /// Takes the hint for the head if it has the slot `next` or a later one. The next poll is too far off to trust it otherwise.
    async fn glance_at_hint(&self, next: Slot) -> Result<()> {
        self.refresh_by_hint().await?;
        if self.known.read(|known| known.next) == next { self.refresh().await } else { Ok(()) }
    }

    /// Takes the hint for the head, unless it is missing or far ahead.
    async fn refresh_by_hint(&self) -> Result<()> {
        let (asked_at, next) = (self.env().now(), self.known.read(|known| known.next));
        match self.member.bucket().get_hint::<Hint>(keys::BOARD_HINT).await? {
            Some((slot, postings))
                if slot.0.saturating_sub(next.0) < MOST_CHANGES_BETWEEN_POLLS =>
            {
                self.learn(slot, postings);
                self.confirm(asked_at);
                Ok(())
            }
            _ => self.refresh().await,
        }
    }

    /// Reads on to the head.
    pub(super) async fn refresh(&self) -> Result<()> {
        self.refresh_by(&self.chain).await
    }

    /// Reads on to the head, and asks through `first_look` whether there is anything new.
    async fn refresh_by(&self, first_look: &Chain<Arc<Postings>>) -> Result<()> {
        let asked_at = self.env().now();
        let floor = self.member.floors().recent().await?.board;
        let first_unread = || self.known.read(|known| known.next).max(floor);
        let (unseen_for, bustle) = self.known.read(|known| {
            (asked_at - known.current_at.unwrap_or(asked_at), known.changes.bustle(asked_at))
        });
        let is_busy = bustle * unseen_for.as_secs_f64() >= WORTH_A_HINT && self.is_hinted();
        if self.is_nearly_current() && !is_busy {
            // Work can start on this entry while we make sure that it is the last.
            let next = first_unread();
            match first_look.read(next).await? {
                Some(postings) => self.learn(next, postings),
                None => {
                    self.confirm(asked_at);
                    return Ok(());
                }
            }
        }
        let is_far_behind = is_busy || unseen_for > LONG_UNSEEN && self.is_hinted();
        let head = match is_far_behind {
            true => self.head_by_hint(first_unread()).await?,
            false => self.chain.head(first_unread()).await?,
        };
        match head {
            Some((slot, postings)) => self.learn(slot, postings),
            // A floor stands on an entry. If that is lost, the board goes on after it.
            None if floor > Slot::FIRST => self.learn(floor, Arc::default()),
            None => {}
        }
        self.confirm(asked_at);
        Ok(())
    }

    /// Whether a refresh succeeds, and without waiting for an outage to end.
    pub(super) async fn refresh_promptly(&self) -> bool {
        let limit = polling::SLOWEST + self.member.bucket().round_trip() * 8;
        self.env().timeout(limit, self.refresh()).await == Some(Ok(()))
    }

    /// The head, searched for from the hint if that leads to it.
    async fn head_by_hint(&self, first_unread: Slot) -> Result<Option<(Slot, Arc<Postings>)>> {
        let hint = self.member.bucket().get_hint::<Hint>(keys::BOARD_HINT).await?;
        if let Some((hinted, _)) = hint.filter(|hint| hint.0 >= first_unread)
            && let Some(head) = self.chain.head(hinted).await?
        {
            return Ok(Some(head));
        }
        self.chain.head(first_unread).await
    }

    /// In a small swarm every node keeps up with the board.
    fn is_hinted(&self) -> bool {
        self.member.roster().alive().count() > participant_set::SMALLEST
    }

    fn leave_hint(&self, won: Hint) {
        let bucket = self.member.bucket().clone();
        let hint = async move { bucket.put_hint(keys::BOARD_HINT, &won).await.ok() };
        self.member.bucket().spawn(hint).detach();
    }

    /// Whether a poll has just been answered. If not, the next entry may be long out of date.
    pub(super) fn is_nearly_current(&self) -> bool {
        let current_at = self.known.read(|known| known.current_at);
        current_at.is_some_and(|at| self.env().since(at) < polling::SLOWEST * 2)
    }

    /// Since when this node has been reading the board without a break. During an outage that is now.
    pub(super) fn followed_since(&self) -> Moment {
        let now = self.env().now();
        let longest_gap = LONGEST_GAP + self.member.bucket().slow_poll() * 4;
        self.known.read(|known| {
            let is_following = known.current_at.is_some_and(|at| now - at < longest_gap);
            known.followed_since.filter(|_| is_following).unwrap_or(now)
        })
    }

    fn confirm(&self, at: Moment) {
        let followed_since = self.followed_since();
        self.known.change(|known| {
            known.current_at = known.current_at.max(Some(at));
            known.followed_since = Some(followed_since);
            self.member.note_board(known.next, !known.postings.is_empty());
        });
    }

    fn learn(&self, slot: Slot, postings: Arc<Postings>) {
        let (is_following, roster) = (self.is_nearly_current(), self.member.roster());
        let narrowest =
            if self.is_hinted() { ParticipantSet::CENTRE } else { ParticipantSet::EVERYBODY };
        self.known.change(|known| {
            if slot < known.next {
                return;
            }
            let now = self.env().now();
            // The chain jumps when the floors are rebuilt.
            let gained = (slot.next().0 - known.next.0).min(MOST_CHANGES_BETWEEN_POLLS);
            let count = if is_following { gained } else { 0 };
            let concerned =
                known.postings.values().chain(postings.values()).map(|it| it.participant_set);
            // Between two empty boards there was a job, and it was over before we looked.
            let concerned = concerned.max().unwrap_or(narrowest);
            known.changes.note(count, concerned, &roster, now);
            known.sightings.retain(|job, _| postings.contains_key(job));
            for (job, posting) in postings.iter() {
                if known.postings.get(job).map(|it| it.renewed) != Some(posting.renewed) {
                    let first = Sighting { posted_at: now, renewed_at: now, is_in_backlog: true };
                    known.sightings.entry(*job).or_insert(first).renewed_at = now;
                }
            }
            if is_crowd(&known.postings) {
                known.crowded_until = Some(now);
            }
            (known.next, known.postings) = (slot.next(), postings);
        });
    }

    /// Reads on to the head after a lost race. A search would end on an empty slot that it saw some round
    /// trips ago, so on a busy board whoever lost once would keep losing.
    async fn catch_up(&self) -> Result<()> {
        let next = self.known.read(|known| known.next);
        let read = |slot| async move { (slot, self.chain.read(slot).await) };
        let mut entries =
            FuturesOrdered::from_iter((next.0..next.0 + READ_AHEAD).map(Slot).map(read));
        while let Some((slot, entry)) = entries.next().await {
            let Some(postings) = entry? else { return Ok(()) };
            self.learn(slot, postings);
        }
        self.refresh().await
    }

    /// Makes `edit`, unless the board as last read has no need of it.
    pub(super) async fn edit(&self, edit: Edit) -> std::result::Result<(), Error> {
        self.pending.lock().retain(|pending| *pending != edit);
        self.pending.lock().push(edit);
        // Hundreds may come to take down a job that was long open, and they have no client.
        if matches!(edit, Edit::Post(..) | Edit::Renew(_)) {
            self.known.change(|known| known.posted_at = Some(self.env().now()));
        }
        let _writing = self.writing.lock().await;
        while self.pending.lock().contains(&edit) {
            if !self.is_nearly_current() {
                self.refresh().await?;
            }
            let edits = self.pending.lock().clone();
            let (next, before) = self.known.read(|known| (known.next, known.postings.clone()));
            let after = Arc::new(apply(&before, &edits, next));
            if after != before {
                if let Claim::Lost(theirs) = self.chain.claim(next, &after).await? {
                    self.learn(next, theirs);
                    self.catch_up().await?;
                    continue;
                }
                self.learn(next, after.clone());
                if self.is_hinted() {
                    self.leave_hint((next, after));
                }
            }
            self.pending.lock().retain(|pending| !edits.contains(pending));
        }
        let postings = self.postings();
        match edit {
            Edit::Post(job, _)
                if postings.len() >= MOST_POSTINGS && !postings.contains_key(&job) =>
            {
                Err(Error::Busy)
            }
            _ => Ok(()),
        }
    }
}

fn is_crowd(postings: &Postings) -> bool {
    postings.values().filter(|posting| !posting.is_forsaken()).count() > CROWD
}

fn apply(postings: &Postings, edits: &[Edit], slot: Slot) -> Postings {
    let mut postings = postings.clone();
    for edit in edits {
        match *edit {
            Edit::Post(job, participant_set) => {
                if postings.len() >= MOST_POSTINGS && !postings.contains_key(&job) {
                    let forsaken = postings.iter().find(|(_, posting)| posting.is_forsaken());
                    let Some((&forsaken, _)) = forsaken else { continue };
                    postings.remove(&forsaken);
                }
                postings.entry(job).or_insert(Posting {
                    renewed: Some(slot),
                    participant_set,
                    rounds: 0,
                });
            }
            Edit::Forsake(job) => {
                postings.entry(job).and_modify(|posting| posting.renewed = None);
            }
            Edit::Count(job, rounds) => {
                postings.entry(job).and_modify(|it| it.rounds = it.rounds.max(rounds));
            }
            Edit::Renew(job) => {
                postings.entry(job).and_modify(|posting| posting.renewed = Some(slot));
            }
            Edit::TakeDown(job) => {
                postings.remove(&job);
            }
        }
    }
    postings
}
