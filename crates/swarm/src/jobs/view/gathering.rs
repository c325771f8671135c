//! Waiting for the outputs of a job's tasks: what is polled, and how often.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use apiary_bucket::Result;
use bytes::Bytes;
use futures::future::{BoxFuture, join_all};

use super::{Known, View};
use crate::jobs::budget::FOR_LATER_HOLDER;
use crate::jobs::manifest::Manifest;
use crate::jobs::scene::Standing;
use crate::jobs::task::{Interest, State};
use crate::jobs::timings::TIMINGS;
use crate::jobs::worker::back_off;
use crate::jobs::{Input, Results, TaskId};

/// A poll reads a few of the missing tasks. Only if those are all done does it read many.
const SAMPLE: usize = 2;
const SWEEP: usize = 64;
/// The client's node reads all the missing tasks each time once they are this few, which saves the
/// answer a round trip.
const LAST_FEW: usize = 16;
/// Hundreds of nodes wait for the very last tasks of a wide stage, so those are polled this many times as often.
const LAST_HASTE: u32 = 3;

/// The client's node pauses for this part of its wait for each relay of a wide stage that has yet to end, within a limit.
const AGE_PER_LOOK: u32 = 200;
const SLOWEST_SWEEP: Duration = Duration::from_secs(2);

/// Inputs are not polled for this long on behalf of a stage that is not expected to run.
const UNEXPECTED_LEFT_FOR: Duration = Duration::from_millis(1_500);

/// Holds all who wait for one stage to about 1,000 GETs a second. S3 allows one prefix 5,500.
const PAUSE_PER_GET: Duration = Duration::from_millis(1);

/// How much it matters to learn at once that inputs are complete.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::jobs) enum Pace {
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

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Wait {
    first: TaskId,
    tasks: usize,
    pace: Pace,
}

impl Wait {
    fn new(stage: usize, range: &Range<usize>, pace: Pace) -> Wait {
        Wait { first: TaskId { stage, index: range.start }, tasks: range.len(), pace }
    }
}

impl View {
    /// Polls until the job is answered, and returns the complete stages.
    pub(in crate::jobs) async fn answer(&self) -> Results {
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
    pub(in crate::jobs) async fn inputs(&self, task: TaskId, pace: Pace) -> Option<Results> {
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
    pub(in crate::jobs) fn is_followed(&self, stage: usize) -> bool {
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
                let pause = |looks, waited: Duration| {
                    (TIMINGS.pause_per_look * looks).min(waited / TIMINGS.looks_per_age)
                };
                return self.poll_each(stage, range.clone(), &pause).await;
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
    pub(in crate::jobs) fn awaits_word_of(&self, stage: usize) -> bool {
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
    pub(in crate::jobs) async fn take_over_stage(
        &self,
        stage: usize,
        was_joined: bool,
    ) -> Option<usize> {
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
    pub(in crate::jobs) async fn hand_on_stage(&self, stage: usize, width: usize) -> Result<()> {
        let Some(manifest) = Manifest::for_joiner(&self.job, stage, width) else { return Ok(()) };
        let heads: Vec<_> = manifest.tasks().map(|task| self.cursor(task)).collect();
        manifest.write(&self.bucket, &heads).await
    }

    /// Writes the manifest of `stage` if it has one, once this node has read all its chains.
    pub(in crate::jobs) async fn leave_manifest(&self, stage: usize) {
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

    /// Polls each task of `group` by itself, so that no slow reply holds up the rest. Until there is news of any it takes samples.
    /// `pause` goes by the number of looks that are needed, and the time waited.
    async fn poll_each<Never>(
        &self,
        stage: usize,
        group: Range<usize>,
        pause: &(dyn Fn(u32, Duration) -> Duration + Sync),
    ) -> Never {
        let (env, started) = (self.bucket.env(), self.bucket.env().now());
        let tasks = Vec::from_iter(group.clone().map(|index| TaskId { stage, index }));
        let pause = |looks: usize| {
            let waited = env.since(started);
            let least = (Pace::Eager.pause(waited, 0) / LAST_HASTE).max(self.bucket.slow_poll());
            pause(looks as u32, waited).max(least)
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
    /// while one is missing there is no hurry to learn about the rest, unless this node is to tell which are [late](crate::jobs::late).
    async fn poll<Never>(&self, stage: usize, range: Range<usize>, pace: Pace) -> Never {
        if self.job.is_wide(stage) && self.judges(stage, pace) {
            let pause =
                |looks, waited: Duration| (waited / AGE_PER_LOOK * looks).min(SLOWEST_SWEEP);
            return Box::pin(self.poll_each(stage, range, &pause)).await;
        }
        let env = self.bucket.env();
        let (started, mut batch, mut next) = (env.now(), SAMPLE, range.start);
        loop {
            let round = (next..range.end).chain(range.start..next);
            let mut missing: Vec<_> = self.known.read(|known| {
                let tasks = round.map(|index| TaskId { stage, index });
                tasks.filter(|&task| known.result(task).is_none()).take(SWEEP).collect()
            });
            let is_all = pace == Pace::Eager && missing.len() <= LAST_FEW && self.has_client();
            if !is_all {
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
