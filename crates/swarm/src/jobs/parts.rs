//! Sharing a task that is late, or has been taken over, among the nodes that have its data.
//!
//! A task's data is cached at its own node, and a second time, in *parts*, at several others. Any other node has
//! little or none of it, and would take longer to fetch it than the rest of the job takes. So it asks each of those
//! nodes for the result of its part, and publishes them as one.
//!
//! The node that asks has claimed the task and publishes as ever, so the chain alone decides what counts. Requests and
//! results are hints: a part whose result does not come is run by the node that asked.
//!
//! That takes from the links. So unless a part is small, it is left for as long as somebody who has it
//! [reports progress](super::reports): its holder, or a node that still runs the whole task. The node that asked
//! reports while it waits.

use std::collections::BTreeSet;

use apiary_bucket::{Chain, Claim, Slot};
use bytes::Bytes;
use futures::future::{OptionFuture, try_join_all};
use futures::{FutureExt, StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::late::TIMINGS;
use super::reports::{Doing, time_to_fetch};
use super::task::Output;
use super::view::{Pace, View};
use super::worker::back_off;
use super::{Assignment, Fault, TaskId};
use crate::NodeId;

/// Parts take no task permit: two stand-bys that held all of theirs would wait for each other.
const PARTS_AT_ONCE: usize = 4;

/// One of the pieces into which a [plan](super::Plan::parts) cuts a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Its place among the parts of its task.
    pub number: usize,
    /// The node, other than the task's own, that has its data cached.
    pub node: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Request {
    task: TaskId,
    part: Part,
}

fn requests_to(view: &View, node: u64) -> Chain<Request> {
    Chain::new(view.bucket.clone(), view.job.key().part_requests(view.job.nonce, node))
}

/// Does `whole` at the node of this `name`, which has taken it over. If it is small it is fetched, and its parts are asked
/// for only if that is slow.
pub(super) async fn take_over(
    view: &View,
    name: NodeId,
    whole: Assignment,
) -> Result<Bytes, Fault> {
    let in_parts = async {
        let holders = view.plan.parts(whole.task).await;
        holders.iter().flatten().find(|&&holder| holder != name.as_u64())?;
        Some(run(view, name, whole.clone(), holders).await)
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

/// Does `whole` at the node of this `name`, with the help of the `holders` of its parts.
pub(super) async fn run(
    view: &View,
    name: NodeId,
    whole: Assignment,
    holders: Vec<Option<u64>>,
) -> Result<Bytes, Fault> {
    let (task, inputs, count) = (whole.task, &whole.inputs, holders.len() as u32);
    let _in_parts = view.reports.run_in_parts();
    // Each part that is fetched here may yet come from its node, so large ones are fetched one at a time.
    let fetching = &Semaphore::new(if is_cheap(view, task, count) { PARTS_AT_ONCE } else { 1 });
    let results = holders.into_iter().enumerate().map(|(number, holder)| async move {
        let part = Part { number, node: holder };
        let here = || view.plan.run(Assignment::new(view, task, Some(part), inputs.clone()));
        if holder == Some(name.as_u64()) {
            return here().await;
        }
        let in_the_end = async {
            until_worth_fetching(view, name, task, holder, count).await;
            let _turn = fetching.acquire().await;
            here().await
        };
        let asked = holder.map(|holder| ask(view, holder, Request { task, part }));
        tokio::select! {
            biased;
            Some(result) = OptionFuture::from(asked) => Ok(result),
            outcome = in_the_end => outcome,
        }
    });
    view.plan.combine(&whole, &try_join_all(Vec::from_iter(results)).await?)
}

fn is_cheap(view: &View, task: TaskId, parts: u32) -> bool {
    time_to_fetch(view, task, false) / parts <= TIMINGS.cheap_fetch
}

/// Leaves one of so many `parts` of `task` to its `holder`, and to the others who are running the task.
async fn until_worth_fetching(
    view: &View,
    name: NodeId,
    task: TaskId,
    holder: Option<u64>,
    parts: u32,
) {
    let (env, _awaited) = (view.bucket.env(), view.reports.await_part());
    let [alone, in_a_crowd] = [false, true].map(|it| time_to_fetch(view, task, it));
    if holder.is_some() {
        env.sleep(TIMINGS.time_to_ask + alone / parts).await;
    }
    if is_cheap(view, task, parts) {
        return;
    }
    let holder = holder.map(NodeId::from_u64);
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

/// Resolves only if `node` answers.
async fn ask(view: &View, node: u64, request: Request) -> Bytes {
    let (requests, env, mut slot) = (requests_to(view, node), view.bucket.env(), Slot::FIRST);
    loop {
        match requests.claim(slot, &request).await {
            Ok(Claim::Won) => break,
            Err(error) if !error.is_damage() => back_off(env).await,
            Ok(Claim::Lost(_)) | Err(_) => slot = slot.next(),
        }
    }
    let (key, asked) =
        (view.job.key().part(view.job.nonce, request.task, request.part.number), env.now());
    env.sleep(TIMINGS.look_every.0).await;
    loop {
        let pause = TIMINGS.poll_part_every.max(env.since(asked) / TIMINGS.looks_per_age);
        let next = env.now() + pause.min(TIMINGS.look_every.1).max(view.bucket.slow_poll());
        if let Ok(Some(Output { result, .. })) = view.bucket.get_hint(&key).await {
            return result;
        }
        env.sleep_until(next).await;
    }
}

/// Does the parts that the node of this `name` is asked for, until this is dropped.
pub(super) async fn serve<Never>(view: &View, name: NodeId) -> Never {
    if view.plan.may_be_asked(name.as_u64()) {
        let (requests, env) = (&requests_to(view, name.as_u64()), view.bucket.env());
        let (started, (shortest, longest)) = (env.now(), TIMINGS.look_every);
        env.sleep(TIMINGS.quiet_for).await;
        let next = |mut slot: Slot| async move {
            loop {
                match requests.read(slot).await {
                    Ok(Some(request)) => return Some((request, slot.next())),
                    Err(error) if error.is_damage() => slot = slot.next(),
                    Ok(None) | Err(_) => {}
                }
                let pause = (env.since(started) / TIMINGS.looks_per_age).clamp(shortest, longest);
                env.sleep(pause.max(view.bucket.slow_poll())).await;
            }
        };
        // Everyone who asks for a part reads the same result, so it is made once.
        let mut begun = BTreeSet::new();
        let answer_if_new = |request: Request| {
            let is_new = begun.insert((request.task, request.part.number));
            OptionFuture::from(is_new.then(|| answer(view, request))).map(drop)
        };
        stream::unfold(Slot::FIRST, next).for_each_concurrent(PARTS_AT_ONCE, answer_if_new).await;
    }
    std::future::pending().await
}

/// A fault is not reported, since the node that asked will run the part itself and meet it too, or not.
async fn answer(view: &View, Request { task, part }: Request) {
    let (job, env, _reported) = (&view.job, view.bucket.env(), view.reports.take_part_in_hand());
    if task.stage < job.stages()
        && let Some(inputs) = view.inputs(task, Pace::Eager).await
        && let started = env.now()
        && let Ok(result) = view.plan.run(Assignment::new(view, task, Some(part), inputs)).await
    {
        let took_ms = env.since(started).as_millis() as u64;
        let (key, output) = (
            job.key().part(job.nonce, task, part.number),
            Output { result, took_ms, ..Output::default() },
        );
        view.bucket.put_hint(&key, &output).await.ok();
    }
}
