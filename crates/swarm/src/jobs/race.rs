//! Racing the [late](super::late) tasks that this node waits for.
//!
//! Whoever reads a set of tasks judges them: a relay its group, and the client's node each stage that has no relays.
//! It polls them anyway, and is the one that is held up. A late task of a scan is done in [parts](super::parts), by the
//! other holders of its tiles. A late relay may be slow or dead itself, so its reader judges its group too, and
//! runs it if it has not ended soon after that. Other tasks are as uneven as their keys, and are left to the stand-bys.
//!
//! A race is an attempt like any other, so the task's chain keeps two readers from both starting one.

use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};

use super::attempt::Means;
use super::late::{Action, Peers, TIMINGS};
use super::task::{Interest, State};
use super::task_permits::Need;
use super::view::Pace;
use super::work::Work;
use super::{Input, Kind, Results, TaskId};

/// A relay whose group has ended has the usual time of relays, and this many round trips to notice, claim and publish.
const RELAY_ROUND_TRIPS: u32 = 5;

impl Work {
    /// Waits eagerly for the inputs of `task`. If it is a relay, races those that are late.
    pub(super) fn hasten_inputs(&self, task: TaskId) -> BoxFuture<'_, Option<Results>> {
        let groups = self.view.job.inputs[task.stage].iter();
        let groups = groups.filter(|input| matches!(input, Input::Grouped { .. }));
        let races = groups.map(move |&input| self.race_late(input, task.index));
        async move {
            tokio::select! {
                biased;
                inputs = self.view.inputs(task, Pace::Eager) => inputs,
                never = join_all(races).then(|_| std::future::pending()) => never,
            }
        }
        .boxed()
    }

    /// Races the late tasks of `stage` once a client waits here, unless that falls to relays.
    pub(super) async fn race_for_client(&self, stage: usize) {
        if !self.view.job.is_relayed(stage) {
            self.view.until_client().await;
            self.race_late(Input::Whole(stage), 0).await;
        }
    }

    /// Races the late ones of the tasks that task `reader` takes from `input`. Somebody else polls them.
    async fn race_late(&self, input: Input, reader: usize) {
        let (view, stage) = (&self.view, input.stage());
        if view.job.kind != Kind::Query {
            return;
        }
        let range = input.range(reader, view.until_width(stage).await);
        loop {
            let peers = self.peers(stage, &range);
            let more = view.until_ended(stage, &range, peers.ended.len() + 1);
            match TIMINGS.late_at(&peers) {
                None => more.await,
                // In a crowd, tasks wait their turn at some nodes and not at others, and no holder has time to spare.
                Some(at)
                    if at <= self.env().now() && self.worker.board.was_crowded(Duration::ZERO) =>
                {
                    more.await;
                }
                Some(at) if at <= self.env().now() => break,
                Some(at) => drop(self.env().timeout(at - self.env().now(), more).await),
            }
        }
        let range = &range;
        join_all(range.clone().map(|index| self.race(TaskId { stage, index }, range))).await;
    }

    fn peers(&self, stage: usize, range: &Range<usize>) -> Peers {
        let (ended, round_trip) = (self.view.ended(stage, range), self.view.bucket.round_trip());
        Peers { count: range.len(), ended, heard: self.started, round_trip }
    }

    async fn race(&self, task: TaskId, peers: &Range<usize>) {
        let view = &self.view;
        let is_due = |state: &State| {
            let (peers, owner) = (self.peers(task.stage, peers), view.job.placement.owner(task));
            TIMINGS.next(&peers, (state, owner), self.env().now()) == Action::Race
        };
        if !is_due(&view.state(task)) {
            return;
        }
        let prepare = async {
            if view.job.is_relay(task.stage) {
                let inputs = self.hasten_inputs(task).await?;
                let usual = view.usual_time(task.stage).unwrap_or_default();
                self.env().sleep(usual + view.bucket.round_trip() * RELAY_ROUND_TRIPS).await;
                let state = view.look(task, Interest::Attempts).await.ok().filter(is_due)?;
                return Some((
                    inputs,
                    state,
                    Means::Whole(self.task_permit(task, Need::Due, false).await),
                ));
            }
            let owner = view.job.placement.owner(task)?;
            view.plan.may_be_asked(owner.as_u64()).then_some(())?;
            let (inputs, holders, state) = tokio::join!(
                biased;
                view.inputs(task, Pace::Eager),
                view.plan.parts(task),
                view.look(task, Interest::Attempts),
            );
            holders.iter().any(Option::is_some).then_some(())?;
            Some((inputs?, state.ok().filter(is_due)?, Means::Parts(holders)))
        };
        let prepared = tokio::select! {
            biased;
            () = view.until(task, |state| state.ending.is_some()) => None,
            prepared = prepare => prepared,
        };
        if let Some((inputs, state, means)) = prepared {
            self.attempt_now(task, state.attempts.len(), inputs, means).await;
        }
    }
}
