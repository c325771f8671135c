//! Writes the session's zone into the values that are to be stored in a table.

use std::sync::Arc;

use apiary_table::Definition;
use arrow::datatypes::DataType::Timestamp;
use arrow::datatypes::{Field, FieldRef};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection, lit};

use super::TimeZone;
use super::expressions::Localizer;
use super::meaning::{Kind, Meaning};
use crate::functions::time::wall_clock;
use crate::functions::zone::Zone;
use crate::text::parse;

/// `rows`, whose columns have these `meanings`, ready to be assigned to some `columns` of `table`.
/// If they are `VALUES`, many rows may have been joined into one.
pub fn for_columns(
    (rows, meanings): (LogicalPlan, &[Meaning]),
    (table, columns): (Option<&Definition>, &[FieldRef]),
    state: &SessionState,
) -> Result<LogicalPlan> {
    let session = TimeZone::of(state.config_options());
    let localizer = Localizer::of(&session).with_tables_of(state);
    let Some(zone) = localizer.zone else { return Ok(rows) };
    let (zone, schema) = (Zone::parse(zone)?, Arc::clone(rows.schema()));
    let assign = |values: &mut [Expr], schema: &DFSchema| {
        for (operand, column) in values.iter_mut().zip(meanings).zip(columns.iter().cycle()) {
            match column.data_type() {
                _ if table.is_some_and(|it| it.has_time_zone(column.name())) => {
                    match written_text(operand.0) {
                        // Text that is no time is left for the assignment to refuse, which names the column.
                        Some(text) => {
                            if let time @ Some(_) = parse::timestamp_in(text, zone) {
                                let utc = Some("UTC".into());
                                *operand.0 = lit(ScalarValue::TimestampMicrosecond(time, utc));
                            }
                        }
                        None => localizer.convert(operand, Kind::Zoned, schema),
                    }
                }
                Timestamp(..) => localizer.convert(operand, Kind::Utc, schema),
                other => _ = localizer.cast(operand, other, false, schema),
            }
        }
    };
    match rows {
        LogicalPlan::Values(mut cells) if cells.values.len() == 1 => {
            assign(&mut cells.values[0], &DFSchema::empty());
            LogicalPlanBuilder::values(cells.values)?.build()
        }
        rows => {
            let mut values = Vec::from_iter(schema.iter().map(Expr::from));
            assign(&mut values, &schema);
            let named = values.into_iter().enumerate().map(|(at, it)| it.alias(at.to_string()));
            Ok(LogicalPlan::Projection(Projection::try_new(named.collect(), Arc::new(rows))?))
        }
    }
}

/// A `column` of `table`, as a wall-clock time if it was declared `TIMESTAMP`.
pub fn as_declared(column: FieldRef, table: Option<&Definition>) -> FieldRef {
    match (column.data_type(), table) {
        (Timestamp(..), Some(it))
            if !it.has_time_zone(column.name()) && !it.is_time_of_lines(column.name()) =>
        {
            Field::clone(&column).with_data_type(wall_clock()).into()
        }
        _ => column,
    }
}

/// Drivers write a time as text, or as a cast of text. Either is stored by its offset if it has one.
fn written_text(value: &Expr) -> Option<&str> {
    match value {
        Expr::Cast(it) if *it.field.data_type() == wall_clock() => it.expr.as_literal(),
        value => value.as_literal(),
    }?
    .try_as_str()?
}
