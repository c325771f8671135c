//! When this node tries which task of a job.
//!
//! It runs the tasks that it is first in line for, and stands by for others: those that it is named
//! for, and those that it *adopts*. A task keeps gaining adopters while its job lasts, so
//! it is found even if all of its named nodes die, yet each node adopts at a rate that does not grow
//! with the swarm. The node at which a client waits adopts everything at once, so a query never waits
//! for a sleeping swarm to do what that node could have done meanwhile. In a [wide](super::job::Job::is_wide) stage all this
//! begins for a task only when a [round](super::rounds) has named it.
//!
//! Standing by is one rule: *if a task's attempts have not changed for long enough, make one.* That
//! is work stealing when there is no attempt, speculative execution when there is a slow one, and
//! recovery when there is a dead one. The rule needs no word from the node that runs the task, so
//! it also covers one that sends heartbeats while its disk is stalled. The wait is longer for a
//! task whose data its own node has cached, and for a node that [reports progress](super::reports).
//!
//! A node that is slow with the first of several tasks will be slower still with the rest. So as soon as
//! that one is overdue they all are, and each goes to another node. Likewise one that has finished nothing in
//! a stage is hardly waited for in the next, or a single failure would spend the [budget](super::budget) in each.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use apiary_bucket::{Env, Moment, Task, Watched};
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::attempt::{Means, PendingHold, Run};
use super::budget::{FOR_FIRST_HOLDER, FOR_LATER_HOLDER, FOR_OUTRUN_HOLDER};
use super::holders::Holders;
use super::placement::{self, NAMED};
use super::task::{Change, DEATHS_BEFORE_QUARANTINE, Interest, State};
use super::task_permits::{Need, Request, TaskPermit};
use super::timings::TIMINGS;
use super::view::{Pace, View};
use super::worker::{Worker, back_off};
use super::{AttemptState, Kind, Results, TaskId, reports};
use crate::{NodeId, NodeState};

/// How many tasks of a stage are looked after at once, of this node's own and of those it adopts.
const OWN_AT_ONCE: usize = 16;
const ADOPTED_AT_ONCE: usize = 8;
const FIRST_ADOPTION: Duration = Duration::from_secs(3);
const TIME_PER_ADOPTER: Duration = Duration::from_secs(1);
/// In a large swarm the adopters' polls cost real money. They are seldom needed unless many nodes
/// have died, and then nearly every node has had to take some task over. So a node that has taken
/// none over adopts more slowly, by a factor of the number of nodes divided by this.
const NODES_PER_SLOWING: f64 = 50.0;
const MOST_SLOWING: f64 = 8.0;
/// In a job of more nodes, only the next in line and the client's node watch a task that reports progress.
const MOST_NODES_ALL_WATCHING: usize = 32;
/// A task has several adopters, so each reads its reports only about this long after they go stale.
const ADOPTERS_SLACK: Duration = Duration::from_secs(4);

/// An attempt is slow once it has taken this many times the usual time of its stage, and a margin.
const SLOW_FACTOR: f64 = 2.0;
const SLOW_MARGIN: Duration = Duration::from_millis(250);
/// However long tasks are, one that is stuck should not hold a job up for much more than this.
const LONGEST_OVERRUN: Duration = Duration::from_secs(8);
/// A node with this many tasks of a stage runs them in several rounds.
const SEVERAL: usize = 3;
/// Stands in for the usual time while no task of the stage is known to be done.
const UNKNOWN_USUAL_TIME: Duration =
    Duration::from_secs(FOR_FIRST_HOLDER.as_secs() / SLOW_FACTOR as u64);
/// The wait for holders whose deaths would fail the task, and for three that are at a merge, which has no
/// quarantine for a fourth to run in. Deaths are noticed long before this.
const BEFORE_LAST_RESORT: Duration = Duration::from_secs(75);
/// How long others go first, at a task that this node has tried in vain or that might kill it.
const HOLD_BACK: Duration = Duration::from_secs(4);
/// Each repeated failure on this node doubles `HOLD_BACK`, at most this many times. The failure
/// will most likely recur here, and the other nodes may be busy.
const MOST_DOUBLINGS: usize = 3;
/// How long an attempt runs before its node's lease is watched. Most attempts are over sooner, and
/// watching costs requests.
const WATCH_AFTER: Duration = Duration::from_secs(3);
/// A task that has waited this long for this node to be idle gets its turn with the rest.
const SPARE_FOR: Duration = Duration::from_secs(3);
/// The assumed bandwidth of one computer on its site's shared link. It turns the bytes that a
/// stand-by would have to fetch into extra time for the node that has them cached.
const FETCHED_BYTES_PER_SECOND: f64 = 1e6;
/// A node that is later than this with its own task is in trouble, whatever it has cached.
const LONGEST_GRACE: Duration = Duration::from_secs(1);
/// If a task's data takes this long to fetch, even the node with the client waits until the task's
/// owner has had time to see the job. Only then can a dead owner be told from one that polls
/// slowly, and be left out of later jobs. Otherwise it would delay the next job as much again.
const WORTH_WAKING_FOR: Duration = Duration::from_millis(400);
const SLOWEST_LOOK: Duration = Duration::from_secs(2);
/// On a slow store jobs last long and gather stand-bys, whose looks would crowd out the work itself.
const SLOW_POLLS_PER_LOOK: u32 = 8;

fn slow_time(usual: Duration) -> Duration {
    usual.mul_f64(SLOW_FACTOR).min(usual + LONGEST_OVERRUN) + SLOW_MARGIN
}

/// One node's work on one job. Dropping it stops the attempts that it started.
pub(super) struct Work {
    pub(super) worker: Arc<Worker>,
    pub(super) view: Arc<View>,
    /// The id by which the job knows this node.
    pub(super) name: NodeId,
    pub(super) started: Moment,
    /// How many of this node's own tasks are ready and waiting for a task permit.
    backlog: Watched<usize>,
    has_taken_over: AtomicBool,
    pub(super) tallies: Mutex<Vec<Task<()>>>,
    pub(super) turns_at_tasks: Mutex<BTreeMap<TaskId, Arc<tokio::sync::Mutex<()>>>>,
    dropped: CancellationToken,
    _on_drop: DropGuard,
}

impl Work {
    pub(super) fn new(worker: Arc<Worker>, view: Arc<View>, name: NodeId) -> Work {
        let (started, dropped) = (worker.env().now(), CancellationToken::new());
        let _on_drop = dropped.clone().drop_guard();
        let (backlog, has_taken_over, tallies, turns_at_tasks) = Default::default();
        Work {
            worker,
            view,
            name,
            started,
            backlog,
            has_taken_over,
            tallies,
            turns_at_tasks,
            dropped,
            _on_drop,
        }
    }

    pub(super) fn env(&self) -> &Env {
        self.worker.env()
    }

    fn node(&self) -> NodeId {
        self.worker.member.lease().node()
    }

    pub(super) async fn run<Never>(&self) -> Never {
        let stages = join_all((0..self.view.job.stages()).map(|stage| self.work_on(stage)));
        let (drive, deals) = (self.drive().boxed(), self.take_deals().boxed());
        let work = async { tokio::join!(biased; stages, drive, deals, self.prepare()) };
        tokio::select! {
            biased;
            () = self.worker.until_excused(&self.view) => {}
            _ = work => {}
            never = self.view.reports.write(&self.view, self.name) => never,
        }
        std::future::pending().await
    }

    /// A slow node would take long to get ready for a part, and the answer would wait for the client's.
    async fn prepare(&self) {
        let (view, job) = (&self.view, &self.view.job);
        let mut first = (0..job.stages()).filter(|&stage| job.inputs[stage].is_empty());
        let has_task =
            |stage| job.tasks(stage).any(|it| job.placement.owner(it) == Some(self.name));
        if job.kind != Kind::Query || first.clone().any(has_task) {
            return;
        }
        let is_for_most = |stage| job.placement.tasks(stage) * 2 > job.placement.nodes();
        if !(first.any(is_for_most) && view.plan.is_eased(self.name.as_u64())) {
            view.until_client().await;
        }
        view.plan.prepare().await;
    }

    async fn work_on(&self, stage: usize) {
        let (job, node) = (&self.view.job, self.name);
        let (mut own, mut named, mut others) = (Vec::new(), Vec::new(), Vec::new());
        for task in job.tasks(stage) {
            match job.placement.rank(task, node) {
                Some(0) => own.push(task),
                Some(rank) => named.push((task, rank)),
                None => others.push((placement::hash(node.as_u64(), task), task)),
            }
        }
        if self.view.has_client() {
            others.reverse();
        } else {
            others.sort();
        }
        let own = stream::iter(own).for_each_concurrent(OWN_AT_ONCE, |task| self.run_own(task));
        let named = join_all(named.into_iter().map(|(task, rank)| self.stand_by(task, rank)));
        let others = match job.is_wide(stage) {
            true => self.adopt_the_summoned(stage).boxed(),
            false => stream::iter(others)
                .for_each_concurrent(ADOPTED_AT_ONCE, |(lot, task)| async move {
                    self.await_adoption(lot).await;
                    self.adopt(task).await;
                })
                .boxed(),
        };
        let manifest = self.view.leave_manifest(stage);
        tokio::join!(biased; manifest.boxed(), own.boxed(), named.boxed(), others);
    }

    async fn adopt_the_summoned(&self, stage: usize) {
        let (mut seen, turns) = (BTreeSet::new(), &Semaphore::new(ADOPTED_AT_ONCE));
        let is_new = move |task: &TaskId| {
            let is_unnamed = || self.view.job.placement.rank(*task, self.name).is_none();
            std::future::ready(task.stage == stage && is_unnamed() && seen.insert(*task))
        };
        let adopt = |task| async move {
            self.await_adoption(placement::hash(self.name.as_u64(), task)).await;
            self.until_summoned(task).await;
            let _turn = turns.acquire().await;
            self.adopt(task).boxed().await;
        };
        let tasks = self.view.rounds.each().map(|(_, deal)| deal.task).filter(is_new);
        tasks.for_each_concurrent(None, adopt).boxed().await;
    }

    /// Waits until the stand-bys of `task` are wanted. If that takes a round, says since when the task has had its inputs.
    async fn until_summoned(&self, task: TaskId) -> Option<Moment> {
        if !self.view.job.is_wide(task.stage) {
            return None;
        }
        let (at, deal) = self.view.rounds.until_dealt(task).await;
        let (if_dealt, otherwise) = TIMINGS.stand_bys_wait;
        self.env().sleep_until(at + if deal.to.is_some() { if_dealt } else { otherwise }).await;
        let is_relay = self.view.job.is_relay(task.stage);
        (!is_relay).then(|| at.earlier_by(Duration::from_millis(deal.waited_ms)))
    }

    async fn run_own(&self, task: TaskId) {
        let hold = || PendingHold::new(&self.worker, &self.view, task, true);
        // A whole job waits for such a relay, and it should not wait for a heartbeat.
        let job = &self.view.job;
        let early = (job.is_wide(task.stage) && job.is_relay(task.stage)).then(hold);
        let Some(inputs) = self.gather(task).await else { return };
        // The hold on the task's chain is asked for before the wait for a task permit, so that one
        // heartbeat names all of this node's tasks.
        let stake = early.unwrap_or_else(hold);
        let mut reported = self.view.reports.take_in_hand(&self.view, task);
        if !self.view.job.is_wide(task.stage) {
            self.view.reports.note_watched();
        }
        self.backlog.change(|backlog| *backlog += 1);
        let task_permit = self.task_permit(task, Need::Due, false).await;
        self.backlog.change(|backlog| *backlog -= 1);
        reported.begin(self.env().now());
        self.attempt(task, 0, inputs, Means::Whole(task_permit), stake).await;
        drop(reported);
        self.stand_by(task, 0).await;
    }

    /// Waits until this node should adopt a task. `lot` is a hash of the node and the task, and
    /// sets the wait. The wait is scaled by the number of nodes, so that a task gains adopters no
    /// faster in a larger swarm.
    async fn await_adoption(&self, lot: u64) {
        loop {
            let (roster, participant_set) =
                (self.worker.member.roster(), self.view.job.participant_set);
            let peers = roster.alive_of(self.worker.member.build());
            let nodes = peers.filter(|node| participant_set.holds(node)).count() as f64;
            let slowing = match self.has_taken_over.load(Ordering::Relaxed) {
                true => 1.0,
                false => (nodes / NODES_PER_SLOWING).clamp(1.0, MOST_SLOWING),
            };
            let wait = TIME_PER_ADOPTER
                .max(self.slow_look())
                .mul_f64(slowing * nodes * lot as f64 / u64::MAX as f64);
            // The wait starts again after an outage, or every node would adopt every task as soon
            // as the store came back.
            let started = self.started.max(self.worker.board.followed_since());
            let left = started + FIRST_ADOPTION + wait - self.env().now();
            // Trouble, or a roster that shrinks, may bring our turn forward meanwhile.
            let client = self.env().timeout(left.min(FIRST_ADOPTION), self.view.until_client());
            if client.await.is_some() || left <= FIRST_ADOPTION {
                return;
            }
        }
    }

    async fn adopt(&self, task: TaskId) {
        if self.view.has_client() {
            return self.stand_by(task, NAMED).await;
        }
        // It is most likely done, and then its inputs need not be read.
        if self.view.look(task, Interest::Ending).await.is_ok_and(|state| state.ending.is_some()) {
            return;
        }
        self.stand_by(task, NAMED * 2).await;
    }

    /// Looks after `task` until it has ended. `rank` says how long to leave it to others.
    async fn stand_by(&self, task: TaskId, rank: usize) {
        let stand_by = async {
            let ready = self.until_summoned(task).await;
            if self.view.job.is_wide(task.stage) {
                self.view.look(task, Interest::Ending).await.ok();
            }
            let Some(inputs) = self.inputs_for_stand_by(task, rank).await else { return };
            let ready = ready.unwrap_or(self.env().now());
            self.view.note_watching(task.stage);
            if rank > 1 && self.needs_few_watchers(task.stage) {
                tokio::select! {
                    biased;
                    () = self.view.until_client() => {}
                    () = self.while_it_progresses(task, rank, ready).boxed() => {}
                }
            }
            let watch = self.watch(task, rank, self.env().since(ready));
            tokio::join!(biased; self.step_in(task, rank, inputs, ready), watch);
        };
        tokio::select! {
            biased;
            () = self.view.until(task, |state| state.ending.is_some()) => {}
            () = stand_by => {}
        }
    }

    /// The next in line after a node that may be stuck is as eager for the inputs as that node.
    async fn inputs_for_stand_by(&self, task: TaskId, rank: usize) -> Option<Results> {
        tokio::select! {
            biased;
            inputs = self.view.inputs(task, Pace::Lazy) => inputs,
            () = self.view.until_owner_was_outrun(task), if rank == 1 => {
                self.view.inputs(task, Pace::Eager).boxed().await
            }
        }
    }

    /// A task that has not left its own node is kept for it until it can have reported.
    fn first_report(&self, task: TaskId, ready: Moment) -> Option<Moment> {
        let time = reports::time_to_report(&self.view, task);
        (!time.is_zero()).then(|| ready.max(self.all_awake()) + time)
    }

    /// Where nodes have several tasks each, every stand-by must be quick to take those that wait their turn.
    fn needs_few_watchers(&self, stage: usize) -> bool {
        let placement = &self.view.job.placement;
        placement.nodes() > MOST_NODES_ALL_WATCHING && placement.tasks(stage) <= placement.nodes()
    }

    /// Follows only the progress reports on `task`, for as long as they would keep this node from stepping in.
    async fn while_it_progresses(&self, task: TaskId, rank: usize, ready: Moment) {
        let (env, mut until) = (self.env(), self.first_report(task, ready).or(Some(ready)));
        while let Some(moment) = until {
            env.sleep_until(moment).await;
            let state = self.view.look(task, Interest::Attempts).await.ok();
            let Some(state) = state.filter(|it| it.count(AttemptState::Expired) == 0) else {
                return;
            };
            let slack = if rank > NAMED { env.jitter(ADOPTERS_SLACK) } else { Duration::ZERO };
            until = self.leave_to_others(task, &state).await.map(|stale_at| stale_at + slack);
        }
    }

    /// `ready` is when this node found that the task has its inputs.
    async fn step_in(&self, task: TaskId, rank: usize, inputs: Results, ready: Moment) {
        let (env, mut seen) = (self.env(), self.view.state(task));
        let changed = (!seen.attempts.is_empty()).then(|| self.changed_by(&seen));
        let (mut since, mut asked) = (changed.unwrap_or(ready).max(ready), env.now());
        let mut time_to_compare = pin!(self.until_owner_can_be_judged(task, rank).fuse());
        let first_report = self.first_report(task, ready);
        let mut left_until: Option<(Moment, State)> = None;
        loop {
            let deadline = |seen: &State, since| {
                let left = left_until.as_ref().filter(|(_, then)| then.attempts == seen.attempts);
                let kept = first_report.filter(|_| self.is_with_owner(task, seen));
                let earliest = kept.max(left.map(|&(until, _)| until));
                self.deadline(task, rank, seen, since).max(earliest.unwrap_or(since))
            };
            // The task is polled before the deadline too, because a claim that is found moves the
            // deadline.
            let routine = (env.since(ready) / 2).max(self.step() * 4).min(SLOWEST_LOOK);
            let pause = (deadline(&seen, since) - env.now()).min(routine);
            let news = async {
                tokio::select! {
                    biased;
                    () = self.view.until(task, |state| state.attempts != seen.attempts) => {}
                    () = &mut time_to_compare => {}
                }
            };
            let has_news = env.timeout(pause, news).await.is_some();
            let is_due = env.now() >= deadline(&seen, since);
            if !has_news && !is_due && env.since(asked) < self.slow_look() {
                continue;
            }
            self.backlog.until(|backlog| (*backlog == 0).then_some(())).await;

            asked = env.now();
            let look = self.view.look(task, Interest::Attempts);
            let Ok(state) = tokio::join!(biased; look, self.look_at_owner(task, rank)).0 else {
                back_off(env).await;
                since = env.now();
                continue;
            };
            // Time in which the store was away, or we were, says nothing about the holder.
            let was_away = env.since(asked) > SLOWEST_LOOK + self.step() * 4;
            if was_away && (state.attempts != seen.attempts || state.holders().count() > 0) {
                (seen, since) = (state, env.now());
            } else if state.has_only_lost_holders_since(&seen) {
                // The wait does not start again, since the remaining holders have been running
                // since their own claims.
                seen = state;
            } else if state.attempts != seen.attempts {
                (since, seen) = (self.changed_by(&state), state);
            }
            if env.now() >= deadline(&seen, since) {
                if let Some(until) = self.leave_to_others(task, &seen).await {
                    left_until = Some((until, seen.clone()));
                    continue;
                }
                self.take_over(task, &seen, &inputs).await;
                (seen, since) = (self.view.state(task), env.now());
            }
        }
    }

    /// Whether `task` has yet to be claimed, or is in its first run and that is at its own node.
    fn is_with_owner(&self, task: TaskId, state: &State) -> bool {
        let owner = self.view.job.placement.owner(task);
        state.running_names().filter(|&holder| Some(holder) == owner).count()
            == state.attempts.len()
    }

    /// Until when to leave an overdue `task` to a node that reports progress with it.
    async fn leave_to_others(&self, task: TaskId, state: &State) -> Option<Moment> {
        if !reports::may_exist(self.env().since(self.started) + self.view.job.waking()) {
            return None;
        }
        let is_running = !state.attempts.is_empty();
        let owner = self.view.job.placement.owner(task).filter(|_| !is_running);
        let others = state.running_names().chain(owner).filter(|&node| node != self.name);
        let verdicts =
            others.map(|node| self.view.reports.leave_to(&self.view, task, node, is_running));
        join_all(verdicts).await.into_iter().flatten().max()
    }

    /// A moment by which the task was as `state` says. This node may have been too busy to look
    /// since long before, but a first claim says roughly when it was made.
    fn changed_by(&self, state: &State) -> Moment {
        let is_first_run = state.attempts.len() == 1 && state.holders().count() == 1;
        let after = state.first_claimed_after().filter(|_| is_first_run);
        let now = self.env().now();
        after.map_or(now, |after| self.all_awake() + after.min(now - self.all_awake())).min(now)
    }

    /// The first task of the owner of `task`, if it has several and this node is next in line.
    fn first_of_owner(&self, task: TaskId, rank: usize) -> Option<TaskId> {
        let mut siblings = self.view.job.placement.siblings(task);
        (rank == 1).then(|| siblings.next())?.filter(|_| siblings.nth(SEVERAL - 2).is_some())
    }

    /// Resolves when this node is at the last of its own tasks, if by then the owner of `task` should
    /// have done the first of several. The next routine look could come after a short scan's end.
    async fn until_owner_can_be_judged(&self, task: TaskId, rank: usize) {
        if self.first_of_owner(task, rank).is_none() || !self.slow_look().is_zero() {
            return std::future::pending().await;
        }
        self.view.until_any_is_done(task.stage).await;
        self.backlog.until(|backlog| (*backlog == 0).then_some(())).await;
    }

    async fn look_at_owner(&self, task: TaskId, rank: usize) {
        if let Some(first) = self.first_of_owner(task, rank).filter(|&first| first != task) {
            self.view.look(first, Interest::Attempts).await.ok();
        }
    }

    /// When the owner of `task` will have proved slow, unless it finishes its first task by then.
    fn owner_proves_slow(&self, task: TaskId, rank: usize) -> Option<Moment> {
        let first = self.view.state(self.first_of_owner(task, rank)?);
        let owner = self.view.job.placement.owner(task)?;
        let is_at_it = first.attempts.first()?.name() == owner && first.winner() != Some(owner);
        // Whoever acts on this has nearly done several tasks of its own, so a small margin will do.
        let margin = SLOW_MARGIN.min(self.worker.bucket().round_trip() * 2);
        let overdue_after = slow_time(self.view.usual_time(task.stage)?) - SLOW_MARGIN + margin;
        is_at_it.then_some(self.all_awake() + first.first_claimed_after()? + overdue_after)
    }

    /// When to make an attempt, if the task is still as `state` says, which it has been `since`.
    fn deadline(&self, task: TaskId, rank: usize, state: &State, since: Moment) -> Moment {
        let by_itself = self.deadline_by_itself(task, rank, state, since);
        let owner = self.view.job.placement.owner(task);
        let is_left_to_owner = state.attempts.iter().all(|attempt| Some(attempt.name()) == owner);
        let with_the_rest = self.owner_proves_slow(task, rank).filter(|_| is_left_to_owner);
        with_the_rest.map_or(by_itself, |moment| moment.max(since + self.step()).min(by_itself))
    }

    fn deadline_by_itself(
        &self,
        task: TaskId,
        rank: usize,
        state: &State,
        since: Moment,
    ) -> Moment {
        // Everybody moves up in line behind an owner that may be stuck.
        let rank = rank.saturating_sub(usize::from(self.was_owner_outrun(task)));
        let (node, turn) = (self.node(), self.step() * rank as u32);
        let fetching = self.fetching(task);
        let grace = fetching.min(LONGEST_GRACE);
        let Some(last) = state.attempts.last() else {
            let awake = match self.is_in_a_hurry() && fetching < WORTH_WAKING_FOR {
                true => self.all_awake().min(self.started + fetching),
                false => self.all_awake(),
            };
            return since.max(awake) + turn + grace;
        };
        // Every attempt starts the wait anew, so two nodes that come first in line would otherwise
        // take turns at a task that neither can do.
        let has_tried = state.attempts.iter().any(|attempt| attempt.node == node);
        let repeats = state.count_at(node, AttemptState::Failed).saturating_sub(1);
        // One that may be stuck itself goes after the adopters.
        let is_suspect = self.view.was_outrun(self.name, task.stage);
        let turn = if is_suspect { turn + self.step() * (NAMED * 2 + 1) as u32 } else { turn };
        let turn = turn + HOLD_BACK * (u32::from(has_tried) << repeats.min(MOST_DOUBLINGS));
        if state.holders().all(|holder| holder == node) {
            // A task that has lost a node might kill a client's, unless others have since lived through it.
            let is_risky = self.view.has_client()
                && !has_tried
                && state.count(AttemptState::Expired) > 0
                && !matches!(last.state, AttemptState::Failed | AttemptState::HandedBack);
            return since + turn + if is_risky { HOLD_BACK } else { Duration::ZERO };
        }
        since + turn + self.patience(task, state, grace)
    }

    /// How long `task` is left to its holders. One that has its data cached gets a `grace`.
    fn patience(&self, task: TaskId, state: &State, grace: Duration) -> Duration {
        let (view, usual) = (&self.view, self.usual_time(task.stage));
        let (slow, holders) = (slow_time(usual), state.holders().count() as u32);
        let is_owners = view.job.placement.owner(task) == state.attempts.last().map(|it| it.name());
        let is_upkeep = view.job.kind == Kind::Upkeep;
        // This node has the holder's disk, so that has most likely lost power. If it is a copy, the two only race.
        let (roster, disk) = (self.worker.member.roster(), self.worker.member.disk());
        let has_our_disk = |holder| roster.node(holder).is_some_and(|it| it.disk == disk);
        let is_restarted = disk.is_some() && state.holders().all(has_our_disk);
        // The more nodes stay alive at a task, the likelier that it is simply long.
        let crowding = holders.max(3) - 2;
        match state.unexplained() {
            1 if is_owners && (view.is_owner_behind(task) || self.was_owner_outrun(task)) => grace,
            _ if state.is_at_death_limit() || is_upkeep && holders > 2 => {
                BEFORE_LAST_RESORT.max(slow * 4) * crowding
            }
            1 if is_restarted => FOR_OUTRUN_HOLDER,
            _ if state.running_names().all(|holder| view.was_outrun(holder, task.stage)) => {
                (view.usual_time(task.stage).map_or(FOR_OUTRUN_HOLDER, slow_time) + grace)
                    * crowding
            }
            0 | 1 => slow.max(usual + SLOW_MARGIN + grace),
            _ if is_upkeep => FOR_LATER_HOLDER.max(slow * 2),
            _ => FOR_LATER_HOLDER.max(slow) * crowding,
        }
    }

    fn was_owner_outrun(&self, task: TaskId) -> bool {
        let owner = self.view.job.placement.owner(task);
        owner.is_some_and(|owner| self.view.was_outrun(owner, task.stage))
    }

    /// While no task of `stage` is known to be done and this node is still at its own, as in a cold scan
    /// over a thin link, nobody else is slow by comparison.
    fn usual_time(&self, stage: usize) -> Duration {
        self.view.usual_time(stage).unwrap_or_else(|| {
            match self.view.is_running(stage, self.name) {
                true => self.env().since(self.started).max(UNKNOWN_USUAL_TIME),
                false => UNKNOWN_USUAL_TIME,
            }
        })
    }

    /// Whether a person waits at this node, so that it takes the tasks of nodes that have yet to wake. The node
    /// that posts upkeep leaves those to their owners: it shares a backlog to be free for the table's newest files.
    fn is_in_a_hurry(&self) -> bool {
        self.view.has_client() && self.view.job.kind == Kind::Query
    }

    /// By when every node has had the chance to see the job.
    pub(super) fn all_awake(&self) -> Moment {
        self.started + self.view.job.waking()
    }

    /// Long enough for the node before us in line to have acted, and for us to see it.
    fn step(&self) -> Duration {
        (self.worker.bucket().round_trip() * 5).max(Duration::from_millis(100))
    }

    /// The least time between two looks at a task, which is none unless the store is slow.
    fn slow_look(&self) -> Duration {
        self.worker.bucket().slow_poll() * SLOW_POLLS_PER_LOOK
    }

    /// Whether the node that `task` was dealt to has since left or been fenced, or has missed a whole stage.
    fn has_lost_owner(&self, task: TaskId) -> bool {
        let roster = self.worker.member.roster();
        let owner = self.view.job.placement.owner(task).and_then(|owner| roster.node(owner));
        owner.is_some_and(|owner| owner.state != NodeState::Alive)
            || self.view.was_owner_absent(task)
    }

    /// How long it would take this node to fetch what the owner of `task` may have cached.
    fn fetching(&self, task: TaskId) -> Duration {
        Duration::from_secs_f64(self.view.plan.cached_bytes(task) as f64 / FETCHED_BYTES_PER_SECOND)
    }

    /// A busy node is never idle, so a brief task is not left for much longer than it would take here.
    fn spare_for(&self, task: TaskId) -> Duration {
        let here = self.view.usual_time(task.stage).map(|it| slow_time(it) + self.fetching(task));
        here.map_or(SPARE_FOR, |here| here.min(SPARE_FOR))
    }

    async fn take_over(&self, task: TaskId, seen: &State, inputs: &Results) {
        let (env, asked) = (self.env(), self.env().now());
        let alone = seen.unexplained() + 1 >= DEATHS_BEFORE_QUARANTINE;
        let is_orphan =
            seen.holders().count() == 0 && (!seen.attempts.is_empty() || self.has_lost_owner(task));
        // Until the other nodes have had time to see the job, only the node with the client can
        // work on it, so it should use every task permit.
        let is_only_hope = self.is_in_a_hurry() && asked < self.all_awake();
        // While this node has work of its own, it would only share its link with a second run of the task.
        let must_be_idle =
            seen.running_names().any(|it| self.view.reports.is_transferring(&self.view, it));
        let is_due = is_orphan || is_only_hope || self.view.is_owner_behind(task) && !must_be_idle;
        let idle_for = if is_due { Duration::ZERO } else { self.spare_for(task) };
        // A holder that was held up may have got going while this node waited for a task permit.
        let is_unchanged = || async {
            let state = self.view.look(task, Interest::Attempts).await;
            state.is_ok_and(|state| state.attempts == seen.attempts)
                && self.leave_to_others(task, seen).await.is_none()
        };
        let task_permit =
            match env.timeout(idle_for, self.task_permit(task, Need::Spare, alone)).await {
                Some(task_permit) => task_permit,
                // By now it has most likely been taken, and finding that out needs no task permit.
                None if !is_due && (must_be_idle || !is_unchanged().await) => return,
                None => self.task_permit(task, Need::Due, alone).await,
            };
        if env.since(asked) > self.worker.bucket().round_trip() && !is_unchanged().await {
            return;
        }
        self.has_taken_over.store(true, Ordering::Relaxed);
        self.attempt_now(task, seen.attempts.len(), inputs.clone(), Means::Whole(task_permit))
            .await;
    }

    /// Makes an attempt at a task that has had so many, as `seen` from here.
    pub(super) async fn attempt_now(
        &self,
        task: TaskId,
        seen: usize,
        inputs: Results,
        means: Means,
    ) {
        let stake =
            PendingHold::new(&self.worker, &self.view, task, matches!(means, Means::Parts(_)));
        let mut reported = self.view.reports.take_in_hand(&self.view, task);
        reported.begin(self.env().now());
        self.view.reports.note_watched();
        self.attempt(task, seen, inputs, means, stake).await;
    }

    /// Records the deaths of the holders of `task`. Those before us in line are left to do it first.
    async fn watch(&self, task: TaskId, rank: usize, waited: Duration) {
        let delay =
            || (WATCH_AFTER.max(self.slow_look()) * rank.max(1) as u32).saturating_sub(waited);
        Holders { member: &self.worker.member, view: &self.view, task }.watch(delay).await
    }

    pub(super) async fn task_permit(&self, task: TaskId, need: Need, alone: bool) -> TaskPermit {
        let job = &self.view.job;
        let job_tasks = (0..job.stages()).map(|stage| job.placement.tasks(stage)).sum();
        let is_own = job.placement.owner(task) == Some(self.name);
        let is_relay = job.is_relay(task.stage);
        let is_scan = is_own && job.relays_of_wide(task.stage).is_some();
        let scan_bytes = is_scan.then(|| self.view.plan.cached_bytes(task)).filter(|&it| it > 0);
        let (job, submitted, kind) = (job.key(), job.submitted, job.kind);
        let request = Request {
            job,
            submitted,
            job_tasks,
            kind,
            task,
            need,
            is_own,
            is_relay,
            alone,
            scan_bytes,
        };
        self.worker.task_permits.take(request).await
    }

    pub(super) async fn attempt(
        &self,
        task: TaskId,
        seen: usize,
        inputs: Results,
        means: Means,
        stake: PendingHold,
    ) {
        let (worker, view) = (self.worker.clone(), self.view.clone());
        if view.job.kind == Kind::Query {
            worker.board.note_task_of_a_query();
        }
        let run =
            Run { worker, view, task, name: self.name, stake, job_dropped: self.dropped.clone() };
        let job_known_for = self.env().since(self.started);
        let began_ms = self.view.job.age_ms(&self.view.bucket);
        let claim = Change::Claim { attempts_seen: seen, name: self.name, job_known_for, began_ms };
        self.worker.see_through(run.attempt(claim, inputs, means)).await;
    }
}
