//! Reading one of DataFusion's window functions.

use arrow::datatypes::{DataType, Schema};
use datafusion::common::ScalarValue;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{CaseExpr, CastExpr, Column, Literal};
use datafusion::physical_expr::window::{
    PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
};
use datafusion::physical_plan::windows::{WindowExpr, WindowUDFExpr};

use super::frame::{Bound, Frame};
use super::{Expr, Plan};
use crate::optimizer::fusion::formula_of;

#[derive(Debug)]
pub(super) struct Call {
    pub(super) function: Function,
    pub(super) arguments: Vec<Expr>,
    /// Also for functions that have none in SQL: that of `lag(x, 2)` is all rows but the last two.
    pub(super) frame: Frame,
}

#[derive(Debug)]
pub(super) enum Function {
    Number(Numbering),
    Pick(Pick),
    Aggregate(Box<AggregateFunctionExpr>, Vec<DataType>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Numbering {
    RowNumber,
    Rank,
    DenseRank,
}

/// The value of one row of the frame.
#[derive(Debug)]
pub(super) struct Pick {
    /// How many rows come between it and the start of the frame, or the end.
    pub(super) skipped: usize,
    pub(super) is_from_end: bool,
    /// Rows whose value is NULL do not count.
    pub(super) ignores_nulls: bool,
    /// The value if there is no such row.
    pub(super) default: ScalarValue,
}

impl Call {
    /// `None` if it is not supported. The input has this `schema`, and its column `time` is in order.
    pub(super) fn of(original: &dyn WindowExpr, schema: &Schema, time: usize) -> Option<Call> {
        let first_key = original.order_by().first();
        let is_by_time =
            first_key.map(|it| it.expr.downcast_ref().map(Column::index) == Some(time));
        let frame = Frame::of(original.get_window_frame(), is_by_time);
        let (any, arguments) = (original.as_any(), original.expressions());
        if let Some(standard) = any.downcast_ref::<StandardWindowExpr>() {
            let call = standard.get_standard_func_expr().as_any().downcast_ref()?;
            let data_type = original.field().ok()?.data_type().clone();
            let (function, frame) =
                standard_function(call, frame, &data_type, first_key.is_some())?;
            return Some(Call { function, arguments, frame });
        }
        let running = any.downcast_ref().map(PlainAggregateWindowExpr::get_aggregate_expr);
        let moving = any.downcast_ref().map(SlidingAggregateWindowExpr::get_aggregate_expr);
        let aggregate = running.or(moving).filter(|_| last_fields_are(original, "filter: None"))?;
        let types = arguments.iter().map(|it| it.data_type(schema).ok()).collect::<Option<_>>()?;
        // DataFusion is left to say that a function cannot have a moving frame.
        let is_possible = running.is_some() || aggregate.create_sliding_accumulator().is_ok();
        let function = Function::Aggregate(Box::new(aggregate.clone()), types);
        Some(Call { function, arguments, frame: frame.filter(|_| is_possible)? })
    }

    /// Whether it needs the order of the rows, but not their times.
    pub(super) fn only_counts_rows(&self) -> bool {
        let counts = |bound| matches!(bound, Bound::Unbounded | Bound::Rows(_));
        let ranks =
            matches!(self.function, Function::Number(Numbering::Rank | Numbering::DenseRank));
        counts(self.frame.start) && counts(self.frame.end) && !ranks
    }

    pub(super) fn waits_for_the_last_row(&self) -> bool {
        self.frame.end == Bound::Unbounded
    }

    /// Whether it is a running count, or a running sum of what is never negative in the rows of `input`.
    pub(super) fn never_falls(&self, input: &Plan) -> bool {
        let Function::Aggregate(aggregate, _) = &self.function else { return false };
        let adds = |argument: &Expr| {
            let formula =
                argument.downcast_ref::<Column>().and_then(|it| formula_of(input, it.index()));
            match formula {
                Some(formula) => is_never_negative(formula, &input.children()[0].schema()),
                None => is_never_negative(argument, &input.schema()),
            }
        };
        self.frame.start == Bound::Unbounded
            && match aggregate.fun().name() {
                "count" => true,
                "sum" => self
                    .arguments
                    .iter()
                    .all(|it| adds(it) || it.downcast_ref().map(CastExpr::expr).is_some_and(adds)),
                _ => false,
            }
    }
}

fn is_never_negative(expr: &Expr, schema: &Schema) -> bool {
    if let Some(case) = expr.downcast_ref::<CaseExpr>() {
        let mut results =
            case.when_then_expr().iter().map(|(_, then)| then).chain(case.else_expr());
        return results.all(|it| is_never_negative(it, schema));
    }
    if let Some(cast) = expr.downcast_ref::<CastExpr>() {
        return cast.cast_type().is_integer() && is_never_negative(cast.expr(), schema);
    }
    let constant = expr.downcast_ref().map(Literal::value);
    matches!(
        constant,
        Some(ScalarValue::Int64(None | Some(0..)) | ScalarValue::Int32(None | Some(0..)))
    ) || matches!(expr.data_type(schema), Ok(DataType::Boolean))
}

fn standard_function(
    call: &WindowUDFExpr,
    frame: Option<Frame>,
    data_type: &DataType,
    is_ordered: bool,
) -> Option<(Function, Frame)> {
    let ignores_nulls = last_fields_are(call, "is_reversed: false, ignore_nulls: true");
    if !ignores_nulls && !last_fields_are(call, "is_reversed: false, ignore_nulls: false") {
        return None;
    }
    let constant = |index: usize, otherwise: ScalarValue, data_type| match call.args().get(index) {
        Some(argument) => argument.downcast_ref::<Literal>()?.value().cast_to(data_type).ok(),
        None => otherwise.cast_to(data_type).ok(),
    };
    let count = || match constant(1, 1.into(), &DataType::Int32)? {
        ScalarValue::Int32(count) => count.map(i64::from),
        _ => None,
    };
    let null = ScalarValue::try_from(data_type).ok()?;
    let pick = |skipped: i64, is_from_end, default| {
        let skipped = usize::try_from(skipped).ok()?;
        Some(Function::Pick(Pick { skipped, is_from_end, ignores_nulls, default }))
    };
    let only = |row| Frame { start: Bound::Rows(row), end: Bound::Rows(row) };
    let shift = |rows: i64| {
        let default = constant(2, null.clone(), data_type)?;
        let earlier = Frame { start: Bound::Unbounded, end: Bound::Rows(-1) };
        match ignores_nulls {
            // The next value of a sensor that has none would keep all of its rows waiting.
            true => Some((pick(-rows - 1, true, default)?, earlier)),
            false => Some((pick(0, false, default)?, only(rows))),
        }
    };
    match call.fun().name() {
        // DataFusion's own, which its rules and some of ours make, count in another type.
        "row_number" | "rank" | "dense_rank" if *data_type != DataType::Int64 => None,
        "row_number" => Some((Function::Number(Numbering::RowNumber), only(0))),
        "rank" if is_ordered => Some((Function::Number(Numbering::Rank), only(0))),
        "dense_rank" if is_ordered => Some((Function::Number(Numbering::DenseRank), only(0))),
        "lag" => shift(-count()?),
        "lead" => shift(count()?),
        "first_value" => pick(0, false, null.clone()).zip(frame),
        "last_value" => pick(0, true, null.clone()).zip(frame),
        "nth_value" => pick(count()?.abs() - 1, count()? < 0, null.clone()).zip(frame),
        _ => None,
    }
}

/// DataFusion 55 has no other way to read these fields. If it renames them, calls are only taken
/// for unsupported, and the tests that look at plans fail.
fn last_fields_are(call: &(impl std::fmt::Debug + ?Sized), fields: &str) -> bool {
    format!("{call:?}").ends_with(&format!("{fields} }}"))
}
