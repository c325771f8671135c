//! Aggregates that keep DataFusion's names and signatures, and bring their own accumulators.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Documentation, GroupsAccumulator, ReversedUDAF,
    SetMonotonicity, Signature,
};

use super::extreme::{self, PositiveNan};
use super::quantile::{self, Quantile};

/// Every aggregate function.
pub(crate) fn all() -> Vec<Arc<AggregateUDF>> {
    SessionStateDefaults::default_aggregate_functions().into_iter().map(amend).collect()
}

/// DataFusion's function `original`, as Apiary has it.
pub(crate) fn amend(original: Arc<AggregateUDF>) -> Arc<AggregateUDF> {
    let amendment = match original.name() {
        "min" => Amendment::Extreme(Ordering::Less),
        "max" => Amendment::Extreme(Ordering::Greater),
        "median" | "percentile_cont" => Amendment::Quantile,
        _ => return original,
    };
    Arc::new(AggregateUDF::from(Amended { original, amendment }))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Amendment {
    /// Keeps the value that compares thus with all others.
    Extreme(Ordering),
    Quantile,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Amended {
    original: Arc<AggregateUDF>,
    amendment: Amendment,
}

impl Amended {
    /// The amendment, if it applies to a call with these arguments.
    fn for_call(&self, arguments: &[FieldRef], is_distinct: bool) -> Option<Amendment> {
        let applies = match (self.amendment, arguments.first()?.data_type()) {
            (Amendment::Extreme(_), DataType::Float32 | DataType::Float64) => true,
            (Amendment::Quantile, DataType::Float32 | DataType::Float64) => !is_distinct,
            _ => false,
        };
        applies.then_some(self.amendment)
    }
}

impl AggregateUDFImpl for Amended {
    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(match self.for_call(call.expr_fields, call.is_distinct) {
            Some(Amendment::Extreme(_)) => Box::new(PositiveNan(self.original.accumulator(call)?)),
            Some(Amendment::Quantile) => {
                Quantile::of(&self.original, call.clone())?.accumulator(call.return_type())
            }
            None => self.original.accumulator(call)?,
        })
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let amendment = self.for_call(call.expr_fields, call.is_distinct);
        let original = self.original.create_sliding_accumulator(call)?;
        Ok(match amendment {
            Some(Amendment::Extreme(_)) => Box::new(PositiveNan(original)),
            Some(Amendment::Quantile) | None => original,
        })
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(match self.for_call(call.expr_fields, call.is_distinct) {
            Some(Amendment::Extreme(wins)) => extreme::grouped(call.return_type(), wins),
            Some(Amendment::Quantile) => {
                Quantile::of(&self.original, call.clone())?.grouped(call.return_type())
            }
            None => self.original.create_groups_accumulator(call)?,
        })
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        match self.for_call(call.input_fields, call.is_distinct) {
            Some(Amendment::Quantile) => Ok(quantile::state_fields(call.name)),
            _ => self.original.state_fields(call),
        }
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        self.original.groups_accumulator_supported(call)
    }

    fn name(&self) -> &str {
        self.original.name()
    }

    fn aliases(&self) -> &[String] {
        self.original.aliases()
    }

    fn signature(&self) -> &Signature {
        self.original.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.original.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.original.return_type(types)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.original.inner().order_sensitivity()
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        self.original.inner().reverse_expr()
    }

    fn is_descending(&self) -> Option<bool> {
        self.original.is_descending()
    }

    fn set_monotonicity(&self, data_type: &DataType) -> SetMonotonicity {
        self.original.inner().set_monotonicity(data_type)
    }

    fn supports_within_group_clause(&self) -> bool {
        self.original.supports_within_group_clause()
    }

    fn documentation(&self) -> Option<&Documentation> {
        self.original.documentation()
    }
}
