//! Which parts of a filter may be tested against minimum and maximum values.
//!
//! Bounds prove that no row matches only if the filter compares values in the order in which the
//! bounds were taken. DataFusion's pruning assumes that too readily: Parquet leaves NaN out of a
//! float column's bounds while SQL sorts it above every number, and casts such as integer to
//! boolean or timestamp to time of day do not keep order at all. So a filter is first reduced to a
//! short list of forms known to be sound, and files, row groups and pages are all pruned by that.
//! Floats take part only where the ledger shows that there is no NaN among them.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CastExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, LikeExpr, Literal,
};
use datafusion::physical_expr::{PhysicalExpr, conjunction};

type Expr = Arc<dyn PhysicalExpr>;

/// A filter that is true wherever `filter` is, and that bounds can decide. `None` means "true".
pub(crate) fn trustworthy(filter: &Expr, schema: &Schema) -> Option<Expr> {
    trustworthy_given(filter, schema, &[])
}

/// Likewise, given that these columns have no NaN wherever they have bounds.
pub fn trustworthy_given(filter: &Expr, schema: &Schema, no_nan: &[usize]) -> Option<Expr> {
    let connective = (filter.downcast_ref::<BinaryExpr>())
        .filter(|binary| matches!(binary.op(), Operator::And | Operator::Or));
    let Some(binary) = connective else {
        return is_sound(filter, schema, no_nan).then(|| between_its_ends(filter));
    };
    let reduce = |side| trustworthy_given(side, schema, no_nan);
    match (reduce(binary.left()), reduce(binary.right())) {
        (Some(left), Some(right)) => Some(Arc::new(BinaryExpr::new(left, *binary.op(), right))),
        (left, right) if *binary.op() == Operator::And => left.or(right),
        _ => None,
    }
}

/// `test`, and if it is a list of numbers or times that DataFusion gives up on, a range around them.
fn between_its_ends(test: &Expr) -> Expr {
    const LONGEST_PRUNED_LIST: usize = 20;
    let list = test.downcast_ref::<InListExpr>();
    let Some(list) = list.filter(|it| it.len() > LONGEST_PRUNED_LIST && !it.negated()) else {
        return Arc::clone(test);
    };
    let values = list.list().iter().filter_map(|it| it.downcast_ref().map(Literal::value));
    let values = values.filter(|it| {
        !it.is_null() && (it.data_type().is_integer() || it.data_type().is_temporal())
    });
    let least = values.clone().reduce(|a, b| if b < a { b } else { a });
    let greatest = values.reduce(|a, b| if b > a { b } else { a });
    let ends = [(Operator::GtEq, least), (Operator::LtEq, greatest)].into_iter();
    let bounds = ends.filter_map(|(operator, end)| {
        let end = Arc::new(Literal::new(end?.clone()));
        Some(Arc::new(BinaryExpr::new(Arc::clone(list.expr()), operator, end)) as Expr)
    });
    conjunction(bounds.chain([Arc::clone(test)]))
}

fn is_sound(test: &Expr, schema: &Schema, no_nan: &[usize]) -> bool {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let ordered = |expr| keeps_order(expr, schema, no_nan);
    if let Some(binary) = test.downcast_ref::<BinaryExpr>() {
        let (left, right) = (binary.left(), binary.right());
        return matches!(binary.op(), Eq | NotEq | Lt | LtEq | Gt | GtEq)
            && (ordered(left) && right.is::<Literal>() || left.is::<Literal>() && ordered(right));
    }
    if let Some(list) = test.downcast_ref::<InListExpr>() {
        return ordered(list.expr()) && list.list().iter().all(|item| item.is::<Literal>());
    }
    if let Some(like) = test.downcast_ref::<LikeExpr>() {
        let pattern = like.pattern().downcast_ref::<Literal>();
        let pattern = pattern.and_then(|pattern| pattern.value().try_as_str().flatten());
        return !like.negated()
            && !like.case_insensitive()
            && like.expr().is::<Column>()
            && pattern.is_some_and(|pattern| !pattern.contains('\\'));
    }
    (test.is::<IsNullExpr>() || test.is::<IsNotNullExpr>()) && test.children()[0].is::<Column>()
}

/// Whether `expr` is a column whose bounds hold for all its values, or a monotonic cast of one.
fn keeps_order(expr: &Expr, schema: &Schema, no_nan: &[usize]) -> bool {
    let cast = expr.downcast_ref::<CastExpr>();
    let Some(column) = cast.map_or(expr, CastExpr::expr).downcast_ref::<Column>() else {
        return false;
    };
    let from = schema.field(column.index()).data_type();
    let is_time = |it: &DataType| matches!(it, DataType::Timestamp(..) | DataType::Date32);
    let to = cast.map(CastExpr::cast_type);
    if from.is_floating() {
        return no_nan.contains(&column.index()) && to.is_none_or(|to| *to == DataType::Float64);
    }
    to.is_none_or(|to| {
        from.is_numeric() && to.is_numeric()
            || from.is_string() && to.is_string()
            || is_time(from) && is_time(to)
    })
}
