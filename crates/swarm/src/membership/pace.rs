//! How often a node heartbeats, which is the price of knowing soon that it has died.
//!
//! A beat every 40 s costs 32 cents a month, which is nothing for ten nodes and $227 for 700. So past
//! some size it is the swarm that has an allowance, and each node beats more slowly. That only keeps
//! the dead in the roster for longer: no write or task ever waits for an idle node's lease.

use std::time::Duration;

use crate::{MemberConfig, NodeId, Roster, Urgency};

pub(crate) const FASTEST_IDLE: Duration = Duration::from_secs(40);
const SLOWEST_IDLE: Duration = Duration::from_secs(300);
/// Four beats a second from the whole swarm, which is $52 a month.
const IDLE_PER_NODE: Duration = Duration::from_millis(250);

/// A node that is this close to its turn has as good as taken it.
const SHORTEST_WAIT_FOR_TURN: Duration = Duration::from_secs(10);

pub(crate) const FASTEST_URGENT: Duration = Duration::from_secs(2);
const SLOWEST_URGENT: Duration = Duration::from_secs(4);
const URGENT_PER_NODE: Duration = Duration::from_millis(10);
/// Most scans are over by then, so a board beats once for each.
const MODERATE_PER_URGENT: u32 = 8;

/// Whether so many `nodes` are within the swarm's allowance, however fast idle ones beat.
pub(crate) fn is_small_swarm(nodes: usize) -> bool {
    IDLE_PER_NODE * nodes as u32 <= FASTEST_IDLE
}

impl MemberConfig {
    /// The time until the next heartbeat of a `node` of this `age`.
    ///
    /// The nodes of a large swarm would beat in step after a power cut, an outage or a scan, and so would
    /// their watchers. So each has a turn of its own in the interval, and goes back to it.
    pub(crate) fn next_beat_in(
        &self,
        urgency: Urgency,
        roster: &Roster,
        node: NodeId,
        age: Duration,
    ) -> Duration {
        let interval = self.interval(urgency, roster.alive().count());
        if self.heartbeat.is_some() || interval <= FASTEST_IDLE {
            return interval;
        }
        // No job is placed on a node that is off call, so its death matters even less.
        let interval =
            if roster.is_off_call(node) { SLOWEST_IDLE.min(interval * 2) } else { interval };
        let turn = node.as_u64() as f64 / u64::MAX as f64;
        let until_turn = interval.mul_f64((turn - age.div_duration_f64(interval)).rem_euclid(1.0));
        if until_turn < SHORTEST_WAIT_FOR_TURN { interval } else { until_turn }
    }

    /// Whether idle nodes beat as seldom as they ever do, so that more of them only make more requests.
    pub(crate) fn is_slowest_among(&self, nodes: usize) -> bool {
        self.heartbeat.is_none() && self.interval(Urgency::Relaxed, nodes) == SLOWEST_IDLE
    }

    /// The time between the heartbeats of one of so many `nodes`.
    pub(crate) fn interval(&self, urgency: Urgency, nodes: usize) -> Duration {
        let idle = (IDLE_PER_NODE * nodes as u32).clamp(FASTEST_IDLE, SLOWEST_IDLE);
        let urgent = (URGENT_PER_NODE * nodes as u32).clamp(FASTEST_URGENT, SLOWEST_URGENT);
        let relaxed = self.heartbeat.unwrap_or(idle);
        match urgency {
            Urgency::Relaxed => relaxed,
            Urgency::Moderate => relaxed.min(urgent * MODERATE_PER_URGENT),
            Urgency::Urgent => relaxed.min(urgent),
        }
    }
}
