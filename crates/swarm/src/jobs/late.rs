//! Which tasks are late, and what to do about them: pure functions of what a reader knows.
//!
//! A task is late by comparison with its *peers*, the other tasks that the same node waits for. When three quarters
//! of them have ended, or half, the rest get a part of the time that those took. So a swarm that is merely busy, or
//! a store that is slow, makes nothing late, and at most half of the tasks are ever run twice. What the late node
//! says of its progress plays no part. [`race`](super::race) acts on this.

use std::time::Duration;

use apiary_bucket::Moment;

use super::task::{AttemptState, State};
use crate::NodeId;

/// All that times a race. The reasons are in `journal/racing-late-tasks.md`.
pub(super) struct Timings {
    /// Once this part of the peers has ended, the rest get this many times as long again.
    marks: [(f64, f64); 2],
    /// And this many round trips. A race takes longer than that to start.
    margin_round_trips: u32,
    /// No task is late before a job is this old, so until then nobody listens for requests for parts.
    pub(super) quiet_for: Duration,
    /// A node listens this many times in the time that the job has taken, with pauses in this range.
    pub(super) looks_per_age: u32,
    pub(super) look_every: (Duration, Duration),
    /// How often the result of a part is looked for.
    pub(super) poll_part_every: Duration,
    /// About how long it takes to ask for a part and get it.
    pub(super) time_to_ask: Duration,
    /// What can be fetched in this long costs the link too little to wait for those who have it.
    pub(super) cheap_fetch: Duration,
}

pub(super) const TIMINGS: Timings = Timings {
    marks: [(0.75, 0.3), (0.5, 1.2)],
    margin_round_trips: 3,
    quiet_for: Duration::from_millis(1_500),
    looks_per_age: 10,
    look_every: (Duration::from_millis(400), Duration::from_secs(2)),
    poll_part_every: Duration::from_millis(200),
    time_to_ask: Duration::from_secs(2),
    cheap_fetch: Duration::from_millis(500),
};

/// A peer that has its output.
#[derive(Debug, Clone, Copy)]
pub(super) struct Ended {
    /// When the reader learnt of that.
    pub(super) at: Moment,
    pub(super) took: Duration,
    /// Whether it spent most of its time fetching or sending.
    pub(super) waited_for_link: bool,
}

/// What a reader knows of the tasks that it waits for.
pub(super) struct Peers {
    pub(super) count: usize,
    pub(super) ended: Vec<Ended>,
    /// When the reader heard of the job.
    pub(super) heard: Moment,
    pub(super) round_trip: Duration,
}

/// What a reader does about one of those.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Action {
    /// Nothing, until more peers have ended or this moment has come.
    Wait(Option<Moment>),
    Race,
    /// It has ended, or others have stepped in, and the [stand-bys](super::work) look after what follows.
    Leave,
}

impl Timings {
    /// When those of `peers` that have not ended are late, as far as can be told yet.
    pub(super) fn late_at(&self, peers: &Peers) -> Option<Moment> {
        // Where links set the pace, a second run takes from the first.
        if peers.ended.iter().filter(|it| it.waited_for_link).count() * 2 > peers.ended.len() {
            return None;
        }
        let mut ends = Vec::from_iter(peers.ended.iter().map(|it| it.at));
        ends.sort();
        let began = peers.ended.iter().map(|it| it.at.earlier_by(it.took)).min()?;
        let after_mark = |&(part, times_again): &(f64, f64)| {
            let reached = *ends.get(((peers.count as f64 * part) as usize).max(1) - 1)?;
            Some(reached + (reached - began).mul_f64(times_again))
        };
        let due = self.marks.iter().filter_map(after_mark).min()?;
        Some((due + peers.round_trip * self.margin_round_trips).max(peers.heard + self.quiet_for))
    }

    /// For a task that is in this `state`, and was dealt to `owner`.
    pub(super) fn next(
        &self,
        peers: &Peers,
        (state, owner): (&State, Option<NodeId>),
        now: Moment,
    ) -> Action {
        // A task that has lost a node may be what killed it, and is not tried sooner for being late.
        let is_with_owner = match &state.attempts[..] {
            [] => true,
            [only] => Some(only.name()) == owner && only.state != AttemptState::Expired,
            _ => false,
        };
        match self.late_at(peers) {
            _ if state.ending.is_some() || !is_with_owner => Action::Leave,
            Some(late_at) if late_at <= now => Action::Race,
            later => Action::Wait(later),
        }
    }
}

#[cfg(test)]
mod tests {
    use apiary_bucket::Env;

    use super::*;

    /// How long after their start the rest of 20 peers are late, if some have ended after so many `seconds`.
    fn late_after(seconds: impl IntoIterator<Item = u64>, waited_for_link: bool) -> Option<f64> {
        let heard = Env::simulated(1).now();
        let ended = |took| Ended { at: heard + took, took, waited_for_link };
        let ended = seconds.into_iter().map(Duration::from_secs).map(ended).collect();
        let peers = Peers { count: 20, ended, heard, round_trip: Duration::ZERO };
        TIMINGS.late_at(&peers).map(|at| (at - heard).as_secs_f64())
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_late_until_half_have_ended_and_sooner_once_most_have() {
        assert_eq!(late_after([10; 9], false), None);
        assert_eq!(late_after([10; 10], false), Some(22.0));
        assert_eq!(late_after([10; 15], false), Some(13.0));
    }

    #[tokio::test(start_paused = true)]
    async fn tasks_that_only_wait_their_turn_are_late_at_the_very_end_if_at_all() {
        assert!((1..19).all(|ended| late_after(1..=ended, false).is_none_or(|at| at > 19.0)));
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_late_where_links_set_the_pace() {
        assert_eq!(late_after([10; 19], true), None);
    }
}
