//! The conditions of a join that put something of its large input above or below something of its
//! small one, such as `ts >= began` or `moisture < wilting_point`.

use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Join, Operator};

/// `large <operator> small`, whichever way round it was written.
pub(crate) struct Inequality<'a> {
    pub(crate) large: &'a Expr,
    pub(crate) operator: Operator,
    pub(crate) small: &'a Expr,
}

impl<'a> Inequality<'a> {
    /// Those of `join`, whose small input is number `side`.
    pub(crate) fn among(join: &'a Join, side: usize) -> impl Iterator<Item = Self> {
        let conditions = join.filter.iter().flat_map(split_conjunction);
        conditions.filter_map(move |condition| Inequality::of(condition, join, side))
    }

    pub(crate) fn of(condition: &'a Expr, join: &Join, side: usize) -> Option<Self> {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Lt | LtEq | Gt | GtEq), right }) =
            condition
        else {
            return None;
        };
        let schema = [&join.left, &join.right][side].schema();
        let is_all = |expr: &Expr, of_small| {
            expr.any_column_refs()
                && expr.column_refs().iter().all(|it| schema.has_column(it) == of_small)
        };
        let read_as = |large, operator, small| {
            (is_all(large, false) && is_all(small, true)).then_some(Inequality {
                large,
                operator,
                small,
            })
        };
        read_as(left, *op, right).or_else(|| read_as(right, op.swap()?, left))
    }
}
