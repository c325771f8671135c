//! The nodes that jobs are placed on: the living of this build, but for any that have held a job up.
//!
//! A scan lasts as long as its slowest node. Racing that node's tasks bounds the harm, but for a scan
//! of a second it comes too late, and it would have to be done again for every scan. So a node that
//! [lagged](super::laggards) *rests*, and is left out of the next jobs. That goes as well for a node that has died
//! and is still in the roster. One that was merely slow with data that others hold too is *eased*: it is given less.
//!
//! Either ends by itself, and is twice as long if the node then lags again. All of this is one hint:
//! if it is lost, or two judges overwrite each other, one more job is slow.
//!
//! A board that has restarted is in the roster twice until its old id is buried, and nothing there says which id is
//! alive. So each disk is in the set once, under either id, and whichever node has the disk [answers to that](name_in).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Result};
use chrono::{DateTime, TimeDelta, Utc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::board::Board;
use super::keys;
use super::laggards::{self, Remedy};
use super::participant_set::ParticipantSet;
use super::view::View;
use crate::{Build, Member, Node, NodeId};

/// Finding the worker set takes two round trips. A node that has needed it this lately finds it while it
/// plans each query, in case that becomes a job.
const IN_DEMAND_FOR: Duration = Duration::from_secs(60);
const CURRENT_FOR: Duration = Duration::from_millis(500);

const SHORTEST_REST_SECONDS: u32 = 60;
/// An eased node takes two scans to find, and costs little if it has recovered.
const SHORTEST_EASE_SECONDS: u32 = 240;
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
    #[serde(default)]
    remedy: Remedy,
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
        Ok(self.among(member, &BTreeSet::new()))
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

    /// The nodes that are alive, run this build, are on call and are not resting. Of several that have the same disk
    /// there is one: if it can be, one of the `named`, or else this node.
    pub(super) fn among(&self, member: &Member, named: &BTreeSet<u64>) -> Vec<Node> {
        let (roster, resting) = (member.roster(), self.under(Remedy::Rest, member));
        let (on_call, this_node) =
            (ParticipantSet::on_call(&roster, member.build()), member.lease().node());
        let nodes = roster.alive_of(member.build());
        let mut nodes =
            Vec::from_iter(nodes.filter(|it| on_call.holds(it) && !resting.contains(&it.id)));
        nodes.sort_by_key(|it| (it.place(), !named.contains(&it.id.as_u64()), it.id != this_node));
        nodes.dedup_by_key(|it| it.place());
        nodes.sort_by_key(|it| it.id);
        nodes.into_iter().cloned().collect()
    }

    /// The nodes on call to which `remedy` applies just now.
    pub(super) fn under(&self, remedy: Remedy, member: &Member) -> BTreeSet<NodeId> {
        let (roster, build) = (member.roster(), member.build());
        let (now, rests) = (self.bucket.store_time(), self.rests.lock());
        let on_call = ParticipantSet::on_call(&roster, build);
        let on_call = roster.alive_of(build).filter(|node| on_call.holds(node));
        let places = (on_call.clone().count() + NODES_PER_REST / 2) / NODES_PER_REST;
        let applies = |it: &Rest| (it.build, it.remedy) == (build, remedy) && it.reaches(now, 1);
        let ids = on_call.map(|node| node.id);
        ids.filter(|id| rests.get(id).is_some_and(applies)).take(places).collect()
    }

    /// Rests or eases the nodes that held up the job of `view`, which has been answered.
    pub(super) async fn judge(&self, view: &View, board: &Board) -> Result<()> {
        let laggards = laggards::of_job(view, board);
        if laggards.is_empty() {
            return Ok(());
        }
        self.read_rests().await;
        let (began, mut rests) = (self.bucket.store_time(), self.rests.lock().clone());
        rests.retain(|_, rest| rest.reaches(began, 3));
        let (build, before) = (view.job.build, rests.clone());
        for (node, remedy) in laggards {
            let earlier = rests.get(&node).filter(|rest| rest.build == build);
            let earlier = earlier.filter(|it| it.remedy != Remedy::Watch || it.reaches(began, 1));
            let (remedy, seconds) = match earlier {
                None if remedy == Remedy::Ease => (Remedy::Watch, SHORTEST_REST_SECONDS),
                // Another job that ran at the same time has seen to it.
                Some(rest) if rest.remedy >= remedy && rest.reaches(view.job.submitted, 1) => {
                    continue;
                }
                Some(rest) if rest.remedy >= remedy => {
                    (remedy, rest.seconds.saturating_mul(2).min(LONGEST_REST_SECONDS))
                }
                _ if remedy == Remedy::Ease => (remedy, SHORTEST_EASE_SECONDS),
                _ => (remedy, SHORTEST_REST_SECONDS),
            };
            tracing::info!(%node, seconds, ?remedy, "a node held up a job");
            rests.insert(node, Rest { began, seconds, build, remedy });
        }
        self.rests.lock().clone_from(&rests);
        if rests == before {
            return Ok(());
        }
        self.bucket.put_hint(keys::LAGGARDS, &rests).await
    }
}

/// The id by which the job of `view` knows this node: its own, or that of an earlier node with the same disk.
///
/// That only says which tasks and parts it goes for first. It claims and publishes under its own id, and the other id's
/// attempts stand until that is fenced. So two nodes with copies of one card only race each other for a claim.
pub(super) async fn name_in(view: &View, member: &Member) -> NodeId {
    let (this_node, placement) = (member.lease().node(), &view.job.placement);
    let Some(disk) = member.disk().filter(|_| !placement.names(this_node)) else {
        return this_node;
    };
    if member.cached_roster().nodes().is_empty() {
        member.fresh_roster().await.ok();
    }
    let roster = member.roster();
    let ids = || roster.nodes().iter().filter(|node| node.disk == Some(disk)).map(|node| node.id);
    let placed = ids().find(|&id| placement.names(id));
    placed.or_else(|| ids().find(|id| view.plan.may_be_asked(id.as_u64()))).unwrap_or(this_node)
}
