//! Work that the swarm does together, with no coordinator.
//!
//! A *job* is an opaque plan cut into stages of *tasks*. Whoever submits it writes it to the bucket
//! once and names it on the *board*, which every node follows. From then on it needs no node in
//! particular.
//!
//! Safety is all in [`task`]: each task is a chain of its own, in which attempts are claimed, one
//! output is published, and silent nodes are fenced. Everything else only decides *who tries when*,
//! and being wrong about that costs time or requests, never an answer:
//!
//! - In a large swarm a job concerns only a [`participant_set`] of nodes, as large as it has work for.
//! - [`placement`] names three nodes for each task. The first runs it as soon as its inputs exist.
//! - A task that is [`late`] is done again in [`parts`], by the other nodes that have its data. In a wide stage they do so [`unasked`].
//! - The client's node is the [`driver`]. It deals what is still late in [`rounds`]. It knows a wide stage from the [`tally`] of each relay.
//! - The others stand by ([`work`]), in a wide stage only once a round summons them. They take the task if it stays unclaimed, race it if it is slow,
//!   and look out for the death of its [`holders`]. As a job ages, further nodes adopt its tasks.
//!   Their waits come from one [`budget`].
//! - Nobody announces that a stage is over. A node reads the chains of the tasks whose output it
//!   needs ([`view`]), so its requests depend on its share of the work, not on the size of the swarm.
//!   Where many need the same stage whole, one reads it for all ([`manifest`]).
//! - [`task_permits`] shares a node out among jobs, and one that holds a job up is given less ([`worker_set`]).
//!
//! A job belongs to the [build](crate::Build) that made it. Nodes of other builds honour its pins, fence
//! its holders, report on it and delete it, but never open its plan.
//!
//! The [last step](last_step), which makes an answer of the results, is left to each node that waits for it.
//!
//! Work too small for all this stays where it arrived, and is only reported on ([`local`]). So does a
//! [`long_statement`], which its client can wait for at any node.
//!
//! A job that is off the board is deleted in time ([`garbage`]), and its id can then be used again.

mod assignment;
mod attempt;
mod board;
mod budget;
mod dormancy;
mod driver;
pub(crate) mod garbage;
mod gauge;
mod helpers;
mod holders;
mod job;
mod keys;
mod laggards;
mod last_step;
mod late;
mod local;
mod long_statement;
mod manifest;
mod notice;
mod participant_set;
mod parts;
mod placement;
mod polling;
mod progress;
mod reports;
mod rounds;
mod scene;
mod stragglers;
mod survey;
mod tally;
mod task;
mod task_permits;
mod timings;
mod unasked;
mod usage;
mod view;
mod work;
mod worker;
mod worker_set;

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use apiary_bucket::{Claim, Task, checksum};
use async_trait::async_trait;
use bytes::Bytes;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use tokio_util::sync::DropGuard;

use self::board::{Edit, Posting};
use self::job::{Job, Outcome};
use self::keys::{JobKey, job_name};
use self::participant_set::ParticipantSet;
use self::view::View;
use self::worker::Worker;
use crate::membership::fence::Fencer;
use crate::running::Viewer;
use crate::{Member, Node, NodeId};

pub use self::budget::PROMISE;
pub use self::garbage::pins;
pub use self::gauge::Gauge;
pub use self::job::{Failure, Input, Kind, Spec, Stage, TaskId};
pub use self::keys::AnswerSlot;
pub use self::last_step::LastStep;
pub use self::local::LocalJob;
pub use self::long_statement::{Earlier, LongStatement, Working};
pub use self::notice::Notice;
pub use self::parts::Part;
pub use self::progress::{JobState, Progress, StageProgress, TaskProgress, TaskStatus};
pub use self::reports::Activity;
pub use self::survey::{JobSurvey, OutputTest};
pub use self::task::{Attempt, AttemptState};
pub use self::usage::Usage;
pub use self::worker::Counts;

/// How often a waiting client says that its job is still wanted.
const RENEW_EVERY: Duration = Duration::from_secs(30);

/// A finished job's results are checked one by one if they have not turned up by then.
const RESULTS_READ_WITHIN: Duration = Duration::from_secs(5);

/// Most answers have been read by then, and leave no trace in the lease.
const PIN_ANSWER_AFTER: Duration = Duration::from_secs(1);

/// Lets `fencer` shut a node out of its tasks, which any member can do, whether or not it runs jobs.
pub(crate) fn register_closer(fencer: &Fencer, bucket: &apiary_bucket::Bucket) {
    fencer.register(task::HOLDING, Arc::new(task::TaskCloser(bucket.clone())));
}

/// The results of winning attempts, by stage and in order of task.
pub type Results = BTreeMap<usize, Vec<Bytes>>;

/// Makes sense of one [`Kind`] of plan.
pub trait Runner: Send + Sync + 'static {
    /// Decodes a job's plan. Called about once on each node.
    fn open(&self, plan: Bytes) -> Result<Arc<dyn Plan>, String>;
}

/// One job's plan, as one node sees it.
#[async_trait]
pub trait Plan: Any + Send + Sync {
    /// Does one task, and returns a small result. It may be dropped at any point, and other nodes
    /// may be doing the same task: only the result that wins the task's chain counts.
    async fn run(&self, assignment: Assignment) -> Result<Bytes, Fault>;

    /// Like [`Plan::run`], for a task that nodes have died running. It is done where it can kill
    /// without killing this node, and gives [`Fault::Lethal`] if it does.
    ///
    /// A plan that has no such place takes the task for guilty. That suits work whose failure costs
    /// only time.
    async fn run_in_quarantine(&self, _assignment: Assignment) -> Result<Bytes, Fault> {
        Err(Fault::Lethal)
    }

    /// Gets ready at a node that has no task to begin with, but will be waited for later: for parts, or for the answer.
    async fn prepare(&self) {}

    /// Whether `node` has been given little or nothing of what it holds, because it is slow.
    fn is_eased(&self, _node: u64) -> bool {
        false
    }

    /// About how many bytes of `task`'s input its own node may have cached, which any other would
    /// have to fetch. The more, the longer the task is left to that node.
    fn cached_bytes(&self, _task: TaskId) -> u64 {
        0
    }

    /// The pieces in which `task` can be done away from its own node: for each, the [node](Part::node) that has its data.
    /// Those nodes make no claim on the task, so a part must be computed where it cannot kill them.
    fn parts(&self, _task: TaskId) -> Vec<Option<u64>> {
        Vec::new()
    }

    /// About how many bytes there are in the [part](Plan::parts) of `task` that has this `node`.
    fn part_bytes(&self, task: TaskId, _node: Option<u64>) -> u64 {
        self.cached_bytes(task) / self.parts(task).len().max(1) as u64
    }

    /// Those of a stage's so many tasks that have a [part](Plan::parts) for `node`.
    fn tasks_with_parts_at(&self, node: u64, (stage, tasks): (usize, usize)) -> Vec<usize> {
        (0..tasks)
            .filter(|&index| self.parts(TaskId { stage, index }).contains(&Some(node)))
            .collect()
    }

    /// Whether `node` may be named for a [part](Plan::parts) of any task.
    fn may_be_asked(&self, _node: u64) -> bool {
        false
    }

    /// The result of `whole`, given the `results` of all its [parts](Plan::parts) in order.
    fn combine(&self, _whole: &Assignment, _results: &[Bytes]) -> Result<Bytes, Fault> {
        Err(Fault::Node("the task has no parts".into()))
    }

    /// Whether the run that gave `result` had to fetch data that its node will have cached next time.
    fn was_cold(&self, _result: &Bytes) -> bool {
        false
    }

    /// What this node has done for the job so far, if that can be told. While it grows, other nodes leave
    /// this node's tasks to it, unless they would finish them sooner.
    async fn activity(&self) -> Option<Activity> {
        None
    }

    /// Where the time of this node's tasks has gone so far.
    fn usage(&self) -> Usage {
        Usage::default()
    }

    /// The bytes of data that the job has read on all nodes, as far as these `results` of some of its tasks tell.
    fn read_bytes(&self, _results: &Results) -> u64 {
        0
    }

    /// A clock that runs while this node's processors work for anything but this job.
    fn time_for_others(&self) -> Duration {
        Duration::ZERO
    }

    /// How many of `stage`'s tasks are worth running, given its whole inputs. Every node must come
    /// to the same number. Asked only if all those inputs are small stages read whole.
    fn tasks_needed(&self, _stage: usize, _inputs: &Results) -> Option<usize> {
        None
    }

    /// Whether `stage` is likely to need tasks, going by at most one result of each of its inputs.
    /// Until it is, their nodes are in no hurry to learn that those inputs are complete.
    fn expects_tasks(&self, _stage: usize, _samples: &Results) -> bool {
        true
    }

    /// Whether `stage` is sure to [answer](Plan::is_answered_by) the job if its results hold all its rows. Only the
    /// client's node would read those, so they can be [larger](Assignment::inline_bytes).
    fn ends_if_small(&self, _stage: usize) -> bool {
        false
    }

    /// Whether these complete stages finish the job early. Must stay true if more are added.
    fn is_answered_by(&self, _complete: &Results) -> bool {
        false
    }
}

/// What an attempt is given.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Assignment {
    /// Which task to do.
    pub task: TaskId,
    /// The part of it to do, if not all.
    pub part: Option<Part>,
    /// The results of the tasks that it reads.
    pub inputs: Results,
    /// Where to put bulky output. No other attempt will ever use this folder.
    pub output_prefix: String,
    /// How much output may travel in the result instead. Every node that looks at the task fetches that.
    pub inline_bytes: usize,
    /// Whether what it fetches is so little, for the whole site, that it need not give way to anything.
    pub is_urgent: bool,
}

/// Why an attempt gave no result, which says what to do next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// It would go the same way anywhere, so the job fails.
    Job {
        /// For the submitter to tell failures apart by.
        code: String,
        /// For the user.
        message: String,
    },
    /// It killed its quarantine, as it did the nodes before, so the job fails.
    Lethal,
    /// This node could not do it. A few others try.
    Node(String),
    /// The store was away, or the node busy. That is not held against the task.
    Transient(String),
    /// It needs more than this node has. The job fails as by [`Fault::Job`] once so many different
    /// `nodes` have failed at it, or all that there are.
    TooLarge {
        /// For the submitter to tell failures apart by.
        code: String,
        /// For the user.
        message: String,
        /// How many nodes must agree.
        nodes: usize,
    },
}

/// Why a job was not taken on, or gave no results.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The id belongs to a job with another statement.
    #[error("this id was already used for another statement")]
    IdInUse,
    /// The swarm is behind with the jobs that it has, or the board is full.
    #[error("the swarm has more jobs in hand than it can finish soon")]
    Busy,
    /// Somebody cancelled the job.
    #[error("it was cancelled")]
    Cancelled,
    /// The job was deleted while this node waited for it. It can be submitted again.
    #[error("the job was deleted before its answer was read")]
    Swept,
    /// The store has lost a result of a job that has been answered. Only its
    /// [successor](Jobs::successor_of) can give that answer again.
    #[error("a result of the job is missing from the bucket")]
    ResultLost,
    /// The job failed, and will have failed for whoever joins it.
    #[error(transparent)]
    Failed(#[from] Failure),
    /// This node cannot make sense of the job.
    #[error("this node cannot read the job's plan: {0}")]
    Unreadable(String),
    /// The store is away, or holds something damaged.
    #[error(transparent)]
    Bucket(#[from] apiary_bucket::Error),
}

/// This node's part in the swarm's jobs. It stops dead when the last clone is dropped.
#[derive(Clone)]
pub struct Jobs {
    worker: Arc<Worker>,
    /// For whom it acts.
    viewer: Viewer,
    _stop: Arc<(Task<()>, DropGuard)>,
}

impl fmt::Debug for Jobs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Jobs").field(&self.worker.member).finish()
    }
}

impl Jobs {
    /// Starts following the board, and running up to `task_permits` tasks at a time.
    pub fn start(
        member: Member,
        task_permits: usize,
        runners: BTreeMap<Kind, Arc<dyn Runner>>,
    ) -> Jobs {
        let (worker, stop) = Worker::start(member, task_permits, runners);
        Jobs { worker, viewer: Viewer::NODE, _stop: Arc::new(stop) }
    }

    /// The same for a client. What it begins is recorded as its token's, and it cancels only what it owns.
    pub fn on_behalf_of(&self, viewer: &Viewer) -> Jobs {
        Jobs { viewer: viewer.clone(), ..self.clone() }
    }

    /// The nodes that a job is placed on: all of this build that are on call, but for any that are resting.
    pub async fn worker_set(&self) -> Result<Vec<Node>, Error> {
        self.worker.worker_set.current(&self.worker.member).await.map_err(Error::from)
    }

    /// What [`Jobs::worker_set`] would be if nothing had changed since it was last read.
    pub fn last_known_worker_set(&self) -> Vec<Node> {
        self.worker.worker_set.among(&self.worker.member, &BTreeSet::new())
    }

    /// Brings that and [`Jobs::eased`] nearly up to date, in one round trip at most. [`Jobs::worker_set`] takes several.
    pub async fn catch_up_on_laggards(&self) {
        self.worker.worker_set.catch_up_on_laggards(&self.worker.member).await;
    }

    /// Those of that set that have been slow of late, and should leave most of their data to its other holders.
    pub fn eased(&self) -> BTreeSet<NodeId> {
        self.worker.worker_set.under(laggards::Remedy::Ease, &self.worker.member)
    }

    /// Says that [`Jobs::worker_set`] may be called in a moment.
    pub fn anticipate(&self) {
        self.worker.board.rouse();
        if self.worker.worker_set.is_in_demand() {
            let worker = self.worker.clone();
            self.worker.detach(async move { worker.worker_set.prepare(&worker.member).await });
        }
    }

    /// Says that somebody has asked this node a question, of any kind. The swarm then stays ready for jobs.
    pub fn note_question(&self) {
        if self.worker.board.may_fall_dormant() {
            let worker = self.worker.clone();
            self.worker.detach(async move { worker.board.keep_swarm_awake().await });
        }
    }

    /// Hands a job to the swarm, or joins the one that got this id first. While the swarm is
    /// behind, a new query is refused before anything is written.
    pub async fn submit(&self, id: &str, spec: Spec) -> Result<Handle, Error> {
        self.notice(Some(id)).submit(spec).await
    }

    /// Some nodes may have been `told` of the job already.
    async fn post(
        &self,
        id: &str,
        spec: Spec,
        is_joinable: bool,
        told: Option<notice::Told>,
    ) -> Result<Handle, Error> {
        let worker = &self.worker;
        if spec.kind == Kind::Query && told.is_none() && worker.board.is_behind() {
            return self.join(id, &spec.statement).await?.ok_or(Error::Busy);
        }
        let (key, env, member) = (self.worker.key_of(id), worker.env(), worker.member.clone());
        let nonce = env.random_u64();
        let (id, statement) = (id.to_owned(), spec.statement.clone());
        let born = worker.member.floors().recent().await?.next;
        let (roster, build) = (member.roster(), member.build());
        let named = spec.stages.iter().flat_map(|stage| stage.affinities.iter().flatten().copied());
        let mut worker_set = worker.worker_set.among(&member, &named.collect());
        let on_call = ParticipantSet::on_call(&roster, build);
        let needed = || ParticipantSet::for_job(&spec.stages, &worker_set).min(on_call);
        let participant_set = told.map_or_else(needed, |(told, _)| told);
        // Its client keeps this node awake, on call or not.
        worker_set.extend(
            roster.node(member.lease().node()).filter(|node| !on_call.holds(node)).cloned(),
        );
        let asleep_for = told.map(|(_, heard_by)| heard_by - env.now()).unwrap_or_default();
        let waking = worker.board.waking(participant_set).max(asleep_for);
        let ours = move || {
            Job::new(&id, spec, nonce, &member, (&worker_set, participant_set), waking, born)
        };
        let mut ours = env.compute(ours).await;
        ours.is_joinable = is_joinable;
        ours.token.clone_from(&self.viewer.token);

        // Both writes go out together, since a node that finds a posting first waits for its job.
        let write = async {
            match worker.bucket().claim(&key.job(), ours.encode()).await? {
                Claim::Won => self.handle(worker.view_of(ours).await?, &statement),
                Claim::Lost(theirs) => {
                    let view = worker.view_of(Job::decode(key, theirs.bytes)?).await?;
                    self.handle(view, &statement).map(Handle::joined)
                }
            }
        };
        let (handle, posted) =
            tokio::join!(biased; write, worker.board.edit(Edit::Post(key, participant_set)));
        posted?;
        handle
    }

    /// Joins the job with this id, if this build has made one.
    pub async fn join(&self, id: &str, statement: &str) -> Result<Option<Handle>, Error> {
        let view = self.worker.find(self.worker.key_of(id)).await?;
        view.map(|view| self.handle(view, statement).map(Handle::joined)).transpose()
    }

    /// Whether the bucket has a job of this build with this id. That takes one read, which does not give way.
    pub async fn is_posted(&self, id: &str) -> Result<bool, Error> {
        Ok(self.worker.member.bucket().urgent().has(&self.worker.key_of(id).job()).await?)
    }

    /// The plan of the job that another build in the roster has made of this id and statement, if any.
    pub async fn plan_of_another_build(
        &self,
        id: &str,
        statement: &str,
    ) -> Result<Option<Bytes>, Error> {
        let view = self.load_from_another_build(id).await?;
        Ok(view.filter(|it| it.job.statement == statement).map(|it| it.job.plan.clone()))
    }

    /// Hands the swarm a job that nobody can join, and that ends if its handle is dropped.
    pub async fn submit_unnamed(&self, spec: Spec) -> Result<Handle, Error> {
        self.notice(None).submit(spec).await
    }

    /// Lets any node follow and cancel work that this node does by itself.
    pub fn start_local(&self, id: &str, statement: &str) -> LocalJob {
        self.worker.start_local(id, statement, self.viewer.token.clone())
    }

    /// When such work with this id was cancelled, unless more has begun since.
    pub async fn last_cancel_ms(&self, id: &str) -> Result<Option<i64>, Error> {
        let note = self.worker.bucket().get_hint::<local::Note>(&JobKey::of(id).note()).await?;
        Ok(note.and_then(|note| note.cancelled_ms_for(self.viewer.token.as_deref())))
    }

    /// Records that the client of this node's latest work with this id has had its answer from another node's.
    pub fn note_answered_elsewhere(&self, id: &str) {
        self.worker.local.succeed_latest(id);
    }

    /// Whether this node remembers doing other work than `statement` by itself under this id.
    pub fn has_run_another(&self, id: &str, statement: &str) -> bool {
        self.worker.local.has_another(id, statement)
    }

    /// The id under which a job that failed can be tried again with another plan. Whoever follows
    /// or cancels the first then finds the second.
    pub fn successor_of(id: &str) -> String {
        format!("{id}\0")
    }

    /// How far the job with this id has come, if there is one.
    pub async fn progress(&self, id: &str) -> Result<Option<Progress>, Error> {
        self.report_on_latest(id, false).await
    }

    /// Cancels the job with this id unless it is over, and says how it stands.
    pub async fn cancel(&self, id: &str) -> Result<Option<Progress>, Error> {
        self.report_on_latest(id, true).await
    }

    async fn report_on_latest(&self, id: &str, cancel: bool) -> Result<Option<Progress>, Error> {
        let (mut tried, mut latest) = (id.to_owned(), None);
        while let Some((progress, unanswered)) = self.report(&tried, cancel).await? {
            // Even a job that succeeded is tried again if its answer could not be put together.
            let may_have_successor = progress.state == JobState::Failed
                || progress.state == JobState::Succeeded && (cancel || unanswered.is_some());
            latest = Some((progress, unanswered));
            if !may_have_successor {
                break;
            }
            tried = Jobs::successor_of(&tried);
        }
        let Some((mut progress, unanswered)) = latest else { return Ok(None) };
        if let Some(view) = unanswered {
            let (bucket, job) = (self.worker.bucket(), &view.job);
            let cancel = cancel && self.viewer.owns_work_of(job.token.as_deref());
            let mut outcome = last_step::standing(bucket, job, cancel).await?;
            if cancel && outcome.is_none() {
                let slot = job.key().last_step(job.nonce);
                outcome = Some(Outcome::Cancelled.write(bucket, &slot).await?);
            }
            (progress.state, progress.failure) = JobState::of(outcome);
        }
        Ok(Some(Progress { id: id.to_owned(), ..progress }))
    }

    /// Also returns the job, if its tasks have succeeded and its last step has not ended.
    async fn report(
        &self,
        id: &str,
        cancel: bool,
    ) -> Result<Option<(Progress, Option<Arc<View>>)>, Error> {
        let view = match self.worker.find(self.worker.key_of(id)).await? {
            Some(view) => Some(view),
            None => match self.worker.local_progress(id, cancel, &self.viewer).await? {
                Some(progress) => return Ok(Some((progress, None))),
                None => self.load_from_another_build(id).await?,
            },
        };
        let Some(view) = view else { return Ok(None) };
        let cancel = cancel && self.viewer.owns_work_of(view.job.token.as_deref());
        if cancel && Progress::read(&view).await?.state == JobState::Running {
            let (job, bucket) = (&view.job, self.worker.bucket());
            // The last task may end meanwhile, so the cancel must first win the slot that the answer needs.
            let slot = job.key().last_step(job.nonce);
            let (outcome, refreshed) = futures::join!(
                Outcome::Cancelled.write(bucket, &slot),
                self.worker.board.refresh()
            );
            if refreshed.and(outcome)? == Outcome::Cancelled {
                self.worker.end(job, Outcome::Cancelled).await?;
            }
        }
        let progress = Progress::read(&view).await?;
        if progress.state != JobState::Succeeded {
            return Ok(Some((progress, None)));
        }
        let last = view.job.last_outcome(self.worker.bucket()).await?;
        if last.is_none() {
            return Ok(Some((progress, Some(view))));
        }
        let (state, failure) = JobState::of(last);
        Ok(Some((Progress { state, failure, ..progress }, None)))
    }

    /// Tries each build in the roster, so this makes no request except around an upgrade.
    async fn load_from_another_build(&self, id: &str) -> Result<Option<Arc<View>>, Error> {
        let member = &self.worker.member;
        let builds: BTreeSet<_> = member.roster().nodes().iter().map(|node| node.build).collect();
        for build in builds.into_iter().filter(|&build| build != member.build()) {
            if let Some(view) = self.worker.find(JobKey::of(&job_name(build, id))).await? {
                return Ok(Some(view));
            }
        }
        Ok(None)
    }

    /// Takes no more tasks, and hands back those in hand, except for jobs that its own clients wait for.
    pub async fn hand_back(&self) {
        self.worker.hand_back().await;
    }

    /// What this node has done so far.
    pub fn counts(&self) -> Counts {
        *self.worker.counts.lock()
    }

    fn handle(&self, view: Arc<View>, statement: &str) -> Result<Handle, Error> {
        if view.job.statement != statement || !self.worker.can_run(&view.job) {
            return Err(Error::IdInUse);
        }
        view.note_client();
        Ok(Handle { jobs: self.clone(), view, cancel_on_drop: false, was_joined: false })
    }
}

/// A job that a client of this node wants done. A job with an id goes on if this is dropped.
pub struct Handle {
    jobs: Jobs,
    view: Arc<View>,
    cancel_on_drop: bool,
    was_joined: bool,
}

impl Drop for Handle {
    fn drop(&mut self) {
        if self.cancel_on_drop && self.view.verdict().is_none() {
            let (worker, view) = (self.jobs.worker.clone(), self.view.clone());
            self.jobs.worker.detach(async move { worker.end(&view.job, Outcome::Cancelled).await });
        }
    }
}

/// A client's wait for a job. If the last at this node ends before the job does, the job is forsaken.
struct Waiting<'a>(&'a Handle);

impl Waiting<'_> {
    fn begin(job: &Handle) -> Waiting<'_> {
        job.view.clients.fetch_add(1, Relaxed);
        Waiting(job)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let Handle { jobs, view, .. } = self.0;
        let was_last = view.clients.fetch_sub(1, Relaxed) == 1;
        if was_last && view.job.is_joinable && view.verdict().is_none() {
            let (worker, edit) = (jobs.worker.clone(), Edit::Forsake(view.job.key()));
            jobs.worker.detach(async move { worker.board.edit(edit).await });
        }
    }
}

impl fmt::Debug for Handle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Handle").field(&self.view.job.id()).finish()
    }
}

impl Handle {
    fn joined(mut self) -> Handle {
        self.was_joined = true;
        self
    }

    /// Whether the job was there already, so that its plan is not the caller's.
    pub fn was_joined(&self) -> bool {
        self.was_joined
    }

    /// The plan of whoever submitted the job first.
    pub fn plan(&self) -> Bytes {
        self.view.job.plan.clone()
    }

    /// What this node's [`Runner`] has made of that, if it is a `P`.
    pub fn open_plan<P: Plan>(&self) -> Option<Arc<P>> {
        (self.view.plan.clone() as Arc<dyn Any + Send + Sync>).downcast().ok()
    }

    /// Keeps the job's rows, and what it pins, in the bucket until the result is dropped. The job
    /// leaves the board with its last task, and its answer may be read for much longer.
    pub fn keep_for_reading(&self) -> Vec<Task<()>> {
        let job = &self.view.job;
        let names = job.pins.iter().cloned().chain([job.key().folder()]);
        names.map(|name| self.jobs.worker.member.pin(name, PIN_ANSWER_AFTER)).collect()
    }

    /// Records in `slot` how the job's id is answered, unless that is on record already. Returns what is.
    ///
    /// A lost slot looks like one that was never claimed. So a copy is claimed first, and the slot for
    /// whatever has won that. Either is then enough to keep the answer.
    pub async fn record_answer<T: Serialize + DeserializeOwned>(
        &self,
        slot: AnswerSlot,
        ours: T,
    ) -> Result<T, Error> {
        let (job, bucket) = (&self.view.job, self.jobs.worker.bucket().pressing());
        let (copy, key) =
            (job.key().answer_copy(job.nonce, slot), job.key().answer(job.nonce, slot));
        let ours = match bucket.claim(&copy, checksum::encode(&copy, &ours)).await? {
            Claim::Won => ours,
            Claim::Lost(theirs) => checksum::decode(&copy, &theirs.bytes).unwrap_or(ours),
        };
        match bucket.claim(&key, checksum::encode(&key, &ours)).await? {
            Claim::Won => Ok(ours),
            Claim::Lost(theirs) => {
                // The copy had been lost or damaged, and must not be left with another answer.
                let theirs = checksum::decode(&key, &theirs.bytes)?;
                bucket.put(&copy, checksum::encode(&copy, &theirs)).await?;
                Ok(theirs)
            }
        }
    }

    /// What [`Handle::record_answer`] has recorded in `slot`, on any node.
    pub async fn recorded_answer<T: DeserializeOwned>(
        &self,
        slot: AnswerSlot,
    ) -> Result<Option<T>, Error> {
        let key = self.view.job.key().answer(self.view.job.nonce, slot);
        let object = self.jobs.worker.bucket().get(&key).await?;
        Ok(object.map(|object| checksum::decode(&key, &object.bytes)).transpose()?)
    }

    /// Takes the place of [`Handle::wait`] for whoever has found the whole `answer` recorded in `slot`.
    pub async fn confirm_recorded(
        &self,
        slot: AnswerSlot,
        answer: &impl Serialize,
    ) -> Result<(), Error> {
        let (job, bucket) = (&self.view.job, self.jobs.worker.bucket());
        let copy = job.key().answer_copy(job.nonce, slot);
        let keep_answer = async { Ok(bucket.put(&copy, checksum::encode(&copy, answer)).await?) };
        futures::try_join!(self.confirm(), self.keep_copy(), keep_answer).map(drop)
    }

    /// A folder for the rows of an answer, which is swept with the job. Each call gives another.
    pub fn answer_prefix(&self) -> String {
        let job = &self.view.job;
        job.key().answer_rows(job.nonce, self.jobs.worker.env().random_u64())
    }

    /// Waits, through outages too, for the results of the stages that answer the job.
    pub async fn wait(&self) -> Result<Results, Error> {
        let results = self.unconfirmed_results().await?;
        self.confirm().await.map(|()| results)
    }

    /// The first half of [`Handle::wait`]. Work on the results can begin, but nothing may come of it
    /// until [`Handle::confirm`] has succeeded.
    pub async fn unconfirmed_results(&self) -> Result<Results, Error> {
        let results = async {
            let _waiting = Waiting::begin(self);
            tokio::select! {
                biased;
                error = self.keep_posted() => Err(error),
                never = self.hand_on_stages() => never,
                results = self.view.answer() => Ok(results),
            }
        };
        let (results, copied) = futures::join!(results, self.keep_copy());
        let results = copied.and(results)?;
        let (worker, view) = (self.jobs.worker.clone(), self.view.clone());
        self.jobs.worker.detach(async move {
            worker.worker_set.judge(&view, &worker.board, &worker.member).await
        });
        Ok(results)
    }

    /// Has each node that the client tries go on from where the last one stopped.
    async fn hand_on_stages<Never>(&self) -> Never {
        let hand_on = |stage| async move {
            let view = self.view.clone();
            if let Some(width) = view.take_over_stage(stage, self.was_joined).await {
                self.jobs.worker.detach(async move { view.hand_on_stage(stage, width).await });
            }
        };
        if self.view.job.is_joinable {
            futures::future::join_all((0..self.view.job.stages()).map(hand_on)).await;
        }
        std::future::pending().await
    }

    /// No client hears how a job has ended until its id would outlast the loss of the job.
    async fn keep_copy(&self) -> Result<(), Error> {
        let (job, worker) = (&self.view.job, &self.jobs.worker);
        if !job.is_joinable {
            return Ok(());
        }
        loop {
            match job.keep_copy(worker.bucket()).await {
                Err(error) if error.is_transient() => worker::back_off(worker.env()).await,
                kept => return Ok(kept?),
            }
        }
    }

    /// The second half of [`Handle::wait`].
    pub async fn confirm(&self) -> Result<(), Error> {
        loop {
            match futures::try_join!(self.check_not_swept(), self.check_not_cancelled()) {
                Err(Error::Bucket(error)) if error.is_transient() => {
                    worker::back_off(self.jobs.worker.env()).await
                }
                checked => return checked.map(drop),
            }
        }
    }

    /// A task whose chain was deleted can gain a second output, and the results may mix the two. So
    /// they are thrown away, and so is the job if it is still there, to free its id.
    async fn check_not_swept(&self) -> Result<(), Error> {
        let (member, job) = (&self.jobs.worker.member, &self.view.job);
        if job.is_swept(member).await? {
            self.check_not_replaced().await?;
            member.bucket().delete(&[job.key().job()]).await?;
            return Err(Error::Swept);
        }
        Ok(())
    }

    /// The last tasks of a job may finish after it was cancelled. Whoever joins it later would find
    /// every result there, and must be refused all the same. So too if the cancel found a successor.
    async fn check_not_cancelled(&self) -> Result<(), Error> {
        let worker = &self.jobs.worker;
        // Only an answer that reads tables can fail on one node and be made on another.
        let may_have_successor = self.view.job.answer_reads_pins;
        let mut next = self.was_joined.then(|| self.view.clone());
        while let Some(view) = next {
            let successor = worker.key_of(&Jobs::successor_of(view.job.id()));
            let successor =
                async { if may_have_successor { worker.find(successor).await } else { Ok(None) } };
            let (job, bucket) = (&view.job, worker.bucket());
            let (outcome, last, successor) =
                futures::join!(job.outcome(bucket), job.last_outcome(bucket), successor);
            let (outcome, last) = (outcome?, last?);
            // A cancel that came just too late for a failure has had no effect.
            let last = last.filter(|_| !matches!(outcome, Some(Outcome::Failed(_))));
            if [outcome, last].contains(&Some(Outcome::Cancelled)) {
                return Err(Error::Cancelled);
            }
            next = successor?;
        }
        Ok(())
    }

    /// Once a job has been deleted its id is free, and nodes work only on the job that has it now.
    async fn check_not_replaced(&self) -> Result<(), Error> {
        let job = &self.view.job;
        match self.jobs.worker.bucket().get(&job.key().job()).await? {
            Some(stored) if !Job::decode(job.key(), stored.bytes.clone())?.is(job) => {
                Err(Error::Swept)
            }
            _ => Ok(()),
        }
    }

    /// A job that succeeded has its results, unless they are being deleted or the store has lost
    /// one. Its id is then freed, so that the client's next try runs it again, unless that could give
    /// the id a second answer before it is swept.
    async fn expect_results(&self) -> Result<(), Error> {
        self.jobs.worker.env().sleep(RESULTS_READ_WITHIN).await;
        Progress::read(&self.view).await?;
        let Some(verdict) = self.view.verdict() else {
            futures::try_join!(self.check_not_swept(), self.check_not_replaced())?;
            if self.recorded_answer::<IgnoredAny>(AnswerSlot::Answered).await?.is_some() {
                return Err(Error::ResultLost);
            }
            let (bucket, key) = (self.jobs.worker.bucket(), self.view.job.key());
            bucket.delete(&[key.job_copy()]).await?;
            bucket.delete(&[key.job()]).await?;
            return Err(Error::Swept);
        };
        Ok(verdict?)
    }

    /// Keeps the job on the board until it has ended. Returns only if it ended badly, or was deleted.
    async fn keep_posted(&self) -> Error {
        let Worker { board, .. } = &*self.jobs.worker;
        let (job, env) = (&self.view.job, self.jobs.worker.env());
        loop {
            let step = async {
                let neglected = board
                    .until(|postings| postings.get(&job.key()).is_none_or(Posting::is_forsaken));
                // Not counted from the start of this wait: a client may come back for many short ones.
                let since_renewal = board.since_renewal(job.key()).unwrap_or_default();
                let due_in = RENEW_EVERY.saturating_sub(since_renewal);
                env.timeout(due_in, neglected).await;
                let is_posted = board.postings().contains_key(&job.key());
                futures::try_join!(self.check_not_swept(), self.check_not_replaced())?;
                if is_posted {
                    return board.edit(Edit::Renew(job.key())).await;
                }
                match job.outcome(self.jobs.worker.bucket()).await? {
                    None => board.edit(Edit::Post(job.key(), job.participant_set)).await,
                    Some(Outcome::Succeeded) => self.expect_results().await,
                    Some(Outcome::Failed(failure)) => Err(failure.into()),
                    Some(Outcome::Cancelled) => Err(Error::Cancelled),
                }
            };
            match step.await {
                Ok(()) => {}
                Err(Error::Busy) => worker::back_off(env).await,
                Err(Error::Bucket(error)) if error.is_transient() => worker::back_off(env).await,
                Err(error) => return error,
            }
        }
    }
}
