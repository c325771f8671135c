//! What casts, `date_trunc`, arithmetic and series become in a session [whose zone is not UTC](crate::time_zone).
//! Each takes that zone as a constant. SQL cannot call them.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int32Array, ListArray, StringBuilder, TimestampMicrosecondArray,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{CastOptions, try_binary};
use arrow::datatypes::DataType::{self, Boolean, Int32, Interval, List, Timestamp, Utf8};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::{
    Field, IntervalMonthDayNano, IntervalMonthDayNanoType, TimestampMicrosecondType as Micros,
};
use arrow::error::ArrowError;
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::common::{Result, ScalarValue, exec_err, internal_datafusion_err, plan_err};
use datafusion::logical_expr::{ColumnarValue, Expr, lit};

use super::calendar::offset_part;
use super::own::{Call, Own, Types};
use super::size;
use super::time::{
    self, DAY_MICROS, beyond_the_calendar, instant, map_values, unit_named, wall_clock,
};
use super::zone::{Converter, TIMEZONE, Zone};
use crate::text::{parse, print};
use crate::workarounds::convert_with;

/// `cast_in_zone(value, specimen, zone, is_try)` casts to the type of `specimen`.
pub(crate) const CAST: Own = Own::new(
    "cast_in_zone",
    "a value",
    |given| Some((given.to_vec(), given.get(1)?.clone())),
    |call| {
        let safe = matches!(call.value(3), ColumnarValue::Scalar(ScalarValue::Boolean(Some(true))));
        let options = CastOptions { safe, ..DEFAULT_CAST_OPTIONS };
        cast(&call.array(0)?, &call.value(1).data_type(), zone_of(call, 2)?, &options)
    },
);

/// `date_trunc_in_zone(unit, time, zone)`
pub(crate) const DATE_TRUNC: Own = Own::new(
    "date_trunc_in_zone",
    "a unit and a time",
    |_| Some((vec![Utf8, instant(), Utf8], instant())),
    date_trunc,
);

/// `offset_part(part, time, zone)` is `extract` of `timezone`, `timezone_hour` or `timezone_minute`.
pub(crate) const OFFSET_PART: Own = Own::new(
    "offset_part",
    "a part and a time",
    |_| Some((vec![Utf8, instant(), Utf8], Int32)),
    |call| {
        let (part, zone) = (call.constant_text(0).unwrap_or_default(), zone_of(call, 2)?);
        let Some(of_offset) = offset_part(&part.trim_matches('\'').to_lowercase()) else {
            return plan_err!("a time has no part called '{part}'");
        };
        let offsets = map_values(call.array(1)?.as_primitive(), |it| zone.offset_at(it))?;
        Ok(Arc::new(offsets.unary(of_offset) as Int32Array))
    },
);

/// `add_in_zone(time, interval, zone)`
pub(crate) const ADD: Own = Own::new("add_in_zone", SUM, sum_types, |call| sum(call, 1))
    .with_simplify(|arguments| in_steps(arguments, |time, step| time + step));
pub(crate) const SUBTRACT: Own = Own::new("subtract_in_zone", SUM, sum_types, |call| sum(call, -1))
    .with_simplify(|arguments| in_steps(arguments, |time, step| time - step));
const SUM: &str = "a time and an interval";

/// `series_in_zone(start, stop, step, zone, includes_stop)`
pub(crate) const SERIES: Own = Own::new(
    "series_in_zone",
    "two times and an interval",
    |_| {
        let arguments = vec![instant(), instant(), Interval(MonthDayNano), Utf8, Boolean];
        Some((arguments, DataType::new_list(instant(), true)))
    },
    series,
);

pub(super) fn zone_of(call: &Call, index: usize) -> Result<Zone> {
    let name = call.constant_text(index);
    Zone::parse(name.ok_or_else(|| internal_datafusion_err!("a session's zone is a constant"))?)
}

fn cast(
    values: &ArrayRef,
    to: &DataType,
    zone: Zone,
    options: &CastOptions<'static>,
) -> Result<ArrayRef> {
    let convert = |values: &ArrayRef, to: &DataType| convert_with(values, to, options);
    let shifted = |from: DataType, is_from_instants: bool| -> Result<ArrayRef> {
        let mut converter = Converter::of(zone, is_from_instants);
        let times = map_values(convert(values, &from)?.as_primitive(), |it| converter.convert(it))?;
        Ok(Arc::new(times.with_data_type(if is_from_instants { wall_clock() } else { instant() })))
    };
    match (values.data_type(), to) {
        (List(_), List(item)) => {
            let (_, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            let items = cast(&items, item.data_type(), zone, options)?;
            Ok(Arc::new(ListArray::try_new(Arc::clone(item), offsets, items, nulls)?))
        }
        (text, List(_)) if text.is_string() => {
            cast(&convert(values, &DataType::new_list(Utf8, true))?, to, zone, options)
        }
        (text, Timestamp(_, Some(_))) if text.is_string() => {
            let texts = convert(values, &Utf8)?;
            let read = |(row, text): (usize, Option<&str>)| {
                match text.map(|it| parse::timestamp_in(it, zone)) {
                    // This words the error, or gives NULL.
                    Some(None) => convert(&texts.slice(row, 1), to).map(|_| None),
                    time => Ok(time.flatten()),
                }
            };
            let times = texts.as_string::<i32>().iter().enumerate().map(read);
            let times = times.collect::<Result<TimestampMicrosecondArray>>()?;
            convert(&(Arc::new(times.with_data_type(instant())) as ArrayRef), to)
        }
        (Timestamp(_, Some(_)), text) if text.is_string() => {
            let (mut texts, mut text) = (StringBuilder::new(), String::new());
            for time in convert(values, &instant())?.as_primitive::<Micros>() {
                text.clear();
                if let Some(time) = time {
                    print::instant(time, zone, &mut text)
                        .ok_or_else(|| beyond_the_calendar(time))?;
                }
                texts.append_option(time.map(|_| &text));
            }
            convert(&(Arc::new(texts.finish()) as ArrayRef), to)
        }
        (Timestamp(_, Some(_)), Timestamp(_, Some(_))) => convert(values, to),
        (Timestamp(_, Some(_)), _) => convert(&shifted(instant(), true)?, to),
        (Timestamp(_, None) | DataType::Date32, Timestamp(_, Some(_))) => {
            convert(&shifted(wall_clock(), false)?, to)
        }
        _ => convert(values, to),
    }
}

/// As in Postgres, a unit shorter than a day keeps the offset of its time, so an hour that the clocks
/// repeat is two hours.
fn date_trunc(call: &Call) -> Result<ArrayRef> {
    let (zone, times) = (zone_of(call, 2)?, call.array(1)?);
    let local = cast(&times, &wall_clock(), zone, &DEFAULT_CAST_OPTIONS)?;
    let truncated = time::date_trunc(&[call.value(0).clone(), Arc::clone(&local).into()])?;
    let (Some(truncated), ColumnarValue::Scalar(unit)) = (truncated, call.value(0)) else {
        return plan_err!(
            "the unit of date_trunc is a constant, from 'microsecond' to 'millennium'"
        );
    };
    let truncated = truncated.into_array(call.rows)?;
    if !unit_named(unit).is_some_and(|it| time::is_within_day(&it)) {
        return cast(&truncated, &instant(), zone, &DEFAULT_CAST_OPTIONS);
    }
    let [times, local, truncated] =
        [&times, &local, &truncated].map(|it| it.as_primitive::<Micros>());
    let starts = times.values().iter().zip(local.values()).zip(truncated.values());
    let starts = starts.map(|((time, local), start)| time.wrapping_sub(local.wrapping_sub(*start)));
    let starts = TimestampMicrosecondArray::new(starts.collect(), times.nulls().cloned());
    Ok(Arc::new(starts.with_data_type(instant())))
}

fn sum_types(given: &[DataType]) -> Option<Types> {
    let span = given.get(1)?;
    (span.is_temporal() || span.is_null())
        .then(|| (vec![instant(), Interval(MonthDayNano), Utf8], instant()))
}

fn sum(call: &Call, sign: i32) -> Result<ArrayRef> {
    let (times, spans, zone) = (call.array(0)?, call.array(1)?, zone_of(call, 2)?);
    let add = |time, span: IntervalMonthDayNano| {
        let span = if sign < 0 { span.checked_neg() } else { Some(span) };
        let sum = span.and_then(|span| zone.add(time, span));
        sum.ok_or_else(|| ArrowError::ArithmeticOverflow("a time is beyond the calendar".into()))
    };
    let spans = spans.as_primitive::<IntervalMonthDayNanoType>();
    let sums: TimestampMicrosecondArray = try_binary(times.as_primitive::<Micros>(), spans, add)?;
    Ok(Arc::new(sums.with_data_type(instant())))
}

/// The sum with a constant interval, in the plain steps that pruning and summaries know.
fn in_steps(arguments: &[Expr], apply: fn(Expr, Expr) -> Expr) -> Option<Expr> {
    let [time, Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(span)), _), zone] = arguments
    else {
        return None;
    };
    let step = |months, days, nanos| lit(ScalarValue::new_interval_mdn(months, days, nanos));
    let other_kind = |time| TIMEZONE.call(vec![zone.clone(), time]);
    let mut time = time.clone();
    for (months, days) in [(span.months, 0), (0, span.days)] {
        if (months, days) != (0, 0) {
            time = other_kind(apply(other_kind(time), step(months, days, 0)));
        }
    }
    Some(if span.nanoseconds == 0 { time } else { apply(time, step(0, 0, span.nanoseconds)) })
}

/// As in Postgres, each time is a step after the one before.
fn series(call: &Call) -> Result<ArrayRef> {
    let (starts, stops, steps) = (call.array(0)?, call.array(1)?, call.array(2)?);
    let (zone, includes_stop) = (zone_of(call, 3)?, call.array(4)?);
    let bounds = starts.as_primitive::<Micros>().iter().zip(stops.as_primitive::<Micros>());
    let rows = bounds.zip(steps.as_primitive::<IntervalMonthDayNanoType>());
    let (mut times, mut lengths, mut are_valid) = (Vec::new(), Vec::new(), Vec::new());
    for (row, ((start, stop), step)) in rows.enumerate() {
        let (given, before) = (start.zip(stop).zip(step), times.len());
        if let Some(((mut time, stop), step)) = given {
            let days = i128::from(step.months) * 30 + i128::from(step.days);
            let length = days * i128::from(DAY_MICROS) + i128::from(step.nanoseconds / 1000);
            if length == 0 {
                return exec_err!("the step of a series cannot be zero");
            }
            let count = (stop as f64 - time as f64) / length as f64;
            size::allow(&"generate_series()", 8.0 * (before as f64 + count))?;
            let is_ahead = |from: i64, to: i64| if length > 0 { from < to } else { from > to };
            while is_ahead(time, stop) || time == stop && includes_stop.as_boolean().value(row) {
                times.push(time);
                // A step such as '1 month -29 days' can stand still, or turn back.
                let Some(next) = zone.add(time, step).filter(|it| is_ahead(time, *it)) else {
                    return exec_err!("a step of the series does not lead towards its end");
                };
                time = next;
            }
        }
        lengths.push(times.len() - before);
        are_valid.push(given.is_some());
    }
    let times = Arc::new(TimestampMicrosecondArray::from(times).with_data_type(instant()));
    let (item, offsets) =
        (Field::new_list_field(instant(), true), OffsetBuffer::from_lengths(lengths));
    Ok(Arc::new(ListArray::try_new(item.into(), offsets, times, Some(are_valid.into()))?))
}
