//! Functions whose result can be far larger than their arguments.
//!
//! `repeat('x', 2000000000)` allocates in one step, outside any reservation, and no watcher can stop
//! a thread inside a call. So the size of the result is worked out first.

use std::fmt::Display;
use std::sync::{Arc, LazyLock};

use apiary_exec::error::Error;
use apiary_exec::runtime::cancel;
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::compute::kernels::length::length;
use arrow::datatypes::{
    DataType, FieldRef, Float64Type, Int64Type, IntervalMonthDayNanoType, IntervalUnit,
};
use datafusion::common::{Result, ScalarValue, human_readable_size};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};

use super::span::per_second;

/// The most that one call may make for one batch of rows.
const MAX_RESULT_BYTES: usize = 32 << 20;

const DAY_NANOS: f64 = 86_400e9;

/// The bytes of the result for one row. Floats, because the products overflow integers.
pub(super) type Estimator = fn(&Row) -> f64;

pub(super) fn estimator(function: &str) -> Option<Estimator> {
    Some(match function {
        "repeat" | "array_repeat" => |row| row.bytes(0) * row.number(1),
        "lpad" | "rpad" => |row| row.number(1),
        "array_resize" => |row| row.number(1) * row.bytes(2).max(8.0),
        "range" | "generate_series" => |row| match row.arguments.len() {
            1 => 8.0 * row.number(0),
            2 => 8.0 * (row.number(1) - row.number(0)),
            _ if row.number(2) == 0.0 => 0.0,
            _ => 8.0 * (row.number(1) - row.number(0)) / row.number(2),
        },
        // At worst every position matches; a replacement of ordinary length is let through.
        "array_replace_all" | "array_replace_n" => |row| row.bytes(0) * row.bytes(2) / 16.0,
        "array_to_string" => |row| row.bytes(0) / 8.0 * (row.bytes(1) + row.bytes(2)),
        "encode" => |row| 2.0 * row.bytes(0),
        "concat" | "overlay" | "array_concat" | "make_array" => |row| row.all_bytes(),
        "concat_ws" => |row| row.all_bytes() + row.bytes(0) * row.arguments.len() as f64,
        _ => return None,
    })
}

/// A negative length means nothing at all, but DataFusion sets aside room for it as if unsigned.
pub(super) fn floor_length(call: &mut ScalarFunctionArgs) -> Result<()> {
    let Some(length) = call.args.get_mut(1) else { return Ok(()) };
    match length {
        ColumnarValue::Scalar(ScalarValue::Int64(Some(length))) => *length = 0.max(*length),
        ColumnarValue::Array(array)
            if let Some(lengths) = array.as_primitive_opt::<Int64Type>() =>
        {
            *array = Arc::new(lengths.unary::<_, Int64Type>(|length| length.max(0)));
        }
        _ => {}
    }
    Ok(())
}

pub(super) fn check(function: &str, estimate: Estimator, call: &ScalarFunctionArgs) -> Result<()> {
    let arguments = call.args.iter().map(Argument::of).collect::<Result<Vec<_>>>()?;
    let rows = arguments.iter().map(|it| it.bytes.len()).max().unwrap_or(0);
    let bytes: f64 =
        (0..rows).map(|at| estimate(&Row { arguments: &arguments, at }).max(0.0)).sum();
    allow(&format_args!("{function}()"), bytes)
}

pub(super) fn allow(what: &dyn Display, bytes: f64) -> Result<()> {
    cancel::check()?;
    if bytes <= MAX_RESULT_BYTES as f64 {
        return Ok(());
    }
    let (size, limit) =
        (human_readable_size(bytes as usize), human_readable_size(MAX_RESULT_BYTES));
    Err(Error::invalid(format!("{what} would make {size} at once; the limit is {limit}")).into())
}

/// Passes its argument on unless it is too large. `||` is an operator and cannot be amended, so its
/// result is checked instead: doubling a string again and again then ends at twice the limit.
pub(super) fn within_limit() -> Arc<ScalarUDF> {
    static FUNCTION: LazyLock<Arc<ScalarUDF>> =
        LazyLock::new(|| Arc::new(WithinLimit(Signature::any(1, Volatility::Immutable)).into()));
    Arc::clone(&FUNCTION)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct WithinLimit(Signature);

impl ScalarUDFImpl for WithinLimit {
    fn name(&self) -> &str {
        "within_limit"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Arc::clone(&args.arg_fields[0]))
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let value = call.args.swap_remove(0);
        let bytes = match &value {
            ColumnarValue::Array(array) => array.get_buffer_memory_size(),
            ColumnarValue::Scalar(scalar) => scalar.size(),
        };
        allow(&"||", bytes as f64).map(|()| value)
    }
}

/// One argument's size and value in each row, or only once if it is a constant.
struct Argument {
    bytes: Vec<f64>,
    /// Times and intervals are in nanoseconds. Empty if the argument is no kind of number.
    numbers: Vec<f64>,
}

impl Argument {
    fn of(value: &ColumnarValue) -> Result<Argument> {
        let array = match value {
            ColumnarValue::Array(array) => ArrayRef::clone(array),
            ColumnarValue::Scalar(scalar) => scalar.to_array()?,
        };
        let bytes = match array.data_type() {
            kind if kind.is_string() || kind.is_binary() => floats(&length(&array)?, 1.0)?,
            _ => {
                let all = array.to_data().get_slice_memory_size()?;
                vec![all as f64 / array.len() as f64; array.len()]
            }
        };
        let mut numbers = match array.data_type() {
            kind if kind.is_integer() => floats(&array, 1.0)?,
            DataType::Date32 => floats(&cast(&array, &DataType::Int32)?, DAY_NANOS)?,
            DataType::Timestamp(unit, _) => {
                floats(&cast(&array, &DataType::Int64)?, 1e9 / per_second(*unit) as f64)?
            }
            DataType::Interval(IntervalUnit::MonthDayNano) => {
                let steps = array.as_primitive::<IntervalMonthDayNanoType>().values().iter();
                let nanos = steps.map(|step| {
                    let days = 28.0 * f64::from(step.months) + f64::from(step.days);
                    days * DAY_NANOS + step.nanoseconds as f64
                });
                nanos.collect()
            }
            _ => Vec::new(),
        };
        // A series from NULL is none, and not one from 1970.
        for (at, number) in numbers.iter_mut().enumerate() {
            *number = if array.is_null(at) { f64::NAN } else { *number };
        }
        Ok(Argument { bytes, numbers })
    }
}

fn floats(array: &ArrayRef, unit: f64) -> Result<Vec<f64>> {
    let array = cast(array, &DataType::Float64)?;
    Ok(array.as_primitive::<Float64Type>().iter().map(|it| it.unwrap_or(0.0) * unit).collect())
}

/// One row of a call. What is absent counts as zero, and so does an estimate that rests on a NULL number.
pub(super) struct Row<'a> {
    arguments: &'a [Argument],
    at: usize,
}

impl Row<'_> {
    fn bytes(&self, argument: usize) -> f64 {
        self.arguments.get(argument).map_or(0.0, |it| self.pick(&it.bytes))
    }

    fn all_bytes(&self) -> f64 {
        self.arguments.iter().map(|it| self.pick(&it.bytes)).sum()
    }

    fn number(&self, argument: usize) -> f64 {
        self.arguments.get(argument).map_or(0.0, |it| self.pick(&it.numbers))
    }

    fn pick(&self, values: &[f64]) -> f64 {
        values.get(self.at).or(values.first()).copied().unwrap_or(0.0)
    }
}
