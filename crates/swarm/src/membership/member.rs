//! One process's place in the swarm: it keeps a lease, gets into the roster, and watches the few
//! nodes that follow it in the order of ids, so that every node is watched and none by all.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Result, Slot, Task, Usage, Watched};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::bill::{Meter, SHORTEST_WINDOW};
use crate::floors::FloorChain;
use crate::jobs::garbage::PastJobs;
use crate::membership::boards::{self, KnownBoards};
use crate::membership::fence::{Fencer, Watcher};
use crate::membership::lease::{Beat, Holder};
use crate::membership::news::{self, News, NewsMark};
use crate::membership::pace;
use crate::membership::pin::{self, PinCloser};
use crate::membership::roster::RosterChain;
use crate::{
    Bill, Build, Closer, Holding, Lease, LeaseLost, MemberConfig, Node, NodeId, NodeState, Roster,
    SettingsFloor, Urgency,
};

/// How many punctual neighbours a node watches. Late ones are watched on top of these, so that a
/// run of dead neighbours is fenced together rather than one lease time after another.
const NEIGHBOURS: usize = 2;
/// A swarm whose idle nodes beat at their fastest lists its dead within two minutes, even if two watchers die.
const NEIGHBOURS_IN_SMALL_SWARM: usize = 3;
const MOST_WATCHED: usize = 256;
const CONCURRENT_READS: usize = 64;
/// How long a bill is kept, for each node that had to be read. Asking without end costs $5 a month.
const BILL_KEPT_PER_NODE: Duration = Duration::from_secs(1);
/// The roster is read often just after it has changed, and seldom while it stands still.
const FASTEST_REFRESH: Duration = Duration::from_secs(1);
const SLOWEST_REFRESH: Duration = Duration::from_secs(20);
const LOOK_FOR_LOST_ROSTER_EVERY: Duration = Duration::from_secs(10 * 60);
/// Keeps the whole swarm to about 20 refreshes a second while a crowd is joining.
const REFRESH_PER_NODE: Duration = Duration::from_millis(50);
/// An id that shares this node's disk is as a rule its own from before a restart, whose last beat may yet land.
const BEATS_OF_THE_LIVING: usize = 2;
const LOOK_AT_TWIN_EVERY: Duration = Duration::from_secs(15);

/// This process as a member of the swarm. It falls silent when the last clone is dropped.
#[derive(Clone)]
pub struct Member {
    shared: Arc<Shared>,
    _background: Arc<Task<()>>,
}

struct Shared {
    bucket: Bucket,
    config: MemberConfig,
    build: Build,
    disk: Watched<Option<u32>>,
    lease: Mutex<Lease>,
    floors: Arc<FloorChain>,
    roster: RosterChain,
    fencer: Fencer,
    overdue: Watched<BTreeSet<NodeId>>,
    news: News,
    meter: Meter,
    last_bill: tokio::sync::Mutex<Option<(Moment, Bill)>>,
    past_jobs: tokio::sync::Mutex<PastJobs>,
    known_boards: tokio::sync::Mutex<KnownBoards>,
    /// Whether this node describes its board, and so expects that others do.
    has_board: AtomicBool,
}

impl fmt::Debug for Member {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Member").field(&self.lease().node()).finish()
    }
}

impl Member {
    /// Starts heartbeating and joining the roster, in the background.
    pub fn join(bucket: Bucket, config: MemberConfig) -> Member {
        Member::join_with(bucket, config, Build::default(), None)
    }

    /// Like [`Member::join`], and tells the others what this node runs and which [disk](Node::disk)
    /// it brings.
    pub fn join_with(
        bucket: Bucket,
        config: MemberConfig,
        build: Build,
        disk: Option<u32>,
    ) -> Member {
        let floors = Arc::new(FloorChain::new(bucket.clone()));
        let shared = Arc::new(Shared {
            lease: Mutex::new(Lease::new(bucket.clone())),
            roster: RosterChain::new(bucket.clone(), floors.clone()),
            fencer: Fencer::new(bucket.clone(), floors.clone()),
            floors,
            overdue: Default::default(),
            news: News::default(),
            meter: Meter::new(bucket.clone()),
            last_bill: Default::default(),
            past_jobs: Default::default(),
            known_boards: Default::default(),
            has_board: Default::default(),
            bucket: bucket.clone(),
            config,
            build,
            disk: Watched::new(disk),
        });
        shared.fencer.register(pin::HOLDING_KIND, Arc::new(PinCloser));
        crate::jobs::register_closer(&shared.fencer, &bucket);
        let running = shared.clone();
        let background = bucket.spawn(async move {
            tokio::select! {
                biased;
                () = running.keep_a_lease() => {}
                () = running.keep_roster_fresh() => {}
                () = running.clone().watch_neighbours() => {}
                () = running.keep_disk_apart() => {}
            }
        });
        Member { shared, _background: Arc::new(background) }
    }

    /// The bucket that the swarm shares.
    pub fn bucket(&self) -> &Bucket {
        &self.shared.bucket
    }

    /// The program that this node runs.
    pub fn build(&self) -> Build {
        self.shared.build
    }

    /// The [disk](Node::disk) that it brings.
    pub fn disk(&self) -> Option<u32> {
        self.shared.disk.read(|disk| *disk)
    }

    /// The new number of the disk that was `known` by this one, once it has turned out to be a copy of another node's.
    pub async fn until_disk_is_renumbered(&self, known: u32) -> u32 {
        self.shared.disk.until(|disk| disk.filter(|&disk| disk != known)).await
    }

    /// The current lease. When it is fenced, another with a new id takes its place.
    pub fn lease(&self) -> Lease {
        self.shared.lease.lock().clone()
    }

    /// Waits until this node has a lease and is in the roster.
    pub async fn joined(&self) {
        self.shared.roster.until(|roster| roster.node(self.lease().node()).is_some()).await;
    }

    /// The roster as last read, less than an idle heartbeat ago. It always shows this node.
    pub fn roster(&self) -> Arc<Roster> {
        let (roster, lease) = (self.shared.roster.cached(), self.lease());
        if roster.node(lease.node()).is_some() {
            return roster;
        }
        let this_node = self.shared.line(lease.node(), NodeState::Alive);
        Arc::new(roster.with(&[this_node], self.bucket().store_time()))
    }

    /// The roster as it is now.
    pub async fn fresh_roster(&self) -> Result<Arc<Roster>> {
        self.shared.roster.latest().await?;
        Ok(self.roster())
    }

    /// Waits, without polling, until `condition` holds of the roster as last read.
    pub(crate) async fn until_roster(&self, condition: impl Fn(&Roster) -> bool) {
        self.shared.roster.until(|roster| condition(roster)).await;
    }

    /// Asks that at least so many `nodes` be *on call*: ready to start on a job within seconds, which costs
    /// each of them 41 cents a month. Once anybody has asked, jobs are placed only on the most that have been
    /// asked for, and the other nodes sleep. A number above the fewest must be asked for again every day.
    pub async fn keep_on_call(&self, nodes: usize) -> Result<()> {
        self.shared.roster.keep_on_call(nodes).await
    }

    /// What the leases of all members name. It has every hold that a node in the roster was granted
    /// before the call, unless that has been dropped or the node fenced. Costs a dozen GETs a node.
    pub async fn holdings(&self) -> Result<BTreeSet<Holding>> {
        let roster = self.shared.roster.latest().await?;
        let beats = self.shared.last_beats(roster.alive().map(|node| node.id).collect()).await?;
        Ok(beats.into_iter().flatten().flat_map(|beat| beat.holdings).collect())
    }

    /// Whether the newest heartbeat of `node` names `holding`. If it has been fenced, none does.
    pub(crate) async fn names(&self, node: NodeId, holding: &Holding) -> Result<bool> {
        let beat = self.shared.fencer.last_beat(node).await?;
        Ok(beat.is_some_and(|beat| beat.holdings.contains(holding)))
    }

    /// A month of this node's traffic: what it has used so far, and its usual rate for the rest.
    pub fn monthly_usage(&self) -> Usage {
        self.shared.meter.month()
    }

    /// The same for the whole swarm. It takes a dozen GETs a node, and so is kept for a while.
    pub async fn bill(&self) -> Result<Bill> {
        let meter = &self.shared.meter;
        let (traffic, stored_bytes) = futures::join!(self.bill_of_traffic(), meter.stored_bytes());
        Ok(Bill { stored_bytes, is_provisional: meter.is_provisional(), ..traffic? })
    }

    async fn bill_of_traffic(&self) -> Result<Bill> {
        let (env, mut last) = (self.bucket().env(), self.shared.last_bill.lock().await);
        let is_recent = |&(at, bill): &(Moment, Bill)| {
            env.since(at) < BILL_KEPT_PER_NODE * bill.nodes_reporting as u32
        };
        if let Some((_, bill)) = last.filter(is_recent) {
            return Ok(bill);
        }
        let (roster, this_node) = (self.fresh_roster().await?, self.lease().node());
        let others = roster.alive().map(|node| node.id).filter(|&node| node != this_node);
        let beats = self.shared.last_beats(others.collect()).await?;
        let theirs = beats.into_iter().map(|beat| beat?.monthly);
        let bill = Bill::of(&theirs.chain([Some(self.monthly_usage())]).collect::<Vec<_>>());
        *last = Some((env.now(), bill));
        Ok(bill)
    }

    /// The floor of the settings, as of the latest heartbeat. Makes no request.
    pub fn settings_floor(&self) -> Option<SettingsFloor> {
        self.shared.floors.settings.read(|floor| *floor)
    }

    /// Waits, without polling, until a heartbeat finds that floor above `slot`.
    pub async fn until_settings_floor_above(&self, slot: Slot) {
        let is_above = |floor: &SettingsFloor| floor.slot > slot;
        self.shared.floors.settings.until(|floor| floor.filter(is_above)).await;
    }

    pub(super) fn news(&self) -> &News {
        &self.shared.news
    }

    pub(super) fn known_boards(&self) -> &tokio::sync::Mutex<KnownBoards> {
        &self.shared.known_boards
    }

    pub(super) fn has_board(&self) -> bool {
        self.shared.has_board.load(Ordering::Relaxed)
    }

    pub(super) fn note_has_board(&self) {
        self.shared.has_board.store(true, Ordering::Relaxed);
    }

    /// This node's line of the roster, while it has this `id`.
    pub(super) fn own_line(&self, id: NodeId) -> Node {
        self.shared.line(id, NodeState::Alive)
    }

    pub(crate) fn past_jobs(&self) -> &tokio::sync::Mutex<PastJobs> {
        &self.shared.past_jobs
    }

    /// The roster as last read, which may not show this node yet.
    pub(crate) fn cached_roster(&self) -> Arc<Roster> {
        self.shared.roster.cached()
    }

    pub(crate) fn meter(&self) -> &Meter {
        &self.shared.meter
    }

    pub(crate) fn fencer(&self) -> &Fencer {
        &self.shared.fencer
    }

    /// Gets `news` into the roster, however long it takes.
    pub(crate) async fn announce(&self, news: &Node) {
        self.shared.roster.announce(news).await;
    }

    pub(crate) fn floors(&self) -> &FloorChain {
        &self.shared.floors
    }

    /// Says how to shut a node out of holdings of this `kind`. The member keeps `closer` for good,
    /// so the closer should not keep the member.
    pub fn on_fence(&self, kind: &str, closer: Arc<dyn Closer>) {
        self.shared.fencer.register(kind, closer);
    }

    /// Resolves once `node` has expired or left, and fences it if it falls silent. From then on
    /// nothing that it writes under a hold can count. Costs a GET or two for each of its beats.
    pub async fn watch(&self, node: NodeId) -> NodeState {
        self.shared.fencer.watch(node, &()).await
    }

    /// Whether this node has heard that the lease of `node` has expired. That costs no request.
    pub fn knows_expired(&self, node: NodeId) -> bool {
        self.shared.fencer.has_seen_expire(node)
            || self.cached_roster().node(node).is_some_and(|it| it.state == NodeState::Expired)
    }

    /// Tells the roster that this node's disk can serve only one in `slowness` of a full share of the data.
    pub async fn announce_slowness(&self, slowness: u8) {
        let line = self.shared.line(self.lease().node(), NodeState::Alive);
        self.shared.roster.announce(&Node { slowness: Some(slowness), ..line }).await;
    }

    /// Closes everything that this node holds, ends its lease and tells the roster. Waits for as
    /// long as the store is away; a caller that gives up leaves the node to be fenced instead.
    pub async fn leave(&self) {
        let lease = self.lease();
        tokio::select! {
            biased;
            _ = lease.lost() => return,
            () = async { self.shared.fencer.close_all(lease.node(), &lease.begin_leaving()).await } => {}
        }
        lease.finish_leaving();
        lease.lost().await;
        let state = self.watch(lease.node()).await;
        let line = self.shared.line(lease.node(), state);
        futures::join!(
            self.shared.roster.announce(&line),
            self.shared.record_end_of_board(line.id, state)
        );
    }
}

impl Holder for Shared {
    fn next_beat_in(&self, node: NodeId, urgency: Urgency) -> Duration {
        self.config.next_beat_in(urgency, &self.roster.cached(), node, self.meter.age())
    }

    fn monthly(&self) -> Option<Usage> {
        Some(self.meter.month()).filter(|_| self.meter.age() >= SHORTEST_WINDOW)
    }

    fn is_one_of_very_many(&self) -> bool {
        self.config.is_slowest_among(self.roster.cached().alive().count())
    }
}

impl Shared {
    async fn last_beats(&self, nodes: Vec<NodeId>) -> Result<Vec<Option<Beat>>> {
        let reads: Vec<_> = nodes.into_iter().map(|node| self.fencer.last_beat(node)).collect();
        stream::iter(reads).buffered(CONCURRENT_READS).try_collect().await
    }

    fn line(&self, id: NodeId, state: NodeState) -> Node {
        Node {
            id,
            site: self.config.site.clone(),
            state,
            disk: self.disk.read(|disk| *disk),
            slowness: None,
            build: self.build,
        }
    }

    /// Keeps one lease after another, until the node leaves.
    async fn keep_a_lease(&self) {
        loop {
            let lease = self.lease.lock().clone();
            let announce = async {
                self.stay_in_roster(&lease).await.ok();
                std::future::pending().await
            };
            let left = tokio::select! {
                biased;
                left = lease.keep(self, &self.floors) => left,
                never = announce => never,
            };
            if left {
                return;
            }
            let next = Lease::new(self.bucket.clone());
            tracing::warn!(old = %lease.node(), new = %next.node(), "fenced; rejoining");
            *self.lease.lock() = next;
        }
    }

    /// Gets into the roster, and back into it if the store loses the entry that had us.
    async fn stay_in_roster(&self, lease: &Lease) -> std::result::Result<(), LeaseLost> {
        let state_in = |roster: &Roster| roster.node(lease.node()).map(|node| node.state);
        lease.renewed().await?;
        while state_in(&self.roster.cached()).is_none_or(|state| state == NodeState::Alive) {
            self.roster.announce(&self.line(lease.node(), NodeState::Alive)).await;
            self.roster.until(|roster| state_in(roster) != Some(NodeState::Alive)).await;
            // A roster without us may be another bucket's, and then the heartbeat will fail.
            self.bucket.check_identity().await.ok();
            lease.confirm().await?;
        }
        // We still beat, so we were fenced in a slot whose heartbeat the store had lost.
        lease.abandon();
        Ok(())
    }

    /// Work is addressed to disks, so nodes whose cards are copies of one would count as one. All but the first in
    /// order of id therefore draw another number, and join again with that.
    async fn keep_disk_apart(&self) {
        let env = self.bucket.env();
        while let Some(disk) = self.disk.read(|disk| *disk) {
            let first_twin = |roster: &Roster| {
                let first = roster.alive().find(|node| node.disk == Some(disk))?.id;
                (first < self.lease.lock().node()).then_some(first)
            };
            let roster = self.roster.cached();
            let Some(twin) = first_twin(&roster) else {
                self.roster.until(|now| !Arc::ptr_eq(now, &roster)).await;
                continue;
            };
            let mut beats = BTreeSet::new();
            while beats.len() <= BEATS_OF_THE_LIVING
                && first_twin(&self.roster.cached()) == Some(twin)
            {
                beats.extend(self.fencer.last_beat(twin).await.ok().flatten().map(|beat| beat.at));
                env.sleep(env.jitter(LOOK_AT_TWIN_EVERY)).await;
            }
            if beats.len() > BEATS_OF_THE_LIVING {
                tracing::warn!(%twin, "the cache directory is a copy of another node's; joining again");
                self.disk.change(|disk| *disk = Some(env.random_u64() as u32));
                self.lease.lock().abandon();
            }
        }
        std::future::pending().await
    }

    async fn keep_roster_fresh(&self) {
        let env = self.bucket.env();
        let (mut pause, mut looked_back) = (FASTEST_REFRESH, env.now());
        loop {
            if env.since(looked_back) >= LOOK_FOR_LOST_ROSTER_EVERY {
                looked_back = env.now();
                self.roster.put_back_if_lost().await.ok();
            }
            let before = self.roster.cached();
            env.sleep(env.jitter(pause)).await;
            let slowest = match self.config.heartbeat {
                Some(interval) => (interval * 2).clamp(FASTEST_REFRESH, SLOWEST_REFRESH),
                None => self.config.interval(Urgency::Relaxed, before.alive().count()) / 2,
            };
            pause = match self.roster.refresh().await {
                Ok(roster) if !Arc::ptr_eq(&roster, &before) => (REFRESH_PER_NODE
                    * roster.alive().count() as u32)
                    .clamp(FASTEST_REFRESH, SLOWEST_REFRESH),
                _ => slowest.min(pause * 2),
            };
        }
    }

    async fn watch_neighbours(self: Arc<Self>) {
        let mut watchers: BTreeMap<NodeId, Task<()>> = BTreeMap::new();
        loop {
            let (roster, mut overdue) = (self.roster.cached(), self.overdue.read(BTreeSet::clone));
            let wanted = self.neighbours(&roster, &overdue);
            watchers.retain(|id, _| wanted.iter().any(|node| node.id == *id));
            self.overdue.change(|overdue| overdue.retain(|id| watchers.contains_key(id)));
            overdue.retain(|id| watchers.contains_key(id));
            for node in wanted {
                let id = node.id;
                watchers.entry(id).or_insert_with(|| self.bucket.spawn(self.clone().bury(node)));
            }
            tokio::select! {
                biased;
                () = self.roster.until(|now| !Arc::ptr_eq(now, &roster)) => {}
                () = self.overdue.until(|now| (*now != overdue).then_some(())) => {}
            }
        }
    }

    fn neighbours(&self, roster: &Roster, overdue: &BTreeSet<NodeId>) -> Vec<Node> {
        let this_node = self.lease.lock().node();
        let after = roster.alive().filter(|node| node.id > this_node);
        let before = roster.alive().filter(|node| node.id < this_node);
        let is_small = pace::is_small_swarm(roster.alive().count());
        let neighbours = if is_small { NEIGHBOURS_IN_SMALL_SWARM } else { NEIGHBOURS };
        let mut punctual = 0;
        let ring = after.chain(before).take(MOST_WATCHED).take_while(|node| {
            let wanted = punctual < neighbours;
            punctual += usize::from(!overdue.contains(&node.id));
            wanted
        });
        ring.cloned().collect()
    }

    /// Watches `node` to the end of its lease, and tells the roster.
    async fn bury(self: Arc<Self>, node: Node) {
        let neighbour = Neighbour { of: &self, id: node.id, looked_at: Mutex::default() };
        let state = self.fencer.watch(node.id, &neighbour).await;
        if self.has_board.load(Ordering::Relaxed) {
            // This watch is dropped as soon as the roster has the news.
            let (this, id) = (self.clone(), node.id);
            self.bucket.spawn(async move { this.record_end_of_board(id, state).await }).detach();
        }
        self.roster.announce(&Node { state, ..node }).await;
    }

    async fn record_end_of_board(&self, node: NodeId, state: NodeState) {
        if self.has_board.load(Ordering::Relaxed)
            && let Ok(heard) = self.fencer.last_heard(node).await
        {
            boards::record_end(&self.bucket, node, state, heard).await.ok();
        }
    }
}

struct Neighbour<'a> {
    of: &'a Shared,
    id: NodeId,
    looked_at: Mutex<Option<NewsMark>>,
}

impl Watcher for Neighbour<'_> {
    fn note_overdue(&self, is_overdue: bool) {
        self.of.overdue.change(|overdue| {
            if is_overdue { overdue.insert(self.id) } else { overdue.remove(&self.id) }
        });
    }

    fn expects_work(&self) -> bool {
        !self.of.roster.cached().is_off_call(self.id)
    }

    fn may_have_begun_work(&self) -> bool {
        let now = self.of.news.mark_among(self.of.roster.cached().alive().count());
        news::may_have_had_jobs(std::mem::replace(&mut self.looked_at.lock(), now), now)
    }
}
