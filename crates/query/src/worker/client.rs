//! Making calls for one statement, and waiting for its turn in the worker.

use std::any::type_name;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Moment;
use apiary_exec::error::{Error, Result, Retry};
use apiary_exec::runtime::rewrites::{Allowed, Rewrites};
use apiary_exec::runtime::{self, Account, Class, Profile, QueuePosition};
use apiary_exec::wire::{Held, Message};
use apiary_planner::sql::{self, Statement};
use apiary_swarm::jobs::Gauge;
use chrono::{DateTime, Utc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::frames::CallHeader;
use super::link::{Handle, Link, Reply};
use super::{Call, Context, Worker};
use crate::retry::Attempt;

/// One statement's dealings with the worker, over all attempts to run it. Clones share everything.
#[derive(Debug, Clone)]
pub(crate) struct Client(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    worker: Worker,
    account: Account,
    rewrites: Rewrites,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The worker that it last called, its account there, and what that account last showed.
    known_to: Option<(Arc<Link>, Arc<Handle>, Profile)>,
    is_alone: bool,
    /// Whether it has been cut short for running long, and so queues for a grant from now on.
    is_long: bool,
    /// When it arrived, if its worker has died within the time that it may wait. The next worker goes on counting.
    interrupted_wait: Option<Moment>,
    now: Option<DateTime<Utc>>,
    /// Since when it has waited for a place to start in, if it does.
    queued_since: Option<Moment>,
    /// The last job that it has waited for.
    job: Option<Gauge>,
}

/// Leave to run work in the worker, given up when the last clone is dropped.
#[derive(Debug, Clone)]
pub(crate) struct Permit {
    client: Client,
    granted: Granted,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Granted {
    permit: Held<runtime::Permit>,
    class: Class,
    memory_bytes: usize,
    /// Set for a try in the fast path.
    position: Option<Held<QueuePosition>>,
}

impl Client {
    pub(crate) fn new(worker: Worker, account: Account) -> Client {
        Client::with_rewrites(worker, account, Rewrites::default())
    }

    /// `rewrites` say what each attempt may use, and learn what it has used.
    pub(crate) fn with_rewrites(worker: Worker, account: Account, rewrites: Rewrites) -> Client {
        Client(Arc::new(Shared { worker, account, rewrites, state: Mutex::default() }))
    }

    /// A client of the same worker, for another statement.
    pub(crate) fn for_another(&self, account: Account) -> Client {
        Client::new(self.0.worker.clone(), account)
    }

    pub(crate) fn account(&self) -> &Account {
        &self.0.account
    }

    pub(super) fn worker(&self) -> &Worker {
        &self.0.worker
    }

    /// Says what `now()` is in all that the worker plans from here on. Without one, it is the time of each call.
    pub(crate) fn set_now(&self, now: Option<DateTime<Utc>>) {
        self.0.state.lock().now = now;
    }

    pub(crate) fn is_of_a_write(&self) -> bool {
        self.0.rewrites.is_write()
    }

    pub(crate) fn queued_since(&self) -> Option<Moment> {
        self.0.state.lock().queued_since
    }

    pub(crate) fn note_job(&self, job: Gauge) {
        self.0.state.lock().job = Some(job);
    }

    pub(crate) fn job(&self) -> Option<Gauge> {
        self.0.state.lock().job.clone()
    }

    /// Brings the account up to date while another call is under way, and says what part of their rows its scans have
    /// been through. It changes nothing about how the statement goes on, even if the worker has died.
    pub(crate) async fn look(&self) -> Option<f64> {
        self.0.state.lock().known_to.as_ref()?;
        let arguments = Message::encode(&Look).ok()?;
        let reply = self.exchange(None, type_name::<Look>(), arguments, true).await;
        reply.ok()?.1.decode().ok()?
    }

    /// Makes a call that needs no permit.
    pub(crate) async fn call<C: Call>(&self, call: C) -> Result<C::Reply> {
        self.call_with(None, call).await
    }

    async fn call_with<C: Call>(&self, permit: Option<&Permit>, call: C) -> Result<C::Reply> {
        let arguments = Message::encode(&call)?;
        drop(call);
        Box::pin(self.send(permit, type_name::<C>(), arguments)).await?.decode()
    }

    async fn send(
        &self,
        permit: Option<&Permit>,
        name: &str,
        arguments: Message,
    ) -> Result<Message> {
        let has_handles = permit.is_some() || !arguments.held.is_empty();
        let Reply(header, reply) = self.exchange(permit, name, arguments, has_handles).await?;
        if let Some(used) = header.rewrites {
            self.0.rewrites.note_use(used);
        }
        match header.failure {
            Some(failure) => Err(failure.0),
            None => Ok(reply),
        }
    }

    async fn exchange(
        &self,
        permit: Option<&Permit>,
        name: &str,
        arguments: Message,
        has_handles: bool,
    ) -> Result<Reply> {
        let worker = &self.0.worker.shared;
        let permit = permit.map(|permit| &permit.granted.permit.0);
        let (link, statement) = self.link(has_handles).await?;
        let error = || match link.death() {
            Some(death) => {
                death.error_for(statement.id, self.0.state.lock().is_alone, self.account())
            }
            None => Error::worker_lost("it was replaced"),
        };
        let id_of = |object| link.id_of(object).ok_or_else(error);
        let now = self.0.state.lock().now;
        let header = CallHeader {
            id: link.new_id(),
            name: name.to_owned(),
            statement: statement.id,
            user: self.account().user().clone(),
            fitting: self.account().fitting(),
            can_go_elsewhere: self.account().can_go_elsewhere(),
            permit: permit.map(id_of).transpose()?,
            held: arguments.held.iter().map(id_of).collect::<Result<_>>()?,
            store_time: now.unwrap_or_else(|| worker.bucket.store_time()),
            claimed_bytes: worker.memory.claimed_bytes(),
        };
        worker.was_called.notify_one();
        let reply = link.call(header, arguments).await.ok_or_else(error)?;
        if let Some((_, _, counted)) = &mut self.0.state.lock().known_to {
            self.account().add_growth(counted, reply.0.profile);
        }
        Ok(reply)
    }

    /// The worker to call, and this statement's account there. A call that `has_handles` goes to the worker
    /// that made them even if that is dead, so that the statement learns whether it was to blame.
    async fn link(&self, has_handles: bool) -> Result<(Arc<Link>, Arc<Handle>)> {
        if let Some((link, statement, _)) = &self.0.state.lock().known_to
            && (has_handles || link.death().is_none())
        {
            return Ok((Arc::clone(link), Arc::clone(statement)));
        }
        let link = self.0.worker.link().await?;
        let known_to = &mut self.0.state.lock().known_to;
        known_to.take_if(|(earlier, ..)| !Arc::ptr_eq(earlier, &link));
        let open = || (Arc::clone(&link), Arc::new(link.handle(link.new_id())), Profile::default());
        let statement = Arc::clone(&known_to.get_or_insert_with(open).1);
        Ok((link, statement))
    }

    /// Whether `held` is in a worker that is alive, as far as the node knows.
    pub(crate) async fn can_use<T>(&self, held: &Held<T>) -> bool {
        self.link(false).await.is_ok_and(|(link, _)| link.id_of(&held.0).is_some())
    }

    /// Waits for a permit of `class`.
    pub(crate) async fn admit(&self, class: Class) -> Result<Permit> {
        self.admit_since(self.now(), Queue::Class(class), false).await
    }

    /// Waits for a permit in place of one that the attempt has given up. An attempt that began alone goes on alone,
    /// or the death of its worker could never show that it is too large.
    pub(crate) async fn admit_again(&self) -> Result<Permit> {
        let class = if self.0.state.lock().is_alone { Class::Alone } else { Class::Light };
        self.admit(class).await
    }

    /// Gives the `attempt` at `sql` a permit of `class`. A light one that is cut short, in the fast path
    /// admission class or for planning too long, is started again when its turn has come.
    pub(crate) async fn serve<T, F>(
        &self,
        class: Class,
        sql: &str,
        attempt: impl Fn(Permit) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let arrived = self.0.state.lock().interrupted_wait.take().unwrap_or(self.now());
        let outcome = self.serve_since(arrived, class, sql, attempt).await;
        if let Err(error) = &outcome
            && matches!(error.retry(), Some(Retry::WorkerLost { .. }))
            && self.now() - arrived < runtime::MAX_WAIT
        {
            self.0.state.lock().interrupted_wait = Some(arrived);
        }
        outcome
    }

    async fn serve_since<T, F>(
        &self,
        arrived: Moment,
        class: Class,
        sql: &str,
        attempt: impl Fn(Permit) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut queue = match class {
            Class::Light if self.0.state.lock().is_long => Queue::Again(None),
            Class::Light => Queue::Statement { hash: runtime::statement_hash(sql) },
            class => Queue::Class(class),
        };
        loop {
            let is_to_start = matches!(queue, Queue::Statement { .. } | Queue::Again(Some(_)));
            self.0.state.lock().queued_since = is_to_start.then_some(arrived);
            let permit = self.admit_since(arrived, queue, true).await?;
            self.0.state.lock().queued_since = None;
            let (position, class) = (permit.granted.position.clone(), permit.class());
            match Box::pin(attempt(permit)).await {
                Err(error) if error.is_cut_short() && class == Class::Light => {}
                outcome => return outcome,
            }
            self.0.state.lock().is_long = position.is_none();
            queue = Queue::Again(position);
        }
    }

    /// [`Client::serve`] for a statement that has no other reason to start again than its worker's death.
    pub(crate) async fn serve_through_deaths<T, F>(
        &self,
        sql: &str,
        attempt: impl Fn(Permit) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut next = Attempt::FIRST;
        loop {
            match self.serve(next.class, sql, &attempt).await {
                Err(error) => next = next.unchanged_after(&error).ok_or(error)?,
                outcome => return outcome,
            }
        }
    }

    async fn admit_since(
        &self,
        arrived: Moment,
        queue: Queue,
        is_new_attempt: bool,
    ) -> Result<Permit> {
        let rewrites = is_new_attempt.then(|| self.0.rewrites.allowed());
        let granted = self.call(Admit { queue, waited: self.now() - arrived, rewrites }).await?;
        self.0.state.lock().is_alone = granted.class == Class::Alone;
        Ok(Permit { client: self.clone(), granted })
    }

    fn now(&self) -> Moment {
        self.0.worker.shared.bucket.env().now()
    }
}

impl Permit {
    pub(crate) fn client(&self) -> &Client {
        &self.client
    }

    pub(crate) fn class(&self) -> Class {
        self.granted.class
    }

    /// Whether it is for a moment's try in the fast path.
    pub(crate) fn is_fast_path(&self) -> bool {
        self.granted.position.is_some()
    }

    /// The memory that heavy work may count on.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.granted.memory_bytes
    }

    /// Makes a call whose work is done within this permit.
    pub(crate) async fn call<C: Call>(&self, call: C) -> Result<C::Reply> {
        self.client.call_with(Some(self), call).await
    }

    pub(crate) async fn parse(&self, sql: &str) -> Result<Statement> {
        self.call(Parse(sql.to_owned())).await
    }

    /// Gives this up, and then waits for one of another `class`.
    pub(crate) async fn exchange(self, class: Class) -> Result<Permit> {
        let Permit { client, granted } = self;
        drop(granted);
        client.admit(class).await
    }
}

/// Waits for a permit.
#[derive(Serialize, Deserialize)]
pub(super) struct Admit {
    queue: Queue,
    /// For how long the statement has been at the node.
    waited: Duration,
    /// Set if an attempt begins with this.
    rewrites: Option<Allowed>,
}

#[derive(Serialize, Deserialize)]
enum Queue {
    Class(Class),
    /// A light statement that has just come.
    Statement {
        hash: u64,
    },
    /// One that was cut short, with its position if that happened in the fast path.
    Again(Option<Held<QueuePosition>>),
}

impl Call for Admit {
    type Reply = Granted;

    async fn run(self, cx: Context) -> Result<Granted> {
        let (runner, account) = (&cx.resources().runner, cx.account());
        if let Some(allowed) = self.rewrites {
            cx.begin_attempt(allowed.into());
        }
        let (permit, position) = match self.queue {
            Queue::Class(class) => (runner.admit(class, account).await?, None),
            Queue::Statement { hash } => runner.admit_statement(account, hash).await?,
            Queue::Again(position) => {
                let position = position.map(|position| position.take()).transpose()?;
                (runner.admit_again(self.waited, account, position).await?, None)
            }
        };
        let (class, memory_bytes) = (permit.class(), permit.memory_bytes());
        Ok(Granted {
            permit: Held::new(permit),
            class,
            memory_bytes,
            position: position.map(Held::new),
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Look;

impl Call for Look {
    type Reply = Option<f64>;

    async fn run(self, cx: Context) -> Result<Option<f64>> {
        Ok(cx.account().scanned())
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Parse(String);

impl Call for Parse {
    type Reply = Statement;

    async fn run(self, cx: Context) -> Result<Statement> {
        cx.run(async move { sql::parse(&self.0) }).await
    }
}
