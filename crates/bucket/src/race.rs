//! Two nodes race each other for the same slots, to find a store whose put-if-absent is atomic only
//! within one of its gateways. The [probe](Bucket::probe) goes through one gateway, and passes such a store.
//!
//! The two claims must arrive within a fraction of a millisecond, and the nodes share no clock that is
//! nearly as good. So they claim one slot after another at a fixed pace, and the winner of each round
//! waits a little longer before the next, by less each time. That brings them into step.
//!
//! ```text
//! probes/<race>-0, -1      each side is ready, and proposes a pace
//! probes/<race>-2, -3      the rounds that each side has won
//! probes/<race>-4, ...     the rounds
//! ```

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Bucket, Claim, Error, PROBES, Result, Usage, Watched, checksum};

const ROUNDS: u64 = 40;
const READY: u64 = 0;
const WINS: u64 = 2;
const FIRST_ROUND: u64 = 4;
/// The other side may hear of the race only when it next reads the roster.
const WAIT_FOR_RIVAL: Duration = Duration::from_secs(40);
const POLL_EVERY: Duration = Duration::from_millis(500);
/// A lost round takes two round trips, and should be over before the next.
const ROUND_TRIPS_PER_ROUND: u32 = 3;
const FASTEST_PACE: Duration = Duration::from_millis(25);
const SLOWEST_PACE: Duration = Duration::from_secs(1);
/// The winner's first delay is half the longest head start, and each later one is this much of the last.
const DELAY_DECAY: f64 = 0.7;
const SHORTEST_DELAY: Duration = Duration::from_micros(500);
/// Two processes know the store's time to within about this.
const CLOCKS_AGREE_WITHIN_MS: i64 = 4_000;

/// Two writers were both told that they had won one slot.
#[derive(Debug, Clone)]
pub struct TwoWinners {
    /// Who they were, and which slot.
    pub evidence: String,
    /// About when, by the store's clock.
    pub at_ms: i64,
}

impl TwoWinners {
    /// Whether this was dealt with before writing was resumed at `resumed_at_ms`. If the clock of `bucket`'s store
    /// has gone back since, dates no longer tell old evidence from new.
    pub fn is_from_before(&self, resumed_at_ms: i64, bucket: &Bucket) -> bool {
        let now_ms = bucket.store_time().timestamp_millis();
        (self.at_ms..=now_ms + CLOCKS_AGREE_WITHIN_MS).contains(&resumed_at_ms)
    }
}

/// What this process knows against its store.
#[derive(Debug, Default)]
pub(crate) struct Evidence {
    /// What it has seen for itself.
    reported: Watched<Option<TwoWinners>>,
    /// What happened up to this time of the store's has been dealt with.
    dismissed_until_ms: AtomicI64,
    /// Why it writes to no table.
    accepted: Watched<Option<String>>,
}

impl Bucket {
    /// Reports `found`, unless it has been [dismissed](Bucket::dismiss_two_winners_until).
    pub fn report_two_winners(&self, found: TwoWinners) {
        if !found.is_from_before(self.evidence().dismissed_until_ms.load(Ordering::Relaxed), self) {
            self.evidence().reported.change(|first| *first = first.take().or(Some(found)));
        }
    }

    /// Ignores later reports of what happened up to `at_ms`. A forked ledger shows its fork to every new
    /// reader, long after the store has been mended.
    pub fn dismiss_two_winners_until(&self, at_ms: i64) {
        self.evidence().dismissed_until_ms.store(at_ms, Ordering::Relaxed);
    }

    /// Waits for the first such report.
    pub async fn until_two_winners(&self) -> TwoWinners {
        self.evidence().reported.until(Clone::clone).await
    }

    /// Makes [`Bucket::check_may_write`] fail from now on, because of `evidence`.
    pub fn stop_writing(&self, evidence: &str) {
        self.evidence()
            .accepted
            .change(|first| *first = first.take().or(Some(evidence.to_owned())));
    }

    /// Waits until writing has been stopped, and says why.
    pub async fn until_writing_stops(&self) -> Error {
        stopped_by(self.evidence().accepted.until(Clone::clone).await)
    }

    /// Fails if the store has been found to let two writers win one slot. Makes no request.
    pub fn check_may_write(&self) -> Result<()> {
        self.evidence().accepted.read(Clone::clone).map_or(Ok(()), |it| Err(stopped_by(it)))
    }

    /// Runs one side of the race with this `id`, which is never used again, and
    /// [reports](Bucket::report_two_winners) any slot that both sides won. Tells `spent` of its requests.
    pub async fn race_another_node(
        &self,
        id: u64,
        is_first_side: bool,
        spent: &(dyn Fn(Usage) + Sync),
    ) -> Result<()> {
        let race = Race { bucket: self, id, side: u64::from(!is_first_side), spent };
        let Some(pace) = race.meet().await? else {
            return self.delete(&[race.key(READY + race.side)]).await;
        };
        let ours = race.run(pace).await?;
        race.put(WINS, &ours).await?;
        // Whoever finishes last finds the other's wins.
        let Some(theirs) = race.get_rivals::<BTreeSet<u64>>(WINS).await? else { return Ok(()) };
        // A slot is rightly won twice if it is deleted in between. A sweep would take these first.
        if let Some(&round) = ours.intersection(&theirs).next()
            && self.has(&race.key(READY)).await?
            && self.has(&race.key(READY + 1)).await?
        {
            let evidence = format!("two nodes both won the race for {}", race.key(round));
            self.report_two_winners(TwoWinners {
                evidence,
                at_ms: self.store_time().timestamp_millis(),
            });
        }
        self.delete(&Vec::from_iter((0..FIRST_ROUND + ROUNDS).map(|index| race.key(index)))).await
    }
}

fn stopped_by(evidence: String) -> Error {
    Error::NotAtomic(format!(
        "{evidence}. All writing has stopped: make the store's gateways share their locks, or use \
         only one, then run `apiary check` and `apiary resume`"
    ))
}

struct Race<'a> {
    bucket: &'a Bucket,
    id: u64,
    /// 0 or 1.
    side: u64,
    spent: &'a (dyn Fn(Usage) + Sync),
}

impl Race<'_> {
    fn key(&self, index: u64) -> String {
        format!("{PROBES}/{:016x}-{index}", self.id)
    }

    async fn put(&self, pair: u64, value: &impl Serialize) -> Result<()> {
        self.bucket.put_hint(&self.key(pair + self.side), value).await?;
        (self.spent)(Usage { puts: 1, ..Usage::default() });
        Ok(())
    }

    async fn get_rivals<T: DeserializeOwned>(&self, pair: u64) -> Result<Option<T>> {
        let value = self.bucket.get_hint(&self.key(pair + 1 - self.side)).await?;
        (self.spent)(Usage { gets: 1, ..Usage::default() });
        Ok(value)
    }

    /// Waits for the other side, and returns the time from one round to the next.
    async fn meet(&self) -> Result<Option<Duration>> {
        let (env, began) = (self.bucket.env(), self.bucket.env().now());
        let ours = (self.bucket.round_trip() * ROUND_TRIPS_PER_ROUND).max(FASTEST_PACE);
        self.put(READY, &ours).await?;
        while env.since(began) < WAIT_FOR_RIVAL {
            if let Some(theirs) = self.get_rivals(READY).await? {
                return Ok(Some(ours.max(theirs).min(SLOWEST_PACE)));
            }
            env.sleep(POLL_EVERY.max(self.bucket.slow_poll())).await;
        }
        Ok(None)
    }

    /// The rounds that this side has won.
    async fn run(&self, pace: Duration) -> Result<BTreeSet<u64>> {
        let env = self.bucket.env();
        let (mut due, mut delay, mut wins) = (env.now(), (POLL_EVERY + pace) / 2, BTreeSet::new());
        for round in FIRST_ROUND..FIRST_ROUND + ROUNDS {
            env.sleep_until(due).await;
            let key = self.key(round);
            let name = ["the first side", "its rival"][self.side as usize];
            let is_won = self.bucket.claim(&key, checksum::encode(&key, name)).await? == Claim::Won;
            (self.spent)(Usage { puts: 1, gets: (!is_won).into(), ..Usage::default() });
            due = due + pace;
            if is_won {
                wins.insert(round);
                due = due + delay;
            }
            delay = delay.mul_f64(DELAY_DECAY).max(SHORTEST_DELAY);
        }
        Ok(wins)
    }
}
