//! The conditions of a join that put a column of its large input above or below something of its
//! small one, such as `ts >= began` or `moisture < wilting_point`.

use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Join, Operator};

/// `column <operator> value`, whichever way round it was written.
pub(super) struct Inequality<'a> {
    /// Of the large input.
    pub(super) column: &'a Expr,
    pub(super) operator: Operator,
    /// Over the small input.
    pub(super) value: &'a Expr,
}

impl<'a> Inequality<'a> {
    /// Each condition of `join`, and what it says if it is one of these. The small input is number
    /// `side`.
    pub(super) fn among(
        join: &'a Join,
        side: usize,
    ) -> impl Iterator<Item = (&'a Expr, Option<Self>)> {
        let conditions = join.filter.iter().flat_map(split_conjunction);
        conditions.map(move |condition| (condition, Inequality::of(condition, join, side)))
    }

    fn of(condition: &'a Expr, join: &Join, side: usize) -> Option<Self> {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Lt | LtEq | Gt | GtEq), right }) =
            condition
        else {
            return None;
        };
        let small = [&join.left, &join.right][side].schema();
        let read_as = |column: &'a Expr, operator, value: &'a Expr| {
            let is_large = column.try_as_col().is_some_and(|it| !small.has_column(it));
            let is_small = value.column_refs().iter().all(|it| small.has_column(it));
            (is_large && is_small).then_some(Inequality { column, operator, value })
        };
        read_as(left, *op, right).or_else(|| read_as(right, op.swap()?, left))
    }
}
