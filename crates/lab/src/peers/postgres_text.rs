//! Reading the text in which Postgres sends a value.

use anyhow::{Context, Result, bail};
use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field};
use chrono::{DateTime, NaiveDate, NaiveDateTime, NaiveTime};
use postgres_protocol::Oid;
use postgres_types::{Kind, Type};

use super::rows::{Cell, DAY_MICROS};

const TYPE_KEY: &str = "postgres.oid";

/// A column of text that stands for values of the type `oid`.
pub(super) fn column(name: &str, oid: Oid) -> Field {
    Field::new(name, DataType::Utf8, true)
        .with_metadata([(TYPE_KEY.into(), oid.to_string())].into())
}

/// The values of such a column. `None` if `field` is not one.
pub(super) fn cells(field: &Field, texts: &ArrayRef) -> Option<Result<Vec<Cell>>> {
    let oid = field.metadata().get(TYPE_KEY)?.parse().ok()?;
    let texts = texts.as_string_opt::<i32>()?.iter();
    Some(texts.map(|text| text.map_or(Ok(Cell::Null), |text| cell(oid, text))).collect())
}

/// The value that `text` stands for in a column of type `oid`.
fn cell(oid: Oid, text: &str) -> Result<Cell> {
    let kind = Type::from_oid(oid).unwrap_or(Type::TEXT);
    read(&kind, text).with_context(|| format!("could not read {text:?} as Postgres's {kind}"))
}

fn read(kind: &Type, text: &str) -> Result<Cell> {
    if let Kind::Array(item) = kind.kind() {
        return list(item, &mut &*text);
    }
    Ok(match *kind {
        Type::BOOL => Cell::Text((text == "t").to_string()),
        Type::INT2 | Type::INT4 | Type::INT8 | Type::NUMERIC => number(text)?,
        Type::FLOAT4 => Cell::Float(text.parse::<f32>()?.into()),
        Type::FLOAT8 => Cell::Float(text.parse()?),
        Type::DATE => {
            let midnight = text.parse::<NaiveDate>()?.and_time(NaiveTime::MIN);
            Cell::Time(midnight.and_utc().timestamp_micros())
        }
        Type::TIMESTAMP => {
            let time = NaiveDateTime::parse_from_str(text, "%F %T%.f")?;
            Cell::Time(time.and_utc().timestamp_micros())
        }
        Type::TIMESTAMPTZ => {
            Cell::Time(DateTime::parse_from_str(text, "%F %T%.f%#z")?.timestamp_micros())
        }
        Type::TIME => Cell::TimeOfDay(clock_micros(text)?.try_into()?),
        Type::INTERVAL => Cell::Interval(interval_micros(text)?),
        _ => Cell::Text(text.to_owned()),
    })
}

/// A `numeric` with more digits than any other engine keeps is taken as a float, as are NaN and
/// the infinities.
pub(super) fn number(text: &str) -> Result<Cell> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let fraction = fraction.trim_end_matches('0');
    Ok(match (format!("{whole}{fraction}").parse(), fraction.len().try_into()) {
        (Ok(digits), Ok(scale)) => Cell::exact(digits, scale),
        _ => Cell::Float(text.parse()?),
    })
}

/// Such as `1 year 2 mons -3 days +04:05:06.7`.
fn interval_micros(text: &str) -> Result<i128> {
    let (mut words, mut micros) = (text.split(' '), 0);
    while let Some(word) = words.next() {
        micros += match words.next().map(|unit| unit.trim_end_matches('s')) {
            Some("year") => word.parse::<i128>()? * 360 * DAY_MICROS,
            Some("mon") => word.parse::<i128>()? * 30 * DAY_MICROS,
            Some("day") => word.parse::<i128>()? * DAY_MICROS,
            Some(unit) => bail!("{unit} is no unit"),
            None => clock_micros(word)?,
        };
    }
    Ok(micros)
}

/// Such as `-30:05:06.7`.
fn clock_micros(text: &str) -> Result<i128> {
    let unsigned = text.trim_start_matches(['+', '-']);
    let (clock, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let mut seconds = 0;
    for part in clock.split(':') {
        seconds = seconds * 60 + part.parse::<i128>()?;
    }
    let micros = seconds * 1_000_000 + format!("{fraction:0<6}").parse::<i128>()?;
    Ok(if text.starts_with('-') { -micros } else { micros })
}

/// Takes an array such as `{{1,NULL},{"a \"b\"",c}}` from the front of `rest`.
fn list(item: &Type, rest: &mut &str) -> Result<Cell> {
    *rest = rest.strip_prefix('{').context("an array starts with a brace")?;
    let mut items = Vec::new();
    loop {
        *rest = rest.strip_prefix(',').unwrap_or(rest);
        match rest.chars().next().context("the array does not end")? {
            '}' => break,
            '{' => items.push(list(item, rest)?),
            '"' => items.push(read(item, &quoted(rest)?)?),
            _ => {
                let (word, after) = rest.split_at(rest.find([',', '}']).unwrap_or(rest.len()));
                items.push(if word == "NULL" { Cell::Null } else { read(item, word)? });
                *rest = after;
            }
        }
    }
    *rest = &rest[1..];
    Ok(Cell::List(items))
}

fn quoted(rest: &mut &str) -> Result<String> {
    let (mut letters, mut text) = (rest[1..].chars(), String::new());
    loop {
        match letters.next().context("the quotation does not end")? {
            '"' => break,
            '\\' => text.extend(letters.next()),
            letter => text.push(letter),
        }
    }
    *rest = letters.as_str();
    Ok(text)
}
