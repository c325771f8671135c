//! How often a node heartbeats, which is the price of knowing soon that it has died.
//!
//! A beat every 40 s costs 32 cents a month, which is nothing for ten nodes and $227 for 700. So past
//! some size it is the swarm that has an allowance, and each node beats more slowly. That only keeps
//! the dead in the roster for longer: no write or task ever waits for an idle node's lease.

use std::time::Duration;

use crate::{MemberConfig, Urgency};

const FASTEST_IDLE: Duration = Duration::from_secs(40);
const SLOWEST_IDLE: Duration = Duration::from_secs(300);
/// Four beats a second from the whole swarm, which is $52 a month.
const IDLE_PER_NODE: Duration = Duration::from_millis(250);

pub(crate) const FASTEST_URGENT: Duration = Duration::from_secs(2);
const SLOWEST_URGENT: Duration = Duration::from_secs(4);
const URGENT_PER_NODE: Duration = Duration::from_millis(10);

impl MemberConfig {
    /// The time between the heartbeats of one of so many `nodes`.
    pub(crate) fn interval(&self, urgency: Urgency, nodes: usize) -> Duration {
        let idle = (IDLE_PER_NODE * nodes as u32).clamp(FASTEST_IDLE, SLOWEST_IDLE);
        let urgent = (URGENT_PER_NODE * nodes as u32).clamp(FASTEST_URGENT, SLOWEST_URGENT);
        let relaxed = self.heartbeat.unwrap_or(idle);
        match urgency {
            Urgency::Relaxed => relaxed,
            Urgency::Urgent => relaxed.min(urgent),
        }
    }
}
