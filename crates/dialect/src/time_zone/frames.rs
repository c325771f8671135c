//! Frames of a `RANGE` whose days and months are those of the session's calendar.
//!
//! ```text
//! SET TIME ZONE 'Europe/Madrid'; SELECT sum(mm) OVER (ORDER BY at RANGE '1 day' PRECEDING) FROM rain
//! ```
//!
//! DataFusion finds the ends of a frame in UTC, where every day has 24 hours. So the key of such a frame is
//! [marked](mark) with the zone, and [`FindFramesInZone`] makes the call one of a function that is given
//! its whole partition, and finds the frames for itself.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use apiary_exec::runtime::cancel;
use apiary_exec::tree::{PlanWalk, Walk};
use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::compute::{cast, filter};
use arrow::datatypes::{FieldRef, IntervalMonthDayNano, Schema};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Accumulator, Expr, LogicalPlan, PartitionEvaluator, Signature, Volatility, WindowFrame,
    WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, WindowUDF, WindowUDFImpl, lit,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::{Column, Literal};

use crate::functions::own::Own;
use crate::functions::time::{beyond_the_calendar, instant};
use crate::functions::zone::Zone;
use crate::rewrite;

/// `key_in_zone(time, zone)` is the time.
const KEY: Own = Own::new(
    "key_in_zone",
    "a time and a zone",
    |given| Some((given.to_vec(), given.first()?.clone())),
    |call| call.array(0),
);

/// Notes `zone` on the key of `call`, which follows it, if the frames depend on that.
pub(super) fn mark(call: &mut WindowFunction, zone: &str) {
    let WindowFunctionParams { window_frame: frame, order_by, .. } = &mut call.params;
    let has_frame = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_))
        || matches!(call.fun.name(), "first_value" | "last_value" | "nth_value");
    let mut offsets = [&frame.start_bound, &frame.end_bound].into_iter().filter_map(offset);
    if has_frame
        && frame.units == WindowFrameUnits::Range
        && offsets.any(|it| it.months != 0 || it.days != 0)
        && let [key] = &mut order_by[..]
    {
        key.expr = KEY.call(vec![std::mem::take(&mut key.expr), lit(zone)]);
    }
}

/// How far `bound` is after the current row, unless it is unbounded.
fn offset(bound: &WindowFrameBound) -> Option<IntervalMonthDayNano> {
    let length = |value: &ScalarValue| match value {
        ScalarValue::IntervalMonthDayNano(span) => *span,
        written => parse_interval_month_day_nano(written.try_as_str()??).ok(),
    };
    match bound {
        WindowFrameBound::Preceding(value) => length(value)?.checked_neg(),
        WindowFrameBound::CurrentRow => Some(IntervalMonthDayNano::ZERO),
        WindowFrameBound::Following(value) => length(value),
    }
}

/// Must run after coercion, so that the arguments have the types that their function takes.
#[derive(Debug)]
pub struct FindFramesInZone;

impl AnalyzerRule for FindFramesInZone {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let replace = |expr: Expr, _: &DFSchema| expr.transform_up(in_zone);
        let of_node = |node| match node {
            LogicalPlan::Window(_) => {
                rewrite::expressions(node, |it| marked(it).is_some(), replace)
            }
            _ => Ok(Transformed::no(node)),
        };
        plan.transform_up_deep(of_node).data()
    }

    fn name(&self) -> &str {
        "find_frames_in_zone"
    }
}

/// The time and the zone of a marked `key`.
fn marked(key: &Expr) -> Option<(Expr, String)> {
    let Expr::ScalarFunction(call) = key else { return None };
    let ([time, zone], true) = (&call.args[..], call.func == KEY.udf()) else { return None };
    Some((time.clone(), zone.as_literal()?.to_string()))
}

fn in_zone(expr: Expr) -> Result<Transformed<Expr>> {
    let Expr::WindowFunction(call) = &expr else { return Ok(Transformed::no(expr)) };
    let Some((time, zone)) = call.params.order_by.first().and_then(|it| marked(&it.expr)) else {
        return Ok(Transformed::no(expr));
    };
    let WindowFunction { fun: original, mut params } = WindowFunction::clone(call);
    let frame = std::mem::replace(&mut params.window_frame, WindowFrame::new(None));
    params.order_by[0].expr = time.clone();
    params.args.extend([time, params.filter.take().map_or(lit(true), |it| *it)]);
    let is_distinct = std::mem::take(&mut params.distinct);
    let function = InZone {
        name: format!("{}{original} {frame} in {zone}", if is_distinct { "distinct " } else { "" }),
        signature: Signature::variadic_any(Volatility::Immutable),
        ends: [&frame.start_bound, &frame.end_bound].map(offset),
        is_ascending: params.order_by[0].asc,
        is_distinct,
        original,
        zone,
    };
    let fun = Arc::new(WindowUDF::from(function)).into();
    Ok(Transformed::yes(WindowFunction { fun, params }.into()))
}

/// Takes the arguments of the `original`, its key and its `FILTER`.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct InZone {
    name: String,
    signature: Signature,
    original: WindowFunctionDefinition,
    is_distinct: bool,
    /// The [offsets](offset) of a frame's start and end.
    ends: [Option<IntervalMonthDayNano>; 2],
    is_ascending: bool,
    zone: String,
}

impl WindowUDFImpl for InZone {
    fn partition_evaluator(
        &self,
        call: PartitionEvaluatorArgs,
    ) -> Result<Box<dyn PartitionEvaluator>> {
        let count = call.input_exprs().len() - 2;
        let (arguments, fields) = (&call.input_exprs()[..count], &call.input_fields()[..count]);
        let answerer = match &self.original {
            WindowFunctionDefinition::WindowUDF(function) => {
                let call =
                    PartitionEvaluatorArgs::new(arguments, fields, false, call.ignore_nulls());
                Answerer::Pick(function.partition_evaluator_factory(call)?)
            }
            WindowFunctionDefinition::AggregateUDF(function) => {
                let argument = |(at, it): (usize, &Arc<dyn PhysicalExpr>)| match it.is::<Literal>()
                {
                    true => Arc::clone(it),
                    false => Arc::new(Column::new(fields[at].name(), at)) as _,
                };
                let arguments = arguments.iter().enumerate().map(argument).collect();
                let total = AggregateExprBuilder::new(Arc::clone(function), arguments)
                    .schema(Arc::new(Schema::new(fields)))
                    .alias(function.name())
                    .with_ignore_nulls(call.ignore_nulls())
                    .with_distinct(self.is_distinct)
                    .build()?;
                let accumulator = match self.ends[0] {
                    Some(_) => total.create_sliding_accumulator()?,
                    None => total.create_accumulator()?,
                };
                Answerer::Total(accumulator, total.default_value(total.field().data_type())?)
            }
        };
        Ok(Box::new(Evaluator { call: self.clone(), answerer }))
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        let arguments = &call.input_fields()[..call.input_fields().len() - 2];
        let result = self.original.return_field(arguments, call.name())?;
        Ok(Arc::new(Arc::unwrap_or_clone(result).with_name(call.name())))
    }

    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }
}

impl InZone {
    /// The frame of `row`, given the `last` one. As in Postgres, neither end ever moves back, though the clocks do.
    fn frame(
        &self,
        zone: Zone,
        times: &[Option<i64>],
        row: usize,
        last: Range<usize>,
    ) -> Result<Range<usize>> {
        let advance = |from: usize, offset: IntervalMonthDayNano, passes: fn(Ordering) -> bool| {
            let offset = if self.is_ascending { offset } else { offset.wrapping_neg() };
            let bound = times[row]
                .map(|it| zone.add(it, offset).ok_or_else(|| beyond_the_calendar(it)))
                .transpose()?;
            let order = |other: usize| match (times[other], bound) {
                (Some(time), Some(bound)) if self.is_ascending => time.cmp(&bound),
                (Some(time), Some(bound)) => bound.cmp(&time),
                (None, None) => Ordering::Equal,
                _ => other.cmp(&row),
            };
            Result::<usize>::Ok(
                (from..times.len()).find(|&it| !passes(order(it))).unwrap_or(times.len()),
            )
        };
        let start = self.ends[0].map_or(Ok(0), |it| advance(last.start, it, Ordering::is_lt))?;
        let end =
            self.ends[1].map_or(Ok(times.len()), |it| advance(last.end, it, Ordering::is_le))?;
        Ok(start..end.max(start))
    }
}

#[derive(Debug)]
enum Answerer {
    Pick(Box<dyn PartitionEvaluator>),
    /// With its answer for no rows.
    Total(Box<dyn Accumulator>, ScalarValue),
}

#[derive(Debug)]
struct Evaluator {
    call: InZone,
    answerer: Answerer,
}

impl PartitionEvaluator for Evaluator {
    fn evaluate_all(&mut self, values: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let [arguments @ .., times, kept] = values else {
            unreachable!("the call was given those two")
        };
        let times: TimestampMicrosecondArray = cast(times, &instant())?.as_primitive().clone();
        let (times, zone) = (Vec::from_iter(&times), Zone::parse(&self.call.zone)?);
        let part = |rows: Range<usize>| {
            let kept = kept.as_boolean().slice(rows.start, rows.len());
            let parts = arguments.iter().map(|it| filter(&it.slice(rows.start, rows.len()), &kept));
            parts.collect::<Result<Vec<_>, _>>()
        };
        let (mut last, mut answers) = (0..0, Vec::with_capacity(rows));
        for row in 0..rows {
            cancel::check()?;
            let frame = self.call.frame(zone, &times, row, last.clone())?;
            answers.push(match &mut self.answerer {
                Answerer::Pick(picker) => picker.evaluate(arguments, &frame)?,
                Answerer::Total(total, of_nothing) => {
                    let leaving = last.start..frame.start.min(last.end);
                    total.update_batch(&part(last.end.max(frame.start)..frame.end)?)?;
                    if !leaving.is_empty() {
                        total.retract_batch(&part(leaving)?)?;
                    }
                    if frame.is_empty() { of_nothing.clone() } else { total.evaluate()? }
                }
            });
            last = frame;
        }
        ScalarValue::iter_to_array(answers)
    }
}
