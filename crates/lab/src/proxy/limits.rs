//! Limits on speed: a site's shared link, the store's request rate, and its rate of writes to one key.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::connection::Flights;

/// On a link with no queue, transfers take turns in pieces of this size, so a small one passes a large one.
pub(super) const PIECE_BYTES: usize = 16 * 1024;

/// Timers wake late. A link may make up this much lost time, or one transfer could not fill it.
const CATCH_UP: Duration = Duration::from_millis(5);

/// The least that TCP keeps in flight, however many connections share a queue: two packets.
const LEAST_WINDOW_BYTES: usize = 3_000;
/// The headers of a signed request, or of its reply.
const HEADER_BYTES: usize = 500;

/// One direction of a site's connection to the store.
#[derive(Default)]
pub(super) struct Link {
    busy_until: Mutex<Option<Instant>>,
    transfers: AtomicUsize,
}

/// One request or reply on its way over a link.
///
/// On a link with a queue it behaves as a TCP connection does once it has found its speed: it keeps
/// an equal share of the queue filled. There is no loss, and slow start only if it has [`Flights`].
pub(super) struct Transfer {
    link: Arc<Link>,
    bytes_per_s: f64,
    queue: Duration,
    /// What is known to be still to come.
    bytes_left: usize,
    /// What it has in the queue, and when the last of that will have passed.
    window_bytes: usize,
    window_ends: Instant,
    flights: Option<Flights>,
}

impl Transfer {
    /// Returns once the headers have passed, which take time only on a link with a `queue`.
    pub(super) async fn begin(
        link: &Arc<Link>,
        mbit_per_s: f64,
        queue: Duration,
        body_bytes: usize,
        flights: Option<Flights>,
    ) -> Transfer {
        link.transfers.fetch_add(1, Ordering::Relaxed);
        let mut transfer = Transfer {
            link: link.clone(),
            bytes_per_s: mbit_per_s * 1e6 / 8.0,
            queue,
            bytes_left: HEADER_BYTES + body_bytes,
            window_bytes: 0,
            window_ends: Instant::now(),
            flights,
        };
        if !queue.is_zero() {
            transfer.carry(HEADER_BYTES).await;
        }
        transfer
    }

    /// Returns once the next `bytes` have passed.
    pub(super) async fn carry(&mut self, mut bytes: usize) {
        while bytes > 0 {
            if self.window_bytes == 0 {
                self.window_bytes = self.next_window(bytes);
                if let Some(flights) = &mut self.flights {
                    self.window_bytes = flights.allow(self.window_bytes).await;
                }
                let time = self.time_for(self.window_bytes);
                self.window_ends = self.link.book(time);
                if let Some(flights) = &mut self.flights {
                    flights.note_passing(Instant::now().max(self.window_ends - time));
                }
            }
            let step = bytes.min(self.window_bytes);
            (bytes, self.window_bytes) = (bytes - step, self.window_bytes - step);
            self.bytes_left = self.bytes_left.saturating_sub(step);
            sleep_until(self.window_ends - self.time_for(self.window_bytes)).await;
        }
    }

    fn next_window(&self, bytes_in_hand: usize) -> usize {
        if self.queue.is_zero() {
            return PIECE_BYTES.min(bytes_in_hand);
        }
        let queue_bytes = (self.queue.as_secs_f64() * self.bytes_per_s) as usize;
        let share = queue_bytes / self.link.transfers.load(Ordering::Relaxed);
        share.max(LEAST_WINDOW_BYTES).min(self.bytes_left.max(bytes_in_hand))
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s)
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.link.transfers.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Link {
    /// Returns once a few packets with so many `bytes` have passed.
    pub(super) async fn pass(&self, mbit_per_s: f64, bytes: usize) {
        sleep_until(self.book(Duration::from_secs_f64(bytes as f64 * 8.0 / 1e6 / mbit_per_s)))
            .await;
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
        let link = &Arc::default();
        let start = Instant::now();
        let send = |bytes| async move {
            Transfer::begin(link, 8.0, Duration::ZERO, bytes, None).await.carry(bytes).await;
            start.elapsed().as_millis()
        };
        let (first, second, small) = tokio::join!(send(1_000_000), send(1_000_000), send(1_000));
        assert!((1_950..2_010).contains(&first) && (1_950..2_010).contains(&second));
        assert!(small < 40, "{small}");
    }

    #[tokio::test(start_paused = true)]
    async fn large_transfers_fill_a_queue_and_an_empty_reply_waits_in_it() {
        let link = &Arc::default();
        let send = |after_ms, bytes| async move {
            tokio::time::sleep(Duration::from_millis(after_ms)).await;
            let start = Instant::now();
            Transfer::begin(link, 8.0, Duration::from_millis(250), bytes, None)
                .await
                .carry(bytes)
                .await;
            start.elapsed().as_millis()
        };
        assert!(send(0, 0).await < 3);
        let large = futures::future::join_all((0..10).map(|_| send(0, 500_000)));
        let (large, empty) = tokio::join!(large, send(2_500, 0));
        assert!((4_990..5_030).contains(large.iter().max().unwrap()), "{large:?}");
        assert!((220..=255).contains(&empty), "{empty}");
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
