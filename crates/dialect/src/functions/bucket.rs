//! `time_bucket(width, time [, zone] [, origin] [, offset])`, which Grafana and the users of TimescaleDB write.
//!
//! Buckets are counted on the wall clock, from Monday 3 January 2000, or for months from the first
//! of that month. So a week starts on a Monday, and six hours at midnight in summer and winter alike.
//!
//! This is the one place that knows where buckets begin and end. Gap filling finds its buckets by
//! calling `time_bucket`, and the `interpolated_` functions are given the [edges](edge) of theirs.

use std::sync::Arc;

use arrow::datatypes::DataType::{self, Date32, Interval, Timestamp, Utf8};
use arrow::datatypes::IntervalMonthDayNano;
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::TimeUnit::Microsecond;
use chrono::{DateTime, Months};
use datafusion::common::{Result, ScalarValue, plan_datafusion_err, plan_err};
use datafusion::logical_expr::ColumnarValue::Scalar;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::calendar::by_quarter_hours;
use super::time::{DAY_MICROS, floor, floor_months, instant, is_utc, map, wall_clock};
use super::zone::{Showing, Zone};

const MONTHS_ORIGIN_MICROS: i64 = 10_957 * DAY_MICROS;
const ORIGIN_MICROS: i64 = MONTHS_ORIGIN_MICROS + 2 * DAY_MICROS;

const USAGE: &str = "time_bucket takes a width, a time and perhaps a time zone, an origin and an offset, \
    as in time_bucket('1 day', ts, 'Europe/London')";

pub(super) fn time_bucket() -> Arc<ScalarUDF> {
    Arc::new(TimeBucket(Signature::user_defined(Volatility::Immutable), None).into())
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Edge {
    Start,
    End,
}

/// A function with the arguments of `time_bucket`, whose time labels a bucket, and which gives one
/// edge of that. A label that is no start of these buckets stands for one width from itself.
pub fn edge(edge: Edge) -> ScalarUDF {
    TimeBucket(Signature::user_defined(Volatility::Immutable), Some(edge)).into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct TimeBucket(Signature, Option<Edge>);

impl ScalarUDFImpl for TimeBucket {
    fn name(&self) -> &str {
        match self.1 {
            None => "time_bucket",
            Some(Edge::Start) => "bucket_start",
            Some(Edge::End) => "bucket_end",
        }
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let is_text = |it: &DataType| it.is_string() || it.is_null();
        let [width, time, more @ ..] = types else { return plan_err!("{USAGE}") };
        let mut more = more.iter().peekable();
        let zone = more.next_if(|it| is_text(it)).map(|_| Utf8);
        let origin = more.next_if(|it| is_text(it) || matches!(it, Timestamp(..) | Date32));
        let offset = more.next_if(|it| is_text(it) || matches!(it, Interval(_)));
        let time = match time {
            Timestamp(_, Some(zone)) => Timestamp(Microsecond, Some(Arc::clone(zone))),
            // Without a zone of its own or one that is given, it stays on the wall clock.
            Timestamp(_, None) | Date32 if zone.is_none() => wall_clock(),
            time if is_text(time) || matches!(time, Timestamp(..) | Date32) => instant(),
            _ => return plan_err!("{USAGE}"),
        };
        if more.next().is_some() || !is_text(width) && !matches!(width, Interval(_)) {
            return plan_err!("{USAGE}");
        }
        let more = [zone, origin.map(|_| instant()), offset.map(|_| Interval(MonthDayNano))];
        Ok([Interval(MonthDayNano), time].into_iter().chain(more.into_iter().flatten()).collect())
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[1].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let not_constant =
            || plan_datafusion_err!("time_bucket needs a constant width, zone, origin and offset");
        let (width, times) = (Width::of(&call.args[0])?.ok_or_else(not_constant)?, &call.args[1]);
        let Timestamp(_, zone) = times.data_type() else { return plan_err!("{USAGE}") };
        let (mut zone, mut origin, mut offset) =
            (zone.unwrap_or("UTC".into()), None, IntervalMonthDayNano::ZERO);
        for argument in &call.args[2..] {
            match argument {
                Scalar(ScalarValue::Utf8(Some(it))) => zone = it.as_str().into(),
                Scalar(ScalarValue::TimestampMicrosecond(Some(it), _)) => origin = Some(*it),
                Scalar(ScalarValue::IntervalMonthDayNano(Some(it))) => offset = *it,
                _ => return Err(not_constant()),
            }
        }
        let zone = (!is_utc(&zone)).then(|| Zone::parse(&zone)).transpose()?;
        let grid = Grid::new(width, zone, origin, offset)
            .ok_or_else(|| plan_datafusion_err!("buckets of that width cannot be shifted so"))?;
        let buckets = match zone {
            _ if let Some(edge) = self.1 => {
                map(times, |label| grid.edge(edge, zone.unwrap_or(Zone::UTC), label))?
            }
            None => map(times, |time| grid.floor(time))?,
            Some(zone) => {
                by_quarter_hours(times, |times| map(times, |time| grid.floor_in(zone, time)))?
            }
        };
        Ok(buckets.expect("a mapping always has a result"))
    }
}

#[derive(Clone, Copy)]
enum Width {
    Months(i32),
    Micros(i64),
}

impl Width {
    /// `None` unless it is a constant.
    fn of(width: &ColumnarValue) -> Result<Option<Width>> {
        let ColumnarValue::Scalar(ScalarValue::IntervalMonthDayNano(Some(it))) = width else {
            return Ok(None);
        };
        let micros = DAY_MICROS.checked_mul(it.days.into()).filter(|_| it.nanoseconds % 1000 == 0);
        match (it.months, micros.and_then(|days| days.checked_add(it.nanoseconds / 1000))) {
            (0, Some(micros @ 1..)) => Ok(Some(Width::Micros(micros))),
            (months @ 1.., Some(0)) => Ok(Some(Width::Months(months))),
            _ => plan_err!("a bucket is a positive number of months, or else of microseconds"),
        }
    }
}

/// Where buckets begin, on the wall clock.
#[derive(Clone, Copy)]
struct Grid {
    width: Width,
    origin: i64,
    /// How long after the first of a month they do, if they are months wide.
    delay: i64,
}

impl Grid {
    /// Of the `origin` of buckets that are months wide, only the month counts.
    fn new(
        width: Width,
        zone: Option<Zone>,
        origin: Option<i64>,
        offset: IntervalMonthDayNano,
    ) -> Option<Grid> {
        let origin = match (origin, zone) {
            (Some(origin), Some(zone)) => Some(origin.checked_add(zone.offset_at(origin)?)?),
            _ => origin,
        };
        let delay =
            DAY_MICROS.checked_mul(offset.days.into())?.checked_add(offset.nanoseconds / 1000)?;
        let Width::Months(months) = width else {
            let origin = origin.unwrap_or(ORIGIN_MICROS).checked_add(delay)?;
            return (offset.months == 0).then_some(Grid { width, origin, delay: 0 });
        };
        let month = floor_months(origin.unwrap_or(MONTHS_ORIGIN_MICROS), 1, MONTHS_ORIGIN_MICROS)?;
        let later = Months::new(offset.months.rem_euclid(months).unsigned_abs());
        let origin = DateTime::from_timestamp_micros(month)?.checked_add_months(later)?;
        Some(Grid { width, origin: origin.timestamp_micros(), delay })
    }

    #[inline]
    fn floor(self, time: i64) -> Option<i64> {
        match self.width {
            Width::Months(months) => {
                floor_months(time.checked_sub(self.delay)?, months, self.origin)?
                    .checked_add(self.delay)
            }
            Width::Micros(micros) => floor(time, micros, self.origin),
        }
    }

    /// The latest start of a bucket that is not after `time`.
    fn floor_in(self, zone: Zone, time: i64) -> Option<i64> {
        let (offset, start) = (zone.offset_at(time)?, self.start_of_wall_clock(zone, time)?);
        // Clocks that are put back can return to a bucket that has ended, such as the 90 minutes before
        // 01:30. Those times stay in the bucket that had begun since.
        let lately = start.max(time.saturating_sub(DAY_MICROS));
        let (earlier, wall) = (zone.offset_at(lately)?, time.checked_add(offset)?);
        if earlier <= offset {
            return Some(start);
        }
        // But a bucket of whole days always has the times of its dates.
        let next = self.floor(wall + earlier - offset)?;
        let is_of_dates =
            !matches!(self.width, Width::Micros(..DAY_MICROS)) && next % DAY_MICROS == 0;
        if is_of_dates || next == self.floor(wall)? {
            return Some(start);
        }
        let change = zone.change_between(lately, time)?;
        Some(start.max(self.start_of_wall_clock(zone, change - 1)?))
    }

    /// When the bucket began in which the wall clock is at `time`.
    fn start_of_wall_clock(self, zone: Zone, time: i64) -> Option<i64> {
        let start = self.floor(time.checked_add(zone.offset_at(time)?)?)?;
        Some(match zone.showing(start)? {
            Showing::Once(at) => at,
            // A start that the clocks repeat begins a second bucket only if they had left the first:
            // an hour that comes twice is two buckets, but a day whose midnight does is one.
            Showing::Twice(first, second) => {
                let went_back_further = zone.offset_at(second - 1)? == zone.offset_at(second)?;
                let had_left = matches!(self.width, Width::Micros(width)
                    if width < DAY_MICROS && (width <= second - first || went_back_further));
                if had_left && second <= time { second } else { first }
            }
            // A bucket whose start the clocks skipped begins when they were put forward.
            Showing::Never(before, after) => zone.change_between(before, after)?,
        })
    }

    fn edge(self, edge: Edge, zone: Zone, label: i64) -> Option<i64> {
        let (span, stride) = match self.width {
            Width::Months(months) => (
                IntervalMonthDayNano::new(months, 0, 0),
                DAY_MICROS.checked_mul(28 * i64::from(months))?,
            ),
            Width::Micros(micros) => {
                let (days, rest) = ((micros / DAY_MICROS).try_into().ok()?, micros % DAY_MICROS);
                (IntervalMonthDayNano::new(0, days, rest * 1000), micros)
            }
        };
        let (start, wall) =
            (self.floor_in(zone, label)?, label.checked_add(zone.offset_at(label)?)?);
        // The second of two midnights labels its day too.
        let is_on_grid = start == label || self.floor(wall)? == wall;
        match (edge, is_on_grid) {
            (Edge::Start, _) => return Some(if is_on_grid { start } else { label }),
            (Edge::End, false) => return zone.add(label, span),
            (Edge::End, true) => {}
        }
        // Go on until a later bucket is met, and then back over any short ones that were passed.
        let (mut end, mut probe) = (start, start);
        while end <= start {
            probe = probe.checked_add(stride)?;
            end = self.floor_in(zone, probe)?;
        }
        while let Some(before) = self.floor_in(zone, end - 1).filter(|it| *it > start) {
            end = before;
        }
        Some(end)
    }
}
