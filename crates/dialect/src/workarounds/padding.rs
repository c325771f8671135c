//! A guard against a bug in DataFusion 55 that gives wrong answers.
//!
//! ```sql
//! SET datafusion.execution.target_partitions = 1;
//! SELECT l.b, r.a FROM (VALUES (1), (2), (3)) AS l(b)
//! LEFT JOIN (SELECT * FROM (VALUES (1, 1), (0, 2), (1, 3)) AS t(a, b) WHERE a = 1) AS r ON l.b = r.b
//! ORDER BY r.a NULLS FIRST, l.b
//! ----
//! 2 NULL
//! 1 1
//! 3 1
//! ```
//!
//! After `WHERE field = 3` DataFusion knows `field` to be constant, and leaves it out of later sorts
//! and window partitions. It goes on believing that past an outer join or a `ROLLUP`, although these
//! pad the column with NULLs, and then puts rows in the wrong order or the wrong window. So we hide
//! such knowledge from them.

use std::fmt;
use std::sync::Arc;

use apiary_exec::tree::Walk;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{JoinType, Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec};
use datafusion::physical_plan::statistics::{ChildStats, StatisticsArgs};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, PlanProperties,
    replace_children_if_necessary,
};

type Plan = Arc<dyn ExecutionPlan>;

/// Must run just before the rule that places sorts. Swapping the sides of a join can reveal a constant.
#[derive(Debug)]
pub struct ForgetBeforePadding;

impl PhysicalOptimizerRule for ForgetBeforePadding {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let guard = |operator: Plan| {
            let inputs = operator.children().into_iter().enumerate().map(|(side, input)| {
                match would_be_misled(&operator, side, input.equivalence_properties()) {
                    true => ForgetExec::above(Arc::clone(input)),
                    false => Arc::clone(input),
                }
            });
            let inputs = inputs.collect();
            replace_children_if_necessary(operator, inputs).map(Transformed::yes)
        };
        plan.transform_up(guard).data()
    }

    fn name(&self) -> &str {
        "forget_before_padding"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Whether `operator` makes untrue what is `known` of its input number `side`.
fn would_be_misled(operator: &Plan, side: usize, known: &EquivalenceProperties) -> bool {
    if let Some(aggregate) = operator.downcast_ref::<AggregateExec>() {
        // Each grouping set pads other columns, so even two that were equal no longer are.
        return aggregate.group_expr().has_grouping_set() && !known.eq_group().is_empty();
    }
    let join = (operator.downcast_ref::<HashJoinExec>().map(|it| *it.join_type()))
        .or(operator.downcast_ref::<NestedLoopJoinExec>().map(|it| *it.join_type()))
        .or(operator.downcast_ref::<SortMergeJoinExec>().map(|it| it.join_type()));
    let is_padded = matches!(
        (join, side),
        (Some(JoinType::Full), _) | (Some(JoinType::Left), 1) | (Some(JoinType::Right), 0)
    );
    is_padded && !known.constants().is_empty()
}

/// Passes its input on, and says nothing about the values in it.
#[derive(Debug)]
pub struct ForgetExec {
    input: Plan,
    keeps_equalities: bool,
    properties: Arc<PlanProperties>,
}

impl ForgetExec {
    pub fn above(input: Plan) -> Plan {
        let nothing = EquivalenceProperties::new(input.schema());
        Self::knowing(nothing, input, false)
    }

    /// The same, but it still says which columns are equal. In a finished plan that can be what shows
    /// rows to be partitioned by the right keys.
    pub fn all_but_equalities(input: Plan) -> Result<Plan> {
        let mut known = EquivalenceProperties::new(input.schema());
        for class in input.equivalence_properties().eq_group().iter() {
            let mut equals = class.iter().filter(|it| !collect_columns(it).is_empty());
            let Some(first) = equals.next() else { continue };
            for other in equals {
                known.add_equal_conditions(Arc::clone(first), Arc::clone(other))?;
            }
        }
        Ok(Self::knowing(known, input, true))
    }

    fn knowing(known: EquivalenceProperties, input: Plan, keeps_equalities: bool) -> Plan {
        let properties = Arc::new(input.properties().as_ref().clone().with_eq_properties(known));
        Arc::new(Self { input, keeps_equalities, properties })
    }
}

impl DisplayAs for ForgetExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for ForgetExec {
    fn name(&self) -> &str {
        "ForgetExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        let input = children.swap_remove(0);
        if self.keeps_equalities { Self::all_but_equalities(input) } else { Ok(Self::above(input)) }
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
        self.input.execute(partition, context)
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        vec![ChildStats::At(partition)]
    }

    fn statistics_from_inputs(
        &self,
        inputs: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        Ok(Arc::clone(&inputs[0]))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
    use arrow::datatypes::Int64Type;
    use datafusion::datasource::MemTable;
    use datafusion::prelude::SessionContext;

    use crate::session;

    /// Checks the first column of the answer, and that DataFusion alone still gets it wrong.
    async fn check(sql: &str, expected: impl IntoIterator<Item = i64>) {
        let partition = |numbers: Range<i64>| {
            let a: ArrayRef =
                Arc::new(Int64Array::from_iter_values(numbers.clone().map(|n| n % 2)));
            let b: ArrayRef = Arc::new(Int64Array::from_iter_values(numbers));
            vec![RecordBatch::try_from_iter([("a", a), ("b", b)]).unwrap()]
        };
        let partitions = vec![partition(0..20), partition(20..40)];
        let table = Arc::new(MemTable::try_new(partitions[0][0].schema(), partitions).unwrap());
        let ask = async |session: SessionContext| -> Vec<i64> {
            session.register_table("t", Arc::clone(&table) as _).unwrap();
            let batches = session.sql(sql).await.unwrap().collect().await.unwrap();
            let columns = batches.iter().map(|it| it.column(0).as_primitive::<Int64Type>());
            columns.flatten().flatten().collect()
        };
        let ours = session::state(session::config(2), Default::default());
        let expected: Vec<_> = expected.into_iter().collect();
        assert_eq!(ask(SessionContext::new_with_state(ours)).await, expected);
        let plain = ask(SessionContext::new_with_config(session::config(2))).await;
        assert_ne!(plain, expected, "DataFusion gets this right now: is the rule still needed?");
    }

    #[tokio::test]
    async fn a_constant_that_a_rollup_pads_is_still_sorted_by() {
        let sql = "SELECT sum(b) AS total, a FROM t WHERE a = 1 GROUP BY ROLLUP (a, b) \
                   ORDER BY a NULLS FIRST, total";
        check(sql, [400].into_iter().chain((1..40).step_by(2)).chain([400])).await;
    }

    #[tokio::test]
    async fn a_constant_that_an_outer_join_pads_is_still_sorted_by() {
        let sql = "SELECT l.b, r.a FROM t l LEFT JOIN (SELECT * FROM t WHERE a = 1) r \
                   ON l.b = r.b ORDER BY r.a NULLS FIRST, l.b";
        check(sql, (0..40).step_by(2).chain((1..40).step_by(2))).await;
    }
}
