//! Running the swarm's tasks within this node's memory, and saying who is to blame when one fails.

use std::sync::Arc;

use apiary_swarm::jobs::{Assignment, Fault, Plan, Results, Runner, TaskId};
use async_trait::async_trait;
use bytes::Bytes;
use datafusion::error::DataFusionError;

use super::Order;
use crate::error::cause;
use crate::stages::{PlannedDifferently, StagedPlan, Task};
use crate::{Class, Engine, Error, ErrorKind};

pub(super) struct TaskRunner(pub(super) Engine);

impl Runner for TaskRunner {
    fn open(&self, plan: Bytes) -> Result<Arc<dyn Plan>, String> {
        let order = Order::decode(&plan).map_err(|error| error.to_string())?;
        Ok(Arc::new(OpenPlan { engine: self.0.clone(), staged: Arc::new(order.staged) }))
    }
}

struct OpenPlan {
    engine: Engine,
    staged: Arc<StagedPlan>,
}

impl OpenPlan {
    /// The inner error is this node's own trouble.
    async fn run_as(
        &self,
        class: Class,
        assignment: &Assignment,
    ) -> Result<Result<Bytes, String>, Error> {
        let permit = self.engine.admit(class).await?;
        let Assignment { task, inputs, output_prefix } = assignment.clone();
        // What an earlier try in another class was still uploading must not land on this one's.
        let output_prefix = format!("{output_prefix}/{class:?}").to_lowercase();
        let task = Task { stage: task.stage, index: task.index, output_prefix };
        let (staged, bucket) = (self.staged.clone(), self.engine.bucket().giving_way());
        let context = self.engine.session(&permit).task_ctx();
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

#[async_trait]
impl Plan for OpenPlan {
    async fn run(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        let mut outcome = self.run_as(Class::Heavy, &assignment).await;
        if outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::TooLarge) {
            outcome = self.run_as(Class::Alone, &assignment).await;
        }
        let blame = |error: Error| match error.kind() {
            ErrorKind::Unavailable | ErrorKind::Overloaded => Fault::Transient(error.to_string()),
            kind => Fault::Job {
                code: serde_json::to_string(&kind).expect("a kind is plain data"),
                message: error.to_string(),
            },
        };
        outcome.map_err(blame)?.map_err(Fault::Node)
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
