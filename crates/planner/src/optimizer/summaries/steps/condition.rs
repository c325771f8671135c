//! Whether a condition on a reading and its neighbour can hold, given only bounds on the two.
//!
//! Rounding never reverses the order of two results, so the bounds of a sum or a product are those of its extremes.

use apiary_exec::scan::ONE_NAN_NAME;
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

/// The least and the greatest of some doubles.
pub(super) type Bounds = [f64; 2];

/// What is understood of a condition.
pub(super) enum Condition {
    Unknown,
    /// The first is no less than the second. That leaves room for both zeros.
    AtLeast(Term, Term),
    And(Box<[Condition; 2]>),
    Or(Box<[Condition; 2]>),
}

pub(super) enum Term {
    /// The row's own reading (0), or its neighbour's (1).
    Reading(usize),
    Constant(f64),
    Abs(Box<Term>),
    Binary(Operator, Box<[Term; 2]>),
}

impl Condition {
    /// `readings` are the row's own and its neighbour's, which are doubles.
    pub(super) fn of(expr: &Expr, readings: [&Expr; 2]) -> Condition {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = expr else {
            return Condition::Unknown;
        };
        let both = || Box::new([left, right].map(|it| Condition::of(it, readings)));
        let terms = || Term::of(left, readings).zip(Term::of(right, readings));
        match op {
            Operator::And => Condition::And(both()),
            Operator::Or => Condition::Or(both()),
            Operator::Gt | Operator::GtEq if let Some((a, b)) = terms() => Condition::AtLeast(a, b),
            Operator::Lt | Operator::LtEq if let Some((a, b)) = terms() => Condition::AtLeast(b, a),
            _ => Condition::Unknown,
        }
    }

    /// Whether it may be true of any two readings within these `bounds`, or NULL. `None` stands for NULL alone.
    pub(super) fn may_hold(&self, bounds: [Option<Bounds>; 2]) -> bool {
        match self {
            Condition::Unknown => true,
            Condition::And(both) => both.iter().all(|it| it.may_hold(bounds)),
            Condition::Or(both) => both.iter().any(|it| it.may_hold(bounds)),
            Condition::AtLeast(a, b) => {
                a.bounds(bounds).zip(b.bounds(bounds)).is_some_and(|([_, a], [b, _])| a >= b)
            }
        }
    }

    /// Whether it rules out a series that stays the same, at whatever level. Otherwise bounds would rule out little.
    pub(super) fn needs_a_step(&self) -> bool {
        let levels = (-3..7).flat_map(|power| [1.0, 3.0].map(|it| it * 10_f64.powi(power)));
        levels.into_iter().all(|it| !self.may_hold([Some([it; 2]); 2]))
    }
}

impl Term {
    fn of(expr: &Expr, readings: [&Expr; 2]) -> Option<Term> {
        use Operator::{Divide, Minus, Multiply, Plus};
        if let Some(which) = readings.iter().position(|it| *it == expr) {
            return Some(Term::Reading(which));
        }
        let of = |it| Term::of(it, readings);
        Some(match expr {
            Expr::Literal(ScalarValue::Float64(Some(it)), _) => Term::Constant(*it),
            Expr::Alias(alias) => of(&alias.expr)?,
            Expr::Cast(cast) if *cast.field.data_type() == DataType::Float64 => of(&cast.expr)?,
            Expr::Negative(it) => Term::Binary(Minus, Box::new([Term::Constant(0.0), of(it)?])),
            Expr::ScalarFunction(call) if let ("abs", [it]) = (call.name(), &call.args[..]) => {
                Term::Abs(Box::new(of(it)?))
            }
            Expr::ScalarFunction(call) if call.name() == ONE_NAN_NAME => of(&call.args[0])?,
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Plus | Minus | Multiply | Divide),
                right,
            }) => Term::Binary(*op, Box::new([of(left)?, of(right)?])),
            _ => return None,
        })
    }

    /// `None` if it is NULL. A term that may be NaN has the two infinities for its bounds.
    fn bounds(&self, readings: [Option<Bounds>; 2]) -> Option<Bounds> {
        const ANY: Bounds = [f64::NEG_INFINITY, f64::INFINITY];
        let ends = match self {
            Term::Reading(which) => readings[*which].map(|[low, high]| [low, high, low, high])?,
            Term::Constant(it) => [*it; 4],
            Term::Abs(it) => {
                let [low, high] = it.bounds(readings)?;
                let least = if low <= 0.0 && high >= 0.0 { 0.0 } else { low.abs() };
                [least, least, low.abs(), high.abs()]
            }
            Term::Binary(op, both) => {
                let (a, b) = (both[0].bounds(readings)?, both[1].bounds(readings)?);
                if *op == Operator::Divide && (b[0] <= 0.0 && b[1] >= 0.0) {
                    return Some(ANY);
                }
                [(a[0], b[0]), (a[0], b[1]), (a[1], b[0]), (a[1], b[1])].map(|(a, b)| match op {
                    Operator::Plus => a + b,
                    Operator::Minus => a - b,
                    Operator::Multiply => a * b,
                    _ => a / b,
                })
            }
        };
        Some(match ends.iter().all(|it| it.is_finite()) {
            true => [f64::min, f64::max].map(|pick| ends[1..].iter().copied().fold(ends[0], pick)),
            false => ANY,
        })
    }
}
