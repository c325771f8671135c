//! The fault proxy: an S3 endpoint for each node, all in front of one real store.
//!
//! A request passes these in order, and `journey.rs` is the same list as code:
//!
//! 1. the handshakes of its connection, if that is new, its site's uplink, and any [`Cut`] of requests;
//! 2. half of its latency, after which an [`Outage`], a [`NotFound`], throttling, a busy key or
//!    bad luck may refuse it;
//! 3. a late write's delay, and any [`Trap`] set before the store;
//! 4. the store, whose listing may be swapped for an older one, and whose reply may be lost;
//! 5. any trap set after the store, the other half of the latency, any cut of replies, and the
//!    site's downlink.
//!
//! An [`Injection`] that strikes a request comes round steps 2 to 4, and may skip or repeat them.
//!
//! Past step 1 a request goes on to its end even if its sender gives up or dies, which is how a
//! write that timed out still lands.
//!
//! The seed fixes the luck of each node's first, second, third... request. It does not fix the order
//! in which real processes send them, so it makes runs alike and not identical.

mod connection;
mod counts;
mod hot_keys;
mod injection;
mod journey;
mod limits;
mod listener;
mod listing;
mod profile;
mod request;
mod router;
mod trap;
mod trips;
mod upstream;

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use self::connection::Tls;
pub use self::counts::{Count, Counts, Label, key_class};
use self::injection::Injections;
pub use self::injection::{Injection, Struck};
use self::journey::{Port, Site};
use self::limits::{BusyKeys, Throttle};
pub use self::profile::{Bandwidth, Connections, Latency, Profile};
pub use self::request::{Exchange, Match, Scope, StoreVisit, Verb};
pub use self::router::Router;
use self::trap::Rules;
pub use self::trap::{Stage, Trap, Watch};
pub use self::trips::{Opening, Record, Trip};
pub use self::upstream::Target;
use self::upstream::Upstream;

const MOST_THREADS: usize = 8;

/// Which way a cut stops traffic. What it stops hangs, as on a dead link, and goes on if the cut
/// heals while the node is still waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Cut {
    /// New requests do not reach the store; those under way are still answered.
    Requests,
    /// Requests take effect, but no reply comes back.
    Replies,
    /// Neither gets through.
    Both,
}

/// How the store is away, for everybody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outage {
    /// Every request is answered 503.
    Unavailable,
    /// Every request has its connection closed.
    Reset,
    /// Nothing is answered.
    Silent,
}

/// A 404 that does not come from a store which looked for the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NotFound {
    /// The text `404 page not found`, as from a gateway that has lost its route to the store.
    Gateway,
    /// No body at all.
    Bare,
    /// The error `NoSuchBucket`.
    NoSuchBucket,
    /// What versitygw says to an access key that it does not know, as after a rotation.
    UnknownAccessKey,
}

/// How promptly the store itself has answered. A starved machine shows here.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct StoreLag {
    /// The requests that reached the store.
    pub requests: u64,
    /// Those of them that took it over half a second.
    pub slow: u64,
}

impl StoreLag {
    fn note(&mut self, took: Duration) {
        self.requests += 1;
        self.slow += u64::from(took > Duration::from_millis(500));
    }
}

#[derive(Clone)]
struct Conditions {
    profile: Profile,
    outage: Option<Outage>,
    not_found: Option<(Match, NotFound)>,
    cuts: Vec<(Scope, Cut)>,
    ignores_if_absent: bool,
}

impl Conditions {
    fn blocks(&self, exchange: &Exchange, way: Cut) -> bool {
        let is_cut =
            |(scope, cut): &(Scope, Cut)| [way, Cut::Both].contains(cut) && scope.covers(exchange);
        self.outage == Some(Outage::Silent) || self.cuts.iter().any(is_cut)
    }
}

/// What all ports have in common.
struct Shared {
    upstream: Upstream,
    conditions: watch::Sender<Conditions>,
    throttle: Mutex<Option<Throttle>>,
    busy_keys: Mutex<BusyKeys>,
    rules: Arc<Rules>,
    injections: Injections,
    store_lag: Mutex<StoreLag>,
    /// None until it is first asked for.
    record: Mutex<Option<Record>>,
}

impl Shared {
    /// A key of the bucket without the cluster's prefix.
    fn below_prefix(&self, key: &str) -> String {
        let rest = key.strip_prefix(self.upstream.target.prefix.as_str());
        rest.and_then(|key| key.strip_prefix('/')).unwrap_or(key).to_owned()
    }

    fn admit(&self) -> bool {
        self.throttle.lock().as_mut().is_none_or(Throttle::admit)
    }

    fn finds_key_busy(&self, exchange: &Exchange, profile: &Profile) -> bool {
        let is_limited = exchange.verb == Verb::Put && !profile.key_busy_for.is_zero();
        is_limited && !self.busy_keys.lock().admit(&exchange.key, profile.key_busy_for)
    }
}

/// A running proxy. It has threads of its own, so a busy or blocked test does not slow it.
pub struct Proxy {
    shared: Arc<Shared>,
    seed: u64,
    sites: Mutex<BTreeMap<String, Arc<Site>>>,
    ports: Mutex<Vec<Arc<Port>>>,
    handle: Handle,
    runtime: Option<Runtime>,
}

impl Proxy {
    /// Starts a proxy with no ports yet.
    pub async fn start(target: Target, profile: Profile, seed: u64) -> Result<Proxy> {
        listener::claim_descriptors();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(std::thread::available_parallelism()?.get().min(MOST_THREADS))
            .thread_name("proxy")
            .enable_all()
            .build()?;
        let conditions = Conditions {
            profile: Profile::DIRECT,
            outage: None,
            not_found: None,
            cuts: Vec::new(),
            ignores_if_absent: false,
        };
        let proxy = Proxy {
            shared: Arc::new(Shared {
                upstream: Upstream::new(target),
                conditions: watch::Sender::new(conditions),
                throttle: Mutex::new(None),
                busy_keys: Mutex::default(),
                rules: Arc::default(),
                injections: Injections::default(),
                store_lag: Mutex::default(),
                record: Mutex::default(),
            }),
            seed,
            sites: Mutex::default(),
            ports: Mutex::default(),
            handle: runtime.handle().clone(),
            runtime: Some(runtime),
        };
        proxy.set_profile(profile).await?;
        Ok(proxy)
    }

    /// Opens a port for a node, or for a guest such as a peer, and returns its endpoint URL.
    pub fn open_port(&self, node: Option<usize>, site: &str) -> Result<String> {
        self.open_port_at((self.shared.upstream.target.address.ip(), 0).into(), node, site)
    }

    /// The same as [`Proxy::open_port`], at an address of the caller's choice.
    pub fn open_port_at(&self, at: SocketAddr, node: Option<usize>, site: &str) -> Result<String> {
        self.open(at, node, site, None)
    }

    /// The same with TLS. It also returns the certificate that a client must trust, in PEM.
    pub fn open_tls_port_at(
        &self,
        at: SocketAddr,
        node: Option<usize>,
        site: &str,
    ) -> Result<(String, String)> {
        let Tls { acceptor, certificate } = Tls::at(at.ip())?;
        Ok((self.open(at, node, site, Some(acceptor))?, certificate))
    }

    fn open(
        &self,
        at: SocketAddr,
        node: Option<usize>,
        site: &str,
        tls: Option<TlsAcceptor>,
    ) -> Result<String> {
        let scheme = if tls.is_some() { "https" } else { "http" };
        let site = (self.sites.lock().entry(site.to_owned()))
            .or_insert_with(|| {
                Arc::new(Site { name: site.into(), up: Arc::default(), down: Arc::default() })
            })
            .clone();
        let mut ports = self.ports.lock();
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(node.map_or(u64::MAX - ports.len() as u64, |node| node as u64));
        let port = Arc::new(Port {
            shared: self.shared.clone(),
            node,
            site,
            tls,
            rng: Mutex::new(rng),
            counts: Mutex::default(),
        });

        let socket = TcpListener::bind(at)?;
        // A burst of connections beyond the default backlog would wait a second to be tried again.
        rustix::net::listen(&socket, 4_096)?;
        socket.set_nonblocking(true)?;
        let url = format!("{scheme}://{}", socket.local_addr()?);
        let _runtime = self.handle.enter();
        tokio::spawn(listener::listen(tokio::net::TcpListener::from_std(socket)?, port.clone()));
        ports.push(port);
        Ok(url)
    }

    /// Changes the store's behaviour for requests from now on.
    ///
    /// Stale listings show what the bucket holds now and what is written through the proxy later.
    /// After writing to the store directly, set the profile again.
    pub async fn set_profile(&self, profile: Profile) -> Result<()> {
        ensure!(profile.listing_lag <= listing::LONGEST_LAG, "listings cannot be that stale");
        if !profile.listing_lag.is_zero() {
            self.shared.upstream.adopt_existing_objects().await?;
        }
        self.shared.conditions.send_modify(|now| now.profile = profile);
        Ok(())
    }

    /// Begins an outage or, with none, ends it.
    pub fn set_outage(&self, outage: Option<Outage>) {
        self.shared.conditions.send_modify(|now| now.outage = outage);
    }

    /// Answers these requests with a 404 and keeps them from the store or, with none, stops that.
    pub fn set_not_found(&self, fault: Option<(Match, NotFound)>) {
        self.shared.conditions.send_modify(|now| now.not_found = fault);
    }

    /// Answers 503 to requests beyond this many a second, from all nodes together.
    pub fn set_throttle(&self, requests_per_second: Option<u32>) {
        *self.shared.throttle.lock() = requests_per_second.map(Throttle::new);
    }

    /// Makes the store one of those that accept a put-if-absent and then overwrite.
    pub fn set_ignores_if_absent(&self, ignores: bool) {
        self.shared.conditions.send_modify(|now| now.ignores_if_absent = ignores);
    }

    /// Cuts a node or a site off from the store.
    pub fn cut(&self, scope: Scope, cut: Cut) {
        self.shared.conditions.send_modify(|now| now.cuts.push((scope, cut)));
    }

    /// Ends the cuts made with this scope. [`Scope::All`] ends every cut.
    pub fn heal(&self, scope: Scope) {
        self.shared.conditions.send_modify(|now| {
            now.cuts.retain(|(cut, _)| scope != Scope::All && *cut != scope);
        });
    }

    /// Holds matching requests from now on, until the trap is released.
    pub fn trap(&self, requests: Match, stage: Stage) -> Trap {
        let _runtime = self.handle.enter();
        self.shared.rules.trap(requests, stage)
    }

    /// Puts an injection in force, until it is withdrawn by its name.
    pub fn inject(&self, name: &str, injection: Injection) {
        self.shared.injections.add(name.to_owned(), injection);
    }

    /// Ends an injection. Requests that it has made late still land.
    pub fn withdraw(&self, name: &str) {
        self.shared.injections.remove(name);
    }

    /// The request that an injection which strikes once has struck, if it has.
    pub fn struck_by(&self, name: &str) -> Option<Struck> {
        self.shared.injections.struck_by(name)
    }

    /// How many requests have been struck, by action or by label.
    pub fn injected(&self) -> BTreeMap<String, u64> {
        self.shared.injections.counts()
    }

    /// How the store has done since the last call.
    pub fn take_store_lag(&self) -> StoreLag {
        std::mem::take(&mut self.shared.store_lag.lock())
    }

    /// Records matching requests from now on, to wait for one or to check them all afterwards.
    pub fn watch(&self, requests: Match) -> Watch {
        self.shared.rules.watch(requests)
    }

    /// Returns the trips and the new connections since the last call. The first call begins to record them.
    pub fn take_record(&self) -> Record {
        self.shared.record.lock().replace(Record::default()).unwrap_or_default()
    }

    /// The same without the connections.
    pub fn take_trips(&self) -> Vec<Trip> {
        self.take_record().trips
    }

    /// The traffic so far.
    pub fn counts(&self) -> Counts {
        self.ports.lock().iter().flat_map(|port| port.counts.lock().clone()).collect()
    }

    /// The time on the clock that stamps each [`Exchange`].
    pub fn now(&self) -> Duration {
        self.shared.upstream.now()
    }
}

impl Drop for Proxy {
    /// A runtime that is simply dropped blocks, which is not allowed within another.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
