//! The operator that drops the rows. What it remembers only lets it drop more, so it can forget at any time.

use std::fmt;
use std::sync::Arc;

use apiary_exec::scan::{Calculator, Mask, Vectors, coalesced};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::tree_node::{TreeNodeIterator, TreeNodeRecursion};
use datafusion::common::{Result, Statistics};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::statistics::{ChildStats, StatisticsArgs};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::TryStreamExt;
use futures::future::ready;

use super::{Expr, Plan, Ranking};
use crate::optimizer::bulk::runs::places;
use crate::optimizer::fusion::{Groups, calculator, vectors_of};

/// The most that one partition remembers.
const MOST_BYTES: usize = 8 << 20;

/// If most of this many rows have been kept, the groups are too small, and the rest are passed on unseen.
const TRIAL_ROWS: usize = 500_000;

/// The best values that one partition has seen.
struct Leaders {
    ranking: Arc<Ranking>,
    /// The keys, and then what is ranked.
    operands: Calculator,
    groups: Groups,
    /// For each group and rank, the [place](places) that holds it so far.
    best: Vec<i64>,
}

impl Leaders {
    fn new(ranking: &Arc<Ranking>, input: &SchemaRef) -> Result<Leaders> {
        let keys = ranking.keys.iter().map(|key| Ok(Field::new("", key.data_type(input)?, true)));
        let operands = Vec::from_iter(ranking.keys.iter().chain([&ranking.by.expr]).cloned());
        Ok(Leaders {
            ranking: Arc::clone(ranking),
            operands: calculator(&operands, input)?,
            groups: Groups::new(Arc::new(Schema::new(keys.collect::<Result<Vec<_>>>()?)))?,
            best: Vec::new(),
        })
    }

    fn size_bytes(&self) -> usize {
        self.groups.size_bytes() + self.best.capacity() * size_of::<i64>()
    }

    /// Takes note of `batch`, and says which of its rows may still be among the first.
    fn admit(&mut self, batch: &Vectors) -> Result<Mask> {
        let Ranking { ref by, ranks, is_dense, .. } = *self.ranking;
        let mut keys = self.operands.apply(batch)?.columns;
        let places = places(&keys.pop().expect("something is ranked").to_array()?, by.options)?;
        let assignment = self.groups.assign(&keys, batch.rows)?;
        let groups = assignment.by_row();
        self.best.resize(assignment.groups * ranks, i64::MAX);
        let last_of = |group: usize| group * ranks + ranks - 1;
        for (&place, &group) in places.iter().zip(groups) {
            if place < self.best[last_of(group)] {
                let best = &mut self.best[group * ranks..][..ranks];
                let rank = best.partition_point(|&other| other < place);
                if !is_dense || best[rank] != place {
                    best.copy_within(rank..ranks - 1, rank + 1);
                    best[rank] = place;
                }
            }
        }
        Ok(Mask::new(BooleanBuffer::collect_bool(batch.rows, |row| {
            places[row] <= self.best[last_of(groups[row])]
        })))
    }
}

/// Yields some rows of each partition of its input, in their order.
#[derive(Debug)]
pub struct TopRowsExec {
    ranking: Arc<Ranking>,
    input: Plan,
    metrics: ExecutionPlanMetricsSet,
}

impl TopRowsExec {
    pub(super) fn above(input: Plan, ranking: Arc<Ranking>) -> Plan {
        Arc::new(Self { ranking, input, metrics: ExecutionPlanMetricsSet::new() })
    }
}

impl DisplayAs for TopRowsExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let Ranking { keys, by, ranks, .. } = &*self.ranking;
        let keys = Vec::from_iter(keys.iter().map(Expr::to_string)).join(", ");
        write!(f, "{}: {ranks} of each [{keys}] by {by}", self.name())
    }
}

impl ExecutionPlan for TopRowsExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (ranking, schema) = (Arc::clone(&self.ranking), self.schema());
        let memory = MemoryConsumer::new(format!("TopRows[{partition}]"));
        let memory = memory.with_can_spill(true).register(context.memory_pool());
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let (mut leaders, mut seen_rows, mut kept_rows) = (Leaders::new(&ranking, &schema)?, 0, 0);
        let mut narrow = move |mut batch: Vectors| {
            let _timer = metrics.elapsed_compute().timer();
            let is_in_vain =
                |seen_rows, kept_rows| seen_rows >= TRIAL_ROWS && kept_rows > seen_rows / 4 * 3;
            if !is_in_vain(seen_rows, kept_rows) {
                let kept = leaders.admit(&batch)?;
                (seen_rows, kept_rows) = (seen_rows + batch.rows, kept_rows + kept.rows());
                let bytes = leaders.size_bytes();
                if is_in_vain(seen_rows, kept_rows)
                    || bytes > MOST_BYTES
                    || memory.try_resize(bytes).is_err()
                {
                    leaders = Leaders::new(&ranking, &schema)?;
                    memory.free();
                }
                match kept.rows() {
                    0 => return Ok(None),
                    rows if rows < batch.rows => batch = batch.filter(&kept)?,
                    _ => {}
                }
            }
            metrics.record_output(batch.rows);
            batch.to_batch(&schema).map(Some)
        };
        let batch_rows = context.session_config().batch_size();
        let batches = vectors_of(&self.input, partition, context)?
            .try_filter_map(move |it| ready(narrow(it)));
        Ok(Box::pin(RecordBatchStreamAdapter::new(
            self.schema(),
            coalesced(batches, self.schema(), batch_rows),
        )))
    }

    fn name(&self) -> &str {
        "TopRowsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::above(children.swap_remove(0), Arc::clone(&self.ranking)))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.ranking.keys.iter().chain([&self.ranking.by.expr]).apply_until_stop(visit)
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        vec![ChildStats::At(partition)]
    }

    fn statistics_from_inputs(
        &self,
        inputs: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        Ok(Arc::new(Statistics::clone(&inputs[0]).to_inexact()))
    }
}
