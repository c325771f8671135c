//! Reads columns of text by patterns of either kind, for every function that parses a time.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::DataType::{self, Time64, Timestamp, Utf8};
use arrow::datatypes::TimeUnit::{self, Microsecond, Nanosecond, Second};
use arrow::datatypes::TimestampMicrosecondType;
use chrono::{NaiveDateTime, Timelike};
use datafusion::common::{Result, ScalarValue, exec_datafusion_err, exec_err};
use datafusion::logical_expr::ColumnarValue;

use super::strftime::{Letters, Strftime};
use super::{Pattern, is_strftime};
use crate::functions::own::Last;
use crate::functions::span::per_second;
use crate::functions::time::instant;
use crate::functions::zone::Zone;
use crate::workarounds::convert;

/// What a text says.
pub(crate) struct Reading {
    pub(crate) wall: NaiveDateTime,
    pub zone: Option<Zone>,
}

impl Reading {
    /// The instant in `unit`s since 1970, in `zone` unless the text names its own.
    pub(crate) fn instant(&self, zone: Zone, unit: TimeUnit) -> Option<i64> {
        let micros = self.zone.unwrap_or(zone).instant(self.wall.and_utc().timestamp_micros())?;
        match unit {
            Nanosecond => {
                micros.checked_mul(1000)?.checked_add((self.wall.nanosecond() % 1000).into())
            }
            _ => Some(micros.div_euclid(1_000_000 / per_second(unit))),
        }
    }
}

enum Parser {
    Postgres(Pattern),
    Strftime(Strftime),
}

/// Reads the first of `arguments` by the first of the others that fits it, and makes a number of that.
/// `number` is also told whether the pattern is one of strftime's.
pub(crate) fn parse(
    arguments: &[ColumnarValue],
    letters: Letters,
    number: impl Fn(Reading, bool) -> Option<i64>,
) -> Result<Int64Array> {
    let columns = ColumnarValue::values_to_arrays(arguments)?;
    let columns = columns.iter().map(|it| Ok(cast(it, &Utf8)?)).collect::<Result<Vec<_>>>()?;
    let (texts, patterns) = (columns[0].as_string::<i32>(), &columns[1..]);
    let mut parsers = Vec::from_iter(patterns.iter().map(|_| Last::new()));
    let compile = |pattern: &str| match letters == Letters::DuckDb || is_strftime(pattern) {
        true => Strftime::new(pattern, letters)
            .map(Parser::Strftime)
            .ok_or_else(|| exec_datafusion_err!("'{pattern:.60}' is not a pattern of a time")),
        false => Ok(Parser::Postgres(Pattern::new(pattern))),
    };
    let read = |(row, text): (usize, Option<&str>)| {
        let (Some(text), mut tried) = (text, None) else { return Ok(None) };
        for (patterns, parser) in patterns.iter().zip(&mut parsers) {
            let Some(pattern) =
                patterns.is_valid(row).then(|| patterns.as_string::<i32>().value(row))
            else {
                continue;
            };
            let number = match parser.get(pattern, compile)? {
                Parser::Postgres(it) => it.read(text).and_then(|it| number(it, false)),
                Parser::Strftime(it) => it.read(text).and_then(|it| number(it, true)),
            };
            if number.is_some() {
                return Ok(number);
            }
            tried = Some(pattern);
        }
        tried.map_or(Ok(None), |it| {
            exec_err!("'{text:.60}' is not a time of the pattern '{it:.60}'")
        })
    };
    texts.iter().enumerate().map(read).collect()
}

/// The answer of `function`, which is one of DataFusion's that parse a time, if it is given text.
pub(crate) fn for_datafusion(
    function: &str,
    arguments: &[ColumnarValue],
) -> Result<Option<ColumnarValue>> {
    let is_text = |it: &ColumnarValue| it.data_type().is_string();
    let is_right_already =
        arguments.len() < 2 && matches!(function, "to_time" | "to_timestamp_nanos");
    if arguments.is_empty() || is_right_already || !arguments.iter().all(is_text) {
        return Ok(None);
    }
    let (unit, to) = match function {
        "to_time" => (Nanosecond, Time64(Nanosecond)),
        "to_unixtime" => (Second, DataType::Int64),
        "to_timestamp_seconds" => (Second, Timestamp(Second, None)),
        "to_timestamp_millis" => (TimeUnit::Millisecond, Timestamp(TimeUnit::Millisecond, None)),
        "to_timestamp_micros" => (Microsecond, Timestamp(Microsecond, None)),
        _ => (Nanosecond, Timestamp(Nanosecond, None)),
    };
    let numbers = match (arguments, &to) {
        // DataFusion would round a fraction before 1970 up.
        ([texts], _) => {
            let (times, step) =
                (convert(&texts.to_array(1)?, &instant())?, 1_000_000 / per_second(unit));
            times.as_primitive::<TimestampMicrosecondType>().unary(|it| it.div_euclid(step))
        }
        // A time of day has nowhere to keep an offset, so it is given in UTC as the others are.
        (_, Time64(_)) => parse(arguments, Letters::Chrono, |time, _| {
            let seconds = time.instant(Zone::UTC, Second)?.rem_euclid(86_400);
            Some(seconds * 1_000_000_000 + i64::from(time.wall.nanosecond() % 1_000_000_000))
        })?,
        _ => parse(arguments, Letters::Chrono, |time, _| time.instant(Zone::UTC, unit))?,
    };
    let times = cast(&(Arc::new(numbers) as ArrayRef), &to)?;
    Ok(Some(match arguments.iter().all(|it| matches!(it, ColumnarValue::Scalar(_))) {
        true => ColumnarValue::Scalar(ScalarValue::try_from_array(&times, 0)?),
        false => ColumnarValue::Array(times),
    }))
}
