//! `TIMESTAMP` and `TIMESTAMPTZ` are in microseconds, and the second is an instant.
//!
//! ```sql
//! SELECT TIMESTAMP '9999-12-31 23:59:59', TIMESTAMPTZ '2026-03-21 06:00:00+02'
//! ----
//! 9999-12-31T23:59:59 2026-03-21T04:00:00Z
//! ```
//!
//! DataFusion makes both nanoseconds, which reach only from 1677 to 2262, and gives neither a zone.

use std::sync::Arc;

use arrow::datatypes::DataType::{self, Date32, Int64, Interval, Timestamp};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::TimeUnit::Nanosecond;
use arrow::datatypes::{Field, FieldRef};
use datafusion::catalog::{TableFunction, TableFunctionArgs, TableFunctionImpl, TableProvider};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::planner::TypePlanner;
use datafusion::logical_expr::{Expr, lit};
use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, DataType as SqlType, ExactNumberInfo, TimezoneInfo,
};

use super::wide_decimals::WIDE;
use super::{bare_numeric, convert};
use crate::functions::time::{instant, wall_clock};
use crate::time_zone::WRITTEN;

#[derive(Debug)]
pub struct Microseconds;

impl TypePlanner for Microseconds {
    /// A cast to fewer digits is [respelled](super::syntax) so that it rounds.
    fn plan_type_field(&self, sql_type: &SqlType) -> Result<Option<FieldRef>> {
        let data_type = match sql_type {
            SqlType::Timestamp(
                None | Some(..=6),
                TimezoneInfo::Tz | TimezoneInfo::WithTimeZone,
            ) => instant(),
            SqlType::Timestamp(None | Some(..=6), _) => wall_clock(),
            // DataFusion gives every `FLOAT` four bytes, however many bits are asked for.
            SqlType::Float(ExactNumberInfo::Precision(25..)) => DataType::Float64,
            SqlType::Array(ArrayElemTypeDef::SquareBracket(item, None))
                if bare_numeric::is(item) =>
            {
                DataType::new_list(WIDE, true)
            }
            _ => return Ok(bare_numeric::is(sql_type).then(|| bare_numeric::unchosen().into())),
        };
        Ok(Some(
            Field::new(if data_type.is_temporal() { WRITTEN } else { "" }, data_type, true).into(),
        ))
    }
}

/// `generate_series` and `range` take times only in nanoseconds and integers only as `BIGINT`s, so they are given those.
pub fn taking_microseconds(original: Arc<TableFunction>) -> Arc<TableFunction> {
    Arc::new(TableFunction::new(original.name().to_owned(), Arc::new(InNanoseconds(original))))
}

#[derive(Debug)]
struct InNanoseconds(Arc<TableFunction>);

impl TableFunctionImpl for InNanoseconds {
    fn call_with_args(&self, args: TableFunctionArgs) -> Result<Arc<dyn TableProvider>> {
        let mut exprs = args.exprs().to_vec();
        read_texts(&mut exprs)?;
        // If either bound is an instant, so are the rows.
        let zone = exprs.iter().find_map(|it| match it.as_literal()?.data_type() {
            Timestamp(_, zone) => zone,
            _ => None,
        });
        for expr in &mut exprs {
            let Some(time) = expr.as_literal() else { continue };
            *expr = match time.data_type() {
                Timestamp(..) | Date32 => lit(time.cast_to(&Timestamp(Nanosecond, zone.clone()))?),
                whole if whole.is_integer() => lit(time.cast_to(&Int64)?),
                _ => continue,
            };
        }
        self.0.create_table_provider_with_args(TableFunctionArgs::new(&exprs, args.session()))
    }
}

/// Gives each quoted argument the type that the others call for.
fn read_texts(arguments: &mut [Expr]) -> Result<()> {
    let types =
        Vec::from_iter(arguments.iter().filter_map(|it| Some(it.as_literal()?.data_type())));
    let any = |test: fn(&DataType) -> bool| types.iter().any(test);
    let (bound, step) = if any(|it| matches!(it, Timestamp(_, None) | Date32)) {
        (wall_clock(), Interval(MonthDayNano))
    } else if any(DataType::is_temporal) {
        (instant(), Interval(MonthDayNano))
    } else if any(DataType::is_integer) {
        (Int64, Int64)
    } else {
        return Ok(());
    };
    for (argument, to) in arguments.iter_mut().zip([&bound, &bound, &step]) {
        if let Some(text @ ScalarValue::Utf8(_)) = argument.as_literal() {
            *argument = lit(ScalarValue::try_from_array(&convert(&text.to_array()?, to)?, 0)?);
        }
    }
    Ok(())
}
