//! A NULL within an array or a row is its greatest item, wherever the NULL arrays are to go.
//!
//! ```sql
//! SELECT k FROM (VALUES (1, NULL), (2, 5)) AS t(k, x) ORDER BY ARRAY[x] NULLS FIRST
//! ----
//! 2
//! 1
//! ```
//!
//! Arrow applies `NULLS FIRST` and `NULLS LAST` to the items too. So such a key becomes two: whether
//! it is NULL, and then the key itself in the default order.
//!
//! ```sql
//! SELECT r IS NULL, r IS NOT NULL FROM (SELECT (a, b) AS r FROM (VALUES (NULL, NULL), (1, NULL), (1, 2)) AS u(a, b)) AS t
//! ----
//! true false
//! false false
//! false true
//! ```
//!
//! A row is NULL if all its values are, and is not NULL if none is. To DataFusion it is a struct, which is there.
//! A row within a row is a value like any other, whatever is in it.

use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray};
use arrow::compute::{and, is_not_null, is_null, or};
use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::functions::core::r#struct;
use datafusion::logical_expr::{Expr, ExprSchemable, SortExpr};

use crate::functions::own::Own;
use crate::time_series::tests_of_selector;

/// Marks one of the values of a row that is written out and tested for NULL.
pub(crate) const VALUE_IN_ROW: Own = Own::new(
    "value_in_row",
    "a value",
    |given| Some((given.to_vec(), given.first().filter(|_| given.len() == 1)?.clone())),
    |call| call.array(0),
)
.with_column_name(|parts| parts.concat());

/// Says whether there was such a key.
pub(super) fn split_keys(keys: &mut Vec<SortExpr>, schema: &DFSchema) -> bool {
    let before = keys.len();
    for key in std::mem::take(keys) {
        let is_default = key.asc != key.nulls_first;
        if is_default || !key.expr.get_type(schema).is_ok_and(|it| it.is_nested()) {
            keys.push(key);
            continue;
        }
        keys.push(key.expr.clone().is_null().sort(!key.nulls_first, false));
        keys.push(SortExpr { nulls_first: !key.asc, ..key });
    }
    keys.len() > before
}

/// What stands for `test`, if it asks whether a row is NULL. One that is written out in it has [been seen to](super::query_syntax).
pub(super) fn of_row(test: &Expr, schema: &DFSchema) -> Option<Expr> {
    let (row, function) = match test {
        Expr::IsNull(row) => (row, ALL_ARE_NULL),
        Expr::IsNotNull(row) => (row, NONE_IS_NULL),
        _ => return None,
    };
    if let Expr::ScalarFunction(call) = &**row
        && call.name() == "value_in_row"
    {
        let value = call.args.first()?.clone();
        return Some(match (value.get_type(schema).ok()?, test) {
            (DataType::Struct(_), _) => function.call(vec![r#struct().call(vec![value])]),
            (_, Expr::IsNull(_)) => value.is_null(),
            _ => value.is_not_null(),
        });
    }
    let DataType::Struct(values) = row.get_type(schema).ok()? else { return None };
    // A struct whose fields have names is a value of its own, as in DuckDB.
    let is_a_row = values.iter().enumerate().all(|(at, it)| *it.name() == format!("c{at}"));
    let is_written_out = matches!(&**row, Expr::ScalarFunction(call) if call.name() == "struct");
    (is_a_row && !is_written_out).then(|| function.call(vec![Expr::clone(row)]))
}

/// Undoes that for the tests which `arg_max` and its like have added to `call`. They pass over only a row that is not there.
pub(super) fn spare_selector(call: &mut Expr) {
    let Expr::AggregateFunction(call) = call else { return };
    let count = tests_of_selector(call);
    let mut rest = call.params.filter.as_deref_mut();
    for _ in 0..count {
        let test = match rest.take() {
            Some(Expr::BinaryExpr(both)) => {
                rest = Some(&mut both.left);
                &mut *both.right
            }
            Some(test) => test,
            None => return,
        };
        if let Expr::ScalarFunction(of_row) = test
            && of_row.name() == "row_is_not_null"
        {
            *test = of_row.args.remove(0).is_not_null();
        }
    }
}

const ALL_ARE_NULL: Own = Own::new(
    "row_is_null",
    "a row",
    |given| Some((given.to_vec(), DataType::Boolean)),
    |call| {
        let rows = call.array(0)?;
        let all = BooleanArray::from(vec![true; rows.len()]);
        let all =
            rows.as_struct().columns().iter().try_fold(all, |all, it| and(&all, &is_null(it)?))?;
        Ok(Arc::new(or(&all, &is_null(&rows)?)?))
    },
);

const NONE_IS_NULL: Own = Own::new(
    "row_is_not_null",
    "a row",
    |given| Some((given.to_vec(), DataType::Boolean)),
    |call| {
        let rows = call.array(0)?;
        let mut values = rows.as_struct().columns().iter();
        Ok(Arc::new(
            values.try_fold(is_not_null(&rows)?, |none, it| and(&none, &is_not_null(it)?))?,
        ))
    },
);
