//! Requests to the store: retried, hedged, counted, and with unknown outcomes resolved.

use std::future::Future;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use object_store::ObjectStore;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::adapter::Adapter;
use crate::backend::{Backend, Condition, Directory, S3, Span, Written, clamp};
use crate::backpressure::Backpressure;
use crate::hedge::{self, ReadTimes, Timings};
use crate::identity::Identity;
use crate::listing::Listing;
use crate::measured::Pooled;
use crate::pacing::{Flow, Pacer};
use crate::prefetch::Prefetched;
use crate::probe::is_probe_key;
use crate::race::Evidence;
use crate::store_clock::{SecondClock, StoreClock, machine_time};
use crate::{Env, Error, Listed, Location, Moment, Object, Result, Task, Usage, Verb, checksum};

/// How often to start over when a refused write finds nothing in its way.
const ROUNDS: u32 = 5;
/// How often an object is read in search of two replies that agree.
const MOST_READS: usize = 12;
/// How long a write keeps its key busy, on a store that has such a limit, and a little more.
const KEY_BUSY_FOR: Duration = Duration::from_millis(1_100);
/// A claim of a slot that is busy and yet empty is kept up for about as long as any other request.
const BUSY_ROUNDS: u32 = 15;

/// S3 counts each key of a deletion against the 3,500 writes that it takes in a second.
const KEYS_PER_DELETION: usize = 250;

const TRIPLED_READS_AT_ONCE: usize = 3;
/// A larger burst of urgent reads waits for the link more than for the store, and copies would slow it.
const DOUBLED_READS_AT_ONCE: usize = 48;
const EARLY_HEDGES_AT_ONCE: usize = 64;
/// A little more than a rural link carries in one round trip.
const WHOLE_LINK_WINDOW_BYTES: u64 = 2 << 20;

/// How far [`Bucket::store_time`] may be behind.
const STORE_TIME_WITHIN: Duration = Duration::from_secs(5);

/// How the race for a slot ended.
#[derive(Debug, Clone, PartialEq, Eq)]
#[must_use = "a claim that was lost wrote nothing"]
pub enum Claim<T = Object> {
    /// The slot holds what we wrote.
    Won,
    /// The slot holds this instead.
    Lost(T),
}

/// A handle on the store, rooted at Apiary's prefix. Keys are `/`-separated and relative to it.
#[derive(Debug, Clone)]
pub struct Bucket {
    pub(crate) shared: Arc<Shared>,
    pub(crate) precedence: Precedence,
    pub(crate) traffic: Traffic,
    pub(crate) trust: Trust,
    /// Whether its reads are [of large hints](Bucket::for_large_hints).
    pub(crate) is_for_large_hints: bool,
}

/// How transfers share the site's link.
#[derive(Debug, Clone)]
pub(crate) enum Traffic {
    Ordinary,
    Unhurried,
    Urgent,
    /// Urgent, with [a round to spare](Bucket::soon).
    Soon,
    /// Urgent, and [for a later reader](Bucket::reading_ahead).
    Ahead,
    /// [Copied early](Bucket::pressing), and never held back.
    Pressing,
    Bulk {
        flow: Arc<Flow>,
        least_window_bytes: u64,
    },
}

/// Whether one reply to a read is believed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trust {
    OneReply,
    TwoAlike,
}

/// Whether reads wait their turn when the store is slow.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Precedence {
    RightOfWay,
    GivesWay,
}

/// What a write does if the store says that its key was written too recently.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfBusy {
    Retry,
    Report,
}

#[derive(Debug)]
pub(crate) struct Shared {
    pub(crate) backend: Box<dyn Backend>,
    pub(crate) clock: StoreClock,
    /// Requests run on the runtime that opened the bucket, whoever makes them, so that a runtime
    /// busy with a query cannot stall a connection that a heartbeat needs next.
    pub(crate) runtime: Handle,
    pub(crate) timings: Mutex<Timings>,
    pub(crate) backpressure: Backpressure,
    pub(crate) pacer: Arc<Pacer>,
    /// Permits for the urgent reads that may be sent three times or twice at once, and for those that may be copied early.
    pub(crate) tripled_reads: Semaphore,
    pub(crate) doubled_reads: Semaphore,
    pub(crate) early_hedges: Semaphore,
    /// What its unpaced reads have asked for and not yet received.
    pub(crate) awaited_bytes: AtomicUsize,
    /// What the copies of those that have had no answer ask for again.
    pub(crate) copied_bytes: AtomicUsize,
    pub(crate) usage: Mutex<Usage>,
    identity: OnceLock<Identity>,
    evidence: Evidence,
    pooled: Mutex<Pooled>,
    prefetched: Mutex<Prefetched>,
    idle_connections: Mutex<Option<usize>>,
    pub(crate) last_read: Mutex<Option<Moment>>,
    pub(crate) last_written: Mutex<Option<Moment>>,
}

impl Bucket {
    /// Opens `s3://BUCKET/PREFIX`, configured by the `AWS_*` variables, or a directory. Makes no
    /// request: call [`Bucket::probe`] next. Must be called on the runtime that is to do the I/O.
    pub fn open(location: &str, env: Env) -> Result<Bucket> {
        Bucket::open_with_variables(location, "", env)
    }

    /// Like [`Bucket::open`], for a second store that may have an endpoint and credentials of its
    /// own. If any variable begins with `prefix` and `AWS_`, those replace all of the usual ones.
    pub fn open_with_variables(location: &str, prefix: &str, env: Env) -> Result<Bucket> {
        let clock = StoreClock::new(env, machine_time());
        clock.compare_with(SecondClock::Machine);
        Ok(match location.parse()? {
            Location::S3 { bucket, prefix: folder } => {
                Bucket::new(S3::open(&bucket, &folder, prefix, clock.clone())?, clock)
            }
            Location::Directory(path) => Bucket::new(Directory::open(&path, clock.clone())?, clock),
        })
    }

    /// Where the data goes, in full and without secrets.
    pub fn address(&self) -> String {
        self.shared.backend.address()
    }

    pub(crate) fn new(backend: impl Backend, clock: StoreClock) -> Bucket {
        let shared = Shared {
            backend: Box::new(backend),
            backpressure: Backpressure::new(clock.clone()),
            pacer: Arc::new(Pacer::new(clock.clone())),
            tripled_reads: Semaphore::new(TRIPLED_READS_AT_ONCE),
            doubled_reads: Semaphore::new(DOUBLED_READS_AT_ONCE),
            early_hedges: Semaphore::new(EARLY_HEDGES_AT_ONCE),
            clock,
            runtime: Handle::current(),
            timings: Mutex::default(),
            awaited_bytes: AtomicUsize::default(),
            copied_bytes: AtomicUsize::default(),
            usage: Mutex::default(),
            identity: OnceLock::new(),
            evidence: Evidence::default(),
            pooled: Mutex::default(),
            prefetched: Mutex::default(),
            idle_connections: Mutex::default(),
            last_read: Mutex::default(),
            last_written: Mutex::default(),
        };
        Bucket {
            shared: Arc::new(shared),
            precedence: Precedence::RightOfWay,
            traffic: Traffic::Ordinary,
            trust: Trust::OneReply,
            is_for_large_hints: false,
        }
    }

    /// The same bucket, for reads that are many and can wait. While the store is
    /// [slow](Bucket::slowness), few of them are sent at a time.
    #[must_use]
    pub fn giving_way(&self) -> Bucket {
        Bucket { precedence: Precedence::GivesWay, ..self.clone() }
    }

    /// The same bucket, for transfers that could fill the site's link: scans, shuffles, merges and
    /// prefetching. They are slowed as far as it takes to keep the link's queue short. The reads of each handle
    /// that this returns, with its clones, take turns with those of the others.
    #[must_use]
    pub fn bulk(&self) -> Bucket {
        Bucket {
            traffic: Traffic::Bulk { flow: Arc::default(), least_window_bytes: 0 },
            ..self.clone()
        }
    }

    /// The same [bulk](Bucket::bulk) handle, for a few seconds of downloads that a person is waiting for. They may
    /// keep a rural link busy, though not fill its queue, and so the site's other bulk transfers give way to them.
    #[must_use]
    pub fn taking_the_link(&self) -> Bucket {
        let flow = self.flow().cloned().unwrap_or_default();
        let traffic = Traffic::Bulk { flow, least_window_bytes: WHOLE_LINK_WINDOW_BYTES };
        Bucket { traffic, ..self.clone() }
    }

    pub(crate) fn is_urgent(&self) -> bool {
        matches!(self.traffic, Traffic::Urgent | Traffic::Soon | Traffic::Ahead)
    }

    pub(crate) fn least_window_bytes(&self) -> u64 {
        match self.traffic {
            Traffic::Bulk { least_window_bytes, .. } => least_window_bytes,
            _ => 0,
        }
    }

    pub(crate) fn flow(&self) -> Option<&Arc<Flow>> {
        match &self.traffic {
            Traffic::Bulk { flow, .. } => Some(flow),
            _ => None,
        }
    }

    /// The bytes that this [bulk](Bucket::bulk) handle has moved so far, unfinished transfers included. For any
    /// other handle, those of all bulk handles.
    pub fn bulk_bytes(&self) -> u64 {
        self.shared.pacer.moved_bytes(self.flow().map(|flow| &**flow))
    }

    /// The same bucket, for reads that a person is waiting for. On a distant store with a long tail, small
    /// ones are sent twice and then again early, which takes about two and a half times the requests.
    #[must_use]
    pub fn urgent(&self) -> Bucket {
        Bucket { traffic: Traffic::Urgent, ..self.clone() }
    }

    /// The same bucket, for the steps of a commit that is late or that many wait for. Small reads are copied as
    /// [urgent](Bucket::urgent) ones are, and so are small writes. None waits its turn at a store that says to slow down.
    #[must_use]
    pub fn pressing(&self) -> Bucket {
        Bucket { traffic: Traffic::Pressing, ..self.clone() }
    }

    /// The same bucket, for urgent reads that are not needed until a round trip later. They are copied early but not sent
    /// twice at once, and leave the connections that are open to those that are needed first.
    #[must_use]
    pub fn soon(&self) -> Bucket {
        Bucket { traffic: Traffic::Soon, ..self.clone() }
    }

    /// The same bucket, for polls that nearly always find nothing. A slow request is copied only once its
    /// reply may have been lost, which on a store with a long tail takes a twelfth fewer requests.
    #[must_use]
    pub fn unhurried(&self) -> Bucket {
        Bucket { traffic: Traffic::Unhurried, ..self.clone() }
    }

    /// The same bucket, for an object of some dozens of kilobytes that every query reads in its first round. A new connection
    /// would take three round trips for that. So those that have carried it are kept for it, and of its copies the first to
    /// end wins, and not the first to begin.
    #[must_use]
    pub fn for_large_hints(&self) -> Bucket {
        Bucket { is_for_large_hints: true, ..self.clone() }
    }

    /// The same bucket, for whoever gives up what it finds damaged. Each object is read until two
    /// replies agree, so that one which was garbled on its way is not taken for what is stored.
    #[must_use]
    pub fn reading_twice(&self) -> Bucket {
        Bucket { trust: Trust::TwoAlike, ..self.clone() }
    }

    /// This node's clock and randomness.
    pub fn env(&self) -> &Env {
        self.shared.clock.env()
    }

    pub(crate) fn identity(&self) -> &OnceLock<Identity> {
        &self.shared.identity
    }

    pub(crate) fn evidence(&self) -> &Evidence {
        &self.shared.evidence
    }

    pub(crate) fn pooled(&self) -> &Mutex<Pooled> {
        &self.shared.pooled
    }

    pub(crate) fn prefetched(&self) -> &Mutex<Prefetched> {
        &self.shared.prefetched
    }

    pub(crate) fn clock(&self) -> &StoreClock {
        &self.shared.clock
    }

    /// Runs `future` on the runtime that does this bucket's I/O, wherever it is called from.
    pub fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.shared.runtime.spawn(future).into()
    }

    /// The store's wall clock, to within about two seconds. For labels, hints and `now()`; no
    /// safety argument may rest on it.
    pub fn store_time(&self) -> DateTime<Utc> {
        self.shared.clock.now()
    }

    /// How much of the time since the store's clock showed `date` this process has seen go by on its own clock.
    /// A leap of the store's clock adds nothing to it.
    pub fn age_borne_out(&self, date: DateTime<Utc>) -> Duration {
        self.shared.clock.age_borne_out(date)
    }

    /// The first moment `after` this one at which the store's clock shows a multiple of `period`. Nodes that
    /// have made some dozens of requests agree on these moments to within about a round trip.
    pub fn next_tick(&self, period: Duration, after: Moment) -> Moment {
        self.shared.clock.next_tick(period, after)
    }

    /// The store's time in milliseconds, as those nodes agree on it. Unlike [`Bucket::store_time`] it may step either way
    /// at any time, so it is only for guessing when another node will act.
    pub fn agreed_time_ms(&self) -> i64 {
        self.shared.clock.agreed_time_ms(self.env().now())
    }

    /// How long a small request has typically taken of late.
    pub fn round_trip(&self) -> Duration {
        let usual = self.shared.timings.lock().round_trip();
        usual.max(self.slowness().unwrap_or_default().min(hedge::LONGEST_HEDGE))
    }

    /// Whether the store answers as quickly as one in a nearby data centre.
    pub fn is_near(&self) -> bool {
        self.shared.pacer.is_near()
    }

    pub(crate) fn read_times(&self) -> Option<ReadTimes> {
        self.shared.timings.lock().reads()
    }

    pub(crate) fn adopt_read_times(&self, reads: ReadTimes) {
        self.shared.timings.lock().reported = Some(reads);
        self.shared.pacer.note_median(reads.median, reads.is_reliable());
    }

    /// How long a small request takes just now, if that is longer than any healthy store does.
    pub fn slowness(&self) -> Option<Duration> {
        self.shared.backpressure.slowness()
    }

    /// The least time to leave between two polls, which is none unless the store is slow.
    pub fn slow_poll(&self) -> Duration {
        self.slowness().unwrap_or_default().min(hedge::LONGEST_HEDGE) * 2
    }

    /// Says how many connections to the store may be kept open between bursts of requests.
    pub fn keep_connections(&self, count: usize) {
        *self.shared.idle_connections.lock() = Some(count);
        self.shared.backend.keep_connections(count);
    }

    /// Says that a person's query is about to make many reads. If connections take long to open, some are opened now.
    pub fn expect_reads(&self) {
        if let Some(pool) = self.shared.costly_connections()
            && self.slowness().is_none()
        {
            let _runtime = self.shared.runtime.enter();
            pool.open_ahead();
        }
    }

    pub(crate) fn idle_connections(&self) -> Option<usize> {
        *self.shared.idle_connections.lock()
    }

    pub(crate) fn backpressure(&self) -> &Backpressure {
        &self.shared.backpressure
    }

    /// Counts requests that another process has made for this node.
    pub fn add_usage(&self, more: Usage) {
        let mut usage = self.shared.usage.lock();
        *usage = *usage + more;
    }

    /// What this node has asked of the store so far.
    pub fn usage(&self) -> Usage {
        *self.shared.usage.lock()
    }

    /// The last moment since which the store has both answered a read and accepted a write.
    pub fn last_worked(&self) -> Option<Moment> {
        let last_read = *self.shared.last_read.lock();
        last_read.min(*self.shared.last_written.lock())
    }

    /// This bucket as DataFusion and the Parquet reader want it. It reads and writes, no more.
    pub fn object_store(&self) -> Arc<dyn ObjectStore> {
        Arc::new(Adapter(self.clone()))
    }

    /// Reads `key`, if it exists. A reply that fails its [`checksum`] may have been garbled on its way, so
    /// the object is then read again.
    pub async fn get(&self, key: &str) -> Result<Option<Object>> {
        self.read(key, None, |bytes| !checksum::is_broken(key, bytes)).await
    }

    /// Reads as much of `range` as lies inside the object at `key`, if it exists.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Object>> {
        if let Some(whole) = self.prefetched_for(key, &range).await {
            let Range { start, end } = clamp(Some(range), whole.size_bytes);
            return Ok(Some(Object {
                bytes: whole.bytes.slice(start as usize..end as usize),
                ..whole
            }));
        }
        if let Some(request) = self.read_ahead_of(key, &range)
            && let Some(part) = request.await
        {
            return Ok(Some(part));
        }
        self.read(key, Some(range), |_| true).await
    }

    /// Reads until a reply `is_believed`, or two agree.
    async fn read(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        is_believed: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<Object>> {
        self.unless_away()?;
        let (mut replies, mut written) = (Vec::new(), None);
        while replies.len() < MOST_READS {
            let reply = self.download(key, range.clone()).await?;
            if self.trust == Trust::OneReply
                && reply.as_ref().is_none_or(|it| is_believed(&it.bytes))
            {
                return Ok(reply);
            }
            // A hint that is overwritten all the time may never be the same twice.
            let is_hint = reply
                .as_ref()
                .is_some_and(|it| *written.get_or_insert(it.last_modified) != it.last_modified);
            let content = reply.as_ref().map(|it| (it.size_bytes, crc32fast::hash(&it.bytes)));
            if is_hint || replies.contains(&content) {
                return Ok(reply);
            }
            replies.push(content);
        }
        Err(Error::Unavailable(format!("no two reads of {key} agree")))
    }

    /// Whether there is an object at `key`.
    pub async fn has(&self, key: &str) -> Result<bool> {
        Ok(self.get_range(key, 0..0).await?.is_some())
    }

    /// Reads the JSON hint at `key`. A hint that is damaged, or has no checksum, is as good as none.
    pub async fn get_hint<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let hint = self.get(key).await?.filter(|hint| checksum::is_present(&hint.bytes));
        Ok(hint.and_then(|hint| checksum::decode(key, &hint.bytes).ok()))
    }

    /// Overwrites the JSON hint at `key`. If the store twice finds the key busy, others are writing it
    /// all the time, and it is left to them: a queue of hints would only end with an old one.
    pub async fn put_hint<T: Serialize + ?Sized>(&self, key: &str, hint: &T) -> Result<()> {
        let bytes = checksum::encode(key, hint);
        let write = || self.upload(key, bytes.clone(), Condition::Always, IfBusy::Report);
        if write().await? == Written::KeyBusy {
            self.env().sleep(KEY_BUSY_FOR).await;
            write().await?;
        }
        Ok(())
    }

    /// Writes `key` whatever is there. Decides nothing: it is for hints, and for data under a name
    /// that only one writer will ever use.
    pub async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        self.upload(key, bytes, Condition::Always, IfBusy::Retry).await.map(drop)
    }

    /// Races for the slot `key`. The slot is ours if it holds our bytes, so `bytes` must contain
    /// something that no rival would write, such as this node's id.
    ///
    /// After an error the outcome is unknown, and the write may yet land. Claiming again with the
    /// same bytes settles it.
    pub async fn claim(&self, key: &str, bytes: Bytes) -> Result<Claim> {
        let (mut refused, mut busy) = (0, 0);
        while refused < ROUNDS && busy < BUSY_ROUNDS {
            let written =
                self.upload(key, bytes.clone(), Condition::IfAbsent, IfBusy::Report).await?;
            if written == Written::Yes {
                return Ok(Claim::Won);
            }
            // A busy key has most likely been won. Its losers would otherwise learn that one a second.
            // A garbled copy of our own bytes must not pass for a rival's. The probe judges its own.
            let is_believed = |found: &[u8]| {
                found == bytes || is_probe_key(key) || checksum::is_sound(key, found)
            };
            if let Some(found) = self.read(key, None, is_believed).await? {
                return Ok(if found.bytes == bytes { Claim::Won } else { Claim::Lost(found) });
            }
            let mut pause = self.round_trip();
            if written == Written::KeyBusy {
                pause = KEY_BUSY_FOR.min(pause.max(Duration::from_millis(10)) * (1 << busy));
                busy += 1;
            } else {
                refused += 1;
            }
            self.env().sleep(self.env().jitter(pause)).await;
        }
        Err(Error::Unavailable(format!("{key} is empty, yet writes to it are refused")))
    }

    /// Everything below the folder `prefix`, in order of key. Only ever a hint: it may be seconds
    /// out of date, and its pages are not from one instant.
    pub async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.list_between(prefix, None, None).await
    }

    /// The part of [`Bucket::list`] whose keys sort strictly between `after` and `before`.
    pub async fn list_between(
        &self,
        prefix: &str,
        after: Option<String>,
        before: Option<String>,
    ) -> Result<Vec<Listed>> {
        let mut listed = Vec::new();
        self.list_pages(prefix, after, before, |page| listed.extend(page)).await?;
        listed.sort_by(|a, b| a.key.cmp(&b.key));
        Ok(listed)
    }

    /// The same a page at a time, for more keys than fit in memory. A page may be in any order.
    pub async fn list_pages(
        &self,
        prefix: &str,
        after: Option<String>,
        before: Option<String>,
        mut visit: impl FnMut(Vec<Listed>),
    ) -> Result<()> {
        self.unless_away()?;
        let folder = prefix.trim_end_matches('/').into();
        let mut listing = Listing::of(Span { folder, after, before, token: None });
        while let Some(span) = listing.rest.take().map(Arc::new) {
            let asked = span.clone();
            let page = self.request(Verb::List, 0, None, move |shared, line| {
                let asked = asked.clone();
                async move { shared.backend.list(&asked, line).await }
            });
            visit(listing.take(&span, page.await?)?);
        }
        Ok(())
    }

    /// A time that the store's own clock has reached: the Last-Modified of the hint `key`, which
    /// this call overwrites. Unlike [`Bucket::store_time`] it is never ahead, so ages may rest on it.
    pub async fn witness_time(&self, key: &str) -> Result<DateTime<Utc>> {
        // S3 takes two requests to say when an empty object was written.
        self.put(key, Bytes::from_static(b"\n")).await?;
        let witness = self.get_range(key, 0..0).await?;
        let gone = || Error::Unavailable(format!("{key} was deleted as soon as it was written"));
        // Much is deleted on this time, so one reply alone cannot put it forward.
        Ok(witness.ok_or_else(gone)?.last_modified.min(self.store_time() + STORE_TIME_WITHIN))
    }

    /// In a directory, removes what is no object and has lain for `age`: the staging files of
    /// writers that died, and the empty folders below `folder`.
    pub async fn tidy(&self, folder: &str, age: Duration) -> Result<()> {
        let (shared, folder) = (self.shared.clone(), folder.to_owned());
        self.spawn(async move { shared.backend.tidy(&folder, age).await }).await
    }

    /// Deletes `keys`, whether or not they exist, in no particular order. A copy of the request
    /// may land later, so a key that was deleted must never be needed again.
    pub async fn delete(&self, keys: &[String]) -> Result<()> {
        for page in keys.chunks(KEYS_PER_DELETION) {
            self.unless_away()?;
            let page: Arc<[String]> = page.into();
            self.request(Verb::Delete, 0, None, move |shared, _| {
                let page = page.clone();
                async move { shared.backend.delete(&page).await }
            })
            .await?;
        }
        Ok(())
    }
}
