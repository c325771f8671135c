//! Limits on speed: a site's shared link, the store's request rate, and its rate of writes to one key.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Transfers take turns on a link in pieces of this size, so a small one passes a large one.
pub(super) const PIECE_BYTES: usize = 16 * 1024;

/// Timers wake late. A link may make up this much lost time, or one transfer could not fill it.
const CATCH_UP: Duration = Duration::from_millis(5);

/// One direction of a site's connection to the store.
#[derive(Default)]
pub(super) struct Link {
    busy_until: Mutex<Option<Instant>>,
}

impl Link {
    /// Returns once `bytes` have had their turn.
    pub(super) async fn carry(&self, bytes: usize, mbit_per_s: f64) {
        for start in (0..bytes).step_by(PIECE_BYTES) {
            let bits = PIECE_BYTES.min(bytes - start) * 8;
            sleep_until(self.book(Duration::from_secs_f64(bits as f64 / (mbit_per_s * 1e6)))).await;
        }
    }

    fn book(&self, duration: Duration) -> Instant {
        let mut busy_until = self.busy_until.lock();
        let earliest = Instant::now() - CATCH_UP;
        let start = busy_until.map_or(earliest, |until| until.max(earliest));
        *busy_until.insert(start + duration)
    }
}

/// A token bucket that holds one second of requests.
pub(super) struct Throttle {
    per_second: f64,
    tokens: f64,
    filled: Instant,
}

impl Throttle {
    pub(super) fn new(per_second: u32) -> Throttle {
        Throttle {
            per_second: per_second.into(),
            tokens: per_second.into(),
            filled: Instant::now(),
        }
    }

    pub(super) fn admit(&mut self) -> bool {
        let now = Instant::now();
        let earned = (now - self.filled).as_secs_f64() * self.per_second;
        self.tokens = (self.tokens + earned).min(self.per_second);
        self.filled = now;
        let admitted = self.tokens >= 1.0;
        if admitted {
            self.tokens -= 1.0;
        }
        admitted
    }
}

/// The keys that have been written too recently to be written again.
#[derive(Default)]
pub(super) struct BusyKeys {
    keys: HashSet<String>,
    /// When each is free again, soonest first.
    until: VecDeque<(Instant, String)>,
}

impl BusyKeys {
    /// A write that is let through makes its key busy, even if the store then refuses its condition.
    pub(super) fn admit(&mut self, key: &str, busy_for: Duration) -> bool {
        let now = Instant::now();
        while let Some((_, free)) = self.until.pop_front_if(|(until, _)| *until <= now) {
            self.keys.remove(&free);
        }
        let admitted = self.keys.insert(key.to_owned());
        if admitted {
            self.until.push_back((now + busy_for, key.to_owned()));
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn transfers_share_a_link_and_a_small_one_does_not_wait_for_the_large() {
        let link = &Link::default();
        let start = Instant::now();
        let send = |bytes| async move {
            link.carry(bytes, 8.0).await;
            start.elapsed().as_millis()
        };
        let (first, second, small) = tokio::join!(send(1_000_000), send(1_000_000), send(1_000));
        assert!((1_950..2_010).contains(&first) && (1_950..2_010).contains(&second));
        assert!(small < 40, "{small}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_key_takes_one_write_a_second_however_many_are_turned_away() {
        let (mut busy, mut admitted) = (BusyKeys::default(), Vec::new());
        for tenth in 0..25 {
            assert!(busy.admit(&tenth.to_string(), Duration::from_secs(1)));
            admitted.extend(busy.admit("key", Duration::from_secs(1)).then_some(tenth));
            tokio::time::advance(Duration::from_millis(100)).await;
        }
        assert_eq!(admitted, [0, 10, 20]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_throttle_admits_its_rate() {
        let mut throttle = Throttle::new(100);
        let mut admitted = || (0..1_000).filter(|_| throttle.admit()).count();
        assert_eq!(admitted(), 100);
        tokio::time::advance(Duration::from_millis(500)).await;
        assert_eq!(admitted(), 50);
    }
}
