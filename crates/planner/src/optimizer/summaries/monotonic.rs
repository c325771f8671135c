//! Formulas of one time that never fall as it rises, or never rise: an epoch, a shift, a bucket or a date.
//!
//! An order by one is an order by time, but for its ties. A comparison of one with a constant is a range of time.
//! [`Needs`] knows which formulas those are. None is solved for the time: the range is found by trying it.

use std::ops::Range;
use std::sync::Arc;

use apiary_exec::scan::Stretches;
use apiary_exec::tree::Walk;
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, TimestampMicrosecondArray as Times};
use arrow::datatypes::DataType::Timestamp;
use arrow::datatypes::TimeUnit::Microsecond;
use arrow::datatypes::{Field, Schema};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ExprSchema, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::Operator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, binary_expr, lit};

use super::bounds::plain_range;
pub(crate) use super::bounds::within;
use super::lineage::{TABLE, column_of_table};
use super::needs::Needs;
use crate::optimizer::pre_evaluation::known::evaluate;

const TIME: &str = "time";
/// The times that a formula is tried at: up to 2200, or if it fails there, those whose seconds fit in 32 bits.
const TRIED_SECONDS: [[i64; 2]; 2] = [[-2_147_000_000, 7_258_118_400], [0, 2_147_000_000]];
/// So many are tried at once.
const POINTS: i64 = 128;

pub(crate) struct Monotonic {
    /// Over `schema`, which has only the time.
    formula: Expr,
    schema: DFSchema,
    tried: [i64; 2],
    pub(crate) rises: bool,
}

impl Monotonic {
    /// `None` unless `expr` is such a formula of a column of `schema`, and is no constant.
    pub(crate) fn of(session: &SessionState, expr: &Expr, schema: &DFSchema) -> Option<Monotonic> {
        let [column] = Vec::from_iter(expr.column_refs())[..] else { return None };
        let data_type = schema.field_from_column(column).ok()?.data_type();
        matches!(data_type, Timestamp(Microsecond, zone) if zone.as_deref().is_none_or(|it| it == "UTC"))
            .then_some(())?;
        let time = Schema::new(vec![Field::new(TIME, data_type.clone(), true)]);
        let schema = DFSchema::try_from_qualified_schema(TABLE, &time).ok()?;
        let formula = expr.clone().transform_up(|part| match part {
            Expr::Column(_) => Ok(Transformed::yes(column_of_table(TIME))),
            other => Ok(Transformed::no(other)),
        });
        let formula = formula.ok()?.data;
        let needs = Needs::new(session, schema.clone(), TIME.into());
        needs.is_monotonic_throughout(&formula).then_some(())?;

        let mut this = Monotonic { formula, schema, tried: [0, 0], rises: true };
        let (first, last, tried) = TRIED_SECONDS.into_iter().find_map(|seconds| {
            let tried = seconds.map(|it| it * 1_000_000);
            Some((this.at(tried[0])?, this.at(tried[1])?, tried))
        })?;
        // A product with zero has two signs.
        let differ = this.values(&lit(first.clone()).not_eq(lit(last.clone())), vec![0])?;
        (this.tried, this.rises) = (tried, first < last);
        (differ.as_boolean().true_count() == 1).then_some(this)
    }

    /// Its value at a time, unless it has none.
    pub(crate) fn at(&self, micros: i64) -> Option<ScalarValue> {
        let value = ScalarValue::try_from_array(&self.values(&self.formula, vec![micros])?, 0);
        value.ok().filter(|it| !it.is_null())
    }

    /// Exactly the times at which `formula <operator> constant`, if they begin or end among those that are tried.
    pub(super) fn times_where(&self, operator: Operator, constant: &Expr) -> Option<Range<i64>> {
        let test = binary_expr(self.formula.clone(), operator, constant.clone());
        let passes_late = matches!(operator, Gt | GtEq) == self.rises;
        let [mut early, mut late] = self.tried;
        while late - early > 1 {
            let step = ((late - early) / POINTS).max(1) as usize;
            let times = Vec::from_iter((early..late).step_by(step).chain([late]));
            let verdicts = self.values(&test, times.clone()).filter(|it| it.null_count() == 0)?;
            let at = verdicts.as_boolean().values().iter().position(|it| it == passes_late)?;
            (early, late) = (times[at.checked_sub(1)?], times[at]);
        }
        Some(if passes_late { late..i64::MAX } else { i64::MIN..late })
    }

    fn values(&self, expr: &Expr, times: Vec<i64>) -> Option<ArrayRef> {
        let times = Times::from(times).with_data_type(self.schema.field(0).data_type().clone());
        let times = RecordBatch::try_new(Arc::clone(self.schema.inner()), vec![Arc::new(times)]);
        evaluate(expr, &self.schema, &times.ok()?)
    }
}

/// Exactly the times at which `condition` is true, if it only compares one column of times, or such formulas of it, with
/// constants. It is then true of no row that lacks a time.
pub(crate) fn times_passing(
    session: &SessionState,
    condition: &Expr,
    schema: &DFSchema,
) -> Option<Stretches> {
    (condition.column_refs().len() == 1).then_some(())?;
    let each = |operator| {
        let parts = split_binary(condition, operator).into_iter();
        parts.map(|it| times_passing(session, it, schema)).collect::<Option<Vec<_>>>()
    };
    let (value, operator, constants) = match condition {
        Expr::BinaryExpr(BinaryExpr { op: And, .. }) => {
            return each(And)?.into_iter().reduce(|all, it| all.shared_with(&it));
        }
        Expr::BinaryExpr(BinaryExpr { op: Or, .. }) => {
            return Some(each(Or)?.iter().flat_map(Stretches::ranges).cloned().collect());
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if left.as_literal().is_some() => {
            (&**right, op.swap()?, std::slice::from_ref(&**left))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            (&**left, *op, std::slice::from_ref(&**right))
        }
        Expr::InList(test) => (&*test.expr, if test.negated { NotEq } else { Eq }, &test.list[..]),
        _ => return None,
    };
    let is_null = |it: &Expr| it.as_literal().map(ScalarValue::is_null);
    // A NULL in a list matches nothing, unless the list is negated.
    let is_fit = |it| is_null(it).is_some_and(|is_null| !is_null || operator == Eq);
    constants.iter().all(is_fit).then_some(())?;
    let formula = match value.try_as_col() {
        Some(_) => None,
        None => Some(Monotonic::of(session, value, schema)?),
    };
    let range = |operator, constant: &Expr| match &formula {
        Some(formula) => formula.times_where(operator, constant),
        None => plain_range(&binary_expr(value.clone(), operator, constant.clone()), |_| true),
    };
    let equal = constants.iter().filter(|it| is_null(it) == Some(false)).map(|it| {
        let (from, to) = (range(GtEq, it)?, range(LtEq, it)?);
        Some(from.start.max(to.start)..from.end.min(to.end))
    });
    match operator {
        Lt | LtEq | Gt | GtEq => range(operator, &constants[0]).map(Stretches::from),
        Eq => equal.collect(),
        NotEq => Some(Stretches::from(Stretches::ALL_TIME).without(&equal.collect::<Option<_>>()?)),
        _ => None,
    }
}
