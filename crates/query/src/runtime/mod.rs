//! Running work within the node's means: a place in the queue, a share of memory, the right threads.
//!
//! No estimate decides any of that. Every query starts at once, as [`Class::Light`]. The [`scheduler`]
//! gives it threads ahead of those that have had more, and it takes [`memory`] as it needs it.
//!
//! Only when the node's memory is all given out does anything queue. Until its first row has left a query
//! can simply be started again, so one that cannot have the memory that it needs waits for a grant of
//! it, and one that does not fit even then is rerun alone. Only a query that fails alone is too large,
//! and not even that one if writes or merges had taken its memory. That makes the verdict independent of
//! the load.

mod account;
mod admission;
pub(crate) mod batches;
pub(crate) mod cancel;
mod compute;
mod config;
mod memory;
pub(crate) mod meter;
pub mod refusal;
pub(crate) mod rewrites;
mod scheduler;
mod spill;

use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use apiary_bucket::{Env, Task};
use arrow::array::RecordBatch;
use datafusion::common::DataFusionError;
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::execution::object_store::ObjectStoreUrl;
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use tokio::sync::mpsc;

pub use self::account::{Account, Profile};
use self::admission::{Admission, Place};
pub use self::admission::{Class, User};
pub use self::compute::Compute;
pub use self::config::{Config, DiskCache};
use self::memory::{GRANTS_PERCENT, Memory, Share};
use self::spill::Spills;
use crate::error::{Error, ErrorKind, Result};

/// How long a query may run without a grant of memory.
const LIGHT_TIME: Duration = Duration::from_secs(3);

const HELD_BACK_BYTES: usize = 256 * 1024;

/// An answer of no more batches than this gives up its place without waiting for the client.
const BATCHES_AHEAD: usize = 4;
/// A larger batch than this counts as several, so that very long rows wait one at a time.
const USUAL_BATCH_BYTES: usize = 2 << 20;

/// A client that takes no batch for this long loses its query, which was holding a place.
const MAX_CLIENT_STALL: Duration = Duration::from_secs(60);

/// Spilling may take this many times the node's memory on disk.
const SPILL_PER_MEMORY: u64 = 16;

/// Unless it is bounded, the first merge of spilled runs takes all the memory that there is.
const MAX_MERGED_RUNS: usize = 8;

/// Rows as they come. It can be polled on any runtime, and dropping it cancels the work.
pub type Rows = BoxStream<'static, Result<RecordBatch>>;

#[derive(Debug)]
pub(crate) struct Runner {
    env: Env,
    pub(crate) compute: Compute,
    pub(crate) admission: Admission,
    pub(crate) memory: Arc<Memory>,
    runtime: RuntimeEnv,
    _watcher: Task<()>,
}

impl Runner {
    pub(crate) fn new(env: Env, compute: Compute, config: Config) -> Result<Runner> {
        let Config { memory_bytes, spill_dir, trim_heap, .. } = config;
        let memory = Arc::new(Memory::new(env.clone(), memory_bytes as usize));
        let spills = Spills::start(&env, spill_dir, SPILL_PER_MEMORY * memory_bytes.max(1 << 30));
        let disk = DiskManagerBuilder::default()
            .with_temp_file_factory(Arc::new(spills.map_err(DataFusionError::IoError)?))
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
        })
    }

    pub(crate) async fn admit(&self, class: Class, account: &Account) -> Result<Permit> {
        self.admit_with(class, self.memory.grant_for(class), account).await
    }

    async fn admit_with(&self, class: Class, grant: usize, account: &Account) -> Result<Permit> {
        let (admission, user) = (&self.admission, account.user());
        let admitted = async {
            if class == Class::Light {
                return Ok((Some(admission.enter_light(user).await?), admission.empty_grant(user)));
            }
            let grant = admission.grant(grant, user).await?;
            if class == Class::Alone {
                self.memory.heavy_work_gone().await;
            }
            Ok::<_, Error>((None, grant))
        };
        let (place, grant) = account.time(|profile| &mut profile.queue, admitted).await?;
        let share = self.memory.share(class, grant, account.clone());
        let memory_pool = Arc::clone(&share) as Arc<dyn MemoryPool>;
        let runtime = Arc::new(RuntimeEnv { memory_pool, ..self.runtime.clone() });
        Ok(Permit { class, place, share, runtime, compute: self.compute.clone() })
    }

    /// Waits for leave to hand a query to the swarm, which lasts until the result is dropped.
    pub(crate) async fn admit_to_swarm(&self, account: &Account) -> Result<impl Send + use<>> {
        account.time(|profile| &mut profile.queue, self.admission.enter_swarm(account.user())).await
    }

    /// Waits for `time`, and for as long again as other queries keep that of `account` from the threads.
    pub(crate) async fn until_served(&self, account: &Account, time: Duration) {
        let (mut left, mut preempted) = (time, account.profile().preempted);
        while !left.is_zero() {
            self.env.sleep(left).await;
            let before = std::mem::replace(&mut preempted, account.profile().preempted);
            left = preempted - before;
        }
    }

    /// Gives up `permit`, and then waits for one of another `class`.
    pub(crate) async fn exchange(&self, permit: Permit, class: Class) -> Result<Permit> {
        let account = permit.account().clone();
        drop(permit);
        self.admit(class, &account).await
    }

    /// Runs the stream that `start` makes, as often and in as high a class as it takes to get its
    /// first rows or its end.
    pub(crate) async fn stream<S>(
        self: &Arc<Self>,
        mut permit: Permit,
        start: impl Fn(&Permit) -> S,
    ) -> Result<Rows>
    where
        S: Stream<Item = Result<RecordBatch>> + Send + 'static,
    {
        loop {
            let (class, share) = (permit.class, Arc::clone(&permit.share));
            let mut rows = self.produce(start(&permit), permit);
            let first = {
                let mut first = pin!(first_rows(&mut rows));
                match self.env.timeout(LIGHT_TIME, &mut first).await {
                    None if share.may_run_long() => Some(first.await),
                    first => first,
                }
            };
            let (next, grant) = match first {
                Some(Ok(first)) => return Ok(stream::iter(first).map(Ok).chain(rows).boxed()),
                Some(Err(error)) if !error.may_fit_alone => return Err(error),
                Some(Err(_)) => (share.next_class(), self.memory.grant_for(share.next_class())),
                None => (Class::Heavy, self.memory.long_grant()),
            };
            drop(rows);
            tracing::debug!(?class, ?next, grant, "starting a query again with a grant of memory");
            share.account.note(|profile| profile.restarts += 1);
            permit = self.admit_with(next, grant, &share.account).await?;
        }
    }

    /// Pulls `batches` on the permit's threads. The permit is given up as soon as they end.
    fn produce(
        self: &Arc<Self>,
        batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static,
        mut permit: Permit,
    ) -> Rows {
        let (sender, mut receiver) = mpsc::channel(BATCHES_AHEAD);
        let env = self.env.clone();
        let pump = permit.run(async move {
            let mut batches = pin!(batches);
            while let Some(batch) = batches.next().await {
                let batch = batch?;
                let places = batch.get_array_memory_size().div_ceil(USUAL_BATCH_BYTES);
                let send = async {
                    drop(sender.reserve_many(places.min(BATCHES_AHEAD)).await);
                    sender.send(batch).await
                };
                if env.timeout(MAX_CLIENT_STALL, send).await.is_none() {
                    return Err(Error::new(ErrorKind::Overloaded, "the client stopped reading"));
                }
            }
            Ok(())
        });
        let this = Arc::clone(self);
        let supervisor = self.env.spawn(async move {
            tokio::select! {
                biased;
                outcome = pump => outcome,
                error = this.move_up_when_overdue(&mut permit) => Err(error),
            }
        });
        let rows = async_stream::try_stream! {
            while let Some(batch) = receiver.recv().await {
                yield batch;
            }
            supervisor.await?;
        };
        rows.fuse().boxed()
    }

    /// A query that has sent rows cannot start again. It leaves the light lane to others all the same,
    /// and queues for a grant while it runs. Returns only if that queue refuses it.
    async fn move_up_when_overdue(&self, permit: &mut Permit) -> Error {
        self.env.sleep(2 * LIGHT_TIME).await;
        permit.place = None;
        if !permit.share.may_run_long() {
            match self.admission.grant(self.memory.long_grant(), permit.account().user()).await {
                Ok(grant) => permit.place = Some(grant),
                Err(error) => return error,
            }
        }
        std::future::pending().await
    }
}

/// Holds back the start of an answer, so that a short one is either whole or a clear error.
async fn first_rows(rows: &mut Rows) -> Result<Vec<RecordBatch>> {
    let (mut batches, mut bytes) = (Vec::new(), 0);
    while bytes < HELD_BACK_BYTES
        && let Some(batch) = rows.try_next().await?
    {
        bytes += batch.get_array_memory_size().max(1024);
        batches.push(batch);
    }
    Ok(batches)
}

/// Leave to run one piece of work, given up when dropped.
#[derive(Debug)]
pub struct Permit {
    class: Class,
    place: Option<Place>,
    share: Arc<Share>,
    runtime: Arc<RuntimeEnv>,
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
    pub(crate) fn next_class(&self) -> Class {
        self.share.next_class()
    }

    pub(crate) fn account(&self) -> &Account {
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
        let task = self.compute.scheduler().spawn(Arc::clone(&share), work.boxed());
        async move {
            match AssertUnwindSafe(task).catch_unwind().await {
                // Whatever the other tasks have made of the loss of that one, it is not the answer.
                _ if share.was_refused.load(Relaxed) => {
                    share.stop();
                    Err(share.blame(Error::stopped()))
                }
                Ok(Some(outcome)) => {
                    outcome.unwrap_or_else(|| Err(Error::stopped())).map_err(|it| share.blame(it))
                }
                Ok(None) => Err(Error::new(ErrorKind::Unavailable, "the node is shutting down")),
                Err(panic) => Err(Error::panicked(&*panic)),
            }
        }
    }
}

#[cfg(test)]
pub(crate) mod tests;
