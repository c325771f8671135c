//! ```sql
//! SELECT count(*) OVER (ORDER BY k ROWS 2 - 1 PRECEDING) FROM (VALUES (1), (2), (3)) t(k) ORDER BY k
//! ----
//! 1
//! 2
//! 2
//! ```
//!
//! DataFusion 55 takes only a number or an interval as the offset of a frame, and not even the cast in
//! which a parameter comes. So arithmetic on constants is first worked out, as a query of its own.

use std::collections::HashMap;
use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result, ScalarValue, plan_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, Interval, Statement, Value, WindowFrame, WindowFrameBound,
    WindowType,
};

use super::query_syntax::rows::filled;
use crate::walk::{visit_expressions, visit_expressions_mut};

/// Each takes a query to be planned, and planning cannot be interrupted.
const MOST_FORMULAS: usize = 64;

type Planner = fn(&SessionState, Tree) -> Result<LogicalPlan>;

pub fn offsets_of(frame: &mut WindowFrame) -> impl Iterator<Item = &mut Expr> {
    use WindowFrameBound::{CurrentRow, Following, Preceding};
    frame.end_bound.iter_mut().chain([&mut frame.start_bound]).filter_map(|bound| match bound {
        Preceding(offset) | Following(offset) => offset.as_deref_mut(),
        CurrentRow => None,
    })
}

/// `plan` is asked only for queries that read no table.
pub(crate) fn work_out(state: &SessionState, tree: &mut Tree, plan: Planner) -> Result<()> {
    let statement = match tree {
        Tree::Explain(explain) => return work_out(state, &mut explain.statement, plan),
        Tree::Statement(statement) => statement,
        _ => return Ok(()),
    };
    let mut known = HashMap::new();
    let mut of_frame = |frame: &mut WindowFrame| {
        for offset in offsets_of(frame).filter(|it| is_formula(it)) {
            if !known.contains_key(offset) {
                if known.len() == MOST_FORMULAS {
                    return plan_err!("at most {MOST_FORMULAS} offsets of frames may be formulas");
                }
                known.insert(offset.clone(), worked_out(state, offset, plan)?);
            }
            *offset = known[offset].clone();
        }
        // DataFusion adds a count of rows to a row's number, and would wrap round.
        let is_huge = |offset: &mut Expr| {
            matches!(offset, Expr::Value(it) if matches!(&it.value, Value::Number(digits, _)
                if digits.parse::<u64>().is_ok_and(|it| i64::try_from(it).is_err())))
        };
        if offsets_of(frame).any(is_huge) {
            return plan_err!("the offset of a frame is out of the range of a BIGINT");
        }
        Ok(())
    };
    let outcome: ControlFlow<DataFusionError> = visit_expressions_mut(statement, |expr| {
        let Expr::Function(Function { over: Some(WindowType::WindowSpec(over)), .. }) = expr else {
            return ControlFlow::Continue(());
        };
        let outcome = over.window_frame.iter_mut().try_for_each(&mut of_frame);
        outcome.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    });
    outcome.break_value().map_or(Ok(()), Err)
}

/// Whether `offset` is arithmetic on constants, and not a constant by itself.
fn is_formula(offset: &Expr) -> bool {
    use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus};
    let other = visit_expressions(offset, |part| match part {
        Expr::BinaryOp { op: Plus | Minus | Multiply | Divide | Modulo, .. }
        | Expr::UnaryOp { .. }
        | Expr::Nested(_)
        | Expr::Cast { .. }
        | Expr::Interval(_)
        | Expr::Value(_) => ControlFlow::Continue(()),
        _ => ControlFlow::Break(()),
    });
    other.is_continue() && !matches!(offset, Expr::Value(_) | Expr::Interval(_))
}

fn worked_out(state: &SessionState, formula: &Expr, plan: Planner) -> Result<Expr> {
    let Expr::Subquery(query) = filled("(SELECT $1)", std::slice::from_ref(formula)) else {
        unreachable!("the template is a subquery")
    };
    let tree = Tree::Statement(Box::new(Statement::Query(query)));
    let value = match state.optimize(&plan(state, tree)?)? {
        LogicalPlan::Projection(select) => select.expr[0].clone().unalias().as_literal().cloned(),
        _ => None,
    };
    let text = match value {
        Some(ScalarValue::IntervalMonthDayNano(Some(it)))
            if it.months >= 0 && it.days >= 0 && it.nanoseconds >= 0 =>
        {
            let words =
                format!("{} months {} days {} nanoseconds", it.months, it.days, it.nanoseconds);
            return Ok(Expr::Interval(Interval {
                value: Box::new(Expr::value(Value::SingleQuotedString(words))),
                leading_field: None,
                leading_precision: None,
                last_field: None,
                fractional_seconds_precision: None,
            }));
        }
        Some(ScalarValue::Float64(Some(number))) => number.to_string(),
        Some(number) if number.data_type().is_integer() || number.data_type().is_decimal() => {
            number.cast_to(&DataType::Utf8)?.to_string()
        }
        _ => String::new(),
    };
    if !text.starts_with(|it: char| it.is_ascii_digit()) {
        return plan_err!(
            "the offset of a frame must be a number or an interval that is not negative, and {formula} is none"
        );
    }
    Ok(Expr::value(Value::Number(text, false)))
}
