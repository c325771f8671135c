//! ```sql
//! SELECT sum(n) FROM (VALUES (9223372036854775807), (1)) t(n)
//! ----
//! error
//! ```
//!
//! DataFusion 55 answers with a negative number. Its sums of integers, decimals, intervals and
//! differences of times wrap round, and so do the sums within their averages. It also cuts the
//! average of decimals off after four more places.
//!
//! The sums here are wide enough never to wrap, so only an answer that does not fit its type is an
//! error, whatever the order of the rows.
//!
//! ```sql
//! SELECT avg(CAST(n AS DECIMAL(5, 0))) FROM (VALUES (0), (0), (1)) t(n)
//! ----
//! 0.3333333333333333
//! ```

use std::fmt::Debug;
use std::marker::PhantomData;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Decimal256Type, DecimalType,
    DurationMicrosecondType, DurationMillisecondType, DurationNanosecondType, DurationSecondType,
    Float64Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit,
    i256,
};
use datafusion::common::{DataFusionError, Result, ScalarValue, exec_datafusion_err};

use super::fold::{Accumulators, Fold, folding, folding_to, folding_to_double};
use crate::workarounds::by_digits::quotient;

/// Decimals of up to so many digits leave room in a [`Narrow`] sum for 8 * 10^13 rows.
const NARROW_DIGITS: u8 = 24;
const MONTH_DAYS: i64 = 30;
const DAY_NANOS: i128 = 86_400_000_000_000;

/// The aggregate `name` of an `argument`, if it is one of these.
pub(super) fn named(name: &str, argument: &DataType) -> Option<Box<dyn Accumulators>> {
    use DataType::{Decimal128, Decimal256, Duration, Float64, Int64, Interval};
    Some(match (name, argument) {
        ("sum", Float64) => folding_to_double(Floats::<0>::sum),
        ("avg", Float64) | ("regr_avgy", _) => folding_to_double(Floats::<0>::mean),
        ("regr_avgx", _) => folding_to_double(Floats::<1>::mean),
        ("regr_count", _) => folding_to::<_, Int64Type>(|it: &Floats<0>| Ok(Some(it.count as i64))),
        ("sum", Int64) => folding_to::<_, Int64Type>(|it: &Narrow<Int64Type>| {
            it.sum().map(i64::try_from).transpose().map_err(|_| out_of_range(&Int64))
        }),
        ("sum", Decimal128(..=NARROW_DIGITS, _)) => {
            folding(|it: &Narrow<Decimal128Type>, result| decimal(it.sum(), result))
        }
        ("sum", Decimal128(..)) => folding(|it: &Wide<Decimal128Type>, result| match it.wraps {
            0 => decimal((it.count > 0).then_some(it.sum), result),
            _ => Err(out_of_range(result)),
        }),
        ("sum", Decimal256(..)) => folding(Widest::sum),
        ("avg", &Decimal256(_, scale)) => folding_to::<_, Float64Type>(move |it: &Widest| {
            Ok(it.checked()?.map(|sum| quotient(sum, (it.count as i64).into(), (-scale).into())))
        }),
        ("avg", Int64) => folding_to_double(|it: &Wide<Int64Type>| {
            (it.count > 0).then(|| it.sum as f64 / it.count as f64)
        }),
        ("avg", &Decimal128(_, scale)) => mean_of_decimals(scale),
        ("sum", Interval(IntervalUnit::MonthDayNano)) => folding(Intervals::sum),
        ("avg", Interval(IntervalUnit::MonthDayNano)) => folding(Intervals::mean),
        ("sum" | "avg", Duration(unit)) => match unit {
            TimeUnit::Second => of_durations::<DurationSecondType>(name, 1),
            TimeUnit::Millisecond => of_durations::<DurationMillisecondType>(name, 1),
            TimeUnit::Microsecond => of_durations::<DurationMicrosecondType>(name, 1),
            TimeUnit::Nanosecond => of_durations::<DurationNanosecondType>(name, 1_000),
        },
        _ => return None,
    })
}

/// The type of the aggregate `name` of an `argument`, where it is not DataFusion's.
pub(super) fn return_type(name: &str, argument: &DataType) -> Option<DataType> {
    match (name, argument) {
        ("avg", DataType::Int64 | DataType::Decimal128(..) | DataType::Decimal256(..)) => {
            Some(DataType::Float64)
        }
        ("avg", DataType::Interval(_)) => Some(argument.clone()),
        // Nanoseconds end at 292 years, which a few thousand sensors add up to in a season.
        ("sum", DataType::Duration(TimeUnit::Nanosecond)) => {
            Some(DataType::Duration(TimeUnit::Microsecond))
        }
        ("regr_count", _) => Some(DataType::Int64),
        _ => None,
    }
}

/// The error for a sum that does not fit `result`.
#[cold]
pub fn out_of_range(result: &DataType) -> DataFusionError {
    let advice = match result {
        DataType::Int64 => "; cast what is summed to DECIMAL(38, 0) or to DOUBLE",
        _ => "",
    };
    exec_datafusion_err!("a sum is out of range for {result}{advice}")
}

/// A type of Arrow's whose values are whole numbers.
trait Whole: ArrowPrimitiveType<Native: Into<i128>> + Debug + Send + Sync {}

impl<T: ArrowPrimitiveType<Native: Into<i128>> + Debug + Send + Sync> Whole for T {}

/// The unit of the result is `divisor` times that of the values.
fn sum_of_whole<T: Whole>(divisor: i128) -> Box<dyn Accumulators> {
    folding(move |it: &Narrow<T>, result| {
        let sum = it.sum().map(|sum| if divisor == 1 { sum } else { sum / divisor });
        Ok(whole(sum.map(i64::try_from).transpose().map_err(|_| out_of_range(result))?, result))
    })
}

fn of_durations<T: Whole>(name: &str, divisor_of_sum: i128) -> Box<dyn Accumulators> {
    if name == "sum" {
        return sum_of_whole::<T>(divisor_of_sum);
    }
    folding(|it: &Wide<T>, result| {
        let count = i128::from(it.count);
        let nearest = (it.sum + it.sum.signum() * (count / 2)).checked_div(count);
        Ok(whole(nearest.map(|it| it as i64), result))
    })
}

fn mean_of_decimals(scale: i8) -> Box<dyn Accumulators> {
    folding_to_double(move |it: &Wide<Decimal128Type>| {
        let sum = i256::from_i128(it.sum) + i256::from_parts(0, it.wraps.into());
        (it.count > 0).then(|| quotient(sum, (it.count as i64).into(), (-scale).into()))
    })
}

/// The sum of the argument with this index.
#[derive(Debug, Clone, Copy, Default)]
struct Floats<const ARGUMENT: usize> {
    count: u64,
    sum: f64,
}

impl<const ARGUMENT: usize> Floats<ARGUMENT> {
    fn sum(&self) -> Option<f64> {
        (self.count > 0).then_some(self.sum)
    }

    fn mean(&self) -> Option<f64> {
        Some(self.sum()? / self.count as f64)
    }
}

impl<const ARGUMENT: usize> Fold for Floats<ARGUMENT> {
    type Row = f64;
    type Words = [u64; 2];

    fn reader(arguments: &[ArrayRef]) -> Result<impl Fn(usize) -> f64> {
        let values = &arguments[ARGUMENT].as_primitive::<Float64Type>().values()[..];
        Ok(|row: usize| values[row])
    }

    #[inline]
    fn add(&mut self, value: f64) {
        self.merge(&Floats { count: 1, sum: value });
    }

    #[inline]
    fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.sum += other.sum;
    }

    fn to_words(&self) -> [u64; 2] {
        [self.count, self.sum.to_bits()]
    }

    fn from_words([count, sum]: [u64; 2]) -> Self {
        Floats { count, sum: f64::from_bits(sum) }
    }
}

/// The sum of whole numbers of type `T` that are far smaller than an `i128`. With millions of groups
/// the size of a state decides the speed, so it is one number: twice the sum, plus one if there are rows.
#[derive(Debug)]
struct Narrow<T> {
    packed: i128,
    values: PhantomData<T>,
}

impl<T> Narrow<T> {
    fn sum(&self) -> Option<i128> {
        (self.packed & 1 == 1).then_some(self.packed >> 1)
    }
}

impl<T: Whole> Fold for Narrow<T> {
    type Row = T::Native;
    type Words = [u64; 2];

    fn reader(arguments: &[ArrayRef]) -> Result<impl Fn(usize) -> T::Native> {
        Wide::<T>::reader(arguments)
    }

    #[inline]
    fn add(&mut self, value: T::Native) {
        self.packed = (self.packed | 1) + (value.into() << 1);
    }

    fn merge(&mut self, other: &Self) {
        self.packed = (self.packed & !1) + (other.packed & !1) + ((self.packed | other.packed) & 1);
    }

    fn to_words(&self) -> [u64; 2] {
        split(self.packed)
    }

    fn from_words([low, high]: [u64; 2]) -> Self {
        Narrow { packed: join(low, high), values: PhantomData }
    }
}

/// These cannot be derived, because Arrow's marker types do not have them.
macro_rules! copy_and_default {
    ($($state:ident),*) => {$(
        impl<T> Copy for $state<T> {}

        impl<T> Clone for $state<T> {
            fn clone(&self) -> Self {
                *self
            }
        }

        impl<T: Whole> Default for $state<T> {
            fn default() -> Self {
                Self::from_words(Default::default())
            }
        }
    )*};
}

copy_and_default!(Narrow, Wide);

/// The count and the sum of any whole numbers of type `T`. The sum is `sum + wraps * 2^128`.
#[derive(Debug)]
struct Wide<T> {
    count: u64,
    sum: i128,
    /// Only the widest decimals can make this anything but zero.
    wraps: i64,
    values: PhantomData<T>,
}

impl<T> Wide<T> {
    #[inline]
    fn increase(&mut self, amount: i128) {
        let (sum, has_wrapped) = self.sum.overflowing_add(amount);
        self.sum = sum;
        if has_wrapped {
            self.wraps += amount.signum() as i64;
        }
    }
}

impl<T: Whole> Fold for Wide<T> {
    type Row = T::Native;
    type Words = [u64; 4];

    fn reader(arguments: &[ArrayRef]) -> Result<impl Fn(usize) -> T::Native> {
        let values = &arguments[0].as_primitive::<T>().values()[..];
        Ok(|row: usize| values[row])
    }

    #[inline]
    fn add(&mut self, value: T::Native) {
        self.count += 1;
        self.increase(value.into());
    }

    fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.wraps += other.wraps;
        self.increase(other.sum);
    }

    fn to_words(&self) -> [u64; 4] {
        let [low, high] = split(self.sum);
        [self.count, low, high, self.wraps as u64]
    }

    fn from_words([count, low, high, wraps]: [u64; 4]) -> Self {
        Wide { count, sum: join(low, high), wraps: wraps as i64, values: PhantomData }
    }
}

/// The sum of decimals of 256 bits.
#[derive(Debug, Clone, Copy, Default)]
struct Widest {
    count: u64,
    sum: i256,
    has_wrapped: bool,
}

impl Widest {
    fn checked(&self) -> Result<Option<i256>> {
        match self.has_wrapped
            || !Decimal256Type::is_valid_decimal_precision(self.sum, Decimal256Type::MAX_PRECISION)
        {
            true => Err(exec_datafusion_err!("a sum is too large for a NUMERIC")),
            false => Ok((self.count > 0).then_some(self.sum)),
        }
    }

    fn sum(&self, result: &DataType) -> Result<ScalarValue> {
        ScalarValue::new_primitive::<Decimal256Type>(self.checked()?, result)
    }
}

impl Fold for Widest {
    type Row = i256;
    type Words = [u64; 6];

    fn reader(arguments: &[ArrayRef]) -> Result<impl Fn(usize) -> i256> {
        let values = &arguments[0].as_primitive::<Decimal256Type>().values()[..];
        Ok(|row: usize| values[row])
    }

    fn add(&mut self, sum: i256) {
        self.merge(&Widest { count: 1, sum, has_wrapped: false });
    }

    fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.has_wrapped |= other.has_wrapped || self.sum.checked_add(other.sum).is_none();
        self.sum = self.sum.wrapping_add(other.sum);
    }

    fn to_words(&self) -> [u64; 6] {
        let (low, high) = self.sum.to_parts();
        let ([a, b], [c, d]) = (split(low as i128), split(high));
        [self.count, a, b, c, d, self.has_wrapped.into()]
    }

    fn from_words([count, a, b, c, d, has_wrapped]: [u64; 6]) -> Self {
        Widest {
            count,
            sum: i256::from_parts(join(a, b) as u128, join(c, d)),
            has_wrapped: has_wrapped != 0,
        }
    }
}

#[derive(Debug, Clone, Copy, Default)]
struct Intervals {
    count: u64,
    months: i64,
    days: i64,
    nanos: i128,
}

impl Intervals {
    /// As in Postgres, a part of a month becomes days, 30 to the month, and a part of a day hours.
    fn mean(&self, result: &DataType) -> Result<ScalarValue> {
        let count = self.count.max(1) as i64;
        let days = self.days + self.months % count * MONTH_DAYS;
        let nanos = (self.nanos + i128::from(days % count) * DAY_NANOS) / i128::from(count);
        Intervals { count: self.count, months: self.months / count, days: days / count, nanos }
            .sum(result)
    }

    fn sum(&self, result: &DataType) -> Result<ScalarValue> {
        // An interval holds only 292 years of nanoseconds. Beyond that, whole days become days.
        let carried = if i64::try_from(self.nanos).is_ok() { 0 } else { self.nanos / DAY_NANOS };
        let nanos = (self.nanos - carried * DAY_NANOS) as i64;
        match (self.months.try_into(), (i128::from(self.days) + carried).try_into()) {
            (Ok(months), Ok(days)) => Ok(ScalarValue::IntervalMonthDayNano(
                (self.count > 0).then(|| IntervalMonthDayNano::new(months, days, nanos)),
            )),
            _ => Err(out_of_range(result)),
        }
    }
}

impl Fold for Intervals {
    type Row = IntervalMonthDayNano;
    type Words = [u64; 5];

    fn reader(arguments: &[ArrayRef]) -> Result<impl Fn(usize) -> IntervalMonthDayNano> {
        let values = &arguments[0].as_primitive::<IntervalMonthDayNanoType>().values()[..];
        Ok(|row: usize| values[row])
    }

    fn add(&mut self, IntervalMonthDayNano { months, days, nanoseconds }: IntervalMonthDayNano) {
        let (months, days, nanos) = (months.into(), days.into(), nanoseconds.into());
        self.merge(&Intervals { count: 1, months, days, nanos });
    }

    fn merge(&mut self, other: &Intervals) {
        self.count += other.count;
        self.months = self.months.saturating_add(other.months);
        self.days = self.days.saturating_add(other.days);
        self.nanos += other.nanos;
    }

    fn to_words(&self) -> [u64; 5] {
        let [low, high] = split(self.nanos);
        [self.count, self.months as u64, self.days as u64, low, high]
    }

    fn from_words([count, months, days, low, high]: [u64; 5]) -> Intervals {
        Intervals { count, months: months as i64, days: days as i64, nanos: join(low, high) }
    }
}

fn decimal(value: Option<i128>, data_type: &DataType) -> Result<ScalarValue> {
    match *data_type {
        DataType::Decimal128(digits, scale)
            if value.is_none_or(|it| Decimal128Type::is_valid_decimal_precision(it, digits)) =>
        {
            Ok(ScalarValue::Decimal128(value, digits, scale))
        }
        _ => Err(out_of_range(data_type)),
    }
}

/// `ScalarValue::new_primitive` does this by way of an array, which is slow for each row of a window.
fn whole(value: Option<i64>, data_type: &DataType) -> ScalarValue {
    match data_type {
        DataType::Duration(TimeUnit::Second) => ScalarValue::DurationSecond(value),
        DataType::Duration(TimeUnit::Millisecond) => ScalarValue::DurationMillisecond(value),
        DataType::Duration(TimeUnit::Microsecond) => ScalarValue::DurationMicrosecond(value),
        DataType::Duration(TimeUnit::Nanosecond) => ScalarValue::DurationNanosecond(value),
        _ => ScalarValue::Int64(value),
    }
}

fn split(number: i128) -> [u64; 2] {
    [number as u64, (number >> 64) as u64]
}

fn join(low: u64, high: u64) -> i128 {
    i128::from(high) << 64 | i128::from(low)
}
