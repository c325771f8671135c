//! A sort by a computed key that may be larger than its row, such as `ORDER BY md5(id::TEXT)`.
//!
//! DataFusion decides when to spill by the size of the rows alone. It then works out the keys of all
//! of them at once in order to merge them, and fails if those do not fit. So such keys are made columns
//! for as long as the sort lasts.
//!
//! A sort with a large `LIMIT` could not spill at all. It is run as a whole sort of the rows that pass a [sieve](super::sieve).

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{LexOrdering, PhysicalExpr};
use datafusion::physical_plan::limit::LimitStream;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, InputDistributionRequirements, PlanProperties,
    replace_children_if_necessary as with_children,
};
use futures::StreamExt;

use super::{Guard, Plan};

/// A sort may keep so many of its first rows in a heap.
pub const MOST_HEAPED_ROWS: usize = 10_000;

/// Whether `sort` is run in a way that can spill.
pub(super) fn spills(sort: &SortExec) -> bool {
    sort.fetch().is_none_or(|rows| rows > MOST_HEAPED_ROWS)
}

/// `operator`, which if it is such a sort counts its keys, and can spill.
pub fn counting_keys(operator: Plan) -> Result<Plan> {
    let Some(sort) = operator.downcast_ref::<SortExec>().filter(|it| spills(it)) else {
        return Ok(operator);
    };
    let (schema, mut order) = (sort.input().schema(), sort.expr().to_vec());
    let column = |name: &str, at| Arc::new(Column::new(name, at)) as Arc<dyn PhysicalExpr>;
    let names = schema.fields().iter().map(|field| field.name()).enumerate();
    let mut columns = Vec::from_iter(names.map(|(at, name)| (column(name, at), name.clone())));
    for key in order.iter_mut().filter(|key| !key.expr.is::<Column>()) {
        if sort.fetch().is_some() || key.expr.data_type(&schema)?.primitive_width().is_none() {
            let name = format!("sort_key${}", columns.len());
            let computed = std::mem::replace(&mut key.expr, column(&name, columns.len()));
            columns.push((computed, name));
        }
    }
    let is_wider = columns.len() > schema.fields().len();
    let Some(order) = LexOrdering::new(order).filter(|_| is_wider || sort.fetch().is_some()) else {
        return Ok(operator);
    };
    let mut input = Arc::clone(sort.input());
    if is_wider {
        let wider = ProjectionExec::try_new(columns, Guard::Slice.on(input))?;
        input = Guard::Weigh { after_bytes: 0 }.on(Arc::new(wider));
    }
    if let Some(rows) = sort.fetch() {
        input = Guard::Sieve { order: order.clone(), rows }.on(input);
    }
    let keyed =
        SortExec::new(order, input).with_preserve_partitioning(sort.preserve_partitioning());
    Ok(Arc::new(KeyedSortExec { sort: operator, keyed }))
}

/// Yields the rows of `sort`, and is that sort to every rule that looks at it.
#[derive(Debug)]
struct KeyedSortExec {
    sort: Plan,
    /// The same, with the keys as its last columns, and no limit.
    keyed: SortExec,
}

impl DisplayAs for KeyedSortExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        self.sort.fmt_as(format, f)
    }
}

impl ExecutionPlan for KeyedSortExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let columns = Vec::from_iter(0..self.schema().fields().len());
        let rows =
            self.keyed.execute(partition, context)?.map(move |it| Ok(it?.project(&columns)?));
        let rows = Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows));
        let unseen = BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), partition);
        Ok(Box::pin(LimitStream::new(rows, 0, self.fetch(), unseen)))
    }

    fn fetch(&self) -> Option<usize> {
        self.sort.fetch()
    }

    fn name(&self) -> &str {
        self.sort.name()
    }

    fn downcast_delegate(&self) -> Option<&dyn ExecutionPlan> {
        Some(&*self.sort)
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.sort.properties()
    }

    fn input_distribution_requirements(&self) -> InputDistributionRequirements {
        self.sort.input_distribution_requirements()
    }

    fn children(&self) -> Vec<&Plan> {
        self.sort.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        counting_keys(with_children(Arc::clone(&self.sort), children)?)
    }

    fn metrics(&self) -> Option<MetricsSet> {
        self.keyed.metrics()
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.sort.apply_expressions(visit)
    }
}

#[cfg(test)]
mod tests {
    use apiary_exec::tree::Walk;
    use arrow::array::AsArray;
    use arrow::datatypes::Int64Type;
    use datafusion::execution::memory_pool::FairSpillPool;
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use datafusion::physical_plan::collect;
    use datafusion::prelude::SessionContext;

    use super::*;
    use crate::session;

    #[tokio::test]
    async fn a_sort_spills_if_its_rows_fit_but_its_keys_do_not() {
        let pool = Arc::new(FairSpillPool::new(32 << 20));
        let runtime = RuntimeEnvBuilder::new().with_memory_pool(pool).build_arc().unwrap();
        let mut config = session::config(1).with_batch_size(512);
        config.options_mut().execution.sort_spill_reservation_bytes = 16 << 20;
        let session = SessionContext::new_with_state(session::state(config, runtime));
        // The rows take 1 MB, and their keys 60.
        let sql = "SELECT value FROM range(120000) ORDER BY repeat(md5(value::VARCHAR), 16)";
        let plan = session.sql(sql).await.unwrap().create_physical_plan().await.unwrap();
        let rows = collect(Arc::clone(&plan), session.task_ctx()).await.unwrap();
        assert_eq!(rows.iter().map(|it| it.num_rows()).sum::<usize>(), 120_000);
        assert!(
            plan.exists(|it| Ok(it.metrics().and_then(|it| it.spill_count()) > Some(0))).unwrap()
        );
    }

    #[tokio::test]
    async fn a_sort_with_a_limit_spills_only_if_the_rows_that_it_wants_do_not_fit() {
        let pool = Arc::new(FairSpillPool::new(16 << 20));
        let runtime = RuntimeEnvBuilder::new().with_memory_pool(pool).build_arc().unwrap();
        let session = SessionContext::new_with_state(session::state(session::config(1), runtime));
        // The best rows come last.
        for (limit, spills) in [(20_000, false), (1_500_000, true)] {
            let sql = format!("SELECT -value AS n FROM range(2000000) ORDER BY n LIMIT {limit}");
            let plan = session.sql(&sql).await.unwrap().create_physical_plan().await.unwrap();
            let rows = collect(Arc::clone(&plan), session.task_ctx()).await.unwrap();
            let numbers = rows.iter().flat_map(|it| it.column(0).as_primitive::<Int64Type>());
            assert!(numbers.flatten().eq((-1_999_999..).take(limit)));
            let has_spilt = |it: &Plan| Ok(it.metrics().and_then(|it| it.spill_count()) > Some(0));
            assert_eq!(plan.exists(has_spilt).unwrap(), spills);
        }
    }
}
