//! Running the swarm's tasks within this node's memory, and saying who is to blame when one fails.

use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_swarm::jobs::{self, Assignment, Fault, Plan, Results, TaskId};
use async_trait::async_trait;
use bytes::Bytes;
use datafusion::error::DataFusionError;

use super::Order;
use super::quarantine::{self, Quarantine};
use crate::error::cause;
use crate::runner::Runner;
use crate::scan::Reader;
use crate::stages::{Joins, PlannedDifferently, StagedPlan, Task};
use crate::{Class, Error, ErrorKind, User};

/// All that a process needs to compute a task. It has no tables and no lease.
#[derive(Clone)]
pub(crate) struct Means {
    pub(crate) bucket: Bucket,
    pub(crate) reader: Arc<Reader>,
    pub(crate) runner: Arc<Runner>,
}

impl Means {
    /// A task that runs out of memory is run again alone, and then with joins that can spill.
    pub(super) async fn run(
        &self,
        staged: &Arc<StagedPlan>,
        assignment: &Assignment,
    ) -> Result<Bytes, Fault> {
        let is_too_large = |error: &Error| error.kind() == ErrorKind::TooLarge;
        let mut outcome = self.run_as(Class::Heavy, Joins::Hashed, staged, assignment).await;
        if outcome.as_ref().is_err_and(is_too_large) {
            outcome = self.run_as(Class::Alone, Joins::Hashed, staged, assignment).await;
        }
        if outcome.as_ref().is_err_and(is_too_large)
            && staged.stages()[assignment.task.stage].has_joins
        {
            outcome = self.run_as(Class::Alone, Joins::Merged, staged, assignment).await;
        }
        outcome.map_err(blame)?.map_err(Fault::Node)
    }

    /// The inner error is this node's own trouble.
    async fn run_as(
        &self,
        class: Class,
        joins: Joins,
        staged: &Arc<StagedPlan>,
        assignment: &Assignment,
    ) -> Result<Result<Bytes, String>, Error> {
        let permit = self.runner.admit(class, &User::default()).await?;
        let Assignment { task, inputs, output_prefix } = assignment.clone();
        // What an earlier try was still uploading must not land on this one's.
        let output_prefix = format!("{output_prefix}/{class:?}-{joins:?}").to_lowercase();
        let task = Task { stage: task.stage, index: task.index, output_prefix, joins };
        let (staged, bucket) = (staged.clone(), self.bucket.giving_way());
        let context = self.runner.session(&permit, &self.reader).task_ctx();
        let run = permit.run(async move {
            match staged.run_task(task, &inputs, &bucket, context).await {
                Err(error) if is_this_nodes_fault(&error) => Ok(Err(error.message().into_owned())),
                outcome => Ok(Ok(outcome?)),
            }
        });
        run.await
    }
}

/// The only local files are those of spilling, so an I/O error is a full or failing disk.
fn is_this_nodes_fault(error: &DataFusionError) -> bool {
    cause::<PlannedDifferently>(error).is_some()
        || matches!(error.find_root(), DataFusionError::IoError(_))
}

fn blame(error: Error) -> Fault {
    match error.kind() {
        ErrorKind::Unavailable | ErrorKind::Overloaded => Fault::Transient(error.to_string()),
        kind => Fault::Job {
            code: serde_json::to_string(&kind).expect("a kind is plain data"),
            message: error.to_string(),
        },
    }
}

#[derive(Clone)]
pub(crate) struct TaskRunner {
    pub(crate) means: Means,
    pub(crate) quarantine: Arc<dyn Quarantine>,
}

impl jobs::Runner for TaskRunner {
    fn open(&self, plan: Bytes) -> Result<Arc<dyn Plan>, String> {
        let order = Order::decode(&plan).map_err(|error| error.to_string())?;
        Ok(Arc::new(OpenPlan { node: self.clone(), staged: Arc::new(order.staged) }))
    }
}

struct OpenPlan {
    node: TaskRunner,
    staged: Arc<StagedPlan>,
}

#[async_trait]
impl Plan for OpenPlan {
    async fn run(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        self.node.means.run(&self.staged, &assignment).await
    }

    async fn run_in_quarantine(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        let TaskRunner { means, quarantine } = &self.node;
        // The other process uses the memory that heavy work would have had in this one.
        let _room = means.runner.admit(Class::Alone, &User::default()).await.map_err(blame)?;
        quarantine::send(&**quarantine, &self.staged, &assignment).await
    }

    fn cached_bytes(&self, task: TaskId) -> u64 {
        self.staged.cached_bytes(task.stage, task.index)
    }

    fn was_cold(&self, result: &Bytes) -> bool {
        self.staged.was_cold(result)
    }

    fn tasks_needed(&self, stage: usize, inputs: &Results) -> Option<usize> {
        Some(self.staged.tasks_needed(stage, inputs))
    }

    fn expects_tasks(&self, stage: usize, samples: &Results) -> bool {
        self.staged.expects_tasks(stage, samples)
    }

    fn is_answered_by(&self, complete: &Results) -> bool {
        self.staged.can_answer(complete)
    }
}
