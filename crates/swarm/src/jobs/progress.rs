//! How far a job has come, read afresh from the bucket for whoever asks.

use apiary_bucket::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::job::Outcome;
use super::local::Note;
use super::task::{Ending, Interest};
use super::view::View;
use super::{Attempt, AttemptState, TaskId, Usage};
use crate::NodeId;

const READS_AT_ONCE: usize = 64;

/// A job, with every attempt at each of its tasks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The job's id.
    pub id: String,
    /// What was asked.
    pub statement: String,
    /// The name of the token that asked it.
    #[serde(skip)]
    pub token: Option<String>,
    /// The node that it was sent to.
    pub node: NodeId,
    /// Whether that node kept it to itself.
    pub local: bool,
    /// Whether it has ended, and how.
    pub state: JobState,
    /// Why it failed, if it did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<String>,
    /// In the order of the plan.
    pub stages: Vec<StageProgress>,
}

/// Whether a job has ended, and how.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    /// It has not.
    Running,
    /// Its results are there for whoever joins it.
    Succeeded,
    /// It has no results, and will have none.
    Failed,
    /// Somebody stopped it.
    Cancelled,
}

/// One stage of a job.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageProgress {
    /// The stages that it waits for.
    pub inputs: Vec<usize>,
    /// Its tasks, in order.
    pub tasks: Vec<TaskProgress>,
}

/// One task of a job.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskProgress {
    /// How it stands.
    pub state: TaskStatus,
    /// How long the winning attempt ran.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub took_ms: Option<u64>,
    /// When it ended, counted from the job's submission.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended_ms: Option<u64>,
    /// Where its time went.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub usage: Option<Usage>,
    /// In the order in which they were claimed.
    pub attempts: Vec<Attempt>,
}

/// How a task stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TaskStatus {
    /// For its inputs, or for a node.
    Waiting,
    /// On one node or more.
    Running,
    /// It has its output.
    Done,
    /// It failed the job.
    Failed,
    /// The job did without it.
    Skipped,
}

impl JobState {
    pub(super) fn of(outcome: Option<Outcome>) -> (JobState, Option<String>) {
        match outcome {
            None => (JobState::Running, None),
            Some(Outcome::Succeeded) => (JobState::Succeeded, None),
            Some(Outcome::Failed(failure)) => (JobState::Failed, Some(failure.to_string())),
            Some(Outcome::Cancelled) => (JobState::Cancelled, None),
        }
    }
}

impl Progress {
    /// Work that one node does by itself is shown as a single task.
    pub(super) fn of_local(note: Note, outcome: Option<Outcome>) -> Progress {
        let (Note { id, statement, token, node, .. }, (state, failure)) =
            (note, JobState::of(outcome));
        let (task, attempt) = match state {
            JobState::Running => (TaskStatus::Running, AttemptState::Running),
            JobState::Succeeded => (TaskStatus::Done, AttemptState::Won),
            JobState::Failed => (TaskStatus::Failed, AttemptState::Failed),
            JobState::Cancelled => (TaskStatus::Skipped, AttemptState::Superseded),
        };
        let attempts = vec![Attempt {
            node,
            known_as: None,
            state: attempt,
            reason: None,
            heard_ms: 0,
            began_ms: 0,
        }];
        let tasks = vec![TaskProgress {
            state: task,
            took_ms: None,
            ended_ms: None,
            usage: None,
            attempts,
        }];
        let stages = vec![StageProgress { inputs: Vec::new(), tasks }];
        Progress { id, statement, token, node, local: true, state, failure, stages }
    }

    pub(super) async fn read(view: &View) -> Result<Progress> {
        let job = &view.job;
        let outcome = job.outcome(&view.bucket).await?;
        stream::iter((0..job.stages()).flat_map(|stage| job.tasks(stage)).collect::<Vec<_>>())
            .map(Ok)
            .try_for_each_concurrent(READS_AT_ONCE, |task| async move {
                view.look(task, Interest::Attempts).await.map(drop)
            })
            .await?;

        // A client gets its answer without waiting for the ending to be written.
        let (state, failure) = JobState::of(outcome.or(view.verdict().map(Outcome::from)));
        let stage = |stage: usize| StageProgress {
            inputs: job.inputs[stage].iter().map(|input| input.stage()).collect(),
            tasks: job.tasks(stage).map(|task| TaskProgress::of(view, task, state)).collect(),
        };
        Ok(Progress {
            id: job.id().to_owned(),
            statement: job.statement.clone(),
            token: job.token.clone(),
            node: job.taker,
            local: false,
            state,
            failure,
            stages: (0..job.stages()).map(stage).collect(),
        })
    }
}

impl TaskProgress {
    fn of(view: &View, task: TaskId, job: JobState) -> TaskProgress {
        let mut known = view.state(task);
        // A claim that the job has made is an attempt only once the task can run.
        if !view.has_begun(task) {
            known.attempts.clear();
        }
        let is_surplus = view.width(task.stage).is_some_and(|width| task.index >= width);
        let state = match &known.ending {
            Some(Ending::Output(_)) => TaskStatus::Done,
            Some(Ending::Failed(_)) => TaskStatus::Failed,
            None if is_surplus || job != JobState::Running => TaskStatus::Skipped,
            None if known.holders().count() > 0 => TaskStatus::Running,
            None => TaskStatus::Waiting,
        };
        let took_ms = known.output().map(|output| output.took_ms);
        let (ended_ms, usage) = known.output().map(|it| (it.ended_ms, it.usage)).unzip();
        let mut attempts = known.attempts;
        for attempt in &mut attempts {
            if attempt.state == AttemptState::Running && state != TaskStatus::Running {
                attempt.state = AttemptState::Superseded;
            }
        }
        TaskProgress { state, took_ms, ended_ms, usage, attempts }
    }
}
