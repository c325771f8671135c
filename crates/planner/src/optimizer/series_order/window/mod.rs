//! Window functions in order of time, for input in [`series`] order or [`sorted`].
//!
//! An operator holds for each series only the rows that a frame can still reach and those that wait for
//! their successors ([`buffer`]). A batch of new rows is put behind those, series by series, and
//! then each function ([`call`]) is evaluated for the whole batch at once, over its [`frame`]s.
//!
//! A key of `PARTITION BY` that rises with time, such as the day, is called a *period* here. It needs
//! no state of its own, because a series is done with one period when it begins the next.

mod boundaries;
mod buffer;
mod call;
mod ends;
mod filter;
mod frame;
mod functions;
mod halo;
mod reach;
mod rows;
mod series;
mod sorted;
mod stretch;

use std::fmt;
use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{LexOrdering, PhysicalExpr, PhysicalSortExpr, ScalarFunctionExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, WindowExpr};
use datafusion::physical_plan::{ExecutionPlanProperties, InputOrderMode, Partitioning};
use futures::future::ready;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

pub use self::boundaries::Boundaries;
use self::buffer::Buffer;
use self::call::Call;
pub use self::filter::FilterWindowArguments;
pub use self::halo::{Halo, MOST_HALO_MICROS};
pub use self::reach::{Reach, bucket_of};
pub use self::series::SeriesWindowExec;
pub use self::sorted::{EvaluateSortedWindows, SortedWindowExec};
pub use self::stretch::{Seam, Splits, Stretch};
use apiary_dialect::functions::time::is_utc;
use apiary_dialect::limits::limited_window;
use apiary_exec::runtime::meter::Meter;
use apiary_exec::scan::{Direction, Vector, VectorStream, Vectors, series_batch_rows};

use super::Plan;
use crate::optimizer::fusion::vectors_of;

type Expr = Arc<dyn PhysicalExpr>;

/// The order in which rows come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Input {
    /// No time is NULL.
    InSeriesOrder,
    /// By all the keys of the window.
    Sorted { nulls_first: bool },
}

/// Functions that share a `PARTITION BY` and an `ORDER BY`.
#[derive(Debug)]
struct Window {
    input: Input,
    /// The keys of `PARTITION BY` that tell series apart.
    series: Vec<Expr>,
    /// The others, which never fall as time rises.
    periods: Vec<Expr>,
    /// The number of the time column.
    time: usize,
    direction: Direction,
    /// What orders rows of equal time.
    tie_breaks: Vec<PhysicalSortExpr>,
    calls: Vec<Call>,
    /// That of the input, with each column that is only passed on given the type `Null`.
    operands: SchemaRef,
    /// The same as DataFusion has them.
    originals: Vec<Arc<dyn WindowExpr>>,
    schema: SchemaRef,
}

impl Window {
    /// That of `operator`, if it is in order of the column `time` and all that it asks for is supported.
    fn of(operator: &Plan, time: usize, input: Input) -> Option<Window> {
        let (originals, columns) = (calls_of(operator)?, operator.children()[0].schema());
        Window::of_calls(originals, &columns, operator.schema(), time, input)
    }

    /// The same for functions that take rows of these `columns` and yield those of `schema`.
    fn of_calls(
        originals: &[Arc<dyn WindowExpr>],
        columns: &Schema,
        schema: SchemaRef,
        time: usize,
        input: Input,
    ) -> Option<Window> {
        let DataType::Timestamp(TimeUnit::Microsecond, zone) = columns.field(time).data_type()
        else {
            return None;
        };
        let first = originals.first().filter(|_| zone.as_deref().is_none_or(is_utc))?;
        let (keys, order) = (first.partition_by(), first.order_by());
        let is_time = |expr: &Expr| expr.downcast_ref().map(Column::index) == Some(time);
        let (periods, series): (Vec<_>, Vec<_>) = keys
            .iter()
            .cloned()
            .partition(|key| input != Input::InSeriesOrder || rises_with(key, time));
        let (direction, tie_breaks) = match order {
            [by, rest @ ..] if is_time(&by.expr) && by.options.descending => {
                (Direction::Backwards, rest)
            }
            [by, rest @ ..] if is_time(&by.expr) => (Direction::Forwards, rest),
            _ if keys.iter().any(is_time) || order.is_empty() && !periods.is_empty() => {
                (Direction::Forwards, order)
            }
            _ => return None,
        };
        // There is state for each different key, and such keys differ in most rows.
        let has_few_values = |key: &Expr| {
            key.data_type(columns)
                .is_ok_and(|it| !it.is_floating() && !it.is_nested() && it != DataType::Null)
        };
        let is_comparable = |key: &Expr| key.data_type(columns).is_ok_and(|it| !it.is_nested());
        let is_alike =
            |it: &Arc<dyn WindowExpr>| it.partition_by() == keys && it.order_by() == order;
        // Rows that are kept are evaluated again.
        let mut exprs = originals.iter().flat_map(|it| it.expressions());
        let is_steady = !exprs.any(|it| is_volatile(&it))
            && !keys.iter().chain(order.iter().map(|it| &it.expr)).any(is_volatile);
        let is_supported = is_steady
            && series.iter().all(has_few_values)
            && periods.iter().chain(tie_breaks.iter().map(|it| &it.expr)).all(is_comparable)
            && originals.iter().all(is_alike);
        let calls = originals.iter().map(|it| Call::of(it.as_ref(), columns, time));
        let calls: Vec<_> = calls.collect::<Option<_>>().filter(|_| is_supported)?;
        if periods.is_empty() && calls.iter().any(Call::waits_for_the_last_row) {
            return None;
        }
        let (tie_breaks, originals) = (tie_breaks.to_vec(), originals.to_vec());
        let read = calls.iter().flat_map(|call| &call.arguments).chain(&periods);
        let read = read.chain(tie_breaks.iter().map(|key| &key.expr));
        let reads_times = !tie_breaks.is_empty() || !calls.iter().all(Call::only_counts_rows);
        let operands = only(columns, reads_times.then_some(time), read);
        Some(Window {
            operands,
            input,
            series,
            periods,
            time,
            direction,
            tie_breaks,
            calls,
            originals,
            schema,
        })
    }

    /// `input` in order of the window's keys. Rows that tie are put in order of `last_key`.
    fn sorted(&self, input: Plan, last_key: Option<PhysicalSortExpr>) -> Result<Plan> {
        let calls = &self.originals;
        let keys = calls[0].partition_by().iter().cloned().map(PhysicalSortExpr::new_default);
        let order = keys.chain(calls[0].order_by().to_vec()).chain(last_key);
        let order = LexOrdering::new(order).expect("one of them has the time");
        let partitions = input.output_partitioning().partition_count();
        let dealt: Plan = match calls[0].partition_by() {
            [] => Arc::new(CoalescePartitionsExec::new(input)),
            keys => {
                let by_keys = Partitioning::Hash(keys.to_vec(), partitions);
                Arc::new(RepartitionExec::try_new(input, by_keys)?)
            }
        };
        Ok(Arc::new(SortExec::new(order, dealt).with_preserve_partitioning(true)))
    }

    /// The same rows by way of that sort, which can spill and needs no order of `input`.
    fn after_a_sort(&self, input: Plan, last_key: Option<PhysicalSortExpr>) -> Result<Plan> {
        let partitions = input.output_partitioning().partition_count();
        let (calls, sorted) = (self.originals.clone(), self.sorted(input, last_key)?);
        let window: Plan = match calls.iter().all(|call| call.uses_bounded_memory()) {
            true => Arc::new(BoundedWindowAggExec::try_new(
                calls,
                sorted,
                InputOrderMode::Sorted,
                true,
            )?),
            false => Arc::new(WindowAggExec::try_new(calls, sorted, true)?),
        };
        let ours = SortedWindowExec::in_place_of(&window);
        let window = ours.or_else(|| limited_window(&window)).unwrap_or(window);
        if window.output_partitioning().partition_count() == partitions {
            return Ok(window);
        }
        Ok(Arc::new(RepartitionExec::try_new(window, Partitioning::RoundRobinBatch(partitions))?))
    }

    /// Whether it is left to put the rows of equal time in order.
    fn breaks_ties(&self) -> bool {
        self.input == Input::InSeriesOrder && !self.tie_breaks.is_empty()
    }

    /// The times of `rows`, which are never NULL, as numbers that rise in the window's order.
    fn instants_of(&self, rows: &Vectors) -> Result<ScalarBuffer<i64>> {
        Ok(self.direction.instants(&rows.columns[self.time].to_array()?))
    }

    fn operands_of(&self, input: &Vectors) -> Vectors {
        let columns = input.columns.iter().zip(self.operands.fields());
        let columns = columns.map(|(column, field)| match field.data_type() {
            DataType::Null => Vector::Plain(new_null_array(&DataType::Null, input.rows)),
            _ => column.clone(),
        });
        Vectors { columns: columns.collect(), rows: input.rows }
    }

    fn execute(
        self: &Arc<Self>,
        input: &Plan,
        partition: usize,
        context: Arc<TaskContext>,
        metrics: &ExecutionPlanMetricsSet,
    ) -> Result<VectorStream> {
        let (window, columns, of_query) = (Arc::clone(self), input.schema(), Arc::clone(&context));
        let begin = move || Buffer::new(&window, Arc::clone(&columns), partition, &of_query);
        let steps = Step::of(vectors_of(input, partition, Arc::clone(&context))?);
        let answers = evaluate(steps, begin, partition, &context, metrics);
        Ok(answers.try_filter_map(|(rows, _)| ready(Ok(rows))).boxed())
    }
}

/// The next of a window's input.
struct Step {
    rows: Option<Vectors>,
    /// Whether every series so far ends with them.
    is_last: bool,
}

impl Step {
    fn of(input: VectorStream) -> BoxStream<'static, Result<Step>> {
        let steps = input.map_ok(|rows| Step { rows: Some(rows), is_last: false });
        steps.chain(stream::iter([Ok(Step { rows: None, is_last: true })])).boxed()
    }
}

/// The state of one partition of a window.
trait Evaluation: Send + 'static {
    fn push(&mut self, step: Step) -> Result<()>;

    /// Some rows, perhaps none, and any that are put aside. `None` if more input is needed.
    fn answer_some(&mut self) -> Result<Option<(Vectors, Option<RecordBatch>)>>;
}

/// Puts `steps` through an evaluation, of which it has `begin` make another after each last step.
fn evaluate<E: Evaluation>(
    mut steps: BoxStream<'static, Result<Step>>,
    begin: impl Fn() -> Result<E> + Send + 'static,
    partition: usize,
    context: &Arc<TaskContext>,
    metrics: &ExecutionPlanMetricsSet,
) -> Splits {
    let meter = Meter::new(partition, context);
    let metrics = BaselineMetrics::new(metrics, partition);
    let batch_rows = series_batch_rows(context);
    let batches = async_stream::try_stream! {
        let mut unfinished = None;
        while let Some(step) = steps.try_next().await? {
            let mut timer = metrics.elapsed_compute().timer();
            let (mut evaluation, is_last) = (unfinished.take().map_or_else(&begin, Ok)?, step.is_last);
            evaluation.push(step)?;
            while let Some((batch, aside)) = meter.during(|| evaluation.answer_some())? {
                timer.stop();
                metrics.record_output(batch.rows);
                for first in (0..batch.rows).step_by(2 * batch_rows) {
                    yield (Some(batch.slice(first..batch.rows.min(first + 2 * batch_rows))), None);
                }
                if aside.is_some() {
                    yield (None, aside);
                }
                meter.reset();
                tokio::task::coop::consume_budget().await;
                timer.restart();
            }
            unfinished = (!is_last).then_some(evaluation);
        }
    };
    batches.boxed()
}

impl fmt::Display for Window {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let names: Vec<_> = self.originals.iter().map(|call| call.name()).collect();
        write!(f, "[{}]", names.join(", "))
    }
}

/// `schema` with the type `Null` for all columns but `time` and those in `exprs`.
fn only<'a>(
    schema: &Schema,
    time: Option<usize>,
    exprs: impl Iterator<Item = &'a Expr>,
) -> SchemaRef {
    let read: Vec<_> = exprs.flat_map(collect_columns).map(|it| it.index()).chain(time).collect();
    let fields =
        schema.fields().iter().enumerate().map(|(index, field)| match read.contains(&index) {
            true => Arc::clone(field),
            false => Arc::new(Field::new(field.name(), DataType::Null, true)),
        });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// The functions of `operator`, if it is one of DataFusion's windows.
fn calls_of(operator: &Plan) -> Option<&[Arc<dyn WindowExpr>]> {
    let bounded = operator.downcast_ref().map(BoundedWindowAggExec::window_expr);
    bounded.or(operator.downcast_ref().map(WindowAggExec::window_expr))
}

/// Whether `expr` is a function of the column `time` that never falls as it rises. A local day or
/// hour can fall, when the clocks go back.
fn rises_with(expr: &Expr, time: usize) -> bool {
    let Some(call) = expr.downcast_ref::<ScalarFunctionExpr>() else {
        return expr.downcast_ref().map(Column::index) == Some(time);
    };
    match (call.name(), call.args()) {
        ("date_of" | boundaries::STRETCH_OF, [it]) => rises_with(it, time),
        ("date_trunc" | "date_bin" | "time_bucket", [width, it]) => {
            width.is::<Literal>() && rises_with(it, time)
        }
        ("date_bin", [width, it, origin]) => {
            width.is::<Literal>() && origin.is::<Literal>() && rises_with(it, time)
        }
        _ => false,
    }
}
