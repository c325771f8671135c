//! Posting a job before it is there.
//!
//! Hundreds of nodes take most of a second to see a change of the [board](super::board), and a large query takes as long to
//! plan. So its posting goes first. Those who find that look for the job itself, as they do whenever its write is slow.

use std::time::Duration;

use apiary_bucket::Moment;
use tokio::sync::OwnedSemaphorePermit;

use super::board::Edit;
use super::keys::JobKey;
use super::participant_set::{self, ParticipantSet};
use super::{Error, Handle, Jobs, Kind, Spec};

/// Dozens of queries may wait for their turns at one node, and their postings would have the swarm refuse everybody's.
pub(super) const MOST_PER_NODE: usize = 2;

/// Holds a thousand nodes to 4,000 GETs a second. S3 allows one prefix 5,500.
const LEAST_PAUSE_OF_MANY: Duration = Duration::from_millis(250);
const PAUSE: (Duration, Duration) = (Duration::from_millis(5), Duration::from_secs(5));

/// The time between two looks by one of so many `nodes`, which has `waited` for a job that is posted.
pub(super) fn pause(waited: Duration, nodes: usize) -> Duration {
    let least = if nodes > participant_set::SMALLEST { LEAST_PAUSE_OF_MANY } else { PAUSE.0 };
    (waited / 2).clamp(least, PAUSE.1)
}

/// The nodes that have been told of a job, and by when all will have heard.
pub(super) type Told = (ParticipantSet, Moment);

/// A job that is being planned. If this is dropped, its posting is taken down.
pub struct Notice {
    jobs: Jobs,
    id: String,
    is_named: bool,
    given_to: Option<Told>,
    _place: Option<OwnedSemaphorePermit>,
}

impl Jobs {
    /// The first step of [`Jobs::submit`], or without an `id` of [`Jobs::submit_unnamed`]. It makes no request.
    pub fn notice(&self, id: Option<&str>) -> Notice {
        let env = self.worker.env();
        let unnamed = || format!("{:016x}{:016x}", env.random_u64(), env.random_u64());
        let (id, is_named) = (id.map_or_else(unnamed, str::to_owned), id.is_some());
        Notice { jobs: self.clone(), id, is_named, given_to: None, _place: None }
    }
}

impl Notice {
    /// Says that the job is likely to be submitted in a moment, for so many `nodes`. Returns whether they are
    /// told: a few would hear of it soon enough anyway, and so would those that this node has just told of others.
    pub fn give(&mut self, nodes: usize) -> bool {
        let worker = self.jobs.worker.clone();
        if nodes > participant_set::SMALLEST
            && !worker.board.is_behind()
            && let Ok(place) = worker.notices.clone().try_acquire_owned()
        {
            self._place = Some(place);
            let on_call = ParticipantSet::on_call(&worker.member.roster(), worker.member.build());
            self.given_to = Some((on_call, worker.env().now() + worker.board.waking(on_call)));
            let edit = Edit::Post(self.key(), on_call);
            self.jobs.worker.detach(async move { worker.board.edit(edit).await });
        }
        self.given_to.is_some()
    }

    /// Hands the job to the swarm.
    pub async fn submit(mut self, spec: Spec) -> Result<Handle, Error> {
        let is_joinable = self.is_named && spec.kind == Kind::Query;
        let mut handle = self.jobs.post(&self.id, spec, is_joinable, self.given_to).await?;
        (handle.cancel_on_drop, self.given_to) = (!self.is_named, None);
        Ok(handle)
    }

    fn key(&self) -> JobKey {
        self.jobs.worker.key_of(&self.id)
    }
}

impl Drop for Notice {
    fn drop(&mut self) {
        if self.given_to.is_some() {
            let (worker, key) = (self.jobs.worker.clone(), self.key());
            self.jobs.worker.detach(async move {
                // Another node may have been sent the same id.
                match worker.bucket().has(&key.job()).await {
                    Ok(true) => worker.board.edit(Edit::Forsake(key)).await,
                    Ok(false) | Err(_) => worker.board.edit(Edit::TakeDown(key)).await,
                }
            });
        }
    }
}
