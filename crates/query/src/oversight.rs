//! Watching over a client's statement: listing it, measuring it, and stopping it when asked to or at its token's limits.
//!
//! A statement is stopped by dropping it, which ends its work on this node and any job that has no id. That is done only
//! while none of its commit requests can be applied, and none is sent afterwards. So one that is told that it was
//! stopped has applied nothing, and one that is committing runs to its end. If it has a `query_id`, that is then
//! cancelled on its record, for the sake of other nodes that have been sent it, unless another token is using it.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use apiary_bucket::{Bucket, Env, Moment, Watched};
use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::Rows;
use apiary_swarm::jobs::{JobState, Jobs};
use apiary_swarm::running::{Measure, READERS_PREFIX, Register, Registration, Viewer};
use apiary_table::{Overseer, Standing, Tables, overseen};
use futures::StreamExt;
use futures::future::{OptionFuture, poll_fn};
use parking_lot::Mutex;

use crate::limits::Limits;
use crate::request::{Answer, Sender};
use crate::worker::Client;

/// How often the worker is asked how far a statement has come, and how often if its bytes are limited.
const MEASURE_EVERY: Duration = Duration::from_millis(500);
const MEASURE_LIMITED_EVERY: Duration = Duration::from_millis(100);
/// A client is told of a stop after this long, even if the store has not taken the cancel of its job.
const CANCEL_PATIENCE: Duration = Duration::from_secs(2);
/// By then two nodes that have stopped a statement each can read that of each other.
const PAGES_CATCH_UP: Duration = Duration::from_secs(5);

/// The parts of a node that list and stop its statements.
pub(crate) struct Controls {
    pub(crate) bucket: Bucket,
    pub(crate) register: Register,
    pub(crate) tables: Tables,
    pub(crate) jobs: Option<Jobs>,
}

struct Oversight {
    controls: Controls,
    client: Client,
    query_id: Option<String>,
    viewer: Viewer,
    limits: Limits,
    began: Moment,
    registration: Registration,
    state: Watched<State>,
    /// They are kept here, so that they can be dropped while the client is not reading.
    rows: Mutex<Option<Rows>>,
}

#[derive(Default)]
struct State {
    phase: Phase,
    /// Its commit requests that have been, or may yet be, applied.
    commits: usize,
    /// The bytes of files that it is to rewrite in the node, and those that it has read for that.
    to_rewrite: u64,
    read_in_node: u64,
    /// Why it is to be stopped.
    cause: Option<Error>,
    /// What its client is told once it has been.
    verdict: Option<Error>,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Phase {
    #[default]
    Working,
    Streaming,
    /// It has been dropped unfinished, by its client or to stop it.
    Dropped,
    Ended,
}

/// Lives as long as the statement's work or rows.
pub(crate) struct Attendance(Arc<Oversight>);

impl Drop for Attendance {
    fn drop(&mut self) {
        self.0.drop_rows();
        self.0.enter(Phase::Dropped);
    }
}

/// Does the `work` of a statement. Without an `attendance` it is the node's own, and is neither listed nor stopped.
pub(crate) async fn oversee(
    attendance: Option<Attendance>,
    work: impl Future<Output = Result<Answer>>,
) -> Result<Answer> {
    let Some(attendance) = attendance else { return work.await };
    let this = Arc::clone(&attendance.0);
    let answer = this.unless_stopped(work).await?;
    if this.client.is_of_a_write() {
        this.end(JobState::Succeeded);
        return Ok(answer);
    }
    *this.rows.lock() = Some(answer.stream);
    this.enter(Phase::Streaming);
    let rows = async_stream::try_stream! {
        let _attendance = attendance;
        let next = || poll_fn(|cx| {
            this.rows.lock().as_mut().map_or(Poll::Pending, |rows| rows.poll_next_unpin(cx))
        });
        while let Some(batch) = this.unless_stopped(async { next().await.transpose() }).await? {
            yield batch;
        }
        this.end(JobState::Succeeded);
    };
    Ok(Answer { stream: rows.boxed(), ..answer })
}

/// Does the `work` of a write that has no rows to answer with.
pub(crate) async fn oversee_write<T, E: From<Error>>(
    attendance: Attendance,
    work: impl Future<Output = std::result::Result<T, E>>,
) -> std::result::Result<T, E> {
    let outcome = attendance.0.unless_stopped(async { Ok(work.await) }).await?;
    attendance.0.end(if outcome.is_ok() { JobState::Succeeded } else { JobState::Failed });
    outcome
}

impl Controls {
    /// Begins to watch over a statement whose calls will go through `client`.
    pub(crate) fn attend_to(
        self,
        sender: &Sender,
        (sql, query_id): (&str, Option<&str>),
        client: &Client,
    ) -> Attendance {
        let (Sender { viewer, limits, door, pid }, query_id) =
            (sender, query_id.map(str::to_owned));
        let registration =
            self.register.enter(sql, viewer.token.clone(), query_id.clone(), (door, *pid));
        let this = Arc::new(Oversight {
            client: client.clone(),
            query_id,
            viewer: viewer.clone(),
            limits: *limits,
            began: self.bucket.env().now(),
            registration,
            state: Watched::default(),
            rows: Mutex::default(),
            controls: self,
        });
        this.controls.bucket.spawn(Arc::clone(&this).watch()).detach();
        Attendance(this)
    }
}

impl Oversight {
    fn env(&self) -> &Env {
        self.controls.bucket.env()
    }

    fn enter(&self, phase: Phase) {
        self.state.change(|it| it.phase = if it.phase == Phase::Ended { it.phase } else { phase });
    }

    fn end(&self, ending: JobState) {
        self.registration.end(ending);
        self.enter(Phase::Ended);
    }

    fn drop_rows(&self) {
        let _after_the_lock_is_let_go = self.rows.lock().take();
    }

    fn want_stopped(&self, cause: Error) {
        self.state.change(|it| _ = it.cause.get_or_insert(cause));
    }

    /// Does a part of the statement. What comes of that is withheld if it has read too much.
    async fn unless_stopped<T>(
        self: &Arc<Self>,
        part: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let can_stop = |it: &State| (it.cause.is_some() && it.commits == 0).then_some(());
        let outcome = tokio::select! {
            biased;
            () = self.state.until(can_stop) => None,
            outcome = overseen(Arc::clone(self) as Arc<dyn Overseer>, part) => Some(outcome),
        };
        match outcome {
            Some(Err(error)) => {
                let is_cancelled = error.kind() == ErrorKind::Cancelled;
                self.end(if is_cancelled { JobState::Cancelled } else { JobState::Failed });
                return Err(error);
            }
            Some(Ok(value)) if self.is_within_bytes() || self.state.read(|it| it.commits > 0) => {
                return Ok(value);
            }
            unwanted => drop(unwanted),
        }
        self.enter(Phase::Dropped);
        Err(self.state.until(|it| it.verdict.clone()).await)
    }

    /// If not, it is to be stopped.
    fn is_within_bytes(&self) -> bool {
        let read_bytes = self.limits.most_bytes.map_or(0, |_| self.measure(None).read_bytes);
        self.limits.check_bytes(read_bytes).map_err(|cause| self.want_stopped(cause)).is_ok()
    }

    /// `scanned` is the part of its rows that the worker has been through.
    fn measure(&self, scanned: Option<f64>) -> Measure {
        let job = self.client.job().map(|job| job.measure()).unwrap_or_default();
        let (to_rewrite, read_in_node) = self.state.read(|it| (it.to_rewrite, it.read_in_node));
        let rewritten = (to_rewrite > 0).then(|| read_in_node as f64 / to_rewrite as f64);
        // Whatever has been read, something is left to do.
        let progress = rewritten.or(job.progress).or(scanned);
        Measure {
            progress: progress.map(|it| (it.min(0.99) * 100.0).floor() / 100.0),
            read_bytes: self.client.account().profile().read_bytes + job.read_bytes + read_in_node,
            ..job
        }
    }

    /// Runs beside the statement, and outlives it for as long as its job goes on without a client.
    async fn watch(self: Arc<Self>) {
        let deadline = self.limits.longest.map(|it| self.env().sleep_until(self.began + it));
        let cancelled = || Error::new(ErrorKind::Cancelled, "the statement was cancelled");
        tokio::select! {
            biased;
            () = self.state.until(|it| it.cause.as_ref().map(drop)) => {}
            () = self.until_over() => return,
            () = self.registration.until_asked_to_stop() => self.want_stopped(cancelled()),
            Some(()) = OptionFuture::from(deadline) => self.want_stopped(self.limits.too_long()),
            never = self.keep_measuring() => never,
        }
        let past_work = |it: &State| {
            let cause = it.cause.clone().filter(|_| it.phase != Phase::Ended && it.commits == 0);
            (it.phase != Phase::Working).then_some(cause)
        };
        if let Some(cause) = self.state.until(past_work).await {
            Box::pin(self.stop(cause)).await;
        }
    }

    async fn until_over(&self) {
        let is_over = |it: &State| matches!(it.phase, Phase::Dropped | Phase::Ended);
        let phase = self.state.until(|it| is_over(it).then_some(it.phase)).await;
        let goes_on = phase == Phase::Dropped && self.query_id.is_some();
        while goes_on && self.client.job().is_some_and(|job| job.is_open()) {
            self.env().sleep(MEASURE_EVERY).await;
        }
    }

    async fn keep_measuring<Never>(&self) -> Never {
        let pause = self.limits.most_bytes.map_or(MEASURE_EVERY, |_| MEASURE_LIMITED_EVERY);
        loop {
            self.env().sleep(pause).await;
            let scanned = Box::pin(self.client.look()).await;
            if let Some(job) = self.client.job() {
                job.refresh().await;
            }
            self.registration.note(self.measure(scanned));
            self.is_within_bytes();
        }
    }

    /// Ends what is left of a statement that is no longer at work here, and tells its client.
    async fn stop(&self, cause: Error) {
        self.drop_rows();
        let is_shared = self.is_id_shared().await;
        if let Some(job) = self.client.job().filter(|_| !is_shared) {
            self.env().timeout(CANCEL_PATIENCE, job.cancel(&self.viewer)).await;
        }
        let (verdict, ending) = self.bar_other_attempts(cause, is_shared).await;
        self.registration.end(ending);
        self.state.change(|it| it.verdict = Some(verdict));
        // The other may be being stopped too, and be leaving the job to this one.
        if is_shared {
            self.env().sleep(PAGES_CATCH_UP).await;
            if self.is_id_shared().await {
                return;
            }
        }
        if let Some((jobs, id)) = self.controls.jobs.as_ref().zip(self.query_id.as_ref()) {
            jobs.on_behalf_of(&self.viewer).cancel(id).await.ok();
        }
    }

    /// Whether another token is known to have a statement under its id, which is not this one's to stop.
    async fn is_id_shared(&self) -> bool {
        let (Some(id), Some(token)) = (&self.query_id, &self.viewer.token) else { return false };
        let is_shared = self.controls.register.is_shared(id, Some(token));
        matches!(self.env().timeout(CANCEL_PATIENCE, is_shared).await, Some(Ok(true)))
    }

    /// It may be a write that has been sent before, even if it has yet to be parsed. Returns what its client is to be
    /// told, which is the `cause` only if no attempt has been applied or can be.
    async fn bar_other_attempts(&self, cause: Error, is_shared: bool) -> (Error, JobState) {
        let Some(id) = self.query_id.as_ref().filter(|id| !id.starts_with(READERS_PREFIX)) else {
            return (cause, JobState::Cancelled);
        };
        let barred = match is_shared {
            true => Err("another token has sent it too".to_owned()),
            false => {
                self.controls.tables.bar(id, &self.viewer).await.map_err(|error| error.to_string())
            }
        };
        let undecided = |why: &str| {
            let message =
                format!("{cause}, but another attempt under its id may be applied: {why}");
            (Error::new(ErrorKind::Unavailable, message), JobState::Failed)
        };
        match barred {
            Ok(Some(Standing::Done)) => {
                let message =
                    "it has been applied already; send it again with its id for the answer";
                (Error::new(ErrorKind::Unavailable, message), JobState::Succeeded)
            }
            Ok(Some(Standing::Undecided)) => undecided("another token sent it first"),
            Ok(_) => (cause, JobState::Cancelled),
            Err(why) => undecided(&why),
        }
    }
}

impl Overseer for Oversight {
    fn token(&self) -> Option<String> {
        self.viewer.token.clone()
    }

    fn allows_commit(&self) -> bool {
        // A query may finish what a dead writer has left, and can be stopped all the same.
        if !self.client.is_of_a_write() {
            return true;
        }
        self.is_within_bytes();
        self.state.change(|it| {
            // What has begun to be applied must be finished.
            let is_allowed = it.cause.is_none() || it.commits > 0;
            it.commits += usize::from(is_allowed);
            is_allowed
        })
    }

    fn note_turned_down(&self) {
        self.state.change(|it| it.commits = it.commits.saturating_sub(1));
    }

    fn note_to_rewrite(&self, bytes: u64) {
        self.state.change(|it| it.to_rewrite = it.read_in_node + bytes);
    }

    fn note_read(&self, bytes: u64) {
        self.state.change(|it| it.read_in_node += bytes);
    }
}
