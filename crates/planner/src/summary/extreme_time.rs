//! When a cell's lowest and highest values were first read.
//!
//! With that time, a cell's extreme is a real row of the table, as far as its dimensions, its time and that
//! one reading go. So "when was each battery lowest?" picks among cells, and reads no rows.
//!
//! The column holds twice the time in microseconds, plus one if that row's value is -0.0. SQL's order does not
//! tell the two zeros apart, so the first row with a cell's extreme need not have the sign of its minimum. A
//! cell that has no value holds the time of its first row.

use std::ops::Range;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, cast, ident, lit, when};

use super::state::State;

/// The times that can be stored.
pub(super) const TIMES: Range<i64> = i64::MIN / 2..i64::MAX / 2;

/// One column of a rollup that [has such times](super::Rollup::has_extreme_times).
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ExtremeTime {
    pub(crate) reading: String,
    pub(crate) is_lowest: bool,
}

impl ExtremeTime {
    /// How the names of these columns begin.
    pub(super) const PREFIX: &str = "time_of_";

    /// That of the lowest value of `reading`, and that of the highest.
    pub(super) fn both(reading: &str) -> [ExtremeTime; 2] {
        [true, false].map(|is_lowest| ExtremeTime { reading: reading.to_owned(), is_lowest })
    }

    /// What is stored for a row that has this `time` and `value`.
    pub(super) fn encode(time: i64, value: f64) -> i64 {
        time << 1 | i64::from(value.to_bits() == (-0f64).to_bits())
    }

    pub(crate) fn field(&self) -> Field {
        Field::new(format!("{}{}", Self::PREFIX, self.extreme().name()), DataType::Int64, true)
    }

    /// The state that it is the time of.
    pub(crate) fn extreme(&self) -> State {
        (if self.is_lowest { State::Min } else { State::Max })(self.reading.clone())
    }

    /// The row's time, as `time_type`.
    pub(crate) fn time(&self, time_type: &DataType) -> Expr {
        cast(ident(self.field().name()) >> lit(1i64), time_type.clone())
    }

    /// The row's value.
    pub(crate) fn value(&self, table: &Schema) -> Result<Expr> {
        let data_type = table.field_with_name(&self.reading)?.data_type();
        if !data_type.is_floating() {
            return Ok(self.extreme().column());
        }
        let zero = |zero: f64| ScalarValue::from(zero).cast_to(data_type).map(lit);
        when((ident(self.field().name()) & lit(1i64)).eq(lit(1i64)), zero(-0.0)?)
            .otherwise(self.extreme().column() + zero(0.0)?)
    }
}
