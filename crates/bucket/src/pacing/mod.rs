//! Keeping [bulk](crate::Bucket::bulk) transfers from filling the queue at a site's link.
//!
//! The boards of a shed share one modem, whose queue is first in, first out. TCP fills that queue, and
//! every small request of every board then waits in it. The boards cannot talk, but each can see the
//! delay. So each keeps a [window] for either direction, which shrinks as the delay grows.
//!
//! - A **download** cannot be slowed once it has been asked for. It is cut into ranges, and only a window
//!   of those is asked for at a time. The wait for each one's first byte measures the delay.
//! - An **upload** cannot be cut, since the parts of a multipart upload have at least 5 MiB. Its body is
//!   handed to the connection at one window for each round trip, while empty reads measure the delay.

mod base_delay;
mod meter;
mod pulse;
mod upload;
mod window;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{OptionFuture, select_all};
use parking_lot::Mutex;

use self::base_delay::{BaseDelay, Uptime};
use self::meter::{Meter, Metered};
use self::pulse::Pulse;
pub(crate) use self::upload::{Progress, Upload};
use self::window::{Answer, Window};
use crate::store_clock::StoreClock;
use crate::{Env, Moment, Watched};

/// A board's share of what a rural link carries in one round trip.
const FIRST_DOWNLOAD_WINDOW_BYTES: u64 = 96 << 10;
const FIRST_UPLOAD_WINDOW_BYTES: u64 = 14 << 10;
/// No window shrinks below these. A shed's boards then leave at least half of their link free, so a delay that is
/// still there is not of their making.
const LEAST_DOWNLOAD_WINDOW_BYTES: u64 = FIRST_DOWNLOAD_WINDOW_BYTES / 4;
const LEAST_UPLOAD_WINDOW_BYTES: u64 = FIRST_UPLOAD_WINDOW_BYTES / 2;
/// The same for reads that are mostly headers, such as a small shuffle's. Their task does little but wait for them.
const LEAST_WINDOW_FOR_TINY_READS_BYTES: u64 = FIRST_DOWNLOAD_WINDOW_BYTES / 2;

/// Requests cost money, so a download is not cut finer than this. A smaller window leaves pauses instead.
const SHORTEST_PIECE_BYTES: u64 = 64 << 10;
/// A window is spread over this many requests, once each of them is at least this long.
const PIECES_PER_WINDOW: u64 = 6;
const LONG_PIECE_BYTES: u64 = 128 << 10;
/// A request counts for no less than this, since its headers take room on the thin uplink.
const REQUEST_BYTES: u64 = 8 << 10;

/// An upload is handed over in slices that take about this long, and are no smaller than this.
const SLICE_TIME: Duration = Duration::from_millis(20);
const SHORTEST_SLICE_BYTES: u64 = 2 << 10;
/// Small uploads may get this far ahead of the window, so that the outputs of a few tasks leave together.
const SMALL_UPLOADS_AHEAD_BYTES: u64 = 16 << 10;

/// A store that answers this quickly is taken to be behind a wide link, until it shows otherwise.
const NEAR: Duration = Duration::from_millis(50);

/// Every board has given way long before a delay has lasted this long. So the delay is not of their
/// making, and stands in for the base delay.
const FOREIGN_DELAY_AFTER: Duration = Duration::from_secs(6);
/// Boards that allow for a full queue keep it full, even once its cause has gone. So all of them forget a foreign
/// delay together, when the store's clock shows a multiple of this.
const FOREIGN_DELAY_PERIOD: Duration = Duration::from_secs(30);
/// A near store that has turned slow is more likely to have a queue of its own.
const FOREIGN_DELAY_IF_NEAR_FOR: Duration = Duration::from_secs(600);

/// A piece that takes longer than this is checked against an empty read.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);

/// The transfers of one [bulk](crate::Bucket::bulk) handle.
#[derive(Debug, Default)]
pub(crate) struct Flow {
    /// Its reads wait here first, so that flows take turns at the window.
    queue: tokio::sync::Mutex<()>,
    /// Held by the one upload of the flow that is handing over its body.
    sending: tokio::sync::Mutex<()>,
    moved_bytes: AtomicU64,
}

/// Paces the bulk transfers of one process.
#[derive(Debug)]
pub(crate) struct Pacer {
    env: Env,
    clock: StoreClock,
    delays: Mutex<Delays>,
    started: Moment,
    /// All flows together, in both directions.
    total: Meter,
    moved_bytes: AtomicU64,
    pulse: Pulse,
    downloads: Watched<Downloads>,
    download_queue: tokio::sync::Mutex<()>,
    upload_window: Mutex<Window>,
    /// When the next slice of an upload may go.
    upload_queue: tokio::sync::Mutex<Moment>,
    /// Held by the one upload that measures the delay for all.
    measuring: tokio::sync::Mutex<()>,
}

#[derive(Debug, Default)]
struct Delays {
    base: BaseDelay,
    /// This stands in for the base delay until enough requests have been timed.
    latest_median: Duration,
    /// A delay that giving way has not cured, and until when it stands in for the base delay.
    foreign: Option<(Duration, Moment)>,
    /// When the latest empty read beside a slow piece was sent.
    last_check: Option<Moment>,
    /// The same for the latest that was answered, and how long it took.
    check: Option<(Moment, Duration)>,
}

#[derive(Debug)]
struct Downloads {
    window: Window,
    bytes_in_flight: u64,
    not_before: Moment,
}

/// Leave to ask for so many bytes. Keep it until they have arrived.
#[derive(Debug)]
pub(crate) struct Piece {
    pacer: Arc<Pacer>,
    pub(crate) bytes: u64,
}

impl Drop for Piece {
    fn drop(&mut self) {
        self.pacer.downloads.change(|it| it.bytes_in_flight -= self.bytes.max(REQUEST_BYTES));
    }
}

impl Downloads {
    /// How much of `wanted_bytes` may be asked for now, if any.
    fn next_piece_bytes(&self, least_window_bytes: u64, wanted_bytes: u64) -> Option<u64> {
        let mut window_bytes = self.window.bytes().max(least_window_bytes);
        if wanted_bytes <= REQUEST_BYTES {
            window_bytes = window_bytes.max(LEAST_WINDOW_FOR_TINY_READS_BYTES);
        }
        let longest = LONG_PIECE_BYTES.max(window_bytes / PIECES_PER_WINDOW);
        let free = window_bytes.saturating_sub(self.bytes_in_flight);
        let has_room =
            self.bytes_in_flight == 0 || free >= wanted_bytes.clamp(REQUEST_BYTES, longest / 2);
        let bytes = free.clamp(SHORTEST_PIECE_BYTES, longest);
        // A short remainder is not worth a request of its own.
        has_room.then_some(if wanted_bytes < bytes + bytes / 4 { wanted_bytes } else { bytes })
    }
}

impl Pacer {
    pub(crate) fn new(clock: StoreClock) -> Pacer {
        let env = clock.env().clone();
        let (window, now) =
            (Window::new(FIRST_DOWNLOAD_WINDOW_BYTES, LEAST_DOWNLOAD_WINDOW_BYTES), env.now());
        Pacer {
            env,
            clock,
            delays: Mutex::default(),
            started: now,
            total: Meter::default(),
            moved_bytes: AtomicU64::default(),
            pulse: Pulse::default(),
            downloads: Watched::new(Downloads { window, bytes_in_flight: 0, not_before: now }),
            download_queue: tokio::sync::Mutex::default(),
            upload_window: Mutex::new(Window::new(
                FIRST_UPLOAD_WINDOW_BYTES,
                LEAST_UPLOAD_WINDOW_BYTES,
            )),
            upload_queue: tokio::sync::Mutex::new(now),
            measuring: tokio::sync::Mutex::default(),
        }
    }

    /// Notes the median time of this node's latest reads, and whether there were enough to rely on.
    pub(crate) fn note_median(&self, median: Duration, is_reliable: bool) {
        let mut delays = self.delays.lock();
        delays.latest_median = median;
        if is_reliable {
            delays.base.note_median(median, self.uptime());
            if let Some((foreign, _)) = &mut delays.foreign {
                *foreign = median.min(*foreign);
            }
        }
    }

    fn uptime(&self) -> Uptime {
        Uptime { all: self.env.since(self.started), busy: self.total.busy(&self.env) }
    }

    /// The median time of a read when the link is free, once that is known.
    fn free_delay(&self) -> Option<Duration> {
        self.delays.lock().base.get()
    }

    /// The base delay that another process of this node is to begin with.
    pub(crate) fn free_delay_to_pass_on(&self) -> Option<Duration> {
        self.delays.lock().base.to_pass_on()
    }

    pub(crate) fn inherit_free_delay(&self, delay: Duration) {
        self.delays.lock().base.inherit(delay, self.uptime());
    }

    /// Counts a transfer as under way, until the result is dropped.
    pub(crate) fn begin(&self) -> Metered<'_> {
        self.total.begin(&self.env)
    }

    pub(crate) fn note_moved(&self, flow: &Flow, bytes: usize) {
        self.moved_bytes.fetch_add(bytes as u64, Relaxed);
        flow.moved_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// What one `flow` has moved so far, or all of them.
    pub(crate) fn moved_bytes(&self, flow: Option<&Flow>) -> u64 {
        flow.map_or(&self.moved_bytes, |flow| &flow.moved_bytes).load(Relaxed)
    }

    pub(crate) fn is_near(&self) -> bool {
        // The base delay is slow to notice that the way to the store has become longer.
        self.base_delay() < NEAR && self.delays.lock().latest_median < NEAR * 3 / 2
    }

    fn base_delay(&self) -> Duration {
        let (free, delays) = (self.free_delay(), self.delays.lock());
        let foreign = delays.foreign.filter(|&(_, until)| self.env.now() < until);
        foreign.map(|(delay, _)| delay).or(free).unwrap_or(delays.latest_median)
    }

    fn note_use(&self, window: &mut Window) {
        // Uploads go at one window for each round trip. By a base delay that is out of date, megabytes would be in the
        // connections' buffers before the first measurement, and nothing can call those back.
        let round_trip = self.base_delay().max(self.delays.lock().latest_median);
        window.note_use(round_trip, self.is_near(), self.env.now());
    }

    /// Waits until some of `wanted_bytes` may be asked for.
    pub(crate) async fn next_piece(
        self: &Arc<Self>,
        flow: &Flow,
        least_window_bytes: u64,
        wanted_bytes: u64,
    ) -> Piece {
        let _first_of_flow = flow.queue.lock().await;
        // A flow with a window of its own must not queue behind those that wait for it to end.
        let takes_turns = least_window_bytes == 0;
        let _first_of_all =
            OptionFuture::from(takes_turns.then(|| self.download_queue.lock())).await;
        self.downloads.change(|it| self.note_use(&mut it.window));
        let not_before = self.downloads.read(|it| it.not_before);
        if takes_turns && not_before > self.env.now() {
            self.env.sleep_until(not_before).await;
        }
        let bytes =
            self.downloads.until(|it| it.next_piece_bytes(least_window_bytes, wanted_bytes)).await;
        self.downloads.change(|downloads| {
            downloads.bytes_in_flight += bytes.max(REQUEST_BYTES);
            if takes_turns && bytes > downloads.window.bytes() {
                downloads.not_before = self.env.now() + downloads.window.time_for(bytes);
            }
        });
        Piece { pacer: self.clone(), bytes }
    }

    /// Notes how long the first byte of a piece `took`.
    pub(crate) fn note_download(&self, bytes: u64, took: Duration) {
        let took = took.saturating_sub(self.pulse.unread_for(self.env.now()));
        let check = self.delays.lock().check.filter(|&(sent, _)| self.env.since(sent) < took);
        let took = check.map_or(took, |(_, of_empty_read)| took.min(of_empty_read));
        self.downloads.change(|Downloads { window, bytes_in_flight, .. }| {
            let is_window_full = *bytes_in_flight * 2 >= window.bytes();
            let answer = Answer { bytes: bytes.max(REQUEST_BYTES), took, is_window_full };
            self.note_answer(window, answer);
        });
    }

    /// Runs beside the read of a piece, so that a wait for the processor is not taken for a queue at the link.
    pub(crate) async fn watch_for_stalls<Never>(&self) -> Never {
        if self.is_near() { std::future::pending().await } else { self.pulse.beat(&self.env).await }
    }

    /// Runs beside the read of a piece. A queue at the link delays every request, so if an empty read overtakes a slow
    /// piece, it is the store that is slow with that object. A smaller window would then only add round trips.
    pub(crate) async fn check_if_slow<Never>(
        &self,
        time_a_read: impl Future<Output = Option<Duration>>,
    ) -> Never {
        self.env.sleep(SUSPECT_AFTER).await;
        let sent = self.env.now();
        if self.delays.lock().last_check.is_none_or(|last| sent - last >= SUSPECT_AFTER) {
            self.delays.lock().last_check = Some(sent);
            if let Some(took) = time_a_read.await {
                self.delays.lock().check = Some((sent, took));
            }
        }
        std::future::pending().await
    }

    fn note_answer(&self, window: &mut Window, answer: Answer) {
        let now = self.env.now();
        window.note_answer(answer, self.base_delay(), now);
        if window.slow_for(now) > FOREIGN_DELAY_AFTER {
            let until = match self.free_delay().is_some_and(|delay| delay >= NEAR) {
                true => self.clock.next_tick(FOREIGN_DELAY_PERIOD, now),
                false => now + FOREIGN_DELAY_IF_NEAR_FOR,
            };
            self.delays.lock().foreign = Some((window.round_trip(), until));
        }
    }

    /// Makes the request `put`, whose body has so many `bytes`, in its turn.
    ///
    /// A full queue is shared out by connection, so a write gets the less of it the more uploads are open. The
    /// large uploads of a flow therefore hand over their bodies one after another. A small one is sent whole.
    pub(crate) async fn upload_in_turn<T>(
        &self,
        flow: &Flow,
        bytes: usize,
        progress: &Progress,
        put: impl Future<Output = T>,
    ) -> T {
        if bytes <= upload::UNSLICED_BYTES {
            progress.held_back_by(self.room_for_small_upload(bytes as u64)).await;
            return put.await;
        }
        if self.is_near() {
            return put.await;
        }
        let (turn, mut put) = (flow.sending.lock().await, std::pin::pin!(put));
        tokio::select! {
            biased;
            written = &mut put => return written,
            () = progress.until_sent_or_stalled(&self.env) => drop(turn),
        }
        put.await
    }

    async fn room_for_small_upload(&self, bytes: u64) {
        let mut due = self.upload_queue.lock().await;
        let time_for = |bytes| {
            let mut window = self.upload_window.lock();
            self.note_use(&mut window);
            window.time_for(bytes)
        };
        let earliest = due.earlier_by(time_for(SMALL_UPLOADS_AHEAD_BYTES));
        if earliest > self.env.now() + SLICE_TIME / 10 {
            self.env.sleep_until(earliest).await;
        }
        *due = self.env.now().max(*due) + time_for(bytes);
    }

    /// Waits until some of the next `most_bytes` of an upload may be sent, and says how many.
    async fn next_slice_bytes(&self, most_bytes: u64) -> u64 {
        let mut due = self.upload_queue.lock().await;
        if *due > self.env.now() + SLICE_TIME / 10 {
            self.env.sleep_until(*due).await;
        }
        let mut window = self.upload_window.lock();
        self.note_use(&mut window);
        let bytes = window.bytes() as f64 * SLICE_TIME.div_duration_f64(window.round_trip());
        let bytes = (bytes as u64).max(SHORTEST_SLICE_BYTES).min(most_bytes);
        // A timer that was late is made up for, but a pause is not.
        *due = self.env.now().earlier_by(SLICE_TIME).max(*due) + window.time_for(bytes);
        bytes
    }

    /// Has the delay measured, over and over, while an upload lasts. `time_a_read` makes an
    /// empty read.
    pub(crate) async fn measure_during<Never, F>(
        &self,
        progress: &Progress,
        time_a_read: impl Fn() -> F,
    ) -> Never
    where
        F: Future<Output = Option<Duration>>,
    {
        /// An upload that the window does not hold back is mostly over by then.
        const AT_LATEST_AFTER: Duration = Duration::from_secs(1);
        /// One answer moves the window only a little, so a board that has the link to itself needs several at once.
        /// One more is made from each of these sizes of window.
        const READS_FROM_BYTES: [u64; 4] = [0, 18 << 10, 28 << 10, 42 << 10];
        self.env.timeout(AT_LATEST_AFTER, progress.until_held_back()).await;
        let _alone = self.measuring.lock().await;
        let readers =
            READS_FROM_BYTES.map(|bytes| Box::pin(self.measure_above(bytes, &time_a_read)));
        select_all(readers).await.0
    }

    /// Times one read after another, whenever the window for uploads has at least `least_window_bytes`.
    async fn measure_above<Never, F>(
        &self,
        least_window_bytes: u64,
        time_a_read: &impl Fn() -> F,
    ) -> Never
    where
        F: Future<Output = Option<Duration>>,
    {
        const AT_MOST_EVERY: Duration = Duration::from_millis(50);
        loop {
            let began = self.env.now();
            let is_needed = self.upload_window.lock().bytes() >= least_window_bytes;
            if is_needed && let Some(took) = time_a_read().await {
                let is_window_full = self.upload_queue.try_lock().map_or(true, |due| *due > began);
                let answer = Answer { bytes: u64::MAX, took, is_window_full };
                let window = &mut self.upload_window.lock();
                self.note_use(window);
                self.note_answer(window, answer);
            }
            self.env.sleep_until(began + AT_MOST_EVERY).await;
        }
    }
}
