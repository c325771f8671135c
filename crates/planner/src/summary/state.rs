//! The states that a cell holds. Each is defined by what it is for a single row and by how it is
//! merged.

use apiary_dialect::functions::aggregate::amend;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{DFSchema, Result};
use datafusion::functions_aggregate::expr_fn::sum;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::{Expr, ExprSchemable, cast, ident, lit, when};

use super::variance::merged_m2;

/// The widest decimal, and the digits that DataFusion adds to the type of a sum.
const DECIMAL_DIGITS: u8 = 38;
const SUM_DIGITS: u8 = 10;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    /// How many rows the cell stands for.
    Rows,
    /// How many values of a column are not NULL.
    Count(String),
    /// Their sum as a double, which is how SQL adds them for an average or a variance.
    Total(String),
    /// Their sum in their own type, for integers and decimals.
    Sum(String),
    Min(String),
    Max(String),
    /// The sum of their squared distances from the cell's mean. Unlike a sum of squares, this does
    /// not drown a small spread in a large mean.
    M2(String),
}

impl State {
    /// Every state that a rollup holds for a numeric column.
    pub(crate) fn all_of(field: &Field) -> impl Iterator<Item = State> {
        let kinds = [State::Count, State::Total, State::Min, State::Max, State::M2];
        let exact_sum = (!field.data_type().is_floating()).then_some(State::Sum as fn(_) -> _);
        kinds.into_iter().chain(exact_sum).map(|kind| kind(field.name().clone()))
    }

    /// The state's column. No column of a table can have such a name.
    pub fn name(&self) -> String {
        let kind = match self {
            State::Rows => "rows",
            State::Count(_) => "count",
            State::Total(_) => "total",
            State::Sum(_) => "sum",
            State::Min(_) => "min",
            State::Max(_) => "max",
            State::M2(_) => "m2",
        };
        format!("{kind}{{{}}}", self.source().unwrap_or_default())
    }

    pub fn column(&self) -> Expr {
        ident(self.name())
    }

    /// The column of the table that it describes.
    pub fn source(&self) -> Option<&str> {
        use State::{Count, M2, Max, Min, Rows, Sum, Total};
        match self {
            Rows => None,
            Count(of) | Total(of) | Sum(of) | Min(of) | Max(of) | M2(of) => Some(of),
        }
    }

    pub fn field(&self, table: &Schema) -> Result<Field> {
        let data_type = self.of_one_row(table)?.get_type(&DFSchema::try_from(table.clone())?)?;
        Ok(Field::new(self.name(), data_type, true))
    }

    /// The state of a cell that has one row of `table`.
    pub(crate) fn of_one_row(&self, table: &Schema) -> Result<Expr> {
        let double = |of| cast(ident(of), DataType::Float64);
        Ok(match self {
            State::Rows => lit(1i64),
            State::Count(of) => when(ident(of).is_not_null(), lit(1i64)).otherwise(lit(0i64))?,
            State::Total(of) => double(of),
            State::Sum(of) => match table.field_with_name(of)?.data_type() {
                &DataType::Decimal128(digits, scale) => {
                    let digits = DECIMAL_DIGITS.min(digits + SUM_DIGITS);
                    cast(ident(of), DataType::Decimal128(digits, scale))
                }
                _ => cast(ident(of), DataType::Int64),
            },
            State::Min(of) | State::Max(of) => ident(of),
            // Zero, but NaN for an infinity or a NaN, which is what they make of a variance.
            State::M2(of) => double(of) - double(of),
        })
    }

    /// The state of an entry of a histogram, whose rows all have the value in its own column.
    pub(crate) fn of_equal_rows(&self, table: &Schema) -> Result<Expr> {
        let (of_one, rows) = (self.of_one_row(table)?, State::Rows.column());
        let data_type = self.field(table)?.data_type().clone();
        Ok(match self {
            State::Min(_) | State::Max(_) | State::M2(_) => of_one,
            _ if data_type.is_decimal() => {
                cast(of_one * cast(rows, DataType::Decimal128(19, 0)), data_type)
            }
            _ => of_one * cast(rows, data_type),
        })
    }

    /// The aggregate that merges this state over cells.
    pub(crate) fn merged(&self) -> Expr {
        match self {
            State::Rows | State::Count(_) | State::Total(_) | State::Sum(_) => sum(self.column()),
            State::Min(_) => amend(min_udaf()).call(vec![self.column()]),
            State::Max(_) => amend(max_udaf()).call(vec![self.column()]),
            State::M2(_) => merged_m2().call(self.inputs().iter().map(State::column).collect()),
        }
    }

    /// The states that [`State::merged`] reads.
    pub fn inputs(&self) -> Vec<State> {
        match self {
            State::M2(of) => vec![State::Count(of.clone()), State::Total(of.clone()), self.clone()],
            _ => vec![self.clone()],
        }
    }
}
