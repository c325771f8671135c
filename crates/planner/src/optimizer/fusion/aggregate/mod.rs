//! A partial aggregate that takes a scan's columns as dictionaries and runs.
//!
//! ```sql
//! SELECT sensor, date_trunc('hour', ts), avg(moisture) FROM readings GROUP BY 1, 2
//! ```
//!
//! ```text
//! AggregateExec: mode=Partial          RunAggregateExec: mode=Partial
//!   ScanExec                      =>     ScanExec: yield=[sensor, date_trunc(hour, ts), moisture]
//! ```
//!
//! DataFusion hashes and compares the keys of every row. Stored rows come in runs of one series and
//! one bucket, so here a [group](groups) is looked up once for each run, and the commonest aggregates
//! [reduce] a run in one tight loop. The hash table, the accumulators and the states that come out
//! are DataFusion's own, so the final aggregate above cannot tell.

mod each;
pub(super) mod groups;
pub(super) mod islands;
mod reduce;
mod table;

use std::fmt;
use std::sync::Arc;

use apiary_exec::scan::Vector;
use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::GroupsAccumulator;
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, aggregate_expressions};
use datafusion::physical_plan::coop::make_cooperative;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::metrics::{
    BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet, RecordOutput,
};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, InputOrderMode,
    Partitioning, PlanProperties, replace_children_if_necessary as with_children,
};
use futures::TryStreamExt;

use self::each::OneForEachGroup;
use self::groups::Assignment;
use self::reduce::Reduction;
use self::table::Table;
use super::{Expr, Pipeline, Plan, vectors_of, yields_vectors};
use crate::optimizer::low_memory::{confine, is_quantile};

pub(super) fn fuse(aggregate: &AggregateExec) -> Result<Option<Plan>> {
    let (keys, calls, filters) =
        (aggregate.group_expr(), aggregate.aggr_expr(), aggregate.filter_expr());
    let suits = (!keys.expr().is_empty() || keys.is_true_no_grouping())
        && *aggregate.input_order_mode() == InputOrderMode::Linear
        && aggregate.limit_options().is_none();
    // Without keys the final aggregate has other accumulators, whose states need not be alike: those of
    // `approx_distinct` are not. And DataFusion then filters before it works out an argument.
    let has_one_state = |it: &Arc<AggregateFunctionExpr>| {
        matches!(it.fun().name(), "count" | "sum" | "avg" | "min" | "max")
            && !it.is_distinct()
            && it.groups_accumulator_supported()
    };
    let suits_without_keys = calls.iter().all(has_one_state) && filters.iter().all(Option::is_none);
    if !suits || keys.is_empty() && (calls.is_empty() || !suits_without_keys) {
        return Ok(None);
    }
    let with_mode = |mode, keys, filters, input| {
        AggregateExec::try_new(mode, keys, calls.to_vec(), filters, input, aggregate.input_schema())
    };
    match aggregate.mode() {
        AggregateMode::Partial => fuse_partial(aggregate),
        AggregateMode::Single if yields_vectors(aggregate.input()) => {
            let rows = Arc::clone(aggregate.input());
            let partial = with_mode(AggregateMode::Partial, keys.clone(), filters.to_vec(), rows)?;
            let Some(partial) = fuse_partial(&partial)? else { return Ok(None) };
            let whole =
                with_mode(AggregateMode::Final, keys.as_final(), vec![None; calls.len()], partial)?;
            Ok((whole.schema() == aggregate.schema()).then(|| Arc::new(whole) as Plan))
        }
        _ => Ok(None),
    }
}

fn fuse_partial(aggregate: &AggregateExec) -> Result<Option<Plan>> {
    let Some(mut pipeline) = Pipeline::of(aggregate.input()) else { return Ok(None) };
    let mut inputs = aggregate.group_expr().input_exprs();
    let mut calls = Vec::new();
    let arguments = aggregate_expressions(aggregate.aggr_expr(), aggregate.mode(), 0)?;
    for ((function, arguments), filter) in
        aggregate.aggr_expr().iter().zip(arguments).zip(aggregate.filter_expr())
    {
        // Each is worked out once, however many calls take it.
        let mut place = |expr: Expr| {
            inputs.iter().position(|it| **it == *expr).unwrap_or_else(|| {
                inputs.push(expr);
                inputs.len() - 1
            })
        };
        let arguments = arguments.into_iter().map(&mut place).collect();
        calls.push(Call {
            function: Arc::clone(function),
            arguments,
            filter: filter.clone().map(place),
            bracket: None,
        });
    }
    if pipeline.project(inputs.iter()).is_none() {
        return Ok(None);
    }
    let (input, partitions) =
        (aggregate.input(), aggregate.input().output_partitioning().partition_count());
    let field = |it: &Expr| Ok(Field::new("", it.data_type(&input.schema())?, true));
    let mut fields = inputs.iter().map(field).collect::<Result<Vec<_>>>()?;
    let outputs = &mut pipeline.computation.outputs;
    for column in aggregate.group_expr().expr().len()..outputs.len() {
        let Some([values, low, high]) = confine::arguments_of(&outputs[column]) else { continue };
        for call in calls.iter_mut().filter(|it| it.arguments.contains(&column)) {
            call.bracket = Some([column, outputs.len(), outputs.len() + 1]);
        }
        outputs[column] = values;
        outputs.extend([low, high]);
        fields.resize(outputs.len(), Field::new("", DataType::UInt64, true));
    }
    let schema = Schema::new(fields);
    let properties = PlanProperties::new(
        EquivalenceProperties::new(Arc::new(schema)),
        Partitioning::UnknownPartitioning(partitions),
        input.pipeline_behavior(),
        input.boundedness(),
    );
    Ok(Some(Arc::new(RunAggregateExec {
        input: pipeline.into_plan(&Arc::new(properties)),
        original: Arc::new(aggregate.clone()),
        calls,
        metrics: ExecutionPlanMetricsSet::new(),
    })))
}

/// An aggregate function, and which outputs of the scan it takes.
#[derive(Clone, Debug)]
struct Call {
    function: Arc<AggregateFunctionExpr>,
    arguments: Vec<usize>,
    filter: Option<usize>,
    /// The argument that has yet to be [confined](confine), if one has, and the two ends of its bracket.
    bracket: Option<[usize; 3]>,
}

impl Call {
    fn accumulator(&self) -> Result<Box<dyn GroupsAccumulator>> {
        let function = Arc::clone(&self.function);
        match function.groups_accumulator_supported() {
            true => function.create_groups_accumulator(),
            false => Ok(Box::new(OneForEachGroup::new(function))),
        }
    }

    /// Takes the columns of its own state off the front of `states`.
    fn take_states<'a>(&self, states: &mut &'a [ArrayRef]) -> Result<&'a [ArrayRef]> {
        let own = states.split_off(..self.function.state_fields()?.len());
        own.ok_or_else(|| internal_datafusion_err!("{} has no state", self.function.name()))
    }

    fn inputs(&self, columns: &[Vector]) -> Result<(Vec<ArrayRef>, Option<BooleanArray>)> {
        let arguments = self.arguments.iter().map(|&it| columns[it].to_array());
        let mut arguments = arguments.collect::<Result<Vec<_>>>()?;
        if let Some(bracket) = self.bracket {
            let [values, lows, highs] = bracket.map(|it| columns[it].to_array());
            let confined = confine::confined([values?, lows?, highs?]);
            for (argument, _) in
                arguments.iter_mut().zip(&self.arguments).filter(|(_, it)| **it == bracket[0])
            {
                *argument = Arc::clone(&confined);
            }
        }
        Ok((arguments, self.filter.map(|it| columns[it].truths().into())))
    }

    fn update(
        &self,
        accumulator: &mut dyn GroupsAccumulator,
        columns: &[Vector],
        assignment: &Assignment,
    ) -> Result<()> {
        let arguments: Vec<_> = self.arguments.iter().map(|&it| &columns[it]).collect();
        let filter = self.filter.map(|it| &columns[it]);
        if let Some((runs, groups)) = assignment.by_run() {
            let reduction = match self.bracket.map(|it| it.map(|column| &columns[column])) {
                None => Reduction::of(&self.function, &arguments, filter, runs)?,
                // A group has one bracket.
                Some(bracket) if is_quantile(self.function.fun().name()) => {
                    Some(Reduction::States(confine::states_of_runs(bracket, filter, runs)?))
                }
                Some(_) => None,
            };
            if let Some(reduction) = reduction {
                return reduction.add_to(accumulator, groups, assignment.groups);
            }
        }
        let (arguments, filter) = self.inputs(columns)?;
        accumulator.update_batch(
            &arguments,
            assignment.by_row(),
            filter.as_ref(),
            assignment.groups,
        )
    }
}

/// Has the same partitions and output as its `original`.
#[derive(Debug)]
struct RunAggregateExec {
    original: Arc<AggregateExec>,
    /// It yields the keys, and then what `calls` take.
    input: Plan,
    calls: Vec<Call>,
    metrics: ExecutionPlanMetricsSet,
}

impl DisplayAs for RunAggregateExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        if format != DisplayFormatType::TreeRender {
            f.write_str("Run")?;
        }
        self.original.fmt_as(format, f)
    }
}

impl ExecutionPlan for RunAggregateExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let mut input = vectors_of(&self.input, partition, Arc::clone(&context))?;
        let memory = MemoryConsumer::new(format!("RunAggregate[{partition}]"));
        let memory = memory.with_can_spill(true).register(context.memory_pool());
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let (original, calls) = (Arc::clone(&self.original), self.calls.clone());
        let batch_rows = context.session_config().batch_size();
        // If after this many rows nearly each has a group of its own, the rest are passed on ungrouped.
        let trial_rows = context
            .session_config()
            .options()
            .execution
            .skip_partial_aggregation_probe_rows_threshold;
        let batches = async_stream::try_stream! {
            let (mut table, mut rows, mut groups) = (Table::new(&original, &calls)?, 0, 0);
            let (mut is_in_vain, mut is_done) = (false, false);
            while !is_done {
                let next = input.try_next().await?;
                is_done = next.is_none();
                let timer = metrics.elapsed_compute().timer();
                let states = match next {
                    Some(vectors) if is_in_vain => table.states_of(&vectors)?,
                    next => {
                        if let Some(vectors) = next {
                            rows += vectors.rows;
                            table.add(vectors)?;
                        }
                        is_in_vain = rows >= trial_rows && groups + table.len() > rows / 5 * 4;
                        if !is_done && !is_in_vain && memory.try_resize(table.size_bytes()).is_ok() {
                            continue;
                        }
                        groups += table.len();
                        std::mem::replace(&mut table, Table::new(&original, &calls)?).into_states()?
                    }
                };
                timer.done();
                for states in states {
                    for first in (0..states.num_rows()).step_by(batch_rows) {
                        let rows = batch_rows.min(states.num_rows() - first);
                        yield states.slice(first, rows).record_output(&metrics);
                    }
                }
                memory.free();
            }
            // A grand total has a row even if there are none to add up, and DataFusion knows what is in it.
            if rows == 0 && original.group_expr().has_grouping_set() {
                let nothing = Arc::new(EmptyExec::new(original.input().schema()));
                for await batch in with_children(original, vec![nothing])?.execute(0, context)? {
                    yield batch?;
                }
            }
        };
        Ok(make_cooperative(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches))))
    }

    fn name(&self) -> &str {
        "RunAggregateExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.original.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        let (original, calls) = (Arc::clone(&self.original), self.calls.clone());
        let (input, metrics) = (children.swap_remove(0), ExecutionPlanMetricsSet::new());
        Ok(Arc::new(RunAggregateExec { original, input, calls, metrics }))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }
}
