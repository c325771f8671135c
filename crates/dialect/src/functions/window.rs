//! ```sql
//! SELECT row_number() OVER (ORDER BY k) - row_number() OVER (ORDER BY -k)
//! FROM (VALUES (1), (2)) t(k) ORDER BY k
//! ----
//! -1
//! 1
//! ```
//!
//! DataFusion 55 answers 18446744073709551615 for -1, because its ranks are unsigned. Such a
//! difference is the usual way to find runs. Here a rank is a `BIGINT`, as in Postgres and DuckDB.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::SessionStateDefaults;
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Documentation, LimitEffect, PartitionEvaluator, Signature, WindowUDF, WindowUDFImpl,
};
use datafusion::physical_expr::PhysicalExpr;

/// Every window function.
pub fn all() -> Vec<Arc<WindowUDF>> {
    let amend = |original: Arc<WindowUDF>| match original.name() {
        "row_number" | "rank" | "dense_rank" | "ntile" => Arc::new(Signed(original).into()),
        _ => original,
    };
    SessionStateDefaults::default_window_functions().into_iter().map(amend).collect()
}

pub fn row_number() -> Arc<WindowUDF> {
    Arc::new(Signed(row_number_udwf()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Signed(Arc<WindowUDF>);

impl WindowUDFImpl for Signed {
    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Arc::new(Arc::unwrap_or_clone(self.0.field(call)?).with_data_type(DataType::Int64)))
    }

    fn partition_evaluator(
        &self,
        call: PartitionEvaluatorArgs,
    ) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(SignedEvaluator(self.0.partition_evaluator_factory(call)?)))
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn sort_options(&self) -> Option<SortOptions> {
        self.0.sort_options()
    }

    fn limit_effect(&self, arguments: &[Arc<dyn PhysicalExpr>]) -> LimitEffect {
        self.0.inner().limit_effect(arguments)
    }

    fn documentation(&self) -> Option<&Documentation> {
        self.0.documentation()
    }
}

/// Ranks have no frame, so the methods that concern one keep their defaults.
#[derive(Debug)]
struct SignedEvaluator(Box<dyn PartitionEvaluator>);

impl PartitionEvaluator for SignedEvaluator {
    fn evaluate(&mut self, values: &[ArrayRef], range: &Range<usize>) -> Result<ScalarValue> {
        match self.0.evaluate(values, range)? {
            ScalarValue::UInt64(rank) => Ok(rank.map(u64::cast_signed).into()),
            other => other.cast_to(&DataType::Int64),
        }
    }

    fn evaluate_all(&mut self, values: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        Ok(cast(&self.0.evaluate_all(values, rows)?, &DataType::Int64)?)
    }

    fn evaluate_all_with_rank(&self, rows: usize, peers: &[Range<usize>]) -> Result<ArrayRef> {
        Ok(cast(&self.0.evaluate_all_with_rank(rows, peers)?, &DataType::Int64)?)
    }

    fn is_causal(&self) -> bool {
        self.0.is_causal()
    }

    fn supports_bounded_execution(&self) -> bool {
        self.0.supports_bounded_execution()
    }

    fn include_rank(&self) -> bool {
        self.0.include_rank()
    }
}
