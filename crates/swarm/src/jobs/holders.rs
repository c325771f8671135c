//! Noticing that the holder of a task has died, and saying so in the task's chain.
//!
//! A claimant names its task in a heartbeat, which also shortens its lease to a few seconds. So there
//! are two ways to die, and each is noticed within seconds, however long an idle node's lease is.
//!
//! - **After that heartbeat.** The short lease runs out, and the node is fenced.
//! - **Before it.** The lease may have minutes to run, so nobody waits for that. A claim that no
//!   heartbeat follows is enough to presume its node dead. That bars the node from nothing, so being
//!   wrong costs only a second run of the task.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::TaskId;
use super::task::{Change, State};
use super::view::View;
use super::worker::back_off;
use crate::membership::lease::ROUND_TRIPS;
use crate::{Member, NodeId};

/// How long a claimant has to name its task, round trips apart. A heartbeat that goes unanswered is
/// sent afresh in half of this.
const NAME_WITHIN: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A look that takes longer than this, round trips apart, means that the store or this node was away.
const PROMPT_LOOK: Duration = Duration::from_secs(2);

/// The other nodes that are running one task.
pub(super) struct Holders<'a> {
    pub(super) member: &'a Member,
    pub(super) view: &'a View,
    pub(super) task: TaskId,
}

impl Holders<'_> {
    /// Watches each holder on a clock of its own, so that one death does not put off finding the next.
    /// Watching costs requests, so it begins only after `delay`, unless the task is in trouble.
    pub(super) async fn watch<Never>(&self, delay: impl Fn() -> Duration) -> Never {
        let (mut watched, mut watches) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            for holder in self.besides(&watched, &self.view.state(self.task)) {
                watched.insert(holder);
                watches.push(self.watch_while_it_holds(holder, &delay));
            }
            let has_newcomer = |state: &State| !self.besides(&watched, state).is_empty();
            let former = tokio::select! {
                biased;
                Some(former) = watches.next() => former,
                () = self.view.until(self.task, has_newcomer) => continue,
            };
            watched.remove(&former);
        }
    }

    fn besides(&self, watched: &BTreeSet<NodeId>, state: &State) -> Vec<NodeId> {
        let this_node = self.member.lease().node();
        state.holders().filter(|node| *node != this_node && !watched.contains(node)).collect()
    }

    async fn watch_while_it_holds(&self, holder: NodeId, delay: &impl Fn() -> Duration) -> NodeId {
        let env = self.member.bucket().env();
        let record_death = async {
            let began = env.now();
            // Once a task has had to be raced, those before us in line may be dead too.
            let is_in_trouble = || self.view.state(self.task).unexplained() > 1;
            while env.since(began) < delay() && !is_in_trouble() {
                env.sleep(LOOK_EVERY).await;
            }
            let change = self.until_dead(holder).await;
            let mut cursor = self.view.cursor(self.task);
            while let Err(error) = cursor.append(holder, &change).await {
                self.view.note(&error);
                back_off(env).await;
            }
            self.view.learn(self.task, &cursor);
        };
        tokio::select! {
            biased;
            () = self.view.until(self.task, |state| state.holders().all(|it| it != holder)) => {}
            () = record_death => {}
        }
        holder
    }

    /// What to write in the chain once `holder` is dead.
    async fn until_dead(&self, holder: NodeId) -> Change {
        if !self.is_named_in_time(holder).await {
            return Change::PresumeDead;
        }
        self.member.watch(holder).await;
        Change::Fence
    }

    async fn is_named_in_time(&self, holder: NodeId) -> bool {
        let (bucket, holding) = (self.member.bucket(), self.view.job.holding(self.task));
        let (env, mut since) = (bucket.env(), bucket.env().now());
        loop {
            let asked = env.now();
            let is_named = self.member.names(holder, &holding).await;
            let round_trips = bucket.round_trip() * ROUND_TRIPS;
            match is_named {
                Ok(true) => return true,
                Ok(false) if env.since(asked) <= PROMPT_LOOK + round_trips * 2 => {
                    if asked - since >= NAME_WITHIN + round_trips {
                        return false;
                    }
                }
                // Whatever kept us from the store may have kept the heartbeat from it too.
                Ok(false) | Err(_) => since = env.now(),
            }
            env.sleep(LOOK_EVERY.max(bucket.slow_poll())).await;
        }
    }
}
