//! The physical operator. Its input is in order of series and bucket, and it holds one series at a time.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, TimestampMicrosecondArray};
use arrow::compute::{SortOptions, concat_batches};
use arrow::datatypes::{SchemaRef, TimestampMicrosecondType as Micros};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{
    Distribution, EquivalenceProperties, LexOrdering, OrderingRequirements, Partitioning,
    PhysicalExpr, PhysicalSortExpr,
};
use datafusion::physical_plan::coop::make_cooperative;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties,
    InputDistributionRequirements, PlanProperties, apply_expression_roots,
};
use futures::TryStreamExt;

use super::series::Layout;
use crate::functions::time::DAY_MICROS;
use crate::time_series::{Plan, bytes_of};

/// For one series: every second of eleven days, or every minute of nearly two years.
const MOST_BUCKETS: i128 = 1_000_000;

/// Which buckets every series is to have.
#[derive(Debug)]
pub(super) struct Grid {
    /// All are over this, which is one column of times.
    pub(super) schema: SchemaRef,
    pub(super) bucketing: Arc<dyn PhysicalExpr>,
    pub(super) width: Arc<dyn PhysicalExpr>,
    pub(super) bounds: Vec<(Operator, Arc<dyn PhysicalExpr>)>,
}

impl Grid {
    /// Their starts, in order. These come from the aggregate's own function, so they are its buckets
    /// whatever months and changes of the clocks do to them.
    fn buckets(&self) -> Result<Vec<i64>> {
        let (mut first, mut last) = (i64::MIN, i64::MAX);
        for (operator, bound) in &self.bounds {
            let ScalarValue::TimestampMicrosecond(Some(bound), _) = self.constant(bound)? else {
                return exec_err!("gaps cannot be filled up to a bound that is NULL");
            };
            match operator {
                Operator::Gt => first = first.max(bound.saturating_add(1)),
                Operator::GtEq => first = first.max(bound),
                Operator::Lt => last = last.min(bound.saturating_sub(1)),
                _ => last = last.min(bound),
            }
        }
        let ScalarValue::IntervalMonthDayNano(Some(width)) = self.constant(&self.width)? else {
            return exec_err!("the width of buckets cannot be NULL");
        };
        let days = i128::from(width.months) * 28 + i128::from(width.days);
        let width = days * i128::from(DAY_MICROS) + i128::from(width.nanoseconds / 1000);
        if width <= 0 {
            return exec_err!("a bucket is at least a microsecond wide");
        }
        let steps = (i128::from(last) - i128::from(first)).div_euclid(width);
        if steps >= MOST_BUCKETS {
            return exec_err!(
                "gaps are filled in up to {MOST_BUCKETS} buckets, and these are {}",
                steps + 1
            );
        }

        // Even steps can miss a short bucket, which is then the one before a bucket that was found.
        let mut times: Vec<_> =
            (0..=steps).map(|step| (i128::from(first) + step * width) as i64).collect();
        times.extend((first <= last).then_some(last));
        let mut buckets = BTreeSet::new();
        while !times.is_empty() {
            let starts = self.bucketing.evaluate(&self.batch(times.into())?)?.into_array(1)?;
            let starts = starts.as_primitive::<Micros>().iter().flatten();
            times =
                starts.filter(|&it| buckets.insert(it) && it > first).map(|it| it - 1).collect();
        }
        Ok(buckets.into_iter().collect())
    }

    fn constant(&self, expr: &Arc<dyn PhysicalExpr>) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&expr.evaluate(&self.batch(vec![0].into())?)?.into_array(1)?, 0)
    }

    fn batch(&self, times: TimestampMicrosecondArray) -> Result<RecordBatch> {
        let times = times.with_data_type(self.schema.field(0).data_type().clone());
        Ok(RecordBatch::try_new(Arc::clone(&self.schema), vec![Arc::new(times)])?)
    }
}

#[derive(Debug)]
pub struct GapFillExec {
    input: Plan,
    grid: Arc<Grid>,
    layout: Arc<Layout>,
    properties: Arc<PlanProperties>,
}

impl GapFillExec {
    pub(super) fn new(input: Plan, grid: Arc<Grid>, layout: Arc<Layout>) -> GapFillExec {
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new_with_orderings(Arc::clone(&layout.schema), [order(&layout)]),
            Partitioning::UnknownPartitioning(input.output_partitioning().partition_count()),
            EmissionType::Incremental,
            Boundedness::Bounded,
        ));
        GapFillExec { input, grid, layout, properties }
    }

    pub fn has_keys(&self) -> bool {
        !self.layout.keys.is_empty()
    }
}

fn column(layout: &Layout, index: usize) -> Arc<dyn PhysicalExpr> {
    Arc::new(Column::new(layout.schema.field(index).name(), index))
}

fn order(layout: &Layout) -> Vec<PhysicalSortExpr> {
    let options = SortOptions { descending: false, nulls_first: false };
    let columns = layout.keys.iter().chain([&layout.bucket]);
    columns.map(|&index| PhysicalSortExpr::new(column(layout, index), options)).collect()
}

impl ExecutionPlan for GapFillExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (grid, layout) = (Arc::clone(&self.grid), Arc::clone(&self.layout));
        let memory =
            MemoryConsumer::new(format!("GapFill[{partition}]")).register(context.memory_pool());
        let batch_rows = context.session_config().batch_size();
        let mut input = self.input.execute(partition, context)?;
        let rows = async_stream::try_stream! {
            let buckets = grid.buckets()?;
            // The rows of the last series so far, which may go on in the next batch.
            let (mut open, mut open_bytes) = (Vec::<RecordBatch>::new(), 0);
            loop {
                let batch = input.try_next().await?;
                let (whole, is_last) = match batch {
                    Some(batch) if batch.num_rows() == 0 => continue,
                    Some(batch) => {
                        let start = layout.start_of_last_series(open.last(), &batch)?;
                        // For the batch, its copy, and the neighbours of its rows.
                        let bytes = 3 * bytes_of(&batch)?;
                        memory.try_resize(size_of_val(&buckets[..]) + open_bytes + bytes)?;
                        let Some(start) = start else {
                            open.push(batch);
                            open_bytes += bytes;
                            continue;
                        };
                        let rest = batch.slice(start, batch.num_rows() - start);
                        open.push(batch.slice(0, start));
                        open_bytes = bytes;
                        (std::mem::replace(&mut open, vec![rest]), false)
                    }
                    None => (std::mem::take(&mut open), true),
                };
                let whole = concat_batches(&input.schema(), &whole)?;
                for batch in layout.filled(&whole, &buckets, batch_rows)? {
                    yield batch?;
                }
                if is_last {
                    break;
                }
            }
        };
        // One row of input can make a million.
        Ok(make_cooperative(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows))))
    }

    fn input_distribution_requirements(&self) -> InputDistributionRequirements {
        let keys = self.layout.keys.iter().map(|&index| column(&self.layout, index));
        InputDistributionRequirements::new(vec![match self.has_keys() {
            true => Distribution::KeyPartitioned(keys.collect()),
            false => Distribution::SinglePartition,
        }])
    }

    fn required_input_ordering(&self) -> Vec<Option<OrderingRequirements>> {
        vec![LexOrdering::new(order(&self.layout)).map(OrderingRequirements::from)]
    }

    fn name(&self) -> &str {
        "GapFillExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        let (grid, layout) = (Arc::clone(&self.grid), Arc::clone(&self.layout));
        Ok(Arc::new(GapFillExec::new(children.swap_remove(0), grid, layout)))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        apply_expression_roots(self.grid.bounds.iter().map(|(_, bound)| bound), visit)
    }
}

impl DisplayAs for GapFillExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let name = |index: usize| self.layout.schema.field(index).name();
        write!(f, "GapFillExec: {}", name(self.layout.bucket))?;
        self.grid
            .bounds
            .iter()
            .try_for_each(|(operator, bound)| write!(f, ", {operator} {bound}"))?;
        self.layout.keys.iter().try_for_each(|&key| write!(f, ", by {}", name(key)))?;
        self.layout
            .fills
            .iter()
            .try_for_each(|(at, fill)| write!(f, ", {} by {:?}", name(*at), fill.method))
    }
}
