//! Finishing groups as they end, where one key is a running count.
//!
//! ```sql
//! SELECT sensor, spell, min(ts), max(ts)
//! FROM (SELECT *, count(*) FILTER (WHERE flow = 0) OVER (PARTITION BY sensor ORDER BY ts) AS spell FROM readings)
//! GROUP BY sensor, spell
//! ```
//!
//! ```text
//! AggregateExec: FinalPartitioned                 IslandAggregateExec: gby=[sensor, spell]
//!   RepartitionExec: Hash([sensor, spell])   =>     ComputeExec
//!     RunAggregateExec: Partial                       SeriesWindowExec
//!       ComputeExec
//!         SeriesWindowExec
//! ```
//!
//! This is how SQL finds *islands*, such as dry spells. There can be nearly as many as rows. But all rows of a series
//! are in one partition of the window, and its count never falls. So a group is complete as soon as its series has a
//! row with another count, and only the latest groups of each series need be held.

use std::fmt;
use std::sync::Arc;

use apiary_exec::scan::{Runs, Vector, VectorStream, Vectors, as_batches};
use arrow::array::{Array, AsArray, BooleanArray, Int64Array, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int64Type;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{StreamExt, TryStreamExt};

use super::table::Table;
use super::{Call, Expr, Plan, RunAggregateExec, vectors_of};
use crate::optimizer::fusion::ComputeExec;
use crate::optimizer::series_order::{SeriesWindowExec, copied_column};

/// Complete groups are handed on when the table has this size, so that it stays in the processor's cache.
const TABLE_BYTES: usize = 512 << 10;

/// The rows of the final aggregate `whole`, if it is of islands. Rows with equal keys are in one partition,
/// but not in the one that their hash names.
pub(in crate::optimizer::fusion) fn in_place_of(whole: &AggregateExec) -> Option<Plan> {
    let is_final = matches!(whole.mode(), AggregateMode::Final | AggregateMode::FinalPartitioned);
    (is_final && whole.limit_options().is_none() && whole.properties().output_ordering().is_none())
        .then_some(())?;
    let partial = whole.input().downcast_ref().map_or(whole.input(), RepartitionExec::input);
    let RunAggregateExec { original, input, calls, .. } = partial.downcast_ref()?;
    let compute = input.downcast_ref::<ComputeExec>()?;
    let window = compute.input.downcast_ref::<SeriesWindowExec>()?;

    let keys = &compute.computation.outputs[..original.group_expr().expr().len()];
    let keys = Vec::from_iter(keys.iter().map(|key| copied_column(key, &compute.input)));
    let key_of = |column| keys.iter().position(|&key| key == Some(column));
    let series = window.series_columns()?.into_iter().map(key_of).collect::<Option<_>>()?;
    let count = keys.iter().position(|key| key.is_some_and(|it| window.never_falls(it)))?;

    let partitions = |it: &AggregateExec| it.properties().partitioning.partition_count();
    let suits = original.group_expr().is_single()
        && partitions(original) == partitions(whole)
        && calls.iter().all(|call| !call.function.order_sensitivity().hard_requires());
    let islands = Islands { partial: Arc::clone(original), calls: calls.clone(), series, count };
    suits.then(|| {
        IslandAggregateExec::above(Arc::clone(input), Arc::new(islands), whole.properties())
    })
}

#[derive(Debug)]
struct Islands {
    partial: Arc<AggregateExec>,
    calls: Vec<Call>,
    /// The keys that tell series apart, and the key that never falls within one.
    series: Vec<usize>,
    count: usize,
}

/// The groups that one partition has not yet handed on.
struct Grouper {
    islands: Arc<Islands>,
    table: Table,
    /// Gives each series its number. `None` if there is only one.
    numbers: Option<Box<dyn GroupValues>>,
    /// The count in the latest row of each series.
    latest: Vec<Option<i64>>,
}

impl Grouper {
    fn new(islands: &Arc<Islands>) -> Result<Grouper> {
        let keys = Arc::new(islands.partial.schema().project(&islands.series)?);
        let numbers =
            (!islands.series.is_empty()).then(|| new_group_values(keys, &GroupOrdering::None));
        Ok(Grouper {
            islands: Arc::clone(islands),
            table: Table::new(&islands.partial, &islands.calls)?,
            numbers: numbers.transpose()?,
            latest: vec![None],
        })
    }

    fn size_bytes(&self) -> usize {
        self.table.size_bytes()
            + self.numbers.as_ref().map_or(0, |it| it.size())
            + size_of_val(&self.latest[..])
    }

    /// The runs of one series in `batch`, which begins with the keys, and the number of each run's series.
    fn series_in(&mut self, batch: &Vectors) -> Result<(Runs, Vec<usize>)> {
        let Some(known) = &mut self.numbers else { return Ok((Runs::one(batch.rows), vec![0])) };
        let columns = self.islands.series.iter().map(|&key| batch.columns[key].clone()).collect();
        let (keys, mut numbers) = (Vectors { columns, rows: batch.rows }, Vec::new());
        let runs = keys.runs()?;
        known.intern(&keys.first_of_each(&runs)?, &mut numbers)?;
        self.latest.resize(known.len(), None);
        Ok((runs, numbers))
    }

    fn add(&mut self, batch: Vectors) -> Result<()> {
        let (runs, series) = self.series_in(&batch)?;
        let lasts = UInt32Array::from_iter_values(runs.ranges().map(|run| run.end as u32 - 1));
        let counts = batch.columns[self.islands.count].at(&lasts)?;
        for (series, count) in series.into_iter().zip(counts.as_primitive::<Int64Type>()) {
            self.latest[series] = count;
        }
        self.table.add(batch)
    }

    /// The keys and the results of the groups that are complete, as all are if the input `has_ended`.
    fn take_complete(&mut self, has_ended: bool) -> Result<Vectors> {
        let Islands { partial, calls, count, .. } = &*Arc::clone(&self.islands);
        let table = std::mem::replace(&mut self.table, Table::new(partial, calls)?);
        let Some(mut states) = table.into_states()?.pop() else { return Ok(Vectors::default()) };
        if !has_ended {
            let (runs, series) = self.series_in(&states.clone().into())?;
            let (series, counts): (_, &Int64Array) =
                (runs.expand(series), states.column(*count).as_primitive());
            let is_open = BooleanBuffer::collect_bool(counts.len(), |group| {
                counts.is_valid(group).then(|| counts.value(group)) == self.latest[series[group]]
            });
            let is_complete = BooleanArray::from(!&is_open);
            self.table.merge(&filter_record_batch(&states, &is_open.into())?)?;
            states = filter_record_batch(&states, &is_complete)?;
        }
        self.results(&states)
    }

    fn results(&self, states: &RecordBatch) -> Result<Vectors> {
        let rows @ 1.. = states.num_rows() else { return Ok(Vectors::default()) };
        let (keys, mut states) =
            states.columns().split_at(self.islands.partial.group_expr().expr().len());
        let (mut columns, groups) =
            (Vec::from_iter(keys.iter().cloned().map(Vector::Plain)), Vec::from_iter(0..rows));
        for &key in &self.islands.series {
            let runs = Vectors::from(columns[key].clone()).runs()?;
            if runs.are_long() {
                columns[key] = Vector::of_runs(columns[key].at(&runs.starts().into())?, runs)?;
            }
        }
        for call in &self.islands.calls {
            let mut accumulator = call.accumulator()?;
            accumulator.merge_batch(call.take_states(&mut states)?, &groups, rows)?;
            columns.push(Vector::Plain(accumulator.evaluate(EmitTo::All)?));
        }
        Ok(Vectors { columns, rows })
    }
}

#[derive(Debug)]
pub(in crate::optimizer::fusion) struct IslandAggregateExec {
    islands: Arc<Islands>,
    /// It yields the keys, and then what the calls take.
    input: Plan,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

impl IslandAggregateExec {
    fn above(input: Plan, islands: Arc<Islands>, like: &Arc<PlanProperties>) -> Plan {
        let (properties, metrics) = (Arc::clone(like), ExecutionPlanMetricsSet::new());
        Arc::new(Self { islands, input, properties, metrics })
    }

    pub(in crate::optimizer::fusion) fn execute_as_vectors(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<VectorStream> {
        let mut grouper = Grouper::new(&self.islands)?;
        let memory = MemoryConsumer::new(format!("IslandAggregate[{partition}]"))
            .register(context.memory_pool());
        let (metrics, batch_rows) =
            (BaselineMetrics::new(&self.metrics, partition), context.session_config().batch_size());
        let mut input = vectors_of(&self.input, partition, context)?;
        let batches = async_stream::try_stream! {
            let (mut has_ended, mut most_bytes) = (false, TABLE_BYTES);
            while !has_ended {
                let batch = input.try_next().await?;
                has_ended = batch.is_none();
                let timer = metrics.elapsed_compute().timer();
                if let Some(batch) = batch {
                    grouper.add(batch)?;
                    memory.try_resize(grouper.size_bytes())?;
                    if grouper.table.size_bytes() < most_bytes {
                        continue;
                    }
                }
                let groups = grouper.take_complete(has_ended)?;
                // The groups that are still open are copied each time, so there must be room for more than those.
                most_bytes = TABLE_BYTES.max(3 * grouper.table.size_bytes());
                timer.done();
                metrics.record_output(groups.rows);
                for first in (0..groups.rows).step_by(2 * batch_rows) {
                    yield groups.slice(first..groups.rows.min(first + 2 * batch_rows));
                }
            }
        };
        Ok(batches.boxed())
    }
}

impl DisplayAs for IslandAggregateExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let keys = Vec::from_iter(
            self.islands.partial.group_expr().expr().iter().map(|(_, name)| name.as_str()),
        );
        let calls = Vec::from_iter(self.islands.calls.iter().map(|call| call.function.name()));
        write!(f, "{}: gby=[{}], aggr=[{}]", self.name(), keys.join(", "), calls.join(", "))
    }
}

impl ExecutionPlan for IslandAggregateExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        Ok(as_batches(self.execute_as_vectors(partition, context)?, self.schema()))
    }

    fn name(&self) -> &str {
        "IslandAggregateExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::above(children.swap_remove(0), Arc::clone(&self.islands), &self.properties))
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
