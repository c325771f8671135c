//! Who may run now.
//!
//! There are three admission classes. Every statement starts in the first, which only bounds how many are under way,
//! and which none may stay in for long. The places of the second are [grants](super::memory) of memory.
//! Queries for the swarm have the third, which keeps one node from filling the board. Beside those are a
//! few places in the [fast path](super::fast_path), and for queries that last only because they wait: for the store, a core or a slow client.
//!
//! Within an admission class users take turns, and the one who holds the fewest places goes first. A user who is
//! alone may have them all, and gives grants back when they are [owed](Admission::places_owed) to another.
//! Each queue is bounded in length and in time; past either, the answer is "overloaded", and it goes to
//! whoever has the most waiting.
//!
//! A waiter is [stuck](Line::is_stuck) if it cannot start until some long work ends. It then holds up nobody
//! behind it. If it must run alone, it is refused early for a client that can ask another node. No other waiter is,
//! since a resend goes to the back, and would never get past the clients that stay.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Env, Moment};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Account;
use crate::error::{Error, ErrorKind, Result};

/// Light statements spend most of their time waiting for the store, so there are many places.
const LIGHT_PLACES: usize = 32;
const LIGHT_QUEUE: usize = 512;
const HEAVY_QUEUE: usize = 64;
const SWARM_PLACES: usize = 8;
pub(super) const FAST_PATH_PLACES: usize = 4;
/// Such a query holds memory that it has not declared, and that no grant then stands for.
const SLOW_READER_PLACES: usize = 2;
/// For [light](super::Share::is_light) questions that have outlasted their time. A dashboard has five.
pub(super) const DELAYED_PLACES: usize = 16;

/// Running work may take free places ahead of those who queue, until one of them has waited this long.
const OVERTAKEN_FOR: Duration = Duration::from_secs(3);

/// The longest wait for a place.
pub const MAX_WAIT: Duration = Duration::from_secs(60);
/// The same for work that must run alone, behind work that has held its places for [`VERY_LONG_HELD`], if its
/// client can ask another node. It is long enough for the places that it is owed to be given back.
const MAX_WAIT_IF_STUCK: Duration = Duration::from_secs(5);
const VERY_LONG_HELD: Duration = Duration::from_secs(30);

/// Work that has held its places for this long is not expected to end soon.
const LONG_HELD: Duration = Duration::from_secs(15);
const LOOK_FOR_STUCK_EVERY: Duration = Duration::from_secs(1);

/// How much memory a piece of work is sure of when it starts.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum Class {
    /// None. It starts at once, and takes what is free as it needs it.
    Light,
    /// Enough for most work, which it may have to wait for. It too may take more.
    Heavy,
    /// All that there is.
    Alone,
}

/// Whose work it is, as far as taking turns goes. The default is the node itself.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct User(Arc<str>);

impl User {
    /// Requests with the same name share their turns.
    pub fn named(name: impl ToString) -> User {
        User(name.to_string().into())
    }

    pub(super) fn is_client(&self) -> bool {
        !self.0.is_empty()
    }
}

#[derive(Debug)]
pub struct Admission {
    light: Arc<AdmissionClass>,
    memory: Arc<AdmissionClass>,
    fast_path: Arc<AdmissionClass>,
    slow_readers: Arc<AdmissionClass>,
    delayed: Arc<AdmissionClass>,
}

#[derive(Debug)]
struct AdmissionClass {
    env: Env,
    places: usize,
    queue_length: usize,
    /// Which of one user's waiters goes first.
    order: Order,
    line: Mutex<Line>,
}

#[derive(Debug, Clone, Copy)]
enum Order {
    OldestFirst,
    NewestFirst,
}

#[derive(Debug, Default)]
struct Line {
    /// Those who hold or await a place.
    users: BTreeMap<User, Standing>,
    /// Rises with every arrival and every turn.
    tick: u64,
    /// Since when the owner of each ticket has held places, and how many it has.
    holders: BTreeMap<u64, (Moment, usize)>,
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
    since: Moment,
    ticket: u64,
    places: usize,
    /// Whether it is being tried in the fast path meanwhile.
    is_running: bool,
    /// Dropped unsent if the waiter is turned out of the queue.
    call: oneshot::Sender<()>,
}

/// A place in the queue, and then among the running. Either is given up when it is dropped.
#[derive(Debug)]
pub struct Place {
    admission_class: Arc<AdmissionClass>,
    user: User,
    since: Moment,
    ticket: u64,
    places: usize,
    called: oneshot::Receiver<()>,
    was_called: bool,
    /// Whether its client can ask another node.
    has_a_choice: bool,
}

impl Admission {
    pub(super) fn new(env: Env, memory_places: usize) -> Admission {
        let admission_class = |places, queue_length, order| {
            Arc::new(AdmissionClass {
                env: env.clone(),
                places,
                queue_length,
                order,
                line: Mutex::default(),
            })
        };
        Admission {
            light: admission_class(LIGHT_PLACES, LIGHT_QUEUE, Order::OldestFirst),
            memory: admission_class(memory_places, HEAVY_QUEUE, Order::OldestFirst),
            // All who wait for it are in the light admission class too, which bounds them.
            fast_path: admission_class(FAST_PATH_PLACES, usize::MAX, Order::NewestFirst),
            slow_readers: admission_class(SLOW_READER_PLACES, 0, Order::OldestFirst),
            delayed: admission_class(DELAYED_PLACES, 0, Order::OldestFirst),
        }
    }

    /// Waits for leave to start without a grant of memory.
    pub(super) async fn enter_light(&self, user: &User) -> Result<Place> {
        self.queue_light(user).wait().await
    }

    /// Joins the queue for that.
    pub(super) fn queue_light(&self, user: &User) -> Place {
        self.light.join(user, 1)
    }

    pub(super) async fn enter_fast_path(&self, user: &User) -> Result<Place> {
        self.fast_path.join(user, 1).wait().await
    }

    /// Leave to go on without a grant at the pace of a slow client, if it can be had now.
    pub(super) fn slow_reader_place(&self, user: &User) -> Option<Place> {
        self.slow_readers.free_place(user)
    }

    /// Leave for a light question to go on without a grant although it is late, if that can be had now.
    pub(super) fn delayed_place(&self, user: &User) -> Option<Place> {
        self.delayed.free_place(user)
    }

    /// Waits for a grant of so many `places` of memory.
    pub(super) async fn grant(&self, places: usize, user: &User) -> Result<Place> {
        self.memory.join(user, places).wait().await
    }

    /// The same for a query that has sent no rows, and whose wait is counted from an earlier moment.
    pub(super) async fn grant_since(
        &self,
        since: Moment,
        places: usize,
        account: &Account,
    ) -> Result<Place> {
        let mut place = self.memory.join(account.user(), places);
        (place.since, place.has_a_choice) = (since, account.can_go_elsewhere());
        place.wait().await
    }

    pub(super) fn is_grant_awaited(&self) -> bool {
        self.memory.line.lock().queued() > 0
    }

    /// How many more places the next grant needs, if a client who holds none has long waited for one.
    pub(super) fn places_owed(&self) -> Option<usize> {
        let (admission_class, line) = (&self.memory, self.memory.line.lock());
        let is_kept_out = |(user, standing): (&User, &Standing)| {
            let has_waited = |it: &Waiter| admission_class.env.since(it.since) > OVERTAKEN_FOR;
            user.is_client()
                && standing.held == 0
                && standing.waiting.front().is_some_and(has_waited)
        };
        line.users.iter().any(is_kept_out).then_some(())?;
        let waiting = line.users.values().filter(|standing| !standing.waiting.is_empty());
        let next = waiting.min_by_key(|standing| standing.turn())?.waiting.front()?;
        Some((next.places + line.held()).saturating_sub(admission_class.places))
    }

    /// A grant of nothing, which can be [widened](Place::try_widen).
    pub(super) fn empty_grant(&self, user: &User) -> Place {
        let (admission_class, user, called) =
            (Arc::clone(&self.memory), user.clone(), oneshot::channel().1);
        let ticket = self.memory.line.lock().next_tick();
        Place {
            since: admission_class.env.now(),
            admission_class,
            user,
            ticket,
            places: 0,
            called,
            was_called: true,
            has_a_choice: false,
        }
    }

    pub fn queued(&self) -> usize {
        self.light.idle_waiters() + self.memory.idle_waiters()
    }
}

/// The admission class of queries for the swarm. It is in the node, since a job outlives any worker.
#[derive(Debug)]
pub struct SwarmAdmissionClass(Arc<AdmissionClass>);

impl SwarmAdmissionClass {
    pub fn new(env: Env) -> SwarmAdmissionClass {
        let (places, queue_length, order) = (SWARM_PLACES, HEAVY_QUEUE, Order::OldestFirst);
        SwarmAdmissionClass(Arc::new(AdmissionClass {
            env,
            places,
            queue_length,
            order,
            line: Mutex::default(),
        }))
    }

    /// Waits for leave to hand a query to the swarm, which lasts until the result is dropped.
    pub async fn enter(&self, account: &Account) -> Result<Place> {
        super::queueing(account, self.0.join(account.user(), 1).wait()).await
    }

    pub fn queued(&self) -> usize {
        self.0.idle_waiters()
    }
}

impl Place {
    pub(super) async fn wait(mut self) -> Result<Place> {
        self.until_called().await.map(|()| self)
    }

    /// It can be cancelled and awaited again, unless it has failed.
    pub(super) async fn until_called(&mut self) -> Result<()> {
        if self.was_called {
            return Ok(());
        }
        let env = self.admission_class.env.clone();
        let why = loop {
            let left = MAX_WAIT.saturating_sub(env.since(self.since));
            match env.timeout(left.min(LOOK_FOR_STUCK_EVERY), &mut self.called).await {
                Some(Ok(())) => {
                    self.was_called = true;
                    return Ok(());
                }
                Some(Err(_)) => break "its queue of queries is full",
                None if left <= LOOK_FOR_STUCK_EVERY => break "the query's turn did not come",
                None if self.has_long_been_stuck() && self.has_a_choice => {
                    break "long statements have what the query needs; ask another node";
                }
                None => {}
            }
        };
        Err(Error::new(ErrorKind::Overloaded, format!("the node is busy: {why}")))
    }

    /// Also calls those who can go first, since time alone can make a waiter stuck.
    fn has_long_been_stuck(&self) -> bool {
        let (class, mut line) = (&*self.admission_class, self.admission_class.line.lock());
        line.call_those_who_fit(class);
        let mut waiting = line.users.get(&self.user).into_iter().flat_map(|it| &it.waiting);
        waiting.find(|waiter| waiter.ticket == self.ticket).is_some_and(|waiter| {
            waiter.places == class.places
                && class.env.since(waiter.since) >= MAX_WAIT_IF_STUCK
                && line.needs_what_is_held_for(VERY_LONG_HELD, waiter, class)
        })
    }

    /// Says whether its owner is running elsewhere while this waits, and so is not to be counted as queued.
    pub(super) fn note_running(&self, is_running: bool) {
        let mut line = self.admission_class.line.lock();
        let mut waiting = line.users.get_mut(&self.user).into_iter().flat_map(|it| &mut it.waiting);
        if let Some(waiter) = waiting.find(|waiter| waiter.ticket == self.ticket) {
            waiter.is_running = is_running;
        }
    }

    pub(super) fn places(&self) -> usize {
        self.places
    }

    /// Makes this so many `places`, if they are free now and `spare` more are too.
    ///
    /// Work that holds some already may always do so, since only by ending does it free them.
    pub(super) fn try_widen(&mut self, places: usize, spare: usize) -> bool {
        let Some(more) = places.checked_sub(self.places).filter(|more| *more > 0) else {
            return true;
        };
        let (class, mut line) = (&*self.admission_class, self.admission_class.line.lock());
        let keeps_it_out = |waiter: &Waiter| {
            class.env.since(waiter.since) > OVERTAKEN_FOR && !line.is_stuck(waiter, class)
        };
        if more.saturating_add(line.held() + spare) > class.places
            || self.places == 0 && line.users.values().flat_map(|it| &it.waiting).any(keeps_it_out)
        {
            return false;
        }
        line.standing(&self.user).held += more;
        line.holders.entry(self.ticket).or_insert((class.env.now(), 0)).1 = places;
        self.places = places;
        true
    }
}

impl AdmissionClass {
    fn free_place(self: &Arc<Self>, user: &User) -> Option<Place> {
        let mut place = self.join(user, 1);
        place.was_called = place.called.try_recv().is_ok();
        place.was_called.then_some(place)
    }

    fn idle_waiters(&self) -> usize {
        let line = self.line.lock();
        line.users.values().flat_map(|it| &it.waiting).filter(|it| !it.is_running).count()
    }

    fn join(self: &Arc<Self>, user: &User, places: usize) -> Place {
        let (call, called) = oneshot::channel();
        let mut line = self.line.lock();
        let ticket = line.next_tick();
        line.standing(user).waiting.push_back(Waiter {
            since: self.env.now(),
            ticket,
            places,
            is_running: false,
            call,
        });
        line.call_those_who_fit(self);
        if line.queued() > self.queue_length {
            let queues = line.users.values_mut().map(|standing| &mut standing.waiting);
            let longest =
                queues.max_by_key(|queue| (queue.len(), queue.back().map(|it| it.ticket)));
            longest.expect("somebody is waiting").pop_back();
        }
        Place {
            admission_class: Arc::clone(self),
            user: user.clone(),
            since: self.env.now(),
            ticket,
            places,
            called,
            was_called: false,
            has_a_choice: false,
        }
    }
}

impl Standing {
    /// The least goes first.
    fn turn(&self) -> (usize, u64) {
        (self.held, self.last_turn)
    }
}

impl Line {
    fn next_tick(&mut self) -> u64 {
        self.tick += 1;
        self.tick
    }

    fn standing(&mut self, user: &User) -> &mut Standing {
        let newcomer = Standing { held: 0, last_turn: self.tick, waiting: VecDeque::new() };
        self.users.entry(user.clone()).or_insert(newcomer)
    }

    fn held(&self) -> usize {
        self.users.values().map(|standing| standing.held).sum()
    }

    fn queued(&self) -> usize {
        self.users.values().map(|standing| standing.waiting.len()).sum()
    }

    /// Whether `waiter` needs places that have long been held. Only those count that were held when it came, or
    /// the work that overtakes it could keep it out for ever.
    fn is_stuck(&self, waiter: &Waiter, class: &AdmissionClass) -> bool {
        self.needs_what_is_held_for(LONG_HELD, waiter, class)
    }

    fn needs_what_is_held_for(
        &self,
        time: Duration,
        waiter: &Waiter,
        class: &AdmissionClass,
    ) -> bool {
        let is_long = |since: Moment| since <= waiter.since && class.env.since(since) >= time;
        let long_held = self.holders.values().filter(|(since, _)| is_long(*since));
        waiter.places + long_held.map(|(_, places)| places).sum::<usize>() > class.places
    }

    /// Whose turn it is, and where in their queue. Those who are stuck are passed over, but a user who holds
    /// nothing is owed places by those who hold some, and is not passed by them.
    fn next_in_turn(&self, class: &AdmissionClass) -> Option<(User, usize)> {
        let mut users = Vec::from_iter(self.users.iter().filter(|(_, it)| !it.waiting.is_empty()));
        users.sort_by_key(|(_, standing)| standing.turn());
        let is_owed = users.first()?.1.held == 0;
        let mut users = users.into_iter().take_while(|(_, it)| !is_owed || it.held == 0);
        users.find_map(|(user, standing)| {
            let can_start = |waiter: &Waiter| !self.is_stuck(waiter, class);
            let index = match class.order {
                Order::OldestFirst => standing.waiting.iter().position(can_start),
                Order::NewestFirst => standing.waiting.iter().rposition(can_start),
            };
            Some((user.clone(), index?))
        })
    }

    /// Stops at the first who does not fit, or work that must run alone would never start.
    fn call_those_who_fit(&mut self, class: &AdmissionClass) {
        while self.held() < class.places
            && let Some((user, index)) = self.next_in_turn(class)
            && self.users[&user].waiting[index].places + self.held() <= class.places
        {
            let (tick, next) = (self.next_tick(), self.standing(&user));
            let waiter = next.waiting.remove(index).expect("it has just been found");
            (next.held, next.last_turn) = (next.held + waiter.places, tick);
            self.holders.insert(waiter.ticket, (class.env.now(), waiter.places));
            waiter.call.send(()).expect("a place leaves the queue before it is dropped");
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut line = self.admission_class.line.lock();
        let Some(standing) = line.users.get_mut(&self.user) else { return };
        if self.was_called || self.called.try_recv().is_ok() {
            standing.held -= self.places;
        } else {
            standing.waiting.retain(|waiter| waiter.ticket != self.ticket);
        }
        if standing.held == 0 && standing.waiting.is_empty() {
            line.users.remove(&self.user);
        }
        line.holders.remove(&self.ticket);
        line.call_those_who_fit(&self.admission_class);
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
        let _running = admission.grant(1, &anyone).await.unwrap();
        let mut waiting: Vec<_> =
            (0..HEAVY_QUEUE).map(|_| admission.grant(1, &anyone).boxed()).collect();
        assert!(waiting.iter_mut().all(|wait| wait.now_or_never().is_none()));
        assert_eq!(admission.queued(), HEAVY_QUEUE);

        let one_more = admission.grant(1, &anyone).now_or_never().unwrap();
        assert_eq!(one_more.unwrap_err().kind(), ErrorKind::Overloaded);
        assert!(admission.enter_light(&anyone).now_or_never().unwrap().is_ok());

        for timed_out in join_all(waiting).await {
            assert_eq!(timed_out.unwrap_err().kind(), ErrorKind::Overloaded);
        }
        assert_eq!(admission.queued(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_must_run_alone_is_not_overtaken() {
        let (admission, anyone) = (Admission::new(Env::simulated(1), 3), User::default());
        let running = admission.grant(1, &anyone).await.unwrap();
        let mut alone = admission.grant(3, &anyone).boxed();
        assert!((&mut alone).now_or_never().is_none());
        assert!(admission.grant(1, &anyone).now_or_never().is_none());
        drop(running);
        assert!(alone.await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn running_work_takes_free_places_at_once_but_cannot_keep_a_waiter_out() {
        let (env, anyone) = (Env::simulated(1), User::default());
        let admission = Admission::new(env.clone(), 4);
        let [mut first, mut second, mut third] = [(); 3].map(|()| admission.empty_grant(&anyone));
        assert!(first.try_widen(1, 3) && !first.try_widen(2, 3));
        let mut alone = admission.grant(4, &anyone).boxed();
        assert!((&mut alone).now_or_never().is_none());
        assert!(second.try_widen(1, 0) && !second.try_widen(4, 0));

        env.sleep(OVERTAKEN_FOR * 2).await;
        assert!(!third.try_widen(1, 0) && second.try_widen(3, 0));
        drop((first, second));
        assert!(alone.await.is_ok());
    }

    /// The first grant stands for a `DELETE` that takes minutes.
    #[tokio::test(start_paused = true)]
    async fn work_that_waits_to_run_alone_behind_long_work_holds_up_nobody() {
        let (env, anyone) = (Env::simulated(1), User::default());
        let admission = Admission::new(env.clone(), 4);
        let long = admission.grant(1, &anyone).await.unwrap();
        let began = env.now();
        let alone = async { admission.grant(4, &anyone).await.map(|_| env.since(began)) };
        let others = async {
            let overtaker = admission.grant(1, &anyone).await.unwrap();
            assert!(env.since(began) <= LONG_HELD, "it waited {:?}", env.since(began));
            assert!(admission.empty_grant(&anyone).try_widen(1, 0));
            // Those who have overtaken it do not make it stuck, so nobody else gets past.
            drop(long);
            assert!(env.timeout(LONG_HELD * 2, admission.grant(1, &anyone)).await.is_none());
            drop(overtaker);
        };
        let (alone, ()) = tokio::join!(biased; alone, others);
        assert!(alone.unwrap() <= LONG_HELD * 3);
    }

    /// Or the places that it had been made to give back would go straight to it again.
    #[tokio::test(start_paused = true)]
    async fn a_user_who_has_places_does_not_overtake_one_who_is_owed_them() {
        let (env, greedy, modest) = (Env::simulated(1), User::named("g"), User::named("m"));
        let admission = Admission::new(env.clone(), 4);
        let _long = admission.grant(1, &greedy).await.unwrap();
        env.sleep(LONG_HELD * 2).await;
        let mut alone = admission.grant(4, &modest).boxed();
        assert!((&mut alone).now_or_never().is_none());
        assert!(env.timeout(LONG_HELD, admission.grant(1, &greedy)).await.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_can_ask_another_node_is_refused_in_time_for_that() {
        let (env, anyone, account) = (Env::simulated(1), User::default(), Account::default());
        account.note_can_go_elsewhere(true);
        let admission = Admission::new(env.clone(), 4);
        let seconds_until_refused = async || {
            let began = env.now();
            let refusal = admission.grant_since(began, 4, &account).await.unwrap_err();
            assert_eq!(refusal.kind(), ErrorKind::Overloaded);
            env.since(began).as_secs()
        };
        let long = admission.grant(1, &anyone).await.unwrap();
        assert_eq!([seconds_until_refused().await, seconds_until_refused().await], [30, 5]);
        drop(long);
    }

    /// The others cannot ask another node, and keep the line long.
    #[tokio::test(start_paused = true)]
    async fn such_a_client_keeps_its_place_in_a_line_that_moves() {
        for (seconds_each, ahead) in [(10, 5), (50, 1)] {
            let (env, anyone, account) = (Env::simulated(1), User::default(), Account::default());
            account.note_can_go_elsewhere(true);
            let admission = Admission::new(env.clone(), 4);
            let other = async |_| {
                let _place = admission.grant(4, &anyone).await;
                env.sleep(Duration::from_secs(seconds_each)).await;
            };
            let ours = admission.grant_since(env.now(), 1, &account);
            assert!(tokio::join!(biased; join_all((0..ahead).map(other)), ours).1.is_ok());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_who_fills_the_queue_keeps_nobody_out_and_goes_after_them() {
        let admission = Admission::new(Env::simulated(1), 1);
        let (greedy, modest) = (User::named("greedy"), User::named("modest"));
        let running = admission.grant(1, &greedy).await.unwrap();
        let mut flood: Vec<_> =
            (0..HEAVY_QUEUE).map(|_| admission.grant(1, &greedy).boxed()).collect();
        assert!(flood.iter_mut().all(|wait| wait.now_or_never().is_none()));

        let mut one = admission.grant(1, &modest).boxed();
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
