//! Making up for the late tasks of a wide stage that have few parts, without waiting for a [round](super::rounds).
//!
//! Most such tasks take half a second, and a round takes two to reach its last holder. But all that a holder needs to be told is
//! a time. So each relay says in its [tally](super::tally) when the tasks of its group will be late.
//!
//! - A node that has finished its own task reads one tally. At that time it looks once at each task of which it holds a
//!   [part](super::parts), and makes the part if the task is still under way.
//! - From that time the relay collects the parts of its late tasks. If all come, it claims the task in the same entry as
//!   the output. A small one that does not come it makes itself, but claims the task first, since that may be poison.
//!
//! So a task that ends by itself after all has mostly cost only the parts. Whatever this misses is still late a little
//! later, and is dealt.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Moment;
use futures::future::join_all;

use super::TaskId;
use super::attempt::{Means, PendingHold};
use super::parts::{self, PartMaker};
use super::rounds::Deal;
use super::scene::Standing;
use super::tally::Tally;
use super::task::Output;
use super::timings::TIMINGS;
use super::view::{Pace, View};
use super::work::Work;

/// Each part costs a look. With more to a task a round takes fewer requests, and its time is less beside the task's own.
const MOST_PARTS_PER_TASK: usize = 5;
const TASKS_SAMPLED: usize = 16;

/// Whether holders help with the tasks of `stage`, which has so many. All nodes agree on that.
pub(super) fn applies(view: &View, stage: usize, width: usize) -> bool {
    let sample = (0..width).step_by(width.div_ceil(TASKS_SAMPLED).max(1));
    let parts = sample.clone().map(|index| view.plan.parts(TaskId { stage, index }).len());
    (1..=sample.count() * MOST_PARTS_PER_TASK).contains(&parts.sum())
}

impl Work {
    /// Makes this node's parts of the tasks of `stage` that turn out late.
    pub(super) async fn help_unasked(&self, stage: usize, maker: &PartMaker<'_>) {
        let (view, job) = (&self.view, &self.view.job);
        let Some((_, input)) = job.relays_of_wide(stage) else { return };
        let is_own = |task: &TaskId| job.placement.owner(*task) == Some(self.name);
        let own = Vec::from_iter(job.tasks(stage).filter(is_own));
        // Without a task of its own, it would have to poll for the stage's inputs.
        if !view.plan.may_be_asked(self.name.as_u64())
            || own.is_empty() && !job.inputs[stage].is_empty()
        {
            return;
        }
        let mut took = Duration::ZERO;
        for &task in &own {
            view.until(task, |state| state.ending.is_some()).await;
            took += view.state(task).output().map_or(Duration::ZERO, Output::took);
        }
        let (width, began) = (view.until_width(stage).await, self.env().now().earlier_by(took));
        if !applies(view, stage, width) {
            return;
        }
        let held = view.plan.tasks_with_parts_at(self.name.as_u64(), (stage, width)).into_iter();
        let held = held.map(|index| TaskId { stage, index }).filter(|it| !is_own(it));
        let mut held = Vec::from_iter(held);
        let first_look = self.started + TIMINGS.least_age / 2;
        self.env().sleep_until(first_look).await;
        for turn in 0.. {
            if held.is_empty() || self.worker.board.was_crowded(Duration::ZERO) {
                return;
            }
            // Any relay may have died, so each is read in turn.
            let (sent, task) = (self.env().now(), held[turn % held.len()]);
            let Some(relay) = job.relay_of(task) else { return };
            let group = input.range(relay.index, width);
            let mut pause = TIMINGS.tick.max((sent - began) / 3).max(view.bucket.slow_poll());
            if let Some(tally) = Tally::read(view, relay).await {
                for (index, _) in group.zip(tally.standings(sent)).filter(|it| it.1.has_ended()) {
                    held.retain(|it| it.index != index);
                }
                match tally.late_in(view) {
                    Some(left) if left <= TIMINGS.tally_every.0 => {
                        self.env().sleep(left).await;
                        break;
                    }
                    // Later news can only bring it forward.
                    Some(left) => pause = left.min(pause.max(left / 2)),
                    None => {}
                }
            }
            self.env().sleep_until(sent + pause).await;
        }
        join_all(held.into_iter().map(|task| maker.help_if_under_way(task))).await;
    }

    /// Finishes the late tasks of this `group` of `stage` out of their parts. Somebody else polls them.
    pub(super) async fn make_up_for_late(&self, stage: usize, group: Range<usize>) {
        let (view, env) = (&self.view, self.env());
        if !applies(view, stage, view.until_width(stage).await) {
            return;
        }
        let awake = self.all_have_heard();
        loop {
            let standings = view.standings(stage, &group);
            let news = view.until_standings(stage, &group, |now| now != standings);
            match TIMINGS.group_late_at(&standings, awake) {
                None => news.await,
                Some(at) if env.timeout(at - env.now(), news).await.is_none() => break,
                Some(_) => {}
            }
        }
        if self.worker.board.was_crowded(Duration::ZERO) {
            return;
        }
        let standings = group.clone().zip(view.standings(stage, &group));
        let late = standings.filter(|it| it.1 == Standing::WithOwner);
        join_all(late.map(|(index, _)| self.make_up_for(TaskId { stage, index }))).await;
    }

    /// Held while this node collects the parts of `task`, asked or not.
    pub(super) fn turn_at(&self, task: TaskId) -> Arc<tokio::sync::Mutex<()>> {
        self.turns_at_tasks.lock().entry(task).or_default().clone()
    }

    async fn make_up_for(&self, task: TaskId) -> Option<()> {
        let (view, owner) = (&self.view, self.view.job.placement.owner(task));
        let (holders, turn) = (view.plan.parts(task), self.turn_at(task));
        if holders.iter().all(Option::is_none) || owner == Some(self.name) {
            return None;
        }
        let _turn = turn.try_lock().ok()?;
        let stake = PendingHold::new(&self.worker, view, task, true);
        let inputs = view.inputs(task, Pace::Eager).await?;
        let summons = Deal::summons(task, Duration::ZERO, view.usual_time(task.stage));
        let deal = Deal { holders, unasked_since: Some(self.env().now()), ..summons };
        // Small parts all come in the end, so a round that deals the task to this node has nothing to add.
        let is_taken_up = |to| to != self.name || !parts::are_small(view, task);
        let results = tokio::select! {
            biased;
            () = view.until(task, |state| state.ending.is_some()) => return None,
            _ = view.rounds.until(|it| it.task == task && it.to.is_some_and(is_taken_up)) => return None,
            results = parts::await_unasked(view, &deal) => results,
        };
        // Anything else that has happened to it is for the rounds.
        let state = view.state(task);
        if state.attempts.len() == 1 && state.running_names().next() == owner {
            match results {
                Some(all) => self.attempt(task, 1, inputs, Means::Results(all), stake).await,
                None => self.attempt_now(task, 1, inputs, Means::Parts(deal.into())).await,
            }
        }
        Some(())
    }

    /// By when every node has had the chance to read the job, going by how old that was when this node did.
    pub(super) fn all_have_heard(&self) -> Moment {
        let (job, bucket) = (&self.view.job, &self.view.bucket);
        let age = Duration::from_millis(job.age_ms(bucket)).max(self.env().since(self.started));
        (self.env().now() + job.waking() + bucket.round_trip() * 4).earlier_by(age)
    }
}
