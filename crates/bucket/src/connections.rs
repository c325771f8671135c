//! Which connection to the store a request goes on, and when connections are opened and closed.
//!
//! A connection carries one request at a time. A new one takes two round trips to open, and then sends only 14 kB in a
//! round trip until TCP's window has grown. A board is asked so seldom that the store would have closed all by then. So:
//!
//! - A node's polls take turns on a few, which keeps those open for a query's first round.
//! - Connections are [opened ahead](Pool::open_ahead) when a query arrives, while its first round is under way.
//! - A request that finds none idle opens one, and takes whichever is ready first.
//! - An early copy only takes one that nothing else wants, and a read that has a round to spare waits for a new one.
//! - A large read gets one that has carried as much before, and a small read leaves those alone. Most whole objects are of
//!   unknown size, so those that have carried a [large hint](crate::Bucket::for_large_hints) are the last that others take.
//! - If a thousand nodes each kept what their last burst opened, the store would run out of descriptors. So a node keeps
//!   only [its share](Pool::keep), which are the widest, unless it has just had a query.
//!
//! `journal/what-connections-cost.md` has the figures.

use std::any::Any;
use std::cmp::Reverse;
use std::collections::VecDeque;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Env, Moment, Result};

/// What a new connection sends in its first round trip, which is ten packets less the headers of a reply.
pub(crate) const FIRST_WINDOW_BYTES: u64 = 14_000;
/// How long a connection may be idle if it is within the node's share, and if it is not. S3 closes one after 20 s at most.
const KEPT_FOR: Duration = Duration::from_secs(15);
const SPARE_FOR: Duration = Duration::from_secs(1);
const CLOSE_EVERY: Duration = Duration::from_millis(500);
/// Until the node knows how many others there are.
const KEPT_AT_FIRST: usize = 4;
/// Polls keep up to this many open, which is enough for the first round of a query.
const KEPT_BY_POLLS: usize = 8;
const TURN_AFTER: Duration = Duration::from_secs(5);
/// How many are opened ahead of a process's first query, and of any.
const FIRST_AHEAD: usize = 40;
const MOST_AHEAD: usize = 64;
/// A light query has made its reads by then.
const QUERY_LASTS: Duration = Duration::from_secs(1);
/// A handshake that takes longer than this, and than twice the usual, has likely lost a packet, and nobody counts on it any more.
pub(crate) const OVERDUE_AFTER: Duration = Duration::from_secs(1);

/// An open connection, as its [`Dial`] made it.
pub(crate) trait Socket: Any + Debug + Send + Sync {
    fn is_closed(&self) -> bool;
}

/// Opens connections to one store.
#[async_trait]
pub(crate) trait Dial: Debug + Send + Sync + 'static {
    async fn dial(&self) -> Result<Box<dyn Socket>>;
}

/// What a request wants of a connection.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Need {
    /// The size of its reply, if that is known.
    pub(crate) reply_bytes: Option<u64>,
    pub(crate) is_large_hint: bool,
    pub(crate) choice: Choice,
}

/// Which connection a request takes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Choice {
    /// The one that suits its reply best.
    #[default]
    Best,
    /// The same, but it leaves the last few to others if a new one is on its way.
    NotTheLast,
    /// It opens none, and waits behind all other requests.
    OnlyIfSpare,
    /// The best, unless another would soon be closed for lack of use.
    InTurn,
}

#[derive(Debug)]
pub(crate) struct Pool {
    env: Env,
    dial: Box<dyn Dial>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    idle: Vec<Connection>,
    in_use: usize,
    /// Those that are overdue do not count.
    opening: usize,
    waiting: Queue,
    waiting_for_spare: Queue,
    /// About the least time that one has taken to open of late. A longer one may have waited in a queue, or for a core.
    handshake: Option<Duration>,
    share: Option<usize>,
    queries: Queries,
    /// Whether a task is closing idle connections.
    is_tended: bool,
}

/// How many connections queries have wanted at once.
#[derive(Debug, Default)]
struct Queries {
    last_arrived: Option<Moment>,
    /// The most since then.
    peak: usize,
    /// A moving mean of the earlier peaks.
    usual: Option<usize>,
}

impl Queries {
    fn note_arrival(&mut self, now: Moment) {
        // Those that overlap, as a dashboard's do, count as one.
        if self.last_arrived.replace(now).is_some_and(|last| now - last > QUERY_LASTS) {
            let peak = std::mem::take(&mut self.peak).min(MOST_AHEAD);
            self.usual = Some((self.usual.unwrap_or(FIRST_AHEAD) * 2 + peak).div_ceil(3));
        }
    }

    fn note_wanted(&mut self, connections: usize, now: Moment) {
        if self.last_arrived.is_some_and(|last| now - last < QUERY_LASTS) {
            self.peak = self.peak.max(connections);
        }
    }

    /// How many to have open for them.
    fn connections(&self, now: Moment) -> usize {
        let is_in_use = self.last_arrived.is_some_and(|last| now - last < KEPT_FOR);
        if is_in_use { self.usual.unwrap_or(FIRST_AHEAD) } else { 0 }
    }
}

type Queue = VecDeque<oneshot::Sender<Result<Line>>>;

#[derive(Debug)]
struct Connection {
    socket: Box<dyn Socket>,
    /// It brings a reply of this size in one round trip, as far as this end can tell.
    window_bytes: u64,
    has_carried_large_hint: bool,
    idle_since: Moment,
}

/// The use of a connection for one request. If that is dropped half way, the connection is closed.
#[derive(Debug)]
pub(crate) struct Line {
    pool: Arc<Pool>,
    connection: Option<Connection>,
    is_mid_request: bool,
}

impl Line {
    /// Begins a request. `S` is what the pool's [`Dial`] makes.
    pub(crate) fn socket<S: Socket>(&mut self) -> &mut S {
        self.is_mid_request = true;
        let connection = self.connection.as_mut().expect("it is taken only by `drop`");
        (&mut *connection.socket as &mut dyn Any).downcast_mut().expect("a pool has one kind")
    }

    /// Gives the connection back, once a reply of so many bytes has been read to its end.
    pub(crate) fn finish(mut self, reply_bytes: u64) {
        self.is_mid_request = false;
        self.connection
            .iter_mut()
            .for_each(|it| it.window_bytes = it.window_bytes.max(reply_bytes));
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        let Some(connection) = self.connection.take() else { return };
        let mut state = self.pool.state.lock();
        state.in_use -= 1;
        if !self.is_mid_request && !connection.socket.is_closed() {
            self.pool.offer(&mut state, connection);
        }
    }
}

impl Pool {
    pub(crate) fn new(env: Env, dial: impl Dial) -> Arc<Pool> {
        Arc::new(Pool { env, dial: Box::new(dial), state: Mutex::default() })
    }

    /// Says how many connections may stay open between bursts of requests.
    pub(crate) fn keep(&self, share: usize) {
        self.state.lock().share = Some(share);
    }

    /// How long a connection takes to open.
    pub(crate) fn handshake(&self) -> Option<Duration> {
        self.state.lock().handshake
    }

    /// The largest reply that an idle connection would bring in one round trip.
    pub(crate) fn widest_idle_bytes(&self) -> u64 {
        self.state.lock().idle.iter().map(|it| it.window_bytes).max().unwrap_or(FIRST_WINDOW_BYTES)
    }

    /// Begins to open about as many connections as the last few queries had use for. They are kept for the next.
    pub(crate) fn open_ahead(self: &Arc<Self>) {
        let (state, now) = (&mut *self.state.lock(), self.env.now());
        state.queries.note_arrival(now);
        state.idle.retain(|it| !it.socket.is_closed());
        for _ in state.idle.len() + state.in_use + state.opening..state.queries.connections(now) {
            self.open(state);
        }
    }

    /// Waits for a connection.
    pub(crate) async fn take(self: &Arc<Self>, need: Need) -> Result<Line> {
        let mut line = self.take_any(need).await?;
        line.connection.iter_mut().for_each(|it| it.has_carried_large_hint |= need.is_large_hint);
        Ok(line)
    }

    async fn take_any(self: &Arc<Self>, need: Need) -> Result<Line> {
        let turn = {
            let state = &mut *self.state.lock();
            state.waiting.retain(|it| !it.is_closed());
            state.waiting_for_spare.retain(|it| !it.is_closed());
            let wanted = state.in_use + state.waiting.len() + state.waiting_for_spare.len() + 1;
            state.queries.note_wanted(wanted, self.env.now());
            state.idle.retain(|it| !it.socket.is_closed());
            let can_wait = state.idle.len() <= KEPT_BY_POLLS && state.opening > state.waiting.len();
            let idle = match need.choice {
                Choice::InTurn if let Some(due) = self.take_in_turn(state) => Some(due),
                Choice::NotTheLast if can_wait => None,
                _ => state.take_idle(need),
            };
            if let Some(connection) = idle {
                return Ok(self.lend(state, connection));
            }
            let (sender, turn) = oneshot::channel();
            let State { waiting, waiting_for_spare, .. } = state;
            let only_if_spare = need.choice == Choice::OnlyIfSpare;
            let queue = if only_if_spare { waiting_for_spare } else { waiting };
            queue.push_back(sender);
            if !only_if_spare && state.opening < state.waiting.len() {
                self.open(state);
            }
            turn
        };
        turn.await.expect("the pool answers all who wait, and outlives them")
    }

    /// The longest idle, if it is due for its turn. One more is opened if the turns come often enough to keep that open too.
    fn take_in_turn(self: &Arc<Self>, state: &mut State) -> Option<Connection> {
        let (oldest, _) = state.idle.iter().enumerate().min_by_key(|(_, it)| it.idle_since)?;
        let idle_for = self.env.since(state.idle[oldest].idle_since);
        let open = state.idle.len() + state.in_use + state.opening;
        if open < state.share.unwrap_or(KEPT_AT_FIRST).min(KEPT_BY_POLLS)
            && idle_for + idle_for / (open as u32) < KEPT_FOR - CLOSE_EVERY
        {
            self.open(state);
        }
        (idle_for >= TURN_AFTER).then(|| state.idle.swap_remove(oldest))
    }

    fn lend(self: &Arc<Self>, state: &mut State, connection: Connection) -> Line {
        state.in_use += 1;
        Line { pool: self.clone(), connection: Some(connection), is_mid_request: false }
    }

    fn open(self: &Arc<Self>, state: &mut State) {
        state.opening += 1;
        let (pool, limit) =
            (self.clone(), OVERDUE_AFTER.max(state.handshake.unwrap_or_default() * 2));
        let open = async move {
            let (began, mut dial) = (pool.env.now(), pool.dial.dial());
            let in_time = pool.env.timeout(limit, &mut dial).await;
            pool.state.lock().opening -= 1;
            let outcome = match in_time {
                Some(outcome) => outcome,
                None => dial.await,
            };
            let (state, now) = (&mut *pool.state.lock(), pool.env.now());
            match outcome {
                Ok(socket) => {
                    let most = state.handshake.map_or(Duration::MAX, |it| it + it / 8);
                    state.handshake = Some(most.min(now - began));
                    let connection = Connection {
                        socket,
                        window_bytes: FIRST_WINDOW_BYTES,
                        has_carried_large_hint: false,
                        idle_since: now,
                    };
                    pool.offer(state, connection);
                }
                Err(error) => {
                    state.waiting.retain(|it| !it.is_closed());
                    state.waiting.pop_front().map(|waiter| waiter.send(Err(error)));
                }
            }
        };
        self.env.spawn(open).detach();
    }

    /// Gives `connection` to whoever is next, or leaves it idle.
    fn offer(self: &Arc<Self>, state: &mut State, mut connection: Connection) {
        while let Some(waiter) =
            state.waiting.pop_front().or_else(|| state.waiting_for_spare.pop_front())
        {
            let Err(Ok(mut unwanted)) = waiter.send(Ok(self.lend(state, connection))) else {
                return;
            };
            connection = unwanted.connection.take().expect("it was just lent");
            state.in_use -= 1;
        }
        state.idle.push(Connection { idle_since: self.env.now(), ..connection });
        // A line may be dropped as the runtime ends.
        if !state.is_tended && tokio::runtime::Handle::try_current().is_ok() {
            state.is_tended = true;
            self.env.spawn(self.clone().close_idle()).detach();
        }
    }

    /// Goes on while any connection is idle.
    async fn close_idle(self: Arc<Self>) {
        loop {
            self.env.sleep(CLOSE_EVERY).await;
            let (state, now) = (&mut *self.state.lock(), self.env.now());
            state.idle.retain(|it| !it.socket.is_closed() && now - it.idle_since < KEPT_FOR);
            state.idle.sort_by_key(|it| Reverse((it.window_bytes, it.idle_since)));
            let mut places =
                0..state.share.unwrap_or(KEPT_AT_FIRST).max(state.queries.connections(now));
            state.idle.retain(|it| places.next().is_some() || now - it.idle_since < SPARE_FOR);
            if state.idle.is_empty() {
                state.is_tended = false;
                return;
            }
        }
    }
}

impl State {
    /// The narrowest that is wide enough, or else the widest. Among equals it is the last used, so that the others expire.
    fn take_idle(&mut self, need: Need) -> Option<Connection> {
        let wanted_bytes = need.reply_bytes.unwrap_or(u64::MAX);
        let is_free = |it: &Connection| need.is_large_hint || !it.has_carried_large_hint;
        let may_take = |it: &Connection| is_free(it) || need.choice != Choice::OnlyIfSpare;
        let idle = self.idle.iter().enumerate().filter(|(_, it)| may_take(it));
        let (best, _) = idle.max_by_key(|(_, it)| {
            let fit = (it.window_bytes.min(wanted_bytes), Reverse(it.window_bytes));
            (is_free(it), fit, it.idle_since)
        })?;
        Some(self.idle.swap_remove(best))
    }
}
