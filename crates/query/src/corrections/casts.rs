//! A guard against a bug in DataFusion 55 that drops casts which change a value.
//!
//! It turns `CAST(x AS INT) = 1` into `x = 1`, which is wrong for a decimal 1.25. It does the same to
//! a `TRY_CAST` that would have given NULL, and to a wall-clock time that is placed in a zone. So
//! such casts become calls of a function that it cannot see through.

use arrow::compute::CastOptions;
use arrow::datatypes::DataType::{self, Decimal32, Decimal64, Decimal128, Timestamp};
use arrow::datatypes::{Field, FieldRef};
use datafusion::common::config::ConfigOptions;
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{
    Cast, ColumnarValue, Expr, ExprSchemable, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, TryCast, Volatility,
};

use crate::functions::time::is_utc;

#[derive(Debug)]
pub(crate) struct KeepLossyCasts;

impl FunctionRewrite for KeepLossyCasts {
    fn name(&self) -> &str {
        "keep_lossy_casts"
    }

    fn rewrite(
        &self,
        expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        let (value, to, is_try) = match &expr {
            Expr::Cast(Cast { expr, field }) => (expr, field.data_type(), false),
            Expr::TryCast(TryCast { expr, field }) => (expr, field.data_type(), true),
            _ => return Ok(Transformed::no(expr)),
        };
        let is_lossy = |from: DataType| {
            let is_of_time = from.is_temporal() && to.is_temporal();
            let may_give_null =
                is_try && is_exact_number(&from) && is_exact_number(to) && !is_of_time;
            from != *to && (may_give_null || changes_values(&from, to))
        };
        if !value.get_type(schema).is_ok_and(is_lossy) {
            return Ok(Transformed::no(expr));
        }
        let signature = Signature::any(1, Volatility::Immutable);
        let cast = ScalarUDF::from(LossyCast { to: to.clone(), is_try, signature });
        Ok(Transformed::yes(cast.call(vec![Expr::clone(value)])))
    }
}

/// It is between such types that DataFusion drops casts.
fn is_exact_number(data_type: &DataType) -> bool {
    data_type.is_integer() || data_type.is_decimal() || data_type.is_temporal()
}

fn changes_values(from: &DataType, to: &DataType) -> bool {
    let places = |data_type: &DataType| match data_type {
        Decimal32(_, places) | Decimal64(_, places) | Decimal128(_, places) => *places,
        _ => 0,
    };
    match (from, to) {
        (Timestamp(_, None), Timestamp(_, Some(zone))) => !is_utc(zone),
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
        call.args[0].cast_to(&self.to, Some(&options))
    }
}
