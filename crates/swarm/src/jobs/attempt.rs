//! One attempt at a task, from claim to publication.
//!
//! ```text
//! claim ── run ───┬── publish
//! name in lease ──┘
//! ```
//!
//! An attempt is on record before it runs, so that a task which kills its node is always counted. The job itself is
//! the record of the first attempts of a [wide](super::job::Job::is_wide) stage, which then take one PUT each.
//! One that has lost several nodes is run [in quarantine](super::Plan::run_in_quarantine). That
//! changes only where it is computed: this node still claims and publishes, under its own lease.
//! There it starts only once the lease names it, so a node that dies sooner was not killed by it.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Error, Task};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use tokio_util::sync::CancellationToken;

use super::rounds::Deal;
use super::task::{
    Change, Cursor, DEATHS_BEFORE_QUARANTINE, Ending, FAULTS_THAT_AGREE, Interest, Output, Refusal,
    State,
};
use super::task_permits::TaskPermit;
use super::view::View;
use super::worker::{Worker, back_off};
use super::{Assignment, Failure, Fault, Results, TaskId, Usage, laggards, parts};
use crate::{Hold, Lease, LeaseLost, NodeId, Urgency};

/// How often a long attempt checks whether another has beaten it.
const LOOK_FOR_WINNER_EVERY: Duration = Duration::from_secs(2);
/// A job that is older when a node hears of it may have been posted again, with most of its tasks done.
const NEW_FOR: Duration = Duration::from_secs(10);
const KEEP_IDLE_TASK_PERMIT_FOR: Duration = Duration::from_secs(1);
/// An attempt that takes longer than this is logged, with where the time went.
const SLOW: Duration = Duration::from_secs(3);

/// A hold on a task's chain, which may still be on its way to the store.
pub(super) struct PendingHold {
    lease: Lease,
    hold: Shared<Task<Result<Arc<Hold>, LeaseLost>>>,
}

impl PendingHold {
    /// Hundreds of boards make the attempts that are usual in a wide stage, and no round waits for their leases.
    pub(super) fn new(worker: &Worker, view: &View, task: TaskId, is_usual: bool) -> PendingHold {
        let holding = view.job.holding(task);
        let lease = worker.member.lease();
        let holder = lease.clone();
        let urgency = if is_usual && view.job.is_wide(task.stage) {
            Urgency::Moderate
        } else {
            Urgency::Urgent
        };
        let hold = async move { holder.hold(holding, urgency).await.map(Arc::new) };
        PendingHold { lease, hold: worker.env().spawn(hold).shared() }
    }

    /// Resolves once the lease names the task, and has not run out by this node's own clock.
    async fn secured(&self) -> Result<(), LeaseLost> {
        self.hold.clone().await?;
        self.lease.renewed().await
    }
}

/// How an attempt is to be made.
pub(super) enum Means {
    /// On this node, unless it has taken the task over and finds help.
    Whole(TaskPermit),
    /// Out of the parts that this deals. That takes little of this node.
    Parts(Arc<Deal>),
    /// Out of these results of all its parts. Nothing is run, so the claim need not be on record before the output.
    Results(Vec<Bytes>),
}

pub(super) struct Run {
    pub(super) worker: Arc<Worker>,
    pub(super) view: Arc<View>,
    pub(super) task: TaskId,
    /// The id by which the job knows this node.
    pub(super) name: NodeId,
    /// Kept to the very end, when every write has been settled.
    pub(super) stake: PendingHold,
    pub(super) job_dropped: CancellationToken,
}

impl Run {
    /// Gives way if `claim` is refused.
    pub(super) async fn attempt(self, mut claim: Change, inputs: Results, mut means: Means) {
        let mut cursor = self.view.cursor(self.task);
        if let Change::Claim { attempts_seen: 0, job_known_for, began_ms, .. } = claim {
            let heard_after = Duration::from_millis(began_ms).saturating_sub(job_known_for);
            let age = Duration::from_millis(began_ms);
            let has_restarted = self.worker.env().since(self.worker.started) < age;
            if !(has_restarted && cursor.begin_after_restart(self.node(), &mut claim)) {
                cursor.begin(self.node(), &claim, heard_after < NEW_FOR);
            }
        }
        if let Means::Results(_) = means {
            cursor.claim_with_next(self.node(), &claim);
        }
        if self.stake.lease.is_lost() || self.claim(&mut cursor, claim).await.is_err() {
            return;
        }
        let (started, used) = (self.worker.env().now(), self.view.plan.usage());
        let report = self.unless_interrupted(self.work(inputs, &cursor.state, &mut means)).await;
        drop(means);
        self.log_if_slow(self.worker.env().since(started), used, report.as_ref());
        match report {
            Some(Change::Publish(ending)) => self.publish(&mut cursor, ending).await,
            Some(change) if !self.is_job_over().await => {
                self.settle(&mut cursor, change).await.ok();
            }
            _ => {}
        }
    }

    fn log_if_slow(&self, took: Duration, used_before: Usage, report: Option<&Change>) {
        if took <= SLOW {
            return;
        }
        let (job, task) = (&self.view.job, self.task);
        let is_own = job.placement.owner(task) == Some(self.name);
        let has_finished = matches!(report, Some(Change::Publish(_)));
        let usage = self.view.plan.usage().since(used_before, took);
        tracing::info!(job = job.id(), %task, ?took, is_own, has_finished, ?usage, "a slow task");
    }

    fn node(&self) -> NodeId {
        self.stake.lease.node()
    }

    /// A job that left the board without ending may come back, and must not find a stale claim.
    async fn is_job_over(&self) -> bool {
        self.job_dropped.is_cancelled()
            && (self.view.verdict().is_some()
                || matches!(self.view.job.outcome(self.worker.bucket()).await, Ok(Some(_))))
    }

    async fn claim(&self, cursor: &mut Cursor, claim: Change) -> Result<(), Refusal> {
        let before = cursor.next;
        let claimed = self.settle(cursor, claim).await;
        if cursor.next != before {
            let mut counts = self.worker.counts.lock();
            counts.claims += 1;
            counts.claims_lost += u64::from(claimed.is_err());
        }
        claimed
    }

    /// Runs the task, which this node has `claimed`, and says what to write in its chain.
    async fn work(&self, inputs: Results, claimed: &State, means: &mut Means) -> Change {
        let (env, task) = (self.worker.env(), self.task);
        let assignment = Assignment::new(&self.view, task, None, inputs);
        // Holders that are not fenced may be dead or only slow. That calls for care, and no verdict.
        let deaths = claimed.deaths();
        let rivals = claimed.holders().filter(|it| *it != self.node()).count();
        let is_suspect = deaths + rivals >= DEATHS_BEFORE_QUARANTINE;
        if is_suspect && let Err(lost) = self.secure(means).await {
            return Change::HandBack(lost.to_string());
        }
        let (started, for_others) = (env.now(), self.view.plan.time_for_others());
        let used_before = self.view.plan.usage();
        // A task's own node has it a second time if its card has stalled, and then needs the others' help too.
        let owner = self.view.job.placement.owner(task);
        let run = match means {
            _ if is_suspect => self.view.plan.run_in_quarantine(assignment),
            Means::Parts(deal) => parts::run(&self.view, self.name, assignment, deal).boxed(),
            Means::Results(all) => async move { self.view.plan.combine(&assignment, all) }.boxed(),
            Means::Whole(_) if claimed.attempts.len() > 1 || owner != Some(self.name) => {
                parts::take_over(&self.view, &self.worker.board, self.name, assignment).boxed()
            }
            Means::Whole(_) => self.view.plan.run(assignment),
        };
        match AssertUnwindSafe(run).catch_unwind().await {
            Ok(Ok(result)) => {
                let took = env.since(started);
                let for_others = self.view.plan.time_for_others().saturating_sub(for_others);
                Change::Publish(Ending::Output(Output {
                    result,
                    took_ms: took.as_millis() as u64,
                    for_others_ms: for_others.as_millis() as u64,
                    ended_ms: self.view.job.age_ms(&self.view.bucket),
                    usage: self.view.plan.usage().since(used_before, took),
                    laggards: laggards::met_by(&self.view, task),
                }))
            }
            Ok(Err(Fault::Job { code, message })) => {
                Change::Publish(Ending::Failed(Failure::Refused { code, message }))
            }
            Ok(Err(Fault::Lethal)) if deaths < DEATHS_BEFORE_QUARANTINE => {
                Change::HandBack("it failed in quarantine".into())
            }
            Ok(Err(Fault::Lethal)) => Change::Publish(Ending::Failed(Failure::Lethal(deaths))),
            Ok(Err(Fault::Node(reason))) => self.fault(reason),
            Ok(Err(Fault::TooLarge { code, message, nodes })) => Change::Fail {
                reason: message.clone(),
                why: Failure::Refused { code, message },
                times: 1,
                nodes: nodes.min(self.nodes()),
            },
            Ok(Err(Fault::Transient(reason))) => Change::HandBack(reason),
            Err(_) => self.fault("the task panicked".into()),
        }
    }

    fn fault(&self, reason: String) -> Change {
        let (why, times) = (Failure::Faulty(reason.clone()), FAULTS_THAT_AGREE);
        Change::Fail { reason, why, times, nodes: times.min(self.nodes()) }
    }

    /// How many nodes could try the task.
    fn nodes(&self) -> usize {
        let member = &self.worker.member;
        member.roster().alive_of(member.build()).count()
    }

    /// Waits until the lease names the task. If that is slow, other tasks may have its task permit meanwhile.
    async fn secure(&self, means: &mut Means) -> Result<(), LeaseLost> {
        let Means::Whole(task_permit) = means else { return self.stake.secured().await };
        match self.worker.env().timeout(KEEP_IDLE_TASK_PERMIT_FOR, self.stake.secured()).await {
            Some(secured) => secured,
            None => task_permit.vacate_for(self.stake.secured()).await,
        }
    }

    /// `None` if nobody wants to hear any more of this attempt.
    async fn unless_interrupted(&self, work: impl Future<Output = Change>) -> Option<Change> {
        let look_for_winner = async {
            if self.view.job.is_wide(self.task.stage) {
                self.view.rounds.until_dealt(self.task).await;
            }
            loop {
                self.worker.env().sleep(self.worker.env().jitter(LOOK_FOR_WINNER_EVERY)).await;
                self.view.look(self.task, Interest::Ending).await.ok();
            }
        };
        tokio::select! {
            biased;
            () = self.job_dropped.cancelled() => Some(Change::HandBack("put aside".into())),
            () = self.worker.until_excused(&self.view) => Some(Change::HandBack("the node left".into())),
            lost = self.stake.lease.lost() => Some(Change::HandBack(lost.to_string())),
            report = work => Some(report),
            () = self.view.until(self.task, |state| state.ending.is_some()) => None,
            never = look_for_winner => never,
        }
    }

    async fn publish(&self, cursor: &mut Cursor, ending: Ending) {
        let published = match self.stake.secured().await {
            Ok(()) => self.settle(cursor, Change::Publish(ending)).await,
            Err(LeaseLost(_)) => Err(Refusal::Fenced),
        };
        let Err(refusal) = published else {
            self.worker.counts.lock().outputs += 1;
            return;
        };
        tracing::info!(job = self.view.job.id(), task = %self.task, ?refusal, "an output was refused");
        self.worker.counts.lock().outputs_refused += 1;
        if refusal == Refusal::Fenced {
            self.stake.lease.check();
            self.settle(cursor, Change::HandBack(LeaseLost(self.node()).to_string())).await.ok();
        }
    }

    /// Appends `change`, trying until the outcome is known.
    async fn settle(&self, cursor: &mut Cursor, change: Change) -> Result<(), Refusal> {
        loop {
            let appended = cursor.append(self.node(), &change).await;
            self.view.learn(self.task, cursor);
            match appended.inspect_err(|error| self.view.note(error)) {
                Ok(outcome) => return outcome,
                // Somebody else's bytes are in the slot, and they fail the job.
                Err(Error::Damaged { .. }) => return Err(Refusal::Ended),
                Err(_) => back_off(self.worker.env()).await,
            }
        }
    }
}
