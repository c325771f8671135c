//! How a relay passes on what it has: a hint that says how each task of its group stands.
//!
//! The [driver](super::driver) could not poll 700 chains through one link. From 40 tallies it knows the whole stage,
//! and from their silence which relays to replace.

use std::ops::Range;
use std::time::Duration;

use apiary_bucket::Moment;
use serde::{Deserialize, Serialize};

use super::TaskId;
use super::scene::Standing;
use super::timings::TIMINGS;
use super::view::View;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Tally {
    /// Tells it from the one before.
    written_ms: u64,
    /// Another follows within this long, unless all have ended.
    next_in_ms: u64,
    /// The age of the job at which those that have not ended are late, if that can be told.
    late_ms: Option<u64>,
    /// With the time since each ending.
    tasks: Vec<Standing<u64>>,
}

impl Tally {
    pub(super) async fn read(view: &View, relay: TaskId) -> Option<Tally> {
        view.bucket.get_hint(&view.job.key().tally(view.job.nonce, relay)).await.ok()?
    }

    pub(super) fn next_in(&self) -> Duration {
        Duration::from_millis(self.next_in_ms)
    }

    /// How long it is until the rest of the group is late.
    pub(super) fn late_in(&self, view: &View) -> Option<Duration> {
        Some(Duration::from_millis(self.late_ms?.saturating_sub(view.job.age_ms(&view.bucket))))
    }

    /// How the group stood, if this was written `at` that moment.
    pub(super) fn standings(&self, at: Moment) -> impl Iterator<Item = Standing> {
        self.tasks.iter().map(move |it| it.timed(|ago| at.earlier_by(Duration::from_millis(ago))))
    }

    /// Keeps the tally of `relay`, which reads this `group` of `stage`, until all of those have ended.
    /// Somebody else polls them. None is late before all nodes are `awake`.
    pub(super) async fn keep(
        view: &View,
        relay: TaskId,
        (stage, group): (usize, Range<usize>),
        awake: Moment,
    ) {
        let (env, key) = (view.bucket.env(), view.job.key().tally(view.job.nonce, relay));
        let began = env.now();
        let is_worth_telling = |tasks: &[Standing]| {
            tasks.contains(&Standing::Refused)
                || tasks.iter().filter(|it| it.has_ended()).count() * 2 >= tasks.len()
        };
        env.timeout(TIMINGS.first_tally, view.until_standings(stage, &group, is_worth_telling))
            .await;
        env.sleep_until(began + TIMINGS.least_age / 2).await;
        loop {
            let (standings, now) = (view.standings(stage, &group), env.now());
            let next_in = TIMINGS.tally_every.1.max((now - began) / 4).max(view.bucket.slow_poll());
            let (written_ms, late_at) =
                (view.job.age_ms(&view.bucket), TIMINGS.group_late_at(&standings, awake));
            let tally = Tally {
                written_ms,
                late_ms: late_at.map(|at| written_ms + (at - now).as_millis() as u64),
                next_in_ms: next_in.as_millis() as u64,
                tasks: Vec::from_iter(
                    standings.iter().map(|it| it.timed(|at| (now - at).as_millis() as u64)),
                ),
            };
            let is_written = view.bucket.put_hint(&key, &tally).await.is_ok();
            if is_written && standings.iter().all(Standing::has_ended) {
                return;
            }
            env.sleep_until(
                now + TIMINGS
                    .stretched(TIMINGS.tally_every.0, now - began)
                    .max(view.bucket.slow_poll()),
            )
            .await;
            let news = view.until_standings(stage, &group, |tasks| tasks != standings);
            env.timeout(now + next_in - env.now(), news).await;
        }
    }
}
