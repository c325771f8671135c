//! A guard against a bug in DataFusion 55 that drops casts which change a value.
//!
//! ```sql
//! SELECT CAST(x AS INT) = 1 FROM (VALUES (CAST(1.25 AS DECIMAL(9, 2)))) AS t(x)
//! ----
//! true
//! ```
//!
//! ```sql
//! SELECT TRY_CAST(k AS TINYINT) > 0 FROM (VALUES (300)) AS t(k)
//! ----
//! NULL
//! ```
//!
//! It turns `CAST(x AS INT) = 1` into `x = 1`, which is wrong for a decimal 1.25. It does the same to
//! a `TRY_CAST` that would have given NULL, and to a wall-clock time that is placed in a zone. So
//! such casts become calls of a function that it cannot see through, as do those that need
//! [our own conversion](super::conversions).

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::compute::CastOptions;
use arrow::datatypes::DataType::{self, Date32, Decimal32, Decimal64, Decimal128, Timestamp};
use arrow::datatypes::TimeUnit::Microsecond;
use arrow::datatypes::{Field, FieldRef};
use datafusion::common::config::ConfigOptions;
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{
    Cast, ColumnarValue, Expr, ExprSchemable, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs,
    ScalarUDF, ScalarUDFImpl, Signature, TryCast, Volatility,
};
use datafusion::optimizer::AnalyzerRule;

use super::conversions::{convert_with, kernel};
use crate::functions::calendar::date_of;
use crate::functions::time::is_utc;
use crate::rewrite;
use crate::rewrite::is_constant;

/// Must run after coercion, so that it sees the casts which that adds.
#[derive(Debug)]
pub struct KeepLossyCasts;

impl AnalyzerRule for KeepLossyCasts {
    fn name(&self) -> &str {
        "keep_lossy_casts"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let is_cast = |it: &Expr| {
            matches!(it, Expr::Cast(_) | Expr::TryCast(_)) || arrow_cast_of(it).is_some()
        };
        let amend = |expr: Expr, schema: &DFSchema| {
            expr.transform_up(|it| match is_decimal_as_double(&it, schema) && !is_constant(&it) {
                true => Ok(Transformed::no(it)),
                false => Ok(as_call(it, schema)),
            })
        };
        plan.transform_up_deep(|node| rewrite::expressions(node, is_cast, amend)).data()
    }
}

/// Summaries know such a cast, so it becomes a call only [when no rule is left to run](super::overflow).
pub(super) fn is_decimal_as_double(expr: &Expr, schema: &DFSchema) -> bool {
    matches!(expr, Expr::Cast(cast) if *cast.field.data_type() == DataType::Float64
        && cast.expr.get_type(schema).is_ok_and(|it| it.is_decimal()))
}

pub(super) fn as_call(expr: Expr, schema: &DFSchema) -> Transformed<Expr> {
    let named = arrow_cast_of(&expr).and_then(|it| Some((it, expr.get_type(schema).ok()?)));
    let (value, to, is_try) = match &expr {
        Expr::Cast(Cast { expr, field }) => (&**expr, field.data_type(), false),
        Expr::TryCast(TryCast { expr, field }) => (&**expr, field.data_type(), true),
        _ if let Some(((value, is_try), to)) = &named
            && value.get_type(schema).is_ok_and(|from| changes_values(&from, to)) =>
        {
            (*value, to, *is_try)
        }
        _ => return Transformed::no(expr),
    };
    let Some(from) = value.get_type(schema).ok().filter(|from| from != to) else {
        return Transformed::no(expr);
    };
    if let (Timestamp(Microsecond, _), Date32, false) = (&from, to, is_try) {
        return Transformed::yes(date_of().call(vec![Expr::clone(value)]));
    }
    let is_of_time = from.is_temporal() && to.is_temporal();
    let may_give_null = is_try && is_exact_number(&from) && is_exact_number(to) && !is_of_time;
    if !may_give_null && !changes_values(&from, to) && kernel(&from, to).is_none() {
        return Transformed::no(expr);
    }
    let signature = Signature::any(1, Volatility::Immutable);
    let cast = ScalarUDF::from(LossyCast { to: to.clone(), is_try, signature });
    Transformed::yes(cast.call(vec![Expr::clone(value)]))
}

/// If `expr` is an `arrow_cast`, which would later become a cast, its value and whether it only tries.
fn arrow_cast_of(expr: &Expr) -> Option<(&Expr, bool)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let is_try = call.name() == "arrow_try_cast";
    call.args.first().filter(|_| is_try || call.name() == "arrow_cast").map(|it| (it, is_try))
}

/// What is cast and to which type, if `expr` is a `CAST`, whether or not it has become a call.
pub fn as_cast(expr: &Expr) -> Option<(&Expr, &DataType)> {
    match expr {
        Expr::Cast(cast) => Some((&cast.expr, cast.field.data_type())),
        Expr::ScalarFunction(call) => {
            let cast = call.func.inner().downcast_ref::<LossyCast>().filter(|it| !it.is_try)?;
            Some((&call.args[0], &cast.to))
        }
        _ => None,
    }
}

/// It is between such types that DataFusion drops casts.
fn is_exact_number(data_type: &DataType) -> bool {
    data_type.is_integer() || data_type.is_decimal() || data_type.is_temporal()
}

fn changes_values(from: &DataType, to: &DataType) -> bool {
    let places = |data_type: &DataType| match data_type {
        Decimal32(_, places)
        | Decimal64(_, places)
        | Decimal128(_, places)
        | DataType::Decimal256(_, places) => *places,
        _ => 0,
    };
    match (from, to) {
        (Timestamp(_, None), Timestamp(_, Some(zone))) if !is_utc(zone) => true,
        // A cast to finer times would be dropped too, and the constant beside it cut short.
        (Timestamp(from, _), Timestamp(to, _)) => to != from,
        _ => is_exact_number(from) && is_exact_number(to) && places(to) < places(from),
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct LossyCast {
    to: DataType,
    /// Whether what does not fit becomes NULL, and not an error.
    is_try: bool,
    signature: Signature,
}

impl ScalarUDFImpl for LossyCast {
    fn name(&self) -> &str {
        "lossy_cast"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.to.clone())
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let is_nullable = self.is_try || args.arg_fields[0].is_nullable();
        Ok(Field::new(self.name(), self.to.clone(), is_nullable).into())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let options = CastOptions { safe: self.is_try, ..DEFAULT_CAST_OPTIONS };
        let values = convert_with(&call.args[0].to_array(1)?, &self.to, &options)?;
        Ok(match call.args[0] {
            ColumnarValue::Array(_) => ColumnarValue::Array(values),
            ColumnarValue::Scalar(_) => {
                ColumnarValue::Scalar(ScalarValue::try_from_array(&values, 0)?)
            }
        })
    }
}
