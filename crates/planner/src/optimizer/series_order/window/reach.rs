//! How far in time a window looks from each row.

use datafusion::common::ScalarValue;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;

use super::boundaries::Extent;
use super::{Direction, Expr, Plan, SeriesWindowExec, Window, rises_with};

const SECOND_MICROS: i64 = 1_000_000;
const DAY_MICROS: i64 = 86_400 * SECOND_MICROS;

/// A window gives the rows of a stretch of time their right answers if the stretch is of whole buckets, and
/// it also has the rows of a margin on each side.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Reach {
    /// The width of the buckets, which begin at the epoch. It divides a day.
    pub bucket_micros: i64,
    pub before_micros: i64,
    pub after_micros: i64,
}

impl Reach {
    /// That of an operator which relates only the rows of one instant.
    pub const INSTANT: Reach = Reach { bucket_micros: 1, before_micros: 0, after_micros: 0 };

    pub fn margin_micros(self) -> i64 {
        self.before_micros.saturating_add(self.after_micros)
    }

    /// `None` if no span of time is sure to hold a row's frames.
    pub(super) fn of(window: &Window, input: &Plan) -> Option<Reach> {
        let keys = window.series.iter().filter_map(|key| key.downcast_ref::<Column>());
        let computed = keys.filter_map(|key| computed_period(key.index(), window.time, input));
        let periods = window.periods.iter().chain(computed);
        if let Some(bucket_micros) = periods.filter_map(width_micros).min() {
            return Some(Reach { bucket_micros, ..Reach::INSTANT });
        }
        let Extent { rows: [0, 0], micros: Some([behind, ahead]) } = Extent::of(window)? else {
            return None;
        };
        let (before_micros, after_micros) = match window.direction {
            Direction::Forwards => (behind, ahead),
            Direction::Backwards => (ahead, behind),
        };
        Some(Reach { before_micros, after_micros, ..Reach::INSTANT })
    }
}

/// What the column `key` of `rows` is, if it was computed from their column `time`. So is a key of several functions.
fn computed_period(key: usize, time: usize, rows: &Plan) -> Option<&Expr> {
    let input = rows.children().pop()?;
    if rows.is::<SeriesWindowExec>() && key.max(time) < input.schema().fields().len() {
        return computed_period(key, time, input);
    }
    if let Some(filter) = rows.downcast_ref::<FilterExec>() {
        let below = |column: usize| filter.projection().as_ref().map_or(column, |all| all[column]);
        return computed_period(below(key), below(time), input);
    }
    let outputs = rows.downcast_ref::<ProjectionExec>()?.expr();
    let (key, time) = (&outputs[key].expr, outputs[time].expr.downcast_ref::<Column>()?.index());
    match rises_with(key, time) {
        true => Some(key),
        false => computed_period(key.downcast_ref::<Column>()?.index(), time, input),
    }
}

/// The column that `expr` puts in buckets and their width, if one begins at every midnight in UTC.
pub fn bucket_of(expr: &Expr) -> Option<(usize, i64)> {
    let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
    let time = call.args().iter().find_map(|it| it.downcast_ref::<Column>())?.index();
    Some((time, width_micros(expr).filter(|_| rises_with(expr, time))?))
}

/// The width of the buckets that `period` names, if one begins at every midnight.
fn width_micros(period: &Expr) -> Option<i64> {
    let Some(call) = period.downcast_ref::<ScalarFunctionExpr>() else {
        return period.is::<Column>().then_some(1);
    };
    let origin_nanos = match (call.name(), call.args()) {
        ("date_bin", [_, time, origin]) if time.is::<Column>() => {
            match origin.downcast_ref::<Literal>()?.value() {
                ScalarValue::TimestampNanosecond(nanos, _) => (*nanos)?,
                _ => return None,
            }
        }
        (_, [.., time]) if time.is::<Column>() => 0,
        _ => return None,
    };
    let width = call.args()[0].downcast_ref().map(Literal::value);
    let micros = match (call.name(), width) {
        ("date_of", _) => DAY_MICROS,
        ("date_trunc", Some(unit)) => match unit.try_as_str()?? {
            "second" => SECOND_MICROS,
            "minute" => 60 * SECOND_MICROS,
            "hour" => 3_600 * SECOND_MICROS,
            "day" => DAY_MICROS,
            _ => return None,
        },
        ("date_bin" | "time_bucket", Some(ScalarValue::IntervalMonthDayNano(Some(span))))
            if span.months == 0 && span.nanoseconds % 1_000 == 0 =>
        {
            i64::from(span.days).checked_mul(DAY_MICROS)?.checked_add(span.nanoseconds / 1_000)?
        }
        _ => return None,
    };
    (micros > 0 && DAY_MICROS % micros == 0 && origin_nanos % (micros * 1_000) == 0)
        .then_some(micros)
}
