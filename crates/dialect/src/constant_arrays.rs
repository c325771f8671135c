//! A comparison with any item of a constant array, such as a parameter, in a form that files can be ruled out by.
//!
//! ```text
//! sensor = ANY($1)     sensor IN ('s1', 's2')
//! ts >= ANY($1)        ts >= the least of them
//! ```

use apiary_exec::tree::Walk;
use arrow::array::Array;
use arrow::datatypes::DataType::{Date32, Timestamp};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use crate::rewrite;

/// Each item of a list takes some hundred bytes, in each copy of a plan.
const MOST_ITEMS: usize = 50_000;

/// Must follow the rule that folds constants, which in the same pass would [merge](crate::workarounds::KeepListsApart) the lists.
#[derive(Debug)]
pub(crate) struct ListConstantArrays;

impl OptimizerRule for ListConstantArrays {
    fn name(&self) -> &str {
        "list_constant_arrays"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        node: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        rewrite::expressions(
            node,
            |it| arguments(it).is_some(),
            |expr, _| {
                expr.transform_up(|it| Ok(plain(&it).map_or(Transformed::no(it), Transformed::yes)))
            },
        )
    }
}

fn arguments(expr: &Expr) -> Option<&[Expr]> {
    let Expr::ScalarFunction(call) = expr else { return None };
    (call.name() == "compare_any").then_some(&call.args)
}

fn plain(expr: &Expr) -> Option<Expr> {
    let [value, sign, Expr::Literal(ScalarValue::List(list), _)] = arguments(expr)? else {
        return None;
    };
    let unknown = || lit(ScalarValue::Boolean(None));
    if list.is_null(0) {
        return Some(unknown());
    }
    let array = list.value(0);
    // Equal floats and intervals can differ in their bits.
    let is_exact = matches!(array.data_type(), Timestamp(..) | Date32)
        || array.data_type().is_integer()
        || array.data_type().is_decimal()
        || array.data_type().is_string();
    (is_exact && array.len() <= MOST_ITEMS).then_some(())?;

    let items = (0..array.len()).filter(|&at| array.is_valid(at));
    let items = items.map(|at| ScalarValue::try_from_array(&array, at).ok());
    let (items, value) = (items.collect::<Option<Vec<_>>>()?.into_iter(), value.clone());
    let least = || items.clone().reduce(|a, b| if b < a { b } else { a }).map(lit);
    let greatest = || items.clone().reduce(|a, b| if b > a { b } else { a }).map(lit);
    let test = match sign.as_literal()?.try_as_str()?? {
        _ if items.len() == 0 => lit(false),
        "=" => value.in_list(items.map(lit).collect(), false),
        "<" => value.lt(greatest()?),
        "<=" => value.lt_eq(greatest()?),
        ">" => value.gt(least()?),
        ">=" => value.gt_eq(least()?),
        _ => return None,
    };
    Some(if array.null_count() > 0 { test.or(unknown()) } else { test })
}
