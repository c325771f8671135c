//! Running the swarm's tasks within this node's memory, and saying who is to blame when one fails.

use std::sync::Arc;
use std::time::Duration;

use apiary_swarm::jobs::{self, Assignment, Fault, Plan, Results, TaskId};
use async_trait::async_trait;
use bytes::Bytes;
use datafusion::error::DataFusionError;

use super::Order;
use super::quarantine::{self, Quarantine};
use crate::distributed::{Joins, PlannedDifferently, StagedPlan, Task};
use crate::error::{Error, ErrorKind, cause, root_of};
use crate::resources::Resources;
use crate::runtime::{Account, Class, Permit};

/// A task that is too large for one node may not be for another. It is tried on two, which is enough if
/// the second has as much memory as the node that took the query, and otherwise on more.
const NODES_TO_AGREE: usize = 2;
const SMALL_NODES_TO_AGREE: usize = 8;

impl Resources {
    /// A task that runs out of memory is run again with more, and at last with smaller batches and
    /// with joins that can spill.
    pub(super) async fn run_task(
        &self,
        staged: &Arc<StagedPlan>,
        assignment: &Assignment,
        account: &Account,
    ) -> Result<Bytes, Fault> {
        let has_joins = staged.stages()[assignment.task.stage].has_joins;
        let (mut class, mut joins, mut tries) = (Class::Light, Joins::Hashed, 0);
        loop {
            tries += 1;
            let permit = self.runner.admit(class, account).await.map_err(blame)?;
            let fitting = account.fitting();
            let error = match self.run_within(&permit, joins, tries, staged, assignment).await {
                Ok(outcome) => return outcome.map_err(Fault::Node),
                Err(error) => error,
            };
            if error.may_fit_alone {
                class = permit.next_class();
            } else if account.may_fit_now(&error, fitting) {
                class = Class::Alone;
            } else if error.kind() == ErrorKind::TooLarge && has_joins && joins == Joins::Hashed {
                joins = Joins::Merged;
            } else {
                return Err(blame(error));
            }
        }
    }

    /// The inner error is this node's own trouble.
    async fn run_within(
        &self,
        permit: &Permit,
        joins: Joins,
        tries: usize,
        staged: &Arc<StagedPlan>,
        assignment: &Assignment,
    ) -> Result<Result<Bytes, String>, Error> {
        let Assignment { task, inputs, output_prefix } = assignment.clone();
        // What an earlier try was still uploading must not land on this one's.
        let output_prefix = format!("{output_prefix}/try-{tries}");
        let task = Task { stage: task.stage, index: task.index, output_prefix, joins };
        let (staged, bucket) = (staged.clone(), self.bucket.giving_way());
        let context = self.session(permit).task_ctx();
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
        || matches!(root_of(error), DataFusionError::IoError(_))
}

fn blame(error: Error) -> Fault {
    match error.kind() {
        ErrorKind::Unavailable | ErrorKind::Overloaded => Fault::Transient(error.to_string()),
        _ => Fault::Job { code: error.code(), message: error.to_string() },
    }
}

#[derive(Clone)]
pub(crate) struct TaskRunner {
    pub(crate) resources: Resources,
    pub(crate) quarantine: Arc<dyn Quarantine>,
}

impl jobs::Runner for TaskRunner {
    fn open(&self, plan: Bytes) -> Result<Arc<dyn Plan>, String> {
        let order = Order::decode(&plan).map_err(|error| error.to_string())?;
        Ok(Arc::new(OpenPlan {
            node: self.clone(),
            staged: Arc::new(order.staged),
            is_small: self.resources.runner.memory.node_bytes() < order.takers_memory_bytes,
            account: Account::default(),
        }))
    }
}

struct OpenPlan {
    node: TaskRunner,
    staged: Arc<StagedPlan>,
    /// Whether this node has less memory than the one that took the query.
    is_small: bool,
    /// One for all the job's tasks, so that each does not come in as a new and small query.
    account: Account,
}

impl OpenPlan {
    /// `fault`, unless it holds against the query what may be only this node's want of memory.
    fn for_this_node(&self, fault: Fault) -> Fault {
        match fault {
            Fault::Job { code, message }
                if Error::from_code(&code, &message).kind() == ErrorKind::TooLarge =>
            {
                let nodes = if self.is_small { SMALL_NODES_TO_AGREE } else { NODES_TO_AGREE };
                Fault::TooLarge { code, message, nodes }
            }
            fault => fault,
        }
    }
}

#[async_trait]
impl Plan for OpenPlan {
    async fn run(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        let outcome = self.node.resources.run_task(&self.staged, &assignment, &self.account).await;
        outcome.map_err(|fault| self.for_this_node(fault))
    }

    async fn run_in_quarantine(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        let TaskRunner { resources, quarantine } = &self.node;
        // The other process uses the memory that heavy work would have had in this one.
        let _room = resources.runner.admit(Class::Alone, &self.account).await.map_err(blame)?;
        let outcome = quarantine::send(&**quarantine, &self.staged, &assignment).await;
        outcome.map_err(|fault| self.for_this_node(fault))
    }

    fn cached_bytes(&self, task: TaskId) -> u64 {
        self.staged.cached_bytes(task.stage, task.index)
    }

    fn was_cold(&self, result: &Bytes) -> bool {
        self.staged.was_cold(result)
    }

    fn time_for_others(&self) -> Duration {
        self.node.resources.runner.compute.time_for_others(&self.account)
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
