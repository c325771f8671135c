//! Sums of an expression of one measure, from that measure's states.
//!
//! A change of units, a pivot (`CASE WHEN field = 3 THEN x ELSE 0 END`) and a count of missing
//! values all have the form `a·x + b`, where `a` and `b` depend only on what is steady in a cell and
//! on whether `x` is NULL. We never work `a` and `b` out. Over `n` values of `x` the expression adds
//! up to `e(Σx) + (n − 1)·e(0)`, and each row without a value adds `e(NULL)`.
//!
//! In doubles `Σx` has been rounded, and `x - 20.1` can leave nothing but that rounding where every row gives
//! exactly zero. So an offset must have known bounds, and the values that it would nearly cancel are
//! [set apart](Parts::cancelled). A cell that may have those is used only if all its values are equal.
//!
//! A sum of decimals does not fit where `x` does. But their arithmetic is exact, so there
//! `a = e(1) − e(0)`.

use std::ops::RangeInclusive;

use apiary_dialect::workarounds::by_digits::as_plain_division;
use apiary_exec::tree::Walk;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL128_MAX_SCALE, DataType};
use datafusion::common::{DFSchema, Result, ScalarValue, TableReference};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::expr::Case;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, cast, lit, when,
};

use super::lineage::{TABLE, Trace, mentions, table_column};
use crate::optimizer::pre_evaluation::bounds_of;
use crate::summary::overflow::{unless_wrapped, unwrapped};
use crate::summary::state::State;

/// A value must differ by this share from one that an offset cancels. The offset then costs a sum five bits at most.
const CLEARANCE: f64 = 1.0 / 16.0;

/// An expression that is affine in `measure`.
pub(super) struct Affine<'a> {
    trace: &'a Trace,
    plan: &'a LogicalPlan,
    /// What the expression is over, unless that is the table's own columns.
    input: Option<&'a DFSchema>,
    expr: &'a Expr,
    measure: &'a str,
    /// Doubles, decimals or integers.
    data_type: DataType,
    pub(super) parts: Parts,
}

/// What an affine expression requires of a cell.
#[derive(Default)]
pub(super) struct Parts {
    /// The parts that do not depend on the measure, in terms of the table's columns.
    pub(super) steady: Vec<Expr>,
    /// The values of the measure of which an offset in doubles may leave little or nothing.
    pub(super) cancelled: Vec<RangeInclusive<f64>>,
}

/// What one cell adds to the count of an expression's values, and to their sum.
pub(super) struct Share {
    pub(super) count: Expr,
    pub(super) total: Expr,
}

impl<'a> Affine<'a> {
    /// `expr` is over `plan`, which `trace` leads up to.
    pub(super) fn of(
        trace: &'a Trace,
        plan: &'a LogicalPlan,
        expr: &'a Expr,
        measure: &'a str,
    ) -> Option<Self> {
        let (input, data_type) = (Some(&**plan.schema()), expr.get_type(plan.schema()).ok()?);
        let this = Affine { trace, plan, input, expr, measure, data_type, parts: Parts::default() };
        let mut parts = Parts::default();
        (matches!(this.data_type, DataType::Float64 | DataType::Int64) || this.scales().is_some())
            .then_some(())?;
        this.with(expr, Some(&lit(0)), &mut parts)?;
        Some(Affine { parts, ..this })
    }

    /// The states that [`Affine::share`] reads.
    pub(super) fn states(&self) -> [State; 5] {
        let is_exact = self.data_type.is_integer() && self.is_whole() || self.scales().is_some();
        let sum = if is_exact { State::Sum } else { State::Total };
        [State::Count, sum, State::Total, State::Min, State::Max]
            .map(|state| state(self.measure.to_owned()))
    }

    /// The share of a cell that stands for so many `rows`.
    pub(super) fn share(&self, rows: Expr) -> Result<Share> {
        let [count, sum, total, least, greatest] = self.states().map(|state| state.column());
        let sum = match self.stored_type() {
            _ if sum == total => sum,
            DataType::Int64 if self.scales().is_some() => unwrapped(sum, total),
            _ => unless_wrapped(sum, total),
        };
        let values = coalesce(vec![count, lit(0i64)]);
        let widest = |scale| DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale);
        let sum_type = self.scales().map_or(self.data_type.clone(), |(_, scale)| widest(scale));
        let (zero, at_zero) = (cast(lit(0), sum_type), self.of_value(lit(0)));
        let mut of_values = if let Some((stored, scale)) = self.scales() {
            let slope = cast(self.of_value(lit(1)) - at_zero.clone(), widest(scale - stored));
            slope * cast(sum, widest(stored)) + at_zero.clone() * self.factor(values.clone())
        } else {
            let more = at_zero.clone() * self.factor(values.clone() - lit(1i64));
            self.of_value(sum) + when(values.clone().gt(lit(1i64)), more).otherwise(zero.clone())?
        };
        if !self.parts.cancelled.is_empty() {
            let of_equals = self.of_value(least.clone()) * self.factor(values.clone());
            of_values = when(least.clone().eq(greatest.clone()), of_equals).otherwise(of_values)?;
        }
        if self.data_type.is_floating() && self.parts.steady.iter().any(Expr::any_column_refs) {
            // Then `a` or `b` may not be finite. Nor is any row's result, and the two ends decide.
            let is_finite = (at_zero.clone() - at_zero.clone()).eq(lit(0.0));
            of_values = when(is_finite, of_values)
                .otherwise(self.of_value(least) + self.of_value(greatest))?;
        }
        let at_null = self.with(self.expr, None, &mut Parts::default()).expect("it is affine");
        let nulls = rows - values.clone();
        let mut terms = vec![(at_zero, values, of_values)];
        // Arithmetic makes nothing of NULL.
        let resolved = self.resolve(self.expr).expect("it is affine");
        if resolved.exists(|it| Ok(matches!(it, Expr::Case(_))))? {
            terms.push((at_null.clone(), nulls.clone(), at_null * self.factor(nulls)));
        }

        let (mut count, mut total) = (lit(0i64), zero.clone());
        for (sample, times, added) in terms {
            let occurs = times.clone().gt(lit(0i64));
            let counted = when(sample.is_not_null(), times).end()?;
            count = count + coalesce(vec![when(occurs.clone(), counted).end()?, lit(0i64)]);
            total = total + coalesce(vec![when(occurs, added).end()?, zero.clone()]);
        }
        Ok(Share { count, total })
    }

    /// A `count`, in a type to multiply the expression by.
    fn factor(&self, count: Expr) -> Expr {
        cast(count, self.scales().map_or(self.data_type.clone(), |_| DataType::Decimal128(20, 0)))
    }

    /// `a`, if that is a positive constant and there is no `CASE`.
    pub(super) fn slope(&self) -> Option<f64> {
        self.data_type.is_floating().then_some(())?;
        slope(&self.resolve(self.expr)?)
    }

    /// The expression of `value`, which is not NULL.
    fn of_value(&self, value: Expr) -> Expr {
        let value = cast(value, self.value_type().clone());
        self.with(self.expr, Some(&value), &mut Parts::default()).expect("it is affine")
    }

    /// `expr` with `value`, or NULL, in place of the measure; `None` unless it is affine.
    fn with(&self, expr: &Expr, value: Option<&Expr>, parts: &mut Parts) -> Option<Expr> {
        use Operator::{Divide, Minus, Multiply, Plus};
        let resolved = self.resolve(expr)?;
        if !self.is_in(&resolved) {
            parts.steady.push(resolved);
            return Some(expr.clone());
        }
        if self.is_measure(&resolved) {
            let null = ScalarValue::try_new_null(self.value_type()).ok()?;
            return Some(value.cloned().unwrap_or(lit(null)));
        }
        if self.scales().is_some() && !self.is_exact(expr)? {
            return None;
        }
        let is_column = match expr {
            Expr::Cast(cast) if self.data_type.is_floating() && self.input.is_some() => {
                cast.expr.try_as_col()
            }
            expr => expr.try_as_col(),
        }
        .is_some();
        match expr {
            Expr::Cast(Cast { expr, field }) if self.scales().is_some() => {
                Some(cast(self.with(expr, value, parts)?, field.data_type().clone()))
            }
            // A projection below has worked it out. Here its other columns may be out of reach.
            _ if is_column && *expr != resolved && resolved.column_refs().len() == 1 => {
                let data_type = self.data_type.clone();
                Affine { input: None, parts: Parts::default(), data_type, ..*self }
                    .with(&resolved, value, parts)
            }
            Expr::Negative(inner) => Some(-self.with(inner, value, parts)?),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                let is_first = self.is_in(&self.resolve(left)?);
                let other = self.resolve(if is_first { right } else { left })?;
                let is_affine = match (op, other.as_literal()) {
                    _ if self.is_in(&other) => false,
                    _ if self.scales().is_some() => true,
                    _ if self.data_type.is_integer() => matches!(op, Plus | Minus | Multiply),
                    (Plus | Minus, _) => {
                        let [scaled, offset] = if is_first { [left, right] } else { [right, left] };
                        parts.cancelled.push(self.cancelled(scaled, *op, offset)?);
                        true
                    }
                    (Multiply, None) => true,
                    (Divide, None) => is_first,
                    (Multiply, Some(ScalarValue::Float64(Some(a)))) => a.is_normal(),
                    (Divide, Some(ScalarValue::Float64(Some(a)))) => a.is_normal() && is_first,
                    _ => false,
                };
                let [left, right] =
                    [left, right].map(|side| self.with(side, value, parts).map(Box::new));
                is_affine.then_some(Expr::BinaryExpr(BinaryExpr::new(left?, *op, right?)))
            }
            Expr::Cast(Cast { expr: exact, field })
                if *field.data_type() == DataType::Float64
                    && let Some(doubles) = self.in_doubles(exact) =>
            {
                self.with(&doubles, value, parts)
            }
            Expr::ScalarFunction(_) => self.with(&as_plain_division(expr)?, value, parts),
            Expr::Case(case) => self.case_with(case, Expr::clone, value, parts),
            Expr::Cast(Cast { expr, .. }) if let Expr::Case(case) = &**expr => self.case_with(
                case,
                |branch| cast(branch.clone(), self.data_type.clone()),
                value,
                parts,
            ),
            _ => None,
        }
    }

    /// The values of the measure for which `scaled` and `offset` may nearly cancel, if those are known. `scaled` must
    /// be a multiple of the measure, so there is no second offset that could undo this one.
    fn cancelled(&self, scaled: &Expr, op: Operator, offset: &Expr) -> Option<RangeInclusive<f64>> {
        (self.input.is_some() || !offset.any_column_refs()).then_some(())?;
        let slope = slope(&self.resolve(scaled)?).filter(|it| it.is_normal())?;
        let [least, greatest] = bounds_of(offset, self.plan)?.map(|it| it / slope);
        let [low, high] =
            if op == Operator::Plus { [-greatest, -least] } else { [least, greatest] };
        let [low, high] = [low - low.abs() * CLEARANCE, high + high.abs() * CLEARANCE];
        // The offset is multiplied by a count.
        (low.abs().max(high.abs()) * slope < f64::MAX.sqrt() && low <= high).then_some(low..=high)
    }

    /// An exact product whose result becomes a double, such as `ticks * 0.1`, done in doubles.
    fn in_doubles(&self, exact: &Expr) -> Option<Expr> {
        let operand = |expr: &Expr| match expr {
            Expr::Literal(value, _) => value.cast_to(&DataType::Float64).ok().map(lit),
            Expr::Cast(widened) if self.is_widened(&self.resolve(expr)?) => {
                Some(cast(Expr::clone(&widened.expr), DataType::Float64))
            }
            _ => Some(cast(expr.clone(), DataType::Float64)),
        };
        let Expr::BinaryExpr(BinaryExpr { left, op: op @ Operator::Multiply, right }) = exact
        else {
            return None;
        };
        let table = &self.trace.table.snapshot.definition().schema;
        let table = DFSchema::try_from_qualified_schema(TableReference::bare(TABLE), table).ok()?;
        let is_decimal = exact.get_type(self.input.unwrap_or(&table)).ok()?.is_decimal();
        (is_decimal && self.data_type.is_floating()).then_some(binary_expr(
            operand(left)?,
            *op,
            operand(right)?,
        ))
    }

    fn case_with(
        &self,
        case: &Case,
        widen: impl Fn(&Expr) -> Expr,
        value: Option<&Expr>,
        parts: &mut Parts,
    ) -> Option<Expr> {
        let mut case = case.clone();
        for condition in
            case.expr.iter_mut().chain(case.when_then_expr.iter_mut().map(|it| &mut it.0))
        {
            **condition = self.decided(condition, value.is_none(), parts)?;
        }
        for branch in case.when_then_expr.iter_mut().map(|it| &mut it.1).chain(&mut case.else_expr)
        {
            **branch = self.with(&widen(branch), value, parts)?;
        }
        Some(Expr::Case(case))
    }

    /// `condition`, given whether the measure `is_null`; `None` if it asks more about it than that.
    fn decided(&self, condition: &Expr, is_null: bool, parts: &mut Parts) -> Option<Expr> {
        let resolved = self.resolve(condition)?;
        match (&resolved, condition) {
            _ if !self.is_in(&resolved) => {
                parts.steady.push(resolved);
                Some(condition.clone())
            }
            (Expr::IsNull(tested), _) if self.is_widened(tested) => Some(lit(is_null)),
            (Expr::IsNotNull(tested), _) if self.is_widened(tested) => Some(lit(!is_null)),
            (_, Expr::BinaryExpr(BinaryExpr { left, op, right })) if op.is_logic_operator() => {
                let [left, right] =
                    [left, right].map(|side| self.decided(side, is_null, parts).map(Box::new));
                Some(Expr::BinaryExpr(BinaryExpr::new(left?, *op, right?)))
            }
            _ => None,
        }
    }

    fn resolve(&self, expr: &Expr) -> Option<Expr> {
        self.input.map_or(Some(expr.clone()), |input| self.trace.resolve(expr, input).ok())
    }

    fn is_in(&self, resolved: &Expr) -> bool {
        mentions(resolved, self.measure)
    }

    fn stored_type(&self) -> &DataType {
        let stored = self.trace.table.snapshot.definition().schema.field_with_name(self.measure);
        stored.expect("a measure is a column").data_type()
    }

    /// The type of what stands in for the measure.
    fn value_type(&self) -> &DataType {
        if self.scales().is_some() { self.stored_type() } else { &self.data_type }
    }

    fn is_whole(&self) -> bool {
        self.stored_type().is_integer()
    }

    /// The scales of the measure and of the expression, if that is a decimal, and the measure can
    /// be 1 and has sums that are known exactly.
    fn scales(&self) -> Option<(i8, i8)> {
        let DataType::Decimal128(_, scale) = self.data_type else { return None };
        let stored = match *self.stored_type() {
            DataType::Int8 | DataType::Int16 | DataType::Int32 | DataType::Int64 => 0,
            DataType::Decimal128(digits @ ..=28, scale @ 0..) if digits > scale as u8 => scale,
            _ => return None,
        };
        (stored..DECIMAL128_MAX_SCALE).contains(&scale).then_some((stored, scale))
    }

    /// Whether the top of `expr`, a part of a decimal expression, neither rounds nor wraps.
    fn is_exact(&self, expr: &Expr) -> Option<bool> {
        /// A quotient has four more places.
        const PLACES: i128 = 10_000;
        let type_of = |expr: &Expr| expr.get_type(self.input?).ok();
        let is_decimal = matches!(type_of(expr)?, DataType::Decimal128(..));
        Some(match expr {
            Expr::Cast(cast) => holds_every(&type_of(expr)?, &type_of(&cast.expr)?),
            Expr::BinaryExpr(BinaryExpr { op: Operator::Divide, right, .. }) => {
                let ScalarValue::Decimal128(Some(by), _, 0..) = right.as_literal()? else {
                    return None;
                };
                is_decimal && PLACES.checked_rem(*by) == Some(0)
            }
            Expr::BinaryExpr(BinaryExpr { op, .. }) => {
                is_decimal && matches!(op, Operator::Plus | Operator::Minus | Operator::Multiply)
            }
            Expr::Negative(_) => is_decimal,
            other => matches!(other, Expr::Case(_)),
        })
    }

    /// Whether `resolved` is the measure, and adds up as the whole expression does.
    fn is_measure(&self, resolved: &Expr) -> bool {
        if self.scales().is_some() {
            return table_column(resolved) == Some(self.measure);
        }
        self.is_widened(resolved) && (self.data_type.is_floating() || self.is_whole())
    }

    /// Whether `resolved` is the measure, but for casts that lose nothing that its sum has.
    fn is_widened(&self, resolved: &Expr) -> bool {
        let Expr::Cast(Cast { expr, field }) = resolved else {
            return table_column(resolved) == Some(self.measure);
        };
        match field.data_type() {
            DataType::Float64 => self.data_type.is_floating() && self.is_widened(expr),
            DataType::Int64 => self.is_whole() && table_column(expr) == Some(self.measure),
            to @ DataType::Decimal128(..) => {
                holds_every(to, self.stored_type()) && table_column(expr) == Some(self.measure)
            }
            _ => false,
        }
    }
}

/// Whether a cast to `wide` keeps every integer or decimal of the type `narrow` as it is.
pub(super) fn holds_every(wide: &DataType, narrow: &DataType) -> bool {
    let digits = |data_type: &DataType| match *data_type {
        DataType::Int8 => Some((3, 0)),
        DataType::Int16 => Some((5, 0)),
        DataType::Int32 => Some((10, 0)),
        DataType::Int64 => Some((19, 0)),
        DataType::Decimal128(all, after) => Some((i16::from(all) - i16::from(after), after)),
        _ => None,
    };
    let fits = digits(wide)
        .zip(digits(narrow))
        .is_some_and(|(wide, narrow)| wide.0 >= narrow.0 && wide.1 >= narrow.1);
    fits && (narrow.is_integer() || !wide.is_integer())
}

/// Of arithmetic on doubles that never falls.
fn slope(expr: &Expr) -> Option<f64> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = expr else {
        return match expr {
            Expr::Column(_) => Some(1.0),
            Expr::Cast(cast) => slope(&cast.expr),
            _ => slope(&as_plain_division(expr)?),
        };
    };
    let [left_constant, right_constant] = [left, right].map(|side| match side.as_literal() {
        Some(decimal @ ScalarValue::Decimal128(..)) if *op != Operator::Divide => {
            decimal.cast_to(&DataType::Float64).ok()
        }
        other => other.cloned(),
    });
    match (left_constant.as_ref(), op, right_constant.as_ref()) {
        (None, Operator::Multiply, Some(&ScalarValue::Float64(a))) if a? > 0.0 => {
            Some(slope(left)? * a?)
        }
        (Some(&ScalarValue::Float64(a)), Operator::Multiply, None) if a? > 0.0 => {
            Some(slope(right)? * a?)
        }
        (None, Operator::Divide, Some(&ScalarValue::Float64(a))) if a? > 0.0 => {
            Some(slope(left)? / a?)
        }
        _ => None,
    }
}
