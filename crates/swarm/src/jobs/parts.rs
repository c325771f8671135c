//! Sharing a task that has been taken over among the nodes that have its data.
//!
//! A task's data is cached at its own node, and a second time, in *parts*, at several others. A stand-by has
//! little or none of it, and would take longer to fetch it than the rest of the job takes. So it asks each of those
//! nodes for the result of its part, and publishes them as one.
//!
//! The stand-by has claimed the task and publishes as ever, so the chain alone decides what counts. Requests and
//! results are hints: a part whose result does not come is run by the stand-by itself.
//!
//! A node whose card has stalled fetches its part from the store. Fetching that again would only take from the links,
//! so a part is left to a node that [reports progress](super::reports), and the stand-by reports while it waits.

use std::collections::BTreeSet;
use std::time::Duration;

use apiary_bucket::{Chain, Claim, Slot};
use bytes::Bytes;
use futures::future::{OptionFuture, try_join_all};
use futures::{FutureExt, StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::reports::time_to_fetch;
use super::task::Output;
use super::view::{Pace, View};
use super::worker::back_off;
use super::{Assignment, Fault, TaskId};
use crate::NodeId;

/// Most jobs are over sooner than this, and no task is taken for lost before.
const LISTEN_AFTER: Duration = Duration::from_secs(3);
/// A node looks for requests ten times in the time that the job has taken, within these bounds.
const LOOKS_PER_AGE: u32 = 10;
const LOOK_EVERY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(3));
const POLL_RESULT_EVERY: Duration = Duration::from_millis(300);
/// About how long it takes to ask for a part and get it. A task that can be fetched sooner is.
const TIME_TO_ASK: Duration = Duration::from_secs(2);
/// The longest that a part is left to a node that shows no progress, before the stand-by fetches it as well.
const LONGEST_PATIENCE: Duration = Duration::from_secs(6);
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

/// Does `assignment` at `node`, whose card cannot, with the help of those that have its data.
pub(super) async fn run(view: &View, node: NodeId, assignment: Assignment) -> Result<Bytes, Fault> {
    if time_to_fetch(view, assignment.task, false) > TIME_TO_ASK {
        return match in_parts(view, node, &assignment).await {
            Some(outcome) => outcome,
            None => view.plan.run(assignment).await,
        };
    }
    let if_that_is_slow = async {
        view.bucket.env().sleep(LISTEN_AFTER).await;
        in_parts(view, node, &assignment).await
    };
    tokio::select! {
        biased;
        outcome = view.plan.run(assignment.clone()) => outcome,
        Some(Ok(result)) = if_that_is_slow => Ok(result),
    }
}

/// `None` if no other node could help.
async fn in_parts(view: &View, node: NodeId, whole: &Assignment) -> Option<Result<Bytes, Fault>> {
    let (task, env) = (whole.task, view.bucket.env());
    let parts = view.plan.parts(task).await;
    let other = |holder: Option<u64>| holder.filter(|&it| it != node.as_u64());
    parts.iter().find_map(|&holder| other(holder))?;
    let _in_parts = view.reports.run_in_parts();
    let patience = time_to_fetch(view, task, false).min(LONGEST_PATIENCE);
    // Each part that is fetched here may yet come from its node, so they are fetched one at a time.
    let fetching = &tokio::sync::Mutex::new(());
    let results = parts.into_iter().enumerate().map(|(number, holder)| async move {
        let part = Part { number, node: holder };
        let here = || view.plan.run(Assignment::new(view, task, Some(part), whole.inputs.clone()));
        let Some(other) = other(holder) else { return here().await };
        let in_the_end = async {
            let awaited = view.reports.await_part();
            env.sleep(patience).await;
            let moving = view.reports.while_working(view, NodeId::from_u64(other));
            env.timeout(time_to_fetch(view, task, true), moving).await;
            drop(awaited);
            let _turn = fetching.lock().await;
            here().await
        };
        tokio::select! {
            biased;
            result = ask(view, other, Request { task, part }) => Ok(result),
            outcome = in_the_end => outcome,
        }
    });
    let results = try_join_all(Vec::from_iter(results)).await;
    Some(results.and_then(|results| view.plan.combine(whole, &results)))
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
    let key = view.job.key().part(view.job.nonce, request.task, request.part.number);
    loop {
        env.sleep(POLL_RESULT_EVERY.max(view.bucket.slow_poll())).await;
        if let Ok(Some(Output { result, .. })) = view.bucket.get_hint(&key).await {
            return result;
        }
    }
}

/// Does the parts that `node` is asked for, until this is dropped.
pub(super) async fn serve<Never>(view: &View, node: NodeId) -> Never {
    if view.plan.may_be_asked(node.as_u64()) {
        let (requests, env) = (&requests_to(view, node.as_u64()), view.bucket.env());
        let started = env.now();
        env.sleep(LISTEN_AFTER).await;
        let next = |mut slot: Slot| async move {
            loop {
                match requests.read(slot).await {
                    Ok(Some(request)) => return Some((request, slot.next())),
                    Err(error) if error.is_damage() => slot = slot.next(),
                    Ok(None) | Err(_) => {}
                }
                let pause = (env.since(started) / LOOKS_PER_AGE).clamp(LOOK_EVERY.0, LOOK_EVERY.1);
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

/// A fault is not reported, since the stand-by will run the part itself and meet it too, or not.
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
