//! A guard against a bug in DataFusion 55 that loses rows of `WITH RECURSIVE ... UNION`.
//!
//! ```sql
//! WITH RECURSIVE r AS (
//!   SELECT * FROM (VALUES (0, 1, NULL), (0, NULL, 1), (0, 2, 2), (0, 2, 2)) AS t(n, a, b)
//!   UNION SELECT (n + 1) % 3, a, b FROM r
//! ) SELECT count(*) FROM r
//! ----
//! 9
//! ```
//!
//! It numbers the distinct rows, and keeps a row only if its number is the highest so far. But rows
//! whose hashes collide, as `(0, 1, NULL)` and `(0, NULL, 1)` do, are numbered after the rest of
//! their batch, and the rows between are dropped. So we remove the duplicates ourselves.

use std::fmt;
use std::sync::Arc;

use apiary_exec::tree::Walk;
use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::TryStreamExt;
use futures::future::ready;
use parking_lot::Mutex;

use super::by_length;

type Plan = Arc<dyn ExecutionPlan>;

/// Must run after the rules that place repartitions.
#[derive(Debug)]
pub struct KeepFirstSightings;

impl PhysicalOptimizerRule for KeepFirstSightings {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let replace = |operator: Plan| match operator.downcast_ref::<RecursiveQueryExec>() {
            Some(recursion) if recursion.is_distinct() => {
                let seen = Arc::default();
                let term = |input: &Plan, is_start| -> Plan {
                    let (input, seen) = (Arc::clone(input), Arc::clone(&seen));
                    Arc::new(UnseenExec { input, is_start, seen })
                };
                let start = term(recursion.static_term(), true);
                let step = term(recursion.recursive_term(), false);
                let (name, schema) = (recursion.name().to_owned(), operator.schema());
                let recursion = RecursiveQueryExec::try_new(name, schema, start, step, false)?;
                Ok(Transformed::yes(Arc::new(recursion) as Plan))
            }
            _ => Ok(Transformed::no(operator)),
        };
        plan.transform_up(replace).data()
    }

    fn name(&self) -> &str {
        "keep_first_sightings"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

struct Seen {
    rows: Box<dyn GroupValues>,
    memory: MemoryReservation,
}

impl Seen {
    fn keep_unseen(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let (before, mut numbers) = (self.rows.len(), Vec::new());
        let keys = batch.columns().iter().cloned().map(by_length).collect::<Result<Vec<_>>>()?;
        self.rows.intern(&keys, &mut numbers)?;
        self.memory.try_resize(self.rows.size())?;
        let mut unseen = vec![true; self.rows.len() - before];
        let is_first =
            |number: usize| number >= before && std::mem::take(&mut unseen[number - before]);
        let keep = BooleanArray::from(numbers.into_iter().map(is_first).collect::<Vec<_>>());
        Ok(filter_record_batch(batch, &keep)?)
    }
}

/// Passes on the rows of one term of a recursion that neither term has yielded before.
#[derive(Clone)]
struct UnseenExec {
    input: Plan,
    /// The static term, with which each run of the recursion begins afresh.
    is_start: bool,
    seen: Arc<Mutex<Option<Seen>>>,
}

impl fmt::Debug for UnseenExec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl DisplayAs for UnseenExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for UnseenExec {
    fn name(&self) -> &str {
        "UnseenExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self { input: children.swap_remove(0), ..Self::clone(&self) }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        if self.is_start {
            let rows = new_group_values(self.schema(), &GroupOrdering::None)?;
            let memory = MemoryConsumer::new("RecursiveUnion").register(context.memory_pool());
            *self.seen.lock() = Some(Seen { rows, memory });
        }
        let seen = Arc::clone(&self.seen);
        let batches = self.input.execute(partition, context)?.and_then(move |batch| {
            ready(match &mut *seen.lock() {
                Some(seen) => seen.keep_unseen(&batch),
                None => Err(internal_datafusion_err!("a recursion stepped before it started")),
            })
        });
        // An empty batch would pass for progress, and the recursion would never end.
        let batches = batches.try_filter(|batch| ready(batch.num_rows() > 0));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
