//! Carrying counts forward from one stretch of time to the next.

use std::fmt;
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use arrow::row::{RowConverter, SortField};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties, execute_stream,
};
use futures::TryStreamExt;

use super::labels::{Label, Numbers};
use super::shape::Count;
use crate::distributed::Plan;

/// Yields the partial groups of its first input, with labels that count from the beginning of time. Each other
/// input has, for one count, the first and the last row of every series in every stretch.
#[derive(Debug)]
pub(super) struct CarryExec {
    inputs: Vec<Plan>,
    counts: Arc<[Count]>,
    label: usize,
    properties: Arc<PlanProperties>,
}

impl CarryExec {
    pub(super) fn over(inputs: Vec<Plan>, counts: Arc<[Count]>, label: usize) -> Plan {
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(inputs[0].schema()),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Incremental,
            Boundedness::Bounded,
        ));
        Arc::new(CarryExec { inputs, counts, label, properties })
    }
}

/// What one count has come to before each [place](Label::place) of each series.
struct Carried {
    series: Numbers,
    /// In order.
    totals: Vec<((usize, i64), Option<i64>)>,
    _memory: MemoryReservation,
}

/// As in SQL, a sum is NULL until it has a term.
fn add(a: Option<i64>, b: Option<i64>) -> Option<i64> {
    a.into_iter().chain(b).reduce(|a, b| a + b)
}

fn zeros(batch: &RecordBatch) -> Int64Array {
    Int64Array::from_value(0, batch.num_rows())
}

impl Carried {
    async fn read(count: &Count, ends: &Plan, context: &Arc<TaskContext>) -> Result<Carried> {
        let (schema, memory) =
            (ends.schema(), MemoryConsumer::new("Carry").register(context.memory_pool()));
        let field = |&key: &usize| SortField::new(schema.field(key).data_type().clone());
        let converter = RowConverter::new(count.order.iter().map(field).collect())?;
        let (mut series, mut orders) =
            (Numbers::new(&schema, &count.keys)?, converter.empty_rows(0, 0));
        let mut rows = Vec::new();
        let mut batches = execute_stream(Arc::clone(ends), Arc::clone(context))?;
        while let Some(batch) = batches.try_next().await? {
            let labels = batch.column(batch.num_columns() - 1).as_primitive::<Int64Type>();
            let numbers = series.of(&batch, &count.keys, zeros(&batch))?;
            let new = numbers.into_iter().zip(labels.values()).zip(orders.num_rows()..);
            rows.extend(new.map(|((series, &label), row)| (series, label, row)));
            let order = count.order.iter().map(|&key| Arc::clone(batch.column(key)));
            converter.append(&mut orders, &Vec::from_iter(order))?;
            memory.try_resize(orders.size() + 2 * size_of_val(&rows[..]))?;
        }
        rows.sort_unstable();

        let place_of = |&(series, label, _): &(usize, i64, usize)| (series, Label::of(label).place);
        let mut places = rows.chunk_by(|a, b| place_of(a) == place_of(b)).peekable();
        let (mut totals, mut so_far) = (Vec::new(), None);
        while let Some([.., last]) = places.next() {
            let ((series, place), label) = (place_of(last), Label::of(last.1));
            let next = places.peek().copied().unwrap_or_default();
            // A first row's frame has the rows that tie with it, which its task has counted.
            let peer = next.iter().find(|next| {
                label.is_of_a_first_row()
                    && count.boundaries.counts_peers()
                    && place_of(next) == (series, place + 1)
                    && orders.row(next.2) == orders.row(last.2)
            });
            totals.push(((series, place), add(so_far, peer.and_then(|it| Label::of(it.1).count))));
            so_far = add(so_far, label.count).filter(|_| next.iter().any(|it| it.0 == series));
        }
        memory.try_resize(size_of_val(&totals[..]))?;
        Ok(Carried { series, totals, _memory: memory })
    }

    /// The total before each of `groups`, which have these `labels`.
    fn before(
        &mut self,
        groups: &RecordBatch,
        keys: &[usize],
        labels: &[Label],
    ) -> Result<Vec<Option<i64>>> {
        let total = |(series, label): (usize, &Label)| {
            let found = self.totals.binary_search_by_key(&(series, label.place), |it| it.0);
            let found = found.map_err(|_| internal_datafusion_err!("an island has lost its count"));
            Ok(self.totals[found?].1)
        };
        self.series.of(groups, keys, zeros(groups))?.into_iter().zip(labels).map(total).collect()
    }
}

impl DisplayAs for CarryExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for CarryExec {
    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (inputs, counts, label) = (self.inputs.clone(), Arc::clone(&self.counts), self.label);
        let schema = self.schema();
        let batches = async_stream::try_stream! {
            let mut carried = Vec::new();
            for (count, ends) in counts.iter().zip(&inputs[1..]) {
                carried.push(Carried::read(count, ends, &context).await?);
            }
            for await groups in execute_stream(Arc::clone(&inputs[0]), context)? {
                let groups = groups?;
                let labels = groups.column(label).as_primitive::<Int64Type>().values();
                let mut labels = Vec::from_iter(labels.iter().map(|&it| Label::of(it)));
                for ((count, carried), sign) in counts.iter().zip(&mut carried).zip([1, -1]) {
                    let totals = carried.before(&groups, &count.group_keys, &labels)?;
                    for (label, total) in labels.iter_mut().zip(totals) {
                        label.count = add(label.count, total.map(|it| sign * it));
                    }
                }
                let labels = labels.into_iter().map(|it| Label { place: 0, ..it }.number());
                let mut columns = groups.columns().to_vec();
                columns[label] = Arc::new(Int64Array::from_iter_values(labels));
                yield RecordBatch::try_new(Arc::clone(&schema), columns)?;
            }
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn name(&self) -> &str {
        "CarryExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        self.inputs.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(CarryExec::over(children, Arc::clone(&self.counts), self.label))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }
}
