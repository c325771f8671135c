//! The functions of gap filling as they are written. None is ever called: each only has a type.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType::{self, Date32, Float64, Timestamp};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, ScalarUDF};

use crate::functions;
use crate::functions::own::{Call, Own, Types};
use crate::functions::time::{instant, wall_clock};

const TIME_BUCKET: &str = "time_bucket_gapfill";
const DATE_BIN: &str = "date_bin_gapfill";
const LOCF: &str = "locf";
pub(super) const INTERPOLATE: &str = "interpolate";

pub(crate) fn functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    let all = [
        Own::new(
            TIME_BUCKET,
            "a width and a time, and perhaps a time zone, and a start and a finish",
            |given| bucket_types(given, 5, given.len() % 2 == 1 && !given.get(2)?.is_null()),
            misplaced,
        ),
        Own::new(
            DATE_BIN,
            "a width, a time and perhaps an origin",
            |given| bucket_types(given, 3, false),
            misplaced,
        ),
        Own::new(
            LOCF,
            "an aggregate, and perhaps prev and treat_null_as_missing",
            |given| (1..=3).contains(&given.len()).then(|| (given.to_vec(), given[0].clone())),
            misplaced,
        )
        .nullable(),
        Own::new(
            INTERPOLATE,
            "one aggregate, which is a number",
            |given| matches!(given, [it] if it.is_numeric()).then(|| (given.to_vec(), Float64)),
            misplaced,
        )
        .nullable(),
    ];
    all.into_iter().map(Own::udf)
}

fn misplaced(_: &Call) -> Result<ArrayRef> {
    plan_err!("gaps are filled only in a query with a GROUP BY")
}

fn bucket_types(given: &[DataType], most: usize, has_zone: bool) -> Option<Types> {
    let result = match given.get(1).filter(|_| given.len() <= most)? {
        Timestamp(_, None) | Date32 if !has_zone => wall_clock(),
        Timestamp(..) | Date32 => instant(),
        _ => return None,
    };
    Some((given.to_vec(), result))
}

fn as_call<'a>(expr: &'a Expr, names: [&str; 2]) -> Option<&'a ScalarFunction> {
    let Expr::ScalarFunction(call) = expr else { return None };
    names.contains(&call.name()).then_some(call)
}

pub(super) fn as_bucketing(expr: &Expr) -> Option<&ScalarFunction> {
    as_call(expr, [TIME_BUCKET, DATE_BIN])
}

pub(super) fn as_fill(expr: &Expr) -> Option<&ScalarFunction> {
    as_call(expr, [LOCF, INTERPOLATE])
}

pub(super) fn is_left_out(argument: &Expr) -> bool {
    argument.as_literal().is_some_and(|it| it.is_null())
}

/// A call of `time_bucket_gapfill` or `date_bin_gapfill`, taken apart.
pub(super) struct Bucketing {
    function: Arc<ScalarUDF>,
    width: Expr,
    pub(super) time: Expr,
    /// The zone of the one, or the origin of the other.
    alignment: Option<Expr>,
    pub(super) start: Option<Expr>,
    pub(super) finish: Option<Expr>,
    pub(super) data_type: DataType,
    /// Whether it is InfluxDB's.
    pub(super) fills_nulls: bool,
}

impl Bucketing {
    pub(super) fn of(call: &ScalarFunction, input: &DFSchema) -> Result<Bucketing> {
        let data_type = Expr::ScalarFunction(call.clone()).get_type(input)?;
        let given = |it: &Expr| Some(it.clone()).filter(|it| !is_left_out(it));
        let (width, time, alignment, start, finish) = match &call.args[..] {
            _ if data_type.is_null() => return plan_err!("{} needs a time", call.name()),
            [width, time] => (width, time, None, None, None),
            [width, time, alignment] => (width, time, given(alignment), None, None),
            [width, time, start, finish] => (width, time, None, given(start), given(finish)),
            [width, time, zone, start, finish] => {
                (width, time, given(zone), given(start), given(finish))
            }
            _ => return plan_err!("{} needs a width and a time", call.name()),
        };
        let constants = [&alignment, &start, &finish].into_iter().flatten().chain([width]);
        if !constants.into_iter().all(super::bounds::is_constant) {
            return plan_err!("all but the time of {} must be constants", call.name());
        }
        Ok(Bucketing {
            function: functions::named(call.name().trim_end_matches("_gapfill")),
            width: width.clone(),
            time: time.clone(),
            alignment,
            start,
            finish,
            data_type,
            fills_nulls: call.name() == DATE_BIN,
        })
    }

    /// The bucket of `time`, with no filling.
    pub(super) fn of_time(&self, time: Expr) -> Expr {
        self.function
            .call([self.width.clone(), time].into_iter().chain(self.alignment.clone()).collect())
    }
}
