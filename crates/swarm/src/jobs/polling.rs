//! How often the board is read.
//!
//! That is all that an idle node does for jobs, so it sets the idle bill; and every node does it, so
//! it could be more than the store allows one prefix. A node polls quickly just after a change that
//! concerned it, as quickly as those whom it concerned can afford together, and less and less often
//! while nothing does.
//!
//! A job waits for the last of its nodes. So at their slowest the nodes of a small swarm poll at the same ticks
//! of the store's clock, and a job waits half an interval on average, in place of nearly a whole one. Those of a
//! large swarm do not, since all would then catch up with the board in the same second.
//!
//! Nodes cannot wake each other, so those that a job may be placed on never stop for long. The rest, which
//! are not [on call](crate::Member::keep_on_call), look twice a minute at most. A scan has a use for a thousand nodes at most, so
//! the board's key is spared however large the swarm.

use std::time::Duration;

use apiary_bucket::{Bucket, Moment};

use super::participant_set::ParticipantSet;
use crate::Roster;

/// At $0.40 a million, this is 41 cents a month.
pub(super) const SLOWEST: Duration = Duration::from_millis(2_500);
const FASTEST: Duration = Duration::from_millis(20);
/// After a lull of some length, a job is noticed within this part of that length.
const LULL_PER_POLL: u32 = 10;
/// Hundreds of nodes cost more to keep awake, and their jobs are long enough to wait for them. A round is not.
const LULL_PER_POLL_OF_MANY: u32 = 4;
pub(super) const MANY: u32 = 256;
/// After this lull, polls are at their slowest.
pub(super) const ASLEEP_AFTER: Duration = SLOWEST.saturating_mul(LULL_PER_POLL);

/// Holds the nodes that are awake to 2,000 polls a second. S3 allows one prefix 5,500 GETs.
const POLL_PER_NODE: Duration = Duration::from_micros(500);
/// Each change costs each of them a GET more. Polls make way for those, to keep the sum under this.
/// The sleepers' polls come on top.
const MOST_GETS_PER_SECOND: f64 = 2_500.0;
/// The time over which changes are counted.
const BUSTLE_FADES_IN: Duration = Duration::from_secs(1);
/// That count is too low at the start of a run of jobs, so they are also counted over this time.
const SURGE_FADES_IN: Duration = Duration::from_millis(250);
/// Hundreds poll a hint, so changes cost them nothing. They keep to less, since their jobs last long.
const POLL_PER_NODE_OF_MANY: Duration = Duration::from_micros(750);

/// When a node that is at its slowest polls next. Its `place`, between 0 and 1, spreads the swarm's polls
/// as thinly as those of one that is awake.
pub(super) fn next_slow_poll(bucket: &Bucket, roster: &Roster, place: f64, last: Moment) -> Moment {
    /// The last poll may have been a little early for its tick.
    const SAME_TICK: Duration = Duration::from_millis(100);
    let offset = (POLL_PER_NODE * roster.alive().count() as u32).min(SLOWEST).mul_f64(place);
    bucket.next_tick(SLOWEST, (last + SAME_TICK).earlier_by(offset)) + offset
}

/// The time between the polls of a node that is not on call, and is needed only if all who are have died.
pub(super) fn off_call(roster: &Roster) -> Duration {
    const FASTEST: Duration = Duration::from_secs(30);
    /// Forty polls a second from all of them. One that finds a change takes about ten GETs more.
    const PER_NODE: Duration = Duration::from_millis(25);
    FASTEST.max(PER_NODE * roster.nodes().len() as u32)
}

/// In a swarm no larger than this, a node that has worked on a query stays alert for the next.
const FEW: usize = 32;

/// How long such a node waits between polls, `lull` after that work. Whoever has asked one large question
/// mostly asks another within seconds. This costs about 250 GETs more after the last.
pub(super) fn interval_after_a_query(lull: Duration, roster: &Roster) -> Duration {
    let drowsiness = lull.div_duration_f64(ASLEEP_AFTER).min(1.0).powi(3);
    match roster.alive().count() {
        ..=FEW => SLOWEST.mul_f64(drowsiness).max(FASTEST),
        _ => SLOWEST,
    }
}

/// The board's recent changes, as one node saw them.
#[derive(Default)]
pub(super) struct Changes {
    /// When each participant set was last concerned. Oldest first, and so widest first.
    latest: Vec<(ParticipantSet, Moment)>,
    /// The size of the widest then, and the length of the roster that it was counted in. Counting takes a sort.
    counted: (usize, usize),
    /// Changes a second, as of the last.
    bustle: f64,
    /// The same over a shorter time.
    surge: f64,
}

impl Changes {
    pub(super) fn note(
        &mut self,
        count: u64,
        concerned: ParticipantSet,
        roster: &Roster,
        now: Moment,
    ) {
        self.bustle = self.bustle(now) + count as f64 / BUSTLE_FADES_IN.as_secs_f64();
        self.surge = self.faded(self.surge, SURGE_FADES_IN, now)
            + count as f64 / SURGE_FADES_IN.as_secs_f64();
        self.latest.retain(|&(participant_set, at)| {
            participant_set > concerned && now - at < ASLEEP_AFTER
        });
        self.latest.push((concerned, now));
        self.counted = (self.latest[0].0.size(roster), roster.nodes().len());
    }

    /// How many times a second the board has been changing of late.
    pub(super) fn bustle(&self, now: Moment) -> f64 {
        self.faded(self.bustle, BUSTLE_FADES_IN, now)
    }

    /// The same, or more if a run of changes has just begun. One change by itself is no run.
    fn expected_rate(&self, now: Moment) -> f64 {
        let surge = self.surge - SURGE_FADES_IN.as_secs_f64().recip();
        self.bustle(now).max(self.faded(surge, SURGE_FADES_IN, now))
    }

    fn faded(&self, rate: f64, fades_in: Duration, now: Moment) -> f64 {
        let lull = self.latest.last().map_or(Duration::ZERO, |&(_, at)| now - at);
        rate * (-lull.div_duration_f64(fades_in)).exp()
    }

    fn recent(&self, now: Moment) -> impl DoubleEndedIterator<Item = &(ParticipantSet, Moment)> {
        self.latest.iter().filter(move |&&(_, at)| now - at < ASLEEP_AFTER)
    }

    /// How many nodes recent changes have concerned.
    pub(super) fn awake(&self, roster: &Roster, now: Moment) -> u32 {
        let Some((widest, _)) = self.recent(now).next() else { return 0 };
        let (size, among) = self.counted;
        let is_counted = *widest == self.latest[0].0 && among == roster.nodes().len();
        (if is_counted { size } else { widest.size(roster) }) as u32
    }

    /// How long the nodes at the edge of `participant_set` now wait between polls. Those within wait no longer.
    pub(super) fn interval(
        &self,
        participant_set: ParticipantSet,
        roster: &Roster,
        is_any_open: bool,
        now: Moment,
    ) -> Duration {
        let concerned = self.recent(now).rfind(|&&(concerned, _)| concerned >= participant_set);
        let Some(&(_, at)) = concerned else { return SLOWEST };
        let awake = self.awake(roster, now);
        let polls_to_spare = MOST_GETS_PER_SECOND / f64::from(awake) - self.expected_rate(now);
        let affordable = match awake > MANY {
            true => POLL_PER_NODE_OF_MANY * awake,
            false => Duration::try_from_secs_f64(polls_to_spare.recip()).unwrap_or(SLOWEST),
        };
        let fastest = FASTEST.max(POLL_PER_NODE * awake).max(affordable);
        let lull_per_poll =
            if awake > MANY && !is_any_open { LULL_PER_POLL_OF_MANY } else { LULL_PER_POLL };
        ((now - at) / lull_per_poll).max(fastest).min(SLOWEST)
    }
}
