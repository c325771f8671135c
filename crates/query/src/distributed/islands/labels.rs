//! The labels that tasks give their groups, and which of those groups are open.

use std::sync::Arc;

use apiary_exec::scan::{Vector, VectorStream, Vectors};
use apiary_planner::optimizer::series_order::Splits;
use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef, TimestampMicrosecondType};
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::{StreamExt, TryStreamExt};

use crate::distributed::Plan;
use crate::distributed::exchange::weigh;

const COUNT_BITS: u32 = 42;
/// What stands for a count of zero. A difference of two counts can be below that where rows tie.
const ZERO: i64 = 1 << (COUNT_BITS - 1);

/// A count, and the rows within which it is made. As a number it stays right when another count is subtracted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Label {
    /// Twice the number of the stretch for an unfinished first row, and one more for the others.
    pub place: i64,
    pub count: Option<i64>,
}

impl Label {
    pub(super) fn of(number: i64) -> Label {
        let count = Some(number & ((1 << COUNT_BITS) - 1)).filter(|&it| it != 0);
        Label { place: number >> COUNT_BITS, count: count.map(|it| it - ZERO) }
    }

    fn place_of(stretch: usize, is_of_a_first_row: bool) -> i64 {
        2 * (stretch as i64 + 1) + i64::from(!is_of_a_first_row)
    }

    pub(super) fn number(self) -> i64 {
        (self.place << COUNT_BITS) + self.count.map_or(0, |it| it + ZERO)
    }

    pub(super) fn is_of_a_first_row(self) -> bool {
        self.place % 2 == 0
    }
}

/// `counts`, which are made in the stretch with this number, as labels.
pub(in crate::distributed) fn labels_in(stretch: usize, counts: &Vector) -> Result<Vector> {
    let place = Label::place_of(stretch, false);
    let counts = counts.to_array()?;
    let counts = counts.as_primitive::<Int64Type>();
    let labels = match counts.null_count() {
        0 => counts.unary(|count| Label { place, count: Some(count) }.number()),
        _ => {
            Int64Array::from_iter_values(counts.iter().map(|count| Label { place, count }.number()))
        }
    };
    Ok(Vector::Plain(Arc::new(labels)))
}

/// `rows` with a [`Label`] in place of the last column, which is a count within the stretches that begin at `starts`.
pub(super) fn labelled(
    rows: Plan,
    time: usize,
    starts: &[i64],
    are_first_rows: bool,
) -> Result<Plan> {
    let starts = starts.to_vec();
    let label = move |arguments: &[ColumnarValue]| {
        let arguments = ColumnarValue::values_to_arrays(arguments)?;
        let times = arguments[0].as_primitive::<TimestampMicrosecondType>().values();
        let labels =
            times.iter().zip(arguments[1].as_primitive::<Int64Type>()).map(|(time, count)| {
                let stretch = starts.partition_point(|start| start <= time) - 1;
                Label { place: Label::place_of(stretch, are_first_rows), count }.number()
            });
        Ok(ColumnarValue::Array(Arc::new(Int64Array::from_iter_values(labels))))
    };
    let schema = rows.schema();
    let column =
        |at: usize| Arc::new(Column::new(schema.field(at).name(), at)) as Arc<dyn PhysicalExpr>;
    let (count, types) =
        (schema.fields().len() - 1, vec![schema.field(time).data_type().clone(), DataType::Int64]);
    let function =
        create_udf("label", types, DataType::Int64, Volatility::Immutable, Arc::new(label));
    let arguments = vec![column(time), column(count)];
    let label = ScalarFunctionExpr::try_new(function.into(), arguments, &schema, Arc::default())?;
    let outputs = (0..count).map(column).chain([Arc::new(label) as _]);
    let names = schema.fields().iter().map(|field| field.name().clone());
    Ok(Arc::new(ProjectionExec::try_new(outputs.zip(names), rows)?))
}

/// Numbers the different values of some columns, together with one more integer.
pub(super) struct Numbers(Box<dyn GroupValues>);

impl Numbers {
    pub(super) fn new(schema: &Schema, keys: &[usize]) -> Result<Numbers> {
        let types = keys.iter().map(|&key| schema.field(key).data_type().clone());
        let fields = types.chain([DataType::Int64]).map(|it| Field::new("", it, true));
        let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
        new_group_values(schema, &GroupOrdering::None).map(Numbers)
    }

    pub(super) fn of(
        &mut self,
        batch: &RecordBatch,
        keys: &[usize],
        more: Int64Array,
    ) -> Result<Vec<usize>> {
        let keys = keys.iter().map(|&key| Arc::clone(batch.column(key)));
        let (keys, mut numbers) = (keys.chain([Arc::new(more) as ArrayRef]), Vec::new());
        self.0.intern(&Vec::from_iter(keys), &mut numbers)?;
        Ok(numbers)
    }
}

/// The columns of partial groups that tell their series, and their label.
#[derive(Clone)]
pub(in crate::distributed) struct OpenGroups {
    pub(super) keys: Vec<usize>,
    pub(super) label: usize,
}

impl OpenGroups {
    /// Splits `groups` into those whose label lies between two others of their series and stretch, and the rest.
    /// One that is the first or the last so far is held until the end, since more of it may follow.
    pub(in crate::distributed) fn split(
        self,
        mut groups: VectorStream,
        schema: SchemaRef,
        memory: MemoryReservation,
    ) -> Result<Splits> {
        let (mut numbers, mut spans) = (Numbers::new(&schema, &self.keys)?, Vec::new());
        let mut split = move |batch: &RecordBatch| {
            let labels = batch.column(self.label).as_primitive::<Int64Type>();
            let series = numbers.of(batch, &self.keys, labels.unary(|it| Label::of(it).place))?;
            spans.resize(numbers.0.len(), [i64::MAX, i64::MIN]);
            for (&series, &label) in series.iter().zip(labels.values()) {
                spans[series] = [label.min(spans[series][0]), label.max(spans[series][1])];
            }
            let is_open = |row: usize| spans[series[row]].contains(&labels.value(row));
            let is_open = BooleanBuffer::collect_bool(labels.len(), is_open);
            let closed = filter_record_batch(batch, &BooleanArray::from(!&is_open))?;
            Result::<_>::Ok((Vectors::from(closed), filter_record_batch(batch, &is_open.into())?))
        };
        let splits = async_stream::try_stream! {
            let mut held = Vec::new();
            while let Some(batch) = groups.try_next().await? {
                let (closed, open) = split(&batch.to_batch(&schema)?)?;
                memory.try_grow(weigh(&open))?;
                held.push(open);
                yield (Some(closed), None);
            }
            for batch in held {
                let (closed, open) = split(&batch)?;
                yield (Some(closed), Some(open));
            }
        };
        Ok(splits.boxed())
    }
}
