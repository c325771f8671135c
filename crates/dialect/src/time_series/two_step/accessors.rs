//! The second step: from what `time_weight`, `counter_agg` or `gauge_agg` kept, to a number.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array, TimestampMicrosecondArray};
use arrow::compute::kernels::numeric::add;
use arrow::datatypes::DataType::{self, Date32, Float64, Int64, Interval, Timestamp, Utf8};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::TimestampMicrosecondType as Micros;
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::ScalarUDF;

use super::points::{self, Kind, Point, Points};
use crate::functions::own::{Call, Own, Types, is_text};
use crate::functions::time::instant;

const WEIGHTS: &[Kind] = &[Kind::Locf, Kind::Linear];
const METERS: &[Kind] = &[Kind::Counter, Kind::Gauge];
const ALL_KINDS: &[Kind] = &[Kind::Locf, Kind::Linear, Kind::Counter, Kind::Gauge];

/// A function of the points alone, which must be of one of `$kinds`.
macro_rules! accessor {
    ($name:literal, $kinds:expr, $array:ty, $result:expr, $of:expr) => {
        Own::new(
            $name,
            "a time_weight, a counter_agg or a gauge_agg",
            |given| (given == [points::data_type()]).then(|| (given.to_vec(), $result)),
            |call| {
                let of: fn(Points) -> Option<_> = $of;
                let values = points_of(call, 0, $kinds)?.into_iter().map(|it| of(it?));
                Ok(Arc::new(<$array>::from_iter(values).with_data_type($result)))
            },
        )
        .nullable()
    };
    ($name:literal, $kinds:expr, $of:expr) => {
        accessor!($name, $kinds, Float64Array, Float64, $of)
    };
}

pub(super) const FIRST_TIME: Own =
    accessor!("first_time", ALL_KINDS, TimestampMicrosecondArray, instant(), |it| Some(
        it.first().time
    ));
pub(super) const LAST_TIME: Own =
    accessor!("last_time", ALL_KINDS, TimestampMicrosecondArray, instant(), |it| Some(
        it.last().time
    ));
pub(super) const FIRST_VAL: Own = accessor!("first_val", ALL_KINDS, |it| Some(it.first().value));
pub(super) const LAST_VAL: Own = accessor!("last_val", ALL_KINDS, |it| Some(it.last().value));

const IN_BUCKET: &str =
    "an aggregate, its bucket's start and its width or end, and the aggregates before and after it";

const ALL: [Own; 20] = [
    FIRST_TIME,
    LAST_TIME,
    FIRST_VAL,
    LAST_VAL,
    accessor!("time_delta", ALL_KINDS, |it| Some(it.first().seconds_until(it.last()))),
    accessor!("num_elements", ALL_KINDS, Int64Array, Int64, |it| Some(it.count)),
    accessor!("num_changes", ALL_KINDS, Int64Array, Int64, |it| Some(it.changes)),
    accessor!("num_resets", &[Kind::Counter], Int64Array, Int64, |it| Some(it.resets)),
    accessor!("average", WEIGHTS, average),
    accessor!("delta", METERS, delta),
    accessor!("rate", METERS, rate),
    accessor!("idelta_left", METERS, |it| delta(between(it.kind, it.earliest[0], it.earliest[1]))),
    accessor!("irate_left", METERS, |it| rate(between(it.kind, it.earliest[0], it.earliest[1]))),
    accessor!("idelta_right", METERS, |it| delta(between(it.kind, it.latest[1], it.latest[0]))),
    accessor!("irate_right", METERS, |it| rate(between(it.kind, it.latest[1], it.latest[0]))),
    Own::new(
        "integral",
        "a time_weight, and perhaps a unit of time",
        |given| types(given, &[points::data_type(), Utf8], 1),
        |call| integrals(call, points_of(call, 0, WEIGHTS)?, 1),
    )
    .nullable(),
    Own::new(
        "interpolated_integral",
        IN_BUCKET,
        |given| types(given, &in_bucket_types(), 3),
        |call| integrals(call, to_bucket_edges(call, WEIGHTS)?, 5),
    )
    .nullable(),
    in_bucket("interpolated_average", |call| Ok(each(to_bucket_edges(call, WEIGHTS)?, average))),
    in_bucket("interpolated_delta", |call| Ok(each(to_bucket_edges(call, METERS)?, delta))),
    in_bucket("interpolated_rate", |call| Ok(each(to_bucket_edges(call, METERS)?, rate))),
];

pub(crate) fn accessors() -> impl Iterator<Item = Arc<ScalarUDF>> {
    ALL.into_iter().map(Own::udf)
}

pub(crate) fn is_accessor(name: &str) -> bool {
    accessors().any(|it| it.name() == name)
}

const fn in_bucket(name: &'static str, compute: fn(&Call) -> Result<ArrayRef>) -> Own {
    Own::new(name, IN_BUCKET, |given| types(given, &in_bucket_types()[..5], 3), compute).nullable()
}

fn in_bucket_types() -> [DataType; 6] {
    let points = points::data_type;
    [points(), instant(), Interval(MonthDayNano), points(), points(), Utf8]
}

/// For a function that takes the first `least` of `all`, or more.
fn types(given: &[DataType], all: &[DataType], least: usize) -> Option<Types> {
    let fits = |(given, wanted): (&DataType, &DataType)| match wanted {
        DataType::Struct(_) => given == wanted || given.is_null(),
        Timestamp(..) => is_text(given) || matches!(given, Timestamp(..) | Date32),
        _ => is_text(given) || given == wanted,
    };
    let wanted = all.get(..given.len()).filter(|it| it.len() >= least)?;
    // The end of a bucket may stand in for its width.
    let wanted = Vec::from_iter(given.iter().zip(wanted).map(|pair| match pair {
        (Timestamp(..), Interval(_)) => instant(),
        (_, wanted) => wanted.clone(),
    }));
    given.iter().zip(&wanted).all(fits).then_some((wanted, Float64))
}

/// Those of the argument number `index`, which may have been left out.
fn points_of(call: &Call, index: usize, kinds: &[Kind]) -> Result<Vec<Option<Points>>> {
    if index >= call.original.args.len() {
        return Ok(vec![None; call.rows]);
    }
    let array = call.array(index)?;
    let all: Vec<_> = (0..call.rows).map(points::reader(&array)).collect();
    match all.iter().flatten().find(|it| !kinds.contains(&it.kind)) {
        Some(_) if kinds == WEIGHTS => {
            exec_err!("only a time_weight has an average or an integral")
        }
        Some(_) if kinds == METERS => {
            exec_err!("only a counter_agg or a gauge_agg has a delta or a rate")
        }
        Some(_) => exec_err!("only a counter_agg has resets"),
        None => Ok(all),
    }
}

fn each(all: Vec<Option<Points>>, of: fn(Points) -> Option<f64>) -> ArrayRef {
    Arc::new(Float64Array::from_iter(all.into_iter().map(|it| of(it?))))
}

fn per_second(amount: f64, points: Points) -> Option<f64> {
    let seconds = points.first().seconds_until(points.last());
    (seconds > 0.0).then(|| amount / seconds)
}

fn average(points: Points) -> Option<f64> {
    per_second(points.total, points)
}

fn delta(points: Points) -> Option<f64> {
    Some(points.last().value - points.first().value + points.total)
}

fn rate(points: Points) -> Option<f64> {
    per_second(delta(points)?, points)
}

fn between(kind: Kind, from: Point, to: Point) -> Points {
    let mut points = Points::one(kind, from);
    points.merge(&Points::one(kind, to));
    points.step(from, to);
    points
}

/// The argument number `unit` says how long a unit of time is, if it is not a second.
fn integrals(call: &Call, all: Vec<Option<Points>>, unit: usize) -> Result<ArrayRef> {
    let unit = if unit < call.original.args.len() { call.constant_text(unit) } else { Some("s") };
    let span = unit.and_then(|it| crate::text::parse::interval(&format!("1 {it}")));
    let seconds = match span {
        Some(span) if span.months == 0 => {
            f64::from(span.days) * 86_400.0 + span.nanoseconds as f64 / 1e9
        }
        _ => return exec_err!("the unit of an integral is a constant such as 'second' or 'hour'"),
    };
    Ok(Arc::new(Float64Array::from_iter(all.into_iter().map(|it| Some(it?.total / seconds)))))
}

/// The points of each bucket, with one more at each edge beyond which a neighbour is known.
fn to_bucket_edges(call: &Call, kinds: &[Kind]) -> Result<Vec<Option<Points>>> {
    let (starts, extents) = (call.array(1)?, call.array(2)?);
    let ends = if *extents.data_type() == instant() { extents } else { add(&starts, &extents)? };
    let (starts, ends) = (starts.as_primitive::<Micros>(), ends.as_primitive::<Micros>());
    let (before, after) = (points_of(call, 3, kinds)?, points_of(call, 4, kinds)?);
    let extend = |(row, points): (usize, Option<Points>)| {
        let Some(mut points) = points.filter(|_| starts.is_valid(row) && ends.is_valid(row)) else {
            return Ok(None);
        };
        let (kind, first, last) = (points.kind, points.first(), points.last());
        let (previous, next) = (before[row].map(|it| it.last()), after[row].map(|it| it.first()));
        let (start, end) = (starts.value(row), ends.value(row));
        let is_outside =
            previous.is_none_or(|it| it.time <= start) && next.is_none_or(|it| it.time >= end);
        if first.time < start || last.time >= end || !is_outside {
            return exec_err!(
                "an aggregate must lie within its bucket, and its neighbours outside it"
            );
        }
        if let Some(previous) = previous.filter(|_| start < first.time) {
            let edge = point_at(start, kind, previous, first);
            points.merge(&Points::one(kind, edge));
            points.step(edge, first);
        }
        // A value that holds until the next needs no next.
        if let Some(next) = next.or((kind == Kind::Locf).then_some(last)) {
            let edge = point_at(end, kind, last, next);
            points.merge(&Points::one(kind, edge));
            points.step(last, edge);
        }
        Ok(Some(points))
    };
    points_of(call, 0, kinds)?.into_iter().enumerate().map(extend).collect()
}

/// A counter that was reset is taken to have been so right after `from`.
fn point_at(time: i64, kind: Kind, from: Point, to: Point) -> Point {
    let held = Point { time, ..from };
    if kind == Kind::Locf {
        return held;
    }
    let value = if kind.is_reset(from, to) { 0.0 } else { from.value };
    // Rounding must not carry a counter past its next value, which would look like a reset.
    let reached = value + (to.value - value) * (from.seconds_until(held) / from.seconds_until(to));
    Point::new(time, if kind == Kind::Counter && reached > to.value { to.value } else { reached })
}
