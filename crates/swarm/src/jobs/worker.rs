//! The part of a node that follows the board, and takes up each job on it for as long as it is there.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::{Arc, Weak};
use std::time::Duration;

use apiary_bucket::{Bucket, Claim, Env, Moment, Task, Watched};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use super::board::{Board, Edit};
use super::job::{Job, Outcome};
use super::keys::{JobKey, job_name};
use super::local::LocalJobs;
use super::task_permits::TaskPermits;
use super::view::View;
use super::work::Work;
use super::worker_set::{WorkerSet, name_in};
use super::{Assignment, Error, Fault, Kind, Plan, Runner, notice};
use crate::{Member, Roster};

/// A job that no client has asked after for this long is taken down. It has not ended: whoever
/// joins it posts it again, and it goes on from the tasks that were done.
const ABANDONED_AFTER: Duration = Duration::from_secs(150);
/// Ending a job that succeeded is left to its client's node for this long.
const LEAVE_ENDING_FOR: Duration = Duration::from_secs(2);
/// Spreads out the nodes that then step in.
const ENDING_STAGGER_PER_NODE: Duration = Duration::from_millis(50);
const LEAVE_TO_PARTICIPANT_SET_FOR: Duration = Duration::from_secs(10);
const OUTSIDER_STAGGER_PER_NODE: Duration = Duration::from_millis(50);
/// Of the nodes that are not on call, only those whose turn comes this soon ever go to a job: some 300.
const LONGEST_OFF_CALL_STAGGER: Duration = Duration::from_secs(15);
const RETRY: Duration = Duration::from_secs(1);

/// What a node has done for jobs since it started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    /// Claims that it sent.
    pub claims: u64,
    /// Of those, how many another node got to first.
    pub claims_lost: u64,
    /// Outputs that it published.
    pub outputs: u64,
    /// Outputs that were turned down, since the task had one or this node was fenced.
    pub outputs_refused: u64,
}

pub(super) struct Worker {
    pub(super) member: Member,
    pub(super) started: Moment,
    /// Jobs poll a great deal, and give way to writes and heartbeats when the store is slow.
    bucket: Bucket,
    pub(super) board: Board,
    pub(super) task_permits: TaskPermits,
    pub(super) worker_set: WorkerSet,
    pub(super) counts: Mutex<Counts>,
    pub(super) local: LocalJobs,
    /// Places for the jobs that this node has posted [before they are there](notice).
    pub(super) notices: Arc<Semaphore>,
    runners: BTreeMap<Kind, Arc<dyn Runner>>,
    views: Watched<BTreeMap<JobKey, Weak<View>>>,
    attempts: TaskTracker,
    runtime: Handle,
    leaving: CancellationToken,
    stopped: CancellationToken,
}

/// Stands for the plan of another build's job, which this node can report on and cancel, but not run.
struct ForeignPlan;

#[async_trait]
impl Plan for ForeignPlan {
    async fn run(&self, _assignment: Assignment) -> Result<Bytes, Fault> {
        Err(Fault::Node("the job belongs to another build".into()))
    }
}

pub(super) async fn back_off(env: &Env) {
    env.sleep(env.jitter(RETRY)).await;
}

impl Worker {
    pub(super) fn start(
        member: Member,
        task_permits: usize,
        runners: BTreeMap<Kind, Arc<dyn Runner>>,
    ) -> (Arc<Worker>, (Task<()>, DropGuard)) {
        let worker = Arc::new(Worker {
            started: member.bucket().env().now(),
            board: Board::new(member.clone()),
            task_permits: TaskPermits::new(task_permits, member.bucket().clone()),
            worker_set: WorkerSet::new(member.bucket().clone()),
            bucket: member.bucket().giving_way(),
            member,
            counts: Mutex::default(),
            local: LocalJobs::default(),
            notices: Arc::new(Semaphore::new(notice::MOST_PER_NODE)),
            runners,
            views: Watched::default(),
            attempts: TaskTracker::new(),
            runtime: Handle::current(),
            leaving: CancellationToken::new(),
            stopped: CancellationToken::new(),
        });
        let running = worker.clone();
        let background = worker.bucket().spawn(async move {
            let spread_news = running.member.keep_spreading_news(|| running.board.stir());
            tokio::join!(biased; running.board.follow(), running.take_up_jobs(), spread_news);
        });
        let stop = worker.stopped.clone().drop_guard();
        (worker, (background, stop))
    }

    pub(super) fn bucket(&self) -> &Bucket {
        &self.bucket
    }

    pub(super) fn env(&self) -> &Env {
        self.bucket().env()
    }

    /// Runs an attempt to its end, even if the caller stops waiting: a write that it has begun
    /// must be settled before its hold is dropped.
    pub(super) async fn see_through(&self, attempt: impl Future<Output = ()> + Send + 'static) {
        let attempt = self.attempts.spawn(self.stopped.clone().run_until_cancelled_owned(attempt));
        if let Err(error) = attempt.await {
            tracing::error!(%error, "an attempt broke off");
            back_off(self.env()).await;
        }
    }

    /// Does something in the background that nobody waits for, and that is allowed to fail.
    pub(super) fn detach<E: Display>(
        &self,
        worker_request: impl Future<Output = Result<(), E>> + Send + 'static,
    ) {
        self.runtime.spawn(self.stopped.clone().run_until_cancelled_owned(async move {
            if let Err(error) = worker_request.await {
                tracing::debug!(%error, "cannot tell other nodes about a job");
            }
        }));
    }

    pub(super) async fn hand_back(&self) {
        self.leaving.cancel();
        self.attempts.close();
        self.attempts.wait().await;
    }

    /// Resolves once this node is leaving, unless its own client waits for the job of `view`. It goes on
    /// with such a job for as long as it can, since it may be the last node that can run it.
    pub(super) async fn until_excused(&self, view: &View) {
        self.leaving.cancelled().await;
        if view.has_client() && !view.is_deputy() {
            std::future::pending().await
        }
    }

    /// Whether `job` was made by the build that this node runs.
    pub(super) fn can_run(&self, job: &Job) -> bool {
        job.build == self.member.build()
    }

    /// Where this build keeps the job with this id.
    pub(super) fn key_of(&self, id: &str) -> JobKey {
        JobKey::of(&job_name(self.member.build(), id))
    }

    /// This node's view of the job at `key`, if there is such a job.
    pub(super) async fn load(&self, key: JobKey) -> Result<Option<Arc<View>>, Error> {
        self.load_from(self.bucket(), key).await
    }

    async fn load_from(&self, bucket: &Bucket, key: JobKey) -> Result<Option<Arc<View>>, Error> {
        let read = async {
            let Some(object) = bucket.get(&key.job()).await? else { return Ok(None) };
            self.view_of(Job::decode(key, object.bytes)?).await.map(Some)
        };
        tokio::select! {
            biased;
            view = self.views.until(|views| views.get(&key)?.upgrade()) => Ok(Some(view)),
            view = read => view,
        }
    }

    /// The same for whoever comes with an id. A job that the store has lost looks like one that was
    /// never made, and the id would get a second answer. So it is put back from its copy.
    pub(super) async fn find(&self, key: JobKey) -> Result<Option<Arc<View>>, Error> {
        let bucket = self.bucket().urgent();
        let copy = self.bucket().spawn(async move { bucket.get(&key.job_copy()).await });
        if let Some(view) = self.load_from(&self.bucket().urgent(), key).await? {
            return Ok(Some(view));
        }
        let Some(copy) = copy.await? else { return Ok(None) };
        let job = Job::decode(key, copy.bytes.clone())?;
        if job.is_swept(&self.member).await? {
            return Ok(None);
        }
        let job = match self.bucket().claim(&key.job(), copy.bytes).await? {
            Claim::Won => job,
            Claim::Lost(theirs) => Job::decode(key, theirs.bytes)?,
        };
        self.view_of(job).await.map(Some)
    }

    pub(super) async fn view_of(&self, job: Job) -> Result<Arc<View>, Error> {
        let plan = self.open_plan(&job).await?;
        Ok(self.views.change(|views| {
            views.retain(|_, view| view.strong_count() > 0);
            let existing = views.get(&job.key()).and_then(Weak::upgrade);
            existing.filter(|view| view.job.is(&job)).unwrap_or_else(|| {
                let view = Arc::new(View::new(job, plan, self.bucket().clone()));
                views.insert(view.job.key(), Arc::downgrade(&view));
                view
            })
        }))
    }

    async fn open_plan(&self, job: &Job) -> Result<Arc<dyn Plan>, Error> {
        if !self.can_run(job) {
            return Ok(Arc::new(ForeignPlan));
        }
        let runner = self.runners.get(&job.kind).cloned();
        let runner = runner.ok_or_else(|| Error::Unreadable(format!("{:?} job", job.kind)))?;
        let plan = job.plan.clone();
        self.env().compute(move || runner.open(plan)).await.map_err(Error::Unreadable)
    }

    /// Ends `job` this way unless it has ended, and takes it down.
    pub(super) async fn end(&self, job: &Job, outcome: Outcome) -> Result<(), Error> {
        job.end(self.bucket(), &outcome).await?;
        self.board.edit(Edit::TakeDown(job.key())).await
    }

    async fn take_up_jobs(self: &Arc<Self>) {
        let mut taken_up: BTreeMap<JobKey, Task<()>> = BTreeMap::new();
        loop {
            let postings = self.board.postings();
            let forsaken = postings.iter().filter(|(_, posting)| posting.is_forsaken());
            self.task_permits.put_last(forsaken.map(|(&key, _)| key).collect());
            taken_up.retain(|key, _| postings.contains_key(key));
            for &key in postings.keys() {
                taken_up.entry(key).or_insert_with(|| self.env().spawn(self.clone().take_up(key)));
            }
            self.board.until(|now| *now != *postings).await;
        }
    }

    /// Dropped when the job leaves the board.
    async fn take_up(self: Arc<Self>, key: JobKey) {
        self.until_concerned(key).await;
        self.board.rouse();
        loop {
            tokio::select! {
                biased;
                () = self.work_until_ended(key) => {}
                () = self.until_abandoned(key) => {}
            }
            while self.board.edit(Edit::TakeDown(key)).await.is_err() {
                back_off(self.env()).await;
            }
            // If we are still here by then, it was posted again before we saw it go.
            back_off(self.env()).await;
        }
    }

    /// A node outside a job's participant set comes to it if it has a client, or in case the participant set is dead.
    async fn until_concerned(&self, key: JobKey) {
        let participant_set =
            self.board.postings().get(&key).map(|posting| posting.participant_set);
        if participant_set
            .is_some_and(|participant_set| participant_set < self.board.own_participant_set())
        {
            let nodes = self.member.roster().alive().count() as f64;
            let stagger = OUTSIDER_STAGGER_PER_NODE.mul_f64(nodes * self.env().random_fraction());
            if stagger > LONGEST_OFF_CALL_STAGGER {
                let is_on_call = |roster: &Roster| !roster.is_off_call(self.member.lease().node());
                tokio::select! {
                    biased;
                    _ = self.views.until(|views| views.get(&key)?.upgrade()) => return,
                    () = self.member.until_roster(is_on_call) => {}
                }
            }
            loop {
                let (began, asked_for) =
                    (self.env().now(), self.views.until(|views| views.get(&key)?.upgrade()));
                if self
                    .env()
                    .timeout(LEAVE_TO_PARTICIPANT_SET_FOR + stagger, asked_for)
                    .await
                    .is_some()
                {
                    return;
                }
                // The participant set can have done nothing while the store was away, and gets its time again.
                let is_overdue = match self.board.is_nearly_current() {
                    true => self.board.followed_since() <= began + RETRY,
                    false => self.board.refresh_promptly().await,
                };
                if is_overdue {
                    // If the job turns out to have gone, this future is about to be dropped.
                    return self.board.until(|postings| postings.contains_key(&key)).await;
                }
            }
        }
    }

    async fn work_until_ended(self: &Arc<Self>, key: JobKey) {
        let (env, view) = (self.env(), self.await_job(key).await);
        if !self.can_run(&view.job) {
            self.board.leave_out_of_backlog(key);
            return std::future::pending().await;
        }
        let work_then_end = async {
            let work = Work::new(self.clone(), view.clone(), name_in(&view, &self.member).await);
            let verdict = tokio::select! {
                biased;
                verdict = view.until_verdict() => verdict,
                never = work.run() => never,
            };
            drop(work);
            if verdict.is_ok() && !view.has_client() {
                let nodes = self.member.roster().alive().count() as f64;
                let stagger = ENDING_STAGGER_PER_NODE.mul_f64(nodes * env.random_fraction());
                env.sleep(LEAVE_ENDING_FOR + stagger).await;
            }
            let outcome = Outcome::from(verdict);
            while view.job.end(self.bucket(), &outcome).await.is_err() {
                back_off(env).await;
            }
        };
        // A client that comes late can post a job just after it has ended.
        let had_ended = async {
            if view.job.has_wide_stage() {
                view.until_client().await;
            }
            if !matches!(view.job.outcome(self.bucket()).await, Ok(Some(_))) {
                std::future::pending().await
            }
        };
        tokio::select! {
            biased;
            () = work_then_end => {}
            () = had_ended => {}
        }
    }

    /// A posting can arrive [before its job](notice), and if the submitter dies, without it.
    async fn await_job(&self, key: JobKey) -> Arc<View> {
        let (env, began) = (self.env(), self.env().now());
        loop {
            let sent = env.now();
            match self.load(key).await {
                Ok(Some(view)) => return view,
                Ok(None) => {}
                Err(Error::Bucket(error)) if error.is_transient() => {}
                Err(error) => {
                    tracing::warn!(%key, %error, "leaving a job to other nodes");
                    std::future::pending().await
                }
            }
            let concerned = self.board.postings().get(&key).map(|it| it.participant_set);
            let nodes = concerned.unwrap_or_default().size(&self.member.roster());
            env.sleep_until(sent + env.jitter(notice::pause(env.since(began), nodes))).await;
        }
    }

    /// Time in which the store was away does not count, since no client could have renewed in it.
    async fn until_abandoned(&self, key: JobKey) {
        let env = self.env();
        let patience = ABANDONED_AFTER.mul_f64(1.0 + env.random_fraction() / 5.0);
        let (mut renewed, mut since) = (None, env.now());
        while env.since(since) < patience {
            env.sleep(RETRY * 5).await;
            self.board.rouse();
            let latest = self.board.postings().get(&key).copied();
            if latest != renewed || !self.board.is_nearly_current() {
                (renewed, since) = (latest, env.now());
            }
        }
    }
}
