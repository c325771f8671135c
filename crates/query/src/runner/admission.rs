//! Who may run now.
//!
//! Light and heavy work wait in separate lanes for separate places, so that no number of scans can
//! keep a look-up waiting. Queries for the swarm have a third, which keeps one node from filling
//! the board.
//!
//! Within a lane users take turns, and the one who holds the fewest places goes first. A user who is
//! alone may have them all. Each queue is bounded in length and in time; past either, the answer is
//! "overloaded", and it goes to whoever has the most waiting.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Env;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::error::{Error, ErrorKind, Result};

/// Light statements spend most of their time waiting for the store, so there are many places.
const LIGHT_PLACES: usize = 32;
const LIGHT_QUEUE: usize = 512;
const HEAVY_QUEUE: usize = 64;
const SWARM_PLACES: usize = 8;

/// A client that has waited this long is better off asking another node.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// How much of the node a piece of work may take.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Expected to take a moment and little memory.
    Light,
    /// One of a few at a time, on threads that give way to light work.
    Heavy,
    /// Heavy work that did not fit beside others, and so takes all of their places.
    Alone,
}

/// Whose work it is, as far as taking turns goes. The default is the node itself.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct User(Arc<str>);

impl User {
    /// Requests with the same name share their turns.
    pub fn named(name: impl ToString) -> User {
        User(name.to_string().into())
    }
}

#[derive(Debug)]
pub(crate) struct Admission {
    env: Env,
    light: Arc<Lane>,
    heavy: Arc<Lane>,
    swarm: Arc<Lane>,
}

#[derive(Debug)]
struct Lane {
    places: usize,
    queue_length: usize,
    line: Mutex<Line>,
}

#[derive(Debug, Default)]
struct Line {
    /// Those who hold or await a place.
    users: BTreeMap<User, Standing>,
    /// Rises with every arrival and every turn.
    tick: u64,
}

#[derive(Debug)]
struct Standing {
    held: usize,
    /// The tick of the user's last turn, or else of their arrival.
    last_turn: u64,
    waiting: VecDeque<Waiter>,
}

#[derive(Debug)]
struct Waiter {
    ticket: u64,
    places: usize,
    /// Dropped unsent if the waiter is turned out of the queue.
    call: oneshot::Sender<()>,
}

/// A place in the queue, and then among the running. Either is given up when it is dropped.
#[derive(Debug)]
pub(crate) struct Place {
    lane: Arc<Lane>,
    user: User,
    ticket: u64,
    places: usize,
    called: oneshot::Receiver<()>,
    was_called: bool,
}

impl Admission {
    pub(crate) fn new(env: Env, heavy_places: usize) -> Admission {
        let lane =
            |places, queue_length| Arc::new(Lane { places, queue_length, line: Mutex::default() });
        Admission {
            env,
            light: lane(LIGHT_PLACES, LIGHT_QUEUE),
            heavy: lane(heavy_places, HEAVY_QUEUE),
            swarm: lane(SWARM_PLACES, HEAVY_QUEUE),
        }
    }

    /// Waits for a place on this node.
    pub(crate) async fn enter(&self, class: Class, user: &User) -> Result<Place> {
        match class {
            Class::Light => self.wait(self.light.join(user, 1)).await,
            Class::Heavy => self.wait(self.heavy.join(user, 1)).await,
            Class::Alone => self.wait(self.heavy.join(user, self.heavy.places)).await,
        }
    }

    /// Waits for leave to hand a query to the swarm.
    pub(crate) async fn enter_swarm(&self, user: &User) -> Result<Place> {
        self.wait(self.swarm.join(user, 1)).await
    }

    async fn wait(&self, mut place: Place) -> Result<Place> {
        let why = match self.env.timeout(MAX_WAIT, &mut place.called).await {
            Some(Ok(())) => {
                place.was_called = true;
                return Ok(place);
            }
            Some(Err(_)) => "its queue of queries is full",
            None => "the query's turn did not come",
        };
        Err(Error::new(ErrorKind::Overloaded, format!("the node is busy: {why}")))
    }

    /// The places on this node that are taken.
    pub(crate) fn running(&self) -> usize {
        [&self.light, &self.heavy].iter().map(|lane| lane.line.lock().held()).sum()
    }

    pub(crate) fn queued(&self) -> usize {
        [&self.light, &self.heavy, &self.swarm].iter().map(|lane| lane.line.lock().queued()).sum()
    }

    /// The heavy places that are free now.
    pub(crate) fn free_heavy_places(&self) -> usize {
        let line = self.heavy.line.lock();
        if line.queued() > 0 { 0 } else { self.heavy.places - line.held() }
    }
}

impl Lane {
    fn join(self: &Arc<Self>, user: &User, places: usize) -> Place {
        let (call, called) = oneshot::channel();
        let mut line = self.line.lock();
        line.tick += 1;
        let ticket = line.tick;
        let newcomer = Standing { held: 0, last_turn: ticket, waiting: VecDeque::new() };
        let standing = line.users.entry(user.clone()).or_insert(newcomer);
        standing.waiting.push_back(Waiter { ticket, places, call });
        line.call_those_who_fit(self.places);
        if line.queued() > self.queue_length {
            let queues = line.users.values_mut().map(|standing| &mut standing.waiting);
            let longest =
                queues.max_by_key(|queue| (queue.len(), queue.back().map(|it| it.ticket)));
            longest.expect("somebody is waiting").pop_back();
        }
        Place {
            lane: Arc::clone(self),
            user: user.clone(),
            ticket,
            places,
            called,
            was_called: false,
        }
    }
}

impl Line {
    fn held(&self) -> usize {
        self.users.values().map(|standing| standing.held).sum()
    }

    fn queued(&self) -> usize {
        self.users.values().map(|standing| standing.waiting.len()).sum()
    }

    /// Stops at the first who does not fit, or work that must run alone would never start.
    fn call_those_who_fit(&mut self, places: usize) {
        let mut free = places - self.held();
        while let Some(next) = (self.users.values_mut())
            .filter(|standing| !standing.waiting.is_empty())
            .min_by_key(|standing| (standing.held, standing.last_turn))
            && let Some(waiter) = next.waiting.pop_front_if(|waiter| waiter.places <= free)
        {
            self.tick += 1;
            (next.held, next.last_turn) = (next.held + waiter.places, self.tick);
            free -= waiter.places;
            waiter.call.send(()).expect("a place leaves the queue before it is dropped");
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut line = self.lane.line.lock();
        let Some(standing) = line.users.get_mut(&self.user) else { return };
        if self.was_called || self.called.try_recv().is_ok() {
            standing.held -= self.places;
        } else {
            standing.waiting.retain(|waiter| waiter.ticket != self.ticket);
        }
        if standing.held == 0 && standing.waiting.is_empty() {
            line.users.remove(&self.user);
        }
        line.call_those_who_fit(self.lane.places);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_heavy_work_is_refused_and_delays_no_light_work() {
        let (admission, anyone) = (Admission::new(Env::simulated(1), 1), User::default());
        let _running = admission.enter(Class::Heavy, &anyone).await.unwrap();
        let mut waiting: Vec<_> =
            (0..HEAVY_QUEUE).map(|_| admission.enter(Class::Heavy, &anyone).boxed()).collect();
        assert!(waiting.iter_mut().all(|wait| wait.now_or_never().is_none()));
        assert_eq!(admission.queued(), HEAVY_QUEUE);

        let one_more = admission.enter(Class::Heavy, &anyone).now_or_never().unwrap();
        assert_eq!(one_more.unwrap_err().kind(), ErrorKind::Overloaded);
        assert!(admission.enter(Class::Light, &anyone).now_or_never().unwrap().is_ok());

        for timed_out in join_all(waiting).await {
            assert_eq!(timed_out.unwrap_err().kind(), ErrorKind::Overloaded);
        }
        assert_eq!(admission.queued(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_must_run_alone_is_not_overtaken() {
        let (admission, anyone) = (Admission::new(Env::simulated(1), 3), User::default());
        let running = admission.enter(Class::Heavy, &anyone).await.unwrap();
        let mut alone = admission.enter(Class::Alone, &anyone).boxed();
        assert!((&mut alone).now_or_never().is_none());
        assert!(admission.enter(Class::Heavy, &anyone).now_or_never().is_none());
        drop(running);
        assert!(alone.await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_who_fills_the_queue_keeps_nobody_out_and_goes_after_them() {
        let admission = Admission::new(Env::simulated(1), 1);
        let (greedy, modest) = (User::named("greedy"), User::named("modest"));
        let running = admission.enter(Class::Heavy, &greedy).await.unwrap();
        let mut flood: Vec<_> =
            (0..HEAVY_QUEUE).map(|_| admission.enter(Class::Heavy, &greedy).boxed()).collect();
        assert!(flood.iter_mut().all(|wait| wait.now_or_never().is_none()));

        let mut one = admission.enter(Class::Heavy, &modest).boxed();
        assert!((&mut one).now_or_never().is_none());
        let turned_out = flood.pop().unwrap().now_or_never().unwrap();
        assert_eq!(turned_out.unwrap_err().kind(), ErrorKind::Overloaded);

        drop(running);
        let _running = flood.remove(0).now_or_never().unwrap().unwrap();
        drop(_running);
        let _running = one.now_or_never().unwrap().unwrap();
        assert!(flood.iter_mut().all(|wait| wait.now_or_never().is_none()));
    }
}
