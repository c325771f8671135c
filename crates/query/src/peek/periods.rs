//! Joins to a small table of periods: `ON ts >= began AND ts < ended`.
//!
//! Such a join can tell two times apart only if some period begins or ends between them. So once
//! those *cuts* are known, the time is [snapped](crate::functions::snap) to them, which changes no
//! comparison, and a summary's bucket with no cut inside it can stand for its rows.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, Operator, binary_expr,
};

use super::Row;
use super::inequality::Inequality;
use crate::functions::snap::snap;

/// The conditions of a join, sorted by whether they compare a time with its small input.
pub(super) struct Periods<'a> {
    small: &'a Arc<LogicalPlan>,
    bounds: Vec<Inequality<'a>>,
    others: Vec<Expr>,
}

impl<'a> Periods<'a> {
    /// `None` unless `join` compares a time with its input number `side`.
    pub(super) fn of(join: &'a Join, side: usize) -> Option<Periods<'a>> {
        let (small, large) = ([&join.left, &join.right][side], [&join.right, &join.left][side]);
        let is_of_time = |it: &Inequality| {
            let data_type = it.column.get_type(large.schema());
            matches!(data_type, Ok(DataType::Timestamp(TimeUnit::Microsecond, _)))
        };
        let (mut bounds, mut others) = (Vec::new(), Vec::new());
        for (condition, inequality) in Inequality::among(join, side) {
            match inequality.filter(is_of_time) {
                Some(bound) => bounds.push(bound),
                None => others.push(condition.clone()),
            }
        }
        (!bounds.is_empty()).then_some(Periods { small, bounds, others })
    }

    /// A plan for the values that times are compared with, a column for each comparison.
    pub(super) fn values(&self) -> Result<LogicalPlan> {
        let values = self.bounds.iter().enumerate();
        let values =
            values.map(|(index, bound)| bound.value.clone().alias(format!("cut{{{index}}}")));
        LogicalPlanBuilder::from(Arc::clone(self.small))
            .aggregate(values, Vec::<Expr>::new())?
            .build()
    }

    /// The join's conditions with their times snapped, given the `rows` of [`Periods::values`].
    pub(super) fn snapped(self, rows: &[Row]) -> Option<Expr> {
        let mut conditions = self.others;
        for (index, Inequality { column, operator, value }) in self.bounds.into_iter().enumerate() {
            // To be after a value is to be at or after the next microsecond.
            let after = i64::from(matches!(operator, Operator::Gt | Operator::LtEq));
            let mut cuts = Vec::new();
            for row in rows.iter().filter(|row| !row[index].is_null()) {
                let ScalarValue::TimestampMicrosecond(micros, _) = row[index] else { return None };
                cuts.push(micros?.checked_add(after)?);
            }
            conditions.push(binary_expr(snap(column.clone(), cuts), operator, value.clone()));
        }
        conjunction(conditions)
    }
}
