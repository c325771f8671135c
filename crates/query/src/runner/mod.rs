//! Running work within the node's means: a place in the queue, a share of memory, the right threads.
//!
//! A query starts in the cheapest [`Class`] that its plan suggests, and earns its way up. Until its
//! first row has left it can simply be started again, so one that outstays or outgrows the light
//! class is rerun as heavy, and one that does not fit beside other heavy work is rerun alone. Only
//! a query that fails alone is too large, which makes that verdict independent of the load.

mod admission;
mod compute;
mod memory;

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Env, Task};
use arrow::array::RecordBatch;
use datafusion::execution::SessionState;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::execution::object_store::ObjectStoreUrl;
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_util::sync::DropGuard;
use tokio_util::task::AbortOnDropHandle;

use self::admission::{Admission, Place};
pub use self::admission::{Class, User};
pub use self::compute::Compute;
use self::memory::Memory;
pub(crate) use self::memory::Share;
use crate::engine::Config;
use crate::error::{Error, ErrorKind, Result};
use crate::scan::Reader;
use crate::session;

/// How long a query may keep a light place.
const LIGHT_TIME: Duration = Duration::from_secs(3);

const HELD_BACK_BYTES: usize = 256 * 1024;

/// An answer of no more batches than this gives up its place without waiting for the client.
const BATCHES_AHEAD: usize = 4;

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
        let memory = Arc::new(Memory::new(memory_bytes as usize));
        let disk = DiskManagerBuilder::default()
            .with_mode(spill_dir.map_or(DiskManagerMode::OsTmpDirectory, |dir| {
                DiskManagerMode::Directories(vec![dir])
            }))
            .with_max_spill_merge_fan_in(MAX_MERGED_RUNS)
            .with_max_temp_directory_size(SPILL_PER_MEMORY * memory_bytes.max(1 << 30));
        let runtime = RuntimeEnvBuilder::new().with_disk_manager_builder(disk).build()?;
        // No statement that names a file is allowed. Should one slip through, it finds no way out.
        runtime.deregister_object_store(ObjectStoreUrl::local_filesystem().as_ref())?;
        Ok(Runner {
            admission: Admission::new(env.clone(), memory.heavy_places()),
            _watcher: env.spawn(Arc::clone(&memory).watch(env.clone(), trim_heap)),
            env,
            compute,
            memory,
            runtime,
        })
    }

    pub(crate) async fn admit(&self, class: Class, user: &User) -> Result<Permit> {
        let place = self.admission.enter(class, user).await?;
        if class == Class::Alone {
            self.memory.heavy_work_gone(&self.env).await;
        }
        let share = self.memory.share(class);
        let memory_pool = Arc::clone(&share) as Arc<dyn MemoryPool>;
        Ok(Permit {
            class,
            user: user.clone(),
            place: Some(place),
            _wanted: share.unwanted.clone().drop_guard(),
            share,
            runtime: Arc::new(RuntimeEnv { memory_pool, ..self.runtime.clone() }),
            threads: self.compute.handle_for(class).clone(),
        })
    }

    /// A session without tables that reads files with `reader`, within the memory of `permit`.
    pub(crate) fn session(&self, permit: &Permit, reader: &Arc<Reader>) -> SessionState {
        let config = session::config(self.compute.threads()).with_extension(Arc::clone(reader));
        session::state(config, permit.runtime())
    }

    /// Gives up `permit`, and then waits for one of another `class`.
    pub(crate) async fn exchange(&self, permit: Permit, class: Class) -> Result<Permit> {
        let user = permit.user.clone();
        drop(permit);
        self.admit(class, &user).await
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
            let (class, user) = (permit.class, permit.user.clone());
            let mut rows = self.produce(start(&permit), permit);
            let first = match class {
                Class::Light => self.env.timeout(LIGHT_TIME, first_rows(&mut rows)).await,
                Class::Heavy | Class::Alone => Some(first_rows(&mut rows).await),
            };
            match first {
                Some(Ok(first)) => return Ok(stream::iter(first).map(Ok).chain(rows).boxed()),
                Some(Err(error))
                    if error.kind() != ErrorKind::TooLarge || class == Class::Alone =>
                {
                    return Err(error);
                }
                Some(Err(_)) | None => drop(rows),
            }
            let next = if class == Class::Light { Class::Heavy } else { Class::Alone };
            tracing::debug!(?class, ?next, "starting a query again in a higher class");
            permit = self.admit(next, &user).await?;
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
            let mut batches = std::pin::pin!(batches);
            while let Some(batch) = batches.next().await {
                if env.timeout(MAX_CLIENT_STALL, sender.send(batch?)).await.is_none() {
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

    /// A light query that has sent rows cannot start again. It leaves its place to others all the
    /// same, and counts against the heavy queue from then on. Returns only if that refuses it.
    async fn move_up_when_overdue(&self, permit: &mut Permit) -> Error {
        if permit.class == Class::Light {
            self.env.sleep(2 * LIGHT_TIME).await;
            permit.place = None;
            match self.admission.enter(Class::Heavy, &permit.user).await {
                Ok(place) => permit.place = Some(place),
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
    user: User,
    place: Option<Place>,
    share: Arc<Share>,
    _wanted: DropGuard,
    runtime: Arc<RuntimeEnv>,
    threads: Handle,
}

impl Permit {
    /// The class that it was granted in.
    pub fn class(&self) -> Class {
        self.class
    }

    /// The memory that the work may count on.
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
        let stopped = self.share.stopped.clone();
        let task =
            AbortOnDropHandle::new(self.threads.spawn(stopped.run_until_cancelled_owned(work)));
        async move {
            match task.await.map_err(tokio::task::JoinError::try_into_panic) {
                Ok(Some(outcome)) => outcome,
                Ok(None) => Err(Error::new(
                    ErrorKind::TooLarge,
                    "the query was stopped, because the node was about to exceed its --memory",
                )),
                Err(Ok(panic)) => Err(Error::panicked(&*panic)),
                Err(Err(_)) => Err(Error::new(ErrorKind::Unavailable, "the node is shutting down")),
            }
        }
    }
}
