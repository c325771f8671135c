//! The nodes that jobs are placed on: the living of this build, but for any that have held a job up.
//!
//! A scan lasts as long as its slowest node. Racing that node's tasks bounds the harm, but for a scan
//! of a second it comes too late, and it would have to be done again for every scan. So a node that
//! [lagged](super::laggards) *rests*, and is left out of the next jobs. That goes as well for a node that has died
//! and is still in the roster. One that was merely slow with data that others hold too is *eased*: it is given less.
//!
//! Either ends by itself, and is longer if the node then lags again. One that was eased is then *on trial*: unless it gets
//! [unasked](super::unasked) help its task is raced from the start. All of this is one hint:
//! if it is lost, or two judges overwrite each other, one more job is slow.
//!
//! A board that has restarted is in the roster twice until its old id is buried, and nothing there says which id is
//! alive. So each disk is in the set once, under either id, and whichever node has the disk [answers to that](name_in).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Result};
use chrono::{DateTime, TimeDelta, Utc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::board::Board;
use super::keys;
use super::laggards::{self, Remedy};
use super::participant_set::{ParticipantSet, SMALLEST};
use super::view::View;
use crate::{Build, Member, Node, NodeId};

/// Finding the worker set takes two round trips. A node that has needed it this lately finds it while it
/// plans each query, in case that becomes a job.
const IN_DEMAND_FOR: Duration = Duration::from_secs(60);
const CURRENT_FOR: Duration = Duration::from_millis(500);
const LAGGARDS_KNOWN_FOR: Duration = Duration::from_secs(1);

const SHORTEST_REST_SECONDS: u32 = 60;
const LONGEST_REST_SECONDS: u32 = 960;
/// Each node has a time of its own in this range, so that few are tried again at once.
const FIRST_EASE_SECONDS: Range<u32> = 120..240;
const LONGEST_EASE_SECONDS: u32 = 3_600;
/// A slow board lags in only one scan of three, so a node is watched until it has done well in so many.
const GOOD_SCANS_TO_CLEAR: u8 = 4;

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
    /// The scans in which it has done well since, if it is watched.
    #[serde(default)]
    good_scans: u8,
}

/// What a job's verdict on a node does to its entry.
#[derive(Debug, PartialEq, Eq)]
enum Ruling {
    Stands,
    Improves,
    Cleared,
    Begins(Remedy, u32),
}

impl Rest {
    /// After the `verdict` on `node` of a job that was `submitted` then. It is `None` if the node did well.
    fn next(
        earlier: Option<Rest>,
        verdict: Option<Remedy>,
        submitted: DateTime<Utc>,
        node: NodeId,
    ) -> Ruling {
        use Remedy::{Ease, Rest, Watch};
        let Range { start, end } = FIRST_EASE_SECONDS;
        let first_ease = start + (node.as_u64() % u64::from(end - start)) as u32;
        let Some(earlier) = earlier else {
            return match verdict {
                None => Ruling::Stands,
                Some(Rest) => Ruling::Begins(Rest, SHORTEST_REST_SECONDS),
                Some(_) => Ruling::Begins(Watch, 0),
            };
        };
        // Another job that ran at the same time has seen to it.
        let is_known =
            submitted < earlier.began || earlier.remedy != Watch && earlier.reaches(submitted, 1);
        let longer = |times, longest| earlier.seconds.saturating_mul(times).min(longest);
        match (earlier.remedy, verdict) {
            (Watch | Ease, Some(Rest)) => Ruling::Begins(Rest, SHORTEST_REST_SECONDS),
            (Watch, None) if earlier.good_scans >= GOOD_SCANS_TO_CLEAR - 1 => Ruling::Cleared,
            (Watch, None) => Ruling::Improves,
            _ if is_known => Ruling::Stands,
            (Rest, None) => Ruling::Stands,
            (Ease, None) => Ruling::Begins(Watch, earlier.seconds),
            (Rest, Some(Rest)) => Ruling::Begins(Rest, longer(2, LONGEST_REST_SECONDS)),
            (Watch | Ease, Some(_)) => {
                Ruling::Begins(Ease, longer(4, LONGEST_EASE_SECONDS).max(first_ease))
            }
            (Rest, Some(_)) => Ruling::Begins(Ease, first_ease),
        }
    }

    /// Whether `time` is less than `lengths` times its length from its beginning.
    fn reaches(self, time: DateTime<Utc>, lengths: i64) -> bool {
        let seconds = self.seconds.min(match self.remedy {
            Remedy::Rest => LONGEST_REST_SECONDS,
            Remedy::Watch | Remedy::Ease => LONGEST_EASE_SECONDS,
        });
        (time - self.began).abs() < TimeDelta::seconds(lengths * i64::from(seconds))
    }
}

/// Where the hint has `node` under this `remedy`. A slow board is still slow after a restart, but a dead one is not still dead.
fn key_of(node: &Node, remedy: Remedy) -> NodeId {
    if remedy == Remedy::Rest { node.id } else { NodeId::from_u64(node.place()) }
}

pub(super) struct WorkerSet {
    bucket: Bucket,
    needed_at: Mutex<Option<Moment>>,
    /// Held while the roster and the rests are read.
    read_at: tokio::sync::Mutex<Option<Moment>>,
    rests: Mutex<BTreeMap<NodeId, Rest>>,
    rests_read_at: Mutex<Option<Moment>>,
}

impl WorkerSet {
    pub(super) fn new(bucket: Bucket) -> WorkerSet {
        let (needed_at, read_at, rests, rests_read_at) = Default::default();
        WorkerSet { bucket, needed_at, read_at, rests, rests_read_at }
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

    /// Learns who has lagged, if hundreds may have and that has not just been read.
    pub(super) async fn catch_up_on_laggards(&self, member: &Member) {
        let was_read = |at: &Moment| self.bucket.env().since(*at) < LAGGARDS_KNOWN_FOR;
        if member.roster().alive().count() > SMALLEST
            && !self.rests_read_at.lock().as_ref().is_some_and(was_read)
        {
            self.read_rests().await;
        }
    }

    async fn read_rests(&self) {
        if let Ok(Some(rests)) = self.bucket.get_hint(keys::LAGGARDS).await {
            *self.rests.lock() = rests;
        }
        *self.rests_read_at.lock() = Some(self.bucket.env().now());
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

    /// The nodes on call to which `remedy` applies just now. If they are too many, those that have lagged most often.
    pub(super) fn under(&self, remedy: Remedy, member: &Member) -> BTreeSet<NodeId> {
        let (roster, build) = (member.roster(), member.build());
        let (now, rests) = (self.bucket.store_time(), self.rests.lock());
        let on_call = ParticipantSet::on_call(&roster, build);
        let on_call = roster.alive_of(build).filter(|node| on_call.holds(node));
        let places = (on_call.clone().count() + NODES_PER_REST / 2) / NODES_PER_REST;
        let applies = |it: &Rest| (it.build, it.remedy) == (build, remedy) && it.reaches(now, 1);
        let rest = |node| Some((node, rests.get(&key_of(node, remedy)).filter(|it| applies(it))?));
        let mut nodes = Vec::from_iter(on_call.filter_map(rest));
        nodes.sort_by_key(|(_, rest)| Reverse(rest.seconds));
        nodes.into_iter().map(|(node, _)| node.id).take(places).collect()
    }

    /// The nodes whose easing has run out, and that have yet to show that they are sound.
    pub(super) fn on_trial(&self, member: &Member) -> BTreeSet<NodeId> {
        let (now, roster, rests) = (self.bucket.store_time(), member.roster(), self.rests.lock());
        let is_on_trial = |it: &Rest| it.remedy == Remedy::Ease && !it.reaches(now, 1);
        let nodes = roster
            .alive()
            .filter(|it| rests.get(&key_of(it, Remedy::Ease)).is_some_and(is_on_trial));
        nodes.map(|node| node.id).collect()
    }

    /// Rests or eases the nodes that held up the job of `view`, which has been answered, and clears those that did well.
    pub(super) async fn judge(&self, view: &View, board: &Board, member: &Member) -> Result<()> {
        let (job, verdicts) = (&view.job, laggards::of_job(view, board));
        let is_doubted = |it: &Rest| it.remedy != Remedy::Rest;
        let roster = member.roster();
        let key = |id, remedy| roster.node(id).map_or(id, |node| key_of(node, remedy));
        let is_news = |(&node, verdict): (&NodeId, &Option<Remedy>)| {
            verdict.is_some()
                || self.rests.lock().get(&key(node, Remedy::Ease)).is_some_and(is_doubted)
        };
        if !verdicts.iter().any(is_news) {
            return Ok(());
        }
        self.read_rests().await;
        let (now, mut rests) = (self.bucket.store_time(), self.rests.lock().clone());
        let boards = BTreeSet::from_iter(roster.nodes().iter().map(|it| key_of(it, Remedy::Ease)));
        rests.retain(|key, rest| match is_doubted(rest) {
            true => boards.contains(key),
            false => rest.reaches(now, 3),
        });
        let before = rests.clone();
        for (node, verdict) in verdicts {
            let at = if rests.contains_key(&node) { node } else { key(node, Remedy::Ease) };
            let earlier = rests.get(&at).filter(|rest| rest.build == job.build).copied();
            match Rest::next(earlier, verdict, job.submitted, node) {
                Ruling::Stands => {}
                Ruling::Improves => drop(rests.entry(at).and_modify(|it| it.good_scans += 1)),
                Ruling::Cleared => drop(rests.remove(&at)),
                Ruling::Begins(remedy, seconds) => {
                    if remedy != Remedy::Watch {
                        tracing::info!(%node, seconds, ?remedy, "a node held up a job");
                    }
                    let (began, build) = (now, job.build);
                    rests.remove(&at);
                    rests.insert(
                        key(node, remedy),
                        Rest { began, seconds, build, remedy, good_scans: 0 },
                    );
                }
            }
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

#[cfg(test)]
mod tests {
    use super::Remedy::{Ease, Watch};
    use super::*;

    /// After the verdict of a job that was submitted so many seconds after the entry began.
    fn next(entry: (Remedy, u32, u8), after_seconds: i64, verdict: Option<Remedy>) -> Ruling {
        let ((remedy, seconds, good_scans), began) = (entry, DateTime::UNIX_EPOCH);
        let earlier = Rest { began, seconds, build: Build::default(), remedy, good_scans };
        let submitted = began + TimeDelta::seconds(after_seconds);
        Rest::next(Some(earlier), verdict, submitted, NodeId::from_u64(0))
    }

    #[test]
    fn a_node_is_eased_if_it_lags_in_a_later_scan_before_four_have_gone_well() {
        assert_eq!(next((Watch, 0, 0), -1, Some(Ease)), Ruling::Stands);
        assert_eq!(next((Watch, 0, 3), 9_000, Some(Ease)), Ruling::Begins(Ease, 120));
        assert_eq!(next((Watch, 0, 2), 5, None), Ruling::Improves);
        assert_eq!(next((Watch, 0, 3), 5, None), Ruling::Cleared);
    }

    #[test]
    fn a_node_that_lags_on_trial_or_soon_after_is_eased_for_longer() {
        assert_eq!(next((Ease, 120, 0), 119, Some(Ease)), Ruling::Stands);
        assert_eq!(next((Ease, 120, 0), 121, Some(Ease)), Ruling::Begins(Ease, 480));
        assert_eq!(next((Ease, 120, 0), 121, None), Ruling::Begins(Watch, 120));
        assert_eq!(next((Watch, 120, 1), 5, Some(Ease)), Ruling::Begins(Ease, 480));
    }
}
