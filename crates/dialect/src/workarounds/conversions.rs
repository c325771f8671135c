//! The casts for which Arrow's kernel gives another value than Postgres and DuckDB do.
//!
//! ```sql
//! SELECT CAST(x AS INT) AS a, CAST(CAST(x AS DECIMAL(9, 2)) AS INT) AS b
//! FROM (VALUES (2.75e0), (2.5e0)) AS t(x)
//! ----
//! 3 3
//! 2 3
//! ```
//!
//! ```sql
//! SELECT CAST(TIMESTAMP '2026-03-21 06:30:15.5' AS VARCHAR), CAST(1e22 AS VARCHAR)
//! ----
//! 2026-03-21 06:30:15.5 1e+22
//! ```
//!
//! ```sql
//! SELECT CAST('2026-03-21 00:30:00+02' AS DATE), CAST('90' AS INTERVAL) = INTERVAL '90 seconds'
//! ----
//! 2026-03-21 true
//! ```
//!
//! ```sql
//! SELECT cardinality(CAST('{a,b}' AS TEXT[])), CAST(x AS BYTEA) FROM (VALUES ('\x00ff')) AS t(x)
//! ----
//! 2 00ff
//! ```

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, ListArray, ListBuilder, PrimitiveArray,
    StringArray, StringBuilder,
};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{CastOptions, cast_with_options, is_not_null, nullif};
use arrow::datatypes::DataType::{
    self, Date32, Decimal128, Decimal256, Duration, Float32, Float64, Int64, Interval, List,
    Time32, Time64, Timestamp, Utf8,
};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::TimeUnit::{Microsecond, Nanosecond};
use arrow::datatypes::{
    ArrowPrimitiveType, DECIMAL128_MAX_PRECISION, Date32Type, Decimal128Type, Float32Type,
    Float64Type, IntervalMonthDayNanoType, Time64MicrosecondType, TimestampMicrosecondType,
};
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::common::{Result, exec_datafusion_err};
use datafusion::logical_expr::ColumnarValue;

use super::wide_decimals;
use crate::functions::arithmetic::one_nan;
use crate::functions::own::Own;
use crate::functions::span;
use crate::functions::time::is_utc;
use crate::text::{parse, print};

/// `cast_like(value, specimen)` casts to the type of its second argument.
pub const CAST_LIKE: Own = Own::new(
    "cast_like",
    "a value and another of the type that it is to have",
    |given| Some((given.to_vec(), given.get(1).filter(|_| given.len() == 2)?.clone())),
    |call| convert(&call.array(0)?, &call.value(1).data_type()),
);

type Kernel = fn(&ArrayRef, &DataType, &CastOptions<'static>) -> Result<ArrayRef>;

/// `CAST(values AS to)`.
pub fn convert(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    convert_with(values, to, &DEFAULT_CAST_OPTIONS)
}

pub fn convert_with(
    values: &ArrayRef,
    to: &DataType,
    options: &CastOptions<'static>,
) -> Result<ArrayRef> {
    kernel(values.data_type(), to).unwrap_or(as_arrow_does)(values, to, options)
}

/// Our own way to make a cast, if Arrow's will not do.
pub(super) fn kernel(from: &DataType, to: &DataType) -> Option<Kernel> {
    let is_plain = |zone: &Option<Arc<str>>| zone.as_deref().is_none_or(is_utc);
    Some(match (from, to) {
        // A half goes to the even neighbour, and that of a decimal away from zero.
        (Float32 | Float64, _) if to.is_integer() => |values, to, options| {
            let floats = as_arrow_does(values, &Float64, options)?;
            let whole =
                floats.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even);
            Ok(cast_with_options(&whole, to, options)?)
        },
        (Float32 | Float64, Decimal128(..)) => float_to_decimal,
        (_, Decimal256(..)) if from.is_floating() || from.is_string() => wide_decimals::read,
        (Decimal256(..), _) if to.is_floating() || to.is_string() => {
            |values, to, options| as_arrow_does(&wide_decimals::texts(values), to, options)
        }
        (Float64, Float32) => double_to_real,
        (Decimal128(16.., 1..), Float64) => |values, _, _| {
            let decimals = values.as_primitive::<Decimal128Type>();
            let places = decimals.scale();
            Ok(Arc::new(decimals.unary::<_, Float64Type>(|it| nearest_double(it, places))))
        },
        (Decimal128(_, 1..) | Decimal256(_, 1..), _) if to.is_integer() => |values, to, options| {
            as_arrow_does(
                &as_arrow_does(values, &Decimal128(DECIMAL128_MAX_PRECISION, 0), options)?,
                to,
                options,
            )
        },

        (Float32, _) if to.is_string() => {
            |values, to, _| write::<Float32Type>(values, to, print::float)
        }
        (Float64, _) if to.is_string() => {
            |values, to, _| write::<Float64Type>(values, to, print::float)
        }
        (Date32, _) if to.is_string() => {
            |values, to, _| write::<Date32Type>(values, to, print::date)
        }
        (Timestamp(_, zone), _) if to.is_string() && is_plain(zone) => |values, to, options| {
            let Timestamp(_, zone) = values.data_type() else {
                unreachable!("it was matched above")
            };
            let times = as_arrow_does(values, &Timestamp(Microsecond, zone.clone()), options)?;
            write::<TimestampMicrosecondType>(&times, to, |time, out| {
                print::timestamp(time, out)
                    .map(|()| out.push_str(if zone.is_some() { "+00" } else { "" }))
            })
        },
        (Time32(_) | Time64(_), _) if to.is_string() => |values, to, options| {
            write::<Time64MicrosecondType>(
                &as_arrow_does(values, &Time64(Microsecond), options)?,
                to,
                print::clock,
            )
        },
        (Interval(_) | Duration(_), _) if to.is_string() => |values, to, _| {
            write::<IntervalMonthDayNanoType>(&span::intervals(values)?, to, print::interval)
        },

        (_, Float32 | Float64) if from.is_string() => {
            |texts, to, options| Ok(one_nan(as_arrow_does(texts, to, options)?))
        }
        (_, Decimal128(..)) if from.is_string() => |texts, to, options| {
            let Decimal128(digits, places) = *to else { unreachable!("it was matched above") };
            read::<Decimal128Type>(texts, to, options, |it| {
                parse::decimal(it.trim(), digits, places, parse::Excess::Round)
            })
        },
        (_, Date32) if from.is_string() => {
            |texts, to, options| read::<Date32Type>(texts, to, options, parse::date)
        }
        (_, Timestamp(Microsecond, zone)) if from.is_string() && is_plain(zone) => {
            |texts, to, options| {
                refuse_lost_offsets(texts, to)?;
                read::<TimestampMicrosecondType>(texts, to, options, parse::timestamp)
            }
        }
        (_, Interval(MonthDayNano)) if from.is_string() => |texts, to, options| {
            read::<IntervalMonthDayNanoType>(texts, to, options, parse::interval)
        },

        (_, DataType::Binary | DataType::BinaryView | DataType::LargeBinary)
            if from.is_string() =>
        {
            read_bytes
        }
        (_, List(_) | DataType::LargeList(_) | DataType::FixedSizeList(..)) if from.is_string() => {
            read_lists
        }

        (Duration(_), Interval(MonthDayNano)) => {
            |values, _, _| Ok(Arc::new(span::intervals(values)?))
        }
        (Time32(_) | Time64(_), Interval(MonthDayNano)) => |values, to, options| {
            let mut steps =
                [Time64(Nanosecond), Int64, Duration(Nanosecond), to.clone()].into_iter();
            steps
                .try_fold(Arc::clone(values), |values, step| as_arrow_does(&values, &step, options))
        },
        (List(from), List(to)) if kernel(from.data_type(), to.data_type()).is_some() => {
            |values, to, options| {
                let List(item) = to else { unreachable!("it was matched above") };
                let (_, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
                let items = convert_with(&items, item.data_type(), options)?;
                Ok(Arc::new(ListArray::try_new(Arc::clone(item), offsets, items, nulls)?))
            }
        }
        _ => return None,
    })
}

/// Postgres and DuckDB drop an offset in a cast to a time without a zone, whereas a table converts
/// such text to UTC. Either answer would surprise somebody.
fn refuse_lost_offsets(texts: &ArrayRef, to: &DataType) -> Result<()> {
    let Timestamp(_, None) = to else { return Ok(()) };
    let texts = cast_with_options(texts, &DataType::Utf8View, &DEFAULT_CAST_OPTIONS)?;
    match texts.as_string_view().iter().flatten().find(|it| parse::is_away_from_utc(it)) {
        Some(text) => {
            Err(exec_datafusion_err!("'{text}' has an offset, so cast it to TIMESTAMPTZ"))
        }
        None => Ok(()),
    }
}

fn as_arrow_does(
    values: &ArrayRef,
    to: &DataType,
    options: &CastOptions<'static>,
) -> Result<ArrayRef> {
    ColumnarValue::Array(Arc::clone(values)).cast_to(to, Some(options))?.into_array(values.len())
}

/// The double nearest to a decimal. Arrow's quotient misses it if either of its terms was rounded.
pub(super) fn nearest_double(digits: i128, places: i8) -> f64 {
    if digits.unsigned_abs() <= 1 << 53 && (0..=22).contains(&places) {
        return digits as i64 as f64 / 10f64.powi(places.into());
    }
    format!("{digits}e{}", -places).parse().expect("it is a number")
}

/// Arrow makes infinity of a number that is too large.
fn double_to_real(
    values: &ArrayRef,
    to: &DataType,
    options: &CastOptions<'static>,
) -> Result<ArrayRef> {
    let is_too_large = |it: f64| it.is_finite() && (it as f32).is_infinite();
    let unfit = BooleanArray::from_unary(values.as_primitive::<Float64Type>(), is_too_large);
    if !options.safe && unfit.true_count() > 0 {
        return Err(exec_datafusion_err!("the number is too large for {to}"));
    }
    as_arrow_does(&nullif(values, &unfit)?, to, options)
}

/// Arrow multiplies by a power of ten, which makes up digits if the product has more than the float
/// held: 1774000000.5 would end in .4999999488. Such values go by way of their shortest text, and so do those
/// near a half, such as 1.005, whose product can fall on the wrong side of it.
fn float_to_decimal(
    values: &ArrayRef,
    to: &DataType,
    options: &CastOptions<'static>,
) -> Result<ArrayRef> {
    let Decimal128(_, scale) = *to else { unreachable!("it is only chosen for decimals") };
    let is_real = *values.data_type() == Float32;
    let most = 10f64.powi(if is_real { 6 } else { 15 } - i32::from(scale));
    let floats = as_arrow_does(values, &Float64, options)?;
    let shortest = |it: f64| if is_real { (it as f32).to_string() } else { it.to_string() };
    let is_near_a_half = |it: f64| {
        let scaled = it.abs() * 10f64.powi(scale.into());
        (scaled.fract() - 0.5).abs() <= it.abs() / most
    };
    let long = floats
        .as_primitive::<Float64Type>()
        .iter()
        .map(|it| it.filter(|it| it.abs() >= most || is_near_a_half(*it)).map(shortest));
    let long: ArrayRef = Arc::new(long.collect::<StringArray>());
    let is_long = is_not_null(&long)?;
    let short = as_arrow_does(&nullif(&floats, &is_long)?, to, options)?;
    Ok(zip(&is_long, &as_arrow_does(&long, to, options)?, &short)?)
}

fn write<T: ArrowPrimitiveType>(
    values: &dyn Array,
    to: &DataType,
    print: impl Fn(T::Native, &mut String) -> Option<()>,
) -> Result<ArrayRef> {
    let (mut texts, mut text) = (StringBuilder::new(), String::new());
    for value in values.as_primitive::<T>() {
        text.clear();
        let printed = value.map(|it| {
            print(it, &mut text)
                .ok_or_else(|| exec_datafusion_err!("{it:?} is beyond the calendar"))
        });
        texts.append_option(printed.transpose()?.map(|()| &text));
    }
    Ok(cast_with_options(&texts.finish(), to, &DEFAULT_CAST_OPTIONS)?)
}

/// Each text as `parse` reads it. `form` shows what is expected, for a text that it cannot read.
fn parsed<'a, T>(
    texts: &'a ArrayRef,
    options: &CastOptions<'static>,
    form: &'static str,
    parse: fn(&str) -> Option<T>,
) -> impl Iterator<Item = Result<Option<T>>> + use<'a, T> {
    let is_try = options.safe;
    texts.as_string::<i32>().iter().map(move |text| match text.map(|text| (text, parse(text))) {
        Some((text, None)) if !is_try => {
            Err(exec_datafusion_err!("Cast error: expected {form}, but found '{text:.60}'"))
        }
        value => Ok(value.and_then(|(_, value)| value)),
    })
}

/// Arrow would take the characters of `\x00ff` for six bytes.
fn read_bytes(texts: &ArrayRef, to: &DataType, options: &CastOptions<'static>) -> Result<ArrayRef> {
    let texts = cast_with_options(texts, &Utf8, options)?;
    let bytes = parsed(&texts, options, r"bytes such as '\x00ff'", parse::bytes);
    Ok(cast_with_options(&bytes.collect::<Result<BinaryArray>>()?, to, options)?)
}

/// Arrow would make a list of one item of the whole text.
fn read_lists(texts: &ArrayRef, to: &DataType, options: &CastOptions<'static>) -> Result<ArrayRef> {
    let (List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _)) = to else {
        unreachable!("it is only chosen for lists")
    };
    let texts = cast_with_options(texts, &Utf8, options)?;
    let mut lists = ListBuilder::new(StringBuilder::new());
    for items in parsed(&texts, options, "a list of one dimension such as '{a,b}'", parse::list) {
        lists.append_option(items?);
    }
    let (_, offsets, items, nulls) = lists.finish().into_parts();
    let items = convert_with(&items, item.data_type(), options)?;
    let lists = ListArray::try_new(Arc::clone(item), offsets, items, nulls)?;
    Ok(cast_with_options(&lists, to, options)?)
}

/// What `parse` does not understand is left to Arrow, which reads it or words the error.
fn read<T: ArrowPrimitiveType>(
    texts: &ArrayRef,
    to: &DataType,
    options: &CastOptions<'static>,
    parse: impl Fn(&str) -> Option<T::Native> + Copy,
) -> Result<ArrayRef> {
    let texts = cast_with_options(texts, &Utf8, options)?;
    let values =
        texts.as_string::<i32>().iter().enumerate().map(|(row, text)| match text.map(parse) {
            Some(None) => Ok(as_arrow_does(&texts.slice(row, 1), to, options)?
                .as_primitive::<T>()
                .iter()
                .next()
                .flatten()),
            value => Ok(value.flatten()),
        });
    Ok(Arc::new(values.collect::<Result<PrimitiveArray<T>>>()?.with_data_type(to.clone())))
}
