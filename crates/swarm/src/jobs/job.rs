//! A job as it lies in the bucket: written once, and never changed.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use apiary_bucket::{Bucket, Claim, Error, Result, Slot, checksum};
use bytes::Bytes;
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

use super::keys::{JobKey, job_name};
use super::participant_set::ParticipantSet;
use super::placement::{NAMED, Placement};
use super::task;
use crate::{Build, Holding, Member, Node, NodeId};

/// Format 1 put these bytes before each plan. No plan begins with them.
const FORMAT_1_PREFIX: [u8; 10] = [0xff; 10];

/// What a job is for. This selects its [`Runner`](super::Runner), and earlier kinds go first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Somebody is waiting for it.
    Query,
    /// It runs on nodes that have little else to do.
    Upkeep,
}

/// A job to submit.
#[derive(Debug, Clone)]
pub struct Spec {
    /// What it is for.
    pub kind: Kind,
    /// What was asked. Only a client that asks the same may join the job.
    pub statement: String,
    /// For the runner.
    pub plan: Bytes,
    /// Each stage reads only earlier ones. The job is done when those that nobody reads are.
    pub stages: Vec<Stage>,
    /// Names of what must not be deleted while the job may need it. See [`pins`](super::pins).
    pub pins: Vec<String>,
    /// Whether making the answer out of the results reads what is pinned, as the tasks do.
    pub answer_reads_pins: bool,
}

/// Tasks that can run side by side.
#[derive(Debug, Clone, Default)]
pub struct Stage {
    /// For each task, a hash of the data that it reads, if a cache could hold that data. Equal
    /// hashes tend to go to the same node, job after job. A node's own id draws a task to that node.
    pub affinities: Vec<Option<u64>>,
    /// What its tasks wait for.
    pub inputs: Vec<Input>,
}

/// Which tasks of an earlier stage a task reads. Each one costs it a GET.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Input {
    /// All the tasks of this stage.
    Whole(usize),
    /// A level of a merge tree: task `i` reads the `i`th run of `size` tasks.
    Grouped {
        /// The earlier stage.
        stage: usize,
        /// The fan-in.
        size: usize,
    },
}

impl Input {
    pub(super) fn stage(self) -> usize {
        match self {
            Input::Whole(stage) | Input::Grouped { stage, .. } => stage,
        }
    }

    /// The tasks that task `index` reads, out of `width`.
    pub(super) fn range(self, index: usize, width: usize) -> Range<usize> {
        match self {
            Input::Whole(_) => 0..width,
            Input::Grouped { size, .. } => width.min(index * size)..width.min((index + 1) * size),
        }
    }
}

/// A task of some job.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskId {
    /// Its stage.
    pub stage: usize,
    /// Its position in that stage.
    pub index: usize,
}

impl fmt::Display for TaskId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.stage, self.index)
    }
}

/// Why a job failed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    /// A task met a [`Fault::Job`](super::Fault::Job).
    #[error("{message}")]
    Refused {
        /// As the runner gave it.
        code: String,
        /// As the runner gave it.
        message: String,
    },
    /// One node after another died while running the same task.
    #[error("{0} nodes in turn died while running one of its tasks, so it is not tried again")]
    Lethal(usize),
    /// One attempt after another at the same task met a fault. This is the last.
    #[error("one of its tasks failed on every attempt: {0}")]
    Faulty(String),
    /// It was cut short more often than it can bear, by the store or by departures.
    #[error("it was interrupted: {0}")]
    Interrupted(String),
    /// Something that the job wrote to the bucket cannot be read back.
    #[error("{0}")]
    Damaged(String),
}

/// How a job ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Outcome {
    Succeeded,
    Failed(Failure),
    Cancelled,
}

impl Outcome {
    pub(super) async fn read(bucket: &Bucket, key: &str) -> Result<Option<Outcome>> {
        bucket.get(key).await?.map(|object| checksum::decode(key, &object.bytes)).transpose()
    }

    /// Races for the slot `key`, and returns the outcome that has it.
    pub(super) async fn write(&self, bucket: &Bucket, key: &str) -> Result<Outcome> {
        match bucket.claim(key, checksum::encode(key, self)).await? {
            Claim::Won => Ok(self.clone()),
            Claim::Lost(theirs) => checksum::decode(key, &theirs.bytes),
        }
    }
}

/// What the chains of a job's tasks say of it, once they say enough.
pub(super) type Verdict = std::result::Result<(), Failure>;

impl From<Verdict> for Outcome {
    fn from(verdict: Verdict) -> Outcome {
        verdict.map_or_else(Outcome::Failed, |()| Outcome::Succeeded)
    }
}

/// Nodes tell each other when a task is late by the age of its job, and [`Bucket::store_time`] may be seconds out.
fn agreed_time(bucket: &Bucket) -> DateTime<Utc> {
    DateTime::from_timestamp_millis(bucket.agreed_time_ms()).unwrap_or_default()
}

/// In the bucket this is a line of JSON, followed by the plan. One checksum covers both.
/// Nodes of every build must be able to read the line, since their collectors honour its pins. Only
/// those of its own build read the plan.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Job {
    /// See [`job_name`].
    #[serde(rename = "id")]
    name: String,
    #[serde(default)]
    pub(super) build: Build,
    pub(super) nonce: u64,
    /// A slot of the floors from before the job, and so from before any sweep of it.
    pub(super) born: Slot,
    /// By the store's clock, roughly. It lets all nodes agree which jobs are oldest.
    #[serde(default)]
    pub(super) submitted: DateTime<Utc>,
    pub(super) pins: Vec<String>,
    #[serde(default)]
    pub(super) answer_reads_pins: bool,
    /// Whether it is a query whose id a client knows.
    #[serde(default)]
    pub(super) is_joinable: bool,
    pub(super) kind: Kind,
    pub(super) statement: String,
    /// The name of the token that sent it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) token: Option<String>,
    /// The node that submitted it, which has no duties.
    pub(super) taker: NodeId,
    /// How long nodes could take to notice it, which is how long their tasks are kept for them.
    pub(super) waking_ms: u64,
    pub(super) inputs: Vec<Vec<Input>>,
    #[serde(default)]
    #[serde(rename = "circle")]
    pub(super) participant_set: ParticipantSet,
    pub(super) placement: Placement,
    #[serde(skip)]
    pub(super) plan: Bytes,
}

impl Job {
    pub(super) fn new(
        id: &str,
        spec: Spec,
        nonce: u64,
        member: &Member,
        (worker_set, participant_set): (&[Node], ParticipantSet),
        waking: Duration,
        born: Slot,
    ) -> Job {
        let Spec { kind, statement, plan, stages, pins, answer_reads_pins } = spec;
        let (taker, submitted) = (member.lease().node(), agreed_time(member.bucket()));
        let worker_set =
            worker_set.iter().filter(|node| participant_set.holds(node) || node.id == taker);
        let placement = Placement::new(&stages, &Vec::from_iter(worker_set.cloned()), taker, nonce);
        let inputs = stages.into_iter().map(|stage| stage.inputs).collect();
        let waking_ms = waking.as_millis() as u64;
        let build = member.build();
        let job = Job {
            name: job_name(build, id),
            build,
            nonce,
            born,
            submitted,
            pins,
            answer_reads_pins,
            is_joinable: false,
            kind,
            statement,
            token: None,
            taker,
            waking_ms,
            inputs,
            participant_set,
            placement,
            plan,
        };
        assert!(job.is_well_formed(), "a stage may read only earlier stages");
        job
    }

    pub(super) fn encode(&self) -> Bytes {
        let header = serde_json::to_vec(self).expect("a job is plain data");
        checksum::prepend(&self.key().job(), &[&header, b"\n".as_slice(), &self.plan].concat())
    }

    pub(super) fn decode(key: JobKey, bytes: Bytes) -> Result<Job> {
        checksum::verify(&key.job(), &bytes)?;
        let damaged = |reason: String| Error::damaged(key.job(), reason);
        let newline = bytes.iter().position(|&byte| byte == b'\n');
        let newline = newline.ok_or_else(|| damaged("it has no header".into()))?;
        let header = serde_json::from_slice(&bytes[..newline]);
        let header: Job = header.map_err(|error| damaged(error.to_string()))?;
        if header.key() != key || !header.is_well_formed() {
            return Err(damaged("its header contradicts itself".into()));
        }
        let rest = &bytes[newline + 1..];
        Ok(Job {
            plan: bytes.slice_ref(rest.strip_prefix(&FORMAT_1_PREFIX).unwrap_or(rest)),
            ..header
        })
    }

    fn is_well_formed(&self) -> bool {
        let reads_earlier = |(stage, inputs): (usize, &Vec<Input>)| {
            inputs.iter().all(|input| input.stage() < stage)
        };
        self.placement.stages() == self.stages()
            && self.inputs.iter().enumerate().all(reads_earlier)
    }

    pub(super) fn key(&self) -> JobKey {
        JobKey::of(&self.name)
    }

    /// The id that its client gave it.
    pub(super) fn id(&self) -> &str {
        self.name.strip_prefix(&job_name(self.build, "")).unwrap_or(&self.name)
    }

    pub(super) fn is(&self, other: &Job) -> bool {
        (&self.name, self.nonce) == (&other.name, other.nonce)
    }

    pub(super) fn report_key(&self, node: NodeId) -> String {
        self.key().report(self.nonce, node)
    }

    /// The time since it was submitted, as far as the two nodes agree on the store's clock.
    pub(super) fn age_ms(&self, bucket: &Bucket) -> u64 {
        (agreed_time(bucket) - self.submitted).num_milliseconds().try_into().unwrap_or(0)
    }

    pub(super) fn waking(&self) -> Duration {
        Duration::from_millis(self.waking_ms)
    }

    pub(super) fn stages(&self) -> usize {
        self.inputs.len()
    }

    /// Every task that was planned for `stage`, needed or not.
    pub(super) fn tasks(&self, stage: usize) -> impl Iterator<Item = TaskId> + use<> {
        (0..self.placement.tasks(stage)).map(move |index| TaskId { stage, index })
    }

    pub(super) fn is_read(&self, stage: usize) -> bool {
        self.inputs.iter().flatten().any(|input| input.stage() == stage)
    }

    /// Whether the tasks of `stage` each read a group of an earlier one's.
    pub(super) fn is_relay(&self, stage: usize) -> bool {
        self.inputs[stage].iter().any(|input| matches!(input, Input::Grouped { .. }))
    }

    /// If `stage` is a query's, is read through relays, and has a task or so for each node: their stage, and how they read it.
    pub(super) fn relays_of_wide(&self, stage: usize) -> Option<(usize, Input)> {
        let tasks = self.placement.tasks(stage);
        if self.kind != Kind::Query || tasks > self.placement.nodes() * 2 || self.is_relay(stage) {
            return None;
        }
        let is_grouped = |input: &&Input| input.stage() == stage && **input != Input::Whole(stage);
        let mut stages = self.inputs.iter().enumerate();
        stages.find_map(|(relays, inputs)| Some((relays, *inputs.iter().find(is_grouped)?)))
    }

    /// The relay that reads `task`, if its stage is such a one.
    pub(super) fn relay_of(&self, task: TaskId) -> Option<TaskId> {
        let (stage, Input::Grouped { size, .. }) = self.relays_of_wide(task.stage)? else {
            return None;
        };
        let index = task.index.checked_div(size)?;
        (index < self.placement.tasks(stage)).then_some(TaskId { stage, index })
    }

    /// Whether `stage` is such a one, or its relays. It would cost too much to look after each of their tasks. So the job
    /// is itself the claim of their owners, and nobody stands by until a [round](super::rounds) says so.
    pub(super) fn is_wide(&self, stage: usize) -> bool {
        let is_read_here = |it: &Input| self.relays_of_wide(it.stage()) == Some((stage, *it));
        self.relays_of_wide(stage).is_some() || self.inputs[stage].iter().any(is_read_here)
    }

    pub(super) fn has_wide_stage(&self) -> bool {
        (0..self.stages()).any(|stage| self.is_wide(stage))
    }

    /// The chain of `task`, of which nothing has been read.
    pub(super) fn cursor(&self, bucket: &Bucket, task: TaskId) -> task::Cursor {
        let claimant = self.placement.owner(task).filter(|_| self.is_wide(task.stage));
        task::Cursor::new(bucket, self.task_prefix(task), claimant)
    }

    /// About how many nodes read all of `stage`, those that stand by included.
    pub(super) fn whole_readers(&self, stage: usize) -> usize {
        (self.tasks_after(stage) * NAMED).min(self.placement.nodes())
    }

    /// How many tasks were planned whose nodes read any of `stage`.
    pub(super) fn readers(&self, stage: usize) -> usize {
        let is_grouped = |input: &Input| input.stage() == stage && *input != Input::Whole(stage);
        let in_groups = (0..self.stages()).filter(|&it| self.inputs[it].iter().any(is_grouped));
        self.tasks_after(stage) + in_groups.map(|it| self.placement.tasks(it)).sum::<usize>()
    }

    /// How many tasks were planned that read all of `stage`, or come after such a one. Those too must read it,
    /// to learn how many tasks they wait for.
    fn tasks_after(&self, stage: usize) -> usize {
        let mut after = Vec::new();
        for (later, inputs) in self.inputs.iter().enumerate() {
            if inputs.iter().any(|&it| it == Input::Whole(stage) || after.contains(&it.stage())) {
                after.push(later);
            }
        }
        after.into_iter().map(|stage| self.placement.tasks(stage)).sum()
    }

    pub(super) fn task_prefix(&self, task: TaskId) -> String {
        self.key().task(self.nonce, task)
    }

    /// What a claimant of `task` names in its lease.
    pub(super) fn holding(&self, task: TaskId) -> Holding {
        Holding { kind: task::HOLDING.into(), name: self.task_prefix(task) }
    }

    pub(super) fn output_prefix(&self, task: TaskId, random: u64) -> String {
        self.key().output(self.nonce, task, random)
    }

    /// How the job ended, if it has.
    pub(super) async fn outcome(&self, bucket: &Bucket) -> Result<Option<Outcome>> {
        Outcome::read(bucket, &self.key().end(self.nonce)).await
    }

    /// How its [last step](super::last_step) ended, if it has.
    pub(super) async fn last_outcome(&self, bucket: &Bucket) -> Result<Option<Outcome>> {
        Outcome::read(bucket, &self.key().last_step(self.nonce)).await
    }

    /// Whether a sweep has begun to delete the job.
    pub(super) async fn is_swept(&self, member: &Member) -> Result<bool> {
        let mut next = self.born;
        while let Some(floors) = member.floors().entry(next).await? {
            if floors.stands_in || floors.jobs.contains(&self.nonce) {
                return Ok(true);
            }
            next = floors.next;
        }
        Ok(false)
    }

    /// Sees to it that the bucket has a copy of the job. A sound one is left as it is, since each write
    /// puts the sweep off.
    pub(super) async fn keep_copy(&self, bucket: &Bucket) -> Result<()> {
        let (key, bytes) = (self.key().job_copy(), self.encode());
        if let Claim::Lost(theirs) = bucket.claim(&key, bytes.clone()).await?
            && !Job::decode(self.key(), theirs.bytes).is_ok_and(|theirs| theirs.is(self))
        {
            bucket.put(&key, bytes).await?;
        }
        Ok(())
    }

    /// Whether somebody who joins the job, now that it is off the board, may have to read what it pins.
    /// A failed one may be tried again on the same data, and one that has not ended goes on. Any last step opens the plan's tables.
    pub(super) async fn still_needs_pins(&self, bucket: &Bucket) -> Result<bool> {
        if !self.is_joinable {
            return Ok(false);
        }
        match self.outcome(bucket).await {
            Ok(Some(Outcome::Cancelled)) => Ok(false),
            Ok(Some(Outcome::Succeeded)) if self.answer_reads_pins => Ok(true),
            Ok(Some(Outcome::Succeeded)) => {
                Ok(!bucket.has(&self.key().last_step(self.nonce)).await?)
            }
            Err(error) if !error.is_damage() => Err(error),
            Ok(Some(Outcome::Failed(_)) | None) | Err(_) => Ok(true),
        }
    }

    /// Ends the job this way, unless it has ended already.
    pub(super) async fn end(&self, bucket: &Bucket, outcome: &Outcome) -> Result<()> {
        outcome.write(bucket, &self.key().end(self.nonce)).await.map(drop)
    }
}
