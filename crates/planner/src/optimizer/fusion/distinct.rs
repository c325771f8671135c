//! Which series have rows in which buckets of time, as a bit for each pair.
//!
//! ```sql
//! SELECT sensor, ts::date, count(DISTINCT date_trunc('hour', ts)) FROM readings GROUP BY 1, 2
//! ```
//!
//! ```text
//! AggregateExec: Partial, gby=[sensor, day]                      RunAggregateExec: Partial, gby=[sensor, day]
//!   AggregateExec: Final, gby=[sensor, day, hour], aggr=[]   =>    DistinctExec: gby=[sensor, day, hour]
//! ```
//!
//! Six weeks of 2,500 sensors are 2.5 million such groups, which a hash table must spill. But they are of only a thousand
//! hours. So the keys that are times are numbered together, and so are the others, and the groups take 300 kB. They come
//! out in runs of one series, so the joins and aggregates above are folded in as they are above a scan.
//!
//! An input that is small, or whose pairs turn out to be sparse, is handed to the aggregate after all.

use std::fmt;
use std::sync::Arc;

use apiary_exec::scan::{Dictionary, Vector, VectorStream, Vectors, as_batches};
use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::util::bit_iterator::BitIndexIterator;
use arrow::util::bit_util::set_bit;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Expr, Groups, Plan, with_children};
use crate::optimizer::bulk;

/// A hash table of fewer rows than this stays in the processor's cache.
const LEAST_ROWS: usize = 4_096;
/// With more of either, a pair is seldom there.
const MOST_BUCKETS: usize = 1 << 15;
const MOST_SERIES: usize = 1 << 16;
/// None of this can spill. One partition has no more, since the others need as much.
const MOST_BYTES: usize = 4 << 20;

/// The rows of `operator`, if it is a final aggregate that has only keys, of which some are times and some are not.
pub(super) fn in_place_of(operator: &Plan) -> Option<Plan> {
    let aggregate = operator.downcast_ref::<AggregateExec>()?;
    let types = || operator.schema().fields().to_vec().into_iter().map(|it| it.data_type().clone());
    let suits = bulk::suits_hash_partitions(aggregate)
        && aggregate.aggr_expr().is_empty()
        && !aggregate.group_expr().has_grouping_set()
        && aggregate.properties().output_ordering().is_none()
        && types().all(|it| bulk::can_be_ranked(&it))
        && types().any(|it| is_time(&it))
        && !types().all(|it| is_time(&it));
    suits.then(|| DistinctExec::of(Arc::clone(operator)))
}

fn is_time(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(..) | DataType::Date32)
}

/// Some of the keys, and a number for each combination of their values.
struct Axis {
    keys: Vec<usize>,
    numbers: Groups,
}

impl Axis {
    fn new(schema: &SchemaRef, of_times: bool) -> Result<Axis> {
        let is_ours = |&key: &usize| is_time(schema.field(key).data_type()) == of_times;
        let keys = Vec::from_iter((0..schema.fields().len()).filter(is_ours));
        Ok(Axis { numbers: Groups::new(Arc::new(schema.project(&keys)?))?, keys })
    }

    fn columns_of(&self, keys: &[ArrayRef]) -> Vectors {
        let columns = self.keys.iter().map(|&it| Vector::Plain(Arc::clone(&keys[it])));
        Vectors { columns: columns.collect(), rows: keys[0].len() }
    }

    /// Its keys' places, and a row for each number.
    fn into_values(mut self) -> Result<(Vec<usize>, Vectors)> {
        let rows = self.numbers.len();
        let column = |it| Ok(Vector::Keys(Dictionary::new(it)?, (0..rows as u32).collect()));
        let columns = self.numbers.take_keys()?.into_iter().map(column).collect::<Result<_>>()?;
        Ok((self.keys, Vectors { columns, rows }))
    }
}

struct Grid {
    series: Axis,
    buckets: Axis,
    /// For each series, a bit for each bucket up to its last.
    bits: Vec<Vec<u8>>,
    bits_bytes: usize,
    memory: MemoryReservation,
}

impl Grid {
    fn new(keys: &SchemaRef, memory: MemoryReservation) -> Result<Grid> {
        let (series, buckets) = (Axis::new(keys, false)?, Axis::new(keys, true)?);
        Ok(Grid { series, buckets, bits: Vec::new(), bits_bytes: 0, memory })
    }

    /// Adds the rows that have these `keys`, unless there may be no room for them.
    fn add(&mut self, keys: &[ArrayRef]) -> Result<bool> {
        let (series, times) = (self.series.columns_of(keys), self.buckets.columns_of(keys));
        let runs = series.runs()?;
        let firsts = Vec::from_iter(series.first_of_each(&runs)?.into_iter().map(Vector::Plain));
        let series = self.series.numbers.assign(&firsts, runs.len())?;
        let buckets = self.buckets.numbers.assign(&times.columns, times.rows)?;
        if series.groups > MOST_SERIES || buckets.groups > MOST_BUCKETS {
            return Ok(false);
        }
        self.bits.resize(series.groups, Vec::new());
        let width = buckets.groups.div_ceil(64) * 8;
        for &series in series.by_row() {
            self.bits_bytes += width - self.bits[series].len();
            if self.bits_bytes > MOST_BYTES {
                return Ok(false);
            }
            let bits = &mut self.bits[series];
            bits.reserve_exact(width - bits.len());
            bits.resize(width, 0);
        }
        let tables = self.series.numbers.size_bytes() + self.buckets.numbers.size_bytes();
        let bytes = self.bits_bytes + size_of_val(&self.bits[..]) + tables;
        if bytes > MOST_BYTES || self.memory.try_resize(bytes).is_err() {
            return Ok(false);
        }
        for (run, &series) in runs.ranges().zip(series.by_row()) {
            let bits = &mut self.bits[series][..];
            buckets.by_row()[run].iter().for_each(|&bucket| set_bit(bits, bucket));
        }
        Ok(true)
    }

    /// Its pairs, so many `rows` at a time.
    fn into_rows(self, rows: usize) -> Result<VectorStream> {
        let Grid { series, buckets, bits, memory, .. } = self;
        if bits.is_empty() {
            return Ok(stream::empty().boxed());
        }
        let axes = [series.into_values()?, buckets.into_values()?];
        let mut pairs = bits.into_iter().zip(0..).flat_map(|(bits, series): (_, u32)| {
            let buckets = BitIndexIterator::new(&bits, 0, 8 * bits.len());
            Vec::from_iter(buckets.map(|bucket| (series, bucket as u32)))
        });
        let next = move || {
            let _reserved = &memory;
            let (series, buckets): (Vec<_>, Vec<_>) = pairs.by_ref().take(rows).unzip();
            (!series.is_empty()).then(|| {
                let (rows, mut columns) = (series.len(), Vec::new());
                for ((keys, values), numbers) in axes.iter().zip([series, buckets]) {
                    columns
                        .extend(keys.iter().zip(values.take(&UInt32Array::from(numbers))?.columns));
                }
                columns.sort_by_key(|(key, _)| **key);
                Ok(Vectors { columns: columns.into_iter().map(|it| it.1).collect(), rows })
            })
        };
        Ok(stream::iter(std::iter::from_fn(next)).boxed())
    }
}

/// Has the same input, partitions and rows as its `operator`.
#[derive(Debug)]
pub(super) struct DistinctExec {
    operator: Plan,
    metrics: ExecutionPlanMetricsSet,
}

impl DistinctExec {
    fn of(operator: Plan) -> Plan {
        Arc::new(DistinctExec { operator, metrics: ExecutionPlanMetricsSet::new() })
    }

    pub(super) fn execute_as_vectors(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<VectorStream> {
        let (operator, schema) = (Arc::clone(&self.operator), self.children()[0].schema());
        let mut input = self.children()[0].execute(partition, Arc::clone(&context))?.fuse();
        let memory = MemoryConsumer::new(format!("Distinct[{partition}]"));
        let mut grid = Grid::new(&schema, memory.register(context.memory_pool()))?;
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let output = async move {
            let (mut held, mut rows, mut fits) = (Vec::<RecordBatch>::new(), 0, true);
            while fits && let Some(batch) = input.try_next().await? {
                rows += batch.num_rows();
                held.extend((batch.num_rows() > 0).then_some(batch));
                while let Some(batch) = held.last().filter(|_| fits && rows >= LEAST_ROWS) {
                    fits = grid.add(batch.columns())?;
                    held.truncate(held.len() - usize::from(fits));
                }
            }
            let pairs = grid.into_rows(context.session_config().batch_size())?;
            if fits && held.is_empty() {
                return Ok(pairs);
            }
            let all = as_batches(pairs, schema).chain(stream::iter(held).map(Ok)).chain(input);
            let groups = bulk::run_in_bulk(operator, all.boxed(), &context)?;
            Result::<VectorStream>::Ok(groups.map_ok(Vectors::from).boxed())
        };
        let output = stream::once(output).try_flatten();
        // Rows come out without any being read, and so without the scan's chances to yield.
        let output = output.and_then(async |it| {
            tokio::task::coop::consume_budget().await;
            Ok(it)
        });
        Ok(output.inspect_ok(move |it| metrics.record_output(it.rows)).boxed())
    }
}

impl DisplayAs for DistinctExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let schema = self.schema();
        let keys = Vec::from_iter(schema.fields().iter().map(|it| it.name().as_str()));
        write!(f, "{}: gby=[{}]", self.name(), keys.join(", "))
    }
}

impl ExecutionPlan for DistinctExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        Ok(as_batches(self.execute_as_vectors(partition, context)?, self.schema()))
    }

    fn name(&self) -> &str {
        "DistinctExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.operator.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.operator.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        with_children(Arc::clone(&self.operator), children).map(DistinctExec::of)
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.operator.apply_expressions(visit)
    }
}
