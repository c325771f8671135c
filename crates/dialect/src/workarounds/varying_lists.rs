//! ```sql
//! SELECT a IN (7, 8, 9, CASE WHEN b IS NULL THEN 2 ELSE b END) FROM (VALUES (1, 1), (2, NULL), (2, 3)) t(a, b)
//! ----
//! true
//! true
//! false
//! ```
//!
//! DataFusion 55 finds out whether a list is constant by working it out for no rows. A `CASE`, and so a
//! `coalesce`, then gives one of its constants, which is used for all rows. So a formula in a list is put in
//! a call that is also given one of its columns, and therefore never gives a constant.

use apiary_exec::tree::Walk;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Expr;

use crate::functions::own::Own;

const FOR_EACH_ROW: Own = Own::new(
    "for_each_row",
    "a value and a column",
    |types| Some((types.to_vec(), types.first()?.clone())),
    |call| call.array(0),
);

fn is_formula(item: &Expr) -> bool {
    item.try_as_col().is_none() && item.any_column_refs()
}

pub(crate) fn lists_a_formula(expr: &Expr) -> bool {
    matches!(expr, Expr::InList(test) if test.list.iter().any(is_formula))
}

/// `expr`, which is about to be run, with no list that could be taken for a constant one.
pub fn with_varying_lists(expr: Expr, _: &DFSchema) -> Result<Transformed<Expr>> {
    expr.transform_up(|mut expr| {
        let Expr::InList(test) = &mut expr else { return Ok(Transformed::no(expr)) };
        let Some(item) = test.list.iter_mut().find(|it| is_formula(it)) else {
            return Ok(Transformed::no(expr));
        };
        let column = item.column_refs().into_iter().min().expect("it has columns").clone();
        *item = FOR_EACH_ROW.call(vec![std::mem::take(item), column.into()]);
        Ok(Transformed::yes(expr))
    })
}
