//! Comparisons with each item of an array, and the order of `array_sort`.
//!
//! ```sql
//! SELECT 0 > ANY(ARRAY[1, NULL]), NULL = ANY(CAST(ARRAY[] AS INT[]))
//! ----
//! NULL false
//! ```
//!
//! ```sql
//! SELECT array_sort(ARRAY[3, NULL, 1])[1]
//! ----
//! 1
//! ```

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array};
use arrow::compute::{is_null, nullif, or, take};
use arrow::datatypes::DataType::{self, Boolean, FixedSizeList, LargeList, List, Null, Utf8};
use datafusion::common::utils::list_ndims;
use datafusion::common::{Result, plan_err};
use datafusion::functions_nested::array_has::array_has_all_udf;
use datafusion::logical_expr::binary::comparison_coercion;
use datafusion::logical_expr::{ColumnarValue, Operator, ScalarFunctionArgs};
use datafusion::physical_expr_common::datum::apply_cmp;

use super::own::{Call, Own, Types};
use crate::dialect::workarounds::{by_length, common_type};

/// `x < ANY(array)` is planned as `compare_any(x, '<', array)`, and `ALL` as the negation of the
/// opposite comparison.
pub(super) const COMPARE_ANY: Own = Own::new(
    "compare_any",
    "a value, a comparison and an array of such values",
    types,
    compare_any,
)
.nullable();

/// `whole @> part`. DataFusion's `array_has_all` takes a NULL for an empty array.
pub(crate) const CONTAINS: Own = Own::new("contains_all", "two arrays", contains_types, contains);

fn contains_types(given: &[DataType]) -> Option<Types> {
    let [whole, part] = given else { return None };
    Some((vec![comparison_coercion(whole, part).filter(DataType::is_nested)?; 2], Boolean))
}

fn contains(call: &Call) -> Result<ArrayRef> {
    let is_unknown = or(&is_null(&call.array(0)?)?, &is_null(&call.array(1)?)?)?;
    Ok(nullif(&super::delegate(call, &array_has_all_udf())?, &is_unknown)?)
}

fn types(given: &[DataType]) -> Option<Types> {
    let (value, item) = match given {
        [value, _, List(item) | LargeList(item) | FixedSizeList(item, _)] => {
            (value, item.data_type())
        }
        // Text such as '{1,2}' is read as a list of what it is compared with.
        [value, _, Null | Utf8] => (value, value),
        _ => return None,
    };
    let ours = common_type(&[value.clone(), item.clone()]);
    let common = match ours.or_else(|| comparison_coercion(value, item))? {
        Null => Boolean,
        common => common,
    };
    Some((vec![common.clone(), Utf8, DataType::new_list(common, true)], Boolean))
}

fn compare_any(call: &Call) -> Result<ArrayRef> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let sign = call.constant_text(1).unwrap_or_default();
    let Some(operator) =
        [Eq, NotEq, Lt, LtEq, Gt, GtEq].into_iter().find(|it| it.to_string() == sign)
    else {
        return plan_err!("{sign} is not a comparison");
    };
    let values = by_length(call.array(0)?)?;
    let any = |row: usize, items: ArrayRef| -> Result<Option<bool>> {
        let value = take(&values, &UInt32Array::from_value(row as u32, items.len()), None)?;
        let tests =
            apply_cmp(operator, &ColumnarValue::Array(value), &ColumnarValue::Array(items))?;
        let tests = tests.into_array(1)?;
        let is_true = tests.as_boolean().true_count() > 0;
        Ok((is_true || tests.null_count() == 0).then_some(is_true))
    };
    // A constant array is not written out for each row.
    let lists = call.value(2).to_array(1)?;
    let lists = lists.as_list::<i32>();
    let answers = (0..call.rows).map(|row| match row % lists.len() {
        at if lists.is_null(at) => Ok(None),
        at => any(row, by_length(lists.value(at))?),
    });
    Ok(Arc::new(answers.collect::<Result<BooleanArray>>()?))
}

/// Makes a call of `array_sort` put NULLs last, unless it says otherwise.
pub(super) fn nulls_last(call: &mut ScalarFunctionArgs) -> Result<()> {
    let defaults = ["ASC", "NULLS LAST"].into_iter().skip(call.args.len().saturating_sub(1));
    call.args.extend(defaults.map(|it| ColumnarValue::Scalar(it.into())));
    Ok(())
}

/// These accept an array of arrays, and then fail as if DataFusion were at fault.
pub(super) const OF_NUMBERS: [&str; 9] = [
    "array_add",
    "array_avg",
    "array_normalize",
    "array_product",
    "array_scale",
    "array_subtract",
    "array_sum",
    "cosine_distance",
    "inner_product",
];

pub(super) fn refuse_nested(call: &mut ScalarFunctionArgs) -> Result<()> {
    match call.arg_fields.iter().any(|it| list_ndims(it.data_type()) > 1) {
        true => plan_err!("this function takes an array of numbers, not an array of arrays"),
        false => Ok(()),
    }
}
