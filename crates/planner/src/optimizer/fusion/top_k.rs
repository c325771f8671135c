//! Telling a scan that only its first rows in some order are wanted.
//!
//! ```sql
//! SELECT * FROM readings WHERE field = 7 ORDER BY moisture DESC LIMIT 10
//! ```
//!
//! The sort stays as it is. The scan below it gains `top=10 by moisture`, and passes over the row
//! groups and the rows that come after ten that it has already yielded.

use std::sync::Arc;

use apiary_dialect::functions::arithmetic::ONE_NAN_NAME;
use apiary_exec::scan::TopK;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, Plus};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, IsNotNullExpr, Literal};
use datafusion::physical_expr::{ScalarFunctionExpr, split_conjunction};
use datafusion::physical_plan::sorts::sort::SortExec;

use super::{Expr, Pipeline, Plan, Source};

/// The input of `sort`, told how little is wanted, if it is a scan and the first key is a column.
pub(super) fn input_for(sort: &SortExec) -> Option<Plan> {
    let (rows, key) = (sort.fetch().filter(|&rows| rows <= TopK::MAX_ROWS)?, sort.expr().first());
    let pipeline = Pipeline::of(sort.input())?;
    let Source::Scan(scan) = pipeline.source else { return None };
    let sorted_by = pipeline.over_columns(&key.expr)?;
    let column = without_added_zero(&sorted_by).downcast_ref::<Column>()?.index();
    let mut tests = pipeline.computation.conditions.iter().flat_map(split_conjunction);
    let order = TopK {
        column,
        options: key.options,
        rows,
        breaks_ties: sort.expr().len() > 1,
        last_place: Arc::default(),
        rejects_nulls: tests.any(|test| rejects_nulls(test, column)),
    };
    Some(Arc::new(scan.for_top(order)?))
}

/// A float key has zero added so that -0.0 ties with 0.0, as it does in the scan.
fn without_added_zero(key: &Expr) -> &Expr {
    let is_zero = |it: &Literal| {
        matches!(it.value(), ScalarValue::Float32(Some(0.0)) | ScalarValue::Float64(Some(0.0)))
    };
    // Every formula of floats is wrapped in this call, which changes only NaNs.
    if let Some(call) = key.downcast_ref::<ScalarFunctionExpr>()
        && call.name() == ONE_NAN_NAME
    {
        return without_added_zero(&call.args()[0]);
    }
    match key.downcast_ref::<BinaryExpr>() {
        Some(sum) if *sum.op() == Plus && sum.right().downcast_ref().is_some_and(is_zero) => {
            sum.left()
        }
        _ => key,
    }
}

/// Whether it is plain that no row passes `test` in which `column` is NULL.
fn rejects_nulls(test: &Expr, column: usize) -> bool {
    let compares = |it: &BinaryExpr| matches!(it.op(), Eq | NotEq | Lt | LtEq | Gt | GtEq);
    let is_it = |it: &Expr| it.downcast_ref::<Column>().is_some_and(|it| it.index() == column);
    (test.is::<IsNotNullExpr>() || test.downcast_ref().is_some_and(compares))
        && test.children().into_iter().any(is_it)
}
