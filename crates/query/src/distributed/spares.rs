//! The marked plans of a job that this node has made, and that no task is using just now.
//!
//! Planning takes time in proportion to the whole query, and a large query also has many tasks. If each
//! made its own plan the work would grow as the square: 177 CPU seconds, and no end, for one query
//! over a few thousand rows. So a task borrows a plan, and runs a copy whose operators have no state.
//! Two cannot have the same one at once, since copies share the results of scalar subqueries.

use std::sync::Arc;

use apiary_dialect::limits::take_batches_that_fit;
use apiary_exec::tree::Walk;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use parking_lot::Mutex;

use super::{Plan, StagedPlan};

#[derive(Debug, Default)]
pub(super) struct Spares(Mutex<Vec<Plan>>);

/// A plan that one task has to itself.
pub(super) struct Loan<'a> {
    spares: &'a Spares,
    /// `None` if it can run only once.
    original: Option<Plan>,
}

impl Loan<'_> {
    /// Lets another task have the plan. One that fails or is dropped keeps it, since parts of its work
    /// may still be running.
    pub(super) fn give_back(self) {
        self.spares.0.lock().extend(self.original);
    }
}

impl StagedPlan {
    /// Sees to it that there is a spare.
    pub(super) async fn prepare(&self, node: &TaskContext) -> Result<()> {
        self.borrow(node).await.map(|(.., loan)| loan.give_back())
    }

    /// The marked plan, ready to run once, and the context to run it in.
    pub(super) async fn borrow(
        &self,
        node: &TaskContext,
    ) -> Result<(Plan, Arc<TaskContext>, Loan<'_>)> {
        let (spares, spare) = (&self.spares, self.spares.0.lock().pop());
        let plan = match spare {
            Some(plan) => plan,
            None => self.marked(node).await?.0,
        };
        let mut session = self.query_spec.session(node)?;
        take_batches_that_fit(session.config_mut().options_mut())?;
        let context = session.task_ctx();
        // Its copies would share the table of the rows that it has found.
        if plan.exists(|operator| Ok(operator.is::<RecursiveQueryExec>()))? {
            return Ok((plan, context, Loan { spares, original: None }));
        }
        let copy = reset_plan_states(Arc::clone(&plan))?;
        Ok((copy, context, Loan { spares, original: Some(plan) }))
    }
}
