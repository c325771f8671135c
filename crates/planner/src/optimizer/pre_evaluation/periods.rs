//! Joins to a small table of periods: `ON ts >= began AND ts < ended`.
//!
//! Such a join can tell two times apart only if some period begins or ends between them. So once
//! those *cuts* are known, it might as well look at the time [snapped](snap) to them, and a summary's
//! bucket with no cut inside it can stand for its rows.

use apiary_dialect::functions::snap::snap;
use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Join, Operator};

use super::inequality::Inequality;
use super::known;

/// Expressions such that the filter of `join` treats alike all those rows of its input number `side`
/// that agree in them.
pub(crate) fn terms_of_filter(join: &Join, side: usize) -> impl Iterator<Item = Expr> {
    let conditions = join.filter.iter().flat_map(split_conjunction);
    conditions.map(move |condition| {
        snapped(condition, join, 1 - side).unwrap_or_else(|| condition.clone())
    })
}

fn snapped(condition: &Expr, join: &Join, side: usize) -> Option<Expr> {
    let Inequality { large, operator, small } = Inequality::of(condition, join, side)?;
    let values = known::values_of(small, [&join.left, &join.right][side])?;
    // To be after a value is to be at or after the next microsecond.
    let after = i64::from(matches!(operator, Operator::Gt | Operator::LtEq));
    let times = values.as_primitive_opt::<TimestampMicrosecondType>()?.iter().flatten();
    Some(snap(large.clone(), times.map(|time| time.saturating_add(after)).collect()))
}
