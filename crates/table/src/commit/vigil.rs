//! When a node that waits on a ticket should ring for the carrier, and when it should take over.
//! This is all a matter of speed: any answer would be safe.

use std::time::Duration;

use apiary_bucket::{Bucket, Moment};
use apiary_swarm::NodeId;

use super::carrier::LINGER;
use super::outline::Outline;
use super::tempo::Tempo;
use crate::Version;

/// How long the ledger may stand still before the carrier is presumed dead, round trips apart.
pub(super) const PATIENCE: Duration = Duration::from_millis(1_200);
/// The time over which waiting writers step in after that.
const STAGGER: Duration = Duration::from_millis(1_000);
/// How long a ticket may be passed over by one carrier that is alive. If a new one did not get this
/// long too, the writers of a backlog would unseat each other before any had found the others' tickets.
const NEGLECT: Duration = Duration::from_secs(20);
const LATE_AFTER: Duration = Duration::from_secs(2);
/// How far two nodes' estimates of the store's time may differ.
const CLOCK_ERROR: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Advice {
    Wait,
    Ring,
    StepIn,
}

/// The wait for one ticket.
pub(crate) struct Vigil {
    bucket: Bucket,
    began: Moment,
    /// Who wrote the last version, and since when we have been waiting for that node.
    carrier: Option<(NodeId, Moment)>,
    /// The head of the ledger, and since when it has been that.
    head: Option<(Version, Moment)>,
    stepped_in_at: Option<Version>,
    ring_after: Duration,
    next_ring: Moment,
    /// Our place in line to step in, among the writers of all lanes.
    place: Option<f64>,
}

impl Vigil {
    /// Begins when the ticket has landed. A lane that the carrier may not be watching rings sooner.
    pub(crate) fn new(bucket: Bucket, tempo: Tempo) -> Vigil {
        let (env, round_trip) = (bucket.env(), bucket.round_trip());
        let ring_after = match tempo {
            Tempo::Steady | Tempo::Busy => Duration::from_millis(1_000) + round_trip * 10,
            Tempo::Rested => Duration::from_millis(250) + round_trip * 6,
        };
        Vigil {
            began: env.now(),
            carrier: None,
            head: None,
            stepped_in_at: None,
            next_ring: env.now() + ring_after.mul_f64(1.0 + env.random_fraction() / 2.0),
            ring_after,
            place: None,
            bucket,
        }
    }

    /// What `this_node` should do, having just found that the ledger ends at `outline`.
    pub(crate) fn advise(&mut self, this_node: NodeId, outline: &Outline) -> Advice {
        let env = self.bucket.env();
        let now = env.now();
        let is_first_look = self.head.is_none();
        if self.head.is_none_or(|(head, _)| head != outline.next) {
            self.head = Some((outline.next, now));
        }
        let carrier = outline.stamp.map_or(this_node, |stamp| stamp.carrier);
        self.carrier.take_if(|(known, _)| *known != carrier);
        let (_, waiting_since) = *self.carrier.get_or_insert((carrier, now));
        // A version that we saw arrive is from a carrier at work, however long it was on its way.
        let has_left = outline.stamp.is_some_and(|stamp| {
            let age_ms = self.bucket.store_time().timestamp_millis() - stamp.at_ms;
            is_first_look && age_ms > (LINGER - CLOCK_ERROR).as_millis() as i64
        });
        let is_vacant = carrier == this_node || has_left;
        let place = *self.place.get_or_insert_with(|| env.place_among(outline.lanes.len()));
        let round_trips = self.bucket.slowness().unwrap_or(self.bucket.round_trip()) * 8;
        if (is_vacant && self.stepped_in_at != Some(outline.next))
            || self.silence() > PATIENCE + round_trips + (STAGGER + round_trips).mul_f64(place)
            || now - waiting_since > (NEGLECT + round_trips).mul_f64(1.0 + place)
        {
            (self.carrier, self.head) = (Some((carrier, now)), Some((outline.next, now)));
            self.stepped_in_at = Some(outline.next);
            return Advice::StepIn;
        }
        if now >= self.next_ring {
            self.ring_after = self.ring_after.mul_f64(1.3);
            self.next_ring = now + env.jitter(self.ring_after);
            return Advice::Ring;
        }
        Advice::Wait
    }

    /// How long to leave the ledger before looking again.
    pub(crate) fn poll_interval(&self) -> Duration {
        let keen = (self.bucket.round_trip() * 2)
            .clamp(Duration::from_millis(5), Duration::from_millis(40));
        // If one ticket is late, hundreds may be, and their writers' polls would make them later.
        let late = self.bucket.env().since(self.began).saturating_sub(LATE_AFTER);
        let longest = Duration::from_millis(500).max(self.bucket.slow_poll() / 2);
        (keen + (self.silence() / 10).max(late / 4)).min(longest)
    }

    fn silence(&self) -> Duration {
        self.head.map_or(Duration::ZERO, |(_, since)| self.bucket.env().since(since))
    }
}
