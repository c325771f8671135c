//! A step function of time, by which the planner says what a join to periods can tell apart. SQL cannot call it.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, TimestampMicrosecondType as Micros};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

pub const NAME: &str = "snap_to_cuts";

/// `time`, moved back to the nearest of `cuts`, or to just before the first. It is at or after any
/// one of them exactly if `time` is.
pub fn snap(time: Expr, mut cuts: Vec<i64>) -> Expr {
    cuts.sort_unstable();
    cuts.dedup();
    let signature = Signature::any(1, Volatility::Immutable);
    ScalarUDF::from(Snap { cuts, signature }).call(vec![time])
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Snap {
    cuts: Vec<i64>,
    signature: Signature,
}

impl ScalarUDFImpl for Snap {
    fn name(&self) -> &str {
        NAME
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let times = call.args[0].to_array(call.number_rows)?;
        // The optimiser calls a condition with untyped NULLs, to learn whether it rejects them.
        if times.data_type().is_null() {
            return Ok(ColumnarValue::Array(times));
        }
        let before_all = self.cuts.first().map_or(0, |first| first.saturating_sub(1));
        let snapped = times.as_primitive::<Micros>().unary::<_, Micros>(|time| {
            let passed = &self.cuts[..self.cuts.partition_point(|&cut| cut <= time)];
            passed.last().copied().unwrap_or(before_all)
        });
        Ok(ColumnarValue::Array(Arc::new(snapped.with_data_type(times.data_type().clone()))))
    }
}
