//! An array, struct or map that is NULL has no items.
//!
//! ```sql
//! SELECT array_append(nullif(a, b), 9) FROM (VALUES (ARRAY[1], ARRAY[1]), (ARRAY[2], ARRAY[3])) AS t(a, b)
//! ----
//! [9]
//! [2, 9]
//! ```
//!
//! ```sql
//! SELECT (CASE WHEN k > 1 THEN s END)['x'] FROM (VALUES (1, named_struct('x', 5)), (2, named_struct('x', 6))) AS t(k, s)
//! ----
//! NULL
//! 6
//! ```
//!
//! `nullif` and `CASE` mark a value as NULL and leave its items in memory. Some of DataFusion 55's
//! functions read those items without looking at the mark.

use arrow::array::{Array, UInt64Array};
use arrow::compute::take;
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs};

/// The functions that read the items of a NULL.
pub(super) const READERS: [&str; 4] = ["array_append", "array_prepend", "get_field", "map_extract"];

pub(super) fn clear_arguments(call: &mut ScalarFunctionArgs) -> Result<()> {
    for argument in &mut call.args {
        *argument = clear(&[], argument.clone())?;
    }
    Ok(())
}

/// `values` with no items beneath its NULLs.
pub(super) fn clear(_: &[ColumnarValue], values: ColumnarValue) -> Result<ColumnarValue> {
    match &values {
        ColumnarValue::Array(array) if array.data_type().is_nested() && array.null_count() > 0 => {
            let rows = UInt64Array::new((0..array.len() as u64).collect(), array.nulls().cloned());
            Ok(take(array, &rows, None)?.into())
        }
        _ => Ok(values),
    }
}
