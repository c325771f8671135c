//! A store in memory that misbehaves on a seed, for running the real coordination code in
//! simulated time. Use it under `#[tokio::test(start_paused = true)]`.

mod site;
mod socket;

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

pub use self::site::Site;
use self::socket::{SimDial, SimSocket};
use crate::backend::{Backend, Condition, Download, PAGE_KEYS, Page, Span, Written, clamp};
use crate::connections::{Line, Pool};
use crate::pacing::Upload;
use crate::store_clock::{SecondClock, StoreClock};
use crate::{Bucket, Env, Error, Listed, Moment, Object, Result, Usage, Verb, Watched};

/// How the simulated store behaves. Chances are between 0 and 1.
#[derive(Debug, Clone, Default)]
pub struct Profile {
    /// The median time of a request. Times are log-normal.
    pub median: Duration,
    /// The 99th percentile of the time of a request.
    pub p99: Duration,
    /// The part of that time which is distance. No request is quicker. Unless it is zero, the nodes that
    /// [connect](SimStore::connect) from now on pay for handshakes and slow start.
    pub round_trip: Duration,
    /// How far out of date listings are.
    pub listing_lag: Duration,
    /// Whether listings are in no order, like those of S3's directory buckets.
    pub lists_out_of_order: bool,
    /// The chance that a request is answered 503.
    pub throttled: f64,
    /// The chance that a write is applied, and then answered with an error or not at all.
    pub reply_lost: f64,
    /// The chance that a write is held back for a minute before it lands.
    pub held_back: f64,
    /// The chance that a conditional write to an empty key is refused, as a 409 can be.
    pub refused_for_nothing: f64,
    /// Whether the store is one of those that overwrite whatever the condition says.
    pub ignores_condition: bool,
    /// A write is turned away if another to its key was let in less than this long ago.
    pub key_busy_for: Duration,
    /// How much the store can do, if there is a limit. Requests beyond it wait in one queue.
    pub capacity: Option<Capacity>,
}

/// What keeps a store fully busy: so many empty requests, or so many bytes, or a mix of the two.
#[derive(Debug, Clone, Copy)]
pub struct Capacity {
    /// Requests a second.
    pub requests: f64,
    /// Bytes a second, in and out together.
    pub bytes: f64,
}

/// The size of one line of a listing, in S3's XML.
const LISTED_LINE_BYTES: usize = 250;

impl Profile {
    /// A healthy store some 25 ms away.
    pub fn near() -> Profile {
        let (median, p99) = (Duration::from_millis(25), Duration::from_millis(30));
        Profile { median, p99, ..Profile::default() }
    }

    /// A healthy store at the end of a bad line.
    pub fn rural() -> Profile {
        let (median, p99) = (Duration::from_millis(100), Duration::from_millis(500));
        Profile { median, p99, ..Profile::default() }
    }

    /// The same, with what connections cost.
    pub fn rural_tls() -> Profile {
        Profile { round_trip: Duration::from_millis(60), ..Profile::rural() }
    }

    /// A near store that takes one write a second to a key, as Cloudflare's R2 does.
    pub fn r2() -> Profile {
        Profile { key_busy_for: Duration::from_secs(1), ..Profile::near() }
    }

    /// A near store that does everything wrong that S3 is allowed to.
    pub fn hostile() -> Profile {
        Profile {
            listing_lag: Duration::from_secs(10),
            throttled: 0.05,
            reply_lost: 0.01,
            held_back: 0.001,
            refused_for_nothing: 0.001,
            ..Profile::near()
        }
    }
}

/// Something that the store has done, at the instant at which it counts.
#[derive(Debug, Clone, Copy, Hash)]
pub enum Event<'a> {
    /// It answered a GET, a listing or a write of this key or folder, and changed nothing.
    Looked(&'a str),
    /// It stored these bytes under this key.
    Wrote(&'a str, &'a Bytes),
    /// It deleted this key, which may have been empty.
    Deleted(&'a str),
}

struct Witness(Box<dyn FnMut(Event) + Send>);

impl fmt::Debug for Witness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Witness")
    }
}

/// Given a key and what was written to it, says what the store keeps, if anything.
type Harm = Box<dyn FnMut(&str, Bytes) -> Option<Bytes> + Send>;

struct BadDisk(Harm);

impl fmt::Debug for BadDisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BadDisk")
    }
}

/// The store that all simulated nodes share.
#[derive(Debug, Clone)]
pub struct SimStore {
    env: Env,
    clock: StoreClock,
    /// The true time, which the store's clock leaves when it leaps.
    truth: StoreClock,
    state: Arc<Mutex<State>>,
}

#[derive(Debug, Default)]
struct State {
    profile: Profile,
    objects: BTreeMap<String, Object>,
    lost: BTreeMap<String, Object>,
    /// Recent changes with what they replaced, from which an old listing is rebuilt.
    undo: VecDeque<(Moment, String, Option<Object>)>,
    /// Of any profile so far. Listings go back in time when an earlier profile is set again.
    longest_lag: Duration,
    /// Until when each key takes no write.
    busy_keys: BTreeMap<String, Moment>,
    usage: Usage,
    witness: Option<Witness>,
    bad_disk: Option<BadDisk>,
    /// When the store will have served all that is in its queue.
    busy_until: Option<Moment>,
    /// What each node takes the store's time to be.
    clocks: Vec<StoreClock>,
    date_error: chrono::TimeDelta,
}

impl SimStore {
    /// An empty store.
    pub fn new(seed: u64, profile: Profile) -> SimStore {
        let env = Env::simulated(seed);
        let start: DateTime<Utc> = "2030-01-01T00:00:00Z".parse().expect("a valid time");
        let state = Arc::new(Mutex::new(State { profile, ..State::default() }));
        let clock = || StoreClock::new(env.clone(), start);
        SimStore { clock: clock(), truth: clock(), env, state }
    }

    /// The simulation's clock, and randomness for the test itself.
    pub fn env(&self) -> &Env {
        &self.env
    }

    /// A bucket for one more node, which takes it to be 1970 until the store says otherwise, and the
    /// link through which it talks. The clock with which it compares the store's is right.
    pub fn connect(&self) -> (Bucket, Link) {
        let link = Link(Arc::default());
        let env = self.env.fork().pausable_by(link.0.lock().paused.clone());
        let clock = StoreClock::new(env, DateTime::UNIX_EPOCH);
        clock.compare_with(SecondClock::Simulated(self.truth.clone()));
        self.state.lock().clocks.push(clock.clone());
        let round_trip = self.state.lock().profile.round_trip;
        let dial = SimDial { env: self.env.clone(), link: link.clone(), round_trip };
        let pool = (!round_trip.is_zero()).then(|| Pool::new(clock.env().clone(), dial));
        let client = Client { store: self.clone(), link: link.clone(), clock: clock.clone(), pool };
        (Bucket::new(client, clock), link)
    }

    /// Changes how the store behaves from now on. `throttled: 1.0` is an outage.
    pub fn set_profile(&self, profile: Profile) {
        self.state.lock().profile = profile;
    }

    /// Lets `duration` go by at once, on the store's clock and for the nodes that measure it, so that
    /// everything in the store is really older. No timer fires sooner.
    pub fn pass(&self, duration: Duration) {
        let state = self.state.lock();
        state.clocks.iter().chain([&self.clock, &self.truth]).for_each(|it| it.skip(duration));
    }

    /// Puts the store's clock forward, though no time has gone by.
    pub fn leap(&self, by: Duration) {
        self.clock.observe(self.env.now(), self.clock.now() + by);
    }

    /// The same, and the nodes' wall clocks go with it, as if they took their time from the store.
    pub fn leap_everywhere(&self, by: Duration) {
        self.leap(by);
        self.truth.skip(by);
    }

    /// Puts the store's clock back.
    pub fn turn_back(&self, by: Duration) {
        self.clock.observe(self.env.now(), self.clock.now() - by);
    }

    /// Makes the Last-Modified of one object wrong by so many `days`, ahead or behind.
    pub fn misdate(&self, key: &str, days: i64) {
        let mut state = self.state.lock();
        let object = state.objects.get_mut(key).expect("the object exists");
        object.last_modified += chrono::TimeDelta::days(days);
    }

    /// The same for all that is written from now on. The time that the store states stays right.
    pub fn misdate_writes(&self, days: i64) {
        self.state.lock().date_error = chrono::TimeDelta::days(days);
    }

    /// Tells `witness`, which must not call the store, of all that the store does from now on.
    pub fn set_witness(&self, witness: impl FnMut(Event) + Send + 'static) {
        self.state.lock().witness = Some(Witness(Box::new(witness)));
    }

    /// Changes the bytes of an object behind everybody's back, or with none loses it. The witness
    /// is not told, and Last-Modified stays as it was, even if the object is lost and put back.
    pub fn damage(&self, key: &str, bytes: Option<Bytes>) {
        self.state.lock().damage(key, bytes);
    }

    /// From now on, damages each object as `harm` says, just after acknowledging it. `harm` must not
    /// call the store.
    pub fn damage_writes(&self, harm: impl FnMut(&str, Bytes) -> Option<Bytes> + Send + 'static) {
        self.state.lock().bad_disk = Some(BadDisk(Box::new(harm)));
    }

    /// The requests of all nodes so far.
    pub fn usage(&self) -> Usage {
        self.state.lock().usage
    }

    /// What is really stored under `prefix`, at no cost and with no lag.
    pub fn contents(&self, prefix: &str) -> BTreeMap<String, Bytes> {
        let state = self.state.lock();
        state.under(prefix).map(|(key, object)| (key.clone(), object.bytes.clone())).collect()
    }

    fn happens(&self, chance: impl Fn(&Profile) -> f64) -> bool {
        let chance = chance(&self.state.lock().profile);
        chance > 0.0 && self.env.random_fraction() < chance
    }

    /// Half the time of one request.
    fn one_way(&self) -> Duration {
        let Profile { median, p99, round_trip, .. } = self.state.lock().profile;
        if p99 <= median {
            return median / 2;
        }
        const P99_IN_SIGMAS: f64 = 2.326;
        let sigma = p99.div_duration_f64(median).ln() / P99_IN_SIGMAS;
        let normal = (0..12).map(|_| self.env.random_fraction()).sum::<f64>() - 6.0;
        median.mul_f64((sigma * normal).exp() / 2.0).max(round_trip / 2)
    }

    /// Waits until the store has served this request and those before it, wanted still or not.
    async fn queue(&self, verb: Verb, key: &str, body_bytes: usize) {
        let served = {
            let mut state = self.state.lock();
            let Some(capacity) = state.profile.capacity else { return };
            let bytes = match verb {
                Verb::List => state.under(key).take(PAGE_KEYS).count() * LISTED_LINE_BYTES,
                _ => body_bytes,
            };
            let work = capacity.requests.recip() + bytes as f64 / capacity.bytes;
            let begun = state.busy_until.map_or(self.env.now(), |it| it.max(self.env.now()));
            *state.busy_until.insert(begun + Duration::from_secs_f64(work))
        };
        self.env.sleep_until(served).await;
    }

    fn change(&self, state: &mut State, key: &str, object: Option<Object>) {
        state.tell(object.as_ref().map_or(Event::Deleted(key), |it| Event::Wrote(key, &it.bytes)));
        let replaced = match object {
            Some(object) => state.objects.insert(key.to_owned(), object),
            None => state.objects.remove(key),
        };
        state.undo.push_back((self.env.now(), key.to_owned(), replaced));
        state.longest_lag = state.longest_lag.max(state.profile.listing_lag);
        while state.undo.front().is_some_and(|(at, ..)| self.env.since(*at) > state.longest_lag) {
            state.undo.pop_front();
        }
    }

    fn write(&self, key: &str, bytes: Bytes, condition: Condition) -> Written {
        let refused_for_nothing = self.happens(|profile| profile.refused_for_nothing);
        let mut state = self.state.lock();
        if !state.profile.key_busy_for.is_zero() {
            let now = self.env.now();
            state.busy_keys.retain(|_, until| *until > now);
            if state.busy_keys.contains_key(key) {
                state.tell(Event::Looked(key));
                return Written::KeyBusy;
            }
            let until = now + state.profile.key_busy_for;
            state.busy_keys.insert(key.to_owned(), until);
        }
        let conditional = condition == Condition::IfAbsent && !state.profile.ignores_condition;
        if conditional && (refused_for_nothing || state.objects.contains_key(key)) {
            state.tell(Event::Looked(key));
            return Written::Refused;
        }
        state.usage.bytes_written += bytes.len() as u64;
        let size_bytes = bytes.len() as u64;
        let last_modified = self.clock.now() + state.date_error;
        let object = Object { bytes: bytes.clone(), size_bytes, last_modified };
        self.change(&mut state, key, Some(object));
        if let Some(kept) = state.bad_disk.as_mut().map(|BadDisk(harm)| harm(key, bytes)) {
            state.damage(key, kept);
        }
        Written::Yes
    }

    fn read(&self, key: &str, range: Option<Range<u64>>) -> Option<Object> {
        let mut state = self.state.lock();
        state.tell(Event::Looked(key));
        let object = state.objects.get(key)?.clone();
        let range = clamp(range, object.size_bytes);
        state.usage.bytes_read += range.end - range.start;
        let bytes = object.bytes.slice(range.start as usize..range.end as usize);
        Some(Object { bytes, ..object })
    }

    fn stale_listing(&self, span: &Span) -> Page {
        let prefix = &span.prefix();
        let mut state = self.state.lock();
        state.tell(Event::Looked(prefix));
        let mut seen: BTreeMap<_, _> = state.under(prefix).map(|(k, o)| (k, Some(o))).collect();
        for (at, key, replaced) in state.undo.iter().rev() {
            if key.starts_with(prefix) && self.env.since(*at) < state.profile.listing_lag {
                seen.insert(key, replaced.as_ref());
            }
        }
        let line = |key: &String, &Object { size_bytes, last_modified, .. }: &Object| Listed {
            key: key.clone(),
            size_bytes,
            last_modified,
        };
        let lines = seen.into_iter().filter(|(key, _)| span.has(key));
        let mut lines = Vec::from_iter(lines.filter_map(|(key, it)| Some(line(key, it?))));
        let rank = |key: &str| {
            let hash = state.profile.lists_out_of_order.then(|| crc32fast::hash(key.as_bytes()));
            (hash, key.to_owned())
        };
        if let Some(last) = span.token.as_deref().map(rank) {
            lines.retain(|line| rank(&line.key) > last);
        }
        if state.profile.lists_out_of_order {
            lines.sort_by_cached_key(|line| rank(&line.key));
        }
        lines.truncate(PAGE_KEYS);
        Page { next_token: lines.get(PAGE_KEYS - 1).map(|last| last.key.clone()), lines }
    }
}

impl State {
    fn tell(&mut self, event: Event) {
        if let Some(Witness(witness)) = &mut self.witness {
            witness(event);
        }
    }

    fn damage(&mut self, key: &str, bytes: Option<Bytes>) {
        let Some(object) = self.objects.remove(key).or_else(|| self.lost.remove(key)) else {
            return;
        };
        match bytes {
            Some(bytes) => {
                let object = Object { size_bytes: bytes.len() as u64, bytes, ..object };
                self.objects.insert(key.to_owned(), object)
            }
            None => self.lost.insert(key.to_owned(), object),
        };
    }

    fn under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a String, &'a Object)> {
        self.objects.range(prefix.to_owned()..).take_while(move |(key, _)| key.starts_with(prefix))
    }
}

/// One node's connection to the store.
#[derive(Clone)]
pub struct Link(Arc<Mutex<LinkState>>);

type Trigger = Box<dyn FnMut(Verb, &str) -> bool + Send>;
type ReadHarm = Box<dyn FnMut(&str, &mut Option<Object>) + Send>;
type ListingHarm = Box<dyn FnMut(&mut Listed) + Send>;

#[derive(Default)]
struct LinkState {
    site: Option<Site>,
    connections_opened: u64,
    cut: bool,
    stalled: Arc<Watched<bool>>,
    stall_trigger: Option<Trigger>,
    paused: Arc<Watched<bool>>,
    pause_trigger: Option<Trigger>,
    held_back: Option<Trigger>,
    refused: Option<Trigger>,
    throttled: Option<Trigger>,
    diverted_to: Option<SimStore>,
    reply_to_lose: Option<String>,
    read_harm: Option<ReadHarm>,
    listing_harm: Option<ListingHarm>,
    healed: CancellationToken,
}

impl fmt::Debug for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Link")
    }
}

impl Link {
    /// Has this node's reads and writes pass through the link of `site` from now on.
    pub fn join(&self, site: &Site) {
        self.0.lock().site = Some(site.clone());
    }

    fn site(&self) -> Option<Site> {
        self.0.lock().site.clone()
    }

    /// How many connections this node has opened, if they [cost anything](Profile::round_trip).
    pub fn connections_opened(&self) -> u64 {
        self.0.lock().connections_opened
    }

    /// Fails every request from now on. Those already on their way may still land.
    pub fn cut(&self) {
        self.0.lock().cut = true;
    }

    /// Holds every request back from the store until [`Link::heal`]. To everyone else the node is
    /// then paused; what it was about to send lands afterwards, even if it has stopped waiting.
    pub fn stall(&self) {
        self.0.lock().stalled.change(|stalled| *stalled = true);
    }

    /// Stalls the link just before the first request for which `trigger` is true.
    pub fn stall_before(&self, trigger: impl FnMut(Verb, &str) -> bool + Send + 'static) {
        self.0.lock().stall_trigger = Some(Box::new(trigger));
    }

    /// Stops the whole node until [`Link::resume`], and if that never comes, kills it: no timer of
    /// its own fires, no reply reaches it, and it sends nothing. What it has sent still lands.
    pub fn pause(&self) {
        self.0.lock().paused.change(|paused| *paused = true);
    }

    /// Pauses the node just before it sends the first request for which `trigger` is true.
    pub fn pause_before(&self, trigger: impl FnMut(Verb, &str) -> bool + Send + 'static) {
        self.0.lock().pause_trigger = Some(Box::new(trigger));
    }

    /// Waits until the node is paused.
    pub async fn paused(&self) {
        let paused = self.0.lock().paused.clone();
        paused.until(|&paused| paused.then_some(())).await;
    }

    /// Ends a pause, or calls one off.
    pub fn resume(&self) {
        let mut state = self.0.lock();
        state.pause_trigger = None;
        state.paused.change(|paused| *paused = false);
    }

    /// Holds back the requests for which `matches` is true until [`Link::heal`], and no others.
    pub fn hold_back(&self, matches: impl FnMut(Verb, &str) -> bool + Send + 'static) {
        self.0.lock().held_back = Some(Box::new(matches));
    }

    /// Fails the requests for which `matches` is true until [`Link::heal`], and no others.
    pub fn refuse(&self, matches: impl FnMut(Verb, &str) -> bool + Send + 'static) {
        self.0.lock().refused = Some(Box::new(matches));
    }

    /// Answers "slow down" to the requests for which `matches` is true until [`Link::heal`].
    pub fn throttle(&self, matches: impl FnMut(Verb, &str) -> bool + Send + 'static) {
        self.0.lock().throttled = Some(Box::new(matches));
    }

    /// Sends every request to `another` store from now on, as a wrong endpoint would. An empty one
    /// says "no such key" to everything, like a store whose disk is not mounted.
    pub fn divert(&self, another: SimStore) {
        self.0.lock().diverted_to = Some(another);
    }

    /// Answers the next write of `key` with an error, though it lands.
    pub fn lose_reply_to(&self, key: &str) {
        self.0.lock().reply_to_lose = Some(key.to_owned());
    }

    /// Has `harm` change the answer to each read of a key on its way here, until [`Link::heal`].
    pub fn garble_reads(&self, harm: impl FnMut(&str, &mut Option<Object>) + Send + 'static) {
        self.0.lock().read_harm = Some(Box::new(harm));
    }

    /// The same for each line of a listing.
    pub fn garble_listings(&self, harm: impl FnMut(&mut Listed) + Send + 'static) {
        self.0.lock().listing_harm = Some(Box::new(harm));
    }

    /// Waits until the link is stalled.
    pub async fn stalled(&self) {
        let stalled = self.0.lock().stalled.clone();
        stalled.until(|&stalled| stalled.then_some(())).await;
    }

    /// Ends a cut or a stall, and lets go of what was held back.
    pub fn heal(&self) {
        let mut state = self.0.lock();
        (state.cut, state.stall_trigger, state.held_back) = (false, None, None);
        (state.refused, state.throttled) = (None, None);
        (state.read_harm, state.listing_harm) = (None, None);
        state.stalled.change(|stalled| *stalled = false);
        std::mem::take(&mut state.healed).cancel();
    }

    fn admit(&self, verb: Verb, key: &str) -> Passage {
        let mut state = self.0.lock();
        if state.stall_trigger.take_if(|trigger| trigger(verb, key)).is_some() {
            state.stalled.change(|stalled| *stalled = true);
        }
        if state.pause_trigger.take_if(|trigger| trigger(verb, key)).is_some() {
            state.paused.change(|paused| *paused = true);
        }
        let is_held = state.held_back.as_mut().is_some_and(|matches| matches(verb, key));
        if state.cut || state.refused.as_mut().is_some_and(|matches| matches(verb, key)) {
            Passage::Cut
        } else if state.throttled.as_mut().is_some_and(|matches| matches(verb, key)) {
            Passage::Throttled
        } else if is_held || state.stalled.read(|&stalled| stalled) {
            Passage::HeldUntil(state.healed.clone())
        } else {
            Passage::Clear
        }
    }
}

enum Passage {
    Clear,
    Cut,
    Throttled,
    HeldUntil(CancellationToken),
}

#[derive(Debug, Clone)]
struct Client {
    store: SimStore,
    link: Link,
    clock: StoreClock,
    pool: Option<Arc<Pool>>,
}

impl Client {
    /// Carries a request to the store, where `apply` runs, and its answer back.
    async fn exchange<T: Send + 'static>(
        &self,
        verb: Verb,
        key: &str,
        body_bytes: usize,
        apply: impl FnOnce(&SimStore) -> T + Send + 'static,
    ) -> Result<T> {
        let Client { store, link, clock, .. } = self.clone();
        let passage = link.admit(verb, key);
        let store = link.0.lock().diverted_to.clone().unwrap_or(store);
        self.clock.env().until_running().await;
        let is_write = matches!(verb, Verb::Put | Verb::Delete);
        let key = key.to_owned();
        let journey = async move {
            let (sent, one_way) = (store.env.now(), store.one_way());
            store.env.sleep(one_way).await;
            match passage {
                Passage::Clear => {}
                Passage::Cut => return Err(Error::Unavailable("the link is cut".into())),
                Passage::Throttled => return Err(Error::Unavailable("503 SlowDown".into())),
                Passage::HeldUntil(healed) => healed.cancelled().await,
            }
            store.state.lock().usage.count(verb, 1);
            if store.happens(|profile| profile.throttled) {
                store.env.sleep(one_way).await;
                return Err(Error::Unavailable("503 SlowDown".into()));
            }
            if is_write && store.happens(|profile| profile.held_back) {
                store.env.sleep(Duration::from_secs(60)).await;
            }
            store.queue(verb, &key, body_bytes).await;
            let answer = apply(&store);
            clock.observe(sent, store.clock.now());
            store.env.sleep(one_way).await;
            if is_write && link.0.lock().reply_to_lose.take_if(|it| *it == key).is_some() {
                return Err(Error::Unavailable("the reply was lost".into()));
            }
            if is_write && store.happens(|profile| profile.reply_lost) {
                if store.happens(|_| 0.5) {
                    store.env.sleep(Duration::from_secs(300)).await;
                }
                return Err(Error::Unavailable("the reply was lost".into()));
            }
            Ok(answer)
        };
        let answer = match is_write {
            false => journey.await,
            // A write that has left the node lands whether or not the node still waits for it.
            true => tokio::spawn(journey)
                .await
                .unwrap_or_else(|error| Err(Error::Unavailable(error.to_string()))),
        };
        self.clock.env().until_running().await;
        answer
    }
}

#[async_trait]
impl Backend for Client {
    fn address(&self) -> String {
        "a simulated store".to_owned()
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        mut line: Option<Line>,
    ) -> Result<Option<Download>> {
        line.as_mut().map(Line::socket::<SimSocket>);
        let (env, site) = (self.store.env.clone(), self.link.site());
        if let Some(site) = &site {
            env.sleep_until(site.up.enqueue_headers(&env)).await;
        }
        let owned = key.to_owned();
        let size = self.store.state.lock().objects.get(key).map_or(0, |object| object.size_bytes);
        let wanted = clamp(range.clone(), size);
        let read = move |store: &SimStore| store.read(&owned, range);
        let object = self.exchange(Verb::Get, key, (wanted.end - wanted.start) as usize, read);
        let mut object = object.await?;
        if let Some(harm) = &mut self.link.0.lock().read_harm {
            harm(key, &mut object);
        }
        let headers_passed = site.as_ref().map(|site| site.down.enqueue_headers(&env));
        let download = object.map(|Object { bytes, size_bytes, last_modified }| {
            let (length, mut body) = (bytes.len(), socket::flights(&env, line.as_mut(), bytes));
            if let Some(Site { down, .. }) = &site {
                body = down.carry(&env, body);
            }
            Download {
                size_bytes,
                last_modified,
                body: socket::finishing(line.take(), length, body),
            }
        });
        socket::using(line, OptionFuture::from(headers_passed.map(|it| env.sleep_until(it)))).await;
        Ok(download)
    }

    async fn put(
        &self,
        key: &str,
        upload: Upload,
        condition: Condition,
        line: Option<Line>,
    ) -> Result<Written> {
        let (owned, bytes) = (key.to_owned(), upload.bytes.clone());
        let body = upload.slices().map_or(stream::iter([bytes.clone()]).boxed(), StreamExt::boxed);
        match self.link.site() {
            Some(Site { up, .. }) => {
                up.enqueue_headers(&self.store.env);
                up.carry(&self.store.env, body).map(drop).collect().await
            }
            None => body.map(drop).collect().await,
        }
        let write = self.exchange(Verb::Put, key, bytes.len(), move |store| {
            store.write(&owned, bytes, condition)
        });
        socket::using(line, write).await
    }

    async fn list(&self, span: &Span, line: Option<Line>) -> Result<Page> {
        let owned = span.clone();
        let list = move |store: &SimStore| store.stale_listing(&owned);
        let mut page =
            socket::using(line, self.exchange(Verb::List, &span.folder, 0, list)).await?;
        if let Some(harm) = &mut self.link.0.lock().listing_harm {
            page.lines.iter_mut().for_each(harm);
        }
        Ok(page)
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let owned = keys.to_vec();
        self.exchange(Verb::Delete, keys.first().map_or("", String::as_str), 0, move |store| {
            let mut state = store.state.lock();
            owned.iter().for_each(|key| store.change(&mut state, key, None));
        })
        .await
    }

    fn connections(&self) -> Option<&Arc<Pool>> {
        self.pool.as_ref()
    }
}
