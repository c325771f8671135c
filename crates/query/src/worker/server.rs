//! The worker's end of the connection: running calls, and holding values for the node.

use std::any::type_name;
use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::Task;
use apiary_dialect::time_zone::TimeZone;
use apiary_exec::error::{Error, ErrorKind, Failure, Result};
use apiary_exec::runtime::rewrites::Rewrites;
use apiary_exec::runtime::{Account, Footprint, Permit};
use apiary_exec::wire::{Held, Message, Object};
use apiary_planner::catalog::Catalog;
use apiary_planner::resources::Resources;
use apiary_table::Snapshot;
use chrono::{DateTime, SubsecRound, Utc};
use datafusion::execution::SessionState;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::sync::mpsc;

use super::frames::{CallHeader, Frame, Id, ReplyHeader, ToWorker, read_frame, write_frames};
use super::tables::Pinned;
use super::{Call, Client};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Why a worker has stopped serving. Its process must end now, whatever its threads are doing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Retirement {
    /// The connection has closed.
    #[error(
        "its node has ended without stopping it, which means that the node was killed or crashed"
    )]
    NodeHasGone,
    /// Only the end of the process can stop that thread.
    #[error("a thread goes on working for a statement that has ended")]
    StuckThread,
    /// A fresh process has less.
    #[error("it holds memory that the node needs and cannot get back")]
    Bloated,
    /// It has seen the bucket emptied or replaced, and may have learnt things from the wrong one.
    #[error("the bucket was away, and is back")]
    BucketIsBack,
}

/// The name of a [`Call`], and what runs it.
pub(crate) type Handler = (&'static str, Run);
type Run = fn(Message, Context) -> BoxFuture<'static, Result<Message>>;

pub(crate) fn handler<C: Call>() -> Handler {
    (type_name::<C>(), |arguments, cx| {
        let statement = cx.account().id();
        Box::pin(async move {
            let reply = arguments.decode::<C>()?.run(cx).await?;
            super::death::working_for(statement, || Message::encode(&reply))
        })
    })
}

/// Works for the node at the other end of `socket`.
pub(crate) async fn serve(
    socket: impl AsyncRead + AsyncWrite + Send + 'static,
    resources: Resources,
    handlers: Vec<Handler>,
    heap_in_use: fn() -> usize,
) -> Retirement {
    let (server, replies) = Server::new(resources, handlers, false);
    let Resources { bucket, runner, .. } = &server.resources;
    let mut footprint = Footprint::new(Arc::clone(&runner.memory), heap_in_use);
    let worn_out = async {
        loop {
            runner.memory.until_used().await;
            while footprint.may_change() {
                bucket.env().sleep(CHECK_INTERVAL).await;
                if let Some(retirement) = server.retirement(&mut footprint) {
                    return retirement;
                }
            }
        }
    };
    let bucket_is_back = async {
        while !bucket.is_identified() {
            bucket.env().sleep(10 * CHECK_INTERVAL).await;
        }
        bucket.until_away_and_back().await;
    };
    // In a task of its own, so that the calls that it starts begin on the same thread.
    let connection = bucket.spawn(Arc::clone(&server).run(socket, replies));
    tokio::select! {
        () = connection => Retirement::NodeHasGone,
        retirement = worn_out => retirement,
        () = bucket_is_back => Retirement::BucketIsBack,
    }
}

pub(super) async fn serve_in_process(
    socket: impl AsyncRead + AsyncWrite + Send + 'static,
    resources: Resources,
    handlers: Vec<Handler>,
) {
    let (server, replies) = Server::new(resources, handlers, true);
    server.run(socket, replies).await;
}

struct Server {
    resources: Resources,
    handlers: Vec<Handler>,
    is_in_process: bool,
    replies: mpsc::UnboundedSender<Frame<ReplyHeader>>,
    held: Mutex<BTreeMap<Id, Object>>,
    running: Mutex<BTreeMap<Id, Task<()>>>,
    next_id: AtomicU64,
    /// Each answer that the node has begun to read has a clone.
    open_answers: Arc<()>,
}

/// What the worker keeps of a statement from one call to the next.
struct Statement {
    account: Account,
    /// Those of the present attempt.
    rewrites: Mutex<Option<Rewrites>>,
}

impl Server {
    fn new(
        resources: Resources,
        handlers: Vec<Handler>,
        is_in_process: bool,
    ) -> (Arc<Server>, mpsc::UnboundedReceiver<Frame<ReplyHeader>>) {
        let (replies, to_write) = mpsc::unbounded_channel();
        let (held, running, next_id, open_answers) = Default::default();
        let server = Server {
            resources,
            handlers,
            is_in_process,
            replies,
            held,
            running,
            next_id,
            open_answers,
        };
        (Arc::new(server), to_write)
    }

    async fn run(
        self: Arc<Self>,
        socket: impl AsyncRead + AsyncWrite + Send + 'static,
        replies: mpsc::UnboundedReceiver<Frame<ReplyHeader>>,
    ) {
        let (calls, socket) = tokio::io::split(socket);
        let (mut calls, _writer) =
            (BufReader::new(calls), Task::from(tokio::spawn(write_frames(socket, replies))));
        while let Ok((header, parts)) = read_frame(&mut calls).await {
            match header {
                ToWorker::Call(header) => self.start(header, parts),
                // Each is dropped after its lock is let go.
                ToWorker::Cancel(id) => {
                    let _call = self.running.lock().remove(&id);
                }
                ToWorker::Release(id) => {
                    let _value = self.held.lock().remove(&id);
                }
            }
        }
    }

    /// Finds the call's held values at once, since the next frame may release them.
    fn start(self: &Arc<Self>, header: CallHeader, parts: Vec<bytes::Bytes>) {
        let CallHeader {
            id,
            name,
            statement,
            user,
            fitting,
            can_go_elsewhere,
            permit,
            held,
            store_time,
            claimed_bytes,
        } = header;
        self.resources.runner.memory.note_claims_of_node(claimed_bytes);
        let mut objects = self.held.lock();
        let account = Account::numbered(statement, user);
        let open = || Arc::new(Statement { account, rewrites: Mutex::default() }) as Object;
        let statement = Arc::clone(objects.entry(statement).or_insert_with(open));
        let statement: Arc<Statement> = statement.downcast().expect("ids are used once");
        statement.account.note_fitting(fitting);
        statement.account.note_can_go_elsewhere(can_go_elsewhere);
        let object = |id| Arc::clone(&objects[&id]);
        let arguments = Message { parts, held: held.into_iter().map(object).collect() };
        let (server, permit) = (Arc::clone(self), permit.map(object).map(Held::of));
        drop(objects);
        let cx = Context { server, statement: Arc::clone(&statement), permit, store_time };
        let this = Arc::clone(self);
        let call = async move {
            let outcome = AssertUnwindSafe(async { this.handler(&name)?(arguments, cx).await });
            let outcome = outcome.catch_unwind().await;
            this.reply(id, &statement, outcome.unwrap_or_else(|it| Err(Error::panicked(&*it))));
            this.running.lock().remove(&id).into_iter().for_each(Task::detach);
        };
        // The lock is held while it starts, so that the call cannot end before it is listed.
        self.running.lock().entry(id).or_insert_with(|| tokio::spawn(call).into());
    }

    fn handler(&self, name: &str) -> Result<Run> {
        let unlisted =
            || Error::new(ErrorKind::Internal, format!("{name} is not in the list of calls"));
        Ok(self.handlers.iter().find(|(known, _)| *known == name).ok_or_else(unlisted)?.1)
    }

    fn reply(&self, id: Id, statement: &Statement, outcome: Result<Message>) {
        let (Message { parts, held }, failure) = match outcome {
            Ok(reply) => (reply, None),
            Err(error) => (Message::default(), Some(Failure(error))),
        };
        let hold = |object| {
            let id = self.next_id.fetch_add(2, Relaxed) + 1;
            self.held.lock().insert(id, object);
            id
        };
        let held = held.into_iter().map(hold).collect();
        let rewrites = statement.rewrites.lock().as_ref().map(Rewrites::used);
        let profile = statement.account.profile();
        self.replies.send((ReplyHeader { id, held, failure, profile, rewrites }, parts)).ok();
    }

    /// Whether this process should end now, for a fresh one to take its place.
    fn retirement(&self, footprint: &mut Footprint) -> Option<Retirement> {
        let runner = &self.resources.runner;
        let breaks_no_answer = Arc::strong_count(&self.open_answers) == 1;
        let costs_little = breaks_no_answer && runner.memory.all_are_young();
        if runner.has_stuck_threads(costs_little) {
            return Some(Retirement::StuckThread);
        }
        (footprint.look(costs_little) && breaks_no_answer).then_some(Retirement::Bloated)
    }
}

/// What a call has to work with.
pub(crate) struct Context {
    server: Arc<Server>,
    statement: Arc<Statement>,
    permit: Option<Held<Permit>>,
    store_time: DateTime<Utc>,
}

impl Context {
    pub(crate) fn resources(&self) -> &Resources {
        &self.server.resources
    }

    pub(crate) fn account(&self) -> &Account {
        &self.statement.account
    }

    /// The optional rewrites of the statement's present attempt.
    pub(crate) fn rewrites(&self) -> Rewrites {
        self.statement.rewrites.lock().clone().unwrap_or_default()
    }

    /// The permit that the call was made with.
    pub(crate) fn permit(&self) -> Result<Arc<Permit>> {
        self.held_permit()?.get()
    }

    /// That permit, for work that gives it up when it ends. The node can make no more calls with it.
    pub(crate) fn take_permit(&self) -> Result<Permit> {
        self.held_permit()?.take()
    }

    /// Does `work` on the query threads, within that permit.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let outcome = self.permit()?.run(work);
        outcome.await
    }

    fn held_permit(&self) -> Result<&Held<Permit>> {
        self.permit.as_ref().ok_or_else(|| Error::new(ErrorKind::Internal, "a call has no permit"))
    }

    pub(super) fn begin_attempt(&self, rewrites: Rewrites) {
        *self.statement.rewrites.lock() = Some(rewrites);
    }

    pub(super) fn shares_the_nodes_bucket(&self) -> bool {
        self.server.is_in_process
    }

    /// Keeps the worker from retiring lightly, until it is dropped.
    pub(super) fn open_answer(&self) -> Arc<()> {
        Arc::clone(&self.server.open_answers)
    }
}

/// All that a statement is planned with, but for its text.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Session {
    pub(crate) tables: Pinned,
    pub(crate) time_zone: TimeZone,
    /// What `now()` returns, if not the time of the call.
    pub(crate) start_time: Option<DateTime<Utc>>,
}

impl Session {
    /// In the node: a session with the tables of `catalog`, which are sent to the worker if it lacks them.
    pub(crate) async fn with(
        catalog: &Catalog,
        time_zone: TimeZone,
        client: &Client,
    ) -> Result<Session> {
        Ok(Session { tables: Pinned::send(catalog, client).await?, time_zone, start_time: None })
    }

    /// The same with some `snapshots` that nothing pins.
    pub(crate) async fn of_snapshots(
        snapshots: &[Snapshot],
        time_zone: TimeZone,
        client: &Client,
    ) -> Result<Session> {
        Ok(Session {
            tables: Pinned::send_only(snapshots, client).await?,
            time_zone,
            start_time: None,
        })
    }

    /// In the worker: a session that has these tables, within the memory of the call's permit.
    pub(crate) fn open(&self, cx: &Context) -> Result<SessionState> {
        self.open_within(cx, &*cx.permit()?)
    }

    pub(crate) fn open_within(&self, cx: &Context, permit: &Permit) -> Result<SessionState> {
        let mut state = cx.resources().session_with(permit, apiary_planner::optimizer::add_rules);
        self.time_zone.apply_to(state.config_mut().options_mut());
        // Whole microseconds compare with stored times as they are.
        let start_time = self.start_time.unwrap_or(cx.store_time.trunc_subsecs(6));
        state.execution_props_mut().query_execution_start_time = Some(start_time);
        self.tables.register(&state, &cx.resources().bucket)?;
        Ok(state)
    }
}
