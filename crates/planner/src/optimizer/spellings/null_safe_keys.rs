//! Hashing the keys that a join compares by `IS NOT DISTINCT FROM`, beside those that it compares by `=`.
//!
//! A join has one rule for NULLs among all its keys, so DataFusion leaves those to be tested on every pair. Here each
//! becomes a key too, with some constant in place of NULL. The test stays, and tells that constant from NULL.

use arrow::datatypes::DataType::{Boolean, Date32, Timestamp};
use datafusion::common::{DFSchema, NullEquality, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::Operator::IsNotDistinctFrom;
use datafusion::logical_expr::utils::{find_valid_equijoin_key_pair, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, lit, when};

pub(super) fn rewrite(_: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Join(join @ Join { filter: Some(filter), .. }) = plan else { return Ok(None) };
    if join.null_aware || join.null_equality == NullEquality::NullEqualsNull {
        return Ok(None);
    }
    let keys = split_conjunction(filter).into_iter().filter_map(|test| key_for(test, join));
    let keys = Vec::from_iter(keys.filter(|it| !join.on.contains(it)));
    let with_keys = || Join { on: [&join.on[..], &keys].concat(), ..join.clone() };
    Ok((!keys.is_empty()).then(|| LogicalPlan::Join(with_keys())))
}

fn key_for(test: &Expr, join: &Join) -> Option<(Expr, Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: IsNotDistinctFrom, right }) = test else {
        return None;
    };
    let schemas = (join.left.schema(), join.right.schema());
    let (left, right) = find_valid_equijoin_key_pair(left, right, schemas.0, schemas.1).ok()??;
    // A formula might fail on a row that the other keys had kept from it. A column needs its table's name,
    // since the key is later looked for by its text.
    let in_full = |key: &Expr, schema: &DFSchema| {
        schema.qualified_field_from_column(key.try_as_col()?).ok().map(Expr::from)
    };
    let (left, right) = (in_full(&left, schemas.0)?, in_full(&right, schemas.1)?);
    let it = left.get_type(schemas.0).ok()?;
    let is_exact =
        matches!(it, Boolean | Date32 | Timestamp(..)) || it.is_integer() || it.is_string();
    let constant = ScalarValue::new_default(&it).ok().filter(|_| is_exact)?;
    let filled = |key: Expr| when(key.clone().is_null(), lit(constant.clone())).otherwise(key).ok();
    filled(left).zip(filled(right))
}
