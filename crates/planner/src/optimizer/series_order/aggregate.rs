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

use apiary_exec::scan::{
    Calculator, Direction, Gather, Mask, ScanExec, Vector, VectorStream, Vectors, as_batches,
};
use arrow::array::{BooleanArray, BooleanBufferBuilder, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNodeIterator, TreeNodeRecursion};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::EmitTo;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateMode, PhysicalGroupBy, aggregate_expressions,
};
use datafusion::physical_plan::execution_plan::InvariantLevel;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
};
use futures::{StreamExt, TryStreamExt};

use super::requirement::{self, Requirement, Scans, copied_column};
use super::{Plan, SeriesWindowExec};
use crate::optimizer::fusion::{calculator, vectors_of};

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
            let ordered = Self::above(input, Arc::new(grouping));
            return Ok(scans.gain_by(&ordered).then_some(ordered));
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

    pub(in crate::optimizer) fn execute_as_vectors(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<VectorStream> {
        let mut grouper = Grouper::new(&self.grouping, &self.input.schema())?;
        let memory = MemoryConsumer::new(format!("SeriesAggregate[{partition}]"));
        let memory = memory.register(context.memory_pool());
        let mut input = vectors_of(&self.input, partition, context)?;
        let batches = async_stream::try_stream! {
            // Rows of one time, which the next batch may have more of.
            let (mut unfinished, mut their_time) = (Vec::new(), None);
            while let Some(batch) = input.try_next().await? {
                let times = grouper.times(&batch)?;
                let last = times[batch.rows - 1];
                let finished = times.iter().rposition(|&time| time != last).map_or(0, |row| row + 1);
                if finished > 0 || their_time.is_some_and(|time| time != last) {
                    unfinished.extend((finished > 0).then(|| batch.slice(0..finished)));
                    yield grouper.aggregate(&unfinished)?;
                    unfinished.clear();
                    memory.free();
                }
                memory.try_grow(batch.size_bytes())?;
                unfinished.push(batch.slice(finished..batch.rows));
                their_time = Some(last);
            }
            if !unfinished.is_empty() {
                yield grouper.aggregate(&unfinished)?;
            }
        };
        Ok(batches.boxed())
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

/// What one partition groups its batches with.
struct Grouper {
    grouping: Arc<Grouping>,
    keys: Calculator,
    /// For each call, its arguments and then its filter.
    inputs: Vec<Calculator>,
    known: Box<dyn GroupValues>,
}

impl Grouper {
    fn new(grouping: &Arc<Grouping>, input: &SchemaRef) -> Result<Grouper> {
        let keys = grouping.schema.project(&Vec::from_iter(0..grouping.keys.len()))?;
        let inputs = grouping.calls.iter().map(|call| {
            calculator(&Vec::from_iter(call.arguments.iter().chain(&call.filter).cloned()), input)
        });
        Ok(Grouper {
            grouping: Arc::clone(grouping),
            keys: calculator(&grouping.keys, input)?,
            inputs: inputs.collect::<Result<_>>()?,
            known: new_group_values(Arc::new(keys), &GroupOrdering::None)?,
        })
    }

    /// The groups of `batches`, which have rows, and all rows of each group.
    fn aggregate(&mut self, batches: &[Vectors]) -> Result<Vectors> {
        let mut all = Gather::default();
        batches.iter().for_each(|batch| all.push(batch, 0..batch.rows));
        let batch = all.finish()?;
        let keys = self.keys.apply(&batch)?;
        let (groups, firsts) = self.assign(&keys, &self.times(&batch)?)?;
        let mut output = if firsts.rows() < keys.rows { keys.filter(&firsts)? } else { keys };
        for (call, inputs) in self.grouping.calls.iter().zip(&mut self.inputs) {
            let mut inputs = inputs.apply(&batch)?;
            let filter = inputs.columns.pop_if(|_| call.filter.is_some());
            let filter = filter.map(|passed| BooleanArray::from(passed.truths()));
            let mut states = call.function.create_groups_accumulator()?;
            states.update_batch(&inputs.to_arrays()?, &groups, filter.as_ref(), output.rows)?;
            output.columns.push(Vector::Plain(states.evaluate(EmitTo::All)?));
        }
        Ok(output)
    }

    /// The group of each row, and the first row of each group.
    fn assign(&mut self, keys: &Vectors, times: &[i64]) -> Result<(Vec<usize>, Mask)> {
        // Any other row is a group of its own, and need not be looked up.
        let mut tied = Vec::new();
        for (row, _) in (0..).zip(times.array_windows()).filter(|(_, [it, next])| it == next) {
            tied.pop_if(|last| *last == row);
            tied.extend([row, row + 1]);
        }
        let (tied, mut numbers) = (UInt32Array::from(tied), Vec::new());
        let keys = keys.columns.iter().map(|key| key.at(&tied)).collect::<Result<Vec<_>>>()?;
        self.known.intern(&keys, &mut numbers)?;
        let mut group_of_number = vec![None; self.known.len()];
        self.known.clear_shrink(tied.len());

        let (mut groups, mut count) = (Vec::with_capacity(times.len()), 0);
        let mut is_first = BooleanBufferBuilder::new(times.len());
        is_first.append_n(times.len(), true);
        for (row, number) in tied.values().iter().map(|&row| row as usize).zip(numbers) {
            let single_rows = row - groups.len();
            groups.extend(count..count + single_rows);
            count += single_rows;
            groups.push(*group_of_number[number].get_or_insert(count));
            match groups[row] == count {
                true => count += 1,
                false => is_first.set_bit(row, false),
            }
        }
        groups.extend(count..count + times.len() - groups.len());
        Ok((groups, Mask::new(is_first.finish())))
    }

    fn times(&self, batch: &Vectors) -> Result<ScalarBuffer<i64>> {
        Ok(Direction::Forwards.instants(&batch.columns[self.grouping.time].to_array()?))
    }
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
        Ok(as_batches(self.execute_as_vectors(partition, context)?, self.schema()))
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
