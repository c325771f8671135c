//! Rules for the operators that DataFusion lets run or grow unchecked.

mod tripwire;

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Window, cast};
use datafusion::optimizer::AnalyzerRule;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::coop::make_cooperative;
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec,
};
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::WindowAggExec;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::StreamExt;

use self::tripwire::Tripwire;
pub(crate) use self::tripwire::real_condition;

type Plan = Arc<dyn ExecutionPlan>;

/// The first rule of analysis. A window appends each batch to the rows that it still needs, and
/// joining arrays of string views keeps the pages of both, so it would end up holding every string
/// that it ever saw. It is given plain strings instead, and its output is turned back.
#[derive(Debug)]
pub(crate) struct NoViewsInWindows;

impl AnalyzerRule for NoViewsInWindows {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let is_view = |field: &FieldRef| *field.data_type() == DataType::Utf8View;
        let rewritten = plan.transform_up_with_subqueries(|node| match node {
            LogicalPlan::Window(window) if window.input.schema().fields().iter().any(is_view) => {
                let plain =
                    window.input.schema().fields().iter().map(|field| match is_view(field) {
                        true => &DataType::Utf8,
                        false => field.data_type(),
                    });
                let input = recast(LogicalPlan::clone(&window.input), plain)?;
                let output =
                    LogicalPlan::Window(Window::try_new(window.window_expr, input.into())?);
                let as_before = window.schema.fields().iter().map(|field| field.data_type());
                recast(output, as_before).map(Transformed::yes)
            }
            other => Ok(Transformed::no(other)),
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "no_views_in_windows"
    }
}

/// `plan` with the same columns in other `types`.
fn recast<'a>(plan: LogicalPlan, types: impl Iterator<Item = &'a DataType>) -> Result<LogicalPlan> {
    let columns = plan.schema().iter().zip(types).map(|((table, field), data_type)| {
        let column = Expr::from((table, field));
        match field.data_type() == data_type {
            true => column,
            false => cast(column, data_type.clone()).alias_qualified(table.cloned(), field.name()),
        }
    });
    Projection::try_new(columns.collect(), Arc::new(plan)).map(LogicalPlan::Projection)
}

/// The last rule of physical planning.
#[derive(Debug)]
pub(crate) struct Restrain;

impl PhysicalOptimizerRule for Restrain {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let restrained = plan.transform_up(|node| {
            // A task can be cancelled, and its thread shared, only when it yields. It does so every
            // so many batches *read*, but these can make millions of batches out of one.
            if node.is::<HashJoinExec>()
                || node.is::<SortMergeJoinExec>()
                || node.is::<NestedLoopJoinExec>()
                || node.is::<CrossJoinExec>()
                || node.is::<RecursiveQueryExec>()
            {
                let wire = Tripwire::default();
                return Ok(Transformed::yes(Guard::Yield(wire.clone()).on(wire.lay_in(node)?)));
            }
            if node.is::<WindowAggExec>() {
                return node.map_children(|input| Ok(Transformed::yes(Guard::Charge.on(input))));
            }
            Ok(Transformed::no(node))
        });
        restrained.data()
    }

    fn name(&self) -> &str {
        "restrain"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

#[derive(Debug, Clone)]
enum Guard {
    /// Counts each batch towards the task's next yield, and arms the wire in the join below.
    Yield(Tripwire),
    /// Reserves memory for every batch, on behalf of the window above. A window that looks to the
    /// end of its partition keeps all its input, declares none of it, and finally copies it in one
    /// step that nothing can interrupt.
    Charge,
}

impl Guard {
    fn on(self, input: Plan) -> Plan {
        Arc::new(GuardExec { guard: self, input })
    }
}

/// Passes its input on, as its [`Guard`] allows.
#[derive(Debug)]
pub(crate) struct GuardExec {
    guard: Guard,
    input: Plan,
}

/// A window's input, and its copy.
const COPIES: usize = 2;

impl DisplayAs for GuardExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        if format == DisplayFormatType::TreeRender { Ok(()) } else { f.write_str(self.name()) }
    }
}

impl ExecutionPlan for GuardExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        if let Guard::Yield(wire) = &self.guard {
            wire.arm(&context);
            return Ok(make_cooperative(self.input.execute(partition, context)?));
        }
        let memory =
            MemoryConsumer::new(format!("Window[{partition}]")).register(context.memory_pool());
        let batches = self.input.execute(partition, context)?.map(move |batch| {
            let batch = batch?;
            for column in batch.columns() {
                memory.try_grow(COPIES * column.to_data().get_slice_memory_size()?)?;
            }
            Ok(batch)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn name(&self) -> &str {
        match self.guard {
            Guard::Yield(_) => "YieldExec",
            Guard::Charge => "ChargeExec",
        }
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(self.guard.clone().on(children.swap_remove(0)))
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }
}
