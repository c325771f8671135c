//! One node's dealings with one table, under one lease: it posts tickets in the node's lane,
//! follows the ledger for their receipts, and carries when nobody else does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Claim, Moment, Slot, Task, Watched};
use apiary_swarm::{Hold, Holding, Lease, LeaseLost, NodeId, Urgency};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore, mpsc, oneshot};

use super::bells::{self, Loudness};
use super::chores::{self, Won};
use super::draft::Found;
use super::follower::{self, Decision, Outstanding, Unanswered, Waiter};
use super::outline::Outline;
use super::tempo::Tempo;
use super::ticket::{Request, Ticket};
use super::{HOLDING_KIND, carrier};
use crate::collect::pin;
use crate::ledger::Ledger;
use crate::table::Common;
use crate::{Definition, Error, Result, Version};

/// How long a client is kept waiting before it is told that the outcome is unknown.
const CONFIRM_WITHIN: Duration = Duration::from_secs(30);
/// The memory that unanswered requests for one table may take.
const MOST_WAITING_BYTES: usize = 32 << 20;
/// A ticket takes no more requests once it is this large.
const FULL_TICKET_BYTES: usize = 128 << 10;
/// How often a request is sent, if its tickets keep being refused for damage.
const MOST_SENDINGS: usize = 3;
/// A basis that was recent still is after this long.
const PROMPT_PIN: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(500);

/// The handle on a writer. Dropping it stops the writer's work.
#[derive(Debug)]
pub(crate) struct Writer {
    context: Arc<Context>,
    queue: mpsc::UnboundedSender<(Request, Waiter)>,
    memory: Arc<Semaphore>,
    _work: Task<()>,
    chores: Task<()>,
}

/// A node's lane in one table, which must be remembered for as long as its lease.
#[derive(Debug)]
pub(crate) struct OwnLane {
    pub(crate) lease: Lease,
    /// Taken before anything is written to the table.
    hold: OnceCell<Hold>,
    /// The slot for the next ticket, and the basis of them all.
    next: Mutex<(Slot, Version)>,
}

impl OwnLane {
    pub(crate) fn new(lease: Lease) -> OwnLane {
        OwnLane { lease, hold: OnceCell::new(), next: Mutex::default() }
    }
}

/// What the parts of a writer share.
#[derive(Debug)]
pub(crate) struct Context {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) lease: Lease,
    pub(crate) common: Arc<Common>,
    pub(crate) unanswered: Unanswered,
    lane: Arc<OwnLane>,
    /// The table as last seen. It may since have been dropped.
    definition: Mutex<Option<Arc<Definition>>>,
    /// Open while this node is carrying.
    to_carrier: Mutex<Option<mpsc::UnboundedSender<Found>>>,
    stints: mpsc::UnboundedSender<mpsc::UnboundedReceiver<Found>>,
    wins: mpsc::UnboundedSender<Won>,
    ringing: Mutex<BTreeMap<NodeId, Task<()>>>,
    /// The damage that last kept this node from following or extending the ledger, and when.
    damage: Watched<Option<(Moment, Error)>>,
}

impl Writer {
    /// A writer that starts reading the ledger at `outline`, which is from before its first ticket.
    pub(crate) fn start(
        ledger: Arc<Ledger>,
        lane: Arc<OwnLane>,
        outline: Outline,
        common: Arc<Common>,
    ) -> Writer {
        let (queue, requests) = mpsc::unbounded_channel();
        let (stints, stint_receiver) = mpsc::unbounded_channel();
        let (wins, win_receiver) = mpsc::unbounded_channel();
        let context = Arc::new(Context {
            ledger,
            lease: lane.lease.clone(),
            common,
            unanswered: Unanswered::default(),
            lane,
            definition: Mutex::new(outline.definition.clone()),
            to_carrier: Mutex::default(),
            stints,
            wins,
            ringing: Mutex::default(),
            damage: Watched::default(),
        });
        let running = context.clone();
        let work = context.ledger.bucket.spawn(async move {
            let lane = async {
                let is_fenced = tokio::select! {
                    biased;
                    ended = running.post_all(requests) => matches!(ended, Err(Error::LeaseLost(_))),
                    _ = follower::follow(&running, outline) => true,
                };
                // Dropping the waiters tells them that their outcome is unknown.
                running.unanswered.tickets.lock().clear();
                if is_fenced {
                    running.lease.abandon();
                }
            };
            let carrier = running.carry_when_asked(stint_receiver);
            tokio::select! {
                biased;
                _ = running.lease.lost() => running.unanswered.tickets.lock().clear(),
                _ = futures::future::join(lane, carrier) => {}
            }
        });
        let (ledger, lease) = (context.ledger.clone(), context.lease.clone());
        let chores = context.ledger.bucket.spawn(async move {
            tokio::select! {
                biased;
                _ = lease.lost() => {}
                () = chores::run(ledger, win_receiver) => {}
            }
        });
        let memory = Arc::new(Semaphore::new(MOST_WAITING_BYTES));
        Writer { context, queue, memory, _work: work, chores }
    }

    /// Whether every request that it was given has been answered or given up before it was in a ticket.
    pub(crate) fn is_idle(&self) -> bool {
        self.memory.available_permits() == MOST_WAITING_BYTES
    }

    /// Stops a writer that is idle, and returns the lane for another to go on with. If it was carrying
    /// for others, they step in.
    pub(crate) fn retire(self) -> Arc<OwnLane> {
        self.chores.detach();
        self.context.lane.clone()
    }

    pub(crate) fn context(&self) -> &Context {
        &self.context
    }

    /// Has the ledger decide `request`.
    pub(crate) async fn submit(&self, request: Request) -> Result<Decision> {
        self.context.ledger.bucket.check_may_write()?;
        let env = self.context.ledger.bucket.env();
        let began = env.now();
        let send = async {
            // Nothing in a ticket that is refused for damage was applied, and the next may be sound.
            for _ in 1..MOST_SENDINGS {
                match self.send(request.clone()).await {
                    Err(error) if error.is_damage() => {
                        tracing::warn!(%error, "sending a request again")
                    }
                    decided => return decided,
                }
            }
            self.send(request).await
        };
        let since_began = |damage: &Option<(Moment, Error)>| {
            damage.as_ref().filter(|(at, _)| *at >= began).map(|(_, error)| error.clone())
        };
        tokio::select! {
            biased;
            decided = send => decided,
            error = self.context.damage.until(since_began) => Err(error),
            () = env.sleep(CONFIRM_WITHIN) => Err(Error::Unconfirmed),
        }
    }

    async fn send(&self, request: Request) -> Result<Decision> {
        let Context { ledger, lease, common, .. } = &*self.context;
        let memory = self.memory.clone().try_acquire_many_owned(request.size_bytes() as u32);
        let memory = memory.map_err(|_| Error::Overloaded(ledger.table.clone()))?;
        let (reply, decision) = oneshot::channel();
        let (awaited, _under_way) = common.abandoned.follow(lease);
        let sent = self.queue.send((request, Waiter { reply, _memory: memory, _under_way }));
        sent.map_err(|_| LeaseLost(lease.node()))?;
        match decision.await {
            Ok(decision) => {
                awaited.decided();
                decision
            }
            Err(_) if lease.is_lost() => Err(LeaseLost(lease.node()).into()),
            Err(_) => Err(Error::Unconfirmed),
        }
    }
}

impl Context {
    /// Names the table in the lease, so that whoever fences this node closes its lane and ledger.
    pub(crate) async fn hold(&self) -> std::result::Result<(), LeaseLost> {
        let holding = Holding { kind: HOLDING_KIND.into(), name: self.ledger.table.to_string() };
        self.lane
            .hold
            .get_or_try_init(|| self.lease.hold(holding, Urgency::Relaxed))
            .await
            .map(drop)
    }

    /// Holds the table, and returns the lane's basis. A heartbeat comes after the reading, so any
    /// fence in this node's lane is in that version or a later one.
    ///
    /// A lane whose basis is behind the horizon is closed at once, which costs this node its lease. The pin
    /// stops every collector that sees it. The others stay short of a version that was recent when it landed.
    async fn open_lane(&self) -> std::result::Result<(Version, Hold), LeaseLost> {
        let (ledger, env) = (&self.ledger, self.ledger.bucket.env());
        let basis = self.read_basis().await;
        let began = env.now();
        let pin = pin::for_lane(&self.lease, &ledger.table, basis);
        let held = futures::future::try_join(self.hold(), pin);
        let (held, is_recent) = futures::join!(held, Outline::is_recent(ledger, basis));
        let ((), pin) = held?;
        if matches!(is_recent, Ok(true)) && env.since(began) < PROMPT_PIN {
            return Ok((basis, pin));
        }
        let mut basis = self.read_basis().await;
        if !matches!(Outline::is_recent(ledger, basis).await, Ok(true)) {
            basis = ledger.latest().await.map_or(basis, |state| state.next);
        }
        self.lease.confirm().await.map(|()| (basis, pin))
    }

    async fn read_basis(&self) -> Version {
        let env = self.ledger.bucket.env();
        loop {
            match Outline::recent_basis(&self.ledger).await {
                Ok(basis) => return basis,
                Err(error) => self.report("cannot open a lane", error),
            }
            env.sleep(env.jitter(RETRY)).await;
        }
    }

    /// Logs why background work has failed. Waiting will not mend damage, so that also ends the wait
    /// of every client. Their tickets stay, and their outcome is unknown.
    pub(crate) fn report(&self, what: &str, error: Error) {
        tracing::warn!(table = %self.ledger.table, %error, "{what}");
        if error.is_damage() {
            let now = self.ledger.bucket.env().now();
            *self.common.abandoned.damage_met_at.lock() = Some(now);
            self.damage.change(|damage| *damage = Some((now, error)));
        }
    }

    pub(crate) fn is_held(&self) -> bool {
        self.lane.hold.initialized()
    }

    pub(crate) fn last_seen_table(&self) -> Option<Arc<Definition>> {
        self.definition.lock().clone()
    }

    pub(crate) fn table_seen(&self, definition: Option<Arc<Definition>>) {
        *self.definition.lock() = definition;
    }

    /// Turns queued requests into tickets, one at a time, until the lane is fenced.
    async fn post_all(&self, mut queue: mpsc::UnboundedReceiver<(Request, Waiter)>) -> Result<()> {
        let bucket = &self.ledger.bucket;
        let (mut slot, mut basis) = *self.lane.next.lock();
        let mut last_posted: Option<Moment> = None;
        let mut backlog = std::collections::VecDeque::new();
        loop {
            if backlog.is_empty() {
                backlog.push_back(queue.recv().await.ok_or(Error::Unconfirmed)?);
            }
            let mut pin = None;
            if slot == Slot::FIRST {
                (basis, pin) = self.open_lane().await.map(|(basis, pin)| (basis, Some(pin)))?;
            }
            self.lease.renewed().await?;
            backlog.extend(std::iter::from_fn(|| queue.try_recv().ok()));
            backlog.retain(|(_, waiter)| !waiter.reply.is_closed());
            let Some(first) = backlog.pop_front() else { continue };

            let mut bytes =
                if first.0.is_append() { first.0.size_bytes() } else { FULL_TICKET_BYTES };
            let mut taken = vec![first];
            while let Some(next) =
                backlog.pop_front_if(|next| bytes < FULL_TICKET_BYTES && next.0.is_append())
            {
                bytes += next.0.size_bytes();
                taken.push(next);
            }
            let now = bucket.env().now();
            let tempo = Tempo::after(last_posted.replace(now).map(|last| now - last));
            // The ticket may be answered, and this writer retired, before its PUT is.
            *self.lane.next.lock() = (slot.next(), basis);
            self.post(slot, basis, taken, tempo, pin).await?;
            slot = slot.next();
            // Requests that come close together share a ticket, and the carrier can keep up.
            if bytes < FULL_TICKET_BYTES {
                bucket.env().sleep_until(now + bucket.round_trip() * 3 / 2).await;
            }
        }
    }

    async fn post(
        &self,
        slot: Slot,
        basis: Version,
        requests: Vec<(Request, Waiter)>,
        tempo: Tempo,
        pin: Option<Hold>,
    ) -> Result<()> {
        let (bucket, node) = (&self.ledger.bucket, self.lease.node());
        let (requests, waiters) = requests.into_iter().unzip();
        let ticket = Arc::new(Ticket::Requests { basis, requests });
        let key = self.ledger.table.ticket_key(node, slot);
        let bytes = ticket.encode(&key).expect("requests that passed their checks can be encoded");
        self.unanswered.tickets.lock().push_back(Outstanding {
            slot,
            ticket: ticket.clone(),
            waiters,
            tempo,
            sent_at: bucket.env().now(),
            has_landed: false,
            table_when_sent: None,
            _pin: pin,
        });
        self.unanswered.news.notify_one();
        if tempo == Tempo::Rested {
            self.ring(node, Loudness::MainBell);
        }

        // The slot cannot be left in doubt: the next ticket depends on it.
        loop {
            match bucket.claim(&key, bytes.clone()).await {
                Ok(Claim::Won) => break,
                Ok(Claim::Lost(_)) => return Err(LeaseLost(node).into()),
                Err(error) => tracing::warn!(%key, %error, "cannot post a ticket"),
            }
            bucket.env().sleep(bucket.env().jitter(RETRY)).await;
        }
        if let Some(posted) = self.unanswered.tickets.lock().back_mut() {
            posted.has_landed = true;
        }
        self.hand_over(Found { node, slot, ticket });
        self.unanswered.news.notify_one();
        Ok(())
    }

    fn ring(&self, lane: NodeId, loudness: Loudness) {
        let (bucket, table) = (self.ledger.bucket.clone(), self.ledger.table.clone());
        let ring = self
            .ledger
            .bucket
            .spawn(async move { bells::ring(&bucket, &table, lane, loudness).await });
        let mut ringing = self.ringing.lock();
        ringing.retain(|_, ring| !ring.is_finished());
        ringing.insert(lane, ring);
    }

    /// Asks whoever is carrying to look at `lane`, in the background.
    pub(crate) fn ring_again(&self, lane: NodeId) {
        self.ring(lane, Loudness::SideBellToo);
    }

    pub(crate) fn is_carrying(&self) -> bool {
        self.to_carrier.lock().as_ref().is_some_and(|carrier| !carrier.is_closed())
    }

    /// Starts carrying, with our own tickets first, unless we already are.
    pub(crate) fn step_in(&self) {
        assert!(self.is_held(), "a ledger is named in the lease before it is written");
        let mut to_carrier = self.to_carrier.lock();
        if to_carrier.as_ref().is_none_or(|carrier| carrier.is_closed()) {
            let (sender, receiver) = mpsc::unbounded_channel();
            for own in self.unanswered.landed(self.lease.node()) {
                sender.send(own).ok();
            }
            self.stints.send(receiver).ok();
            *to_carrier = Some(sender);
        }
    }

    /// Gives a ticket that is in its slot to the carrier on this node, if there is one.
    pub(crate) fn hand_over(&self, found: Found) {
        if let Some(carrier) = &*self.to_carrier.lock() {
            carrier.send(found).ok();
        }
    }

    pub(crate) fn won(&self, won: Won) {
        self.common.wins.change(|wins| wins.insert(self.ledger.table.clone(), won.entry.version));
        self.wins.send(won).ok();
        self.unanswered.news.notify_one();
    }

    async fn carry_when_asked(
        &self,
        mut stints: mpsc::UnboundedReceiver<mpsc::UnboundedReceiver<Found>>,
    ) {
        while let Some(own_tickets) = stints.recv().await {
            if let Err(error) = carrier::carry(self, own_tickets).await {
                self.report("stopped carrying", error);
            }
        }
    }
}
