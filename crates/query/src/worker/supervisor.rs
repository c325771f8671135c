//! Keeping one worker running, and knowing how busy it is.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use std::{fmt, io};

use apiary_bucket::{Bucket, StoreView, Task, Usage};
use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::Account;
use apiary_planner::resources::{Load, Resources};
use apiary_planner::summary::restorer::Restorer;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};

use super::frames::write_frames;
use super::link::Link;
use super::{Call, Client, Context, Death, Handler, server};

/// How often a busy worker and its node tell each other how they are.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// An idle one may still be writing to its cache or to the store.
const IDLE_REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// A worker that leaves a report unanswered for this many seconds is killed. They are counted one by one, so that
/// a pause of the whole machine counts as one.
const HUNG_SECONDS: u32 = 30;
/// The wait before another try, if a worker could not be started or died before it had answered.
const RELAUNCH_PAUSE: Duration = Duration::from_secs(1);

/// Starts worker processes, each of which runs [`serve_as_worker`](crate::serve_as_worker).
pub trait Launcher: Send + Sync + 'static {
    /// Starts one, unless the node is stopping. The last has ended by then.
    fn launch(&self) -> io::Result<Option<Process>>;
}

/// A worker that has been started.
pub struct Process {
    /// What it writes.
    pub replies: Box<dyn AsyncRead + Send + Unpin>,
    /// What it reads. It ends when this is closed.
    pub calls: Box<dyn AsyncWrite + Send + Unpin>,
    /// Awaited once `replies` has ended.
    pub death: BoxFuture<'static, Death>,
    /// Ends it, for the reason that is given.
    pub kill: Box<dyn Fn(String) + Send + Sync>,
}

/// The node's way to whichever worker is running. Clones share everything.
#[derive(Clone)]
pub(crate) struct Worker {
    pub(super) shared: Arc<Shared>,
    _supervisor: Option<Arc<Task<()>>>,
}

pub(super) struct Shared {
    pub(super) bucket: Bucket,
    pub(super) memory: Arc<apiary_table::Memory>,
    /// Where the connection is served.
    pub(super) runtime: Handle,
    /// `None` while a worker starts, and an error if none can.
    link: watch::Sender<Option<Result<Arc<Link>>>>,
    pub(super) was_called: Notify,
    /// Locked for the whole of a report, so that none is counted twice.
    reported_usage: tokio::sync::Mutex<Usage>,
    /// The last load of the present worker, and the counts of those before it.
    load: Mutex<(Load, Load)>,
    /// Is told of the copies that scans have done without.
    restorer: OnceLock<Weak<Restorer>>,
}

impl fmt::Debug for Worker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Worker")
    }
}

impl Worker {
    pub(crate) fn start(
        launcher: Arc<dyn Launcher>,
        bucket: Bucket,
        memory: Arc<apiary_table::Memory>,
        runtime: Handle,
    ) -> Worker {
        let (link, was_called, reported_usage, load, restorer) = Default::default();
        let shared =
            Shared { bucket, memory, runtime, link, was_called, reported_usage, load, restorer };
        let worker = Worker { shared: Arc::new(shared), _supervisor: None };
        let supervisor = worker.shared.runtime.spawn(worker.clone().supervise(launcher));
        Worker { _supervisor: Some(Arc::new(supervisor.into())), ..worker }
    }

    /// A worker that is only some tasks of this process, and so protects it from nothing.
    pub(crate) fn in_this_process(
        resources: Resources,
        handlers: Vec<Handler>,
        memory: Arc<apiary_table::Memory>,
    ) -> Worker {
        let (bucket, runtime) =
            (resources.bucket.clone(), resources.runner.compute.handle().clone());
        Worker::start(Arc::new(InThisProcess(resources, handlers)), bucket, memory, runtime)
    }

    /// Has the copies that its scans find missing or damaged written again.
    pub(crate) fn restore_with(&self, restorer: &Arc<Restorer>) {
        self.shared.restorer.set(Arc::downgrade(restorer)).ok();
    }

    /// The node's `--memory`.
    pub(crate) fn node_bytes(&self) -> usize {
        self.shared.memory.limit_bytes()
    }

    /// Waits until a worker is running.
    pub(super) async fn link(&self) -> Result<Arc<Link>> {
        let mut links = self.shared.link.subscribe();
        let link = links.wait_for(Option::is_some).await.expect("the sender is ours");
        link.clone().expect("that was waited for")
    }

    /// How busy the worker was when it last reported. The counts include those of earlier workers.
    pub(crate) fn load(&self) -> Load {
        let (present, earlier) = *self.shared.load.lock();
        Load { cache: present.cache.after(earlier.cache), ..present }
    }

    /// Brings [`Worker::load`] and the node's count of requests up to date. Returns whether the worker answered.
    pub(crate) async fn report(&self) -> bool {
        let Shared { bucket, reported_usage, load, .. } = &*self.shared;
        let mut reported = reported_usage.lock().await;
        let client = Client::new(self.clone(), Account::default());
        let Ok((new_load, usage, lost, is_giving_way)) = client.call(Report(bucket.view())).await
        else {
            return false;
        };
        bucket.add_usage(usage - std::mem::replace(&mut *reported, usage));
        bucket.note_other_process_giving_way(is_giving_way);
        load.lock().0 = new_load;
        if let Some(restorer) = self.shared.restorer.get().and_then(Weak::upgrade) {
            lost.iter().for_each(|key| restorer.report(key));
        }
        true
    }

    async fn supervise(self, launcher: Arc<dyn Launcher>) {
        let Shared { bucket, link, .. } = &*self.shared;
        loop {
            let failure = match launcher.launch() {
                Ok(None) => return,
                Ok(Some(process)) => match self.see_out(process).await {
                    (_, true) => continue,
                    (death, false) => death.cause,
                },
                Err(error) => error.to_string(),
            };
            let message = format!("the node cannot start its query worker: {failure}");
            tracing::error!("{message}");
            link.send_replace(Some(Err(Error::new(ErrorKind::Unavailable, message))));
            bucket.env().sleep(RELAUNCH_PAUSE).await;
        }
    }

    /// Uses `process` until it dies. Also returns whether it ever answered.
    async fn see_out(&self, process: Process) -> (Death, bool) {
        let (shared, (frames, to_write)) = (&self.shared, mpsc::unbounded_channel());
        let (link, mut has_answered) = (Arc::new(Link::new(frames)), false);
        let _writer = Task::from(shared.runtime.spawn(write_frames(process.calls, to_write)));
        *shared.reported_usage.lock().await = Usage::default();
        shared.link.send_replace(Some(Ok(Arc::clone(&link))));
        let reports = async {
            loop {
                let watchdog = async {
                    for _ in 0..HUNG_SECONDS {
                        shared.bucket.env().sleep(Duration::from_secs(1)).await;
                    }
                    (process.kill)(format!("it has not answered for {HUNG_SECONDS} s"));
                    std::future::pending().await
                };
                has_answered |= tokio::select! {
                    biased;
                    is_answered = self.report() => is_answered,
                    never = watchdog => never,
                };
                shared.was_called.notified().now_or_never();
                let (env, load) = (shared.bucket.env(), self.load());
                if load.running == 0 && !link.has_calls() {
                    env.timeout(IDLE_REPORT_INTERVAL, shared.was_called.notified()).await;
                }
                env.sleep(REPORT_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = reports => {}
            () = link.receive(process.replies) => {}
        }
        shared.link.send_replace(None);
        let death = process.death.await;
        link.close(death.clone());
        let counted = Load { cache: self.load().cache, ..Load::default() };
        *shared.load.lock() = (Load::default(), counted);
        (death, has_answered)
    }
}

/// Tells the worker what the node knows of the store, and asks how busy it is and what it has asked of the store.
#[derive(Serialize, Deserialize)]
pub(super) struct Report(StoreView);

impl Call for Report {
    type Reply = (Load, Usage, BTreeSet<Arc<str>>, bool);

    async fn run(self, cx: Context) -> Result<Self::Reply> {
        let resources = cx.resources();
        let lost_copies = resources.reader.take_lost_copies();
        if cx.shares_the_nodes_bucket() {
            return Ok((resources.load(), Usage::default(), lost_copies, false));
        }
        resources.bucket.adopt(self.0);
        Ok((
            resources.load(),
            resources.bucket.usage(),
            lost_copies,
            resources.bucket.is_giving_way(),
        ))
    }
}

struct InThisProcess(Resources, Vec<Handler>);

impl Launcher for InThisProcess {
    fn launch(&self) -> io::Result<Option<Process>> {
        let (ours, theirs) = tokio::io::duplex(1 << 20);
        let (replies, calls) = tokio::io::split(ours);
        let server = Task::from(tokio::spawn(server::serve_in_process(
            theirs,
            self.0.clone(),
            self.1.clone(),
        )));
        let death = server.map(|()| Death { cause: "it has stopped".into(), culprit: None });
        Ok(Some(Process {
            replies: Box::new(replies),
            calls: Box::new(calls),
            death: death.boxed(),
            kill: Box::new(drop),
        }))
    }
}
