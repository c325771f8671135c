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
const PATIENCE: Duration = Duration::from_millis(1_200);
/// The time over which waiting writers step in after that.
const STAGGER: Duration = Duration::from_millis(1_000);
/// How long a ticket may be passed over by a carrier that is alive.
const NEGLECT: Duration = Duration::from_secs(20);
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
    /// When the wait began, or we last stepped in.
    since: Moment,
    /// The head of the ledger, and since when it has been that.
    head: Option<(Version, Moment)>,
    stepped_in_at: Option<Version>,
    ring_after: Duration,
    next_ring: Moment,
    /// Our place in the queue to step in: above 0 and at most 1.
    lot: f64,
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
            since: env.now(),
            head: None,
            stepped_in_at: None,
            next_ring: env.now() + ring_after.mul_f64(1.0 + env.random_fraction() / 2.0),
            ring_after,
            lot: 1.0 - env.random_fraction(),
            bucket,
        }
    }

    /// What `this_node` should do, having just found that the ledger ends at `outline`.
    pub(crate) fn advise(&mut self, this_node: NodeId, outline: &Outline) -> Advice {
        let env = self.bucket.env();
        let now = env.now();
        if self.head.is_none_or(|(head, _)| head != outline.next) {
            self.head = Some((outline.next, now));
        }
        let is_vacant = outline.stamp.is_none_or(|stamp| {
            let age_ms = self.bucket.store_time().timestamp_millis() - stamp.at_ms;
            stamp.carrier == this_node || age_ms > (LINGER - CLOCK_ERROR).as_millis() as i64
        });
        if (is_vacant && self.stepped_in_at != Some(outline.next))
            || self.silence() > self.patience(outline.lanes.len())
            || now - self.since > NEGLECT.mul_f64(1.0 + self.lot)
        {
            (self.since, self.head) = (now, Some((outline.next, now)));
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
        (keen + self.silence() / 10).min(Duration::from_millis(500))
    }

    fn silence(&self) -> Duration {
        self.head.map_or(Duration::ZERO, |(_, since)| self.bucket.env().since(since))
    }

    /// Lots are spread so that the number who have stepped in grows exponentially, from one to all
    /// of the `lanes`. However many are really waiting, few start before the first has won.
    fn patience(&self, lanes: usize) -> Duration {
        let round_trip = self.bucket.round_trip();
        let place = (1.0 + self.lot.ln() / (lanes.max(2) as f64).ln()).max(0.0);
        PATIENCE + round_trip * 8 + (STAGGER + round_trip * 8).mul_f64(place)
    }
}
