//! DataFusion's functions, with a few of them amended under their own names.
//!
//! Of the aggregates, [`extreme`] corrects `min` and `max`, and [`quantile`] bounds `median`.
//! [`time`] makes bucketing right for every timestamp that a table can hold. [`calendar`] makes
//! it quick, and [`bucket`] adds `time_bucket`. [`size`] stops one call
//! from allocating more than the node has.

pub(crate) mod aggregate;
mod bucket;
mod calendar;
mod extreme;
mod quantile;
mod size;
pub(crate) mod snap;
pub(crate) mod time;

use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::sort_properties::{ExprProperties, SortProperties};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{
    ColumnarValue, Documentation, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature,
};

/// Every scalar function.
pub(crate) fn all() -> Vec<Arc<ScalarUDF>> {
    ALL.clone()
}

static ALL: LazyLock<Vec<Arc<ScalarUDF>>> = LazyLock::new(|| {
    let amend = |original: Arc<ScalarUDF>| {
        let amendment = match original.name() {
            "date_trunc" => Amendment::Shortcut(time::date_trunc),
            "date_bin" => Amendment::Shortcut(time::date_bin),
            "date_part" => Amendment::Shortcut(calendar::date_part),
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
    let amended = SessionStateDefaults::default_scalar_functions().into_iter().map(amend);
    amended.chain([bucket::time_bucket(), calendar::date_of(), size::within_limit()]).collect()
});

/// Syntax such as `extract(...)` and `[a, b]` is planned as calls of the original functions,
/// whatever the session has under their names. This makes them calls of ours, and bounds `||`.
#[derive(Debug)]
pub(crate) struct UseAmended;

impl FunctionRewrite for UseAmended {
    fn name(&self) -> &str {
        "use_amended"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        _: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        if let Expr::ScalarFunction(call) = &mut expr
            && let Some(ours) = ALL.iter().find(|it| it.name() == call.name())
            && ours.inner().is::<Amended>()
        {
            call.func = Arc::clone(ours);
            return Ok(Transformed::yes(expr));
        }
        if matches!(&expr, Expr::BinaryExpr(binary) if binary.op == Operator::StringConcat) {
            return Ok(Transformed::yes(size::within_limit().call(vec![expr])));
        }
        Ok(Transformed::no(expr))
    }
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
    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        match self.amendment {
            Amendment::Shortcut(shortcut) => {
                if let Some(answer) = shortcut(&call.args)? {
                    return Ok(answer);
                }
            }
            Amendment::SizeLimit(estimate) => {
                size::floor_length(self.name(), &mut call)?;
                size::check(self.name(), estimate, &call)?;
            }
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

    fn preimage(
        &self,
        args: &[Expr],
        value: &Expr,
        context: &SimplifyContext,
    ) -> Result<PreimageResult> {
        self.original.preimage(args, value, context)
    }

    fn output_ordering(&self, inputs: &[ExprProperties]) -> Result<SortProperties> {
        self.original.output_ordering(inputs)
    }

    fn documentation(&self) -> Option<&Documentation> {
        self.original.documentation()
    }
}
