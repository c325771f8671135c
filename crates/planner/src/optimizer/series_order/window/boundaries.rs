//! Evaluating a window on each stretch of time by itself, and mending the rows at their boundaries.
//!
//! If no frame reaches more than a few rows, all rows of a series in a stretch get the right answer
//! but for the first few and the last few. Those are *unfinished*. With the rows that their frames
//! reach, they are the *boundaries*. The boundaries of all stretches have, for each unfinished row, the same
//! neighbours as the whole table has, so the same window over just the boundaries finishes them.
//!
//! ```text
//! lag(x), one series    | 1 2 3 4 5 | 6 7 8 9 |
//! finished              |   2 3 4 5 |   7 8 9 |
//! boundaries                 | 1       5 | 6     9 |      of which 1 and 6 are unfinished
//! ```
//!
//! Such windows can be *stacked*, as when `lead` finds how long each change that `lag` has found lasts. The upper one
//! takes the rows that the lower has finished for the whole of the stretch. The others lie before those or after
//! them, so once they are mended they are just more unfinished rows of the upper window.
//!
//! A running count leaves no row unfinished, but begins again in each stretch. Its boundaries are the first and
//! the last row, with their counts, from which the count before each stretch follows.

use std::sync::Arc;

use apiary_dialect::functions::window::row_number;
use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::scan::{Direction, Mask, Vector, Vectors};
use arrow::array::{AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef, TimestampMicrosecondType};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::functions_window::lead_lag::lead_udwf;
use datafusion::logical_expr::{ColumnarValue, Volatility, WindowFrame, WindowUDF, create_udf};
use datafusion::physical_expr::expressions::{Column, lit};
use datafusion::physical_expr::window::{
    PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
};
use datafusion::physical_expr::{PhysicalSortExpr, ScalarFunctionExpr};
use datafusion::physical_plan::filter::FilterExecBuilder;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::windows::{WindowExpr, create_udwf_window_expr};

use super::call::{Function, Numbering};
use super::frame::{Bound, Frame};
use super::{Expr, Input, Plan, SeriesWindowExec, Window};
use crate::optimizer::series_order::{boundaries_of, requirement, without_series_order};

/// The name of the function that gives the number of a time's stretch.
pub(super) const STRETCH_OF: &str = "stretch_of";

/// With longer frames the boundaries would be much of the table.
const MOST_ROWS_REACHED: i64 = 64;

/// How a window is evaluated by stretches.
#[derive(Debug, Clone)]
pub struct Boundaries {
    window: Arc<Window>,
    /// How many rows the frames reach back, and ahead.
    before: i64,
    after: i64,
    is_running_count: bool,
}

/// An end of a stretch, in the order of a window.
#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    First,
    Last,
}

impl Boundaries {
    /// `None` unless each function looks only at a few neighbouring rows.
    pub(super) fn of(window: &Arc<Window>) -> Option<Boundaries> {
        let (mut before, mut after) = (0, 0);
        for call in &window.calls {
            let Frame { start: Bound::Rows(start), end: Bound::Rows(end) } = call.frame else {
                return None;
            };
            if matches!(call.function, Function::Number(_)) {
                return None;
            }
            (before, after) = (before.max(-start).max(-end), after.max(start).max(end));
        }
        let suits = window.periods.is_empty() && before + after <= MOST_ROWS_REACHED;
        suits.then(|| Boundaries {
            window: Arc::clone(window),
            before,
            after,
            is_running_count: false,
        })
    }

    /// `None` unless its one function numbers the rows so far, counts them, or adds up integers of theirs.
    pub(super) fn of_running_count(window: &Arc<Window>) -> Option<Boundaries> {
        let [call] = &window.calls[..] else { return None };
        let is_count = match &call.function {
            Function::Number(numbering) => *numbering != Numbering::Rank,
            Function::Aggregate(aggregate, _) => {
                matches!(aggregate.fun().name(), "count" | "sum")
                    && !aggregate.is_distinct()
                    && *aggregate.field().data_type() == DataType::Int64
                    && call.frame.start == Bound::Unbounded
                    && matches!(call.frame.end, Bound::Rows(0) | Bound::Peers)
            }
            Function::Pick(_) => false,
        };
        let suits =
            is_count && window.periods.is_empty() && window.direction == Direction::Forwards;
        let window = Arc::clone(window);
        suits.then_some(Boundaries { window, before: 1, after: 0, is_running_count: true })
    }

    /// The window that this one is stacked on, if it has one in its `input` and both can be run by stretches.
    pub fn window_below<'a>(&self, input: &'a Plan) -> Option<&'a Plan> {
        let own = &self.window;
        let columns = own.series.iter().chain(own.tie_breaks.iter().map(|it| &it.expr));
        let columns = columns.map(column_of).collect::<Option<Vec<_>>>()?;
        let (window, sources) = requirement::window_below(input, &columns)?;
        let (lower, (keys, tie_breaks)) =
            (boundaries_of(window)?, sources.split_at(own.series.len()));
        // The boundaries of both must be shuffled to the same task.
        let its_keys = lower.window.series.iter().map(column_of);
        let has_its_keys = its_keys.eq(keys.iter().map(|&it| Some(it)));
        // The rows that it leaves unfinished must be at the same end in this window's order.
        let its_order = lower.window.tie_breaks.iter().map(|it| (column_of(&it.expr), it.options));
        let order = tie_breaks.iter().zip(&own.tie_breaks).map(|(&at, it)| (Some(at), it.options));
        let suits = has_its_keys && its_order.take(tie_breaks.len()).eq(order);
        (suits && lower.unfinished_end(window.children()[0]).is_some()).then_some(window)
    }

    /// The end of a stretch at which this window over `input` leaves all of its unfinished rows, if there is one.
    fn unfinished_end(&self, input: &Plan) -> Option<End> {
        let own = match (self.before, self.after) {
            (_, 0) => End::First,
            (0, _) => End::Last,
            _ => return None,
        };
        let Some(lower) = self.window_below(input) else { return Some(own) };
        boundaries_of(lower)?.unfinished_end(lower.children()[0]).filter(|&end| end == own)
    }

    /// The window's first function.
    pub fn call(&self) -> &Arc<dyn WindowExpr> {
        &self.window.originals[0]
    }

    /// The name of that, if it numbers rows.
    pub fn numbering(&self) -> Option<&'static str> {
        match self.window.calls[0].function {
            Function::Number(Numbering::RowNumber) => Some("row_number"),
            Function::Number(Numbering::DenseRank) => Some("dense_rank"),
            _ => None,
        }
    }

    pub fn is_sum(&self) -> bool {
        matches!(&self.window.calls[0].function, Function::Aggregate(it, _) if it.fun().name() == "sum")
    }

    /// Whether its frame has the later rows that tie with the current one.
    pub fn counts_peers(&self) -> bool {
        self.window.calls[0].frame.end == Bound::Peers
    }

    /// Whether no row is unfinished but the first of a series in a stretch.
    pub fn leaves_only_first_rows(&self) -> bool {
        self.before <= 1 && self.after == 0
    }

    /// The number of the time column.
    pub fn time(&self) -> usize {
        self.window.time
    }

    /// The columns of the window's input.
    fn input_fields(&self) -> &[Arc<Field>] {
        &self.window.schema.fields()[..self.window.operands.fields().len()]
    }

    /// That of the boundaries: the input's columns, each row's number in its series and stretch, and
    /// whether it is unfinished. Those of a running count are rows of the window's output.
    pub fn schema(&self) -> SchemaRef {
        if self.is_running_count {
            return Arc::clone(&self.window.schema);
        }
        let own = [("__row_number", DataType::Int64), ("__is_unfinished", DataType::Boolean)];
        let own = own.map(|(name, data_type)| Arc::new(Field::new(name, data_type, false)));
        Arc::new(Schema::new([self.input_fields(), &own].concat()))
    }

    /// What tells series apart.
    pub fn keys(&self) -> Vec<Expr> {
        match &self.window.series[..] {
            [] => vec![lit(0)],
            keys => keys.to_vec(),
        }
    }

    /// The window over `input` in each of the stretches that begin at `starts`, which ascend. Its
    /// batches are for [`Boundaries::split`].
    pub fn by_stretches(&self, input: Plan, starts: Vec<i64>) -> Result<Plan> {
        let (Window { series, time, originals, .. }, columns) = (&*self.window, input.schema());
        let times: Expr = Arc::new(Column::new(columns.field(*time).name(), *time));
        let keys = [&series[..], &[stretch_of(&times, &columns, starts)?]].concat();
        let marker = |function: Arc<WindowUDF>, arguments: &[Expr], name: &str| {
            let call = create_udwf_window_expr(&function, arguments, &columns, name.into(), false)?;
            let (order, frame) = (originals[0].order_by(), Arc::new(WindowFrame::new(Some(true))));
            Result::<_>::Ok(Arc::new(StandardWindowExpr::new(call, &keys, order, frame)) as _)
        };
        let calls = originals.iter().map(|call| partitioned_by(&**call, &keys));
        let mut calls = calls.collect::<Result<Vec<_>>>()?;
        calls.push(marker(row_number(), &[], "row_number")?);
        // These are NULL just if there is no such row.
        for rows in self.rows_looked_ahead() {
            let arguments = [lit(true), lit(rows)];
            calls.push(marker(lead_udwf(), &arguments, &format!("lead({rows})"))?);
        }
        let fields = calls.iter().map(|call| call.field()).collect::<Result<Vec<_>>>()?;
        let schema = Arc::new(Schema::new([self.input_fields(), &fields].concat()));
        let window = Window::of_calls(&calls, &columns, schema, *time, Input::InSeriesOrder);
        let window = window.ok_or_else(|| internal_datafusion_err!("a window has changed"))?;
        Ok(SeriesWindowExec::above(input, Arc::new(window)))
    }

    /// The window's rows in each of those stretches, for an `input` that is in no order.
    pub fn after_a_sort_by_stretches(&self, input: Plan, starts: Vec<i64>) -> Result<Plan> {
        let window = self.by_stretches(input, starts)?;
        let window = without_series_order(&window)?.unwrap_or(window);
        let columns = self.window.schema.fields().iter().enumerate().map(|(index, field)| {
            (Arc::new(Column::new(field.name(), index)) as Expr, field.name().clone())
        });
        Ok(ForgetExec::above(Arc::new(ProjectionExec::try_new(columns, window)?)))
    }

    /// A row is unfinished if it lacks the first of these, and in a boundary if it lacks the last.
    fn rows_looked_ahead(&self) -> impl Iterator<Item = i64> {
        let Boundaries { before, after, .. } = *self;
        [(after > 0).then_some(after), (before > 0).then_some(before + after)].into_iter().flatten()
    }

    /// The finished rows of `batch`, as the window yields them, and its boundaries, where it has any.
    pub fn split(&self, batch: &Vectors) -> Result<(Option<Vectors>, Option<RecordBatch>)> {
        let Boundaries { before, after, .. } = *self;
        let (output, markers) = batch.columns.split_at(self.window.schema.fields().len());
        let (numbers, rows) = (markers[0].to_array()?, batch.rows);
        let numbers = &numbers.as_primitive::<Int64Type>().values()[..rows];
        let first = |count| BooleanBuffer::collect_bool(rows, |row| numbers[row] <= count);
        let lacks = |marker: usize| match markers[marker].nulls() {
            Some(nulls) => !nulls.inner(),
            None => BooleanBuffer::new_unset(rows),
        };
        let is_unfinished = if after > 0 { &first(before) | &lacks(1) } else { first(before) };
        let mut is_boundary = is_unfinished.clone();
        if after > 0 {
            is_boundary |= &first(before + after);
        }
        if before > 0 {
            is_boundary |= &lacks(markers.len() - 1);
        }

        let only = |columns: Vec<Vector>, kept: BooleanBuffer| match Mask::new(kept) {
            mask if mask.rows() == 0 => Ok(None),
            mask if mask.rows() == rows => Ok(Some(Vectors { columns, rows })),
            mask => Vectors { columns, rows }.filter(&mask).map(Some),
        };
        if self.is_running_count {
            let ends = only(output.to_vec(), is_boundary)?.map(|it| it.to_batch(&self.schema()));
            return Ok((Some(Vectors { columns: output.to_vec(), rows }), ends.transpose()?));
        }
        let finished = only(output.to_vec(), !&is_unfinished)?;
        let own = [markers[0].clone(), Vector::Plain(Arc::new(BooleanArray::from(is_unfinished)))];
        let boundaries = only([&output[..self.input_fields().len()], &own].concat(), is_boundary)?;
        Ok((finished, boundaries.map(|it| it.to_batch(&self.schema())).transpose()?))
    }

    /// The `rows` of its input that owe something to those which `lower` had left unfinished, as boundaries.
    pub fn as_boundaries(&self, rows: Plan, lower: &Boundaries) -> Result<Plan> {
        let (schema, number) = (self.schema(), if lower.after == 0 { 0 } else { i64::MAX });
        let columns = self.input_fields().iter().enumerate();
        let columns = columns.map(|(index, field)| Arc::new(Column::new(field.name(), index)) as _);
        let columns = columns.chain([lit(number), lit(true)]);
        let names = schema.fields().iter().map(|field| field.name().clone());
        Ok(ForgetExec::above(Arc::new(ProjectionExec::try_new(columns.zip(names), rows)?)))
    }

    /// The window's rows that were unfinished, given all `boundaries` of their series in any order.
    pub fn mend(&self, boundaries: Plan) -> Result<Plan> {
        let (inputs, schema) = (self.input_fields().len(), self.schema());
        let column = |index| Arc::new(Column::new(schema.field(index).name(), index)) as Expr;
        // Rows that tie must come in the order in which their stretch had them.
        let as_before = PhysicalSortExpr::new_default(column(inputs));
        let window = self.window.after_a_sort(boundaries, Some(as_before))?;
        let columns = (0..inputs).chain(schema.fields().len()..window.schema().fields().len());
        let unfinished = FilterExecBuilder::new(column(inputs + 1), window);
        let unfinished = unfinished.apply_projection(Some(columns.collect()))?.build()?;
        Ok(ForgetExec::above(Arc::new(unfinished)))
    }
}

fn column_of(expr: &Expr) -> Option<usize> {
    expr.downcast_ref().map(Column::index)
}

/// `call` with these `keys` as its `PARTITION BY`.
fn partitioned_by(call: &dyn WindowExpr, keys: &[Expr]) -> Result<Arc<dyn WindowExpr>> {
    let (order, frame) = (call.order_by(), Arc::clone(call.get_window_frame()));
    if let Some(standard) = call.as_any().downcast_ref::<StandardWindowExpr>() {
        let function = Arc::clone(standard.get_standard_func_expr());
        return Ok(Arc::new(StandardWindowExpr::new(function, keys, order, frame)));
    }
    if let Some(running) = call.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
        let function = Arc::new(running.get_aggregate_expr().clone());
        return Ok(Arc::new(PlainAggregateWindowExpr::new(function, keys, order, frame, None)));
    }
    let moving = (call.as_any().downcast_ref::<SlidingAggregateWindowExpr>())
        .ok_or_else(|| internal_datafusion_err!("{} has no moving frame", call.name()))?;
    let function = Arc::new(moving.get_aggregate_expr().clone());
    Ok(Arc::new(SlidingAggregateWindowExpr::new(function, keys, order, frame, None)))
}

/// How many of `starts` are no later than `time`.
fn stretch_of(time: &Expr, columns: &Schema, starts: Vec<i64>) -> Result<Expr> {
    let number = move |arguments: &[ColumnarValue]| {
        let times = &ColumnarValue::values_to_arrays(arguments)?[0];
        let times = times.as_primitive::<TimestampMicrosecondType>().values();
        let of = |time: i64| starts.partition_point(|&start| start <= time) as i64;
        let (least, greatest) =
            times.iter().fold((i64::MAX, i64::MIN), |(a, b), &time| (a.min(time), b.max(time)));
        Ok(ColumnarValue::Array(Arc::new(match of(least) {
            number if number == of(greatest) => Int64Array::from_value(number, times.len()),
            _ => Int64Array::from_iter_values(times.iter().map(|&time| of(time))),
        })))
    };
    let (types, immutable) = (vec![time.data_type(columns)?], Volatility::Immutable);
    let function = create_udf(STRETCH_OF, types, DataType::Int64, immutable, Arc::new(number));
    let arguments = vec![Arc::clone(time)];
    Ok(Arc::new(ScalarFunctionExpr::try_new(function.into(), arguments, columns, Arc::default())?))
}
