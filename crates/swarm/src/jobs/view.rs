//! What this node knows of one job, and how it finds out more.
//!
//! All of it comes from the chains of tasks, or from a [`Manifest`] that copies them, and only grows.
//! Two nodes' views may differ in how much they know, never in what.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use apiary_bucket::{Bucket, Error, Moment, Result, Watched};
use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;

use super::budget::{FOR_FIRST_HOLDER, FOR_LATER_HOLDER};
use super::job::{Job, Verdict};
use super::manifest::Manifest;
use super::reports::Reports;
use super::rounds::Rounds;
use super::scene::{By, Standing};
use super::task::{Cursor, Ending, Interest, State};
use super::timings::TIMINGS;
use super::worker::back_off;
use super::{AttemptState, Failure, Input, Plan, Results, TaskId};
use crate::NodeId;

/// A stage of more tasks than this is read only by the tasks that need it, each in part.
const MOST_READ_WHOLE: usize = 256;
/// A poll reads a few of the missing tasks. Only if those are all done does it read many.
const SAMPLE: usize = 2;
const SWEEP: usize = 64;
/// The client's node reads all the missing tasks each time once they are this few, which saves the
/// answer a round trip.
const LAST_FEW: usize = 16;

/// Any node may lose a task to another by chance. One that loses this many is behind.
const BEHIND_AFTER: usize = 2;

/// Inputs are not polled for this long on behalf of a stage that is not expected to run.
const UNEXPECTED_LEFT_FOR: Duration = Duration::from_millis(1_500);

/// Holds all who wait for one stage to about 1,000 GETs a second. S3 allows one prefix 5,500.
const PAUSE_PER_GET: Duration = Duration::from_millis(1);

/// How much it matters to learn at once that inputs are complete.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pace {
    /// The job is waiting for this node.
    Eager,
    /// This node is only standing by.
    Lazy,
}

impl Pace {
    /// The pause grows with the wait, so it adds a few percent to any wait for few requests.
    /// `gets` is how many it takes for everybody who waits for the same stage to poll once.
    fn pause(self, waited: Duration, gets: usize) -> Duration {
        match self {
            Pace::Eager => (waited / 24)
                .clamp(Duration::from_millis(5), Duration::from_millis(500))
                .max((PAUSE_PER_GET * gets as u32).min(Duration::from_secs(1))),
            Pace::Lazy => (waited / 4).clamp(Duration::from_millis(500), Duration::from_secs(2)),
        }
    }
}

pub(super) struct View {
    pub(super) job: Job,
    pub(super) plan: Arc<dyn Plan>,
    pub(super) bucket: Bucket,
    pub(super) reports: Reports,
    pub(super) rounds: Rounds,
    /// How many wait for the job at this node just now.
    pub(super) clients: AtomicUsize,
    known: Watched<Known>,
    /// Of all who wait for the same tasks at the same pace, one polls and the rest queue here.
    pollers: Mutex<BTreeMap<Wait, Arc<tokio::sync::Mutex<()>>>>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Wait {
    first: TaskId,
    tasks: usize,
    pace: Pace,
}

impl Wait {
    fn new(stage: usize, range: &Range<usize>, pace: Pace) -> Wait {
        Wait { first: TaskId { stage, index: range.start }, tasks: range.len(), pace }
    }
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
        let view = View { job, plan, bucket, reports, rounds, clients, known, pollers };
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

    /// Polls until the job is answered, and returns the complete stages.
    pub(super) async fn answer(&self) -> Results {
        let stages = (0..self.job.stages()).filter(|&stage| self.is_read_whole(stage));
        let gather = |stage| self.gather(Input::Whole(stage), 0, Pace::Eager);
        let poll = join_all(stages.map(gather));
        let is_answered = |known: &Known| known.verdict == Some(Ok(()));
        let answered = self.known.until(|known| is_answered(known).then(|| known.complete.clone()));
        tokio::select! {
            biased;
            results = answered => results,
            never = async { poll.await; std::future::pending().await } => never,
        }
    }

    /// Polls until `task` can run, and returns its inputs; or `None` if it turns out not to be needed.
    pub(super) async fn inputs(&self, task: TaskId, pace: Pace) -> Option<Results> {
        if task.index >= self.await_width(task.stage, pace).await {
            return None;
        }
        let inputs = self.job.inputs[task.stage].iter().map(|&input| async move {
            (input.stage(), self.gather(input, task.index, pace).await)
        });
        let inputs = join_all(inputs).await.into_iter().collect();
        self.verdict().is_none().then_some(inputs)
    }

    fn is_expected(&self, stage: usize, known: &Known) -> bool {
        let sample = |stage| Some((stage, vec![known.any_result(stage)?.clone()]));
        self.plan.expects_tasks(
            stage,
            &self.decides_width(stage).into_iter().filter_map(sample).collect(),
        )
    }

    /// Whether some stage that reads all of `stage` is likely to need tasks.
    pub(super) fn is_followed(&self, stage: usize) -> bool {
        let mut readers =
            (0..self.job.stages()).filter(|&it| self.job.inputs[it].contains(&Input::Whole(stage)));
        self.known.read(|known| readers.any(|it| self.is_expected(it, known)))
    }

    fn await_width(&self, stage: usize, pace: Pace) -> BoxFuture<'_, usize> {
        Box::pin(async move {
            if let Some(width) = self.width(stage) {
                return width;
            }
            let deciding = self.decides_width(stage);
            let gather = |pace| {
                join_all(deciding.iter().map(move |&it| self.gather(Input::Whole(it), 0, pace)))
            };
            // Most such stages never run, and their nodes would all be polling for nothing.
            let is_expected = |known: &Known| self.is_expected(stage, known).then_some(());
            let without_hurry = async {
                self.bucket.env().sleep(UNEXPECTED_LEFT_FOR).await;
                gather(Pace::Lazy).await
            };
            let is_known = |known: &Known| known.widths.get(&stage).copied();
            tokio::select! {
                biased;
                _ = self.known.until(is_known) => {}
                () = self.known.until(is_expected) => drop(gather(pace).await),
                _ = without_hurry => {}
            }
            self.width(stage).expect("the stages that decide it are complete")
        })
    }

    /// The results that task `reader` takes from `input`.
    async fn gather(&self, input: Input, reader: usize, pace: Pace) -> Vec<Bytes> {
        let stage = input.stage();
        let range = input.range(reader, self.await_width(stage, pace).await);
        let poll = async {
            let wait = Wait::new(stage, &range, pace);
            let poller = self.pollers.lock().entry(wait).or_default().clone();
            let _only_poller = poller.lock().await;
            let is_group = self.job.relays_of_wide(stage).is_some_and(|(_, it)| it == input);
            if is_group && pace == Pace::Eager {
                return self.poll_group(stage, range.clone()).await;
            }
            let manifest = self.manifest(stage).filter(|_| input == Input::Whole(stage));
            let Some(manifest) = manifest else {
                return self.poll(stage, range.clone(), pace).await;
            };
            let for_ourselves = async {
                let env = self.bucket.env();
                let patience = async {
                    if self.awaits_word_of(stage) {
                        env.timeout(FOR_LATER_HOLDER, self.rounds.until_closing(stage)).await;
                    }
                    env.sleep(manifest.draw_patience(env)).await;
                };
                futures::future::select(pin!(patience), pin!(self.until_client())).await;
                self.poll(stage, range.clone(), pace).await
            };
            tokio::join!(biased; self.poll_manifest(stage, &manifest, pace), for_ourselves).1
        };
        tokio::select! {
            biased;
            results = self.known.until(|known| known.results(stage, range.clone())) => results,
            never = poll => never,
        }
    }

    /// Whether this node polls for the same tasks more eagerly than at `pace`, as when it has a task of the next
    /// stage and stands by for another.
    fn is_outpaced(&self, stage: usize, range: &Range<usize>, pace: Pace) -> bool {
        let eager = self.pollers.lock().get(&Wait::new(stage, range, Pace::Eager)).cloned();
        pace == Pace::Lazy && eager.is_some_and(|poller| poller.try_lock().is_err())
    }

    /// The manifest of `stage`, if its width is known and calls for one.
    fn manifest(&self, stage: usize) -> Option<Manifest<'_>> {
        Manifest::of(&self.job, stage, self.width(stage).filter(|_| self.is_read_whole(stage))?)
    }

    /// Whether `stage` is the relays of a wide one, many read it, and no round has yet said that it is about to end.
    pub(super) fn awaits_word_of(&self, stage: usize) -> bool {
        self.job.is_wide(stage)
            && self.job.is_relay(stage)
            && self.manifest(stage).is_some()
            && !self.rounds.is_closing(stage)
    }

    /// Polls until the manifest has been read, or this node has a client and so is to write it.
    async fn poll_manifest(&self, stage: usize, manifest: &Manifest<'_>, pace: Pace) {
        let (env, mut samples) = (self.bucket.env(), manifest.tasks());
        let started = env.now();
        while !self.has_client() {
            if self.awaits_word_of(stage) {
                env.timeout(TIMINGS.look_unbidden_every, self.rounds.until_closing(stage)).await;
            }
            let sent = env.now();
            let is_needless = self.is_outpaced(stage, &(0..manifest.tasks().count()), pace);
            if !is_needless && self.read_manifest(stage, manifest).await {
                return;
            }
            // A stand-by needs some result, to tell whether the task that it watches is slow.
            if pace == Pace::Lazy
                && self.is_watching(stage)
                && self.usual_time(stage).is_none()
                && let Some(task) = samples.next()
            {
                self.look(task, Interest::Ending).await.ok();
            }
            let pause = pace.pause(env.since(started), self.waiters(stage));
            env.sleep_until(sent + pause.max(self.bucket.slow_poll())).await;
        }
    }

    /// Whether it was there.
    async fn read_manifest(&self, stage: usize, manifest: &Manifest<'_>) -> bool {
        let Ok(Some(heads)) = manifest.read(&self.bucket).await else { return false };
        self.known.change(|known| known.manifests.insert(stage));
        heads.iter().for_each(|(task, head)| self.learn(*task, head));
        true
    }

    /// A slow store is asked for few chains at a time, and a client may go on to another node before all
    /// are read. So a node that `was_joined` takes up what the last had found out about `stage`. If it has
    /// to read the chains itself, this returns the width of the manifest that it is to leave for the next.
    pub(super) async fn take_over_stage(&self, stage: usize, was_joined: bool) -> Option<usize> {
        let width = self.until_width(stage).await;
        let manifest = Manifest::for_joiner(&self.job, stage, width);
        let manifest = manifest.filter(|_| self.is_read_whole(stage))?;
        if was_joined && self.read_manifest(stage, &manifest).await {
            return None;
        }
        self.known.until(|known| known.complete.get(&stage).map(drop)).await;
        self.bucket.slowness().map(|_| width)
    }

    /// Writes that manifest.
    pub(super) async fn hand_on_stage(&self, stage: usize, width: usize) -> Result<()> {
        let Some(manifest) = Manifest::for_joiner(&self.job, stage, width) else { return Ok(()) };
        let heads: Vec<_> = manifest.tasks().map(|task| self.cursor(task)).collect();
        manifest.write(&self.bucket, &heads).await
    }

    /// Writes the manifest of `stage` if it has one, once this node has read all its chains.
    pub(super) async fn leave_manifest(&self, stage: usize) {
        let is_news = |known: &Known| {
            let is_wanted = known.verdict.is_none() && !known.manifests.contains(&stage);
            known.complete.contains_key(&stage).then_some(is_wanted)
        };
        if self.known.until(is_news).await
            && let Some(manifest) = self.manifest(stage)
        {
            let heads: Vec<_> = manifest.tasks().map(|task| self.cursor(task)).collect();
            while manifest.write(&self.bucket, &heads).await.is_err() {
                back_off(self.bucket.env()).await;
            }
        }
    }

    /// How many nodes may be waiting eagerly for `stage`. The client's node makes way for nobody.
    fn waiters(&self, stage: usize) -> usize {
        if self.has_client() { 1 } else { self.job.readers(stage).min(self.job.placement.nodes()) }
    }

    /// Whether this node may have to tell which tasks of `stage` are late, from its own polls.
    fn judges(&self, stage: usize, pace: Pace) -> bool {
        let owner = self.job.tasks(stage).next().and_then(|task| self.job.placement.owner(task));
        let has_parts = || owner.is_some_and(|owner| self.plan.may_be_asked(owner.as_u64()));
        let is_judged = self.job.is_wide(stage) || has_parts();
        pace == Pace::Eager
            && self.has_client()
            && is_judged
            && self.job.relays_of_wide(stage).is_none()
    }

    /// Polls as the relay of a wide stage, which must know of each task. Until there is news of any it takes samples.
    async fn poll_group<Never>(&self, stage: usize, group: Range<usize>) -> Never {
        let (env, started) = (self.bucket.env(), self.bucket.env().now());
        let tasks = Vec::from_iter(group.clone().map(|index| TaskId { stage, index }));
        let pause = |looks: usize| {
            let waited = env.since(started);
            let pause = (TIMINGS.pause_per_look * looks as u32).min(waited / TIMINGS.looks_per_age);
            pause.max(Pace::Eager.pause(waited, 0)).max(self.bucket.slow_poll())
        };
        for sample in tasks.chunks(SAMPLE).cycle() {
            let sent = env.now();
            join_all(sample.iter().map(|&task| self.look(task, Interest::Ending))).await;
            if self.known.read(|known| tasks.iter().any(|task| known.cursors.contains_key(task))) {
                break;
            }
            env.sleep_until(sent + pause(SAMPLE * 2)).await;
        }
        let count_left = |all: &[Standing]| all.iter().filter(|it| !it.has_ended()).count();
        let (pause, group) = (&pause, &group);
        let follow = |&task: &TaskId| async move {
            while self.known.read(|known| known.result(task).is_none()) {
                let sent = env.now();
                self.look(task, Interest::Ending).await.ok();
                loop {
                    let left = count_left(&self.standings(stage, group));
                    let fewer = self.until_standings(stage, group, |all| count_left(all) < left);
                    if env.timeout(sent + pause(left) - env.now(), fewer).await.is_none() {
                        break;
                    }
                }
            }
        };
        join_all(Vec::from_iter(tasks.iter().map(follow))).await;
        std::future::pending().await
    }

    /// Goes round the tasks that are not known to be done, for ever. All of them are needed, so
    /// while one is missing there is no hurry to learn about the rest, unless this node is to tell which are [late](super::late).
    async fn poll<Never>(&self, stage: usize, range: Range<usize>, pace: Pace) -> Never {
        let env = self.bucket.env();
        let (started, mut batch, mut next) = (env.now(), SAMPLE, range.start);
        loop {
            let round = (next..range.end).chain(range.start..next);
            let mut missing: Vec<_> = self.known.read(|known| {
                let tasks = round.map(|index| TaskId { stage, index });
                tasks.filter(|&task| known.result(task).is_none()).take(SWEEP).collect()
            });
            if pace == Pace::Lazy || missing.len() > LAST_FEW || !self.has_client() {
                missing.truncate(batch);
            }
            next = missing.last().map_or(next, |task| task.index + 1);
            let sent = env.now();
            let states = join_all(missing.iter().map(|&task| self.look(task, Interest::Ending)));
            let is_done =
                |state: &Result<State>| state.as_ref().is_ok_and(|s| s.output().is_some());
            let done = states.await.iter().filter(|it| is_done(it)).count();
            if done > 0 && (done == missing.len() || self.judges(stage, pace)) {
                batch = SWEEP;
            } else {
                batch = SAMPLE;
                let pause = pace.pause(env.since(started), self.waiters(stage) * SAMPLE);
                env.sleep_until(sent + pause.max(self.bucket.slow_poll())).await;
            }
        }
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
            let first =
                state.attempts.first().filter(|it| Some(it.name()) == job.placement.owner(task));
            match (first.map(|it| it.state), state.attempts.len()) {
                (_, 0) | (Some(AttemptState::Running), 1) => Standing::WithOwner,
                (Some(AttemptState::HandedBack), _) => Standing::Refused,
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
