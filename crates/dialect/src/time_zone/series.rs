//! `generate_series` and `range` as tables. Their arguments are worked out while the statement is
//! planned, and so before the session's zone is written into the rest of it.

use arrow::datatypes::DataType::{self, Interval};
use arrow::datatypes::Field;
use arrow::datatypes::IntervalUnit::MonthDayNano;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlanBuilder, TableScan, cast};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;

use super::expressions::Localizer;
use super::meaning::Kind;
use super::plans::Scope;
use super::{TimeZone, WRITTEN};
use crate::functions::named;
use crate::functions::time::instant;

/// Ends the name of a scan whose times are [named by the clock](super::Meaning::is_by_clock).
const BY_CLOCK: &str = " in local time";

pub enum TableCall {
    /// The function is to be called with these arguments, and its scan's name to end so.
    Scan(Vec<Expr>, &'static str),
    /// These are its rows.
    Rows(LogicalPlanBuilder),
}

/// What a call of the table function `name` is in `zone`.
pub fn table_call(name: &str, given: Vec<Expr>, zone: &TimeZone) -> Result<TableCall> {
    if zone.is_utc() || !matches!(name, "generate_series" | "range") {
        return Ok(TableCall::Scan(given, ""));
    }
    let (localizer, nothing, mut given) = (Localizer::of(zone), DFSchema::empty(), given);
    let type_of = |it: &Expr| it.get_type(&nothing).unwrap_or(DataType::Null);
    if let [start, stop, step] = &mut given[..]
        && type_of(start).is_string()
        && type_of(stop).is_string()
        && type_of(step).is_temporal()
    {
        as_instant(start);
    }
    let localized = given.iter().map(|it| localizer.expr(it.clone(), &nothing, &Scope::default()));
    let (mut arguments, meanings): (Vec<_>, Vec<_>) = localized.collect::<Result<_>>()?;
    let bounds = localizer.meet(arguments.iter_mut().zip(&meanings).take(2).collect(), &nothing);
    if let (Kind::Zoned, [_, _, step]) = (bounds.kind, &arguments[..])
        && !is_of_fixed_length(step)
    {
        given[..2].iter_mut().for_each(as_instant);
        given[2] = cast(given[2].clone(), Interval(MonthDayNano));
        let list =
            LogicalPlanBuilder::empty(true).project([named(name).call(given).alias("value")]);
        return list?.unnest_column("value").map(TableCall::Rows);
    }
    Ok(TableCall::Scan(arguments, if bounds.is_by_clock { BY_CLOCK } else { "" }))
}

fn as_instant(bound: &mut Expr) {
    let to = Field::new(WRITTEN, instant(), true).into();
    *bound = Expr::Cast(Cast::new_from_field(Box::new(std::mem::take(bound)), to));
}

pub(super) fn is_by_clock(scan: &TableScan) -> bool {
    scan.table_name.table().ends_with(BY_CLOCK)
}

/// Whether `step` has no days or months, whose lengths depend on the zone.
fn is_of_fixed_length(step: &Expr) -> bool {
    let simplifier = ExprSimplifier::new(SimplifyContext::builder().build());
    let step = simplifier.coerce(cast(step.clone(), Interval(MonthDayNano)), &DFSchema::empty());
    matches!(step.and_then(|it| simplifier.simplify(it)),
        Ok(Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(it)), _)) if it.months == 0 && it.days == 0)
}
