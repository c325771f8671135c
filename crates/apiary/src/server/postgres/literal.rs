//! Writes a parameter as a literal of SQL.
//!
//! Pruning and summaries need to see a value when they plan, and a query travels to the swarm as
//! its text, so a value has to be in the text. Whatever a client sent reaches it only through
//! [`quoted`], or as digits that were read and written again.

use std::fmt::Write;

use apiary_query::parse;
use bytes::Buf;
use chrono::{DateTime, NaiveDateTime, TimeDelta};
use pgwire::api::Type;
use postgres_types::Kind;

use super::error::{Error, Result, State};
use crate::formats::decode::numeric_as_text;

/// Postgres counts time from the year 2000.
const EPOCH: NaiveDateTime = DateTime::from_timestamp(946_684_800, 0).unwrap().naive_utc();
/// Of an array. More would hardly fit in a statement.
const MOST_ELEMENTS: usize = 100_000;

/// `sent` as a literal of type `kind`. Text is left for the planner to read as its context asks,
/// as it would a string in the statement.
pub(super) fn literal(kind: &Type, sent: Option<&[u8]>, is_binary: bool) -> Result<String> {
    let Some(sent) = sent else { return Ok(null(kind)) };
    let written = match (kind.kind(), is_binary) {
        (Kind::Array(element), true) => binary_array(sent).map(|it| array(element, it, true)),
        (Kind::Array(element), false) => text_array(sent)
            .map(|it| array(element, it.iter().map(|it| it.as_deref().map(str::as_bytes)), false)),
        (_, true) => binary_as_text(kind, sent).and_then(|text| scalar(kind, &text)).map(Ok),
        (_, false) => str::from_utf8(sent).ok().and_then(|text| scalar(kind, text)).map(Ok),
    };
    let unreadable = || format!("a parameter cannot be read as {kind}");
    written.ok_or_else(|| Error::new(State::INVALID_TEXT_REPRESENTATION, unreadable()))?
}

/// Any value of the type, with which to find what a statement would answer. An offset or the width
/// of a bucket cannot be NULL.
pub(super) fn specimen(kind: &Type) -> String {
    match (kind.kind(), sql_type(kind)) {
        // As it will be written, since a quotient of a sum of `BIGINT`s has another type.
        (_, Some("BIGINT")) => "(1)".to_owned(),
        (_, Some(name @ ("DOUBLE PRECISION" | "DECIMAL"))) => {
            format!("CAST(1 AS {name})")
        }
        (_, Some("INTERVAL")) => "CAST('1 day' AS INTERVAL)".to_owned(),
        (Kind::Array(element), _) => format!("ARRAY[{}]", specimen(element)),
        (_, None) => "CAST(NULL AS VARCHAR)".to_owned(),
        (_, Some(_)) => null(kind),
    }
}

/// `text` with its digits alone, if it is a time that is not in UTC, or an array with one.
pub(super) fn without_offsets(text: &str) -> Option<String> {
    let Some(times) = text_array(text.as_bytes()) else {
        return parse::without_offset(text).map(str::to_owned);
    };
    times.iter().flatten().find_map(|it| parse::without_offset(it))?;
    let item = |time: &Option<String>| match time {
        Some(time) => {
            parse::timestamp(time).map(|_| parse::without_offset(time).unwrap_or(time).to_owned())
        }
        None => Some("NULL".to_owned()),
    };
    Some(format!("{{{}}}", times.iter().map(item).collect::<Option<Vec<_>>>()?.join(",")))
}

fn null(kind: &Type) -> String {
    match sql_type(kind) {
        Some(name) => format!("CAST(NULL AS {name})"),
        None => "NULL".to_owned(),
    }
}

/// `None` for text, and for the types that we can only take as text.
fn sql_type(kind: &Type) -> Option<&'static str> {
    Some(match *kind {
        Type::BOOL => "BOOLEAN",
        Type::INT2 | Type::INT4 | Type::INT8 | Type::OID => "BIGINT",
        Type::FLOAT4 => "REAL",
        Type::FLOAT8 => "DOUBLE PRECISION",
        Type::NUMERIC => "DECIMAL",
        Type::BYTEA => "BYTEA",
        Type::DATE => "DATE",
        Type::TIME => "TIME",
        Type::TIMESTAMP => "TIMESTAMP(6)",
        Type::TIMESTAMPTZ => "TIMESTAMPTZ",
        Type::INTERVAL => "INTERVAL",
        _ => return None,
    })
}

fn scalar(kind: &Type, text: &str) -> Option<String> {
    let cast = |text: &str, to: &str| format!("CAST({} AS {to})", quoted(text));
    Some(match *kind {
        Type::INT2 | Type::INT4 | Type::INT8 | Type::OID => match text.trim().parse().ok()? {
            negative @ ..0i64 => format!("({negative})"),
            number => number.to_string(),
        },
        Type::NUMERIC => {
            let as_decimal = |text: &str| {
                let (text, precision, scale) = decimal(text)?;
                Some(cast(&text, &format!("DECIMAL({precision}, {scale})")))
            };
            as_decimal(text.trim()).or_else(|| {
                let shortest = format!("{:e}", spelt_out_double(text.trim())?);
                as_decimal(&shortest).or_else(|| scalar(&Type::FLOAT8, &shortest))
            })?
        }
        Type::BYTEA => {
            let hex = text.strip_prefix("\\x")?;
            hex.bytes().all(|it| it.is_ascii_hexdigit()).then(|| format!("X'{hex}'"))?
        }
        Type::FLOAT4 if overflows(text, text.trim().parse::<f32>().ok()?.into()) => return None,
        Type::FLOAT8 if overflows(text, text.trim().parse().ok()?) => return None,
        Type::TIMESTAMP => cast(parse::without_offset(text).unwrap_or(text), sql_type(kind)?),
        Type::INTERVAL => cast(&without_clock(text)?, "INTERVAL"),
        _ => sql_type(kind).map_or_else(|| quoted(text), |name| cast(text, name)),
    })
}

/// Infinity itself is written without digits.
fn overflows(text: &str, float: f64) -> bool {
    float.is_infinite() && text.contains(|it: char| it.is_ascii_digit())
}

/// No dialect that will read this gives a backslash any meaning.
fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// A number without an exponent, and the precision and scale that hold every digit of it.
fn decimal(text: &str) -> Option<(String, usize, usize)> {
    const MOST_DIGITS: usize = 38;
    let (number, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let mut digits: i128 = [whole, fraction].concat().parse().ok()?;
    let scale = fraction.len() as i64 - i64::from(exponent.parse::<i32>().ok()?);
    digits = digits.checked_mul(10i128.checked_pow(u32::try_from(-scale).unwrap_or(0))?)?;
    let scale = Some(scale.max(0) as usize).filter(|scale| *scale <= MOST_DIGITS)?;
    let unsigned = format!("{:0>scale$}", digits.unsigned_abs());
    let (whole, fraction) = unsigned.split_at(unsigned.len() - scale);
    let sign = if digits < 0 { "-" } else { "" };
    (unsigned.len() <= MOST_DIGITS)
        .then(|| (format!("{sign}0{whole}.{fraction}0"), unsigned.len(), scale))
}

/// The double whose every digit is in `text`. Asked for a `numeric`, asyncpg sends 0.1 with all 55.
fn spelt_out_double(text: &str) -> Option<f64> {
    const MOST_DIGITS: usize = 767;
    let significant = |text: &str| {
        let number = text.split(['e', 'E']).next().unwrap_or_default();
        number.replace(|it: char| !it.is_ascii_digit(), "").trim_matches('0').to_owned()
    };
    let double: f64 = text.parse().ok()?;
    (significant(text) == significant(&format!("{double:.MOST_DIGITS$e}"))).then_some(double)
}

/// An interval with its `01:30:00` in words, which is all that Arrow reads.
fn without_clock(text: &str) -> Option<String> {
    let in_words = |word: &str| {
        let Some((hours, rest)) = word.split_once(':') else { return Some(word.to_owned()) };
        let (minutes, seconds) = rest.split_once(':')?;
        let sign = if hours.starts_with('-') { "-" } else { "" };
        let hours = hours.trim_start_matches('+');
        Some(format!("{hours} hours {sign}{minutes} minutes {sign}{seconds} seconds"))
    };
    Some(text.split_whitespace().map(in_words).collect::<Option<Vec<_>>>()?.join(" "))
}

fn binary_as_text(kind: &Type, mut sent: &[u8]) -> Option<String> {
    let since_epoch = |elapsed: TimeDelta| EPOCH.checked_add_signed(elapsed);
    let text = match *kind {
        Type::BOOL => (sent.try_get_u8().ok()? != 0).to_string(),
        Type::INT2 => sent.try_get_i16().ok()?.to_string(),
        Type::INT4 => sent.try_get_i32().ok()?.to_string(),
        Type::INT8 => sent.try_get_i64().ok()?.to_string(),
        Type::OID => sent.try_get_u32().ok()?.to_string(),
        Type::FLOAT4 => format!("{:?}", sent.try_get_f32().ok()?),
        Type::FLOAT8 => format!("{:?}", sent.try_get_f64().ok()?),
        Type::NUMERIC => numeric_as_text(&mut sent)?,
        Type::DATE => {
            since_epoch(TimeDelta::days(sent.try_get_i32().ok()?.into()))?.date().to_string()
        }
        Type::TIME => {
            since_epoch(TimeDelta::microseconds(sent.try_get_i64().ok()?))?.time().to_string()
        }
        Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            let time = since_epoch(TimeDelta::microseconds(sent.try_get_i64().ok()?))?;
            format!("{time}{}", if *kind == Type::TIMESTAMPTZ { "+00" } else { "" })
        }
        Type::INTERVAL => {
            let micros = sent.try_get_i64().ok()?;
            let (days, months) = (sent.try_get_i32().ok()?, sent.try_get_i32().ok()?);
            format!("{months} months {days} days {micros} microseconds")
        }
        Type::BYTEA => {
            let mut text = "\\x".to_owned();
            return sent.iter().try_for_each(|byte| write!(text, "{byte:02x}")).ok().map(|()| text);
        }
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME | Type::CHAR | Type::UNKNOWN => {
            return str::from_utf8(sent).ok().map(str::to_owned);
        }
        _ => return None,
    };
    sent.is_empty().then_some(text)
}

fn array<'a>(
    kind: &Type,
    elements: impl IntoIterator<Item = Option<&'a [u8]>>,
    is_binary: bool,
) -> Result<String> {
    let elements = elements.into_iter().map(|element| literal(kind, element, is_binary));
    Ok(format!("ARRAY[{}]", elements.collect::<Result<Vec<_>>>()?.join(", ")))
}

/// The elements of an array of at most one dimension.
fn binary_array(mut sent: &[u8]) -> Option<Vec<Option<&[u8]>>> {
    let mut next = || sent.try_get_i32().ok();
    let (dimensions, _has_nulls, _kind) = (next()?, next()?, next()?);
    let (count, _first_index) = match dimensions {
        0 => (0, 0),
        1 => (next().filter(|count| *count as usize <= MOST_ELEMENTS)?, next()?),
        _ => return None,
    };
    let mut element = |_| match usize::try_from(sent.try_get_i32().ok()?) {
        Ok(bytes) => sent.split_off(..bytes).map(Some),
        Err(_) => Some(None),
    };
    (0..count).map(&mut element).collect()
}

/// The same of `{a,"b c",NULL}`.
fn text_array(sent: &[u8]) -> Option<Vec<Option<String>>> {
    // Counted first, since an element takes more memory than its text.
    let is_short = memchr::memchr_iter(b',', sent).count() < MOST_ELEMENTS;
    parse::list(str::from_utf8(sent).ok().filter(|_| is_short)?)
}
