//! Sharing a task that is late, or has been taken over, among the nodes that have its data.
//!
//! A task's data is cached at its own node, and a second time, in *parts*, at several others. Any other node has
//! little or none of it, and would take longer to fetch it than the rest of the job takes. So each of those
//! nodes makes the result of its part, [unasked](super::unasked) or by a [round](super::rounds), and one publishes them as one.
//!
//! That node claims the task and publishes as ever, so the chain alone decides what counts. The results of parts
//! are hints: one that does not come it makes itself.
//!
//! That takes from the links. So unless a part is small, it is left for as long as somebody who has it
//! [reports progress](super::reports): its holder, or a node that still runs the whole task. The node that waits
//! for them reports too.

use std::collections::BTreeSet;
use std::time::Duration;

use apiary_bucket::Watched;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::board::Board;
use super::reports::{Doing, time_for_bytes, time_to_fetch};
use super::rounds::{Deal, Round};
use super::task::{Interest, Output};
use super::timings::TIMINGS;
use super::view::{Pace, View};
use super::{Assignment, Fault, Results, TaskId};
use crate::NodeId;

/// Parts take no task permit: two stand-bys that held all of theirs would wait for each other.
pub(super) const PARTS_AT_ONCE: usize = 4;

/// One of the pieces into which a [plan](super::Plan::parts) cuts a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Its place among the parts of its task.
    pub number: usize,
    /// The node, other than the task's own, that has its data cached.
    pub node: Option<u64>,
}

/// Does `whole` at the node of this `name`, which has taken it over. If it is small it is fetched, and its parts are asked
/// for only if that is slow.
pub(super) async fn take_over(
    view: &View,
    board: &Board,
    name: NodeId,
    whole: Assignment,
) -> Result<Bytes, Fault> {
    let in_parts = async {
        let (task, holders) = (whole.task, view.plan.parts(whole.task));
        holders.iter().flatten().find(|&&holder| holder != name.as_u64())?;
        let ours = Deal { to: Some(name), holders, ..Deal::summons(task, Duration::ZERO, None) };
        loop {
            match view.rounds.find(|it| it.task == task && !it.holders.is_empty()) {
                Some((_, deal)) => return Some(run(view, name, whole.clone(), &deal).await),
                None => {
                    view.rounds
                        .claim(view, board, Round { deals: vec![ours.clone()], closing: None })
                        .await
                }
            }
        }
    };
    if !is_cheap(view, whole.task, 1) {
        return match in_parts.await {
            Some(outcome) => outcome,
            None => view.plan.run(whole).await,
        };
    }
    tokio::select! {
        biased;
        outcome = view.plan.run(whole.clone()) => outcome,
        Some(Ok(result)) = view.bucket.env().sleep(TIMINGS.time_to_ask).then(|()| in_parts) => Ok(result),
    }
}

/// Does `whole` at the node of this `name`, out of the parts that `deal` asks for.
pub(super) async fn run(
    view: &View,
    name: NodeId,
    whole: Assignment,
    deal: &Deal,
) -> Result<Bytes, Fault> {
    let _in_parts = view.reports.run_in_parts();
    view.plan.combine(&whole, &collect(view, name, &whole.inputs, deal).await?)
}

/// The results of the parts of `deal`, which no round has. `None` once one of them should be made here.
pub(super) async fn await_unasked(view: &View, deal: &Deal) -> Option<Vec<Bytes>> {
    let missing = &Watched::new(BTreeSet::from_iter(0..deal.holders.len()));
    let results = deal.parts().map(|part| async move {
        let is_due = async {
            match patience_if_small(view, deal, part.number) {
                Some(patience) => leave_to_holder(view, deal, part, patience).await,
                None => std::future::pending().await,
            }
        };
        let result = tokio::select! {
            biased;
            result = result_of(view, deal.task, part.number, missing) => Ok(result),
            () = is_due => Err(()),
        };
        missing.change(|missing| missing.remove(&part.number));
        result
    });
    try_join_all(Vec::from_iter(results)).await.ok()
}

/// The results of the parts of `deal`, for the node of this `name`, which has claimed their task.
async fn collect(
    view: &View,
    name: NodeId,
    inputs: &Results,
    deal: &Deal,
) -> Result<Vec<Bytes>, Fault> {
    let (task, count) = (deal.task, deal.holders.len() as u32);
    // Each part that is fetched here may yet come from its node, so large ones are fetched one at a time.
    let fetching = &Semaphore::new(if is_cheap(view, task, count) { PARTS_AT_ONCE } else { 1 });
    let asked = (0..deal.holders.len()).filter(|&number| deal.maker(number).is_some());
    let missing = &Watched::new(BTreeSet::from_iter(asked));
    let results = deal.parts().map(|part| async move {
        let in_the_end = async {
            let patience = patience_if_small(view, deal, part.number);
            match patience {
                Some(patience) => leave_to_holder(view, deal, part, patience).await,
                None => until_worth_fetching(view, name, deal, part.number).await,
            }
            let _turn =
                if patience.is_some() { &view.hasty_parts } else { fetching }.acquire().await;
            if patience.is_some()
                && part.node.is_some()
                && let Some(result) = read(view, task, part.number).await
            {
                return Ok(result);
            }
            let assignment = Assignment::new(view, task, Some(part), inputs.clone());
            view.plan.run(Assignment { is_urgent: patience.is_some(), ..assignment }).await
        };
        let is_asked = deal.maker(part.number).is_some();
        let outcome = tokio::select! {
            biased;
            result = result_of(view, task, part.number, missing), if is_asked => Ok(result),
            outcome = in_the_end => outcome,
        };
        missing.change(|missing| missing.remove(&part.number));
        outcome
    });
    try_join_all(Vec::from_iter(results)).await
}

fn is_cheap(view: &View, task: TaskId, parts: u32) -> bool {
    time_to_fetch(view, task, false) / parts <= TIMINGS.cheap_fetch
}

/// Whether the part of `task` that `node` holds is worth fetching at full speed.
fn is_small(view: &View, task: TaskId, node: Option<u64>) -> bool {
    time_for_bytes(view, view.plan.part_bytes(task, node), false) <= TIMINGS.small_part.0
}

pub(super) fn are_small(view: &View, task: TaskId) -> bool {
    view.plan.parts(task).into_iter().all(|node| is_small(view, task, node))
}

/// If the part of this `number` is small and only its holder has been asked, when to fetch it at full speed. A slow holder is
/// asked by every late task near it, and would take as long as those themselves.
fn patience_if_small(view: &View, deal: &Deal, number: usize) -> Option<Duration> {
    let (for_eased, for_sound) =
        deal.unasked_since.map_or(Default::default(), |_| TIMINGS.head_starts);
    let ((_, times), parts) = (TIMINGS.small_part, deal.holders.len() as u32);
    if !is_small(view, deal.task, deal.holders[number])
        || deal.beside.contains_key(&number)
        || deal.instead.contains_key(&number)
    {
        return None;
    }
    let Some(holder) = deal.holders[number] else { return Some(Duration::ZERO) };
    let for_holder = match view.plan.is_eased(holder) {
        true => for_eased,
        false => {
            for_sound
                + Duration::from_millis(deal.usual_ms?.max(deal.waited_ms / 2)) / parts * times
        }
    };
    Some(view.bucket.round_trip() * 3 + for_holder)
}

/// The task of `stage` that belongs to the holder of `part`.
fn task_of_holder(view: &View, stage: usize, part: Part) -> Option<TaskId> {
    let holder = NodeId::from_u64(part.node?);
    view.job.tasks(stage).find(|&it| view.job.placement.owner(it) == Some(holder))
}

/// Waits out this `patience` for a small `part`, or less if its holder turns out to be well behind with its own task.
async fn leave_to_holder(view: &View, deal: &Deal, part: Part, patience: Duration) {
    let env = view.bucket.env();
    let Some(since) = deal.unasked_since else { return env.sleep(patience).await };
    let is_behind = async {
        // Until then the task's own node is likely to be done before a fetch would be.
        let usual = Duration::from_millis(deal.usual_ms.unwrap_or(0));
        env.sleep_until(since + usual + TIMINGS.cheap_fetch).await;
        match task_of_holder(view, deal.task.stage, part) {
            Some(own) if view.cursor(own).seems_under_way(&view.bucket).await == Ok(true) => {}
            _ => std::future::pending().await,
        }
    };
    env.timeout(since + patience - env.now(), is_behind).await;
}

/// Leaves the part of this `number` to the nodes that `deal` names, and to the others who are running its task.
async fn until_worth_fetching(view: &View, name: NodeId, deal: &Deal, number: usize) {
    let (env, _awaited) = (view.bucket.env(), view.reports.await_part());
    let (task, holder, parts) = (deal.task, deal.maker(number), deal.holders.len() as u32);
    let [alone, in_a_crowd] = [false, true].map(|it| time_to_fetch(view, task, it));
    if holder.is_some() {
        let is_fetched = deal.beside.contains_key(&number) || deal.instead.contains_key(&number);
        env.sleep(TIMINGS.time_to_ask + if is_fetched { in_a_crowd } else { alone } / parts).await;
    }
    if is_cheap(view, task, parts) {
        return;
    }
    if let Some(holder) = holder {
        env.timeout(in_a_crowd, view.reports.while_doing(view, holder, Doing::Anything)).await;
    }
    // A part that nobody else holds must be fetched for the race to be won, unless its owner is fetching it too.
    let doing = if holder.is_some() { Doing::Anything } else { Doing::Transfers };
    let rival = view.state(task).running_names().find(|&it| it != name);
    if let Some(rival) = rival {
        env.timeout(in_a_crowd / parts, view.reports.while_doing(view, rival, doing)).await;
    }
}

/// Resolves only if some node makes the part of this `number`. All that are `missing` are needed, so the first is polled,
/// and the rest are looked for when one has come.
async fn result_of(
    view: &View,
    task: TaskId,
    number: usize,
    missing: &Watched<BTreeSet<usize>>,
) -> Bytes {
    let env = view.bucket.env();
    let (asked, (shortest, longest)) = (env.now(), TIMINGS.poll_part_every);
    let (mut sent, mut count) = (asked, missing.read(BTreeSet::len));
    loop {
        let is_first = missing.read(|missing| missing.first() == Some(&number));
        let pause = if is_first {
            (env.since(asked) / 10).max(shortest)
        } else {
            (env.since(asked) / 2).clamp(shortest * 3, longest)
        };
        let left = sent + pause.min(longest * 2).max(view.bucket.slow_poll()) - env.now();
        if env.timeout(left, missing.until(|it| (it.len() != count).then_some(()))).await.is_some()
        {
            // Let the other replies of that sweep come in.
            env.sleep_until(sent + shortest).await;
        }
        (sent, count) = (env.now(), missing.read(BTreeSet::len));
        if let Some(result) = read(view, task, number).await {
            return result;
        }
    }
}

async fn read(view: &View, task: TaskId, number: usize) -> Option<Bytes> {
    let key = view.job.key().part(view.job.nonce, task, number);
    Some(view.bucket.get_hint::<Output>(&key).await.ok()??.result)
}

/// One node's work on the parts of others' tasks.
pub(super) struct PartMaker<'a> {
    view: &'a View,
    name: NodeId,
    /// Everyone who needs a part reads the same result, so it is made once.
    begun: Mutex<BTreeSet<(TaskId, usize)>>,
    turns: Semaphore,
}

impl<'a> PartMaker<'a> {
    pub(super) fn new(view: &'a View, name: NodeId) -> PartMaker<'a> {
        PartMaker { view, name, begun: Mutex::default(), turns: Semaphore::new(PARTS_AT_ONCE) }
    }

    /// Does the parts that `deal` gives this node. The caller drops this if the task has ended.
    pub(super) async fn help(&self, deal: &Deal) {
        let parts = Vec::from_iter(self.begin(deal).into_iter().map(|part| self.make(deal, part)));
        // Most tasks end while their round is on the way.
        let has_ended = async || {
            self.view.look(deal.task, Interest::Ending).await.is_ok_and(|it| it.ending.is_some())
        };
        if !parts.is_empty() && !has_ended().await {
            join_all(parts).await;
        }
    }

    /// Does this node's parts of `task`, if that is still under way.
    pub(super) async fn help_if_under_way(&self, task: TaskId) {
        if self.view.cursor(task).seems_under_way(&self.view.bucket).await == Ok(true) {
            let holders = self.view.plan.parts(task);
            let deal = &Deal { holders, ..Deal::summons(task, Duration::ZERO, None) };
            join_all(self.begin(deal).into_iter().map(|part| self.make(deal, part))).await;
        }
    }

    /// The parts that `deal` gives this node, but for those that it has begun before.
    fn begin(&self, deal: &Deal) -> Vec<Part> {
        let is_ours = |Part { number, .. }: &Part| {
            [deal.maker(*number), deal.beside.get(number).copied()].contains(&Some(self.name))
                && self.begun.lock().insert((deal.task, *number))
        };
        deal.parts().filter(is_ours).collect()
    }

    /// Whether the holder of `part` has finished its own task of `stage` since a round found it late.
    async fn has_caught_up(&self, stage: usize, part: Part) -> bool {
        let Some(own) = task_of_holder(self.view, stage, part) else { return false };
        let holder = part.node.map(NodeId::from_u64);
        self.view.look(own, Interest::Ending).await.is_ok_and(|it| it.winner() == holder)
    }

    /// A fault is not reported, since the node that waits will run the part itself and meet it too, or not.
    async fn make(&self, deal: &Deal, part: Part) {
        let (task, is_urgent) = (deal.task, deal.beside.get(&part.number) == Some(&self.name));
        let (view, env) = (self.view, self.view.bucket.env());
        let key = view.job.key().part(view.job.nonce, task, part.number);
        if is_urgent {
            let (is_made, has_caught_up) =
                tokio::join!(biased; view.bucket.has(&key), self.has_caught_up(task.stage, part));
            if is_made == Ok(true) || has_caught_up {
                return;
            }
        }
        let _turn = self.turns.acquire().await;
        let _reported = view.reports.take_part_in_hand();
        if let Some(inputs) = view.inputs(task, Pace::Eager).await
            && let started = env.now()
            && let assignment = Assignment::new(view, task, Some(part), inputs)
            && let Ok(result) = view.plan.run(Assignment { is_urgent, ..assignment }).await
        {
            let took_ms = env.since(started).as_millis() as u64;
            view.bucket.put_hint(&key, &Output { result, took_ms, ..Output::default() }).await.ok();
        }
    }
}
