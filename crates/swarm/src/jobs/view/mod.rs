//! What this node knows of one job. [`gathering`] finds out more.
//!
//! All of it comes from the chains of tasks, or from a [manifest](super::manifest) that copies them, and only grows.
//! Two nodes' views may differ in how much they know, never in what.

mod gathering;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use apiary_bucket::{Bucket, Error, Moment, Result, Watched};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub(super) use self::gathering::Pace;
use self::gathering::Wait;
use super::budget::FOR_FIRST_HOLDER;
use super::job::{Job, Verdict};
use super::parts::PARTS_AT_ONCE;
use super::reports::Reports;
use super::rounds::Rounds;
use super::scene::{By, Standing};
use super::task::{Cursor, Ending, Interest, State};
use super::{AttemptState, Failure, Input, Plan, Results, TaskId};
use crate::NodeId;

/// A stage of more tasks than this is read only by the tasks that need it, each in part.
const MOST_READ_WHOLE: usize = 256;
/// Any node may lose a task to another by chance. One that loses this many is behind.
const BEHIND_AFTER: usize = 2;

pub(super) struct View {
    pub(super) job: Job,
    pub(super) plan: Arc<dyn Plan>,
    pub(super) bucket: Bucket,
    pub(super) reports: Reports,
    pub(super) rounds: Rounds,
    /// How many wait for the job at this node just now.
    pub(super) clients: AtomicUsize,
    /// Places for the parts that this node fetches at full speed. They go before its own task.
    pub(super) hasty_parts: Semaphore,
    known: Watched<Known>,
    /// Of all who wait for the same tasks at the same pace, one polls and the rest queue here.
    pollers: Mutex<BTreeMap<Wait, Arc<tokio::sync::Mutex<()>>>>,
}

#[derive(Default)]
struct Known {
    cursors: BTreeMap<TaskId, Cursor>,
    /// When this node learnt of each output.
    learnt_at: BTreeMap<TaskId, Moment>,
    /// How many tasks each stage really has, once that is known.
    widths: BTreeMap<usize, usize>,
    /// The stages that are read whole and are complete.
    complete: Results,
    /// The stages whose manifests this node has read.
    manifests: BTreeSet<usize>,
    /// The stages in which this node stands by for a task that has its inputs.
    watched: BTreeSet<usize>,
    verdict: Option<Verdict>,
    has_client: bool,
    /// Whether that is only because this node has taken the place of one that had.
    is_deputy: bool,
}

impl View {
    pub(super) fn new(job: Job, plan: Arc<dyn Plan>, bucket: Bucket) -> View {
        let (reports, rounds, clients, known, pollers) = Default::default();
        let hasty_parts = Semaphore::new(PARTS_AT_ONCE);
        let view =
            View { job, plan, bucket, reports, rounds, clients, hasty_parts, known, pollers };
        view.known.change(|known| view.deduce(known));
        view
    }

    pub(super) fn note_client(&self) {
        self.known.change(|known| (known.has_client, known.is_deputy) = (true, false));
    }

    /// Has this node do for the job all that a client's would.
    pub(super) fn become_deputy(&self) {
        self.known.change(|known| (known.has_client, known.is_deputy) = (true, !known.has_client));
    }

    pub(super) fn is_deputy(&self) -> bool {
        self.known.read(|known| known.is_deputy)
    }

    /// Notes that this node stands by for a task of `stage`, and so needs to know its [usual time](View::usual_time).
    pub(super) fn note_watching(&self, stage: usize) {
        if !self.is_watching(stage) {
            self.known.change(|known| known.watched.insert(stage));
        }
    }

    fn is_watching(&self, stage: usize) -> bool {
        self.known.read(|known| known.watched.contains(&stage))
    }

    /// Whether a client has asked this node for the job's answer.
    pub(super) fn has_client(&self) -> bool {
        self.known.read(|known| known.has_client)
    }

    pub(super) async fn until_client(&self) {
        self.known.until(|known| known.has_client.then_some(())).await;
    }

    pub(super) fn cursor(&self, task: TaskId) -> Cursor {
        let known = self.known.read(|known| known.cursors.get(&task).cloned());
        known.unwrap_or_else(|| self.job.cursor(&self.bucket, task))
    }

    pub(super) fn state(&self, task: TaskId) -> State {
        self.cursor(task).state
    }

    /// Waits, without polling, until this node has learnt that `condition` holds of `task`.
    pub(super) async fn until(&self, task: TaskId, condition: impl Fn(&State) -> bool) {
        let holds = |known: &Known| known.cursors.get(&task).is_some_and(|at| condition(&at.state));
        self.known.until(|known| holds(known).then_some(())).await;
    }

    pub(super) fn width(&self, stage: usize) -> Option<usize> {
        self.known.read(|known| known.widths.get(&stage).copied())
    }

    /// Waits, without polling, until that is known.
    pub(super) async fn until_width(&self, stage: usize) -> usize {
        self.known.until(|known| known.widths.get(&stage).copied()).await
    }

    /// How the tasks in `range` of `stage` stand, by what this node has read of their chains.
    pub(super) fn standings(&self, stage: usize, range: &Range<usize>) -> Vec<Standing> {
        self.known.read(|known| known.standings(&self.job, stage, range))
    }

    /// Waits, without polling, until `condition` holds of those.
    pub(super) async fn until_standings(
        &self,
        stage: usize,
        range: &Range<usize>,
        condition: impl Fn(&[Standing]) -> bool,
    ) {
        let holds = |known: &Known| condition(&known.standings(&self.job, stage, range));
        self.known.until(|known| holds(known).then_some(())).await;
    }

    /// Whether anything is known to be in the chain of `task`, or it is needed and known to have its inputs.
    pub(super) fn has_begun(&self, task: TaskId) -> bool {
        self.known.read(|known| {
            let is_there = |input: &Input| {
                let range = known.widths.get(&input.stage()).map(|&it| input.range(task.index, it));
                range.is_some_and(|range| known.results(input.stage(), range).is_some())
            };
            known.cursors.contains_key(&task)
                || known.widths.get(&task.stage).is_some_and(|&width| task.index < width)
                    && self.job.inputs[task.stage].iter().all(is_there)
        })
    }

    /// Whether the job is answered or doomed, as far as this node knows.
    pub(super) fn verdict(&self) -> Option<Verdict> {
        self.known.read(|known| known.verdict.clone())
    }

    pub(super) async fn until_verdict(&self) -> Verdict {
        self.known.until(|known| known.verdict.clone()).await
    }

    /// The median time of the tasks of `stage` that are known to be done.
    pub(super) fn usual_time(&self, stage: usize) -> Option<Duration> {
        let mut times: Vec<_> = self.known.read(|known| {
            let outputs = known.of_stage(stage).filter_map(|(_, at)| at.state.output());
            outputs.map(|output| output.took()).collect()
        });
        times.sort();
        let told = || self.rounds.find(|it| it.task.stage == stage && it.usual_ms.is_some());
        let told = || told().and_then(|(_, deal)| deal.usual_ms).map(Duration::from_millis);
        times.get(times.len().saturating_sub(1) / 2).copied().or_else(told)
    }

    /// Waits, without polling, until some task of `stage` is known to be done.
    pub(super) async fn until_any_is_done(&self, stage: usize) {
        self.known.until(|known| known.any_result(stage).map(drop)).await;
    }

    /// Whether `node` is known to be at work on one of its own tasks of `stage`.
    pub(super) fn is_running(&self, stage: usize, node: NodeId) -> bool {
        let is_its = |(task, at): (&TaskId, &Cursor)| {
            self.job.placement.owner(*task) == Some(node)
                && at.state.running_names().any(|holder| holder == node)
        };
        self.known.read(|known| known.of_stage(stage).any(is_its))
    }

    /// Whether the node that `task` belongs to has had to be relieved of several others of its stage.
    pub(super) fn is_owner_behind(&self, task: TaskId) -> bool {
        let placement = &self.job.placement;
        let owner = placement.owner(task);
        let was_taken = |(other, at): &(&TaskId, &Cursor)| {
            placement.owner(**other) == owner
                && at.state.attempts.iter().any(|attempt| Some(attempt.name()) != owner)
        };
        self.known.read(|known| known.of_stage(task.stage).filter(was_taken).count())
            >= BEHIND_AFTER
    }

    /// Whether `node` was overtaken at a task before `stage`, and has finished nothing else in that stage or since. If it
    /// held that task for long, it is enough that it has finished nothing that it began later.
    pub(super) fn was_outrun(&self, node: NodeId, stage: usize) -> bool {
        self.known.read(|known| known.was_outrun(node, stage))
    }

    /// Waits, without polling, until that is known of the owner of `task`.
    pub(super) async fn until_owner_was_outrun(&self, task: TaskId) {
        let owner = self.job.placement.owner(task);
        self.known.until(|known| known.was_outrun(owner?, task.stage).then_some(())).await;
    }

    /// Whether others did all the tasks of the owner of `task`, in the last earlier stage in which it had any.
    pub(super) fn was_owner_absent(&self, task: TaskId) -> bool {
        let placement = &self.job.placement;
        let Some(owner) = placement.owner(task) else { return false };
        let is_its = |task, _: &State| placement.owner(task) == Some(owner);
        self.known.read(|known| known.has_only_lost(owner, task.stage, is_its))
    }

    /// Reads `task`'s chain.
    pub(super) async fn look(&self, task: TaskId, interest: Interest) -> Result<State> {
        let mut cursor = self.cursor(task);
        let refreshed = cursor.refresh(interest).await;
        self.learn(task, &cursor);
        refreshed.inspect_err(|error| self.note(error)).map(|()| cursor.state)
    }

    /// Damage does not heal, so it fails the job rather than have it wait for ever.
    pub(super) fn note(&self, error: &Error) {
        tracing::debug!(job = self.job.id(), %error, "cannot reach a task's chain");
        if matches!(error, Error::Damaged { .. }) {
            let failure = Failure::Damaged(error.to_string());
            self.known.change(|known| known.fail(failure));
        }
    }

    pub(super) fn learn(&self, task: TaskId, cursor: &Cursor) {
        if cursor.next <= self.cursor(task).next {
            return;
        }
        self.known.change(|known| {
            if known.cursors.get(&task).is_none_or(|known| known.next < cursor.next) {
                known.cursors.insert(task, cursor.clone());
            }
            match &cursor.state.ending {
                Some(Ending::Output(_)) => {
                    known.learnt_at.entry(task).or_insert(self.bucket.env().now());
                    self.deduce(known);
                }
                Some(Ending::Failed(why)) => known.fail(why.clone()),
                None => {}
            }
        });
    }

    /// Works out the widths of stages, which of them are complete, and whether that is enough.
    fn deduce(&self, known: &mut Known) {
        let complete_before = known.complete.len();
        for stage in 0..self.job.stages() {
            if !known.widths.contains_key(&stage)
                && let Some(width) = self.deduce_width(stage, &known.complete)
            {
                known.widths.insert(stage, width);
            }
            if self.is_read_whole(stage)
                && !known.complete.contains_key(&stage)
                && let Some(&width) = known.widths.get(&stage)
                && let Some(results) = known.results(stage, 0..width)
            {
                known.complete.insert(stage, results);
            }
        }
        let mut last_stages = (0..self.job.stages()).filter(|&stage| !self.job.is_read(stage));
        if known.verdict.is_none()
            && (last_stages.all(|stage| known.complete.contains_key(&stage))
                || known.complete.len() > complete_before
                    && self.plan.is_answered_by(&known.complete))
        {
            known.verdict = Some(Ok(()));
        }
    }

    fn deduce_width(&self, stage: usize, complete: &Results) -> Option<usize> {
        let (planned, deciding) = (self.job.placement.tasks(stage), self.decides_width(stage));
        if deciding.is_empty() {
            return Some(planned);
        }
        let inputs = deciding.iter().map(|stage| Some((*stage, complete.get(stage)?.clone())));
        let needed = self.plan.tasks_needed(stage, &inputs.collect::<Option<_>>()?);
        Some(needed.map_or(planned, |needed| needed.min(planned)))
    }

    /// The stages that must be complete before the width of `stage` is known.
    fn decides_width(&self, stage: usize) -> BTreeSet<usize> {
        let whole = |input: &Input| match *input {
            Input::Whole(stage) if self.is_read_whole(stage) => Some(stage),
            _ => None,
        };
        self.job.inputs[stage].iter().map(whole).collect::<Option<_>>().unwrap_or_default()
    }

    pub(super) fn is_read_whole(&self, stage: usize) -> bool {
        self.job.placement.tasks(stage) <= MOST_READ_WHOLE || !self.job.is_read(stage)
    }
}

impl Known {
    fn fail(&mut self, failure: Failure) {
        self.verdict.get_or_insert(Err(failure));
    }

    fn result(&self, task: TaskId) -> Option<&Bytes> {
        Some(&self.cursors.get(&task)?.state.output()?.result)
    }

    fn of_stage(&self, stage: usize) -> impl Iterator<Item = (&TaskId, &Cursor)> {
        self.cursors.range(TaskId { stage, index: 0 }..TaskId { stage: stage + 1, index: 0 })
    }

    fn standings(&self, job: &Job, stage: usize, range: &Range<usize>) -> Vec<Standing> {
        let relay_owner = |task| job.placement.owner(job.relay_of(task)?);
        let standing = |task| {
            let Some(Cursor { state, .. }) = self.cursors.get(&task) else {
                return Standing::WithOwner;
            };
            if let Some((output, &at)) = state.output().zip(self.learnt_at.get(&task)) {
                let by = match state.winner() == job.placement.owner(task) {
                    true if output.waited_for_link() => By::OwnersLink,
                    true => By::Owner,
                    false => By::Another,
                };
                return Standing::Ended { at, took_ms: output.took_ms, by };
            }
            let attempts = state.since_restart();
            let first = attempts.first().filter(|it| Some(it.name()) == job.placement.owner(task));
            match (first.map(|it| it.state), attempts.len()) {
                (_, 0) | (Some(AttemptState::Running), 1) => Standing::WithOwner,
                (Some(AttemptState::HandedBack), _) => Standing::Refused,
                // Its relay needs no stand-bys for helping unasked.
                (Some(AttemptState::Running), 2)
                    if state.is_under_way() && relay_owner(task) == Some(attempts[1].name()) =>
                {
                    Standing::WithOwner
                }
                _ => Standing::Taken,
            }
        };
        range.clone().map(|index| standing(TaskId { stage, index })).collect()
    }

    fn was_outrun(&self, node: NodeId, stage: usize) -> bool {
        let overtaken = |state: &State| {
            let mut earlier = state.attempts.iter().take_while(|it| it.state != AttemptState::Won);
            earlier.find(|attempt| attempt.name() == node).map(|attempt| attempt.began_ms)
        };
        // What it had won before it got stuck says nothing for it.
        let won_or_stuck = |(_, Cursor { state, .. }): (&TaskId, &Cursor)| {
            let (output, won) =
                (state.output()?, state.attempts.iter().find(|it| it.state == AttemptState::Won)?);
            if won.name() == node {
                return Some((won.began_ms, false));
            }
            let waited =
                |began_ms: u64| Duration::from_millis(output.ended_ms.saturating_sub(began_ms));
            Some((overtaken(state).filter(|&it| waited(it) >= FOR_FIRST_HOLDER)?, true))
        };
        let last = self.cursors.range(..TaskId { stage, index: 0 }).filter_map(won_or_stuck).max();
        last.is_some_and(|(_, was_stuck)| was_stuck)
            || self.has_only_lost(node, stage, |_, state| overtaken(state).is_some())
    }

    /// Whether `node` won nothing in the last stage before `stage` in which it won or `was_to_win` a task.
    fn has_only_lost(
        &self,
        node: NodeId,
        stage: usize,
        was_to_win: impl Fn(TaskId, &State) -> bool,
    ) -> bool {
        let has_won = |(task, at): (&TaskId, &Cursor)| {
            let has_won = at.state.winner()? == node;
            (has_won || was_to_win(*task, &at.state)).then_some(has_won)
        };
        (0..stage).rev().find_map(|stage| self.of_stage(stage).filter_map(has_won).max())
            == Some(false)
    }

    fn any_result(&self, stage: usize) -> Option<&Bytes> {
        self.of_stage(stage).find_map(|(_, at)| Some(&at.state.output()?.result))
    }

    fn results(&self, stage: usize, range: Range<usize>) -> Option<Vec<Bytes>> {
        range.map(|index| self.result(TaskId { stage, index }).cloned()).collect()
    }
}
