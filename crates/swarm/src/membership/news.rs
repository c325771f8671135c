//! What a node of a large swarm need not poll for, because it polls the board of jobs anyway.
//!
//! While that board stands empty and still, no neighbour has taken up a task. And whoever changes something that all
//! nodes should notice, such as the catalog, adds an entry to it. This is only a hint: each such thing is also looked at
//! directly, though seldom. A small swarm, and a member that runs no jobs, do without it.

use std::time::Duration;

use apiary_bucket::{Moment, Slot, Watched};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::pace::is_small_swarm;
use crate::Member;

/// Each entry costs every node a few requests, so a run of changes shares one.
const SPREAD_EVERY: Duration = Duration::from_secs(5);

/// How far a node had heard the news at some moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct NewsMark {
    next: Slot,
    is_any_job_open: bool,
}

#[derive(Default)]
pub(super) struct News {
    heard: Watched<Option<NewsMark>>,
    /// When the board last changed, or had a job open.
    stirred_at: Mutex<Option<Moment>>,
    to_spread: Notify,
}

impl News {
    /// `None` if one of so many `nodes` has to look for itself.
    pub(super) fn mark_among(&self, nodes: usize) -> Option<NewsMark> {
        self.heard.read(|heard| *heard).filter(|_| !is_small_swarm(nodes))
    }
}

/// Whether any node may have begun a task between two marks.
pub(super) fn may_have_had_jobs(earlier: Option<NewsMark>, later: Option<NewsMark>) -> bool {
    earlier != later || later.is_none_or(|it| it.is_any_job_open)
}

impl Member {
    /// How far this node has heard the news. `None` if it hears none, or if nodes of another build may be spreading none.
    pub fn news_mark(&self) -> Option<NewsMark> {
        let roster = self.cached_roster();
        let mark = self.news().mark_among(roster.alive().count())?;
        roster.alive().all(|node| node.build == self.build()).then_some(mark)
    }

    /// Waits, without polling, until somebody may have [spread news](Member::spread_news) since the `mark`.
    pub async fn until_news_since(&self, mark: NewsMark) {
        self.news().heard.until(|heard| (*heard != Some(mark)).then_some(())).await;
    }

    /// Whether it has heard that the swarm has had no job for this `time`.
    pub fn has_had_no_jobs_for(&self, time: Duration) -> bool {
        let stirred_at = *self.news().stirred_at.lock();
        self.news_mark().is_some_and(|it| !it.is_any_job_open)
            && stirred_at.is_some_and(|at| self.bucket().env().since(at) > time)
    }

    /// Tells the others, in the background, that something which they seldom look at has changed.
    pub fn spread_news(&self) {
        self.news().to_spread.notify_one();
    }

    /// The board has just been read to its end, which is at `next`.
    pub(crate) fn note_board(&self, next: Slot, is_any_job_open: bool) {
        let now = Some(NewsMark { next, is_any_job_open });
        if may_have_had_jobs(self.news().heard.change(|heard| std::mem::replace(heard, now)), now) {
            *self.news().stirred_at.lock() = Some(self.bucket().env().now());
        }
    }

    /// Has `add_entry` change the board whenever there is news to spread.
    pub(crate) async fn keep_spreading_news<F>(&self, add_entry: impl Fn() -> F)
    where
        F: Future<Output = apiary_bucket::Result<()>>,
    {
        loop {
            self.news().to_spread.notified().await;
            // A node that has just started cannot tell yet how large the swarm is.
            self.joined().await;
            if is_small_swarm(self.cached_roster().alive().count()) {
                continue;
            }
            if add_entry().await.is_err() {
                self.news().to_spread.notify_one();
            }
            self.bucket().env().sleep(SPREAD_EVERY).await;
        }
    }
}
