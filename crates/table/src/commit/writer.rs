//! One node's writes to one table, under one lease. The writer posts commit requests in the node's
//! write queue, follows the ledger for their commit results, and acts as the committer when no
//! other node does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Moment, Slot, Task, Watched};
use apiary_swarm::{Hold, Holding, Lease, LeaseLost, NodeId, Urgency};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore, mpsc, oneshot};

use super::cadence::Cadence;
use super::commit_request::{CommitRequest, Outlook, Request};
use super::draft::QueuedRequest;
use super::follower::{self, Decision, Outstanding, Unanswered, Waiter};
use super::head_hint::HeadHint;
use super::polling_rate::PollingRate;
use super::post_commit_work::{self, Won};
use super::posting::{Fate, Posting};
use super::wake_hints::{self, WakeHints};
use super::{HOLDING_KIND, committer, overseer};
use crate::collect::pin;
use crate::ledger::{Care, Ledger, Outcome};
use crate::table::Common;
use crate::{Definition, Error, Result, Version};

/// How long a client is kept waiting before it is told that the outcome is unknown.
const CONFIRM_WITHIN: Duration = Duration::from_secs(30);
/// A request that has met one reservation after another for this long is given up.
const LONGEST_RESERVED: Duration = Duration::from_secs(60);
/// The memory that unanswered requests for one table may take.
const MOST_WAITING_BYTES: usize = 32 << 20;
/// A commit request takes no more requests once it is this large.
const FULL_COMMIT_REQUEST_BYTES: usize = 128 << 10;
/// How many times in all a request is sent, if its commit requests keep being refused for damage.
const MOST_SENDINGS: usize = 3;
/// If the pin on a recent base version lands within this time, the version still counts as recent
/// and need not be read again.
const PROMPT_PIN: Duration = Duration::from_secs(1);
const CALM_AFTER: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_millis(500);

/// The handle on a writer. Dropping it stops the writer's work.
#[derive(Debug)]
pub(crate) struct Writer {
    context: Arc<Context>,
    queue: mpsc::UnboundedSender<(Request, Waiter)>,
    memory: Arc<Semaphore>,
    _work: Task<()>,
    post_commit_work: Task<()>,
}

/// A node's write queue in one table, which must be remembered for as long as its lease.
#[derive(Debug)]
pub(crate) struct OwnWriteQueue {
    pub(crate) lease: Lease,
    /// The lease's hold on the table. It is taken before anything is written, so that whoever
    /// fences this node knows to close this table to it.
    hold: OnceCell<Hold>,
    /// The slot for the next commit request, and the base version of them all.
    next: Mutex<(Slot, Version)>,
}

impl OwnWriteQueue {
    pub(crate) fn new(lease: Lease) -> OwnWriteQueue {
        OwnWriteQueue { lease, hold: OnceCell::new(), next: Mutex::default() }
    }
}

/// What the parts of a writer share.
#[derive(Debug)]
pub(crate) struct Context {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) lease: Lease,
    pub(crate) common: Arc<Common>,
    pub(crate) unanswered: Unanswered,
    write_queue: Arc<OwnWriteQueue>,
    /// The table as last seen. It may since have been dropped.
    definition: Mutex<Option<Arc<Definition>>>,
    /// The channel to this node's own committer, which is open only while that is running.
    to_committer: Mutex<Option<mpsc::UnboundedSender<QueuedRequest>>>,
    stints: mpsc::UnboundedSender<mpsc::UnboundedReceiver<QueuedRequest>>,
    wins: mpsc::UnboundedSender<Won>,
    ringing: Mutex<BTreeMap<NodeId, Task<()>>>,
    /// The damage that last kept this node from following or extending the ledger, and when that attempt began.
    damage: Watched<Option<(Moment, Error)>>,
}

impl Writer {
    /// A writer that starts reading the ledger at `head_hint`, which is from before its first commit request.
    pub(crate) fn start(
        ledger: Arc<Ledger>,
        write_queue: Arc<OwnWriteQueue>,
        head_hint: HeadHint,
        common: Arc<Common>,
    ) -> Writer {
        let (queue, requests) = mpsc::unbounded_channel();
        let (stints, stint_receiver) = mpsc::unbounded_channel();
        let (wins, win_receiver) = mpsc::unbounded_channel();
        let context = Arc::new(Context {
            ledger,
            lease: write_queue.lease.clone(),
            common,
            unanswered: Unanswered::default(),
            write_queue,
            definition: Mutex::new(head_hint.definition.clone()),
            to_committer: Mutex::default(),
            stints,
            wins,
            ringing: Mutex::default(),
            damage: Watched::default(),
        });
        let running = context.clone();
        let work = context.ledger.bucket.spawn(async move {
            let write_queue = async {
                let is_fenced = tokio::select! {
                    biased;
                    ended = running.post_all(requests) => matches!(ended, Err(Error::LeaseLost(_))),
                    _ = follower::follow(&running, head_hint) => true,
                };
                // Dropping the waiters tells them that their outcome is unknown.
                running.unanswered.commit_requests.lock().clear();
                if is_fenced {
                    running.lease.abandon();
                }
            };
            let committer = running.commit_when_asked(stint_receiver);
            tokio::select! {
                biased;
                _ = running.lease.lost() => running.unanswered.commit_requests.lock().clear(),
                _ = futures::future::join(write_queue, committer) => {}
            }
        });
        let (ledger, lease) = (context.ledger.clone(), context.lease.clone());
        let most_listed_files = context.common.most_listed_files();
        let post_commit_work = context.ledger.bucket.spawn(async move {
            tokio::select! {
                biased;
                _ = lease.lost() => {}
                () = post_commit_work::run(ledger, win_receiver, most_listed_files) => {}
            }
        });
        let memory = Arc::new(Semaphore::new(MOST_WAITING_BYTES));
        Writer { context, queue, memory, _work: work, post_commit_work }
    }

    /// Whether every submitted request has either been answered, or been given up by its client
    /// before it was put in a commit request.
    pub(crate) fn is_idle(&self) -> bool {
        self.memory.available_permits() == MOST_WAITING_BYTES
    }

    /// Stops an idle writer, and returns its write queue so that a later writer can go on from the
    /// same slot. If this node was the committer, another waiting writer takes over.
    pub(crate) fn retire(self) -> Arc<OwnWriteQueue> {
        self.post_commit_work.detach();
        self.context.write_queue.clone()
    }

    pub(crate) fn context(&self) -> &Context {
        &self.context
    }

    /// Sends `request` to be committed, and waits until a version of the ledger records its
    /// outcome. `Error::Unconfirmed` means that the outcome is unknown: the request may still be
    /// applied. It waits for any reservation to end, so the outcome is never `Reserved`.
    pub(crate) async fn submit(&self, request: Request) -> Result<Decision> {
        let Context { ledger, common, .. } = &*self.context;
        let (began, mut table_when_sent) = (ledger.bucket.env().now(), None);
        loop {
            let decision = self.submit_once(&request).await?;
            let table_when_sent = table_when_sent.get_or_insert(decision.table_when_sent).clone();
            let Outcome::Reserved(id) = decision.outcome else {
                return Ok(Decision { table_when_sent, ..decision });
            };
            if ledger.bucket.env().since(began) > LONGEST_RESERVED {
                return Err(Error::Overloaded(ledger.table.clone()));
            }
            let tables = common.tables.upgrade().ok_or(Error::Unconfirmed)?;
            tables.wait_for_part(&ledger.table, id, request.part_of.as_deref()).await?;
        }
    }

    async fn submit_once(&self, request: &Request) -> Result<Decision> {
        super::withheld::until_released().await;
        overseer::leave_to_commit().await;
        let decided = self.send_until_decided(request).await;
        let may_be_applied = match &decided {
            Ok(it) => matches!(it.outcome, Outcome::Applied | Outcome::Repeated { .. }),
            Err(error) => !matches!(error, Error::Overloaded(_)),
        };
        if !may_be_applied {
            overseer::tell(|it| it.note_turned_down());
        }
        decided
    }

    async fn send_until_decided(&self, request: &Request) -> Result<Decision> {
        self.context.ledger.bucket.check_may_write()?;
        let env = self.context.ledger.bucket.env();
        let began = env.now();
        let send = async {
            // Sending again is safe, because nothing in a commit request that is refused for damage
            // was applied. The next copy may arrive intact.
            for _ in 1..MOST_SENDINGS {
                match self.send(request.clone()).await {
                    Err(error) if error.is_damage() => {
                        tracing::warn!(%error, "sending a request again")
                    }
                    decided => return decided,
                }
            }
            self.send(request.clone()).await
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
        // A request that names every file of a large table must still get through, beside small ones.
        let bytes = request.size_bytes().min(MOST_WAITING_BYTES / 2);
        let memory = self.memory.clone().try_acquire_many_owned(bytes as u32);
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
    /// Names the table in the lease, so that whoever fences this node closes its write queue and ledger.
    pub(crate) async fn hold(&self) -> std::result::Result<(), LeaseLost> {
        let holding = Holding { kind: HOLDING_KIND.into(), name: self.ledger.table.to_string() };
        self.write_queue
            .hold
            .get_or_try_init(|| self.lease.hold(holding, Urgency::Relaxed))
            .await
            .map(drop)
    }

    /// Names the table in the lease, and returns the write queue's base version with a pin. A
    /// heartbeat lands after the base version is read, which proves that the node had not been
    /// fenced by then. So any fence in this write queue is committed in that version or a later
    /// one.
    ///
    /// The committer closes a new write queue whose base version is below the watermark, which
    /// costs this node its lease. Two things keep the watermark from passing it: a collector that
    /// sees the pin stops there, and one that has missed the pin stays below any version that was
    /// recent when the pin landed.
    async fn open_write_queue(&self) -> std::result::Result<(Version, Hold), LeaseLost> {
        let (ledger, env) = (&self.ledger, self.ledger.bucket.env());
        let base_version = self.read_base_version().await;
        let began = env.now();
        let pin = pin::for_write_queue(&self.lease, &ledger.table, base_version);
        let held = futures::future::try_join(self.hold(), pin);
        let (held, is_recent) = futures::join!(held, HeadHint::is_recent(ledger, base_version));
        let ((), pin) = held?;
        if matches!(is_recent, Ok(true)) && env.since(began) < PROMPT_PIN {
            return Ok((base_version, pin));
        }
        let mut base_version = self.read_base_version().await;
        if !matches!(HeadHint::is_recent(ledger, base_version).await, Ok(true)) {
            base_version =
                ledger.partial_latest(Care::Usual).await.map_or(base_version, |state| state.next);
        }
        self.lease.confirm().await.map(|()| (base_version, pin))
    }

    async fn read_base_version(&self) -> Version {
        let env = self.ledger.bucket.env();
        loop {
            let began = env.now();
            match HeadHint::recent_base_version(&self.ledger).await {
                Ok(base_version) => return base_version,
                Err(error) => self.report("cannot open a write queue", began, error),
            }
            env.sleep(env.jitter(RETRY)).await;
        }
    }

    /// Logs the failure of background work that started at `began`. Waiting will not mend damage,
    /// so damage is also returned to every client that was already waiting at `began`. Their commit
    /// requests stay in the write queue, and their outcome is unknown. A later client waits for the
    /// next attempt, since the damage may have been mended before it came.
    pub(crate) fn report(&self, what: &str, began: Moment, error: Error) {
        tracing::warn!(table = %self.ledger.table, %error, "{what}");
        if error.is_damage() {
            let now = self.ledger.bucket.env().now();
            *self.common.abandoned.damage_met_at.lock() = Some(now);
            self.damage.change(|damage| *damage = Some((began, error)));
        }
    }

    /// Whether a large swarm has had no job of late. Writes take about half a second longer beside scans, so without any
    /// there is time to spare, and it is spent on fewer requests.
    pub(crate) fn is_calm(&self) -> bool {
        self.common.tables.upgrade().is_some_and(|it| it.member().has_had_no_jobs_for(CALM_AFTER))
    }

    pub(crate) fn is_held(&self) -> bool {
        self.write_queue.hold.initialized()
    }

    pub(crate) fn last_seen_table(&self) -> Option<Arc<Definition>> {
        self.definition.lock().clone()
    }

    pub(crate) fn table_seen(&self, definition: Option<Arc<Definition>>) {
        *self.definition.lock() = definition;
    }

    /// Turns queued requests into commit requests, one at a time, until the write queue is fenced.
    async fn post_all(&self, mut queue: mpsc::UnboundedReceiver<(Request, Waiter)>) -> Result<()> {
        let bucket = &self.ledger.bucket;
        let (mut slot, mut base_version) = *self.write_queue.next.lock();
        let (mut last_posted, mut is_next_bundled) = (None::<Moment>, false);
        let (mut backlog, mut cadence) = (std::collections::VecDeque::new(), Cadence::default());
        loop {
            if backlog.is_empty() {
                backlog.push_back(queue.recv().await.ok_or(Error::Unconfirmed)?);
            }
            let mut pin = None;
            if slot == Slot::FIRST {
                (base_version, pin) = self
                    .open_write_queue()
                    .await
                    .map(|(base_version, pin)| (base_version, Some(pin)))?;
            }
            self.lease.renewed().await?;
            backlog.extend(std::iter::from_fn(|| queue.try_recv().ok()));
            backlog.retain(|(_, waiter)| !waiter.reply.is_closed());
            let Some(first) = backlog.pop_front() else { continue };

            let mut bytes =
                if first.0.may_share() { first.0.size_bytes() } else { FULL_COMMIT_REQUEST_BYTES };
            let mut taken = vec![first];
            while let Some(next) =
                backlog.pop_front_if(|next| bytes < FULL_COMMIT_REQUEST_BYTES && next.0.may_share())
            {
                bytes += next.0.size_bytes();
                taken.push(next);
            }
            let now = bucket.env().now();
            let polling_rate = PollingRate::after(last_posted.replace(now).map(|last| now - last));
            if taken[0].0.is_append() {
                cadence.note(now);
            }
            let due = cadence.next_due().filter(|&due| due > now);
            let timetable = self.common.bundle_sender.note(&self.ledger.table, now, due);
            let has_company = timetable.is_some();
            let outlook = Outlook {
                due_ms: due.map(|due| bucket.agreed_time_ms() + (due - now).as_millis() as i64),
                is_bundled: has_company,
            };
            let was_foretold = std::mem::replace(&mut is_next_bundled, has_company);
            let may_bundle = was_foretold
                && has_company
                && backlog.is_empty()
                && taken
                    .iter()
                    .all(|(request, _)| request.is_append() && request.part_of.is_none());
            let (requests, waiters) = taken.into_iter().unzip();
            let commit_request =
                Arc::new(CommitRequest::Requests { base_version, requests, outlook });
            let posting = Posting::new(self, slot, commit_request.clone());
            // The slot is advanced first, because the ledger may answer the commit request, and
            // this writer be retired, before the reply to the PUT arrives.
            *self.write_queue.next.lock() = (slot.next(), base_version);
            self.unanswered.commit_requests.lock().push_back(Outstanding {
                slot,
                commit_request,
                waiters,
                polling_rate,
                sent_at: now,
                landed_at: None,
                bundled: None,
                timetable: timetable.filter(|_| may_bundle),
                table_when_sent: None,
                _pin: pin,
            });
            self.unanswered.news.notify_one();
            // A later commit request must not wait behind a slot that may stay empty.
            let another = async { backlog.extend(queue.recv().await) };
            let fate = match may_bundle {
                true => Some(posting.send_in_a_bundle(another).await),
                false => None,
            };
            if fate != Some(Fate::Answered) {
                // Whatever makes one writer give up bundles makes the others do so too.
                let hints = match has_company && fate != Some(Fate::Unanswered) {
                    true => WakeHints::Routine,
                    false => WakeHints::MainAndSide,
                };
                match polling_rate {
                    PollingRate::Rested => self.wake(self.lease.node(), WakeHints::Main),
                    _ if was_foretold => self.wake(self.lease.node(), hints),
                    _ => {}
                }
                let is_unhurried = polling_rate == PollingRate::Steady && self.is_calm();
                let bucket = if is_unhurried { bucket.unhurried() } else { bucket.clone() };
                posting.fill_slot(&bucket).await?;
            }
            slot = slot.next();
            // Pausing lets requests that come close together share a commit request, so that the
            // committer can keep up.
            if bytes < FULL_COMMIT_REQUEST_BYTES {
                bucket.env().sleep_until(now + bucket.round_trip() * 3 / 2).await;
            }
        }
    }

    fn wake(&self, write_queue: NodeId, hints: WakeHints) {
        let (bucket, table) = (self.ledger.bucket.clone(), self.ledger.table.clone());
        let ring = self
            .ledger
            .bucket
            .spawn(async move { wake_hints::wake(&bucket, &table, write_queue, hints).await });
        let mut ringing = self.ringing.lock();
        ringing.retain(|_, ring| !ring.is_finished());
        ringing.insert(write_queue, ring);
    }

    /// Writes wake-up hints in the background, to ask the committer to look at `write_queue`.
    pub(crate) fn wake_again(&self, write_queue: NodeId) {
        self.wake(write_queue, WakeHints::MainAndSide);
    }

    pub(crate) fn is_committer(&self) -> bool {
        self.to_committer.lock().as_ref().is_some_and(|committer| !committer.is_closed())
    }

    /// Makes this node a committer, unless it is one already. Its own commit requests go first.
    pub(crate) fn step_in(&self) {
        assert!(self.is_held(), "a ledger is named in the lease before it is written");
        let mut to_committer = self.to_committer.lock();
        if to_committer.as_ref().is_none_or(|committer| committer.is_closed()) {
            let (sender, receiver) = mpsc::unbounded_channel();
            for own in self.unanswered.landed(self.lease.node()) {
                sender.send(own).ok();
            }
            self.stints.send(receiver).ok();
            *to_committer = Some(sender);
        }
    }

    /// Gives a commit request that is in the bucket to the committer on this node, if there is one.
    pub(crate) fn hand_over(&self, found: QueuedRequest) {
        if let Some(committer) = &*self.to_committer.lock() {
            committer.send(found).ok();
        }
    }

    pub(crate) fn won(&self, won: Won) {
        self.common.wins.change(|wins| wins.insert(self.ledger.table.clone(), won.entry.version));
        self.wins.send(won).ok();
        self.unanswered.news.notify_one();
    }

    async fn commit_when_asked(
        &self,
        mut stints: mpsc::UnboundedReceiver<mpsc::UnboundedReceiver<QueuedRequest>>,
    ) {
        while let Some(own_commit_requests) = stints.recv().await {
            let began = self.ledger.bucket.env().now();
            if let Err(error) = committer::run_committer(self, own_commit_requests).await {
                self.report("stopped carrying", began, error);
            }
        }
    }
}
