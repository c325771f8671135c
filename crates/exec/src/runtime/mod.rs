//! Running work within the node's means: a place in the queue, a share of memory, the right threads.
//!
//! No estimate decides any of that. Every query starts at once, as [`Class::Light`]. The [`scheduler`]
//! gives it threads ahead of those that have had more, and it takes [`memory`] as it needs it. It is judged by what it has
//! used, and not by how long that has taken.
//!
//! Only when the node's memory is all given out does anything queue. Until its first row has left a query
//! can simply be started again, so one that cannot have the memory that it needs waits for a grant of
//! it, and one that does not fit even then is rerun alone. Only a query that fails alone is too large,
//! and not even that one if writes or merges had taken its memory. That makes the verdict independent of
//! the load.

mod account;
mod admission;
pub mod batches;
pub mod cancel;
mod compute;
mod config;
mod cores;
mod fast_path;
mod footprint;
mod memory;
pub mod meter;
mod outbox;
mod pace;
mod profile;
mod quota;
pub mod rewrites;
mod scheduler;
mod spill;
mod threads;
mod traffic;

use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use apiary_bucket::{Env, Moment, Task};
use arrow::array::RecordBatch;
use datafusion::common::DataFusionError;
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::execution::object_store::ObjectStoreUrl;
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};

pub use self::account::{Account, Fitting, Scanning, UnderWay, thread_cpu};
pub use self::admission::SwarmAdmissionClass;
use self::admission::{Admission, Place};
pub use self::admission::{Class, MAX_WAIT, User};
pub use self::compute::Compute;
pub use self::config::{Config, DiskCache};
use self::fast_path::{FastPath, KnownHeavy, Tries, Try};
pub use self::fast_path::{QueuePosition, statement_hash};
pub use self::footprint::Footprint;
pub use self::memory::Cache;
use self::memory::{GRANTS_PERCENT, Memory, Share};
use self::outbox::{Outbox, Signals};
pub use self::profile::{Activity, Profile};
pub(crate) use self::quota::available_cores;
use self::scheduler::Scheduler;
pub(crate) use self::scheduler::spawn;
pub use self::scheduler::with_current_query;
use self::spill::Spills;
pub use self::traffic::Traffic;
use crate::error::{Error, ErrorKind, Result};

/// How long a query may run without a grant of memory, unless it has been [delayed](Runner::until_overdue).
const LIGHT_TIME: Duration = Duration::from_secs(3);
/// A statement is not cut short in its planning before it has had this much of a processor.
const LIGHT_PLANNING_CPU: Duration = Duration::from_millis(400);

const HELD_BACK_BYTES: usize = 256 * 1024;

/// If the threads are held, a statement that has an ordinary place waits this long for the fast path.
const FAST_PATH_WAIT: Duration = Duration::from_secs(1);

/// A client is slow once its query has been seen to wait for it this many times in a row.
const SLOW_CLIENT_LOOKS: u32 = 5;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Spilling may take this many times the node's memory on disk.
const SPILL_PER_MEMORY: u64 = 16;

/// Unless it is bounded, the first merge of spilled runs takes all the memory that there is.
const MAX_MERGED_RUNS: usize = 8;

/// Rows as they come. It can be polled on any runtime, and dropping it cancels the work.
pub type Rows = BoxStream<'static, Result<RecordBatch>>;

#[derive(Debug)]
pub struct Runner {
    env: Env,
    pub compute: Compute,
    pub admission: Admission,
    pub memory: Arc<Memory>,
    runtime: RuntimeEnv,
    spills: Spills,
    known_heavy: Arc<KnownHeavy>,
    tries: Arc<Tries>,
    _watcher: Task<()>,
}

impl Runner {
    pub fn new(env: Env, compute: Compute, config: Config) -> Result<Runner> {
        let Config { memory_bytes, spill_dir, trim_heap, .. } = config;
        let memory = Arc::new(Memory::new(env.clone(), memory_bytes as usize));
        let spills = Spills::start(&env, spill_dir, SPILL_PER_MEMORY * memory_bytes.max(1 << 30));
        let spills = spills.map_err(DataFusionError::IoError)?;
        let disk = DiskManagerBuilder::default()
            .with_temp_file_factory(Arc::new(spills.clone()))
            .with_max_spill_merge_fan_in(MAX_MERGED_RUNS);
        let runtime = RuntimeEnvBuilder::new().with_disk_manager_builder(disk).build()?;
        // No statement that names a file is allowed. Should one slip through, it finds no way out.
        runtime.deregister_object_store(ObjectStoreUrl::local_filesystem().as_ref())?;
        Ok(Runner {
            admission: Admission::new(env.clone(), GRANTS_PERCENT),
            _watcher: env
                .spawn(Arc::clone(&memory).watch(trim_heap, Arc::clone(compute.scheduler()))),
            env,
            compute,
            memory,
            runtime,
            spills,
            known_heavy: Arc::default(),
            tries: Arc::default(),
        })
    }

    pub async fn admit(&self, class: Class, account: &Account) -> Result<Permit> {
        self.admit_since(self.env.now(), class, account).await
    }

    /// A light permit that takes no place in the queue, for a small step of work that has been admitted before.
    /// Its caller may hold a place, and so must not wait for another.
    pub fn admit_at_once(&self, account: &Account) -> Permit {
        let grant = self.admission.empty_grant(account.user());
        self.permit(self.env.now(), Class::Light, grant, account, None)
    }

    /// As [`Runner::admit`], but the minute that it may wait for a grant is counted from when it `arrived`.
    async fn admit_since(
        &self,
        arrived: Moment,
        class: Class,
        account: &Account,
    ) -> Result<Permit> {
        let (admission, user) = (&self.admission, account.user());
        let admitted = async {
            if class == Class::Light {
                return Ok((Some(admission.enter_light(user).await?), admission.empty_grant(user)));
            }
            let places = self.memory.grant_for(class);
            let grant = admission.grant_since(arrived, places, account).await?;
            if class == Class::Alone {
                self.memory.heavy_work_gone().await;
            }
            Ok::<_, Error>((None, grant))
        };
        let (place, grant) = queueing(account, admitted).await?;
        let permit = self.permit(arrived, class, grant, account, None);
        permit.share.hold(place);
        Ok(permit)
    }

    /// Waits for the grant of a query that runs for long. Its minute is counted from when it `arrived`.
    async fn admit_for_long(&self, arrived: Moment, account: &Account) -> Result<Permit> {
        let grant = self.admission.grant_since(arrived, self.memory.long_grant(), account);
        Ok(self.permit(arrived, Class::Heavy, queueing(account, grant).await?, account, None))
    }

    fn permit(
        &self,
        arrived: Moment,
        class: Class,
        grant: Place,
        account: &Account,
        fast_path: Option<Arc<FastPath>>,
    ) -> Permit {
        let share = self.memory.share(class, grant, account.clone(), fast_path);
        let memory_pool = Arc::clone(&share) as Arc<dyn MemoryPool>;
        let runtime = Arc::new(RuntimeEnv { memory_pool, ..self.runtime.clone() });
        let (env, compute) = (self.env.clone(), self.compute.clone());
        Permit { class, arrived, can_restart: false, share, runtime, env, compute }
    }

    /// Waits for the first permit of the light statement whose text has this `hash`. It comes with a position
    /// in the queue if it is only for a try in the [fast path](fast_path).
    pub async fn admit_statement(
        &self,
        account: &Account,
        hash: u64,
    ) -> Result<(Permit, Option<QueuePosition>)> {
        let (user, arrived) = (account.user(), self.env.now());
        let mut queued = self.admission.queue_light(user);
        let Some((place, tried)) =
            queueing(account, self.fast_path_before(&mut queued, user, hash)).await?
        else {
            let place = queueing(account, queued.wait()).await?;
            return Ok((self.light_permit(arrived, place, account, None), None));
        };
        self.compute.scheduler().open_fast_path();
        let fast_path = Arc::new(FastPath::keeping(queued, tried, Arc::clone(&self.known_heavy)));
        let permit = self.light_permit(arrived, place, account, Some(Arc::clone(&fast_path)));
        Ok((permit, Some(QueuePosition(fast_path))))
    }

    /// Waits for the next permit of a statement that has been cut short, and has `waited` since it came. It has a
    /// `position` if that happened in the fast path, and otherwise it has planned for too long.
    pub async fn admit_again(
        &self,
        waited: Duration,
        account: &Account,
        position: Option<QueuePosition>,
    ) -> Result<Permit> {
        let arrived = self.env.now().earlier_by(waited);
        let Some(position) = position else { return self.admit_for_long(arrived, account).await };
        let queued = position.0.take_queued();
        let queued = queued.unwrap_or_else(|| self.admission.queue_light(account.user()));
        Ok(self.light_permit(arrived, queueing(account, queued.wait()).await?, account, None))
    }

    fn light_permit(
        &self,
        arrived: Moment,
        place: Place,
        account: &Account,
        fast_path: Option<Arc<FastPath>>,
    ) -> Permit {
        let grant = self.admission.empty_grant(account.user());
        let mut permit = self.permit(arrived, Class::Light, grant, account, fast_path);
        permit.share.hold(Some(place));
        permit.can_restart = true;
        permit
    }

    /// Whether the process should end, because threads go on working for statements that have ended.
    /// It is given longer unless that `costs_little`.
    pub fn has_stuck_threads(&self, costs_little: bool) -> bool {
        self.compute.scheduler().threads_are_stuck(costs_little || self.memory.is_near_limit())
    }

    /// A place in the fast path, unless the statement is known to be heavy, or the place that is `queued` for comes
    /// first and is of use.
    async fn fast_path_before(
        &self,
        queued: &mut Place,
        user: &User,
        hash: u64,
    ) -> Result<Option<(Place, Try)>> {
        let ordinary = async {
            queued.until_called().await?;
            if self.compute.scheduler().is_hogged() {
                self.env.sleep(FAST_PATH_WAIT).await;
            }
            Ok(None)
        };
        let fast_path = async {
            loop {
                let place = self.admission.enter_fast_path(user).await?;
                if self.known_heavy.contains(&self.env, hash) {
                    return Ok::<_, Error>(None);
                }
                if let Some(tried) = self.tries.begin(hash) {
                    return Ok(Some((place, tried)));
                }
                drop(place);
                self.tries.until_room_for(hash).await;
            }
        };
        tokio::select! {
            biased;
            none = ordinary => none,
            Ok(place) = fast_path => Ok(place),
        }
    }

    /// Waits for `time`, and for as long again as other queries keep that of `account` from the threads.
    pub async fn until_served(&self, account: &Account, time: Duration) {
        let (mut left, mut preempted) = (time, account.profile().preempted);
        while !left.is_zero() {
            self.env.sleep(left).await;
            let before = std::mem::replace(&mut preempted, account.profile().preempted);
            left = preempted - before;
        }
    }

    /// Runs the stream that `start` makes, as often and in as high a class as it takes to get its
    /// first rows or its end.
    pub async fn stream<S>(
        self: &Arc<Self>,
        mut permit: Permit,
        start: impl Fn(&Permit) -> S,
    ) -> Result<Rows>
    where
        S: Stream<Item = Result<RecordBatch>> + Send + 'static,
    {
        loop {
            let (class, arrived, share) = (permit.class, permit.arrived, Arc::clone(&permit.share));
            let fitting = share.account.fitting();
            let mut rows = self.produce(start(&permit), permit);
            let (first, had_its_turn) = {
                let mut first = pin!(first_rows_in(&mut rows, share.fast_path.as_deref()));
                *share.awaits_first_rows.lock() = true;
                let in_time = tokio::select! {
                    biased;
                    first = &mut first => Some(first),
                    () = self.until_overdue(&share) => None,
                };
                *share.awaits_first_rows.lock() = false;
                match in_time {
                    // The rest of these rows will not come.
                    Some(Ok(_)) if class == Class::Light && share.is_stopped_for_memory() => {
                        (Some(Err(share.blame(Error::stopped()))), false)
                    }
                    None if share.may_run_long() => {
                        (self.unless_in_the_way(&share, first).await, true)
                    }
                    first => (first, class != Class::Light),
                }
            };
            // If batches that fit were not enough, all that is left is to have fewer of them.
            if fitting.rows.is_some() && matches!(first, Some(Err(_))) {
                share.account.note_need_of_one_thread();
            }
            let next = match first {
                Some(Ok(first)) => return Ok(stream::iter(first).map(Ok).chain(rows).boxed()),
                Some(Err(error)) if share.account.may_fit_now(&error, fitting) => {
                    Some(Class::Alone)
                }
                Some(Err(error)) if !error.may_fit_alone() => return Err(error),
                Some(Err(_)) => Some(share.next_class()),
                None => None,
            };
            // Nobody can follow or cancel a try in the fast path, so it must not grow into a long one.
            if let Some(fast_path) = &share.fast_path {
                return Err(fast_path.cut_short());
            }
            drop(rows);
            tracing::debug!(?class, ?next, "starting a query again with a grant of memory");
            share.account.note(|profile| profile.restarts += 1);
            permit = match next {
                Some(class) if had_its_turn => self.admit(class, &share.account).await?,
                Some(class) => self.admit_since(arrived, class, &share.account).await?,
                None => self.admit_for_long(arrived, &share.account).await?,
            };
        }
    }

    /// Returns when a query that has sent no rows must have a grant to go on. A light question that a slow board, card or
    /// store has delayed needs none, or it would wait for the end of whatever scans have them all.
    async fn until_overdue(&self, share: &Share) {
        self.env.sleep(LIGHT_TIME).await;
        let goes_on = || !share.may_run_long() && share.is_light() && !share.is_worth_freeing();
        if share.fast_path.is_none()
            && goes_on()
            && let Some(_place) = self.admission.delayed_place(share.account.user())
        {
            share.hold(None);
            while goes_on() {
                self.env.sleep(LOOK_INTERVAL).await;
            }
        }
    }

    /// Waits for the `first` rows of a long query, or gives its grant up if that is owed to another client.
    async fn unless_in_the_way<T>(
        &self,
        share: &Arc<Share>,
        first: impl Future<Output = T>,
    ) -> Option<T> {
        let next_to_go = || self.memory.next_to_make_way(self.admission.places_owed()?);
        let make_way = async {
            while !next_to_go().is_some_and(|next| Arc::ptr_eq(&next, share)) {
                self.env.sleep(LOOK_INTERVAL).await;
            }
            share.close();
        };
        share.can_make_way.store(true, Relaxed);
        let first = tokio::select! {
            biased;
            first = first => Some(first),
            () = make_way => None,
        };
        share.can_make_way.store(false, Relaxed);
        first
    }

    /// Pulls `batches` on the permit's threads. The permit is given up as soon as they end.
    fn produce(
        self: &Arc<Self>,
        batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static,
        mut permit: Permit,
    ) -> Rows {
        let signals = Arc::new(Signals::default());
        let (mut outbox, mut receiver) =
            Outbox::new(self.env.clone(), self.spills.spool(), Arc::clone(&signals));
        // Outside the fast path it is `stream` that minds the time, since it knows whether rows have left.
        permit.can_restart = permit.share.fast_path.is_some();
        let share = Arc::clone(&permit.share);
        let pump = permit.run(async move {
            let mut batches = pin!(batches);
            while let Some(batch) = batches.next().await {
                outbox.push(batch?, share.holds_back_answer.load(Relaxed)).await?;
            }
            Ok(outbox)
        });
        let this = Arc::clone(self);
        let supervisor = self.env.spawn(async move {
            let mut outbox = tokio::select! {
                biased;
                outcome = pump => outcome?,
                error = this.supervise(&permit.share, &signals) => return Err(error),
            };
            drop(permit);
            outbox.drain().await
        });
        let rows = async_stream::try_stream! {
            while let Some(batch) = receiver.recv().await {
                yield batch;
            }
            supervisor.await?;
        };
        rows.fuse().boxed()
    }

    /// A query that has sent rows cannot start again. It leaves the light admission class to others all the same,
    /// and queues for a grant while it runs. Returns only if that queue refuses it.
    async fn move_up_when_overdue(&self, share: &Share) -> Error {
        self.env.sleep(2 * LIGHT_TIME).await;
        while *share.awaits_first_rows.lock() {
            self.env.sleep(LOOK_INTERVAL).await;
        }
        share.hold(None);
        if !share.may_run_long() {
            match self.admission.grant(self.memory.long_grant(), share.account.user()).await {
                Ok(grant) => share.hold(Some(grant)),
                Err(error) => return error,
            }
        }
        std::future::pending().await
    }

    /// Keeps a query from holding what others wait for, merely because it lasts or its client is slow. One
    /// that needs little memory then goes on without a grant, and any other puts its rows on disk.
    async fn supervise(&self, share: &Share, signals: &Signals) -> Error {
        let (admission, user) = (&self.admission, share.account.user());
        let do_without_grant = async {
            loop {
                self.until_in_the_way(signals).await;
                let place = admission.slow_reader_place(user);
                if place.is_some_and(|it| share.give_up_grant(admission.empty_grant(user), it)) {
                    return;
                }
                signals.must_spool.cancel();
            }
        };
        tokio::select! {
            error = self.move_up_when_overdue(share) => return error,
            () = do_without_grant => {}
        }
        // A later part of it may need a grant again.
        loop {
            self.until_in_the_way(signals).await;
            if share.has_grant() {
                signals.must_spool.cancel();
            }
        }
    }

    /// Returns once a query waits for a slow client while others wait for memory.
    async fn until_in_the_way(&self, signals: &Signals) {
        let mut looks = 0;
        while looks < SLOW_CLIENT_LOOKS || !self.admission.is_grant_awaited() {
            self.env.sleep(LOOK_INTERVAL).await;
            looks = if signals.awaits_client.load(Relaxed) { looks + 1 } else { 0 };
        }
    }
}

/// The account of the query that this thread works for, if that runs [alone](Class::Alone).
pub fn account_if_alone() -> Option<Account> {
    let if_alone = |share: &Share| (share.class == Class::Alone).then(|| share.account.clone());
    scheduler::with_current_query(if_alone).flatten()
}

/// Keeps the answer of the query that this thread works for on disk until it is whole, so that the query can start
/// again however late it fails.
pub fn hold_back_answer() {
    scheduler::with_current_query(|share| share.holds_back_answer.store(true, Relaxed));
}

async fn queueing<T>(account: &Account, wait: impl Future<Output = T>) -> T {
    account.time(|profile| &mut profile.queue, wait).await
}

/// Holds back the start of an answer, so that a short one is either whole or a clear error. `rows` must be fused.
pub async fn first_rows(rows: &mut Rows) -> Result<Vec<RecordBatch>> {
    let (mut batches, mut bytes) = (Vec::new(), 0);
    while bytes < HELD_BACK_BYTES {
        let Some(batch) = rows.try_next().await? else { break };
        bytes += held_bytes(&batch);
        batches.push(batch);
    }
    Ok(batches)
}

fn held_bytes(batch: &RecordBatch) -> usize {
    batch.get_array_memory_size().max(1024)
}

/// Only a whole answer leaves the `fast_path` admission class, since a query that has sent rows could not be cut short.
async fn first_rows_in(rows: &mut Rows, fast_path: Option<&FastPath>) -> Result<Vec<RecordBatch>> {
    let batches = first_rows(rows).await?;
    match fast_path {
        Some(fast_path) if rows.try_next().await?.is_some() => Err(fast_path.cut_short()),
        _ => Ok(batches),
    }
}

/// Leave to run one piece of work, given up when dropped.
#[derive(Debug)]
pub struct Permit {
    class: Class,
    /// When its statement first asked for one.
    arrived: Moment,
    /// Whether work that is [cut short](Error::cut_short) will be started again.
    can_restart: bool,
    share: Arc<Share>,
    runtime: Arc<RuntimeEnv>,
    env: Env,
    compute: Compute,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.share.close();
    }
}

impl Permit {
    /// The class that it was granted in.
    pub fn class(&self) -> Class {
        self.class
    }

    /// The class to try next, if the work has run out of memory.
    pub fn next_class(&self) -> Class {
        self.share.next_class()
    }

    pub fn account(&self) -> &Account {
        &self.share.account
    }

    /// The memory that heavy work may count on.
    pub fn memory_bytes(&self) -> usize {
        self.share.fair_bytes()
    }

    /// The work's memory pool and the node's spill directory.
    pub fn runtime(&self) -> Arc<RuntimeEnv> {
        Arc::clone(&self.runtime)
    }

    /// Starts `work` on the query threads. A panic becomes an error. The work is cancelled if the
    /// returned future is dropped, or if the node would otherwise run out of memory.
    pub fn run<T, F>(&self, work: F) -> impl Future<Output = Result<T>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let share = Arc::clone(&self.share);
        let work = share.stopped.clone().run_until_cancelled_owned(work);
        let scheduler = Arc::clone(self.compute.scheduler());
        let task = scheduler.spawn(Arc::clone(&share), work.boxed());
        let (env, can_restart) = (self.env.clone(), self.can_restart);
        async move {
            let outcome = tokio::select! {
                biased;
                outcome = AssertUnwindSafe(task).catch_unwind() => outcome,
                error = outstay(&env, &scheduler, &share), if can_restart => return Err(error),
            };
            match outcome {
                _ if let Some(error) = share.failure.get() => Err(share.blame(error.clone())),
                Ok(Some(outcome)) => {
                    outcome.unwrap_or_else(|| Err(Error::stopped())).map_err(|it| share.blame(it))
                }
                Ok(None) => Err(Error::new(ErrorKind::Unavailable, "the node is shutting down")),
                Err(panic) => Err(Error::panicked(&*panic)),
            }
        }
    }
}

/// Returns if the step that a light statement is at has had its time, and the statement must wait for more.
async fn outstay(env: &Env, scheduler: &Scheduler, share: &Share) -> Error {
    if let Some(fast_path) = &share.fast_path {
        return fast_path.run_out(env, &share.account).await;
    }
    // Waiting for the store, a thread or a core does not make a statement heavy.
    let mut busy = Duration::ZERO;
    while busy < LIGHT_TIME || scheduler.cpu_so_far(share) < LIGHT_PLANNING_CPU {
        env.sleep(LOOK_INTERVAL).await;
        busy += if share.account.is_running() { LOOK_INTERVAL } else { Duration::ZERO };
    }
    if !share.may_run_long() {
        return Error::cut_short();
    }
    share.hold(None);
    std::future::pending().await
}

#[cfg(test)]
pub mod tests;
