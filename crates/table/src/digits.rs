//! Numbers by their digits. Arrow's casts to and from decimals scale in floating point, which makes digits up.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array};
use arrow::compute::cast;
use arrow::datatypes::{
    ArrowNativeType, ArrowNativeTypeOp, DECIMAL128_MAX_PRECISION, DataType, Decimal128Type,
    Decimal256Type, DecimalType, Float64Type, i256,
};

/// What becomes of the digits of a number for which its type has no places.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excess {
    /// A half goes away from zero.
    Round,
    /// They must be zeros.
    Refuse,
}

/// The number times ten to the power of `scale`, if that has at most `precision` digits.
pub fn decimal(text: &str, precision: u8, scale: i8, excess: Excess) -> Option<i128> {
    scaled::<Decimal128Type>(text, precision, scale, excess)
}

/// As [`decimal`], for up to 76 digits.
pub fn wide_decimal(text: &str, precision: u8, scale: i8, excess: Excess) -> Option<i256> {
    scaled::<Decimal256Type>(text, precision, scale, excess)
}

fn scaled<T: DecimalType>(
    text: &str,
    precision: u8,
    scale: i8,
    excess: Excess,
) -> Option<T::Native> {
    let number = |it: u32| T::Native::usize_as(it as usize);
    let (mantissa, exponent) = match text.split_once(['e', 'E']) {
        Some((mantissa, exponent)) => (mantissa, exponent.parse::<i32>().ok()?),
        None => (text, 0),
    };
    let unsigned = mantissa.strip_prefix(['+', '-']).unwrap_or(mantissa);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    if whole.is_empty() && fraction.is_empty() {
        return None;
    }

    // Digits before this index make up the result.
    let point = whole.len() as i64 + i64::from(exponent) + i64::from(scale);
    let mut value = number(0);
    for (index, digit) in (0..).zip(whole.chars().chain(fraction.chars())) {
        let digit = digit.to_digit(10)?;
        if index < point {
            value = value.mul_checked(number(10)).ok()?.add_checked(number(digit)).ok()?;
        } else if digit != 0 && excess == Excess::Refuse {
            return None;
        } else if index == point && digit >= 5 {
            value = value.add_checked(number(1)).ok()?;
        }
    }
    let zeros_to_add = point - (whole.len() + fraction.len()) as i64;
    if !value.is_zero() && zeros_to_add > 0 {
        value =
            value.mul_checked(number(10).pow_checked(zeros_to_add.try_into().ok()?).ok()?).ok()?;
    }
    let fits = T::is_valid_decimal_precision(value, precision);
    fits.then_some(if mantissa.starts_with('-') { value.neg_wrapping() } else { value })
}

/// The digits of a number without the zeros at either end, so that all its spellings are equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Digits {
    is_negative: bool,
    significant: String,
    /// How many digits stand before the point. It is -2 for 0.001.
    point: i64,
}

impl Digits {
    /// `None` unless `text` is a finite number as programs write it.
    pub fn of(text: &str) -> Option<Digits> {
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let unsigned = mantissa.strip_prefix(['+', '-']).unwrap_or(mantissa);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let (all, exponent) = ([whole, fraction].concat(), exponent.parse::<i32>().ok()?);
        (!all.is_empty() && all.bytes().all(|it| it.is_ascii_digit())).then_some(())?;
        Some(match all.trim_start_matches('0') {
            "" => Digits::default(),
            digits => Digits {
                is_negative: text.starts_with('-'),
                significant: digits.trim_end_matches('0').to_owned(),
                point: digits.len() as i64 - fraction.len() as i64 + i64::from(exponent),
            },
        })
    }

    /// How many digits a decimal needs for it before its point.
    pub fn whole(&self) -> u64 {
        self.point.max(0) as u64
    }

    /// How many it needs after.
    pub fn places(&self) -> u64 {
        (self.significant.len() as i64 - self.point).max(0) as u64
    }

    /// Whether `float` gives these very digits when it is printed with so many.
    pub fn are_those_of(&self, float: f64) -> bool {
        /// No double has more.
        const MOST: usize = 767;
        let is_it = |text: String| Digits::of(&text).as_ref() == Some(self);
        is_it(format!("{float:e}"))
            || is_it(format!("{float:.*e}", self.significant.len().clamp(1, MOST) - 1))
    }
}

/// The same `numbers` in another type, or else the first row that it cannot hold. A float stands for its shortest
/// text, as it does in a `CAST`.
pub fn convert_exactly(numbers: &dyn Array, to: &DataType) -> Result<ArrayRef, usize> {
    let cast = |values: &dyn Array, to| {
        cast(values, to).expect("any number has a text, and what is none becomes NULL")
    };
    let texts = cast(numbers, &DataType::Utf8);
    let texts = texts.as_string::<i32>();
    let decimals = |precision, scale| {
        let values = texts.iter().map(|it| decimal(it?, precision, scale, Excess::Refuse));
        Decimal128Array::from_iter(values).with_data_type(DataType::Decimal128(precision, scale))
    };
    let converted = match *to {
        DataType::Decimal128(precision, scale) => Arc::new(decimals(precision, scale)),
        _ if to.is_floating() => cast(texts, to),
        _ => cast(&decimals(DECIMAL128_MAX_PRECISION, 0), to),
    };
    let floats = to
        .is_floating()
        .then(|| [&DataType::Utf8, &DataType::Float64].map(|it| cast(&converted, it)));
    let is_kept = |row| {
        let Some([shortest, doubles]) = &floats else { return converted.is_valid(row) };
        Digits::of(texts.value(row)).is_some_and(|digits| {
            digits.are_those_of(doubles.as_primitive::<Float64Type>().value(row))
                || Digits::of(shortest.as_string::<i32>().value(row)) == Some(digits)
        })
    };
    (0..texts.len()).find(|&row| texts.is_valid(row) && !is_kept(row)).map_or(Ok(converted), Err)
}
