//! The board: which jobs are open. It is a chain in which each entry is the whole list.
//!
//! Following it is all that an idle node does for jobs, so it sets the idle bill. A node asks for
//! the next entry often just after a change, and less and less often while nothing happens.
//!
//! The board decides nothing. A job that is taken down too soon is posted again by whoever waits for
//! it, and one that is left up too long is taken down by whoever sees that it has ended. So its floor
//! is not checked at each step: a node that strays below it finds out with its next heartbeat.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Chain, Claim, Env, Moment, Result, Slot, Watched};

use super::Error;
use super::keys::{self, JobKey};
use super::worker::back_off;
use crate::Member;

/// More jobs than this are refused, which bounds what a node keeps in mind.
pub(super) const MOST_POSTINGS: usize = 64;
/// The swarm is behind if it has this many jobs open, and half as many open for [`LATE_AFTER`].
const BACKLOG: usize = 16;
const LATE_AFTER: Duration = Duration::from_secs(10);

/// At $0.40 a million, this is 41 cents a month.
const SLOWEST_POLL: Duration = Duration::from_millis(2_500);
const FASTEST_POLL: Duration = Duration::from_millis(20);
/// Holds the whole swarm to 2,000 GETs a second, well under what S3 allows one prefix.
const POLL_PER_NODE: Duration = Duration::from_micros(500);
/// Each change costs every node one GET more. Polls make way for those, to keep the sum under this.
const MOST_GETS_PER_SECOND: f64 = 4_000.0;
/// The time over which changes are counted.
const BUSTLE_FADES_IN: Duration = Duration::from_secs(5);
/// After a lull of some length, a job is noticed within this part of that length.
const LULL_PER_POLL: u32 = 10;

/// Each open job, with the slot at which somebody last said that it was wanted.
pub(super) type Postings = BTreeMap<JobKey, Slot>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Edit {
    Post(JobKey),
    Renew(JobKey),
    TakeDown(JobKey),
}

pub(super) struct Board {
    member: Member,
    chain: Chain<Arc<Postings>>,
    known: Watched<Known>,
    /// Edits that no entry has carried yet. Whoever holds `writing` carries them all.
    pending: parking_lot::Mutex<Vec<Edit>>,
    writing: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Known {
    next: Slot,
    postings: Arc<Postings>,
    sightings: BTreeMap<JobKey, Sighting>,
    changed_at: Option<Moment>,
    /// Changes a second, as of the last.
    bustle: f64,
    /// When this was last known to be the head.
    current_at: Option<Moment>,
}

impl Known {
    /// How many times a second the board has been changing of late.
    fn bustle_at(&self, now: Moment) -> f64 {
        let lull = now - self.changed_at.unwrap_or(now);
        self.bustle * (-lull.div_duration_f64(BUSTLE_FADES_IN)).exp()
    }
}

/// When this node saw a posting appear, and when it last saw it renewed.
struct Sighting {
    posted_at: Moment,
    renewed_at: Moment,
}

impl Board {
    pub(super) fn new(member: Member) -> Board {
        Board {
            chain: Chain::new(member.bucket().clone(), keys::BOARD),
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
        self.known.read(|Known { sightings, .. }| {
            sightings.len() >= BACKLOG && sightings.values().filter(is_late).count() >= BACKLOG / 2
        })
    }

    /// How long ago anybody last said that `job` was wanted, if it is on the board.
    pub(super) fn since_renewal(&self, job: JobKey) -> Option<Duration> {
        self.known.read(|known| Some(self.env().since(known.sightings.get(&job)?.renewed_at)))
    }

    /// How long this node now waits between polls, and so, roughly, how long every node does.
    pub(super) fn poll_interval(&self) -> Duration {
        let Some(changed_at) = self.known.read(|known| known.changed_at) else {
            return SLOWEST_POLL;
        };
        let (now, nodes) = (self.env().now(), self.member.roster().alive().count() as u32);
        let bustle = self.known.read(|known| known.bustle_at(now));
        let polls_to_spare = MOST_GETS_PER_SECOND / f64::from(nodes) - bustle;
        let affordable =
            Duration::try_from_secs_f64(polls_to_spare.recip()).unwrap_or(SLOWEST_POLL);
        let fastest = FASTEST_POLL.max(POLL_PER_NODE * nodes).max(affordable);
        ((now - changed_at) / LULL_PER_POLL).max(fastest).min(SLOWEST_POLL)
    }

    /// Polls for ever.
    pub(super) async fn follow(&self) {
        let env = self.env();
        loop {
            let sent = env.now();
            if let Err(error) = self.refresh().await {
                tracing::debug!(%error, "cannot read the board");
                back_off(env).await;
            }
            let seen = self.known.read(|known| known.next);
            let interval = self.poll_interval().mul_f64(0.95 + env.random_fraction() / 10.0);
            tokio::select! {
                biased;
                () = self.known.until(|known| (known.next != seen).then_some(())) => {}
                () = env.sleep_until(sent + interval) => {}
            }
        }
    }

    /// Reads on to the head.
    pub(super) async fn refresh(&self) -> Result<()> {
        let asked_at = self.env().now();
        let floor = self.member.floors().recent().await?.board;
        let first_unread = || self.known.read(|known| known.next).max(floor);
        if self.is_nearly_current() {
            // Work can start on this entry while we make sure that it is the last.
            let next = first_unread();
            match self.chain.read(next).await? {
                Some(postings) => self.learn(next, postings),
                None => {
                    self.confirm(asked_at);
                    return Ok(());
                }
            }
        }
        if let Some((slot, postings)) = self.chain.head(first_unread()).await? {
            self.learn(slot, postings);
        }
        self.confirm(asked_at);
        Ok(())
    }

    /// Whether a poll has just been answered. If not, the next entry may be long out of date.
    pub(super) fn is_nearly_current(&self) -> bool {
        let current_at = self.known.read(|known| known.current_at);
        current_at.is_some_and(|at| self.env().since(at) < SLOWEST_POLL * 2)
    }

    fn confirm(&self, at: Moment) {
        self.known.change(|known| known.current_at = known.current_at.max(Some(at)));
    }

    fn learn(&self, slot: Slot, postings: Arc<Postings>) {
        let is_following = self.is_nearly_current();
        self.known.change(|known| {
            if slot < known.next {
                return;
            }
            let now = self.env().now();
            let changes = if is_following { slot.next().0 - known.next.0 } else { 0 };
            known.bustle = known.bustle_at(now) + changes as f64 / BUSTLE_FADES_IN.as_secs_f64();
            known.sightings.retain(|job, _| postings.contains_key(job));
            for (job, renewal) in postings.iter() {
                if known.postings.get(job) != Some(renewal) {
                    let first = Sighting { posted_at: now, renewed_at: now };
                    known.sightings.entry(*job).or_insert(first).renewed_at = now;
                }
            }
            (known.next, known.postings, known.changed_at) = (slot.next(), postings, Some(now));
        });
    }

    /// Makes `edit`, unless the board as last read has no need of it.
    pub(super) async fn edit(&self, edit: Edit) -> std::result::Result<(), Error> {
        self.pending.lock().retain(|pending| *pending != edit);
        self.pending.lock().push(edit);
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
                    self.refresh().await?;
                    continue;
                }
                self.learn(next, after.clone());
            }
            self.pending.lock().retain(|pending| !edits.contains(pending));
        }
        let postings = self.postings();
        match edit {
            Edit::Post(job) if postings.len() >= MOST_POSTINGS && !postings.contains_key(&job) => {
                Err(Error::Busy)
            }
            _ => Ok(()),
        }
    }
}

fn apply(postings: &Postings, edits: &[Edit], slot: Slot) -> Postings {
    let mut postings = postings.clone();
    for edit in edits {
        match *edit {
            Edit::Post(job) if postings.len() < MOST_POSTINGS => {
                postings.entry(job).or_insert(slot);
            }
            Edit::Post(_) => {}
            Edit::Renew(job) => {
                postings.entry(job).and_modify(|renewed| *renewed = slot);
            }
            Edit::TakeDown(job) => {
                postings.remove(&job);
            }
        }
    }
    postings
}
