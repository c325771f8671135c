//! Forms of DataFusion's own, which neither peer has, and for which it gives a wrong answer or fails.
//!
//! ```sql
//! SELECT array_concat(a, [[1]]), a || [[1]] AS b FROM (VALUES (CAST(NULL AS BIGINT[])), ([2])) AS t(a)
//! ----
//! [[1]] [[1]]
//! [[2], [1]] [[2], [1]]
//! ```
//!
//! ```sql
//! SELECT approx_distinct(named_struct('a', a, 'b', b)) FROM (VALUES (1, NULL), (NULL, 1)) AS t(a, b)
//! ----
//! error
//! ```

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::DataType::{self, Dictionary, Float16, Map, RunEndEncoded};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::utils::{base_type, list_ndims};
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit, when};
use datafusion::optimizer::AnalyzerRule;

use crate::{functions, rewrite};

#[derive(Debug)]
pub struct RefuseRareForms;

impl AnalyzerRule for RefuseRareForms {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let check = |expr: Expr, schema: &DFSchema| {
            expr.apply(|part| {
                match doubtful(part).and_then(|(value, fault)| fault(&value.get_type(schema).ok()?))
                {
                    Some(refusal) => not_impl_err!("{refusal}"),
                    None => Ok(TreeNodeRecursion::Continue),
                }
            })?;
            Ok(Transformed::no(expr))
        };
        plan.transform_up_deep(|node| {
            rewrite::expressions(node, |it| doubtful(it).is_some(), check)
        })
        .data()
    }

    fn name(&self) -> &str {
        "refuse_rare_forms"
    }
}

/// Says why a type is refused, if it is.
type Fault = fn(&DataType) -> Option<&'static str>;

/// If `call` is wrong for some types, the value whose type decides that.
fn doubtful(call: &Expr) -> Option<(&Expr, Fault)> {
    let (name, arguments) = match call {
        Expr::ScalarFunction(it) => (it.name(), &it.args),
        Expr::AggregateFunction(it) => (it.func.name(), &it.params.args),
        Expr::WindowFunction(it) => (it.fun.name(), &it.params.args),
        _ => return None,
    };
    Some(match name {
        "approx_distinct" => (arguments.first()?, |it| {
            it.is_nested()
                .then_some("approx_distinct takes no struct, array or map; use count(DISTINCT ...)")
        }),
        "map_extract" | "get_field" => (arguments.first()?, |it| {
            let Map(entry, _) = it else { return None };
            let DataType::Struct(parts) = entry.data_type() else { return None };
            parts[0]
                .data_type()
                .is_nested()
                .then_some("a key that is an array or a struct cannot be looked up in a map")
        }),
        "arrow_cast" | "arrow_try_cast" => (call, |it| match base_type(it) {
            Float16 | RunEndEncoded(..) => {
                Some("16-bit floats and run-end encoding are not supported")
            }
            Dictionary(_, values) if values.is_floating() => {
                Some("a dictionary of floats is not supported")
            }
            _ => None,
        }),
        _ => return None,
    })
}

/// Nests each of `arrays` as deeply as the deepest. DataFusion would make an item of one that is NULL.
pub(super) fn with_one_depth(arrays: &mut [Expr], schema: &DFSchema) -> Result<bool> {
    let depths =
        Vec::from_iter(arrays.iter().map(|it| it.get_type(schema).map_or(0, |it| list_ndims(&it))));
    let (deepest, mut has_changed) = (depths.iter().copied().max().unwrap_or(0), false);
    for (array, depth) in arrays.iter_mut().zip(depths).filter(|it| (1..deepest).contains(&it.1)) {
        let nested = (depth..deepest)
            .fold(array.clone(), |it, _| functions::named("make_array").call(vec![it]));
        *array = when(std::mem::take(array).is_not_null(), nested).end()?;
        has_changed = true;
    }
    Ok(has_changed)
}

/// Bounds the number of centroids of an approximate percentile, for all of which DataFusion sets memory aside.
pub(super) fn limit_centroids(call: &mut Expr) -> Result<bool> {
    const MOST: i64 = 100_000;
    let (name, arguments) = match call {
        Expr::AggregateFunction(it) => (it.func.name(), &mut it.params.args),
        Expr::WindowFunction(it) => (it.fun.name(), &mut it.params.args),
        _ => return Ok(false),
    };
    let (("approx_percentile_cont", [_, _, count])
    | ("approx_percentile_cont_with_weight", [_, _, _, count])) = (name, &mut arguments[..])
    else {
        return Ok(false);
    };
    let is_too_many =
        |it: &Expr| Ok(matches!(it, Expr::Literal(ScalarValue::Int64(Some(n)), _) if *n > MOST));
    if count.exists(is_too_many)? {
        return not_impl_err!("an approximate percentile has at most {MOST} centroids");
    }
    *count = functions::named("least").call(vec![std::mem::take(count), lit(MOST)]);
    Ok(true)
}
