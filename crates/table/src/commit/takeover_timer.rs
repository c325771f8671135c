//! When a node that waits on a commit request should write a wake-up hint (*ring*), and when it
//! should take over as the committer (*step in*). This affects only speed: any choice is safe,
//! because only one committer can win each version.

use std::time::Duration;

use apiary_bucket::{Bucket, Moment};
use apiary_swarm::NodeId;

use super::committer::LINGER;
use super::head_hint::HeadHint;
use super::polling_rate::PollingRate;
use crate::Version;

/// How long the ledger may stand still before the committer is presumed dead, round trips apart.
pub(super) const PATIENCE: Duration = Duration::from_millis(1_200);
/// Once `PATIENCE` has run out, the waiting writers' takeovers are spread over this long, so that
/// they do not all race for one version.
const STAGGER: Duration = Duration::from_millis(1_000);
/// Both grow with each committer that has failed to answer a commit request, up to so many times. A new one
/// can take seconds to read hundreds of write queues, and their writers would otherwise unseat each one before it had.
const MOST_PATIENCE: u32 = 5;
/// How long a commit request may be passed over by one committer that is alive. If a new one did not get this
/// long too, the writers of a backlog would unseat each other before any had found the others' commit requests.
const NEGLECT: Duration = Duration::from_secs(20);
const LATE_AFTER: Duration = Duration::from_secs(2);
/// How far two nodes' estimates of the store's time may differ.
const CLOCK_ERROR: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Advice {
    Wait,
    Wake,
    StepIn,
}

/// The wait for one commit request.
pub(crate) struct TakeoverTimer {
    bucket: Bucket,
    began: Moment,
    /// Who wrote the last version, and since when we have been waiting for that node.
    committer: Option<(NodeId, Moment)>,
    /// How often the committer has changed during this wait.
    takeovers: u32,
    /// The head of the ledger, and since when it has been that.
    head: Option<(Version, Moment)>,
    stepped_in_at: Option<Version>,
    ring_after: Duration,
    next_ring: Moment,
    /// Our place in line to step in, among the writers of all write queues.
    place: Option<f64>,
}

impl TakeoverTimer {
    /// Starts the timer, once the commit request is in the bucket. The wake-up hint is due sooner
    /// for a write queue that the committer may not be watching.
    pub(crate) fn new(bucket: Bucket, polling_rate: PollingRate) -> TakeoverTimer {
        let (env, round_trip) = (bucket.env(), bucket.round_trip());
        let ring_after = match polling_rate {
            PollingRate::Steady | PollingRate::Busy => {
                Duration::from_millis(1_000) + round_trip * 10
            }
            PollingRate::Rested => Duration::from_millis(250) + round_trip * 6,
        };
        TakeoverTimer {
            began: env.now(),
            committer: None,
            takeovers: 0,
            head: None,
            stepped_in_at: None,
            next_ring: env.now() + ring_after.mul_f64(1.0 + env.random_fraction() / 2.0),
            ring_after,
            place: None,
            bucket,
        }
    }

    /// The same with this `place` in line, if one has been drawn already.
    pub(crate) fn at_place(self, place: Option<f64>) -> TakeoverTimer {
        TakeoverTimer { place, ..self }
    }

    /// What `this_node` should do, having just found that the ledger ends at `head_hint`.
    pub(crate) fn advise(&mut self, this_node: NodeId, head_hint: &HeadHint) -> Advice {
        let env = self.bucket.env();
        let now = env.now();
        let is_first_look = self.head.is_none();
        if self.head.is_none_or(|(head, _)| head != head_hint.next) {
            self.head = Some((head_hint.next, now));
        }
        let committer = head_hint.stamp.map_or(this_node, |stamp| stamp.committer);
        self.takeovers +=
            u32::from(self.committer.take_if(|(known, _)| *known != committer).is_some());
        let (_, waiting_since) = *self.committer.get_or_insert((committer, now));
        // A version's age shows that its committer has left only at the first look. One that
        // arrives while we watch is from a committer at work, however old its stamp is.
        let has_left = head_hint.stamp.is_some_and(|stamp| {
            let age_ms = self.bucket.store_time().timestamp_millis() - stamp.at_ms;
            is_first_look && age_ms > (LINGER - CLOCK_ERROR).as_millis() as i64
        });
        let is_vacant = committer == this_node || has_left;
        let place =
            *self.place.get_or_insert_with(|| env.place_among(head_hint.write_queues.len()));
        let round_trips = self.bucket.slowness().unwrap_or(self.bucket.round_trip()) * 8;
        let [patience, stagger] =
            [PATIENCE, STAGGER].map(|it| it * self.takeovers.clamp(1, MOST_PATIENCE) + round_trips);
        if (is_vacant && self.stepped_in_at != Some(head_hint.next))
            || self.silence() > patience + stagger.mul_f64(place)
            || now - waiting_since > (NEGLECT + round_trips).mul_f64(1.0 + place)
        {
            (self.committer, self.head) = (Some((committer, now)), Some((head_hint.next, now)));
            self.stepped_in_at = Some(head_hint.next);
            return Advice::StepIn;
        }
        if now >= self.next_ring {
            self.ring_after = self.ring_after.mul_f64(1.3);
            self.next_ring = now + env.jitter(self.ring_after);
            return Advice::Wake;
        }
        Advice::Wait
    }

    /// How long to leave the ledger before looking again.
    pub(crate) fn poll_interval(&self) -> Duration {
        let keen = (self.bucket.round_trip() * 2)
            .clamp(Duration::from_millis(5), Duration::from_millis(40));
        // If one commit request is late, hundreds may be, and their writers' polls would make them later.
        let late = self.bucket.env().since(self.began).saturating_sub(LATE_AFTER);
        let longest = Duration::from_millis(500).max(self.bucket.slow_poll() / 2);
        (keen + (self.silence() / 10).max(late / 4)).min(longest)
    }

    fn silence(&self) -> Duration {
        self.head.map_or(Duration::ZERO, |(_, since)| self.bucket.env().since(since))
    }
}

#[cfg(test)]
mod tests {
    use apiary_bucket::sim::{Profile, SimStore};

    use super::*;
    use crate::ledger::Stamp;

    /// How long a writer gives the last of so many `committers`, each of which has written one version.
    async fn wait_after(committers: u64) -> Duration {
        let (bucket, _link) = SimStore::new(1, Profile::near()).connect();
        let node = |number: u64| format!("{number:016x}").parse::<NodeId>().unwrap();
        let mut timer = TakeoverTimer::new(bucket.clone(), PollingRate::Steady);
        let at_ms = bucket.store_time().timestamp_millis();
        let mut advise = |number| {
            let mut head = HeadHint::default();
            head.next = Version(number);
            head.stamp = Some(Stamp { committer: node(number), at_ms });
            timer.advise(node(99), &head)
        };
        (1..=committers).for_each(|number| assert_eq!(advise(number), Advice::Wait));
        let began = bucket.env().now();
        while advise(committers) != Advice::StepIn {
            bucket.env().sleep(Duration::from_millis(10)).await;
        }
        bucket.env().since(began)
    }

    #[tokio::test(start_paused = true)]
    async fn committers_that_keep_unseating_each_other_are_given_longer() {
        let first = wait_after(1).await;
        assert_eq!(wait_after(2).await, first);
        assert!(wait_after(4).await >= first + 2 * PATIENCE);
        assert_eq!(wait_after(20).await, wait_after(6).await);
    }
}
