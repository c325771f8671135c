//! Evaluating a window on each stretch of time by itself, and mending the rows at their boundaries.
//!
//! If every frame is bounded, all rows of a series in a stretch get the right answer but for the first few and
//! the last few. Most series have those answered with the help of a [halo](super::halo). In the others they
//! are *unfinished*. With the rows that their frames reach, they are the *boundaries*. The boundaries of all stretches
//! have, for each unfinished row, the same neighbours as the whole table has, so the same window over just the
//! boundaries finishes them.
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

use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::scan::Direction;
use arrow::array::{AsArray, Int64Array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimestampMicrosecondType};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::physical_expr::expressions::{Column, lit};
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, StandardWindowExpr};
use datafusion::physical_expr::{PhysicalSortExpr, ScalarFunctionExpr};
use datafusion::physical_plan::filter::FilterExecBuilder;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::windows::WindowExpr;

use super::call::{Function, Numbering};
use super::frame::Bound;
use super::{Expr, Input, Plan, Window};
use crate::optimizer::series_order::{boundaries_of, requirement};

/// The name of the function that gives the number of a time's stretch.
pub(super) const STRETCH_OF: &str = "stretch_of";

/// Frames that reach no more rows than this leave few boundaries even without a halo.
const FEW_ROWS: usize = 64;

/// How a window is evaluated by stretches.
#[derive(Debug, Clone)]
pub struct Boundaries {
    pub(super) window: Arc<Window>,
    pub(super) extent: Extent,
    pub(super) is_running_count: bool,
}

/// How far the frames of a window reach back, and ahead, in its order.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Extent {
    pub(super) rows: [usize; 2],
    /// `None` unless some frame goes by time, and so has all the rows of an instant or none.
    pub(super) micros: Option<[i64; 2]>,
}

impl Extent {
    /// `None` unless every frame is bounded.
    pub(super) fn of(window: &Window) -> Option<Extent> {
        let widen = |[before, after]: [i64; 2], offset: i64| {
            [before.max(offset.saturating_neg()), after.max(offset)]
        };
        let (mut rows, mut micros) = ([0; 2], None);
        for call in &window.calls {
            for bound in [call.frame.start, call.frame.end] {
                match bound {
                    _ if matches!(call.function, Function::Number(_)) => return None,
                    Bound::Unbounded => return None,
                    Bound::Rows(offset) => rows = widen(rows, offset),
                    Bound::Peers => micros = micros.or(Some([0; 2])),
                    Bound::Micros(offset) => micros = Some(widen(micros.unwrap_or([0; 2]), offset)),
                }
            }
        }
        Some(Extent { rows: rows.map(|it| it as usize), micros })
    }
}

/// An end of a stretch, in the order of a window.
#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    First,
    Last,
}

impl Boundaries {
    /// `None` unless every frame is bounded.
    pub(super) fn of(window: &Arc<Window>) -> Option<Boundaries> {
        let extent = Extent::of(window).filter(|_| window.periods.is_empty())?;
        Some(Boundaries { window: Arc::clone(window), extent, is_running_count: false })
    }

    /// Whether they are a small part of the rows even if no seam has a halo.
    pub(super) fn are_few(&self) -> bool {
        self.extent.micros.is_none() && self.extent.rows.iter().sum::<usize>() <= FEW_ROWS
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
        let (window, extent) = (Arc::clone(window), Extent { rows: [1, 1], micros: None });
        suits.then_some(Boundaries { window, extent, is_running_count: true })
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
        let own = match self.extent {
            Extent { rows: [_, 0], micros: None } => End::First,
            Extent { rows: [0, _], micros: None } => End::Last,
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
        matches!(self.extent, Extent { rows: [0 | 1, 0], micros: None })
    }

    /// The number of the time column.
    pub fn time(&self) -> usize {
        self.window.time
    }

    /// The columns of the window's input.
    fn input_fields(&self) -> &[Arc<Field>] {
        &self.window.schema.fields()[..self.window.operands.fields().len()]
    }

    pub(super) fn input_schema(&self) -> SchemaRef {
        Arc::new(Schema::new(self.input_fields().to_vec()))
    }

    /// How many of the first columns of the window's output its boundaries have.
    pub(super) fn carried_columns(&self) -> usize {
        self.input_fields().len() + usize::from(self.is_running_count)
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

    /// `input` [sorted](super::Stretch::is_sorted) by series and time, which can spill.
    pub fn sorted(&self, input: Plan) -> Result<Plan> {
        self.window.sorted(input, None)
    }

    /// The rows of a running count that begins again at each of `starts`, for an `input` that is in no order.
    pub fn after_a_sort_by_stretches(&self, input: Plan, starts: Vec<i64>) -> Result<Plan> {
        let (Window { series, time, schema, .. }, columns) = (&*self.window, input.schema());
        let times: Expr = Arc::new(Column::new(columns.field(*time).name(), *time));
        let keys = [&series[..], &[stretch_of(&times, &columns, starts)?]].concat();
        let (calls, schema) = ([partitioned_by(&**self.call(), &keys)?], Arc::clone(schema));
        let window = Window::of_calls(&calls, &columns, schema, *time, Input::InSeriesOrder);
        let window = window.ok_or_else(|| internal_datafusion_err!("a window has changed"))?;
        Ok(ForgetExec::above(window.after_a_sort(input, None)?))
    }

    /// The `rows` of its input that owe something to those which `lower` had left unfinished, as boundaries.
    pub fn as_boundaries(&self, rows: Plan, lower: &Boundaries) -> Result<Plan> {
        let (schema, number) =
            (self.schema(), if lower.extent.rows[1] == 0 { 0 } else { i64::MAX });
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

/// `call`, which is a running count, with these `keys` as its `PARTITION BY`.
fn partitioned_by(call: &dyn WindowExpr, keys: &[Expr]) -> Result<Arc<dyn WindowExpr>> {
    let (order, frame) = (call.order_by(), Arc::clone(call.get_window_frame()));
    if let Some(standard) = call.as_any().downcast_ref::<StandardWindowExpr>() {
        let function = Arc::clone(standard.get_standard_func_expr());
        return Ok(Arc::new(StandardWindowExpr::new(function, keys, order, frame)));
    }
    let running = (call.as_any().downcast_ref::<PlainAggregateWindowExpr>())
        .ok_or_else(|| internal_datafusion_err!("{} has no running frame", call.name()))?;
    let function = Arc::new(running.get_aggregate_expr().clone());
    Ok(Arc::new(PlainAggregateWindowExpr::new(function, keys, order, frame, None)))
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
