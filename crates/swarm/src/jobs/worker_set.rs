//! The nodes that jobs are placed on: the living of this build, but for any that have held a job up.
//!
//! A scan lasts as long as its slowest node. Racing that node's tasks bounds the harm, but for a scan
//! of a second it comes too late, and it would have to be done again for every scan. So the node
//! that collects a job's results judges those who made them, and one that lagged is left out of the
//! next jobs. That goes as well for a node that has died and is still in the roster.
//!
//! A rest ends by itself, and is twice as long if the node then lags again. All of this is one hint:
//! if it is lost, or two judges overwrite each other, one more job is slow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Result};
use chrono::{DateTime, TimeDelta, Utc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::participant_set::ParticipantSet;
use super::view::View;
use super::{Kind, keys};
use crate::{Build, Member, Node, NodeId, Roster};

/// Finding the worker set takes two round trips. A node that has needed it this lately finds it while it
/// plans each query, in case that becomes a job.
const IN_DEMAND_FOR: Duration = Duration::from_secs(60);
const CURRENT_FOR: Duration = Duration::from_millis(500);

/// A task lags if it takes this many times the usual time of its stage, and a margin. Less than that
/// may be chance, and to rest a node moves its share of the data to other caches.
const LAG_FACTOR: u32 = 3;
const LAG_MARGIN: Duration = Duration::from_millis(500);

/// A node was busy if other work had more than one part in this many of a task's time.
const BUSY_ONE_IN: u32 = 4;

const SHORTEST_REST_SECONDS: u32 = 60;
const LONGEST_REST_SECONDS: u32 = 960;

/// About one node in this many can be resting. If more lag, the fault is not theirs.
const NODES_PER_REST: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Rest {
    /// By the store's clock.
    began: DateTime<Utc>,
    seconds: u32,
    /// The build whose job was held up.
    build: Build,
}

impl Rest {
    /// Whether `time` is less than `lengths` times its length from its beginning.
    fn reaches(self, time: DateTime<Utc>, lengths: i64) -> bool {
        let seconds = self.seconds.min(LONGEST_REST_SECONDS);
        (time - self.began).abs() < TimeDelta::seconds(lengths * i64::from(seconds))
    }
}

pub(super) struct WorkerSet {
    bucket: Bucket,
    needed_at: Mutex<Option<Moment>>,
    /// Held while the roster and the rests are read.
    read_at: tokio::sync::Mutex<Option<Moment>>,
    rests: Mutex<BTreeMap<NodeId, Rest>>,
}

impl WorkerSet {
    pub(super) fn new(bucket: Bucket) -> WorkerSet {
        let (needed_at, read_at, rests) = Default::default();
        WorkerSet { bucket, needed_at, read_at, rests }
    }

    pub(super) async fn current(&self, member: &Member) -> Result<Vec<Node>> {
        *self.needed_at.lock() = Some(self.bucket.env().now());
        self.refresh(member, CURRENT_FOR).await?;
        Ok(self.among(&member.roster(), member.build()))
    }

    pub(super) fn is_in_demand(&self) -> bool {
        self.needed_at.lock().is_some_and(|at| self.bucket.env().since(at) < IN_DEMAND_FOR)
    }

    /// Makes sure that [`WorkerSet::current`] will need no request for a little while.
    pub(super) async fn prepare(&self, member: &Member) -> Result<()> {
        self.refresh(member, CURRENT_FOR / 2).await
    }

    async fn refresh(&self, member: &Member, greatest_age: Duration) -> Result<()> {
        let (env, asked_at) = (self.bucket.env(), self.bucket.env().now());
        let mut read_at = self.read_at.lock().await;
        if read_at.is_none_or(|at| asked_at - at > greatest_age) {
            let (roster, ()) = tokio::join!(biased; member.fresh_roster(), self.read_rests());
            roster?;
            *read_at = Some(env.now());
        }
        Ok(())
    }

    async fn read_rests(&self) {
        if let Ok(Some(rests)) = self.bucket.get_hint(keys::LAGGARDS).await {
            *self.rests.lock() = rests;
        }
    }

    /// The nodes of `roster` that are alive, run `build`, are on call and are not resting.
    pub(super) fn among(&self, roster: &Roster, build: Build) -> Vec<Node> {
        let (now, rests) = (self.bucket.store_time(), self.rests.lock());
        let on_call = ParticipantSet::on_call(roster, build);
        let on_call = roster.alive_of(build).filter(|node| on_call.holds(node));
        let mut places = (on_call.clone().count() + NODES_PER_REST / 2) / NODES_PER_REST;
        let works = |node: &&Node| {
            let rest = rests.get(&node.id).filter(|rest| rest.build == build);
            let rests = places > 0 && rest.is_some_and(|rest| rest.reaches(now, 1));
            places -= usize::from(rests);
            !rests
        };
        on_call.filter(works).cloned().collect()
    }

    /// Rests the nodes that held up the job of `view`, which has been answered.
    pub(super) async fn judge(&self, view: &View) -> Result<()> {
        let laggards = laggards(view);
        if laggards.is_empty() {
            return Ok(());
        }
        self.read_rests().await;
        let (began, mut rests) = (self.bucket.store_time(), self.rests.lock().clone());
        rests.retain(|_, rest| rest.reaches(began, 3));
        let build = view.job.build;
        for node in laggards {
            let seconds = match rests.get(&node).filter(|rest| rest.build == build) {
                // Another job that ran at the same time has seen to it.
                Some(rest) if rest.reaches(view.job.submitted, 1) => continue,
                Some(rest) => rest.seconds.saturating_mul(2).min(LONGEST_REST_SECONDS),
                None => SHORTEST_REST_SECONDS,
            };
            tracing::info!(%node, seconds, "resting a node that held up a job");
            rests.insert(node, Rest { began, seconds, build });
        }
        self.rests.lock().clone_from(&rests);
        self.bucket.put_hint(keys::LAGGARDS, &rests).await
    }
}

/// The nodes most of whose own tasks were slow, or done by another. Only a query's first stages are
/// evidence: the tasks of later ones are as uneven as their keys. Nor is filling a cache held against
/// a node, or its share would pass to another with an empty one, and so on for ever. The same goes for
/// serving other queries.
fn laggards(view: &View) -> Vec<NodeId> {
    let job = &view.job;
    let is_even = |&stage: &usize| job.kind == Kind::Query && job.inputs[stage].is_empty();
    let mut balances: BTreeMap<NodeId, i64> = BTreeMap::new();
    for stage in (0..job.stages()).filter(is_even) {
        let Some(usual) = view.usual_time(stage) else { continue };
        let done = job.tasks(stage).filter_map(|task| {
            let (state, owner) = (view.state(task), job.placement.owner(task)?);
            let output = state.output()?;
            Some((owner, output.clone(), view.plan.was_cold(&output.result), state))
        });
        let done: Vec<_> = done.collect();
        let was_hindered = done.iter().any(|(owner, output, was_cold, state)| {
            *was_cold && state.winner() == Some(*owner)
                || output.for_others() > output.took() / BUSY_ONE_IN
        });
        let claimants = done.iter().flat_map(|(.., state)| &state.attempts).map(|it| it.node);
        let claimants: BTreeSet<_> = claimants.collect();
        for (owner, output, was_cold, state) in done {
            let lagged = if state.winner() == Some(owner) {
                !was_cold && output.took() - output.for_others() > usual * LAG_FACTOR + LAG_MARGIN
            } else if was_hindered && claimants.contains(&owner) {
                false
            } else if state.attempts.iter().any(|attempt| attempt.node == owner) {
                true
            } else {
                // The client's node does cheap tasks for others that are merely asleep.
                state.first_claimed_after() > Some(job.waking() + LAG_MARGIN)
            };
            *balances.entry(owner).or_default() += if lagged { 1 } else { -1 };
        }
    }
    balances.into_iter().filter(|(_, balance)| *balance > 0).map(|(node, _)| node).collect()
}
