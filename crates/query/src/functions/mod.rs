//! DataFusion's functions, with a few of them amended under their own names.
//!
//! [`time`] makes bucketing right for every timestamp that a table can hold. [`size`] stops one call
//! from allocating more than the node has.

mod size;
pub(crate) mod time;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::Result;
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::sort_properties::{ExprProperties, SortProperties};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{
    ColumnarValue, Documentation, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature,
};

/// Every scalar function.
pub(crate) fn all() -> Vec<Arc<ScalarUDF>> {
    let amend = |original: Arc<ScalarUDF>| {
        let amendment = match original.name() {
            "date_trunc" => Amendment::Shortcut(time::date_trunc),
            "date_bin" => Amendment::Shortcut(time::date_bin),
            name => match size::estimator(name) {
                Some(estimate) => Amendment::SizeLimit(estimate),
                None => return original,
            },
        };
        let signature = match original.name() {
            "date_bin" => Signature::user_defined(original.signature().volatility),
            _ => original.signature().clone(),
        };
        Arc::new(ScalarUDF::from(Amended { original, signature, amendment }))
    };
    SessionStateDefaults::default_scalar_functions().into_iter().map(amend).collect()
}

#[derive(Debug)]
enum Amendment {
    /// Answers the calls that it knows, and leaves the rest to the original.
    Shortcut(fn(&[ColumnarValue]) -> Result<Option<ColumnarValue>>),
    /// Says how large the result would be.
    SizeLimit(size::Estimator),
}

#[derive(Debug)]
struct Amended {
    original: Arc<ScalarUDF>,
    signature: Signature,
    amendment: Amendment,
}

impl PartialEq for Amended {
    fn eq(&self, other: &Self) -> bool {
        self.original == other.original
    }
}

impl Eq for Amended {}

impl Hash for Amended {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.original.hash(state);
    }
}

impl ScalarUDFImpl for Amended {
    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        match self.amendment {
            Amendment::Shortcut(shortcut) => {
                if let Some(answer) = shortcut(&call.args)? {
                    return Ok(answer);
                }
            }
            Amendment::SizeLimit(estimate) => size::check(self.name(), estimate, &call)?,
        }
        self.original.invoke_with_args(call)
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        if self.name() != "date_bin" {
            return self.original.coerce_types(types);
        }
        let fields: Vec<_> =
            types.iter().map(|it| Field::new("", it.clone(), true).into()).collect();
        let coerced = fields_with_udf(&fields, &*self.original)?;
        let coerced = coerced.iter().map(|field| field.data_type().clone()).collect();
        Ok(time::keep_microseconds(types, coerced))
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn name(&self) -> &str {
        self.original.name()
    }

    fn aliases(&self) -> &[String] {
        self.original.aliases()
    }

    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        self.original.schema_name(args)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.original.return_type(types)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        self.original.return_field_from_args(args)
    }

    fn is_strict(&self) -> bool {
        self.original.inner().is_strict()
    }

    fn simplify(&self, args: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        match self.amendment {
            Amendment::Shortcut(_) => self.original.simplify(args, context),
            // `concat` simplifies to a call of the original, which has no limit.
            Amendment::SizeLimit(_) => Ok(ExprSimplifyResult::Original(args)),
        }
    }

    fn output_ordering(&self, inputs: &[ExprProperties]) -> Result<SortProperties> {
        self.original.output_ordering(inputs)
    }

    fn documentation(&self) -> Option<&Documentation> {
        self.original.documentation()
    }
}
