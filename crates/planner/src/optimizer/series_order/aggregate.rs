//! Grouping by a series and its exact time, a batch at a time.
//!
//! ```sql
//! SELECT device, ts, max(value) FROM metrics GROUP BY device, ts
//! ```
//!
//! ```text
//! AggregateExec: FinalPartitioned                   SeriesAggregateExec: gby=[device, ts]
//!   RepartitionExec: Hash([device, ts])        =>     ScanExec: series_order=[device] by ts
//!     AggregateExec: Partial
//!       ScanExec
//! ```
//!
//! This is how duplicates are dropped, and how a narrow table is made wide. There are nearly as many
//! groups as rows, so a hash table of all would spill. In series order a group's rows lie within one
//! stretch of rows with equal time, and the group is complete when that ends.

use std::fmt;
use std::sync::Arc;

use apiary_exec::scan::{Direction, ScanExec};
use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take};
use arrow::datatypes::{SchemaRef, TimestampMicrosecondType};
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNodeIterator, TreeNodeRecursion};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::EmitTo;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateMode, PhysicalGroupBy, aggregate_expressions,
};
use datafusion::physical_plan::execution_plan::InvariantLevel;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
};
use futures::TryStreamExt;

use super::requirement::{self, Requirement, Scans, copied_column};
use super::{Plan, SeriesWindowExec};

type Expr = Arc<dyn PhysicalExpr>;

#[derive(Debug)]
struct Grouping {
    keys: Vec<Expr>,
    /// The number of the input's time column, which is among the keys.
    time: usize,
    calls: Vec<Call>,
    schema: SchemaRef,
}

#[derive(Debug)]
struct Call {
    function: Arc<AggregateFunctionExpr>,
    arguments: Vec<Expr>,
    filter: Option<Expr>,
}

/// Yields its groups in series order.
#[derive(Debug)]
pub struct SeriesAggregateExec {
    grouping: Arc<Grouping>,
    input: Plan,
    properties: Arc<PlanProperties>,
}

impl SeriesAggregateExec {
    /// The same rows as `operator`, if it is the second half of such an aggregate.
    pub(super) fn in_place_of(operator: &Plan, scans: Scans) -> Result<Option<Plan>> {
        let halves = operator
            .downcast_ref::<AggregateExec>()
            .and_then(|second| Some((second.input().downcast_ref::<AggregateExec>()?, second)));
        let Some((first, _)) = halves.filter(|(first, second)| is_plain(first, second)) else {
            return Ok(None);
        };
        let keys: Vec<_> = first.group_expr().input_exprs();
        let columns: Vec<_> =
            keys.iter().filter_map(|it| copied_column(it, first.input())).collect();
        for &time in &columns {
            let requirement =
                Requirement { keys: columns.clone(), time, direction: Direction::Forwards };
            let input = requirement.meet(first.input(), scans)?;
            let Some(input) = input.filter(keeps_a_series_ties_together) else { continue };
            let arguments = aggregate_expressions(first.aggr_expr(), first.mode(), 0)?;
            let calls = first.aggr_expr().iter().zip(arguments).zip(first.filter_expr());
            let calls = calls.map(|((function, arguments), filter)| Call {
                function: Arc::clone(function),
                arguments,
                filter: filter.clone(),
            });
            let grouping =
                Grouping { keys, time, calls: calls.collect(), schema: operator.schema() };
            return Ok(Some(Self::above(input, Arc::new(grouping))));
        }
        Ok(None)
    }

    fn above(input: Plan, grouping: Arc<Grouping>) -> Plan {
        let properties = requirement::properties(&grouping.schema, &input);
        Arc::new(Self { grouping, input, properties })
    }

    /// DataFusion's operators for the same rows, which need no order of their input.
    pub(super) fn with_hash_table(&self) -> Result<Plan> {
        let Grouping { keys, calls, schema, .. } = &*self.grouping;
        let partitions = self.properties.partitioning.partition_count();
        let dealt = Partitioning::Hash(keys.clone(), partitions);
        let dealt = Arc::new(RepartitionExec::try_new(Arc::clone(&self.input), dealt)?);
        let names = schema.fields().iter().map(|field| field.name().clone());
        Ok(Arc::new(AggregateExec::try_new(
            AggregateMode::SinglePartitioned,
            PhysicalGroupBy::new_single(keys.iter().cloned().zip(names).collect()),
            calls.iter().map(|call| Arc::clone(&call.function)).collect(),
            calls.iter().map(|call| call.filter.clone()).collect(),
            dealt,
            self.input.schema(),
        )?))
    }

    /// The column of the input that the output's `column` has the values of.
    pub fn source_of(&self, column: usize) -> Option<usize> {
        copied_column(self.grouping.keys.get(column)?, &self.input)
    }
}

fn is_plain(first: &AggregateExec, second: &AggregateExec) -> bool {
    let takes_any_order = |call: &Arc<AggregateFunctionExpr>| {
        call.groups_accumulator_supported() && !call.order_sensitivity().hard_requires()
    };
    *first.mode() == AggregateMode::Partial
        && matches!(second.mode(), AggregateMode::Final | AggregateMode::FinalPartitioned)
        && first.group_expr().is_single()
        && first.limit_options().or(second.limit_options()).is_none()
        && first.aggr_expr().iter().all(takes_any_order)
}

/// A window may hold some of them back. With no series among the keys, one thread would merge all rows.
fn keeps_a_series_ties_together(input: &Plan) -> bool {
    requirement::path_to_scan(input).all(|operator| {
        !operator.is::<SeriesWindowExec>()
            && operator.downcast_ref().is_none_or(|scan: &ScanExec| scan.is_shared_by_series())
    })
}

impl Grouping {
    /// The groups of `batch`, which has rows, and all rows of each.
    fn aggregate(&self, batch: &RecordBatch, known: &mut dyn GroupValues) -> Result<RecordBatch> {
        let keys = evaluate_expressions_to_arrays(&self.keys, batch)?;
        let (times, count) = (self.times(batch), batch.num_rows());
        // Any other row is a group of its own, and need not be looked up.
        let is_tied = |&row: &usize| {
            row > 0 && times[row - 1] == times[row] || times.get(row + 1) == Some(&times[row])
        };
        let tied = UInt32Array::from_iter_values((0..count).filter(is_tied).map(|row| row as u32));
        let mut numbers = Vec::new();
        known.intern(&take_all(&keys, &tied)?, &mut numbers)?;
        let mut group_of_number = vec![None; known.len()];
        known.clear_shrink(count);

        let mut tied = tied.values().iter().zip(numbers).peekable();
        let (mut groups, mut firsts) = (Vec::with_capacity(count), Vec::with_capacity(count));
        for row in 0..count as u32 {
            let mut begin = || {
                firsts.push(row);
                firsts.len() - 1
            };
            groups.push(match tied.next_if(|(tied, _)| **tied == row) {
                Some((_, number)) => *group_of_number[number].get_or_insert_with(begin),
                None => begin(),
            });
        }
        let group_count = firsts.len();
        let mut columns = take_all(&keys, &firsts.into())?;
        for Call { function, arguments, filter } in &self.calls {
            let arguments = evaluate_expressions_to_arrays(arguments, batch)?;
            let filter = evaluate_expressions_to_arrays(filter, batch)?;
            let filter = filter.first().map(|passed| passed.as_boolean());
            let mut states = function.create_groups_accumulator()?;
            states.update_batch(&arguments, &groups, filter, group_count)?;
            columns.push(states.evaluate(EmitTo::All)?);
        }
        Ok(RecordBatch::try_new(Arc::clone(&self.schema), columns)?)
    }

    fn times<'a>(&self, batch: &'a RecordBatch) -> &'a [i64] {
        batch.column(self.time).as_primitive::<TimestampMicrosecondType>().values()
    }
}

fn take_all(columns: &[ArrayRef], rows: &UInt32Array) -> Result<Vec<ArrayRef>> {
    columns.iter().map(|column| Ok(take(column, rows, None)?)).collect()
}

impl DisplayAs for SeriesAggregateExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let keys: Vec<_> = self.grouping.keys.iter().map(ToString::to_string).collect();
        let calls: Vec<_> = self.grouping.calls.iter().map(|call| call.function.name()).collect();
        write!(f, "{}: gby=[{}], aggr=[{}]", self.name(), keys.join(", "), calls.join(", "))
    }
}

impl ExecutionPlan for SeriesAggregateExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let grouping = Arc::clone(&self.grouping);
        let keys = grouping.schema.project(&Vec::from_iter(0..grouping.keys.len()))?;
        let mut known = new_group_values(Arc::new(keys), &GroupOrdering::None)?;
        let memory = MemoryConsumer::new(format!("SeriesAggregate[{partition}]"));
        let memory = memory.register(context.memory_pool());
        let mut input = self.input.execute(partition, context)?;
        let batches = async_stream::try_stream! {
            // Rows of one time, which the next batch may have more of.
            let mut unfinished: Vec<RecordBatch> = Vec::new();
            while let Some(batch) = input.try_next().await? {
                let times = grouping.times(&batch);
                let ties = times.iter().rev().take_while(|&time| Some(time) == times.last()).count();
                let earlier = unfinished.first().map(|rows| grouping.times(rows)[0]);
                if ties == 0 {
                    continue;
                }
                let finished = times.len() - ties;
                if finished > 0 || earlier.is_some_and(|time| time != times[0]) {
                    unfinished.push(batch.slice(0, finished));
                    yield grouping.aggregate(&concat_batches(&batch.schema(), &unfinished)?, &mut *known)?;
                    unfinished.clear();
                    memory.free();
                }
                memory.try_grow(batch.get_array_memory_size())?;
                unfinished.push(batch.slice(finished, ties));
            }
            if let Some(schema) = unfinished.first().map(RecordBatch::schema) {
                yield grouping.aggregate(&concat_batches(&schema, &unfinished)?, &mut *known)?;
            }
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn name(&self) -> &str {
        "SeriesAggregateExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn check_invariants(&self, _: InvariantLevel) -> Result<()> {
        requirement::check_is_still_met(&self.input)
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::above(children.swap_remove(0), Arc::clone(&self.grouping)))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        let calls = self.grouping.calls.iter().flat_map(|it| it.arguments.iter().chain(&it.filter));
        self.grouping.keys.iter().chain(calls).apply_until_stop(visit)
    }
}
